//! Ways to wait for several things at once.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    time::Duration,
};

use futures::future::{Either, MaybeDone, maybe_done, select};

use super::Platform;

/// The output of whichever future ends first. If both are ready, `first` wins.
pub async fn race<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    match select(pin!(first), pin!(second)).await {
        Either::Left((output, _)) | Either::Right((output, _)) => output,
    }
}

/// The output of `work`, unless `limit` passes first.
pub async fn within<T>(
    platform: &impl Platform,
    limit: Duration,
    work: impl Future<Output = T>,
) -> Option<T> {
    match select(pin!(work), pin!(platform.sleep(limit))).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}

/// The output of `work`. Until then `side` is kept going too.
pub async fn along_with<W: Future>(work: W, side: impl Future) -> W::Output {
    let (mut work, mut side) = (pin!(work), pin!(maybe_done(side)));
    poll_fn(|context| {
        let _ = side.as_mut().poll(context);
        work.as_mut().poll(context)
    })
    .await
}

/// Makes a large future on the heap. With `Box::pin` alone, an unoptimised caller's frame keeps room for it.
pub fn on_heap<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::pin(make())
}

/// Sees `work` through.
pub async fn output<F: Future>(mut work: Pin<&mut MaybeDone<F>>) -> F::Output {
    work.as_mut().await;
    work.take_output().expect("it has ended, and is taken once")
}
