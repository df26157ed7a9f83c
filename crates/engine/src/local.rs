//! A circuit that the borrower computes alone, and proves at once.

#[cfg(test)]
mod tests;

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};

use super::party::to_element;
use super::passes::{fold_keys, fold_macs, run_bits};
use super::quicksilver::{MASK, Prover, Verifier};
use super::{Demand, Engine, Owned, Secret, Wires};
use crate::circuit::{Circuit, bytes, words};
use crate::role::Role;

impl Demand {
    /// What [`Engine::local`] needs.
    pub fn local(circuit: &Circuit) -> Self {
        Self::of(Role::Borrower, circuit.results() + 8 * MASK)
    }
}

impl Engine {
    /// Runs a circuit on the borrower's wires followed by public bytes. The borrower commits every
    /// gate's result and sends a QuickSilver proof under a hashed challenge. The notary checks that
    /// against its own copy of the public bytes before it takes another step.
    pub async fn local(
        &mut self,
        link: &mut impl Link,
        circuit: &Circuit,
        private: &Owned,
        public: &[u8],
    ) -> Result<Owned, Error> {
        let inputs = Wires::concat(&[&private.wires, &self.public(public)]);
        let owner = Role::Borrower;
        if self.party.role == owner {
            let mut values = Secret::new(Vec::with_capacity(inputs.len()));
            values.extend(private.value().iter().chain(public));
            deviate!(owner, Message, &mut values[..]);
            let results = self.announce(link, &gate_results(circuit, &values)).await?;
            let mask = self.draw_own(link, MASK).await?;
            let mut prover = Prover::new(mask, self.hashed_challenge(public));
            let (value, operands) = run_bits(circuit, [&values, &results.bits], true);
            let macs = fold_macs(circuit, [&inputs.macs, &results.macs], &operands, &mut prover, |_| ());
            self.party.channel.send(&prover.proof());
            Ok(Owned { owner, wires: self.alone(&value, macs), value: value.into() })
        } else {
            let results = self.hear(link, circuit.results() / 8).await?;
            let mask = self.supply.theirs.draw(MASK);
            let challenge = self.hashed_challenge(public);
            let mut verifier = Verifier::new(&mask, *self.party.delta, challenge);
            let keys = fold_keys(circuit, [&inputs.keys, &results], &mut verifier);
            let proof = self.party.channel.recv_array(link).await?;
            self.party.require(verifier.finish().accepts(&proof), "own hashing")?;
            Ok(Owned { owner, wires: Self::unknown(keys), value: Secret::default() })
        }
    }

    /// Hashes the public bytes and every bit that the borrower has committed, its inputs included.
    fn hashed_challenge(&mut self, public: &[u8]) -> Gf128 {
        to_element(self.party.hasher("local proof").update(self.history.finalize().as_bytes()).update(public))
    }
}

fn gate_results(circuit: &Circuit, inputs: &[u8]) -> Secret<u8> {
    let mut results = Secret::new(Vec::with_capacity(circuit.results() / 32));
    circuit.run(
        &Secret::new(words(inputs)),
        |value| value,
        |_, gate, result| *result = *results.push_mut(gate.value()),
    );
    bytes(&results).into()
}
