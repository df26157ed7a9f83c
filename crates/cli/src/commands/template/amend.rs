//! `blindnotary template amend`

use std::{collections::BTreeSet, path::PathBuf};

use blindnotary_proof::{Amendment, template::shape::NewName};
use blindnotary_trust::SecretKey;
use serde_json::json;

use crate::{
    failure::Failure,
    files,
    output::{Output, escape},
};

#[derive(clap::Args)]
pub struct Args {
    /// The signed template
    file: PathBuf,
    /// A new key, class or word, after its place, as `verify` and `template try` give them. Check on a real page that it changes no field's meaning
    #[arg(long, value_name = "PLACE=NAME", required = true, value_parser = super::name_and_value)]
    ignore: Vec<(String, String)>,
    /// The key that signed the template
    #[arg(long, value_name = "KEY")]
    key: PathBuf,
    /// Where to write the amendment
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    amendment: PathBuf,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.file, &args.key], [&args.amendment])?;
    let key = files::parse(&args.key, "key", SecretKey::from_pem)?;
    let template = super::read_shaped(&args.file)?;
    let names = BTreeSet::from_iter(args.ignore.into_iter().map(|(place, name)| NewName { place, name }));
    let shape = template.shape().expect("the template has a shape");
    shape.ignoring(&names).map_err(|error| Failure::local("template", error))?;
    let amendment = Amendment::sign(&template, names.clone(), &key);
    amendment.check(&template).map_err(|error| Failure::local("template", error))?;
    files::write(&args.amendment, amendment.to_json().as_bytes())?;
    let lines =
        names.iter().map(|new| format!("\n  {}", escape(&format!("{:?} at {}", new.name, new.place))));
    let text = format!(
        "Wrote {}. With `verify --amendment`, a proof is valid though its page has:{}",
        args.amendment.display(),
        String::from_iter(lines)
    );
    output.result(&json!({ "wrote": args.amendment, "ignore": names }), text)
}
