//! The borrower's pages in the clear: what they give later requests, and whether more are needed.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use blindnotary_template::{
    Filling, Located, Place, Template, Values,
    shape::{Fault, Fields, Found, MAX_TEXT, NewName, Page, Peek, Pick, Secrets, Shape, Unmet, fewest},
};
use blindnotary_tls::Plaintext;
use memchr::memmem;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use zeroize::Zeroizing;

use super::{
    consent,
    framing::{Head, Layout, Response, Stream, status_of},
    open_heads::OpenHead,
    sharing, unmet,
};
use crate::{
    Recording, Redirected,
    consent::{
        ConsentItem, SentValues, Settings,
        locate::{Locator, may_spell},
    },
    error::{Error, Kind, Result},
};

/// What a cursor has escaped in a URL or a form.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

type Text = Zeroizing<Vec<u8>>;

/// The pages that one fetch of a template of version 3 has so far.
#[derive(Clone)]
pub struct Pages<'t> {
    pub(super) template: &'t Template,
    /// The template's, with a veil over what `locator` finds.
    pub(super) shape: Shape,
    /// What the requests sent, and the cookies that the pages set.
    #[doc(hidden)]
    pub secrets: SentValues,
    /// The responses outside the proof whose cookies are among them.
    earlier: Vec<Redirected>,
    /// The names of the values that the borrower has called no secrets.
    no_secrets: Vec<String>,
    settings: Settings,
    pub(super) locator: Arc<Locator>,
    /// The name and value of each hole that a proof shows.
    pub(super) shown_holes: Vec<(String, String)>,
    /// The link and the other ids that requests have sent, by their fields' names.
    pub(super) sent_ids: BTreeMap<String, String>,
    /// As in [`Choices::picks`](crate::Choices).
    pub(super) picks: BTreeMap<String, usize>,
    /// The ids of picked rows that the borrower has given, by their fields' names.
    chosen_ids: BTreeSet<String>,
    /// By their requests' indexes.
    pub(super) pages: BTreeMap<usize, Page<Text>>,
    /// The values of each request's holes, joined by spaces, by its index.
    filled: BTreeMap<usize, Text>,
    /// The files that a proof shows whole, by their requests' indexes. Only a table's page has one as its body too.
    pub(super) documents: BTreeMap<usize, Arc<Text>>,
    /// The heads that a proof of these sessions would open with their keys.
    pub(super) open_heads: Vec<OpenHead>,
    /// For each page of a table, its rows and the bank's count of all.
    tallies: BTreeMap<usize, (usize, usize)>,
    /// The requests for unattested pages that a cache says it held.
    pub(super) cached: BTreeSet<usize>,
    /// The headers that could be a cache's report, and so are changes.
    pub(super) new_headers: BTreeSet<NewName>,
    /// Why an unattested page isn't known to be whole.
    pub(super) unsure_end: Option<Error>,
    /// The requests for pages that their servers have said not to exist.
    ended: BTreeSet<usize>,
    /// Those whose pages can't be used, though their lists may go on, each with whether it was too long.
    pub(super) stopped: BTreeMap<usize, bool>,
}

/// How pages meet their template.
pub struct Met {
    pub picks: Vec<Pick>,
    /// Every field, shown or not.
    pub fields: Fields,
    /// The names that had to be ignored.
    pub ignored: BTreeSet<NewName>,
    /// The cookies that the pages repeat, if the template can't be met while those are veiled.
    pub uncovered: Vec<ConsentItem>,
    /// The edits among `ignored`, and the constants of outlines that a proof would confirm.
    pub of_outlines: Vec<ConsentItem>,
}

impl<'t> Pages<'t> {
    /// No pages yet. There is nothing for a template of version 1 or 2.
    pub fn new(template: &'t Template) -> Option<Self> {
        Some(Self {
            template,
            shape: template.shape()?.clone(),
            secrets: SentValues::default(),
            earlier: Vec::new(),
            no_secrets: Vec::new(),
            settings: Settings::Veiled,
            locator: Arc::default(),
            shown_holes: Vec::new(),
            sent_ids: BTreeMap::new(),
            picks: BTreeMap::new(),
            chosen_ids: BTreeSet::new(),
            pages: BTreeMap::new(),
            filled: BTreeMap::new(),
            documents: BTreeMap::new(),
            open_heads: Vec::new(),
            tallies: BTreeMap::new(),
            cached: BTreeSet::new(),
            new_headers: BTreeSet::new(),
            unsure_end: None,
            ended: BTreeSet::new(),
            stopped: BTreeMap::new(),
        })
    }

    /// Lets the template read the values with these names, as [`Choices::show_credentials`](crate::Choices) does.
    pub fn showing(mut self, no_secrets: &[String]) -> Self {
        self.no_secrets = no_secrets.to_vec();
        self.veil_secrets();
        self
    }

    /// Takes these rows where several fit, as [`Choices::picks`](crate::Choices) does.
    pub fn picking(self, picks: &BTreeMap<String, usize>) -> Self {
        Self { picks: picks.clone(), ..self }
    }

    /// Veils the borrower's `login` from the first page on, which may repeat a value that only a later request sends.
    pub fn for_login(mut self, login: &Values) -> Self {
        let chosen = self.shape.fields().filter(|it| it.is_picked && login.get(&it.name).is_some());
        self.chosen_ids = chosen.map(|it| it.name).filter(|it| self.template.link() != Some(it)).collect();
        self.secrets.add_login(self.template, login);
        self.veil_secrets();
        self
    }

    /// Veils the cookies that were set by responses which are in no proof.
    pub fn add_earlier(&mut self, earlier: &[Redirected]) {
        let new = Vec::from_iter(earlier.iter().filter(|it| !self.earlier.contains(it)).cloned());
        if !new.is_empty() {
            self.secrets.add_set_cookies(&new);
            self.earlier.extend(new);
            self.veil_secrets();
        }
    }

    /// Keeps the shape from reading any of the secrets so far.
    pub(super) fn veil_secrets(&mut self) {
        let mut secrets = std::mem::take(&mut self.secrets);
        secrets.forget_pages_own(|value| self.volunteers(value));
        self.secrets = secrets.clone();
        if self.earlier.contains(&Redirected::unread()) {
            let template = self.template.to_json();
            self.pages.values().for_each(|page| secrets.add_renewals([&page.head, &page.body], &template));
        }
        let lowered = (&self.no_secrets[..], self.settings);
        self.locator = secrets.locator(self.template, lowered, |value| self.volunteers(value)).into();
        self.shape = self.shape.veiling(self.locator.clone());
    }

    /// What finds the secrets so far in a page.
    pub fn veil(&self) -> Arc<dyn Secrets> {
        self.locator.clone()
    }

    /// Whether a page has `value`, though no hole of its own request has.
    pub(super) fn volunteers(&self, value: &[u8]) -> bool {
        self.pages.iter().any(|(index, page)| {
            [&page.head, &page.body].iter().any(|text| memmem::find(text, value).is_some())
                && self.filled.get(index).is_none_or(|filled| !may_spell(filled, value))
        })
    }

    /// The cookies that the pages repeat, and that the borrower's consent would uncover.
    fn repeated_settings(&self) -> Result<Vec<ConsentItem>> {
        let pages = self.pages.values().flat_map(|page| [(&page.head[..], true), (&page.body[..], false)]);
        self.secrets.settings_in(pages, &self.no_secrets)
    }

    /// Says when some of the pages were fetched, in milliseconds since 1970. The earliest such time bounds their dates.
    pub fn set_time(&mut self, time_ms: u64) {
        self.shape = self.shape.as_of(time_ms);
    }

    /// Adds the pages of a session that carried the requests in `group`.
    pub fn add_session(&mut self, group: &[usize], recording: &Recording) -> Result<()> {
        let texts = recording.decrypt()?;
        self.set_time(recording.statement.session.time_ms());
        self.add(group, &texts.request, (texts.data(), texts.closed)).map(drop)
    }

    /// Adds the page that came over an ordinary connection, when request `index` was `sent` with these bytes.
    pub fn add_unattested(&mut self, index: usize, sent: &[u8], response: &Plaintext) -> Result<()> {
        let (_, mut layout) = self.add(&[index], sent, (&response.data, response.close_notify()))?;
        self.note_doubts(index, &mut layout, &response.data);
        Ok(())
    }

    /// Adds the responses to a record of requests, and returns where everything lies in both.
    #[doc(hidden)]
    pub fn add(
        &mut self,
        group: &[usize],
        sent: &[u8],
        (data, is_closed): (&[u8], bool),
    ) -> Result<(Located<'t>, Layout)> {
        let located = self.template.locate(group, sent, None)?;
        let asked = sharing::asked(self.template, &self.shape, group);
        let current = Cell::new(asked[0].request);
        let stream = Stream { data, is_closed, has_marker: located.has_marker };
        let layout = stream.walk(&asked, |position, at| {
            current.set(asked[position].request);
            // An error's page may be framed in any way, and its status says more.
            status_of(&data[at..]).map_or(Ok(()), |status| unmet::check_status(current.get(), status))?;
            Head::of(&data[at..])
        });
        let layout = layout.and_then(|layout| layout.check_last_end(data).map(|()| layout));
        let layout = layout.map_err(|error| unmet::of_response(self.template, current.get(), error))?;
        for ((&index, response), fillings) in group.iter().zip(&layout.responses).zip(&located.fillings) {
            let is_cursor = |name: &str| self.template.request(index).cursor() == Some(name);
            let cursor = fillings.iter().find(|it| it.hole.is_some_and(|hole| is_cursor(&hole.name)));
            self.keep(index, (response, data), cursor.map_or(&[], |it| &sent[it.range.clone()]));
            let values = fillings.iter().filter(|it| it.hole.is_some()).map(|it| &sent[it.range.clone()]);
            self.filled.insert(index, Vec::from_iter(values).join(&b' ').into());
        }
        self.secrets.add_session(self.template, (&located, sent), layout.heads(data));
        self.veil_secrets();
        for &index in
            group.iter().filter(|&&it| self.shape.table(self.template.request(it).origin()).is_some())
        {
            let tally = self.glance(index).ok().and_then(|peek| Some((index, (peek.rows, peek.count?))));
            self.tallies.extend(tally);
        }
        let shown = located.fillings.iter().flatten().filter(|it| it.hole.is_some_and(|hole| hole.shown));
        let named =
            |it: &Filling| (it.name.to_string(), String::from_utf8_lossy(&sent[it.range.clone()]).into());
        self.shown_holes.extend(shown.map(named));
        let holes = located.fillings.iter().flatten().filter(|it| it.hole.is_some());
        let ids = holes.filter(|it| self.template.requests().iter().any(|request| request.answers(&it.name)));
        self.sent_ids.extend(ids.filter(|it| it.hole.is_some_and(|hole| !hole.fresh)).map(named));
        Ok((located, layout))
    }

    /// Keeps the `response` in `data` as the page of request `index`, which sent `cursor`.
    pub(super) fn keep(&mut self, index: usize, (response, data): (&Response, &[u8]), cursor: &[u8]) {
        let is_table = self.shape.table(self.template.request(index).origin()).is_some();
        let page = Page {
            head: data[response.head.clone()].to_vec(),
            body: response.document.clone().filter(|_| is_table).unwrap_or_else(|| response.gather(data)),
            cursor: cursor.to_vec(),
        };
        self.pages.insert(index, page.map(Into::into));
        self.documents.extend(response.document.clone().map(|it| (index, Arc::new(it.into()))));
    }

    /// Checks each page of `group` by itself, and sets each hole that it gives. It judges no bound, or a later
    /// page's failure would tell that this one's were met.
    ///
    /// # Panics
    /// If one of those pages wasn't added.
    pub fn learn(&self, group: &[usize], values: &mut Values) -> Result<()> {
        for &index in group {
            let request = self.template.request(index);
            let peek = if self.is_too_long(index) { Err(Unmet::TooLong) } else { self.glance(index) };
            // Consent may yet make the page fit. No request may depend on that, or the traffic would confirm a guess.
            let gives_nothing = request.cursor().is_none() && request.given_holes().next().is_none();
            if peek.as_ref().is_err_and(|unmet| *unmet != Unmet::TooLong)
                && gives_nothing
                && !self.repeated_settings()?.is_empty()
            {
                continue;
            }
            let peek = peek.map_err(|unmet| self.unreadable(index, &unmet))?;
            // Some banks answer a number beyond the last page with that page again.
            let is_surplus = peek.rows > 0 && self.has_all_rows(request.origin(), request.page());
            Kind::Response.unless(!is_surplus, "the list has a further page after all of its rows")?;
            if let Some((name, cursor)) = request.cursor().zip(peek.cursor.as_ref())
                && !self.locator.locate(cursor.as_bytes(), false).is_empty()
            {
                self.check_passing(name, cursor)?;
            }
            let is_link = |name: &str| self.template.link() == Some(name);
            for name in request.given_holes().filter(|name| request.page() == 0 || is_link(name)) {
                if self.template.hole(name).fresh {
                    let listed = self.listed(name);
                    if listed.is_empty() {
                        let error = Kind::Selector.error("your bank lists no document to fetch");
                        return Err(error.because("unmet").of_field(name));
                    }
                    for (page, found) in listed.iter().enumerate() {
                        if found.has_secret {
                            self.check_passing(name, &found.spelling)?;
                        }
                        let checked = self.template.hole(name).check(found.spelling.as_bytes());
                        checked.map_err(|error| Kind::Selector.error(error).of_field(name))?;
                        values.set_for_page(name, page, &found.spelling);
                    }
                    continue;
                }
                // A joint list has several owners, so no page of it contradicts the one that was chosen.
                let is_joint = is_link(name) && self.shape.fields().any(|it| it.name == name && it.in_list);
                if is_joint && values.get(name).is_some() || self.chosen_ids.contains(name) {
                    continue;
                }
                let mut givers = group.iter().filter(|&&it| {
                    it == index || is_joint && self.template.request(it).origin() == request.origin()
                });
                let first = |peek: &Peek| peek.fields.get(name)?.first().cloned();
                let picked =
                    self.picked()?.remove(name).or_else(|| givers.find_map(|&it| first(&self.peek(it)?)));
                if let Some(found) = picked.or_else(|| first(&peek)) {
                    if found.has_secret {
                        self.check_passing(name, &found.spelling)?;
                    }
                    set_hole(self.template, values, name, &found)?;
                }
            }
        }
        Ok(())
    }

    /// Fails if the secret in a page's `text` would be given away by filling the hole `name`.
    fn check_passing(&self, name: &str, text: &str) -> Result<()> {
        let (hole, text) = (self.template.hole(name), text.as_bytes());
        // The next page may echo the value, and one word of a cookie wouldn't be veiled there. A number is let through,
        // since cookies name the account that was last looked at.
        let stays_veiled =
            !self.locator.locate(text, false).is_empty() || text.iter().all(u8::is_ascii_digit);
        let problem = format_args!("{hole} would show or test a part of the page that has your login");
        Kind::Credential.unless(stays_veiled && !hole.shown && !hole.alphabet.tells_letters_apart(), problem)
    }

    /// Whether the page of request `index` and those before it are more than a proof can have.
    pub fn is_too_long(&self, index: usize) -> bool {
        self.len_up_to(index) > MAX_TEXT
    }

    /// The bytes of the page of request `index`, and of those before it.
    pub(super) fn len_up_to(&self, index: usize) -> usize {
        let len =
            |(&index, page)| self.shape.scanned_len(self.template.request(index).origin(), &borrowed(page));
        self.pages.range(..=index).map(len).sum()
    }

    /// Reads the page of request `index` with no test applied, unless only a constant or a word tells which script is
    /// meant. No bound ever does, since the traffic would show its outcome.
    pub(super) fn glance(&self, index: usize) -> std::result::Result<Peek, Unmet> {
        let page = borrowed(self.pages.get(&index).ok_or(Unmet::Pages)?);
        let request = self.template.request(index);
        let peek = |shape: &Shape| shape.peek(request.origin(), &page);
        match peek(&self.shape.without_tests()) {
            Ok(plain) if request.cursor().is_some() => Ok(match peek(&self.shape.without_bounds()) {
                Ok(Peek { cursor, .. }) => Peek { cursor, ..plain },
                Err(_) => plain,
            }),
            plain => plain.or_else(|unmet| peek(&self.shape.without_bounds()).map_err(|_| unmet)),
        }
    }

    /// Sets the cursor for request `index` to what the page before has given, or else takes it away.
    pub fn set_cursor(&self, index: usize, values: &mut Values) {
        let request = self.template.request(index);
        let before = self.template.pages_of(request.origin()).take(request.page()).last();
        let Some(name) = request.cursor() else { return };
        match before.and_then(|it| self.glance(it).ok()?.cursor) {
            Some(cursor) => values.set(name, &spell_cursor(self.template, name, &cursor)),
            None => values.remove(name),
        }
    }

    pub(super) fn peek(&self, index: usize) -> Option<Peek> {
        self.shape.peek(self.template.request(index).origin(), &borrowed(self.pages.get(&index)?)).ok()
    }

    /// Whether a declared request has several pages, and its list may go on beyond those that are there.
    fn may_go_on(&self, origin: usize) -> bool {
        let pages = || self.template.pages_of(origin);
        let last = pages().take_while(|it| self.pages.contains_key(it)).last();
        let has_cursor = self.template.request(origin).cursor().is_some();
        let goes_on = |peek: Peek| if has_cursor { peek.cursor.is_some() } else { peek.rows > 0 };
        if self.template.request(origin).each().is_some() {
            return !self.foretold(origin).is_empty();
        }
        pages().count() > 1
            && !self.has_all_rows(origin, usize::MAX)
            && self.first_missing(origin).is_none_or(|next| !self.ended.contains(&next))
            && last.and_then(|it| self.glance(it).ok()).is_some_and(goes_on)
    }

    /// The values of the field `name`, for each of which a document is fetched.
    fn listed(&self, name: &str) -> Vec<Found> {
        let list = self.template.requests().iter().position(|request| request.answers(name));
        list.and_then(|index| self.peek(index)?.fields.remove(name)).unwrap_or_default()
    }

    /// The requests for the further pages of request `origin`, if a list of documents or a table's count tells how many
    /// there are.
    pub fn foretold(&self, origin: usize) -> Vec<usize> {
        let request = self.template.request(origin);
        let pages = match (request.each(), self.tallies.get(&origin)) {
            (Some(name), _) => self.listed(name).len(),
            (_, Some(&(size @ 1.., count))) if request.cursor().is_none() => count.div_ceil(size),
            _ => 0,
        };
        let is_open = |index: &usize| !self.ended.contains(index) && !self.stopped.contains_key(index);
        self.template
            .pages_of(origin)
            .take(pages)
            .take_while(is_open)
            .filter(|it| !self.pages.contains_key(it))
            .collect()
    }

    /// Whether the page of request `index` can't be done without because the bank fails to give it: it is a file of a
    /// series, or a table's count says that it has rows.
    pub fn is_due(&self, index: usize) -> bool {
        let origin = self.template.request(index).origin();
        self.shape.document(origin).is_some_and(|it| it.table.is_none())
            || self.foretold(origin).contains(&index)
    }

    /// Whether the first `pages` of the table of request `origin` have as many rows as the bank counts.
    fn has_all_rows(&self, origin: usize, pages: usize) -> bool {
        let tallies = self.template.pages_of(origin).take(pages).map_while(|it| self.tallies.get(&it));
        let total = tallies.copied().reduce(|(rows, count), (more, _)| (rows + more, count));
        total.is_some_and(|(rows, count)| rows >= count)
    }

    /// Whether the page of request `index` is there, and so is every page before it.
    pub fn reaches(&self, index: usize) -> bool {
        let pages = self.template.pages_of(self.template.request(index).origin());
        pages.take_while(|it| self.pages.contains_key(it)).any(|it| it == index)
    }

    /// Notes that the list which request `index` asks for ends before that page.
    pub fn end(&mut self, index: usize) {
        self.ended.insert(index);
    }

    /// Notes that the page of request `index` can't be used, and so no later page of its list.
    pub fn stop(&mut self, index: usize, is_too_long: bool) {
        self.stopped.insert(index, is_too_long);
    }

    /// The index of the request for a further page. Only the template and the pages' own paging decide that, since
    /// whoever sees the traffic can count the pages, and must not learn how a test came out.
    pub fn wanted(&self) -> Option<usize> {
        (0..self.template.requests().len()).find_map(|origin| self.next_of(origin))
    }

    /// [`Pages::wanted`] for the list of the declared request `origin`.
    pub fn next_of(&self, origin: usize) -> Option<usize> {
        self.first_missing(origin).filter(|next| !self.stopped.contains_key(next) && self.may_go_on(origin))
    }

    fn first_missing(&self, origin: usize) -> Option<usize> {
        self.template.pages_of(origin).find(|index| !self.pages.contains_key(index))
    }

    /// Whether the page of request `index` is there, and has no rows.
    pub fn is_empty(&self, index: usize) -> bool {
        self.glance(index).is_ok_and(|peek| peek.rows == 0)
    }

    /// Fails unless the pages can be proved, and gives the names that the proof would have to ignore.
    pub fn check(&self) -> Result<BTreeSet<NewName>> {
        self.meet(BTreeSet::new()).map(|met| met.ignored)
    }

    /// The declared requests whose further pages might make these enough.
    pub fn short_lists(&self) -> Vec<usize> {
        self.solve(BTreeSet::new()).err().map(|unmet| self.open_lists(&unmet).collect()).unwrap_or_default()
    }

    /// Whether the pages of `group` can be proved from one session. A new name can make two pages look alike.
    pub fn may_share(&self, group: &[usize]) -> bool {
        if group.len() == 1 {
            return true;
        }
        // The answer decides on further sessions, so no test may bear on it.
        let names = self.pages.keys().flat_map(|&index| self.glance(index)).flat_map(|peek| peek.new_names);
        let shape = self.shape.ignoring(&names.collect()).ok();
        sharing::check(self.template, shape.as_ref().unwrap_or(&self.shape), group).is_ok()
    }

    /// Finds the rows to pick. It ignores the names in `ignored`, and any others that it must.
    #[doc(hidden)]
    pub fn meet(&self, ignored: BTreeSet<NewName>) -> Result<Met> {
        self.meet_veiled(ignored.clone()).or_else(|error| {
            let uncovered = self.repeated_settings()?;
            if uncovered.is_empty() {
                return Err(error);
            }
            let mut consented = Self { settings: Settings::Consented, ..self.clone() };
            consented.veil_secrets();
            // An error may be reported, and this reading's would confirm a guess.
            consented.meet_veiled(ignored).map(|met| Met { uncovered, ..met }).map_err(|_| error)
        })
    }

    /// [`Pages::meet`] without uncovering any cookie.
    #[doc(hidden)]
    pub fn meet_veiled(&self, ignored: BTreeSet<NewName>) -> Result<Met> {
        // If only another row would do, that says more than what the sent one lacks.
        let with_any_id = |unmet| match self.picks.is_empty() {
            true => self.solve_for(ignored.clone(), &self.sent_link()).map_err(|_| unmet),
            false => Err(unmet),
        };
        let met = self.solve_for(ignored.clone(), &self.ids_with(&self.picked()?));
        let met = met.or_else(with_any_id).map_err(|unmet| self.failure(unmet))?;
        let differs = |(name, id): &(&String, &String)| {
            met.fields.get(*name).is_some_and(|all| all.iter().any(|it| it.spelling != **id))
        };
        match self.sent_ids.iter().filter(|(name, _)| self.template.link() != Some(name)).find(differs) {
            None => Ok(met),
            Some((name, _)) => {
                let problem = format!(
                    "the row that meets the template isn't the one that {} was filled from. Unless you give its id, \
                     with --var {name}=ID or --pick, that is a row of its list's first page",
                    self.template.hole(name)
                );
                Err(Kind::Selector.error(problem).because("link").of_field(name))
            }
        }
    }

    fn sent_link(&self) -> BTreeMap<String, String> {
        let mut ids = self.sent_ids.clone();
        ids.retain(|name, _| self.template.link() == Some(name));
        ids
    }

    /// The pages of each declared request, as far as none is missing.
    pub(super) fn in_order(&self) -> Vec<Vec<Page<&[u8]>>> {
        let of_request =
            |origin| self.template.pages_of(origin).map_while(|it| self.pages.get(&it)).map(borrowed);
        (0..self.template.requests().len()).map(|origin| of_request(origin).collect()).collect()
    }

    pub(super) fn solve(&self, ignored: BTreeSet<NewName>) -> std::result::Result<Met, Unmet> {
        self.solve_for(ignored, &self.sent_ids)
    }

    pub(super) fn solve_for(
        &self,
        mut ignored: BTreeSet<NewName>,
        ids: &BTreeMap<String, String>,
    ) -> std::result::Result<Met, Unmet> {
        let pages = self.in_order();
        ignored.extend(self.new_headers.iter().cloned());
        loop {
            let shape = self.shape.ignoring(&ignored).map_err(|error| {
                match ignored.iter().any(|it| it.edit().is_some()) {
                    true => Unmet::At { place: error.place, fault: Fault::Differs, spot: None },
                    false => Unmet::NewNames(ignored.clone()),
                }
            })?;
            match shape.pick_for(&pages, ids) {
                Ok(picks) => {
                    return Ok(Met {
                        fields: shape.read(&pages, &picks)?,
                        of_outlines: consent::of_outlines(&shape, &pages)?,
                        picks,
                        ignored,
                        uncovered: Vec::new(),
                    });
                }
                Err(Unmet::NewNames(names)) if fewest(&(&names | &ignored)) != ignored => {
                    ignored = fewest(&(&names | &ignored));
                }
                Err(unmet) => return Err(unmet),
            }
        }
    }

    /// The declared requests with several pages whose lists may go on, and might then mend `unmet`.
    pub(super) fn open_lists(&self, unmet: &Unmet) -> impl Iterator<Item = usize> {
        let origins =
            if unmet.more_pages_may_help() { unmet::origins(&self.shape, unmet) } else { Vec::new() };
        origins.into_iter().filter(|&origin| self.may_go_on(origin))
    }
}

/// A `cursor` as the hole `name` has it.
pub(super) fn spell_cursor(template: &Template, name: &str, cursor: &str) -> String {
    let mut places = template.all_requests().flat_map(|request| request.holes());
    match places.find(|(hole, _)| *hole == name) {
        Some((_, Place::Query(_) | Place::Form(_))) => utf8_percent_encode(cursor, RESERVED).to_string(),
        _ => cursor.to_owned(),
    }
}

pub(super) fn borrowed(page: &Page<Text>) -> Page<&[u8]> {
    Page { head: &page.head, body: &page.body, cursor: &page.cursor }
}

/// Sets a hole to what was `found` for the field of its name.
fn set_hole(template: &Template, values: &mut Values, name: &str, found: &Found) -> Result<()> {
    let (hole, text) = (template.hole(name), found.spelling.as_str());
    if values.get(name).is_some_and(|value| value != text) {
        let problem =
            format!("it isn't what {hole} is elsewhere, so the page is of another account or person");
        return Err(Kind::Selector.error(problem).because("link").of_field(name));
    }
    hole.check(text.as_bytes()).map_err(|error| Kind::Selector.error(error).of_field(name))?;
    values.set(name, text);
    Ok(())
}
