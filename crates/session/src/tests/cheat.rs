//! Makes one party falsify a value and then carry on as if it were true.
//!
//! A test runs both parties on its own thread, so the script is thread-local.

use std::cell::RefCell;

use crate::role::Role;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Bits that a party commits: an input, a local gate, a garbled gate, a product, an AES output.
    Commitment,
    /// A party's shares of one round's S-box inputs.
    Announcement,
    /// Shares that a party opens.
    Opening,
    /// The inputs of a circuit that the borrower really computes alone, where the notary expects others.
    Message,
    /// An inner or outer hash that a party announces without a proof.
    Told,
    /// The client's Finished, as a party encrypts it.
    Finished,
    /// No value: a party has reached the step where it reads the other's opening.
    Reading,
    /// A circuit's garbled tables.
    Tables,
    /// A party's factor of g.
    Factor,
}

#[derive(Debug, Clone, Copy)]
pub enum Change {
    /// Flips this bit, counted modulo the value's length.
    Flip(usize),
    Zero,
    /// Repeats the start of an earlier true value of this party's, named by its kind and turn.
    Repeat(Kind, usize),
    /// Starts with the server's IVs, as a very lucky guess would.
    GuessIvs,
}

#[derive(Debug, Clone, Copy)]
pub struct Deviation {
    pub role: Role,
    pub kind: Kind,
    /// Which of that party's values of this kind, counted from 0.
    pub turn: usize,
    pub change: Change,
}

#[derive(Default)]
pub struct Script {
    pub deviations: Vec<Deviation>,
    /// The client's IV and the server's, as the server derives them.
    pub ivs: Vec<u8>,
    /// Checks whose failure a party ignores. `None` stands for all of them.
    pub overlooked: Vec<(Role, Option<&'static str>)>,
    /// Every value that could have been falsified, as it was before that.
    pub seen: Vec<(Role, Kind, Vec<u8>)>,
}

impl Script {
    pub fn values(&self, role: Role, kind: Kind) -> Vec<&[u8]> {
        self.seen.iter().filter(|seen| (seen.0, seen.1) == (role, kind)).map(|seen| &seen.2[..]).collect()
    }
}

thread_local! {
    pub static SCRIPT: RefCell<Script> = RefCell::default();
}

pub fn offset(role: Role, kind: Kind, bytes: &mut [u8]) {
    SCRIPT.with_borrow_mut(|script| {
        let turn = script.values(role, kind).len();
        script.seen.push((role, kind, bytes.to_vec()));
        let due = script.deviations.iter().find(|due| (due.role, due.kind, due.turn) == (role, kind, turn));
        match due.map(|due| due.change) {
            Some(Change::GuessIvs) => bytes[..8].copy_from_slice(&script.ivs),
            Some(Change::Flip(bit)) if !bytes.is_empty() => bytes[bit / 8 % bytes.len()] ^= 1 << (bit % 8),
            Some(Change::Zero) => bytes.fill(0),
            Some(Change::Repeat(kind, turn)) => {
                bytes.copy_from_slice(&script.values(role, kind)[turn][..bytes.len()]);
            }
            _ => {}
        }
    });
}

pub fn overlooks(role: Role, what: &str) -> bool {
    SCRIPT.with_borrow(|script| {
        script.overlooked.iter().any(|&(who, which)| who == role && which.is_none_or(|which| which == what))
    })
}
