//! Mends the sealed files of a folder that is read for its lost entries. The folder must be a [shadow](super::shadow).
//!
//! Judging its last batches takes keys and commitments from those files, most of which the live log has too.

use std::{io, ops::Range, path::Path};

use blindnotary_log::{
    judge::registered,
    store::{
        archive::{Archive, Stretch},
        files::unless_damaged,
        leaves::Leaves,
    },
};
use blindnotary_trust::{Entry, KeyCertificate};

/// The first segment that is damaged and can't be mended.
pub(crate) struct Unmended {
    pub number: u64,
    /// The keys that the live log registers in its own segment of that number. The two may begin alike.
    pub keys: Vec<KeyCertificate>,
}

/// Mends the ledger at `path` as far as it can. `fetch` gives those of the live log's entries in a range that it has.
pub(crate) async fn mend<E: From<io::Error>>(
    path: &Path,
    fetch: &impl AsyncFn(Range<u64>) -> Result<Vec<Entry>, E>,
) -> Result<Option<Unmended>, E> {
    let archive = Archive::open_remains(path);
    let mut unmended = None;
    for stretch in archive.stretches(archive.count()) {
        let Some(first) = stretch.first else { continue };
        if is_sound(&stretch)? {
            continue;
        }
        let number = first >> archive.height;
        let live = fetch(first..first + (1 << archive.height)).await?;
        if !archive.mend_from(number, &Leaves::of(&live)?)? && !archive.mend_from_itself(number)? {
            let keys = live.into_iter().filter_map(registered).map(|key| *key).collect();
            unmended = Some(Unmended { number, keys });
            break;
        }
    }
    for stretch in archive.stretches(unmended.as_ref().map_or(archive.count(), |it| it.number)) {
        if stretch.first.is_none() && !is_sound(&stretch)? {
            archive.merge_again(&stretch)?;
        }
    }
    Ok(unmended)
}

fn is_sound(stretch: &Stretch) -> io::Result<bool> {
    Ok(unless_damaged(stretch.clone().verify(), &mut Default::default())?.is_some())
}
