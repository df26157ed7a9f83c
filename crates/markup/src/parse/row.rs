//! A row of markup, as a shape gives it.

use super::text::{self, Place};
use crate::language::{Classes, Content, Held, Hole, Part, Row, Script, Text};
use crate::tokens::tokens_so_far;
use crate::{ANY_TAGS, Dialect, Grammar, INLINE, Spelled, Tag};
use blindnotary_shape::language::{Kind, Node, Shape};
use blindnotary_shape::parse::source::Source;
use blindnotary_shape::{Edition, ShapeError};

/// The most bytes of a row.
const MAX_ROW: usize = 4096;

const MAX_TAGS: usize = 128;

/// The most classes of a tag, and the most bytes of a class or of a name.
const MAX_CLASSES: usize = 32;
pub const MAX_NAME: usize = 128;

/// The most held attributes of a tag, with `class`, `style` and `hidden`.
const MAX_ATTRIBUTES: usize = 10;

/// Parses a row, whose tags may have only the attributes that it lists. Its `{json}`, if it has one, takes `json`.
pub fn parse(
    source: &Source,
    grammar: Grammar,
    place: &mut Place,
    json: &mut Option<Node>,
) -> Result<Row, ShapeError> {
    let written =
        source.json.quoted().and_then(blindnotary_shape::json::unescape).filter(|text| text.len() <= MAX_ROW);
    let written =
        written.ok_or_else(|| source.error(format!("expected a string of up to {MAX_ROW} bytes")))?;
    let parts = parts(written.trim(), grammar, place, json).map_err(|cause| source.error(cause))?;
    let closers = closers(&parts, grammar).map_err(|cause| source.error(cause))?;
    Ok(Row { place: source.place.clone(), parts, closers, labels: [0; 2] })
}

/// Parses a lone start tag or end tag, whose style is free, and any text after it.
pub fn tag(source: &Source, grammar: Grammar) -> Result<(Row, Option<Text>), ShapeError> {
    let written = source.text()?;
    let tokens = tokens_so_far(written.as_bytes(), grammar).whole().unwrap_or_default();
    let is_alone = matches!(&tokens[..], [token] if token.offset == 0);
    source.require(is_alone, "expected one tag, and perhaps a text")?;
    let text =
        text::parse(&tokens[0].text, text::AS_WRITTEN, &mut text::no_field).map_err(|it| source.error(it))?;
    let Tag { name, is_end, .. } = tokens[0].tag.clone();
    source.require(name.len() <= MAX_NAME, "a tag's name may have 128 bytes")?;
    let mut attributes =
        attributes(&tokens[0].tag, &mut text::no_field).map_err(|cause| source.error(cause))?;
    attributes.retain(|(_, held)| !is_end && matches!(held, Held::Value(_) | Held::Classes(_)));
    let part =
        Part { name, is_end, attributes, free_attributes: None, content: Content::Text(Text::default()) };
    let row =
        Row { place: source.place.clone(), parts: vec![part], closers: &[], labels: Default::default() };
    Ok((row, (text != Text::default()).then_some(text)))
}

fn parts(
    written: &str,
    grammar: Grammar,
    place: &mut Place,
    json: &mut Option<Node>,
) -> Result<Vec<Part>, &'static str> {
    let dialect = grammar.dialect;
    let tokens = tokens_so_far(written.as_bytes(), grammar).whole();
    let tokens = tokens.ok_or("a tag, a comment or a script isn't closed, or is of another dialect")?;
    if !tokens.first().is_some_and(|first| first.offset == 0 && !first.tag.is_end) {
        return Err("a row starts with a start tag");
    }
    let mut parts = Vec::new();
    for token in &tokens {
        let Tag { name, is_end, is_empty, .. } = token.tag.clone();
        let is_raw = !is_end && dialect.is_raw(&name);
        let attributes = if is_end { Vec::new() } else { attributes(&token.tag, place)? };
        let free = token.tag.attributes.iter().filter(|it| it.1.written() == "{any}");
        let free_attributes = (!is_end).then(|| Vec::from_iter(free.map(|it| it.0.clone())));
        let content = if is_raw && !is_empty {
            raw(&name, &written[token.span.clone()], json)?
        } else if dialect == Dialect::Html && token.text.written() == ANY_TAGS {
            Content::Inline
        } else {
            Content::Text(text::parse(&token.text, text::AS_WRITTEN, place)?)
        };
        if is_empty && !dialect.is_void(&name) {
            let nothing = if is_raw { Content::Raw } else { Content::Text(Text::default()) };
            parts.push(Part { name: name.clone(), is_end, attributes, free_attributes, content: nothing });
            parts.push(Part { name, is_end: true, attributes: Vec::new(), free_attributes: None, content });
        } else {
            parts.push(Part { name, is_end, attributes, free_attributes, content });
        }
    }
    if parts.len() > MAX_TAGS || parts.iter().any(|part| part.name.len() > MAX_NAME) {
        return Err("a row may have 128 tags, with names of 128 bytes");
    }
    let ends_free_tags = |index: usize| parts.get(index).is_some_and(|it| !INLINE.contains(&&*it.name));
    if (0..parts.len()).any(|index| parts[index].has_free_tags() && !ends_free_tags(index + 1)) {
        return Err("after {any tags} comes a tag that isn't inline, such as </td>");
    }
    if has_free_tags_in_inline(&parts, dialect) {
        return Err("{any tags} could close the inline element that it stands in, and open another");
    }
    Ok(parts)
}

fn has_free_tags_in_inline(parts: &[Part], dialect: Dialect) -> bool {
    let mut open: Vec<&str> = Vec::new();
    parts.iter().any(|part| {
        if part.is_end {
            open.truncate(open.iter().rposition(|name| *name == part.name).unwrap_or(open.len()));
        } else if !dialect.is_void(&part.name) {
            open.push(&part.name);
        }
        part.has_free_tags() && open.last().is_some_and(|name| INLINE.contains(name))
    })
}

fn attributes(tag: &Tag, place: &mut Place) -> Result<Vec<(String, Held)>, &'static str> {
    let count = |name: &str| tag.attributes.iter().filter(|it| it.0 == name).count();
    let unlisted =
        [("class", Held::Classes(Classes::default())), ("style", Held::Blank), ("hidden", Held::Absent)];
    let unlisted = unlisted.into_iter().filter(|(name, _)| count(name) == 0);
    let mut held: Vec<_> = unlisted.map(|(name, held)| (name.to_owned(), held)).collect();
    for (name, value) in &tag.attributes {
        if count(name) > 1 || name.len() > MAX_NAME || name.contains(['{', '}']) {
            return Err("an attribute's name stands once, has no braces, and may have 128 bytes");
        } else if value.written() == "{any}" {
            continue;
        } else if name == "class" {
            held.push((name.clone(), Held::Classes(classes(value)?)));
        } else {
            held.push((name.clone(), Held::Value(text::parse(value, text::AS_WRITTEN, place)?)));
        }
    }
    if held.len() > MAX_ATTRIBUTES {
        return Err("a tag may hold 7 attributes besides class, style and hidden");
    }
    Ok(held)
}

fn classes(value: &Spelled) -> Result<Classes, &'static str> {
    let mut classes = Classes::default();
    for class in value.written().split_ascii_whitespace() {
        if class == "{any}" {
            classes.is_open = true;
        } else if class.contains(['{', '}']) || class == "?" {
            return Err("a class can't be a field, or be partly free");
        } else if class.len() > MAX_NAME || classes.needed.len() + classes.optional.len() == MAX_CLASSES {
            return Err("a tag may have 32 classes of 128 bytes");
        } else if let Some(class) = class.strip_suffix('?') {
            classes.optional.push(class.to_owned());
        } else if !classes.needed.iter().any(|needed| needed == class) {
            classes.needed.push(class.to_owned());
        }
    }
    Ok(classes)
}

fn raw(element: &str, written: &str, json: &mut Option<Node>) -> Result<Content, &'static str> {
    let written: String = written.split_ascii_whitespace().collect();
    if written == "{any}" {
        return Ok(Content::Raw);
    }
    let parts = written.split_once("{json}").filter(|_| element == "script" && !written.contains('<'));
    let (before, after) = parts.ok_or("raw text must be {any}, or a script with {json} and without `<`")?;
    let json = json.take().ok_or("{json} stands once in a unit's `row`, and needs the unit's `json`")?;
    let closed = after.strip_suffix("{any}");
    let after = closed.unwrap_or(after);
    if before.contains("{any}") || after.contains("{any}") || after.contains("{json}") {
        return Err("around {json}, only a script's end can be {any}");
    }
    Ok(Content::Script(
        Script { before: before.into(), json, after: after.into(), is_open: closed.is_some() }.into(),
    ))
}

/// How many elements with this name the row leaves open. `None` if it closes one that it didn't open.
pub fn left_open(parts: &[Part], name: &str) -> Option<usize> {
    let mut named = parts.iter().filter(|part| part.name == name);
    named.try_fold(0_usize, |open, part| if part.is_end { open.checked_sub(1) } else { Some(open + 1) })
}

fn closers(parts: &[Part], grammar: Grammar) -> Result<&'static [&'static str], String> {
    let dialect = grammar.dialect;
    let takes_spares = dialect == Dialect::Html && grammar.edition > Edition::V5;
    // A row may be the start of a `div`, as far as some end tag.
    let is_start_of_div = parts[0].name == "div" && left_open(&parts[1..], "div") == Some(0);
    for Part { name, .. } in &parts[usize::from(is_start_of_div && parts[parts.len() - 1].is_end)..] {
        let may_stay_open = dialect.is_void(name) || !dialect.closers(name).is_empty();
        let is_paired = match left_open(parts, name) {
            Some(open) => open == 0 || may_stay_open,
            // Pages have spare end tags, as in `</a></a>`. An inline one can't end a cell or a row.
            None => takes_spares && INLINE.contains(&&**name) && parts[0].name == "tr",
        };
        if !is_paired {
            return Err(format!("<{name}> and </{name}> must come in pairs"));
        }
    }
    let first = &parts[0].name;
    let closers = if left_open(parts, first) == Some(0) { &[] } else { dialect.closers(first) };
    let ends_with_tag =
        matches!(&parts[parts.len() - 1].content, Content::Text(text) if *text == Text::default());
    if closers.is_empty() && !ends_with_tag { Err("a row ends with a tag".into()) } else { Ok(closers) }
}

/// The row whose tags may have any further attributes.
pub fn with_free_attributes(mut row: Row) -> Row {
    row.parts.iter_mut().for_each(|part| part.free_attributes = None);
    row
}

/// The row under a unit's `attributes`.
pub fn under(row: Row, attributes: Option<Source>) -> Result<Row, ShapeError> {
    let Some(source) = attributes else { return Ok(with_free_attributes(row)) };
    source.require(source.text()? == "listed", "expected `listed`")?;
    let is_short = row.parts.iter().flat_map(|part| &part.free_attributes).all(|it| it.len() <= MAX_CLASSES);
    source.require(is_short, format!("a tag may list {MAX_CLASSES} free attributes")).map(|()| row)
}

/// The row as it is when a word says to skip it. Such a row has other constants in its cells, such as `CR` for `DR`. But
/// if it `needs_label`, only the text before the word says what that is.
pub fn skipped(shape: &Shape, row: &Row, needs_label: bool) -> Result<Row, &'static str> {
    let skips =
        |part: &Part| part.texts().flat_map(Text::fields).any(|it| !shape.fields[it].kind.skip().is_empty());
    let has_text = |part: &Part| matches!(&part.content, Content::Text(text) if *text != Text::default());
    let word = row.parts.iter().position(skips).unwrap_or(0);
    let label = row.parts[..word].iter().rposition(has_text).filter(|_| needs_label);
    let is_cell = |index: usize| {
        !row.parts[index].is_end
            && row.parts.get(index + 1).is_some_and(|next| next.is_end || next.name == "td")
    };
    let keeps_constant =
        |index: usize| shape.edition == Edition::V5 || label == Some(index) || !is_cell(index);
    let mut row = with_free_attributes(row.clone());
    for (index, part) in row.parts.iter_mut().enumerate() {
        // Such a row often has other classes, as for a debit.
        part.attributes.retain(|(_, held)| matches!(held, Held::Value(text) if text.fields().count() > 0));
        for (_, held) in &mut part.attributes {
            if let Held::Value(value) = held {
                *value = text::skipped(shape, value, true)?;
            }
        }
        if let Content::Text(content) = &mut part.content {
            *content = text::skipped(shape, content, keeps_constant(index))?;
        }
    }
    Ok(row)
}

/// What looks like the row, whatever its values, its style and its further classes.
pub fn likeness(shape: &Shape, row: &Row) -> Row {
    let loosen = |text: &mut Text| {
        for (hole, _) in &mut text.holes {
            let Hole::Field(field) = *hole else { continue };
            *hole = match &shape.fields[field].kind {
                Kind::Amount { .. } | Kind::Date { .. } => Hole::Like(field),
                Kind::Word { take, .. } if !take.is_empty() => Hole::Like(field),
                _ => Hole::Any,
            };
        }
    };
    let mut row = with_free_attributes(row.clone());
    for part in &mut row.parts {
        part.attributes.retain(|(_, held)| held.is_needed());
        for (_, held) in &mut part.attributes {
            match held {
                Held::Value(value) => loosen(value),
                Held::Classes(classes) => classes.is_open = true,
                Held::Absent | Held::Blank => {}
            }
        }
        if let Content::Text(content) = &mut part.content {
            loosen(content);
        }
    }
    row
}

/// Whether it is plain that nothing fits both.
pub fn differ(shape: &Shape, one: &Row, other: &Row) -> bool {
    let texts = |one, other| text::differ(shape, one, other, text::AS_WRITTEN);
    let excludes = |one: &Held, other: &Held| match (one, other) {
        (Held::Value(one), Held::Value(other)) => text::differ(shape, one, other, text::AS_WRITTEN),
        (Held::Value(one), Held::Blank) => text::differ(shape, one, &Text::default(), text::AS_WRITTEN),
        (Held::Value(_), Held::Absent) => true,
        (Held::Classes(one), Held::Classes(other)) => one.needed.iter().any(|class| !other.allows(class)),
        _ => false,
    };
    // Past free tags that only one has, equal indices are no longer the same tag.
    let uneven = one.parts.iter().zip(&other.parts).position(|(a, b)| a.has_free_tags() != b.has_free_tags());
    let shared = uneven.map_or(one.parts.len().min(other.parts.len()), |index| index + 1);
    let has_text = |row: &Row, index: usize| index + 1 < row.parts.len() || !row.closers.is_empty();
    (0..shared).any(|index| {
        let (left, right) = (&one.parts[index], &other.parts[index]);
        let mut pairs = left.attributes.iter().flat_map(|left| right.attributes.iter().map(move |right| (left, right)));
        (&left.name, left.is_end) != (&right.name, right.is_end)
            || pairs.any(|(left, right)| left.0 == right.0 && (excludes(&left.1, &right.1) || excludes(&right.1, &left.1)))
            || has_text(one, index)
                && has_text(other, index)
                && matches!((&left.content, &right.content), (Content::Text(left), Content::Text(right)) if texts(left, right))
    }) || uneven.is_none() && one.parts.len() != other.parts.len() && !one.closers.is_empty() && !other.closers.is_empty()
}
