//! `blindnotary log recover`

mod intake;
mod pace;
mod tally;
mod unconfirmed;

use std::path::{Path, PathBuf};

use blindnotary_log_client::{LostInterval, Reader};
use blindnotary_log_tools::{Archive, LostSource, LostSourceError};
use blindnotary_net::FleetDir;
use blindnotary_proof::FleetAttestations;
use blindnotary_trust::{Epoch, Restore, RootKey, Trust};
use rayon::prelude::*;

use self::{intake::Intake, unconfirmed::Unconfirmed};
use crate::{
    commands::revoke::{deadline, invalid, publish_to},
    deploy::{
        self,
        authority::{Authority, Location, write_trust},
    },
    failure::{Failure, Party},
    files,
    operator::log_failure,
    output::Output,
    utc,
};

#[derive(clap::Args)]
pub struct Args {
    /// Proofs, archives and folders: a replica's forked/, damaged/, lost/ or overwritten/, or a data folder that no replica runs on
    #[arg(required = true, value_name = "PATH")]
    sources: Vec<PathBuf>,
    #[command(flatten)]
    location: Location,
    /// Take sessions from this UTC date or time on too [default: those of the losses that the log has noted]
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    since: Option<u64>,
    /// Take sessions up to this UTC date or time too, if the lost history went on that long or its clocks were ahead
    #[arg(long, value_name = "TIME", value_parser = utc::parse_end)]
    until: Option<u64>,
    /// Take attestations that no source knows to be confirmed too. Name every proof first, since this can't be undone
    #[arg(long)]
    unconfirmed: bool,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let authority = Authority::open(&args.location)?;
    crate::block_on(recover(&args, &authority, output))
}

/// Every step can be repeated, so a run that is cut off is finished by the next.
async fn recover(args: &Args, authority: &Authority, output: &Output) -> Result<(), Failure> {
    let fleet = &authority.fleet;
    let log = deploy::operator_log(fleet)?;
    let mut noted = log.lost_intervals(deadline()).await.map_err(log_failure)?;
    let status = log.status(deadline()).await.map_err(log_failure)?;
    if let Some(restore) = crate::memory::fleets_epochs(fleet).latest().as_ref().and_then(Epoch::restore) {
        reach_signature(&mut noted, restore);
    }
    let mut trust = authority.trust()?;
    trust.add_revocations(status.revocations.clone()).map_err(invalid)?;

    // A revocation in any source holds for all of them, so each is opened before any entry is logged.
    let (mut proofs, mut folders, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    let paths = args.sources.iter().flat_map(|path| LostSource::layers(path));
    let (copies, files): (Vec<_>, Vec<_>) = paths.partition(|path| path.is_dir() || Archive::is_at(path));
    // A bad source holds up no other.
    for opened in open_proofs(&files, fleet.root) {
        opened.map_or_else(|failure| failures.push(failure), |proof| proofs.push(proof));
    }
    for path in copies {
        for opened in open_copy(&path, fleet, &mut trust).await {
            opened
                .map_or_else(|failure| failures.push(failure), |folder| folders.push((path.clone(), folder)));
        }
    }
    folders.sort_by_key(|(path, folder)| (LostSource::is_overwritten(path), folder.has_strays()));
    let intervals = with_declared(noted, args.since, args.until.map(|end_ms| end_ms - 1))?;
    let mut intake = Intake::new(&log, authority, intervals, status, trust);
    intake.declared_ms = args.since;
    intake.is_signer_slow = deploy::root_key::command_file(&args.location).is_some();
    // A proof has its receipt, whereas a folder's last batches may never have been confirmed.
    intake.tally.unchecked.extend(proofs.iter().flat_map(|it| &it.unchecked).map(|other| other.session));
    intake.take_proofs(&Vec::from_iter(proofs.into_iter().flat_map(|it| it.own))).await?;
    let mut unconfirmed = Vec::new();
    for (path, mut folder) in folders {
        while let Some(mut found) = folder.next().await.unwrap_or_else(|error| {
            failures.push(source_failure(&path, error));
            None
        }) {
            if LostSource::is_overwritten(&path) {
                found.entries.retain(|lost| intake.approves(lost));
            }
            intake.tally.invalid += found.keyless;
            intake.meet(&found.notaries).await?;
            let retired = std::mem::take(&mut found.retired);
            if found.is_confirmed {
                intake.take_part(found, folder.signers()).await?;
            } else {
                unconfirmed.push((found, folder.signers()));
            }
            intake.retire(&retired).await?;
        }
    }
    // A cheating notary may have given a deposed leader another digest than the one that a later source saw confirmed.
    let entries = unconfirmed.iter().flat_map(|(part, _)| &part.entries);
    intake.unconfirmed = Some(Unconfirmed::of(entries, args.unconfirmed));
    for (part, signers) in unconfirmed {
        intake.take_part(part, signers).await?;
    }
    let (trust, tally) = intake.finish();
    let published = if trust.revocations().is_empty() {
        Ok(())
    } else {
        write_trust(fleet, &trust)?;
        publish_to(fleet, &authority.register).await
    };
    failures.extend(published.err());
    tally.report(failures, output)
}

/// Adds a folder's revocations to `trust`. An archive may hold several sources.
async fn open_copy(path: &Path, fleet: &FleetDir, trust: &mut Trust) -> Vec<Result<LostSource, Failure>> {
    let epochs = crate::memory::fleets_epochs(fleet);
    let live = match Reader::up_to_date(&fleet.replicas, epochs).await {
        Ok((live, _)) => live,
        Err(error) => return vec![Err(log_failure(error))],
    };
    let take = |folder: Result<LostSource, _>| {
        let folder = folder.map_err(|error| source_failure(path, error))?;
        trust.add_revocations(folder.revocations()).map_err(|error| unreadable(path, error))?;
        Ok(folder)
    };
    LostSource::open_all(path, fleet.root, &live).await.into_iter().map(take).collect()
}

/// Checks them on every core, since a lost minute may have thousands.
fn open_proofs(files: &[PathBuf], root: RootKey) -> Vec<Result<FleetAttestations, Failure>> {
    let open = |path: &PathBuf| {
        let proof = files::read(path, blindnotary_proof::MAX_FILE)?;
        // Revocations are left to the intake, and the dates of retirements are what may have to move.
        blindnotary_proof::fleet_attestations(&proof, &Trust::new(root))
            .map_err(|error| unreadable(path, error))
    };
    files.par_iter().map(open).collect()
}

/// Has the loss of `restore` last until the root signed that. The log dates its end by the new hosts' clocks, which may be slow.
fn reach_signature(noted: &mut [LostInterval], restore: &Restore) {
    if let Some(loss) = noted.iter_mut().rfind(|it| it.since_ms <= restore.copy_ends_ms) {
        loss.until_ms = loss.until_ms.max(restore.signed_ms);
    }
}

/// The losses that the log has noted, and any that the root's holder has declared. An end that is left out is the last
/// loss's.
fn with_declared(
    mut intervals: Vec<LostInterval>,
    since_ms: Option<u64>,
    until_ms: Option<u64>,
) -> Result<Vec<LostInterval>, Failure> {
    if since_ms.or(until_ms).is_some() {
        let last = intervals.last();
        let ends = since_ms.or(last.map(|it| it.since_ms)).zip(until_ms.or(last.map(|it| it.until_ms)));
        let (since_ms, until_ms) = ends
            .ok_or_else(|| Failure::usage("the log has noted no loss, so give both --since and --until"))?;
        if until_ms < since_ms {
            let [since, until] = [since_ms, until_ms].map(utc::spell);
            return Err(Failure::usage(format!(
                "the time would end at {until}, before it begins at {since}"
            )));
        }
        let revocations = intervals.iter().rfind(|it| it.since_ms <= since_ms).map_or(0, |it| it.revocations);
        intervals.push(LostInterval { since_ms, until_ms, revocations });
    }
    Ok(intervals)
}

fn source_failure(path: &Path, error: LostSourceError) -> Failure {
    match error {
        LostSourceError::Log(error) => log_failure(error),
        LostSourceError::Folder(_) => unreadable(path, error),
    }
}

fn unreadable(path: &Path, why: impl std::fmt::Display) -> Failure {
    Failure::new("source", Party::Local, format!("{}: {why}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_restores_own_loss_is_stretched_and_only_to_the_roots_signature() {
        let after = |signed_ms| {
            let interval = |(since_ms, until_ms)| LostInterval { since_ms, until_ms, revocations: 0 };
            let mut noted = [(10, 20), (30, 40), (50, 60)].map(interval);
            let checkpoint = blindnotary_trust::Checkpoint { size: 0, root: [0; 32] };
            reach_signature(&mut noted, &Restore { checkpoint, copy: 0, copy_ends_ms: 35, signed_ms });
            noted.map(|it| it.until_ms)
        };
        assert_eq!([38, 45].map(after), [[20, 40, 60], [20, 45, 60]]);
    }
}
