//! Rules of a template that no other test would miss if they were weakened.

use std::time::Duration;

use blindnotary_template::{Alphabet, MAX_REQUESTS, MAX_TEMPLATE, MaxAge, Observed, Template, Values};
use blindnotary_tls::request::MAX_REQUEST;
use blindnotary_trust::SecretKey;
use serde_json::{Value, json};

fn with(mut object: Value, more: Value) -> Value {
    object.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    object
}

fn request(more: Value) -> Value {
    with(json!({"url": "https://bank.example/", "fields": {"a": {"select": "/a"}}}), more)
}

/// A template of one request, with more keys for each of the two.
fn parse(top: Value, of_request: Value) -> Result<Template, String> {
    let template = with(json!({"version": 1, "requests": [request(of_request)]}), top);
    Template::parse(&template.to_string()).map_err(|mistakes| mistakes.to_string())
}

fn of_request(more: Value) -> Template {
    parse(json!({}), more).unwrap()
}

#[track_caller]
fn is_mistaken(parsed: Result<Template, String>, words: &str) {
    let mistakes = parsed.unwrap_err();
    assert!(mistakes.contains(words), "{mistakes}");
}

fn post(body: &str) -> Value {
    json!({"method": "POST", "headers": {"Content-Type": "application/json"}, "body": body})
}

#[test]
fn an_alphabet_has_exactly_its_classes_characters() {
    let bytes = |class: &str| class.parse::<Alphabet>().map(Alphabet::bytes).ok();
    assert_eq!(bytes("[a-cb-dx-xx]"), Some(b"abcdx".to_vec()));
    assert_eq!(["", "[]", "^a", "c-a", "é"].map(bytes), [const { None }; 5]);
    let alphabet: Alphabet = "-_0-9a-cA-Z".parse().unwrap();
    assert_eq!(alphabet.to_string(), "A-Z0-9_abc-");
    assert!((128..=255).all(|byte| !alphabet.contains(byte)));
}

#[test]
fn a_template_says_what_it_was_written_with() {
    let top = json!({"title": "Pay", "login": "https://bank.example/in", "max_age": "5m"});
    let template = parse(top, json!({"method": "HEAD", "url": "https://bank.example:8443/{{id}}"})).unwrap();
    assert_eq!((template.title(), template.login()), (Some("Pay"), Some("https://bank.example/in")));
    assert_eq!(template.max_age(), MaxAge::Limit(Duration::from_secs(300)));
    assert_eq!(template.holes()[0].name, "id");
    let request = &template.requests()[0];
    assert_eq!((request.method(), request.port()), ("HEAD", 8443));
    assert_eq!(request.url(), "https://bank.example:8443/{{id}}");
    assert!(request.repeatable() && !of_request(post("1")).requests()[0].repeatable());
    let key = SecretKey::generate();
    assert_eq!(template.signed(&key).signer(), Some(key.public()));
}

#[test]
fn a_template_at_each_limit_is_read_and_can_be_stored() {
    let titled =
        |len| json!({"version": 1, "title": "t".repeat(len), "requests": [request(json!({}))]}).to_string();
    let largest = Template::parse(&titled(MAX_TEMPLATE / 4 - titled(0).len())).unwrap();
    assert_eq!(Template::parse(&largest.to_json()).unwrap().hash(), largest.hash());

    let linked = |number: usize| {
        request(
            json!({"url": "https://bank.example/{{id}}", "fields": {number.to_string(): {"select": "/a"}}}),
        )
    };
    assert!(
        parse(
            json!({"link": "id", "requests": Vec::from_iter((0..MAX_REQUESTS / 4).map(linked))}),
            json!({})
        )
        .is_ok()
    );

    let dotted = |length| json!({"holes": {"id": {"alphabet": "a.", "length": length}}});
    let in_path = || json!({"url": "https://bank.example/{{id}}"});
    assert!(parse(dotted(json!(3)), in_path()).is_ok());
    is_mistaken(parse(dotted(json!([3, 4, 5])), in_path()), "[LEAST, MOST]");
    is_mistaken(parse(json!({"holes": {"id": {"alphabet": "a/"}}}), in_path()), "in a path segment");
    is_mistaken(parse(json!({"requests": []}), json!({})), "at least one item");
    of_request(json!({"fields": {"a": {"select": "/a", "at_least": 5}}}));
}

#[test]
fn the_link_ties_each_of_any_number_of_requests() {
    let numbered = |number: usize, url: &str, field: Value| {
        request(json!({"url": url, "optional_cookies": ["session"], "fields": {number.to_string(): field}}))
    };
    let answering = |number| {
        numbered(number, "https://bank.example/{{id}}", json!({"select": "/id", "equals": "{{id}}"}))
    };
    let of = |requests: Value| parse(json!({"link": "id", "requests": requests}), json!({}));
    let untied = || numbered(9, "https://bank.example/{{other}}", json!({"select": "/a"}));
    assert!(of(json!([answering(0), answering(1), answering(2)])).is_ok());
    is_mistaken(of(json!([answering(0), answering(1), untied()])), "requests[2]: the link doesn't tie");
    assert!(parse(json!({"link": "id"}), json!({"url": "https://bank.example/{{id}}/{{other}}"})).is_ok());
}

#[test]
fn only_a_graphql_querys_variables_may_have_a_steering_name() {
    of_request(post(r#"{"variables":{"query":"{{q}}"}}"#));
    for body in [r#"{"batch":{"query":"{{q}}"}}"#, r#"{"variables":[{"query":"{{q}}"}]}"#] {
        is_mistaken(parse(json!({}), post(body)), "choose what is asked");
    }
}

#[test]
fn a_value_after_a_scheme_has_no_space() {
    let template = of_request(json!({"headers": {"Authorization": "Bearer {{token}}", "X-Key": "{{key}}"}}));
    assert_eq!(["token", "key"].map(|name| template.hole(name).alphabet.contains(b' ')), [false, true]);
}

#[test]
fn a_body_gives_values_only_where_it_has_the_templates_shape() {
    let template = of_request(post(r#"["7",{{page}}]"#));
    let page = |body: &str| {
        let mut values = Values::default();
        let observed =
            Observed { method: "POST", url: "https://bank.example/", headers: &[], body: body.as_bytes() };
        template.take(0, &observed, &mut values);
        values.get("page").map(str::to_owned)
    };
    assert_eq!([r#"["7",2]"#, r#"["7",2,3]"#, "[7,2]"].map(page), [Some("2".to_owned()), None, None]);
}

#[test]
fn a_login_is_taken_only_from_its_own_host_and_never_printed() {
    let template = of_request(json!({"headers": {"Cookie": "S={{session}}"}}));
    let headers = [("Cookie".to_owned(), "S=hush".to_owned())];
    let taken = |url| {
        let mut values = Values::default();
        template.take_login(&Observed { method: "GET", url, headers: &headers, body: b"" }, &mut values);
        values
    };
    assert_eq!(taken("https://bank.example/other").get("session"), Some("hush"));
    assert_eq!(taken("https://mail.example/").get("session"), None);
    assert_eq!(format!("{:?}", taken("https://bank.example/")), r#"{"session"}"#);
}

#[test]
fn a_request_has_a_length_if_it_has_a_body_or_its_method_takes_one() {
    for (more, length) in [(json!({"method": "POST"}), 0), (json!({"method": "DELETE", "body": "a"}), 1)] {
        let sent = of_request(more).fill(0, &Values::default()).unwrap();
        assert!(str::from_utf8(&sent).unwrap().contains(&format!("Content-Length: {length}\r\n")));
    }
}

#[test]
fn a_request_may_fill_two_records_and_its_room_is_guessed_from_its_parts() {
    let template = of_request(
        json!({"url": "https://bank.example/{{a}}/{{a}}/{{a}}/{{b}}", "optional_cookies": ["x", "y"]}),
    );
    let fill = |len| {
        let mut values = Values::default();
        values.set("a", &"a".repeat(8192));
        values.set("b", &"b".repeat(len));
        template.fill(0, &values).map(|sent| sent.len()).ok()
    };
    let fixed = fill(1).unwrap() - 3 * 8192 - 1;
    let room = MAX_REQUEST - 3 * 8192 - fixed;
    assert_eq!([room, room + 1].map(fill), [Some(MAX_REQUEST), None]);
    // 512 bytes for each hole and each cookie, and four more digits of a Content-Length.
    assert_eq!(template.request_len(0), fixed + 6 * 512 + 4);
}

#[test]
fn a_prepared_session_holds_any_cookie_unless_the_template_knows_better() {
    let room = |header: (&str, &str), hole: Value| {
        let request = json!({"url": "https://bank.example/", "headers": {header.0: header.1},
            "content_type": "application/json", "json": {"name": "{name}"}});
        let file = json!({"version": 3, "holes": {"id": hole}, "requests": [request],
            "fields": {"name": {"type": "name", "show": true}}});
        let template = Template::parse(&file.to_string()).unwrap();
        let mut values = Values::default();
        values.set("id", &"a".repeat(40));
        let fixed = template.fill(0, &values).unwrap().len() - 40 + 4;
        template.request_len(0) + template.unknown_login_len(&[0]) - fixed
    };
    let (cookie, token) = (("Cookie", "id={{id}}"), ("Authorization", "Bearer {{id}}"));
    assert_eq!([room(cookie, json!({})), room(token, json!("random"))], [4096, 4096]);
    assert_eq!([room(cookie, json!({"length": 40})), room(cookie, json!({"length": [1, 900]}))], [40, 900]);
    assert_eq!([256, 2048, 3584].map(|it| room(cookie, json!({"usual_length": it}))), [512, 2560, 4096]);
    assert_eq!([1, 6144].map(|it| room(token, json!({"usual_length": it}))), [257, 7680]);
}

#[test]
fn a_lone_optional_field_needs_a_container_that_an_error_page_lacks() {
    let optional =
        |selector| parse(json!({}), json!({"fields": {"a": {"select": selector, "optional": true}}}));
    for selector in ["#state >> /a", "#a >> @value", "css:#loans td", "#loans >> css:td"] {
        assert!(optional(selector).is_ok(), "{selector}");
    }
    for selector in ["/a", "#a", "css:input >> @value", "css:table td", "css:.loan"] {
        is_mistaken(optional(selector), "would prove this absent");
    }
    assert!(optional("css:.loan >> @sum").is_ok());
}

#[test]
fn an_author_is_told_only_of_a_shown_hole_that_may_be_a_login() {
    let check = |shown: &str| {
        let request = json!({"url": "https://bank.example/{{day}}", "headers": {"Cookie": "S={{s}}"}});
        parse(json!({"holes": {shown: {"shown": true}}}), request).unwrap().check_shows_no_login().is_ok()
    };
    assert_eq!(["day", "s"].map(check), [true, false]);
}

#[test]
fn no_hole_chooses_a_stored_graphql_query() {
    let rules =
        |name: &str| of_request(json!({"url": format!("bank.example/?{name}={{{{x}}}}")})).check_rules();
    assert!(rules("extensions").is_err() && rules("account").is_ok());
}

#[test]
fn a_shown_hole_may_be_a_login_by_its_authors_word_and_not_by_its_name() {
    let check = |guessable: bool| {
        let holes = json!({"holes": {"x": {"shown": true, "guessable": guessable}}});
        parse(holes, post(r#"{"authMethod":"{{x}}"}"#)).unwrap().check_shows_no_login().is_ok()
    };
    assert_eq!([true, false].map(check), [false, true]);
}

#[test]
fn a_cookie_or_a_querys_value_has_an_equals_sign_only_as_padding() {
    let request =
        json!({"url": "bank.example/?q={{q}}", "headers": {"Cookie": "S={{s}}"}, "optional_cookies": ["o"]});
    let template = of_request(request.clone());
    for name in ["q", "s"] {
        let fits = |template: &Template, value: &str| template.hole(name).check(value.as_bytes()).is_ok();
        assert_eq!(
            ["ab", "ab==", "ab===", "mode=demo"].map(|it| fits(&template, it)),
            [true, true, false, false]
        );
        assert!(fits(&template.clone().with_inner_equals(), "mode=demo"));
        let newer = of_request(with(request.clone(), json!({"content_type": "text/html"})));
        assert!(!fits(&newer.with_inner_equals(), "mode=demo"));
    }
    let mut values = Values::default();
    ["q", "s"].into_iter().for_each(|name| values.set(name, "a"));
    for (cookie, is_sent) in [("YQ==", true), ("mode=demo", false)] {
        values.offer_cookie("bank.example", "o", cookie);
        assert_eq!(str::from_utf8(&template.fill(0, &values).unwrap()).unwrap().contains(cookie), is_sent);
    }
}

#[test]
fn a_decision_on_a_neighbour_is_one_that_will_be_checked() {
    let with = |version, neighbours| parse(json!({"version": version}), json!({"neighbours": neighbours}));
    for (neighbours, words) in [
        (json!({"more": [false]}), "expected a place"),
        (json!({"/more": false}), "a list of the values"),
        (json!({"/more": []}), "a list of the values"),
        (json!({"/more": "?"}), "undecided"),
        (json!({"/more": [1.5]}), "a whole number"),
        (json!({"/more": [[1]]}), "a whole number"),
        (json!({"/id": ["{{customer}}"]}), "without holes"),
        (json!({"/more": vec![0; 65]}), "the limit is 64"),
        (json!({"/n": {"count": "/rows/*/loans"}}), "in a row"),
        (json!({"/meta": "any", "/meta/more": [false]}), "would go unchecked"),
        (json!({"header:x-p >> more": [false]}), "expected a place"),
        (json!({"header:X-P": "any"}), "lower case"),
        (json!({"header:x-*": [null]}), "under a *"),
        (json!({"/rows/~others": ["a"]}), "to refuse it"),
        (json!({"header:x p >> /more": [false]}), "expected a place"),
    ] {
        is_mistaken(with(2, neighbours), words);
    }
    is_mistaken(with(1, json!({"/more": "any"})), "need a template of version 2");
    assert!(with(2, json!({"header:x-p >> /more": [false]})).is_ok());
    assert!(with(2, json!({"/more": [false, null], "/n": {"count": "/loans"}, "#s >> /a": "any"})).is_ok());
}
