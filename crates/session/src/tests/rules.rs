//! What each party may send, and when: the rules that docs/spec/protocol.md marks as load-bearing.

use std::collections::HashSet;

use blindnotary_tls::{Group, Mode};
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};

use super::cheaters::{SHOWN, cheat, failed_check, kept_its_request};
use super::harness::{Case, run};
use super::honest::assert_correct;
use super::modes::{AES256, TLS13, case, chained};
use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::testing::End;
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT};

/// A parcel's number that no session reaches. The notary files such a frame, and never reads it.
pub const UNUSED_LANE: u16 = 1000;

fn lengths(end: &End) -> Vec<usize> {
    end.sent.iter().map(Vec::len).collect()
}

fn holds(end: &End, secret: &[u8]) -> bool {
    end.sent.iter().any(|frame| frame.windows(secret.len()).any(|window| window == secret))
}

/// For each of a party's openings, how many values the other committed or announced after that
/// opening was made, although they come before it in the program.
pub fn overtaken(seen: &[(Role, Kind, Vec<u8>)], opener: Role) -> Vec<usize> {
    let times = |role, kind| (0..seen.len()).filter(move |&i| (seen[i].0, seen[i].1) == (role, kind));
    let pairs = times(opener, Kind::Opening).zip(times(opener.other(), Kind::Reading));
    let binding = |&&(role, kind, _): &&(Role, Kind, Vec<u8>)| {
        role != opener && matches!(kind, Kind::Commitment | Kind::Announcement | Kind::Opening | Kind::Told)
    };
    pairs.map(|(opened, read)| seen[opened.min(read)..read].iter().filter(binding).count()).collect()
}

/// Each party runs as far ahead as the protocol lets it, so an early opening would show.
#[test]
fn no_share_is_opened_before_the_other_party_is_bound_to_every_earlier_step() {
    SCRIPT.take();
    assert_correct(&run(&Case::default()));
    let seen = SCRIPT.take().seen;
    let borrower = overtaken(&seen, Borrower);
    assert!(borrower.len() > 10 && borrower.iter().all(|&late| late == 0), "{borrower:?}");
    // The exception: each garbled circuit's opening precedes the borrower's colours, and nothing else.
    let notary: Vec<usize> = overtaken(&seen, Notary).into_iter().filter(|&late| late > 0).collect();
    assert_eq!(notary, [1, 1, 1]);
}

/// An honest borrower has sent its whole flight before the notary reads any, so the test above can't see a notary that
/// answers the start of one. This borrower keeps the end back, as it would to commit after seeing the opening.
#[test]
fn a_borrower_that_keeps_back_the_end_of_a_flight_is_shown_nothing_for_its_start() {
    for case in [Case::default(), case(AES256), case(TLS13), chained()] {
        let mode = case.mode;
        // What the notary shows if the borrower's messages stop in this frame, `kept` bytes before its end.
        let shown = |last: usize, kept: usize| {
            let tamper = |role, number, frame: &mut Vec<u8>| {
                if role == Borrower && number >= last && frame[..2] == [0, 0] {
                    match (number == last).then(|| frame.len().saturating_sub(kept)) {
                        Some(len @ 3..) => frame.truncate(len),
                        _ => frame[..2].copy_from_slice(&UNUSED_LANE.to_be_bytes()),
                    }
                }
            };
            SCRIPT.take();
            let outcome = run(&Case { tamper: &tamper, ..case });
            let script = SCRIPT.take();
            let bytes = [Kind::Opening, Kind::Told].map(|kind| script.values(Notary, kind).concat().len());
            (bytes, outcome.ends[0].sent.iter().map(|frame| frame[..2] == [0, 0]).collect::<Vec<_>>())
        };
        let (all, frames) = shown(usize::MAX, 0);
        let mut stages = HashSet::new();
        for last in (0..frames.len()).filter(|&frame| frames[frame]) {
            let [short, absent] = [1, usize::MAX].map(|kept| shown(last, kept).0);
            assert_eq!(short, absent, "{mode:?}, frame {last}");
            stages.insert(short);
        }
        assert!(stages.len() >= 6 && stages.contains(&[0; 2]) && stages.contains(&all), "{stages:?}");
    }
}

#[test]
fn the_shape_of_the_traffic_depends_on_lengths_alone() {
    let [a, b] = [1, 2].map(|seed| run(&Case { seed, ..Case::default() }));
    assert_eq!(a.ends.each_ref().map(lengths), b.ends.each_ref().map(lengths));
}

/// The same request to the same server's key. Only what describes those may repeat.
#[test]
fn nothing_random_is_used_twice() {
    let [a, b] = [(); 2].map(|()| run(&Case::default()));
    assert_ne!(a.seen.shared_secret, b.seen.shared_secret);
    // The borrower repeats the server's hello and the binding. The release repeats the public
    // wires: the field's 1, and the end of each master secret. And the test's clock stands still.
    for (end, least, allowed) in [(0, 13_000, 10 + 3), (1, 500_000, 3 + 1)] {
        let frames = a.ends[end].sent.iter().chain(&b.ends[end].sent);
        let blocks =
            frames.flat_map(|frame| frame[2..].as_chunks::<16>().0).filter(|&&block| block != [0; 16]);
        let mut known = HashSet::new();
        let repeats = blocks.filter(|&block| !known.insert(block)).count();
        assert!(known.len() > least && repeats <= allowed, "{repeats} of {} blocks repeat", known.len());
    }
}

/// Were the key share any fixed function of the notary's point, one release would tell it how to choose the next.
#[test]
fn a_notary_that_fixes_its_point_fixes_no_key_share_and_is_caught_at_the_release() {
    // The identity of X25519, in Edwards form.
    let identity: [u8; 32] = std::array::from_fn(|i| u8::from(i == 0));
    let tamper = |role, index, frame: &mut Vec<u8>| {
        if (role, index) == (Notary, 0) {
            frame[2..34].copy_from_slice(&identity);
        }
    };
    let mode = Mode { group: Group::X25519, ..TLS13 };
    let outcomes = [(); 2].map(|()| run(&Case { mode, redials: 2, tamper: &tamper, ..Case::default() }));
    let values = || outcomes.iter().flat_map(|outcome| &outcome.seen.abandoned);
    assert_eq!(values().map(|client| &client.point().bytes).collect::<HashSet<_>>().len(), 4);
    assert_eq!(values().map(|client| client.random()).collect::<HashSet<_>>().len(), 4);
    assert_ne!(outcomes[0].seen.shared_secret, outcomes[1].seen.shared_secret);
    assert_eq!(failed_check(&outcomes[0].borrower), Some("key share"));
}

#[test]
fn the_notary_hears_nothing_of_a_connection_that_was_given_up() {
    for mode in [Mode::default(), TLS13] {
        let outcome = run(&Case { mode, redials: 1, ..Case::default() });
        assert_correct(&outcome);
        let abandoned = &outcome.seen.abandoned[0];
        for value in
            [&abandoned.salt[..], &abandoned.random(), &abandoned.half.scalar, &abandoned.point().bytes]
        {
            assert!(!holds(&outcome.ends[0], value));
        }
    }
}

#[test]
fn the_borrower_does_not_react_to_labels_before_its_check() {
    let honest = run(&Case::default());
    for turn in 0..3 {
        let outcome = cheat(Deviation { role: Notary, kind: Kind::Tables, turn, change: Change::Zero }, None);
        assert_eq!(failed_check(&outcome.borrower), Some("part of the computation"));
        assert!(kept_its_request(&outcome));
        // All that is missing is the commitment and the proof.
        let sent = lengths(&outcome.ends[0]);
        let all = lengths(&honest.ends[0]);
        assert_eq!(sent, all[..all.len() - 2]);
    }
}

#[test]
fn no_secret_crosses_the_link() {
    let outcome = run(&Case::default());
    assert_correct(&outcome);
    let keys = outcome.seen.server_keys.as_ref().unwrap();
    let exchange = outcome.seen.tls12();
    let inner_hash = |key: &[u8], message: &[u8]| {
        let padded: Vec<u8> = (0..64).map(|i| key.get(i).unwrap_or(&0) ^ 0x36).collect();
        Sha256::new().chain_update(padded).chain_update(message).finalize().to_vec()
    };
    let mut secrets = vec![
        keys.client_key.as_bytes().to_vec(),
        keys.server_key.as_bytes().to_vec(),
        outcome.seen.request[..16].to_vec(),
    ];
    for (key, seed) in [
        (&outcome.seen.shared_secret[..], exchange.master_seed()),
        (&keys.master_secret[..], exchange.key_block_seed()),
    ] {
        let a1 = Hmac::<Sha256>::new_from_slice(key).unwrap().chain_update(&seed).finalize().into_bytes();
        assert!(holds(&outcome.ends[0], &inner_hash(key, &seed)), "an announced hash would be found");
        secrets.extend([key[..16].to_vec(), inner_hash(key, &[&a1[..], &seed].concat())]);
    }
    for secret in secrets {
        assert!(!outcome.ends.iter().any(|end| holds(end, &secret)));
    }
}

/// The inner states, H + g, the keystreams and eight outer hashes. Not the keys or the fingerprints.
#[test]
fn before_the_release_the_notary_opens_only_what_the_records_need() {
    SCRIPT.take();
    let case = Case::default();
    run(&case);
    let script = SCRIPT.take();
    let opened = script.values(Notary, Kind::Opening).into_iter().map(<[u8]>::len);
    let opened: Vec<usize> = opened.filter(|&len| len > 0).collect();
    assert_eq!(opened[..opened.len() - 1], [32, 32, 16 + 16, case.request_len]);
    assert_eq!(script.values(Notary, Kind::Told).len(), 8);
}

/// The notary uses it from the first garbled circuit on. A borrower that knew it could make its errors cancel.
#[test]
fn the_notarys_challenge_is_fresh_and_first_leaves_in_the_release() {
    let [a, b] = [(); 2].map(|()| {
        let mut outcome = run(&Case::default());
        assert_correct(&outcome);
        let release = outcome.ends[1].sent.pop().unwrap();
        let challenge: [u8; 16] = *release.last_chunk().unwrap();
        assert!(!outcome.ends.iter().any(|end| holds(end, &challenge)));
        challenge
    });
    assert_ne!(a, b);
}

#[test]
fn a_receipt_for_another_digest_releases_nothing() {
    let honest = run(&Case::default());
    let outcome = run(&Case { logged: |digest| digest.map(|byte| !byte), ..Case::default() });
    assert!(failed_check(&outcome.notary).is_some() && outcome.seen.released.is_none());
    // The whole release is the honest session's last frame, and the one before has its opening and the tag.
    let sent = lengths(&outcome.ends[1]);
    let all = lengths(&honest.ends[1]);
    assert_eq!(sent, all[..all.len() - 1]);
    assert_eq!(sent.last(), Some(&(2 + 32 + 32)));
}

/// A linear test in this direction would give the notary a chosen bit of the keystream.
#[test]
fn after_the_request_the_borrower_sends_one_commitment_and_one_masked_proof() {
    let mut outcome = run(&Case::default());
    let sent = lengths(&outcome.ends[0]);
    assert_eq!(sent[sent.len() - 3..], [2 + SHOWN + 56 + outcome.seen.request.len(), 2 + 64, 2 + 32]);
    let again = outcome.seen.released.as_mut().unwrap().prove(&mut outcome.ends[0]);
    futures::executor::block_on(again).unwrap();
    assert_eq!(lengths(&outcome.ends[0]), sent);
}

/// The searches run many sessions on rayon's threads, each with its lies in a thread-local script.
#[test]
fn a_session_lets_no_other_work_run_on_its_thread() {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
    let (started, ended) = (AtomicBool::new(false), AtomicBool::new(false));
    let helped = pool.broadcast(|thread| {
        if thread.index() == 0 {
            while !started.load(SeqCst) {
                std::thread::yield_now();
            }
            let outcomes =
                [Case::default().mode, AES256, TLS13].map(|mode| run(&Case { mode, ..Case::default() }));
            ended.store(true, SeqCst);
            outcomes.iter().for_each(assert_correct);
            return false;
        }
        started.store(true, SeqCst);
        let mut helped = false;
        while !ended.load(SeqCst) {
            helped |= rayon::yield_now() == Some(rayon::Yield::Executed);
        }
        helped
    });
    assert_eq!(
        helped,
        [false, false],
        "a session handed out work, so its thread may take another's while it waits"
    );
}
