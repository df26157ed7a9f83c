//! Deciding which of the values that a request sends may be its login.
//!
//! A long value always may. A short one may if its name says so, or if nothing in the request is a likelier login.

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_template::{
    LOGIN_DIGITS, LOGIN_LEN, Place, Standing, Template, Values, has_secrets_name, names_number, names_pin,
};
use percent_encoding::percent_decode;
use serde_json::Value;
use zeroize::Zeroizing;

use super::{Credential, Credentials, after_scheme, cookie_parts, search::LEAST_WORD};
use crate::{has_code, headers::is_ordinary, http::Request, tape::Tape};

/// An element's text of up to this many bytes is a setting such as `en` or `30`, whatever its name.
const SETTING_LEN: usize = 2;
const IN_BODY: &str = "request body's field";
/// What a login in the path is, and its name.
const IN_PATH: (&str, &str) = ("parameter in the", "path");

/// A value of one request.
pub(crate) struct Sent {
    credential: Credential,
    standing: Standing,
}

impl Sent {
    pub fn new(what: &'static str, name: &str, value: &[u8], standing: Standing) -> Self {
        Self { credential: Credential::new(what, name, value), standing }
    }

    /// Whether it explains how the server knows the borrower, so that a value with an innocent name and place needn't.
    fn explains_login(&self) -> bool {
        let value = &self.credential.value;
        match self.standing {
            Standing::Plain => false,
            Standing::Carried => 2 * value.len() >= LOGIN_LEN,
            Standing::Hinted | Standing::Secret | Standing::Login => !is_flag(value),
        }
    }
}

impl Credentials {
    /// Whether the hole `name`, which a template shows, may be a login.
    pub fn may_be_login(template: &Template, values: &Values, name: &str) -> bool {
        let value = values.get(name).filter(|value| !is_time(value)).unwrap_or_default();
        template.requests().iter().enumerate().any(|(index, request)| {
            // A response may yet give the login.
            let is_awaited =
                |(other, _): (&str, _)| values.get(other).is_none() && request.may_log_in_with(other);
            let has_login = hidden_holes(template, index, values).iter().any(Sent::explains_login)
                || request.holes().any(is_awaited);
            let is_token = (value.len() >= LOGIN_LEN && values.was_seen(value))
                || (value.len() >= LEAST_WORD && !has_login);
            request.may_log_in_with(name) || (is_token && request.holes().any(|(other, _)| other == name))
        })
    }

    /// Whether a hidden hole that the borrower fills may be a PIN, in a header or the body of a template's request. In
    /// a URL or a cookie, such a number is far more often an account's.
    pub fn has_pin_in_hole(template: &Template, index: usize, values: &Values) -> bool {
        template.requests()[index].holes().any(|(name, place)| {
            let is_number = match place {
                Place::Cookie(_) | Place::Path | Place::Query(_) => true,
                _ if Standing::of_name(name) == Standing::Secret || names_pin(name) => false,
                Place::Header(key) | Place::Form(key) => names_number(key),
                _ => names_number(name),
            };
            !(is_number || template.hole(name).shown)
                && template.fields().all(|field| field.hole() != Some(name))
                && values.get(name).is_some_and(|value| may_be_pin(value.as_bytes()))
        })
    }

    /// Whether any field of a request's body may be a PIN, under any name that doesn't say what else it is.
    pub fn has_pin_in_body(body: &[u8]) -> bool {
        let mut sent = Vec::new();
        add_body(&mut sent, body);
        sent.iter().any(|it| may_be_pin(&it.credential.value) && !names_number(&it.credential.name))
    }

    /// Adds the values of a template's hidden holes.
    pub(crate) fn add_holes(&mut self, template: &Template, values: &Values) {
        (0..template.requests().len()).for_each(|index| self.add_sent(hidden_holes(template, index, values)));
        for hole in template.fields().filter_map(|field| field.hole()).map(|name| template.hole(name)) {
            let value = values.get(&hole.name).filter(|_| !hole.shown);
            self.add("hole", &hole.name, value.unwrap_or_default().as_bytes());
        }
    }

    /// Adds those of a request on the prover's tape. Cookies and Authorization count even if they were
    /// chosen to be shown, since choosing a whole header says nothing of each login in it.
    pub(crate) fn add_request(&mut self, request: &Request, tape: &Tape) {
        let text = tape.bytes();
        let mut sent = Vec::new();
        for (name, value) in request.query.iter().filter(|(_, value)| !tape.is_shown(value.clone())) {
            let name = if name.is_empty() { "?" } else { name };
            sent.push(Sent::new("query value", name, &text[value.clone()], Standing::of_name(name)));
        }
        for header in &request.headers {
            let value = text[header.value.clone()].trim_ascii();
            let standing = Standing::of(&Place::Header(header.name.clone()));
            if header.is("cookie") {
                for (name, value) in value.split(|&byte| byte == b';').map(cookie_parts) {
                    sent.push(Sent::new("cookie", &name, value, Standing::of(&Place::Cookie(name.clone()))));
                }
            } else if header.is("authorization") {
                sent.push(Sent::new("header", &header.name, after_scheme(value), standing));
                if value.get(..6).is_some_and(|scheme| scheme.eq_ignore_ascii_case(b"basic ")) {
                    self.passwords.push(value.to_vec().into());
                }
            } else if !is_ordinary(&header.name) && !tape.is_shown(header.value.clone()) {
                sent.push(Sent::new("header", &header.name, value, standing));
            }
        }
        let path = path_of(request, text);
        sent.extend(
            logins_in_path(&path).map(|it| Sent::new(IN_PATH.0, IN_PATH.1, it.as_bytes(), Standing::Secret)),
        );
        if !tape.is_shown(request.body.clone()) {
            add_body(&mut sent, &text[request.body.clone()]);
        }
        if !sent.iter().any(Sent::explains_login) {
            self.add_path_words(&path, "");
        }
        self.add_sent(sent);
    }

    /// Adds what may be a token in the path of a request that a redirect chose, unless the borrower's own request,
    /// `typed`, has it too. The lender sees the whole path, and some servers keep the login there.
    pub(crate) fn add_redirected_path(&mut self, request: &[u8], typed: &[u8]) -> crate::error::Result<()> {
        let [path, typed] =
            [request, typed].map(|text| Request::walk(&mut Tape::open(text)).map(|it| (it, text)));
        let ((path, text), (typed, typed_text)) = (path?, typed?);
        self.add_path_words(&path_of(&path, text), &String::from_utf8_lossy(&typed_text[typed.target]));
        Ok(())
    }

    fn add_path_words(&mut self, path: &str, except: &str) {
        let is_random = |word: &&str| {
            let capitals = word.chars().filter(char::is_ascii_uppercase).count();
            let is_mixed = word.contains(|it: char| it.is_ascii_digit()) || capitals > word.len() / 4;
            word.len() >= LOGIN_LEN && (is_mixed || has_code(word))
        };
        let words = path.split(|it: char| !it.is_ascii_alphanumeric() && !"-_%+".contains(it));
        for word in words.filter(is_random).filter(|word| !except.contains(word)) {
            self.add_known(IN_PATH.0, IN_PATH.1, word.as_bytes());
        }
    }

    /// Adds all the values of one request.
    pub(crate) fn add_sent(&mut self, sent: Vec<Sent>) {
        // A token against forged forms goes along with a login, and is none.
        let is_certain = |Sent { credential, standing }: &Sent| {
            let guards_forms =
                ["csrf", "xsrf"].iter().any(|it| credential.name.to_ascii_lowercase().contains(it));
            *standing >= Standing::Secret && credential.value.len() >= LOGIN_LEN && !guards_forms
        };
        let least = match () {
            _ if sent.iter().any(is_certain) => Standing::Secret,
            _ if sent.iter().any(Sent::explains_login) => Standing::Carried,
            _ => Standing::Plain,
        };
        for Sent { credential: Credential { what, name, value }, standing } in sent {
            // Only what may be a login counts for its lost sessions, and the rest of a body is mostly a query.
            if what != IN_BODY || standing >= Standing::Hinted {
                self.add(what, &name, &value);
            }
            self.add_inner(what, &name, &value);
            // A server may repeat a header's value with or without its first word.
            let bare = if standing > Standing::Plain { after_scheme(&value) } else { &value };
            if what == "header" {
                self.add(what, &name, if bare.len() < value.len() { bare } else { b"" });
            }
            let is_count = value.len() <= LEAST_WORD && value.iter().all(u8::is_ascii_digit);
            let is_telling = standing >= Standing::Secret || (value.len() >= LEAST_WORD && !is_count);
            let is_basic = value.get(..6).is_some_and(|scheme| scheme.eq_ignore_ascii_case(b"basic "));
            if standing == Standing::Login || is_basic {
                self.add_login(what, &name, bare);
            } else if bare.len() >= LOGIN_LEN {
                self.add_known(what, &name, bare);
            } else if standing >= least && is_telling {
                self.add_weak(what, &name, &value);
                self.add_weak(what, &name, if bare.len() >= LEAST_WORD { bare } else { b"" });
            } else if what == IN_BODY && value.len() >= LOGIN_LEN {
                self.add_known(what, &name, &value);
            }
        }
    }

    /// Adds the logins that a value packs with others, as pairs, JSON, XML and GraphQL do: each code, and each word that
    /// follows a secret's name.
    fn add_inner(&mut self, what: &'static str, name: &str, value: &[u8]) {
        let text = Zeroizing::new(percent_decode(value).decode_utf8_lossy().into_owned());
        // A form has `+` for the blank after a key of JSON.
        let text = Zeroizing::new(text.replace(":+", ": "));
        let is_secrets = |word: &str| Standing::of_name(word) == Standing::Secret;
        let mut assigned = Vec::from_iter(element_texts(&text).filter(|(_, text)| text.len() > SETTING_LEN));
        for pair in text.split([',', '&', ';']).flat_map(between_end_tags) {
            let words = pair.split(|it: char| it.is_whitespace() || "\"'\\=:<>(){}[]|".contains(it));
            let words = Vec::from_iter(words.filter(|word| !word.is_empty() && word.len() < text.len()));
            for (at, word) in words.iter().enumerate() {
                if word.len() >= LOGIN_LEN && has_code(word) {
                    self.add_known(what, name, word.as_bytes());
                } else if at > 0 && word.len() >= LEAST_WORD && is_secrets(words[at - 1]) {
                    let key = words[at - 1];
                    if !is_secrets(word) {
                        self.add_weak(what, name, word.as_bytes());
                    }
                    if (!is_secrets(word) || has_digit(word)) && is_assigned(word, key, pair) {
                        assigned.push((key, word));
                    }
                }
            }
        }
        for (key, value) in assigned {
            if what != "cookie" && value.len() < LOGIN_LEN && !is_flag(value.as_bytes()) && is_secrets(key) {
                self.add(what, key, value.as_bytes());
            }
        }
    }

    /// Adds all that would give away a value which is known to be the login: the value however short, either end of it
    /// that leaves little to guess, and the password in it if it is `USER:PASSWORD` in Base64.
    pub(super) fn add_login(&mut self, what: &'static str, name: &str, value: &[u8]) {
        let len = if value.len() < LOGIN_LEN { value.len() } else { value.len() - value.len() / 4 };
        for part in [value, &value[..len], &value[value.len() - len..]] {
            self.add_known(what, name, part);
        }
        let pair = Zeroizing::new(BASE64_STANDARD.decode(value).unwrap_or_default());
        if let Some((user, password)) = str::from_utf8(&pair).ok().and_then(|pair| pair.split_once(':')) {
            // An API's key is sent as the user, with no password or with `x`.
            self.add_known(what, name, if password.len() > 1 { password } else { user }.as_bytes());
        }
    }
}

/// The known values of the hidden holes in a template's request `index`.
fn hidden_holes(template: &Template, index: usize, values: &Values) -> Vec<Sent> {
    let request = &template.requests()[index];
    let hidden = request.holes().map(|(name, _)| name).filter(|name| !template.hole(name).shown);
    hidden
        .filter_map(|name| {
            Some(Sent::new("hole", name, values.get(name)?.as_bytes(), request.standing_of(name)))
        })
        .collect()
}

/// The parts of `text` that XML's end tags part, without those tags.
fn between_end_tags(text: &str) -> impl Iterator<Item = &str> {
    let parts = text.split("</").enumerate();
    parts.map(|(index, part)| part.split_once('>').filter(|_| index > 0).map_or(part, |(_, rest)| rest))
}

/// The name of each start tag in XML, without its prefix, and the text that follows the tag.
fn element_texts(xml: &str) -> impl Iterator<Item = (&str, &str)> {
    xml.match_indices('<').filter_map(|(at, _)| {
        let rest = &xml[at + 1..];
        let (tag, rest) = rest.split_at(rest.find(['<', '>'])?);
        let name = tag.split_whitespace().next().filter(|_| !tag.starts_with('/') && !tag.ends_with('/'))?;
        let rest = rest.strip_prefix('>')?.trim_start();
        let text = rest.strip_prefix("<![CDATA[").unwrap_or(rest).split('<').next()?;
        Some((name.rsplit(':').next()?, text.trim_end().trim_end_matches("]]>")))
    })
}

/// Whether `word` is the value of `key`, which are slices of `text`. A bare word after a colon is mostly a type, an
/// alias or a constant in GraphQL, or a name with a prefix in XML.
fn is_assigned(word: &str, key: &str, text: &str) -> bool {
    let before = |slice: &str| &text[..slice.as_ptr().addr() - text.as_ptr().addr()];
    let is_quoted = before(word).ends_with(['"', '\'']);
    match before(word).trim_end_matches(|it: char| it.is_whitespace() || "\"'\\".contains(it)).chars().last()
    {
        Some('=') => !before(key).ends_with("xmlns:"),
        Some(':') => {
            is_quoted || (has_digit(word) && !key.starts_with('$') && !before(key).ends_with(['<', ':']))
        }
        _ => false,
    }
}

fn has_digit(word: &str) -> bool {
    word.contains(|it: char| it.is_ascii_digit())
}

pub(super) fn may_be_pin(value: &[u8]) -> bool {
    (4..=8).contains(&value.len()) && value.iter().all(u8::is_ascii_digit)
}

/// Whether a value only says yes, no or nothing.
pub(super) fn is_flag(value: &[u8]) -> bool {
    ["", "0", "1", "true", "false", "null", "deleted"]
        .iter()
        .any(|it| it.as_bytes().eq_ignore_ascii_case(value))
}

/// Whether a value is a date, a time or a number that is too short for a login.
fn is_time(value: &str) -> bool {
    value.chars().all(|it| !it.is_ascii_alphabetic() || "TZ".contains(it))
        && value.split([':', '%']).all(|part| part.bytes().filter(u8::is_ascii_digit).count() < LOGIN_DIGITS)
}

fn path_of(request: &Request, text: &[u8]) -> String {
    String::from_utf8_lossy(&text[request.target.clone()]).split('?').next().unwrap_or_default().to_owned()
}

/// Servlet containers put the login in the path, as in `/accounts;jsessionid=...`, and ASP.NET without cookies has a
/// segment such as `(S(...)F(...))`.
fn logins_in_path(path: &str) -> impl Iterator<Item = &str> {
    let parameters = path.split(['/', ';']).filter_map(|part| part.split_once('='));
    let tickets = path.split('/').filter(|segment| segment.starts_with('(') && segment.ends_with("))"));
    let tickets = tickets.flat_map(|segment| segment.split(['(', ')'])).filter(|it| it.len() > 1);
    parameters.filter(|(name, _)| has_secrets_name(name)).map(|(_, value)| value).chain(tickets)
}

/// Adds the values of a form or of JSON, whatever the label: curl calls both a form.
fn add_body(sent: &mut Vec<Sent>, body: &[u8]) {
    if let Ok(json) = serde_json::from_slice(body) {
        return add_json(sent, &json, "body");
    }
    let fields = super::multipart::fields(body);
    // A body of any other kind, such as XML, is one value.
    if fields.is_empty() && (!body.contains(&b'=') || body.trim_ascii_start().starts_with(b"<")) {
        sent.push(Sent::new(IN_BODY, "body", body, Standing::Plain));
    }
    sent.extend(
        fields.into_iter().map(|(name, value)| Sent::new(IN_BODY, &name, value, Standing::of_name(&name))),
    );
    for pair in body.split(|&byte| byte == b'&') {
        let Some(at) = pair.iter().position(|&byte| byte == b'=') else { continue };
        let name = percent_decode(&pair[..at]).decode_utf8_lossy();
        sent.push(Sent::new(IN_BODY, &name, &pair[at + 1..], Standing::of_name(&name)));
    }
}

/// `name` is the nearest key above `json` that has a secret's name, or with none the nearest of all.
fn add_json(sent: &mut Vec<Sent>, json: &Value, name: &str) {
    let standing = Standing::of_name(name);
    match json {
        Value::Object(members) => {
            for (key, value) in members {
                add_json(sent, value, if Standing::of_name(key) >= standing { key } else { name });
            }
        }
        Value::Array(items) => items.iter().for_each(|item| add_json(sent, item, name)),
        Value::String(text) => sent.push(Sent::new(IN_BODY, name, text.as_bytes(), standing)),
        Value::Number(number) => sent.push(Sent::new(IN_BODY, name, number.to_string().as_bytes(), standing)),
        Value::Bool(_) | Value::Null => {}
    }
}
