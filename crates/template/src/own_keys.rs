//! What a template may change in a POST that the bank's page has made.
//!
//! No name tells the key of a filter from that of the operation. So an own key may only take a *figure*: a number, a
//! date, nothing, or a hole without letters. Every word of the body must stay. A cursor is such a hole too, since a page
//! may give any word for one.

use crate::{
    json::Json,
    observe::{form_decoded, remove},
    request::Request,
    template::Template,
    url::hole_name,
};

/// All that English dates and times spell with letters. A name may be cut to three.
const DATE_NAMES: &str = "January February March April May June July August September Sept October November December \
                          Monday Tuesday Wednesday Thursday Friday Saturday Sunday AM PM T Z";

impl Request {
    /// An [own key](Self::own_keys) at which its body differs from the `posted` one by more than a figure.
    pub fn reworded_key(&self, template: &Template, posted: &[u8]) -> Option<&str> {
        let (body, posted) = (self.body.as_ref()?, String::from_utf8_lossy(posted));
        let mut bodies = match &body.json {
            Some(own) => [own.sorted(), Json::parse(&posted).map_or(Json::Null, |json| json.sorted())],
            None => [&*body.text, &posted].map(form_as_json),
        };
        let numeric = template
            .holes()
            .iter()
            .filter(|hole| !hole.alphabet.bytes().into_iter().any(|it| it.is_ascii_alphabetic()));
        let figures = Vec::from_iter(numeric.map(|hole| hole.name.as_str()));
        let (mut has_added, mut has_dropped) = (false, false);
        self.own_keys.iter().map(String::as_str).find(|key| {
            let [own, theirs] = bodies.each_mut().map(|json| remove(json, key));
            // A key can name the operation too, as in `close=1` for `list=1`.
            has_added |= own.len() > theirs.len();
            has_dropped |= own.len() < theirs.len();
            (has_added && has_dropped) || words_of_list(&own, &figures) != words_of_list(&theirs, &figures)
        })
    }
}

fn form_as_json(form: &str) -> Json {
    let decoded = |text: &str| String::from_utf8_lossy(&form_decoded(text)).into_owned();
    let pairs = form.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    Json::Object(pairs.map(|(name, value)| (decoded(name), Json::String(decoded(value)))).collect())
}

/// The keys in `json`, and its values that are no figures. Of holes, only the `figures` are.
fn words(json: &Json, figures: &[&str]) -> Vec<String> {
    match json {
        Json::Null | Json::Number(_) => Vec::new(),
        Json::String(text) if hole_name(text).is_some_and(|name| figures.contains(&name)) => Vec::new(),
        Json::String(text) => Vec::from_iter(wording(text)),
        Json::Bool(_) => vec![json.compact()],
        Json::Array(items) => words_of_list(items, figures),
        Json::Object(members) => members
            .iter()
            .flat_map(|(key, value)| [vec![format!("{key}:")], words(value, figures)].concat())
            .collect(),
    }
}

/// The words of a list's items, or of one key's values. Beside a word each figure keeps its place, since a server may
/// heed only the first item or the last.
fn words_of_list(items: &[Json], figures: &[&str]) -> Vec<String> {
    let mut each = Vec::from_iter(items.iter().map(|item| words(item, figures)));
    if each.iter().any(|words| !words.is_empty()) {
        each.iter_mut().for_each(|words| words.push(",".to_owned()));
    }
    each.concat()
}

/// What `text` says besides numbers and dates, unless it is empty or only a figure.
fn wording(text: &str) -> Option<String> {
    let parts = text.split(|it: char| it.is_ascii_digit() || "+-./:, ".contains(it));
    let words = Vec::from_iter(parts.filter(|part| !part.is_empty() && !is_of_date(part)));
    let is_figure = text.is_empty() || (words.is_empty() && text.contains(|it: char| it.is_ascii_digit()));
    (!is_figure).then(|| format!("{words:?}"))
}

fn is_of_date(word: &str) -> bool {
    let mut spellings = DATE_NAMES.split(' ').flat_map(|name| [name, name.get(..3).unwrap_or(name)]);
    spellings.any(|it| it.eq_ignore_ascii_case(word))
}
