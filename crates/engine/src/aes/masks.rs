//! What the parties make ahead for each S-box: a committed random byte r = rP + rN, and shares of enough functions
//! of r to get shares of S(x) once x + r is public. Only the notary offers, so nearly all the bytes travel down.

use std::collections::VecDeque;
use std::mem::take;
use std::ops::Range;

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};

use super::table::Table;
use super::tower::Tower;
use super::wiring::{KeySize, Stream, Wiring};
use crate::channel::Outgoing;
use crate::role::Role;
use crate::supply::{Lot, Voucher};
use crate::{Demand, Engine, Party, Secret};

/// S-boxes that are handled at a time, so that every message is whole bytes.
pub(super) const GROUP: usize = 8;

/// The rounds of AES whose S-boxes are towers, with a bit for each round. The others' are tables.
///
/// A table takes 66 bytes of set-up, and its round one flight. A tower takes 25 bytes, and its round two flights.
/// The constraints and both checks are the same for either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Towers(pub u16);

impl Towers {
    pub(super) fn has(self, round: usize) -> bool {
        self.0 >> round & 1 == 1
    }
}

/// This party's shares of the functions of each r in one round.
pub(super) enum Method {
    Table(Box<Table>),
    Tower(Box<Tower>),
}

/// One round's S-boxes, whose set-up ends with a parcel from the notary, and for a table one from the borrower.
pub(super) struct Sboxes {
    pub method: Method,
    outgoing: Option<Outgoing>,
}

pub(super) struct Masks {
    /// This party's share of each r.
    pub own_bits: Secret<u8>,
    /// The notary's lot, whose MACs and keys are made only when the rounds need them.
    notarys: Option<Lot>,
    /// The MACs or keys of the borrower's shares.
    borrowers: Secret<Gf128>,
    /// With which a notary makes those again, if it has [rested](Self::rest).
    voucher: Option<Voucher>,
}

/// How many masks each round has. A shorter encryption uses the first of each, so that no mask serves another method.
pub(super) fn counts(size: KeySize, streams: &[Stream]) -> impl Iterator<Item = usize> {
    Wiring::counts(size, streams).map(|count| count.next_multiple_of(GROUP))
}

impl Masks {
    pub fn demand(towers: Towers, size: KeySize, streams: &[Stream]) -> Demand {
        let for_round = |(round, count)| {
            let for_shares = if towers.has(round) { Tower::demand(count) } else { Table::demand(count) };
            Demand::each(8 * count) + for_shares
        };
        counts(size, streams).enumerate().map(for_round).sum()
    }

    /// Draws each r, and starts on each round's shares. The rest of their set-up travels in parcels.
    pub async fn start(
        engine: &mut Engine,
        link: &mut impl Link,
        towers: Towers,
        size: KeySize,
        streams: &[Stream],
    ) -> Result<(Self, VecDeque<Sboxes>), Error> {
        let mut count = 0;
        let place = |len| {
            count += len;
            count - len..count
        };
        let places: Vec<Range<usize>> = counts(size, streams).map(place).collect();
        let Engine { party, supply, .. } = engine;
        let masks = if party.role == Role::Notary {
            let notarys = supply.own.shelf.take_last(count);
            let own_bits = supply.own.bits(&notarys);
            let lot = supply.theirs.shelf.take(count);
            let voucher = Some(lot.voucher());
            Self { own_bits, notarys: Some(notarys), borrowers: supply.theirs.keys(lot), voucher }
        } else {
            let notarys = Some(supply.theirs.shelf.take_last(count));
            let lot = supply.own.shelf.take(count);
            let own_bits = supply.own.bits(&lot);
            let mut borrowers = Secret::new(Vec::with_capacity(8 * count));
            supply.own.read_ahead(lot, |macs| borrowers.extend_from_slice(macs));
            Self { own_bits, notarys, borrowers, voucher: None }
        };

        let mut started = Vec::new();
        for (round, place) in places.iter().enumerate() {
            link.pause().await;
            let bits = &masks.own_bits[place.clone()];
            let tags = &masks.borrowers[8 * place.start..8 * place.end];
            started.push(Method::start(engine, link, towers.has(round), bits, tags).await?);
        }
        // The borrower's parcels depend on its MACs, and may leave as soon as they are posted.
        if engine.party.role == Role::Borrower {
            engine.confirm(link).await?;
        }
        let post = |(method, parcel): (Method, Option<Vec<u8>>)| Sboxes {
            method,
            outgoing: parcel.map(|parcel| engine.party.channel.post(parcel)),
        };
        let mut rounds: VecDeque<Sboxes> = started.into_iter().map(post).collect();
        rounds[0].deliver(&mut engine.party, link).await?;
        Ok((masks, rounds))
    }

    /// Frees the notary's keys, which are most of what it would hold during a login.
    pub fn rest(&mut self) {
        if self.voucher.is_some() {
            self.borrowers = Secret::default();
        }
    }

    /// The MACs of this party's shares, and the keys of the other party's. Call it once.
    pub async fn take_tags(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
    ) -> Result<[Secret<Gf128>; 2], Error> {
        let notarys = self.notarys.take().expect("the tags are still here");
        let borrowers = match self.voucher.take() {
            Some(voucher) if self.borrowers.is_empty() => engine.supply.theirs.redeem(voucher),
            _ => take(&mut self.borrowers),
        };
        Ok(if engine.party.role == Role::Borrower {
            [borrowers, engine.supply.theirs.keys(notarys)]
        } else {
            engine.answer(link).await?;
            let mut held = engine.supply.own.hold(&mut engine.party.channel, link, notarys).await?;
            [take(&mut held.macs).into(), borrowers]
        })
    }
}

impl Method {
    /// From this party's shares of each r, and the MACs or keys of the borrower's. Also returns this party's parcel.
    /// The borrower sends nothing here, and accepts any bytes.
    async fn start(
        engine: &mut Engine,
        link: &mut impl Link,
        is_tower: bool,
        bits: &[u8],
        tags: &[Gf128],
    ) -> Result<(Self, Option<Vec<u8>>), Error> {
        let table = |(table, parcel): (Table, Vec<u8>)| (Self::Table(table.into()), Some(parcel));
        Ok(match (engine.party.role, is_tower) {
            (Role::Notary, false) => table(Table::offer(engine, bits, tags)),
            (Role::Borrower, false) => table(Table::choose(engine, link, bits, tags).await?),
            (Role::Notary, true) => {
                let (tower, parcel) = Tower::offer(engine, bits, tags);
                (Self::Tower(tower.into()), Some(parcel))
            }
            (Role::Borrower, true) => (Self::Tower(Tower::choose(engine, bits, tags).into()), None),
        })
    }
}

impl Sboxes {
    /// Sends what is left of this party's parcel.
    pub async fn deliver(&mut self, party: &mut Party, link: &mut impl Link) -> Result<(), Error> {
        let Some(parcel) = self.outgoing.take() else { return Ok(()) };
        party.channel.deliver(link, parcel).await
    }

    /// Exchanges what is left of the parcels, and finishes the shares. A second call does nothing.
    pub async fn complete(&mut self, party: &mut Party, link: &mut impl Link) -> Result<(), Error> {
        self.deliver(party, link).await?;
        match &mut self.method {
            Method::Table(table) => table.complete(party, link).await,
            Method::Tower(tower) => tower.complete(party, link).await,
        }
    }
}
