//! Makes a pool of the workers that share this module's memory, for `web/extension/threads.ts`.

use std::sync::{LazyLock, Mutex, OnceLock, mpsc};

use blindnotary_session::{Plan, borrower::Proposal};
use blindnotary_template::Template;
use rayon::{ThreadBuilder, ThreadPoolBuilder};
use wasm_bindgen::prelude::*;

/// The size of a worker's stack.
const STACK: usize = 2 << 20;
/// More than a worker has in use between two tasks.
const STACK_AT_REST: usize = 8 << 10;

/// The pool's places that no worker has taken yet.
static PLACES: LazyLock<(mpsc::Sender<ThreadBuilder>, Mutex<mpsc::Receiver<ThreadBuilder>>)> =
    LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel();
        (sender, Mutex::new(receiver))
    });

/// The template of the tab's one flow, which begins before the pool does.
pub static TEMPLATE: OnceLock<Template> = OnceLock::new();

/// The size of stack to instantiate the module with, in a worker that will [`serve`].
#[wasm_bindgen]
pub fn thread_stack_size() -> usize {
    STACK
}

/// Waits for a place in the pool, and then does its tasks for ever.
#[wasm_bindgen]
pub fn serve() -> Result<(), JsError> {
    let place = PLACES.1.lock()?.recv()?;
    place.run();
    Ok(())
}

/// Makes the pool, of this thread and of `workers` that [`serve`]. All must be workers, since a page can't wait.
#[wasm_bindgen]
pub fn start_pool(workers: usize) -> Result<(), JsError> {
    let pool = ThreadPoolBuilder::new().num_threads(1 + workers).use_current_thread();
    let offer = |place| PLACES.0.send(place).map_err(|_| std::io::ErrorKind::BrokenPipe.into());
    Ok(pool.spawn_handler(offer).build_global()?)
}

/// Wipes what the pool's tasks have left on its threads' stacks.
#[wasm_bindgen]
pub fn wipe_stacks() {
    if rayon::current_thread_index().is_some() {
        rayon::broadcast(|_| zeroize::zeroize_stack::<{ STACK - STACK_AT_REST }>());
    }
}

/// Has the pool [warm the module up](crate::helper::warm_up), and build what all threads share, while the borrower reads
/// the consent. Nothing leaves the device.
#[wasm_bindgen]
pub fn warm_up_pool() {
    rayon::spawn(|| {
        let Some(template) = TEMPLATE.get() else { return };
        // The proof reports a mistake.
        _ = template.compiled();
        for request in template.requests() {
            let plan = Plan::new(request.tls_mode().unwrap_or_default(), 1);
            _ = plan.map(|plan| (plan.cost(), Proposal::new(plan)));
        }
    });
    rayon::spawn(|| {
        crate::helper::warm_up();
        blindnotary_proof::build_readers_of_heads();
    });
}
