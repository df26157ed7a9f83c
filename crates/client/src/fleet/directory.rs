//! What one proof has learned about the fleet, and so which notary it dials next.

use std::time::Duration;

use blindnotary_net::Endpoint;
use blindnotary_wire::{Load, Peer};

use crate::platform::random;

/// Addresses kept, however many the notaries name.
const MAX_ENTRIES: usize = 256;
/// How many of a configuration's addresses one proof starts from. That leaves room for news.
const STARTING_ENTRIES: usize = 200;
/// Failures after which an address is given up, and failed hellos after which a notary is.
const MAX_FAILURES: u32 = 4;
/// The pause after an address's first failure. It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// No failure keeps an address waiting for longer. Only a refusal's hint can.
pub const LONGEST_PAUSE: Duration = FIRST_PAUSE.saturating_mul(1 << MAX_FAILURES);
/// How much lighter another notary must be to be worth two more round trips, in thousandths.
const WORTH_A_HOP: u16 = 150;

/// Why a notary is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose<'a> {
    Session,
    /// A session to stand in for the one at the notary of this name. Only a fresh notary will do.
    Spare(&'a str),
    /// Any notary can fetch an attestation, which is checked anyway.
    Lookup,
}

#[derive(Default)]
pub struct Directory {
    entries: Vec<Entry>,
    /// Whether the caller named the only addresses to dial.
    fixed: bool,
    /// Notaries that got an announcement in a failed session, and may have tested a guess with it.
    used: Vec<String>,
    /// Notaries that were caught misbehaving, or failed too many hellos.
    banned: Vec<String>,
    /// The notary of each hello that was neither admitted nor refused.
    failed_hellos: Vec<String>,
}

struct Entry {
    address: String,
    /// The name in the certificate that answered there. Several addresses may lead to one notary.
    name: Option<String>,
    /// Whether the notary there said itself that it admits nobody.
    closed: bool,
    /// Perhaps hearsay, so it only orders the addresses.
    load: Option<Load>,
    failures: u32,
    not_before: Duration,
}

impl Entry {
    /// Notes the load that the notary gave for itself.
    fn reported(&mut self, load: Load) {
        (self.load, self.closed) = (Some(load), load == Load::CLOSED);
    }
}

impl Directory {
    /// Fixed addresses are tried in order. Of others a fresh sample is drawn, and leads to more.
    pub fn new(addresses: &[String], fixed: bool) -> Self {
        let mut directory = Self { fixed, ..Self::default() };
        for address in if fixed {
            Vec::from_iter(addresses)
        } else {
            shuffled(addresses).into_iter().take(STARTING_ENTRIES).collect()
        } {
            directory.add(address);
        }
        directory
    }

    pub fn is_fixed(&self) -> bool {
        self.fixed
    }

    /// The addresses to dial now, best first.
    pub fn candidates(&self, purpose: Purpose, now: Duration) -> Vec<String> {
        let mut ready: Vec<&Entry> = self.pool(purpose).filter(|entry| entry.not_before <= now).collect();
        ready.sort_by_key(|entry| {
            let full = entry.load.is_some_and(|load| load >= Load::FULL);
            (purpose == Purpose::Session && self.is_used(entry), entry.failures, full)
        });
        ready.into_iter().map(|entry| entry.address.clone()).collect()
    }

    /// Whether the address is to be left alone for now.
    pub fn is_resting(&self, address: &str, now: Duration) -> bool {
        self.entries.iter().any(|entry| entry.address == address && entry.not_before > now)
    }

    /// When there will next be a candidate, if ever.
    pub fn next_chance(&self, purpose: Purpose) -> Option<Duration> {
        self.pool(purpose).map(|entry| entry.not_before).min()
    }

    /// The better of two notaries drawn at random, if it is clearly lighter than `load`.
    pub fn rival(&self, purpose: Purpose, load: Load, among: &[Peer], now: Duration) -> Option<String> {
        let candidates = self.candidates(purpose, now);
        let drawn = shuffled(among).into_iter().filter(|peer| candidates.contains(&peer.addr)).take(2);
        let better = drawn.min_by_key(|peer| peer.load)?;
        (better.load.0.saturating_add(WORTH_A_HOP) < load.0).then(|| better.addr.clone())
    }

    /// Notes who answered at an address, and returns whether that notary may serve.
    pub fn greeted(&mut self, purpose: Purpose, address: &str, name: &str, load: Load) -> bool {
        self.update(address, |entry| {
            entry.name = Some(name.to_owned());
            entry.reported(load);
        });
        self.pool(purpose).any(|entry| entry.address == address)
    }

    /// Takes in a notary's sample of the others. It may lie, so nothing in it rules an address out.
    pub fn learn(&mut self, peers: &[Peer]) {
        if self.fixed {
            return;
        }
        // A browser makes a URL of an address, so a path in one would be a request of the notary's choice.
        for peer in shuffled(peers).into_iter().filter(|peer| Endpoint::parse(&peer.addr).is_ok()) {
            self.add(&peer.addr);
            self.update(&peer.addr, |entry| entry.load = Some(peer.load));
        }
    }

    /// The address failed. It goes to the back, and is left alone for a moment.
    pub fn failed(&mut self, address: &str, now: Duration) {
        self.update(address, |entry| {
            entry.not_before = now + FIRST_PAUSE * (1 << entry.failures.min(MAX_FAILURES));
            entry.failures += 1;
        });
    }

    /// The address failed a session, or was outrun by one dialled later. It goes to the back.
    pub fn doubt(&mut self, address: &str) {
        self.update(address, |entry| entry.failures = entry.failures.max(1));
    }

    /// After an outage, every address is worth another try.
    pub fn forget_failures(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.failures = 0);
    }

    /// Dialling the address again can't help.
    pub fn give_up(&mut self, address: &str) {
        self.update(address, |entry| entry.failures = MAX_FAILURES);
    }

    /// The notary refused, and asked not to be tried again before `until`.
    pub fn refused(&mut self, address: &str, until: Duration, load: Load) {
        self.update(address, |entry| {
            (entry.not_before, entry.failures) = (until, 0);
            entry.reported(load);
        });
    }

    /// Counted by name, since a notary can give itself any number of addresses.
    pub fn failed_hello(&mut self, name: &str) {
        self.failed_hellos.push(name.to_owned());
        if self.failed_hellos.iter().filter(|failed| *failed == name).count() >= MAX_FAILURES as usize {
            self.ban(name);
        }
    }

    pub fn mark_used(&mut self, name: &str) {
        self.used.push(name.to_owned());
    }

    pub fn ban(&mut self, name: &str) {
        self.banned.push(name.to_owned());
    }

    /// The entries worth waiting for. A notary gets a second session only if no other seems to be in service.
    fn pool(&self, purpose: Purpose) -> impl Iterator<Item = &Entry> {
        // A lookup has a deadline of its own, and may be a proof's only chance.
        let usable = move |entry: &&Entry| {
            let is_banned = entry.name.as_ref().is_some_and(|name| self.banned.contains(name));
            let may_serve = entry.failures < MAX_FAILURES && !is_banned;
            match purpose {
                Purpose::Session => may_serve,
                Purpose::Spare(of) => may_serve && !self.is_used(entry) && entry.name.as_deref() != Some(of),
                Purpose::Lookup => true,
            }
        };
        let is_other = |entry: &Entry| !self.is_used(entry) && entry.failures == 0 && !entry.closed;
        let avoid_used = purpose == Purpose::Session && self.entries.iter().filter(usable).any(is_other);
        self.entries.iter().filter(usable).filter(move |entry| !(avoid_used && self.is_used(entry)))
    }

    fn is_used(&self, entry: &Entry) -> bool {
        entry.name.as_ref().is_some_and(|name| self.used.contains(name))
    }

    fn add(&mut self, address: &str) {
        if self.entries.len() < MAX_ENTRIES && self.entries.iter().all(|entry| entry.address != address) {
            let address = address.to_owned();
            self.entries.push(Entry {
                address,
                name: None,
                closed: false,
                load: None,
                failures: 0,
                not_before: Duration::ZERO,
            });
        }
    }

    fn update(&mut self, address: &str, change: impl FnOnce(&mut Entry)) {
        self.entries.iter_mut().find(|entry| entry.address == address).map(change);
    }
}

fn shuffled<T>(items: &[T]) -> Vec<&T> {
    let mut items: Vec<&T> = items.iter().collect();
    items.sort_by_cached_key(|_| random::<4>());
    items
}

#[cfg(test)]
mod tests {
    use super::{Purpose::*, *};

    const NOW: Duration = Duration::from_secs(100);
    const LATER: Duration = Duration::from_secs(200);

    fn fixed(addresses: &[&str]) -> Directory {
        Directory::new(&addresses.iter().map(|&address| address.to_owned()).collect::<Vec<_>>(), true)
    }

    fn peer(name: &str, load: u16) -> Peer {
        Peer { region: None, name: name.into(), addr: format!("{name}:1"), load: Load(load) }
    }

    #[test]
    fn a_used_notary_waits_behind_a_busy_one_but_not_behind_a_dead_one() {
        let mut directory = fixed(&["a:1", "b:1"]);
        assert!(directory.greeted(Session, "a:1", "a", Load(0)));
        directory.mark_used("a");
        directory.refused("b:1", LATER, Load::FULL);
        assert!(directory.candidates(Session, NOW).is_empty());
        assert_eq!(directory.next_chance(Session), Some(LATER));
        assert_eq!(directory.candidates(Lookup, NOW), ["a:1"]);

        directory.failed("b:1", NOW);
        assert_eq!(directory.candidates(Session, NOW), ["a:1"]);
    }

    #[test]
    fn a_second_address_does_not_make_a_notary_another() {
        let mut directory = fixed(&["a:1", "proxy:1", "b:1"]);
        directory.greeted(Session, "a:1", "a", Load(0));
        directory.mark_used("a");
        assert!(!directory.greeted(Session, "proxy:1", "a", Load(0)));
        assert_eq!(directory.candidates(Session, NOW), ["b:1"]);
    }

    #[test]
    fn a_spare_is_never_at_the_doubted_notary_or_a_used_one() {
        let mut directory = fixed(&["a:1", "proxy:1", "b:1"]);
        directory.greeted(Session, "a:1", "a", Load(0));
        assert!(!directory.greeted(Spare("a"), "proxy:1", "a", Load(0)));
        assert!(directory.greeted(Spare("a"), "b:1", "b", Load(0)));
        assert_eq!(directory.candidates(Spare("a"), NOW), ["b:1"]);
        directory.mark_used("b");
        assert!(directory.candidates(Spare("a"), NOW).is_empty());
    }

    #[test]
    fn a_cheater_and_a_dead_address_are_given_up() {
        let mut directory = fixed(&["a:1", "b:1"]);
        directory.greeted(Session, "a:1", "a", Load(0));
        directory.ban("a");
        for _ in 0..MAX_FAILURES {
            assert_eq!(directory.candidates(Session, LATER), ["b:1"]);
            directory.failed("b:1", NOW);
        }
        assert_eq!(directory.next_chance(Session), None);
    }

    #[test]
    fn a_used_notary_waits_behind_one_that_it_calls_closed_until_that_one_agrees() {
        let mut directory = Directory::new(&["a:1".to_owned()], false);
        directory.greeted(Session, "a:1", "a", Load(0));
        directory.learn(&[peer("b", Load::CLOSED.0)]);
        directory.mark_used("a");
        assert_eq!(directory.candidates(Session, NOW), ["b:1"]);

        directory.refused("b:1", LATER, Load::CLOSED);
        directory.learn(&[peer("b", 0)]);
        assert_eq!(directory.candidates(Session, NOW), ["a:1"]);
    }

    #[test]
    fn a_long_list_is_sampled_afresh_and_leaves_room_for_news() {
        let listed: Vec<String> = (0..1000).map(|index| format!("n{index}:1")).collect();
        let [mut one, other] = [(); 2].map(|()| Directory::new(&listed, false));
        let drawn = one.candidates(Session, NOW);
        assert!(other.candidates(Session, NOW).iter().any(|address| !drawn.contains(address)));
        one.learn(&[peer("new", 0)]);
        assert!(one.candidates(Session, NOW).contains(&"new:1".to_owned()));
    }

    #[test]
    fn a_notary_cannot_name_a_url() {
        let mut directory = Directory::new(&[], false);
        let named =
            ["router.test/reboot?now=:80", "admin@router.test:80", "router.test#:80", "router.test", "b:1"];
        directory.learn(&named.map(|addr| Peer { addr: addr.into(), ..peer("b", 0) }));
        assert_eq!(directory.candidates(Session, NOW), ["b:1"]);
    }

    #[test]
    fn only_an_open_list_grows_and_leads_to_a_lighter_notary() {
        let sample = [peer("b", 600), peer("c", 100)];
        let mut open = Directory::new(&["a:1".to_owned()], false);
        open.learn(&sample);
        assert_eq!(open.rival(Session, Load(700), &sample, NOW).as_deref(), Some("c:1"));
        assert_eq!(open.rival(Session, Load(200), &sample, NOW), None);

        let mut closed = fixed(&["a:1"]);
        closed.learn(&sample);
        assert_eq!(
            (closed.candidates(Session, NOW).len(), closed.rival(Session, Load(700), &sample, NOW)),
            (1, None)
        );
    }
}
