//! `blindnotary trace`

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use blindnotary_client::AttemptId;
use serde_json::json;

use crate::{
    failure::Failure,
    output::{Output, escape},
};

/// A node writes far shorter lines. A longer one is read in pieces.
const MAX_LINE: u64 = 1 << 20;

/// Find a failed borrower's lines in the logs of notaries and relays
///
/// It prints each line that has one of the attempt's tags, and fails if none has.
#[derive(clap::Args)]
pub struct Args {
    /// The attempt's id, from the borrower's report or error
    attempt: AttemptId,
    /// The nodes' logs. By default, standard input
    #[arg(value_name = "FILE", default_value = "-", hide_default_value = true)]
    logs: Vec<PathBuf>,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let mut has_found = false;
    for path in &args.logs {
        let lines = lines_of(args.attempt, path)
            .map_err(|error| Failure::local("file", format!("can't read {}: {error}", path.display())))?;
        let place = if args.logs.len() > 1 { format!("{}: ", path.display()) } else { String::new() };
        for line in lines {
            has_found = true;
            let found = json!({ "file": path.to_string_lossy(), "line": line });
            output.result(&found, escape(&format!("{place}{line}")))?;
        }
    }
    let message = "no line is of this attempt. It may have reached other nodes, or none";
    has_found.then_some(()).ok_or_else(|| Failure::local("not_found", message))
}

/// A collector may have wrapped or quoted the lines, so every word is tried as a tag.
fn lines_of(attempt: AttemptId, path: &Path) -> io::Result<Vec<String>> {
    let mut log: Box<dyn BufRead> = match path == Path::new("-") {
        true => Box::new(io::stdin().lock()),
        false => Box::new(BufReader::new(File::open(path)?)),
    };
    let (mut found, mut bytes) = (Vec::new(), Vec::new());
    while log.by_ref().take(MAX_LINE).read_until(b'\n', &mut bytes)? > 0 {
        let line = String::from_utf8_lossy(&bytes);
        let mut words = line.split(|it: char| !it.is_ascii_alphanumeric());
        if words.any(|word| word.parse().is_ok_and(|tag| attempt.has(tag))) {
            found.push(line.trim_end().to_owned());
        }
        bytes.clear();
    }
    Ok(found)
}
