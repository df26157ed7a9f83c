//! Starts an engine, in two steps. Between them the notary can garble, which needs no OT.

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};

use crate::Engine;
use crate::channel::Channel;
use crate::check::List;
use crate::extension::{Start, Starting};
use crate::party::Party;
use crate::supply::{Demand, Lot};
use crate::transfer::Transfer;
use crate::wires::Secret;

/// An engine that has no committed bits yet.
pub struct Connecting {
    /// This party, which can already [garble](Party::garble).
    pub party: Party,
    starting: Starting,
    demand: Demand,
}

impl Connecting {
    /// Takes the first flight each way. `context` must hold fresh randomness from both parties.
    pub async fn new(
        link: &mut impl Link,
        mut channel: Channel,
        context: [u8; 32],
        start: Start<'_>,
        demand: Demand,
    ) -> Result<Self, Error> {
        let demand = demand + List::demand();
        let starting = Starting::new(&mut channel, link, &context, start, demand).await?;
        let (role, delta) = starting.role_and_delta();
        Ok(Self { party: Party::new(role, channel, delta, context), starting, demand })
    }

    /// Makes the committed bits, which takes the borrower one round trip, and a second to [confirm](Engine::confirm).
    pub async fn finish(self, link: &mut impl Link) -> Result<Engine, Error> {
        let Self { mut party, starting, demand } = self;
        let (extension, supply, hashes) = starting.finish(&mut party.channel, link, demand).await?;
        let history = hashes.each_ref().map(blake3::Hasher::new_keyed).into();
        Ok(Engine {
            output_blocks: Box::new(party.hasher("outputs").into()),
            party,
            extension: Some(extension.into()),
            supply,
            history,
            list: List::default(),
            deferred: None,
        })
    }
}

/// The borrower's side of some random OTs.
pub struct Choices {
    /// Packed, with the lowest bit first.
    pub bits: Secret<u8>,
    lot: Lot,
    transfer: Transfer,
}

impl Engine {
    /// For the notary: the two pads of each of `count` random OTs.
    pub fn offer_random(&mut self, count: usize) -> Secret<[Gf128; 2]> {
        let keys = self.supply.theirs.draw(count / 8);
        let mut pads = Secret::new(Vec::with_capacity(count));
        self.party.transfer("random").offer(&keys, *self.party.delta, |_, pair| pads.push(pair));
        pads
    }

    /// For the borrower: its choices in those OTs, which the notary's trees can't affect.
    pub fn choose_random(&mut self, count: usize) -> Choices {
        let lot = self.supply.own.shelf.take(count / 8);
        Choices { bits: self.supply.own.bits(&lot), lot, transfer: self.party.transfer("random") }
    }

    /// For the borrower: the choices, packed, and the pads that they chose. It first confirms the notary's trees.
    pub async fn chosen(
        &mut self,
        link: &mut impl Link,
        Choices { bits, lot, mut transfer }: Choices,
    ) -> Result<(Secret<u8>, Secret<Gf128>), Error> {
        let held = self.supply.own.hold(&mut self.party.channel, link, lot).await?;
        let mut pads = Secret::new(Vec::with_capacity(held.macs.len()));
        transfer.choose(&held.macs, |_, pad| pads.push(pad));
        Ok((bits, pads))
    }

    /// For the borrower: waits for the notary's response, and checks its trees. Every step that sends something which
    /// depends on a MAC does that first.
    pub async fn confirm(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.supply.own.confirm(&mut self.party.channel, link).await
    }

    /// For the borrower: waits for one more frame, if any is due before that response. Once it has been
    /// [confirmed](Self::confirm), every parcel is. Says whether one was.
    pub async fn read_on(&mut self, link: &mut impl Link) -> Result<bool, Error> {
        self.party.channel.read_on(link, self.supply.own.response()).await
    }

    /// Frees the means to make more committed bits, which only a fold needs.
    pub fn close_supply(&mut self) {
        self.extension = None;
    }

    /// For a long wait before the handshake. The notary frees all that it can make again, and the
    /// borrower makes all that it will need. Neither can make more committed bits.
    pub fn rest(&mut self) {
        self.close_supply();
        if self.party.role == crate::Role::Notary {
            self.supply.own.shelf.clear();
            self.supply.theirs.shelf.clear();
        } else {
            self.supply.fill();
        }
    }
}
