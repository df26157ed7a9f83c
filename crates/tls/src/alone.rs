//! An ordinary client, with its whole secret. No notary takes part, so this only tries a server out.

use zeroize::Zeroizing;

use crate::collector::Collector;
use crate::error::Error;
use crate::hello::Terms;
use crate::keys::Keys;
use crate::mode::{Suite, Version};
use crate::pki::{Roots, ServerName};
use crate::point::Scalar;
use crate::record::{CHANGE_CIPHER_SPEC, ContentType};
use crate::{v12, v13};

/// A handshake in either version, through the same states as a notarized one.
pub struct Alone<'a> {
    roots: &'a Roots,
    time_ms: u64,
    suite: Suite,
    secret: Scalar,
    /// Nothing once the handshake has ended or failed.
    state: Option<State>,
    outgoing: Vec<u8>,
}

enum State {
    Tls12(v12::Hello),
    Tls13(v13::Hello),
    /// With the shared secret.
    Encrypted(v13::Encrypted, Zeroizing<Vec<u8>>),
}

impl<'a> Alone<'a> {
    /// Starts a handshake that judges the chain as of `time_ms`. The hello's `random` and the `secret` must
    /// be fresh and unpredictable.
    pub fn new(
        name: &ServerName,
        terms: Terms,
        roots: &'a Roots,
        time_ms: u64,
        random: [u8; 32],
        secret: [u8; 32],
    ) -> Self {
        let secret = Scalar::new(terms.mode.group, secret);
        let (state, outgoing) = match terms.mode.suite.version() {
            Version::Tls12 => {
                let (hello, bytes) = v12::Hello::new(name, terms, random);
                (State::Tls12(hello), bytes)
            }
            Version::Tls13 => {
                let (hello, bytes) = v13::Hello::new(name, terms, random, secret.point());
                (State::Tls13(hello), bytes)
            }
        };
        Self { roots, time_ms, suite: terms.mode.suite, secret, state: Some(state), outgoing }
    }

    /// The bytes to send now. Ask at the start, and after each [`read`](Self::read).
    pub fn outgoing(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.outgoing)
    }

    /// The error to report when the connection ends first.
    pub fn closed(&self) -> Error {
        match &self.state {
            Some(State::Tls12(hello)) => hello.closed(),
            Some(State::Tls13(hello)) => hello.closed(),
            _ => Error::Closed,
        }
    }

    /// Takes bytes from the server, cut anywhere. There is a result once the client's Finished is outgoing.
    pub fn read(&mut self, bytes: &[u8]) -> Result<Option<(Collector, Keys)>, Error> {
        let mut state = self.state.take().ok_or(Error::Closed)?;
        let is_complete = match &mut state {
            State::Tls12(hello) => hello.read(bytes)?,
            State::Tls13(hello) => hello.read(bytes, &mut self.outgoing)?,
            State::Encrypted(flight, _) => flight.read(bytes)?,
        };
        if !is_complete {
            self.state = Some(state);
            return Ok(None);
        }
        match state {
            State::Tls12(hello) => self.finish_tls12(hello).map(Some),
            State::Tls13(hello) => {
                let greeted = hello.check()?;
                let of_curve = self.secret.shared_secret(&greeted.server_point);
                let shared = Zeroizing::new([&greeted.kem_secret[..], &of_curve].concat());
                let secrets = v13::HandshakeSecrets::derive(self.suite, &shared, &greeted.hello_hash);
                self.state = Some(State::Encrypted(greeted.unlock(secrets)?, shared));
                self.read(&[])
            }
            State::Encrypted(flight, shared) => self.finish_tls13(flight, &shared).map(Some),
        }
    }

    fn finish_tls12(&mut self, hello: v12::Hello) -> Result<(Collector, Keys), Error> {
        let verified = hello.verify(self.roots, self.time_ms)?;
        let shared = self.secret.shared_secret(verified.server_point());
        let (exchanged, bytes) = verified.exchange(&self.secret.point());
        let keys = exchanged.exchange.keys(&shared);
        let finished =
            keys.client_cipher().seal(ContentType::Handshake, 0, &exchanged.exchange.client_finished(&keys));
        self.outgoing.extend([&bytes[..], &CHANGE_CIPHER_SPEC, &finished].concat());
        Ok((Collector::of_tls12(exchanged), keys))
    }

    fn finish_tls13(&mut self, flight: v13::Encrypted, shared: &[u8]) -> Result<(Collector, Keys), Error> {
        let (verified, bytes) = flight.verify(self.roots, self.time_ms)?;
        self.outgoing.extend(bytes);
        let keys = verified.exchange.keys(shared);
        Ok((Collector::of_tls13(verified, Some(keys.clone()))?, keys))
    }
}
