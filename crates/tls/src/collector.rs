//! Gathers the server's records while they are unreadable, and opens them once the keys are known.

use subtle::ConstantTimeEq;

use crate::codec::{Reader, kind};
use crate::details::Details;
use crate::error::{Alert, Error};
use crate::exchange::KeyExchange;
use crate::keys::Keys;
use crate::mode::Version;
use crate::record::{ALERT_LEN, ContentType, FINISHED_LEN, Frame, Records};
use crate::stream::{Event, Stream};
use crate::v13::{Leading, TicketLengths, Trailing};
use crate::{v12, v13};

/// The most that the server's records may hold: a body of 16 MiB, and a quarter more for HTTP's framing.
pub const MAX_RESPONSE_PLAINTEXT: usize = 20 << 20;
/// The most that they may take on the wire: enough for 16 MiB in records of 5 bytes.
pub const MAX_RESPONSE_WIRE: usize = 128 << 20;

/// A client that has done its part of the handshake, and is collecting whatever the server sends.
pub struct Collector {
    exchange: KeyExchange,
    transcript: Vec<u8>,
    details: Details,
    /// TLS 1.2's unencrypted messages, until the server's ChangeCipherSpec.
    clear: Option<Stream>,
    /// Encrypted records, of which the first `whole` bytes are complete ones.
    wire: Vec<u8>,
    whole: usize,
    /// In TLS 1.3, the first records, which may be no part of the response.
    leading: Leading,
    handshake_len: usize,
    /// In TLS 1.3 this counts every record.
    content_len: usize,
    trailing: Trailing,
    alert_len: usize,
}

/// What the server sent after its Finished.
pub struct Plaintext {
    /// The application data.
    pub data: Vec<u8>,
    /// The alert that followed it, if any.
    pub alert: Option<Alert>,
}

impl Plaintext {
    /// Whether the server vouched that the data ends here.
    pub fn close_notify(&self) -> bool {
        self.alert == Some(Alert::CLOSE_NOTIFY)
    }
}

impl Collector {
    /// For TLS 1.2.
    pub fn of_tls12(v12::Exchanged { exchange, transcript, details, stream }: v12::Exchanged) -> Self {
        Self { clear: Some(stream), ..Self::new(KeyExchange::Tls12(exchange), transcript, details) }
    }

    /// For TLS 1.3. Without the `keys`, only its length and its moment tell a ticket from the response: see
    /// [`Self::request_leaves`].
    pub fn of_tls13(verified: v13::Verified, keys: Option<Keys>) -> Result<Self, Error> {
        let v13::Verified { exchange, transcript, details, early } = verified;
        let mut collector = Self {
            leading: Leading::new(keys),
            ..Self::new(KeyExchange::Tls13(exchange), transcript, details)
        };
        collector.read(&early)?;
        Ok(collector)
    }

    fn new(exchange: KeyExchange, transcript: Vec<u8>, details: Details) -> Self {
        Self {
            exchange,
            transcript,
            details,
            clear: None,
            leading: Leading::default(),
            wire: Vec::new(),
            whole: 0,
            handshake_len: 0,
            content_len: 0,
            trailing: Trailing::default(),
            alert_len: 0,
        }
    }

    /// The values from which the joint computation derives the keys.
    pub fn key_exchange(&self) -> &KeyExchange {
        &self.exchange
    }

    /// What the server chose.
    pub fn details(&self) -> &Details {
        &self.details
    }

    fn version(&self) -> Version {
        self.exchange.mode().suite.version()
    }

    /// The handshake messages that the keys depend on, for [`crate::verify_transcript`].
    pub fn transcript(&self) -> &[u8] {
        &self.transcript
    }

    /// Takes bytes from the server, cut anywhere. Whatever follows an alert of TLS 1.2 is dropped.
    pub fn read(&mut self, bytes: &[u8]) -> Result<(), Error> {
        if self.alerted() {
            return Ok(());
        }
        match self.clear {
            Some(_) => self.read_clear(bytes)?,
            None => self.wire.extend_from_slice(bytes),
        }
        let version = self.version();
        while let Some(frame) = Frame::parse(&self.wire[self.whole..], Some(version))? {
            let (_, ciphertext, _) = frame.parts(version);
            let len = ciphertext.len();
            match frame.ty {
                _ if version == Version::Tls13 => {
                    self.leading.push(&self.wire[..self.whole + frame.wire_len()], len - 1);
                    self.content_len += len - 1;
                    self.trailing.push(len - 1);
                }
                ContentType::Alert => self.alert_len += len,
                ContentType::ApplicationData if self.finished() => self.content_len += len,
                ContentType::ApplicationData => return Err(Error::Missing("Finished from the server")),
                _ if self.finished() => return Err(Error::Renegotiation),
                _ => self.handshake_len += len,
            }
            self.whole += frame.wire_len();
            if self.content_len > MAX_RESPONSE_PLAINTEXT {
                return Err(Error::TooLarge { what: "response", limit: MAX_RESPONSE_PLAINTEXT });
            }
            if self.whole > MAX_RESPONSE_WIRE {
                return Err(Error::TooLarge { what: "encrypted response", limit: MAX_RESPONSE_WIRE });
            }
            if self.alerted() {
                self.wire.truncate(self.whole);
            }
        }
        Ok(())
    }

    /// Notes that the records so far came ahead of the request, and so are likely tickets of TLS 1.3. Later ones are
    /// taken for tickets if they have one of these lengths, which may yet become known.
    pub fn request_leaves(&mut self, tickets: TicketLengths) {
        self.leading.request_leaves(tickets);
    }

    /// For a collector that has the keys: the lengths of the tickets and alerts ahead of any data.
    pub fn ticket_lengths(&self) -> Vec<usize> {
        self.leading.skipped().collect()
    }

    /// Whether a record that came ahead of the request is as long as no ticket, and so may be the whole response.
    pub fn may_have_answered_early(&self) -> bool {
        self.leading.has_stranger()
    }

    /// Whether all that [`Self::data_len`] counts may be tickets of a length that wasn't expected.
    pub fn may_all_be_tickets(&self) -> bool {
        self.leading.may_all_be_tickets()
    }

    /// Whether all that [`Self::data_len`] counts may be more tickets than the server usually sends.
    pub fn may_be_surplus_tickets(&self) -> bool {
        self.leading.may_be_surplus_tickets()
    }

    fn read_clear(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let Some(stream) = &mut self.clear else { return Ok(()) };
        stream.push(bytes);
        match stream.next()? {
            None => {}
            Some(Event::Message(_)) => return Err(Error::Missing("ChangeCipherSpec from the server")),
            Some(Event::Alert(alert)) => return Err(self.rejection(alert)),
            Some(Event::ChangeCipherSpec) => {
                self.wire = stream.unread().into();
                self.clear = None;
            }
        }
        Ok(())
    }

    /// What an alert means in answer to the client's last flight.
    fn rejection(&self, alert: Alert) -> Error {
        match alert {
            Alert(40 | 42 | 116) if self.details.asks_for_certificate => Error::ClientCertificateRequired,
            alert => Error::Alert(alert),
        }
    }

    /// Whether the server's Finished has come. In TLS 1.2 that shows that it accepted the client's.
    pub fn finished(&self) -> bool {
        self.version() == Version::Tls13 || self.handshake_len >= FINISHED_LEN
    }

    /// How many bytes of application data the whole records hold. In TLS 1.3 that is an estimate: all
    /// from the first record that seems to be neither a ticket nor an alert.
    pub fn data_len(&self) -> usize {
        self.content_len - self.leading.skipped_len()
    }

    /// Like [`Self::data_len`], for where a ticket must not pass for data: it leaves out as many records as the server
    /// is known to send tickets, whatever their lengths.
    pub fn sure_data_len(&self) -> usize {
        self.content_len - self.leading.doubtful_len()
    }

    /// Whether the last whole record is as long as an alert of TLS 1.3. It may also be two bytes of a page.
    pub fn ends_like_alert(&self) -> bool {
        self.trailing.ends_like_alert()
    }

    /// Whether the records [end like an alert](Self::ends_like_alert), and none suggests that a page is written in
    /// such small pieces.
    pub fn seems_closed(&self) -> bool {
        self.trailing.seems_closed()
    }

    /// Whether the bytes so far end with a whole encrypted record.
    pub fn at_record_boundary(&self) -> bool {
        self.whole > 0 && self.whole == self.wire.len()
    }

    /// Whether an encrypted alert has come. Which one is unknown until [`Self::open`], but nothing follows it.
    /// In TLS 1.3 an alert looks like data.
    pub fn alerted(&self) -> bool {
        self.alert_len >= ALERT_LEN
    }

    /// The whole encrypted records so far, as on the wire: what the prover commits to.
    pub fn records(&self) -> &[u8] {
        &self.wire[..self.whole]
    }

    /// [`Self::records`], without a copy.
    pub fn into_records(mut self) -> Vec<u8> {
        self.wire.truncate(self.whole);
        self.wire
    }

    /// Checks the server's Finished and every tag in [`Self::records`], and decrypts them. Reading may go on
    /// afterwards, to learn the length of a response that proved incomplete.
    pub fn open(&self, keys: &Keys) -> Result<Plaintext, Error> {
        let cipher = keys.server_cipher();
        let mut data = Vec::with_capacity(self.content_len);
        let mut handshake = Vec::new();
        let mut alerts = Vec::new();
        for record in Records::new(self.records(), keys.server_iv) {
            let start = data.len();
            match cipher.open(&record?, &mut data) {
                Ok(ContentType::ApplicationData) => {}
                Ok(ContentType::Alert) => alerts.extend(data.drain(start..)),
                Ok(_) => handshake.extend(data.drain(start..)),
                Err(_) if self.version() == Version::Tls13 && updates_key(&handshake) => {
                    return Err(Error::KeyUpdate);
                }
                Err(error) => return Err(error),
            }
        }
        let alert = Alert::ending(&alerts);
        match &self.exchange {
            KeyExchange::Tls12(_) if !self.finished() => {
                return Err(alert.map_or(Error::Closed, Error::Alert));
            }
            KeyExchange::Tls12(exchange) => {
                let expected = exchange.server_finished(keys, &self.transcript);
                if !bool::from(handshake.ct_eq(&expected)) {
                    return Err(Error::BadFinished);
                }
            }
            KeyExchange::Tls13(_) => {
                if let Some(alert) = alert.filter(|&alert| data.is_empty() && alert != Alert::CLOSE_NOTIFY) {
                    return Err(self.rejection(alert));
                }
            }
        }
        Ok(Plaintext { data, alert })
    }
}

/// Whether a KeyUpdate is among these messages.
fn updates_key(messages: &[u8]) -> bool {
    let mut messages = Reader::new(messages, "handshake");
    std::iter::from_fn(|| messages.u8().ok().filter(|_| messages.vector(3).is_ok()))
        .any(|ty| ty == kind::KEY_UPDATE)
}
