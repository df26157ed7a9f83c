//! True pages that mislead, each beside an honest twin, as a lender judges them who accepts an open template, and
//! changes no other default.

use blindnotary_tls::Mode;

use super::{caches::with, *};
use crate::{Disclosure, MaxAge, VerifyOptions};

/// A proof's verdicts by default, and with `--allow-v2-template`: `valid`, or the reason why it is only genuine.
type Verdicts = [&'static str; 2];

const VALID: Verdicts = ["valid"; 2];
const WITHDRAWN: Verdicts = ["v2_template", "valid"];

/// A template of version 2 with one request, which has these keys.
fn strict(mut request: Value) -> Loan {
    request["url"] = json!("https://harbor.test/");
    Loan::new(json!({"version": 2, "requests": [request]}))
}

fn funds() -> Value {
    json!({"funds": {"select": "/balance", "at_least": "5000"}})
}

fn html(body: &str) -> String {
    page("text/html", &format!("<html><head></head><body>{body}</body></html>"))
}

fn lenders(loan: &Loan) -> Policy {
    Policy { allow_v1_template: false, inspect: false, ..loan.policy() }
}

/// The verdicts on the library's own proof of `response`.
#[track_caller]
fn verdicts(loan: &mut Loan, response: &str) -> Verdicts {
    let proof = loan.fetch_closed((get("/", "", "").0, response.to_owned())).honest_proof(&reviewed());
    judged(loan, &proof.unwrap())
}

/// Whatever the verdicts are, an auditor must be able to open the proof.
#[track_caller]
fn judged(loan: &Loan, proof: &[u8]) -> Verdicts {
    assert!(!loan.world.verify(proof).unwrap().is_valid());
    let policies = [false, true].map(|allow_v2_template| Policy { allow_v2_template, ..lenders(loan) });
    let [by_default, allowed] = policies.map(|policy| verify(proof, &policy, loan.world.now_ms));
    if let (Err(refusal), Ok(verified)) = (&by_default, &allowed) {
        assert!(refusal.to_string().contains("--allow-v2-template"));
        assert!(verified.cautions().concat().contains("version 2 can't check"));
    }
    [by_default, allowed].map(verdict)
}

#[track_caller]
fn verdict(outcome: Result<Verified>) -> &'static str {
    match outcome {
        Ok(verified) if verified.is_valid() => "valid",
        Ok(_) => "genuine",
        Err(error) if error.kind == Kind::Policy => error.reason.unwrap(),
        Err(error) => panic!("not even genuine: {error}"),
    }
}

/// Asserts that no proof of `response` can be made, and that one which shows all of it doesn't open.
#[track_caller]
fn assert_unprovable(loan: &mut Loan, response: &str) {
    let exchange = (get("/", "", "").0, response.to_owned());
    assert_eq!(
        loan.fetch(exchange.clone()).prove().err().map(|it| it.kind),
        Some(Kind::Selector),
        "{response}"
    );
    assert_eq!(loan.fetch(exchange).lie().err().map(|it| it.kind), Some(Kind::Selector), "{response}");
}

#[test]
fn no_decision_lifts_another() {
    let sourced = |decisions: Value| {
        let mut request = json!({"fields": funds(), "neighbours": decisions});
        request["neighbours"]["/sources/*"] = json!(["live", "cached"]);
        strict(request)
    };
    let page = |sources: Value| json_page(&json!({"balance": 6000, "sources": sources}).to_string());
    for (lifting, sources) in [
        (json!({"/sources/1": "any"}), json!(["live", "down"])),
        (json!({"/sources/1": ["cached", "down"]}), json!(["live", "down"])),
        (json!({"/sources/cards": "any"}), json!({"loans": "live", "cards": "down"})),
    ] {
        assert_eq!(verdicts(&mut sourced(lifting), &page(sources)), ["template"; 2]);
    }
    let decisions = json!({"/sources/*/state": ["ok"], "/sources/0": "any"});
    let mut inside = strict(json!({"fields": funds(), "neighbours": decisions}));
    assert_eq!(verdicts(&mut inside, &page(json!([{"state": "down"}]))), ["template"; 2]);

    for mut honest in [sourced(json!({})), sourced(json!({"/sources/1": ["cached"]}))] {
        assert_eq!(verdicts(&mut honest, &page(json!(["live", "cached"]))), VALID);
        assert_unprovable(&mut honest, &page(json!(["live", "down"])));
        // No source is down in a list that has none, so that needs the author's `~empty`.
        assert_unprovable(&mut honest, &page(json!([])));
    }
    assert_eq!(verdicts(&mut sourced(json!({"/sources/~empty": "any"})), &page(json!([]))), VALID);
}

#[test]
fn a_filter_must_be_able_to_match() {
    let bets = |filter: &str, kind: Value, amount: u32| {
        let field = json!({"select": format!("$.rows[?{filter}].amount"), "sum": true, "at_most": "100"});
        let neighbours = json!({"/rows/*/kind": [kind], "/rows/~others": "any"});
        let page = json!({"rows": [{"kind": kind, "amount": amount}]}).to_string();
        verdicts(&mut strict(json!({"fields": {"bets": field}, "neighbours": neighbours})), &json_page(&page))
    };
    for (filter, kind) in [
        ("@.kind=='CASINO'", json!("Casino")),
        ("@.kind=='PRE\u{302}T'", json!("PR\u{ca}T")),
        ("@.kind==7995", json!(7994)),
        ("@.kind=='Casino' && @.kind==null", json!("Casino")),
    ] {
        assert_eq!(bets(filter, kind, 5000), ["template"; 2], "{filter}");
    }
    assert_eq!(bets("@.kind!='CASINO'", json!("Casino"), 20), ["template"; 2]);
    assert_eq!(bets("@.kind=='Casino'", json!("Casino"), 20), WITHDRAWN);
    assert_eq!(bets("@.kind==7995 && @.kind!=null", json!(7995), 20), WITHDRAWN);
}

#[test]
fn a_filter_is_compared_with_the_decisions_at_its_own_place() {
    let is_sound = |select: &str, neighbours: Value| {
        let field = json!({"select": select, "at_least": "1"});
        strict(json!({"fields": {"a": field}, "neighbours": neighbours})).template.check_faults().is_ok()
    };
    let neither = "$.rows[?@.kind!='S' && @.kind!='C'].amount";
    assert!(is_sound(neither, json!({"/rows/*/kind": ["S", "C"]})), "it says that there is no other row");
    assert!(!is_sound("$.rows[?@.kind=='A' && @.kind=='B'].sum", json!({})));
    for (select, place) in [
        ("/data >> $.rows[?@.kind.code=='A'].sum", "/data >> /rows/*/kind/code"),
        ("$.pages[0].rows[?@[1]=='A'][0]", "/pages/*/rows/*/1"),
    ] {
        assert!(is_sound(
            select,
            json!({place: ["A", "B"], "/rows/*/kind": ["C"], "/pages/*/rows/*/2": ["C"]})
        ));
        assert!(!is_sound(select, json!({place: ["a", "B"]})), "{select}");
    }
}

#[test]
fn every_field_of_html_needs_a_pattern() {
    let row = "<tr><td class=status>current</td></tr>";
    for (field, (key, pattern), own, other) in [
        (
            json!({"select": "#f", "equals": "employed"}),
            ("surroundings", "<p>Status: <b id='f'>{value}</b></p>"),
            "<p>Status: <b id=f>employed</b></p>",
            "<p>Status: no longer <b id=f>employed</b></p>",
        ),
        (
            json!({"select": "#f", "form": "date"}),
            ("surroundings", "<p>Employed since <b id='f'>{value}</b></p>"),
            "<p>Employed since <b id=f>2019-03-01</b></p>",
            "<p>Dismissed on <b id=f>2019-03-01</b></p>",
        ),
        (
            json!({"select": "#f >> @title", "form": "name"}),
            ("surroundings", "<p>Holder: <b id='f' title='{value}'></b></p>"),
            "<p>Holder: <b id=f title='Ann Lee'></b></p>",
            "<p>Bo Ek, paying to <b id=f title='Ann Lee'></b></p>",
        ),
        (
            json!({"select": "#f >> @data-row >> /balance", "form": "number"}),
            ("list", "<body><p id='f' class='credit' data-row='{value}'></p></body>"),
            r#"<p id=f class=credit data-row='{"balance":6000}'></p>"#,
            r#"<p id=f class=debt data-row='{"balance":6000}'></p>"#,
        ),
        (
            json!({"select": "css:#loans td.status", "equals": "current"}),
            (
                "surroundings",
                "<body><table id='loans'><tbody><tr><td class='status'>{value}</td></tr></tbody></table></body>",
            ),
            &format!("<table id=loans>{row}</table>"),
            &format!("<table id=loans>{row}<tr><td class=late>in default</td></tr></table>"),
        ),
    ] {
        assert_eq!(
            verdicts(&mut strict(json!({"fields": {"a": field}})), &html(other)),
            ["template"; 2],
            "{other}"
        );
        let mut recorded = json!({"fields": {"a": field}});
        recorded["fields"]["a"][key] = json!(pattern);
        let mut recorded = strict(recorded);
        assert_eq!(verdicts(&mut recorded, &html(own)), VALID, "{own}");
        assert_unprovable(&mut recorded, &html(other));
    }
}

#[test]
fn a_field_of_html_that_equals_a_hole_has_a_pattern_and_stays_hidden() {
    let loan = |more: Value| {
        let mut field = json!({"select": "#f", "equals": "{{customer}}"});
        field.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        let request =
            json!({"url": "https://harbor.test/{{customer}}", "no_uploads": true, "fields": {"a": field}});
        Loan::new(json!({"version": 2, "requests": [request]}))
    };
    let proof = |loan: &mut Loan, words: &str| {
        let exchange = (get("/c-47110", "", "").0, html(&format!("<p>{words} <b id=f>c-47110</b></p>")));
        loan.fetch(exchange).honest_proof(&reviewed())
    };
    let mut bare = loan(json!({}));
    let of_payee = proof(&mut bare, "Paying to").unwrap();
    assert_eq!(judged(&bare, &of_payee), ["template"; 2]);
    let mut recorded = loan(json!({"surroundings": "<p>Customer <b id='f'>{value}</b></p>"}));
    let of_owner = proof(&mut recorded, "Customer").unwrap();
    assert_eq!((judged(&recorded, &of_owner), contains(&of_owner, "47110")), (VALID, false));
    refused(proof(&mut recorded, "Paying to"), Kind::Selector, "surroundings");
}

#[test]
fn a_placeholder_is_no_holder() {
    let holder = |field: Value| strict(json!({"fields": {"holder": field}}));
    let page = |holder: &Value| json_page(&json!({"holder": holder}).to_string());
    let mut formless = holder(json!({"select": "/holder"}));
    let mut named = holder(json!({"select": "/holder", "form": "name"}));
    for placeholder in [json!(false), json!(0), json!("-"), json!("\u{200b}")] {
        let proof = formless.fetch((get("/", "", "").0, page(&placeholder))).lying_proof();
        assert_eq!(judged(&formless, &proof), ["template"; 2], "{placeholder}");
        assert_unprovable(&mut named, &page(&placeholder));
    }
    assert_eq!(verdicts(&mut named, &page(&json!("Ann Lee"))), VALID);

    let mut listed = holder(json!({"select": "/holder", "members": ["/name", "/title"]}));
    for placeholder in [
        json!(null),
        json!({}),
        json!(false),
        json!("-"),
        json!({"name": null, "title": "Dr"}),
        json!({"name": false, "title": "Dr"}),
        json!({"name": "-", "title": "Dr"}),
    ] {
        let proof = listed.fetch((get("/", "", "").0, page(&placeholder))).lying_proof();
        assert_eq!(judged(&listed, &proof), ["form"; 2], "{placeholder}");
    }
    assert_eq!(verdicts(&mut listed, &page(&json!({"name": "Ann Lee", "title": "Dr"}))), VALID);
    let mut optional =
        holder(json!({"select": "/customer/holder", "members": ["/name", "/title"], "optional": true}));
    let untitled = json!({"customer": {"holder": {"name": "Ann Lee", "title": null}}});
    assert_eq!(verdicts(&mut optional, &json_page(&untitled.to_string())), VALID);
}

#[test]
fn a_placeholder_is_no_holder_whatever_members_it_may_have() {
    let holder = |select: &str| strict(json!({"fields": {"holder": {"select": select, "members": "any"}}}));
    let in_body =
        |value: Value| verdicts(&mut holder("/holder"), &json_page(&json!({"holder": value}).to_string()));
    for placeholder in [json!(null), json!(false), json!("-"), json!({"name": {"first": null}})] {
        assert_eq!(in_body(placeholder.clone()), ["form"; 2], "{placeholder}");
    }
    for value in [json!("Ann Lee"), json!(0), json!({"name": "Ann Lee", "title": null})] {
        assert_eq!(in_body(value.clone()), VALID, "{value}");
    }
    let in_header = |value: &str| {
        verdicts(&mut holder("header:x-holder"), &with(&format!("X-Holder: {value}"), get("/", "", "{}")).1)
    };
    assert_eq!([in_header("-"), in_header("Ann Lee")], [["form"; 2], VALID]);
}

#[test]
fn a_host_that_only_a_wildcard_names_needs_its_key_pinned() {
    let world = || World::in_mode(Mode::default(), "--host www.harbor.test --chain wildcard");
    let (bank, sandbox) = (world(), world());
    let request = "GET / HTTP/1.1\r\nHost: www.harbor.test\r\n".to_owned() + END;
    // Gives the world back, with the verdicts by default and with the lender's own pin of the server's key.
    let judge = |world: World, certificate: Value| {
        let pinned =
            json!({"url": "https://www.harbor.test/", "certificate": certificate, "fields": funds()});
        let mut loan = Loan { world, ..Loan::new(json!({"version": 2, "requests": [pinned]})) };
        let page = json_page(r#"{"balance":6000}"#);
        let proof = loan.fetch((request.clone(), page)).honest_proof(&reviewed()).unwrap();
        let auditor = Policy {
            form: crate::Form::Inspect {
                server: "www.harbor.test".parse().unwrap(),
                method: None,
                status: None,
            },
            ..loan.world.policy()
        };
        let key = verify(&proof, &auditor, 0).unwrap().certificate().unwrap().key;
        let mut pinning = lenders(&loan);
        pinning.certificate.add_key(&key).unwrap();
        let verdicts =
            [lenders(&loan), pinning].map(|policy| verdict(verify(&proof, &policy, loan.world.now_ms)));
        (verdicts, loan.template.check_pins().is_ok(), key, loan.world)
    };
    let (verdicts, is_sound, key, bank) = judge(bank, json!({"names": ["*.harbor.test"]}));
    assert_eq!((verdicts, is_sound), (["certificate", "valid"], false));
    let by_key = json!({"names": ["*.harbor.test"], "keys": [key]});
    let (verdicts, is_sound, ..) = judge(bank, by_key.clone());
    assert_eq!((verdicts, is_sound), (VALID, true));
    assert_eq!(judge(sandbox, by_key).0, ["certificate"; 2]);
}

#[test]
fn the_type_is_exact_and_the_language_is_decided() {
    const V1: &str = "application/vnd.bank.v1+json";
    let response = |kind: &str, more: &str| {
        String::from_utf8(ok(&format!("Content-Type: {kind}\r\n{more}"), br#"{"balance":6000}"#)).unwrap()
    };
    let mut typed = strict(json!({"fields": funds(), "content_type": V1}));
    for other in ["application/vnd.bank.v2+json", "application/problem+json", &format!("{V1}; unit=cents")] {
        assert_eq!(verdicts(&mut typed, &response(other, "")), ["content_type"; 2], "{other}");
    }
    assert_eq!(verdicts(&mut typed, &response("Application/vnd.bank.v1+json; charset=UTF-8", "")), VALID);
    let mut implied = strict(json!({"fields": funds()}));
    assert_eq!(verdicts(&mut implied, &response("application/problem+json", "")), ["content_type"; 2]);
    assert_eq!(verdicts(&mut implied, &response("application/json", "")), VALID);

    let in_language =
        |language: &str| response("application/json", &format!("Content-Language: {language}\r\n"));
    assert_eq!(verdicts(&mut implied, &in_language("es-MX")), ["content_type"; 2]);
    let mut decided =
        strict(json!({"fields": funds(), "neighbours": {"header:content-language": ["en-US"]}}));
    assert_eq!(verdicts(&mut decided, &in_language("en-US")), VALID);
    assert_unprovable(&mut decided, &in_language("es-MX"));
}

#[test]
fn a_page_is_as_old_as_it_lets_a_cache_keep_it() {
    let mut loan = strict(json!({"fields": funds()}));
    let page = get("/", "", r#"{"balance":6000}"#);
    let expiring = "Date: Sat, 05 Jan 2999 10:00:00 GMT\r\nExpires: Sat, 12 Jan 2999 10:00:00 GMT";
    for kept in [
        "Cache-Control: max-age=604800",
        "Cache-Control: public\r\nCache-Control: MAX-AGE=\"604800\"\r\nAge: 5",
        "Cache-Control: max-age=0, s-maxage=99999999999999999999999",
        "Cache-Control: max-age=5, stale-while-revalidate=604800",
        "Cache-Control: max-age=5, stale-if-error=604800",
        "Cache-Control: max-age=1, must-revalidate, stale-while-revalidate=604800",
        "Cache-Control: s-maxage=1, proxy-revalidate, stale-if-error=604800",
        "Cache-Control: private, s-maxage=1, stale-while-revalidate=604800",
        "Cache-Control: must-revalidate, stale-if-error=604800\r\nExpires: Fri, 08 Jan 2021 10:00:00 GMT",
        "Cache-Control: public max-age=604800",
        "Cache-Control: max-age=604800 public",
        "Cache-Control: private=\"set-cookie, no-store, etag\", max-age=604800",
        "Cache-Control: ext=\"a, s-maxage=0\", max-age=604800",
        "Cache-Control: must-understand, no-store, max-age=604800",
        "Cache-Control: s-maxage=1, stale-while-revalidate",
        "Surrogate-Control: no-store, max-age=604800;edge",
        "Cache-Control: no-store\r\nCDN-Cache-Control: max-age=604800",
        "Cache-Control: no-store\r\nSurrogate-Control: max-age=60+604800",
        "Cache-Control: no-store\r\nAkamai-Cache-Control: max-age=7d",
        "Expires: Sat, 12 Jan 2999 10:00:00 GMT",
        expiring,
    ] {
        assert_eq!(verdicts(&mut loan, &with(kept, page.clone()).1), ["age"; 2], "{kept}");
    }
    for fresh in [
        "Cache-Control: no-store",
        "Cache-Control: private, max-age=604800",
        "Cache-Control: no-cache, max-age=604800",
        "Cache-Control: max-age=604800, s-maxage=0",
        "Cache-Control: max-age=3600",
        "Cache-Control: must-revalidate\r\nExpires: Fri, 08 Jan 2021 10:00:00 GMT",
        "Cache-Control: public max-age=3600",
        "Cache-Control: max-age=1, must-revalidate, stale-while-revalidate=30",
        "Cache-Control: max-age=0, must-revalidate, stale-if-error=604800",
        "Cache-Control: no-store\r\nCDN-Cache-Control: no-store",
        "Cache-Control: must-understand, no-store",
        "Cache-Control: must-understand, private, no-store, max-age=604800",
        "Cache-Control: private, max-age=604800, stale-while-revalidate",
        "Cache-Control: s-maxage=\"5\", max-age=604800",
        "Surrogate-Control: no-store, max-age=5;edge",
        "Last-Modified: Thu, 19 Nov 1981 08:52:00 GMT",
        "Expires: -1",
        "Expires: Thu, 19 Nov 1981 08:52:00 GMT",
        &format!("Cache-Control: max-age=0\r\n{expiring}"),
    ] {
        assert_eq!(verdicts(&mut loan, &with(fresh, page.clone()).1), VALID, "{fresh}");
    }
    for hidden in
        ["Cache-Control: «max-age=604800»", "Expires: «soon»", "Surrogate-Control: «max-age=604800»"]
    {
        let proof = loan.fetch(with(hidden, page.clone())).lying_proof();
        assert_eq!(judged(&loan, &proof), ["age"; 2], "{hidden}");
        assert!(verify(&proof, &Policy { max_age: MaxAge::Any, ..lenders(&loan) }, 0).unwrap().is_valid());
    }
    let mut pair = links::by_field();
    let mut apart =
        |order: &str| verdict(pair.fetch(with(order, links::me("1"))).fetch(links::money("1")).lie());
    assert_eq!(
        [apart("Cache-Control: max-age=300"), apart("Cache-Control: max-age=30")],
        ["window", "valid"]
    );
}

/// The verdicts on a proof without a template: by default, with `--allow-v1-template`, and with `--inspect`.
fn by_url(world: &World, capture: &Capture, disclosure: &Disclosure) -> [&'static str; 3] {
    let (proof, _) = capture.disclose(disclosure).unwrap();
    [(false, false), (true, false), (false, true)].map(|(allow_v1_template, inspect)| {
        let options = VerifyOptions {
            trust: vec![world.trust.to_json()],
            cacert: Some(world.bank.ca_pem().to_owned()),
            url: Some("https://harbor.test/page".to_owned()),
            allow_v1_template,
            inspect,
            ..VerifyOptions::default()
        };
        verdict(verify(&proof, &Policy::from_options(&options).unwrap(), world.now_ms))
    })
}

#[test]
fn a_part_of_a_page_is_only_genuine_without_a_template_of_version_2() {
    let world = World::new();
    for (kind, body, select) in [
        ("text/html", "<html><p>Overdrawn by</p><p id=b>6000</p></html>", "#b"),
        ("application/json", r#"{"currency":"MXN","side":"DEBIT","balance":6000}"#, "/balance"),
    ] {
        let capture = world.page(kind, body);
        assert_eq!(by_url(&world, &capture, &reveal(&[select])), ["part", "valid", "genuine"]);
        assert_eq!(by_url(&world, &capture, &Disclosure::body()), ["valid", "valid", "genuine"]);
        let mut old = of_fields(json!({"balance": {"select": select}}));
        assert_eq!(verdicts(&mut old, &page(kind, body)), ["v1_template"; 2]);
        let whole = old.fetch((get("/", "", "").0, page(kind, body))).lying_proof();
        assert_eq!(judged(&old, &whole), VALID);
    }
}

#[test]
fn an_unknown_header_of_a_page_that_caches_may_keep_needs_the_lenders_word() {
    let world = World::new();
    let judged = |headers: &str, allowed: &[&str]| {
        let response = page("application/json", "[5]").replacen("\r\n", &format!("\r\n{headers}\r\n"), 1);
        let (proof, _) =
            world.script(GET.as_bytes(), [data(response.as_bytes())]).disclose(&Disclosure::body()).unwrap();
        let options = VerifyOptions {
            trust: vec![world.trust.to_json()],
            cacert: Some(world.bank.ca_pem().to_owned()),
            url: Some("https://harbor.test/page".to_owned()),
            allow_headers: allowed.iter().map(|&name| name.to_owned()).collect(),
            ..VerifyOptions::default()
        };
        verdict(verify(&proof, &Policy::from_options(&options).unwrap(), world.now_ms))
    };
    assert_eq!(judged("X-Served-From: cache", &[]), "age");
    assert_eq!(judged("X-Trace: 7", &["x-trace"]), "valid");
    assert_eq!(judged("X-Trace: 7\r\nCache-Control: no-store", &[]), "valid");
    assert_eq!(judged("Server: nginx\r\nVary: Cookie", &[]), "valid");
}

#[test]
fn a_body_that_only_the_close_ends_is_only_genuine() {
    let world = World::new();
    let closed = |kind: &str, body: &str| format!("HTTP/1.1 200 OK\r\nContent-Type: {kind}\r\n\r\n{body}");
    let of_closed =
        |kind, body| world.script(GET.as_bytes(), [data(closed(kind, body).as_bytes()), CLOSE_NOTIFY]);
    let shown = |capture: Capture| by_url(&world, &capture, &Disclosure::body())[0];
    assert_eq!(
        by_url(&world, &of_closed("text/csv", "debt,5"), &Disclosure::body()),
        ["end", "end", "genuine"]
    );
    let whole = |kind, body| world.script(GET.as_bytes(), [data(page(kind, body).as_bytes()), CLOSE_NOTIFY]);
    assert_eq!(shown(whole("text/csv", "debt,500000\n")), "valid");
    assert_eq!(shown(of_closed("application/json", r#"{"debt":500000}"#)), "valid");
    for (tail, verdict) in [("\nFatal error", "end"), (r#"{"error":"timeout"}"#, "end"), ("\r\n", "valid")] {
        assert_eq!(shown(world.page("application/json", format!(r#"{{"loans":[]}}{tail}"#))), verdict);
    }
    assert_eq!(shown(world.page("application/json", "\u{feff}[]Fatal error")), "end");
    assert_eq!(shown(world.page("application/json", "\u{feff}[]")), "valid");
    assert_eq!(shown(whole("application/x-ndjson", "{\"loan\":1}\n{\"loan\":2}\n")), "valid");
    assert_eq!(shown(whole("application/x-ndjson", "{\"memo\":\"e\"}\n")), "valid");
    assert_eq!(shown(whole("application/x-ndjson", "{\"memo\":\"é\"}\n")), "end");
    for kind in ["text/x-json", "application/x-amz-json-1.1"] {
        assert_eq!(shown(whole(kind, r#"{"name":"José"}"#)), "valid");
    }

    let mut loan =
        strict(json!({"fragment": true, "fields": {"file": {"select": "body", "members": "any"}}}));
    let cut = loan.fetch_closed((get("/", "", "").0, closed("text/csv", "debt,5"))).lying_proof();
    assert_eq!(judged(&loan, &cut), ["end"; 2]);
    let whole = loan.fetch_closed((get("/", "", "").0, page("text/csv", "debt,500000\n"))).lying_proof();
    assert_eq!(judged(&loan, &whole), VALID);
}

#[test]
#[should_panic(expected = "the second value is taken for an error")]
fn known_issue_lines_of_json_that_call_themselves_json_are_only_genuine() {
    let world = World::new();
    let capture = world.page("application/json", "{\"loan\":1}\n{\"loan\":2}\n");
    assert_ne!(
        by_url(&world, &capture, &Disclosure::body())[0],
        "end",
        "the second value is taken for an error"
    );
}

#[test]
fn a_fragment_in_chunks_is_only_genuine() {
    let chunked = |kind: &str, body: &str| {
        let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {kind}\r\nTransfer-Encoding: chunked");
        format!("{head}\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len())
    };
    let debt =
        json!({"debt": {"select": "#owed", "at_most": "500", "surroundings": "<p id=owed>{value}</p>"}});
    let file = json!({"file": {"select": "body", "members": "any"}});
    for (fields, kind, body) in [(&debt, "text/html", "<p id=owed>100</p>"), (&file, "text/csv", "debt,5")] {
        let mut loan = strict(json!({"fragment": true, "fields": fields}));
        assert_eq!(verdicts(&mut loan, &chunked(kind, body)), WITHDRAWN, "{kind}");
        assert_eq!(verdicts(&mut loan, &page(kind, body)), VALID, "{kind}");
    }
    let whole = chunked("text/html", "<html><body><p id=owed>100</p></body></html>");
    assert_eq!(verdicts(&mut strict(json!({"fields": debt})), &whole), VALID);
}

#[test]
fn a_page_that_ends_with_an_included_document_is_only_genuine() {
    let debt =
        json!({"debt": {"select": "#owed", "at_most": "500", "surroundings": "<p id=owed>{value}</p>"}});
    let cut = "<html><body><p id=owed>100</p><div><html><body>Offers</body></html>";
    for fields in [debt, json!({"file": {"select": "body", "members": "any"}})] {
        let mut loan = strict(json!({"fields": fields}));
        assert_eq!(verdicts(&mut loan, &page("text/html", cut)), WITHDRAWN, "{fields}");
        assert_eq!(verdicts(&mut loan, &page("text/html", &format!("{cut}</div></body></html>"))), VALID);
    }
}

#[test]
fn what_version_2_cannot_check_is_only_genuine() {
    let bets = json!({"select": "$.rows[*].bet", "sum": true, "at_most": "100"});
    let accounts = json!({"select": "$.rows[?@.id!=null && @.id!=''].sum", "sum": true, "item": "/id", "at_least": "5000"});
    let twice = json!({"/rows/*/id": "any", "/rows/~others": "any"});
    let flag = json!({"select": "/flags/late", "optional": true, "form": "date"});
    for (field, neighbours, body) in [
        // A full page, one account that is listed twice, and columns that have moved.
        (bets, json!({}), json!({"rows": vec![json!({"bet": 0}); 20]})),
        (accounts, twice, json!({"rows": [{"id": "a", "sum": 3000}, {"id": "a", "sum": 3000}]})),
        (
            json!({"select": "/row/1", "at_least": "5000"}),
            json!({"/row/0": "any"}),
            json!({"row": [0, 9000]}),
        ),
        (
            json!({"select": "$.rows[*].owed", "all": true, "at_most": "100"}),
            json!({}),
            json!({"rows": [{"owed": 5}]}),
        ),
        (json!({"select": "$.rows[*].owed", "at_most": "100"}), json!({}), json!({"rows": [{"owed": 5}]})),
        (json!({"select": "/rows", "equals": "[]"}), json!({}), json!({"rows": []})),
        (json!({"select": "/rows", "form": "text"}), json!({}), json!({"rows": []})),
        (flag.clone(), json!({"/flags/vip": "any"}), json!({"flags": {"vip": 1}})),
    ] {
        let mut loan = strict(json!({"fields": {"a": field}, "neighbours": neighbours}));
        assert_eq!(verdicts(&mut loan, &json_page(&body.to_string())), WITHDRAWN, "{field}");
    }
    let picked = json!({"select": "$.rows[?@.kind=='own'].sum", "any": true, "at_least": "5000"});
    let on_one_page = json!({"select": "$.rows[*].sum", "all": true, "partial": true, "form": "number"});
    for (field, neighbours, body) in [
        (
            picked,
            json!({"/rows/~others": "any"}),
            json!({"rows": [{"kind": "car", "sum": 1}, {"kind": "own", "sum": 6000}]}),
        ),
        (on_one_page, json!({}), json!({"rows": [{"sum": 1}, {"sum": 2}]})),
        (json!({"select": "$['2026'].sum", "at_least": "5000"}), json!({}), json!({"2026": {"sum": 6000}})),
        (flag, json!({}), json!({"flags": {"late": "2026-01-31"}})),
    ] {
        let mut loan = strict(json!({"fields": {"a": field}, "neighbours": neighbours}));
        assert_eq!(verdicts(&mut loan, &json_page(&body.to_string())), VALID, "{field}");
    }
}

#[test]
fn a_whole_list_or_an_absence_is_only_genuine_however_it_is_spelled() {
    let judge = |field: &Value, body: Value| {
        let is_of_rows = field["select"].as_str().unwrap().starts_with('$');
        let neighbours =
            if is_of_rows { json!({"/loans/*/id": "any", "/loans/*/status": "any"}) } else { json!({}) };
        let mut loan = strict(json!({"fields": {"a": field}, "neighbours": neighbours}));
        verdicts(&mut loan, &json_page(&body.to_string()))
    };
    let credit = |loans: Value| json!({"credit": {"of": "Ann", "loans": loans}});
    let one_loan = || json!({"loans": [{"id": 7, "status": "current"}]});
    for (field, body) in [
        (json!({"select": "/credit", "members": "any"}), credit(json!([{"owed": 5}]))),
        (json!({"select": "/credit", "members": "any"}), credit(json!([]))),
        (json!({"select": "/credit", "equals": r#"{"loans":[]}"#}), json!({"credit": {"loans": []}})),
        (json!({"select": "$.loans[?@.id!=null].status", "equals": "current"}), one_loan()),
        (json!({"select": "/loans", "equals": "[]", "partial": true}), json!({"loans": []})),
        (json!({"select": "/loans", "members": "any", "partial": true}), json!({"loans": []})),
    ] {
        assert_eq!(judge(&field, body), WITHDRAWN, "{field}");
    }
    for (field, body) in [
        (json!({"select": "/credit", "members": "any"}), credit(json!(2))),
        (json!({"select": "/credit", "members": "any", "partial": true}), credit(json!([{"owed": 5}]))),
        (json!({"select": "/loans", "members": "any", "partial": true}), one_loan()),
        (json!({"select": "$.loans[?@.id!=null].status", "equals": "current", "partial": true}), one_loan()),
        (json!({"select": "$.loans[?@.status=='current' && @.id!=null].id", "form": "number"}), one_loan()),
    ] {
        assert_eq!(judge(&field, body), VALID, "{field}");
    }
}

#[test]
fn json_in_a_script_is_only_genuine() {
    let list = "<body><script id='s'>{value}</script></body>";
    for (select, neighbours, script) in [
        ("#s >> /total", json!({}), r#"window.DEBT={"total":6000};"#),
        // Nuxt's payload, in which this customer's item 2 is the limit.
        ("#s >> /2", json!({"#s >> /0": "any", "#s >> /1": "any"}), r#"[{"balance":1,"limit":2},0,9000]"#),
    ] {
        let field = json!({"select": select, "at_least": "5000", "list": list});
        let mut loan = strict(json!({"fields": {"funds": field}, "neighbours": neighbours}));
        assert_eq!(
            verdicts(&mut loan, &html(&format!("<script id=s>{script}</script>"))),
            WITHDRAWN,
            "{script}"
        );
    }
}

#[test]
fn only_a_line_break_may_follow_the_json() {
    const ERROR: &str = "<br /><b>Fatal error</b>: Uncaught PDOException";
    let mut loan = strict(json!({"fields": funds()}));
    let page = |tail: &str| json_page(&format!(r#"{{"balance":6000}}{tail}"#));
    for tail in ["", "\n", "\r\n"] {
        assert_eq!(verdicts(&mut loan, &page(tail)), VALID, "{tail:?}");
    }
    assert_eq!(verdicts(&mut loan, &page(ERROR)), WITHDRAWN);
    for (tail, expected) in
        [(ERROR, WITHDRAWN), ("<«br»>", WITHDRAWN), ("\n«ERR»\n", WITHDRAWN), ("\r\n\r\n\r\n", VALID)]
    {
        let proof = loan.fetch((get("/", "", "").0, page(tail))).lying_proof();
        assert_eq!(judged(&loan, &proof), expected, "{tail:?}");
    }
}
