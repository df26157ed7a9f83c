//! Reads a sealed segment's file without the catalog.
//!
//! The file begins with its leaves, and their hash is the seed of its pages' checksums. So it vouches for itself.

use std::{
    io,
    path::{Path, PathBuf},
};

use blindnotary_trust::{Digest, Entry};
use tlog_tiles::record_hash;

use super::{
    GROUP, SEGMENTS,
    pages::{Paged, unchecked_content},
    seed,
};
use crate::store::{
    discard::DROPPED,
    files::{self, damaged},
    leaves::Leaves,
    tree::Tree,
};

/// A full segment.
pub struct Loose {
    pub root: Digest,
    pub entries: Vec<Entry>,
}

/// The files of the segments from `first` on in a ledger's folder, in order, each with its number.
pub fn sealed(ledger: &Path, first: u64) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut all = list(&ledger.join(SEGMENTS))?;
    all.retain(|(number, _)| *number >= first);
    Ok(all)
}

/// The files of the segments that a ledger has moved aside, in order, each with its number.
pub fn dropped(ledger: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    list(&ledger.join(DROPPED))
}

fn list(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let names = if folder.is_dir() { files::names(folder)? } else { Default::default() };
    let numbered = |name: &String| Some((name.split('-').next()?.parse().ok()?, folder.join(name)));
    let mut all = Vec::from_iter(names.iter().filter_map(numbered));
    all.sort();
    Ok(all)
}

/// What a segment's file holds, sound or not.
pub fn content(path: &Path) -> io::Result<Vec<u8>> {
    Ok(unchecked_content(&files::read(path)?))
}

/// Fails with damage unless every entry is there and sound.
pub fn read(path: &Path) -> io::Result<Loose> {
    let leaves = Leaves::parse(content(path)?);
    let mut tree = Tree::default();
    for (count, leaf) in (1u64..).zip(leaves.iter()) {
        tree.push(record_hash(leaf).0);
        if count.is_power_of_two() && count >= 1 << GROUP {
            let root = tree.root();
            let mut file = Paged { path: path.into(), seed: seed(&root, 0) }.open()?;
            if file.visit(0..leaves.offset(count).into(), |_| ()).is_ok() {
                let entries = (0..count).map(|position| leaves.entry(position)).collect::<io::Result<_>>()?;
                return Ok(Loose { root, entries });
            }
        }
    }
    Err(damaged(format_args!("{} doesn't fit its checksum", path.display())))
}
