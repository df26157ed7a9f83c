//! Who gets a session, and which sessions may send.
//!
//! A notary has four kinds of room: processor time, bandwidth, memory and sessions. Its *use* is the
//! fullest of them, from 0 to 1. Up to 0.8, anyone with a ticket is admitted. The rest is a reserve,
//! and the less a tenant and an address hold compared with others, the further into it they may go.
//! Whoever floods the notary thus fills it only to where everyone else still gets in. A borrower who has waited long
//! may go a little further too, so a backlog is worked off oldest first.
//!
//! Neither the processors' speed nor the link's is configured. Both are learned from what sessions achieve.
//!
//! [`Admission`] reads no clock and does no I/O, so a simulation can drive it as a node does:
//!
//! | When | Call |
//! |---|---|
//! | Before any other call | [`advance`](Admission::advance) |
//! | A borrower is greeted, or the log told | [`load`](Admission::load), [`is_link_sick`](Admission::is_link_sick) |
//! | A hello comes | [`admit`](Admission::admit) |
//! | Every 250 ms of a session, up to its request's tag | [`progress`](Admission::progress) |
//! | It waits for a login, and later goes on | [`rest`](Admission::rest), [`set_idle`](Admission::set_idle), [`wake`](Admission::wake) |
//! | Its request is tagged | [`shrink`](Admission::shrink) |
//! | It ends | [`leave`](Admission::leave) |
//! | After any of these | [`take_orders`](Admission::take_orders), and obey them |

mod health;
mod line;
#[cfg(test)]
mod link_tests;
mod shares;
#[cfg(test)]
mod tests;
mod transfers;
mod usage;
mod window;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_net::Origin;
use blindnotary_session::Cost;
use blindnotary_wire::{Load, Priority, Reason};

use self::shares::Shares;
pub use self::transfers::Progress;
use self::transfers::Transfers;
pub use self::usage::Usage;
use self::usage::{OPEN, OPEN_BACKLOG, RESERVE_BACKLOG, backlog_use};
use crate::config::Capacity;

/// How much of a claim on the reserve comes from the tenant. The rest comes from the address.
const TENANT_WEIGHT: f64 = 0.6;
/// The seconds of admitted work up to which a hello of low priority gets in. That much keeps the node busy.
const SPARE_BACKLOG: f64 = 0.5;
/// The same for all that a link which was lately full has yet to send. Its sessions share it, so more would slow each.
const SPARE_QUEUE: f64 = 0.4;
/// A borrower gives up after 60 s. So over these seconds of its wait, both of those grow by the factor [`MOST_URGENT`].
const URGENT: Range<f64> = 48.0..58.0;
const MOST_URGENT: f64 = 6.0;
/// The most seconds of that queue that are shown as load. It may be of borrowers who are slow by themselves, so it never
/// makes the notary look full.
const SHOWN_QUEUE: f64 = 0.95 * OPEN_BACKLOG;
/// The most seconds of a queue that a borrower may skip for having waited, or for being of a small tenant.
const HEAD_START: f64 = 3.0;
/// How many seconds sooner a far borrower is refused. It has the pick of several regions, and would otherwise fail least.
const FAR_MARGIN: f64 = 0.05;
/// How many times over a second of waiting for the link counts. Unlike the threads, it can't be foreseen.
const LINK_WEIGHT: f64 = 2.0;
/// The bits of a [`Slot`] that tell apart sessions of the same millisecond.
const SERIAL_BITS: u32 = 20;
/// The part of memory or of the slots beyond which idle sessions give way to any newcomer.
const IDLE_SHARE: f64 = 0.5;
/// The load of a notary whose link is sick: anyone else is the better choice.
const LAST_RESORT: Load = Load(10_000);
/// The seconds of a thread for each byte sent, until sessions have shown this machine's own figure. It is a slow
/// machine's, since a notary that has just restarted looks idle, and all its neighbours' overflow comes to it.
const FIRST_WORK: f64 = 20e-9;
/// The seconds that a session is taken to need until then. It is a fast machine's, so that hints start short.
const FIRST_TYPICAL_WORK: f64 = 0.035;
/// The part of the processors and the network that is handed out. The rest lets queues empty.
const TARGET: f64 = 0.95;
/// The part of unfinished sessions' work that is advertised as load, besides the backlog.
const UNFINISHED_WEIGHT: f64 = 0.25;
/// The memory that a session keeps once its request is tagged.
const WAITING_MEMORY: u64 = 128 << 10;
/// How quickly the estimate of processor time follows what sessions really took.
const LEARNING_RATE: f64 = 0.1;
/// How many times its estimate a session can count for. One that straddled a pause of the whole
/// process mustn't close the door.
const MAX_OVERRUN: f64 = 4.0;
/// The seconds over which refusals are counted, for the retry hint.
const PRESSURE_WINDOW: f64 = 2.0;
/// The retry hint of a notary that is barely full, and the most that it grows to.
const RETRY: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(20));
/// The hint for a session that is prepared ahead of a login. A longer one would still bind its borrower when the login
/// had ended. Such borrowers pace themselves, and are no part of the crowd that lengthens others' hints.
const RETRY_AHEAD: Duration = Duration::from_millis(100);

/// Whom a session's room is charged to.
#[derive(Clone, Debug, PartialEq)]
pub struct Owner {
    /// The tenant that its ticket names.
    pub tenant: Arc<str>,
    /// Where it dialled from.
    pub origin: Origin,
}

/// An admitted session's number. The lowest is served first: the oldest, but for any head start.
pub type Slot = u64;

/// A refusal, before jitter.
#[derive(Debug, PartialEq)]
pub struct Full {
    /// [`Reason::Busy`] or [`Reason::OverShare`].
    pub reason: Reason,
    /// When to ask again.
    pub retry_after: Duration,
}

/// What a session must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Send nothing but heartbeats, so that older sessions get the link.
    Hold,
    /// Send again. A session starts like this.
    Send,
    /// End, because its room has been given to another.
    Evict,
}

struct Entry {
    owner: Owner,
    cost: Cost,
    memory: u64,
    /// The seconds of a thread charged for it, until the real figure is known.
    estimate: Option<f64>,
    /// The bytes that it has produced, and those that its borrower has acknowledged.
    produced: u64,
    delivered: u64,
    /// When the backlog that it added to the configured bandwidth will have drained.
    paid_at: Duration,
    /// Whether it was prepared ahead of a login.
    is_ahead: bool,
    /// Whether its server has been dialled, after which ending it costs its borrower more than a set-up.
    is_awake: bool,
    idle_since: Option<Duration>,
    /// Since when it has been charged only for resting.
    resting_since: Option<Duration>,
}

impl Entry {
    fn unfinished(&self) -> f64 {
        self.estimate.filter(|_| self.idle_since.is_none()).unwrap_or(0.0)
    }
}

/// The ledger of a notary's room.
pub struct Admission {
    capacity: Capacity,
    slots: HashMap<Slot, Entry>,
    admitted: u64,
    memory: u64,
    /// The weight of the idle sessions.
    idle: u64,
    tenants: Shares<Arc<str>>,
    origins: Shares<Origin>,
    /// The weights of sessions that ended before their backlog had drained, which their owners hold until then.
    debts: BTreeMap<(Duration, Slot), (Owner, u64)>,
    /// Seconds that the threads, and any configured bandwidth, need for what has been admitted.
    work_backlog: f64,
    traffic_backlog: f64,
    /// The seconds charged for the sessions that haven't done their heavy work yet, and aren't idle.
    unfinished: f64,
    /// The seconds of a thread that sessions have lately taken for each byte that they sent.
    work_per_byte: f64,
    /// The seconds that a session has lately taken.
    typical_work: f64,
    /// How many sessions those two were learned from, with the first guess as one.
    lessons: f64,
    /// Sessions that are waiting for a thread.
    queued: usize,
    /// A decaying count.
    refused: f64,
    transfers: Transfers,
    orders: Vec<(Slot, Order)>,
    now: Duration,
}

impl Admission {
    /// An empty ledger, at time zero.
    pub fn new(capacity: Capacity) -> Self {
        Self {
            capacity,
            slots: HashMap::new(),
            admitted: 0,
            memory: 0,
            idle: 0,
            tenants: Shares::default(),
            origins: Shares::default(),
            debts: BTreeMap::new(),
            work_backlog: 0.0,
            traffic_backlog: 0.0,
            unfinished: 0.0,
            work_per_byte: FIRST_WORK,
            typical_work: FIRST_TYPICAL_WORK,
            lessons: 1.0,
            queued: 0,
            refused: 0.0,
            transfers: Transfers::default(),
            orders: Vec::new(),
            now: Duration::ZERO,
        }
    }

    /// Brings the ledger up to `now`, the time since its start. `queued` sessions are waiting for a thread.
    pub fn advance(&mut self, now: Duration, queued: usize) {
        let elapsed = now.saturating_sub(self.now).as_secs_f64();
        self.now = self.now.max(now);
        self.transfers.advance(self.now, self.queued, &mut self.orders);
        self.queued = queued;
        // These were let in before the link's rate was known. Anywhere else, they would be served sooner.
        let late = self.transfers.held_beyond(OPEN_BACKLOG + RESERVE_BACKLOG);
        for slot in late.filter(|slot| !self.slots[slot].is_awake).collect::<Vec<_>>() {
            self.evict(slot);
        }
        self.work_backlog = (self.work_backlog - elapsed * TARGET).max(0.0);
        self.traffic_backlog = (self.traffic_backlog - elapsed * TARGET).max(0.0);
        while let Some(debt) = self.debts.first_entry().filter(|debt| debt.key().0 <= self.now) {
            let (owner, weight) = debt.remove();
            self.release(&owner, weight);
        }
        self.refused *= (-elapsed / PRESSURE_WINDOW).exp();
    }

    /// The use of each kind of room.
    pub fn usage(&self) -> Usage {
        Usage {
            processor: backlog_use(self.processor_backlog()),
            bandwidth: backlog_use(self.link_backlog()),
            memory: self.memory as f64 / self.capacity.memory as f64,
            sessions: self.slots.len() as f64 / self.capacity.sessions as f64,
        }
    }

    /// What borrowers choose by. The backlog drains at the threads' own speed, and knows nothing of the
    /// time that the kernel or a neighbour takes. Unfinished sessions pile up whatever the cause, so they
    /// count too. They may only be on slow links, and so never make the notary look full.
    pub fn load(&self) -> Load {
        if self.is_link_sick() {
            return LAST_RESORT;
        }
        let held = self.usage().held() / OPEN;
        // Memory and slots delay nobody until they are full.
        let held = if held < 1.0 { held } else { held * OPEN_BACKLOG };
        let waiting = self.backlog().max(held).max(self.transfers.queue().min(SHOWN_QUEUE));
        let room = (OPEN_BACKLOG - waiting).max(0.0);
        let pile = UNFINISHED_WEIGHT * self.unfinished / self.capacity.threads as f64 / OPEN_BACKLOG;
        // Full notaries all have about the same backlog, so only their crowds tell them apart.
        let crowd = if room > 0.0 { 0.0 } else { self.crowd() };
        Load(((1e3 * (waiting + crowd + room * pile / (1.0 + pile))) as u16).min(Load::CLOSED.0 - 1))
    }

    /// Whether the notary's own link seems too slow to be of use. It still admits those who have nowhere else to go.
    pub fn is_link_sick(&self) -> bool {
        self.transfers.is_sick()
    }

    /// How many sessions are open.
    pub fn sessions(&self) -> usize {
        self.slots.len()
    }

    /// How many sessions are held back, so that older ones get the link.
    pub fn held_back(&self) -> usize {
        self.transfers.held()
    }

    /// What sessions must do, in order, as a result of the calls since the last.
    pub fn take_orders(&mut self) -> Vec<(Slot, Order)> {
        std::mem::take(&mut self.orders)
    }

    /// Gives a slot to a session of this cost.
    pub fn admit(&mut self, owner: Owner, cost: Cost, priority: Priority) -> Result<Slot, Full> {
        let low_priority = priority.is_low;
        // From 0 to 1. It grows ever more slowly, so of any two borrowers the older is ahead.
        let waited = f64::from(priority.waited_ms) / 1e3;
        let seniority = waited / (waited + HEAD_START);
        let smallness = 1.0 - self.tenants.of_largest(&owner.tenant);
        let claim =
            TENANT_WEIGHT * smallness + (1.0 - TENANT_WEIGHT) * (1.0 - self.origins.of_total(&owner.origin));
        let limit = OPEN + (1.0 - OPEN) * claim;
        let lateness = ((waited - URGENT.start) / (URGENT.end - URGENT.start)).clamp(0.0, 1.0);
        let urgency = MOST_URGENT.powf(lateness);
        let most_backlog = if low_priority {
            let spare = SPARE_BACKLOG * urgency;
            spare + (OPEN_BACKLOG + RESERVE_BACKLOG - spare) * smallness * claim
        } else {
            // Waiting earns up to half of the reserve that the claim leaves.
            let margin = if priority.is_far { FAR_MARGIN } else { 0.0 };
            OPEN_BACKLOG + RESERVE_BACKLOG * (claim + (1.0 - claim) * seniority / 2.0) - margin
        };
        let is_spare = self.transfers.queue() <= SPARE_QUEUE * urgency || self.transfers.is_slack();
        let kept_out = low_priority && claim < TENANT_WEIGHT && !is_spare;
        loop {
            let usage = self.usage();
            let flows = self.backlog() < most_backlog && !kept_out;
            if flows && usage.held() < limit && self.memory + cost.memory as u64 <= self.capacity.memory {
                // A login may end at any moment, and its session must then not be behind those that came later.
                let standing = if low_priority && !priority.is_ahead() { -1.0 } else { seniority };
                let standing = standing + smallness - f64::from(priority.is_far);
                return Ok(self.open(owner, cost, HEAD_START * standing, priority.is_ahead()));
            }
            if flows && let Some(slot) = self.gives_way_to(&owner, cost, low_priority) {
                self.evict(slot);
                continue;
            }
            if !flows && !low_priority {
                self.transfers.note_full();
            }
            // The only tenant here has taken nobody's share, unless it is one address that floods.
            let floods = !low_priority && self.origins.of_total(&owner.origin) > 0.5;
            let is_alone = self.tenants.is_only(&owner.tenant) && !floods;
            let others_fit = (limit..1.0).contains(&usage.highest());
            let reason = if others_fit && !is_alone { Reason::OverShare } else { Reason::Busy };
            let retry_after = if priority.is_ahead() { RETRY_AHEAD } else { self.refuse(smallness) };
            return Err(Full { reason, retry_after });
        }
    }

    /// Notes how far a session's bytes have come.
    pub fn progress(&mut self, slot: Slot, progress: Progress) {
        let Some(entry) = self.slots.get_mut(&slot) else { return };
        let new_bytes = progress.delivered.saturating_sub(entry.delivered);
        entry.delivered += new_bytes;
        entry.produced = progress.produced;
        self.transfers.note(slot, progress, new_bytes, entry.cost.traffic as u64, &mut self.orders);
    }

    /// Says whether a session may be evicted to make room.
    pub fn set_idle(&mut self, slot: Slot, idle: bool) {
        if let Some(mut entry) = self.vacate(slot) {
            entry.idle_since = idle.then(|| entry.idle_since.unwrap_or(self.now));
            self.occupy(slot, entry);
        }
    }

    /// The session's set-up is complete, and it holds little. Until it is idle too, its server may be about to
    /// answer, so it gives way to no newcomer unless it was prepared ahead of a login.
    pub fn rest(&mut self, slot: Slot) {
        let Some(mut entry) = self.vacate(slot) else { return };
        entry.memory = entry.cost.resting as u64;
        entry.resting_since.get_or_insert(self.now);
        self.occupy(slot, entry);
    }

    /// The session's server is waiting for it. It takes its memory back, from idle or resting ones if it must.
    pub fn wake(&mut self, slot: Slot) {
        let Some(mut entry) = self.vacate(slot) else { return };
        entry.memory = entry.cost.memory as u64;
        entry.is_awake = true;
        entry.idle_since = None;
        entry.resting_since = None;
        self.occupy(slot, entry);
        while self.memory > self.capacity.memory
            && let Some(idle) = self.idlest(0).or_else(|| self.first_to_yield(0, |entry| entry.resting_since))
        {
            self.evict(idle);
        }
    }

    /// The session has done its heavy work in `spent` and now holds next to nothing.
    pub fn shrink(&mut self, slot: Slot, spent: Duration) {
        let Some(mut entry) = self.vacate(slot) else { return };
        self.transfers.remove(slot, &mut self.orders);
        if let Some(charged) = entry.estimate.take() {
            let spent = spent.as_secs_f64().min(MAX_OVERRUN * charged);
            self.lessons += 1.0;
            let rate = LEARNING_RATE.max(1.0 / self.lessons);
            self.work_per_byte += rate * (spent / entry.cost.traffic as f64 - self.work_per_byte);
            self.typical_work += rate * (spent - self.typical_work);
            self.charge(spent - charged);
        }
        entry.memory = WAITING_MEMORY;
        self.occupy(slot, entry);
    }

    /// Frees a slot. Its estimate of work gives way to what it `spent`, if that is known.
    pub fn leave(&mut self, slot: Slot, spent: Option<Duration>) {
        self.transfers.remove(slot, &mut self.orders);
        let Some(entry) = self.vacate(slot) else { return };
        if let Some(charged) = entry.estimate {
            let unsent = (entry.cost.traffic as u64).saturating_sub(entry.produced);
            self.traffic_backlog = (self.traffic_backlog - self.sending_time(unsent)).max(0.0);
            if let Some(spent) = spent {
                self.charge(spent.as_secs_f64().min(MAX_OVERRUN * charged) - charged);
            }
        }
        // Otherwise a flood of short sessions would hold nothing at each hello, and get a newcomer's claim.
        if entry.paid_at > self.now {
            let weight = self.weight(entry.memory);
            self.hold(&entry.owner, weight);
            self.debts.insert((entry.paid_at, slot), (entry.owner, weight));
        }
    }

    /// The seconds that a new session would wait for a thread.
    fn processor_backlog(&self) -> f64 {
        // The backlog is a forecast. The queue catches what it missed, such as a machine that just slowed.
        self.work_backlog.max(self.queued as f64 * self.typical_work / self.capacity.threads as f64)
    }

    /// The seconds that a new session would wait for the link, times [`LINK_WEIGHT`].
    fn link_backlog(&self) -> f64 {
        let learned = self.transfers.backlog().max(self.transfers.least_backlog(self.capacity.threads));
        LINK_WEIGHT * self.traffic_backlog.max(learned)
    }

    fn backlog(&self) -> f64 {
        self.processor_backlog().max(self.link_backlog())
    }

    /// Opens a session that is served as if it had come `head_start` seconds sooner.
    fn open(&mut self, owner: Owner, cost: Cost, head_start: f64, is_ahead: bool) -> Slot {
        let traffic = cost.traffic as f64;
        let charged = traffic * self.work_per_byte;
        self.charge(charged);
        self.traffic_backlog += self.sending_time(cost.traffic as u64);
        self.admitted += 1;
        let turn_ms = 1e3 * (self.now.as_secs_f64() + 2.0 * HEAD_START - head_start);
        let slot = ((turn_ms as u64) << SERIAL_BITS) + self.admitted % (1 << SERIAL_BITS);
        let entry = Entry {
            owner,
            cost,
            memory: cost.memory as u64,
            estimate: Some(charged),
            produced: 0,
            delivered: 0,
            paid_at: self.now + Duration::from_secs_f64(self.traffic_backlog / TARGET),
            is_ahead,
            is_awake: false,
            idle_since: None,
            resting_since: None,
        };
        self.occupy(slot, entry);
        self.progress(slot, Progress { transferring: true, ..Progress::default() });
        slot
    }

    /// The seconds that these bytes take at the configured bandwidth, if there is one.
    fn sending_time(&self, bytes: u64) -> f64 {
        self.capacity.bandwidth.map_or(0.0, |rate| bytes as f64 / rate as f64)
    }

    fn evict(&mut self, slot: Slot) {
        self.leave(slot, None);
        self.orders.push((slot, Order::Evict));
    }

    /// The hint keeps refusals from eating the processor, so it grows steeply with their number for each session
    /// that the threads can serve. A notary that is only out of slots asks for little patience.
    fn refuse(&mut self, smallness: f64) -> Duration {
        // A count beyond that of the longest hint would only keep the hint long after the crowd had gone.
        let most = RETRY.1.div_duration_f64(RETRY.0).cbrt();
        self.refused = (self.refused + 1.0).min(most * self.servable());
        // A small tenant's borrowers are few of the crowd.
        let crowd = self.crowd() * (1.0 - smallness);
        RETRY.0.mul_f64(1.0 + crowd.max(crowd.powi(3))).min(RETRY.1)
    }

    /// The sessions that the threads can serve in the time over which refusals are counted.
    fn servable(&self) -> f64 {
        PRESSURE_WINDOW * self.capacity.threads as f64 / self.typical_work
    }

    /// The recent refusals for each of those sessions.
    fn crowd(&self) -> f64 {
        self.refused / self.servable()
    }

    /// The session to evict for a hello that finds no room.
    fn gives_way_to(&self, owner: &Owner, cost: Cost, low_priority: bool) -> Option<Slot> {
        let held = self.tenants.held(&owner.tenant);
        if low_priority {
            // Only a tenant that would still hold as much gives way, or waiting borrowers would evict each other in turn.
            return self.idlest(held + 2 * self.weight(cost.resting as u64));
        }
        let is_crowded_by_idle = self.idle as f64 > IDLE_SHARE * self.capacity.memory as f64;
        let at_least = if is_crowded_by_idle { 0 } else { held };
        let awaits_login = |entry: &Entry| entry.resting_since.filter(|_| entry.is_ahead);
        self.idlest(at_least).or_else(|| self.first_to_yield(at_least, awaits_login))
    }

    /// The idle session to give up first: the largest tenant's, and of those the longest idle. A tenant
    /// that holds less than `at_least` keeps its sessions.
    fn idlest(&self, at_least: u64) -> Option<Slot> {
        self.first_to_yield(at_least, |entry| entry.idle_since)
    }

    /// The same among the sessions that have been in some state `since` a time.
    fn first_to_yield(&self, at_least: u64, since: fn(&Entry) -> Option<Duration>) -> Option<Slot> {
        let idle = self.slots.iter().filter_map(|(&slot, entry)| {
            Some((since(entry)?, Reverse(self.tenants.held(&entry.owner.tenant)), slot))
        });
        let yielding = idle.filter(|(_, Reverse(tenant), _)| *tenant >= at_least);
        yielding.min_by_key(|&(since, tenant, slot)| (tenant, since, slot)).map(|(.., slot)| slot)
    }

    fn charge(&mut self, seconds: f64) {
        self.work_backlog = (self.work_backlog + seconds / self.capacity.threads as f64).max(0.0);
    }

    /// A session counts for its part of memory or of the slots, whichever is greater.
    fn weight(&self, memory: u64) -> u64 {
        memory.max(self.capacity.memory / self.capacity.sessions as u64)
    }

    fn hold(&mut self, owner: &Owner, weight: u64) {
        self.tenants.add(owner.tenant.clone(), weight);
        self.origins.add(owner.origin, weight);
    }

    fn release(&mut self, owner: &Owner, weight: u64) {
        self.tenants.remove(&owner.tenant, weight);
        self.origins.remove(&owner.origin, weight);
    }

    fn occupy(&mut self, slot: Slot, entry: Entry) {
        self.memory += entry.memory;
        self.idle += entry.idle_since.map_or(0, |_| self.weight(entry.memory));
        self.unfinished += entry.unfinished();
        self.hold(&entry.owner, self.weight(entry.memory));
        self.slots.insert(slot, entry);
    }

    fn vacate(&mut self, slot: Slot) -> Option<Entry> {
        let entry = self.slots.remove(&slot)?;
        self.memory -= entry.memory;
        self.idle -= entry.idle_since.map_or(0, |_| self.weight(entry.memory));
        self.unfinished = (self.unfinished - entry.unfinished()).max(0.0);
        self.release(&entry.owner, self.weight(entry.memory));
        Some(entry)
    }
}
