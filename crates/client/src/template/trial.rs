//! Running a template against its author's own login, with no notary.

use std::sync::OnceLock;

use blindnotary_proof::{Choices, Template, TriedPage, Values};
use blindnotary_tls::{Details, Roots};
use serde::Serialize;

use super::{lookup::objections, values};
use crate::{
    error::Error,
    fetch::effects::Effects,
    platform::Platform,
    server::{Target, survey::Surveys},
};

/// Headers that stay whether or not the bank needs them: the prover's own, and the one that keeps caches away.
const ALWAYS_SENT: &[&str] = &["accept-encoding", "cache-control", "connection", "content-length", "host"];
/// The most cookies and headers of one request that are tried, at one request to the bank for each.
const MAX_TRIED: usize = 100;

/// What came of one of a template's requests.
#[derive(Serialize)]
pub struct TriedRequest {
    /// What the response holds.
    #[serde(flatten)]
    pub page: TriedPage,
    /// What the handshake showed. A saved response has none.
    pub server: Option<Details>,
    /// What the bank needs of the request. It is unknown unless the request is repeatable, and its fields are the
    /// same each time.
    pub needs: Option<Needs>,
}

/// A request's cookies and headers, in words, by what the bank does without each.
#[derive(Default, Serialize)]
pub struct Needs {
    /// Without these it gives no page.
    pub needed: Vec<String>,
    /// Without these it gives a page whose fields differ, so they must not be left to the borrower.
    pub change_fields: Vec<String>,
    /// Without all of these it gives the same fields.
    pub needless: Vec<String>,
}

/// Sends each of the template's requests directly, and stops after one whose page lacks what a later one needs.
pub async fn try_template<P: Platform>(
    platform: &P,
    roots: &Roots,
    template: &Template,
    mut values: Values,
    choices: &Choices,
) -> Result<Vec<(usize, TriedRequest)>, Error> {
    template.check_usable_at(platform.wall_clock().as_millis() as u64).map_err(Error::usage)?;
    values::check(template, &values, choices)?;
    let mut waiting = Vec::from_iter(0..template.requests().len());
    let mut tried = Vec::new();
    let surveys = Surveys::default();
    let delivered = OnceLock::new();
    let advise = |error| Effects { delivered: delivered.get().cloned(), ..Effects::default() }.advise(error);
    while let Some(next) = waiting.iter().position(|&index| template.is_ready(index, &values)) {
        let index = waiting.remove(next);
        let request = &template.requests()[index];
        let target = Target {
            name: &request.host().parse()?,
            port: request.port(),
            roots,
            intermediates: request.certificate().intermediates(),
            only_tls13: request.requires_tls13(),
        };
        let bytes = template.fill(index, &values).map_err(|error| advise(error.into()))?;
        let known = values.clone();
        let fetch = async |bytes: &[u8], values: &mut Values| {
            let time_ms = platform.wall_clock().as_millis() as u64;
            let direct = target.connect_directly(platform, &surveys, time_ms).await?;
            let server = direct.collector.details().clone();
            if !request.repeatable() {
                delivered.get_or_init(|| request.method().to_owned());
            }
            let plaintext = direct.fetch(request.method(), bytes).await?;
            Ok::<_, Error>((
                TriedPage::new(template, index, &plaintext.data, plaintext.close_notify(), values),
                server,
            ))
        };
        let (mut page, server) = fetch(&bytes, &mut values).await.map_err(advise)?;
        page.problems.extend(objections(request, &server));
        page.problems.extend(request.check_key_pin(&server.names).err().filter(|_| template.is_strict()));
        let again = async |bytes: &[u8]| Ok(fetch(bytes, &mut known.clone()).await?.0);
        let needs = match request.repeatable() && page.is_found() {
            true => find_needs(&String::from_utf8_lossy(&bytes), &page, again).await.map_err(advise)?,
            false => None,
        };
        tried.push((index, TriedRequest { page, server: Some(server), needs }));
    }
    Ok(tried)
}

/// Leaves out one cookie or header after another. One that turns out needless stays out, since of two logins
/// that each suffice, one is needed.
async fn find_needs(
    request: &str,
    page: &TriedPage,
    fetch: impl AsyncFn(&[u8]) -> Result<TriedPage, Error>,
) -> Result<Option<Needs>, Error> {
    let (head, body) = request.split_once("\r\n\r\n").expect("a filled request has a head");
    let (first, headers) = head.split_once("\r\n").expect("a filled request has a Host");
    let mut kept: Vec<(&str, &str)> = Vec::new();
    for (name, value) in headers.split("\r\n").filter_map(|line| line.split_once(": ")) {
        match name {
            "Cookie" => kept.extend(value.split("; ").map(|pair| (name, pair))),
            _ => kept.push((name, value)),
        }
    }
    let write = |parts: &[(&str, &str)]| {
        let mut head = first.to_owned();
        for (index, (name, value)) in parts.iter().enumerate() {
            let continues = *name == "Cookie" && index > 0 && parts[index - 1].0 == "Cookie";
            head += &if continues { format!("; {value}") } else { format!("\r\n{name}: {value}") };
        }
        format!("{head}\r\n\r\n{body}").into_bytes()
    };
    let is_optional =
        |(name, _): &(&str, &str)| !ALWAYS_SENT.iter().any(|own| own.eq_ignore_ascii_case(name));
    let mut needs = Needs::default();
    for part in kept.clone().into_iter().filter(is_optional).take(MAX_TRIED) {
        let without = Vec::from_iter(kept.iter().copied().filter(|other| *other != part));
        // Some bot filters drop the connection instead of answering.
        let list = match fetch(&write(&without)).await.ok().filter(TriedPage::is_found) {
            None => &mut needs.needed,
            Some(other) if !other.has_fields_of(page) => &mut needs.change_fields,
            Some(_) => {
                kept = without;
                &mut needs.needless
            }
        };
        list.push(match part {
            ("Cookie", pair) => format!("the cookie {}", pair.split('=').next().unwrap_or_default()),
            (name, _) => format!("the header {name}"),
        });
    }
    // If the login has lapsed or the page has changed meanwhile, the comparisons mean nothing.
    Ok(fetch(&write(&kept)).await?.has_fields_of(page).then_some(needs))
}
