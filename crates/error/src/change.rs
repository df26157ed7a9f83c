//! What makes a proof `changed`.

/// One way in which a proof's pages may depart from their template, as a lender must see it to accept it.
///
/// The borrower supplies it, and the proof doesn't show that the pages have it. Escape each text.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Change {
    /// The same for this change in every proof, in hexadecimal.
    pub id: String,
    /// Where it is in the template. With `name`, this is what an amendment lists.
    pub place: String,
    /// What stands there.
    pub name: String,
    /// The change in plain words, as a whole sentence.
    pub sentence: String,
    /// What the page has before it.
    pub before: String,
    /// What the template expects there.
    pub old: String,
    /// What the page has instead.
    pub new: String,
    /// What the page has after it.
    pub after: String,
    /// For an edit that has tags, those and its texts. Attributes show only here.
    pub markup: String,
    /// What accepting it would take on trust.
    pub cautions: Vec<String>,
    /// Whether it is accepted, or else what that takes.
    pub standing: Standing,
}

/// Whether a [`Change`] is accepted, or else what that takes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// An amendment covers it.
    Accepted,
    /// An officer can accept it.
    #[default]
    Open,
    /// It may be the heading of an amount, so only the key that signed the template can accept it.
    NeedsAuthor,
    /// It is a server's key, which only the template's author can add, from a probe of the bank.
    NeedsProbe,
    /// No amendment can cover it.
    NeedsTemplate,
}
