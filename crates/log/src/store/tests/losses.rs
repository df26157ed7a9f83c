//! What a ledger makes of losses and recovered entries, in memory and once they are sealed.

use std::{fs, path::Path};

use blindnotary_log_client::{ID_LIFETIME, LostInterval, Reader, Refusal, Subject};
use blindnotary_log_tools::LostSource;
use blindnotary_trust::{Entry, Loss, LossCause, LostEntry, Role, Scope, SessionId, testing::Fleet};

use super::ledger::open;
use crate::{
    judge::History,
    store::{folder, ledger::Ledger, lost},
};

const NOW: u64 = 1 << 40;

fn loss(epoch: u32, from_ms: u64, to_ms: u64) -> Entry {
    Entry::Loss(Loss { cause: LossCause::Restore { epoch }, from_ms, to_ms })
}

fn commit(fleet: &Fleet, ledger: &Ledger, time_ms: u64) -> Result<(), Refusal> {
    ledger.apply(&Entry::Commitment { session: fleet.session(time_ms), digest: [1; 32] }).unwrap().map(drop)
}

/// Runs `check` at once, after a restart, and after another at which all entries so far are in a merged index.
fn at_every_age(fleet: &Fleet, entries: &[Entry], check: impl Fn(&Ledger)) {
    let dir = tempfile::tempdir().unwrap();
    let mut ledger = open(fleet, dir.path(), 4);
    ledger.advance(NOW);
    commit(fleet, &ledger, NOW - 9_000).unwrap();
    entries.iter().for_each(|entry| _ = ledger.apply(entry).unwrap().unwrap());
    check(&ledger);
    for later in [0, 300] {
        (0..later).for_each(|_| commit(fleet, &ledger, NOW).unwrap());
        ledger.save(&ledger.head(), &()).unwrap();
        drop(ledger);
        ledger = open(fleet, dir.path(), 4);
        check(&ledger);
    }
}

#[test]
fn no_ordinary_entry_is_taken_for_a_session_older_than_the_last_loss() {
    let fleet = Fleet::new();
    let reset = |to_ms| Entry::TimeReset { from_ms: NOW, to_ms };
    let (first, second) = (loss(1, NOW - 9_000, NOW - 6_000), loss(2, NOW - 4_000, NOW - 2_000));
    for (entries, floor_ms) in [
        (vec![first.clone()], NOW - 6_000),
        (vec![first.clone(), second.clone()], NOW - 2_000),
        (vec![reset(NOW - 8_000), first.clone()], NOW - 6_000),
        (vec![first.clone(), reset(NOW - 8_000)], NOW - 8_000),
        (vec![first.clone(), reset(NOW - 1_000)], NOW - 6_000),
        (vec![first, reset(NOW - 8_000), second], NOW - 2_000),
    ] {
        at_every_age(&fleet, &entries, |ledger| {
            assert_eq!(commit(&fleet, ledger, floor_ms - 1), Err(Refusal::OutsideWindow), "{entries:?}");
            assert_eq!(commit(&fleet, ledger, floor_ms), Ok(()), "{entries:?}");
        });
    }
}

#[test]
fn each_loss_knows_the_revocations_before_it() {
    let fleet = Fleet::new();
    let revoked = || {
        let member = fleet.root.enroll("former", Role::Notary, None).unwrap();
        Entry::Revocation(Box::new(fleet.root.revoke(member.certificate(), Scope::Retired)))
    };
    let entries = [revoked(), loss(1, NOW - 5, NOW), revoked(), revoked(), loss(2, NOW - 5, NOW), revoked()];
    let since_ms = NOW - 9_000 - ID_LIFETIME.as_millis() as u64;
    let expected = [1, 3].map(|revocations| LostInterval { since_ms, until_ms: NOW, revocations });
    at_every_age(&fleet, &entries, |ledger| assert_eq!(ledger.lost_intervals().unwrap(), expected));
}

/// The backup was taken while log time was two hours ahead. The lost history had reset that, and then logged a session.
#[test]
fn a_backup_whose_log_time_was_ahead_gives_a_lost_interval_that_begins_at_its_last_true_session() {
    let (fleet, ahead_ms) = (Fleet::new(), NOW + 7_200_000);
    let reset = Entry::TimeReset { from_ms: ahead_ms, to_ms: NOW + 3_600_000 };
    let misdated = Entry::Commitment { session: fleet.session(ahead_ms), digest: [1; 32] };
    for entries in [
        vec![loss(1, ahead_ms, ahead_ms)],
        vec![loss(1, ahead_ms, ahead_ms), reset.clone()],
        vec![misdated, loss(1, ahead_ms, ahead_ms), reset],
    ] {
        assert_eq!(
            interval_after_a_leap(&fleet, ahead_ms, &entries).since_ms,
            NOW - ID_LIFETIME.as_millis() as u64
        );
    }
}

/// Nothing that survives tells this from a log that was quiet for two hours.
#[test]
#[should_panic(expected = "the lost interval holds the lost session")]
fn known_issue_misdated_sessions_hide_a_lost_interval_if_the_true_time_has_passed_them() {
    let (fleet, ahead_ms) = (Fleet::new(), NOW + 7_200_000);
    let misdated = Entry::Commitment { session: fleet.session(ahead_ms), digest: [1; 32] };
    let interval = interval_after_a_leap(&fleet, ahead_ms, &[misdated, loss(1, ahead_ms, ahead_ms)]);
    assert!(interval.since_ms <= NOW + 60_000, "the lost interval holds the lost session");
}

/// The first lost interval of a log that has a session at `NOW`, and then `entries` at the time `ahead_ms`.
fn interval_after_a_leap(fleet: &Fleet, ahead_ms: u64, entries: &[Entry]) -> LostInterval {
    let dir = tempfile::tempdir().unwrap();
    let ledger = open(fleet, dir.path(), 4);
    ledger.advance(NOW);
    commit(fleet, &ledger, NOW).unwrap();
    ledger.advance(ahead_ms);
    entries.iter().for_each(|entry| _ = ledger.apply(entry).unwrap().unwrap());
    ledger.lost_intervals().unwrap().remove(0)
}

#[test]
fn a_notary_that_only_a_recovered_attestation_names_is_listed_and_has_no_active_key() {
    let fleet = Fleet::new();
    let session = fleet.session(NOW + 86_400_000);
    let lost = LostEntry::both_of(&fleet.attest(session, [1; 32]));
    let entries = lost.map(|it| Entry::Recovered(Box::new(fleet.root.recover(it))));
    let notary = fleet.notary.certificate();
    at_every_age(&fleet, &entries, |ledger| {
        let (listed, _) =
            ledger.attested(notary.name(), SessionId::earliest(NOW), u64::MAX).unwrap().unwrap();
        assert_eq!(listed, [(2, entries[1].clone())]);
        assert_eq!(ledger.latest_attested().unwrap(), session);
        assert_eq!(super::notaries_called(ledger, notary.name()), std::slice::from_ref(notary));
        assert!(ledger.active_keys(notary.key()).is_empty());
        let other = Entry::Commitment { session, digest: [2; 32] };
        assert_eq!(ledger.apply(&other).unwrap(), Err(Refusal::Conflict));
    });
}

#[test]
fn a_stored_ledger_keeps_its_losses_and_recovered_entries() {
    let dir = tempfile::tempdir().unwrap();
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/ledger-losses");
    testbed::copy_folder(&sample, dir.path()).unwrap();
    // Git keeps no empty folder.
    fs::create_dir_all(dir.path().join("entries/keys")).unwrap();
    let root = "fbdaf29b2d5d8e3d3855100f53eae09b6f4e71897d9e9fe1c997a628fe3419bb".parse().unwrap();
    let (ledger, ()) =
        Ledger::open(&dir.path().join("entries"), root, folder::lock(dir.path()).unwrap()).unwrap();
    let entries = ledger.entries(0..4).unwrap();
    let gone =
        Loss { cause: LossCause::SeatGone { seat: 2, term: 9 }, from_ms: NOW - 4_000, to_ms: NOW - 2_000 };
    assert_eq!([&entries[0], &entries[3]], [&loss(1, NOW - 9_000, NOW - 6_000), &Entry::Loss(gone)]);
    for (entry, kind) in entries[1..].iter().zip(["recovered_commitment", "recovered_attestation"]) {
        assert!(entry.kind() == kind && matches!(entry, Entry::Recovered(it) if it.verify(&root).is_ok()));
    }
    for (index, entry) in (0..).zip(entries) {
        assert_eq!(ledger.find(Subject::of(&entry)).unwrap(), Some((index, entry)));
    }
    assert_eq!((ledger.lost_intervals().unwrap().len(), ledger.floor_ms().unwrap()), (2, NOW - 2_000));
}

#[tokio::test]
async fn what_a_replica_kept_in_lost_is_read_with_its_keys() {
    let (fleet, stranger, dir) = (Fleet::new(), Fleet::new(), tempfile::tempdir().unwrap());
    let attestation = fleet.attest(fleet.session(NOW), [1; 32]);
    let [committed, mut attested] = LostEntry::both_of(&attestation);
    let revocation = fleet.root.revoke(fleet.notary.certificate(), Scope::Retired);
    let key_id = attestation.key.id();
    let entries = [
        committed.original(),
        Entry::KeyRegistered(Box::new(attestation.key.clone())),
        attestation.entry(),
        stranger.signing_key.attest(stranger.session(NOW), [1; 32]),
        Entry::KeyRetired { key_id },
        Entry::Revocation(Box::new(revocation.clone())),
    ];
    lost::keep_unchecked(dir.path(), 7, &[], None).unwrap();
    lost::settle(dir.path(), 7, &entries).unwrap();
    // Only a whole data folder is compared with the log, so this reader is never used.
    let (root, unused) = (fleet.root.key(), Reader::new("127.0.0.1:0", fleet.root.key()));
    let mut source = LostSource::open(&dir.path().join("lost"), root, &unused).await.unwrap();
    assert_eq!(source.revocations(), [revocation]);
    let found = source.next().await.unwrap().unwrap();
    attested.signed.as_mut().unwrap().former_index = None;
    assert_eq!((found.entries, found.retired, found.keyless), (vec![committed, attested], vec![key_id], 1));
    assert!(source.next().await.unwrap().is_none());

    // The operator would take a run that skipped this file for leave to delete it.
    lost::keep_unchecked(dir.path(), 8, &[], None).unwrap();
    lost::settle_unread(dir.path(), 8).unwrap();
    let mut source = LostSource::open(&dir.path().join("lost"), root, &unused).await.unwrap();
    assert_eq!(source.next().await.unwrap().unwrap().entries.len(), 2);
    let refusal = source.next().await.unwrap_err();
    assert!(refusal.to_string().contains("8.damaged can't be read"), "{refusal}");
}
