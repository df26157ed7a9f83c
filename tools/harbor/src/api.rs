//! The single-page site, and its API on a sibling host.

use std::net::IpAddr;

use serde_json::{Value, json};

use crate::account::Account;
use crate::message::{HTML, JSON, Page, Request};
use crate::sessions::Sessions;
use crate::{Login, graphql, pages, statement};

/// What the single-page site posts to `/graphql`, as `{"query":QUERY,"variables":{"customer":ID}}`.
pub const GRAPHQL_QUERY: &str = "query Overview($customer: ID!) { customer(id: $customer) { id name accounts { type currency balance } } }";

/// New values for the 6 KB of cookies that the single-page site sets for every host, each as `name=value`.
pub fn tracking_cookies() -> Vec<String> {
    let names =
        ["_ga", "_gid", "_fbp", "_hj", "_uet", "amp", "optly", "mbox", "s_vi", "utag", "consent", "bm_sz"];
    let value = || hex::encode(std::array::from_fn::<u8, 250, _>(|_| rand::random()));
    names.iter().map(|name| format!("{name}={}", value())).collect()
}

/// `site` is the host and port that follow `www.`.
pub(crate) fn app(site: &str) -> Page {
    let domain = site.split(':').next().unwrap_or_default();
    let set = |cookie| format!("Set-Cookie: {cookie}; Domain={domain}; Path=/; Secure");
    Page { headers: tracking_cookies().iter().map(set).collect(), ..Page::new(200, "OK", HTML, pages::app()) }
}

/// `site` is the host and port that follow `api.`.
pub(crate) fn answer(request: &Request, path: &str, site: &str, peer: IpAddr, sessions: &Sessions) -> Page {
    let mut page = route(request, path, peer, sessions);
    if request.values("origin").next().is_some() {
        page.headers = vec![
            format!("Access-Control-Allow-Origin: https://www.{site}"),
            "Access-Control-Allow-Credentials: true".into(),
            "Access-Control-Allow-Headers: Authorization, Content-Type".into(),
            "Access-Control-Allow-Methods: GET, POST, DELETE".into(),
        ];
    }
    page
}

fn route(request: &Request, path: &str, peer: IpAddr, sessions: &Sessions) -> Page {
    let body: Value = serde_json::from_slice(request.body()).unwrap_or_default();
    let login = request.values("authorization").find_map(Login::from_authorization);
    let login = login.filter(|login| sessions.admits(login, peer));
    let segments: Vec<&str> = path.split('/').skip(1).collect();
    let session = |login: &Login| ok(json!({ "token": login.token, "customer": login.customer }));
    match (request.method.as_str(), segments.as_slice(), &login) {
        ("OPTIONS", ..) => Page::new(200, "OK", JSON, ""),
        ("POST", ["v2", "sessions"], _) => {
            session(&sessions.begin(body["user"].as_str().unwrap_or(""), peer))
        }
        (_, _, None) => error(401, "Unauthorized", "Please log in."),
        ("GET", ["v2", "sessions"], Some(login)) => session(login),
        ("DELETE", ["v2", "sessions"], Some(login)) => {
            sessions.end(login);
            ok(json!({}))
        }
        ("GET", ["v2", "me"], Some(login)) => {
            let mut person = person(login);
            person["visit"] = hex::encode(rand::random::<[u8; 4]>()).into();
            ok(person)
        }
        ("GET", ["v2", "customers", id, "accounts"], Some(login)) if *id == login.customer => {
            ok(json!({ "customer": login.customer, "accounts": accounts(login) }))
        }
        ("GET", ["v2", "customers", _, "accounts"], _) => {
            error(403, "Forbidden", "These aren't your accounts.")
        }
        ("GET", ["v2", "statement"], Some(login)) => {
            let page = statement::page(login, request.target.split_once('?').unwrap_or_default().1);
            page.map_or_else(|| error(404, "Not Found", "There is no such page."), ok)
        }
        ("POST", ["graphql"], Some(login)) => ok(query(&body, login)),
        _ => error(404, "Not Found", "There is no such resource."),
    }
}

/// As GraphQL servers do, it answers a mistake with status 200.
fn query(body: &Value, login: &Login) -> Value {
    if body["variables"]["customer"] != login.customer {
        return json!({ "errors": [{ "message": "That isn't you." }], "data": { "customer": null } });
    }
    let mut customer = person(login);
    customer["accounts"] = accounts(login);
    match body["query"].as_str().and_then(|text| graphql::run(text, &json!({ "customer": customer }))) {
        Some(data) => json!({ "data": data }),
        None => json!({ "errors": [{ "message": "The query is malformed." }] }),
    }
}

fn person(login: &Login) -> Value {
    json!({ "id": login.customer, "name": login.name, "email": format!("{}@mail.test", login.number) })
}

fn accounts(login: &Login) -> Value {
    let describe = |account: Account| {
        json!({
            "number": format!("{}-{}{}{}", login.number, &account.kind[..1], account.currency, account.suffix),
            "type": account.kind,
            "currency": account.currency,
            "balance": account.spelled(),
            "cents": account.cents,
            "limit": "$99,000.00",
        })
    };
    login.shuffled_accounts().into_iter().map(describe).collect()
}

fn ok(body: Value) -> Page {
    Page::private(JSON, body.to_string().into())
}

fn error(status: u16, reason: &'static str, text: &str) -> Page {
    Page::new(status, reason, JSON, json!({ "error": text }).to_string())
}
