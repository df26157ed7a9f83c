//! An edit of an outline in its place, as a borrower and a lender read it.

use blindnotary_template::shape::outline::{Change, Placed};
use serde::Serialize;

use crate::view::in_quotes;

/// The most characters of the outline's own text that a sentence quotes at once.
const MOST_QUOTED: usize = 80;

/// One way in which the pages may depart from their outline. The borrower supplies it, and only `sentence` is escaped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct EditReport {
    /// The edit in plain words: `adds "Frozen" after "Your accounts"`. Attributes are only in `new`.
    pub sentence: String,
    /// A JSON pointer into the template, to the outline's line.
    pub line: String,
    /// The outline's last text before it.
    pub before: String,
    /// The markup that it omits or swaps, as the outline has it.
    pub old: String,
    /// The texts of `old`.
    pub old_words: String,
    /// The markup that it adds or swaps in. `{digits}` may be any number, so assume the worst.
    pub new: String,
    /// The texts of `new`.
    pub words: String,
    /// The outline's first text after it.
    pub after: String,
    /// Whether a row that gave the proof a value may have it.
    pub in_counted_row: bool,
    /// Whether an amendment may cover it. Beside a list of all, it could otherwise be the largest debt.
    pub is_amendable: bool,
}

impl EditReport {
    pub(super) fn of(placed: &Placed) -> Self {
        let Placed { edit, line, old, words, old_words, before, after, is_amendable, .. } = placed.clone();
        let what = match (&edit.change, words.is_empty()) {
            (Change::Add(_), false) => format!("adds {}", in_quotes(&words)),
            (Change::Add(_), true) => "adds markup that has no text".to_owned(),
            (Change::Omit(_), _) if old_words.is_empty() => "lacks markup that has no text".to_owned(),
            (Change::Omit(_), _) => format!("lacks {}", briefly(&old_words)),
            (Change::Swap(_), false) => {
                format!("has {} in place of {}", in_quotes(&words), briefly(&old_words))
            }
            (Change::Swap(_), true) => "has a tag with other attributes".to_owned(),
        };
        let place = match (before.is_empty(), after.is_empty()) {
            (false, _) => format!(" after {}", briefly(&before)),
            (true, false) => format!(" before {}", briefly(&after)),
            (true, true) => String::new(),
        };
        let row = match (edit.in_taken_row, placed.is_in_counted_row) {
            (true, _) => ", in a row that counts",
            (false, true) => ", in a row that doesn't count",
            (false, false) => "",
        };
        let (sentence, new) = (format!("{what}{place}{row}"), edit.change.markup().to_owned());
        Self {
            sentence,
            line,
            before,
            old,
            old_words,
            new,
            words,
            after,
            in_counted_row: edit.in_taken_row,
            is_amendable,
        }
    }

    /// Its own markup, or for an omission the outline's.
    pub(super) fn markup(&self) -> &str {
        if self.new.is_empty() { &self.old } else { &self.new }
    }
}

fn briefly(text: &str) -> String {
    let end = text.char_indices().nth(MOST_QUOTED);
    in_quotes(&end.map_or_else(|| text.to_owned(), |(end, _)| format!("{}…", &text[..end])))
}
