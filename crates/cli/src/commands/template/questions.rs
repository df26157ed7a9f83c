//! Putting a trial's questions on its author's screen, which is the only place for samples of their pages.

use blindnotary_proof::{PatternQuestion, Proposal, Questions, template::UNDECIDED};
use serde_json::Value;

use crate::output::escape;

/// The most bytes of a place's values that are printed.
const MAX_SHOWN: usize = 200;

const HOW_TO_COPY: &str = "Only what two customers' pages share is written, with -o and --next, since anything else may \
    be your own. Take your own details out of these lines, and add them";

const HOW_TO_DECIDE_PLACES: &str = "Replace each \"?\" with \"any\" if no value there could change what a field means, \
    with a list of the values that are fine, such as [\"USD\"], or with {\"count\": \"/loans\"} for the length of a list.";

const HOW_TO_DECIDE_PATTERNS: &str = "Read each pattern that starts with \"?\": a page that fits it will be accepted. \
    Delete one that shows a debt or a list that goes on. In the others, answer each question such as {digits? #1}: \
    write {digits} if no value there could change what the field means, or else the value. Replace what differs \
    between customers with {text}, and remove the \"?\". Under \"members\", remove the \"?\" of each value that the \
    lender needs and that can hold no token; if there is any other, select less.";

/// The lines about what is `asked` for each request. What may be written `was_recorded`, or must be copied too.
pub fn describe(asked: &[Questions], was_recorded: bool) -> String {
    let mut lines = Vec::new();
    for (number, questions) in (1..).zip(asked).filter(|(_, it)| !it.is_empty()) {
        let request = if asked.len() > 1 { format!("request {number}") } else { "the request".to_owned() };
        lines.push(format!("Undecided in {request}:"));
        lines.extend(questions.places.iter().map(|(place, _)| describe_place(place)));
        lines.extend(questions.forms.iter().map(|(field, form)| format!("  {field} has the form {form}")));
        lines.extend(questions.patterns.iter().flat_map(|it| describe_pattern(it, was_recorded)));
        let to_copy = questions.to_copy(was_recorded);
        let (places, fields) = (to_copy.get("neighbours"), to_copy["fields"].as_object());
        lines.extend((places.is_some() || fields.is_some()).then(|| format!("{HOW_TO_COPY}:")));
        lines
            .extend(places.map(|places| format!("  To {request}:\n    \"neighbours\": {}", spelled(places))));
        for (field, keys) in fields.into_iter().flatten() {
            lines.push(format!("  To the field {field}:"));
            let keys = keys.as_object().into_iter().flatten();
            lines.extend(keys.map(|(key, value)| format!("    \"{key}\": {},", spelled(value))));
        }
    }
    let has_places = asked.iter().flat_map(|it| &it.places).any(|(it, _)| it.decision == UNDECIDED);
    lines.extend(has_places.then(|| HOW_TO_DECIDE_PLACES.to_owned()));
    lines.extend(asked.iter().any(|it| !it.patterns.is_empty()).then(|| HOW_TO_DECIDE_PATTERNS.to_owned()));
    lines.into_iter().map(|line| line + "\n").collect()
}

fn describe_place(Proposal { place, values, advice, decision, .. }: &Proposal) -> String {
    let values = values.join(", ");
    let end = values.floor_char_boundary(MAX_SHOWN);
    let mut line = format!("  {place} = {}{}", &values[..end], if end < values.len() { "..." } else { "" });
    line.extend((decision != UNDECIDED).then(|| format!(". Suggested: {decision}")));
    line.extend(advice.iter().map(|advice| format!(". {advice}")));
    escape(&line)
}

fn describe_pattern(question: &PatternQuestion, was_recorded: bool) -> Vec<String> {
    let (pattern, samples) = question.numbered();
    let samples = (1..).zip(samples).map(|(number, samples)| format!("      #{number}: {samples}"));
    let is_written = was_recorded && question.is_shared;
    let pattern = if is_written { &pattern } else { "(the next of those below)" };
    let first = format!("  {} of {} = {pattern}", question.key, question.field);
    [first].into_iter().chain(samples).map(|line| escape(&line)).collect()
}

/// `json` as a terminal can print it, and as it is still JSON when it is copied from there.
fn spelled(json: &Value) -> String {
    let mut text = String::new();
    for character in json.to_string().chars() {
        let plain = character.to_string();
        if escape(&plain) == plain {
            text += &plain;
        } else {
            text.extend(character.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")));
        }
    }
    text
}
