//! One S-box at a time, with no link.

use super::*;

/// The pads that the borrower's r and nibbles select.
fn select([zeros, ones]: [Pads; 2], [r, nibbles]: [u8; 2]) -> Pads {
    (
        from_fn(|bit| [zeros, ones][usize::from(r >> bit & 1)].0[bit]),
        zeros.1 ^ (zeros.1 ^ ones.1) & widen(nibbles),
    )
}

/// Both pads of every transfer, the borrower's r and nibbles, and the notary's r and s.
fn draw(prg: &mut Prg) -> ([Pads; 2], [u8; 2], [u8; 2]) {
    let [r, nibbles, notarys, s, ..] = prg.block().to_bytes();
    let pads = [(); 2].map(|()| (bytemuck::cast([prg.block(), prg.block()]), prg.block().0 as u64));
    (pads, [r, nibbles], [notarys, s & 15])
}

fn offer([r, s]: [u8; 2], pads: [Pads; 2]) -> (Shares, Strings) {
    let mut parcel = Vec::new();
    (Shares::offered(&TABLES, r, s, pads, &mut parcel), parcel.try_into().unwrap())
}

/// Flips the bit that should hide this bit of the strings, in the pad that a borrower with these choices lacks.
fn flip_lacked(pads: &mut [Pads; 2], [r, nibbles]: [u8; 2], bit: usize) {
    let lacked = |choices: u8, transfer: usize| usize::from(!choices >> transfer & 1);
    match bit.checked_sub(8 * AGAINST_R) {
        None => pads[lacked(r, bit / AGAINST_R)].0[bit / AGAINST_R] ^= 1 << (bit % AGAINST_R),
        Some(bit) => {
            let place = bit.checked_sub(32).map_or(bit, |bit| 32 + bit / SHIFT * 8 + bit % SHIFT);
            pads[lacked(nibbles, place / 8)].1 ^= 1 << place;
        }
    }
}

fn is_permutation(mut values: Vec<u8>) -> bool {
    values.sort_unstable();
    values.iter().enumerate().all(|(place, &value)| place == usize::from(value))
}

#[test]
fn every_input_under_every_mask_gives_the_sbox() {
    let mut prg = Prg::new(Gf128(1));
    for [x, r] in (0..=u16::MAX).map(u16::to_le_bytes) {
        let (pads, choices, [_, s]) = draw(&mut prg);
        let (notary, strings) = offer([choices[0] ^ r, s], pads);
        let borrower = Shares::chosen(&TABLES, choices[0], choices[1], select(pads, choices), &strings);
        let norm = borrower.masked_norm(x ^ r, 0) ^ notary.masked_norm(x ^ r, u8::MAX);
        let inverse = borrower.masked_inverse(norm);
        let output = borrower.output(x ^ r, norm, None) ^ notary.output(x ^ r, norm, Some(inverse));
        assert_eq!(output, gf8::SBOX[usize::from(x)]);
    }
}

/// Both parties would agree on a pad that hid two strings, or on a string that had none. The strings are affine
/// in the pads that the borrower lacks, so they are uniform if that map has full rank.
#[test]
fn the_pads_that_the_borrower_lacks_make_the_strings_uniform() {
    let mut prg = Prg::new(Gf128(2));
    for byte in 0..=u8::MAX {
        let (pads, _, masks) = draw(&mut prg);
        let sum = |mut a: Strings, b: Strings| {
            crate::xor_bytes(&mut a, &b);
            a
        };
        let mut basis: Vec<Strings> = Vec::new();
        for bit in 0..8 * size_of::<Strings>() {
            let mut other = pads;
            flip_lacked(&mut other, [byte; 2], bit);
            let change = sum(offer(masks, pads).1, offer(masks, other).1);
            let reduced = basis.iter().fold(change, |change, &known| change.min(sum(change, known)));
            basis.extend((reduced != [0; _]).then_some(reduced));
        }
        assert_eq!(basis.len(), 8 * size_of::<Strings>());
    }
}

/// Whatever the other party has seen and sent, a party's nibbles are a permutation of its own masks.
#[test]
fn a_partys_nibbles_are_uniform_given_all_that_the_other_has() {
    let mut prg = Prg::new(Gf128(3));
    for _ in 0..256 {
        let (pads, choices, [r, _]) = draw(&mut prg);
        let (replies, offset) = (prg.block().to_bytes(), prg.block().0 as u8);
        let strings: Strings = from_fn(|_| prg.block().0 as u8);

        // A notary has both pads, and sends any strings. It speaks last, and so chooses what is opened.
        let borrowers = |nibbles| {
            let shares = Shares::chosen(&TABLES, r, nibbles, select(pads, [r, nibbles]), &strings);
            let norm = shares.masked_norm(offset, 0);
            norm << 4 | shares.masked_inverse(replies[usize::from(norm)] & 15)
        };
        assert!(is_permutation((0..=u8::MAX).map(borrowers).collect()));

        // A borrower has the strings and one pad. Each value of the notary's s then implies the other pads. Those on s
        // come first, since the strings against r depend on them.
        let notarys = |s| {
            let mut pads = pads;
            for bit in (8 * AGAINST_R..8 * size_of::<Strings>()).chain(0..8 * AGAINST_R) {
                if (offer([r, s], pads).1[bit / 8] ^ strings[bit / 8]) >> (bit % 8) & 1 == 1 {
                    flip_lacked(&mut pads, choices, bit);
                }
            }
            let (shares, sent) = offer([r, s], pads);
            assert_eq!(sent, strings);
            shares.masked_norm(offset, u8::MAX)
        };
        assert!(is_permutation((0..16).map(notarys).collect()));
    }
}
