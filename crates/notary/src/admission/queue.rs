//! The hellos that wait: who goes next, and who is turned away if too many wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::TenantTag;
use blindnotary_net::Origin;

use super::heavy::Heavy;
use super::shares::Shares;
use super::tenants::{CREDIT, Tenants};
use super::{Owner, Slot};

/// The bytes by which a heavy tenant's turns are put back. Another's can get further ahead than that, so a tenant that a
/// false report has made heavy still gets its share.
const PENALTY: u64 = CREDIT / 2;
/// How long a hello can be pushed out of its line by an older borrower. After that the newcomer is refused, and at once.
pub(super) const UNSURE_FOR: Duration = Duration::from_secs(2);
/// The stay after which older borrowers no longer pass a hello. It is then served before it would have to be refused.
const OVERDUE: Duration = Duration::from_secs(5);

/// A hello's place in line: the millisecond at which its borrower first came to any notary, and then its number here.
pub(super) type Rank = (i64, Slot);

#[derive(Clone)]
pub(super) struct Waiter {
    pub owner: Owner,
    pub tag: TenantTag,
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

    fn turn(&self, tenants: &Tenants, heavy: &Heavy, (since_ms, _): Rank) -> u64 {
        let penalty = if heavy.contains(self.tag) { PENALTY } else { 0 };
        tenants.turn(&self.owner.tenant, since_ms, if self.is_new { 0 } else { self.bytes }) + penalty
    }

    /// How many other hellos its address and its ticket have `waiting`.
    fn others(&self, waiting: &Shares<Source>) -> u64 {
        self.sources().map(|source| waiting.held(&source) - 1).sum()
    }
}

/// One tenant's hellos.
type Line = BTreeMap<Rank, Waiter>;

#[derive(Default)]
pub(super) struct Queue {
    /// Of the tenants that have someone waiting.
    lines: BTreeMap<Arc<str>, Line>,
    /// How many hellos each source has waiting.
    sources: Shares<Source>,
    /// The sessions whose work has yet to drain from the budgets, by when it will have, and how many each source has.
    charges: BTreeMap<(Duration, Slot), Waiter>,
    charged: Shares<Source>,
    bytes: u64,
    now: Duration,
    /// Whether a hello waits for memory. None is overdue then, or short ones would keep passing a long one.
    is_short_of_memory: bool,
}

impl Queue {
    pub fn advance(&mut self, now: Duration, is_short_of_memory: bool) {
        (self.now, self.is_short_of_memory) = (now, is_short_of_memory);
        while let Some(charge) = self.charges.first_entry().filter(|charge| charge.key().0 <= now) {
            charge.remove().sources().for_each(|source| self.charged.remove(&source, 1));
        }
    }

    pub fn len(&self) -> usize {
        self.lines.values().map(Line::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// When the oldest of a tenant's hellos came.
    pub fn first_ms(&self, tenant: &str) -> Option<i64> {
        self.lines.get(tenant)?.keys().next().map(|(since_ms, _)| *since_ms)
    }

    /// Whether anyone who waits has come with a place.
    pub fn has_places(&self) -> bool {
        self.lines.values().flat_map(Line::values).any(|waiter| !waiter.is_new)
    }

    /// The bytes that all who wait will be sent.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push(&mut self, rank: Rank, waiter: Waiter) {
        waiter.sources().for_each(|source| self.sources.add(source, 1));
        self.bytes += waiter.bytes;
        self.lines.entry(waiter.owner.tenant.clone()).or_default().insert(rank, waiter);
    }

    pub fn remove(&mut self, tenant: &str, rank: Rank) -> Option<Waiter> {
        let line = self.lines.get_mut(tenant)?;
        let waiter = line.remove(&rank)?;
        if line.is_empty() {
            self.lines.remove(tenant);
        }
        waiter.sources().for_each(|source| self.sources.remove(&source, 1));
        self.bytes -= waiter.bytes;
        Some(waiter)
    }

    /// The next hello of each tenant, in the order of their turns. It is the oldest from the sources that have the fewest
    /// sessions, so a flood by one address or ticket doesn't hold up the rest of its tenant. A session counts until its
    /// work has drained, and against its address for as long as it is `running`. Only hellos that `may_start` count,
    /// and only if the link `has_room` for their tenant. Those that came after `passing_ms` have no turn yet, and follow by age,
    /// unless their tenant is small. One that is [`OVERDUE`] goes first in its line, and its turn is [aged](Tenants::aged).
    pub fn heads(
        &self,
        tenants: &Tenants,
        heavy: &Heavy,
        passing_ms: i64,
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
        let is_overdue = |it: &Waiter| !self.is_short_of_memory && it.came + OVERDUE <= self.now;
        let head = |line: &Line| {
            let ready = line.iter().filter(|(rank, _)| may_start(**rank));
            let (&rank, waiter) = ready.min_by_key(|&(rank, it)| {
                (sessions(it), if is_overdue(it) { it.came } else { Duration::MAX }, *rank)
            })?;
            let has_turn = rank.0 <= passing_ms || tenants.is_small(&waiter.owner.tenant);
            let turn = if has_turn { waiter.turn(tenants, heavy, rank) } else { u64::MAX };
            Some((if is_overdue(waiter) { tenants.aged(turn) } else { turn }, !is_overdue(waiter), rank))
        };
        let lines = self.lines.iter().filter(|(tenant, _)| has_room(tenant));
        let mut heads = Vec::from_iter(lines.filter_map(|(_, line)| head(line)));
        heads.sort_unstable();
        heads.into_iter().map(|(.., rank)| rank).collect()
    }

    /// Takes out a hello whose session starts, and whose work will have `drained` at a time.
    pub fn start(&mut self, tenant: &str, rank: Rank, drained: Duration) {
        let Some(waiter) = self.remove(tenant, rank) else { return };
        waiter.sources().for_each(|source| self.charged.add(source, 1));
        self.charges.insert((drained, rank.1), waiter);
    }

    /// The hello to turn away, unless only one waits. It is in the line whose last turn is furthest off, and is the youngest
    /// there of the sources with the most. One that has stayed beyond [`UNSURE_FOR`] comes after the rest of its line, and
    /// its turn is [aged](Tenants::aged).
    pub fn last(&self, tenants: &Tenants, heavy: &Heavy) -> Option<(Rank, &Waiter)> {
        let is_unsure = |it: &Waiter| self.now < it.came + UNSURE_FOR;
        let last_turn = |line: &&Line| {
            let (&rank, waiter) = line.iter().max_by_key(|&(rank, it)| (is_unsure(it), *rank))?;
            let bytes_before: u64 = line.range(..rank).map(|(_, waiter)| waiter.bytes).sum();
            let turn = waiter.turn(tenants, heavy, rank) + bytes_before;
            Some((if is_unsure(waiter) { turn } else { tenants.aged(turn) }, is_unsure(waiter), rank))
        };
        let line = self.lines.values().max_by_key(last_turn).filter(|_| self.len() > 1)?;
        let (rank, waiter) =
            line.iter().max_by_key(|&(rank, it)| (it.others(&self.sources), is_unsure(it), *rank))?;
        Some((*rank, waiter))
    }

    /// A hello that has been here since this time or longer.
    pub fn came_by(&self, time: Duration) -> Option<Slot> {
        self.lines.values().flatten().find(|(_, waiter)| waiter.came <= time).map(|((_, slot), _)| *slot)
    }
}
