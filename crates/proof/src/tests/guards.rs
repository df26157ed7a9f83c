//! Checks that no other test would miss if they were left out.

use blindnotary_tls::{MAX_RESPONSE_PLAINTEXT, record::MAX_PLAINTEXT};
use blindnotary_trust::testing::Fleet;
use blindnotary_zk::relation::{ByteSet, Shape};

use super::{fixture::*, liar::*};
use crate::{
    evidence::{Evidence, Received},
    old::claim::Claim,
    selection::relation::{Relations, Sealed},
    *,
};

fn options(world: &World) -> VerifyOptions {
    VerifyOptions {
        trust: vec![world.trust.to_json()],
        cacert: Some(world.bank.ca_pem().to_owned()),
        ..VerifyOptions::default()
    }
}

fn at_url(world: &World, url: &str) -> VerifyOptions {
    VerifyOptions { url: Some(url.to_owned()), ..options(world) }
}

fn inspecting(world: &World) -> VerifyOptions {
    VerifyOptions { server: Some("harbor.test".to_owned()), inspect: true, ..options(world) }
}

/// Judges a proof of a GET of `target`, with its whole query shown.
fn judged(world: &World, target: &str, options: &VerifyOptions) -> Result<Verified, Error> {
    let request = GET.replace("/page", target);
    let response = page("application/json", r#"{"a":12}"#);
    let capture = world.exchange(marked(&request).0, &response);
    let proof = proof(&capture, &claim(&capture, &request, &response, &Disclosure::body()));
    verify(&proof, &Policy::from_options(options)?, world.now_ms)
}

#[test]
fn the_same_path_at_another_server_is_not_the_page() {
    let world = World::new();
    assert!(judged(&world, "/page", &at_url(&world, "https://harbor.test/page")).is_ok());
    let elsewhere = judged(&world, "/page", &at_url(&world, "https://bank.test/page"));
    refused(elsewhere, Kind::Policy, "of the server harbor.test, not of bank.test");
}

#[test]
fn a_hole_in_the_lenders_path_takes_one_plain_word() {
    let world = World::new();
    let options = at_url(&world, "https://harbor.test/c/{{id}}/a");
    assert!(judged(&world, "/c/A-1_b/a", &options).is_ok());
    for target in ["/c//a", "/c/../a", "/c/a;v=2/a", "/c/%2e%2e/a", "/c/1/b"] {
        refused(judged(&world, target, &options), Kind::Policy, "the request is for");
    }
}

#[test]
fn only_the_digits_of_an_escape_may_differ_in_case() {
    let world = World::new();
    let options = at_url(&world, "https://harbor.test/a%2Fb%zz");
    assert!(judged(&world, "/a%2fb%zz", &options).is_ok());
    for target in ["/A%2Fb%zz", "/a%2FB%zz", "/a%2Eb%zz", "/a%2Fb%ZZ"] {
        refused(judged(&world, target, &options), Kind::Policy, "the request is for");
    }
}

#[test]
fn an_inspection_checks_each_expectation_that_it_is_given() {
    let world = World::new();
    let inspect = |method: &str, status| {
        let options =
            VerifyOptions { method: Some(method.to_owned()), status: Some(status), ..inspecting(&world) };
        judged(&world, "/page", &options)
    };
    refused(inspect("POST", 200), Kind::Policy, "method is GET, not POST");
    refused(inspect("GET", 404), Kind::Policy, "status 200, not 404");
    refused(get(&inspect("GET", 200).unwrap(), "bytes:0-9"), Kind::Selector, "has only 8 bytes");
}

#[test]
fn an_option_that_its_form_would_ignore_is_an_error() {
    let world = World::new();
    let text = |text: &str| Some(text.to_owned());
    let list = |text: &str| vec![text.to_owned()];
    let template =
        || VerifyOptions { template: Some(guides_template()), bind: text("loan"), ..options(&world) };
    let url = || at_url(&world, "https://harbor.test/");
    assert!(Policy::from_options(&template()).is_ok());
    for (options, words) in [
        (VerifyOptions { method: text("GET"), ..template() }, "by itself"),
        (VerifyOptions { status: Some(200), ..template() }, "by itself"),
        (VerifyOptions { body: text(""), ..template() }, "by itself"),
        (VerifyOptions { allow_hidden_request_body: true, ..template() }, "by itself"),
        (VerifyOptions { allow_headers: list("Range"), ..template() }, "by itself"),
        (VerifyOptions { get: list("/a"), ..template() }, "by itself"),
        (VerifyOptions { at_least: list("/a=1"), ..template() }, "by itself"),
        (VerifyOptions { body: text("a"), ..inspecting(&world) }, "go with --url"),
        (VerifyOptions { allow_headers: list("Range"), ..inspecting(&world) }, "go with --url"),
        (VerifyOptions { body: text("a"), allow_hidden_request_body: true, ..url() }, "can't be compared"),
        (VerifyOptions { allow_headers: list("Range:"), ..url() }, "is no name"),
        (VerifyOptions { amount: text("1,234.56"), ..url() }, "goes with --at-least"),
        (VerifyOptions { max_age: text("1h"), max_age_seconds: Some(1.0), ..url() }, "not both"),
    ] {
        refused(Policy::from_options(&options), Kind::Usage, words);
    }
    let both = DiscloseOptions { hide_query: list("id"), reveal_query: list("id"), ..Default::default() };
    refused(both.disclosure(), Kind::Usage, "both hidden and shown");
}

#[test]
fn a_proof_without_its_attestation_is_refused() {
    let world = World::new();
    let capture = world.exchange(GET, ok("", b"1"));
    let parsed = Claim::parse(&capture.disclose(&Disclosure::body()).unwrap().0).unwrap();
    let with = |count| {
        let attestations = vec![capture.attestation.clone(); count];
        let (unsigned, zero_knowledge) = proved(&[&capture], &parsed.claim);
        world.verify(&unsigned.complete(&zero_knowledge, &attestations))
    };
    assert!(with(1).is_ok());
    for count in [0, 2] {
        refused(with(count), Kind::Format, "an attestation for each session");
    }
}

#[test]
fn a_proofs_server_and_attestations_are_given_only_for_a_trusted_fleet() {
    let world = World::new();
    let capture = world.exchange(GET, ok("", b"1"));
    let (proof, _) = capture.disclose(&Disclosure::body()).unwrap();
    assert_eq!(named_server(&proof, &[world.fleet.trust()]).unwrap(), "harbor.test");
    assert_eq!(attestations(&proof, &[world.fleet.trust()]).unwrap(), [capture.attestation]);
    refused(named_server(&proof, &[Fleet::new().trust()]), Kind::Attestation, "trusted fleet");
    refused(attestations(&proof, &[Fleet::new().trust()]), Kind::Attestation, "trusted fleet");
}

#[test]
fn the_borrower_learns_of_a_proof_that_no_lender_would_take() {
    let world = World::new();
    let mut capture = world.exchange(GET, ok("", b"1"));
    let draft = Draft::of_page(Default::default(), &capture.recording, &Disclosure::body()).unwrap();
    refused(draft.check(&Roots::default()), Kind::Handshake, "certificate");
    let unsigned = claim(&capture, GET, "", &Disclosure::body()).unsigned();
    refused(unsigned.check_room(MAX_FILE), Kind::TooLarge, "the limit is");
    capture.attestation = world.exchange(GET, ok("", b"1")).attestation;
    refused(capture.disclose(&Disclosure::body()), Kind::Attestation, "another statement");
}

/// A record of TLS 1.2 whose tag is wrong.
fn record(ty: u8, nonce: u64, len: usize) -> Vec<u8> {
    [&[ty, 3, 3][..], &(len as u16 + 24).to_be_bytes(), &nonce.to_be_bytes(), &vec![0; len + 16]].concat()
}

/// Records of these types and lengths.
fn wire(records: impl IntoIterator<Item = (u8, usize)>) -> Vec<u8> {
    records.into_iter().zip(0..).flat_map(|((ty, len), nonce)| record(ty, nonce, len)).collect()
}

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;

#[test]
fn nothing_comes_before_the_servers_finished_or_after_its_alert() {
    let iv = World::new().fetch("/").recording.statement.server_iv;
    let walk =
        |records: &[(u8, usize)]| Received::new(&wire(records.iter().copied()), iv, Vec::new()).map(drop);
    assert!(walk(&[(HANDSHAKE, 6), (HANDSHAKE, 10), (DATA, 1), (ALERT, 1), (ALERT, 1)]).is_ok());
    for records in [
        &[(DATA, 1)][..],
        &[(ALERT, 2)],
        &[(HANDSHAKE, 15), (DATA, 1)],
        &[(HANDSHAKE, 16), (HANDSHAKE, 1)],
        &[(HANDSHAKE, 16), (ALERT, 2), (ALERT, 1)],
    ] {
        refused(walk(records), Kind::Response, "the server's records");
    }
}

#[test]
fn attested_evidence_beyond_a_limit_is_refused() {
    let world = World::new();
    let capture = world.exchange(GET, ok("", b"1"));
    let open = |change: &dyn Fn(&mut Evidence)| {
        let mut claim = claim(&capture, GET, "«1»", &Disclosure::body());
        change(claim.evidence());
        let it = &mut claim.evidence().transcript;
        it.statement.sent_hash = sent_hash(&it.finished, &it.request);
        it.statement.received_hash = received_hash(&it.received_salt, &it.records);
        claim.evidence().open().map(drop)
    };
    let answered = |len, count| {
        let records = || [(HANDSHAKE, 16)].into_iter().chain(std::iter::repeat_n((DATA, len), count));
        open(&|evidence| evidence.transcript.records = wire(records()))
    };
    refused(open(&|it| it.transcript.request = vec![0; MAX_PLAINTEXT + 1]), Kind::Statement, "request");
    refused(
        answered(MAX_PLAINTEXT, MAX_RESPONSE_PLAINTEXT / MAX_PLAINTEXT + 1),
        Kind::TooLarge,
        "larger than",
    );
    refused(answered(1, 3 << 19), Kind::TooLarge, "small records");
}

#[test]
fn a_hidden_string_beyond_one_relation_is_refused() {
    let world = World::new();
    let capture = world.page("application/json", format!(r#"{{"memo":"{}","a":1}}"#, "x".repeat(9 << 20)));
    refused(capture.disclose(&reveal(&["/a"])), Kind::TooLarge, "too long to be proved");
}

#[test]
fn a_stored_proof_of_format_1_takes_no_newer_claim() {
    let claim = Relations::new(true)
        .require((&Sealed::shown(b"ab"), &[0..1, 1..2]), Shape::within(ByteSet::of(b"ab")));
    refused(claim, Kind::Format, "format 1");
}

#[test]
fn a_nonce_that_repeats_among_rising_ones_or_never_changes_is_refused() {
    for first in [0, 1] {
        let wire = [record(HANDSHAKE, first, 16), record(DATA, 1, 1), record(DATA, 1, 1)].concat();
        refused(
            Received::new(&wire, World::new().fetch("/").recording.statement.server_iv, Vec::new()),
            Kind::Tag,
            "nonce twice",
        );
    }
}

#[test]
fn the_borrower_knows_a_proofs_length_before_making_it() {
    let (proof, _) = World::new().exchange(GET, ok("", b"1")).disclose(&Disclosure::body()).unwrap();
    let file::Parsed { claim, zero_knowledge, .. } = Claim::parse(&proof).unwrap();
    assert_eq!(claim.read().unwrap().relations.proof_len(), zero_knowledge.len());
    let unsigned = claim.unsigned();
    let room = MAX_FILE - blindnotary_trust::canonical::encode(&claim).len() - 8 - (64 << 10);
    assert!(unsigned.check_room(room).is_ok() && unsigned.check_room(room + 1).is_err());
    assert_eq!(MAX_FILE - blindnotary_tls::MAX_RESPONSE_WIRE, 64 * 1024 * 1024);
}
