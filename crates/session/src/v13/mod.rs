//! TLS 1.3's key schedule, split between the parties. docs/spec/tls13.md is the specification.
//!
//! One party gets each secret's inner state, and proves every inner hash under it: the notary for the handshake
//! secret, and the borrower for the later ones. Garbled circuits finish only the HMACs on the way to the client's
//! key. The borrower proves the server's key after the release.
//!
//! A *chained* schedule also garbles the two inner hashes whose messages are constants, which spares two round trips.

mod circuits;
#[cfg(test)]
mod tests;

use std::iter::repeat_n;

use blindnotary_engine::circuit::{Circuit, Hash};
use blindnotary_engine::{Demand, Engine, Garbled, Owned, Role, Wires};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::v13::{HandshakeSecrets, Info};
use blindnotary_tls::{Iv, Mode, Suite, Version};
use zeroize::Zeroizing;

use crate::hmac::{self, hash_of};
use crate::plan::Plan;
use crate::records::Derived;

/// The garbled circuits, made ahead of the handshake.
pub(crate) struct Schedule {
    suite: Suite,
    is_chained: bool,
    /// Those that have yet to be evaluated.
    garbled: std::vec::IntoIter<Garbled>,
}

/// The schedule while the borrower reads the server's flight.
pub(crate) struct Salted {
    /// Of the master secret's salt, or in a chained schedule of that secret itself.
    states: States,
    schedule: Schedule,
}

/// HMAC's states under one secret.
struct States {
    hash: Hash,
    inner: Owned,
    outer: Wires,
}

pub(crate) fn circuits(mode: Mode, is_chained: bool) -> Vec<&'static Circuit> {
    let (first, next) = (circuits::handshake_secret(mode, is_chained), circuits::next_secret(mode.suite));
    if is_chained {
        vec![first, next, circuits::client_traffic_and_key(mode.suite)]
    } else {
        vec![first, next, next, next, circuits::client_key(mode.suite)]
    }
}

impl Schedule {
    pub fn demand(plan: Plan) -> Demand {
        let (suite, hash) = (plan.mode().suite, hash_of(plan.mode().suite));
        let proofs = |role, circuit, count| repeat_n(Demand::local_by(role, circuit), count).sum::<Demand>();
        // Each message fits one block. Those that a garbled circuit finishes also need their addends.
        let hidden =
            |role, count| proofs(role, hash.rounds(), count) + proofs(role, hash.digest_addends(), count);
        let unchained = usize::from(!plan.is_chained());
        circuits(plan.mode(), plan.is_chained()).into_iter().map(Demand::garbled).sum::<Demand>()
            + proofs(Role::Notary, hash.rounds(), 2)
            + hidden(Role::Notary, unchained)
            + proofs(Role::Borrower, hash.rounds(), 2)
            + hidden(Role::Borrower, 2 + unchained)
            + Demand::deferred(circuits::server_key(suite))
    }

    /// From the plan's [`circuits`], garbled.
    pub fn new(plan: Plan, garbled: Vec<Garbled>) -> Self {
        Self { suite: plan.mode().suite, is_chained: plan.is_chained(), garbled: garbled.into_iter() }
    }

    /// Runs from the shares of the shared secret to the handshake's traffic secrets. The notary's are zeros.
    pub async fn start(
        mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        shares: Wires,
        hello_hash: &[u8],
    ) -> Result<(HandshakeSecrets, Salted), Error> {
        let (hash, info) = (hash_of(self.suite), Info(self.suite));
        let len = hash.state_len();
        // The borrower gets the handshake secret's outer state, and the salt's inner one.
        let for_borrower = if self.is_chained { len..3 * len } else { len..2 * len };
        let (outputs, opened) = engine.evaluate(link, self.next_circuit(), shares, for_borrower).await?;
        let inner = engine.open(link, Role::Notary, outputs.slice(0..len)).await?;
        let secret = States { hash, inner, outer: outputs.slice(len..2 * len) };
        let inputs = if self.is_chained {
            let salt =
                States { hash, inner: opened.slice(len..2 * len), outer: outputs.slice(3 * len..4 * len) };
            salt.hide(engine, link, &info.master()).await?
        } else {
            secret.hide(engine, link, &info.derived()).await?
        };

        let states = [&secret.inner, &opened.slice(0..len)];
        let [client, server] = info.handshake_traffic(hello_hash);
        let client = split_mac(engine, link, hash, states, &client).await?;
        let server = split_mac(engine, link, hash, states, &server).await?;
        let (states, _) = self.next_states(engine, link, inputs).await?;
        Ok((HandshakeSecrets { client, server }, Salted { states, schedule: self }))
    }

    fn next_circuit(&mut self) -> Garbled {
        self.garbled.next().expect("each step has its circuit")
    }

    /// Evaluates the next circuit, whose outputs start with a secret's states. The inner one is the borrower's, and
    /// the outer one nobody's. Also returns the other outputs.
    async fn next_states(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        inputs: Wires,
    ) -> Result<(States, Wires), Error> {
        let (hash, len) = (hash_of(self.suite), hash_of(self.suite).state_len());
        let (outputs, inner) = engine.evaluate(link, self.next_circuit(), inputs, 0..len).await?;
        Ok((
            States { hash, inner, outer: outputs.slice(len..2 * len) },
            outputs.slice(2 * len..outputs.len()),
        ))
    }
}

impl Salted {
    /// Runs the rest as far as the client's key, and leaves the server's key, with its encryption of
    /// `fingerprint_block`, for after the release. Only the notary gets the client's IV.
    pub async fn finish(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        handshake_hash: &[u8],
        fingerprint_block: [u8; 16],
    ) -> Result<Derived, Error> {
        let Self { states: mut master, mut schedule } = self;
        let (suite, hash, info) = (schedule.suite, master.hash, Info(schedule.suite));
        if !schedule.is_chained {
            let inputs = master.hide(engine, link, &info.master()).await?;
            (master, _) = schedule.next_states(engine, link, inputs).await?;
        }
        let [client, server] = info.application_traffic(handshake_hash);
        let inputs = master.hide(engine, link, &client).await?;
        let inner_hash = hmac::prove(engine, link, hash, &master.inner, &server).await?;
        // The server's key takes many committed bits, which the borrower makes while it waits for labels.
        engine.party.channel.flush(link).await?;
        let deferred =
            Wires::concat(&[&master.outer, inner_hash.wires(), &engine.public(&fingerprint_block)]);
        engine.defer(link, circuits::server_key(suite), deferred).await?;
        engine.look_ahead(link).await?;
        let (traffic, mut client_key) = schedule.next_states(engine, link, inputs).await?;

        let outer = engine.open(link, Role::Notary, traffic.outer.clone()).await?;
        let iv = split_mac(engine, link, hash, [&traffic.inner, &outer], &info.iv()).await?;
        if !schedule.is_chained {
            let inputs = traffic.hide(engine, link, &info.key()).await?;
            (client_key, _) = engine.evaluate(link, schedule.next_circuit(), inputs, 0..0).await?;
        }
        // The cipher takes two keys, and encrypts nothing under the second.
        let write_keys = Wires::concat(&[&client_key, &engine.public(&vec![0; suite.key_len()])]);
        Ok(Derived {
            write_keys,
            client_iv: Iv::new(Version::Tls13, &iv),
            server_iv: None,
            finished: Vec::new(),
        })
    }
}

impl States {
    /// Proves a message's inner hash, and opens none of it. Returns the inputs of a circuit that finishes it.
    async fn hide(&self, engine: &mut Engine, link: &mut impl Link, message: &[u8]) -> Result<Wires, Error> {
        let digest = hmac::prove(engine, link, self.hash, &self.inner, message).await?;
        let addends = engine.local(link, self.hash.digest_addends(), &digest, &[]).await?;
        Ok(Wires::concat(&[&self.outer, addends.wires()]))
    }
}

/// An HMAC for the party that has the outer state, to which the other proves and opens the inner hash. The other
/// gets zeros.
async fn split_mac(
    engine: &mut Engine,
    link: &mut impl Link,
    hash: Hash,
    [inner, outer]: [&Owned; 2],
    message: &[u8],
) -> Result<Zeroizing<Vec<u8>>, Error> {
    let digest = hmac::prove(engine, link, hash, inner, message).await?;
    let digest = Zeroizing::new(engine.publish(link, digest).await?);
    Ok(hmac::resume(engine.party.role(), hash, outer, &digest))
}
