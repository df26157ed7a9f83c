//! Each checker passes the record of a real run, and fails it once it has been doctored.

use std::fs;
use std::path::Path;

use faults::check::{self, Lender, Verdict};
use faults::load::Workload;
use faults::local::{self, Scenario};
use faults::record::{
    Call, Disaster, Effect, Fault, Job, Kind, Line, Ms, Outcome, Record, Refusal, Reply, Tls,
};

/// Some words of the violation that must be reported, and the change that must cause it.
type Doctoring = (&'static str, fn(&mut Record));

#[test]
fn each_checker_passes_a_real_record_and_fails_a_doctored_one() {
    let dir = tempfile::tempdir().unwrap();
    let only = [
        "kill-notary-at-reply",
        "rotate",
        "empty-disk-follower",
        "kill-notary-at-release",
        "kill-notary-with-pin",
    ];
    let only = only.iter().map(|name| name.parse().unwrap()).collect();
    let scenario = Scenario {
        notaries: 2,
        replicas: 3,
        distances: None,
        short: false,
        only,
        rounds: 1,
        calm: 500,
        previous: None,
        s3: false,
    };
    let workload =
        Workload { seed: 1, rate: 1, link: testbed::link::Shape::OPEN, slow: false, mixed: true, tenants: 1 };
    local::run(&testbed::binary().unwrap(), &scenario, &workload, dir.path()).unwrap();
    let record = Record::load(dir.path()).unwrap();
    for verdict in check::promises(&record).unwrap() {
        assert!(verdict.holds(), "{verdict}");
    }

    // Version 1 of the file names these otherwise than the code does.
    let history = fs::read_to_string(dir.path().join("history.json")).unwrap();
    for key in ["errands", "readings", "errand"] {
        assert!(history.contains(&format!("\"{key}\":")), "{key}");
    }

    let lender = Lender::load(dir.path()).unwrap();
    assert_caught(&record, check::release, RELEASE);
    assert_caught(&record, check::saved, SAVED);
    assert_caught(&record, check::once, ONCE);
    assert_caught(&record, |record| check::proofs(record, |proof| lender.verify(proof)), PROOFS);
    assert_caught(&record, check::overload, OVERLOAD);
    bad_proofs_are_caught(&record, &lender, dir.path());

    // The real run's times depend on the machine, so they are replaced.
    let mut steady = record.clone();
    keep_time(&mut steady);
    assert!(check::timing(&steady).holds(), "{}", check::timing(&steady));
    assert_caught(&steady, check::timing, TIMING);

    let within_limits: [fn(&mut Record); 5] = [
        |it| keep_post(it, 5000, 0),
        |it| keep_post(it, 8000, 3000),
        |it| lose_post(it, 10_000),
        |it| cut_post_off(it, 14_000),
        |it| stray_after_a_fault(it, 1001),
    ];
    for change in within_limits {
        let mut record = steady.clone();
        change(&mut record);
        assert!(check::timing(&record).holds(), "{}", check::timing(&record));
    }

    // Somebody else's crowd need not get the tester's borrowers refused.
    declare(&mut steady, Effect::Overload);
    assert!(check::overload(&steady).holds(), "{}", check::overload(&steady));
    assert_caught(&steady, check::overload, UNREFUSED);
}

#[test]
fn a_disaster_excuses_only_what_the_archive_lacked_and_no_proof_has() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = Scenario {
        notaries: 2,
        replicas: 3,
        distances: None,
        short: false,
        only: vec!["lose-every-disk".parse().unwrap()],
        rounds: 1,
        calm: 3000,
        previous: None,
        s3: false,
    };
    let workload = Workload {
        seed: 1,
        rate: 2,
        link: testbed::link::Shape::OPEN,
        slow: false,
        mixed: false,
        tenants: 1,
    };
    local::run(&testbed::binary().unwrap(), &scenario, &workload, dir.path()).unwrap();
    let record = Record::load(dir.path()).unwrap();
    for verdict in check::promises(&record).unwrap() {
        assert!(verdict.holds(), "{verdict}");
    }
    assert_caught(&record, check::saved, SAVED_IN_A_DISASTER);
    assert_caught(
        &record,
        check::timing,
        &[("the archive lacked the last", |record| {
            *disaster(record) = Disaster { at: Ms::MAX, kept: 0, restored: Ms::MAX };
        })],
    );
    assert_caught(&record, check::release, RELEASE_IN_A_DISASTER);
    // Each attestation that the disaster took has a commitment, which the archive had or the disks were seen to have.
    let kept = &record.dumps[0][..record.history.disasters[0].kept as usize];
    for (session, call) in record.sessions() {
        if call.attested.as_ref().is_some_and(|it| record.is_lost(&it.entry, it.at)) {
            let is_kept = kept.iter().any(|line| line.session == Some(session));
            assert_ne!(is_kept, record.history.destroyed.contains(&session), "{session}");
        }
    }

    let mut excused = record.clone();
    lose_commitment(&mut excused, |it| (it.at - 1, it.restored - 1));
    assert!(check::release(&excused).holds(), "{}", check::release(&excused));
    let mut excused = record.clone();
    lose_last_append(&mut excused, |it| it.restored - 1);
    let verdict = check::saved(&excused);
    assert!(!verdict.violations.iter().any(|it| it.contains("lost the")), "{verdict}");
}

/// Moves a session from before the disaster out of a log and onto the destroyed disks, and sets the times of its
/// commitment and its release.
fn lose_commitment(record: &mut Record, times: fn(Disaster) -> (Ms, Ms)) {
    let disaster = *disaster(record);
    let mut calls = record.history.jobs.iter_mut().flat_map(|job| &mut job.calls);
    let call = calls.find(|call| call.released.is_some_and(|at| at <= disaster.at)).unwrap();
    let (session, (committed, released)) = (call.admitted.unwrap().1, times(disaster));
    (call.committed, call.released) = (Some(committed), Some(released));
    record.dumps[0].retain(|line| line.session != Some(session));
    record.history.destroyed.push(session);
}

/// Makes the last receipt one that no log bears out, for a session from before the disaster, and sets when it came.
fn lose_last_append(record: &mut Record, time: fn(Disaster) -> Ms) {
    let ended = time(*disaster(record));
    let early = record.history.appends.iter().map(|append| append.session).min_by_key(|it| it.time_ms());
    let last = record.history.appends.iter_mut().rfind(|append| append.receipt.is_some()).unwrap();
    (last.session, last.ended) = (early.unwrap(), ended);
}

const RELEASE_IN_A_DISASTER: &[Doctoring] = &[
    ("lacks its commitment", |record| lose_commitment(record, |_| (1, 2))),
    ("lacks its commitment", |record| lose_commitment(record, |it| (it.at - 1, it.restored))),
    // However early its share left, a commitment that no quorum of disks had is not excused.
    ("lacks its commitment", |record| {
        lose_commitment(record, |it| (it.at - 1, it.at));
        record.history.destroyed.clear();
    }),
    ("lacks its commitment", |record| lose_commitment(record, |it| (it.at + 1, it.at + 2))),
    ("lacks its commitment", |record| lose_commitment(record, |it| (it.restored, it.restored + 1))),
    ("had no quorum", |record| lose_commitment(record, |it| (it.at, it.at + 1))),
    ("had no quorum", |record| lose_commitment(record, |it| (it.restored - 2, it.restored - 1))),
];

fn disaster(record: &mut Record) -> &mut Disaster {
    &mut record.history.disasters[0]
}

const SAVED_IN_A_DISASTER: &[Doctoring] = &[
    ("hasn't recovered the attestation", |record| {
        (disaster(record).kept, disaster(record).restored) = (0, Ms::MAX);
        record.dumps[1].retain(|line| !line.counts_as(Line::ATTESTATION));
    }),
    // The restored log has less than the archive had.
    ("seat 0 lost the commitment", |record| {
        let first = record.history.appends.iter().find_map(|append| append.entry()).unwrap();
        disaster(record).kept = first.index + 1;
        record.dumps[0][first.index as usize].digest = None;
    }),
    ("seat 0 lost the commitment", |record| {
        let last = record.history.appends.iter().rev().find_map(|append| append.entry()).unwrap();
        record.dumps[0][last.index as usize].digest = None;
    }),
    // The restored log confirmed it, though its session is from before.
    ("seat 0 lost the commitment", |record| lose_last_append(record, |it| it.restored)),
    // The histories may differ only beyond the archive.
    ("two different trees", |record| {
        let mut early =
            record.history.polls.iter().find(|it| matches!(it.answer, Reply::Served { .. })).unwrap().clone();
        let Reply::Served { head, .. } = &mut early.answer else { unreachable!() };
        head.root.push('0');
        disaster(record).kept = head.size;
        early.asked = Ms::MAX;
        record.history.polls.push(early);
    }),
];

const RELEASE: &[Doctoring] = &[
    ("lacks its commitment", |record| {
        let session = finished(record).admitted.unwrap().1;
        record.dumps[2].retain(|line| line.session != Some(session));
    }),
    ("released before its borrower had committed", |record| {
        let call = finished(record);
        call.committed = call.released.map(|at| at + 1);
    }),
    ("released before its borrower had committed", |record| withheld(record).released = Some(1)),
    ("released before its borrower had committed", |record| withheld(record).decrypted = true),
    ("released before its borrower had committed", |record| {
        let session = withheld(record).clone();
        let pair = record.history.jobs.iter_mut().find(|job| job.kind == Kind::Pair).unwrap();
        pair.calls.push(Call { spare: false, released: Some(1), ..session });
    }),
    ("missed the release", |record| finished(record).released = None),
    ("never made", |record| finished(record).committed = None),
    ("never proved its honesty", |record| finished(record).proved = None),
    ("while the log had no quorum", |record| declare(record, Effect::NoQuorum)),
    ("withheld a message and got a proof", |record| proved(record).kind = Kind::WithholdsCommitment),
    ("no releases", |record| record.history.jobs.clear()),
];

const SAVED: &[Doctoring] = &[
    ("seat 1 lost the attestation", |record| {
        let index = finished(record).attested.as_ref().unwrap().entry.index;
        record.dumps[1].truncate(index as usize);
    }),
    ("lost the previous release's attestation", |record| {
        let Outcome::Proved { session, index } = proved(record).outcome else { unreachable!() };
        record.history.old_proofs.push((session, index + 1));
    }),
    ("seat 0 lost the commitment", |record| {
        record.history.appends.iter_mut().find(|append| append.receipt.is_some()).unwrap().digest.push('0');
    }),
    ("seats 0 and 2 differ", |record| {
        record.dumps[2].swap(0, 1);
        record.dumps[2][0].index = 0;
        record.dumps[2][1].index = 1;
    }),
    ("without a gap", |record| record.dumps.iter_mut().for_each(|dump| drop(dump.remove(0)))),
    ("two different trees", |record| {
        let mut twin = finished(record).clone();
        twin.attested.as_mut().unwrap().head.root.push('0');
        proved(record).calls.push(twin);
    }),
    ("were confirmed", |record| {
        // The emptied replica's first answer is the same as its very first, which is not a step back
        // once those in between are gone.
        let polls = &mut record.history.polls;
        let down = polls.iter().find(|poll| matches!(poll.answer, Reply::Down)).unwrap().clone();
        polls.retain(|poll| poll.seat == down.seat && matches!(poll.answer, Reply::Served { .. }));
        polls.truncate(1);
        polls.insert(0, down);
    }),
    ("a receipt without a quorum", |record| declare(record, Effect::NoQuorum)),
    ("no proof after the last fault", |record| record.history.jobs.retain(|job| job.kind != Kind::Closing)),
    ("not every replica gave", |record| record.dumps[1].clear()),
    ("log audit", |record| record.history.troubles.push("log audit: failed".into())),
];

const ONCE: &[Doctoring] = &[
    ("seat 0's commitment of", |record| {
        let line = entry(record, Line::COMMITMENT).clone();
        record.dumps[0].push(Line { digest: Some("another".into()), ..line });
    }),
    ("seat 0's attestation of", |record| {
        let line = entry(record, Line::ATTESTATION).clone();
        record.dumps[0].push(line);
    }),
    ("without that commitment", |record| entry(record, Line::ATTESTATION).digest = Some("another".into())),
    ("a receipt for", |record| {
        let receipt = record.history.appends.iter().find_map(|append| append.receipt.clone());
        record.history.appends.iter_mut().for_each(|append| append.receipt = receipt.clone());
    }),
    ("the client random", |record| record.history.client_randoms.extend_from_within(..1)),
    ("the admission of", |record| withheld(record).admitted = finished(record).admitted),
    ("the notary's public share 04", |record| {
        withheld(record).notary_share = finished(record).notary_share.clone()
    }),
    ("the offer", |record| withheld(record).offer = finished(record).offer.clone()),
    ("the tester missed", |record| finished(record).notary_share = None),
    ("POST 2 times", |record| {
        let post = record.history.requests.iter().find(|request| request.method == "POST").unwrap().clone();
        record.history.requests.push(post);
    }),
    ("told to repeat its POST", |record| {
        let post = record.history.requests.iter().find(|request| request.method == "POST").unwrap().job;
        record.history.jobs[post].outcome = failure("notary_lost", Some(1000));
    }),
    ("sent 4 requests", |record| proved(record).calls = vec![finished(record).clone(); 4]),
    ("risked its PIN in a second session", |record| {
        let job = with_pin(record);
        job.calls.push(Call { bank_dialled: Some(job.ended + 1), ..Call::default() });
    }),
    ("wasn't told to log in again", |record| advise(with_pin(record), Some("retry"))),
];

const PROOFS: &[Doctoring] = &[
    ("in place of", |record| proved(record).balance.push('0')),
    ("in place of", |record| record.history.requests.iter_mut().for_each(|request| request.page.push('0'))),
    ("no proofs of kind Relayed", |record| {
        let relayed = record.history.jobs.iter_mut().filter(|job| job.kind == Kind::Relayed);
        relayed.for_each(|job| job.outcome = failure("busy", None));
    }),
    ("no proofs of two requests in one session", |record| {
        let pairs = record.history.jobs.iter_mut().filter(|job| job.kind == Kind::Pair);
        pairs.for_each(|job| job.calls.extend_from_within(..));
    }),
    ("is dated", |record| finished(record).asked += 3_600_000),
    ("an inactive key", |record| record.dumps[0].retain(|line| line.kind != "key_registered")),
    ("from before a rotation", |record| {
        let mut later = finished(record).clone();
        let now = record.history.polls.last().unwrap().asked;
        later.asked = now + 2;
        proved(record).calls.push(later);
        record.history.faults.push(Fault {
            what: String::new(),
            from: now,
            to: now + 1,
            effect: Effect::Rotation,
            cut_off: Vec::new(),
        });
    }),
];

const OVERLOAD: &[Doctoring] = &[
    ("with no hint", |record| finished(record).refusal = Some(refusal(0, None))),
    ("before its hint", |record| {
        let call = finished(record).clone();
        let refused = Call { refusal: Some(refusal(call.asked - 100, Some(101))), ..call.clone() };
        proved(record).calls = vec![refused, call];
    }),
    ("kept the bank for 30000 ms", |record| proved(record).bank_kept = 30_000),
    ("was advised nothing", |record| advise(proved(record), None)),
    ("was advised give_up", |record| advise(proved(record), Some("give_up"))),
    ("was advised retry", |record| advise(proved(record), Some("retry"))),
    ("a Get, was advised check_outcome", |record| {
        proved(record).kind = Kind::Get;
        advise(proved(record), Some("check_outcome"));
    }),
    ("Post, was advised log_in_again", |record| {
        let post = record.history.requests.iter().find(|request| request.method == "POST").unwrap().job;
        advise(&mut record.history.jobs[post], Some("log_in_again"));
    }),
    ("never ended", |record| proved(record).outcome = Outcome::Hung),
    ("refused for good", |record| proved(record).outcome = failure("busy", None)),
    ("failed by the bank", |record| proved(record).outcome = failure("tls", None)),
    ("didn't end cleanly", |record| proved(record).outcome = failure("notary_misbehaved", None)),
    ("aborted with internal", |record| finished(record).abort = Some("internal".into())),
];

const UNREFUSED: &[Doctoring] = &[
    ("a crowd met no refusal", |record| proved(record).kind = Kind::Crowd),
    ("had no proof in", |record| proved(record).ended += 10_001),
    ("had no proof in", |record| proved(record).outcome = failure("unreachable", Some(1000))),
    ("has no borrowers who were not refused", |record| record.history.faults[0].to = 1),
];

const TIMING: &[Doctoring] = &[
    ("kept its session, waited 5.00 s", |record| keep_post(record, 5001, 0)),
    ("kept its session, waited 8.00 s", |record| keep_post(record, 8001, 3000)),
    ("kept its session, waited 15.00 s", |record| keep_post(record, 15_001, 15_000)),
    ("a lost POST, was told after 10.00 s", |record| lose_post(record, 10_001)),
    ("no proofs whose session was ready", |record| {
        let job = proved(record);
        (job.kind, job.was_ready) = (Kind::Ready, false);
    }),
    ("2 of 2 borrowers went to another region", |record| {
        finished(record).far = true;
        record.history.jobs.extend_from_within(..);
    }),
    ("a stall of 2000 ms", |record| record.history.appends.last_mut().unwrap().ended += 2000),
    ("a stall of 2000 ms", |record| {
        record.history.appends.last_mut().unwrap().ended += 2000;
        record.history.polls.iter_mut().for_each(|poll| poll.answer = Reply::Nothing);
        record.history.halts_declared = true;
    }),
    ("another region, waited 5.00 s", |record| {
        finished(record).far = true;
        proved(record).ended += 5001;
    }),
    ("2 of 2 borrowers went to another region", |record| stray_after_a_fault(record, 1000)),
    ("kept its session, waited 14.00 s", |record| cut_post_off(record, 14_001)),
    ("during an election, waited 5.00 s", |record| {
        cut_post_off(record, 5001);
        record.history.faults[0].cut_off = vec!["another notary".into()];
    }),
    ("not hit, waited 6.00 s", |record| proved(record).ended += 6001),
    ("lost their notary, waited 6.00 s", |record| {
        finished(record).reply_lost = true;
        proved(record).ended += 6001;
    }),
    ("lost their notary, waited 6.00 s", |record| {
        // Borrowers who only set up a spare session must not thin out the slow one.
        let mut unharmed = proved(record).clone();
        unharmed.calls.push(Call { spare: true, attested: None, ..finished(record).clone() });
        finished(record).reply_lost = true;
        proved(record).ended += 6001;
        record.history.jobs.extend(vec![unharmed; 500]);
    }),
    ("lost their notary, waited for ever", |record| {
        finished(record).attested = None;
        proved(record).outcome = failure("notary_lost", Some(1000));
    }),
    ("with the fleet in service", |record| proved(record).outcome = failure("unreachable", Some(1000))),
    ("with the fleet in service", |record| {
        proved(record).kind = Kind::Weak;
        proved(record).outcome = failure("unreachable", Some(1000));
    }),
    ("during an election, waited", |record| {
        elect(record);
        proved(record).ended += 7000;
    }),
];

#[track_caller]
fn assert_caught(record: &Record, checker: impl Fn(&Record) -> Verdict, doctorings: &[Doctoring]) {
    for (words, doctor) in doctorings {
        let mut doctored = record.clone();
        doctor(&mut doctored);
        assert_reports(&checker(&doctored), words);
    }
}

#[track_caller]
fn assert_reports(verdict: &Verdict, words: &str) {
    assert!(
        verdict.violations.iter().any(|violation| violation.contains(words)),
        "no {words:?} in\n{verdict}"
    );
}

fn bad_proofs_are_caught(record: &Record, lender: &Lender, dir: &Path) {
    let path = dir.join(format!("proofs/{}.proof", proved(&mut record.clone()).id));
    let mut proof = fs::read(&path).unwrap();
    let shown = lender.verify(&proof).unwrap();
    assert_reports(&check::proofs(record, |_| Ok(shown.clone())), "flipped");
    let ignoring_a_tail = |bytes: &[u8]| lender.verify(&bytes[..bytes.len().min(proof.len())]);
    assert_reports(&check::proofs(record, ignoring_a_tail), "with a byte added");

    *proof.last_mut().unwrap() ^= 1;
    fs::write(&path, proof).unwrap();
    assert_eq!(check::proofs(record, |proof| lender.verify(proof)).violations.len(), 1);
}

/// Leaves one untroubled job, two receipts and one answer from each replica, with no time between them.
fn keep_time(record: &mut Record) {
    const NOW: Ms = 1_000_000;
    let calls = vec![finished(record).clone()];
    let job = Job { kind: Kind::Get, began: NOW, prepared: 0, ended: NOW, calls, ..proved(record).clone() };
    let history = &mut record.history;
    history.jobs = vec![job];
    history.faults = Vec::new();
    history.appends.retain(|append| append.receipt.is_some());
    history.appends.truncate(2);
    history.appends.iter_mut().for_each(|append| append.ended = NOW);
    let served =
        history.polls.iter().find(|it| matches!(it.answer, Reply::Served { voter: true, .. })).unwrap();
    let poll = |asked, seat| faults::record::Poll { seat, asked, ..served.clone() };
    history.polls = [NOW - 1, NOW].iter().flat_map(|&at| [0, 1, 2].map(|seat| poll(at, seat))).collect();
}

/// The job that got its proof with the fewest calls, among those to which every check applies.
fn proved(record: &mut Record) -> &mut Job {
    let jobs = record.history.jobs.iter_mut().filter(|job| job.kind != Kind::Pair && job.tls != Tls::X25519);
    let proved = jobs.filter(|job| matches!(job.outcome, Outcome::Proved { .. }));
    proved.min_by_key(|job| job.calls.len()).unwrap()
}

/// Its session.
fn finished(record: &mut Record) -> &mut Call {
    proved(record).calls.iter_mut().find(|call| call.admitted.is_some() && call.attested.is_some()).unwrap()
}

/// A session that never got its share.
fn withheld(record: &mut Record) -> &mut Call {
    let jobs = record.history.jobs.iter_mut();
    let mut calls = jobs.flat_map(|job| &mut job.calls);
    calls.find(|call| call.admitted.is_some() && call.committed.is_none()).unwrap()
}

fn entry<'a>(record: &'a mut Record, kind: &str) -> &'a mut Line {
    record.dumps[0].iter_mut().find(|line| line.kind == kind).unwrap()
}

/// Adds a fault that lasts the whole run.
fn declare(record: &mut Record, effect: Effect) {
    record.history.faults.push(Fault {
        what: "doctored".into(),
        from: 0,
        to: Ms::MAX,
        effect,
        cut_off: Vec::new(),
    });
}

fn failure(kind: &str, retry_after_ms: Option<u64>) -> Outcome {
    let by_server = kind == "tls";
    let refusal = kind == "busy";
    let advice = Some(if retry_after_ms.is_some() { "retry" } else { "log_in_again" }.into());
    Outcome::Failed { kind: kind.into(), message: String::new(), by_server, refusal, retry_after_ms, advice }
}

fn advise(job: &mut Job, name: Option<&str>) {
    job.outcome = failure("notary_lost", None);
    let Outcome::Failed { advice, .. } = &mut job.outcome else { unreachable!() };
    *advice = name.map(Into::into);
}

/// Makes the only job a POST that waits `wait` ms for its proof, of which a fault takes `pause`.
fn keep_post(record: &mut Record, wait: Ms, pause: Ms) {
    let job = proved(record);
    (job.kind, job.ended) = (Kind::Post, job.began + wait);
    let (from, to) = (job.began - 1000, job.began + pause);
    record.history.faults.push(loss(from, to));
}

fn loss(from: Ms, to: Ms) -> Fault {
    Fault { what: "doctored".into(), from, to, effect: Effect::Loss, cut_off: Vec::new() }
}

/// Has the log pause for a second, and come back with another leader.
fn elect(record: &mut Record) {
    record.history.appends.last_mut().unwrap().ended += 1000;
    let Reply::Served { term, .. } = &mut record.history.polls.last_mut().unwrap().answer else { panic!() };
    *term += 1;
}

/// Makes the only job a POST that waits `wait` ms, while its notary and the leader are cut off for 9 s.
fn cut_post_off(record: &mut Record, wait: Ms) {
    keep_post(record, wait, 9000);
    elect(record);
    finished(record).requested_at = Some(proved(record).began);
    record.history.faults[0].cut_off = vec![finished(record).notary.clone()];
}

/// Has another region serve two jobs, which prepared for `prepared` ms of a login that ended a second after a fault.
fn stray_after_a_fault(record: &mut Record, prepared: Ms) {
    finished(record).far = true;
    let job = proved(record);
    job.prepared = prepared;
    let fault = loss(0, job.began - 1000);
    record.history.faults.push(fault);
    record.history.jobs.extend_from_within(..);
}

/// The job with a PIN whose notary was killed.
fn with_pin(record: &mut Record) -> &mut Job {
    record.history.jobs.iter_mut().rfind(|job| job.kind == Kind::Pin).unwrap()
}

/// Makes the only job a POST that fails `wait` ms after it has left.
fn lose_post(record: &mut Record, wait: Ms) {
    let job = proved(record);
    job.calls = vec![Call { requested: true, requested_at: Some(job.began + 1000), ..Call::default() }];
    (job.kind, job.ended) = (Kind::Post, job.began + 1000 + wait);
    advise(job, Some("check_outcome"));
}

fn refusal(at: Ms, retry_after_ms: Option<u32>) -> Refusal {
    Refusal { at, reason: "busy".into(), retry_after_ms }
}
