//! Shared sessions, the marker and ready sessions, on stock servers alone and as proxies.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use blindnotary_client::{
    Choices, Client, Progress, Roots, Template, TemplateOptions, Tokio, Values, request_names,
};
use serde_json::json;
use tokio::sync::mpsc;

use super::{
    ECDSA, identity, page, serve,
    stock::{APACHE, CADDY, HAPROXY, JAVA, NGINX, NODE, Recipe, Server, other_page},
};
use crate::rig::Stage;

/// Node stays open if the application says so, whatever the request said.
const NODE_LEFT_OPEN: Recipe = Recipe::new(
    "node server.cjs",
    "server.cjs",
    "const { readFileSync } = require('node:fs');
     const options = { cert: readFileSync('chain.pem'), key: readFileSync('key.pem'), {settings} };
     require('node:https').createServer(options, (request, response) => {
         const { url: path, method } = request;
         request.pipe(require('node:http').request({ host: '127.0.0.1', port: options.origin, path, method,
             headers: { 'content-length': request.headers['content-length'] ?? 0 } }, answer => {
                 const connection = options.closes ? {} : { connection: 'keep-alive' };
                 response.writeHead(200, { 'content-type': 'application/json', ...connection });
                 answer.pipe(response);
             }));
     }).listen({port}, '127.0.0.1');",
);

/// A plain HTTP server behind a proxy. It pauses in the middle of each answer to a POST, and counts those.
struct Origin {
    port: u16,
    posts: Arc<AtomicUsize>,
}

impl Origin {
    fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let origin = Self { port: listener.local_addr().unwrap().port(), posts: Arc::default() };
        let posts = origin.posts.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let posts = posts.clone();
                thread::spawn(move || Self::answer(stream, &posts));
            }
        });
        origin
    }

    fn answer(mut stream: TcpStream, posts: &AtomicUsize) -> io::Result<()> {
        let mut reader = BufReader::new(stream.try_clone()?);
        let lines = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let head = Vec::from_iter(lines.map(|line| line.to_ascii_lowercase()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        reader.read_exact(&mut vec![0; length.unwrap_or(0)])?;
        let is = |method| head.first().is_some_and(|line| line.starts_with(method));
        let is_other = head.first().is_some_and(|line| line.contains("/other.json"));
        let page = if is_other { other_page(&page()) } else { page() };
        let fields = "Content-Type: application/json\r\nConnection: close";
        write!(stream, "HTTP/1.1 200 OK\r\n{fields}\r\nContent-Length: {}\r\n\r\n", page.len())?;
        let (first, second) = if is("head") { ("", "") } else { page.split_at(page.len() / 2) };
        stream.write_all(first.as_bytes())?;
        if is("post") {
            posts.fetch_add(1, SeqCst);
            thread::sleep(Duration::from_secs(1));
        }
        stream.write_all(second.as_bytes())
    }
}

/// Two requests, of which the second needs the account's number from the first.
fn template(server: &Server) -> Template {
    let request = |target: &str, name: &str, key: &str| {
        json!({
            "url": server.url(target),
            "headers": {"Cookie": "session={{session}}"},
            "allow_no_alpn": true,
            "no_uploads": true,
            "refuses_others": target.contains("{{number}}"),
            "content_type": "application/json",
            "json": {"number": "{number}", key: format!("{{{name}}}"), "history": "{skip}"},
        })
    };
    let requests = [
        request("/page.json", "first", "balance"),
        request("/other.json?of={{number}}", "second", "savings"),
    ];
    let amount = json!({"type": "amount", "like": "1234.56", "show": true});
    let fields =
        json!({"number": {"type": "id", "pattern": "HS-[a-w]{7}"}, "first": amount, "second": amount});
    Template::parse(
        &json!({"version": 4, "fields": fields, "link": "number", "requests": requests}).to_string(),
    )
    .unwrap()
}

/// Proves the template cold and from ready sessions, in one of these numbers of `sessions` and with none lost.
fn assert_template(stage: &Stage, server: &Server, sessions: &[usize]) {
    let template = template(server);
    let roots = Roots::from_pem(&std::fs::read(stage.cluster.path("ca.pem")).unwrap()).unwrap();
    for is_ready in [false, true] {
        let platform = Tokio::default().resolve("*", server.addr().port(), vec![server.addr().ip()]);
        let (tell, mut steps) = mpsc::unbounded_channel();
        let client = Client::on(platform, &stage.config).unwrap().roots(roots.clone());
        let client = client.on_progress(move |step: &Progress| tell.send(step.step()).unwrap());
        let allow = [vec![template.requests()[0].host().into()], request_names(&template)].concat();
        let choices = Choices { allow, will_review: true, ..Choices::default() };
        let options = TemplateOptions { bind: "loan 7".into(), choices, ..Default::default() };
        let login = async {
            if is_ready {
                options.signal.submitted();
                while steps.recv().await != Some("ready") {}
                tokio::time::sleep(Duration::from_secs(3)).await;
            }
            let mut values = Values::default();
            values.set("session", "a-long-planted-secret");
            Ok(values.into())
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let proved = runtime.block_on(client.prove_template(&template, login, &options)).unwrap();
        assert_eq!(proved.verified.field("second").unwrap(), ["1200.50"]);
        let used = proved.capture.captures.len();
        assert!(sessions.contains(&used), "{used} sessions; ready: {is_ready}");
        assert!(proved.stats.setbacks.is_empty(), "{:?}", proved.stats.setbacks);
    }
}

/// Proves a POST whose answer pauses, and returns the requests in its record.
fn assert_post(stage: &Stage, server: &Server, origin: &Origin) -> usize {
    let before = origin.posts.load(SeqCst);
    let flags = ["-d", "a=1", "-b", "session=a-long-planted-secret"];
    stage.prove_url(&server.url("/page.json"), &flags, "").ok();
    assert!(stage.verified_body() == (200, page().into()));
    assert_eq!(origin.posts.load(SeqCst), before + 1);
    let connection = stage.verify(&[]).ok()["request"]["headers"].to_string();
    1 + usize::from(connection.contains("keep-alive"))
}

/// `proxy` makes the settings with which the server passes requests on to a port.
fn assert_all_designs(recipe: &Recipe, as_proxy: &Recipe, proxy: impl Fn(u16) -> String) {
    let (stage, origin) = (Stage::new(1, &[]), Origin::start());
    assert_template(&stage, &serve(&stage, recipe, &identity(ECDSA), ""), &[1]);
    let server = serve(&stage, as_proxy, &identity(ECDSA), &proxy(origin.port));
    assert_template(&stage, &server, &[1]);
    assert_eq!(assert_post(&stage, &server, &origin), 1, "a server that closes needs no marker");
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn nginx() {
    assert_all_designs(&NGINX, &NGINX, |port| {
        format!("location / {{ proxy_pass http://127.0.0.1:{port}; }}")
    });
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn apache() {
    let load = |name| format!("LoadModule {name}_module /usr/lib/apache2/modules/mod_{name}.so");
    assert_all_designs(&APACHE, &APACHE, |port| {
        format!("{}\n{}\nProxyPass / http://127.0.0.1:{port}/", load("proxy"), load("proxy_http"))
    });
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn haproxy() {
    let proxy = Recipe::new(
        "haproxy -db -f haproxy.cfg",
        "haproxy.cfg",
        "global
             maxconn 100
         listen bank
             mode http
             timeout client 60s
             timeout server 60s
             timeout connect 5s
             bind 127.0.0.1:{port} ssl crt identity.pem alpn h2,http/1.1
             server origin 127.0.0.1:{settings}\n",
    );
    assert_all_designs(&HAPROXY, &proxy, |port| port.to_string());
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn caddy() {
    // It closes the block of TLS settings, and opens the proxy's.
    assert_all_designs(&CADDY, &CADDY, |port| format!("}}\nreverse_proxy 127.0.0.1:{port} {{"));
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn node() {
    assert_all_designs(&NODE, &NODE_LEFT_OPEN, |port| format!("origin: {port}, closes: true"));
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn java() {
    let mut threaded = JAVA;
    threaded.command = "java -Dthreads=true {settings} Server.java {port}";
    assert_all_designs(&threaded, &threaded, |port| format!("-Dorigin={port}"));
}

/// By default it serves one connection at a time, so a waiting connection can hold up others, and sharing with them.
#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn java_on_one_thread() {
    let (stage, origin) = (Stage::new(1, &[]), Origin::start());
    assert_template(&stage, &serve(&stage, &JAVA, &identity(ECDSA), ""), &[1, 2]);
    let server = serve(&stage, &JAVA, &identity(ECDSA), &format!("-Dorigin={}", origin.port));
    assert_template(&stage, &server, &[1, 2]);
    assert_eq!(assert_post(&stage, &server, &origin), 1, "a server that closes needs no marker");
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_server_that_ignores_connection_close() {
    let (stage, origin) = (Stage::new(1, &[]), Origin::start());
    for version in ["", "minVersion: 'TLSv1.3'"] {
        let settings = format!("origin: {}, {version}", origin.port);
        let server = serve(&stage, &NODE_LEFT_OPEN, &identity(ECDSA), &settings);
        assert_template(&stage, &server, &[1]);
        assert_eq!(assert_post(&stage, &server, &origin), 2);
    }
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn servers_that_will_not_pipeline() {
    let stage = Stage::new(1, &[]);
    for (recipe, settings) in [(&NGINX, "keepalive_timeout 0;"), (&APACHE, "KeepAlive Off")] {
        assert_template(&stage, &serve(&stage, recipe, &identity(ECDSA), settings), &[2]);
    }
}
