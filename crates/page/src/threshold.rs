//! A lower bound on one field, as `--at-least` gives it.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    amount::{Amount, Bounds, Spelling},
    error::{Error, Kind, Result},
    selector::Selector,
};

/// The claim that a field is an amount of at least so much: `SELECTOR=AMOUNT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(String, Option<String>)", into = "(String, Option<String>)")]
pub struct Threshold {
    /// The value.
    pub selector: Selector,
    /// The least that it may be.
    pub amount: Amount,
    spelling: Spelling,
}

impl Threshold {
    /// The same about a page that spells 1234.56 like `example`, or with `None` as a plain decimal.
    pub fn spelled_like(self, example: Option<&str>) -> Result<Self> {
        Ok(Self { spelling: Spelling::new(example, None)?, ..self })
    }

    /// The value.
    pub fn selector(&self) -> &Selector {
        &self.selector
    }

    /// The amount, as it was spelled.
    pub fn amount(&self) -> String {
        self.amount.to_string()
    }

    /// How the page spells the value.
    pub fn spelling(&self) -> &Spelling {
        &self.spelling
    }

    /// What the value must meet.
    pub fn bounds(&self) -> Bounds {
        Bounds::new(self.spelling.clone(), Some(self.amount.clone()), None)
    }
}

impl FromStr for Threshold {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::read(text, str::parse)
    }
}

impl Threshold {
    /// Reads a threshold of a stored proof, whose selector is [a stored one](Selector::stored).
    pub fn stored(text: &str) -> Result<Self> {
        Self::read(text, Selector::stored)
    }

    fn read(text: &str, read_selector: fn(&str) -> Result<Selector>) -> Result<Self> {
        let expected = || Kind::Selector.error("expected SELECTOR=AMOUNT, such as /balance=1000");
        let (selector, amount) = text.rsplit_once('=').ok_or_else(expected)?;
        let selector = read_selector(selector)?;
        if !selector.is_in_body() {
            return Err(expected());
        }
        let amount = amount.parse().map_err(|error| Kind::Selector.error(error))?;
        Ok(Self { selector, amount, spelling: Spelling::default() })
    }
}

impl fmt::Display for Threshold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.selector, self.amount)
    }
}

impl TryFrom<(String, Option<String>)> for Threshold {
    type Error = Error;

    fn try_from((text, example): (String, Option<String>)) -> Result<Self> {
        Self::stored(&text)?.spelled_like(example.as_deref())
    }
}

impl From<Threshold> for (String, Option<String>) {
    fn from(threshold: Threshold) -> Self {
        (threshold.to_string(), threshold.spelling.example().map(str::to_owned))
    }
}
