//! Dialling and accepting. Callers set the deadlines.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_trust::Certificate;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::tls;

/// The dialling end of a connection.
pub type ClientStream<S = TcpStream> = tokio_rustls::client::TlsStream<S>;
/// The accepting end of a connection.
pub type ServerStream<S = TcpStream> = tokio_rustls::server::TlsStream<S>;

/// Room for a burst of arrivals; the kernel lowers it to its own limit.
const BACKLOG: u32 = 4096;

/// A port is taken, or the address isn't this machine's.
#[derive(Debug, thiserror::Error)]
#[error("can't listen on {addr}: {error}")]
pub struct ListenError {
    addr: SocketAddr,
    error: io::Error,
}

impl From<ListenError> for io::Error {
    fn from(refused: ListenError) -> Self {
        Self::new(refused.error.kind(), refused)
    }
}

/// Listens on `addr`, even if a process that just died left connections on it.
pub fn listen(addr: SocketAddr) -> Result<TcpListener, ListenError> {
    bind(addr).map_err(|error| ListenError { addr, error })
}

fn bind(addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    crate::congestion::prefer_bbr(&socket);
    socket.bind(addr)?;
    socket.listen(BACKLOG)
}

/// The next connection. It outlasts a lack of file descriptors, some of which come back as connections end.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "can't accept a connection"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Dials nodes.
#[derive(Clone)]
pub struct Connector(tokio_rustls::TlsConnector);

impl Connector {
    /// Dials with settings from [`tls`].
    pub fn new(config: ClientConfig) -> Self {
        Self(Arc::new(config).into())
    }

    /// Connects to `HOST:PORT` and returns the stream with the node that answered.
    pub async fn connect(&self, addr: &str) -> io::Result<(ClientStream, Certificate)> {
        let socket = TcpStream::connect(addr).await?;
        socket.set_nodelay(true)?;
        self.secure(socket).await
    }

    /// Runs the handshake over a connection that the caller has opened.
    pub async fn secure<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(ClientStream<S>, Certificate)> {
        let stream = self.0.connect(tls::server_name(), socket).await?;
        let peer = tls::peer(stream.get_ref().1).ok_or(io::ErrorKind::InvalidData)?;
        Ok((stream, peer))
    }
}

/// Answers nodes, operators and borrowers.
#[derive(Clone)]
pub struct Acceptor(tokio_rustls::TlsAcceptor);

impl Acceptor {
    /// Serves with settings from [`tls::server_config`].
    pub fn new(config: ServerConfig) -> Self {
        Self(Arc::new(config).into())
    }

    /// Runs the handshake and returns the stream with the client's certificate, if it presented one.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(ServerStream, Option<Certificate>)> {
        socket.set_nodelay(true)?;
        self.secure(socket).await
    }

    /// Like [`accept`](Self::accept), over any kind of connection.
    pub async fn secure<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(ServerStream<S>, Option<Certificate>)> {
        let stream = self.0.accept(socket).await?;
        let peer = tls::peer(stream.get_ref().1);
        Ok((stream, peer))
    }
}
