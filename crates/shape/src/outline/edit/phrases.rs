//! The constant words of a text or an attribute, and what an edit does to them.

use super::alike::constants;
use crate::outline::tree::{Part, Reads, Token};

/// The words and numbers of a text or an attribute, in order and in lower case. If it has neither, its signs.
pub struct Phrase<'a> {
    /// Empty for a text.
    attribute: &'a str,
    words: Vec<String>,
}

impl<'a> Phrase<'a> {
    /// The phrase of a text, or those of a tag's attributes.
    pub fn all_of(token: &'a Token) -> Vec<Self> {
        let parts = token.parts.iter().filter(|it| token.reads == Reads::Text || !it.name.is_empty());
        parts.map(Self::of).filter(|it| !it.words.is_empty()).collect()
    }

    fn of(part: &'a Part) -> Self {
        let value = part.written.split_once('=').filter(|_| !part.name.is_empty());
        let text = constants(value.map_or(&part.written, |it| it.1)).to_lowercase();
        let has_words = text.contains(char::is_alphanumeric);
        let words = text.split(|c: char| if has_words { !c.is_alphanumeric() } else { c.is_whitespace() });
        Self { attribute: &part.name, words: words.filter(|it| !it.is_empty()).map(str::to_owned).collect() }
    }

    /// Whether both show a reader the same words, in any order. Signs and other attributes recur anywhere.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        ["", "alt", "title", "aria-label"].contains(&self.attribute)
            && self.words[0].contains(char::is_alphanumeric)
            && self.is_within(other)
            && other.is_within(self)
    }

    /// Whether, in place of `old`, it has that one's words in another order, or gives some up for one of the `held` phrases.
    pub fn moves_words(&self, old: &Self, held: &[Self]) -> bool {
        let takes = |held: &Self| {
            self.is_within(held) && !old.is_within(held) || held.is_within(self) && !held.is_within(old)
        };
        self.attribute == old.attribute
            && (self.order_of_shared(old) != old.order_of_shared(self)
                || !old.is_within(self) && held.iter().any(takes))
    }

    /// Whether the phrases that replace it lack one of its words. A number is none, since a year or a date moves on.
    pub fn loses_word(&self, new: &[Self]) -> bool {
        let is_kept = |word| new.iter().any(|it| it.attribute == self.attribute && it.words.contains(word));
        self.words.iter().any(|word| !word.chars().all(char::is_numeric) && !is_kept(word))
    }

    fn is_within(&self, other: &Self) -> bool {
        self.attribute == other.attribute && self.words.iter().all(|it| other.words.contains(it))
    }

    /// Its words that each of the two has exactly once.
    fn order_of_shared(&self, other: &Self) -> Vec<&str> {
        let has_once = |phrase: &Self, word: &str| phrase.words.iter().filter(|it| *it == word).count() == 1;
        self.words.iter().map(String::as_str).filter(|it| has_once(self, it) && has_once(other, it)).collect()
    }
}
