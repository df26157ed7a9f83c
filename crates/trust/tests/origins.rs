//! Receipts of restored logs.

use blindnotary_trust::testing::Fleet;
use blindnotary_trust::*;
use signed_note::{Note, StandardVerifier, VerifierList};

const RESTORED: Origin = Origin::Resumed { epoch: 2, id: [0xab; 8] };

fn attested(origin: Origin) -> (Fleet, Attestation) {
    let fleet = Fleet { origin, ..Fleet::new() };
    let attestation = fleet.attest(fleet.session(1_800_000_000_000), [7; 32]);
    (fleet, attestation)
}

fn verifies(bytes: &[u8], trust: &Trust) -> bool {
    canonical::decode::<Attestation>(bytes).is_ok_and(|it| it.verify(trust).is_ok())
}

#[test]
fn the_first_days_trust_verifies_a_restored_logs_receipt_and_no_bit_of_it_can_change() {
    let (fleet, attestation) = attested(RESTORED);
    let (trust, mut bytes) = (fleet.trust(), canonical::encode(&attestation));
    assert!(verifies(&bytes, &trust));
    let receipt = &attestation.receipt;
    let first = bytes.len() - canonical::encode(&receipt.cosignatures).len();
    // Every bit of the tag and the origin, and one of each byte after those.
    for (at, bit) in
        (first..bytes.len()).flat_map(|at| (0..if at < first + 16 { 8 } else { 1 }).map(move |bit| (at, bit)))
    {
        bytes[at] ^= 1 << bit;
        assert!(!verifies(&bytes, &trust), "byte {at}, bit {bit}");
        bytes[at] ^= 1 << bit;
    }
}

#[test]
fn signatures_on_one_tree_count_for_no_other() {
    let same_number = Origin::Resumed { epoch: 2, id: [0xcd; 8] };
    let origins = [Origin::Founded, RESTORED, same_number, Origin::Resumed { epoch: 3, id: [0xab; 8] }];
    for signed in origins {
        let (fleet, mut attestation) = attested(signed);
        let mut verifier = ReceiptVerifier::new(fleet.root.key());
        for claimed in [signed].into_iter().chain(origins) {
            attestation.receipt.cosignatures.origin = claimed;
            let outcome = verifier.verify(&attestation.receipt, &attestation.entry());
            assert_eq!(outcome.is_ok(), claimed == signed, "{signed:?} as {claimed:?}");
        }
    }
}

#[test]
fn the_first_trees_receipt_is_a_bare_list_and_has_no_other_spelling() {
    let (_, attestation) = attested(Origin::Founded);
    let Receipt { index, path, checkpoint, cosignatures } = &attestation.receipt;
    let bare = canonical::encode(&(index, path, checkpoint, &cosignatures.signers));
    assert_eq!(canonical::encode(&attestation.receipt), bare);
    let tagged = |tag: u8, origin: Origin| {
        let bytes = canonical::encode(&(index, path, checkpoint, 0u8, tag, origin, &cosignatures.signers));
        canonical::decode::<Receipt>(&bytes).is_ok()
    };
    assert_eq!([tagged(0, RESTORED), tagged(0, Origin::Founded), tagged(1, RESTORED)], [true, false, false]);
}

#[test]
fn a_monitor_with_one_trees_keys_opens_no_other_trees_checkpoint() {
    let (fleet, Attestation { receipt, .. }) = attested(RESTORED);
    let cluster = fleet.root.cluster();
    let text = receipt.checkpoint.to_note(cluster, &receipt.cosignatures);
    let first_line = format!("{}/epoch/2-abababababababab", Origin::Founded.line(cluster));
    assert_eq!(text.lines().next(), Some(&first_line[..]));
    let opens = |origin| {
        let keys = fleet.replicas.iter().map(|it| it.certificate().note_verifier_key(origin));
        let verifiers = keys.map(|key| Box::new(StandardVerifier::new(&key).unwrap()) as _).collect();
        Note::from_bytes(text.as_bytes()).unwrap().verify(&VerifierList::new(verifiers)).is_ok()
    };
    assert_eq!([opens(RESTORED), opens(Origin::Founded)], [true, false]);
}
