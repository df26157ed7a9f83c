//! `blindnotary demo`

mod browser;

use std::{
    path::Path,
    process::{Command, Stdio},
};

use harbor::{Bank, Login};
use serde_json::json;

use crate::{
    deploy::local::{ClusterShape, LocalCluster},
    failure::Failure,
    files,
    output::Output,
};

const APPLICATION: &str = "loan-1042";
const TEMPLATE: &str = include_str!("template.json");

/// Start a local cluster and a test bank, prove a name and a least balance, and verify the proof
#[derive(clap::Args)]
pub struct Args {
    /// Keep the cluster, the bank and a relay running, and print the steps to take in Chromium
    #[arg(long)]
    browser: bool,
    /// Also print the template, and all that the borrower and the lender see
    #[arg(short = 'v', long, conflicts_with = "browser")]
    verbose: bool,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let folder = tempfile::TempDir::with_prefix("blindnotary-demo-")
        .map_err(|error| failed("make a temporary folder", error))?;
    let dir = folder.path();
    if args.browser {
        return crate::block_on(browser::serve(dir, output));
    }
    let tour = Tour { dir, output };

    tour.say("1. Starting two notaries, three log replicas and Harbor Savings, a test bank.")?;
    let (cluster, bank) = crate::block_on(start(dir))?;

    let template = TEMPLATE.replace("api.harbor.test", &format!("api.harbor.test:{}", bank.addr().port()));
    files::write(&dir.join("template.json"), template.as_bytes())?;
    tour.say("2. The lender asks in template.json for a name, and at least 5,000 in checking.")?;
    if args.verbose {
        tour.say(&format!("\n{template}"))?;
    }

    let resolve = bank.api_resolve();
    let common = ["--template", "template.json", "--bind", APPLICATION, "--cacert", "ca.pem"];
    let (to_prove, to_verify): (&[_], &[_]) = if args.verbose { (&["-v"], &["-v"]) } else { (&["-s"], &[]) };
    let prove = |login: &Login, proof, code| {
        files::write_secret(&dir.join("token.txt"), login.token.as_bytes())?;
        let allowed = [
            "harbor.test",
            "GET api.harbor.test/v2/me",
            "GET api.harbor.test/v2/customers/{{customer}}/accounts",
        ];
        let login =
            [&["--var", "token=@token.txt"], allowed.map(|it| ["--allow", it]).as_flattened()].concat();
        tour.expect(
            code,
            &[&["prove", "--will-review"], to_prove, &common, &login, &["--resolve", &resolve, "-o", proof]]
                .concat(),
        )
    };
    let ann = Login::of("ann");
    tour.say(&format!(
        "\n3. {} has logged in, and proves that. The balance and the login stay hidden.",
        ann.name
    ))?;
    prove(&ann, "loan.proof", 0)?;
    let bob = Login::of("bob");
    tour.say(&format!("\n4. {} has too little in checking, and gets no proof.", bob.name))?;
    prove(&bob, "bob.proof", 1)?;

    tour.say("\n5. The lender verifies the proof offline: the cluster and the bank have been stopped.")?;
    drop((cluster, bank));
    let verify = |proof, code| {
        let lender = ["verify", proof, "--trust", "trust.json"];
        tour.expect(code, &[&lender, to_verify, &common].concat())
    };
    verify("loan.proof", 0)?;

    let mut proof = files::read(&dir.join("loan.proof"), 64 << 20)?;
    let at = proof.windows(ann.name.len()).position(|window| window == ann.name.as_bytes());
    let at = at.ok_or_else(|| failed("forge the proof", "the name isn't in it"))?;
    proof[at..at + ann.name.len()].copy_from_slice(bob.name.as_bytes());
    files::write(&dir.join("forged.proof"), &proof)?;
    tour.say(&format!("\n6. {} puts his own name in that proof.", bob.name))?;
    verify("forged.proof", 1)?;

    let report = json!({ "name": ann.name, "at_least": "5000", "valid": true, "forgery_valid": false });
    output.result(&report, "\nThe true proof passed, and the forged one was refused.")
}

/// Starts the cluster and the bank, and leaves `client.toml`, `trust.json` and `ca.pem` in `dir`.
async fn start(dir: &Path) -> Result<(LocalCluster, Bank), Failure> {
    // The bank's RSA keys take a moment to find.
    let folder = dir.to_owned();
    let bank = tokio::task::spawn_blocking(move || start_bank(&folder));
    let cluster = LocalCluster::start(dir, &ClusterShape::default()).await?;
    Ok((cluster, bank.await.map_err(|error| failed("start the bank", error))??))
}

fn start_bank(dir: &Path) -> Result<Bank, Failure> {
    let options = harbor::Options { dir: Some(dir.join("bank")), forget: true, ..Default::default() };
    let bank = Bank::start(options).map_err(|error| failed("start the bank", error))?;
    files::write(&dir.join("ca.pem"), bank.ca_pem().as_bytes())?;
    Ok(bank)
}

/// Runs this program's own commands in a folder, and shows each as a user would type it.
struct Tour<'a> {
    dir: &'a Path,
    output: &'a Output,
}

impl Tour<'_> {
    fn say(&self, text: &str) -> Result<(), Failure> {
        if self.output.is_json() {
            self.output.note(text);
            return Ok(());
        }
        self.output.line(text)
    }

    fn expect(&self, code: i32, arguments: &[&str]) -> Result<(), Failure> {
        self.say(&format!("$ blindnotary {}", arguments.join(" ")))?;
        let stdout = if self.output.is_json() { std::io::stderr().into() } else { Stdio::inherit() };
        let step = format!("run {}", arguments[0]);
        let status = std::env::current_exe()
            .and_then(|program| {
                let mut command = Command::new(program);
                command
                    .args(arguments)
                    .current_dir(self.dir)
                    .env("XDG_STATE_HOME", std::path::absolute(self.dir)?);
                command.stdout(stdout).status()
            })
            .map_err(|error| failed(&step, error))?;
        if status.code() != Some(code) {
            return Err(failed(&step, format!("it should exit with {code}, and ended with {status}")));
        }
        Ok(())
    }
}

fn failed(step: &str, cause: impl std::fmt::Display) -> Failure {
    Failure::local("demo", format!("the demo couldn't {step}: {cause}"))
}
