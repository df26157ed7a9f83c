//! Finds what must be known before an archive's stray objects are recovered: their revocations, and the signing keys
//! of their attestations.

use std::collections::HashSet;

use blindnotary_log::judge::registered;
use blindnotary_log_client::{LogError, Reader, protocol::message::MAX_READ};
use blindnotary_trust::{Entry, Revocation, RootKey};

use crate::{
    archive::{Content, Strays, read_range},
    vouched,
};

/// Gives the keys' registrations, and the revocations. A key that is in no stray object is looked for in the archive's
/// histories, as far back as they differ from the `live` log, and then in that.
pub(crate) async fn gather(
    strays: &Strays,
    root: &RootKey,
    live: &Reader,
) -> Result<(Vec<Entry>, Vec<Revocation>), LogError> {
    let (mut keys, mut revocations, mut wanted) = (Vec::new(), Vec::new(), HashSet::new());
    for stray in &strays.left {
        let Content { signed: (_, entries), scraps, keys: copies, .. } = strays.read(stray).await;
        keys.extend(copies);
        for entry in entries.into_iter().chain(vouched::candidates(&scraps)) {
            match entry {
                Entry::Attestation { key_id, .. } => _ = wanted.insert(key_id),
                Entry::Revocation(it) => revocations.extend(it.verify(root).is_ok().then_some(*it)),
                other => keys.extend(registered(other).map(|key| *key)),
            }
        }
    }
    keys.retain(|key| key.verify(root).is_ok());
    keys.iter().for_each(|key| _ = wanted.remove(&key.id()));
    // Keys are in use for a short time, so each search begins at the end.
    for objects in Vec::from_iter(strays.histories().map(Vec::from_iter)) {
        for (tree, object) in objects {
            if wanted.is_empty() || live.root(tree.size).await? == Some(tree.root) {
                break;
            }
            let found = strays.read(&object).await.signed.1.into_iter().filter_map(registered);
            keys.extend(found.filter(|key| wanted.remove(&key.id())).map(|key| *key));
        }
    }
    let mut end = live.heads().await?.0.size.min(strays.end);
    while end > 0 && !wanted.is_empty() {
        let from = end.saturating_sub(MAX_READ);
        let found = read_range(live, from..end).await?.into_iter().filter_map(registered);
        keys.extend(found.filter(|key| wanted.remove(&key.id())).map(|key| *key));
        end = from;
    }
    Ok((keys.into_iter().map(|key| Entry::KeyRegistered(key.into())).collect(), revocations))
}
