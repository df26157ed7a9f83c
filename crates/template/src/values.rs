//! The borrower's values for a template's holes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use zeroize::Zeroizing;

use crate::{hole::Place, observe::Observed};

/// The values of holes, and the optional cookies at hand. They are wiped on drop and never printed.
#[derive(Clone, Default)]
pub struct Values {
    holes: BTreeMap<String, Zeroizing<String>>,
    /// By name and page.
    cursors: BTreeMap<(String, usize), Zeroizing<String>>,
    /// By host and name. A browser sends a name twice if two paths or domains each have such a cookie.
    cookies: BTreeMap<(String, String), Zeroizing<Vec<String>>>,
    /// The cookies and headers that holes were filled from, with their values.
    taken: Vec<(Place, Zeroizing<String>)>,
    /// See [`Values::is_ambiguous`].
    ambiguous: BTreeSet<String>,
    seen: Vec<Seen>,
}

/// A real request, kept.
#[derive(Clone)]
struct Seen {
    method: String,
    url: Zeroizing<String>,
    headers: Zeroizing<Vec<(String, String)>>,
    body: Zeroizing<Vec<u8>>,
}

impl Values {
    /// Sets or replaces a hole's value.
    pub fn set(&mut self, name: &str, value: &str) {
        self.holes.insert(name.to_owned(), value.to_owned().into());
        self.ambiguous.remove(name);
    }

    pub(crate) fn mark_ambiguous(&mut self, name: &str) {
        self.ambiguous.insert(name.to_owned());
    }

    /// Whether a hole was last filled from one of several differing cookies of one name, for which the template has too
    /// few places. The bank may have heeded another.
    pub fn is_ambiguous(&self, name: &str) -> bool {
        self.ambiguous.contains(name)
    }

    /// Settles each [ambiguous](Self::is_ambiguous) hole for the first cookie, which is that of the longest path.
    pub fn choose_first_cookies(&mut self) {
        self.ambiguous.clear();
    }

    /// Sets a hole to a value that the borrower gave in this cookie or header.
    pub(crate) fn take_from(&mut self, place: &Place, name: &str, value: &str) {
        self.set(name, value);
        if !self.was_taken_from(place, value) {
            self.taken.push((place.clone(), value.to_owned().into()));
        }
    }

    /// Whether the borrower gave `value` in this cookie or header. Of a value that was [set](Self::set) by a hole's
    /// name, only the template says where it belongs.
    pub fn was_taken_from(&self, place: &Place, value: &str) -> bool {
        self.taken.iter().any(|(other, taken)| other == place && **taken == value)
    }

    /// Takes a hole's value away.
    pub fn remove(&mut self, name: &str) {
        self.holes.remove(name);
    }

    /// A hole's value.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.holes.get(name).map(|value| value.as_str())
    }

    /// Sets a cursor's value for one page of its list, since several may share a record. It is the hole's value too.
    pub fn set_for_page(&mut self, name: &str, page: usize, value: &str) {
        self.set(name, value);
        self.cursors.insert((name.to_owned(), page), value.to_owned().into());
    }

    /// A hole's value in the request for this page.
    pub fn for_page(&self, name: &str, page: usize) -> Option<&str> {
        self.cursors.get(&(name.to_owned(), page)).map(|value| value.as_str()).or(self.get(name))
    }

    /// Offers a cookie to the requests for `host`. It goes along only where `optional_cookies` lists it.
    pub fn offer_cookie(&mut self, host: &str, name: &str, value: &str) {
        self.offer_cookies(host, name, [value]);
    }

    /// Offers all the cookies with one name, in their order.
    pub(crate) fn offer_cookies<'v>(
        &mut self,
        host: &str,
        name: &str,
        values: impl IntoIterator<Item = &'v str>,
    ) {
        let values = Vec::from_iter(values.into_iter().map(str::to_owned));
        self.cookies.insert((host.to_owned(), name.to_owned()), values.into());
    }

    /// Notes a request that the borrower made or pasted. It shows where its values belong.
    pub fn saw(&mut self, request: &Observed) {
        self.seen.push(Seen {
            method: request.method.to_owned(),
            url: request.url.to_owned().into(),
            headers: request.headers.to_vec().into(),
            body: request.body.to_vec().into(),
        });
    }

    /// The requests that were given to [`Values::saw`].
    pub fn seen(&self) -> impl Iterator<Item = Observed<'_>> {
        self.seen.iter().map(|Seen { method, url, headers, body }| Observed { method, url, headers, body })
    }

    /// Whether one of those requests has `value`.
    pub fn was_seen(&self, value: &str) -> bool {
        self.seen().any(|seen| {
            seen.url.contains(value)
                || seen.headers.iter().any(|(_, text)| text.contains(value))
                || String::from_utf8_lossy(seen.body).contains(value)
        })
    }

    /// The name and the value of each cookie that was offered to `host`.
    pub fn cookies_for(&self, host: &str) -> impl Iterator<Item = (&str, &str)> {
        let offered = self.cookies.iter().filter(move |((other, _), _)| other == host);
        offered.flat_map(|((_, name), values)| values.iter().map(|value| (name.as_str(), value.as_str())))
    }
}

impl fmt::Debug for Values {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.holes.keys()).finish()
    }
}
