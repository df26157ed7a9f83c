//! The values that a session sent or was handed as cookies, and the search for them in what a proof discloses.
//!
//! No name is taken to say anything. A value is a *secret* by its place and its [`Class`], and a proof then neither
//! shows nor tests it. Any other value may be a password or a setting that the page has by chance, so the borrower is
//! asked.

use std::collections::{BTreeMap, BTreeSet};

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_template::{Filling, Located, Place, Secret, Template, Values};
use percent_encoding::percent_decode;
use zeroize::Zeroizing;

use super::{
    ConsentItem, ConsentKind,
    class::{Class, decoded, is_structured, is_trivial},
    codes::{self, CODE_LEN},
    locate::Locator,
    packed,
    search::{Forms, Search, decodings, squeezed},
};
use crate::{
    error::{Error, Kind, Result},
    headers::is_ordinary,
    http::{Request, Response},
    redirect::{Redirected, set_cookies},
    tape::Tape,
};

/// The length of the pieces by which a part of a login is known, and how far apart they start.
const PIECE_LEN: usize = 12;
const PIECE_STEP: usize = 4;
/// A shorter value, such as a locale or a year, is in the usual headers by chance.
const LEAST_IN_HEAD: usize = 8;

const COOKIE: &str = "cookie";
const HEADER: &str = "header";
const HOLE: &str = "hole";
const IN_BODY: &str = "request body's field";

/// Every value to look for.
#[derive(Clone, Default)]
pub struct SentValues(Vec<Sent>);

#[derive(Clone, PartialEq)]
pub struct Sent {
    /// What kind of thing has this name, in words.
    what: &'static str,
    name: String,
    value: Zeroizing<Vec<u8>>,
    is_secret: bool,
    /// What a shape can't read of it in a page, even with the borrower's consent.
    pub(super) cover: Cover,
    /// Whether it is random, and the borrower may log in with it.
    may_log_in: bool,
    /// Whether it is only a piece of a value.
    is_piece: bool,
    /// Whether it is a template's link, which a page may well have in an attribute that a selector tests.
    pub may_be_tested: bool,
    /// Whether it fills a hole that a page's field may give.
    may_be_of_page: bool,
    /// Whether it is a cookie, or a part of one, that isn't random.
    may_be_setting: bool,
}

/// What a template can't read of a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cover {
    Nothing,
    /// Each of its words, but for those that the template itself spells out.
    Words,
    /// Every byte.
    All,
}

/// How a shape treats the cookies that may be only settings. No form tells one from a login of words.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Settings {
    /// As secrets. Whatever leaves without the borrower's consent comes from such a reading.
    Veiled,
    /// Each by its `Cover`.
    Consented,
}

/// Which values of a place are secrets.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Secrecy {
    /// All, since HTTP or the template has put the login there.
    Always,
    /// Those of a code's length.
    IfLong,
    /// Only the codes in them, since a body has long queries too.
    IfCode,
}

impl SentValues {
    /// Adds the values of a request on the prover's tape. A header or a body counts even if it was chosen to be shown,
    /// since that says nothing of each value in it.
    pub fn add_request(&mut self, request: &Request, tape: &Tape) {
        let text = tape.bytes();
        let target = String::from_utf8_lossy(&text[request.target.clone()]);
        for code in codes::in_path(target.split('?').next().unwrap_or_default()) {
            self.push("parameter in the", "path", code.as_bytes(), true);
        }
        for (name, value) in request.query.iter().filter(|(_, value)| !tape.is_shown(value.clone())) {
            let (name, value) = (if name.is_empty() { "?" } else { name }, &text[value.clone()]);
            let decoded = Zeroizing::new(percent_decode(value).decode_utf8_lossy().into_owned());
            // A redirect to the path that a query names shows nothing but where the borrower was going.
            if decoded.starts_with('/') {
                self.add_codes("query value", name, &decoded);
            } else {
                self.add("query value", name, value, Secrecy::IfLong);
            }
        }
        for header in &request.headers {
            let (name, value) = (&header.name, text[header.value.clone()].trim_ascii());
            if header.is("cookie") {
                value.split(|&byte| byte == b';').for_each(|pair| self.add_cookie(pair));
            } else if header.is("authorization") {
                self.add(HEADER, name, after_scheme(value), Secrecy::Always);
            } else if !is_ordinary(name) {
                self.add(HEADER, name, value, Secrecy::IfLong);
                self.add(HEADER, name, after_scheme(value), Secrecy::IfLong);
            } else if !tape.is_shown(header.value.clone()) {
                self.add_codes(HEADER, name, &String::from_utf8_lossy(value));
            }
        }
        for (name, value) in packed::in_body(&text[request.body.clone()]) {
            self.add(IN_BODY, &name, &value, Secrecy::IfCode);
        }
    }

    /// Adds the value of each hole that has one.
    pub fn add_holes(&mut self, template: &Template, values: &Values) {
        for hole in template.holes() {
            values.get(&hole.name).inspect(|value| self.add_hole(template, &hole.name, value.as_bytes()));
        }
    }

    /// Adds all that `template` would send of the borrower's `values`.
    pub fn add_login(&mut self, template: &Template, values: &Values) {
        for hole in template.holes().iter().filter(|hole| !is_cursor(template, &hole.name)) {
            values.get(&hole.name).inspect(|value| self.add_hole(template, &hole.name, value.as_bytes()));
        }
        for (name, value) in template.requests().iter().flat_map(|request| request.optional_cookies(values)) {
            self.add_sent_cookie(name, value.as_bytes());
        }
    }

    /// Adds one value of a hole. That a template shows a cookie, a header or a code of the borrower's own doesn't make
    /// it safe to show.
    pub fn add_hole(&mut self, template: &Template, name: &str, value: &[u8]) {
        let is_link = template.link() == Some(name);
        let holes = template.requests().iter().flat_map(|request| request.holes());
        let places = Vec::from_iter(holes.filter(|(other, _)| *other == name).map(|(_, place)| place));
        let is_login = places.iter().any(|place| matches!(place, Place::Cookie(_) | Place::Header(_)));
        let start = self.0.len();
        let (hole, class) = (template.hole(name), Class::of(value));
        let is_given = template.requests().iter().any(|request| request.may_give(name));
        if is_login || hole.is_declared_secret() {
            self.add(HOLE, name, value, Secrecy::Always);
            self.add(HOLE, name, after_scheme(value), Secrecy::Always);
        } else if !hole.shown && hole.secret != Some(Secret::Public) {
            self.add(HOLE, name, value, Secrecy::IfLong);
        } else {
            if class.is_random() {
                self.push(HOLE, name, value, false);
            }
            if !is_given {
                self.add_codes(HOLE, name, &String::from_utf8_lossy(value));
            }
        }
        let is_set_by_browser = |place: &&Place| match place {
            Place::Header(header) => is_ordinary(header) && !header.eq_ignore_ascii_case("authorization"),
            _ => matches!(place, Place::Cookie(_)),
        };
        if is_login && !hole.is_declared_secret() && places.iter().all(is_set_by_browser) {
            self.cover_setting(start, HOLE, name, value);
        }
        let may_log_in = places.iter().any(|place| match place {
            Place::Cookie(_) => true,
            Place::Header(_) => !is_set_by_browser(place),
            _ => !is_given,
        });
        for sent in &mut self.0[start..] {
            sent.may_log_in = may_log_in && class.is_random();
            sent.may_be_tested = is_link && !is_login;
            sent.may_be_of_page = is_given && !is_login;
        }
    }

    /// Adds the values of a record of requests that was `sent`, and the cookies that its responses' `heads` set.
    pub fn add_session<'d>(
        &mut self,
        template: &Template,
        (located, sent): (&Located, &[u8]),
        heads: impl Iterator<Item = &'d [u8]>,
    ) {
        located.fillings.iter().flatten().for_each(|filling| self.add_filling(template, filling, sent));
        heads.for_each(|head| self.add_head(head));
    }

    /// What finds the borrower's secrets in the pages of `template`, but for those that they have named.
    /// `is_volunteered` says whether a page has a value though no hole of its own request has it. A
    /// template could read such a value without ever sending it, so no veil would guard it.
    pub fn locator(
        &self,
        template: &Template,
        (no_secrets, settings): (&[String], Settings),
        is_volunteered: impl Fn(&[u8]) -> bool,
    ) -> Locator {
        // A hole's whole value comes before its parts.
        let mut names = BTreeSet::new();
        let wholes = self.0.iter().filter(|sent| sent.may_be_of_page && names.insert(&sent.name));
        let mut borrowers = Self::default();
        for sent in wholes.filter(|sent| Class::of(&sent.value).is_random() && !is_volunteered(&sent.value)) {
            borrowers.add(HOLE, &sent.name, &sent.value, Secrecy::Always);
        }
        let others = self.0.iter().filter(|sent| !sent.may_be_of_page).cloned();
        let mut secrets = Self(others.chain(borrowers.0).collect()).for_shape(no_secrets, settings);
        secrets.retain(|sent| sent.is_secret);
        Locator::new(secrets, &template.to_json())
    }

    /// Forgets each id that only its form made suspect, if a page `is_volunteered` to have it.
    pub fn forget_pages_own(&mut self, is_volunteered: impl Fn(&[u8]) -> bool) {
        self.0.retain(|it| {
            !(it.may_be_of_page && !it.is_secret && it.cover == Cover::All && is_volunteered(&it.value))
        });
    }

    /// An item for each cookie that one of the `texts` repeats, and that consent would uncover in part or whole. With each
    /// text comes whether it is a head.
    pub fn settings_in<'t>(
        &self,
        texts: impl Iterator<Item = (&'t [u8], bool)>,
        no_secrets: &[String],
    ) -> Result<Vec<ConsentItem>> {
        let mut settings = self.for_shape(no_secrets, Settings::Consented);
        settings.retain(|sent| sent.may_be_setting && sent.cover != Cover::All);
        let search = search_for(&Vec::from_iter(&settings));
        let mut found = BTreeSet::new();
        for (text, is_head) in texts {
            // The line that sets a cookie doesn't repeat it.
            let parts = text
                .split(|&byte| is_head && byte == b'\n')
                .filter(|it| !is_head || set_cookies(it).next().is_none());
            let owners = parts.flat_map(|part| search.locate(part)).map(|it| it.secret);
            found.extend(owners.filter(|&at| !is_head || settings[at].value.len() >= LEAST_IN_HEAD));
        }
        let found = Vec::from_iter(found.into_iter().map(|at| &settings[at]));
        let is_told =
            |sent: &Sent| sent.is_piece && found.iter().any(|it| !it.is_piece && it.name == sent.name);
        Ok(found.iter().filter(|sent| !is_told(sent)).map(|sent| sent.item()).collect())
    }

    /// The values that are [kept](Self::kept), as a shape must treat them. A secret is then whatever has a cover.
    fn for_shape(&self, no_secrets: &[String], settings: Settings) -> Vec<Sent> {
        // Some value is the login. If none is random, any setting may be.
        let has_login = self.0.iter().any(|sent| sent.may_log_in);
        let mut values: Vec<Sent> = Vec::new();
        let mut places: BTreeMap<&[u8], Vec<usize>> = BTreeMap::new();
        for sent in self.kept(no_secrets) {
            let alike = places.entry(&sent.value).or_default();
            let is_veiled = sent.may_be_setting && (settings == Settings::Veiled || !has_login);
            let cover = if is_veiled { Cover::All } else { sent.cover };
            let may_be_setting = sent.may_be_setting && has_login;
            let sent = Sent { cover, may_be_setting, is_secret: cover != Cover::Nothing, ..sent.clone() };
            if alike.iter().any(|&at| values[at] == sent) {
                continue;
            }
            alike.push(values.len());
            values.push(sent.clone());
            if sent.is_secret && !sent.is_piece && Class::of(&sent.value) != Class::Token {
                // A page may repeat only the token in `ann@example.com|Zq7Hx2Lm9v`.
                let text = decoded(&sent.value);
                let tokens = text
                    .split(|it: char| !it.is_ascii_alphanumeric())
                    .filter(|word| Class::of(word).is_random());
                let tokens = tokens.map(|token| token.as_bytes().to_vec().into());
                values.extend(tokens.map(|value| Sent {
                    value,
                    cover: Cover::All,
                    may_be_setting: false,
                    ..sent.clone()
                }));
            }
        }
        values
    }

    /// Adds one value of the record that was `sent`.
    pub fn add_filling(&mut self, template: &Template, filling: &Filling, sent: &[u8]) {
        let value = &sent[filling.range.clone()];
        match filling.hole {
            Some(hole) if is_cursor(template, &hole.name) => {}
            Some(hole) => self.add_hole(template, &hole.name, value),
            None => self.add_sent_cookie(&filling.name, value),
        }
    }

    /// Adds the cookies that a response's `head` sets.
    pub fn add_head(&mut self, head: &[u8]) {
        set_cookies(head).for_each(|pair| self.add_cookie(pair));
    }

    /// Adds the cookies that the responses to `earlier` requests set.
    pub fn add_set_cookies(&mut self, earlier: &[Redirected]) {
        earlier.iter().flat_map(|it| &it.set_cookies).for_each(|pair| self.add_cookie(pair));
    }

    /// Adds the cookies that the response in `text` sets.
    pub fn add_response(&mut self, response: &Response, text: &[u8]) {
        let headers = response.interim.iter().chain([&response.head]).flat_map(|head| &head.headers);
        for header in headers.chain(&response.trailers).filter(|header| header.is("set-cookie")) {
            self.add_cookie(&text[header.value.clone()]);
        }
    }

    /// Adds the cookie in `NAME=VALUE`, which attributes may follow.
    pub fn add_cookie(&mut self, pair: &[u8]) {
        let pair = pair.split(|&byte| byte == b';').next().unwrap_or_default();
        let (name, value) = match pair.iter().position(|&byte| byte == b'=') {
            Some(at) => (pair[..at].trim_ascii(), &pair[at + 1..]),
            None => (&b"Cookie"[..], pair),
        };
        self.add_named_cookie(&String::from_utf8_lossy(name), value);
    }

    fn add_named_cookie(&mut self, name: &str, value: &[u8]) {
        let start = self.0.len();
        self.add(COOKIE, name, value, Secrecy::IfLong);
        self.cover_setting(start, COOKIE, name, value);
    }

    /// Adds a cookie that goes along without a hole.
    fn add_sent_cookie(&mut self, name: &str, value: &[u8]) {
        let start = self.0.len();
        self.add_named_cookie(name, value);
        let is_random = Class::of(value).is_random();
        self.0[start..].iter_mut().for_each(|sent| sent.may_log_in = is_random);
    }

    /// Gives its cover to a `value` that may be only a setting, and that was added from `start` on.
    fn cover_setting(&mut self, start: usize, what: &'static str, name: &str, value: &[u8]) {
        let (text, class) = (decoded(value), Class::of(value));
        let cover = match class {
            Class::Trivial => return self.0.truncate(start),
            // A page has three digits by chance.
            _ if class == Class::Name || text.len() == 3 => Cover::Nothing,
            _ if class == Class::Words || is_structured(&text) => Cover::Words,
            _ => Cover::All,
        };
        for sent in &mut self.0[start..] {
            sent.cover = if sent.is_secret { cover } else { sent.cover };
            sent.may_be_setting = sent.cover != Cover::All;
        }
        if cover == Cover::Words {
            // A code can run across a path's slashes, and so take in the words beside a token.
            text.split(['/', '"']).for_each(|part| self.add_codes(what, name, part));
        }
    }

    /// Adds each code of a `page` that isn't in the `template`, since a response that was never read may have made it the
    /// login.
    pub fn add_renewals(&mut self, page: [&[u8]; 2], template: &str) {
        let codes = page.into_iter().flat_map(|text| codes::in_source(&String::from_utf8_lossy(text)));
        for code in codes.filter(|code| !template.contains(code)) {
            self.push("cookie that may have been", "renewed", code.as_bytes(), true);
        }
    }

    /// Adds a value, and all that is packed inside it.
    fn add(&mut self, what: &'static str, name: &str, value: &[u8], secrecy: Secrecy) {
        let value = value.trim_ascii();
        let value = value.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(value);
        let is_secret = secrecy == Secrecy::Always || (secrecy == Secrecy::IfLong && value.len() >= CODE_LEN);
        self.push(what, name, value, is_secret);
        let text = Zeroizing::new(percent_decode(value).decode_utf8_lossy().into_owned());
        self.add_codes(what, name, &text);
        if secrecy == Secrecy::Always && Class::of(value) != Class::Token {
            self.add_pieces(what, name, value);
        }
        packed::in_value(&text).for_each(|inner| self.push(what, name, inner.as_bytes(), false));
        if what == COOKIE || secrecy == Secrecy::Always {
            // A signed token has dots, and isn't decoded: its claims are ids that log nobody in.
            for plain in decodings(value) {
                self.add_codes(what, name, str::from_utf8(&plain).unwrap_or_default());
            }
        }
        let pair = Zeroizing::new(BASE64_STANDARD.decode(value).unwrap_or_default());
        if let Some((user, password)) = str::from_utf8(&pair).ok().and_then(|pair| pair.split_once(':')) {
            // In basic authentication, an API's key is sent as the user, with no password or with `x`.
            let login = if password.len() > 1 { password } else { user };
            self.push(what, name, login.as_bytes(), secrecy == Secrecy::Always);
        }
    }

    /// Adds each code in `text`.
    fn add_codes(&mut self, what: &'static str, name: &str, text: &str) {
        for code in codes::find(text).into_iter().map(Zeroizing::new) {
            self.push(what, name, code.as_bytes(), true);
            self.add_pieces(what, name, code.as_bytes());
        }
    }

    /// A page may repeat only a part of a login, so its pieces count too. Identifiers in a URL or a body often share
    /// one, and have none.
    fn add_pieces(&mut self, what: &'static str, name: &str, secret: &[u8]) {
        let plain = Zeroizing::new(Vec::from_iter(secret.iter().copied().filter(u8::is_ascii_alphanumeric)));
        let pieces = plain.windows(PIECE_LEN).filter(|_| [COOKIE, HEADER, HOLE].contains(&what));
        let is_varied = |piece: &&[u8]| {
            piece.iter().fold(0u128, |seen, byte| seen | 1 << byte).count_ones() as usize > PIECE_LEN / 2
        };
        let start = self.0.len();
        for piece in pieces.clone().step_by(PIECE_STEP).chain(pieces.rev().take(1)).filter(is_varied) {
            self.push(what, name, piece, true);
        }
        self.0[start..].iter_mut().for_each(|sent| sent.is_piece = true);
    }

    fn push(&mut self, what: &'static str, name: &str, value: &[u8], is_secret: bool) {
        // A path or JSON has its codes added apart.
        let is_random = || Class::of(value).is_random() && !is_structured(&decoded(value));
        // Three letters count where their place makes them a secret.
        if !is_trivial(&decoded(value)) || (is_secret && value.len() == 3) {
            let cover = if is_secret || is_random() { Cover::All } else { Cover::Nothing };
            let (name, value) = (name.to_owned(), value.to_vec().into());
            self.0.push(Sent {
                what,
                name,
                value,
                is_secret,
                cover,
                may_log_in: false,
                is_piece: false,
                may_be_tested: false,
                may_be_of_page: false,
                may_be_setting: false,
            });
        }
    }

    /// Whether `item` is a value with one of these names, or a code only because it has one.
    pub(super) fn is_released(&self, item: &ConsentItem, no_secrets: &[String]) -> bool {
        let released = self.0.iter().filter(|sent| sent.is_among(no_secrets) && !sent.is_piece);
        let rest = released
            .fold(item.text.clone(), |rest, sent| rest.replace(&*String::from_utf8_lossy(&sent.value), " "));
        rest != item.text
            && (rest == " " || (item.kind == ConsentKind::Code && Class::of(&rest) != Class::Token))
    }

    /// The values, without those that the borrower has named and those that are the same as one of them.
    pub fn kept(&self, no_secrets: &[String]) -> Vec<&Sent> {
        let released = self.0.iter().filter(|sent| sent.is_among(no_secrets));
        let released = BTreeSet::from_iter(released.map(|sent| &sent.value[..]));
        self.0.iter().filter(|sent| !released.contains(&sent.value[..])).collect()
    }

    /// Fails if one of `texts` has a secret.
    pub(crate) fn check_texts(&self, texts: Vec<Vec<u8>>, no_secrets: &[String]) -> Result<()> {
        if texts.is_empty() {
            return Ok(());
        }
        let kept = self.kept(no_secrets);
        let search = search_for(&kept);
        refuse_secrets(texts.iter().flat_map(|text| search.find(text)).map(|index| (kept[index], "show")))
    }

    /// Judges a shape's proof, given the texts that it shows, the headers that it states, its documents, the texts that
    /// are packed in those, the page's texts that it tests, and the template's constants.
    pub(crate) fn find_among(
        &self,
        texts: [Vec<&[u8]>; 6],
        no_secrets: &[String],
    ) -> Result<Vec<ConsentItem>> {
        let values = self.for_shape(no_secrets, Settings::Consented);
        if values.is_empty() {
            return Ok(Vec::new());
        }
        let search = search_for(&Vec::from_iter(&values));
        let [shown, in_heads, in_files, unpacked, tested, constants] = texts.map(|texts| {
            let found = BTreeSet::from_iter(texts.iter().flat_map(|text| search.find(text)));
            found.into_iter().map(|at| &values[at])
        });
        // A document has a setting by chance: a short one among its numbers, and any among the words that it prints.
        let in_files = in_files.map(|sent| (sent, sent.may_be_setting && !sent.counts_in_head()));
        let in_documents = in_files.chain(unpacked.map(|sent| (sent, sent.may_be_setting)));
        let mut in_documents = Vec::from_iter(
            in_documents
                .map(|(sent, is_chance)| Sent { is_secret: sent.is_secret && !is_chance, ..sent.clone() }),
        );
        in_documents
            .dedup_by(|later, earlier| later.is_piece && !later.is_secret && later.name == earlier.name);
        let in_heads = in_heads.filter(|sent| sent.counts_in_head());
        let shown = shown.chain(in_heads).chain(&in_documents).map(|sent| (sent, "show"));
        // No constant has met a veiled byte. A refusal for one that spells a secret would confirm that guess.
        let tested = tested.chain(constants.filter(|sent| !sent.is_secret));
        judge(shown.chain(tested.map(|sent| (sent, "test"))).collect())
    }
}

/// Whether only cursors fill the hole `name`. A cursor is the page's own text, and is often made of a row's id or date.
fn is_cursor(template: &Template, name: &str) -> bool {
    let mut senders = template.all_requests().filter(|it| it.holes().any(|(hole, _)| hole == name));
    senders.all(|request| request.cursor() == Some(name))
}

/// Fails if any of the values is a secret, and otherwise gives an item for each.
pub(crate) fn judge(found: Vec<(&Sent, &str)>) -> Result<Vec<ConsentItem>> {
    refuse_secrets(found.iter().copied())?;
    Ok(found.into_iter().map(|(sent, _)| sent.item()).collect())
}

impl Sent {
    fn item(&self) -> ConsentItem {
        let about = format!("what your request has in the {} {}", self.what, self.name);
        ConsentItem::new(ConsentKind::Sent, about, String::from_utf8_lossy(&self.value))
    }

    /// Whether a header mustn't show it.
    pub(crate) fn counts_in_head(&self) -> bool {
        self.value.len() >= LEAST_IN_HEAD && self.is_secret
    }

    /// Whether it counts where tags or strings cut it. A page has the letters of a short piece, or of a cookie's keys and
    /// values, in that way by chance.
    pub(super) fn may_be_cut(&self) -> bool {
        let text = decoded(&self.value);
        let has_keys = text.contains("{\"")
            || text.contains("[\"")
            || (self.may_be_setting && text.contains(['=', ':']));
        !self.is_piece && !has_keys
    }

    /// Whether it is a whole value, and has just these `letters` and digits.
    pub(super) fn is_all_of(&self, letters: &[u8]) -> bool {
        !self.is_piece && squeezed(&self.value).eq_ignore_ascii_case(letters)
    }

    fn is_among(&self, names: &[String]) -> bool {
        names.iter().any(|name| match self.what {
            HEADER => name.eq_ignore_ascii_case(&self.name),
            COOKIE if ["cookie", "set-cookie"].contains(&name.to_ascii_lowercase().as_str()) => true,
            _ => *name == self.name,
        })
    }
}

/// Fails if any of the values is a secret. Each comes with what the proof would do to it. The error names them all,
/// so that one more run is enough.
fn refuse_secrets<'s>(found: impl Iterator<Item = (&'s Sent, &'s str)>) -> Result<()> {
    let mut named = BTreeSet::new();
    let secrets = Vec::from_iter(found.filter(|(sent, _)| sent.is_secret && named.insert(&sent.name)));
    if secrets.is_empty() { Ok(()) } else { Err(refusal(&secrets)) }
}

/// The error for a proof that would do these things to these secrets.
pub(super) fn refusal(secrets: &[(&Sent, &str)]) -> Error {
    let deeds = secrets
        .iter()
        .map(|(Sent { what, name, .. }, verb)| format!("{verb} the value of the {what} {name}"));
    let flags =
        secrets.iter().map(|(sent, _)| format!("--show-credential {}", crate::shell_word(&sent.name)));
    Kind::Credential.error(format!(
        "the proof would {}, with which someone might log in as you. Show less, or if {} no secret, add {}",
        Vec::from_iter(deeds).join(" and "),
        if secrets.len() > 1 { "each of them is" } else { "that value is" },
        Vec::from_iter(flags).join(" ")
    ))
}

pub(crate) fn search_for(values: &[&Sent]) -> Search {
    let forms = |sent: &Sent| match sent.cover {
        _ if sent.is_piece => Forms::Plain,
        Cover::All => Forms::Disguised,
        Cover::Words | Cover::Nothing => Forms::Encoded,
    };
    Search::new(values.iter().map(|sent| (&sent.value[..], forms(sent))))
}

/// A header's value without a first word such as `Bearer`.
fn after_scheme(value: &[u8]) -> &[u8] {
    value.splitn(2, |&byte| byte == b' ').last().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judging the whole cookie again for each of its pieces would take hours.
    #[test]
    fn no_piece_of_a_huge_random_cookie_is_a_setting() {
        let bytes = (1..=25_000u64).flat_map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
        let mut sent = SentValues::default();
        sent.add_sent_cookie("s", hex::encode(Vec::from_iter(bytes)).as_bytes());
        let pieces = Vec::from_iter(sent.0.iter().filter(|it| it.is_piece));
        assert!(pieces.len() > 10_000 && pieces.iter().all(|it| !it.may_be_setting));
    }
}
