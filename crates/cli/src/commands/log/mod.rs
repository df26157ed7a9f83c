//! `blindnotary log`

mod archive;
mod backup;
mod check;
mod gone;
mod list;
mod monitor;
mod operate;
mod recover;
mod seats;

use std::{
    io::IsTerminal,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use blindnotary_client::Config;
use blindnotary_log_client::{EpochMemory, Located, LogClient, LogError, Reader, Signed};
use blindnotary_log_tools::{Archive, AuditError};
use blindnotary_trust::{Entry, RootKey, Standing, Trust};
use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::{
    failure::{Failure, Party},
    files, memory,
    operator::{FleetArgs, archive_failure, log_failure},
    output::{Output, escape},
    utc,
};

/// Read or check the issuance log
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print one replica's committed entries, one JSON object a line
    Dump {
        /// The fleet's client.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The replica to read [default: one that a quorum shows to be up to date]
        #[arg(long, value_name = "HOST:PORT")]
        replica: Option<String>,
        /// The first index to print
        #[arg(long, value_name = "INDEX", default_value_t = 0)]
        from: u64,
    },
    /// Recompute the tree, and check signatures, one order on all replicas, and one attestation per session
    Audit {
        /// The fleet's client.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Read these replicas, not the ones in the file
        #[arg(long, value_name = "HOST:PORT")]
        replica: Vec<String>,
        /// Where it remembers what it has checked, so that the next audit reads only what is new
        /// [default: blindnotary/audits/ROOT_KEY in $XDG_STATE_HOME, or else in ~/.local/state]
        #[arg(long, value_name = "DIR")]
        state: Option<PathBuf>,
        /// Read the entries that this archive has from there, and only the rest from the replicas
        #[arg(long, value_name = "ARCHIVE")]
        archive: Option<String>,
        /// Audit only that archive, and ask no replica
        #[arg(long, requires = "archive", conflicts_with = "replica")]
        archive_only: bool,
    },
    /// Audit without pause, report a rollback, a fork or a stalled archive, and have outside witnesses sign checkpoints
    Monitor(monitor::Args),
    /// Keep a copy of the log in a folder or in S3, less than a second behind. It runs until SIGTERM
    Archive(archive::Args),
    /// Bring such a copy up to date once. The log can be restored from it, and a later run copies only what is new
    Backup(backup::Args),
    /// Print each replica's signed-note verifier key, with which a monitor checks /checkpoint
    Keys {
        /// The fleet's client.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Ask these replicas, not the ones in the file
        #[arg(long, value_name = "HOST:PORT")]
        replica: Vec<String>,
    },
    /// Check that the live log holds a proof's attestations, and no revocation that voids them
    Check(check::Args),
    /// Print what one notary attested, one JSON object a line, in order of admission
    List {
        /// The fleet's client.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The notary's name. A registrar's gives all of its notaries, in the log's order, and reads the whole log
        #[arg(long, value_name = "NAME")]
        notary: String,
        /// The first UTC date or time to include [default: the log's beginning]
        #[arg(long, value_name = "TIME", value_parser = utc::parse)]
        since: Option<u64>,
        /// The last UTC date or time to include [default: the log's end]
        #[arg(long, value_name = "TIME", value_parser = utc::parse_end)]
        until: Option<u64>,
        /// The replica to read [default: one that a quorum shows to be up to date]
        #[arg(long, value_name = "HOST:PORT")]
        replica: Option<String>,
    },
    /// Say whether the log would carry on without one replica. The exit code is 75 if it wouldn't
    SafeToStop {
        /// The fleet's client.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The replica's seat
        #[arg(long)]
        seat: u8,
    },
    /// Change the number of the log's seats. It says what to do on the hosts; run it again until it exits with 0
    Seats(seats::Args),
    /// Let a log that waits for a seat go on without it. Entries that only that seat's disk holds are lost
    DeclareGone(gone::Args),
    /// Log lost entries again, marked as recovered, from proofs or from folders that were set aside. Needs the root key
    Recover(recover::Args),
    /// Bring log time back to the replicas' clocks, after most of those jumped ahead and were set right
    ResetTime {
        #[command(flatten)]
        fleet: FleetArgs,
    },
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    match args.command {
        Command::Dump { config, replica, from } => {
            crate::block_on(async { dump(open_reader(&config, replica, output).await?, from, output).await })
        }
        Command::Audit { config, replica, state, archive, archive_only } => crate::block_on(async {
            let (epochs, seats) = match archive_only {
                true => (locate(&config, replica)?.0, Vec::new()),
                false => {
                    locate_now(&config, replica).await.map(|(epochs, located)| (epochs, located.seats))?
                }
            };
            let state = state.map_or_else(|| usual_audit_state(epochs.root()), Ok)?;
            let archive = open_archive(archive.as_deref(), epochs.root())?;
            audit(&epochs, &seats, &state, archive.as_ref(), output).await
        }),
        Command::Monitor(args) => monitor::run(args),
        Command::Archive(args) => archive::run(args),
        Command::Backup(args) => crate::block_on(backup::run(args, output)),
        Command::Keys { config, replica } => crate::block_on(async {
            let (epochs, Located { seats, .. }) = locate_now(&config, replica).await?;
            keys(&epochs, &seats, output).await
        }),
        Command::Check(args) => crate::block_on(check::run(args, output)),
        Command::List { config, notary, since, until, replica } => {
            let period_ms = since.unwrap_or(0)..until.unwrap_or(u64::MAX);
            if period_ms.is_empty() {
                return Err(Failure::usage("--until is before --since"));
            }
            crate::block_on(async {
                list::run(open_reader(&config, replica, output).await?, &notary, period_ms, output).await
            })
        }
        Command::SafeToStop { config, seat } => crate::block_on(async {
            let (epochs, replicas) = locate_unrevoked(&config).await?;
            operate::safe_to_stop(&LogClient::anonymous(&replicas, epochs), seat, output).await
        }),
        Command::Seats(args) => seats::run(args, output),
        Command::DeclareGone(args) => gone::run(args, output),
        Command::Recover(args) => recover::run(args, output),
        Command::ResetTime { fleet } => {
            crate::block_on(async { operate::reset_time(&fleet.open()?.log, output).await })
        }
    }
}

/// The epochs seen under the root key, and the `chosen` replicas or else the file's.
fn locate(path: &Path, chosen: Vec<String>) -> Result<(EpochMemory, Vec<String>), Failure> {
    let invalid = |why: String| Failure::local("config", format!("{}: {why}", path.display()));
    let config = files::parse(path, "config", Config::from_toml)?;
    let root = config.root.parse().map_err(|why| invalid(format!("root: {why}")))?;
    let replicas = if chosen.is_empty() { config.replicas } else { chosen };
    if replicas.is_empty() {
        return Err(invalid("it lists no replicas; name one with --replica".into()));
    }
    Ok((memory::epochs(root), replicas))
}

/// Like [`locate`], for a command that reads each replica itself. The file may be from before a seat moved.
async fn locate_now(path: &Path, chosen: Vec<String>) -> Result<(EpochMemory, Located), Failure> {
    let is_chosen = !chosen.is_empty();
    let (epochs, replicas) = locate(path, chosen)?;
    if is_chosen {
        return Ok((epochs, Located { seats: replicas, revoked: Vec::new() }));
    }
    let located = Reader::follow_moves(&replicas, &epochs).await;
    Ok((epochs, located))
}

/// The epochs, and the file's addresses without those of revoked replicas, for a client that finds the leader.
async fn locate_unrevoked(path: &Path) -> Result<(EpochMemory, Vec<String>), Failure> {
    let (epochs, mut replicas) = locate(path, Vec::new())?;
    let Located { revoked, .. } = Reader::follow_moves(&replicas, &epochs).await;
    replicas.retain(|address| !revoked.contains(address));
    Ok((epochs, replicas))
}

/// The `chosen` replica or else one that is up to date, and the size of its log.
async fn open_reader(
    config: &Path,
    chosen: Option<String>,
    output: &Output,
) -> Result<(Reader, u64), Failure> {
    let (epochs, Located { mut seats, revoked }) =
        locate_now(config, chosen.iter().cloned().collect()).await?;
    let Some(address) = chosen else {
        seats.retain(|address| !revoked.contains(address));
        return Reader::up_to_date(&seats, epochs).await.map_err(|error| {
            Failure::log_unavailable(format_args!(
                "{error}; to read one as it stands, name it with --replica"
            ))
        });
    };
    let reader = Reader::new(&address, epochs);
    let (head, _) = reader.heads().await.map_err(log_failure)?;
    if !reader.status().await.map_err(log_failure)?.state.serves() {
        output.note("This replica doesn't serve, and may lack the newest entries.");
    }
    Ok((reader, head.size))
}

async fn dump((reader, end): (Reader, u64), mut next: u64, output: &Output) -> Result<(), Failure> {
    while next < end {
        let entries = reader.entries(next, end).await.map_err(Failure::log_unavailable)?;
        let lines: Vec<_> =
            entries.iter().zip(next..).map(|(entry, index)| describe(index, entry).to_string()).collect();
        output.line(lines.join("\n"))?;
        next += entries.len() as u64;
    }
    Ok(())
}

fn describe(index: u64, entry: &Entry) -> Value {
    let mut line = match entry {
        Entry::Commitment { session, digest: Standing::DIGEST } => json!({ "id": session }),
        Entry::Commitment { session, digest } => json!({ "session": session, "digest": hex::encode(digest) }),
        Entry::Attestation { session, digest, key_id, signature } => {
            let mut line = json!({ "session": session, "digest": hex::encode(digest), "key_id": key_id });
            line["signature"] = json!(signature.signature);
            if let Some(key_digest) = signature.key_digest {
                line["key_digest"] = hex::encode(key_digest).into();
            }
            line
        }
        Entry::KeyRegistered(key) => {
            json!({ "key_id": key.id(), "notary": key.node().name(), "identity": key.node().key() })
        }
        Entry::KeyRetired { key_id } => json!({ "key_id": key_id }),
        Entry::Revocation(revocation) => json!(revocation),
        Entry::TimeReset { from_ms, to_ms } => json!({ "from_ms": from_ms, "to_ms": to_ms }),
        Entry::Loss(loss) => json!(loss),
        Entry::Reseat(reseat) => json!(reseat),
        Entry::Recovered(recovered) => {
            let mut line = describe(index, &recovered.lost.original());
            if let Some(former_index) = recovered.lost.signed.as_ref().and_then(|it| it.former_index) {
                line["former_index"] = former_index.into();
            }
            line
        }
    };
    line["index"] = index.into();
    line["kind"] = entry.kind().into();
    line
}

/// All or nothing: a monitor that lacked one key would refuse some checkpoints and not others.
async fn keys(epochs: &EpochMemory, replicas: &[String], output: &Output) -> Result<(), Failure> {
    let ask = async |address: &String| {
        let reader = Reader::new(address, epochs);
        Ok((reader.signer().await?, reader.status().await?, reader))
    };
    let answers = try_join_all(replicas.iter().map(ask)).await.map_err(|error: LogError| {
        Failure::log_unavailable(format_args!("{error}; to leave it out, name the others with --replica"))
    })?;
    let invalid = |error| Failure::new("log_invalid", Party::Log, error);
    let mut trust = Trust::new(epochs.root());
    trust
        .add_revocations(answers.iter().flat_map(|(_, status, _)| status.revocations.clone()))
        .map_err(invalid)?;
    // A replica that has missed a loss will sign for the new tree once it has caught up.
    let furthest = answers.iter().max_by_key(|(_, status, _)| (status.term, status.size));
    let (.., reader) = furthest.ok_or_else(|| Failure::usage("no replica is named"))?;
    let Signed { checkpoint, cosignatures } = reader.signed().await.map_err(Failure::log_unavailable)?;
    checkpoint.verify(&epochs.root(), &cosignatures).map_err(invalid)?;
    let (tree, roster, cluster) =
        (cosignatures.origin, cosignatures.roster(), cosignatures[0].replica.cluster());
    let mut lines = Vec::new();
    let mut keys = Vec::new();
    for (address, (signer, status, _)) in replicas.iter().zip(&answers) {
        // A change of seats is adding it, or has taken it away.
        if status.seat >= cluster.replicas {
            continue;
        }
        let replica = signer.as_ref().filter(|signer| signer.roster() == roster).ok_or_else(|| {
            Failure::log_unavailable(format_args!(
                "{address} has no key that signs for {roster}. Complete any change of seats, or name the others with \
                 --replica"
            ))
        })?;
        trust.check_standing(replica).map_err(invalid)?;
        let key = replica.note_verifier_key(tree);
        keys.push(json!({ "addr": address, "name": replica.name(), "seat": replica.seat(), "key": key }));
        lines.push(key);
    }
    let (origin, prefix) = (tree.line(cluster), tree.prefix());
    let quorum = cluster.quorum();
    if !output.is_json() {
        output.note(format_args!(
            "A checkpoint of {origin} needs signatures from {quorum} of {} seats. It is served at {prefix}/checkpoint.",
            cluster.replicas
        ));
    }
    output.result(
        &json!({ "origin": origin, "prefix": prefix, "quorum": quorum, "keys": keys }),
        lines.join("\n"),
    )
}

/// The folder in which this user's audits of one fleet remember their work.
fn usual_audit_state(root: RootKey) -> Result<PathBuf, Failure> {
    let why = "this user has no home folder; name a folder for the audit with --state";
    Ok(memory::user_state().ok_or_else(|| Failure::local("audit_state", why))?.join(format!("audits/{root}")))
}

fn open_archive(place: Option<&str>, root: RootKey) -> Result<Option<Archive>, Failure> {
    place.map(|place| Archive::new(place, root).map_err(|error| archive_failure(place, error))).transpose()
}

fn audit_failure(error: AuditError) -> Failure {
    match error {
        AuditError::State(why) => Failure::local("audit_state", why),
        AuditError::Incomplete(error) => Failure::log_unavailable(error),
        AuditError::Violation(why) => Failure::new("log_invalid", Party::Log, why).with("valid", false),
    }
}

async fn audit(
    epochs: &EpochMemory,
    replicas: &[String],
    state: &Path,
    archive: Option<&Archive>,
    output: &Output,
) -> Result<(), Failure> {
    let mut reported = Instant::now();
    let progress = |done, total| {
        if reported.elapsed() > Duration::from_secs(5) && std::io::stderr().is_terminal() {
            reported = Instant::now();
            output.note(format_args!("Checked {done} of {total} entries"));
        }
    };
    let audit = match archive.filter(|_| replicas.is_empty()) {
        Some(archive) => blindnotary_log_tools::audit_archive(state, archive, epochs.root(), progress).await,
        None => blindnotary_log_tools::audit_with(state, replicas, epochs, archive, progress).await,
    };
    let audit = audit.map_err(audit_failure)?;
    let size = audit.head.size;
    let hash = hex::encode(audit.head.root);
    let mut text =
        format!("The log is in order: {size} entries, {} of them cosigned\nTree hash {hash}", audit.cosigned);
    text.extend(audit.kinds.iter().map(|(kind, count)| format!("\n  {kind:<24}{count}")));
    if audit.resumed_at > 0 {
        text += &format!(
            "\nThe first {} were checked by earlier audits, and are still in the tree (see {})",
            audit.resumed_at,
            state.display()
        );
    }
    if let Some(archived) = audit.archived.filter(|archived| *archived < audit.cosigned) {
        text += &format!("\nThe archive has only the first {archived}");
    }
    let mut checked = Vec::new();
    for (address, outcome) in &audit.replicas {
        let (line, value) = match outcome {
            Ok(size) => (format!("agrees on {size} entries"), json!({ "addr": address, "entries": size })),
            Err(why) => {
                (format!("was NOT checked: {why}"), json!({ "addr": address, "error": why.to_string() }))
            }
        };
        text += &format!("\nReplica {}", escape(&format!("{address} {line}")));
        checked.push(value);
    }
    let value = json!({
        "valid": true, "entries": size, "cosigned": audit.cosigned, "root": hash, "kinds": audit.kinds,
        "replicas": checked, "resumed_at": audit.resumed_at, "archived": audit.archived,
    });
    output.result(&value, text)
}
