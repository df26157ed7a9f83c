//! The two targets for failover. They are judged from what the observers saw, so they hold for faults that
//! the tester didn't make, too.

use std::collections::BTreeMap;
use std::ops::Range;

use super::verdict::Verdict;
use crate::record::{Call, Effect, Fault, Job, Kind, Ms, Outcome, Poll, Record, Reply};

/// The log must confirm again within this long, if it has a quorum.
const STALL_LIMIT_MS: Ms = 2000;
/// The longest wait for a proof, whether or not the record shows that a fault hit the borrower.
const WAIT_LIMIT_MS: Ms = 5000;
/// The archive may lack what was confirmed for this long before every disk was lost.
const LOSS_LIMIT_MS: Ms = 5000;
/// How long a POST that has left waits for a silent notary, since it can't go to another.
const POST_PATIENCE_MS: Ms = 10_000;
/// A pause between receipts that is shorter than this is no stall.
const STALL_MS: Ms = 250;
/// Notaries and borrowers take this long to notice that a halted log is back.
const AFTERMATH_MS: Ms = 2000;
/// The borrowers whose waits and failures are judged.
const TIMED: [Kind; 8] = [
    Kind::Get,
    Kind::Post,
    Kind::OpenPost,
    Kind::Pair,
    Kind::Prepared,
    Kind::Ready,
    Kind::Relayed,
    Kind::Weak,
];

/// A pause between two receipts.
struct Stall {
    during: Range<Ms>,
    /// The log had no quorum.
    halt: bool,
    /// The leader was lost.
    election: bool,
}

/// Losing the leader stalls the log for under 2 s, and a borrower waits at most 5 s.
pub fn timing(record: &Record) -> Verdict {
    let mut verdict =
        Verdict::new("Failover: the log stalls for under 2 s, and a borrower waits at most 5 s");
    let stalls = stalls(record);
    let lengths = |chosen: fn(&Stall) -> bool| {
        stalls
            .iter()
            .filter(|stall| chosen(stall))
            .map(|stall| stall.during.end - stall.during.start)
            .collect()
    };
    verdict.spread("stalls on losing the leader", lengths(|stall| !stall.halt && stall.election));
    verdict.spread("other stalls with a quorum", lengths(|stall| !stall.halt && !stall.election));
    verdict.spread("halts without a quorum", lengths(|stall| stall.halt));
    for Stall { during, .. } in stalls.iter().filter(|stall| !stall.halt) {
        let length = during.end - during.start;
        let cause = cause(record, during);
        verdict.require(
            length < STALL_LIMIT_MS,
            format_args!("a stall of {length} ms at {}{cause}", during.start),
        );
    }

    judge_losses(record, &mut verdict);

    let halts = stalls
        .iter()
        .filter(|stall| stall.halt)
        .map(|stall| stall.during.start..stall.during.end + AFTERMATH_MS);
    let others = [Effect::Overload, Effect::Stranding, Effect::Storm, Effect::Jump]
        .into_iter()
        .flat_map(|effect| record.faults(effect));
    let excuses: Vec<_> = halts.chain(others.map(|fault| fault.from..fault.to)).collect();
    let mut calm = Vec::new();
    let mut posts = Vec::new();
    let mut lost_posts = Vec::new();
    let mut by_notary = Vec::new();
    let mut by_leader = Vec::new();
    let mut excused = Vec::new();
    let mut weak = Vec::new();
    let mut far = Vec::new();
    let mut failures = BTreeMap::<_, usize>::new();
    for job in record.history.jobs.iter().filter(|job| TIMED.contains(&job.kind)) {
        let during = job.began..job.ended;
        if let Outcome::Failed { kind, .. } = &job.outcome {
            *failures.entry(format!("{:?} {kind}", job.kind)).or_default() += 1;
        }
        if excuses.iter().any(|excuse| overlap(excuse, &during)) {
            excused.push(job);
        } else if is_lost_post(job) {
            // It must fail, since it can't be sent again.
            lost_posts.push(job);
        } else if job.kind == Kind::Weak {
            // Its link alone takes longer than the limit, but it must not fail.
            weak.push(job);
        } else if is_cut_off_post(record, job) {
            posts.push(job);
        } else if is_far(job) {
            far.push(job);
        } else if job.calls.iter().any(|call| call.served() && (call.attested.is_none() || call.reply_lost)) {
            by_notary.push(job);
        } else if stalls.iter().any(|stall| stall.election && overlap(&stall.during, &during)) {
            by_leader.push(job);
        } else if job.kind.is_post() {
            // It may have sat out its notary's pause, since it can't go to another once it has left.
            posts.push(job);
        } else {
            calm.push(job);
        }
    }
    let waits = |jobs: &[&Job]| jobs.iter().map(|job| wait(job)).collect();
    for kind in TIMED {
        let unhurt = calm.iter().chain(&posts).filter(|job| job.kind == kind);
        verdict.spread(&format!("of kind {kind:?}, not hit"), unhurt.map(|job| wait(job)).collect());
    }
    judge_posts(record, &posts, &lost_posts, &mut verdict);
    // Whether a handshake ends before a login does is a matter of speed.
    if record.has_ready_load() {
        let ready = record.history.jobs.iter().filter(|job| job.was_ready && wait(job) < Ms::MAX);
        verdict.needs(ready.count(), "proofs whose session was ready before the login");
    }
    verdict.spread("borrowers on weak links", waits(&weak));
    let is_untroubled = |job: &&&Job| cause(record, &(job.began - job.prepared..job.ended)).is_empty();
    let strayed = far.iter().filter(is_untroubled).count();
    let untroubled = strayed + calm.iter().chain(&posts).filter(is_untroubled).count();
    verdict.require(
        strayed <= untroubled.div_ceil(100),
        format_args!("with no fault, {strayed} of {untroubled} borrowers went to another region"),
    );
    for job in calm.iter().chain(&far).chain(&posts).chain(&by_notary).chain(&by_leader).chain(&weak) {
        if let Outcome::Failed { message, .. } = &job.outcome {
            verdict
                .require(false, format_args!("job {} failed with the fleet in service: {message}", job.id));
        }
    }
    for (what, judged) in [
        ("borrowers not hit", calm),
        ("borrowers who lost their notary", by_notary),
        ("borrowers during an election", by_leader),
        ("borrowers served by another region", far),
    ] {
        verdict.spread(what, waits(&judged));
        for job in judged.iter().filter(|job| wait(job) > WAIT_LIMIT_MS) {
            let id = job.id;
            let wait = spell(wait(job));
            let cause = cause(record, &(job.began..job.ended));
            verdict.require(false, format_args!("job {id}, one of the {what}, waited {wait}{cause}"));
        }
    }
    verdict.spread("borrowers during a halt, a storm, a crowd or a stranded notary", waits(&excused));
    verdict.evidence.push(format!("failed: {failures:?}"));
    verdict
}

fn judge_losses(record: &Record, verdict: &mut Verdict) {
    let mut lengths = Vec::new();
    for disaster in &record.history.disasters {
        let lost = record
            .history
            .appends
            .iter()
            .filter(|it| it.entry().is_some_and(|entry| disaster.took(&entry, it.ended)));
        let length = lost.map(|append| disaster.at.saturating_sub(append.ended)).max().unwrap_or(0);
        verdict
            .require(length <= LOSS_LIMIT_MS, format_args!("the archive lacked the last {}", spell(length)));
        lengths.push(length);
    }
    verdict.spread("losses of every disk, with the entries that the archive lacked", lengths);
}

/// A POST that keeps its session may add its notary's pause to the usual wait. One that loses it is soon told.
fn judge_posts(record: &Record, kept: &[&Job], lost: &[&Job], verdict: &mut Verdict) {
    verdict.spread("POSTs that kept their session", kept.iter().map(|job| wait(job)).collect());
    let are_faults_known = record.history.halts_declared || record.faults(Effect::Loss).next().is_some();
    for job in kept {
        let faults = record.faults(Effect::Loss);
        let hit = faults.map(|fault| fault.to.min(job.ended).saturating_sub(fault.from.max(job.began)));
        let pause = if are_faults_known { hit.sum::<Ms>().min(POST_PATIENCE_MS) } else { POST_PATIENCE_MS };
        let (id, waited, cause) = (job.id, spell(wait(job)), cause(record, &(job.began..job.ended)));
        verdict.require(
            wait(job) <= WAIT_LIMIT_MS + pause,
            format_args!("job {id}, a POST that kept its session, waited {waited}{cause}"),
        );
    }

    let untold = |job: &Job| {
        let steps = job.calls.iter().flat_map(|it| [it.requested_at, it.committed, it.released, it.proved]);
        job.ended.saturating_sub(steps.flatten().max().unwrap_or(job.began))
    };
    verdict.spread(
        "lost POSTs, from their last step to the error",
        lost.iter().map(|job| untold(job)).collect(),
    );
    for job in lost {
        let (id, waited, cause) = (job.id, spell(untold(job)), cause(record, &(job.began..job.ended)));
        verdict.require(
            untold(job) <= POST_PATIENCE_MS,
            format_args!("job {id}, a lost POST, was told after {waited}{cause}"),
        );
    }
}

impl Verdict {
    /// Notes how some lengths of time are spread.
    fn spread(&mut self, what: &str, mut lengths: Vec<Ms>) {
        lengths.sort_unstable();
        let Some(last) = lengths.last() else { return };
        let [median, p99] = [50, 99].map(|percent| testbed::percentile(&lengths, percent).unwrap_or(*last));
        let [median, high, last] = [median, p99, *last].map(spell);
        self.saw(lengths.len(), &format!("{what}: median {median}, p99 {high}, longest {last}"));
    }
}

fn stalls(record: &Record) -> Vec<Stall> {
    let confirmed = record.history.appends.iter().filter(|append| append.receipt.is_some());
    let mut times: Vec<_> = confirmed.map(|append| append.ended).collect();
    // A stall that never ended lasts to the end of the record.
    times.extend(
        record.history.appends.iter().filter(|append| !append.refused).map(|append| append.ended).max(),
    );
    times.sort_unstable();
    let pauses =
        times.windows(2).map(|pair| pair[0]..pair[1]).filter(|pause| pause.end - pause.start >= STALL_MS);
    let judge = |during: Range<Ms>| {
        let polls = |from, to| record.history.polls.iter().filter(move |it| (from..to).contains(&it.asked));
        // A quorum must have been there for as long as the log had to answer.
        let window = || polls(during.start, during.end.min(during.start + STALL_LIMIT_MS));
        let seats = record.history.replicas;
        let steady = (0..seats).filter(|&seat| {
            let mut own = window().filter(|poll| poll.seat == seat).peekable();
            own.peek().is_some() && own.all(|poll| matches!(poll.answer, Reply::Served { voter: true, .. }))
        });
        let declared = record
            .faults(Effect::NoQuorum)
            .chain(record.faults(Effect::Storm))
            .chain(record.faults(Effect::Jump))
            .any(|fault| overlap(&(fault.from..fault.to), &during));
        let term_by = |time| polls(0, time).filter_map(term).max();
        let election = term_by(during.start) < term_by(during.end + STALL_MS);
        let inferred = !record.history.halts_declared && steady.count() <= seats / 2;
        Stall { halt: declared || inferred, election, during }
    };
    pauses.map(judge).collect()
}

fn term(poll: &Poll) -> Option<u64> {
    if let Reply::Served { term, .. } = poll.answer { Some(term) } else { None }
}

fn is_far(job: &Job) -> bool {
    job.calls.iter().any(|call| call.far && call.served())
}

/// Whether a POST had to sit out the loss of its notary's region, since it had left by then.
fn is_cut_off_post(record: &Record, job: &Job) -> bool {
    let sat_out = |call: &Call, fault: &Fault| {
        fault.cut_off.contains(&call.notary)
            && call.requested_at.is_some_and(|at| overlap(&(at..job.ended), &(fault.from..fault.to)))
    };
    job.kind.is_post()
        && job.calls.iter().any(|call| record.faults(Effect::Loss).any(|fault| sat_out(call, fault)))
}

/// Whether a POST left, and its notary was lost before the attestation.
fn is_lost_post(job: &Job) -> bool {
    let lost = matches!(&job.outcome, Outcome::Failed { kind, .. } if kind == "notary_lost" || kind == "notary_silent");
    lost && job.kind.is_post() && job.calls.iter().any(|call| call.requested && call.attested.is_none())
}

/// A failure counts as infinite.
fn wait(job: &Job) -> Ms {
    if matches!(job.outcome, Outcome::Proved { .. }) { job.ended - job.began } else { Ms::MAX }
}

fn spell(length: Ms) -> String {
    if length == Ms::MAX { "for ever".into() } else { format!("{:.2} s", length as f64 / 1e3) }
}

fn overlap(one: &Range<Ms>, other: &Range<Ms>) -> bool {
    one.start < other.end && other.start < one.end
}

fn cause(record: &Record, during: &Range<Ms>) -> String {
    let faults = record.history.faults.iter().filter(|fault| overlap(&(fault.from..fault.to), during));
    faults.map(|fault| format!(", during {}", fault.what)).collect()
}
