//! Ctrl-C and SIGTERM, in a run whose request can't be sent again.

use std::thread;

use futures::channel::oneshot;

use crate::service::terminated;

/// Sends the first signal to the receiver. At the second, or at one that comes after the receiver was dropped, it runs
/// `last_words` and ends the process. That happens on a thread of its own, whatever the others are busy with.
pub fn catch(last_words: impl FnOnce() -> u8 + Send + 'static) -> std::io::Result<oneshot::Receiver<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let first = {
        let _context = runtime.enter();
        terminated()
    };
    let (sender, receiver) = oneshot::channel();
    thread::spawn(move || {
        runtime.block_on(async {
            first.await;
            let second = terminated();
            if sender.send(()).is_ok() {
                second.await;
            }
        });
        std::process::exit(last_words().into())
    });
    Ok(receiver)
}
