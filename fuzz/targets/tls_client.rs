//! A byte for the mode and the style of hello, and all that a server sends. Where the network cuts it must not matter, and the
//! verifier must accept whatever handshake the client does.
#![no_main]

use blindnotary_fuzz::{CLIENT_RANDOMNESS, FIXTURE, terms};
use blindnotary_tls::{Alone, Error, HelloStyle, Survey, Terms, verify_transcript};

/// Where a session id of 32 bytes lies in either hello's record, after its length.
const SESSION_ID: std::ops::Range<usize> = 44..76;

fn fetch(terms: Terms, wire: &[u8], step: usize) -> Result<Vec<u8>, Error> {
    let mut alone = Alone::new(
        &FIXTURE.name,
        terms,
        &FIXTURE.roots,
        FIXTURE.time_ms,
        CLIENT_RANDOMNESS,
        CLIENT_RANDOMNESS,
    );
    // A browser's hello has fresh secrets. A recorded server can echo its session id, but gets no further in TLS 1.3
    // than its first encrypted record.
    let (hello, mut wire) = (alone.outgoing(), wire.to_vec());
    if terms.style != HelloStyle::Plain && hello[SESSION_ID.start - 1] == 32 && wire.len() >= SESSION_ID.end {
        wire[SESSION_ID].copy_from_slice(&hello[SESSION_ID]);
    }
    let mut pieces = wire.chunks(step);
    let (mut collector, keys) = loop {
        if let Some(outcome) = alone.read(pieces.next().ok_or_else(|| alone.closed())?)? {
            break outcome;
        }
    };
    let handshake = verify_transcript(
        terms.mode.suite.version(),
        collector.transcript(),
        &FIXTURE.name,
        &FIXTURE.roots,
        FIXTURE.time_ms,
    );
    assert_eq!(&handshake.unwrap().exchange, collector.key_exchange());
    pieces.chain([&[][..]]).try_for_each(|piece| collector.read(piece))?;
    collector.open(&keys).map(|plaintext| plaintext.data)
}

/// A server that gives every inquiry this answer.
fn survey(wire: &[u8]) {
    let mut survey = Survey::new(&FIXTURE.name);
    let round = |_| {
        let mut inquiries = survey.inquiries(|| CLIENT_RANDOMNESS);
        inquiries.iter_mut().for_each(|inquiry| _ = inquiry.read(wire));
        survey.conclude(&inquiries)
    };
    let result = (0..4).find_map(round).expect("a survey has four rounds at most");
    drop(result.map_err(|error| error.to_string()));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&mode, wire)) = input.split_first() else { return };
    let terms = terms(mode);
    let [cut, whole] = [1 + wire.len() % 61, usize::MAX].map(|step| fetch(terms, wire, step));
    assert!(
        cut == whole || terms.style != HelloStyle::Plain && cut.is_err() && whole.is_err(),
        "{cut:?}, {whole:?}"
    );
    survey(wire);
});
