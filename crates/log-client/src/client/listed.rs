//! Shows that the log has revocations, without a receipt for each.

use std::{collections::HashMap, sync::Arc};

use blindnotary_trust::Revocation;
use futures::{StreamExt, stream::FuturesUnordered};

use super::{
    LogClient,
    route::{PATIENCE, Route},
};
use crate::protocol::message::{Reply, Request};

impl LogClient {
    /// The beginning of the log's list of revocations, as far as the first quorum of seats to answer agrees on it. A replica
    /// lists only what is committed, so that says as much as their signatures would. It is empty without a quorum.
    pub async fn agreed_revocations(&self) -> Vec<Revocation> {
        let (tracker, ways) = (&self.0.tracker, self.0.tracker.ways());
        // While the seats change, the larger roster counts.
        let quorum = ways.iter().filter_map(|[direct, _]| Some(direct.replica()?.cluster().quorum())).max();
        let ask = async |[direct, _]: &[Arc<Route>; 2]| {
            let Reply::Status(status) =
                direct.remote.call_paged(&Request::Status, PATIENCE, false).await.ok()?
            else {
                return None;
            };
            (status.state.is_current() && !tracker.is_shut(direct))
                .then_some((direct.seat()?, status.revocations))
        };
        let (mut answers, mut lists) = (FuturesUnordered::from_iter(ways.iter().map(ask)), HashMap::new());
        while let Some(answer) = answers.next().await {
            lists.extend(answer);
            if Some(lists.len()) == quorum {
                return lists.into_values().reduce(shared_beginning).unwrap_or_default();
            }
        }
        Vec::new()
    }
}

fn shared_beginning(mut one: Vec<Revocation>, other: Vec<Revocation>) -> Vec<Revocation> {
    one.truncate(one.iter().zip(&other).take_while(|(one, other)| one == other).count());
    one
}
