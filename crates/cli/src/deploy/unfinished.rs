//! `unfinished.json`: the leased names that were revoked, and whose keys the log hasn't listed since.
//!
//! A leased node draws a new key at each start, which only the log learns. So the root may have revoked only the name's
//! earlier keys. Once the log has been asked, the name is free for the process that starts in the revoked one's place.

use std::collections::BTreeMap;

use blindnotary_net::{FleetDir, disk};
use blindnotary_trust::{Scope, registrar_in};

use crate::{failure::Failure, files};

pub const FILE: &str = "unfinished.json";
/// How a machine without a network gets to know a leased node.
pub const FETCH_KEYS: &str = "Only the log knows a leased node's keys. Where that is reachable, this command without \
    --offline puts them into DIR/certificates, even without the root key";

/// Each name, with the scope in which all its keys are to be revoked.
pub fn read(fleet: &FleetDir) -> Result<BTreeMap<String, Scope>, Failure> {
    let path = fleet.path().join(FILE);
    if path.exists() {
        files::parse(&path, "file", |text| serde_json::from_str(text))
    } else {
        Ok(BTreeMap::new())
    }
}

/// Adds the leased ones among `revoked`. A retirement takes the place of no theft.
pub fn note(fleet: &FleetDir, revoked: impl IntoIterator<Item = (String, Scope)>) -> Result<(), Failure> {
    let leased = Vec::from_iter(revoked.into_iter().filter(|(name, _)| registrar_in(name).is_some()));
    if leased.is_empty() {
        return Ok(());
    }
    let mut names = read(fleet)?;
    for (name, scope) in leased {
        if scope != Scope::Retired || !names.contains_key(&name) {
            names.insert(name, scope);
        }
    }
    write(fleet, &names)
}

/// Notes that every key which the log knows as `name` is revoked.
pub fn finish(fleet: &FleetDir, name: &str) -> Result<(), Failure> {
    let mut names = read(fleet)?;
    names.remove(name);
    write(fleet, &names)
}

fn write(fleet: &FleetDir, names: &BTreeMap<String, Scope>) -> Result<(), Failure> {
    Ok(disk::write_text(&fleet.path().join(FILE), &format!("{:#}\n", serde_json::json!(names)))?)
}
