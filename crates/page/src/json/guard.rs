//! The guards with which servers keep other sites from running their JSON as a script.

use super::SPACE;
use crate::{
    error::{Kind, Result},
    tape::{Set, Tape},
    text::Text,
};

const LETTER: Set = Set::of(b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ");

/// What `body` holds behind its guard, or all of it if it has none.
pub(crate) fn unguarded(tape: &mut Tape, body: Text) -> Result<Text> {
    for guard in [")]}',", ")]}'", "while(1);", "for(;;);"] {
        if tape.has(body.start, guard.as_bytes())? {
            return Ok(body.part(body.start + guard.len()..body.end));
        }
    }
    if !tape.has(body.start, b"/*")? {
        return Ok(body);
    }
    let name_end = tape.past(body.start + 2, LETTER)?;
    let name = tape.show(body.start + 2..name_end)?;
    if name.is_empty() || !tape.is(name_end, b'%')? {
        return Ok(body);
    }
    let closer = [b"%", name, b"*/"].concat();
    let end = tape.trim_end(body.range(), SPACE)?;
    let closed = end > name_end + closer.len() && tape.has(end - closer.len(), &closer)?;
    Kind::Selector.unless(closed, "the page doesn't close the comment that guards its JSON")?;
    Ok(body.part(name_end + 1..end - closer.len()))
}
