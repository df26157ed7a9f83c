//! From wherever a session starts to its keys, and the choice of the record that it will send.

use std::time::Duration;

use blindnotary_decisions::{
    Error,
    login::budget::{Exposure, Permit},
};
use blindnotary_proof::Pipeline;
use blindnotary_session::{Extent, Plan};
use blindnotary_tls::request::{cut_in_head, room_for};
use blindnotary_transport::{
    Platform,
    platform::{on_heap, race, within},
    server::{Server, habits::Habits},
};
use futures::FutureExt;

use super::{
    Handshake, Sending, Session, Start,
    commitment::unanswered_marker,
    handshake::{Greeted, Keyed, Sealer},
};
use crate::context::rehearsal::REHEARSAL;

/// How long a session keeps its server waiting for a rehearsal to end. It downloads nothing meanwhile, so the link
/// drains. Without a rehearsal it sends no marker.
pub const REHEARSAL_GRACE: Duration = REHEARSAL.saturating_mul(2);
/// After the gate has held a session for this long, its server is dialled anew. Some allow a handshake only 10 s.
const LONG_HOLD: Duration = Duration::from_secs(3);

/// A session that has its keys, and knows what it will send.
pub struct Opening<'a, P: Platform> {
    pub keyed: Keyed<'a, P>,
    pub sealer: Sealer,
    pub sending: Sending<'a>,
    pub exposure: Exposure,
    /// Whether it relies on the [patience](super::patience) that its server has shown.
    pub waits_long: bool,
}

impl<'a, P: Platform> Session<'a, P> {
    /// Does what is left of the set-up and the handshake. There is no result if the server needs another mode, or has
    /// waited too long for a session that can't dial it again.
    pub(super) async fn shake_hands(
        &self,
        start: Start<'a, P>,
        permit: Permit,
    ) -> Result<Option<Opening<'a, P>>, Error> {
        let Self { context, admitted, order, .. } = *self;
        // The lender will go by the notary's date, and this machine's may be behind.
        if let Some(template) = order.template {
            admitted.notary.check_time(admitted.id)?;
            template.check_usable_at(admitted.time_now(context).as_millis() as u64).map_err(Error::usage)?;
        }
        let plan = start.plan();
        if let Start::Ready(mut ready) = start {
            // Its server wouldn't wait that long.
            if !self.fits_minute(plan) {
                return Ok(None);
            }
            self.await_habits().await?;
            let sending = admitted.notary.showing_life(self.choose(plan)).await?;
            admitted.until_fit(ready.server()).await?;
            if !ready.is_awaited() {
                return Ok(None);
            }
            let exposure = self.expose(ready.server(), permit).await?;
            let (keyed, sealer) = ready.resume();
            return Ok(Some(Opening { keyed, sealer, sending, exposure, waits_long: false }));
        }
        let handshake = Handshake {
            context,
            admitted,
            target: order.target(context),
            early: Some(self.early),
            extent: Extent::Later,
            // A link that slows down would cost this session, so the proof must do as well with a later one. A template's
            // pages have only their minute.
            tries_patience: order.repeatable && !self.is_last && order.minute.is_none(),
        };
        let Some((mut greeted, sending)) = on_heap(|| self.greet_in_time(&handshake, start)).await? else {
            return Ok(None);
        };
        let handshake = Handshake { extent: sending.extent, ..handshake };
        let (exposure, connected) =
            (self.expose(&mut greeted.server, permit).await?, greeted.server.connected);
        let waits_long = greeted.waits_long;
        let keys = on_heap(|| handshake.derive_keys(greeted, &exposure));
        let (keyed, checking) = admitted.notary.while_server_waits(connected, keys).await?;
        Ok(Some(Opening { keyed, sealer: Sealer::Unchecked(checking), sending, exposure, waits_long }))
    }

    /// Greets the server, and does so anew if the [gate](super::gate) then holds the session for long.
    async fn greet_in_time(
        &self,
        handshake: &Handshake<'a, '_, P>,
        mut start: Start<'a, P>,
    ) -> Result<Option<(Greeted<'a, P>, Sending<'a>)>, Error> {
        let (platform, plan) = (&*self.context.platform, start.plan());
        let crowd = self.context.surveys.crowd(handshake.target);
        let (mut waits_long, mut chosen) = (false, None);
        loop {
            let Some(mut greeted) = on_heap(|| handshake.greet_server(start, false)).await? else {
                return Ok(None);
            };
            waits_long |= greeted.waits_long;
            if !self.fits_minute(plan) {
                drop(greeted.server);
                start = Start::Prepared(on_heap(|| self.await_set_ups(greeted.prepared)).await?.into());
                continue;
            }
            let choice = async {
                if chosen.is_some() {
                    return Ok(chosen.take());
                }
                let began = platform.now();
                self.await_habits().await?;
                if platform.now() - began > LONG_HOLD {
                    return Ok(None);
                }
                self.admitted.notary.showing_life(self.choose(plan)).await.map(Some)
            };
            let Some(choice) = race(Box::pin(choice).map(Some), crowd.is_blocked().map(|()| None)).await
            else {
                // The rehearsal that it waits for may be waiting for its connection to end.
                drop(greeted.server);
                self.await_habits().await?;
                chosen = Some(self.admitted.notary.showing_life(self.choose(plan)).await?);
                start = Start::Prepared(greeted.prepared.into());
                continue;
            };
            if let Some(sending) = choice? {
                let began = platform.now();
                self.admitted.until_fit(&mut greeted.server).await?;
                if platform.now() - began <= LONG_HOLD {
                    return Ok(Some((Greeted { waits_long, ..greeted }, sending)));
                }
            }
            start = Start::Prepared(greeted.prepared.into());
        }
    }

    /// Adds the marker if the request's length or the server's habits call for it, and a session of this `plan` has room for it.
    async fn choose(&self, plan: Plan) -> Result<Sending<'a>, Error> {
        let Self { context, order, expectation, .. } = *self;
        let marked = order.marked().filter(|marked| room_for(marked) <= plan.request_capacity());
        let habits = match marked {
            Some(_) => within(&*context.platform, REHEARSAL_GRACE, order.habits(context)).await,
            None => None,
        };
        let answer = habits.and_then(Habits::marker_answer);
        if order.is_long() && habits.is_some_and(|habits| !habits.pipelines()) {
            return Err(unanswered_marker().transient());
        }
        let marked = marked.filter(|_| answer.is_some() || order.is_long());
        let record = marked.unwrap_or(&order.record);
        let extent = match (cut_in_head(record), record.len()) {
            (Some(first), len) => Extent::Cut { len, first },
            (None, len) if marked.is_some() && order.would_hold_back() && plan.can_hold_back() => {
                Extent::HoldingBack(len)
            }
            (None, len) => Extent::Whole(len),
        };
        Ok(Sending {
            record,
            extent,
            pipeline: Pipeline { methods: order.methods.clone(), has_marker: marked.is_some() },
            expectation: expectation.or_marker(answer),
        })
    }

    async fn expose(&self, server: &mut Server<'a, P>, permit: Permit) -> Result<Exposure, Error> {
        self.check_not_in_vain()?;
        let exposure = on_heap(|| self.admitted.expose(self.context, server, permit)).await?;
        if self.is_last {
            self.admitted.notary.becomes_irreplaceable();
        }
        Ok(exposure)
    }
}
