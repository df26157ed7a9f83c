//! Promise 1.

use blindnotary_trust::SessionId;

use super::lookup::{by_session, is_within};
use super::verdict::Verdict;
use crate::record::{Call, Effect, Kind, Line, Outcome, Record};

/// A share leaves a notary only after the commitment is durably logged, and withholding gets a borrower nothing.
pub fn release(record: &Record) -> Verdict {
    let mut verdict = Verdict::new("1. A share is released only after its commitment is logged");
    for (seat, dump) in record.logs() {
        let commitments = by_session(dump, Line::COMMITMENT);
        let attestations = by_session(dump, Line::ATTESTATION);
        for (session, call) in record.sessions() {
            let logged = commitments.contains_key(&session);
            let released = call.released.is_some() || call.decrypted;
            verdict.require(
                logged || !released || was_among_the_lost(record, session, call),
                format_args!("{session} was released, and seat {seat} lacks its commitment"),
            );
            verdict.require(
                !logged || call.committed.is_some(),
                format_args!("seat {seat} has a commitment that {session} never made"),
            );
            verdict.require(
                !attestations.contains_key(&session) || call.proved.is_some(),
                format_args!("seat {seat} attests {session}, whose borrower never proved its honesty"),
            );
        }
    }

    let mut held_up = 0;
    for (session, call) in record.sessions() {
        let in_order = call.committed.is_some_and(|committed| call.released.is_none_or(|at| committed <= at));
        verdict.require(
            in_order || (call.released.is_none() && !call.decrypted),
            format_args!("{session} was released before its borrower had committed"),
        );
        for fault in record.faults(Effect::NoQuorum) {
            held_up += usize::from(is_within(fault, call.committed, call.committed));
            verdict.require(
                !is_within(fault, call.committed, call.released),
                format_args!("{session} was released while the log had no quorum: {}", fault.what),
            );
        }
    }

    // Or a session whose steps the tester had missed would pass every check of order.
    for (session, call) in record.sessions() {
        verdict.require(
            call.attested.is_none() || call.released.is_some(),
            format_args!("the tester missed the release in {session}"),
        );
    }

    let withholders = [Kind::WithholdsCommitment, Kind::WithholdsLastByte, Kind::WithholdsProof];
    let withholders = record.history.jobs.iter().filter(|job| withholders.contains(&job.kind));
    for job in withholders.clone() {
        let proved = matches!(job.outcome, Outcome::Proved { .. });
        verdict.require(!proved, format_args!("job {} withheld a message and got a proof", job.id));
    }
    verdict.needs(record.sessions().filter(|(_, call)| call.released.is_some()).count(), "releases");
    verdict.needs(withholders.filter(|job| job.outcome == Outcome::Left).count(), "borrowers who withheld");
    verdict.needs(record.logs().count(), "replicas' logs");
    verdict.saw(held_up, "commitments sent while the log had no quorum");
    verdict
}

/// Whether a disaster took the session's commitment, which must have been found on a quorum of the destroyed disks. Its
/// receipt may have been on its way, but the share must be from before the restore, and after all that the archive had.
fn was_among_the_lost(record: &Record, session: SessionId, call: &Call) -> bool {
    record.history.disasters.iter().any(|disaster| {
        let appends = record.history.appends.iter().filter(|append| append.ended < disaster.restored);
        let kept =
            appends.filter(|append| append.entry().is_some_and(|entry| !disaster.took(&entry, append.ended)));
        record.history.destroyed.contains(&session)
            && session.time_ms() < disaster.restored
            && call.committed.is_some_and(|at| at <= disaster.at)
            && call.released.is_some_and(|at| at < disaster.restored)
            && call.released >= kept.map(|append| append.sent).max()
    })
}
