//! One call's way to its fleets.

use std::{
    pin::pin,
    sync::{Arc, Mutex},
};

use blindnotary_client::{
    Advice, AttemptId, Budgets, Client, Config, Error, Kept, Party, Unfinished,
    choice::{Memory, PATIENCE},
};
use blindnotary_flow::Guarded;
use futures::future::{Either, FutureExt, select};
use js_sys::{Function, Promise};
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
    irreplaceable: Arc<Mutex<Option<Kept>>>,
}

#[wasm_bindgen]
impl Link {
    /// The work on it ends at once when `cancelled` rejects. If that resolves, a request that can't be sent again is
    /// first seen through.
    #[wasm_bindgen(constructor)]
    pub fn new(
        settings: &str,
        transport: Transport,
        on_progress: Function,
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
        let mut client = Client::on(platform, &first)?
            .on_unfinished(move |it| {
                *kept.lock().expect("there is one thread") = it.and_then(Unfinished::attested)
            })
            .in_attempt(settings.attempt.parse().map_err(usage)?)
            .retry_for(patience)
            .memory(MEMORY.with(Memory::clone))
            .roots(settings::roots(settings.cacert.as_deref())?)
            .budgets(BUDGETS.with(Budgets::clone))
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
    /// Dropping the work closes its sockets. An answer that can't be fetched again outlives that, in the failure.
    pub(crate) async fn run<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, JsValue> {
        let cancelled = async {
            match JsFuture::from(self.cancelled.clone()).await {
                Ok(reason) => self.client.wind_up().map(|()| reason).await,
                Err(reason) => reason,
            }
        };
        match select(pin!(cancelled), pin!(work)).await {
            Either::Left((reason, _)) => {
                let capture = self.irreplaceable.lock().expect("there is one thread").take().ok_or(reason)?;
                let problem = "the call was ended after the server had answered a request that can't be repeated. \
                               `disclose` can make a proof from this error's `capture`";
                let error = Error::new("aborted", Party::Local, problem).advising(Advice::CheckOutcome);
                Err(Failure::from(error.keeping(capture)).into())
            }
            Either::Right((outcome, _)) => Ok(outcome?),
        }
    }
}
