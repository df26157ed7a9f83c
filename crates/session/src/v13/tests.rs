//! The circuits against the trace in section 3 of RFC 8448. Whole sessions tie the joint schedule to the
//! one in the clear, which is checked against the same trace.

use super::*;

fn bytes(text: &str) -> Vec<u8> {
    hex::decode(text).unwrap()
}

/// The inputs of a circuit that finishes a message under the secret with these states.
fn hidden(states: &[u8], message: &[u8]) -> Vec<u8> {
    let (inner, outer) = states.split_at(LEN);
    let digest = HASH.rounds().compute(&[inner, &HASH.public_addends(message).concat()].concat());
    [outer, &HASH.digest_addends().compute(&digest)].concat()
}

#[test]
fn the_circuits_follow_the_trace() {
    let hash = |text| bytes(text).try_into().unwrap();
    let hello_hash = hash("860c06edc07858ee8e78f0e7428c58edd6b43f2ca3e6e95f02ed063cf0e1cad8");
    let handshake_hash = hash("9608102a0f1ccc6db6250b7b7e417b1a000eaada3daae4777a7686c9ff83df13");
    // The shared secret, 8bd4…492d little-endian, as 20 more than itself plus the prime less 20.
    let shares = [
        bytes("2d49890f907262d4ef6375533fd6e6350d9f4bf0f9acfbfd639d5bb54f05d49f"),
        bytes("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffd9"),
    ];
    let [handshake_secret, second_salt, master_secret, client_traffic, client_key] =
        circuits(Group::X25519, false)[..]
    else {
        unreachable!()
    };

    let states = handshake_secret.compute(&shares.concat());
    let [client, server] = Info::handshake_traffic(&hello_hash)
        .map(|message| HASH.resume(&states[LEN..], &HASH.resume(&states[..LEN], &message)));
    assert_eq!(hex::encode(client), "b3eddb126e067f35a780b3abf45e2d8f3b1a950738f52e9600746a0e27a55a21");
    assert_eq!(hex::encode(server), "b67b7d690cc16c4e75e54213cb2d37b4e9c912bcded9105d42befd59d391ad38");

    let salt = second_salt.compute(&hidden(&states, &Info::derived()));
    let master = master_secret.compute(&hidden(&salt, &Info::master()));
    let [client, server] = Info::application_traffic(&handshake_hash);
    let traffic = client_traffic.compute(&hidden(&master, &client));
    assert_eq!(
        hex::encode(client_key.compute(&hidden(&traffic, &Info::key()))),
        "17422dda596ed5d9acd890e3c63f5051"
    );

    let [first, _, last] = circuits(Group::X25519, true)[..] else { unreachable!() };
    assert_eq!(first.compute(&shares.concat()), [states, salt].concat());
    let key = client_key.compute(&hidden(&traffic, &Info::key()));
    assert_eq!(last.compute(&hidden(&master, &client)), [traffic, key].concat());

    let block = [7; 16];
    let pinned =
        SERVER_KEY.compute(&[&master[LEN..], &HASH.resume(&master[..LEN], &server), &block].concat());
    let server_key = blindnotary_tls::WriteKey::new(&bytes("9f02283b6c9c07efc26bb9f2ac92e356"));
    assert_eq!(pinned[..16], server_key.encrypt(block));
    assert_eq!(hex::encode(&pinned[16..]), "cf782b88dd83549aadf1e984");
}

#[test]
fn the_suites_have_their_documented_sizes() {
    use blindnotary_tls::Mode;
    let ands = |circuits: &[&Circuit]| circuits.iter().map(|circuit| circuit.ands()).sum::<usize>();
    let [aes128, aes256] = [0, 2].map(|mode| ands(&crate::v12::circuits(Mode::ALL[mode])));
    assert_eq!([aes128, aes256], [121_212, 351_264]);
    assert_eq!([false, true].map(|is_chained| ands(&circuits(Group::P256, is_chained))), [283_412, 327_130]);
}
