//! Checks that no other test would miss if they were left out.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine as _};
use blindnotary_trust::testing::Fleet;
use blindnotary_trust::*;
use ed25519_dalek::{Signer, pkcs8::DecodePrivateKey};
use serde_json::{Value, json};

const ORIGIN: &str = "https://apply.example";

/// What an issuer with another library might sign.
fn token(issuer: &Identity, mut header: Value, claims: &Value) -> String {
    header["kid"] = issuer.certificate().to_string().into();
    let signed = [&header, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
    let key = ed25519_dalek::SigningKey::from_pkcs8_pem(&issuer.secret().to_pem()).unwrap();
    let signature = key.sign(signed.as_bytes());
    format!("{signed}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature.to_bytes()))
}

fn ask(fleet: &Fleet, trust: &Trust, claim: &str, value: Value) -> Result<(), Error> {
    let mut claims = json!({
        "version": 1, "template": "{}", "bind": "loan", "origin": ORIGIN, "exp": 1,
        "notaries": ["notary.example"], "relays": ["wss://relay.example"]
    });
    claims[claim] = value;
    Ask::verify(&token(&fleet.issuer, json!({"alg": "EdDSA", "typ": "ask+jwt"}), &claims), trust, ORIGIN, 0)
        .map(drop)
}

#[test]
fn a_signed_ask_must_still_make_sense_and_its_issuer_must_stand() {
    let fleet = Fleet::new();
    let with = |claim, value| ask(&fleet, &fleet.trust(), claim, value);
    assert_eq!(with("template", json!(" ".repeat(190_000))), Ok(()));
    assert_eq!(
        with("template", json!(" ".repeat(200_000))),
        Err(Error::Malformed("ask: longer than 256 KiB"))
    );
    assert_eq!(with("version", json!(2)), Err(Error::Version { what: "the ask", version: 2 }));
    for (claim, value) in [
        ("bind", json!("")),
        ("notaries", json!([])),
        ("relays", json!(["https://relay.example"])),
        ("origin", json!("https://")),
        ("origin", json!("https://apply.example/")),
    ] {
        assert!(matches!(with(claim, value), Err(Error::Invalid(_))), "{claim}");
    }
    let mut trust = fleet.trust();
    trust.add_revocation(fleet.root.revoke(fleet.issuer.certificate(), Scope::Retired)).unwrap();
    assert!(matches!(ask(&fleet, &trust, "bind", json!("loan")), Err(Error::Revoked { .. })));
}

#[test]
fn every_spelling_of_an_asks_type_makes_an_ask_and_no_ticket() {
    let fleet = Fleet::new();
    let claims = json!({
        "version": 1, "template": "{}", "bind": "loan", "origin": ORIGIN, "exp": 1,
        "notaries": ["notary.example"], "relays": ["wss://relay.example"]
    });
    for (typ, is_ask) in
        [("application/ask+jwt", true), ("Application/ASK+JWT", true), ("text/ask+jwt", false)]
    {
        let signed = |claims| token(&fleet.issuer, json!({"alg": "EdDSA", "typ": typ}), claims);
        assert_eq!(Ask::verify(&signed(&claims), &fleet.trust(), ORIGIN, 0).is_ok(), is_ask, "{typ}");
        let ticket = json!({"tenant": "acme", "exp": 1});
        assert_eq!(Ticket::verify(&signed(&ticket), &fleet.root.key(), 0).is_ok(), !is_ask, "{typ}");
    }
}

#[test]
fn a_signed_ticket_must_be_short_well_named_and_not_early() {
    let fleet = Fleet::new();
    let verify = |header: Value, claim: &str, value: Value| {
        let mut claims = json!({"tenant": "acme", "exp": 1000});
        claims[claim] = value;
        Ticket::verify(&token(&fleet.issuer, header, &claims), &fleet.root.key(), 100_000).map(drop)
    };
    let with = |claim, value| verify(json!({"alg": "Ed25519"}), claim, value);
    assert_eq!(with("nbf", json!(160)), Ok(()));
    assert_eq!(with("nbf", json!(161)), Err(Error::TicketEarly));
    assert_eq!(with("tenant", json!("a\nb")), Err(Error::Name("tenant")));
    assert!(matches!(with("memo", json!(" ".repeat(MAX_TICKET_LEN))), Err(Error::Malformed(_))));
    for header in [json!({"alg": "none"}), json!({"alg": "EdDSA", "crit": ["b64"]})] {
        assert!(matches!(verify(header, "nbf", json!(0)), Err(Error::Malformed(_))));
    }
}

#[test]
fn the_root_certifies_only_plain_names_and_real_seats() {
    let root = |name, replicas| Root::new(SecretKey::generate(), name, replicas);
    assert_eq!(root("a b", 3).err(), Some(Error::Name("cluster")));
    assert!([0, MAX_REPLICAS + 1].into_iter().all(|replicas| root("test", replicas).is_err()));
    let root = root("test", 3).unwrap();
    assert!(root.enroll(&"a".repeat(63), Role::Replica, Some(2)).is_ok());
    for name in ["", "-a", "..", &"a".repeat(64)] {
        assert_eq!(root.enroll(name, Role::Notary, None).err(), Some(Error::Name("node")));
    }
    for (role, seat) in [(Role::Replica, None), (Role::Replica, Some(3)), (Role::Notary, Some(0))] {
        assert!(matches!(root.enroll("node", role, seat), Err(Error::Invalid(_))), "{role} {seat:?}");
    }
}

#[test]
fn a_node_refuses_its_own_damaged_certificate() {
    let notary = Fleet::new().notary;
    let mut bytes = canonical::encode(notary.certificate());
    *bytes.last_mut().unwrap() ^= 1;
    let secret = SecretKey::from_pem(&notary.secret().to_pem()).unwrap();
    let identity = Identity::new(secret, canonical::decode(&bytes).unwrap());
    assert_eq!(identity.err(), Some(Error::Signature("node certificate")));
}

#[test]
fn a_checkpoint_needs_a_quorum_of_this_fleets_replicas() {
    let fleet = Fleet::new();
    let checkpoint = Checkpoint { size: 1, root: [7; 32] };
    let signed = |signers: &[Identity]| {
        let signatures = signers.iter().map(|it| checkpoint.sign(it, Origin::Founded));
        Cosignatures::new(Origin::Founded, signatures.collect())
    };
    let root = fleet.root.key();
    let quorum = signed(&fleet.replicas[..2]);
    assert_eq!(checkpoint.verify(&root, &quorum), Ok(()));
    assert_eq!(checkpoint.verify(&root, &signed(&fleet.replicas[..1])), Err(Error::Quorum));
    assert_eq!(checkpoint.verify(&root, &signed(&Fleet::new().replicas[..2])), Err(Error::ForeignRoot));
    assert_eq!(
        Checkpoint { size: 2, ..checkpoint }.verify(&root, &quorum),
        Err(Error::Signature("checkpoint"))
    );
    assert_eq!(
        Receipt::new(0, Vec::new(), checkpoint, Origin::Founded, vec![quorum[0].clone(); 2]),
        Err(Error::Quorum)
    );
}

#[test]
fn a_true_path_in_an_absurdly_large_tree_is_refused() {
    let entry = Entry::TimeReset { from_ms: 2, to_ms: 1 };
    let sibling = [7; 32];
    // The last leaf of a tree of 2^n + 1 has one sibling, and the first leaf of one of 2^n has n.
    let verify = |size: u64, index, depth| {
        let parent = |node, _| {
            let pair = if index == 0 { [node, sibling] } else { [sibling, node] };
            tlog_tiles::node_hash(tlog_tiles::Hash(pair[0]), tlog_tiles::Hash(pair[1])).0
        };
        let checkpoint = Checkpoint { size, root: (0..depth).fold(entry.leaf_hash(), parent) };
        Receipt { index, path: vec![sibling; depth], checkpoint, cosignatures: Cosignatures::default() }
            .verify_inclusion(&entry)
    };
    assert_eq!(verify(1 << 60, 0, 60), Ok(()));
    assert_eq!(verify((1 << 60) + 1, 1 << 60, 1), Err(Error::Inclusion));
}

#[test]
fn a_token_of_exactly_the_limit_is_read() {
    let fleet = Fleet::new();
    let ask = Ask::verify(&"a".repeat(256 << 10), &fleet.trust(), ORIGIN, 0).map(drop);
    let ticket = Ticket::verify(&"a".repeat(MAX_TICKET_LEN), &fleet.root.key(), 0).map(drop);
    for result in [ask, ticket] {
        assert!(result.unwrap_err().to_string().contains("expected an EdDSA JWT"));
    }
}

#[test]
fn a_certificate_of_another_version_is_not_read_as_this_one() {
    let mut bytes = BASE64_URL_SAFE_NO_PAD.decode(Fleet::new().notary.certificate().to_string()).unwrap();
    bytes[0] = 2;
    let read = BASE64_URL_SAFE_NO_PAD.encode(bytes).parse::<Certificate>();
    assert_eq!(read, Err(Error::Version { what: "node certificate", version: 2 }));
}

#[test]
fn a_signature_on_one_template_is_none_on_another() {
    let key = SecretKey::generate();
    let signature = key.sign_template(&[1; 32]);
    assert_eq!(key.public().verify_template(&[1; 32], &signature), Ok(()));
    assert_eq!(key.public().verify_template(&[2; 32], &signature), Err(Error::Signature("template")));
}

/// Released roots signed these bytes, and their revocations must still verify.
#[test]
fn a_revocation_by_index_keeps_its_signed_message() {
    let fleet = Fleet::new();
    let revocation = fleet.root.revoke(fleet.notary.certificate(), Scope::FromIndex(7));
    let message = canonical::labelled("revocation v1", &("notary-0", revocation.key, 7u64));
    assert_eq!(fleet.root.key().verify("revocation", &message, &revocation.signature), Ok(()));
}

#[test]
fn an_attestations_signature_covers_its_session_and_its_digest() {
    let fleet = Fleet::new();
    let session = fleet.session(1);
    let signature = fleet.signing_key.sign(&session, &[1; 32], None);
    let verify =
        |session, digest| fleet.signing_key.certificate().verify_attestation(&session, &digest, &signature);
    assert_eq!(verify(session, [1; 32]), Ok(()));
    assert_eq!(verify(session, [2; 32]), Err(Error::Signature("attestation")));
    assert_eq!(verify(fleet.session(1), [1; 32]), Err(Error::Signature("attestation")));
}

#[test]
fn a_notarys_word_on_one_signing_key_is_none_on_another() {
    let fleet = Fleet::new();
    let parts = |key: &SigningKey| -> (Certificate, PublicKey, Signature) {
        canonical::decode(&canonical::encode(key.certificate())).unwrap()
    };
    let (node, key, signature) = parts(&fleet.signing_key);
    let (_, other, _) = parts(&SigningKey::generate(&fleet.notary));
    let verify = |key| {
        let certificate: KeyCertificate =
            canonical::decode(&canonical::encode(&(&node, key, signature))).unwrap();
        certificate.verify(&fleet.root.key())
    };
    assert_eq!(verify(key), Ok(()));
    assert_eq!(verify(other), Err(Error::Signature("signing key")));
}

#[test]
fn a_quorum_is_a_majority_of_any_number_of_seats() {
    let cluster = Fleet::new().notary.certificate().cluster().clone();
    let quorums = [1, 2, 3, 4, 5, 9].map(|replicas| Cluster { replicas, ..cluster.clone() }.quorum());
    assert_eq!(quorums, [1, 2, 2, 3, 3, 5]);
}

#[test]
fn two_fleets_of_one_name_share_no_origin_and_no_id() {
    let names = |fleet: Fleet| {
        let notary = fleet.notary.certificate();
        (Origin::Founded.line(notary.cluster()), notary.node_id(), fleet.signing_key.id())
    };
    let one = names(Fleet::new());
    let other = names(Fleet::new());
    assert!(one.0 != other.0 && one.1 != other.1 && one.2 != other.2);
}

#[test]
fn a_revocation_bars_its_member_alone() {
    let fleet = Fleet::new();
    let revocation = fleet.root.revoke(fleet.notary.certificate(), Scope::FromIndex(7));
    let bars = |member: &Identity, index| revocation.bars(member.certificate().key(), index);
    assert!(bars(&fleet.notary, 7) && !bars(&fleet.notary, 6) && !bars(&fleet.issuer, 7));
    let mut trust = fleet.trust();
    trust.add_revocation(revocation.clone()).unwrap();
    assert_eq!(trust.revocations(), [revocation]);
}

/// A notary compares these before it releases its share.
#[test]
fn a_logged_commitment_names_what_its_receipt_covers() {
    let fleet = Fleet::new();
    let session = fleet.session(1);
    let entry = Entry::Commitment { session, digest: [3; 32] };
    let checkpoint = Checkpoint { size: 1, root: entry.leaf_hash() };
    let cosignatures =
        fleet.replicas.iter().map(|replica| checkpoint.sign(replica, Origin::Founded)).collect();
    let receipt = Receipt::new(0, Vec::new(), checkpoint, Origin::Founded, cosignatures).unwrap();
    let first = LoggedCommitment::verify(&fleet.root.key(), session, [3; 32], &receipt).unwrap();
    assert_eq!((first.session(), first.digest(), first.index()), (session, [3; 32], 0));
    assert_eq!(fleet.log_commitment(session, [3; 32]).index(), 1);
}

#[test]
fn roles_scopes_and_entries_keep_their_names() {
    for role in Role::ALL {
        assert_eq!(role.to_string().parse(), Ok(role));
        assert_eq!(json!(role), role.as_str());
    }
    assert_eq!(Scope::FromIndex(7).to_string(), "revoked from log index 7 on");
    assert_eq!(Entry::TimeReset { from_ms: 2, to_ms: 1 }.kind(), "time_reset");
}
