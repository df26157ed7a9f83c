//! The banks that borrowers visit.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Context, Result};

use crate::record::Tls;

/// A bank for each way of speaking TLS, and for whether it stays open when it is asked to close.
pub type Banks = BTreeMap<(Tls, bool), harbor::Bank>;

/// Starts them on eight ports from `first` up, or else on any free loopback ports.
pub fn start_banks(first: Option<SocketAddr>) -> Result<Banks> {
    let kinds = [
        (Tls::Usual, ""),
        (Tls::Tls13, " --only tls13"),
        (Tls::Aes256, " --only aes256"),
        (Tls::X25519, " --only x25519"),
    ];
    let start = |(offset, (stays_open, (tls, only)))| {
        let mut options: harbor::Options = format!("--key p256{only}").parse()?;
        options.ignore_close = stays_open;
        if let Some(first) = first {
            options.listen = (first.ip(), first.port().checked_add(offset).context("no such port")?).into();
        }
        Ok(((tls, stays_open), harbor::Bank::start(options)?))
    };
    let kinds = [false, true].into_iter().flat_map(|stays_open| kinds.map(|kind| (stays_open, kind)));
    (0..).zip(kinds).map(start).collect()
}
