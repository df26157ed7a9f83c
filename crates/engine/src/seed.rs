//! The seed that the borrower draws for some constraints, once their wires are committed.

use blindnotary_crypto::{Gf128, random};
use blindnotary_mpc::{Error, Link};

use crate::{Party, Role};

/// A seed that the notary could neither foresee nor try again, unlike a hashed one. Only such a seed may give
/// coefficients of fewer than 128 bits, so those take this type, and only [`exchange`](Self::exchange) makes one.
#[derive(Clone, Copy)]
pub(super) struct FreshSeed(Gf128);

impl FreshSeed {
    /// The borrower draws a seed and sends it, and the notary receives that.
    pub async fn exchange(party: &mut Party, link: &mut impl Link) -> Result<Self, Error> {
        let seed = if party.role == Role::Borrower {
            #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
            let mut seed = random();
            deviate!(Role::Borrower, Seed, &mut seed);
            party.channel.send(&seed);
            seed
        } else {
            party.channel.recv_array(link).await?
        };
        Ok(Self(Gf128::from_bytes(seed)))
    }

    #[cfg(test)]
    pub fn pretend(seed: Gf128) -> Self {
        Self(seed)
    }

    pub fn get(self) -> Gf128 {
        self.0
    }
}
