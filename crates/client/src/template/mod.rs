//! The proof of a template: as few sessions as its requests and their servers allow, side by side where they can be.

mod deal;
mod lookup;
mod options;
mod paging;
mod requests;
mod run;
mod sessions;
mod sharing;

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use blindnotary_decisions::{
    Error, Party,
    login::{budget::Budget, retry::Attempts, signal::AwaitedLogin},
    machine::Roster,
};
use blindnotary_proof::{Kept, Template, TemplateCapture, Values};
use blindnotary_requests::{approval, secrets, sending, values};
use blindnotary_transport::{
    Platform,
    platform::{along_with, output, race, within},
    server::{habits::Habits, set_cookies::SetCookies},
};
use blindnotary_trust::Trust;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{join, join_all, maybe_done},
};
use parking_lot::Mutex;

pub use self::{
    deal::Deal,
    options::{Preview, TemplateOptions},
    sessions::Share,
};
use self::{
    lookup::Connections,
    requests::target_of,
    run::Run,
    sessions::{Cue, Ended, Sessions, is_lack_of_notary},
    sharing::Sharing,
};
use crate::{
    context::{Context, minute::Minute},
    fetch::{Expected, Fetch},
    fleet::Fleet,
    options::Proved,
    progress::{Progress, Stats},
    session::Served,
};

/// How long a cold start waits for its lookups before it sets sessions up beside them.
const QUICK_LOOKUP: Duration = Duration::from_millis(200);

/// What the borrower's login gave.
#[derive(Clone, Default)]
pub struct Login {
    /// The values of the holes that no response will fill.
    pub values: Values,
    /// The login's count of lost sessions, if the caller keeps it. See [`Budget`].
    pub budget: Option<Budget>,
}

impl From<Values> for Login {
    fn from(values: Values) -> Self {
        Self { values, budget: None }
    }
}

/// The fleets that a template's sessions go through.
pub struct Fleets<F> {
    pub deal: Deal,
    /// Makes one session's way to its fleet.
    pub for_share: F,
    pub trust: Vec<Trust>,
}

pub async fn prove<P: Platform>(
    context: &Context<P>,
    Fleets { deal, for_share, trust }: Fleets<impl Fn(&Deal, &Share) -> (Fleet, Roster)>,
    template: &Template,
    login: impl Future<Output = Result<Login, Error>>,
    options: &TemplateOptions,
) -> Result<Proved<TemplateCapture>, Error> {
    let minute = &Minute::default();
    let as_written = template;
    let template = &options.limit_repeats(as_written);
    let keeping = context.keeping(Some(template), template.requests().iter().all(|it| it.repeatable()));
    let awaited = &AwaitedLogin::new(&options.signal);
    let deal = &Mutex::new(deal);
    let mut sessions = Sessions::new(template, |share: Share, capacity, cued| {
        let fleet = for_share(&deal.lock(), &share);
        fetch_on_cue(context, fleet, (template, minute), (share, capacity), awaited, cued)
    });
    let set_cookies = &Arc::<SetCookies>::default();
    let mut login = pin!(maybe_done(async {
        let login = login.await?;
        let started = context.platform.now();
        let (mut values, attempts) = take_login(context, as_written, options, login)?;
        awaited.arrives(attempts.budget()).await;
        Box::pin(lookup::renew_all(context, template, &mut values, set_cookies)).await?;
        Ok::<_, Error>((values, attempts, started))
    }));

    let mut compiling = pin!(maybe_done(compile(context, template)));

    // While the login is pending, sessions are prepared for the groups that it will most likely allow.
    let from_login = template.missing(&Values::default());
    let likely = Sharing::new(template, |name| from_login.contains(&name));
    let mut held = Connections::new();
    let rehearsal = rehearse(context, template, &likely).map(Some);
    let mut habits = race(login.as_mut().map(|()| None), rehearsal).await;
    if let Some(habits) = &habits {
        let spare = |group: &[usize]| template.unknown_login_len(group);
        sessions.open_all(&likely, habits, |index| template.request_len(index), spare);
        let ahead = lookup::connect_ahead(context, (template, &likely.sources), awaited, &mut held);
        sessions.beside(along_with(race(login.as_mut(), ahead), compiling.as_mut())).await?;
    }
    let (values, attempts, started) = output(login).await?;
    let left_out = template.requests().iter().flat_map(|request| request.cookies_left_out(&values));
    let left_out = BTreeSet::from_iter(left_out.map(str::to_owned));
    left_out.iter().for_each(|cookie| context.report(Progress::LeavingOut { cookie }));

    let sharing = Sharing::new(template, |name| values.get(name).is_some());
    let known = (&values, &options.choices, set_cookies);
    let looking = lookup::look_up(context, (template, &sharing.sources), known, held);
    let mut looking = Box::pin(maybe_done(looking));
    if habits.is_none() {
        attempts.check_unspent()?;
        // A session pays for each byte of its capacity, so a quick lookup is waited for, to know the lengths.
        let habits = habits.insert(along_with(rehearse(context, template, &sharing), looking.as_mut()).await);
        if !lookup::awaits_notary(context, template) {
            within(&*context.platform, QUICK_LOOKUP, looking.as_mut()).await;
        }
        let found = looking.as_mut().output_mut().and_then(|found| found.as_ref().ok());
        let known = found.map_or(&values, |found| &found.values);
        sessions.open_all(&sharing, habits, |index| lookup::likely_len(template, index, known), |_| 0);
    }
    let (found, compiled) = sessions.beside(join(output(looking.as_mut()), output(compiling))).await?;
    let (foreseen, mut failure) = match compiled.and(found) {
        Ok(foreseen) => (foreseen, None),
        Err(error) => (Default::default(), Some(error)),
    };
    drop(looking);

    let begin = |attempts| {
        let parts = (template, options, keeping.as_ref());
        Run::new(parts, minute, values.clone(), foreseen.clone(), attempts, context.platform.now())
    };
    let (mut run, mut stats) = (begin(attempts), Stats::default());
    let proved = async {
        loop {
            match sessions.finish(&mut run, &mut stats, failure.take()).await {
                Ok(()) => {
                    let shares = Box::pin(run.further_shares(context)).await?;
                    if shares.is_empty() {
                        break;
                    }
                    sessions.open_further(shares, &run);
                }
                // Only a template whose requests are all repeatable has several sets.
                Err(error) => {
                    let stranded = run.stranded.filter(|_| is_lack_of_notary(&error));
                    let next = stranded.and_then(|set| deal.lock().without_stranding(set));
                    let Some(next) = next else { return Err(error) };
                    *deal.lock() = next;
                    context.report(Progress::Retrying { cause: &error });
                    stats.setbacks.push(error);
                    run = begin(std::mem::take(&mut run.attempts));
                    minute.begin_again();
                    sessions.open_again();
                }
            }
        }
        let proved = disclose(context, trust, options, &mut run).await;
        let proved = proved.map_err(|error| run.knowing_ends(error))?;
        let (elapsed, effects) = (context.platform.now() - started, run.attempts.effects());
        Ok(Proved { stats: Stats { elapsed, effects, ..stats }, ..proved })
    };
    let proved = proved.await.map_err(|error| run.keeping_capture(error));
    proved.map_err(|error| run.attempts.conclude(blame_cookies(error, &left_out)))
}

/// Names the cookies that were `left_out`, if the server may have missed them.
fn blame_cookies(error: Error, left_out: &BTreeSet<String>) -> Error {
    if left_out.is_empty() || error.party() != Party::Server {
        return error;
    }
    error.noting(format_args!(
        "the cookies {:?} were left out, for a character that the template rules out. It can give each an alphabet \
         under optional_cookies",
        Vec::from_iter(left_out)
    ))
}

/// Builds the readers of a template's shape, so that they are ready when its pages are.
async fn compile<P: Platform>(context: &Context<P>, template: &Template) -> Result<(), Error> {
    let template = template.clone();
    let compiled = context.platform.compute(move || {
        // With one thread that would only hold the session up.
        if !P::WORKS_AHEAD {
            blindnotary_proof::build_readers_of_heads();
        }
        template.compiled().map(drop)
    });
    let compiled = compiled.await;
    compiled.map_err(|mistakes| Error::usage(format!("the template is invalid: {mistakes}")))
}

/// Checks the login's values, and finds its budget.
fn take_login<P>(
    context: &Context<P>,
    template: &Template,
    options: &TemplateOptions,
    Login { mut values, budget }: Login,
) -> Result<(Values, Attempts), Error> {
    blindnotary_proof::check_reference(&options.bind).map_err(Error::usage)?;
    values::check(template, &values, &options.choices)?;
    approval::check_approved(template, &values, &options.choices)?;
    sending::drop_spent_tokens(template, &mut values);
    let caller_counts = budget.is_some();
    let budget = budget.unwrap_or_else(|| context.budgets.of(secrets::login_key(template, &values)));
    let mut attempts = Attempts::new(budget, caller_counts);
    attempts.is_declared_guessable = template.holes().iter().any(|hole| hole.guessable);
    Ok((values, attempts))
}

/// For each list of candidates, its server's habits.
async fn rehearse<P: Platform>(context: &Context<P>, template: &Template, sharing: &Sharing) -> Vec<Habits> {
    let mut rehearsals = Vec::new();
    for candidates in &sharing.candidates {
        let request = &template.requests()[candidates[0]];
        rehearsals.push(async move {
            let Ok(name) = request.host().parse() else { return Habits::OneAtATime };
            context.habits(target_of(context, &name, request)).await
        });
    }
    join_all(rehearsals).await
}

/// Keeps a session for a share, and fetches it once it is cued.
async fn fetch_on_cue<P: Platform>(
    context: &Context<P>,
    fleet: (Fleet, Roster),
    (template, minute): (&Template, &Minute),
    (share, capacity): (Share, usize),
    login: &AwaitedLogin<'_>,
    cued: oneshot::Receiver<Cue<'_>>,
) -> Ended {
    let mut fetch = Fetch::new(context, fleet);
    minute.include(&fetch.fleet.download);
    let outcome = async {
        let cued = along_with(cued, minute.measure(context));
        let request = template.request(share.group[0]);
        let name = request.host().parse()?;
        let expected = Expected {
            target: target_of(context, &name, request),
            capacity,
            repeatable: request.repeatable(),
        };
        let Ok(Cue { order, attempts, wait }) = fetch.stand_by(expected, login, cued).await? else {
            return Ok(None);
        };
        fetch.take_login(attempts);
        if !wait.is_zero() {
            context.platform.sleep(wait).await;
        }
        let served = fetch.run(&order).await;
        if served.is_err() && !order.is_kept() {
            minute.lose_page();
        }
        match served? {
            Served::Pages(fetched) => Ok(Some(fetched)),
            Served::Apart => Ok(None),
            Served::Redirect(_) => unreachable!("no redirect is followed"),
        }
    }
    .await;
    Ended { share, stats: fetch.stats(), attempts: std::mem::take(fetch.attempts()), outcome }
}

async fn disclose<P: Platform>(
    context: &Context<P>,
    trust: Vec<Trust>,
    options: &TemplateOptions,
    run: &mut Run<'_>,
) -> Result<Proved<TemplateCapture>, Error> {
    if run.fetched.len() > 1 {
        context.report(Progress::Proving);
    }
    let (capture, options) = (run.capture(), options.clone());
    let (head_start, roots) = context.conclude(&|| capture.to_bytes()).await;
    let work = move || {
        let draft = options.draft(head_start, &capture);
        match draft.and_then(|draft| draft.check(&roots)?.attach(&capture.attestations(), &trust)) {
            Ok((proof, verified)) => Ok(Proved { proof, verified, capture, stats: Stats::default() }),
            Err(error) => Err(Error::from(error).keeping(Kept::Template(capture.into()))),
        }
    };
    context.platform.compute(work).await
}
