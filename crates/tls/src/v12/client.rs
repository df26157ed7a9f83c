//! The client's handshake, up to its key exchange.

use super::flight::Flight;
use super::keys::Exchange;
use crate::codec::{Reader, kind};
use crate::details::Details;
use crate::error::Error;
use crate::hello::{Offer, Terms};
use crate::pki::{Roots, ServerName};
use crate::point::Point;
use crate::record::{self, ContentType};
use crate::stream::{Event, Stream};

/// A client that has written its hello and is reading the server's flight.
pub struct Hello {
    name: ServerName,
    terms: Terms,
    transcript: Vec<u8>,
    stream: Stream,
    /// Whether any handshake message has come.
    answered: bool,
    complete: bool,
}

impl Hello {
    /// Starts a handshake, and returns the bytes to send. `random` must be fresh and unpredictable.
    pub fn new(name: &ServerName, terms: Terms, random: [u8; 32]) -> (Self, Vec<u8>) {
        let transcript = Offer::new(terms, None).encode(name, &random);
        let wire = terms.first_record(&transcript);
        let stream = Stream::default();
        (Self { name: name.clone(), terms, transcript, stream, answered: false, complete: false }, wire)
    }

    /// Takes bytes from the server, cut anywhere. Returns whether its flight is complete.
    pub fn read(&mut self, bytes: &[u8]) -> Result<bool, Error> {
        self.stream.push(bytes);
        while !self.complete {
            match self.stream.next()? {
                None => break,
                Some(Event::Message(message)) => {
                    self.terms.check_choice(&message)?;
                    self.answered = true;
                    self.complete = message[0] == kind::SERVER_HELLO_DONE;
                    self.transcript.extend(message);
                }
                Some(Event::Alert(alert)) if self.answered => return Err(Error::Alert(alert)),
                Some(Event::Alert(alert)) => return Err(self.terms.refusal(Some(alert))),
                Some(Event::ChangeCipherSpec) => return Err(Error::Missing("ServerHelloDone")),
            }
        }
        Ok(self.complete)
    }

    /// The error to report when the connection ends before the flight is complete.
    pub fn closed(&self) -> Error {
        if self.stream.is_silent() { self.terms.refusal(None) } else { Error::Closed }
    }

    /// Checks the complete flight, with the chain as of `time_ms` (milliseconds since 1970).
    pub fn verify(self, roots: &Roots, time_ms: u64) -> Result<Verified, Error> {
        let mut messages = Reader::new(&self.transcript, "handshake");
        let flight = Flight::check(&mut messages, &self.name, roots, time_ms)?;
        if flight.suite != self.terms.mode.suite {
            return Err(Error::Violation("the server chose a suite that was not offered"));
        }
        flight.peer.caching.check()?;
        if flight.server_point.group != self.terms.mode.group {
            return Err(Error::OtherGroup);
        }
        Ok(Verified { flight, transcript: self.transcript, stream: self.stream })
    }
}

/// A server that has proved its name and signed its ephemeral point.
pub struct Verified {
    flight: Flight,
    transcript: Vec<u8>,
    stream: Stream,
}

impl Verified {
    /// The server's key share.
    pub fn server_point(&self) -> &Point {
        &self.flight.server_point
    }

    /// Answers with the client's key share, and returns the bytes to send. They are followed by
    /// [`record::CHANGE_CIPHER_SPEC`] and the encrypted Finished, once the joint computation has made it.
    pub fn exchange(mut self, client_point: &Point) -> (Exchanged, Vec<u8>) {
        let answer = self.flight.answer(client_point);
        self.transcript.extend(&answer);
        let exchange = self.flight.key_exchange(&self.transcript);
        let Self { flight, transcript, stream } = self;
        let exchanged = Exchanged { exchange, transcript, details: flight.details, stream };
        (exchanged, record::plain(ContentType::Handshake, &answer))
    }
}

/// A client that has sent its key share. It becomes a [`Collector`](crate::Collector).
pub struct Exchanged {
    /// What the joint computation starts from.
    pub exchange: Exchange,
    pub(crate) transcript: Vec<u8>,
    pub(crate) details: Details,
    pub(crate) stream: Stream,
}
