//! Where one relation ends and the next begins. A stored proof verifies only if these places stay.

use blindnotary_statement::Facts;
use blindnotary_tls::{Group, Iv, KeyExchange, Point, Suite, v12};
use blindnotary_zk::relation::{ByteSet, Shape};

use super::*;
use crate::tape::Tape;

/// How many relations there are once a claim about `len` shown bytes follows `blocks` blocks.
fn after(blocks: usize, len: usize) -> usize {
    let pin = Pin::new(&statement(), Side::Server);
    let mut relations = Relations::new(false);
    let key = relations.key(pin);
    (1..blocks).for_each(|_| relations.last.relation.block(key, [0; 16], [Byte::Stated(0); 16]));
    let text = vec![0; len];
    let sealed = Sealed::shown(&text);
    relations.require((&sealed, &[0..1, 1..len]), Shape::Without(ByteSet::of(b"x"))).unwrap();
    relations.parts().count()
}

#[test]
fn a_claim_starts_a_relation_after_a_full_one_and_a_long_claim_after_a_half_full_one() {
    assert_eq!([after(FULL - 1, 8 * FULL - 1), after(FULL, 1)], [1, 2]);
    assert_eq!([after(FULL / 2 - 1, 8 * FULL), after(FULL / 2, 8 * FULL)], [1, 2]);
    assert_eq!(after(1, 33 * FULL), 1, "no relation is left empty");
}

#[test]
fn a_proof_has_sixteen_relations_at_most() {
    let mut relations = Relations::new(false);
    assert_eq!((1..=16).find(|_| relations.start_next().is_err()), Some(16));
    assert!(check_size(16 * FULL).is_ok() && check_size(16 * FULL + 1).is_err());
}

#[test]
fn a_hidden_string_may_fill_one_relation_and_no_more() {
    let fits = |blocks: usize| {
        let text = vec![0; 16 * blocks];
        let hidden = 0..text.len();
        let mut tape = Tape::hiding(&text, &[hidden]);
        tape.string_end(0).unwrap();
        let mut relations = Relations::new(true);
        let statement = statement();
        Direction::new(&mut relations, Side::Server, &statement, &tape, &[]).record(&[0; 12], &text).is_ok()
    };
    // The fingerprint takes a block too.
    assert_eq!([MAX_BLOCKS_V1 - 1, MAX_BLOCKS_V1].map(fits), [true, false]);
}

/// A statement of no real session. Where relations end depends only on its cipher.
pub(super) fn statement() -> Statement {
    let exchange = v12::Exchange {
        suite: Suite::Tls12Aes128,
        server_point: Point { group: Group::P256, bytes: vec![4; 65] },
        client_random: [0; 32],
        server_random: [0; 32],
        handshake_hash: vec![0; 32],
        extended_master: true,
    };
    Statement::V1(Facts {
        session: SessionId::earliest(0),
        exchange: KeyExchange::Tls12(exchange),
        client_iv: Iv::Tls12([0; 4]),
        server_iv: Iv::Tls12([0; 4]),
        client_fingerprint: [0; 16],
        server_fingerprint: [1; 16],
        sent_hash: [0; 32],
        received_hash: [0; 32],
        binding: [0; 32],
    })
}
