//! The one limit on the work that reading a whole proof may take.

use std::{
    any::Any,
    cell::{Cell, RefCell},
    rc::Rc,
};

use blindnotary_zk::relation::Shape;

use super::Tape;
use crate::error::{Kind, Result};

/// The work that is still allowed, in bytes searched. Clones share it.
#[derive(Clone)]
pub struct Effort(Rc<Account>);

struct Account {
    left: Cell<u64>,
    /// How many more bytes compressed bodies may grow by.
    growth: Cell<usize>,
    /// Shapes take far longer to make than to use, and all rows and fetches of a page need the same ones.
    made: RefCell<Vec<Made>>,
}

/// Some shapes, after what they were made from.
type Made = (Box<dyn Any>, Vec<Shape>);

impl Effort {
    /// The limit for one proof, which is a few seconds of one core.
    pub const MAX: u64 = 1 << 32;

    /// Allows `limit` of work.
    pub fn new(limit: u64) -> Self {
        Self(Rc::new(Account {
            left: Cell::new(limit),
            growth: Cell::new(usize::MAX),
            made: RefCell::default(),
        }))
    }

    /// Allows enough for an ordinary proof. Since its bodies can hardly grow, it takes memory only by its own size.
    pub fn little() -> Self {
        let effort = Self::new(Self::MAX / 16);
        effort.0.growth.set(1 << 20);
        effort
    }

    /// How much is still allowed.
    pub fn left(&self) -> u64 {
        self.0.left.get()
    }
}

impl Default for Effort {
    fn default() -> Self {
        Self::new(Self::MAX)
    }
}

impl Tape<'_> {
    /// This tape, with its work counted against `effort`.
    pub fn charging(self, effort: &Effort) -> Self {
        Self { effort: effort.clone(), ..self }
    }

    /// A tape of other `bytes` that are all disclosed, whose work counts with this one's.
    pub fn open_other<'b>(&self, bytes: &'b [u8]) -> Tape<'b> {
        Tape::open(bytes).charging(&self.effort)
    }

    /// Accounts for a search's work, so that no proof keeps a verifier busy for long.
    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        let left = self.effort.left().checked_sub(bytes as u64);
        self.effort.0.left.set(left.unwrap_or(0));
        let problem = "the pages are too complex to read, or the selectors search them too many times";
        Kind::TooLarge.unless(left.is_some(), problem)
    }

    /// Accounts for a body that grew by so many `bytes` as it was inflated.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let left = self.effort.0.growth.get().checked_sub(bytes);
        self.effort.0.growth.set(left.unwrap_or(0));
        self.spend(if left.is_some() { 0 } else { usize::MAX })
    }

    /// The shapes that `make` gives for `key`. They are made once for each proof, at this `price`.
    pub fn shapes<K: PartialEq + 'static>(
        &mut self,
        key: K,
        price: usize,
        make: impl FnOnce(&K) -> Result<Vec<Shape>>,
    ) -> Result<Vec<Shape>> {
        let account = self.effort.0.clone();
        let mut made = account.made.borrow_mut();
        if let Some((_, shapes)) = made.iter().find(|(other, _)| other.downcast_ref() == Some(&key)) {
            return Ok(shapes.clone());
        }
        self.spend(price)?;
        let shapes = make(&key)?;
        made.push((Box::new(key), shapes.clone()));
        Ok(shapes)
    }
}
