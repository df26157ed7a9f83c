//! Amounts as a bank spells them, and bounds on their value.
//!
//! One machine reads an amount's bytes. It checks shown text, and hidden text is proved to pass it.

pub(crate) mod beside;
pub(crate) mod beside_v3;
mod compare;
mod machine;
mod medium;
mod references;
mod spelling;
mod total;
mod variants;

use std::sync::LazyLock;

pub use blindnotary_zk::relation::Amount;
use blindnotary_zk::relation::{Automaton, Shape};

use self::machine::{Demand, Machine};
pub use self::{medium::Medium, spelling::Spelling, total::MAX_TERMS};
pub(crate) use self::{medium::usual_form, references::References, total::Sum, variants::Variants};
use crate::error::{Error, Kind, Result};

/// The most characters in a bound on a hidden amount. It limits the work that a proof can ask of a verifier.
pub const MAX_BOUND_LEN: usize = 24;

/// How an amount is spelled, and what its value must be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bounds {
    spelling: Spelling,
    at_least: Option<Amount>,
    at_most: Option<Amount>,
}

/// Why a text doesn't meet its [`Bounds`]. No message quotes the text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unmet {
    /// It isn't an amount in this spelling.
    #[error(
        "the value isn't spelled like {0}, so it can't be compared; give the page's own spelling as the amount's example"
    )]
    Spelling(String),
    /// It is below this.
    #[error("the amount is less than {0}")]
    TooLow(Amount),
    /// It is above this.
    #[error("the amount is more than {0}")]
    TooHigh(Amount),
    /// It is negative, there is an upper bound, and negative amounts aren't allowed.
    #[error("the amount is negative, which meets an upper bound only if a negative example is given")]
    Negative,
}

impl Unmet {
    /// A stable name, which tells a text that is no amount from an amount out of bounds.
    pub fn reason(&self) -> &'static str {
        if matches!(self, Self::Spelling(_)) { "spelling" } else { "unmet" }
    }

    /// This refusal as an error of its field.
    pub fn error(&self) -> Error {
        Kind::Selector.error(self).because(self.reason())
    }
}

impl Bounds {
    /// With neither bound, only the spelling is required.
    pub fn new(spelling: Spelling, at_least: Option<Amount>, at_most: Option<Amount>) -> Self {
        Self { spelling, at_least, at_most }
    }

    /// From the texts that a lender writes. Fails too if no amount can meet both bounds.
    pub fn parse(spelling: Spelling, at_least: Option<&str>, at_most: Option<&str>) -> Result<Self> {
        let plain = |text: &str| text.parse::<Amount>().map_err(|error| Kind::Selector.error(error));
        let bounds = Self::new(spelling, at_least.map(plain).transpose()?, at_most.map(plain).transpose()?);
        if let (Some(least), Some(most)) = (&bounds.at_least, &bounds.at_most) {
            let problem = format_args!("no amount is at least {least} and at most {most}");
            Kind::Selector.unless(is_at_least(most, least), problem)?;
        }
        Ok(bounds)
    }

    /// Fails on a bound such as `5.000`, which in much of the world is five thousand.
    pub fn check_typed(&self) -> Result<()> {
        for bound in self.at_least.iter().chain(&self.at_most).map(Amount::to_string) {
            let Some((whole, decimals)) = bound.trim_start_matches('-').split_once('.') else { continue };
            let problem = format_args!(
                "the bound {bound} reads two ways, since a point can separate thousands. Write {} or {bound}0",
                bound.replace('.', "")
            );
            Kind::Selector.unless(whole == "0" || whole.len() > 3 || decimals.len() != 3, problem)?;
        }
        Ok(())
    }

    /// How the amount is spelled.
    pub fn spelling(&self) -> &Spelling {
        &self.spelling
    }

    /// These bounds for an element beside which `affixes` of the example stand.
    pub(crate) fn within(&self, affixes: &[String; 2]) -> Self {
        Self { spelling: self.spelling.within(affixes), ..self.clone() }
    }

    /// These bounds for an amount that has `references`.
    pub(crate) fn reading(mut self, references: &References) -> Self {
        self.spelling.references = references.clone();
        self
    }

    /// The lower bound.
    pub fn at_least(&self) -> Option<&Amount> {
        self.at_least.as_ref()
    }

    /// The upper bound.
    pub fn at_most(&self) -> Option<&Amount> {
        self.at_most.as_ref()
    }

    /// Whether zero, the sum of no amounts, is within the bounds.
    pub fn admits_zero(&self) -> bool {
        let zero = &"0".parse().expect("zero is an amount");
        self.at_least().is_none_or(|least| is_at_least(zero, least))
            && self.at_most().is_none_or(|most| is_at_least(most, zero))
    }

    /// Whether whatever meets these bounds meets `other`. The same digits may be cents in another spelling,
    /// so that takes the same one.
    pub fn implies(&self, other: &Self) -> bool {
        let lower = |theirs| self.at_least().is_some_and(|ours| is_at_least(ours, theirs));
        let upper = |theirs| self.at_most().is_some_and(|ours| is_at_least(theirs, ours));
        self.spelling == other.spelling
            && other.at_least().is_none_or(lower)
            && other.at_most().is_none_or(upper)
    }

    /// Checks the bytes of a value, without its quotes if it has any.
    pub fn check(&self, raw: &[u8], medium: Medium) -> std::result::Result<(), Unmet> {
        let meets = |demand| Machine::new(&self.spelling, medium, Variants::ALL, demand).accepts(raw);
        if !meets(Demand::Nothing) {
            return Err(Unmet::Spelling(self.spelling.to_string()));
        }
        if let Some(least) = self.at_least().filter(|least| !meets(Demand::AtLeast(least))) {
            return Err(Unmet::TooLow(least.clone()));
        }
        match self.at_most().filter(|most| !meets(Demand::AtMost(most))) {
            None => Ok(()),
            Some(_) if !self.spelling.allows_negatives() && !meets(Demand::NotNegative) => {
                Err(Unmet::Negative)
            }
            Some(most) => Err(Unmet::TooHigh(most.clone())),
        }
    }

    /// Whether a text such as `12.000` could meet these bounds as twelve, and miss them as twelve thousand.
    pub(crate) fn depends_on_locale(&self) -> bool {
        let is_negative = |bound: &Amount| bound.to_string().starts_with('-');
        self.spelling.example().is_none()
            && (self.at_most.is_some() || self.at_least().is_some_and(is_negative))
    }

    /// Whether `raw` is an amount in this spelling, and is like `12.000`.
    pub(crate) fn reads_two_ways(&self, raw: &[u8], medium: Medium) -> bool {
        let meets = |demand| Machine::new(&self.spelling, medium, Variants::ALL, demand).accepts(raw);
        meets(Demand::Nothing) && !meets(Demand::OneReading)
    }

    /// Fails if a bound is too long to be proved of a hidden amount.
    pub fn check_length(&self) -> Result<()> {
        let short =
            self.at_least.iter().chain(&self.at_most).all(|bound| bound.to_string().len() <= MAX_BOUND_LEN);
        Kind::TooLarge.unless(short, format_args!("a bound may have at most {MAX_BOUND_LEN} characters"))
    }

    /// Roughly how long [`Bounds::shapes`] takes, in the units of a tape's effort.
    pub(crate) fn effort(&self) -> usize {
        let lens = self.at_least.iter().chain(&self.at_most).map(|bound| bound.to_string().len());
        lens.map(effort).sum()
    }

    /// Hidden bytes have all of these shapes exactly if [`Bounds::check`] passes them.
    pub fn shapes(&self, medium: Medium) -> Result<Vec<Shape>> {
        self.shapes_of(medium, Variants::ALL)
    }

    /// Like [`Bounds::shapes`], for amounts that need no other `variants`.
    pub(crate) fn shapes_of(&self, medium: Medium, variants: Variants) -> Result<Vec<Shape>> {
        let mut demands: Vec<Demand> = self.at_least().map(Demand::AtLeast).into_iter().collect();
        demands.extend(self.at_most().map(Demand::AtMost));
        if demands.is_empty() {
            demands.push(Demand::Nothing);
        }
        self.check_length()?;
        demands.into_iter().map(|demand| shape(&self.spelling, medium, variants, demand)).collect()
    }
}

fn shape(spelling: &Spelling, medium: Medium, variants: Variants, demand: Demand) -> Result<Shape> {
    let too_long = |_| Kind::TooLarge.error("the bound or the amount's example is too long to be proved");
    Machine::new(spelling, medium, variants, demand).automaton().map(Shape::Automaton).map_err(too_long)
}

/// The amounts in `spelling` that aren't like `12.000`.
pub(crate) fn one_reading(spelling: &Spelling, medium: Medium, variants: Variants) -> Result<Shape> {
    shape(spelling, medium, variants, Demand::OneReading)
}

fn is_at_least(amount: &Amount, bound: &Amount) -> bool {
    Shape::AtLeast(bound.clone()).admits(amount.to_string().as_bytes())
}

/// Roughly how long it takes to make the automaton for a bound of `len` characters.
pub(crate) fn effort(len: usize) -> usize {
    (len.min(MAX_BOUND_LEN) + 4).pow(2) << 18
}

/// The JSON numbers whose value isn't that of the decimal `plain`.
pub(crate) fn other_than(plain: &str) -> Result<Shape> {
    let amount = plain.parse().map_err(|error| Kind::Selector.error(error))?;
    let automaton =
        Machine::new(&Spelling::default(), Medium::TEXT, Variants::default(), Demand::Not(&amount))
            .automaton();
    automaton.map(Shape::Automaton).map_err(|error| Kind::TooLarge.error(error))
}

/// What format 3 proves in place of [`one_reading`]. It takes the digits of an escape for the amount's own.
pub(crate) static ONE_READING_V3: LazyLock<Shape> = LazyLock::new(|| {
    // The digits before and after the point, or `None` once the text is unlike that.
    let step = |state: &Option<(u8, Option<u8>)>, byte| {
        Some(state.and_then(|state| match (state, byte) {
            ((0, None), b'0') | ((1.., _), b'e' | b'E') => None,
            ((whole, None), b'0'..=b'9') => (whole < 3).then_some((whole + 1, None)),
            ((whole, Some(decimals)), b'0'..=b'9') => (decimals < 3).then_some((whole, Some(decimals + 1))),
            ((whole, None), b'.') => Some((whole, Some(0))),
            _ => Some(state),
        }))
    };
    let automaton = Automaton::explore(Some((0, None)), step, |state| !matches!(state, Some((_, Some(3)))));
    Shape::Automaton(automaton.expect("it has a few dozen states"))
});
