//! One call's way to its fleets.

use std::{
    pin::pin,
    sync::{Arc, Mutex},
};

use blindnotary_client::{
    Advice, AttemptId, Budgets, Client, Config, CountStore, Error, Party, Unfinished,
    choice::{Memory, PATIENCE},
};
use blindnotary_flow::Guarded;
use futures::future::{Either, select};
use js_sys::{Function, Promise, Uint8Array};
use send_wrapper::SendWrapper;
use serde::Deserialize;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, spawn_local};

use crate::{
    outcome::{Failure, usage},
    platform::{JavaScript, Transport},
    settings::{self, parse},
};

thread_local! {
    /// Each call has a client of its own, and a login's lost sessions must outlive it.
    static BUDGETS: Budgets = Budgets::default();
    /// What earlier calls have learned about notaries and relays.
    static MEMORY: Memory = Memory::default();
}

#[wasm_bindgen]
extern "C" {
    /// Where the caller keeps its count of lost sessions, and what can't be fetched again.
    #[derive(Clone)]
    pub type Stores;
    #[wasm_bindgen(method)]
    fn keep(this: &Stores, capture: Option<&[u8]>);
    /// There is no promise if all is stored. It rejects if a count couldn't be.
    #[wasm_bindgen(method)]
    fn pending(this: &Stores) -> Option<Promise>;
    /// Where the counts of callers who keep none outlive the program, if there is such a place.
    #[wasm_bindgen(method, getter)]
    fn counts(this: &Stores) -> Option<Counts>;

    type Counts;
    #[wasm_bindgen(method)]
    fn read(this: &Counts, name: &str) -> u32;
    #[wasm_bindgen(method)]
    fn write(this: &Counts, name: &str, lost: u32);
}

struct StoredCounts(SendWrapper<Counts>);

impl CountStore for StoredCounts {
    fn read(&self, name: &str) -> u32 {
        self.0.read(name)
    }

    fn write(&self, name: &str, lost: u32) {
        self.0.write(name, lost);
    }
}

async fn await_stores(pending: Option<Promise>) -> Result<(), Error> {
    let Some(pending) = pending else { return Ok(()) };
    let unstored = |_| Error::new("file", Party::Local, "the count of lost sessions couldn't be stored");
    JsFuture::from(pending).await.map(drop).map_err(unstored)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Settings {
    configs: Vec<String>,
    attempt: String,
    notaries: Option<Vec<String>>,
    retry_seconds: Option<f64>,
    cacert: Option<String>,
}

/// A client, and the caller's way to cancel.
#[wasm_bindgen]
pub struct Link {
    pub(crate) client: Client<Guarded<JavaScript>>,
    cancelled: Promise,
    /// The sessions so far, once one has an answer that can't be fetched again.
    irreplaceable: Arc<Mutex<Option<Unfinished>>>,
}

#[wasm_bindgen]
impl Link {
    /// The work on it ends when `cancelled` resolves, but a request that can't be sent again is first seen through.
    #[wasm_bindgen(constructor)]
    pub fn new(
        settings: &str,
        transport: Transport,
        on_progress: Function,
        stores: Stores,
        cancelled: Promise,
    ) -> Result<Self, Failure> {
        let settings: Settings = parse(settings)?;
        let mut configs = settings.configs.iter().map(|text| Config::from_toml(text).map_err(Error::from));
        let first = configs.next().ok_or_else(|| usage("give the text of a client.toml as `config`"))??;
        let patience = settings.retry_seconds.map_or(Ok(PATIENCE), settings::seconds)?;
        let mut platform = JavaScript::new(transport, MEMORY.with(Memory::clone));
        platform.relay_patience = patience;
        // Calls outside a flow have the same type of client, or the module would hold all of its code twice.
        let platform = Guarded::new(platform, spawn_local);
        let irreplaceable = Arc::new(Mutex::new(None));
        let kept = irreplaceable.clone();
        let on_progress = SendWrapper::new(on_progress);
        let counts = stores.counts().map(|counts| StoredCounts(SendWrapper::new(counts)));
        let stores = SendWrapper::new(stores);
        let keeper = SendWrapper::new(Stores::clone(&stores));
        let mut client = Client::on(platform, &first)?
            .on_unfinished(move |sessions| {
                keeper.keep(sessions.map(Unfinished::to_bytes).as_deref().map(Vec::as_slice));
                *kept.lock().expect("there is one thread") = sessions.cloned();
            })
            .awaiting_stores(move || SendWrapper::new(await_stores(stores.pending())))
            .in_attempt(settings.attempt.parse().map_err(usage)?)
            .retry_for(patience)
            .memory(MEMORY.with(Memory::clone))
            .roots(settings::roots(settings.cacert.as_deref())?)
            .budgets(counts.into_iter().fold(BUDGETS.with(Budgets::clone), Budgets::storing))
            .on_progress(move |progress| {
                // A listener that throws must not cost the session.
                let _ =
                    on_progress.call2(&JsValue::NULL, &progress.step().into(), &progress.to_string().into());
            });
        if let Some(notaries) = settings.notaries {
            client = client.only_notaries(notaries);
        }
        let client = configs.try_fold(client, |client, config| client.add_fleet(&config?))?;
        Ok(Self { client, cancelled, irreplaceable })
    }
}

/// An id for one try at a proof.
#[wasm_bindgen]
pub fn new_attempt() -> String {
    AttemptId::random().to_string()
}

/// A new tag, for one of that try's connections to a relay.
#[wasm_bindgen]
pub fn new_tag(attempt: &str) -> Result<String, Failure> {
    Ok(attempt.parse::<AttemptId>().map_err(usage)?.tag().to_string())
}

impl Link {
    /// Offers the proof's slow part to `delegate`, which gets the capture and `choices`, and returns a promise of it.
    pub(crate) fn delegating(self, delegate: Function, choices: String) -> Self {
        let delegate = SendWrapper::new(delegate);
        let client = self.client.delegating(move |capture| {
            let offered =
                delegate.call2(&JsValue::NULL, &Uint8Array::from(capture), &choices.as_str().into());
            SendWrapper::new(async move {
                let part = JsFuture::from(Promise::resolve(&offered.ok()?)).await.ok()?;
                Some(part.dyn_into::<Uint8Array>().ok()?.to_vec())
            })
        });
        Self { client, ..self }
    }

    /// Dropping the work closes its sockets. An answer that can't be fetched again outlives that, in the failure.
    pub(crate) async fn run<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, JsValue> {
        let cancelled = async {
            let (Ok(reason) | Err(reason)) = JsFuture::from(self.cancelled.clone()).await;
            self.client.wind_up().await;
            reason
        };
        match select(pin!(cancelled), pin!(work)).await {
            Either::Left((reason, _)) if !self.client.has_sent_unrepeatable() => Err(reason),
            Either::Left(_) => {
                let problem = "the call was ended after a request had left that can't be repeated. `disclose` can make \
                               a proof from this error's `capture`, if the server's answer gave one";
                let error = Error::new("aborted", Party::Local, problem).advising(Advice::CheckOutcome);
                let sessions = self.irreplaceable.lock().expect("there is one thread").take();
                Err(Failure::from(sessions.into_iter().fold(error, Error::keeping_unfinished)).into())
            }
            Either::Right((outcome, _)) => Ok(outcome?),
        }
    }
}
