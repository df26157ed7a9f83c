//! A native app's side of the contract in docs/spec/flow.md. The test plays the borrower and the bank's page.

use std::{
    fs,
    net::Ipv4Addr,
    time::{Duration, UNIX_EPOCH},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_client::{Client, Config, Template, Tokio};
use blindnotary_flow::*;
use blindnotary_trust::{self as trust, Identity, SecretKey, Ticket};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::site::{Site, content_type};
use crate::rig::{Clocked, PATIENCE, Stage};

pub const BIND: &str = "loan 7";
const ORIGIN: &str = "https://apply.example";

enum Call {
    Act(Action),
    Wake(u32),
}

struct Bridge(mpsc::UnboundedSender<Call>);

impl Runtime for Bridge {
    fn now_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
    }

    fn act(&self, action: Action) {
        _ = self.0.send(Call::Act(action));
    }

    fn set_timer(&self, id: u32, after: Duration) {
        let calls = self.0.clone();
        tokio::spawn(async move {
            tokio::time::sleep(after).await;
            _ = calls.send(Call::Wake(id));
        });
    }

    // This host has no relays.
    fn dial_ahead(&self) {}
}

pub struct Host {
    flow: Flow,
    calls: mpsc::UnboundedReceiver<Call>,
    site: Site,
    screen: Option<Screen>,
    last_request: u32,
    /// All that the first screen said.
    pub consent: String,
    pub jar: String,
    pub counts: Counts,
    delivery: Option<Delivery>,
    is_closed: bool,
}

impl Host {
    /// A host whose borrower has agreed to a template, which is also left in `template.json`.
    pub async fn agreed(stage: &Stage, site: &Site, template: &Value, counts: Counts) -> Self {
        Self::agreed_to(stage, site, &template.to_string(), counts).await
    }

    /// Like [`Host::agreed`], for a template whose keys have an order.
    pub async fn agreed_to(stage: &Stage, site: &Site, template: &str, counts: Counts) -> Self {
        let (sender, calls) = mpsc::unbounded_channel();
        let flow = Flow::new(start(stage, template, counts.clone()), Bridge(sender)).unwrap();
        let (prover, roots, port) = (flow.clone(), stage.roots(), site.port);
        tokio::spawn(async move {
            while let Some(job) = prover.next_job().await {
                let platform = Clocked(Tokio::default().resolve("*", port, vec![Ipv4Addr::LOCALHOST.into()]));
                let platform = Guarded::new(platform, |pump| drop(tokio::spawn(pump)));
                let client = Client::on(platform, &Config::from_toml(&job.ask().config[0]).unwrap()).unwrap();
                job.run(&client.roots(roots.clone()).retry_for(PATIENCE)).await;
            }
        });
        let (site, jar) = (site.clone(), String::new());
        let mut host = Self {
            flow,
            calls,
            site,
            screen: None,
            last_request: 0,
            consent: String::new(),
            jar,
            counts,
            delivery: None,
            is_closed: false,
        };
        host.consent = host.reach(ScreenKind::Consent).await.text();
        host.press("Agree").reach(ScreenKind::LoggingIn).await;
        host
    }

    /// A script of the bank's page makes a request, such as `GET /me`, and gets this body.
    pub fn script(&mut self, line: &str, headers: &[(&str, &str)], body: Option<&str>) -> String {
        let (method, target) = line.split_once(' ').unwrap();
        let headers = headers.iter().copied().chain([("Cookie", &*self.jar)]);
        let headers = headers.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        let seen = SeenRequest {
            method: method.into(),
            url: self.site.url(target),
            headers,
            body: body.map(Into::into),
        };
        let (status, answer) = self.site.answer_directly(&seen).unwrap();
        self.last_request += 1;
        let request = BankRequest {
            id: self.last_request.to_string(),
            window: Some(1),
            kind: RequestKind::Script,
            method: seen.method,
            url: seen.url,
            initiator: Some(self.site.url("/")),
            by_host: false,
        };
        self.flow.send(Event::RequestBegun { request: request.clone(), body: seen.body });
        self.flow.send(Event::RequestSent { request: request.clone(), headers: seen.headers });
        self.flow.send(Event::Answered { request, status });
        answer
    }

    /// Waits for the next screen that needs the borrower, which must be of this kind.
    pub async fn reach(&mut self, kind: ScreenKind) -> &mut Self {
        assert_eq!(self.settle(kind).await, kind, "{}", self.text());
        self
    }

    /// Waits for the next screen that needs the borrower. That of the login counts only if it is the hoped-for `kind`.
    pub async fn settle(&mut self, kind: ScreenKind) -> ScreenKind {
        // Until the proof is made, a failure may take a review's place.
        let is_settled = |screen: &Screen| match screen.kind {
            ScreenKind::Review => json!(screen.details)[1]["report"]["genuine"] == true,
            ScreenKind::LoggingIn => kind == ScreenKind::LoggingIn,
            other => other != ScreenKind::Proving,
        };
        while !self.screen.as_ref().is_some_and(|it| is_settled(it) && it.waiting.is_none()) {
            self.take_call().await;
        }
        self.screen.as_ref().unwrap().kind
    }

    /// Presses a button, with any check box ticked.
    pub fn press(&mut self, words: &str) -> &mut Self {
        let text = self.text();
        let screen = self.screen.take().unwrap();
        let button = screen.buttons.iter().find(|button| button.label.starts_with(words)).expect(&text);
        self.flow.send(Event::Pressed { screen: screen.id, choice: button.choice, checked: true });
        self
    }

    /// Waits for the screen that shows this of a POST, and has that sent.
    pub async fn approve(&mut self, shown: &str) -> &mut Self {
        self.reach(ScreenKind::Consent).await.says(shown).press("Send it again")
    }

    /// Shares the reviewed proof, leaves it in `page.proof`, and waits for the flow's end.
    pub async fn share(&mut self, stage: &Stage) {
        let Some(Delivery::Proof(proof)) = self.press("Share").end().await else { panic!("no proof") };
        fs::write(stage.cluster.path("page.proof"), BASE64_STANDARD.decode(proof).unwrap()).unwrap();
    }

    /// Waits for the flow's end, and gives what the marketplace got.
    pub async fn end(&mut self) -> Option<Delivery> {
        while !self.is_closed {
            self.take_call().await;
        }
        self.delivery.take()
    }

    /// All that the screen says.
    pub fn text(&self) -> String {
        json!(self.screen).to_string()
    }

    #[track_caller]
    pub fn says(&mut self, words: &str) -> &mut Self {
        assert!(self.text().contains(words), "no “{words}” in {}", self.text());
        self
    }

    /// The values that a review shows.
    pub fn values(&self) -> Vec<String> {
        let rows = self.screen.iter().flat_map(|screen| &screen.blocks).flat_map(|block| match block {
            Block::Rows { kind: RowsKind::Values, rows, .. } => &rows[..],
            _ => &[],
        });
        rows.map(|row| row.value.iter().map(|span| span.text.as_str()).collect()).collect()
    }

    async fn take_call(&mut self) {
        let call = tokio::time::timeout(PATIENCE, self.calls.recv()).await;
        match call.unwrap_or_else(|_| panic!("the flow is stuck at {}", self.text())).unwrap() {
            Call::Wake(id) => self.flow.wake(id),
            Call::Act(action) => self.act(action),
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Show { screen } => self.screen = Some(*screen),
            Action::OpenBank { .. } => self.flow.send(Event::BankOpened),
            Action::ReadCookies { id, queries } => {
                self.flow.send(Event::Cookies { id, headers: vec![self.jar.clone(); queries.len()] });
            }
            Action::Fetch { id, request, .. } => {
                let response = self.site.answer_directly(&request).map(|(status, body)| BankResponse {
                    status,
                    headers: vec![("Content-Type".into(), content_type(&body).into())],
                    body: BASE64_STANDARD.encode(body),
                });
                self.flow.send(Event::Fetched { id, response });
            }
            Action::StoreCounts { id, counts } => {
                self.counts = counts;
                self.flow.send(Event::CountsStored { id });
            }
            Action::Deliver { delivery } => {
                self.delivery = Some(delivery);
                self.flow.send(Event::Delivered { arrived: true });
            }
            Action::Close { .. } => self.is_closed = true,
            _ => {}
        }
    }
}

fn start(stage: &Stage, template: &str, counts: Counts) -> Start {
    let read = |name| fs::read_to_string(stage.cluster.path(name)).unwrap();
    let secret = SecretKey::from_pem(&read("issuer/identity.key")).unwrap();
    let issuer = Identity::new(secret, read("issuer/identity.cert").trim().parse().unwrap()).unwrap();
    let key = SecretKey::generate();
    let ask = trust::Ask {
        revoked: Vec::new(),
        template: Template::parse(template).unwrap().signed(&key).to_json(),
        bind: BIND.into(),
        origin: ORIGIN.into(),
        notaries: stage.config.notaries.clone(),
        // An ask must name one, though a native client dials none.
        relays: vec!["ws://127.0.0.1:9".into()],
        other_fleets: Vec::new(),
        expires_s: UNIX_EPOCH.elapsed().unwrap().as_secs() + 900,
    };
    stage.write("template.json", &ask.template);
    let ticket = Ticket::mint(&issuer, "market", ask.expires_s).unwrap();
    let signed = json!({ "ask": ask.sign(&issuer).unwrap(), "ticket": ticket });
    let settings = HostSettings {
        name: "Ledgerlight".into(),
        trust: vec![read("trust.json")],
        template_keys: vec![key.public().to_string()],
        fleet_sites: vec!["127.0.0.1".into()],
        readable_sites: Vec::new(),
        test_authority: None,
    };
    let asked = Some(Asked { signed, origin: ORIGIN.into() });
    Start { host: HostKind::App, settings, asked, counts, parcels: Vec::new() }
}
