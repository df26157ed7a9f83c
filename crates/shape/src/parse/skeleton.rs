//! The skeleton of a JSON page, with its lists.

use std::collections::BTreeMap;

use super::source::{Object, Source};
use super::{Paging, list};
use crate::json::Inside;
use crate::language::{Cursor, End, Form, Node, Shape, Take};
use crate::{Escapes, ShapeError};

/// Parses the skeleton of the next request of `shape`, to which it adds its lists and its fields' homes.
pub fn parse(
    shape: &mut Shape,
    json: &Source,
    lists: Object,
    paging: &mut Paging,
) -> Result<Node, ShapeError> {
    json.require(!matches!(json.json.inside, Inside::Nothing), "expected an object or a list")?;
    let has_pages = paging.most_pages > 1;
    let mut parser = Parser { shape, lists: BTreeMap::new(), ends: BTreeMap::new(), cursor: None, has_pages };
    for (pointer, source) in lists.members {
        let (list, evidence) = list::parse(&source, parser.shape)?;
        let index = parser.shape.lists.len();
        if let Some(evidence) = evidence {
            let place = json.place.clone() + &evidence.text()?;
            evidence.require(!parser.ends.contains_key(&place), "another list ends by this key")?;
            parser.shape.end_flags.extend((list.take == Take::All(End::Flag)).then(|| place.clone()));
            parser.ends.insert(place, (index, evidence));
        }
        let ends = list.take == Take::All(End::Cursor);
        source.require(!ends || paging.cursor.is_some(), "the request has no `cursor`")?;
        if let (Some(cursor), Take::All(_)) = (&mut paging.cursor, list.take) {
            cursor.is_proved = true;
            cursor.ends |= ends;
        }
        parser.shape.lists.push(list);
        parser.lists.insert(json.place.clone() + &pointer, (index, source));
    }
    parser.cursor = paging.cursor.clone();

    let node = parser.node(json, Within { list: None, escapes: Escapes::Json, is_unread: false })?;
    if let Some((_, source)) = parser.lists.values().next() {
        return Err(source.error("`json` has no list with a row at this pointer"));
    }
    if let Some((_, source)) = parser.ends.values().next() {
        return Err(source.error(
            "expected a pointer into `json`: to a constant outside the list's rows for a flag, or to a free value \
             outside lists for a count",
        ));
    }
    if let Some(cursor) = parser.cursor {
        return Err(ShapeError::new(
            &cursor.field.place,
            "`json` must have this name in braces, outside lists",
        ));
    }
    Ok(node)
}

/// Puts a page's skeleton inside the request's `guard`, if it has one.
pub fn guarded(node: Node, request: &mut Object) -> Result<Node, ShapeError> {
    let Some(source) = request.members.remove("guard") else { return Ok(node) };
    let text = source.text()?;
    let (before, after) =
        text.split_once("{json}").ok_or_else(|| source.error("expected a text such as while(1);{json}"))?;
    let texts = [before, after].map(|text| text.trim_ascii().to_owned());
    source.require(!texts.concat().contains(char::is_control), "a guard can't have control characters")?;
    let form = Form::Guarded(texts, node.into());
    Ok(Node { place: source.place, form })
}

/// The places of `root` that its request has under `held`, with all inside them. A cursor's key is then needed.
pub fn hold(root: &mut Node, held: &Source) -> Result<Vec<String>, ShapeError> {
    let start = if let Form::Guarded(_, inner) = &root.form { &inner.place } else { &root.place }.clone();
    let mut places = Vec::new();
    for source in held.items(MAX_ITEMS)? {
        let (place, mut is_known) = (start.clone() + &source.text()?, false);
        let outer = place.rsplit_once('/').map(|it| it.0);
        root.visit(&mut |node| {
            is_known |=
                node.place == place || Some(&*node.place) == outer && matches!(node.form, Form::Object(_));
            places.extend(node.place.starts_with(&format!("{place}/")).then(|| node.place.clone()));
            if let Form::Cursor(cursor) = &mut node.form {
                cursor.is_needed |= node.place == place;
            }
        });
        source.require(
            is_known,
            "expected a pointer into `json`, or to a key that one of its objects must lack",
        )?;
        places.push(place);
    }
    Ok(places)
}

struct Parser<'a> {
    shape: &'a mut Shape,
    /// The lists that haven't been met yet, by their places in the skeleton, with their indices.
    lists: BTreeMap<String, (usize, Source<'a>)>,
    /// The flags and counts that haven't been met yet, by their places, with their lists' indices.
    ends: BTreeMap<String, (usize, Source<'a>)>,
    /// The cursor, until it is met.
    cursor: Option<Cursor>,
    has_pages: bool,
}

/// What a value stands in.
#[derive(Clone, Copy)]
struct Within {
    /// The list of the nearest row.
    list: Option<usize>,
    escapes: Escapes,
    /// Whether it is inside `{or}` or a repeated item, where nothing can be read.
    is_unread: bool,
}

impl Parser<'_> {
    fn node(&mut self, source: &Source, within: Within) -> Result<Node, ShapeError> {
        let mut form = match &source.json.inside {
            Inside::Members(_) => self.object(source, within)?,
            Inside::Items(items) if items.is_empty() => Form::Items(Vec::new()),
            Inside::Items(_) if self.lists.contains_key(&source.place) => {
                let rows =
                    source.items(1).map_err(|_| source.error("a list has one row, which stands for all"))?;
                self.rows(source, None, &rows[0], within)?
            }
            Inside::Items(items) if self.shape.is_closed && items.last().is_some_and(|it| it.raw == MORE) => {
                let items = source.items(2).ok().filter(|items| items.len() == 2);
                let items = items.ok_or_else(|| source.error("{more} follows a list's only item"))?;
                Form::Each { has_keys: false, item: self.unread(&items[0], within)?.into() }
            }
            Inside::Items(_) => {
                let items = source.items(MAX_ITEMS)?;
                let items: Vec<Node> =
                    items.iter().map(|item| self.node(item, within)).collect::<Result<_, _>>()?;
                // Only an object has a mark that tells which page a cursor is on.
                let has_cursor = items.iter().any(|item| matches!(item.form, Form::Cursor(_)));
                source.require(!has_cursor, "a cursor must be the value of a key")?;
                Form::Items(items)
            }
            Inside::Nothing if source.json.quoted().is_some() => {
                self.string(source, &source.text()?, within)?
            }
            Inside::Nothing => {
                source.require(source.json.raw.len() <= 32, "a constant number may have 32 bytes")?;
                Form::Bare(source.json.raw.to_owned())
            }
        };
        if let Some(end) = self
            .ends
            .get(&source.place)
            .map(|it| it.0)
            .filter(|_| !within.is_unread)
            .and_then(|it| self.end(it, &form, within))
        {
            self.ends.remove(&source.place);
            form = end;
        }
        Ok(Node { place: source.place.clone(), form })
    }

    /// What `form` becomes as the evidence of the end of `list`, if it can be that.
    fn end(&mut self, list: usize, form: &Form, within: Within) -> Option<Form> {
        let lists = &mut self.shape.lists;
        let is_around =
            within.list.is_none_or(|it| lists[list].place.starts_with(&format!("{}~1", lists[it].place)));
        match (lists[list].take, form, within.list) {
            (Take::All(End::Count), Form::Free | Form::Scalar, None) => Some(Form::Count(list)),
            (Take::All(End::Flag), Form::Bare(text), None)
                if self.has_pages && text.parse::<bool>().is_ok() =>
            {
                lists[list].take = Take::All(End::LastFlag(text.parse().ok()?));
                Some(Form::Flag(list))
            }
            (Take::All(End::Flag), Form::Text(_) | Form::Bare(_), _) if is_around => Some(form.clone()),
            _ => None,
        }
    }

    fn object(&mut self, source: &Source, within: Within) -> Result<Form, ShapeError> {
        let declared = source.object()?.members;
        let mut members = Vec::new();
        for (key, value) in &declared {
            if !key.contains(['{', '}']) {
                members.push((key.clone(), self.node(value, within)?));
                continue;
            }
            value.require(declared.len() == 1, "a key in braces must be its object's only key")?;
            if self.shape.is_closed && key == "{or}" {
                return self.either(value, within);
            }
            if self.shape.is_closed && key == "{value}" && !self.lists.contains_key(&source.place) {
                return Ok(Form::Each { has_keys: true, item: self.unread(value, within)?.into() });
            }
            if key != "{json}" {
                return self.rows(source, Some(key), value, within);
            }
            value.require(within.escapes == Escapes::Json, "{json} can't be inside another")?;
            value.require(!matches!(value.json.inside, Inside::Nothing), "expected an object or a list")?;
            return Ok(Form::Quoted(
                self.node(value, Within { escapes: Escapes::JsonTwice, ..within })?.into(),
            ));
        }
        Ok(Form::Object(members))
    }

    /// A part that a page may have any number of times.
    fn unread(&mut self, source: &Source, within: Within) -> Result<Node, ShapeError> {
        let mut node = self.node(source, Within { is_unread: true, ..within })?;
        node.loosen();
        Ok(node)
    }

    /// The options of `{or}`.
    fn either(&mut self, source: &Source, within: Within) -> Result<Form, ShapeError> {
        let (absent, declared): (Vec<_>, Vec<_>) =
            source.items(MAX_OPTIONS)?.into_iter().partition(|it| it.json.raw == ABSENT);
        source.require(!declared.is_empty(), "expected an option besides {absent}")?;
        let mut options: Vec<Node> = Vec::new();
        for source in declared {
            let option = self.node(&source, Within { is_unread: true, ..within })?;
            let start = option.start().ok_or_else(|| {
                source.error("an option is null, true, false, {value}, {absent}, a list or an object")
            })?;
            source.require(
                !options.iter().filter_map(Node::start).any(|it| it.overlaps(start)),
                "{or} may have one list and one object, and {value} already allows null, true and false",
            )?;
            options.push(option);
        }
        let either = Form::Either(options);
        Ok(match absent.is_empty() {
            true => either,
            false => Form::Optional(Node { place: source.place.clone(), form: either }.into()),
        })
    }

    fn rows(
        &mut self,
        source: &Source,
        key: Option<&str>,
        row: &Source,
        outer: Within,
    ) -> Result<Form, ShapeError> {
        source.require(!outer.is_unread, UNREAD)?;
        let declared = self.lists.remove(&source.place);
        let (list, _) = declared.ok_or_else(|| source.error("`lists` must say which of its rows to take"))?;
        self.shape.lists[list].parent = outer.list;
        let within = Within { list: Some(list), ..outer };
        let key = key.map(|key| self.string(row, key, within)).transpose()?;
        let key = key.map(|form| Box::new(Node { place: row.place.clone(), form }));
        let node = self.node(row, within)?;
        self.shape.lists[list].skips = !node.skipped(self.shape).is_free();
        // The byte after a row counts it, and so can't also end a number.
        row.require(
            self.shape.lists[list].most_tallied().is_none() || !matches!(row.json.inside, Inside::Nothing),
            "a row that is counted must be an object or a list",
        )?;
        Ok(Form::Rows { list, key, row: node.into() })
    }

    fn string(&mut self, source: &Source, text: &str, within: Within) -> Result<Form, ShapeError> {
        if !text.contains(['{', '}']) {
            return Ok(Form::Text(text.to_owned()));
        }
        let name = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or_default();
        match (name, self.shape.is_closed) {
            ("any", false) | ("skip", true) => return Ok(Form::Free),
            ("value", true) => return Ok(Form::Scalar),
            ("any", true) => {
                return Err(source.error(
                    "version 4 has no {any}. Write {value} for a string, a number, true, false or null. Describe an \
                     object or a list, or write {skip} to pass over it",
                ));
            }
            _ => source.require(!within.is_unread, UNREAD)?,
        }
        if let Some(cursor) = self.cursor.clone().filter(|_| within.list.is_none()) {
            let parameter =
                text.strip_prefix('?').and_then(|it| it.strip_suffix(&format!("={{{}}}", cursor.field.name)));
            let is_key =
                |key: &str| key.len() <= 40 && key.chars().all(|c| c.is_ascii_graphic() && !"&=".contains(c));
            source.require(
                parameter.is_none_or(|key| is_key(key) && within.escapes == Escapes::Json),
                "expected a query's key of up to 40 bytes, as the address spells it, outside {json}",
            )?;
            if parameter.is_some() || cursor.field.name == name {
                self.cursor = None;
                return Ok(Form::Cursor(Cursor { parameter: parameter.map(str::to_owned), ..cursor }.into()));
            }
        }
        let field = self.shape.place_field(name, within.list, within.escapes);
        field.map(Form::Field).map_err(|cause| source.error(cause))
    }
}

/// The most items of a list that isn't one of rows.
const MAX_ITEMS: usize = 128;

/// The most options of `{or}`: three literals, a list, an object, and the key's absence.
const MAX_OPTIONS: usize = 6;

const MORE: &str = "\"{more}\"";
const ABSENT: &str = "\"{absent}\"";
const UNREAD: &str = "nothing inside {or}, {more} or an object of free keys can be read. To read rows, name their list in `lists`";
