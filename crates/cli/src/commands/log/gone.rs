//! `blindnotary log declare-gone`

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_log_client::{GoneError, LogClient, Needs, Reader, Survey, check_abandoned};
use blindnotary_net::FleetDir;
use blindnotary_trust::{GoneSeats, GoneWord};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    deploy::authority::{Authority, Location},
    failure::{Failure, Party},
    files,
    output::Output,
    utc,
};

/// How long each replica has to answer.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a replica may take to act on the word.
const HEEDING: Duration = Duration::from_secs(5);
/// How long the log has to resume. Its replicas may have many entries to apply first.
const RESUMING: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("step").required(true))]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// A seat that the log waits for, and whose disk is lost. Name each one
    #[arg(long, group = "step")]
    seat: Vec<u8>,
    /// Only print what must be signed, for a root key on a machine that can't reach the log
    #[arg(long, conflicts_with_all = ["sign", "deliver", "root_key"])]
    describe: bool,
    /// Only sign what --describe printed, and print the word. Needs no network
    #[arg(long, value_name = "FILE", group = "step")]
    sign: Option<PathBuf>,
    /// Only hand the replicas the word that --sign printed. Needs no root key
    #[arg(long, value_name = "FILE", group = "step", conflicts_with = "root_key")]
    deliver: Option<PathBuf>,
    /// Go on though the replicas' clocks disagree with this machine's, which you have checked. Log time may follow it
    #[arg(long, conflicts_with_all = ["sign", "deliver"])]
    clock_is_right: bool,
    /// Go on though this later epoch was signed. No data folder that has adopted it may ever start again
    #[arg(long, value_name = "NUMBER")]
    abandon: Option<u32>,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    if let Some(path) = &args.sign {
        let gone: GoneSeats = read(path)?;
        output.note(format_args!("This gives up whatever only the disks of seats {:?} hold.", gone.seats));
        return output.json_line(&sign(&args, gone)?);
    }
    let fleet = FleetDir::load(&args.location.dir)?;
    let signed: Option<GoneWord> = args.deliver.as_deref().map(read).transpose()?;
    let epochs = crate::memory::fleets_epochs(&fleet);
    crate::block_on(async {
        let replicas = Reader::follow_moves(&fleet.replicas, &epochs).await.seats;
        let survey = Survey::take(&replicas, &epochs, PATIENCE).await.abandoning(args.abandon);
        let word = match signed {
            Some(word) => word,
            None if args.describe => return output.json_line(&propose(&args, &survey).await?),
            None => sign(&args, propose(&args, &survey).await?)?,
        };
        let taken_by = survey.deliver(&word).await.map_err(refused)?;
        let log = LogClient::anonymous(&replicas, &epochs);
        let outcome = tokio::select! {
            status = log.status(Instant::now() + RESUMING) => status.map_err(|error| error.to_string()),
            advice = await_another_wait(&log) => Err(advice),
        };
        let status = outcome.map_err(|why| {
            Failure::log_unavailable(format_args!(
                "seats {taken_by:?} took the word, and it wasn't enough: {why}"
            ))
        })?;
        let text = format!(
            "The log goes on, with {} entries. If a disk that was declared gone turns up, start its replica with it, which \
             then keeps any entries that the log lacks. Otherwise start that seat with an empty data folder.\n\
             The log has a new origin: give monitors the output of `log keys`. Release 0.4.0 can't read its receipts.",
            status.size
        );
        output.result(&json!({ "gone": word.gone.seats, "taken_by": taken_by, "entries": status.size }), text)
    })
}

/// The root key's own folder may know of a restore that the operator's folder lacks.
fn sign(args: &Args, gone: GoneSeats) -> Result<GoneWord, Failure> {
    let authority = Authority::open(&args.location)?;
    let seen = crate::memory::roots_epochs(&args.location, &authority.fleet);
    check_abandoned(gone.epoch, &seen, args.abandon).map_err(refused)?;
    authority.root().sign_gone(gone).map_err(crate::deploy::root_key::unsigned)
}

/// What the root must sign, dated by this machine's clock.
async fn propose(args: &Args, survey: &Survey) -> Result<GoneSeats, Failure> {
    let now_ms = crate::now().as_millis() as u64;
    let gone = survey.propose(&args.seat, now_ms).map_err(refused)?;
    if !args.clock_is_right
        && let Some(theirs_ms) = survey.disputed_time(now_ms).await
    {
        let why = format!(
            "this machine's clock reads {}, and a replica's reads {}. Set the wrong clock right, here or on a \
             replica's host. If this machine's is right, you may pass --clock-is-right instead",
            utc::spell(now_ms),
            utc::spell(theirs_ms)
        );
        return Err(Failure::new("not_gone", Party::Log, why));
    }
    Ok(gone)
}

/// Returns if the log still waits, as when a replica has restarted since the word, or another folder proves no answer.
async fn await_another_wait(log: &LogClient) -> String {
    loop {
        sleep(HEEDING).await;
        let survey = log.survey(PATIENCE).await;
        if let Some(advice) =
            survey.needs().filter(|needs| needs.hears_quorum).find_map(Needs::waiting_advice)
        {
            return advice;
        }
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<T, Failure> {
    files::parse(path, "word", |text| serde_json::from_str(text))
}

fn refused(error: GoneError) -> Failure {
    Failure::new("not_gone", Party::Log, error)
}
