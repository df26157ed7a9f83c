//! Walking to a template's fields in one response. Prover and verifier do it alike.

use std::ops::Range;

use blindnotary_page::{Edition, Markup, Match, Pick, Quantity, Reader, Value};
use blindnotary_template::{Alphabet, Field, Hole, Request, Template, Test, TextForm, list_len};

use crate::{
    error::{Error, Kind, Result},
    findings::may_claim_whole_list,
    http::Response,
    neighbours,
    selection::Fields,
    selection::fields::Body,
    selector::Part,
    sharing,
    tape::Tape,
};

/// What a response says of one field.
pub(crate) enum Answer {
    /// The text of each match.
    Shown(Vec<String>),
    /// Each match is within the bounds, if the tape's requirements hold.
    Bounded,
    /// The place in the body of a text that must equal a hidden hole, and the alphabet that it must have.
    Tied(Range<usize>, Alphabet),
    /// It is no field of JSON or HTML, so its text is the view's to give.
    Outside { present: bool },
}

/// A walked response.
pub(crate) struct Walked {
    /// Those of the template's fields that lie outside the body's JSON or HTML.
    pub outside: Fields,
    pub body: Body,
    /// One for each of the request's fields.
    pub answers: Vec<Answer>,
    /// For each of them, how many matches it has, or had to pick from.
    pub counts: Vec<usize>,
}

/// Fails unless the response is the whole page that `request` expects.
pub(crate) fn check_status(request: &Request, response: &Response) -> Result<()> {
    let status = response.head.status;
    let problem = format!("the server answered with status {status}, not {}", request.status());
    if status != request.status() || status == 408 {
        return Err(Kind::Response.error(problem).because("status"));
    }
    let is_range = response.head.headers.iter().any(|header| header.is("content-range"));
    let problem = "the response has a Content-Range, so it is only a part of the page";
    Kind::Response.unless(status == 206 || !is_range, problem)
}

/// `tape` is the stream in which the response lies, and `picks` has a number for each field. `earlier` are the requests
/// that came before this one in its session.
pub(crate) fn walk(
    template: &Template,
    (request, earlier): (&Request, &[&Request]),
    (picks, edition): (&[u32], Edition),
    response: &Response,
    tape: &mut Tape,
) -> Result<Walked> {
    check_status(request, response)?;
    template.check_patterns().map_err(|mistakes| Kind::Selector.error(mistakes))?;
    Kind::Format.unless(picks.len() == request.fields().len(), "the proof lacks a pick for each field")?;
    let mut outside = Fields { edition, ..Fields::default() };
    let mut answers = Vec::new();
    for field in request.fields() {
        let present = match &field.selector.part {
            Part::Header(name) if field.may_be_absent() => response.header(name, tape)?.is_some(),
            _ => !field.selector.is_in_body(),
        };
        outside.reveal.extend(present.then(|| field.selector.clone()));
        answers.push(Answer::Outside { present });
    }
    let claims_no_other = |field: &Field, count: usize| !field.partial && (field.all || count == 0);
    let is_strict = template.is_strict();
    let has_link =
        request.fields().iter().any(|field| may_claim_whole_list(field) || is_whole(field, is_strict))
            && (response.links_to("next", tape, edition >= Edition::V3)?
                || (is_strict && response.links_to("prev", tape, edition >= Edition::V3)?));
    let mut whole_lists = Vec::new();
    let mut counts = vec![1; answers.len()];
    let mut doubt = None;
    // A bound that fails says nothing about the borrower unless the page is as expected, so that error comes last.
    let mut unmet = None;
    let mut in_body = |reader: &mut Reader| {
        reader.set_strict(template.is_strict());
        if is_strict {
            reader.keep_trail();
        }
        let mut picked = Vec::new();
        for (index, field) in request.fields().iter().enumerate().filter(|(_, it)| it.selector.is_in_body()) {
            let mut read = || {
                let matches = select(field, picks[index] as usize, reader)?;
                let is_empty_bound = matches.is_empty() && matches!(field.test, Test::Within(_));
                let problem = "the proof is in a format that is older than bounds on empty lists";
                Kind::Format.unless(edition >= Edition::V3 || !is_empty_bound, problem)?;
                let pick = matches.first().and_then(|found| found.pick.clone());
                counts[index] = pick.as_ref().map_or(matches.len(), Pick::among);
                if is_whole(field, is_strict) || (matches.is_empty() && may_claim_whole_list(field)) {
                    whole_lists.push((field.name.clone(), matches.len()));
                    reader.claim_whole_list(field.may_be_shown_absent());
                    if has_link || reader.links_to_next(request.neighbours())? {
                        reader.object("next_page", NEXT_PAGE)?;
                    }
                }
                reader.check_uncut(&matches, claims_no_other(field, matches.len()))?;
                let is_held = claims_no_other(field, matches.len()) || !field.selector.ends_in_html();
                if is_held && !field.list.is_empty() {
                    if matches.is_empty() {
                        reader.check_empty_list(&field.selector, &field.rows)?;
                    }
                    reader.check_list(&matches, &field.list, &field.rows)?;
                } else if gains_by_missed_row(field) {
                    reader.check_column(&field.selector, &matches)?;
                }
                pick.map_or(Ok(()), |pick| check_row(field, pick, &mut picked, reader))?;
                answer(template, field, &matches, reader)
            };
            match read() {
                Err(error) if error.reason == Some("unmet") => {
                    unmet.get_or_insert(of_one_page(field, error).of_field(&field.name));
                }
                answer => answers[index] = answer.map_err(|error| error.of_field(&field.name))?,
            }
        }
        reader.check_absences()?;
        doubt = sharing::doubt((request, earlier), (response, edition), Some(reader))?;
        if template.is_strict() {
            reader.check_end(request.is_fragment())?;
            let checked = reader.check_neighbours(request.neighbours());
            whole_lists.extend(checked.map_err(|error| beside_lists(&whole_lists, error))?);
        }
        Ok(())
    };
    let reads_body = request.fields().iter().any(|field| field.selector.is_in_body());
    let mut body = outside.walk_response_and(response, tape, reads_body.then_some(&mut in_body))?;
    // A match that is itself a list says that the list has no other items.
    for (field, answer) in request.fields().iter().zip(&answers).filter(|(it, _)| is_strict && !it.partial) {
        let Answer::Shown(texts) = answer else { continue };
        let Some(len) = texts.iter().find_map(|text| list_len(text)) else { continue };
        if response.links_to("next", tape, edition >= Edition::V3)?
            || response.links_to("prev", tape, edition >= Edition::V3)?
        {
            return Err(Kind::Selector.error(NEXT_PAGE).because("next_page").of_field(&field.name));
        }
        whole_lists.push((field.name.clone(), len));
    }
    neighbours::headers::check((request, is_strict), &whole_lists, response, tape)
        .map_err(|error| beside_lists(&whole_lists, error))?;
    unmet.map_or(Ok(()), Err)?;
    let shows_body = request.fields().iter().any(|field| field.selector.part == Part::Body);
    let whole = &mut tape.open_other(&body.text.bytes);
    if template.is_strict() && shows_body {
        body.page.check_end(whole, request.is_fragment())?;
    } else if shows_body {
        body.walk.objections.extend(body.page.check_unbroken(whole).err());
    }
    if !reads_body {
        let mut reader = shows_body.then(|| body.page.reader(whole, Edition::LATEST));
        doubt = sharing::doubt((request, earlier), (response, edition), reader.as_mut())?;
    }
    match doubt {
        Some(error) if edition == Edition::LATEST => return Err(error),
        doubt => body.walk.objections.extend(doubt),
    }
    let is_tied = answers.iter().any(|answer| matches!(answer, Answer::Tied(..)));
    let problem = "the server compressed the body, so no field of it can equal a hidden hole";
    Kind::Selector.unless(!is_tied || response.codings.is_empty(), problem)?;
    Ok(Walked { outside, body, answers, counts })
}

/// The `error` of a bound, as it is if `field` reads only one page of a list and a further one could meet it.
fn of_one_page(field: &Field, error: Error) -> Error {
    if !(field.partial && field.sum) || field.has_upper_bound() {
        return error;
    }
    let problem = format!("{error} on this page. The list may go on, and the template reads no further page");
    Kind::Selector.error(problem).because("next_page")
}

/// The `error` of a neighbour, which beside `whole_lists` may be how the bank says that there is more.
fn beside_lists(whole_lists: &[(String, usize)], error: Error) -> Error {
    if whole_lists.is_empty() || error.reason != Some("neighbours") {
        return error;
    }
    let problem = format!("{error}. The list may go on, and the template can't add a further page");
    Kind::Selector.error(problem).because("neighbours")
}

/// Whether `field` says of every page that a list has no other matches.
pub(crate) fn is_whole(field: &Field, is_strict: bool) -> bool {
    let is_only = field.speaks_of_only_match() && !field.selector.ends_in_html();
    // The last item, or the lack of a first, is only as sure as the list's end.
    let needs_end = !field.any && field.selector.indices().any(|index| index < 0 || field.optional);
    !field.partial && ((field.all && field.selector.searches_list()) || (is_strict && (is_only || needs_end)))
}

/// Whether a row that the selector misses could get `field` past an upper bound. A lower bound is usually
/// about some rows, such as the credits.
fn gains_by_missed_row(field: &Field) -> bool {
    field.has_upper_bound() && field.all && !field.partial
}

const NO_MATCH: &str = "it matches nothing in the page";
const NEXT_PAGE: &str = "the page links to a next one or an earlier one, or hides whether it does, so this may not be the whole \
    list. Ask the bank for a page that has all of it, or if this page will do, give the field \"partial\": true";

/// Objects if `field` is picked from another row of a list than a field that was `picked` before. Two bounds
/// may be of different rows, since neither says whose amount it is.
fn check_row<'f>(
    field: &'f Field,
    pick: Pick,
    picked: &mut Vec<(&'f Field, Pick)>,
    reader: &mut Reader,
) -> Result<()> {
    let is_bound = |field: &Field| matches!(field.test, Test::Within(_));
    let mut earlier = picked.iter().filter(|(other, _)| !(is_bound(field) && is_bound(other)));
    if let Some((other, _)) = earlier.find(|(_, other)| pick.is_other_row(other)) {
        let problem = format_args!(
            "with any, this is taken from one row and {} from another. Use a filter that matches one row, or all",
            other.name
        );
        reader.object("rows", problem)?;
    }
    picked.push((field, pick));
    Ok(())
}

fn answer(template: &Template, field: &Field, matches: &[Match], reader: &mut Reader) -> Result<Answer> {
    // This protects the borrower, so only a prover checks it.
    Kind::Disclosure.unless(
        field.shows_skipped || !(reader.shows_skipped() && reader.tape().is_planning()),
        "its != skips rows of this page, and proving that shows the lender what those rows say. The template \
         must select with ==, or declare \"shows_skipped\": true, which the borrower is told",
    )?;
    if let Some(amount) = &field.shown_amount {
        let texts = matches.iter().map(|found| reader.amount_text(found, amount));
        return texts.collect::<Result<_>>().map(Answer::Shown);
    }
    match &field.test {
        // The rows that count may all be on a further page.
        Test::Within(_) if matches.is_empty() && !field.may_be_absent() => {
            Err(Kind::Selector.error(NO_MATCH).because("unmet"))
        }
        Test::Within(bounds) if field.sum => reader.bound_sum(matches, bounds).map(|()| Answer::Bounded),
        Test::Within(bounds) => {
            matches.iter().try_for_each(|found| reader.bound(found, bounds))?;
            Ok(Answer::Bounded)
        }
        Test::EqualsHole(name) => tie(template.hole(name), &matches[0], reader),
        Test::Show => {
            let values: Vec<_> = matches.iter().map(|found| reader.value(found)).collect::<Result<_>>()?;
            // These would pass for a name, and so mark an error's page as a customer's.
            if field.form == Some(TextForm::Name) && values.iter().any(Value::is_literal) {
                return Err(Kind::Selector.error("it is null or a flag, and so no name").because("form"));
            }
            // So would these, in a draft, which declares no form.
            let is_nothing = |it: &Value| it.text.trim().is_empty() || (it.is_literal() && it.text == "null");
            let needs_value = field.form.is_none() && field.members.is_empty() && !field.may_be_absent();
            if template.is_strict() && needs_value && values.iter().any(is_nothing) {
                let problem = "it is null or blank, as after a failed lookup. If a customer's page may have that, the \
                               template must say \"optional\": true or \"form\": \"text\"";
                return Err(Kind::Selector.error(problem).because("form"));
            }
            Ok(Answer::Shown(values.into_iter().map(|value| value.text).collect()))
        }
        Test::Equals(expected) => {
            let text = |value: Value| if value.equals(expected) { expected.clone() } else { value.text };
            matches
                .iter()
                .map(|found| reader.value(found).map(text))
                .collect::<Result<_>>()
                .map(Answer::Shown)
        }
    }
}

/// The matches that `field` means. There is one at least, unless it may be absent or is a sum.
pub(crate) fn select(field: &Field, pick: usize, reader: &mut Reader) -> Result<Vec<Match>> {
    let mut quantity = match (field.all, field.any, field.may_be_absent()) {
        (true, ..) => Quantity::All,
        (_, true, true) if matches(field, Quantity::Candidates, reader)?.is_empty() => Quantity::All,
        (_, true, _) => Quantity::Any(pick),
        (_, _, true) => Quantity::Optional,
        _ => Quantity::One,
    };
    if !field.all && is_whole(field, reader.is_strict()) {
        // Once their number is known to be right, the matches are read as all that there are.
        matches(field, quantity, reader)?;
        quantity = Quantity::All;
    }
    let matches = matches(field, quantity, reader)?;
    Kind::Selector.unless(!matches.is_empty() || field.may_be_absent() || field.sum, NO_MATCH)?;
    Ok(matches)
}

/// The matches of `field` that `quantity` means.
pub(crate) fn matches(field: &Field, quantity: Quantity, reader: &mut Reader) -> Result<Vec<Match>> {
    let mut matches = reader.select(&field.selector, quantity)?;
    let is_only = field.speaks_of_only_match() && !field.partial;
    if reader.is_strict() && (field.says_no_other() || is_only || is_whole(field, true)) {
        reader.record_scripts(&field.selector, &matches)?;
    }
    for found in &mut matches {
        (found.sign_inside, found.surroundings) = (field.sign_inside, field.surroundings.clone());
        found.rows = field.rows.clone();
        found.in_recorded_list = field.is_whole_list() && !field.list.is_empty();
    }
    Ok(matches)
}

pub(crate) fn tie(hole: &Hole, found: &Match, reader: &mut Reader) -> Result<Answer> {
    reader.check_surroundings(found)?;
    let range = reader.run(found)?;
    // Or two pages that each say `null` would be of one person.
    let is_bare = reader.raw(found)?.markup == Markup::Plain;
    let alphabet = if is_bare { hole.alphabet.numeric() } else { hole.alphabet };
    hole.check_length(range.len()).map_err(|error| Kind::Selector.error(error))?;
    if hole.shown {
        reader.tape().show(range.clone())?;
    }
    let known = reader.tape().known(range.clone());
    let problem = format_args!("its text isn't a value of {hole}, whose alphabet is here [{alphabet}]");
    Kind::Selector.unless(known.is_none_or(|text| alphabet.spells(text)), problem)?;
    Ok(match known.filter(|_| hole.shown) {
        Some(text) => Answer::Shown(vec![String::from_utf8_lossy(text).into_owned()]),
        None => Answer::Tied(range, alphabet),
    })
}
