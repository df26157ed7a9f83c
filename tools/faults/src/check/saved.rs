//! Promise 2.

use std::collections::HashMap;

use super::lookup::{by_session, is_within};
use super::verdict::Verdict;
use crate::record::{Append, Attested, Effect, Head, Kind, Line, Ms, Outcome, Record, Reply};

/// Something that the log gave a receipt for.
struct Confirmed<'a> {
    at: Ms,
    entry: Line,
    head: &'a Head,
}

/// Whatever had a receipt survives, in one order on every replica, and the fleet comes back by itself.
pub fn saved(record: &Record) -> Verdict {
    let mut verdict = Verdict::new("2. A returned attestation is saved, in one order on every replica");
    verdict.violations.extend(record.history.troubles.iter().cloned());
    verdict.require(record.logs().count() == record.history.replicas, "not every replica gave its log");
    let attestations = record.calls().filter_map(|(_, call)| call.attested.as_ref());
    let mut confirmed: Vec<_> = attestations
        .map(|attested| Confirmed { at: attested.at, entry: attested.entry.clone(), head: &attested.head })
        .collect();
    verdict.needs(confirmed.len(), "attestations returned");
    confirmed.extend(record.history.appends.iter().filter_map(confirmation));
    confirmed.sort_by_key(|confirmed| confirmed.at);
    verdict.saw(confirmed.len(), "receipts in all");

    for (seat, dump) in record.logs() {
        let numbered = dump.iter().zip(0..).all(|(line, index)| line.index == index);
        verdict
            .require(numbered, format_args!("seat {seat}'s entries are not numbered from 0 without a gap"));
        if let Some((line, _)) = dump.iter().zip(&record.dumps[0]).find(|(own, first)| own != first) {
            verdict.require(false, format_args!("seats 0 and {seat} differ at entry {}", line.index));
        }
        for Confirmed { entry, .. } in confirmed.iter().filter(|it| !record.is_lost(&it.entry, it.at)) {
            let kept = dump.get(entry.index as usize) == Some(entry);
            verdict.require(kept, format_args!("seat {seat} lost the {} at {}", entry.kind, entry.index));
        }
        for &(session, index) in &record.history.old_proofs {
            let attests = |line: &Line| line.kind == Line::ATTESTATION && line.session == Some(session);
            let kept = dump.get(index as usize).is_some_and(attests);
            verdict.require(
                kept,
                format_args!("seat {seat} lost the previous release's attestation at {index}"),
            );
        }
    }
    recovered(record, &mut verdict);
    one_tree(record, &confirmed, &mut verdict);
    restarts(record, &confirmed, &mut verdict);

    for fault in record.faults(Effect::NoQuorum) {
        let appends = record.history.appends.iter().filter(|append| append.receipt.is_some());
        let attested =
            record.sessions().map(|(_, call)| (call.proved, call.attested.as_ref().map(|it| it.at)));
        let mut receipts = appends.map(|append| (Some(append.sent), Some(append.ended))).chain(attested);
        let early = receipts.any(|(asked, answered)| is_within(fault, asked, answered));
        verdict.require(!early, format_args!("the log gave a receipt without a quorum: {}", fault.what));
    }

    let mut closing = record.history.jobs.iter().filter(|job| job.kind == Kind::Closing);
    let recovered = closing.any(|job| matches!(job.outcome, Outcome::Proved { .. }));
    verdict.require(recovered, "the fleet gave no proof after the last fault");
    verdict
}

fn confirmation(append: &Append) -> Option<Confirmed<'_>> {
    Some(Confirmed { at: append.ended, entry: append.entry()?, head: &append.receipt.as_ref()?.1 })
}

/// Each attestation that a disaster took, and that a borrower has in a proof, is in the log again.
fn recovered(record: &Record, verdict: &mut Verdict) {
    let in_a_proof = record.calls().filter_map(|(job, call)| {
        let Attested { at, entry, .. } = call.attested.as_ref()?;
        let Outcome::Proved { session, .. } = job.outcome else { return None };
        (entry.session == Some(session) && record.is_lost(entry, *at)).then_some((session, entry))
    });
    let in_a_proof = Vec::from_iter(in_a_proof);
    for (seat, dump) in record.logs() {
        let attestations = by_session(dump, Line::ATTESTATION);
        for (session, entry) in &in_a_proof {
            let is_same = |line: &&Line| {
                (&line.digest, &line.key_digest, &line.key_id)
                    == (&entry.digest, &entry.key_digest, &entry.key_id)
            };
            verdict.require(
                attestations.get(session).is_some_and(is_same),
                format_args!("seat {seat} hasn't recovered the attestation of {session}"),
            );
        }
    }
    if !record.history.disasters.is_empty() {
        verdict.saw(in_a_proof.len(), "attestations lost with every disk, and recovered from proofs");
    }
}

/// The dumps show one order at the end. This shows that nobody saw another on the way.
fn one_tree(record: &Record, confirmed: &[Confirmed<'_>], verdict: &mut Verdict) {
    let disasters = &record.history.disasters;
    let read = record.history.polls.iter().filter_map(|poll| match &poll.answer {
        Reply::Served { head, .. } => Some((disasters.partition_point(|it| it.at < poll.asked), head)),
        _ => None,
    });
    // A receipt may still have been on its way when the disks were lost.
    let shown =
        confirmed.iter().map(|it| (disasters.partition_point(|disaster| disaster.restored < it.at), it.head));
    let mut roots = HashMap::new();
    for (earlier, Head { size, root }) in shown.chain(read) {
        // A restored log gives only the places after its archive to other entries.
        let history = disasters[..earlier].iter().rposition(|disaster| disaster.kept < *size);
        let same = *roots.entry((history, size)).or_insert(root) == root;
        verdict.require(same, format_args!("two different trees of {size} entries were shown"));
    }
}

/// A replica that was down answers with all that was confirmed by then, or not at all.
fn restarts(record: &Record, confirmed: &[Confirmed<'_>], verdict: &mut Verdict) {
    let mut size = 0;
    let sizes = confirmed.iter().filter(|it| !record.is_lost(&it.entry, it.at)).map(|confirmed| {
        size = size.max(confirmed.entry.index + 1);
        (confirmed.at, size)
    });
    let sizes: Vec<_> = sizes.collect();
    let size_before =
        |time| sizes[..sizes.partition_point(|(at, _)| *at < time)].last().map_or(0, |last| last.1);

    let mut restarts = 0;
    for seat in 0..record.history.replicas {
        let mut floor = 0;
        let mut was_down = false;
        let mut disasters = record.history.disasters.iter().peekable();
        for poll in record.history.polls.iter().filter(|poll| poll.seat == seat) {
            if let Some(disaster) = disasters.next_if(|disaster| disaster.at < poll.asked) {
                floor = disaster.kept;
            }
            match &poll.answer {
                Reply::Down => (floor, was_down) = (floor.max(size_before(poll.asked)), true),
                Reply::Nothing => {}
                Reply::Served { head: Head { size, .. }, .. } => {
                    verdict.require(
                        *size >= floor,
                        format_args!(
                            "seat {seat} answered with {size} entries at {}, after {floor} were confirmed",
                            poll.asked
                        ),
                    );
                    restarts += usize::from(std::mem::take(&mut was_down));
                    floor = floor.max(*size);
                }
            }
        }
    }
    verdict.saw(restarts, "restarts of a replica, each read from its first answer on");
}
