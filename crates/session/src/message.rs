//! The session's own messages. Everything else on the link belongs to a step of the engine.

use blindnotary_engine::Channel;
use blindnotary_mpc::{Error, Link, ot};
use blindnotary_statement::client_random;
use blindnotary_tls::{Mode, Point, Version, v12};
use blindnotary_trust::{SessionId, canonical};

use crate::extent::Lengths;
use crate::plan::Plan;

/// The version of the joint computation. Any change to its steps, or to the statement's version, changes this.
pub const VERSION: u8 = 12;

/// What the borrower's hello proposes.
#[derive(Clone)]
pub(crate) struct Offer {
    pub plan: Plan,
    pub first: Vec<u8>,
}

impl Offer {
    pub fn to_bytes(&self) -> Vec<u8> {
        let capacity = (self.plan.request_capacity() as u16).to_be_bytes();
        let methods =
            [self.plan.tower_rounds(), self.plan.is_chained().into(), self.plan.can_hold_back().into()];
        [&[VERSION], &canonical::encode(&self.plan.mode())[..], &capacity, &methods, &self.first].concat()
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, Error> {
        match bytes {
            [
                VERSION,
                suite,
                group,
                high,
                low,
                towers,
                chained @ (0 | 1),
                holds_back @ (0 | 1),
                first @ ..,
            ] if first.len() == ot::FIRST_LEN => {
                let mode = canonical::decode(&[*suite, *group]).map_err(|_| Error::Malformed("mode"))?;
                let plan = Plan::new(mode, u16::from_be_bytes([*high, *low]).into())?;
                let plan = plan.with_methods(*towers, *chained == 1).ok_or(Error::Malformed("plan"))?;
                let plan = if *holds_back == 1 { plan.holding_back() } else { plan };
                Ok(Self { plan, first: first.to_vec() })
            }
            _ => Err(Error::Malformed("offer, or one for another version of the protocol")),
        }
    }
}

/// What a prepared borrower does next.
pub(crate) enum Next {
    /// Send the set-up's bulk without waiting for flights.
    Hasten,
    /// Finish the set-up's bulk now, rather than during the handshake.
    Settle,
    Handshake {
        random_salt: [u8; 32],
        greeting: Greeting,
    },
}

/// What the borrower has from its server when the joint computation starts.
#[derive(Clone)]
pub(crate) enum Greeting {
    Tls12 { exchange: v12::Exchange, request_len: RequestLen },
    Tls13 { server_point: Point, hello_hash: Vec<u8> },
}

impl Next {
    const SETTLE: u8 = 0;
    const HANDSHAKE: u8 = 1;
    const HASTEN: u8 = 2;

    pub fn send(&self, channel: &mut Channel, plan: Plan) {
        let (random_salt, greeting) = match self {
            Self::Hasten => return channel.send(&[Self::HASTEN]),
            Self::Settle => return channel.send(&[Self::SETTLE]),
            Self::Handshake { random_salt, greeting } => (random_salt, greeting),
        };
        channel.send(&[Self::HANDSHAKE]);
        channel.send(random_salt);
        match greeting {
            Greeting::Tls12 { exchange, request_len } => {
                channel.send(&exchange.server_point.bytes);
                channel.send(&exchange.server_random);
                channel.send(&exchange.handshake_hash);
                channel.send(&[exchange.extended_master.into()]);
                plan.send_lengths(channel, *request_len);
            }
            Greeting::Tls13 { server_point, hello_hash } => {
                channel.send(&server_point.bytes);
                channel.send(hello_hash);
            }
        }
    }

    /// The client's random is never sent, so the notary can't be made to use one of another session.
    pub async fn recv(
        channel: &mut Channel,
        link: &mut impl Link,
        session: SessionId,
        plan: Plan,
    ) -> Result<Self, Error> {
        const MALFORMED: Error = Error::Malformed("start of the handshake");
        match channel.recv_array(link).await? {
            [Self::HASTEN] => return Ok(Self::Hasten),
            [Self::SETTLE] => return Ok(Self::Settle),
            [Self::HANDSHAKE] => {}
            _ => return Err(MALFORMED),
        }
        let Mode { suite, group } = plan.mode();
        let random_salt = channel.recv_array(link).await?;
        let server_point = Point { group, bytes: channel.recv(link, group.point_len()).await? };
        let greeting = match suite.version() {
            Version::Tls12 => Greeting::Tls12 {
                exchange: v12::Exchange {
                    suite,
                    server_point,
                    client_random: client_random(&session, &random_salt),
                    server_random: channel.recv_array(link).await?,
                    handshake_hash: channel.recv(link, suite.hash_len()).await?,
                    extended_master: canonical::decode(&channel.recv(link, 1).await?)
                        .map_err(|_| MALFORMED)?,
                },
                request_len: plan.recv_lengths(channel, link).await?,
            },
            Version::Tls13 => {
                Greeting::Tls13 { server_point, hello_hash: channel.recv(link, suite.hash_len()).await? }
            }
        };
        Ok(Self::Handshake { random_salt, greeting })
    }
}

/// In TLS 1.3, what the borrower has once it has checked the server.
pub(crate) struct Transcript {
    pub handshake_hash: Vec<u8>,
    pub request_len: RequestLen,
}

impl Transcript {
    pub fn send(&self, channel: &mut Channel, plan: Plan) {
        channel.send(&self.handshake_hash);
        plan.send_lengths(channel, self.request_len);
    }

    pub async fn recv(channel: &mut Channel, link: &mut impl Link, plan: Plan) -> Result<Self, Error> {
        let handshake_hash = channel.recv(link, plan.mode().suite.hash_len()).await?;
        Ok(Self { handshake_hash, request_len: plan.recv_lengths(channel, link).await? })
    }
}

/// The request's lengths, or none if the session will pause for a request that isn't known yet.
pub(crate) type RequestLen = Option<Lengths>;
