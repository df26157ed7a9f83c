//! Harbor Savings, a bank to test against: stock rustls speaking TLS 1.2 under an authority made at start.
//!
//! ```
//! let bank = harbor::Bank::start(harbor::Options::default())?;
//! let login = bank.login();
//! println!("curl --resolve {} -b '{}' {}", bank.resolve(), login.cookie, bank.url("/api/accounts"));
//! # Ok::<(), std::io::Error>(())
//! ```
//!
//! # The plain pages, at `harbor.test`
//!
//! | Path | Answer |
//! |---|---|
//! | `/`, `/login` | The login form. Posting it sets the session cookie |
//! | `/account` | HTML with the ids `name`, `branch`, `balance` and `savings`; without a login, a redirect to the form |
//! | `/api/accounts` | JSON with `/name`, `/branch` and `/accounts/N/balance`; without a login, 401. Any method |
//! | `/api/me` | JSON with only `/name` |
//! | `/api/transactions?from=DAY&to=DAY&page=N`, or `&after=CURSOR` | `/account`, `/currency`, `/count`, the cursor `/next`, and up to 100 `/results`, each with `ref`, `posted`, `status`, `memo`, `amount` and `balance`. Ann has 20 a day, and others 3. `account=NUMBER` chooses among a customer's accounts |
//! | `/api/transactions.csv?from=DAY&to=DAY` | The same as one file |
//! | `/api/statement.pdf?months_ago=N` | The statement of each of the last 14 months |
//! | `/api/statements`, and `/api/statements/ID` | `/name` and `/statements` with the `id` of each of those, and its file |
//! | `/summary` | HTML without ids: `h1`, and a row `tr.checking.usd` with `$1,234.56` in its second cell, among shuffled rows |
//! | `/logout` | Ends the login |
//! | `/redirect?to=URL` | 302 |
//! | `/terms.pdf` | A few bytes that aren't text |
//! | `/blocked` | 403, as from a CDN |
//!
//! # The single-page site
//!
//! `www.harbor.test` serves the page, which sets 6 KB of [tracking cookies](tracking_cookies) and calls
//! `api.harbor.test` on the same port. All but the first of these need `Authorization: Bearer TOKEN`, or give 401.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /v2/sessions` with `{"user":"ann"}` | `/token` and `/customer` |
//! | `GET /v2/sessions` | The same again: a page that echoes a credential |
//! | `DELETE /v2/sessions` | Ends the login |
//! | `GET /v2/me` | `/id`, `/name`, `/email`, and `/visit`, which is new each time |
//! | `GET /v2/statement?page=N`, or `?after=CURSOR` | `/customer`, `/name`, `/currency`, the cursor `/next`, and 20 of 100 `/rows`, each with `id`, `on`, `code`, `amount` and `memo`. Every tenth is a `SALARY` of 2,500 |
//! | `GET /v2/customers/ID/accounts` | `/customer`, and `/accounts` in a new order each time, each with `number`, `type`, `currency`, `balance` (`"$1,234.56"`), `cents` and `limit`. 403 for another's ID |
//! | `POST /graphql` | `/data/customer` with `id`, `name`, `email` and `accounts`. Aliases work. The page sends [`GRAPHQL_QUERY`] with `variables.customer` |
//!
//! # Customers
//!
//! Both logins take any password. Each customer also has €40,000.00 in a checking account.
//!
//! | User | Name | Checking, USD | Savings, USD |
//! |---|---|---|---|
//! | `ann` | Ann Archer | 12,345.67 | 800.00 |
//! | `bob` | Bob Barnes | 312.40 | 90,000.00 |
//! | `carla` | Carla Núñez | 1,250,000.00 | 5,000.00 |
//! | `dev` | Dev Desai | -7,250.00 | 0.00 |
//! | `eve` | Eve Evans | Two accounts: 9,000.00 and 15.00 | 100.00 |
//! | `mallory` | One with markup in it | 6,000.00 | 100.00 |
//! | any other | A new customer's | 10,000 to 90,000 | 1,000 to 10,000 |
//!
//! [`Options`] choose how the handshake behaves. The query string of each request chooses how its response
//! does: see [`Style`].

mod account;
mod api;
mod certificates;
mod connection;
mod graphql;
mod hybrid;
mod ledger;
mod legacy;
mod message;
mod options;
mod pages;
mod reseal;
mod response;
mod sessions;
mod site;
mod statement;
mod tls;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;

pub use account::Login;
pub use api::{GRAPHQL_QUERY, tracking_cookies};
pub use certificates::Identity;
pub use ledger::statement_id;
pub use options::{Chain, ClientCertificate, ExtendedMaster, Key, Only, Options, Pipelined, Signature};
pub use response::{Charset, End, Framing, Style};

/// The bank's name, unless [`Options::host`] gives another. It is in no DNS.
pub const HOST: &str = "harbor.test";

/// A running bank. It has threads of its own, so the caller needs no runtime, and it stops when dropped.
pub struct Bank {
    addr: SocketAddr,
    shared: Arc<Shared>,
    runtime: Option<Runtime>,
}

/// One request and the answer to it.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// The random in the ClientHello of the connection that carried it.
    pub client_random: [u8; 32],
    /// The request, byte for byte.
    pub request: Vec<u8>,
    /// The final status.
    pub status: u16,
    /// The body, before compression and chunking.
    pub body: Vec<u8>,
    /// The length of the whole response, head and framing included.
    pub response_len: usize,
    /// The value of the cookie that the response set, which a proof should hide.
    pub set_cookie: Option<String>,
}

struct Shared {
    options: Options,
    identity: Identity,
    config: Arc<rustls::ServerConfig>,
    history: Mutex<History>,
    sessions: sessions::Sessions,
}

#[derive(Default)]
struct History {
    client_randoms: Vec<[u8; 32]>,
    exchanges: Vec<Exchange>,
    heads: Vec<Exchange>,
    request_bytes: usize,
}

impl Shared {
    fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn remember(&self, change: impl FnOnce(&mut History)) {
        if !self.options.forget {
            change(&mut self.history());
        }
    }
}

impl Bank {
    /// Makes or loads the certificates, and returns once the bank is listening.
    pub fn start(options: Options) -> io::Result<Self> {
        let identity = match &options.dir {
            Some(dir) => Identity::load_or_make(dir, &options)?,
            None => Identity::make(&options)?,
        };
        let config = Arc::new(tls::config(&options, &identity)?);
        let threads = std::thread::available_parallelism()?.get().min(8);
        let runtime = (tokio::runtime::Builder::new_multi_thread().worker_threads(threads))
            .thread_name("harbor")
            .enable_all()
            .build()?;
        let listen = options.listen;
        let sessions = sessions::Sessions::new(options.tie_to_address);
        let shared = Arc::new(Shared { options, identity, config, history: Mutex::default(), sessions });
        let mut bank = Self { addr: listen, shared, runtime: None };
        let runtime = bank.runtime.insert(runtime);
        let listener = {
            let _context = runtime.enter();
            let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(listen)?;
            socket.listen(4096)?
        };
        bank.addr = listener.local_addr()?;
        runtime.spawn(accept(listener, bank.shared.clone()));
        Ok(bank)
    }

    /// Where it listens.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// Its name.
    pub fn host(&self) -> &str {
        &self.shared.options.host
    }

    /// Its certificates and key.
    pub fn identity(&self) -> &Identity {
        &self.shared.identity
    }

    /// Its authority's certificate, for `--cacert`.
    pub fn ca_pem(&self) -> &str {
        &self.shared.identity.ca_pem
    }

    /// The URL of `path`, which may have a query string.
    pub fn url(&self, path: &str) -> String {
        format!("https://{}:{}{path}", self.host(), self.addr.port())
    }

    /// The URL of the single-page site.
    pub fn app_url(&self) -> String {
        format!("https://www.{}:{}/", self.host(), self.addr.port())
    }

    /// The URL of `path` on the API's host.
    pub fn api_url(&self, path: &str) -> String {
        format!("https://api.{}:{}{path}", self.host(), self.addr.port())
    }

    /// The `--resolve` argument that leads to the API from this machine.
    pub fn api_resolve(&self) -> String {
        format!("api.{}", self.resolve())
    }

    /// The `--resolve` argument that leads to it from this machine.
    pub fn resolve(&self) -> String {
        let address = match self.addr {
            addr if addr.ip().is_unspecified() => Ipv4Addr::LOCALHOST.to_string(),
            SocketAddr::V4(addr) => addr.ip().to_string(),
            SocketAddr::V6(addr) => format!("[{}]", addr.ip()),
        };
        format!("{}:{}:{address}", self.host(), self.addr.port())
    }

    /// A new customer, as if they had posted the login form.
    pub fn login(&self) -> Login {
        Login::fresh()
    }

    /// Every request that it has answered or begun to answer, oldest first, but for its [`heads`](Self::heads).
    pub fn exchanges(&self) -> Vec<Exchange> {
        self.shared.history().exchanges.clone()
    }

    /// Every `HEAD /`, with which a borrower finds out how a server ends its responses.
    pub fn heads(&self) -> Vec<Exchange> {
        self.shared.history().heads.clone()
    }

    /// The random of every ClientHello that it has received, oldest first.
    pub fn client_randoms(&self) -> Vec<[u8; 32]> {
        self.shared.history().client_randoms.clone()
    }

    /// How many bytes of application data it has received, whole requests or not, but for its [`heads`](Self::heads).
    pub fn request_bytes(&self) -> usize {
        let history = self.shared.history();
        history.request_bytes - history.heads.iter().map(|head| head.request.len()).sum::<usize>()
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        // Waiting for the threads would panic inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept(listener: TcpListener, shared: Arc<Shared>) {
    loop {
        match listener.accept().await {
            // A client that fails has only itself to tell.
            Ok((socket, _)) => drop(tokio::spawn(connection::serve(socket, shared.clone()))),
            // Out of file descriptors, most likely: let some connections end.
            Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    }
}
