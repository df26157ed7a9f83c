//! The bytes of a request: writing them from values, and finding the values in them again.

use std::ops::Range;

use blindnotary_page::error::{Error, Kind, Result};
use blindnotary_tls::record::MAX_PLAINTEXT;
use zeroize::Zeroizing;

use crate::{
    alphabet::Alphabet,
    hole::{Hole, Part, Pattern, without_padding},
    request::Request,
    template::Template,
    values::Values,
};

/// What [`Template::request_len`] takes a value's length to be, where the template doesn't say.
const USUAL_VALUE: usize = 512;

/// What an optional cookie's value may have before its padding.
const OPTIONAL_COOKIE: Alphabet = Alphabet::COOKIE.without(b"=");

/// One value of the borrower's in a request that was sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filling<'t> {
    /// The hole that it fills. An optional cookie's value fills none.
    pub hole: Option<&'t Hole>,
    /// The name of the hole or of the cookie.
    pub name: String,
    /// Where it lies.
    pub range: Range<usize>,
    /// What its bytes must be proved to keep to, if they are hidden.
    pub alphabet: Alphabet,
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

/// Goes through a request's head.
fn lay_out(request: &Request, pass: &mut impl Pass) -> Result<()> {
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
    if request.body.is_some() || ["POST", "PUT", "PATCH"].contains(&request.method.as_str()) {
        pass.text("Content-Length: ")?;
        pass.body_length()?;
        pass.text("\r\n")?;
    }
    pass.text("Accept-Encoding: identity\r\nConnection: close\r\n\r\n")
}

struct Writer<'a> {
    bytes: Zeroizing<Vec<u8>>,
    values: &'a Values,
    cookies: std::vec::IntoIter<(&'a str, &'a str)>,
    body_len: usize,
}

impl Pass for Writer<'_> {
    fn text(&mut self, text: &str) -> Result<()> {
        let problem =
            format_args!("with its values, the request is longer than the limit of {MAX_PLAINTEXT} bytes");
        Kind::TooLarge.unless(self.bytes.len() + text.len() <= MAX_PLAINTEXT, problem)?;
        self.bytes.extend_from_slice(text.as_bytes());
        Ok(())
    }

    fn hole(&mut self, name: &str) -> Result<()> {
        self.text(self.values.get(name).unwrap_or_default())
    }

    fn optional_cookie(&mut self, lead: &str) -> Result<bool> {
        let Some((name, value)) = self.cookies.next() else { return Ok(false) };
        [lead, name, "=", value].into_iter().try_for_each(|text| self.text(text)).map(|()| true)
    }

    fn body_length(&mut self) -> Result<()> {
        self.text(&self.body_len.to_string())
    }
}

/// Writes a request with whatever `values` has, unchecked.
pub(crate) fn write(request: &Request, values: &Values) -> Result<Zeroizing<Vec<u8>>> {
    let goes_along = |(name, value): &(&str, &str)| {
        request.allows_cookie(name)
            && !value.is_empty()
            && OPTIONAL_COOKIE.spells(without_padding(value.as_bytes()))
    };
    let cookies = values.cookies_for(request.host()).filter(goes_along).collect::<Vec<_>>().into_iter();
    let empty = Pattern::default();
    let body = request.body.as_ref().map_or(&empty, |body| &body.pattern);
    let lengths = body.0.iter().map(|part| match part {
        Part::Text(text) => text.len(),
        Part::Hole(name, _) => values.get(name).map_or(0, str::len),
    });
    // Growing the buffer would leave copies of the login behind.
    let bytes = Vec::with_capacity(MAX_PLAINTEXT).into();
    let mut writer = Writer { bytes, values, cookies, body_len: lengths.sum() };
    lay_out(request, &mut writer)?;
    writer.pattern(body)?;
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
    body_len: Option<&'a [u8]>,
}

impl<'a> Matcher<'_, 'a> {
    /// The bytes from here to the next hidden one.
    fn shown(&self) -> &'a [u8] {
        let end = self.hidden.and_then(<[_]>::first).map_or(self.bytes.len(), |run| run.start);
        &self.bytes[self.at..end]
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
            Some([run, later @ ..]) if run.start == self.at => {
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
        self.found.push(Filling { hole: Some(hole), name: name.to_owned(), range, alphabet: hole.alphabet });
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
        let alphabet = if self.template.inner_equals { Alphabet::COOKIE } else { OPTIONAL_COOKIE };
        let range = self.secret(alphabet)?;
        self.padding();
        self.found.push(Filling { hole: None, name: name.into_owned(), range, alphabet });
        Ok(true)
    }

    fn body_length(&mut self) -> Result<()> {
        self.body_len = Some(&self.bytes[self.take_while(Alphabet::DIGITS)]);
        Ok(())
    }
}

impl Template {
    /// The exact bytes to send for the request with this index.
    pub fn fill(&self, index: usize, values: &Values) -> Result<Zeroizing<Vec<u8>>> {
        for (name, _) in self.requests[index].holes() {
            let hole = self.hole(name);
            let value = values.get(name).ok_or_else(|| Kind::Usage.error(format!("{hole} has no value")))?;
            hole.check(value.as_bytes()).map_err(|error| Kind::Usage.error(error))?;
        }
        write(&self.requests[index], values)
    }

    /// A generous guess at a request's length, for preparing its session before the values are known.
    pub fn request_len(&self, index: usize) -> usize {
        let request = &self.requests[index];
        let lengths = request.holes().map(|(name, _)| &self.hole(name).length);
        let values: usize = lengths.map(|length| USUAL_VALUE.clamp(*length.start(), *length.end())).sum();
        let fixed = write(request, &Values::default()).map_or(MAX_PLAINTEXT, |bytes| bytes.len());
        (fixed + values + USUAL_VALUE * request.optional_cookies.len() + 4).min(MAX_PLAINTEXT)
    }

    /// Checks that `bytes` are exactly the request with this index, and finds each value in them.
    ///
    /// A verifier gives the `hidden` runs, in order, which must be exactly the values that aren't to be
    /// shown. It must then have each proved to keep to its alphabet. The prover gives none.
    pub fn locate(
        &self,
        index: usize,
        bytes: &[u8],
        hidden: Option<&[Range<usize>]>,
    ) -> Result<Vec<Filling<'_>>> {
        let request = &self.requests[index];
        let mut matcher =
            Matcher { template: self, request, bytes, hidden, at: 0, found: Vec::new(), body_len: None };
        lay_out(request, &mut matcher)?;
        let body_len = (bytes.len() - matcher.at).to_string();
        request.body.iter().try_for_each(|body| matcher.pattern(&body.pattern))?;
        if matcher.at != bytes.len() || matcher.body_len.is_some_and(|stated| stated != body_len.as_bytes()) {
            return Err(matcher.differs());
        }
        Ok(matcher.found)
    }
}
