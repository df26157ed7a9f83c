//! Changes of the log's seats: their records, and the receipts of later rosters.

use blindnotary_trust::testing::Fleet;
use blindnotary_trust::*;

const NOW: u64 = 1_800_000_000_000;
const HOUR: u64 = 3_600_000;

fn roster(fleet: &Fleet, number: u32, seats: u8) -> (Root, Vec<Identity>) {
    let root = fleet.root.for_roster(Roster::draw(number), seats).unwrap();
    let replicas = (0..seats).map(|seat| root.enroll("replica", Role::Replica, Some(seat)).unwrap());
    let replicas = replicas.collect();
    (root, replicas)
}

fn signed_by<'a>(fleet: &Fleet, signers: impl IntoIterator<Item = &'a Identity>) -> Attestation {
    let mut attestation = fleet.attest(fleet.session(NOW), [7; 32]);
    let signers = signers.into_iter().map(|it| attestation.receipt.checkpoint.sign(it, Origin::Founded));
    attestation.receipt.cosignatures.signers = signers.collect();
    canonical::decode(&canonical::encode(&attestation)).unwrap()
}

#[test]
fn the_first_days_trust_holds_each_roster_to_its_own_quorum() {
    let fleet = Fleet::new();
    for (seats, quorum) in [(1, 1), (3, 2), (5, 3), (7, 4)] {
        let (_, replicas) = roster(&fleet, 1, seats);
        for count in 1..=replicas.len() {
            let verdict = signed_by(&fleet, &replicas[..count]).verify(&fleet.trust()).map(drop);
            assert_eq!(verdict, if count == quorum { Ok(()) } else { Err(Error::Quorum) });
        }
    }
}

#[test]
fn keys_of_two_rosters_never_add_up_even_under_one_number() {
    let fleet = Fleet::new();
    let later = [1, 1, 2].map(|number| roster(&fleet, number, 3).1);
    let all = [&fleet.replicas, &later[0], &later[1], &later[2]];
    for (a, b) in (0..4).flat_map(|a| (0..4).map(move |b| (a, b))) {
        let attestation = signed_by(&fleet, [&all[a][0], &all[b][1]]);
        let Receipt { checkpoint, cosignatures, .. } = attestation.receipt.clone();
        assert_eq!(attestation.verify(&fleet.trust()).is_ok(), a == b);
        assert_eq!(checkpoint.verify(&fleet.root.key(), &cosignatures).is_ok(), a == b);
        assert_eq!(Cosignatures::quorum_of(Origin::Founded, cosignatures.signers).is_ok(), a == b);
    }
}

#[test]
fn a_receipt_takes_the_latest_roster_that_has_a_quorum() {
    let fleet = Fleet::new();
    let (root, five) = roster(&fleet, 1, 5);
    for (new, expected) in [(2, Roster::FOUNDING), (3, root.roster()), (5, root.roster())] {
        let mut attestation = signed_by(&fleet, five[..new].iter().rev().chain(&fleet.replicas));
        let all = attestation.receipt.cosignatures.signers;
        attestation.receipt.cosignatures = Cosignatures::quorum_of(Origin::Founded, all).unwrap();
        assert_eq!(attestation.receipt.cosignatures.roster(), expected);
        attestation.verify(&fleet.trust()).unwrap();
    }
}

#[test]
fn no_byte_of_a_later_rosters_receipt_can_change() {
    let fleet = Fleet::new();
    let attestation = signed_by(&fleet, &roster(&fleet, 1, 1).1);
    let mut bytes = canonical::encode(&attestation.receipt);
    for at in 0..bytes.len() {
        bytes[at] ^= 1;
        let receipt = canonical::decode::<Receipt>(&bytes);
        assert!(!receipt.is_ok_and(|it| it.verify(&fleet.root.key(), &attestation.entry()).is_ok()), "{at}");
        bytes[at] ^= 1;
    }
}

#[test]
fn a_newer_trust_file_refuses_earlier_rosters_for_later_sessions() {
    let fleet = Fleet::new();
    let [first, dropped, noted, next] = [1, 2, 2, 3].map(|number| roster(&fleet, number, 3));
    let verdicts = |since| {
        let mut trust = fleet.trust();
        trust.note_roster(noted.0.roster(), since);
        trust.note_roster(noted.0.roster(), since + HOUR);
        assert!(trust.to_json().contains(r#""version": 4"#));
        let mut regained = fleet.trust();
        regained.merge(&Trust::from_json(&trust.to_json()).unwrap()).unwrap();
        assert_eq!(regained.roster(), noted.0.roster());
        [&fleet.replicas, &first.1, &dropped.1, &noted.1, &next.1]
            .map(|replicas| signed_by(&fleet, &replicas[..2]).verify(&regained).err())
    };
    assert_eq!(verdicts(NOW - HOUR), [const { None }; 5]);
    let former = || Some(Error::FormerRoster);
    assert_eq!(verdicts(NOW - HOUR - 1), [former(), former(), former(), None, None]);
}

#[test]
fn a_proof_that_a_wrong_clock_dated_ahead_outlives_its_roster() {
    let fleet = Fleet::new();
    let attestation = signed_by(&fleet, &fleet.replicas[..2]);
    let mut trust = fleet.trust();
    trust.note_session(attestation.session);
    trust.note_roster(Roster::draw(1), 0);
    attestation.verify(&trust).unwrap();
}

#[test]
fn a_recovered_proof_outlives_a_later_roster_whichever_files_are_merged() {
    let fleet = Fleet::new();
    let [signers, later] = [1, 2].map(|number| roster(&fleet, number, 3));
    let [recovered, forged] = [&signers.1, &fleet.replicas].map(|replicas| signed_by(&fleet, &replicas[..2]));
    let mut older = fleet.trust();
    older.note_roster(signers.0.roster(), 0);
    older.note_roster(later.0.roster(), 1);
    let mut newer = older.clone();
    assert!(newer.allow_roster_for(recovered.session, |it| it.supersedes(signers.0.roster())));
    for (mut one, other) in [(older.clone(), &newer), (newer.clone(), &older)] {
        one.merge(other).unwrap();
        recovered.verify(&one).unwrap();
        assert_eq!(forged.verify(&one).err(), Some(Error::FormerRoster));
    }
}

#[test]
fn a_change_of_seats_is_bound_to_its_parent_and_its_roster() {
    let fleet = Fleet::new();
    let signed = roster(&fleet, 1, 5).0.sign_reseat(Some(EpochId::from_bytes([1; 16]))).unwrap();
    signed.verify(&fleet.root.key()).unwrap();
    for altered in [
        Reseat { parent: None, ..signed },
        Reseat { seats: 3, ..signed },
        Reseat { roster: Roster::draw(1), ..signed },
    ] {
        assert_eq!(altered.verify(&fleet.root.key()), Err(Error::Signature("change of seats")));
    }
    assert!(fleet.root.sign_reseat(None).is_err());
    assert!(fleet.root.for_roster(Roster::FOUNDING, 5).is_err());
}

#[test]
fn only_an_epochs_own_roster_can_begin_it() {
    let fleet = Fleet::new();
    let (root, five) = roster(&fleet, 1, 5);
    let checkpoint = Checkpoint { size: 1, root: [1; 32] };
    let restore = Restore { checkpoint, copy: 0, copy_ends_ms: NOW, signed_ms: NOW };
    let epoch = root.sign_restore(1, restore, Vec::new()).unwrap();
    let begun = |replicas: &[Identity]| {
        let pledged = PledgedEpoch::new(epoch.clone(), replicas.iter().map(|it| epoch.pledge(it)).collect());
        pledged.verify(&root.key()).map(|()| pledged.has_begun())
    };
    assert_eq!([begun(&five[..2]), begun(&five[..3])], [Ok(false), Ok(true)]);
    assert!(begun(&fleet.replicas).is_err());
}

#[test]
fn other_roles_are_certified_alike_under_every_roster() {
    let fleet = Fleet::new();
    let notary = fleet.notary.certificate();
    let again = roster(&fleet, 1, 5).0.certify(notary.name(), Role::Notary, None, notary.key());
    assert_eq!(again.as_ref(), Ok(notary));
}

#[test]
fn a_stored_attestation_of_a_leased_notary_and_a_later_roster_verifies() {
    let trust = Trust::from_json(include_str!("fixtures/trust.json")).unwrap();
    let stored: Attestation = canonical::decode(include_bytes!("fixtures/leased.attestation")).unwrap();
    assert_eq!(stored.verify(&trust).unwrap().notary, "pod@east");
    assert_eq!((stored.receipt.cosignatures.roster().number, stored.receipt.cosignatures.len()), (1, 3));
}
