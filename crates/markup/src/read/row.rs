//! Fits a page's tokens to a row.

use serde::de::IgnoredAny;

use super::text;
use crate::language::{Classes, Content, Held, MAX_REMEMBERED_CLASSES, Part, Row, Script, Text, Unit};
use crate::{Dialect, INLINE, Spelled, Tag, Token};
use blindnotary_shape::interpret::{Matched, walk};
use blindnotary_shape::language::Shape;
use blindnotary_shape::references::pass_no_digit;
use blindnotary_shape::{Fault, NewName, Unmet};

/// How many tags of an element are searched to tell a row from a notice.
const MAX_NOTICE: usize = 128;

pub struct Fitter<'a> {
    pub shape: &'a Shape,
    pub dialect: Dialect,
    pub unit: &'a Unit,
    pub page: &'a [u8],
}

/// A row that a page has.
pub struct Fit<'a> {
    pub row: &'a Row,
    pub matched: Matched,
    /// How many tokens it takes.
    pub len: usize,
}

impl<'a> Fitter<'a> {
    /// Fits the first of `tokens`.
    pub fn fit(&self, row: &'a Row, tokens: &[Token]) -> Result<Fit<'a>, Unmet> {
        let mut fit = Fit { row, matched: Matched::default(), len: 0 };
        let unmet = |index: usize, fault| {
            Unmet::at(&row.place, fault).near(tokens.get(index).map_or(self.page.len(), |token| token.offset))
        };
        // A token such as `<a/>` serves two parts.
        let mut is_half_read = false;
        for (index, part) in row.parts.iter().enumerate() {
            let at = fit.len;
            let is_part =
                |it: &&Token| it.tag.name == part.name && (it.tag.is_end || is_half_read) == part.is_end;
            let token = tokens.get(at).filter(is_part).ok_or_else(|| unmet(at, Fault::Differs))?;
            self.attributes(part, &token.tag, &mut fit.matched).map_err(|fault| unmet(at, fault))?;
            self.note_new_attributes(part, token, &mut fit.matched).map_err(|fault| unmet(at, fault))?;
            is_half_read = token.tag.is_empty && !part.is_end && !self.dialect.is_void(&part.name);
            fit.len += usize::from(!is_half_read);
            let in_text = |fault| unmet(at, fault).near(token.span.start);
            match &part.content {
                _ if index + 1 == row.parts.len() && row.closers.is_empty() => {}
                Content::Raw => {}
                Content::Inline if is_half_read => {}
                Content::Inline => {
                    fit.len +=
                        tokens[fit.len..].iter().take_while(|it| INLINE.contains(&&*it.tag.name)).count()
                }
                Content::Text(text) if is_half_read => {
                    self.text(text, &Spelled::default(), &mut fit.matched).map_err(in_text)?
                }
                Content::Text(text) => self.text(text, &token.text, &mut fit.matched).map_err(in_text)?,
                Content::Script(script) => {
                    let span = json_span(script, &self.page[token.span.clone()]).filter(|_| !is_half_read);
                    let span = span.map(|span| span.map(|it| token.span.start + it));
                    let has_no_secret = |&[start, end, last]: &[usize; 3]| {
                        [token.span.start..start, end..last]
                            .into_iter()
                            .all(|it| self.shape.veil.within(it).is_none())
                    };
                    let [start, end, _] =
                        span.filter(has_no_secret).ok_or_else(|| in_text(Fault::Differs))?;
                    fit.matched.absorb(walk::json(self.shape, &script.json, &self.page[start..end], start)?);
                }
            }
        }
        let is_closer = |Token { tag, .. }: &Token| {
            row.closers.contains(&format!("{}{}", if tag.is_end { "/" } else { "" }, tag.name).as_str())
        };
        let is_closed = row.closers.is_empty()
            || tokens.get(fit.len).is_some_and(is_closer)
                && !is_half_read
                && !tokens[fit.len - 1].text.has_broken_tag;
        if is_closed && !is_half_read { Ok(fit) } else { Err(unmet(fit.len, Fault::Differs)) }
    }

    /// Whether the text after a tag has a digit. That mustn't depend on a secret, so one counts as a digit.
    pub fn has_digit(&self, token: &Token) -> bool {
        let mut bytes = token.text.bytes.iter();
        self.shape.veil.within(token.span.clone()).is_some()
            || bytes.try_fold(false, |is_within, &byte| pass_no_digit(is_within, byte)).is_none()
    }

    /// Whether the element that `tokens` start with is only titles or a notice, such as "No payments". Where the
    /// unit's row has several texts with fields, it then has only one text, or no digit.
    pub fn is_notice(&self, tokens: &[Token]) -> bool {
        let has_field =
            |part: &&Part| matches!(&part.content, Content::Text(it) if it.fields().next().is_some());
        let expected = self.unit.row.parts.iter().filter(has_field).count();
        let mut open = 0;
        let is_inside = |Token { tag, .. }: &&Token| {
            if tag.name == self.unit.row.name() && !tag.is_empty {
                open += if tag.is_end { -1 } else { 1 };
            }
            open > 0
        };
        let inside = tokens.iter().take(MAX_NOTICE).take_while(is_inside);
        let texts = Vec::from_iter(inside.filter(|token| !token.text.bytes.is_empty()));
        expected > 1 && (texts.len() <= 1 || !texts.iter().any(|token| self.has_digit(token)))
    }

    /// Whether a `tag` fits a lone `part` whose other attributes are free, even if it is empty.
    pub fn is_tag(&self, part: &Part, tag: &Tag) -> bool {
        let mut matched = Matched::default();
        (&tag.name, tag.is_end) == (&part.name, part.is_end)
            && self.attributes(part, tag, &mut matched).is_ok()
            && matched.new_names.is_empty()
    }

    fn text(&self, expected: &Text, found: &Spelled, matched: &mut Matched) -> Result<(), Fault> {
        text::fit(self.shape, expected, found, self.shape.in_markup()).map(|found| matched.absorb(found))
    }

    fn attributes(&self, part: &Part, tag: &Tag, matched: &mut Matched) -> Result<(), Fault> {
        for (name, held) in &part.attributes {
            let values = Vec::from_iter(tag.attributes.iter().filter(|it| it.0 == *name).map(|it| &it.1));
            match values.len() {
                0 if held.is_needed() => return Err(Fault::Missing),
                2.. if held.is_needed() => return Err(Fault::Repeated),
                _ => values.into_iter().try_for_each(|value| match held {
                    Held::Absent => Err(Fault::Differs),
                    Held::Blank => self.text(&Text::default(), value, matched),
                    Held::Value(text) => self.text(text, value, matched),
                    Held::Classes(classes) => self.classes(classes, value, matched),
                })?,
            }
        }
        Ok(())
    }

    fn note_new_attributes(&self, part: &Part, token: &Token, matched: &mut Matched) -> Result<(), Fault> {
        let Some(free) = &part.free_attributes else { return Ok(()) };
        let is_listed = |name: &String| free.contains(name) || part.attributes.iter().any(|it| it.0 == *name);
        let unlisted = token.tag.attributes.iter().filter(|it| !is_listed(&it.0));
        for name in unlisted.map(|it| format!("{}=", it.0)).filter(|it| !self.unit.ignored.contains(it)) {
            self.shape.veil.check_name(token.offset..token.span.start)?;
            if !name.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(Fault::Differs);
            }
            matched.new_names.insert(NewName { place: self.unit.place.clone(), name });
        }
        Ok(())
    }

    fn classes(&self, classes: &Classes, value: &Spelled, matched: &mut Matched) -> Result<(), Fault> {
        let mut needed = classes.needed.iter().map(String::as_bytes);
        let veil = &self.shape.veil;
        let words = || value.words().filter(|word| veil.within(value.span_of(word)).is_none());
        let mut later = words();
        let has_all = match classes.needed.len() {
            ..=MAX_REMEMBERED_CLASSES => needed.all(|class| words().any(|word| word == class)),
            _ => needed.all(|class| later.any(|word| word == class)),
        };
        for word in value.words().filter(|_| !classes.is_open) {
            veil.check_name(value.span_of(word))?;
            let name = String::from_utf8(word.to_vec()).map_err(|_| Fault::Differs)?;
            if !classes.allows(&name) && !self.unit.ignored.contains(&name) {
                matched.new_names.insert(NewName { place: self.unit.place.clone(), name });
            }
        }
        if has_all { Ok(()) } else { Err(Fault::Missing) }
    }
}

/// Where the value starts and ends in a script, and where what is held ends, if the rest of the script is right.
fn json_span(script: &Script, text: &[u8]) -> Option<[usize; 3]> {
    fn after<'a>(text: &'a [u8], expected: &str) -> Option<&'a [u8]> {
        let rest =
            expected.bytes().try_fold(text, |rest, byte| rest.trim_ascii_start().strip_prefix(&[byte]));
        rest.map(<[u8]>::trim_ascii_start)
    }
    let start = text.len() - after(text, &script.before)?.len();
    let mut values = serde_json::Deserializer::from_slice(&text[start..]).into_iter::<IgnoredAny>();
    values.next()?.ok()?;
    let end = start + values.byte_offset();
    let has_markup = text[start..end].windows(2).any(|pair| matches!(pair, b"</" | b"<!"));
    let rest = after(&text[end..], &script.after)?;
    (!has_markup && (script.is_open || rest.is_empty())).then_some([start, end, text.len() - rest.len()])
}
