//! Starting on the lender's proof while a session waits for the network, or for a login.

use std::{future::pending, time::Duration};

use blindnotary_proof::HeadStart;
use blindnotary_session::WARM_UPS;
use blindnotary_transport::{Platform, platform::race};
use futures::future::join;
use parking_lot::{Mutex, MutexGuard};

/// A shortest sleep that takes longer than this shared the thread with other work. Browsers make it 4 ms.
const UNDISTURBED: Duration = Duration::from_millis(7);
/// No further step is begun after this long, since the session's next message waits for it.
const TURN: Duration = Duration::from_millis(4);

/// What has been done towards a client's next proof.
#[derive(Default)]
pub struct IdleWork {
    /// It is empty once that proof has begun.
    head_start: Mutex<Option<HeadStart>>,
}

impl IdleWork {
    /// Waits for `proof`. Meanwhile it builds what a process needs once, and [works ahead](Platform::WORKS_AHEAD) on a
    /// platform that does.
    pub async fn along<P: Platform, T>(&self, platform: &P, proof: impl Future<Output = T> + Unpin) -> T {
        let work = async {
            if P::WORKS_AHEAD {
                let seeds = self.head_start().get_or_insert_default().seeds();
                let accept = |piece: &[u8]| self.head_start().as_mut().is_some_and(|it| it.accept(piece));
                join(platform.work_elsewhere(&seeds, accept), warm_up(platform)).await;
                self.fill_pauses(platform).await;
            } else {
                platform.compute(|| WARM_UPS.into_iter().for_each(|build| build())).await;
            }
            pending().await
        };
        race(proof, work).await
    }

    /// Does on this thread whatever is left.
    async fn fill_pauses(&self, platform: &impl Platform) {
        loop {
            let asleep = platform.now();
            platform.sleep(Duration::ZERO).await;
            let awake = platform.now();
            while awake - asleep < UNDISTURBED && platform.now() - awake < TURN {
                if !self.head_start().as_mut().is_some_and(HeadStart::step) {
                    return;
                }
            }
        }
    }

    /// Hands it all to one proof.
    pub fn take(&self) -> HeadStart {
        self.head_start().take().unwrap_or_default()
    }

    fn head_start(&self) -> MutexGuard<'_, Option<HeadStart>> {
        self.head_start.lock()
    }
}

/// Uses the time in which the first connections are being made. The sleeps let those get under way.
async fn warm_up(platform: &impl Platform) {
    for build in WARM_UPS {
        platform.sleep(TURN).await;
        build();
    }
}
