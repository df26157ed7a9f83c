//! A borrower who runs `blindnotary prove`, through a proxy for the bank and for some notaries.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use blindnotary_net::Listed;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::Instant;

use super::{Arrival, Proved};
use crate::job::Job;
use crate::line::Line;
use crate::report::{Effort, Failure};
use crate::stage::{Stage, resolve};
use crate::template::BIND;
use crate::usage;

/// Each takes a listening port for as long as the borrower runs.
const PROXIED_NOTARIES: usize = 16;
/// How often the process's peak memory is read, since it can't be once it has exited.
const MEMORY_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Deserialize)]
#[serde(untagged)]
enum Reply {
    Failed { error: Failure },
    Done(Effort),
}

pub async fn prove(stage: &Stage, arrival: &Arrival, link: Line) -> Result<Result<Proved, Failure>> {
    let tenant = &stage.tenants[arrival.tenant];
    let mut command = Command::new(stage.args.binary.as_ref().context("no blindnotary to run")?);
    command.args(["prove", "--secrets", "random"]);
    let mut bank = stage.bank(arrival.work.end);
    let mut proxies = Vec::new();
    if let Line::Ideal(link) = &link {
        let _runtime = stage.links.enter();
        for notary in tenant.config.notaries.sample(&mut rand::rng(), PROXIED_NOTARIES) {
            let proxy = link.proxy(resolve(Listed::split(notary).address)?)?;
            command.args(["--notary", &proxy.addr().to_string()]);
            proxies.push(proxy);
        }
        let proxy = link.beyond(stage.args.bank_distance).proxy(bank)?;
        bank = proxy.addr();
        proxies.push(proxy);
    }
    let job = Job::new(&stage.args, arrival.work, bank.port(), arrival.bank_delay)?;
    let folder = tempfile::tempdir_in(&stage.scratch)?;
    command.env("XDG_STATE_HOME", std::path::absolute(folder.path())?);
    let file = folder.path().join("page.proof");
    let address = if bank.is_ipv6() { format!("[{}]", bank.ip()) } else { bank.ip().to_string() };
    let host = if let Some(job) = &job.template {
        let path = folder.path().join("template.json");
        std::fs::write(&path, job.template.to_json())?;
        command.args(["--allow", harbor::HOST, "--will-review", "--bind", BIND, "--template"]).arg(path);
        command.args(
            blindnotary_client::request_names(&job.template).iter().map(|name| format!("--allow={name}")),
        );
        command.args(job.vars.iter().map(|(name, value)| format!("--var={name}={value}")));
        format!("api.{}", harbor::HOST)
    } else {
        command.args([&job.url, "-H", &format!("Cookie: {}", job.cookies)]);
        command.args(job.form.iter().flat_map(|form| ["--data", form]));
        command.args(job.reveal.iter().flat_map(|selector| ["--reveal", selector]));
        command.args(["--agree", "layout"]);
        harbor::HOST.to_owned()
    };
    command.args(["--json", "--resolve", &format!("{host}:{}:{address}", bank.port())]);
    command.arg("--config").arg(&tenant.path).arg("--cacert").arg(&stage.cacert).arg("-o").arg(&file);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let child = match &link {
        Line::Packets(link) => link.inside(|| command.spawn())?,
        _ => command.spawn()?,
    };

    let pid = child.id().context("the borrower has no process id")?.cast_signed();
    let mut peak_mib = None;
    let mut exit = std::pin::pin!(child.wait_with_output());
    let output = loop {
        match tokio::time::timeout(MEMORY_INTERVAL, &mut exit).await {
            Ok(output) => break output?,
            Err(_) => peak_mib = usage::peak_mib(pid).or(peak_mib),
        }
    };
    let waited = (arrival.due, Instant::now());
    Ok(match serde_json::from_slice(&output.stdout) {
        Ok(Reply::Done(effort)) if output.status.success() => Ok(Proved {
            job,
            proof: std::fs::read(file)?,
            waited,
            asked: None,
            held_from: None,
            effort: Effort { peak_mib, ..effort },
        }),
        Ok(Reply::Failed { error }) => Err(error),
        _ => Err(Failure::new(
            "crash",
            format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr)),
        )),
    })
}
