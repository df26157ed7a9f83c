//! What a replica may acknowledge after a start. No I/O.
//!
//! A replica whose disk is old has forgotten votes and acknowledgements that others may still be counting. Two
//! things make up for that:
//!
//! - The **floor** is how far the log had come, as learned from others. The replica votes for no shorter log.
//! - The **pass** ends every leadership and candidacy that could hold a forgotten reply. A candidate notes the
//!   others' passes when its term begins, and shows them with each request. A replica changes its pass when it
//!   starts and when it bears witness for another's start, so a term that began earlier can't gather a quorum.
//!
//! A leader that commits a new entry without this replica's help has no use for forgotten replies, and is let in
//! without a pass. That is the usual way back, and disturbs nobody.

/// The state of the gate, over votes `V` and log positions `P`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gate<V, P> {
    pass: u64,
    /// The earliest leader that needs no pass.
    open_from: Option<V>,
    /// `None` until the replica knows how far it must be.
    floor: Option<P>,
}

impl<V: PartialOrd, P: PartialOrd> Gate<V, P> {
    /// A closed gate. `pass` must differ from every earlier one.
    pub fn new(pass: u64) -> Self {
        Self { pass, open_from: None, floor: None }
    }

    /// The pass that a new term needs.
    pub fn pass(&self) -> u64 {
        self.pass
    }

    /// Whether some leader is let in.
    pub fn is_open(&self) -> bool {
        self.open_from.is_some()
    }

    /// Shuts out every term that has begun so far.
    pub fn fence(&mut self, pass: u64) {
        self.pass = pass;
        self.open_from = None;
    }

    /// Notes the longest log among enough witnesses. A later round may lower it, if its holder has died.
    pub fn set_floor(&mut self, floor: P) {
        self.floor = Some(floor);
    }

    /// Lets in `leader`, which has committed `position` while the gate was closed under `pass`.
    pub fn open(&mut self, pass: u64, leader: V, position: P) {
        if pass == self.pass {
            self.open_from = Some(leader);
            self.floor = Some(position);
        }
    }

    /// Whether a log that ends at `position` holds all that this replica may have acknowledged.
    pub fn reaches_floor(&self, position: &P) -> bool {
        self.floor.as_ref().is_some_and(|floor| position >= floor)
    }

    /// Whether Raft may consider a candidate.
    pub fn admits_candidate(&self, pass: Option<u64>, last: &P) -> bool {
        pass == Some(self.pass) && self.reaches_floor(last)
    }

    /// Whether Raft may take entries from a leader. One that shows the pass opens the gate for its successors.
    pub fn admits_leader(&mut self, pass: Option<u64>, leader: V) -> bool {
        if self.open_from.as_ref().is_some_and(|from| leader >= *from) {
            return true;
        }
        let admitted = self.floor.is_some() && pass == Some(self.pass);
        if admitted {
            self.open_from = Some(leader);
        }
        admitted
    }
}
