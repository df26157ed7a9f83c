//! A session that has done its handshake and checked its notary, and waits a few seconds for its request.

use std::time::Duration;

use blindnotary_decisions::{Error, Kind, Party, login::budget::Permit};
use blindnotary_session::{Plan, borrower};
use blindnotary_tls::{ServerName, Version};
use blindnotary_transport::{
    Platform,
    platform::{along_with, on_heap, within},
    server::Server,
};
use futures::FutureExt;

use super::{
    Start,
    handshake::{Handshake, Keyed, Sealer},
    opening::REHEARSAL_GRACE,
};
use crate::{fleet::notary::Phase, session::Order};

/// How long the server is kept waiting, from the dial. That is half of the 30 s that a bank allows.
const HOLD: Duration = Duration::from_secs(15);
/// The hold for a request that gets no second session. The server might hang up just as it leaves.
const BRIEF_HOLD: Duration = Duration::from_secs(5);

/// A session that lacks only its request. Dropping it costs no login anything, since its keys encrypted none.
pub struct Ready<'a, P: Platform> {
    keyed: Keyed<'a, P>,
    checked: borrower::Ready,
    name: ServerName,
    port: u16,
    dialled: Duration,
}

impl<'a, P: Platform> Handshake<'a, '_, P> {
    /// Runs a prepared session up to its pause. There is no result if the server needs another mode.
    pub async fn make_ready(
        &self,
        prepared: borrower::Prepared,
        permit: Permit,
    ) -> Result<Option<Ready<'a, P>>, Error> {
        let tickets = self.context.ticket_lengths(self.target);
        let learning =
            on_heap(|| self.context.learn_tickets(self.target, prepared.plan().mode(), &tickets, false));
        along_with(on_heap(|| self.run_to_pause(prepared, permit)), learning).await
    }

    async fn run_to_pause(
        &self,
        prepared: borrower::Prepared,
        permit: Permit,
    ) -> Result<Option<Ready<'a, P>>, Error> {
        let dialled = self.context.platform.now();
        let greeted = on_heap(|| self.greet_server(Start::Prepared(prepared.into()), true)).await?;
        let Some(mut greeted) = greeted else { return Ok(None) };
        let exposure = on_heap(|| self.admitted.expose(self.context, &mut greeted.server, permit)).await?;
        let notary = &self.admitted.notary;
        let connected = greeted.server.connected;
        let handshake = async {
            let (keyed, checking) = on_heap(|| self.derive_keys(greeted, &exposure)).await?;
            Ok((keyed, notary.step(Phase::HANDSHAKE, checking.pause(&mut notary.link.clone())).await?))
        };
        let (keyed, checked) = notary.while_server_waits(connected, Box::pin(handshake)).await?;
        exposure.pause(&checked);
        Ok(Some(Ready { keyed, checked, name: self.target.name.clone(), port: self.target.port, dialled }))
    }
}

impl<'a, P: Platform> Ready<'a, P> {
    pub fn plan(&self) -> Plan {
        self.checked.plan()
    }

    /// Returns once the session is too old, or its server has hung up or spoken out of turn. `replaceable` says
    /// whether another session could follow this one's failure.
    pub async fn lapses(&mut self, replaceable: bool) {
        let platform = self.keyed.server.platform;
        let until = self.dialled + if replaceable { HOLD } else { BRIEF_HOLD };
        let Some(left) = until.checked_sub(platform.now()) else { return };
        within(platform, left, self.breaks()).await;
    }

    /// Returns once its server has hung up or spoken out of turn.
    async fn breaks(&mut self) {
        // In TLS 1.3 a server may send tickets at once. In TLS 1.2 it has nothing to say before Finished.
        let may_speak = self.is_tls13();
        let Keyed { server, collector, .. } = &mut self.keyed;
        while let Ok(bytes @ [_, ..]) = server.receive().await
            && may_speak
            && collector.read(bytes).is_ok()
            && collector.data_len() == 0
            && !collector.ends_like_alert()
        {}
    }

    /// Whether it is connected to the order's own server, and hasn't [lapsed](Self::lapses).
    pub fn suits(&mut self, order: &Order<'_>, replaceable: bool) -> bool {
        (&order.name, order.port) == (&self.name, self.port)
            && (!order.only_tls13 || self.is_tls13())
            && self.keyed.collector.data_len() == 0
            && self.lapses(replaceable).now_or_never().is_none()
    }

    /// Whether its server still waits for the request.
    pub(super) fn is_awaited(&mut self) -> bool {
        let server = &self.keyed.server;
        let is_old = server.platform.now() >= self.dialled + HOLD + REHEARSAL_GRACE;
        !is_old && self.breaks().now_or_never().is_none()
    }

    pub(super) fn server(&mut self) -> &mut Server<'a, P> {
        &mut self.keyed.server
    }

    fn is_tls13(&self) -> bool {
        self.plan().mode().suite.version() == Version::Tls13
    }

    pub(super) fn resume(self) -> (Keyed<'a, P>, Sealer) {
        (self.keyed, Sealer::Checked(self.checked.into()))
    }
}

/// For a server that left a waiting session before its request came.
pub fn hung_up() -> Error {
    Error::new(Kind::HungUp, Party::Server, "the server hung up on a session that had waited for its request")
        .transient()
}
