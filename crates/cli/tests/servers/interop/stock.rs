//! Starts other people's servers, in settings as near their defaults as a private folder and port allow.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use harbor::Identity;
use tempfile::TempDir;

#[path = "../../../src/deploy/local/ports.rs"]
mod ports;

/// A program and its configuration. `{port}`, `{dir}`, `{page}` and `{settings}` are filled in wherever they stand.
pub struct Recipe {
    pub command: &'static str,
    /// A file's name and text.
    file: (&'static str, &'static str),
}

pub const NGINX: Recipe = Recipe {
    command: "nginx -p {dir} -c nginx.conf -e stderr",
    file: (
        "nginx.conf",
        "daemon off; master_process off; pid nginx.pid; events {}
         http {
             access_log off; types { application/json json; }
             client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
             uwsgi_temp_path tmp; scgi_temp_path tmp;
             server {
                 listen 127.0.0.1:{port} ssl http2; root {dir};
                 ssl_certificate chain.pem; ssl_certificate_key key.pem; {settings}
             }
         }",
    ),
};

pub const APACHE: Recipe = Recipe {
    command: "apache2 -X -d {dir} -f apache.conf",
    file: (
        "apache.conf",
        "LoadModule mpm_event_module /usr/lib/apache2/modules/mod_mpm_event.so
         LoadModule authz_core_module /usr/lib/apache2/modules/mod_authz_core.so
         LoadModule ssl_module /usr/lib/apache2/modules/mod_ssl.so
         Listen 127.0.0.1:{port}
         ServerName harbor.test
         DefaultRuntimeDir {dir}
         PidFile apache.pid
         ErrorLog server.log
         DocumentRoot {dir}
         <Files *.json>
             ForceType application/json
         </Files>
         SSLEngine on
         SSLCertificateFile chain.pem
         SSLCertificateKeyFile key.pem
         {settings}",
    ),
};

pub const HAPROXY: Recipe = Recipe {
    command: "haproxy -db -f haproxy.cfg",
    file: (
        "haproxy.cfg",
        "global
             tune.bufsize 65536
             maxconn 100
         frontend bank
             mode http
             timeout client 60s
             bind 127.0.0.1:{port} ssl crt identity.pem alpn h2,http/1.1 {settings}
             http-request return status 200 content-type application/json file other.json if { path /other.json }
             http-request return status 200 content-type application/json file page.json\n",
    ),
};

pub const CADDY: Recipe = Recipe {
    command: "caddy run --config Caddyfile",
    file: (
        "Caddyfile",
        "{
             admin off
             auto_https off
         }
         harbor.test:{port} {
             bind 127.0.0.1
             tls chain.pem key.pem {
                 {settings}
             }
             file_server
         }",
    ),
};

pub const GNUTLS: Recipe = Recipe {
    command: "gnutls-serv --port {port} --x509certfile chain.pem --x509keyfile key.pem --httpdata response {settings}",
    file: ("response", "{page}"),
};

/// With `-HTTP` it sends a file as the whole response, head included.
pub const OPENSSL: Recipe = Recipe {
    command: "openssl s_server -accept 127.0.0.1:{port} -cert chain.pem -cert_chain above.pem -key key.pem {settings}",
    file: ("response", "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{page}"),
};

pub const JAVA: Recipe = Recipe {
    command: "java {settings} Server.java {port}",
    file: ("Server.java", include_str!("Server.java")),
};

pub const NODE: Recipe = Recipe {
    command: "node server.cjs",
    file: (
        "server.cjs",
        "const { createReadStream, readFileSync } = require('node:fs');
         const options = { cert: readFileSync('chain.pem'), key: readFileSync('key.pem'), {settings} };
         require('node:https')
             .createServer(options, ({ url }, response) =>
                 createReadStream(url.startsWith('/other.json') ? 'other.json' : 'page.json').pipe(response.setHeader('Content-Type', 'application/json')))
             .listen({port}, '127.0.0.1');",
    ),
};

/// A page that can't be taken for `page`, so that the two may share a session. It is served as `/other.json`.
pub fn other_page(page: &str) -> String {
    page.replace("balance", "savings")
}

/// A running server, which is killed when this is dropped.
pub struct Server {
    child: Child,
    port: u16,
    dir: TempDir,
    _ports: ports::Ports,
}

impl Server {
    pub fn addr(&self) -> std::net::SocketAddr {
        ([127, 0, 0, 1], self.port).into()
    }

    pub fn url(&self, path: &str) -> String {
        format!("https://{}:{}{path}", harbor::HOST, self.port)
    }
}

impl Recipe {
    pub const fn new(command: &'static str, file: &'static str, text: &'static str) -> Self {
        Self { command, file: (file, text) }
    }

    /// Serves `page` as `/page.json`. A program that is not installed fails the test.
    pub fn start(&self, identity: &Identity, settings: &str, page: &str) -> Server {
        let mut server = self.spawn(identity, settings, page);
        let started = Instant::now();
        while server.child.try_wait().unwrap().is_none() && started.elapsed() < Duration::from_secs(120) {
            if TcpStream::connect(server.addr()).is_ok() {
                return server;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        let log = fs::read_to_string(server.dir.path().join("server.log")).unwrap();
        panic!("`{}` did not start:\n{log}", self.command);
    }

    fn spawn(&self, identity: &Identity, settings: &str, page: &str) -> Server {
        // None of these programs reports a port that it chose, and one that the kernel picks may go to another process.
        let mut ports = ports::Ports::new([]);
        let port = ports.take().unwrap().port();
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path();
        let fill = |text: &str| {
            (text.replace("{settings}", settings).replace("{port}", &port.to_string()))
                .replace("{dir}", dir.to_str().unwrap())
                .replace("{page}", page)
        };
        write_identity(identity, dir);
        fs::write(dir.join("page.json"), page).unwrap();
        fs::write(dir.join("other.json"), other_page(page)).unwrap();
        fs::write(dir.join(self.file.0), fill(self.file.1)).unwrap();
        let log = File::create(dir.join("server.log")).unwrap();
        let command = fill(self.command);
        let mut words = command.split_whitespace();
        let child = (Command::new(words.next().unwrap()).args(words).current_dir(dir))
            .envs(["XDG_CONFIG_HOME", "XDG_DATA_HOME"].map(|name| (name, dir)))
            // `openssl s_server` leaves at the end of its input.
            .stdin(std::process::Stdio::piped())
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn()
            .unwrap_or_else(|error| panic!("can't run `{command}`; .ci/interop installs it: {error}"));
        Server { child, port, dir: folder, _ports: ports }
    }
}

/// Writes the key and the chain in each of the forms that some server wants.
fn write_identity(Identity { ca_pem, chain_pem, key_pem }: &Identity, dir: &Path) {
    let above = &chain_pem[1 + chain_pem[1..].find("-----BEGIN").unwrap()..];
    let both = format!("{chain_pem}{key_pem}");
    for (name, text) in [
        ("ca.pem", &**ca_pem),
        ("chain.pem", chain_pem),
        ("above.pem", above),
        ("key.pem", key_pem),
        ("identity.pem", &both),
    ] {
        fs::write(dir.join(name), text).unwrap();
    }
    openssl(dir, "pkcs12 -export -in chain.pem -inkey key.pem -out identity.p12 -passout pass:harbor");
}

pub fn openssl(dir: &Path, args: &str) {
    let output = Command::new("openssl").args(args.split_whitespace()).current_dir(dir).output().unwrap();
    assert!(output.status.success(), "openssl {args}: {}", String::from_utf8_lossy(&output.stderr));
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
