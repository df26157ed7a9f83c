//! What a template may change in a POST that the bank's page has made.
//!
//! No name tells the key of a filter from that of the operation. So an own key may only take a *figure*: a number, a
//! date, nothing, or a hole such as a cursor. Every word of the body must stay.

use crate::{
    json::Json,
    observe::{form_decoded, remove},
    request::Request,
    url::hole_name,
};

impl Request {
    /// An [own key](Self::own_keys) at which its body differs from the `posted` one by more than a figure.
    pub fn reworded_key(&self, posted: &[u8]) -> Option<&str> {
        let (body, posted) = (self.body.as_ref()?, String::from_utf8_lossy(posted));
        let mut bodies = match &body.json {
            Some(own) => [own.sorted(), Json::parse(&posted).map_or(Json::Null, |json| json.sorted())],
            None => [&*body.text, &posted].map(form_as_json),
        };
        let (mut has_added, mut has_dropped) = (false, false);
        self.own_keys.iter().map(String::as_str).find(|key| {
            let [own, theirs] = bodies.each_mut().map(|json| remove(json, key));
            // A key can name the operation too, as in `close=1` for `list=1`.
            has_added |= own.len() > theirs.len();
            has_dropped |= own.len() < theirs.len();
            (has_added && has_dropped) || !own.iter().flat_map(words).eq(theirs.iter().flat_map(words))
        })
    }
}

fn form_as_json(form: &str) -> Json {
    let decoded = |text: &str| String::from_utf8_lossy(&form_decoded(text)).into_owned();
    let pairs = form.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    Json::Object(pairs.map(|(name, value)| (decoded(name), Json::String(decoded(value)))).collect())
}

/// The keys in `json`, and its values that are no figures.
fn words(json: &Json) -> Vec<String> {
    match json {
        Json::Null | Json::Number(_) => Vec::new(),
        Json::String(text) if is_figure(text) => Vec::new(),
        Json::String(_) | Json::Bool(_) => vec![json.compact()],
        Json::Array(items) => items.iter().flat_map(words).collect(),
        Json::Object(members) => {
            members.iter().flat_map(|(key, value)| [vec![format!("{key}:")], words(value)].concat()).collect()
        }
    }
}

fn is_figure(text: &str) -> bool {
    let is_number_or_time = text.contains(|it: char| it.is_ascii_digit())
        && text.chars().all(|it| it.is_ascii_digit() || "+-./:, TZ".contains(it));
    text.is_empty() || is_number_or_time || hole_name(text).is_some()
}
