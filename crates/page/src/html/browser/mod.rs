//! Feeds html5ever's tree builder with tokens whose texts and attribute values are hidden.
//!
//! The builder gets stand-ins. Of what they stand for, the standard lets only these things shape
//! the tree, and each is asked of the tape where it can:
//!
//! - the doctype;
//! - whether a text is all white space, before the body and between a table's cells;
//! - whether a `pre` starts with a line break;
//! - whether an `input` is hidden, and what an `annotation-xml` holds;
//! - whether four open formatting elements have equal attributes.

mod doctype;
mod sink;

use std::{cell::RefCell, collections::HashMap, ops::Range, rc::Rc};

use ego_tree::NodeId;
use encoding_rs::UTF_8;
use html5ever::{
    Attribute, LocalName, QualName, local_name, ns,
    tokenizer::{self, TagKind, TokenSink, TokenSinkResult, states::RawKind},
    tree_builder::{Tracer, TreeBuilder, TreeBuilderOpts},
};
use sink::{Handle, NUMBER, Sink};

use super::{
    MAX_DEPTH, check_depth,
    tokens::{self, Tag, Token, Tokens},
    tree::{Content, Tree},
};
use crate::{
    Edition,
    error::{Kind, Result},
    tape::{Set, Tape},
    text::{Entities, SPACE, Text},
};

/// The most `html` and `body` tags.
const MAX_MERGED: usize = 64;
/// The most elements that may leave a marker in the builder's list of formatting, which every later
/// tag then passes over.
const MAX_MARKERS: usize = 4096;

/// A tag's names and decoded values, in the order of the names.
type AttributeList = Vec<(Vec<u8>, String)>;

pub(super) struct Browser {
    builder: TreeBuilder<Handle, Sink>,
    edition: Edition,
    /// The element that has just started, if its content has no tags, and whether entities count in it.
    raw: Option<(LocalName, Option<Entities>)>,
    /// Whether the last token was the start of an element that drops its first line break.
    drops_line_break: bool,
    /// If the attributes of formatting elements are disclosed, the first tag that had each list.
    formatting: Option<HashMap<AttributeList, usize>>,
    needs_attributes: bool,
    markers: usize,
    /// How many elements the builder held at the last start tag. It may search them all for each token.
    pub depth: usize,
}

impl Browser {
    pub fn new(tree: Rc<RefCell<Tree>>, edition: Edition, with_attributes: bool) -> Self {
        // The first edition hid the doctype, and refused the fields to which it matters.
        let options = TreeBuilderOpts { iframe_srcdoc: edition == Edition::V1, ..TreeBuilderOpts::default() };
        Self {
            builder: TreeBuilder::new(Sink::new(tree), options),
            edition,
            raw: None,
            drops_line_break: false,
            formatting: with_attributes.then(HashMap::new),
            needs_attributes: false,
            markers: 0,
            depth: 0,
        }
    }

    /// Whether the tree is uncertain unless it is built anew, with formatting's attributes disclosed.
    pub fn needs_attributes(&self) -> bool {
        self.needs_attributes
    }

    pub fn next(&self, tokens: &mut Tokens) -> Result<Token> {
        match &self.raw {
            Some((name, _)) => tokens.raw_text(name).map(Token::Text),
            None => tokens.next(self.builder.adjusted_current_node_present_but_not_in_html_namespace()),
        }
    }

    pub fn take(&mut self, tape: &mut Tape, token: Token) -> Result<()> {
        // A proof of the first edition says nothing more of its hidden bytes, so none is asked about.
        let mut seen = None;
        let tape = match self.edition {
            Edition::V1 => seen.insert(Tape::open(tape.bytes())),
            _ => tape,
        };
        let drops_line_break = std::mem::take(&mut self.drops_line_break);
        let token = match token {
            Token::Text(range) => return self.text(tape, range, drops_line_break),
            Token::Raw(range) => return self.place(tape, Text::plain(range, UTF_8)),
            Token::Nothing => {
                self.drops_line_break = drops_line_break;
                return Ok(());
            }
            Token::Start(tag) => return self.start(tape, tag),
            Token::End(tag) => {
                let name = name_of(tape, &tag);
                self.check_end(&name)?;
                if &*name == "template" {
                    self.add_markers(self.cells_in_template())?;
                }
                tag_token(TagKind::EndTag, name, false, Vec::new())
            }
            Token::Doctype(range) => {
                // The builder drops a late doctype without placing the texts that wait in a table.
                let _ = self.process(tokenizer::CommentToken("".into()));
                tokenizer::DoctypeToken(doctype::parse(&String::from_utf8_lossy(tape.show(range)?)))
            }
            Token::Comment => tokenizer::CommentToken("".into()),
            Token::Eof => tokenizer::EOFToken,
        };
        let _ = self.process(token);
        Ok(())
    }

    /// The open elements, outermost first.
    pub fn open_elements(&self) -> Vec<NodeId> {
        // The builder tells neither its current node nor where its stack ends among the handles
        // that it traces, but it asks the sink for the current node's name to answer this.
        self.builder.sink.last_named.set(None);
        self.builder.adjusted_current_node_present_but_not_in_html_namespace();
        let current = self.builder.sink.last_named.get();
        let mut traced = Vec::new();
        self.trace(|handle| traced.extend(handle.id));
        let end = traced.iter().position(|&id| Some(id) == current).unwrap_or(0);
        traced[1..end + 1].to_vec()
    }

    /// Visits the document, the open elements, the formatting that may be reopened, the head and the form.
    fn trace(&self, visit: impl FnMut(&Handle)) {
        struct Visitor<F>(RefCell<F>);

        impl<F: FnMut(&Handle)> Tracer for Visitor<F> {
            type Handle = Handle;

            fn trace_handle(&self, handle: &Handle) {
                self.0.borrow_mut()(handle);
            }
        }
        self.builder.trace_handles(&Visitor(RefCell::new(visit)));
    }

    /// Gives the builder a token that isn't text. Texts that it still hasn't placed then, it dropped.
    fn process(&self, token: tokenizer::Token) -> TokenSinkResult<Handle> {
        let result = self.builder.process_token(token, 1);
        self.builder.sink.texts.borrow_mut().clear();
        result
    }

    fn text(&mut self, tape: &mut Tape, range: Range<usize>, drops_line_break: bool) -> Result<()> {
        let entities = self.raw.take().map_or(Some(Entities::Text), |(_, entities)| entities);
        let mut text = Text { entities, ..Text::plain(range, UTF_8) };
        if drops_line_break {
            let after_return = text.outer().step(tape, text.start, Set::of(b"\r"))?.found.is_some();
            text.start += usize::from(after_return);
            let step =
                if after_return { text.outer() } else { text }.step(tape, text.start, Set::of(b"\n"))?;
            text.start = step.found.map_or(text.start, |_| step.next);
        }
        self.place(tape, text)
    }

    fn place(&mut self, tape: &mut Tape, text: Text) -> Result<()> {
        if text.range().is_empty() {
            return Ok(());
        }
        let sink = &self.builder.sink;
        let stand_in =
            |characters: &str| self.builder.process_token(tokenizer::CharacterTokens(characters.into()), 1);
        // White space first. If that lands in an ordinary element, so would any other character.
        let id = sink.queue(Content::Text(text.range(), text.entities));
        let _ = stand_in(" ");
        let is_picky = |parent: ego_tree::NodeRef<Content>| {
            ["head", "html", "colgroup"].iter().any(|name| parent.value().is(name))
        };
        if !sink.tree.borrow().node(id).parent().is_none_or(is_picky) {
            return Ok(());
        }
        let blank = if self.edition == Edition::V1 { SPACE.with(Set::of(b"\0")) } else { SPACE };
        let first = text.past(tape, text.start, blank)?;
        if first < text.end {
            *sink.tree.borrow_mut().node_mut(id).value() = Content::Text(text.start..first, text.entities);
            sink.queue(Content::Text(first..text.end, text.entities));
            let _ = stand_in("x");
        }
        Ok(())
    }

    fn start(&mut self, tape: &mut Tape, tag: Tag) -> Result<()> {
        let name = name_of(tape, &tag);
        let is_unread = matches!(&*name, "frameset" | "plaintext" | "selectedcontent");
        Kind::Selector.unless(!is_unread, format_args!("fields can't be found after a <{name}>"))?;
        self.add_markers(usize::from(matches!(&*name, "applet" | "marquee" | "object")))?;
        let mut attributes = shaping_attributes(tape, &name, &tag)?;
        let is_shadow =
            |it: &tokens::Attribute| tape.bytes()[it.name.clone()].eq_ignore_ascii_case(b"shadowrootmode");
        if &*name == "template" && tag.attributes.iter().any(is_shadow) {
            let host = self.open_elements().pop();
            self.builder.sink.tree.borrow_mut().shadow_hosts.extend(host);
        }
        let self_closing = tag.self_closing;
        let mut alike = Vec::new();
        let mut traced = 0;
        let has_twins = is_formatting(&name) && !tag.attributes.is_empty();
        self.trace(|handle| {
            traced += 1;
            if has_twins && handle.name.local == name && alike.len() < 3 && !alike.contains(&handle.id) {
                alike.push(handle.id);
            }
        });
        self.depth = traced;
        if traced > MAX_DEPTH {
            check_depth((self.open_elements().len() + 1).max(traced / 4))?;
        }
        self.needs_attributes = alike.len() == 3 && self.formatting.is_none() && self.edition != Edition::V1;
        if let Some(number) = self.number(tape, tag, has_twins)? {
            attributes.insert(0, attribute(NUMBER, &number.to_string()));
        }
        self.drops_line_break = matches!(&*name, "pre" | "listing");
        if let TokenSinkResult::RawData(kind) =
            self.process(tag_token(TagKind::StartTag, name.clone(), self_closing, attributes))
        {
            self.drops_line_break = &*name == "textarea";
            self.raw = Some((name, (kind == RawKind::Rcdata).then_some(Entities::Text)));
        }
        let problem = format_args!("the page has more than {MAX_MERGED} <html> and <body> tags");
        Kind::TooLarge.unless(self.builder.sink.tree.borrow().merged.len() <= MAX_MERGED, problem)
    }

    fn add_markers(&mut self, count: usize) -> Result<()> {
        self.markers += count;
        let problem =
            format_args!("the page has more than {MAX_MARKERS} objects and unclosed cells of templates");
        Kind::TooLarge.unless(self.markers <= MAX_MARKERS, problem)
    }

    /// How many cells and captions are open in the innermost `template`.
    fn cells_in_template(&self) -> usize {
        let open = self.open_elements();
        let tree = self.builder.sink.tree.borrow();
        let inside =
            open.iter().rev().map(|&id| tree.node(id).value()).take_while(|open| !open.is("template"));
        inside.filter(|open| ["caption", "td", "th"].iter().any(|name| open.is(name))).count()
    }

    /// Refuses the end, inside SVG, of an HTML element that is named like one of SVG's with capitals.
    /// The standard closes that element, and Chromium doesn't.
    fn check_end(&self, name: &str) -> Result<()> {
        let stems = [
            "altglyph",
            "animate",
            "clippath",
            "fe",
            "foreignobject",
            "glyphref",
            "lineargradient",
            "radialgradient",
            "textpath",
        ];
        let is_disputed = stems.iter().any(|stem| name.starts_with(stem))
            && self.builder.adjusted_current_node_present_but_not_in_html_namespace()
            && self
                .open_elements()
                .iter()
                .any(|&id| self.builder.sink.tree.borrow().node(id).value().is(name));
        Kind::Selector.unless(!is_disputed, format_args!("browsers differ on what this </{name}> closes"))
    }

    /// Keeps `tag` if it has attributes, and gives the number under which they are found. Tags get
    /// one number exactly if the builder is to take them for equal.
    fn number(&mut self, tape: &mut Tape, tag: Tag, has_twins: bool) -> Result<Option<usize>> {
        if tag.attributes.is_empty() {
            return Ok(None);
        }
        let tree = &mut *self.builder.sink.tree.borrow_mut();
        let Some(formatting) = self.formatting.as_mut().filter(|_| has_twins) else {
            return Ok(Some(tree.add_tag(tag)));
        };
        let mut list = Vec::new();
        for attribute in &tag.attributes {
            // Any encoding that keeps different bytes different will do to compare them.
            let value = Text::plain(attribute.value.clone(), encoding_rs::WINDOWS_1252);
            let value = Text { entities: Some(Entities::Attribute), ..value }.decode(tape)?;
            list.push((tape.show(attribute.name.clone())?.to_ascii_lowercase(), value));
        }
        list.sort_by(|one, other| one.0.cmp(&other.0));
        list.dedup_by(|later, first| later.0 == first.0);
        let number = tree.add_tag(tag);
        Ok(Some(*formatting.entry(list).or_insert(number)))
    }
}

/// The attributes of `tag` that tree construction looks at.
fn shaping_attributes(tape: &mut Tape, name: &str, tag: &Tag) -> Result<Vec<Attribute>> {
    let bytes = tape.bytes();
    let value = |name: &str| {
        let named =
            tag.attributes.iter().find(|it| bytes[it.name.clone()].eq_ignore_ascii_case(name.as_bytes()));
        named.map(|it| Text { entities: Some(Entities::Attribute), ..Text::plain(it.value.clone(), UTF_8) })
    };
    let shaping = match name {
        "input" => {
            let Some(kind) = value("type") else { return Ok(Vec::new()) };
            kind.equals(tape, "hidden", true)?.then(|| attribute(local_name!("type"), "hidden"))
        }
        "annotation-xml" => {
            let Some(encoding) = value("encoding") else { return Ok(Vec::new()) };
            Some(attribute(local_name!("encoding"), &encoding.decode(tape)?))
        }
        "font" => {
            ["color", "face", "size"].into_iter().find_map(value).map(|_| attribute(local_name!("color"), ""))
        }
        _ => None,
    };
    Ok(shaping.into_iter().collect())
}

/// The elements that browsers reopen, at most three equal ones at a time. A link is never open twice.
fn is_formatting(name: &str) -> bool {
    matches!(
        name,
        "b" | "big"
            | "code"
            | "em"
            | "font"
            | "i"
            | "nobr"
            | "s"
            | "small"
            | "strike"
            | "strong"
            | "tt"
            | "u"
    )
}

fn name_of(tape: &Tape, tag: &Tag) -> LocalName {
    // Names that differ in bytes that aren't UTF-8 must stay different.
    let name = encoding_rs::mem::decode_latin1(&tape.bytes()[tag.name.clone()]);
    if name.contains(|c: char| c.is_ascii_uppercase()) {
        name.to_ascii_lowercase().into()
    } else {
        name.into()
    }
}

fn attribute(name: LocalName, value: &str) -> Attribute {
    Attribute { name: QualName::new(None, ns!(), name), value: value.into() }
}

fn tag_token(kind: TagKind, name: LocalName, self_closing: bool, attrs: Vec<Attribute>) -> tokenizer::Token {
    tokenizer::TagToken(tokenizer::Tag { kind, name, self_closing, attrs, had_duplicate_attributes: false })
}
