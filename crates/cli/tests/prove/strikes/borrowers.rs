//! The programs that send the POST. Each prints what `prove --json` would of its ending.

use std::{
    process::{Child, Command, Stdio},
    time::Duration,
};

use serde_json::{Value, json};

use crate::rig::Stage;

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/prove/strikes");

#[derive(Clone, Copy)]
pub enum Borrower {
    Command,
    /// `PYTHON` names an interpreter that has the package.
    Python,
    Npm,
}

/// The addresses to dial, in order.
pub struct Ways {
    pub notaries: [String; 2],
    pub relays: [String; 2],
}

#[derive(Debug)]
pub enum Ending {
    Proof,
    Failure { advice: String, capture: Option<String> },
}

impl Borrower {
    /// Starts a POST with a new login, which gives up after any `limit`.
    pub fn start(self, stage: &Stage, url: &str, ways: &Ways, limit: Option<Duration>) -> Child {
        let cookie = stage.bank.login().cookie;
        let server = url.split('/').nth(2).unwrap();
        let mut config = stage.config.clone();
        config.notaries = ways.notaries.to_vec();
        let order = json!({ "url": url, "server": server, "cookie": cookie, "config": config.to_toml(),
            "notaries": ways.notaries, "relays": ways.relays, "seconds": limit.map(|it| it.as_secs()) });
        let script = |program: String, name: &str| {
            let mut command = Command::new(program);
            command.arg(format!("{HERE}/{name}")).arg(order.to_string()).current_dir(stage.cluster.dir());
            command
        };
        let mut command = match self {
            Self::Command => {
                let mut command = prove(stage, url, "page.proof");
                command.args(["-b", &cookie, "-d", "a=1", "--reveal-request-body", "--will-review"]);
                command.args(ways.notaries.iter().flat_map(|address| ["--notary", address]));
                command.args(limit.map(|limit| format!("--max-time={}", limit.as_secs())));
                command
            }
            Self::Python => script(std::env::var("PYTHON").expect("PYTHON is set"), "borrower.py"),
            Self::Npm => script("node".into(), "borrower.mjs"),
        };
        command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap()
    }
}

fn prove(stage: &Stage, url: &str, proof: &str) -> Command {
    let resolve = format!("{}:127.0.0.1", url.split('/').nth(2).unwrap());
    let mut command = stage.cluster.command();
    command.args(["prove", url, "--json", "-s", "-o", proof, "--reveal", "body"]);
    command.args(["--cacert", "ca.pem", "--resolve", &resolve]);
    command
}

/// Another borrower, whose GET wants a notary's room.
pub fn bystander(stage: &Stage) -> Child {
    let mut command = prove(stage, &stage.bank.url("/api/accounts"), "/dev/null");
    command.args(["-b", &stage.bank.login().cookie]).stdout(Stdio::null()).spawn().unwrap()
}

impl Ending {
    pub fn of(borrower: Child) -> Self {
        let report: Value = serde_json::from_slice(&borrower.wait_with_output().unwrap().stdout).unwrap();
        let capture = report["capture"].as_str().map(Into::into);
        report["error"]["advice"]
            .as_str()
            .map_or(Self::Proof, |advice| Self::Failure { advice: advice.into(), capture })
    }
}
