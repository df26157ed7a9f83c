//! A borrower who alters the session's evidence, before its commitment or after it.

use blindnotary_tls::record::{ContentType, HEADER_LEN, Records};
use blindnotary_trust::{Entry, Origin, canonical};
use ghash::{GHash, universal_hash::UniversalHash};

use super::{fixture::*, liar::*};
use crate::{
    Capture, Disclosure, Kind, Verified,
    error::Result,
    evidence::Excerpt,
    evidence::{Decryption, Received},
    file::Parsed,
    old::claim::Claim,
};

/// With a hidden header, so that the key stays secret.
const PART: &str = "HTTP/1.1 200 OK\r\nSet-Cookie: «hush»\r\nContent-Length: 4\r\n\r\n1200";
const WHOLE: &str = "HTTP/1.1 200 OK\r\nSet-Cookie: hush\r\nContent-Length: 4\r\n\r\n1200";

/// Submits a proof of a genuine session, after a change to its claim.
fn altered(world: &World, response: &str, change: impl FnOnce(&mut Claim)) -> Result<Verified> {
    let capture = world.exchange(GET, WHOLE);
    let mut claim = claim(&capture, GET, response, &Disclosure::body());
    change(&mut claim);
    submit(world, &capture, &claim)
}

/// Submits `capture` as a proof of `response`, both with the server's key and without it.
fn both_ways(world: &World, capture: &Capture, response: &str) -> [Result<Verified>; 2] {
    [response.to_owned(), response.replace("hush", "«hush»")]
        .map(|response| submit(world, capture, &claim(capture, GET, &response, &Disclosure::body())))
}

#[test]
fn a_logged_commitment_is_not_an_attestation() {
    let world = World::new();
    let mut capture = world.exchange(GET, WHOLE);
    let session = capture.attestation.session;
    let digest = capture.attestation.digest;
    capture.attestation.receipt = world.fleet.receipt(&Entry::Commitment { session, digest });
    refused(world.prove(&capture, &Disclosure::body()), Kind::Attestation, "fails");
}

#[test]
fn the_attestation_must_be_for_this_statement() {
    let world = World::new();
    refused(
        altered(&world, PART, |claim| claim.evidence().transcript.statement.binding[0] ^= 1),
        Kind::Attestation,
        "another",
    );
    let mut capture = world.exchange(GET, WHOLE);
    // A notary's signature under another session's id would escape "one commitment a session".
    capture.attestation = world.fleet.attest(world.fleet.session(world.now_ms), capture.attestation.digest);
    for result in both_ways(&world, &capture, WHOLE) {
        refused(result, Kind::Attestation, "another");
    }
}

#[test]
fn the_transcript_must_be_the_attested_one() {
    let world = World::new();
    let other = world.exchange(GET, WHOLE).recording;
    let rebind =
        |claim: &mut Claim| claim.evidence().transcript.binding.text = Some("another loan".to_owned());
    refused(altered(&world, PART, rebind), Kind::Statement, "binding");
    refused(
        altered(&world, PART, |claim| claim.evidence().transcript.handshake = other.handshake),
        Kind::Statement,
        "handshake",
    );
    refused(
        altered(&world, PART, |claim| claim.evidence().transcript.records = other.records),
        Kind::Statement,
        "response",
    );
    // Counter mode would let these two changes cancel out.
    let retarget = |claim: &mut Claim| {
        claim.evidence().transcript.request[5] ^= 1;
        claim.evidence().request.bytes[5] ^= 1;
    };
    refused(altered(&world, PART, retarget), Kind::Statement, "request");
}

#[test]
fn the_handshake_must_have_given_the_notary_its_inputs() {
    let world = World::new();
    let genuine = world.exchange(GET, WHOLE).recording;
    for input in 0..5 {
        let mut recording = genuine.clone();
        let blindnotary_tls::KeyExchange::Tls12(statement) = &mut recording.statement.exchange else {
            unreachable!()
        };
        match input {
            0 => statement.server_point.bytes[9] ^= 1,
            1 => statement.client_random[0] ^= 1,
            2 => statement.server_random[0] ^= 1,
            3 => statement.handshake_hash[0] ^= 1,
            _ => statement.extended_master ^= true,
        }
        refused(world.prove(&world.attest(recording), &Disclosure::body()), Kind::Statement, "handshake");
    }
}

#[test]
fn a_handshake_that_renegotiates_an_earlier_one_is_refused() {
    let world = World::new();
    let mut recording = world.exchange(GET, WHOLE).recording;
    let bytes = &mut recording.handshake;
    let number = |bytes: &[u8], at: usize| usize::from(u16::from_be_bytes([bytes[at], bytes[at + 1]]));
    let server_hello = 4 + number(bytes, 2);
    let extensions = server_hello + 39 + usize::from(bytes[server_hello + 38]) + 3;
    let at = extensions + bytes[extensions..].windows(5).position(|it| it == [0xff, 1, 0, 1, 0]).unwrap();
    // In a renegotiation, the server echoes both earlier Finished messages here.
    bytes.splice(at + 3..at + 5, [[25, 24].as_slice(), &[7; 24]].concat());
    for length in [server_hello + 2, extensions] {
        let longer = (number(bytes, length) as u16 + 24).to_be_bytes();
        bytes[length..length + 2].copy_from_slice(&longer);
    }
    refused(world.prove(&world.attest(recording), &Disclosure::body()), Kind::Handshake, "renegotiat");
}

#[test]
fn records_of_a_later_handshake_or_after_an_alert_are_refused() {
    let world = World::new();
    let (head, body) = WHOLE.as_bytes().split_at(WHOLE.len() - 2);
    for between in
        [(ContentType::Handshake, &[0u8; 4][..]), (ContentType::ChangeCipherSpec, &[1]), CLOSE_NOTIFY]
    {
        let capture = world.script(GET.as_bytes(), [data(head), between, data(body)]);
        for result in both_ways(&world, &capture, WHOLE) {
            refused(result, Kind::Response, "the server");
        }
    }
}

#[test]
fn a_bit_flipped_before_the_commitment_fails_its_tag() {
    let world = World::new();
    let mut recording = world.exchange(GET, WHOLE).recording;
    let at = recording.records.len() - 16 - 4;
    recording.records[at] ^= b'1' ^ b'9';
    let capture = world.attest(recording);
    let lie = |response: &str| response.replace("1200", "9200");
    for result in both_ways(&world, &capture, &lie(WHOLE)) {
        refused(result, Kind::Tag, "record 1");
    }

    // A mask can be made to fit the tag, but then the key doesn't give it.
    let mut claim = claim(&capture, GET, &lie(PART), &Disclosure::body());
    let Decryption::Part { hash_key, masks, .. } = &mut claim.evidence().response else { unreachable!() };
    let record = Records::new(&capture.recording.records, capture.recording.statement.server_iv)
        .last()
        .unwrap()
        .unwrap();
    let mut hash = GHash::new(&(*hash_key).into());
    hash.update_padded(&record.aad());
    hash.update_padded(record.ciphertext);
    hash.update_padded(&[13 * 8, record.ciphertext.len() as u64 * 8].map(u64::to_be_bytes).concat());
    masks.splice(16.., hash.finalize().iter().zip(record.tag).map(|(hash, tag)| hash ^ tag));
    refused(submit(&world, &capture, &claim), Kind::Disclosure, "doesn't establish");
}

#[test]
fn tags_that_fit_the_true_masks_under_another_h_are_refused() {
    let world = World::new();
    let mut recording = world.exchange(GET, WHOLE).recording;
    // Under an H of zero, each tag is its mask, whatever the ciphertext.
    let (_, masks) = Received::unchecked(&recording.records, recording.statement.server_iv, Vec::new())
        .tag_keys(&recording.keys.server);
    let finished_end = HEADER_LEN + 8 + 16 + 16;
    for (end, mask) in [finished_end, recording.records.len()].into_iter().zip(masks.chunks(16)) {
        recording.records[end - 16..end].copy_from_slice(mask);
    }
    let capture = world.attest(recording);
    let mut claim = claim(&capture, GET, PART, &Disclosure::body());
    let Decryption::Part { hash_key, .. } = &mut claim.evidence().response else { unreachable!() };
    *hash_key = [0; 16];
    refused(submit(&world, &capture, &claim), Kind::Disclosure, "doesn't establish");
}

#[test]
fn records_cannot_be_dropped_or_reordered() {
    let world = World::new();
    let head = WHOLE.strip_suffix("1200").unwrap();
    let genuine =
        world.script(GET.as_bytes(), [head, "1", "2", "0", "0"].map(str::as_bytes).map(data)).recording;
    let each = HEADER_LEN + 8 + 1 + 16;
    let digits = genuine.records.len() - 4 * each;

    let mut swapped = genuine.clone();
    swapped.records[digits..digits + 2 * each].rotate_left(each);
    for result in both_ways(&world, &world.attest(swapped), &format!("{head}2100")) {
        refused(result, Kind::Tag, "record 2");
    }
    let mut cut = genuine;
    cut.records.truncate(digits + 2 * each);
    for result in both_ways(&world, &world.attest(cut), &format!("{head}12")) {
        refused(result, Kind::Incomplete, "by 2 bytes");
    }
}

#[test]
fn close_notify_cannot_be_invented_or_hidden() {
    let world = World::new();
    let response = "HTTP/1.1 200 OK\r\nSet-Cookie: «hush»\r\n\r\n12";
    let capture = world.script(GET.as_bytes(), [data(&marked(response).0), (ContentType::Alert, &[2, 80])]);
    let with = |alert| {
        submit(&world, &capture, &claim(&capture, GET, &format!("{response}{alert}"), &reveal(&["body"])))
    };
    refused(with("\x02\x50"), Kind::Incomplete, "close_notify");
    refused(with("\x02\0"), Kind::Disclosure, "doesn't establish");
    refused(with("\x02«\0»"), Kind::Format, "hides an alert");
}

#[test]
fn a_repeated_nonce_is_refused_although_every_tag_is_right() {
    use aes_gcm::{AeadInOut, Aes128Gcm, KeyInit};
    let world = World::new();
    for (nonces, repeats) in [([9u64, 5, 7], false), ([5, 9, 5], true), ([5, 5, 6], true)] {
        let connection = world.connect();
        let keys = &connection.keys;
        let mut records = connection.collector.records().to_vec();
        for ((text, nonce), seq) in WHOLE.as_bytes().chunks(WHOLE.len().div_ceil(3)).zip(nonces).zip(1..) {
            let mut text = text.to_vec();
            let explicit = nonce.to_be_bytes();
            let nonce = keys.server_iv.nonce(nonce);
            let aad = blindnotary_tls::Version::Tls12.aad(ContentType::ApplicationData, seq, text.len());
            let cipher = Aes128Gcm::new_from_slice(keys.server_key.as_bytes()).unwrap();
            let tag = cipher.encrypt_inout_detached(&nonce.into(), &aad, text.as_mut_slice().into()).unwrap();
            records
                .extend([&[23, 3, 3, 0, (8 + text.len() + 16) as u8], &explicit[..], &text, &tag].concat());
        }
        for result in both_ways(&world, &world.record(&connection, GET.as_bytes(), records), WHOLE) {
            assert_eq!(result.err().map(|error| error.kind), repeats.then_some(Kind::Tag), "{nonces:?}");
        }
    }
}

#[test]
fn records_under_a_key_of_the_borrowers_own_fail_the_fingerprint() {
    let world = World::new();
    let mut connection = world.connect();
    let shared = world.record(&connection, GET.as_bytes(), Vec::new()).recording.statement;
    connection.keys.server_key = blindnotary_tls::WriteKey::new(&[9; 16]);
    let cipher = connection.keys.server_cipher();
    let records =
        [cipher.seal(ContentType::Handshake, 0, &[0; 16]), cipher.seal(data(b"").0, 1, WHOLE.as_bytes())];
    let mut recording = world.record(&connection, GET.as_bytes(), records.concat()).recording;
    *recording.statement = crate::Facts { binding: recording.statement.binding, ..(*shared).clone() };
    let [with_key, without] = both_ways(&world, &world.attest(recording), WHOLE);
    refused(with_key, Kind::Statement, "server's key");
    refused(without, Kind::Disclosure, "doesn't establish");
}

#[test]
fn a_request_under_a_key_of_the_borrowers_own_fails_the_fingerprint() {
    let world = World::new();
    let mut recording = world.exchange(GET, WHOLE).recording;
    recording.statement.client_fingerprint[0] ^= 1;
    refused(world.attest(recording).disclose(&reveal(&["response"])), Kind::Disclosure, "can't be made");
}

#[test]
fn the_servers_key_does_not_waive_the_proof_about_the_request() {
    let world = World::new();
    let capture = world.exchange(GET, WHOLE);
    let claim = claim(&capture, GET, WHOLE, &Disclosure::body());
    let proof = claim.unsigned().complete(&[], &[capture.attestation]);
    refused(world.verify(&proof), Kind::Disclosure, "doesn't establish");
}

#[test]
fn the_challenge_covers_even_what_the_relation_does_not() {
    let world = World::new();
    let capture = world.exchange(GET, WHOLE);
    let mut parsed = Claim::parse(&capture.disclose(&reveal(&["body"])).unwrap().0).unwrap();
    let (unsigned, zero_knowledge) = proved(&[&capture], &parsed.claim);
    parsed.claim.fields().reveal.push("header:content-length".parse().unwrap());
    let proof = unsigned.with_claim(&parsed.claim).complete(&zero_knowledge, &[capture.attestation]);
    refused(world.verify(&proof), Kind::Disclosure, "doesn't establish");
}

#[test]
fn nobody_else_can_give_a_proof_another_receipt_for_its_entry() {
    use blindnotary_trust::{Attestation, Checkpoint, Origin, Receipt, canonical};

    let world = World::new();
    let capture = world.exchange(GET, WHOLE);
    let crate::Recording { statement, statement_salt, .. } = &capture.recording;
    let entry = world.fleet.signing_key.attest(statement.session, statement.digest(statement_salt));
    let checkpoint = Checkpoint { size: 1, root: entry.leaf_hash() };
    let cosignatures =
        world.fleet.replicas.iter().map(|replica| checkpoint.sign(replica, Origin::Founded)).collect();
    let receipt = Receipt::new(0, Vec::new(), checkpoint, Origin::Founded, cosignatures).unwrap();
    let other = Attestation::new(&entry, world.fleet.signing_key.certificate().clone(), receipt).unwrap();

    let (proof, _) = capture.disclose(&reveal(&["body"])).unwrap();
    let [own, swapped] = [&capture.attestation, &other].map(canonical::encode);
    let at = proof.windows(own.len()).position(|bytes| bytes == own).unwrap();
    let spliced = [&proof[..at], &swapped, &proof[at + own.len()..]].concat();
    refused(world.verify(&spliced), Kind::Format, "changed after it was made");
    let Parsed { claim, zero_knowledge, .. } = Claim::parse(&proof).unwrap();
    let sealed_anew = claim.unsigned().complete(&zero_knowledge, std::slice::from_ref(&other));
    refused(world.verify(&sealed_anew), Kind::Disclosure, "doesn't establish");
    assert!(world.prove(&Capture { attestation: other, ..capture }, &reveal(&["body"])).is_ok());
}

#[test]
fn a_proof_has_one_encoding() {
    let world = World::new();
    let excerpts: [fn(&mut Excerpt); 4] = [
        |excerpt| excerpt.runs.push((1, 0)),
        |excerpt| excerpt.bytes.push(0),
        |excerpt| excerpt.runs = vec![(excerpt.runs[0].0, 1), (0, 3)],
        |excerpt| excerpt.runs[0].1 = u32::MAX,
    ];
    for change in excerpts {
        let changed = altered(&world, PART, |claim| match &mut claim.evidence().response {
            Decryption::Part { text, .. } => change(text),
            Decryption::Key(_) => unreachable!(),
        });
        refused(changed, Kind::Format, "hidden runs");
    }
    for hides_nothing in [false, true] {
        let changed = altered(&world, PART, |claim| match &mut claim.evidence().response {
            Decryption::Part { text, .. } if hides_nothing => *text = Excerpt::new(WHOLE.as_bytes(), &[]),
            Decryption::Part { masks, .. } => masks.extend([0; 16]),
            Decryption::Key(_) => unreachable!(),
        });
        refused(changed, Kind::Format, "the proof");
    }
    let many = |claim: &mut Claim| claim.fields().reveal = vec![claim.fields().reveal[0].clone(); 65];
    refused(altered(&world, PART, many), Kind::Format, "damaged");

    let mut capture = world.exchange(GET, WHOLE);
    let (proof, _) = capture.disclose(&Disclosure::body()).unwrap();
    refused(world.verify(&[&proof[..], &[0]].concat()), Kind::Format, "damaged");
    // The log index, which the attestation's receipt starts with, as a padded integer.
    let index = proof.len() - canonical::encode(&capture.attestation.receipt).len();
    let padded = [&proof[..index], &[proof[index] | 0x80, 0], &proof[index + 1..]].concat();
    refused(world.verify(&padded), Kind::Format, "damaged");

    let receipt = &mut capture.attestation.receipt;
    receipt.cosignatures.signers.push(receipt.checkpoint.sign(&world.fleet.replicas[2], Origin::Founded));
    assert!(world.prove(&capture, &Disclosure::body()).is_err(), "more signatures than a quorum");
}

/// The zero-knowledge part is long and slow to refuse, so by default only a sample of its bytes
/// is tried. `FLIP_STRIDE=1` tries them all.
#[test]
fn a_change_to_any_byte_fails_the_proof() {
    let stride = std::env::var("FLIP_STRIDE").map_or(1009, |stride| stride.parse().unwrap());
    let world = World { bind: Some("loan".to_owned()), ..World::new() };
    let capture = world.page("text/json", r#"{"memo":"x","n":12,"balance":12,"rest":1}"#);
    let part = Disclosure { at_least: at_least("/n=1").at_least, ..reveal(&["/balance"]) };
    for disclosure in [part, Disclosure::body()] {
        let (proof, _) = capture.disclose(&disclosure).unwrap();
        let end = proof.len() - canonical::encode(&vec![&capture.attestation]).len();
        let zero_knowledge = end - Claim::parse(&proof).unwrap().zero_knowledge.len()..end;
        let mut changed = proof.clone();
        for at in (0..proof.len()).filter(|at| !zero_knowledge.contains(at) || at % stride == 0) {
            changed[at] ^= 1 << (at % 8);
            assert!(world.verify(&changed).is_err(), "byte {at} of {}", proof.len());
            changed[at] = proof[at];
            assert!(world.verify(&proof[..at]).is_err(), "the first {at} bytes");
        }
        assert!(world.verify(&changed).is_ok());
    }
}

/// The notary tags a request, but can't make the borrower deliver it. A server that waits in vain says 408.
#[test]
fn a_request_that_was_withheld_is_not_proved_by_the_servers_timeout() {
    let world = World::new();
    let timeout = WHOLE.replace("200 OK", "408 Request Timeout");
    for result in both_ways(&world, &world.exchange(GET, &timeout), &timeout) {
        refused(result, Kind::Response, "never got the request");
    }
}
