//! An author's signed word that some names which a bank has added to its pages change nothing.

use std::collections::BTreeSet;

use blindnotary_error::{Kind, Result};
use blindnotary_shape::NewName;
use blindnotary_trust::{PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{MAX_TEMPLATE, template::Template};

/// Names that a template's proofs may ignore and still be valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// The hash of the template without its lender's values, in hexadecimal.
    amends: String,
    ignore: BTreeSet<NewName>,
    signature: Signed,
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
        Self { amends, ignore, signature: Signed { key: key.public(), value } }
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
    pub fn names(&self) -> &BTreeSet<NewName> {
        &self.ignore
    }

    /// Fails unless it amends `template`, and the key that signed that template signed it.
    pub fn check(&self, template: &Template) -> Result<()> {
        let refused = |problem: &str| Kind::Usage.error(problem).because("amendment");
        if self.amends != hex::encode(template.signed_hash()) {
            return Err(refused("the amendment is for another template"));
        }
        let Signed { key, value } = &self.signature;
        let problem = "the template and its amendment must be signed by one key. Signing a template leaves its \
                       proofs as they are";
        template.check_signature(&[*key]).map_err(|_| refused(problem))?;
        key.verify_template(&digest(&self.amends, &self.ignore), value)
            .map_err(|_| refused("the amendment has changed since it was signed"))
    }
}

/// What is signed. Its label keeps it from being any template's hash.
fn digest(amends: &str, ignore: &BTreeSet<NewName>) -> [u8; 32] {
    let text = serde_json::to_string(&(amends, ignore)).expect("it is plain data");
    Sha256::new().chain_update("blindnotary amendment v1\n").chain_update(text).finalize().into()
}
