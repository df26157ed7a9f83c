//! The proof of a template: as few sessions as its requests and their servers allow, side by side where they can be.

mod draft;
mod lookup;
mod run;
mod sending;
mod sharing;
mod trial;
mod values;

use std::pin::pin;

use blindnotary_proof::{Choices, Template, TemplateCapture, Values, template::Request};
use blindnotary_tls::ServerName;
use blindnotary_trust::Trust;
use futures::{
    FutureExt, StreamExt,
    channel::oneshot,
    future::{join, join_all, maybe_done},
    stream::FuturesUnordered,
};

pub use self::{
    draft::{DraftOptions, Drafted, draft_template, fill_undecided},
    run::Share,
    sending::check_sending,
    trial::{Needs, TriedRequest, try_template},
};
use self::{
    lookup::Connections,
    run::{Cue, Run, Uncued},
    sharing::Sharing,
};
use crate::{
    answer::Answer,
    context::Context,
    error::Error,
    fetch::{
        Expected, Fetch,
        budget::Budget,
        login::{AwaitedLogin, LoginSignal},
        retry::Attempts,
    },
    fleet::Fleet,
    options::Proved,
    platform::{Platform, meanwhile, output, race},
    progress::{Progress, Stats},
    server::{Target, habits::KEEP_ALIVE},
    session::{Fetched, Served},
};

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

/// What a template leaves to the borrower.
#[derive(Clone, Default)]
pub struct TemplateOptions {
    /// Text that the proof is bound to, such as a loan application's number.
    pub bind: String,
    /// Which match to use for an `any` field, and which credentials may appear in what is shown.
    pub choices: Choices,
    /// Keep a clone, and tell it whenever the borrower submits a login.
    pub signal: LoginSignal,
}

/// The fleets that a template's sessions go through.
pub struct Fleets<F> {
    /// Makes one session's way to its fleet.
    pub for_share: F,
    pub trust: Vec<Trust>,
}

/// All that is left of one share's sessions.
struct Ended {
    share: Share,
    stats: Stats,
    attempts: Attempts,
    /// There are no pages if it was called off, or if its requests must go apart.
    outcome: Result<Option<Box<Fetched>>, Error>,
}

pub async fn prove<P: Platform>(
    context: &Context<P>,
    Fleets { for_share, trust }: Fleets<impl Fn(&Share) -> Fleet>,
    template: &Template,
    login: impl Future<Output = Result<Login, Error>>,
    options: &TemplateOptions,
) -> Result<Proved<TemplateCapture>, Error> {
    let awaited = &AwaitedLogin::new(&options.signal);
    let mut sessions = FuturesUnordered::new();
    let open = |share: Share| {
        let (cue, cued) = oneshot::channel();
        let session = fetch_on_cue(context, for_share(&share), template, share.clone(), awaited, cued);
        (Uncued { share, cue, inherited: None }, session)
    };
    let open_all = |groups: Vec<Vec<usize>>| -> (Vec<_>, Vec<_>) {
        let fetches = |group: Vec<usize>| {
            (0..template.fetches()).map(move |fetch| Share { group: group.clone(), fetch })
        };
        groups.into_iter().flat_map(fetches).map(&open).unzip()
    };

    // While the login is pending, sessions are prepared for the groups that it will most likely allow.
    let mut login = pin!(maybe_done(async {
        let login = login.await?;
        let started = context.platform.now();
        let (values, attempts) = take_login(context, template, options, login)?;
        awaited.arrives(attempts.budget()).await;
        Ok::<_, Error>((values, attempts, started))
    }));
    let from_login = template.missing(&Values::default());
    let likely = Sharing::new(template, |name| from_login.contains(&name));
    let mut uncued = Vec::new();
    let mut held = Connections::new();
    if let Some(pipelines) =
        race(login.as_mut().map(|()| None), rehearse(context, template, &likely).map(Some)).await
    {
        let opened =
            open_all(likely.groups(template, &pipelines, |index| template.request_len(index) + KEEP_ALIVE));
        uncued = opened.0;
        sessions.extend(opened.1);
        let sources = if pipelines.contains(&true) { &likely.sources[..] } else { &[] };
        let ahead = lookup::connect_ahead(context, (template, sources), awaited, &mut held);
        beside(&mut sessions, race(login.as_mut(), ahead)).await?;
    }
    let (values, attempts, started) = output(login).await?;

    // With the login at hand from the start, the sessions are opened only now, at their exact lengths.
    let sharing = Sharing::new(template, |name| values.get(name).is_some());
    let may_share = uncued.is_empty() || uncued.iter().any(|it| it.share.group.len() > 1);
    let sources = if may_share { &sharing.sources[..] } else { &[] };
    let looking = Box::pin(lookup::look_up(context, (template, sources), &values, held));
    let (foreseen, pipelines) = match uncued.is_empty() {
        true => join(looking, rehearse(context, template, &sharing).map(Some)).await,
        false => (beside(&mut sessions, looking).await?, None),
    };
    let (foreseen, mut failure) = match foreseen {
        Ok(foreseen) => (foreseen, None),
        Err(error) => (Default::default(), Some(error)),
    };
    if let Some(pipelines) = pipelines.filter(|_| failure.is_none()) {
        let len =
            |index| template.fill(index, &foreseen.values).map_or(usize::MAX, |it| it.len() + KEEP_ALIVE);
        let opened = open_all(sharing.groups(template, &pipelines, len));
        uncued = opened.0;
        sessions.extend(opened.1);
    }

    let mut run = Run::new((template, options), values, foreseen, attempts);
    run.uncued = uncued;
    let mut stats = Stats::default();
    loop {
        if failure.is_none() {
            failure = run.advance(sessions.len()).err();
        }
        // After a failure those under way are seen through. Dropped, each would cost the login a session.
        run.uncued.retain(|_| failure.is_none());
        let Some(Ended { share, stats: mut cost, attempts, outcome }) = sessions.next().await else { break };
        match outcome.and_then(|fetched| fetched.map_or(Ok(false), |fetched| run.note(&share, fetched))) {
            Ok(false) if failure.is_none() => {
                cost.setbacks.clear();
                let mut history = Some(run.attempts.fork().having(attempts));
                for &index in &share.group {
                    let (uncued, session) = open(Share { group: vec![index], fetch: share.fetch });
                    run.uncued.push(Uncued { inherited: history.take(), ..uncued });
                    sessions.push(session);
                }
            }
            noted => {
                run.attempts.absorb(attempts);
                if let Err(error) = noted {
                    failure = Some(Attempts::graver(failure.take(), error));
                }
            }
        }
        stats.add(cost);
    }
    let proved = match failure {
        Some(error) => Err(error),
        None => disclose(context, trust, template, options, run.fetched).await,
    };
    let proved = proved.map_err(|error| run.attempts.conclude(error))?;
    Ok(Proved { stats: Stats { elapsed: context.platform.now() - started, ..stats }, ..proved })
}

/// Checks the login's values, and finds its budget.
fn take_login<P>(
    context: &Context<P>,
    template: &Template,
    options: &TemplateOptions,
    Login { mut values, budget }: Login,
) -> Result<(Values, Attempts), Error> {
    blindnotary_proof::check_reference(&options.bind).map_err(Error::usage)?;
    let login = values::check(template, &values, &options.choices)?;
    sending::drop_spent_tokens(template, &mut values);
    let caller_counts = budget.is_some();
    let budget = budget.or_else(|| login.map(|login| context.budgets.of(login))).unwrap_or_default();
    Ok((values, Attempts::new(budget, caller_counts)))
}

/// For each list of candidates, whether its server lets requests share a session.
async fn rehearse<P: Platform>(context: &Context<P>, template: &Template, sharing: &Sharing) -> Vec<bool> {
    let mut rehearsals = Vec::new();
    for candidates in &sharing.candidates {
        let request = &template.requests()[candidates[0]];
        rehearsals.push(async move {
            let Ok(name) = request.host().parse() else { return false };
            context.habits(target_of(context, &name, request)).await.pipelines()
        });
    }
    join_all(rehearsals).await
}

/// Runs `work` while sessions wait for their cues. One that ends before its cue has failed for good.
async fn beside<W: Future>(
    sessions: &mut FuturesUnordered<impl Future<Output = Ended>>,
    work: W,
) -> Result<W::Output, Error> {
    let failure = async {
        match sessions.next().await {
            Some(Ended { attempts, outcome: Err(error), .. }) => Err(attempts.conclude(error)),
            _ => meanwhile(async {}).await,
        }
    };
    race(work.map(Ok), failure).await
}

/// Keeps a session for a share, and fetches it once it is cued.
async fn fetch_on_cue<P: Platform>(
    context: &Context<P>,
    fleet: Fleet,
    template: &Template,
    share: Share,
    login: &AwaitedLogin<'_>,
    cued: oneshot::Receiver<Cue<'_>>,
) -> Ended {
    let mut fetch = Fetch::new(context, &fleet);
    let outcome = async {
        let request = &template.requests()[share.group[0]];
        let name = request.host().parse()?;
        let expected = Expected {
            target: target_of(context, &name, request),
            capacity: template.group_len(&share.group, false),
            repeatable: request.repeatable(),
        };
        let Ok(Cue { order, attempts }) = fetch.stand_by(expected, login, cued).await? else {
            return Ok(None);
        };
        fetch.take_login(attempts);
        match fetch.run(&order).await? {
            Served::Pages(fetched) => Ok(Some(fetched)),
            Served::Apart => Ok(None),
            Served::Redirect(_) => unreachable!("no redirect is followed"),
        }
    }
    .await;
    Ended { share, stats: fetch.stats(), attempts: fetch.attempts, outcome }
}

fn target_of<'a, P>(context: &'a Context<P>, name: &'a ServerName, request: &Request) -> Target<'a> {
    Target { only_tls13: request.requires_tls13(), ..context.target(name, request.port()) }
}

/// Says why the `answer` to a request isn't the page that the template expects.
fn explain(request: &Request, answer: Answer, error: blindnotary_proof::Error) -> Error {
    answer.explain(error, request.fields().iter().any(|field| field.selector.is_html()))
}

async fn disclose<P: Platform>(
    context: &Context<P>,
    trust: Vec<Trust>,
    template: &Template,
    options: &TemplateOptions,
    mut fetched: Vec<(Share, Box<Fetched>)>,
) -> Result<Proved<TemplateCapture>, Error> {
    fetched.sort_by_key(|(share, _)| (share.group[0], share.fetch));
    let checked = fetched[0].1.checked.take();
    let (groups, captures) =
        fetched.into_iter().map(|(share, fetched)| (share.group, fetched.capture)).unzip();
    let capture = TemplateCapture { template: template.clone(), captures, groups };
    let choices = options.choices.clone();
    let roots = context.roots.clone();
    let head_start = checked.is_none().then(|| {
        context.report(Progress::Proving);
        context.idle_work.take()
    });
    let work = move || {
        let check = || capture.draft(head_start.unwrap_or_default(), &choices)?.check(&roots);
        match checked.unwrap_or_else(check).and_then(|it| it.attach(&capture.attestations(), &trust)) {
            Ok((proof, verified)) => Ok(Proved { proof, verified, capture, stats: Stats::default() }),
            Err(error) => Err(Error::from(error).with_template_capture(capture)),
        }
    };
    context.platform.compute(work).await
}
