//! Seeds for what is kept outside the log: its archive, and the notes that witnesses sign.

use std::fs;

use blindnotary_fuzz::{WITNESSED, archived_pieces, corpus};
use blindnotary_trust::{Origin, SecretKey, testing::Fleet};

use crate::{Result, seed};

/// The bytes of an object's length and checksum.
const HEADER: usize = 12;

pub fn write(fleet: &Fleet) -> Result {
    for (name, object) in archived_pieces() {
        for choices in [0, 1, 2, 3, 0x40, 0xc0] {
            seed("archive", [&[choices], name.as_bytes(), b"\n", &object[HEADER..]].concat())?;
        }
    }

    let text = WITNESSED.text(fleet.root.cluster(), Origin::Founded);
    let witnesses = ["a.test", "b.test"].map(|name| (name, SecretKey::generate()));
    let keys = witnesses.each_ref().map(|(name, key)| key.witness_key(name));
    let lines = witnesses.map(|(name, key)| key.cosign(name, 1_700_000_000, &text));
    let listed = keys.each_ref().map(|key| format!("[[witness]]\nkey = \"{key}\"\n"));
    let note = format!("{text}\n{}", lines.concat());
    fs::write(corpus("fixture/witnesses.toml"), format!("version = 1\n{}", listed.concat()))?;
    fs::write(corpus("fixture/witness"), &keys[0])?;
    fs::write(corpus("fixture/certificate"), fleet.notary.certificate().to_string())?;
    fs::write(corpus("fixture/note"), &note)?;
    [&note, &lines[0], &keys[0]].iter().try_for_each(|text| seed("notes", text))
}
