//! What the parties make ahead for each S-box: a committed random byte r = rP + rN, and shares of enough functions
//! of r to get shares of S(x) once x + r is public. Only the notary offers, so nearly all the bytes travel down.

use std::mem::take;

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};

use super::table::Table;
use super::tower::Tower;
use crate::role::Role;
use crate::supply::{Lot, Voucher};
use crate::{Demand, Engine, Party, Secret};

/// S-boxes that are handled at a time, so that every message is whole bytes.
pub(super) const GROUP: usize = 8;

/// How the parties compute an S-box. The constraints and both checks are the same for either.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SboxKind {
    /// One flight for each round of AES, after 66 bytes of set-up for each S-box.
    Table,
    /// Three flights for each round of AES, after 15 bytes of set-up for each S-box.
    Tower,
}

/// This party's shares of the functions of each r.
pub(super) enum Sboxes {
    Table(Box<Table>),
    Tower(Box<Tower>),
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

impl Masks {
    pub fn demand(kind: SboxKind, count: usize) -> Demand {
        let count = count.next_multiple_of(GROUP);
        let for_shares = match kind {
            SboxKind::Table => Table::demand(count),
            SboxKind::Tower => Tower::demand(count),
        };
        Demand::each(8 * count) + for_shares
    }

    /// Draws each r, and starts on the shares. The rest of their set-up travels in parcels.
    pub async fn start(
        engine: &mut Engine,
        link: &mut impl Link,
        kind: SboxKind,
        count: usize,
    ) -> Result<(Self, Sboxes), Error> {
        let count = count.next_multiple_of(GROUP);
        let Engine { party, supply, .. } = engine;
        if party.role == Role::Notary {
            let notarys = supply.own.shelf.take_last(count);
            let own_bits = supply.own.bits(&notarys);
            let lot = supply.theirs.shelf.take(count);
            let voucher = Some(lot.voucher());
            let borrowers = supply.theirs.keys(lot);
            let sboxes = match kind {
                SboxKind::Table => Sboxes::Table(Table::offer(engine, &own_bits, &borrowers).into()),
                SboxKind::Tower => Sboxes::Tower(Tower::offer(engine, &own_bits, &borrowers).into()),
            };
            return Ok((Self { own_bits, notarys: Some(notarys), borrowers, voucher }, sboxes));
        }
        let notarys = supply.theirs.shelf.take_last(count);
        let mut held = supply.own.draw(&mut party.channel, link, count).await?;
        let sboxes = match kind {
            SboxKind::Table => Sboxes::Table(Table::choose(engine, link, &held).await?.into()),
            SboxKind::Tower => Sboxes::Tower(Tower::choose(engine, link, &held).await?.into()),
        };
        let own_bits = take(&mut held.bits).into();
        let borrowers = take(&mut held.macs).into();
        Ok((Self { own_bits, notarys: Some(notarys), borrowers, voucher: None }, sboxes))
    }

    /// Frees the notary's keys, which are most of what it would hold during a login.
    pub fn rest(&mut self) {
        if self.voucher.is_some() {
            self.borrowers = Secret::default();
        }
    }

    /// The MACs of this party's shares of the random bytes, and the keys of the other's. Call it once.
    pub async fn take_tags(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
    ) -> Result<[Secret<Gf128>; 2], Error> {
        let notarys = self.notarys.take().expect("the tags are still here");
        let borrowers = match self.voucher.take() {
            Some(voucher) if self.borrowers.is_empty() => engine.supply.theirs.redeem(voucher),
            _ => std::mem::take(&mut self.borrowers),
        };
        if engine.party.role == Role::Borrower {
            return Ok([borrowers, engine.supply.theirs.keys(notarys)]);
        }
        engine.answer(link).await?;
        let mut held = engine.supply.own.hold(&mut engine.party.channel, link, notarys).await?;
        Ok([std::mem::take(&mut held.macs).into(), borrowers])
    }
}

impl Sboxes {
    /// Exchanges what is left of the parcels, and finishes the shares. A second call does nothing.
    pub async fn complete(&mut self, party: &mut Party, link: &mut impl Link) -> Result<(), Error> {
        match self {
            Self::Table(table) => table.complete(party, link).await,
            Self::Tower(tower) => tower.complete(party, link).await,
        }
    }
}
