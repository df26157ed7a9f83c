//! The borrower's word on what a session is for.

use blindnotary_statement::hash;
use blindnotary_trust::canonical;
use serde::{Deserialize, Serialize};

use crate::{
    Transcript,
    error::{Kind, Result},
};

/// The most bytes of a bound text that the lender didn't give.
const MAX_UNEXPECTED: usize = 128 << 10;

/// Refuses a huge bound text before each page's view copies it, unless it is the one that the lender expects.
pub fn check_lengths(transcripts: &[&Transcript], expected: Option<&str>) -> Result<()> {
    let mut texts = transcripts.iter().filter_map(|transcript| transcript.binding.text.as_deref());
    Kind::TooLarge.unless(
        texts.all(|text| text.len() <= MAX_UNEXPECTED || Some(text) == expected),
        format_args!("the proof is bound to a text of over {MAX_UNEXPECTED} bytes, which isn't yours"),
    )
}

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

    /// Binds `text` and the template that has this hash, under a fresh salt.
    pub fn for_template(text: &str, template: [u8; 32]) -> Self {
        Self { template: Some(template), ..Self::new(Some(text.to_owned())) }
    }

    /// The value for [`Facts::binding`](blindnotary_statement::Facts::binding).
    pub fn digest(&self) -> [u8; 32] {
        let salted_text = canonical::encode(&(&self.text, &self.salt));
        match &self.template {
            None => hash("blindnotary binding v1", &[&salted_text]),
            Some(template) => hash("blindnotary template binding v1", &[&salted_text, template]),
        }
    }
}
