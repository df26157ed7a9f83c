//! All that a borrower reads. The machinery's words stay under "Details".

mod consent;
mod constants;
mod documents;
pub mod review;
mod troubles;
pub mod values;

use crate::{Block, Choice, HostKind, Screen, ScreenKind, Style};

/// Who takes part, as the borrower knows them. Its methods make the screens.
pub(crate) struct Names {
    pub host: HostKind,
    pub market: String,
    /// The registered domain of the login page. A template's title is only the marketplace's word.
    pub bank: String,
}

impl Names {
    /// The words for this kind of host.
    fn either<T>(&self, in_extension: T, in_app: T) -> T {
        match self.host {
            HostKind::Extension => in_extension,
            HostKind::App | HostKind::NativeApp => in_app,
        }
    }

    fn program(&self) -> &'static str {
        self.either("extension", "app")
    }

    fn window(&self) -> &'static str {
        self.either("tab", "page")
    }

    fn back(&self) -> (Choice, String) {
        (Choice::Leave, format!("Back to {}", self.market))
    }

    pub fn logging_in(&self, is_another: bool) -> Screen {
        let window = self.window();
        let how = match is_another {
            true => format!("In your bank's {window}, log out and log in again"),
            false => format!("Log in as usual, in your bank's {window}"),
        };
        let blocks = vec![
            Block::busy("Waiting for your login"),
            Block::text(format!("{how}, and go to your accounts. We'll bring you back here.")),
        ];
        let buttons = [
            (Choice::ShowBank, "Go to my bank"),
            (Choice::LoggedIn, "I've logged in"),
            (Choice::Leave, "Cancel"),
        ];
        Screen::new(ScreenKind::LoggingIn, format!("Log in at {}", self.bank), blocks, buttons)
    }

    pub fn proving(&self) -> Screen {
        let Self { market, bank, .. } = self;
        let blocks = vec![
            Block::busy("This takes a few seconds"),
            Block::text(format!("Nothing has been shared with {market} yet.")),
        ];
        let title = format!("Confirming with {bank}");
        Screen {
            details: vec![Block::text("Starting")],
            ..Screen::new(ScreenKind::Proving, title, blocks, [(Choice::Leave, "Cancel")])
        }
    }

    pub fn undelivered(&self) -> Screen {
        let market = &self.market;
        let later = self.either(
            "Keep this tab open.".to_owned(),
            format!("If you leave, they are sent when you next press {market}'s button, with no new login."),
        );
        let blocks = vec![
            Block::busy("Trying again"),
            Block::text(format!(
                "Your details are confirmed, and will be sent as soon as {market} answers. {later}"
            )),
        ];
        let buttons = [(Choice::Retry, "Try now".to_owned()), self.back()];
        Screen::new(ScreenKind::Undelivered, format!("{market} hasn't got your details yet"), blocks, buttons)
    }
}

/// One of the client's messages as a sentence, without its closing advice on the command's flags. It may quote a page.
pub(crate) fn sentence(message: &str) -> Block {
    let ends = Vec::from_iter(
        message.match_indices(['.', ';']).map(|(at, _)| at).filter(|at| message[at + 1..].starts_with(' ')),
    );
    let names_flag = |&(&start, end): &(&usize, usize)| {
        message[start..end].split('"').next().is_some_and(|unquoted| unquoted.contains(" --"))
    };
    let advice = ends.iter().zip(ends.iter().copied().skip(1).chain([message.len()])).find(names_flag);
    let text = advice.map_or(message, |(&start, _)| &message[..start]);
    Block::spans([Style::Foreign.of(capitalized(text) + if text.ends_with('.') { "" } else { "." })])
}

fn capitalized(text: &str) -> String {
    let mut characters = text.chars();
    characters.next().into_iter().flat_map(char::to_uppercase).chain(characters).collect()
}
