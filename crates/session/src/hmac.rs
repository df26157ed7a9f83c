//! What both versions' key schedules do with an HMAC whose inner state the borrower has.

use blindnotary_engine::circuit::Hash;
use blindnotary_engine::{Demand, Engine, Owned, Role};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::Suite;
use zeroize::Zeroizing;

pub(crate) fn hash_of(suite: Suite) -> Hash {
    match suite {
        Suite::Tls12Aes128 | Suite::Tls13Aes128 => Hash::Sha256,
        Suite::Tls12Aes256 | Suite::Tls13Aes256 => Hash::Sha384,
    }
}

/// What [`prove`] needs for a message of this length.
pub(crate) fn proof_demand(hash: Hash, len: usize) -> Demand {
    std::iter::repeat_n(Demand::local(hash.rounds()), hash.blocks(len)).sum()
}

/// Commits a public message's inner hash, with a proof that it follows from the borrower's committed state.
pub(crate) async fn prove(
    engine: &mut Engine,
    link: &mut impl Link,
    hash: Hash,
    state: &Owned,
    message: &[u8],
) -> Result<Owned, Error> {
    let mut next = None;
    for addends in hash.public_addends(message) {
        next = Some(engine.local(link, hash.rounds(), next.as_ref().unwrap_or(state), &addends).await?);
    }
    Ok(next.expect("a padded message has a block").slice(0..hash.digest_len()))
}

/// A message's digest from a state that one party knows. The other party gets zeros.
pub(crate) fn resume(role: Role, hash: Hash, state: &Owned, message: &[u8]) -> Zeroizing<Vec<u8>> {
    if role == state.owner() {
        hash.resume(state.value(), message)
    } else {
        vec![0; hash.digest_len()].into()
    }
}
