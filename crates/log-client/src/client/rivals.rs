//! A replica may claim to lead with a stolen key. Its receipts would be invalid, but nobody signs its other answers. So
//! the other seats are asked whom they follow.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use super::{
    route::{PATIENCE, Route},
    tracker::Tracker,
};
use crate::{
    protocol::{
        message::{Reply, Request},
        status::{State, Status},
    },
    second_opinion::is_denied,
};

pub(super) const OUTVOTED: &str = "it claims a leader that most seats don't follow";

impl Tracker {
    /// Whether a majority of seats say that they don't follow the leader at the end of `route`. That is then given up, and
    /// not taken again without their word.
    pub async fn is_outvoted(&self, route: &Arc<Route>) -> bool {
        let Some(seat) = route.leaders_seat() else { return false };
        let others = self.ways_beside(route);
        // While the seats change, the larger roster counts.
        let replicas = others.iter().map(|[direct, _]| direct).chain([route]).filter_map(|it| it.replica());
        let Some(quorum) = replicas.map(|it| it.cluster().quorum()).max() else { return false };
        let opinions = Vec::from_iter(others.iter().map(|[direct, _]| self.opinion(direct, route, seat)));
        let is_outvoted = is_denied(quorum, opinions).await;
        route.is_doubted.store(is_outvoted, Relaxed);
        if is_outvoted
            && self.leader.send_if_modified(|leader| leader.take_if(|it| Arc::ptr_eq(it, route)).is_some())
        {
            self.suspect();
        }
        is_outvoted
    }

    /// The seat of `witness`, and whether it follows `leader`, unless that is the seat of `claimant` too.
    async fn opinion(&self, witness: &Arc<Route>, claimant: &Route, leader: u8) -> Option<(u8, bool)> {
        if !witness.has_answered() {
            self.ask(witness, false).await.ok()?;
        }
        let Reply::Leader(followed) = witness.remote.call(&Request::Leader, PATIENCE).await.ok()? else {
            return None;
        };
        let seat = witness.seat()?;
        (Some(seat) != claimant.seat() && !self.is_shut(witness)).then_some((seat, followed == Some(leader)))
    }

    /// Fails if `status` claims the lead without being believed at once, and is outvoted.
    pub async fn vet(&self, route: &Arc<Route>, status: &Status) -> io::Result<()> {
        let leads = status.state == State::Leader;
        let is_suspect = (leads || status.taking_over) && route.is_doubted.load(Relaxed)
            || leads && self.rival_of(route).is_some();
        if is_suspect && self.is_outvoted(route).await { Err(io::Error::other(OUTVOTED)) } else { Ok(()) }
    }

    /// The way that requests take, if it goes to another seat than `route` and isn't in doubt.
    pub fn rival_of(&self, route: &Route) -> Option<Arc<Route>> {
        let leader = self.leader.borrow().clone();
        leader.filter(|leader| !self.is_in_doubt() && leader.seat() != route.seat())
    }
}
