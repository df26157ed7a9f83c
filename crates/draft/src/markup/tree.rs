//! Which of a page's tags lie inside which. An element is known by the index of its start tag.

use std::ops::Range;

use blindnotary_shape::markup::{Dialect, HEADINGS, Tag, Token, tokens};

use crate::{json::tree::Embedded, wording::is_figure};

/// How deep elements may nest.
const MAX_DEPTH: usize = 512;

pub struct Tree {
    pub dialect: Dialect,
    pub tokens: Vec<Token>,
    /// Each script that has JSON.
    pub scripts: Vec<(usize, Embedded)>,
    /// One for each token.
    links: Vec<Links>,
}

#[derive(Clone, Copy)]
struct Links {
    parent: Option<usize>,
    /// The element that has the text after the tag.
    holder: Option<usize>,
    /// The index after the element's last token.
    end: usize,
    /// The last heading that starts before the tag.
    heading: Option<usize>,
}

/// Gives an empty element of XML an end tag, so that rows with `<a/>` and with `<a>text</a>` have the same tags.
fn with_end_tag(mut token: Token, dialect: Dialect) -> Vec<Token> {
    if !token.tag.is_empty || dialect != Dialect::Xml {
        return vec![token];
    }
    let tag = Tag { name: token.tag.name.clone(), is_end: true, ..Tag::default() };
    let span = token.span.clone();
    token.span.end = span.start;
    let end = Token { offset: span.start - 1, tag, text: std::mem::take(&mut token.text), span };
    vec![token, end]
}

impl Tree {
    pub fn parse(page: &[u8], dialect: Dialect) -> Result<Self, String> {
        let tokens = tokens(page, dialect).ok_or("a tag, a comment or a script isn't closed")?;
        let tokens = Vec::from_iter(tokens.into_iter().flat_map(|token| with_end_tag(token, dialect)));
        let mut links: Vec<Links> = Vec::new();
        let mut open: Vec<usize> = Vec::new();
        let mut heading = None;
        let mut scripts = Vec::new();
        for (index, Token { tag, span, .. }) in tokens.iter().enumerate() {
            let spelled = if tag.is_end { format!("/{}", tag.name) } else { tag.name.clone() };
            while let Some(ended) =
                open.pop_if(|it| dialect.closers(&tokens[*it].tag.name).contains(&&*spelled))
            {
                links[ended].end = index;
            }
            let parent = open.last().copied();
            if !tag.is_end && (!tag.is_empty || dialect == Dialect::Xml) && !dialect.is_void(&tag.name) {
                open.push(index);
            } else if tag.is_end
                && let Some(depth) = open.iter().rposition(|&it| tokens[it].tag.name == tag.name)
            {
                open[depth..].iter().for_each(|&ended| links[ended].end = index);
                links[open[depth]].end = index + 1;
                open.truncate(depth);
            }
            if open.len() > MAX_DEPTH {
                return Err(format!("elements nest more than {MAX_DEPTH} deep"));
            }
            links.push(Links { parent, holder: open.last().copied(), end: index + 1, heading });
            if !tag.is_end && HEADINGS.contains(&&*tag.name) {
                heading = Some(index);
            }
            if spelled == "script" && dialect == Dialect::Html {
                let text = str::from_utf8(&page[span.clone()]).map_err(|error| error.to_string())?;
                scripts.extend(Embedded::find(text).map(|it| (index, it)));
            }
        }
        open.into_iter().for_each(|element| links[element].end = tokens.len());
        Ok(Self { dialect, tokens, scripts, links })
    }

    pub fn tag(&self, index: usize) -> &Tag {
        &self.tokens[index].tag
    }

    pub fn attribute(&self, index: usize, name: &str) -> Option<String> {
        self.tag(index).attributes.iter().find(|it| it.0 == name).map(|it| it.1.decoded())
    }

    /// Whether this token starts an element with that `name`.
    pub fn starts(&self, index: usize, name: &str) -> bool {
        self.tag(index).name == name && !self.tag(index).is_end
    }

    /// A tag's classes, as the page spells and orders them.
    pub fn classes(&self, index: usize) -> Vec<String> {
        let values = self.tag(index).attributes.iter().filter(|it| it.0 == "class");
        values.flat_map(|it| Vec::from_iter(it.1.written().split_whitespace().map(str::to_owned))).collect()
    }

    /// An element's start tag, with all its attributes.
    pub fn spelled(&self, element: usize) -> String {
        let Tag { name, attributes, .. } = self.tag(element);
        let attributes = attributes.iter().map(|(name, value)| super::attribute(name, &value.written()));
        format!("<{name}{}>", String::from_iter(attributes))
    }

    /// The name of the element that has the whole page, if no other has that name.
    pub fn root(&self) -> Option<&str> {
        let name = &self.tokens.first()?.tag.name;
        let named = Vec::from_iter((0..self.tokens.len()).filter(|&it| self.tag(it).name == *name));
        (named == [0, self.tokens.len() - 1]).then_some(name)
    }

    /// The start tag by which a shape can name an element: with its id, or else its first class. In XML it needs neither.
    pub fn start_tag(&self, element: usize) -> Option<String> {
        let mark = |name: &str| {
            Some(format!(" {name}='{}'", self.attribute(element, name)?.split_whitespace().next()?))
        };
        let mark = if self.dialect == Dialect::Xml {
            String::new()
        } else {
            mark("id").or_else(|| mark("class"))?
        };
        Some(format!("<{}{mark}>", self.tag(element).name))
    }

    /// Whether raw text follows this tag.
    pub fn is_raw(&self, index: usize) -> bool {
        let tag = self.tag(index);
        !tag.is_end && !tag.is_empty && self.dialect.is_raw(&tag.name)
    }

    /// The text that a person reads after this tag.
    pub fn text(&self, index: usize) -> String {
        if self.is_raw(index) { String::new() } else { self.tokens[index].text.decoded() }
    }

    /// The element that has the text after this tag.
    pub fn holder(&self, index: usize) -> Option<usize> {
        self.links[index].holder
    }

    /// An element's tokens.
    pub fn span(&self, element: usize) -> Range<usize> {
        element..self.links[element].end
    }

    /// The element and those around it, the innermost first.
    pub fn lineage(&self, element: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(element), |&it| self.links[it].parent)
    }

    /// The element that has a row and its siblings. A table may give each row a `tbody` of its own.
    pub fn list(&self, row: usize) -> Option<usize> {
        self.lineage(row).skip(1).find(|&it| !matches!(&*self.tag(it).name, "tbody" | "tfoot"))
    }

    /// The element that ends where this one starts.
    pub fn previous(&self, element: usize) -> Option<usize> {
        let parent = self.links[element].parent;
        let mut earlier = (parent.unwrap_or(0)..element).rev();
        earlier.find(|&it| !self.tag(it).is_end && self.links[it].parent == parent)
    }

    /// The last heading that starts before this tag.
    pub fn heading(&self, index: usize) -> Option<usize> {
        self.links[index].heading
    }

    /// The last heading before this tag, and each earlier one that has a higher rank than those after it.
    pub fn headings_over(&self, index: usize) -> Vec<usize> {
        let higher = |&lower: &usize| {
            let mut earlier = std::iter::successors(self.heading(lower), |&it| self.heading(it));
            earlier.find(|&it| self.tag(it).name < self.tag(lower).name)
        };
        std::iter::successors(self.heading(index), higher).collect()
    }

    /// The tokens of `span` whose texts lie inside it.
    pub fn texts_of(&self, span: &Range<usize>) -> Range<usize> {
        let is_open = self
            .holder(span.end - 1)
            .is_some_and(|holder| holder >= span.start && self.span(holder).end <= span.end);
        span.start..span.end - usize::from(!is_open)
    }

    /// All that a person reads in `span`, with spaces for tags.
    pub fn read(&self, span: &Range<usize>) -> String {
        Vec::from_iter(self.texts_of(span).map(|it| self.text(it)).filter(|it| !it.is_empty())).join(" ")
    }

    /// Like [`Tree::read`], with the values of XML's attributes, which say as much as its texts.
    pub fn read_all(&self, span: &Range<usize>) -> String {
        let texts = self.texts_of(span).flat_map(|token| {
            let attributes = self.tag(token).attributes.iter().filter(|_| self.dialect == Dialect::Xml);
            attributes.map(|it| it.1.decoded()).chain([self.text(token)])
        });
        Vec::from_iter(texts.filter(|it| !it.is_empty())).join(" ")
    }

    /// The table around an element, and its caption, if it has one above that element.
    pub fn caption(&self, element: usize) -> Option<(usize, String)> {
        let table = self.lineage(element).skip(1).find(|&it| self.tag(it).name == "table")?;
        let caption = self.child(table, &["caption"]).filter(|it| it.end <= element)?;
        Some((table, self.read(&caption)))
    }

    /// The tokens of the first child of `parent` that has one of these names.
    fn child(&self, parent: usize, names: &[&str]) -> Option<Range<usize>> {
        let is_child = |&it: &usize| self.links[it].parent == Some(parent) && !self.tag(it).is_end;
        self.span(parent)
            .filter(is_child)
            .find(|&it| names.contains(&&*self.tag(it).name))
            .map(|it| self.span(it))
    }

    /// The table around an element, and its columns' titles, if it has some above that element.
    pub fn titles(&self, element: usize) -> Option<(usize, Vec<String>)> {
        let (table, row) = self.title_row(element)?;
        Some((table, self.cells(row).into_iter().map(|cell| self.read(&self.span(cell))).collect()))
    }

    /// The table around an element, and the row with its titles.
    pub fn title_row(&self, element: usize) -> Option<(usize, usize)> {
        let table = self.lineage(element).find(|&it| self.starts(it, "table"))?;
        let first =
            (table..element).find(|&it| self.starts(it, "tr")).filter(|&it| self.span(it).end <= element)?;
        let cells = self.cells(first);
        // A table of labels and values has one label in each row.
        let has_label = cells.first().is_some_and(|&it| self.starts(it, "th"));
        let is_value = |&cell: &usize| {
            let text = self.read(&self.span(cell));
            is_figure(&text) && text.matches(char::is_alphabetic).count() <= "USD".len()
        };
        (self.is_head(first) || !has_label && !cells.iter().any(is_value)).then_some((table, first))
    }

    /// Whether the markup itself says that a table's `row` has titles.
    pub fn is_head(&self, row: usize) -> bool {
        self.lineage(row).any(|it| self.starts(it, "thead"))
            || self.cells(row).last().is_some_and(|&it| self.starts(it, "th"))
    }

    fn cells(&self, row: usize) -> Vec<usize> {
        self.span(row).filter(|&it| self.starts(it, "th") || self.starts(it, "td")).collect()
    }
}
