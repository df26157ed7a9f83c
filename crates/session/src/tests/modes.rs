//! Cheaters in the steps that only AES-256, X25519 and TLS 1.3 have.

use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::circuit::Hash;
use blindnotary_engine::testing::End;
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use blindnotary_tls::v13::{HandshakeSecrets, Info, handshake_salt};
use blindnotary_tls::{KeyExchange, Mode, Version};
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256, Sha384};

use super::cheaters::{HIDDEN_TURN, LINEAR_TEST, SHARE_TURN, failed_check, scheme};
use super::harness::{Case, run};
use super::honest::assert_correct;
use crate::hmac::hash_of;

pub const AES256: Mode = Mode::ALL[3];
pub const TLS13: Mode = Mode::ALL[5];
/// TLS 1.3 with AES-256.
pub const SHA384: Mode = Mode::ALL[10];
pub const HYBRID: Mode = Mode::ALL[12];
/// With AES-128, with AES-256, and in TLS 1.3.
pub const P384: [Mode; 3] = [Mode::ALL[6], Mode::ALL[7], Mode::ALL[8]];

pub fn case(mode: Mode) -> Case<'static> {
    Case { mode, ..Case::default() }
}

/// TLS 1.3 with three garbled circuits, and both kinds of S-box.
pub fn chained() -> Case<'static> {
    Case { is_chained: true, tower_rounds: 3, ..case(TLS13) }
}

/// Every value that could be falsified in an honest session.
pub fn honest(case: &Case) -> Script {
    SCRIPT.take();
    assert_correct(&run(case));
    SCRIPT.take()
}

/// One flipped bit in each of a party's values of this kind, but for the commitments that are its own to choose.
fn flips(case: &Case, role: Role, kind: Kind) -> Vec<Deviation> {
    let (mode, script) = (case.mode, honest(case));
    let is_chosen = |turn| {
        turn == SHARE_TURN || (mode.suite.version(), role, turn) == (Version::Tls12, Borrower, HIDDEN_TURN)
    };
    let turns = script.values(role, kind).into_iter().enumerate();
    let turns =
        turns.filter(|&(turn, value)| !(value.is_empty() || kind == Kind::Commitment && is_chosen(turn)));
    let flips: Vec<_> =
        turns.map(|(turn, _)| Deviation { role, kind, turn, change: Change::Flip(7919 * turn) }).collect();
    assert!(flips.len() >= 3, "{role:?} has only {} chances to falsify a {kind:?}", flips.len());
    flips
}

pub fn borrower_is_caught(case: &Case) {
    for kind in [Kind::Commitment, Kind::Announcement, Kind::Opening, Kind::Message] {
        for deviation in flips(case, Borrower, kind) {
            let outcome = scheme(case, &[deviation], Some((Notary, LINEAR_TEST)));
            assert!(failed_check(&outcome.notary).is_some(), "{deviation:?}");
        }
    }
}

pub fn notary_is_caught(case: &Case) {
    for kind in [Kind::Commitment, Kind::Announcement, Kind::Opening, Kind::Tables] {
        let flips = flips(case, Notary, kind);
        // The last opening is the release, which follows the request.
        let release = flips.last().filter(|_| kind == Kind::Opening).map(|deviation| deviation.turn);
        for mut deviation in flips {
            if kind == Kind::Tables {
                // One flipped bit may be in a row that isn't used.
                deviation.change = Change::Zero;
            }
            let outcome = scheme(case, &[deviation], None);
            assert!(
                failed_check(&outcome.borrower).is_some() && outcome.seen.released.is_none(),
                "{deviation:?}"
            );
            // Without the borrower's check, the request's tag would still fail, and hide the loss.
            let was_checked =
                SCRIPT.with_borrow(|script| !script.values(Borrower, Kind::Delivered).is_empty());
            assert!(
                !was_checked || failed_check(&outcome.borrower) != Some("share of a tag"),
                "{deviation:?}"
            );
            assert_eq!(
                outcome.seen.request_record.is_some(),
                Some(deviation.turn) == release,
                "{deviation:?}"
            );
        }
    }
}

#[test]
fn a_borrower_that_cheats_in_any_step_of_aes256_gets_no_attestation() {
    borrower_is_caught(&case(AES256));
}

#[test]
fn a_borrower_that_cheats_in_any_step_of_tls13_gets_no_attestation() {
    borrower_is_caught(&case(TLS13));
}

#[test]
fn a_notary_that_cheats_in_any_step_of_aes256_gets_no_request() {
    notary_is_caught(&case(AES256));
}

#[test]
fn a_notary_that_cheats_in_any_step_of_tls13_gets_no_request() {
    notary_is_caught(&case(TLS13));
}

#[test]
fn a_borrower_that_cheats_in_any_step_of_a_chained_schedule_gets_no_attestation() {
    borrower_is_caught(&chained());
}

#[test]
fn a_notary_that_cheats_in_any_step_of_a_chained_schedule_gets_no_request() {
    notary_is_caught(&chained());
}

#[test]
fn a_borrower_that_cheats_in_any_step_of_tls13_with_sha384_gets_no_attestation() {
    borrower_is_caught(&case(SHA384));
}

#[test]
fn a_notary_that_cheats_in_any_step_of_tls13_with_sha384_gets_no_request() {
    notary_is_caught(&case(SHA384));
}

#[test]
fn a_borrower_that_cheats_in_any_step_of_a_hybrid_group_gets_no_attestation() {
    borrower_is_caught(&case(HYBRID));
}

#[test]
fn another_secret_of_ml_kem_gives_keys_that_no_server_has() {
    let lie =
        Deviation { role: Borrower, kind: Kind::Commitment, turn: SHARE_TURN, change: Change::Flip(8 * 40) };
    assert_eq!(honest(&case(HYBRID)).values(Borrower, Kind::Commitment)[lie.turn][32..], [0x4b; 32]);
    let outcome = scheme(&case(HYBRID), &[lie], None);
    let released = outcome.seen.released.as_ref().unwrap();
    assert!(!outcome.seen.server_accepts() && !released.statement.is_for(&released.keys));
}

#[test]
fn with_sha384_each_party_is_opened_the_same_values_as_with_sha256() {
    for is_chained in [false, true] {
        let case = Case { is_chained, ..case(SHA384) };
        let script = honest(&case);
        let lens = |role| {
            Vec::from_iter(script.values(role, Kind::Opening).iter().map(|it| it.len()).filter(|&it| it > 0))
        };
        // A state has 64 bytes, and an inner hash 48.
        let secrets = if is_chained { &[64 + 64, 48, 48, 64, 64][..] } else { &[64, 48, 48, 64, 64, 64] };
        assert_eq!(lens(Notary).split_last().unwrap().1, [secrets, &[16, case.request_len + 1]].concat());
        assert_eq!(lens(Borrower), [64, 64, 48, 16 + 16, 16 + 12]);
    }
}

#[test]
fn another_share_gives_keys_that_no_server_has_and_a_notarys_shows_at_the_release() {
    for (mode, role) in Mode::ALL.into_iter().flat_map(|mode| [(mode, Borrower), (mode, Notary)]) {
        let deviation = Deviation { role, kind: Kind::Commitment, turn: SHARE_TURN, change: Change::Flip(9) };
        let outcome = scheme(&case(mode), &[deviation], None);
        assert!(!outcome.seen.server_accepts(), "{mode}");
        match &outcome.seen.released {
            Some(released) => assert!(role == Borrower && !released.statement.is_for(&released.keys)),
            None => assert_eq!(failed_check(&outcome.borrower), Some("part of the key schedule")),
        }
    }
}

/// The borrower's parcel for each round has 22 bits for each S-box, in groups of eight. In TLS 1.3 a request that fills
/// the capacity needs one more block for its content type, so any shorter one leaves that block's 133 S-boxes spare.
#[test]
fn false_bits_for_the_spare_sboxes_of_a_session_change_nothing() {
    for (mode, least) in [(Mode::default(), 0), (AES256, 0), (TLS13, 133)] {
        let script = honest(&case(mode));
        let used: Vec<usize> =
            script.values(Borrower, Kind::Announcement).iter().map(|it| it.len()).collect();
        let spare = 8 * script.values(Borrower, Kind::Offer).concat().len() / 22 - used.iter().sum::<usize>();
        assert!((least..least + 16).contains(&spare), "{mode}");
        let forger = move |role, kind, round: usize, parcel: &mut [u8]| {
            if (role, kind) == (Borrower, Kind::Offer) {
                (22 * used[round]..8 * parcel.len()).for_each(|bit| parcel[bit / 8] ^= 1 << (bit % 8));
            }
        };
        SCRIPT.set(Script { forger: Some(Box::new(forger)), ..Script::default() });
        assert_correct(&run(&case(mode)));
    }
}

/// The release starts with the statement's salt, the two times, and the scalar.
#[test]
fn a_release_with_another_scalar_or_impossible_times_is_refused() {
    for mode in [Mode::default(), TLS13, P384[0]] {
        SCRIPT.take();
        let release = run(&case(mode)).ends[1].sent.len() - 1;
        for (byte, check) in [(32 + 16 + 9, "key share"), (32, "times")] {
            let tamper = |role, number, frame: &mut Vec<u8>| {
                if (role, number) == (Notary, release) {
                    frame[2 + byte] ^= 1;
                }
            };
            let outcome = run(&Case { tamper: &tamper, ..case(mode) });
            assert_eq!(failed_check(&outcome.borrower), Some(check));
        }
    }
}

/// A proof from false values would give the notary 128 linear equations in the borrower's shares.
#[test]
fn a_release_with_any_false_share_gets_no_proof() {
    for (i, case) in [Case::default(), case(AES256), chained()].into_iter().enumerate() {
        let script = honest(&case);
        let openings = script.values(Notary, Kind::Opening);
        let turn = openings.len() - 1;
        // The powers, the keys, the fingerprints, and in TLS 1.3 the inputs of the server's key.
        assert_eq!(openings[turn].len(), [9 * 16 + 32 + 32, 9 * 16 + 64 + 32, 9 * 16 + 32 + 16 + 80][i]);
        for byte in (i..openings[turn].len()).step_by(15) {
            let lie = Deviation {
                role: Notary,
                kind: Kind::Opening,
                turn,
                change: Change::Flip(9 * byte - byte / 8 * 8),
            };
            let outcome = scheme(&case, &[lie], None);
            assert_eq!(failed_check(&outcome.borrower), Some("opened shares"), "{}, byte {byte}", case.mode);
            assert_eq!(
                outcome.ends[0].sent.last().unwrap().len(),
                2 + 64,
                "the commitment is the last message"
            );
        }
    }
}

/// The borrower can't tell these lies at the release. Its statement is then not the one that the notary logged, or
/// its proof is not the one that the notary expects.
#[test]
fn a_release_with_another_salt_time_or_challenge_leaves_no_attestation_of_the_borrowers_statement() {
    SCRIPT.take();
    let [_, notary] = run(&Case::default()).ends;
    let release = notary.sent.len() - 1;
    let challenge = notary.sent[release].len() - 1;
    // The time of the commitment gains 2⁴⁸ ms, which keeps the times in order.
    for (byte, check) in [(2, None), (2 + 32 + 8 + 1, None), (challenge, Some("final proof"))] {
        let tamper = |role, number, frame: &mut Vec<u8>| {
            if (role, number) == (Notary, release) {
                frame[byte] ^= 1;
            }
        };
        let outcome = run(&Case { tamper: &tamper, ..Case::default() });
        assert_eq!(failed_check(&outcome.notary), check);
        let released = outcome.seen.released.unwrap();
        if check.is_none() {
            let passed = outcome.notary.unwrap().unwrap();
            assert_ne!(released.statement.digest(&released.statement_salt), passed.digest());
        }
    }
}

/// No deviation can show that a proof or a garbled step is missing, so the steps are counted.
#[test]
fn in_tls13_the_borrower_tells_nothing_unproved_and_each_party_gets_only_its_due() {
    for case in [case(TLS13), chained()] {
        let script = honest(&case);
        let lens = |role, kind| -> Vec<usize> {
            script.values(role, kind).into_iter().map(<[u8]>::len).filter(|&len| len > 0).collect()
        };
        let either =
            |plain: &[usize], chained: &[usize]| if case.is_chained { chained } else { plain }.to_vec();
        assert!(lens(Borrower, Kind::Told).is_empty());
        assert_eq!(lens(Notary, Kind::Told), [12]);
        // Inner hashes, their addends, and last of all the server's key.
        assert_eq!(lens(Notary, Kind::Message), either(&[288, 32, 288, 288], &[288, 288]));
        let proved = either(&[288, 32, 288, 32, 288, 288, 288, 32, 80], &[288, 32, 288, 32, 288, 288, 80]);
        assert_eq!(lens(Borrower, Kind::Message), proved);
        // An outer state and two inner hashes under it, three inner states, H + g, and the keystream. The release
        // follows.
        let opened = lens(Notary, Kind::Opening);
        let keystream = case.request_len + 1;
        let due = either(&[32, 32, 32, 32, 32, 32, 16, keystream], &[32 + 32, 32, 32, 32, 32, 16, keystream]);
        assert_eq!(opened[..opened.len() - 1], due);
        // The first inner state, the last outer one, the IV's inner hash, and H + g with the client's fingerprint.
        // The server's fingerprint and IV follow the release.
        assert_eq!(lens(Borrower, Kind::Opening), [32, 32, 32, 16 + 16, 16 + 12]);
    }
}

#[test]
fn no_secret_of_tls13_crosses_the_link() {
    [case(TLS13), chained(), case(SHA384), case(HYBRID), Case { mode: SHA384, ..chained() }]
        .iter()
        .for_each(assert_no_secret_crosses);
}

fn assert_no_secret_crosses(case: &Case) {
    SCRIPT.take();
    let outcome = run(case);
    assert_correct(&outcome);
    let Some(KeyExchange::Tls13(exchange)) = &outcome.seen.exchange else { unreachable!() };
    let holds = |end: &End, secret: &[u8]| {
        end.sent.iter().any(|frame| memchr::memmem::find(frame, &secret[..16]).is_some())
    };
    let (suite, info) = (exchange.suite, Info(exchange.suite));
    let mut secrets = vec![outcome.seen.shared_secret.to_vec()];
    let mut derive = |key: &[u8], message: &[u8]| {
        fn hashes<D: Digest, M: Mac + KeyInit>(block_len: usize, key: &[u8], message: &[u8]) -> [Vec<u8>; 2] {
            let padded: Vec<u8> = (0..block_len).map(|i| key.get(i).unwrap_or(&0) ^ 0x36).collect();
            let result = M::new_from_slice(key).unwrap().chain_update(message).finalize();
            [D::digest([&padded, message].concat()).to_vec(), result.into_bytes().to_vec()]
        }
        let [inner, result] = match hash_of(suite) {
            Hash::Sha256 => hashes::<Sha256, Hmac<Sha256>>(64, key, message),
            Hash::Sha384 => hashes::<Sha384, Hmac<Sha384>>(128, key, message),
        };
        secrets.extend([inner, result.clone()]);
        result
    };
    let handshake = derive(&handshake_salt(suite), &outcome.seen.shared_secret);
    let [client, _] = info.handshake_traffic(&exchange.hello_hash).map(|label| derive(&handshake, &label));
    assert_eq!(
        client,
        *HandshakeSecrets::derive(suite, &outcome.seen.shared_secret, &exchange.hello_hash).client
    );
    let salt = derive(&handshake, &info.derived());
    let master = derive(&salt, &info.master());
    for label in info.application_traffic(&exchange.handshake_hash) {
        let traffic = derive(&master, &label);
        derive(&traffic, &info.key());
    }
    // The notary opens the inner hashes of the handshake's two secrets, which it can't finish.
    for opened in [secrets.remove(5), secrets.remove(3)] {
        assert!(holds(&outcome.ends[1], &opened), "what is sent would be found");
    }
    assert!(!secrets.iter().any(|secret| outcome.ends.iter().any(|end| holds(end, secret))));
}

#[test]
fn with_sha384_the_borrower_proves_both_blocks_of_the_write_keys_and_finished() {
    SCRIPT.take();
    let seen = run(&case(AES256)).seen;
    let script = SCRIPT.take();
    let proved = script.values(Borrower, Kind::Message);
    let master = &seen.server_keys.as_ref().unwrap().master_secret;
    let mac = |message: &[u8]| {
        Hmac::<Sha384>::new_from_slice(master).unwrap().chain_update(message).finalize().into_bytes()
    };
    let keys = seen.tls12().key_block_seed();
    let finished = seen.tls12().client_finished_seed();
    for (a, seed) in [(mac(&keys), &keys), (mac(&mac(&keys)), &keys), (mac(&finished), &finished)] {
        for addends in Hash::Sha384.public_addends(&[&a[..], seed].concat()) {
            assert!(proved.iter().any(|inputs| inputs.ends_with(&addends)));
        }
    }
}
