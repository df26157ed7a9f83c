//! The connections to the replicas, and what outlasts one look at them.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::{EpochMemory, Reader, revoked::Revoked};
use parking_lot::Mutex;

pub(crate) struct Replicas {
    pub epochs: EpochMemory,
    /// How long a replica has for a question about its tree.
    pub patience: Duration,
    /// Whether to leave out entries that no quorum has signed yet. A replica could make up any number of those.
    pub only_signed: bool,
    readers: Mutex<Vec<Arc<Reader>>>,
    pub revoked: Mutex<Revoked>,
}

impl Replicas {
    pub fn new(addresses: &[String], epochs: EpochMemory, patience: Duration) -> Self {
        let revoked = Mutex::new(Revoked::new(epochs.root()));
        let replicas = Self { epochs, patience, only_signed: false, readers: Mutex::default(), revoked };
        replicas.move_to(addresses);
        replicas
    }

    /// Reads these addresses from now on.
    pub fn move_to(&self, addresses: &[String]) {
        let mut readers = self.readers.lock();
        let reader = |address: &String| {
            let open = readers.iter().find(|reader| reader.address() == address).cloned();
            open.unwrap_or_else(|| Reader::new(address, &self.epochs).into())
        };
        *readers = addresses.iter().map(reader).collect();
    }

    pub fn readers(&self) -> Vec<Arc<Reader>> {
        self.readers.lock().clone()
    }
}
