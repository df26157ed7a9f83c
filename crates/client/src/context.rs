//! What all the sessions of one client share.

use std::{sync::Arc, time::Duration};

use blindnotary_tls::{Roots, ServerName};

use crate::{
    choice::Memory,
    fetch::budget::{Budget, Budgets},
    platform::idle::IdleWork,
    progress::Progress,
    request::Request,
    server::{Target, survey::Surveys},
};

pub struct Context<P> {
    pub platform: Arc<P>,
    pub roots: Roots,
    /// How long to wait for room in a fleet that refuses.
    pub retry_for: Duration,
    pub observer: Box<dyn Fn(&Progress<'_>) + Send + Sync>,
    pub budgets: Budgets,
    pub memory: Memory,
    pub surveys: Surveys,
    pub idle_work: IdleWork,
}

impl<P> Context<P> {
    pub fn target<'a>(&'a self, name: &'a ServerName, port: u16) -> Target<'a> {
        Target { name, port, roots: &self.roots, only_tls13: false }
    }

    pub fn report(&self, progress: Progress<'_>) {
        (self.observer)(&progress);
    }

    pub fn budget(&self, request: &Request) -> Budget {
        let by_login = || request.login_hash().map(|login| self.budgets.of(login));
        request.own_budget().cloned().or_else(by_login).unwrap_or_default()
    }
}
