//! Checking the values of a template's holes before anything is sent.

use blindnotary_decisions::Error;
use blindnotary_proof::{Choices, Template, Values};

use crate::{sending::check_sending, vetting::vet_template};

/// Fails unless the values will do, so that no request is spent in vain.
pub fn check(template: &Template, values: &Values, choices: &Choices) -> Result<(), Error> {
    template
        .check_request_rules()
        .map_err(|mistakes| Error::usage(format!("the template is unsafe: {mistakes}")))?;
    vet_template(template)?;
    let places = || template.requests().iter().flat_map(|request| request.holes());
    let describe = |name: &str| match places().find(|(other, _)| *other == name) {
        Some((_, place)) => format!("{{{{{name}}}}} ({place})"),
        None => format!("{{{{{name}}}}}"),
    };
    let missing: Vec<_> = template.missing(values).into_iter().map(describe).collect();
    if !missing.is_empty() {
        return Err(Error::usage(format!(
            "there is no value for {}; give it with --var NAME=VALUE, or in a request that has it",
            missing.join(", ")
        )));
    }
    for hole in template.holes() {
        values.get(&hole.name).map_or(Ok(()), |value| hole.check(value.as_bytes())).map_err(Error::usage)?;
    }
    check_sending(template, values, choices)?;
    Ok(choices.check_picks(template)?)
}
