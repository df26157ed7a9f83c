//! The request and the status that make a proof one of the expected page.

use blindnotary_template::{QUERY_SEPARATORS, Url, hole_name, name_and_value};

use super::{check_method, check_server, check_status, expect, unmet};
use crate::{
    Piece, View,
    error::{Kind, Result},
    headers::chooses_no_page,
};

/// How [`View::target`] starts a gap.
const GAP: char = '⟦';

/// One page, and the way in which it must have been fetched.
#[derive(Clone, Debug)]
pub struct ExpectedPage {
    url: Url,
    /// The request's method. The default is GET.
    pub method: String,
    /// The request's body. By default it has none.
    pub body: ExpectedBody,
    /// The headers that the request may have besides the login and those that choose no page.
    pub allow_headers: Vec<String>,
    /// The response's status. The default is 200.
    pub status: u16,
}

/// What a request's body must be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExpectedBody {
    /// This text, disclosed.
    Exactly(String),
    /// Anything, hidden or not. It might have asked for anything.
    Any,
}

impl ExpectedPage {
    pub(super) fn new(url: &str) -> Result<Self> {
        let url: Url = url.parse()?;
        let (path, query) = url.path_and_query();
        let values = query
            .into_iter()
            .flat_map(|query| query.split(QUERY_SEPARATORS))
            .map(|part| name_and_value(part).1);
        let holes = path.split('/').chain(values).filter_map(hole_name).count();
        let problem = "in the URL, {{name}} must be a whole path segment or a whole value in the query";
        Kind::Usage.unless(url.target().matches("{{").count() == holes, problem)?;
        let body = ExpectedBody::Exactly(String::new());
        Ok(Self { url, method: "GET".to_owned(), body, allow_headers: Vec::new(), status: 200 })
    }

    #[doc(hidden)]
    pub fn host(&self) -> &str {
        self.url.host()
    }

    pub(super) fn check(&self, view: &View) -> Result<()> {
        check_server(view, self.url.host())?;
        // Proxies compare Host as text, and send even `:443` or a final dot to their default service.
        let authority = self.url.authority();
        let problem = format_args!("the request's Host is {}, not {authority}", view.host());
        expect("server", view.host() == authority, problem)?;
        check_method(view, &self.method)?;
        self.check_target(view.target())?;
        self.check_headers(view)?;
        self.check_body(view)?;
        check_status(view, self.status)?;
        let problem = "the response has a Content-Range, so it is only a part of the page";
        expect("status", self.status == 206 || !view.has_content_range(), problem)
    }

    fn check_target(&self, target: &str) -> Result<()> {
        let differs =
            || unmet("request", format_args!("the request is for {target}, not {}", self.url.target()));
        let (path, query) =
            target.split_once('?').map_or((target, None), |(path, query)| (path, Some(query)));
        let (expected_path, expected_query) = self.url.path_and_query();
        let is_word = |segment: &str| {
            !segment.is_empty()
                && segment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
        };
        let segment_fits = |(segment, expected)| match hole_name(expected) {
            Some(_) => is_word(segment),
            None => same_spelling(segment, expected),
        };
        let same_layout = path.matches('/').count() == expected_path.matches('/').count()
            && query.map(separators) == expected_query.map(separators);
        if !same_layout || !path.split('/').zip(expected_path.split('/')).all(segment_fits) {
            return Err(differs());
        }
        let parts = query.unwrap_or_default().split(QUERY_SEPARATORS).map(name_and_value);
        let expected_parts = expected_query.unwrap_or_default().split(QUERY_SEPARATORS).map(name_and_value);
        let mut to_reveal = Vec::new();
        for ((name, value), (expected_name, expected)) in parts.zip(expected_parts) {
            let fits = match hole_name(expected) {
                Some(_) => !value.is_empty(),
                None if value.contains(GAP) => {
                    let flag = if expected_name.is_empty() { expected } else { expected_name };
                    to_reveal.push(format!("--reveal-query {}", flag.trim_end_matches('=')));
                    true
                }
                None => same_spelling(value, expected),
            };
            if !fits || !same_spelling(name, expected_name) {
                return Err(differs());
            }
        }
        let problem = format_args!(
            "the proof hides a value in the query that must be seen. The borrower needs {}",
            to_reveal.join(" ")
        );
        expect("request", to_reveal.is_empty(), problem)
    }

    fn check_headers(&self, view: &View) -> Result<()> {
        let mut unasked = Vec::new();
        for header in &view.request().headers {
            let name = header.name.as_str();
            let value = if let [Piece::Text(value)] = &header.value[..] { Some(&value[..]) } else { None };
            let is_allowed = chooses_no_page(name, value)
                || (view.has_lone_login && name.eq_ignore_ascii_case("cookie"))
                || self.allow_headers.iter().any(|it| it.eq_ignore_ascii_case(name));
            if !is_allowed && !unasked.contains(&name) {
                unasked.push(name);
            }
            // A proxy drops the headers that Connection names.
            let names_no_header = matches!(&header.value[..], [Piece::Text(value)]
                if value.eq_ignore_ascii_case("close") || value.eq_ignore_ascii_case("keep-alive"));
            let problem = "the request's Connection is neither close nor keep-alive";
            expect("request", names_no_header || !name.eq_ignore_ascii_case("connection"), problem)?;
        }
        let problem = format_args!(
            "the request has the header {}, which might have led to another page, such as a demo or one in another \
             currency. The borrower can leave out all but the login, or a template can fix what is sent. To accept \
             any value, add --allow-header {}",
            unasked.join(", "),
            Vec::from_iter(unasked.iter().map(|name| crate::shell_word(name))).join(" --allow-header ")
        );
        expect("request", unasked.is_empty(), problem)
    }

    fn check_body(&self, view: &View) -> Result<()> {
        let ExpectedBody::Exactly(expected) = &self.body else { return Ok(()) };
        let problem = match view.request_body() {
            Some(body) if body == expected.as_bytes() => return Ok(()),
            Some(_) if expected.is_empty() => {
                "the request has a body, which might have asked for anything. Give the expected one with --body"
            }
            Some(_) => "the request's body isn't the expected one",
            None => {
                "the request's body is hidden, so it might have asked for anything. The borrower can show it \
                 with --reveal-request-body, for you to compare with --body. A template can hide a part of it"
            }
        };
        Err(unmet("request", problem))
    }
}

fn separators(query: &str) -> String {
    query.matches(QUERY_SEPARATORS).collect()
}

/// Whether two texts differ only in the case of their percent-escapes.
fn same_spelling(a: &str, b: &str) -> bool {
    let in_escape = |at: usize| a.as_bytes()[at.saturating_sub(2)..at].contains(&b'%');
    let agree = |(at, (x, y)): (usize, (u8, u8))| x == y || (x.is_ascii_hexdigit() && in_escape(at));
    a.eq_ignore_ascii_case(b) && a.bytes().zip(b.bytes()).enumerate().all(agree)
}
