//! From wherever a session starts to its keys, and the choice of the record that it will send.

use std::time::Duration;

use blindnotary_decisions::{
    Error,
    login::budget::{Exposure, Permit},
    pulse::GLANCE,
};
use blindnotary_proof::Pipeline;
use blindnotary_session::{Extent, Plan};
use blindnotary_tls::request::{cut_in_head, room_for};
use blindnotary_transport::{
    Platform,
    platform::{on_heap, within},
    server::habits::Habits,
};
use futures::FutureExt;

use super::{
    Handshake, Sending, Session, Start,
    commitment::unanswered_marker,
    handshake::{Keyed, Sealer},
};
use crate::{context::rehearsal::REHEARSAL, fleet::notary::Phase};

/// How long a session keeps its server waiting for a rehearsal to end. It downloads nothing meanwhile, so the link
/// drains. Without a rehearsal it sends no marker.
const REHEARSAL_GRACE: Duration = REHEARSAL.saturating_mul(2);
/// More than that grace, and less than the silence at which a notary drops a session.
const SUSPENDED: Duration = Duration::from_secs(12);

/// A session that has its keys, and knows what it will send.
pub struct Opening<'a, P: Platform> {
    pub keyed: Keyed<'a, P>,
    pub sealer: Sealer,
    pub sending: Sending<'a>,
    pub exposure: Exposure,
}

impl<'a, P: Platform> Session<'a, P> {
    /// Does what is left of the set-up and the handshake. There is no result if the server needs another mode.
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
        if let Start::Ready(ready) = start {
            let sending = self.choose_unless_dropped(plan).await?;
            admitted.check_standing(context)?;
            let (keyed, sealer) = ready.resume();
            return Ok(Some(Opening { keyed, sealer, sending, exposure: self.expose(permit) }));
        }
        let handshake = Handshake {
            context,
            admitted,
            target: order.target(context),
            early: Some(self.early),
            extent: Extent::Later,
        };
        let Some(greeted) = on_heap(|| handshake.greet_server(start, false)).await? else { return Ok(None) };
        let sending = self.choose_unless_dropped(plan).await?;
        let handshake = Handshake { extent: sending.extent, ..handshake };
        let (exposure, connected) = (self.expose(permit), greeted.server.connected);
        let keys = on_heap(|| handshake.derive_keys(greeted, &exposure));
        let (keyed, checking) = admitted.notary.while_server_waits(connected, keys).await?;
        Ok(Some(Opening { keyed, sealer: Sealer::Unchecked(checking), sending, exposure }))
    }

    /// Fails if this process was suspended meanwhile, and the notary took it for gone. That costs the login nothing yet.
    async fn choose_unless_dropped(&self, plan: Plan) -> Result<Sending<'a>, Error> {
        let (platform, notary) = (&*self.context.platform, &self.admitted.notary);
        let began = platform.now();
        let sending = notary.showing_life(self.choose(plan)).await?;
        if platform.now() - began > SUSPENDED {
            // After a wake, timers fire before the sockets are read.
            notary.beside(Phase::HANDSHAKE, platform.sleep(GLANCE).map(Ok)).await?;
        }
        Ok(sending)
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

    fn expose(&self, permit: Permit) -> Exposure {
        if self.is_last {
            self.admitted.notary.becomes_irreplaceable();
        }
        permit.expose()
    }
}
