//! Times the primitives on one core: `cargo run --release -p blindnotary-mpc --example primitives`.
//! An argument keeps only the lines that contain it.

use std::hint::black_box;
use std::time::{Duration, Instant};

use anstream::println;
use blindnotary_crypto::{Gf128, Keystreams, Prg, Run, Secret, Tccr, dot, lift, mul_slices, transpose_rows};
use blindnotary_mpc::{Error, convert, gate, ot};
use blindnotary_zk::vole::{Forest, Shape};

const CONTEXT: [u8; 32] = [0; 32];

/// Prints the time of `run` divided by `units`: the best in a quarter of a second, which discounts other load.
fn time<S, T>(name: &str, units: usize, mut prepare: impl FnMut() -> S, mut run: impl FnMut(S) -> T) {
    if std::env::args().nth(1).is_some_and(|wanted| !name.contains(&wanted)) {
        return;
    }
    let once = |_| {
        let state = black_box(prepare());
        let start = Instant::now();
        let output = black_box(run(state));
        let elapsed = start.elapsed();
        drop(output);
        elapsed
    };
    let end = Instant::now() + Duration::from_millis(250);
    let best = (0..).take_while(|&i| i < 9 || Instant::now() < end).map(once).min().unwrap_or_default();
    println!("{name:<56}{:>14.2} ns", best.as_secs_f64() * 1e9 / units as f64);
}

/// Times enough calls of `run`, each worth `units`, to cover 20,000 units.
fn repeat<T>(name: &str, units: usize, mut run: impl FnMut() -> T) {
    let calls = 20_000_usize.div_ceil(units);
    time(name, calls * units, || (), |()| (0..calls).for_each(|_| drop(black_box(run()))));
}

fn kernels(prg: &mut Prg) {
    let a = prg.blocks(1024);
    let b = prg.blocks(1024);
    let mut out = prg.blocks(1024);
    let hash = Tccr::new(a[0]);
    let mut product = a[1];
    repeat("keystream, per block", 1024, || prg.fill(&mut out));
    let streams = Keystreams::new(&a[..256]);
    let mut sums = [Run::default(); 4 * 9];
    repeat("sums of 256 keystreams, per block", 256 * 128, || streams.sums(0, 128, &mut sums));
    repeat("sums of 256 keystreams in one run, per block", 256 * 32, || streams.sums(0, 32, &mut sums[..9]));
    repeat("correlation-robust hash, per block", 1024, || hash.hash(&a, b[0], 0, &mut out));
    repeat("transposition, per block", 1024, || transpose_rows(&a, &mut out));
    repeat("products in a slice, each", 1024, || mul_slices(&a, &b, &mut out));
    repeat("products in a chain, each", 1, || product *= b[0]);
    for len in [8, 32, 1024] {
        repeat(&format!("inner product of {len}, per term"), len, || dot(black_box(&a[..len]), &b[..len]));
    }
    repeat("lift, per term", 128, || lift(black_box(&a.as_chunks().0[0])));
}

fn correlated_ot() -> Result<(), Error> {
    let replied = || {
        let (holder, first) = ot::HolderSetup::new();
        let (keeper, reply) = ot::KeeperSetup::new(&CONTEXT, &first).expect("honest parties");
        (holder, keeper, reply)
    };
    let grown = || {
        let (holder, keeper, reply) = replied();
        (holder.finish(&CONTEXT, &reply).expect("honest parties"), keeper)
    };
    time("OT set-up, keeper's reply", 1, ot::HolderSetup::new, |(_, first)| {
        ot::KeeperSetup::new(&CONTEXT, &first)
    });
    time("OT set-up, holder's trees", 1, replied, |(holder, _, reply)| holder.finish(&CONTEXT, &reply));
    time("OT set-up, keeper's trees", 1, grown, |((_, trees), keeper)| keeper.finish(&trees));
    let ((holder, trees), keeper) = grown();
    let keeper = keeper.finish(&trees)?;
    let (_, reversal) = holder.reverse();
    time("OT reversal, new holder's trees", 1, || (), |()| keeper.reverse(&reversal));
    for count in [128, 1248, 16_128, 65_536] {
        let message = holder.extend(0, count).message;
        repeat(&format!("batch of {count} OTs, holder, per OT"), count, || holder.extend(0, count));
        repeat(&format!("batch of {count} OTs, keeper, per OT"), count, || keeper.extend(0, count, &message));
    }
    Ok(())
}

fn silent_ot(prg: &mut Prg) -> Result<(), Error> {
    use ot::silent::{BATCH, Challenger, Keeper, base_count};
    let delta = prg.block();
    let tags = Secret::new(prg.blocks(base_count(4)));
    let grow = || Keeper::new(&CONTEXT, delta, tags.clone());
    let (keeper, _, trees) = grow();
    let bits = vec![0; tags.len() / 8];
    let challenger = || Challenger::new(&CONTEXT, &bits, tags.clone(), &trees);
    let (holder, _) = challenger()?.expect(&mut []);
    repeat("silent OT, keeper's trees and check, per OT", 4 * BATCH, grow);
    time("silent OT, holder's trees and check, per OT", 4 * BATCH, challenger, |new| {
        Some(new.ok()?.expect(&mut []))
    });
    repeat("silent OT, keys, per OT", BATCH, || keeper.keys(0, 0..BATCH, &mut |_, run| _ = black_box(run)));
    repeat("silent OT, MACs, per OT", BATCH, || holder.macs(0, 0..BATCH, &mut |_, run| _ = black_box(run)));
    repeat("silent OT, bits, per OT", 4 * BATCH, || ot::silent::bits(&bits));
    Ok(())
}

fn tree_depths(prg: &mut Prg) {
    for trees in (16..=26).chain([32]) {
        let shape = Shape::new(128, trees).spaced();
        time(&format!("growing {trees} trees"), 1, || (), |()| Forest::grow(shape, &CONTEXT, prg));
        let forest = Forest::grow(shape, &CONTEXT, prg);
        repeat(&format!("{trees} trees, holder, per OT"), 16_128, || {
            let expansion = forest.expand(0, 126);
            (expansion.respond(&CONTEXT), expansion.rows.into_columns())
        });
    }
}

/// Times `N` ripple-carry adders side by side. In each, a gate waits for the one before.
fn gates<const N: usize>(prg: &mut Prg) {
    let hash = Tccr::new(prg.block());
    let offset = Gf128(prg.block().0 | 1);
    let wires = prg.blocks(64);
    let words = wires.as_chunks().0;
    let mut results = [gate::Word::default(); N];
    let chains = [gate::Chain { inputs: [&words[0], &words[1]], carry: Some(&wires[0]), len: 32 }; N];
    let mut garble = || {
        let mut garbler = gate::Garbler::new(hash.clone(), offset, Prg::from_os(), 8192 * N);
        (0..256).for_each(|_| garbler.run(&chains, &mut results));
        garbler.finish()
    };
    let tables = garble();
    repeat(&format!("garbling {N} chains, {} bits per gate, per gate", gate::TABLE_BITS), 8192 * N, garble);
    repeat(&format!("evaluating {N} chains, per gate"), 8192 * N, || {
        let mut evaluator = gate::Evaluator::new(hash.clone(), &tables);
        (0..256).for_each(|_| evaluator.run(&chains, &mut results));
    });
}

fn conversion(prg: &mut Prg) -> Result<(), Error> {
    let pairs: Vec<_> = (0..convert::ots::<convert::P256>()).map(|_| [prg.block(), prg.block()]).collect();
    let chosen: Vec<_> = pairs.iter().map(|pair| pair[0]).collect();
    let notary = || convert::Notary::<convert::P256>::new(&CONTEXT, &pairs);
    let (_, setup) = notary();
    let borrower = || {
        convert::Borrower::<convert::P256>::new(
            &CONTEXT,
            &[0; convert::ots::<convert::P256>() / 8],
            &chosen,
            &setup,
        )
    };
    let (secret, point) = convert::joint_key::<convert::P256>(&convert::notary_key::<convert::P256>().1)?;
    time("conversion set-up, notary", 1, || (), |()| notary());
    time("conversion set-up, borrower", 1, || (), |()| borrower());
    time("conversion online, notary", 1, notary, |(notary, _)| {
        notary.answer(&secret, &point, &[1; 64])?.0.finish(&[1; 32])
    });
    time("conversion online, borrower", 1, borrower, |borrower| {
        let question = convert::Question::new(&CONTEXT, &[0; convert::ots::<convert::P256>() / 8]);
        borrower?.finish(question.ask(&secret, &point)?.0, &[1; 64])
    });
    Ok(())
}

fn main() -> Result<(), Error> {
    let mut prg = Prg::from_os();
    kernels(&mut prg);
    correlated_ot()?;
    silent_ot(&mut prg)?;
    tree_depths(&mut prg);
    gates::<1>(&mut prg);
    gates::<4>(&mut prg);
    gates::<8>(&mut prg);
    conversion(&mut prg)
}
