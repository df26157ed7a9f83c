//! Measures the proof of a reading, on generated pages of JSON and HTML with a request of 2 KB.
//!
//! `cargo run --release -p blindnotary-zk --example reading [CASE]`; `RAYON_NUM_THREADS=1` keeps it on one core.

mod html;
mod json;

use std::time::Instant;

use anstream::println;
use blindnotary_crypto::{Aes, Gf128, Prg};
use blindnotary_zk::relation::reading::{Pick, Reading, ReadingError};
use blindnotary_zk::relation::{ByteSet, Cipher, HeadStart, Plain, Relation, Shape};

const KEY: [u8; 16] = [1; 16];

/// Each case's name and page length, how its page and picks are made, and its reading.
type Case = (&'static str, usize, fn(usize) -> (String, Vec<usize>), fn() -> Result<Reading, ReadingError>);

const CASES: [Case; 5] = [
    ("json-4k", 4 << 10, json::page, json::reading),
    ("json-32k", 32 << 10, json::page, json::reading),
    ("html-200k", 200 << 10, html::page, html::reading),
    ("html-1m", 1 << 20, html::page, html::reading),
    ("html-2m", 2 << 20, html::page, html::reading),
];

const WORDS: [&str; 12] = [
    "Grocer", "Rent", "Harbor", "Cafe", "Transit", "Books", "Fuel", "Gym", "online", "monthly", "card",
    "transfer",
];

/// Some random words and a number.
fn phrase(prg: &mut Prg) -> String {
    let [count, number, words @ ..]: [u16; 8] = bytemuck::cast(prg.block());
    let words = words[..=usize::from(count % 4)].iter().map(|&word| WORDS[usize::from(word) % WORDS.len()]);
    format!("{} {number}", words.collect::<Vec<_>>().join(" "))
}

/// Adds `text` under a key of its own, and shows none of it.
fn hide(relation: &mut Relation, text: &[u8]) -> Vec<Plain> {
    let cipher = Aes::new(Gf128::from_bytes(KEY));
    let key = relation.key(Cipher::Aes128);
    let blocks = text.chunks(16).enumerate().flat_map(|(block, text)| {
        let input = (block as u128).to_be_bytes();
        let keystream = cipher.encrypt_n([Gf128::from_bytes(input)])[0].to_bytes();
        let ciphertext: Vec<u8> = text.iter().zip(keystream).map(|(text, key)| text ^ key).collect();
        relation.decrypt(key, input, &ciphertext, &[])
    });
    blocks.take(text.len()).collect()
}

/// The least time of five calls in milliseconds, which other work on the machine disturbs least, and a result.
fn time<T>(mut call: impl FnMut() -> T) -> (f64, T) {
    let runs = (0..5).map(|_| {
        let start = Instant::now();
        let result = call();
        (start.elapsed(), result)
    });
    let (elapsed, result) = runs.min_by_key(|run| run.0).expect("there are five");
    (elapsed.as_secs_f64() * 1e3, result)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let only = std::env::args().nth(1);
    println!(
        "{:10} {:>7} {:>10} {:>10} {:>9} {:>9}",
        "case", "states", "bytes", "compile ms", "prove ms", "verify ms"
    );
    for (name, len, page, reading) in CASES {
        if only.as_ref().is_some_and(|only| only != name) {
            continue;
        }
        let (page, picks) = page(len);
        let picks: Vec<Pick> = picks.into_iter().map(|offset| Pick { page: 0, offset }).collect();
        let mut relation = Relation::new();
        let request = hide(&mut relation, &[b'c'; 2048]);
        relation.require(Shape::Without(ByteSet::of(b"\r\n")), request);
        let page = hide(&mut relation, page.as_bytes());

        let (compiling, reading) = time(reading);
        let reading = reading?;
        let states = reading.readers[0].states();
        relation.read(reading, vec![page])?;
        let (proving, proof) =
            time(|| relation.prove_picking(&mut HeadStart::default(), &[&KEY, &KEY], &picks, &[0; 32]));
        let proof = proof?;
        let (verifying, verdict) = time(|| relation.verify(&[0; 32], &proof));
        verdict?;
        println!("{name:10} {states:7} {:10} {compiling:10.1} {proving:9.1} {verifying:9.1}", proof.len());
    }
    Ok(())
}
