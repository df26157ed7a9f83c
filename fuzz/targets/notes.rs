//! A monitor's signed note, a witness's answer, and a witness's key. Only what the witnesses did sign may count.
#![no_main]

use std::{fs, sync::LazyLock};

use blindnotary_fuzz::{WITNESSED, corpus};
use blindnotary_log_tools::Witnesses;
use blindnotary_trust::{Certificate, Origin, WitnessKey};

fn read(name: &str) -> String {
    fs::read_to_string(corpus("fixture").join(name)).unwrap()
}

static WITNESSES: LazyLock<Witnesses> =
    LazyLock::new(|| Witnesses::load(&corpus("fixture/witnesses.toml")).unwrap());
static KEY: LazyLock<WitnessKey> = LazyLock::new(|| read("witness").parse().unwrap());
static NOTARY: LazyLock<Certificate> = LazyLock::new(|| read("certificate").parse().unwrap());
static NOTE: LazyLock<String> = LazyLock::new(|| read("note"));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let text = String::from_utf8_lossy(input);
    let verified = WITNESSES.verify(&text, NOTARY.cluster(), Origin::Founded);
    assert!(verified.is_ok() || text != *NOTE);
    if let Ok(witnessed) = verified {
        assert_eq!(witnessed.checkpoint, WITNESSED);
        let mut signatures = NOTE.lines().filter(|line| line.starts_with('\u{2014}'));
        assert!(signatures.all(|line| text.contains(line)));
    }
    let signed = WITNESSED.text(NOTARY.cluster(), Origin::Founded);
    assert!(KEY.find_cosignature(&signed, &text).is_none_or(|line| NOTE.lines().any(|own| own == line)));
    assert!(text.parse::<WitnessKey>().ok().is_none_or(|key| (key == *KEY) == (text == read("witness"))));
});
