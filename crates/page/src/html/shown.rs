//! What an element's markup shows a person. Stylesheets and scripts are never applied.

use ego_tree::{NodeId, NodeRef, iter::Edge};

use super::{Document, tree::Content};
use crate::{
    Edition,
    error::{Error, Kind, Result},
    tape::Tape,
    text::{Text, normalize_lines},
};

/// A part of what an element shows.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Segment {
    Text(Text),
    /// What stands on either side is on another line, or in another cell.
    Break(char),
    /// The type may change here, as it does between dollars and cents.
    Seam,
    /// The next text is in a `sup` or a `sub`, as cents are, and a footnote's mark too.
    Raised,
}

/// What an element does to the text in it.
pub(super) enum Look {
    /// Shows it, perhaps set apart by this.
    Shown(Option<Segment>),
    Unseen(String),
    /// Shows it in a way that changes its meaning, or may not show it.
    Unsure(String),
    /// Shows it above the text around it.
    Shifted(String),
}

/// The values of `style` that count, by property. `None` stands for any.
const STYLES: &[(&str, Option<&[&str]>)] = &[
    ("display", Some(&["none"])),
    ("visibility", Some(&["hidden", "collapse"])),
    ("content-visibility", Some(&["hidden"])),
    ("color", Some(&["transparent"])),
    ("text-decoration", Some(&["line-through"])),
    ("text-decoration-line", Some(&["line-through"])),
    ("unicode-bidi", Some(&["bidi-override", "isolate-override"])),
    ("-webkit-text-security", None),
];

impl Document {
    /// What `field` shows, in order. Nothing is disclosed but what decides that.
    pub fn shown(&self, tape: &mut Tape, field: NodeId) -> Result<Vec<Segment>> {
        let tree = self.tree();
        let field = tree.node(field);
        if ["script", "title"].iter().any(|name| field.value().is(name)) {
            return Ok(self.own_texts(field.id()).into_iter().map(Segment::Text).collect());
        }
        self.check_place(tape, field)?;
        let mut segments = Vec::new();
        // For each open element: what ends it, and why text in it can't be read.
        let mut open: Vec<(Option<Segment>, Option<String>)> = Vec::new();
        let mut skipped = None;
        for edge in field.traverse() {
            tape.spend(16)?;
            match edge {
                Edge::Close(node) if skipped.is_some() => skipped = skipped.filter(|&id| id != node.id()),
                _ if skipped.is_some() => {}
                Edge::Open(node) | Edge::Close(node) if node == field => {}
                Edge::Open(node) if is_folded_away(self, tape, node) => skipped = Some(node.id()),
                Edge::Open(node) => {
                    let doubt = open.last().and_then(|(_, doubt)| doubt.clone());
                    if let Content::Text(range, entities) = node.value() {
                        doubt
                            .map_or(Ok(()), |doubt| Err(unreadable("part of the element's text", &doubt)))?;
                        let is_drawn =
                            node.parent().and_then(|it| it.value().element()).is_none_or(|it| it.is_html);
                        let mut around = node.ancestors().take_while(|it| *it != field);
                        if self.edition >= Edition::V3
                            && is_drawn
                            && around.any(|it| it.value().is("sup") || it.value().is("sub"))
                        {
                            segments.push(Segment::Raised);
                        }
                        segments.extend(is_drawn.then(|| Segment::Text(self.text(range.clone(), *entities))));
                        skipped = Some(node.id());
                        continue;
                    }
                    self.check_replaced(tape, node)?;
                    match self.look(tape, node)? {
                        Look::Unseen(_) => skipped = Some(node.id()),
                        Look::Shifted(cause) => open.push((None, Some(cause))),
                        Look::Unsure(cause) => open.push((Some(Segment::Break('\n')), Some(cause))),
                        Look::Shown(edge) => {
                            segments.extend(edge);
                            open.push((edge, doubt));
                        }
                    }
                }
                Edge::Close(_) => segments.extend(open.pop().and_then(|(edge, _)| edge)),
            }
        }
        Ok(segments)
    }

    /// Whether `field` has text in a `sup` or a `sub`, or under a style that may raise it.
    pub fn has_raised_text(&self, tape: &Tape, field: NodeId) -> bool {
        let tree = self.tree();
        let is_raised = |node: &NodeRef<Content>| {
            let style = self
                .attribute(tape, node.id(), "style")
                .map(|it| tape.bytes()[it.range()].to_ascii_lowercase());
            let style = String::from_utf8_lossy(style.as_deref().unwrap_or_default());
            let is_shifted =
                style.contains("vertical-align") && (style.contains("super") || style.contains("sub"));
            is_shifted || node.value().is("sup") || node.value().is("sub")
        };
        let elements = tree.node(field).descendants().skip(1).filter(|node| node.value().element().is_some());
        elements.filter(is_raised).any(|node| node.has_children())
    }

    /// The one text that is all that `element` holds, seen or not.
    pub fn source(&self, element: NodeId) -> Result<Text> {
        let texts = self.own_texts(element);
        let is_alone = texts.len() == 1 && self.tree().node(element).children().count() == 1;
        Kind::Selector
            .unless(is_alone, "the element before >> must hold JSON and nothing else")
            .map(|()| texts[0])
    }

    /// Fails unless `field` can hold text, and both it and all around it show that.
    fn check_place(&self, tape: &mut Tape, field: NodeRef<Content>) -> Result<()> {
        let name = field.value().element().map_or("", |element| &element.name);
        let hint = if name == "input" { "; for its value, add >> @value" } else { "" };
        Kind::Selector
            .unless(!is_void(name), format_args!("this <{name}> holds no text of its own{hint}"))?;
        let is_html = field.value().element().is_some_and(|element| element.is_html);
        Kind::Selector.unless(is_html, format_args!("this <{name}> is part of a drawing or a formula"))?;
        // A list draws an option as plain text, whatever tags are in it.
        let is_option = name == "option" && field.children().all(|child| child.value().element().is_none());
        for node in
            [field].into_iter().chain(field.ancestors()).filter(|node| node.value().element().is_some())
        {
            tape.spend(16)?;
            let cause = match self.look(tape, node)? {
                _ if is_folded_away(self, tape, node) => "a closed <details>".to_owned(),
                _ if is_option
                    && (node.value().is("select") || node.value().is("optgroup") || node == field) =>
                {
                    continue;
                }
                Look::Unseen(cause) | Look::Unsure(cause) => cause,
                Look::Shown(_) | Look::Shifted(_) => continue,
            };
            return Err(unreadable("the element's text", &cause));
        }
        Ok(())
    }

    /// Fails if `node` shows text that isn't in it.
    fn check_replaced(&self, tape: &mut Tape, node: NodeRef<Content>) -> Result<()> {
        let problem = "the element holds a <select>, of whose options a person sees one; select an <option>";
        Kind::Selector.unless(!node.value().is("select"), problem)?;
        let has_tags =
            node.value().is("option") && node.children().any(|child| child.value().element().is_some());
        Kind::Selector
            .unless(!has_tags, "the element holds an <option> with tags in it, which a list draws as text")?;
        let has = |tape: &Tape, name| self.attribute(tape, node.id(), name);
        if node.value().is("input") && has(tape, "value").is_some() && self.edition != Edition::V1 {
            let mut is_bare = false;
            for bare in ["hidden", "checkbox", "radio"] {
                is_bare =
                    is_bare || has(tape, "type").map_or(Ok(false), |kind| kind.equals(tape, bare, true))?;
            }
            Kind::Selector
                .unless(is_bare, "the element holds an <input>, whose value a person sees with its text")?;
        }
        Ok(())
    }

    pub(super) fn look(&self, tape: &mut Tape, node: NodeRef<Content>) -> Result<Look> {
        let Some(element) = node.value().element() else { return Ok(Look::Shown(None)) };
        let name = &*element.name;
        let tree = self.tree();
        tape.spend(tree.tags_of(node.id()).map(|tag| 8 * tag.attributes.len()).sum())?;
        let has = |name| self.attribute(tape, node.id(), name).is_some();
        let tag = || format!("a <{name}>");
        let is_hidden = has("hidden") || has("popover");
        let is_closed = !has("open");
        let may_differ = has("class") || has("style") || has("dir");
        let has_shadow = tree.shadow_hosts.contains(&node.id());
        let look = match name {
            "text" | "foreignObject" | "math" if !element.is_html => Look::Unsure(tag()),
            "title" | "desc" | "metadata" | "style" | "script" if !element.is_html => Look::Unseen(tag()),
            _ if !element.is_html => Look::Shown(Some(Segment::Break('\n'))),
            "area" | "base" | "basefont" | "datalist" | "head" | "link" | "meta" | "noembed" | "noframes"
            | "noscript" | "param" | "rp" | "script" | "style" | "template" | "title" => Look::Unseen(tag()),
            "dialog" if is_closed => Look::Unseen("a closed <dialog>".into()),
            "marquee" | "option" | "optgroup" if is_hidden => Look::Unsure(format!("a hidden <{name}>")),
            _ if is_hidden => Look::Unseen(format!("a hidden <{name}>")),
            _ if has_shadow => Look::Unsure(format!("a <{name}> with a shadow tree")),
            "audio" | "bdo" | "canvas" | "col" | "colgroup" | "del" | "iframe" | "meter" | "object"
            | "optgroup" | "option" | "progress" | "s" | "select" | "strike" | "video" => Look::Unsure(tag()),
            "rt" => Look::Shifted(tag()),
            "td" | "th" => Look::Shown(Some(Segment::Break('\t'))),
            "input" if may_be_hidden_input(self, tape, node) => Look::Shown(Some(Segment::Seam)),
            _ if is_set_apart(name) => Look::Shown(Some(Segment::Break('\n'))),
            _ if may_differ || !is_plain_inline(name) => Look::Shown(Some(Segment::Seam)),
            _ => Look::Shown(None),
        };
        let Some(style) = self.attribute(tape, node.id(), "style") else { return Ok(look) };
        // The first edition hid every style.
        if self.edition == Edition::V1 && !tape.is_shown(style.range()) {
            return Ok(look);
        }
        tape.spend(8 * style.range().len())?;
        let style = style.decode(tape)?.to_ascii_lowercase();
        Ok(match look {
            Look::Unseen(_) if style.contains("display") => {
                Look::Unsure(format!("a <{name}> whose style may show it"))
            }
            Look::Shown(_) | Look::Shifted(_) => look_of_style(&style, name).unwrap_or(look),
            look => look,
        })
    }
}

fn may_be_hidden_input(document: &Document, tape: &Tape, node: NodeRef<Content>) -> bool {
    // Building the tree disclosed the type if it is this one.
    let kind = document.attribute(tape, node.id(), "type");
    kind.is_some_and(|kind| tape.bytes()[kind.range()].eq_ignore_ascii_case(b"hidden"))
}

fn look_of_style(style: &str, name: &str) -> Option<Look> {
    let cause = |what: &str| format!("a <{name}> whose style has {what}");
    // Only where there is no string, address or escape does `/*` surely start a comment.
    if style.contains("/*") && style.contains(['"', '\'', '(', '\\']) {
        return Some(Look::Unsure(cause("a comment beside a string, a bracket or an escape")));
    }
    let mut rest = style;
    let mut style = String::new();
    while let Some((before, comment)) = rest.split_once("/*") {
        style.extend([before, " "]);
        rest = comment.split_once("*/").map_or("", |(_, after)| after);
    }
    style += rest;
    for (property, value) in style.split(';').filter_map(|declaration| declaration.split_once(':')) {
        let property = property.trim();
        // An escape in the value of a property such as `font-family` can't hide text.
        let counts = matches!(property, "opacity" | "font-size") || STYLES.iter().any(|it| it.0 == property);
        if property.contains('\\') || (counts && value.contains('\\')) {
            return Some(Look::Unsure(cause("an escape")));
        }
        let value = value.split('!').next().unwrap_or_default().trim();
        let has = |words: &[&str]| value.split_ascii_whitespace().any(|word| words.contains(&word));
        let is_listed = STYLES.iter().any(|&(listed, words)| listed == property && words.is_none_or(has));
        let is_zero =
            value.trim_end_matches(|c: char| c.is_ascii_alphabetic() || c == '%').parse() == Ok(0.0);
        if is_listed || (is_zero && matches!(property, "opacity" | "font-size")) {
            return Some(Look::Unsure(cause(&format!("{property}: {value}"))));
        }
    }
    None
}

/// Whether `node` is in a closed `details`, and isn't its summary.
fn is_folded_away(document: &Document, tape: &Tape, node: NodeRef<Content>) -> bool {
    let is_summary = |node: NodeRef<Content>| node.value().is("summary");
    let in_details = node.parent().filter(|parent| parent.value().is("details"));
    in_details.is_some_and(|details| document.attribute(tape, details.id(), "open").is_none())
        && (!is_summary(node) || node.prev_siblings().any(is_summary))
}

/// The elements that have no content and no end tag.
pub(super) fn is_void(name: &str) -> bool {
    matches!(
        name,
        "area"
            | "base"
            | "basefont"
            | "bgsound"
            | "br"
            | "col"
            | "embed"
            | "hr"
            | "img"
            | "input"
            | "keygen"
            | "link"
            | "meta"
            | "param"
            | "source"
            | "track"
            | "wbr"
    )
}

/// Blocks, and what a browser draws as a box of its own.
pub(super) fn is_set_apart(name: &str) -> bool {
    matches!(
        name,
        "address"
            | "article"
            | "aside"
            | "blockquote"
            | "body"
            | "br"
            | "button"
            | "caption"
            | "center"
            | "dd"
            | "details"
            | "dialog"
            | "dir"
            | "div"
            | "dl"
            | "dt"
            | "embed"
            | "fieldset"
            | "figcaption"
            | "figure"
            | "footer"
            | "form"
            | "h1"
            | "h2"
            | "h3"
            | "h4"
            | "h5"
            | "h6"
            | "header"
            | "hgroup"
            | "hr"
            | "html"
            | "img"
            | "input"
            | "legend"
            | "li"
            | "listing"
            | "main"
            | "marquee"
            | "menu"
            | "nav"
            | "ol"
            | "p"
            | "pre"
            | "search"
            | "section"
            | "summary"
            | "table"
            | "tbody"
            | "textarea"
            | "tfoot"
            | "thead"
            | "tr"
            | "ul"
            | "xmp"
    )
}

/// Inline elements that keep the size and the line of the type around them.
fn is_plain_inline(name: &str) -> bool {
    matches!(
        name,
        "a" | "abbr"
            | "b"
            | "cite"
            | "code"
            | "data"
            | "dfn"
            | "em"
            | "i"
            | "ins"
            | "kbd"
            | "label"
            | "mark"
            | "nobr"
            | "output"
            | "samp"
            | "span"
            | "strong"
            | "time"
            | "tt"
            | "u"
            | "var"
            | "wbr"
    )
}

fn unreadable(subject: &str, cause: &str) -> Error {
    Kind::Selector.error(format!("{subject} is in {cause}, so a person doesn't see it as it is written"))
}

/// The text of `segments`, which is disclosed.
pub(crate) fn text_of(tape: &mut Tape, segments: &[Segment]) -> Result<String> {
    let mut text = String::new();
    let mut gap = None;
    let mut has_seam = false;
    let mut is_raised = false;
    let mut has_footnote = false;
    let mut has_number = false;
    for segment in segments {
        let piece = match segment {
            Segment::Text(piece) if piece.entities.is_some() => piece.decode(tape)?,
            Segment::Text(piece) => normalize_lines(piece.decode(tape)?),
            Segment::Break(new) => {
                gap = gap.max(Some(*new));
                continue;
            }
            Segment::Seam => {
                has_seam = true;
                continue;
            }
            Segment::Raised => {
                is_raised = true;
                continue;
            }
        };
        let has_digit = piece.contains(char::is_numeric);
        if std::mem::take(&mut is_raised) {
            has_footnote |= has_digit && !(text.ends_with(DECIMAL_MARKS) || piece.starts_with(DECIMAL_MARKS));
        } else {
            has_number |= has_digit;
        }
        Kind::Selector.unless(!piece.contains('\0'), "the element holds a NUL byte")?;
        let words = piece.trim_ascii_start();
        if !words.is_empty() {
            let before = text.trim_ascii_end();
            let has_line_break =
                text[before.len()..].contains('\n') || piece[..piece.len() - words.len()].contains('\n');
            let is_needed = !before.is_empty() && !has_line_break;
            text.extend(gap.take().filter(|_| is_needed));
            let splits_number = text.ends_with(char::is_numeric) && piece.starts_with(char::is_numeric);
            Kind::Selector.unless(!(std::mem::take(&mut has_seam) && splits_number), SPLIT_NUMBER)?;
        }
        text += &piece;
    }
    Kind::Selector.unless(!(has_footnote && has_number), RAISED_DIGITS).map(|()| text)
}

/// Whether no break comes between the texts of `segments`, which are disclosed.
pub(crate) fn is_on_one_line(tape: &Tape, segments: &[Segment]) -> bool {
    let has_words = |segment: &Segment| match segment {
        Segment::Text(text) => !tape.bytes()[text.range()].trim_ascii().is_empty(),
        _ => false,
    };
    let lines = segments.split(|segment| matches!(segment, Segment::Break(_)));
    lines.filter(|line| line.iter().any(has_words)).count() <= 1
}

/// What raised digits must follow, to be cents.
pub(crate) const DECIMAL_MARKS: [char; 2] = ['.', ','];

pub(crate) const RAISED_DIGITS: &str = "a <sup> or <sub> has digits that follow no decimal mark, so they may be a footnote's and not the number's";

pub(crate) const SPLIT_NUMBER: &str =
    "an element with a look of its own starts or ends between two digits, which may be dollars and cents";
