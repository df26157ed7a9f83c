//! What a template of version 3 says of its pages: their shape, and the requests for a list's later pages.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use blindnotary_shape::{Compiled, Edition, Shape, ShapeError};

use crate::{
    hole::{Place, Secret},
    logins::is_browsers_header,
    mistakes::Mistakes,
    request::Request,
    template::Template,
};

/// Parses a shape of version 3 in some edition.
pub(crate) type ParseOld = fn(&str, Edition) -> Result<Shape, ShapeError>;

/// A template's shape, with its readers once somebody has needed them.
pub(crate) struct Pages {
    shape: Shape,
    /// Each field's name, and what people call it.
    labels: Vec<(String, String)>,
    compiled: OnceLock<Result<Compiled, ShapeError>>,
    /// What the shape was parsed from.
    text: String,
    /// Why no new proof can have it. `shape` may then be that of format 5.
    fault: Option<ShapeError>,
    /// The same in formats 5 and 6, once somebody has needed that.
    older: [OnceLock<Option<Arc<Self>>>; 2],
}

impl Pages {
    /// With `old` it opens any shape that a release has accepted, since stored proofs hold theirs. A new proof's must pass `check`.
    pub fn parse(
        text: String,
        labels: Vec<(String, String)>,
        old: Option<ParseOld>,
        check: impl Fn(&Shape) -> Result<(), ShapeError>,
    ) -> Result<Self, ShapeError> {
        let parsed = old.map_or_else(|| Shape::parse(&text), |parse| parse(&text, Edition::V7));
        let (shape, fault) = match parsed.and_then(|shape| check(&shape).map(|()| shape)) {
            Ok(shape) => (shape, None),
            Err(fault) => (
                old.and_then(|parse| parse(&text, Edition::V5).ok()).ok_or_else(|| fault.clone())?,
                Some(fault),
            ),
        };
        Ok(Self { fault, ..Self::new(shape, text, labels) })
    }

    fn new(shape: Shape, text: String, labels: Vec<(String, String)>) -> Self {
        Self { shape, labels, compiled: OnceLock::new(), text, fault: None, older: Default::default() }
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }
}

impl std::fmt::Debug for Pages {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.shape.fmt(f)
    }
}

impl Template {
    /// The shape of its pages. Only a template of version 3 or 4 has one.
    pub fn shape(&self) -> Option<&Shape> {
        self.pages.as_ref().map(|pages| &pages.shape)
    }

    /// Fails if its shape is one that only proofs of format 5 can have.
    pub fn check_shape(&self) -> Result<(), Mistakes> {
        let Some(fault) = self.pages.as_ref().and_then(|pages| pages.fault.as_ref()) else { return Ok(()) };
        let mut mistakes = Mistakes::default();
        mistakes.add_of_shape(fault);
        Err(mistakes)
    }

    /// This template as proofs of that `edition` read it, unless it is older or newer than their format.
    pub fn in_edition(&self, edition: Edition) -> Option<Self> {
        let pages = self.pages.as_ref()?;
        let Some(older) = pages.older.get(edition as usize) else { return Some(self.clone()) };
        let older = older.get_or_init(|| {
            let mut shape = (self.frozen?.shape)(&pages.text, edition).ok()?;
            if edition > Edition::V5 && self.has_one_login() {
                shape.assume_one_login();
            }
            let fault = pages.fault.clone().filter(|_| edition > Edition::V5);
            Some(Arc::new(Pages { fault, ..Pages::new(shape, pages.text.clone(), pages.labels.clone()) }))
        });
        Some(Self { pages: Some(older.clone()?), ..self.clone() })
    }

    /// This template with the readers of release 0.6.0, if those took more placeholders for its link.
    pub fn sparing_link(&self) -> Option<Self> {
        let pages = self.pages.as_ref()?;
        let pages = Pages::new(pages.shape.sparing_link()?, pages.text.clone(), pages.labels.clone());
        Some(Self { pages: Some(Arc::new(pages)), ..self.clone() })
    }

    /// A hidden date for which a proof of format 5 or 6 that was made at `time_ms` is only genuine, since it may lie ahead.
    pub fn maybe_future_before_format_7(&self, time_ms: u64) -> Option<String> {
        let older = self.in_edition(Edition::V6).filter(|_| self.version < 4)?;
        let shown = older.shape()?.fields().filter(|it| it.show).map(|it| (it.name, Vec::new()));
        older.shape()?.maybe_future(&shown.collect(), time_ms)
    }

    /// Whether proofs of format 5 can have it.
    pub fn fits_format_5(&self) -> bool {
        self.in_edition(Edition::V5).is_some()
    }

    /// Fails if a proof of it in format 5 may say something false, and so is only genuine.
    pub fn check_format_5(&self) -> Result<(), Mistakes> {
        let mut mistakes = self.check_shape().err().unwrap_or_default();
        let doubts = self.in_edition(Edition::V5).and_then(|older| older.shape().map(Shape::doubts));
        doubts.iter().flatten().for_each(|doubt| mistakes.add_of_shape(doubt));
        mistakes.unless(
            doubts.is_none() || self.has_one_login(),
            "link",
            "the requests have different logins, so a placeholder may have linked two people",
        );
        if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
    }

    /// Tells the shape of a new template what its link must keep apart.
    pub(crate) fn settle_link(&mut self) {
        let has_one_login = self.pages.is_some() && self.has_one_login();
        let Some(pages) = self.pages.as_mut().and_then(Arc::get_mut) else { return };
        if has_one_login {
            pages.shape.assume_one_login();
        }
        pages.fault = pages.fault.take().or_else(|| pages.shape.check_link().err());
    }

    /// Whether all requests send the same secrets of the borrower's. Their pages are then one customer's without any link.
    fn has_one_login(&self) -> bool {
        self.logins().len() == 1
    }

    /// Fails if its pages may be fetched with two people's logins, and its author doesn't say that no two have one link.
    ///
    /// Of two secrets that both go with two requests, each request's server may heed another.
    pub fn check_link_is_unique(&self) -> Result<(), String> {
        let Some(link) = self.link().filter(|_| self.all_requests().count() > 1) else { return Ok(()) };
        let is_unique = match self.shape() {
            Some(shape) => shape.has_unique_link(),
            // A link by login compares no value of the pages.
            None => self.hole(link).unique || !self.requests.iter().all(|request| request.answers(link)),
        };
        // Only the bank knows which of the borrower's values is a login, whatever the author calls them.
        let is_borrowers = |&(name, place): &(&str, &Place)| {
            !self.requests.iter().any(|it| it.answers(name))
                && !matches!(place, Place::Header(name) if is_browsers_header(name))
        };
        let sent = self.requests.iter().map(|it| it.holes().filter(is_borrowers).map(|it| it.0).collect());
        let logins: BTreeSet<BTreeSet<&str>> = sent.collect();
        let secrets = BTreeSet::from_iter(logins.iter().flatten().copied());
        let is_one_login = logins.len() == 1
            && (secrets.len() <= 1 || self.requests.len() == 1)
            && !secrets.iter().any(|name| self.hole(name).fresh);
        (is_unique || is_one_login).then_some(()).ok_or_else(|| {
            format!(
                "the pages may come from two logins, and a bank can give two people the same {link}. If this one never \
                 does, the template's author must say so, with \"unique\": true on {link}"
            )
        })
    }

    /// Each different set of the borrower's secrets that a request sends.
    fn logins(&self) -> BTreeSet<BTreeSet<&str>> {
        let may_be_login = |name: &&str| {
            let hole = self.hole(name);
            !hole.shown
                && hole.secret != Some(Secret::Public)
                && !self.requests.iter().any(|it| it.answers(name))
        };
        self.requests.iter().map(|it| it.holes().map(|it| it.0).filter(may_be_login).collect()).collect()
    }

    /// The readers of its shape. They are built at the first call, and clones of the template share them.
    pub fn compiled(&self) -> Result<&Compiled, Mistakes> {
        let mut mistakes = Mistakes::default();
        let Some(pages) = &self.pages else {
            mistakes.add("version", "only a template of version 3 or 4 has a shape");
            return Err(mistakes);
        };
        pages.compiled.get_or_init(|| pages.shape.compile()).as_ref().map_err(|error| {
            mistakes.add_of_shape(error);
            mistakes
        })
    }

    /// The same template, which shares the readers of `known` if that [proves the same](Self::proves_the_same_as).
    pub fn sharing_readers_of(self, known: &Self) -> Self {
        if self.proves_the_same_as(known) { Self { pages: known.pages.clone(), ..self } } else { self }
    }

    /// What people call the field of its shape that has this name.
    pub fn label<'a>(&'a self, name: &'a str) -> &'a str {
        let mut labels = self.pages.iter().flat_map(|pages| &pages.labels);
        labels.find(|(field, _)| field == name).map_or(name, |(_, label)| label)
    }

    /// The request with this index. Those beyond [`Template::requests`] ask for later pages.
    ///
    /// # Panics
    /// If the index is none that [`Template::pages_of`] gives.
    pub fn request(&self, index: usize) -> &Request {
        self.all_requests().nth(index).expect("the index is a request's")
    }

    /// The index of the request for each page that the declared request `origin` may have, in the pages' order.
    pub fn pages_of(&self, origin: usize) -> impl Iterator<Item = usize> {
        self.all_requests().enumerate().filter(move |(_, it)| it.origin == origin).map(|(index, _)| index)
    }

    /// The declared requests, and then those for later pages.
    pub fn all_requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().chain(&self.later_pages)
    }
}

impl Request {
    /// The index among [`Template::requests`] of the request whose page this one asks for.
    pub fn origin(&self) -> usize {
        self.origin
    }

    /// Which of those pages it asks for, from 0.
    pub fn page(&self) -> usize {
        self.page
    }

    /// The shown field of another request's rows, if each of its values is sent for one page, in the hole of its name.
    pub fn each(&self) -> Option<&str> {
        self.each.as_deref()
    }

    /// The hole in which each later page's request sends what the page before gave.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }
}

impl Mistakes {
    /// Adds a shape's fault, with its JSON pointer spelled as other places are.
    pub(crate) fn add_of_shape(&mut self, error: &ShapeError) {
        let steps = error.place.split('/').skip(1).map(|step| match step.parse::<usize>() {
            Ok(index) => format!("[{index}]"),
            Err(_) => format!(".{}", step.replace("~1", "/").replace("~0", "~")),
        });
        self.add(String::from_iter(steps).trim_start_matches('.'), &error.cause);
    }
}
