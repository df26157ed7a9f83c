//! One borrower's visit, from arrival to a checked proof.

mod library;
mod process;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

use crate::args::Borrower;
use crate::job::Job;
use crate::line::Line;
use crate::mix::Work;
use crate::report::{self, Effort, Failure, Sample, now_ms};
use crate::stage::Stage;
use crate::timeline::Recorder;

pub struct Arrival {
    pub due: Instant,
    pub tenant: usize,
    pub region: Option<String>,
    pub work: Work,
    /// How long a prepared session waits for its login.
    pub hold: Duration,
    pub bank_delay: Duration,
}

/// A proof in hand, not yet checked.
struct Proved {
    job: Job,
    proof: Vec<u8>,
    /// When the wait began and ended.
    waited: (Instant, Instant),
    /// When the request left, if that is known.
    asked: Option<Instant>,
    /// When its session was prepared, if that same session made the proof.
    held_from: Option<Instant>,
    effort: Effort,
}

/// The outer error is this program's own. A borrower's failure is part of the sample.
pub async fn visit(stage: Arc<Stage>, mut arrival: Arrival) -> Result<Sample> {
    let link = Line::open(&stage, &mut arrival).await?;
    let timeline = Recorder::new(arrival.due.into_std());
    let attempt = async {
        match stage.args.borrower {
            Borrower::Process => process::prove(&stage, &arrival, link).await,
            Borrower::Library => library::prove(&stage, &arrival, link, &timeline).await,
        }
    };
    let outcome = tokio::time::timeout(
        stage.args.timeout + arrival.hold + stage.args.ready.unwrap_or_default() + arrival.bank_delay,
        attempt,
    )
    .await;
    let outcome =
        outcome.unwrap_or_else(|_| Ok(Err(Failure::new("gave_up", "no proof within --timeout"))))?;

    let unix_ms = |instant: Instant| now_ms() - instant.elapsed().as_secs_f64() * 1e3;
    let mut sample = Sample {
        version: report::VERSION,
        link: arrival.work.path.to_string(),
        request: arrival.work.request,
        method: arrival.work.method.to_string(),
        end: arrival.work.end.to_string(),
        tenant: arrival.tenant,
        region: arrival.region.clone(),
        prepared: stage.args.prepared,
        arrived_ms: unix_ms(arrival.due),
        ended_ms: now_ms(),
        timeline: timeline.finish(),
        ..Sample::default()
    };
    match outcome {
        Err(failure) => sample.failure = Some(failure),
        Ok(Proved { job, proof, waited: (from, to), asked, held_from, effort }) => {
            sample.ended_ms = unix_ms(to);
            sample.asked_ms = asked.map(unix_ms);
            sample.held_ms = held_from.map(|ready| (unix_ms(ready), unix_ms(from)));
            sample.notary_region =
                effort.notary_address.as_ref().and_then(|at| stage.notary_regions.get(at)).cloned();
            sample.effort = Effort { proof_bytes: proof.len() as u64, ..effort };
            match tokio::task::spawn_blocking(move || job.check(&stage, &proof)).await? {
                Ok(()) => sample.wait_s = Some((to - from).saturating_sub(arrival.bank_delay).as_secs_f64()),
                Err(error) => sample.failure = Some(Failure::new(report::WRONG_PROOF, error)),
            }
        }
    }
    Ok(sample)
}
