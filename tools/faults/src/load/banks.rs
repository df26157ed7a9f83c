//! The banks that borrowers visit.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Context, Result};

use crate::record::Tls;

/// A bank for each way of speaking TLS.
pub type Banks = BTreeMap<Tls, harbor::Bank>;

/// Starts them on four ports from `first` up, or else on any free loopback ports.
pub fn start_banks(first: Option<SocketAddr>) -> Result<Banks> {
    let kinds = [
        (Tls::Usual, ""),
        (Tls::Tls13, " --only tls13"),
        (Tls::Aes256, " --only aes256"),
        (Tls::X25519, " --only x25519"),
    ];
    let start = |(offset, (tls, only))| {
        let mut options: harbor::Options = format!("--key p256{only}").parse()?;
        if let Some(first) = first {
            options.listen = (first.ip(), first.port().checked_add(offset).context("no such port")?).into();
        }
        Ok((tls, harbor::Bank::start(options)?))
    };
    (0..).zip(kinds).map(start).collect()
}
