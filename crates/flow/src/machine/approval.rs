//! Telling the borrower of the pages that a template opens, and asking about the POSTs that it changes or renews.

use blindnotary_template::{Template, Visit};
use zeroize::Zeroizing;

use super::{Machine, Phase};
use crate::{
    Action, Block, Choice, Screen, ScreenKind,
    Style::{Foreign, Plain},
    Tone, Trouble,
    ask::Accepted,
    login::{Login, as_fetch},
    screens::Names,
};

impl Machine {
    /// Shows each renewed POST with the values of this `login`, and keeps that, so that no later request can take its
    /// place. A hole fits any payee, so the template's own text would tell the borrower nothing.
    pub(super) fn ask_about_renewals(&mut self, Accepted { template, .. }: &Accepted, login: Login) {
        let mut posts = Vec::new();
        for (index, _) in template.requests().iter().enumerate().filter(|it| !it.1.renewals().is_empty()) {
            let Some(post) = as_fetch(template, index, &login.values).map(Zeroizing::new) else {
                return self.stop(&Trouble::Untrusted.because("the template's POST can't be shown"));
            };
            let body = post.body.as_deref().unwrap_or_default();
            posts.push(Block::Code { text: format!("POST {}\n{body}", post.url) });
        }
        self.phase = Phase::Approving(login.into());
        self.show(self.names.approval(posts));
        self.act(Action::Raise);
    }
}

impl Names {
    /// It has none of the template's words, which could call a payment something else.
    fn approval(&self, posts: Vec<Block>) -> Screen {
        let Self { market, bank, .. } = self;
        let warning = Block::text(format!(
            "If you have just paid someone or changed something at your bank, stop here, even if {market} asked you \
             to. It could happen a second time."
        ));
        let blocks = vec![
            Block::text("To confirm your details, this request of your bank's page must be sent once more."),
            Block::notice(Tone::Warn, "Whatever it did will be done again", [vec![warning], posts].concat()),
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

    /// Adds to the consent `screen` each page that is opened or read, and each POST that is renewed.
    pub(super) fn tell_of_errands(&self, template: &Template, screen: &mut Screen) {
        screen.blocks.extend(self.visits(template));
        for request in template.requests().iter().filter(|request| !request.renewals().is_empty()) {
            let mut blocks = vec![Block::spans([
                Plain.of("Once your bank's page has sent its request to "),
                Foreign.of(request.url()),
                Plain.of(format!(
                    ", you are asked whether that may be sent once more, with a new one-time code. {} says that it only \
                     reads, which can't be checked here.",
                    self.market
                )),
            ])];
            for page in request.renewals().iter().filter_map(|it| it.page.as_ref()) {
                let text = format!("GET {}\nfor the code after: {}", page.request.url(), page.after);
                blocks.push(Block::Code { text });
            }
            screen.blocks.push(Block::notice(Tone::Warn, "Make no payment during this check", blocks));
        }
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
