//! Reads a script that has a JSON value in it.

use blindnotary_zk::relation::reading::ReadingError;

use super::Target;
use super::kinds::{Kinds, SPACES, split_each, split_letters};
use super::lexer::{InRaw, Lexer};
use super::text::Effect;
use crate::language::Script;
use blindnotary_shape::compile::json::{Automaton, State};

const END_TAG: &[u8] = b"</script";

pub struct ScriptMachine<'a> {
    script: &'a Script,
    json: Automaton,
    of_json: Kinds,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum InScript {
    /// After this many bytes of the text before the value.
    Before(u16),
    Json(State),
    After(u16),
    EndTag(u16),
    Free,
}

impl InScript {
    /// The value may have no `</` and no `<!`, so that the lexer adds few states to its strings'.
    pub fn allows(self, lexer: Lexer) -> bool {
        !matches!(self, Self::Json(_)) || matches!(lexer, Lexer::Raw { at: InRaw::Plain | InRaw::Less, .. })
    }

    pub fn may_end(self) -> bool {
        matches!(self, Self::EndTag(_) | Self::Free)
    }
}

impl<'a> ScriptMachine<'a> {
    pub fn of(target: &mut Target, script: &'a Script) -> Result<Self, ReadingError> {
        let json = Automaton::of(target.shape, target.layout, target.request, &script.json)?;
        let kinds = json.kinds();
        Ok(Self { script, json, of_json: Kinds::by(|byte| kinds[usize::from(byte)]) })
    }

    pub fn split(&self, at: InScript, kinds: &mut Kinds) {
        kinds.split(SPACES);
        match at {
            InScript::Before(len) => {
                split_each(kinds, self.script.before.as_bytes().get(usize::from(len)).copied())
            }
            InScript::Json(_) => kinds.split_like(&self.of_json),
            InScript::After(len) => {
                split_each(kinds, self.script.after.as_bytes().get(usize::from(len)).copied())
            }
            InScript::EndTag(len) => split_letters(kinds, END_TAG.get(usize::from(len)).copied()),
            InScript::Free => {}
        }
    }

    pub fn start(&self) -> InScript {
        self.advance(InScript::Before(0))
    }

    fn advance(&self, at: InScript) -> InScript {
        match at {
            InScript::Before(len) if usize::from(len) == self.script.before.len() => {
                InScript::Json(self.json.start())
            }
            InScript::Json(state) if self.json.is_whole(state) => self.advance(InScript::After(0)),
            InScript::After(len) if usize::from(len) == self.script.after.len() => {
                if self.script.is_open {
                    InScript::Free
                } else {
                    InScript::EndTag(0)
                }
            }
            _ => at,
        }
    }

    pub fn step(&self, at: InScript, byte: u8, effect: &mut Effect) -> Option<InScript> {
        let next =
            |text: &[u8], len: u16, byte: u8| (text.get(usize::from(len)) == Some(&byte)).then_some(len + 1);
        Some(self.advance(match at {
            InScript::Json(state) => {
                let (state, label) = self.json.step(state, byte, std::mem::take(&mut effect.is_picked))?;
                effect.label = label;
                InScript::Json(state)
            }
            InScript::Before(_) | InScript::After(_) | InScript::EndTag(0) if byte.is_ascii_whitespace() => {
                at
            }
            InScript::Before(len) => InScript::Before(next(self.script.before.as_bytes(), len, byte)?),
            InScript::After(len) => InScript::After(next(self.script.after.as_bytes(), len, byte)?),
            InScript::EndTag(len) => InScript::EndTag(next(END_TAG, len, byte.to_ascii_lowercase())?),
            InScript::Free => at,
        }))
    }
}
