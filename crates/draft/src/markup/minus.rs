//! The free texts that touch an amount across inline tags, as in `Balance: <b>$9</b>`. One could hide its minus.

use blindnotary_shape::markup::{Dialect, INLINE};

use super::{
    rows::{Part, Row},
    tree::Tree,
    unit::{Unit, escape},
};
use crate::{
    Error, Kind, Result,
    interview::Interview,
    spelling::{is_dash, is_symbol},
    wording::{ANY, shared_title},
};

/// Holds as much of those texts as shows that they have no sign. `parts` has the row's tags, each with its text.
pub fn hold(interview: &mut Interview, unit: &Unit, parts: &mut [[String; 2]]) -> Result<()> {
    let tree = unit.alike.twins[0].tree;
    if tree.dialect != Dialect::Html || !unit.is_confined(interview) {
        return Ok(());
    }
    let texts = |token: usize| {
        let text = |row: &Row| row.tree.text(row.start + token - unit.span.start);
        Vec::from_iter(unit.alike.twins.iter().chain(&unit.alike.peers).map(text))
    };
    for (field, spot) in &unit.fields {
        let has_sign = |text: &String| {
            text.contains(|c: char| c.is_ascii_digit()) && text.contains(|c| is_dash(c) || c == '(')
        };
        if field.kind != Kind::Amount
            || !matches!(spot.part, Part::Text(None, _))
            || tree.text(spot.token) == field.text && texts(spot.token).iter().any(has_sign)
        {
            continue;
        }
        let name = format!("{}.minus", field.name);
        let problem = format!("a free text that touches {} may hide its minus", field.name);
        for is_before in [true, false] {
            let faces =
                |text: &str, end: &str| if is_before { text.ends_with(end) } else { text.starts_with(end) };
            let own = tree.text(spot.token);
            let sides = own.split_once(&field.text);
            let is_at_edge = sides.is_some_and(|(before, after)| {
                may_be_currency(if is_before { before } else { after }.trim())
            });
            for token in touching(tree, unit, spot.token, is_before).into_iter().filter(|_| is_at_edge) {
                let text = &mut parts[token - unit.span.start][1];
                if !faces(text, ANY) || !interview.guards(&name, true, &problem)? {
                    continue;
                }
                let held = shared(texts(token), is_before);
                if text != ANY || faces(&held, ANY) {
                    let own = tree.text(token);
                    return Err(Error(format!("{name} can't be held, since the samples differ in {own:?}")));
                }
                *text = held;
            }
        }
    }
    Ok(())
}

/// The tokens on one side of an `amount` whose texts run on into it. Words in an element of their own don't.
fn touching(tree: &Tree, unit: &Unit, amount: usize, is_before: bool) -> Vec<usize> {
    let mut tokens = Vec::new();
    let mut token = amount;
    while let Some(next) = if is_before { token.checked_sub(1) } else { Some(token + 1) }
        && tree.texts_of(&unit.span).contains(&next)
        && INLINE.contains(&&*tree.tag(token.max(next)).name)
        && tree.tag(token.max(next)).name != "br"
    {
        token = next;
        let text = tree.text(token);
        let is_bare = tree.lineage(amount).any(|it| Some(it) == tree.holder(token));
        if is_bare || text.chars().all(is_symbol) || is_before && text.ends_with(':') {
            tokens.push(token);
        }
        if !may_be_currency(&text) {
            break;
        }
    }
    tokens
}

/// Whether a `text` is at most a currency, beyond which a sign may stand.
fn may_be_currency(text: &str) -> bool {
    text.chars().count() <= "USD".len() && text.chars().all(|c| c.is_alphabetic() || is_symbol(c))
}

/// What the rows' `texts` share. Up to a colon before the amount, they stay free.
fn shared(texts: Vec<String>, is_before: bool) -> String {
    let ends = texts.iter().map(|text| Some(text[text.rfind(':').filter(|_| is_before)?..].to_owned()));
    let ends =
        ends.collect::<Option<Vec<_>>>().filter(|ends| !ends[0].contains(|c: char| c.is_ascii_digit()));
    match ends {
        Some(ends) if ends.iter().all(|end| *end == ends[0]) => ANY.to_owned() + &escape(&ends[0]),
        _ => shared_title(texts, escape),
    }
}
