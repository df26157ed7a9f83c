//! Answers the polls of thousands of nodes, which must not crowd out an election.
//!
//! A node that seeks the leader leaves one poll with each replica, and the one that takes over answers at once.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::protocol::{
    poll::{Cursor, PAGE, Poll},
    status::{Holder, State, Status},
};
use blindnotary_trust::Revocation;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::core::Core;
use crate::protocol::Reply;

const LOOK: Duration = Duration::from_millis(10);
/// Well within a caller's patience.
const HOLD: Duration = Duration::from_millis(1200);

/// That this replica leads, or is about to.
#[derive(Clone, Copy, PartialEq)]
enum Lead {
    TakingOver { term: u64 },
    Commits,
}

pub(super) struct Polls {
    core: Arc<Core>,
    lead: watch::Sender<Option<Lead>>,
    index: Mutex<Index>,
    /// The latest status that was made from nothing.
    recent: Mutex<Option<(Instant, Status)>>,
}

impl Polls {
    pub fn new(core: Arc<Core>) -> Self {
        Self { core, lead: watch::Sender::default(), index: Mutex::default(), recent: Mutex::default() }
    }

    /// Releases the polls that wait.
    pub async fn run(self: Arc<Self>) {
        let core = &self.core;
        loop {
            sleep(LOOK).await;
            let lead = if core.rollback.is_noticed() {
                None
            } else if core.is_taking_over() {
                core.inspect(|raft| Lead::TakingOver { term: raft.current_term })
            } else {
                (core.is_elected() && core.state() == State::Leader).then_some(Lead::Commits)
            };
            self.lead.send_if_modified(|last| std::mem::replace(last, lead) != lead);
        }
    }

    pub async fn answer(&self, Poll { known, seeks }: Poll) -> Reply {
        if let Some(term) = seeks {
            let is_news = |lead: &Option<Lead>| lead.is_some_and(|lead| lead != Lead::TakingOver { term });
            timeout(HOLD, self.lead.subscribe().wait_for(is_news)).await.ok();
        }
        let status = self.status();
        // Read second, so that none under the status's size is missing.
        let all = self.core.progress.borrow().head.revocations.clone();
        if self.index.lock().begins_with(&all, known) {
            Reply::ShortStatus(Status { revocations: all[known.count..].to_vec(), ..status })
        } else {
            Reply::Status(Status { revocations: all.to_vec(), ..status })
        }
    }

    /// `status` with the revocations, and any `holders`. A caller that takes pages says which are `known` to it. It gets
    /// only the rest if those are few, and otherwise the names of the pages.
    pub fn complete(
        &self,
        status: Status,
        holders: Option<Vec<Option<Holder>>>,
        known: Option<Cursor>,
    ) -> Reply {
        // Read second, so that none under the status's size is missing.
        let all = self.core.progress.borrow().head.revocations.clone();
        if let Some(known) = known.filter(|it| it.count > 0 && all.len().saturating_sub(it.count) < PAGE)
            && self.index.lock().begins_with(&all, known)
        {
            return Reply::ShortStatus(Status { revocations: all[known.count..].to_vec(), ..status });
        }
        let paged = known.map_or(0, |_| all.len() / PAGE * PAGE);
        let status = Status { revocations: all[paged..].to_vec(), ..status };
        match holders {
            _ if paged > 0 => {
                let ends = self.index.lock().of(&all).iter().skip(PAGE - 1).step_by(PAGE).copied().collect();
                Reply::Paged(status, ends, holders)
            }
            Some(holders) => Reply::Holders(status, holders),
            None => Reply::Status(status),
        }
    }

    pub fn page(&self, number: usize) -> Reply {
        let all = self.core.progress.borrow().head.revocations.clone();
        Reply::Page(all.chunks(PAGE).nth(number).unwrap_or_default().to_vec())
    }

    /// Polls that come within one [`LOOK`] share what the status says of the other seats.
    fn status(&self) -> Status {
        match &mut *self.recent.lock() {
            Some((at, recent)) if at.elapsed() < LOOK => self.core.status_like(Some(recent)),
            recent => recent.insert((Instant::now(), self.core.status())).1.clone(),
        }
    }
}

/// The cursor after each revocation of a list.
#[derive(Default)]
struct Index {
    of: Arc<Vec<Revocation>>,
    cursors: Vec<Cursor>,
}

impl Index {
    fn begins_with(&mut self, list: &Arc<Vec<Revocation>>, known: Cursor) -> bool {
        known.count.checked_sub(1).is_none_or(|last| self.of(list).get(last) == Some(&known))
    }

    fn of(&mut self, list: &Arc<Vec<Revocation>>) -> &[Cursor] {
        if !Arc::ptr_eq(&self.of, list) {
            let shared = self.of.iter().zip(list.iter()).take_while(|(old, new)| old == new).count();
            self.cursors.truncate(shared);
            for revocation in &list[shared..] {
                self.cursors.push(self.cursors.last().copied().unwrap_or_default().then(revocation));
            }
            self.of = list.clone();
        }
        &self.cursors
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Scope, testing::Fleet};

    use super::*;

    #[test]
    fn a_cursor_fits_a_list_that_has_grown_and_none_that_differs_before_it() {
        let fleet = Fleet::new();
        let revoke = |index: &u64| fleet.root.revoke(fleet.notary.certificate(), Scope::FromIndex(*index));
        let known = Cursor::default().then(&revoke(&1)).then(&revoke(&2));
        let mut index = Index::default();
        let fits = |list: &[u64]| index.begins_with(&Arc::new(list.iter().map(revoke).collect()), known);
        let lists = [&[1, 2][..], &[1, 2, 3], &[3, 2], &[1], &[1, 2]];
        assert_eq!(lists.map(fits), [true, true, false, false, true]);
    }
}
