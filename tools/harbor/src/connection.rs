//! One connection: rustls driven by hand, so that records can be cut, spoiled and delayed.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConnection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::message::Request;
use crate::reseal::{Resealer, SecretLog};
use crate::{End, Exchange, ExtendedMaster, Only, Pipelined, Shared, Style, legacy, site};

const IDLE: Duration = Duration::from_secs(120);
const MAX_REQUEST: usize = 1 << 20;
const HANDSHAKE: u8 = 22;
const CHANGE_CIPHER_SPEC: u8 = 20;
const CLOSE_NOTIFY: [u8; 7] = [21, 3, 3, 0, 2, 1, 0];
const UNRECOGNIZED_NAME: [u8; 7] = [21, 3, 3, 0, 2, 1, 112];

struct Connection {
    socket: TcpStream,
    tls: ServerConnection,
    /// In TLS 1.3, from the end of the server's flight on.
    resealer: Option<Resealer>,
    shared: Arc<Shared>,
}

pub(crate) async fn serve(socket: TcpStream, shared: Arc<Shared>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let peer = socket.peer_addr()?.ip();
    let log = Arc::new(SecretLog::default());
    let mut config = (*shared.config).clone();
    config.key_log = log.clone();
    let mut tls = ServerConnection::new(config.into()).map_err(io::Error::other)?;
    tls.set_buffer_limit(None);
    let limit = Duration::from_millis(shared.options.handshake_timeout_ms);
    let clock = shared.options.clock;
    let mut connection = Connection { socket, tls, resealer: None, shared };
    let client_random = timeout(clock, limit, connection.handshake(&log)).await??;
    let (mut received, mut sent) = (Vec::new(), 0);
    let mut owes_tickets = connection.shared.options.late_tickets;
    loop {
        let request = timeout(clock, IDLE, connection.request(&mut received)).await??;
        let options = &connection.shared.options;
        let (mut page, mut style) = site::answer(&request, peer, &connection.shared.sessions);
        if options.browsers_only && !request.values("user-agent").any(|agent| agent.starts_with("Mozilla/")) {
            page = site::blocked();
        }
        let most = options.record.filter(|_| options.small_records_until.is_none_or(|until| sent < until));
        style.record = most.map_or(style.record, |most| most.min(style.record));
        let response = style.encode(&page, request.method == "HEAD");
        let end = match options.pipelined {
            Pipelined::Close if !received.is_empty() => End::Fin,
            _ => style.end(request.wants_close && !options.ignore_close),
        };
        if options.pipelined == Pipelined::Drop || style.drop_next {
            received.clear();
        }
        let is_rehearsal = request.method == "HEAD" && request.target == "/";
        if is_rehearsal && connection.shared.history().heads.is_empty() {
            style.delay_ms += options.first_head_ms;
        }
        let status = page.status;
        let body = page.body;
        let set_cookie = page.cookie.map(|(_, value)| value);
        let response_len = response.iter().map(Vec::len).sum();
        sent += response_len;
        let exchange =
            Exchange { client_random, request: request.bytes, status, body, response_len, set_cookie };
        connection.shared.remember(|history| match is_rehearsal {
            true => history.heads.push(exchange),
            false => history.exchanges.push(exchange),
        });
        if std::mem::take(&mut owes_tickets) {
            let lengths = [style.ticket_len.saturating_sub(1), style.ticket_len];
            connection.insert(|resealer| lengths.map(|len| resealer.tickets_of(1, len)).concat()).await?;
        }
        connection.respond(&response, &style).await?;
        if end != End::Open {
            return connection.end(end).await;
        }
    }
}

impl Connection {
    async fn record(&mut self) -> io::Result<Vec<u8>> {
        let mut record = vec![0; 5];
        self.socket.read_exact(&mut record).await?;
        if record[1] != 3 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        self.socket.read_exact(&mut record[5..]).await?;
        Ok(record)
    }

    /// Gives rustls a record, and sends what it has to say, an alert about that record included.
    async fn process(&mut self, record: &[u8]) -> io::Result<()> {
        self.process_and(record, |_| Vec::new()).await
    }

    /// The same, with `more` records in the same write, so that the client reads them together.
    async fn process_and(
        &mut self,
        mut record: &[u8],
        more: impl FnOnce(&mut Self) -> Vec<u8>,
    ) -> io::Result<()> {
        let handshaking = self.tls.is_handshaking();
        while !record.is_empty() && self.tls.read_tls(&mut record)? > 0 {}
        let outcome = self.tls.process_new_packets();
        let mut wire = self.pending()?;
        if let Some(size) = self.shared.options.handshake_record.filter(|_| handshaking) {
            wire = recut(&wire, size.get().into());
        }
        wire.extend(more(self));
        self.socket.write_all(&wire).await?;
        outcome.map(drop).map_err(io::Error::other)
    }

    fn pending(&mut self) -> io::Result<Vec<u8>> {
        let mut wire = Vec::new();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut wire)?;
        }
        Ok(self.resealer.as_mut().map(|resealer| resealer.pass(&wire)).unwrap_or(wire))
    }

    /// Sends records that only TLS 1.3 has.
    async fn insert(&mut self, records: impl FnOnce(&mut Resealer) -> Vec<u8>) -> io::Result<()> {
        self.socket.write_all(&self.resealer.as_mut().map(records).unwrap_or_default()).await
    }

    /// What follows the server's Finished in TLS 1.3, if that has only just been written.
    fn early_records(&mut self, log: &SecretLog) -> Vec<u8> {
        let (None, Some(secret)) = (&self.resealer, log.0.get()) else { return Vec::new() };
        let options = &self.shared.options;
        let resealer = self.resealer.insert(Resealer::new(secret, options.padding));
        let mut wire = resealer.tickets(options.early_tickets);
        if options.early_hints {
            wire.extend(resealer.data("HTTP/1.1 103 Early Hints\r\n\r\n"));
        }
        if options.early_page {
            wire.extend(resealer.data("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n[1,2]"));
        }
        wire
    }

    async fn handshake(&mut self, log: &SecretLog) -> io::Result<[u8; 32]> {
        let mut hello = self.record().await?;
        let random = *hello.get(11..).and_then(<[u8]>::first_chunk).ok_or(io::ErrorKind::InvalidData)?;
        self.shared.remember(|history| history.client_randoms.push(random));
        let options = &self.shared.clone().options;
        if let [only @ (Only::CloseNotify | Only::Close)] = options.only[..] {
            if only == Only::CloseNotify {
                self.socket.write_all(&CLOSE_NOTIFY).await?;
            }
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        if options.warn {
            self.socket.write_all(&UNRECOGNIZED_NAME).await?;
        }
        if options.extended_master == ExtendedMaster::Unknown {
            legacy::conceal(&mut hello[5..]);
        }
        self.process_and(&hello, |connection| connection.early_records(log)).await?;
        while self.tls.is_handshaking() {
            let record = self.record().await?;
            self.process_and(&record, |connection| connection.early_records(log)).await?;
        }
        self.insert(|resealer| resealer.tickets(if options.tickets { 2 } else { 0 })).await?;
        Ok(random)
    }

    async fn request(&mut self, received: &mut Vec<u8>) -> io::Result<Request> {
        loop {
            if let Some(request) = Request::take(received)? {
                return Ok(request);
            }
            if received.len() > MAX_REQUEST {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let record = self.record().await?;
            self.process(&record).await?;
            let before = received.len();
            // It ends with WouldBlock once it has handed over all that there is, unless the client said close_notify.
            let has_closed = self.tls.reader().read_to_end(received).is_ok();
            self.shared.remember(|history| history.request_bytes += received.len() - before);
            if has_closed {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }

    async fn respond(&mut self, parts: &[Vec<u8>], style: &Style) -> io::Result<()> {
        self.insert(|resealer| resealer.tickets_of(style.tickets, style.ticket_len)).await?;
        if style.key_update {
            self.insert(Resealer::update_key).await?;
        }
        wait(self.shared.options.clock, style.delay_ms).await;
        for (index, part) in parts.iter().enumerate() {
            if index > 0 {
                self.insert(|resealer| resealer.tickets_of(style.tickets, style.ticket_len)).await?;
                wait(self.shared.options.clock, style.pause_ms).await;
            }
            let batch_len = style.record.get() * 1024;
            for (batch_index, batch) in part.chunks(batch_len).enumerate() {
                for record in batch.chunks(style.record.get()) {
                    self.tls.writer().write_all(record)?;
                }
                let mut wire = self.pending()?;
                let is_last = index + 1 == parts.len() && (batch_index + 1) * batch_len >= part.len();
                if let Some(tag) = wire.last_mut().filter(|_| is_last && style.bad_tag) {
                    *tag ^= 1;
                }
                timeout(self.shared.options.clock, IDLE, self.socket.write_all(&wire)).await??;
            }
        }
        Ok(())
    }

    async fn end(mut self, end: End) -> io::Result<()> {
        match end {
            End::Notify if self.shared.options.no_close_notify => {}
            End::Notify => {
                self.tls.send_close_notify();
                let wire = self.pending()?;
                self.socket.write_all(&wire).await?;
                if self.shared.options.linger {
                    timeout(self.shared.options.clock, IDLE, self.socket.read_to_end(&mut Vec::new()))
                        .await??;
                }
            }
            // rustls answers a record that it cannot decrypt with a fatal alert, and an error.
            End::Alert => drop(self.process(&[[23, 3, 3, 0, 24].as_slice(), &[0; 24]].concat()).await),
            End::Reset => {
                // A reset discards whatever has not left yet.
                wait(self.shared.options.clock, 50).await;
                return self.socket.set_zero_linger();
            }
            End::Fin | End::Open => {}
        }
        self.socket.shutdown().await
    }
}

type Clock = Option<fn() -> Duration>;

async fn timeout<T>(clock: Clock, limit: Duration, work: impl Future<Output = T>) -> io::Result<T> {
    tokio::select! {
        biased;
        done = work => Ok(done),
        () = wait(clock, limit.as_millis() as u64) => Err(io::ErrorKind::TimedOut.into()),
    }
}

async fn wait(clock: Clock, ms: u64) {
    let mut left = Duration::from_millis(ms);
    let deadline = clock.map(|now| (now, now() + left));
    while !left.is_zero() {
        sleep(left).await;
        left = deadline.map_or(Duration::ZERO, |(now, end)| end.saturating_sub(now()));
    }
}

/// Cuts the handshake records before a ChangeCipherSpec into records of `size` bytes.
fn recut(mut wire: &[u8], size: usize) -> Vec<u8> {
    let mut out = Vec::new();
    while let [ty, _, _, high, low, rest @ ..] = wire
        && *ty != CHANGE_CIPHER_SPEC
    {
        let (body, rest) = rest.split_at(u16::from_be_bytes([*high, *low]).into());
        for piece in body.chunks(if *ty == HANDSHAKE { size } else { body.len() }) {
            out.extend([*ty, 3, 3]);
            out.extend((piece.len() as u16).to_be_bytes());
            out.extend(piece);
        }
        wire = rest;
    }
    out.extend(wire);
    out
}
