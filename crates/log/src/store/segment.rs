//! A segment in memory: a stretch of the log, with its part of the tree and its two indexes.
//!
//! The log is cut into segments of `2^height` entries, so each is a complete subtree. A full one is sealed into a file.

use std::{collections::BTreeMap, io};

use blindnotary_log_client::Subject;
use blindnotary_trust::{Certificate, Digest, Entry, NodeId, SessionId, canonical};
use tlog_tiles::record_hash;

use super::{
    files::damaged,
    leaves::Leaves,
    tree::{Node, Tree},
};

/// A session's id, and 1 for its attestation or 0 for its commitment. These sort by time.
pub(super) type SessionTerm = [u8; 33];
/// What the index of keys is searched by: a byte for the kind of question, and 16 for what it is about.
pub(super) type KeyTerm = [u8; 17];

/// Under which term an index has the entry about a subject.
pub enum Term {
    Session(SessionTerm),
    /// Every subject that is not a session's.
    Key(KeyTerm),
}

fn key_term(kind: u8, about: &[u8]) -> KeyTerm {
    let mut term = [0; 17];
    term[0] = kind;
    term.iter_mut().skip(1).zip(about).for_each(|(place, byte)| *place = *byte);
    term
}

pub(super) fn session_term(session: SessionId, is_attestation: bool) -> SessionTerm {
    let mut term = [is_attestation.into(); 33];
    term[..32].copy_from_slice(&session.to_bytes());
    term
}

/// The session of a term, or of a row that begins with one.
pub(super) fn session_of(term: &[u8]) -> SessionId {
    SessionId::from_bytes(std::array::from_fn(|at| term[at]))
}

/// The term whose value is how many keys `node` has registered.
pub(super) fn count_term(node: NodeId) -> KeyTerm {
    key_term(4, &node.to_bytes())
}

/// The term that says that `node` has registered a key as `name`. Terms of one name share their first [`NAME`] bytes.
pub(super) fn name_term(name: &str, node: NodeId) -> KeyTerm {
    key_term(5, &[&record_hash(name.as_bytes()).0[..NAME - 1], &node.to_bytes()].concat())
}

pub(super) const NAME: usize = 9;

/// The kind of a time reset's term, which has its two times.
pub(super) const TIME_RESET: u8 = 3;
/// The kind of the term that has a loss's cause.
pub(super) const LOSS: u8 = 6;
/// The kind of the term that has a loss's index and its end. Its value is the loss's start.
pub(super) const LOSS_TIMES: u8 = 7;
/// The kind of the term of a change of seats.
pub(super) const RESEAT: u8 = 8;
/// The kinds of the terms that have the id of a signing key.
pub(super) const REGISTRATION: u8 = 0;
pub(super) const RETIREMENT: u8 = 1;

fn numbers_term(kind: u8, numbers: [u64; 2]) -> KeyTerm {
    key_term(kind, numbers.map(u64::to_be_bytes).as_flattened())
}

/// The two numbers in a term of one of those kinds.
pub(super) fn numbers_of(term: &KeyTerm) -> [u64; 2] {
    [1, 9].map(|first| u64::from_be_bytes(std::array::from_fn(|at| term[first + at])))
}

impl From<Subject> for Term {
    fn from(subject: Subject) -> Self {
        match subject {
            Subject::Commitment(session) => Self::Session(session_term(session, false)),
            Subject::Attestation(session) => Self::Session(session_term(session, true)),
            Subject::Registration(key) => Self::Key(key_term(REGISTRATION, &key.to_bytes())),
            Subject::Retirement(key) => Self::Key(key_term(RETIREMENT, &key.to_bytes())),
            Subject::Revocation(node, scope) => {
                Self::Key(key_term(2, &record_hash(&canonical::encode(&(node, scope))).0))
            }
            Subject::TimeReset(from, to) => Self::Key(numbers_term(TIME_RESET, [from, to])),
            Subject::Loss(cause) => Self::Key(key_term(LOSS, &canonical::encode(&cause))),
            Subject::Reseat(roster) => Self::Key(key_term(RESEAT, &canonical::encode(&roster))),
        }
    }
}

/// The notary whose certificate `entry` carries. A recovered attestation may be all that the log has of one.
pub(super) fn notary_in(entry: &Entry) -> Option<&Certificate> {
    match entry {
        Entry::KeyRegistered(key) => Some(key.node()),
        Entry::Recovered(recovered) => Some(recovered.lost.signed.as_ref()?.key.node()),
        _ => None,
    }
}

/// Everything in it follows from its leaves.
#[derive(Clone)]
pub struct Segment {
    pub number: u64,
    pub height: u8,
    pub leaves: Leaves,
    pub tree: Tree,
    /// The position of each session's entries.
    pub(super) sessions: BTreeMap<SessionTerm, u16>,
    /// The index in the log of every other entry, and the counts of each notary's keys.
    pub keys: BTreeMap<KeyTerm, u64>,
    /// Those other entries, with their indexes.
    pub(super) key_entries: Vec<(u64, Entry)>,
}

impl Segment {
    pub fn new(number: u64, height: u8) -> Self {
        let (leaves, tree, sessions, keys, key_entries) = Default::default();
        Self { number, height, leaves, tree, sessions, keys, key_entries }
    }

    /// The index in the log of its first entry.
    pub fn start(&self) -> u64 {
        self.number << self.height
    }

    /// The index in the log of the entry after its last.
    pub fn end(&self) -> u64 {
        self.start() + self.leaves.count()
    }

    /// How many more entries it takes.
    pub fn room(&self) -> u64 {
        (1 << self.height) - self.leaves.count()
    }

    /// Its hash, once it is full.
    pub fn root(&self) -> Option<Digest> {
        self.tree.get(Node { level: self.height, number: 0 })
    }

    /// Adds an entry to a segment that has room. `leaf` is its encoding.
    pub fn push(&mut self, leaf: &[u8], entry: &Entry) -> io::Result<()> {
        let index = self.end();
        self.leaves.push(leaf)?;
        self.tree.push(record_hash(leaf).0);
        match Subject::of(entry).into() {
            Term::Session(term) => drop(self.sessions.insert(term, (index - self.start()) as u16)),
            Term::Key(term) => {
                self.keys.insert(term, index);
                self.key_entries.push((index, entry.clone()));
            }
        }
        if let Some(notary) = notary_in(entry) {
            *self.keys.entry(name_term(notary.name(), notary.node_id())).or_default() += 1;
        }
        match entry {
            Entry::KeyRegistered(key) => *self.keys.entry(count_term(key.node().node_id())).or_default() += 1,
            Entry::Loss(loss) => {
                _ = self.keys.insert(numbers_term(LOSS_TIMES, [index, loss.to_ms]), loss.from_ms)
            }
            _ => {}
        }
        Ok(())
    }

    /// Adds as many of `leaves` as it has room for. Fails on one that is no entry.
    pub fn fill<'a>(&mut self, leaves: impl Iterator<Item = &'a [u8]>) -> io::Result<()> {
        leaves
            .take(self.room() as usize)
            .try_for_each(|leaf| self.push(leaf, &Entry::from_leaf(leaf).map_err(damaged)?))
    }

    /// The index in the log of the entry under `term`.
    pub fn find(&self, term: &Term) -> Option<u64> {
        match term {
            Term::Session(term) => Some(self.start() + u64::from(*self.sessions.get(term)?)),
            Term::Key(term) => self.keys.get(term).copied(),
        }
    }
}
