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

use blindnotary_engine::circuit::Circuit;
use blindnotary_engine::{Demand, Engine, Garbled, Owned, Role, Wires};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::v13::{HandshakeSecrets, Info};
use blindnotary_tls::{Group, Iv, Version};
use zeroize::Zeroizing;

use self::circuits::{CLIENT_KEY, CLIENT_TRAFFIC_AND_KEY, HASH, LEN, NEXT_SECRET, SERVER_KEY};
use crate::hmac;
use crate::plan::Plan;
use crate::records::Derived;

const KEY_LEN: usize = 16;

/// The garbled circuits, made ahead of the handshake.
pub(crate) struct Schedule {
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
    inner: Owned,
    outer: Wires,
}

pub(crate) fn circuits(group: Group, is_chained: bool) -> Vec<&'static Circuit> {
    let first = circuits::handshake_secret(group, is_chained);
    if is_chained {
        vec![first, &NEXT_SECRET, &CLIENT_TRAFFIC_AND_KEY]
    } else {
        vec![first, &NEXT_SECRET, &NEXT_SECRET, &NEXT_SECRET, &CLIENT_KEY]
    }
}

impl Schedule {
    pub fn demand(plan: Plan) -> Demand {
        let proofs = |role, circuit, count| repeat_n(Demand::local_by(role, circuit), count).sum::<Demand>();
        // Each message fits one block. Those that a garbled circuit finishes also need their addends.
        let hidden =
            |role, count| proofs(role, HASH.rounds(), count) + proofs(role, HASH.digest_addends(), count);
        let unchained = usize::from(!plan.is_chained());
        circuits(plan.mode().group, plan.is_chained()).into_iter().map(Demand::garbled).sum::<Demand>()
            + proofs(Role::Notary, HASH.rounds(), 2)
            + hidden(Role::Notary, unchained)
            + proofs(Role::Borrower, HASH.rounds(), 2)
            + hidden(Role::Borrower, 2 + unchained)
            + Demand::deferred(&SERVER_KEY)
    }

    /// From the plan's [`circuits`], garbled.
    pub fn new(plan: Plan, garbled: Vec<Garbled>) -> Self {
        Self { is_chained: plan.is_chained(), garbled: garbled.into_iter() }
    }

    /// Runs from the shares of the shared secret to the handshake's traffic secrets. The notary's are zeros.
    pub async fn start(
        mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        shares: Wires,
        hello_hash: &[u8; 32],
    ) -> Result<(HandshakeSecrets, Salted), Error> {
        // The borrower gets the handshake secret's outer state, and the salt's inner one.
        let for_borrower = if self.is_chained { LEN..3 * LEN } else { LEN..2 * LEN };
        let (outputs, opened) = engine.evaluate(link, self.next_circuit(), shares, for_borrower).await?;
        let inner = engine.open(link, Role::Notary, outputs.slice(0..LEN)).await?;
        let secret = States { inner, outer: outputs.slice(LEN..2 * LEN) };
        let inputs = if self.is_chained {
            let salt = States { inner: opened.slice(LEN..2 * LEN), outer: outputs.slice(3 * LEN..4 * LEN) };
            salt.hide(engine, link, &Info::master()).await?
        } else {
            secret.hide(engine, link, &Info::derived()).await?
        };

        let states = [&secret.inner, &opened.slice(0..LEN)];
        let [client, server] = Info::handshake_traffic(hello_hash);
        let client = split_mac(engine, link, states, &client).await?;
        let server = split_mac(engine, link, states, &server).await?;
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
        let (outputs, inner) = engine.evaluate(link, self.next_circuit(), inputs, 0..LEN).await?;
        Ok((States { inner, outer: outputs.slice(LEN..2 * LEN) }, outputs.slice(2 * LEN..outputs.len())))
    }
}

impl Salted {
    /// Runs the rest as far as the client's key, and leaves the server's key, with its encryption of
    /// `fingerprint_block`, for after the release. Only the notary gets the client's IV.
    pub async fn finish(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        handshake_hash: &[u8; 32],
        fingerprint_block: [u8; 16],
    ) -> Result<Derived, Error> {
        let Self { states: mut master, mut schedule } = self;
        if !schedule.is_chained {
            let inputs = master.hide(engine, link, &Info::master()).await?;
            (master, _) = schedule.next_states(engine, link, inputs).await?;
        }
        let [client, server] = Info::application_traffic(handshake_hash);
        let inputs = master.hide(engine, link, &client).await?;
        let inner_hash = hmac::prove(engine, link, HASH, &master.inner, &server).await?;
        // The server's key takes many committed bits, which the borrower makes while it waits for labels.
        engine.party.channel.flush(link).await?;
        let deferred =
            Wires::concat(&[&master.outer, inner_hash.wires(), &engine.public(&fingerprint_block)]);
        engine.defer(link, &SERVER_KEY, deferred).await?;
        engine.look_ahead(link).await?;
        let (traffic, mut client_key) = schedule.next_states(engine, link, inputs).await?;

        let outer = engine.open(link, Role::Notary, traffic.outer.clone()).await?;
        let iv = split_mac(engine, link, [&traffic.inner, &outer], &Info::iv()).await?;
        if !schedule.is_chained {
            let inputs = traffic.hide(engine, link, &Info::key()).await?;
            (client_key, _) = engine.evaluate(link, schedule.next_circuit(), inputs, 0..0).await?;
        }
        // The cipher takes two keys, and encrypts nothing under the second.
        let write_keys = Wires::concat(&[&client_key, &engine.public(&[0; KEY_LEN])]);
        Ok(Derived {
            write_keys,
            client_iv: Iv::new(Version::Tls13, &*iv),
            server_iv: None,
            finished: Vec::new(),
        })
    }
}

impl States {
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
