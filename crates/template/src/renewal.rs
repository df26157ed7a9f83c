//! What a request needs of a bank that reads by POST: a page to open, and values that are good for one request.

use blindnotary_error::Result;
use zeroize::Zeroizing;

use crate::{
    hole::{Part, Pattern},
    request::Request,
    template::Template,
    url::Url,
    values::Values,
    wire,
};

/// A page of the bank whose script makes the request. An extension or an app opens it after the login.
#[derive(Clone, Debug)]
pub struct Visit {
    /// Its address, which has no holes.
    pub url: String,
    /// What the borrower must do there, in the author's words.
    pub hint: Option<String>,
}

/// A hole whose value the bank's page has used up, and where the next comes from.
#[derive(Clone, Debug)]
pub struct Renewal {
    /// The hole's name.
    pub hole: String,
    /// The page that has its next CSRF token. Without one, it takes a random UUID.
    pub page: Option<TokenPage>,
}

/// Where a CSRF token stands.
#[derive(Clone, Debug)]
pub struct TokenPage {
    /// The GET that asks for the page, with the POST's login.
    pub request: Request,
    /// The text just before the token, in the response's head or body.
    pub after: String,
}

impl TokenPage {
    /// The bytes of its request.
    pub fn fill(&self, values: &Values) -> Result<Zeroizing<Vec<u8>>> {
        wire::write(&[&self.request], values, false)
    }
}

impl Request {
    /// The page to open, so that the bank's own script makes this request.
    pub fn visit(&self) -> Option<&Visit> {
        self.visit.as_ref()
    }

    /// Its holes that get a new value before it is sent. With any, it is sent at most once.
    pub fn renewals(&self) -> &[Renewal] {
        &self.renewals
    }

    /// A GET of `url` with its cookies, and with each header that has a hole other than the `spent` ones.
    pub(crate) fn as_get(&self, url: Url, spent: &[&str]) -> Self {
        let mut headers = self.headers.clone();
        headers.retain(|(_, value)| value.holes().any(|(name, _)| !spent.contains(&name)));
        let target = Pattern(vec![Part::Text(url.target().to_owned())]);
        let (method, own_keys) = ("GET".to_owned(), Vec::new());
        Self { method, url, target, headers, body: None, own_keys, repeatable: true, ..self.clone() }
    }
}

impl Template {
    /// Whether the hole `name` gets a new value before it is sent. No proof shows that it did.
    pub fn renews(&self, name: &str) -> bool {
        self.requests.iter().flat_map(Request::renewals).any(|it| it.hole == name)
    }
}
