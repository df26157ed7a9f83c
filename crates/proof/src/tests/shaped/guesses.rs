//! A template can't guess at a secret that a page repeats: two logins of one form fare alike.

use base64::{Engine, prelude::BASE64_STANDARD};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::Pages;

/// A page's type, its body with `SECRET`, what a template says of it with `GUESS`, and the type of the field `it`.
struct Case(&'static str, &'static str, Value, Value);

fn html(body: &'static str, markup: Value, it: Value) -> Case {
    let units = [markup.as_array().unwrap().clone(), vec![json!({"row": "<u>{owner}</u>"})]].concat();
    Case("text/html", body, json!({"markup": units}), it)
}

fn of_json(body: &'static str, a: Value, lists: Value, it: Value) -> Case {
    Case("application/json", body, json!({"json": {"a": a, "of": "{owner}"}, "lists": lists}), it)
}

fn id() -> Value {
    json!({"type": "id", "longest": 200})
}

impl Case {
    /// A template for this page and then a second.
    fn template(&self, guess: &str) -> Value {
        let Self(content_type, _, declared, it) = self;
        let mut first = request("/", Value::Null);
        let keys = first.as_object_mut().unwrap();
        keys.remove("json");
        keys.extend(declared.as_object().unwrap().clone());
        first["content_type"] = (*content_type).into();
        let template = json!({"version": 3, "link": "owner",
            "requests": [first, request("/more", json!({"of": "{owner}", "funds": "{funds}"}))],
            "fields": {"it": it, "owner": {"type": "id", "pattern": "[0-9]+"},
                "funds": {"type": "amount", "like": "1234", "at_least": "50"}}});
        template.to_string().replace("GUESS", guess).parse().unwrap()
    }

    /// This page's response, if the login is `token` and its body has that `spelling` of it.
    fn response(&self, token: &str, spelling: &str) -> String {
        let Self(content_type, body, ..) = self;
        let body = match *content_type {
            "text/html" => format!("<u>17</u>{body}</html>"),
            "application/json" => format!(r#"{{"a":{body},"of":17}}"#),
            _ => (*body).to_owned(),
        };
        let head = format!("Content-Type: {content_type}\r\nCache-Control: no-store\r\nX-Echo: {token}\r\n");
        String::from_utf8(ok(&head, body.replace("SECRET", spelling).as_bytes())).unwrap()
    }

    /// A loan of a borrower who has the funds, and this login.
    fn loan(&self, token: &str) -> Loan {
        let mut loan = Loan::new(&self.template(""));
        loan.values.set("token", token);
        loan.fetch(&[0], &self.response(token, token)).fetch(&[1], &page(ENOUGH));
        loan
    }
}

/// All that others could learn: how many pages are fetched, and the whole error or else what would be proved.
fn observed(template: &Template, token: &str, responses: [String; 2]) -> String {
    let (mut pages, mut values, mut fetched) = (Pages::new(template).unwrap(), Values::default(), 0);
    values.set("token", token);
    let learned = responses.iter().enumerate().try_for_each(|(index, response)| {
        fetched += 1;
        pages.add(&[index], &template.fill(index, &values)?, (response.as_bytes(), true))?;
        pages.learn(&[index], &mut values)
    });
    let outcome = learned.and_then(|()| pages.meet(BTreeSet::new())).map(|met| {
        // The proof's readers have no veil.
        let all = [0, 1].map(|index| Vec::from_iter(pages.get(index)));
        let is_provable =
            template.shape().unwrap().ignoring(&met.ignored).unwrap().read(&all, &met.picks).is_ok();
        format!("{:?}", (is_provable, met.picks, met.ignored, pages.trial(None).problems))
    });
    format!("{fetched} pages, and {outcome:?}")
}

/// A second page that passes its test.
const ENOUGH: &str = r#"{"of":17,"funds":70}"#;

/// Each way of guessing that the language has. A guess is a prefix, a part, or all of the secret's spelling.
fn hostile() -> Vec<Case> {
    let row = |body, row: &str| html(body, json!([{"row": row}]), id());
    let word = |take: Value, skip: Value| json!({"type": "word", "take": take, "skip": skip});
    let prefix = json!({"type": "word", "take": ["GUESS*"]});
    let all = json!({"/a": {"take": "all", "most": 2, "end": {"fewer_than": 5}}});
    let scalar = |it| of_json(r#""SECRET""#, json!("{it}"), json!({}), it);
    let head = |head: Value, a: &str, it| {
        Case(
            "application/json",
            "1",
            json!({"head": {"X-Echo": head}, "json": {"a": a, "of": "{owner}"}}),
            it,
        )
    };
    vec![
        row("<p>SECRET</p><b>1</b>", "<p>GUESS{any}</p><b>{it}</b>"),
        row("<p>SECRET</p><b>1</b>", "<p>{any}GUESS{any}</p><b>{it}</b>"),
        row("<p>SECRET</p><b>1</b>", "<p>{any}GUESS</p><b>{it}</b>"),
        row("<p>SECRET</p>", "<p>GUESS{it}</p>"),
        html(
            "<p>SECRET:1 a:2</p>",
            json!([{"row": "<p>{any}GUESS:{it}</p>"}]),
            json!({"type": "id", "pattern": "[0-9]+"}),
        ),
        row("<a href='/out?t=SECRET'>1</a>", "<a href='/out?t=GUESS{any}'>{it}</a>"),
        row("<p class='SECRET'>1</p>", "<p class='GUESS {any}'>{it}</p>"),
        row("<p class='SECRET'>1</p>", "<p class='GUESS?'>{it}</p>"),
        html(
            "<nav id='SECRET'><p>1</p></nav>",
            json!([{"inside": ["<nav id='GUESS'>"], "row": "<p>{it}</p>"}]),
            id(),
        ),
        html("<h1>SECRET</h1><p>1</p>", json!([{"heading": "GUESS{any}", "row": "<p>{it}</p>"}]), id()),
        html(
            "<h1>a Z 7</h1><ul><p>1</p></ul><h1>SECRET</h1><ul><p></p></ul>",
            json!([{"inside": ["<ul>"], "heading": "{any}GUESS{any}", "row": "<p>{it}</p>",
                "take": "all", "most": 2, "end": {"fewer_than": 5}}]),
            id(),
        ),
        html(
            "<table><tr><th>SECRET</th></tr><tr><td>1</td></tr></table>",
            json!([{"columns": ["GUESS{any}"], "row": "<tr><td>{it}</td></tr>"}]),
            id(),
        ),
        html(
            r#"<script>f({"a":1},SECRET)</script>"#,
            json!([{"row": "<script>f({json},GUESS{any}</script>", "json": {"a": "{it}"}}]),
            id(),
        ),
        html("<p>SECRET</p>", json!([{"row": "<p>{it}</p>"}]), prefix.clone()),
        Case(
            "text/csv",
            "A,B,C\nSECRET,1,17\n",
            json!({"csv": {"take": "one", "columns": ["A", "B", "C"], "row": ["GUESS{any}", "{it}", "{owner}"]}}),
            id(),
        ),
        scalar(prefix.clone()),
        scalar(json!({"type": "id", "pattern": "[GUESS][!-~]+", "longest": 200})),
        scalar(json!({"type": "id", "pattern": "[GUESS]+", "longest": 200})),
        of_json(r#"["SECRET",1]"#, json!(["GUESS", "{it}"]), json!({}), id()),
        of_json(r#"{"SECRET":0,"b":1}"#, json!({"GUESS": "{any}", "b": "{it}"}), json!({}), id()),
        of_json(r#""[\"SECRET\"]""#, json!({"{json}": ["{it}"]}), json!({}), prefix.clone()),
        of_json(
            r#"[["SECRET"],["+yes"]]"#,
            json!([["{it}"]]),
            all.clone(),
            word(json!(["+yes"]), json!(["GUESS*"])),
        ),
        of_json(r#"[["SECRET"],["+no"]]"#, json!([["{it}"]]), all, word(json!(["GUESS*"]), json!(["+no"]))),
        head(json!(["GUESS*"]), "{it}", id()),
        head(json!("{it}"), "{any}", prefix),
    ]
}

#[test]
fn two_logins_of_one_form_fare_alike_under_every_kind_of_guess() {
    let mut random = StdRng::seed_from_u64(42);
    let spellings: [fn(&str) -> String; 5] = [
        str::to_owned,
        str::to_lowercase,
        |token| hex::encode(token),
        |token| BASE64_STANDARD.encode(token),
        |token| token[1..19].to_owned(),
    ];
    for (number, case) in hostile().iter().enumerate() {
        for round in 0..3 * spellings.len() {
            let spell = spellings[round % spellings.len()];
            let tokens = [["a", "Z", "7"][random.random_range(0..3)], "Q"].map(|end| {
                let middle = (0..19).map(|_| char::from(random.sample(rand::distr::Alphanumeric)));
                format!("{end}{}5k3{end}", String::from_iter(middle))
            });
            let spelling = spell(&tokens[0]);
            let guess = &spelling[..[1, 3, spelling.len()][round % 3]];
            let second = [ENOUGH, r#"{"of":17,"funds":7}"#, "{}"][random.random_range(0..3)];
            let template = Template::parse(&case.template(guess).to_string()).unwrap();
            let [right, wrong] =
                tokens.map(|it| observed(&template, &it, [case.response(&it, &spell(&it)), page(second)]));
            assert_eq!(right, wrong, "case {number} with {guess} for {spelling}");
        }
    }
}

#[test]
fn no_escape_uncovers_a_secret_or_covers_its_neighbours() {
    let token = "+Zk3xQ9vB7/mT2pL8wR5nC";
    let escapes: [fn(u8) -> String; 4] = [
        |byte| format!("%{byte:02X}"),
        |byte| format!("&#{byte};"),
        |byte| format!("\\u{byte:04x}"),
        |byte| format!("&amp;#x{byte:x};"),
    ];
    for (escape, step) in escapes.into_iter().flat_map(|escape| [1, 2, 5].map(|step| (escape, step))) {
        let spell =
            |(at, byte): (usize, u8)| if at % step == 0 { escape(byte) } else { char::from(byte).into() };
        let spelled = Vec::from_iter(token.bytes().enumerate().map(spell));
        let before = r"é \\ &eacute;&& 100% %41 \n ".to_owned() + &spelled[0];
        let text = format!("{before}{} %41 end", spelled[1..].concat());
        let loan = Loan::new(&funds());
        let mut secrets = crate::consent::SentValues::default();
        secrets.add_hole(&loan.template, "token", token.as_bytes());
        let parts = blindnotary_template::shape::Secrets::locate(
            &secrets.locator(&loan.template, (&[], crate::consent::Settings::Veiled), |_| false),
            text.as_bytes(),
            false,
        );
        let [part] = &parts[..] else { panic!("{text}: {parts:?}") };
        assert!(
            (before.len() - spelled[0].len()..=before.len()).contains(&part.range.start),
            "{text}: {part:?}"
        );
        assert_eq!(&text[part.range.end..], " %41 end", "{text}");
    }
}

#[test]
fn honest_templates_read_around_a_secret() {
    let shown = || json!({"type": "text", "show": true});
    let row = |body, row: &str, it| html(body, json!([{"row": row}]), it);
    let memos = json!({"type": "word", "take": ["PAY"], "skip": ["TO *"]});
    let all = json!({"/a": {"take": "all", "most": 2, "end": {"fewer_than": 5}}});
    let digits = "9131955227004418";
    for (token, case) in [
        (
            TOKEN,
            row(
                "<a href='/x?t=SECRET&amp;no=5'>y</a>",
                "<a href='/x?t={any}&amp;no={it}'>y</a>",
                json!({"type": "id", "pattern": "[0-9]+", "show": true}),
            ),
        ),
        (TOKEN, row("<p>SECRET</p><p>Ann</p>", "<p>{it}</p>", shown())),
        (
            TOKEN,
            row(
                "<input value='SECRET'>",
                "<input value='{it}'>",
                json!({"type": "id", "pattern": "[A-Za-z0-9]{20}"}),
            ),
        ),
        (digits, row("<p id='noSECRET'>y</p>", "<p id='no{it}'>y</p>", id())),
        (digits, of_json("[SECRET,SECRET]", json!(["{any}", "{it}"]), json!({}), id())),
        (digits, of_json(r#"[["TO SECRET"],["PAY"]]"#, json!([["{it}"]]), all, memos)),
        (
            "accounts-overview",
            of_json(r#"{"accountsOverview":"Ann"}"#, json!({"accountsOverview": "{it}"}), json!({}), shown()),
        ),
        ("mobile", of_json(r#"{"mobile":"Ann"}"#, json!({"mobile": "{it}"}), json!({}), shown())),
        (
            "%7B%22who%22%3A%22Ann%22%2C%22no%22%3A5%7D",
            of_json(r#"{"who":"Ann","no":5}"#, json!({"who": "{it}", "no": 5}), json!({}), shown()),
        ),
    ] {
        let proved = case.loan(token).prove();
        assert!(proved.as_ref().is_ok_and(Verified::is_valid), "{}: {:?}", case.1, proved.err());
    }
}

/// A loan of a borrower who has the funds, and whose first request sends `value` in a header that is spelled so.
fn sending(case: &Case, (header, spelling): (&str, &str), value: &str) -> Loan {
    let mut template = case.template("Z");
    template["requests"][0]["headers"][header] = spelling.into();
    template["requests"][0]["no_uploads"] = true.into();
    template["fields"]["owner"]["unique"] = true.into();
    let mut loan = Loan::new(&template);
    loan.values.set("c", value);
    loan.fetch(&[0], &case.response(TOKEN, value)).fetch(&[1], &page(ENOUGH));
    loan
}

/// The loans of a borrower who sends this cookie, and of one who is handed it.
fn with_cookie(case: &Case, value: &str) -> [Loan; 2] {
    let mut handed = Loan::new(&case.template("Z"));
    let response = case.response(TOKEN, value).replace("X-Echo", &format!("Set-Cookie: c={value}\r\nX-Echo"));
    handed.fetch(&[0], &response).fetch(&[1], &page(ENOUGH));
    [sending(case, ("Cookie", "c={{c}}"), value), handed]
}

#[test]
fn a_cookie_of_the_pages_own_words_refuses_no_borrower() {
    let row = |body, row: &str| html(body, json!([{"row": row}]), id());
    let under = |body, heading: &str| html(body, json!([{"heading": heading, "row": "<p>{it}</p>"}]), id());
    let funds = json!({"type": "amount", "like": "1,234.56", "at_least": "5000"});
    let link = || row("<a href='SECRET'>y</a>", "<a href='/accounts/{it}'>y</a>");
    for (value, case) in [
        ("100", html("<p>8,100.50</p>", json!([{"row": "<p>{it}</p>"}]), funds)),
        ("Benjamin", under("<h1>SECRET</h1><h2>Accounts</h2><p>1</p>", "Accounts")),
        ("alexandra@example.com", under("<h1>SECRET</h1><h2>Accounts (2)</h2><p>1</p>", "Accounts{any}")),
        ("checking-12345678", row("<p>Checking 12345678</p>", "<p>Checking {it}</p>")),
        ("/accounts/12345678", link()),
        ("/accounts/3f2a9c1e-77b0-4d5e-9a10-c4e8b2d6f031", link()),
    ] {
        for loan in with_cookie(&case, value) {
            let proved = loan.prove();
            assert!(proved.as_ref().is_ok_and(Verified::is_valid), "{value}: {:?}", proved.err());
        }
    }
    let case = row("<a href='SECRET'>y</a>", "<a href='https://harbor.test/no/{it}'>y</a>");
    sending(&case, ("Referer", "{{c}}"), "https://harbor.test/no/17").plan();
}

#[test]
fn a_random_cookie_stays_veiled_and_the_refusal_names_it() {
    let case = html("<p>SECRET</p><b>1</b>", json!([{"row": "<p>{any}GUESS{any}</p><b>{it}</b>"}]), id());
    for value in
        ["Zq7Hx2Lm9vKp4RtW8nYc", "/Zq7Hx2Lm9v/Kp4RtW8nYc", "/out/Zq7Hx2Lm9vKp4RtW8nYc", "Z131955227004418"]
    {
        for value in [value, &value.replace('Z', "Y")] {
            for loan in with_cookie(&case, value) {
                refused(loan.proof(), Kind::Credential, "--show-credential c");
            }
        }
    }
    refused(sending(&case, ("Cookie", "c={{c}}"), "Zq7Hx2Lm9v").proof(), Kind::Credential, "the hole c");
    for header in ["X-Word", "Authorization"] {
        refused(sending(&case, (header, "{{c}}"), "Zebra-horse").proof(), Kind::Credential, "the hole c");
    }
}

/// The loans of [`with_cookie`], if the cookie has that `form` around a `part`, and the page has only the part.
fn with_part_of_cookie(case: &Case, form: &str, part: &str) -> [Loan; 2] {
    let body = case.1.replace("SECRET", part).leak();
    let case = Case(case.0, body, case.2.clone(), case.3.clone());
    with_cookie(&case, &form.replace("PART", &part.replace('/', "%2F")).replace('=', "%3D"))
}

#[test]
fn no_slash_of_base64_uncovers_a_token_in_a_cookies_query() {
    let case = html("<p>SECRET</p><b>1</b>", json!([{"row": "<p>GUESS{any}</p><b>{it}</b>"}]), id());
    for token in ["Zq7Hx2Lm9v/Kp4RtW8nYc", "Zq7Hx2Lm/9vKp4RtW8nYc3BdF5"] {
        for token in [token, &token.replace('Z', "Y")] {
            for loan in with_part_of_cookie(&case, "/login?session_token=PART&language=english", token) {
                refused(loan.proof(), Kind::Credential, "--show-credential c");
            }
        }
    }
}

#[test]
fn a_path_in_a_cookies_query_refuses_no_borrower() {
    let case = html("<a href='SECRET'>y</a>", json!([{"row": "<a href='/accounts/{it}'>y</a>"}]), id());
    for form in ["/login?next=PART", "/login?next=https://harbor.testPART", "PART?language=english"] {
        for loan in with_part_of_cookie(&case, form, "/accounts/3f2a9c1e-77b0-4d5e-9a10-c4e8b2d6f031") {
            loan.assert_valid();
        }
    }
}

#[test]
fn no_mark_of_a_password_and_no_comment_uncovers_it() {
    let case = html("<p>SECRET</p><b>1</b>", json!([{"row": "<p>GUESS{any}</p><b>{it}</b>"}]), id());
    let template = Template::parse(&case.template("Z").to_string()).unwrap();
    for spelling in ["Zk3x\"Q9vB7", "Zk<3xQ>9vB7", "Zk3xQ<!-- -->9vB7"] {
        let [right, wrong] = [spelling, &spelling.replace('Z', "Y")].map(|spelling| {
            let token = BASE64_STANDARD.encode(format!("ann:{}", spelling.replace("<!-- -->", "")));
            observed(&template, &token, [case.response(&token, spelling), page(ENOUGH)])
        });
        assert_eq!(right, wrong, "{spelling}");
    }
}

#[test]
fn a_template_may_read_what_the_borrower_has_called_no_secret() {
    let case = of_json(r#""SECRET""#, json!("{it}"), json!({}), json!({"type": "word", "take": ["Zk*"]}));
    let loan = case.loan(TOKEN);
    let outcome = observed(&loan.template, TOKEN, [case.response(TOKEN, TOKEN), page(ENOUGH)]);
    assert!(outcome.starts_with("2 pages"), "a capture must have every page: {outcome}");
    refused(loan.proof(), Kind::Credential, "--show-credential token");
    let (proof, _) =
        loan.disclose(&Choices { show_credentials: vec!["token".into()], ..reviewed() }).unwrap();
    assert!(loan.verify(&proof).unwrap().is_valid());
}

#[test]
fn a_link_that_is_a_cookie_too_is_proved_or_falls_short() {
    let mut template = funds();
    template["fields"]["owner"]["pattern"] = "[0-9a-f]{8}-[0-9a-f-]{27}".into();
    let uuid = "3f2a9c1e-77b0-4d5e-9a10-c4e8b2d6f031";
    let response = page_with(&format!("Set-Cookie: user={uuid}\r\n"), &FUNDED.replace("c-17", uuid));
    Loan::new(&template).only(&response).assert_valid();
    let error = Loan::new(&template).only(&response.replace("8200", "1200")).proof().unwrap_err();
    assert_eq!((error.reason, error.mismatch), (Some("unmet"), None));
}

#[test]
fn a_secret_is_passed_on_only_to_a_hole_whose_alphabet_holds_no_guess() {
    let passed_on = |alphabet: &str| {
        let mut next = request("/more?t={{csrf}}", json!({"of": "{owner}"}));
        next["no_uploads"] = true.into();
        let mut loan =
            Loan::new(&json!({"version": 3, "link": "owner", "holes": {"csrf": {"alphabet": alphabet}},
            "requests": [request("/", json!({"t": "{csrf}", "of": "{owner}"})), next],
            "fields": {"csrf": {"type": "id"}, "owner": {"type": "id", "pattern": "[0-9]+"}}}));
        loan.only(&page(&json!({"t": TOKEN, "of": 17}).to_string()));
        let learned =
            crate::learn_from_session(&loan.sessions[0].1.recording, &loan.template, &[0], &mut loan.values);
        learned.map(|()| loan.values.get("csrf").unwrap().to_owned()).map_err(|error| format!("{error:?}"))
    };
    assert_eq!(passed_on("A-Za-z0-9").unwrap(), TOKEN);
    assert_eq!(passed_on("B-Za-z0-9").unwrap_err(), passed_on("A-Ya-z0-9").unwrap_err());
}

#[test]
fn a_login_in_an_address_stays_veiled_though_a_field_or_a_cursor_has_its_name() {
    let asking = |path: &str, skeleton: Value| json!({"url": format!("https://harbor.test{path}"), "no_uploads": true, "content_type": "application/json", "json": skeleton});
    let echo = |text: &str| page(&json!({"a": text, "of": 17}).to_string());
    let owner = json!({"type": "id", "pattern": "[0-9]+"});
    let outcome = |token: &str, second: &str| {
        let skeleton = || json!({"a": "{token}", "of": "{owner}"});
        let template = json!({"version": 3, "link": "owner",
            "requests": [asking("/?t={{token}}", skeleton()), asking("/more", skeleton())],
            "fields": {"token": {"type": "id", "pattern": "Z[A-Za-z0-9]+"}, "owner": owner}});
        observed(&Template::parse(&template.to_string()).unwrap(), token, [echo(token), echo(second)])
    };
    assert_eq!(outcome(TOKEN, "Zoe"), outcome(&TOKEN.replace('Z', "Y"), "Zoe"));
    assert!(outcome(TOKEN, TOKEN).contains("Ok"), "the second page gives it unasked");

    let mut paged = asking("/more", json!({"a": "{token}", "of": "{owner}"}));
    paged["pages"] = json!({"most": 2, "cursor": "token", "url": "https://harbor.test/more?after={{token}}"});
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner",
        "requests": [request("/", json!({"a": "{it}", "of": "{owner}"})), paged],
        "fields": {"it": {"type": "text", "show": true}, "owner": owner}}));
    loan.fetch(&[0], &echo(TOKEN)).fetch(&[1], &echo(""));
    refused(loan.proof(), Kind::Credential, "show the value of the hole token");
}

#[test]
fn a_shortfall_is_not_called_a_change_if_the_link_is_a_long_cookies_value() {
    const ID: &str = "3f2a9c1e-77b0-4d5e-9a10-c4e8b2d6f031";
    let reason_with = |pattern: &str| {
        let mut template = funds();
        template["requests"].as_array_mut().unwrap().push(request("/more", json!({"of": "{owner}"})));
        template["link"] = "owner".into();
        template["fields"]["owner"]["pattern"] = pattern.into();
        let mut loan = Loan::new(&template);
        let mut prove = |balance: &str| {
            let body = FUNDED.replace("8200", balance).replace("c-17", ID);
            loan.only(&page_with(&format!("Set-Cookie: user={ID}\r\n"), &body));
            loan.fetch(&[1], &page(&json!({"of": ID}).to_string())).proof()
        };
        prove("8200").unwrap();
        reason(prove("12"))
    };
    assert_eq!(reason_with("[0-9a-f-]{36}"), "unmet");
    assert_eq!(reason_with("[0-9a-f]{8}-[0-9a-f-]{27}"), "unmet");
}

#[test]
#[should_panic(expected = "the borrower has the funds")]
fn known_issue_a_borrower_whose_amount_spells_a_pin_is_told_that_they_fall_short() {
    let funds = json!({"type": "amount", "like": "1234.56", "at_least": "1000"});
    let case = of_json("[12,4821.50]", json!(["{it}"]), json!({"/a": {"take": "one"}}), funds);
    case.loan("4822").assert_valid();
    assert_ne!(case.loan("4821").proof().unwrap_err().reason, Some("unmet"), "the borrower has the funds");
}

#[test]
fn a_template_cannot_guess_at_a_short_cookie_that_fills_no_hole() {
    let case = html("<p>SECRET</p><b>1</b>", json!([{"row": "<p>GUESS{any}</p><b>{it}</b>"}]), id());
    let [right, wrong] =
        ["Zq7Hx2Lm9v", "Yq7Hx2Lm9v"].map(|value| with_cookie(&case, value)[1].proof().is_ok());
    assert_eq!(right, wrong, "the guess is confirmed");
}

#[test]
#[should_panic(expected = "--show-credential c")]
fn known_issue_a_setting_in_a_header_of_the_banks_own_is_taken_for_a_pin() {
    let funds = json!({"type": "amount", "like": "1,234.56", "at_least": "5000"});
    let case = html("<p>8,100.50</p>", json!([{"row": "<p>{it}</p>"}]), funds);
    sending(&case, ("X-Page-Size", "{{c}}"), "100").proof().unwrap();
}

#[test]
fn a_template_cannot_guess_at_a_cookie_of_words() {
    let case = html("<p>SECRET</p><b>1</b>", json!([{"row": "<p>GUESS{any}</p><b>{it}</b>"}]), id());
    let [right, wrong] = ["Zebra-horse-battery", "Yacht-horse-battery"]
        .map(|value| with_cookie(&case, value)[0].proof().is_ok());
    assert_eq!(right, wrong, "the guess is confirmed");
}

#[test]
#[should_panic(expected = "--show-credential c")]
fn known_issue_a_word_that_shares_a_cookie_with_a_code_cannot_be_held() {
    let case = html("<p id='SECRET'>y</p>", json!([{"row": "<p id='checking-{it}'>y</p>"}]), id());
    with_cookie(&case, "checking-3f2a9c1e-77b0-4d5e-9a10-c4e8b2d6f031")[0].proof().unwrap();
}

#[test]
fn a_path_that_shares_a_cookie_with_a_short_random_id_can_be_held() {
    let case = html("<a href='SECRET'>y</a>", json!([{"row": "<a href='/accounts/{it}'>y</a>"}]), id());
    with_cookie(&case, "/accounts/3f2a9c1e")[1].proof().unwrap();
}

#[test]
fn a_template_cannot_guess_at_a_short_token_among_a_cookies_words() {
    let case = html("<p>SECRET</p><b>1</b>", json!([{"row": "<p>GUESS{any}</p><b>{it}</b>"}]), id());
    let [right, wrong] = ["Zq7Hx2Lm9v", "Yq7Hx2Lm9v"]
        .map(|token| with_part_of_cookie(&case, "alexandra@example.com|PART", token)[0].proof().is_ok());
    assert_eq!(right, wrong, "the guess is confirmed");
}

#[test]
fn a_template_cannot_guess_at_a_login_that_tags_cut_into_pieces() {
    let case = html(
        "<p>SECRET</p><b>1</b>",
        json!([{"row": "<p><i>GUESS{any}</i><i>{any}</i></p><b>{it}</b>"}]),
        id(),
    );
    let template = Template::parse(&case.template("Z").to_string()).unwrap();
    let fare_alike = |cut: usize| {
        let [right, wrong] = [TOKEN, &TOKEN.replace('Z', "Y")].map(|token| {
            let spelling = format!("<i>{}</i><i>{}</i>", &token[..cut], &token[cut..]);
            observed(&template, token, [case.response(token, &spelling), page(ENOUGH)])
        });
        right == wrong
    };
    assert!(fare_alike(15));
    assert!(fare_alike(10), "the guess is confirmed");
}

#[test]
fn a_template_cannot_guess_at_base64_whose_slashes_make_words_of_it() {
    let case = html("<p>SECRET</p><b>1</b>", json!([{"row": "<p>GUESS{any}</p><b>{it}</b>"}]), id());
    let [right, wrong] = ["Zax7Bom/Tiv4Ruq/Nol2Ke", "Yax7Bom/Tiv4Ruq/Nol2Ke"]
        .map(|value| with_cookie(&case, value)[0].proof().is_ok());
    assert_eq!(right, wrong, "the guess is confirmed");
}
