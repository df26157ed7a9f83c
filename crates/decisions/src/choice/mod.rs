//! Choosing a notary or a relay. Nothing here does I/O: it is told the time and what happened, and says what to
//! dial next. So it is the same on every platform, and a simulation can drive it as the client does.
//!
//! A [`Chooser`] knows the nodes, and predicts how long a session would take at each. A [`Search`] uses it to find
//! one node. A [`Memory`] carries what was measured from one proof to the next.
//!
//! ```
//! use std::time::Duration;
//! use blindnotary_decisions::choice::{Chooser, Memory, Purpose, Search, Step};
//!
//! let listed = ["eu=a.example:7001".to_owned(), "us=b.example:7001".to_owned()];
//! let mut chooser = Chooser::new(&listed, Memory::default(), 7, Duration::ZERO);
//! let mut search = Search::new(Purpose::Session, Duration::from_secs(15));
//! while let Step::Dial(_) = search.next(&mut chooser, Duration::ZERO) {}
//!
//! let now = Duration::from_millis(80);
//! search.answered(&mut chooser, "b.example:7001", &Default::default(), now);
//! assert_eq!(search.next(&mut chooser, now), Step::Take("b.example:7001".into()));
//! ```

mod memory;
mod search;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use blindnotary_net::{Endpoint, Listed};
use blindnotary_trust::registrar_in;
use blindnotary_wire::{Greeting, Load, Peer, Priority, Reason, Refusal};

pub use self::{
    memory::Memory,
    search::{GiveUp, Search, Step},
};

/// Addresses kept, however many the notaries name.
const MAX_NODES: usize = 256;
/// How many of a list's addresses one proof starts from, shared among its regions. That leaves room for news.
const STARTING_NODES: usize = 200;
/// Failures after which an address is given up, and failed hellos after which a notary is.
const MAX_FAILURES: u32 = 4;
/// Failed dials to addresses that only notaries have named, after which no more such are tried.
const MAX_FALSE_LEADS: u32 = 16;
/// The pause after an address's first failure. It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// A far session waits for about 18 round trips, and four more for TCP's slow start. A dial waits for two.
const DIALS_IN_A_SESSION: u32 = 11;
/// How long a borrower waits for room, unless it is told otherwise.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// The load that a node is taken to have until it says, and up to which no lighter one is looked for.
const LIGHT: Load = Load(300);
/// Loads beyond this count alike. They tell of one tenant's crowd, and would send every other's borrowers to the same notary.
const CROWDED: Load = Load(8_000);
/// The most that refusals' hints add to the time expected at a full notary. That outweighs any distance, so under a
/// lasting crowd the refused go to any region that has room, and stay in their own if none has.
const MAX_WAIT_FOR_ROOM: Duration = Duration::from_secs(8);
/// The longest hint that is waited out on one notary's word that no other has room.
const TRUSTED_HINT: Duration = Duration::from_secs(2);
/// After so many refusals, listed notaries that haven't refused are asked first, whatever the others have said of them.
/// In a real flood that sends a borrower far in vain, so it comes late.
const SECOND_OPINION: u32 = 16;
/// That happens too once so many refusals have come from notaries that had refused before, as when a few take turns, or
/// once half of the borrower's patience is gone.
const REPEATS: u32 = 2;
/// Once so many of a region's notaries have said that they admit nobody, it has probably lost the log, whatever was said before.
const CUT_OFF: usize = 2;
/// Once so many of a region's addresses have failed, and so many more for each that has answered, the rest are probably dead too.
const DEAD: usize = 8;
/// A borrower who can dial no node within about this time, at a round trip of 90 ms, is away from every region.
const AWAY: Duration = Duration::from_millis(230);
/// The least by which two dials' times must differ to mean anything.
const NOISE: Duration = Duration::from_millis(10);
/// The most by which they may differ and mean nothing. Each millisecond of that stands for eleven of a session.
const MOST_NOISE: Duration = Duration::from_millis(40);

/// Why a node is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A notary for a session.
    Session,
    /// A session to stand in for the one that [`Chooser::cover`] named. Only a fresh notary will do.
    Spare,
    /// Any notary can fetch an attestation, which is checked anyway.
    Lookup,
    /// A relay for one connection to a server.
    Relay,
}

/// What a node said when it answered a dial. A relay says none of it.
#[derive(Clone, Debug, Default)]
pub struct Reply {
    /// The name in its certificate.
    pub name: String,
    /// Where it is.
    pub region: Option<String>,
    /// Its load. Each unit is about a millisecond of waiting.
    pub load: Load,
    /// Other notaries.
    pub others: Vec<Peer>,
}

impl Reply {
    /// The reply of the notary whose certificate has this `name`.
    pub fn of(name: &str, Greeting { region, load, others, .. }: Greeting) -> Self {
        Self { name: name.to_owned(), region, load, others }
    }
}

/// How long a notary that has refused for now is left alone.
pub(crate) fn hint_of(refusal: &Refusal) -> Duration {
    Duration::from_millis(refusal.retry_after_ms.unwrap_or(1000).max(100).into())
}

/// What one request has learned about the nodes that could serve it.
pub struct Chooser {
    nodes: Vec<Node>,
    memory: Memory,
    seed: u64,
    /// Whether the caller named the only addresses to dial, and their order.
    fixed: bool,
    /// Notaries that had the key exchange of a failed session, and may have tested a guess with it.
    used: Vec<String>,
    /// Notaries that were caught misbehaving, or failed too many hellos.
    banned: Vec<String>,
    /// The notary of the session that a spare is wanted for.
    covered: Option<String>,
    /// Registrars whose notaries can't serve, since one of them serves another fetch of the same request.
    taken: Vec<String>,
    /// The notary of each hello that was neither admitted nor refused.
    failed_hellos: Vec<String>,
    /// How many dials have failed at addresses that were only hearsay.
    false_leads: u32,
    wait: Wait,
}

/// The borrower's wait for a proof, and what refusals have shown during it.
#[derive(Default)]
struct Wait {
    /// Whether a login has yet to end, so that nobody is waiting.
    is_ahead: bool,
    /// The login's end, or else the first hello.
    began: Option<Duration>,
    refusals: u32,
    /// The address that refused last, and whether another must be asked next. Its word on the others may be false.
    last_refuser: Option<(String, bool)>,
    /// The sum of the hints of the notaries that had no room.
    for_room: Duration,
    /// Their names, and how often one of them has refused again.
    refusers: Vec<Option<String>>,
    repeats: u32,
    /// Whether a search has used up half of its patience.
    is_late: bool,
}

#[derive(Default)]
struct Node {
    address: String,
    /// Whether the borrower's own list has it. Otherwise only a notary has named it.
    listed: bool,
    region: Option<String>,
    /// The name in the certificate that answered there. Several addresses may lead to one notary.
    name: Option<String>,
    /// The name that another notary gave for it, which only orders the addresses.
    said_name: Option<String>,
    /// Whether the notary there said itself that it admits nobody.
    closed: bool,
    /// Whether it has refused since it last greeted. No hearsay then makes it look lighter.
    has_refused: bool,
    /// Perhaps hearsay, so it only orders the addresses.
    load: Option<Load>,
    distance: Option<Distance>,
    failures: u32,
    /// When the doubt ends that it was in at the start, if any.
    doubted_until: Option<Duration>,
    /// Whether dialling it again can't help.
    is_given_up: bool,
    /// Until when it is left alone, after a failure or a refusal.
    not_before: Duration,
    /// The same for lookups, which don't use the sessions' queue.
    no_lookup_before: Duration,
    /// How many lookups were slow here or in this region.
    slow_lookups: u32,
    /// Whether a slow one is still open here.
    is_looking_up: bool,
    /// Its place among equals.
    place: u64,
}

impl Node {
    fn is_resting(&self, purpose: Purpose, now: Duration) -> bool {
        now < if purpose == Purpose::Lookup { self.no_lookup_before } else { self.not_before }
    }

    /// Whether a notary's word is all that shows it to exist.
    fn is_hearsay(&self) -> bool {
        !self.listed && self.name.is_none()
    }
}

/// The time from a dial to its answer. Of a region's, the least in this order counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Distance {
    Measured(Duration),
    /// For a dial that another outran.
    Guessed(Duration),
}

impl Distance {
    fn dial_time(self) -> Duration {
        let (Self::Measured(time) | Self::Guessed(time)) = self;
        time
    }
}

/// A node that could be dialled, and what is expected of it.
struct Prospect<'a> {
    node: &'a Node,
    /// Nodes that have been used or have failed come after all others, however near they are.
    class: (bool, u32),
    /// The node's own, or else its region's.
    dial_time: Option<Duration>,
    /// The predicted time of a session there with no load, and with the load that was last heard of.
    unloaded: Duration,
    predicted: Duration,
}

impl Chooser {
    /// Starts from a random sample of a list whose entries are `ADDRESS` or `REGION=ADDRESS`.
    pub fn new(listed: &[String], memory: Memory, seed: u64, now: Duration) -> Self {
        let mut chooser = Self::empty(memory, seed, false);
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for Listed { region, address } in listed.iter().map(|entry| Listed::split(entry)) {
            regions.entry(region).or_default().push((chooser.draw(address), address));
        }
        let share = STARTING_NODES.div_ceil(regions.len().max(1));
        for (region, mut addresses) in regions {
            addresses.sort_unstable();
            for (_, address) in addresses.into_iter().take(share) {
                chooser.add_listed(Listed { region, address }, now);
            }
        }
        chooser
    }

    /// Tries only these addresses, in this order, except that those which have failed go last.
    pub fn fixed(listed: &[String], memory: Memory, now: Duration) -> Self {
        let mut chooser = Self::empty(memory, 0, true);
        listed.iter().for_each(|entry| chooser.add_listed(Listed::split(entry), now));
        chooser
    }

    fn empty(memory: Memory, seed: u64, fixed: bool) -> Self {
        let (nodes, used, banned, taken, failed_hellos, wait) = Default::default();
        Self {
            nodes,
            memory,
            seed,
            fixed,
            used,
            banned,
            covered: None,
            taken,
            failed_hellos,
            false_leads: 0,
            wait,
        }
    }

    /// Whether the borrower's own list has this address.
    pub fn is_listed(&self, address: &str) -> bool {
        self.node(address).is_some_and(|node| node.listed)
    }

    /// Whether the address is to be left alone for now.
    pub fn is_resting(&self, address: &str, now: Duration) -> bool {
        self.node(address).is_some_and(|node| node.not_before > now)
    }

    /// The priority of a hello that leaves now.
    pub fn priority(&mut self, is_low: bool, now: Duration) -> Priority {
        if self.wait.is_ahead {
            return Priority { is_low: true, ..Priority::default() };
        }
        let waited = now.saturating_sub(*self.wait.began.get_or_insert(now));
        Priority { is_low, waited_ms: waited.as_millis().try_into().unwrap_or(u16::MAX) }
    }

    /// Nobody waits until [`end_login`](Self::end_login). So hellos ask only for spare room, and only of the nearest
    /// notaries: most of a session's round trips come after the login, wherever it was prepared.
    pub fn await_login(&mut self) {
        self.wait.is_ahead = true;
    }

    /// The borrower's wait begins. It must be no worse off than one who starts now, so whatever made a notary look
    /// full, far or dead is forgotten. Hints still bind, and notaries that were used or caught stay so.
    pub fn end_login(&mut self, now: Duration) {
        // The borrower's own region may only have been silent.
        let is_away = self.nearest() > AWAY;
        for node in &mut self.nodes {
            let was_doubted = self.memory.recall(&node.address, now).doubted_until.is_some();
            (node.load, node.closed, node.has_refused) = (None, false, false);
            if node.failures > 0 {
                (node.failures, node.is_given_up, node.not_before) =
                    (was_doubted.into(), false, Duration::ZERO);
            }
            node.distance.take_if(|_| is_away);
        }
        self.false_leads = 0;
        self.wait = Wait { began: Some(now), ..Wait::default() };
    }

    /// The address failed. It goes to the back, and is left alone for a moment.
    pub fn failed(&mut self, address: &str, now: Duration) {
        self.update(address, |node| {
            node.not_before = now + FIRST_PAUSE * (1 << node.failures.min(MAX_FAILURES));
            node.no_lookup_before = node.not_before;
            node.failures += 1;
        });
    }

    /// The notary refused a lookup. Nothing else that it refuses holds lookups back.
    pub fn refused_lookup(&mut self, address: &str, refusal: &Refusal, now: Duration) {
        self.update(address, |node| node.no_lookup_before = now + hint_of(refusal));
    }

    /// A lookup is slow at this address, and stays open. Its whole region may have lost the log, so others come first.
    pub fn slow_lookup(&mut self, address: &str) {
        let region = self.node(address).and_then(|node| node.region.clone());
        for node in &mut self.nodes {
            node.slow_lookups +=
                u32::from(node.address == address) + u32::from(region.is_some() && node.region == region);
            node.is_looking_up |= node.address == address;
        }
    }

    /// No lookup is open at this address any more.
    pub fn end_lookup(&mut self, address: &str) {
        self.update(address, |node| node.is_looking_up = false);
    }

    /// The notary of this name counts as one that serves another fetch. If a registrar certified it, most of the list may be
    /// its like, so notaries that are said to be others come first.
    pub fn mark_taken(&mut self, address: &str, name: &str, now: Duration) {
        self.failed(address, now);
        let registrar = registrar_in(name).map(str::to_owned);
        self.taken.extend(registrar.filter(|it| !self.taken.contains(it)));
    }

    /// The address failed a session, or was too slow for one. It goes to the back, for the next proofs too.
    pub fn doubt(&mut self, address: &str, now: Duration) {
        self.update(address, |node| node.failures = node.failures.max(1));
        // A notary may end an idle session only because it needs the room. That is no excuse once it could guess.
        if !self.wait.is_ahead || self.nodes.iter().any(|node| node.address == address && self.is_used(node))
        {
            self.memory.doubt(address, now);
        }
    }

    /// After an outage, every address is worth another try.
    pub fn forget_failures(&mut self) {
        self.nodes.iter_mut().for_each(|node| (node.failures, node.is_given_up) = (0, false));
        self.false_leads = 0;
    }

    /// Dialling the address again can't help, as when it speaks another version.
    pub fn give_up(&mut self, address: &str) {
        self.update(address, |node| (node.failures, node.is_given_up) = (MAX_FAILURES, true));
    }

    /// The notary refused for now. Returns how long it is left alone.
    pub fn refused(&mut self, address: &str, refusal: &Refusal, now: Duration) -> Duration {
        let hint = hint_of(refusal);
        let closed = matches!(refusal.reason, Reason::Draining | Reason::LogUnavailable);
        let load = self.node(address).and_then(|node| node.load).unwrap_or(Load::FULL);
        self.pardon_one(address, &refusal.others, now);
        self.learn(&refusal.others, now);
        // One that is closed says nothing about its neighbours' room.
        if !closed {
            self.wait.for_room = (self.wait.for_room + hint).min(MAX_WAIT_FOR_ROOM);
            let name = self.node(address).and_then(|node| node.name.clone());
            if self.wait.refusers.contains(&name) {
                self.wait.repeats += 1;
            } else {
                self.wait.refusers.push(name);
            }
        }
        self.wait.refusals += 1;
        let is_repeat = self.wait.last_refuser.as_ref().is_some_and(|(last, _)| last == address);
        self.wait.last_refuser = Some((address.to_owned(), is_repeat || hint > TRUSTED_HINT));
        // One brief hint, such as a spare gets, doesn't show a line.
        let least_load = if self.wait.refusals == 1 && hint < Load::FULL.wait() { LIGHT } else { Load::FULL };
        // Behind every drawn place, so that refusals go round the notaries.
        let last = (!self.fixed).then_some(u64::from(u32::MAX) + u64::from(self.wait.refusals));
        self.update(address, |node| {
            (node.not_before, node.failures, node.closed) = (now + hint, 0, closed);
            node.load = Some(if closed { Load::CLOSED } else { load.max(least_load) });
            node.has_refused = true;
            node.place = last.unwrap_or(node.place);
        });
        hint
    }

    /// Lets one failed address be dialled ahead of those that refuse, since its notary may be back and empty. It is
    /// one that the `refuser` says is in service, or else the one that has rested longest. More would hold up each round.
    fn pardon_one(&mut self, refuser: &str, others: &[Peer], now: Duration) {
        let is_named =
            |node: &Node| others.iter().any(|it| it.addr == node.address && it.load < Load::CLOSED);
        let is_due = |node: &&Node| {
            node.failures > 0 && !node.is_given_up && node.not_before <= now && node.address != refuser
        };
        let due =
            self.nodes.iter().filter(is_due).filter(|node| !self.is_used(node) && !self.is_banned(node));
        if let Some(node) = due.min_by_key(|node| (!is_named(node), node.not_before)) {
            self.update(&node.address.clone(), |node| {
                (node.failures, node.load, node.closed, node.has_refused) = (0, None, false, false);
            });
        }
    }

    /// The notary neither admitted nor refused. It is counted by name, since it can have any number of addresses.
    pub fn failed_hello(&mut self, name: &str) {
        self.failed_hellos.push(name.to_owned());
        if self.failed_hellos.iter().filter(|failed| *failed == name).count() >= MAX_FAILURES as usize {
            self.ban(name);
        }
    }

    /// The notary may have tested a guess, so it gets another session only if no other seems to be in service.
    pub fn mark_used(&mut self, name: &str) {
        self.used.push(name.to_owned());
    }

    /// The next search for a [spare](Purpose::Spare) is for a session at this notary.
    pub fn cover(&mut self, name: &str) {
        self.covered = Some(name.to_owned());
    }

    /// The notary gets no more sessions.
    pub fn ban(&mut self, name: &str) {
        self.banned.push(name.to_owned());
    }

    /// Notes who answered at an address, and returns whether that node may serve.
    fn answered(
        &mut self,
        purpose: Purpose,
        address: &str,
        reply: &Reply,
        took: Duration,
        now: Duration,
    ) -> bool {
        self.learn(&reply.others, now);
        self.update(address, |node| {
            (node.name, node.has_refused) = (Some(reply.name.clone()), false);
            node.region = node.region.take().or_else(|| reply.region.clone());
            (node.load, node.closed) = (Some(reply.load), reply.load == Load::CLOSED);
        });
        self.note_distance(address, Distance::Measured(took), now);
        self.may_take(purpose, address)
    }

    fn may_take(&self, purpose: Purpose, address: &str) -> bool {
        self.pool(purpose).any(|node| node.address == address)
    }

    fn note_distance(&mut self, address: &str, distance: Distance, now: Duration) {
        self.update(address, |node| node.distance = Some(distance));
        let region = self.node(address).and_then(|node| node.region.clone());
        self.memory.note_distance(address, region, distance, now);
    }

    /// Takes in a notary's sample of the others. It may lie, so nothing in it rules an address out.
    fn learn(&mut self, peers: &[Peer], now: Duration) {
        if self.fixed {
            return;
        }
        // A browser makes a URL of an address, so a path in one would be a request of the notary's choice.
        for peer in peers.iter().filter(|peer| Endpoint::parse(&peer.addr).is_ok()) {
            self.add(&peer.addr, now);
            self.update(&peer.addr, |node| {
                node.load = Some(if node.has_refused { peer.load.max(Load::FULL) } else { peer.load });
                node.region = node.region.take().or_else(|| peer.region.clone());
                node.said_name = Some(peer.name.clone());
            });
        }
    }

    /// The nodes worth dialling now or later, best first. A reported load is old, and other borrowers have seen
    /// it too, so it counts here only if it says that the node is full.
    fn prospects(&self, purpose: Purpose) -> Vec<Prospect<'_>> {
        let mut distances = BTreeMap::<&str, Distance>::new();
        let mut loads = BTreeMap::<&str, Vec<Load>>::new();
        let mut closed = BTreeMap::<&str, usize>::new();
        let mut dials = BTreeMap::<&str, (usize, usize)>::new();
        for node in &self.nodes {
            let Some(region) = &node.region else { continue };
            let (failed, answered) = dials.entry(region).or_default();
            *failed += usize::from(node.failures > 0);
            *answered += usize::from(node.name.is_some() && node.failures == 0);
            *closed.entry(region).or_default() += usize::from(node.closed);
            if let Some(time) = node.distance {
                distances.entry(region).and_modify(|least| *least = time.min(*least)).or_insert(time);
            }
            loads.entry(region).or_default().extend(node.load.filter(|&load| load < Load::CLOSED));
        }
        loads.values_mut().for_each(|loads| loads.sort_unstable());
        let nearest = self.nearest();
        let mut all: Vec<_> = self
            .pool(purpose)
            .map(|node| {
                let region = node.region.as_deref();
                let distance = region.and_then(|region| distances.get(region).copied()).or(node.distance);
                let dial_time = distance.map(Distance::dial_time);
                let unloaded = self.unloaded(dial_time.unwrap_or_default(), nearest);
                let median = region.and_then(|region| loads[region].get(loads[region].len() / 2).copied());
                let is_full = |load: &Load| *load >= Load::FULL;
                // A borrower that waits for a session anyway goes by what it has heard itself, since the whole log may be down.
                let is_cut_off = (node.name.is_none() || purpose == Purpose::Spare)
                    && region.is_some_and(|region| closed[region] >= CUT_OFF);
                let said = if is_cut_off { Some(Load::CLOSED) } else { node.load };
                let load = said.or(median.filter(is_full)).unwrap_or(LIGHT);
                // A notary's word that this one serves, or a pardon, still gets it a dial.
                let seems_dead = (node.load.is_none() && node.not_before.is_zero())
                    && region.is_some_and(|region| dials[region].0 >= DEAD * (1 + dials[region].1));
                let is_passed_over = self.is_passed_over(node) || self.may_be_taken(node) || seems_dead;
                let failures = node.failures + u32::from(is_passed_over && purpose == Purpose::Session);
                let failures = failures + if purpose == Purpose::Lookup { node.slow_lookups } else { 0 };
                let class = (purpose == Purpose::Session && self.is_used(node), failures);
                let predicted = unloaded + self.queue(load);
                let order =
                    if is_full(&load) { predicted } else { unloaded + Duration::from_millis(LIGHT.0.into()) };
                (order, Prospect { node, class, dial_time, unloaded, predicted })
            })
            .collect();
        // Each connection to a relay has a new chooser, so only the age of a doubt shows which one has just failed.
        let doubt = |node: &Node| node.doubted_until.filter(|_| purpose == Purpose::Relay);
        all.sort_by_key(|(order, it)| (it.class, doubt(it.node), *order, it.node.place));
        all.into_iter().map(|(_, prospect)| prospect).collect()
    }

    fn nearest(&self) -> Duration {
        Self::as_near_as(self.nodes.iter()).unwrap_or(NOISE)
    }

    /// The longest dial that counts as no longer than the shortest to these nodes, since a dial's time is noisy.
    fn as_near_as<'n>(nodes: impl Iterator<Item = &'n Node>) -> Option<Duration> {
        let least = nodes.filter_map(|node| node.distance).min()?.dial_time();
        Some(least + MOST_NOISE.min(least / 4 + NOISE))
    }

    /// The predicted time of a session at an unloaded node whose dial takes this long.
    fn unloaded(&self, dial_time: Duration, nearest: Duration) -> Duration {
        if self.fixed {
            return Duration::ZERO;
        }
        dial_time.max(nearest) * DIALS_IN_A_SESSION
    }

    /// The wait that a load stands for.
    fn queue(&self, load: Load) -> Duration {
        let wait = if load < Load::CLOSED { load.min(CROWDED) } else { load }.wait();
        wait + if load >= Load::FULL { self.wait.for_room } else { Duration::ZERO }
    }

    /// The nodes worth waiting for. A notary gets a second session only if no other seems to be in service.
    fn pool(&self, purpose: Purpose) -> impl Iterator<Item = &Node> {
        let usable = move |node: &&Node| {
            let is_false_lead = node.is_hearsay() && self.false_leads >= MAX_FALSE_LEADS;
            let may_serve = node.failures < MAX_FAILURES && !self.is_banned(node) && !is_false_lead;
            match purpose {
                Purpose::Session => may_serve,
                Purpose::Spare => {
                    may_serve && !self.is_used(node) && (node.name.is_none() || node.name != self.covered)
                }
                // These have a deadline of their own, and may be a proof's only chance.
                Purpose::Lookup | Purpose::Relay => !node.is_looking_up,
            }
        };
        let is_other = |node: &Node| !self.is_used(node) && node.failures == 0 && !node.closed;
        let avoid_used = purpose == Purpose::Session && self.nodes.iter().filter(usable).any(is_other);
        let in_service =
            || self.nodes.iter().filter(usable).filter(move |node| is_other(node) && node.name.is_some());
        let limit =
            self.wait.is_ahead.then(|| Self::as_near_as(in_service())).flatten().filter(|_| !self.fixed);
        let is_near = move |node: &&Node| limit.is_none_or(|limit| self.is_within(node, limit));
        self.nodes
            .iter()
            .filter(usable)
            .filter(move |node| !(avoid_used && self.is_used(node)))
            .filter(is_near)
    }

    /// Whether a node may be no farther than a dial of this length, going by its region's dials or else its own.
    fn is_within(&self, node: &Node, limit: Duration) -> bool {
        let is_beside = |other: &&Node| {
            other.address == node.address || (node.region.is_some() && other.region == node.region)
        };
        let distance = self.nodes.iter().filter(is_beside).filter_map(|node| node.distance).min();
        distance.is_none_or(|distance| distance.dial_time() <= limit)
    }

    /// Whether others are asked first, since those who refuse may be lying about them. Any notary can name addresses
    /// that lead to itself or to an accomplice, so in the end only the borrower's own list will do.
    fn is_passed_over(&self, node: &Node) -> bool {
        let Some((last, must_change)) = &self.wait.last_refuser else { return false };
        let Wait { refusals, repeats, is_late, .. } = self.wait;
        let wants_opinion = refusals >= SECOND_OPINION || repeats >= REPEATS || is_late;
        (*must_change && *last == node.address) || (wants_opinion && (node.has_refused || !node.listed))
    }

    fn may_be_taken(&self, node: &Node) -> bool {
        let name = node.name.as_ref().or(node.said_name.as_ref());
        self.taken.iter().any(|taken| name.is_none_or(|name| registrar_in(name) == Some(taken)))
    }

    fn is_banned(&self, node: &Node) -> bool {
        node.name.as_ref().is_some_and(|name| self.banned.contains(name))
    }

    fn is_used(&self, node: &Node) -> bool {
        node.name.as_ref().is_some_and(|name| self.used.contains(name))
    }

    fn add_listed(&mut self, Listed { region, address }: Listed, now: Duration) {
        self.add(address, now);
        self.update(address, |node| {
            node.listed = true;
            node.region = region.map(str::to_owned).or(node.region.take());
        });
    }

    fn add(&mut self, address: &str, now: Duration) {
        if self.nodes.len() < MAX_NODES && self.node(address).is_none() {
            let place = if self.fixed { self.nodes.len() as u64 } else { self.draw(address) };
            let memory::Recalled { region, distance, doubted_until } = self.memory.recall(address, now);
            let address = address.to_owned();
            self.nodes.push(Node {
                address,
                region,
                distance,
                failures: doubted_until.is_some().into(),
                doubted_until,
                place,
                ..Node::default()
            });
        }
    }

    /// A random place for an address.
    fn draw(&self, address: &str) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.seed, address).hash(&mut hasher);
        hasher.finish() >> 32
    }

    fn node(&self, address: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.address == address)
    }

    fn update(&mut self, address: &str, change: impl FnOnce(&mut Node)) {
        self.nodes.iter_mut().find(|node| node.address == address).map(change);
    }
}
