//! The service's endpoints, and its limits on requests.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::{BodyDataStream, HttpBody},
    extract::{Request, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use blindnotary_net::http::probes;
use futures::StreamExt;
use percent_encoding::percent_decode_str;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::{block_in_place, spawn_blocking},
    time::{Instant, timeout},
};

use super::{
    amending,
    metrics::Metrics,
    policies::{Application, Policies},
};
use crate::{
    commands::verify::{judge, refused},
    failure::{Failure, Party},
};

/// How long a proof may take to arrive.
const UPLOAD_TIME: Duration = Duration::from_secs(30);
/// How long it may then wait for its turn.
const QUEUE_TIME: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Limits {
    /// How many proofs are verified at once.
    pub jobs: usize,
    /// How many requests are admitted at once.
    pub requests: usize,
    /// The bytes of one proof.
    pub proof: usize,
    /// The bytes of all admitted proofs.
    pub memory: usize,
}

struct Service {
    policies: Arc<Policies>,
    metrics: Metrics,
    limits: Limits,
    jobs: Arc<Semaphore>,
    places: Arc<Semaphore>,
    memory: Arc<Semaphore>,
}

/// A verdict's name, and the report in JSON.
type Verdict = (&'static str, Vec<u8>);

pub fn routes(policies: Policies, limits: Limits) -> Router {
    let policies = Arc::new(policies);
    let [jobs, places, memory] =
        [limits.jobs, limits.requests, limits.memory].map(Semaphore::new).map(Arc::new);
    let metrics = Metrics::new();
    let free = places.clone();
    let registry = metrics.registry(policies.clone(), move || limits.requests - free.available_permits());
    let service = Service { policies: policies.clone(), metrics, limits, jobs, places, memory };
    let amendments =
        get(amending::answer).post(amending::answer).delete(amending::answer).with_state(policies.clone());
    let ready = move || block_in_place(|| policies.check_shared_files()).map_err(|failure| failure.message);
    let description = ([(header::CONTENT_TYPE, "application/yaml")], include_str!("openapi.yaml"));
    Router::new()
        .route("/v1/verify", post(answer))
        .with_state(Arc::new(service))
        .route("/v1/amendments", amendments)
        .route("/openapi.yaml", get(description))
        .merge(probes(Arc::new(registry), ready))
        .fallback(async || {
            refusal(Failure::local("not_found", "post proofs to /v1/verify; see /openapi.yaml"))
        })
}

async fn answer(State(service): State<Arc<Service>>, request: Request) -> Response {
    let began = Instant::now();
    let (head, body) = request.into_parts();
    let mut body = body.into_data_stream();
    let (outcome, response) = match service.verify(head.uri.query().unwrap_or_default(), &mut body).await {
        Ok((verdict, report)) => (verdict, json(StatusCode::OK, report)),
        Err(failure) => {
            // Many clients read no answer until they have sent their whole request.
            tokio::spawn(timeout(UPLOAD_TIME, async move { while let Some(Ok(_)) = body.next().await {} }));
            (failure.kind, refusal(failure))
        }
    };
    service.metrics.answered(outcome, began.elapsed());
    response
}

impl Service {
    async fn verify(&self, query: &str, body: &mut BodyDataStream) -> Result<Verdict, Failure> {
        let application = application(query)?;
        let place =
            self.places.clone().try_acquire_owned().map_err(|_| busy("too many requests are under way"))?;
        let late = |_| Failure::local("timeout", format!("the proof didn't arrive within {UPLOAD_TIME:?}"));
        let (proof, room) = timeout(UPLOAD_TIME, self.receive(body)).await.map_err(late)??;
        let job = timeout(QUEUE_TIME, self.jobs.clone().acquire_owned()).await;
        let job = job.map_err(|_| busy("other proofs are taking too long"))?;
        let policies = self.policies.clone();
        let work = spawn_blocking(move || {
            // A client that hangs up doesn't stop the work, so it mustn't free these either.
            let _held = (place, room, job);
            let report = judge(&proof, &policies.policy(application)?)?.report().map_err(refused)?;
            let verdict = if report.valid == Some(true) { "valid" } else { "genuine" };
            Ok((verdict, serde_json::to_vec(&report).map_err(|error| Failure::local("internal", error))?))
        });
        work.await.map_err(|error| Failure::local("internal", error))?
    }

    /// The proof, and its share of the memory. Only bytes that have arrived count, so a mere head reserves none.
    async fn receive(&self, body: &mut BodyDataStream) -> Result<(Vec<u8>, OwnedSemaphorePermit), Failure> {
        let take = |len: usize| {
            self.memory
                .clone()
                .try_acquire_many_owned(len as u32)
                .map_err(|_| busy("its memory for proofs is full"))
        };
        let check_size = |len: u64| {
            let limit = self.limits.proof;
            let problem = format_args!("the proof is larger than the limit of {} MiB", limit >> 20);
            if len > limit as u64 { Err(Failure::new("too_long", Party::Borrower, problem)) } else { Ok(()) }
        };
        check_size(HttpBody::size_hint(body).lower())?;
        let mut proof = Vec::new();
        let mut room = take(0)?;
        while let Some(chunk) = body.next().await {
            let chunk = chunk
                .map_err(|error| Failure::usage(format!("the request's body can't be read: {error}")))?;
            check_size((proof.len() + chunk.len()) as u64)?;
            room.merge(take(chunk.len())?);
            proof.extend_from_slice(&chunk);
        }
        Ok((proof, room))
    }
}

/// Each name of a query, and its value.
pub fn query_pairs(query: &str) -> Result<Vec<(String, String)>, Failure> {
    // A lossy decoder would make two references one.
    let decode = |text: &str| {
        let decoded = percent_decode_str(&text.replace('+', " ")).decode_utf8().map(String::from);
        decoded.map_err(|_| Failure::usage("the query isn't UTF-8"))
    };
    let pairs =
        query.split('&').filter(|pair| !pair.is_empty()).map(|it| it.split_once('=').unwrap_or((it, "")));
    pairs.map(|(name, text)| Ok((decode(name)?, decode(text)?))).collect()
}

/// Reads a query. An unknown or repeated name is an error, since the caller may have meant it as a check.
fn application(query: &str) -> Result<Application, Failure> {
    let mut application = Application::default();
    for (name, text) in query_pairs(query)? {
        let earlier = match &*name {
            "bind" => application.bind.replace(text),
            "template" => application.template.replace(text),
            "arrived" => application.arrived.replace(text),
            "value" => {
                let (input, value) =
                    text.split_once('=').ok_or_else(|| Failure::usage("a value is NAME=TEXT"))?;
                application.values.push((input.to_owned(), value.to_owned()));
                None
            }
            _ => {
                return Err(Failure::usage(format!(
                    "the query takes bind, template, value and arrived, and not {name:?}"
                )));
            }
        };
        if earlier.is_some() {
            return Err(Failure::usage(format!("the query has {name} twice")));
        }
    }
    Ok(application)
}

fn busy(cause: &str) -> Failure {
    Failure::local("busy", format!("the service is busy: {cause}"))
}

pub fn refusal(mut failure: Failure) -> Response {
    let status = match failure.kind {
        "usage" => StatusCode::BAD_REQUEST,
        "unauthorized" => StatusCode::UNAUTHORIZED,
        "not_found" => StatusCode::NOT_FOUND,
        "timeout" => StatusCode::REQUEST_TIMEOUT,
        "too_long" => StatusCode::PAYLOAD_TOO_LARGE,
        "internal" => StatusCode::INTERNAL_SERVER_ERROR,
        "busy" | "file" => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    if failure.kind == "file" {
        tracing::error!(problem = failure.message, "no verdict until this file is mended");
    }
    let may_retry = status == StatusCode::SERVICE_UNAVAILABLE;
    if may_retry {
        failure = failure.retry_after(RETRY_AFTER);
    }
    let retry_after = may_retry.then(|| [(header::RETRY_AFTER, RETRY_AFTER.as_secs())]);
    (retry_after, json(status, failure.with("valid", false).to_json().to_string().into())).into_response()
}

pub fn json(status: StatusCode, body: Vec<u8>) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], body).into_response()
}
