//! Bounds the chance that the silent OT's code has a linear test with more than a given bias:
//! `cargo run --release -p blindnotary-mpc --example bias`. docs/spec/silent-ot.md has the derivation.
//!
//! Every approximation errs upwards. It takes a few minutes of processor time, on all cores.

use std::f64::consts::LN_2;
use std::sync::LazyLock;
use std::thread;

use anstream::println;
use blindnotary_crypto::widened;
use blindnotary_mpc::ot::silent::{BATCH, LEAVES, TREES};

/// The length of the outer code.
const LENGTH: usize = 2 * BATCH;
/// The trees among which its places are shuffled. The others come after them, and have no input.
const INPUTS: usize = LENGTH / LEAVES;
const POWERS: usize = 32;
/// Words up to this weight are counted exactly. Chernoff's bound would mix them with lighter ones, which the outer
/// code lacks.
const LIGHT: usize = 28;
/// Added to every chance. It outweighs all that underflow can lose.
const FLOOR: f64 = 1e-290;

/// The number of words of each weight up to 64 in RM(3, 7). Each has a complement.
const WEIGHTS: [(usize, f64); 12] = [
    (0, 1.0),
    (16, 94_488.0),
    (24, 74_078_592.0),
    (28, 3_128_434_688.0),
    (32, 312_335_197_020.0),
    (36, 18_125_860_315_136.0),
    (40, 552_366_841_342_848.0),
    (44, 9_491_208_609_103_872.0),
    (48, 94_117_043_084_875_944.0),
    (52, 549_823_502_398_291_968.0),
    (56, 1_920_604_779_257_215_744.0),
    (60, 4_051_966_906_789_380_096.0),
];
const MIDDLE_WEIGHT: f64 = 5_193_595_576_952_890_822.0;

/// A value for each of the [`powers`].
type ByPower = [f64; POWERS];

/// The chance of each weight in one tree, given a weight in the tree before it.
type Transitions = Vec<Vec<f64>>;

/// The logarithm of each factorial.
struct Factorials(Vec<f64>);

impl Factorials {
    fn new() -> Self {
        let mut factorials = vec![0.0];
        for i in 1..=LENGTH {
            factorials.push(factorials[i - 1] + (i as f64).ln());
        }
        Self(factorials)
    }

    /// The logarithm of the binomial coefficient.
    fn choose(&self, n: usize, k: usize) -> f64 {
        if k > n { f64::NEG_INFINITY } else { self.0[n] - self.0[k] - self.0[n - k] }
    }
}

/// The logarithm of a sum, from the logarithms of its terms.
fn sum(terms: impl Iterator<Item = f64> + Clone) -> f64 {
    let top = terms.clone().fold(f64::NEG_INFINITY, f64::max);
    let rest: f64 = terms.map(|term| if term < top - 30.0 { 1e-13 } else { (term - top).exp() }).sum();
    top + rest.ln()
}

/// Chernoff's bound on the logarithm of a generating function's coefficient. Each of `values` has the logarithms
/// of a point and of the function there.
fn coefficient(values: &[(f64, f64)], power: usize) -> f64 {
    values.iter().map(|(x, value)| value - power as f64 * x).fold(f64::INFINITY, f64::min)
}

/// The logarithm of the outer code's weight enumerator at e^x.
fn outer_words(x: f64) -> f64 {
    let words = WEIGHTS.iter().flat_map(|&(weight, count)| [(weight, count), (128 - weight, count)]);
    let words = words.chain([(64, MIDDLE_WEIGHT)]);
    (LENGTH / 128) as f64 * sum(words.map(|(weight, count)| count.ln() + weight as f64 * x))
}

/// What an accumulator makes of a uniform word of each weight.
fn accumulated(factorials: &Factorials) -> Transitions {
    let chance = |from: usize, to: usize| {
        if from == 0 || to == 0 {
            return f64::from(from == to);
        }
        let ways = factorials.choose(LEAVES - to, from / 2) + factorials.choose(to - 1, from.div_ceil(2) - 1);
        (ways - factorials.choose(LEAVES, from)).exp()
    };
    (0..=LEAVES).map(|from| (0..=LEAVES).map(|to| chance(from, to)).collect()).collect()
}

/// What becomes of each weight, if each place is flipped with odds of e^x.
fn flipped(factorials: &Factorials, x: f64) -> Transitions {
    let flips = |places: usize| -> Vec<f64> {
        let chance = |k: usize| factorials.choose(places, k) + k as f64 * x - places as f64 * x.exp().ln_1p();
        (0..=places).map(|k| chance(k).exp()).collect()
    };
    let row = |from: usize| {
        let gained = flips(LEAVES - from);
        let mut row = vec![0.0; LEAVES + 1];
        for (lost, chance) in flips(from).into_iter().enumerate() {
            row[from - lost..].iter_mut().zip(&gained).for_each(|(sum, gained)| *sum += chance * gained);
        }
        row
    };
    (0..=LEAVES).map(row).collect()
}

/// One step and then another.
fn compose(first: &Transitions, second: &Transitions) -> Transitions {
    let row = |chances: &Vec<f64>| {
        let mut row = vec![0.0; LEAVES + 1];
        for (chance, next) in chances.iter().zip(second) {
            row.iter_mut().zip(next).for_each(|(sum, next)| *sum += chance * next);
        }
        row
    };
    first.iter().map(row).collect()
}

/// The powers of the bias that are tried in Markov's inequality.
fn powers() -> ByPower {
    std::array::from_fn(|i| 840.0 / 1.35_f64.powi(i as i32))
}

/// Multiplies the value for each weight of a tree by that tree's bias, to each power.
fn times_bias(values: &[ByPower]) -> Vec<ByPower> {
    static FACTORS: LazyLock<Vec<ByPower>> = LazyLock::new(|| {
        let bias = |weight: usize| (1.0 - 2.0 * weight as f64 / LEAVES as f64).abs();
        (0..=LEAVES).map(|weight| powers().map(|power| bias(weight).powf(power))).collect()
    });
    let pairs = values.iter().zip(&*FACTORS);
    pairs.map(|(values, factors)| std::array::from_fn(|i| values[i] * factors[i])).collect()
}

/// Given each weight, the mean of `values` after this step.
fn before(step: &Transitions, values: &[ByPower]) -> Vec<ByPower> {
    let mean = |chances: &Vec<f64>| {
        widened(
            #[inline(always)]
            || {
                let mut sums = [FLOOR; POWERS];
                for (&chance, values) in chances.iter().zip(values) {
                    add(&mut sums, chance, values);
                }
                sums
            },
        )
    };
    step.iter().map(mean).collect()
}

#[inline(always)]
fn add(sums: &mut ByPower, factor: f64, values: &ByPower) {
    for i in 0..POWERS {
        sums[i] += factor * values[i];
    }
}

/// The logarithm of the sum, over the inner code's inputs of every weight w, of e^(xw) times each power of the bias.
fn moments(factorials: &Factorials, x: f64) -> ByPower {
    let without_input = accumulated(factorials);
    let with_input = compose(&without_input, &flipped(factorials, x));
    // Given each weight of a tree, the moments of the trees after it, divided by e^scales.
    let mut rest = vec![[1.0; POWERS]; LEAVES + 1];
    let mut scales = [LENGTH as f64 * x.exp().ln_1p(); POWERS];
    for tree in (0..TREES).rev() {
        rest = before(if tree < INPUTS { &with_input } else { &without_input }, &times_bias(&rest));
        for (i, scale) in scales.iter_mut().enumerate() {
            let top = rest.iter().map(|rest| rest[i]).fold(0.0, f64::max);
            rest.iter_mut().for_each(|rest| rest[i] /= top);
            *scale += top.ln();
        }
    }
    std::array::from_fn(|i| scales[i] + rest[0][i].ln())
}

/// The logarithm of the sum of each power of the bias, over the inner code's inputs of each weight up to [`LIGHT`].
fn light_moments(factorials: &Factorials) -> Vec<ByPower> {
    let accumulated = accumulated(factorials);
    let choices =
        |places: usize| Vec::from_iter((0..=places.min(LIGHT)).map(|k| factorials.choose(places, k).exp()));
    let choices: Vec<_> = (0..=LEAVES).map(choices).collect();
    // Given the ones that the later inputs have, and each weight of a tree, the moments of the trees after it.
    let mut rest = vec![vec![[0.0; POWERS]; LEAVES + 1]; LIGHT + 1];
    rest[0].fill([1.0; POWERS]);
    for tree in (0..TREES).rev() {
        let after: Vec<_> = rest.iter().map(|rest| times_bias(rest)).collect();
        for (ones, rest) in rest.iter_mut().enumerate() {
            let most = if tree < INPUTS { ones } else { 0 };
            let mut flipped = vec![[0.0; POWERS]; LEAVES + 1];
            for (weight, sums) in flipped.iter_mut().enumerate() {
                for (lost, losses) in choices[weight].iter().enumerate().take(most + 1) {
                    for (gained, gains) in choices[LEAVES - weight].iter().enumerate().take(most - lost + 1) {
                        add(sums, losses * gains, &after[ones - lost - gained][weight - lost + gained]);
                    }
                }
            }
            *rest = before(&accumulated, &flipped);
        }
    }
    rest.iter().map(|rest| rest[0].map(f64::ln)).collect()
}

fn main() {
    assert!((outer_words(0.0) / LN_2 - BATCH as f64).abs() < 1e-6, "the outer code has 2^BATCH words");
    let factorials = &Factorials::new();
    let points = (-1200..=1200).map(|step| f64::from(step) / 100.0);
    let outer: Vec<_> = points.map(|x| (x, outer_words(x))).collect();

    // These points lie closest where the words are densest.
    let points: Vec<f64> = (-45..=45).map(|step| (f64::from(step) / 15.0).sinh()).collect();
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let (light, inner) = thread::scope(|scope| {
        let at = move |&x: &f64| (x, moments(factorials, x));
        let shares = points.chunks(points.len().div_ceil(threads));
        let jobs =
            Vec::from_iter(shares.map(|share| scope.spawn(move || Vec::from_iter(share.iter().map(at)))));
        let inner = jobs.into_iter().flat_map(|job| job.join().expect("no job panics"));
        (light_moments(factorials), Vec::from_iter(inner))
    });
    // Where a word has a single one on average, heavier words count for nothing, and the two methods must agree.
    let x = -(LENGTH as f64).ln();
    for (i, whole) in moments(factorials, x).into_iter().enumerate() {
        let parts = light.iter().enumerate().map(|(weight, moments)| moments[i] + weight as f64 * x);
        assert!((sum(parts) - whole).abs() < 1e-6, "the methods differ");
    }

    for bits in [64, 90] {
        let markov = |moments: &ByPower| {
            let bounds = moments.iter().zip(powers());
            bounds
                .map(|(moment, power)| moment + power * f64::from(bits) * LN_2)
                .fold(f64::INFINITY, f64::min)
        };
        let biased: Vec<_> = inner.iter().map(|(x, moments)| (*x, markov(moments))).collect();
        let failures = |weight: usize| {
            let biased = light.get(weight).map_or_else(|| coefficient(&biased, weight), markov);
            coefficient(&outer, weight) + biased - factorials.choose(LENGTH, weight)
        };
        // The outer code's weights are multiples of 4, from 16 up.
        let failures: Vec<f64> = (16..=LENGTH).step_by(4).map(failures).collect();
        let chance = sum(failures.into_iter()) / LN_2;
        println!("some test has a bias above 2^-{bits} with chance at most 2^{chance:.1}");
    }
}
