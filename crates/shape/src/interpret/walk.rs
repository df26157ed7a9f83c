//! Matches a JSON value against a skeleton.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Matched, Row, Value};
use crate::closed::Sort;
use crate::escapes::forms;
use crate::json::{Inside, Json, JsonError, pointer, unescape};
use crate::language::{Field, Form, Node, Shape, Take};
use crate::{Escapes, Fault, MAX_DEPTH, NewName, Unmet};

/// Matches `text`, which is one JSON value and starts at the offset `base` of its page.
pub fn json(shape: &Shape, node: &Node, text: &[u8], base: usize) -> Result<Matched, Unmet> {
    if let Form::Guarded([before, after], inner) = &node.form {
        let is_text = |byte: &u8| !b" \t\r\n".contains(byte);
        let start = text.iter().position(is_text).unwrap_or(0);
        let end = text.iter().rposition(is_text).map_or(0, |last| last + 1);
        let inside =
            text[start..end].strip_prefix(before.as_bytes()).and_then(|it| it.strip_suffix(after.as_bytes()));
        let is_veiled =
            |at: usize, guard: &str| shape.veil.within(base + at..base + at + guard.len()).is_some();
        let inside = inside.filter(|_| !is_veiled(start, before) && !is_veiled(end - after.len(), after));
        let inside = inside.ok_or_else(|| Unmet::at(&node.place, Fault::Differs).near(base + start))?;
        return json(shape, inner, inside, base + start + before.len());
    }
    let walk = Walk { shape, text, base, quoted: None };
    walk.matched(&[(node, &walk.parse(node, 0)?)], 0)
}

struct Walk<'a> {
    shape: &'a Shape,
    /// What the values were parsed from.
    text: &'a [u8],
    /// Where the page spells it.
    base: usize,
    /// If it is a string's text: that string's spelling, and where each byte and the end come from in that.
    quoted: Option<(&'a str, Vec<usize>)>,
}

impl<'a> Walk<'a> {
    /// `depth` objects and lists are around the text.
    fn parse(&self, node: &Node, depth: usize) -> Result<Json<'a>, Unmet> {
        Json::parse(self.text, MAX_DEPTH - depth).map_err(|error| {
            let (fault, at) = match error {
                JsonError::TooDeep => (Fault::TooDeep, 0),
                JsonError::Encoding(error) => (Fault::NotJson, error.valid_up_to()),
                JsonError::Syntax(error) => {
                    let lines = self.text.split_inclusive(|&byte| byte == b'\n').take(error.line() - 1);
                    (Fault::NotJson, lines.map(<[u8]>::len).sum::<usize>() + error.column().saturating_sub(1))
                }
            };
            Unmet::at(&node.place, fault).near(self.base + self.source(at))
        })
    }

    /// Where the spelling of the text's byte `at` starts.
    fn source(&self, at: usize) -> usize {
        self.quoted.as_ref().map_or(at, |(_, sources)| sources[at])
    }

    /// Where `part` starts in the text.
    fn start(&self, part: &str) -> usize {
        part.as_ptr().addr() - self.text.as_ptr().addr()
    }

    /// The page's byte with which `part` is known to start: the last of its first byte's spelling.
    fn offset(&self, part: &str) -> usize {
        self.base + self.source(self.start(part) + 1) - 1
    }

    /// How the page spells a value: all of it, or a string from after its first quote up to its last.
    fn spelling<'j>(&'j self, json: &Json<'j>) -> (&'j str, Escapes) {
        let text = json.quoted().unwrap_or(json.raw);
        let Some((spelling, sources)) = &self.quoted else { return (text, Escapes::Json) };
        let end = sources[self.start(json.raw) + json.raw.len()] - usize::from(json.quoted().is_some());
        (&spelling[sources[self.start(text)]..end], Escapes::JsonTwice)
    }

    /// Where the page has that spelling.
    fn span(&self, json: &Json) -> Range<usize> {
        let start = self.base + self.source(self.start(json.quoted().unwrap_or(json.raw)));
        start..start + self.spelling(json).0.len()
    }

    /// Refuses a string in a string whose last quote is `\u0022`, which a reader follows only in free parts.
    fn check_quotes(&self, json: &Json) -> Result<(), Fault> {
        let end = self.start(json.raw) + json.raw.len();
        if json.quoted().is_some() && self.source(end) - self.source(end - 1) > 2 {
            Err(Fault::Differs)
        } else {
            Ok(())
        }
    }

    fn matched(&self, pairs: &[(&Node, &Json)], depth: usize) -> Result<Matched, Unmet> {
        let mut matched = Matched::default();
        pairs.iter().try_for_each(|(node, json)| self.value(node, json, depth, &mut matched))?;
        matched.unread.take().or(matched.failed_test.take()).map_or(Ok(matched), Err)
    }

    fn value(&self, node: &Node, json: &Json, depth: usize, out: &mut Matched) -> Result<(), Unmet> {
        if let Some(sort) = self.change(node, json) {
            out.new_names.insert(sort.at(&node.place));
            return Ok(());
        }
        match (&node.form, &json.inside) {
            (Form::Free, _) | (Form::Scalar | Form::TextOrNumber, Inside::Nothing) => {}
            (Form::Optional(inner), _) => self.value(inner, json, depth, out)?,
            (Form::Either(options), _) => {
                let differs = || Unmet::at(&node.place, Fault::Differs).near(self.offset(json.raw));
                self.value(self.option(options, json).ok_or_else(differs)?, json, depth, out)?;
            }
            (Form::Each { has_keys: false, item }, Inside::Items(items)) => {
                items.iter().try_for_each(|it| self.value(item, it, depth + 1, out))?;
            }
            (Form::Each { has_keys: true, item }, Inside::Members(members)) => {
                members.iter().try_for_each(|(_, it)| self.value(item, it, depth + 1, out))?;
            }
            (Form::Object(expected), Inside::Members(_)) => {
                self.object(node, expected, json, depth + 1, out)?
            }
            (Form::Items(nodes), Inside::Items(items)) if nodes.len() == items.len() => {
                nodes
                    .iter()
                    .zip(items)
                    .try_for_each(|(node, item)| self.value(node, item, depth + 1, out))?;
            }
            // PHP writes an empty object as an empty list.
            (Form::Rows { list, key, row }, Inside::Items(items)) if key.is_none() || items.is_empty() => {
                self.rows(*list, row, items.iter().map(|item| (None, item)), depth + 1, out)?;
            }
            (Form::Rows { list, key: Some(key), row }, Inside::Members(members)) => {
                let rows = members.iter().map(|(name, value)| (Some((&**key, name)), value));
                self.rows(*list, row, rows, depth + 1, out)?;
            }
            (Form::Quoted(inner), _) if json.quoted().is_some() => {
                let spelling = json.quoted().unwrap_or_default();
                let (text, sources) = traced(spelling);
                let base = self.base + self.start(spelling);
                let walk = Walk {
                    shape: self.shape,
                    text: text.as_bytes(),
                    base,
                    quoted: Some((spelling, sources)),
                };
                walk.value(inner, &walk.parse(inner, depth)?, depth, out)?;
            }
            _ => {
                let unmet = |fault| Unmet::at(&node.place, fault).near(self.offset(json.raw));
                match self.scalar(&node.form, json, out) {
                    Err(Fault::Test) => _ = out.failed_test.get_or_insert(unmet(Fault::Test)),
                    Err(Fault::Type) if matches!(node.form, Form::Field(_)) => {
                        out.unread.get_or_insert(unmet(Fault::Type));
                    }
                    read => read.map_err(unmet)?,
                }
            }
        }
        Ok(())
    }

    /// The option that starts as `json` does.
    fn option<'n>(&self, options: &'n [Node], json: &Json) -> Option<&'n Node> {
        options.iter().find(|option| option.start().is_some_and(|start| start.fits(json)))
    }

    /// The sort of `json`, if a closed shape only describes this value, and describes another.
    fn change(&self, node: &Node, json: &Json) -> Option<Sort> {
        let options = match &node.form {
            _ if !self.shape.is_closed => return None,
            Form::Optional(inner) => return self.change(inner, json),
            Form::Either(options) => &options[..],
            Form::Free => return None,
            _ => std::slice::from_ref(node),
        };
        let sort = match self.option(options, json).map(|it| (&it.form, &json.inside)) {
            Some((Form::Items(nodes), Inside::Items(items))) if nodes.len() != items.len() => Sort::Nested,
            Some(_) => return None,
            None => Sort::of(json),
        };
        node.only_describes(&self.shape.held).then_some(sort)
    }

    fn scalar(&self, form: &Form, json: &Json, out: &mut Matched) -> Result<(), Fault> {
        self.check_quotes(json)?;
        let is_bare = json.quoted().is_none();
        let (spelling, escapes) = self.spelling(json);
        let text = || json.quoted().and_then(unescape);
        let (veil, span) = (&self.shape.veil, self.span(json));
        let (at, has_secret) = (span.start, veil.within(span.clone()).is_some());
        match form {
            Form::Cursor(_) if self.shape.is_closed && !matches!(json.inside, Inside::Nothing) => {
                return Err(Fault::Differs);
            }
            Form::Cursor(_) => veil.check_whole(span)?,
            Form::Count(_) if has_secret => return Err(Fault::Differs),
            _ => {}
        }
        let is_read = |field: &Field| !has_secret || field.may_cover_secret();
        match form {
            Form::Text(expected)
                if !has_secret && text().is_some_and(|text| forms(expected).contains(&text)) => {}
            // A closed shape tells the three literals apart everywhere, and none is anybody's secret.
            Form::Bare(expected)
                if json.raw == expected
                    && (!has_secret || self.shape.is_closed && Sort::of(json) != Sort::Value) => {}
            Form::Text(_) | Form::Bare(_) if !self.shape.has_tests => {}
            Form::Items(items) if items.is_empty() && !self.shape.has_tests => {}
            Form::Field(index) | Form::Skip(index)
                if is_bare
                    && is_read(&self.shape.fields[*index])
                    && !self.shape.fields[*index].may_be(json.raw) =>
            {
                return Err(Fault::Type);
            }
            Form::Field(index) => {
                out.values.push((*index, veil.read(&self.shape.fields[*index], at, spelling, escapes)?))
            }
            Form::Skip(index) => {
                out.new_names
                    .extend(veil.skip(&self.shape.fields[*index], (spelling, escapes), |it| at + it)?)
            }
            Form::Count(list) => out.counts.push((*list, json.raw.parse().map_err(|_| Fault::Differs)?)),
            Form::Flag(list) => out.flags.push((*list, json.raw.parse().map_err(|_| Fault::Differs)?)),
            // A reader takes its last backslash for the start of a value.
            Form::Cursor(cursor)
                if cursor.is_proved && escapes == Escapes::JsonTwice && json.raw == "\"\"" =>
            {
                return Err(Fault::Type);
            }
            Form::Cursor(_) if ["null", "false", "\"\""].contains(&json.raw) => {}
            Form::Cursor(cursor) if cursor.is_proved && out.cursor.is_some() => return Err(Fault::Repeated),
            Form::Cursor(cursor) if cursor.parameter.is_some() => {
                let found = json.quoted().and_then(|address| in_address(address, cursor.parameter.as_ref()?));
                match found {
                    None if cursor.is_proved => return Err(Fault::Type),
                    Some((_, len)) if cursor.is_proved && len > cursor.field.longest => {
                        return Err(Fault::TooWide);
                    }
                    _ => out.cursor = found.map(|(value, _)| value),
                }
            }
            Form::Rows { list, .. } if self.shape.lists[*list].or_null && json.raw == "null" => {}
            Form::Cursor(cursor) if !cursor.is_proved => {
                out.cursor = text().or(cursor.field.may_be(json.raw).then(|| json.raw.to_owned()));
            }
            Form::Cursor(cursor) if !is_bare || cursor.field.may_be(json.raw) => {
                let Value::Text(text) = cursor.field.read(spelling, escapes)?.value else {
                    return Err(Fault::Type);
                };
                out.cursor = Some(text);
            }
            _ => return Err(Fault::Differs),
        }
        Ok(())
    }

    fn object(
        &self,
        object: &Node,
        expected: &[(String, Node)],
        json: &Json,
        depth: usize,
        out: &mut Matched,
    ) -> Result<(), Unmet> {
        let mut seen: BTreeSet<&str> = BTreeSet::new();
        for (key, value) in json.members() {
            self.check_quotes(key)
                .map_err(|fault| Unmet::at(&object.place, fault).near(self.offset(key.raw)))?;
            let name = key.quoted().and_then(unescape).expect("a key is a string");
            // Half a surrogate pair reads as U+FFFD here, but no reader takes it for that.
            if self.shape.is_closed
                && name.contains('\u{fffd}')
                && serde_json::from_str::<String>(key.raw).is_err()
            {
                return Err(Unmet::at(&object.place, Fault::Differs).near(self.offset(key.raw)));
            }
            let known = expected.binary_search_by(|(key, _)| key.cmp(&name));
            // A header's value, such as `mobile`, may well be one of the page's keys. A PIN isn't.
            if known.is_err() || name.contains(|c: char| c.is_ascii_digit()) {
                let unmet = |fault| Unmet::at(&object.place, fault).near(self.offset(key.raw));
                self.shape.veil.check_name(self.span(key)).map_err(unmet)?;
            }
            let Ok(at) = known else {
                if self.shape.has_tests && self.shape.held.contains(&pointer(&object.place, &name)) {
                    return Err(Unmet::at(&object.place, Fault::Differs).near(self.offset(key.raw)));
                }
                out.new_names.insert(match self.shape.is_closed {
                    true => Sort::of(value).under(&object.place, &name),
                    false => NewName { place: object.place.clone(), name },
                });
                continue;
            };
            let (name, node) = &expected[at];
            if !seen.insert(name) && node.is_needed() {
                return Err(Unmet::at(&node.place, Fault::Repeated).near(self.offset(key.raw)));
            }
            self.value(node, value, depth, out)?;
        }
        let missing = expected.iter().filter(|(key, node)| node.is_needed() && !seen.contains(key.as_str()));
        let (changes, missing): (Vec<_>, Vec<_>) =
            missing.partition(|(_, node)| self.shape.is_closed && node.only_describes(&self.shape.held));
        out.new_names.extend(changes.iter().map(|(_, node)| Sort::Absent.at(&node.place)));
        let end = self.offset(&json.raw[json.raw.len() - 1..]);
        missing.first().map_or(Ok(()), |(_, node)| Err(Unmet::at(&node.place, Fault::Missing).near(end)))
    }

    /// Each row comes with its key and the key's skeleton, if it has one.
    fn rows<'j>(
        &self,
        list: usize,
        row: &'j Node,
        rows: impl Iterator<Item = (Option<(&'j Node, &'j Json<'j>)>, &'j Json<'j>)>,
        depth: usize,
        out: &mut Matched,
    ) -> Result<(), Unmet> {
        let earlier = out.rows.len();
        let skipped = self.shape.lists[list].skips.then(|| row.skipped(self.shape));
        out.ones.extend((self.shape.lists[list].take == Take::One).then_some(list));
        for (key, json) in rows {
            let pairs = Vec::from_iter(key.into_iter().chain([(row, json)]));
            out.rows.push(Row {
                list,
                offset: self.offset(pairs[0].1.raw),
                taken: self.matched(&pairs, depth),
                skipped: skipped.as_ref().map(|node| self.matched(&[(node, json)], depth)),
            });
        }
        let is_skipped = |row: &Row| row.taken.is_err() && row.skipped.as_ref().is_some_and(Result::is_ok);
        match self.shape.lists[list].in_each && out.rows[earlier..].iter().all(is_skipped) {
            true => Err(Unmet::at(&self.shape.lists[list].place, Fault::NoRow)),
            false => Ok(()),
        }
    }
}

/// The first value of `key` in the query of an address, and how many bytes of the spelling are left at its start.
fn in_address(spelling: &str, key: &str) -> Option<(String, usize)> {
    let (address, sources) = traced(spelling);
    let mut pairs = address.split_once('?')?.1.split('&');
    let found = pairs.find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='))?;
    let value = Escapes::Url
        .decode(found)
        .filter(|it| !it.is_empty() && it.chars().all(|c| matches!(c, ' '..='~')))?;
    let left = spelling.len() - sources[found.as_ptr().addr() - address.as_ptr().addr()];
    address.bytes().all(|byte| byte.is_ascii_graphic()).then_some((value, left))
}

/// The text of a well-formed string, and for each of its bytes and its end, where their spelling starts.
fn traced(spelling: &str) -> (String, Vec<usize>) {
    let mut text = String::new();
    let mut sources = Vec::new();
    let mut rest = spelling;
    while let Some(first) = rest.chars().next() {
        let len = match rest.as_bytes() {
            [
                b'\\',
                b'u',
                b'd' | b'D',
                b'8' | b'9' | b'a' | b'b' | b'A' | b'B',
                _,
                _,
                b'\\',
                b'u',
                b'd' | b'D',
                ..,
            ] => 12,
            [b'\\', b'u', ..] => 6,
            [b'\\', ..] => 2,
            _ => first.len_utf8(),
        };
        if first == '\\' {
            text.extend(unescape(&rest[..len]))
        } else {
            text.push(first)
        }
        sources.resize(text.len(), spelling.len() - rest.len());
        rest = &rest[len..];
    }
    sources.push(spelling.len());
    (text, sources)
}
