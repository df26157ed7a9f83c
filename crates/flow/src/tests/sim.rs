//! A host and a clock for the machine. The test plays the borrower, the bank's page and the prover.

use std::{collections::VecDeque, sync::LazyLock, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_client::{Advice, Party};
use blindnotary_template::{Template, Values};
use blindnotary_trust::{self as trust, Identity, Role, Root, SecretKey, Trust};
use serde_json::{Value, json};

use crate::{
    machine::{Finished, Input, Machine, News, Order, Output},
    screens::review::Disclosure,
    trouble::Failure,
    *,
};

pub const ORIGIN: &str = "https://apply.example";
pub const BANK: &str = "https://bank.test";
pub const STRANGER: &str = "https://stranger.test";
pub const TOKEN: &str = "0123456789abcdef0123456789abcdef";
pub const START_MS: u64 = 1_800_000_000_000;
pub const RETRY: Advice = Advice::Retry(Duration::from_secs(1));

pub struct Keys {
    pub issuer: Identity,
    pub template: SecretKey,
}

pub static KEYS: LazyLock<Keys> = LazyLock::new(|| {
    let root = Root::new(SecretKey::generate(), "fleet", 3).unwrap();
    Keys { issuer: root.enroll("issuer", Role::TicketIssuer, None).unwrap(), template: SecretKey::generate() }
});

/// `base`, with the members of `changes` in place of its own.
pub fn with(mut base: Value, changes: Value) -> Value {
    base.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    base
}

/// A request for a name at `/me` with the cookie `id`, but for these changes.
pub fn me(changes: Value) -> Value {
    let request = json!({
        "url": format!("{BANK}/me"), "headers": { "Cookie": "id={{id}}" }, "no_uploads": true,
        "content_type": "application/json", "json": { "name": "{name}" }
    });
    with(request, changes)
}

pub fn template(request: Value) -> Value {
    let fields = json!({ "name": { "type": "name", "show": true } });
    json!({ "version": 4, "login": format!("{BANK}/"), "requests": [me(request)], "fields": fields })
}

/// A template for different payments that total at least `least`.
pub fn total(least: &str) -> Value {
    let page = json!({
        "json": { "rows": [{ "id": "{tx}", "amount": "{pay}" }] },
        "lists": { "/rows": { "take": "some", "most": 4, "distinct": "tx" } }
    });
    let pay = json!({ "type": "amount", "like": "1234.56", "label": "Pay", "sum_at_least": least });
    with(template(page), json!({ "fields": { "pay": pay, "tx": { "type": "id" } } }))
}

/// A template of several requests, whose pages all name one person.
pub fn linked<const N: usize>(requests: [Value; N]) -> Value {
    let requests = requests.map(|request| {
        let mut request = with(me(json!({ "json": { "name": "{person}" } })), request);
        if request["url"].to_string().contains("{{person}}") {
            request["refuses_others"] = true.into();
        }
        request
    });
    let fields = json!({ "person": { "type": "id", "pattern": "[A-Za-z]+", "unique": true } });
    with(template(json!({})), json!({ "link": "person", "requests": requests[..], "fields": fields }))
}

/// The changes for a form that is posted to this target.
pub fn post(target: &str) -> Value {
    let headers = json!({ "Cookie": "id={{id}}", "Content-Type": "application/x-www-form-urlencoded" });
    json!({ "method": "POST", "repeatable": true, "url": format!("{BANK}{target}"), "headers": headers, "body": "a=1" })
}

pub fn sign(template: &Value) -> String {
    Template::parse(&template.to_string()).unwrap().signed(&KEYS.template).to_json()
}

/// The start of an extension's flow for a template's text, with an ask that lasts for 15 minutes from `now_ms`.
pub fn start_at(template: String, now_ms: u64) -> Start {
    let ask = trust::Ask {
        template,
        bind: "loan 7".into(),
        origin: ORIGIN.into(),
        notaries: vec!["wss://notary.fleet.test".into()],
        relays: vec!["wss://relay.fleet.test".into()],
        other_fleets: Vec::new(),
        revoked: Vec::new(),
        expires_s: now_ms / 1000 + 900,
    };
    let ticket = trust::Ticket::mint(&KEYS.issuer, "market", ask.expires_s).unwrap();
    let signed = json!({ "ask": ask.sign(&KEYS.issuer).unwrap(), "ticket": ticket });
    Start {
        host: HostKind::Extension,
        settings: HostSettings {
            name: "Ledgerlight".into(),
            trust: vec![Trust::new(KEYS.issuer.root()).to_json()],
            template_keys: vec![KEYS.template.public().to_string()],
            fleet_sites: vec!["fleet.test".into()],
            readable_sites: Vec::new(),
            test_authority: None,
        },
        asked: Some(Asked { signed, origin: ORIGIN.into() }),
        counts: Counts::default(),
        parcels: Vec::new(),
    }
}

pub fn start(template: &Value) -> Start {
    start_at(sign(template), START_MS)
}

pub fn failure(kind: &'static str, party: Party, advice: Advice) -> Failure {
    let message = "the cause".to_owned();
    Failure {
        follows_delivery: false,
        kind,
        party,
        advice,
        reason: None,
        field: None,
        mismatch: None,
        message,
        is_after_fetching: false,
    }
}

pub fn showing(name: &str) -> Disclosure {
    let values = vec![Row::new(Style::Foreign.of("name"), Style::Foreign.of(name))];
    Disclosure { values, digest: name.to_owned(), ..Disclosure::default() }
}

/// A proof whose bytes are the name that it shows.
pub fn proof_of(name: &str) -> Finished {
    Finished { proof: name.into(), disclosure: showing(name), age: Duration::ZERO }
}

pub fn delivery_of(name: &str) -> Delivery {
    Delivery::Proof(BASE64_STANDARD.encode(name))
}

pub fn response(status: u16, body: &str) -> Option<BankResponse> {
    Some(BankResponse {
        status,
        headers: vec![("content-type".into(), "application/json".into())],
        body: BASE64_STANDARD.encode(body),
    })
}

/// A request that the host reports. By default a script of the bank's page GETs it, and gets status 200.
#[derive(Clone)]
pub struct Visit {
    pub request: BankRequest,
    /// Without any, it has the jar's cookies.
    pub headers: Vec<(String, String)>,
    pub body: Option<String>,
    pub status: Option<u16>,
}

pub fn script(target: &str) -> Visit {
    let url = if target.starts_with('/') { format!("{BANK}{target}") } else { target.to_owned() };
    let request = BankRequest {
        id: String::new(),
        window: Some(1),
        kind: RequestKind::Script,
        method: "GET".into(),
        url,
        initiator: Some(BANK.into()),
        by_host: false,
    };
    Visit { request, headers: Vec::new(), body: None, status: Some(200) }
}

pub fn page(target: &str) -> Visit {
    let mut visit = script(target);
    visit.request.kind = RequestKind::Page;
    visit
}

impl Visit {
    pub fn by(mut self, initiator: Option<&str>) -> Self {
        self.request.initiator = initiator.map(str::to_owned);
        self
    }

    pub fn header(mut self, name: &str, value: &str) -> Self {
        self.headers.push((name.into(), value.into()));
        self
    }

    pub fn posting(mut self, body: &str) -> Self {
        (self.request.method, self.body) = ("POST".into(), Some(body.into()));
        self.header("Content-Type", "application/x-www-form-urlencoded")
            .header("Cookie", &format!("id={TOKEN}"))
    }

    pub fn answered(self, status: Option<u16>) -> Self {
        Self { status, ..self }
    }
}

pub struct Sim {
    pub machine: Machine,
    host: HostKind,
    pub now_ms: u64,
    timers: Vec<(u64, u32)>,
    last_visit: u32,
    /// The Cookie header for every address.
    pub jar: String,
    /// How the bank answers this device.
    pub direct: Option<BankResponse>,
    pub has_access: bool,
    pub is_market_up: bool,
    /// The actions that the host is slow to answer, and its answers to them.
    pub is_slow: fn(&Action) -> bool,
    pub late: Vec<Event>,
    pub actions: Vec<Action>,
    pub orders: Vec<Order>,
    pub sockets: Sockets,
    pub counts: Counts,
    pub parcels: Vec<Parcel>,
}

impl Sim {
    pub fn with(start: Start, now_ms: u64, set_up: impl FnOnce(&mut Self)) -> Self {
        let (machine, outputs) = Machine::new(start.clone(), u128::from(now_ms).to_le_bytes(), now_ms);
        let mut sim = Self {
            machine,
            host: start.host,
            now_ms,
            timers: Vec::new(),
            last_visit: 0,
            jar: String::new(),
            direct: response(200, r#"{"name":"Ann"}"#),
            has_access: true,
            is_market_up: true,
            is_slow: |_| false,
            late: Vec::new(),
            actions: Vec::new(),
            orders: Vec::new(),
            sockets: Sockets::Open,
            counts: start.counts,
            parcels: start.parcels,
        };
        set_up(&mut sim);
        sim.carry_out(outputs);
        sim
    }

    pub fn new(start: Start) -> Self {
        Self::with(start, START_MS, |_| {})
    }

    /// An extension whose borrower has agreed to a template.
    pub fn agreed(template: &Value) -> Self {
        let mut sim = Self::new(start(template));
        sim.press("Agree");
        sim
    }

    /// An app whose borrower has agreed to a template.
    pub fn in_app(template: &Value) -> Self {
        let mut sim = Self::new(Start { host: HostKind::App, ..start(template) });
        sim.press("Agree");
        sim
    }

    /// An extension that has handed the prover a login.
    pub fn proving() -> Self {
        let mut sim = Self::agreed(&template(json!({})));
        sim.log_in(TOKEN).is_at(ScreenKind::Proving);
        sim
    }

    /// The next flow of this host, which has ended this one without warning.
    pub fn next_ask(&self, template: &Value) -> Self {
        let (host, counts, parcels) = (self.host, self.counts.clone(), self.parcels.clone());
        Self::with(
            Start { host, counts, parcels, ..start_at(sign(template), self.now_ms) },
            self.now_ms + 1,
            |_| {},
        )
    }

    fn carry_out(&mut self, outputs: Vec<Output>) {
        let mut outputs = VecDeque::from(outputs);
        while let Some(output) = outputs.pop_front() {
            match output {
                Output::Prover(order) => self.orders.push(order),
                Output::Sockets(sockets) => self.sockets = sockets,
                Output::Timer { id, after } => self.timers.push((self.now_ms + after.as_millis() as u64, id)),
                Output::Host(action) => {
                    // A host may be on the other side of a bridge that carries only JSON.
                    let action = serde_json::from_value(json!(action)).unwrap();
                    match self.answer(&action) {
                        Some(event) if (self.is_slow)(&action) => self.late.push(event),
                        Some(event) => outputs.extend(self.machine.handle(Input::Host(event), self.now_ms)),
                        None => {}
                    }
                    self.actions.push(action);
                }
            }
        }
    }

    fn answer(&mut self, action: &Action) -> Option<Event> {
        match action.clone() {
            Action::CheckAccess { .. } => Some(Event::Access { granted: self.has_access }),
            Action::OpenBank { .. } => Some(Event::BankOpened),
            Action::ReadCookies { id, queries } => {
                Some(Event::Cookies { id, headers: vec![self.jar.clone(); queries.len()] })
            }
            Action::Fetch { id, .. } => Some(Event::Fetched { id, response: self.direct.clone() }),
            Action::Deliver { .. } => Some(Event::Delivered { arrived: self.is_market_up }),
            Action::StoreCounts { id, counts } => {
                self.counts = counts;
                Some(Event::CountsStored { id })
            }
            Action::StoreParcels { parcels } => {
                self.parcels = parcels;
                None
            }
            _ => None,
        }
    }

    fn handle(&mut self, input: Input) -> &mut Self {
        let outputs = self.machine.handle(input, self.now_ms);
        self.carry_out(outputs);
        self
    }

    pub fn send(&mut self, event: Event) -> &mut Self {
        self.handle(Input::Host(serde_json::from_value(json!(event)).unwrap()))
    }

    /// Sends the oldest of the host's late answers.
    pub fn catch_up(&mut self) -> &mut Self {
        let event = self.late.remove(0);
        self.send(event)
    }

    pub fn hear(&mut self, news: News) -> &mut Self {
        self.handle(Input::Prover(news))
    }

    pub fn fail(&mut self, failure: Failure) -> &mut Self {
        self.hear(News::Ended(Err(failure)))
    }

    pub fn finish(&mut self, name: &str) -> &mut Self {
        self.hear(News::Ended(Ok(proof_of(name))))
    }

    pub fn wait(&mut self, milliseconds: u64) -> &mut Self {
        let end = self.now_ms + milliseconds;
        while let Some(due) = self.timers.iter().copied().filter(|(at, _)| *at <= end).min() {
            self.timers.retain(|timer| *timer != due);
            self.now_ms = due.0;
            self.handle(Input::Timer(due.1));
        }
        self.now_ms = end;
        self
    }

    pub fn visit(&mut self, Visit { mut request, mut headers, body, status }: Visit) -> &mut Self {
        self.last_visit += 1;
        if request.id.is_empty() {
            request.id = self.last_visit.to_string();
        }
        if headers.is_empty() {
            headers.push(("Cookie".into(), self.jar.clone()));
        }
        self.send(Event::RequestBegun { request: request.clone(), body });
        self.send(Event::RequestSent { request: request.clone(), headers });
        status
            .into_iter()
            .fold(self, |sim, status| sim.send(Event::Answered { request: request.clone(), status }))
    }

    /// The bank sets the cookie `id`, and shows its first page.
    pub fn log_in(&mut self, id: &str) -> &mut Self {
        self.jar = format!("id={id}");
        self.visit(page("/"))
    }

    #[track_caller]
    pub fn press(&mut self, words: &str) -> &mut Self {
        let screen = self.screen();
        let button = screen.buttons.iter().find(|button| button.label.starts_with(words));
        let Some(button) = button else { panic!("no button “{words}” in {}", self.text()) };
        self.send(Event::Pressed { screen: screen.id, choice: button.choice, checked: false })
    }

    /// Ticks the box under the POSTs, and has them sent.
    #[track_caller]
    pub fn approve(&mut self) -> &mut Self {
        let screen = self.says("Send it again").screen().id;
        self.send(Event::Pressed { screen, choice: Choice::Agree, checked: true })
    }

    pub fn screen(&self) -> &Screen {
        let mut screens = self.actions.iter().filter_map(|action| match action {
            Action::Show { screen } => Some(screen),
            _ => None,
        });
        screens.next_back().expect("a screen")
    }

    /// All that the screen says, details included.
    pub fn text(&self) -> String {
        json!(self.screen()).to_string()
    }

    #[track_caller]
    pub fn is_at(&mut self, kind: ScreenKind) -> &mut Self {
        assert_eq!(self.screen().kind, kind, "{}", self.text());
        self
    }

    #[track_caller]
    pub fn is_in(&mut self, trouble: Trouble) -> &mut Self {
        self.is_at(ScreenKind::Trouble(trouble))
    }

    #[track_caller]
    pub fn says(&mut self, words: &str) -> &mut Self {
        assert!(self.text().contains(words), "no “{words}” in {}", self.text());
        self
    }

    /// Even a borrower who insists gets nothing sent.
    #[track_caller]
    pub fn stays_put(&mut self, why: &str) {
        self.wait(1000).press("I've logged in").is_in(Trouble::NotLoggedIn).says(why);
        assert_eq!((self.logins().len(), self.fetches().len()), (0, 0));
    }

    /// Each login that the prover was given, with its count.
    pub fn logins(&self) -> Vec<(&Values, u32)> {
        Vec::from_iter(self.orders.iter().filter_map(|order| match order {
            Order::LogIn { values, lost } => Some((values, *lost)),
            _ => None,
        }))
    }

    /// A hole's value in the last of those.
    #[track_caller]
    pub fn value(&self, hole: &str) -> Option<&str> {
        self.logins().last().expect("a login").0.get(hole)
    }

    /// The count of the last of those.
    #[track_caller]
    pub fn lost(&self) -> u32 {
        self.logins().last().expect("a login").1
    }

    /// The unclaimed count of each proof that was begun.
    pub fn prepared(&self) -> Vec<u32> {
        Vec::from_iter(self.orders.iter().filter_map(|order| match order {
            Order::Prepare { unclaimed, .. } => Some(*unclaimed),
            _ => None,
        }))
    }

    /// The id of each proof that was begun.
    pub fn attempts(&self) -> Vec<String> {
        Vec::from_iter(self.orders.iter().filter_map(|order| match order {
            Order::Prepare { attempt, .. } => Some(attempt.to_string()),
            _ => None,
        }))
    }

    pub fn fetches(&self) -> Vec<String> {
        Vec::from_iter(self.actions.iter().filter_map(|action| match action {
            Action::Fetch { request, .. } => Some(format!("{} {}", request.method, request.url)),
            _ => None,
        }))
    }

    pub fn deliveries(&self) -> Vec<Delivery> {
        Vec::from_iter(self.actions.iter().filter_map(|action| match action {
            Action::Deliver { delivery } => Some(delivery.clone()),
            _ => None,
        }))
    }

    pub fn handshakes(&self) -> usize {
        self.orders.iter().filter(|order| matches!(order, Order::Submitted)).count()
    }

    /// The type of each action so far, but for those that only the borrower notices.
    pub fn deeds(&self) -> Vec<String> {
        let types = self.actions.iter().map(|action| json!(action)["type"].as_str().unwrap().to_owned());
        types.filter(|name| name != "show" && name != "raise").collect()
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.actions.last(), Some(Action::Close { .. }))
    }
}
