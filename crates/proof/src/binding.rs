//! The borrower's word on what a session is for.

use blindnotary_statement::hash;
use blindnotary_template::Template;
use blindnotary_trust::canonical;
use serde::{Deserialize, Serialize};

use crate::error::{Kind, Result};

/// Fails on a reference that is empty, as an unset variable's is, or only white space. Every lender with that
/// mistake would accept the same proof.
pub fn check_reference(text: &str) -> Result<()> {
    let problem =
        "the reference to bind is empty. Name the lender and the purpose, as in \"ledgerlight loan 4711\"";
    Kind::Usage.unless(!text.trim().is_empty(), problem)
}

/// What ties a session to one purpose, such as a loan application.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// Shown in every proof of the session.
    pub text: Option<String>,
    /// The hash of the template that the session was made for.
    pub template: Option<[u8; 32]>,
    /// Keeps the notary from guessing the rest, or whether there is any.
    pub salt: [u8; 32],
}

impl Binding {
    /// Binds `text` under a fresh salt.
    ///
    /// # Panics
    /// If the operating system has no random generator.
    pub fn new(text: Option<String>) -> Self {
        let mut salt = [0; 32];
        getrandom::fill(&mut salt).expect("the operating system's random generator works");
        Self { text, template: None, salt }
    }

    /// Binds `text` and `template` under a fresh salt.
    pub fn for_template(text: &str, template: &Template) -> Self {
        Self { template: Some(template.hash()), ..Self::new(Some(text.to_owned())) }
    }

    /// The value for [`Facts::binding`](crate::Facts::binding).
    pub fn digest(&self) -> [u8; 32] {
        let salted_text = canonical::encode(&(&self.text, &self.salt));
        match &self.template {
            None => hash("blindnotary binding v1", &[&salted_text]),
            Some(template) => hash("blindnotary template binding v1", &[&salted_text, template]),
        }
    }
}
