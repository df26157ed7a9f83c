//! Oblivious linear evaluation, secure against a cheater on either side (Doerner, Kondi, Lee and shelat, 2023).
//!
//! The sender chooses a; the receiver gets a random b; they get additive shares of a * b. The receiver's b is
//! the sum of public random weights over its OT choices. OT j gives shares of its choice times a, and of its
//! choice times a random mask, with which the sender shows that it used the same a every time.

use blindnotary_crypto::{Gf128, Secret};
use subtle::{Choice, ConstantTimeEq};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::field::{self, Element};
use crate::Error;

/// OTs for one product. With 160 more than the field has bits, b stays hidden from a sender that guesses some
/// of the choices.
pub(super) const fn ots<F: Element>() -> usize {
    8 * field::len::<F>() + 160
}

const fn corrections_len<F: Element>() -> usize {
    2 * field::len::<F>() * ots::<F>()
}

/// The corrections, an element and a hash.
pub(super) const fn message_len<F: Element>() -> usize {
    corrections_len::<F>() + field::len::<F>() + 32
}

/// One party's side of a product.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(super) struct Half<F: Element> {
    pub(super) factor: F,
    pub(super) share: F,
}

/// The hash functions of one product.
pub(super) struct Oracle([u8; 32]);

#[derive(Clone, Copy)]
enum Purpose {
    Weights,
    Pad,
    Challenge,
    Check,
}

impl Oracle {
    pub(super) fn new(context: &[u8; 32], product: usize) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("blindnotary 1 ole");
        Self(hasher.update(context).update(&[product as u8]).finalize().into())
    }

    fn hasher(&self, purpose: Purpose) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[purpose as u8]);
        hasher
    }

    /// The field elements that `input` hashes to, read `N` at a time.
    fn elements<F: Element, const N: usize>(
        &self,
        purpose: Purpose,
        input: &[&[u8]],
    ) -> impl FnMut() -> F + use<F, N> {
        let mut hasher = self.hasher(purpose);
        for part in input {
            hasher.update(part);
        }
        let mut output = hasher.finalize_xof();
        let mut numbers = [[0; field::MAX_LEN]; N];
        let mut read = 0;
        move || {
            field::sample(|bytes| {
                let numbers = &mut numbers.as_flattened_mut()[..N * bytes.len()];
                if read % N == 0 {
                    output.fill(numbers);
                }
                bytes.copy_from_slice(&numbers[read % N * bytes.len()..][..bytes.len()]);
                read += 1;
            })
        }
    }

    fn weights<F: Element>(&self) -> impl FnMut() -> F + use<F> {
        self.elements::<F, 32>(Purpose::Weights, &[])
    }

    fn check(&self, values: &[u8]) -> [u8; 32] {
        self.hasher(Purpose::Check).update(values).finalize().into()
    }

    fn stretch<F: Element>(&self, j: usize, pad: Gf128) -> [F; 2] {
        let mut next = self.elements::<F, 2>(Purpose::Pad, &[&(j as u16).to_le_bytes(), &pad.to_bytes()]);
        [next(), next()]
    }
}

/// A sender that has made its corrections, and has yet to answer the challenge that they hash to.
pub(super) struct Sender<F: Element> {
    factor: Zeroizing<F>,
    mask: Zeroizing<F>,
    /// For each OT, what the receiver holds if it chose 0.
    zeros: Zeroizing<Vec<[F; 2]>>,
    pub(super) corrections: Vec<u8>,
}

impl<F: Element> Sender<F> {
    pub(super) fn new(oracle: &Oracle, factor: F, pads: &[[Gf128; 2]]) -> Self {
        let mask = field::sample::<F>(field::fill_randomly);
        let mut zeros = Zeroizing::new(Vec::with_capacity(pads.len()));
        let mut corrections = Vec::with_capacity(message_len::<F>());
        for (j, pair) in pads.iter().enumerate() {
            let [zero, one] = pair.map(|pad| oracle.stretch::<F>(j, pad));
            field::append(&[zero[0] - one[0] + factor, zero[1] - one[1] + mask], &mut corrections);
            zeros.push(zero);
        }
        Self { factor: Zeroizing::new(factor), mask: Zeroizing::new(mask), zeros, corrections }
    }

    pub(super) fn finish(self, oracle: &Oracle) -> (Half<F>, Vec<u8>) {
        let mut message = self.corrections;
        let challenge = oracle.elements::<F, 1>(Purpose::Challenge, &[&message])();
        let mut weights = oracle.weights::<F>();
        let mut checked = Secret::new(Vec::with_capacity(corrections_len::<F>() / 2));
        let mut half = Half { factor: *self.factor, share: F::ZERO };
        for &[value, mask] in self.zeros.iter() {
            half.share -= weights() * value;
            field::append(&[mask + challenge * value], &mut checked);
        }
        field::append(&[*self.mask + challenge * *self.factor], &mut message);
        message.extend(oracle.check(&checked));
        (half, message)
    }
}

/// The receiver's factor, which takes its packed choices and nothing that the sender has touched.
pub(super) fn factor<F: Element>(oracle: &Oracle, choices: &[u8]) -> F {
    let mut weights = oracle.weights::<F>();
    (0..ots::<F>()).map(|j| F::conditional_select(&F::ZERO, &weights(), choice(choices, j))).sum()
}

fn choice(choices: &[u8], j: usize) -> Choice {
    Choice::from((choices[j / 8] >> (j % 8)) & 1)
}

/// Checks the sender's message of [`message_len`] bytes, given the receiver's packed choices and the pads that they chose.
pub(super) fn receive<F: Element>(
    oracle: &Oracle,
    choices: &[u8],
    pads: &[Gf128],
    message: &[u8],
) -> Result<Half<F>, Error> {
    let (corrections, response) = message.split_at(corrections_len::<F>());
    let (combined, digest) = response.split_at(field::len::<F>());
    let combined = field::decode(combined)?;
    let challenge = oracle.elements::<F, 1>(Purpose::Challenge, &[corrections])();
    let mut weights = oracle.weights::<F>();
    let mut checked = Secret::new(Vec::with_capacity(corrections_len::<F>() / 2));
    let mut half = Half { factor: F::ZERO, share: F::ZERO };
    for (j, (&pad, correction)) in pads.iter().zip(corrections.chunks(2 * field::len::<F>())).enumerate() {
        let if_chosen = |element| F::conditional_select(&F::ZERO, &element, choice(choices, j));
        let own = oracle.stretch::<F>(j, pad);
        let correction = field::decode_pair::<F>(correction)?;
        let [value, mask] = [0, 1].map(|i| own[i] + if_chosen(correction[i]));
        let weight = weights();
        half.factor += if_chosen(weight);
        half.share += weight * value;
        field::append(&[mask + challenge * value - if_chosen(combined)], &mut checked);
    }
    if bool::from(oracle.check(&checked).ct_eq(digest)) {
        Ok(half)
    } else {
        Err(Error::CheckFailed("key share products"))
    }
}
