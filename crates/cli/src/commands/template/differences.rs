//! Asking about the places in which the samples of an outline differ.

use blindnotary_draft::{Answer, Answers, Difference, Scope, Variant};

use crate::{failure::Failure, output::escape};

const MEANINGS: &str = "The samples differ in the places below. Say what each text is:
  harmless   The bank's words, which change no field's meaning. Any page may have them there.
  personal   A customer's own, such as a nickname. Any text may stand there, or for a number any number.
  uncounted  The bank's words, which keep an amount from counting, such as \"Loan\" or \"Closed\".
  later      Likewise, and no later row counts either, as under a subheading.
A # stands for any figure, and … for texts that are asked about by themselves.
Harmless and uncounted texts enter the template, which every borrower gets.";

const FREEDOMS: &str =
    "The template would also accept the following, though no sample has all of it. Say of each:
  harmless   Whatever a page has there, every field means the same. `personal` says that too.
  uncounted  Something there may tell a loan, another currency or a debt. The draft then allows only what the
             samples have, and asks about that.";

/// What the answers to a `difference` mean.
pub fn meanings(difference: &Difference) -> &'static str {
    if difference.scope == Scope::Freedom { FREEDOMS } else { MEANINGS }
}

const ANSWERS: [Answer; 4] = [Answer::Harmless, Answer::Personal, Answer::Uncounted, Answer::Later];

/// A place, and each of its variants after the name that `call` gives it.
pub fn describe(difference: &Difference, call: impl Fn(usize, &Variant) -> String) -> String {
    let Difference { place, scope, variants, more } = difference;
    let effect = match scope {
        Scope::Row => "uncounted: the row doesn't count",
        Scope::Section => "uncounted: no row of the section counts",
        Scope::Page => "outside the rows; uncounted: such a page is `changed`",
        Scope::Freedom => "uncounted: only what the samples have",
    };
    let names = Vec::from_iter(variants.iter().enumerate().map(|(index, it)| call(index, it)));
    let width = names.iter().map(|it| it.chars().count()).max().unwrap_or(0);
    let mut lines = vec![format!("At {place} ({effect})")];
    for (name, Variant { text, customers, row, lacks_field, is_open, .. }) in names.iter().zip(variants) {
        let text = if text.is_empty() { "(nothing)" } else { text };
        let plural = if *customers == 1 { "" } else { "s" };
        let state = match (is_open, lacks_field) {
            (false, _) => ", needs no answer",
            (true, true) => ", lacks the field, so it is uncounted or later",
            (true, false) => "",
        };
        lines.push(format!("  {name:width$}  {text}  ({customers} customer{plural}{state})"));
        let row = row.iter().filter(|row| *is_open && *row != text);
        lines.extend(row.map(|row| format!("  {:width$}    as in: {row}", "")));
    }
    lines.extend((*more > 0).then(|| format!("  and {more} more")));
    Vec::from_iter(lines.iter().map(|it| escape(it))).join("\n")
}

/// Adds to `answers` what the author types about each open variant.
pub fn ask(
    difference: &Difference,
    answers: &mut Answers,
    prompt: &mut impl FnMut(&str) -> Result<String, Failure>,
) -> Result<(), Failure> {
    let variants = &difference.variants;
    let mut open = Vec::from_iter((0..variants.len()).filter(|&it| variants[it].is_open));
    let mut text = format!("\n{}\n", describe(difference, |index, _| (index + 1).to_string()));
    while !open.is_empty() {
        let numbers = Vec::from_iter(open.iter().map(|it| (it + 1).to_string())).join(" ");
        text += &format!(
            "Type h, p, u or l for all of {numbers}, or with numbers for some, as in `u {}`.",
            open[0] + 1
        );
        let typed = prompt(&std::mem::take(&mut text))?;
        let Some((answer, chosen)) = parse(&typed, variants.len()) else { continue };
        let mut chosen = if chosen.is_empty() { open.clone() } else { chosen };
        chosen.retain(|&it| !variants[it].lacks_field || matches!(answer, Answer::Uncounted | Answer::Later));
        answers.variants.extend(chosen.iter().map(|&it| (variants[it].name.clone(), answer)));
        open.retain(|it| !chosen.contains(it));
    }
    Ok(())
}

/// An answer or its start, and the indexes of any of `count` variants after it.
fn parse(typed: &str, count: usize) -> Option<(Answer, Vec<usize>)> {
    let mut words = typed.split([' ', ',']).filter(|it| !it.is_empty());
    let word = words.next()?.to_lowercase();
    let answer = ANSWERS.into_iter().find(|it| it.to_string().starts_with(&word))?;
    let indexes = words.map(|it| it.parse::<usize>().ok()?.checked_sub(1).filter(|&it| it < count));
    Some((answer, indexes.collect::<Option<_>>()?))
}

/// The flags that give the same answers about variants.
pub fn flags(answers: &Answers) -> String {
    let flag = |answer: Answer| {
        let names =
            Vec::from_iter(answers.variants.iter().filter(|it| *it.1 == answer).map(|it| it.0.as_str()));
        (!names.is_empty()).then(|| format!("--{answer} {}", names.join(",")))
    };
    Vec::from_iter(ANSWERS.into_iter().filter_map(flag)).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_a_terminal_each_open_variant_needs_a_typed_answer() {
        let variant = |name: &str, is_open| Variant { name: name.into(), is_open, ..Variant::default() };
        let total = Variant { lacks_field: true, ..variant("total", true) };
        let variants =
            vec![variant("checking", false), variant("loan", true), variant("savings", true), total];
        let difference = Difference { place: "td".into(), scope: Scope::Row, variants, more: 0 };
        let flags_after = |typed: &str| {
            let (mut answers, mut lines) = (Answers::default(), typed.lines());
            let mut prompt = |_: &str| lines.next().map(str::to_owned).ok_or_else(|| Failure::usage("open"));
            ask(&difference, &mut answers, &mut prompt).ok().map(|()| flags(&answers))
        };
        assert_eq!(flags_after("\nyes\nu 9\nu 2\nh\n"), None);
        assert_eq!(
            flags_after("u 2\nHarmless\nl\n").unwrap(),
            "--harmless savings --uncounted loan --later total"
        );
    }
}
