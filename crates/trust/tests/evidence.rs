//! Genuine evidence verifies; nothing near it does.

use blindnotary_trust::testing::Fleet;
use blindnotary_trust::*;

const DIGEST: Digest = [7; 32];

fn attested() -> (Fleet, Attestation) {
    let fleet = Fleet::new();
    let attestation = fleet.attest(fleet.session(1_800_000_000_000), DIGEST);
    (fleet, attestation)
}

#[test]
fn an_attestation_verifies_under_its_own_root_only() {
    let (fleet, attestation) = attested();
    let trust = Trust::from_json(&fleet.trust().to_json()).unwrap();
    let seen = attestation.verify(&trust).unwrap();
    assert_eq!((seen.session.time_ms(), seen.digest, seen.log_index), (1_800_000_000_000, DIGEST, 1));
    assert_eq!(attestation.verify(&Fleet::new().trust()), Err(Error::ForeignRoot));
}

#[test]
fn every_changed_added_or_missing_byte_is_refused() {
    let (fleet, attestation) = attested();
    let bytes = canonical::encode(&attestation);
    let accepts = |bytes: &[u8]| {
        canonical::decode::<Attestation>(bytes).is_ok_and(|a| a.verify(&fleet.trust()).is_ok())
    };
    assert!(accepts(&bytes));
    assert!(!accepts(&[&bytes[..], &[0]].concat()));
    for at in 0..bytes.len() {
        assert!(!accepts(&bytes[..at]), "cut at {at}");
        for flip in [0x01, 0x80] {
            let mut changed = bytes.clone();
            changed[at] ^= flip;
            assert!(!accepts(&changed), "byte {at} xor {flip}");
        }
    }
}

#[test]
fn a_padded_integer_is_not_canonical() {
    assert_eq!(canonical::decode::<u64>(&[5]), Ok(5));
    assert!(canonical::decode::<u64>(&[0x85, 0]).is_err());
}

#[test]
fn a_commitment_and_an_attestation_never_stand_in_for_each_other() {
    let (fleet, mut attestation) = attested();
    let session = attestation.session;
    let logged = LoggedCommitment::verify(&fleet.root.key(), session, DIGEST, &attestation.receipt);
    assert_eq!(logged.unwrap_err(), Error::Inclusion);
    attestation.receipt = fleet.receipt(&Entry::Commitment { session, digest: DIGEST });
    assert_eq!(attestation.verify(&fleet.trust()), Err(Error::Inclusion));
}

#[test]
fn a_receipt_needs_exactly_a_quorum_of_seats_in_order() {
    let (fleet, attestation) = attested();
    let successor = fleet.root.enroll("replica-0b", Role::Replica, Some(0)).unwrap();
    let check = |signers: &[&Identity]| {
        let mut changed = attestation.clone();
        changed.receipt.cosignatures.signers =
            signers.iter().map(|s| changed.receipt.checkpoint.sign(s, Origin::Founded)).collect();
        changed.verify(&fleet.trust()).map(drop)
    };
    let [a, b, c] = [0, 1, 2].map(|seat| &fleet.replicas[seat]);
    assert_eq!(check(&[b, c]), Ok(()));
    assert_eq!(check(&[&successor, c]), Ok(()));
    for signers in [&[][..], &[a], &[a, a], &[b, a], &[a, b, c], &[a, &successor], &[&successor, a]] {
        assert_eq!(check(signers), Err(Error::Quorum));
    }
    assert!(matches!(check(&[&fleet.notary, a]), Err(Error::Role { .. })));
}

#[test]
fn a_verifier_that_remembers_accepts_nothing_more() {
    let (fleet, attestation) = attested();
    let foreign = Fleet::new();
    let entry = attestation.entry();
    let genuine = attestation.receipt;
    let mut verifier = ReceiptVerifier::new(fleet.root.key());
    let changes: [&dyn Fn(&mut Receipt); 6] = [
        &|receipt| receipt.index = 0,
        &|receipt| drop(receipt.cosignatures.signers.pop()),
        &|receipt| receipt.cosignatures.signers[1].signature = receipt.cosignatures[0].signature,
        &|receipt| receipt.cosignatures.signers[0] = receipt.checkpoint.sign(&fleet.notary, Origin::Founded),
        &|receipt| receipt.cosignatures = foreign.receipt(&entry).cosignatures,
        // A true path, to a tree that nobody signed.
        &|receipt| {
            (receipt.index, receipt.path) = (0, Vec::new());
            receipt.checkpoint = Checkpoint { size: 1, root: entry.leaf_hash() };
        },
    ];
    for (number, change) in changes.into_iter().enumerate() {
        assert_eq!(verifier.verify(&genuine, &entry), Ok(()));
        let mut changed = genuine.clone();
        change(&mut changed);
        assert!((0..2).all(|_| verifier.verify(&changed, &entry).is_err()), "change {number}");
    }
}

#[test]
fn a_signed_tree_of_absurd_size_is_refused() {
    let (fleet, mut attestation) = attested();
    let checkpoint = Checkpoint { size: u64::MAX, root: DIGEST };
    let cosignatures = fleet.replicas.iter().map(|r| checkpoint.sign(r, Origin::Founded)).collect();
    attestation.receipt =
        Receipt::new(u64::MAX - 1, vec![DIGEST; 64], checkpoint, Origin::Founded, cosignatures).unwrap();
    assert_eq!(attestation.verify(&fleet.trust()), Err(Error::Inclusion));
}

#[test]
fn only_the_admitting_notary_attests() {
    let mut fleet = Fleet::new();
    let foreign = SessionId::mint(1, NodeId::from_bytes([0; 8]));
    assert_eq!(fleet.attest(foreign, DIGEST).verify(&fleet.trust()), Err(Error::ForeignSession));
    fleet.signing_key = SigningKey::generate(&fleet.issuer);
    let session = SessionId::mint(1, fleet.issuer.certificate().node_id());
    assert!(matches!(fleet.attest(session, DIGEST).verify(&fleet.trust()), Err(Error::Role { .. })));
}

#[test]
fn a_revocation_bites_from_its_index_on() {
    let (fleet, attestation) = attested();
    for node in [&fleet.notary, &fleet.replicas[1]] {
        for (from_index, valid) in [(0, false), (1, false), (2, true)] {
            let mut trust = fleet.trust();
            trust
                .add_revocation(fleet.root.revoke(node.certificate(), Scope::FromIndex(from_index)))
                .unwrap();
            let trust = Trust::from_json(&trust.to_json()).unwrap();
            assert_eq!(attestation.verify(&trust).is_ok(), valid);
        }
    }
    let forged = Fleet::new().root.revoke(fleet.notary.certificate(), Scope::Retired);
    assert_eq!(fleet.trust().add_revocation(forged), Err(Error::Signature("revocation")));
}

#[test]
fn retiring_voids_no_proof_and_a_theft_voids_all_that_the_thief_could_date() {
    let (fleet, attestation) = attested();
    let admitted = attestation.session.time_ms();
    for member in [&fleet.notary, &fleet.replicas[1]] {
        for (scope, valid) in [
            (Scope::Retired, true),
            (Scope::CompromisedSince(0), false),
            (Scope::CompromisedSince(admitted), false),
            // The log takes an id that is 15 minutes old.
            (Scope::CompromisedSince(admitted + 15 * 60_000), false),
            (Scope::CompromisedSince(admitted + BACKDATING_MS), false),
            (Scope::CompromisedSince(admitted + BACKDATING_MS + 1), true),
        ] {
            let revocation = fleet.root.revoke(member.certificate(), scope);
            let entry = Entry::Revocation(Box::new(revocation.clone()));
            assert_eq!(Entry::from_leaf(&entry.to_leaf()), Ok(entry));
            assert!(revocation.bars(member.certificate().key(), 0));
            assert!(!revocation.bars(fleet.issuer.certificate().key(), 0));

            let mut trust = fleet.trust().issued_at(admitted + 999);
            trust.add_revocation(revocation).unwrap();
            let trust = Trust::from_json(&trust.to_json()).unwrap();
            assert_eq!(trust.issued_ms(), Some(admitted));
            assert_eq!(attestation.verify(&trust).is_ok(), valid, "{scope}");
            assert!(trust.check_standing(member.certificate()).is_err());
        }
    }
    let mut softened = fleet.root.revoke(fleet.notary.certificate(), Scope::CompromisedSince(0));
    softened.scope = Scope::Retired;
    assert_eq!(fleet.trust().add_revocation(softened), Err(Error::Signature("revocation")));
}

/// A trust file in which the first replicas are retired, and were shut out at these times.
fn shut_out(fleet: &Fleet, times_ms: &[u64]) -> Trust {
    let mut trust = fleet.trust();
    for (replica, &time_ms) in fleet.replicas.iter().zip(times_ms) {
        trust.add_revocation(fleet.root.revoke(replica.certificate(), Scope::Retired)).unwrap();
        trust.date_shut_out(&[replica.certificate().key()].into(), time_ms);
    }
    Trust::from_json(&trust.to_json()).unwrap()
}

#[test]
fn each_signer_of_a_receipt_must_still_have_held_its_seat() {
    let (fleet, attestation) = attested();
    let verdict = |times_ms: &[u64]| attestation.verify(&shut_out(&fleet, times_ms)).map(drop);
    let hour_before = attestation.session.time_ms() - 3_600_000;
    assert_eq!(verdict(&[0, hour_before - 1]), Err(Error::FormerReplicas));
    assert_eq!(verdict(&[hour_before, hour_before]), Ok(()));
    assert_eq!(verdict(&[hour_before]), Ok(()));
    // A key that was replaced doesn't add up with a stolen one that is in use.
    assert_eq!(verdict(&[0, hour_before]), Err(Error::FormerReplicas));
    assert_eq!(verdict(&[0]), Err(Error::FormerReplicas));
}

/// A restored log may let every dated key in again, and hold only earlier proofs.
#[test]
fn a_session_that_was_noted_outlasts_the_dates_and_bounds_later_ones() {
    let (fleet, attestation) = attested();
    let mut trust = shut_out(&fleet, &[0, 0]);
    trust.note_session(attestation.session);
    trust.retain_shut_out(&[].into());
    assert!(trust.to_json().contains(r#""version": 3"#));
    let mut trust = Trust::from_json(&trust.to_json()).unwrap();
    trust.note_session(fleet.session(0));
    trust.date_shut_out(&fleet.replicas.iter().map(|replica| replica.certificate().key()).collect(), 0);
    assert!(attestation.verify(&trust).is_ok());
}

#[test]
fn a_merge_keeps_every_field_in_either_order_and_takes_no_other_fleets_file() {
    let fleet = Fleet::new();
    let mut newer = shut_out(&fleet, &[5, 5, 5]).issued_at(9000);
    newer.note_session(fleet.session(4));
    newer.note_roster(blindnotary_trust::Roster::draw(1), 7);
    let older = fleet.trust().issued_at(1000);
    for (mut merged, other) in [(older.clone(), &newer), (newer.clone(), &older)] {
        merged.merge(other).unwrap();
        assert_eq!(merged, newer);
    }
    assert_eq!(newer.merge(&Fleet::new().trust()), Err(Error::ForeignRoot));
}

#[test]
fn a_merge_moves_a_replicas_date_no_further_than_a_proof_needs() {
    let fleet = Fleet::new();
    let with_proof = |times_ms: &[u64]| {
        let mut trust = shut_out(&fleet, times_ms);
        trust.note_session(fleet.session(40));
        trust
    };
    let (one, other) = (shut_out(&fleet, &[10, 10, 70]), with_proof(&[30, 50, 60]));
    for (mut merged, other) in [(one.clone(), &other), (other.clone(), &one)] {
        merged.merge(other).unwrap();
        assert_eq!(merged, with_proof(&[30, 40, 60]));
    }
}

#[test]
#[should_panic(expected = "keys that have left sign for no later session")]
fn known_issue_retired_keys_sign_for_sessions_of_the_hour_after_they_left() {
    let (fleet, attestation) = attested();
    let trust = shut_out(&fleet, &[attestation.session.time_ms() - 59 * 60_000; 3]);
    assert!(attestation.verify(&trust).is_err(), "keys that have left sign for no later session");
}

#[test]
fn only_a_revoked_key_has_a_date() {
    let fleet = Fleet::new();
    let mut file: serde_json::Value = serde_json::from_str(&shut_out(&fleet, &[0]).to_json()).unwrap();
    assert_eq!(file["version"], 3);
    file["revocations"] = serde_json::json!([]);
    assert!(matches!(Trust::from_json(&file.to_string()), Err(Error::TrustFile(_))));
}

#[test]
fn a_revocation_by_index_keeps_the_bytes_that_logs_hold() {
    let fleet = Fleet::new();
    let revocation = fleet.root.revoke(fleet.notary.certificate(), Scope::FromIndex(7));
    let key = revocation.key.to_bytes();
    let signature = revocation.signature.to_bytes();
    let leaf = [&[1, 4, 8][..], b"notary-0", &key, &[7], &signature].concat();
    assert_eq!(Entry::from_leaf(&leaf), Ok(Entry::Revocation(Box::new(revocation))));
    let respelled = [&[1, 4, 0, 8][..], b"notary-0", &key, &[0, 7], &signature].concat();
    assert!(Entry::from_leaf(&respelled).is_err());
}

#[test]
fn a_trust_file_is_read_strictly() {
    let text = Fleet::new().trust().to_json();
    let cause = |text: &str| match Trust::from_json(text) {
        Err(Error::TrustFile(cause)) => cause,
        other => panic!("{other:?}"),
    };
    for (new, words) in [
        (r#""revoked""#, "unknown field `revoked`"),
        (r#""issued": "2027-01-03T09:00:00+05:30", "revocations""#, "a time in UTC"),
        (r#"// none yet"#, "isn't valid JSON"),
    ] {
        let cause = cause(&text.replace(r#""revocations""#, new));
        assert!(cause.contains(words) && cause.contains("line 4"), "{cause}");
    }
    assert_eq!(cause("123456789abcdef"), "expected a JSON object whose version is a whole number");
    assert!(matches!(Trust::from_json(r#"{"version": 5}"#), Err(Error::Version { version: 5, .. })));
}

#[test]
fn an_independent_library_reads_our_signed_notes() {
    let (fleet, Attestation { receipt, .. }) = attested();
    let text = receipt.checkpoint.to_note(fleet.root.cluster(), &receipt.cosignatures);
    let verifiers = fleet.replicas.iter().map(|replica| {
        let verifier =
            signed_note::StandardVerifier::new(&replica.certificate().note_verifier_key(Origin::Founded))
                .unwrap();
        Box::new(verifier) as Box<dyn signed_note::Verifier>
    });
    let note = signed_note::Note::from_bytes(text.as_bytes()).unwrap();
    let (verified, unknown) = note.verify(&signed_note::VerifierList::new(verifiers.collect())).unwrap();
    assert_eq!((verified.len(), unknown.len()), (2, 0));
    let checkpoint = tlog_tiles::Checkpoint::from_bytes(note.text()).unwrap();
    assert_eq!((checkpoint.size(), checkpoint.hash().0), (2, receipt.checkpoint.root));
    assert!(verified.iter().all(|signature| signature.name() == checkpoint.origin()));
}

#[test]
fn a_ticket_works_until_it_expires_and_only_as_signed() {
    let fleet = Fleet::new();
    let root = fleet.root.key();
    let token = Ticket::mint(&fleet.issuer, "acme", 100).unwrap();
    assert_eq!(Ticket::verify(&token, &root, 99_999).unwrap().tenant, "acme");
    assert_eq!(Ticket::verify(&token, &root, 100_000), Err(Error::TicketExpired));
    assert_eq!(Ticket::verify(&token, &Fleet::new().root.key(), 0), Err(Error::ForeignRoot));
    assert!(matches!(Ticket::mint(&fleet.notary, "acme", 100), Err(Error::Role { .. })));
    assert_eq!(Ticket::mint(&fleet.issuer, "a\nb", 100), Err(Error::Name("tenant")));
    for at in 0..token.len() {
        let mut changed = token.clone().into_bytes();
        changed[at] ^= 1;
        assert!(Ticket::verify(str::from_utf8(&changed).unwrap(), &root, 0).is_err(), "byte {at}");
    }
}

#[test]
fn keys_and_certificates_survive_their_text_forms() {
    let Fleet { notary, issuer, .. } = Fleet::new();
    let certificate: Certificate = notary.certificate().to_string().parse().unwrap();
    let reread = |identity: &Identity| SecretKey::from_pem(&identity.secret().to_pem()).unwrap();
    assert!(Identity::new(reread(&notary), certificate.clone()).is_ok());
    assert!(Identity::new(reread(&issuer), certificate).is_err());
}

#[test]
fn a_revocation_by_index_is_not_read_from_the_form_of_the_others() {
    let fleet = Fleet::new();
    let Revocation { key, signature, .. } = fleet.root.revoke(fleet.notary.certificate(), Scope::Retired);
    let read = |scope| {
        let bytes = canonical::encode(&("", ("", key, scope, signature)));
        postcard::from_bytes::<Revocation>(&bytes).is_ok()
    };
    // The first would be written in a form that can't be read. Release 0.3.0 may have stored the second in a batch.
    assert_eq!([Scope::FromIndex(0), Scope::Retired].map(read), [false, true]);
}

#[test]
fn a_key_digest_is_signed_logged_and_recovered_with_its_attestation() {
    let fleet = Fleet::new();
    let attestation = fleet.attest_with(fleet.session(1_800_000_000_000), DIGEST, Some([8; 32]));
    let bytes = canonical::encode(&attestation);
    let accepts = |bytes: &[u8]| {
        canonical::decode::<Attestation>(bytes).is_ok_and(|it| it.verify(&fleet.trust()).is_ok())
    };
    assert!(accepts(&bytes));
    // The session, the digest, the signature and the key digest.
    for at in 0..160 {
        let mut changed = bytes.clone();
        changed[at] ^= 0x80;
        assert!(!accepts(&changed), "byte {at}");
    }
    for key_digest in [None, Some([9; 32])] {
        let signature = Endorsement { key_digest, ..attestation.signature };
        assert!(attestation.key.verify_attestation(&attestation.session, &DIGEST, &signature).is_err());
        let signed_again = fleet.signing_key.attest_with(attestation.session, DIGEST, key_digest);
        assert!(attestation.receipt.verify(&fleet.root.key(), &signed_again).is_err());
    }
    let [_, lost] = LostEntry::both_of(&attestation);
    let recovered = fleet.root.recover(lost);
    assert_eq!(recovered.verify(&fleet.root.key()), Ok(()));
    let leaf = Entry::Recovered(recovered.into()).to_leaf();
    assert_eq!(*Entry::from_leaf(&leaf).unwrap().original(), attestation.entry());
}

#[test]
fn an_unchecked_attestation_reads_as_release_0_4_0_stored_it_whatever_its_signature() {
    let fleet = Fleet::new();
    let honest = fleet.signing_key.attest(fleet.session(1_800_000_000_000), DIGEST);
    let mut forged = canonical::encode(&honest);
    for last in 0..=u8::MAX {
        *forged.last_mut().unwrap() = last;
        let batch = [&[2], &forged[..], &canonical::encode(&honest)].concat();
        let entries: Vec<Entry> = canonical::decode(&batch).unwrap();
        assert!(matches!(entries[0], Entry::Attestation { signature, .. } if signature.key_digest.is_none()));
        assert_eq!(entries[1], honest);
    }
}

#[test]
fn a_key_is_read_as_an_editor_or_a_shell_has_saved_it() {
    let key = SecretKey::generate();
    let pem = key.to_pem().to_string();
    for saved in [format!("{pem}\n"), format!("\u{feff}\n{pem}"), pem.replace('\n', " \r\n")] {
        assert_eq!(SecretKey::from_pem(&saved).unwrap().public(), key.public());
    }
    assert!(SecretKey::from_pem(&pem[..pem.len() / 2]).is_err());
}
