//! A borrower's place in line.
//!
//! A notary that answers a borrower's first hello signs the time at which that borrower came. Every notary of the fleet then
//! serves the borrower as if it had come there at that time.

use serde::{Deserialize, Serialize};

use crate::{Certificate, Error, Identity, PublicKey, Role, RootKey, SecretKey, Signature, canonical};

/// How long a [`Place`] counts, from its time: the minute for which a borrower waits, and its last dial.
pub const PLACE_LIFETIME_MS: u64 = 70_000;
/// How long the place of a proof that has had a session counts: that wait, the longest login or set-up, and the minute
/// within which its pages must lie.
pub const BEGUN_PLACE_LIFETIME_MS: u64 = PLACE_LIFETIME_MS + 330_000 + PLACE_LIFETIME_MS;

const WAITING: &str = "place v1";
const BEGUN: &str = "place of a begun proof v1";

/// A notary's word that a borrower has waited since a time. The signature also covers the borrower's tenant and key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// When the borrower came, in milliseconds since the Unix epoch.
    pub since_ms: u64,
    /// The notary that signed.
    pub issuer: Certificate,
    signature: Signature,
}

impl Place {
    /// Signs a place for the borrower of `tenant` who has the key `holder`.
    pub fn issue(notary: &Identity, tenant: &str, holder: &PublicKey, since_ms: u64) -> Self {
        Self::sign(WAITING, notary, tenant, holder, since_ms)
    }

    /// Like [`issue`](Self::issue), for a borrower that is being admitted. Its proof may need more sessions, so this
    /// place lasts longer.
    pub fn issue_begun(notary: &Identity, tenant: &str, holder: &PublicKey, since_ms: u64) -> Self {
        Self::sign(BEGUN, notary, tenant, holder, since_ms)
    }

    /// Whether it is from [`issue_begun`](Self::issue_begun), for this tenant and key.
    pub fn has_begun(&self, tenant: &str, holder: &PublicKey) -> bool {
        self.is_signed_as(BEGUN, tenant, holder)
    }

    fn is_signed_as(&self, label: &str, tenant: &str, holder: &PublicKey) -> bool {
        let message = place_message(label, tenant, holder, self.since_ms);
        self.issuer.key().verify("place", &message, &self.signature).is_ok()
    }

    fn sign(label: &str, notary: &Identity, tenant: &str, holder: &PublicKey, since_ms: u64) -> Self {
        let signature = notary.secret().sign(&place_message(label, tenant, holder, since_ms));
        Self { since_ms, issuer: notary.certificate().clone(), signature }
    }
}

/// What a hello says about its place: a key that the borrower made for this request, and any place given to that key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceClaim {
    /// The borrower's key.
    pub holder: PublicKey,
    /// With that key's signature on the notary and the offer, so that whoever reads the hello can't use the place.
    place: Option<(Place, Signature)>,
}

impl PlaceClaim {
    /// For a hello with this `offer`, to the notary of this name.
    pub fn new(key: &SecretKey, place: Option<Place>, notary: &str, offer: &[u8]) -> Self {
        let place = place.map(|place| (place, key.sign(&claim_message(notary, offer))));
        Self { holder: key.public(), place }
    }

    /// The place, if a notary under `root` gave it to this tenant and key, that key made this hello, and it hasn't expired
    /// at `now_ms`. The caller checks that its issuer isn't revoked, and that it hasn't been used here.
    pub fn verify(
        &self,
        root: &RootKey,
        tenant: &str,
        notary: &str,
        offer: &[u8],
        now_ms: u64,
    ) -> Option<&Place> {
        let (place, signature) = self.place.as_ref()?;
        let check = || -> Result<(), Error> {
            self.holder.verify("claim to a place", &claim_message(notary, offer), signature)?;
            place.issuer.verify(root, Role::Notary)
        };
        let is_within = |lifetime_ms: u64| {
            (now_ms.saturating_sub(lifetime_ms) + 1..now_ms + PLACE_LIFETIME_MS).contains(&place.since_ms)
        };
        let is_fresh = (is_within(PLACE_LIFETIME_MS) && place.is_signed_as(WAITING, tenant, &self.holder))
            || (is_within(BEGUN_PLACE_LIFETIME_MS) && place.has_begun(tenant, &self.holder));
        (is_fresh && place.issuer.covers(place.since_ms) && check().is_ok()).then_some(place)
    }
}

fn place_message(label: &str, tenant: &str, holder: &PublicKey, since_ms: u64) -> Vec<u8> {
    canonical::labelled(label, &(tenant, holder, since_ms))
}

fn claim_message(notary: &str, offer: &[u8]) -> Vec<u8> {
    canonical::labelled("claim to a place v1", &(notary, offer))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fleet;

    const SINCE_MS: u64 = 1_800_000_000_000;

    #[test]
    fn the_place_of_a_begun_proof_outlasts_its_wait_and_its_minute() {
        let fleet = Fleet::new();
        let (notary, key) = (fleet.root.enroll("first", Role::Notary, None).unwrap(), SecretKey::generate());
        let place = Place::issue_begun(&notary, "acme", &key.public(), SINCE_MS);
        let claim = PlaceClaim::new(&key, Some(place), "second", b"offer");
        let counts = |tenant, age_ms| {
            claim.verify(&fleet.root.key(), tenant, "second", b"offer", SINCE_MS + age_ms).is_some()
        };
        assert!(counts("acme", 0) && counts("acme", 130_000));
        assert!(!counts("acme", BEGUN_PLACE_LIFETIME_MS) && !counts("other", 0));
    }

    #[test]
    fn a_place_counts_only_for_its_tenant_its_key_its_hello_and_its_time() {
        let fleet = Fleet::new();
        let root = fleet.root.key();
        let notary = fleet.root.enroll("first", Role::Notary, None).unwrap();
        let key = SecretKey::generate();
        let issue = |issuer: &Identity| Place::issue(issuer, "acme", &key.public(), SINCE_MS);
        let claim = |key: &SecretKey, place: Place| PlaceClaim::new(key, Some(place), "second", b"offer");

        let honest = claim(&key, issue(&notary));
        let last_ms = SINCE_MS + PLACE_LIFETIME_MS - 1;
        assert_eq!(honest.verify(&root, "acme", "second", b"offer", last_ms), Some(&issue(&notary)));
        for (tenant, notary, offer, now_ms) in [
            ("other", "second", b"offer", SINCE_MS),
            ("acme", "third", b"offer", SINCE_MS),
            ("acme", "second", b"other", SINCE_MS),
            ("acme", "second", b"offer", last_ms + 1),
            ("acme", "second", b"offer", SINCE_MS - PLACE_LIFETIME_MS),
        ] {
            assert_eq!(honest.verify(&root, tenant, notary, offer, now_ms), None);
        }

        let stranger = Fleet::new().root.enroll("first", Role::Notary, None).unwrap();
        for (what, false_claim) in [
            ("another key", claim(&SecretKey::generate(), issue(&notary))),
            ("backdated", claim(&key, Place { since_ms: SINCE_MS - 1, ..issue(&notary) })),
            ("of another fleet", claim(&key, issue(&stranger))),
            ("from a ticket issuer", claim(&key, issue(&fleet.issuer))),
        ] {
            assert_eq!(false_claim.verify(&root, "acme", "second", b"offer", SINCE_MS), None, "{what}");
        }
    }
}
