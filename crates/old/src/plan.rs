//! Planning a proof from the stored capture of a template of version 3 or earlier.

use blindnotary_page::{Edition, Match, Quantity, Reader};
use blindnotary_template::{Field, Request, Template, Test, Values, shape};
use zeroize::Zeroizing;

use crate::{
    Choices, Disclosure, Draft, HeadStart, Pages, Recording, Redirected, answers,
    claim::{Claim, TemplateClaim, for_sessions},
    error::{Kind, Result},
    evidence::{Evidence, Texts},
    groups,
    http::{Header, Response, Responses},
    link::LinkForm,
    policy::OfSelectors,
    selection::consent::{self, Private},
    selection::disclosure::show_harmless,
    tape::{Effort, Tape},
    view::Fetch,
};

/// A capture's sessions, and the indexes of the requests that each carries.
type Sessions<'a> = (&'a [&'a Recording], &'a [Vec<usize>]);

/// Checks that a session got the pages that the template's requests in `group` expect, and sets each hole that a page
/// gives. It judges no bound. Tests make sessions of every version with it, and the client uses [`Pages`].
pub fn learn(recording: &Recording, template: &Template, group: &[usize], values: &mut Values) -> Result<()> {
    if let Some(mut pages) = Pages::new(template) {
        pages.add_session(group, recording)?;
        return pages.learn(group, values);
    }
    let texts = recording.decrypt()?;
    for (position, page) in pages(template, group, &texts)?.iter().enumerate() {
        picks(template, group[position], (page, texts.data()), &Choices::default(), values)?;
    }
    Ok(())
}

/// The layout of each response to a session's `group`. Nothing that this looks at is disclosed.
fn pages(template: &Template, group: &[usize], texts: &Texts) -> Result<Vec<Response>> {
    let has_marker = template.locate(group, &texts.request, None)?.has_marker;
    let pipeline = groups::pipeline(template, group, has_marker);
    Ok(pipeline.walk(&mut Tape::open(texts.data()), texts.closed)?.pages)
}

/// The text of every match of a field, for the borrower to pick from.
pub fn candidates(template: &Template, (recordings, groups): Sessions, field: &str) -> Result<Vec<String>> {
    let fetches = groups::fetches(template, groups, recordings.len(), Kind::Usage)?;
    let found = fetches.iter().find_map(|fetch| {
        let request = &template.requests()[fetch.request];
        Some((fetch, request, request.fields().iter().find(|it| it.name == field)?))
    });
    let (fetch, request, field) =
        found.ok_or_else(|| Kind::Usage.error(format!("the template has no field {field}")))?;
    let session = recordings[fetch.session].decrypt()?;
    let page = &pages(template, &groups[fetch.session], &session)?[fetch.position];
    let mut texts = Vec::new();
    read_openly(request, (page, session.data()), &mut |reader| {
        let matches = answers::matches(field, Quantity::Candidates, reader)?;
        texts = matches.iter().map(|found| reader.text(found)).collect::<Result<_>>()?;
        Ok(())
    })?;
    Ok(texts)
}

/// Makes all of the proof of a stored capture but its attestations.
pub fn draft(
    head_start: HeadStart,
    template: &Template,
    (recordings, groups): Sessions,
    (earlier, choices): (&[Redirected], &Choices),
) -> Result<Draft> {
    if template.shape().is_none() {
        let (claim, private) = plan(template, recordings, groups, choices)?;
        let mut reading = claim.read()?;
        consent::check(&mut reading.contents, &private, choices.given())?;
        let mut draft = reading.prove(head_start, (claim.unsigned(), claim.into_sessions()), recordings)?;
        draft.rules = Some(Box::new(OfSelectors { has_split_relations: false }));
        return Ok(draft);
    }
    let draft = |head_start: HeadStart, template: &Template| {
        Draft::of_template(head_start, template, (recordings, groups), (earlier, choices), |_| {})
    };
    draft(head_start, template).or_else(|error| {
        // An older capture still gives the proof that it gave, unless a lender would take that for valid.
        let is_old = recordings.iter().all(|it| it.statement.version() <= 5);
        let in_format_5 = template.in_edition(shape::Edition::V5);
        let in_format_5 = in_format_5.filter(|_| is_old && template.check_format_5().is_err());
        let is_stricter = template.shape().is_some_and(shape::Shape::is_stricter_than_format_6);
        match in_format_5.or(template.in_edition(shape::Edition::V6).filter(|_| is_stricter)) {
            Some(older) => {
                draft(HeadStart::default(), &older).map_err(|older| if is_stricter { error } else { older })
            }
            None => Err(error),
        }
    })
}

/// The claim that sessions meet a template of version 1 or 2, and what only its prover knows.
pub fn plan(
    template: &Template,
    recordings: &[&Recording],
    groups: &[Vec<usize>],
    choices: &Choices,
) -> Result<(Claim, Private)> {
    let fetches = groups::fetches(template, groups, recordings.len(), Kind::Usage)?;
    let template = &for_sessions(template.clone(), recordings.iter().map(|recording| &recording.statement));
    choices.check_picks(template)?;
    let texts: Vec<Texts> = recordings.iter().map(|recording| recording.decrypt()).collect::<Result<_>>()?;
    let mut values = Values::default();
    for (group, texts) in groups.iter().zip(&texts) {
        for filling in template.locate(group, &texts.request, None)?.fillings.concat() {
            let Some(hole) = filling.hole.filter(|hole| !hole.fresh) else { continue };
            let value = String::from_utf8_lossy(&texts.request[filling.range]);
            let agrees = values.get(&hole.name).is_none_or(|other| other == value);
            Kind::Request.unless(agrees, format_args!("the requests have different values for {hole}"))?;
            values.set(&hole.name, &value);
        }
    }
    let layouts = groups.iter().zip(&texts).map(|(group, texts)| pages(template, group, texts));
    let layouts: Vec<_> = layouts.collect::<Result<_>>()?;
    let mut by_position: Vec<_> = groups.iter().map(|group| vec![Vec::new(); group.len()]).collect();
    for &Fetch { request, session, position } in &fetches {
        let page = (&layouts[session][position], texts[session].data());
        by_position[session][position] = picks(template, request, page, choices, &mut values)?;
    }
    let mut private = Private::default();
    let sessions = groups.iter().zip(recordings).zip(&texts).zip(&by_position);
    let sessions = sessions.enumerate().map(|(session, (((group, recording), texts), picks))| {
        evidence(template, (session, group), recording, texts, picks, &mut private)
    });
    let claim = TemplateClaim {
        template: template.to_json(),
        sessions: sessions.collect::<Result<_>>()?,
        picks: fetches.iter().map(|fetch| by_position[fetch.session][fetch.position].clone()).collect(),
        edition: Edition::LATEST,
    };
    private.secrets.add_holes(template, &values);
    let is_separate = groups == template.separate_groups();
    Ok((if is_separate { Claim::Template(claim) } else { Claim::Pipelined(claim, groups.to_vec()) }, private))
}

/// Hides all of one session that a verifier can do without.
fn evidence(
    template: &Template,
    (session, group): (usize, &[usize]),
    recording: &Recording,
    texts: &Texts,
    picks: &[Vec<u32>],
    private: &mut Private,
) -> Result<Evidence> {
    let requests = groups::requests(template, group);
    let located = template.locate(group, &texts.request, None)?;
    let mut in_request = Vec::new();
    for filling in located.fillings.concat() {
        let value = &texts.request[filling.range.clone()];
        match filling.hole {
            Some(hole) if hole.fresh => private.secrets.add_hole(template, &hole.name, value),
            Some(_) => {}
            None => {
                private.secrets.add_cookie(&Zeroizing::new([filling.name.as_bytes(), b"=", value].concat()))
            }
        }
        in_request.extend(filling.hole.is_none_or(|hole| !hole.shown).then_some(filling.range));
    }
    let mut tape = Tape::planning(texts.data());
    let pipeline = groups::pipeline(template, group, located.has_marker);
    let Responses { pages, marker } = pipeline.walk(&mut tape, texts.closed)?;
    for (position, ((&request, response), picks)) in requests.iter().zip(&pages).zip(picks).enumerate() {
        answers::walk(
            template,
            (request, &requests[..position]),
            (picks, Edition::LATEST),
            response,
            &mut tape,
        )?;
        show_harmless(response, &mut tape)?;
        for Header { value, .. } in dispositions(response) {
            // The file's name, which follows, may be the customer's.
            let len = texts.data()[value.clone()].iter().take_while(|&&byte| byte != b';').count();
            tape.show(value.start..value.start + len)?;
        }
        private.add_response((session, position), response, texts.data());
    }
    marker.iter().try_for_each(|response| show_harmless(response, &mut tape))?;
    recording.evidence(texts, &in_request, &tape.hidden())
}

fn dispositions(response: &Response) -> impl Iterator<Item = &Header> {
    response.head.headers.iter().filter(|header| header.is("content-disposition"))
}

/// A response's layout, and the stream in which it lies.
pub(super) type Page<'a> = (&'a Response, &'a [u8]);

/// Lets `read` see the whole body. Nothing that it looks at is disclosed.
pub(super) fn read_openly(
    request: &Request,
    (response, stream): Page,
    read: &mut dyn FnMut(&mut Reader) -> Result<()>,
) -> Result<()> {
    let mut tape = Tape::open(stream);
    answers::check_status(request, response)?;
    // A missing field says more of a login page than its type does, so that error comes first.
    Disclosure::body().fields()?.walk_response_and(response, &mut tape, Some(read))?;
    let dispositions: Vec<_> =
        dispositions(response).map(|header| header.text(&mut tape)).collect::<Result<_>>()?;
    request.check_response_kind(&response.content_types, &dispositions)
}

/// The most combinations of picks that are tried.
const MAX_TRIES: usize = 1024;

/// Finds each field, and says which match is meant. The holes that fields equal join `values`.
pub(super) fn picks(
    template: &Template,
    index: usize,
    page: Page,
    choices: &Choices,
    values: &mut Values,
) -> Result<Vec<u32>> {
    let fitting = fitting_choices(template, index, page, choices, values);
    first_picks(template, index, page, fitting.as_ref().unwrap_or(choices), values)
}

/// `choices` with the first picks for which the page meets all of the template, if any are open. A match that passes
/// its field's own test may still be in a row of another currency, or in another row than a second pick.
fn fitting_choices(
    template: &Template,
    index: usize,
    page: Page,
    choices: &Choices,
    values: &Values,
) -> Option<Choices> {
    let request = &template.requests()[index];
    let is_open = |field: &Field| field.any && !choices.picks.contains_key(&field.name);
    request.fields().iter().any(is_open).then_some(())?;
    let mut candidates = Vec::new();
    let mut read = |reader: &mut Reader| {
        reader.set_strict(template.is_strict());
        for field in request.fields() {
            let mut passing = Vec::from_iter(choices.picks.get(&field.name).copied());
            if is_open(field) {
                passing.extend(passing_matches(field, values, reader).take(MAX_TRIES));
            }
            candidates.push(if passing.is_empty() { vec![0] } else { passing });
        }
        Ok(())
    };
    read_openly(request, page, &mut read).ok()?;
    let count = candidates.iter().fold(1, |count, all| MAX_TRIES.min(count * all.len()));
    let effort = Effort::default();
    (0..count).filter(|_| count > 1).take_while(|_| effort.left() > 0).find_map(|mut number| {
        let picks = Vec::from_iter(candidates.iter().map(|all| {
            let pick = all[number % all.len()];
            number /= all.len();
            pick as u32
        }));
        let tape = &mut Tape::open(page.1).charging(&effort);
        answers::walk(template, (request, &[]), (&picks, Edition::LATEST), page.0, tape).ok()?;
        let named =
            request.fields().iter().zip(picks).map(|(field, pick)| (field.name.clone(), pick as usize));
        Some(Choices { picks: named.collect(), ..Choices::default() })
    })
}

/// The indices of the matches of `field` that pass its own test.
fn passing_matches(field: &Field, values: &Values, reader: &mut Reader) -> impl Iterator<Item = usize> {
    let known = field.hole().and_then(|name| values.get(name));
    let matches = answers::matches(field, Quantity::Candidates, reader).unwrap_or_default();
    let mut passes = move |found: &Match| match (&field.test, known) {
        (Test::Within(bounds), _) => {
            // A pattern is compared with every row, so only an amount that is within the bounds is held to it.
            let mut alone = found.clone();
            (alone.in_recorded_list, alone.surroundings) = (true, Default::default());
            (found.surroundings.is_empty() || reader.bound(&alone, bounds).is_ok())
                && reader.bound(found, bounds).is_ok()
        }
        (Test::Equals(expected), _) => reader.value(found).is_ok_and(|it| it.equals(expected)),
        (_, Some(value)) => reader.value(found).is_ok_and(|it| it.equals(value)),
        (_, None) => true,
    };
    matches.into_iter().enumerate().filter_map(move |(index, found)| passes(&found).then_some(index))
}

/// Like [`picks`], where an open pick is the first match that passes its field's own test.
fn first_picks(
    template: &Template,
    index: usize,
    page: Page,
    choices: &Choices,
    values: &mut Values,
) -> Result<Vec<u32>> {
    let request = &template.requests()[index];
    let mut picks = Vec::new();
    read_openly(request, page, &mut |reader| {
        reader.set_strict(template.is_strict());
        for field in request.fields() {
            let pick = field.selector.is_in_body().then(|| pick(template, field, choices, values, reader));
            picks.push(pick.transpose().map_err(|error| error.of_field(&field.name))?.unwrap_or(0) as u32);
        }
        Ok(())
    })?;
    Ok(picks)
}

fn pick(
    template: &Template,
    field: &Field,
    choices: &Choices,
    values: &mut Values,
    reader: &mut Reader,
) -> Result<usize> {
    let known = field.hole().and_then(|name| values.get(name));
    let mut pick = choices.picks.get(&field.name).copied();
    if pick.is_none() && field.any {
        pick = passing_matches(field, values, reader).next();
    }
    let pick = pick.unwrap_or(0);
    let matches = answers::select(field, pick, reader)?;
    if let Some(hole) = field.hole().map(|name| template.hole(name)) {
        answers::tie(hole, &matches[0], reader)?;
        // The verifier compares these very bytes, which lack the white space around an element's text.
        let range = reader.run(&matches[0])?;
        let text = String::from_utf8_lossy(reader.tape().show(range)?).into_owned();
        if known.is_some_and(|value| value != text) {
            let problem =
                format!("it isn't what {hole} is elsewhere, so the page is of another account or person");
            return Err(Kind::Selector.error(problem).because("link"));
        }
        LinkForm::of(template, &hole.name).map_or(Ok(()), |form| form.check(&text))?;
        values.set(&hole.name, &text);
    }
    Ok(pick)
}
