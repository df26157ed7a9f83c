//! What the examples share to time a proof on hidden bytes.

use std::time::{Duration, Instant};

use blindnotary_crypto::{Aes, Gf128};
use blindnotary_zk::relation::{Cipher, Plain, Relation};

pub const KEY: [u8; 16] = [7; 16];

/// Gives the relation `text` in encrypted form.
pub fn hide(relation: &mut Relation, text: &[u8]) -> Vec<Plain> {
    let cipher = Aes::new(Gf128::from_bytes(KEY));
    let key = relation.key(Cipher::Aes128);
    let blocks = (0_u128..).zip(text.chunks(16)).flat_map(|(counter, text)| {
        let stream = cipher.encrypt_n([Gf128::from_bytes(counter.to_be_bytes())])[0].to_bytes();
        let ciphertext = Vec::from_iter(text.iter().zip(stream).map(|(text, key)| text ^ key));
        relation.decrypt(key, counter.to_be_bytes(), &ciphertext, &[])
    });
    blocks.take(text.len()).collect()
}

/// The quickest of nine runs.
pub fn least<T, E>(run: impl Fn() -> Result<T, E>) -> Result<(T, Duration), E> {
    let mut least = Duration::MAX;
    for _ in 0..9 {
        let start = Instant::now();
        run()?;
        least = least.min(start.elapsed());
    }
    Ok((run()?, least))
}
