//! What a shape shows and tests, for the borrower's consent and the lender's report.

use std::collections::BTreeMap;

use jiff::civil::Date;

use crate::escapes::forms;
use crate::language::{Body, Field, Form, Home, Kind, List, Node, Shape, Take, Word};
use crate::rows::{PickedRows, Tie};
use crate::{Edition, Escapes, Found, Value};

const IN_ONE_ROW: &str = ", in one row";

/// A field as its author declared it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declared {
    /// Its key in `fields`.
    pub name: String,
    /// Its `type`.
    pub kind: &'static str,
    /// Whether a proof discloses its values.
    pub show: bool,
    /// The indices of the requests whose pages have it.
    pub requests: Vec<usize>,
    /// Whether it has a value for each taken row of a list.
    pub in_list: bool,
    /// Whether the borrower chooses those rows, and may leave others out.
    pub is_picked: bool,
    /// Whether its list may have no row, so that a bound on each value may be about none.
    pub may_have_none: bool,
    /// Whether a date, a word or an amount of its row decides which is picked.
    pub is_picked_by_test: bool,
    /// Which other fields have the same picked rows and which needn't, such as `, shared with kind`.
    pub ties: String,
    /// If the borrower picks its row, the other fields that must come from that row, or from one in or around it.
    pub tied: Vec<String>,
    /// Whether its type is `id`.
    pub is_id: bool,
    /// For a date, whether version 4 would ask for a `utc_offset` beside its `from`.
    pub lacks_zone: bool,
    /// Whether it is the `link`.
    pub is_link: bool,
    /// For an amount, the decimals in whose last a [`Value::Amount`](crate::Value::Amount) counts.
    pub decimals: u8,
    /// Its tests by their keys, such as `at_least` or `take`, each with its bound or its words.
    pub tests: BTreeMap<&'static str, Vec<String>>,
    /// All that a proof says of it, in English.
    pub sentence: String,
}

impl Declared {
    /// Whether a proof says more of it than that it fits its type.
    pub fn is_tested(&self) -> bool {
        !self.tests.is_empty()
    }
}

/// A test's key, its values, and its meaning in English.
type Test = (&'static str, Vec<String>, String);

impl Shape {
    /// The fields, in the order of their names.
    pub fn fields(&self) -> impl Iterator<Item = Declared> {
        let picked = PickedRows::of(self);
        self.fields.iter().enumerate().map(move |(index, field)| {
            let (requests, list) = match &field.home {
                Home::Requests(requests) => (requests.clone(), None),
                Home::List(list) => (vec![self.lists[*list].request], Some(&self.lists[*list])),
            };
            let (kind, decimals, tests) = tests(field);
            let past = (field.is_past && self.edition > Edition::V6).then_some("not in the future");
            let claims = Vec::from_iter(tests.iter().map(|test| test.2.as_str()).chain(past)).join(" and ");
            let claims = if claims.is_empty() { "is there" } else { &claims };
            let is_picked = picked.decide(index);
            let ties = if is_picked { self.ties(&picked, index) } else { String::new() };
            let tests_row = |(other, it): (usize, &Field)| {
                !matches!(it.kind, Kind::Name | Kind::Text | Kind::Id)
                    && picked.tie(index, other).is_some_and(|tie| tie != Tie::Apart)
            };
            let rows =
                list.map(|list| self.rows(list, is_picked)).or(is_picked.then(|| IN_ONE_ROW.to_owned()));
            let rows = rows.unwrap_or_default();
            Declared {
                sentence: format!("{} {claims}{rows}{ties}", field.name),
                name: field.name.clone(),
                kind,
                show: field.show,
                requests,
                in_list: list.is_some(),
                may_have_none: list.is_some_and(|list| list.least == 0),
                is_picked,
                is_picked_by_test: field.is_picked || self.fields.iter().enumerate().any(tests_row),
                ties,
                tied: (0..self.fields.len())
                    .filter(|&other| {
                        other != index && picked.tie(index, other).is_some_and(|it| it != Tie::Apart)
                    })
                    .map(|other| self.fields[other].name.clone())
                    .collect(),
                is_id: matches!(field.kind, Kind::Id),
                lacks_zone: field.lacks_zone(),
                is_link: field.is_link,
                decimals,
                tests: tests.into_iter().map(|(key, values, _)| (key, values)).collect(),
            }
        })
    }

    /// A value of the field `name` as people read it: decoded, and with nothing that a proof leaves to its prover.
    pub fn text_of(&self, name: &str, found: &Found) -> String {
        let field = self.field(name);
        let text = field.escapes.decode(&found.spelling).unwrap_or_default();
        let respelled = match &field.kind {
            Kind::Amount { like, .. } => like.respell(&found.spelling, &text),
            Kind::Date { like, .. } => like.respell(&text),
            _ => self.in_browser(name, found).ok(),
        };
        respelled.unwrap_or(text)
    }

    /// What a browser shows for a value of the field `name`. It fails if the value's bytes are no text in the page's
    /// charset, which only a script's JSON and the formats before 7 leave unchecked.
    pub fn in_browser(&self, name: &str, found: &Found) -> Result<String, blindnotary_text::Error> {
        let field = self.field(name);
        let request = &self.requests[match &field.home {
            Home::Requests(requests) => requests[0],
            Home::List(list) => self.lists[*list].request,
        }];
        let Value::Text(text) = &found.value else { return Ok(self.text_of(name, found)) };
        let Some(bytes) = field.escapes.bytes(&found.spelling).filter(|_| field.escapes != Escapes::None)
        else {
            return Ok(text.clone());
        };
        let spelling = request.charset.decode(&bytes)?.replace('\0', "");
        Ok(match &request.body {
            _ if !field.escapes.is_markup() => field.escapes.decode(&spelling).unwrap_or(spelling),
            // Only in CDATA can XML have an `&` without a `;`.
            Body::Frozen(body) if body.facts().is_xml && !spelling.contains(';') => spelling,
            Body::Outline(outline) if outline.is_xml() && !spelling.contains(';') => spelling,
            _ => blindnotary_text::unescape(spelling).into_owned(),
        })
    }

    fn field(&self, name: &str) -> &Field {
        self.fields.iter().find(|field| field.name == name).expect("the shape gave this value")
    }

    /// The values that pages must have, each with its place in the shape. A proof confirms them all. An outline's
    /// are left to [`Shape::confirmed`].
    pub fn constants(&self) -> Vec<(String, String)> {
        let mut constants = Vec::new();
        for (index, request) in self.requests.iter().enumerate() {
            constants.extend(self.table(index).into_iter().flat_map(|table| table.constants()));
            constants.extend(request.head.constants());
            constants.extend(request.body.json().into_iter().flat_map(Node::constants));
            constants.extend(request.body.frozen().into_iter().flat_map(|it| it.facts().constants));
        }
        constants
    }

    /// What the readers pass over in some page, in English, if anything. Rows that aren't taken don't count, and
    /// nor do a closed shape's [skips](Shape::skipped_values), which its author declared.
    pub fn unread(&self) -> Option<&'static str> {
        self.requests.iter().find_map(|request| match &request.body {
            Body::Frozen(body) => Some(body.facts().unread),
            Body::Json(node) => {
                (!self.is_closed && node.has_free_part()).then_some("whatever JSON has at each {any}")
            }
            Body::Outline(_) | Body::Document(_) => None,
        })
    }

    /// Whether a body of the request with this index is refused if it is cut short.
    pub fn shows_end(&self, request: usize) -> bool {
        match &self.requests[request].body {
            Body::Json(_) => true,
            Body::Frozen(body) => body.facts().shows_end,
            Body::Outline(outline) => outline.shows_end(),
            Body::Document(_) => false,
        }
    }

    /// Whether the end that such a body shows is its very end. A memo may follow any other last tag, or spell a
    /// last line, and could then pass for the next response.
    pub fn shows_very_end(&self, request: usize) -> bool {
        match &self.requests[request].body {
            Body::Json(_) => true,
            Body::Frozen(body) => body.facts().shows_very_end,
            Body::Outline(outline) => outline.shows_end(),
            Body::Document(_) => false,
        }
    }

    /// The charset in which the bodies of the request with this index are read.
    pub fn charset(&self, request: usize) -> blindnotary_text::Charset {
        self.requests[request].charset
    }

    /// Whether the request with this index has a list that takes all rows.
    pub fn takes_all(&self, request: usize) -> bool {
        self.lists.iter().any(|list| list.request == request && matches!(list.take, Take::All(_)))
    }

    /// Whether no response can meet both of the requests with these indices. It may fail to notice that.
    pub fn tells_apart(&self, earlier: usize, later: usize) -> bool {
        let [earlier, later] = [earlier, later].map(|index| &self.requests[index]);
        earlier.head.excludes(&later.head)
            || matches!((&earlier.body, &later.body), (Body::Json(one), Body::Json(other)) if one.excludes(other) || other.excludes(one))
    }

    /// Whether a proof ties the later pages of the request with this index to [their cursors](crate::Page).
    pub fn follows_cursor(&self, request: usize) -> bool {
        self.requests[request].cursor.as_ref().is_some_and(|cursor| cursor.is_proved)
            || self.table(request).is_some_and(|table| table.has_cursor())
    }

    /// Names the tested or shown fields that share the picked rows of the one with this index, and those that needn't.
    fn ties(&self, picked: &PickedRows, index: usize) -> String {
        let says_something = |field: &Field| field.show || !tests(field).2.is_empty();
        let own = &self.fields[index];
        let phrase = |(tie, words): (Tie, &str)| {
            let tied = self.fields.iter().enumerate().filter(|&(other, field)| {
                other != index
                    && says_something(field)
                    && picked.tie(index, other) == Some(tie)
                    && (tie != Tie::Apart || !own.is_link && !field.is_link)
            });
            let names = Vec::from_iter(tied.map(|(_, field)| field.name.as_str())).join(" and ");
            (says_something(own) && !names.is_empty()).then(|| format!(", {words} {names}"))
        };
        let wordings = [
            (Tie::Same, "shared with"),
            (Tie::Inside, "within that of"),
            (Tie::Beside, "under the same outer row as"),
            (Tie::Apart, "picked apart from"),
        ];
        wordings.into_iter().filter_map(phrase).collect()
    }

    fn rows(&self, list: &List, is_picked: bool) -> String {
        let List { least, most, .. } = list;
        let rows = match (least, most) {
            _ if !is_picked => format!(", in all rows, which are {least} to {most}"),
            (1, 1) => return IN_ONE_ROW.to_owned(),
            _ => format!(", in {least} to {most} rows"),
        };
        rows + &list
            .distinct
            .map(|id| format!(", each with its own {}", self.fields[id].name))
            .unwrap_or_default()
    }
}

impl Node {
    /// Whether `other` refuses something that this needs.
    fn excludes(&self, other: &Self) -> bool {
        match (&self.form, &other.form) {
            (Form::Object(ours), Form::Object(theirs)) => {
                ours.iter().filter(|it| it.1.is_needed()).any(|(key, node)| {
                    let twin = theirs.iter().find(|it| it.0 == *key);
                    twin.is_none_or(|(_, twin)| node.excludes(twin))
                })
            }
            (Form::Object(_), Form::Items(_) | Form::Rows { key: None, .. }) => true,
            (Form::Text(ours), Form::Text(theirs)) => forms(ours).is_disjoint(&forms(theirs)),
            (Form::Bare(ours), Form::Bare(theirs)) => ours != theirs,
            _ => false,
        }
    }

    /// Whether any value in it is free, as a cursor that isn't proved is, or the keys of any rows are.
    fn has_free_part(&self) -> bool {
        let mut has_any = false;
        self.clone().visit(&mut |node| {
            has_any |= match &node.form {
                Form::Rows { key: Some(key), .. } => key.is_free(),
                Form::Cursor(cursor) => !cursor.is_proved,
                _ => node.is_free(),
            };
        });
        has_any
    }

    #[doc(hidden)]
    pub fn constants(&self) -> Vec<(String, String)> {
        let mut constants = Vec::new();
        self.clone().visit(&mut |node| match &node.form {
            Form::Text(text) => constants.push((node.place.clone(), format!("{text:?}"))),
            Form::Bare(text) => constants.push((node.place.clone(), text.clone())),
            Form::Items(items) if items.is_empty() => constants.push((node.place.clone(), "[]".to_owned())),
            _ => {}
        });
        constants
    }
}

/// The field's type, decimals and tests.
fn tests(field: &Field) -> (&'static str, u8, Vec<Test>) {
    let bound = |key, meaning: &str, bound: String| (key, vec![bound.clone()], format!("{meaning} {bound}"));
    match &field.kind {
        Kind::Name => ("name", 0, Vec::new()),
        Kind::Text => ("text", 0, Vec::new()),
        Kind::Id => ("id", 0, Vec::new()),
        Kind::Word { take, skip } => {
            let tests = [("take", "is", take), ("skip", "leaves its row out only if it is", skip)];
            let tests = tests.into_iter().filter(|test| !test.2.is_empty()).map(|(key, meaning, words)| {
                (
                    key,
                    words.iter().map(Word::declared).collect(),
                    format!("{meaning} {}", Word::listed(words)),
                )
            });
            ("word", 0, tests.collect())
        }
        Kind::Date { within, .. } => {
            let tests = [("from", "is on or after", within.start()), ("to", "is on or before", within.end())];
            let tests = tests.into_iter().filter(|test| ![Date::ZERO, Date::MAX].contains(test.2));
            ("date", 0, tests.map(|(key, meaning, day)| bound(key, meaning, day.to_string())).collect())
        }
        Kind::Amount { like, each, total } => {
            let tests = [
                ("at_least", "is at least", each.start()),
                ("at_most", "is at most", each.end()),
                ("sum_at_least", "totals at least", total.start()),
                ("sum_at_most", "totals at most", total.end()),
            ];
            let tests = tests.into_iter().filter(|test| ![i128::MIN, i128::MAX].contains(test.2));
            let tests =
                tests.map(|(key, meaning, units)| bound(key, meaning, decimal(*units, like.decimals)));
            ("amount", like.decimals, tests.collect())
        }
    }
}

/// A plain number, such as `-1234.50`, for an amount in units of its last decimal.
pub fn decimal(units: i128, decimals: u8) -> String {
    let mut digits = format!("{:01$}", units.unsigned_abs(), usize::from(decimals) + 1);
    if decimals > 0 {
        digits.insert(digits.len() - usize::from(decimals), '.');
    }
    if units < 0 { format!("-{digits}") } else { digits }
}
