//! What a proof shows, before the borrower shares it.

use blindnotary_proof::{Account, Class, ConsentItem, ConsentKind, Report, SessionReport};
use blindnotary_template::Template;
use serde_json::{Value, json};

use super::{
    Names, capitalized, constants, documents,
    values::{declared, proved_values},
};
use crate::{
    AccountIndex, Block, Choice, Row, RowsKind, Screen, ScreenKind,
    Style::{Foreign, Plain, Strong},
    Tone,
    counts::hash,
};

/// All that a review is made from. It comes from a proof's report, or from a preview of that.
#[derive(Clone, Default)]
pub(crate) struct Disclosure {
    pub values: Vec<Row>,
    /// The values that the template requires of the pages.
    pub constants: Option<Row>,
    /// The exact text of each item of consent that the screen has only in its own words, or sums up.
    pub exactly: Vec<Block>,
    /// Its documents, and the first rows of its tables.
    pub documents: Vec<Block>,
    /// The accounts that would do, if there are several.
    pub accounts: Vec<Account>,
    pub needs_consent: Vec<ConsentItem>,
    pub report: Value,
    /// The same for a preview and a proof only if they disclose exactly the same.
    pub digest: String,
}

impl Disclosure {
    pub fn of(template: &Template, mut report: Report) -> Self {
        let documents = documents::blocks(&report);
        documents::spell_out(template, &mut report);
        // A file's hash does as well for the digest, and spares three copies of it.
        report.documents.iter_mut().for_each(|it| it.base64 = hash(&it.base64));
        let mut whole = json!(report);
        // The review has each as a file, or as its response's text.
        whole.as_object_mut().map(|it| it.remove("documents"));
        // A finished proof adds only what vouches for it.
        report.genuine = false;
        report.cautions.clear();
        for session in report.sessions.iter_mut().chain([&mut report.first]) {
            let SessionReport { log_index, notary, tls, certificate, .. } = session;
            (*log_index, *notary, *tls, *certificate) = Default::default();
        }
        let digest = hash(json!(report).to_string());
        for item in report.needs_consent.iter_mut().filter(|item| item.kind == ConsentKind::Text) {
            if Class::of(&item.text) == Class::Token {
                item.kind = ConsentKind::Code;
            }
        }
        // No item is dropped: the screen has these in its own words, and "Details" has their texts.
        let own_words = said_elsewhere(template);
        let exactly = report.needs_consent.extract_if(.., |item| match item.kind {
            ConsentKind::Document | ConsentKind::Layout | ConsentKind::Text => true,
            ConsentKind::Test => own_words.contains(&item.text),
            _ => false,
        });
        let exactly = exactly.map(|item| Block::Code { text: item.text }).collect();
        Self {
            values: proved_values(template, &report),
            constants: constants::in_words(template),
            exactly,
            digest,
            documents,
            accounts: Vec::new(),
            needs_consent: report.needs_consent,
            report: whole,
        }
    }

    pub fn among(self, accounts: &[Account]) -> Self {
        Self { accounts: accounts.to_vec(), ..self }
    }

    /// What the review has under "Details".
    pub fn details(&self) -> Vec<Block> {
        let whole = Block::Report { report: self.report.clone() };
        let mut blocks = vec![
            Block::text(
                "This is what the proof holds. A value that is hidden in one place may be shown in another.",
            ),
            whole,
        ];
        blocks.extend(
            (!self.exactly.is_empty())
                .then(|| Block::text("In the template's own terms, it shows and confirms this.")),
        );
        blocks.extend(self.exactly.iter().cloned());
        blocks
    }

    /// The items that need consent: those that could be a login, the page's changes, and the others.
    fn consent_rows(&self) -> [Vec<Row>; 3] {
        let mut rows = [const { Vec::new() }; 3];
        for item in &self.needs_consent {
            let row = |about: &str, text: &str| Row::new(Foreign.of(capitalized(about)), Foreign.of(text));
            match (item.kind, item.about.strip_prefix("that your page ")) {
                (ConsentKind::Code | ConsentKind::Sent, _) => rows[0].push(row(&item.about, &item.text)),
                (ConsentKind::Edit | ConsentKind::Extra, Some(change)) => {
                    rows[1].push(row("your page", &capitalized(change)));
                    // The sentence has every word, but no element's name and no attribute.
                    let has_more = item.kind == ConsentKind::Edit && item.text.contains('<');
                    rows[1].extend(has_more.then(|| row("in the page's own code", &item.text)));
                }
                _ => rows[2].push(row(&item.about, &item.text)),
            }
        }
        rows
    }
}

/// The texts of the tests that are rows or constants, or that only tie the pages to their requests.
fn said_elsewhere(template: &Template) -> Vec<String> {
    let fields =
        declared(template).flat_map(|it| [format!("{} is what your request sent", it.name), it.sentence]);
    let constants = constants::constants(template).into_iter();
    fields.chain(constants.map(|(place, value)| format!("{value} at {place}"))).collect()
}

impl Names {
    pub fn review(&self, disclosure: &Disclosure, is_repeated: bool, is_other_account: bool) -> Screen {
        let Self { market, bank, .. } = self;
        let [codes, changes, mut extras] = disclosure.consent_rows();
        extras.splice(..0, disclosure.constants.clone());
        let has_codes = !codes.is_empty();
        let mut blocks = Vec::new();
        if is_repeated {
            let text = Block::text("Please look at the details again.");
            blocks.push(Block::notice(Tone::Plain, "The check had to be repeated", vec![text]));
        }
        if is_other_account {
            let text = Block::text("Please check which account it is before you share.");
            blocks.push(Block::notice(Tone::Warn, "This may not be the account that you chose", vec![text]));
        }
        let confirmed = Plain.of(" has confirmed these details. Nothing has been shared yet.");
        blocks.push(Block::spans([Strong.of(bank), confirmed]));
        blocks.push(Block::rows(RowsKind::Values, disclosure.values.clone()));
        if !disclosure.accounts.is_empty() {
            let row = |(number, it): (usize, &Account)| {
                let name = format!("Account {number}{}", if it.is_taken { " (chosen)" } else { "" });
                Row::new(Plain.of(name), Foreign.of(&it.text))
            };
            let rows = Block::rows(RowsKind::Extras, (1..).zip(&disclosure.accounts).map(row).collect());
            let why = Block::text(format!("You can use another of them. {market} doesn't see this list."));
            blocks.push(Block::notice(Tone::Plain, "Several of your accounts would do", vec![why, rows]));
        }
        blocks.extend(disclosure.documents.iter().cloned());
        if !changes.is_empty() {
            let why = Block::text(format!(
                "You can still share it. {market} will also see each difference below, and may take a little longer \
                 to decide."
            ));
            let title = format!("Your bank's page isn't quite as {market} expects");
            blocks.push(Block::notice(Tone::Plain, title, vec![why, Block::rows(RowsKind::Extras, changes)]));
        }
        if !extras.is_empty() {
            let title = format!("By sharing, you agree that {market} also learns");
            blocks.push(Block::notice(Tone::Plain, title, vec![Block::rows(RowsKind::Extras, extras)]));
        }
        if has_codes {
            let why = Block::text(
                "A code is often a reference or an account's number. But it could also be a key with which someone \
                 can log in as you, and we can't tell which. If you don't recognise one, don't share.",
            );
            let check = Block::Check { label: format!("I agree to show these codes to {market}") };
            let parts = vec![why, Block::rows(RowsKind::Codes, codes), check];
            blocks.push(Block::notice(Tone::Warn, "Check these codes", parts));
        }
        blocks.push(Block::quiet(
            "Your login stays hidden. “Details” has everything else that will be shared, such as the page's size and layout.",
        ));

        let buttons = [
            (Choice::Share, "Share"),
            (Choice::Leave, "Don't share"),
            (Choice::Another, "Use another login"),
        ];
        let others = disclosure.accounts.iter().enumerate().filter(|(_, it)| !it.is_taken);
        let others = others
            .map(|(index, _)| (Choice::Account(AccountIndex(index)), format!("Use account {}", index + 1)));
        let buttons = others.chain(buttons.map(|(choice, label)| (choice, label.to_owned())));
        let mut screen =
            Screen::new(ScreenKind::Review, format!("Share this with {market}?"), blocks, buttons);
        for button in &mut screen.buttons {
            button.is_primary = button.choice == Choice::Share;
            button.needs_check = button.is_primary && has_codes;
        }
        screen.details = disclosure.details();
        screen
    }
}
