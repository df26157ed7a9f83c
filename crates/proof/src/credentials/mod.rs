//! Keeping a login out of a proof, wherever the request or the page repeats it.

mod multipart;
mod search;
mod sent;

use std::fmt;

use blindnotary_template::{LOGIN_LEN, Template, Values, is_login_cookie, names_pin, names_secret};
use percent_encoding::percent_decode;
pub(crate) use search::unescape_script;
use search::{Search, decodings};
pub(crate) use sent::Sent;
use zeroize::Zeroizing;

use crate::{
    Code, Selector, codes,
    error::{Kind, Result},
    http::{Request, Response},
    selector::Part,
    tape::Tape,
    tokens::{self, TOKEN_WORDS},
};

/// A shorter value that a page calls a secret is more often a word about one.
const MIN_SECRET_LEN: usize = 8;
const IN_PAGE: &str = "page's field";

/// The values of a session with which someone could log in.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Credentials {
    found: Vec<Credential>,
    /// Those that are short enough to turn up in a page by chance.
    short: Vec<Credential>,
    /// Further ones to look for: short logins, parts of a login, and what a page itself calls a secret.
    known: Vec<Credential>,
    /// Short values that may be the login, and are looked for only in the page: a locale or a format is in headers too.
    weak: Vec<Credential>,
    /// Those of basic authentication, which a person has chosen.
    passwords: Vec<Zeroizing<Vec<u8>>>,
    /// Each range of a body that is to be shown, with the rest of the words and the codes that it cuts.
    pub(crate) cut: Vec<Zeroizing<Vec<u8>>>,
}

/// Which of a proof's texts are searched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shown {
    All,
    /// All but the headers that every proof shows.
    Page,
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

    /// Each one, long or short: whether it is a cookie, its name and its value.
    pub fn named(&self) -> impl Iterator<Item = (bool, &str, &[u8])> {
        self.found.iter().chain(&self.short).map(|it| (it.what == "cookie", &*it.name, &it.value[..]))
    }

    /// The secrets that are short enough to be found by a few lucky guesses, such as a PIN or a password.
    pub fn guessable(&self) -> impl Iterator<Item = &[u8]> {
        // Browsers send many short cookies beside the one that is the login.
        let has_long_login = self.found.iter().any(|credential| names_secret(&credential.name));
        let short = self.short.iter().filter(move |credential| match credential.what {
            "cookie" if has_long_login => false,
            _ if names_pin(&credential.name) && sent::may_be_pin(&credential.value) => true,
            "cookie" | "header" => self.found.is_empty() || names_secret(&credential.name),
            "query value" => names_secret(&credential.name),
            _ => true,
        });
        short.map(|credential| &credential.value[..]).chain(self.passwords.iter().map(|value| &value[..]))
    }

    /// Whether a template's request has hidden values of the borrower's, and none that is long. One of them is then
    /// the login, whatever its name.
    pub fn are_all_short(template: &Template, index: usize, values: &Values) -> bool {
        let is_own = |name: &&str| template.fields().all(|it| it.hole() != Some(name));
        let names = template.requests()[index].holes().map(|(name, _)| name);
        let hidden = Vec::from_iter(names.filter(|name| !template.hole(name).shown));
        hidden.iter().any(is_own)
            && hidden.iter().filter_map(|name| values.get(name)).all(|it| it.len() < LOGIN_LEN)
    }

    pub(crate) fn add(&mut self, what: &'static str, name: &str, value: &[u8]) {
        let credential = Credential::new(what, name, value);
        match credential.value.len() {
            0 => {}
            1..LOGIN_LEN => self.short.push(credential),
            _ => self.found.push(credential),
        }
    }

    /// Adds a value to look for, however short it is.
    fn add_known(&mut self, what: &'static str, name: &str, value: &[u8]) {
        Credential::new(what, name, value).join(&mut self.known);
    }

    fn add_weak(&mut self, what: &'static str, name: &str, value: &[u8]) {
        Credential::new(what, name, value).join(&mut self.weak);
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
                self.add("header", &header.name, value);
                self.add("header", &header.name, after_scheme(value));
            }
        }
        let body = Tape::open(text).gather(&response.body);
        // A body that doesn't inflate can't be shown either.
        let Ok(body) = blindnotary_page::inflate(body, &response.codings).map(Zeroizing::new) else { return };
        for (name, value) in tokens::named_or_signed(&body) {
            self.add(IN_PAGE, &name, value);
        }
        for (name, value) in tokens::called_secret(&String::from_utf8_lossy(&body)) {
            if value.len() >= MIN_SECRET_LEN {
                self.add_known(IN_PAGE, &name, value.as_bytes());
            }
        }
        for selector in selectors {
            // A range may end inside a login, and the next one show the rest.
            if let Part::Bytes(range) = &selector.part {
                let widened =
                    tokens::whole_words(&body, range).into_iter().chain(codes::touched_by(&body, range));
                self.cut.extend(widened.map(|text| text.to_vec().into()));
            }
        }
    }

    /// Counts each of `codes` that is a part of a credential, or has one in Base64 or hex, as that credential.
    pub(crate) fn add_parts(&mut self, codes: &[Code]) {
        let parts = self.found.iter().flat_map(|known| {
            let whole = percent_decode(&known.value).decode_utf8_lossy();
            let inside = codes.iter().filter(move |code| {
                whole.contains(&code.text)
                    || decodings(code.text.as_bytes())
                        .any(|it| String::from_utf8_lossy(&it).contains(&*whole))
            });
            inside.map(|code| Credential { value: code.text.clone().into_bytes().into(), ..known.clone() })
        });
        let parts = Vec::from_iter(parts);
        self.found.extend(parts);
    }

    pub(crate) fn add_set_cookie(&mut self, header: &[u8]) {
        let (name, value) = cookie_parts(header.split(|&byte| byte == b';').next().unwrap_or_default());
        self.add("cookie", &name, value);
        if is_login_cookie(&name) {
            self.add_login("cookie", &name, value);
        }
    }

    fn all(&self) -> impl Iterator<Item = &Credential> {
        self.found.iter().chain(&self.known).chain(&self.weak)
    }

    /// A test of whether a text has one of them.
    pub(crate) fn finder(&self) -> Result<impl Fn(&[u8]) -> bool + use<>> {
        let search = Search::new(self.all().map(|it| (&it.value[..], true)))?;
        Ok(move |text: &[u8]| search.find(text).is_some())
    }

    /// Fails if a `shown` text has a credential, unless its name is among `allowed`.
    pub(crate) fn check<Texts>(&self, shown: impl Fn(Shown) -> Texts, allowed: &[String]) -> Result<()>
    where
        Texts: Iterator<Item = Vec<u8>>,
    {
        let is_named = |credential: &&Credential| {
            allowed.iter().any(|name| match credential.what {
                "header" => name.eq_ignore_ascii_case(&credential.name),
                "cookie" if ["cookie", "set-cookie"].contains(&name.to_ascii_lowercase().as_str()) => true,
                _ => *name == credential.name,
            })
        };
        let released: Vec<_> = self.all().filter(is_named).map(|credential| &credential.value).collect();
        let is_released = |part: &[u8]| released.iter().any(|it| it.starts_with(part) || it.ends_with(part));
        let find = |lists: &[&Vec<Credential>], part: Shown| -> Result<Option<Credential>> {
            let kept = Vec::from_iter(lists.iter().copied().flatten().filter(|it| !is_released(&it.value)));
            if kept.is_empty() {
                return Ok(None);
            }
            // A page may have thousands of its own tokens, and has no need to encode them.
            let search = Search::new(kept.iter().map(|it| (&it.value[..], it.what != IN_PAGE)))?;
            let found = (shown(part).find_map(|text| search.find(&text)))
                .or_else(|| self.cut.iter().find_map(|text| search.find(text)));
            Ok(found.map(|index| kept[index].clone()))
        };
        let found = find(&[&self.found, &self.known], Shown::All)?;
        let found = found.map_or_else(|| find(&[&self.weak], Shown::Page), |it| Ok(Some(it)))?;
        let Some(Credential { what, name, .. }) = found else { return Ok(()) };
        Err(Kind::Credential.error(format!(
            "the proof would show the value of the {what} {name}, with which someone might log in as you. \
             Show less, or if that value is no secret, add --show-credential {}",
            crate::shell_word(&name)
        )))
    }
}

impl Credential {
    /// Joins `others`, unless it is only a flag.
    fn join(self, others: &mut Vec<Self>) {
        if !sent::is_flag(&self.value) && others.last() != Some(&self) {
            others.push(self);
        }
    }

    /// `value` may have blanks or quotes around it.
    fn new(what: &'static str, name: &str, value: &[u8]) -> Self {
        let value = value.trim_ascii();
        let value = value.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(value);
        Self { what, name: name.to_owned(), value: value.to_vec().into() }
    }
}

/// A cookie's name and its value.
fn cookie_parts(pair: &[u8]) -> (String, &[u8]) {
    match pair.iter().position(|&byte| byte == b'=') {
        Some(at) => {
            (String::from_utf8_lossy(pair[..at].trim_ascii()).into_owned(), pair[at + 1..].trim_ascii())
        }
        None => ("Cookie".to_owned(), pair),
    }
}

/// A header's value without a first word such as `Bearer`.
fn after_scheme(value: &[u8]) -> &[u8] {
    value.splitn(2, |&byte| byte == b' ').last().unwrap_or_default()
}
