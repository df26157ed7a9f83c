//! All that an archive holds, sorted into histories, and the choice of the one to restore.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use blindnotary_log::store::label;
use blindnotary_trust::{Checkpoint, RootKey};

use super::{
    Archive, ArchiveError,
    layout::{PieceName, SegmentName, TAILS},
    prefix::Prefix,
    seal::Warrant,
};

/// The longest beginning of one origin's log that a quorum's signatures vouch for.
pub(super) struct Shelved {
    pub prefix: Arc<Prefix>,
    /// Its checkpoint may be of a longer tree than `prefix`.
    pub warrant: Warrant,
    /// The pieces whose entries are all in the prefix's tail.
    pub pieces: BTreeSet<PieceName>,
    pub folder: String,
    /// Why the log went further than this, if it is known to have.
    pub shortfall: Option<String>,
}

pub(crate) struct Shelf {
    pub(super) archive: Archive,
    pub(super) histories: Vec<Shelved>,
    /// Every segment that is listed.
    pub(super) segments: BTreeSet<SegmentName>,
    /// Damage that may hide entries of any history.
    pub harm: Option<String>,
    /// Damage that leaves nothing of some history.
    pub(super) lost_history: Option<String>,
}

impl Shelf {
    /// Fails if the place holds nothing at all.
    pub async fn open(place: &Path, root: RootKey) -> Result<Self, ArchiveError> {
        let archive = Archive::new(&place.to_string_lossy(), root)?;
        let mut read =
            BTreeMap::from_iter(archive.histories().await?.into_iter().map(|it| (it.folder.clone(), it)));
        let (segments, seals) = (archive.list_segments(0).await?, archive.list_seals().await?);
        seals.keys().for_each(|folder| _ = read.entry(folder.clone()).or_default());
        let mut shelf = Self { archive, histories: Vec::new(), segments, harm: None, lost_history: None };
        for (folder, mut history) in read {
            if history.point.is_none() && history.harm.is_some() && !seals.contains_key(&folder) {
                history =
                    Archive { mends: true, ..shelf.archive.anew(Arc::default()) }.history(&folder).await?;
            }
            shelf.harm = shelf.harm.or(history.harm.clone());
            let beyond =
                seals.get(&folder).into_iter().flatten().filter(|it| it.end() > history.prefix.size());
            let mut sealed = shelf.longest_sealed(&folder, Vec::from_iter(beyond)).await?;
            let mut harm = history.harm;
            // No archiver stores anything that departs from a piece, so the pieces came last.
            if let Some((prefix, _)) = &sealed
                && shelf.departs(prefix, history.prefix.checkpoint()).await?
            {
                sealed = None;
                harm.get_or_insert_with(|| "it has a sealed segment that the log has lost since".into());
            }
            let own = history.point.as_ref().map(|point| (history.prefix.clone(), point.into()));
            let Some((prefix, warrant)) = sealed.or(own) else {
                shelf.lost_history = shelf.lost_history.or(harm);
                continue;
            };
            let mut pieces = history.pieces;
            pieces.retain(|name| name.start >= prefix.tail_start() && name.end <= prefix.size());
            let mut next = SegmentName::numbered(&shelf.segments, prefix.count());
            let is_unfinished = warrant.signed.checkpoint.size > prefix.size()
                || next.any(|name| name.before == prefix.base());
            let unfinished = "its last backup was cut off, or its newest piece is lost";
            let shortfall = harm.or(is_unfinished.then(|| unfinished.into()));
            shelf.histories.push(Shelved { prefix, warrant, pieces, folder, shortfall });
        }
        if shelf.histories.is_empty() && shelf.segments.is_empty() && shelf.harm.is_none() {
            return Err(match place.join(label::LABEL).exists() {
                true => ArchiveError::Place(
                    "it is a replica's data folder, or a backup by a release up to 0.5.0; copy its contents into the data \
                     folder, and leave out --fetch"
                        .into(),
                ),
                false => ArchiveError::Damaged("it holds no log".into()),
            });
        }
        Ok(shelf)
    }

    /// Whether `prefix` is shown not to begin with `tree`.
    async fn departs(&self, prefix: &Prefix, tree: Checkpoint) -> Result<bool, ArchiveError> {
        // Damage is met again when the history is unpacked.
        match self.archive.anew(Arc::default()).root_at(prefix, tree.size).await {
            Err(ArchiveError::Damaged(_)) => Ok(false),
            root => Ok(root? != Some(tree.root)),
        }
    }

    /// The segments up to the last of `sealed` whose seal is sound, and before which none is missing.
    async fn longest_sealed(
        &self,
        folder: &str,
        sealed: Vec<&SegmentName>,
    ) -> Result<Option<(Arc<Prefix>, Warrant)>, ArchiveError> {
        // Each segment that an unbroken chain leads to, by its number and the log's hash after it.
        let mut reached = BTreeMap::<(u64, u64), &SegmentName>::new();
        let before = |name: &SegmentName| Some((name.number.checked_sub(1)?, name.before));
        for name in &self.segments {
            if before(name).is_none_or(|last| reached.contains_key(&last)) {
                reached.insert((name.number, name.after), name);
            }
        }
        for last in sealed.into_iter().rev().filter(|it| reached.contains_key(&(it.number, it.after))) {
            let Some(seal) = self.archive.seal(folder, last).await? else { continue };
            let chain = std::iter::successors(Some(last), |name| reached.get(&before(name)?).copied());
            let mut prefix = Prefix::default();
            Vec::from_iter(chain).iter().rev().for_each(|name| _ = prefix.push(name.hash));
            if seal.root_at_end(last) == Some(prefix.checkpoint().root) {
                return Ok(Some((prefix.into(), seal.warrant)));
            }
        }
        Ok(None)
    }

    /// Each history's tree.
    pub fn trees(&self) -> Vec<Checkpoint> {
        self.histories.iter().map(|history| history.prefix.checkpoint()).collect()
    }

    /// Whether it has a segment that is in none of the [trees](Self::trees).
    pub fn has_strays(&self) -> bool {
        self.segments.iter().any(|name| self.histories.iter().all(|history| !history.prefix.has(name)))
    }

    /// The place among the [trees](Self::trees) of the history to restore, unless damage has left none.
    ///
    /// Only what is signed decides. The root has ordered the epochs, and within one a history gives way only to
    /// another that has all its entries. Otherwise the operator must name one.
    pub async fn choose(&self) -> Result<Option<usize>, ArchiveError> {
        let folders = || Vec::from_iter(self.histories.iter().map(|history| &*history.folder));
        if let Some(named) = &self.archive.named {
            let why =
                || format!("it has no history {named} that can be restored, only: {}", folders().join(", "));
            return folders()
                .iter()
                .position(|it| it == named)
                .map(Some)
                .ok_or_else(|| ArchiveError::Place(why()));
        }
        let rank = |it: &Shelved| (it.warrant.signed.cosignatures.origin.epoch(), it.prefix.size());
        let Some((place, best)) = self.histories.iter().enumerate().max_by_key(|(_, it)| rank(it)) else {
            return Ok(None);
        };
        for other in self.histories.iter().filter(|it| rank(it).0 == rank(best).0) {
            let tree = other.prefix.checkpoint();
            match self.archive.root_at(&best.prefix, tree.size).await {
                Ok(root) if root == Some(tree.root) => {}
                Ok(_) | Err(ArchiveError::Damaged(_)) => return Err(self.ask_which(rank(best).0)),
                Err(error) => return Err(error),
            }
        }
        Ok(Some(place))
    }

    fn ask_which(&self, epoch: u32) -> ArchiveError {
        let rivals =
            self.histories.iter().filter(|it| it.warrant.signed.cosignatures.origin.epoch() == epoch);
        let names =
            Vec::from_iter(rivals.map(|it| format!("/{TAILS}/{} ({} entries)", it.folder, it.prefix.size())));
        ArchiveError::Place(format!(
            "it holds histories of epoch {epoch} that differ, and nothing signed says which came last. Add one of \
             these to its name: {}. Choose the origin that the log had last, which the monitor's /key and the \
             newest proofs show. `log recover` then takes the others' entries",
            names.join(", ")
        ))
    }
}
