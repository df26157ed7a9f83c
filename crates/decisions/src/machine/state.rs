//! What all parts of the machine share.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Index, IndexMut},
    task::Poll,
    time::Duration,
};

use super::{
    actions::{Action, Notice},
    events::{Health, Link},
    peer::Peer,
    roster::Roster,
};
use crate::{
    Error,
    login::{
        budget::Stage,
        retry::{Attempts, Setback},
    },
};

/// Indexing it gives the notary at an open link.
pub struct State {
    pub now: Duration,
    /// The earliest time that any part has asked to be stepped at. Each asks anew at every step.
    pub deadline: Option<Duration>,
    pub actions: VecDeque<Action>,
    pub roster: Roster,
    pub attempts: Attempts,
    peers: BTreeMap<Link, Peer>,
    dials: u32,
}

impl State {
    pub fn new(roster: Roster) -> Self {
        let (now, deadline, actions, attempts, peers, dials) = Default::default();
        Self { now, deadline, actions, roster, attempts, peers, dials }
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn report(&mut self, notice: Notice) {
        self.act(Action::Report(notice));
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.deadline = Some(self.deadline.map_or(time, |other| other.min(time)));
    }

    /// Is ready once `time` has come.
    pub fn wait_until(&mut self, time: Duration) -> Poll<()> {
        if time <= self.now {
            return Poll::Ready(());
        }
        self.wake_at(time);
        Poll::Pending
    }

    pub fn dial(&mut self, address: String) -> Link {
        let link = Link(self.dials);
        self.dials += 1;
        self.peers.insert(link, Peer::new(address.clone(), self.now));
        let is_listed = self.roster.chooser.is_listed(&address);
        self.act(Action::Dial { link, address, is_listed });
        link
    }

    pub fn observe(&mut self, link: Link, health: Health) {
        self.peers.entry(link).and_modify(|peer| peer.health = health);
    }

    pub fn close(&mut self, link: Link) {
        if self.peers.remove(&link).is_some() {
            self.act(Action::Close(link));
        }
    }

    pub fn close_all_but(&mut self, kept: Option<Link>) {
        for link in Vec::from_iter(self.peers.keys().copied().filter(|&link| Some(link) != kept)) {
            self.close(link);
        }
    }

    /// Whether a hello has left and has no answer yet. Dropping its link could lose a refusal's hint.
    pub fn is_asking(&self) -> bool {
        self.peers.values().any(|peer| peer.is_asked)
    }

    /// The roster, and the notary that it is to learn about.
    pub fn roster_and(&mut self, link: Link) -> (&mut Roster, &Peer) {
        (&mut self.roster, &self.peers[&link])
    }

    /// Records a failed session, whose permit has been dropped. Fails unless another may follow.
    pub fn failed(&mut self, link: Link, stage: Stage, error: Error, repeatable: bool) -> Result<(), Error> {
        let setback = Setback { stage, error };
        self.roster.learn_from(&self.peers[&link], &setback, self.now);
        let cause = self.attempts.failed(setback, repeatable)?.error.clone();
        self.report(Notice::Retrying(cause));
        Ok(())
    }
}

impl Index<Link> for State {
    type Output = Peer;

    fn index(&self, link: Link) -> &Peer {
        &self.peers[&link]
    }
}

impl IndexMut<Link> for State {
    fn index_mut(&mut self, link: Link) -> &mut Peer {
        self.peers.get_mut(&link).expect("the link is open")
    }
}
