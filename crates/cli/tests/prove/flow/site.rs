//! A bank whose every answer a test chooses.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use blindnotary_flow::SeenRequest;
use rustls::{
    ServerConfig, ServerConnection, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

use crate::rig::Stage;

/// A request that the bank has got.
#[derive(Clone)]
pub struct Visit {
    /// The method and the target, as in `GET /me`.
    pub line: String,
    pub headers: Vec<(String, String)>,
    pub body: String,
    /// Whether it came from the prover, and not from the host or the bank's own page.
    pub is_provers: bool,
}

impl Visit {
    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers
            .iter()
            .find(|(other, _)| other.eq_ignore_ascii_case(name))
            .map(|(_, value)| value.as_str())
    }
}

/// A status and a body, or none to hang up.
pub type Answer = Option<(u16, String)>;
type Answering = Box<dyn FnMut(&Visit) -> Answer + Send>;

pub fn content_type(body: &str) -> &'static str {
    if body.starts_with('<') { "text/html" } else { "application/json" }
}

#[derive(Clone)]
pub struct Site {
    pub port: u16,
    answering: Arc<Mutex<Answering>>,
    /// Further lines of each response's head.
    pub headers: Arc<Mutex<&'static str>>,
    /// Whether the next `HEAD /` gets no answer.
    pub stalls_once: Arc<AtomicBool>,
    /// Whether the test chooses the answers to `HEAD /` too.
    pub answers_heads: Arc<AtomicBool>,
    /// Whether it answers only one request on each connection.
    pub closes_each: Arc<AtomicBool>,
    /// Whether it closes a new connection while another is open.
    pub allows_one_connection: Arc<AtomicBool>,
    visits: Arc<Mutex<Vec<Visit>>>,
    /// How many connections came after the prover had made a request.
    pub later_connections: Arc<AtomicUsize>,
}

impl Site {
    pub fn start(stage: &Stage) -> Self {
        Self::start_at(stage, 0)
    }

    pub fn start_at(stage: &Stage, port: u16) -> Self {
        let identity = stage.bank.identity();
        let chain =
            CertificateDer::pem_slice_iter(identity.chain_pem.as_bytes()).map(Result::unwrap).collect();
        let key = PrivateKeyDer::from_pem_slice(identity.key_pem.as_bytes()).unwrap();
        #[expect(
            deprecated,
            reason = "ring lacks post-quantum key exchange, which TLS 1.2 cannot use anyway"
        )]
        let config = ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = config.with_protocol_versions(&[&rustls::version::TLS12]).unwrap();
        let mut config = config.with_no_client_auth().with_single_cert(chain, key).unwrap();
        config.alpn_protocols.push(b"http/1.1".into());
        let config = Arc::new(config);
        let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
        let port = listener.local_addr().unwrap().port();
        let site = Self {
            port,
            answering: Arc::new(Mutex::new(Box::new(|_| None))),
            headers: Arc::default(),
            stalls_once: Arc::default(),
            answers_heads: Arc::default(),
            closes_each: Arc::default(),
            allows_one_connection: Arc::default(),
            visits: Arc::default(),
            later_connections: Arc::default(),
        };
        let serving = site.clone();
        thread::spawn(move || {
            let mut latest = None::<thread::JoinHandle<_>>;
            for socket in listener.incoming() {
                if serving.allows_one_connection.load(Relaxed)
                    && latest.as_ref().is_some_and(|it| !it.is_finished())
                {
                    continue;
                }
                if !serving.provers_requests().is_empty() {
                    serving.later_connections.fetch_add(1, Relaxed);
                }
                let stream =
                    StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), socket.unwrap());
                let site = serving.clone();
                latest = Some(thread::spawn(move || site.converse(stream)));
            }
        });
        site
    }

    pub fn url(&self, target: &str) -> String {
        format!("https://{}:{}{target}", harbor::HOST, self.port)
    }

    /// Answers like this from now on, and forgets the visits so far.
    pub fn serve(&self, answering: impl FnMut(&Visit) -> Answer + Send + 'static) {
        *self.answering.lock().unwrap() = Box::new(answering);
        self.visits.lock().unwrap().clear();
    }

    /// The line of each request that the prover has made.
    pub fn provers_requests(&self) -> Vec<String> {
        self.visits.lock().unwrap().iter().filter(|it| it.is_provers).map(|it| it.line.clone()).collect()
    }

    /// The answer to a request from the borrower's own device.
    pub fn answer_directly(&self, request: &SeenRequest) -> Answer {
        let line = format!("{} {}", request.method, request.url.strip_prefix(&self.url("")).unwrap());
        self.answer(Visit {
            line,
            headers: request.headers.clone(),
            body: request.body.clone().unwrap_or_default(),
            is_provers: false,
        })
    }

    fn answer(&self, visit: Visit) -> Answer {
        if visit.line == "HEAD /" && !self.answers_heads.load(Relaxed) {
            return Some((200, String::new()));
        }
        self.visits.lock().unwrap().push(visit.clone());
        self.answering.lock().unwrap()(&visit)
    }

    fn converse(&self, mut stream: StreamOwned<ServerConnection, TcpStream>) -> io::Result<()> {
        loop {
            let visit = read_request(&mut stream)?;
            if visit.line == "HEAD /" && self.stalls_once.swap(false, Relaxed) {
                return io::copy(&mut stream.sock, &mut io::sink()).map(drop);
            }
            let is_last = visit.header("connection") == Some("close") || self.closes_each.load(Relaxed);
            let Some((status, body)) = self.answer(visit) else { return Ok(()) };
            let (kind, length) = (content_type(&body), body.len());
            let wait = if status == 429 { "Retry-After: 60\r\n" } else { "" };
            let headers = *self.headers.lock().unwrap();
            let head = format!(
                "HTTP/1.1 {status} OK\r\n{wait}{headers}Content-Type: {kind}\r\nContent-Length: {length}\r\n\r\n"
            );
            stream.write_all((head + &body).as_bytes())?;
            if is_last {
                stream.conn.send_close_notify();
                stream.flush()?;
                // Closing with a request unread would reset the connection.
                return io::copy(&mut stream.sock, &mut io::sink()).map(drop);
            }
        }
    }
}

fn read_request(stream: &mut impl Read) -> io::Result<Visit> {
    let (mut head, mut byte) = (Vec::new(), [0]);
    while !head.ends_with(b"\r\n\r\n") {
        stream.read_exact(&mut byte)?;
        head.extend(byte);
    }
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut request = httparse::Request::new(&mut headers);
    request.parse(&head).unwrap();
    let headers =
        request.headers.iter().map(|it| (it.name.to_owned(), String::from_utf8_lossy(it.value).into()));
    let line = format!("{} {}", request.method.unwrap(), request.path.unwrap());
    let mut visit = Visit { line, headers: headers.collect(), body: String::new(), is_provers: true };
    let length = visit.header("content-length").map_or(0, |it| it.parse().unwrap());
    stream.take(length).read_to_string(&mut visit.body)?;
    Ok(visit)
}
