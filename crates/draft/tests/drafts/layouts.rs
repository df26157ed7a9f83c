//! Pages that are put together from common parts, and drafted by an author who knows what they mean.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{HTML, Outcome, Question, draft};

const NAMES: [&str; 7] = [
    "<header><span class=user>NAME</span></header>",
    "<div class=card><p>Holder: NAME</p></div>",
    "<h1>Holder NAME</h1>",
    "<table><tr><th>Holder</th><td>NAME</td></tr><tr><th>Adviser</th><td>Max Moor</td></tr></table>",
    "<dl class=card><dt>Holder</dt><dd>NAME</dd><dt>Adviser</dt><dd>Max Moor</dd></dl>",
    "<section class=box><div class=card><p>Holder: <b>NAME</b></p></div></section>",
    "<nav><ul><li><a href=/>Home</a></li><li id=me>NAME</li></ul></nav>",
];
/// A list, and one of its rows.
const LISTS: [(&str, &str); 7] = [
    ("<table><tr><th>Account</th><th>Balance</th></tr>ROWS</table>", "<tr><td>NUMBER</td><td>SUM</td></tr>"),
    (
        "<table class='table wide'><thead><tr><td>Account<td>Balance<td></thead><tbody>ROWS</tbody></table>",
        "\n<tr class=STRIPE data-id=NUMBER><td><a href=/a/NUMBER>NUMBER</a><td class=end><span>SUM</span><td>",
    ),
    ("<table>ROWS</table>", "<tr><th>NUMBER</th><td>SUM</td><td><i class=icon></i></td></tr>"),
    ("<ul class=list>ROWS</ul>", "<li class=STRIPE><span>NUMBER</span> <span>Balance: SUM</span></li>"),
    ("<div class=list>ROWS</div>", "<div class=card><div>NUMBER</div><div class=sum>SUM</div></div>"),
    ("<div class=card>ROWS</div>", "<p><span>NUMBER</span><b>SUM</b></p>\n"),
    ("<dl>ROWS</dl>", "<dt>NUMBER</dt><dd>SUM</dd>"),
];
const SECTIONS: [&str; 6] = [
    "<h2>KIND</h2>LIST",
    "<section id=KIND>LIST</section>",
    "<section class='box KIND'>LIST</section>",
    "<div class=card><div class=top><h3>Your <b>KIND</b></h3></div>LIST<a href=/more>More</a></div>",
    "<div class=KIND><h2>KIND</h2><p>As of today</p>LIST</div>",
    "<fieldset class=KIND>LIST</fieldset>",
];
const FRAMES: [&str; 3] = [
    "<html><body>WHO WHAT</body></html>",
    "<!doctype html><html lang=en><body class=home><main>WHO<div class=row>WHAT</div></main></body></html>",
    "<html><div id=app><div class=box>WHAT</div><div class=box>WHO</div></div></html>",
];

/// The doubts about what no sample has, or about other kinds of account, that the author accepts.
const ACCEPTED: [&str; 5] = [".unread", ".unheld", ".depth", ".around", ".other_amounts"];

struct Layout([&'static str; 5]);

impl Layout {
    fn new(random: &mut StdRng) -> Self {
        let (list, row) = LISTS.choose(random).unwrap();
        let [frame, name, section] =
            [&FRAMES[..], &NAMES, &SECTIONS].map(|parts| *parts.choose(random).unwrap());
        Self([frame, name, section, list, row])
    }

    fn page(&self, holder: &str, savings: &[&str], loans: &[&str]) -> String {
        let [frame, name, section, list, row] = self.0;
        let row = |(index, sum): (usize, &&str)| {
            let number = (1000 * holder.len() + index).to_string();
            row.replace("NUMBER", &number).replace("STRIPE", ["odd", "even"][index % 2]).replace("SUM", sum)
        };
        let sections = [("savings", savings), ("loans", loans)].into_iter().filter(|it| !it.1.is_empty());
        let sections = sections.map(|(kind, sums)| {
            let list = list.replace("ROWS", &String::from_iter(sums.iter().enumerate().map(row)));
            section.replace("KIND", kind).replace("LIST", &list)
        });
        frame.replace("WHO", &name.replace("NAME", holder)).replace("WHAT", &String::from_iter(sections))
    }
}

/// Drafts as an author who takes a row with its label or number, and holds whatever has one of these `words`.
fn drafted(pages: &[&str], said: &str, words: [&str; 3]) -> Outcome {
    let mut said = format!("name holder=Ann Lee; {said}");
    let matters = |text: &str| words.iter().any(|word| text.contains(word));
    loop {
        let questions = match draft(HTML, pages, &said) {
            Outcome::Asks(questions) => questions,
            outcome => return outcome,
        };
        said.extend(questions.iter().map(|question| match question {
            Question::Choice { name, choices, .. } => {
                let labelled = choices.iter().find(|it| it.1.contains("Holder") || it.1.contains("700"));
                format!("; set {name}={}", labelled.or(choices.first()).map_or("1", |it| &it.0))
            }
            Question::Beside(it) if it.held.as_deref().is_some_and(matters) => format!("; hold {}", it.name),
            Question::Doubt { rows, .. } if ACCEPTED.iter().all(|it| !rows.name.ends_with(it)) => {
                format!("; hold {}", rows.name)
            }
            Question::Beside(it) | Question::Doubt { rows: it, .. } => format!("; free {}", it.name),
            Question::Unshared { .. } => "; keep rest".to_owned(),
        }));
    }
}

#[test]
fn savings_count_and_loans_do_not_whether_or_not_the_samples_have_loans() {
    let mut random = StdRng::seed_from_u64(55);
    for _ in 0..24 {
        let layout = Layout::new(&mut random);
        let loans = &["$300.00"][..random.random_range(0..2)];
        let pages = [
            &*layout.page("Ann Lee", &["$6,000.50", "$20.00"], loans),
            &layout.page("Bob", &["$7.00"], loans),
        ];
        println!("{}", pages[0]);
        drafted(&pages, "amount funds=$6,000.50; set funds.at_least=5000", ["savings", "Balance", "Holder"])
            .judge(
                &[
                    &layout.page("Cy", &["$1.00", "$9,000.00"], &["$5.00"]),
                    &layout.page("Cy", &["$5,000.00"], &[]),
                ],
                &[&layout.page("Cy", &["$1.00"], &["$9,000.00"]), &layout.page("Cy", &[], &["$9,000.00"])],
            );
    }
}

#[test]
fn a_limit_counts_every_loan_and_no_savings() {
    let mut random = StdRng::seed_from_u64(56);
    let mut written = 0;
    for _ in 0..12 {
        let layout = Layout::new(&mut random);
        let page = |holder: &str, loans: &[&str]| layout.page(holder, &["$8,000.00"], loans);
        let pages = [&*page("Ann Lee", &["$600.50", "$20.00"]), &page("Bob", &["$7.00"])];
        println!("{}", pages[0]);
        let said = "amount debt=$600.50; set debt.sum_at_most=1000; set debt.end=fewer_than:20";
        let outcome = drafted(&pages, said, ["loans", "Balance", "Holder"]);
        // No shape can name a list whose container has the same tag and classes as another element.
        if matches!(&outcome, Outcome::Fails(cause) if cause.contains("page is refused")) {
            continue;
        }
        written += 1;
        outcome.judge(
            &[&page("Cy", &["$1.00", "$2.00", "$900.00"])],
            &[&page("Cy", &["$9,000.00", "$1.00"]), &page("Cy", &["$1.00", "$2.00", "$999.00"])],
        );
    }
    assert!(written >= 11, "too few layouts get a draft: {written}");
}

#[test]
fn a_damaged_sample_gives_an_error_or_a_template_that_reads_it() {
    let mut random = StdRng::seed_from_u64(57);
    let mut written = 0;
    for round in 0..60 {
        let layout = Layout::new(&mut random);
        let mut pages = [("Ann Lee", "$600.50"), ("Bob", "$7.00")]
            .map(|it| layout.page(it.0, &[it.1, "$2.00"], &["$3.00"]));
        for _ in 0..2 {
            let page = &mut pages[random.random_range(0..2)];
            let mut tags = Vec::from_iter(page.split_inclusive('>'));
            let tag = tags.remove(random.random_range(0..tags.len()));
            match random.random_range(0..4) {
                0 => tags.truncate(random.random_range(1..tags.len().max(2))),
                1 => tags.insert(random.random_range(0..=tags.len()), tag),
                _ => {}
            }
            *page = tags.concat() + " ";
        }
        let test = ["at_least=5", "sum_at_most=1000; set funds.end=fewer_than:20"][round % 2];
        let said = format!("amount funds=$600.50; set funds.{test}");
        let outcome = drafted(&[&pages[0], &pages[1]], &said, ["savings", "Balance", "Holder"]);
        if let Outcome::Wrote(_) = outcome {
            outcome.judge(&[&pages[0]], &[]);
            written += 1;
        }
    }
    assert!(written > 6, "{written}");
}
