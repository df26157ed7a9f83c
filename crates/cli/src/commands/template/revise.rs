//! `blindnotary template revise`

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use blindnotary_draft::{fold_change, rewrite};
use blindnotary_proof::{
    Amendment, Standing, Template, describe_change, escape,
    template::{
        amendment::{DIGITS, TEXT},
        shape::{NewName, Shape, outline::Edit},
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
        names.extend(amendment.names().into_iter().cloned());
    }

    let mut file: Value = serde_json::from_str(&template.to_json()).expect("a template is JSON");
    file.as_object_mut().expect("a template is an object").remove("signature");
    let mut edits: BTreeMap<usize, BTreeSet<_>> = BTreeMap::new();
    let mut personal = BTreeSet::new();
    let mut left = Vec::new();
    // A place inside another comes first, since widening that moves it.
    for name in names.iter().rev() {
        let change = describe_change(&template, name).map_err(|error| Failure::local("template", error))?;
        output.note(draw(&change));
        let kept = match change.standing {
            Standing::NeedsProbe => Some(name.clone()),
            Standing::NeedsTemplate => {
                output.note("This is left out, since no amendment can cover it.");
                None
            }
            _ => confirmed(shape, &file, name.clone(), &mut personal, output)?,
        };
        match kept.map(|name| (name.edit(), name)) {
            Some((Some(edit), _)) => _ = edits.entry(edit.request).or_default().insert(edit),
            Some((None, name)) if fold_change(&mut file, &name) => {}
            _ => left.push(change.id),
        }
    }
    for (request, edits) in edits {
        fold(shape, &mut file, request, &edits)?;
    }

    let revised = super::parse_checked(&args.revised, &rewrite(file, &template.to_json()))?;
    let [old, new] = [&template, &revised].map(Template::to_json);
    let count = |text: &str, word: &str| words(text).filter(|it| it.to_lowercase() == word).count();
    if let Some(word) = personal.iter().find(|word| count(&new, word) > count(&old, word)) {
        let problem = format!("you called {word:?} personal, but another change that you kept has it too");
        return Err(Failure::local("template", problem));
    }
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
fn fold(shape: &Shape, file: &mut Value, request: usize, edits: &BTreeSet<Edit>) -> Result<(), Failure> {
    let lines = shape.folded(request, edits).map_err(|error| Failure::local("template", error))?;
    let with_slots = |line: String| STAND_INS.iter().fold(line, |line, (hole, it)| line.replace(it, hole));
    file["requests"][request]["outline"] = lines.into_iter().map(with_slots).collect();
    Ok(())
}

/// Whether an outline may have the slots of a pattern. They take all that its holes do, and hide it.
fn may_have_slots(shape: &Shape, file: &Value, pattern: &NewName) -> bool {
    let mut file = file.clone();
    pattern.edit().is_some_and(|edit| fold(shape, &mut file, edit.request, &[edit].into()).is_ok())
        && Template::parse_current(&file.to_string()).is_ok()
}

/// The change `name` as the new template may have it, with stand-ins. Every borrower gets that template, so no text goes
/// in unless the author has seen it and says that it is the bank's. This adds the words that aren't to `personal`.
fn confirmed(
    shape: &Shape,
    file: &Value,
    mut name: NewName,
    personal: &mut BTreeSet<String>,
    output: &Output,
) -> Result<Option<NewName>, Failure> {
    let has_words = name.edit().is_some_and(|it| !it.change.markup().is_empty());
    if name.change().is_some_and(|(_, sort)| sort == "{value}") && name.edit().is_none() {
        output.note("In a template, that place will also take true, false and null.");
    }
    loop {
        let is_pattern = name.edit().is_some() && shape.ignoring(&[name.clone()].into()).is_err();
        let kept = if is_pattern { with_stand_ins(&name) } else { name.clone() };
        if is_pattern && !may_have_slots(shape, file, &kept) {
            output.note("This is left out, since a slot there could hide a sign or a debt.");
            return Ok(None);
        } else if is_pattern {
            let slots =
                "Each {text} will take any words, and each {digits} any number. No lender will see them.";
            output.note(format!("The template would have: {}\n{slots}", escape(&name.name)));
        }
        let own = if has_words { "\n  p  it has a customer's own words" } else { "" };
        let question = format!(
            "What is this?\n  b  the bank's own, and I have seen it on a real page{own}\n  n  leave it out"
        );
        match &*ask(&question, output)? {
            "b" => return Ok(Some(kept)),
            "n" => return Ok(None),
            "p" if has_words => {
                let typed = ask("Type those words as the change spells them, or n to leave it out.", output)?;
                if typed == "n" {
                    return Ok(None);
                }
                let typed = BTreeSet::from_iter(words(&typed).map(str::to_owned));
                match with_slots_for(&name, &typed) {
                    Some(pattern) => {
                        name = pattern;
                        personal.extend(typed);
                    }
                    None => output.note("The change lacks one of those words."),
                }
            }
            _ => {}
        }
    }
}

/// The runs of letters and digits in `text`.
fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty())
}

/// The pattern that has a hole wherever the edit `name` has one of these words, in either case. It must have them all.
fn with_slots_for(name: &NewName, typed: &BTreeSet<String>) -> Option<NewName> {
    let (verb, markup) = name.name.split_once(' ')?;
    let mut missing = typed.clone();
    let mut pattern = format!("{verb} ");
    for piece in markup.split_inclusive(|c: char| !c.is_alphanumeric()) {
        let word = piece.trim_end_matches(|c: char| !c.is_alphanumeric());
        let is_typed = typed.contains(&word.to_lowercase()) && !pattern.ends_with('{');
        missing.retain(|it| !is_typed || *it != word.to_lowercase());
        pattern += if is_typed { TEXT } else { word };
        pattern = pattern.replace(&format!("{TEXT} {TEXT}"), TEXT) + &piece[word.len()..];
    }
    missing.is_empty().then(|| NewName { name: pattern, place: name.place.clone() })
}
