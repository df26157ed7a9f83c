//! Cuts markup into elements and texts where a browser does, or refuses it. Pages and written outlines are cut alike.

pub mod context;
pub mod lexers;
mod tag;

use std::ops::Range;

use self::context::{Content, Context, ended_by, may_lack_end_tag, special_names};
use self::lexers::{Cdata, ESCAPE, Lexer, Raw};
pub use self::tag::{Attribute, Tag};

/// How deep elements, and an outline's groups, may nest.
const MAX_NESTING: usize = 200;

/// Why markup can't be cut. No cause has any of its text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("at byte {offset}: {cause}")]
pub struct Refusal {
    /// Where the trouble starts.
    pub offset: usize,
    /// What it is.
    pub cause: &'static str,
}

/// What stands side by side in a page, an element or a branch.
pub struct Siblings {
    pub cuts: Vec<Cut>,
    pub context: Context,
    /// The offset of whatever ends them.
    pub end: usize,
    /// Whether each [is](Cut::is_tidy).
    pub is_tidy: bool,
}

pub enum Cut {
    /// Without the white space and comments around it.
    Text(Range<usize>),
    Element(Element),
    /// An end tag that ends nothing.
    Stray(Tag),
    /// An outline's marker, and the branches up to its `{end}`.
    Group(Range<usize>, Vec<Siblings>),
}

/// An element, a doctype or a processing instruction.
pub struct Element {
    pub start: Tag,
    /// The start tags that an outline allows in its place.
    pub others: Vec<Tag>,
    pub inside: Inside,
    pub end: Option<Range<usize>>,
}

pub enum Inside {
    Nothing,
    Code(Raw),
    Markup(Siblings),
}

impl Cut {
    pub fn span(&self) -> Range<usize> {
        match self {
            Self::Text(span) | Self::Stray(Tag { span, .. }) => span.clone(),
            Self::Element(element) => element.span(),
            Self::Group(marker, branches) => marker.start..branches.last().map_or(0, |it| it.end + END.len()),
        }
    }

    /// Whether it leaves what follows outside.
    pub fn is_whole(&self) -> bool {
        match self {
            Self::Element(Element { start, inside: Inside::Markup(_), end: None, .. }) => {
                may_lack_end_tag(&start.name)
            }
            _ => true,
        }
    }

    /// Whether it is whole at every depth, so that a browser reads what follows as it would without it.
    pub fn is_tidy(&self) -> bool {
        match self {
            Self::Stray(tag) => tag.name == "br",
            Self::Element(Element { inside: Inside::Markup(content), .. }) => {
                self.is_whole() && content.is_tidy
            }
            _ => true,
        }
    }
}

impl Element {
    pub fn span(&self) -> Range<usize> {
        let after_start = self.others.last().unwrap_or(&self.start).span.end;
        let end = match (&self.end, &self.inside) {
            (Some(end), _) => end.end,
            (_, Inside::Markup(content)) => content.cuts.last().map_or(after_start, |it| it.span().end),
            _ => after_start,
        };
        self.start.span.start..end
    }
}

/// What an outline has between a group's branches, and after them.
pub const OR: &str = "{or}";
pub const END: &str = "{end}";

/// What an outline has between two start tags of one element.
pub const ALSO: &str = "{also}";

pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Cuts a page. A byte order mark is left out.
pub fn page(bytes: &[u8], is_html: bool) -> Result<Siblings, Refusal> {
    let at = if bytes.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
    let mut cutter = Cutter { bytes, at, written: "", open: Vec::new() };
    cutter.siblings(Context::of_page(is_html))
}

/// Cuts written markup that stands in `ancestors`. `masked` is `written` with [`ESCAPE`] for each group's markers, and a
/// plain byte for each of any other hole.
pub fn written(
    written: &str,
    masked: &[u8],
    ancestors: &[&str],
    context: Context,
) -> Result<Siblings, Refusal> {
    let open = ancestors.iter().map(|name| Some(name.to_string())).collect();
    let mut cutter = Cutter { bytes: masked, at: 0, written, open };
    let siblings = cutter.siblings(context)?;
    match masked.get(cutter.at) {
        None => Ok(siblings),
        Some(&ESCAPE) => cutter.refuse("no group is open here"),
        Some(_) => cutter.refuse("this tag ends an element around it"),
    }
}

struct Cutter<'a> {
    bytes: &'a [u8],
    at: usize,
    /// Empty for a page.
    written: &'a str,
    /// The names of the open elements, with `None` for a group.
    open: Vec<Option<String>>,
}

enum Next {
    Start(Tag),
    End(Tag),
    Declaration(Tag),
    Marker(Range<usize>),
    Nothing,
}

impl Cutter<'_> {
    fn refuse<T>(&self, cause: &'static str) -> Result<T, Refusal> {
        Err(Refusal { offset: self.at, cause })
    }

    /// Cuts up to whatever ends an open element or a branch.
    fn siblings(&mut self, context: Context) -> Result<Siblings, Refusal> {
        if self.open.len() > MAX_NESTING {
            return self.refuse("elements may nest 200 deep");
        }
        let mut cuts = Vec::new();
        loop {
            cuts.extend(self.text(context)?.map(Cut::Text));
            cuts.push(match self.next(context)? {
                Next::Nothing => break,
                Next::Start(tag) if self.is_ended_by(&tag.name, context) => break,
                Next::Start(tag) => Cut::Element(self.element(tag, context)?),
                Next::End(tag) if self.open.iter().flatten().any(|name| *name == tag.name) => break,
                Next::End(_) if !context.is_lax() => return self.refuse("this end tag has no start tag"),
                Next::End(tag) => {
                    self.at = tag.span.end;
                    Cut::Stray(tag)
                }
                Next::Declaration(start) => {
                    self.at = start.span.end;
                    Cut::Element(Element { start, others: Vec::new(), inside: Inside::Nothing, end: None })
                }
                Next::Marker(span) if [OR, END].contains(&&self.written[span.clone()]) => break,
                Next::Marker(span) if self.written[span.clone()] == *ALSO => {
                    return self.refuse("{also} follows a start tag");
                }
                Next::Marker(_) if self.group_ends_element(context) => break,
                Next::Marker(span) => self.group(span, context)?,
            });
        }
        Ok(Siblings { is_tidy: cuts.iter().all(Cut::is_tidy), cuts, context, end: self.at })
    }

    /// Passes all up to the next tag or marker, and returns what of it is text.
    fn text(&mut self, context: Context) -> Result<Option<Range<usize>>, Refusal> {
        let mut text: Option<Range<usize>> = None;
        loop {
            let rest = &self.bytes[self.at..];
            let end = match rest {
                [] | [ESCAPE, ..] => return Ok(text),
                [space, ..] if space.is_ascii_whitespace() => {
                    self.at += 1;
                    continue;
                }
                [b'<', b'!', b'-', b'-', ..] => {
                    let end = context.comment().and_then(|it| it.end(self.bytes, self.at + 4));
                    self.at = end
                        .map_or_else(|| self.refuse("parsers may disagree on where this comment ends"), Ok)?;
                    continue;
                }
                _ if context.is_xml() && rest.starts_with(Cdata::OPEN) => {
                    let end = Cdata(0).end(self.bytes, self.at + Cdata::OPEN.len());
                    end.map_or_else(|| self.refuse("this CDATA has no end"), Ok)?
                }
                [b'<', next, ..]
                    if !context.is_xml() && !context.starts_name(*next) && !b"/!?".contains(next) =>
                {
                    self.at + 1
                }
                [b'<', ..] => return Ok(text),
                _ => self.at + 1,
            };
            text = Some(text.map_or(self.at, |it| it.start)..end);
            self.at = end;
        }
    }

    /// What follows a text.
    fn next(&self, context: Context) -> Result<Next, Refusal> {
        let (bytes, at) = (self.bytes, self.at);
        let next = match bytes[at..] {
            [] => Some(Next::Nothing),
            [ESCAPE, ..] => match self.written.get(at..).and_then(|it| it.strip_prefix('{')?.find('}')) {
                Some(len) => Some(Next::Marker(at..at + len + 2)),
                None => {
                    return self.refuse("with the byte ESC, some charsets change what all later bytes mean");
                }
            },
            [_, b'/', first, ..] if context.starts_name(first) => {
                Tag::at(bytes, at, at + 2, context).map(Next::End)
            }
            [_, first, ..] if context.starts_name(first) => {
                Tag::at(bytes, at, at + 1, context).map(Next::Start)
            }
            [_, b'!' | b'?', ..] if context.has_tags() => {
                Tag::declaration(bytes, at, context).map(Next::Declaration)
            }
            _ => None,
        };
        next.map_or_else(|| self.refuse("parsers may disagree on where this tag ends"), Ok)
    }

    /// Whether a start tag with this name ends an open element.
    fn is_ended_by(&self, name: &str, context: Context) -> bool {
        let [ended, bounds] = ended_by(name);
        let is_passed = |name: &&str| !bounds.contains(name) && special_names().all(|it| it != *name);
        let open = self.open.iter().rev().flatten().map(String::as_str);
        context.is_lax() && !ended.is_empty() && open.take_while(is_passed).any(|it| ended.contains(&it))
    }

    /// Whether the first tag of the group that starts here ends an open element.
    fn group_ends_element(&self, context: Context) -> bool {
        let len =
            self.bytes[self.at..].iter().take(1024).position(|&it| it != ESCAPE && !it.is_ascii_whitespace());
        let ahead = Self { at: len.map_or(self.bytes.len(), |len| self.at + len), open: Vec::new(), ..*self };
        ahead.bytes.get(ahead.at) == Some(&b'<')
            && matches!(ahead.next(context), Ok(Next::Start(tag)) if self.is_ended_by(&tag.name, context))
    }

    fn element(&mut self, start: Tag, context: Context) -> Result<Element, Refusal> {
        let Some(content) = context.content(&start.name, start.has_slash) else {
            return self.refuse("browsers may disagree on how to read what follows this tag");
        };
        self.at = start.span.end;
        let others = if let Content::Raw(_) = content { Vec::new() } else { self.others(&start, context)? };
        let (inside, end) = match content {
            Content::Nothing => (Inside::Nothing, None),
            Content::Raw(raw) => {
                let Some(end) = raw.end(self.bytes, self.at) else {
                    return self.refuse("parsers may disagree on where this script or style sheet ends");
                };
                self.at = end;
                let tag = self.bytes[..end].iter().rposition(|&byte| byte == b'<');
                (Inside::Code(raw), tag.map(|tag| tag..end))
            }
            Content::Markup(inner) => {
                self.open.push(Some(start.name.clone()));
                let content = self.siblings(inner)?;
                self.open.pop();
                let end = match self.next(inner)? {
                    Next::End(tag) if tag.name == start.name => Some(tag.span),
                    _ if inner.is_lax() && special_names().all(|it| it != start.name) => None,
                    _ => {
                        return Err(Refusal {
                            offset: start.span.start,
                            cause: "this element needs its end tag",
                        });
                    }
                };
                self.at = end.as_ref().map_or(self.at, |it| it.end);
                (Inside::Markup(content), end)
            }
        };
        Ok(Element { start, others, inside, end })
    }

    /// Passes each `{also}` that follows `first`, with its start tag.
    fn others(&mut self, first: &Tag, context: Context) -> Result<Vec<Tag>, Refusal> {
        let mut others = Vec::new();
        while let Some(rest) =
            self.written.get(self.at..).and_then(|it| it.trim_ascii_start().strip_prefix(ALSO))
        {
            self.at = self.written.len() - rest.trim_ascii_start().len();
            match rest.trim_ascii_start().starts_with('<').then(|| self.next(context)).transpose()? {
                Some(Next::Start(tag)) if first.may_become(&tag, context) => others.push(tag),
                _ => return self.refuse("expected a start tag with the same name as the one before {also}"),
            }
            self.at = others[others.len() - 1].span.end;
        }
        Ok(others)
    }

    fn group(&mut self, marker: Range<usize>, context: Context) -> Result<Cut, Refusal> {
        let mut branches = Vec::new();
        self.at = marker.end;
        self.open.push(None);
        loop {
            let branch = self.siblings(context)?;
            if let Some(open) = branch.cuts.iter().find(|it| !it.is_whole()) {
                return Err(Refusal {
                    offset: open.span().start,
                    cause: "this element must end in its branch",
                });
            }
            branches.push(branch);
            let rest = &self.written[self.at..];
            if rest.starts_with(END) {
                break;
            } else if !rest.starts_with(OR) {
                let cause = "this group needs its {end} before the element around it ends";
                return Err(Refusal { offset: marker.start, cause });
            }
            self.at += OR.len();
        }
        self.at += END.len();
        self.open.pop();
        Ok(Cut::Group(marker, branches))
    }
}
