//! The client and the transcript verifier against rustls, over real sockets.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::UNIX_EPOCH;

use blindnotary_tls::record::{ContentType, HEADER_LEN, MAX_PLAINTEXT, Records};
use blindnotary_tls::{
    Alone, CertificateError, Collector, Error, KeyExchange, Keys, Lack, MAX_HANDSHAKE,
    MAX_RESPONSE_PLAINTEXT, Roots, Scalar, ServerName, Terms, Version, v12::Hello, verify_transcript,
};
use harbor::Bank;

const DAY_MS: u64 = 86_400_000;

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn name() -> ServerName {
    harbor::HOST.parse().unwrap()
}

/// A handshake up to the server's Finished, fed to the client one byte at a time.
struct Session {
    bank: Bank,
    roots: Roots,
    socket: TcpStream,
    collector: Collector,
    keys: Keys,
    /// The server's first flight, as it was on the wire.
    flight: Vec<u8>,
}

fn byte(socket: &mut TcpStream) -> [u8; 1] {
    let mut byte = [0];
    socket.read_exact(&mut byte).unwrap();
    byte
}

/// Exchanges hellos, and returns what went each way.
fn greet(bank: &Bank) -> (TcpStream, Hello, [Vec<u8>; 2]) {
    let mut socket = TcpStream::connect(bank.addr()).unwrap();
    let (mut hello, bytes) = Hello::new(&name(), Terms::default(), [1; 32]);
    socket.write_all(&bytes).unwrap();
    let mut flight = byte(&mut socket).to_vec();
    while !hello.read(&flight[flight.len() - 1..]).unwrap() {
        flight.extend(byte(&mut socket));
    }
    (socket, hello, [bytes, flight])
}

impl Session {
    fn new(flags: &str) -> Self {
        let bank = Bank::start(format!("--key p256 {flags}").parse().unwrap()).unwrap();
        let roots = Roots::from_pem(bank.ca_pem().as_bytes()).unwrap();
        let (mut socket, _, [_, flight]) = greet(&bank);
        let mut alone = Alone::new(&name(), Terms::default(), &roots, now_ms(), [1; 32], [2; 32]);
        alone.outgoing();
        let (mut collector, keys) = alone.read(&flight).unwrap().unwrap();
        socket.write_all(&alone.outgoing()).unwrap();
        while !collector.finished() {
            assert!(!collector.at_record_boundary());
            collector.read(&byte(&mut socket)).unwrap();
        }
        Self { bank, roots, socket, collector, keys, flight }
    }

    fn fetch(&mut self, path: &str) -> Result<(), Error> {
        let cookie = self.bank.login().cookie;
        let request = format!("GET {path} HTTP/1.1\r\nCookie: {cookie}\r\nConnection: close\r\n\r\n");
        let record = self.keys.client_cipher().seal(ContentType::ApplicationData, 1, request.as_bytes());
        self.socket.write_all(&record).unwrap();
        let mut wire = Vec::new();
        self.socket.read_to_end(&mut wire).unwrap();
        wire.chunks(4099).try_for_each(|bytes| self.collector.read(bytes))
    }

    fn verify(&self, transcript: &[u8]) -> Result<KeyExchange, Error> {
        verify_transcript(Version::Tls12, transcript, &name(), &self.roots, now_ms())
            .map(|handshake| handshake.exchange)
    }

    /// Gives the collector a record under the server's key.
    fn inject(&mut self, ty: ContentType, seq: u64, plaintext: &[u8]) -> Result<(), Error> {
        self.collector.read(&self.keys.server_cipher().seal(ty, seq, plaintext))
    }
}

/// The transcript after a change to the extensions of the ClientHello (0) or the ServerHello (1).
fn with_extensions(
    transcript: &[u8],
    hello: usize,
    change: impl FnOnce(&mut Vec<(u16, Vec<u8>)>),
) -> Vec<u8> {
    let number = |at: usize| u16::from_be_bytes([transcript[at], transcript[at + 1]]);
    let start = if hello == 0 { 0 } else { 4 + usize::from(number(2)) };
    let end = start + 4 + usize::from(number(start + 2));
    let list = start + 39 + usize::from(transcript[start + 38]) + [8, 3][hello];
    let mut extensions = Vec::new();
    let mut at = list + 2;
    while at < end {
        let next = at + 4 + usize::from(number(at + 2));
        extensions.push((number(at), transcript[at + 4..next].to_vec()));
        at = next;
    }
    change(&mut extensions);
    let sized = |body: &[u8]| [&(body.len() as u16).to_be_bytes(), body].concat();
    let encoded = extensions.iter().flat_map(|(ty, body)| [ty.to_be_bytes().into(), sized(body)].concat());
    let body = [&transcript[start + 4..list], &sized(&encoded.collect::<Vec<_>>())].concat();
    [&transcript[..start + 2], &sized(&body), &transcript[end..]].concat()
}

#[test]
fn client_and_verifier_agree_with_rustls_on_every_shape_of_handshake() {
    for flags in [
        "",
        "--extended-master unknown",
        "--extended-master unknown --tickets --client-certificate optional",
        "--staple --tickets --warn --handshake-record 1",
        "--chain large --client-certificate optional",
    ] {
        let mut session = Session::new(flags);
        session.fetch("/api/accounts?size=40000").unwrap();
        let plaintext = session.collector.open(&session.keys).unwrap();
        assert!(plaintext.close_notify() && plaintext.data.ends_with(&session.bank.exchanges()[0].body));
        assert_eq!(plaintext.data.len(), session.collector.data_len());
        let exchange = session.verify(session.collector.transcript()).unwrap();
        assert_eq!(&exchange, session.collector.key_exchange());
        let KeyExchange::Tls12(exchange) = exchange else { panic!("another version") };
        let peer = verify_transcript(
            Version::Tls12,
            session.collector.transcript(),
            &name(),
            &session.roots,
            now_ms(),
        )
        .unwrap()
        .peer;
        assert!(peer.alpn && !peer.asked_for_ticket);
        assert_eq!(exchange.extended_master, !flags.contains("unknown"));
        assert_eq!(session.bank.client_randoms(), [exchange.client_random]);
    }
}

#[test]
fn no_changed_or_shortened_transcript_yields_the_same_exchange() {
    let session = Session::new("--staple --client-certificate optional");
    let transcript = session.collector.transcript();
    for at in 0..transcript.len() {
        let mut changed = transcript.to_vec();
        changed[at] ^= 1 << (at % 8);
        assert_ne!(session.verify(&changed).as_ref(), Ok(session.collector.key_exchange()), "byte {at}");
        assert!(session.verify(&transcript[..at]).is_err(), "length {at}");
    }
    assert!(session.verify(&[transcript, &[0]].concat()).is_err());
}

#[test]
fn the_signature_covers_both_randoms_and_the_point() {
    let session = Session::new("");
    let transcript = session.collector.transcript();
    let KeyExchange::Tls12(exchange) = session.collector.key_exchange() else { panic!("another version") };
    let client_point = &transcript[transcript.len() - 65..];
    for (old, new) in [
        (&exchange.client_random[..], &[9; 32][..]),
        (&exchange.server_random, &[9; 32]),
        (&exchange.server_point.bytes, client_point),
    ] {
        let at = transcript.windows(old.len()).position(|window| window == old).unwrap();
        let changed = [&transcript[..at], new, &transcript[at + old.len()..]].concat();
        assert_eq!(session.verify(&changed), Err(Error::BadSignature));
    }
}

/// The server signs none of the extensions, so only the verifier's rules stand in a prover's way.
#[test]
fn a_transcript_must_start_a_connection_to_this_name_for_http_1() {
    let session = Session::new("");
    let set = |hello, ty: u16, body: Option<&[u8]>| {
        session.verify(&with_extensions(session.collector.transcript(), hello, |extensions| {
            extensions.retain(|(other, _)| *other != ty);
            extensions.extend(body.map(|body| (ty, body.to_vec())));
        }))
    };
    assert!(
        set(0, 0xff01, Some(&[0])).is_ok() && set(1, 0xff01, Some(&[0])).is_ok() && set(1, 16, None).is_ok()
    );
    let without_alpn =
        |transcript: &[u8], hello| with_extensions(transcript, hello, |all| all.retain(|(ty, _)| *ty != 16));
    let earlier_finished = [12; 13];
    for refused in [
        set(0, 0xff01, Some(&earlier_finished)),
        set(1, 0xff01, Some(&earlier_finished)),
        set(0, 0xff01, None),
        set(0, 16, Some(b"\0\x03\x02h2")),
        session.verify(&without_alpn(&without_alpn(session.collector.transcript(), 0), 1)),
        set(0, 35, Some(b"a ticket")),
        set(0, 0xfe0d, Some(b"an encrypted inner hello")),
        set(1, 22, Some(b"")),
    ] {
        assert!(matches!(refused, Err(Error::Violation(_))), "{refused:?}");
    }
    assert_eq!(set(1, 0xff01, None), Err(Error::Lacks(Lack::SecureRenegotiation)));
    assert_eq!(set(1, 16, Some(b"\0\x03\x02h2")), Err(Error::Lacks(Lack::Http1)));
    assert_eq!(set(0, 0, Some(b"\0\x09\0\0\x06a.test")), Err(Error::OtherServerName));
    assert_eq!(set(0, 0, None), Err(Error::OtherServerName));
    let twice = with_extensions(session.collector.transcript(), 0, |extensions| {
        extensions.push(extensions[0].clone())
    });
    assert_eq!(session.verify(&twice), Err(Error::Malformed("ClientHello")));
}

#[test]
fn the_chain_is_judged_at_the_given_time_under_the_given_roots() {
    for flags in ["", "--chain self-signed"] {
        let session = Session::new(flags);
        let refusal = |roots, time| {
            verify_transcript(Version::Tls12, session.collector.transcript(), &name(), roots, time)
        };
        let public = Roots::default();
        for (roots, time, expected) in [
            (&session.roots, now_ms() + 400 * DAY_MS, CertificateError::Expired),
            (&session.roots, now_ms() - 10 * DAY_MS, CertificateError::NotYetValid),
            (&public, now_ms(), CertificateError::UnknownRoot),
        ] {
            assert_eq!(refusal(roots, time), Err(Error::Certificate(expected)));
        }
    }
}

#[test]
fn a_hello_request_is_ignored_and_endless_filler_is_not() {
    let session = Session::new("");
    let (mut hello, _) = Hello::new(&name(), Terms::default(), [1; 32]);
    assert_eq!(hello.read(&[22, 3, 3, 0, 4, 0, 0, 0, 0]), Ok(false));
    assert_eq!(hello.read(&session.flight), Ok(true));
    let point = Scalar::new(Default::default(), [2; 32]).point();
    let (exchanged, _) = hello.verify(&session.roots, now_ms()).unwrap().exchange(&point);
    assert_eq!(Collector::of_tls12(exchanged).transcript(), session.collector.transcript());

    let read = |bytes: &[u8]| Hello::new(&name(), Terms::default(), [1; 32]).0.read(bytes);
    for filler in [&[22, 3, 3, 0, 4, 0, 0, 0, 0][..], &[21, 3, 3, 0, 2, 1, 112], &[22, 3, 3, 0, 2, 11, 255]] {
        assert!(matches!(read(&filler.repeat(MAX_HANDSHAKE)), Err(Error::TooLarge { .. })));
    }
    assert_eq!(read(b"HTTP/1.1 400 Bad Request\r\n"), Err(Error::NotTls));
}

#[test]
fn a_wrong_tag_or_finished_is_refused() {
    let mut session = Session::new("");
    session.fetch("/api/accounts?bad_tag=true").unwrap();
    assert_eq!(session.collector.open(&session.keys).err(), Some(Error::BadTag(1)));

    let session = Session::new("");
    let mut keys = session.keys.clone();
    keys.master_secret[0] ^= 1;
    assert_eq!(session.collector.open(&keys).err(), Some(Error::BadFinished));
}

#[test]
fn the_collector_stops_at_an_alert_even_one_in_two_records() {
    let mut session = Session::new("");
    session.inject(ContentType::ApplicationData, 1, b"").unwrap();
    session.inject(ContentType::ApplicationData, 2, b"page").unwrap();
    session.inject(ContentType::Alert, 3, &[1]).unwrap();
    assert!(!session.collector.alerted());
    session.inject(ContentType::Alert, 4, &[0]).unwrap();
    session.inject(ContentType::ApplicationData, 5, b" and more").unwrap();
    let plaintext = session.collector.open(&session.keys).unwrap();
    assert!(session.collector.alerted() && plaintext.close_notify() && plaintext.data == b"page");
    let wire = session.collector.records();
    assert_eq!(
        Records::new(wire, session.keys.server_iv).map(|record| record.unwrap().seq).collect::<Vec<_>>(),
        [0, 1, 2, 3, 4]
    );
    assert!(Records::new(&wire[..wire.len() - 1], session.keys.server_iv).last().unwrap().is_err());
}

#[test]
fn renegotiation_and_an_endless_response_are_refused() {
    assert_eq!(Session::new("").inject(ContentType::Handshake, 1, &[0; 4]), Err(Error::Renegotiation));
    let mut session = Session::new("");
    let full =
        (1..).find(|&seq| session.inject(ContentType::ApplicationData, seq, &[0; MAX_PLAINTEXT]).is_err());
    assert_eq!(full, Some((MAX_RESPONSE_PLAINTEXT / MAX_PLAINTEXT) as u64 + 1));
}

#[test]
fn names_are_normalised_and_bad_ones_refused() {
    for (given, kept) in [("Bank.Example.", "bank.example"), ("[::1]", "::1"), ("127.0.0.1", "127.0.0.1")] {
        assert_eq!(given.parse::<ServerName>().unwrap().to_string(), kept);
    }
    for bad in ["", "a b", "*.example", "bank.example:443", "[bank.example]", "bank.example.."] {
        assert!(bad.parse::<ServerName>().is_err(), "{bad}");
    }
    assert!(matches!(Roots::from_pem(b"no certificate here"), Err(Error::BadRoots(_))));
}

/// A cheating prover skips its own check, so the verifier must make the same one.
#[test]
fn client_and_verifier_both_refuse_a_bad_chain() {
    let honest = Session::new("");
    let answer = honest.collector.transcript().last_chunk::<70>().unwrap();
    for (chain, fault) in [
        ("expired", CertificateError::Expired),
        ("self-signed-expired", CertificateError::Expired),
        ("not-yet-valid", CertificateError::NotYetValid),
        ("wrong-name", CertificateError::WrongName(harbor::HOST.into())),
        ("unknown-root", CertificateError::UnknownRoot),
        ("wrong-key-usage", CertificateError::IssuerKeyUsage),
        ("signed-by-leaf", CertificateError::IssuerIsNotAuthority),
    ] {
        let bank = Bank::start(format!("--key p256 --chain {chain}").parse().unwrap()).unwrap();
        let roots = Roots::from_pem(bank.ca_pem().as_bytes()).unwrap();
        let (_, hello, [sent, flight]) = greet(&bank);
        let expected = Some(Error::Certificate(fault));
        assert_eq!(hello.verify(&roots, now_ms()).err(), expected);
        let transcript = [&sent[HEADER_LEN..], &flight[HEADER_LEN..], answer].concat();
        assert_eq!(verify_transcript(Version::Tls12, &transcript, &name(), &roots, now_ms()).err(), expected);
    }
}
