//! Which drafter a response needs, and all that its request then says of it.

use blindnotary_shape::outline::Csv;
use blindnotary_text::Charset;

use crate::{
    Error, Kind, Pointer, Result, Sample, charset, csv, draft::Body, head, interview::Interview, json,
    outline,
};

#[derive(Clone, Copy, PartialEq, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum Format {
    Json,
    Html,
    Xml,
    Csv,
}

impl Format {
    fn of(essence: &str, body: &[u8]) -> Result<Self> {
        // Servers often send JSON as text/html, and a download under a type that names no format.
        let start = body.iter().find(|byte| byte.is_ascii_graphic());
        if essence.ends_with("json") || matches!(start, Some(b'{' | b'[')) {
            Ok(Self::Json)
        } else if essence.ends_with("xml") {
            Ok(Self::Xml)
        } else if essence.ends_with("html") || body.windows(5).any(|it| it.eq_ignore_ascii_case(b"<html")) {
            Ok(Self::Html)
        } else if start == Some(&b'<') {
            Ok(Self::Xml)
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
    samples: &[Sample],
) -> Result<Option<Body<'p>>> {
    let pages = &Vec::from_iter(samples.iter().map(|it| it.page));
    let content_type = head::content_type(pages)?;
    let bodies = Vec::from_iter(pages.iter().map(|page| page.body));
    let essence = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    let body = match Format::of(&essence, bodies[0])? {
        Format::Json => json::draft(interview, pointers, &bodies, 0)?,

        format => {
            let is_html = format == Format::Html;
            let charset = charset::of(interview, pages, (&content_type, is_html))?;
            let quotes =
                interview.setting("quotes").map(|it| it == "true").or(interview.old.0["quotes"].as_bool());
            let is_utf8 = charset == Charset::UTF_8;
            let csv = (format == Format::Csv).then(|| Csv { quotes, is_utf8, ..csv::detect(bodies[0]) });
            let mut body = outline::draft(interview, pointers, samples, (is_html, csv, charset))?;
            if let Some(Body { keys, .. }) = &mut body {
                if !essence.ends_with("ml") && Csv::separator_of(&essence).is_none() {
                    keys["dialect"] = format.to_string().into();
                }
                if let Some(Csv { separator, quotes, .. }) = csv {
                    keys["separator"] = char::from(separator).to_string().into();
                    quotes.into_iter().for_each(|quotes| keys["quotes"] = quotes.into());
                }
                if charset != Charset::of_content_type(&content_type).ok().flatten().unwrap_or(Charset::UTF_8)
                {
                    keys[charset::KEY] = charset.name().to_ascii_lowercase().into();
                }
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
