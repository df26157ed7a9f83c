//! A lender's signed word that some changes of a bank's pages are harmless.
//!
//! Amendments stay with the lender. No borrower gets one, and none changes a reader: the verifier only compares a proof's
//! changes with them. So an online key may sign them, though it can sign no template.

mod pattern;

use std::collections::BTreeSet;

use blindnotary_error::{Kind, Result};
use blindnotary_shape::NewName;
use blindnotary_trust::{PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::pattern::{DIGITS, TEXT};
use crate::{MAX_TEMPLATE, Request, template::Template};

/// Changes that a template's proofs may have and still be valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// The hash of the template without its lender's values, in hexadecimal.
    amends: String,
    ignore: BTreeSet<NewName>,
    signature: Signed,
    /// Those of `ignore` that count no longer. They only refuse more, so nobody signs them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    withdrawn: BTreeSet<NewName>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Signed {
    key: PublicKey,
    value: Signature,
}

impl Amendment {
    /// Signs that proofs of `template` may ignore these names, whatever values its inputs have.
    pub fn sign(template: &Template, names: impl IntoIterator<Item = NewName>, key: &SecretKey) -> Self {
        let amends = hex::encode(template.signed_hash());
        let ignore = names.into_iter().collect();
        let value = key.sign_template(&digest(&amends, &ignore));
        Self { amends, ignore, signature: Signed { key: key.public(), value }, withdrawn: BTreeSet::new() }
    }

    /// Reads an amendment's file. Only [`Amendment::check`] tells whether it counts.
    pub fn parse(text: &str) -> Result<Self> {
        let problem = format_args!("an amendment has {MAX_TEMPLATE} bytes at most");
        Kind::Usage.unless(text.len() <= MAX_TEMPLATE, problem)?;
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| Kind::Usage.error(format!("this isn't an amendment: {error}")))
    }

    /// The amendment as a file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it is plain data") + "\n"
    }

    /// The names to ignore.
    pub fn names(&self) -> BTreeSet<&NewName> {
        self.ignore.difference(&self.withdrawn).collect()
    }

    /// Withdraws the change with this [id](id_of), and says whether it had that.
    pub fn withdraw(&mut self, id: &str) -> bool {
        let name = self.names().into_iter().find(|name| id_of(name) == id).cloned();
        name.is_some_and(|name| self.withdrawn.insert(name))
    }

    /// Whether it lists the change `name`, or has a pattern for that edit.
    pub fn covers(&self, name: &NewName) -> bool {
        let mut here = self.ignore.difference(&self.withdrawn).filter(|listed| listed.place == name.place);
        match name.edit() {
            Some(_) => here.any(|listed| pattern::matches(&listed.name, &name.name)),
            None => here.any(|listed| listed == name),
        }
    }

    /// The key that it says has signed it.
    pub fn key(&self) -> PublicKey {
        self.signature.key
    }

    /// Whether its key is the one that signed `template`.
    pub fn is_by_author(&self, template: &Template) -> bool {
        template.check_signature(&[self.signature.key]).is_ok()
    }

    /// Fails unless it amends `template`, and was signed by that template's key or by one of `online_keys`. Only the
    /// former can add a server's key.
    pub fn check(&self, template: &Template, online_keys: &[PublicKey]) -> Result<()> {
        let refused = |problem: &str| Kind::Usage.error(problem).because("amendment");
        if template.earlier_hashes().all(|it| hex::encode(it) != self.amends) {
            return Err(refused("the amendment is for another template"));
        }
        let Signed { key, value } = &self.signature;
        if !self.is_by_author(template) {
            if !online_keys.contains(key) {
                return Err(refused(&format!(
                    "the amendment is signed by {key}, which didn't sign the template and is no key for amendments. \
                     If it is your online key, name it with --amend-key"
                )));
            }
            if self.ignore.iter().any(|name| server_of(template, name).is_some()) {
                return Err(refused("only the key that signed the template can add a server's key"));
            }
        }
        key.verify_template(&digest(&self.amends, &self.ignore), value)
            .map_err(|_| refused("the amendment has changed since it was signed"))
    }
}

/// The change by which the server of the request with this index has a key with this SHA-256.
pub fn new_key(request: usize, key: &[u8; 32]) -> NewName {
    NewName { place: format!("/requests/{request}/certificate/keys"), name: hex::encode(key) }
}

/// If `name` is a [server's key](new_key), that server's request.
pub fn server_of<'t>(template: &'t Template, name: &NewName) -> Option<&'t Request> {
    let index = name.place.strip_prefix("/requests/")?.strip_suffix("/certificate/keys")?;
    template.requests().get(index.parse::<usize>().ok()?)
}

/// What files and people call a change. It is long, since a borrower could search for two changes with one short id.
pub fn id_of(name: &NewName) -> String {
    hex::encode(&Sha256::digest(serde_json::to_string(name).expect("it is plain data"))[..16])
}

/// The edit that has words in place of the `pattern`'s holes.
pub fn example_of(pattern: &NewName) -> NewName {
    let name = pattern.name.replace(TEXT, "(any text)").replace(DIGITS, "(any digits)");
    if pattern.edit().is_some() { NewName { place: pattern.place.clone(), name } } else { pattern.clone() }
}

/// What is signed. Its label keeps it from being any template's hash.
fn digest(amends: &str, ignore: &BTreeSet<NewName>) -> [u8; 32] {
    let text = serde_json::to_string(&(amends, ignore)).expect("it is plain data");
    Sha256::new().chain_update("blindnotary amendment v1\n").chain_update(text).finalize().into()
}
