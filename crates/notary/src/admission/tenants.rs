//! What each tenant has lately been given, and which of its borrowers were told to come back.
//!
//! Turns are counted in bytes, as in start-time fair queueing. Each session moves its tenant's next turn on by its bytes,
//! and the earliest turn goes first. A tenant that asks for less than its share falls behind the others, by at most
//! [`CREDIT`], and so passes them. All this outlasts the tenant's line, which is usually empty if tenants are many.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use blindnotary_trust::PLACE_LIFETIME_MS;

use super::Slot;
use super::shares::Shares;

/// How far one tenant's turn can be behind another's: the bytes of about two dozen sessions.
pub(super) const CREDIT: u64 = 256 << 20;
/// The most bytes by which a long wait brings a turn forward: those of about four sessions.
const SENIORITY: u64 = 40 << 20;
/// The bytes by which the earliest turn moves on in a second at least, so that tenants who have left are forgotten.
const FADING: u64 = 128 << 10;
/// How quickly the measure of a full share follows the sessions that start.
const LEARNING_RATE: f64 = 0.05;
/// How many of the latest sessions show which tenants are small, and the most of them that those have had together.
const REMEMBERED: usize = 128;
const SMALL: f64 = 0.25;

#[derive(Default)]
struct Account {
    /// Its next turn, unless that is before the earliest.
    turn: u64,
    /// The bytes of its borrowers who have been served, or have given up.
    passed: u64,
    /// For each time at which a newcomer was turned away, what `passed` will be when the line has room for it. Those who
    /// come back to another notary are made up for by those who come here from one.
    away: BTreeMap<i64, u64>,
}

impl Account {
    /// What `passed` will be when the line has room for a borrower who came at this time.
    fn room_at(&self, since_ms: i64) -> u64 {
        self.away.range(..=since_ms).next_back().map_or(0, |(_, at)| *at).max(self.passed)
    }

    fn pass(&mut self, passed: u64) {
        self.passed = passed;
        while let Some(first) = self.away.first_entry().filter(|first| *first.get() <= passed) {
            first.remove();
        }
    }
}

#[derive(Default)]
pub(super) struct Tenants {
    accounts: HashMap<Arc<str>, Account>,
    /// The turn of a tenant that has lately had nothing.
    earliest: u64,
    /// The part of all bytes that has lately gone to a tenant that wants as much as it can get.
    full_share: f64,
    /// The refused borrowers, by when they are due back, and how many each tenant has.
    due: BTreeMap<(Duration, Slot), Arc<str>>,
    expected: Shares<Arc<str>>,
    /// The tenants of the latest sessions, oldest first, and how many each has.
    latest: VecDeque<Arc<str>>,
    lately: Shares<Arc<str>>,
    now: Duration,
}

impl Tenants {
    pub fn advance(&mut self, now: Duration) {
        while let Some(first) = self.due.first_entry().filter(|first| first.key().0 <= now) {
            self.expected.remove(&first.remove(), 1);
        }
        let seconds = now.as_secs() - std::mem::replace(&mut self.now, now).as_secs();
        if seconds > 0 {
            self.earliest += seconds * FADING;
            let expired_ms = now.as_millis() as i64 - PLACE_LIFETIME_MS as i64;
            self.accounts.retain(|_, account| {
                account.pass(account.room_at(expired_ms));
                account.turn > self.earliest || !account.away.is_empty()
            });
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty() && self.due.is_empty() && self.expected.len() == 0
    }

    /// The turn of a tenant's borrower who came at `since_ms`. It follows those who came before and were turned away, so a
    /// tenant's crowd counts against it from the first refusal on. One that has a place may be among them, with so many bytes.
    pub fn turn(&self, tenant: &str, since_ms: i64, own_bytes: u64) -> u64 {
        self.accounts.get(tenant).map_or(self.earliest, |account| {
            let ahead = (account.room_at(since_ms) - account.passed).saturating_sub(own_bytes);
            account.turn.max(self.earliest) + ahead
        })
    }

    /// What a turn comes to for a hello that has waited here for long. It is ahead of every heavy tenant's, and still
    /// behind that of a tenant that has had much less.
    pub fn aged(&self, turn: u64) -> u64 {
        let lead = (turn - self.earliest).min(CREDIT);
        self.earliest + lead - SENIORITY.min(lead / 2)
    }

    /// Whether a tenant is among the smallest, who have together had so few sessions that others hardly notice when they pass.
    pub fn is_small(&self, tenant: &Arc<str>) -> bool {
        self.lately.of_no_larger(tenant) <= SMALL
    }

    /// Notes a session that starts.
    pub fn serve(&mut self, tenant: &Arc<str>, bytes: u64) {
        self.latest.push_back(tenant.clone());
        self.lately.add(tenant.clone(), 1);
        if self.latest.len() > REMEMBERED
            && let Some(oldest) = self.latest.pop_front()
        {
            self.lately.remove(&oldest, 1);
        }
        let account = self.accounts.entry(tenant.clone()).or_default();
        account.turn = account.turn.max(self.earliest) + bytes;
        account.pass(account.passed + bytes);
        let lead = account.turn.saturating_sub(self.earliest + CREDIT);
        self.earliest += lead;
        self.full_share += LEARNING_RATE * (lead as f64 / bytes as f64 - self.full_share);
    }

    /// Notes a refusal of a borrower who came at `since_ms`, with its bytes if it had no place. Returns the bytes of all
    /// tenants' sessions that will start before there is room for it, at most those that have been turned away.
    pub fn turn_away(&mut self, tenant: &Arc<str>, since_ms: i64, newcomers_bytes: Option<u64>) -> u64 {
        let account = self.accounts.entry(tenant.clone()).or_default();
        if let Some(bytes) = newcomers_bytes {
            // One who was pushed out of the line is older than those who were turned away before.
            let latest_ms =
                account.away.keys().next_back().map_or(since_ms, |last_ms| since_ms.max(*last_ms));
            account.away.insert(latest_ms, account.room_at(latest_ms) + bytes);
        }
        let ahead = account.room_at(since_ms) - account.passed;
        let in_turns = (ahead as f64 / self.full_share.max(1.0 / self.expected.len().max(1) as f64)) as u64;
        // Newcomers may stop coming, and then there is room once all who are away have been served.
        in_turns.min(self.accounts.values().map(|it| it.room_at(i64::MAX) - it.passed).sum())
    }

    /// Notes that a refused borrower was told to come back at this time.
    pub fn expect(&mut self, tenant: Arc<str>, slot: Slot, time: Duration) {
        self.expected.add(tenant.clone(), 1);
        self.due.insert((time, slot), tenant);
    }

    /// The time until the last of the refused is due back.
    pub fn crowded_for(&self) -> Duration {
        self.due.keys().next_back().map_or(Duration::ZERO, |(time, _)| *time - self.now)
    }

    /// When the first of a tenant's borrowers came, of those who were turned away and are still to be served.
    pub fn first_away_ms(&self, tenant: &str) -> Option<i64> {
        self.accounts.get(tenant)?.away.keys().next().copied()
    }
}
