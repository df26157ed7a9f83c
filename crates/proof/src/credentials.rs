//! Keeping a login out of a proof, wherever the request or the page repeats it.

use std::{borrow::Cow, fmt};

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use blindnotary_template::{Field, has_secrets_name};
use percent_encoding::percent_decode;
use serde_json::Value;
use zeroize::Zeroizing;

use crate::{
    Contents, Selector,
    error::{Kind, Result},
    headers::is_ordinary,
    http::{Request, Response},
    selector::Part,
    tape::Tape,
    tokens::{self, TOKEN_WORDS},
};

/// A shorter value turns up in pages by chance, and is too short to be a login.
const MIN_LEN: usize = 16;
const IN_BODY: &str = "request body's field";
const IN_PAGE: &str = "page's field";

/// The values of a session with which someone could log in.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Credentials {
    found: Vec<Credential>,
    /// Those too short to look for in a page.
    short: Vec<Credential>,
    /// Those of basic authentication, which a person has chosen.
    passwords: Vec<Zeroizing<Vec<u8>>>,
    /// Each range of a body that is to be shown, with the rest of the words that it cuts.
    cut: Vec<Zeroizing<Vec<u8>>>,
}

#[derive(Clone, PartialEq, Eq)]
struct Credential {
    /// What kind of thing has this name, in words.
    what: &'static str,
    name: String,
    value: Zeroizing<Vec<u8>>,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.found.iter().map(|credential| &credential.name)).finish()
    }
}

impl Credentials {
    /// Those of a request, whatever its proof will show.
    pub fn of_request(text: &[u8]) -> Result<Self> {
        let mut tape = Tape::planning(text);
        let request = Request::walk(&mut tape)?;
        let mut credentials = Self::default();
        credentials.add_request(&request, &tape);
        Ok(credentials)
    }

    /// Each one's value.
    pub fn values(&self) -> impl Iterator<Item = &[u8]> {
        self.found.iter().map(|credential| &credential.value[..])
    }

    /// The secrets that are short enough to be found by a few lucky guesses, such as a PIN or a password.
    pub fn guessable(&self) -> impl Iterator<Item = &[u8]> {
        // Browsers send many short cookies beside the one that is the login.
        let has_long_login = self.found.iter().any(|credential| names_secret(&credential.name));
        let short = self.short.iter().filter(move |credential| match credential.what {
            "cookie" if has_long_login => false,
            "cookie" | "header" => self.found.is_empty() || names_secret(&credential.name),
            "query value" => names_secret(&credential.name),
            _ => true,
        });
        short.map(|credential| &credential.value[..]).chain(self.passwords.iter().map(|value| &value[..]))
    }

    pub(crate) fn add(&mut self, what: &'static str, name: &str, value: &[u8]) {
        let value = value.trim_ascii();
        let value = value.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(value);
        let credential = Credential { what, name: name.to_owned(), value: value.to_vec().into() };
        match value.len() {
            0 => {}
            1..MIN_LEN => self.short.push(credential),
            _ => self.found.push(credential),
        }
    }

    /// Adds those of a request on the prover's tape. Cookies and Authorization count even if they were
    /// chosen to be shown, since choosing a whole header says nothing of each login in it.
    pub(crate) fn add_request(&mut self, request: &Request, tape: &Tape) {
        let text = tape.bytes();
        for (name, value) in request.query.iter().filter(|(_, value)| !tape.is_shown(value.clone())) {
            self.add("query value", if name.is_empty() { "?" } else { name }, &text[value.clone()]);
        }
        for header in &request.headers {
            let value = text[header.value.clone()].trim_ascii();
            if header.is("cookie") {
                value.split(|&byte| byte == b';').for_each(|pair| self.add_cookie(pair));
            } else if header.is("authorization") {
                self.add("header", &header.name, after_scheme(value));
                if value.get(..6).is_some_and(|scheme| scheme.eq_ignore_ascii_case(b"basic ")) {
                    self.passwords.push(value.to_vec().into());
                }
            } else if !is_ordinary(&header.name) && !tape.is_shown(header.value.clone()) {
                self.add_header(&header.name, value);
            }
        }
        // Servlet containers put the login in the path, as in `/accounts;jsessionid=...`.
        let target = String::from_utf8_lossy(&text[request.target.clone()]);
        let path = target.split('?').next().unwrap_or_default();
        for (name, value) in path.split(['/', ';']).filter_map(|part| part.split_once('=')) {
            if has_secrets_name(name) {
                self.add("parameter in the", "path", value.as_bytes());
            }
        }
        // ASP.NET without cookies has a segment such as `(S(...)F(...))`.
        let tickets = path.split('/').filter(|segment| segment.starts_with('(') && segment.ends_with("))"));
        for ticket in tickets.flat_map(|segment| segment.split(['(', ')'])) {
            self.add("parameter in the", "path", ticket.as_bytes());
        }
        if !tape.is_shown(request.body.clone()) {
            self.add_body(&text[request.body.clone()]);
        }
    }

    /// Adds what has a secret's name in a form or in JSON, whatever the label: curl calls both a form.
    /// The rest of a body is mostly a query or an account's number, which pages do repeat.
    fn add_body(&mut self, body: &[u8]) {
        if let Ok(json) = serde_json::from_slice(body) {
            return self.add_json(&json, None);
        }
        for pair in body.split(|&byte| byte == b'&') {
            let Some(at) = pair.iter().position(|&byte| byte == b'=') else { continue };
            let name = percent_decode(&pair[..at]).decode_utf8_lossy();
            if names_secret(&name) {
                self.add(IN_BODY, &name, &pair[at + 1..]);
            }
        }
    }

    /// `secret` is the nearest key above `json` that has a secret's name.
    fn add_json(&mut self, json: &Value, secret: Option<&str>) {
        match (json, secret) {
            (Value::Object(members), _) => {
                for (key, value) in members {
                    self.add_json(value, if names_secret(key) { Some(key) } else { secret });
                }
            }
            (Value::Array(items), _) => items.iter().for_each(|item| self.add_json(item, secret)),
            (Value::String(text), Some(name)) => self.add(IN_BODY, name, text.as_bytes()),
            (Value::Number(number), Some(name)) => self.add(IN_BODY, name, number.to_string().as_bytes()),
            _ => {}
        }
    }

    /// Adds the cookies and the tokens that the response in `text` hands out. `selectors` are to be shown of it.
    pub(crate) fn add_response<'s>(
        &mut self,
        response: &Response,
        text: &[u8],
        selectors: impl IntoIterator<Item = &'s Selector>,
    ) {
        let headers = response.interim.iter().chain([&response.head]).flat_map(|head| &head.headers);
        for header in headers.chain(&response.trailers) {
            let name = header.name.to_ascii_lowercase();
            let value = text[header.value.clone()].trim_ascii();
            if name == "set-cookie" {
                self.add_set_cookie(value);
            } else if TOKEN_WORDS.iter().any(|word| name.contains(word)) {
                self.add_header(&header.name, value);
            }
        }
        let body = Tape::open(text).gather(&response.body);
        // A body that doesn't inflate can't be shown either.
        let Ok(body) = blindnotary_page::inflate(body, &response.codings).map(Zeroizing::new) else { return };
        for (name, value) in tokens::named_or_signed(&body) {
            self.add(IN_PAGE, &name, value);
        }
        for selector in selectors {
            // A range may end inside a login, and the next one show the rest.
            if let Part::Bytes(range) = &selector.part {
                self.cut.extend(tokens::whole_words(&body, range).map(|text| text.to_vec().into()));
            }
        }
    }

    /// Adds whatever looks like a token in a text that a template shows, since the borrower didn't choose it.
    ///
    /// A body, a range, an object or a script may hold anything, so it is judged most strictly. A row of a list
    /// isn't judged if it has several words, since a payment's memo often has a reference that looks random.
    pub(crate) fn add_field(&mut self, field: &Field, text: &str) {
        // A known credential has a name that tells the borrower more.
        if self.values().any(|value| value == text.as_bytes()) {
            return;
        }
        let is_bulk = matches!(field.selector.part, Part::Body | Part::Bytes(_))
            || text.contains('{')
            || text.trim_start().starts_with('[');
        let cut = if is_bulk { self.cut.clone() } else { Vec::new() };
        let is_memo = (field.all || field.any) && text.trim().contains(char::is_whitespace);
        let judged = (is_bulk || !is_memo).then_some(text.as_bytes());
        for text in cut.iter().map(|text| &text[..]).chain(judged) {
            for word in tokens::encoded_words(text).chain(tokens::random_words(text).filter(|_| is_bulk)) {
                self.add("token in the field", &field.name, word);
            }
        }
    }

    fn add_header(&mut self, name: &str, value: &[u8]) {
        self.add("header", name, value);
        self.add("header", name, after_scheme(value));
    }

    pub(crate) fn add_set_cookie(&mut self, value: &[u8]) {
        self.add_cookie(value.split(|&byte| byte == b';').next().unwrap_or_default());
    }

    fn add_cookie(&mut self, pair: &[u8]) {
        match pair.iter().position(|&byte| byte == b'=') {
            Some(at) => self.add("cookie", String::from_utf8_lossy(&pair[..at]).trim(), &pair[at + 1..]),
            None => self.add("cookie", "Cookie", pair),
        }
    }

    /// Fails if `contents` show a credential, unless its name is among `allowed`.
    pub(crate) fn check(&self, contents: &Contents, allowed: &[String]) -> Result<()> {
        let is_named = |credential: &&Credential| {
            allowed.iter().any(|name| match credential.what {
                "header" => name.eq_ignore_ascii_case(&credential.name),
                "cookie" if ["cookie", "set-cookie"].contains(&name.to_ascii_lowercase().as_str()) => true,
                _ => *name == credential.name,
            })
        };
        let released: Vec<_> =
            self.found.iter().filter(is_named).map(|credential| &credential.value).collect();
        let kept = self.found.iter().filter(|credential| !released.contains(&&credential.value));
        let (owners, needles): (Vec<_>, Vec<_>) = kept
            .flat_map(|credential| credential.spellings().map(move |needle| (credential, needle)))
            .unzip();
        if needles.is_empty() {
            return Ok(());
        }
        // A DFA for a few kilobytes of cookies takes longer to build than the whole proof.
        let searcher = AhoCorasick::builder()
            .kind(Some(AhoCorasickKind::NoncontiguousNFA))
            .build(needles.iter().map(|needle| needle.as_slice()))
            .map_err(|_| Kind::TooLarge.error("the session has too many credentials to look for"))?;
        let found = (contents.shown_texts().find_map(|text| search(&searcher, &text, 2)))
            .or_else(|| self.cut.iter().find_map(|text| search(&searcher, text, 2)));
        let Some(Credential { what, name, .. }) = found.map(|index| owners[index]) else { return Ok(()) };
        Err(Kind::Credential.error(format!(
            "the proof would show the value of the {what} {name}, with which someone might log in as you. \
             Show less, or if that value is no secret, add --show-credential {name}"
        )))
    }
}

impl Credential {
    /// The value as it was sent, and as a server may have decoded it.
    fn spellings(&self) -> impl Iterator<Item = Zeroizing<Vec<u8>>> + use<> {
        let sent = self.value.to_vec();
        let spaced: Vec<u8> = sent.iter().map(|&byte| if byte == b'+' { b' ' } else { byte }).collect();
        let mut spellings = vec![
            String::from_utf8_lossy(&sent).as_bytes().to_vec(),
            percent_decode(&sent).collect(),
            percent_decode(&spaced).collect(),
            sent,
        ];
        spellings.sort();
        spellings.dedup();
        spellings.into_iter().map(Zeroizing::new)
    }
}

/// Whether a value with this name is likely a secret. Short words count only at an end, as in `card_pin`.
fn names_secret(name: &str) -> bool {
    let lower = name.to_ascii_lowercase();
    has_secrets_name(name)
        || ["otp", "pin"].iter().any(|word| lower.starts_with(word) || lower.ends_with(word))
}

/// A header's value without a first word such as `Bearer`.
fn after_scheme(value: &[u8]) -> &[u8] {
    value.splitn(2, |&byte| byte == b' ').last().unwrap_or_default()
}

/// The first needle in `text`, under up to `layers` of escaping. Decoding the text, rather than encoding the
/// needle, covers every choice that an encoder has.
fn search(searcher: &AhoCorasick, text: &[u8], layers: u8) -> Option<usize> {
    type Decoder = fn(&[u8]) -> Cow<'_, [u8]>;
    const DECODERS: [(u8, Decoder); 3] = [
        (b'%', |text| percent_decode(text).into()),
        (b'\\', unescape_script),
        (b'&', |text| htmlize::unescape_bytes_in(text, htmlize::Context::General)),
    ];
    if let Some(found) = searcher.find(text) {
        return Some(found.pattern().as_usize());
    }
    let decoders = DECODERS.iter().filter(|(mark, _)| layers > 0 && text.contains(mark));
    decoders
        .map(|(_, decode)| decode(text))
        .filter(|decoded| decoded.len() < text.len())
        .find_map(|decoded| search(searcher, &decoded, layers - 1))
}

/// Undoes the escapes of JSON and JavaScript strings, in text that need be neither.
fn unescape_script(mut text: &[u8]) -> Cow<'_, [u8]> {
    let mut plain = Vec::with_capacity(text.len());
    while let Some(at) = text.iter().position(|&byte| byte == b'\\') {
        plain.extend_from_slice(&text[..at]);
        text = &text[at + 1..];
        let digits = match text.first() {
            Some(b'u') => text.get(1..5),
            Some(b'x') => text.get(1..3),
            _ => None,
        };
        let code = digits.and_then(|digits| u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok());
        let len = match (code.and_then(char::from_u32), digits) {
            (Some(character), Some(digits)) => {
                plain.extend(character.encode_utf8(&mut [0; 4]).bytes());
                1 + digits.len()
            }
            _ => {
                plain.extend(text.first());
                text.len().min(1)
            }
        };
        text = &text[len..];
    }
    plain.extend_from_slice(text);
    plain.into()
}
