//! A made-up past for a log. Every entry in it is signed, and passes an audit.

use std::{ops::Range, time::UNIX_EPOCH};

use anyhow::Result;
use blindnotary_log::{
    ReplicaConfig,
    store::{folder::ENTRIES, ledger::Ledger, machine::Applied},
};
use blindnotary_net::Credentials;
use blindnotary_trust::{Entry, SessionId, SigningKey};
use parking_lot::Mutex;

use crate::traffic::attest;

/// The time between two entries, as at 4 million proofs a day.
const PACE_MS: u64 = 10;

pub struct History {
    notaries: Vec<Credentials>,
    entries: u64,
    /// How many of those register or retire a key.
    key_entries: u64,
    end_ms: u64,
    /// Each sealed file has two to the power of this many entries.
    height: u8,
    sample: Mutex<Vec<SessionId>>,
}

impl History {
    /// `days` of hourly keys, spread evenly among `session_entries`.
    pub fn new(notaries: Vec<Credentials>, session_entries: u64, days: u64, height: u8) -> Self {
        let key_entries = 2 * 24 * days * notaries.len() as u64;
        // An hour's room, since the last segment is filled up.
        let end_ms = UNIX_EPOCH.elapsed().map_or(0, |now| now.as_millis() as u64) - 3_600_000;
        Self {
            notaries,
            entries: session_entries + key_entries,
            key_entries,
            end_ms,
            height,
            sample: Mutex::default(),
        }
    }

    /// Founds a log with this past in a replica's empty data folder.
    pub async fn found(&self, config: &ReplicaConfig) -> Result<()> {
        blindnotary_log::create(config)?;
        let entries = config.data_dir.join(ENTRIES);
        std::fs::remove_dir_all(&entries)?;
        Ledger::create(&entries, self.height, &Applied::default())?;
        Ok(blindnotary_log_tools::fill(config, self.entries, self.end_ms, |range| self.make(range)).await?)
    }

    /// Some sessions of every age.
    pub fn sample(&self) -> Vec<SessionId> {
        self.sample.lock().clone()
    }

    /// An even number of entries that depend on no others: each key is registered, signs its share, and is retired.
    fn make(&self, range: Range<u64>) -> Vec<Entry> {
        let pairs = (range.end - range.start) / 2;
        let keys = (pairs * self.key_entries / self.entries).max(1);
        let mut entries = Vec::new();
        for turn in 0..keys {
            let notary = &self.notaries[((range.start + turn) % self.notaries.len() as u64) as usize];
            let key = SigningKey::generate(notary.identity());
            entries.push(Entry::KeyRegistered(Box::new(key.certificate().clone())));
            while (entries.len() as u64) < 2 * (pairs * (turn + 1) / keys) - 1 {
                let logged_ms =
                    self.end_ms - self.entries * PACE_MS + (range.start + entries.len() as u64) * PACE_MS;
                let session =
                    SessionId::mint(logged_ms - rand::random_range(0..2000), notary.certificate().node_id());
                let digest = rand::random();
                entries.extend([Entry::Commitment { session, digest }, attest(&key, session, digest)]);
                if rand::random_ratio(1, 2000) {
                    self.sample.lock().push(session);
                }
            }
            entries.push(Entry::KeyRetired { key_id: key.id() });
        }
        entries
    }
}
