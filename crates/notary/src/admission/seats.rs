//! Connections and memory, which a session holds until it ends.
//!
//! That can be minutes, so taking turns isn't enough to share them. Four fifths go to anyone. The less a tenant and an
//! address hold compared with others, the further they may go into the rest. Idle sessions give way to active ones.
//! A hello whose turn has come reserves the memory that it lacks, or smaller ones would keep taking it.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_net::Origin;
use blindnotary_session::Cost;
use blindnotary_wire::Priority;

use super::queue::Rank;
use super::shares::Shares;
use super::usage::OPEN;
use super::{Owner, Progress, Slot};
use crate::config::Capacity;

/// How much of a claim on the last fifth comes from the tenant. The rest comes from the address.
const TENANT_WEIGHT: f64 = 0.6;
/// The part of memory or of the seats beyond which idle sessions give way to any newcomer.
const IDLE_SHARE: f64 = 0.5;
/// How long a reservation outlasts its hello, whose borrower may have been told to ask again.
const RESERVED_FOR: Duration = Duration::from_millis(1500);

/// A session, or a hello that waits.
pub(super) struct Seat {
    pub owner: Owner,
    pub cost: Cost,
    pub rank: Rank,
    pub priority: Priority,
    /// When it was admitted.
    pub started: Duration,
    pub memory: u64,
    /// The seconds that the threads were charged for it.
    pub charged: f64,
    /// How far its bytes have come, from its start until its request is tagged.
    pub progress: Option<Progress>,
    pub idle_since: Option<Duration>,
    /// Since when its set-up has been complete.
    pub resting_since: Option<Duration>,
}

impl Seat {
    /// Its session's bytes, from its start until its request is tagged, unless it waits for a login.
    fn unfinished(&self) -> u64 {
        let is_at_work = self.progress.is_some() && self.idle_since.or(self.resting_since).is_none();
        if is_at_work { self.cost.traffic as u64 } else { 0 }
    }
}

pub(super) struct Seats {
    capacity: Capacity,
    taken: HashMap<Slot, Seat>,
    memory: u64,
    /// The memory that a hello waits for, and until when that is kept for it.
    reserved: Option<(usize, Duration)>,
    /// The weight of the idle sessions.
    idle: u64,
    /// The bytes of each tenant's sessions that are at work.
    pub unfinished: Shares<Arc<str>>,
    tenants: Shares<Arc<str>>,
    origins: Shares<Origin>,
}

impl Seats {
    pub fn new(capacity: Capacity) -> Self {
        let (taken, memory, reserved, idle, unfinished, tenants, origins) = Default::default();
        Self { capacity, taken, memory, reserved, idle, unfinished, tenants, origins }
    }

    pub fn len(&self) -> usize {
        self.taken.len()
    }

    pub fn get(&self, slot: Slot) -> Option<&Seat> {
        self.taken.get(&slot)
    }

    /// The part of the seats that is taken.
    pub fn seat_use(&self) -> f64 {
        self.taken.len() as f64 / self.capacity.sessions as f64
    }

    /// The part of memory that would be taken with so many bytes `more`.
    pub fn memory_use(&self, more: usize) -> f64 {
        (self.memory + more as u64) as f64 / self.capacity.memory as f64
    }

    /// Whether a session of this much `memory` would fit if it were the only one.
    pub fn could_hold(&self, memory: usize) -> bool {
        memory as u64 <= self.capacity.memory
    }

    /// Whether the sessions that had started by this millisecond leave a hello no memory, whatever else ends.
    pub fn is_kept_out(&self, slot: Slot, started_by_ms: i64) -> bool {
        let needed = self.taken[&slot].cost.memory;
        let earlier = self.taken.values().filter(|seat| seat.started.as_millis() as i64 <= started_by_ms);
        self.memory_use(needed) > 1.0
            && earlier.map(|seat| seat.memory).sum::<u64>() + needed as u64 > self.capacity.memory
    }

    /// Keeps `memory` for a hello that lacks it. Another's reservation that came first stays.
    pub fn reserve(&mut self, memory: usize, now: Duration) {
        let reserved = self.reserved(now).unwrap_or(memory);
        if self.memory_use(memory) > 1.0 && reserved == memory {
            self.reserved = Some((memory, now + RESERVED_FOR));
        }
    }

    /// Whether a session of so much `memory` would take what a larger one waits for.
    pub fn is_reserved_from(&self, memory: usize, now: Duration) -> bool {
        self.reserved(now)
            .is_some_and(|reserved| memory < reserved && self.memory_use(memory + reserved) > 1.0)
    }

    /// Ends the reservation if a session that starts takes that much `memory`.
    pub fn use_reservation(&mut self, memory: usize) {
        self.reserved.take_if(|(reserved, _)| *reserved <= memory);
    }

    /// The memory that a hello waits for, if any does.
    pub fn reserved(&self, now: Duration) -> Option<usize> {
        self.reserved.filter(|(_, until)| now < *until).map(|(memory, _)| memory)
    }

    /// The use up to which this owner gets more.
    pub fn limit(&self, owner: &Owner) -> f64 {
        let tenants_claim = 1.0 - self.tenants.of_largest(&owner.tenant);
        let origins_claim = 1.0 - self.origins.of_total(&owner.origin);
        OPEN + (1.0 - OPEN) * (TENANT_WEIGHT * tenants_claim + (1.0 - TENANT_WEIGHT) * origins_claim)
    }

    /// Whether an owner at its limit leaves seats to others: to other tenants, or to the addresses that it `floods` out.
    pub fn is_over_share(&self, owner: &Owner, floods: bool) -> bool {
        let has_rivals =
            !self.tenants.is_only(&owner.tenant) || floods && self.origins.of_total(&owner.origin) > 0.5;
        has_rivals && self.seat_use() < 1.0
    }

    /// The session to evict for a hello that finds no room.
    pub fn gives_way_to(&self, owner: &Owner, cost: Cost, is_low: bool) -> Option<Slot> {
        let held = self.tenants.held(&owner.tenant);
        if is_low {
            // Only a tenant that would still hold as much gives way, or waiting borrowers would evict each other in turn.
            return self.first_to_yield(held + 2 * self.weight(cost.resting as u64), |seat| seat.idle_since);
        }
        let is_crowded_by_idle = self.idle as f64 > IDLE_SHARE * self.capacity.memory as f64;
        let at_least = if is_crowded_by_idle { 0 } else { held };
        let idle = self.first_to_yield(at_least, |seat| seat.idle_since);
        idle.or_else(|| {
            self.first_to_yield(at_least, |seat| seat.resting_since.filter(|_| seat.priority.is_ahead()))
        })
    }

    /// Whether this resting session's whole memory would fit, if all gave way that can.
    pub fn could_wake(&self, resting: &Seat) -> bool {
        let firm = self.taken.values().filter(|seat| seat.idle_since.or(seat.resting_since).is_none());
        firm.map(|seat| seat.memory).sum::<u64>() + resting.cost.memory as u64 <= self.capacity.memory
    }

    /// The session to evict for one that takes its memory back.
    pub fn gives_way_to_waking(&self) -> Option<Slot> {
        let idle = self.first_to_yield(0, |seat| seat.idle_since);
        idle.or_else(|| self.first_to_yield(0, |seat| seat.resting_since))
    }

    /// Of the sessions that have been in some state `since` a time, the largest tenant's first. A tenant that holds less
    /// than `at_least` keeps its sessions.
    fn first_to_yield(&self, at_least: u64, since: fn(&Seat) -> Option<Duration>) -> Option<Slot> {
        let candidates = self.taken.iter().filter_map(|(&slot, seat)| {
            let since = since(seat)?;
            Some((Reverse(self.tenants.held(&seat.owner.tenant)), since, slot))
        });
        candidates.filter(|(Reverse(held), ..)| *held >= at_least).min().map(|(.., slot)| slot)
    }

    /// Notes the progress of a session that is downloading, and returns its seat and its progress before.
    pub fn note(&mut self, slot: Slot, progress: Progress) -> Option<(&Seat, Progress)> {
        let seat = self.taken.get_mut(&slot)?;
        let before = std::mem::replace(seat.progress.as_mut()?, progress);
        Some((seat, before))
    }

    pub fn change(&mut self, slot: Slot, change: impl FnOnce(&mut Seat)) {
        let Some(mut seat) = self.vacate(slot) else { return };
        change(&mut seat);
        self.occupy(slot, seat);
    }

    pub fn occupy(&mut self, slot: Slot, seat: Seat) {
        let weight = self.weight(seat.memory);
        self.memory += seat.memory;
        self.unfinished.add(seat.owner.tenant.clone(), seat.unfinished());
        self.idle += seat.idle_since.map_or(0, |_| weight);
        self.tenants.add(seat.owner.tenant.clone(), weight);
        self.origins.add(seat.owner.origin, weight);
        self.taken.insert(slot, seat);
    }

    pub fn vacate(&mut self, slot: Slot) -> Option<Seat> {
        let seat = self.taken.remove(&slot)?;
        let weight = self.weight(seat.memory);
        self.memory -= seat.memory;
        self.unfinished.remove(&seat.owner.tenant, seat.unfinished());
        self.idle -= seat.idle_since.map_or(0, |_| weight);
        self.tenants.remove(&seat.owner.tenant, weight);
        self.origins.remove(&seat.owner.origin, weight);
        Some(seat)
    }

    /// A session counts for its part of memory or of the seats, whichever is greater.
    fn weight(&self, memory: u64) -> u64 {
        memory.max(self.capacity.memory / self.capacity.sessions as u64)
    }
}
