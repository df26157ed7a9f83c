//! A page of JSON against a closed skeleton. The interpreter and the compiled readers must agree.
#![no_main]

use std::sync::LazyLock;

use blindnotary_fuzz::{agreement::Readers, cases, choose};

static READERS: LazyLock<Vec<Readers>> =
    LazyLock::new(|| cases::skeletons().iter().map(|case| Readers::new(&case.template).unwrap()).collect());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((readers, body)) = choose(&READERS, input) else { return };
    readers.compare(body);
});
