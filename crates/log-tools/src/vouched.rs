//! Finds entries in bytes that have lost their checksum. Only an entry's own signature can then vouch for it.

use std::collections::HashMap;

use blindnotary_trust::{Entry, KeyCertificate, KeyId, RootKey};

/// The signed entries in `scraps`, which are what is left of entries that the log had accepted. `key` finds earlier keys.
///
/// An attestation comes after its commitment, without which the log wouldn't have accepted it. A commitment alone has no
/// signature, and with a flipped bit it would accuse its notary of signing twice.
pub(crate) fn entries(
    scraps: &[u8],
    root: &RootKey,
    key: impl Fn(KeyId) -> Option<Box<KeyCertificate>>,
) -> Vec<Entry> {
    let mut found = Vec::new();
    let mut keys = HashMap::new();
    let mut rest = scraps;
    while let [_, next @ ..] = rest {
        let Ok((entry, after)) = postcard::take_from_bytes::<Entry>(rest) else {
            rest = next;
            continue;
        };
        let is_signed = match &entry {
            Entry::Attestation { session, digest, key_id, signature } => {
                let key: Option<Box<KeyCertificate>> = keys.get(key_id).cloned().or_else(|| key(*key_id));
                key.is_some_and(|key| key.verify_attestation(session, digest, signature).is_ok())
            }
            Entry::KeyRegistered(key) => key.verify(root).is_ok(),
            Entry::Revocation(revocation) => revocation.verify(root).is_ok(),
            Entry::Recovered(recovered) => recovered.verify(root).is_ok(),
            _ => false,
        };
        rest = if is_signed { after } else { next };
        match &entry {
            _ if !is_signed => continue,
            &Entry::Attestation { session, digest, .. } => found.push(Entry::Commitment { session, digest }),
            Entry::KeyRegistered(key) => drop(keys.insert(key.id(), key.clone())),
            _ => {}
        }
        found.push(entry);
    }
    found
}

/// Whatever in `scraps` is an entry after its own length, whether or not it is genuine.
pub(crate) fn candidates(mut scraps: &[u8]) -> Vec<Entry> {
    let mut found = Vec::new();
    while let Some((length, rest)) = scraps.split_first_chunk() {
        let leaf = rest.split_at_checked(u16::from_be_bytes(*length).into());
        match leaf.and_then(|(leaf, after)| Some((Entry::from_leaf(leaf).ok()?, after))) {
            Some((entry, after)) => {
                found.push(entry);
                scraps = after;
            }
            None => scraps = &scraps[1..],
        }
    }
    found
}
