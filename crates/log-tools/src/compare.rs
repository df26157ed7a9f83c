//! Chooses the copy to restore a log from.
//!
//! No figure of one copy can tell that. A deposed leader may have the most entries and lack confirmed ones, and a disk that
//! was rolled back has the highest term and the latest time as soon as a replica has run on it. So the trees are compared.

use std::{
    collections::VecDeque,
    io,
    path::{Path, PathBuf},
};

use blindnotary_log::{
    ReplicaConfig, ReplicaError,
    judge::History,
    store::{
        files::{self, damage},
        folder,
        label::{LABEL, Label},
        lost::{self, Lists},
        overwritten::OVERWRITTEN,
    },
};
use blindnotary_log_client::{ID_LEAD, ID_LIFETIME, Subject, protocol::message::MAX_READ};
use blindnotary_trust::{Certificate, Checkpoint, LossCause};

use crate::{
    adopt::{Checked, Description, NO_LOG},
    archive::{Archive, Shelf},
    lost_source::LostSource,
    shadow::Shadow,
};

/// Which of some copies of a log to restore it from, and which hold more.
#[derive(Clone, Debug)]
pub struct Comparison {
    /// The copy to restore from.
    pub best: PathBuf,
    /// How far that goes.
    pub description: Description,
    /// The copies with entries that it may lack. It is among them itself if it has set any aside.
    pub with_more: Vec<PathBuf>,
    /// A time before every session among those entries, in milliseconds since the Unix epoch.
    pub since_ms: Option<u64>,
    /// The copies that can't be compared in full, each with its damage. They may hold more too.
    pub damaged: Vec<(PathBuf, String)>,
}

struct Candidate<'a> {
    path: &'a Path,
    checked: Checked,
    beside: Beside,
    _shadow: Shadow,
}

/// What an archive holds beside the history that is compared.
#[derive(Default)]
struct Beside {
    /// The trees of all its histories.
    trees: Vec<Checkpoint>,
    /// Whether it has entries in none of those.
    has_strays: bool,
}

/// What the replica `own` opens in place of a copy.
async fn stand_in(path: &Path, own: &Certificate) -> io::Result<(Shadow, Beside)> {
    let root = own.cluster().root;
    if Archive::is_at(path) {
        let shelf = Shelf::open(path, root).await?;
        let (mut shadow, unpacked) =
            Shadow::of_history(path, async |to| shelf.unpack_chosen(own, to).await).await?;
        shadow.harms.extend(unpacked.shortfall.or(shelf.harm.clone()));
        let has_strays = shelf.has_strays() || path.join(LABEL).exists();
        return Ok((shadow, Beside { trees: shelf.trees(), has_strays }));
    }
    // A mistyped name must not pass for an empty folder.
    path.read_dir()?;
    if matches!(Label::read(path, root), Ok(None)) {
        return Err(files::damaged("it holds no log"));
    }
    Ok((Shadow::of(path)?, Beside::default()))
}

/// Checks every file of `copies`, which are data folders or archives of the log that `config` is for, and ranks them.
pub async fn compare(config: &ReplicaConfig, copies: &[PathBuf]) -> Result<Comparison, ReplicaError> {
    let (credentials, _) = config.identify()?;
    let (mut whole, mut damaged) = (Vec::new(), Vec::new());
    let copies = Vec::from_iter(copies.iter().map(|path| (path, LostSource::layers(path))));
    let mut due = VecDeque::from_iter(copies.iter().map(|(path, layers)| (*path, &layers[1..])));
    while let Some((path, aside)) = due.pop_front() {
        // A replica that has set its log aside may have had nobody to copy another from.
        let mut turn_to_aside = || {
            let is_new = |layer: &&PathBuf| copies.iter().all(|(named, _)| named != layer);
            due.extend(
                aside.iter().filter(|it| it.join(LABEL).exists()).filter(is_new).map(|it| (it, &[][..])),
            );
        };
        let (shadow, beside) = match stand_in(path, credentials.certificate()).await {
            Ok(found) => found,
            Err(error) => {
                damaged.push((path.clone(), damage(&error).ok_or_else(|| folder::refusal(path, error))?));
                turn_to_aside();
                continue;
            }
        };
        match Checked::open(shadow.path(), config, credentials.certificate()).await {
            Ok(checked) if !checked.has_voters() => {
                damaged.push((path.clone(), NO_LOG.into()));
                turn_to_aside();
            }
            Ok(checked) => {
                let harm = shadow.harms.first().or(checked.bad_end.as_ref());
                damaged.extend(harm.map(|why| (path.clone(), shadow.explain(why))));
                whole.push(Candidate { path, checked, beside, _shadow: shadow });
            }
            Err(error) => {
                let why = damage(&error).ok_or_else(|| folder::refusal(path, error))?;
                damaged.push((path.clone(), shadow.explain(&why)));
                turn_to_aside();
            }
        }
    }
    let ranks: Vec<Rank> = whole.iter().map(|copy| copy.rank(&whole)).collect::<Result<_, _>>()?;
    let Some((best, _)) = whole.iter().zip(ranks).max_by_key(|(_, rank)| *rank) else {
        let none = || ReplicaError::Config("no copy is named".into());
        return Err(damaged.pop().map_or_else(none, |(path, why)| ReplicaError::Damaged(path, why)));
    };
    let (mut with_more, mut times_ms) = (Vec::new(), Vec::new());
    for other in &whole {
        if !best.holds(&other.tree())? {
            with_more.push(other.path.to_owned());
            times_ms.extend(other.parting_time(best).map_err(|error| folder::refusal(other.path, error))?);
        } else if other.keeps_more(best).map_err(|error| folder::refusal(other.path, error))? {
            with_more.push(other.path.to_owned());
        }
    }
    with_more.retain(|path| damaged.iter().all(|(named, _)| named != path));
    Ok(Comparison {
        best: best.path.to_owned(),
        description: best.checked.description.clone(),
        with_more,
        since_ms: times_ms.into_iter().min(),
        damaged,
    })
}

/// The greatest wins, and the first field that differs decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// No other copy has all its entries, and more.
    is_unsurpassed: bool,
    /// The epoch of its entries. Adopting one that never began doesn't count.
    epoch: u32,
    /// It has no proof of its own rollback.
    is_sound: bool,
    /// The largest of its trees that any of the copies knows to have been committed.
    confirmed: u64,
    /// This and the last are Raft's own rule, for the entries beyond those.
    term: u64,
    entries: u64,
}

impl Candidate<'_> {
    fn tree(&self) -> Checkpoint {
        self.checked.description.checkpoint
    }

    fn holds(&self, tree: &Checkpoint) -> Result<bool, ReplicaError> {
        self.checked.folder.ledger.begins_with(tree).map_err(|error| folder::refusal(self.path, error))
    }

    /// Whether it has entries outside its tree: set aside, or copied by a catch-up or a backup that never finished.
    fn keeps_more(&self, best: &Self) -> io::Result<bool> {
        let ledger = &self.checked.folder.ledger;
        for tree in &self.beside.trees {
            if !best.checked.folder.ledger.begins_with(tree)? {
                return Ok(true);
            }
        }
        let since_ms = best.checked.description.ends_ms.saturating_sub(ID_LIFETIME.as_millis() as u64);
        let mut overwritten = Lists::lost(&self.path.join(OVERWRITTEN))?.entries;
        overwritten
            .retain(|it| Subject::of(it).session_key().is_some_and(|(id, _)| id.time_ms() >= since_ms));
        Ok(self.beside.has_strays
            || LostSource::layers(self.path)[1..].iter().any(|layer| !LostSource::is_overwritten(layer))
            || !lost::not_in(&best.checked.folder.ledger, &overwritten)?.is_empty()
            || !lost::unchecked_terms(self.path)?.is_empty()
            || ledger.is_sealed_ahead()
            || lost::has_loose_segments(ledger)?)
    }

    /// The trees that it knows to have been committed.
    fn committed(&self) -> impl Iterator<Item = Checkpoint> {
        let folder = &self.checked.folder;
        let seen = folder.seen.map(|seen| Checkpoint { size: seen.size, root: seen.root });
        [Some(self.checked.saved), seen, folder.lacked.as_ref().map(|it| it.checkpoint)].into_iter().flatten()
    }

    fn rank(&self, all: &[Self]) -> Result<Rank, ReplicaError> {
        let Description { term, checkpoint, .. } = self.checked.description;
        let (mut is_unsurpassed, mut confirmed) = (true, 0);
        for other in all {
            is_unsurpassed &= other.tree().size <= checkpoint.size || !other.holds(&checkpoint)?;
            for tree in other.committed() {
                if tree.size > confirmed && self.holds(&tree)? {
                    confirmed = tree.size;
                }
            }
        }
        Ok(Rank {
            is_unsurpassed,
            epoch: self.last_restore().map_err(|error| folder::refusal(self.path, error))?,
            is_sound: !self.checked.is_rolled_back,
            confirmed,
            term,
            entries: checkpoint.size,
        })
    }

    /// The number of the last epoch whose first entry it has.
    fn last_restore(&self) -> io::Result<u32> {
        for epoch in (1..=self.checked.description.epoch).rev() {
            if self.checked.folder.ledger.find(Subject::Loss(LossCause::Restore { epoch }))?.is_some() {
                return Ok(epoch);
            }
        }
        Ok(0)
    }

    /// A time before every session that it has logged since its tree parted from that of `other`, if there is any.
    fn parting_time(&self, other: &Self) -> io::Result<Option<u64>> {
        let (ledger, end) = (&self.checked.folder.ledger, self.tree().size);
        // Both have the first `shared` entries, and not the first `parted`.
        let (mut shared, mut parted) = (0, end);
        while parted - shared > 1 {
            let size = shared.midpoint(parted);
            match other
                .checked
                .folder
                .ledger
                .begins_with(&Checkpoint { size, root: ledger.root_at(size)? })?
            {
                true => shared = size,
                false => parted = size,
            }
        }
        for from in (shared..end).step_by(MAX_READ as usize) {
            let entries = ledger.entries(from..end.min(from + MAX_READ))?;
            if let Some((session, _)) = entries.iter().find_map(|entry| Subject::of(entry).session_key()) {
                return Ok(Some(
                    session.time_ms().saturating_sub((ID_LIFETIME + ID_LEAD).as_millis() as u64),
                ));
            }
        }
        Ok(None)
    }
}
