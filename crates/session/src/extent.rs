//! How long a request is, and how a plan cuts it into records.

use blindnotary_engine::Channel;
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::record::MAX_PLAINTEXT;
use blindnotary_tls::request::{BLANK_LINE, needed_cut};

use crate::plan::Plan;

/// What a borrower says of its request ahead of the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// Nothing: the session will pause for a request of up to its capacity.
    Later,
    /// It has this many bytes, and leaves all at once.
    Whole(usize),
    /// It has this many bytes, and its last blank line is a record of its own. The plan must [allow that](Plan::holding_back), and the rest must fit one record.
    HoldingBack(usize),
    /// It leaves all at once, in two records.
    Cut {
        /// Its bytes.
        len: usize,
        /// Those in the first record.
        first: usize,
    },
}

impl From<usize> for Extent {
    fn from(len: usize) -> Self {
        Self::Whole(len)
    }
}

impl From<Option<usize>> for Extent {
    fn from(len: Option<usize>) -> Self {
        len.map_or(Self::Later, Self::Whole)
    }
}

/// The request's bytes in each record. With none in the second, there is no second.
pub(crate) type Lengths = [usize; 2];

/// Stands for lengths that will come after the pause. No record is this long.
const LATER: u16 = u16::MAX;

impl Plan {
    /// This plan, with room to hold back a request's last blank line.
    pub fn holding_back(mut self) -> Self {
        self.can_hold_back = true;
        self
    }

    /// Whether its request may [hold back](Extent::HoldingBack).
    pub fn can_hold_back(self) -> bool {
        self.can_hold_back
    }

    /// The most that each record can take.
    pub(crate) fn capacities(self) -> Lengths {
        let capacity = self.request_capacity();
        match needed_cut(capacity) {
            Some(first) => [first, capacity - first],
            None => [capacity, if self.can_hold_back { BLANK_LINE } else { 0 }],
        }
    }

    /// How many records it has keystream for.
    pub(crate) fn records(self) -> usize {
        1 + usize::from(self.capacities()[1] > 0)
    }

    /// None for a request that comes later.
    pub(crate) fn lengths(self, extent: Extent) -> Result<Option<Lengths>, Error> {
        let (Extent::Whole(length) | Extent::HoldingBack(length) | Extent::Cut { len: length, .. }) = extent
        else {
            return Ok(None);
        };
        let first = match extent {
            _ if length > self.request_capacity() => {
                return Err(Error::RequestTooLong { length, limit: self.request_capacity() });
            }
            Extent::HoldingBack(_)
                if self.can_hold_back && (BLANK_LINE + 1..=MAX_PLAINTEXT).contains(&length) =>
            {
                length - BLANK_LINE
            }
            Extent::HoldingBack(_) => {
                return Err(Error::Malformed("request, of which nothing can be held back"));
            }
            Extent::Cut { first, .. } => first.min(length),
            _ => needed_cut(length).unwrap_or(length),
        };
        self.check([first, length - first]).map(Some)
    }

    fn check(self, lengths: Lengths) -> Result<Lengths, Error> {
        match lengths.into_iter().zip(self.capacities()).find(|(length, limit)| length > limit) {
            Some((length, limit)) => Err(Error::RequestTooLong { length, limit }),
            None => Ok(lengths),
        }
    }

    pub(crate) fn send_lengths(self, channel: &mut Channel, lengths: Option<Lengths>) {
        let numbers = lengths.map_or([LATER; 2], |lengths| lengths.map(|length| length as u16));
        channel.send(numbers.map(u16::to_be_bytes)[..self.records()].as_flattened());
    }

    pub(crate) async fn recv_lengths(
        self,
        channel: &mut Channel,
        link: &mut impl Link,
    ) -> Result<Option<Lengths>, Error> {
        let bytes = channel.recv(link, size_of::<u16>() * self.records()).await?;
        let lengths =
            [0, 1].map(|i| bytes.as_chunks().0.get(i).map_or(0, |&it| u16::from_be_bytes(it).into()));
        if lengths[0] == usize::from(LATER) {
            return Ok(None);
        }
        self.check(lengths).map(Some)
    }
}
