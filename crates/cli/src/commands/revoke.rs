//! `blindnotary revoke`

mod history;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError, Seat, Status};
use blindnotary_net::FleetDir;
use blindnotary_notary::status::CLOCK_TOLERANCE_MS;
use blindnotary_trust::{Certificate, Entry, PublicKey, Revocation, Role, Scope, Trust, registrar_in};
use clap::ArgGroup;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tokio::time::Instant;

use crate::deploy::authority::{
    Authority, Location, TRUST_FILE, load_trust, mend_trust, read_trust, recover_record, write_trust,
};
use crate::deploy::{register::Register, rosters, unfinished};
use crate::failure::{Failure, Party};
use crate::{deploy, operator::log_failure, output::Output};

const PATIENCE: Duration = Duration::from_secs(10);
/// How many appends or lookups are under way at once.
const AT_ONCE: usize = 256;

/// Withdraw a member's authority for good: add a revocation to trust.json and to the log
#[derive(clap::Args)]
#[command(group(ArgGroup::new("why").required(true)))]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// The member to revoke
    #[arg(long, required_unless_present = "publish")]
    name: Option<String>,
    /// Its key was never in doubt, so every proof that it signed stays valid
    #[arg(long, group = "why")]
    retired: bool,
    /// Its key may be stolen: void its proofs from this UTC date or time on, or `always` if you can't tell
    #[arg(long, group = "why", value_name = "TIME", value_parser = theft_time)]
    compromised_since: Option<u64>,
    /// Its key may be stolen: void its proofs from this log index on
    #[arg(long, group = "why", value_name = "INDEX")]
    from_index: Option<u64>,
    /// Only sign and update trust.json, on a machine that can't reach the log
    #[arg(long)]
    offline: bool,
    /// Only give the log and trust.json each other's revocations, and date trust.json anew. Needs no root key, but
    /// with --root-key it takes in the copy of trust.json beside that key
    #[arg(long, group = "why", conflicts_with_all = ["name", "offline"])]
    publish: bool,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let fleet = FleetDir::load(&args.location.dir)?;
    if args.publish && args.location.root_key.is_some() {
        // A medium that isn't mounted mustn't pass for one without a copy.
        Authority::open(&args.location)?;
    }
    let theft = args.compromised_since.map(Scope::CompromisedSince);
    let scope = theft.or(args.from_index.map(Scope::FromIndex)).unwrap_or(Scope::Retired);
    if let Some(name) = args.name.as_ref().filter(|_| !args.offline) {
        let _lock = args.location.lock()?;
        crate::block_on(consult(&fleet, name, scope))?;
    }
    if let Some(name) = &args.name {
        let is_new = Authority::open(&args.location)?.revoke(name, scope)?;
        // The file that is carried back would show nothing of this revocation.
        if args.offline && !is_new && registrar_in(name).is_some() {
            let message = format!(
                "each key of {name} that is known here was revoked before. {}",
                unfinished::FETCH_KEYS
            );
            return Err(Failure::local("unknown_node", message));
        }
    }
    let next = if args.offline {
        format!(
            "Next, put {TRUST_FILE} into the folder from which you publish, and run revoke --publish there. Give \
             lenders the file only after that, since this one may lack what they have. If a key may be stolen, give it \
             to them even if that command can't reach the log."
        )
    } else {
        let _lock = args.location.lock()?;
        crate::block_on(publish_to(&fleet, &Register::open(&args.location, &fleet)))?;
        format!(
            "The log holds every revocation. Give lenders the new {TRUST_FILE}, at once if a key may be stolen."
        )
    };
    if let Some(name) = &args.name {
        fleet.check_certificates().map_err(|error| {
            let message =
                format!("{name} may have another key: {error}. Mend or remove that, and revoke again");
            Failure::local("name_shared", message)
        })?;
    }
    let trust = read_trust(&fleet)?;
    let lines: String =
        trust.revocations().iter().map(|it| format!("{} is {}.\n", it.name, it.scope)).collect();
    let named = fleet.certificates(|member| args.name.as_deref() == Some(member.name()));
    named.iter().try_for_each(|member| check_other_keys(&fleet, &trust, member))?;
    // A replica's address stays, since its place in the list is its seat.
    let is_listed =
        |it: &Certificate| matches!(it.role(), Role::Notary | Role::Relay) && it.lease().is_none();
    let address = if named.iter().any(is_listed) {
        " Take its address out of fleet.toml, unless another node now has it."
    } else {
        ""
    };
    output.result(
        &json!({ "revocations": trust.revocations(), "published": !args.offline }),
        format_args!("{lines}{next}{address}"),
    )
}

/// Fails if a change of seats has left the host of `member` with another key that isn't revoked.
fn check_other_keys(fleet: &FleetDir, trust: &Trust, member: &Certificate) -> Result<(), Failure> {
    if let Some(name) = rosters::unknown_key_beside(fleet, trust, member) {
        let message = format!(
            "{} is revoked, but its seat may still sign as {name}, whose certificate this folder lacks. Copy that into \
             DIR/certificates from a later folder or from the seat's host, and run revoke --name {name} too",
            member.name()
        );
        return Err(Failure::local("name_shared", message));
    }
    let is_live = |other: &Certificate| trust.revocations().iter().all(|it| it.key != other.key());
    let Some(live) = rosters::keys_beside(fleet, member).into_iter().find(is_live) else { return Ok(()) };
    let message = format!(
        "{} is revoked, but its seat can still sign, with its key in another roster. Unless only a copy of the revoked \
         key is in doubt, run revoke --name {} too. Then give lenders the new {TRUST_FILE}",
        member.name(),
        live.name()
    );
    Err(Failure::local("name_shared", message))
}

pub(super) fn deadline() -> Instant {
    Instant::now() + PATIENCE
}

/// Learns which keys go by `name`, and refuses an index beyond the log's end, which would spare a thief until the log
/// got there. A log that can't be reached mustn't hold up the revocation, and [`publish_to`] checks both again.
async fn consult(fleet: &FleetDir, name: &str, scope: Scope) -> Result<(), Failure> {
    let log = deploy::operator_log(fleet)?;
    let Ok(Status { size, revocations, .. }) = log.status(deadline()).await else { return Ok(()) };
    if let Scope::FromIndex(index) = scope
        && index > size
    {
        return Err(Failure::usage(format!("--from-index {index} is beyond the log's end, which is {size}")));
    }
    recover_members(fleet, &log, name).await.ok();
    // A change of seats has retired such a replica's key, and the folder may be from before it.
    let is_former =
        |member: &Certificate| member.seat().is_some() && revocations.iter().any(|it| it.key == member.key());
    if fleet.certificates(|member| member.name() == name).iter().any(is_former) {
        rosters::learn_holders(fleet).await.ok();
    }
    if scope == Scope::Retired {
        let trust = read_trust(fleet)?;
        let leaving =
            fleet.certificates(|member| member.name() == name).iter().map(Certificate::key).collect();
        let needed = needed_replicas(fleet, &log, &trust, leaving).await.map_err(log_failure)?;
        if !needed.is_empty() {
            return Err(not_safe(name, "so nothing was signed"));
        }
    }
    Ok(())
}

/// Those among the `leaving` members without which the log would stall. A theft can't wait for that to change, but a
/// retirement can, and it can't be taken back. So every theft in `trust` goes first, even one that the log lacks yet.
async fn needed_replicas(
    fleet: &FleetDir,
    log: &LogClient,
    trust: &Trust,
    mut leaving: HashSet<PublicKey>,
) -> Result<Vec<PublicKey>, LogError> {
    let thefts = trust.revocations().iter().filter(|it| it.scope != Scope::Retired);
    let thefts: HashSet<_> = thefts.map(|it| it.key).collect();
    // A key that the folder doesn't know may be a replica's.
    let (replicas, others): (Vec<_>, Vec<_>) =
        fleet.certificates(|_| true).into_iter().partition(|it| it.seat().is_some());
    let others: HashSet<_> = others.iter().map(Certificate::key).collect();
    leaving.retain(|key| !thefts.contains(key) && !others.contains(key));
    if leaving.is_empty() {
        return Ok(Vec::new());
    }
    let mut status = log.census(deadline()).await?;
    // A seat that hasn't named its keys may use any that was certified for it.
    let needs = |number: u8, seat: &Seat, key: PublicKey| match &seat.holder {
        Some(holder) => holder.needs(key),
        None => replicas.iter().any(|it| it.key() == key && it.seat() == Some(number)),
    };
    for (number, seat) in (0..).zip(&mut status.members) {
        seat.alive &= !thefts.iter().any(|key| needs(number, seat, *key));
    }
    let mut needed = Vec::new();
    for (number, seat) in (0..).zip(status.members.clone()) {
        let own = Vec::from_iter(leaving.iter().copied().filter(|key| needs(number, &seat, *key)));
        if !status.can_spare(number) {
            needed.extend(own);
        } else if !own.is_empty() {
            status.members[usize::from(number)].alive = false;
        }
    }
    Ok(needed)
}

fn not_safe(name: &str, outcome: &str) -> Failure {
    let why = format!(
        "without {name} the log would stall, {outcome}. First bring the other replicas back, or run its data folder \
         under a new key"
    );
    Failure::new("not_safe", Party::Log, why).retry_after(PATIENCE)
}

/// The members that the log knows as `name`. The folder gets any of their certificates that it lacks.
async fn recover_members(fleet: &FleetDir, log: &LogClient, name: &str) -> Result<Vec<Certificate>, Failure> {
    let found = log
        .namesakes(name, deadline())
        .await
        .map_err(|error| unfinished(error, &format!("the log can't say who else is called {name}")))?;
    for certificate in &found {
        certificate.verify_issuer(&fleet.root).map_err(invalid)?;
        recover_record(fleet, certificate)?;
    }
    Ok(found)
}

/// Gives the log and `trust.json` each other's revocations, since either may be from a backup.
///
/// `register` has the places in which a copy is kept. Lenders may be given the file even after a failure.
pub(super) async fn publish_to(fleet: &FleetDir, register: &Register) -> Result<(), Failure> {
    let outcome = exchange_past_thieves(fleet, register, mend_trust(fleet, register)?).await;
    register.keep_certificates(fleet);
    register.keep_trust(&load_trust(&fleet.path().join(TRUST_FILE))?);
    outcome
}

/// A stolen replica that leads, or claims to, mustn't keep its own revocation out. A lone one has no other to go through.
async fn exchange_past_thieves(fleet: &FleetDir, register: &Register, trust: Trust) -> Result<(), Failure> {
    let log = deploy::operator_log(fleet)?;
    // A key that the folder doesn't know may be a replica's.
    let others: HashSet<_> =
        fleet.certificates(|it| it.seat().is_none()).iter().map(Certificate::key).collect();
    let mut thefts = trust.revocations().to_vec();
    thefts.retain(|it| it.scope != Scope::Retired && !others.contains(&it.key) && fleet.replicas.len() > 1);
    log.shun(&thefts);
    let outcome = exchange(fleet, register, &log, trust, &thefts).await;
    if outcome.is_err() && log.have_shunned(&thefts).await {
        return exchange(fleet, register, &log, read_trust(fleet)?, &thefts).await;
    }
    outcome
}

/// `thefts` are the revocations of stolen replica keys in `trust`.
async fn exchange(
    fleet: &FleetDir,
    register: &Register,
    log: &LogClient,
    mut trust: Trust,
    thefts: &[Revocation],
) -> Result<(), Failure> {
    let unpublished =
        |error| unfinished(error, &format!("{TRUST_FILE} has the revocations, but the log may not"));
    let Status { revocations: logged, size, .. } = log.status(deadline()).await.map_err(unpublished)?;
    unfinished::note_carried(fleet, register, &logged)?;
    let shut_out = barred(&logged, size);
    let retired = |revocations: &[Revocation]| -> HashSet<_> {
        revocations.iter().filter(|it| it.scope == Scope::Retired).map(|it| it.key).collect()
    };
    let leaving = &retired(trust.revocations()) - &retired(&logged);
    trust.add_revocations(logged).map_err(invalid)?;
    trust.retain_shut_out(&shut_out);
    write_trust(fleet, &trust)?;
    let needed = needed_replicas(fleet, log, &trust, leaving).await.map_err(unpublished)?;
    let mut due = trust.revocations().to_vec();
    due.retain(|it| it.scope != Scope::Retired || !needed.contains(&it.key));
    // Asked first: a revoked process exits, and another may rightly start under its name.
    let leased = list_leased(fleet, log).await;
    let agreed = if due.len() > AT_ONCE { log.agreed_revocations().await } else { Vec::new() };
    let agreed: HashSet<_> = agreed.into_iter().collect();
    append_all(log, due.iter().filter(|it| !agreed.contains(it))).await.map_err(unpublished)?;
    if !thefts.is_empty() {
        take_back_time(log).await.map_err(unpublished)?;
    }
    let leased = leased.and_then(|listed| check_leased(fleet, register, &trust, listed));
    let Status { size, time_ms, .. } = log.status(deadline()).await.map_err(unpublished)?;
    let former = former_replicas(fleet, due.clone(), size);
    if !former.is_empty() {
        let undated = |error| {
            unfinished(error, &format!("the log has the revocations, but {TRUST_FILE} lacks their dates"))
        };
        if let Some(latest) = log.latest_session(deadline()).await.map_err(undated)? {
            trust.note_session(latest);
            if trust.clone().allow_for(latest, |key| former.contains(&key)) {
                let theirs = due.iter().filter(|it| former.contains(&it.key));
                let shut_out = first_indexes(&append_all(log, theirs).await.map_err(undated)?);
                history::move_dates(fleet, log, &mut trust, shut_out).await.map_err(undated)?;
            }
        }
        // A session's time follows the log's, but that is one replica's word.
        trust.date_shut_out(&former, time_ms.max(crate::now().as_millis() as u64));
        write_trust(fleet, &trust)?;
    }
    leased?;
    if reopen_missed(fleet, register, log, &due).await? {
        check_leased(fleet, register, &trust, list_leased(fleet, log).await?)?;
    }
    let outcome = "so the log hasn't retired it, though it holds every other revocation";
    if let Some(held_back) = trust.revocations().iter().find(|it| needed.contains(&it.key)) {
        return Err(not_safe(&held_back.name, outcome));
    }

    let barred = barred(trust.revocations(), size);
    // Its index was signed unchecked, or the log was restored from a shorter copy.
    if let Some(Revocation { name, scope, .. }) =
        trust.revocations().iter().find(|it| !barred.contains(&it.key))
    {
        let message = format!(
            "{name} can still sign: it is {scope}, and the log has only {size} entries. \
             Revoke it again, with --compromised-since or --retired"
        );
        return Err(Failure::local("revocation_ahead", message));
    }
    check_names(fleet, log, trust.revocations(), &barred).await
}

/// Resets log time, which a thief that led may have set ahead, if this machine's clock bears the replicas' out.
async fn take_back_time(log: &LogClient) -> Result<(), LogError> {
    let Status { time_ms, clock_ms, .. } = log.status(deadline()).await?;
    let clocks_agree = clock_ms.abs_diff(crate::now().as_millis() as u64) <= CLOCK_TOLERANCE_MS;
    if clocks_agree && time_ms.saturating_sub(clock_ms) > CLOCK_TOLERANCE_MS {
        log.append(&Entry::TimeReset { from_ms: time_ms, to_ms: clock_ms }, deadline()).await?;
    }
    Ok(())
}

/// A leased name whose revocation is [unfinished](mod@unfinished), its scope, and the members that are known by it.
type Listed = (String, Scope, Vec<Certificate>);

async fn list_leased(fleet: &FleetDir, log: &LogClient) -> Result<Vec<Listed>, Failure> {
    let list = async |(name, scope): (String, Scope)| {
        recover_members(fleet, log, &name).await?;
        // `log recover` may have shown the folder a key that the log has lost.
        let members = fleet.certificates(|member| member.name() == name);
        Ok((name, scope, members))
    };
    stream::iter(unfinished::read(fleet)?.into_iter().map(list)).buffered(AT_ONCE).try_collect().await
}

/// Makes a leased name unfinished if another folder or an earlier release has logged its theft, and missed a key that the log
/// knew by then. Says whether there is such a name.
async fn reopen_missed(
    fleet: &FleetDir,
    register: &Register,
    log: &LogClient,
    logged: &[Revocation],
) -> Result<bool, Failure> {
    let mut unrevoked = Vec::new();
    let thefts = unfinished::unexamined(fleet, logged)?;
    let revoked: HashSet<_> = logged.iter().map(|it| (it.key, it.scope)).collect();
    let unknown = |error| unfinished(error, "the log can't say which keys a stolen name had");
    // A restore may have put a finished revocation behind an honest successor's key.
    for theft in thefts.iter().filter(|theft| !register.is_finished(theft)) {
        for member in recover_members(fleet, log, &theft.name).await? {
            if !revoked.contains(&(member.key(), theft.scope)) {
                let indexes = append_all(log, [theft].into_iter()).await.map_err(unknown)?;
                let index = indexes.into_values().next().unwrap_or_default();
                unrevoked.push((member.key(), index, (theft.name.clone(), theft.scope)));
            }
        }
    }
    if let Some(end) = unrevoked.iter().map(|(_, index, _)| *index).max() {
        let keys = unrevoked.iter().map(|(key, ..)| *key).collect();
        let firsts = history::first_registrations(fleet, &keys, end).await.map_err(unknown)?;
        unrevoked.retain(|(key, index, _)| firsts.get(key).is_some_and(|first| first < index));
    }
    let is_any_missed = !unrevoked.is_empty();
    unfinished::note(fleet, unrevoked.into_iter().map(|(.., missed)| missed))?;
    unfinished::note_examined(fleet, thefts)?;
    Ok(is_any_missed)
}

/// Finishes each name whose keys are all revoked in its scope, and fails if another is left.
fn check_leased(
    fleet: &FleetDir,
    register: &Register,
    trust: &Trust,
    listed: Vec<Listed>,
) -> Result<(), Failure> {
    let mut outcome = Ok(());
    for (name, scope, members) in listed {
        let named = || trust.revocations().iter().filter(|it| it.name == name);
        let is_revoked =
            |key| named().any(|it| it.key == key && (it.scope == scope || scope == Scope::Retired));
        if members.iter().map(Certificate::key).chain(named().map(|it| it.key)).all(is_revoked) {
            named().filter(|it| it.scope == scope).for_each(|it| register.keep_finished(it));
            unfinished::finish(fleet, &name)?;
        } else {
            let message = format!(
                "{name} isn't {scope} yet: another key has that name too. Run revoke --name {name} again with this \
                 folder, which now knows each. If you meant only its earlier keys, or a restore has put an honest \
                 successor's ahead of the revocation, take the name out of DIR/{}",
                unfinished::FILE
            );
            outcome = Err(Failure::local("name_shared", message));
        }
    }
    outcome
}

/// The keys that a log of `size` entries refuses, if it holds these revocations.
fn barred(revocations: &[Revocation], size: u64) -> HashSet<PublicKey> {
    revocations.iter().filter(|it| it.bars(it.key, size)).map(|it| it.key).collect()
}

/// The replicas that the `logged` revocations shut out without naming a time.
fn former_replicas(fleet: &FleetDir, mut logged: Vec<Revocation>, size: u64) -> HashSet<PublicKey> {
    logged.retain(|it| !matches!(it.scope, Scope::CompromisedSince(_)));
    let mut former = barred(&logged, size);
    // A key that the folder doesn't know may be a replica's.
    for other in fleet.certificates(|member| member.seat().is_none()) {
        former.remove(&other.key());
    }
    former
}

/// Where the log has the revocation of each key in each scope.
type Indexes = HashMap<(PublicKey, Scope), u64>;

/// The index from which the log has refused each of their keys.
fn first_indexes(indexes: &Indexes) -> HashMap<PublicKey, u64> {
    let mut firsts = HashMap::new();
    for (&(key, scope), &logged) in indexes {
        let index = if let Scope::FromIndex(from) = scope { from.max(logged) } else { logged };
        firsts.entry(key).and_modify(|first| *first = index.min(*first)).or_insert(index);
    }
    firsts
}

/// Gets a receipt for each, whether or not the log had it. The newest, which are the urgent ones, go first.
async fn append_all<'a>(
    log: &LogClient,
    revocations: impl DoubleEndedIterator<Item = &'a Revocation>,
) -> Result<Indexes, LogError> {
    let append = async |revocation: &Revocation| {
        let subject = (revocation.key, revocation.scope);
        match log.append(&Entry::Revocation(Box::new(revocation.clone())), deadline()).await {
            Err(error @ LogError::Unavailable(_)) => Err(error),
            // One that is refused mustn't keep another out.
            outcome => Ok((subject, outcome)),
        }
    };
    let appends = stream::iter(revocations.rev().map(append)).buffer_unordered(AT_ONCE);
    let outcomes: Vec<_> = appends.try_collect().await?;
    // The log takes one revocation for each key and scope, under whichever name comes first.
    let logged: Indexes =
        outcomes.iter().filter_map(|(it, outcome)| Some((*it, outcome.as_ref().ok()?.index))).collect();
    let refusal = outcomes
        .into_iter()
        .filter(|(it, _)| !logged.contains_key(it))
        .find_map(|(_, outcome)| outcome.err());
    refusal.map_or(Ok(logged), Err)
}

/// Regains the certificates of the notaries that run, so that the folder gives none of their names out again.
async fn recover_running(fleet: &FleetDir, log: &LogClient) -> Result<(), Failure> {
    let running = log.keyholders(deadline()).await.unwrap_or_default();
    let recoveries = running.iter().map(async |name| recover_members(fleet, log, name).await.map(drop));
    stream::iter(recoveries).buffer_unordered(AT_ONCE).try_collect().await
}

/// Fails if a revoked name has another key that isn't `barred`, as a folder from a backup may have given it out twice.
async fn check_names(
    fleet: &FleetDir,
    log: &LogClient,
    revocations: &[Revocation],
    barred: &HashSet<PublicKey>,
) -> Result<(), Failure> {
    // A leased name is rightly given again, to the process that starts in a revoked one's place.
    let names = revocations.iter().map(|revocation| &revocation.name);
    let revoked: BTreeSet<_> = names.filter(|name| registrar_in(name).is_none()).collect();
    recover_running(fleet, log).await?;
    let check = async |name: &String| {
        let members = recover_members(fleet, log, name).await?;
        if members.iter().any(|member| !barred.contains(&member.key())) {
            let message = format!(
                "{name} can still sign: another key has that name too. Run revoke --name {name} again with this \
                 folder, which now knows both"
            );
            return Err(Failure::local("name_shared", message));
        }
        Ok(())
    };
    stream::iter(revoked.into_iter().map(check)).buffer_unordered(AT_ONCE).try_collect().await
}

fn unfinished(error: LogError, state: &str) -> Failure {
    let mut failure = log_failure(error);
    failure.message = format!("{state} ({}); then run revoke --publish", failure.message);
    failure
}

pub(super) fn invalid(error: blindnotary_trust::Error) -> Failure {
    Failure::new("log_invalid", Party::Log, error)
}

/// A time in the future would leave the thief's proofs valid.
fn theft_time(text: &str) -> Result<u64, String> {
    if text == "always" {
        return Ok(0);
    }
    match crate::utc::parse(text).map_err(|expected| format!("{expected}, or `always`"))? {
        time_ms if u128::from(time_ms) <= crate::now().as_millis() => Ok(time_ms),
        _ => Err("that time is in the future".into()),
    }
}
