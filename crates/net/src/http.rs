//! The read-only HTTP endpoints that every node offers.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Share;
use crate::idle::{Activities, Watched};

/// How often a full server looks for an idle connection to close.
const ROOM_CHECK: Duration = Duration::from_millis(100);
/// The longest request head, in bytes.
const MAX_HEAD: usize = 16 * 1024;

/// The limits on a server's connections.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most that are served at once, if the limit on open files allows. Another takes the place of the longest idle, or else waits.
    pub connections: usize,
    /// How long one may take over a request's head, or sit idle between requests.
    pub head_time: Duration,
    /// For how long one may bring new requests.
    pub lifetime: Duration,
    /// How long its last request may then take, however slowly it reads.
    pub grace: Duration,
}

const FOR_NODES: Limits = Limits {
    connections: 128,
    head_time: Duration::from_secs(5),
    lifetime: Duration::from_secs(60),
    grace: Duration::from_secs(30),
};

/// `/metrics` in Prometheus's text or, if asked, OpenMetrics; `/healthz`, and `/readyz`, which answers 503 and the reason
/// whenever `ready` gives one. The metrics start with `blindnotary_build_info`.
pub fn probes<Reason: std::fmt::Display>(
    registry: Arc<Registry>,
    ready: impl Fn() -> Result<(), Reason> + Clone + Send + Sync + 'static,
) -> Router {
    let metrics = async move |headers: HeaderMap| {
        let mut text = format!(
            "# HELP blindnotary_build_info The release that this node runs.\n# TYPE blindnotary_build_info gauge\n\
             blindnotary_build_info{{version=\"{}\"}} 1\n",
            crate::VERSION
        );
        if prometheus_client::encoding::text::encode(&mut text, &registry).is_err() {
            return StatusCode::INTERNAL_SERVER_ERROR.into_response();
        }
        let accepted = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let (kind, text) = match accepted.contains("application/openmetrics-text") {
            true => ("application/openmetrics-text; version=1.0.0; charset=utf-8", text),
            false => ("text/plain; version=0.0.4; charset=utf-8", classic(&text)),
        };
        ([(header::CONTENT_TYPE, kind)], text).into_response()
    };
    let readiness = async move || match ready() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    };
    Router::new()
        .route("/metrics", get(metrics))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(readiness))
}

/// Rewrites OpenMetrics text in Prometheus's own format, which describes a counter under its name with `_total`.
fn classic(open: &str) -> String {
    let counters: HashSet<_> =
        open.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter")).collect();
    let rewrite = |line: &str| match line.splitn(4, ' ').collect::<Vec<_>>()[..] {
        ["#", kind, name, rest] if counters.contains(name) => format!("# {kind} {name}_total {rest}\n"),
        _ => format!("{line}\n"),
    };
    open.lines().map(rewrite).collect()
}

/// Serves `routes` until the future is dropped. No page can run a script, unless it has a policy of its own.
pub async fn serve(listener: TcpListener, routes: Router) {
    let limits = Limits { connections: Share::Probes.cap(FOR_NODES.connections), ..FOR_NODES };
    serve_until(listener, routes, limits, std::future::pending()).await;
}

/// Serves `routes` until `stop` returns, and then finishes the requests that have begun.
pub async fn serve_until(
    listener: TcpListener,
    routes: Router,
    limits: Limits,
    stop: impl Future<Output = ()>,
) {
    let service = TowerToHyperService::new(routes.layer(axum::middleware::map_response(forbid_scripts)));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(limits.head_time).max_buf_size(MAX_HEAD);
    let most = Share::Served.cap(limits.connections);
    let mut connections = JoinSet::new();
    let running = watch::Sender::new(());
    let accept = async {
        let mut activities = Activities::default();
        loop {
            let (socket, _) = crate::accept(&listener).await;
            while connections.try_join_next().is_some() {}
            while connections.len() >= most {
                activities.dismiss_one();
                let _ = timeout(ROOM_CHECK, connections.join_next()).await;
            }
            let activity = activities.add();
            let (routes, busy) = (service.clone(), activity.clone());
            let answer = service_fn(move |request| busy.clone().during(routes.call(request)));
            let connection = http.serve_connection(TokioIo::new(Watched(socket, activity.clone())), answer);
            let mut stopped = running.subscribe();
            connections.spawn(async move {
                let mut connection = std::pin::pin!(connection);
                tokio::select! {
                    _ = &mut connection => return,
                    _ = timeout(limits.lifetime, stopped.changed()) => {}
                    () = activity.dismissed() => return,
                }
                connection.as_mut().graceful_shutdown();
                let _ = timeout(limits.grace, connection).await;
            });
        }
    };
    tokio::select! {
        () = accept => {}
        () = stop => {}
    }
    drop((listener, running));
    while connections.join_next().await.is_some() {}
}

/// The content security policy of each response that has none.
pub const NO_SCRIPTS: &str = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

async fn forbid_scripts(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.entry(header::CONTENT_SECURITY_POLICY).or_insert(HeaderValue::from_static(NO_SCRIPTS));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

/// A figure that is read at each scrape: its name, its help text and its value.
pub type Gauge = (&'static str, &'static str, f64);

/// Adds the figures that `read` gives to every scrape.
pub fn register_gauges(registry: &mut Registry, read: impl Fn() -> Vec<Gauge> + Send + Sync + 'static) {
    registry.register_collector(Box::new(Gauges(Box::new(read))));
}

struct Gauges(Box<dyn Fn() -> Vec<Gauge> + Send + Sync>);

impl fmt::Debug for Gauges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Gauges")
    }
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.0().into_iter().try_for_each(|(name, help, value)| {
            ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
        })
    }
}
