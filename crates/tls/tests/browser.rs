//! A hello like a browser's against rustls, and a cheater for each rule of docs/spec/hello.md.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::UNIX_EPOCH;

use blindnotary_tls::HelloStyle::{Browser, BrowserOneSuite};
use blindnotary_tls::{
    Alone, Collector, Error, Group, Handshake, HelloStyle, Lack, Mode, Roots, Scalar, ServerName, Suite,
    Survey, Terms, verify_transcript,
};
use harbor::Bank;

const HYBRID: Mode = Mode { suite: Suite::Tls13Aes128, group: Group::X25519MlKem768 };
const TLS12: Mode = Mode { suite: Suite::Tls12Aes128, group: Group::P256 };
const SESSION_TICKET: u16 = 35;
const KEY_SHARE: u16 = 51;

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn name() -> ServerName {
    harbor::HOST.parse().unwrap()
}

fn bank(flags: &str) -> (Bank, Roots) {
    let bank = Bank::start(format!("--key p256 {flags}").parse().unwrap()).unwrap();
    let roots = Roots::from_pem(bank.ca_pem().as_bytes()).unwrap();
    (bank, roots)
}

fn sized(width: usize, body: &[u8]) -> Vec<u8> {
    [&body.len().to_be_bytes()[size_of::<usize>() - width..], body].concat()
}

/// Takes a vector whose length has `width` bytes.
fn take<'a>(rest: &mut &'a [u8], width: usize) -> &'a [u8] {
    let len = rest.split_off(..width).unwrap().iter().fold(0, |len, &byte| len << 8 | usize::from(byte));
    rest.split_off(..len).unwrap()
}

/// Takes a list of codes, each with a vector.
fn entries(rest: &mut &[u8]) -> Vec<(u16, Vec<u8>)> {
    let mut list = take(rest, 2);
    let next =
        || Some((u16::from_be_bytes(list.split_off(..2)?.try_into().unwrap()), take(&mut list, 2).to_vec()));
    std::iter::from_fn(next).collect()
}

/// A ClientHello or a ServerHello, taken apart.
struct Hello {
    kind: u8,
    /// The version and the random.
    start: Vec<u8>,
    session_id: Vec<u8>,
    /// Its suites and its compression.
    choices: Vec<u8>,
    extensions: Vec<(u16, Vec<u8>)>,
}

impl Hello {
    fn parse(message: &[u8]) -> Self {
        let (kind, start, mut rest) = (message[0], message[4..38].to_vec(), &message[38..]);
        let session_id = take(&mut rest, 1).to_vec();
        let len = if kind == 1 { 4 + usize::from(rest[1]) } else { 3 };
        let choices = rest.split_off(..len).unwrap().to_vec();
        Self { kind, start, session_id, choices, extensions: entries(&mut rest) }
    }

    fn get(&mut self, wanted: u16) -> &mut Vec<u8> {
        &mut self.extensions.iter_mut().find(|(ty, _)| *ty == wanted).unwrap().1
    }

    fn encode(&self) -> Vec<u8> {
        let list =
            self.extensions.iter().flat_map(|(ty, body)| [ty.to_be_bytes().into(), sized(2, body)].concat());
        let list = sized(2, &Vec::from_iter(list));
        let body = [&self.start[..], &sized(1, &self.session_id), &self.choices, &list].concat();
        [vec![self.kind], sized(3, &body)].concat()
    }
}

struct Session {
    roots: Roots,
    collector: Collector,
}

impl Session {
    fn new(flags: &str, mode: Mode, style: HelloStyle) -> Result<Self, Error> {
        let (bank, roots) = bank(flags);
        let mut socket = TcpStream::connect(bank.addr()).unwrap();
        let mut alone = Alone::new(&name(), Terms::new(mode, style), &roots, now_ms(), [1; 32], [2; 32]);
        socket.write_all(&alone.outgoing()).unwrap();
        let mut bytes = std::io::BufReader::new(socket).bytes();
        let (collector, _) = bytes.find_map(|byte| alone.read(&[byte.unwrap()]).transpose()).unwrap()?;
        Ok(Self { collector, roots })
    }

    fn messages(&self) -> Vec<Vec<u8>> {
        let mut rest = self.collector.transcript();
        let next =
            || rest.split_off(..4 + usize::from(u16::from_be_bytes([*rest.get(2)?, rest[3]]))).map(Vec::from);
        std::iter::from_fn(next).collect()
    }

    fn verify(&self, messages: &[Vec<u8>]) -> Result<Handshake, Error> {
        let version = self.collector.key_exchange().mode().suite.version();
        verify_transcript(version, &messages.concat(), &name(), &self.roots, now_ms())
    }

    /// What a verifier says once the hello at `index` has had a `change`.
    fn changed(&self, index: usize, change: impl FnOnce(&mut Hello)) -> Result<Handshake, Error> {
        let mut messages = self.messages();
        let mut hello = Hello::parse(&messages[index]);
        change(&mut hello);
        messages[index] = hello.encode();
        self.verify(&messages)
    }
}

fn sessions() -> [Session; 2] {
    [("--only tls13,hybrid", HYBRID), ("", TLS12)]
        .map(|(flags, mode)| Session::new(flags, mode, Browser).unwrap())
}

fn survey(flags: &str) -> Result<Terms, Error> {
    let (bank, _) = bank(flags);
    let mut survey = Survey::new(&name()).in_style(Browser);
    loop {
        let mut inquiries = survey.inquiries(|| [3; 32]);
        for inquiry in &mut inquiries {
            let mut socket = TcpStream::connect(bank.addr()).unwrap();
            socket.write_all(inquiry.hello()).unwrap();
            std::io::BufReader::new(socket).bytes().map_while(Result::ok).any(|byte| inquiry.read(&[byte]));
        }
        if let Some(outcome) = survey.conclude(&inquiries) {
            return outcome;
        }
    }
}

#[test]
fn a_survey_finds_every_mode_and_a_verifier_accepts_its_handshake() {
    for mode in Mode::ALL {
        let group = ["", "x25519", "p384", "hybrid"][mode.group as usize];
        let suite = ["", "aes256", "tls13", "tls13,aes256"][mode.suite as usize];
        let flags = [group, suite]
            .map(|only| if only.is_empty() { String::new() } else { format!("--only {only} ") });
        assert_eq!(survey(&flags.concat()), Ok(Terms::new(mode, Browser)));
        for style in [Browser, BrowserOneSuite] {
            let session = Session::new(&flags.concat(), mode, style).unwrap();
            let exchange = session.verify(&session.messages()).unwrap().exchange;
            assert_eq!((&exchange, exchange.mode()), (session.collector.key_exchange(), mode));
        }
    }
    assert_eq!(survey("--only chacha20"), Err(Error::Lacks(Lack::Suite(0xcca9))));
}

#[test]
fn it_has_a_browsers_lists_with_grease_in_an_order_of_its_own() {
    let hellos = [(); 8].map(|()| {
        let roots = Roots::default();
        Hello::parse(
            &Alone::new(&name(), Terms::new(HYBRID, Browser), &roots, 0, [1; 32], [2; 32]).outgoing()[5..],
        )
    });
    let types = |hello: &Hello| Vec::from_iter(hello.extensions.iter().map(|(ty, _)| *ty));
    assert!(hellos.iter().any(|hello| types(hello)[1..14] != types(&hellos[0])[1..14]));
    for mut hello in hellos {
        let is_grease = |code: u16| code & 0x0f0f == 0x0a0a;
        let mut types = types(&hello);
        assert!(is_grease(types.remove(0)) && is_grease(types.pop().unwrap()));
        types.sort_unstable();
        assert_eq!(types, [0, 5, 10, 11, 13, 16, 18, 23, 35, 43, 45, 51, 0xff01]);
        assert_eq!(
            (hello.choices.len(), &hello.choices[4..10]),
            (2 + 2 * 16 + 2, &[0x13, 1, 0x13, 2, 0x13, 3][..])
        );

        let [(grease, _), (0x11ec, hybrid), (29, throwaway)] = &entries(&mut &hello.get(KEY_SHARE)[..])[..]
        else {
            panic!("other key shares")
        };
        let own = Scalar::new(Group::X25519, [2; 32]).point().bytes;
        assert!(is_grease(*grease) && hybrid[1184..] == own && *throwaway != own);
    }
}

/// The borrower has the whole secret of a throwaway, so a session under one must never begin.
#[test]
fn a_server_that_chooses_a_throwaways_group_or_another_version_or_suite_ends_the_handshake() {
    for (flags, mode) in [
        ("--only tls13,x25519", HYBRID),
        ("--only tls13,hybrid", Mode { group: Group::X25519, ..HYBRID }),
        ("--only tls13,p384", HYBRID),
        ("--only tls13,aes256,hybrid", HYBRID),
        ("--only tls13,hybrid", TLS12),
        ("--only aes256", TLS12),
        ("", HYBRID),
    ] {
        assert_eq!(Session::new(flags, mode, Browser).err(), Some(Error::OtherGroup), "{flags}");
    }
}

#[test]
fn the_point_of_a_hybrid_share_is_its_last_32_bytes() {
    let [session, _] = sessions();
    let share = Hello::parse(&session.messages()[1]).get(KEY_SHARE).clone();
    let point = session.verify(&session.messages()).unwrap().exchange.server_point().clone();
    assert_eq!((point.group, &point.bytes[..]), (Group::X25519MlKem768, &share[4 + 1088..]));
    for len in [32, 1119, 1121] {
        let body = [&[9; 1089][..len - 32], &point.bytes].concat();
        let verified =
            session.changed(1, |hello| *hello.get(KEY_SHARE) = [&share[..2], &sized(2, &body)].concat());
        assert!(matches!(verified, Err(Error::Malformed(_) | Error::Violation(_))), "{len}");
    }
}

/// A real server would sign such hellos, so the rules must refuse them before the signature does.
#[test]
fn a_verifier_takes_no_extension_suite_or_protocol_beyond_the_list() {
    for session in sessions() {
        let is_refused =
            |change: &dyn Fn(&mut Hello)| matches!(session.changed(0, change), Err(Error::Violation(_)));
        assert!(!is_refused(&|hello| hello.extensions.swap(0, 1)));
        // A pre-shared key, early data, later authentication, an encrypted hello, application settings in both
        // spellings, delegated credentials and compressed certificates.
        for ty in [41, 42, 49, 0xfe0d, 17513, 17613, 34, 27] {
            assert!(is_refused(&|hello| hello.extensions.push((ty, Vec::new()))), "extension {ty}");
        }
        assert!(is_refused(&|hello| *hello.get(16) = b"\0\x0c\x02h2\x08http/1.1".into()));
        assert!(is_refused(&|hello| *hello.get(45) = vec![1, 0]));
        assert!(is_refused(&|hello| *hello.get(0xff01) = vec![1, 7]));
        assert!(is_refused(&|hello| hello.get(43)[6] = 2));
        assert!(is_refused(&|hello| hello.extensions[0].1 = vec![7]));
        assert!(is_refused(&|hello| hello.choices[2..4].copy_from_slice(&[0, 0xff])));
    }
}

#[test]
fn the_rules_on_tickets_and_session_ids_follow_the_version_that_the_server_chose() {
    let [tls13, tls12] = sessions();
    assert!(!tls13.verify(&tls13.messages()).unwrap().peer.asked_for_ticket);
    assert!(matches!(tls13.changed(0, |hello| hello.get(SESSION_TICKET).push(7)), Err(Error::Violation(_))));

    assert!(!tls12.verify(&tls12.messages()).unwrap().peer.asked_for_ticket);
    let asking = tls12.changed(0, |hello| hello.extensions.push((SESSION_TICKET, Vec::new())));
    assert!(asking.unwrap().peer.asked_for_ticket);
    let resuming = tls12.changed(0, |hello| hello.session_id = vec![7; 32]);
    assert_eq!(resuming, Err(Error::Violation("the ClientHello offers to resume a session")));
    let downgraded = tls12.changed(1, |hello| hello.start[26..].copy_from_slice(b"DOWNGRD\x01"));
    assert_eq!(downgraded, Err(Error::Violation("the server has TLS 1.3, but did not see it offered")));
}

#[test]
fn a_server_may_answer_only_what_its_version_has_a_use_for() {
    const USELESS: Error = Error::Violation("the server sent an extension that its version has no use for");
    let [tls13, tls12] = sessions();
    let grease = |session: &Session| Hello::parse(&session.messages()[0]).extensions[0].0;
    for ty in [grease(&tls12), 45, KEY_SHARE] {
        assert_eq!(tls12.changed(1, |hello| hello.extensions.push((ty, Vec::new()))), Err(USELESS));
    }
    assert!(tls12.changed(1, |hello| hello.extensions.push((18, vec![0, 0]))).is_ok());
    for ty in [grease(&tls13), 18, 23, SESSION_TICKET, 45, 0xff01] {
        let mut messages = tls13.messages();
        messages[2] = [vec![8], sized(3, &sized(2, &[ty.to_be_bytes(), [0, 0]].concat()))].concat();
        assert_eq!(tls13.verify(&messages), Err(USELESS));
    }
}

#[test]
fn tls12_has_no_hybrid_group() {
    let session = Session::new("--only x25519", Mode { group: Group::X25519, ..TLS12 }, Browser).unwrap();
    let mut messages = session.messages();
    messages[3][5..7].copy_from_slice(&[0x11, 0xec]);
    assert_eq!(session.verify(&messages), Err(Error::Lacks(Lack::Group(0x11ec))));
}
