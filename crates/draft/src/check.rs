//! The last step of drafting a request: the interpreter that defines a shape's meaning reads the samples with it.
//!
//! Nothing here trusts how the shape was made. Every sample must fit, every value that a prover could take must be one
//! that the author meant, and every spoiled copy of a sample must be refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use blindnotary_shape::{Found, Offer, Page, Shape, Unmet, decimal};
use serde_json::{Map, Value, json};

use crate::{
    Beside, Error, Kind, Pointer, Reading, Result, calendar, charset,
    draft::{Body, ONE_CUSTOMER},
    file,
    interview::Interview,
    lengths, totals,
    unheld::{self, Surroundings},
    unshared,
};

/// What stands in a spoiled sample for a value that is held.
pub const SPOILED: &str = "Qzx";

/// Parts of a page, each with what replaces it. They are in order, and don't overlap.
pub type Edits = Vec<(Range<usize>, Vec<u8>)>;

/// What the author meant by pointing, in the terms of the pages' format.
pub trait Meant {
    /// Adds to a body's `keys` what only reading the samples shows. `read` gives what each fails under some keys.
    fn complete(
        &mut self,
        _: &mut Interview,
        _keys: &mut Value,
        _read: &dyn Fn(&Value) -> Vec<Option<Unmet>>,
    ) -> Result<()> {
        Ok(())
    }

    /// Adds to a body's `keys` what keeps out other rows than those that the `samples` offer under them.
    fn confine(&self, _: &mut Interview, _keys: &mut Value, _samples: &Samples) -> Result<()> {
        Ok(())
    }

    /// Puts to the author each pick that the samples offer, and that isn't plainly meant.
    fn review(&self, interview: &mut Interview, samples: &Samples) -> Result<()>;

    /// The changes to the first customer's page that the shape must not let pass.
    fn spoils(&self, samples: &Samples) -> Vec<Spoil>;

    /// What all samples have around each amount that a borrower would like to be large.
    fn surroundings(&self, _: &Interview, _: &Samples) -> Vec<Surroundings> {
        Vec::new()
    }

    /// For each unit of markup, the least `nesting` that the samples need.
    fn nestings(&self) -> Vec<usize> {
        Vec::new()
    }
}

/// A change to the first customer's page.
pub struct Spoil {
    /// A field of the rows that it concerns.
    pub field: String,
    pub change: Change,
    pub edits: Edits,
}

/// What a [`Spoil`] does.
pub enum Change {
    /// It takes away the value that was pointed at.
    Pointed,
    /// It changes the value that is held under this name.
    Held(String),
    /// It puts a row where a list of all has its titles.
    RowForTitles,
    /// It takes every row out of a list of all.
    NoRows,
}

/// The customers' pages, as a shape without bounds reads them.
pub struct Samples<'a> {
    pub shape: &'a Shape,
    pub pages: &'a [Page<&'a [u8]>],
    /// The keys that the author has left out, and for which a sample's verdict may be `changed`.
    omitted: Vec<String>,
    /// For each customer.
    offers: Vec<Vec<Offer>>,
}

impl<'a> Samples<'a> {
    pub fn new(shape: &'a Shape, pages: &'a [Page<&'a [u8]>], interview: &Interview) -> Self {
        let samples = Self { shape, pages, omitted: interview.omitted.clone(), offers: Vec::new() };
        let offers =
            (0..pages.len()).map(|customer| samples.offers_of(customer, pages[customer].body)).collect();
        Self { offers, ..samples }
    }

    /// What a customer's page offers for `field`.
    pub fn offered<'s>(&'s self, customer: usize, field: &'s str) -> impl Iterator<Item = &'s Offer> {
        self.offers[customer].iter().filter(move |offer| offer.field == field)
    }

    /// What a customer's page would offer if it had this `body`.
    pub fn offers_of(&self, customer: usize, body: &[u8]) -> Vec<Offer> {
        let mut offers = self.shape.offers(0, &Page { body, ..self.pages[customer] });
        offers.retain(|offer| offer.new_names.iter().all(|new| self.omitted.contains(&new.name)));
        offers
    }

    /// What a customer's page would offer if any word were taken.
    pub fn untested_offers(&self, customer: usize) -> Vec<Offer> {
        self.shape.without_tests().offers(0, &self.pages[customer])
    }

    /// A customer's page after some `edits`.
    pub fn edited(&self, customer: usize, edits: &Edits) -> Vec<u8> {
        let body = self.pages[customer].body;
        let mut edited = Vec::new();
        let mut at = 0;
        for (range, text) in edits {
            edited.extend(&body[at..range.start]);
            edited.extend(text);
            at = range.end;
        }
        edited.extend(&body[at..]);
        edited
    }

    /// Whether the first customer's page offers as many values for `field` after some `edits`.
    pub fn keeps_rows(&self, field: &str, edits: &Edits) -> bool {
        let after = self.offers_of(0, &self.edited(0, edits));
        after.iter().filter(|offer| offer.field == field).count() >= self.offered(0, field).count()
            && self.offers[0].iter().all(|before| after.iter().any(|it| it.field == before.field))
    }

    fn check_refused(&self, interview: &Interview, Spoil { field, change, edits }: &Spoil) -> Result<()> {
        let body = self.edited(0, edits);
        let before = self.offered(0, field).count();
        let after = self.offers_of(0, &body).iter().filter(|offer| offer.field == *field).count();
        let is_met = || self.shape.pick(&[vec![Page { body: &body[..], ..self.pages[0] }]]).is_ok();
        Err(match change {
            Change::Pointed if after >= before => unread(field),
            Change::Held(name) if after >= before => Error(format!(
                "holding {name} has no effect: {field} is still read if the page has something else there. Say what \
                 it must be, or free it"
            )),
            Change::RowForTitles if after == before => Error(format!(
                "a limit on {field} needs every row, but a first row would pass for the titles, and go unread. The \
                 list needs titles that every customer has"
            )),
            Change::NoRows if interview.needs_row(field) && is_met() => {
                Error(format!("a page without rows would meet the lower bound on {field}"))
            }
            _ => return Ok(()),
        })
    }
}

/// The error for a shape that doesn't take the very value that was pointed at.
pub fn unread(field: &str) -> Error {
    Error(format!("with these answers, the template refuses the row in which you point at {field}"))
}

/// What a shape makes of the samples.
pub struct Checked {
    /// One for each customer.
    pub readings: Vec<Reading>,
    /// For each customer, each value that a prover could give a field that was pointed at, with its rows.
    pub picks: Vec<BTreeSet<(String, Vec<usize>)>>,
    /// Whether some sample has a row with a name that the shape doesn't know.
    pub has_new_names: bool,
    /// The fields whose rows a borrower picks.
    pub picked: Vec<String>,
}

/// Checks a `shape` that has only this `body`. It may add questions.
pub fn run(
    interview: &mut Interview,
    (shape, link): (&Value, &Value),
    body: &Body,
    pages: &[Page<&[u8]>],
) -> Result<Checked> {
    let has_cursor = body.placed.iter().any(|it| shape["requests"][0]["cursor"] == it.name);
    let shape = unbounded(shape.clone())?;
    let readings = fit(&shape, pages)?;
    interview.counts_bytes =
        interview.old.0.get(lengths::KEY).is_none() && lengths::counts_bytes(interview, &shape, pages)?;
    if has_cursor && shape.peek(0, &pages[0]).is_ok_and(|peek| peek.cursor.is_none()) {
        let problem = "with these answers, the list ends on a page that has a cursor. Hold its flag to what the last \
                       page has";
        return Err(Error(problem.to_owned()));
    }

    let samples = Samples::new(&shape, pages, interview);
    body.meant.review(interview, &samples)?;
    body.placed.iter().try_for_each(|pointer| match pointer.kind {
        Kind::Amount => review_limit(interview, &samples, pointer),
        Kind::Date => calendar::review(interview, &samples, pointer),
        _ => Ok(()),
    })?;
    if interview.questions.is_empty() {
        body.meant.spoils(&samples).iter().try_for_each(|spoil| samples.check_refused(interview, spoil))?;
        check_persons(&samples, &readings, &personal(&body.placed, &interview.fields, link), link)?;
    }
    if let Some(answers) = interview.authored {
        for surroundings in body.meant.surroundings(interview, &samples) {
            unheld::review(interview, answers, &samples, surroundings)?;
        }
        unshared::review(interview, answers, body, &samples)?;
    }
    let rows = |offers: Vec<Offer>| {
        let pointed = offers.into_iter().filter_map(|offer| {
            let kind = body.placed.iter().find(|it| it.name == offer.field)?.kind;
            // A page may repeat a name or an id, and any one will do.
            let rows = if matches!(kind, Kind::Name | Kind::Id) { Vec::new() } else { offer.rows };
            Some((offer.found.spelling, rows))
        });
        pointed.collect()
    };
    let has_new_names =
        pages.iter().zip(&samples.offers).any(|(page, known)| shape.offers(0, page).len() > known.len());
    let picked = shape.fields().filter(|field| field.is_picked).map(|field| field.name).collect();
    Ok(Checked { readings, has_new_names, picked, picks: samples.offers.into_iter().map(rows).collect() })
}

pub fn unbounded(mut shape: Value) -> Result<Shape> {
    file::remove_bounds(&mut shape);
    Shape::parse(&shape.to_string()).map_err(|error| Error(format!("no template can say this: {error}")))
}

/// What each of the `pages` fails under a `shape`. There is nothing if that isn't valid.
pub fn unmet(shape: Value, pages: &[Page<&[u8]>]) -> Vec<Option<Unmet>> {
    unbounded(shape).map_or(Vec::new(), |shape| pages.iter().map(|page| shape.peek(0, page).err()).collect())
}

/// Whether a `shape` reads each of the `pages`, and finds no new name there.
pub fn reads_all(shape: Value, pages: &[Page<&[u8]>]) -> bool {
    let reads = |shape: &Shape, page| {
        shape.peek(0, page).is_ok() && shape.offers(0, page).iter().all(|offer| offer.new_names.is_empty())
    };
    unbounded(shape).is_ok_and(|shape| pages.iter().all(|page| reads(&shape, page)))
}

/// Asks about a limit that any debt could meet, since deposits cancel it or the bank writes it below zero.
fn review_limit(
    interview: &mut Interview,
    samples: &Samples,
    Pointer { name, text, .. }: &Pointer,
) -> Result<()> {
    let sign = |offer: &Offer| totals::amount(offer).signum();
    let with_sign = |wanted: i128| {
        let mut offers = (0..samples.pages.len()).flat_map(|customer| samples.offered(customer, name));
        offers.find(|offer| sign(offer) == wanted).map(|offer| offer.found.spelling.clone())
    };
    if let (true, Some(above), Some(below)) = (interview.limits_total(name), with_sign(1), with_sign(-1)) {
        let rows = Beside::of_rows(format!("{name}.offset"), text.clone(), vec![above, below]);
        let problem = format!("the total of {name} has amounts of both signs, so deposits may cancel debts");
        interview.doubt(
            rows,
            &problem,
            "point at the kind of account with --word, or hold the debts' place",
        )?;
    }
    if samples.offered(0, name).map(sign).sum::<i128>() >= 0
        || interview.upper_bound(name) <= Some(0.0)
        || interview.has_lower_bound(name)
    {
        return Ok(());
    }
    let rows = Beside::of_rows(format!("{name}.below_zero"), text.clone(), Vec::new());
    let problem = format!("{name} is below zero, so the largest debt meets its upper limit");
    interview.doubt(
        rows,
        &problem,
        &format!("give it a lower bound instead, as in --set {name}.sum_at_least=-1000"),
    )
}

/// The shape that has these `keys` for `request`, and reads decoded pages.
pub fn shape_of((request, link): (&Value, &Value), keys: &Value, fields: Map<String, Value>) -> Value {
    let mut shape = json!({"requests": [keys], "fields": fields});
    let pages = &request["pages"];
    let most = pages.get("most").unwrap_or(pages);
    for (key, value) in [
        ("status", &request["status"]),
        ("cursor", &pages["cursor"]),
        ("cursor_longest", &pages["longest"]),
        ("pages", most),
    ] {
        if !value.is_null() {
            shape["requests"][0][key] = value.clone();
        }
    }
    if keys.get("json").is_none() {
        shape["requests"][0][charset::KEY] = "utf-8".into();
    }
    if !most.is_null() {
        shape["link"] = link.clone();
    }
    shape
}

fn reading(shape: &Shape, page: &Page<&[u8]>) -> Reading {
    let peek = shape.peek(0, page).map_err(|unmet| shape.cause(&[vec![*page]], unmet).to_string())?;
    let read = shape.fields().filter_map(|field| {
        let found = peek.fields.get(&field.name)?.first()?;
        Some((field.name, meaning(found, field.decimals)))
    });
    Ok(read.collect())
}

/// A value as the text, day or number that it is read as.
fn meaning(found: &Found, decimals: u8) -> String {
    match &found.value {
        blindnotary_shape::Value::Text(text) => text.clone(),
        blindnotary_shape::Value::Date(day) => day.to_string(),
        blindnotary_shape::Value::Amount(units) => decimal(*units, decimals),
    }
}

/// Fails unless the first customer's page is read, and the others' fail at most a test.
pub fn fit(shape: &Shape, pages: &[Page<&[u8]>]) -> Result<Vec<Reading>> {
    let readings = Vec::from_iter(pages.iter().map(|page| reading(shape, page)));
    if let Err(cause) = &readings[0] {
        return Err(Error(format!("with these answers, the first customer's page is refused {cause}")));
    }
    for (number, (page, reading)) in (1..).zip(pages.iter().zip(&readings)) {
        if let Some(cause) = shape.departure_of(0, page).filter(|_| reading.is_err()) {
            return Err(Error(format!(
                "with these answers, customer {number}'s page is refused {cause}. Free what differs, or take a \
                 customer who has such a row"
            )));
        }
    }
    Ok(readings)
}

/// The fields that say who the customer is.
fn personal<'p>(placed: &[&'p Pointer], fields: &Map<String, Value>, link: &Value) -> Vec<&'p Pointer> {
    let is_personal =
        |it: &&Pointer| *link == it.name || it.kind == Kind::Name && fields[&it.name]["show"] == true;
    placed.iter().copied().filter(is_personal).collect()
}

/// Fails unless the shape finds in the first page the customer who was pointed at, and other customers in the others.
fn check_persons(samples: &Samples, readings: &[Reading], personal: &[&Pointer], link: &Value) -> Result<()> {
    for Pointer { name, text, .. } in personal {
        let offered = Vec::from_iter(samples.offered(0, name).map(|offer| meaning(&offer.found, 0)));
        let is_whole = offered.iter().any(|it| it.split_whitespace().eq(text.split_whitespace()));
        if let Some(found) = offered.first().filter(|_| !is_whole) {
            return Err(Error(format!(
                "with these answers, {name} could be {found:?}. Hold the text beside it"
            )));
        }
    }
    let read = Vec::from_iter(readings.iter().flatten());
    let is_same = |other: &&BTreeMap<String, String>| {
        personal.iter().all(|it| other.get(&it.name) == read[0].get(&it.name))
    };
    if !personal.is_empty() && read[1..].iter().any(is_same) {
        return Err(Error(ONE_CUSTOMER.to_owned()));
    }
    let links = Vec::from_iter(read.iter().filter_map(|it| it.get(link.as_str()?)));
    match (1..links.len()).find(|&later| links[..later].contains(&links[later])) {
        Some(shared) => Err(Error(format!(
            "two customers have {:?}, so it may be a mask or a placeholder; link by something else",
            links[shared]
        ))),
        None => Ok(()),
    }
}
