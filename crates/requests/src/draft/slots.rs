//! Taking a real request apart into its values, and putting it together again with others in their places.

use blindnotary_decisions::Error;
use blindnotary_proof::template::name_and_value;
use blindnotary_transport::request::Request;
use serde::de::IgnoredAny;
use serde_json::{Deserializer, Value};

/// The part of a request in which a value stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Path,
    Query,
    Header,
    /// The word before the value of Authorization, such as `Bearer`. If it is left out, that value has it too.
    Scheme,
    Cookie,
    Body,
}

impl Part {
    pub const ALL: [Self; 6] =
        [Self::Path, Self::Query, Self::Header, Self::Scheme, Self::Cookie, Self::Body];

    /// The name by which an author decides all its values at once. No single value has it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Path => "path",
            Self::Query => "query-string",
            Self::Header => "headers",
            Self::Scheme => "auth-scheme",
            Self::Cookie => "cookies",
            Self::Body => "request-body",
        }
    }

    pub fn may_be_left_out(self) -> bool {
        matches!(self, Self::Header | Self::Scheme | Self::Cookie)
    }
}

/// One value of a request.
#[derive(Clone)]
pub struct Slot {
    pub part: Part,
    /// What tells it from the others of its part: its name, its keys in JSON, or its position in the path.
    pub key: String,
    /// What a hole here would be called. No other slot of the request has this name.
    pub name: String,
    /// As the request spells it, without quotes or a scheme.
    pub text: String,
}

impl Slot {
    /// Whether the author means it by `name`: its own, or its key if that can't mean another of `all`.
    pub fn is_called(&self, name: &str, all: &[Self]) -> bool {
        let has_key = |slot: &Self| match slot.part {
            Part::Path | Part::Scheme => false,
            Part::Header => slot.key.eq_ignore_ascii_case(name),
            _ => slot.key == name,
        };
        let is_clear = || {
            all.iter().filter(|slot| has_key(slot) || slot.name == name).count() == 1
                && Part::ALL.iter().all(|part| part.name() != name)
        };
        self.name == name || (has_key(self) && is_clear())
    }

    /// Whether a template would keep a name or a key of it, which may be the author's user name or account.
    pub fn has_name(&self) -> bool {
        !matches!(self.part, Part::Path | Part::Scheme) || self.key.contains(';')
    }

    /// Whether HTTP says that it is the login.
    pub fn is_authorization(&self) -> bool {
        self.part == Part::Header && self.key == "authorization"
    }

    /// Where it stands, in words.
    pub fn place(&self) -> String {
        match self.part {
            Part::Path => format!("segment {} of the path", self.key),
            Part::Query => format!("the query's value {}", self.key),
            Part::Header => format!("the header {}", self.key),
            Part::Scheme => format!("the first word of the header {}", self.key),
            Part::Cookie => format!("the cookie {}", self.key),
            Part::Body => format!("the body's value {}", self.key),
        }
    }
}

/// A request's texts, as a template has them.
pub struct Rewritten {
    pub url: String,
    pub headers: Vec<(String, String)>,
    pub body: Option<String>,
}

/// Every value of `request`, always in the same order and with the same names.
pub fn slots(request: &Request) -> Result<Vec<Slot>, Error> {
    let mut slots = Vec::new();
    rewrite(request, &mut |slot| {
        slots.push(slot);
        None
    })?;
    Ok(slots)
}

/// Puts what `replace` gives in the place of each value. A header or a cookie that gets nothing is left out.
pub fn rewrite(
    request: &Request,
    replace: &mut dyn FnMut(Slot) -> Option<String>,
) -> Result<Rewritten, Error> {
    let mut rewriter = Rewriter { replace, names: Part::ALL.map(|part| part.name().to_owned()).into() };
    let given = request.headers_for(request.address());
    let content_type = given.iter().find(|(name, _)| name.eq_ignore_ascii_case("content-type"));
    let headers =
        given.iter().filter_map(|(name, value)| Some((name.clone(), rewriter.header(name, value)?)));
    let headers = headers.collect();
    let url =
        format!("https://{}{}", request.address().authority(), rewriter.target(request.address().target()));
    let body =
        str::from_utf8(request.body_bytes()).map_err(|_| Error::usage("a template's body must be UTF-8"))?;
    let body = match (content_type.map_or("", |(_, value)| value), serde_json::from_str::<Value>(body).ok()) {
        _ if body.is_empty() => None,
        (media, Some(_)) if media.contains("json") => Some(rewriter.json("", body.trim())),
        (media, None) if media.contains("x-www-form-urlencoded") => Some(rewriter.pairs(Part::Body, body)),
        (_, Some(_)) => {
            return Err(Error::usage("the body is JSON, so add -H 'Content-Type: application/json'"));
        }
        _ => return Err(Error::usage("only a body of JSON or a form can be searched for secrets")),
    };
    Ok(Rewritten { url, headers, body })
}

/// A name for a hole, made of `hint`.
fn unused_name(hint: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let word: String =
        hint.chars().take(60).map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }).collect();
    let word = Some(word.trim_matches('_')).filter(|word| !word.is_empty()).unwrap_or("value");
    let numbered = (2..).map(|number| format!("{word}{number}"));
    std::iter::once(word.to_owned())
        .chain(numbered)
        .find(|name| !is_taken(name))
        .expect("numbers don't run out")
}

struct Rewriter<'a> {
    replace: &'a mut dyn FnMut(Slot) -> Option<String>,
    names: Vec<String>,
}

impl Rewriter<'_> {
    fn value(&mut self, part: Part, key: &str, hint: &str, text: &str) -> Option<String> {
        let name = unused_name(hint, |name| self.names.iter().any(|other| other == name));
        self.names.push(name.clone());
        (self.replace)(Slot { part, key: key.to_owned(), name, text: text.to_owned() })
    }

    fn header(&mut self, name: &str, value: &str) -> Option<String> {
        let lower = name.to_ascii_lowercase();
        if lower == "cookie" {
            return Some(self.cookies(value)).filter(|cookies| !cookies.is_empty());
        }
        let is_authorization = lower == "authorization";
        let hint = if is_authorization { "token" } else { lower.trim_start_matches("x-") };
        let parted = value.split_once(' ');
        let Some((scheme, rest)) =
            parted.filter(|it| is_authorization || it.0.eq_ignore_ascii_case("bearer"))
        else {
            return self.value(Part::Header, &lower, hint, value);
        };
        let scheme = self.value(Part::Scheme, &lower, "scheme", scheme).map(|scheme| scheme + " ");
        Some(scheme.unwrap_or_default() + &self.value(Part::Header, &lower, hint, rest.trim())?)
    }

    fn cookies(&mut self, header: &str) -> String {
        let pairs = header.split(';').filter_map(|pair| pair.trim().split_once('='));
        let pairs = pairs.filter_map(|(name, value)| {
            let quote = if value.starts_with('"') { "\"" } else { "" };
            let text = self.value(Part::Cookie, name, name, value.trim_matches('"'))?;
            Some(format!("{name}={quote}{text}{quote}"))
        });
        pairs.collect::<Vec<_>>().join("; ")
    }

    fn target(&mut self, target: &str) -> String {
        let (path, query) =
            target.split_once('?').map_or((target, None), |(path, query)| (path, Some(query)));
        let mut rewritten = String::new();
        for (position, segment) in path.split('/').enumerate().skip(1) {
            let mut parts = segment.split(';');
            let (key, hint) = (position.to_string(), format!("segment{position}"));
            let value = self.value(Part::Path, &key, &hint, parts.next().unwrap_or_default());
            rewritten.extend(["/", &value.unwrap_or_default()]);
            for (name, text) in parts.map(name_and_value) {
                let hint = name.trim_end_matches('=');
                let value = self.value(Part::Path, &format!("{position};{hint}"), hint, text);
                rewritten.extend([";", name, &value.unwrap_or_default()]);
            }
        }
        query.map_or(rewritten.clone(), |query| format!("{rewritten}?{}", self.pairs(Part::Query, query)))
    }

    /// A query or a form.
    fn pairs(&mut self, part: Part, text: &str) -> String {
        let pair = |pair: &str| {
            let (name, value) = name_and_value(pair);
            let key = name.trim_end_matches('=');
            format!("{name}{}", self.value(part, key, key, value).unwrap_or_default())
        };
        text.split('&').map(pair).collect::<Vec<_>>().join("&")
    }

    /// A valid JSON value that stands under `keys`, which are joined by dots. The order of its members and the spelling
    /// of its numbers stay, since a server may depend on either.
    fn json(&mut self, keys: &str, text: &str) -> String {
        // JSON in a string is taken apart too, if it can be put back with the same escapes.
        let quoted = |inner: &str| Value::from(inner).to_string();
        if let Ok(inner) = serde_json::from_str::<String>(text)
            && inner.starts_with('{')
            && inner.ends_with('}')
            && serde_json::from_str::<IgnoredAny>(&inner).is_ok()
            && quoted(&inner) == text
        {
            return quoted(&self.json(keys, &inner));
        }
        // An empty container is a value too, or nobody would be asked about its key.
        if !text.starts_with(['{', '[']) || text[1..text.len() - 1].trim().is_empty() {
            let hint = keys.rsplit('.').find(|key| key.parse::<usize>().is_err()).unwrap_or_default();
            let quote = if text.starts_with('"') { "\"" } else { "" };
            let value = self.value(Part::Body, keys, hint, &text[quote.len()..text.len() - quote.len()]);
            return format!("{quote}{}{quote}", value.unwrap_or_default());
        }
        let (mut rewritten, mut rest) = (text[..1].to_owned(), &text[1..]);
        for index in 0.. {
            let mut key = index.to_string();
            if text.starts_with('{') {
                let Some((gap, name)) = next_value(&mut rest) else { break };
                rewritten.extend([gap, name]);
                key = serde_json::from_str(name).unwrap_or_default();
            }
            let Some((gap, value)) = next_value(&mut rest) else { break };
            let under = if keys.is_empty() { key } else { format!("{keys}.{key}") };
            rewritten.extend([gap, &self.json(&under, value)]);
        }
        rewritten + rest
    }
}

/// Takes the next key or value off the `rest` of a container of JSON, and gives it with the punctuation before it.
fn next_value<'t>(rest: &mut &'t str) -> Option<(&'t str, &'t str)> {
    let text = rest.trim_start_matches([',', ':', ' ', '\t', '\r', '\n']);
    let mut values = Deserializer::from_str(text).into_iter::<IgnoredAny>();
    values.next()?.ok()?;
    let (gap, (value, after)) = (&rest[..rest.len() - text.len()], text.split_at(values.byte_offset()));
    *rest = after;
    Some((gap, value))
}
