//! Reading the options of the package's functions. `web/package/src/types.ts` documents them.
//!
//! An unknown name is an error: a misspelt `bind` would skip a check.

use std::{collections::BTreeMap, time::Duration};

use blindnotary_client::{Error, Roots};
use blindnotary_trust::Trust;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::outcome::{Failure, usage};

/// Options that are taken out one by one, until the rest belong to one type.
pub struct Settings(Map<String, Value>);

impl Settings {
    pub fn new(json: &str) -> Result<Self, Failure> {
        Ok(Self(object(json)?))
    }

    pub fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, Failure> {
        let only = Self(self.0.remove_entry(name).into_iter().collect());
        Ok(only.rest::<BTreeMap<String, T>>()?.into_values().next())
    }

    /// Those that haven't been taken.
    pub fn json(&self) -> String {
        Value::Object(self.0.clone()).to_string()
    }

    pub fn rest<T: DeserializeOwned>(self) -> Result<T, Failure> {
        Ok(typed(self.0)?)
    }
}

pub fn object(json: &str) -> Result<Map<String, Value>, Error> {
    serde_json::from_str(json)
        .map_err(|_| Error::usage("bad options: expected an object whose texts are valid Unicode"))
}

/// By way of a value, so that errors give no position in a text that the caller never saw.
pub fn typed<T: DeserializeOwned>(options: Map<String, Value>) -> Result<T, Error> {
    serde_path_to_error::deserialize(Value::from(options)).map_err(bad)
}

/// Names the option and what it should be. Serde also quotes what it was, which may be a login or a key.
fn bad(error: serde_path_to_error::Error<serde_json::Error>) -> Error {
    let message = error.inner().to_string();
    let problem = match message.rsplit_once(", expected ") {
        Some((_, expected)) if !message.starts_with("unknown field") => format!("expected {expected}"),
        _ => message,
    };
    Error::usage(match error.path().iter().len() {
        0 => format!("bad options: {problem}"),
        _ => format!("bad option `{}`: {problem}", error.path()),
    })
}

pub fn parse<T: DeserializeOwned>(json: &str) -> Result<T, Failure> {
    Settings::new(json)?.rest()
}

pub fn fleets(trust: &[String]) -> Result<Vec<Trust>, Failure> {
    trust.iter().map(|text| Trust::from_json(text).map_err(usage)).collect()
}

pub fn roots(cacert: Option<&str>) -> Result<Roots, Error> {
    Ok(cacert.map_or_else(|| Ok(Roots::default()), |pem| Roots::from_pem(pem.as_bytes()))?)
}

pub fn seconds(seconds: f64) -> Result<Duration, Failure> {
    Duration::try_from_secs_f64(seconds).map_err(|_| usage(format!("{seconds} is no number of seconds")))
}
