//! Telling the borrower of the pages that a template opens and the POSTs that it renews, and asking about those that it
//! changes.

use blindnotary_template::{Template, Visit};

use crate::{
    Block, Screen,
    Style::{Foreign, Plain},
    Tone,
    screens::Names,
};

impl Names {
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
                    ", that is sent once more, with a new one-time code. {} says that it only reads, which can't be \
                     checked here.",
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
