//! True pages that say more than their template reads. Each meets the template, and none is valid by default.

use super::*;

const HTML: &str = "text/html";
const SAVINGS: &str = "<html><title>Savings</title><body><b>Ann Archer</b><main>\
    <h2>Savings</h2><table><tr><td>Rent</td><td>$6,200.00</td></tr></table></main>\
    <footer>In US dollars</footer></body></html>";
const DEBTS: &str = "<html><body><b>Ann Archer</b><section id='debts'>\
    <table><tr><td>Car</td><td>$120.00</td></tr></table></section></body></html>";
const MORTGAGE: &str =
    "<section id='debts'><table><tr><td>House</td><td>$70,000.00</td></tr></table></section>";

/// What a case is called, a text of the honest page, and what stands there in the misleading one.
type Case<'a> = (&'a str, &'a str, &'a str);

/// A template for one page. It shows the holder, and has this `test` of the amount `sum`.
fn template(content_type: &str, mut request: Value, test: (&str, &str)) -> Value {
    request["url"] = "https://harbor.test/".into();
    request["headers"] = json!({"Authorization": "Bearer {{token}}"});
    request["content_type"] = content_type.into();
    json!({"version": 3, "holes": {"token": "random"}, "requests": [request], "fields": {
        "holder": {"type": "name", "show": true},
        "sum": {"type": "amount", "like": "$1,234.56", test.0: test.1}}})
}

/// The verdicts by default and with `--allow-open-template`: `valid`, or the reason why the proof is only genuine.
fn verdicts(loan: &Loan) -> [&'static str; 2] {
    let proof = loan.proof().unwrap();
    [false, true].map(|allow_open_template| {
        match verify(&proof, &Policy { allow_open_template, ..loan.policy() }, loan.world.now_ms) {
            Ok(verified) if verified.is_valid() => "valid",
            Err(error) if error.kind == Kind::Policy => error.reason.unwrap(),
            other => panic!("{:?}", other.err()),
        }
    })
}

fn judge(template: &Value, honest: &str, cases: &[Case]) {
    let head = format!("Content-Type: {}\r\n", template["requests"][0]["content_type"].as_str().unwrap());
    let mut loan = Loan::new(template);
    let mut verdicts_on =
        |body: &str| verdicts(loan.only(str::from_utf8(&ok(&head, body.as_bytes())).unwrap()));
    assert_eq!(verdicts_on(honest), ["open_template", "valid"]);
    for (name, usual, misleading) in cases {
        eprintln!("{name}");
        assert!(honest.contains(usual));
        assert_eq!(verdicts_on(&honest.replacen(usual, misleading, 1))[0], "open_template");
    }
}

#[test]
fn html_that_gives_a_balance_another_meaning_is_only_genuine() {
    let markup = json!([{"row": "<b>{holder}</b>"},
        {"inside": ["<main>"], "heading": "Savings{any}", "row": "<tr><td>{any}</td><td>{sum}</td></tr>", "take": "one"}]);
    let cases = [
        ("another person's accounts", "<main>", "<p role='alert'>You act for Rex Rowe</p><main>"),
        ("another currency in the footer", "US dollars", "Chilean pesos"),
        ("the kind only in the title", "<title>Savings", "<title>Mortgages"),
        ("a note after the rows", "</table>", "</table><p>You owe these sums.</p>"),
        ("a plain title above the heading", "<h2>", "<div>Borrowed</div><h2>"),
        ("a heading's hidden word", "<h2>Savings", "<h2><span hidden>Savings</span> Loans"),
        ("an old year beside the heading", "</h2>", "</h2><small>As of May 2018</small>"),
        ("a subheading like a row", "<tr>", "<tr><td>Borrowed</td><td>1 May 2026</td></tr><tr>"),
        (
            "a total like a row",
            "<td>Rent",
            "<td>Rent</td><td>$3,100.00</td></tr><tr><td>Gifts</td><td>$3,100.00</td></tr><tr><td>Together",
        ),
        ("a minus in the free text before", "Rent", "Balance -"),
        ("a row after its ancestor has ended", "<main><h2>Savings</h2>", "<div><main><h2>Savings</h2></div>"),
    ];
    judge(&template(HTML, json!({"markup": markup}), ("at_least", "5000")), SAVINGS, &cases);
}

#[test]
fn html_with_a_debt_outside_the_limited_list_is_only_genuine() {
    let markup = json!([{"row": "<b>{holder}</b>"},
        {"inside": ["<section id='debts'>"], "row": "<tr><td>{any}</td><td>{sum}</td></tr>",
         "take": "all", "most": 2, "end": {"fewer_than": 20}}]);
    let end = "</body>";
    let after_an_icon = format!("<svg><style/></svg>{MORTGAGE}<style></style></body>");
    let after_a_script = format!("<svg><script href='a'/></svg>{MORTGAGE}<script></script></body>");
    let after_a_frame = format!("<iframe><!--</iframe>{MORTGAGE}<!-- --></body>");
    let cases = [
        ("a bare number", end, "<p>Mortgage: USD 70000</p></body>"),
        ("an attribute", end, "<input value='$70,000.00'></body>"),
        ("a script", end, "<script>mortgage('$70,000.00')</script></body>"),
        ("a sign as a name", end, "<p>You owe &dollar;70000</p></body>"),
        ("a sign as a number", end, "<p>You owe &#8355;70000</p></body>"),
        ("a wide sign", end, "<p>You owe ￥70000</p></body>"),
        ("an empty style in SVG", end, &after_an_icon),
        ("an empty script in SVG", end, &after_a_script),
        ("a comment's start in a frame", end, &after_a_frame),
        ("a further page", end, "<a href='?page=2'>More loans</a></body>"),
        ("loans that failed to load", "<section", "<p role='alert'>Mortgages are unavailable</p><section"),
        ("a cut after an included page's end", end, "<div><p>An offer</p></body>"),
    ];
    judge(&template(HTML, json!({"markup": markup}), ("sum_at_most", "1000")), DEBTS, &cases);
}

#[test]
fn xml_and_csv_with_an_unread_sign_are_only_genuine() {
    let funds = ("at_least", "5000");
    let xml = json!({"last_tag": "</r>", "markup": [{"row": "<n>{holder}</n>"}, {"row": "<s>{sum}</s>"}]});
    let case = ("a mark after the amount", "</r>", "<side>DEBIT</side></r>");
    judge(&template("application/xml", xml, funds), "<r><n>Ann Archer</n><s>$6,200.00</s></r>", &[case]);

    let csv = json!({"csv": {"columns": ["Name", "Sum", "Mark"], "row": ["{holder}", "{sum}", "{any}"], "take": "one"}});
    let case = ("a blank column that fills", "00,\n", "00,DR\n");
    judge(&template("text/csv", csv, funds), "Name,Sum,Mark\nAnn Archer,$6200.00,\n", &[case]);
}

#[test]
fn json_is_valid_by_default_only_if_nothing_in_it_is_free() {
    let honest =
        r#"{"name":"Ann Archer","own":{"a1":{"sum":"$6,200.00","terms":null}},"more":[],"d":"{\"e\":1}"}"#;
    let of = |pointer: &str, free: Value| {
        let mut json = json!({"name": "{holder}", "own": {"a1": {"sum": "{sum}", "terms": null}}, "more": [],
            "d": {"{json}": {"e": 1}}});
        let lists = if free.is_object() { json!({"/own": {"take": "one"}}) } else { json!({}) };
        *json.pointer_mut(pointer).unwrap() = free;
        template("application/json", json!({"json": json, "lists": lists}), ("at_least", "5000"))
    };
    let any = || json!("{any}");
    for (pointer, free, case) in [
        ("/own/a1/terms", any(), ("a null that fills", "null", r#"{"kind":"LOAN"}"#)),
        ("/more", any(), ("an empty list that fills", "[]", r#"[{"owed":70000}]"#)),
        ("/d/{json}/e", any(), ("JSON in a string", ":1}", r#":\"frozen\"}"#)),
        ("/own", json!({"{any}": {"sum": "{sum}", "terms": null}}), ("a row's key", "a1", "loan")),
    ] {
        judge(&of(pointer, free), honest, &[case]);

        let mut closed = Loan::new(&of("/more", json!([])));
        assert_eq!(verdicts(closed.only(&page(honest))), ["valid"; 2]);
        let misled = closed.only(&page(&honest.replacen(case.1, case.2, 1))).prove();
        assert!(misled.is_err(), "{}", case.0);
    }
}

#[test]
fn the_refusal_says_why_and_the_risk_stays_among_the_cautions() {
    let mut loan = Loan::new(&funds());
    let proof = loan.only(&page(FUNDED)).proof().unwrap();
    let under = |policy| verify(&proof, &policy, loan.world.now_ms);
    let default = || Policy { allow_open_template: false, ..loan.policy() };
    refused(under(default()), Kind::Policy, "doesn't read whatever JSON has at each {any}");
    refused(under(default()), Kind::Policy, "--allow-open-template");
    let others = Policy { allow_v1_template: true, allow_v2_template: true, ..default() };
    assert_eq!(reason(under(others)), "open_template");
    for (policy, is_valid) in [(loan.policy(), true), (Policy { inspect: true, ..default() }, false)] {
        let verified = under(policy).unwrap();
        assert_eq!(verified.is_valid(), is_valid);
        assert!(verified.cautions().concat().contains("could stand there unseen"));
    }
}

#[test]
fn a_link_between_pages_that_may_have_two_logins_needs_unique() {
    let (own, other) = (json!({"Authorization": "Bearer {{token}}"}), json!({"Cookie": "s={{other}}"}));
    let both = json!({"Authorization": "Bearer {{token}}", "Cookie": "s={{other}}"});
    for (headers, is_fresh, without_unique) in [
        ([&own, &own], false, "valid"),
        ([&own, &other], false, "link"),
        ([&both, &both], false, "link"),
        ([&own, &own], true, "link"),
    ] {
        for (unique, verdict) in [(false, without_unique), (true, "valid")] {
            let mut template = funds();
            template["link"] = "owner".into();
            template["holes"]["token"] = json!({"secret": "random", "fresh": is_fresh});
            template["fields"]["owner"] = json!({"type": "id", "pattern": "[0-9]{8}", "unique": unique});
            template["requests"] = json!([
                request("/me", json!({"id": "{owner}", "name": "{holder}"})),
                request("/funds", json!({"of": "{owner}", "balance": "{funds}"})),
            ]);
            (0..2).for_each(|index| template["requests"][index]["headers"] = headers[index].clone());
            let mut loan = Loan::new(&template);
            loan.values.set("other", "Hs7dK2mQ9xW4vB6nT3pZ");
            loan.fetch(&[0], &page(r#"{"id":"24681357","name":"Eve"}"#));
            loan.fetch(&[1], &page(r#"{"of":"24681357","balance":70000}"#));
            assert_eq!(verdicts(&loan), [verdict; 2], "{template}");
            assert_eq!(loan.template.check_faults().is_ok(), verdict == "valid");
        }
    }
}

#[test]
fn two_logins_that_their_author_calls_public_need_unique_too() {
    for (second, cookie, needs_unique) in
        [("token", "c=1", false), ("other", "c=1", true), ("other", "c={{c}}", true)]
    {
        let mut template = funds();
        template["link"] = "owner".into();
        template["holes"] = json!({"token": "public", second: "public"});
        template["fields"]["owner"] = json!({"type": "id", "pattern": "[0-9]{8}"});
        template["requests"] = json!([
            request("/me", json!({"id": "{owner}", "name": "{holder}"})),
            request("/funds", json!({"of": "{owner}", "balance": "{funds}"})),
        ]);
        template["requests"][1]["headers"] = json!({"Authorization": format!("Bearer {{{{{second}}}}}")});
        (0..2).for_each(|index| template["requests"][index]["headers"]["Cookie"] = cookie.into());
        assert_eq!(Loan::new(&template).template.check_link_is_unique().is_err(), needs_unique);
    }
}

#[test]
fn a_proof_that_names_nobody_is_never_valid_under_a_template_that_shows_a_holder() {
    for kind in ["name", "text", "id"] {
        let request = json!({"json": {"loans": [{"of": "{holder}", "owed": "{sum}"}]},
            "lists": {"/loans": {"take": "all", "least": 0, "most": 2, "end": {"fewer_than": 20}}}});
        let mut template = template("application/json", request, ("sum_at_most", "1000"));
        template["fields"]["holder"]["type"] = kind.into();
        let mut loan = Loan::new(&template);
        for (loans, verdict) in [("", "holder"), (r#"{"of":"Ann","owed":"$20.00"}"#, "valid")] {
            let response = page(&format!(r#"{{"loans":[{loans}]}}"#));
            assert_eq!(verdicts(loan.only(&response)), [verdict; 2], "{kind}");
            let mut pages = crate::Pages::new(&loan.template).unwrap();
            pages.add_saved(0, response.as_bytes()).unwrap();
            assert_eq!(pages.trial(None).reason.unwrap_or("valid"), verdict);
        }
    }
}
