//! The constraints of S-boxes. With x an S-box's input and y the inverse that its output implies, they are x²·y = x and
//! x²·y⁴ = y², which also hold for x = y = 0. Their errors are in GF(2⁸), so for a λ outside it both hold exactly if
//! x²·(y + λy⁴) = x + λy².

use std::sync::Arc;

use blindnotary_crypto::gf8::{BASIS, BASIS_SQUARED};
use blindnotary_crypto::{Gf128, prefetch_far, vectorized, widened, xor_into};
use zeroize::Zeroizing;

use super::lift::{Bases, CHUNK, Column, LiftTags, LiftValues, Sources, Tags};
use super::linear::{UNAFFINE_CONSTANT, rows, unaffine, unmix_column};
use super::wiring::{Bytes, Sbox, Use, Wiring};
use crate::check::Constraints;
use crate::circuit::OnLine;
use crate::quicksilver::{Prover, Verifier};
use crate::wires::View;
use crate::{Secret, Wires};

pub(super) struct SharedBlocks {
    pub wiring: Arc<Wiring>,
    pub inputs: Wires,
    pub round_keys: Wires,
    /// The caller of the cipher has these too.
    pub outputs: Arc<Wires>,
}

impl SharedBlocks {
    /// In the order of [`Bytes`].
    pub fn wires(&self) -> [&Wires; 3] {
        [&self.inputs, &self.round_keys, &self.outputs]
    }
}

/// The images of a byte's bits, under a map that is linear in them.
pub(super) type Form = [Gf128; 8];

/// Two forms of an S-box's x, and two of its y.
pub(super) type Forms = [[Form; 2]; 2];

/// The constraint is a·b = c. These are a and x, then b and λy².
pub(super) const fn forms(lambda: Gf128) -> Forms {
    let mut forms = [[BASIS_SQUARED, BASIS]; 2];
    let mut bit = 0;
    while bit < 8 {
        let squared = BASIS_SQUARED[bit];
        forms[1][0][bit] = Gf128(BASIS[bit].0 ^ lambda.mul_const(squared.mul_const(squared)).0);
        forms[1][1][bit] = lambda.mul_const(squared);
        bit += 1;
    }
    forms
}

/// With X as λ.
pub(super) const PLAIN: Forms = forms(Gf128(2));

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
    pub bases: Bases,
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

    /// Both forms' tags of a public x, for side 0, or a public y. It is never inlined, so that the timing check
    /// can tell this load from others.
    #[inline(never)]
    pub fn constant(&self, side: usize, byte: u8) -> [Gf128; 2] {
        self.constants[256 * side + usize::from(byte)]
    }
}

/// Some S-boxes as field elements.
pub(super) struct Lifted {
    /// In the order of [`Forms`], but with c in place of x.
    columns: Secret<OnLine<[[Column; 2]; 2]>>,
    len: usize,
}

impl Lifted {
    pub fn new() -> Self {
        let column = [Gf128::ZERO; 4 * CHUNK];
        Self { columns: vec![OnLine([[column; 2]; 2])].into(), len: 0 }
    }

    /// The tags of each a, b and c.
    pub fn constraints(&self) -> [&[Gf128]; 3] {
        let [[a, c], [b, _]] = &self.columns[0].0;
        [a, b, c].map(|column| &column[..self.len])
    }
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
    let constants = if constants { u8::MAX } else { 0 };
    let mut push = |Sbox(input, addend), output: u8| {
        each([bytes[input] ^ addend & constants, unaffine(output) ^ UNAFFINE_CONSTANT & constants]);
    };
    for used in uses {
        match *used {
            Use::Column { sources, key, next } => {
                let [key, next] = [key as usize, next as usize];
                let outputs =
                    unmix_column(rows(|row| bytes.inputs[next + row] ^ bytes.round_keys[key + row]));
                (0..4).for_each(|row| push(wiring.sbox(sources[row]), outputs[row]));
            }
            Use::Single { input, key, constant, result, .. } => {
                push(Sbox(input, 0), bytes[result] ^ bytes.round_keys[key as usize] ^ constant & constants);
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

/// Lifts a chunk's MACs or keys, and returns where they came from.
pub(super) fn lift_tags<'a>(
    wiring: &Wiring,
    uses: &[Use],
    bytes: &'a Bytes<&[Tags]>,
    lifting: &Lifting,
    lifted: &mut Lifted,
) -> Sources<'a> {
    fn column(bytes: &[Tags], first: u32) -> &[Tags; 4] {
        bytes[first as usize..].first_chunk().expect("a column has four bytes")
    }
    let mut tags = Sources::new();
    // The bases add the usual constants. Only first rounds and key schedules have others.
    let mut unusual = Vec::new();
    for used in uses {
        let place = tags.inputs.len();
        match *used {
            Use::Column { sources, key, next } => {
                tags.mixed.push(place, [column(bytes.inputs, next), column(bytes.round_keys, key)]);
                for (place, source) in (place..).zip(sources) {
                    if let Some(&Sbox(input, constant)) = wiring.first.get(source as usize) {
                        tags.inputs.push(place, &bytes[input]);
                        unusual.push((place, 0, constant));
                    } else {
                        tags.inputs.push(place, &bytes.inputs[source as usize]);
                    }
                }
            }
            Use::Single { input, key, constant, result, .. } => {
                tags.singles.push(place, [&bytes[result], &bytes.round_keys[key as usize]]);
                tags.inputs.push(place, &bytes[input]);
                if constant != 0 {
                    unusual.push((place, 1, unaffine(constant)));
                }
            }
        }
    }
    lifted.len = tags.inputs.len();
    let columns = &mut lifted.columns[0].0;
    vectorized(LiftTags { sources: &tags, bases: &lifting.bases, columns });
    for (place, side, constant) in unusual {
        let tags = lifting.constant(side, constant);
        columns[side].iter_mut().zip(tags).for_each(|(column, tag)| column[place] ^= tag);
    }
    let [[_, c], [_, of_y]] = columns;
    widened(
        #[inline(always)]
        || xor_into(c, of_y),
    );
    tags
}

/// Some uses, a chunk at a time, with the next ones on their way to the cache.
pub(super) fn chunks(uses: &[Use]) -> impl Iterator<Item = &[Use]> {
    uses.chunks(CHUNK).enumerate().map(|(i, chunk)| {
        prefetch_far(uses.get(CHUNK * (i + 1)..CHUNK * (i + 2)).unwrap_or_default());
        chunk
    })
}

pub(super) fn tags(wires: [&Wires; 3], tags: fn(&Wires) -> &[Gf128]) -> Bytes<&[Tags]> {
    wires.map(|wires| tags(wires).as_chunks().0).into()
}

pub(super) fn fold_keys(wiring: &Wiring, uses: &[Use], wires: [&Wires; 3], verifier: &mut Verifier) {
    let keys = tags(wires, |wires| &wires.keys);
    let lifting = Lifting::new(&PLAIN, verifier.delta());
    let mut lifted = Lifted::new();
    for uses in chunks(uses) {
        lift_tags(wiring, uses, &keys, &lifting, &mut lifted);
        verifier.fold(lifted.constraints());
    }
}

/// For the borrower's proof, in which it knows the values.
fn fold_macs(wiring: &Wiring, wires: [&Wires; 3], bytes: Bytes<&[u8]>, prover: &mut Prover) {
    let macs = tags(wires, |wires| &wires.macs);
    let lifting = Lifting::new(&PLAIN, Gf128::ZERO);
    let mut lifted = Lifted::new();
    let mut factors = Zeroizing::new([[Gf128::ZERO; 4 * CHUNK]; 2]);
    for uses in chunks(&wiring.uses) {
        lift_tags(wiring, uses, &macs, &lifting, &mut lifted);
        for ((bytes, [form, _]), column) in values(wiring, uses, &bytes).iter().zip(&PLAIN).zip(&mut *factors)
        {
            vectorized(LiftValues { bytes, form, column });
        }
        prover.elements(lifted.constraints(), factors.each_ref().map(|column| &column[..lifted.len]));
    }
}

impl Constraints for SharedBlocks {
    fn variables(&self) -> Vec<&Wires> {
        self.wires().into()
    }

    fn sources(&self) -> View<'_> {
        self.round_keys.view_of(0..self.wiring.given)
    }

    fn solve(&self, sources: &[u8]) -> Vec<Secret<u8>> {
        self.wiring.compute(sources).into()
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        fold_keys(&self.wiring, &self.wiring.uses, self.wires(), verifier);
    }

    fn fold_macs(&self, prover: &mut Prover, values: &[&[u8]]) {
        fold_macs(&self.wiring, self.wires(), [values[0], values[1], values[2]].into(), prover);
    }
}
