//! What browsers may ask of a relay.

use std::time::Duration;

use blindnotary_net::Share;

/// A relay's limits.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Connections at once that have shown a ticket.
    pub connections: usize,
    /// Of those, the most with one tenant's tickets.
    pub per_tenant: usize,
    /// Connections at once that haven't. Beyond that, the address with the most loses its oldest.
    pub anonymous: usize,
    /// Bytes to the server. A session sends a handshake and one record.
    pub bytes_up: usize,
    /// Bytes from the server.
    pub bytes_down: usize,
    /// From accepting a connection to its ticket. The name's lookup gets as long, and the dial about a third.
    pub step: Duration,
    /// From the ticket to the end of the connection.
    pub lifetime: Duration,
}

impl Limits {
    /// How many connections a relay takes unless it is told otherwise.
    pub const CONNECTIONS: usize = 4096;

    /// The defaults, for this many connections or as many as the limit on open files allows. One tenant may hold half.
    pub fn for_connections(wanted: usize) -> Self {
        // Each has one socket to its browser, and one to its server.
        let connections = Share::Served.cap(wanted.saturating_mul(2)) / 2;
        if connections < wanted {
            tracing::warn!(
                wanted,
                connections,
                "taking fewer connections; raise `ulimit -n` to four times as many"
            );
        }
        Self {
            connections,
            per_tenant: connections.div_ceil(2),
            anonymous: Share::Lobby.cap(1024),
            bytes_up: 64 << 10,
            bytes_down: 64 << 20,
            step: Duration::from_secs(10),
            lifetime: Duration::from_secs(600),
        }
    }

    /// How much of its tenant's share one address may hold while the tenant holds `in_use`. The last fifth is kept
    /// for other borrowers, in portions so small that it takes over thirty addresses to fill.
    pub(crate) fn per_address(&self, in_use: usize) -> usize {
        let share = self.per_tenant.min(self.connections);
        let reserve = share / 5;
        if in_use < share - reserve { share } else { (reserve / 32).max(1) }
    }

    /// How long a server has to take a connection: time for three tries by TCP. Another relay may do better.
    pub(crate) fn dial(&self) -> Duration {
        self.step * 35 / 100
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::for_connections(Self::CONNECTIONS)
    }
}
