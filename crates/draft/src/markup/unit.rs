//! Writing a unit's row: its tags and classes, and what its author decides about each text and attribute.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    ops::Range,
};

use blindnotary_shape::markup::{ANY_TAGS, Dialect, INLINE};

use super::{
    labels::{self, Label},
    rows::{Alike, Part, Row, Spot, customers},
    sections::has_figure,
    spoil::{Aspect, Held},
    tree::Tree,
};
use crate::{
    Beside, Error, Kind, Pointer, Result,
    interview::Interview,
    wording::{ANY, Texts, loosened},
};

pub struct Unit<'t, 'p> {
    /// Its tokens in the first customer's page.
    pub span: Range<usize>,
    /// The first gives the unit its name.
    pub fields: Vec<(&'p Pointer, Spot)>,
    pub alike: Alike<'t>,
    /// What the author holds so far.
    pub held: RefCell<Vec<Held>>,
    /// All that has a name, held or not.
    pub named: RefCell<Vec<Held>>,
    pub labels: Vec<Label>,
    /// Whether an amount's row must follow its word, as a label.
    pub is_label: Cell<bool>,
}

/// A constant, as markup in a shape spells it.
pub fn escape(text: &str) -> String {
    let spell = |c: char| if "&<>'{}".contains(c) { format!("&#{};", u32::from(c)) } else { c.to_string() };
    text.chars().map(spell).collect()
}

impl<'t, 'p> Unit<'t, 'p> {
    /// The unit with these `fields`, whose `span` is one of all units' `spans`.
    pub fn new(
        trees: &'t [Tree],
        span: &Range<usize>,
        fields: Vec<(&'p Pointer, Spot)>,
        spans: &[Range<usize>],
    ) -> Self {
        let labels = labels::find(trees, span, spans);
        let own = Row { customer: 0, tree: &trees[0], start: span.start };
        let text = |label: &Label, row: &Row| label.text(own.tree, row).map(|text| loosened(&text));
        let rows = Alike::with_tags(&trees[..1], span);
        let is_section =
            |it: usize| rows.iter().filter(|row| own.tree.span(it).contains(&row.start)).count() > 1;
        let sections = Vec::from_iter(
            own.tree.lineage(own.start).map(|it| is_section(it).then(|| own.tree.spelled(it))),
        );
        let mut all = Alike::with_tags(trees, span);
        all.retain(|row| {
            has_figure(row.tree, &(row.start..row.start + span.len()))
                || !labels.iter().any(|it| it.is_in(row, span.len()))
        });
        // A twin in the same kind of section is better than one with the same memo.
        let alike = Alike::new(trees, span, all, |row| {
            let around = row.tree.lineage(row.start).zip(&sections);
            around.filter(|(it, tag)| tag.as_ref().is_some_and(|tag| *tag == row.tree.spelled(*it))).count()
                + labels.iter().filter(|it| text(it, row) == text(it, &own)).count()
        });
        Self {
            span: span.clone(),
            fields,
            alike,
            held: RefCell::default(),
            named: RefCell::default(),
            labels,
            is_label: Cell::default(),
        }
    }

    /// Whether what stands around its row can change what its fields mean.
    pub fn needs_place(&self) -> bool {
        let is_placed = |(field, spot): &(&Pointer, Spot)| {
            !matches!(field.kind, Kind::Name | Kind::Id) && matches!(spot.part, Part::Text(..))
        };
        self.fields.iter().any(is_placed)
    }

    /// Whether it must take all rows, so that a doubtful one counts against the borrower.
    fn is_capped(&self, interview: &Interview) -> bool {
        self.fields.iter().any(|it| interview.is_capped(&it.0.name))
            && !self.fields.iter().any(|it| interview.needs_row(&it.0.name))
    }

    /// Whether its place is held without the author's word, since a row from elsewhere could help the borrower.
    pub fn is_confined(&self, interview: &Interview) -> bool {
        self.has_amount() && self.alike.twins.len() > 1 && !self.is_capped(interview)
    }

    /// Whether a row may have only the attributes that the samples' rows have, since another could void it.
    pub fn lists_attributes(&self, interview: &mut Interview) -> Result<bool> {
        Ok(self.needs_place() && !self.is_capped(interview) && !self.allows_new(interview, "attributes")?)
    }

    /// Whether the author allows any further `classes` or `attributes`.
    fn allows_new(&self, interview: &mut Interview, names: &str) -> Result<bool> {
        let name = self.name(&format!("new_{names}"));
        match interview.setting(&name) {
            None => Ok(false),
            Some("any") => Ok(true),
            Some(_) => Err(Error(format!("{name} can only be `any`"))),
        }
    }

    /// What an answer calls this `part` of the unit.
    pub fn name(&self, part: &str) -> String {
        format!("{}.{part}", self.fields[0].0.name)
    }

    /// Notes where the first customer's page has the value `name`.
    pub fn note(&self, interview: &Interview, name: &str, token: usize, aspect: Aspect) {
        let value = Held { name: interview.full_name(name), token, aspect };
        self.held.borrow_mut().extend(interview.is_held(name).then(|| value.clone()));
        self.named.borrow_mut().push(value);
    }

    /// Whether its row is likely to be one of several, such as an account's.
    pub fn has_amount(&self) -> bool {
        self.fields.iter().any(|(pointer, _)| pointer.kind == Kind::Amount)
    }

    /// The rows that show how this one may vary.
    fn peers(&self) -> &[Row<'t>] {
        if self.has_amount() { &self.alike.peers } else { &self.alike.twins }
    }

    pub fn row(&self, interview: &mut Interview) -> Result<String> {
        let tree = self.alike.twins[0].tree;
        let needed = self.needed_classes(interview)?;
        // Each tag, and the text after it.
        let mut parts: Vec<[String; 2]> = Vec::new();
        let mut texts = 0;
        for (offset, token) in self.span.clone().enumerate() {
            let tag = tree.tag(token);
            interview.must_write(&tag.name, self.alike.twins.len())?;
            if offset == 0 && tree.span(token).end > self.span.end {
                texts += 1;
                parts.push([format!("<{} class='{ANY}' style='{ANY}'>", tag.name), self.label(interview)?]);
                continue;
            }
            // Another customer's cell may have a text, though these customers' are empty.
            let is_cell = (tag.name == "td" || tree.dialect == Dialect::Xml)
                && !tag.is_end
                && tree.span(token).skip(1).all(|it| tree.tag(it).is_end);
            let lacks_end = tag.is_empty && tree.dialect == Dialect::Html;
            let written = match (tag.is_end, lacks_end && !is_cell) {
                (true, _) => format!("</{}>", tag.name),
                (_, true) => format!("<{}{}/>", tag.name, self.attributes(interview, offset, &needed)?),
                _ => format!("<{}{}>", tag.name, self.attributes(interview, offset, &needed)?),
            };
            let has_text = tree.texts_of(&self.span).contains(&token)
                && self.peers().iter().any(|row| !row.tree.text(row.start + offset).is_empty());
            let mut text = String::new();
            if tree.is_raw(token) {
                text += ANY;
            } else if is_cell || has_text {
                texts += 1;
                let name = self.name(&format!("text{texts}"));
                self.note(interview, &name, token, Aspect::Text(None));
                text = self.texts(name, offset, None).decide(interview)?;
            }
            if is_cell && lacks_end {
                text += &format!("</{}>", tag.name);
            }
            parts.push([written, text]);
        }
        super::minus::hold(interview, self, &mut parts)?;
        let exact = parts.as_flattened().concat();
        self.open_free_cells(&mut parts);
        let open = parts.as_flattened().concat();
        // Past free tags, nothing tells a row from a total.
        let hides_total = self.is_capped(interview)
            && parts.get(1).is_some_and(|it| it[1] == ANY_TAGS)
            && super::total::starts_like_row(self);
        Ok(if self.allows_tags(interview, open != exact)? && !hides_total { open } else { exact })
    }

    /// Whether its free cells may have other tags. A badge there can void a row, so that takes the author's word.
    fn allows_tags(&self, interview: &mut Interview, has_free_cell: bool) -> Result<bool> {
        let name = self.name("tags");
        let read = |row: &Row, start: usize| row.tree.read(&row.tree.span(start));
        let others =
            self.alike.twins.iter().flat_map(|twin| self.unlike(twin).into_iter().map(|it| read(twin, it)));
        let other_rows = Vec::from_iter(others);
        let is_harmless = !self.needs_place() || self.is_capped(interview);
        let is_asked = has_free_cell && !is_harmless && !other_rows.is_empty();
        if !is_asked && !interview.is_held(&name) && !interview.is_freed(&name) {
            // Past free tags, nothing tells a row from one to skip.
            let skips_rows = interview.answers.set.contains_key(&self.name("skip_rows"));
            let has_badge = self.alike.twins.iter().any(|twin| {
                let is_followed = |start: usize| {
                    let mut rows = self.alike.all.iter().filter(|it| it.customer == twin.customer);
                    rows.any(|it| it.start > start && twin.tree.list(it.start) == twin.tree.list(start))
                };
                // A total ends its list, and has fewer tags than a row with a badge.
                self.unlike(twin)
                    .into_iter()
                    .any(|it| twin.tree.span(it).len() > self.span.len() || is_followed(it))
            });
            return Ok(is_harmless && (!skips_rows || has_badge));
        }
        let values = self.alike.twins.iter().map(|twin| Some(read(twin, twin.start))).collect();
        Ok(!interview.holds(Beside { name, values, other_rows, held: Some("no further tags".to_owned()) })?)
    }

    /// The rows beside `twin` that have as many cells and a figure, but other tags.
    fn unlike(&self, twin: &Row) -> Vec<usize> {
        let tree = twin.tree;
        let cells = |start: usize| tree.span(start).filter(|&it| tree.starts(it, "td")).count();
        let is_unlike = |&start: &usize| {
            tree.starts(start, &tree.tag(twin.start).name)
                && self
                    .alike
                    .all
                    .binary_search_by_key(&(twin.customer, start), |it| (it.customer, it.start))
                    .is_err()
                && cells(start) == cells(twin.start)
                && has_figure(tree, &tree.span(start))
        };
        tree.list(twin.start).map_or(0..tree.tokens.len(), |it| tree.span(it)).filter(is_unlike).collect()
    }

    /// Lets each cell in which nothing is held have other tags, such as a badge.
    fn open_free_cells(&self, parts: &mut [[String; 2]]) {
        let tree = self.alike.twins[0].tree;
        let is_free = |text: &str| text.is_empty() || text == ANY;
        // After the name, each word must be an attribute's name, an optional class or a free value.
        let holds_nothing = |tag: &str| {
            tag.split([' ', '\'', '>'])
                .skip(1)
                .all(|it| is_free(it) || it == "/" || it.ends_with('=') || it.ends_with('?'))
        };
        for cell in self.span.clone().filter(|_| tree.dialect == Dialect::Html) {
            let (tag, span) = (tree.tag(cell), tree.span(cell));
            if tag.is_end || !matches!(&*tag.name, "td" | "th") || span.end >= self.span.end {
                continue;
            }
            let inner = span.clone().skip(1).take_while(|&it| INLINE.contains(&&*tree.tag(it).name)).count();
            let parts = &mut parts[cell - self.span.start..][..=inner];
            let is_inside = |held: &Held| {
                span.contains(&held.token) && (held.token > cell || matches!(held.aspect, Aspect::Text(None)))
            };
            if !self.held.borrow().iter().any(is_inside)
                && span.skip(1 + inner).all(|it| tree.tag(it).name == tag.name)
                && parts.iter().all(|[_, text]| is_free(text))
                && parts[1..].iter().all(|[tag, _]| holds_nothing(tag))
            {
                parts[1..].fill(Default::default());
                parts[0][1] = ANY_TAGS.to_owned();
            }
        }
    }

    /// The text by which a row is found that is only the start of its first element.
    fn label(&self, interview: &mut Interview) -> Result<String> {
        let texts = self.texts(self.name("text1"), 0, None);
        if interview.is_held(&texts.name) {
            self.note(interview, &texts.name, self.span.start, Aspect::Text(None));
            return texts.decide(interview);
        }
        let label = texts.shared();
        if label == ANY {
            return Err(Error(format!("nothing else finds this row, so add --hold {}", self.name("inside"))));
        }
        interview.must_write(&label, self.alike.twins.len()).map(|()| label)
    }

    /// Which of the classes that all its peers share a row must have, each with its tag's offset.
    ///
    /// Those are the few that tell it from the pages' other rows with the same tags, and any that the author holds.
    fn needed_classes(&self, interview: &mut Interview) -> Result<Vec<(usize, String)>> {
        let own = &self.alike.twins[0];
        let has = |row: &Row, (offset, class): &(usize, String)| row.classes(*offset).contains(class);
        let all =
            (0..self.span.len()).flat_map(|at| own.classes(at).into_iter().map(move |class| (at, class)));
        let mut shared = Vec::from_iter(all.filter(|class| self.peers().iter().all(|row| has(row, class))));
        shared.retain(|(_, class)| !interview.is_freed(&self.name(&format!("class.{class}"))));
        let mut needed = Vec::new();
        for row in &self.alike.all {
            if needed.iter().all(|class| has(row, class)) {
                needed.extend(shared.iter().position(|class| !has(row, class)).map(|at| shared.remove(at)));
            }
        }
        // A table's row is known by its cells. Any other may have nothing but a class.
        if needed.is_empty() && !shared.is_empty() && own.tree.tag(own.start).name != "tr" {
            needed.push(shared.remove(0));
        }
        if !shared.is_empty() {
            let listed = Some(Vec::from_iter(shared.iter().map(|it| &*it.1)).join(" "));
            let values = vec![listed.clone(); self.alike.twins.len()];
            let beside = Beside { name: self.name("classes"), values, other_rows: Vec::new(), held: listed };
            if interview.holds(beside)? {
                for (offset, class) in &shared {
                    let token = self.span.start + offset;
                    self.note(interview, &self.name("classes"), token, Aspect::Class(class.clone()));
                }
                needed.extend(shared);
            }
        }
        Ok(needed)
    }

    /// What the rows have in an `attribute` of the tag at `offset`, or else after that tag.
    fn texts(&self, name: String, offset: usize, attribute: Option<&str>) -> Texts<'_> {
        let text = |row: &Row| match attribute {
            Some(name) => row.tree.attribute(row.start + offset, name).unwrap_or_default(),
            None => row.tree.text(row.start + offset),
        };
        let fields = self.fields.iter().filter_map(|(pointer, spot)| match &spot.part {
            Part::Text(within, range)
                if spot.token == self.span.start + offset && within.as_deref() == attribute =>
            {
                Some((range.clone(), *pointer))
            }
            _ => None,
        });
        let customers = self.alike.twins.iter().map(text).collect();
        Texts {
            name,
            customers,
            other_rows: self.peers().iter().map(text).collect(),
            fields: fields.collect(),
            escape,
        }
    }

    /// The attributes of the tag at `offset`.
    fn attributes(
        &self,
        interview: &mut Interview,
        offset: usize,
        needed: &[(usize, String)],
    ) -> Result<String> {
        let tree = self.alike.twins[0].tree;
        let token = self.span.start + offset;
        let number = (self.span.start..=token).filter(|&it| !tree.tag(it).is_end).count();
        let attributes = self.peers().iter().flat_map(|row| &row.tree.tag(row.start + offset).attributes);
        let mut written = self.classes(interview, offset, needed)?;
        let lists_all = self.lists_attributes(interview)?;
        for name in BTreeSet::from_iter(attributes.map(|it| it.0.as_str()).filter(|&name| name != "class")) {
            let has = |row: &&Row| row.tree.attribute(row.start + offset, name).is_some();
            let mut texts = self.texts(self.name(&format!("{name}{number}")), offset, Some(name));
            if tree.attribute(token, name).is_none() {
                // It can be held to be missing, even if another customer's twin has it.
                texts.customers.fill(String::new());
            }
            let own = texts.customers[0].clone();
            let is_equal = !own.is_empty() && texts.customers.iter().all(|it| *it == own);
            let is_checked = matches!(name, "style" | "hidden");
            let sharing = customers(self.peers().iter().filter(has));
            self.note(interview, &texts.name, token, Aspect::Text(Some(name.to_owned())));
            // Like a class, an id names the element. One with a number may count rows instead.
            let is_name = name == "id"
                && is_equal
                && texts.fields.is_empty()
                && !own.contains(|c: char| c.is_ascii_digit());
            let open_questions = interview.questions.len();
            let value = match is_name && texts.customers.len() > 1 && !interview.is_freed(&texts.name) {
                true => escape(&own),
                false => texts.decide(interview)?,
            };
            // A row must have each attribute that is listed.
            if value.is_empty() && tree.attribute(token, name).is_none() {
                if !is_checked && !lists_all {
                    return Err(Error(format!(
                        "this row may have any attribute, so {name} can't be held to be missing"
                    )));
                }
            } else if value == ANY && !is_checked {
                if lists_all
                    && interview.questions.len() == open_questions
                    && interview.may_write(name, sharing)
                {
                    written += &format!(" {name}='{ANY}'");
                }
            } else {
                if !is_checked {
                    interview.must_write(name, sharing)?;
                }
                written += &format!(" {name}='{}'", value.replace('\'', "&#39;"));
            }
        }
        Ok(written)
    }

    /// The `class` of the tag at `offset`. The author decides about each class that only some rows have.
    fn classes(
        &self,
        interview: &mut Interview,
        offset: usize,
        needed: &[(usize, String)],
    ) -> Result<String> {
        let of = |row: &Row| row.classes(offset);
        let own = &self.alike.twins[0];
        let (mut classes, mut forbids) = (Vec::new(), false);
        let mut is_open = self.allows_new(interview, "classes")?;
        for class in BTreeSet::from_iter(self.peers().iter().flat_map(of)) {
            let has = |row: &&Row| of(row).contains(&class);
            let shown = |row: &Row| if has(&row) { "present" } else { "absent" }.to_owned();
            let name = self.name(&format!("class.{class}"));
            if !interview.may_write(&class, customers(self.peers().iter().filter(has))) {
                is_open = true;
                continue;
            }
            let is_shared = self.peers().iter().all(|row| has(&row));
            let is_asked = !is_shared || interview.is_freed(&name) || interview.is_held(&name);
            let values = self.alike.twins.iter().map(|row| Some(shown(row))).collect();
            let other_rows = self.peers().iter().map(shown).collect();
            self.note(interview, &name, self.span.start + offset, Aspect::Class(class.clone()));
            let beside = Beside { name, values, other_rows, held: Some(shown(own)) };
            let is_optional = match is_asked {
                true => !interview.holds(beside)?,
                false => !needed.contains(&(offset, class.clone())),
            };
            if is_optional {
                classes.push(format!("{class}?"));
            } else if has(&own) {
                classes.push(class.clone());
            } else {
                forbids = true;
            }
        }
        // Four or more needed classes must have the page's order.
        classes.sort_by_cached_key(|class| of(own).iter().position(|it| it == class).unwrap_or(usize::MAX));
        // `{any}` would let in a class that the author holds to be absent.
        classes.extend((is_open && !forbids).then(|| ANY.to_owned()));
        let classes = classes.join(" ");
        let quote = if classes.contains('\'') { '"' } else { '\'' };
        Ok(if classes.is_empty() { classes } else { format!(" class={quote}{classes}{quote}") })
    }
}
