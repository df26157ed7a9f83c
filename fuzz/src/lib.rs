//! What the targets share with the `seed` example, which writes `corpus/`.

pub mod agreement;
pub mod cases;

use std::{
    collections::BTreeMap,
    fs,
    hint::black_box,
    io::{self, Write},
    path::PathBuf,
    pin::Pin,
    sync::LazyLock,
    task::{Context, Poll},
};

use blindnotary_proof::{
    Binding, Capture, Contents, Disclosure, Recording, Roots, Selector, Template, Trust, Values,
};
use blindnotary_tls::{
    HelloStyle, Keys, Mode, ServerName, Terms,
    record::{ContentType, MAX_PLAINTEXT},
};
use blindnotary_trust::{Checkpoint, canonical};
use futures::{AsyncRead, AsyncWrite};

/// The server in every seed.
pub const HOST: &str = "harbor.test";
/// The client's random and secret in every seed of `tls_client`, so that a recorded server still fits them.
pub const CLIENT_RANDOMNESS: [u8; 32] = [7; 32];
/// Parts the selectors, the request and the response in an input of `pages`.
pub const SEPARATOR: u8 = 0x1e;
/// The time at which pages are read and drafted: 10 January 2027.
pub const NOW_MS: u64 = 1_799_539_200_000;
/// The ways in which a document may be compressed.
pub const CODINGS: [&str; 4] = ["gzip", "deflate", "br", "zstd"];
/// The one checkpoint that the witnesses of `notes` have signed.
pub const WITNESSED: Checkpoint = Checkpoint { size: 9, root: [7; 32] };
/// A stored archive of two pieces.
pub const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/cli/tests/fixtures/v7-archive");

/// The name and the bytes of each piece of [`ARCHIVE`], in order.
pub fn archived_pieces() -> BTreeMap<String, Vec<u8>> {
    let files = fs::read_dir(format!("{ARCHIVE}/tails/founded")).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())).collect()
}

/// The one of `all` that the input's first byte picks, and the rest of the input.
pub fn choose<'a, 'i, T>(all: &'a [T], input: &'i [u8]) -> Option<(&'a T, &'i [u8])> {
    input.split_first().map(|(&first, rest)| (&all[usize::from(first) % all.len()], rest))
}

/// The mode and the style of hello with this number.
pub fn terms(number: u8) -> Terms {
    let styles = [HelloStyle::Plain, HelloStyle::Browser, HelloStyle::BrowserOneSuite];
    let mut terms = Terms::from(Mode::ALL[usize::from(number) % Mode::ALL.len()]);
    terms.style = styles[usize::from(number) / Mode::ALL.len() % styles.len()];
    terms
}

/// `text` in one of the [`CODINGS`].
pub fn compress(coding: &str, text: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    match coding {
        "gzip" => flate2::write::GzEncoder::new(&mut bytes, Default::default()).write_all(text).unwrap(),
        "deflate" => flate2::write::ZlibEncoder::new(&mut bytes, Default::default()).write_all(text).unwrap(),
        "br" => brotli::CompressorWriter::new(&mut bytes, 4096, 5, 16).write_all(text).unwrap(),
        _ => ruzstd::encoding::compress(text, &mut bytes, ruzstd::encoding::CompressionLevel::Fastest),
    }
    bytes
}

/// A path under `corpus/`.
pub fn corpus(path: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("corpus").join(path)
}

/// The keys under which the seeds are valid, and one session to build others from.
pub struct Fixture {
    pub name: ServerName,
    pub roots: Roots,
    pub trust: Trust,
    pub recording: Recording,
    pub time_ms: u64,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let read = |name| fs::read(corpus("fixture").join(name)).expect("run the seed example first");
    let recording = Capture::from_bytes(&read("capture")).unwrap().recording;
    Fixture {
        name: HOST.parse().unwrap(),
        roots: Roots::from_pem(&read("ca.pem")).unwrap(),
        trust: Trust::from_json(str::from_utf8(&read("trust.json")).unwrap()).unwrap(),
        time_ms: recording.statement.session.time_ms(),
        recording,
    }
});

impl Fixture {
    /// The fixture's session, as if it had carried the first request of one of the [`cases`], and this response.
    pub fn answering(&self, template: &Template, response: &[u8]) -> Recording {
        let mut values = Values::default();
        values.set("token", cases::TOKEN);
        let mut recording = self.carrying(&template.fill(0, &values).unwrap(), response);
        recording.binding = Binding::for_template("loan", template.hash());
        recording
    }

    /// The fixture's session, as if it had carried these bytes.
    pub fn carrying(&self, request: &[u8], response: &[u8]) -> Recording {
        let mut recording = self.recording.clone();
        let (client_key, server_key) = canonical::decode(&canonical::encode(&recording.keys)).unwrap();
        let client_iv = recording.statement.client_iv;
        let server_iv = recording.statement.server_iv;
        let keys = Keys { master_secret: Default::default(), client_key, server_key, client_iv, server_iv };
        let request = &request[..request.len().min(MAX_PLAINTEXT)];
        recording.request_record = keys.client_cipher().seal(ContentType::ApplicationData, 1, request);
        let data = response.chunks(500).map(|piece| (ContentType::ApplicationData, piece));
        let records = [(ContentType::Handshake, &[0; 16][..])]
            .into_iter()
            .chain(data)
            .chain([(ContentType::Alert, &[1, 0][..])]);
        let cipher = keys.server_cipher();
        recording.records =
            records.zip(0..).flat_map(|((ty, text), seq)| cipher.seal(ty, seq, text)).collect();
        recording
    }
}

/// One wish a line: a threshold, a selector, or `?NAME` to show a value in the query.
pub fn disclosure(wishes: &str) -> Disclosure {
    // The test bank has these cookies, which some seeds show.
    let show_credentials = vec!["session".into(), "visit".into()];
    let mut disclosure = Disclosure { show_credentials, will_review: true, ..Disclosure::default() };
    for wish in wishes.lines().take(8) {
        if let Some(name) = wish.strip_prefix('?') {
            disclosure.reveal_query.push(name.into());
        } else if let Ok(threshold) = wish.parse() {
            disclosure.at_least.push(threshold);
        } else {
            disclosure.reveal.extend(wish.parse::<Selector>());
        }
    }
    if disclosure.reveal.is_empty() && disclosure.at_least.is_empty() {
        disclosure.reveal = Disclosure::body().reveal;
    }
    disclosure
}

/// Does all that a lender's program would do with a view. None of it may steer a terminal.
pub fn inspect(view: &Contents) {
    let shown = view.to_string();
    assert!(!shown.contains(|c: char| c.is_control() && !matches!(c, '\n' | '\t')), "{shown:?}");
    black_box(view.report().is_ok());
}

/// A peer that says these bytes, a few at a time, and ignores what it is told.
pub struct Script<'a> {
    pub bytes: &'a [u8],
    pub step: usize,
}

impl AsyncRead for Script<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let len = buffer.len().min(self.step);
        Poll::Ready(io::Read::read(&mut self.bytes, &mut buffer[..len]))
    }
}

impl AsyncWrite for Script<'_> {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
