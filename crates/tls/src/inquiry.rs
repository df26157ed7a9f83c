//! One hello whose only purpose is to see what a server chooses.

use crate::browser::HelloStyle;
use crate::codec::{Reader, kind};
use crate::error::{Error, Lack};
use crate::hello::{Offer, ServerHello, Terms, chosen_group, extension};
use crate::mode::{Mode, Suite, Version};
use crate::pki::{SCHEMES, ServerName};
use crate::stream::{Event, Stream};
use crate::v12::SignedPoint;

/// A hello for a connection of its own, which is dropped once the server has made its choice.
pub struct Inquiry {
    /// What is asked for. Of its mode, only the suite counts.
    pub(crate) asked: Terms,
    /// The suite of the server's hello, and until then the one that is asked for.
    suite: Suite,
    hello: Vec<u8>,
    stream: Stream,
    answer: Option<Result<Terms, Error>>,
}

impl Inquiry {
    pub(crate) fn new(asked: Terms, offer: &Offer, name: &ServerName, random: &[u8; 32]) -> Self {
        let hello = asked.first_record(&offer.encode(name, random));
        Self { asked, suite: asked.mode.suite, hello, stream: Stream::default(), answer: None }
    }

    /// The bytes to send.
    pub fn hello(&self) -> &[u8] {
        &self.hello
    }

    /// Takes bytes from the server. Returns whether there is nothing more to learn.
    pub fn read(&mut self, bytes: &[u8]) -> bool {
        if self.answer.is_none() {
            self.stream.push(bytes);
            self.answer = self.advance().transpose();
        }
        self.answer.is_some()
    }

    /// A server that stopped short of a choice has refused.
    pub(crate) fn answer(&self) -> Result<Terms, Error> {
        self.answer.clone().unwrap_or(Err(self.asked.refusal(None)))
    }

    fn advance(&mut self) -> Result<Option<Terms>, Error> {
        while let Some(event) = self.stream.next()? {
            let chosen = match event {
                Event::Message(message) => self.choice(&message)?,
                Event::Alert(alert) => return Err(self.asked.refusal(Some(alert))),
                Event::ChangeCipherSpec => return Err(Error::Missing("ServerHello")),
            };
            if chosen.is_some() {
                return Ok(chosen);
            }
        }
        Ok(None)
    }

    /// The server's choice, if this message completes it.
    fn choice(&mut self, message: &[u8]) -> Result<Option<Terms>, Error> {
        let style = self.asked.style;
        let mut messages = Reader::new(message, "handshake");
        if let Some(body) = messages.optional(kind::SERVER_HELLO, "ServerHello")? {
            let hello = ServerHello::parse(body)?;
            if style == HelloStyle::Plain {
                hello.check(self.suite.version())?;
            } else {
                self.suite = hello.check(hello.version())?.suite;
            }
            let suite = self.suite;
            if suite.version() == Version::Tls12 {
                hello.caching().check()?;
                return Ok((self.asked.groups.len() == 1).then_some(self.asked));
            }
            // A HelloRetryRequest names a group in the same way, unless the one that it was given will do.
            let share = hello.extensions.get(extension::KEY_SHARE);
            let code = share.map(|share| Reader::new(share, "key_share").u16()).transpose()?;
            let group = code.map_or(Ok(self.asked.mode.group), |code| chosen_group(code, Version::Tls13))?;
            return Ok(Some(Terms::new(Mode { suite, group }, style)));
        }
        let Some(body) = messages.optional(kind::SERVER_KEY_EXCHANGE, "ServerKeyExchange")? else {
            return Ok(None);
        };
        let signed = SignedPoint::parse(body)?;
        let group = chosen_group(signed.group, Version::Tls12)?;
        if SCHEMES.iter().all(|scheme| scheme.code != signed.scheme) {
            return Err(Error::Lacks(Lack::Signature(signed.scheme)));
        }
        Ok(Some(Terms { mode: Mode { suite: self.suite, group }, ..self.asked }))
    }
}
