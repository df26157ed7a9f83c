//! The read-only page. It is plain HTML that keeps itself up to date.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::Html;
use axum::routing::get;
use blindnotary_log_client::LogClient;
use blindnotary_net::{FleetDir, http::NO_SCRIPTS};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::{Enrolled, Overview, Row, Seen, explain};

/// How long one survey serves every reader, so that readers can't load the log.
const FRESH: Duration = Duration::from_secs(1);

type Page = (StatusCode, [(header::HeaderName, String); 1], Html<String>);

/// How a page knows which members the fleet should have.
#[derive(Clone)]
pub enum Expected {
    /// From an operator's folder. It is read for each survey, since nodes are enrolled while the page is served.
    Enrolled(PathBuf),
    /// From what a notary has seen.
    Seen(Arc<Seen>),
}

/// Serves, at `/`, the page of the fleet called `name`.
pub fn page(log: LogClient, name: String, expected: Expected) -> Router {
    let latest = Arc::new(Mutex::new(None::<(Instant, Page)>));
    let show = async move || {
        let mut latest = latest.lock().await;
        if let Some((_, response)) = latest.as_ref().filter(|(at, _)| at.elapsed() < FRESH) {
            return response.clone();
        }
        let fleet = survey(&log, &expected).await;
        let status = if fleet.is_ok() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        let nonce = format!("{:032x}", rand::random::<u128>());
        let policy = format!("{NO_SCRIPTS}; script-src 'nonce-{nonce}'; connect-src 'self'");
        let text = Html(document(&name, &nonce, &fleet).into_string());
        let response = (status, [(header::CONTENT_SECURITY_POLICY, policy)], text);
        latest.insert((Instant::now(), response)).1.clone()
    };
    Router::new().route("/", get(show))
}

/// Ends early if the log is lost, since a browser shows the last page for as long as it waits for the next.
async fn survey(log: &LogClient, expected: &Expected) -> Result<Overview, String> {
    let enrolled = match expected {
        Expected::Enrolled(dir) => Enrolled::from(
            &FleetDir::load(dir)
                .map_err(|error| format!("The list of enrolled nodes can't be read: {error}"))?,
        ),
        Expected::Seen(_) => Enrolled::default(),
    };
    let lost = async {
        sleep(2 * FRESH).await;
        while log.is_reachable() {
            sleep(FRESH / 10).await;
        }
    };
    let fleet = tokio::select! {
        fleet = Overview::take(log, &enrolled) => fleet,
        () = lost => Err(explain(log, log.lost()).await),
    };
    let mut fleet = fleet.map_err(|error| format!("No proofs can be issued from here: {error}"))?;
    if let Expected::Seen(seen) = expected {
        seen.complete(&mut fleet, log);
    }
    Ok(fleet)
}

fn document(name: &str, nonce: &str, fleet: &Result<Overview, String>) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                script nonce=(nonce) { (PreEscaped(include_str!("page.js"))) }
                noscript { meta http-equiv="refresh" content="2"; }
                title { (name) " · blindnotary" }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "blindnotary fleet: " (name) }
                p.margin.bad.stale { "This page is out of date: its server has stopped answering." }
                main {
                    @match fleet {
                        Ok(fleet) => (contents(fleet)),
                        Err(error) => p.margin.bad { (error) },
                    }
                }
            }
        }
    }
}

fn contents(fleet: &Overview) -> Markup {
    html! {
        p.margin.bad[!fleet.is_healthy()].unsure[fleet.relays_in_doubt] { (fleet.headline()) }
        @if fleet.relays_in_doubt {
            p { "No relay reports, so browsers can't make proofs. " code { "blindnotary status" } " knows whether one is enrolled." }
        }
        @for problem in fleet.problems() { p.bad { (problem) } }
        dl { @for (name, value) in fleet.totals() { div { dt { (name) } dd { (value) } } } }
        @for table in fleet.tables() {
            h2 { (table.title) }
            table {
                tr { @for heading in table.headings { th { (heading) } } }
                @for node in &table.rows { (row(table.headings, node)) }
            }
        }
        p { "Counts are since each notary started. A wait runs from admission to attestation, less the server's response, and covers the last minute." }
    }
}

fn row(headings: &[&str], node: &Row) -> Markup {
    html! {
        tr class=(if node.serves { "good" } else { "bad" }) {
            @for (heading, cell) in headings.iter().zip(&node.cells) { td data-heading=(heading) { (cell) } }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_text_stays_text() {
        let node = Row { serves: true, cells: vec!["<img src=x>".into()] };
        assert!(row(&["Notary"], &node).into_string().contains("&lt;img src=x&gt;"));
    }
}
