//! Writes a page, or a part of one, in the form of an outline.

use std::ops::Range;

use blindnotary_text::Charset;

use super::cut::context::Context;
use super::cut::lexers::{Cdata, Lexer};
use super::cut::{self, Cut, Element, Inside, Refusal, Siblings, Tag};
use super::defaults::is_unshown;
use super::edit::MASK;
use super::parse::{CODE_LENGTHS, is_in_token, opens_reference};
use super::tree::Part;
use crate::veil::{Veil, Veiled};

/// The name of the hole that stands for some bytes of a text. Those of one text are in order.
pub type Mark = (Range<usize>, String);

/// The outline that `page` is, on one line: its default slots, and constants for all else.
pub fn of_page(page: &[u8], is_html: bool, charset: Charset) -> Result<String, Refusal> {
    let writer = Writer { page, charset, marks: &[], veil: &Veil::default(), hides_digits: false };
    Ok(writer.siblings(&cut::page(page, is_html)?, false)?.trim_ascii_start().to_owned())
}

pub struct Writer<'a> {
    pub page: &'a [u8],
    pub charset: Charset,
    pub marks: &'a [Mark],
    /// No constant may have one of its secrets.
    pub veil: &'a Veil,
    pub hides_digits: bool,
}

type Written<T> = Result<T, Refusal>;

impl Writer<'_> {
    /// All of `cut`, on one line.
    pub fn whole(&self, cut: &Cut, context: Context, is_in_row: bool) -> Written<String> {
        match cut {
            Cut::Text(span) => self.text(span.clone(), context),
            Cut::Element(element) => self.element(element, context, is_in_row),
            Cut::Stray(_) | Cut::Group(..) => self.constant(cut.span(), false),
        }
    }

    /// A space if the page has one before `offset`, which an outline keeps only to be read more easily.
    fn space(&self, offset: usize) -> String {
        if self.page[..offset].last().is_some_and(u8::is_ascii_whitespace) { " " } else { "" }.to_owned()
    }

    fn siblings(&self, siblings: &Siblings, is_in_row: bool) -> Written<String> {
        let spaced =
            |cut: &Cut| Ok(self.space(cut.span().start) + &self.whole(cut, siblings.context, is_in_row)?);
        siblings.cuts.iter().map(spaced).collect()
    }

    fn element(&self, element: &Element, context: Context, is_in_row: bool) -> Written<String> {
        let mut text = self.tag(&element.start, context, is_in_row, &[])?;
        match &element.inside {
            Inside::Nothing => {}
            Inside::Code(_) => text += "{any}",
            Inside::Markup(content) => text += &self.siblings(content, is_in_row)?,
        }
        if let Some(end) = &element.end {
            text += &(self.space(end.start) + &self.constant(end.clone(), false)?);
        }
        Ok(text)
    }

    /// A start tag. `kept` has, for its first attributes, any part of an outline that stands for each.
    pub fn tag(
        &self,
        tag: &Tag,
        context: Context,
        is_near_field: bool,
        kept: &[Option<&Part>],
    ) -> Written<String> {
        let mut text = String::new();
        let mut at = tag.span.start;
        for (index, attribute) in tag.attributes.iter().enumerate() {
            let value = attribute.value.clone();

            let (span, written) = match kept.get(index).copied().flatten() {
                Some(part) => (attribute.span.clone(), part.written.clone()),
                None if !context.is_xml() && is_unshown(attribute, tag, self.page, is_near_field) => {
                    (value, "{any}".to_owned())
                }
                // In a row, such a value may tell the kind of an account. It may as well be a token.
                None if self.hides_digits
                    && !context.is_xml()
                    && is_unshown(attribute, tag, self.page, false) =>
                {
                    (value, MASK.to_owned())
                }
                None => {
                    (value.clone(), self.marked(value, self.hides_digits && !is_styling(&attribute.name))?)
                }
            };
            text += &self.constant(at..span.start, false)?;
            text += &written;
            at = span.end;
        }
        Ok(text + &self.constant(at..tag.span.end, false)?)
    }

    pub fn text(&self, span: Range<usize>, context: Context) -> Written<String> {
        let mut text = String::new();
        let (mut plain, mut at) = (span.start, span.start);
        while at < span.end {
            let comment = context.comment().filter(|_| self.page[at..].starts_with(b"<!--"));
            let (end, written) = if let Some(end) = comment.and_then(|it| it.end(self.page, at + 4)) {
                (end, "<!---->".to_owned())
            } else if context.is_xml()
                && self.page[at..].starts_with(Cdata::OPEN)
                && let Some(end) = Cdata(0).end(self.page, at + Cdata::OPEN.len())
            {
                (end, self.marked(at..end, false)?)
            } else {
                at += 1;
                continue;
            };
            text += &self.marked(plain..at, self.hides_digits)?;
            text += &written;
            (plain, at) = (end, end);
        }
        Ok(text + &self.marked(plain..span.end, self.hides_digits)?)
    }

    fn marked(&self, span: Range<usize>, hides_digits: bool) -> Written<String> {
        let holes = self.marks.iter().filter(|(range, _)| span.start <= range.start && range.end <= span.end);
        let mut text = String::new();
        let mut at = span.start;
        for (range, name) in holes {
            text += &format!("{}{{{name}}}", self.without_codes(at..range.start, hides_digits)?);
            at = range.end;
        }
        Ok(text + &self.without_codes(at..span.end, hides_digits)?)
    }

    /// Constants, with a hole for whatever may be a token of the page's.
    fn without_codes(&self, span: Range<usize>, hides_digits: bool) -> Written<String> {
        self.check_unveiled(span.clone())?;
        let bytes = &self.page[span.clone()];
        let ascii =
            String::from_iter(bytes.iter().map(|&it| if it.is_ascii() { char::from(it) } else { ' ' }));
        // No code runs across two parts of an address.
        let ascii = ascii.replace('?', " ").replace("&amp;", "     ");
        // A code's own `+` and `/` may be escaped.
        let escapes: &[u8] = if ascii.contains("&#") { b"%&#;" } else { b"%" };
        let goes_on = |byte: &&u8| is_in_token(**byte) || escapes.contains(byte);
        let mut text = String::new();
        let mut at = 0;
        for code in self.veil.codes(&ascii) {
            if code.end <= at || hides_digits && !bytes[code.clone()].iter().any(u8::is_ascii_alphabetic) {
                continue;
            }
            let start = at.max(code.start - bytes[..code.start].iter().rev().take_while(goes_on).count());
            text += &self.constant(span.start + at..span.start + start, hides_digits)?;
            at = code.end + bytes[code.end..].iter().take_while(goes_on).count();
            let is_token =
                CODE_LENGTHS.contains(&(at - start)) && bytes[start..at].iter().copied().all(is_in_token);
            text += &if is_token { format!("{{token {}}}", at - start) } else { MASK.to_owned() };
        }
        Ok(text + &self.constant(span.start + at..span.end, hides_digits)?)
    }

    fn check_unveiled(&self, span: Range<usize>) -> Written<()> {
        let refusal =
            |secret: &Veiled| Refusal { offset: secret.range.start, cause: "a constant would have a secret" };
        self.veil.within(span).map(refusal).map_or(Ok(()), Err)
    }

    pub fn constant(&self, span: Range<usize>, hides_digits: bool) -> Written<String> {
        self.check_unveiled(span.clone())?;
        let bytes = &self.page[span];
        let decoded =
            self.charset.decode(bytes).ok().filter(|it| self.charset.encode(it).as_deref() == Some(bytes));
        let is_decoded = decoded.is_some();
        let chars = decoded.unwrap_or_else(|| bytes.iter().map(|&byte| char::from(byte)).collect());
        let mut text = String::new();
        for c in chars.chars() {
            match c {
                _ if c == '{' || !is_decoded && !c.is_ascii() => {
                    text += &format!("{{byte {:x}}}", u32::from(c))
                }
                _ if c.is_ascii_whitespace() => text.extend((!text.ends_with(' ')).then_some(' ')),
                '0'..='9' if hides_digits && !opens_reference(text.as_bytes()) => {
                    text += if text.ends_with("{digits}") { "" } else { "{digits}" };
                }
                _ => text.push(c),
            }
        }
        Ok(text)
    }
}

/// Whether an attribute's digits say how something looks, and are never shown themselves.
pub fn is_styling(attribute: &str) -> bool {
    ["class", "style"].contains(&attribute)
}
