//! A template while its shapes are being drafted, one request after another.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use blindnotary_shape::{MAX_TEXT, NewName, Page, Secrets};
use blindnotary_template::Template;
use blindnotary_text::unescape;
use jiff::civil::Date;
use serde_json::{Map, Value, json};

use crate::{
    Answers, Beside, Error, Kind, Pointer, Question, Result, charset,
    check::{self, Meant},
    fields::{declared, fill_inputs, settle, settle_link},
    file::{self, BODY_KEYS},
    format::response,
    interview::{Applied, Interview},
    json::{closing, tree::Node},
    lengths,
    narrowing::Kept,
    old::{self, Old},
    outline::Refusals,
    spelling, table,
    unread::Unread,
};

/// A request's keys that a draft writes anew, besides its body's.
const SHAPE_KEYS: [&str; 11] = [
    "table",
    "head",
    "held",
    "lists",
    "guard",
    "last_tag",
    "dialect",
    "separator",
    "quotes",
    charset::KEY,
    crate::ends::WHOLE,
];
/// The most bytes of a cursor without `longest`.
const USUAL_CURSOR: usize = 128;

/// A template's requests, and the shapes that they have so far.
pub struct Draft {
    pub(crate) file: Value,
    /// For each request.
    pub(crate) old: Vec<Old>,
    pub(crate) pointers: Vec<Pointer>,
    pub(crate) fields: Map<String, Value>,
    /// The fields that some request has, each with that request's index.
    pub(crate) placed: BTreeMap<String, usize>,
    /// Those of them that depend on which row a borrower picks.
    picked: Vec<String>,
    /// Those of them whose requests hold a value at the author's word.
    pub(crate) holding: BTreeSet<String>,
    /// The words that each field `take`s in the file. Samples are read with a value in place of any input there.
    takes: BTreeMap<String, Value>,
    /// Every page of the requests that have fields.
    pub(crate) pages: Vec<Kept>,
    /// The figures that the outlines pass over.
    pub(crate) unread: Vec<Unread>,
    pub(crate) applied: Applied,
    /// By their requests' indexes, each customer's first page of JSON.
    pub(crate) roots: BTreeMap<usize, Vec<Node>>,
    /// The place of each value that [`Draft::close`] described.
    pub(crate) described: Vec<String>,
    pub(crate) today: Date,
    /// Whether a table is to be whole over several pages, and no sample has a second.
    pub(crate) lacks_second_page: bool,
}

/// What one customer has for one request.
#[derive(Clone)]
pub struct Sample<'a> {
    /// The first page.
    pub page: Page<&'a [u8]>,
    /// The bodies of any later ones. JSON is checked against them, and an outline or a table is drafted from them too.
    pub later: Vec<&'a [u8]>,
    /// What finds the customer's login in those, so that no question shows it and no template has it.
    pub secrets: Option<Arc<dyn Secrets>>,
}

impl<'a> From<Page<&'a [u8]>> for Sample<'a> {
    fn from(page: Page<&'a [u8]>) -> Self {
        Self { page, later: Vec::new(), secrets: None }
    }
}

/// A request's shape under some answers, with no question left.
struct Attempt<'a> {
    interview: Interview<'a>,
    /// The request's keys for its response.
    keys: Value,
    /// The fields that it has.
    placed: Vec<String>,
    checked: check::Checked,
}

/// A result, or else the questions that must be answered first.
type Asking<T> = Result<T, Vec<Question>>;

/// What came of drafting one request's shape.
#[derive(Debug)]
pub enum Step {
    /// Nothing has changed. Answer these, and try again. An answer may lead to further questions.
    Asks(Vec<Question>),
    /// The request has its shape.
    Done(Shaped),
}

/// How a new shape reads the pages that it was drafted from.
#[derive(Debug)]
pub struct Shaped {
    /// One for each customer.
    pub readings: Vec<Reading>,
    /// What the author should know.
    pub notes: Vec<String>,
}

/// A value of each field, as the text, day or number that it is read as. Or else the word or constant that the page lacks.
pub type Reading = Result<BTreeMap<String, String>, String>;

/// A request's keys for the shape of its body, and the fields that are in it.
pub struct Body<'p> {
    pub keys: Value,
    pub placed: Vec<&'p Pointer>,
    pub meant: Box<dyn Meant>,
}

impl Draft {
    /// Starts from a file of version 3 or 4, whose shapes it replaces. `link` names the id that all pages share, and
    /// `now_ms` is the time since 1970.
    pub fn new(text: &str, pointers: Vec<Pointer>, link: Option<&str>, now_ms: u64) -> Result<Self> {
        let mut file = file::in_order(file::parse(text)?, text);
        if !file::has_shapes(&file) {
            return Err(Error(
                "`version` must be the number 3 or 4. For an earlier one, run `template upgrade` first"
                    .to_owned(),
            ));
        }
        file["version"] = 4.into();
        file::remove(&mut file, "signature");
        link.into_iter().for_each(|link| file["link"] = link.into());
        let old = file::requests(&file).iter().cloned().map(Old).collect();
        for request in file::requests_mut(&mut file).filter(|it| !file::is_known_file(it)) {
            file::retain(Some(request), |key| !BODY_KEYS.contains(&key) && !SHAPE_KEYS.contains(&key));
            let cursor = pointers.iter().find(|it| request["pages"]["cursor"] == it.name);
            if let Some(longest) = cursor.and_then(|it| spelling::longest(&it.text, USUAL_CURSOR))
                && request["pages"].get("longest").is_none()
            {
                request["pages"]["longest"] = longest.into();
            }
        }
        let mut known = file::remove(&mut file, "fields");
        let mut fields = Map::new();
        for pointer in &pointers {
            let field = declared(pointer, file::remove(&mut known, &pointer.name));
            if pointer.text.is_empty() || fields.insert(pointer.name.clone(), field).is_some() {
                return Err(Error(format!("point at {} once, and with its value", pointer.name)));
            }
        }
        if let Some((name, field)) = known.as_object().and_then(|known| known.iter().next()) {
            let kind = field["type"].as_str().unwrap_or("text");
            return Err(Error(format!(
                "the file has the field {name}. Add --{kind} {name}=VALUE, or take it out"
            )));
        }
        let requests = file::requests(&file);
        if pointers.is_empty() && !requests.iter().all(file::is_document) {
            return Err(Error(
                "point at some value of the page, as in --name holder='Ann Archer'".to_owned(),
            ));
        }
        let has_link = pointers.iter().any(|it| it.kind == Kind::Id && file["link"] == it.name);
        // A table's pages may name their account.
        let has_pages =
            requests.len() > 1 || requests[0].get("pages").is_some() && !file::is_document(&requests[0]);
        if !has_link && (has_pages && file["link_by_login"] != true || file.get("link").is_some()) {
            let problem = "several pages must each name their customer. Point at that, as in --id owner=VALUE, and \
                           add --link owner. If they have no id in common, see --link-by-login";
            return Err(Error(problem.to_owned()));
        }
        Ok(Self {
            takes: fields.iter().map(|(name, field)| (name.clone(), field["take"].clone())).collect(),
            holding: BTreeSet::new(),
            pages: Vec::new(),
            unread: Vec::new(),
            file,
            old,
            pointers,
            fields,
            placed: BTreeMap::new(),
            picked: Vec::new(),
            applied: Applied::default(),
            roots: BTreeMap::new(),
            described: Vec::new(),
            lacks_second_page: false,
            today: blindnotary_shape::latest_day(now_ms),
        })
    }

    /// A template that sends the draft's requests, to fetch pages with. Its shapes are stand-ins.
    pub fn requests(&self) -> Result<Template> {
        let mut file = self.file.clone();
        let ids = self.pointers.iter().filter(|it| it.kind == Kind::Id && !self.is_cursor(&it.name));
        let ids = Vec::from_iter(ids.map(|it| it.name.as_str()));
        file["fields"] = Value::from_iter(ids.iter().map(|&name| (name, json!({"type": "id"}))));
        if let Some(link) = self.file["link"].as_str() {
            file["fields"][link]["pattern"] = self.any_link().into();
        }
        for request in file::requests_mut(&mut file).filter(|it| it["pages"].get("each").is_some()) {
            file::remove(request, "pages");
        }
        for request in file::requests_mut(&mut file).filter(|it| !file::is_known_file(it)) {
            request["content_type"] = request.get("content_type").cloned().unwrap_or(json!("*/*"));
            if file::is_document(request) {
                request["table"] = table::stand_in(request);
                continue;
            }
            request["json"] = Value::from_iter(ids.iter().map(|&name| (name, format!("{{{name}}}"))));
            if let Some(cursor) = request["pages"]["cursor"].as_str().map(str::to_owned) {
                request["json"][&cursor] = format!("{{{cursor}}}").into();
            }
        }
        file::for_fetching(file)
    }

    /// Drafts the shape of the request with this index, from each customer's pages.
    ///
    /// # Panics
    /// If there is no page, or no such request.
    pub fn shape(&mut self, request: usize, samples: &[Sample], answers: &Answers) -> Result<Step> {
        if file::is_document(&self.file["requests"][request]) {
            return self.document(request, samples, answers);
        }
        let pages = Vec::from_iter(samples.iter().map(|it| it.page));
        if pages.iter().any(|page| page.head.len() + page.body.len() > MAX_TEXT) {
            return Err(Error(format!("a page may have {MAX_TEXT} bytes")));
        }
        if (1..pages.len()).any(|later| pages[..later].iter().any(|it| it.body == pages[later].body)) {
            return Err(Error(ONE_CUSTOMER.to_owned()));
        }
        // A value may have been copied from the source of markup.
        let source = String::from_utf8_lossy(pages[0].body);
        for Pointer { text, .. } in self.pointers.iter_mut().filter(|_| source.trim_start().starts_with('<'))
        {
            if source.contains(text.as_str()) {
                *text = unescape(text.as_str()).into_owned();
            }
        }
        let Attempt { interview, keys, placed, checked } = match self.attempt(request, samples, answers)? {
            Ok(attempt) => attempt,
            Err(questions) => return Ok(Step::Asks(questions)),
        };
        let has_picked_hole = self.picked_hole(request).is_some();
        self.picked.extend(if has_picked_hole { placed.clone() } else { checked.picked });
        self.holding.extend(placed.iter().filter(|_| interview.has_held).cloned());
        for (customer, Sample { page, later, .. }) in samples.iter().enumerate() {
            let kept =
                |body: &&[u8]| Kept { request, customer, head: page.head.to_vec(), body: body.to_vec() };
            self.pages.extend([&page.body].into_iter().chain(later).map(kept));
        }
        self.unread.extend(interview.unread);
        self.placed.extend(placed.into_iter().map(|name| (name, request)));
        if !interview.roots.is_empty() {
            self.roots.insert(request, interview.roots);
        }
        self.applied.extend(interview.applied);
        self.fields = interview.fields;
        for (key, value) in keys.as_object().into_iter().flatten() {
            self.file["requests"][request][key] = value.clone();
        }
        Ok(Step::Done(Shaped { readings: checked.readings, notes: interview.notes }))
    }

    /// Whether the request with this index has been given a shape, which later pages can add to or speak against.
    pub fn learns_from_later_pages(&self, request: usize) -> bool {
        ["json", "outline", "table"].iter().any(|key| self.file["requests"][request].get(key).is_some())
    }

    /// Takes the place of an `earlier` draft from fewer pages. An answer that only that one needed is no mistake.
    pub fn follow(&mut self, earlier: Self) {
        self.applied.extend(earlier.applied);
    }

    /// An id that this request sends, and that a borrower picks from an earlier page.
    fn picked_hole(&self, request: usize) -> Option<&String> {
        self.picked.iter().find(|&id| self.file["link"] != *id && self.sends(request, id))
    }

    /// Whether the request with this index has a hole for the field `id`.
    pub(crate) fn sends(&self, request: usize, id: &str) -> bool {
        self.file["requests"][request].to_string().contains(&format!("{{{{{id}}}}}"))
    }

    /// One pass over a request's pages. There is no body while a question is open that it depends on.
    fn write<'a>(
        &self,
        request: usize,
        samples: &[Sample],
        (answers, refused): (&'a Answers, Refusals),
    ) -> Result<(Interview<'a>, Option<Body<'_>>)> {
        let mut interview = Interview::new(answers, request, self.fields.clone());
        interview.refused = refused;
        interview.today = self.today;
        interview.old = self.old[request].clone();
        interview.is_last = file::requests(&self.file)[request + 1..].iter().all(file::is_document);
        interview.declared = self.file["requests"][request].clone();
        interview.has_pages = self.file["requests"][request].get("pages").is_some();
        interview.cursor = self.file["requests"][request]["pages"]["cursor"].as_str().map(str::to_owned);
        for pages in file::requests(&self.file).iter().map(|it| &it["pages"]) {
            if let Some(id) = pages["each"].as_str().filter(|&it| interview.fields.contains_key(it)) {
                interview.fields[id]["show"] = true.into();
                interview.series.insert(id.to_owned(), pages["most"].clone());
            }
        }
        let mut pointers = Vec::new();
        for pointer in &self.pointers {
            let wanted = interview.setting(&format!("{}.request", pointer.name));
            let is_open = !self.placed.contains_key(&pointer.name)
                && wanted.is_none_or(|it| it.parse() == Ok(request + 1));
            pointers.extend((is_open || self.file["link"] == pointer.name).then_some(pointer));
            // An id is often in several pages, and the first gives it to the others' requests.
            if !is_open && wanted.is_none() && pointer.kind != Kind::Id {
                interview.earlier.push((pointer.clone(), self.placed[&pointer.name]));
            }
            settle(&mut interview, pointer)?;
            fill_inputs(&mut interview.fields[&pointer.name], pointer, &self.file["values"]);
            if self.file["link"] == pointer.name {
                settle_link(&mut interview, pointer)?;
                interview.repeated.insert(pointer.name.clone());
            }
        }
        let body = response(&mut interview, &pointers, samples)?;
        Ok((interview, body))
    }

    /// A shape that has only these `keys` of the request with this index, and the fields `placed` there.
    fn alone(
        &self,
        request: usize,
        (keys, placed): (&Value, &[&Pointer]),
        fields: &Map<String, Value>,
    ) -> Value {
        let is_here =
            |name: &String| placed.iter().any(|it| it.name == *name) || !self.fields.contains_key(name);
        let fields = fields.clone().into_iter().filter(|it| is_here(&it.0) && !self.is_cursor(&it.0));
        check::shape_of((&self.file["requests"][request], &self.file["link"]), keys, fields.collect())
    }

    /// The shape that has just these `answers`.
    fn attempt<'a>(
        &self,
        request: usize,
        samples: &[Sample],
        answers: &'a Answers,
    ) -> Result<Asking<Attempt<'a>>> {
        let (mut refused, mut applied) = (Refusals::default(), Applied::default());
        // Each freedom that the author refuses leads to a narrower outline, which has questions of its own.
        let (mut interview, body, checked) = loop {
            let known = refused.count();
            let (mut interview, body) = self.write(request, samples, (answers, refused))?;
            let Some(body) = body.filter(|_| interview.questions.is_empty()) else {
                return Ok(Err(interview.questions));
            };
            let shape = self.alone(request, (&body.keys, &body.placed), &interview.fields);
            let checked = check::run(&mut interview, (&shape, &self.file["link"]), &body, samples)?;
            interview.applied.extend(applied);
            if interview.refused.count() == known {
                break (interview, body, checked);
            }
            (refused, applied) = (interview.refused, interview.applied);
        };
        if let Some(id) = self.picked_hole(request) {
            body.placed.iter().try_for_each(|field| interview.check_picked(field, id))?;
        }
        old::review(&mut interview, &body.keys, true)?;
        interview.applied.extend(self.applied.clone());
        if !interview.questions.is_empty() {
            // A misspelled hold is the likeliest cause of a doubt.
            if interview.is_last {
                interview.applied.check(&Answers { hold: answers.hold.clone(), ..Answers::default() })?;
            }
            return Ok(Err(interview.questions));
        }
        let placed = body.placed.iter().map(|it| it.name.clone()).collect();
        let mut keys = body.keys;
        if interview.counts_bytes {
            keys[lengths::KEY] = true.into();
        }
        Ok(Ok(Attempt { interview, keys, placed, checked }))
    }

    /// The template so far without its bounds, once every request has its shape. Every sample must fit that.
    pub fn unbounded(&self) -> Result<Template> {
        file::without_bounds(&self.with_fields(&self.file)?.to_string())
    }

    /// Frees the keys that only later pages have, as the author decides. `names` has what is new in each customer's rows,
    /// and `needed` the names without which some customer has no row.
    pub fn add_keys(
        &mut self,
        (names, needed): (&[BTreeSet<NewName>], &BTreeSet<NewName>),
        answers: &Answers,
    ) -> Result<Vec<Question>> {
        let mut interview = Interview::new(answers, 0, Map::new());
        self.doubt_later(&mut interview, needed)?;
        for new in BTreeSet::from_iter(names.iter().flatten()) {
            // An outline has all of its samples' pages, but for what the author has left out.
            let Some((Some(name), sort)) =
                new.change().filter(|_| !new.place.contains("/outline") && !new.place.contains("/table/"))
            else {
                continue;
            };
            let (place, free) = (&new.place, closing::of_new_key(sort));
            let values = Vec::from_iter(
                names.iter().map(|it| it.contains(new).then(|| "(on a later page)".to_owned())),
            );
            let is_needed = needed.contains(new);
            // The author may have held this key to be missing.
            let is_held = answers.hold.keys().any(|it| it.rsplit(['.', ':']).next() == Some(name));
            if is_held || !interview.may_write(name, values.iter().flatten().count()) {
                continue;
            }
            let object = self.file.pointer_mut(place).filter(|it| it.is_object());
            let held = (!is_needed).then(|| "missing".to_owned());
            let beside = Beside { name: name.to_owned(), values, other_rows: Vec::new(), held };
            match (object, interview.holds(beside)?) {
                (Some(object), false) if interview.questions.is_empty() => match object.get_mut(name) {
                    Some(known) if *known != free => closing::widen(known, sort),
                    _ => object[name] = free,
                },
                (Some(_), false) => {}
                _ if !is_needed => {}
                _ => {
                    return Err(Error(format!(
                        "a sample would get the verdict `changed`, since it has {name:?} at {place}"
                    )));
                }
            }
        }
        if interview.questions.is_empty() {
            self.widen(needed);
        }
        self.applied.extend(interview.applied);
        Ok(interview.questions)
    }

    /// The file with its `fields`, unless some request still lacks one.
    pub(crate) fn with_fields(&self, file: &Value) -> Result<Value> {
        if let Some(pointer) = self.pointers.iter().find(|it| !self.placed.contains_key(&it.name)) {
            return Err(pointer.missing());
        }
        let mut file = file.clone();
        file["fields"] = self.fields.clone().into_iter().filter(|it| !self.is_cursor(&it.0)).collect();
        Ok(file)
    }

    /// The template's text. It fails if an answer was never applied, since a misspelled one would leave a value free.
    pub fn finish(mut self, answers: &Answers) -> Result<String> {
        self.file = self.with_fields(&self.file)?;
        for (name, take) in &self.takes {
            let take =
                answers.set.get(&format!("{name}.take")).map_or(take.clone(), |it| it.split('|').collect());
            if take.to_string().contains("{{") {
                self.file["fields"][name]["take"] = take;
            }
        }
        self.applied.check(answers)?;
        if self.lacks_second_page {
            let problem = "no customer's table has a second page, so its count may be that of one page. Add a customer \
                           who has more rows, or ask for a longer period";
            return Err(Error(problem.to_owned()));
        }
        let text = file::write(&self.file);
        let refusal = |cause: String| Error(format!("no template can say this: {cause}"));
        let template = Template::parse(&text).map_err(|mistakes| refusal(mistakes.to_string()))?;
        template
            .compiled()
            .map_err(|error| refusal(format!("{error}. Leave out menus and the like with --skip")))?;
        Ok(text)
    }

    /// A pattern that stands in for the link's until the author gives one.
    fn any_link(&self) -> &'static str {
        let has_space = self.pointers.iter().any(|it| self.file["link"] == it.name && it.text.contains(' '));
        if has_space { "[!-~][ -~]+[!-~]" } else { "[!-~]+" }
    }

    pub(crate) fn is_cursor(&self, name: &str) -> bool {
        file::requests(&self.file).iter().any(|request| request["pages"]["cursor"] == name)
    }
}

pub const ONE_CUSTOMER: &str =
    "give the pages of different customers. What two have in common counts as the bank's";
