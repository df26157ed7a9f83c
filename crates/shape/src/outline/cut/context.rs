//! What an element's name and its ancestors mean for how its content is cut.
//!
//! A browser's tokenizer depends on its tree, on its age, and on whether scripts run. None of that is imitated here.
//! Wherever browsers could differ, content must be *tame*: each `<` in it starts a tag or a comment. Every parser is then
//! in step again at the element's end tag, whether it took the content for markup or for text.

use super::lexers::{Comment, Raw};

/// Elements of HTML that have no content and no end tag.
const VOID: [&str; 19] = [
    "area", "base", "basefont", "bgsound", "br", "col", "embed", "frame", "hr", "image", "img", "input",
    "keygen", "link", "meta", "param", "source", "track", "wbr",
];

/// Their content is never shown.
pub const CODE: [&str; 2] = ["script", "style"];

/// A browser shows their tags and comments as text.
const LITERAL: [&str; 3] = ["textarea", "title", "xmp"];

/// Their content is raw text to some parsers, or has start tags that some ignore.
const DISPUTED: [&str; 6] = ["iframe", "noembed", "noframes", "noscript", "select", "template"];

/// In them, a script or a style sheet is markup.
const FOREIGN: [&str; 2] = ["math", "svg"];

/// Nothing ends their effect on the tokenizer.
const ENDLESS: [&str; 2] = ["frameset", "plaintext"];

/// In SVG or MathML, their content is HTML again.
const INTEGRATING: [&str; 9] =
    ["annotation-xml", "desc", "foreignobject", "mi", "mn", "mo", "ms", "mtext", "title"];

/// Their start tags end any SVG or MathML around them.
const BREAKING_OUT: [&str; 45] = [
    "b",
    "big",
    "blockquote",
    "body",
    "br",
    "center",
    "code",
    "dd",
    "div",
    "dl",
    "dt",
    "em",
    "embed",
    "font",
    "h1",
    "h2",
    "h3",
    "h4",
    "h5",
    "h6",
    "head",
    "hr",
    "i",
    "img",
    "li",
    "listing",
    "menu",
    "meta",
    "nobr",
    "ol",
    "p",
    "pre",
    "ruby",
    "s",
    "small",
    "span",
    "strike",
    "strong",
    "sub",
    "sup",
    "table",
    "tt",
    "u",
    "ul",
    "var",
];

/// The names that have a bearing on the tokenizer in HTML.
pub fn special_names() -> impl Iterator<Item = &'static str> {
    [&CODE[..], &LITERAL, &DISPUTED, &FOREIGN, &ENDLESS].into_iter().flatten().copied()
}

/// The rules for the content of an element.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Context {
    mode: Mode,
    pub is_tame: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mode {
    Html,
    /// Older browsers ignore `<svg>` here.
    Select,
    Svg,
    Math,
    /// HTML in SVG, of which only `div` and `span` are sure to stay inside.
    Embedded,
    /// Only text.
    Literal,
    Xml,
}

/// What follows a start tag.
pub enum Content {
    Nothing,
    Raw(Raw),
    Markup(Context),
}

impl Context {
    pub fn of_page(is_html: bool) -> Self {
        Self { mode: if is_html { Mode::Html } else { Mode::Xml }, is_tame: false }
    }

    pub fn is_xml(self) -> bool {
        self.mode == Mode::Xml
    }

    pub fn has_tags(self) -> bool {
        self.mode != Mode::Literal
    }

    /// Whether an end tag may be left out, or have no start tag.
    pub fn is_lax(self) -> bool {
        matches!(self.mode, Mode::Html | Mode::Select)
    }

    pub fn comment(self) -> Option<Comment> {
        self.has_tags().then(|| Comment::new(self.is_xml(), self.is_tame))
    }

    pub fn starts_name(self, byte: u8) -> bool {
        byte.is_ascii_alphabetic() || self.is_xml() && (matches!(byte, b'_' | b':') || !byte.is_ascii())
    }

    /// What follows a start tag here, unless browsers could disagree on that.
    pub fn content(self, name: &str, has_slash: bool) -> Option<Content> {
        let tame = |mode: Mode| Some(Content::Markup(Self { mode, is_tame: true }));
        let code =
            CODE.into_iter().find(|&it| it == name).map(|name| Content::Raw(Raw::new(name, self.is_tame)));
        let is_special = special_names().any(|it| it == name);
        match (self.mode, name) {
            (Mode::Xml, _) => Some(if has_slash { Content::Nothing } else { Content::Markup(self) }),
            (Mode::Embedded, "div" | "span") => tame(Mode::Embedded),
            (Mode::Literal | Mode::Embedded, _) => None,

            // Some browsers would show the content.
            (Mode::Math, "script" | "style") | (Mode::Select, "style") => None,

            (Mode::Svg | Mode::Math, _) if BREAKING_OUT.contains(&name) => None,
            (Mode::Svg, "svg") if !has_slash => tame(Mode::Svg),
            (Mode::Svg | Mode::Math, _) if is_special && code.is_none() && name != "title" => None,
            (Mode::Svg | Mode::Math, _) if has_slash => Some(Content::Nothing),
            (Mode::Svg, "foreignobject") => tame(Mode::Embedded),
            (Mode::Svg | Mode::Math, _) if INTEGRATING.contains(&name) => tame(Mode::Literal),
            (Mode::Svg | Mode::Math, _) => code.or(tame(self.mode)),

            _ if ENDLESS.contains(&name) => None,
            (Mode::Select, "svg" | "math") => None,
            (_, "svg" | "math") if has_slash => Some(Content::Nothing),
            (_, "svg") => tame(Mode::Svg),
            (_, "math") => tame(Mode::Math),
            (_, "select") => tame(Mode::Select),
            _ if LITERAL.contains(&name) => tame(Mode::Literal),
            _ if DISPUTED.contains(&name) => tame(self.mode),
            _ if VOID.contains(&name) => Some(Content::Nothing),
            _ => code.or(Some(Content::Markup(self))),
        }
    }
}

/// The open elements that a start tag of HTML ends, and those beyond which it ends none.
pub fn ended_by(name: &str) -> [&'static [&'static str]; 2] {
    match name {
        "td" | "th" => [&["td", "th"], &["table"]],
        "tr" => [&["td", "th", "tr", "caption", "colgroup"], &["table"]],
        "tbody" | "tfoot" | "thead" => {
            [&["td", "th", "tr", "caption", "colgroup", "tbody", "tfoot", "thead"], &["table"]]
        }
        "li" => [&["li"], &["menu", "ol", "table", "ul"]],
        "dd" | "dt" => [&["dd", "dt"], &["dl", "table"]],
        "option" => [&["option"], &["datalist"]],
        "optgroup" => [&["optgroup", "option"], &["datalist"]],
        "p" => [&["p"], &["button", "div", "li", "object", "table"]],
        _ => [&[], &[]],
    }
}

pub fn may_lack_end_tag(name: &str) -> bool {
    ended_by(name)[0].contains(&name) || ["caption", "colgroup"].contains(&name)
}
