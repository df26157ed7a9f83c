//! Drafts from two customers' pages, against other customers' pages and misleading ones.

mod answers;
mod calendars;
mod charsets;
mod freedoms;
mod headers;
mod json;
mod limits;
mod misleading;
mod ordinary;
mod outlines;
mod periods;
mod picks;
mod properties;
mod redrafts;
mod repeated;
mod rulings;
mod shared;
mod spellings;
mod unshared;
mod upgrades;
mod whole;

use blindnotary_draft::{Answer, Answers, Draft, Kind, Pointer, Question, Sample, Scope, Step};
use blindnotary_shape::Page;
use blindnotary_template::Template;

/// 10 January 2027.
const NOW_MS: u64 = 1_799_539_200_000;
const JSON: &str = "application/json";
const HTML: &str = "text/html";
/// After `harmless`, leaves each freedom of an outline open.
const ASKED: &str = "only when told";
/// What parts a sample's pages.
const NEXT_PAGE: char = '\x0c';
const ONE_REQUEST: &str = r#"{"version": 4, "requests": [{"url": "https://bank.example/"}]}"#;

#[derive(Debug)]
enum Outcome {
    Wrote(String),
    Asks(Vec<Question>),
    Fails(String),
}

fn head(content_type: &str) -> Vec<u8> {
    format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\n\r\n").into_bytes()
}

/// Drafts from `bodies`. `said` has the author's flags without their dashes, with `; ` between them.
/// A variant of an outline is called by a part of its text, and a freedom by `freedom` and a part of its. Any other
/// freedom is harmless, unless the author says [`ASKED`]. An outline's texts are confirmed, unless they say `confirms`.
fn draft(content_type: &str, bodies: &[&str], said: &str) -> Outcome {
    let bodies = Vec::from_iter(bodies.iter().map(|it| it.as_bytes()));
    draft_file(ONE_REQUEST, content_type, &[&bodies], said)
}

/// Like [`draft`], for a `file` that may have several requests. Each has its own `bodies`.
fn draft_file(file: &str, content_type: &str, bodies: &[&[&[u8]]], said: &str) -> Outcome {
    draft_responses(file, &[head(content_type)], bodies, said)
}

/// Like [`draft_file`]. The customers take turns in having these `heads`.
fn draft_responses(file: &str, heads: &[Vec<u8>], bodies: &[&[&[u8]]], said: &str) -> Outcome {
    let mut answers = Answers::default();
    let (mut pointers, mut link, mut variants, mut of) = (Vec::new(), None, Vec::new(), None);
    for (flag, rest) in said.split("; ").filter_map(|it| it.split_once(' ')) {
        let (name, text) = rest.split_once('=').map_or((rest, None), |it| (it.0, Some(it.1.to_owned())));
        let name = name.to_owned();
        let kinds = [Kind::Name, Kind::Text, Kind::Id, Kind::Word, Kind::Date, Kind::Amount];
        match flag {
            "link" => link = Some(name),
            "of" => of = Some(if name == "above" { "2" } else { "1" }),
            "typed" => _ = answers.variants.insert(name, Answer::Personal),
            "silent" => variants.push((rest, None)),
            "confirms" => {}
            "hold" => _ = answers.hold.insert(name, text),
            "free" => _ = answers.free.insert(name),
            "keep" => _ = answers.keep.insert(name),
            "omit" => _ = answers.omit.insert(name),
            "skip" => _ = answers.skip.insert(name),
            "harmless" | "personal" | "uncounted" | "later" => {
                variants.push((rest, flag.parse::<Answer>().ok()))
            }
            "set" => _ = answers.set.insert(name, text.unwrap()),
            _ => {
                let kind = kinds.into_iter().find(|it| it.to_string() == flag).unwrap();
                pointers.push(Pointer { name, kind, text: text.unwrap() });
            }
        }
    }
    let confirms = !said.contains("confirms ");
    let mut draft = Draft::new(file, pointers, link.as_deref(), NOW_MS).unwrap();
    for (request, bodies) in bodies.iter().enumerate() {
        let samples = Vec::from_iter(bodies.iter().zip(heads.iter().cycle()).map(|(body, head)| {
            let mut pages = body.split(|&byte| byte == NEXT_PAGE as u8);
            let page = Page { head: &head[..], body: pages.next().unwrap(), cursor: b"" };
            Sample { later: pages.collect(), ..page.into() }
        }));
        loop {
            match draft.shape(request, &samples, &answers) {
                Ok(Step::Done(_)) => break,
                Ok(Step::Asks(questions)) if answer(&questions, (&variants, of), &mut answers) => {}
                Ok(Step::Asks(questions)) if confirms && questions.iter().any(is_about_texts) => {
                    answers.free.insert("texts".to_owned());
                }
                Ok(Step::Asks(questions)) => return Outcome::Asks(questions),
                Err(error) => return Outcome::Fails(error.to_string()),
            }
        }
    }
    match draft.close(&answers) {
        Ok(Ok(_)) => {}
        Ok(Err(questions)) => return Outcome::Asks(questions),
        Err(error) => return Outcome::Fails(error.to_string()),
    }
    draft.finish(&answers).map_or_else(|error| Outcome::Fails(error.to_string()), Outcome::Wrote)
}

fn is_about_texts(question: &Question) -> bool {
    matches!(question, Question::Doubt { rows, .. } if rows.name == "texts")
}

/// Answers about each variant that has one of these `texts`, and says whether any is new. None has a planted text.
/// Whatever stands between rows speaks `of` those that this answer says.
fn answer(
    questions: &[Question],
    (texts, of): (&[(&str, Option<Answer>)], Option<&str>),
    answers: &mut Answers,
) -> bool {
    let before = answers.variants.len() + answers.set.len();
    for question in questions {
        if let Question::Choice { name, .. } = question {
            answers.set.extend(of.filter(|_| name.ends_with(".of")).map(|it| (name.clone(), it.to_owned())));
        }
        let Question::Difference(difference) = question else { continue };
        for variant in &difference.variants {
            let text = if variant.text.is_empty() { "(nothing)" } else { &variant.text };
            let is_freedom = difference.scope == Scope::Freedom;
            let is_named = |part: &str| match part.strip_prefix("freedom") {
                Some(part) => is_freedom && text.contains(part.trim()),
                None => !is_freedom && text.contains(part),
            };
            let answer = texts.iter().find(|it| is_named(it.0) && !text.to_lowercase().contains("qzx"));
            let granted = (is_freedom && texts.iter().all(|it| it.0 != ASKED)).then_some(Answer::Harmless);
            let answer = answer.map_or(granted, |it| it.1);
            answers.variants.extend(answer.map(|it| (variant.name.clone(), it)));
        }
    }
    answers.variants.len() + answers.set.len() > before
}

impl Outcome {
    /// Checks that the template compiles, accepts each of `honest`, and accepts none of `misleading`.
    #[track_caller]
    fn judge(&self, honest: &[&str], misleading: &[&str]) {
        let Self::Wrote(text) = self else { panic!("{self:#?}") };
        let template = Template::parse(text).unwrap();
        template.check_rules().unwrap();
        let head = head(template.requests()[0].page_type().unwrap());
        for (body, is_honest) in
            honest.iter().map(|it| (it, true)).chain(misleading.iter().map(|it| (it, false)))
        {
            let picked = template.shape().unwrap().pick(&[vec![Page {
                head: &head,
                body: body.as_bytes(),
                cursor: b"",
            }]]);
            assert_eq!(picked.is_ok(), is_honest, "{picked:?}\n{body}\n{text}");
        }
    }

    /// Whether the template accepts this response.
    #[track_caller]
    fn accepts(&self, head: &[u8], body: &[u8]) -> bool {
        let Self::Wrote(text) = self else { panic!("{self:#?}") };
        Template::parse(text)
            .unwrap()
            .shape()
            .unwrap()
            .pick(&[vec![Page { head, body, cursor: b"" }]])
            .is_ok()
    }

    /// The names of the questions, and the texts of the open variants.
    #[track_caller]
    fn asked(&self) -> Vec<&str> {
        let Self::Asks(questions) = self else { panic!("{self:#?}") };
        let names = questions.iter().flat_map(|question| match question {
            Question::Choice { name, .. } | Question::Unshared { text: name } => vec![name.as_str()],
            Question::Beside(beside) | Question::Doubt { rows: beside, .. } => vec![beside.name.as_str()],
            Question::Difference(it) => {
                it.variants.iter().filter(|it| it.is_open).map(|it| it.text.as_str()).collect()
            }
        });
        names.collect()
    }

    /// Checks that the draft's last step asks about `name`, and shows a row with these `words`.
    #[track_caller]
    fn doubts(&self, name: &str, words: &str) {
        let is_it = |question: &Question| matches!(question, Question::Doubt { rows, .. } if rows.name == name && rows.other_rows.concat().contains(words));
        assert!(matches!(self, Self::Asks(questions) if questions.iter().any(is_it)), "{self:#?}");
    }

    #[track_caller]
    fn fails(&self, words: &str) {
        assert!(matches!(self, Self::Fails(cause) if cause.contains(words)), "{self:#?}");
    }
}
