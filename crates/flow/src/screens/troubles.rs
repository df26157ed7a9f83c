//! Every trouble in a borrower's words: whose it is, what happened, and what to do.

use blindnotary_template::Template;
use serde_json::json;

use super::{
    Names, sentence,
    values::{claim, declared},
};
use crate::{Block, Choice, Screen, ScreenKind, Trouble, trouble::Diagnosis};

const FINE: &str = "Your bank and your login are fine.";

impl Names {
    pub fn trouble(&self, diagnosis: &Diagnosis, template: Option<&Template>, remedies: &[Choice]) -> Screen {
        let Diagnosis { trouble, report, ref mismatch, ref field, ref detail, .. } = *diagnosis;
        let field = template.zip(field.as_deref());
        let mut blocks = vec![Block::text(self.explanation(trouble, field))];
        if diagnosis.follows_delivery {
            let text = format!(
                "The request may have reached {} all the same. It won't be sent again unless you say so.",
                self.bank
            );
            blocks.push(Block::text(text));
        }
        // Only the cause says which condition it is, if that is no one field's.
        blocks.extend((trouble == Trouble::Unmet && field.is_none()).then(|| sentence(detail)));
        let mut buttons =
            Vec::from_iter(remedies.iter().map(|&choice| (choice, label(trouble, choice).to_owned())));
        if let Some(kind) = report {
            let tell = format!("Tell {}", self.market);
            let place = mismatch
                .as_ref()
                .map_or("", |_| ", and where the check expected something else, with no text of your page. “Details” says what that can confirm");
            blocks.push(Block::quiet(format!(
                "“{tell}” ends this check, and sends only which bank's check failed and the kind of failure: {}{place}. \
                 A random id goes with that, by which {} can find this try in its service's records.",
                json!(kind).as_str().unwrap_or_default().replace('_', " "),
 self.market
            )));
            buttons.push((Choice::Report, tell));
        }
        buttons.push(match trouble {
            Trouble::AskerGone | Trouble::Reloaded => {
                (Choice::Leave, self.either("Close this tab", "Close").to_owned())
            }
            _ => self.back(),
        });
        Screen {
            whose: Some(self.whose(trouble)),
            details: Vec::from_iter((!detail.is_empty()).then(|| sentence(detail))),
            ..Screen::new(ScreenKind::Trouble(trouble), self.title(trouble), blocks, buttons)
        }
    }

    fn whose(&self, trouble: Trouble) -> String {
        use Trouble::*;
        match trouble {
            AskerGone | Reloaded | Outdated | BankClosed | BankHidden => {
                self.either("In your browser", "In this app").into()
            }
            Expired | TooOld => "Nobody's fault".into(),
            Clock | Offline => "On this device".into(),
            Untrusted | Unreadable | ServiceBusy | ServiceSilent | RelayRefuses | RelayDown => {
                format!("On {}'s side", self.market)
            }
            NotLoggedIn | LoginLapsed | BankUnavailable | BankSilent | OtherPage | TurnedAway | Refused
            | TiedToAddress | Unsupported | ListGoesOn => "At your bank".into(),
            Unmet => "About your account".into(),
            LoginSpent => "For your safety".into(),
            Internal => format!("In this {}", self.program()),
        }
    }

    fn title(&self, trouble: Trouble) -> String {
        use Trouble::*;
        let Self { market, bank, .. } = self;
        match trouble {
            AskerGone => format!("{market}'s page was closed"),
            Reloaded => self.either("This tab was reloaded", "This check was interrupted").into(),
            Expired => "This request has expired".into(),
            Clock => "This device's clock is wrong".into(),
            Outdated => format!("This {} needs an update", self.program()),
            Untrusted => "This request can't be trusted".into(),
            BankClosed => format!("Your bank's {} was closed", self.window()),
            BankHidden => format!("Your browser keeps this extension away from {bank}"),
            NotLoggedIn => "Your accounts haven't appeared yet".into(),
            LoginLapsed => "You have been logged out".into(),
            BankUnavailable => format!("{bank} is busy or down"),
            BankSilent => format!("{bank} isn't answering"),
            OtherPage => "Your bank showed another page".into(),
            TurnedAway => "Your bank turned the check away".into(),
            Refused => "Your bank refused the check".into(),
            TiedToAddress => "Your bank may accept your login only from this device".into(),
            Unsupported => format!("This check doesn't work with {bank}"),
            Unmet => format!("Your account doesn't meet {market}'s condition"),
            ListGoesOn => "Your list may go on to another page".into(),
            Unreadable => format!("The details couldn't be read from {bank}"),
            TooOld => "These details are out of date".into(),
            LoginSpent => "Please log in afresh".into(),
            Offline => "You're offline".into(),
            ServiceBusy => format!("{market}'s service is busy"),
            ServiceSilent => format!("{market}'s service isn't answering"),
            RelayRefuses => format!("{market}'s service isn't set up for {bank}"),
            RelayDown => format!("{market}'s connection to banks is down"),
            Internal => "Something went wrong".into(),
        }
    }

    fn explanation(&self, trouble: Trouble, field: Option<(&Template, &str)>) -> String {
        use Trouble::*;
        let Self { market, bank, .. } = self;
        let other_way = format!("Ask {market} for another way to confirm your details.");
        let tell = format!("Please tell {market}, or ask for another way to confirm your details.");
        match trouble {
            AskerGone => {
                format!("Nothing was shared. To start again, open your application at {market} and press its button.")
            }
            // A browser also reloads a closed tab that it restores, whose proof may have been shared.
            Reloaded => format!(
                "This check is over. Your application at {market} shows whether it has your details. If it doesn't, \
                 press its button again."
            ),
            Expired => format!(
                "For your safety, a request lasts only a few minutes. Go back to {market} and press its button again. \
                 If it expires at once, check this device's clock."
            ),
            Clock => "Set the date and time automatically in its settings, then try again.".into(),
            Outdated => format!(
                "It is older than {market}'s service. Update it {}, then start again at {market}.",
                self.either("on your browser's extensions page", "in your app store")
            ),
            Untrusted => format!(
                "The {} couldn't confirm that {market} really made it, so it went no further. Please tell {market}.",
                self.program()
            ),
            BankClosed => format!("It closed before the details appeared. Open {bank} again to carry on."),
            BankHidden => "Firefox does that for some banks. On its add-ons page, open this extension and allow “Run \
                           on sites with restrictions”. On a computer from work, its administrator may have to allow it."
                .into(),
            NotLoggedIn => format!(
                "Finish logging in at {bank}, and go to the page with your balances. If you are there already, please \
                 tell {market}: your bank may have changed its site."
            ),
            LoginLapsed => format!("Your login at {bank} has ended. Log in again, and the check will carry on."),
            BankUnavailable => "Your login is fine, and nothing was shared. Try again in a few minutes.".into(),
            BankSilent => "Try again in a few minutes.".into(),
            OtherPage => format!(
                "{bank} may be closed for maintenance, or may have logged you out. Look at your bank's {}, and try \
                 again once your accounts show there.",
                self.window()
            ),
            TurnedAway => "You are still logged in. This can happen during maintenance, or when a one-time code has \
                           been used up. Another try reloads your bank's page first."
                .into(),
            Refused => format!(
                "It may have logged you out, so look at {bank} and log in again. If you were still logged in, please \
                 tell {market}: your bank may not accept this check."
            ),
            TiedToAddress => format!(
                "The check reaches {bank} by way of {market}'s service, and your bank has turned that away again. Your \
                 login is fine. If it keeps happening, ask {market} for another way to confirm your details."
            ),
            Unsupported => format!("Your bank doesn't accept the kind of connection that it needs. {tell}"),
            Unmet => {
                let condition = field.and_then(unmet).unwrap_or_default();
                format!("{condition}{market} hasn't been told this, or any amount.")
            }
            ListGoesOn => format!(
                "{market}'s check doesn't read to its end. So this doesn't show whether you qualify. Nothing was \
                 shared. {other_way}"
            ),
            Unreadable => format!("Your bank may have changed its site. Nothing was shared. {tell}"),
            TooOld => format!("{market} takes only fresh details, so nothing was shared. Try again to read them anew."),
            LoginSpent => format!(
                "The check failed, and to keep your login safe it won't be used again. Log out of {bank} \
                 and log in again. If that doesn't help, try tomorrow."
            ),
            Offline => "Connect, then try again.".into(),
            ServiceBusy => format!("{FINE} Try again in a minute."),
            ServiceSilent => {
                format!("{FINE} Try again in a few minutes. A network at work may also block it, so another may help.")
            }
            RelayRefuses => format!("{FINE} {tell}"),
            RelayDown => format!("{FINE} Try again in a few minutes."),
            Internal => format!("Nothing was shared. {tell}"),
        }
    }
}

/// The sentence that names a field's condition.
fn unmet((template, name): (&Template, &str)) -> Option<String> {
    if template.requests().iter().any(|request| request.each() == Some(name)) {
        return Some("The check needs documents such as statements, and your bank lists none. ".to_owned());
    }
    let field = declared(template).find(|field| field.name == name)?;
    Some(format!("The condition is that “{}” {}. ", template.label(name), claim(&field)?))
}

fn label(trouble: Trouble, choice: Choice) -> &'static str {
    match (trouble, choice) {
        (_, Choice::Account(_)) => "Try my next account at this bank",
        (_, Choice::Retry) | (Trouble::TurnedAway | Trouble::TiedToAddress, _) => "Try again",
        (Trouble::Outdated, _) => "Look for an update",
        (Trouble::BankClosed, _) => "Open my bank again",
        (Trouble::LoginLapsed, _) => "Log in again",
        (Trouble::Unmet, _) => "Try another account",
        _ => "Go to my bank",
    }
}
