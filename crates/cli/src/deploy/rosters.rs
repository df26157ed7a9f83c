//! What the root makes for a change of the log's seats.
//!
//! ```text
//! rosters/N/seat-S/       the key of a seat that stays, to be moved to its host
//! rosters/N/change.json   the change, signed
//! ```

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_log::roster_key_file;
use blindnotary_log_client::{EpochMemory, Reader};
use blindnotary_net::{Credentials, FileError, FleetDir, disk};
use blindnotary_trust::{Certificate, Epoch, EpochId, Reseat, Revocation, Role, Root, Roster, Scope, Trust};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::authority::{node_dir, recover_record};
use super::root_key::unsigned;
use crate::{failure::Failure, files, memory::fleets_epochs};

/// How long each replica has to answer.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// All that a change needs from the root key.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedChange {
    pub record: Reseat,
    /// The same for each epoch that was signed and not seen to begin. An unconnected machine never sees that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    in_later_epochs: Vec<Reseat>,
    /// For the keys of earlier rosters. They mustn't be published until the change is complete.
    pub retirements: Vec<Revocation>,
}

/// The latest roster that has a certificate in the folder, and its number of seats. The log may have yet to pass to it.
pub fn latest(fleet: &FleetDir) -> (Roster, u8) {
    let later = fleet.certificates(|member| member.roster() != Roster::FOUNDING);
    let latest = later.iter().map(|replica| (replica.roster(), replica.cluster().replicas)).max();
    latest.unwrap_or((Roster::FOUNDING, fleet.replicas.len().try_into().unwrap_or(0)))
}

/// Whether the number of `roster` was signed twice, as a folder from a backup may do.
pub fn has_rival(fleet: &FleetDir, roster: Roster) -> bool {
    !fleet
        .certificates(|member| member.roster().number == roster.number && member.roster() != roster)
        .is_empty()
}

/// Keeps the certificates of the replicas that answer, since the folder may be from before the last change. Asking also
/// tells the folder the log's epoch. Returns the addresses of the log's seats, as far as those certificates allow for.
pub async fn learn_holders(fleet: &FleetDir) -> Result<Vec<String>, Failure> {
    let epochs = fleets_epochs(fleet);
    let ask = async |address: &String| {
        timeout(PATIENCE, Reader::new(address, &epochs).certificate()).await.ok()?.ok()
    };
    let mut seats = Reader::follow_moves(&fleet.replicas, &epochs).await.seats;
    let holders = Vec::from_iter(join_all(seats.iter().map(ask)).await.into_iter().flatten());
    holders.iter().try_for_each(|holder| recover_record(fleet, holder))?;
    seats.truncate(holders.iter().map(|holder| holder.cluster().replicas.into()).max().unwrap_or(0));
    Ok(seats)
}

/// The keys of other rosters that changes of seats have put on one host with that of `member`.
pub fn keys_beside(fleet: &FleetDir, member: &Certificate) -> Vec<Certificate> {
    let Some(seat) = member.seat() else { return Vec::new() };
    let follows = |later: &Certificate, earlier: &Certificate| {
        later.roster().number > earlier.roster().number
            && later.name() == key_name(later.roster().number, seat)
    };
    fleet.certificates(|it| it.seat() == Some(seat) && (follows(it, member) || follows(member, it)))
}

/// The name of the key that the latest change of seats has put beside that of `member`, if the folder knows of the change and
/// not of the key.
pub fn unknown_key_beside(fleet: &FleetDir, trust: &Trust, member: &Certificate) -> Option<String> {
    let (seat, number) = (member.seat()?, trust.roster().max(latest(fleet).0).number);
    let name = key_name(number, seat);
    let accounts_for_seat = |it: &Certificate| {
        let has_left = it.roster().number > member.roster().number && it.cluster().replicas <= seat;
        has_left || it.roster().number == number && it.seat() == Some(seat)
    };
    let is_known = !fleet.certificates(accounts_for_seat).is_empty()
        || trust.revocations().iter().any(|it| it.name == name);
    (!is_known).then_some(name)
}

/// The name of the key that the change to the roster of this `number` gives to `seat`.
pub(super) fn key_name(number: u32, seat: u8) -> String {
    format!("seat-{seat}-roster-{number}")
}

/// The folder with all that was made for `roster`.
pub fn folder(fleet: &FleetDir, roster: Roster) -> PathBuf {
    fleet.path().join("rosters").join(roster.number.to_string())
}

fn key_file(fleet: &FleetDir, roster: Roster, seat: u8) -> PathBuf {
    roster_key_file(&folder(fleet, roster).join(format!("seat-{seat}")), roster)
}

impl SignedChange {
    fn path(fleet: &FleetDir, roster: Roster) -> PathBuf {
        folder(fleet, roster).join("change.json")
    }

    /// The change to `roster`, if it has been signed.
    pub fn read(fleet: &FleetDir, roster: Roster) -> Result<Option<Self>, Failure> {
        let path = Some(Self::path(fleet, roster)).filter(|path| path.exists());
        let signed = path.map(|path| files::parse(&path, "file", |text| serde_json::from_str::<Self>(text)));
        Ok(signed.transpose()?.filter(|signed| signed.record.roster == roster))
    }

    /// Gives each seat that stays a key in the roster of `root`, unless it has one, and signs the change to that roster.
    pub fn sign(fleet: &FleetDir, root: &Root, epochs: &EpochMemory) -> Result<Self, Failure> {
        fleet.check_certificates()?;
        let (own, former): (Vec<_>, Vec<_>) = fleet
            .certificates(|member| member.seat().is_some())
            .into_iter()
            .partition(|it| it.roster() == root.roster());
        for seat in (0..root.seats()).take(fleet.replicas.len()) {
            give_key(fleet, root, seat, &own)?;
        }
        let sign = |epoch: Option<&Epoch>| root.sign_reseat(epoch.map(Epoch::id)).map_err(unsigned);
        let retire =
            |it: &Certificate| root.sign_revocation(it.name(), it.key(), Scope::Retired).map_err(unsigned);
        let change = Self {
            record: sign(epochs.latest().as_ref())?,
            in_later_epochs: epochs.signed_since().iter().map(Some).map(sign).collect::<Result<_, _>>()?,
            retirements: former.iter().map(retire).collect::<Result<_, _>>()?,
        };
        disk::write_text(&Self::path(fleet, root.roster()), &format!("{:#}\n", serde_json::json!(change)))?;
        Ok(change)
    }

    /// The record that was signed for `epoch`, or else the first.
    pub fn record_for(&self, epoch: Option<EpochId>) -> &Reseat {
        self.in_later_epochs.iter().find(|record| record.parent == epoch).unwrap_or(&self.record)
    }

    /// Deletes the folder's copies of the retired keys, and of the new ones, which their hosts have shown by now.
    pub fn erase_copies(&self, fleet: &FleetDir) -> Result<(), FileError> {
        let rosters =
            fleet.certificates(|member| member.seat().is_some() && member.roster() <= self.record.roster);
        for replica in rosters {
            erase(key_file(fleet, replica.roster(), replica.seat().unwrap_or(0)))?;
            if replica.roster() != self.record.roster {
                erase(node_dir(fleet.path(), replica.name()).join(Credentials::KEY_FILE))?;
            }
        }
        Ok(())
    }
}

/// The key is written first and its certificate last. A crash before the record between them leaves a key that nobody can
/// use, and one after it leaves a certificate that the next run copies.
fn give_key(fleet: &FleetDir, root: &Root, seat: u8, certified: &[Certificate]) -> Result<(), Failure> {
    let (name, path) = (key_name(root.roster().number, seat), key_file(fleet, root.roster(), seat));
    let certificate = match certified.iter().find(|replica| replica.name() == name) {
        Some(certificate) if path.exists() => certificate.clone(),
        _ if certified.iter().any(|replica| replica.seat() == Some(seat)) => return Ok(()),
        _ => {
            let identity = root.enroll(&name, Role::Replica, Some(seat)).map_err(unsigned)?;
            erase(path.clone())?;
            erase_uncertified(disk::parent(&path))?;
            disk::write_key(&path, identity.secret())?;
            recover_record(fleet, identity.certificate())?;
            identity.certificate().clone()
        }
    };
    Ok(Credentials::write_certificate(&path.with_extension("cert"), &certificate)?)
}

/// A run that was cut off drew another nonce for its roster. Its key would keep a replica from starting.
fn erase_uncertified(folder: &Path) -> Result<(), FileError> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path());
    let keys = files.filter(|file| file.extension().is_some_and(|it| it == "key"));
    keys.filter(|key| matches!(key.with_extension("cert").try_exists(), Ok(false))).try_for_each(erase)
}

fn erase(path: PathBuf) -> Result<(), FileError> {
    match fs::remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.map_err(FileError::at(&path)),
    }
}
