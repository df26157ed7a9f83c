//! What a lying borrower states in a proof of format 7: any heads, framing, shown values, edits and documents.
#![no_main]

use blindnotary_fuzz::inspect;

libfuzzer_sys::fuzz_target!(|claim: &[u8]| {
    if let Some(Ok(view)) = blindnotary_proof::fuzzing::read_shaped(claim) {
        inspect(&view);
    }
});
