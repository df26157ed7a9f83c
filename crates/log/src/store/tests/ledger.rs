//! The ledger.

use std::{fs, path::Path};

use blindnotary_log_client::{Refusal, Subject};
use blindnotary_trust::{Entry, Role, Scope, SessionId, SigningKey, testing::Fleet};
use ct_merkle::mem_backed_tree::MemoryBackedTree;

use crate::{
    judge::History,
    store::{archive::Stretch, files, folder, leaves::Leaves, ledger::Ledger},
};

const NOW: u64 = 1 << 40;

pub(super) fn open(fleet: &Fleet, path: &Path, height: u8) -> Ledger {
    let jobs = folder::lock(path).unwrap();
    let path = path.join("entries");
    if !path.exists() {
        Ledger::create(&path, height, &()).unwrap();
    }
    Ledger::open::<()>(&path, fleet.root.key(), jobs).unwrap().0
}

fn commitment(session: SessionId, digest: u8) -> Entry {
    Entry::Commitment { session, digest: [digest; 32] }
}

pub(super) fn commitments(fleet: &Fleet, count: usize) -> Vec<Entry> {
    (0..count).map(|n| commitment(fleet.session(0), n as u8)).collect()
}

fn registered(key: &SigningKey) -> Entry {
    Entry::KeyRegistered(Box::new(key.certificate().clone()))
}

pub(super) fn apply_all(ledger: &Ledger, entries: &[Entry]) {
    for entry in entries {
        let next = ledger.size();
        assert_eq!(ledger.apply(entry).unwrap(), Ok(next));
    }
}

pub(super) fn save(ledger: &Ledger) {
    ledger.save(&ledger.head(), &()).unwrap();
}

pub(super) fn stage(ledger: &Ledger, from: u64, entries: &[Entry]) -> u64 {
    ledger.stage(from, &Leaves::of(entries).unwrap()).unwrap()
}

#[test]
fn roots_and_paths_agree_with_another_library() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 11);
    let mut oracle = MemoryBackedTree::<sha2::Sha256, Vec<u8>>::new();
    assert_eq!(ledger.head().checkpoint.root[..], oracle.root().as_bytes()[..]);
    let mut expected = Vec::new();
    // More entries than stay in memory.
    for (size, entry) in (1u64..).zip(commitments(&fleet, 40_000)) {
        oracle.push(entry.to_leaf());
        apply_all(&ledger, &[entry]);
        if size < 70 || size % 4093 == 0 || size.is_power_of_two() {
            let root = ledger.head().checkpoint.root;
            assert_eq!(root[..], oracle.root().as_bytes()[..]);
            for index in (0..size).step_by(size as usize / 70 + 1).chain([size - 1]) {
                expected.push((
                    index,
                    size,
                    root,
                    oracle.prove_inclusion(index as usize).as_bytes().to_vec(),
                ));
            }
        }
    }
    assert!(ledger.recent_path(0, 40_000).is_none());
    assert_eq!(ledger.recent_path(38_000, 39_999), Some(ledger.path(38_000, 39_999).unwrap()));
    for (index, size, root, path) in expected {
        assert_eq!(ledger.root_at(size).unwrap(), root);
        assert_eq!(ledger.path(index, size).unwrap().concat(), path, "entry {index} of {size}");
    }
}

#[test]
fn segments_beyond_the_snapshot_are_invisible_until_applied_again() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let entries = commitments(&fleet, 200);
    let ledger = open(&fleet, dir.path(), 4);
    apply_all(&ledger, &entries[..37]);
    save(&ledger);
    apply_all(&ledger, &entries[37..]);
    let mut last = ledger.head();
    drop(ledger);
    assert!(dir.path().join("entries/segments/000005").exists(), "applying seals what memory can't hold");

    let ledger = open(&fleet, dir.path(), 4);
    assert_eq!(ledger.find(Subject::of(&entries[36])).unwrap(), Some((36, entries[36].clone())));
    assert_eq!(ledger.find(Subject::of(&entries[37])).unwrap(), None);
    apply_all(&ledger, &entries[37..]);
    assert_eq!(ledger.head(), last);
    assert!(ledger.check_staged(&last).unwrap());
    last.checkpoint.root[0] ^= 1;
    assert!(ledger.install(&last, &()).is_err());
}

#[test]
fn verdicts_are_the_same_from_memory_and_from_the_disk() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 8);
    let key = &fleet.signing_key;
    let retired = SigningKey::generate(&fleet.notary);
    // Every segment spans nearly the same times. The last session is older than all, and the first is dated ahead.
    let times = [NOW + 65_000].into_iter().chain((0..6000).map(|n| NOW + n * 7919 % 50_000));
    let sessions: Vec<_> = times.chain([NOW - 1]).map(|time_ms| fleet.session(time_ms)).collect();
    ledger.advance(NOW + 60_000);
    apply_all(&ledger, &sessions.iter().map(|&session| commitment(session, 1)).collect::<Vec<_>>());
    assert_eq!(ledger.apply(&key.attest(sessions[1], [1; 32])).unwrap(), Err(Refusal::KeyNotActive));
    apply_all(&ledger, &[registered(key), registered(&retired), retired.attest(sessions[2], [1; 32])]);
    apply_all(&ledger, &[Entry::KeyRetired { key_id: retired.id() }]);

    let check = |ledger: &Ledger, unattested: usize| {
        for (index, &session) in (0..).zip(&sessions) {
            assert_eq!(ledger.apply(&commitment(session, 1)).unwrap(), Ok(index));
        }
        for session in [unattested, sessions.len() - unattested].map(|index| sessions[index]) {
            assert_eq!(ledger.apply(&commitment(session, 2)).unwrap(), Err(Refusal::Conflict));
            assert_eq!(ledger.apply(&retired.attest(session, [1; 32])).unwrap(), Err(Refusal::KeyNotActive));
            let attestation = key.attest(session, [1; 32]);
            let index = ledger.size();
            assert_eq!([(); 2].map(|()| ledger.apply(&attestation).unwrap()), [Ok(index); 2]);
            assert_eq!(ledger.entries(index..index + 1).unwrap(), [attestation]);
        }
    };
    check(&ledger, 3);
    apply_all(&ledger, &(0..600).map(|_| commitment(fleet.session(NOW), 1)).collect::<Vec<_>>());
    check(&ledger, 4);
    save(&ledger);
    drop(ledger);
    check(&open(&fleet, dir.path(), 8), 5);
}

/// More segments than are merged twice, with sessions between the keys.
#[test]
fn keys_and_attestations_of_every_age_are_found_counted_and_listed() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 4);
    ledger.advance(NOW + 10_000);
    let notaries = ["a", "b", "b", "gone"].map(|name| fleet.root.enroll(name, Role::Notary, None).unwrap());
    let node = |notary: usize| notaries[notary].certificate();
    let mut keys: Vec<SigningKey> = Vec::new();
    let mut of_b = Vec::new();
    for turn in 0..1150 {
        let key = SigningKey::generate(&notaries[turn % 4]);
        let session = SessionId::mint(NOW + (turn + turn * 7919 % 100) as u64, node(turn % 4).node_id());
        let attestation = key.attest(session, [1; 32]);
        apply_all(&ledger, &[registered(&key), commitment(session, 1), attestation.clone()]);
        of_b.extend((node(turn % 4).name() == "b").then(|| (session, (ledger.size() - 1, attestation))));
        if let Some(old) = turn.checked_sub(4).filter(|old| *old != 0) {
            apply_all(&ledger, &[Entry::KeyRetired { key_id: keys[old].id() }]);
        }
        keys.push(key);
    }
    apply_all(&ledger, &[Entry::Revocation(Box::new(fleet.root.revoke(node(3), Scope::Retired)))]);
    of_b.sort_by_key(|(session, _)| *session);

    let check = |ledger: &Ledger| {
        let counts = [0, 1, 2, 3].map(|notary| ledger.keys_registered(node(notary).node_id()).unwrap());
        assert_eq!(counts, [288, 288, 287, 287]);
        assert_eq!(ledger.active_keys(node(0).key()), [keys[1148].id(), keys[0].id()]);
        assert_eq!(ledger.keyholders(), ["a", "b", "b"]);
        for (turn, key) in keys.iter().enumerate() {
            assert_eq!(ledger.key(key.id()).unwrap().as_deref(), Some(key.certificate()));
            let retirement = ledger.find(Subject::Retirement(key.id())).unwrap();
            assert_eq!(retirement.is_some(), (1..1146).contains(&turn));
        }
        for period in [0..u64::MAX, NOW + 300..NOW + 700] {
            let mut listed = Vec::new();
            let mut next = Some(SessionId::earliest(period.start));
            while let Some(first) = next {
                let (found, rest) = ledger.attested("b", first, period.end).unwrap().unwrap();
                listed.extend(found);
                next = rest;
            }
            let wanted = of_b.iter().filter(|(session, _)| period.contains(&session.time_ms()));
            assert_eq!(listed, wanted.map(|(_, found)| found.clone()).collect::<Vec<_>>());
        }
        assert_eq!(ledger.attested("c", SessionId::earliest(0), u64::MAX).unwrap(), None);
    };
    check(&ledger);
    save(&ledger);
    check(&ledger);
    drop(ledger);
    let ledger = open(&fleet, dir.path(), 4);
    check(&ledger);
    let (unsealed, stretches) = ledger.begin_scrub().unwrap();
    assert_eq!(unsealed + stretches.iter().map(|stretch| stretch.entries).sum::<u64>(), ledger.size());
    stretches.into_iter().try_for_each(Stretch::verify).unwrap();

    // With the oldest 256 segments' own indexes gone, only their merged index can say this.
    assert!(dir.path().join("entries/keys/2-000000").exists());
    (0..256)
        .for_each(|number| fs::write(dir.path().join(format!("entries/segments/{number:06}")), "").unwrap());
    assert_eq!(ledger.key(SigningKey::generate(&fleet.notary).id()).unwrap(), None);
    // A count is read from the disk once.
    files::remove(&dir.path().join("entries/keys")).unwrap();
    assert_eq!(ledger.keys_registered(node(0).node_id()).unwrap(), 288);
}

/// Gives the ledger `entries` unjudged, which saves making their signatures.
fn install(ledger: &Ledger, entries: &[Entry]) {
    stage(ledger, 0, entries);
    let mut head = ledger.head();
    let mut oracle = MemoryBackedTree::<sha2::Sha256, Vec<u8>>::new();
    entries.iter().for_each(|entry| oracle.push(entry.to_leaf()));
    head.checkpoint.size = entries.len() as u64;
    head.checkpoint.root.copy_from_slice(oracle.root().as_bytes());
    ledger.install(&head, &()).unwrap();
}

#[test]
fn a_long_list_comes_in_pages() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 12);
    let key = &fleet.signing_key;
    let signature = key.sign(&fleet.session(0), &[0; 32], None);
    let attest =
        |_| Entry::Attestation { session: fleet.session(5), digest: [0; 32], key_id: key.id(), signature };
    let entries: Vec<_> = [registered(key)].into_iter().chain((0..9000).map(attest)).collect();
    install(&ledger, &entries);

    let name = fleet.notary.certificate().name();
    let page = |first| ledger.attested(name, first, 6).unwrap().unwrap();
    let pages = std::iter::successors(Some(page(SessionId::earliest(5))), |(_, next)| next.map(page));
    assert_eq!(pages.map(|(found, _)| found.len()).collect::<Vec<_>>(), [4096, 4096, 808]);
}

/// Pages fill up from memory and from sealed segments at once. Sessions come out of order, and log time is set back.
#[test]
fn every_query_of_a_log_of_many_segments_agrees_with_a_scan() {
    let fleet = Fleet::new();
    let notaries = ["busy", "calm"].map(|name| fleet.root.enroll(name, Role::Notary, None).unwrap());
    let keys = notaries.each_ref().map(SigningKey::generate);
    let signature = keys[0].sign(&fleet.session(0), &[0; 32], None);
    let attest = |turn: u64| {
        let key = &keys[usize::from(turn.is_multiple_of(7))];
        let time_ms = NOW + turn % 30_000 + turn * 7919 % 500;
        let session = SessionId::mint(time_ms, key.certificate().node().node_id());
        Entry::Attestation { session, digest: [0; 32], key_id: key.id(), signature }
    };
    for (height, count) in [(13, 31_000), (12, 40_000), (8, 6000)] {
        let entries: Vec<_> = keys.iter().map(registered).chain((0..count).map(attest)).collect();
        let dir = tempfile::tempdir().unwrap();
        let ledger = open(&fleet, dir.path(), height);
        install(&ledger, &entries);
        assert_eq!(ledger.entries(0..ledger.size()).unwrap(), entries);
        assert_eq!(ledger.keyholders(), ["busy", "calm"]);
        let sessions = entries.iter().filter_map(|entry| Some(Subject::of(entry).session_key()?.0));
        assert_eq!(ledger.latest_attested().ok(), sessions.max());
        for (index, entry) in (0..).zip(&entries).step_by(97) {
            assert_eq!(ledger.find(Subject::of(entry)).unwrap(), Some((index, entry.clone())));
        }
        for key in &keys {
            let node = key.certificate().node();
            assert_eq!(ledger.active_keys(node.key()), [key.id()]);
            assert_eq!(ledger.keys_registered(node.node_id()).unwrap(), 1);
            for period in [0..u64::MAX, NOW + 900..NOW + 29_000, NOW + 5000..NOW + 5001] {
                let scan = (0..).zip(&entries).filter_map(|(index, entry)| match entry {
                    Entry::Attestation { session, .. } => Some((*session, index)),
                    _ => None,
                });
                let mut scan: Vec<(SessionId, u64)> = scan
                    .filter(|(id, _)| id.node() == node.node_id() && period.contains(&id.time_ms()))
                    .collect();
                scan.sort();
                let page = |first| ledger.attested(node.name(), first, period.end).unwrap().unwrap();
                let first = page(SessionId::earliest(period.start));
                let pages = std::iter::successors(Some(first), |(_, next)| next.map(page));
                let listed: Vec<u64> = pages.flat_map(|(found, _)| found).map(|(index, _)| index).collect();
                assert_eq!(listed.len(), scan.len(), "height {height}, {}, {period:?}", node.name());
                assert!(listed.iter().eq(scan.iter().map(|(_, index)| index)));
            }
        }
    }
}

#[test]
fn a_session_that_was_only_committed_is_not_the_latest_attested() {
    let fleet = Fleet::new();
    let commit = |time_ms| Entry::Commitment { session: fleet.session(time_ms), digest: [0; 32] };
    let (ahead, after) = (fleet.session(2 * NOW), fleet.session(NOW));
    for attested in [&[][..], &[ahead], &[ahead, after]] {
        let mut entries = Vec::new();
        for session in attested {
            entries.extend([commit(3 * NOW), fleet.signing_key.attest(*session, [0; 32])]);
            entries.extend((0..100).map(commit));
        }
        entries.push(commit(3 * NOW));
        let dir = tempfile::tempdir().unwrap();
        let ledger = open(&fleet, dir.path(), 4);
        install(&ledger, &entries);
        assert_eq!(ledger.latest_attested().unwrap(), *attested.first().unwrap_or(&SessionId::earliest(0)));
    }
}

/// A log restored from a copy may give the indexes of staged entries to others.
#[test]
fn staged_segments_of_a_lost_history_are_not_believed_and_give_way() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 4);
    let key = registered(&fleet.signing_key);
    let lost = [&commitments(&fleet, 20), std::slice::from_ref(&key), &commitments(&fleet, 300)].concat();
    stage(&ledger, 0, &lost);
    apply_all(&ledger, &lost[..20]);
    apply_all(&ledger, &commitments(&fleet, 400));
    apply_all(&ledger, &lost[20..]);
    save(&ledger);
    drop(ledger);
    let ledger = open(&fleet, dir.path(), 4);
    assert_eq!(ledger.apply(&key).unwrap(), Ok(420));
    assert_eq!(ledger.keys_registered(fleet.notary.certificate().node_id()).unwrap(), 1);
    ledger.begin_scrub().unwrap().1.into_iter().try_for_each(Stretch::verify).unwrap();
}

#[test]
fn a_catch_up_may_be_interrupted_and_overtaken() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let leader = open(&fleet, &dir.path().join("leader"), 6);
    let open_follower = || open(&fleet, &dir.path().join("follower"), 4);
    let follower = open_follower();
    let entries = commitments(&fleet, 300);
    apply_all(&leader, &entries[..150]);
    let earlier = leader.head();
    apply_all(&leader, &entries[150..]);
    assert_eq!(stage(&follower, 0, &entries[..101]), 101);
    assert_eq!(stage(&follower, 200, &entries[200..]), 101, "a gap is ignored");
    drop(follower);

    let follower = open_follower();
    apply_all(&follower, &entries[..50]);
    assert!(follower.install(&leader.head(), &()).is_err());
    assert_eq!(stage(&follower, 0, &[]), 96, "whole segments are kept");
    assert_eq!(stage(&follower, 96, &entries[96..]), 300);
    assert_eq!(follower.size(), 50);
    follower.install(&earlier, &()).unwrap();
    assert_eq!(stage(&follower, 288, &entries[288..]), 300);
    follower.install(&leader.head(), &()).unwrap();
    drop(follower);

    let follower = open_follower();
    assert_eq!(stage(&follower, 0, &[]), 300);
    assert_eq!(follower.apply(&entries[299]).unwrap(), Ok(299));
    assert_eq!(follower.path(7, 300).unwrap(), leader.path(7, 300).unwrap());
}

/// A new leader's snapshot may be checked while the last leader's still waits for the disk.
#[test]
fn installing_one_snapshot_keeps_what_was_staged_for_a_later_one() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let [leader, follower] = ["leader", "follower"].map(|name| open(&fleet, &dir.path().join(name), 4));
    let entries = commitments(&fleet, 40);
    let heads = [0..35, 35..40].map(|range| {
        apply_all(&leader, &entries[range]);
        leader.head()
    });
    stage(&follower, 0, &entries);
    heads.iter().for_each(|head| assert!(follower.check_staged(head).unwrap()));
    heads.iter().for_each(|head| follower.install(head, &()).unwrap());
    assert_eq!(follower.entries(0..40).unwrap(), entries);
}

#[test]
fn wrong_entries_from_another_replica_are_dropped_so_that_the_right_ones_can_follow() {
    let fleet = Fleet::new();
    let entries = commitments(&fleet, 70);
    for own in [0, 20] {
        let dir = tempfile::tempdir().unwrap();
        let [leader, follower] = ["leader", "follower"].map(|name| open(&fleet, &dir.path().join(name), 4));
        apply_all(&leader, &entries);
        apply_all(&follower, &entries[..own]);
        stage(&follower, own as u64, &commitments(&fleet, 70 - own));
        // An error would stop the replica.
        assert!(!follower.check_staged(&leader.head()).unwrap());
        assert!(follower.jobs.take_reports().is_empty(), "the sender's fault is no damage to this folder");
        assert_eq!(stage(&follower, own as u64, &entries[own..]), 70);
        follower.install(&leader.head(), &()).unwrap();
        assert_eq!(follower.entries(0..70).unwrap(), entries);
    }
}

#[test]
fn only_the_same_entries_mend_a_segment() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 4);
    let entries = commitments(&fleet, 64);
    apply_all(&ledger, &entries);
    save(&ledger);
    fs::remove_file(dir.path().join("entries/segments/000001")).unwrap();
    let mend = |copy: &[Entry]| {
        let mut segment = ledger.segment_at(16);
        segment.fill(Leaves::of(copy).unwrap().iter()).unwrap();
        ledger.mend(&segment)
    };
    assert!(!mend(&entries[17..33]).unwrap() && ledger.entries(0..64).is_err());
    assert!(mend(&entries[16..32]).unwrap());
    assert_eq!(ledger.entries(0..64).unwrap(), entries);
}

#[test]
fn room_is_asked_for_before_a_long_copy() {
    let dir = tempfile::tempdir().unwrap();
    files::check_room(dir.path(), 1000, 0, "").unwrap();
    let refusal = files::check_room(dir.path(), 1 << 50, 0, "Make room").unwrap_err();
    files::check_room(dir.path(), 1000, 1 << 56, "").unwrap_err();
    assert!(refusal.to_string().ends_with("are free. Make room") && files::damage(&refusal).is_none());
}

#[test]
fn growth_is_taken_from_the_last_day_or_week() {
    const HOUR: u64 = 3_600_000;
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 8);
    let issue = |hours: std::ops::Range<u64>, each_hour: u64| {
        for time_ms in (hours.start * HOUR..hours.end * HOUR).step_by((HOUR / each_hour) as usize) {
            ledger.advance(time_ms);
            apply_all(&ledger, &[commitment(fleet.session(time_ms), 1)]);
        }
        save(&ledger);
        // A commitment takes 68 bytes, its row 35, and its share of the offsets and nodes 4.
        ledger.bytes_per_day() as f64 / 107.0 / 24.0
    };
    assert_eq!(ledger.bytes_per_day(), 0);
    assert!((45.0..55.0).contains(&issue(0..240, 50)));
    assert!((400.0..550.0).contains(&issue(240..265, 500)), "a busy day counts at once");
    assert!((80.0..130.0).contains(&issue(265..313, 1)), "a quiet weekend doesn't hide the week");
}

#[test]
fn sessions_that_were_dated_years_ahead_do_not_hide_later_growth() {
    const DAY: u64 = 86_400_000;
    let fleet = Fleet::new();
    let growth = |misdated_ms: u64| {
        let dir = tempfile::tempdir().unwrap();
        let ledger = open(&fleet, dir.path(), 6);
        let times = [misdated_ms].into_iter().chain((0..100 * DAY).step_by(DAY as usize / 100));
        install(&ledger, &times.map(|time_ms| commitment(fleet.session(time_ms), 1)).collect::<Vec<_>>());
        ledger.advance(100 * DAY);
        ledger.bytes_per_day()
    };
    assert_eq!(growth(3650 * DAY), growth(0));
}

#[test]
fn a_notarys_certificate_is_found_in_a_segment_of_any_age() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 4);
    let notaries = Vec::from_iter(
        (0..60).map(|n| fleet.root.enroll(&format!("n{}", n / 2), Role::Notary, None).unwrap()),
    );
    for (number, notary) in notaries.iter().enumerate() {
        let key = SigningKey::generate(notary);
        apply_all(&ledger, &[registered(&key)]);
        apply_all(&ledger, &commitments(&fleet, 9));
        if number % 7 != 0 {
            apply_all(&ledger, &[Entry::KeyRetired { key_id: key.id() }]);
        }
    }
    let revocation = fleet.root.revoke(notaries[3].certificate(), Scope::Retired);
    apply_all(&ledger, &[Entry::Revocation(Box::new(revocation))]);
    save(&ledger);
    for pair in notaries.chunks(2) {
        let mut expected: Vec<_> = pair.iter().map(|notary| notary.certificate().clone()).collect();
        let name = expected[0].name().to_owned();
        expected.retain(|certificate| certificate != notaries[3].certificate());
        expected.sort_by_key(|certificate| certificate.node_id());
        assert_eq!(super::notaries_called(&ledger, &name), expected);
    }
}

#[test]
fn a_notarys_latest_key_says_whether_it_is_strict_in_a_segment_of_any_age() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(&fleet, dir.path(), 4);
    let notaries = [(); 24].map(|()| fleet.root.enroll("n", Role::Notary, None).unwrap());
    let mut expected = [None; 24];
    for turn in 0..200 {
        // Ever fewer of them still register keys.
        let number = turn * 7 % (notaries.len() - turn / 9);
        let (notary, is_strict) = (&notaries[number], turn % 3 != 0);
        let generate = if is_strict { SigningKey::generate_strict } else { SigningKey::generate };
        apply_all(&ledger, &[registered(&generate(notary))]);
        apply_all(&ledger, &commitments(&fleet, turn % 5));
        expected[number] = is_strict.then(|| notary.certificate().key());
        if turn % 20 == 19 {
            save(&ledger);
            let found =
                notaries.each_ref().map(|it| ledger.strict_identity(it.certificate().node_id()).unwrap());
            assert_eq!(found, expected, "turn {turn}");
        }
    }
}

/// A leased notary's key is on no list of active ones.
#[test]
fn an_idle_leased_notarys_strict_key_is_found_after_a_restart() {
    for is_strict in [false, true] {
        let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
        let pod = fleet.leased_notary(&fleet.root.enroll("east", Role::Registrar, None).unwrap(), 0);
        let generate = if is_strict { SigningKey::generate_strict } else { SigningKey::generate };
        let ledger = open(&fleet, dir.path(), 4);
        apply_all(&ledger, &[registered(&generate(&pod))]);
        apply_all(&ledger, &commitments(&fleet, 100));
        save(&ledger);
        drop(ledger);
        let found = open(&fleet, dir.path(), 4).strict_identity(pod.certificate().node_id()).unwrap();
        assert_eq!(found.is_some(), is_strict);
    }
}
