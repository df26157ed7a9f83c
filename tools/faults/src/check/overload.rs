//! Promise 5.

use super::verdict::Verdict;
use crate::record::{Call, Effect, Fault, Job, Kind, Ms, Outcome, Record};

/// How long the bank waits for a handshake.
const BANK_LIMIT_MS: Ms = 30_000;
/// A client hangs up on a notary that is silent for longer, and so never reads a later refusal.
const SILENCE_MS: Ms = 1000;
/// The longest wait of a borrower who counts as shielded from a crowd.
const SHIELDED_MS: Ms = 10_000;

/// Refusals carry a hint that the client obeys, and an admitted session ends in time, one way or the other.
pub fn overload(record: &Record) -> Verdict {
    let mut verdict =
        Verdict::new("5. Refusals carry a hint, and no admitted session keeps its bank waiting for 30 s");
    for job in &record.history.jobs {
        hints(job, &mut verdict);
        advice(record, job, &mut verdict);
        let id = job.id;
        let kept = job.bank_kept;
        verdict.require(kept < BANK_LIMIT_MS, format_args!("job {id} kept the bank for {kept} ms"));
        match &job.outcome {
            Outcome::Hung => verdict.require(false, format_args!("job {id} never ended")),
            Outcome::Failed { message, by_server, refusal, retry_after_ms, kind, .. } => {
                verdict.require(!by_server, format_args!("job {id} was failed by the bank: {message}"));
                verdict.require(
                    !refusal || retry_after_ms.is_some(),
                    format_args!("job {id} was refused for good"),
                );
                // Nobody here cheats, so a crash must not pass for cheating, or for a bug.
                let clean =
                    !["notary_misbehaved", "check_failed", "malformed", "internal"].contains(&kind.as_str());
                verdict.require(clean, format_args!("job {id} didn't end cleanly: {message}"));
            }
            _ => {}
        }
    }

    for (session, call) in record.sessions() {
        if let Some(reason @ ("check_failed" | "malformed" | "internal")) = call.abort.as_deref() {
            verdict.require(
                false,
                format_args!("{session} didn't end cleanly: the notary aborted with {reason}"),
            );
        }
    }

    let refusals = || record.calls().filter_map(|(_, call)| call.refusal.as_ref());
    for crowd in record.faults(Effect::Overload) {
        refuses_or_shields(record, crowd, &mut verdict);
    }
    verdict.saw(refusals().count(), "refusals");
    verdict.needs(record.sessions().count(), "admitted sessions");
    let longest = record.history.jobs.iter().map(|job| job.bank_kept).max().unwrap_or(0);
    verdict.require(longest > 0, "no connection to a bank was timed");
    verdict
        .evidence
        .push(format!("{longest} ms at most from dialling the bank to the request or the hang-up"));
    verdict
}

/// A crowd of the tester's own must meet a refusal. Of another's, the record shows only the tester's borrowers, whose
/// small tenant is let into the notaries' reserve. So if none of them is refused, all must be served promptly.
fn refuses_or_shields(record: &Record, crowd: &Fault, verdict: &mut Verdict) {
    let during = crowd.from..=crowd.to;
    let mut refusals = record.calls().filter_map(|(_, call)| call.refusal.as_ref());
    if refusals.any(|refusal| during.contains(&refusal.at)) {
        return;
    }
    let came = || record.history.jobs.iter().filter(|job| during.contains(&job.began));
    verdict.require(came().all(|job| job.kind != Kind::Crowd), "a crowd met no refusal");
    let judged: Vec<_> =
        came().filter(|job| matches!(job.kind, Kind::Get | Kind::Post | Kind::Pair)).collect();
    verdict.needs(judged.len(), "borrowers who were not refused during another's crowd");
    for Job { id, outcome, began, ended, .. } in judged {
        verdict.require(
            matches!(outcome, Outcome::Proved { .. }) && ended - began <= SHIELDED_MS,
            format_args!("nobody was refused during a crowd, and job {id} had no proof in {SHIELDED_MS} ms"),
        );
    }
}

/// Every failure says what to do next. Nothing here is the caller's mistake or fails for good, so only three advices fit.
fn advice(record: &Record, job: &Job, verdict: &mut Verdict) {
    let Outcome::Failed { advice, retry_after_ms, message, .. } = &job.outcome else { return };
    let took_effect =
        job.kind.is_post() && record.history.requests.iter().any(|request| request.job == job.id);
    let fits = match advice.as_deref() {
        Some("check_outcome") => job.kind.is_post(),
        Some("retry") => !took_effect && retry_after_ms.is_some(),
        Some("log_in_again") => !took_effect,
        _ => false,
    };
    let advice = advice.as_deref().unwrap_or("nothing");
    verdict.require(fits, format_args!("job {}, a {:?}, was advised {advice}: {message}", job.id, job.kind));
}

fn hints(job: &Job, verdict: &mut Verdict) {
    for (position, Call { notary, asked, refusal, .. }) in job.calls.iter().enumerate() {
        let Some(refusal) = refusal else { continue };
        let id = job.id;
        let hint = Ms::from(refusal.retry_after_ms.unwrap_or(0));
        verdict
            .require(hint > 0, format_args!("{notary} refused job {id} as {} with no hint", refusal.reason));
        if refusal.at >= asked + SILENCE_MS {
            continue;
        }
        let mut hellos = job.calls[position + 1..].iter().filter(|call| call.offer.is_some());
        let early = hellos.any(|call| call.notary == *notary && call.asked < refusal.at + hint);
        verdict.require(!early, format_args!("job {id} asked {notary} again before its hint of {hint} ms"));
    }
}
