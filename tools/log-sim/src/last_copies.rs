//! Checks that no replica erases the last copy of an entry that had a receipt, even one that the log has lost.
//!
//! It looks for the entries' bytes in the files, and so relies on none of the store's readers. Faults may erase them too,
//! so at each fault on a disk but a power cut, it goes on with the entries that are left.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use blindnotary_trust::{Entry, canonical};

use crate::{
    promises::{Promise, broken},
    world::MachineId,
};

/// A sealed file's pages have this size, and end in a checksum of 8 bytes.
const PAGE: usize = 4096;

#[derive(Default)]
struct Watch {
    folders: BTreeMap<MachineId, PathBuf>,
    /// Each entry's index, and its bytes.
    entries: Vec<(u64, Vec<u8>)>,
    /// Entries whose receipts have come since the last look. A fault may have erased one while its receipt was on the way.
    fresh: Vec<(u64, Vec<u8>)>,
}

thread_local! {
    static WATCH: RefCell<Watch> = RefCell::default();
}

/// Notes that a fault or the operator has just changed the machine's data folder, which is now `folder`.
pub fn note_fault(machine: MachineId, folder: PathBuf) {
    WATCH.with_borrow_mut(|watch| {
        watch.folders.insert(machine, folder);
        watch.look();
    });
}

/// Watches an entry that has got a receipt.
pub fn note_receipt(index: u64, entry: &Entry) {
    WATCH.with_borrow_mut(|watch| watch.fresh.push((index, canonical::encode(entry))));
}

/// Watches the entries that the disks' logs have `held` after a loss, and those of all `receipts` that a sealed segment has.
/// Gives them all.
pub fn watch(receipts: &BTreeMap<u64, Entry>, held: &BTreeMap<u64, Entry>) -> BTreeMap<u64, Entry> {
    check();
    WATCH.with_borrow_mut(|watch| {
        let mut all =
            Vec::from_iter(receipts.iter().map(|(index, entry)| (*index, canonical::encode(entry))));
        let unsealed = watch.missing(&all, is_sealed);
        all.retain(|it| held.contains_key(&it.0) || !unsealed.contains(it));
        watch.entries.extend(all.clone());
        all.iter().map(|(index, _)| (*index, receipts[index].clone())).collect()
    })
}

/// Fails if a watched entry has left every disk.
pub fn check() {
    let erased = WATCH.with_borrow_mut(Watch::look);
    if !erased.is_empty() {
        broken(Promise::Kept, format_args!("the last copies of entries {erased:?} were erased"));
    }
}

fn is_sealed(part: &Path) -> bool {
    part.parent().is_some_and(|folder| folder.ends_with("segments") || folder.ends_with("dropped"))
}

impl Watch {
    /// Stops watching the entries that have left every disk, and gives their indexes.
    fn look(&mut self) -> Vec<u64> {
        let known = self.entries.len();
        self.entries.append(&mut self.fresh);
        let missing = self.missing(&self.entries, |_| true);
        let erased = self.entries[..known].iter().filter(|it| missing.contains(it)).map(|it| it.0).collect();
        self.entries.retain(|entry| !missing.contains(entry));
        erased
    }

    /// Those of `entries` that are in none of the files that count.
    fn missing(&self, entries: &[(u64, Vec<u8>)], counts: fn(&Path) -> bool) -> Vec<(u64, Vec<u8>)> {
        if entries.is_empty() {
            return Vec::new();
        }
        // By their last two bytes.
        let key = |bytes: &[u8]| bytes.last_chunk().map_or(0, |last| usize::from(u16::from_le_bytes(*last)));
        let mut sought = vec![Vec::new(); 1 << 16];
        entries.iter().for_each(|entry| sought[key(&entry.1)].push(entry));
        for folder in self.folders.values() {
            if entries.iter().all(|entry| sought[key(&entry.1)].is_empty()) {
                return Vec::new();
            }
            for part in testbed::list_folder(folder).unwrap_or_default().into_iter().filter(|it| counts(it)) {
                let mut bytes = fs::read(folder.join(&part)).unwrap_or_default();
                if is_sealed(&part) {
                    bytes = Vec::from_iter(bytes.chunks_exact(PAGE).map(|page| &page[..PAGE - 8])).concat();
                }
                for read in (0..=bytes.len()).map(|end| &bytes[..end]) {
                    sought[key(read)].retain(|(_, entry)| !read.ends_with(entry));
                }
            }
        }
        sought.into_iter().flatten().cloned().collect()
    }
}
