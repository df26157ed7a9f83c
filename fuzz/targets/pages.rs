//! The walkers of HTTP, JSON and HTML. The verifier must accept what the prover plans, and must read from the
//! redacted page what it would have read from the whole one.
#![no_main]

use blindnotary_fuzz::{FIXTURE, SEPARATOR, disclosure, inspect};
use blindnotary_proof::{Contents, Disclosure, Recording, fuzzing};

fn view(recording: &Recording, disclosure: &Disclosure) -> Option<Contents> {
    let claim = fuzzing::plan(recording, disclosure).ok()?;
    let view = fuzzing::read(&claim).expect("a planned claim decodes");
    Some(view.unwrap_or_else(|error| panic!("the verifier refuses a planned claim: {error}")))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parts: Vec<_> = input.splitn(3, |&byte| byte == SEPARATOR).collect();
    let [wishes, request, response] = parts[..] else { return };
    let wishes = disclosure(&String::from_utf8_lossy(wishes));
    let recording = FIXTURE.carrying(request, response);
    let Some(redacted) = view(&recording, &wishes) else { return };
    inspect(&redacted);
    let Some(whole) = view(&recording, &disclosure("response")) else { return };
    // A proof of a range of UTF-16 has a further selector, for the byte order mark.
    let has_mark = response.windows(2).any(|pair| matches!(pair, [0xfe, 0xff] | [0xff, 0xfe]));
    let is_compared =
        |name: String| !(name.starts_with("request-") || has_mark && name.starts_with("bytes:"));
    for selector in wishes.reveal.iter().filter(|selector| is_compared(selector.to_string())) {
        assert_eq!(redacted.get(selector).ok(), whole.get(selector).ok(), "{selector}");
    }
    for threshold in &wishes.at_least {
        assert!(redacted.at_least(threshold).is_ok() && whole.at_least(threshold).is_ok(), "{threshold}");
    }
});
