//! Two kinds of traffic on one link: messages that the other party is waiting for, and parcels of
//! bulk that it will need later.
//!
//! A party that has spoken and must wait for the answer tops its flight up with a slice of its
//! next parcels. So bulk fills the time that round trips leave idle, with no clock and no
//! estimate of the link: on a slow link those bytes had to go anyway. Both parties run the same
//! program, so the sender [delivers](Channel::deliver) the rest of a parcel at the very step
//! where the receiver [collects](Channel::collect) it. Messages may overtake bulk that the link has yet to send.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use blindnotary_mpc::{Error, Link, Run};

/// A frame starts with a two-byte lane: this one for messages, or a parcel's number.
const MESSAGES: u16 = 0;
const MAX_PARCELS: u16 = 1024;

/// A parcel that this party has posted.
pub struct Outgoing(u16);

/// A parcel that this party expects.
pub struct Incoming(u16);

/// The sizes to which a party tops up its flights.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// With parcels that the other party needs soon.
    pub early: usize,
    /// With the others, which later round trips can carry too.
    pub late: usize,
    /// With any, in a set-up's flights whose answer is already on its way, or mostly upload.
    pub brief: usize,
    /// With any, in the flight with the notary's trees. The answer to that follows the borrower's own trees.
    pub with_trees: usize,
}

impl Pace {
    /// One size for every flight.
    pub fn even(size: usize) -> Self {
        Self { early: size, late: size, brief: size, with_trees: size }
    }
}

/// How soon the other party needs a parcel.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Urgency {
    First,
    Early,
    Late,
}

struct Unsent {
    lane: u16,
    urgency: Urgency,
    bytes: Arc<Vec<u8>>,
    from: usize,
}

impl Unsent {
    /// Frees what has been sent once that is most of it, so that few bytes ever move.
    fn shed(&mut self) {
        if 4 * self.from > 3 * self.bytes.len() {
            self.bytes = self.bytes[std::mem::take(&mut self.from)..].to_vec().into();
        }
    }
}

/// One party's end of the traffic.
pub struct Channel {
    outbox: Vec<u8>,
    inbox: VecDeque<u8>,
    unsent: VecDeque<Unsent>,
    /// What the present call will hand to the link, all at once.
    loaded: Vec<Run>,
    posted: u16,
    arrived: BTreeMap<u16, Vec<u8>>,
    /// The length of each parcel that is expected and not yet collected.
    due: BTreeMap<u16, usize>,
    expected: u16,
    /// How many more bytes the other party may send in this session.
    allowance: usize,
    /// Bytes sent since this party last waited.
    flight: usize,
    /// Whether anything was sent since then.
    spoke: bool,
    pace: Pace,
    /// Bulk that this flight carries whatever the pace.
    granted: usize,
}

impl Channel {
    /// A channel that accepts `allowance` bytes in all, and tops its flights up at this `pace`.
    pub fn new(allowance: usize, pace: Pace) -> Self {
        Self {
            outbox: Vec::new(),
            inbox: VecDeque::new(),
            unsent: VecDeque::new(),
            loaded: Vec::new(),
            posted: MESSAGES,
            arrived: BTreeMap::new(),
            due: BTreeMap::new(),
            expected: MESSAGES,
            allowance,
            flight: 0,
            spoke: false,
            pace,
            granted: 0,
        }
    }

    /// The bytes of posted parcels that have yet to be sent, beyond those that this flight has been granted.
    pub(super) fn ungranted(&self) -> usize {
        let unsent: usize = self.unsent.iter().map(|parcel| parcel.bytes.len() - parcel.from).sum();
        unsent.saturating_sub(self.granted)
    }

    /// Lets this flight carry `len` more bytes of bulk, whatever the pace.
    pub(super) fn grant(&mut self, len: usize) {
        self.granted += len;
    }

    /// Sends the queued messages, and then as much of the granted bulk as has been posted.
    pub(super) async fn spend(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.load_granted();
        self.transmit(link).await
    }

    /// Changes the sizes to which flights are topped up.
    pub fn set_pace(&mut self, pace: Pace) {
        self.pace = pace;
    }

    /// Adds a message to the flight. Messages have no framing: both parties know each length.
    pub fn send(&mut self, message: &[u8]) {
        self.outbox.extend_from_slice(message);
    }

    /// Hands the queued messages to the link.
    pub async fn flush(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.load_messages();
        self.transmit(link).await
    }

    /// Ends this party's turn: sends the queued messages, then a slice of bulk behind them.
    pub async fn end_flight(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.end_flight_at(link, self.pace).await
    }

    /// Ends a turn at the [brief pace](Pace::brief). A whole slice would delay this party's next message.
    pub async fn end_brief_flight(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.end_flight_at(link, Pace::even(self.pace.brief)).await
    }

    /// Ends the turn that has the notary's [trees](Pace::with_trees).
    pub async fn end_flight_with_trees(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.end_flight_at(link, Pace::even(self.pace.with_trees)).await
    }

    /// Whether a message has arrived that has yet to be received.
    pub(crate) fn has_message(&self) -> bool {
        !self.inbox.is_empty()
    }

    async fn end_flight_at(&mut self, link: &mut impl Link, pace: Pace) -> Result<(), Error> {
        self.load_granted();
        if self.spoke {
            self.load_bulk(pace);
        }
        (self.flight, self.spoke, self.granted) = (0, false, 0);
        self.transmit(link).await
    }

    /// Waits until `len` bytes of messages can be received at once.
    pub(crate) async fn await_messages(&mut self, link: &mut impl Link, len: usize) -> Result<(), Error> {
        while self.inbox.len() < len {
            self.wait(link, len - self.inbox.len()).await?;
        }
        Ok(())
    }

    /// Waits for the next `len` bytes of messages.
    pub async fn recv(&mut self, link: &mut impl Link, len: usize) -> Result<Vec<u8>, Error> {
        self.await_messages(link, len).await?;
        let message = self.inbox.make_contiguous()[..len].to_vec();
        self.inbox.drain(..len);
        Ok(message)
    }

    /// The same, for a fixed length.
    pub async fn recv_array<const N: usize>(&mut self, link: &mut impl Link) -> Result<[u8; N], Error> {
        Ok(self.recv(link, N).await?.try_into().expect("recv returns the length asked for"))
    }

    /// Sends a message and receives the other party's, of the same length, in one flight.
    pub async fn exchange(&mut self, link: &mut impl Link, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.send(message);
        self.recv(link, message.len()).await
    }

    /// Queues bulk. The other party must [`expect`](Self::expect) parcels in the same order.
    pub fn post(&mut self, bytes: Vec<u8>) -> Outgoing {
        self.queue(bytes, Urgency::Late)
    }

    /// Queues bulk that travels at the [early pace](Pace::early).
    pub fn post_early(&mut self, bytes: Vec<u8>) -> Outgoing {
        self.queue(bytes, Urgency::Early)
    }

    fn queue(&mut self, bytes: Vec<u8>, urgency: Urgency) -> Outgoing {
        let parcel = self.reserve();
        self.unsent.push_back(Unsent { lane: parcel.0, urgency, bytes: bytes.into(), from: 0 });
        parcel
    }

    /// Queues bulk ahead of all other: for a parcel that the next one depends on.
    pub fn post_first(&mut self, bytes: Vec<u8>) -> Outgoing {
        let parcel = self.queue(bytes, Urgency::First);
        self.unsent.rotate_right(1);
        parcel
    }

    /// Takes the next parcel's number, for one that will be [sent](Self::send_parcel) whole.
    pub fn reserve(&mut self) -> Outgoing {
        self.posted += 1;
        Outgoing(self.posted)
    }

    /// Sends a parcel whose number was reserved, behind the queued messages.
    pub async fn send_parcel(
        &mut self,
        link: &mut impl Link,
        parcel: Outgoing,
        bytes: &[u8],
    ) -> Result<(), Error> {
        self.load_messages();
        self.load_whole(parcel.0, bytes.to_vec());
        self.transmit(link).await
    }

    /// Makes room for the other party's next parcel.
    pub fn expect(&mut self, len: usize) -> Incoming {
        self.expected += 1;
        self.due.insert(self.expected, len);
        Incoming(self.expected)
    }

    /// Sends whatever is left of a parcel. The other party waits for that, so it fills no round trip, and doesn't
    /// count towards the pace.
    pub async fn deliver(&mut self, link: &mut impl Link, parcel: Outgoing) -> Result<(), Error> {
        let position = self.unsent.iter().position(|unsent| unsent.lane == parcel.0);
        let Some(rest) = position.and_then(|position| self.unsent.remove(position)) else { return Ok(()) };
        self.load_messages();
        self.load(&rest, rest.bytes.len());
        self.flight -= rest.bytes.len() - rest.from;
        self.transmit(link).await
    }

    /// Waits for the whole of a parcel.
    pub async fn collect(&mut self, link: &mut impl Link, parcel: Incoming) -> Result<Vec<u8>, Error> {
        let len = self.due.remove(&parcel.0).expect("a parcel is collected once");
        self.await_parcel(link, parcel.0, len).await?;
        let bytes = self.arrived.remove(&parcel.0).unwrap_or_default();
        if bytes.len() == len { Ok(bytes) } else { Err(Error::Malformed("parcel")) }
    }

    /// Waits for one more frame, unless this `parcel` has come or, with none, every expected one has. Says whether it did.
    pub async fn read_on(&mut self, link: &mut impl Link, parcel: Option<&Incoming>) -> Result<bool, Error> {
        let is_due = self.due.iter().any(|(lane, &len)| {
            parcel.is_none_or(|parcel| parcel.0 == *lane) && self.arrived.get(lane).map_or(0, Vec::len) < len
        });
        if is_due {
            self.wait(link, 1).await?;
        }
        Ok(is_due)
    }

    /// The bytes of expected parcels that have yet to come.
    pub fn outstanding(&self) -> usize {
        self.due
            .iter()
            .map(|(lane, len)| len.saturating_sub(self.arrived.get(lane).map_or(0, Vec::len)))
            .sum()
    }

    /// Sends the queued messages and every posted parcel.
    pub async fn deliver_all(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.load_messages();
        self.load_bulk(Pace::even(usize::MAX));
        self.transmit(link).await
    }

    /// Sends every posted parcel and waits for every expected one.
    pub async fn settle(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.deliver_all(link).await?;
        for (lane, len) in self.due.clone() {
            self.await_parcel(link, lane, len).await?;
        }
        Ok(())
    }

    /// Frees the buffers, for a long wait after which at most `allowance` more bytes are due.
    pub fn rest(&mut self, allowance: usize) {
        self.inbox.truncate(allowance);
        self.inbox.shrink_to_fit();
        self.arrived.clear();
        self.allowance = allowance;
    }

    async fn await_parcel(&mut self, link: &mut impl Link, lane: u16, len: usize) -> Result<(), Error> {
        while let missing @ 1.. = len.saturating_sub(self.arrived.get(&lane).map_or(0, Vec::len)) {
            self.wait(link, missing).await?;
        }
        Ok(())
    }

    fn load_messages(&mut self) {
        if !self.outbox.is_empty() {
            let messages = std::mem::take(&mut self.outbox);
            self.load_whole(MESSAGES, messages);
        }
    }

    /// Loads the queued messages, and then as much of the granted bulk as has been posted.
    fn load_granted(&mut self) {
        self.load_messages();
        let size = self.flight + self.granted;
        self.load_bulk(Pace::even(size));
        self.granted = size - self.flight;
    }

    /// Loads from the first parcels until the flight has the size that `pace` gives the next one.
    fn load_bulk(&mut self, pace: Pace) {
        while let Some(size) =
            self.unsent.front().map(|next| if next.urgency == Urgency::Late { pace.late } else { pace.early })
            && let Some(mut parcel) = self.unsent.pop_front_if(|_| self.flight < size)
        {
            let end = parcel.bytes.len().min(parcel.from.saturating_add(size - self.flight));
            self.load(&parcel, end);
            parcel.from = end;
            if end < parcel.bytes.len() {
                parcel.shed();
                self.unsent.push_front(parcel);
            }
        }
    }

    fn load_whole(&mut self, lane: u16, bytes: Vec<u8>) {
        let len = bytes.len();
        self.load(&Unsent { lane, urgency: Urgency::First, bytes: bytes.into(), from: 0 }, len);
    }

    /// Loads a parcel's unsent bytes up to `end`.
    fn load(&mut self, parcel: &Unsent, end: usize) {
        if end > parcel.from {
            self.flight += end - parcel.from;
            self.spoke = true;
            self.loaded.push(Run {
                head: parcel.lane.to_be_bytes(),
                bytes: parcel.bytes.clone(),
                range: parcel.from..end,
                gives_way: parcel.urgency != Urgency::First,
            });
        }
    }

    async fn transmit(&mut self, link: &mut impl Link) -> Result<(), Error> {
        if !self.loaded.is_empty() {
            link.send_runs(std::mem::take(&mut self.loaded)).await?;
        }
        Ok(())
    }

    /// Ends the flight and files the next frame that arrives. The caller lacks `missing` bytes.
    async fn wait(&mut self, link: &mut impl Link, missing: usize) -> Result<(), Error> {
        self.end_flight(link).await?;
        link.awaits(missing);
        let frame = link.recv().await?;
        let (lane, payload) = frame.split_first_chunk().ok_or(Error::Malformed("frame"))?;
        let lane = u16::from_be_bytes(*lane);
        if payload.is_empty() || lane > MAX_PARCELS || payload.len() > self.allowance {
            return Err(Error::Malformed("frame"));
        }
        self.allowance -= payload.len();
        if lane == MESSAGES {
            self.inbox.extend(payload);
        } else {
            let room = self.due.get(&lane).copied().unwrap_or_default();
            self.arrived.entry(lane).or_insert_with(|| Vec::with_capacity(room)).extend_from_slice(payload);
        }
        Ok(())
    }
}
