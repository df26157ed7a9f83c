//! Applying the [rule for lost sessions](Secrets) to a request without a template.

use blindnotary_decisions::login::secrets::{Hidden, Key, Marks, Role, Secrets, key_of};
use blindnotary_http::{self as http, tape::Tape};
use blindnotary_proof::Disclosure;
use percent_encoding::percent_decode_str;

use super::Request;

/// Three digits may be a card's code.
const LEAST_DIGITS: usize = 3;

impl Request {
    /// Declares what this request hides, in place of what the [rule](Secrets) would find. Call them `Random` if its
    /// short values, such as a month or a page's number, are no secrets. It then keeps its failover.
    pub fn secrets(mut self, secrets: Secrets) -> Self {
        self.secrets = Some(secrets);
        self
    }

    /// Its secrets in a proof with this `disclosure`, as they were declared or else by the rule.
    pub fn secrets_under(&self, disclosure: &Disclosure) -> Secrets {
        if self.secrets.is_none() && self.in_path().any(Hidden::is_guessable) {
            return Secrets::Guessable;
        }
        self.secrets.or_else(|| self.with_hidden(disclosure, Secrets::of)).unwrap_or(Secrets::Guessable)
    }

    /// A proof shows the path, but the notary doesn't see it. A part with some digits may be a PIN, and so may a parameter.
    fn in_path(&self) -> impl Iterator<Item = Hidden<'_>> {
        let values = self.address.path().split(['/', ';']).filter_map(|part| match part.split_once('=') {
            Some((_, value)) => Some(value),
            None => {
                (percent_decode_str(part).filter(u8::is_ascii_digit).count() >= LEAST_DIGITS).then_some(part)
            }
        });
        values.map(|it| Hidden { role: Role::Other, bytes: it.as_bytes() })
    }

    /// What its login is known by on a disk.
    pub fn marks(&self) -> Marks {
        let marks = |hidden: &[Hidden<'_>]| {
            Marks::of([&*self.host()], &[hidden, &Vec::from_iter(self.in_path())].concat())
        };
        self.with_hidden(&Disclosure::body(), marks).unwrap_or_else(|| marks(&[]))
    }

    /// What a client knows its login by, if it has any value that could be one.
    pub fn login_key(&self) -> Option<Key> {
        // Without cookies, a server keeps its session in a parameter of the path, as in `;jsessionid=`.
        let in_path = || {
            let parameters = self.address.path().split('/').filter_map(|segment| segment.split_once(';'));
            let values = parameters.map(|(_, it)| Hidden { role: Role::Other, bytes: it.as_bytes() });
            key_of(&Vec::from_iter(values.filter(|it| it.is_token())))
        };
        self.with_hidden(&Disclosure::body(), key_of)?.or_else(in_path)
    }

    /// Gives `judge` the values that `disclosure` hides. There is no result if the request can't be sent.
    fn with_hidden<T>(&self, disclosure: &Disclosure, judge: impl FnOnce(&[Hidden<'_>]) -> T) -> Option<T> {
        let text = self.to_bytes().ok()?;
        let runs = disclosure.hidden_in(&text).ok()?;
        let http::Request { query, headers, body, .. } = http::Request::walk(&mut Tape::open(&text)).ok()?;
        let hidden = |range: std::ops::Range<usize>| {
            runs.iter().any(|run| run.start < range.end && range.start < run.end).then(|| &text[range])
        };
        let mut values = Vec::from_iter(hidden(body).map(|bytes| Hidden { role: Role::Typed, bytes }));
        values.extend(
            query.into_iter().filter_map(|(_, it)| Some(Hidden { role: Role::InQuery, bytes: hidden(it)? })),
        );
        for header in headers {
            let Some(value) = hidden(header.value.clone()).map(<[u8]>::trim_ascii) else { continue };
            match header.is("cookie") {
                true => values.extend(Hidden::cookies(value)),
                false => values.extend(Hidden::in_header(&header.name, b"", value)),
            }
        }
        Some(judge(&values))
    }
}
