//! Builds the library that puts a program on the simulated clock. Cargo can't yet make one a dependency.

use std::{env, path::Path, process::Command};

const SOURCE: &str = "src/clock/preload.rs";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let var = |name| env::var(name).unwrap();
    if !var("TARGET").ends_with("-linux-gnu") || var("CARGO_CFG_TARGET_POINTER_WIDTH") != "64" {
        return;
    }
    let library = Path::new(&var("OUT_DIR")).join("clock.so");
    let mut rustc = Command::new(var("RUSTC"));
    rustc.args([SOURCE, "--edition=2024", "--crate-type=cdylib", "-O", "--target", &var("TARGET"), "-o"]);
    assert!(rustc.arg(&library).status().unwrap().success());
    println!("cargo::rustc-env=CLOCK_LIBRARY={}", library.display());
}
