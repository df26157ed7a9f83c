//! Signed templates. An extension runs only those that an offline key of its marketplace signed.

use blindnotary_error::{Kind, Result};
use blindnotary_trust::{PublicKey, SecretKey};

use crate::template::Template;

impl Template {
    /// The same template with `key`'s signature, in place of any other.
    pub fn signed(&self, key: &SecretKey) -> Self {
        Self { signature: Some((key.public(), key.sign_template(&self.signed_hash()))), ..self.clone() }
    }

    /// Fails if the template would show a hole that stands where a login would. Provers refuse such a value
    /// once they see it; this tells the author before any borrower is asked.
    pub fn check_shows_no_login(&self) -> Result<()> {
        let is_login = |name| self.requests().iter().any(|request| request.may_log_in_with(name));
        let Some(hole) =
            self.holes().iter().find(|hole| hole.shown && (hole.guessable || is_login(&hole.name)))
        else {
            return Ok(());
        };
        Err(Kind::Credential.error(format!(
            "holes.{}.shown: {hole} is in a cookie or a header, or is guessable, so it may be a login. \
             Leave it hidden, or write its value into the template",
            hole.name
        )))
    }

    /// The key that the template says signed it. Only [`Template::check_signature`] tells whether it did.
    pub fn signer(&self) -> Option<PublicKey> {
        self.signature.map(|(key, _)| key)
    }

    /// Fails unless one of `trusted` signed this very template, whatever values its inputs have.
    pub fn check_signature(&self, trusted: &[PublicKey]) -> Result<()> {
        let refused = |problem: &str| Kind::Policy.error(problem).because("signature");
        let (key, signature) = self.signature.ok_or_else(|| refused("the template isn't signed"))?;
        if !trusted.contains(&key) {
            return Err(refused(&format!("the template is signed by {key}, which isn't a trusted key")));
        }
        key.verify_template(&self.signed_hash(), &signature)
            .map_err(|_| refused("the template has changed since it was signed"))
    }
}
