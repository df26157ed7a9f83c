//! `disclose` and `verify` as their users run them: on files, with no cluster.

#[path = "../../proof/tests/fixture/mod.rs"]
mod fixture;
mod rig;
#[path = "proofs/service.rs"]
mod service;
#[path = "proofs/verdicts.rs"]
mod verdicts;

use std::fs;

use fixture::World;
use rig::Ran;
use serde_json::json;

/// A folder with a capture of `/api/accounts`, made an hour ago, and what a lender has.
struct Desk {
    world: World,
    dir: tempfile::TempDir,
    /// What the lender expects.
    url: String,
}

impl Desk {
    fn new(query: &str) -> Self {
        Self::within(World::new(), query)
    }

    fn within(world: World, query: &str) -> Self {
        let mut world = World { bind: Some("loan-7".to_owned()), ..world };
        world.now_ms -= 3_600_000;
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("capture"), world.fetch(&format!("/api/accounts?{query}")).to_bytes())
            .unwrap();
        fs::write(dir.path().join("trust.json"), world.trust.to_json()).unwrap();
        fs::write(dir.path().join("ca.pem"), world.bank.ca_pem()).unwrap();
        let name = query.split_inclusive('=').next().map(|name| name.to_owned() + "{{hidden}}");
        let url = world.bank.url(&format!("/api/accounts?{}", name.unwrap_or_default()));
        Self { world, dir, url }
    }

    fn run(&self, line: &str) -> Ran {
        rig::blindnotary(&self.dir, line)
    }

    fn disclose(&self, flags: &str) -> Ran {
        self.run(&format!("disclose capture -o proof {flags}"))
    }

    fn verify(&self, flags: &str) -> Ran {
        let bind = if flags.contains("--bind") { "" } else { "--bind loan-7" };
        self.run(&format!(
            "verify proof --trust trust.json --cacert ca.pem --url {} {bind} {flags}",
            self.url
        ))
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        fs::read(self.dir.path().join(name)).ok()
    }
}

#[test]
fn the_lender_sees_what_the_borrower_was_shown() {
    let desk = Desk::new("token=hush");
    let made = desk.disclose("--reveal /name --at-least /accounts/0/balance=0");
    desk.verify("--json").refused(1, "a bound needs a template");
    let checked = desk.verify("--allow-v1-template");
    assert_eq!((made.code, checked.code), (0, 0), "{}{}", made.stderr, checked.stderr);
    let (view, cautions) =
        checked.stdout.strip_prefix("The proof is valid.\n\n").unwrap().rsplit_once("\n\n").unwrap();
    assert!(view.lines().all(|line| made.stderr.contains(line)), "{}", made.stderr);
    assert!(made.stderr.contains("The proof takes") && cautions.contains("The bound has no template"));
    let login = &desk.world.login;
    assert!(view.contains(&login.name) && !view.contains(&login.balance) && !view.contains("hush"), "{view}");

    let report = desk.verify("--json --get /name --bind loan-7 --max-age 2h --allow-v1-template").json(0);
    assert_eq!(report["fields"], json!({"/name": login.name}));
    assert_eq!(report["at_least"], json!({"/accounts/0/balance": "0"}));
    assert_eq!(report["request"]["target"], "/api/accounts?token=⟦4 hidden⟧");
    let facts = ["valid", "server", "status", "log_index"].map(|name| report[name].clone());
    assert_eq!(facts, [json!(true), json!("harbor.test"), json!(200), json!(1)]);
    assert!(humantime::parse_rfc3339(report["time"].as_str().unwrap()).is_ok());
}

#[test]
fn both_sides_name_the_spelling_of_an_amount() {
    let desk = Desk::new("");
    let bound = "--at-least /accounts/0/balance=0";
    let misspelled = desk.disclose(&format!("{bound} --amount $1,234.56"));
    assert!(
        misspelled.code == 1 && misspelled.stderr.contains("isn't spelled like"),
        "{}",
        misspelled.stderr
    );
    assert_eq!(desk.disclose(&format!("{bound} --amount 99")).code, 2);
    assert_eq!(desk.disclose(&format!("{bound} --amount 1234.56")).code, 0);
    assert_eq!(desk.verify(&format!("{bound} --allow-v1-template --amount 1234.56")).code, 0);
    assert_eq!(desk.verify(&format!("{bound} --allow-v1-template --amount 123456")).code, 1);
}

#[test]
fn whatever_the_proof_does_not_establish_fails_the_command() {
    let desk = Desk::new("");
    assert_eq!(desk.disclose("--reveal /name --at-least /accounts/0/balance=0").code, 0);
    for (flags, kind) in [
        ("--get /name --get /accounts/0/balance", "policy"),
        ("--at-least /accounts/0/balance=1", "policy"),
        ("--body-out body", "policy"),
        ("--bind loan-8", "policy"),
        ("--max-age 59m", "policy"),
        ("--max-age 3000", "policy"),
    ] {
        let report = desk.verify(&format!("--json --allow-v1-template {flags}")).json(1);
        assert_eq!((&report["valid"], &report["error"]["kind"]), (&json!(false), &json!(kind)), "{flags}");
        assert_eq!(desk.verify(flags).stdout, "", "{flags}");
    }
    assert_eq!(desk.read("body"), None);
    for flags in
        ["--get balance", "--max-age soon", "--at-least /name", "--body-out proof", "--body-out ca.pem"]
    {
        assert_eq!(desk.verify(flags).code, 2, "{flags}");
    }
    assert_eq!(desk.run("verify proof --trust trust.json").code, 2);
    assert_eq!(desk.run("verify capture --trust trust.json --server harbor.test --inspect").code, 1);
}

#[test]
fn a_whole_body_is_written_out_and_a_large_proof_is_explained() {
    let desk = Desk::new("size=600000");
    let made = desk.disclose("--reveal body");
    assert!(made.stderr.len() > 600_000 && made.stderr.contains("To halve it"));
    assert_eq!(desk.verify("--body-out body").code, 0);
    assert_eq!(desk.read("body"), Some(desk.world.bank.exchanges().remove(0).body));
}

#[test]
fn a_failed_disclosure_writes_nothing_and_loses_nothing() {
    let desk = Desk::new("");
    let capture = desk.read("capture");
    assert_eq!(desk.disclose("--json --reveal /nothing").json(1)["error"]["kind"], "selector");
    assert_eq!(desk.run("disclose capture --reveal body -o ./capture").code, 2);
    assert!(
        desk.run("disclose capture --reveal body -o nowhere/proof")
            .stderr
            .contains("its folder doesn't exist")
    );
    assert_eq!((desk.read("proof"), desk.read("capture")), (None, capture));
}

#[test]
fn a_host_alone_is_no_verdict() {
    let desk = Desk::new("");
    assert_eq!(desk.disclose("").code, 2);
    assert_eq!(desk.disclose("--reveal /name").code, 0);
    let line = "verify proof --trust trust.json --cacert ca.pem --server harbor.test";
    let bare = desk.run(line);
    assert!(bare.code == 2 && ["--template", "--url", "--inspect"].iter().all(|it| bare.stderr.contains(it)));
    let inspected = desk.run(&format!("{line} --inspect")).stdout;
    assert!(inspected.contains("The proof is genuine") && !inspected.contains("valid"), "{inspected}");
    let report = desk.run(&format!("{line} --inspect --json")).json(0);
    assert_eq!((&report["genuine"], report.get("valid")), (&json!(true), None));
}

#[test]
fn wrong_usage_is_one_line_of_json() {
    let outcome = Desk::new("").run("verify proof --json");
    let message = "the following required arguments were not provided: --trust <FILE>";
    let error = json!({"kind": "usage", "party": "local", "advice": "fix_input", "message": message});
    assert_eq!(outcome.json(2), json!({ "error": error }));
    assert_eq!(outcome.stderr, format!("error: {message}\n"));
}

#[cfg(unix)]
#[test]
fn a_proof_is_piped_only_apart_from_the_commands_messages() {
    let desk = Desk::new("");
    let pipe = |output: &str| {
        let line = format!("\"$0\" disclose capture --reveal body -o {output} | cat >proof");
        let mut shell = std::process::Command::new("bash");
        shell.args(["-o", "pipefail", "-c", &line, rig::BINARY]).current_dir(desk.dir.path());
        shell.output().unwrap().status.code()
    };
    for output in ["/dev/stdout", "/dev/stderr", "/dev/fd/3 3>&1", "/dev/stdout >other"] {
        assert_eq!(pipe(output), Some(2), "{output}");
    }
    assert_eq!(pipe("/dev/null >/dev/null"), Some(0));
    assert_eq!(pipe("/dev/fd/3 3>&1 >&2"), Some(0));
    assert_eq!(desk.verify("").code, 0);
}
