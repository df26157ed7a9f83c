//! `blindnotary log seats`

use std::{path::Path, time::Duration};

use blindnotary_log::roster_key_file;
use blindnotary_log_client::{LogClient, Reader};
use blindnotary_net::{FleetDir, check_address};
use blindnotary_trust::{Epoch, MAX_REPLICAS, Reseat, Roster};
use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    commands::revoke::{deadline, invalid, publish_to},
    deploy::{
        self,
        authority::{Authority, Location, TRUST_FILE, read_trust, write_trust},
        register::Register,
        rosters::{self, PATIENCE, SignedChange},
    },
    failure::{Failure, Party},
    memory::fleets_epochs,
    operator::log_failure,
    output::Output,
};

const AGAIN: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// How many seats the log is to have. It gains or loses those with the highest numbers
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_REPLICAS)))]
    count: u8,
    #[command(flatten)]
    location: Location,
    /// Only make the keys and sign the change, on a machine that can't reach the log. Later runs need no root key
    #[arg(long)]
    offline: bool,
    /// Make a roster that is numbered after this one, which the log has had and the folder doesn't know
    #[arg(long, value_name = "ROSTER", value_parser = clap::value_parser!(u16).range(1..))]
    after: Option<u16>,
    /// How long to wait for the replicas, before it says what is missing and exits with 75
    #[arg(long, value_name = "SECONDS", default_value_t = 10, conflicts_with = "offline")]
    wait: u32,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    if !args.offline {
        FleetDir::load(&args.location.dir)?;
        // Read again: another command may have changed it while this one waited.
        let (_lock, mut fleet) = (args.location.lock()?, FleetDir::load(&args.location.dir)?);
        let addresses = crate::block_on(rosters::learn_holders(&fleet))?;
        add_seats(&mut fleet, addresses);
        fleet.save()?;
    }
    let Some(change) = sign(&args)? else {
        let text = if args.offline {
            format!(
                "This folder has {} seats already, so nothing was signed. The log wasn't asked.",
                args.count
            )
        } else {
            crate::block_on(check_unchanged(&FleetDir::load(&args.location.dir)?, args.count))?;
            format!("The log has {} seats already.", args.count)
        };
        return output.result(&json!({ "roster": 0, "seats": args.count, "complete": !args.offline }), text);
    };
    let (fleet, record) = (FleetDir::load(&args.location.dir)?, &change.record);
    let mut result =
        json!({ "roster": record.roster.number, "seats": record.seats, "complete": !args.offline });
    if args.offline {
        return output.result(&result, format_args!("The change is signed. {}", steps(&fleet, record)));
    }
    let unerased = crate::block_on(async {
        let log = deploy::operator_log(&fleet)?;
        commit(&fleet, &log, &change, Duration::from_secs(args.wait.into())).await?;
        let _lock = args.location.lock()?;
        retire(&args.location, &log, &change).await
    })?;
    result["unerased"] = json!(unerased);
    let mut text = format!(
        "The log has {} seats, in {}. The keys of earlier rosters are retired.\n\
         Give monitors the output of `log keys`. Lenders' {TRUST_FILE} still works, and only the new one refuses those keys.",
        record.seats, record.roster
    );
    if !unerased.is_empty() {
        text += &format!(
            "\nSeats {unerased:?} may still have a retired key. On each, delete every .key file but {}.",
            roster_key_file(Path::new(""), record.roster).display()
        );
    }
    if let Some(left) = fleet.replicas.get(record.seats.into()..).filter(|left| !left.is_empty()) {
        text += &format!("\nRemove the replicas at {}, with their keys.", left.join(", "));
    }
    output.result(&result, text)
}

/// Fails unless the log's latest checkpoint is signed by the `count` seats with which it was founded.
async fn check_unchanged(fleet: &FleetDir, count: u8) -> Result<(), Failure> {
    let signed = deploy::operator_log(fleet)?.checkpoint(deadline()).await.map_err(log_failure)?;
    let roster = signed.cosignatures.roster();
    if roster == Roster::FOUNDING
        && signed.cosignatures.iter().all(|it| it.replica.cluster().replicas == count)
    {
        return Ok(());
    }
    let why =
        format!("the log, which is in {roster}, has other seats than this folder lists; run this again");
    Err(Failure::new("not_ready", Party::Log, why).retry_after(PATIENCE))
}

/// Adds the seats that the folder lacks. It may be from a backup, and their hosts need their next keys too.
fn add_seats(fleet: &mut FleetDir, addresses: impl IntoIterator<Item = String>) {
    let added = addresses.into_iter().skip(fleet.replicas.len());
    fleet.replicas.extend(added.take_while(|address| check_address(address).is_ok()));
}

/// The change to the latest roster, or to a new one if that has another size or has been superseded. The founding roster
/// needs none.
fn sign(Args { count, location, after, .. }: &Args) -> Result<Option<SignedChange>, Failure> {
    let fleet = FleetDir::load(&location.dir)?;
    // The certificates say which roster is the latest, and which keys must be retired.
    fleet.check_certificates()?;
    let mut trust = read_trust(&fleet)?;
    Register::open(location, &fleet).merge_into(&mut trust);
    // Lenders refuse the receipts of every roster that this one supersedes.
    let published = trust.roster();
    let after = after.map(u32::from);
    let fits = |roster: Roster, seats: u8| {
        let is_superseded = published.supersedes(roster) || Some(roster.number) <= after;
        seats == *count && !is_superseded && !rosters::has_rival(&fleet, roster)
    };
    let (roster, seats) = rosters::latest(&fleet);
    if fits(roster, seats) {
        let signed = SignedChange::read(&fleet, roster)?.filter(|_| !location.root_key().exists());
        if signed.is_some() || roster == Roster::FOUNDING {
            return Ok(signed);
        }
    }
    let authority = Authority::open(location)?;
    let latest = authority.root();
    let roster = match fits(latest.roster(), latest.seats()) {
        true => latest.roster(),
        false => {
            Roster::draw(latest.roster().max(published).number.max(after.unwrap_or(0)).saturating_add(1))
        }
    };
    let root = latest.for_roster(roster, *count).map_err(Failure::usage)?;
    // The folder may be from a backup, and a host that is down has shown no certificate.
    authority.register.regain_replicas(&authority.fleet, ..roster.number)?;
    let change = SignedChange::sign(&authority.fleet, &root, &fleets_epochs(&fleet))?;
    authority.register.keep_certificates(&authority.fleet);
    Ok(Some(change))
}

/// What the operator must do before the log can take `record`.
fn steps(fleet: &FleetDir, record: &Reseat) -> String {
    let added: String = (0..record.seats)
        .skip(fleet.replicas.len())
        .map(|seat| {
            format!(" Enroll a replica with --seat {seat} and --addr, and start it without --create.")
        })
        .collect();
    format!(
        "Do whichever of these steps is left, and run this again.{added} \
         Move the files in each folder of {} beside that seat's present key, and restart those replicas one at a time, \
         when `log safe-to-stop` allows.",
        rosters::folder(fleet, record.roster).display()
    )
}

async fn commit(
    fleet: &FleetDir,
    log: &LogClient,
    change: &SignedChange,
    wait: Duration,
) -> Result<(), Failure> {
    let begun = Instant::now();
    // Reaching the log tells the folder its epoch.
    log.ready(deadline()).await.map_err(log_failure)?;
    let epoch = fleets_epochs(fleet).latest().as_ref().map(Epoch::id);
    let record = change.record_for(epoch);
    while let Some(why) = log.reseat(record, deadline()).await.map_err(log_failure)? {
        // A restore into the new roster has made the change, whichever epoch it was signed for.
        if record.parent != epoch
            && log.checkpoint(deadline()).await.map_err(log_failure)?.cosignatures.roster() != record.roster
        {
            let why = "the change was signed for another epoch than the log's. Copy DIR/epochs to the root key's \
                       machine, sign the change there again, and bring DIR/rosters back";
            return Err(Failure::local("epoch", why));
        }
        if begun.elapsed() >= wait || fleet.replicas.len() < record.seats.into() {
            let why =
                format!("the log doesn't have {} seats yet: {why}. {}", record.seats, steps(fleet, record));
            return Err(Failure::new("not_ready", Party::Log, why).retry_after(PATIENCE));
        }
        sleep(AGAIN).await;
    }
    Ok(())
}

/// Brings the folder up to date, and retires the earlier keys. Returns the seats that don't say that they have erased theirs.
async fn retire(location: &Location, log: &LogClient, change: &SignedChange) -> Result<Vec<usize>, Failure> {
    let mut fleet = FleetDir::load(&location.dir)?;
    let status = log.status(deadline()).await.map_err(log_failure)?;
    // For a moment the status may still list the seats that have left.
    let seats = || status.members.iter().take(change.record.seats.into());
    add_seats(&mut fleet, seats().map(|seat| seat.address.clone()));
    fleet.replicas.truncate(change.record.seats.into());

    let mut trust = read_trust(&fleet)?;
    trust.add_revocations(change.retirements.clone()).map_err(invalid)?;
    log.latest_session(deadline()).await.map_err(log_failure)?.inspect(|latest| trust.note_session(*latest));
    trust.note_roster(change.record.roster, status.time_ms.max(crate::now().as_millis() as u64));
    write_trust(&fleet, &trust)?;
    publish_to(&fleet, &Register::open(location, &fleet)).await?;
    change.erase_copies(&fleet)?;

    let has_erased = async |address| {
        timeout(PATIENCE, Reader::new(address, fleet.root).has_erased()).await == Ok(Ok(true))
    };
    let erased = join_all(seats().map(|seat| has_erased(&seat.address))).await;
    // This comes last, so that after an interruption the next run still names the replicas to remove.
    fleet.save()?;
    Ok((0..erased.len()).filter(|seat| !erased[*seat]).collect())
}
