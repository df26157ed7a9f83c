//! Putting a draft's questions to its author: at a terminal, or as a list for a script's author.

use std::io::BufRead;

use blindnotary_draft::{Answer, Answers, Beside, Difference, Question, Scope};

use super::differences;
use crate::{
    failure::Failure,
    output::{Output, escape},
};

const BESIDE: &str = "These stand beside your fields. Hold each one that could change what a field means, such as a \
    currency, a kind of account or a status. Free the others, since a borrower who lacks a held value is refused.";
const UNSHARED: &str = "Only one customer's page has these keys or words. Every borrower will get the \
    template, so keep those that are the bank's, and omit any that are the customer's own.";
/// The most characters shown of what a value would be held to.
const MAX_HELD: usize = 4096;

/// The names in one answer about what to hold, each with its text if it has one.
pub fn held(answer: &str) -> Vec<(String, Option<String>)> {
    match answer.split_once('=') {
        Some((name, text)) => vec![(name.trim().to_owned(), Some(text.to_owned()))],
        None => answer.split(',').map(|name| (name.trim().to_owned(), None)).collect(),
    }
}

/// The questions, with the flags that answer them.
pub fn for_script(questions: &[Question]) -> String {
    let mut paragraphs = Vec::new();
    for question in questions {
        if let Question::Choice { name, text, choices } = question {
            paragraphs.push(format!("{}\nAnswer with --set {}=ANSWER.", choice(text, choices), escape(name)));
        }
        if let Question::Doubt { rows, text } = question {
            paragraphs.push(format!(
                "{}\nIf that is what you mean, add --free {}.",
                doubt(rows, text),
                escape(&rows.name)
            ));
        }
    }
    if let Some(first) = places(questions).next() {
        let places =
            Vec::from_iter(places(questions).map(|it| differences::describe(it, |_, it| it.name.clone())));
        let how = "Answer with --harmless, --personal, --uncounted and --later, which take NAME,NAME. One personal text \
                   settles its whole place, and one uncounted text the others that go with it.";
        let how = if first.scope == Scope::Freedom {
            "Answer with --harmless and --uncounted, which take NAME,NAME."
        } else {
            how
        };
        paragraphs.push(format!("{}\n\n{}\n\n{how}", differences::meanings(first), places.join("\n")));
    }
    let (values, texts) = (values(questions), texts(questions));
    if !values.is_empty() {
        let how = "Answer with --hold NAME,NAME or --hold 'NAME=TEXT|OTHER', and with --free NAME,NAME or --free rest.";
        paragraphs.push(format!("{}\n{how}", table(&values)));
    }
    if !texts.is_empty() {
        let texts = String::from_iter(texts.iter().map(|text| format!("\n  {}", escape(text))));
        paragraphs
            .push(format!("{UNSHARED}{texts}\nAnswer with --keep and --omit, which take TEXT,TEXT or rest."));
    }
    format!("\n{}\n", paragraphs.join("\n\n"))
}

/// Adds what the author types to `answers`. A choice comes alone, since it may change the other questions.
pub fn ask(
    questions: &[Question],
    answers: &mut Answers,
    input: &mut impl BufRead,
    output: &Output,
) -> Result<(), Failure> {
    let mut prompt = |text: &str| {
        output.note(text);
        let line = input.lines().next().and_then(Result::ok);
        line.map(|line| line.trim().to_owned())
            .ok_or_else(|| Failure::usage("nothing is written while a question is open"))
    };
    if let Some(first) = places(questions).next() {
        if answers.variants.is_empty() || first.scope == Scope::Freedom {
            output.note(format_args!("\n{}", differences::meanings(first)));
        }
        // A row that doesn't count settles the other places in which it differs.
        let barred = |answers: &Answers| {
            answers.variants.values().filter(|it| matches!(it, Answer::Uncounted | Answer::Later)).count()
        };
        let before = barred(answers);
        for place in places(questions) {
            if barred(answers) == before {
                differences::ask(place, answers, &mut prompt)?;
            }
        }
        return Ok(());
    }
    if let Some(Question::Choice { name, text, choices }) =
        questions.iter().find(|it| matches!(it, Question::Choice { .. }))
    {
        let answer = prompt(&format!("\n{}", choice(text, choices)))?;
        answers.set.extend((!answer.is_empty()).then(|| (name.clone(), answer)));
        return Ok(());
    }
    if let Some(Question::Doubt { rows, text }) = questions.first() {
        let how = "Type `accept` if that is what you mean. Or type what to hold, as NAME,NAME or NAME=TEXT.";
        match prompt(&format!("\n{}\n{how}", doubt(rows, text)))?.as_str() {
            "" => {}
            "accept" => _ = answers.free.insert(rows.name.clone()),
            answer => answers.hold.extend(held(answer)),
        }
        answers.free.retain(|name| !answers.hold.contains_key(name));
        return Ok(());
    }
    let (values, texts) = (values(questions), texts(questions));
    if !texts.is_empty() {
        output.note(format_args!("\n{UNSHARED}"));
        for text in texts {
            match prompt(&format!("Keep {}? (y or n)", escape(&format!("{text:?}"))))?.as_str() {
                "y" | "yes" => answers.texts.insert(text.to_owned(), true),
                "n" | "no" => answers.texts.insert(text.to_owned(), false),
                _ => continue,
            };
        }
        return Ok(());
    }
    output.note(format_args!("\n{}", table(&values)));
    loop {
        let answer = prompt("Hold which? Type NAME,NAME or NAME=TEXT|OTHER, or `free` to free the rest.")?;
        if answer == "free" {
            break;
        }
        for (name, text) in held(&answer) {
            match values.iter().find(|it| it.name == name) {
                Some(value) if value.held.is_some() || text.is_some() => {
                    drop(answers.hold.insert(name, text))
                }
                Some(_) => {
                    output.note(escape(&format!("The customers don't share that, so type {name}=TEXT.")))
                }
                // A member of an object. The draft fails if it never applies this.
                None if name.contains('.') => drop(answers.hold.insert(name, text)),
                None => output.note(escape(&format!("Nothing here is called {name:?}."))),
            }
        }
    }
    answers.passed.extend(values.iter().map(|it| it.name.clone()));
    Ok(())
}

fn places(questions: &[Question]) -> impl Iterator<Item = &Difference> {
    questions.iter().filter_map(|it| if let Question::Difference(place) = it { Some(place) } else { None })
}

fn values(questions: &[Question]) -> Vec<&Beside> {
    questions
        .iter()
        .filter_map(|it| if let Question::Beside(value) = it { Some(value) } else { None })
        .collect()
}

fn texts(questions: &[Question]) -> Vec<&str> {
    questions
        .iter()
        .filter_map(|it| if let Question::Unshared { text } = it { Some(&**text) } else { None })
        .collect()
}

fn doubt(rows: &Beside, text: &str) -> String {
    let own = rows.values.iter().flatten().map(|row| format!("\n  You point at: {}", escape(row)));
    let others = rows.other_rows.iter().map(|row| format!("\n  The samples also have: {}", escape(row)));
    escape(text) + &String::from_iter(own.chain(others))
}

fn choice(text: &str, choices: &[(String, String)]) -> String {
    let lines = choices
        .iter()
        .map(|(answer, meaning)| format!("\n  {}", escape(&format!("{answer}  {meaning}")).trim_end()));
    escape(text) + &String::from_iter(lines)
}

/// Each value's name, what each customer has there, and what other rows have.
fn table(values: &[&Beside]) -> String {
    let width = values.iter().map(|it| it.name.chars().count()).max().unwrap_or(0);
    let mut lines = Vec::new();
    for Beside { name, values, other_rows, held } in values {
        let spell = |text: &str| if text.is_empty() { "(empty)" } else { text }.to_owned();
        let own = Vec::from_iter(values.iter().map(|it| spell(it.as_deref().unwrap_or("missing"))));
        let is_equal = own.len() > 1 && own.iter().all(|it| *it == own[0]);
        let shown = if is_equal { format!("{}  (every customer)", own[0]) } else { own.join("  /  ") };
        lines.push(format!("  {name:width$}  {shown}"));
        let others = Vec::from_iter(other_rows.iter().map(|it| spell(it))).join("  /  ");
        lines.extend((!others.is_empty()).then(|| format!("  {:width$}    in other rows: {others}", "")));
        // A shortened value may have lost what matters, such as a status at an object's end.
        let unseen = held.iter().filter(|_| own[0].ends_with('…'));
        lines.extend(unseen.map(|held| format!("  {:width$}    if held: {held:.MAX_HELD$}", "")));
    }
    BESIDE.to_owned() + &String::from_iter(lines.iter().map(|line| format!("\n{}", escape(line))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_value_that_could_be_held_is_shown_to_its_end() {
        let listed = |shown: &str, held: &str| {
            let (values, held) = (vec![Some(shown.to_owned()); 2], Some(held.to_owned()));
            table(&[&Beside { name: "funds.classes".into(), values, other_rows: Vec::new(), held }])
        };
        assert!(listed("row ic…", "row icon is-open").ends_with("if held: row icon is-open"));
        assert!(!listed("row", "row").contains("if held"));
    }

    #[test]
    fn at_a_terminal_a_doubt_is_accepted_only_by_its_own_word() {
        let rows =
            Beside { name: "funds.place".into(), values: vec![None], other_rows: Vec::new(), held: None };
        let questions = [Question::Doubt { rows, text: String::new() }];
        let freed = |typed: &str| {
            let mut answers = Answers { free: ["funds.heading".into()].into(), ..Answers::default() };
            assert!(ask(&questions, &mut answers, &mut typed.as_bytes(), &Output::new(false)).is_ok());
            Vec::from_iter(answers.free)
        };
        assert_eq!(freed("\n"), ["funds.heading"]);
        assert_eq!(freed("accept\n"), ["funds.heading", "funds.place"]);
        assert!(freed("funds.heading\n").is_empty());
    }

    #[test]
    fn at_a_terminal_only_a_typed_word_frees_a_value() {
        let value = |name: &str, held: Option<&str>| {
            let (values, other_rows) = (vec![None], Vec::new());
            Question::Beside(Beside { name: name.into(), values, other_rows, held: held.map(Into::into) })
        };
        let questions =
            [value("kind", None), value("currency", Some("USD")), value("memo", None), value("rest", None)];
        let answer = |typed: &str| {
            let mut answers = Answers::default();
            ask(&questions, &mut answers, &mut typed.as_bytes(), &Output::new(false)).ok().map(|()| answers)
        };
        assert!(answer("currency\n\n\n").is_none());
        let answers = answer("curency\nmemo\ncurrency\nkind=A|B\nproduct.type\nfree\n").unwrap();
        assert_eq!(
            answers.hold,
            [("currency".into(), None), ("kind".into(), Some("A|B".into())), ("product.type".into(), None)]
                .into()
        );
        assert!(answers.passed.contains("memo") && answers.free.is_empty());
    }
}
