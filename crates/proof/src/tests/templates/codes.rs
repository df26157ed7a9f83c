//! A template's author who is after a token that has an innocent name.

use base64::{Engine, prelude::BASE64_STANDARD};

use super::*;

const TOKEN: &str = "q7Hx2LmZ9vKp4RtW8nYc3BdF";

/// Proves `page` under a template that shows every match of each selector, whatever it holds.
fn show(target: &str, selectors: &[&str], page: &str) -> Result<Verified> {
    let field = |it: &str| match it.contains('*') {
        true => json!({"select": it, "members": "any", "all": true, "partial": true}),
        false => json!({"select": it, "members": "any"}),
    };
    let fields = selectors.iter().enumerate().map(|(name, it)| (name.to_string(), field(it)));
    let request = json!({
        "url": format!("https://harbor.test{target}"), "fields": serde_json::Map::from_iter(fields),
        "fragment": true, "neighbours": {"/*": "any", "/s/~keys": "any"}
    });
    Loan::new(json!({"version": 2, "requests": [request]})).fetch(get(target, "", page)).prove()
}

#[test]
fn no_key_and_no_row_vouches_for_a_code() {
    for token in [TOKEN, "123e4567-e89b-12d3-a456-426614174000", "83920174650918273645"] {
        for page in [
            json!({"me": {"id": token}}),
            json!({"me": [{"date": "2027-01-04", "amount": 12.4, "memo": token}]}),
        ] {
            refused(show("/", &["/me"], &page.to_string()), Kind::Credential, "a code");
        }
        let mut plain = of_fields(json!({"a": {"select": "/id"}}));
        let page = get("/", "", &json!({"id": token}).to_string());
        refused(plain.fetch(page.clone()).prove(), Kind::Credential, "a code");
        assert!(plain.fetch(page).honest_proof(&reviewed()).is_ok());
    }
    let rows =
        json!({"me": [{"id": "4711", "date": "2027-01-04", "amount": 12.4, "memo": "Rent for January"}]});
    assert!(show("/", &["/me"], &rows.to_string()).is_ok());
}

#[test]
fn version_1_shows_only_plain_values_unasked() {
    let page =
        get("/", "", r#"{"u":{"name":"Ann","v":"correct horse battery staple"},"s":"{\"v\":1}","l":[1]}"#);
    for select in ["/u", "/s", "/l", "body", "bytes:0-9"] {
        let mut loan = of_fields(json!({"a": {"select": select}}));
        refused(
            loan.fetch(page.clone()).honest_proof(&Choices::default()),
            Kind::Credential,
            "the text of a",
        );
        assert!(loan.fetch(page.clone()).honest_proof(&reviewed()).is_ok());
    }
    assert!(
        of_fields(json!({"a": {"select": "/u/name"}})).fetch(page).honest_proof(&Choices::default()).is_ok()
    );
}

#[test]
fn a_shown_text_has_the_form_that_version_2_declares() {
    let loan = |field: Value, text: &str| {
        let request = json!({"url": "https://harbor.test/", "fields": {"a": field}});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        loan.fetch(get("/", "", &json!({"a": text}).to_string()));
        loan
    };
    let samples = [
        ("name", &["Ann O'Lee-Smith, Jr.", "Łukasz Żółć", "李明", "अर्जुन शर्मा"][..]),
        ("date", &["4th January 2027", "2027-01-05T13:26:33.123456+01:00"]),
        ("number", &["-$1,234.56", "4111111111111111"]),
        ("text", &["hunter2-x9", "ann@example.com", "Rent for flat 4b"]),
    ];
    for (form, _) in samples {
        for (own, text) in samples.iter().flat_map(|(own, texts)| texts.iter().map(move |text| (*own, text)))
        {
            let declared = || loan(json!({"select": "/a", "form": form}), text);
            if [own, "text"].contains(&form) {
                assert!(declared().prove().is_ok(), "{text} as a {form}");
            } else if own != "number" || form == "name" {
                refused(declared().prove(), Kind::Selector, &format!("no {form}"));
                refused(declared().lie(), Kind::Selector, &format!("no {form}"));
            }
        }
    }
    for (form, texts) in samples {
        for text in texts {
            assert_eq!(loan(json!({"select": "/a"}), text).prove().is_ok(), form != "text", "{text}");
        }
    }
}

#[test]
fn a_list_of_random_bytes_is_a_code() {
    let random = [201, 17, 88, 240, 3, 156, 99, 131, 47, 222, 180, 9, 74, 198, 61, 115];
    for (selectors, page) in [
        (&["/v"][..], json!({"v": random})),
        (&["/v"], json!({"v": random.map(|byte: u8| byte as i8)})),
        (&["/v"], json!({"v": {"type": "Buffer", "data": TOKEN.as_bytes()}})),
    ] {
        refused(show("/", selectors, &page.to_string()), Kind::Credential, "a code");
    }
    let days = [3, 17, 28, 9, 1, 30, 12, 5, 22, 14, 8, 19, 26, 2, 11, 24];
    for (selectors, page) in [
        (&["/v"][..], json!({"v": days})),
        (&["/v"], json!({"v": days.map(|day| day + 690)})),
        (&["/v"], json!({"v": days.map(|day| 100 + 50 * (day % 3))})),
        (&["/v"], json!({"v": ["AMZN US*2K4LM8RT2", "AMZN US*7P3QX9WB5"]})),
        (&["bytes:6-13"], json!({"v": format!("Ann Lee {TOKEN}")})),
    ] {
        assert!(show("/", selectors, &page.to_string()).is_ok(), "{page}");
    }
}

#[test]
fn a_style_around_a_field_shows_no_token() {
    let prove = |address: &str| {
        let body =
            format!(r##"<!DOCTYPE html><body><div style="background:url({address})"><p id=a>Ann</p></div>"##);
        of_fields(json!({"a": {"select": "#a"}}))
            .fetch((get("/", "", "").0, page("text/html", &body)))
            .prove()
    };
    refused(prove(&format!("/photo?size=2&amp;t={TOKEN}")), Kind::Credential, "a code");
    assert!(prove("/card.png?v=2").is_ok());
}

#[test]
fn an_identifier_that_is_the_login_in_base64_is_not_shown() {
    let request = json!({"url": "https://harbor.test/", "headers": {"Cookie": "S={{s}}"}, "fields": {"a": {"select": "/id"}}});
    let mut loan = Loan::new(json!({"version": 1, "requests": [request]}));
    let mut prove = |id: String| {
        let page = json!({"id": BASE64_STANDARD.encode(id)}).to_string();
        loan.fetch(get("/", &format!("Cookie: S={TOKEN}\r\n"), &page)).prove()
    };
    refused(prove(format!("Viewer:{TOKEN}")), Kind::Credential, "--show-credential s");
    refused(prove("Viewer:9Lm2ZpVw4Rt8k7Qx".into()), Kind::Credential, "a code");
}

/// Proves `page` under a template of version 2 with this one field.
fn show_strictly(field: Value, page: &str) -> Result<Verified> {
    let request = json!({"url": "https://harbor.test/", "fields": {"a": field}});
    Loan::new(json!({"version": 2, "requests": [request]})).fetch(get("/", "", page)).prove()
}

#[test]
fn version_2_shows_only_the_members_that_are_listed() {
    let members = json!(["/name", "/home/city", "/cards/*/last4", "/limits/*"]);
    let prove = |user: &str| {
        show_strictly(json!({"select": "/u", "members": members}), &format!(r#"{{"u":{user}}}"#))
    };
    for (user, place) in [
        (r#"{"name":"Ann","v":"correct horse battery staple"}"#, "/v"),
        (r#"{"name":"Ann","id":4829}"#, "/id"),
        (r#"{"name":{"first":"Ann"}}"#, "/name/first"),
        (r#"{"name":"{\"v\":1}"}"#, "/name/v"),
        (r#"{"name":"\ufeff{\"v\":1}"}"#, "/name/v"),
        (r#"{"name":["a"],"name":"Ann"}"#, "/name/*"),
        (r#"{"home":"4829"}"#, "/home"),
        (r#"{"4829":null}"#, "/4829"),
        (r#"{"cards":[{"last4":"1234"},{"last4":"5678","cvc":"123"}]}"#, "/cards/*/cvc"),
    ] {
        refused(prove(user), Kind::Credential, &format!("it would show {place}, "));
    }
    for user in [
        r#"{"name":"Ann","home":{"city":"Oslo"},"cards":[{"last4":"1234"}],"limits":{"atm":1,"web":2}}"#,
        r#"{"name":"[none]","home":null,"cards":[],"limits":{}}"#,
        r#""Ann""#,
    ] {
        assert!(prove(user).is_ok(), "{user}");
    }
    let page = r#"{"u":{"name":"Ann"}}"#;
    for select in ["/u", "body", "bytes:0-9"] {
        refused(show_strictly(json!({"select": select}), page), Kind::Credential, "\"members\"");
        assert!(show_strictly(json!({"select": select, "members": "any"}), page).is_ok());
    }
    assert!(show_strictly(json!({"select": "body", "members": "/u/name"}), page).is_ok());
    // A list is the author's word, which doesn't stand in for the borrower's.
    let listed = json!({"select": "/u", "members": "/v"});
    refused(show_strictly(listed, &json!({"u": {"v": TOKEN}}).to_string()), Kind::Credential, "a code");
}

#[test]
fn a_login_is_found_in_another_form_or_nearly_whole() {
    let request = json!({"url": "https://harbor.test/", "headers": {"Authorization": "{{s}}"}, "fields": {"a": {"select": "/id"}}});
    let mut loan = Loan::new(json!({"version": 1, "requests": [request]}));
    let mut prove = |login: &str, id: &str| {
        loan.fetch(get("/", &format!("Authorization: {login}\r\n"), &json!({"id": id}).to_string())).prove()
    };
    let basic = format!("Basic {}", BASE64_STANDARD.encode("alexandra:open sesame"));
    for (login, id) in [
        (TOKEN, &*TOKEN.to_uppercase()),
        (TOKEN, &hex::encode(TOKEN)),
        (&basic, "open sesame"),
        (&format!("Basic {}", BASE64_STANDARD.encode(format!("{TOKEN}:"))), TOKEN),
        ("s3cr3t-4711", "s3cr3t-4711"),
        ("Bearer 123e4567-e89b-12d3-a456-426614174000", "123e4567-e89b-12d3-a456-426614174000"),
        ("alexandra", "Alexandra"),
        ("ann-bank-token-0123456789", "ann-bank-token-012345"),
    ] {
        refused(prove(login, id), Kind::Credential, "--show-credential s");
    }
    for (login, id) in [(&*basic, "alexandra"), (TOKEN, &TOKEN[20..])] {
        assert!(prove(login, id).is_ok());
    }
}

#[test]
fn the_way_to_a_field_shows_no_token() {
    let by_key = |key: &str| show("/", &["$.s.*.d"], &json!({"s": {key: {"d": "M\u{fc}ller"}}}).to_string());
    for key in [TOKEN, "123e4567-e89b-12d3-a456-426614174000", "507f1f77bcf86cd799439011"] {
        refused(by_key(key), Kind::Credential, "a code");
    }
    for key in ["BkToCstmrDbtCdtNtfctn", "checking"] {
        assert!(by_key(key).is_ok(), "{key}");
    }
    let by_tag = |attribute: &str| {
        let body = format!("<!DOCTYPE html><body><p id=a {attribute}>Ann</p>");
        of_fields(json!({"a": {"select": "#a"}}))
            .fetch((get("/", "", "").0, page("text/html", &body)))
            .prove()
    };
    for attribute in ["style='--t:@'", "style='background:URL(/s/@/p)'", "@=1"] {
        refused(by_tag(&attribute.replace('@', TOKEN)), Kind::Credential, "a code");
    }
    for attribute in [
        "_ngcontent-ng-c1234567890 data-v-7ba5bd90 data-astro-cid-j7pv25f6 b-3xxtam6d07",
        "style='color:rgba(12,34,56,.87);margin:10px 20px 30px 40px;font-family:HelveticaNeueLTStd-Roman,-apple-system'",
        "style='background:linear-gradient(90deg,#1a2b3c,#4d5e6f,#7a8b9c,#0d1e2f);transform:matrix(1,0,0,1,0,0)'",
    ] {
        assert!(by_tag(attribute).is_ok(), "{attribute}");
    }
}

#[test]
fn a_login_is_found_whatever_its_hole_is_called_and_in_pieces() {
    let fields = json!({"a": {"select": "/a"}, "b": {"select": "/b"}});
    for (target, header) in
        [("/?k=@", None), ("/s/@", None), ("/", Some(("Cookie", "k=@"))), ("/", Some(("X-K", "Bank @")))]
    {
        let headers = Value::from_iter(header.map(|(name, value)| (name, value.replace('@', "{{k}}"))));
        let url = format!("https://harbor.test{}", target.replace('@', "{{k}}"));
        let mut loan = Loan::new(
            json!({"version": 1, "requests": [{"url": url, "headers": headers, "fields": fields}]}),
        );
        let mut prove = |login: &str, [a, b]: [&str; 2]| {
            let line = header.map_or(String::new(), |(name, value)| format!("{name}: {value}\r\n"));
            let page = json!({"a": a, "b": b}).to_string();
            loan.fetch(get(&target.replace('@', login), &line.replace('@', login), &page)).prove()
        };
        for (login, shown) in
            [("otter", ["Ann", "otter"]), ("otter", ["6f74746572", ""]), ("riverotter", ["river", "otter"])]
        {
            refused(prove(login, shown), Kind::Credential, "the hole k");
        }
        assert!(prove("otter", ["Ann Potter", "Oslo"]).is_ok());
    }
}

/// Proves a page that also has this line among its headers.
fn with_header(line: &str, choices: &Choices) -> Result<String> {
    let (request, response) = get("/", "", r#"{"name":"Ann"}"#);
    let response = response.replacen("\r\n", &format!("\r\n{line}\r\n"), 1);
    let mut loan = of_fields(json!({"a": {"select": "/name"}}));
    let proof = loan.fetch((request, response)).honest_proof(choices)?;
    Ok(report(verify(&proof, &loan.policy(), loan.world.now_ms)).to_string())
}

#[test]
fn a_code_in_a_header_is_hidden_or_needs_consent() {
    let unasked = Choices::default();
    assert!(with_header("Server: nginx/1.25.3", &unasked).unwrap().contains("nginx/1.25.3"));
    assert!(with_header("Warning: 199 - \"note 7\"", &unasked).unwrap().contains("note 7"));
    for name in ["Server", "Alt-Svc", "X-Powered-By"] {
        assert!(!with_header(&format!("{name}: edge {TOKEN}"), &unasked).unwrap().contains(TOKEN));
    }
    let consenting = Choices { agree: vec![TOKEN.into(), format!("X-{TOKEN}")], ..Choices::default() };
    for line in [format!("Warning: 199 - \"{TOKEN}\""), format!("X-{TOKEN}: 1")] {
        refused(with_header(&line, &unasked), Kind::Credential, "a code");
        assert!(with_header(&line, &consenting).unwrap().contains(TOKEN));
    }
}

#[test]
fn a_null_or_a_flag_is_no_name() {
    let request = json!({"url": "https://harbor.test/", "fields": {"a": {"select": "/a", "form": "name"}}});
    let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
    for word in ["null", "false", r#""""#, r#"" ""#] {
        let page = get("/", "", &format!(r#"{{"a":{word}}}"#));
        refused(loan.fetch(page.clone()).prove(), Kind::Selector, "no name");
        refused(loan.fetch(page).lie(), Kind::Selector, "no name");
    }
    loan.fetch(get("/", "", r#"{"a":"Null"}"#)).prove().unwrap();
    let field = json!({"select": "/u/a", "form": "name", "optional": true});
    let request = json!({"url": "https://harbor.test/", "fields": {"a": field}});
    let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
    loan.fetch(get("/", "", r#"{"u":{"a":""}}"#)).prove().unwrap();
}

#[test]
fn a_required_field_without_a_form_has_a_value() {
    let loan = |field: Value, value: &str| {
        let request = json!({"url": "https://harbor.test/", "fields": {"a": field}});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        loan.fetch(get("/", "", &format!(r#"{{"u":{{"a":{value}}}}}"#)));
        loan
    };
    for nothing in ["null", r#""""#, r#"" ""#] {
        refused(loan(json!({"select": "/u/a"}), nothing).prove(), Kind::Selector, "null or blank");
        refused(loan(json!({"select": "/u/a"}), nothing).lie(), Kind::Selector, "null or blank");
        loan(json!({"select": "/u/a", "form": "text"}), nothing).prove().unwrap();
        loan(json!({"select": "/u/a", "optional": true}), nothing).prove().unwrap();
    }
    for value in [r#""null""#, "false", "0", r#""€""#] {
        loan(json!({"select": "/u/a"}), value).prove().unwrap();
    }
}

#[test]
fn a_declared_form_needs_a_letter_or_a_digit() {
    let loan = |field: Value, text: &str| {
        let fields = json!({"b": {"select": "/b"}, "a": field});
        let neighbours = json!({"header:x-holder": "any", "/a": "any"});
        let request = json!({"url": "https://harbor.test/", "fields": fields, "neighbours": neighbours});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        let page = json_page(&json!({"a": text, "b": "-"}).to_string());
        loan.fetch((get("/", "", "").0, page.replacen("\r\n", &format!("\r\nX-Holder: {text}\r\n"), 1)));
        loan
    };
    let names = ["-", "...", "\u{2014}", "\u{200b}", "\u{3164}"].map(|text| ("name", text));
    for select in ["/a", "header:x-holder"] {
        for (form, text) in names.into_iter().chain([("name", ""), ("date", ""), ("number", "")]) {
            let field = json!({"select": select, "form": form});
            refused(loan(field.clone(), text).prove(), Kind::Selector, &format!("no {form}"));
            refused(loan(field, text).lie(), Kind::Selector, &format!("no {form}"));
        }
        for (form, text) in [("name", "O"), ("name", "Ann -"), ("number", "0"), ("text", "-"), ("text", "")] {
            loan(json!({"select": select, "form": form}), text).prove().unwrap();
        }
    }
    loan(json!({"select": "/a", "form": "name"}), "\u{200b}李").prove().unwrap();
    loan(json!({"select": "/a", "form": "date", "optional": true}), "").prove().unwrap();
}

#[test]
fn a_filters_word_is_no_code_however_the_page_escapes_it() {
    let page = r#"{"a":[{"kind":"\u666e\u901a\u9810\u91d1","name":"Ann"},{"kind":"b","name":"Bo"}]}"#;
    let mut loan = of_fields(json!({"a": {"select": "$.a[?@.kind=='普通預金'].name"}}));
    assert_eq!(loan.fetch(get("/", "", page)).prove().unwrap().field("a").unwrap(), ["Ann"]);
}
