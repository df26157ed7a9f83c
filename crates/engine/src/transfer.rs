//! Oblivious transfer with committed bits as the choices.
//!
//! For a bit with key k, the keeper has the pads H(k) and H(k + Δ). The holder's MAC gives it the
//! one that its bit selects.

use blindnotary_crypto::{Gf128, Secret, Tccr};

/// Bits hashed at a time: a whole number of bytes.
const CHUNK: usize = 256;

/// One use of the hash: its own key, and a tweak that counts the bits.
pub(super) struct Transfer {
    hash: Tccr,
    tweak: u128,
    /// Room for a run of pads for 0 and for 1, which many short calls can share.
    pads: Secret<[Gf128; CHUNK]>,
}

impl Transfer {
    pub fn new(key: Gf128) -> Self {
        Self { hash: Tccr::new(key), tweak: 0, pads: vec![[Gf128::ZERO; CHUNK]; 2].into() }
    }

    /// For the keeper: calls `each` with the position and the pads for 0 and 1 of each key.
    #[inline]
    pub fn offer(&mut self, keys: &[Gf128], delta: Gf128, mut each: impl FnMut(usize, [Gf128; 2])) {
        self.offer_runs(keys, delta, |first, [zeros, ones]| {
            zeros.iter().zip(ones).enumerate().for_each(|(i, (&zero, &one))| each(first + i, [zero, one]));
        });
    }

    /// The same, a run of pads at a time, with the first one's position.
    #[inline]
    pub fn offer_runs(&mut self, keys: &[Gf128], delta: Gf128, mut each: impl FnMut(usize, [&[Gf128]; 2])) {
        let pads: &mut [_; 2] = self.pads.first_chunk_mut().expect("there is room for both");
        for (first, keys) in (0..).step_by(CHUNK).zip(keys.chunks(CHUNK)) {
            let [zeros, ones] = pads.each_mut().map(|pads| &mut pads[..keys.len()]);
            self.hash.hash(keys, Gf128::ZERO, self.tweak, zeros);
            self.hash.hash(keys, delta, self.tweak, ones);
            self.tweak += keys.len() as u128;
            each(first, [zeros, ones]);
        }
    }

    /// For the holder: calls `each` with the position and the pad of each MAC.
    #[inline]
    pub fn choose(&mut self, macs: &[Gf128], mut each: impl FnMut(usize, Gf128)) {
        self.choose_runs(macs, |first, pads| {
            pads.iter().enumerate().for_each(|(i, &pad)| each(first + i, pad));
        });
    }

    /// The same, a run of pads at a time, with the first one's position.
    #[inline]
    pub fn choose_runs(&mut self, macs: &[Gf128], mut each: impl FnMut(usize, &[Gf128])) {
        let pads = &mut self.pads[0];
        for (first, macs) in (0..).step_by(CHUNK).zip(macs.chunks(CHUNK)) {
            self.hash.hash(macs, Gf128::ZERO, self.tweak, &mut pads[..macs.len()]);
            self.tweak += macs.len() as u128;
            each(first, &pads[..macs.len()]);
        }
    }
}
