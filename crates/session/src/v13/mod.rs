//! TLS 1.3's key schedule, split between the parties. docs/spec/tls13.md is the specification.
//!
//! One party gets each secret's inner state, and proves every inner hash under it: the notary for the handshake
//! secret, and the borrower for the later ones. Garbled circuits finish only the HMACs on the way to the client's
//! key. The borrower proves the server's key after the release.

mod circuits;
#[cfg(test)]
mod tests;

use std::iter::repeat_n;

use blindnotary_engine::circuit::Circuit;
use blindnotary_engine::{Demand, Engine, Garbled, Owned, Party, Role, Wires};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::v13::{HandshakeSecrets, Info};
use blindnotary_tls::{Group, Iv, Version};
use zeroize::Zeroizing;

use self::circuits::{CLIENT_KEY, HASH, LEN, NEXT_SECRET, SERVER_KEY};
use crate::hmac;
use crate::records::Derived;

const IV_LEN: usize = 12;

/// The garbled circuits, made ahead of the handshake.
pub(crate) struct Schedule([Garbled; 5]);

/// The schedule while the borrower reads the server's flight.
pub(crate) struct Salted {
    salt: States,
    garbled: [Garbled; 3],
}

/// HMAC's states under one secret.
struct States {
    inner: Owned,
    outer: Wires,
}

fn circuits(group: Group) -> [&'static Circuit; 5] {
    [circuits::handshake_secret(group), &NEXT_SECRET, &NEXT_SECRET, &NEXT_SECRET, &CLIENT_KEY]
}

impl Schedule {
    pub fn demand(group: Group) -> Demand {
        let proofs = |role, circuit, count| repeat_n(Demand::local_by(role, circuit), count).sum();
        // Each message fits one block. Those that a garbled circuit finishes also need their addends.
        circuits(group).into_iter().map(Demand::garbled).sum::<Demand>()
            + proofs(Role::Notary, HASH.rounds(), 3)
            + proofs(Role::Notary, HASH.digest_addends(), 1)
            + proofs(Role::Borrower, HASH.rounds(), 5)
            + proofs(Role::Borrower, HASH.digest_addends(), 3)
            + Demand::deferred(&SERVER_KEY)
    }

    pub fn prepare(party: &mut Party, group: Group) -> Self {
        Self(circuits(group).map(|circuit| party.garble(circuit)))
    }

    /// Runs from the shares of the shared secret to the handshake's traffic secrets. The notary's are zeros.
    pub async fn start(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        shares: Wires,
        hello_hash: &[u8; 32],
    ) -> Result<(HandshakeSecrets, Salted), Error> {
        let Self([handshake_secret, second_salt, garbled @ ..]) = self;
        let (states, outer) = engine.evaluate(link, handshake_secret, shares, LEN..2 * LEN).await?;
        let inner = engine.open(link, Role::Notary, states.slice(0..LEN)).await?;

        let [client, server] = Info::handshake_traffic(hello_hash);
        let client = split_mac(engine, link, [&inner, &outer], &client).await?;
        let server = split_mac(engine, link, [&inner, &outer], &server).await?;
        let secret = States { inner, outer: outer.wires().clone() };
        let salt = secret.next(engine, link, second_salt, &Info::derived()).await?;
        Ok((HandshakeSecrets { client, server }, Salted { salt, garbled }))
    }
}

impl Salted {
    /// Runs the rest as far as the client's key, and leaves the server's key, with its encryption of
    /// `fingerprint_block`, for after the release.
    pub async fn finish(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        handshake_hash: &[u8; 32],
        fingerprint_block: [u8; 16],
    ) -> Result<Derived, Error> {
        let Self { salt, garbled: [master_secret, client_traffic, client_key] } = self;
        let master = salt.next(engine, link, master_secret, &Info::master()).await?;
        let [client, server] = Info::application_traffic(handshake_hash);
        let traffic = master.next(engine, link, client_traffic, &client).await?;

        let inputs = traffic.hide(engine, link, &Info::key()).await?;
        let outer = engine.open(link, Role::Notary, traffic.outer).await?;
        let iv = split_mac(engine, link, [&traffic.inner, &outer], &Info::iv()).await?;
        // Nothing vouches for it, and a false one shows at the release.
        let client_iv = Iv::new(Version::Tls13, &engine.tell(link, Role::Notary, &iv[..IV_LEN]).await?);
        let (client_key, _) = engine.evaluate(link, client_key, inputs, 0..0).await?;

        let inner_hash = hmac::prove(engine, link, HASH, &master.inner, &server).await?;
        let inputs = Wires::concat(&[&master.outer, inner_hash.wires(), &engine.public(&fingerprint_block)]);
        engine.defer(link, &SERVER_KEY, inputs).await?;

        // The cipher takes two keys, and encrypts nothing under the second.
        let write_keys = Wires::concat(&[&client_key, &engine.public(&[0; 16])]);
        Ok(Derived { write_keys, client_iv, server_iv: None, finished: Vec::new() })
    }
}

impl States {
    /// The states of the secret that is this one's HMAC of `message`. The inner one is the borrower's, and the
    /// outer one nobody's.
    async fn next(
        &self,
        engine: &mut Engine,
        link: &mut impl Link,
        circuit: Garbled,
        message: &[u8],
    ) -> Result<Self, Error> {
        let inputs = self.hide(engine, link, message).await?;
        let (states, inner) = engine.evaluate(link, circuit, inputs, 0..LEN).await?;
        Ok(Self { inner, outer: states.slice(LEN..2 * LEN) })
    }

    /// Proves a message's inner hash, and opens none of it. Returns the inputs of a circuit that finishes it.
    async fn hide(&self, engine: &mut Engine, link: &mut impl Link, message: &[u8]) -> Result<Wires, Error> {
        let digest = hmac::prove(engine, link, HASH, &self.inner, message).await?;
        let addends = engine.local(link, HASH.digest_addends(), &digest, &[]).await?;
        Ok(Wires::concat(&[&self.outer, addends.wires()]))
    }
}

/// An HMAC for the party that has the outer state, to which the other proves and opens the inner hash. The other
/// gets zeros.
async fn split_mac(
    engine: &mut Engine,
    link: &mut impl Link,
    [inner, outer]: [&Owned; 2],
    message: &[u8],
) -> Result<Zeroizing<[u8; LEN]>, Error> {
    let digest = hmac::prove(engine, link, HASH, inner, message).await?;
    let digest = Zeroizing::new(engine.publish(link, digest).await?);
    Ok(Zeroizing::new(hmac::resume(engine.party.role(), HASH, outer, &digest).as_chunks().0[0]))
}
