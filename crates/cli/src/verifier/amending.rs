//! The service's endpoint for a template's amendments.

use std::sync::Arc;

use axum::{
    body::Bytes,
    extract::{RawQuery, State},
    http::{HeaderMap, Method, StatusCode, header},
    response::Response,
};
use blindnotary_proof::{Change, Form, template::shape::NewName};
use blindnotary_trust::SecretKey;
use serde::Deserialize;
use tokio::task::block_in_place;
use zeroize::Zeroizing;

use super::{
    policies::Policies,
    routes::{json, query_pairs, refusal},
};
use crate::{amendments::Folder, failure::Failure};

/// A change as a refusal gave it. Its other keys only describe it.
#[derive(Deserialize)]
struct Named {
    place: String,
    name: String,
}

/// Accepts a change on POST, withdraws one on DELETE, and then lists all that are accepted.
pub async fn answer(
    State(policies): State<Arc<Policies>>,
    method: Method,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    match block_in_place(|| amend(&policies, &method, &query.unwrap_or_default(), &headers, &body)) {
        Ok(changes) => json(StatusCode::OK, serde_json::json!({ "changes": changes }).to_string().into()),
        Err(failure) => refusal(failure),
    }
}

fn amend(
    policies: &Policies,
    method: &Method,
    query: &str,
    headers: &HeaderMap,
    body: &[u8],
) -> Result<Vec<Change>, Failure> {
    let key = bearer(headers).filter(|key| policies.is_amend_key(&key.public())).ok_or_else(|| {
        Failure::local("unauthorized", "give the private half of a key of --amend-key as the bearer token")
    })?;
    let mut pairs = query_pairs(query)?;
    pairs.sort();
    let (name, id) = match (&pairs[..], *method == Method::DELETE) {
        ([(template, name)], false) if template == "template" => (name, None),
        ([(first, id), (template, name)], true) if first == "id" && template == "template" => {
            (name, Some(id))
        }
        _ => return Err(Failure::usage("the query takes template, and to withdraw a change also its id")),
    };
    let (file, policy) = policies.named(name)?;
    let Form::Template(template) = &policy.form else { unreachable!("a folder holds only templates") };
    let folder = Folder::beside(&file, template);
    if let Some(id) = id {
        folder.withdraw(id)?;
    } else if *method == Method::POST {
        let Named { place, name } = serde_json::from_slice(body).map_err(|error| {
            Failure::usage(format!("the body must be one of a refusal's changes: {error}"))
        })?;
        folder.accept(&NewName { place, name }, &key)?;
    }
    folder.accepted()
}

/// The service holds no key. An officer's request brings it, as the middle line of its PEM file.
fn bearer(headers: &HeaderMap) -> Option<SecretKey> {
    let line = headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")?;
    let pem = Zeroizing::new(format!("-----BEGIN PRIVATE KEY-----\n{line}\n-----END PRIVATE KEY-----"));
    SecretKey::from_pem(&pem).ok()
}
