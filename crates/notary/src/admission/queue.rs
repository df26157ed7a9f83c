//! The hellos that wait: who goes next, who is turned away if too many wait, and for how long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use blindnotary_net::Origin;
use blindnotary_trust::PLACE_LIFETIME_MS;

use super::shares::Shares;
use super::{Owner, Slot};

/// A hello's place in line: the millisecond at which its borrower first came to any notary, and then its number here.
pub(super) type Rank = (i64, Slot);

#[derive(Clone)]
pub(super) struct Waiter {
    pub owner: Owner,
    pub ticket: Option<Arc<str>>,
    /// The bytes that its session will be sent.
    pub bytes: u64,
    /// When its hello came here.
    pub came: Duration,
    /// Whether it came without a place.
    pub is_new: bool,
}

/// What a flood within a tenant can be told by.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Source {
    Address(Origin),
    /// A tenant, and the id of one of its tickets.
    Ticket(Arc<str>, Arc<str>),
}

impl Waiter {
    fn sources(&self) -> impl Iterator<Item = Source> + use<> {
        let ticket = self.ticket.clone().map(|id| Source::Ticket(self.owner.tenant.clone(), id));
        ticket.into_iter().chain([Source::Address(self.owner.origin)])
    }

    /// How many other hellos its address and its ticket have `waiting`.
    fn others(&self, waiting: &Shares<Source>) -> u64 {
        self.sources().map(|source| waiting.held(&source) - 1).sum()
    }
}

/// One tenant's hellos.
#[derive(Default)]
struct Line {
    tenant: Arc<str>,
    waiting: BTreeMap<Rank, Waiter>,
    /// The bytes of the sessions that have started since the line formed: its own, and all tenants'.
    served: u64,
    all_served: u64,
    /// The bytes of its borrowers who have been served, or have given up.
    passed: u64,
    /// For each time at which a newcomer was turned away, what `passed` will be when the line has room for it. Those who
    /// come back to another notary are made up for by those who come here from one.
    away: BTreeMap<i64, u64>,
}

impl Line {
    /// What `passed` will be when the line has room for a borrower who came at this time.
    fn room_at(&self, since_ms: i64) -> u64 {
        self.away.range(..=since_ms).next_back().map_or(0, |(_, at)| *at).max(self.passed)
    }
}

#[derive(Default)]
pub(super) struct Queue {
    /// The tenants that have someone waiting, in the order of their turns.
    lines: VecDeque<Line>,
    /// The tenant that had the last turn. A new line forms ahead of its line.
    served_last: Arc<str>,
    /// How many hellos each source has waiting.
    sources: Shares<Source>,
    /// The sessions whose work has yet to drain from the budgets, by when it will have, and how many each source has.
    charges: BTreeMap<(Duration, Slot), Waiter>,
    charged: Shares<Source>,
    bytes: u64,
}

impl Queue {
    pub fn advance(&mut self, now: Duration) {
        while let Some(charge) = self.charges.first_entry().filter(|charge| charge.key().0 <= now) {
            charge.remove().sources().for_each(|source| self.charged.remove(&source, 1));
        }
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(|line| line.waiting.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Whether any who wait have been refused before.
    pub fn has_places(&self) -> bool {
        self.lines.iter().flat_map(|line| line.waiting.values()).any(|waiter| !waiter.is_new)
    }

    /// The bytes that all who wait will be sent.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push(&mut self, rank: Rank, waiter: Waiter) {
        waiter.sources().for_each(|source| self.sources.add(source, 1));
        self.bytes += waiter.bytes;
        let tenant = waiter.owner.tenant.clone();
        match self.lines.iter_mut().find(|line| line.tenant == tenant) {
            Some(line) => drop(line.waiting.insert(rank, waiter)),
            None => {
                let has_had_turn = self.lines.back().is_some_and(|line| line.tenant == self.served_last);
                let line = Line { tenant, waiting: [(rank, waiter)].into(), ..Line::default() };
                self.lines.insert(self.lines.len() - usize::from(has_had_turn), line);
            }
        }
    }

    pub fn remove(&mut self, rank: Rank) {
        let Some(waiter) = self.lines.iter_mut().find_map(|line| line.waiting.remove(&rank)) else { return };
        self.lines.retain(|line| !line.waiting.is_empty());
        waiter.sources().for_each(|source| self.sources.remove(&source, 1));
        self.bytes -= waiter.bytes;
    }

    /// The next hello of each tenant that `has_room`, in turn. It is the oldest from the sources that have the fewest
    /// sessions, so a flood by one address or ticket doesn't hold up the rest of its tenant. A session counts until its
    /// work has drained, and against its address for as long as it is `running`. Only hellos that `may_start` count.
    pub fn heads(
        &self,
        running: &Shares<Origin>,
        has_room: impl Fn(&Arc<str>) -> bool,
        may_start: impl Fn(Rank) -> bool,
    ) -> Vec<Rank> {
        let sessions = |it: &Waiter| {
            it.sources()
                .map(|source| match source {
                    Source::Address(origin) => running.held(&origin).max(self.charged.held(&source)),
                    Source::Ticket(..) => self.charged.held(&source),
                })
                .sum::<u64>()
        };
        let heads = self.lines.iter().filter(|line| has_room(&line.tenant)).filter_map(|line| {
            let ready = line.waiting.iter().filter(|(rank, _)| may_start(**rank));
            ready.map(|(rank, waiter)| (sessions(waiter), *rank)).min()
        });
        heads.map(|(_, rank)| rank).collect()
    }

    /// Takes out a hello whose session starts, and whose work will have `drained` at a time. Its tenant goes behind the others.
    pub fn start(&mut self, rank: Rank, drained: Duration) {
        let position = self.lines.iter().position(|line| line.waiting.contains_key(&rank));
        let Some(mut line) = position.and_then(|position| self.lines.remove(position)) else { return };
        let waiter = line.waiting[&rank].clone();
        let bytes = waiter.bytes;
        waiter.sources().for_each(|source| self.charged.add(source, 1));
        self.charges.insert((drained, rank.1), waiter);
        line.served += bytes;
        line.passed += bytes;
        self.served_last = line.tenant.clone();
        self.lines.push_back(line);
        self.lines.iter_mut().for_each(|line| line.all_served += bytes);
        self.remove(rank);
    }

    /// Takes out the youngest hello of the sources with the most, in the longest line. Returns its rank, and the bytes
    /// of the sessions that will start before there is room for it. A tenant keeps its last hello, or it could miss
    /// every turn where the queue holds only one.
    pub fn turn_away(&mut self) -> Option<(Rank, u64)> {
        let length = |line: &&mut Line| (line.waiting.len(), line.waiting.keys().next_back().copied());
        let line = self.lines.iter_mut().filter(|line| line.waiting.len() > 1).max_by_key(length)?;
        let (_, rank) = line.waiting.iter().map(|(rank, it)| (it.others(&self.sources), *rank)).max()?;
        let (since_ms, _) = rank;
        if let Waiter { is_new: true, bytes, .. } = line.waiting[&rank] {
            // One who was pushed out of the line is older than those who were turned away before.
            let latest_ms = line.away.keys().next_back().map_or(since_ms, |last_ms| since_ms.max(*last_ms));
            line.away.insert(latest_ms, line.room_at(latest_ms) + bytes);
            let expired_ms = since_ms - PLACE_LIFETIME_MS as i64;
            line.passed = line.room_at(expired_ms);
            line.away = line.away.split_off(&expired_ms);
        }
        let share = (line.served + 1) as f64 / (line.all_served + 1) as f64;
        let ahead = (line.room_at(since_ms) - line.passed) as f64;
        let bytes = ahead / share.max(1.0 / self.lines.len() as f64);
        self.remove(rank);
        Some((rank, bytes as u64))
    }

    /// A hello that has been here since this time or longer.
    pub fn came_by(&self, time: Duration) -> Option<Slot> {
        let mut all = self.lines.iter().flat_map(|line| &line.waiting);
        all.find(|(_, waiter)| waiter.came <= time).map(|((_, slot), _)| *slot)
    }
}
