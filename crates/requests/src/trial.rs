//! Running a template against its author's own login, with no notary.

use std::{collections::BTreeMap, sync::OnceLock};

use blindnotary_decisions::{Error, Kind, login::effects::Effects};
use blindnotary_proof::{
    Choices, Pages, Template, Trial, Values,
    template::{Request, shape::Fields},
};
use blindnotary_tls::{Details, Plaintext, Roots};
use blindnotary_transport::{
    Platform,
    answer::{ResponseSummary, client_refused},
    server::{Target, survey::Surveys},
};
use serde::Serialize;

use crate::{
    answers::{ends_before, objections},
    approval::check_tried,
    renewal::renew,
    sending::{drop_spent_tokens, may_repeat},
    values,
};

/// Headers that stay whether or not the bank needs them: the prover's own, and the one that keeps caches away.
const ALWAYS_SENT: &[&str] = &["accept-encoding", "cache-control", "connection", "content-length", "host"];
/// The most cookies and headers of one request that are tried, at one request to the bank for each.
const MAX_TRIED: usize = 100;

/// What came of one of a template's requests.
#[derive(Serialize)]
pub struct TriedRequest {
    /// Which request it is. Later pages count after the declared requests.
    pub index: usize,
    /// What the handshake showed.
    pub server: Details,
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

/// A response that a draft was made from. It is kept so that its request needn't be sent again.
pub struct Sampled(Plaintext);

/// Sends a template's requests over ordinary connections.
struct Sender<'a, P> {
    platform: &'a P,
    roots: &'a Roots,
    template: &'a Template,
    surveys: Surveys,
    /// The method of a request that was sent, and isn't repeatable.
    delivered: OnceLock<String>,
}

impl<'a, P: Platform> Sender<'a, P> {
    fn new(platform: &'a P, roots: &'a Roots, template: &'a Template) -> Self {
        Self { platform, roots, template, surveys: Surveys::default(), delivered: OnceLock::new() }
    }

    /// Sends `bytes` to the server of `request`. Fails if the server refuses this program, whatever the login.
    async fn send(&self, request: &Request, bytes: &[u8]) -> Result<(Plaintext, Details), Error> {
        let target = Target {
            name: &request.host().parse()?,
            port: request.port(),
            roots: self.roots,
            intermediates: request.certificate().intermediates(),
            only_tls13: request.requires_tls13(),
            named_mode: request.tls_mode(),
            hello: request.hello(),
        };
        let time_ms = self.platform.wall_clock().as_millis() as u64;
        // Later refusals are those of a request that lacks a cookie or a header.
        let may_be_hello = !target.wants_browser() && self.surveys.notes(target).has_let_in.get().is_none();
        let blame_hello = || {
            Box::pin(target.blame_hello(self.platform, bytes, request.repeatable().then(|| request.method())))
        };
        let direct = match target.connect_directly(self.platform, &self.surveys, time_ms).await {
            Err(error) if may_be_hello && error.kind() != "certificate" => {
                return Err(blame_hello().await.unwrap_or(error));
            }
            direct => direct?,
        };
        let server = direct.collector.details().clone();
        if !request.repeatable() {
            self.delivered.get_or_init(|| request.method().to_owned());
        }
        let response = direct.fetch(request.method(), bytes).await?;
        if let Some(mut answer) = ResponseSummary::of(&response, request.method()) {
            target.diagnose(self.platform, &self.surveys, bytes, &mut answer).await;
            if answer.status != 403 {
                self.surveys.notes(target).has_let_in.get_or_init(|| ());
            } else if may_be_hello
                && (request.repeatable() || answer.client_refused)
                && let Some(error) = blame_hello().await
            {
                return Err(error);
            }
            if answer.client_refused {
                return Err(client_refused());
            }
            // Leaving out a header may well cause a plain 500, which says nothing of the next request.
            if let Some(error) = answer.refusal().filter(|_| answer.asks_to_wait()) {
                return Err(error.noting(
                    "a trial sends a request again without each cookie and header, unless it has \"repeatable\": false",
                ));
            }
        }
        Ok((response, server))
    }

    async fn renew(&self, index: usize, values: &mut Values) -> Result<(), Error> {
        let request = self.template.request(index);
        for renewal in request.renewals() {
            let response = match &renewal.page {
                Some(page) => Some(self.send(&page.request, &page.fill(values)?).await?.0),
                None => None,
            };
            renew((self.template, request), (renewal, response.as_ref()), values)?;
        }
        Ok(())
    }

    fn advise(&self, error: Error) -> Error {
        Effects { delivered: self.delivered.get().cloned(), ..Effects::default() }.advise(error)
    }

    /// Fetches every page that a prover would, and stops at one that doesn't fit. With `sampled` responses to the
    /// declared requests, it sends only those for later pages.
    async fn try_all<'t>(
        &self,
        mut pages: Pages<'t>,
        mut values: Values,
        sampled: &[Sampled],
    ) -> Result<(Trial, Vec<TriedRequest>, Pages<'t>), Error> {
        let template = self.template;
        let mut tried: Vec<TriedRequest> = Vec::new();
        let began_ms = self.platform.wall_clock().as_millis() as u64;
        let mut stopped = None;
        for (index, Sampled(response)) in sampled.iter().enumerate() {
            let added = pages.add_unattested(index, &template.fill(index, &values)?, response);
            stopped = added.and_then(|()| pages.learn(&[index], &mut values)).err();
            if stopped.is_some() {
                break;
            }
        }
        while stopped.is_none() {
            let is_due = |&index: &usize| {
                tried.iter().all(|it| it.index != index) && template.is_ready(index, &values)
            };
            let Some(index) =
                (sampled.len()..template.requests().len()).find(is_due).or_else(|| pages.wanted())
            else {
                break;
            };
            let request = template.request(index);
            pages.set_cursor(index, &mut values);
            self.renew(index, &mut values).await?;
            let sent = template.fill(index, &values)?;
            let (response, server) = self.send(request, &sent).await?;
            let mut before = pages.clone();
            let added = pages.add_unattested(index, &sent, &response);
            stopped = added.and_then(|()| pages.learn(&[index], &mut values)).err();
            let answer = ResponseSummary::of(&response, request.method()).filter(|_| stopped.is_some());
            // A page that a prover would do without is named only if the others don't suffice.
            if answer.is_some_and(|answer| {
                ends_before(&mut before, (index, request), &answer, pages.is_too_long(index))
            }) && !before.check().is_err_and(|error| error.reason == Some("next_page"))
            {
                (pages, stopped) = (before, None);
                continue;
            }
            let again = async |bytes: &[u8]| {
                let mut pages = pages.clone();
                let added = pages.add_unattested(index, &sent, &self.send(request, bytes).await?.0);
                Ok(added.ok().and_then(|()| pages.fields_of(index)))
            };
            let needs = match pages.fields_of(index).filter(|_| request.repeatable() && request.page() == 0) {
                Some(fields) => find_needs(&String::from_utf8_lossy(&sent), &fields, again).await?,
                None => None,
            };
            tried.push(TriedRequest { index, server, needs });
        }
        pages.set_time(began_ms);
        let mut trial = pages.trial_at(stopped, Some(began_ms));
        for TriedRequest { index, server, .. } in
            tried.iter().filter(|it| it.index < template.requests().len())
        {
            trial.problems.extend(objections(template.request(*index), server));
            trial.problems.extend(template.request(*index).check_key_pin(&server.names).err());
        }
        Ok((trial, tried, pages))
    }
}

fn no_pages(template: &Template) -> Result<Pages<'_>, Error> {
    Pages::new(template).ok_or_else(|| Error::usage("only a template of version 3 or 4 can be tried"))
}

/// Sends the requests of a template with a shape directly, and judges their pages.
pub async fn try_template<P: Platform>(
    platform: &P,
    roots: &Roots,
    template: &Template,
    mut values: Values,
    choices: &Choices,
) -> Result<(Trial, Vec<TriedRequest>), Error> {
    template.check_usable_at(platform.wall_clock().as_millis() as u64).map_err(Error::usage)?;
    values::check(template, &values, choices)?;
    check_tried(template, &values, choices)?;
    drop_spent_tokens(template, &mut values);
    let template = &template.repeating_only(|request| may_repeat(request, choices));
    let sender = Sender::new(platform, roots, template);
    let tried = sender.try_all(no_pages(template)?.for_login(&values), values, &[]).await;
    let (mut trial, tried, pages) = tried.map_err(|error| sender.advise(error))?;
    if let Err(error) = pages.check_dates() {
        trial.reason = trial.reason.or(error.reason);
        trial.problems.push(error.to_string());
    }
    Ok((trial, tried))
}

impl TriedRequest {
    /// Sends only request `index`, for a page to draft from. Besides the `login`, its holes get what earlier pages had.
    pub async fn sample<'t, P: Platform>(
        platform: &P,
        roots: &Roots,
        (template, index): (&'t Template, usize),
        (login, found): (&Values, &BTreeMap<String, String>),
        choices: &Choices,
    ) -> Result<(Pages<'t>, Sampled), Error> {
        values::check(template, login, choices)?;
        check_tried(template, login, choices)?;
        let mut pages = no_pages(template)?.for_login(login);
        let mut values = login.clone();
        let request = template.request(index);
        for name in
            request.given_holes().chain(request.holes().map(|it| it.0).filter(|it| login.get(it).is_none()))
        {
            found.get(name).into_iter().for_each(|value| values.set(name, value));
        }
        let sender = Sender::new(platform, roots, template);
        sender.renew(index, &mut values).await?;
        let sent = template.fill(index, &values)?;
        let (response, server) =
            sender.send(template.request(index), &sent).await.map_err(|error| sender.advise(error))?;
        let pinned = template.request(index).check_key_pin(&server.names);
        pinned.map_err(|problem| sender.advise(Error::usage(problem)))?;
        pages.add_unattested(index, &sent, &response).map_err(|error| sender.advise(error.into()))?;
        Ok((pages, Sampled(response)))
    }

    /// Judges the responses that a `template` was drafted from, one for each of its requests, with their later pages.
    pub async fn judge_samples<'t, P: Platform>(
        platform: &P,
        roots: &Roots,
        template: &'t Template,
        (login, sampled): (&Values, &[Sampled]),
    ) -> Result<(Trial, Pages<'t>), Error> {
        let sender = Sender::new(platform, roots, template);
        let mut values = login.clone();
        drop_spent_tokens(template, &mut values);
        let tried = sender.try_all(no_pages(template)?, values, sampled).await;
        tried.map(|(trial, _, pages)| (trial, pages)).map_err(|error| sender.advise(error))
    }
}

/// Leaves out one cookie or header after another. One that turns out needless stays out, since of two logins
/// that each suffice, one is needed.
async fn find_needs(
    request: &str,
    fields: &Fields,
    fetch: impl AsyncFn(&[u8]) -> Result<Option<Fields>, Error>,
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
        let list = match fetch(&write(&without)).await {
            Err(error) if error.cause() == Kind::Status => return Err(error),
            Ok(None) | Err(_) => &mut needs.needed,
            Ok(Some(other)) if other != *fields => &mut needs.change_fields,
            Ok(Some(_)) => {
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
    Ok((fetch(&write(&kept)).await?.as_ref() == Some(fields)).then_some(needs))
}
