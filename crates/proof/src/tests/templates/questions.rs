//! What a trial writes into a draft: no text of one customer's page, and nothing that frees a value.

use blindnotary_page::with_all_marks;
use blindnotary_template::{Values, without_undecided};
use rand::{RngExt, SeedableRng, distr::Alphanumeric, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::{Questions, TriedPage};

fn bare(fields: Value) -> String {
    json!({"version": 2, "requests": [{"url": "https://harbor.test/", "fields": fields}]}).to_string()
}

fn response(body: &str) -> String {
    match body {
        _ if body.starts_with("HTTP/") => body.to_owned(),
        _ if body.starts_with('<') => page("text/html", body),
        _ => json_page(body),
    }
}

/// What is asked about these customers' pages.
fn asked(draft: &str, bodies: &[&str]) -> Questions {
    let template = Template::parse(&without_undecided(draft)).unwrap();
    let tried = |body| TriedPage::new(&template, 0, response(body).as_bytes(), true, &mut Values::default());
    let pages = Vec::from_iter(bodies.iter().map(|body| tried(body)));
    assert!(pages.iter().all(TriedPage::is_found), "{bodies:?}");
    Questions::new(draft, 0, &Vec::from_iter(&pages))
}

/// The file after `template try -o`.
fn recorded(draft: &str, bodies: &[&str]) -> String {
    asked(draft, bodies).record(draft)
}

/// `draft` with the `answers` for some places, and with all else free that it asks about.
fn answered(draft: &str, answers: Value) -> Value {
    let lines = draft.replace(r#""?""#, r#""any""#).replace("\"?", "\"");
    let mut template: Value =
        serde_json::from_str(&String::from_iter(lines.lines().map(with_all_marks))).unwrap();
    for (place, answer) in answers.as_object().unwrap() {
        assert!(draft.contains(&format!("{}: \"?\"", json!(place))), "{place} in {draft}");
        template["requests"][0]["neighbours"][place] = answer.clone();
    }
    template
}

fn prove(template: &Value, body: &str) -> Result<Verified> {
    Loan::new(template.clone()).fetch((get("/", "", "").0, response(body))).prove()
}

const HTML: &str = "<html><head><title>@</title><meta name=@ content=@><style>p{a:url(@)}</style></head>\
    <body class=@><img src='/logo.png;ctx=@'><div style='background:url(/chart/@)'></div><i data-@=1></i><x-@></x-@>\
    <input type=hidden value=@><svg><path d=@ /></svg><a href='/out?s=@'>Bye @!</a><textarea>@</textarea>\
    <p>Key @ <b id=who>Ann</b></p><p id=@>Balance <b id=b><span hidden>@</span>6000</b> @</p>\
    <table id=t><tr><th>@<th>Owed<tr id=@><td>Car @<td class=sum>5<tr><td>@<td class=sum>6<tr><td>@<td>none</table>\
    <script id=s>{\"@\":\"@\",\"all\":[1,2]}</script><script>track('@')</script></body></html>";
const JSON: &str = r#"HTTP/1.1 200 OK
X-@: 1
X-Paging: total=2; @=@
Link: </a>; rel=@
Content-Type: application/json

{"@":"@","who":{"name":"Ann","@":"@"},"meta":{"@":{"@":false},"n":["@",{"@":null}]},
 "columns":[{"@":1},{"@":"@"}],"rows":[["@",5,{"@":1}],["@",6,{}]],"by":{"@":7}}"#;

#[test]
fn a_text_planted_in_one_page_never_reaches_the_file() {
    let sum = |select| json!({"select": select, "sum": true, "at_most": "900"});
    let in_html = json!({"who": {"select": "#who"}, "funds": {"select": "#b", "at_least": "5"},
                         "debt": sum("css:#t .sum"), "cards": sum("#s >> $.all[*]")});
    let in_json = json!({"who": {"select": "/who"}, "debt": sum("$.rows[*][1]"), "cards": sum("$.by.*")});
    let mut random = StdRng::seed_from_u64(42);
    for (sample, draft) in [(HTML, bare(in_html)), (&*JSON.replace('\n', "\r\n"), bare(in_json))] {
        let places = sample.matches('@').count();
        let of = |planted_at: usize, planted: &str| {
            let pieces = sample.split('@').enumerate().map(|(at, piece)| match at {
                _ if at == places => piece.to_owned(),
                _ if at == planted_at => format!("{piece}{planted}"),
                _ => format!("{piece}bank{}", char::from(b'a' + at as u8 % 26)),
            });
            String::from_iter(pieces)
        };
        let other = of(places, "");
        let earlier = recorded(&draft, &[&other, &other.replace("Ann", "Bo")]);
        assert!(earlier.contains("banka"), "{earlier}");
        for planted_at in (0..places).cycle().take(2 * places) {
            let plain = ["zebulon", "quincy9471", "8675309"].choose(&mut random).unwrap().to_string();
            let unusual = String::from_iter((&mut random).sample_iter(Alphanumeric).take(24).map(char::from));
            let planted = if random.random() { plain } else { format!("q{unusual}").to_lowercase() };
            let own = of(planted_at, &planted);
            let pieces = Vec::from_iter((0..=planted.len() - 5).map(|at| &planted[at..at + 5]));
            for file in [
                recorded(&draft, &[&own]),
                recorded(&draft, &[&own, &other]),
                recorded(&draft, &[&other, &own, &other]),
                recorded(&earlier, &[&own]),
                recorded(&recorded(&earlier, &[&own]), &[&own]),
                recorded(&answered(&earlier, json!({})).to_string(), &[&own]),
            ] {
                assert!(!pieces.iter().any(|piece| file.contains(piece)), "{planted} of {own} in {file}");
            }
        }
    }
}

#[test]
fn one_page_is_only_shown_and_what_the_author_copies_works() {
    let html = "<html><p>Hello, <b id=who>Ann</b></p><p>No. 47110815: <b id=b>6000</b></p></html>";
    let json = r#"{"who":"Ann","b":6000,"no":47110815,"held":false}"#;
    for (body, mark) in [(html, '#'), (json, '/')] {
        let draft = bare(
            json!({"who": {"select": format!("{mark}who")}, "b": {"select": format!("{mark}b"), "at_least": "5"}}),
        );
        let questions = asked(&draft, &[body]);
        let mut file: Value = serde_json::from_str(&questions.record(&draft)).unwrap();
        let request = &mut file["requests"][0];
        assert_eq!(request["fields"]["who"], json!({"select": format!("{mark}who"), "form": "name"}));
        assert!(request["neighbours"].is_null() && request["fields"]["b"]["surroundings"].is_null());

        let copied = questions.to_copy(true);
        assert!(!copied.to_string().contains("4711"), "{copied}");
        copied.get("neighbours").into_iter().for_each(|places| request["neighbours"] = places.clone());
        for (field, keys) in copied["fields"].as_object().into_iter().flatten() {
            request["fields"][field].as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
        }
        let template = answered(&file.to_string(), json!({}));
        prove(&template, &body.replace("Ann", "Bo").replace("47110815", "9")).unwrap();
        assert!(prove(&template, &body.replace("No.", "Owed").replace("false", "true")).is_err());
    }
}

#[test]
fn a_second_trial_shows_the_samples_again_and_keeps_the_answers_so_far() {
    let of = |who: &str, number: u32| {
        format!("<html><p>Hi {who}, no. {number}</p><p>{who}: <b id=b>6</b></p></html>")
    };
    let pages = [of("Ann", 47110), of("Bo", 81500)];
    let pages = pages.each_ref().map(String::as_str);
    let first = recorded(&bare(json!({"b": {"select": "#b", "at_least": "5"}})), &pages);
    assert!(first.contains("Hi {text? #1}, no. {digits? #2}</p><p>{text? #3}:"), "{first}");
    assert_eq!(recorded(&first, &pages), first);

    let half = first.replace("{digits? #2}", "{digits}");
    assert_eq!(asked(&half, &pages).patterns[0].numbered().1, ["… | Ann | Bo"; 2]);
    assert_eq!(recorded(&half, &pages), half.replace("#3", "#2"));
}

#[test]
fn a_period_that_equals_the_number_of_rows_is_asked_about() {
    let pay =
        |months, amount| json!({"months": months, "rows": vec![json!({"c": "PAY", "a": amount}); months]});
    let field = json!({"select": "$.rows[?@.c=='PAY'].a", "sum": true, "item": "/c", "at_least": "9000"});
    let (draft, pages) = (bare(json!({"pay": field})), [pay(3, 4000).to_string(), pay(3, 3500).to_string()]);
    let advice = asked(&draft, &[&pages[0]]).places.remove(0).0.advice.unwrap();
    assert!(advice.contains(r#"{"count":"/rows"}"#), "{advice}");
    let draft = recorded(&draft, &[&pages[0], &pages[1]]);
    let template = answered(&draft, json!({"/months": [3], "/rows/*/c": ["PAY"]}));
    prove(&template, &pay(3, 3000).to_string()).unwrap();
    refused(prove(&template, &pay(12, 800).to_string()), Kind::Selector, "/months");

    let spent = |months: usize, amount: u32| {
        let rows = format!("<tr><td>Card<td class=a>{amount}").repeat(months);
        format!("<html><h1>The last {months} months</h1><table id=t>{rows}</table></html>")
    };
    let draft = bare(json!({"spent": {"select": "css:#t td.a", "sum": true, "at_most": "3000"}}));
    for second in [spent(3, 600), spent(2, 600)] {
        let draft = recorded(&draft, &[&spent(3, 500), &second]);
        assert!(draft.contains("last {count? #1} months"), "{draft}");
        let template = answered(&draft.replace("{count? #1}", "3"), json!({}));
        prove(&template, &spent(3, 900)).unwrap();
        refused(prove(&template, &spent(1, 2900)), Kind::Selector, "\"list\"");
    }
}

#[test]
fn whatever_stands_at_a_selectors_index_is_asked_about() {
    let many = Vec::from_iter((0..60).map(|at| json!({"name": format!("c{at}"), "help": "x".repeat(99)})));
    let names = json!(["loan", "owed", "paid", "rate", "term", "start", "end"]);
    let debt = json!({"select": "$.rows[*][1]", "sum": true, "at_most": "10000"});
    let lone = json!({"select": "/rows/0/1", "at_least": "500"});
    for (columns, answers) in [
        (json!([101, 205, 310]), json!({"/columns/1": [205]})),
        (json!([["loan", "text"], ["owed", "money"], ["paid", "money"]]), json!({"/columns/1/0": ["owed"]})),
        (names, json!({"/columns/1": ["owed"]})),
        (json!(many), json!({"/columns/1/name": ["c1"]})),
    ] {
        let mut moved = columns.clone();
        moved.as_array_mut().unwrap().swap(1, 2);
        let of = |columns: &Value, owed| json!({"columns": columns, "rows": [["car", owed, 50]]}).to_string();
        for field in [&debt, &lone] {
            let draft = recorded(&bare(json!({"a": field})), &[&of(&columns, 900), &of(&columns, 800)]);
            let template = answered(&draft, answers.clone());
            prove(&template, &of(&columns, 700)).unwrap();
            refused(prove(&template, &of(&moved, 700)), Kind::Selector, "/columns/1");
        }
    }
}

#[test]
fn a_number_that_says_where_the_value_stands_is_held() {
    let of = |data: Value| format!("<html><script id=data>{data}</script></html>");
    let names = json!({"name": 1, "pending": 2, "balance": 3, "limit": 4});
    let author = of(json!([names, "Ann", 20, 8200.5, 9000]));
    // Equal values are stored once, so here the limit has the index of the author's balance.
    let broke = of(json!([{"name": 1, "pending": 2, "balance": 2, "limit": 3}, "Bo", 0, 9000]));
    let second = of(json!([names, "Cy", 30, 7000, 100]));
    let draft = bare(json!({"funds": {"select": "#data >> /3", "at_least": "5000"}}));
    let [alike, mixed] = [&second, &broke].map(|it| answered(&recorded(&draft, &[&author, it]), json!({})));
    prove(&alike, &of(json!([names, "Di", 1, 6000, 2]))).unwrap();
    for template in [alike, mixed] {
        refused(prove(&template, &broke), Kind::Selector, "/0/balance");
    }
}

#[test]
fn a_text_in_html_is_held_to_its_line_and_some_field_holds_the_page() {
    let of = |status: &str, rows: usize| {
        let rows = "<tr><td>Checking<td class=sum>6000".repeat(rows);
        format!("<html><h2>Now</h2><p>Status: <b id=f>{status}</b></p><table id=t>{rows}</table></html>")
    };
    let funds = json!({"select": "css:#t .sum", "any": true, "at_least": "5000"});
    for fact in [json!({"select": "#f", "equals": "employed"}), json!({"select": "#f"})] {
        for (fields, rows) in [(json!({"fact": fact}), 2), (json!({"fact": fact, "funds": funds}), 3)] {
            let own = of("employed", 2);
            let template =
                answered(&recorded(&bare(fields), &[&own, &own.replace("6000", "7000")]), json!({}));
            prove(&template, &of("employed", rows)).unwrap();
            for (old, new) in [("Status:", "Status: no longer"), ("Now", "Formerly")] {
                refused(prove(&template, &own.replace(old, new)), Kind::Selector, "surroundings");
            }
        }
    }
}

#[test]
fn a_shown_text_gets_the_form_that_it_has_for_every_customer() {
    let draft = bare(json!({"holder": {"select": "/holder"}}));
    let of = |holder: Value| json!({"holder": holder}).to_string();
    let form = |holders: [&str; 2]| {
        answered(
            &recorded(&draft, &holders.map(|it| of(json!(it))).each_ref().map(String::as_str)),
            json!({}),
        )
    };
    let template = form(["Ann Lee", "Bo Ek"]);
    prove(&template, &of(json!("Cy Dam"))).unwrap();
    for placeholder in [json!(false), json!(0), json!("-"), json!("\u{200b}")] {
        assert_eq!(prove(&template, &of(placeholder)).err().and_then(|it| it.reason), Some("form"));
    }
    for holders in [["Ann Lee", "4711"], ["Suite 4711 West", "Suite 815 East"]] {
        assert!(form(holders)["requests"][0]["fields"]["holder"]["form"].is_null());
    }
}

#[test]
fn the_language_and_the_exact_type_are_put_before_the_author() {
    let of = |headers: &str, funds: u32| {
        format!("HTTP/1.1 200 OK\r\n{headers}\r\nContent-Length: 10\r\n\r\n{{\"a\":{funds}}}")
    };
    let in_language = |language, funds| {
        of(&format!("Content-Type: application/json\r\nContent-Language: {language}"), funds)
    };
    let draft = bare(json!({"a": {"select": "/a", "at_least": "5000"}}));
    let file = recorded(&draft, &[&in_language("en-US", 6000), &in_language("en-US", 7000)]);
    let template = answered(&file, json!({"header:content-language": ["en-US"]}));
    prove(&template, &in_language("en-US", 8000)).unwrap();
    refused(prove(&template, &in_language("es-MX", 8000)), Kind::Selector, "content-language");

    let template = Template::parse(&draft).unwrap();
    for (content_type, is_met) in
        [("application/vnd.bank.v1+json", false), ("application/json; charset=utf-8", true)]
    {
        let response = of(&format!("Content-Type: {content_type}"), 6000);
        let problems =
            TriedPage::new(&template, 0, response.as_bytes(), true, &mut Values::default()).problems;
        assert_eq!((problems.is_empty(), problems.concat().contains(content_type)), (is_met, !is_met));
    }
}
