//! Asking the borrower to approve the POSTs that a template changes.

use blindnotary_template::Template;

use crate::{
    Block, Screen,
    Style::{Foreign, Plain},
    Tone,
    screens::Names,
};

impl Names {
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
