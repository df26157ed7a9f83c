//! Looks up host names, so that a slow name server holds up no more than the first connection.
//!
//! A lookup goes on after its caller has given up, and the last addresses that were found serve until it ends.

use std::{collections::BTreeMap, io, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

/// How long a connection waits for a lookup, if earlier addresses are known.
const FRESH: Duration = Duration::from_millis(250);
/// With this many names, all are forgotten.
const MAX_NAMES: usize = 1024;

#[derive(Clone, Default)]
struct Known {
    /// From the last lookup that found any.
    addresses: Vec<SocketAddr>,
    /// Why the last lookup failed, if it did.
    failure: Option<String>,
    is_asked: bool,
}

pub(crate) struct Names {
    known: Mutex<BTreeMap<String, watch::Sender<Known>>>,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

pub(crate) static NAMES: Names =
    Names::new(|name| Ok(std::net::ToSocketAddrs::to_socket_addrs(name)?.collect()));

impl Names {
    const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { known: Mutex::new(BTreeMap::new()), look_up }
    }

    /// Begins a lookup of `name`, unless one is under way. It has a thread of its own, which no runtime's end waits for.
    fn ask(&self, name: &str) -> io::Result<watch::Receiver<Known>> {
        let mut all = self.known.lock();
        if all.len() >= MAX_NAMES {
            all.clear();
        }
        let known = all.entry(name.into()).or_default();
        if !known.borrow().is_asked {
            let (name, look_up, result) = (name.to_owned(), self.look_up, known.clone());
            known.send_modify(|known| known.is_asked = true);
            let lookup = move || {
                let found = look_up(&name);
                result.send_modify(|known| {
                    known.failure =
                        found.map(|addresses| known.addresses = addresses).err().map(|it| it.to_string());
                    known.is_asked = false;
                });
            };
            std::thread::Builder::new()
                .spawn(lookup)
                .inspect_err(|_| known.send_modify(|it| it.is_asked = false))?;
        }
        Ok(known.subscribe())
    }

    /// The addresses of `HOST:PORT`.
    pub async fn addresses(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let mut known = self.ask(name)?;
        let patience = if known.borrow().addresses.is_empty() { Duration::MAX } else { FRESH };
        timeout(patience, known.wait_for(|known| !known.is_asked)).await.ok();
        let Known { addresses, failure, .. } = known.borrow().clone();
        failure.filter(|_| addresses.is_empty()).map_or(Ok(addresses), |why| Err(io::Error::other(why)))
    }

    /// Whether a lookup of `name` has ever ended, or none is needed.
    pub fn has_tried(&self, name: &str) -> bool {
        let has_ended = |known: &Known| !known.addresses.is_empty() || known.failure.is_some();
        name.parse::<SocketAddr>().is_ok()
            || self.known.lock().get(name).is_some_and(|it| has_ended(&it.borrow()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Barrier,
        atomic::{AtomicU16, Ordering::SeqCst},
    };

    use super::*;

    #[tokio::test]
    async fn a_lookup_outlasts_its_caller_and_its_addresses_serve_while_the_next_hangs() {
        static ANSWER: Barrier = Barrier::new(2);
        static PORT: AtomicU16 = AtomicU16::new(1);
        let names = Names::new(|_| {
            ANSWER.wait();
            Ok(vec![([127, 0, 0, 1], PORT.fetch_add(1, SeqCst)).into()])
        });
        let port = async || names.addresses("replica.localhost:1").await.unwrap()[0].port();
        assert!(timeout(2 * FRESH, port()).await.is_err());
        for expected in [1, 2] {
            ANSWER.wait();
            while PORT.load(SeqCst) == expected || port().await != expected {
                tokio::task::yield_now().await;
            }
            assert_eq!(port().await, expected);
        }
    }
}
