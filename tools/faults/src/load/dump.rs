//! Reads every replica's log at the end of a run, with the operator's commands.

use std::fs::{self, File};
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use blindnotary_log_client::Reader;
use futures::future::{join_all, try_join_all};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use super::shared::{RECOVERY, Shared};
use crate::record::dump_path;

/// Writes the dumps and audits the log. Returns whatever the fleet failed to do.
pub(super) async fn collect(shared: &Shared) -> Result<Vec<String>> {
    let mut troubles = Vec::new();
    if timeout(RECOVERY, await_equal_sizes(shared)).await.is_err() {
        troubles.push(format!("the replicas didn't come to one length in {RECOVERY:?}"));
    }
    let config = tempfile::NamedTempFile::new()?;
    fs::write(&config, shared.configs[0].to_toml())?;
    let state = tempfile::tempdir()?;
    let state_path = state.path().to_string_lossy();
    let log = async |arguments: Vec<&str>, output: Stdio| {
        let mut command = Command::new(&shared.target.binary);
        command.arg("log").args(&arguments).arg("--config").arg(config.path());
        let done = command.stdout(output).stderr(Stdio::piped()).spawn()?.wait_with_output().await?;
        let trouble = || format!("log {}: {}", arguments.join(" "), done.stderr.trim_ascii().escape_ascii());
        anyhow::Ok((!done.status.success()).then(trouble))
    };
    let mut commands = vec![log(vec!["audit", "--state", &state_path], Stdio::null())];
    for (seat, address) in shared.fleet.replicas.iter().enumerate() {
        let dump = File::create(dump_path(&shared.out, seat))?;
        commands.push(log(vec!["dump", "--replica", address], dump.into()));
    }
    troubles.extend(try_join_all(commands).await?.into_iter().flatten());
    Ok(troubles)
}

/// Waits until every replica has as many entries as the others.
async fn await_equal_sizes(shared: &Shared) {
    let size = async |address: &String| Some(Reader::new(address, shared.root()).heads().await.ok()?.0.size);
    loop {
        let sizes = join_all(shared.fleet.replicas.iter().map(size)).await;
        if sizes.iter().all(|size| size.is_some() && *size == sizes[0]) {
            return;
        }
        sleep(Duration::from_millis(100)).await;
    }
}
