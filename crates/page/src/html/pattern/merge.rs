//! Making one pattern of two. What they agree on stays constant, and each difference becomes a question.

use super::{
    dates::has_year,
    is_line_or_row,
    questions::{mark, pieces, question},
};
use crate::{
    Edition,
    html::{
        lists::ROWS,
        shown::is_void,
        tokens::{Token, Tokens},
    },
    tape::Tape,
};

/// The most digits of a number that two pages can show to be a constant. A longer one may be the author's own.
const MAX_CONSTANT: usize = 4;

/// What two patterns may differ in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd)]
pub(super) enum Latitude {
    Numbers,
    Texts,
    /// They are of two pages, so also in markup away from the match, and a number that is equal is a constant.
    Pages,
}

enum Node {
    Element {
        name: String,
        attributes: Vec<(String, String)>,
        children: Vec<Node>,
    },
    /// A text with its marks, or `{markup}`, `{rows}` or `{anywhere}` alone.
    Text(String),
}

/// A pattern for the pages of both `old` and `new`, unless they differ in a class or in the build of the match's row.
pub fn merge_patterns(old: &str, new: &str) -> Option<String> {
    merge(old, new, Latitude::Pages)
}

/// One pattern for two of the same page that differ only in numbers.
pub fn merge_numbers(old: &str, new: &str) -> Option<String> {
    merge(old, new, Latitude::Numbers)
}

pub(super) fn merge(old: &str, new: &str, latitude: Latitude) -> Option<String> {
    if old == new {
        return Some(old.to_owned());
    }
    node(&parse(old)?, &parse(new)?, latitude, false)
}

fn parse(pattern: &str) -> Option<Node> {
    let tape = &mut Tape::open(pattern.as_bytes());
    let mut tokens = Tokens { tape, at: 0, edition: Edition::LATEST, xml: false };
    let mut open = vec![(String::new(), Vec::new(), Vec::new())];
    while open.len() <= super::MAX_DEPTH + 1 {
        let ends_element = match tokens.next(false).ok()? {
            Token::Eof => {
                let [root] = <[_; 1]>::try_from(open.pop()?.2).ok()?;
                return matches!(root, Node::Element { .. }).then_some(root);
            }
            Token::Text(range) => {
                let children = &mut open.last_mut()?.2;
                for piece in pieces(pattern[range].trim()) {
                    match children.last_mut() {
                        Some(Node::Text(text)) if !is_run(text) && !is_run(piece) => *text += piece,
                        _ => children.push(Node::Text(piece.to_owned())),
                    }
                }
                false
            }
            Token::Start(tag) => {
                let attributes =
                    tag.attributes.into_iter().map(|it| (pattern[it.name].into(), pattern[it.value].into()));
                open.push((pattern[tag.name.clone()].to_owned(), attributes.collect(), Vec::new()));
                is_void(&pattern[tag.name]) || tag.self_closing
            }
            Token::End(_) => true,
            _ => return None,
        };
        if ends_element {
            let (name, attributes, children) = open.pop()?;
            open.last_mut()?.2.push(Node::Element { name, attributes, children });
        }
    }
    None
}

fn is_run(text: &str) -> bool {
    matches!(mark(text), Some(("markup" | "rows" | "anywhere", _)))
}

impl Node {
    /// Whether it has a mark with one of these names.
    fn has(&self, names: &[&str]) -> bool {
        let has = |text: &str| pieces(text).filter_map(mark).any(|(name, _)| names.contains(&name));
        match self {
            Self::Text(text) => has(text),
            Self::Element { attributes, children, .. } => {
                attributes.iter().any(|(_, value)| has(value)) || children.iter().any(|it| it.has(names))
            }
        }
    }

    /// Whether no `{markup}` can stand for it.
    fn is_needed(&self) -> bool {
        self.has(&["value", "rows"])
    }

    fn words(&self) -> String {
        match self {
            Self::Text(text) => text.clone(),
            Self::Element { children, .. } => joined(children, Self::words),
        }
    }

    /// Its tags with their attributes, for where words don't show a difference.
    fn tags(&self) -> String {
        let Self::Element { name, attributes, children } = self else { return String::new() };
        let attributes = String::from_iter(attributes.iter().map(|(key, value)| format!(" {key}={value}")));
        format!("{name}{attributes} {}", joined(children, Self::tags))
    }

    /// Whether it has the match and nothing else, as a cell of a grid does.
    fn is_cell(&self) -> bool {
        match self {
            Self::Text(text) => text == "{value}",
            Self::Element { children, .. } => matches!(&children[..], [only] if only.is_cell()),
        }
    }
}

fn joined(nodes: &[Node], each: fn(&Node) -> String) -> String {
    Vec::from_iter(nodes.iter().map(each)).join(" ")
}

/// `in_row` says that both are in a row or on the match's line, where other markup makes another pattern.
fn node(old: &Node, new: &Node, latitude: Latitude, in_row: bool) -> Option<String> {
    let (name, attributes, children, others) = match (old, new) {
        (Node::Text(old), Node::Text(new)) if is_run(old) || is_run(new) => {
            return mark(new)
                .filter(|it| Some(it.0) == mark(old).map(|it| it.0))
                .map(|it| with_samples(old, it.1));
        }
        (Node::Text(old), Node::Text(new)) => return text(old, new, latitude),
        (
            Node::Element { name, attributes, children },
            Node::Element { name: other, attributes: theirs, children: others },
        ) if name == other && attributes.len() == theirs.len() => {
            (name, attributes.iter().zip(theirs), children, others)
        }
        _ => return None,
    };
    let mut pattern = format!("<{name}");
    for ((key, old), (other, new)) in attributes {
        // A look is how some pages tell a debt.
        let is_look = matches!(&**key, "class" | "style" | "color" | "src") && !old.contains('{');
        if key != other || (is_look && old != new) {
            return None;
        }
        pattern += &format!(" {key}='{}'", text(old, new, latitude)?.replace('\'', "&#39;"));
    }
    let is_on_line =
        |it: &Node| it.has(&["value"]) && !matches!(it, Node::Element { name, .. } if is_line_or_row(name));
    let is_grid = !matches!(&**name, "html" | "body" | "main") && children.iter().any(Node::is_cell);
    let is_row = is_grid || (ROWS.contains(&&**name) && old.has(&["value"]));
    let in_row = in_row || is_row || latitude < Latitude::Pages || children.iter().any(is_on_line);
    let inner = if in_row {
        let pairs = (children.len() == others.len()).then(|| children.iter().zip(others))?;
        pairs.map(|(old, new)| node(old, new, latitude, true)).collect::<Option<_>>()?
    } else {
        siblings(children, others)?
    };
    Some(if is_void(name) { pattern + ">" } else { format!("{pattern}>{inner}</{name}>") })
}

/// Pairs the nodes that are needed, and then the others from both ends. What is left between becomes `{markup}`.
fn siblings(mut old: &[Node], mut new: &[Node]) -> Option<String> {
    let pair = |old: &Node, new: &Node| node(old, new, Latitude::Pages, false);
    let mut pattern = String::new();
    loop {
        let [end, other_end] = [old, new].map(|it| it.iter().position(Node::is_needed).unwrap_or(it.len()));
        let (ours, theirs) = (&old[..end], &new[..other_end]);
        let first = Vec::from_iter(ours.iter().zip(theirs).map_while(|(old, new)| pair(old, new)));
        let (ours, theirs) = (&ours[first.len()..], &theirs[first.len()..]);
        let last = ours.iter().rev().zip(theirs.iter().rev()).map_while(|(old, new)| pair(old, new));
        let last = Vec::from_iter(last);
        pattern.extend(first);
        match [ours, theirs].map(|it| &it[..it.len() - last.len()]) {
            [[], []] => {}
            // Under a mark, nothing would compare a count with the number of rows, and no match may stand there.
            both if both
                .iter()
                .copied()
                .flatten()
                .any(|it| it.has(&["count"]) || it.words().contains("{text}")) =>
            {
                return None;
            }
            [[Node::Text(text)], theirs] if is_run(text) => {
                pattern += &with_samples(text, differences([&[], theirs]).iter().skip(1).map(String::as_str));
            }
            both => pattern += &question("markup", differences(both).iter().map(String::as_str)),
        }
        pattern.extend(last.into_iter().rev());
        match (old.get(end), new.get(other_end)) {
            (None, None) => return Some(pattern),
            (ours, theirs) => pattern += &pair(ours?, theirs?)?,
        }
        (old, new) = (&old[end + 1..], &new[other_end + 1..]);
    }
}

/// The words of two runs of nodes, and also their tags unless the words say all, each from where they first differ.
fn differences(both: [&[Node]; 2]) -> Vec<String> {
    let [words, tags] = [Node::words, Node::tags].map(|each| {
        let texts = both.map(|nodes| joined(nodes, each));
        let [ours, theirs] = texts.each_ref().map(|it| Vec::from_iter(it.split_whitespace()));
        // The last word that they share says what differs.
        let start = ours.iter().zip(&theirs).take_while(|(old, new)| old == new).count().saturating_sub(1);
        let cut = if start > 0 { "… " } else { "" };
        (ours != theirs).then(|| [ours, theirs].map(|it| format!("{cut}{}", it[start..].join(" "))))
    });
    let tags = tags.filter(|_| words.is_none() || both.iter().all(|nodes| !nodes.is_empty()));
    words.into_iter().chain(tags).flatten().collect()
}

/// The mark `old`, with `more` samples if it is still a question.
fn with_samples<'s>(old: &'s str, more: impl IntoIterator<Item = &'s str>) -> String {
    match mark(old) {
        Some((name, Some(samples))) => question(name, [samples].into_iter().chain(more)),
        _ => old.to_owned(),
    }
}

/// The marks, words, numbers, references and other characters of a text.
fn tokens(text: &str) -> Vec<&str> {
    let mut tokens = Vec::new();
    for mut piece in pieces(text) {
        while let Some(first) = piece.chars().next() {
            let run = |is_in: fn(char) -> bool| piece.find(|it| !is_in(it)).unwrap_or(piece.len());
            let len = match first {
                '{' => piece.len(),
                '&' => piece.find(';').map_or(1, |end| end + 1),
                '0'..='9' => {
                    piece[..run(|it| matches!(it, '0'..='9' | '.' | ','))].trim_end_matches(['.', ',']).len()
                }
                _ if first.is_alphabetic() => run(char::is_alphabetic),
                _ => first.len_utf8(),
            };
            tokens.push(&piece[..len]);
            piece = &piece[len..];
        }
    }
    tokens
}

/// The digits that a token has or asks about.
fn number(token: &str) -> Option<&str> {
    match mark(token) {
        Some(("digits", samples) | ("count", samples @ Some(_))) => Some(samples.unwrap_or_default()),
        _ => token.starts_with(|it: char| it.is_ascii_digit()).then_some(token),
    }
}

fn token(old: &str, new: &str) -> Option<String> {
    match (old, new) {
        _ if old == new => Some(old.to_owned()),
        // Each was the number of its own page's rows, but so may a period be.
        _ if let (Some(("count", _)), Some(("count", samples))) = (mark(old), mark(new)) => {
            Some(with_samples(old, samples))
        }
        // It stayed the same on a page with another number of rows.
        _ if mark(old) == Some(("count", Some(new))) => Some(new.to_owned()),
        _ if let (Some((name @ ("text" | "word" | "token"), _)), Some((other, samples @ Some(_)))) =
            (mark(old), mark(new))
            && name == other =>
        {
            Some(with_samples(old, samples))
        }
        ("{digits}", _) => (number(new).is_some()).then(|| old.to_owned()),
        // The author has decided on this constant.
        _ if number(new) == Some(old) => Some(old.to_owned()),
        _ => Some(question("digits", [number(old)?, number(new)?])),
    }
}

fn text(old: &str, new: &str, latitude: Latitude) -> Option<String> {
    let (ours, theirs) = (tokens(old), tokens(new));
    let is_date = |at: usize| {
        has_year(old)
            || old.contains("{word")
            || [at.wrapping_sub(1), at + 1].iter().any(|&at| matches!(ours.get(at), Some(&("-" | "/" | ":"))))
    };
    let pair = |at: usize, other: &str| match mark(ours[at]) {
        Some(("digits", Some(digits)))
            if latitude == Latitude::Pages
                && ours[at] == other
                && digits.len() <= MAX_CONSTANT
                && !digits.contains('|')
                && !is_date(at) =>
        {
            Some(digits.to_owned())
        }
        _ => token(ours[at], other),
    };
    let shorter = ours.len().min(theirs.len());
    let mut first = Vec::from_iter((0..shorter).map_while(|at| pair(at, theirs[at])));
    if first.len() == ours.len().max(theirs.len()) {
        return Some(first.concat());
    }
    // A constant beside `{text}` ends where a word does, and leaves something of both texts to the mark.
    let trim = |tokens: &mut Vec<String>, most: usize| {
        let is_edge = |it: &String| !it.starts_with(|it: char| it.is_alphanumeric() || it == '{');
        tokens.truncate(most.saturating_sub(1));
        tokens.truncate(tokens.iter().rposition(is_edge).map_or(0, |at| at + 1));
    };
    trim(&mut first, shorter);
    let mut last =
        Vec::from_iter((1..=shorter).map_while(|at| pair(ours.len() - at, theirs[theirs.len() - at])));
    trim(&mut last, shorter - first.len());
    let middles = [&ours, &theirs].map(|it| it[first.len()..it.len() - last.len()].concat());
    let middle = match mark(&middles[0]) {
        _ if latitude == Latitude::Numbers
            || middles.iter().any(|it| it.contains("{value}") || it.contains("{count")) =>
        {
            return None;
        }
        Some(("text", None)) => middles[0].clone(),
        _ => {
            let plain = |text: &str| {
                String::from_iter(pieces(text).map(|it| mark(it).and_then(|it| it.1).unwrap_or(it)))
            };
            question("text", middles.each_ref().map(|it| plain(it)).iter().map(String::as_str))
        }
    };
    Some(first.into_iter().chain([middle]).chain(last.into_iter().rev()).collect())
}
