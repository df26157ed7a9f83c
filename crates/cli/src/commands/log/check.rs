//! `blindnotary log check`

use std::{path::Path, time::Duration};

use blindnotary_log_client::{EpochMemory, LogClient};
use blindnotary_trust::{Entry, Origin, Trust};
use serde_json::json;
use tokio::time::Instant;

use crate::{
    failure::{Failure, Party},
    files,
    output::{Output, escape},
};

const PATIENCE: Duration = Duration::from_secs(10);

pub async fn run(
    path: &Path,
    epochs: &EpochMemory,
    replicas: &[String],
    output: &Output,
) -> Result<(), Failure> {
    let proof = files::read(path, blindnotary_proof::MAX_FILE)?;
    let log = LogClient::anonymous(replicas, epochs);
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
        let live = log.find(session, true, deadline).await.map_err(Failure::log_unavailable)?;
        let is_recovered = matches!(live, Some((Entry::Recovered(_), _)));
        let Some((_, receipt)) = live.filter(|(entry, receipt)| {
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
        sessions.push(json!({
            "session": session, "notary": notary, "index": now_at, "entries": size, "recovered": is_recovered,
        }));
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
