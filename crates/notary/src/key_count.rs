//! How many signing keys this notary has asked the log to register, kept across its restarts.
//!
//! The log's count is higher only if someone else has used the identity, perhaps while this notary was down.

use std::path::PathBuf;

use blindnotary_net::disk;
use blindnotary_trust::NodeId;

const FILE: &str = "keys-registered";

/// The folders in which the count may be kept. A notary that can write to none forgets it when it stops.
#[derive(Clone)]
pub(crate) struct KeyCount {
    pub folders: Vec<PathBuf>,
    pub node: NodeId,
}

impl KeyCount {
    /// Stores `count`, and returns the one before. A file that can't be replaced may be stale, and says nothing.
    pub async fn replace(&self, count: u64) -> Option<u64> {
        let Self { folders, node } = self.clone();
        let replace_in = move |folder: PathBuf| {
            let path = folder.join(FILE);
            let before = disk::read_text(&path).unwrap_or_default();
            disk::write_text(&path, &format!("{node} {count}\n")).ok()?;
            Some(before.strip_prefix(&format!("{node} ")).and_then(|it| it.trim().parse().ok()))
        };
        tokio::task::spawn_blocking(move || folders.into_iter().find_map(replace_in)?).await.ok()?
    }
}
