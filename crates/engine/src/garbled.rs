//! Shares from a garbled circuit. The notary garbles; its share of each gate's result is the
//! permute bit, and the borrower's is its label's colour. No label ever goes back.

use std::ops::Range;

use blindnotary_crypto::{Gf128, Prg, Tccr};
use blindnotary_mpc::gate::{self, Chain, Evaluator, Garbler};
use blindnotary_mpc::{Error, Link};

use super::party::to_element;
use super::passes::{SharedCircuit, constant, run_bits, run_tags};
use super::wires::{bit, bits, elements};
use super::{Demand, Engine, Owned, Party, Secret, Wires};
use crate::channel::{Incoming, Outgoing};
use crate::circuit::Circuit;
use crate::role::Role;

/// A circuit whose tables are on their way.
pub struct Garbled {
    circuit: &'static Circuit,
    side: Side,
}

enum Side {
    /// `labels` has each input's label for 0, then the offset.
    Garbler {
        tables: Outgoing,
        labels: Secret<Gf128>,
        permute_bits: Secret<u8>,
    },
    Evaluator {
        tables: Incoming,
        hash_key: Gf128,
    },
}

impl Demand {
    /// What [`Engine::evaluate`] needs.
    pub fn garbled(circuit: &Circuit) -> Self {
        let labels = 2 * size_of::<Gf128>() * circuit.input_bits();
        Self::each(circuit.results())
            + Self::bulk(gate::tables_len(circuit.ands()) + labels)
            + Self::tested(circuit.input_bits() + circuit.results())
    }
}

/// Runs a circuit on labels, and returns the low bit of each gate's result.
fn colours(
    circuit: &Circuit,
    inputs: &[Gf128],
    one: Gf128,
    mut run: impl FnMut(&[Chain], &mut [gate::Word]),
) -> Secret<u8> {
    let mut colours = Secret::new(Vec::with_capacity(circuit.results() / 8));
    let outputs = circuit.run_batches(
        inputs.as_chunks().0,
        |value| constant(value, one),
        |batch, results| {
            run(&batch.chains(), results);
            for labels in results {
                let word = labels.iter().rev().fold(0, |word, label| word << 1 | u32::from(label.bit(0)));
                colours.extend(word.to_le_bytes());
            }
        },
    );
    drop(Secret::new(outputs));
    colours
}

impl Party {
    /// Garbles a circuit ahead of its inputs, under an offset of its own.
    pub fn garble(&mut self, circuit: &'static Circuit) -> Garbled {
        let hash_key = to_element(&self.hasher("garbling"));
        let side = match self.role {
            Role::Notary => {
                let mut labels = Secret::new(Prg::from_os().blocks(circuit.input_bits() + 1));
                let (offset, inputs) = labels.split_last_mut().expect("the offset was drawn");
                offset.0 |= 1;
                let mut garbler = Garbler::new(Tccr::new(hash_key), *offset, circuit.ands());
                let permute_bits = colours(circuit, inputs, *offset, |from, to| garbler.run(from, to));
                #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
                let mut tables = garbler.finish();
                deviate!(Role::Notary, Tables, &mut tables);
                Side::Garbler { tables: self.channel.post_early(tables), labels, permute_bits }
            }
            Role::Borrower => {
                Side::Evaluator { tables: self.channel.expect(gate::tables_len(circuit.ands())), hash_key }
            }
        };
        Garbled { circuit, side }
    }
}

impl Engine {
    /// Evaluates a circuit and returns its outputs, with the bytes `for_borrower` opened to it.
    ///
    /// That opening travels with the labels, ahead of the borrower's commitment to its colours. This
    /// is the one exception to the ordering rule. It is safe because the notary's shares of the
    /// outputs are fixed by the tables and the committed inputs: the borrower can't make it wrong.
    pub async fn evaluate(
        &mut self,
        link: &mut impl Link,
        garbled: Garbled,
        inputs: Wires,
        for_borrower: Range<usize>,
    ) -> Result<(Wires, Owned), Error> {
        let role = self.party.role;
        let circuit = garbled.circuit;
        let len = circuit.results() / 8;
        // Each party does what it can while the other has the turn: the borrower now, and the notary below.
        let mut keys = None;
        let held = if role == Role::Borrower {
            keys = Some(self.while_waiting(link, len).await?);
            let random = self.draw_own(link, len).await?;
            let shares = self.gate_shares(link, garbled, &inputs).await?;
            // The notary's commitment is right behind its labels. With that read, the answer is one flight.
            self.party.channel.await_messages(link, len).await?;
            let held = self.announce_with(random, &shares);
            self.party.channel.flush(link).await?;
            held
        } else {
            let shares = self.gate_shares(link, garbled, &inputs).await?;
            self.party.channel.flush(link).await?;
            self.announce(link, &shares).await?
        };
        let macs = run_tags(circuit, [&inputs.macs, &held.macs], Gf128::ZERO, |_, _, _| ());
        let (shares, _) = run_bits(circuit, [&inputs.shares, &held.bits], role == Role::Notary);
        let mut outputs = Wires { shares, keys: vec![Gf128::ZERO; macs.len()], macs };
        if role == Role::Notary {
            self.open(link, Role::Borrower, outputs.slice(for_borrower.clone())).await?;
        }

        let keys = match keys {
            Some(keys) => keys,
            None => self.while_waiting(link, len).await?,
        };
        let keys = self.hear_with(link, keys).await?;
        let results = self.join(held, keys);
        outputs.keys = run_tags(circuit, [&inputs.keys, &results.keys], *self.party.delta, |_, _, _| ());
        let opened = outputs.slice(for_borrower);
        let opened = match role {
            Role::Borrower => self.open(link, Role::Borrower, opened).await?,
            Role::Notary => Owned { owner: Role::Borrower, wires: opened, value: Secret::default() },
        };
        self.list.push(SharedCircuit { circuit, inputs, results });
        self.challenge(link).await?;
        Ok((outputs, opened))
    }

    /// Ends this party's flight. Behind it, folds the last circuit and draws `len` bytes of the other party's keys.
    async fn while_waiting(&mut self, link: &mut impl Link, len: usize) -> Result<Secret<Gf128>, Error> {
        self.party.channel.end_flight(link).await?;
        self.fold_challenged();
        Ok(self.supply.theirs.draw(len))
    }

    /// Transfers each input's label, chosen by the borrower's committed share, and evaluates.
    async fn gate_shares(
        &mut self,
        link: &mut impl Link,
        Garbled { circuit, side }: Garbled,
        inputs: &Wires,
    ) -> Result<Secret<u8>, Error> {
        let mut transfer = self.party.transfer("input labels");
        let delta = *self.party.delta;
        let channel = &mut self.party.channel;
        match side {
            Side::Garbler { tables, labels, permute_bits } => {
                channel.deliver(link, tables).await?;
                let offset = labels[circuit.input_bits()];
                transfer.offer(&inputs.their_keys(delta), delta, |i, [zero, one]| {
                    let label = labels[i] ^ offset.mask(bit(&inputs.shares, i));
                    channel.send([zero ^ label, one ^ label ^ offset].map(Gf128::to_bytes).as_flattened());
                });
                Ok(permute_bits)
            }
            Side::Evaluator { tables, hash_key } => {
                let tables = channel.collect(link, tables).await?;
                let sealed: Vec<Gf128> =
                    elements(&channel.recv(link, 32 * circuit.input_bits()).await?).collect();
                let chosen = sealed.chunks(2).zip(bits(&inputs.shares));
                let chosen = chosen.map(|(pair, choice)| pair[0] ^ (pair[0] ^ pair[1]).mask(choice));
                let mut labels: Secret<Gf128> = Secret::new(chosen.collect());
                transfer.choose(&inputs.macs, |i, pad| labels[i] ^= pad);
                let mut evaluator = Evaluator::new(Tccr::new(hash_key), &tables);
                Ok(colours(circuit, &labels, Gf128::ZERO, |from, to| evaluator.run(from, to)))
            }
        }
    }
}
