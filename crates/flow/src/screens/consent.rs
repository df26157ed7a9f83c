//! What the marketplace asks, before anything is sent anywhere.

use blindnotary_template::Template;

use super::{
    Names, constants,
    values::{claim, declared},
};
use crate::{
    Block, Choice, HostKind, Row, RowsKind, Screen, ScreenKind,
    Style::{Foreign, Plain, Strong},
    Tone,
    ask::Accepted,
};

const ALL_OF_IT: &str = "with nothing hidden: also any account number and balances that your bank puts there";

impl Names {
    pub fn consent(&self, accepted: &Accepted, has_access: bool) -> Screen {
        let Self { market, bank, .. } = self;
        let asker = accepted.origin.rsplit("://").next().unwrap_or_default();
        let mut blocks = vec![
            Block::spans([
                Plain.of(self.either("The page at ", "The app of ")),
                Strong.of(asker),
                Plain.of(" asks. You log in at "),
                Strong.of(bank),
                Plain.of(" as usual, and see the result before anything is shared."),
            ]),
            Block::Rows {
                kind: RowsKind::Asked,
                heading: Some(format!("{market} will see")),
                rows: self.asked(&accepted.template),
            },
        ];
        blocks.extend(self.about_the_login(accepted, has_access));

        let title = format!("{market} would like to confirm details with your bank");
        let buttons = [(Choice::Agree, "Agree and log in"), (Choice::Leave, "No, thanks")];
        let mut screen = Screen::new(ScreenKind::Consent, title, blocks, buttons);
        screen.details = self.machinery(accepted);
        if !has_access {
            screen.buttons[0].asks_for.clone_from(&accepted.sites);
        }
        screen
    }

    pub fn no_access(&self, sites: &[String]) -> Screen {
        let text = Block::text(format!(
            "Without access to {}, the extension can't find the details that {} needs. Your browser will ask again. \
             Access ends when you close this tab.",
            listed(sites),
            self.market
        ));
        let buttons = [(Choice::Agree, "Ask me again".to_owned()), self.back()];
        let mut screen =
            Screen::new(ScreenKind::NoAccess, "Your browser didn't allow it", vec![text], buttons);
        screen.buttons[0].asks_for = sites.to_vec();
        screen
    }

    /// All that a proof of the template will show.
    fn asked(&self, template: &Template) -> Vec<Row> {
        let inputs = template.inputs().iter().map(|input| {
            let value = input.value.as_deref().unwrap_or_default();
            Row::new(Foreign.of(&input.label), Foreign.of(format!("{value}, set by {}", self.market)))
        });
        let holes = template.holes().iter().filter(|hole| hole.shown);
        let holes =
            holes.map(|hole| Row::new(Foreign.of(&hole.name), Plain.of("As your bank's page sends it")));
        promises(template).into_iter().chain(inputs).chain(holes).collect()
    }

    /// Who can read the login.
    fn about_the_login(&self, Accepted { sites, .. }: &Accepted, has_access: bool) -> Vec<Block> {
        if self.host != HostKind::Extension {
            let text = Block::text(format!(
                "Your bank's page opens inside this app. Like any app that shows a page, it can read what you type \
                 there, and your login. What you share holds neither, and the login is wiped from this device at the \
                 end. Go on only if you trust {}.",
                self.market
            ));
            return vec![Block::notice(Tone::Plain, "This app can read your login", vec![text])];
        }
        let access =
            format!("read what {} {} you", listed(sites), if sites.len() > 1 { "send" } else { "sends" });
        let access = match has_access {
            true => format!("This extension will {access}, on this device, until you close this tab."),
            false => format!(
                "Your browser will ask you to let this extension {access}. It needs that to find these details, and \
                 gives it up when you close this tab. Your browser may say “read and change”, but nothing is changed."
            ),
        };
        vec![Block::text("It will never see your password or your login."), Block::quiet(access)]
    }

    fn machinery(&self, Accepted { ask, template, .. }: &Accepted) -> Vec<Block> {
        let title = template.title().into_iter().flat_map(|title| [Foreign.of(title), Plain.of(". ")]);
        let reference = [Plain.of("Reference "), Foreign.of(&ask.bind), Plain.of(".")];
        let (way, learned) = match self.host {
            HostKind::NativeApp => ("from this device", "It can't read your login or the pages."),
            HostKind::App | HostKind::Extension => (
                "through a relay",
                "Neither can read your login or the pages. The relay learns your bank's name.",
            ),
        };
        let how = format!(
            "The {} fetches the addresses below {way}, while one of {}'s notaries takes part in the encryption. \
             {learned} The proof shows each page's size, which on a small page can tell how many digits an amount has.",
            self.program(),
            self.market
        );
        let addresses = template.all_requests().map(|it| format!("{} {}", it.method(), it.url()));
        let mut blocks = vec![Block::spans(Vec::from_iter(title.chain(reference))), Block::text(how)];
        blocks.extend(addresses.map(|text| Block::Code { text }));
        blocks.extend(constants::exactly(template));
        blocks
    }
}

/// What the marketplace learns of each field of a template's shape, and the values that the pages must have.
fn promises(template: &Template) -> Vec<Row> {
    let documents =
        (0..template.requests().len()).filter_map(|index| Some((index, template.shape()?.document(index)?)));
    let documents = Vec::from_iter(documents);
    let mut rows = Vec::new();
    for field in declared(template) {
        let value = match (field.show, claim(&field)) {
            (true, None) => Plain.of("As your bank shows it"),
            (true, Some(words)) => Foreign.of(format!("As your bank shows it, and that it {words}")),
            (false, Some(words)) if !documents.is_empty() => {
                let labels = Vec::from_iter(documents.iter().map(|it| format!("“{}”", it.1.label)));
                Foreign.of(format!("That it {words}. {} may show the value itself", listed(&labels)))
            }
            (false, Some(words)) if field.kind == "amount" => {
                Foreign.of(format!("Only that it {words}, not the amount"))
            }
            (false, Some(words)) => Foreign.of(format!("Only that it {words}")),
            (false, None) => continue,
        };
        rows.push(Row::new(Foreign.of(template.label(&field.name)), value));
    }
    for (index, document) in documents {
        let extent = match (&document.table, template.pages_of(index).count()) {
            (Some(table), _) => {
                let period = table.period().map(|it| format!(" from {} to {}", it.start(), it.end()));
                format!("Every transaction{}", period.unwrap_or_default())
            }
            (None, 1) => "The whole document".to_owned(),
            (None, most) => format!("Up to {most} whole documents"),
        };
        rows.push(Row::new(Foreign.of(&document.label), Plain.of(format!("{extent}, {ALL_OF_IT}"))));
    }
    rows.extend(constants::in_words(template));
    rows
}

/// "a", "a and b", or "a, b and c".
fn listed(names: &[String]) -> String {
    match names {
        [others @ .., last] if !others.is_empty() => format!("{} and {last}", others.join(", ")),
        _ => names.concat(),
    }
}
