//! `blindnotary restore`

use std::{
    collections::{BTreeSet, HashSet},
    path::PathBuf,
    time::Duration,
};

use blindnotary_log_client::{EpochMemory, Reader, write_epoch};
use blindnotary_log_tools::{Description, check_leftovers};
use blindnotary_trust::{Trust, registrar_in};
use futures::future::join_all;
use serde_json::json;

use crate::{
    deploy::authority::{Authority, Location, mend_trust},
    failure::{Failure, Party},
    files, memory,
    output::Output,
    utc,
};

const PATIENCE: Duration = Duration::from_secs(3);
/// How far beyond its own knowledge the root follows a number that it is told. A mistyped one mustn't use them all up.
const MAX_LEAP: u32 = 100;

/// Sign a restore of the log from one copy, as its next epoch. For a log that lost most of its disks
///
/// Put the copy on every seat, and run `replica --describe` there. Afterwards run `replica --adopt` there.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// The files that `replica --describe` wrote, one from each seat that has a host
    #[arg(required = true, value_name = "DESCRIPTION")]
    descriptions: Vec<PathBuf>,
    /// Give up this epoch, the highest that was ever signed, though the copy is from an earlier one
    #[arg(long, value_name = "NUMBER")]
    abandon: Option<u32>,
    /// Don't ask the replicas whether they have stopped, or which epochs they have seen
    #[arg(long)]
    offline: bool,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let authority = Authority::open(&args.location)?;
    let trust = authority.trust()?;
    let copies = read_descriptions(&args.descriptions, &trust)?;
    let copy = &copies[0];
    let fleet = &authority.fleet;
    if copy.root != fleet.root {
        return Err(Failure::local("description", "that is a copy of another fleet's log"));
    }
    let (published, own) = (trust.roster(), authority.root().roster());
    if published.supersedes(own) {
        let why = format!(
            "this folder is from before the log passed to {published}, so lenders would refuse what its keys sign. \
             Copy that roster's certificates from the hosts into DIR/certificates, or make the next roster with \
             `blindnotary log seats COUNT --offline`"
        );
        return Err(Failure::local("description", why));
    }
    let seen = memory::roots_epochs(&args.location, fleet);
    if !args.offline {
        crate::block_on(check_stopped(&fleet.replicas, &seen))?;
    }
    let number = next_number(seen.highest_number(), &copies, args.abandon)?;
    let folders = Vec::from_iter(BTreeSet::from_iter(copies.iter().map(|copy| copy.folder)));
    let quorum = usize::from(authority.root().seats()) / 2 + 1;
    if folders.len() < quorum {
        return Err(Failure::usage(format!(
            "an epoch needs at least {quorum} folders, and those files describe {}; run `replica --describe` on every seat",
            folders.len()
        )));
    }
    check_earlier_hosts(&authority, &trust, &copies)?;
    let epoch = authority
        .root()
        .sign_restore(number, copy.to_restore(crate::now().as_millis() as u64), folders)
        .map_err(crate::deploy::root_key::unsigned)?;
    let path = fleet.path().join(format!("epochs/{number}.toml"));
    // The copy may lack a revocation, and the command that publishes it again may run without the root key's copies.
    mend_trust(fleet, &authority.register)?;
    // Nobody sees the record before it is counted, so a crash wastes a number at worst.
    EpochMemory::open(fleet.root, memory::places_beside(&args.location, fleet)).keep_signed(&epoch);
    // A key that the folder doesn't know may be a replica's, unless it was leased. Those are left to `revoke --publish`,
    // which looks for the name's other keys only while the log lacks the revocation.
    let others: HashSet<_> = fleet.certificates(|it| it.seat().is_none()).iter().map(|it| it.key()).collect();
    let carried =
        trust.revocations().iter().filter(|it| !others.contains(&it.key) && registrar_in(&it.name).is_none());
    write_epoch(&path, &epoch, carried.cloned().collect())?;
    let (entries, until, file) = (copy.checkpoint.size, utc::spell(copy.ends_ms), path.display().to_string());
    output.result(
        &json!({ "epoch": number, "id": epoch.id(), "file": file, "entries": entries, "until": until }),
        format_args!(
            "Epoch {number} goes on from {entries} entries, up to {until}.\n\
             On each seat that you described, run `blindnotary replica --config FILE --adopt` with {file}."
        ),
    )
}

/// Reads the files at `paths`, which must all describe one copy.
fn read_descriptions(paths: &[PathBuf], trust: &Trust) -> Result<Vec<Description>, Failure> {
    let read = |path: &PathBuf| files::parse(path, "description", |text| serde_json::from_str(text));
    let copies: Vec<Description> = paths.iter().map(read).collect::<Result<_, _>>()?;
    let copy = &copies[0];
    for (path, other) in paths.iter().zip(&copies) {
        if (other.root, other.epoch, other.to_restore(0)) != (copy.root, copy.epoch, copy.to_restore(0)) {
            let why = format!(
                "{} and {} describe different copies; put the one that `replica --compare` chooses on every seat",
                paths[0].display(),
                path.display()
            );
            return Err(Failure::local("description", why));
        }
        // The copy may lack the revocation, so the restored log would let that key sign.
        if let Some(revoked) = trust.revocations().iter().find(|it| Some(it.key) == other.key) {
            let why = format!(
                "{} is from {}, which is {}, so lenders would refuse what it signs. Enroll a new key for that seat, \
                 and describe its copy again",
                path.display(),
                revoked.name,
                revoked.scope
            );
            return Err(Failure::local("description", why));
        }
    }
    Ok(copies)
}

/// Fails if the hosts that gave none of `copies` could carry on the earlier history.
fn check_earlier_hosts(authority: &Authority, trust: &Trust, copies: &[Description]) -> Result<(), Failure> {
    let fleet = &authority.fleet;
    // The folder may be from a backup, and lack the certificate of a later host.
    authority.register.regain_replicas(fleet, ..=authority.root().roster().number)?;
    fleet.check_certificates()?;
    let revoked: HashSet<_> = trust.revocations().iter().map(|it| it.key).collect();
    let live = fleet.certificates(|member| member.seat().is_some() && !revoked.contains(&member.key()));
    check_leftovers(copies, &live).map_err(|error| Failure::local("earlier_hosts", error))
}

/// Asking also adds the replicas' epochs to `seen`.
async fn check_stopped(replicas: &[String], seen: &EpochMemory) -> Result<(), Failure> {
    let serves = async |address: &String| {
        let status = seen.within(PATIENCE, Reader::new(address, seen).status()).await;
        matches!(status, Some(Ok(status)) if status.state.serves())
    };
    let serving =
        replicas.iter().zip(join_all(replicas.iter().map(serves)).await).find(|(_, serves)| *serves);
    let Some((address, _)) = serving else { return Ok(()) };
    let why = format!(
        "the log still serves at {address}, and a restore would lose what it confirms; stop every replica, and \
         choose a copy with `replica --compare`"
    );
    Err(Failure::new("log_serves", Party::Log, why))
}

/// The number after all that are known. `signed` is the highest for which a record is at hand.
fn next_number(signed: u32, copies: &[Description], abandon: Option<u32>) -> Result<u32, Failure> {
    let copy = &copies[0];
    let seen = copies.iter().map(|copy| copy.highest_epoch).fold(copy.epoch, u32::max);
    let highest = signed.max(seen).max(abandon.unwrap_or(0));
    if highest - signed > MAX_LEAP {
        return Err(Failure::usage(format!(
            "epoch {highest} is far beyond {signed}, the last that is known here; put its file into DIR/epochs"
        )));
    }
    if copy.epoch < highest && abandon != Some(highest) {
        let why = format!(
            "epoch {highest} has been signed, and this copy is from epoch {}. If you only lack its file, use that \
             from DIR/epochs. To give up all that was logged in it, pass --abandon {highest}",
            copy.epoch
        );
        return Err(Failure::local("later_epoch", why));
    }
    highest.checked_add(1).ok_or_else(|| Failure::usage("there is no higher epoch"))
}
