//! Getting values from responses over ordinary connections, so that the requests which need them can share a
//! session with the requests that give them. See [`sharing`](super::sharing).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindnotary_decisions::{Error, Kind, Party, login::signal::AwaitedLogin};
use blindnotary_proof::{
    Choices, Pipeline, Template, Values, learn,
    template::{Request, TokenPage},
};
use blindnotary_requests::{answers::objections, renewal::renew};
use blindnotary_tls::Plaintext;
use blindnotary_transport::{
    Platform,
    answer::ResponseSummary,
    platform::{race, within},
    server::{direct::Direct, set_cookies::SetCookies},
};
use futures::{FutureExt, future::join_all};

use super::requests::{explain, target_of};
use crate::context::Context;

/// How long a connection waits for the login's end. Like a ready session's, that is half of what a bank allows.
const HOLD: Duration = Duration::from_secs(15);

/// How long a lookup's response may take. After that a session fetches the value.
const PATIENCE: Duration = Duration::from_secs(20);

/// How long a lookup waits for a notary's date. Sessions report no failure until the lookups are over.
const DATE_PATIENCE: Duration = Duration::from_secs(10);

/// Room enough for nearly any id that a response gives.
const USUAL_ID: usize = 128;
/// Room enough for most tokens that a response gives.
const USUAL_TOKEN: usize = 512;

/// A connection for each of some requests, by its index, or none if it couldn't be made.
pub type Connections<'a, P> = BTreeMap<usize, Option<Direct<'a, P>>>;

/// What lookups have found.
#[derive(Clone, Default)]
pub struct Foreseen {
    pub set_cookies: Arc<SetCookies>,
    /// The login's values, and those that were found.
    pub values: Values,
    /// For each hole that was found, the index of the request that gave it.
    pub sources: BTreeMap<String, usize>,
}

/// Each time the borrower submits a login, opens the `connections` that its lookups will need. It never ends.
pub async fn connect_ahead<'a, P: Platform>(
    context: &'a Context<P>,
    (template, sources): (&Template, &[usize]),
    login: &AwaitedLogin<'_>,
    connections: &mut Connections<'a, P>,
) {
    let mut heeded = 0;
    loop {
        if within(&*context.platform, HOLD, login.submission(&mut heeded)).await.is_none() {
            connections.clear();
            login.submission(&mut heeded).await;
        }
        connections.clear();
        *connections = connect_all(context, template, sources).await;
        connections.retain(|_, direct| direct.is_some());
    }
}

/// Sends each of the `sources` whose holes can be filled. A connection that fails only leaves its values unknown,
/// and their requests then wait for a session's. A response that isn't the template's page is an error.
pub async fn look_up<'a, P: Platform>(
    context: &'a Context<P>,
    (template, sources): (&Template, &[usize]),
    (values, choices, set_cookies): (&Values, &Choices, &Arc<SetCookies>),
    mut held: Connections<'a, P>,
) -> Result<Foreseen, Error> {
    let lacking = Vec::from_iter(sources.iter().copied().filter(|index| !held.contains_key(index)));
    let mut fresh = connect_all(context, template, &lacking).await;
    let mut foreseen =
        Foreseen { values: values.clone(), set_cookies: set_cookies.clone(), sources: BTreeMap::new() };
    for &index in sources {
        if check_date(context, template, DATE_PATIENCE).await.is_err() {
            break;
        }
        let request = &template.requests()[index];
        let Ok(bytes) = template.fill(index, &foreseen.values) else { continue };
        let was_held = held.contains_key(&index);
        let direct = match held.remove(&index).or(fresh.remove(&index)) {
            Some(direct) => direct,
            None => {
                // The server may allow only one connection.
                (held, fresh) = Default::default();
                connect(context, request).await
            }
        };
        let mut fetched = fetch(context, direct, request, &bytes, &foreseen.set_cookies).await;
        // The server may have tired of a connection that waited.
        if fetched.is_none() && was_held {
            fetched =
                fetch(context, connect(context, request).await, request, &bytes, &foreseen.set_cookies).await;
        }
        let Some((answer, plaintext)) = fetched else { continue };
        let unknown =
            Vec::from_iter(request.given_holes().filter(|name| foreseen.values.get(name).is_none()));
        learn(
            template,
            index,
            &plaintext,
            &mut foreseen.values,
            (&foreseen.set_cookies.outside(&[]), choices),
        )
        .map_err(|error| explain(request, answer, error))?;
        foreseen.sources.extend(unknown.into_iter().map(|name| (name.to_owned(), index)));
    }
    Ok(foreseen)
}

/// Gives each POST its new ids and tokens.
pub async fn renew_all<P: Platform>(
    context: &Context<P>,
    template: &Template,
    values: &mut Values,
    set_cookies: &SetCookies,
) -> Result<(), Error> {
    for request in template.requests() {
        for renewal in request.renewals() {
            let response = match &renewal.page {
                Some(page) => Some(fetch_token(context, template, page, values, set_cookies).await?),
                None => None,
            };
            renew((template, request), (renewal, response.as_ref()), values)?;
        }
    }
    Ok(())
}

async fn fetch_token<P: Platform>(
    context: &Context<P>,
    template: &Template,
    page: &TokenPage,
    values: &Values,
    set_cookies: &SetCookies,
) -> Result<Plaintext, Error> {
    let request = &page.request;
    // No session can stand in for this request, so it waits for a notary as long as a session would.
    check_date(context, template, context.retry_for.max(DATE_PATIENCE)).await?;
    let fetched =
        fetch(context, connect(context, request).await, request, &page.fill(values)?, set_cookies).await;
    fetched.map(|it| it.1).ok_or_else(|| {
        let problem = format!("the token in {} couldn't be fetched, so no POST was sent", request.url());
        Error::new(Kind::Unreachable, Party::Server, problem).transient()
    })
}

/// Whether no lookup can be sent until a notary has told the date.
pub fn awaits_notary<P>(context: &Context<P>, template: &Template) -> bool {
    template.expires() && context.date_lag.lock().is_none()
}

/// Fails unless `template` is known not to have expired. This machine's date may be behind, so it waits for a notary's.
async fn check_date<P: Platform>(
    context: &Context<P>,
    template: &Template,
    patience: Duration,
) -> Result<(), Error> {
    if !template.expires() {
        return Ok(());
    }
    let lag =
        within(&*context.platform, patience, context.date_lag.until(|lag| *lag)).await.ok_or_else(|| {
            let problem =
                format!("no notary admitted a session in {} s, so nothing was sent", patience.as_secs());
            Error::new(Kind::Timeout, Party::Notary, problem).transient()
        })?;
    template.check_usable_at((context.platform.wall_clock() + lag).as_millis() as u64).map_err(Error::usage)
}

/// The length that a request will likely have, once the holes that `values` lacks have been filled.
pub fn likely_len(template: &Template, index: usize, values: &Values) -> usize {
    let mut likely = values.clone();
    for hole in template.holes().iter().filter(|hole| values.get(&hole.name).is_none()) {
        let usual = if template.request(index).may_log_in_with(&hole.name) { USUAL_TOKEN } else { USUAL_ID };
        likely.set(&hole.name, &"0".repeat(usual.clamp(*hole.length.start(), *hole.length.end())));
    }
    template.fill(index, &likely).map_or_else(|_| template.request_len(index), |request| request.len())
}

/// The whole response to a request, unless its connection fails.
pub async fn fetch<P: Platform>(
    context: &Context<P>,
    direct: Option<Direct<'_, P>>,
    request: &Request,
    bytes: &[u8],
    set_cookies: &SetCookies,
) -> Option<(ResponseSummary, Plaintext)> {
    let mut answering = direct?.send(bytes).await.ok()?;
    let read =
        within(&*context.platform, PATIENCE, answering.read_all(&Pipeline::single(request.method()))).await;
    // A response that is cut short or late may have set its cookies too.
    let plaintext = answering.plaintext().ok()?;
    set_cookies.note(None, &plaintext.data);
    drop(answering);
    read?.ok()?;
    let mut answer = ResponseSummary::of(&plaintext, request.method())?;
    let name = request.host().parse().ok()?;
    target_of(context, &name, request)
        .diagnose(&*context.platform, &context.surveys, bytes, &mut answer)
        .await;
    Some((answer, plaintext))
}

/// Leaves out any connection that would have to wait for others, since those may be the ones that are kept here.
async fn connect_all<'a, P: Platform>(
    context: &'a Context<P>,
    template: &Template,
    indexes: &[usize],
) -> Connections<'a, P> {
    let mut connecting = Vec::new();
    for &index in indexes {
        let request = &template.requests()[index];
        connecting.push(async move {
            let crowd = context.surveys.crowd(target_of(context, &request.host().parse().ok()?, request));
            let connected = connect(context, request).map(|direct| Some((index, direct)));
            race(connected, crowd.is_blocked().map(|()| None)).await
        });
    }
    join_all(connecting).await.into_iter().flatten().collect()
}

/// A connection to a server that the template would accept for this request.
pub async fn connect<'a, P: Platform>(context: &'a Context<P>, request: &Request) -> Option<Direct<'a, P>> {
    let name = request.host().parse().ok()?;
    let direct = Box::pin(context.connect_directly(target_of(context, &name, request))).await.ok()?;
    objections(request, direct.collector.details()).is_empty().then_some(direct)
}
