//! TLS 1.2's key schedule, split between the parties.
//!
//! The blocks that hold secrets are finished in a garbled circuit, and every other HMAC is public.
//! Most hashing goes unproved, because a false hash leaves the session with keys that nobody has, as
//! a false share of the pre-master secret does. The borrower proves those that tie the session to one
//! handshake: the write keys to its randoms, and Finished to its hash.

mod circuits;
mod split_mac;
#[cfg(test)]
mod tests;

use std::iter::repeat_n;

use blindnotary_engine::circuit::{Circuit, Hash};
use blindnotary_engine::{Demand, Engine, Garbled, Role, Wires};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::v12::{Exchange, finished_message};
use blindnotary_tls::{Iv, Mode, Version};

use self::circuits::{MASTER_LEN, key_blocks};
use self::split_mac::SplitMac;
use crate::hmac::{hash_of, proof_demand};
use crate::records::Derived;

/// "key expansion" and both randoms.
const KEY_BLOCK_SEED_LEN: usize = 13 + 64;
/// "client finished", which the handshake's hash follows.
const FINISHED_LABEL_LEN: usize = 15;

pub(crate) fn circuits(mode: Mode) -> [&'static Circuit; 3] {
    let hash = hash_of(mode.suite);
    [circuits::pre_master(hash, mode.group), circuits::master(hash), circuits::write_keys(hash)]
}

/// What the schedule needs of the engine.
pub(crate) fn demand(mode: Mode) -> Demand {
    let hash = hash_of(mode.suite);
    let len = hash.digest_len();
    let [under_pre_master, under_master] = match hash {
        Hash::Sha256 => [3, 5],
        Hash::Sha384 => [1, 4],
    };
    circuits(mode).into_iter().map(Demand::garbled).sum::<Demand>()
        + Demand::of(Role::Borrower, 8 * len)
        + repeat_n(proof_demand(hash, len + KEY_BLOCK_SEED_LEN), key_blocks(hash)).sum()
        + proof_demand(hash, len + FINISHED_LABEL_LEN + len)
        + SplitMac::demand(hash, 1, under_pre_master)
        + SplitMac::demand(hash, key_blocks(hash), under_master)
}

/// Runs the schedule from the shares of the pre-master secret, and its [`circuits`], garbled.
pub(crate) async fn derive(
    engine: &mut Engine,
    link: &mut impl Link,
    garbled: Vec<Garbled>,
    shares: Wires,
    exchange: &Exchange,
) -> Result<Derived, Error> {
    let hash = hash_of(exchange.suite);
    let Ok([pre_master, master, write_keys]) = <[_; 3]>::try_from(garbled) else {
        unreachable!("there are three")
    };
    let mut mac = SplitMac::new(engine, link, hash, pre_master, shares).await?;

    let seed = exchange.master_seed();
    let a1 = mac.public(engine, link, &seed).await?;
    let inner = mac.commit(engine, link, &[&a1[..], &seed].concat()).await?;
    let first_block = mac.hide(engine, link, inner).await?;
    let mut rest = Vec::new();
    if hash.digest_len() < MASTER_LEN {
        let a2 = mac.public(engine, link, &a1).await?;
        rest = mac.public(engine, link, &[&a2[..], &seed].concat()).await?;
        rest.truncate(MASTER_LEN - hash.digest_len());
    }
    let inputs = Wires::concat(&[mac.outer(), first_block.wires(), &engine.public(&rest)]);
    let mac = SplitMac::new(engine, link, hash, master, inputs).await?;
    expand(engine, link, mac, write_keys, exchange).await
}

/// The key block and the client's Finished, which share their round trips.
async fn expand(
    engine: &mut Engine,
    link: &mut impl Link,
    mut mac: SplitMac,
    circuit: Garbled,
    exchange: &Exchange,
) -> Result<Derived, Error> {
    let seed = exchange.key_block_seed();
    let finished_seed = exchange.client_finished_seed();
    let inner = [mac.announce(engine, link, &seed).await?, mac.announce(engine, link, &finished_seed).await?];
    let [a1, finished_a1] = mac.finish(engine, link, inner).await?;
    let inner = mac.prove(engine, link, &[&a1[..], &seed].concat()).await?;
    let first_block = mac.hide(engine, link, inner).await?;
    let finished = mac.prove(engine, link, &[&finished_a1[..], &finished_seed].concat()).await?;
    let inner = [engine.publish(link, finished).await?, mac.announce(engine, link, &a1).await?];
    let [finished, a2] = mac.finish(engine, link, inner).await?;

    let second_message = [&a2[..], &seed].concat();
    let keys_len = 2 * exchange.suite.key_len();
    let (blocks, ivs) = if keys_len == a1.len() {
        let inputs = Wires::concat(&[mac.outer(), first_block.wires()]);
        let (blocks, _) = engine.evaluate(link, circuit, inputs, 0..0).await?;
        (blocks, mac.public(engine, link, &second_message).await?)
    } else {
        // The second block has the end of the server's key, and then the IVs. Were it the first block
        // again, they would be a part of the client's key.
        engine.party.require(a2 != a1, "repeated hash")?;
        let inner = mac.prove(engine, link, &second_message).await?;
        let second_block = mac.hide(engine, link, inner).await?;
        let inputs = Wires::concat(&[mac.outer(), first_block.wires(), second_block.wires()]);
        let (blocks, ivs) = engine.evaluate(link, circuit, inputs, keys_len..keys_len + 8).await?;
        (blocks, engine.publish(link, ivs).await?)
    };
    Ok(Derived {
        write_keys: blocks.slice(0..keys_len),
        client_iv: Iv::new(Version::Tls12, &ivs),
        server_iv: Some(Iv::new(Version::Tls12, &ivs[4..])),
        finished: finished_message(&finished),
    })
}
