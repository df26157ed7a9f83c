//! The proof of one page, through any redirects.

use std::{fmt::Display, slice, time::Duration};

use blindnotary_decisions::{
    Error, Kind, Party,
    login::{
        budget::Budget,
        retry::Attempts,
        secrets::Secrets,
        signal::{AwaitedLogin, LoginSignal},
    },
};
use blindnotary_proof::{Binding, Draft, Kept, with_marker};
use blindnotary_transport::{Platform, request::Request};

use crate::{
    context::keeping::Keeping,
    fetch::{Expected, Fetch},
    options::{Options, Proved},
    progress::{Progress, Stats},
    session::{Fetched, Order, Redirect, Served},
};

/// Redirects that one proof follows.
const MAX_REDIRECTS: u32 = 5;

/// Keeps a session for a request like `expected` while `request` is pending, and then proves that.
pub async fn prove_after_login<P: Platform>(
    mut fetch: Fetch<'_, P>,
    expected: Expected<'_>,
    signal: &LoginSignal,
    request: impl Future<Output = Result<Request, Error>>,
    options: &Options,
) -> Result<Proved, Error> {
    let context = fetch.context;
    let login = AwaitedLogin::new(signal);
    let cue = async {
        let request = request.await?;
        let started = context.platform.now();
        let budget = context.budget(&request);
        login.arrives(&budget).await;
        Ok((request, budget, started))
    };
    let cued = fetch.stand_by(expected, &login, cue).await.flatten();
    let (request, budget, started) = cued.map_err(|error| fetch.attempts().conclude(error))?;
    prove_since(started, fetch, budget, &request, options).await
}

pub async fn prove<P: Platform>(
    fetch: Fetch<'_, P>,
    request: &Request,
    options: &Options,
) -> Result<Proved, Error> {
    let context = fetch.context;
    prove_since(context.platform.now(), fetch, context.budget(request), request, options).await
}

async fn prove_since<P: Platform>(
    started: Duration,
    mut fetch: Fetch<'_, P>,
    budget: Budget,
    request: &Request,
    options: &Options,
) -> Result<Proved, Error> {
    let context = fetch.context;
    fetch.take_login(Attempts::new(budget, request.own_budget().is_some()));
    let secrets = request.secrets_under(&options.disclosure);
    let mut hop = Hop { request: request.clone(), options: options.clone(), secrets, redirects: 0 };
    let keeping = context.keeping(None, request.is_repeatable());
    let outcome = async {
        let fetched = loop {
            let served = fetch.run(&hop.order(keeping.as_ref())?).await?;
            match served {
                Served::Pages(fetched) => break fetched,
                Served::Apart => unreachable!("a page has one request"),
                Served::Redirect(redirect) => {
                    hop.follow(&redirect)?;
                    context.report(Progress::Redirected { status: redirect.status });
                }
            }
        };
        hop.finish(&mut fetch, *fetched).await
    };
    match outcome.await {
        Ok(proved) => {
            let elapsed = context.platform.now() - started;
            let Stats { client_refused, retry_after, .. } = proved.stats;
            Ok(Proved {
                stats: Stats {
                    redirects: hop.redirects,
                    elapsed,
                    client_refused,
                    retry_after,
                    ..fetch.stats()
                },
                ..proved
            })
        }
        Err(error) => {
            Err(fetch.attempts().conclude(keeping.iter().fold(error, |error, it| it.add_to(error))))
        }
    }
}

/// The caller's request, or the one that the last redirect led to.
struct Hop {
    request: Request,
    /// The caller's, and from a redirect on, the credentials of the requests before it.
    options: Options,
    /// Those of the caller's request. What a redirect adds to it, the bank has handed out.
    secrets: Secrets,
    redirects: u32,
}

impl Hop {
    fn order<'a>(&'a self, keeping: Option<&'a Keeping<'a>>) -> Result<Order<'a>, Error> {
        let Options { bind, disclosure, follow_redirects } = &self.options;
        let request = self.request.to_bytes()?;
        bind.as_deref().map_or(Ok(()), blindnotary_proof::check_reference).map_err(Error::usage)?;
        disclosure.check_request(&request).map_err(Error::usage)?;
        if !follow_redirects {
            disclosure.check_query_names(&request).map_err(Error::usage)?;
            disclosure.check_shown_body(&request)?;
        }
        Ok(Order {
            name: self.request.host().parse()?,
            port: self.request.port(),
            intermediates: Vec::new(),
            only_tls13: self.request.is_only_tls13(),
            named_mode: None,
            hello: Default::default(),
            methods: vec![self.request.method_name().to_owned()],
            marked: with_marker(&request).ok(),
            shared_silence: None,
            declared_silence: None,
            template: None,
            set_cookies: None,
            keeping: keeping.map(|keeping| (keeping, (MAX_REDIRECTS - self.redirects) as usize, vec![0])),
            minute: None,
            earlier: &disclosure.earlier,
            secrets: self.secrets,
            record: request,
            repeatable: self.request.is_repeatable(),
            binding: Box::new(|| Binding::new(bind.clone())),
            follow_redirects: *follow_redirects,
        })
    }

    fn follow(&mut self, Redirect { status, location, set_cookies }: &Redirect) -> Result<(), Error> {
        let stop = |why: &dyn Display| {
            let message = format!("the server's {status} redirect wasn't followed: {why}");
            Error::new(Kind::Redirect, Party::Server, message)
        };
        if self.redirects == MAX_REDIRECTS {
            return Err(stop(&format_args!("{MAX_REDIRECTS} came before it")));
        }
        self.options.disclosure =
            self.options.disclosure.after_redirect(&self.request.to_bytes()?, set_cookies)?;
        let next = self.request.redirected(*status, location, set_cookies.iter().map(Vec::as_slice));
        self.request = next.and_then(|next| next.to_bytes().map(|_| next)).map_err(|error| stop(&error))?;
        self.redirects += 1;
        Ok(())
    }

    async fn finish<P: Platform>(&self, fetch: &mut Fetch<'_, P>, fetched: Fetched) -> Result<Proved, Error> {
        let Fetched { mut capture, answers, .. } = fetched;
        let (disclosure, trust) = (self.options.disclosure.clone(), fetch.fleet.access.trust.clone());
        capture.earlier = disclosure.earlier.clone();
        let (head_start, roots) = fetch.context.conclude(&|| capture.to_bytes()).await;
        let proving = fetch.context.platform.compute(move || {
            let attached = Draft::of_page(head_start, &capture.recording, &disclosure).and_then(|draft| {
                draft.check(&roots)?.attach(slice::from_ref(&capture.attestation), &[trust])
            });
            (capture, attached)
        });
        let (capture, attached) = proving.await;
        let stats = Stats {
            client_refused: answers[0].client_refused,
            retry_after: answers[0].retry_after,
            ..Stats::default()
        };
        match attached.map_err(|error| answers[0].explain(error, self.options.wants_html())) {
            Ok((proof, verified)) => Ok(Proved { proof, verified, capture, stats }),
            Err(error) => Err(error.keeping(Kept::Page(capture.into()))),
        }
    }
}
