//! `blindnotary disclose`

use std::{num::NonZeroUsize, path::PathBuf};

use blindnotary_client::Tokio;
use blindnotary_proof::{Kept, MAX_FILE, Unfinished};
use serde_json::json;
use zeroize::Zeroizing;

use super::prove::client_of;
use crate::{
    disclosure::Flags,
    failure::Failure,
    files,
    output::{Output, escape},
};

/// Make another proof from a kept capture, without its server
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
    /// The fleet to ask, if the capture is of a run that ended before its attestation came. Repeat it for several
    #[arg(long, value_name = "FILE", default_value = "client.toml")]
    config: Vec<PathBuf>,
    #[command(flatten)]
    disclosure: Flags,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.capture], [&args.proof])?;
    let failure = |error: blindnotary_proof::Error| Failure::local(error.kind(), error);
    let bytes = Zeroizing::new(files::read(&args.capture, MAX_FILE)?);
    let kept = match Unfinished::from_bytes(&bytes).map_err(failure)? {
        Some(unfinished) => finish(&args, unfinished, output)?,
        None => Kept::from_bytes(&bytes).map_err(failure)?,
    };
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

/// Gets the missing attestations from the log. If that fails, the other sessions may be enough.
fn finish(args: &Args, unfinished: Unfinished, output: &Output) -> Result<Kept, Failure> {
    let attested = unfinished.attested();
    let finished =
        crate::block_on(async { Ok(client_of(&args.config, Tokio::default())?.finish(unfinished).await?) });
    finished.or_else(|failure| {
        let Some(attested) = attested else { return Err(failure) };
        output.note(format_args!(
            "warning: leaving out a session that has no attestation: {}",
            failure.message
        ));
        Ok(attested)
    })
}

/// One session of a template's capture, as the capture of its page.
fn only_session(kept: Kept, number: NonZeroUsize) -> Result<Kept, Failure> {
    let Kept::Template(all) = kept else {
        return Err(Failure::usage("--session goes with a template's capture"));
    };
    let count = all.captures.len();
    let capture = all.only_session(number.get() - 1);
    let capture =
        capture.ok_or_else(|| Failure::usage(format!("the capture's last session is number {count}")))?;
    Ok(Kept::Page(capture.into()))
}
