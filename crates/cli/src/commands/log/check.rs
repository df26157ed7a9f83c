//! `blindnotary log check`

use std::{path::PathBuf, time::Duration};

use blindnotary_log_client::LogClient;
use blindnotary_log_tools::{Unwitnessed, Witnessed, Witnesses, endpoint};
use blindnotary_trust::{Entry, Origin, Receipt, Trust};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    failure::{Failure, Party},
    files,
    output::{Output, escape},
};

const PATIENCE: Duration = Duration::from_secs(10);

/// The pause between two questions to a monitor.
const RETRY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The proof
    proof: PathBuf,
    /// The fleet's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Also require that the witnesses in this file have signed a checkpoint which covers the attestations
    #[arg(long, value_name = "FILE", requires = "monitor")]
    witnesses: Option<PathBuf>,
    /// The `log monitor` that collects their signatures, such as http://monitor.internal:9102. It need not be trusted
    #[arg(long, value_name = "URL", requires = "witnesses", value_parser = monitor_url)]
    monitor: Option<String>,
}

fn monitor_url(text: &str) -> Result<String, String> {
    endpoint(text, "checkpoint").map(|_| text.into())
}

pub async fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let witnesses = args.witnesses.as_deref().map(Witnesses::load).transpose()?.zip(args.monitor);
    let (epochs, replicas) = super::locate_unrevoked(&args.config).await?;
    let proof = files::read(&args.proof, blindnotary_proof::MAX_FILE)?;
    let log = LogClient::anonymous(&replicas, &epochs);
    let deadline = Instant::now() + PATIENCE;
    let mut trust = Trust::new(epochs.root());
    let revocations = log.status(deadline).await.map_err(Failure::log_unavailable)?.revocations;
    trust.add_revocations(revocations).map_err(|error| Failure::new("log_invalid", Party::Log, error))?;
    let attestations = blindnotary_proof::fleet_attestations(&proof, &trust)
        .map_err(|error| Failure::new(error.kind(), Party::Borrower, error).with("logged", false))?;
    let mut lines = Vec::new();
    let mut sessions = Vec::new();
    for attestation in attestations.own {
        let (signed_in, answers_in) =
            (attestation.receipt.cosignatures.origin.epoch(), epochs.latest_number());
        if signed_in > answers_in {
            return Err(Failure::log_unavailable(format_args!(
                "the proof is from epoch {signed_in} of the log, and the replicas that answer are still in epoch \
                 {answers_in}; they have missed a restore"
            )));
        }
        let session = attestation.session;
        let index = attestation.receipt.index;
        let live =
            log.find(session, true, Instant::now() + PATIENCE).await.map_err(Failure::log_unavailable)?;
        let is_recovered = matches!(live, Some((Entry::Recovered(_), _)));
        let Some((entry, receipt)) = live.filter(|(entry, receipt)| {
            // A restore may keep a deposed leader's copy of the attestation, at another index or under an earlier key.
            let follows_loss = receipt.cosignatures.origin != attestation.receipt.cosignatures.origin
                && receipt.cosignatures.origin != Origin::Founded;
            match is_recovered || follows_loss {
                true => entry.agrees_with(&attestation.entry()),
                false => *entry == attestation.entry() && receipt.index == index,
            }
        }) else {
            let why = format!(
                "the proof has a receipt for entry {index}, but the log doesn't hold that attestation there; \
                 the log has lost entries, or has two histories. If it is lost, the operator's `log recover` takes it back"
            );
            return Err(Failure::new("not_logged", Party::Log, why).with("logged", false));
        };
        let notary = attestation.key.node().name();
        let (now_at, size) = (receipt.index, receipt.checkpoint.size);
        let how = if is_recovered { "was lost, and has been recovered as" } else { "is" };
        lines.push(format!(
            "Session {session} of {} {how} entry {now_at} of {size} in the log",
            escape(notary)
        ));
        let mut found = json!({
            "session": session, "notary": notary, "index": now_at, "entries": size, "recovered": is_recovered,
        });
        if let Some((witnesses, monitor)) = &witnesses {
            let Witnessed { checkpoint, by } = witnessed(witnesses, monitor, &log, &entry, &receipt).await?;
            lines.push(format!("It is among the {} entries that {} signed", checkpoint.size, by.join(", ")));
            found["witnessed"] = json!({ "entries": checkpoint.size, "by": by });
        }
        sessions.push(found);
    }
    let unchecked = Vec::from_iter(attestations.unchecked.iter().map(|other| other.session));
    lines.extend(
        unchecked.iter().map(|session| format!("Session {session} is another fleet's, and wasn't checked")),
    );
    lines.push(
        "No revocation in the log voids it. To check what the proof says, use `blindnotary verify`.".into(),
    );
    output.result(&json!({ "logged": true, "sessions": sessions, "unchecked": unchecked }), lines.join("\n"))
}

/// A checkpoint that the witnesses have signed, and that holds `entry` where the live log's `receipt` has it.
async fn witnessed(
    witnesses: &Witnesses,
    monitor: &str,
    log: &LogClient,
    entry: &Entry,
    Receipt { index, cosignatures, .. }: &Receipt,
) -> Result<Witnessed, Failure> {
    let deadline = Instant::now() + PATIENCE;
    let failure = |why: String| Failure::new("not_witnessed", Party::Log, why).with("logged", false);
    let witnessed = loop {
        let fetched =
            witnesses.fetch(monitor, cosignatures[0].replica.cluster(), cosignatures.origin, *index);
        let Unwitnessed { why, is_halted } = match fetched.await {
            Ok(witnessed) => break witnessed,
            Err(unwitnessed) => unwitnessed,
        };
        if Instant::now() > deadline {
            let why = format!("the witnesses haven't signed entry {index}: {why}");
            return Err(match is_halted {
                true => failure(format!(
                    "{why}. The monitor says that the log is not in order, and signs nothing; ask the operator"
                )),
                false => failure(why).retry_after(PATIENCE),
            });
        }
        sleep(RETRY).await;
    };
    let proved = log.proves(entry, *index, witnessed.checkpoint, Instant::now() + PATIENCE).await;
    if !proved.map_err(Failure::log_unavailable)? {
        return Err(failure(format!(
            "the log can't prove that entry {index} is in the tree which the witnesses signed; it has two histories"
        )));
    }
    Ok(witnessed)
}
