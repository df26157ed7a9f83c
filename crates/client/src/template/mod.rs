//! The proof of a template: a session for each fetch of each request, side by side where they can be.

mod draft;
mod sending;
mod trial;
mod values;

use std::pin::pin;

use blindnotary_proof::{Binding, Choices, Template, TemplateCapture, Values};
use futures::{
    StreamExt,
    channel::oneshot,
    future::{Either, select},
    stream::FuturesUnordered,
};

pub use self::{
    draft::{DraftOptions, Drafted, draft_template, fill_undecided},
    sending::check_sending,
    trial::{Needs, TriedRequest, try_template},
};
use crate::{
    context::Context,
    error::Error,
    fetch::{
        Expected, Fetch, Order,
        budget::Budget,
        login::{AwaitedLogin, LoginSignal},
        retry::Attempts,
    },
    fleet::Fleet,
    options::Proved,
    platform::Platform,
    progress::{Progress, Stats},
    server::Target,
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

/// A session's request, and its part of the login's budget.
struct Cue<'a> {
    order: Order<'a>,
    attempts: Attempts,
}

/// Sessions are numbered by request, and then by fetch. `fleets` has an entry for each.
pub async fn prove<P: Platform>(
    context: &Context<P>,
    fleets: &[Fleet],
    template: &Template,
    login: impl Future<Output = Result<Login, Error>>,
    options: &TemplateOptions,
) -> Result<Proved<TemplateCapture>, Error> {
    let awaited = &AwaitedLogin::new(&options.signal);
    let mut cues = Vec::new();
    let mut sessions = FuturesUnordered::new();
    for (number, fleet) in fleets.iter().enumerate() {
        let (cue, cued) = oneshot::channel();
        cues.push(Some(cue));
        sessions.push(async move {
            let mut fetch = Fetch::new(context, fleet);
            let outcome =
                fetch_on_cue(&mut fetch, template, number / template.fetches(), awaited, cued).await;
            (number, fetch, outcome)
        });
    }
    let logs_in = async {
        let login = login.await?;
        let started = context.platform.now();
        let run = Run::new(context, template, options, login)?;
        awaited.arrives(run.attempts.budget()).await;
        Ok::<_, Error>((run, started))
    };
    let (run, started) = match select(pin!(logs_in), sessions.next()).await {
        Either::Left((logged_in, _)) => logged_in?,
        Either::Right((ended, _)) => {
            let Some((_, fetch, Err(error))) = ended else {
                unreachable!("only a failure comes before its cue")
            };
            return Err(fetch.attempts.conclude(error));
        }
    };

    let mut run = Run { fetched: cues.iter().map(|_| None).collect(), cues, ..run };
    let mut stats = Stats::default();
    let mut failure = run.cue_those_ready().err();
    // After a failure those under way are seen through. Dropped, each would cost the login a session.
    while let Some((number, fetch, outcome)) = {
        run.cues.iter_mut().filter(|_| failure.is_some()).for_each(|cue| *cue = None);
        sessions.next().await
    } {
        stats.add(fetch.stats());
        run.attempts.absorb(fetch.attempts);
        let outcome = outcome.and_then(|served| served.map_or(Ok(()), |served| run.note(number, served)));
        if let Err(error) = outcome {
            failure = Some(Attempts::graver(failure.take(), error));
        }
    }
    let proved = match failure {
        Some(error) => Err(error),
        None => disclose(context, fleets, template, options, run.fetched).await,
    };
    let proved = proved.map_err(|error| run.attempts.conclude(error))?;
    Ok(Proved { stats: Stats { elapsed: context.platform.now() - started, ..stats }, ..proved })
}

/// Fetches the request with this index once it is cued. There is no answer if the cue is called off.
async fn fetch_on_cue<P: Platform>(
    fetch: &mut Fetch<'_, P>,
    template: &Template,
    index: usize,
    login: &AwaitedLogin<'_>,
    cued: oneshot::Receiver<Cue<'_>>,
) -> Result<Option<Served>, Error> {
    let request = &template.requests()[index];
    let name = request.host().parse()?;
    let target =
        Target { only_tls13: request.requires_tls13(), ..fetch.context.target(&name, request.port()) };
    let expected =
        Expected { target, capacity: template.request_len(index), repeatable: request.repeatable() };
    let Ok(Cue { order, attempts }) = fetch.stand_by(expected, login, cued).await? else { return Ok(None) };
    fetch.take_login(attempts);
    fetch.run(&order).await.map(Some)
}

/// A template's sessions, from the login on.
struct Run<'a> {
    template: &'a Template,
    options: &'a TemplateOptions,
    /// For each fetch, since a response may give a value that is good for one use.
    values: Vec<Values>,
    /// For the sessions that have yet to be given their request.
    cues: Vec<Option<oneshot::Sender<Cue<'a>>>>,
    fetched: Vec<Option<Box<Fetched>>>,
    /// Those of all sessions that have ended.
    attempts: Attempts,
}

impl<'a> Run<'a> {
    fn new<P>(
        context: &Context<P>,
        template: &'a Template,
        options: &'a TemplateOptions,
        Login { mut values, budget }: Login,
    ) -> Result<Self, Error> {
        blindnotary_proof::check_reference(&options.bind).map_err(Error::usage)?;
        let login = values::check(template, &values, &options.choices)?;
        sending::drop_spent_tokens(template, &mut values);
        let caller_counts = budget.is_some();
        let budget = budget.or_else(|| login.map(|login| context.budgets.of(login))).unwrap_or_default();
        Ok(Self {
            template,
            options,
            values: vec![values; template.fetches()],
            fetched: Vec::new(),
            cues: Vec::new(),
            attempts: Attempts::new(budget, caller_counts),
        })
    }

    fn cue_those_ready(&mut self) -> Result<(), Error> {
        let Self { template, options, .. } = *self;
        for (number, cue) in self.cues.iter_mut().enumerate() {
            let index = number / template.fetches();
            let values = &self.values[number % template.fetches()];
            let Some(cue) = cue.take_if(|_| template.is_ready(index, values)) else { continue };
            let request = &template.requests()[index];
            let order = Order {
                name: request.host().parse()?,
                port: request.port(),
                only_tls13: request.requires_tls13(),
                method: request.method().to_owned(),
                request: template.fill(index, values)?,
                repeatable: request.repeatable(),
                binding: Box::new(|| Binding::for_template(&options.bind, template)),
                disclosure: None,
                follow_redirects: false,
            };
            // A session that has failed already takes no cue.
            drop(cue.send(Cue { order, attempts: self.attempts.fork() }));
        }
        Ok(())
    }

    /// Takes in a session's answer, and starts the requests that were waiting for it.
    fn note(&mut self, number: usize, served: Served) -> Result<(), Error> {
        let Served::Page(fetched) = served else { unreachable!("no redirect is followed") };
        let index = number / self.template.fetches();
        let values = &mut self.values[number % self.template.fetches()];
        if let Err(error) = fetched.capture.recording.learn(self.template, &[index], values) {
            let wants_html =
                self.template.requests()[index].fields().iter().any(|field| field.selector.is_html());
            return Err(fetched.answer.explain(error, wants_html));
        }
        self.fetched[number] = Some(fetched);
        self.cue_those_ready()?;
        // Without this, a request that waits for an optional field which turned out absent would wait for ever.
        let has_ended = |(cue, fetched): (&Option<_>, &Option<_>)| cue.is_some() || fetched.is_some();
        if self.cues.iter().any(Option::is_some) && self.cues.iter().zip(&self.fetched).all(has_ended) {
            return Err(Error::usage("no response gave the value that a later request needs"));
        }
        Ok(())
    }
}

async fn disclose<P: Platform>(
    context: &Context<P>,
    fleets: &[Fleet],
    template: &Template,
    options: &TemplateOptions,
    fetched: Vec<Option<Box<Fetched>>>,
) -> Result<Proved<TemplateCapture>, Error> {
    context.report(Progress::Proving);
    let captures = fetched.into_iter().flatten().map(|fetched| fetched.capture).collect();
    let capture =
        TemplateCapture { template: template.clone(), captures, groups: template.separate_groups() };
    let choices = options.choices.clone();
    let roots = context.roots.clone();
    let trust: Vec<_> = fleets[..template.fleets()].iter().map(|fleet| fleet.access.trust.clone()).collect();
    let head_start = context.idle_work.take();
    let work = move || {
        let draft = capture.draft(head_start, &choices);
        match draft.and_then(|draft| draft.check(&roots)?.attach(&capture.attestations(), &trust)) {
            Ok((proof, verified)) => Ok(Proved { proof, verified, capture, stats: Stats::default() }),
            Err(error) => Err(Error::from(error).with_template_capture(capture)),
        }
    };
    context.platform.compute(work).await
}
