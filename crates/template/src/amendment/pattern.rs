//! An amendment's pattern for edits, so that one covers what differs between customers.
//!
//! It is an edit's name, in which [`TEXT`] and [`DIGITS`] stand for runs of one text or one attribute's value.

use std::collections::BTreeSet;

/// Any words, or none.
pub const TEXT: &str = "{text}";
/// One or more digits. An edit that hides its own digits spells them so too.
pub const DIGITS: &str = "{digits}";
/// How the hole starts with which an edit hides a code.
const TOKEN: &str = "{token ";

/// Whether the edit with this `name` is one that `pattern` describes.
pub fn matches(pattern: &str, name: &str) -> bool {
    let name = name.as_bytes();
    let has_single_quotes = pattern.contains("='");
    // A run can't leave its text or its quotes.
    let is_in_text = |byte: u8| !(b"<>\"{".contains(&byte) || has_single_quotes && byte == b'\'');
    let mut ends = BTreeSet::from([0]);
    let mut rest = pattern;
    while !rest.is_empty() && !ends.is_empty() {
        let len = if rest.starts_with(TEXT) {
            let spelled = ends.iter().filter(|&&at| name[at..].starts_with(TEXT.as_bytes()));
            let mut next = BTreeSet::from_iter(spelled.map(|at| at + TEXT.len()));
            next.extend(runs(name, &ends, &[DIGITS, TOKEN], is_in_text));
            ends.extend(next);
            TEXT.len()
        } else if rest.starts_with(DIGITS) {
            ends = runs(name, &ends, &[DIGITS], |byte| byte.is_ascii_digit());
            DIGITS.len()
        } else {
            let len = [TEXT, DIGITS].iter().filter_map(|hole| rest.find(hole)).min().unwrap_or(rest.len());
            let starts = ends.into_iter().filter(|&at| name[at..].starts_with(&rest.as_bytes()[..len]));
            ends = starts.map(|at| at + len).collect();
            len
        };
        rest = &rest[len..];
    }
    ends.contains(&name.len())
}

/// Where each run can end that has one of these `starts`, and one or more `allowed` bytes or holes that start like `holes`.
fn runs(
    name: &[u8],
    starts: &BTreeSet<usize>,
    holes: &[&str],
    allowed: impl Fn(u8) -> bool,
) -> BTreeSet<usize> {
    let step = |at: usize| match holes.iter().any(|hole| name[at..].starts_with(hole.as_bytes())) {
        true => name[at..].iter().position(|&byte| byte == b'}').map(|len| at + len + 1),
        false => name.get(at).is_some_and(|&byte| allowed(byte)).then_some(at + 1),
    };
    let mut ends = BTreeSet::new();
    for mut at in starts.iter().copied() {
        while let Some(next) = step(at).filter(|&next| ends.insert(next)) {
            at = next;
        }
    }
    ends
}

#[cfg(test)]
mod tests {
    use super::matches;

    #[test]
    fn a_hole_takes_a_run_of_its_own_text_and_nothing_else() {
        for (pattern, covered, other) in [
            ("add <p>Hello {text}</p>", "add <p>Hello Zoë O'Hara</p>", "add <p>Hello <s>Eve</s></p>"),
            ("add <p>Hello {text}</p>", "add <p>Hello </p>", "add <p>Hello Eve</p><p>You owe</p>"),
            ("add <p>{text}!</p>", "add <p>Flat {digits}!!</p>", "add <p>Flat {any}!</p>"),
            ("add <p>No. {text}</p>", "add <p>No. {token 20}</p>", "add <p>No. {any text}</p>"),
            ("swap Day {digits}", "swap Day 31", "swap Day 31 of debts"),
            ("add <b>{digits}</b>", "add <b>{digits}</b>", "add <b></b>"),
            (r#"swap <p title="{text}">"#, r#"swap <p title="{text}">"#, r#"swap <p title="a" class="b">"#),
            ("swap <p title='{text}'>", "swap <p title='a b'>", "swap <p title='a' class='b'>"),
        ] {
            assert_eq!([matches(pattern, covered), matches(pattern, other)], [true, false], "{pattern}");
        }
    }
}
