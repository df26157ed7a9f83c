//! Which runs the scan proves, and what that commits. It depends only on the relation.

use std::collections::HashMap;

use crate::relation::algebra::Bit;
use crate::relation::circuit::ROW_LEN;
use crate::relation::reading::SYMBOL_COLUMNS;
use crate::relation::rounds::{PLACE_VARIABLES, block_variables};
use crate::relation::{Automaton, Plain, Relation, Shape};

/// The bits of a field element, which is the unit of a sumcheck's messages.
const ELEMENT_BITS: usize = 128;

/// The runs of one shape, end to end, each followed by a slot that holds no byte.
pub struct Pool {
    pub automaton: Automaton,
    runs: Vec<usize>,
    /// How many bytes the runs have.
    bytes: usize,
}

impl Pool {
    pub fn rows(&self) -> usize {
        (self.bytes + self.runs.len()).div_ceil(ROW_LEN)
    }

    /// Slots without a byte also fill the last row.
    pub fn slots<'a>(&'a self, relation: &'a Relation) -> impl Iterator<Item = Option<Plain>> + 'a {
        let runs = self.runs.iter().map(|&run| &relation.runs[run].bytes);
        let slots = runs.flat_map(|bytes| bytes.iter().copied().map(Some).chain([None]));
        slots.chain(std::iter::repeat(None)).take(ROW_LEN * self.rows())
    }

    /// How many bits are committed: the state before each row but the first.
    pub fn hints(&self) -> usize {
        (self.rows() - 1) * self.automaton.state_bits()
    }

    /// Appends those bits. After a refusal the state starts anew, in a proof that will fail.
    pub fn trace(&self, relation: &Relation, value: impl Fn(Plain) -> u8, hints: &mut Vec<Bit>) {
        let mut state = 0;
        for (index, slot) in self.slots(relation).enumerate() {
            if index > 0 && index % ROW_LEN == 0 {
                hints.extend(Bit::spell(state, self.automaton.state_bits()));
            }
            let next =
                slot.and_then(|plain| self.automaton.next(state, self.automaton.class_of(value(plain))));
            state = next.unwrap_or(0);
        }
    }

    /// The inputs of this pool's circuit in the state layer.
    pub fn row_columns(&self) -> usize {
        self.automaton.states() + ROW_LEN * self.automaton.classes()
    }

    /// How many fewer bits are committed if these runs are scanned, leaving the layers' rounds aside.
    /// A step on committed bits takes time in proportion to the states, which counts as a bit for every two.
    fn saving(&self) -> usize {
        let for_states = self.row_columns() + self.automaton.state_bits();
        let columns = 8 + if self.automaton.is_alphabet() { 0 } else { for_states };
        (self.bytes * (8 + self.automaton.state_bits() + self.automaton.states() / 2))
            .saturating_sub(ELEMENT_BITS * columns + self.hints())
    }
}

/// The size of one sumcheck.
#[derive(Clone, Copy)]
pub struct Layer {
    pub variables: usize,
    /// The degree of a round's polynomial, and so the elements in its message.
    pub degree: usize,
    /// The elements in the closing message.
    pub columns: usize,
}

impl Layer {
    fn bits(self) -> usize {
        ELEMENT_BITS * self.variables * self.degree
    }
}

/// The pools that are scanned.
#[derive(Default)]
pub struct Pools {
    /// Those whose shape needs more than an alphabet.
    pub stateful: Vec<Pool>,
    pub alphabets: Vec<Pool>,
    /// How many symbols the relation's reading has, if there is one. The class layer takes them too.
    symbols: Option<usize>,
}

impl Pools {
    pub fn of(relation: &Relation) -> Self {
        Self { symbols: relation.reading.as_ref().map(|reading| reading.len()), ..Self::of_runs(relation) }
    }

    /// Scans whatever takes fewer bits so than if its bytes were committed.
    fn of_runs(relation: &Relation) -> Self {
        let mut pools: Vec<Pool> = Vec::new();
        let mut pool_of: HashMap<&Shape, Option<usize>> = HashMap::new();
        for (index, run) in relation.runs.iter().enumerate().filter(|(_, run)| !run.bytes.is_empty()) {
            let pool = *pool_of.entry(&run.shape).or_insert_with(|| {
                pools.push(Pool { automaton: run.shape.automaton()?, runs: Vec::new(), bytes: 0 });
                Some(pools.len() - 1)
            });
            if let Some(pool) = pool {
                pools[pool].runs.push(index);
                pools[pool].bytes += run.bytes.len();
            }
        }
        pools.retain(|pool| pool.saving() > 0);
        let (alphabets, stateful) = pools.into_iter().partition(|pool| pool.automaton.is_alphabet());
        let mut plan = Self { stateful, alphabets, symbols: None };

        let mut saving: usize = plan.stateful.iter().map(Pool::saving).sum();
        saving = saving.saturating_sub(plan.state_layer().map_or(0, Layer::bits));
        if saving == 0 {
            plan.stateful.clear();
        }
        saving += plan.alphabets.iter().map(Pool::saving).sum::<usize>();
        if saving > plan.class_layer().map_or(0, Layer::bits) { plan } else { Self::default() }
    }

    /// In the order of the class layer's terms.
    pub fn pools(&self) -> impl Iterator<Item = &Pool> {
        self.stateful.iter().chain(&self.alphabets)
    }

    /// The runs that are not scanned, in order.
    pub fn other_runs(&self, relation: &Relation) -> Vec<usize> {
        let mut scanned = vec![false; relation.runs.len()];
        self.pools().flat_map(|pool| &pool.runs).for_each(|&run| scanned[run] = true);
        (0..scanned.len()).filter(|&run| !scanned[run]).collect()
    }

    pub fn state_layer(&self) -> Option<Layer> {
        Some(Layer {
            variables: variables(self.stateful.iter().map(Pool::rows).max()?),
            degree: 1 + 1 + ROW_LEN,
            columns: self.stateful.iter().map(Pool::row_columns).sum(),
        })
    }

    pub fn class_layer(&self) -> Option<Layer> {
        let slots = self.pools().map(|pool| ROW_LEN * pool.rows()).chain(self.symbols).max()?;
        let state_bits = self.stateful.iter().map(|pool| pool.automaton.state_bits());
        let other_columns = state_bits.chain(self.symbols.map(|_| SYMBOL_COLUMNS));
        Some(Layer {
            variables: variables(slots),
            degree: 1 + other_columns.clone().fold(8, usize::max),
            columns: 8 * self.pools().count() + other_columns.sum::<usize>(),
        })
    }

    pub fn output_layer(relation: &Relation) -> Layer {
        Layer { variables: PLACE_VARIABLES + block_variables(relation.blocks()), degree: 1 + 1, columns: 1 }
    }

    /// The number of field elements in each of the scan's messages. A challenge follows each.
    pub fn message_lens(&self, relation: &Relation) -> Vec<usize> {
        let layers = [self.state_layer(), self.class_layer(), Some(Self::output_layer(relation))];
        let lens = |layer: Layer| std::iter::repeat_n(layer.degree, layer.variables).chain([layer.columns]);
        let reading = relation.reading.iter().flat_map(|reading| reading.message_lens());
        reading.chain(layers.into_iter().flatten().flat_map(lens)).collect()
    }
}

fn variables(len: usize) -> usize {
    len.next_power_of_two().ilog2() as usize
}
