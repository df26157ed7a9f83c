//! The second and third flights of a round whose S-boxes are towers.

use blindnotary_mpc::{Error, Link};

use super::{Rounds, constants};
use crate::Engine;
use crate::aes::tower::Tower;
use crate::wires::xor_bytes;

/// The flights of one round.
pub(super) const FLIGHTS: usize = 3;

impl Rounds {
    /// From a round's public offsets to this party's shares of its S-boxes' outputs.
    pub(super) async fn invert(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        tower: &Tower,
        offsets: &[u8],
    ) -> Result<(), Error> {
        let constants = constants(engine.party.role);
        let shares = &tower.shares[..offsets.len()];
        let norms = shares.iter().zip(offsets).map(|(shares, &offset)| shares.masked_norm(offset, constants));
        let norms = send_nibbles(engine, norms.collect());
        self.end_flight(engine, link).await?;
        let norms = open_nibbles(engine, link, norms).await?;

        let inverses = shares.iter().zip(norms).map(|(shares, norm)| shares.masked_inverse(norm));
        let inverses = send_nibbles(engine, inverses.collect());
        self.end_flight(engine, link).await?;
        let inverses = open_nibbles(engine, link, inverses).await?;

        for ((shares, &offset), inverse) in shares.iter().zip(offsets).zip(inverses) {
            self.results.push(shares.output(offset, inverse, constants));
        }
        Ok(())
    }
}

/// Queues this party's masked shares, two to a byte, and returns those bytes.
fn send_nibbles(engine: &mut Engine, nibbles: Vec<u8>) -> Vec<u8> {
    #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
    let mut packed: Vec<u8> =
        nibbles.chunks(2).map(|pair| pair[0] | pair.get(1).unwrap_or(&0) << 4).collect();
    deviate!(engine.party.role, Nibbles, &mut packed);
    engine.party.channel.send(&packed);
    packed
}

/// Adds the other party's masked shares to this party's. Any bytes are accepted.
async fn open_nibbles(engine: &mut Engine, link: &mut impl Link, mut own: Vec<u8>) -> Result<Vec<u8>, Error> {
    let theirs = engine.party.channel.recv(link, own.len()).await?;
    xor_bytes(&mut own, &theirs);
    Ok(own.into_iter().flat_map(|pair| [pair & 15, pair >> 4]).collect())
}
