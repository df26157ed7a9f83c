//! The whole circuits for the pre-master and the master secret, against libraries' sums and HMACs.

use blindnotary_tls::Group;
use crypto_bigint::U384;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256, Sha384};

use super::{
    Hash,
    circuits::{MASTER_LEN, master, pre_master},
};

const HASHES: [Hash; 2] = [Hash::Sha256, Hash::Sha384];
const MESSAGE: &[u8] = b"extended master secret";

fn reference(hash: Hash, key: &[u8]) -> Vec<u8> {
    fn mac<M: Mac + KeyInit>(key: &[u8]) -> Vec<u8> {
        M::new_from_slice(key).unwrap().chain_update(MESSAGE).finalize().into_bytes().to_vec()
    }
    match hash {
        Hash::Sha256 => mac::<Hmac<Sha256>>(key),
        Hash::Sha384 => mac::<Hmac<Sha384>>(key),
    }
}

/// The HMAC under the key whose inner and outer states these are.
fn finish(hash: Hash, states: &[u8]) -> Vec<u8> {
    let (inner, outer) = states.split_at(hash.state_len());
    hash.resume(outer, &hash.resume(inner, MESSAGE)).to_vec()
}

/// Pairs of shares whose sums lie around the prime and far from it, with the secret as TLS spells it.
fn cases(group: Group) -> Vec<(Vec<u8>, Vec<u8>)> {
    let prime = U384::from_be_hex(&format!(
        "{:0>96}",
        match group {
            Group::P256 => "ffffffff00000001000000000000000000000000ffffffffffffffffffffffff",
            Group::X25519 | Group::X25519MlKem768 =>
                "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed",
            Group::P384 =>
                "fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffeffffffff0000000000000000ffffffff",
        }
    ));
    let bytes = |number: &U384| number.to_be_bytes()[48 - group.secret_len()..].to_vec();
    let modulus = prime.to_nz().unwrap();
    let mut shares = vec![U384::ZERO, U384::ONE, prime - U384::ONE];
    for seed in 0..4 {
        let share = U384::from_be_slice(&Sha384::digest([seed])) % modulus;
        shares.extend([share, prime - share]);
    }
    let pairs = shares.iter().flat_map(|a| shares.iter().map(move |b| [a, b]));
    let case = |[a, b]: [&U384; 2]| {
        let mut secret = bytes(&a.add_mod(b, &modulus));
        if group == Group::X25519 {
            secret.reverse();
        }
        ([a, b].map(bytes).concat(), secret)
    };
    pairs.map(case).collect()
}

#[test]
fn the_circuits_key_each_hmac_with_the_whole_secret() {
    for (hash, group) in HASHES
        .into_iter()
        .flat_map(|hash| [Group::P256, Group::X25519, Group::P384].map(|group| (hash, group)))
    {
        for (shares, secret) in cases(group) {
            let states = pre_master(hash, group).compute(&shares);
            let first_block = reference(hash, &secret);
            assert_eq!(finish(hash, &states), first_block, "{}", hex::encode(&shares));

            let (inner, outer) = states.split_at(hash.state_len());
            let addends = hash.digest_addends().compute(&hash.resume(inner, MESSAGE));
            let rest = &shares[..MASTER_LEN - hash.digest_len()];
            let states = master(hash).compute(&[outer, &addends, rest].concat());
            assert_eq!(finish(hash, &states), reference(hash, &[&first_block, rest].concat()));
        }
    }
}

#[test]
fn the_circuits_keep_their_sizes() {
    let circuits = [pre_master(Hash::Sha256, Group::P256), master(Hash::Sha256)];
    assert_eq!(circuits.map(|circuit| circuit.ands()), [44_448, 60_516]);
}
