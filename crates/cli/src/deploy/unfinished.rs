//! `unfinished.json`: the leased names that were revoked, and whose keys the log hasn't listed since.
//!
//! A leased node draws a new key at each start, which only the log learns. So the root may have revoked only the name's
//! earlier keys. Once the log has been asked, the name is free for the process that starts in the revoked one's place.

use std::collections::{BTreeMap, HashSet};

use blindnotary_net::{FleetDir, disk};
use blindnotary_trust::{Revocation, Scope, registrar_in};
use serde::{Serialize, de::DeserializeOwned};

use super::register::Register;
use crate::{failure::Failure, files};

pub const FILE: &str = "unfinished.json";
/// Holds the revocations that came from another folder, which may have finished them long ago.
const CARRIED_FILE: &str = ".carried.json";
/// Holds the thefts that were checked for keys which the log knew before them.
const EXAMINED_FILE: &str = ".examined.json";
/// How a machine without a network gets to know a leased node.
pub const FETCH_KEYS: &str = "Only the log knows a leased node's keys. Where that is reachable, this command without \
    --offline puts them into DIR/certificates, even without the root key";

/// Each name, with the scope in which all its keys are to be revoked.
pub fn read(fleet: &FleetDir) -> Result<BTreeMap<String, Scope>, Failure> {
    load(fleet, FILE)
}

/// Keeps the leased names' among `revocations`, which this folder didn't sign, for [`note_carried`].
pub fn carry(fleet: &FleetDir, revocations: impl Iterator<Item = Revocation>) -> Result<(), Failure> {
    let leased = Vec::from_iter(revocations.filter(|it| registrar_in(&it.name).is_some()));
    if leased.is_empty() {
        return Ok(());
    }
    let mut carried: Vec<Revocation> = load(fleet, CARRIED_FILE)?;
    carried.extend(leased);
    write(fleet, CARRIED_FILE, &carried)
}

/// Adds the carried revocations that aren't `logged`, unless `register` has them as finished.
///
/// Call it before the log is given any. After a crash it can be repeated.
pub fn note_carried(fleet: &FleetDir, register: &Register, logged: &[Revocation]) -> Result<(), Failure> {
    let carried: Vec<Revocation> = load(fleet, CARRIED_FILE)?;
    if carried.is_empty() {
        return Ok(());
    }
    let is_new = |it: &Revocation| !logged.iter().any(|old| old.key == it.key && old.scope == it.scope);
    let new = carried.into_iter().filter(|it| is_new(it) && !register.is_finished(it));
    note(fleet, new.map(|it| (it.name, it.scope)))?;
    write(fleet, CARRIED_FILE, &Vec::<Revocation>::new())
}

/// The thefts of leased names among `revocations` that this folder has yet to hold against the log.
pub fn unexamined(fleet: &FleetDir, revocations: &[Revocation]) -> Result<Vec<Revocation>, Failure> {
    let examined: HashSet<Revocation> = load(fleet, EXAMINED_FILE)?;
    let thefts =
        revocations.iter().filter(|it| it.scope != Scope::Retired && registrar_in(&it.name).is_some());
    Ok(thefts.filter(|it| !examined.contains(it)).cloned().collect())
}

/// Call it once the names of any `thefts` that have missed a key are [noted](note).
pub fn note_examined(fleet: &FleetDir, mut thefts: Vec<Revocation>) -> Result<(), Failure> {
    if thefts.is_empty() {
        return Ok(());
    }
    thefts.append(&mut load(fleet, EXAMINED_FILE)?);
    write(fleet, EXAMINED_FILE, &thefts)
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
    write(fleet, FILE, &names)
}

/// Notes that every key which the log knows as `name` is revoked.
pub fn finish(fleet: &FleetDir, name: &str) -> Result<(), Failure> {
    let mut names = read(fleet)?;
    names.remove(name);
    write(fleet, FILE, &names)
}

fn load<T: DeserializeOwned + Default>(fleet: &FleetDir, file: &str) -> Result<T, Failure> {
    let path = fleet.path().join(file);
    if path.exists() {
        files::parse(&path, "file", |text| serde_json::from_str(text))
    } else {
        Ok(T::default())
    }
}

fn write(fleet: &FleetDir, file: &str, contents: &impl Serialize) -> Result<(), Failure> {
    Ok(disk::write_text(&fleet.path().join(file), &format!("{:#}\n", serde_json::json!(contents)))?)
}
