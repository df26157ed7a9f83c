//! Makes one party falsify a value and then carry on as if it were true.
//!
//! A test runs both parties on its own thread, so the script is thread-local.

use std::cell::{Cell, RefCell};

use crate::role::Role;

/// A kind of value that can be falsified.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Bits that a party commits: an input, a local gate, a garbled gate or output, a product, an AES output.
    Commitment,
    /// A party's shares of one round's S-box inputs.
    Announcement,
    /// A party's shares of the masks t and s of tower S-boxes.
    NibbleMasks,
    /// A party's masked shares of a round's norms, or of their inverses, in tower S-boxes.
    Nibbles,
    /// Shares that a party opens.
    Opening,
    /// The inputs of a circuit that the borrower really computes alone, where the notary expects others.
    Message,
    /// An inner or outer hash that a party announces without a proof.
    Told,
    /// A message that both parties know, as one of them encrypts it.
    Plaintext,
    /// No value: a party has reached the step where it reads the other's opening.
    Reading,
    /// A circuit's garbled tables.
    Tables,
    /// The notary's transfers of a circuit's offset, against the borrower's shares of the outputs.
    OffsetTransfer,
    /// A party's trees for silent OT.
    Trees,
    /// The notary's strings for the S-boxes' masks, or the borrower's differences from its random choices.
    Offer,
    /// The same for a fold's products, and then the notary's shares of those.
    Products,
    /// A party's shares of the round keys and the outputs, under a fold's masks.
    Offsets,
    /// The message that goes with the borrower's side of the linear test, or what the notary made of it.
    Delivered,
    /// A seed of the borrower's for the linear test.
    Seed,
    /// A seed for that test which each party hashes for itself.
    HashedSeed,
    /// The notary's offer for one product of factors of g.
    Terms,
    /// The borrower's masked share of the sum of the powers, in the linear test.
    Summed,
    /// A party's factor of g.
    Factor,
}

/// How a value is falsified.
#[derive(Debug, Clone, Copy)]
pub enum Change {
    /// Flips this bit, counted modulo the value's length.
    Flip(usize),
    /// Clears every bit.
    Zero,
    /// Repeats the start of an earlier true value of this party's, named by its kind and turn.
    Repeat(Kind, usize),
    /// Starts with the script's `guess`, as a very lucky guess would.
    Guess,
}

/// One lie.
#[derive(Debug, Clone, Copy)]
pub struct Deviation {
    /// Who tells it.
    pub role: Role,
    /// About what.
    pub kind: Kind,
    /// Which of that party's values of this kind, counted from 0.
    pub turn: usize,
    /// How.
    pub change: Change,
}

/// Falsifies a value in any way.
pub type Forger = Box<dyn FnMut(Role, Kind, usize, &mut [u8])>;

/// What the parties on this thread do wrong, and what they have done.
#[derive(Default)]
pub struct Script {
    /// The lies to tell.
    pub deviations: Vec<Deviation>,
    /// What [`Change::Guess`] puts in.
    pub guess: Vec<u8>,
    /// For lies that a [`Change`] can't describe. It sees each value, with its party, kind and turn.
    pub forger: Option<Forger>,
    /// Checks whose failure a party ignores. `None` stands for all of them.
    pub overlooked: Vec<(Role, Option<&'static str>)>,
    /// Every value that could have been falsified, as it was before that.
    pub seen: Vec<(Role, Kind, Vec<u8>)>,
}

impl Script {
    /// One party's true values of one kind, in order.
    pub fn values(&self, role: Role, kind: Kind) -> Vec<&[u8]> {
        self.seen.iter().filter(|seen| (seen.0, seen.1) == (role, kind)).map(|seen| &seen.2[..]).collect()
    }
}

thread_local! {
    /// This thread's script.
    pub static SCRIPT: RefCell<Script> = RefCell::default();
    /// Whether this thread has made a test link. Other threads record nothing.
    pub(super) static SCRIPTED: Cell<bool> = const { Cell::new(false) };
}

/// Records a value, and falsifies it if the script says so.
pub fn offset(role: Role, kind: Kind, bytes: &mut [u8]) {
    if !SCRIPTED.get() {
        return;
    }
    SCRIPT.with_borrow_mut(|script| {
        let turn = script.values(role, kind).len();
        script.seen.push((role, kind, bytes.to_vec()));
        let due = script.deviations.iter().find(|due| (due.role, due.kind, due.turn) == (role, kind, turn));
        match due.map(|due| due.change) {
            Some(Change::Guess) => bytes[..script.guess.len()].copy_from_slice(&script.guess),
            Some(Change::Flip(bit)) if !bytes.is_empty() => bytes[bit / 8 % bytes.len()] ^= 1 << (bit % 8),
            Some(Change::Zero) => bytes.fill(0),
            Some(Change::Repeat(kind, turn)) => {
                bytes.copy_from_slice(&script.values(role, kind)[turn][..bytes.len()]);
            }
            _ => {}
        }
        if let Some(forger) = &mut script.forger {
            forger(role, kind, turn, bytes);
        }
    });
}

/// Whether the script has this party ignore the failure of this check.
pub fn overlooks(role: Role, what: &str) -> bool {
    SCRIPT.with_borrow(|script| {
        script.overlooked.iter().any(|&(who, which)| who == role && which.is_none_or(|which| which == what))
    })
}
