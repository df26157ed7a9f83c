//! `blindnotary disclose`

use std::{num::NonZeroUsize, path::PathBuf};

use blindnotary_proof::{Capture, Kept, MAX_FILE};
use serde_json::json;
use zeroize::Zeroizing;

use crate::{
    disclosure::Flags,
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
    /// Of a template's capture, prove only this session's page, with no template. The first is 1
    #[arg(long, value_name = "N")]
    session: Option<NonZeroUsize>,
    #[command(flatten)]
    disclosure: Flags,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.capture], [&args.proof])?;
    let failure = |error: blindnotary_proof::Error| Failure::local(error.kind(), error);
    let kept = Kept::from_bytes(&Zeroizing::new(files::read(&args.capture, MAX_FILE)?)).map_err(failure)?;
    let kept = args.session.into_iter().try_fold(kept, only_session)?;
    let (made, capture) = match &kept {
        Kept::Page(capture) => (capture.disclose(&args.disclosure.disclosure()?), Some(&**capture)),
        Kept::Template(all) => (all.disclose(&args.disclosure.choices()?), all.captures.first()),
    };
    let (proof, view) = made.map_err(failure)?;
    args.disclosure.preview(output, &view, proof.len());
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

/// One session of a template's capture, as the capture of its page.
fn only_session(kept: Kept, number: NonZeroUsize) -> Result<Kept, Failure> {
    let Kept::Template(all) = kept else {
        return Err(Failure::usage("--session goes with a template's capture"));
    };
    let count = all.captures.len();
    let capture = all.captures.get(number.get() - 1).cloned();
    let capture =
        capture.ok_or_else(|| Failure::usage(format!("the capture's last session is number {count}")))?;
    Ok(Kept::Page(Capture { earlier: all.earlier().to_vec(), ..capture }.into()))
}
