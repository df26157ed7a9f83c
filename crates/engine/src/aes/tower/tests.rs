//! One S-box at a time, with no link.

use super::*;

/// The pads that these choices select.
fn select([zeros, ones]: [Pads; 2], choices: [u8; 2]) -> Pads {
    from_fn(|hash| zeros[hash] ^ (zeros[hash] ^ ones[hash]) & widen(choices[hash]))
}

/// Both pads of every transfer, then each party's r and nibbles, the borrower's first.
fn draw(prg: &mut Prg) -> ([Pads; 2], [[u8; 2]; 2]) {
    (bytemuck::cast([prg.block(), prg.block()]), bytemuck::cast(prg.block().0 as u32))
}

/// The borrower's shares and the notary's, with the mask that keeps constants in the notary's alone.
fn set_up(pads: [Pads; 2], [borrower, notary]: [[u8; 2]; 2]) -> [(Shares, u8); 2] {
    let (offered, strings) = Shares::offered(&TABLES, notary[0], notary[1], pads);
    let chosen = Shares::chosen(&TABLES, borrower[0], borrower[1], select(pads, borrower), &strings);
    [(chosen, 0), (offered, u8::MAX)]
}

#[test]
fn every_input_under_every_mask_gives_the_sbox() {
    let mut prg = Prg::new(Gf128(1));
    for [x, r] in (0..=u16::MAX).map(u16::to_le_bytes) {
        let (pads, mut masks) = draw(&mut prg);
        masks[1][0] = masks[0][0] ^ r;
        let parties = set_up(pads, masks);
        let open = |share: &dyn Fn(&Shares, u8) -> u8| {
            parties.iter().fold(0, |sum, (shares, constants)| sum ^ share(shares, *constants))
        };
        let norm = open(&|shares, constants| shares.masked_norm(x ^ r, constants));
        let inverse = open(&|shares, _| shares.masked_inverse(norm));
        let output = open(&|shares, constants| shares.output(x ^ r, inverse, constants));
        assert_eq!(output, gf8::SBOX[usize::from(x)]);
    }
}

/// Both parties would agree on a pad that hid two strings, or on a string that had none. The strings are affine
/// in the pads that the borrower lacks, so they are uniform if that map has full rank.
#[test]
fn the_pads_that_the_borrower_lacks_make_the_strings_uniform() {
    let mut prg = Prg::new(Gf128(2));
    for choices in 0..=u8::MAX {
        let (pads, [_, [r, nibbles]]) = draw(&mut prg);
        let strings = |pads| {
            let (_, strings) = Shares::offered(&TABLES, r, nibbles, pads);
            strings.into_iter().fold(0, |number, byte| number << 8 | u128::from(byte))
        };
        let mut basis: Vec<u128> = Vec::new();
        for place in 0..128 {
            let lacked = usize::from(!choices >> (place / 8 % 8) & 1);
            let mut other = pads;
            other[lacked][place / 64] ^= 1 << (place % 64);
            let change = strings(pads) ^ strings(other);
            let reduced = basis.iter().fold(change, |change, known| change.min(change ^ known));
            basis.extend((reduced != 0).then_some(reduced));
        }
        assert_eq!(basis.len(), 8 * size_of::<Strings>());
    }
}

/// Whatever the other party has seen and sent, a party's two nibbles are a permutation of its shares of s and t.
#[test]
fn a_partys_two_nibbles_are_uniform_given_all_that_the_other_has() {
    let mut prg = Prg::new(Gf128(3));
    for _ in 0..256 {
        let (pads, [choices, [r, offset]]) = draw(&mut prg);
        let replies = prg.block().to_bytes();
        let strings: Strings = from_fn(|_| prg.block().0 as u8);
        let is_permutation = |shares: &dyn Fn(u8) -> Shares, constants| {
            let mut sent: [u8; 256] = from_fn(|nibbles| {
                let shares = shares(nibbles as u8);
                let norm = shares.masked_norm(offset, constants);
                // The other party speaks last, and so chooses what is opened.
                norm << 4 | shares.masked_inverse(replies[usize::from(norm)] & 15)
            });
            sent.sort_unstable();
            sent.into_iter().eq(0..=u8::MAX)
        };

        // A notary has both pads, and sends any strings.
        let borrowers = |nibbles| Shares::chosen(&TABLES, r, nibbles, select(pads, [r, nibbles]), &strings);
        assert!(is_permutation(&borrowers, 0));

        // A borrower has the strings and one pad. Each value of the notary's nibbles then implies the other pads.
        let notarys = |nibbles| {
            let mut pads = pads;
            for bit in 0..8 * size_of::<Strings>() {
                let place = bit.checked_sub(96).map_or(bit, |bit| 96 + bit / SHIFT * 8 + bit % SHIFT);
                let lacked = usize::from(!choices[place / 64] >> (place / 8 % 8) & 1);
                let wrong = Shares::offered(&TABLES, r, nibbles, pads).1[bit / 8] ^ strings[bit / 8];
                pads[lacked][place / 64] ^= u64::from(wrong >> (bit % 8) & 1) << (place % 64);
            }
            let (shares, sent) = Shares::offered(&TABLES, r, nibbles, pads);
            assert_eq!(sent, strings);
            shares
        };
        assert!(is_permutation(&notarys, u8::MAX));
    }
}
