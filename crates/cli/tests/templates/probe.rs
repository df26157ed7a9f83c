//! `template probe`, against real servers.

use std::{fs, time::SystemTime};

use blindnotary_proof::{Amendment, Template, template::amendment::new_key};
use blindnotary_trust::SecretKey;
use harbor::Bank;
use serde_json::{Value, json};
use tokio::net::TcpSocket;

use crate::rig::{self, Ran};

const WILDCARD: &str = "--chain wildcard --host www.harbor.test";

/// A folder `banks` of signed templates, and the servers that they name.
struct Desk {
    dir: tempfile::TempDir,
    key: SecretKey,
    banks: Vec<Bank>,
    flags: String,
}

impl Desk {
    fn new() -> Self {
        let desk = Self {
            dir: tempfile::tempdir().unwrap(),
            key: SecretKey::generate(),
            banks: Vec::new(),
            flags: "--cacert ca.pem".into(),
        };
        fs::create_dir(desk.dir.path().join("banks")).unwrap();
        desk.write("template.key", &desk.key.to_pem());
        desk
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.dir.path().join(name), text).unwrap();
    }

    /// Starts a bank with these flags of `harbor`, and returns a page's address.
    fn start(&mut self, flags: &str) -> String {
        let bank = Bank::start(format!("--key p256 {flags}").parse().unwrap()).unwrap();
        self.map(bank.addr().port());
        let url = bank.url("/api/accounts");
        self.banks.push(bank);
        self.write("ca.pem", &String::from_iter(self.banks.iter().map(Bank::ca_pem)));
        url
    }

    fn map(&mut self, port: u16) {
        self.flags += &format!(" --resolve *:{port}:127.0.0.1");
    }

    /// Writes a template whose request for `url` has these further `keys`, and whose top has those of `top`.
    fn add(&self, name: &str, url: &str, mut keys: Value, mut top: Value) -> Template {
        keys["url"] = url.into();
        keys["headers"] = json!({"Cookie": "session={{session}}"});
        (keys["content_type"], keys["json"]) = ("application/json".into(), json!({"name": "{holder}"}));
        (top["version"], top["holes"], top["requests"]) =
            (4.into(), json!({"session": "random"}), json!([keys]));
        top["fields"] = json!({"holder": {"type": "name", "show": true}});
        let template = Template::parse(&top.to_string()).unwrap().signed(&self.key);
        self.write(&format!("banks/{name}.json"), &template.to_json());
        template
    }

    fn run(&self, line: &str) -> Ran {
        rig::blindnotary(&self.dir, &format!("{line} {}", self.flags))
    }

    /// For each template, worst first: its name, its state and the kinds of its findings.
    #[track_caller]
    fn probe(&self, flags: &str, code: i32) -> Vec<String> {
        let report = self.run(&format!("--json template probe banks {flags}")).json(code);
        let line = |it: &Value| {
            let kinds = it["findings"].as_array().unwrap().iter().map(|finding| &finding["kind"]);
            let words = [&it["file"], &it["state"]].into_iter().chain(kinds).map(|it| it.as_str().unwrap());
            Vec::from_iter(words).join(" ")["banks/".len()..].replace(".json", "")
        };
        report["templates"].as_array().unwrap().iter().map(line).collect()
    }
}

fn date_in(days: i64) -> String {
    let span = std::time::Duration::from_secs(days.unsigned_abs() * 86_400);
    let time = if days < 0 { SystemTime::now() - span } else { SystemTime::now() + span };
    humantime::format_rfc3339(time).to_string()[..10].to_owned()
}

#[test]
fn each_fault_is_named_beside_its_honest_twin_and_no_request_is_sent() {
    let mut desk = Desk::new();
    let [plain, wildcard, hybrid, no_alpn, expired] =
        ["", WILDCARD, "--only tls13,hybrid", "--no-alpn", "--chain expired"].map(|flags| desk.start(flags));
    for (name, url, keys) in [
        ("plain", &plain, json!({})),
        ("renamed", &plain, json!({"certificate": {"names": ["harbor.test", "old.harbor.test"]}})),
        ("unpinned", &wildcard, json!({})),
        ("hybrid", &hybrid, json!({})),
        ("hybrid-said", &hybrid, json!({"hello": "browser"})),
        ("no-alpn", &no_alpn, json!({})),
        ("no-alpn-said", &no_alpn, json!({"allow_no_alpn": true})),
        ("expired", &expired, json!({})),
    ] {
        desk.add(name, url, keys, json!({}));
    }
    desk.add("ended", &plain, json!({}), json!({"expires": date_in(-2)}));
    let inputs = json!({"inputs": {"employer": {"type": "subdomain"}}});
    desk.add("payroll", &plain.replace("://", "://{{employer}}."), json!({}), inputs);
    let signed = desk.add("edited", &plain, json!({}), json!({})).to_json();
    desk.write("banks/edited.json", &signed.replace("/api/accounts", "/api/other"));
    desk.write("banks/torn.json", "{");

    let expected = [
        "edited broken signature",
        "ended broken template_expired",
        "expired broken certificate",
        "hybrid broken hello",
        "no-alpn broken alpn",
        "renamed broken names",
        "torn broken template",
        "unpinned broken wildcard",
        "payroll unchecked lenders_host",
        "hybrid-said ok",
        "no-alpn-said ok",
        "plain ok",
    ];
    assert_eq!(desk.probe("--warn-days 0 --jobs 4", 1), expected);
    assert!(desk.banks.iter().all(|bank| bank.request_bytes() == 0));
}

#[test]
fn a_wildcards_new_key_is_broken_until_the_author_adds_it() {
    let mut desk = Desk::new();
    let url = desk.start(WILDCARD);
    let template =
        desk.add("bank", &url, json!({"certificate": {"keys": [hex::encode([7; 32])]}}), json!({}));
    let ran = desk.run("template probe banks --warn-days 0");
    assert!(ran.code == 1 && ran.stdout.contains("template amend --probe"), "{}", ran.stdout);

    let key = ran.stdout.split_once("its key, ").unwrap().1;
    let name = new_key(0, &hex::decode(&key[..64]).unwrap().try_into().unwrap());
    fs::create_dir(desk.dir.path().join("banks/bank")).unwrap();
    desk.write(
        "banks/bank/online.json",
        &Amendment::sign(&template, [name], &SecretKey::generate()).to_json(),
    );
    assert_eq!(desk.probe("--warn-days 0", 1), ["bank broken key"]);

    desk.run("--json template amend banks/bank.json --probe --key template.key").ok();
    assert_eq!(desk.probe("--warn-days 0", 0), ["bank ok"]);
}

#[test]
fn the_worst_template_decides_the_exit_code() {
    let mut desk = Desk::new();
    let url = desk.start("");
    desk.run("--json template probe banks").refused(2, "no file named");
    desk.add("bank", &url, json!({}), json!({"expires": date_in(5)}));
    assert_eq!(desk.probe("--warn-days 0", 0), ["bank ok"]);
    assert_eq!(desk.probe("--warn-days 7", 3), ["bank expiring template_expires"]);
    let expiring = "bank expiring template_expires certificate_expires";
    assert_eq!(desk.probe("--warn-days 9000", 3), [expiring]);

    // The port is held, and nothing listens on it.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let port = socket.local_addr().unwrap().port();
    desk.map(port);
    desk.add("down", &format!("https://harbor.test:{port}/"), json!({}), json!({}));
    assert_eq!(desk.probe("--warn-days 9000", 75), ["down unreachable unreachable", expiring]);
    desk.write("banks/torn.json", "{");
    assert_eq!(desk.probe("", 1).len(), 3);
}
