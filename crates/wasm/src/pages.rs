//! Proofs of one page.

use blindnotary_client::{Capture, Error, Options, Prepared, Request};
use blindnotary_flow::Guarded;
use blindnotary_proof::{DiscloseOptions, Kept, Unfinished};
use js_sys::Function;
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::{
    link::Link,
    outcome::{Failure, Outcome, usage},
    platform::JavaScript,
    settings::{Settings, parse},
    templates::counting,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Page {
    url: String,
    method: Option<String>,
    headers: Vec<(String, String)>,
    #[serde(default)]
    repeatable: bool,
}

fn request(page: &str, body: Option<Vec<u8>>) -> Result<Request, Failure> {
    let Page { url, method, headers, repeatable } = parse(page)?;
    let build = || {
        let request =
            method.iter().try_fold(Request::new(&url)?, |request, method| request.method(method))?;
        let request = body.into_iter().fold(request, Request::body);
        let request = if repeatable { request.repeatable() } else { request };
        headers.iter().try_fold(request, |request, (name, value)| request.header(name, value))
    };
    Ok(build().map_err(Error::from)?)
}

/// Makes another proof from a capture.
#[wasm_bindgen]
pub fn disclose(capture: &[u8], disclosure: &str) -> Result<Outcome, Failure> {
    if Unfinished::from_bytes(capture)?.is_some() {
        return Err(usage("this capture lacks an attestation, which `finishCapture` gets from the log"));
    }
    let (proof, view) = match Kept::from_bytes(capture)? {
        Kept::Page(capture) => {
            capture.disclose(&parse::<DiscloseOptions>(disclosure)?.disclosure().map_err(usage)?)?
        }
        Kept::Template(capture) => capture.disclose(&parse(disclosure)?)?,
    };
    Ok(Outcome::new(json!({ "view": view.report()? }), proof, Vec::new()))
}

/// Gets from the log any attestation that a capture lacks.
#[wasm_bindgen]
pub async fn finish_capture(link: Link, capture: Vec<u8>) -> Result<Vec<u8>, JsValue> {
    link.run(async {
        let Some(unfinished) = Unfinished::from_bytes(&capture)? else { return Ok(capture) };
        Ok(link.client.finish(unfinished).await?.to_bytes().to_vec())
    })
    .await
}

/// Sessions that are prepared.
#[wasm_bindgen]
pub struct Sessions(Prepared<Guarded<JavaScript>>);

/// Prepares a session.
#[wasm_bindgen]
pub async fn prepare(link: Link, settings: String) -> Result<Sessions, JsValue> {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase", deny_unknown_fields)]
    struct Purpose {
        url: Option<String>,
        request_bytes: Option<usize>,
    }
    let Purpose { url, request_bytes } = parse(&settings)?;
    let bytes = request_bytes.unwrap_or(2048);
    link.run(async {
        Ok(Sessions(match url.as_deref().map(Request::new).transpose().map_err(Error::from)? {
            Some(request) => link.client.prepare_for(&request.host(), request.port(), bytes).await?,
            None => link.client.prepare(bytes).await?,
        }))
    })
    .await
}

/// Proves a page.
#[wasm_bindgen]
pub async fn prove(
    link: Link,
    page: String,
    body: Option<Vec<u8>>,
    settings: String,
    prepared: Option<Sessions>,
    on_sessions_lost: Option<Function>,
    delegate: Function,
) -> Result<Outcome, JsValue> {
    let mut settings = Settings::new(&settings)?;
    let budget = settings.take("sessionsLost")?.map(|lost| counting(lost, on_sessions_lost));
    let secrets = settings.take("secrets")?;
    let bind = settings.take("bind")?;
    let follow_redirects = settings.take("followRedirects")?.unwrap_or_default();
    let link = link.delegating(delegate, settings.json());
    let disclosure = settings.rest::<DiscloseOptions>()?.disclosure().map_err(usage)?;
    let options = Options { bind, follow_redirects, disclosure };
    let request = request(&page, body)?;
    let request = budget.iter().cloned().fold(request, Request::budget);
    let request = secrets.into_iter().fold(request, Request::secrets);
    let client = &link.client;
    link.run(async {
        let proved = match prepared {
            Some(Sessions(prepared)) => client.prove_prepared(prepared, &request, &options).await,
            None => client.prove(&request, &options).await,
        };
        Outcome::of_proof(proved, Capture::to_bytes, budget.as_ref())
    })
    .await
}
