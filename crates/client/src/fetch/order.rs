//! What one fetch is for.

use blindnotary_proof::{Binding, Disclosure};
use blindnotary_tls::ServerName;
use zeroize::Zeroizing;

/// A request as it will be sent, and what is wanted of its answer.
pub struct Order<'a> {
    pub name: ServerName,
    pub port: u16,
    pub method: String,
    pub request: Zeroizing<Vec<u8>>,
    /// Whether sending it twice is harmless.
    pub repeatable: bool,
    /// Makes each session's binding. They differ, so that notaries can't link them.
    pub binding: Box<dyn Fn() -> Binding + Send + Sync + 'a>,
    /// What to prove of it, if it is a proof's only page.
    pub disclosure: Option<Disclosure>,
    pub follow_redirects: bool,
}
