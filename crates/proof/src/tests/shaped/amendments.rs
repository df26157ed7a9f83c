//! What an amendment can cover, and who may sign it.

use blindnotary_template::{amendment::new_key, shape::NewName};
use blindnotary_trust::SecretKey;

use super::*;
use crate::{Amendment, Change, Standing, amend};

const PLAIN: &str = r#"{"name":"Ann Archer","summary":{"loans":[]}}"#;

fn of_request(request: Value) -> Value {
    json!({"version": 4, "holes": {"token": "random"}, "requests": [request],
        "fields": {"holder": {"type": "name", "show": true}}})
}

fn of_json() -> Value {
    of_request(request("/me", json!({"name": "{holder}", "summary": {"loans": []}})))
}

fn of_html(outline: &str) -> Value {
    let mut request = request("/me", Value::Null);
    request.as_object_mut().unwrap().remove("json");
    (request["content_type"], request["outline"]) = ("text/html".into(), json!([document(outline)]));
    of_request(request)
}

fn document(body: &str) -> String {
    format!("<html><body>{body}</body></html>")
}

fn html(body: &str) -> String {
    String::from_utf8(ok("Content-Type: text/html\r\n", document(body).as_bytes())).unwrap()
}

fn name_of(change: &Change) -> NewName {
    NewName { place: change.place.clone(), name: change.name.clone() }
}

/// A lender with an online key, and a template that the offline key has signed.
struct Office {
    loan: Loan,
    offline: SecretKey,
    online: SecretKey,
    amendments: Vec<Amendment>,
}

impl Office {
    fn new(template: &Value) -> Self {
        let (mut loan, offline) = (Loan::new(template), SecretKey::generate());
        loan.template = loan.template.signed(&offline);
        Self { loan, offline, online: SecretKey::generate(), amendments: Vec::new() }
    }

    fn proof(&mut self, response: &str) -> Vec<u8> {
        self.loan.only(response).proof().unwrap()
    }

    fn policy(&self) -> Policy {
        let (amendments, amend_keys) = (self.amendments.clone(), vec![self.online.public()]);
        Policy { amendments, amend_keys, allow_open_template: false, ..self.loan.policy() }
    }

    /// The changes for which `proof` is refused. A valid one has none.
    #[track_caller]
    fn changes(&self, proof: &[u8]) -> Vec<Change> {
        let error = verify(proof, &self.policy(), self.loan.world.now_ms).err();
        assert!(
            error.as_ref().is_none_or(|it| it.reason == Some("changed") && !it.changes.is_empty()),
            "{error:?}"
        );
        error.map_or_else(Vec::new, |it| it.changes.into())
    }

    fn standings(&self, proof: &[u8]) -> Vec<Standing> {
        self.changes(proof).iter().map(|it| it.standing).collect()
    }

    fn accept(&mut self, name: NewName) -> Result<()> {
        self.amendments.push(amend(&self.loan.template, &[name], &self.online)?);
        Ok(())
    }

    /// Signs what `amend` wouldn't, as a thief of the online key could.
    fn force(&mut self, name: NewName) {
        self.amendments.push(Amendment::sign(&self.loan.template, [name], &self.online));
    }
}

#[test]
fn amendments_add_up_and_can_be_withdrawn_and_need_a_known_key() {
    let mut office = Office::new(&of_json());
    let proof = office.proof(&page(&PLAIN.replace("[]", r#"[9],"a. b --c":null"#)));
    let changes = office.changes(&proof);
    assert_eq!(
        Vec::from_iter(changes.iter().map(|it| &it.sentence)),
        [
            r#"The page has a new entry under "summary": "a. b --c", which is null."#,
            r#"The page has a list or a group of values under "summary › loans", where the template expects something else."#
        ]
    );
    office.accept(name_of(&changes[0])).unwrap();
    assert_eq!(office.standings(&proof), [Standing::Accepted, Standing::Open]);
    office.accept(name_of(&changes[1])).unwrap();
    assert_eq!(office.standings(&proof), []);
    let stranger = Policy { amend_keys: vec![SecretKey::generate().public()], ..office.policy() };
    assert_eq!(reason(verify(&proof, &stranger, office.loan.world.now_ms)), "amendment");
    office.amendments.remove(0);
    assert_eq!(office.standings(&proof), [Standing::Open, Standing::Accepted]);
}

#[test]
fn an_accepted_null_does_not_let_a_cheater_pass_an_object_without_its_keys() {
    let mut office = Office::new(&of_json());
    let null = NewName { place: "/requests/0/json/summary".into(), name: "null".into() };
    let claim = |plan: &mut Plan| plan.claim.ignored.push(null.clone());
    assert_eq!(reason(office.loan.only(&page(PLAIN)).lie(claim)), "changed");
    refused(
        office.loan.only(&page(&PLAIN.replace(r#""loans":[]"#, ""))).lie(claim),
        Kind::Disclosure,
        UNPROVED,
    );
}

#[test]
fn a_proof_that_waits_is_as_old_as_when_it_arrived() {
    let mut office = Office::new(&of_json());
    let proof = office.proof(&page(PLAIN));
    let after_hours = |hours: u64| office.loan.world.now_ms + hours * 3_600_000;
    let judged = |arrived: Option<u64>, now| {
        let policy = Policy { arrived_ms: arrived.map(after_hours), ..office.policy() };
        verify(&proof, &policy, after_hours(now)).map(drop).map_err(|error| error.reason)
    };
    assert_eq!([judged(Some(1), 100), judged(Some(100), 1)], [Ok(()); 2]);
    assert_eq!([judged(None, 100), judged(Some(25), 100)], [Err(Some("age")); 2]);
}

#[test]
fn a_new_header_is_a_change_that_hides_its_value_and_excuses_no_caches_report() {
    let mut office = Office::new(&of_json());
    let proof = office.proof(&page_with("Via: 1.1 secret\r\n", PLAIN));
    let changes = office.changes(&proof);
    assert_eq!(changes[0].sentence, r#"The page comes with a new header, "via"."#);
    assert!(changes.len() == 1 && !contains(&proof, "secret"));
    let deny = |plan: &mut Plan| plan.claim.sessions[0].heads[0].may_be_cached = false;
    refused(office.loan.lie(deny), Kind::Disclosure, UNPROVED);
    office.accept(name_of(&changes[0])).unwrap();
    assert_eq!(office.standings(&proof), []);

    let other = office.proof(&page_with("Via: 1.1 secret\r\nX-Served-From: cache\r\n", PLAIN));
    assert_eq!(office.standings(&other), [Standing::Accepted, Standing::Open]);
    assert_eq!(reason(office.loan.only(&page_with("Via: 1.1 a\r\nX-Cache: HIT\r\n", PLAIN)).prove()), "age");
    let excuse = |plan: &mut Plan| {
        deny(plan);
        plan.claim
            .ignored
            .extend(["via", "x-cache"].map(|it| NewName { name: it.into(), ..name_of(&changes[0]) }));
    };
    refused(office.loan.lie(excuse), Kind::Disclosure, UNPROVED);
}

#[test]
fn only_the_offline_key_adds_a_servers_key() {
    let mut template = of_json();
    template["requests"][0]["certificate"] = json!({"keys": [hex::encode([7; 32])]});
    let mut office = Office::new(&template);
    let proof = office.proof(&page(PLAIN));
    assert_eq!(office.standings(&proof), [Standing::NeedsProbe]);
    let key = name_of(&office.changes(&proof)[0]);
    refused(office.accept(key.clone()), Kind::Usage, "--probe");
    office.force(key.clone());
    refused(
        verify(&proof, &office.policy(), office.loan.world.now_ms),
        Kind::Usage,
        "only the key that signed",
    );
    for (name, standings) in [(new_key(0, &[8; 32]), &[Standing::NeedsProbe][..]), (key.clone(), &[])] {
        office.amendments = vec![Amendment::sign(&office.loan.template, [name], &office.offline)];
        assert_eq!(office.standings(&proof), standings);
    }
    refused(office.loan.lie(|plan| plan.claim.ignored.push(key)), Kind::Format, "new name");
}

#[test]
fn a_pattern_covers_each_customers_text_in_one_place() {
    let mut office = Office::new(&of_html("<h1>{holder}</h1><p>Accounts</p><p>Goodbye</p>"));
    let mut proof_with = |first: &str, last: &str| {
        office.proof(&html(&format!("<h1>Ann Archer</h1>{first}<p>Accounts</p>{last}<p>Goodbye</p>")))
    };
    let [eve, bob, struck, later] = [
        proof_with("<div>Adviser: Eve</div>", ""),
        proof_with("<div>Adviser: Bob, room 7</div>", ""),
        proof_with("<div>Adviser: <s>Eve</s></div>", ""),
        proof_with("", "<div>Adviser: Eve</div>"),
    ];
    let change = office.changes(&eve).remove(0);
    assert_eq!([&change.new, &change.after], ["Adviser: Eve", "Accounts"]);
    office.accept(name_of(&change)).unwrap();
    assert_eq!([&eve, &bob].map(|it| office.changes(it).len()), [0, 1]);
    office.accept(NewName { name: change.name.replace("Eve", "{text}"), ..name_of(&change) }).unwrap();
    assert_eq!([&bob, &struck, &later].map(|it| office.changes(it).len()), [0, 1, 1]);
}

#[test]
fn an_amount_is_reported_with_the_words_that_every_such_row_has_unless_an_edit_may_have_swapped_them() {
    let row =
        |kind: &str, funds: &str| format!("<tr><td>{kind}</td><td>USD</td><td><b>{funds}</b></td></tr>");
    let page = |rows: &str| format!("<h1>{{holder}}</h1><p>Accounts</p><table>{rows}</table>");
    let kinds = [row("Checking", "{funds}"), row("Savings", "{funds}")].join("{or}");
    let mut template = of_html(&page(&format!("{{rows accounts}}{kinds}{{end}}")));
    template["requests"][0]["lists"] = json!({"accounts": {"take": "one"}});
    template["fields"]["funds"] = json!({"type": "amount", "like": "1234.56", "at_least": "5000"});
    let mut office = Office::new(&template);
    let honest = html(&page(&row("Savings", "9000.00")).replace("{holder}", "Ann Archer"));
    let beside = [&honest, &honest.replace("USD", "MXN")].map(|response| {
        let proof = office.proof(response);
        let policy = Policy { inspect: true, ..office.policy() };
        json!(verify(&proof, &policy, office.loan.world.now_ms).unwrap().report().unwrap().beside)
    });
    assert_eq!(beside, [json!({"funds": ["USD"]}), json!({})]);
}

#[test]
fn no_amendment_covers_a_figure_beside_a_list_of_all() {
    let mut template = of_html("<h1>{holder}</h1><ul>{rows debts}<li>{debt}</li>{end}</ul><p>Goodbye</p>");
    template["requests"][0]["lists"] = json!({"debts": {"take": "all", "most": 3, "end": {"fewer_than": 4}}});
    template["requests"][0]["no_missing_rows"] = true.into();
    template["fields"]["debt"] = json!({"type": "amount", "like": "1234.56", "sum_at_most": "100"});
    let mut office = Office::new(&template);
    let mut proof_with = |note: &str| {
        office.proof(&html(&format!(
            "<h1>Ann Archer</h1><ul><li>9.00</li></ul><div>{note}</div><p>Goodbye</p>"
        )))
    };
    let [notice, debt] = ["Closed today", "Mortgage: 90000"].map(&mut proof_with);
    let [harmless, harmful] = [&notice, &debt].map(|it| name_of(&office.changes(it)[0]));
    refused(office.accept(harmful.clone()), Kind::Usage, "new template");
    office.force(harmful);
    office.accept(NewName { name: harmless.name.replace("Closed today", "{text}"), ..harmless }).unwrap();
    assert_eq!([office.standings(&notice), office.standings(&debt)], [vec![], vec![Standing::NeedsTemplate]]);
}

#[test]
fn only_the_offline_key_accepts_a_heading_of_rows_that_count() {
    let page = |rows: &str| format!("<h1>{{holder}}</h1><h2>Deposits</h2><ul>{rows}</ul><p>Goodbye</p>");
    let mut template = of_html(&page("{rows accounts}<li>{funds}</li>{end}"));
    template["requests"][0]["lists"] = json!({"accounts": {"take": "one"}});
    template["fields"]["funds"] = json!({"type": "amount", "like": "1234.56", "at_least": "5000"});
    let honest = page("<li>1.00</li><li>9000.00</li>").replace("{holder}", "Ann Archer");
    for (old, new) in [("Deposits", "Cards"), ("<h2>Deposits</h2>", ""), ("<ul>", "<ul class=\"cards\">")] {
        let judged = Office::judges(&template, &html(&honest.replace(old, new)));
        assert_eq!(judged, (vec![Standing::NeedsTemplate], false), "{new}");
    }
    for (old, new) in [("<ul>", "<h3>Cards</h3><ul>"), ("<h2>", "<b>Cards</b><h2>")] {
        let mut office = Office::new(&template);
        let proof = office.proof(&html(&honest.replace(old, new)));
        let name = name_of(&office.changes(&proof)[0]);
        refused(office.accept(name.clone()), Kind::Usage, "only the key that signed");
        office.force(name.clone());
        office.force(NewName { name: name.name.replace("Cards", "{text}"), ..name.clone() });
        assert_eq!(office.standings(&proof), [Standing::NeedsAuthor], "{new}");
        office.amendments.push(crate::amend(&office.loan.template, &[name], &office.offline).unwrap());
        assert_eq!(office.standings(&proof), []);
    }
    let mut office = Office::new(&template);
    let footer = office.proof(&html(&honest.replace("Goodbye", "Goodbye<i>Thank you</i>")));
    office.accept(name_of(&office.changes(&footer)[0])).unwrap();
    assert_eq!(office.standings(&footer), []);
}

impl Office {
    /// The standings of a page's changes, and then whether amendments that the author has signed make it valid.
    fn judges(template: &Value, response: &str) -> (Vec<Standing>, bool) {
        let mut office = Self::new(template);
        let proof = office.proof(response);
        let changes = office.changes(&proof);
        office.amendments.push(Amendment::sign(
            &office.loan.template,
            changes.iter().map(name_of),
            &office.offline,
        ));
        (changes.iter().map(|it| it.standing).collect(), office.changes(&proof).is_empty())
    }
}

#[test]
fn an_amendment_that_is_signed_already_lets_no_other_row_count() {
    let page = |rows: &str| format!("<h1>{{holder}}</h1><ul>{rows}</ul>");
    let mut template = of_html(&page("{rows accounts}<li><b>{funds}</b></li>{end}"));
    template["requests"][0]["lists"] = json!({"accounts": {"take": "one"}});
    template["fields"]["funds"] = json!({"type": "amount", "like": "1234.56", "at_least": "5000"});
    for rows in
        ["<li><b>1.00</b></li><p>Cards</p><li><b>9000.00</b></li>", "<li><b>1.00</b><b>20000.00</b></li>"]
    {
        let response = html(&page(rows).replace("{holder}", "Ann Archer"));
        assert_eq!(Office::judges(&template, &response), (vec![Standing::NeedsTemplate], false), "{rows}");
    }
}

#[test]
fn no_change_of_json_hides_a_debt_or_ends_its_list() {
    let skeleton = json!({"name": "{holder}", "cards": [], "loans": [{"type": "{kind}", "owed": "{debt}"}]});
    let mut template = of_request(request("/me", skeleton));
    template["requests"][0]["lists"] =
        json!({"/loans": {"take": "all", "most": 3, "end": {"fewer_than": 9}}});
    template["requests"][0]["no_missing_rows"] = true.into();
    template["fields"]["debt"] = json!({"type": "amount", "like": "1234.56", "sum_at_most": "100"});
    template["fields"]["kind"] = json!({"type": "word", "take": ["LOAN"], "skip": ["SAVINGS"]});
    let plain = r#"{"name":"Ann Archer","cards":[],"loans":[{"type":"LOAN","owed":12.00}]}"#;
    for (old, new, standing) in [
        ("}]", r#"},{"type":"MORTGAGE","owed":90000.00}]"#, Standing::NeedsTemplate),
        ("}]", r#","arrears":90000}]"#, Standing::NeedsTemplate),
        ("}]", r#"}],"mortgage":{"owed":90000}"#, Standing::NeedsTemplate),
        ("}]", r#"}],"truncated":true"#, Standing::NeedsTemplate),
        ("}]", r#"}],"next":"c2""#, Standing::NeedsTemplate),
        ("[],", "[90000],", Standing::NeedsTemplate),
        ("[],", "null,", Standing::NeedsTemplate),
        ("}]", r#"}],"adviser":null"#, Standing::Open),
        ("}]", r#"}],"offers":[]"#, Standing::Open),
    ] {
        let judged = Office::judges(&template, &page(&plain.replace(old, new)));
        assert_eq!(judged, (vec![standing], standing == Standing::Open), "{new}");
    }
}

#[test]
fn no_amendment_covers_what_could_tell_the_kind_of_a_row_that_counts() {
    let row = json!({"isLoan": false, "lien": null, "balance": "{funds}"});
    let mut template =
        of_request(request("/me", json!({"name": "{holder}", "frozen": false, "accounts": [row]})));
    template["requests"][0]["lists"] = json!({"/accounts": {"take": "one"}});
    template["fields"]["funds"] = json!({"type": "amount", "like": "1234.56", "at_least": "5000"});
    let plain =
        r#"{"name":"Ann Archer","frozen":false,"accounts":[{"isLoan":false,"lien":null,"balance":9000.00}]}"#;
    for (old, new, standing) in [
        (r#"Loan":false"#, r#"Loan":true"#, Standing::NeedsTemplate),
        (r#""isLoan":false,"#, "", Standing::NeedsTemplate),
        (r#"frozen":false"#, r#"frozen":true"#, Standing::NeedsAuthor),
        (r#""lien":null,"#, "", Standing::NeedsAuthor),
        ("null", r#""court""#, Standing::NeedsTemplate),
        ("}]", r#","closed":true}]"#, Standing::NeedsTemplate),
        ("}]", r#","type":"savings"}]"#, Standing::NeedsTemplate),
        ("}]", r#","product":{"type":"savings"}}]"#, Standing::NeedsTemplate),
        ("}]", r#","icon":null}]"#, Standing::Open),
        ("}]", r#"}],"tier":"gold""#, Standing::Open),
    ] {
        let judged = Office::judges(&template, &page(&plain.replace(old, new)));
        assert_eq!(judged, (vec![standing], standing != Standing::NeedsTemplate), "{new}");
    }
    let office = Office::new(&template);
    let as_new_key = NewName { place: "/requests/0/json/accounts/0".into(), name: "isLoan:true".into() };
    refused(amend(&office.loan.template, &[as_new_key], &office.offline), Kind::Usage, "new template");
}

#[test]
fn no_amendment_hides_a_value_beside_the_amount_of_a_lone_account() {
    let skeleton = json!({"name": "{holder}", "accounts": [{"balance": {"amount": "{funds}"}}, "{skip}"]});
    let mut template = of_request(request("/me", skeleton));
    template["fields"]["funds"] = json!({"type": "amount", "like": "1234.56", "at_least": "5000"});
    let plain = r#"{"name":"Ann Archer","accounts":[{"balance":{"amount":9000.00}},0]}"#;
    for (old, new, standing) in [
        ("}}", r#"},"type":"savings"}"#, Standing::NeedsTemplate),
        ("}}", r#","side":"credit"}}"#, Standing::NeedsTemplate),
        ("}}", r#"},"closed":true}"#, Standing::NeedsAuthor),
        ("}}", r#"},"lien":null}"#, Standing::Open),
        ("]", r#"],"tier":"gold""#, Standing::Open),
    ] {
        let judged = Office::judges(&template, &page(&plain.replace(old, new)));
        assert_eq!(judged, (vec![standing], standing != Standing::NeedsTemplate), "{new}");
    }
}

#[test]
fn an_edit_shows_no_token_of_the_pages() {
    const CODES: [&str; 2] =
        ["XkqvQ9pLmaZtRuwYbeNcH8sJdiFgAzeUoPIqT0yVxWr", "mZ7wYtKb2RgHcXe4NvLuDj9SqPaFo6TiEyBn3UrCkWd"];
    let page = |cell: &str, below: &str| {
        format!("<h1>{{holder}}</h1><ul><li><b>{{funds}}</b>{cell}</li></ul>{below}")
    };
    let mut template =
        of_html(&page("", "").replace("<li>", "{rows accounts}<li>").replace("</li>", "</li>{end}"));
    template["requests"][0]["lists"] = json!({"accounts": {"take": "one"}});
    template["fields"]["funds"] = json!({"type": "amount", "like": "1234.56", "at_least": "5000"});
    for (written, is_shared) in [
        (page("<form><input type=\"hidden\" value=\"CODE\"></form>", ""), false),
        (page("", "").replace("<li>", "<li data-csrf=\"CODE\">"), false),
        (page("", "<img src=\"/seen?t=%2BCODE\">"), false),
        (page("", "<p>Key: ab&#43;CODE</p>"), false),
        (page("", "<iframe src=\"/chat?t=CODE\"></iframe>"), true),
        (page("", "<div style=\"background:url(/CODE)\"></div><img src=CODE>"), true),
        (page("", "<p>Kontostandsbenachrichtigung CODE</p>"), true),
    ] {
        let mut office = Office::new(&template);
        let filled = written.replace("{holder}", "Ann Archer").replace("{funds}", "9000.00");
        let [own, others] = CODES.map(|code| office.proof(&html(&filled.replace("CODE", code))));
        let mut pieces = CODES[0].split(|c: char| c.is_ascii_digit());
        assert!(pieces.all(|piece| !contains(&own, piece)), "{written}");
        let change = office.changes(&own).remove(0);
        assert_eq!(change.name.contains("Kontostandsbenachrichtigung"), written.contains("Konto"));
        assert_eq!(office.accept(name_of(&change)).is_ok(), is_shared, "{written}");
        assert_eq!(office.changes(&others).is_empty(), is_shared, "{written}");
    }
}
