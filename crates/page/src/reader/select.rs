//! Following a selector's parts through a body, and judging whether its matches are all that it means.

use super::{Match, Place, Reader};
use crate::{
    Edition, Patterns, Quantity,
    body::{NO_END, SURPLUS},
    charset,
    error::{Error, Kind, Result},
    found::{Found, NOTHING, Notes},
    html::NodeId,
    json::{self, Json, Node, Trail},
    neighbours::Neighbours,
    selector::{
        Query, Selector,
        path::{Path, place_of},
    },
    tape::{Set, Tape},
    text::Text,
};

impl Reader<'_, '_> {
    /// What `selector` matches, in the page's order.
    pub fn select(&mut self, selector: &Selector, quantity: Quantity) -> Result<Vec<Match>> {
        let query = selector.query().ok_or_else(|| Kind::Selector.error("it names no field of the body"))?;
        let problem = "a page is either JSON or HTML, so selectors of both can't be mixed";
        let is_mixed = if query.is_html() { self.json.is_some() } else { self.document.is_some() };
        Kind::Selector.unless(!is_mixed, problem)?;
        self.last_sources.clear();
        if !query.is_html() {
            let found = self.search_body(&query.paths[0])?;
            let found = in_strings(self.tape, found, &query.paths[1..], self.edition)?;
            return self.choose(selector, found, quantity, |_, node| Ok(Place::Json(node)));
        }
        let (document, tape) = self.document()?;
        document.record_only([].into_iter());
        let elements = document.search(tape, query, quantity)?;
        if query.attribute.is_none() && query.paths.is_empty() {
            return self.choose(selector, elements, quantity, |reader, element| {
                let is_old = reader.edition < Edition::V3;
                let (document, tape) = reader.document()?;
                let segments = document.shown(tape, element)?;
                // Those editions don't prove that raised digits are cents.
                if is_old && document.has_raised_text(tape, element) {
                    reader.object(
                        "changed",
                        "part of the element's text is raised, and may be a footnote's mark",
                    )?;
                }
                Ok(Place::Element(element, segments))
            });
        }
        let is_empty_list = self.is_strict && quantity == Quantity::All && elements.matches.is_empty();
        let sources = self.sources(query, elements, quantity)?;
        if query.paths.is_empty() {
            return self.choose(selector, sources, quantity, |_, (element, value)| {
                Ok(Place::Attribute(element, value))
            });
        }
        let own = sources.matches.iter().map(|&((id, text), _)| (id, query.attribute.as_ref().map(|_| text)));
        self.last_sources = own.collect();
        self.document()?.0.record_only(sources.matches.iter().map(|((id, _), _)| *id));
        let texts = sources.matches.into_iter().map(|((_, text), ancestry)| (text, ancestry));
        let mut sources = Found { matches: texts.collect(), notes: sources.notes };
        // A list without rows has no JSON, and its pattern shows that it is empty.
        let is_empty_list = is_empty_list && sources.notes.has_container;
        sources.notes.weak_container = sources.notes.weak_container.filter(|_| is_empty_list);
        sources.notes.trail = self.trail.as_ref().map(|_| Trail::at(selector.html_part().to_owned()));
        let mut found = search_nested(self.tape, sources, &query.paths, self.edition)?;
        found.notes.has_container |= is_empty_list;
        // Read as JSON, an element's own number would escape the search for its sign.
        for (node, _) in found.matches.iter().filter(|_| query.paths.iter().all(|path| path.steps.is_empty()))
        {
            let text = node.spelled;
            if node.string.is_none() && text.step(self.tape, text.start, Set::of(b"{["))?.found.is_none() {
                self.object(
                    "sign",
                    "what stands before >> is a bare value, so select it without the last part",
                )?;
            }
        }
        self.choose(selector, found, quantity, |_, node| Ok(Place::Json(node)))
    }

    /// Objects if a login page or an error could have given the same answers: all selectors so far were
    /// absent, and nothing else marks this as the real page.
    pub fn check_absences(&mut self) -> Result<()> {
        if self.has_match || !self.has_absence {
            return Ok(());
        }
        let has_password = match (&self.weak_absence, &self.document) {
            (None, Some(page)) => self.edition.ask_new(self.tape, |tape| page.has_password(tape)),
            _ => Ok(false),
        };
        let cause = match self.weak_absence.take() {
            Some((selector, container)) => format!("{selector} is absent from {container}"),
            None if self.or_object(Edition::V3, has_password)? => "the page asks for a password".to_owned(),
            None => return Ok(()),
        };
        self.object("changed", format_args!(
            "{cause}, so this may be a login page or an error, which proves nothing absent. Add a field that \
             only the real page has, such as the holder's name"
        ))
    }

    /// Objects if HTML stops inside one of `matches`, or with `claims_no_other` inside any element. JSON that stops
    /// early is refused where it is read.
    pub fn check_uncut(&mut self, matches: &[Match], claims_no_other: bool) -> Result<()> {
        let Some(page) = &self.document else { return Ok(()) };
        let is_cut = |found: &Match| matches!(found.place, Place::Element(id, _) if page.breaks_off_at(id));
        let problem = if claims_no_other && page.breaks_off() {
            "before a further match. If this bank's pages end so, give the field \"partial\": true"
        } else if matches.iter().any(is_cut) {
            "within this field's element or right after it"
        } else {
            return Ok(());
        };
        self.object_to_cut(problem)
    }

    pub(super) fn object_to_cut(&mut self, place: &str) -> Result<()> {
        self.object(
            "changed",
            format_args!("the page has no </body> or </html>, so it may have been cut short {place}"),
        )
    }

    /// Objects unless a page of HTML ends with `</html>`. A fragment needn't, but its server must have sent no more.
    pub fn check_end(&mut self, is_fragment: bool) -> Result<()> {
        match &self.document {
            Some(page) if !page.is_complete() && (!is_fragment || self.page.has_surplus) => {
                self.object("changed", if is_fragment { SURPLUS } else { NO_END })
            }
            _ => Ok(()),
        }
    }

    /// Whether the `</html>` that ends a page may be that of a document which it includes.
    pub fn ends_in_inner_document(&self) -> bool {
        self.document.as_ref().is_some_and(|page| page.ends_in_inner_document())
    }

    /// Whether the page has a link with the relation `next`, as HTML or a standard for JSON writes one.
    pub fn links_to_next(&mut self, decided: &Neighbours) -> Result<bool> {
        let edition = self.edition;
        let found = edition.ask_new(self.tape, |tape| match (&self.document, self.json) {
            (Some(document), _) => document.links_to_next(tape),
            (_, Some(body)) if edition >= Edition::V3 => {
                json::links_to_next(tape, body, &mut self.ends, (decided, edition))
            }
            (_, Some(body)) => json::links_to_next(tape, body, &mut self.ends_seen, (decided, edition)),
            _ => Ok(false),
        });
        // An earlier edition's hidden bytes may not read as JSON.
        found.or_else(|error| if edition < Edition::V3 { Ok(false) } else { Err(error) })
    }

    /// Whether the last selector had a `!=` that skipped an item, which shows that item's value.
    pub fn shows_skipped(&self) -> bool {
        self.shows_skipped
    }

    pub(super) fn search_body(&mut self, path: &Path) -> Result<Found<Node>> {
        let trail = self.trail.as_ref().map(|_| Trail::default());
        let mut found = Found::new(Notes { trail, ..Notes::default() });
        let stop = json::search(self.json()?, path, Vec::new(), &mut found)?;
        found.notes.in_list = path.searches_list();
        self.stops.push(stop);
        let seen = &mut self.tape.as_known();
        let body = self.json.expect("it has just been searched");
        // No bracket or quote shows the end of a number that is all of the body.
        let is_bare = |(node, _): &(Node, _)| node.string.is_none() && node.spelled.end == body.end;
        let is_open = !self.tape.known(body.end - 1..body.end).is_some_and(|last| b"]}".contains(&last[0]));
        if is_open && found.matches.iter().any(is_bare) && (!self.page.has_length || self.page.has_surplus) {
            self.object(
                "changed",
                "the page is a bare number with no length to show its end, so it may have been cut short",
            )?;
        }
        json::glance(Json::body(seen, body, Edition::LATEST).keeping(&mut self.ends_seen), path)?;
        Ok(found)
    }

    /// The attribute that `query` names of each of `elements`, or without one each element's text.
    fn sources(
        &mut self,
        query: &Query,
        elements: Found<NodeId>,
        quantity: Quantity,
    ) -> Result<Found<(NodeId, Text)>> {
        // One row is a row too. Version 1 also takes a lone element outside any container for the page's own JSON.
        let names_rows = query.last_compound().is_some_and(|compound| compound.id().is_none())
            && (self.is_strict || elements.notes.has_container);
        let edition = self.edition;
        let (document, tape) = self.document()?;
        let mut sources = Found::new(elements.notes);
        sources.notes.has_container |= !elements.matches.is_empty() && query.is_particular(query.css.len());
        if sources.notes.containers.is_empty() {
            sources.notes.containers.extend(elements.matches.iter().map(|(element, _)| element));
        }
        sources.notes.in_list = elements.matches.len() > 1 || (quantity == Quantity::All && names_rows);
        for (element, ancestry) in elements.matches {
            let Some(name) = &query.attribute else {
                let source = document.source(element)?;
                let source = if edition >= Edition::V3 { json::assigned(tape, source)? } else { source };
                sources.matches.push(((element, source), ancestry));
                continue;
            };
            match document.attribute(tape, element, name) {
                Some(value) => sources.matches.push(((element, value), ancestry)),
                None if quantity == Quantity::All && !query.css.is_empty() => {
                    sources.notes.missed.get_or_insert_with(|| format!("a matching element has no {name}"));
                }
                None => sources.notes.weak_container = Some("an element that may be in any page's layout"),
            }
        }
        Ok(sources)
    }

    /// Those of `found` that `quantity` means, each at its `place`.
    fn choose<T>(
        &mut self,
        selector: &Selector,
        mut found: Found<T>,
        quantity: Quantity,
        place: impl Fn(&mut Self, T) -> Result<Place>,
    ) -> Result<Vec<Match>> {
        let Notes { weak_container, shows_skipped, .. } = found.notes;
        self.containers = std::mem::take(&mut found.notes.containers);
        let claims_no_other =
            quantity == Quantity::All || (quantity == Quantity::Optional && found.matches.is_empty());
        let doubt = found.notes.mistaken.take().or(found.notes.missed.clone().filter(|_| claims_no_other));
        // With no account of some kind there are none of its rows, if the kinds are known.
        found.notes.has_container |= self.is_strict && found.notes.has_array;
        let mut trail = found.notes.trail.take().unwrap_or_default();
        if trail.lacks_source {
            trail.absent_sources = sources_of(selector);
        }
        let (chosen, mut pick) = found.choose(quantity).map_err(|error| self.explain(error))?;
        self.follow(trail, quantity, pick.as_ref());
        if let Some(cause) = doubt {
            self.object("changed", format_args!("the page isn't as the selector expects: {cause}"))?;
        }
        self.shows_skipped = shows_skipped;
        self.has_match |= !chosen.is_empty();
        let is_absent = chosen.is_empty() && claims_no_other;
        self.has_absence |= is_absent;
        if is_absent && self.weak_absence.is_none() {
            self.weak_absence = weak_container.map(|container| (selector.clone(), container));
        }
        let found = |it| {
            Ok(Match {
                place: place(self, it)?,
                pick: pick.take(),
                sign_inside: false,
                surroundings: Patterns::default(),
                rows: Patterns::default(),
                in_recorded_list: false,
            })
        };
        chosen.into_iter().map(found).collect()
    }

    /// Adds the likely cause of an absence, as far as this side knows the page.
    fn explain(&self, error: Error) -> Error {
        let known = &mut self.tape.as_known();
        let has_password = self.document.as_ref().is_some_and(|page| page.has_password(known) == Ok(true));
        if has_password && error.to_string().starts_with(NOTHING) {
            return error.about("this looks like a login page, in place of the data");
        }
        error
    }
}

/// The place of each element or string in whose JSON `selector` searches, with `*` for any index.
fn sources_of(selector: &Selector) -> Vec<String> {
    let Some(query) = selector.query() else { return Vec::new() };
    let mut places = Vec::from_iter(query.is_html().then(|| selector.html_part().to_owned()));
    for path in query.paths.iter().take(query.paths.len().saturating_sub(1)) {
        let start = places.last().map_or(String::new(), |source| format!("{source} >> "));
        places.push(place_of(&start, &path.steps));
    }
    places
}

/// Follows each of `paths` through the JSON in the strings that were found before it.
fn in_strings(tape: &mut Tape, found: Found<Node>, paths: &[Path], edition: Edition) -> Result<Found<Node>> {
    if paths.is_empty() {
        return Ok(found);
    }
    let strings = found.matches.into_iter().map(|(node, ancestry)| Some((node.string?, ancestry)));
    let matches = strings.collect::<Option<_>>();
    let matches = matches.ok_or_else(|| Kind::Selector.error("the value before >> isn't a string"))?;
    search_nested(tape, Found { matches, notes: found.notes }, paths, edition)
}

/// Follows `paths`, which aren't empty, from each of `sources`, which are JSON texts.
pub(super) fn search_nested(
    tape: &mut Tape,
    sources: Found<Text>,
    paths: &[Path],
    edition: Edition,
) -> Result<Found<Node>> {
    let mut found = Found::new(Notes { has_container: false, ..sources.notes });
    if let Some(trail) = &mut found.notes.trail {
        trail.place = format!("{} >> ", trail.matched);
        trail.lacks_source |= sources.matches.is_empty();
    }
    for (source, ancestry) in sources.matches {
        charset::for_json(source.encoding)?;
        let mut json = Json::nested(tape, source, edition);
        json.check_whole()?;
        json::search(json, &paths[0], ancestry, &mut found)?;
    }
    found.notes.in_list |= paths[0].searches_list();
    in_strings(tape, found, &paths[1..], edition)
}
