//! AES under shared keys, by table or tower S-boxes. A round is one flight or two, both ways at once.

mod constraints;
mod fold;
mod lift;
mod linear;
mod masks;
mod monomials;
mod rounds;
mod stages;
mod steps;
mod table;
#[cfg(test)]
mod tests;
mod tower;
mod wiring;

use std::collections::VecDeque;
use std::sync::Arc;

use blindnotary_mpc::{Error, Link};

use self::fold::Fold;
pub use self::masks::Towers;
use self::masks::{Masks, Sboxes};
use self::rounds::Rounds;
pub use self::wiring::{KeySize, Stream};
use self::wiring::{ROUND_KEYS, Wiring};
use crate::{Demand, Engine, Pace, Wires};

/// A fold is for all the blocks that were prepared, and costs as much as a plain test of this part of them.
const FOLD_SAVES: usize = 6;

/// What the parties make ahead of the keys.
pub struct Cipher {
    size: KeySize,
    /// The longest streams.
    capacity: Vec<Stream>,
    masks: Masks,
    /// For each round.
    sboxes: VecDeque<Sboxes>,
    fold: Option<Box<Fold>>,
}

fn blocks(streams: &[Stream]) -> usize {
    streams.iter().map(|stream| stream.counters.len()).sum()
}

impl Cipher {
    /// Builds the table S-box's constants now, which the first round would otherwise do.
    pub fn build_tables() {
        std::sync::LazyLock::force(&table::TABLES);
    }

    /// What encrypting these streams needs.
    pub fn demand(towers: Towers, size: KeySize, streams: &[Stream]) -> Demand {
        let outputs = 16 * blocks(streams);
        let committed =
            Wiring::counts(size, streams).sum::<usize>() + ROUND_KEYS * (size.rounds() + 1) + outputs;
        Masks::demand(towers, size, streams)
            + Demand::each(8 * (size.first_columns() + outputs))
            + Demand::tested(8 * committed)
    }

    /// Starts for streams of at most these lengths, whose prefixes don't matter yet. The borrower waits
    /// for at most one flight, and the rest travels as bulk.
    pub async fn start(
        engine: &mut Engine,
        link: &mut impl Link,
        towers: Towers,
        size: KeySize,
        streams: &[Stream],
    ) -> Result<Self, Error> {
        let (masks, sboxes) = Masks::start(engine, link, towers, size, streams).await?;
        Ok(Self { size, capacity: streams.to_vec(), masks, sboxes, fold: None })
    }

    /// Moves the rest of that bulk now.
    pub async fn complete(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        engine.answer(link).await?;
        for round in &mut self.sboxes {
            round.deliver(&mut engine.party, link).await?;
        }
        for round in &mut self.sboxes {
            round.complete(&mut engine.party, link).await?;
        }
        Ok(())
    }

    /// Spends three round trips and 50 bytes for each S-box now, to spare 35 of the 42 bytes that the
    /// borrower's check would download after the last round. Call it before [`Engine::rest`].
    pub async fn fold(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        let wiring = self.wiring(&self.capacity);
        self.fold = Some(Fold::new(engine, link, &wiring, &self.masks.own_bits).await?.into());
        Ok(())
    }

    /// Each S-box has the position of its mask, so that no mask's tags need move.
    fn wiring(&self, streams: &[Stream]) -> Wiring {
        Wiring::within(self.size, streams, masks::counts(self.size, &self.capacity))
    }

    /// For a long wait before the keys exist: the notary frees what it can make again.
    pub fn rest(&mut self) {
        self.masks.rest();
    }

    /// The streams' blocks, in order, under the two keys in `keys`. Their constraints have been challenged.
    ///
    /// The borrower need know the prefixes of the last `told` streams only up to one difference. The notary tells the
    /// first with its first round, and the borrower's copies are overwritten.
    pub async fn encrypt(
        mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        keys: &Wires,
        streams: &mut [Stream],
        told: usize,
    ) -> Result<Arc<Wires>, Error> {
        // The rounds spread what bulk is left over their own flights.
        engine.party.channel.set_pace(Pace::default());
        engine.answer(link).await?;
        let fold = self.fold.take().filter(|_| FOLD_SAVES * blocks(streams) > blocks(&self.capacity));
        let mut longest = streams.to_vec();
        if fold.is_some() {
            assert_eq!(streams.len(), self.capacity.len(), "these are the streams that were prepared");
            for (stream, most) in longest.iter_mut().zip(&self.capacity) {
                assert!(stream.key == most.key && stream.counters.start == most.counters.start);
                stream.counters = most.counters.clone();
            }
        }
        let wiring = self.wiring(&longest);
        let rounds = Rounds::new(self.size, self.masks, wiring, keys);
        let told = (told > 0).then(|| &mut streams[longest.len() - told..]);
        let outputs = rounds.run(engine, link, self.sboxes, fold, told).await?;
        if blocks(streams) == blocks(&longest) {
            return Ok(outputs);
        }
        let wanted = streams.iter().enumerate().map(|(i, stream)| {
            let start = 16 * blocks(&longest[..i]);
            outputs.slice(start..start + 16 * stream.counters.len())
        });
        Ok(Wires::concat(&wanted.collect::<Vec<_>>().iter().collect::<Vec<_>>()).into())
    }
}
