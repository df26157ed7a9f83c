//! For tests: both parties on one thread, over a link that can be tampered with.

pub mod cheat;

use blindnotary_mpc::ot::HolderSetup;
use blindnotary_mpc::{Error, Link, LinkError, MAX_FRAME};
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};

use crate::{Channel, Connecting, Demand, Engine, Pace, Role, Start};

/// Sees a party's frames, by number, on their way out.
pub type Tamper<'a> = &'a dyn Fn(Role, usize, &mut Vec<u8>);

/// One end of an in-memory link. Each frame carries the number of one-way trips that led to it.
pub struct End<'a> {
    role: Role,
    to: UnboundedSender<(usize, Vec<u8>)>,
    from: UnboundedReceiver<(usize, Vec<u8>)>,
    tamper: Tamper<'a>,
    /// What went ahead of the link, for the engines of [`both`].
    pub hello: Vec<u8>,
    /// Every frame that left this end.
    pub sent: Vec<Vec<u8>>,
    /// The longest chain of one-way trips that has reached this end.
    pub trips: usize,
}

impl End<'_> {
    /// All that left this end on the lane of messages.
    pub fn messages(&self) -> Vec<u8> {
        self.sent.iter().filter_map(|frame| frame.strip_prefix(&[0, 0])).flatten().copied().collect()
    }

    /// Tells the other end that no more frames will come.
    pub fn close(&self) {
        self.to.close_channel();
    }
}

impl Link for End<'_> {
    async fn send(&mut self, mut frame: Vec<u8>) -> Result<(), LinkError> {
        assert!((1..=MAX_FRAME).contains(&frame.len()));
        (self.tamper)(self.role, self.sent.len(), &mut frame);
        self.sent.push(frame.clone());
        self.to.unbounded_send((self.trips + 1, frame)).map_err(|_| LinkError("closed".into()))
    }

    async fn recv(&mut self) -> Result<Vec<u8>, LinkError> {
        let (trips, frame) = self.from.next().await.ok_or(LinkError("closed".into()))?;
        self.trips = self.trips.max(trips);
        Ok(frame)
    }
}

/// The borrower's end of a link, and the notary's.
pub fn ends(tamper: Tamper<'_>) -> [End<'_>; 2] {
    cheat::SCRIPTED.set(true);
    let (up, upward) = unbounded();
    let (down, downward) = unbounded();
    let end = |role, to, from| End { role, to, from, tamper, hello: Vec::new(), sent: Vec::new(), trips: 0 };
    [end(Role::Borrower, up, downward), end(Role::Notary, down, upward)]
}

/// The context of the engines of [`both`].
pub const CONTEXT: [u8; 32] = [1; 32];

/// Runs a program on the borrower's engine and on the notary's. A party that is left waiting gives `None`.
pub fn both<'a, T>(
    [near, far]: &mut [End<'a>; 2],
    demand: Demand,
    program: impl AsyncFn(Engine, &mut End<'a>) -> Result<T, Error>,
) -> [Option<Result<T, Error>>; 2] {
    let (setup, first) = HolderSetup::new();
    near.hello.clone_from(&first);
    let run = async |link: &mut End<'a>, start, result: &mut Option<_>| {
        let whole = async {
            let connecting =
                Connecting::new(link, Channel::new(usize::MAX, Pace::default()), CONTEXT, start, demand)
                    .await?;
            program(connecting.finish(link).await?, link).await
        };
        *result = Some(whole.await);
        link.close();
    };
    let mut borrower = None;
    let mut notary = None;
    run_until_stalled(futures::future::join(
        run(near, Start::Borrower(setup), &mut borrower),
        run(far, Start::Notary(&first), &mut notary),
    ));
    [borrower, notary]
}

/// Polls a future until it finishes or nothing can wake it any more.
pub fn run_until_stalled(future: impl Future) {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};
    struct Woken(AtomicBool);
    impl std::task::Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let woken = Arc::new(Woken(true.into()));
    let waker = Arc::clone(&woken).into();
    let mut future = Box::pin(future);
    let mut context = std::task::Context::from_waker(&waker);
    while woken.0.swap(false, Ordering::Relaxed) && future.as_mut().poll(&mut context).is_pending() {}
}
