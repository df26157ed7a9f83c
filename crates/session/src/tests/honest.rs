//! Honest sessions agree with standard libraries.

use aes_gcm::aead::{Aead, Payload};
use aes_gcm::{Aes128Gcm, Aes256Gcm, KeyInit};
use blindnotary_statement::{fingerprint_block, received_hash, sent_hash};
use blindnotary_tls::record::MAX_PLAINTEXT;
use blindnotary_tls::{Iv, KeyExchange, Mode, WriteKey};

use super::harness::{BINDING, Case, Outcome, RECORDS, run};
use crate::{Error, Plan};

/// A record, straight from RFC 5288 or RFC 8446, and its ciphertext.
fn record(key: &WriteKey, iv: Iv, ty: u8, seq: u64, content: &[u8]) -> [Vec<u8>; 2] {
    let header = |ty, len: usize| [&[ty, 3, 3], &(len as u16).to_be_bytes()[..]].concat();
    let seq = seq.to_be_bytes();
    let (nonce, msg, aad, head) = match iv {
        Iv::Tls12(iv) => {
            let aad = [&seq[..], &header(ty, content.len())].concat();
            (
                [&iv[..], &seq].concat(),
                content.to_vec(),
                aad,
                [header(ty, content.len() + 24), seq.to_vec()].concat(),
            )
        }
        Iv::Tls13(iv) => {
            let nonce = iv.iter().zip([0; 4].iter().chain(&seq)).map(|(a, b)| a ^ b).collect();
            (nonce, [content, &[ty]].concat(), header(23, content.len() + 17), header(23, content.len() + 17))
        }
    };
    let nonce = <[u8; 12]>::try_from(nonce).unwrap().into();
    let payload = Payload { msg: &msg, aad: &aad };
    let sealed = match key {
        WriteKey::Aes128(key) => Aes128Gcm::new((&**key).into()).encrypt(&nonce, payload).unwrap(),
        WriteKey::Aes256(key) => Aes256Gcm::new((&**key).into()).encrypt(&nonce, payload).unwrap(),
    };
    [[&head[..], &sealed].concat(), sealed[..msg.len()].to_vec()]
}

/// Whether everything that the session produced is what a client with the whole key would produce.
pub fn assert_correct(outcome: &Outcome) {
    let (Some(Ok(())), Some(Ok(passed))) = (&outcome.borrower, &outcome.notary) else {
        panic!("{:?} {:?}", outcome.borrower, outcome.notary.as_ref().map(|it| it.as_ref().err()))
    };
    let seen = &outcome.seen;
    let keys = seen.server_keys.as_ref().unwrap();
    let released = seen.released.as_ref().unwrap();
    let statement = &released.statement;
    assert!(seen.server_accepts());
    assert_eq!(Some(&statement.exchange), seen.exchange.as_ref());
    let clients = |ty, seq, content: &[u8]| record(&keys.client_key, keys.client_iv, ty, seq, content);
    let records = |seq| match statement.request_cut() {
        None => clients(23, seq, &seen.request),
        Some(cut) => {
            let [first, second] =
                [clients(23, seq, &seen.request[..cut]), clients(23, seq + 1, &seen.request[cut..])];
            [0, 1].map(|part| [&first[part][..], &second[part]].concat())
        }
    };
    let (finished, [request, ciphertext]) = match &statement.exchange {
        KeyExchange::Tls12(exchange) => {
            let [finished, ciphertext] = clients(22, 0, &exchange.client_finished(keys));
            assert_eq!(seen.finished_record, Some(finished));
            assert_eq!(statement.client_random(), Some(exchange.client_random));
            (ciphertext, records(1))
        }
        KeyExchange::Tls13(_) => {
            assert!(passed.key_digest().is_some());
            (Vec::new(), records(0))
        }
    };
    assert_eq!(seen.request_record, Some(request));
    assert_eq!(released.keys.master_secret, keys.master_secret);

    assert_eq!(statement.digest(&released.statement_salt), passed.digest());
    assert_eq!(statement.key_digest(&released.statement_salt), passed.key_digest());
    assert_eq!((statement.client_iv, statement.server_iv), (keys.client_iv, keys.server_iv));
    let fingerprints =
        [&keys.client_key, &keys.server_key].map(|key| key.encrypt(fingerprint_block(&passed.session())));
    assert_eq!(fingerprints, [statement.client_fingerprint, statement.server_fingerprint]);
    assert_eq!(statement.sent_hash, sent_hash(&finished, &ciphertext));
    assert_eq!(
        (statement.received_hash, statement.binding),
        (received_hash(&released.received_salt, RECORDS), BINDING)
    );
    let start = passed.session().time_ms();
    assert_eq!(statement.times(), Some(start + 1..=start + 2));
}

#[test]
fn records_keys_and_fingerprints_match_the_standard_libraries() {
    let lens = [1, 15, 16, 17, 31, 100, 223, 224, 225, 1000, 4064, 4065, MAX_PLAINTEXT];
    for (seed, request_len) in (0..).zip(lens) {
        // Every length meets each suite.
        for mode in Mode::ALL.into_iter().skip(seed as usize / 2 % 2).step_by(2) {
            assert_correct(&run(&Case {
                seed,
                mode,
                capacity: MAX_PLAINTEXT.min(request_len + 100 * (seed as usize % 4 / 3)),
                request_len,
                extended_master: seed % 2 == 0,
                complete_first: seed % 3 == 0,
                ..Case::default()
            }));
        }
    }
}

#[test]
fn the_reference_request_stays_within_its_bytes_and_trips() {
    let outcome = run(&Case { capacity: 2048, request_len: 2048, ..Case::default() });
    assert_correct(&outcome);
    let [up, down] = outcome.ends.each_ref().map(|end| end.sent.iter().map(Vec::len).sum::<usize>());
    println!("{up} bytes up, {down} down, {} one-way trips", outcome.ends[1].trips);
    assert!(up < 280_000 && down < 6_340_000 && outcome.ends[1].trips <= 36);
}

#[test]
fn a_request_over_a_limit_is_refused() {
    assert!(matches!(Plan::new(Mode::default(), crate::MAX_REQUEST + 1), Err(Error::RequestTooLong { .. })));
    for mode in [Mode::default(), Mode::ALL[4]] {
        let outcome = run(&Case { mode, capacity: 16, request_len: 17, ..Case::default() });
        assert!(matches!(outcome.borrower, Some(Err(Error::RequestTooLong { length: 17, limit: 16 }))));
    }
}
