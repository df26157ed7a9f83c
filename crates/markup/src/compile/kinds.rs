//! Which bytes a state tells apart. Most tell five or six kinds apart, and a whole reader eighty.

use std::hash::Hash;

pub use blindnotary_zk::relation::reading::{ByteSet, Kinds};
use blindnotary_zk::relation::reading::{Field, Label, Reader, ReadingError};

use blindnotary_shape::compile::machine::{self, Machine, Pattern};

pub const SPACES: ByteSet = ByteSet::of(b" \t\n\x0c\r");

pub const DIGITS: ByteSet = ByteSet::of(b"0123456789");

pub const LETTERS: ByteSet = ByteSet::of(b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ");

/// Makes each of `bytes` a kind of its own.
pub fn split_each(kinds: &mut Kinds, bytes: impl IntoIterator<Item = u8>) {
    bytes.into_iter().for_each(|byte| kinds.split(ByteSet::of(&[byte])));
}

/// Makes each of `bytes` a kind with its capital.
pub fn split_letters(kinds: &mut Kinds, bytes: impl IntoIterator<Item = u8>) {
    bytes.into_iter().for_each(|byte| kinds.split(ByteSet::of(&[byte, byte.to_ascii_uppercase()])));
}

/// [`Reader::explore_by_state`]. In this crate's unit tests it also tries every byte, to check `split`.
pub fn explore<S: Clone + Eq + Hash>(
    split: impl Fn(&S, bool, &mut Kinds),
    start: S,
    step: impl Fn(&S, u8, bool) -> Option<(S, Label)>,
    finish: impl Fn(&S) -> Option<Label>,
) -> Result<Reader, ReadingError> {
    let reader = Reader::explore_by_state(split, start.clone(), &step, &finish);
    #[cfg(test)]
    assert_eq!(reader, Reader::explore(|byte| byte, start, step, finish));
    reader
}

/// A minimal reader that is part of a larger one.
pub struct Inner {
    reader: Reader,
    /// For each state, the kinds of plain bytes and of picked ones.
    kinds: Vec<[Kinds; 2]>,
}

impl Inner {
    pub fn new(reader: Reader) -> Result<Self, ReadingError> {
        let too_many = ReadingError::TooMany { of: "states for one row", limit: u16::MAX.into() };
        let last = u16::try_from(reader.states()).map_err(|_| too_many)?;
        let kinds = (0..=last).map(|state| [false, true].map(|it| reader.kinds(state.into(), it))).collect();
        Ok(Self { reader, kinds })
    }

    /// The reader of a pattern, whose output goes to `field`.
    pub fn of(pattern: Pattern, field: Option<Field>) -> Result<Self, ReadingError> {
        let machine = Machine::of(pattern)?;
        let kinds = machine::kinds([&machine], |_| 0);
        Self::new(Reader::explore(
            |byte| kinds[usize::from(byte)],
            0,
            |&state, byte, is_picked| {
                let (next, out) = if is_picked { None } else { machine.step(state, byte) }?;
                Some((next, field.map_or(Label::None, |field| out.label(field))))
            },
            |&state| machine.accepts(state).map(|_| field.map_or(Label::None, Label::End)),
        )?)
    }

    pub fn step(&self, state: u16, byte: u8, is_picked: bool) -> Option<(u16, Label)> {
        self.reader.step(state.into(), byte, is_picked).map(|(next, label)| (next as u16, label))
    }

    pub fn accepts(&self, state: u16) -> bool {
        self.reader.accepts(state.into())
    }

    pub fn split(&self, state: u16, is_picked: bool, kinds: &mut Kinds) {
        kinds.split_like(&self.kinds[usize::from(state)][usize::from(is_picked)]);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn no_state_tells_the_bytes_of_one_kind_apart() {
        let all = json!({"heading": "My {any} é", "columns": ["A"], "take": "all", "most": 2, "end": {"fewer_than": 5},
            "row": "<tr><td>{word}<td>{id}: {any}", "skip": ["<tr class='Sum'><td>"]});
        let debts = json!({"inside": ["<ul>"], "take": "all", "most": 2, "end": {"fewer_than": 5},
            "row": "<li id='{id}' lang='{word}'>{sum}</li>", "other_amounts": ["<b class='a'>", "</i>"]});
        let one = json!({"inside": ["<nav class='a Bc' id='x Y'>"], "nesting": 1, "depth": 1,
            "lead": {"from": "<p id='Z'>", "item": "<li>", "texts": 1, "titles": 0, "around": ["<p class='a' b>"],
                "digits": 2, "pictures": ["<i>"], "subheadings": ["<b k>"], "not_under": ["<h2>"]},
            "row": "<b class='k Lm n?' id='{word}'><title>{any}</title>{id}</b>"});
        let script = json!({"row": "<script>a={json};</script>", "json": {"id": "{id}", "rows": [{"a": "{word}"}]},
            "lists": {"/rows": {"take": "some", "most": 1}}});
        let csv = json!({"columns": ["A", "B"], "row": ["{word}", "{id}"], "preamble": 1, "last_line": ["End"],
            "take": "all", "most": 2, "end": {"fewer_than": 5}});
        for request in [
            json!({"content_type": "text/html", "markup": [all]}),
            json!({"content_type": "text/html", "markup": [debts]}),
            json!({"content_type": "text/html", "markup": [one]}),
            json!({"content_type": "text/csv", "csv": {"columns": ["A", "B", "C", "D"], "take": "one",
                "row": ["{word}", "{id}", "{sum} €", "{any}"]}}),
            json!({"content_type": "text/xml", "markup": [one]}),
            json!({"content_type": "text/html", "markup": [script]}),
            json!({"content_type": "text/csv", "csv": csv}),
        ] {
            let mut fields = json!({"id": {"type": "id"}, "word": {"type": "word", "take": ["Ok"]}});
            if request.to_string().contains("fewer_than") {
                fields["word"]["skip"] = json!(["No"]);
            }
            if request.to_string().contains("{sum}") {
                fields["sum"] = json!({"type": "amount", "like": "1 234,56"});
            }
            let shape = crate::parse(&json!({"requests": [request], "fields": fields}).to_string());
            shape.unwrap().compile().unwrap();
        }
    }
}
