//! How many sessions a login has lost, across flows and restarts. A notary can test a guess in each.
//!
//! The client counts them and enforces the limit. This module knows a login again. A count is kept under each value
//! that the requests hide, and the highest applies, so no change to the other values hides it.
//!
//! Any of those values may be a password or come from a PIN, and a hash on disk would confirm a guess at it. So a row
//! on disk has only four bits of its value's hash. The rest stays in memory, and tells apart the values that have those
//! bits in common for as long as the host runs.

use std::collections::BTreeMap;

use blindnotary_client::login_parts;
use blindnotary_template::{Place, Request, Template, Values};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::site_of;

/// A count is kept for this many milliseconds after it was last written.
pub const COUNT_LIFETIME_MS: u64 = 24 * 3_600_000;

/// Ends the key of a row whose value only went [beside](Role::Beside) a login.
const BESIDE: char = '+';

/// A shorter value beside a login counts only at its own site, since many banks have a flag such as `1`.
const COMMON_BELOW: usize = 12;

/// A count of lost sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Count {
    /// How many.
    pub lost: u32,
    /// When it was written, in milliseconds since 1970.
    pub at: u64,
}

/// All counts of lost sessions. Keep them where no page can reach, and run only one flow on them at a time.
#[derive(Default, Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(deny_unknown_fields)]
pub struct Counts {
    /// For the disk: a row for each value of each login. Its key is four bits of a hash, and a random name.
    pub logins: BTreeMap<String, Count>,
    /// For the disk: the handshakes that failed before their login came, by the hash of each place of that login.
    pub unclaimed: BTreeMap<String, Count>,
    /// For memory only, since each would confirm a guess at a password: the whole hash of each row of `logins`.
    pub hashes: BTreeMap<String, String>,
}

/// What a hidden value is to its login.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    /// It goes along with the credentials. It may be a customer's number or a tracker's cookie, or the real login.
    Beside,
    /// It is one of the values by which logins are told apart.
    Credential,
    /// It is a credential that logging in afresh doesn't change.
    Password,
}

/// The rows that one attempt writes.
#[derive(Default)]
pub(crate) struct Account {
    keys: Vec<String>,
    /// The count before it.
    pub lost: u32,
}

pub(crate) fn hash(text: impl AsRef<[u8]>) -> String {
    hex::encode(Sha256::digest(text))
}

/// Whether a hole is a customer's number: the template's link, which stands only in paths and which a page gives unasked.
/// Counting under that would pass each login's losses on to its owner's next.
fn is_customer(template: &Template, name: &str) -> bool {
    let mut places = template.all_requests().flat_map(Request::holes).filter(|(other, _)| *other == name);
    template.link() == Some(name)
        && places.all(|(_, place)| *place == Place::Path)
        && template.all_requests().any(|it| it.may_give(name) && it.holes().all(|(sent, _)| sent != name))
}

/// The hash and the role of each value that the template's requests hide, but for the browser's own headers and a
/// customer's number.
fn hidden(template: &Template, values: &Values) -> BTreeMap<String, Role> {
    let mut roles = BTreeMap::new();
    for request in template.all_requests() {
        let is_counted = |(name, place): &(&str, &Place)| {
            !(matches!(place, Place::Header(_)) || is_customer(template, name))
        };
        let holes = request.holes().filter(is_counted).filter_map(|(name, _)| values.get(name));
        let cookies = request.optional_cookies(values).map(|(_, value)| value.trim_matches('"'));
        roles.extend(holes.chain(cookies).map(|value| ((value, site_of(request.host())), Role::Beside)));
    }
    for part in login_parts(template, values) {
        let Some(value) = part.value else { continue };
        roles.retain(|(other, _), role| *other != value || *role != Role::Beside);
        let role = roles.entry((value, "")).or_insert(Role::Credential);
        if part.is_password {
            *role = Role::Password;
        }
    }
    let hash_of = |value: &str, site: &str| match value.len() < COMMON_BELOW {
        true => hash([site, value].concat()),
        false => hash(value),
    };
    roles.into_iter().map(|((value, site), role)| (hash_of(value, site), role)).collect()
}

/// The keys of a template's unclaimed count: where its login goes, which is known before the login is.
fn places(template: &Template) -> Vec<String> {
    let places = Vec::from_iter(login_parts(template, &Values::default()).iter().map(|it| hash(&it.place)));
    match places.is_empty() {
        true => template.all_requests().map(|request| hash(request.host())).collect(),
        false => places,
    }
}

impl Counts {
    pub(crate) fn has_rows(&self) -> bool {
        !self.logins.is_empty() || !self.unclaimed.is_empty()
    }

    /// Drops the rows that no longer count. One that a wrong clock dated far ahead
    /// doesn't count, or it would stay until then.
    pub(crate) fn expire(&mut self, now_ms: u64) {
        for rows in [&mut self.logins, &mut self.unclaimed] {
            rows.retain(|_, row| row.lost > 0 && now_ms.abs_diff(row.at) < COUNT_LIFETIME_MS);
        }
    }

    /// The count of a login, at all the sites that it is sent to. `name` gives a new random name at each call.
    ///
    /// `is_afresh` says that the borrower was told to log in afresh, and has since submitted a login. If a credential
    /// is new after that, the values that stayed the same, such as a device's cookie, lose their counts unless they are
    /// passwords.
    pub(crate) fn account(
        &mut self,
        (template, values): (&Template, &Values),
        is_afresh: bool,
        mut name: impl FnMut() -> String,
    ) -> Account {
        self.hashes.retain(|key, _| self.logins.contains_key(key));
        let hidden = hidden(template, values);
        let with = |role: Role| hidden.iter().filter(move |(_, it)| **it >= role).map(|(whole, _)| whole);
        // After a restart, the many values beside a login would leave a new credential few bits to be new in.
        let is_surely_its = |key: &String| self.hashes.contains_key(key) || !key.ends_with(BESIDE);
        let is_new = with(Role::Credential).any(|whole| !self.rows_of(whole).any(is_surely_its));
        let mut rows = Vec::from_iter(with(Role::Beside).flat_map(|whole| self.rows_of(whole)).cloned());
        if is_afresh && is_new {
            let kept = Vec::from_iter(with(Role::Password).flat_map(|whole| self.rows_of(whole)).cloned());
            self.logins.retain(|key, _| kept.contains(key) || !rows.contains(key));
            rows = kept;
        }
        let lost = rows.iter().map(|key| self.logins[key].lost).max().unwrap_or(0);
        let mut keys = Vec::new();
        for (whole, role) in hidden {
            let mut key = format!("{} {}", &whole[..1], name());
            key.extend((role == Role::Beside).then_some(BESIDE));
            self.hashes.insert(key.clone(), whole);
            keys.push(key);
        }
        Account { keys, lost }
    }

    /// The rows that may be of the value with this hash.
    fn rows_of<'a>(&'a self, whole: &'a str) -> impl Iterator<Item = &'a String> {
        let is_its = move |key: &&String| self.hashes.get(*key).is_none_or(|known| known == whole);
        self.logins.keys().filter(move |key| key.starts_with(&whole[..1])).filter(is_its)
    }

    /// Writes a login's new count. An attempt that lost nothing leaves no row.
    pub(crate) fn set_login(&mut self, account: &Account, lost: u32, now_ms: u64) {
        let row = Count { lost: if lost > account.lost { lost } else { 0 }, at: now_ms };
        self.logins.extend(account.keys.iter().map(|key| (key.clone(), row)));
    }

    /// The sessions that failed in a handshake before their login came, which the next login in the same places pays
    /// for. Otherwise a page could make a notary's wrong guess free, by ending the flow with another ask, or by having
    /// some other cookie pay.
    pub(crate) fn unclaimed(&self, template: &Template) -> u32 {
        places(template)
            .iter()
            .filter_map(|key| self.unclaimed.get(key))
            .map(|row| row.lost)
            .max()
            .unwrap_or(0)
    }

    pub(crate) fn set_unclaimed(&mut self, template: &Template, lost: u32, now_ms: u64) {
        self.unclaimed.extend(places(template).into_iter().map(|key| (key, Count { lost, at: now_ms })));
    }
}
