//! One request of a template.

use blindnotary_page::neighbours::Neighbours;

use crate::{
    alphabet::Alphabet,
    field::Field,
    hole::{Part, Pattern, Place},
    json::Json,
    logins::{is_browsers_header, lists},
    pins::Pins,
    renewal::{Renewal, Visit},
    url::{Url, hole_name},
};

/// A request with holes, and what its response must hold.
#[derive(Clone, Debug)]
pub struct Request {
    pub(crate) method: String,
    pub(crate) url: Url,
    pub(crate) target: Pattern,
    /// The name and the value of each header but Cookie.
    pub(crate) headers: Vec<(String, Pattern)>,
    /// The value of Cookie, without the optional ones.
    pub(crate) cookies: Pattern,
    /// Each is a name, or a prefix followed by `*`, with what its value may have before its padding.
    pub(crate) optional_cookies: Vec<(String, Alphabet)>,
    pub(crate) body: Option<Body>,
    pub(crate) own_keys: Vec<String>,
    pub(crate) visit: Option<Visit>,
    pub(crate) renewals: Vec<Renewal>,
    pub(crate) has_lenders_host: bool,
    pub(crate) status: u16,
    /// The media type that the response must have.
    pub(crate) content_type: Option<String>,
    /// Whether the response may be an attachment.
    pub(crate) attachment: bool,
    /// The author's word that no hole here can name a file that a customer wrote.
    pub(crate) no_uploads: bool,
    /// The author's word that the bank refuses it if the link that it sends is another customer's.
    pub(crate) refuses_others: bool,
    /// The author's word that no part of its page which the shape skips can hold a debt.
    pub(crate) no_skipped_debts: bool,
    /// The author's word that its amounts may count beside those of other fetches.
    pub(crate) allow_moved_funds: bool,
    /// The author's word that its lists end where they seem to, and follow no filter.
    pub(crate) no_missing_rows: bool,
    pub(crate) allow_unreadable_date: bool,
    pub(crate) length_counts_bytes: bool,
    pub(crate) repeatable: bool,
    pub(crate) ends_after_silence_ms: Option<usize>,
    pub(crate) certificate: Pins,
    pub(crate) is_fragment: bool,
    pub(crate) allow_no_alpn: bool,
    pub(crate) require_tls13: bool,
    pub(crate) tls: Option<blindnotary_tls::Mode>,
    pub(crate) hello: Option<blindnotary_tls::HelloStyle>,
    pub(crate) fields: Vec<Field>,
    pub(crate) neighbours: Neighbours,
    pub(crate) origin: usize,
    pub(crate) page: usize,
    pub(crate) cursor: Option<String>,
    pub(crate) has_stable_cursor: bool,
    pub(crate) each: Option<String>,
    pub(crate) given_holes: Vec<String>,
}

#[derive(Clone, Debug)]
pub(crate) struct Body {
    /// As the template spells it.
    pub text: String,
    pub pattern: Pattern,
    /// If it is JSON, its value, with each hole as a string.
    pub json: Option<Json>,
    /// Whether its parts are percent-encoded.
    pub is_form: bool,
}

impl Request {
    /// The method.
    pub fn method(&self) -> &str {
        &self.method
    }

    /// The server's name, or its address without brackets.
    pub fn host(&self) -> &str {
        self.url.host()
    }

    /// The server's port.
    pub fn port(&self) -> u16 {
        self.url.port()
    }

    /// The URL, with its holes.
    pub fn url(&self) -> String {
        format!("https://{}{}", self.url.authority(), self.url.target())
    }

    /// The status that the response must have.
    pub fn status(&self) -> u16 {
        self.status
    }

    /// Whether sending it twice is harmless.
    pub fn repeatable(&self) -> bool {
        self.repeatable
    }

    /// The author's word that the bank keeps the connection open after this page, and never pauses so long within it.
    pub fn ends_after_silence(&self) -> Option<std::time::Duration> {
        self.ends_after_silence_ms.map(|ms| std::time::Duration::from_millis(ms as u64))
    }

    /// What the server's own certificate must be.
    pub fn certificate(&self) -> &Pins {
        &self.certificate
    }

    /// Whether the server need not say, by ALPN, that it speaks HTTP/1.1.
    pub fn allows_no_alpn(&self) -> bool {
        self.allow_no_alpn
    }

    /// Whether an `Age` or a `Date` that can't be read counts as missing.
    pub fn allows_unreadable_date(&self) -> bool {
        self.allow_unreadable_date
    }

    /// Whether the author has seen that the response's Content-Length counts bytes, and not characters.
    pub fn length_counts_bytes(&self) -> bool {
        self.length_counts_bytes
    }

    /// Whether the session must use TLS 1.3.
    pub fn requires_tls13(&self) -> bool {
        self.require_tls13
    }

    /// The cheapest mode that the server had when the template was written. No verifier requires it.
    pub fn tls_mode(&self) -> Option<blindnotary_tls::Mode> {
        self.tls
    }

    /// The TLS hello that a prover sends. No verifier requires it.
    pub fn hello(&self) -> blindnotary_tls::HelloStyle {
        self.hello.unwrap_or_default()
    }

    /// What the response must hold.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// The author's word that this bank's pages don't show their end, as HTML does with `</html>`.
    pub fn is_fragment(&self) -> bool {
        self.is_fragment
    }

    /// What may stand beside the fields in the response's JSON.
    pub fn neighbours(&self) -> &Neighbours {
        &self.neighbours
    }

    /// The name and the place of each hole in the request. A name may come several times.
    pub fn holes(&self) -> impl Iterator<Item = (&str, &Place)> {
        let headers = self.headers.iter().map(|(_, value)| value);
        let body = self.body.iter().map(|body| &body.pattern);
        [&self.target].into_iter().chain(headers).chain([&self.cookies]).chain(body).flat_map(Pattern::holes)
    }

    /// Its target, each of its own headers and its body, as the template spells them.
    pub fn parts(&self) -> impl Iterator<Item = String> {
        let headers = self.headers.iter().map(|(name, value)| format!("{name}: {value}"));
        let body = self.body.iter().map(|body| body.text.clone());
        [self.target.to_string(), self.cookies.to_string()].into_iter().chain(headers).chain(body)
    }

    /// The text before the hole in its header `name`, such as `Bearer `.
    pub fn scheme_of(&self, name: &str) -> &str {
        match self.headers.iter().find(|(other, _)| other == name).map(|(_, value)| &value.0[..]) {
            Some([Part::Text(scheme), Part::Hole(..)]) => scheme,
            _ => "",
        }
    }

    /// Whether it has a body.
    pub fn has_body(&self) -> bool {
        self.body.as_ref().is_some_and(|body| !body.text.is_empty())
    }

    /// Its body, with its holes.
    pub fn body(&self) -> &str {
        self.body.as_ref().map_or("", |body| &body.text)
    }

    /// The keys at which its body may differ from the one that the bank's page posts. Those of JSON are joined by dots.
    pub fn own_keys(&self) -> &[String] {
        &self.own_keys
    }

    /// Each entry of `optional_cookies`, with the characters that its values may have.
    pub fn cookie_alphabets(&self) -> impl Iterator<Item = (&str, Alphabet)> {
        self.optional_cookies.iter().map(|(entry, alphabet)| (entry.as_str(), *alphabet))
    }

    /// Whether the lender supplies a part of its host for each application, so that no signature vouches for that.
    pub fn has_lenders_host(&self) -> bool {
        self.has_lenders_host
    }

    /// Whether its method is one that servers expect a body with.
    pub(crate) fn expects_body(&self) -> bool {
        ["POST", "PUT", "PATCH"].contains(&self.method.as_str())
    }

    /// Whether its body is one GraphQL request whose text has no mutation.
    pub fn is_graphql_query(&self) -> bool {
        let Some(Json::Object(members)) = self.body.as_ref().and_then(|body| body.json.as_ref()) else {
            return false;
        };
        let mutates =
            |text: &str| text.split(|it: char| !it.is_ascii_alphabetic()).any(|it| it == "mutation");
        let is_query = |(key, value): &(String, Json)| {
            key == "query" && matches!(value, Json::String(text) if text.contains('{') && !mutates(text))
        };
        let is_rest = |(key, _): &(String, Json)| ["operationName", "variables"].contains(&key.as_str());
        members.iter().any(is_query) && members.iter().all(|member| is_query(member) || is_rest(member))
    }

    /// Whether the hole `name` stands where a login would: in a cookie, or in a header that isn't the browser's own.
    pub fn may_log_in_with(&self, name: &str) -> bool {
        self.holes().filter(|(other, _)| *other == name).any(|(_, place)| match place {
            Place::Header(header) => !is_browsers_header(header),
            _ => matches!(place, Place::Cookie(_)),
        })
    }

    /// For each place of the hole `name` in the query or the body, the keys that lead to it, outermost first.
    pub(crate) fn keys_above(&self, name: &str) -> Vec<Vec<String>> {
        fn search(json: &Json, name: &str, above: &[&str]) -> Vec<Vec<String>> {
            match json {
                Json::String(text) if hole_name(text) == Some(name) => {
                    vec![above.iter().map(|&key| key.to_owned()).collect()]
                }
                Json::Array(items) => items.iter().flat_map(|item| search(item, name, above)).collect(),
                Json::Object(members) => (members.iter())
                    .flat_map(|(key, value)| search(value, name, &[above, &[key]].concat()))
                    .collect(),
                _ => json.nested().map_or(Vec::new(), |inner| search(&inner, name, above)),
            }
        }
        let named = self.holes().filter(|(other, _)| *other == name).filter_map(|(_, place)| match place {
            Place::Query(key) | Place::Form(key) => Some(vec![key.clone()]),
            _ => None,
        });
        let json = self.body.iter().filter_map(|body| body.json.as_ref());
        named.chain(json.flat_map(|json| search(json, name, &[]))).collect()
    }

    /// Whether a cookie with this name may go along, besides the template's own.
    pub fn allows_cookie(&self, name: &str) -> bool {
        is_cookie_name(name) && self.alphabet_of_cookie(name).is_some()
    }

    /// That of the first entry of `optional_cookies` which covers `name`.
    pub(crate) fn alphabet_of_cookie(&self, name: &str) -> Option<Alphabet> {
        self.optional_cookies.iter().find(|(listed, _)| lists(listed, name)).map(|&(_, alphabet)| alphabet)
    }

    /// Whether a required field of the response equals the hole `name`.
    pub fn answers(&self, name: &str) -> bool {
        self.given_holes().any(|given| given == name)
    }

    /// Whether any field of the response, even an optional one, equals the hole `name`.
    pub fn may_give(&self, name: &str) -> bool {
        self.answers(name) || self.fields.iter().any(|field| field.hole() == Some(name))
    }

    /// The holes whose values every response to it gives.
    pub fn given_holes(&self) -> impl Iterator<Item = &str> {
        self.given_holes.iter().map(String::as_str)
    }
}

/// Whether no server could decode `name` into another.
pub(crate) fn is_cookie_name(name: &str) -> bool {
    !name.is_empty() && Alphabet::WORD.with(b".").spells(name.as_bytes())
}
