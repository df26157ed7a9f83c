//! An archive's objects, and their names.
//!
//! ```text
//! archive.toml                             the format's version, and the fleet's root key
//! segments/NUMBER-BEFORE-AFTER-HASH        65,536 entries. Histories share those that they have in common
//! tails/ORIGIN/END-START-AFTER-RANDOM      a piece: later entries, and the restore point that they lead to
//! ```
//!
//! `HASH` is the hash of a segment's own tree. `BEFORE` and `AFTER` begin the hash of the whole log, without the object's
//! entries and with them. So no name can stand for two contents, and no writer needs a lock.

use std::{collections::BTreeSet, fmt};

use blindnotary_log::{
    protocol::backup::RestorePoint,
    store::{files, leaves::Leaves},
};
use blindnotary_trust::{Digest, Origin, RootKey};
use serde::{Deserialize, Serialize};

use super::ArchiveError;

pub(super) use blindnotary_log::store::folder::ARCHIVE_LABEL as LABEL;
pub(super) const SEGMENTS: &str = "segments";
pub(super) const TAILS: &str = "tails";
/// A segment has `2^HEIGHT` entries.
pub(super) const HEIGHT: u8 = 16;
pub(super) const SEGMENT: u64 = 1 << HEIGHT;
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Label {
    version: u32,
    /// A later version may have none.
    root: Option<RootKey>,
}

pub(super) fn label(root: RootKey) -> Vec<u8> {
    toml::to_string(&Label { version: VERSION, root: Some(root) }).expect("it is a table").into()
}

pub(super) fn check_label(bytes: &[u8], root: RootKey) -> Result<(), ArchiveError> {
    match toml::from_slice(bytes) {
        Ok(Label { version: VERSION, root: found }) if found == Some(root) => Ok(()),
        Ok(Label { version: VERSION, .. }) => {
            Err(ArchiveError::Place("it holds the log of another fleet".into()))
        }
        Ok(Label { version, .. }) => Err(ArchiveError::Place(format!(
            "it has version {version}, and this program reads {VERSION}; run the release that wrote it, or a later one"
        ))),
        // The label holds nothing that the signatures don't.
        Err(_) => Ok(()),
    }
}

/// Enough of a hash to find an object by. What is found is then checked against a whole hash.
pub(super) fn short(hash: Digest) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| hash[at]))
}

/// The folder under [`TAILS`] of a tree's pieces.
pub(super) fn folder_of(origin: Origin) -> String {
    match origin {
        Origin::Founded => "founded".into(),
        Origin::Resumed { epoch, id } => format!("epoch-{epoch}-{}", hex::encode(id)),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentName {
    pub number: u64,
    pub before: u64,
    pub after: u64,
    pub hash: Digest,
}

impl SegmentName {
    pub fn parse(name: &str) -> Option<Self> {
        let [number, before, after, hash] = fields(name)?;
        Some(Self {
            number: number.parse().ok().filter(|number| *number < u64::MAX >> HEIGHT)?,
            before: u64::from_str_radix(before, 16).ok()?,
            after: u64::from_str_radix(after, 16).ok()?,
            hash: hex::FromHex::from_hex(hash).ok()?,
        })
    }

    /// Sorts just before the names of the segments from `number` on.
    pub fn lower_bound(number: u64) -> String {
        format!("{number:010}")
    }

    /// Those of `all` that have this number.
    pub fn numbered(all: &BTreeSet<Self>, number: u64) -> impl Iterator<Item = &Self> {
        let least = Self { number, before: 0, after: 0, hash: [0; 32] };
        all.range(least..).take_while(move |name| name.number == number)
    }

    /// The size of the log at its end.
    pub fn end(&self) -> u64 {
        (self.number + 1) << HEIGHT
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, before, after, hash } = self;
        write!(f, "{SEGMENTS}/{number:010}-{before:016x}-{after:016x}-{}", hex::encode(hash))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PieceName {
    pub end: u64,
    pub start: u64,
    pub after: u64,
    pub random: u64,
}

impl PieceName {
    pub fn parse(name: &str) -> Option<Self> {
        let [end, start, after, random] = fields(name)?;
        let name = Self {
            end: end.parse().ok()?,
            start: start.parse().ok()?,
            after: u64::from_str_radix(after, 16).ok()?,
            random: u64::from_str_radix(random, 16).ok()?,
        };
        (name.start <= name.end && name.start >> HEIGHT == name.end >> HEIGHT).then_some(name)
    }

    pub fn path(&self, folder: &str) -> String {
        let Self { end, start, after, random } = self;
        format!("{TAILS}/{folder}/{end:015}-{start:015}-{after:016x}-{random:016x}")
    }

    /// Whether it needs only segments, and no earlier piece.
    pub fn is_whole(&self) -> bool {
        self.start.is_multiple_of(SEGMENT)
    }
}

fn fields(name: &str) -> Option<[&str; 4]> {
    Vec::from_iter(name.split('-')).try_into().ok()
}

/// The entries of one step, none of which fills a segment.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    /// The `after` of the last segment before it.
    pub base: u64,
    pub leaves: Leaves,
    /// Its head is the tree that is signed.
    pub point: RestorePoint,
}

impl Piece {
    pub fn encode(&self) -> Vec<u8> {
        files::record(self)
    }

    /// Gives `None` if the checksum doesn't fit.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        files::records(bytes).next().map(|(_, piece)| piece)
    }
}
