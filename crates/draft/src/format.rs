//! Which drafter a response needs, and all that its request then says of it.

use blindnotary_shape::{Page, markup::Dialect};

use crate::{Error, Kind, Pointer, Result, csv, draft::Body, head, interview::Interview, json, markup};

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Json,
    Markup(Dialect),
    Csv,
}

impl Format {
    pub fn of(content_type: &str, body: &[u8]) -> Result<Self> {
        let essence = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
        // Servers often send JSON as text/html, and a download under a type that names no format.
        let start = body.iter().find(|byte| byte.is_ascii_graphic());
        if essence.ends_with("json") || matches!(start, Some(b'{' | b'[')) {
            Ok(Self::Json)
        } else if essence.ends_with("html") || essence.ends_with("xml") || start == Some(&b'<') {
            let is_html = body.windows("<html".len()).any(|it| it.eq_ignore_ascii_case(b"<html"));
            let apparent = if is_html { Dialect::Html } else { Dialect::Xml };
            Ok(Self::Markup(Dialect::named_by(&essence).unwrap_or(apparent)))
        } else if essence.ends_with("csv") || csv::is_likely(body) {
            Ok(Self::Csv)
        } else {
            Err(Error(format!("only JSON, HTML, XML and CSV can be drafted, and this page is {essence}")))
        }
    }
}

/// All that a request says of its response, unless some question must be answered first.
pub fn response<'p>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    pages: &[Page<&[u8]>],
) -> Result<Option<Body<'p>>> {
    let content_type = head::content_type(pages)?;
    let bodies = Vec::from_iter(pages.iter().map(|page| page.body));
    let body = match Format::of(&content_type, bodies[0])? {
        Format::Json => json::draft(interview, pointers, &bodies)?,
        Format::Csv => csv::draft(interview, pointers, &bodies)?,
        Format::Markup(dialect) => {
            let mut body = markup::draft(interview, pointers, &bodies, dialect)?;
            if let (Some(body), None) = (&mut body, Dialect::named_by(&content_type)) {
                body.keys["dialect"] = if dialect == Dialect::Html { "html" } else { "xml" }.into();
            }
            body
        }
    };
    let Some(mut body) = body else { return Ok(None) };
    let mut head = head::draft(interview, pages)?;
    for &pointer in pointers.iter().filter(|it| it.kind == Kind::Id) {
        if body.placed.iter().all(|it| it.name != pointer.name)
            && let Some(name) = head::find(interview, pages, &pointer.text)?
        {
            crate::file::retain(Some(&mut head), |other| !other.eq_ignore_ascii_case(&name));
            head[name] = format!("{{{}}}", pointer.name).into();
            body.placed.push(pointer);
        }
    }
    body.keys["content_type"] = content_type.into();
    if !head.is_null() {
        body.keys["head"] = head;
    }
    Ok(Some(body))
}
