//! Markup and CSV as bodies of a shape.

use std::collections::BTreeSet;
use std::sync::Arc;

use blindnotary_shape::compile::layout::Layout;
use blindnotary_shape::frozen::{Facts, Frozen};
use blindnotary_shape::interpret::Matched;
use blindnotary_shape::language::Home;
use blindnotary_shape::parse::is_html;
use blindnotary_shape::parse::source::{Object, Source};
use blindnotary_shape::rows::{PickedRows, fields_in};
use blindnotary_shape::{Cut, Edition, NewName, Shape, ShapeError, Unmet};
use blindnotary_zk::relation::reading::{Reader, ReadingError};

use crate::compile::{self, Target};
use crate::csv::{self, Csv};
use crate::language::{Content, Markup};
use crate::{Dialect, read};

/// Like [`Shape::parse`], but a request may have `markup` or `csv`.
pub fn parse(text: &str) -> Result<Shape, ShapeError> {
    parse_as(text, Edition::V7)
}

/// Like [`parse()`], in any edition.
pub fn parse_as(text: &str, edition: Edition) -> Result<Shape, ShapeError> {
    Shape::parse_with(text, edition, |shape, source, (request, content_type), paging| {
        Ok(if let Some(units) = request.members.remove("markup") {
            let dialect = dialect(request, source, content_type, shape.edition)?;
            Some(Arc::new(crate::parse::parse(shape, &units, request, dialect, paging)?))
        } else if let Some(csv) = request.members.remove("csv") {
            Some(Arc::new(Csv::parse(shape, &csv, content_type)?))
        } else {
            None
        })
    })
}

fn dialect(
    request: &mut Object,
    source: &Source,
    content_type: &str,
    edition: Edition,
) -> Result<Dialect, ShapeError> {
    if edition == Edition::V5 {
        return Ok(Dialect::of(content_type));
    }
    Ok(if is_html(request, source, content_type)? { Dialect::Html } else { Dialect::Xml })
}

impl Frozen for Markup {
    fn facts(&self) -> Facts {
        let is_html = self.dialect == Dialect::Html;
        let doubt = match () {
            _ if self.takes_all() => Some("the page may have had rows that its list of `all` left unread"),
            _ if self.holds_tag_as_text() => {
                Some("an element whose name starts with no ASCII letter was read as text")
            }
            _ => None,
        };
        let fields = |only_of_all: bool| {
            self.units
                .iter()
                .filter(|it| it.takes_all || !only_of_all)
                .flat_map(|it| it.row.fields())
                .collect()
        };
        Facts {
            constants: self.constants.clone(),
            unread: "the markup outside its rows",
            is_html,
            is_xml: !is_html,
            has_low_delimiters: is_html,
            shows_end: self.last_tag.is_some(),
            shows_very_end: self.last_tag.as_deref() == Some("html"),
            cut: match (self.takes_all(), self.last_tag.is_some()) {
                (false, false) => Cut::IsHarmlessAfter(b'>'),
                // In HTML more rows may follow any inner tag, and would refuse the page.
                (true, shows_end) if is_html || !shows_end => Cut::Misleads,
                _ => Cut::Shows,
            },
            picks: self.picks(),
            fields: fields(false),
            fields_of_all: fields(true),
            guards_places: self.units.iter().any(|unit| unit.is_direct || unit.other_amounts.is_some()),
            doubt: doubt.map(|cause| ShapeError::new(&self.place, cause)),
        }
    }

    fn read(&self, shape: &Shape, page: &[u8], picks: Option<&[usize]>) -> Result<Matched, Unmet> {
        read::read(shape, self, page, picks)
    }

    fn reader(&self, shape: &Shape, layout: &mut Layout, request: usize) -> Result<Reader, ReadingError> {
        compile::reader(Target { shape, layout, request }, self)
    }

    fn finish(&self, layout: &mut Layout) -> Result<(), ReadingError> {
        compile::sight::add(layout)
    }

    fn picks_in_copies(&self, shape: &Shape) -> usize {
        self.judged(shape).most
    }

    fn kinds_of_skipped(&self, list: usize) -> usize {
        self.units.iter().find(|it| it.list == Some(list)).map_or(1, |it| it.skips.len())
    }

    fn ignoring(&self, new: &NewName) -> Option<Arc<dyn Frozen>> {
        let mut markup = self.clone();
        markup.ignore(new).then(|| Arc::new(markup) as _)
    }

    fn check_names(&self, shape: &Shape) -> Result<(), ShapeError> {
        self.check_ignored(shape)
    }

    fn picking_from(&self, list: usize) -> Arc<dyn Frozen> {
        let mut markup = self.clone();
        for unit in &mut markup.units {
            unit.list = Some(list);
            unit.takes_all = false;
            unit.likeness = None;
            unit.other_amounts = None;
        }
        Arc::new(markup)
    }

    fn add_rows(&self, shape: &Shape, picked: &mut PickedRows, request: usize) {
        for unit in &self.units {
            let mut fields = BTreeSet::from_iter(unit.row.fields());
            for part in &unit.row.parts {
                let Content::Script(script) = &part.content else { continue };
                picked.add_lists(request, &script.json);
                // The language lets a list take all in a script that has an id, and so takes that for the only one.
                let is_of_list = |field: &usize| {
                    unit.row.names_its_script() && matches!(shape.fields[*field].home, Home::List(_))
                };
                fields.extend(fields_in(&script.json).into_iter().filter(|field| !is_of_list(field)));
            }
            picked.add(request, unit.list, fields);
        }
    }
}

impl Frozen for Csv {
    fn facts(&self) -> Facts {
        let shows_end = self.last_line.is_some();
        let doubt = "a row may have stood under other titles, or quotes may have hidden one";
        Facts {
            constants: self.constants.clone(),
            unread: "the free cells and lines of CSV",
            is_html: false,
            is_xml: false,
            has_low_delimiters: self.separator < b'@',
            shows_end,
            shows_very_end: false,
            cut: match () {
                _ if shows_end => Cut::Shows,
                _ if self.takes_all => Cut::Misleads,
                _ => Cut::IsHarmlessAfter(b'\n'),
            },
            picks: self.picks(),
            fields: self.fields().collect(),
            fields_of_all: Vec::new(),
            guards_places: false,
            doubt: Some(ShapeError::new(&self.place, doubt)),
        }
    }

    fn read(&self, shape: &Shape, page: &[u8], picks: Option<&[usize]>) -> Result<Matched, Unmet> {
        csv::read::read(shape, self, page, picks)
    }

    fn reader(&self, shape: &Shape, layout: &mut Layout, request: usize) -> Result<Reader, ReadingError> {
        csv::compile::reader(Target { shape, layout, request }, self)
    }

    fn finish(&self, layout: &mut Layout) -> Result<(), ReadingError> {
        compile::sight::add(layout)
    }

    fn kinds_of_skipped(&self, _: usize) -> usize {
        Csv::kinds_of_skipped(self)
    }

    fn picking_from(&self, list: usize) -> Arc<dyn Frozen> {
        let mut csv = self.clone();
        csv.list = csv.list.or(Some(list));
        Arc::new(csv)
    }

    fn add_rows(&self, _: &Shape, picked: &mut PickedRows, request: usize) {
        picked.add(request, self.list, self.fields().collect());
    }
}
