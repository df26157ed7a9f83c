//! AES between two engines, from their first OT to both checks, with one party lying.

mod differences;
mod powers;
mod seeds;
mod tower;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128, Aes256};
use blindnotary_crypto::{Gf128, Prg};
use blindnotary_mpc::Error;

use crate::Role::{self, Borrower, Notary};
use crate::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use crate::testing::{End, both, ends};
use crate::{Cipher, Demand, Engine, KeySize, Stream, Towers};

/// What the borrower sends with its side of the linear test.
const MESSAGE: [u8; 48] = [0x5a; 48];
const LINEAR_TEST: &str = "side of the linear test";

#[derive(Clone, Copy, Debug)]
struct Case {
    towers: Towers,
    size: KeySize,
    fold: bool,
    capacity: u32,
    blocks: u32,
}

const PLAIN: Case = Case { towers: Towers(0), size: KeySize::Aes128, fold: false, capacity: 2, blocks: 2 };
const FOLDED: Case = Case { fold: true, ..PLAIN };
const TOWER: Case = Case { towers: Towers(u16::MAX), ..PLAIN };
/// Each method follows itself and the other, and the first round has towers.
const MIXED: Case = Case { towers: Towers(0b10_0100_1101_0011), ..PLAIN };

impl Case {
    /// Each S-box and both, with each size of key, folded and not.
    fn all() -> impl Iterator<Item = Self> {
        [PLAIN, FOLDED]
            .into_iter()
            .flat_map(|case| [PLAIN, TOWER, MIXED].map(|Self { towers, .. }| Self { towers, ..case }))
            .flat_map(|case| [case, Self { size: KeySize::Aes256, ..case }])
    }

    fn streams(blocks: u32) -> [Stream; 2] {
        let stream = |key, counters| Stream { key, prefix: *b"twelve bytes", counters };
        [stream(0, 1..1 + blocks), stream(1, 7..8)]
    }

    /// The borrower lacks the last prefix.
    fn streams_of(self, role: Role) -> [Stream; 2] {
        let mut streams = Self::streams(self.blocks);
        if role == Borrower {
            streams[1].prefix = [0; 12];
        }
        streams
    }

    fn share(self, role: Role) -> Vec<u8> {
        let mut share = vec![0; 32 * self.size.span()];
        Prg::new(Gf128(role as u128)).fill_bytes(&mut share);
        share
    }

    fn expected(self) -> Vec<u8> {
        let mut keys = self.share(Borrower);
        crate::xor_bytes(&mut keys, &self.share(Notary));
        let keys: Vec<&[u8]> = keys.chunks(keys.len() / 2).collect();
        let encrypt = |stream: &Stream, counter: u32| {
            let mut block =
                aes::Block::try_from(&[&stream.prefix[..], &counter.to_be_bytes()].concat()[..]).unwrap();
            match self.size {
                KeySize::Aes128 => {
                    Aes128::new_from_slice(keys[stream.key]).unwrap().encrypt_block(&mut block)
                }
                KeySize::Aes256 => {
                    Aes256::new_from_slice(keys[stream.key]).unwrap().encrypt_block(&mut block)
                }
            }
            block.0
        };
        let streams = Self::streams(self.blocks);
        streams
            .iter()
            .flat_map(|stream| stream.counters.clone().flat_map(|counter| encrypt(stream, counter)))
            .collect()
    }

    /// The borrower ends with the blocks, and the notary with the borrower's message.
    async fn program(self, mut engine: Engine, link: &mut End<'_>) -> Result<Vec<u8>, Error> {
        let role = engine.party.role;
        let mut cipher =
            Cipher::start(&mut engine, link, self.towers, self.size, &Self::streams(self.capacity)).await?;
        if self.fold {
            cipher.fold(&mut engine, link).await?;
            cipher.rest();
            engine.rest();
        }
        let borrower = engine.input(link, Borrower, &self.share(role)).await?;
        let notary = engine.input(link, Notary, &self.share(role)).await?;
        let keys = borrower.wires.xor(&notary.wires);
        let blocks = cipher.encrypt(&mut engine, link, &keys, &mut self.streams_of(role), 1).await?;
        let mut message = if role == Borrower { MESSAGE } else { [0; MESSAGE.len()] };
        let (_, frozen) = engine
            .check_notary(link, [0..1, 0..blocks.len()].map(|bytes| blocks.slice(bytes)), &mut message)
            .await?;
        if role == Notary {
            frozen.seal(0).open(link).await?.check_borrower(link).await?;
            return Ok(message.to_vec());
        }
        let (blocks, revealed) = frozen.receive(link).await?;
        revealed.prove(link).await?;
        Ok(blocks.to_vec())
    }

    /// The liar ignores its own checks. A lying borrower is also let through the notary's comparison,
    /// which it could pass by knowing its own error.
    fn run(self, deviation: Option<Deviation>) -> Outcome {
        let mut overlooked: Vec<_> = deviation.iter().map(|deviation| (deviation.role, None)).collect();
        overlooked.extend(deviation.map(|_| (Notary, Some(LINEAR_TEST))));
        self.run_with(Script { deviations: deviation.into_iter().collect(), overlooked, ..Script::default() })
    }

    fn is_right(self) -> bool {
        self.run(None).is_right(self)
    }

    fn run_with(self, script: Script) -> Outcome {
        self.run_over(script, ends(&|_, _, _| ()))
    }

    fn run_over(self, script: Script, mut ends: [End<'_>; 2]) -> Outcome {
        SCRIPT.set(script);
        let demand =
            Cipher::demand(self.towers, self.size, &Self::streams(self.capacity)) + Demand::each(8 * 64);
        let [borrower, notary] =
            both(&mut ends, demand, async |engine, link| self.program(engine, link).await);
        Outcome { borrower, notary, script: SCRIPT.take(), sent: ends.map(|end| end.sent) }
    }

    /// For each of a party's values of this kind, flips of its first bit and of seeded ones.
    fn deviations(self, role: Role, kind: Kind, each: usize) -> Vec<Deviation> {
        let honest = self.run(None);
        assert!(honest.is_right(self), "with no lie, a failure would show nothing");
        let script = honest.script;
        let mut prg = Prg::new(Gf128(kind as u128));
        let mut deviations = Vec::new();
        let values = script.values(role, kind);
        for turn in (0..values.len()).filter(|&turn| !values[turn].is_empty()) {
            let bits = (0..each).map(|i| if i == 0 { 0 } else { prg.block().0 as usize });
            deviations.extend(bits.map(|bit| Deviation { role, kind, turn, change: Change::Flip(bit) }));
        }
        assert!(!deviations.is_empty());
        deviations
    }
}

struct Outcome {
    borrower: Option<Result<Vec<u8>, Error>>,
    notary: Option<Result<Vec<u8>, Error>>,
    script: Script,
    sent: [Vec<Vec<u8>>; 2],
}

impl Outcome {
    fn caught(&self, liar: Role) -> bool {
        match liar {
            Notary => self.stopped_the_notary(),
            Borrower => self.failed_check(Notary) == Some("final proof"),
        }
    }

    fn failed_check(&self, role: Role) -> Option<&'static str> {
        match if role == Borrower { &self.borrower } else { &self.notary } {
            Some(Err(Error::CheckFailed(what))) => Some(what),
            _ => None,
        }
    }

    fn is_right(&self, case: Case) -> bool {
        matches!((&self.borrower, &self.notary), (Some(Ok(blocks)), Some(Ok(message))) if *blocks == case.expected() && *message == MESSAGE)
    }

    /// Whether the borrower's check stopped it, and the notary, which tried all the same, read nothing.
    fn stopped_the_notary(&self) -> bool {
        let read = self.script.values(Notary, Kind::Delivered);
        let sent = self.sent[0].iter().map(|frame| &frame[..]);
        let is_hidden = |bytes: &[u8]| bytes.windows(8).all(|window| window != &MESSAGE[..8]);
        self.failed_check(Borrower) == Some("part of the computation")
            && read.len() == 1
            && read.into_iter().chain(sent).all(is_hidden)
    }
}

/// The cases with a fold have one group and many, spare blocks, and too few blocks to use it.
#[test]
fn honest_parties_agree_with_the_standard_library() {
    for size in [KeySize::Aes128, KeySize::Aes256] {
        for (fold, capacity, blocks) in
            [(false, 1, 1), (false, 40, 3), (true, 1, 1), (true, 40, 9), (true, 40, 2), (true, 260, 260)]
        {
            assert!(Case { size, fold, capacity, blocks, ..MIXED }.is_right(), "{fold} {capacity} {blocks}");
            let case = Case { size, fold, capacity, blocks, ..PLAIN };
            let outcome = case.run(None);
            assert!(outcome.is_right(case), "{case:?}");
            let folded = !outcome.script.values(Notary, Kind::Offsets)[0].is_empty();
            assert_eq!(folded, fold && blocks != 2, "{case:?}");
        }
    }
}

/// AES-256 has four more rounds, a second given round key, and rounds whose key takes no rotation.
#[test]
fn a_lie_in_any_round_of_aes256_is_caught_with_either_sbox_folded_or_not() {
    for case in Case::all().filter(|case| matches!(case.size, KeySize::Aes256)) {
        for liar in [Borrower, Notary] {
            let mut deviations = case.deviations(liar, Kind::Announcement, 1);
            // The first commitment is to its share of the keys, which it may choose.
            deviations.extend(case.deviations(liar, Kind::Commitment, 1).split_off(1));
            for deviation in deviations {
                assert!(case.run(Some(deviation)).caught(liar), "{case:?} {deviation:?}");
            }
        }
    }
}

/// The victim's last frame is its challenge or, from the notary, what it sends before it needs a MAC.
#[test]
fn false_trees_are_caught_before_anything_that_depends_on_a_mac_is_sent() {
    for liar in [Borrower, Notary] {
        for deviation in FOLDED.deviations(liar, Kind::Trees, 4) {
            let outcome = FOLDED.run(Some(deviation));
            assert_eq!(outcome.failed_check(liar.other()), Some("silent OT"), "{deviation:?}");
            let seen = |kind| outcome.script.values(liar.other(), kind).len();
            assert_eq!([Kind::Opening, Kind::Commitment, Kind::Announcement].map(seen), [0; 3]);
            // A borrower's first parcels are its trees and its response. Differences would have a later number.
            let sent_differences = outcome.sent[0].iter().any(|frame| frame[..2] > [0, 2][..]);
            assert!(
                liar == Borrower || sent_differences == (deviation.turn == 1) && seen(Kind::Products) == 0
            );
        }
    }
}

#[test]
fn the_test_in_stages_or_folded_catches_a_notary_that_falsifies_any_round_or_commitment() {
    let mut deviations = PLAIN.deviations(Notary, Kind::Announcement, 4);
    // The first commitment is to its share of the keys, which it may choose.
    deviations.extend(FOLDED.deviations(Notary, Kind::Commitment, 4).split_off(4));
    for deviation in deviations {
        for case in [PLAIN, FOLDED] {
            assert!(case.run(Some(deviation)).stopped_the_notary(), "{case:?} {deviation:?}");
        }
    }
}

#[test]
fn a_borrower_that_falsifies_a_folded_session_fails_the_notarys_check() {
    let mut deviations = FOLDED.deviations(Borrower, Kind::Announcement, 2);
    deviations.extend(FOLDED.deviations(Borrower, Kind::Commitment, 2).split_off(2));
    for deviation in deviations {
        assert_eq!(FOLDED.run(Some(deviation)).failed_check(Notary), Some("final proof"), "{deviation:?}");
    }
}

/// A false string changes nothing unless the borrower chooses it, so half of these go unnoticed. With
/// every string false, some are chosen.
#[test]
fn false_strings_from_the_notary_stop_it_or_change_nothing() {
    for (case, kind) in
        [(PLAIN, Kind::Offer), (FOLDED, Kind::Offer), (FOLDED, Kind::Products), (FOLDED, Kind::Offsets)]
    {
        for deviation in case.deviations(Notary, kind, if kind == Kind::Offer { 2 } else { 8 }) {
            let outcome = case.run(Some(deviation));
            assert!(outcome.stopped_the_notary() || outcome.is_right(case), "{deviation:?}");
            if matches!(deviation.change, Change::Flip(0)) {
                let all = Deviation { change: Change::Zero, ..deviation };
                assert!(case.run(Some(all)).stopped_the_notary(), "{all:?}");
            }
        }
    }
}

#[test]
fn any_false_product_that_the_notary_commits_is_caught() {
    for deviation in FOLDED.deviations(Notary, Kind::Products, 12).split_off(12) {
        assert!(FOLDED.run(Some(deviation)).stopped_the_notary(), "{deviation:?}");
    }
}

/// The fold serves only the borrower's check. All that the borrower can do to it is fail the comparison.
#[test]
fn a_borrower_that_spoils_the_fold_changes_none_of_the_notarys_commitments() {
    for kind in [Kind::Products, Kind::Offsets] {
        let outcome = FOLDED.run(Some(Deviation { role: Borrower, kind, turn: 0, change: Change::Zero }));
        assert!(matches!(&outcome.borrower, Some(Ok(blocks)) if *blocks == FOLDED.expected()));
        assert!(matches!(&outcome.notary, Some(Ok(message)) if *message != MESSAGE));
    }
}

/// With the opening, a borrower could search for the notary's number, which depends on its secrets.
#[test]
fn a_borrower_whose_number_is_wrong_gets_no_opening() {
    let deviation = Deviation { role: Borrower, kind: Kind::Offsets, turn: 0, change: Change::Zero };
    let outcome = FOLDED.run_with(Script { deviations: vec![deviation], ..Script::default() });
    assert_eq!(outcome.failed_check(Notary), Some(LINEAR_TEST));
    assert!(matches!(outcome.borrower, Some(Err(Error::Link(_)))));
    assert!(outcome.script.values(Notary, Kind::Delivered).is_empty());
}

/// Both runs have the same keys and blocks, and so would show a value that lacked its mask.
#[test]
fn nothing_on_the_link_repeats_and_its_shape_depends_on_lengths_alone() {
    let [first, second] = [(); 2].map(|()| {
        let mut sent = FOLDED.run(None).sent;
        sent[1].pop().expect("the release has the notary's share of the keys");
        sent
    });
    // The borrower's hash of no garbled outputs repeats, and the notary's told prefix.
    for ((first, second), repeats) in first.iter().zip(&second).zip([2, 1]) {
        assert!(first.iter().map(Vec::len).eq(second.iter().map(Vec::len)));
        let pieces =
            first.iter().zip(second).flat_map(|(a, b)| a[2..].chunks_exact(8).zip(b[2..].chunks_exact(8)));
        assert_eq!(pieces.filter(|(a, b)| a == b).count(), repeats);
    }
}

/// Shares differ in every run, so comparing two runs wouldn't show an output that lacked its mask.
#[test]
fn a_folds_offsets_hide_the_outputs() {
    let script = FOLDED.run(None).script;
    for role in [Borrower, Notary] {
        let shares = *script.values(role, Kind::Commitment).last().unwrap();
        let masked = script.values(role, Kind::Offsets)[0];
        let pairs = shares.rchunks_exact(8).zip(masked.rchunks_exact(8));
        assert!(pairs.take(FOLDED.expected().len() / 8).all(|(share, masked)| share != masked));
    }
}

/// The same base OTs would give the same holes, and so the same bits.
#[test]
fn a_second_stock_has_base_ots_of_its_own() {
    let mut sent = FOLDED.run(None).sent;
    sent[1].pop().expect("the release repeats public wires");
    for frames in &sent {
        let mut seen = std::collections::HashSet::new();
        assert!(frames.iter().flat_map(|frame| frame[2..].windows(16)).all(|window| seen.insert(window)));
    }
}
