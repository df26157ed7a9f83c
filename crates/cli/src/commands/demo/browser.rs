//! `blindnotary demo --browser`: a fleet, Harbor Savings and the Ledgerlight example, with its extension.

use std::{
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use blindnotary_client::Config;
use blindnotary_proof::Template;
use blindnotary_trust::SecretKey;
use harbor::Bank;
use serde_json::{Value, json};

use super::{failed, start_bank};
use crate::{
    deploy::{
        AllowArgs,
        local::{ClusterShape, LocalCluster},
    },
    failure::Failure,
    files,
    output::Output,
    service,
    tether::Tether,
};

const EXAMPLE: &str = "examples/ledgerlight";
const SERVER: &str = "examples/ledgerlight/dist/server.js";
const TEMPLATES: [&str; 4] =
    ["harbor-app.json", "harbor-classic.json", "harbor-transactions.json", "harbor-statements.json"];
const PASSWORD: &str = "demo";
/// Ends a Node program when its tether breaks.
const WATCH_TETHER: &str = "data:text/javascript,process.stdin.resume().on('end',()=>process.exit())";

pub async fn serve(dir: &Path, output: &Output) -> Result<(), Failure> {
    let stopped = service::terminated();
    let checkout = find_checkout()?;
    let bank = start_bank(dir)?;
    let plan = ClusterShape { relays: Some(2), servers: servers(&bank)?, ..ClusterShape::default() };
    let mut cluster = LocalCluster::start(dir, &plan).await?;
    let fleet = files::parse(&dir.join("client.toml"), "demo", Config::from_toml)?;

    let port = cluster.spare_port().map_err(|error| failed("find a free port", error))?;
    let origin = format!("http://localhost:{port}");
    let key = sign_templates(&checkout, dir, &bank)?;
    let extension = json!({
        "name": "Ledgerlight",
        "version": "1.0",
        "origins": [origin],
        "trust": ["trust.json"],
        "templateKeys": [key.public()],
        "banks": [bank.host()],
        "testAuthority": "ca.pem",
    });
    write_json(dir, "extension.json", &extension)?;
    make(&checkout, dir, "extension", &["extension.json", "extension"])?;
    let fleet_and_bank = ["--fleet", "Ledgerlight=trust.json", "--test-authority", "ca.pem"];
    let online_key = SecretKey::generate();
    files::write_secret(&dir.join("amend.key"), online_key.to_pem().as_bytes())?;
    let [offline, online] = [&key, &online_key].map(|key| key.public().to_string());
    let key_and_page = ["--template-key", &offline, "--amend-key", &online, "-o", "lender.html"];
    make(&checkout, dir, "lender", &[&fleet_and_bank[..], &key_and_page].concat())?;
    let site = json!({
        "origin": origin,
        "port": port,
        "issuer": "issuer",
        "trust": "trust.json",
        "notaries": fleet.notaries,
        "relays": fleet.relays,
        "templates": TEMPLATES,
        "install": { "chromium": "extension/chromium-1.0.zip", "firefox": "extension/firefox-1.0.zip" },
        "data": "applications",
        "officerPassword": PASSWORD,
        "appScheme": "ledgerlight",
        "amendKey": "amend.key",
        "testAuthority": "ca.pem",
    });
    let _site = Site::start(&checkout, &write_json(dir, "ledgerlight.json", &site)?)?;

    let flags = chromium_flags(dir, &bank)?;
    let report = json!({
        "dir": dir,
        "marketplace": origin,
        "officer_password": PASSWORD,
        "bank": bank.url("/login"),
        "template_key": key.public(),
        "amend_key": online_key.public(),
        "notaries": fleet.notaries,
        "relays": fleet.relays,
        "relay": fleet.relays.first(),
        "chromium_flags": flags,
    });
    output.result(&report, steps(dir, &origin, &flags))?;
    stopped.await;
    Ok(())
}

fn steps(dir: &Path, origin: &str, flags: &[String]) -> String {
    let flags: String = flags.iter().map(|flag| format!("\"{flag}\" \\\n         ")).collect();
    let dir = dir.display();
    format!(
        "\
Ledgerlight (a marketplace), Harbor Savings (a test bank) and a fleet are running. Ctrl-C stops them.

1. Start Chromium with a throwaway profile, which has Ledgerlight's extension and finds the test bank.

       chromium {flags}{origin}

   Google Chrome ignores --load-extension: there, use \"Load unpacked\" at chrome://extensions.

2. Be the borrower. Press \"Confirm with my bank\", agree, log in as ann, and share.
   bob has too little money, and carla's account isn't in Ann's name.

3. Be the loan officer, at {origin}/officer. The name is officer, and the password {PASSWORD}.

4. Check a proof again on the lender's page, {dir}/lender.html.
   Save the proof and its template from the application's card, which also has the reference."
    )
}

/// The checkout around the working folder, or else the one that this program was built in.
fn find_checkout() -> Result<PathBuf, Failure> {
    let starts = [std::env::current_dir().unwrap_or_default(), env!("CARGO_MANIFEST_DIR").into()];
    let found = starts.iter().flat_map(|start| start.ancestors()).find(|dir| dir.join(SERVER).exists());
    found.map(Path::to_owned).ok_or_else(|| {
        Failure::usage(
            "this demo runs the example and the extension from a checkout. There, first run \
             `cd web && npm ci && npm run build`; docs/marketplace.md lists the tools that it needs",
        )
    })
}

fn servers(bank: &Bank) -> Result<AllowArgs, Failure> {
    let mut servers = AllowArgs::default();
    for resolve in [bank.resolve(), bank.api_resolve()] {
        let pin: crate::resolve::Resolve =
            resolve.parse().map_err(|error| failed("allow the bank", error))?;
        servers.allow.push(pin.server.clone());
        servers.resolve.push(pin);
    }
    Ok(servers)
}

/// Points the example's templates at the bank's port, and signs them with a new key.
fn sign_templates(checkout: &Path, dir: &Path, bank: &Bank) -> Result<SecretKey, Failure> {
    let key = SecretKey::generate();
    files::write_secret(&dir.join("template.key"), key.to_pem().as_bytes())?;
    let host = bank.host();
    let at_port = |text: &str| text.replace(&format!("{host}/"), &format!("{host}:{}/", bank.addr().port()));
    for name in TEMPLATES {
        let path = checkout.join(EXAMPLE).join("templates").join(name);
        let template = files::parse(&path, "demo", |text| Template::parse(&at_port(text)))?;
        files::write(&dir.join(name), template.signed(&key).to_json().as_bytes())?;
    }
    Ok(key)
}

fn write_json(dir: &Path, name: &str, value: &Value) -> Result<PathBuf, Failure> {
    let path = dir.join(name);
    files::write(&path, format!("{value:#}\n").as_bytes())?;
    Ok(path)
}

/// Runs web/make-`what`.ts, with arguments that name files in `dir`.
fn make(checkout: &Path, dir: &Path, what: &str, args: &[&str]) -> Result<(), Failure> {
    let mut command = Command::new("node");
    command.args(["--import", "tsx", &format!("make-{what}.ts")]).args(args).env("INIT_CWD", dir);
    let status = command.current_dir(checkout.join("web")).stdout(Stdio::null()).status();
    let status = status.map_err(|error| failed("run node", error))?;
    if status.success() { Ok(()) } else { Err(failed(&format!("run make-{what}.ts"), status)) }
}

fn chromium_flags(dir: &Path, bank: &Bank) -> Result<Vec<String>, Failure> {
    let pin = bank.identity().key_pin().map_err(|error| failed("read the bank's key", error))?;
    Ok(vec![
        format!("--user-data-dir={}", dir.join("profile").display()),
        format!("--load-extension={}", dir.join("extension/chromium").display()),
        format!("--host-resolver-rules=MAP *{} {}", bank.host(), bank.addr().ip()),
        format!("--ignore-certificate-errors-spki-list={pin}"),
    ])
}

/// The example's back end, which ends with this process.
struct Site {
    child: Child,
    _tether: Tether,
}

impl Site {
    /// Returns once it listens, which it says in one line.
    fn start(checkout: &Path, settings: &Path) -> Result<Self, Failure> {
        let start = || {
            let tether = Tether::new()?;
            let mut command = Command::new("node");
            command.args(["--import", WATCH_TETHER]).arg(checkout.join(SERVER)).arg(settings);
            tether.attach(command.stdout(Stdio::piped()))?;
            let mut site = Self { child: command.spawn()?, _tether: tether };
            let line = site.child.stdout.as_mut().and_then(|out| BufReader::new(out).lines().next());
            line.unwrap_or_else(|| Err(std::io::Error::other("it ended at once"))).map(|_| site)
        };
        start().map_err(|error| failed("start Ledgerlight", error))
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
