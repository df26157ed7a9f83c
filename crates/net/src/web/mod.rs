//! Reaching a node as a browser must: by WebSocket, usually inside TLS on port 443, and perhaps through a proxy.

mod dial;
#[cfg(feature = "node")]
mod front;
#[cfg(feature = "node")]
mod range;
mod stream;

use tokio::io::{AsyncRead, AsyncWrite};

pub use self::dial::{carry, open};
#[cfg(feature = "node")]
pub use self::front::{Front, WebSettings};
#[cfg(feature = "node")]
pub use self::range::IpRange;
pub use self::stream::WebSocket;

/// Any byte stream.
pub trait Io: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Io for T {}

/// A connection to or from a node, under however many wrappings.
pub type Carrier = Box<dyn Io>;

/// The protocol that the outer TLS names, which tells it from the fleet's own.
pub const HTTP_ALPN: &[u8] = b"http/1.1";
