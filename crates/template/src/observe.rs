//! Taking the holes' values from a real request: curl's, or one that the bank's own page made.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;

use crate::{
    hole::{Part, Place},
    json::Json,
    request::{Body, Request},
    template::Template,
    url::{QUERY_SEPARATORS, Url, hole_name, name_and_value},
    values::Values,
};

/// A request that someone made, or would make.
#[derive(Clone, Copy)]
pub struct Observed<'a> {
    /// Its method.
    pub method: &'a str,
    /// Its URL.
    pub url: &'a str,
    /// The name and the value of each header, Cookie included.
    pub headers: &'a [(String, String)],
    /// Its body, which may be empty.
    pub body: &'a [u8],
}

type Found = Vec<(String, String)>;

impl Observed<'_> {
    /// The value of each header with this name.
    pub fn header(&self, name: &str) -> impl Iterator<Item = &str> {
        let named = self.headers.iter().filter(move |(other, _)| other.eq_ignore_ascii_case(name));
        named.map(|(_, value)| value.trim())
    }

    /// The name and the value of each cookie.
    pub fn cookies(&self) -> impl Iterator<Item = (&str, &str)> {
        self.header("cookie")
            .flat_map(|value| value.split(';'))
            .filter_map(|pair| pair.trim().split_once('='))
    }
}

impl Template {
    /// If `observed` has the host, method, path and body of the request with this index, takes from it all
    /// the values that it has for that request's holes. Otherwise it takes none, and says so.
    pub fn take(&self, index: usize, observed: &Observed, values: &mut Values) -> bool {
        let request = self.request(index);
        let Some(found) = in_url_and_body(request, observed) else { return false };
        found.iter().for_each(|(name, value)| values.set(name, value));
        take_headers(request, observed, values);
        true
    }

    /// Whether `observed` has these `values` at each place of a hole in its URL and its body. [`Template::take`] keeps
    /// only one value of a hole that stands in several places.
    pub fn has_values(&self, index: usize, observed: &Observed, values: &Values) -> bool {
        let found = in_url_and_body(self.request(index), observed);
        found.is_some_and(|found| found.iter().all(|(name, value)| values.get(name) == Some(value)))
    }

    /// Takes only the values of cookies and headers, for each request to the host of `observed`.
    pub fn take_login(&self, observed: &Observed, values: &mut Values) {
        let Ok(url) = observed.url.parse::<Url>() else { return };
        for request in self.requests.iter().filter(|request| request.host() == url.host()) {
            take_headers(request, observed, values);
        }
    }
}

fn take_headers(request: &Request, observed: &Observed, values: &mut Values) {
    for (name, pattern) in &request.headers {
        let [Part::Text(scheme), Part::Hole(hole, place)] = &pattern.0[..] else { continue };
        let mut sent = observed.header(name).filter_map(|value| value.split_at_checked(scheme.len()));
        if let Some((_, value)) = sent.find(|(start, _)| start.eq_ignore_ascii_case(scheme)) {
            values.take_from(place, hole, value.trim_start());
        }
    }
    let sent =
        |name: &str| Vec::from_iter(observed.cookies().filter(|it| it.0 == name).map(|(_, value)| value));
    let own = request.cookies.to_string();
    let own = Vec::from_iter(own.split("; ").filter_map(|pair| pair.split_once('=')));
    let found = Vec::from_iter(own.iter().enumerate().filter_map(|(at, &(name, text))| {
        let nth = own[..at].iter().filter(|(other, _)| *other == name).count();
        Some((name, hole_name(text.trim_matches('"'))?, unquoted(sent(name).get(nth)?)))
    }));
    for &(name, hole, value) in &found {
        // One hole can't stand for two values.
        if found.iter().all(|&(_, other, its_value)| other != hole || its_value == value) {
            values.take_from(&Place::Cookie(name.to_owned()), hole, value);
            // Some servers heed the first cookie of a name, and others the last.
            let (all, places) = (sent(name), own.iter().filter(|(other, _)| *other == name).count());
            if all.iter().skip(places).any(|surplus| unquoted(surplus) != unquoted(all[places - 1])) {
                values.mark_ambiguous(hole);
            }
        }
    }
    for (name, _) in observed.cookies().filter(|(name, _)| request.allows_cookie(name)) {
        values.offer_cookies(request.host(), name, sent(name));
    }
}

/// A cookie's value without a pair of quotes around it.
fn unquoted(value: &str) -> &str {
    value.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(value)
}

fn in_url_and_body(request: &Request, observed: &Observed) -> Option<Found> {
    let url: Url = observed.url.parse().ok()?;
    (url.authority() == request.url.authority() && observed.method == request.method).then_some(())?;
    let (path, query) = url.path_and_query();
    let (own_path, own_query) = request.url.path_and_query();
    let mut found = Found::new();
    (path.matches('/').count() == own_path.matches('/').count()).then_some(())?;
    own_path
        .split('/')
        .zip(path.split('/'))
        .try_for_each(|(own, sent)| fit_segment(own, sent, &mut found))?;
    fit_query(own_query.unwrap_or_default(), query.unwrap_or_default(), &mut found);
    request.body.iter().try_for_each(|body| fit_body(body, &request.own_keys, observed.body, &mut found))?;
    // One hole can't stand for two values.
    found.iter().all(|(name, value)| found.iter().all(|it| it.0 != *name || it.1 == *value)).then_some(found)
}

fn fit_segment(own: &str, sent: &str, found: &mut Found) -> Option<()> {
    if !own.contains(';') {
        return fit(own, sent, found);
    }
    (own.matches(';').count() == sent.matches(';').count()).then_some(())?;
    own.split(';').zip(sent.split(';')).try_for_each(|(own, sent)| {
        let (name, own) = name_and_value(own);
        fit(own, sent.strip_prefix(name)?, found)
    })
}

/// A page's query often has a counter or a date, so only its holes matter. A key that comes several times gives its
/// values in order, and gives none unless both queries have it equally often.
fn fit_query(own: &str, sent: &str, found: &mut Found) {
    let [own, sent] = [own, sent].map(|query| {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (key, value) in query.split(QUERY_SEPARATORS).filter(|it| !it.is_empty()).map(name_and_value) {
            by_key.entry(key).or_default().push(value);
        }
        by_key
    });
    for (key, own) in own {
        let sent = sent.get(key).filter(|sent| sent.len() == own.len()).into_iter().flatten();
        let holes = own.into_iter().zip(sent).filter_map(|(own, &sent)| Some((hole_name(own)?, sent)));
        found.extend(holes.map(|(hole, value)| (hole.to_owned(), value.to_owned())));
    }
}

/// Whatever either body has at the `own_keys` is passed over.
fn fit_body(body: &Body, own_keys: &[String], sent: &[u8], found: &mut Found) -> Option<()> {
    let sent = str::from_utf8(sent).ok()?;
    match &body.json {
        Some(_) if sent == body.text && body.pattern.holes().next().is_none() => Some(()),
        Some(own) => {
            let mut both = [own.sorted(), Json::parse(sent).ok()?.sorted()];
            own_keys.iter().for_each(|keys| both.iter_mut().for_each(|json| drop(remove(json, keys))));
            fit_json(&both[0], &both[1], found)
        }
        None => fit_form(body, own_keys, sent, found),
    }
}

/// Takes out the members that `keys` lead to, and returns their values. The keys are joined by dots, and lead into
/// every item of a list.
pub(crate) fn remove(json: &mut Json, keys: &str) -> Vec<Json> {
    match json {
        Json::Array(items) => items.iter_mut().flat_map(|item| remove(item, keys)).collect(),
        Json::Object(members) => {
            let mut removed = Vec::from_iter(members.extract_if(.., |(key, _)| key == keys).map(|it| it.1));
            for (key, value) in members {
                if let Some(rest) = keys.strip_prefix(key.as_str()).and_then(|rest| rest.strip_prefix('.')) {
                    removed.extend(remove(value, rest));
                }
            }
            removed
        }
        _ => Vec::new(),
    }
}

/// A form's name or value without its escapes.
pub(crate) fn form_decoded(text: &str) -> Vec<u8> {
    percent_decode_str(&text.replace('+', " ")).collect()
}

/// Parts with different names may stand in any order. Servers differ on whether `;` ends a part, so it must stay.
/// A form's parts are compared decoded, since a browser doesn't tell its extension how they were spelled.
fn fit_form(body: &Body, own_keys: &[String], sent: &str, found: &mut Found) -> Option<()> {
    let decode = |text: &str| match body.is_form {
        true => form_decoded(text),
        false => text.into(),
    };
    let is_own = |part: &str| {
        !part.contains(';')
            && own_keys.iter().any(|key| decode(name_and_value(part).0) == format!("{key}=").as_bytes())
    };
    let [own, sent] = [&body.text, sent].map(|text| {
        let is_idle = |part: &str| is_own(part) || (body.is_form && part.is_empty());
        let mut parts = Vec::from_iter(text.split('&').filter(|part| !is_idle(part)));
        parts.sort_by_cached_key(|part| decode(name_and_value(part).0));
        Vec::from_iter(parts.into_iter().flat_map(|part| part.split(';').map(name_and_value).enumerate()))
    });
    (own.len() == sent.len()).then_some(())?;
    own.into_iter().zip(sent).try_for_each(|((own_index, (own_name, own)), (index, (name, value)))| {
        ((own_index, decode(own_name)) == (index, decode(name))).then_some(())?;
        fit(own, value, found).or_else(|| (decode(own) == decode(value)).then_some(()))
    })
}

/// Succeeds if `sent` is the template's `own` text, or fills the hole that this is.
fn fit(own: &str, sent: &str, found: &mut Found) -> Option<()> {
    match hole_name(own) {
        Some(name) => found.push((name.to_owned(), sent.to_owned())),
        None if own == sent => {}
        None => return None,
    }
    Some(())
}

/// The keys of both are sorted.
fn fit_json(own: &Json, sent: &Json, found: &mut Found) -> Option<()> {
    match (own, sent) {
        (Json::String(text), Json::String(sent)) => match own.nested() {
            Some(inner) => fit_json(&inner.sorted(), &Json::parse(sent).ok()?.sorted(), found),
            None => fit(text, sent, found),
        },
        (Json::String(own), Json::Number(sent)) if hole_name(own).is_some() => {
            fit(own, &sent.to_string(), found)
        }
        (Json::Array(own), Json::Array(sent)) if own.len() == sent.len() => {
            own.iter().zip(sent).try_for_each(|(own, sent)| fit_json(own, sent, found))
        }
        (Json::Object(own), Json::Object(sent))
            if own.iter().map(|it| &it.0).eq(sent.iter().map(|it| &it.0)) =>
        {
            own.iter().zip(sent).try_for_each(|(own, sent)| fit_json(&own.1, &sent.1, found))
        }
        // Many whole numbers of this size are read as one.
        (_, Json::Number(sent)) if sent.is_f64() && sent.as_f64()?.abs() >= 2f64.powi(53) => None,
        _ => (own == sent).then_some(()),
    }
}
