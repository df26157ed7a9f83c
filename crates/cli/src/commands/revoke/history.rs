//! What the log took before it had a revocation. A folder's own notes don't tell, if either has gone back to a backup.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use blindnotary_log_client::{LogClient, LogError, Reader};
use blindnotary_net::FleetDir;
use blindnotary_trust::{Entry, PublicKey, SessionId, Trust};

use super::deadline;
use crate::memory::fleets_epochs;

/// How many entries are searched at a time for their latest session.
const STEP: u64 = 4096;

async fn open(fleet: &FleetDir) -> Result<Reader, LogError> {
    let epochs = fleets_epochs(fleet);
    let mut located = Reader::follow_moves(&fleet.replicas, &epochs).await;
    located.seats.retain(|address| !located.revoked.contains(address));
    Ok(Reader::up_to_date(&located.seats, epochs).await?.0)
}

/// Moves the date of each replica that counts against a proof from before the index at which the log `shut_out` that key.
pub(super) async fn move_dates(
    fleet: &FleetDir,
    log: &LogClient,
    trust: &mut Trust,
    shut_out: HashMap<PublicKey, u64>,
) -> Result<(), LogError> {
    let reader = open(fleet).await?;
    let mut ends = Vec::from_iter(shut_out.values().copied().chain([0]));
    ends.sort_unstable();
    for pair in ends.windows(2) {
        // The reader's word only finds the session. Its place comes with a receipt.
        if let Some(session) = last_attested(&reader, pair[0]..pair[1]).await?
            && let Some(attestation) = log.attestation(session, deadline()).await?
        {
            trust.allow_for(session, |key| shut_out.get(&key) > Some(&attestation.receipt.index));
        }
    }
    Ok(())
}

/// The latest session among the last attestations in `range`.
async fn last_attested(reader: &Reader, mut range: Range<u64>) -> Result<Option<SessionId>, LogError> {
    let mut latest = None;
    while latest.is_none() && !range.is_empty() {
        let start = range.end.saturating_sub(STEP).max(range.start);
        let note = |_, entry| {
            if let Entry::Attestation { session, .. } = entry {
                latest = latest.max(Some(session));
            }
        };
        scan(reader, start..range.end, note).await?;
        range.end = start;
    }
    Ok(latest)
}

/// The index at which each of `notaries` first registered a key, if that is below `end`.
pub(super) async fn first_registrations(
    fleet: &FleetDir,
    notaries: &HashSet<PublicKey>,
    end: u64,
) -> Result<HashMap<PublicKey, u64>, LogError> {
    let mut firsts = HashMap::new();
    let note = |index, entry| {
        if let Entry::KeyRegistered(key) = entry
            && notaries.contains(&key.node().key())
        {
            firsts.entry(key.node().key()).or_insert(index);
        }
    };
    scan(&open(fleet).await?, 0..end, note).await?;
    Ok(firsts)
}

async fn scan(
    reader: &Reader,
    mut range: Range<u64>,
    mut visit: impl FnMut(u64, Entry),
) -> Result<(), LogError> {
    while !range.is_empty() {
        for entry in reader.entries(range.start, range.end).await? {
            visit(range.start, entry);
            range.start += 1;
        }
    }
    Ok(())
}
