//! A screen as plain data, with all its words. A host needs one way to draw each kind of block, and no other logic.

use serde::{Deserialize, Serialize};

use crate::Trouble;

/// All that the borrower sees at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Screen {
    /// A press counts only for the screen that it was made on.
    pub id: u32,
    /// Which screen it is.
    pub kind: ScreenKind,
    /// Which of "Agree", "Log in" and "Share" it belongs to, from 1.
    pub step: Option<u8>,
    /// For a trouble, a line above the title that says whose it is.
    pub whose: Option<String>,
    /// Its heading.
    pub title: String,
    /// What stands under that.
    pub blocks: Vec<Block>,
    /// What the borrower can do.
    pub buttons: Vec<Button>,
    /// A line to draw beside a spinner, in place of the buttons.
    pub waiting: Option<String>,
    /// What stays folded away under "Details".
    pub details: Vec<Block>,
}

/// The screens of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum ScreenKind {
    /// What the marketplace asks.
    Consent,
    /// The browser refused access to the bank's sites.
    NoAccess,
    /// The flow waits for a login.
    LoggingIn,
    /// The page is being fetched.
    Proving,
    /// What the proof shows.
    Review,
    /// A shared proof has yet to reach the marketplace.
    Undelivered,
    /// A failure.
    Trouble(Trouble),
}

/// One part of a screen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Block {
    /// A paragraph, which is fainter if it is `quiet`.
    Text { spans: Vec<Span>, quiet: bool },
    /// A line beside a spinner.
    Busy { text: String },
    /// Names and their values.
    Rows { kind: RowsKind, heading: Option<String>, rows: Vec<Row> },
    /// A box with a heading.
    Notice { tone: Tone, title: String, blocks: Vec<Block> },
    /// A check box, which starts empty. A screen has at most one.
    Check { label: String },
    /// Other people's text, in letters of one width.
    Code { text: String },
    /// A link with this label, which saves a copy of a file under this name. A host that can't save files leaves it out.
    File { label: String, name: String, extension: String, base64: String },
    /// All that a proof holds, as `verify` reports it.
    Report {
        #[cfg_attr(feature = "typescript", ts(as = "blindnotary_proof::Report"))]
        report: serde_json::Value,
    },
}

/// What a list of rows is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum RowsKind {
    /// What the marketplace will see.
    Asked,
    /// What the bank has confirmed.
    Values,
    /// What else the proof shows.
    Extras,
    /// Shown texts that could be a login.
    Codes,
}

/// How much a notice stands out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    /// It informs.
    Plain,
    /// It warns.
    Warn,
}

/// A name and its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Row {
    /// The name.
    pub name: Vec<Span>,
    /// The value.
    pub value: Vec<Span>,
}

/// A stretch of text in one style. It is never markup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Span {
    /// How to draw it.
    pub style: Style,
    /// The text.
    pub text: String,
}

/// How to draw a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Style {
    /// The flow's own words.
    Plain,
    /// A site's name.
    Strong,
    /// The bank's or a template's text. Isolate its direction, and make its invisible characters visible.
    Foreign,
    /// A bound that is proved. No text of the bank's may be able to look like it.
    Bound,
    /// Which of several matches a value is about.
    Scope,
    /// A remark that a value isn't from the bank.
    Origin,
}

/// A button. A screen can appear under a finger, so keep its buttons from working for half a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Button {
    /// What to send in `pressed`.
    pub choice: Choice,
    /// Its words.
    pub label: String,
    /// Whether it is the main one.
    pub is_primary: bool,
    /// Whether a press counts only with the screen's check box ticked.
    pub needs_check: bool,
    /// Sites for which an extension must ask the browser within the click, and then send `access`.
    pub asks_for: Vec<String>,
}

/// What a button does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    /// Consents to the ask.
    Agree,
    /// Ends the flow.
    Leave,
    /// Brings the bank's page to the front.
    ShowBank,
    /// Says that the login is done, to go on or to learn why the flow still waits.
    LoggedIn,
    /// Tries again with the same login.
    Retry,
    /// Opens the login page anew.
    LogIn,
    /// Opens the login page, and waits for a different login.
    Another,
    /// Looks for a newer build of the host.
    Update,
    /// Reports a failure to the marketplace.
    Report,
    /// Gives the marketplace the proof.
    Share,
    /// Makes the proof again, with another of the accounts that fit.
    #[serde(untagged)]
    Account(#[cfg_attr(feature = "typescript", ts(type = "`account_${number}`"))] AccountIndex),
}

/// An account's place on the screen, from 0. Hosts take every choice for a string, so it is spelled `account_1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct AccountIndex(pub(crate) usize);

impl From<AccountIndex> for String {
    fn from(AccountIndex(index): AccountIndex) -> Self {
        format!("account_{index}")
    }
}

impl TryFrom<String> for AccountIndex {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.strip_prefix("account_")
            .and_then(|it| it.parse().ok())
            .map(Self)
            .ok_or("there is no such choice")
    }
}

impl Screen {
    /// A screen with only these parts. The first of its buttons is the main one, unless that leaves.
    pub(crate) fn new(
        kind: ScreenKind,
        title: impl Into<String>,
        blocks: Vec<Block>,
        buttons: impl IntoIterator<Item = (Choice, impl Into<String>)>,
    ) -> Self {
        let buttons = buttons.into_iter().enumerate().map(|(index, (choice, label))| Button {
            choice,
            label: label.into(),
            is_primary: index == 0 && choice != Choice::Leave,
            needs_check: false,
            asks_for: Vec::new(),
        });
        let step = match kind {
            ScreenKind::Consent | ScreenKind::NoAccess => Some(1),
            ScreenKind::LoggingIn | ScreenKind::Proving => Some(2),
            ScreenKind::Review | ScreenKind::Undelivered => Some(3),
            ScreenKind::Trouble(_) => None,
        };
        Self {
            id: 0,
            kind,
            step,
            whose: None,
            title: title.into(),
            blocks,
            buttons: buttons.collect(),
            waiting: None,
            details: Vec::new(),
        }
    }
}

impl Block {
    pub(crate) fn spans(spans: impl Into<Vec<Span>>) -> Self {
        Self::Text { spans: spans.into(), quiet: false }
    }

    pub(crate) fn text(text: impl Into<String>) -> Self {
        Self::spans([Style::Plain.of(text)])
    }

    pub(crate) fn quiet(text: impl Into<String>) -> Self {
        Self::Text { spans: vec![Style::Plain.of(text)], quiet: true }
    }

    pub(crate) fn busy(text: &str) -> Self {
        Self::Busy { text: text.to_owned() }
    }

    pub(crate) fn rows(kind: RowsKind, rows: Vec<Row>) -> Self {
        Self::Rows { kind, heading: None, rows }
    }

    pub(crate) fn notice(tone: Tone, title: impl Into<String>, blocks: Vec<Self>) -> Self {
        Self::Notice { tone, title: title.into(), blocks }
    }
}

impl Row {
    pub(crate) fn new(name: Span, value: Span) -> Self {
        Self { name: vec![name], value: vec![value] }
    }
}

impl Style {
    pub(crate) fn of(self, text: impl Into<String>) -> Span {
        Span { style: self, text: text.into() }
    }
}
