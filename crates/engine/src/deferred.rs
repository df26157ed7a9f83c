//! A circuit on shared wires that the borrower computes alone once the release has opened them. Nothing of it is
//! garbled: the borrower proves it as it does a [local](crate::local) one, and opens its outputs to the notary.

#[cfg(test)]
mod tests;

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};

use crate::circuit::{Blocks, Circuit};
use crate::local::gate_results;
use crate::passes::Pass;
use crate::quicksilver::{MASK, PROOF, Prover, Verifier};
use crate::supply::Seeds;
use crate::wires::{Held, Wires, shift_keys, xor_bytes};
use crate::{Demand, Engine, Party, Role, Secret};

/// A circuit whose inputs are fixed, and whose random committed bits are set aside.
pub(super) struct Deferred {
    pub circuit: &'static Circuit,
    pub inputs: Wires,
    /// Of the borrower's base OTs, and of its commitments up to the inputs.
    history: blake3::Hash,
    side: Side,
}

enum Side {
    Borrower {
        results: Held,
        mask: Held,
    },
    /// The keys of both, which would take megabytes while the notary waits.
    Notary(Seeds),
}

impl Demand {
    /// What [`Engine::defer`] needs.
    pub fn deferred(circuit: &Circuit) -> Self {
        Self::local(circuit).set_aside()
    }
}

impl Engine {
    /// Leaves a circuit for after the release, which will open its `inputs` to the borrower.
    ///
    /// # Panics
    /// If a circuit has been deferred already.
    pub async fn defer(
        &mut self,
        link: &mut impl Link,
        circuit: &'static Circuit,
        inputs: Wires,
    ) -> Result<(), Error> {
        assert!(self.deferred.is_none(), "a session defers one circuit");
        let len = circuit.results() / 8;
        let side = match self.party.role {
            Role::Borrower => {
                let own = &mut self.supply.own;
                let [results, mask] = own.shelf.take_aside(len + MASK).split(len);
                let results = own.hold(&mut self.party.channel, link, results).await?;
                Side::Borrower { results, mask: own.hold(&mut self.party.channel, link, mask).await? }
            }
            Role::Notary => Side::Notary(self.supply.theirs.set_aside(len + MASK)),
        };
        let history = self.history[Role::Borrower as usize].finalize();
        self.deferred = Some(Box::new(Deferred { circuit, inputs, history, side }));
        Ok(())
    }
}

impl Deferred {
    /// For the borrower: commits every gate's result on these input values, proves them, and opens the outputs.
    pub async fn prove(self, party: &mut Party, link: &mut impl Link, values: &[u8]) -> Result<(), Error> {
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut values = Secret::new(values.to_vec());
        deviate!(Role::Borrower, Message, &mut values[..]);
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut bits = gate_results(self.circuit, &values);
        deviate!(Role::Borrower, Commitment, &mut bits[..]);
        let Side::Borrower { results, mask } = self.side else { unreachable!("only the borrower proves") };
        let mut masked = results.bits.clone();
        xor_bytes(&mut masked, &bits);
        party.channel.send(&masked);
        party.channel.flush(link).await?;

        let prover = Prover::new(mask, challenge(party, self.history, &masked));
        let (shares, macs) =
            party.send_proof(self.circuit, [&values, &bits], [&self.inputs.macs, &results.macs], prover);
        open(party, &Wires { shares, macs, keys: Vec::new() });
        party.channel.flush(link).await
    }

    /// For the notary: checks that, and returns the outputs.
    pub async fn check(self, party: &mut Party, link: &mut impl Link) -> Result<Secret<u8>, Error> {
        let Side::Notary(seeds) = self.side else { unreachable!("only the notary checks") };
        let masked = party.channel.recv(link, self.circuit.results() / 8).await?;
        // A borrower that stops halfway must not cost the notary this work.
        party.channel.await_messages(link, PROOF).await?;
        let mut verifier = Verifier::unmasked(*party.delta, challenge(party, self.history, &masked));
        let outputs = fold_keys(self.circuit, &self.inputs.keys, seeds, &masked, &mut verifier);
        party.check_proof(link, verifier).await?;
        let opening = party.opening();
        party.recv_opening(link, opening, &[Engine::unknown(outputs).view()]).await
    }
}

/// Folds the constraints as the results' keys are made, which then never leave the cache. The mask's keys follow
/// them. Returns the outputs' keys.
fn fold_keys(
    circuit: &Circuit,
    inputs: &[Gf128],
    seeds: Seeds,
    mut masked: &[u8],
    verifier: &mut Verifier,
) -> Vec<Gf128> {
    const AT_ONCE: usize = 512;
    let delta = verifier.delta();
    let mut fold = |keys: [&mut [Blocks]; 3]| verifier.bundle(keys);
    let mut pass = Pass::new(circuit, inputs, delta, Some(&mut fold));
    let mut keys = Secret::new(Vec::with_capacity(AT_ONCE));
    seeds.read(|mut run| {
        while !run.is_empty() {
            let wanted = if masked.is_empty() { 8 * MASK } else { AT_ONCE.min(8 * masked.len()) };
            let taken = run.split_off(..run.len().min(wanted - keys.len())).expect("it has that many");
            assert!(!taken.is_empty(), "the mask comes last");
            keys.extend_from_slice(taken);
            if keys.len() == wanted
                && let Some(masked) = masked.split_off(..wanted / 8)
            {
                shift_keys(&mut keys, masked, delta);
                pass.feed(&keys);
                keys.clear();
            }
        }
    });
    let outputs = pass.finish(&[]);
    verifier.add_mask(&keys);
    outputs
}

/// Covers the commitment to the results too, or the borrower could choose false ones whose errors cancel.
fn challenge(party: &mut Party, history: blake3::Hash, masked: &[u8]) -> Gf128 {
    party.hashed_challenge(history, masked)
}

fn open(party: &mut Party, outputs: &Wires) {
    let mut opening = party.opening();
    opening.add(outputs.view());
    party.send_opening(opening);
}
