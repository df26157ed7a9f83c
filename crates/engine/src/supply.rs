//! The supply of random committed bits. Their MACs and keys are made a batch at a time, when they are drawn.

use std::iter::Sum;
use std::ops::{Add, Range};

use blindnotary_crypto::Gf128;
use blindnotary_mpc::ot::silent::{self, BATCH, RUN, Tags};
use blindnotary_mpc::{Error, Link};
use blindnotary_zk::parallel;

use crate::channel::{Channel, Incoming, Outgoing};
use crate::role::Role;
use crate::wires::{Held, Secret};

/// How many committed bits each party needs for some work, and how much bulk the notary sends for it.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    borrower: usize,
    notary: usize,
    /// The borrower's bits for a deferred circuit, which `borrower` leaves out.
    aside: usize,
    bulk: usize,
    /// Bulk that the borrower needs only once the keys exist, which `bulk` leaves out.
    late: usize,
}

impl Demand {
    /// Bits of one party.
    pub fn of(role: Role, bits: usize) -> Self {
        match role {
            Role::Borrower => Self { borrower: bits, ..Self::default() },
            Role::Notary => Self { notary: bits, ..Self::default() },
        }
    }

    /// As many bits of each party.
    pub fn each(bits: usize) -> Self {
        Self { borrower: bits, notary: bits, ..Self::default() }
    }

    /// The same, with the borrower's bits [set aside](Shelf::take_aside).
    pub(super) fn set_aside(self) -> Self {
        Self { borrower: 0, aside: self.aside + self.borrower, ..self }
    }

    /// Bytes that the notary sends.
    pub fn bulk(bytes: usize) -> Self {
        Self { bulk: bytes, ..Self::default() }
    }

    /// Bytes that the notary sends, and that can wait until the keys exist.
    pub(super) fn late(bytes: usize) -> Self {
        Self { late: bytes, ..Self::default() }
    }

    /// The part of the [download](Self::download) that can wait until the keys exist.
    pub fn late_download(self) -> usize {
        self.late
    }

    /// The bytes that the notary sends for all this work: the bulk, the trees from which the borrower's bits grow,
    /// and its commitments to its own. Short messages are left out.
    pub fn download(self) -> usize {
        self.bulk + self.late + silent::trees_len(self.batches(Role::Borrower)) + self.notary / 8
    }

    /// About the bytes of the borrower's trees, which are most of its upload.
    pub fn upload(self) -> usize {
        self.notary.div_ceil(BATCH / silent::trees_len(1))
    }

    /// Those that are taken in turn, and those that are set aside.
    pub(super) fn bits(self, role: Role) -> [usize; 2] {
        if role == Role::Borrower { [self.borrower, self.aside] } else { [self.notary, 0] }
    }

    pub(super) fn batches(self, role: Role) -> usize {
        self.bits(role).iter().sum::<usize>().div_ceil(BATCH)
    }
}

impl Add for Demand {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            borrower: self.borrower + other.borrower,
            notary: self.notary + other.notary,
            aside: self.aside + other.aside,
            bulk: self.bulk + other.bulk,
            late: self.late + other.late,
        }
    }
}

impl Sum for Demand {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// The positions of some bits that have been set aside. Reading them uses this up, so each serves once.
pub(super) struct Lot(Range<usize>);

/// The positions of a lot that has been read, for a reader that may free the keys before it has used them.
pub(super) struct Voucher(Range<usize>);

impl Voucher {
    fn batches(&self) -> Range<usize> {
        self.0.start / BATCH..self.0.end.div_ceil(BATCH)
    }

    fn read(self, keeper: &silent::Keeper, mut each: impl FnMut(&[Gf128])) {
        for batch in self.batches() {
            let wanted = of_batch(&self.0, batch);
            keeper.keys(batch, wanted.clone(), &mut |first, run| each(within(run, first, &wanted)));
        }
    }

    fn keys(self, keeper: &silent::Keeper) -> Secret<Gf128> {
        let mut keys = Secret::new(Vec::with_capacity(self.0.len()));
        self.read(keeper, |run| keys.extend_from_slice(run));
        keys
    }
}

/// What the keys of some of the other party's bits grow from.
pub(super) struct Seeds {
    keeper: silent::Keeper,
    voucher: Voucher,
}

impl Seeds {
    /// Passes on the keys, in runs of whole bytes.
    pub fn read(self, each: impl FnMut(&[Gf128])) {
        self.voucher.read(&self.keeper, each);
    }
}

impl Lot {
    /// The first `len` bytes, and the rest.
    pub fn split(self, len: usize) -> [Self; 2] {
        assert!(8 * len <= self.0.len(), "the lot has that many");
        [Self(self.0.start..self.0.start + 8 * len), Self(self.0.start + 8 * len..self.0.end)]
    }

    pub fn voucher(&self) -> Voucher {
        Voucher(self.0.clone())
    }
}

/// Which positions are free, and what is left of each batch.
pub(super) struct Shelf {
    free: Range<usize>,
    aside: Range<usize>,
    batches: Vec<Remainder>,
}

/// Makes the runs of a batch that have some positions.
type Make<'a> = &'a (dyn Fn(usize, Range<usize>, &mut dyn FnMut(usize, &mut Tags)) + Sync);

struct Remainder {
    pieces: Vec<Piece>,
    /// Whether each piece that has unread positions has its tags.
    is_made: bool,
}

/// A run, whose MACs or keys are kept, and freed, together.
struct Piece {
    /// Within the batch.
    positions: Range<usize>,
    unread: usize,
    tags: Tags,
}

/// Those of the `positions` that a batch has, counted from its start.
fn of_batch(positions: &Range<usize>, batch: usize) -> Range<usize> {
    let [start, end] = [positions.start, positions.end].map(|at| at.saturating_sub(batch * BATCH).min(BATCH));
    start..end
}

/// Those of `tags`, which start at position `first`, that are at these positions.
fn within<'a>(tags: &'a [Gf128], first: usize, positions: &Range<usize>) -> &'a [Gf128] {
    let [from, to] = [positions.start, positions.end].map(|at| at.saturating_sub(first).min(tags.len()));
    &tags[from..to]
}

impl Shelf {
    /// `made` has the first batches' MACs or keys, if they exist already.
    pub fn new([in_turn, aside]: [usize; 2], made: Vec<Vec<Tags>>) -> Self {
        let bits = if aside == 0 { in_turn } else { (in_turn + aside).next_multiple_of(BATCH) };
        let mut made = made.into_iter();
        let remainder = |start: usize| {
            let len = BATCH.min(bits - start);
            let runs = made.next();
            let is_made = runs.is_some();
            let mut runs = runs.into_iter().flatten();
            let pieces = (0..len).step_by(RUN).map(|first| {
                let positions = first..len.min(first + RUN);
                Piece { unread: positions.len(), positions, tags: runs.next().unwrap_or_default() }
            });
            Remainder { pieces: pieces.collect(), is_made }
        };
        let batches = (0..bits).step_by(BATCH).map(remainder).collect();
        let mut shelf = Self { free: 0..in_turn, aside: bits - aside..bits, batches };
        shelf.skip(Lot(in_turn..bits - aside));
        shelf
    }

    /// The `len` bytes that were set aside. They end the last batch, so that making them anew takes the fewest batches.
    pub fn take_aside(&mut self, len: usize) -> Lot {
        assert_eq!(8 * len, self.aside.len(), "the demand covers every step");
        Lot(std::mem::take(&mut self.aside))
    }

    /// The next `len` bytes. Both parties take lots in the same order.
    pub fn take(&mut self, len: usize) -> Lot {
        assert!(8 * len <= self.free.len(), "the demand covers every step");
        self.free.start += 8 * len;
        Lot(self.free.start - 8 * len..self.free.start)
    }

    /// The last `len` bytes, for a lot that is read after the others. Batches are then read in order.
    pub fn take_last(&mut self, len: usize) -> Lot {
        assert!(8 * len <= self.free.len(), "the demand covers every step");
        self.free.end -= 8 * len;
        Lot(self.free.end..self.free.end + 8 * len)
    }

    /// Counts a lot as read, so that none of it is kept.
    fn skip(&mut self, Lot(positions): Lot) {
        for (batch, remainder) in self.batches.iter_mut().enumerate() {
            for piece in &mut remainder.pieces {
                let [start, end] = [piece.positions.start, piece.positions.end].map(|at| batch * BATCH + at);
                piece.unread -= end.min(positions.end).saturating_sub(start.max(positions.start));
                if piece.unread == 0 {
                    piece.tags = Tags::default();
                }
            }
        }
    }

    /// Frees the batches that are partly read. They will be made again.
    pub fn clear(&mut self) {
        for batch in &mut self.batches {
            batch.is_made = false;
            batch.pieces.iter_mut().for_each(|piece| piece.tags = Tags::default());
        }
    }

    /// Makes all that is unread of the batches that have these positions.
    fn fill(&mut self, positions: Range<usize>, make: Make<'_>) {
        let wanted = self.batches.iter_mut().enumerate().filter(|(batch, remainder)| {
            let is_wanted = (positions.start / BATCH..positions.end.div_ceil(BATCH)).contains(batch);
            is_wanted && !remainder.is_made && remainder.pieces.iter().any(|piece| piece.unread > 0)
        });
        parallel::map_in_browser(wanted.collect(), |(batch, remainder)| {
            remainder.make(batch, &(0..0), make, &mut |_| ());
        });
    }

    fn read(&mut self, Lot(mut positions): Lot, make: Make<'_>, each: &mut dyn FnMut(&[Gf128])) {
        while !positions.is_empty() {
            let batch = positions.start / BATCH;
            let wanted = of_batch(&positions, batch);
            positions.start += wanted.len();
            let remainder = &mut self.batches[batch];
            for piece in &mut remainder.pieces[wanted.start / RUN..wanted.end.div_ceil(RUN)] {
                piece.unread -= wanted.end.min(piece.positions.end) - wanted.start.max(piece.positions.start);
                if remainder.is_made {
                    each(within(&piece.tags, piece.positions.start, &wanted));
                }
                if piece.unread == 0 {
                    piece.tags = Tags::default();
                }
            }
            if !remainder.is_made {
                remainder.make(batch, &wanted, make, each);
            }
        }
    }
}

impl Remainder {
    /// Passes on the `wanted` positions of what `make` gives, and keeps the pieces that have any unread.
    fn make(&mut self, batch: usize, wanted: &Range<usize>, make: Make<'_>, each: &mut dyn FnMut(&[Gf128])) {
        self.is_made = true;
        let unread = self.pieces.iter().filter(|piece| piece.unread > 0).map(|piece| piece.positions.clone());
        let needed = unread.chain((!wanted.is_empty()).then(|| wanted.clone()));
        let Some(needed) = needed.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else { return };
        make(batch, needed, &mut |first, run| {
            each(within(run, first, wanted));
            let piece = &mut self.pieces[first / RUN];
            if piece.unread > 0 {
                piece.tags = std::mem::take(run);
            }
        });
    }
}

/// This party's bits.
pub(super) struct OwnBits {
    pub shelf: Shelf,
    bits: Secret<u8>,
    /// A notary has none until it has [answered](Supply::answer).
    holder: Option<silent::Holder>,
    /// The other party's response in the check of its trees, and the right one. Nothing that depends on a MAC
    /// may be sent until they match.
    unchecked: Option<(Incoming, silent::Expected)>,
}

impl OwnBits {
    /// For a holder that has sent its challenge, and expects this `response`.
    pub fn challenged(
        shelf: Shelf,
        bits: Secret<u8>,
        holder: silent::Holder,
        response: (Incoming, silent::Expected),
    ) -> Self {
        Self { shelf, bits, holder: Some(holder), unchecked: Some(response) }
    }

    /// For a party that has yet to get the other's trees.
    pub fn unplanted(shelf: Shelf, bits: Secret<u8>) -> Self {
        Self { shelf, bits, holder: None, unchecked: None }
    }

    /// A lot's bits, which the other party's trees can't affect.
    pub fn bits(&self, Lot(positions): &Lot) -> Secret<u8> {
        self.bits[positions.start / 8..positions.end / 8].to_vec().into()
    }

    /// Ends the check of the other party's trees, unless that has been done.
    pub async fn confirm(&mut self, channel: &mut Channel, link: &mut impl Link) -> Result<(), Error> {
        let Some((response, expected)) = self.unchecked.take() else { return Ok(()) };
        expected.check(&channel.collect(link, response).await?)
    }

    /// The other party's response in that check, if it is still to be collected.
    pub fn response(&self) -> Option<&Incoming> {
        self.unchecked.as_ref().map(|(response, _)| response)
    }

    /// Passes on a lot's MACs, which may be unchecked. The caller must [confirm](Self::confirm) them before it sends
    /// or decides anything that depends on them.
    pub fn read_ahead(&mut self, lot: Lot, mut each: impl FnMut(&[Gf128])) {
        let holder = self.holder.as_ref().expect("the notary has answered");
        self.shelf.read(lot, &|batch, wanted, each| holder.macs(batch, wanted, each), &mut each);
    }

    /// Passes on a lot's MACs, in runs of whole bytes.
    pub async fn read(
        &mut self,
        channel: &mut Channel,
        link: &mut impl Link,
        lot: Lot,
        each: impl FnMut(&[Gf128]),
    ) -> Result<(), Error> {
        self.confirm(channel, link).await?;
        self.read_ahead(lot, each);
        Ok(())
    }

    /// A lot's bits and MACs.
    pub async fn hold(
        &mut self,
        channel: &mut Channel,
        link: &mut impl Link,
        lot: Lot,
    ) -> Result<Held, Error> {
        let mut held = Held { bits: self.bits(&lot).to_vec(), macs: Vec::with_capacity(lot.0.len()) };
        self.read(channel, link, lot, |macs| held.macs.extend_from_slice(macs)).await?;
        Ok(held)
    }

    /// The next `len` bytes.
    pub async fn draw(
        &mut self,
        channel: &mut Channel,
        link: &mut impl Link,
        len: usize,
    ) -> Result<Held, Error> {
        let lot = self.shelf.take(len);
        self.hold(channel, link, lot).await
    }
}

/// The keys of the other party's bits.
pub(super) struct TheirBits {
    pub shelf: Shelf,
    keeper: silent::Keeper,
}

impl TheirBits {
    pub fn new(shelf: Shelf, keeper: silent::Keeper) -> Self {
        Self { shelf, keeper }
    }

    /// Passes on a lot's keys, in runs of whole bytes.
    pub fn read(&mut self, lot: Lot, mut each: impl FnMut(&[Gf128])) {
        self.shelf.read(lot, &|batch, wanted, each| self.keeper.keys(batch, wanted, each), &mut each);
    }

    /// Makes all keys now if threads can share that, which is then quicker than a batch at a time.
    pub fn fill_if_shared(&mut self) {
        if parallel::is_shared_in_browser() {
            self.shelf.fill(0..usize::MAX, &|batch, wanted, each| self.keeper.keys(batch, wanted, each));
        }
    }

    /// A lot's keys.
    pub fn keys(&mut self, lot: Lot) -> Secret<Gf128> {
        let mut keys = Secret::new(Vec::with_capacity(lot.0.len()));
        self.read(lot, |run| keys.extend_from_slice(run));
        keys
    }

    /// The same keys again.
    pub fn redeem(&self, voucher: Voucher) -> Secret<Gf128> {
        voucher.keys(&self.keeper)
    }

    /// Takes the `len` bytes that were set aside, for a reader that will outlive the supply.
    pub fn set_aside(&mut self, len: usize) -> Seeds {
        let lot = self.shelf.take_aside(len);
        let voucher = lot.voucher();
        self.shelf.skip(lot);
        Seeds { keeper: self.keeper.only(voucher.batches()), voucher }
    }

    /// The keys of the next `len` bytes.
    pub fn draw(&mut self, len: usize) -> Secret<Gf128> {
        let lot = self.shelf.take(len);
        self.keys(lot)
    }
}

/// Both parties' bits.
pub(super) struct Supply {
    pub own: OwnBits,
    pub theirs: TheirBits,
    pub unanswered: Option<Box<Unanswered>>,
}

/// A party's base OTs for one supply.
pub(super) struct Base {
    pub bits: Secret<u8>,
    pub macs: Secret<Gf128>,
    pub hash: [u8; 32],
}

/// What is left of the checks of both parties' trees. Transfers need only the borrower's bits, so the parties
/// start on those while the borrower's trees travel.
pub(super) enum Unanswered {
    Notary {
        responder: Option<(silent::Responder, Outgoing)>,
        base: Base,
        trees: Incoming,
        challenge: Outgoing,
        response: Incoming,
    },
    Borrower {
        responder: silent::Responder,
        challenge: Incoming,
        response: Outgoing,
    },
}

impl Supply {
    /// For the borrower: makes every MAC and key that is still to be read, which spares later steps the time.
    pub fn fill(&mut self) {
        self.fill_within([0..usize::MAX, 0..usize::MAX]);
    }

    /// For the borrower: makes the MACs and keys of the bits that no lot has taken yet.
    pub fn fill_free(&mut self) {
        self.fill_within([self.own.shelf.free.clone(), self.theirs.shelf.free.clone()]);
    }

    fn fill_within(&mut self, [own, theirs]: [Range<usize>; 2]) {
        let holder = self.own.holder.as_ref().expect("a borrower has its holder");
        self.own.shelf.fill(own, &|batch, wanted, each| holder.macs(batch, wanted, each));
        self.theirs.shelf.fill(theirs, &|batch, wanted, each| self.theirs.keeper.keys(batch, wanted, each));
    }

    /// For the notary: responds to the check of its trees. The challenge is the borrower's next message, so this
    /// comes before the notary waits for any other. After the first call it does nothing.
    pub async fn respond(&mut self, channel: &mut Channel, link: &mut impl Link) -> Result<(), Error> {
        let Some(Unanswered::Notary { responder, .. }) = self.unanswered.as_deref_mut() else {
            return Ok(());
        };
        let Some((responder, parcel)) = responder.take() else { return Ok(()) };
        let response = self.theirs.keeper.respond(responder, &channel.recv_array(link).await?);
        channel.send_parcel(link, parcel, &response).await
    }

    /// Sends all that this party still owes in the checks of both parties' trees: the notary its response and its
    /// challenge, and the borrower its response to that. After the first call it does nothing.
    pub async fn answer(&mut self, channel: &mut Channel, link: &mut impl Link) -> Result<(), Error> {
        self.respond(channel, link).await?;
        let Some(unanswered) = self.unanswered.take() else { return Ok(()) };
        match *unanswered {
            Unanswered::Notary { base, trees, challenge, response, .. } => {
                let trees = channel.collect(link, trees).await?;
                let challenger = silent::Challenger::new(&base.hash, &base.bits, base.macs, &trees)?;
                channel.send_parcel(link, challenge, &challenger.challenge()).await?;
                channel.end_flight(link).await?;
                let (holder, expected) = challenger.expect(&mut []);
                self.own.unchecked = Some((response, expected));
                self.own.shelf.fill(0..1, &|batch, wanted, each| holder.macs(batch, wanted, each));
                self.own.holder = Some(holder);
                Ok(())
            }
            Unanswered::Borrower { responder, challenge, response } => {
                self.own.confirm(channel, link).await?;
                let challenge = channel.collect(link, challenge).await?;
                let challenge = challenge.first_chunk().expect("the parcel has its length");
                channel.send_parcel(link, response, &self.theirs.keeper.respond(responder, challenge)).await
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::Prg;

    use super::*;

    #[test]
    fn a_voucher_gives_its_lots_keys_across_batches() {
        let base = Prg::new(Gf128(1)).blocks(silent::base_count(3));
        let (keeper, ..) = silent::Keeper::new(&[0; 32], Gf128(2), base.into());
        let mut theirs = TheirBits::new(Shelf::new([3 * BATCH, 0], Vec::new()), keeper);
        for len in [3, BATCH / 8 - 3, 1, BATCH / 8] {
            let lot = theirs.shelf.take(len);
            let again = theirs.redeem(lot.voucher());
            assert!(*again == *theirs.keys(lot) && again.len() == 8 * len);
        }
    }

    #[test]
    fn what_is_set_aside_overlaps_no_other_lot_and_spans_the_fewest_batches() {
        for in_turn in [8, BATCH - 8, BATCH, BATCH + 8] {
            let mut shelf = Shelf::new([in_turn, BATCH + 8], Vec::new());
            let aside = shelf.take_aside(BATCH / 8 + 1).voucher();
            assert!(shelf.free == (0..in_turn) && in_turn <= aside.0.start && aside.batches().len() == 2);
        }
    }

    /// Each position's tag is its number. A tag that served twice would be a mask that served twice.
    #[test]
    fn lots_get_their_own_positions_in_any_order_and_leave_nothing_behind() {
        let make: Make<'_> = &|batch, wanted, each| {
            for first in (wanted.start - wanted.start % RUN..wanted.end).step_by(RUN) {
                let mut run = Tags::new(RUN);
                run.iter_mut().zip(batch * BATCH + first..).for_each(|(tag, at)| *tag = Gf128(at as u128));
                each(first, &mut run);
            }
        };
        for (order, clears) in [([0, 1, 2, 3], false), ([3, 1, 0, 2], false), ([1, 3, 2, 0], true)] {
            let mut shelf = Shelf::new([2 * BATCH + 800, 0], Vec::new());
            let lots = [shelf.take(3), shelf.take(BATCH / 8), shelf.take(97), shelf.take_last(BATCH / 8)];
            let mut lots = lots.map(Some);
            let mut read = [const { Vec::new() }; 4];
            for lot in order {
                shelf.read(lots[lot].take().unwrap(), make, &mut |run| read[lot].extend_from_slice(run));
                if clears {
                    shelf.clear();
                } else if lot == 1 {
                    shelf.fill(0..usize::MAX, make);
                }
            }
            assert!(read.concat().into_iter().eq((0..2 * BATCH as u128 + 800).map(Gf128)));
            assert!(shelf.batches.iter().flat_map(|batch| &batch.pieces).all(|piece| piece.tags.is_empty()));
        }
    }
}
