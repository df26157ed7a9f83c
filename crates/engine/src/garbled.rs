//! Shares from a garbled circuit. The notary garbles; its share of each gate's result is the
//! permute bit, and the borrower's is its label's colour. No label ever goes back.
//!
//! The notary commits all its shares, and the borrower only those of the outputs. Against each of those bits the notary
//! transfers the circuit's offset. The output's label plus what the borrower gets is then a block that the notary knows,
//! and the block for the other bit differs by the offset. The final comparison covers a hash of these blocks.

#[cfg(test)]
mod tests;

use std::mem::take;
use std::ops::Range;

use blindnotary_crypto::{Gf128, Prg, Tccr, random};
use blindnotary_mpc::gate::{self, Chain, Evaluator, Garbler};
use blindnotary_mpc::{Error, Link};
use zeroize::Zeroizing;

use super::gates::{Colouring, Colours, Gates};
use super::party::to_element;
use super::passes::{constant, run_bits, run_tags};
use super::transfer::Transfer;
use super::wires::{Held, bit, bits, elements, shift_keys, xor_bytes};
use super::{Demand, Engine, Owned, Party, Secret, Wires};
use crate::channel::{Incoming, Outgoing};
use crate::circuit::Circuit;
use crate::role::{Role, notary_only};

/// Name the hashes of the transfers: of the inputs' labels, and of the offset against the outputs.
const TRANSFERS: [&str; 2] = ["input labels", "output blocks"];

/// A circuit whose tables are on their way.
pub struct Garbled {
    keyed: Keyed,
    side: Side,
}

/// A circuit, with the keys of its hashes: for the tables, and for the transfers in which colours choose.
#[derive(Clone, Copy)]
struct Keyed {
    circuit: &'static Circuit,
    keys: [Gf128; 2],
}

enum Side {
    Garbler { tables: Outgoing, seed: Seed, run: Run },
    Evaluator { tables: Incoming },
}

/// The key and the stream of the generator from which the notary garbles one circuit.
type Seed = Zeroizing<[Gf128; 2]>;

/// What a party has from a run on labels.
struct Run {
    colours: Colours,
    /// The outputs' labels. The notary has those for 0.
    outputs: Secret<Gf128>,
}

impl Demand {
    /// What [`Engine::evaluate`] needs.
    pub fn garbled(circuit: &Circuit) -> Self {
        let blocks = 2 * circuit.input_bits() + circuit.output_bits();
        Self::of(Role::Notary, circuit.results())
            + Self::of(Role::Borrower, circuit.output_bits())
            + Self::bulk(gate::tables_len(circuit.ands()) + size_of::<Gf128>() * blocks)
            + Self::tested(circuit.input_bits() + circuit.results())
    }
}

impl Keyed {
    /// Runs the circuit on labels. Only the notary has an `offset`.
    fn run(
        self,
        inputs: &[Gf128],
        offset: Option<Gf128>,
        run: &mut dyn FnMut(&[Chain], &mut [gate::Word]),
    ) -> Run {
        let mut colouring = Colouring::new(self.circuit, offset, Transfer::new(self.keys[1]));
        let outputs = self.circuit.run_batches(
            inputs.as_chunks().0,
            |value, word| constant(value, offset.unwrap_or(Gf128::ZERO), word),
            &mut |batch, results| {
                run(batch.chains(&mut [Chain::EMPTY; _]), results);
                colouring.extend(results);
            },
        );
        Run { colours: colouring.finish(), outputs: outputs.into_flattened().into() }
    }

    /// Each input's label for 0, the offset, and the rest of the generator.
    fn labels(self, seed: &Seed) -> (Secret<Gf128>, Zeroizing<Gf128>, Prg) {
        let mut prg = Prg::stream(seed[0], seed[1].0 as u64);
        (prg.blocks(self.circuit.input_bits()).into(), Gf128(prg.block().0 | 1).into(), prg)
    }

    /// The tables, and the notary's run.
    fn garble(self, seed: &Seed) -> (Vec<u8>, Run) {
        notary_only();
        let (inputs, offset, prg) = self.labels(seed);
        let mut garbler = Garbler::new(Tccr::new(self.keys[0]), *offset, prg, self.circuit.ands());
        let run = self.run(&inputs, Some(*offset), &mut |from, to| garbler.run(from, to));
        (garbler.finish(), run)
    }
}

impl Party {
    /// Garbles a circuit ahead of its inputs, under an offset of its own. The first one's tables start to travel while
    /// the next is garbled.
    pub async fn garble(
        &mut self,
        link: &mut impl Link,
        circuit: &'static Circuit,
    ) -> Result<Garbled, Error> {
        let keyed = Keyed { circuit, keys: ["garbling", "colours"].map(|it| to_element(&self.hasher(it))) };
        let side = match self.role {
            Role::Notary => {
                let seed = Seed::new([random(), random()].map(Gf128::from_bytes));
                #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
                let (mut tables, run) = keyed.garble(&seed);
                deviate!(Role::Notary, Tables, &mut tables);
                Side::Garbler { tables: self.channel.post_early(tables), seed, run }
            }
            Role::Borrower => {
                Side::Evaluator { tables: self.channel.expect(gate::tables_len(circuit.ands())) }
            }
        };
        self.channel.end_brief_flight(link).await?;
        Ok(Garbled { keyed, side })
    }
}

impl Garbled {
    /// For a long wait before the inputs exist: the notary frees its pads, and will garble again to get them.
    pub fn rest(&mut self) {
        if let Side::Garbler { run, .. } = &mut self.side {
            run.colours.pads = Secret::default();
        }
    }
}

impl Engine {
    /// Evaluates a circuit and returns its outputs, with the bytes `for_borrower` opened to it.
    ///
    /// That opening travels with the labels, ahead of the borrower's commitment to its shares. This
    /// is the one exception to the ordering rule. It is safe because the notary's shares of the
    /// outputs are fixed by the tables and the committed inputs: the borrower can't make it wrong.
    pub async fn evaluate(
        &mut self,
        link: &mut impl Link,
        Garbled { keyed, side }: Garbled,
        inputs: Wires,
        for_borrower: Range<usize>,
    ) -> Result<(Wires, Owned), Error> {
        let mut gates =
            Gates { circuit: keyed.circuit, inputs, colours: Colours::default(), tags: Secret::default() };
        let (outputs, opened) = match side {
            Side::Garbler { tables, seed, run } => {
                self.party.channel.deliver(link, tables).await?;
                let outputs =
                    self.offer_labels(link, &mut gates, (keyed, seed, run), for_borrower.clone()).await?;
                let wires = outputs.slice(for_borrower);
                (outputs, Owned { owner: Role::Borrower, wires, value: Secret::default() })
            }
            Side::Evaluator { tables } => {
                let outputs = self.take_labels(link, &mut gates, keyed, tables).await?;
                let opened = self.open(link, Role::Borrower, outputs.slice(for_borrower)).await?;
                (outputs, opened)
            }
        };
        self.list.push_gates(gates);
        self.challenge(link).await?;
        Ok((outputs, opened))
    }

    /// The notary's side. Each input's label goes by a transfer on the borrower's committed share.
    async fn offer_labels(
        &mut self,
        link: &mut impl Link,
        Gates { circuit, inputs, colours, tags }: &mut Gates,
        (keyed, seed, run): (Keyed, Seed, Run),
        for_borrower: Range<usize>,
    ) -> Result<Wires, Error> {
        let (labels, offset, _) = keyed.labels(&seed);
        let (delta, offset) = (*self.party.delta, *offset);
        let [mut on_inputs, mut on_outputs] = TRANSFERS.map(|purpose| self.party.transfer(purpose));
        on_inputs.offer(&inputs.their_keys(delta), delta, |i, [zero, one]| {
            let label = labels[i] ^ offset.mask(bit(&inputs.shares, i));
            self.party.channel.send([zero ^ label, one ^ label ^ offset].map(Gf128::to_bytes).as_flattened());
        });
        self.party.channel.flush(link).await?;

        let mut blocks = run.outputs;
        let mut keys = self.supply.theirs.draw(circuit.output_bits() / 8);
        let mut offers = Vec::with_capacity(size_of_val(&keys[..]));
        on_outputs.offer(&keys, delta, |i, [zero, one]| {
            blocks[i] ^= zero;
            offers.extend((zero ^ one ^ offset).to_bytes());
        });
        deviate!(Role::Notary, OffsetTransfer, &mut offers);
        self.party.channel.send(&offers);
        *colours = run.colours;
        let mut held = self.announce(link, &colours.bits).await?;
        (colours.bits, *tags) = (take(&mut held.bits).into(), take(&mut held.macs).into());
        let macs = run_tags(circuit, [&inputs.macs, tags], Gf128::ZERO);
        let shares = run_bits(circuit, [&inputs.shares, &colours.bits], true);
        let own = Held { bits: shares, macs };
        let opened = self.alone(&own.bits, own.macs.clone()).slice(for_borrower);
        self.open(link, Role::Borrower, opened).await?;

        // The rest is done while the borrower has the turn.
        self.party.channel.end_flight(link).await?;
        self.fold_challenged();
        if colours.pads.is_empty() {
            colours.pads = keyed.garble(&seed).1.colours.pads;
        }
        let mut masked = Secret::new(self.recv_binding(link, own.bits.len()).await?);
        shift_keys(&mut keys, &masked, delta);
        xor_bytes(&mut masked, &own.bits);
        shift_keys(&mut blocks, &masked, offset);
        self.output_blocks.update(bytemuck::cast_slice(&blocks));
        Ok(self.join(own, keys))
    }

    /// The borrower's side.
    async fn take_labels(
        &mut self,
        link: &mut impl Link,
        Gates { circuit, inputs, colours, tags }: &mut Gates,
        keyed: Keyed,
        tables: Incoming,
    ) -> Result<Wires, Error> {
        let delta = *self.party.delta;
        let [mut on_inputs, mut on_outputs] = TRANSFERS.map(|purpose| self.party.transfer(purpose));
        // This much is done while the notary has the turn.
        self.party.channel.end_flight(link).await?;
        self.fold_challenged();
        let keys = self.supply.theirs.draw(circuit.results() / 8);
        let random = self.draw_own(link, circuit.output_bits() / 8).await?;

        let channel = &mut self.party.channel;
        let tables = channel.collect(link, tables).await?;
        let sealed: Vec<Gf128> = elements(&channel.recv(link, 32 * circuit.input_bits()).await?).collect();
        let chosen = sealed.chunks(2).zip(bits(&inputs.shares));
        let chosen = chosen.map(|(pair, choice)| pair[0] ^ (pair[0] ^ pair[1]).mask(choice));
        let mut labels: Secret<Gf128> = Secret::new(chosen.collect());
        on_inputs.choose(&inputs.macs, |i, pad| labels[i] ^= pad);
        let mut evaluator = Evaluator::new(Tccr::new(keyed.keys[0]), &tables);
        let mut run = keyed.run(&labels, None, &mut |from, to| evaluator.run(from, to));

        let offers = channel.recv(link, size_of_val(&run.outputs[..])).await?;
        let offers: Vec<Gf128> = elements(&offers).collect();
        on_outputs
            .choose(&random.macs, |i, pad| run.outputs[i] ^= pad ^ offers[i].mask(bit(&random.bits, i)));
        self.output_blocks.update(bytemuck::cast_slice(&run.outputs));
        *colours = run.colours;
        let shares = Secret::new(run_bits(circuit, [&inputs.shares, &colours.bits], false));
        // The notary's commitment is right behind its labels. With that read, the answer is one flight.
        *tags = self.hear_with(link, keys).await?;
        let own = self.announce_with(random, &shares);
        self.party.channel.flush(link).await?;

        let keys = run_tags(circuit, [&inputs.their_keys(delta), tags], delta);
        shift_keys(tags, &colours.bits, delta);
        Ok(self.join(own, keys.into()))
    }
}
