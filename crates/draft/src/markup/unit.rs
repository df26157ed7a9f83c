//! Writing a unit's row: its tags and classes, and what its author decides about each text and attribute.

use std::{collections::BTreeSet, ops::Range};

use blindnotary_shape::markup::Dialect;

use super::rows::{Alike, Part, Row, Spot, customers};
use crate::{
    Beside, Kind, Pointer, Result,
    interview::{Decision, Interview},
    wording::{ANY, Texts},
};

pub struct Unit<'t, 'p> {
    /// Its tokens in the first customer's page.
    pub span: Range<usize>,
    /// The first gives the unit its name.
    pub fields: Vec<(&'p Pointer, Spot)>,
    pub alike: Alike<'t>,
}

/// A constant, as markup in a shape spells it.
pub fn escape(text: &str) -> String {
    let spell = |c: char| if "&<>'{}".contains(c) { format!("&#{};", u32::from(c)) } else { c.to_string() };
    text.chars().map(spell).collect()
}

impl<'t> Unit<'t, '_> {
    /// What an answer calls this `part` of the unit.
    pub fn name(&self, part: &str) -> String {
        format!("{}.{part}", self.fields[0].0.name)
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
        let mut row = String::new();
        let mut texts = 0;
        for (offset, token) in self.span.clone().enumerate() {
            let tag = tree.tag(token);
            interview.must_write(&tag.name, self.alike.twins.len())?;
            // Another customer's cell may have a text, though these customers' are empty.
            let is_cell = (tag.name == "td" || tree.dialect == Dialect::Xml)
                && !tag.is_end
                && tree.span(token).skip(1).all(|it| tree.tag(it).is_end);
            row += &match (tag.is_end, tag.is_empty && !is_cell) {
                (true, _) => format!("</{}>", tag.name),
                (_, true) => format!("<{}{}/>", tag.name, self.attributes(interview, offset)?),
                _ => format!("<{}{}>", tag.name, self.attributes(interview, offset)?),
            };
            let has_text = tree.texts_of(&self.span).contains(&token)
                && self.peers().iter().any(|row| !row.tree.text(row.start + offset).is_empty());
            if tree.is_raw(token) {
                row += ANY;
            } else if is_cell || has_text {
                texts += 1;
                row += &self.texts(self.name(&format!("text{texts}")), offset, None).decide(interview)?;
            }
            if is_cell && tag.is_empty {
                row += &format!("</{}>", tag.name);
            }
        }
        Ok(row)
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

    /// The attributes of the tag at `offset`. Those that aren't listed are free, but for `style` and `hidden`.
    fn attributes(&self, interview: &mut Interview, offset: usize) -> Result<String> {
        let tree = self.alike.twins[0].tree;
        let token = self.span.start + offset;
        let number = (self.span.start..=token).filter(|&it| !tree.tag(it).is_end).count();
        let attributes = self.peers().iter().flat_map(|row| &row.tree.tag(row.start + offset).attributes);
        let has_field =
            self.fields.iter().any(|(_, it)| it.token == token && matches!(it.part, Part::Text(Some(_), _)));
        let mut written = self.classes(interview, offset)?;
        for name in BTreeSet::from_iter(attributes.map(|it| it.0.as_str()).filter(|&name| name != "class")) {
            let has = |row: &&Row| row.tree.attribute(row.start + offset, name).is_some();
            let texts = self.texts(self.name(&format!("{name}{number}")), offset, Some(name));
            let own = texts.customers[0].clone();
            let is_equal = !own.is_empty() && texts.customers.iter().all(|it| *it == own);
            let is_checked = matches!(name, "style" | "hidden");
            let may_matter = is_checked
                || name == "alt"
                || interview.is_held(&texts.name)
                || !texts.fields.is_empty()
                || tree.dialect == Dialect::Xml
                || is_equal && (has_field || name == "id" || name.starts_with("data-"));
            if !may_matter || !interview.may_write(name, customers(self.peers().iter().filter(has))) {
                continue;
            }
            // Like a class, an id names the element. One with a number may count rows instead.
            let is_name = name == "id"
                && is_equal
                && texts.fields.is_empty()
                && !own.contains(|c: char| c.is_ascii_digit());
            let value = match is_name && texts.customers.len() > 1 && !interview.is_freed(&texts.name) {
                true => escape(&own),
                false => texts.decide(interview)?,
            };
            if value != ANY || is_checked {
                written += &format!(" {name}='{}'", value.replace('\'', "&#39;"));
            }
        }
        Ok(written)
    }

    /// The `class` of the tag at `offset`. The author decides about each class that only some rows have.
    fn classes(&self, interview: &mut Interview, offset: usize) -> Result<String> {
        let of = |row: &Row| {
            let values = row.tree.tag(row.start + offset).attributes.iter().filter(|it| it.0 == "class");
            Vec::from_iter(
                values.flat_map(|it| Vec::from_iter(it.1.written().split_whitespace().map(str::to_owned))),
            )
        };
        let own = &self.alike.twins[0];
        let (mut classes, mut is_open) = (Vec::new(), false);
        for class in BTreeSet::from_iter(self.peers().iter().flat_map(of)) {
            let has = |row: &&Row| of(row).contains(&class);
            let shown = |row: &Row| if has(&row) { "present" } else { "absent" }.to_owned();
            let name = self.name(&format!("class.{class}"));
            if !interview.may_write(&class, customers(self.peers().iter().filter(has))) {
                is_open = true;
                continue;
            }
            let varies = !self.peers().iter().all(|row| has(&row)) || interview.is_freed(&name);
            let values = self.alike.twins.iter().map(|row| Some(shown(row))).collect();
            let other_rows = self.peers().iter().map(shown).collect();
            let beside = Beside { name, values, other_rows, held: Some(shown(own)) };
            if varies && matches!(interview.decide(beside)?, Decision::Free) {
                classes.push(format!("{class}?"));
            } else if has(&own) {
                classes.push(class.clone());
            }
        }
        // Four or more needed classes must have the page's order.
        classes.sort_by_cached_key(|class| of(own).iter().position(|it| it == class).unwrap_or(usize::MAX));
        classes.extend(is_open.then(|| ANY.to_owned()));
        let classes = classes.join(" ");
        let quote = if classes.contains('\'') { '"' } else { '\'' };
        Ok(if classes.is_empty() { classes } else { format!(" class={quote}{classes}{quote}") })
    }
}
