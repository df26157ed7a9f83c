//! Promise 3.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::hash::Hash;

use super::lookup::by_session;
use super::verdict::Verdict;
use crate::record::{Call, Job, Kind, Line, Outcome, Record, Tls};

/// The most sessions of one job that may get as far as the bank. Each lets a notary test a guess.
const MAX_HANDSHAKES: usize = 3;

/// An id gets one commitment and one attestation at most, and nothing secret or unsafe is ever repeated.
pub fn once(record: &Record) -> Verdict {
    let mut verdict = Verdict::new("3. One commitment for each id, and nothing is resumed or reused");
    for (seat, dump) in record.logs() {
        for kind in [Line::COMMITMENT, Line::ATTESTATION] {
            let sessions = dump.iter().filter(|line| line.counts_as(kind)).filter_map(|line| line.session);
            distinct(&mut verdict, &format!("seat {seat}'s {kind} of"), sessions);
        }
        let commitments = by_session(dump, Line::COMMITMENT);
        for (session, line) in by_session(dump, Line::ATTESTATION) {
            let committed =
                commitments.get(&session).is_some_and(|it| it.index < line.index && it.digest == line.digest);
            verdict.require(committed, format_args!("seat {seat} attests {session} without that commitment"));
        }
    }
    let appends = &record.history.appends;
    let confirmed = appends.iter().filter(|append| append.receipt.is_some());
    distinct(&mut verdict, "a receipt for", confirmed.map(|append| append.session));
    verdict.needs(appends.iter().filter(|append| append.refused).count(), "rival commitments refused");

    let sessions = distinct(&mut verdict, "the admission of", record.sessions().map(|(session, _)| session));
    verdict.needs(sessions, "session ids");
    let randoms = distinct(&mut verdict, "the client random", record.history.client_randoms.iter());
    verdict.needs(randoms, "client randoms");
    let shares = record.sessions().filter_map(|(_, call)| call.notary_share.as_ref());
    let shares = distinct(&mut verdict, "the notary's public share", shares);
    verdict.needs(shares, "public shares of notaries");
    distinct(&mut verdict, "the offer", record.calls().filter_map(|(_, call)| call.offer.as_ref()));
    // An X25519 share looks like any other bytes.
    for (job, call) in record.calls().filter(|(job, _)| job.tls != Tls::X25519) {
        let seen = call.notary_share.is_some() || !call.requested;
        verdict.require(seen, format_args!("the tester missed the notary's public share in job {}", job.id));
    }

    requests(record, &mut verdict);
    pins(record, &mut verdict);
    verdict
}

/// A request with a PIN gets no session after one that it has lost, and its borrower is told to log in again.
fn pins(record: &Record, verdict: &mut Verdict) {
    let mut losers = 0;
    for Job { id, calls, outcome, .. } in record.history.jobs.iter().filter(|job| job.kind == Kind::Pin) {
        let lost = calls.iter().filter(|call| call.released.is_none());
        let Some(lost_at) = lost.filter_map(|call| call.requested_at).min() else { continue };
        losers += 1;
        verdict.require(
            calls.iter().all(|call| call.bank_dialled.is_none_or(|at| at <= lost_at)),
            format_args!("job {id} risked its PIN in a second session"),
        );
        verdict.require(
            matches!(outcome, Outcome::Failed { advice: Some(advice), .. } if advice == "log_in_again"),
            format_args!("job {id} lost a session with its PIN, and wasn't told to log in again"),
        );
    }
    verdict.saw(losers, "requests with a PIN that lost their one session");
}

fn requests(record: &Record, verdict: &mut Verdict) {
    let mut received = HashMap::<usize, usize>::new();
    for request in record.history.requests.iter().filter(|request| request.method == "POST") {
        *received.entry(request.job).or_default() += 1;
    }
    let mut interrupted = 0;
    for job in &record.history.jobs {
        let id = job.id;
        let times = received.get(&job.id).copied().unwrap_or(0);
        verdict.require(times <= 1, format_args!("the bank got job {id}'s POST {times} times"));
        if let (true, 1.., Outcome::Failed { retry_after_ms, .. }) = (job.kind.is_post(), times, &job.outcome)
        {
            interrupted += 1;
            verdict.require(retry_after_ms.is_none(), format_args!("job {id} was told to repeat its POST"));
        }
        // A template's requests may each get a session of their own, so only its lost sessions count.
        let counts = |call: &&Call| call.requested && (job.kind != Kind::Pair || call.attested.is_none());
        let requested = job.calls.iter().filter(counts).count();
        verdict.require(requested <= MAX_HANDSHAKES, format_args!("job {id} sent {requested} requests"));
    }
    verdict.needs(received.len(), "POSTs");
    verdict.saw(interrupted, "of them interrupted after the bank had them");
}

/// Reports each repeat among `values`, and counts the different ones.
fn distinct<T: Copy + Eq + Hash + Display>(
    verdict: &mut Verdict,
    what: &str,
    values: impl Iterator<Item = T>,
) -> usize {
    let mut seen = HashSet::new();
    for value in values {
        verdict.require(seen.insert(value), format_args!("{what} {value} came twice"));
    }
    seen.len()
}
