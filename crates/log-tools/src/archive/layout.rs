//! An archive's objects, and their names.
//!
//! ```text
//! archive.toml                             the format's version, and the fleet's root key
//! segments/NUMBER-BEFORE-AFTER-HASH        65,536 entries. Histories share those that they have in common
//! seals/ORIGIN/NUMBER-BEFORE-AFTER-HASH    the proof that a quorum has signed that segment
//! tails/ORIGIN/END-START-AFTER-RANDOM      a piece: later entries, and the restore point that they lead to
//! ```
//!
//! `HASH` is the hash of a segment's own tree. `BEFORE` and `AFTER` begin the hash of the whole log, without the object's
//! entries and with them. So no name can stand for two contents, and no writer needs a lock.

use std::{collections::BTreeSet, fmt};

use blindnotary_log::{
    protocol::backup::RestorePoint,
    store::{
        files,
        leaves::{Leaves, MAX_LEAF},
    },
};
use blindnotary_trust::{Digest, Origin, RootKey};
use serde::{Deserialize, Serialize};

use super::{ArchiveError, point::check_signatures, seal::Footing};

pub(super) use blindnotary_log::store::folder::ARCHIVE_LABEL as LABEL;
pub(super) const SEGMENTS: &str = "segments";
pub(super) const SEALS: &str = "seals";
pub(super) const TAILS: &str = "tails";
/// A segment has `2^HEIGHT` entries.
pub(super) const HEIGHT: u8 = 16;
pub(super) const SEGMENT: u64 = 1 << HEIGHT;
const VERSION: u32 = 1;
/// Room for all of an object but its entries. A piece of release 0.6.0 lists every revocation.
pub(super) const MAX_REST: u64 = 32 << 20;

/// The most bytes that an object with this many entries can have.
pub(super) fn max_bytes(entries: u64) -> u64 {
    entries * (2 + MAX_LEAF as u64) + MAX_REST
}

#[derive(Serialize, Deserialize)]
struct Label {
    version: u32,
    /// A later version may have none.
    root: Option<RootKey>,
}

pub(super) fn label(root: RootKey) -> Vec<u8> {
    toml::to_string(&Label { version: VERSION, root: Some(root) }).expect("it is a table").into()
}

/// Says whether the label is sound. If the archive `is_own` by its signatures, another root key in it is damage.
pub(super) fn check_label(bytes: &[u8], root: RootKey, is_own: bool) -> Result<bool, ArchiveError> {
    match toml::from_slice(bytes) {
        Ok(Label { version: VERSION, root: found }) if found == Some(root) => Ok(true),
        Ok(Label { version: VERSION, .. }) if is_own => Ok(false),
        Ok(Label { version: VERSION, .. }) => {
            Err(ArchiveError::Place("it holds the log of another fleet".into()))
        }
        Ok(Label { version, .. }) => Err(ArchiveError::Place(format!(
            "it has version {version}, and this program reads {VERSION}; run the release that wrote it, or a later one"
        ))),
        // The label holds nothing that the signatures don't.
        Err(_) => Ok(false),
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

/// Splits `ARCHIVE/tails/ORIGIN`, which names one history, into the archive and that origin's folder.
pub(super) fn split_history(place: &str) -> (&str, Option<&str>) {
    let named = place.trim_end_matches('/').rsplit_once(&format!("/{TAILS}/"));
    let named = named.filter(|(_, it)| !it.contains('/') && (*it == "founded" || it.starts_with("epoch-")));
    named.map_or((place, None), |(archive, folder)| (archive, Some(folder)))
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

    /// The name of its seal for the origin with this `folder`.
    pub fn seal_path(&self, folder: &str) -> String {
        self.to_string().replacen(SEGMENTS, &format!("{SEALS}/{folder}"), 1)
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
        let reach = (name.start >> HEIGHT) + u64::from(!name.is_whole());
        (name.start <= name.end && name.end >> HEIGHT <= reach).then_some(name)
    }

    pub fn path(&self, folder: &str) -> String {
        let Self { end, start, after, random } = self;
        format!("{TAILS}/{folder}/{end:015}-{start:015}-{after:016x}-{random:016x}")
    }

    /// Whether it needs only segments, and no earlier piece.
    pub fn is_whole(&self) -> bool {
        self.start.is_multiple_of(SEGMENT)
    }

    /// Whether it reaches a segment's end. Release 0.6.0 passes over such a piece in silence.
    pub fn crosses(&self) -> bool {
        self.start >> HEIGHT != self.end >> HEIGHT
    }

    /// Whether it makes `other` needless. No two pieces replace each other, so writers never delete each other's last.
    pub fn replaces(&self, other: &Self) -> bool {
        let [own, theirs] =
            [self, other].map(|name| (if name.is_whole() { 0 } else { name.start }, name.end));
        if own == theirs {
            return self > other;
        }
        // A piece without entries is there for its later signatures.
        own.0 <= theirs.0 && theirs.1 <= own.1 && theirs.0 < own.1
    }
}

fn fields(name: &str) -> Option<[&str; 4]> {
    Vec::from_iter(name.split('-')).try_into().ok()
}

/// Entries that no stored segment has.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    /// The `after` of the last segment before it.
    pub base: u64,
    pub leaves: Leaves,
    /// Its head is the tree that is signed.
    pub point: RestorePoint,
}

impl Piece {
    pub fn encode(&self, footing: &Footing) -> Vec<u8> {
        [files::record(self), files::record(footing)].concat()
    }

    /// Gives `None` if the checksum doesn't fit.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        files::records(bytes).next().map(|(_, piece)| piece)
    }

    /// The piece in `bytes`, if a quorum has signed the tree that its name gives. Its entries are yet to be checked.
    pub fn open(bytes: &[u8], root: &RootKey, folder: &str, name: &PieceName) -> Result<Self, &'static str> {
        let piece = Self::decode(bytes).ok_or("doesn't fit its checksum")?;
        let Self { leaves, point, .. } = &piece;
        let tree = point.signed.checkpoint;
        let is_genuine = check_signatures(point, root).is_ok()
            && folder_of(point.signed.cosignatures.origin) == folder
            && point.saved.head.checkpoint == tree
            && (tree.size, short(tree.root), leaves.count()) == (name.end, name.after, name.end - name.start);
        is_genuine.then_some(piece).ok_or("isn't what a quorum has signed")
    }

    /// The footing in a piece's object, even if the piece is damaged. It is empty if there is none.
    pub fn footing(bytes: &[u8]) -> Footing {
        let rest = files::after_record(bytes).unwrap_or_default();
        files::records(rest).next().map(|(_, footing)| footing).unwrap_or_default()
    }
}
