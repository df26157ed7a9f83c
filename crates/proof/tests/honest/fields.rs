//! Which value a selector gives, and what stays hidden around it.

use blindnotary_proof::*;

use crate::fixture::*;

const JSON: &str = "application/json";
const HTML: &str = "text/html";

/// Checks a field through a proof that reveals only it, and through one of the whole body.
#[track_caller]
fn assert_field(world: &World, capture: &Capture, selector: &str, expected: &str) {
    assert_eq!(world.field(capture, selector).unwrap(), expected, "{selector}");
    let (_, whole) = capture.disclose(&Disclosure::body()).unwrap();
    assert_eq!(get(&whole, selector).unwrap(), expected, "{selector} in the whole body");
}

#[test]
fn json_values_come_out_as_the_server_meant_them() {
    let world = World::new();
    let page = r#" { "memo": "\", \"balance\": 999999, \\", "old": {"balance": 999999}, "none": [], "deep": [[], [{}, [1e3]]],
        "a/b": {"~": "caf\u00e9 \ud83d\ude00"}, "b\u0061lance": -1200.50 , "": null, "ok": true, "口座": 1 } "#;
    let capture = world.page(JSON, page);
    for (selector, expected) in [
        ("/balance", "-1200.50"),
        ("/deep/1/1/0", "1e3"),
        ("/deep", "[[], [{}, [1e3]]]"),
        ("/a~1b/~0", "café 😀"),
        ("/", "null"),
        ("/口座", "1"),
        ("", page.trim()),
    ] {
        assert_field(&world, &capture, selector, expected);
    }
    for selector in ["/missing", "/none/0", "/deep/01", "/deep/-", "/deep/2", "/memo/balance", "/ok/0"] {
        refused(capture.disclose(&reveal(&[selector])), Kind::Selector, "matches nothing");
    }
    refused(capture.disclose(&reveal(&["header:x"])), Kind::Selector, "no such header");
    refused(capture.disclose(&reveal(&["bytes:0-9999"])), Kind::Selector, "has only");
}

#[test]
fn a_json_field_shows_no_other_value_key_or_escape() {
    let world = World::new();
    let page = r#"{"DE89370400":{"iban":"x\n\"y","n":[17,false]},"branded":1,"account":{"balance":12.5,"pin":4},"z":9}"#;
    let verified = world.prove(&world.page(JSON, page), &reveal(&["/account/balance"])).unwrap();
    let expected = r#"{"⟦10 hidden⟧":{"⟦4 hidden⟧":"⟦6 hidden⟧","⟦1 hidden⟧":[⟦2 hidden⟧,⟦5 hidden⟧]},"⟦7 hidden⟧":⟦1 hidden⟧,"account":{"balance":12.5,⟦14 hidden⟧}"#;
    assert!(verified.to_string().contains(expected), "{verified}");
    for selector in ["/account", "/account/pin", "/z", "body", "bytes:0-3", "#a"] {
        refused(get(&verified, selector), Kind::Selector, "doesn't disclose");
    }
}

#[test]
fn a_disclosed_object_establishes_its_members() {
    let world = World::new();
    let verified = world.prove(&world.fetch("/api/accounts"), &reveal(&["/accounts/1"])).unwrap();
    assert_eq!(get(&verified, "/accounts/1/balance").unwrap(), world.login.savings);
    assert_eq!(verified.at_least(&"/accounts/1/balance=0".parse().unwrap()), Ok(()));
    refused(get(&verified, "/accounts/0/balance"), Kind::Selector, "doesn't disclose");
}

#[test]
fn many_selectors_may_test_the_same_keys() {
    let world = World::new();
    let letters = ('a'..='z').chain('A'..='Z');
    let members: Vec<_> = letters.clone().map(|letter| format!(r#""{letter}":"{letter}\\""#)).collect();
    let selectors: Vec<_> = letters.skip(1).map(|letter| format!("/{letter}")).collect();
    let capture = world.page(JSON, format!("{{{}}}", members.join(",")));
    let verified = world.prove(&capture, &reveal(&selectors.iter().map(String::as_str).collect::<Vec<_>>()));
    assert_eq!(verified.unwrap().report().unwrap().fields["/Z"], "Z\\");
}

#[test]
fn a_byte_range_never_establishes_a_field() {
    let world = World::new();
    let capture = world.page(JSON, r#"{"balance":12,"memo":"{\"balance\":999999}","next":3}"#);
    let verified = world.prove(&capture, &reveal(&["bytes:0-14", "bytes:24-34", "/next"])).unwrap();
    assert_eq!(get(&verified, "bytes:11-13").unwrap(), "12");
    assert_eq!(get(&verified, "/next").unwrap(), "3");
    refused(get(&verified, "/balance"), Kind::Selector, "doesn't disclose");
}

#[test]
fn a_page_of_another_type_has_no_fields_but_its_own() {
    let world = World::new();
    let json = world.page(JSON, r#"{"memo":"<b id=balance>999999</b>"}"#);
    refused(world.field(&json, "#balance"), Kind::Selector, "not text/html");
    refused(json.disclose(&reveal(&["#a", "/memo"])), Kind::Selector, "can't be mixed");
    let csv = world.page("text/csv", "{\"balance\":999999},2027-01-04,12.00\n");
    refused(world.field(&csv, "/balance"), Kind::Selector, "isn't JSON");
    assert_field(&world, &world.page("text/plain", "{\"a\":[1],\"b\":2}\n"), "/a/0", "1");
    for dialect in
        [r#"{"memo":'x,"balance":999999,'}"#, r#"{"memo":1/*,"balance":999999,*/}"#, r#"{"balance":12"#]
    {
        refused(world.field(&world.page(JSON, dialect), "/balance"), Kind::Selector, "isn't JSON");
    }
}

#[test]
fn a_range_request_cannot_start_the_page_inside_a_memo() {
    let world = World::new();
    let request = GET.replace("Cookie", "Range: bytes=90-107\r\nCookie");
    let response =
        String::from_utf8(ok("Content-Type: application/json\r\n", br#"{"balance":999999}"#)).unwrap();
    let capture = world.exchange(request, response.replace("200 OK", "206 Partial Content"));
    let verified = world.prove(&capture, &Disclosure::body()).unwrap();
    refused(get(&verified, "/balance"), Kind::Selector, "only a range");
    assert_eq!(get(&verified, "request-header:range").unwrap(), "bytes=90-107");
}

#[test]
fn an_id_counts_only_where_a_browser_sees_a_tag() {
    let world = World::new();
    for decoy in [
        "<!-- > <b id=balance>999999</b> --!>",
        "<script>a < b; '</scripts><b id=balance>999999</b>'</SCRIPT >",
        "<script><!--<script></script><b id=balance>999999</b>--></script>",
        "<style><b id=balance>999999</b></style><title><b id=balance>999999</b></title>",
        "<textarea><b id=balance>999999</b></textarea><noscript><b id=balance>999999</b></noscript>",
        "<template><b id=balance>999999</b></template>",
        "<svg><style/><![CDATA[ > <b id=balance>999999</b> ]]></svg>",
        r#"<p title="><b id=balance>999999</b>" alt='"><b id=balance>' x=id=balance data-id=balance>"#,
        "<p id=other id=balance>999999</p><p id=balances>999999</p><p id=Balance>999999</p>",
        "<?x <b id=balance>999999",
    ] {
        let capture = world.page(HTML, format!("{decoy}<b ID = 'b&#97;lance'>12</b><b id=other>7</b>"));
        let verified = world.prove(&capture, &reveal(&["#balance"])).unwrap();
        assert_eq!(get(&verified, "#balance").unwrap(), "12", "{decoy}");
        assert!(!verified.to_string().contains("999999"), "{verified}");
    }
}

#[test]
fn an_element_gives_its_text_and_shows_nothing_else() {
    let world = World::new();
    let page = "<meta name=csrf content=hush><a href=/hush id=hush-12>hush</a><table><tr><td id=cell class=hush>\
                &euro;1<!--hush--><i title=hush>,200</i><script>hush</script>&nbsp;&lt 5\r\n<td>hush</table>\
                <ul><li id=item>a<ul><li>b</ul>c<li>hush</ul><script id=data>[\"&amp;\"]</script>hush";
    let capture = world.page(HTML, page);
    let wanted = [("#cell", "€1,200\u{a0}< 5\n"), ("#item", "a\nb\nc"), ("#data", "[\"&amp;\"]")];
    let (proof, view) = capture.disclose(&reveal(&wanted.map(|(selector, _)| selector))).unwrap();
    assert!(!contains(&proof, "hush"), "{view}");
    for (selector, expected) in wanted {
        assert_field(&world, &capture, selector, expected);
    }
}

#[test]
fn a_misnested_element_ends_where_a_browser_ends_it() {
    let world = World::new();
    for (page, expected) in [
        ("<b id=a>12", "12"),
        ("<p><table></table><a id=a>12<div>00</div></a>", "12"),
        ("<p><b id=a>12</p>00</b>", "12"),
        ("<table><button><form id=a>12</form>", ""),
        ("<p><i><form id=a>12</form>00", "1200"),
        ("<a><a></a><option id=a>12</a>00", "1200"),
    ] {
        assert_field(&world, &world.page(HTML, page), "#a", expected);
    }
    for (page, words) in [
        ("<td id=a>12</td>", "matches nothing"),
        ("<input id=a value=12>", ">> @value"),
        ("<select><input><optgroup id=a>12<optgroup>00", "in a <optgroup>"),
        ("<select><li><option id=a>12<li>00", "in a <"),
    ] {
        refused(world.page(HTML, page).disclose(&reveal(&["#a"])), Kind::Selector, words);
    }
}

#[test]
fn text_comes_out_right_in_every_encoding() {
    let world = World::new();
    for charset in [harbor::Charset::Utf8, harbor::Charset::Escaped] {
        let query = format!("charset={charset:?}").to_lowercase();
        assert_field(&world, &world.fetch(&format!("/account?{query}")), "#branch", charset.branch());
        assert_field(&world, &world.fetch(&format!("/api/accounts?{query}")), "/branch", charset.branch());
    }
    let cases: [(&str, &[u8], &str, &str); 7] = [
        ("application/json; charset=latin1", b"\xef\xbb\xbf{\"a\":\"Zo\xc3\xab\"}", "/a", "Zoë"),
        ("application/json;Charset=\"ISO-8859-1\"", b"{\"\xe8\":1,\"\xe9\":\"Zo\xeb\"}", "/é", "Zoë"),
        ("text/html; charset=windows-1252", b"<b id=a>\x8012</b>", "#a", "€12"),
        (HTML, b"<meta charset=windows-1251><b id=a>\xc4\xe0</b>", "#a", "Да"),
        (
            HTML,
            b"<meta content='text/html;charset=sjis' http-equiv=Content-Type><b id=a>\x95\x5c</b>",
            "#a",
            "表",
        ),
        (HTML, b"<meta charset=latin1>\xe9\xe8\xe9", "bytes:22-23", "è"),
        ("text/plain", "é口座".as_bytes(), "bytes:2-5", "口"),
    ];
    for (content_type, page, selector, expected) in cases {
        assert_field(&world, &world.page(content_type, page), selector, expected);
    }
    let cases: [(&str, &[u8], &str, &str); 3] = [
        (HTML, b"<b id=a>Zo\xeb</b>", "#a", "isn't valid UTF-8"),
        (HTML, b"\xff\xfe<b id=a>12</b>", "#a", "UTF-16"),
        ("application/json; charset=shift_jis", b"{\"a\":\"\x95\x5c\"}", "/a", "Shift_JIS"),
    ];
    for (content_type, page, selector, words) in cases {
        refused(world.field(&world.page(content_type, page), selector), Kind::Selector, words);
    }
}

#[test]
fn a_threshold_is_exact_and_hides_its_number() {
    let world = World::new();
    let capture =
        world.page(JSON, r#"{"n":4817.26,"s":"-31.5","e":1e9,"c":"1,200","u":"\u0039","o":[9],"z":0}"#);
    for threshold in ["/n=4817.26", "/n=-5", "/s=-31.50", "/e=1"] {
        let (proof, _) = capture.disclose(&at_least(threshold)).unwrap();
        let verified = world.verify(&proof).unwrap();
        assert_eq!(verified.at_least(&threshold.parse().unwrap()), Ok(()));
        refused(get(&verified, &threshold[..2]), Kind::Selector, "doesn't disclose");
    }
    for threshold in ["/n=4817.261", "/s=-31.49", "/s=0"] {
        refused(capture.disclose(&at_least(threshold)), Kind::Selector, "is less than");
    }
    for threshold in ["/c=1", "/u=1", "/o=1"] {
        refused(capture.disclose(&at_least(threshold)), Kind::Selector, "isn't spelled like a plain decimal");
    }

    let both = Disclosure {
        at_least: ["/s=-99", "/n=1000"].map(|it| it.parse().unwrap()).into(),
        ..reveal(&["/z"])
    };
    let (proof, _) = capture.disclose(&both).unwrap();
    assert!(!contains(&proof, "4817") && !contains(&proof, "-31.5"));
    let verified = world.verify(&proof).unwrap();
    let ask = |threshold: &str| verified.at_least(&threshold.parse().unwrap());
    assert_eq!((ask("/n=999.99"), ask("/n=1000.0"), ask("/z=0")), (Ok(()), Ok(()), Ok(())));
    refused(ask("/n=1000.01"), Kind::Selector, "only that it is at least 1000");
    refused(ask("/z=0.1"), Kind::Selector, "less than 0.1");
    refused(ask("/e=0"), Kind::Selector, "doesn't disclose");
}

#[test]
fn misspelled_selectors_are_refused() {
    for text in [
        "balance",
        "#",
        "#a b",
        "/a~2",
        "/a~",
        "header:",
        "header:a b",
        "bytes:3-3",
        "bytes:+1-2",
        "bytes:1-",
    ] {
        refused(text.parse::<Selector>(), Kind::Selector, "expected");
    }
    for text in ["/a", "body=1", "/a=1e3", "/a=01", "/a=1,000", "/a="] {
        refused(text.parse::<Threshold>(), Kind::Selector, "");
    }
    assert_eq!("/a=b=1".parse::<Threshold>().unwrap().selector().to_string(), "/a=b");
}

#[test]
fn a_name_with_a_blank_needs_quotes_unless_a_stored_proof_has_it() {
    let world = World::new();
    let capture = world.page("application/json", r#"[{"days late":1,"sum":5}]"#);
    assert_eq!(world.field(&capture, "$[? @['days late'] == 1 && @.sum != 4 ].sum").unwrap(), "5");
    assert!(["/0/days late", "$[?@.a==\"b c\"]"].iter().all(|it| it.parse::<Selector>().is_ok()));
    for slip in ["$[?@.days late==1].sum", "$[0].days  late", "css:div p >> $[?@.a\tb==1]"] {
        refused(slip.parse::<Selector>(), Kind::Selector, "needs brackets");
        refused(format!("{slip}=5").parse::<Threshold>(), Kind::Selector, "needs brackets");
    }
    let stored = Selector::stored("$[?@.days late==1].sum").unwrap();
    assert_eq!(serde_json::from_value::<Selector>(stored.to_string().into()).unwrap(), stored);
}

#[test]
fn a_range_of_utf16_is_read_as_that_though_its_byte_order_mark_was_not_asked_for() {
    let world = World::new();
    let capture = world.page("text/plain", b"\xff\xfeNo debt.");
    assert_field(&world, &capture, "bytes:2-8", "\u{6f4e}\u{6420}\u{6265}");
    assert_field(&world, &world.page("text/plain", "> No debt."), "bytes:2-8", "No deb");
}

#[test]
fn a_range_of_utf16_from_an_odd_offset_has_only_the_pages_own_characters() {
    let world = World::new();
    // One byte on, these characters spell "No".
    let capture = world.page("text/plain", b"\xff\xfe\x00N\x00o\x00\x4e");
    assert_field(&world, &capture, "bytes:3-8", "\u{fffd}\u{6f00}\u{4e00}");
    assert_field(&world, &capture, "bytes:3-7", "\u{fffd}\u{6f00}\u{fffd}");
}
