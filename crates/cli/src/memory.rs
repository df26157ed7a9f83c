//! What the commands remember between runs.

use std::path::PathBuf;

pub use blindnotary_client::user_state;
use blindnotary_log_client::EpochMemory;
use blindnotary_net::{FleetDir, disk};
use blindnotary_trust::RootKey;

use crate::deploy::authority::Location;

/// The epochs of one fleet's log that this user's commands have seen.
pub fn epochs(root: RootKey) -> EpochMemory {
    EpochMemory::open(root, user_state())
}

/// The epochs that this user has seen, and whoever else has used the operator's folder.
pub fn fleets_epochs(fleet: &FleetDir) -> EpochMemory {
    EpochMemory::open(fleet.root, user_state().into_iter().chain([fleet.path().to_owned()]))
}

/// The places that keep count of signed epochs besides the operator's folder, which may be from a backup.
pub fn places_beside(location: &Location, fleet: &FleetDir) -> Vec<PathBuf> {
    let vault = disk::parent(&location.root_key()).to_owned();
    [vault].into_iter().chain(user_state()).filter(|place| place != fleet.path()).collect()
}

/// The epochs that the holder of the root key has signed or seen.
pub fn roots_epochs(location: &Location, fleet: &FleetDir) -> EpochMemory {
    EpochMemory::open(fleet.root, places_beside(location, fleet).into_iter().chain([fleet.path().to_owned()]))
}
