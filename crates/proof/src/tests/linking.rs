//! Hidden bytes of two sessions, proved equal.

use super::{
    fixture::*,
    liar::{self, Parts},
};
use crate::{
    error::Result,
    selection::{relation::Relations, tapes::Tapes},
    tape::Tape,
};

/// Proves that what `«` and `»` mark in one session's request equals what they mark in another's response.
fn link(in_request: &str, in_response: &str) -> Result<()> {
    let world = World::new();
    let request = |id: &str| format!("GET /?id=«{id}» HTTP/1.1\r\nHost: harbor.test\r\n\r\n");
    let response = |id: &str| liar::page("text/plain", &format!("The customer is «{id}»."));
    let texts = [(request(in_request), response("x")), (request("y"), response(in_response))];
    let captures = texts
        .each_ref()
        .map(|(request, response)| world.exchange(liar::marked(request).0, liar::marked(response).0));
    let [mut first, mut second] =
        [0, 1].map(|at| liar::claim(&captures[at], &texts[at].0, &texts[at].1, &reveal(&["bytes:0-1"])));
    let first = first.evidence().open()?;
    let second = second.evidence().open()?;

    let mut relations = Relations::new(false);
    let sent = first.relate_request(&mut relations, &Tape::hiding(&first.sent.bytes, &first.sent.hidden))?;
    let received = second.relate_response(&mut relations, second.response_tape(), &[])?;
    relations.equal((&sent, &first.sent.hidden), (&received, &second.received.hidden))?;
    let proof =
        relations.prove(Default::default(), &[&captures[1].recording, &captures[0].recording], &[0; 32])?;
    relations.verify(&[0; 32], &proof)
}

#[test]
fn a_value_is_linked_across_sessions_only_to_itself() {
    let id = "customer-0123456789-abcdefghijklmnopqrstuvwxyz";
    assert_eq!(link(id, id), Ok(()));
    for other in [&id.replace('z', "y"), &id[1..], &id[..id.len() - 1]] {
        assert!(link(id, other).unwrap_err().to_string().contains("are different"), "{other}");
    }
}
