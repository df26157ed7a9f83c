//! Telling the borrower of the addresses that a template fetches, and asking before any POST is sent.
//!
//! A template's POST copies one that the bank's page has just made, and that may have been a payment. Nothing in a
//! request's form rules this out, so each one but a GET that names no action is asked about.

use blindnotary_client::{gets, may_act};
use blindnotary_template::{Request, Template, Values, Visit};

use super::{Machine, Phase};
use crate::{
    Action, Block, Choice, Screen, ScreenKind,
    Style::{Foreign, Plain},
    Tone,
    ask::Accepted,
    login::Login,
    screens::Names,
};

/// Stands for a value that only a response will give. The rules for sending allow one only as a figure at an own key.
const UNKNOWN: &str = "…";

impl Machine {
    /// Shows each POST with the values of this `login`, and keeps that, so that no later request can take its place. A
    /// hole fits any payee, so the template's own text would tell the borrower nothing.
    pub(super) fn ask_about_posts(&mut self, Accepted { template, .. }: &Accepted, login: Login) {
        self.show(self.names.approval(template, &login.values));
        self.phase = Phase::Approving(login.into());
        self.act(Action::Raise);
        self.prepare_ahead();
    }
}

fn is_post(request: &&Request) -> bool {
    may_act(request)
}

/// The address and the body of each POST, later pages included, and what may differ when they are sent.
fn posts(template: &Template, values: &Values) -> Vec<Block> {
    // Each page overwrites such a hole, whatever value the login gave it.
    let is_paged = |name: &str| template.all_requests().any(|it| it.cursor().or(it.each()) == Some(name));
    let known = |name: &str| values.get(name).filter(|_| !is_paged(name));
    let requests = || template.all_requests().filter(is_post);
    let mut texts = Vec::from_iter(requests().map(|it| it.spelled(|name| known(name).unwrap_or(UNKNOWN))));
    texts.dedup();
    let mut blocks = Vec::from_iter(texts.into_iter().map(|text| Block::Code { text }));
    if requests().any(|it| !it.own_keys().is_empty()) {
        blocks.push(Block::text("Numbers and dates may differ from those that your bank's page sent."));
    }
    if requests().flat_map(Request::holes).any(|(name, _)| known(name).is_none()) {
        blocks.push(Block::text(format!("“{UNKNOWN}” stands for a number from your bank's answer.")));
    }
    blocks
}

/// How often the POSTs are sent. Only a renewed one is never tried again.
fn how_often(template: &Template) -> String {
    let posts = || template.all_requests().filter(is_post);
    let each_page = if posts().any(|it| it.page() > 0) { " for each page of a list" } else { "" };
    match template.fetches() {
        _ if posts().all(|it| !it.renewals().is_empty()) => "once more".to_owned(),
        1 => format!("once more{each_page}, and perhaps several times"),
        fetches => format!("at least {fetches} more times{each_page}"),
    }
}

impl Names {
    /// It has no hint or label of the template's, which could call a payment something else.
    fn approval(&self, template: &Template, values: &Values) -> Screen {
        let Self { market, bank, .. } = self;
        let warning = Block::text(format!(
            "If you have just paid someone or changed something at your bank, stop here, even if {market} asked you \
             to. It could happen again each time."
        ));
        let blocks = vec![
            Block::text(format!(
                "To confirm your details, what your bank's page has just sent will be sent {}.",
                how_often(template)
            )),
            Block::notice(
                Tone::Warn,
                "Whatever it did will be done again",
                [vec![warning], posts(template, values)].concat(),
            ),
            Block::Check { label: "I only looked at my accounts, and paid or changed nothing".to_owned() },
        ];
        let buttons = [(Choice::Agree, "Send it again"), (Choice::Leave, "Don't send it")];
        let mut screen =
            Screen::new(ScreenKind::Consent, format!("Send this to {bank} again?"), blocks, buttons);
        screen.step = Some(2);
        screen.buttons[0].needs_check = true;
        screen
    }

    /// The pages that are opened after the login, each with its hint.
    pub(super) fn visits(&self, template: &Template) -> Vec<Block> {
        let tell = |Visit { url, hint }: &Visit| {
            let mut spans =
                vec![Plain.of("Once you are logged in, we may open "), Foreign.of(url), Plain.of(".")];
            if let Some(hint) = hint {
                spans.extend([
                    Plain.of(format!(" {} says: “", self.market)),
                    Foreign.of(hint),
                    Plain.of("”"),
                ]);
            }
            Block::spans(spans)
        };
        template.requests().iter().filter_map(|request| request.visit().map(tell)).collect()
    }

    /// Adds to the consent `screen` every GET, since no spelling rules out that a bank acts on one. A GET is
    /// sent to learn whether the borrower is logged in, so it can't wait for the second screen.
    fn tell_of_gets(&self, template: &Template, screen: &mut Screen) {
        let mut blocks = vec![Block::text(format!(
            "{} wrote these addresses, and says that they only read, which can't be checked here. Each may be fetched \
             several times. Stop if one names a payment or a change.",
            self.market
        ))];
        blocks.extend(gets(template, UNKNOWN).into_iter().map(|text| Block::Code { text }));
        screen.blocks.push(Block::notice(Tone::Plain, "What is fetched with your login", blocks));
    }

    /// Adds to the consent `screen` each page that is opened or read, and a warning if any POST is copied.
    pub(super) fn tell_of_errands(&self, template: &Template, screen: &mut Screen) {
        self.tell_of_gets(template, screen);
        screen.blocks.extend(self.visits(template));
        if !template.all_requests().any(|it| is_post(&it)) {
            return;
        }
        let mut blocks = vec![Block::text(format!(
            "This check sends a request of your bank's page again, after showing it to you. If that request was a \
             payment, you could pay more than once. {} says that it only reads, which can't be checked here.",
            self.market
        ))];
        for page in template.requests().iter().flat_map(Request::renewals).filter_map(|it| it.page.as_ref()) {
            blocks.push(Block::spans([
                Plain.of("The request needs a new one-time code, so we read "),
                Foreign.of(page.request.url()),
                Plain.of(" and take what follows “"),
                Foreign.of(&page.after),
                Plain.of("”."),
            ]));
        }
        screen.blocks.push(Block::notice(Tone::Warn, "Make no payment during this check", blocks));
    }

    /// Adds each body of the template's own to the consent `screen`, whose first button then needs a tick.
    pub(super) fn ask_about_bodies(&self, template: &Template, screen: &mut Screen) {
        let mut blocks = Vec::new();
        for request in template.all_requests().filter(|request| !request.own_keys().is_empty()) {
            if request.page() == 0 {
                blocks.push(Block::spans([
                    Plain.of(format!("{} copies a request of your bank's page, and changes “", self.market)),
                    Foreign.of(request.own_keys().join("”, “")),
                    Plain.of("”. It says that this only reads, which can't be checked here."),
                ]));
            }
            blocks.push(Block::Code { text: format!("POST {}\n{}", request.url(), request.body()) });
        }
        if !blocks.is_empty() {
            blocks.push(Block::Check { label: "Send this to my bank in my name".to_owned() });
            screen.blocks.push(Block::notice(
                Tone::Warn,
                "A request that your bank's page doesn't make",
                blocks,
            ));
            screen.buttons[0].needs_check = true;
        }
    }
}
