//! What a lying borrower states in a proof of format 5: any heads, framing, shown values and ignored names.
#![no_main]

use blindnotary_fuzz::inspect;

libfuzzer_sys::fuzz_target!(|claim: &[u8]| {
    if let Some(Ok(view)) = blindnotary_proof::fuzzing::read_shaped(claim) {
        inspect(&view);
    }
});
