//! HTML whose text, comments and attribute values stay hidden.
//!
//! Our tokenizer reads the tape, and html5ever builds a browser's tree from its tokens. The tree's
//! shape depends on little that is hidden, and `browser` asks the tape about each such thing.

pub(crate) mod affix;
mod browser;
mod css;
mod ends;
mod id;
mod line;
mod lists;
pub(crate) mod pattern;
mod shown;
mod signs;
mod tokens;
mod tree;
mod xhtml;
mod xml;

use std::{
    cell::{Ref, RefCell},
    collections::HashSet,
    ops::Range,
    rc::Rc,
};

use browser::Browser;
pub(crate) use ego_tree::NodeId;
use ego_tree::NodeRef;
use encoding_rs::{Encoding, UTF_8};
pub(crate) use shown::{DECIMAL_MARKS, RAISED_DIGITS, SPLIT_NUMBER, Segment, is_on_one_line, text_of};
use tokens::{Tag, Token, Tokens};
use tree::{Content, Tree};
use xhtml::Xhtml;

use crate::{
    Edition,
    body::Page,
    charset,
    error::{Error, Kind, Result},
    tape::{Set, Tape},
    text::{Entities, Text},
};

/// The most open elements. Chromium builds another tree beyond this.
const MAX_DEPTH: usize = 512;
/// The most elements, texts and tags, together.
const MAX_NODES: usize = 4_000_000;
/// The most kinds of element. html5ever keeps their names in a table that doesn't grow.
const MAX_NAMES: usize = 4096;

/// What reading a token costs in a tape's effort: by itself, and for each element that is open around it.
const EFFORT_OF_TOKEN: usize = 128;
const EFFORT_OF_LEVEL: usize = 8;

/// The most elements and texts in a small element, such as a label, a cell or a row.
const MAX_SMALL: usize = 64;

/// A page, as far as it has been read.
pub(crate) struct Document {
    tree: Rc<RefCell<Tree>>,
    builder: Builder,
    edition: Edition,
    /// Where the markup starts.
    start: usize,
    at: usize,
    ended: bool,
    /// Whether the last byte might not be the page's: neither the framing nor an end tag has said so.
    may_be_cut: bool,
    /// Whether `<html>` or `<body>` has come. A page without them is a fragment.
    has_start_tag: bool,
    /// Whether `</body>` or `</html>` has come.
    has_end_tag: bool,
    /// Whether the last tag, apart from scripts, is `</html>`.
    ends_with_html: bool,
    /// How many `<html>` have had no `</html>`. A page may include another whole document.
    open_documents: usize,
    /// Where the last `</html>` ends.
    html_end: Option<usize>,
    /// Whether the server sent more than its Content-Length, as one does that counts characters.
    has_surplus: bool,
    /// If neither `</body>` nor `</html>` came, the elements that were open at the page's end.
    /// Servers frame some cut pages as whole ones.
    left_open: Vec<NodeId>,
    /// Why it can be read no further.
    failure: Option<Error>,
    /// Unknown until the headers, a byte-order mark or the markup name it.
    encoding: Option<&'static Encoding>,
    /// Made once the whole page is read.
    outline: Option<css::Outline>,
    /// The scripts that the patterns of the field being read must record, and their ancestors. Patterns skip all others.
    recorded: HashSet<NodeId>,
}

enum Builder {
    Html(Box<Browser>),
    Xml(Xhtml),
}

impl Document {
    pub fn new(page: &Page, tape: &mut Tape, edition: Edition) -> Result<Self> {
        // In any other type of page, a memo may hold tags that the server had no reason to escape.
        let problem = format_args!("the page's Content-Type is \"{}\", not text/html", page.media_type);
        Kind::Selector.unless(page.is_html(), problem)?;
        let (start, mut encoding) = page.start(tape)?;
        let tree = Rc::new(RefCell::new(Tree::new()));
        let builder = if page.is_xhtml() {
            encoding = Some(encoding.map_or_else(|| xhtml::declared_encoding(tape, start), Ok)?);
            Builder::Xml(Xhtml::new(tree.clone()))
        } else {
            Builder::Html(Box::new(Browser::new(tree.clone(), edition, false)))
        };
        Ok(Self {
            tree,
            builder,
            edition,
            start,
            at: start,
            ended: false,
            may_be_cut: page.may_be_cut,
            has_start_tag: false,
            has_end_tag: false,
            ends_with_html: false,
            open_documents: 0,
            html_end: None,
            has_surplus: page.has_surplus,
            left_open: Vec::new(),
            failure: None,
            encoding,
            outline: None,
            recorded: HashSet::new(),
        })
    }

    /// The encoding that is known after the first `limit` bytes.
    pub fn declared_encoding(mut self, tape: &mut Tape, limit: usize) -> Result<Option<&'static Encoding>> {
        while self.encoding.is_none() && self.at < limit && self.advance(tape)? {}
        Ok(self.encoding)
    }

    pub fn root(&self) -> NodeId {
        self.tree().nodes.root().id()
    }

    /// The value of an element's attribute.
    pub fn attribute(&self, tape: &Tape, element: NodeId, name: &str) -> Option<Text> {
        let tree = self.tree();
        tree.tags_of(element).find_map(|tag| self.attribute_of(tape, tag, name))
    }

    pub fn is_xml(&self) -> bool {
        matches!(self.builder, Builder::Xml(_))
    }

    fn attribute_of(&self, tape: &Tape, tag: &Tag, name: &str) -> Option<Text> {
        let named =
            tag.attributes.iter().find(|attribute| self.is_name(&tape.bytes()[attribute.name.clone()], name));
        named.map(|attribute| self.text(attribute.value.clone(), Some(Entities::Attribute)))
    }

    fn is_name(&self, spelled: &[u8], name: &str) -> bool {
        if self.is_xml() { spelled == name.as_bytes() } else { spelled.eq_ignore_ascii_case(name.as_bytes()) }
    }

    fn text(&self, range: Range<usize>, entities: Option<Entities>) -> Text {
        Text { entities, ..Text::plain(range, self.encoding.unwrap_or(UTF_8)) }
    }

    /// The texts that are children of `element`.
    fn own_texts(&self, element: NodeId) -> Vec<Text> {
        self.texts_among(self.tree().node(element).children())
    }

    /// The texts in `element` at any depth, seen or not.
    fn all_texts(&self, element: NodeId) -> Vec<Text> {
        self.texts_among(self.tree().node(element).descendants())
    }

    /// The name in lower case, which is empty for what is no element.
    fn name_of(&self, id: NodeId) -> String {
        self.tree().node(id).value().element().map_or(String::new(), |it| str::to_ascii_lowercase(&it.name))
    }

    fn is_small(&self, element: NodeId) -> bool {
        let tree = self.tree();
        tree.node(element).descendants().nth(MAX_SMALL).is_none()
    }

    fn texts_among<'t>(&self, nodes: impl Iterator<Item = NodeRef<'t, Content>>) -> Vec<Text> {
        let texts = nodes.filter_map(|node| match node.value() {
            Content::Text(range, entities) => Some(self.text(range.clone(), *entities)),
            _ => None,
        });
        texts.collect()
    }

    fn tree(&self) -> Ref<'_, Tree> {
        self.tree.borrow()
    }

    /// Reads one more token. False if there was none.
    fn advance(&mut self, tape: &mut Tape) -> Result<bool> {
        self.failure.clone().map_or(Ok(()), Err)?;
        self.read_token(tape).inspect_err(|error| self.failure = Some(error.clone()))
    }

    fn read_token(&mut self, tape: &mut Tape) -> Result<bool> {
        if self.ended {
            return Ok(false);
        }
        let mut tokens = Tokens { tape, at: self.at, edition: self.edition, xml: self.is_xml() };
        let token = match &mut self.builder {
            Builder::Html(browser) => browser.next(&mut tokens)?,
            Builder::Xml(_) => tokens.next(true)?,
        };
        let start = std::mem::replace(&mut self.at, tokens.at);
        let depth = if let Builder::Html(browser) = &self.builder { browser.depth } else { 0 };
        tape.spend(EFFORT_OF_TOKEN + EFFORT_OF_LEVEL * depth)?;
        // A later `meta` may name ISO-2022-JP, in which what follows an escape needn't be what it seems.
        if self.encoding.is_none() && self.edition != Edition::V1 {
            let escape = tape.within(start..self.at, Set::of(b"\x1b"))?;
            if escape < self.at {
                return Err(other_encoding(escape));
            }
        }
        let is_one_of = |tag: &Tag, names: &[&str]| {
            names.iter().any(|it| self.is_name(&tape.bytes()[tag.name.clone()], it))
        };
        let ends_with_html = match &token {
            Token::Start(tag) | Token::End(tag) if !is_one_of(tag, &["script"]) => {
                matches!(token, Token::End(_)) && is_one_of(tag, &["html"])
            }
            _ => self.ends_with_html,
        };
        match &token {
            Token::End(tag) if is_one_of(tag, &["html"]) => {
                self.open_documents = self.open_documents.saturating_sub(1);
                (self.may_be_cut, self.has_end_tag, self.html_end) = (false, true, Some(self.at))
            }
            Token::End(tag) if is_one_of(tag, &["body"]) => self.has_end_tag = true,
            Token::Start(tag) if is_one_of(tag, &["html"]) => {
                self.open_documents += 1;
                self.has_start_tag = true;
            }
            Token::Start(tag) if is_one_of(tag, &["body"]) => self.has_start_tag = true,
            Token::Eof => {
                if !self.has_end_tag {
                    self.left_open = self.open_elements();
                }
                let problem = "the page may have been cut short: it has no length, no chunks and no </html>";
                Kind::Selector.unless(!self.may_be_cut, problem)?;
                self.ended = true;
            }
            Token::Start(tag) if self.encoding.is_none() => self.encoding = self.meta_encoding(tape, tag)?,
            // In the East Asian encodings, a character's second byte can be the `]` that ends one.
            Token::Raw(_) => {
                let problem = "CDATA can't be read in this page's encoding";
                Kind::Selector.unless(self.encoding.is_none_or(charset::keeps_ascii), problem)?
            }
            _ => {}
        }
        self.ends_with_html = ends_with_html;
        match &mut self.builder {
            Builder::Html(browser) => {
                browser.take(tape, token)?;
                if browser.needs_attributes() {
                    self.read_again_with_attributes(tape)?;
                }
            }
            Builder::Xml(xhtml) => {
                // Earlier editions prove nothing of the kind.
                let is_utf8 = self.encoding == Some(UTF_8);
                if self.edition >= Edition::V4 && !xhtml.is_allowed(tape, &token, start..self.at, is_utf8)? {
                    return Err(ill_formed(start));
                }
                xhtml.take(tape, token, self.at)?
            }
        }
        let problem = format_args!("the page has more than {MAX_NODES} tags, elements and texts");
        Kind::TooLarge.unless(self.tree().size() <= MAX_NODES, problem)?;
        let problem = format_args!("the page has more than {MAX_NAMES} kinds of element");
        Kind::TooLarge.unless(self.tree().names.len() <= MAX_NAMES, problem)?;
        Ok(true)
    }

    /// Reads as far again, now with the attributes of formatting elements disclosed.
    fn read_again_with_attributes(&mut self, tape: &mut Tape) -> Result<()> {
        let end = std::mem::replace(&mut self.at, self.start);
        self.tree.replace(Tree::new());
        self.builder = Builder::Html(Box::new(Browser::new(self.tree.clone(), self.edition, true)));
        while self.at < end && self.advance(tape)? {}
        Ok(())
    }

    /// The open elements, outermost first.
    fn open_elements(&self) -> Vec<NodeId> {
        match &self.builder {
            _ if self.ended => Vec::new(),
            Builder::Html(browser) => browser.open_elements(),
            Builder::Xml(xhtml) => xhtml.open.clone(),
        }
    }

    /// A `content` is disclosed only where it gives the page's type: others hold tokens.
    fn meta_encoding(&self, tape: &mut Tape, tag: &Tag) -> Result<Option<&'static Encoding>> {
        if !self.is_name(&tape.bytes()[tag.name.clone()], "meta") {
            return Ok(None);
        }
        let values = ["charset", "http-equiv", "content"].map(|name| self.attribute_of(tape, tag, name));
        let mut show = |value: Text| tape.show(value.range()).map(String::from_utf8_lossy);
        let encoding = match values {
            [Some(label), ..] => Some(charset::named(&show(label)?)?),
            [None, Some(name), Some(content)] if show(name)?.eq_ignore_ascii_case("content-type") => {
                charset::of_content_type(&show(content)?)?
            }
            _ => None,
        };
        // A page whose `meta` could be read as ASCII isn't UTF-16, whatever that says.
        let is_utf16 = |encoding: &'static Encoding| encoding.name().starts_with("UTF-16");
        encoding
            .map(|encoding| if is_utf16(encoding) { Ok(UTF_8) } else { charset::for_html(encoding) })
            .transpose()
    }
}

fn check_depth(depth: usize) -> Result<()> {
    let problem = format_args!("the page's elements are nested more than {MAX_DEPTH} deep");
    Kind::TooLarge.unless(depth <= MAX_DEPTH, problem)
}

fn other_encoding(at: usize) -> Error {
    Kind::Selector.error(format!(
        "the page has a control character at byte {at}, as text in UTF-16 or ISO-2022-JP has, in which \
         fields can't be found"
    ))
}

fn ill_formed(at: usize) -> Error {
    Kind::Selector
        .error(format!("the page is labelled XHTML, but isn't plain, well-formed XML near byte {at}"))
}
