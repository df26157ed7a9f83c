//! The constraints of table S-boxes. With x an S-box's input and y the inverse that its output
//! implies, they are x²·y = x and x·y² = y, which also hold for x = y = 0.

use std::sync::Arc;

use blindnotary_crypto::gf8::{BASIS, BASIS_SQUARED};
use blindnotary_crypto::{Gf128, prefetch, prefetch_far, vectorized, widened};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::lift::{Bases, CHUNK, Column, LiftTags, LiftValues, Sources, SumChosen, Tags, WeighBits};
use super::linear::{Linear, UNAFFINE_CONSTANT, rows, unaffine, unmix_column};
use super::wiring::{Byte, Bytes, Use, Wiring};
use crate::check::{Constraints, Shortcut, Tested};
use crate::circuit::OnLine;
use crate::quicksilver::{Prover, Verifier};
use crate::wires::{View, viewed_len};
use crate::{Secret, Wires};

pub(super) struct SharedBlocks {
    pub wiring: Arc<Wiring>,
    /// In the order of [`Bytes`].
    pub wires: [Wires; 3],
}

/// The images of a byte's bits, under a map that is linear in them.
pub(super) type Form = [Gf128; 8];

/// Two forms of an S-box's x, and two of its y.
pub(super) type Forms = [[Form; 2]; 2];

/// x and x², then y and y².
const POWERS: Forms = [[BASIS, BASIS_SQUARED]; 2];

/// The constants in the x and y of an S-box that is in no first round and no key schedule.
const USUAL: [u8; 2] = [0, UNAFFINE_CONSTANT];

/// A byte's image, in constant time.
#[inline]
pub(super) fn apply_form(form: &Form, byte: u8) -> Gf128 {
    (0..8).fold(Gf128::ZERO, |sum, bit| sum ^ form[bit].mask(byte >> bit & 1 == 1))
}

/// What takes the MACs or keys of S-boxes' bits to those of some forms.
pub(super) struct Lifting {
    /// The forms of x on the input's bits, and those of y on the output's, with the [`USUAL`] constants.
    bases: Bases,
    /// For x and for y, both forms' tags of each constant byte.
    constants: Secret<[Gf128; 2]>,
}

impl Lifting {
    /// `one` is the tag of the constant 1.
    pub fn new(forms: &Forms, one: Gf128) -> Self {
        let on_outputs =
            forms[1].map(|form| std::array::from_fn(|bit| apply_form(&form, unaffine(1_u8 << bit))));
        let mut constants = Secret::new(Vec::with_capacity(2 * 256));
        for forms in forms {
            let start = constants.len();
            constants.push([Gf128::ZERO; 2]);
            for bit in 0..8 {
                let tags = Zeroizing::new(forms.map(|form| form[bit] * one));
                for without in start..start + (1 << bit) {
                    let [first, second] = constants[without];
                    constants.push([first ^ tags[0], second ^ tags[1]]);
                }
            }
        }
        let usual = [0, 1].map(|side| constants[256 * side + usize::from(USUAL[side])]);
        Self { bases: Bases::new([forms[0], on_outputs], usual), constants }
    }

    /// Both forms' tags of a public x, for side 0, or a public y.
    pub fn constant(&self, side: usize, byte: u8) -> [Gf128; 2] {
        self.constants[256 * side + usize::from(byte)]
    }
}

/// Some S-boxes as field elements.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(super) struct Lifted {
    /// In the order of [`Forms`].
    columns: [[Column; 2]; 2],
    len: usize,
}

impl Lifted {
    pub fn new() -> Self {
        let column = [Gf128::ZERO; 4 * CHUNK];
        Self { columns: [[column; 2]; 2], len: 0 }
    }

    pub fn columns(&self) -> [[&[Gf128]; 2]; 2] {
        self.columns.each_ref().map(|side| side.each_ref().map(|column| &column[..self.len]))
    }

    /// From [`POWERS`], the a, b and c of each of the two constraints.
    fn constraints(&self) -> [[&[Gf128]; 3]; 2] {
        let [[x, xx], [y, yy]] = self.columns();
        [[xx, y, x], [x, yy, y]]
    }
}

/// The constants to add to an S-box's x and y.
fn addends(wiring: &Wiring, source: usize, constant: u8) -> [u8; 2] {
    [wiring.sboxes[source].1, unaffine(constant) ^ UNAFFINE_CONSTANT]
}

/// Passes on the x and y of each S-box that these uses constrain, with or without their constants.
#[inline(always)]
pub(super) fn operands(
    wiring: &Wiring,
    uses: &[Use],
    bytes: &Bytes<&[u8]>,
    constants: bool,
    mut each: impl FnMut([u8; 2]),
) {
    let mut push = |source: usize, output: u8, constant: u8| {
        let addends = if constants { addends(wiring, source, constant) } else { [0; 2] };
        each([bytes[wiring.sboxes[source].0] ^ addends[0], unaffine(output) ^ addends[1]]);
    };
    for used in uses {
        match *used {
            Use::Column { sources, key, next } => {
                let outputs =
                    unmix_column(rows(|row| bytes.inputs[next + row] ^ bytes.round_keys[key + row]));
                (0..4).for_each(|row| push(sources[row], outputs[row], 0));
            }
            Use::Single { source, key, constant, result } => {
                push(source, bytes[result] ^ bytes.round_keys[key], constant);
            }
        }
    }
}

/// Each x and each y of a chunk.
fn values(wiring: &Wiring, uses: &[Use], bytes: &Bytes<&[u8]>) -> Zeroizing<[[u8; 4 * CHUNK]; 2]> {
    let mut sides = Zeroizing::new([[0; 4 * CHUNK]; 2]);
    let mut len = 0;
    operands(wiring, uses, bytes, true, |[x, y]| {
        (sides[0][len], sides[1][len]) = (x, y);
        len += 1;
    });
    sides
}

/// Lifts a chunk's MACs or keys.
pub(super) fn lift_tags(
    wiring: &Wiring,
    uses: &[Use],
    bytes: &Bytes<&[Tags]>,
    lifting: &Lifting,
    lifted: &mut Lifted,
) {
    fn column(bytes: &[Tags]) -> &[Tags; 4] {
        bytes.first_chunk().expect("a column has four bytes")
    }
    if let Some(&Use::Column { sources: [source, ..], .. }) = uses.last() {
        prefetch_far(wiring.sboxes.get(source + 2 * CHUNK..source + 6 * CHUNK).unwrap_or_default());
    }
    let mut tags = Sources::new();
    let mut constants = [[0; 2]; 4 * CHUNK];
    for used in uses {
        let place = tags.inputs.len();
        let (sources, constant) = match *used {
            Use::Column { ref sources, key, next } => {
                tags.mixed.push((place, [column(&bytes.inputs[next..]), column(&bytes.round_keys[key..])]));
                (&sources[..], 0)
            }
            Use::Single { ref source, key, constant, result } => {
                tags.singles.push((place, [&bytes[result], &bytes.round_keys[key]]));
                (std::slice::from_ref(source), constant)
            }
        };
        for (place, &source) in (place..).zip(sources) {
            tags.inputs.push((place, &bytes[wiring.sboxes[source].0]));
            constants[place] = addends(wiring, source, constant);
        }
    }
    lifted.len = tags.inputs.len();
    vectorized(LiftTags { sources: &tags, bases: &lifting.bases, columns: &mut lifted.columns });
    for (side, [firsts, seconds]) in lifted.columns.iter_mut().enumerate() {
        for ((first, second), constants) in firsts.iter_mut().zip(seconds).zip(&constants[..lifted.len]) {
            // Constants are public, and nearly every S-box's are the usual ones, which the bases have added.
            if constants[side] != USUAL[side] {
                let tags = lifting.constant(side, constants[side] ^ USUAL[side]);
                (*first, *second) = (*first ^ tags[0], *second ^ tags[1]);
            }
        }
    }
}

fn tags(wires: [&Wires; 3], tags: fn(&Wires) -> &[Gf128]) -> Bytes<&[Tags]> {
    wires.map(|wires| tags(wires).as_chunks().0).into()
}

/// The weights of a byte's wires.
type Weights = OnLine<[u64; 8]>;

/// A copy of some bytes' weights, for the linear test.
fn flattened(weights: &[Weights]) -> Secret<u64> {
    Secret::new(weights.iter().map(|weights| weights.0).collect::<Vec<_>>().into_flattened())
}

/// Moves weights on each S-box's x and y to the committed bytes: the transpose of [`operands`].
#[inline(always)]
fn pull_back(
    wiring: &Wiring,
    uses: &[Use],
    on_x: &[[u64; 8]],
    on_y: &[[u64; 8]],
    totals: &mut Bytes<&mut [Weights]>,
) {
    // The next chunk's inputs and outputs have weights that nothing has touched for a long time.
    if let Some(&Use::Column { sources: [source, ..], next, .. }) = uses.last() {
        for first in [source, next] {
            totals.inputs[first..].iter().skip(4).take(4 * CHUNK + 16).for_each(prefetch);
        }
    }
    let mut add = |byte: Byte, weights: [u64; 8]| totals[byte].0 = totals[byte].0.xor(weights);
    let mut position = 0;
    for used in uses {
        match *used {
            Use::Column { sources, key, next } => {
                // The transpose of a circulant matrix is that matrix with both indices reversed.
                let unmixed = unmix_column(rows(|row| unaffine(on_y[position + 3 - row])));
                for (row, source) in sources.into_iter().enumerate() {
                    add(wiring.sboxes[source].0, on_x[position + row]);
                    add(Byte::Input(next + row), unmixed[3 - row]);
                    add(Byte::RoundKey(key + row), unmixed[3 - row]);
                }
                position += 4;
            }
            Use::Single { source, key, result, .. } => {
                add(wiring.sboxes[source].0, on_x[position]);
                add(result, unaffine(on_y[position]));
                add(Byte::RoundKey(key), unaffine(on_y[position]));
                position += 1;
            }
        }
    }
}

fn fold_keys(wiring: &Wiring, uses: &[Use], wires: [&Wires; 3], verifier: &mut Verifier) {
    let keys = tags(wires, |wires| &wires.keys);
    let lifting = Lifting::new(&POWERS, verifier.delta());
    let mut lifted = Lifted::new();
    for uses in uses.chunks(CHUNK) {
        lift_tags(wiring, uses, &keys, &lifting, &mut lifted);
        lifted.constraints().into_iter().for_each(|keys| verifier.fold(keys));
    }
}

/// For the borrower's proof, in which it knows the values.
fn fold_macs(wiring: &Wiring, wires: [&Wires; 3], bytes: Bytes<&[u8]>, prover: &mut Prover) {
    let macs = tags(wires, |wires| &wires.macs);
    let lifting = Lifting::new(&POWERS, Gf128::ZERO);
    let [mut lifted_macs, mut lifted_values] = [(); 2].map(|()| Lifted::new());
    for uses in wiring.uses.chunks(CHUNK) {
        lift_tags(wiring, uses, &macs, &lifting, &mut lifted_macs);
        lifted_values.len = lifted_macs.len;
        for (bytes, columns) in values(wiring, uses, &bytes).iter().zip(&mut lifted_values.columns) {
            vectorized(LiftValues { bytes, columns });
        }
        for (macs, [a, b, _]) in lifted_macs.constraints().into_iter().zip(lifted_values.constraints()) {
            prover.elements(macs, [a, b]);
        }
    }
}

/// For the linear test. Adds to `weights`, which has an entry for each wire of the whole wiring or is empty so far.
fn weigh(
    wiring: &Wiring,
    uses: &[Use],
    wires: [&Wires; 3],
    shares: Bytes<&[u8]>,
    prover: &mut Prover,
    weights: &mut Vec<Weights>,
) {
    let sizes = wiring.sizes();
    weights.resize(sizes.iter().sum(), OnLine([0; 8]));
    let mut rest = &mut weights[..];
    let mut totals = sizes.map(|len| rest.split_off_mut(..len).expect("sized above")).into();
    let macs = tags(wires, |wires| &wires.macs);
    let lifting = Lifting::new(&POWERS, Gf128::ZERO);
    let mut lifted = Lifted::new();
    let mut on_powers = Zeroizing::new([[[Gf128::ZERO; 4 * CHUNK]; 2]; 2]);
    let [mut on_x, mut on_y] = [[[0; 8]; 4 * CHUNK]; 2];
    for uses in uses.chunks(CHUNK) {
        lift_tags(wiring, uses, &macs, &lifting, &mut lifted);
        // The first constraint has x² and y, and the second x and y².
        for (i, macs) in lifted.constraints().into_iter().enumerate() {
            let [on_a, on_b] = prover.without_values(macs);
            on_powers[0][1 - i][..on_a.len()].copy_from_slice(on_a);
            on_powers[1][i][..on_b.len()].copy_from_slice(on_b);
        }
        let values = values(wiring, uses, &shares);
        for ((on_powers, on_bits), bytes) in on_powers.iter().zip([&mut on_x, &mut on_y]).zip(&*values) {
            let fours = &mut on_bits.as_chunks_mut().0[..lifted.len.div_ceil(4)];
            vectorized(WeighBits { on_powers, on_bits: fours });
            prover.add_terms(vectorized(SumChosen { on_bits, bytes: &bytes[..lifted.len] }));
        }
        widened(
            #[inline(always)]
            || pull_back(wiring, uses, &on_x, &on_y, &mut totals),
        );
    }
}

impl Constraints for SharedBlocks {
    fn variables(&self) -> Vec<&Wires> {
        self.wires.iter().collect()
    }

    fn sources(&self) -> View<'_> {
        self.wires[1].view_of(0..self.wiring.given)
    }

    fn solve(&self, sources: &[u8]) -> Vec<Secret<u8>> {
        self.wiring.compute(sources).into()
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        fold_keys(&self.wiring, &self.wiring.uses, self.wires.each_ref(), verifier);
    }

    fn fold_macs(&self, prover: &mut Prover, values: &[&[u8]]) -> Secret<u64> {
        let values = [values[0], values[1], values[2]].into();
        let mut weights = Secret::default();
        if prover.weighs() {
            weigh(&self.wiring, &self.wiring.uses, self.wires.each_ref(), values, prover, &mut weights);
        } else {
            fold_macs(&self.wiring, self.wires.each_ref(), values, prover);
        }
        flattened(&weights)
    }
}

/// The linear test of AES, a round at a time.
///
/// A round's inputs appear in its own constraints and in those of the round before, so their weights are
/// complete once it has been challenged. Round keys and outputs wait for the last stage.
#[derive(Default)]
pub(super) struct Stages {
    /// The rounds that have been tested.
    done: usize,
    /// The notary's weights so far.
    weights: Secret<Weights>,
}

impl Stages {
    /// The next round, whose wires must all exist.
    pub fn next<'a>(&'a mut self, blocks: &'a SharedBlocks) -> Stage<'a> {
        self.until(self.done + 1, &blocks.wiring, blocks.wires.each_ref())
    }

    /// All that is left.
    pub fn rest(self, wiring: Arc<Wiring>) -> impl Shortcut {
        LastStage(self, wiring)
    }

    fn until<'a>(&'a mut self, end: usize, wiring: &'a Wiring, wires: [&'a Wires; 3]) -> Stage<'a> {
        let first = &wiring.rounds[std::mem::replace(&mut self.done, end)];
        let last = &wiring.rounds[end - 1];
        let uses = &wiring.uses[first.key_uses.start..last.state_uses.end];
        let mut choices = vec![wires[0].view_of(first.sboxes.start..last.sboxes.end)];
        if end == wiring.rounds.len() {
            choices.extend([wires[1].view(), wires[2].view()]);
        }
        Stage { wiring, uses, wires, first: first.sboxes.start, choices, weights: &mut self.weights }
    }
}

pub(super) struct Stage<'a> {
    wiring: &'a Wiring,
    uses: &'a [Use],
    wires: [&'a Wires; 3],
    /// The bytes whose weights this stage completes, which start with this S-box's input.
    first: usize,
    choices: Vec<View<'a>>,
    weights: &'a mut Secret<Weights>,
}

impl Tested for Stage<'_> {
    fn choices(&self) -> Vec<View<'_>> {
        self.choices.clone()
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        fold_keys(self.wiring, self.uses, self.wires, verifier);
    }

    fn weigh(&mut self, prover: &mut Prover) -> Secret<u64> {
        let shares = self.wires.map(|wires| &wires.shares[..]).into();
        weigh(self.wiring, self.uses, self.wires, shares, prover, self.weights);
        flattened(&self.weights[self.first..][..viewed_len(&self.choices)])
    }
}

struct LastStage(Stages, Arc<Wiring>);

impl Shortcut for LastStage {
    fn tested<'a>(&'a mut self, variables: &[&'a Wires], _: Gf128, _: &[u8]) -> Box<dyn Tested + 'a> {
        let Self(stages, wiring) = self;
        Box::new(stages.until(wiring.rounds.len(), wiring, [variables[0], variables[1], variables[2]]))
    }
}
