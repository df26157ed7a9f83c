//! `blindnotary disclose`

use std::path::PathBuf;

use blindnotary_proof::{Kept, MAX_FILE};
use serde_json::json;
use zeroize::Zeroizing;

use crate::{
    disclosure::{Flags, preview},
    failure::Failure,
    files,
    output::{Output, escape},
};

/// Make another proof from a kept capture, offline
#[derive(clap::Args)]
pub struct Args {
    /// The file that `prove --keep` wrote
    capture: PathBuf,
    /// Where to write the proof
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    proof: PathBuf,
    #[command(flatten)]
    disclosure: Flags,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.capture], [&args.proof])?;
    let failure = |error: blindnotary_proof::Error| Failure::local(error.kind(), error);
    let kept = Kept::from_bytes(&Zeroizing::new(files::read(&args.capture, MAX_FILE)?)).map_err(failure)?;
    let (made, capture) = match &kept {
        Kept::Page(capture) => (capture.disclose(&args.disclosure.disclosure()?), Some(&**capture)),
        Kept::Template(all) => (all.disclose(&args.disclosure.choices()?), all.captures.first()),
    };
    let (proof, view) = made.map_err(failure)?;
    preview(output, &view, proof.len());
    args.disclosure.get_consent(output, &view, &[]).map_err(blindnotary_client::Error::from)?;
    files::write(&args.proof, &proof)?;
    let path = args.proof.display().to_string();
    let result = json!({
        "session": view.session(),
        "log_index": capture.map(|capture| capture.attestation.receipt.index),
        "status": view.status(),
        "proof": path,
        "proof_bytes": proof.len(),
        "needs_consent": view.needs_consent(),
    });
    output.result(&result, format_args!("Wrote {}", escape(&path)))
}
