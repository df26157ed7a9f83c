//! A circuit that one party computes alone, and proves at once.

#[cfg(test)]
pub(super) mod tests;

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};

use super::party::to_element;
use super::passes::{Planes, fold_keys, fold_macs};
use super::quicksilver::{MASK, Prover, Verifier};
use super::{Demand, Engine, Owned, Party, Secret, Wires};
use crate::circuit::{Circuit, bytes, words};
use crate::role::Role;

impl Demand {
    /// What [`Engine::local`] needs for the borrower's wires.
    pub fn local(circuit: &Circuit) -> Self {
        Self::local_by(Role::Borrower, circuit)
    }

    /// What [`Engine::local`] needs for the wires of `owner`.
    pub fn local_by(owner: Role, circuit: &Circuit) -> Self {
        Self::of(owner, circuit.results() + 8 * MASK)
    }
}

impl Engine {
    /// Runs a circuit on one party's wires followed by public bytes. That party commits every gate's
    /// result and sends a QuickSilver proof under a hashed challenge. The other checks that against
    /// its own copy of the public bytes before it takes another step.
    pub async fn local(
        &mut self,
        link: &mut impl Link,
        circuit: &Circuit,
        private: &Owned,
        public: &[u8],
    ) -> Result<Owned, Error> {
        let inputs = Wires::concat(&[&private.wires, &self.public(public)]);
        let owner = private.owner;
        if self.party.role == owner {
            let mut values = Secret::new(Vec::with_capacity(inputs.len()));
            values.extend(private.value().iter().chain(public));
            deviate!(owner, Message, &mut values[..]);
            let results = self.announce(link, &gate_results(circuit, &values)).await?;
            let mask = self.draw_own(link, MASK).await?;
            let prover = Prover::new(mask, self.hashed_challenge(owner, public));
            let (value, macs) = self.party.send_proof(
                circuit,
                [&values, &results.bits],
                [&inputs.macs, &results.macs],
                prover,
            );
            Ok(Owned { owner, wires: self.alone(&value, macs), value: value.into() })
        } else {
            let results = self.hear(link, circuit.results() / 8).await?;
            let mask = self.supply.theirs.draw(MASK);
            let challenge = self.hashed_challenge(owner, public);
            let mut verifier = Verifier::new(&mask, *self.party.delta, challenge);
            let keys = fold_keys(circuit, [&inputs.keys, &results], &mut verifier);
            self.party.check_proof(link, verifier).await?;
            Ok(Owned { owner, wires: Self::unknown(keys), value: Secret::default() })
        }
    }

    /// The notary's also covers the borrower's commitments. Its tables decide the borrower's colours, so it could
    /// otherwise work out the challenge first, and choose the input second.
    fn hashed_challenge(&mut self, prover: Role, public: &[u8]) -> Gf128 {
        let [borrowers, notarys] = self.history.each_ref().map(blake3::Hasher::finalize);
        match prover {
            Role::Borrower => self.party.hashed_challenge(borrowers, public),
            Role::Notary => self.party.hashed_challenge(notarys, &[borrowers.as_bytes(), public].concat()),
        }
    }
}

impl Party {
    /// Hashes the prover's `history`, which covers every bit that it has committed, and the `rest` of its claim.
    pub(super) fn hashed_challenge(&mut self, history: blake3::Hash, rest: &[u8]) -> Gf128 {
        to_element(self.hasher("local proof").update(history.as_bytes()).update(rest))
    }

    /// Proves a circuit whose results are committed. Returns its outputs, and their MACs.
    pub(super) fn send_proof(
        &mut self,
        circuit: &Circuit,
        values: Planes<u8>,
        macs: Planes<Gf128>,
        mut prover: Prover,
    ) -> (Vec<u8>, Vec<Gf128>) {
        let outputs = fold_macs(circuit, values, macs, &mut prover);
        self.channel.send(&prover.proof());
        outputs
    }

    /// Checks what the other party's [`send_proof`](Self::send_proof) sent, once the circuit has been folded.
    pub(super) async fn check_proof(
        &mut self,
        link: &mut impl Link,
        verifier: Verifier,
    ) -> Result<(), Error> {
        let proof = self.channel.recv_array(link).await?;
        self.require(verifier.finish().accepts(&proof), "own hashing")
    }
}

pub(super) fn gate_results(circuit: &Circuit, inputs: &[u8]) -> Secret<u8> {
    let mut results = Secret::new(Vec::with_capacity(circuit.results() / 32));
    let outputs = circuit.run(
        &Secret::new(words(inputs)),
        |value| value,
        |_, gate, result| {
            *result = gate.value();
            results.push(*result);
        },
    );
    drop(Secret::new(outputs));
    bytes(&results).into()
}
