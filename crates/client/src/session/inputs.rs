//! What the steps of a session work with.

use std::sync::Arc;

use blindnotary_decisions::ending::expectation::Expectation;
use blindnotary_proof::Pipeline;
use blindnotary_session::Extent;
use blindnotary_transport::{Platform, server::relay::RelayWatch};
use futures::channel::mpsc;

use crate::{
    context::Context,
    fleet::{Admitted, Fleet, lookup::Wanted},
    session::{Early, Order},
};

/// One attempt at an order, with the notary that admitted it.
pub struct Session<'a, P: Platform> {
    pub context: &'a Context<P>,
    pub fleet: &'a Fleet,
    /// Takes the request for an attestation that is late.
    pub lookups: &'a mpsc::UnboundedSender<Wanted>,
    pub admitted: &'a Admitted<P>,
    /// Watches the relay while the response is awaited, if the request may be sent again.
    pub relay: &'a Arc<RelayWatch>,
    pub early: &'a Early<P>,
    pub order: &'a Order<'a>,
    pub expectation: Expectation,
    /// Whether no other session may follow, should this one fail once a guess was possible.
    pub is_last: bool,
    /// Whether another session may follow at no cost to the login, should this one end early with its notary cleared.
    pub may_be_excused: bool,
}

/// The record that a session sends, and how its responses will end.
pub struct Sending<'a> {
    pub record: &'a [u8],
    /// How it is cut. A marker's last line that is held back waits for a pause in the response.
    pub extent: Extent,
    pub pipeline: Pipeline,
    pub expectation: Expectation,
}
