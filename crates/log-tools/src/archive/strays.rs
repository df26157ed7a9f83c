//! Reads an archive object by object, for the entries that damage or a crash has cut off from their history.

use std::collections::{BTreeMap, VecDeque};

use blindnotary_log::store::leaves::Leaves;
use blindnotary_log_client::Reader;
use blindnotary_trust::{Checkpoint, Entry, KeyCertificate};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    ArchiveError, Shelf,
    layout::{HEIGHT, Piece, PieceName, SEGMENT, SEGMENTS, SegmentName, TAILS, max_bytes, short},
    prefix::check_segment,
    shelf::Shelved,
};

/// How many questions the live replica gets at once.
const AT_ONCE: usize = 64;

/// An object that has to be read on its own.
#[derive(Clone)]
pub(crate) struct Stray(Kind);

#[derive(Clone)]
enum Kind {
    Segment(SegmentName),
    /// Its seal, in case the segment is missing.
    Seal(String, SegmentName),
    Piece(String, PieceName),
    /// The tail of the history with this place on the shelf.
    Tail(usize),
    /// An object with a name that no archiver gives.
    Other(String),
}

/// What an object holds.
#[derive(Default)]
pub(crate) struct Content {
    /// Entries under a quorum's signatures, and the index of the first.
    pub signed: (u64, Vec<Entry>),
    /// Bytes for which nothing vouches but the signatures of the entries in them.
    pub scraps: Vec<u8>,
    /// Copies of signing keys that other objects register. They are not verified.
    pub keys: Vec<KeyCertificate>,
    pub harm: Option<String>,
}

/// The objects that are still to be read, in the log's order.
pub(crate) struct Strays {
    shelf: Shelf,
    /// The folders that have a seal of each segment.
    sealed: BTreeMap<SegmentName, Vec<String>>,
    pub left: VecDeque<Stray>,
    /// How many of the live log's first entries lie before the last of them, at most.
    pub end: u64,
}

impl Strays {
    /// Lists every object but those that the `live` log has too, and those within the first entries of each history,
    /// which were `taken`.
    pub async fn find(shelf: Shelf, taken: &[u64], live: &Reader) -> Result<Self, ArchiveError> {
        let (store, histories) = (&shelf.archive.store, || shelf.histories.iter().zip(taken));
        let is_new =
            |name: &SegmentName| !histories().any(|(it, taken)| name.end() <= *taken && it.prefix.has(name));
        // Each has the size and the short hash of the log at its end.
        let (mut found, mut others) = (Vec::new(), Vec::new());
        let mut sealed = BTreeMap::<_, Vec<_>>::new();
        for (folder, names) in shelf.archive.list_seals().await? {
            for name in names.into_iter().filter(is_new) {
                sealed.entry(name).or_default().push(folder.clone());
                found.push((name.end(), name.after, Kind::Seal(folder.clone(), name)));
            }
        }
        for name in store.list(SEGMENTS, "").await? {
            match SegmentName::parse(&name) {
                Some(name) => {
                    found.extend(is_new(&name).then(|| (name.end(), name.after, Kind::Segment(name))))
                }
                None => others.push(Kind::Other(format!("{SEGMENTS}/{name}"))),
            }
        }
        for (place, (history, taken)) in histories().enumerate() {
            let tree = history.prefix.checkpoint();
            found.extend((*taken < tree.size).then(|| (tree.size, short(tree.root), Kind::Tail(place))));
        }
        for path in store.list(TAILS, "").await? {
            match path.split_once('/').and_then(|(folder, name)| Some((folder, PieceName::parse(name)?))) {
                Some((folder, name))
                    if histories().any(|(it, _)| it.folder == folder && it.pieces.contains(&name)) => {}
                Some((folder, name)) => found.push((name.end, name.after, Kind::Piece(folder.into(), name))),
                None => others.push(Kind::Other(format!("{TAILS}/{path}"))),
            }
        }
        found.sort_by_key(|(end, ..)| *end);
        let end = found.last().filter(|_| others.is_empty()).map_or(u64::MAX, |(end, ..)| *end);
        let unless_shared = async |(end, after, kind): (u64, u64, Kind)| {
            Ok::<_, ArchiveError>((live.root(end).await?.map(short) != Some(after)).then_some(kind))
        };
        let lacked: Vec<_> = stream::iter(found).map(unless_shared).buffered(AT_ONCE).try_collect().await?;
        let left = lacked.into_iter().flatten().chain(others).map(Stray).collect();
        Ok(Self { shelf, sealed, left, end })
    }

    /// For each history, its tail and then its segments, the last first. Each comes with the log's tree at its end.
    pub fn histories(&self) -> impl Iterator<Item = impl Iterator<Item = (Checkpoint, Stray)>> {
        self.shelf.histories.iter().enumerate().map(|(place, Shelved { prefix, .. })| {
            let segments = prefix.stored().iter().rev().filter_map(|name| {
                let tree = Checkpoint { size: name.end(), root: prefix.root_at(name.end())? };
                Some((tree, Stray(Kind::Segment(*name))))
            });
            [(prefix.checkpoint(), Stray(Kind::Tail(place)))].into_iter().chain(segments)
        })
    }

    /// A store that fails for one object holds up no other.
    pub async fn read(&self, Stray(kind): &Stray) -> Content {
        let failed = |error: ArchiveError| Content { harm: Some(error.to_string()), ..Content::default() };
        self.try_to_read(kind).await.unwrap_or_else(failed)
    }

    async fn try_to_read(&self, kind: &Kind) -> Result<Content, ArchiveError> {
        let (archive, mut content) = (&self.shelf.archive, Content::default());
        let get = async |path: &str| {
            let missing = || ArchiveError::Store(format!("{path} can't be read"));
            archive.store.get(path, max_bytes(SEGMENT)).await?.ok_or_else(missing)
        };
        let entries =
            |leaves: &Leaves| (0..leaves.count()).map(|at| leaves.entry(at)).collect::<Result<_, _>>();
        match kind {
            Kind::Tail(place) => {
                let prefix = &self.shelf.histories[*place].prefix;
                content.signed = (prefix.tail_start(), entries(prefix.tail())?);
            }
            Kind::Seal(folder, name) => {
                content.keys = archive.seal(folder, name).await?.map(|seal| seal.keys).unwrap_or_default();
            }
            Kind::Segment(name) => {
                let bytes = get(&name.to_string()).await?;
                match check_segment(name, bytes.clone()) {
                    Some(leaves) if self.is_signed(name).await? => {
                        content.signed = (name.number << HEIGHT, entries(&leaves)?);
                    }
                    sound => {
                        content.harm = sound.is_none().then(|| format!("{name} doesn't fit its hash"));
                        content.scraps = bytes;
                    }
                }
            }
            Kind::Piece(folder, name) => {
                let (path, bytes) = (name.path(folder), get(&name.path(folder)).await?);
                let (piece, footing) =
                    (Piece::open(&bytes, &archive.root, folder, name), Piece::footing(&bytes));
                match piece {
                    Ok(Piece { leaves, point, .. })
                        if footing.root_after(name.start, &leaves) == Some(point.signed.checkpoint.root) =>
                    {
                        content.signed = (name.start, entries(&leaves)?);
                    }
                    other => {
                        (content.harm, content.scraps) =
                            (other.err().map(|why| format!("{path} {why}")), bytes)
                    }
                }
                content.keys = footing.keys;
            }
            Kind::Other(path) => content.scraps = get(path).await?,
        }
        Ok(content)
    }

    async fn is_signed(&self, name: &SegmentName) -> Result<bool, ArchiveError> {
        if self.shelf.histories.iter().any(|history| history.prefix.has(name)) {
            return Ok(true);
        }
        for folder in self.sealed.get(name).into_iter().flatten() {
            if self.shelf.archive.seal(folder, name).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
