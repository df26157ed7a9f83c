//! Finds a restore point that can be trusted.
//!
//! A quorum's signatures vouch for the entries. Log time, and Raft's position and members, aren't signed, so a quorum of
//! replicas must agree on them.

use std::collections::BTreeSet;

use blindnotary_log::{
    judge::bars,
    protocol::{Replicas, backup::RestorePoint},
    raft::plan::Plan,
};
use blindnotary_log_client::{LogError, Reader, rpc::Remote};
use blindnotary_trust::{Certificate, RootKey};
use futures::{StreamExt, stream::FuturesUnordered};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::{
    ArchiveError,
    seal::{NO_QUORUM, Warrant, has_barred_signer},
};

/// How far apart two sound replicas that are asked at once may be.
const MAX_GAP_MS: u64 = 60_000;
const MAX_GAP_BATCHES: u64 = 1 << 24;

/// A replica from which the log is archived.
pub struct Source {
    pub(super) reader: Reader,
    points: Remote<Replicas>,
    is_named: bool,
    /// The level in its last status, unless a question has failed since.
    level: Mutex<Option<u8>>,
}

impl Source {
    /// A replica that the operator has named, and whose word is taken without a quorum's.
    pub fn named(reader: Reader) -> Self {
        Self { is_named: true, ..reader.into() }
    }

    /// The replica's address.
    pub fn address(&self) -> &str {
        self.reader.address()
    }
}

impl From<Reader> for Source {
    fn from(reader: Reader) -> Self {
        Self { points: reader.another(), reader, is_named: false, level: Mutex::default() }
    }
}

#[derive(Clone)]
pub(super) struct Answer<'a> {
    pub reader: &'a Reader,
    pub point: RestorePoint,
    term: u64,
    certificate: Certificate,
}

impl Source {
    pub(super) async fn ask(&self, root: &RootKey) -> Result<Answer<'_>, ArchiveError> {
        let reader = &self.reader;
        let level = *self.level.lock();
        let ask_point = async {
            let level = match level {
                Some(level) => level,
                None => reader.status().await?.level,
            };
            reader.restore_point(&self.points, level).await
        };
        let answers = futures::try_join!(ask_point, reader.status());
        *self.level.lock() = answers.as_ref().ok().map(|(_, status)| status.level);
        let (mut point, status) = answers?;
        // Of those, only the new ones have travelled.
        point.saved.head.revocations = status.revocations.into();
        check_signatures(&point, root)?;
        Ok(Answer { reader, point, term: status.term, certificate: reader.certificate().await? })
    }
}

impl Answer<'_> {
    /// Whether a quorum of seats among `answers` is about where this says that the log is.
    pub fn is_borne_out(&self, answers: &[Self]) -> bool {
        let RestorePoint { saved: own, signed, .. } = &self.point;
        let agrees = |other: &&Self| {
            let theirs = &other.point.saved;
            let revocations = [&own.head.revocations, &theirs.head.revocations];
            let is_barred = |key| revocations.iter().any(|list| bars(list, key, signed.checkpoint.size));
            own.members == theirs.members
                && own.head.time_ms.abs_diff(theirs.head.time_ms) <= MAX_GAP_MS
                && own.applied.next_index().abs_diff(theirs.applied.next_index()) <= MAX_GAP_BATCHES
                && own.applied.is_none_or(|batch| batch.leader_id.term <= other.term)
                && !is_barred(other.certificate.key())
                && !is_barred(self.certificate.key())
                && !has_barred_signer(signed, &theirs.head.revocations)
        };
        let seats: BTreeSet<_> =
            answers.iter().filter(agrees).filter_map(|it| it.certificate.seat()).collect();
        // Halfway through a change of seats, the next roster may have gone on without the one that signed this.
        let planned = Plan::of(&own.members).seats.count;
        seats.len() >= signed.cosignatures.len()
            && (planned == 0 || seats.range(..planned).count() > usize::from(planned) / 2)
    }
}

/// The furthest point that the first quorum to answer bears out. A quorum signed each receipt, so it has them all.
///
/// The replica at the address `shunned` isn't asked.
pub(super) async fn agreed<'a>(
    sources: &'a [Source],
    root: &RootKey,
    shunned: Option<&str>,
) -> Result<Answer<'a>, ArchiveError> {
    if let [only @ Source { is_named: true, .. }] = sources {
        return only.ask(root).await;
    }
    let others = sources.iter().filter(|source| sources.len() == 1 || Some(source.address()) != shunned);
    let mut failures = String::new();
    // The members may change between two answers.
    for _ in 0..3 {
        let mut asked: FuturesUnordered<_> = others.clone().map(|source| source.ask(root)).collect();
        let mut answers = Vec::new();
        failures.clear();
        while let Some(answer) = asked.next().await {
            match answer {
                Ok(answer) => answers.push(answer),
                Err(error) => failures += &format!("; {error}"),
            }
            let sound = answers.iter().filter(|answer| answer.is_borne_out(&answers));
            if let Some(furthest) = sound.max_by_key(|answer| answer.point.saved.head.checkpoint.size) {
                return Ok(furthest.clone());
            }
        }
        if answers.len() <= sources.len() / 2 {
            break;
        }
    }
    Err(LogError::Unavailable(format!("too few replicas agree on log time and the log's members{failures}"))
        .into())
}

/// Checks all that needs no entries.
pub(super) fn check_signatures(point: &RestorePoint, root: &RootKey) -> Result<(), ArchiveError> {
    let head = &point.saved.head;
    Warrant::from(point).check(root, &head.revocations)?;
    (point.signed.checkpoint.size >= head.checkpoint.size)
        .then_some(())
        .ok_or(ArchiveError::Unsigned(NO_QUORUM))
}
