//! A borrower's flow, for `web/package/src/flow.ts`.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use blindnotary_client::{Error, Party};
use blindnotary_flow::{Action, Block, Runtime};
use js_sys::{Array, Promise};
use send_wrapper::SendWrapper;
use serde_json::json;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::future_to_promise;
use zeroize::Zeroizing;

use crate::{link::Link, outcome::Failure, platform::now_ms, settings::parse};

#[wasm_bindgen]
extern "C" {
    /// What a flow needs of JavaScript.
    pub type Surroundings;
    #[wasm_bindgen(method, js_name = act)]
    fn pass(this: &Surroundings, action: &str, files: Option<Array>);
    #[wasm_bindgen(method, js_name = setTimer)]
    fn start_timer(this: &Surroundings, id: u32, milliseconds: f64);
    #[wasm_bindgen(method, js_name = dialAhead)]
    fn renew_spares(this: &Surroundings);
}

/// Where threads share the module, a JavaScript value belongs to one of them. Only arithmetic leaves the flow's.
struct OnThisThread {
    surroundings: SendWrapper<Surroundings>,
    /// The id of the screen whose files JavaScript has.
    screen: AtomicU32,
}

impl Runtime for OnThisThread {
    fn now_ms(&self) -> u64 {
        now_ms()
    }

    /// A screen's files cross once, and outside its JSON, since JavaScript frees each copy late.
    fn act(&self, mut action: Action) {
        let mut files = None;
        if let Action::Show { screen } = &mut action {
            let taken = screen.blocks.iter_mut().filter_map(|block| match block {
                Block::File { base64, .. } => Some(Zeroizing::new(std::mem::take(base64))),
                _ => None,
            });
            let taken = Vec::from_iter(taken);
            if self.screen.swap(screen.id, Relaxed) != screen.id {
                files = Some(taken.iter().map(|file| JsValue::from_str(file)).collect());
            }
        }
        self.surroundings.pass(&in_ascii(&action), files);
    }

    fn set_timer(&self, id: u32, after: Duration) {
        self.surroundings.start_timer(id, after.as_millis() as f64);
    }

    fn dial_ahead(&self) {
        self.surroundings.renew_spares();
    }
}

/// The JSON of an action, which may hold a page. JavaScript takes two bytes for each character of any other text.
fn in_ascii(action: &Action) -> Zeroizing<String> {
    let json = Zeroizing::new(serde_json::to_string(action).expect("an action is plain data"));
    let escapes = json.chars().filter(|it| !it.is_ascii()).count();
    let mut ascii = Zeroizing::new(String::with_capacity(json.len() + 8 * escapes));
    for unit in json.encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii() => ascii.push(byte.into()),
            _ => ascii.push_str(&format!("\\u{unit:04x}")),
        }
    }
    ascii
}

/// One ask's flow.
#[wasm_bindgen]
pub struct Flow(blindnotary_flow::Flow);

#[wasm_bindgen]
impl Flow {
    /// Begins a flow from the JSON of its start.
    #[wasm_bindgen(constructor)]
    pub fn new(start: &str, surroundings: Surroundings) -> Result<Self, Failure> {
        let runtime =
            OnThisThread { surroundings: SendWrapper::new(surroundings), screen: AtomicU32::new(0) };
        let flow = blindnotary_flow::Flow::new(parse(start)?, runtime)?;
        #[cfg(any(target_feature = "atomics", not(target_family = "wasm")))]
        if let Some(template) = flow.template() {
            crate::threads::TEMPLATE.get_or_init(|| template);
        }
        Ok(Self(flow))
    }

    /// Takes the JSON of an event.
    pub fn send(&self, event: String) -> Result<(), Failure> {
        self.0.send(parse(&Zeroizing::new(event))?);
        Ok(())
    }

    /// Takes a timer that has run out.
    pub fn wake(&self, id: u32) {
        self.0.wake(id);
    }

    /// Takes a line of the client's progress.
    pub fn progress(&self, message: String) {
        self.0.progress(message);
    }

    /// Throws unless a notary or a relay may be dialled at this URL.
    pub fn check_dial(&self, url: &str) -> Result<(), JsError> {
        self.0.check_dial(url).map_err(|reason| JsError::new(&reason))
    }

    /// Resolves with the next [`Job`], or with `undefined` at the end.
    pub fn next_job(&self) -> Promise {
        let flow = self.0.clone();
        future_to_promise(async move { Ok(flow.next_job().await.map(|job| Job(Some(job))).into()) })
    }
}

/// One proof to make.
#[wasm_bindgen]
pub struct Job(Option<blindnotary_flow::Job>);

#[wasm_bindgen]
impl Job {
    /// The JSON of its ask.
    pub fn ask(&self) -> String {
        json!(self.0.as_ref().map(blindnotary_flow::Job::ask)).to_string()
    }

    /// The id that a report of it would have.
    pub fn attempt(&self) -> Option<String> {
        self.0.as_ref().map(|job| job.attempt().to_string())
    }

    /// The servers to dial ahead, as JSON.
    pub fn servers(&self) -> String {
        let servers = self.0.iter().flat_map(|job| job.servers());
        json!(Vec::from_iter(servers.map(|(host, port)| json!({ "host": host, "port": port })))).to_string()
    }

    /// Resolves when the proof has ended, either way.
    pub fn run(&mut self, link: Link) -> Promise {
        let job = self.0.take();
        future_to_promise(async move {
            if let Some(job) = job {
                job.run(&link.client).await;
            }
            #[cfg(target_feature = "atomics")]
            crate::threads::wipe_stacks();
            Ok(JsValue::UNDEFINED)
        })
    }

    /// Says why the ask's fleets or relays can't be used, and returns false if the job has been run.
    pub fn fail(&mut self, message: &str) -> bool {
        self.0.take().map(|job| job.fail(Error::new("ask", Party::Local, message))).is_some()
    }
}

/// The registered domain of a host, or the host itself if it has none.
#[wasm_bindgen]
pub fn site_of(host: &str) -> String {
    blindnotary_flow::site_of(host).to_owned()
}
