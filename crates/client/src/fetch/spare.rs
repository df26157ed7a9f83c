//! A second session, set up while the first one's notary is silent.
//!
//! Leaving a notary takes over a second of silence, since it costs one of a proof's few attempts. Setting
//! up a spare costs only work, so that starts at the first overdue heartbeat. A spare meets no server and
//! begins no key exchange until the first session has failed, and is dropped if the notary speaks again.
//! If the borrower's own link has stalled, the spare's dial stalls too, and no bulk is added to it.

use std::pin::{Pin, pin};

use blindnotary_session::{Plan, borrower::Proposal};
use futures::{
    FutureExt,
    future::{MaybeDone, maybe_done},
};

use crate::{
    Error, Platform,
    choice::{Purpose, Search},
    context::Context,
    fleet::{Admitted, Fleet, HelloOutcome, notary::Notary},
    platform::{meanwhile, output, race},
    session::Start,
};

/// For each spare that one session may get, how many times the usual silence it takes.
const PATIENCE: [u32; 2] = [1, 2];

/// Runs `session`, which talks to `notary`. If that is silent as the session ends, this also returns a spare
/// with the same `plan`: its `set_up`, as far as that has got.
pub async fn covering<P: Platform, T, F: Future>(
    context: &Context<P>,
    fleet: &Fleet,
    notary: &Notary<P>,
    plan: Plan,
    session: impl Future<Output = T>,
    set_up: impl Fn(Admitted<P>, Proposal) -> F,
) -> (T, Option<Pin<Box<MaybeDone<F>>>>) {
    let mut session = pin!(maybe_done(session));
    let mut spare = None;
    for patience in PATIENCE {
        if !race(session.as_mut().map(|()| false), notary.falters(patience).map(|()| true)).await {
            break;
        }
        let mut speaks = pin!(notary.speaks());
        let mut search = Search::new(Purpose::Spare(&notary.name), std::time::Duration::ZERO);
        let approach = fleet.approach(context, &mut search, plan).map(Result::ok);
        let needless = race(session.as_mut(), speaks.as_mut()).map(|()| None);
        let Some((other, proposal)) = race(needless, approach).await else { continue };
        let answer = race(meanwhile(session.as_mut()), fleet.hello(context, other, proposal)).await;
        let HelloOutcome::Admitted(admitted) = answer else { continue };

        let mut set_up = Box::pin(maybe_done(set_up(admitted.0, admitted.1)));
        let ended = race(session.as_mut().map(|()| true), speaks.map(|()| false));
        if race(ended, meanwhile(set_up.as_mut())).await {
            spare = Some(set_up);
            break;
        }
    }
    (output(session).await, spare)
}

/// Runs a spare's set-up.
pub async fn set_up<'a, P: Platform>(
    context: &Context<P>,
    fleet: &Fleet,
    spare: Admitted<P>,
    proposal: Proposal,
) -> (Admitted<P>, Result<Start<'a, P>, Error>) {
    let start = spare.stand_by(context, proposal).await;
    // At once, since the spare may be dropped and its error never seen.
    if let Err(error) = &start {
        fleet.ban_if_caught(&spare.notary.name, error);
        spare.notary.leave();
    }
    (spare, start)
}
