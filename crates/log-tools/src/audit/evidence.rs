//! Holds the live log to every signed checkpoint that an audit or a monitor has seen.
//!
//! A checkpoint may come from a replica, from the archive or from an earlier run. The log must begin with each, whichever
//! is the longer, so any two of one origin are consistent too. One is let go only in these cases:
//!
//! - A quorum has shown that a longer one, which is kept, begins with it.
//! - The log has noted a loss and begun a new origin. If that lacks the checkpoint's entries, it is reported once.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use blindnotary_log_client::{LogError, Signed};
use blindnotary_trust::{Checkpoint, Epoch, LossCause, Origin};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::{
    AuditError,
    findings::{Findings, Kind},
    latest,
    mirror::{Fetch, Mirror, Rewind},
    stance::Stance,
};

const FILE: &str = "seen";
const VERSION: u8 = 2;
/// With more checkpoints than this, which no quorum could be asked about, the second newest is dropped.
const MAX_KEPT: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Kept {
    checkpoints: Vec<Signed>,
    /// The origins that a later one has replaced.
    left: Vec<Origin>,
    /// Those whose loss has been reported, or came before the first look.
    lost: Vec<Origin>,
    /// The last origin at whose beginning a loss was reported.
    reported_at: Option<Origin>,
    /// Where the log was at the first look, if that was by an audit of release 0.6.0, which kept no checkpoint.
    audited: Option<Audited>,
}

/// What a mirror's entries say of their origin.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Audited {
    epoch: u32,
    has_loss: bool,
}

impl Audited {
    fn is_after(self, origin: Origin) -> bool {
        origin.epoch() < self.epoch || origin == Origin::Founded && self.has_loss
    }
}

impl Kept {
    /// Whether a loss can have led to `live`. The first origin follows none, and a log never returns to one that it left.
    fn is_fresh(&self, live: Origin) -> bool {
        live != Origin::Founded && !self.left.contains(&live)
    }

    /// Whether the log has gone on from `origin` to `live` by a loss.
    fn has_passed(&self, origin: Origin, live: Origin) -> bool {
        origin != live && origin.epoch() <= live.epoch() && self.is_fresh(live)
    }

    fn known(&self) -> impl Iterator<Item = Origin> {
        self.left.iter().copied().chain(self.checkpoints.iter().map(|it| it.cosignatures.origin))
    }

    /// Whether `origin` had ended before the first look. Nothing signed orders an epoch's later origins, so one of those
    /// passes only if it was in the archive `at_first`.
    fn predates(&self, origin: Origin, at_first: bool) -> bool {
        let is_first_of_epoch = at_first || origin == Origin::Founded;
        self.known().all(|known| {
            origin.epoch() < known.epoch()
                || origin.epoch() == known.epoch() && origin != known && is_first_of_epoch
        }) && (at_first || self.known().next().is_some())
            && self.audited.is_none_or(|it| it.is_after(origin))
    }

    fn add(&mut self, signed: &Signed) {
        if !self.checkpoints.iter().any(|other| is_same(other, signed)) {
            self.checkpoints.push(signed.clone());
        }
    }

    fn remove(&mut self, signed: &Signed) {
        self.checkpoints.retain(|other| !is_same(other, signed));
    }
}

fn is_same(one: &Signed, other: &Signed) -> bool {
    (one.checkpoint, one.cosignatures.origin) == (other.checkpoint, other.cosignatures.origin)
}

fn note(origins: &mut Vec<Origin>, origin: Origin) {
    if !origins.contains(&origin) {
        origins.push(origin);
    }
}

/// Whoever answers for the log: its replicas, or an archive in their place.
pub(crate) trait Log: Fetch {
    fn latest_signed(&self) -> Option<&Signed>;

    /// The checkpoints that it shows, and must be held to from now on.
    fn each_signed(&self) -> Vec<&Signed>;

    /// The latest checkpoint, if a quorum vouches for it.
    async fn vouched(&self) -> Result<&Signed, LogError>;

    /// Whether it begins with `tree`, which was signed under `origin`, if that is known.
    async fn stance_on(&self, tree: Checkpoint, origin: Option<Origin>) -> Stance;

    /// Its epoch, unless that is epoch 0.
    fn epoch(&self) -> Option<Epoch>;
}

/// What one look at the log has shown.
pub(crate) struct Look {
    /// Whether some replica has each checkpoint that must still hold, and none departs from it.
    pub is_in_order: bool,
    /// The latest checkpoint, if a quorum vouches for it.
    pub vouched: Result<Signed, LogError>,
}

pub(crate) struct Evidence {
    path: PathBuf,
    kept: Mutex<Kept>,
    /// Whether this run began with nothing, and has yet to see an archive.
    is_new: AtomicBool,
    pub findings: Findings,
}

impl Evidence {
    /// Opens what is kept in the folder `state`, which `mirror` has locked.
    pub async fn open(state: &Path, mirror: &Mirror) -> Result<Self, AuditError> {
        let path = state.join(FILE);
        let kept = match latest::read(&path)? {
            None if mirror.size() == 0 => Kept::default(),
            None => {
                let causes = mirror.loss_causes().await?;
                let epoch =
                    |cause: &LossCause| if let LossCause::Restore { epoch } = cause { *epoch } else { 0 };
                let audited = Audited {
                    epoch: causes.iter().map(epoch).max().unwrap_or(0),
                    has_loss: !causes.is_empty(),
                };
                Kept { audited: Some(audited), ..Kept::default() }
            }
            // Release 0.6.0 kept the latest checkpoint of each origin, and had done with all but the last.
            Some(bytes) if bytes.first() == Some(&latest::VERSION) => {
                let mut all: Vec<Signed> = latest::decode(&path, latest::VERSION, &bytes)?;
                let checkpoints = Vec::from_iter(all.pop());
                let left = Vec::from_iter(all.iter().map(|signed| signed.cosignatures.origin));
                Kept { checkpoints, lost: left.clone(), left, ..Kept::default() }
            }
            Some(bytes) => latest::decode(&path, VERSION, &bytes)?,
        };
        latest::check(&path, &kept.checkpoints)?;
        let is_new = kept.known().next().is_none().into();
        Ok(Self { path, kept: kept.into(), is_new, findings: Findings::new(state.join("findings")) })
    }

    /// Changes what is kept, durably. A finding is written first, so a crash can repeat it and can't lose it.
    async fn update<T>(
        &self,
        change: impl FnOnce(&mut Kept) -> Result<T, AuditError>,
    ) -> Result<T, AuditError> {
        let mut kept = self.kept.lock().await;
        let mut next = kept.clone();
        let outcome = change(&mut next)?;
        if next.checkpoints.len() > MAX_KEPT {
            next.checkpoints.drain(MAX_KEPT - 1..next.checkpoints.len() - 1);
        }
        if next != *kept {
            latest::write(&self.path, VERSION, &next).await?;
            *kept = next;
        }
        Ok(outcome)
    }

    /// Adds the checkpoints of `sources`, and those of an archive, whose last is of its newest history. Asks the
    /// replicas about all that are kept, and reports each that they depart from.
    pub async fn hold(&self, sources: &impl Log, archived: &[Signed]) -> Result<Look, AuditError> {
        let live = sources.latest_signed();
        let live_origin = live.map(|signed| signed.cosignatures.origin);
        let newest = archived.last().map(|signed| signed.cosignatures.origin);
        // An archive keeps each history for good. One that ended before the first look here is no news.
        let excuse = |kept: &mut Kept| {
            let at_first = newest.is_some() && self.is_new.swap(false, Relaxed);
            for origin in archived.iter().map(|signed| signed.cosignatures.origin) {
                if ![live_origin, newest].contains(&Some(origin)) && kept.predates(origin, at_first) {
                    note(&mut kept.lost, origin);
                }
            }
            Ok(kept.clone())
        };
        let mut asked = self.update(excuse).await?;
        let mut new = Vec::from_iter(archived.iter().chain(sources.each_signed()));
        new.retain(|it| {
            !asked.lost.contains(&it.cosignatures.origin) || Some(it.cosignatures.origin) == live_origin
        });
        new.iter().for_each(|signed| asked.add(signed));

        // Each is known before it is asked about, so its signers can't merely lag.
        let stances = join_all(
            asked.checkpoints.iter().map(|it| sources.stance_on(it.checkpoint, Some(it.cosignatures.origin))),
        );
        let (stances, vouched) = futures::join!(stances, sources.vouched());
        let judged = Vec::from_iter(asked.checkpoints.iter().zip(&stances));
        let is_in_order = self
            .update(|kept| {
                new.iter().for_each(|signed| kept.add(signed));
                let mut is_in_order = true;
                for (signed, stance) in &judged {
                    is_in_order &= match live
                        .filter(|it| kept.has_passed(signed.cosignatures.origin, it.cosignatures.origin))
                    {
                        Some(live) => self.judge_loss(kept, signed, stance, live)?,
                        None => self.judge(signed, stance, live)?,
                    };
                }
                if let Ok(live) = vouched {
                    let is_held = |(signed, stance): &&(&Signed, &Stance)| {
                        signed.cosignatures.origin == live.cosignatures.origin && stance.is_held(live)
                    };
                    let mut held = Vec::from_iter(judged.iter().filter(is_held).map(|(signed, _)| *signed));
                    held.sort_by_key(|signed| signed.checkpoint.size);
                    held.iter().rev().skip(1).for_each(|signed| kept.remove(signed));
                }
                Ok(is_in_order)
            })
            .await?;
        Ok(Look { is_in_order, vouched: vouched.cloned() })
    }

    /// Judges a checkpoint that the log has no excuse to lack, and says whether the log has it.
    fn judge(&self, signed: &Signed, stance: &Stance, live: Option<&Signed>) -> Result<bool, AuditError> {
        let Some((kind, why)) = stance.departure(signed) else { return Ok(stance.is_known()) };
        self.findings.report(kind, &why, [signed].into_iter().chain(live))?;
        Ok(false)
    }

    /// Judges a checkpoint from before the loss that began the origin of `live`, and says whether that is settled.
    fn judge_loss(
        &self,
        kept: &mut Kept,
        signed: &Signed,
        stance: &Stance,
        live: &Signed,
    ) -> Result<bool, AuditError> {
        let origin = signed.cosignatures.origin;
        if !stance.is_held(live) && !kept.lost.contains(&origin) {
            let Some((kind, why)) = stance.loss(live) else { return Ok(false) };
            self.report_loss(kept, kind, &why, Some(signed), live)?;
            note(&mut kept.lost, origin);
        }
        note(&mut kept.left, origin);
        kept.remove(signed);
        Ok(true)
    }

    fn report_loss(
        &self,
        kept: &mut Kept,
        kind: Kind,
        why: &str,
        lost: Option<&Signed>,
        live: &Signed,
    ) -> Result<(), AuditError> {
        // Replicas could note a loss to cover a rewrite, so only the operator may say that this one is genuine.
        let why = format!(
            "{why}. The log has noted a loss since. If you have restored it or declared a seat gone, take the lost \
             entries back with `blindnotary log recover`"
        );
        kept.reported_at = Some(live.cosignatures.origin);
        self.findings.report(kind, &why, lost.into_iter().chain([live]))
    }

    /// If a loss has taken entries that `mirror` has, reports that, and takes the mirror back to a tree that the log
    /// still begins with.
    ///
    /// A mirror may be all that an audit of release 0.6.0 has left, and its own entries say which origin it is of.
    pub async fn follow(
        &self,
        mirror: &mut Mirror,
        live: &Signed,
        sources: &impl Log,
    ) -> Result<(), AuditError> {
        let origin = live.cosignatures.origin;
        for rewind in [Rewind::ToSaved, Rewind::ToStart] {
            let tree = mirror.checkpoint();
            let stance = sources.stance_on(tree, None).await;
            if stance.is_held(live) || !self.kept.lock().await.is_fresh(origin) {
                break;
            }
            let Some((kind, why)) = stance.loss(live) else {
                let why = "too few replicas answered to tell whether the log has what was audited";
                return Err(LogError::Unavailable(why.into()).into());
            };
            match mirror.origin_at(tree.size, sources.epoch(), sources).await {
                Ok(own) if own == origin && rewind == Rewind::ToSaved => break,
                Ok(_) | Err(AuditError::Violation(_) | AuditError::Incomplete(_)) => {}
                Err(error) => return Err(error),
            }
            let why = format!("{why}; the hash that was audited is {}", hex::encode(tree.root));
            self.update(|kept| match kept.reported_at == Some(origin) {
                true => Ok(()),
                false => self.report_loss(kept, kind, &why, None, live),
            })
            .await?;
            mirror.rewind(rewind).await?;
        }
        Ok(())
    }
}
