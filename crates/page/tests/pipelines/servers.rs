//! Random pipelines to stock servers on this machine: Node alone, and four proxies that also serve files.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use blindnotary_http::marker;
use blindnotary_page::body::Page;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use proptest::test_runner::{RngSeed, TestRunner};

use super::*;

const FILE: &str = "{\r\nHTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";

/// Each proxy's command and configuration, in which FOLDER, PORT and ORIGIN are replaced.
const PROXIES: [(&str, &str); 4] = [
    (
        "nginx -e stderr -p FOLDER -c FOLDER/config",
        "daemon off; master_process off; pid pid; events {} http { access_log off; client_body_temp_path body;
         proxy_temp_path proxy; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
         server { listen 127.0.0.1:PORT; location /file { root FOLDER; }
         location / { proxy_http_version 1.1; proxy_pass http://ORIGIN; } } }",
    ),
    (
        "apache2 -X -f FOLDER/config",
        "ServerRoot /usr/lib/apache2\nLoadModule mpm_event_module modules/mod_mpm_event.so
         LoadModule authz_core_module modules/mod_authz_core.so\nLoadModule proxy_module modules/mod_proxy.so
         LoadModule proxy_http_module modules/mod_proxy_http.so\nServerName bank.test\nListen 127.0.0.1:PORT
         PidFile FOLDER/pid\nErrorLog FOLDER/log\nUser nobody\nGroup nogroup\nDocumentRoot FOLDER
         AllowEncodedSlashes NoDecode\nProxyPass /file !\nProxyPass / http://ORIGIN/ nocanon\n",
    ),
    (
        "haproxy -db -f FOLDER/config",
        "listen bank\n mode http\n timeout client 9s\n timeout server 9s\n timeout connect 9s\n bind 127.0.0.1:PORT
         http-request return status 200 content-type text/plain file FOLDER/file if { path /file }
         server origin ORIGIN\n",
    ),
    (
        "caddy run --adapter caddyfile --config FOLDER/config",
        "{\n admin off\n}\n:PORT {\n bind 127.0.0.1\n handle /file {\n root * FOLDER\n file_server\n }
         handle {\n reverse_proxy ORIGIN\n }\n}\n",
    ),
];

struct Server {
    process: Child,
    port: u16,
    _folder: tempfile::TempDir,
}

impl Server {
    fn start(command: &str, config: &str, origin: u16) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let path: &Path = folder.path();
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let fill = |text: &str| {
            let text =
                text.replace("PORT", &port.to_string()).replace("ORIGIN", &format!("127.0.0.1:{origin}"));
            text.replace("FOLDER", path.to_str().unwrap())
        };
        fs::write(path.join("config"), fill(config)).unwrap();
        fs::write(path.join("file"), FILE).unwrap();
        let words = Vec::from_iter(command.split(' ').map(fill));
        let mut process = Command::new(&words[0]);
        process.args(&words[1..]).env("HOME", path).stdin(Stdio::null());
        let server = Self { process: process.spawn().unwrap(), port, _folder: folder };
        let listens = |_| {
            std::thread::sleep(Duration::from_millis(50));
            TcpStream::connect(("127.0.0.1", port)).is_ok()
        };
        assert!((0..600).any(listens), "{command} didn't start");
        server
    }

    fn answer(&self, record: &str) -> Vec<u8> {
        let mut socket = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        socket.write_all(record.as_bytes()).unwrap();
        let mut stream = Vec::new();
        socket.read_to_end(&mut stream).unwrap();
        stream
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

prop_compose! {
    /// A request up to its Connection, its body, and the status and the body that must answer it.
    fn request(has_files: bool)(
        kind in prop::sample::select(&["length", "chunks", "trailers", "hints", "204", "304", "404", "file"][..7 + usize::from(has_files)]),
        memos in prop::collection::vec(prop::sample::select(&MEMOS[..]), 1..6),
        has_body: bool,
    ) -> (String, &'static str, (u16, Vec<u8>)) {
        let text = memos.concat();
        let (target, page) = match kind {
            "file" => ("/file".to_owned(), FILE),
            _ => (format!("/{kind}/{}", utf8_percent_encode(&text, NON_ALPHANUMERIC)), &text[..]),
        };
        let (method, body) = if has_body && kind != "file" { ("POST", "q=GET") } else { ("GET", "") };
        let length = if body.is_empty() { String::new() } else { format!("Content-Length: {}\r\n", body.len()) };
        let status = kind.parse().unwrap_or(200);
        let page = if [204, 304].contains(&status) { "" } else { page };
        (format!("{method} {target} HTTP/1.1\r\nHost: bank.test\r\n{length}"), body, (status, page.into()))
    }
}

/// Every pipeline is read as the server meant it and as hyper reads it, unless the server says that it hangs up.
/// nginx 1.22 says so by mistake: it passes on the `Connection: close` of an origin that sent a 103.
fn check(name: &str, server: &Server, has_files: bool) {
    let config = ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        max_shrink_iters: 50,
        failure_persistence: None,
        ..Default::default()
    };
    let records = (prop::collection::vec(request(has_files), 1..=8), any::<bool>());
    let [read, hung_up] = [(); 2].map(|()| std::cell::Cell::new(0));
    let outcome = TestRunner::new(config).run(&records, |(requests, has_marker)| {
        let mut record = String::new();
        for (index, (head, body, _)) in requests.iter().enumerate() {
            let connection = if has_marker || index + 1 < requests.len() { "keep-alive" } else { "close" };
            record += &format!("{head}Connection: {connection}\r\n\r\n{body}");
        }
        record.extend(has_marker.then(|| marker("bank.test")));
        let pipeline = Pipeline::of(record.as_bytes()).unwrap();
        let stream = server.answer(&record);
        let theirs = hypers(&pipeline, &stream);
        match ours(&pipeline, &stream) {
            Err(error) if error.contains("closed the connection") || error.contains("its last") => {
                prop_assert!(theirs.len() < requests.len() + usize::from(has_marker));
                hung_up.update(|count| count + 1);
            }
            ours => {
                let ours =
                    ours.map_err(|error| TestCaseError::fail(format!("{error}: {}", stream.escape_ascii())))?;
                prop_assert!(ours.starts_with(&theirs), "{}", stream.escape_ascii());
                prop_assert!(theirs.len() >= requests.len(), "{}", stream.escape_ascii());
                let layouts = pipeline.walk(&mut Tape::open(&stream), true).unwrap().pages;
                for (index, ((status, body), (head, _, meant))) in ours.iter().zip(&requests).enumerate() {
                    // Caddy 2.6 sometimes drops the origin of a kept-alive POST, and ends the chunks as if they were whole.
                    // No framing can show that, so the check of a page's own end must refuse such a body.
                    let is_cut = name == "caddy" && head.starts_with("POST") && meant.1.starts_with(body);
                    let is_cut =
                        is_cut && Page::of(&layouts[index]).check_end(&mut Tape::open(body), false).is_err();
                    prop_assert!(
                        *status == meant.0 && (*body == meant.1 || is_cut),
                        "{}",
                        stream.escape_ascii()
                    );
                }
                read.update(|count| count + 1);
            }
        }
        Ok(())
    });
    println!("{name}: {} pipelines were read, and the server hung up on {}", read.get(), hung_up.get());
    outcome.unwrap_or_else(|error| panic!("{name}: {error}"));
    assert!(read.get() > hung_up.get());
}

#[test]
#[ignore = "needs Node, nginx, Apache, HAProxy and Caddy; .ci/interop runs it"]
fn stock_servers_pipelines_read_as_they_were_meant() {
    let origin = Server::start("node tests/pipelines/origin.mjs PORT", "", 0);
    check("node", &origin, false);
    for (command, config) in PROXIES {
        check(command.split(' ').next().unwrap(), &Server::start(command, config, origin.port), true);
    }
}
