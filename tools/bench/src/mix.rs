//! The ways in which borrowers' work differs, and how often each occurs.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use testbed::link::Shape;

/// What one borrower has to do, and over which link.
#[derive(Clone, Copy)]
pub struct Work {
    pub path: Path,
    pub request: usize,
    pub method: Method,
    pub end: End,
}

/// A value, and its share of the borrowers.
#[derive(Clone, Copy)]
pub struct Weighted<T> {
    pub value: T,
    pub weight: f64,
}

impl<T: FromStr<Err: fmt::Display>> FromStr for Weighted<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (value, weight) = text.split_once('@').unwrap_or((text, "1"));
        Ok(Self { value: value.parse().map_err(|error| format!("{error}"))?, weight: positive(weight)? })
    }
}

/// One of the values, by their weights.
pub fn draw<T: Clone>(choices: &[Weighted<T>], rng: &mut StdRng) -> T {
    choices.choose_weighted(rng, |choice| choice.weight).expect("every option has a value").value.clone()
}

/// A link, or none.
#[derive(Clone, Copy)]
pub struct Path(pub Option<Shape>);

impl FromStr for Path {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (text != "none").then(|| text.parse()).transpose().map(Self)
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(shape) => shape.fmt(f),
            None => f.write_str("none"),
        }
    }
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Method {
    Get,
    Post,
}

/// What the bank does after a page.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum End {
    Notify,
    Fin,
    Open,
    Ignore,
}

impl End {
    /// What a page's query needs for it. A bank closes with `notify` unless it is told otherwise.
    pub fn query(self) -> String {
        if matches!(self, Self::Notify | Self::Ignore) { String::new() } else { format!("&end={self}") }
    }
}

macro_rules! spelled_as_in_clap {
    ($($type:ty),*) => {$(
        impl FromStr for $type {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                <Self as ValueEnum>::from_str(text, true)
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
            }
        }
    )*};
}

spelled_as_in_clap!(Method, End);

pub fn positive(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (1e-3..=1e6).contains(number));
    number.ok_or_else(|| "expected a number from 0.001 to 1000000".into())
}
