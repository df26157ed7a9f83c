//! AES under shared keys, by table or tower S-boxes. A round is one flight or three, both ways at once.

mod constraints;
mod fold;
mod lift;
mod linear;
mod masks;
mod monomials;
mod rounds;
mod table;
#[cfg(test)]
mod tests;
mod tower;
mod wiring;

use blindnotary_mpc::{Error, Link};

use self::fold::Fold;
pub use self::masks::SboxKind;
use self::masks::{Masks, Sboxes};
use self::rounds::Rounds;
use self::wiring::Wiring;
pub use self::wiring::{KeySize, Stream};
use crate::{Demand, Engine, Wires};

/// A fold is for all the blocks that were prepared, and costs as much as a plain test of this part of them.
const FOLD_SAVES: usize = 6;

/// What the parties make ahead of the keys.
pub struct Cipher {
    size: KeySize,
    /// The longest streams.
    capacity: Vec<Stream>,
    masks: Masks,
    sboxes: Sboxes,
    fold: Option<Box<Fold>>,
}

impl Cipher {
    /// Builds the table S-box's constants now, which the first round would otherwise do.
    pub fn build_tables() {
        std::sync::LazyLock::force(&table::TABLES);
    }

    /// What encrypting these streams needs.
    pub fn demand(kind: SboxKind, size: KeySize, streams: &[Stream]) -> Demand {
        let wiring = Wiring::new(size, streams);
        Masks::demand(kind, wiring.sboxes.len())
            + Demand::each(8 * (size.first_columns() + 16 * wiring.blocks))
            + Demand::tested(8 * wiring.sizes().iter().sum::<usize>())
    }

    /// Starts for streams of at most these lengths, whose prefixes don't matter yet. The borrower waits
    /// for at most one flight, and the rest travels as bulk.
    pub async fn start(
        engine: &mut Engine,
        link: &mut impl Link,
        kind: SboxKind,
        size: KeySize,
        streams: &[Stream],
    ) -> Result<Self, Error> {
        let (masks, sboxes) =
            Masks::start(engine, link, kind, Wiring::new(size, streams).sboxes.len()).await?;
        Ok(Self { size, capacity: streams.to_vec(), masks, sboxes, fold: None })
    }

    /// Moves the rest of that bulk now.
    pub async fn complete(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        engine.answer(link).await?;
        self.sboxes.complete(&mut engine.party, link).await
    }

    /// Spends three round trips and 50 bytes for each S-box now, to spare 35 of the 42 bytes that the
    /// borrower's check would download after the last round. Call it before [`Engine::rest`].
    pub async fn fold(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        let wiring = Wiring::new(self.size, &self.capacity);
        self.fold = Some(Fold::new(engine, link, &wiring, &self.masks.own_bits).await?.into());
        Ok(())
    }

    /// For a long wait before the keys exist: the notary frees what it can make again.
    pub fn rest(&mut self) {
        self.masks.rest();
    }

    /// The streams' blocks, in order, under the two keys in `keys`.
    pub async fn encrypt(
        mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        keys: &Wires,
        streams: &[Stream],
    ) -> Result<Wires, Error> {
        // The rounds spread what bulk is left over their own flights.
        engine.party.channel.set_pace(0);
        self.complete(engine, link).await?;
        let blocks = |streams: &[Stream]| streams.iter().map(|stream| stream.counters.len()).sum::<usize>();
        let Some(fold) = self.fold.take().filter(|_| FOLD_SAVES * blocks(streams) > blocks(&self.capacity))
        else {
            let wiring = Wiring::new(self.size, streams);
            return Rounds::new(self.size, self.masks, wiring, keys)
                .run(engine, link, self.sboxes, None)
                .await;
        };
        assert_eq!(streams.len(), self.capacity.len(), "these are the streams that were prepared");
        let longest = streams.iter().zip(&self.capacity).map(|(stream, most)| {
            assert!(stream.key == most.key && stream.counters.start == most.counters.start);
            Stream { counters: most.counters.clone(), ..stream.clone() }
        });
        let longest: Vec<Stream> = longest.collect();
        let wiring = Wiring::new(self.size, &longest);
        let outputs = Rounds::new(self.size, self.masks, wiring, keys)
            .run(engine, link, self.sboxes, Some(*fold))
            .await?;
        let wanted = streams.iter().enumerate().map(|(i, stream)| {
            let start = 16 * blocks(&longest[..i]);
            outputs.slice(start..start + 16 * stream.counters.len())
        });
        Ok(Wires::concat(&wanted.collect::<Vec<_>>().iter().collect::<Vec<_>>()))
    }
}
