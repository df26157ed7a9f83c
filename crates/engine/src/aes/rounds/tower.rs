//! The rest of a round whose S-boxes are towers. The borrower's last nibbles travel with its next announcement, so
//! the round takes one round trip.

use blindnotary_crypto::widened;
use blindnotary_mpc::{Error, Link};

use super::{Rounds, constants};
use crate::aes::tower::Tower;
use crate::{Engine, Role, xor_bytes};

/// The flights of one round.
pub(super) const FLIGHTS: usize = 2;

impl Rounds {
    /// From a round's public offsets to this party's shares of its S-boxes' outputs. Any nibbles are accepted.
    pub(super) async fn invert(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        tower: &Tower,
        offsets: &[u8],
    ) -> Result<(), Error> {
        let role = engine.party.role;
        let sboxes = || tower.shares.iter().zip(offsets);
        let norms = sboxes().map(|(shares, &offset)| shares.masked_norm(offset, constants(role)));
        let mut norms = send_nibbles(engine, norms.collect());
        self.end_flight(engine, link).await?;
        let len = norms.len();
        xor_bytes(&mut norms, &engine.party.channel.recv(link, len).await?);
        let norms = unpack(&norms);

        let theirs = if role == Role::Borrower {
            let inverses = sboxes().zip(&norms).map(|((shares, _), &norm)| shares.masked_inverse(norm));
            send_nibbles(engine, inverses.collect());
            Vec::new()
        } else {
            unpack(&engine.party.channel.recv(link, len).await?)
        };
        widened(
            #[inline(always)]
            || {
                for (sbox, ((shares, &offset), &norm)) in sboxes().zip(&norms).enumerate() {
                    self.results.push(shares.output(offset, norm, theirs.get(sbox).copied()));
                }
            },
        );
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

fn unpack(packed: &[u8]) -> Vec<u8> {
    packed.iter().flat_map(|pair| [pair & 15, pair >> 4]).collect()
}
