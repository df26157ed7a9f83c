//! Asking at a terminal before a template's requests are sent.

use blindnotary_client::{ALLOW_RENEWALS, Choices, Risk, Template, Values, check_sending, unapproved};

use crate::{
    disclosure::{can_ask, says_yes},
    output::{Output, escape},
};

/// `choices`, and the requests that the borrower approves on seeing them. The library refuses any that remain.
pub(super) fn ask(output: &Output, template: &Template, values: &Values, choices: Choices) -> Choices {
    let open = unapproved(template, values, &choices);
    let mut approved = choices.clone();
    approved.allow.extend(open.iter().map(|it| it.name.clone()));
    approved.allow.extend(open.iter().any(|it| it.risk == Risk::Renewed).then(|| ALLOW_RENEWALS.to_owned()));
    // No question is worth asking if the template would be refused anyway.
    let would_do = template.missing(values).is_empty() && check_sending(template, values, &approved).is_ok();
    if open.is_empty() || !can_ask() || !would_do {
        return choices;
    }
    output.note("The template would send this in your name:");
    for request in &open {
        for text in [&request.filled].into_iter().chain(&request.pages) {
            text.splitn(2, '\n').for_each(|part| output.note(format_args!("  {}", escape(part))));
        }
        request.headers.iter().for_each(|line| output.note(format_args!("    With {}", escape(line))));
        output.note(format_args!("    Take care: {}.", request.risk.warning()));
    }
    if says_yes(output, "Say no to a payment or a change. Send it?") { approved } else { choices }
}
