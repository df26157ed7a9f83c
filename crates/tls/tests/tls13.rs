//! The client and the verifier of TLS 1.3 against rustls, and against transcripts that a prover has changed.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::UNIX_EPOCH;

use blindnotary_tls::record::{Cipher, ContentType};
use blindnotary_tls::v13::{HandshakeSecrets, Hello, Info};
use blindnotary_tls::{
    Alone, Collector, Error, Group, Handshake, Mode, Roots, Scalar, ServerName, Version, verify_transcript,
};
use blindnotary_tls::{Iv, Lack, Point, WriteKey};
use harbor::Bank;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};

const MODE: Mode = Mode::ALL[5];

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn name() -> ServerName {
    harbor::HOST.parse().unwrap()
}

fn sized(width: usize, body: &[u8]) -> Vec<u8> {
    [&body.len().to_be_bytes()[size_of::<usize>() - width..], body].concat()
}

fn extension(ty: u16, body: &[u8]) -> Vec<u8> {
    [ty.to_be_bytes().to_vec(), sized(2, body)].concat()
}

/// A handshake that was fed to the client one byte at a time.
struct Session {
    roots: Roots,
    collector: Collector,
    /// The server's flight, as it was on the wire.
    flight: Vec<u8>,
}

impl Session {
    fn new(flags: &str) -> Self {
        let bank = Bank::start(format!("--key p256 --only tls13,x25519 {flags}").parse().unwrap()).unwrap();
        let roots = Roots::from_pem(bank.ca_pem().as_bytes()).unwrap();
        let mut socket = TcpStream::connect(bank.addr()).unwrap();
        let mut alone = Alone::new(&name(), MODE.into(), &roots, now_ms(), [1; 32], [2; 32]);
        socket.write_all(&alone.outgoing()).unwrap();
        let mut flight = Vec::new();
        let mut bytes = std::io::BufReader::new(socket).bytes();
        let outcome = bytes.find_map(|byte| {
            flight.push(byte.unwrap());
            alone.read(&flight[flight.len() - 1..]).unwrap()
        });
        Self { collector: outcome.unwrap().0, roots, flight }
    }

    fn verify(&self, transcript: &[u8]) -> Result<Handshake, Error> {
        verify_transcript(Version::Tls13, transcript, &name(), &self.roots, now_ms())
    }

    /// What the client says to a server that has the handshake's key, and sends these records after its hello.
    fn replay(&self, records: &[(ContentType, Vec<u8>)]) -> Result<bool, Error> {
        let blindnotary_tls::KeyExchange::Tls13(exchange) = self.collector.key_exchange() else {
            unreachable!()
        };
        let shared = Scalar::new(Group::X25519, [2; 32]).shared_secret(&exchange.server_point);
        let secret = HandshakeSecrets::derive(MODE.suite, &shared, &exchange.hello_hash).server;
        let expand = |info| {
            Hmac::<Sha256>::new_from_slice(&secret).unwrap().chain_update(info).finalize().into_bytes()
        };
        let cipher = Cipher::new(
            &WriteKey::new(&expand(Info(MODE.suite).key())[..16]),
            Iv::new(Version::Tls13, &expand(Info(MODE.suite).iv())),
        );
        let mut wire = record(&self.messages()[1]);
        wire.extend(records.iter().zip(0..).flat_map(|((ty, content), seq)| cipher.seal(*ty, seq, content)));
        let mut alone = Alone::new(&name(), MODE.into(), &self.roots, now_ms(), [1; 32], [2; 32]);
        alone.read(&wire).map(|outcome| outcome.is_some())
    }

    fn messages(&self) -> Vec<Vec<u8>> {
        let mut rest = self.collector.transcript();
        let next =
            || rest.split_off(..4 + usize::from(u16::from_be_bytes([*rest.get(2)?, rest[3]]))).map(Vec::from);
        std::iter::from_fn(next).collect()
    }
}

/// A ClientHello or a ServerHello with one more extension.
fn extended(hello: &[u8], more: &[u8]) -> Vec<u8> {
    let list = 39 + 32 + if hello[0] == 1 { 6 } else { 3 };
    let body = [&hello[4..list], &sized(2, &[&hello[list + 2..], more].concat())].concat();
    [vec![hello[0]], sized(3, &body)].concat()
}

/// The HelloRetryRequest with this extension that answers `hello`.
fn retry(hello: &[u8], asks: &[u8]) -> Vec<u8> {
    let extensions = sized(2, &[&extension(43, &[3, 4]), asks].concat());
    let body =
        [&[3, 3], &Sha256::digest("HelloRetryRequest")[..], &hello[38..71], &[0x13, 1, 0], &extensions]
            .concat();
    [vec![2], sized(3, &body)].concat()
}

fn record(message: &[u8]) -> Vec<u8> {
    [vec![22, 3, 3], sized(2, message)].concat()
}

fn hello() -> (Hello, Vec<u8>) {
    Hello::new(&name(), MODE.into(), [1; 32], Scalar::new(Group::X25519, [2; 32]).point())
}

#[test]
fn no_changed_or_shortened_transcript_yields_the_same_exchange() {
    let session = Session::new("--staple --client-certificate optional");
    let transcript = session.collector.transcript();
    let genuine = session.verify(transcript).unwrap();
    assert_eq!((&genuine.exchange, genuine.client_random), (session.collector.key_exchange(), [1; 32]));
    for at in 0..transcript.len() {
        let mut changed = transcript.to_vec();
        changed[at] ^= 1 << (at % 8);
        // The signature covers all but Finished's verify data, and the second hash covers that.
        match session.verify(&changed) {
            Ok(other) => {
                assert!(at >= transcript.len() - 32 && other.exchange != genuine.exchange, "byte {at}")
            }
            Err(_) => assert!(at < transcript.len() - 32),
        }
        assert!(session.verify(&transcript[..at]).is_err(), "length {at}");
    }
    assert!(session.verify(&[transcript, &[0]].concat()).is_err());
    assert!(verify_transcript(Version::Tls12, transcript, &name(), &session.roots, now_ms()).is_err());
}

/// A real server would sign such hellos, so the rules must refuse them before the signature does.
#[test]
fn hellos_with_a_pre_shared_key_early_data_or_later_authentication_are_refused() {
    let session = Session::new("");
    let with = |index: usize, ty| {
        let mut messages = session.messages();
        messages[index] = extended(&messages[index], &extension(ty, &[]));
        session.verify(&messages.concat())
    };
    assert_eq!(with(0, 44), Err(Error::BadSignature), "a cookie is allowed");
    for (index, ty) in [(0, 41), (0, 42), (0, 45), (0, 49), (0, 20), (0, 0xfe0d), (1, 41), (1, 44)] {
        assert!(matches!(with(index, ty), Err(Error::Violation(_))), "extension {ty} in hello {index}");
    }
    let other = "other.test".parse().unwrap();
    let transcript = session.collector.transcript();
    assert_eq!(
        verify_transcript(Version::Tls13, transcript, &other, &session.roots, now_ms()),
        Err(Error::OtherServerName)
    );
}

#[test]
fn every_message_is_required_and_pkcs1_signs_none() {
    let session = Session::new("");
    for index in 0..session.messages().len() {
        let mut messages = session.messages();
        messages.remove(index);
        assert!(matches!(session.verify(&messages.concat()), Err(Error::Missing(_))), "message {index}");
    }
    let mut messages = session.messages();
    messages[4][4..6].copy_from_slice(&[4, 1]);
    assert!(matches!(session.verify(&messages.concat()), Err(Error::Violation(_))));
}

#[test]
fn a_cookie_is_repeated_once_and_another_group_is_refused() {
    let session = Session::new("");
    let messages = session.messages();
    let cookie = extension(44, &sized(2, b"cookie"));
    let request = retry(&messages[0], &cookie);

    let (mut client, _) = hello();
    let mut answer = Vec::new();
    assert_eq!(client.read(&record(&request), &mut answer), Ok(false));
    let second = &answer[5..];
    assert_eq!(second.len(), messages[0].len() + cookie.len());
    assert_eq!(client.read(&record(&messages[1]), &mut Vec::new()), Ok(true));
    let stand_in = [&[254, 0, 0, 32], &Sha256::digest(&messages[0])[..]].concat();
    let expected = Sha256::digest([&stand_in, &request, second, &messages[1]].concat());
    assert_eq!(client.check().unwrap().hello_hash[..], expected[..]);

    let verify =
        |second: &[u8]| session.verify(&[&messages[0], &request, second, &messages[1..].concat()].concat());
    assert_eq!(verify(second), Err(Error::BadSignature), "the rules hold");
    assert!(matches!(verify(&messages[0]), Err(Error::Violation(_))));
    let mut other_random = second.to_vec();
    other_random[6] ^= 1;
    assert!(matches!(verify(&other_random), Err(Error::Violation(_))));

    let (mut client, _) = hello();
    assert_eq!(client.read(&record(&request).repeat(2), &mut Vec::new()), Ok(true));
    assert!(matches!(client.check().err(), Some(Error::Violation(_))));
    let other_group = retry(&messages[0], &extension(51, &[0, 23]));
    assert_eq!(hello().0.read(&record(&other_group), &mut Vec::new()), Err(Error::OtherGroup));
}

/// The borrower takes this one error as a sign that the notary may have lied.
#[test]
fn false_secrets_fail_at_the_first_record() {
    let session = Session::new("");
    let (mut client, _) = hello();
    assert_eq!(client.read(&session.flight, &mut Vec::new()), Ok(true));
    let greeted = client.check().unwrap();
    let secrets = HandshakeSecrets::derive(MODE.suite, &[0; 32], &greeted.hello_hash);
    assert_eq!(greeted.unlock(secrets).unwrap().read(&[]), Err(Error::BadTag(0)));
}

#[test]
fn nothing_after_the_server_hello_may_come_in_the_clear() {
    let session = Session::new("");
    let messages = session.messages();
    for flight in
        [record(&messages[1..].concat()), [record(&messages[1]), record(&messages[2..].concat())].concat()]
    {
        let mut alone = Alone::new(&name(), MODE.into(), &session.roots, now_ms(), [1; 32], [2; 32]);
        assert!(matches!(alone.read(&flight).err(), Some(Error::Violation(_))));
    }
}

#[test]
fn the_encrypted_flight_may_be_cut_anywhere_but_must_end_with_the_right_finished() {
    use ContentType::{ApplicationData, ChangeCipherSpec, Handshake};
    let session = Session::new("");
    let flight = session.messages()[2..].concat();
    let pieces: Vec<_> = flight.chunks(7).map(|piece| (Handshake, piece.to_vec())).collect();
    assert_eq!(session.replay(&pieces), Ok(true));

    let mut other = flight.clone();
    *other.last_mut().unwrap() ^= 1;
    assert_eq!(session.replay(&[(Handshake, other)]), Err(Error::BadFinished));
    let runs_on = [&flight[..], &[4, 0]].concat();
    assert!(matches!(session.replay(&[(Handshake, runs_on)]), Err(Error::Violation(_))));
    let early = [(ApplicationData, b"HTTP".to_vec()), (Handshake, flight.clone())];
    assert!(matches!(session.replay(&early), Err(Error::Violation(_))));
    let hidden_change = [(ChangeCipherSpec, vec![1]), (Handshake, flight)];
    assert_eq!(session.replay(&hidden_change), Err(Error::Malformed("record type")));
}

/// Each change would also break the signature, so the error must be the rule's own.
#[test]
fn the_server_echoes_the_session_id_and_answers_only_what_was_offered() {
    let session = Session::new("");
    let changed = |index: usize, change: &dyn Fn(&mut Vec<u8>)| {
        let mut messages = session.messages();
        change(&mut messages[index]);
        session.verify(&messages.concat()).unwrap_err()
    };
    let answers = |ty, body: &[u8]| {
        changed(2, &|message| *message = [vec![8], sized(3, &sized(2, &extension(ty, body)))].concat())
    };
    assert_eq!(
        changed(1, &|hello| hello[40] ^= 1),
        Error::Violation("the server did not echo the session id")
    );
    assert!(matches!(answers(42, &[]), Error::Violation(_)));
    assert_eq!(answers(16, b"\0\x03\x02h2"), Error::Lacks(Lack::Http1));
    // The key is on P-256, and this scheme is for P-384 alone.
    assert_eq!(changed(4, &|verify| verify[4] = 5), Error::Lacks(Lack::Signature(0x0503)));
    let offers_tls12 = |hello: &mut Vec<u8>| {
        let at = hello.windows(7).position(|window| window == extension(43, &[2, 3, 4])).unwrap();
        hello[at + 6] = 3;
    };
    assert!(matches!(changed(0, &offers_tls12), Error::Violation(_)));
    // Its ALPN becomes a cookie, which is allowed.
    let names_no_protocol = |hello: &mut Vec<u8>| {
        let alpn = extension(16, b"\0\x09\x08http/1.1");
        let at = hello.windows(alpn.len()).position(|window| window == alpn).unwrap();
        hello[at + 1] = 44;
    };
    assert_eq!(changed(0, &names_no_protocol), Error::Violation("the ClientHello does not ask for HTTP/1.1"));
}

#[test]
fn the_verifier_judges_the_chain_by_its_own_roots_and_time() {
    let session = Session::new("");
    for (roots, time_ms) in [(&Roots::default(), now_ms()), (&session.roots, 2 * now_ms())] {
        let verified =
            verify_transcript(Version::Tls13, session.collector.transcript(), &name(), roots, time_ms);
        assert!(matches!(verified, Err(Error::Certificate(_))));
    }
}

#[test]
fn a_share_in_another_group_of_low_order_or_on_the_twist_and_a_huge_cookie_are_refused() {
    let session = Session::new("");
    let messages = session.messages();
    let point = Scalar::new(Group::P256, [2; 32]).point();
    let (mut client, _) = Hello::new(&name(), Mode::ALL[4].into(), [1; 32], point);
    assert_eq!(client.read(&record(&messages[1]), &mut Vec::new()), Ok(true));
    assert!(matches!(client.check().err(), Some(Error::Violation(_))));

    for (u, is_valid) in [(0, false), (1, false), (2, false), (9, true)] {
        let bytes: [u8; 32] = std::array::from_fn(|i| if i == 0 { u } else { 0 });
        assert_eq!(Point::parse(Group::X25519, &bytes).is_ok(), is_valid, "u = {u}");
    }
    let request = retry(&messages[0], &extension(44, &sized(2, &[1; 16_000])));
    assert!(matches!(hello().0.read(&record(&request), &mut Vec::new()), Err(Error::TooLarge { .. })));
}

#[test]
#[should_panic(expected = "it got as far as")]
fn known_issue_encrypted_extensions_cannot_carry_one_that_belongs_in_a_hello() {
    let session = Session::new("");
    let mut messages = session.messages();
    messages[2] = [vec![8], sized(3, &sized(2, &extension(43, &[3, 4])))].concat();
    let error = session.verify(&messages.concat()).unwrap_err();
    assert!(matches!(error, Error::Violation(_)), "it got as far as {error:?}");
}
