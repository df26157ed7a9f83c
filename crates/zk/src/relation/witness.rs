//! The prover's secrets, computed from the keys.

use blindnotary_crypto::gf8;
use zeroize::Zeroizing;

use super::algebra::{Bit, octet};
use super::cipher::{self, State};
use super::layout::Layout;
use super::reading::{Mismatch, Pick, Plan, Trace};
use super::{Block, Plain, ProveError, Relation, Run};
use crate::parallel;

pub struct Witness {
    /// What is committed before the sumchecks, in the order of [`Layout`].
    pub bytes: Zeroizing<Vec<u8>>,
    /// For each round, what enters each block's S-boxes. These are never committed. The last rounds of all
    /// ciphers line up, and before a block's first its state is zero.
    pub states: Vec<Zeroizing<Vec<State>>>,
    /// The blocks' outputs, end to end.
    pub outputs: Zeroizing<Vec<u8>>,
    /// Empty unless the relation has a reading.
    pub trace: Trace,
}

impl Witness {
    /// Also returns the first way in which the keys fail the relation, if they do.
    #[inline(never)]
    pub fn new(
        relation: &Relation,
        layout: &Layout,
        keys: &[&[u8]],
        picks: &[Pick],
    ) -> (Self, Option<ProveError>) {
        // Exact capacities, so that no copy is left behind by growth.
        let mut witness = Self {
            bytes: Zeroizing::new(Vec::with_capacity(layout.messages)),
            states: (0..relation.rounds())
                .map(|_| Zeroizing::new(vec![[0; 16]; relation.blocks()]))
                .collect(),
            outputs: Zeroizing::new(vec![0; 16 * relation.blocks()]),
            trace: Trace::default(),
        };
        let round_keys: Vec<_> = keys.iter().map(|key| expand(key, &mut witness.bytes)).collect();
        witness.encrypt(&relation.blocks, &round_keys);
        if let Some(plan) = &relation.reading {
            witness.trace = Trace::new(plan, |plain| witness.value(plain), picks);
        }
        witness.commit_text(relation, layout);
        let mismatch = || Some(witness.mismatch(relation.reading.as_deref()?, picks)?.into());
        let broken = witness.fault(relation).or_else(mismatch);
        (witness, broken)
    }

    /// Fills in the states and the outputs.
    fn encrypt(&mut self, blocks: &[Block], round_keys: &[Zeroizing<Vec<State>>]) {
        let len = parallel::share(blocks.len(), 64);
        let mut of_rounds = Vec::from_iter(self.states.iter_mut().map(|states| states.chunks_mut(len)));
        let tasks = blocks.chunks(len).zip(self.outputs.chunks_mut(16 * len));
        let tasks = tasks.map(|task| (task, Vec::from_iter(of_rounds.iter_mut().filter_map(Iterator::next))));
        parallel::map(tasks.collect(), |((blocks, outputs), mut states)| {
            for (index, (block, output)) in blocks.iter().zip(outputs.as_chunks_mut().0).enumerate() {
                let round_keys = &round_keys[block.key.index()];
                let skipped = states.len() + 1 - round_keys.len();
                let mut rounds = states[skipped..].iter_mut();
                *output = cipher::trace(round_keys, &block.input, |state| {
                    rounds.next().expect("there is a list for each round")[index] = state;
                });
            }
        });
    }

    /// Derives from the outputs and the trace all that is committed after the keys.
    pub fn commit_text(&mut self, relation: &Relation, layout: &Layout) {
        let mut hints = Zeroizing::new(Vec::with_capacity(8 * (layout.messages - layout.hints)));
        for run in layout.direct_runs.iter().map(|&run| &relation.runs[run]) {
            run.shape.trace(&self.text(&run.bytes), &mut hints);
        }
        for pool in &layout.plan.stateful {
            pool.trace(relation, |plain| self.value(plain), &mut hints);
        }
        if let Some(plan) = &relation.reading {
            hints.extend(self.trace.committed(plan).iter());
        }
        self.bytes.truncate(layout.bytes);
        self.bytes.extend(layout.committed.iter().map(|&at| self.outputs[at as usize]));
        self.bytes.extend(hints.chunks(8).map(Bit::pack));
        self.bytes.resize(layout.messages, 0);
    }

    fn fault(&self, relation: &Relation) -> Option<ProveError> {
        let wrong =
            |&block: &usize| relation.blocks[block].stated_bytes(block).any(|sum| self.value(sum) != 0);
        if let Some(block) = (0..relation.blocks()).find(wrong) {
            return Some(ProveError::WrongOutput { block });
        }
        if let Some(run) = relation.runs.iter().position(|run| !run.shape.admits(&self.text(&run.bytes))) {
            return Some(ProveError::BrokenShape { run: Run(run as u32) });
        }
        let differences = relation.equal.iter().map(|&[left, right]| self.value(left) ^ self.value(right));
        (differences.fold(0, |any, difference| any | difference) != 0).then_some(ProveError::Unequal)
    }

    fn mismatch(&self, plan: &Plan, picks: &[Pick]) -> Option<Mismatch> {
        let pages: Vec<_> = plan.pages.iter().map(|page| self.text(&page.bytes)).collect();
        let pages: Vec<&[u8]> = pages.iter().map(|page| &page[..]).collect();
        plan.reading.interpret(&pages, picks).map(Zeroizing::new).err()
    }

    pub fn value(&self, plain: Plain) -> u8 {
        plain.output().map_or(0, |at| self.outputs[at]) ^ plain.offset
    }

    fn text(&self, bytes: &[Plain]) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(bytes.iter().map(|&plain| self.value(plain)).collect())
    }

    pub fn bit(&self, index: usize) -> bool {
        self.bytes[index / 8] >> (index % 8) & 1 == 1
    }
}

/// Returns the round keys, and appends the key's part of the witness to `bytes`.
fn expand(key: &[u8], bytes: &mut Vec<u8>) -> Zeroizing<Vec<State>> {
    bytes.extend(key);
    let expanded = Zeroizing::new(cipher::expand_key::<Bit>(key.iter().copied().map(octet), |byte| {
        let inverse = gf8::inverse(Bit::pack(&byte));
        bytes.push(inverse);
        octet(inverse)
    }));
    Zeroizing::new(expanded.chunks(16).map(|key| std::array::from_fn(|i| Bit::pack(&key[i]))).collect())
}
