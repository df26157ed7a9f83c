//! The WebAssembly module inside the npm package. `web/package/src` gives it its typed face.
//!
//! Settings and results cross as JSON text, files as bytes. A failure is thrown as an `Outcome`.

#![cfg_attr(not(feature = "full"), expect(dead_code, reason = "the modules that are left out share helpers"))]

#[cfg(feature = "full")]
mod asks;
#[cfg(feature = "full")]
mod delegate;
mod flow;
mod helper;
#[cfg(feature = "full")]
mod lender;
mod link;
mod outcome;
#[cfg(feature = "full")]
mod pages;
mod platform;
mod settings;
mod shapes;
#[cfg(feature = "full")]
mod templates;
#[cfg(any(target_feature = "atomics", not(target_family = "wasm")))]
mod threads;

use blindnotary_client::{Config, Error};
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::outcome::Failure;

/// The relays in the text of a `client.toml`, and the ticket that they ask for, as JSON.
#[wasm_bindgen]
pub fn relays(config: &str) -> Result<String, Failure> {
    let config = Config::from_toml(config).map_err(Error::from)?;
    Ok(json!({ "ticket": config.ticket, "relays": config.relays }).to_string())
}
