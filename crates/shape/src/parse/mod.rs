//! From a shape's text to valid types.

mod field;
mod list;
mod skeleton;
mod source;

use self::source::Source;
use crate::json::Json;
use crate::language::{Body, Field, Home, Request, Shape, Take};
use crate::{MAX_DEPTH, MAX_FIELDS, MAX_PAGES, MAX_ROWS, MAX_SHAPE, ShapeError};

impl Shape {
    /// Parses the pages' part of a template: its `fields` and `link`, and each request's `json`, `lists`
    /// and `pages`. The caller takes out all other keys, and fills in the inputs.
    pub fn parse(text: &str) -> Result<Self, ShapeError> {
        if text.len() > MAX_SHAPE {
            return Err(ShapeError::new("", format!("a shape may have {MAX_SHAPE} bytes")));
        }
        // A skeleton stands three levels down.
        let json = Json::parse(text.as_bytes(), MAX_DEPTH + 3).map_err(|error| ShapeError::new("", error))?;
        let root = Source { place: String::new(), json: &json };
        let mut object = root.object()?;

        let fields = object.needed("fields")?;
        let declared = fields.object()?.members;
        fields.require(
            (1..=MAX_FIELDS).contains(&declared.len()),
            format!("expected 1 to {MAX_FIELDS} fields"),
        )?;
        let fields = declared.iter().map(|(name, it)| field::parse(name, it)).collect::<Result<_, _>>()?;
        let mut shape = Self { requests: Vec::new(), fields, lists: Vec::new() };

        let requests = object.needed("requests")?;
        requests.items(MAX_PAGES)?.iter().try_for_each(|request| shape.add_request(request))?;
        let pages: usize = shape.requests.iter().map(|request| request.most_pages).sum();
        requests.require(pages <= MAX_PAGES, format!("they may have {MAX_PAGES} pages together"))?;
        let rows: usize = shape.lists.iter().map(|list| list.most).sum();
        requests.require(rows <= MAX_ROWS, format!("their lists may take {MAX_ROWS} rows together"))?;
        shape.fields.iter().try_for_each(check_home)?;
        (0..shape.lists.len()).try_for_each(|index| list::check(&shape, index))?;

        let link = object.optional("link", |source| {
            let home = &shape.fields[list::id(source, &shape.fields)?].home;
            let everywhere = Home::Requests((0..shape.requests.len()).collect());
            source.require(*home == everywhere, "every request must have this field, outside its lists")
        })?;
        root.require(pages == 1 || link.is_some(), "several pages need a `link`, to be one customer's")?;
        object.finish()?;
        Ok(shape)
    }

    fn add_request(&mut self, source: &Source) -> Result<(), ShapeError> {
        let mut object = source.object()?;
        let most_pages = object.optional("pages", |it| it.number(1..=MAX_PAGES))?.unwrap_or(1);
        let lists = object.optional("lists", Source::object)?.unwrap_or_default();
        let earlier = self.lists.len();
        let body = Body::Json(skeleton::parse(self, &object.needed("json")?, lists)?);
        source.require(
            most_pages == 1 || self.lists[earlier..].iter().all(|list| list.take == Take::Some),
            "`\"take\": \"all\"` needs a single page, since rows can shift between numbered pages",
        )?;
        self.requests.push(Request { most_pages, body });
        object.finish()
    }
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
