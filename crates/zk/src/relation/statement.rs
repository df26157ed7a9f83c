//! The hash that the transcript starts from.

use super::{Plain, Relation, Version};

/// Hashes the context and an injective encoding of the whole relation.
pub fn digest(relation: &Relation, context: &[u8; 32]) -> [u8; 32] {
    let mut bytes = context.to_vec();
    let count = |bytes: &mut Vec<u8>, count: usize| bytes.extend((count as u64).to_le_bytes());
    // Version 1 has a byte for a key's number, and numbers a hidden byte among those that aren't stated.
    let (label, key_len, secret) = match relation.version {
        Version::One => ("blindnotary zk relation v1", 1, Some(relation.secret_positions())),
        Version::Two if relation.reading.is_some() => ("blindnotary zk relation v2 with a reading", 4, None),
        Version::Two => ("blindnotary zk relation v2", 4, None),
    };
    let plain = |bytes: &mut Vec<u8>, plain: &Plain| {
        let number =
            secret.as_ref().map_or(plain.at, |secret| secret.partition_point(|&at| at < plain.at) as u32);
        bytes.extend(number.to_le_bytes());
        bytes.push(plain.offset);
    };

    if let Some(reading) = &relation.reading {
        reading.encode(&mut bytes, plain);
    }
    if relation.version == Version::Two {
        count(&mut bytes, relation.ciphers.len());
        bytes.extend(relation.ciphers.iter().map(|cipher| cipher.key_len() as u8));
        count(&mut bytes, relation.equal.len());
        relation.equal.as_flattened().iter().for_each(|byte| plain(&mut bytes, byte));
    }
    count(&mut bytes, relation.blocks.len());
    for block in &relation.blocks {
        bytes.extend(&block.key.0.to_le_bytes()[..key_len]);
        bytes.extend(block.input);
        bytes.extend(block.stated);
        bytes.extend(block.secret.to_le_bytes());
    }
    for run in &relation.runs {
        run.shape.encode(&mut bytes);
        count(&mut bytes, run.bytes.len());
        run.bytes.iter().for_each(|byte| plain(&mut bytes, byte));
    }
    blake3::derive_key(label, &bytes)
}
