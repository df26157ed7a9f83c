//! From a shape's text to valid types.

pub mod field;
pub mod list;
pub mod skeleton;
pub mod source;

use blindnotary_text::Charset;

use self::source::{Object, Source};
use crate::frozen;
use crate::head::Head;
use crate::json::Json;
use crate::language::{Body, Cursor, End, Field, Home, Kind, Request, Shape, Take};
use crate::outline::{self, Outline};
use crate::table::Table;
use crate::{
    Document, Edition, Escapes, MAX_CLOSED, MAX_DEPTH, MAX_FIELDS, MAX_PAGES, MAX_ROWS, MAX_SHAPE, ShapeError,
};

/// The names in braces that a closed skeleton keeps for itself.
const MARKS: [&str; 5] = ["value", "skip", "more", "or", "absent"];

impl Shape {
    /// Parses the pages' part of a template: its `fields` and `link`, and what each request says of its
    /// response. The caller takes out all other keys, and fills in the inputs.
    pub fn parse(text: &str) -> Result<Self, ShapeError> {
        Self::parse_with(text, Edition::V7, |_, _, _, _| Ok(None))
    }

    /// Like [`Shape::parse`], in any edition, and with the bodies that `frozen` knows.
    #[doc(hidden)]
    pub fn parse_with(text: &str, edition: Edition, frozen: frozen::Parse) -> Result<Self, ShapeError> {
        let too_long = |longest: usize| ShapeError::new("", format!("a shape may have {longest} bytes"));
        let len = text.len();
        if len > MAX_CLOSED {
            return Err(too_long(MAX_CLOSED));
        }
        // A skeleton stands three levels down.
        let json = Json::parse(text.as_bytes(), MAX_DEPTH + 3).map_err(|error| ShapeError::new("", error))?;
        let root = Source { place: String::new(), json: &json };
        let mut object = root.object()?;

        let declared = object.optional("fields", Source::object)?.unwrap_or_default().members;
        if declared.len() > MAX_FIELDS {
            return Err(ShapeError::new("/fields", format!("expected at most {MAX_FIELDS} fields")));
        }
        let fields =
            declared.iter().map(|(name, it)| field::parse(name, it, edition)).collect::<Result<_, _>>()?;
        let text = serde_json::from_str::<serde_json::Value>(text)
            .map_err(|error| ShapeError::new("", error))?
            .into();
        let is_closed = edition > Edition::V6 && object.optional("version", |it| it.number(4..=4))?.is_some();
        if !is_closed && len > MAX_SHAPE {
            return Err(too_long(MAX_SHAPE));
        }
        let mut shape = Self {
            edition,
            is_closed,
            requests: Vec::new(),
            fields,
            lists: Vec::new(),
            end_flags: Vec::new(),
            held: Vec::new(),
            text,
            has_one_login: false,
            spares_link: false,
            has_tests: true,
            veil: Default::default(),
            charset: None,
        };

        if let Some(field) = shape.fields.iter().find(|it| is_closed && MARKS.contains(&it.name.as_str())) {
            return Err(ShapeError::new(
                &field.place,
                "a skeleton has its own meaning for this name, so choose another",
            ));
        }

        let link = object.optional("link", |source| list::id(source, &shape.fields))?;
        link.into_iter().for_each(|link| shape.fields[link].is_link = true);

        let requests = object.needed("requests")?;
        requests.items(MAX_PAGES)?.iter().try_for_each(|request| shape.add_request(request, frozen))?;
        let pages: usize = shape.requests.iter().map(|request| request.most_pages).sum();
        requests.require(pages <= MAX_PAGES, format!("they may have {MAX_PAGES} pages together"))?;
        let rows: usize = shape.lists.iter().map(|list| list.most).sum();
        requests.require(rows <= MAX_ROWS, format!("their lists may take {MAX_ROWS} rows together"))?;
        shape.fields.iter().try_for_each(check_home)?;
        if let Some(field) = shape.fields.iter().find(|it| is_closed && it.is_past && it.lacks_zone()) {
            return Err(ShapeError::new(
                &field.place,
                "this date can't lie after the session, so say when the bank's day begins, as in \
                 \"utc_offset\": \"-05:00\"",
            ));
        }
        for index in 0..shape.lists.len() {
            if edition > Edition::V5 && list::needs_row(&shape, index) {
                let may_skip_all = list::may_skip_all(&shape, index);
                shape.lists[index].needs_any_row = may_skip_all;
                shape.lists[index].least = usize::from(!may_skip_all);
            }
        }
        (0..shape.lists.len()).try_for_each(|index| list::check(&shape, index))?;

        if link.is_some() && !(0..shape.requests.len()).all(|request| shape.is_linked(request)) {
            return Err(ShapeError::new(
                "/link",
                "every request must have this field, outside its lists or in its only list, which takes `some`",
            ));
        }
        let by_login = is_closed && object.optional("link_by_login", Source::flag)? == Some(true);
        root.require(!by_login || link.is_none(), "give either `link` or `link_by_login`")?;
        let is_one_account = shape.requests.len() == 1 && shape.table(0).is_some_and(Table::names_account);
        let problem = "several pages need a `link`, or else `link_by_login`, to be one customer's";
        root.require(pages == 1 || link.is_some() || by_login || is_one_account, problem)?;
        if let Some(link) = link.filter(|&link| pages > 1 && shape.fields[link].pattern.is_none()) {
            return Err(ShapeError::new(
                &shape.fields[link].place,
                "a link needs a `pattern` that only a whole id fits, such as c-[0-9]{10}, since many customers \
                 share a masked one",
            ));
        }
        object.finish()?;
        Ok(shape)
    }

    /// Says that all its requests have one login. Their pages are then one customer's, whatever the link.
    pub fn assume_one_login(&mut self) {
        self.has_one_login = true;
    }

    /// Fails if its link needs a digit, and its pattern allows none.
    pub fn check_link(&self) -> Result<(), ShapeError> {
        let lacks_digits =
            |it: &&Field| it.pattern.as_ref().is_some_and(|it| !('1'..='9').any(|digit| it.allows(digit)));
        let mut links = self.links().map(|link| &self.fields[link]).filter(|_| self.link_needs_digit());
        links.find(lacks_digits).map_or(Ok(()), |link| {
            Err(ShapeError::new(
                &link.place,
                "a link without digits can't be told from a placeholder such as `unknown`. Link by a number, or add \
                 \"unique\": true if the bank never gives two customers one value",
            ))
        })
    }

    fn add_request(&mut self, source: &Source, frozen: frozen::Parse) -> Result<(), ShapeError> {
        let mut object = source.object()?;
        let most_pages = object.optional("pages", |it| it.number(1..=MAX_PAGES))?.unwrap_or(1);
        let content_type =
            object.members.get("content_type").map(Source::text).transpose()?.unwrap_or_default();
        let head = Head::parse(self, &source.place, &mut object)?;
        let mut paging = Paging { most_pages, cursor: cursor(&mut object, self)? };
        let earlier = self.lists.len();
        let charset = charset(&mut object, &content_type, self.edition)?;
        self.charset = Some(charset).filter(|_| self.edition > Edition::V6);
        if let Some(open) = ["markup", "csv"].iter().find_map(|&key| object.members.get(key)) {
            open.require(!self.is_closed, "version 4 reads markup and CSV by an `outline`")?;
        }
        let mut body = if let Some(body) = frozen(self, source, (&mut object, &content_type), &mut paging)? {
            Body::Frozen(body)
        } else if let Some(lines) = object.members.remove("outline") {
            lines.require(self.is_closed, "an outline needs \"version\": 4")?;
            let grammar = match csv(&mut object, &content_type, charset)? {
                None => (is_html(&mut object, source, &content_type)?, None),
                csv => (false, csv),
            };
            Body::Outline(Outline::parse(self, &lines, &mut object, grammar, (charset, &mut paging))?)
        } else if let Some(label) = object.members.remove("document") {
            Body::Document(Document::parse(self, (&label, &mut object), &content_type, &mut paging)?)
        } else {
            let lists = object.optional("lists", Source::object)?.unwrap_or_default();
            let node = skeleton::parse(self, &object.needed("json")?, lists, &mut paging)?;
            Body::Json(skeleton::guarded(node, &mut object)?)
        };
        if let Body::Json(node) | Body::Outline(Outline { json: Some(node), .. }) = &mut body
            && self.is_closed
        {
            self.held.extend(self.end_flags.clone());
            self.held.extend(object.optional("held", |it| skeleton::hold(node, it))?.into_iter().flatten());
        }
        if self.edition > Edition::V5 {
            let checked = check_charset(&content_type, charset, &body);
            checked.map_err(|cause| ShapeError::new(&format!("{}/content_type", source.place), cause))?;
        }
        let cursor = paging.cursor;
        let spans_pages = |take: Take| match take {
            Take::One | Take::Some => true,
            Take::All(End::LastFlag(_) | End::Count | End::Cursor) => {
                cursor.as_ref().is_some_and(|it| it.is_proved)
            }
            Take::All(_) => false,
        };
        source.require(
            most_pages == 1 || self.lists[earlier..].iter().all(|list| spans_pages(list.take)),
            "rows can shift between numbered pages, so `\"take\": \"all\"` needs a single page, or else a \
             `cursor` and an end by that, by a count or by a flag that is true or false",
        )?;
        self.requests.push(Request { most_pages, head, body, charset, cursor });
        object.finish()
    }

    /// Whether the link ties all that this request's pages give to one customer.
    ///
    /// In rows it does so only if a page without a taken row can give nothing. Fields outside lists are equal on all
    /// pages, but another list's rows or a list's end could come from a stranger's page.
    fn is_linked(&self, request: usize) -> bool {
        self.links().any(|link| match self.fields[link].home {
            Home::Requests(ref requests) => requests.contains(&request),
            Home::List(own) => {
                let mut lists = self.lists.iter().enumerate().filter(|(_, list)| list.request == request);
                self.lists[own].request == request
                    && self.lists[own].distinct.is_none_or(|id| !self.fields[id].is_link)
                    && lists
                        .all(|(index, list)| list.take == if index == own { Take::Some } else { Take::One })
            }
        })
    }

    /// The field that stands for `link` in the next request. A field has one home, so that may be a new copy.
    fn link_for(&mut self, link: usize, list: Option<usize>) -> usize {
        let request = self.requests.len();
        let name = format!("{} of request {}", self.fields[link].name, request + 1);
        let needs_copy = match &self.fields[link].home {
            Home::Requests(requests) => list.is_some() && requests.last().is_some_and(|&it| it < request),
            Home::List(own) => self.lists[*own].request < request,
        };
        if !needs_copy {
            return link;
        }
        self.fields.iter().position(|field| field.name == name).unwrap_or_else(|| {
            let (home, link) = (Home::Requests(Vec::new()), self.fields[link].clone());
            self.fields.push(Field { name, home, show: false, is_picked: false, ..link });
            self.fields.len() - 1
        })
    }

    /// Notes that the next request has the field `name`, in a row of `list` if any, and returns its index.
    #[doc(hidden)]
    pub fn place_field(
        &mut self,
        name: &str,
        list: Option<usize>,
        escapes: Escapes,
    ) -> Result<usize, &'static str> {
        let index = self.fields.iter().position(|field| field.name == name);
        let index = index.ok_or(match self.is_closed {
            true => "expected {value}, {skip}, or one of `fields` alone in braces",
            false => "expected {any}, or one of `fields` alone in braces",
        })?;
        let is_picked = list.is_some_and(|list| self.may_omit(&self.lists[list]));
        let (request, list) = (self.requests.len(), self.owner(list));
        let index = if self.fields[index].is_link { self.link_for(index, list) } else { index };
        let field = &mut self.fields[index];
        field.is_picked |= is_picked;
        let is_first = field.home == Home::Requests(Vec::new());
        if is_first {
            field.escapes = escapes;
        } else {
            field.later_escapes.push(escapes);
        }
        if let Kind::Amount { like, .. } = &mut field.kind {
            let is_json = matches!(escapes, Escapes::Json | Escapes::JsonTwice) && self.edition > Edition::V5;
            like.has_exponents =
                (is_first || like.has_exponents) && is_json && like.is_plain() && !like.has_negative();
            if is_first && like.has_exponents {
                field.longest = field.longest_escaped.min(field.longest + "E9".len());
            }
        }
        field.is_in_string |= escapes == Escapes::JsonTwice && self.edition > Edition::V5;
        if escapes.is_markup() || field.is_in_string {
            let is_outlined = self.is_closed && !field.is_in_string;
            field.longest = if is_outlined { field.longest_in_outline } else { field.longest_escaped };
        }
        match (&mut field.home, list) {
            (Home::Requests(requests), None) if !requests.contains(&request) => requests.push(request),
            (home, Some(list)) if is_first => *home = Home::List(list),
            _ => return Err("a field stands in one list, or at most once in each request"),
        }
        Ok(index)
    }
}

/// Whether a request's markup is HTML, and not XML. Reading one grammar by the other's rules lets a memo spell a row.
pub fn is_html(request: &mut Object, source: &Source, content_type: &str) -> Result<bool, ShapeError> {
    let declared = request.optional("dialect", |source| match source.text()?.as_str() {
        "html" => Ok(true),
        "xml" => Ok(false),
        _ => Err(source.error("expected html or xml")),
    })?;
    let essence = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    let named = (essence == "text/html" || essence.ends_with("xml")).then_some(essence == "text/html");
    declared
        .or(named)
        .ok_or_else(|| source.error("markup of this `content_type` needs a `dialect`: html or xml"))
}

/// How an outline's request cuts its file, if that is CSV.
fn csv(
    request: &mut Object,
    content_type: &str,
    charset: Charset,
) -> Result<Option<outline::Csv>, ShapeError> {
    let declared = request.members.get("dialect").map(Source::text).transpose()?;
    if !declared.map_or(outline::Csv::separator_of(content_type).is_some(), |it| it == "csv") {
        return Ok(None);
    }
    request.members.remove("dialect");
    outline::Csv::parse(request, content_type, charset == Charset::UTF_8).map(Some)
}

/// The charset in which a request's body is read: its `charset`, or else that of its `content_type`, or else UTF-8.
fn charset(request: &mut Object, content_type: &str, edition: Edition) -> Result<Charset, ShapeError> {
    if !["markup", "outline", "csv"].iter().any(|&key| request.members.contains_key(key)) {
        return Ok(Charset::UTF_8);
    }
    let named = |source: &Source| Charset::named(&source.text()?).map_err(|error| source.error(error));
    let declared = if edition > Edition::V6 { request.optional("charset", named)? } else { None };
    // `check_charset` refuses a label that names none.
    Ok(declared.or(Charset::of_content_type(content_type).ok().flatten()).unwrap_or(Charset::UTF_8))
}

/// Refuses a charset in which a character can have the byte of one of the body's delimiters.
fn check_charset(content_type: &str, declared: Charset, body: &Body) -> Result<(), String> {
    let keeps_delimiters = match body {
        Body::Document(_) => return Ok(()),
        Body::Frozen(body) if body.facts().has_low_delimiters => Charset::keeps_html,
        Body::Outline(outline) => {
            outline.check_charset(content_type)?;
            if outline.needs_ascii() { Charset::keeps_ascii } else { Charset::keeps_html }
        }
        _ => Charset::keeps_ascii,
    };
    let labelled = Charset::of_content_type(content_type).map_err(|error| error.to_string())?;
    let unfit = labelled.into_iter().chain([declared]).find(|&it| !keeps_delimiters(it));
    unfit.map_or(Ok(()), |it| Err(format!("fields can't be found in a page in {}", it.name())))
}

/// How a request goes on over pages.
pub struct Paging {
    pub most_pages: usize,
    pub cursor: Option<Cursor>,
}

fn cursor(request: &mut Object, shape: &Shape) -> Result<Option<Cursor>, ShapeError> {
    let Some(source) = request.members.remove("cursor") else { return Ok(None) };
    let name = source.text()?;
    let is_taken = name == "any" || shape.fields.iter().any(|field| field.name == name);
    source.require(!is_taken, "a cursor needs a name of its own, and no entry in `fields`")?;
    let escapes = request.optional("cursor_in", |source| match source.text()?.as_str() {
        "url" => Ok(Escapes::Url),
        "json" => Ok(Escapes::Json),
        "header" => Ok(Escapes::None),
        _ => Err(source.error("expected url, json or header")),
    })?;
    let longest = request.optional("cursor_longest", |it| it.number(1..=256))?.unwrap_or(128);
    let home = Home::Requests(vec![shape.requests.len()]);
    let field = Field {
        name,
        place: source.place,
        kind: Kind::Id,
        home,
        show: false,
        longest,
        longest_escaped: longest,
        longest_in_outline: longest,
        is_in_string: false,
        pattern: None,
        is_link: false,
        is_unique: false,
        is_past: false,
        zone: None,
        has_tests: true,
        is_picked: false,
        escapes: Escapes::Json,
        later_escapes: Vec::new(),
    };
    Ok(Some(Cursor {
        field,
        parameter: None,
        escapes: escapes.unwrap_or(Escapes::Url),
        is_proved: false,
        ends: false,
        is_needed: false,
    }))
}

fn check_home(field: &Field) -> Result<(), ShapeError> {
    let Home::Requests(requests) = &field.home else { return Ok(()) };
    let kind = &field.kind;
    if requests.is_empty() {
        Err(ShapeError::new(&field.place, "no page has this field"))
    } else if kind.least_total().is_some() || kind.caps_total() || !kind.skip().is_empty() {
        Err(ShapeError::new(&field.place, "only a field of a list's row can have a sum or `skip`"))
    } else {
        Ok(())
    }
}
