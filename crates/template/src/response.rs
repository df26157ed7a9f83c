//! What kind of response a request expects. A bank also serves files that its customers wrote.

use std::collections::BTreeSet;

use blindnotary_error::{Kind, Result};
use blindnotary_page::{neighbours::HeaderPlace, selector::Part};

use crate::{hole::Place, request::Request};

const JSON: &str = "application/json";
const HTML: &str = "text/html";

impl Request {
    /// Fails unless a response with these headers is the kind that the template expects. `dispositions` has as
    /// much of each Content-Disposition as is known.
    pub fn check_response_kind(&self, content_types: &[String], dispositions: &[String]) -> Result<()> {
        let refuse = |problem: String| Err(Kind::Response.error(problem).because("content_type"));
        let actual = family(content_types.last().map_or("", String::as_str));
        if let Some(expected) = self.expected_type().map(family).filter(|expected| *expected != actual) {
            return refuse(format!(
                "the response's Content-Type is {actual:?}, not {expected:?}. If the bank's own page has that \
                 type, the template must say so under content_type"
            ));
        }
        if !self.attachment && dispositions.iter().any(|value| first_word(value) != "inline") {
            return refuse(
                "the response's Content-Disposition doesn't show it to be inline, so it may be a file that a \
                 customer uploaded. If the bank's own page is an attachment, the template must say \
                 \"attachment\": true"
                    .to_owned(),
            );
        }
        Ok(())
    }

    /// Fails unless a response has exactly the expected `content_type`, and its language, if it `has_language`, is one
    /// that the author has decided on. A proof that fails this is genuine, but not valid.
    pub fn check_head(&self, content_type: &str, has_language: bool) -> std::result::Result<(), String> {
        const LANGUAGE: &str = "content-language";
        self.check_type(content_type)?;
        let mut decided = self.neighbours.keys().filter_map(|place| HeaderPlace::of(place));
        let mut headers = self.fields.iter().map(|field| &field.selector.part);
        if !has_language
            || decided.any(|place| place.name == LANGUAGE)
            || headers.any(|part| matches!(part, Part::Header(name) if name == LANGUAGE))
        {
            return Ok(());
        }
        Err(format!(
            "the response has a Content-Language, and another language may mean another currency. The template must \
             list its values at \"header:{LANGUAGE}\" under \"neighbours\""
        ))
    }

    /// Fails unless `content_type` is the page's type, with the same parameters but for its charset.
    pub fn check_type(&self, content_type: &str) -> std::result::Result<(), String> {
        match self.page_type() {
            Some(expected) if exact(expected) != exact(content_type) => Err(format!(
                "the response's Content-Type is {content_type:?} and not exactly {expected:?}, so it may be an error \
                 or another version of the page. If the bank's own page has that type, the template must say so under \
                 content_type"
            )),
            _ => Ok(()),
        }
    }

    /// The media type of the page: the template's `content_type`, or else the one that its selectors imply.
    pub fn page_type(&self) -> Option<&str> {
        let in_body = self.fields.iter().find(|field| field.selector.is_in_body());
        self.content_type
            .as_deref()
            .or(in_body.map(|field| if field.selector.is_html() { HTML } else { JSON }))
    }

    /// Some banks label their JSON as text, so an implied type binds only where the borrower has a say in what is
    /// fetched.
    fn expected_type(&self) -> Option<&str> {
        self.page_type().filter(|_| self.steering_holes().next().is_some() || self.content_type.is_some())
    }

    /// The holes in the URL and the body, whose values have a say in what is fetched.
    pub(crate) fn steering_holes(&self) -> impl Iterator<Item = &str> {
        let steering =
            self.holes().filter(|(_, place)| !matches!(place, Place::Cookie(_) | Place::Header(_)));
        steering.map(|(name, _)| name)
    }
}

/// A header's value without its parameters, in lower case.
fn first_word(value: &str) -> String {
    value.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}

/// A media type and its parameters, in no order. The charset is left out, since the readers follow it.
fn exact(content_type: &str) -> BTreeSet<String> {
    let parts = content_type.split(';').map(|part| part.trim().replace('"', "").to_ascii_lowercase());
    parts.filter(|part| !part.is_empty() && !part.starts_with("charset=")).collect()
}

/// A media type, with one name for all those of JSON and one for those of HTML.
fn family(content_type: &str) -> String {
    match first_word(content_type) {
        json if json.ends_with("/json") || json.ends_with("+json") => JSON.to_owned(),
        xhtml if xhtml == "application/xhtml+xml" => HTML.to_owned(),
        other => other,
    }
}
