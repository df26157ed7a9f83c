//! Writes a fresh `corpus/` of valid inputs, recorded from the test bank.

mod closed;
mod copies;
#[path = "../../../crates/proof/tests/fixture/recording.rs"]
mod recording;

use std::{
    error::Error,
    fs,
    io::{Read, Write},
    net::TcpStream,
    time::UNIX_EPOCH,
};

use blindnotary_client::Config;
use blindnotary_fuzz::{CLIENT_RANDOMNESS, HOST, SEPARATOR, corpus, disclosure, terms};
use blindnotary_proof::{Binding, Capture, Recording, Roots, fuzzing};
use blindnotary_tls::{Alone, Collector, Keys, Mode, Terms};
use blindnotary_trust::{Entry, LostEntry, Ticket, canonical, testing::Fleet};
use blindnotary_wire::{self as wire, Frame, Message};
use harbor::{Bank, Options};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// The bank's flags, a page, and what to disclose of it.
const VISITS: [(&str, &str, &str); 15] = [
    ("", "/api/accounts?size=1&token=x", "/name\n/accounts/0/balance=100\n?token"),
    ("--staple --tickets", "/api/accounts?size=1&decoys=true&charset=escaped", "/branch\n/limits/1"),
    ("--warn --handshake-record 90", "/api/accounts?size=1&framing=chunked&chunk=40&extras=true", "/name"),
    ("--extended-master unknown", "/api/accounts?size=1&gzip=true", "body"),
    (
        "--client-certificate optional",
        "/api/accounts?size=1&framing=close&interim=103",
        "bytes:3-20\nheader:server",
    ),
    ("", "/api/accounts?size=1&charset=windows1252&record=50", "response"),
    ("", "/account?size=1&decoys=true&charset=escaped", "#balance\n#branch"),
    ("", "/account?size=1&charset=bom&framing=chunked&chunk=300", "#name"),
    ("", "/redirect", "header:location\nrequest-header:cookie"),
    ("--only x25519", "/api/accounts?size=1", "/name"),
    ("--only aes256 --tickets", "/api/accounts?size=1", "/name"),
    ("--only aes256,x25519", "/api/accounts?size=1", "response"),
    ("--only tls13 --staple --client-certificate optional", "/api/accounts?size=1&framing=close", "/name"),
    (
        "--only tls13,x25519 --early-tickets 1 --padding 20",
        "/api/accounts?size=1&tickets=2&record=200",
        "/name",
    ),
    ("--only tls13,x25519 --tickets", "/api/accounts?size=1", "response"),
];

/// A Content-Type, selectors, and a page that they match.
const SELECTIONS: [(&str, &str, &str); 7] = [
    (
        "text/json",
        "$.a[?@.t=='é' && @.n!=5].n\t/b/0",
        r#"{"a":[{"t":"\u00e9","n":1},{"n":5.0}],"b":[2],"c":{}}"#,
    ),
    ("text/plain;charset=latin1", "/d >> $[-1].k", r#"/*a%{"d":"[1,{\"k\":\u0022v\\n\"}]"}%a*/"#),
    (
        "text/html",
        "#s >> /k\tcss:p >> @a >> $.*",
        "<script id=s>{\"k\":1}</script><p a='[&quot;&#x41;&quot;]'>",
    ),
    (
        "text/html",
        "css:#t th:text-is('a b') + td",
        "<table id=t><tr><th> a&#32;b<td>1<br><b class=c>2</table>",
    ),
    (
        "text/html",
        "css:.a[b*=c]:nth-child(2)\t#x",
        "<!doctype html><b id=x>1<p>2</b><i class='z a' b=dcd style=top:0>3",
    ),
    (
        "text/html;charset=gbk",
        "#x",
        "<pre id=x>\n1<svg><![CDATA[a]]></svg><details><summary>2</summary>3</pre>",
    ),
    (
        "application/xhtml+xml",
        "css:html > p\t#x",
        "<?xml ?><html xmlns='a'><p id='x'>1<![CDATA[2]]><i/></p></html>",
    ),
];

/// An example, a negative one, two bounds, a markup, and an amount that meets them.
const AMOUNTS: [&str; 7] = [
    "\n\n5000\n\n0\n5.0001e3",
    "\n\n-0.05\n0.125\n0\n0.125",
    "$1,234.56\n\n-20\n99999.5\n0\n$12,345.67",
    "123456\n\n10\n20\n0\n1999",
    "$1,234.56\n($1,234.56)\n\n0\n2\n (&#36;1,000.00) ",
    "1 234,56 €\n1 234,56- €\n1\n\n2\n12&nbsp;000,00 &euro;",
    "£1,235\n\n1000\n\n1\n\\u00a31,000",
];

fn seed(target: &str, bytes: impl AsRef<[u8]>) -> Result {
    let dir = corpus(target);
    fs::create_dir_all(&dir)?;
    Ok(fs::write(dir.join(format!("seed-{}", fs::read_dir(&dir)?.count())), bytes)?)
}

fn main() -> Result {
    if corpus("").exists() {
        fs::remove_dir_all(corpus(""))?;
    }
    for (content_type, selectors, page) in SELECTIONS {
        seed("selectors", format!("{content_type}\n{selectors}\n1\n{page}"))?;
    }
    AMOUNTS.iter().try_for_each(|amount| seed("amounts", amount))?;
    let fleet = Fleet::new();
    let mut captures = Vec::new();
    for (flags, path, wishes) in VISITS {
        let bank =
            Bank::start(Options { dir: Some(corpus("fixture")), ..format!("--key p256 {flags}").parse()? })?;
        let suite = ["aes256", "tls13"].iter().position(|only| flags.contains(only)).map_or(0, |at| at + 1);
        let mode = 2 * suite + usize::from(flags.contains("x25519"));
        let (heard, ..) = fetch(&bank, Mode::ALL[mode].into(), CLIENT_RANDOMNESS, path)?;
        seed("tls_client", [&[mode as u8], &heard[..]].concat())?;
        let recording = record(&bank, Mode::ALL[mode], &fleet, path, wishes)?;
        let digest = recording.statement.digest(&recording.statement_salt);
        let key_digest = recording.statement.key_digest(&recording.statement_salt);
        let attestation = fleet.attest_with(recording.statement.session, digest, key_digest);
        let capture = Capture::new(recording, attestation);
        seed("tls_transcript", &capture.recording.handshake)?;
        seed("claim", fuzzing::plan(&capture.recording, &disclosure(wishes))?)?;
        seed("proof", capture.disclose(&disclosure(wishes))?.0)?;
        seed("capture", &*capture.to_bytes())?;
        seed("capture", canonical::encode(&capture.recording))?;
        wishes.lines().try_for_each(|wish| seed("user_input", wish))?;
        captures.push(capture);
    }
    fs::write(corpus("fixture/capture"), &*captures[0].to_bytes())?;
    fs::write(corpus("fixture/trust.json"), fleet.trust().to_json())?;
    for frame in 0..64 {
        seed("session", [frame, frame / 2, frame, 0, 2, 0xff, frame])?;
    }
    for file in 0..32 {
        seed("replica_folder", [file, file, 0, file, 1])?;
    }
    let rotated = format!(r#"{{"rotated":"{}"}}"#, captures[0].attestation.key.id());
    for message in [r#""rotate""#, r#""drain""#, r#""denied""#, r#"{"failed":"why"}"#, &rotated] {
        seed("control", [&(message.len() as u32).to_be_bytes(), message.as_bytes()].concat())?;
    }
    seed_templates()?;
    seed_handshakes()?;
    closed::write()?;
    copies::write(&fleet)?;
    seed_fleet(&fleet, &captures[0])
}

/// Handshakes in each mode that the bank chooses under these flags, after each style of hello.
fn seed_handshakes() -> Result {
    for only in ["aes256", "x25519", "p384", "tls13,x25519", "tls13,aes256,p384", "tls13,aes256,hybrid"] {
        let bank = Bank::start(Options {
            dir: Some(corpus("fixture")),
            ..format!("--key p256 --only {only}").parse()?
        })?;
        for number in 0..3 * Mode::ALL.len() as u8 {
            let Ok((heard, collector, ..)) = fetch(&bank, terms(number), CLIENT_RANDOMNESS, "/redirect")
            else {
                continue;
            };
            seed("tls_client", [&[number], &heard[..]].concat())?;
            seed("tls_transcript", collector.transcript())?;
        }
    }
    Ok(())
}

fn seed_templates() -> Result {
    const POST: &str = r#"{"version":1,"notaries":2,"holes":{"a":{"alphabet":"0-9.","length":[3,9],"shown":true},
        "b":{"fresh":true}},"requests":[{"method":"POST","url":"bank.example:1/{{a}}?x={{b}};y","repeatable":true,
        "headers":{"Content-Type":"application/json","Cookie":"s=\"{{c}}\"; t=1"},"optional_cookies":["b*"],
        "certificate":{"names":["*.example"]},"body":"{\"variables\":{\"n\":{{a}},\"s\":[\"{{b}}\"]}}",
        "fields":{"f":{"select":"css:td > b","any":true,"at_most":"5","negative":"(1234.56)"}}}]}"#;
    let form =
        POST.replace("json", "x-www-form-urlencoded").replace(r#""body":"{"#, r#""body":"n={{a}}&m={"#);
    let form = form.replace(r#"{{a}},\"s\":[\"{{b}}\"]"#, "1");
    let guide = include_str!("../../../docs/spec/old-templates.md")
        .split("```")
        .nth(1)
        .ok_or("the guide has no example")?;
    const GET: &str = r#"{"version":1,"requests":[{"url":"bank.example/{{a}}","fields":{"d":{"select":"header:d",
        "optional":true},"id":{"select":"/id","equals":"{{a}}"},"n":{"select":"$.n[*]","any":true,"at_least":"5"}}}]}"#;
    const SHAPED: &str = r#"{"version":3,"requests":[{"url":"bank.example/{{a}}","content_type":"text/json",
        "json":{"id":"{a}","n":["{n}"]},"lists":{"/n":{"take":"one"}}}],
        "fields":{"a":{"type":"id"},"n":{"type":"amount","like":"1234","at_least":"5"}}}"#;
    let response = "HTTP/1.1 200 OK\r\nContent-Type: text/json\r\n\r\n{\"id\":123,\"n\":[1,7]}";
    for template in [guide.trim_start_matches("json"), POST, &form, GET, SHAPED] {
        for sent in ["s=1; b1=2", r#"{"variables":{"n":123,"s":["x"]}}"#] {
            seed(
                "template",
                [template.as_bytes(), b"123", sent.as_bytes(), response.as_bytes()].join(&SEPARATOR),
            )?;
        }
    }
    let responses = [
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 7\r\nConnection: close\r\n\r\n</html>",
        "HTTP/1.1 103 A\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;a\r\nx\r\n0\r\nB: c\r\n\r\n",
        "HTTP/1.1 304 A\r\nContent-Length: 9\r\n\r\n",
        "HTTP/1.0 204 A\r\nConnection: keep-alive\r\n\r\n",
    ];
    for (first, second) in responses.iter().flat_map(|first| responses.map(|second| (first, second))) {
        for shape in ["\x01\0\0\0\0", "\x04\0\0\0\0"] {
            seed("pipelines", [shape, first, second].concat().into_bytes())?;
        }
    }
    Ok(())
}

/// Fetches a page with whole keys. Returns all that the server sent, and the request last.
fn fetch(
    bank: &Bank,
    terms: Terms,
    random: [u8; 32],
    path: &str,
) -> Result<(Vec<u8>, Collector, Keys, String)> {
    let mut socket = TcpStream::connect(bank.addr())?;
    let roots = Roots::from_pem(bank.ca_pem().as_bytes())?;
    let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut alone = Alone::new(&HOST.parse()?, terms, &roots, now_ms, random, CLIENT_RANDOMNESS);
    socket.write_all(&alone.outgoing())?;
    let mut heard = Vec::new();
    let (mut collector, keys) = loop {
        let mut byte = [0];
        socket.read_exact(&mut byte)?;
        heard.extend(byte);
        if let Some(outcome) = alone.read(&byte)? {
            break outcome;
        }
    };
    let cookie = bank.login().cookie;
    let request =
        format!("GET {path} HTTP/1.1\r\nHost: {HOST}\r\nCookie: {cookie}\r\nConnection: close\r\n\r\n");
    socket.write_all(&[alone.outgoing(), recording::seal(&keys, request.as_bytes())].concat())?;
    let flight_len = heard.len();
    socket.read_to_end(&mut heard)?;
    collector.read(&heard[flight_len..])?;
    Ok((heard, collector, keys, request))
}

/// Fetches a page, and writes down what a notary would have.
fn record(bank: &Bank, mode: Mode, fleet: &Fleet, path: &str, wishes: &str) -> Result<Recording> {
    let session = fleet.session(UNIX_EPOCH.elapsed()?.as_millis() as u64);
    let random = blindnotary_proof::client_random(&session, &recording::RANDOM_SALT);
    let (_, collector, keys, request) = fetch(bank, mode.into(), random, path)?;
    seed("pages", [wishes.as_bytes(), request.as_bytes(), &collector.open(&keys)?.data].join(&SEPARATOR))?;
    Ok(recording::record(session, Binding::new(Some("loan 1".into())), &collector, &keys, request.as_bytes()))
}

fn seed_fleet(fleet: &Fleet, Capture { attestation, .. }: &Capture) -> Result {
    let session = attestation.session;
    let digest = attestation.digest;
    let ticket = Ticket::mint(&fleet.issuer, "tenant", session.time_ms() / 1000 + 3600)?;
    let commitment = Entry::Commitment { session, digest };
    seed("log_evidence", canonical::encode(&fleet.receipt(&commitment)))?;
    seed("log_evidence", canonical::encode(attestation))?;
    seed("log_evidence", &ticket)?;
    seed("log_evidence", fleet.notary.certificate().to_string())?;
    let [_, recovered] =
        LostEntry::both_of(attestation).map(|lost| Entry::Recovered(fleet.root.recover(lost).into()));
    for entry in
        [commitment, attestation.entry(), Entry::KeyRegistered(attestation.key.clone().into()), recovered]
    {
        seed("log_evidence", entry.to_leaf())?;
        for frame in blindnotary_log::fuzzing::frames(&entry, &fleet.receipt(&entry)) {
            seed("log_rpc", frame)?;
        }
    }

    seed("relay", browser(&ticket))?;

    let load = wire::Load(500);
    let region = Some("eu".to_owned());
    let others = vec![wire::Peer {
        region: region.clone(),
        name: "notary-1".into(),
        addr: "127.0.0.1:7001".into(),
        load,
    }];
    for message in [
        Message::Greeting(wire::Greeting {
            protocol: 1,
            region,
            name: "notary-0".into(),
            load,
            others: others.clone(),
        }),
        Message::Hello(wire::Hello {
            ticket: ticket.clone(),
            offer: vec![1; 40],
            priority: Default::default(),
            tag: Default::default(),
            claim: None,
        }),
        Message::Lookup(wire::Lookup { ticket: ticket.clone(), session }),
        Message::Refused(wire::Refusal {
            reason: wire::Reason::Busy,
            retry_after_ms: Some(300),
            others,
            place: None,
        }),
        Message::Admitted(session, None),
        Message::Abort(wire::Abort::Deadline(wire::Phase::Commit)),
        Message::Attestation(attestation.clone().into()),
    ] {
        seed(
            "wire",
            [Frame::Message(message), Frame::Heartbeat, Frame::Ack, Frame::Protocol(vec![1; 9])]
                .map(Frame::encode)
                .concat(),
        )?;
    }

    let addresses = vec!["127.0.0.1:7001".to_owned()];
    seed(
        "user_input",
        Config::new(fleet.root.key().to_string(), addresses.clone(), addresses, ticket).to_toml(),
    )?;
    seed("user_input", fleet.trust().to_json())?;
    seed("user_input", fs::read(corpus("fixture/ca.pem"))?)?;
    for jar in
        ["#HttpOnly_.harbor.test\tTRUE\t/\tTRUE\t0\tsession\t1\r\n", "Set-Cookie: a=1; Path=/a; Max-Age=9"]
    {
        seed("user_input", format!("https://ann:p%40@{HOST}:8443/a/b?c=d&e#f\nAccept\n*/*\n{jar}"))?;
    }
    Ok(())
}

/// All that a browser says to a relay. Its frames are masked with zeros, so that they can be edited.
fn browser(ticket: &str) -> Vec<u8> {
    let upgrade = "GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
                   Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let open = format!(r#"{{"version":1,"ticket":"{ticket}","host":"{HOST}","port":443}}"#);
    // Text, a binary message in two parts with a ping between them, and a close.
    let frames = [(0x81, &*open), (0x02, "hel"), (0x89, "ping"), (0x80, "lo"), (0x88, "")];
    let frames = frames.map(|(kind, payload)| {
        [&[kind, 0xfe][..], &(payload.len() as u16).to_be_bytes(), &[0; 4], payload.as_bytes()].concat()
    });
    [upgrade.as_bytes(), &frames.concat()].concat()
}
