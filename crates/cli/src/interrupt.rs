//! Ctrl-C, SIGTERM and SIGHUP, in a run whose request can't be sent again.

use std::{thread, time::Duration};

use futures::channel::oneshot;

use crate::service::terminated;

/// Signals that come this soon after the first are the same wish, passed on by a launcher such as `npm run`.
const ECHO: Duration = Duration::from_secs(1);

/// Sends the first signal to the receiver. At the second, or at one that comes after the receiver was dropped, it runs
/// `last_words` and ends the process. That happens on a thread of its own, whatever the others are busy with. The run
/// outlives its terminal.
pub fn catch(last_words: impl FnOnce() -> u8 + Send + 'static) -> std::io::Result<oneshot::Receiver<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let first = {
        let _context = runtime.enter();
        // The handler stays for the life of the process.
        #[cfg(unix)]
        drop(tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup())?);
        terminated()
    };
    let (sender, receiver) = oneshot::channel();
    thread::spawn(move || {
        runtime.block_on(async {
            first.await;
            if sender.send(()).is_ok() {
                tokio::time::sleep(ECHO).await;
                terminated().await;
            }
        });
        std::process::exit(last_words().into())
    });
    Ok(receiver)
}
