//! What the ledger can tell about one notary, or about all. Only the list of unretired keys takes longer as the log grows old.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use blindnotary_log_client::protocol::message::Listing;
use blindnotary_trust::{Certificate, Checkpoint, Entry, KeyId, NodeId, PublicKey, Roster, SessionId};

use super::Ledger;
use crate::{
    judge::History,
    store::leaves::Leaves,
    store::segment::{
        KeyTerm, NAME, REGISTRATION, RESEAT, RETIREMENT, SessionTerm, count_term, name_term, notary_in,
        session_of, session_term,
    },
};

/// How many attestations one call gives at most.
const LISTED: usize = 4096;
/// How many notaries' counts of keys are remembered. At this many, all are forgotten, since most have left.
const COUNTED: usize = 1 << 15;

/// The first attestations of some notaries, gathered from several segments.
struct Page {
    nodes: BTreeSet<NodeId>,
    /// Only sessions before `end`.
    found: BTreeMap<SessionId, u64>,
    /// The first session that is left for the next page.
    end: SessionId,
}

impl Page {
    /// Takes one row of an index, and says whether later rows are wanted.
    fn offer(&mut self, term: &SessionTerm, index: u64) -> bool {
        let session = session_of(term);
        if session < self.end && *term == session_term(session, true) && self.nodes.contains(&session.node())
        {
            self.found.insert(session, index);
            if self.found.len() > LISTED {
                self.end = self.found.pop_last().map_or(self.end, |(last, _)| last);
            }
        }
        session < self.end
    }
}

impl Ledger {
    /// The keys that the notary with this identity has registered and not retired, newest first.
    pub fn active_keys(&self, node: PublicKey) -> Vec<KeyId> {
        self.tip.read().active.of(node)
    }

    /// The names of the notaries that have an active key and are not revoked, in order.
    pub fn keyholders(&self) -> Vec<String> {
        let tip = self.tip.read();
        let holders = tip.active.holders().filter(|(node, _)| !tip.is_revoked(*node));
        let mut names: Vec<_> = holders.map(|(_, name)| name.to_owned()).collect();
        names.sort_unstable();
        names
    }

    /// How many segments are archived, and how many keys `node` has registered in the others.
    fn recent_registrations(&self, node: NodeId) -> (u64, u64) {
        let (term, tip) = (count_term(node), self.tip.read());
        (tip.archived(), tip.segments().filter_map(|segment| segment.keys.get(&term)).sum())
    }

    /// [How many keys](Self::keys_registered) `node` has ever registered, if that can be had without the disk.
    pub fn known_keys_registered(&self, node: NodeId) -> Option<u64> {
        let (archived, recent) = self.recent_registrations(node);
        let (older, segments) = *self.counted.lock().get(&node)?;
        (segments == archived).then_some(older + recent)
    }

    /// How many keys `node` has ever registered. Every notary asks this every few seconds.
    pub fn keys_registered(&self, node: NodeId) -> io::Result<u64> {
        if let Some(count) = self.known_keys_registered(node) {
            return Ok(count);
        }
        let (archived, recent) = self.recent_registrations(node);
        let term = count_term(node);
        let older = self.archive.key_values(archived, &term).map(|row| Ok(row?.1)).sum::<io::Result<_>>()?;
        let mut counted = self.counted.lock();
        if counted.len() == COUNTED {
            counted.clear();
        }
        counted.insert(node, (older, archived));
        Ok(older + recent)
    }

    /// What the notaries called `name` attested, in the sessions from `first` on that were admitted before `end_ms`.
    /// `None` if no such notary has ever registered a key.
    pub fn attested(&self, name: &str, first: SessionId, end_ms: u64) -> io::Result<Option<Listing>> {
        let end = SessionId::earliest(end_ms);
        let mut page = Page { nodes: self.named(name)?, found: BTreeMap::new(), end };
        if page.nodes.is_empty() {
            return Ok(None);
        }
        let first_term = session_term(first, false);
        let archived = {
            let tip = self.tip.read();
            for segment in tip.segments() {
                let mut rows = segment.sessions.range(first_term..);
                rows.all(|(term, position)| page.offer(term, segment.start() + u64::from(*position)));
            }
            tip.archived()
        };
        // A page ends where the next segment's sessions begin, so it reads about one segment's index.
        let (begun, later): (Vec<_>, Vec<_>) = (self.archive.spanning(archived, first.time_ms(), end_ms))
            .into_iter()
            .partition(|(_, earliest_ms)| *earliest_ms <= first.time_ms());
        page.end = later.iter().map(|(_, ms)| SessionId::earliest(*ms)).fold(page.end, SessionId::min);
        page.found.split_off(&page.end);
        for (segment, _) in begun {
            for row in self.archive.sessions(segment, &first_term)? {
                let (term, position) = row?;
                if !page.offer(&term, (segment << self.height) + u64::from(position)) {
                    break;
                }
            }
        }
        let read = |index: u64| Ok((index, self.leaves(index..index + 1)?.entry(0)?));
        let found = page.found.into_values().map(read).collect::<io::Result<_>>()?;
        Ok(Some((found, Some(page.end).filter(|next| *next < end))))
    }

    /// The attested session with the latest date, or the least id if there is none.
    pub fn latest_attested(&self) -> io::Result<SessionId> {
        let is_attestation = |term: &SessionTerm| *term == session_term(session_of(term), true);
        let (archived, mut latest) = {
            let tip = self.tip.read();
            let lasts = tip.segments().filter_map(|it| it.sessions.keys().rfind(|term| is_attestation(term)));
            (tip.archived(), lasts.max().copied().unwrap_or([0; _]))
        };
        // Older segments have later sessions if log time has been set back.
        for (segment, _) in
            self.archive.spanning(archived, session_of(&latest).time_ms(), u64::MAX).into_iter().rev()
        {
            for row in self.archive.sessions(segment, &latest)? {
                let (term, _) = row?;
                if is_attestation(&term) {
                    latest = term;
                }
            }
        }
        Ok(session_of(&latest))
    }

    /// The notaries that have registered a key under `name`, and aren't revoked.
    pub fn unrevoked_called(&self, name: &str) -> io::Result<BTreeSet<NodeId>> {
        let mut nodes = self.named(name)?;
        for revocation in
            self.head().revocations.iter().filter(|it| it.name == name && self.is_revoked(it.key))
        {
            nodes.remove(&revocation.key.node_id());
        }
        Ok(nodes)
    }

    /// Certificates of notaries called `name`, with that of `node` among them. It reads one segment at most, and gives
    /// all that it finds there, so a name's many starts don't each cost a reading.
    pub fn certificates_near(&self, name: &str, node: NodeId) -> io::Result<Vec<Certificate>> {
        let namesakes = |leaves: &Leaves| {
            // Few leaves have the name, and looking for it is far quicker than decoding them all.
            let search = memchr::memmem::Finder::new(name);
            let entries = leaves.iter().filter(|leaf| search.find(leaf).is_some()).flat_map(Entry::from_leaf);
            entries.filter_map(|entry| notary_in(&entry).filter(|it| it.name() == name).cloned()).collect()
        };
        let active = {
            let active = &self.tip.read().active;
            let holder = active.holders().find(|(key, own)| *own == name && key.node_id() == node);
            holder.and_then(|(key, _)| active.of(key).pop())
        };
        if let Some(id) = active {
            return Ok(Vec::from_iter(self.key(id)?.map(|key| key.node().clone())));
        }
        let term = name_term(name, node);
        let archived = {
            let tip = self.tip.read();
            if let Some(segment) = tip.segments().find(|segment| segment.keys.contains_key(&term)) {
                return Ok(namesakes(&segment.leaves));
            }
            tip.archived()
        };
        // The first `without` segments hold no registration, and the first `with` do.
        let (mut without, mut with) = (0, archived);
        while with - without > 1 {
            let middle = without.midpoint(with);
            match self.archive.key_values(middle, &term).next().transpose()? {
                Some(_) => with = middle,
                None => without = middle,
            }
        }
        Ok(namesakes(&self.leaves(without << self.height..with << self.height)?))
    }

    /// The notaries that have registered a key under `name`.
    fn named(&self, name: &str) -> io::Result<BTreeSet<NodeId>> {
        let rows = self.key_rows(&name_term(name, NodeId::from_bytes([0; 8]))[..NAME])?;
        Ok(rows
            .iter()
            .map(|(term, _)| NodeId::from_bytes(std::array::from_fn(|at| term[NAME + at])))
            .collect())
    }

    /// The signing keys that the first `size` entries register, that aren't retired, and whose id begins with `first`.
    pub fn unretired_keys(&self, size: u64, first: u8) -> io::Result<Vec<KeyId>> {
        let id = |(term, _): &(KeyTerm, u64)| KeyId::from_bytes(std::array::from_fn(|at| term[1 + at]));
        let retired: BTreeSet<KeyId> = self.key_rows(&[RETIREMENT, first])?.iter().map(id).collect();
        let registered = self.key_rows(&[REGISTRATION, first])?;
        let earlier = registered.iter().filter(|(_, index)| *index < size).map(id);
        Ok(earlier.filter(|key| !retired.contains(key)).collect())
    }

    /// The roster of each change of seats that is logged.
    pub fn rosters(&self) -> io::Result<Vec<Roster>> {
        let mut rosters = Vec::new();
        for (_, index) in self.key_rows(&[RESEAT])? {
            if let Entry::Reseat(reseat) = self.leaves(index..index + 1)?.entry(0)? {
                rosters.push(reseat.roster);
            }
        }
        Ok(rosters)
    }

    /// Whether its first entries are those of `tree`.
    pub fn begins_with(&self, tree: &Checkpoint) -> io::Result<bool> {
        Ok(tree.size <= self.size() && self.root_at(tree.size)? == tree.root)
    }

    /// The rows of the index of keys whose terms begin with `prefix`.
    pub(super) fn key_rows(&self, prefix: &[u8]) -> io::Result<Vec<(KeyTerm, u64)>> {
        let [lowest, highest]: [KeyTerm; 2] =
            [0, u8::MAX].map(|rest| std::array::from_fn(|at| prefix.get(at).copied().unwrap_or(rest)));
        let (archived, mut rows) = {
            let tip = self.tip.read();
            let rows = tip.segments().flat_map(|segment| segment.keys.range(lowest..=highest));
            (tip.archived(), rows.map(|(term, value)| (*term, *value)).collect::<Vec<_>>())
        };
        for row in self.archive.key_values(archived, prefix) {
            rows.push(row?);
        }
        Ok(rows)
    }
}
