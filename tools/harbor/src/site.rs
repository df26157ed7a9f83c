//! Chooses the page for a request.

use std::collections::HashMap;
use std::net::IpAddr;

use crate::message::{HTML, JSON, Page, Request};
use crate::sessions::Sessions;
use crate::{Login, Style, api, ledger, pages};

pub(crate) fn answer(request: &Request, peer: IpAddr, sessions: &Sessions) -> (Page, Style) {
    let (path, query) = request.target.split_once('?').unwrap_or((&request.target, ""));
    let Some(style) = Style::parse(query) else {
        return (
            Page::notice(400, "Bad Request", "A value in the query string is not allowed."),
            Style::default(),
        );
    };
    let page = match request.values("host").next().and_then(|host| host.split_once('.')) {
        Some(("api", site)) => api::answer(request, path, site, peer, sessions),
        Some(("www", site)) if path == "/" => api::app(site),
        _ => plain(request, (path, query), &style, peer, sessions),
    };
    (Page { status: style.status.unwrap_or(page.status), ..page }, style)
}

/// The page of a front end that has turned a request away.
pub(crate) fn blocked() -> Page {
    Page::notice(403, "Forbidden", "Our network has blocked this request.")
}

fn plain(
    request: &Request,
    (path, query): (&str, &str),
    style: &Style,
    peer: IpAddr,
    sessions: &Sessions,
) -> Page {
    let login = request.values("cookie").find_map(Login::from_cookies);
    match (path, &login.filter(|login| sessions.admits(login, peer))) {
        ("/login", _) if request.method == "POST" => {
            let form: HashMap<String, String> =
                serde_urlencoded::from_bytes(request.body()).unwrap_or_default();
            let login = sessions.begin(form.get("user").map_or("", String::as_str), peer);
            let cookie = login.cookie.split_once('=').map(|(_, value)| ("session", value.into()));
            Page { cookie, ..Page::redirect(303, "See Other", "/account") }
        }
        ("/" | "/login", _) => Page::new(200, "OK", HTML, pages::login()),
        ("/logout", Some(login)) => {
            sessions.end(login);
            Page::redirect(302, "Found", "/login")
        }
        ("/account", Some(login)) => Page::private(HTML, pages::html(login, style)),
        ("/summary", Some(login)) => Page::private(HTML, pages::summary(login).into()),
        ("/account" | "/summary" | "/logout", None) => Page::redirect(302, "Found", "/login"),
        ("/api/accounts", Some(login)) => Page::private(JSON, pages::json(login, style)),
        (_, Some(login)) if let Some(page) = ledger::answer(path, query, login) => page,
        (_, None) if path.starts_with("/api/") => {
            Page::new(401, "Unauthorized", JSON, r#"{"error":"Please log in."}"#)
        }
        ("/redirect", _) => Page::redirect(302, "Found", style.to.as_deref().unwrap_or("/account")),
        ("/terms.pdf", _) => Page::new(200, "OK", "application/pdf", b"%PDF-1.4\n%\xe2\xe3\xcf\xd3\n%%EOF\n"),
        ("/rates.csv", _) => Page::new(200, "OK", "text/csv", "Account,Rate\r\nSavings,2.50\r\n"),
        ("/blocked", _) => blocked(),
        _ => Page::notice(404, "Not Found", "There is no such page."),
    }
}
