//! The client's handshake. It needs the handshake's traffic secrets, and nothing that they come from.

use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::flight::{Flight, Hellos, is_retry, transcript_hash};
use super::keys::{self, Exchange, HandshakeSecrets};
use crate::codec::{Reader, kind, message};
use crate::details::Details;
use crate::error::{Alert, Error, Lack};
use crate::hello::{Offer, Terms};
use crate::mode::Suite;
use crate::pki::{Roots, ServerName};
use crate::point::Point;
use crate::record::{self, CHANGE_CIPHER_SPEC, ContentType};
use crate::stream::{Event, Stream};

/// What every state has.
struct Progress {
    name: ServerName,
    suite: Suite,
    transcript: Vec<u8>,
    stream: Stream,
    /// Whether the client has answered a HelloRetryRequest.
    retried: bool,
}

impl Progress {
    /// Adds the server's next message to the transcript, and gives it.
    fn next(&mut self) -> Result<Option<Vec<u8>>, Error> {
        loop {
            match self.stream.next()? {
                None => return Ok(None),
                Some(Event::Message(message)) => {
                    self.transcript.extend(&message);
                    return Ok(Some(message));
                }
                Some(Event::Alert(Alert::NO_APPLICATION_PROTOCOL)) => return Err(Error::Lacks(Lack::Http1)),
                Some(Event::Alert(alert)) => return Err(Error::Alert(alert)),
                Some(Event::ChangeCipherSpec) => {}
            }
        }
    }
}

/// A client that has written its hello and is waiting for the server's.
pub struct Hello {
    progress: Progress,
    terms: Terms,
    offer: Offer,
    random: [u8; 32],
    complete: bool,
}

impl Hello {
    /// Starts a handshake, and returns the bytes to send. `random` must be fresh and unpredictable.
    pub fn new(name: &ServerName, terms: Terms, random: [u8; 32], share: Point) -> (Self, Vec<u8>) {
        let offer = Offer::new(terms, Some(share));
        let transcript = offer.encode(name, &random);
        let wire = terms.first_record(&transcript);
        let progress = Progress {
            name: name.clone(),
            suite: terms.mode.suite,
            transcript,
            stream: Stream::default(),
            retried: false,
        };
        (Self { progress, terms, offer, random, complete: false }, wire)
    }

    /// Takes bytes from the server, cut anywhere, and adds to `answer` whatever must be sent now. Returns
    /// whether the ServerHello has come.
    pub fn read(&mut self, bytes: &[u8], answer: &mut Vec<u8>) -> Result<bool, Error> {
        self.progress.stream.push(bytes);
        while !self.complete {
            let next = self.progress.next().map_err(|error| match error {
                Error::Alert(alert) => self.terms.refusal(Some(alert)),
                error => error,
            });
            let Some(message) = next? else { break };
            self.terms.check_choice(&message)?;
            self.complete = self.progress.retried || !is_retry(&message);
            if !self.complete {
                self.retry(answer)?;
            }
        }
        Ok(self.complete)
    }

    fn retry(&mut self, answer: &mut Vec<u8>) -> Result<(), Error> {
        let Progress { name, transcript, retried, .. } = &mut self.progress;
        let hellos = Hellos::check(&mut Reader::new(transcript, "handshake"), name)?;
        self.offer.cookie = Some(hellos.cookie()?.to_vec());
        let hello = self.offer.encode(name, &self.random);
        transcript.extend(&hello);
        *retried = true;
        answer.extend(record::plain(ContentType::Handshake, &hello));
        Ok(())
    }

    /// The error to report when the connection ends before the ServerHello.
    pub fn closed(&self) -> Error {
        if self.progress.stream.is_silent() { self.terms.refusal(None) } else { Error::Closed }
    }

    /// Checks the hellos.
    pub fn check(self) -> Result<Greeted, Error> {
        let Progress { name, suite, transcript, .. } = &self.progress;
        let hellos = Hellos::check_all(&mut Reader::new(transcript, "handshake"), name)?;
        if hellos.suite.suite != *suite {
            return Err(Error::Violation("the server chose a suite that was not offered"));
        }
        let (server_point, ciphertext) = hellos.server_share()?;
        let kem_secret = match (&self.offer.browser, server_point.group == self.terms.mode.group) {
            (None, false) => {
                return Err(Error::Violation("the server's key share is in a group that was not offered"));
            }
            (Some(_), false) => return Err(Error::OtherGroup),
            (None, true) => Zeroizing::default(),
            (Some(browser), true) => browser.kem_secret(ciphertext),
        };
        let hello_hash = transcript_hash(*suite, transcript);
        Ok(Greeted { server_point, kem_secret, hello_hash, progress: self.progress })
    }
}

/// A client that has a key share from some server, which has yet to show who it is.
pub struct Greeted {
    /// The server's key share.
    pub server_point: Point,
    /// In a hybrid group, the first part of the shared secret. Otherwise it is empty.
    pub kem_secret: Zeroizing<Vec<u8>>,
    /// The transcript's hash so far.
    pub hello_hash: Vec<u8>,
    progress: Progress,
}

impl Greeted {
    /// Takes the secrets that those give.
    pub fn unlock(mut self, secrets: HandshakeSecrets) -> Result<Encrypted, Error> {
        self.progress.stream.change_key(Some(keys::cipher(self.progress.suite, &secrets.server)))?;
        Ok(Encrypted { progress: self.progress, secrets, finished: None })
    }
}

/// A client that is reading the encrypted part of the server's flight.
pub struct Encrypted {
    progress: Progress,
    secrets: HandshakeSecrets,
    /// The server's Finished, which is the end of the transcript.
    finished: Option<Vec<u8>>,
}

impl Encrypted {
    /// Takes bytes from the server, cut anywhere. Returns whether its flight is complete. Start with no
    /// bytes, since all of it may have come with the ServerHello.
    pub fn read(&mut self, bytes: &[u8]) -> Result<bool, Error> {
        self.progress.stream.push(bytes);
        while self.finished.is_none()
            && let Some(message) = self.progress.next()?
        {
            self.finished = Some(message).filter(|message| message[0] == kind::FINISHED);
        }
        Ok(self.finished.is_some())
    }

    /// Checks the complete flight, with the chain as of `time_ms` (milliseconds since 1970). Returns the
    /// client's last flight.
    pub fn verify(self, roots: &Roots, time_ms: u64) -> Result<(Verified, Vec<u8>), Error> {
        let Progress { name, suite, transcript, mut stream, .. } = self.progress;
        let Flight { exchange, details, .. } = Flight::check(&transcript, &name, roots, time_ms)?;
        let finished = self.finished.unwrap_or_default();
        let hash = transcript_hash(suite, &transcript[..transcript.len() - finished.len()]);
        if !bool::from(finished.ct_eq(&keys::finished(suite, &self.secrets.server, &hash))) {
            return Err(Error::BadFinished);
        }
        stream.change_key(None)?;

        // An empty context, and an empty list.
        let mut flight =
            if details.asks_for_certificate { message(kind::CERTIFICATE, &[0; 4]) } else { Vec::new() };
        let hash = transcript_hash(suite, &[&transcript[..], &flight].concat());
        flight.extend(keys::finished(suite, &self.secrets.client, &hash));
        // It might go before a second hello instead, but a stateless OpenSSL refuses it there.
        let mut wire = CHANGE_CIPHER_SPEC.to_vec();
        wire.extend(keys::cipher(suite, &self.secrets.client).seal(ContentType::Handshake, 0, &flight));
        Ok((Verified { exchange, transcript, details, early: stream.unread().to_vec() }, wire))
    }
}

/// A server that has proved its name and signed the handshake. It becomes a [`Collector`](crate::Collector).
pub struct Verified {
    /// What the application's keys depend on.
    pub exchange: Exchange,
    pub(crate) transcript: Vec<u8>,
    pub(crate) details: Details,
    /// What the server has already sent under its application key.
    pub(crate) early: Vec<u8>,
}
