//! Promise 5.

use super::verdict::Verdict;
use crate::record::{Call, Effect, Errand, Fault, Kind, Ms, Outcome, Record};

/// How long the bank waits for a handshake.
const BANK_LIMIT_MS: Ms = 30_000;
/// A client hangs up on a notary that is silent for longer, and so never reads a later refusal.
const SILENCE_MS: Ms = 1000;
/// The longest wait of a borrower who counts as shielded from a crowd.
const SHIELDED_MS: Ms = 10_000;

/// Refusals carry a hint that the client obeys, and an admitted session ends in time, one way or the other.
pub fn overload(record: &Record) -> Verdict {
    let mut verdict =
        Verdict::new("5. Refusals carry a hint, and admitted sessions end within the bank's 30 s");
    for errand in &record.history.errands {
        hints(errand, &mut verdict);
        let id = errand.id;
        let kept = errand.bank_kept;
        verdict.require(kept < BANK_LIMIT_MS, format_args!("errand {id} kept the bank for {kept} ms"));
        match &errand.outcome {
            Outcome::Hung => verdict.require(false, format_args!("errand {id} never ended")),
            Outcome::Failed { message, by_server, refusal, retry_after_ms, kind } => {
                verdict.require(!by_server, format_args!("errand {id} was failed by the bank: {message}"));
                verdict.require(
                    !refusal || retry_after_ms.is_some(),
                    format_args!("errand {id} was refused for good"),
                );
                // Nobody here cheats, so a crash must not pass for cheating, or for a bug.
                let clean =
                    !["notary_misbehaved", "check_failed", "malformed", "internal"].contains(&kind.as_str());
                verdict.require(clean, format_args!("errand {id} didn't end cleanly: {message}"));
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
    let longest = record.history.errands.iter().map(|errand| errand.bank_kept).max().unwrap_or(0);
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
    let came = || record.history.errands.iter().filter(|errand| during.contains(&errand.began));
    verdict.require(came().all(|errand| errand.kind != Kind::Crowd), "a crowd met no refusal");
    let judged: Vec<_> =
        came().filter(|errand| matches!(errand.kind, Kind::Get | Kind::Post | Kind::Pair)).collect();
    verdict.needs(judged.len(), "borrowers who were not refused during another's crowd");
    for Errand { id, outcome, began, ended, .. } in judged {
        verdict.require(
            matches!(outcome, Outcome::Proved { .. }) && ended - began <= SHIELDED_MS,
            format_args!(
                "nobody was refused during a crowd, and errand {id} had no proof in {SHIELDED_MS} ms"
            ),
        );
    }
}

fn hints(errand: &Errand, verdict: &mut Verdict) {
    for (position, Call { notary, asked, refusal, .. }) in errand.calls.iter().enumerate() {
        let Some(refusal) = refusal else { continue };
        let id = errand.id;
        let hint = Ms::from(refusal.retry_after_ms.unwrap_or(0));
        verdict.require(
            hint > 0,
            format_args!("{notary} refused errand {id} as {} with no hint", refusal.reason),
        );
        if refusal.at >= asked + SILENCE_MS {
            continue;
        }
        let mut hellos = errand.calls[position + 1..].iter().filter(|call| call.offer.is_some());
        let early = hellos.any(|call| call.notary == *notary && call.asked < refusal.at + hint);
        verdict
            .require(!early, format_args!("errand {id} asked {notary} again before its hint of {hint} ms"));
    }
}
