//! The last step of drafting a request: the interpreter that defines a shape's meaning reads the samples with it.
//!
//! Nothing here trusts how the shape was made. Every sample must fit, every value that a prover could take must be one
//! that the author meant, and every spoiled copy of a sample must be refused.

use std::{collections::BTreeMap, ops::Range};

use blindnotary_shape::{Found, Offer, Page, Shape, decimal};
use serde_json::{Map, Value, json};

use crate::{
    Beside, Error, Kind, Pointer, Reading, Result, Sample, calendar,
    draft::{Body, ONE_CUSTOMER},
    file,
    interview::Interview,
    lengths, totals, unshared,
};

/// What stands in a spoiled sample for a value that is held.
pub const SPOILED: &str = "Qzx";

/// What the author meant by pointing, in the terms of the pages' format.
pub trait Meant {
    /// Puts to the author each pick that the samples offer, and that isn't plainly meant.
    fn review(&self, interview: &mut Interview, samples: &Samples) -> Result<()>;

    /// The changes to the first customer's page that the shape must not let pass.
    fn spoils(&self) -> Vec<Spoil>;
}

/// A change to the first customer's page.
pub struct Spoil {
    /// A field of the rows that it concerns.
    pub field: String,
    pub change: Change,
    /// The part of the page that `text` replaces.
    pub range: Range<usize>,
    pub text: String,
}

/// What a [`Spoil`] does.
pub enum Change {
    /// It takes away the value that was pointed at.
    Pointed,
    /// It changes the value that is held under this name.
    Held(String),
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
    /// For each customer, each later page's body with what that offers.
    pub later: Vec<Vec<(&'a [u8], Vec<Offer>)>>,
}

impl<'a> Samples<'a> {
    fn new(
        shape: &'a Shape,
        (pages, all): (&'a [Page<&'a [u8]>], &[Sample<'a>]),
        interview: &Interview,
    ) -> Self {
        let later = |it: &Sample<'a>| {
            Vec::from_iter(it.later.iter().map(|&body| (body, shape.offers(0, &Page { body, ..it.page }))))
        };
        let (omitted, later) = (interview.omitted.clone(), all.iter().map(later).collect());
        let samples = Self { shape, pages, omitted, offers: Vec::new(), later };
        let offers =
            (0..pages.len()).map(|customer| samples.offers_of(customer, pages[customer].body)).collect();
        Self { offers, ..samples }
    }

    /// What a customer's page offers for `field`.
    pub fn offered<'s>(&'s self, customer: usize, field: &'s str) -> impl Iterator<Item = &'s Offer> {
        self.offers[customer].iter().filter(move |offer| offer.field == field)
    }

    /// What all of a customer's pages offer for `field`, each after its page's body.
    pub fn offered_anywhere<'s>(
        &'s self,
        customer: usize,
        field: &'s str,
    ) -> impl Iterator<Item = (&'s [u8], &'s Offer)> {
        let later =
            self.later[customer].iter().flat_map(|(body, offers)| offers.iter().map(move |it| (*body, it)));
        let first = self.offered(customer, field).map(move |it| (self.pages[customer].body, it));
        first.chain(later.filter(move |it| it.1.field == field))
    }

    /// What all pages of all customers offer for `field`.
    pub fn all_offered<'s>(&'s self, field: &'s str) -> impl Iterator<Item = &'s Offer> {
        (0..self.pages.len()).flat_map(move |customer| self.offered_anywhere(customer, field)).map(|it| it.1)
    }

    /// What a customer's page would offer if it had this `body`.
    fn offers_of(&self, customer: usize, body: &[u8]) -> Vec<Offer> {
        let mut offers = self.shape.offers(0, &Page { body, ..self.pages[customer] });
        offers.retain(|offer| offer.new_names.iter().all(|new| self.omitted.contains(&new.name)));
        offers
    }

    /// What a customer's page would offer if any word were taken.
    pub fn untested_offers(&self, customer: usize) -> Vec<Offer> {
        self.shape.without_tests().offers(0, &self.pages[customer])
    }

    /// The first customer's page, with this change.
    fn spoiled(&self, Spoil { range, text, .. }: &Spoil) -> Vec<u8> {
        let mut body = self.pages[0].body.to_vec();
        body.splice(range.clone(), text.bytes());
        body
    }

    /// How many values the first customer's page would offer for `field`, with this change.
    pub fn count_offers(&self, spoil: &Spoil, field: &str) -> usize {
        self.offers_of(0, &self.spoiled(spoil)).iter().filter(|offer| offer.field == field).count()
    }

    fn check_refused(&self, interview: &Interview, spoil: &Spoil) -> Result<()> {
        let (Spoil { field, change, .. }, body) = (spoil, self.spoiled(spoil));
        let before = self.offered(0, field).count();
        let after = self.count_offers(spoil, field);
        let is_met = || self.shape.pick(&[vec![Page { body: &body[..], ..self.pages[0] }]]).is_ok();
        Err(match change {
            Change::Pointed if after >= before => unread(field),
            Change::Held(name) if after >= before => Error(format!(
                "holding {name} has no effect: {field} is still read if the page has something else there. Say what \
                 it must be, or free it"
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
    /// The fields whose rows a borrower picks.
    pub picked: Vec<String>,
}

/// Checks a `shape` that has only this `body`. It may add questions.
pub fn run(
    interview: &mut Interview,
    (shape, link): (&Value, &Value),
    body: &Body,
    all: &[Sample],
) -> Result<Checked> {
    let pages = &Vec::from_iter(all.iter().map(|it| it.page));
    let has_cursor = body.placed.iter().any(|it| shape["requests"][0]["cursor"] == it.name);
    let shape = unbounded(shape.clone())?;
    let readings = fit(&shape, pages)?;
    interview.counts_bytes =
        interview.old.0.get(lengths::KEY).is_none() && lengths::counts_bytes(interview, shape.cut(0), pages)?;
    if has_cursor && shape.peek(0, &pages[0]).is_ok_and(|peek| peek.cursor.is_none()) {
        let problem = "with these answers, the list ends on a page that has a cursor. Hold its flag to what the last \
                       page has";
        return Err(Error(problem.to_owned()));
    }

    let samples = Samples::new(&shape, (pages, all), interview);
    let refused = interview.refused.count();
    body.meant.review(interview, &samples)?;
    body.placed.iter().try_for_each(|pointer| match pointer.kind {
        Kind::Amount => review_limit(interview, &samples, pointer),
        Kind::Date => calendar::review(interview, &samples, pointer),
        _ => Ok(()),
    })?;
    if interview.questions.is_empty() && interview.refused.count() == refused {
        body.meant.spoils().iter().try_for_each(|spoil| samples.check_refused(interview, spoil))?;
        check_persons(&samples, &readings, &personal(&body.placed, &interview.fields, link), link)?;
        unshared::review(interview, body, &samples)?;
    }
    let picked = shape.fields().filter(|field| field.is_picked).map(|field| field.name).collect();
    Ok(Checked { readings, picked })
}

fn unbounded(mut shape: Value) -> Result<Shape> {
    file::remove_bounds(&mut shape);
    Shape::parse(&shape.to_string())
        .map_err(|error| Error(quoting(&shape, format!("no template can say this: {error}"))))
}

/// A `message` with the text of each line of an outline that it names, since no file has that yet.
fn quoting(shape: &Value, message: String) -> String {
    let pointers =
        message.split(|c: char| c != '/' && !c.is_alphanumeric()).filter(|it| it.contains("/outline/"));
    let lines = pointers.filter_map(|it| Some(format!(". {it} is {}", shape.pointer(it)?.as_str()?.trim())));
    format!("{message}{}", String::from_iter(lines))
}

/// Asks about a limit that any debt could meet, since deposits cancel it or the bank writes it below zero.
fn review_limit(
    interview: &mut Interview,
    samples: &Samples,
    Pointer { name, text, .. }: &Pointer,
) -> Result<()> {
    let sign = |offer: &Offer| totals::amount(offer).signum();
    let with_sign = |wanted: i128| {
        samples
            .all_offered(name)
            .find(|offer| sign(offer) == wanted)
            .map(|offer| offer.found.spelling.clone())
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
    let has_upper_bound = interview.upper_bound(name).is_some();
    let (sign, topic, problem, bound) = match interview.has_lower_bound(name) {
        false if interview.upper_bound(name) > Some(0.0) => {
            (-1, "below", "upper", "a lower bound instead, as in --set NAME.sum_at_least=-1000")
        }
        true if !has_upper_bound && interview.is_capped(name) => {
            (1, "above", "lower", "an upper bound instead, as in --set NAME.sum_at_most=1000")
        }
        _ => return Ok(()),
    };
    let question = format!("{name}.{topic}_zero");
    interview.settle(&question);
    let Some(example) = with_sign(sign) else { return Ok(()) };
    interview.doubt(
        Beside::of_rows(question, text.clone(), vec![example]),
        &format!("{name} may be {topic} zero, and if the bank writes debts so, the largest meets its {problem} limit"),
        &format!("give it {}", bound.replace("NAME", name)),
    )
}

/// The shape that has these `keys` for `request`.
pub fn shape_of((request, link): (&Value, &Value), keys: &Value, fields: Map<String, Value>) -> Value {
    let mut shape = json!({"requests": [keys], "fields": fields});
    file::remove(&mut shape["requests"][0], "held");
    let pages = &request["pages"];
    // Pages that only a login ties are checked one at a time.
    let most = if link.is_null() { link } else { pages.get("most").unwrap_or(pages) };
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
    // A skeleton is closed only after the check, which can only overstate what a prover could pick.
    if keys.get("outline").is_some() {
        shape["version"] = 4.into();
        for key in ["json", "lists"].into_iter().filter(|&key| keys.get(key).is_some()) {
            let text = keys[key].to_string().replace("{any}\":", "{value}\":").replace("/{any}", "/{value}");
            shape["requests"][0][key] = text.replace("{any}", "{skip}").parse().expect("it is still JSON");
        }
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
fn fit(shape: &Shape, pages: &[Page<&[u8]>]) -> Result<Vec<Reading>> {
    let readings = Vec::from_iter(pages.iter().map(|page| reading(shape, page)));
    if let Err(cause) = &readings[0] {
        return Err(Error(format!("with these answers, the first customer's page is refused {cause}")));
    }
    for (number, (page, reading)) in (1..).zip(pages.iter().zip(&readings)) {
        if let Some(cause) =
            shape.departure_of(0, page).filter(|it| reading.is_err() && !it.more_pages_may_help())
        {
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
