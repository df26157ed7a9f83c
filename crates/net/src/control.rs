//! An operator's commands to one notary or relay: both ends of the exchange.
//!
//! A command travels over mutual TLS on the node's usual port, chosen by ALPN. It is one frame of
//! JSON, and so is its answer. Only an operator's certificate that isn't revoked is obeyed.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_trust::{Certificate, KeyId, Role};
use rustls::ServerConfig;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_rustls::{TlsConnector, client, server};

use crate::address::Endpoint;
use crate::credentials::Credentials;
use crate::frame::{MAX_JSON, read_json, write_json};
use crate::tls::{self, Clients};
use crate::web::{self, Carrier};

/// The protocol's name and version.
pub const ALPN: &[u8] = b"blindnotary-control/1";
/// How long dialling may take.
const DIAL_TIME: Duration = Duration::from_secs(3);
/// How long an answer may take to leave.
const ANSWER_TIME: Duration = Duration::from_secs(5);
/// How long a node may take to learn whether its caller is revoked. It outlasts an election.
const STANDING_TIME: Duration = Duration::from_secs(5);
/// How long a drain may take. The deadlines of a session's phases add up to less.
const DRAIN_TIME: Duration = Duration::from_secs(20 * 60);

/// What an operator asks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Replace the signing key.
    Rotate,
    /// Finish what has begun, and exit.
    Drain,
}

/// What a node answers.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlReply {
    /// It signs with this key.
    Rotated(KeyId),
    /// Its port is free.
    Drained,
    /// The caller isn't an operator.
    Denied,
    /// It tried, and says this.
    Failed(String),
}

/// Why a command had no effect, or its effect is unknown.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// No node of this fleet answered, or it went away.
    #[error("{0}")]
    Unreachable(#[from] io::Error),
    /// The credentials aren't an operator's, or are revoked.
    #[error("it doesn't take commands from these credentials")]
    Denied,
    /// The node tried, and says this.
    #[error("{0}")]
    Failed(String),
}

/// Dials nodes with an operator's credentials.
#[derive(Clone)]
pub struct Operator(Credentials);

/// A connection to a node, good for one command.
pub struct Console {
    stream: client::TlsStream<Carrier>,
    node: Certificate,
}

impl Operator {
    /// Dials as the holder of `credentials`.
    pub fn new(credentials: &Credentials) -> Self {
        Self(credentials.clone())
    }

    /// Connects to the node at `addr`, which must have `role`.
    pub async fn dial(&self, addr: &str, role: Role) -> Result<Console, ControlError> {
        let mut config = tls::mutual_client_config(self.0.identity(), role);
        config.alpn_protocols = vec![ALPN.to_vec()];
        let dial = async {
            let endpoint = Endpoint::parse(addr).map_err(io::Error::other)?;
            let carrier =
                web::carry(&endpoint, TcpStream::connect((endpoint.host, endpoint.port)).await?).await?;
            TlsConnector::from(Arc::new(config)).connect(tls::server_name(), carrier).await
        };
        let stream = timeout(DIAL_TIME, dial).await.map_err(io::Error::from)??;
        let node = tls::peer(stream.get_ref().1).ok_or(io::Error::from(io::ErrorKind::InvalidData))?;
        Ok(Console { stream, node })
    }
}

impl Console {
    /// The name in the certificate of the node that answered.
    pub fn name(&self) -> &str {
        self.node.name()
    }

    /// Returns the new key's name, once the notary signs with it and has retired the old one.
    pub async fn rotate(self) -> Result<KeyId, ControlError> {
        match self.ask(Command::Rotate).await? {
            ControlReply::Rotated(key) => Ok(key),
            _ => Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
    }

    /// Returns once the node's sessions have ended and its port is free. It then exits.
    pub async fn drain(self) -> Result<(), ControlError> {
        let late = |_| io::Error::new(io::ErrorKind::TimedOut, "it hasn't drained in 20 minutes");
        match timeout(DRAIN_TIME, self.ask(Command::Drain)).await.map_err(late)?? {
            ControlReply::Drained => Ok(()),
            _ => Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
    }

    async fn ask(mut self, command: Command) -> Result<ControlReply, ControlError> {
        write_json(&mut self.stream, &command).await?;
        match read_json(&mut self.stream).await? {
            ControlReply::Denied => Err(ControlError::Denied),
            ControlReply::Failed(why) => Err(ControlError::Failed(why)),
            answer => Ok(answer),
        }
    }
}

/// The settings with which a node hears operators.
pub fn server_config(credentials: &Credentials) -> Arc<ServerConfig> {
    let mut config = credentials.server_config(Clients::Nodes);
    config.alpn_protocols = vec![ALPN.to_vec()];
    Arc::new(config)
}

/// An authorized command, and the way back to its sender.
pub struct Call {
    stream: Box<server::TlsStream<Carrier>>,
    /// What is asked.
    pub command: Command,
}

/// Reads a command, and turns it down unless the caller is an operator in good standing.
///
/// `is_revoked` must answer by the deadline that it is given, from what is so now. An error turns the command down too.
pub async fn read_call<E: Display, F: Future<Output = Result<bool, E>>>(
    stream: server::TlsStream<Carrier>,
    is_revoked: impl FnOnce(Certificate, Instant) -> F,
) -> Option<Call> {
    let caller = tls::peer(stream.get_ref().1)?;
    let mut stream = Box::new(stream);
    let command = read_json(&mut stream).await.ok()?;
    let call = Call { stream, command };
    let barred = match caller.role() {
        Role::Operator => is_revoked(caller.clone(), Instant::now() + STANDING_TIME).await,
        _ => Ok(true),
    };
    let refusal = match barred {
        Ok(barred) => barred.then_some(ControlReply::Denied),
        Err(why) => {
            let why: String = why.to_string().chars().take(MAX_JSON / 8).collect();
            Some(ControlReply::Failed(format!(
                "it can't tell whether you are revoked; signal it on its host ({why})"
            )))
        }
    };
    if let Some(refusal) = refusal {
        tracing::warn!(?command, caller = caller.name(), "denied a command");
        call.answer(&refusal).await;
        return None;
    }
    tracing::info!(?command, operator = caller.name(), "received a command");
    Some(call)
}

impl Call {
    /// Answers, if the operator is still there.
    pub async fn answer(mut self, answer: &ControlReply) {
        let _ = timeout(ANSWER_TIME, write_json(&mut self.stream, answer)).await;
    }
}

/// Lets a fuzzer reach the reading of a command and of an answer. Tells whether `bytes` start with each.
#[cfg(feature = "fuzzing")]
pub async fn decode(bytes: &[u8]) -> (bool, bool) {
    (read_json::<Command>(&mut &*bytes).await.is_ok(), read_json::<ControlReply>(&mut &*bytes).await.is_ok())
}
