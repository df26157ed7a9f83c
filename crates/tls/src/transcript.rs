//! The verifier's check of a recorded handshake.

use crate::error::Error;
use crate::exchange::KeyExchange;
use crate::intermediate::Intermediate;
use crate::mode::Version;
use crate::pki::{Peer, Roots, ServerName};
use crate::stream::MAX_HANDSHAKE;
use crate::{v12, v13};

/// Room in a transcript for the client's own messages, one of which may repeat the server's cookie.
const MAX_CLIENT_MESSAGES: usize = 4096 + v13::MAX_COOKIE;

/// What a recorded handshake says. It means nothing until it has been compared with what a notary attested.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handshake {
    /// What its keys depend on.
    pub exchange: KeyExchange,
    /// The ClientHello's random, which the server signed.
    pub client_random: [u8; 32],
    /// Who signed.
    pub peer: Peer,
}

/// Checks handshake messages, as [`crate::Collector::transcript`] or [`Roots::record`] gives them, for the server `name` at
/// `time_ms` (milliseconds since 1970).
pub fn verify_transcript(
    version: Version,
    transcript: &[u8],
    name: &ServerName,
    roots: &Roots,
    time_ms: u64,
) -> Result<Handshake, Error> {
    let (supplied, transcript) = Intermediate::split(transcript)?;
    let roots = &roots.with_intermediates(&supplied);
    if transcript.len() > MAX_HANDSHAKE + MAX_CLIENT_MESSAGES {
        return Err(Error::TooLarge { what: "handshake", limit: MAX_HANDSHAKE });
    }
    Ok(match version {
        Version::Tls12 => {
            let (exchange, peer) = v12::check_transcript(transcript, name, roots, time_ms)?;
            Handshake { client_random: exchange.client_random, exchange: KeyExchange::Tls12(exchange), peer }
        }
        Version::Tls13 => {
            let v13::Flight { exchange, client_random, peer, .. } =
                v13::Flight::check(transcript, name, roots, time_ms)?;
            Handshake { exchange: KeyExchange::Tls13(exchange), client_random, peer }
        }
    })
}
