//! A compressed document. It stays within the limit, what was compressed comes back, and a cut stream is refused.
#![no_main]

#[path = "../../crates/claims/src/shaped/coding.rs"]
mod coding;

use blindnotary_error as error;
use blindnotary_fuzz::{CODINGS, choose, compress};
use blindnotary_http as http;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&name, body)) = choose(&CODINGS, input) else { return };
    drop(coding::gzip_label(body));
    let inflate = |body: &[u8]| coding::inflate(body.into(), &[name.into()]);
    assert!(inflate(body).map_or(0, |text| text.len()) <= http::MAX_BODY);
    // Compressing is slow, so most inputs go without.
    if body.len() % 16 == 1 {
        let packed = compress(name, body);
        assert_eq!(inflate(&packed).unwrap(), body);
        assert!(inflate(&packed[..1 + usize::from(body[0]) % (packed.len() - 1)]).is_err());
    }
});
