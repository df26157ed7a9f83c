//! Each checker passes the record of a real run, and fails it once it has been doctored.

use std::fs;
use std::path::Path;

use faults::check::{self, Lender, Verdict};
use faults::load::Workload;
use faults::local::{self, Plan};
use faults::record::{Answer, Call, Effect, Errand, Fault, Kind, Line, Ms, Outcome, Record, Refusal, Tls};

/// Some words of the violation that must be reported, and the change that must cause it.
type Doctoring = (&'static str, fn(&mut Record));

#[test]
fn each_checker_passes_a_real_record_and_fails_a_doctored_one() {
    let dir = tempfile::tempdir().unwrap();
    let only = ["kill-notary-at-reply", "rotate", "empty-disk-follower", "kill-notary-at-release"];
    let only = only.iter().map(|name| name.parse().unwrap()).collect();
    let plan = Plan {
        notaries: 2,
        replicas: 3,
        distances: None,
        short: false,
        only,
        rounds: 1,
        calm: 500,
        previous: None,
    };
    let workload = Workload { seed: 1, rate: 1, link: testbed::link::Shape::OPEN, slow: false, mixed: true };
    local::run(&testbed::binary().unwrap(), &plan, &workload, dir.path()).unwrap();
    let record = Record::load(dir.path()).unwrap();
    for verdict in check::promises(&record).unwrap() {
        assert!(verdict.holds(), "{verdict}");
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

    // Somebody else's crowd need not get the tester's borrowers refused.
    declare(&mut steady, Effect::Overload);
    assert!(check::overload(&steady).holds(), "{}", check::overload(&steady));
    assert_caught(&steady, check::overload, UNREFUSED);
}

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
    ("never made", |record| finished(record).committed = None),
    ("never proved its honesty", |record| finished(record).proved = None),
    ("while the log had no quorum", |record| declare(record, Effect::NoQuorum)),
    ("withheld a message and got a proof", |record| proved(record).kind = Kind::WithholdsCommitment),
    ("no releases", |record| record.history.errands.clear()),
];

const SAVED: &[Doctoring] = &[
    ("seat 1 lost the attestation", |record| {
        let index = finished(record).attested.as_ref().unwrap().entry.index;
        record.dumps[1].truncate(index as usize);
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
        let readings = &mut record.history.readings;
        let down = readings.iter().find(|reading| matches!(reading.answer, Answer::Down)).unwrap().clone();
        readings
            .retain(|reading| reading.seat == down.seat && matches!(reading.answer, Answer::Served { .. }));
        readings.truncate(1);
        readings.insert(0, down);
    }),
    ("a receipt without a quorum", |record| declare(record, Effect::NoQuorum)),
    ("no proof after the last fault", |record| {
        record.history.errands.retain(|errand| errand.kind != Kind::Closing)
    }),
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
        let post = record.history.requests.iter().find(|request| request.method == "POST").unwrap().errand;
        record.history.errands[post].outcome = failure("notary_lost", Some(1000));
    }),
    ("sent 4 requests", |record| proved(record).calls = vec![finished(record).clone(); 4]),
];

const PROOFS: &[Doctoring] = &[
    ("in place of", |record| proved(record).balance.push('0')),
    ("in place of", |record| record.history.requests.iter_mut().for_each(|request| request.page.push('0'))),
    ("no proofs of kind Relayed", |record| {
        let relayed = record.history.errands.iter_mut().filter(|errand| errand.kind == Kind::Relayed);
        relayed.for_each(|errand| errand.outcome = failure("busy", None));
    }),
    ("is dated", |record| finished(record).asked += 3_600_000),
    ("an inactive key", |record| record.dumps[0].retain(|line| line.kind != "key_registered")),
    ("from before a rotation", |record| {
        let mut later = finished(record).clone();
        let now = record.history.readings.last().unwrap().asked;
        later.asked = now + 2;
        proved(record).calls.push(later);
        record.history.faults.push(Fault {
            what: String::new(),
            from: now,
            to: now + 1,
            effect: Effect::Rotation,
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
    ("2 of 2 borrowers went to another region", |record| {
        finished(record).far = true;
        record.history.errands.extend_from_within(..);
    }),
    ("a stall of 2000 ms", |record| record.history.appends.last_mut().unwrap().ended += 2000),
    ("a stall of 2000 ms", |record| {
        record.history.appends.last_mut().unwrap().ended += 2000;
        record.history.readings.iter_mut().for_each(|reading| reading.answer = Answer::Nothing);
        record.history.halts_declared = true;
    }),
    ("another region, waited 11.00 s", |record| {
        finished(record).far = true;
        proved(record).ended += 11_001;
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
        record.history.errands.extend(vec![unharmed; 500]);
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
        record.history.appends.last_mut().unwrap().ended += 1000;
        let Answer::Served { term, .. } = &mut record.history.readings.last_mut().unwrap().answer else {
            panic!()
        };
        *term += 1;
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

/// Leaves one untroubled errand, two receipts and one answer from each replica, with no time between them.
fn keep_time(record: &mut Record) {
    const NOW: Ms = 1_000_000;
    let calls = vec![finished(record).clone()];
    let errand = Errand { kind: Kind::Get, began: NOW, ended: NOW, calls, ..proved(record).clone() };
    let history = &mut record.history;
    history.errands = vec![errand];
    history.faults = Vec::new();
    history.appends.retain(|append| append.receipt.is_some());
    history.appends.truncate(2);
    history.appends.iter_mut().for_each(|append| append.ended = NOW);
    let served =
        history.readings.iter().find(|it| matches!(it.answer, Answer::Served { voter: true, .. })).unwrap();
    let reading = |asked, seat| faults::record::Reading { seat, asked, ..served.clone() };
    history.readings =
        [NOW - 1, NOW].iter().flat_map(|&at| [0, 1, 2].map(|seat| reading(at, seat))).collect();
}

/// The errand that got its proof with the fewest calls, among those to which every check applies.
fn proved(record: &mut Record) -> &mut Errand {
    let errands = record
        .history
        .errands
        .iter_mut()
        .filter(|errand| errand.kind != Kind::Pair && errand.tls != Tls::X25519);
    let proved = errands.filter(|errand| matches!(errand.outcome, Outcome::Proved { .. }));
    proved.min_by_key(|errand| errand.calls.len()).unwrap()
}

/// Its session.
fn finished(record: &mut Record) -> &mut Call {
    proved(record).calls.iter_mut().find(|call| call.admitted.is_some() && call.attested.is_some()).unwrap()
}

/// A session that never got its share.
fn withheld(record: &mut Record) -> &mut Call {
    let errands = record.history.errands.iter_mut().filter(|errand| errand.is_followed());
    let mut calls = errands.flat_map(|errand| &mut errand.calls);
    calls.find(|call| call.admitted.is_some() && call.committed.is_none()).unwrap()
}

fn entry<'a>(record: &'a mut Record, kind: &str) -> &'a mut Line {
    record.dumps[0].iter_mut().find(|line| line.kind == kind).unwrap()
}

/// Adds a fault that lasts the whole run.
fn declare(record: &mut Record, effect: Effect) {
    record.history.faults.push(Fault { what: "doctored".into(), from: 0, to: Ms::MAX, effect });
}

fn failure(kind: &str, retry_after_ms: Option<u64>) -> Outcome {
    let by_server = kind == "tls";
    let refusal = kind == "busy";
    Outcome::Failed { kind: kind.into(), message: String::new(), by_server, refusal, retry_after_ms }
}

fn refusal(at: Ms, retry_after_ms: Option<u32>) -> Refusal {
    Refusal { at, reason: "busy".into(), retry_after_ms }
}
