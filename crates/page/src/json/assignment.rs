//! JSON that a script assigns to a variable: `window.STATE = {...};`.

use super::SPACE;
use crate::{
    error::{Kind, Result},
    tape::{Set, Tape},
    text::Text,
};

const NAME_START: Set = Set::of(b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_$");
const NAME: Set = NAME_START.with(Set::of(b"0123456789."));

/// What `script` assigns, or all of it if it doesn't start with a name. The caller requires the result to be one
/// JSON value, so the script has no other statement that could change the variable.
pub(crate) fn assigned(tape: &mut Tape, script: Text) -> Result<Text> {
    let start = script.past(tape, script.start, SPACE)?;
    if script.entities.is_some() || script.step(tape, start, NAME_START)?.found.is_none() {
        return Ok(script);
    }
    let mut at = script.past(tape, start, NAME)?;
    if matches!(tape.show(start..at)?, b"var" | b"let" | b"const") {
        at = script.past(tape, at, SPACE)?;
        at = script.past(tape, at, NAME)?;
    }
    at = script.past(tape, at, SPACE)?;
    let has_equals = script.step(tape, at, Set::of(b"="))?.found.is_some();
    at = script.past(tape, at + 1, SPACE)?;
    let is_assignment = has_equals && script.step(tape, at, Set::of(b"{["))?.found.is_some();
    let problem = "the script must hold only JSON, or only one assignment such as window.STATE = {...};";
    Kind::Selector.unless(is_assignment, problem)?;
    let end = tape.trim_end(at..script.end, SPACE.with(Set::of(b";")))?;
    Ok(script.part(at..end))
}
