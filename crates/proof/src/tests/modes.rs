//! A borrower who lies about what is particular to a version or a suite.

use blindnotary_tls::{
    KeyExchange, Mode, WriteKey,
    record::ContentType::{self, Alert, ApplicationData, Handshake},
};

use super::{fixture::*, liar::*};
use crate::{
    Capture, Disclosure, Kind, Statement, Verified,
    error::Result,
    evidence::{Decryption, Ending},
};

const HEAD: &str = "HTTP/1.1 200 OK\r\nSet-Cookie: «hush»\r\n\r\n";

fn worlds() -> impl Iterator<Item = World> {
    let flags = [
        "",
        "--only x25519",
        "--only aes256",
        "--only aes256,x25519",
        "--only tls13",
        "--only tls13,x25519",
        "--only p384",
        "--only aes256,p384",
        "--only tls13,p384",
        "--only tls13,aes256",
        "--only tls13,aes256,x25519",
        "--only tls13,aes256,p384",
        "--only tls13,hybrid",
        "--only tls13,aes256,hybrid",
    ];
    Mode::ALL.into_iter().zip(flags).map(|(mode, flags)| World::in_mode(mode, flags))
}

fn tls13(flags: &str) -> World {
    World::in_mode(Mode::ALL[5], &format!("--only tls13,x25519 {flags}"))
}

/// A session whose server sends [`HEAD`], these records, and close_notify.
fn session(world: &World, records: &[(ContentType, &[u8])]) -> Capture {
    let head = marked(HEAD).0;
    world.script(GET.as_bytes(), [&[data(&head)], records, &[CLOSE_NOTIFY]].concat())
}

/// Submits the claim that the body was `body`, with the records' endings after a `change`.
fn claim_body(
    world: &World,
    capture: &Capture,
    body: &str,
    change: impl FnOnce(&mut Vec<Ending>),
) -> Result<Verified> {
    let mut claim = claim(capture, GET, &format!("{HEAD}{body}\x01\0"), &Disclosure::body());
    let Decryption::Part { endings, .. } = &mut claim.evidence().response else { unreachable!() };
    change(endings);
    submit(world, capture, &claim)
}

/// Whoever learns the secret behind one signed key share can make the keys of that handshake with no server.
/// Here the borrower has them all, and a notary attests the same handshake in a later session.
#[test]
fn a_handshake_that_the_server_signed_for_another_session_is_refused() {
    for world in worlds() {
        let mut connection = world.connect();
        let forge = |connection: &Connection| {
            let seq = world.mode.suite.version().first_data_seq();
            let page = connection.keys.server_cipher().seal(ApplicationData, seq, &ok("", b"1000000"));
            let capture =
                world.record(connection, GET.as_bytes(), [connection.collector.records(), &page].concat());
            world.prove(&capture, &Disclosure::body())
        };
        assert!(forge(&connection).is_ok());
        connection.session = world.fleet.session(world.now_ms);
        refused(forge(&connection), Kind::Statement, "wasn't made for this session");
    }
}

/// The notary's signature is on the digest, and each version has its own.
#[test]
fn a_statement_cannot_pass_as_the_version_whose_random_is_free() {
    let world = World::new();
    let mut capture = world.exchange(GET, ok("", b"1"));
    capture.recording.statement = Statement::V1((*capture.recording.statement).clone());
    refused(world.prove(&capture, &Disclosure::body()), Kind::Attestation, "another statement");
}

/// The logged commitment doesn't pin the server's key, so a borrower can commit to records under any that it likes.
#[test]
fn only_the_attested_key_digest_says_which_key_and_iv_are_the_servers() {
    let world = tls13("");
    let connection = world.connect();
    let own = world.connect().keys;
    let honest = connection.keys.clone();
    let others = [
        blindnotary_tls::Keys { server_key: own.server_key, ..honest.clone() },
        blindnotary_tls::Keys { server_iv: own.server_iv, ..honest.clone() },
    ];
    for keys in others {
        let page = keys.server_cipher().seal(ApplicationData, 0, &ok("", b"1000000"));
        let mut capture = world.record(&connection, GET.as_bytes(), page);
        capture.recording.keys = (&keys).into();
        let statement = &mut capture.recording.statement;
        statement.server_iv = keys.server_iv;
        statement.server_fingerprint = statement.fingerprint(&keys.server_key);
        refused(world.prove(&capture, &Disclosure::body()), Kind::Attestation, "another statement");

        let digest = capture.attestation.digest;
        capture.attestation = world.fleet.attest(connection.session, digest);
        refused(world.prove(&capture, &Disclosure::body()), Kind::Attestation, "another statement");

        // Nothing else stands in the way.
        let capture = world.attest(capture.recording);
        assert_eq!(capture.attestation.digest, digest);
        assert!(world.prove(&capture, &Disclosure::body()).is_ok());
    }
}

#[test]
fn every_mode_hides_and_shows_and_holds_the_borrower_to_the_text() {
    for world in worlds() {
        let capture = session(&world, &[data(b"1200")]);
        assert!(claim_body(&world, &capture, "1200", |_| ()).is_ok(), "{}", world.mode);
        refused(claim_body(&world, &capture, "9200", |_| ()), Kind::Disclosure, "doesn't establish");
    }
}

/// The two halves of AES-256's key are both pinned.
#[test]
fn another_key_of_either_size_fails_the_fingerprint() {
    let world = World::in_mode(Mode::ALL[2], "--only aes256");
    let capture = world.exchange(GET, ok("", b"1"));
    let key = capture.recording.keys.server.as_bytes();
    for other in [&key[..16], &[&key[..16], &[0; 16]].concat()] {
        let mut claim = claim(&capture, GET, str::from_utf8(&ok("", b"1")).unwrap(), &Disclosure::body());
        claim.evidence().response = Decryption::Key(WriteKey::new(other));
        refused(submit(&world, &capture, &claim), Kind::Statement, "server's key");
    }
}

#[test]
fn tls13_must_have_given_the_notary_its_point_and_both_hashes() {
    let world = tls13("");
    let genuine = world.exchange(GET, ok("", b"1")).recording;
    for input in 0..3 {
        let mut recording = genuine.clone();
        let KeyExchange::Tls13(exchange) = &mut recording.statement.exchange else { unreachable!() };
        [&mut exchange.server_point.bytes[..], &mut exchange.hello_hash, &mut exchange.handshake_hash]
            [input][0] ^= 1;
        refused(world.prove(&world.attest(recording), &Disclosure::body()), Kind::Statement, "handshake");
    }
}

/// The keys are those of one group and one suite, so the statement must have the very ones that the server chose.
#[test]
fn a_statement_of_another_group_with_the_same_point_is_refused() {
    use blindnotary_tls::Group::{X25519, X25519MlKem768};
    for (world, other) in
        [(tls13(""), X25519MlKem768), (World::in_mode(Mode::ALL[12], "--only tls13,hybrid"), X25519)]
    {
        let mut recording = world.exchange(GET, ok("", b"1")).recording;
        assert!(world.prove(&world.attest(recording.clone()), &Disclosure::body()).is_ok());
        let KeyExchange::Tls13(exchange) = &mut recording.statement.exchange else { unreachable!() };
        exchange.server_point.group = other;
        refused(world.prove(&world.attest(recording), &Disclosure::body()), Kind::Statement, "handshake");
    }
}

/// The body ends at close_notify, so no length would miss the bytes.
#[test]
fn data_cannot_pass_as_a_ticket_or_as_padding_nor_a_ticket_as_data() {
    let world = tls13("");
    let capture = session(&world, &[data(b"-"), data(b"1200"), (Handshake, b"99")]);
    assert!(claim_body(&world, &capture, "-1200", |_| ()).is_ok());
    for lie in [
        claim_body(&world, &capture, "1200", |endings| endings[1].ty = Handshake as u8),
        claim_body(&world, &capture, "-12", |endings| endings[2].padding = 2),
        claim_body(&world, &capture, "-120099", |endings| endings[3].ty = ApplicationData as u8),
    ] {
        refused(lie, Kind::Disclosure, "doesn't establish");
    }
    for malformed in [
        claim_body(&world, &capture, "-1200", |endings| endings[2].padding = 5),
        claim_body(&world, &capture, "-1200", |endings| endings[3].ty = 0),
        claim_body(&world, &capture, "-1200", |endings| endings.truncate(4)),
        claim_body(&world, &capture, "-1200", |endings| endings.push(endings[0])),
    ] {
        refused(malformed, Kind::Format, "type");
    }
}

/// Content may hold a byte that looks like its type, or end in zeros.
#[test]
fn padding_is_zeros_to_the_end_and_no_part_of_the_content() {
    let world = tls13("");
    let capture = session(&world, &[data(b"12\x17\0")]);
    refused(
        claim_body(&world, &capture, "12", |endings| endings[1].padding = 2),
        Kind::Disclosure,
        "doesn't establish",
    );
}

#[test]
fn data_that_ends_like_close_notify_does_not_close_the_body() {
    let world = tls13("");
    let head = marked(HEAD).0;
    let capture = world.script(GET.as_bytes(), [data(&head), data(b"12"), data(&[1, 0])]);
    let lie = claim_body(&world, &capture, "12", |endings| endings[2].ty = Alert as u8);
    refused(lie, Kind::Disclosure, "doesn't establish");
}

#[test]
fn only_an_orderly_close_may_follow_user_canceled_and_no_data_may() {
    let world = tls13("");
    let canceled = (Alert, &[1, 90][..]);
    let thrice = session(&world, &[data(b"12"), canceled, canceled]);
    refused(world.prove(&thrice, &Disclosure::body()), Kind::Response, "records");
    assert!(world.prove(&session(&world, &[data(b"12"), canceled]), &Disclosure::body()).is_ok());
    refused(
        world.prove(&session(&world, &[data(b"12"), (Alert, &[2, 80])]), &Disclosure::body()),
        Kind::Incomplete,
        "cut short",
    );
    refused(
        world.prove(&session(&world, &[canceled, data(b"12")]), &Disclosure::body()),
        Kind::Response,
        "records",
    );
}

/// The notary tags any ciphertext, and the server would take this one for a handshake message.
#[test]
fn the_request_must_be_application_data() {
    let world = tls13("");
    let connection = world.connect();
    let page = connection.keys.server_cipher().seal(ApplicationData, 0, &ok("", b"1"));
    let mut recording = world.record(&connection, GET.as_bytes(), page).recording;
    recording.request_record = connection.keys.client_cipher().seal(Handshake, 0, GET.as_bytes());
    let ciphertext = &recording.request_record[5..recording.request_record.len() - 16];
    recording.statement.sent_hash = crate::sent_hash(&[], ciphertext);
    let capture = world.attest(recording);
    let claim = claim(&capture, GET, str::from_utf8(&ok("", b"1")).unwrap(), &Disclosure::body());
    refused(submit(&world, &capture, &claim), Kind::Disclosure, "doesn't establish");
}

#[test]
fn a_request_for_a_certificate_in_tls13_is_reported() {
    for (flags, expected) in [("", false), ("--client-certificate optional", true)] {
        let world = tls13(flags);
        let capture = world.fetch("/");
        let mut claim = claim(&capture, GET, "", &Disclosure::body());
        let peer = claim.evidence().transcript.check_handshake(harbor::HOST, &world.roots).unwrap();
        assert_eq!(peer.may_know_client, expected);
    }
}

/// What a notary attests of a session whose borrower cut its `request` in two records.
fn cut_in_two(world: &World, (request, response): (&str, &[u8]), cut: usize) -> Capture {
    let mut recording = world.exchange(request, response).recording;
    cut_request(&mut recording, cut);
    world.attest(recording)
}

/// A borrower can withhold the second record, and some servers take a short head or body for a whole one.
#[test]
fn a_request_in_two_records_is_taken_only_if_it_is_cut_in_its_head_and_the_marker_was_answered() {
    let alone = "POST /api/accounts HTTP/1.1\r\nHost: harbor.test\r\nCookie: a-long-planted-secret\r\n\
                 Content-Length: 15\r\n\r\na=1&type=credit";
    let short = format!("{alone}{}", crate::marker("harbor.test"));
    let alone = &alone.replace("secret", &format!("secret{}", "x".repeat(16_300)));
    let request = format!("{alone}{}", crate::marker("harbor.test"));
    let page = ok("Connection: close\r\n", b"1");
    let both = [&ok("", b"1")[..], b"HTTP/1.1 200 OK\r\n\r\n"].concat();
    for world in [World::in_mode(Mode::default(), ""), tls13("")] {
        let prove = |session, cut| world.prove(&cut_in_two(&world, session, cut), &Disclosure::body());
        refused(prove((&short, &both), 60), Kind::Request, "fits one record");
        // A server that closes has the whole POST, though the marker's last line was never sent.
        prove((&short, &page), short.len() - 2).unwrap();
        for cut in [200, 9000, 16_384] {
            prove((&request, &both), cut).unwrap();
            refused(prove((&request, &page), cut), Kind::Response, "that the server got the second");
            refused(prove((alone, &page), cut), Kind::Response, "that the server got the second");
        }
        let (alone, request) = (&short[..short.find("credit").unwrap() + 6], &short);
        let head = alone.len() - 15;
        // The borrower can send the rest once the page has come, and the marker is then answered all the same.
        for cut in [head, head + 3, alone.len() - 1, alone.len(), request.len() - 3] {
            refused(prove((request, &both), cut), Kind::Request, "only a part of a body");
        }
        let like_a_marker =
            alone.replace("15", "26").replace("&type=credit", "\r\nConnection: close\r\n\r\n");
        refused(
            prove((&like_a_marker, &page), like_a_marker.len() - 2),
            Kind::Request,
            "only a part of a body",
        );
    }
}

/// A server that takes each read for a request may answer the cut head as a POST without a body.
#[test]
#[should_panic(expected = "a body may be dropped")]
fn known_issue_a_padded_post_can_be_cut_before_its_body() {
    let start =
        format!("POST /api/accounts HTTP/1.1\r\nHost: harbor.test\r\nCookie: s={}\r\n", "x".repeat(16_300));
    let request = format!("{start}Content-Length: 15\r\n\r\na=1&type=credit{}", crate::marker("harbor.test"));
    let page = ok("Content-Type: application/json\r\n", b"[1]");
    let answers = [&page[..], b"HTTP/1.1 400 Bad Request\r\n\r\n"].concat();
    let world = World::in_mode(Mode::default(), "");
    let (proof, _) =
        cut_in_two(&world, (&request, &answers), start.len()).disclose(&Disclosure::body()).unwrap();
    let mut policy = crate::Policy::url(world.trust.clone(), "https://harbor.test/api/accounts").unwrap();
    policy.roots = world.roots.clone();
    if let crate::Form::Url(page) = &mut policy.form {
        (page.method, page.body) = ("POST".to_owned(), crate::ExpectedBody::Any);
        page.allow_headers = vec!["Cookie".to_owned()];
    }
    assert!(crate::verify(&proof, &policy, world.now_ms).is_err(), "a body may be dropped");
}

#[test]
fn the_attestation_covers_where_the_request_was_cut() {
    let world = World::in_mode(Mode::default(), "");
    let capture = cut_in_two(&world, (GET, &ok("", b"1")), 9);
    let Statement::V7(timed, _) = capture.recording.statement.clone() else { panic!("another version") };
    for other in [Statement::V7(timed.clone(), 10), Statement::V6(timed)] {
        let mut claim = claim(&capture, GET, "", &Disclosure::body());
        claim.evidence().transcript.statement = other;
        refused(submit(&world, &capture, &claim), Kind::Attestation, "another statement");
    }
}
