//! Writes a page, or a part of one, in the form of an outline.

use std::ops::Range;

use blindnotary_text::Charset;

use super::cut::context::Context;
use super::cut::lexers::{Cdata, Lexer};
use super::cut::{self, Cut, END, Element, Inside, OR, Refusal, Siblings, Tag};
use super::defaults::is_unshown;
use super::parse::opens_reference;
use super::tree::Part;
use crate::veil::Veil;

/// The longest element with others inside it that a draft keeps on one line.
const WIDTH: usize = 110;

/// What a first outline has in place of some bytes of its sample.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mark {
    /// The field with this name, for a part of a text or of an attribute's value.
    Field(String),
    /// Likewise a slot, such as `digits` or `date 12/31/2026`.
    Slot(String),
    /// The list with this name, for some elements side by side. Each is a row, and equal ones are one kind.
    Rows(String),
    /// A skip, for the content of the element that these bytes are.
    Skip,
}

/// The lines of the outline that `page` is, with its default slots and with `marks` at their bytes.
///
/// All that no mark covers is a constant, so the caller must mark whatever is personal or secret.
pub fn draft(
    page: &[u8],
    is_html: bool,
    charset: Charset,
    marks: &[(Range<usize>, Mark)],
) -> Result<Vec<String>, Refusal> {
    let veil = Veil::default();
    let writer = Writer { page, charset, marks, veil: &veil, hides_digits: false, width: WIDTH };
    let lines = writer.siblings(&cut::page(page, is_html)?, false)?;
    Ok(lines.into_iter().map(|line| line.text).collect())
}

pub struct Writer<'a> {
    pub page: &'a [u8],
    pub charset: Charset,
    pub marks: &'a [(Range<usize>, Mark)],
    /// No constant may have one of its secrets.
    pub veil: &'a Veil,
    pub hides_digits: bool,
    pub width: usize,
}

#[derive(PartialEq)]
struct Line {
    text: String,
    /// Whether the page has white space before it, which an outline keeps only to be read more easily.
    follows_space: bool,
}

type Written<T> = Result<T, Refusal>;

fn joined(lines: &[Line]) -> String {
    let spaced = |(at, line): (usize, &Line)| {
        [if at > 0 && line.follows_space { " " } else { "" }, line.text.trim_ascii_start()].concat()
    };
    lines.iter().enumerate().map(spaced).collect()
}

fn indented(lines: Vec<Line>) -> impl Iterator<Item = Line> {
    lines.into_iter().map(|line| Line { text: format!(" {}", line.text), ..line })
}

impl Writer<'_> {
    /// All of `cut`, on one line.
    pub fn whole(&self, cut: &Cut, context: Context, is_in_row: bool) -> Written<String> {
        self.cut(cut, context, is_in_row).map(|lines| joined(&lines))
    }

    fn line(&self, text: impl Into<String>, offset: usize) -> Line {
        Line {
            text: text.into(),
            follows_space: self.page[..offset].last().is_some_and(u8::is_ascii_whitespace),
        }
    }

    fn siblings(&self, siblings: &Siblings, is_in_row: bool) -> Written<Vec<Line>> {
        let around = |cut: &Cut| {
            let covers =
                |range: &Range<usize>| range.start <= cut.span().start && cut.span().end <= range.end;
            let is_inside = |range: &Range<usize>| siblings.start <= range.start && range.end <= siblings.end;
            self.marks.iter().enumerate().find_map(|(index, mark)| match mark {
                (range, Mark::Rows(name)) if covers(range) && is_inside(range) => Some((index, name)),
                _ => None,
            })
        };
        let mut lines = Vec::new();
        for cuts in siblings.cuts.chunk_by(|one, other| around(one).is_some() && around(one) == around(other))
        {
            let Some((_, name)) = around(&cuts[0]) else {
                lines.extend(self.cut(&cuts[0], siblings.context, is_in_row)?);
                continue;
            };
            let mut kinds = Vec::new();
            for cut in cuts {
                let kind = self.cut(cut, siblings.context, true)?;
                if !kinds.iter().any(|other: &Vec<Line>| {
                    other.iter().map(|it| &it.text).eq(kind.iter().map(|it| &it.text))
                }) {
                    kinds.push(kind);
                }
            }
            for (index, kind) in kinds.into_iter().enumerate() {
                lines.push(self.line(if index == 0 { format!("{{rows {name}}}") } else { OR.to_owned() }, 0));
                lines.extend(indented(kind));
            }
            lines.push(self.line(END, 0));
        }
        Ok(lines)
    }

    fn cut(&self, cut: &Cut, context: Context, is_in_row: bool) -> Written<Vec<Line>> {
        let span = cut.span();
        let text = match cut {
            Cut::Text(_) => self.text(span.clone(), context)?,
            Cut::Element(element) => return self.element(element, context, is_in_row),
            Cut::Stray(_) | Cut::Group(..) => self.constant(span.clone(), false)?,
        };
        Ok(vec![self.line(text, span.start)])
    }

    fn element(&self, element: &Element, context: Context, is_in_row: bool) -> Written<Vec<Line>> {
        let span = element.span();
        let mut inner =
            self.marks.iter().filter(|(range, _)| span.start <= range.start && range.end <= span.end);
        let is_near_field =
            is_in_row || inner.any(|(_, mark)| matches!(mark, Mark::Field(_) | Mark::Rows(_)));
        let mut lines = vec![self.line(self.tag(&element.start, context, is_near_field, &[])?, span.start)];
        match &element.inside {
            Inside::Nothing => {}
            Inside::Code(_) => lines.push(self.line("{any}", 0)),
            Inside::Markup(_) if self.marks.contains(&(span, Mark::Skip)) => {
                lines.push(self.line("{skip}", 0))
            }
            Inside::Markup(content) => lines.extend(indented(self.siblings(content, is_in_row)?)),
        }
        let has_one_text = lines.len() <= 2 && lines.iter().skip(1).all(|it| !it.text.starts_with(" <"));
        if let Some(end) = &element.end {
            lines.push(self.line(self.constant(end.clone(), false)?, end.start));
        }
        let has_group = lines.iter().any(|line| line.text.trim_ascii_start() == END);
        if has_one_text || !has_group && lines.iter().map(|line| line.text.len()).sum::<usize>() <= self.width
        {
            return Ok(vec![Line { text: joined(&lines), follows_space: lines[0].follows_space }]);
        }
        Ok(lines)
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
            let is_marked = self.holes(value.clone()).next().is_some();
            let (span, written) = match kept.get(index).copied().flatten() {
                Some(part) => (attribute.span.clone(), part.written.clone()),
                None if !is_marked
                    && !context.is_xml()
                    && is_unshown(attribute, tag, self.page, is_near_field) =>
                {
                    (value, "{any}".to_owned())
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

    /// The fields and slots that are marked within `span`.
    fn holes(&self, span: Range<usize>) -> impl Iterator<Item = (&Range<usize>, &String)> {
        self.marks.iter().filter_map(move |(range, mark)| match mark {
            Mark::Field(name) | Mark::Slot(name) if span.start <= range.start && range.end <= span.end => {
                Some((range, name))
            }
            _ => None,
        })
    }

    fn marked(&self, span: Range<usize>, hides_digits: bool) -> Written<String> {
        let mut holes = Vec::from_iter(self.holes(span.clone()));
        holes.sort_by_key(|(range, _)| range.start);
        let mut text = String::new();
        let mut at = span.start;
        for (range, name) in holes {
            if range.start < at {
                return Err(Refusal { offset: range.start, cause: "two marks overlap" });
            }
            text += &format!("{}{{{name}}}", self.constant(at..range.start, hides_digits)?);
            at = range.end;
        }
        Ok(text + &self.constant(at..span.end, hides_digits)?)
    }

    pub fn constant(&self, span: Range<usize>, hides_digits: bool) -> Written<String> {
        if let Some(secret) = self.veil.within(span.clone()) {
            return Err(Refusal { offset: secret.range.start, cause: "a constant would have a secret" });
        }
        let is_marked = |(range, mark): &&(Range<usize>, Mark)| {
            matches!(mark, Mark::Field(_) | Mark::Slot(_)) && range.start < span.end && span.start < range.end
        };
        if let Some((range, _)) = self.marks.iter().find(is_marked) {
            return Err(Refusal {
                offset: range.start,
                cause: "a field or a slot lies within one text or one value",
            });
        }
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
