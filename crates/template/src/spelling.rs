//! A request as a person reads it.
//!
//! A template's request is [compared](crate::observe) with the page's without its spaces and escapes. Those are the
//! author's choice and could hide a payment, so they are left out here too.

use std::mem::take;

use crate::{
    hole::{Part, Pattern},
    json::Json,
    observe::form_decoded,
    request::Request,
    url::hole_name,
};

type ValueOf<'a, 'v> = &'a dyn Fn(&str) -> &'v str;

impl Request {
    /// Its method and URL on one line and its body on the next, with the text that `value_of` gives for each hole.
    pub fn spelled<'v>(&self, value_of: impl Fn(&str) -> &'v str) -> String {
        let body = self.body.as_ref().map(|body| match &body.json {
            Some(json) => filled(json, &value_of).compact(),
            None if body.is_form => spell(&body.pattern, plain, &value_of),
            None => spell(&body.pattern, str::to_owned, &value_of),
        });
        let target = spell(&self.target, plain, &value_of);
        format!("{} https://{}{target}\n{}", self.method, self.url.authority(), body.unwrap_or_default())
    }
}

fn spell(pattern: &Pattern, constant: fn(&str) -> String, value_of: ValueOf<'_, '_>) -> String {
    let (mut spelled, mut since_hole) = (String::new(), String::new());
    for part in &pattern.0 {
        match part {
            Part::Text(text) => since_hole += text,
            Part::Hole(name, _) => spelled += &(constant(&take(&mut since_hole)) + value_of(name)),
        }
    }
    spelled + &constant(&since_hole)
}

/// A piece of a form or a query, without escapes or empty parts.
fn plain(text: &str) -> String {
    let mut letters = Vec::from_iter(text.chars());
    letters.dedup_by(|next, last| *next == '&' && *last == '&');
    String::from_utf8_lossy(&form_decoded(&String::from_iter(letters))).into_owned()
}

fn filled(json: &Json, value_of: ValueOf<'_, '_>) -> Json {
    match json {
        Json::String(text) => Json::String(match json.nested() {
            Some(inner) => filled(&inner, value_of).compact(),
            None => hole_name(text).map_or(text.as_str(), |name| value_of(name)).to_owned(),
        }),
        Json::Array(items) => Json::Array(items.iter().map(|item| filled(item, value_of)).collect()),
        Json::Object(members) => {
            Json::Object(members.iter().map(|(key, value)| (key.clone(), filled(value, value_of))).collect())
        }
        other => other.clone(),
    }
}
