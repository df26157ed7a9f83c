//! A notary is asked one thing at a time, or a hello could cross a refusal and ignore its hint.

use std::{collections::HashMap, sync::Arc};

use futures::lock;
use parking_lot::Mutex;

use crate::machine::Refused;

/// Held from a hello or a lookup to its answer. It keeps the notary's last refusal.
pub type Turn = lock::OwnedMutexGuard<Option<Refused>>;

/// By the notary's name. Clones share them, and all the sessions of a proof have one.
#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<HashMap<String, Queue>>>);

type Queue = Arc<lock::Mutex<Option<Refused>>>;

impl Turns {
    pub fn take(&self, notary: &str) -> impl Future<Output = Turn> {
        let mut turns = self.0.lock();
        turns.entry(notary.to_owned()).or_default().clone().lock_owned()
    }
}
