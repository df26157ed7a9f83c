//! What a borrower and a lender do on a stage, with the command or with the library.

use std::fs;

use blindnotary_client::{Client, Disclosure, Options, Proved, Request, Roots, Tokio};

use super::{BALANCE, Clocked, PATIENCE, Ran, Stage};

/// The library's options for a proof of the whole body.
pub fn whole_body() -> Options {
    Options { disclosure: Disclosure::body(), ..Options::default() }
}

impl Stage {
    /// Runs a command that dials the server of `url`, which is on loopback and chains to `ca.pem`.
    fn dial(&self, command: &str, url: &str, flags: &[&str], stdin: &str) -> Ran {
        let resolve = format!("{}:127.0.0.1", url.split('/').nth(2).unwrap());
        let dial = [command, url, "--cacert", "ca.pem", "--resolve", &resolve];
        self.run_with_input(&[&dial, flags].concat(), stdin)
    }

    pub fn probe_url(&self, url: &str) -> Ran {
        self.dial("probe", url, &[], "")
    }

    pub fn probe(&self) -> Ran {
        self.probe_url(&self.bank.url("/"))
    }

    /// Writes `page.proof`, of the whole body unless `flags` choose, and checks that a failure leaves none.
    pub fn prove_url(&self, url: &str, flags: &[&str], stdin: &str) -> Ran {
        let proof = self.cluster.path("page.proof");
        let _ = fs::remove_file(&proof);
        let chooses = flags.iter().any(|flag| ["--reveal", "--at-least", "--template"].contains(flag));
        let choice: &[&str] = if chooses { &[] } else { &["--reveal", "body"] };
        let ran = self.dial("prove", url, &[&["-o", "page.proof"], flags, choice].concat(), stdin);
        assert_eq!(proof.exists(), ran.code == 0, "{}", ran.stderr);
        assert!(!ran.stderr.contains(&self.login.cookie), "{}", ran.stderr);
        ran
    }

    /// Proves a page of the bank, logged in. A query only tells the bank how to answer, so it is declared no secret.
    pub fn prove(&self, path: &str, flags: &[&str]) -> Ran {
        let declared: &[&str] = if path.contains('?') { &["--secrets", "random"] } else { &[] };
        self.prove_url(&self.bank.url(path), &[&["-b", &self.login.cookie], declared, flags].concat(), "")
    }

    /// Verifies `page.proof`, without the bank's authority unless `flags` name it.
    pub fn verify_as(&self, server: &str, flags: &[&str]) -> Ran {
        self.run(
            &[&["verify", "page.proof", "--trust", "trust.json", "--server", server, "--inspect"], flags]
                .concat(),
        )
    }

    pub fn verify(&self, flags: &[&str]) -> Ran {
        self.verify_as(self.bank.host(), &[&["--cacert", "ca.pem"], flags].concat())
    }

    /// The status and the whole body that `page.proof` establishes.
    #[track_caller]
    pub fn verified_body(&self) -> (u64, Vec<u8>) {
        let status = self.verify(&["--body-out", "body"]).ok()["status"].as_u64().unwrap();
        (status, fs::read(self.cluster.path("body")).unwrap())
    }

    /// The text that `page.proof` establishes for a selector.
    #[track_caller]
    pub fn field(&self, selector: &str) -> String {
        self.verify(&["--get", selector]).ok()["fields"][selector].as_str().unwrap().into()
    }

    pub fn proof_holds(&self, text: &str) -> bool {
        memchr::memmem::find(&fs::read(self.cluster.path("page.proof")).unwrap(), text.as_bytes()).is_some()
    }

    #[track_caller]
    pub fn assert_balance_proved(&self) {
        assert_eq!(self.field(BALANCE), self.login.balance);
    }

    /// Proves a page, checks that a lender gets exactly what the bank served, and returns the attempts made.
    #[track_caller]
    pub fn assert_proves(&self, path: &str, flags: &[&str]) -> u64 {
        let attempts = self.prove(path, flags).ok()["attempts"].as_u64().unwrap();
        let served = self.bank.exchanges().pop().unwrap();
        assert!(self.verified_body() == (served.status.into(), served.body), "{path}");
        assert!(!self.proof_holds(&self.login.cookie));
        assert!(!served.set_cookie.is_some_and(|cookie| self.proof_holds(&cookie)));
        attempts
    }

    pub fn roots(&self) -> Roots {
        Roots::from_pem(self.bank.ca_pem().as_bytes()).unwrap()
    }

    /// A platform that finds the bank under any of its names.
    pub fn platform(&self) -> Tokio {
        let bank = self.bank.addr();
        Tokio::default().resolve("*", bank.port(), vec![bank.ip()])
    }

    /// The library's client, which waits out any refusal.
    pub fn client(&self) -> Client<Clocked> {
        self.client_on(self.platform()).retry_for(PATIENCE)
    }

    /// A client that finds servers as `native` does.
    pub fn client_on(&self, native: Tokio) -> Client<Clocked> {
        Client::on(Clocked(native), &self.config).unwrap().roots(self.roots())
    }

    /// The bank's JSON page, logged in.
    pub fn request(&self) -> Request {
        Request::new(&self.bank.url("/api/accounts")).unwrap().header("Cookie", &self.login.cookie).unwrap()
    }

    /// An ordinary proof by the library, which shows that the fleet still works.
    pub async fn proved(&self) -> Proved {
        self.client().prove(&self.request(), &whole_body()).await.unwrap()
    }
}
