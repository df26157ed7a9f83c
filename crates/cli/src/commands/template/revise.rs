//! `blindnotary template revise`

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use blindnotary_draft::{fold_change, rewrite};
use blindnotary_proof::{
    Amendment, Standing, Template, describe_change,
    template::{
        amendment::{DIGITS, TEXT},
        shape::{
            NewName, Shape,
            outline::{Answer, Edit},
        },
    },
};
use blindnotary_trust::PublicKey;
use serde_json::{Value, json};

use crate::{
    amendments::{self, ask, draw},
    failure::Failure,
    files,
    output::Output,
};

#[derive(clap::Args)]
pub struct Args {
    /// The template
    file: PathBuf,
    /// An amendment, or a folder of them [default: FILE without .json]
    #[arg(long = "amendment", value_name = "FILE")]
    amendments: Vec<PathBuf>,
    /// The public half of an online key that signed some of them
    #[arg(long = "amend-key", value_name = "KEY")]
    amend_keys: Vec<PublicKey>,
    /// Where to write the new template, which is yet to be signed
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    revised: PathBuf,
}

pub fn run(mut args: Args, output: &Output) -> Result<(), Failure> {
    args.amendments.extend(args.amendments.is_empty().then(|| args.file.with_extension("")));
    let paths = amendments::files_in(&args.amendments)?;
    files::check_outputs(paths.iter().chain([&args.file]), [&args.revised])?;
    let template = super::read_shaped(&args.file)?;
    let shape = template.shape().filter(|shape| shape.is_closed());
    let shape =
        shape.ok_or_else(|| Failure::local("template", "only a template of version 4 can be revised"))?;
    let mut names = BTreeSet::new();
    for path in &paths {
        let amendment = files::parse(path, "amendment", Amendment::parse)?;
        amendment.check(&template, &args.amend_keys).map_err(|error| files::failure("use", path, error))?;
        names.extend(amendment.names().iter().cloned());
    }

    let mut file: Value = serde_json::from_str(&template.to_json()).expect("a template is JSON");
    file.as_object_mut().expect("a template is an object").remove("signature");
    let mut edits: BTreeMap<usize, BTreeMap<_, _>> = BTreeMap::new();
    let mut left = Vec::new();
    // A place inside another comes first, since widening that moves it.
    for name in names.iter().rev() {
        let change = describe_change(&template, name).map_err(|error| Failure::local("template", error))?;
        let is_pattern = shape.ignoring(&[name.clone()].into()).is_err() && name.edit().is_some();
        let name = &if is_pattern { with_stand_ins(name) } else { name.clone() };
        output.note(draw(&change));
        let answer = match change.standing {
            Standing::NeedsProbe => Some(Answer::Harmless),
            _ if is_pattern && !may_have_slots(shape, &file, name) => {
                output.note("This is left out, since a slot there could hide a sign or a debt.");
                None
            }
            _ => question(name, is_barred(shape, name), output)?,
        };
        match (answer, name.edit()) {
            (Some(answer), Some(edit)) => _ = edits.entry(edit.request).or_default().insert(edit, answer),
            (Some(_), None) if fold_change(&mut file, name) => {}
            _ => left.push(change.id),
        }
    }
    for (request, answers) in edits {
        fold(shape, &mut file, request, &answers)?;
    }

    let revised = super::parse_checked(&args.revised, &rewrite(file, &template.to_json()))?;
    files::write(&args.revised, revised.to_json().as_bytes())?;
    let text = format!(
        "Wrote {}, with {} of {} changes. Sign it with the offline key. Keep the old template and its amendments \
         for the proofs that were made with it.",
        args.revised.display(),
        names.len() - left.len(),
        names.len()
    );
    output.result(&json!({ "wrote": args.revised, "left_out": left }), text)
}

/// What stands for each of a pattern's holes while it is folded as an edit. Like any text, each may have a digit.
const STAND_INS: [(&str, &str); 2] = [(TEXT, "\u{e000}0\u{e000}"), (DIGITS, "\u{e001}0\u{e001}")];

fn with_stand_ins(pattern: &NewName) -> NewName {
    let name = STAND_INS.iter().fold(pattern.name.clone(), |name, (hole, it)| name.replace(hole, it));
    NewName { name, place: pattern.place.clone() }
}

/// Writes edits into the outline of a `request`, with a slot for each stand-in.
fn fold(
    shape: &Shape,
    file: &mut Value,
    request: usize,
    answers: &BTreeMap<Edit, Answer>,
) -> Result<(), Failure> {
    let lines = shape.folded(request, answers).map_err(|error| Failure::local("template", error))?;
    let with_slots = |line: String| STAND_INS.iter().fold(line, |line, (hole, it)| line.replace(it, hole));
    file["requests"][request]["outline"] = lines.into_iter().map(with_slots).collect();
    Ok(())
}

/// Whether an outline may have the slots of a pattern. They take all that its holes do, and hide it.
fn may_have_slots(shape: &Shape, file: &Value, pattern: &NewName) -> bool {
    let (Some(edit), Ok(edited)) = (pattern.edit(), shape.ignoring(&[pattern.clone()].into())) else {
        return false;
    };
    let mut file = file.clone();
    edited.edits().all(|it| it.is_amendable)
        && fold(shape, &mut file, edit.request, &[(edit, Answer::Harmless)].into()).is_ok()
        && Template::parse_current(&file.to_string()).is_ok()
}

/// Whether `name` is an edit that was accepted only for a row that doesn't count.
fn is_barred(shape: &Shape, name: &NewName) -> bool {
    let edited = shape.ignoring(&[name.clone()].into());
    edited.is_ok_and(|it| it.edits().any(|it| it.is_in_counted_row && !it.edit.in_taken_row))
}

/// Every borrower gets the new template, so no text goes in unless the author says that it is the bank's.
fn question(name: &NewName, is_barred: bool, output: &Output) -> Result<Option<Answer>, Failure> {
    let is_edit = name.edit().is_some();
    let choices = [
        (!is_barred, "b", "the bank's own, and I have seen it on a real page", Answer::Harmless),
        (is_edit && !is_barred, "p", "personal, so let any text stand there", Answer::Personal),
        (is_edit, "r", "the bank's own, and a row that has it doesn't count", Answer::Uncounted),
    ];
    let choices = Vec::from_iter(choices.into_iter().filter(|it| it.0));
    let listed =
        String::from_iter(choices.iter().map(|(_, key, meaning, _)| format!("\n  {key}  {meaning}")));
    if name.change().is_some_and(|(_, sort)| sort == "{value}") && !is_edit {
        output.note("In a template, that place will also take true, false and null.");
    }
    loop {
        let typed = ask(&format!("What is this?{listed}\n  n  leave it out"), output)?;
        let chosen = choices.iter().find(|it| it.1 == typed).map(|it| it.3);
        if chosen.is_some() || typed == "n" {
            return Ok(chosen);
        }
    }
}
