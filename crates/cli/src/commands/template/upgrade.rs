//! `blindnotary template upgrade`

use std::path::PathBuf;

use blindnotary_draft::{Upgraded, upgrade};
use serde_json::json;

use crate::{
    failure::Failure,
    files,
    output::{Output, escape},
};

#[derive(clap::Args)]
pub struct Args {
    /// The template of an earlier version. Keep it, to verify its stored proofs
    file: PathBuf,
    /// Where to write the draft
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    draft: PathBuf,
}

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.file], [&args.draft])?;
    let Upgraded { text, fields, notes } = files::parse(&args.file, "template", upgrade)?;
    files::write(&args.draft, text.as_bytes())?;
    let path = args.draft.display();
    let mut lines =
        vec![format!("Wrote {path}. Now run `template draft {path}` on two customers' pages, with:")];
    lines.extend(
        fields.iter().map(|[kind, name, selector]| format!("  --{kind} {name}=VALUE, for {selector}")),
    );
    lines.extend(notes.iter().cloned());
    let report = json!({ "wrote": args.draft, "fields": fields, "notes": notes });
    output.result(&report, Vec::from_iter(lines.iter().map(|line| escape(line))).join("\n"))
}
