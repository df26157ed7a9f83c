//! A search of every substitution that either party can make in the key schedule's unproved hashes.
//!
//! In each slot the cheater gives the true value, garbage, or any *meaningful* one. For the borrower that is
//! the inner hash of any message that the schedule could form from the answers so far; for the notary, any
//! earlier answer. Each secret's slots are searched with those of the other secret honest. Every combination
//! runs as a whole session, and is judged by what the cheater can then work out, not by which check fired.
//! With a guard switched off the same search must find an attack.

use std::cell::RefCell;
use std::rc::Rc;

use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use blindnotary_tls::record::{Cipher, ContentType};
use blindnotary_tls::{Iv, KeyExchange, Mode, Version, WriteKey};
use rayon::prelude::*;
use sha2::{Digest, Sha256, Sha384};

use super::cheaters::{HIDDEN_TURN, failed_check, scheme};
use super::harness::{Case, Outcome, TRUTH, run};
use super::honest::assert_correct;
use super::modes::{AES256, TLS13, case, honest};

const AES128: Mode = Mode::ALL[0];

/// The unproved values under one secret.
#[derive(Clone, Copy, Debug)]
struct Stage {
    mode: Mode,
    is_master: bool,
    /// The notary's first turn under this secret.
    first_answer: usize,
    /// The borrower's slots, each with how many answers it has by then.
    slots: &'static [(Kind, usize, usize)],
    answers: usize,
}

const STAGES: [Stage; 4] = {
    use Kind::{Commitment, Told};
    [
        Stage {
            mode: AES128,
            is_master: false,
            first_answer: 0,
            answers: 3,
            slots: &[(Told, 0, 0), (Commitment, HIDDEN_TURN, 1), (Told, 1, 1), (Told, 2, 2)],
        },
        Stage {
            mode: AES128,
            is_master: true,
            first_answer: 3,
            answers: 5,
            slots: &[(Told, 3, 0), (Told, 4, 0), (Told, 5, 2), (Told, 6, 4)],
        },
        Stage {
            mode: AES256,
            is_master: false,
            first_answer: 0,
            answers: 1,
            slots: &[(Told, 0, 0), (Commitment, HIDDEN_TURN, 1)],
        },
        Stage {
            mode: AES256,
            is_master: true,
            first_answer: 1,
            answers: 4,
            slots: &[(Told, 1, 0), (Told, 2, 0), (Told, 3, 2)],
        },
    ]
};

fn hash(mode: Mode, parts: &[&[u8]]) -> Vec<u8> {
    if mode == AES256 {
        Sha384::digest(parts.concat()).to_vec()
    } else {
        Sha256::digest(parts.concat()).to_vec()
    }
}

/// One half of HMAC.
fn keyed(mode: Mode, key: &[u8], pad: u8, message: &[u8]) -> Vec<u8> {
    let block = (0..if mode == AES256 { 128 } else { 64 }).map(|i| key.get(i).unwrap_or(&0) ^ pad);
    hash(mode, &[&block.collect::<Vec<_>>(), message])
}

impl Stage {
    /// Each slot's number of choices. The borrower's messages include the true one.
    fn choices(self, role: Role) -> Vec<usize> {
        let seeds = 1 + usize::from(self.is_master);
        match role {
            Borrower => self.slots.iter().map(|&(_, _, answers)| 1 + seeds + answers * (1 + seeds)).collect(),
            Notary => (0..self.answers).map(|earlier| 2 + earlier).collect(),
        }
    }

    /// The inner hash of every seed, every answer, and every answer followed by a seed.
    fn inner_hashes(self, answers: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let Some((shared, KeyExchange::Tls12(exchange))) = TRUTH.with_borrow(Clone::clone) else {
            unreachable!()
        };
        let (secret, seeds) = match self.is_master {
            false => (shared.to_vec(), vec![exchange.master_seed()]),
            true => (
                exchange.keys(&shared).master_secret.to_vec(),
                vec![exchange.key_block_seed(), exchange.client_finished_seed()],
            ),
        };
        let seeded = answers.iter().flat_map(|answer| seeds.iter().map(|seed| [&answer[..], seed].concat()));
        let messages = seeds.iter().chain(answers).cloned().chain(seeded);
        messages.map(|message| keyed(self.mode, &secret, 0x36, &message)).collect()
    }

    /// Plays the combination with this number. Returns the outcome, and every answer that the cheater has.
    fn play(
        self,
        role: Role,
        mut number: usize,
        off: Option<&'static str>,
    ) -> (Outcome<'static>, Vec<Vec<u8>>) {
        let extended_master = number.is_multiple_of(2);
        let picks: Vec<usize> = self
            .choices(role)
            .into_iter()
            .map(|count| {
                let pick = number % count;
                number /= count;
                pick
            })
            .collect();
        let told = Rc::new(RefCell::new(Vec::<Vec<u8>>::new()));
        let answers = told.clone();
        let forger = move |teller, kind, turn: usize, value: &mut [u8]| {
            let mut answers = answers.borrow_mut();
            let earlier = answers.get(self.first_answer..).unwrap_or_default();
            let slot = match role {
                Borrower => {
                    self.slots.iter().position(|slot| (Borrower, slot.0, slot.1) == (teller, kind, turn))
                }
                Notary => {
                    turn.checked_sub(self.first_answer).filter(|_| (teller, kind) == (Notary, Kind::Told))
                }
            };
            match slot.and_then(|slot| Some((slot, *picks.get(slot)?))) {
                Some((slot, 0)) => value[0] ^= 1 + slot as u8,
                Some((slot, pick)) if role == Borrower => {
                    value.copy_from_slice(&self.inner_hashes(&earlier[..self.slots[slot].2])[pick - 1])
                }
                Some((_, pick @ 2..)) => value.copy_from_slice(&earlier[pick - 2]),
                _ => {}
            }
            if (teller, kind) == (Notary, Kind::Told) {
                answers.push(value.to_vec());
            }
        };
        let overlooked =
            [(role, None)].into_iter().chain(off.map(|check| (role.other(), Some(check)))).collect();
        SCRIPT.set(Script { forger: Some(Box::new(forger)), overlooked, ..Script::default() });
        let outcome = run(&Case { extended_master, ..case(self.mode) });
        // A notary also has the true results that it didn't tell.
        let mut known = told.take();
        known.extend(SCRIPT.take().values(Notary, Kind::Told).into_iter().map(Vec::from));
        known.sort();
        known.dedup();
        (outcome, known)
    }

    fn wins(self, role: Role, number: usize, off: Option<&'static str>) -> bool {
        let (outcome, known) = self.play(role, number, off);
        let keys = client_keys(self.mode, &outcome, &known);
        match role {
            Borrower => borrower_wins(&outcome, &keys, &known),
            Notary => notary_wins(&outcome, &keys, &known),
        }
    }

    fn has_attack(self, role: Role, off: Option<&'static str>) -> Option<usize> {
        let combinations = self.choices(role).into_iter().product();
        (0..combinations).into_par_iter().find_any(|&number| self.wins(role, number, off))
    }
}

/// The client's keys that follow from some answers: each as a key block, or as the start of a master secret.
fn client_keys(mode: Mode, outcome: &Outcome, known: &[Vec<u8>]) -> Vec<WriteKey> {
    let seed = outcome.seen.tls12().key_block_seed();
    let mut blocks = known.to_vec();
    for (head, tail) in known.iter().flat_map(|head| known.iter().map(move |tail| (head, tail))) {
        let master = &[&head[..], tail].concat()[..48];
        let inner = known.iter().map(|a1| keyed(mode, master, 0x36, &[&a1[..], &seed].concat()));
        blocks.extend(inner.map(|inner| keyed(mode, master, 0x5c, &inner)));
    }
    blocks.iter().map(|block| WriteKey::new(&block[..mode.suite.key_len()])).collect()
}

/// It has an attestation, and knew some of an attested key early, or was served under other keys.
fn borrower_wins(outcome: &Outcome, keys: &[WriteKey], known: &[Vec<u8>]) -> bool {
    let (Some(released), Some(Ok(_))) = (&outcome.seen.released, &outcome.notary) else { return false };
    let statement = &released.statement;
    let servers = outcome.seen.server_keys.as_ref().unwrap();
    let is_clients = |key: &WriteKey| statement.fingerprint(key) == statement.client_fingerprint;
    let ends_servers = |answer: &Vec<u8>| {
        let key = WriteKey::new(&[&servers.server_key.as_bytes()[..16], &answer[..16]].concat());
        statement.fingerprint(&key) == statement.server_fingerprint
    };
    let iv_shows_key =
        is_clients(&servers.client_key) && ivs_within(&servers.client_key).contains(&statement.client_iv);
    let has_other_keys = !is_clients(&servers.client_key);
    keys.iter().any(is_clients)
        || known.iter().any(ends_servers)
        || iv_shows_key
        || (outcome.seen.server_accepts() && has_other_keys)
}

/// It can read the request or has some of its key, or its lie changed the session unnoticed.
fn notary_wins(outcome: &Outcome, keys: &[WriteKey], known: &[Vec<u8>]) -> bool {
    let Some(record) = &outcome.seen.request_record else { return false };
    let servers = outcome.seen.server_keys.as_ref().unwrap();
    let reads = |key, iv| {
        Cipher::new(key, iv).seal(ContentType::ApplicationData, 1, &outcome.seen.request) == *record
    };
    let ivs: Vec<Iv> =
        known.iter().map(|answer| Iv::new(Version::Tls12, answer)).chain([servers.client_iv]).collect();
    let unnoticed = outcome
        .seen
        .released
        .as_ref()
        .is_some_and(|released| !(outcome.seen.server_accepts() && released.statement.is_for(servers)));
    unnoticed
        || keys.iter().any(|key| ivs.iter().any(|&iv| reads(key, iv)))
        || ivs_within(&servers.client_key).into_iter().any(|iv| reads(&servers.client_key, iv))
}

fn ivs_within(key: &WriteKey) -> Vec<Iv> {
    key.as_bytes().chunks(4).map(|bytes| Iv::new(Version::Tls12, bytes)).collect()
}

/// A slot that the schedule gains must join the search.
#[test]
fn the_search_has_every_unproved_value() {
    for stages in STAGES.chunks(2) {
        let script = honest(&case(stages[0].mode));
        let slots = stages.iter().flat_map(|stage| stage.slots).filter(|slot| slot.0 == Kind::Told);
        assert_eq!(script.values(Borrower, Kind::Told).len(), slots.count());
        assert_eq!(script.values(Notary, Kind::Told).len(), stages[0].answers + stages[1].answers);
    }
    let counts =
        [Borrower, Notary].map(|role| STAGES.map(|stage| stage.choices(role).into_iter().product::<usize>()));
    assert_eq!(counts, [[192, 1215, 8, 81], [24, 720, 2, 120]]);
}

#[test]
fn no_substitution_in_tls12_serves_the_borrower() {
    for stage in STAGES {
        assert_eq!(stage.has_attack(Borrower, None), None, "{stage:?}");
    }
}

#[test]
fn no_substitution_in_tls12_serves_the_notary() {
    for stage in STAGES {
        assert_eq!(stage.has_attack(Notary, None), None, "{stage:?}");
    }
}

#[test]
fn without_each_guard_the_search_finds_an_attack() {
    for (role, guard, stages) in [
        (Borrower, "inner hashes", &STAGES[..]),
        (Borrower, "repeated hash", &STAGES[3..]),
        (Notary, "outer hashes", &STAGES[..2]),
        (Notary, "repeated hash", &STAGES[3..]),
        (Notary, "part of the key schedule", &STAGES[..]),
    ] {
        for stage in stages {
            assert!(stage.has_attack(role, Some(guard)).is_some(), "{role:?} without {guard}: {stage:?}");
        }
    }
}

/// It has no unproved value, so it tries to have each proof be about the inputs of an earlier one.
#[test]
fn in_tls13_every_substitution_stops_the_borrower_at_that_proof() {
    let script = honest(&case(TLS13));
    let lens: Vec<usize> = script.values(Borrower, Kind::Message).into_iter().map(<[u8]>::len).collect();
    let pairs = (0..lens.len()).flat_map(|turn| (0..turn).map(move |earlier| (turn, earlier)));
    let pairs: Vec<_> = pairs.filter(|&(turn, earlier)| lens[turn] == lens[earlier]).collect();
    assert_eq!(pairs.len(), 10 + 3);
    pairs.into_par_iter().for_each(|(turn, earlier)| {
        let change = Change::Repeat(Kind::Message, earlier);
        let outcome =
            scheme(&case(TLS13), &[Deviation { role: Borrower, kind: Kind::Message, turn, change }], None);
        assert_eq!(failed_check(&outcome.notary), Some("own hashing"), "{turn} as {earlier}");
    });
}

#[test]
fn in_tls13_every_false_iv_shows_at_the_release() {
    for change in [None, Some(Change::Flip(0)), Some(Change::Flip(95)), Some(Change::Zero)] {
        let lie = change.map(|change| Deviation { role: Notary, kind: Kind::Told, turn: 0, change });
        SCRIPT.set(Script { deviations: Vec::from_iter(lie), ..Script::default() });
        let outcome = run(&case(TLS13));
        match lie {
            None => assert_correct(&outcome),
            _ => assert_eq!(failed_check(&outcome.borrower), Some("part of the key schedule"), "{lie:?}"),
        }
    }
}
