//! The bytes of a request: writing them from values, and finding the values in them again.

use std::ops::Range;

use blindnotary_error::{Error, Kind, Result};
use blindnotary_http::marker;
use blindnotary_tls::{record::MAX_PLAINTEXT, request::MAX_REQUEST};
use zeroize::Zeroizing;

use crate::{
    alphabet::Alphabet,
    hole::{Hole, Part, Pattern, Place, without_padding},
    request::Request,
    template::Template,
    values::Values,
};

/// What [`Template::request_len`] takes a value's length to be, where the template doesn't say.
const USUAL_VALUE: usize = 512;
/// The longest cookie that a browser keeps.
const LONGEST_COOKIE: usize = 4096;
/// A value may outgrow its usual length by a quarter, or by this much, and still fit its prepared session.
const LEAST_GROWTH: usize = 256;

/// One value of the borrower's in a request that was sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filling<'t> {
    /// The hole that it fills. An optional cookie's value fills none.
    pub hole: Option<&'t Hole>,
    /// The name of the hole or of the cookie.
    pub name: String,
    /// Where it lies.
    pub range: Range<usize>,
    /// How many `=` end it. They are always disclosed, and lie beyond the range of a hidden value.
    pub padding: usize,
    /// What its bytes must be proved to keep to, if they are hidden.
    pub alphabet: Alphabet,
}

/// The values in a record of requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located<'t> {
    /// Those of each request.
    pub fillings: Vec<Vec<Filling<'t>>>,
    /// Whether the marker follows the requests.
    pub has_marker: bool,
}

/// One pass over a request's bytes. [`lay_out`] drives it, so writing and reading can't disagree.
trait Pass {
    fn text(&mut self, text: &str) -> Result<()>;
    fn hole(&mut self, name: &str) -> Result<()>;
    /// Handles one more optional cookie after `lead`, and says whether there was one.
    fn optional_cookie(&mut self, lead: &str) -> Result<bool>;
    fn body_length(&mut self) -> Result<()>;

    fn pattern(&mut self, pattern: &Pattern) -> Result<()> {
        pattern.0.iter().try_for_each(|part| match part {
            Part::Text(text) => self.text(text),
            Part::Hole(name, _) => self.hole(name),
        })
    }
}

/// Goes through a request's head. One that `is_followed` by anything keeps the connection open.
fn lay_out(request: &Request, is_followed: bool, pass: &mut impl Pass) -> Result<()> {
    pass.text(&format!("{} ", request.method))?;
    pass.pattern(&request.target)?;
    pass.text(&format!(" HTTP/1.1\r\nHost: {}\r\n", request.url.authority()))?;
    for (name, value) in &request.headers {
        pass.text(&format!("{name}: "))?;
        pass.pattern(value)?;
        pass.text("\r\n")?;
    }
    let has_own_cookies = !request.cookies.0.is_empty();
    if has_own_cookies {
        pass.text("Cookie: ")?;
        pass.pattern(&request.cookies)?;
    }
    if has_own_cookies || pass.optional_cookie("Cookie: ")? {
        while pass.optional_cookie("; ")? {}
        pass.text("\r\n")?;
    }
    if request.body.is_some() || request.expects_body() {
        pass.text("Content-Length: ")?;
        pass.body_length()?;
        pass.text("\r\n")?;
    }
    pass.text("Accept-Encoding: identity\r\n")?;
    // Staying open is HTTP/1.1's default, and each byte of a request costs a kilobyte of download.
    pass.text(if is_followed { "\r\n" } else { "Connection: close\r\n\r\n" })
}

struct Writer<'a> {
    bytes: Zeroizing<Vec<u8>>,
    values: &'a Values,
    cookies: std::vec::IntoIter<(&'a str, &'a str)>,
    body_len: usize,
    page: usize,
    limit: usize,
}

/// The most bytes of so many requests in one session. Several keep to one record.
fn longest(requests: usize) -> usize {
    if requests > 1 { MAX_PLAINTEXT } else { MAX_REQUEST }
}

impl Pass for Writer<'_> {
    fn text(&mut self, text: &str) -> Result<()> {
        let problem =
            format_args!("with its values, the request is longer than the limit of {} bytes", self.limit);
        Kind::TooLarge.unless(self.bytes.len() + text.len() <= self.limit, problem)?;
        self.bytes.extend_from_slice(text.as_bytes());
        Ok(())
    }

    fn hole(&mut self, name: &str) -> Result<()> {
        self.text(self.values.for_page(name, self.page).unwrap_or_default())
    }

    fn optional_cookie(&mut self, lead: &str) -> Result<bool> {
        let Some((name, value)) = self.cookies.next() else { return Ok(false) };
        [lead, name, "=", value].into_iter().try_for_each(|text| self.text(text)).map(|()| true)
    }

    fn body_length(&mut self) -> Result<()> {
        self.text(&self.body_len.to_string())
    }
}

impl Request {
    /// The name and the value of each of the borrower's cookies that goes along without a hole.
    pub fn optional_cookies<'v>(&self, values: &'v Values) -> impl Iterator<Item = (&'v str, &'v str)> {
        values.cookies_for(self.host()).filter(|(name, value)| self.can_send(name, value))
    }

    /// The names of the borrower's cookies that `optional_cookies` lists, but that have a character which it rules out.
    pub fn cookies_left_out<'v>(&self, values: &'v Values) -> impl Iterator<Item = &'v str> {
        let listed =
            values.cookies_for(self.host()).filter(|(name, _)| self.alphabet_of_cookie(name).is_some());
        listed.filter(|(name, value)| !value.is_empty() && !self.can_send(name, value)).map(|(name, _)| name)
    }

    fn can_send(&self, name: &str, value: &str) -> bool {
        let spells = |alphabet: Alphabet| alphabet.spells(without_padding(value.as_bytes()));
        self.allows_cookie(name) && !value.is_empty() && self.alphabet_of_cookie(name).is_some_and(spells)
    }
}

/// Writes a record of these requests with whatever `values` has, unchecked.
pub(crate) fn write(requests: &[&Request], values: &Values, has_marker: bool) -> Result<Zeroizing<Vec<u8>>> {
    // Growing the buffer would leave copies of the login behind.
    let limit = longest(requests.len());
    let bytes = Vec::with_capacity(limit).into();
    let mut writer = Writer { bytes, values, cookies: Vec::new().into_iter(), body_len: 0, page: 0, limit };
    for (position, request) in requests.iter().enumerate() {
        writer.cookies = Vec::from_iter(request.optional_cookies(values)).into_iter();
        writer.page = request.page;
        let empty = Pattern::default();
        let body = request.body.as_ref().map_or(&empty, |body| &body.pattern);
        let lengths = body.0.iter().map(|part| match part {
            Part::Text(text) => text.len(),
            Part::Hole(name, _) => values.for_page(name, request.page).map_or(0, str::len),
        });
        writer.body_len = lengths.sum();
        lay_out(request, has_marker || position + 1 < requests.len(), &mut writer)?;
        writer.pattern(body)?;
    }
    if has_marker {
        writer.text(&marker(&requests[0].url.authority()))?;
    }
    Ok(writer.bytes)
}

struct Matcher<'t, 'a> {
    template: &'t Template,
    request: &'t Request,
    bytes: &'a [u8],
    /// The hidden runs that are still to come. `None` for the prover, who sees every value.
    hidden: Option<&'a [Range<usize>]>,
    at: usize,
    found: Vec<Filling<'t>>,
    body_len: &'a [u8],
}

impl<'a> Matcher<'_, 'a> {
    /// The bytes from here to the next hidden one.
    fn shown(&self) -> &'a [u8] {
        let end = self.hidden.and_then(<[_]>::first).map_or(self.bytes.len(), |run| run.start);
        self.bytes.get(self.at..end.min(self.bytes.len())).unwrap_or_default()
    }

    fn take_while(&mut self, alphabet: Alphabet) -> Range<usize> {
        let start = self.at;
        self.at += self.shown().iter().take_while(|&&byte| alphabet.contains(byte)).count();
        start..self.at
    }

    /// A value that must be hidden, whole.
    fn secret(&mut self, alphabet: Alphabet) -> Result<Range<usize>> {
        match self.hidden {
            None => Ok(self.take_while(alphabet)),
            Some([run, later @ ..]) if run.start == self.at && run.end <= self.bytes.len() => {
                self.hidden = Some(later);
                self.at = run.end;
                Ok(run.clone())
            }
            Some(_) => Err(self.differs()),
        }
    }

    /// Passes over up to two `=`, and says how many there were.
    fn padding(&mut self) -> usize {
        let len = self.shown().iter().take(2).take_while(|&&byte| byte == b'=').count();
        self.at += len;
        len
    }

    /// Passes over the body, which must be exactly as long as the head says.
    fn body(&mut self) -> Result<()> {
        let stated = str::from_utf8(self.body_len).unwrap_or_default();
        let len = stated.parse::<usize>().ok().filter(|len| len.to_string() == stated);
        let end = len.and_then(|len| self.at.checked_add(len)).filter(|&end| end <= self.bytes.len());
        // The prover would otherwise read a final hole on into the next request.
        self.bytes = &self.bytes[..end.ok_or_else(|| self.differs())?];
        self.request.body.iter().try_for_each(|body| self.pattern(&body.pattern))?;
        self.finish()
    }

    fn finish(&self) -> Result<()> {
        if self.at == self.bytes.len() { Ok(()) } else { Err(self.differs()) }
    }

    fn differs(&self) -> Error {
        Kind::Request.error(format!("the request isn't the template's: it differs from byte {} on", self.at))
    }
}

impl Pass for Matcher<'_, '_> {
    fn text(&mut self, text: &str) -> Result<()> {
        let common = self.shown().iter().zip(text.bytes()).take_while(|(a, b)| *a == b).count();
        self.at += common;
        if common == text.len() { Ok(()) } else { Err(self.differs()) }
    }

    fn hole(&mut self, name: &str) -> Result<()> {
        let hole = self.template.hole(name);
        let range = if hole.shown { self.take_while(hole.alphabet) } else { self.secret(hole.alphabet)? };
        let padding = if hole.padded { self.padding() } else { 0 };
        hole.check_length(range.len() + padding)?;
        let range = if hole.shown { range.start..self.at } else { range };
        self.found.push(Filling {
            hole: Some(hole),
            name: name.to_owned(),
            range,
            padding,
            alphabet: hole.alphabet,
        });
        Ok(())
    }

    fn optional_cookie(&mut self, lead: &str) -> Result<bool> {
        if !self.shown().starts_with(lead.as_bytes()) {
            return Ok(false);
        }
        self.at += lead.len();
        let name = String::from_utf8_lossy(&self.bytes[self.take_while(Alphabet::COOKIE.without(b"="))]);
        let problem = format_args!("the request has the cookie {name}, which the template doesn't allow");
        Kind::Request.unless(self.request.allows_cookie(&name), problem)?;
        self.text("=")?;
        let listed = self.request.alphabet_of_cookie(&name).filter(|_| !self.template.inner_equals);
        let alphabet = listed.unwrap_or(Alphabet::COOKIE);
        let range = self.secret(alphabet)?;
        let padding = self.padding();
        self.found.push(Filling { hole: None, name: name.into_owned(), range, padding, alphabet });
        Ok(true)
    }

    fn body_length(&mut self) -> Result<()> {
        self.body_len = &self.bytes[self.take_while(Alphabet::DIGITS)];
        Ok(())
    }
}

/// The length nearest to `len` that a hole allows.
fn within(hole: &Hole, len: usize) -> usize {
    len.clamp(*hole.length.start(), *hole.length.end())
}

/// How much of a prepared session to keep for a hole in this place.
fn room_for(hole: &Hole, place: &Place) -> usize {
    let Some(usual) = hole.usual_length else { return within(hole, USUAL_VALUE) };
    let grown = usual + LEAST_GROWTH.max(usual / 4);
    within(hole, if matches!(place, Place::Cookie(_)) { grown.min(usual.max(LONGEST_COOKIE)) } else { grown })
}

impl Template {
    /// The exact bytes to send for the request with this index, in a session of its own.
    pub fn fill(&self, index: usize, values: &Values) -> Result<Zeroizing<Vec<u8>>> {
        self.fill_group(&[index], values, false)
    }

    /// The record that carries the requests with these indexes, and behind them the marker if `has_marker` holds.
    pub fn fill_group(
        &self,
        group: &[usize],
        values: &Values,
        has_marker: bool,
    ) -> Result<Zeroizing<Vec<u8>>> {
        self.check_group(group)?;
        let requests = self.requests_of(group);
        for (name, page) in requests.iter().flat_map(|it| it.holes().map(|(name, _)| (name, it.page))) {
            let hole = self.hole(name);
            let value = values
                .for_page(name, page)
                .ok_or_else(|| Kind::Usage.error(format!("{hole} has no value")))?;
            hole.check(value.as_bytes()).map_err(|error| Kind::Usage.error(error))?;
        }
        write(&requests, values, has_marker)
    }

    /// A generous guess at the length of [`Template::fill_group`], for preparing a session before the values are known.
    pub fn group_len(&self, group: &[usize], has_marker: bool) -> usize {
        let requests = self.requests_of(group);
        let room = |request: &&Request| {
            let values: usize = request.holes().map(|(name, place)| room_for(self.hole(name), place)).sum();
            values + USUAL_VALUE * request.optional_cookies.len() + 4
        };
        let fixed =
            write(&requests, &Values::default(), has_marker).map_or(MAX_PLAINTEXT, |bytes| bytes.len());
        (fixed + requests.iter().map(room).sum::<usize>()).min(longest(group.len()))
    }

    /// [`Template::group_len`] of one request without the marker.
    pub fn request_len(&self, index: usize) -> usize {
        self.group_len(&[index], false)
    }

    /// What to add to [`Template::group_len`] before a login, if the template doesn't tell its `usual_length`. It lets
    /// one value be as long as any cookie, which costs far less than a second session would.
    pub fn unknown_login_len(&self, group: &[usize]) -> usize {
        let logins = self.requests_of(group).into_iter().flat_map(|request| {
            request.holes().filter(|(name, _)| request.may_log_in_with(name)).map(|(name, _)| self.hole(name))
        });
        let beyond_guess = |hole: &Hole| within(hole, LONGEST_COOKIE) - within(hole, USUAL_VALUE);
        logins.filter(|hole| hole.usual_length.is_none()).map(beyond_guess).max().unwrap_or(0)
    }

    fn requests_of(&self, group: &[usize]) -> Vec<&Request> {
        group.iter().map(|&index| self.request(index)).collect()
    }

    /// Checks that `bytes` are exactly the requests with these indexes and perhaps the marker, and finds each value.
    ///
    /// A verifier gives the `hidden` runs, in order, which must be exactly the values that aren't to be
    /// shown. It must then have each proved to keep to its alphabet. The prover gives none.
    pub fn locate(
        &self,
        group: &[usize],
        bytes: &[u8],
        hidden: Option<&[Range<usize>]>,
    ) -> Result<Located<'_>> {
        self.check_group(group)?;
        let first = self.request(group[0]);
        let marker = marker(&first.url.authority());
        // At most one reading fits, since the last request says `Connection: close` in only one.
        let plain = self.locate_exactly(group, (bytes, hidden), None);
        match plain {
            Err(_) if bytes.ends_with(marker.as_bytes()) => {
                self.locate_exactly(group, (bytes, hidden), Some(&marker))
            }
            _ => plain,
        }
    }

    fn locate_exactly(
        &self,
        group: &[usize],
        (bytes, hidden): (&[u8], Option<&[Range<usize>]>),
        marker: Option<&str>,
    ) -> Result<Located<'_>> {
        let request = self.request(group[0]);
        let mut matcher =
            Matcher { template: self, request, bytes, hidden, at: 0, found: Vec::new(), body_len: b"" };
        let mut fillings = Vec::new();
        for (position, request) in self.requests_of(group).into_iter().enumerate() {
            matcher = Matcher { request, body_len: b"0", ..matcher };
            lay_out(request, marker.is_some() || position + 1 < group.len(), &mut matcher)?;
            matcher.body()?;
            matcher.bytes = bytes;
            fillings.push(std::mem::take(&mut matcher.found));
        }
        matcher.text(marker.unwrap_or_default())?;
        matcher.finish()?;
        Ok(Located { fillings, has_marker: marker.is_some() })
    }
}
