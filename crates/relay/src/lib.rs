//! Forwards a browser's WebSocket to the TCP port of an allowed server.
//!
//! ```text
//! browser  text    {"version": 1, "ticket": "...", "host": "bank.example", "port": 443}
//! relay    text    "ready", once the ticket and the server are accepted and the name is resolved
//! browser  binary  the first bytes for the server. Only now is the server dialled
//! both     binary  the stream
//! browser  binary  an empty message, to close its half of the server's connection
//! relay    close   1000 when the server's stream has ended, else a code from 4000 up with a reason
//! ```
//!
//! With `"heartbeat": true` in the first message, the relay answers "alive" in place of "ready". From the browser's
//! first bytes on, it repeats that whenever it has sent nothing for 250 ms.
//!
//! So a browser opens its WebSocket during a session's set-up, and pays no round trip for it later.
//!
//! A `"tag"` of 32 hexadecimal digits in the first message is logged with the connection's end. Any other is ignored.

mod config;
mod end;
mod limits;
mod metrics;
mod node;
mod port;
mod quota;
mod servers;
mod tickets;
mod tunnel;

pub use config::RelayConfig;
pub use limits::Limits;
pub use node::{Error, run, run_leased};
pub use port::Relay;
#[cfg(feature = "fuzzing")]
pub use port::read_browser;
pub use servers::Servers;
