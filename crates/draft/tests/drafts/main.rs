//! Drafts from two customers' pages, against other customers' pages and misleading ones.

mod answers;
mod calendars;
mod charsets;
mod clean;
mod headers;
mod json;
mod known_issues;
mod layouts;
mod limits;
mod markup;
mod misleading;
mod ordinary;
mod picks;
mod redrafts;
mod repeated;
mod shared;
mod signs;
mod spellings;
mod surroundings;
mod titles;
mod unseen;
mod unshared;
mod upgrades;

use blindnotary_draft::{Answers, Draft, Kind, Pointer, Question, Step};
use blindnotary_shape::{Page, Unmet};
use blindnotary_template::Template;

/// 10 January 2027.
const NOW_MS: u64 = 1_799_539_200_000;
const JSON: &str = "application/json";
const HTML: &str = "text/html";
const ONE_REQUEST: &str = r#"{"version": 3, "requests": [{"url": "https://bank.example/"}]}"#;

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
    let (mut pointers, mut link) = (Vec::new(), None);
    for (flag, rest) in said.split("; ").filter_map(|it| it.split_once(' ')) {
        let (name, text) = rest.split_once('=').map_or((rest, None), |it| (it.0, Some(it.1.to_owned())));
        let name = name.to_owned();
        let kinds = [Kind::Name, Kind::Text, Kind::Id, Kind::Word, Kind::Date, Kind::Amount];
        match flag {
            "link" => link = Some(name),
            "hold" => _ = answers.hold.insert(name, text),
            "free" => _ = answers.free.insert(name),
            "keep" => _ = answers.keep.insert(name),
            "omit" => _ = answers.omit.insert(name),
            "set" => _ = answers.set.insert(name, text.unwrap()),
            _ => {
                let kind = kinds.into_iter().find(|it| it.to_string() == flag).unwrap();
                pointers.push(Pointer { name, kind, text: text.unwrap() });
            }
        }
    }
    let mut draft = Draft::new(file, pointers, link.as_deref(), NOW_MS).unwrap();
    for (request, bodies) in bodies.iter().enumerate() {
        let pages = Vec::from_iter(bodies.iter().zip(heads.iter().cycle()).map(|(&body, head)| Page {
            head: &head[..],
            body,
            cursor: b"",
        }));
        match draft.shape(request, &pages, &answers) {
            Ok(Step::Done(_)) => {}
            Ok(Step::Asks(questions)) => return Outcome::Asks(questions),
            Err(error) => return Outcome::Fails(error.to_string()),
        }
    }
    draft.finish(&answers).map_or_else(|error| Outcome::Fails(error.to_string()), Outcome::Wrote)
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

    /// The names for which a proof of this HTML would have the verdict `changed`.
    #[track_caller]
    fn new_names(&self, body: &str) -> Vec<String> {
        let Self::Wrote(text) = self else { panic!("{self:#?}") };
        let page = Page { head: &head(HTML)[..], body: body.as_bytes(), cursor: b"" };
        match Template::parse(text).unwrap().shape().unwrap().pick(&[vec![page]]) {
            Err(Unmet::NewNames(names)) => names.into_iter().map(|new| new.name).collect(),
            other => panic!("{other:?}"),
        }
    }

    /// Whether a borrower with this page is told that it has changed, and can report that.
    #[track_caller]
    fn departs(&self, content_type: &str, body: &str) -> bool {
        let Self::Wrote(text) = self else { panic!("{self:#?}") };
        let page = Page { head: &head(content_type)[..], body: body.as_bytes(), cursor: b"" };
        Template::parse(text).unwrap().shape().unwrap().departure(&[vec![page]]).is_some()
    }

    /// The names of the questions.
    #[track_caller]
    fn asked(&self) -> Vec<&str> {
        let Self::Asks(questions) = self else { panic!("{self:#?}") };
        let names = questions.iter().map(|question| match question {
            Question::Choice { name, .. } | Question::Unshared { text: name } => name.as_str(),
            Question::Beside(beside) | Question::Doubt { rows: beside, .. } => &beside.name,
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
