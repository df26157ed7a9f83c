//! A whole template, and the order in which its requests can be sent.

use std::{collections::BTreeSet, sync::Arc};

use blindnotary_trust::{PublicKey, Signature};
use sha2::{Digest, Sha256};

use crate::{
    MAX_TEMPLATE,
    age::MaxAge,
    field::Field,
    hole::Hole,
    inputs::{Date, Input},
    json::Json,
    pages::Pages,
    parse::Frozen,
    request::Request,
    url::Url,
    values::Values,
};

/// All that a lender needs proved. Only [`Template::parse`] makes one. See also [`Template::check_rules`].
#[derive(Clone, Debug)]
pub struct Template {
    /// Its members as they were written, without the signature.
    pub(crate) members: Vec<(String, Json)>,
    pub(crate) signature: Option<(PublicKey, Signature)>,
    pub(crate) version: u8,
    /// What it was read with, to read it again with other values.
    pub(crate) frozen: Option<&'static Frozen>,
    pub(crate) is_strict: bool,
    pub(crate) title: Option<String>,
    pub(crate) login: Option<String>,
    pub(crate) login_posts: Vec<Url>,
    /// See [`Template::lenders_hosts`].
    pub(crate) lenders_logins: Vec<Url>,
    pub(crate) max_age: MaxAge,
    pub(crate) link: Option<String>,
    pub(crate) link_by_login: bool,
    pub(crate) notaries: usize,
    pub(crate) fleets: usize,
    /// The last day on which a session may run it.
    pub(crate) expires: Option<Date>,
    pub(crate) inputs: Vec<Input>,
    pub(crate) holes: Vec<Hole>,
    /// See [`Template::with_inner_equals`].
    pub(crate) inner_equals: bool,
    pub(crate) requests: Vec<Request>,
    /// The requests for every page after a declared request's first.
    pub(crate) later_pages: Vec<Request>,
    pub(crate) pages: Option<Arc<Pages>>,
}

impl Template {
    /// The version of its language: 1 to 4.
    pub fn version(&self) -> u8 {
        self.version
    }

    /// Whether it is of version 2 or later, which refuses a page that has something which the author hasn't accounted for.
    pub fn is_strict(&self) -> bool {
        self.is_strict
    }

    /// Fails unless new sessions may run it. Versions 1 to 3 only open what is stored.
    pub fn check_current(&self) -> Result<(), String> {
        check_current(self.version)
    }

    /// This template for a prover who takes only those of its requests for repeatable that `may_repeat` too. Its text and
    /// its hash stay.
    pub fn repeating_only(&self, may_repeat: impl Fn(&Request) -> bool) -> Self {
        let mut template = self.clone();
        for request in template.requests.iter_mut().chain(&mut template.later_pages) {
            request.repeatable &= may_repeat(request);
        }
        template
    }

    /// For the borrower's screens.
    pub fn title(&self) -> Option<&str> {
        self.title.as_deref()
    }

    /// The page on which the borrower logs in.
    pub fn login(&self) -> Option<&str> {
        self.login.as_deref()
    }

    /// Whether `url` is at or under an address to which, by its author's word, the bank's script posts a login.
    pub fn is_login_post(&self, url: &str) -> bool {
        let folder =
            |url: &Url| format!("{}{}/", url.authority(), url.path_and_query().0.trim_end_matches('/'));
        url.parse().is_ok_and(|url| self.login_posts.iter().any(|own| folder(&url).starts_with(&folder(own))))
    }

    /// How long ago the oldest page may have been asked for.
    pub fn max_age(&self) -> MaxAge {
        self.max_age
    }

    /// The name of the hole, or in version 3 of the field, that ties several requests to one person.
    pub fn link(&self) -> Option<&str> {
        self.link.as_deref()
    }

    /// Through how many different notaries each request must be fetched.
    pub fn notaries(&self) -> usize {
        self.notaries
    }

    /// Under how many different roots each request must be fetched.
    pub fn fleets(&self) -> usize {
        self.fleets
    }

    /// How many of a proof's sessions carry each request.
    pub fn fetches(&self) -> usize {
        self.notaries.max(self.fleets)
    }

    /// The requests, in the order of their pages in a proof.
    pub fn requests(&self) -> &[Request] {
        &self.requests
    }

    /// The fields of all requests. No two have one name. Those of version 3 are in [`Template::shape`] instead.
    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        self.requests.iter().flat_map(Request::fields)
    }

    /// Each hole, once.
    pub fn holes(&self) -> &[Hole] {
        &self.holes
    }

    /// The hole with this name, which a request or a field of this template gave.
    ///
    /// # Panics
    /// If the template has no such hole.
    pub fn hole(&self, name: &str) -> &Hole {
        self.holes.iter().find(|hole| hole.name == name).expect("every hole in use is listed")
    }

    /// What sessions are bound to. White space, escapes, the order of keys and the signature
    /// don't change it.
    pub fn hash(&self) -> [u8; 32] {
        hash_of(self.members.clone())
    }

    /// What its author signs: the hash without the lender's values, which is the same for every application.
    pub fn signed_hash(&self) -> [u8; 32] {
        hash_of(self.signed_members())
    }

    /// The members that a signature covers: all but the lender's values.
    pub(crate) fn signed_members(&self) -> Vec<(String, Json)> {
        self.members.iter().filter(|(key, _)| key != "values").cloned().collect()
    }

    /// The template as a file, with its signature.
    pub fn to_json(&self) -> String {
        let mut members = self.members.clone();
        members.extend(self.signature.map(|(key, signature)| {
            let text = |name: &str, value: String| (name.to_owned(), Json::String(value));
            let both = vec![text("key", key.to_string()), text("value", signature.to_string())];
            ("signature".to_owned(), Json::Object(both))
        }));
        let json = Json::Object(members);
        Some(json.pretty())
            .filter(|text| text.len() <= longest(self.version))
            .unwrap_or_else(|| json.compact())
    }

    /// Whether `values` fill every hole of the request with this index.
    pub fn is_ready(&self, index: usize, values: &Values) -> bool {
        self.request(index).holes().all(|(name, _)| values.get(name).is_some())
    }

    /// The holes that need a value before every request can be sent, beyond those that responses will give.
    pub fn missing(&self, values: &Values) -> Vec<&str> {
        let names = self.holes.iter().map(|hole| hole.name.as_str());
        let mut known: BTreeSet<&str> = names.filter(|name| values.get(name).is_some()).collect();
        let mut missing = Vec::new();
        let mut waiting: Vec<&Request> = self.requests.iter().collect();
        while !waiting.is_empty() {
            let lacks = |request: &Request, known: &BTreeSet<&str>| {
                request.holes().filter(|(name, _)| !known.contains(name)).count()
            };
            let next = (0..waiting.len()).min_by_key(|&index| lacks(waiting[index], &known)).unwrap_or(0);
            let request = waiting.remove(next);
            missing.extend(request.holes().map(|(name, _)| name).filter(|name| known.insert(name)));
            known.extend(request.fields.iter().filter_map(Field::hole).chain(request.given_holes()));
        }
        missing
    }
}

/// The most bytes of a template of this version.
pub(crate) fn longest(version: u8) -> usize {
    if version < 4 { MAX_TEMPLATE / 4 } else { MAX_TEMPLATE }
}

pub(crate) fn check_current(version: u8) -> Result<(), String> {
    match version {
        old @ ..4 => Err(format!(
            "the template is of version {old}, and new proofs need version 4. Its author makes one with \
                 `blindnotary template upgrade`"
        )),
        _ => Ok(()),
    }
}

pub(crate) fn hash_of(members: Vec<(String, Json)>) -> [u8; 32] {
    let canonical = Json::Object(members).sorted().compact();
    Sha256::new().chain_update("blindnotary template v1\n").chain_update(canonical).finalize().into()
}
