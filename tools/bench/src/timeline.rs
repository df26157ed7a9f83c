//! Where one borrower's time went, whether or not it got a proof.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use blindnotary_client::Progress;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Timeline {
    /// Each step, and the milliseconds from the arrival to its start. A retry is named by its cause.
    pub steps: Vec<(String, u32)>,
    /// The connections opened to notaries.
    pub dials: u32,
    /// How long the borrower's arithmetic took, with any wait for a core.
    pub computing_ms: f64,
}

/// Clones write to one timeline.
#[derive(Clone)]
pub struct Recorder {
    arrived: Instant,
    timeline: Arc<Mutex<Timeline>>,
}

impl Recorder {
    pub fn new(arrived: Instant) -> Self {
        Self { arrived, timeline: Arc::default() }
    }

    pub fn step(&self, progress: &Progress) {
        let name = match progress {
            Progress::Retrying { cause } => cause.kind(),
            other => other.step(),
        };
        let steps = &mut self.lock().steps;
        if steps.last().is_none_or(|(last, _)| last != name) {
            steps.push((name.to_owned(), self.arrived.elapsed().as_millis() as u32));
        }
    }

    pub fn dial(&self) {
        self.lock().dials += 1;
    }

    /// The same work, counted as computing from now until it ends.
    pub fn timed<T, F: FnOnce() -> T>(&self, work: F) -> impl FnOnce() -> T + use<T, F> {
        let (recorder, began) = (self.clone(), Instant::now());
        move || {
            let result = work();
            recorder.lock().computing_ms += began.elapsed().as_secs_f64() * 1e3;
            result
        }
    }

    pub fn finish(&self) -> Timeline {
        std::mem::take(&mut self.lock())
    }

    fn lock(&self) -> MutexGuard<'_, Timeline> {
        self.timeline.lock().expect("no holder panics")
    }
}
