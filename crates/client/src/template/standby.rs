//! Keeping a session prepared until its request is known.

use std::{
    pin::{Pin, pin},
    time::Duration,
};

use blindnotary_proof::{Template, template::Request};
use blindnotary_session::Plan;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{Either, MaybeDone, maybe_done, select},
};

use crate::{
    error::Error,
    fetch::{Fetch, Order, Unused, retry::Attempts},
    platform::{Platform, race},
    progress::Progress,
    server::Target,
    session::{Served, Start},
};

/// The pause before each set-up. A notary ends idle sessions when it needs the room, so replacements slow down
/// and then stop, and the request starts from cold.
const PAUSES_MS: [u64; 8] = [0, 100, 1000, 2000, 5000, 15_000, 30_000, 60_000];

/// A session's request, and its part of the login's budget.
pub struct Cue<'a> {
    pub order: Order<'a>,
    pub attempts: Attempts,
}

type Cued<'a> = MaybeDone<oneshot::Receiver<Cue<'a>>>;

/// Fetches the request with this index once it is cued. There is no answer if the cue is called off.
pub async fn fetch_on_cue<P: Platform>(
    fetch: &mut Fetch<'_, P>,
    template: &Template,
    index: usize,
    cued: oneshot::Receiver<Cue<'_>>,
) -> Result<Option<Served>, Error> {
    let mut cued = maybe_done(cued);
    let capacity = template.request_len(index);
    let ready = stand_by(fetch, &template.requests()[index], capacity, &mut cued).await?;
    (&mut cued).await;
    let Some(Ok(Cue { order, attempts })) = Pin::new(&mut cued).take_output() else { return Ok(None) };
    let so_far = std::mem::replace(&mut fetch.attempts, attempts);
    fetch.attempts.absorb(so_far);
    fetch.unused = ready.filter(|_| order.request.len() <= capacity);
    fetch.run(&order).await.map(Some)
}

/// Returns at the cue or when it stops trying, and fails only where waiting can't help.
async fn stand_by<P: Platform>(
    fetch: &mut Fetch<'_, P>,
    request: &Request,
    capacity: usize,
    cued: &mut Cued<'_>,
) -> Result<Option<Unused<P>>, Error> {
    let Fetch { context, fleet, .. } = *fetch;
    let name = request.host().parse()?;
    for pause in PAUSES_MS.map(Duration::from_millis) {
        let pause = async {
            if !pause.is_zero() {
                context.platform.sleep(pause).await
            }
        };
        if race((&mut *cued).map(|()| true), pause.map(|()| false)).await {
            break;
        }
        let prepare = async {
            let target =
                Target { only_tls13: request.requires_tls13(), ..context.target(&name, request.port()) };
            let terms = context.surveys.terms(&*context.platform, target).await?;
            fetch.prepare(Plan::new(terms.mode, capacity).map_err(Error::usage)?).await
        };
        let prepared = match select(pin!(prepare), &mut *cued).await {
            Either::Left((prepared, _)) => prepared,
            Either::Right(((), preparing)) => {
                let Some(Ok(_)) = Pin::new(&mut *cued).output_mut() else { break };
                return preparing
                    .await
                    .map(|(session, state)| Some((session, Start::Prepared(state.into()))));
            }
        };
        fetch.attempts.forget_mishaps();
        match prepared {
            Ok((session, state)) => {
                context.report(Progress::Prepared);
                if race((&mut *cued).map(|()| true), session.notary.lost().map(|()| false)).await {
                    return Ok(Some((session, Start::Prepared(state.into()))));
                }
                fleet.chooser.lock().doubt(&session.notary.address, context.platform.now());
            }
            Err(error) if error.retry_after().is_none() => return Err(error),
            Err(_) => fleet.chooser.lock().forget_failures(),
        }
    }
    Ok(None)
}
