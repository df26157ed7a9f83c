//! A response's headers as neighbours: each refusal of a prover and of a verifier, and its honest twin.

use super::{neighbours::debt, *};

/// A list of two loans, served with these `headers`.
fn with(neighbours: &Value, headers: &str) -> Loan {
    let request = json!({"url": "https://harbor.test/", "fields": debt(), "neighbours": neighbours});
    let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
    let (request, response) = get("/", "", r#"{"loans":[{"owed":1},{"owed":2}]}"#);
    loan.fetch((request, response.replacen("\r\n", &format!("\r\n{headers}\r\n"), 1)));
    loan
}

#[test]
fn a_link_to_a_last_page_needs_a_decision() {
    let (none, only, third) = (json!({}), "Link: </?p=1>; rel=last", "Link: </?p=3>; rel=last");
    refused(with(&none, third).prove(), Kind::Selector, "header:link");
    refused(with(&none, third).lie(), Kind::Selector, "header:link");
    refused(with(&none, "Link: «</?p=3>; rel=last»").lie(), Kind::Selector, "header:link");
    assert!(with(&none, "Link: </last.css>; rel=preload").prove().is_ok());
    let decided = json!({"header:link": ["</?p=1>; rel=last"]});
    assert!(with(&decided, only).prove().is_ok());
    refused(with(&decided, third).prove(), Kind::Selector, "header:link is none");
    let any = json!({"header:link": "any"});
    assert!(with(&any, only).prove().is_ok());
    refused(with(&any, "Link: </?p=2>; rel=next").prove(), Kind::Selector, "next one");
}

#[test]
fn a_link_to_the_page_itself_needs_a_decision() {
    for relation in ["self", "canonical"] {
        let [first, second] = [1, 2].map(|page| format!("</?page={page}>; rel={relation}"));
        let with = |decided: Value, link: &str| with(&decided, &format!("Link: {link}"));
        refused(with(json!({}), &second).lie(), Kind::Selector, "header:link");
        assert!(with(json!({"header:link": [first]}), &first).prove().is_ok());
        refused(with(json!({"header:link": [first]}), &second).lie(), Kind::Selector, "header:link is none");
    }
}

#[test]
fn each_member_of_a_packed_header_takes_a_decision() {
    let honest = "X-P: {\"total\":2,\"more\":false,\"id\":{\"a\":1}}\r\nNEL: {\"max_age\":2}";
    let decided = json!({
        "header:x-p >> /total": {"count": "/loans"}, "header:x-p >> /more": [false], "header:x-p >> /id": "any"
    });
    for headers in [honest, r#"X-P: { "more": false, "total": "2" }"#] {
        assert!(with(&decided, headers).prove().is_ok(), "{headers}");
    }
    for (headers, words) in [
        (r#"X-P: {"total":25,"more":false}"#, "/total is none of [2]"),
        (r#"X-P: {"total":2,"more":true}"#, "/more is none"),
        (r#"X-P: {"total":2,"more":false,"after":"a"}"#, "header:x-p >> /after"),
        (r#"X-P: {"total":2}"#, "/more is none"),
        ("X-P: total=2", "/more is none"),
        ("Server: nginx", "/more is none"),
    ] {
        refused(with(&decided, headers).prove(), Kind::Selector, words);
        refused(with(&decided, headers).lie(), Kind::Selector, words);
    }
    // The whole header is disclosed, so a member that is left open could carry a token out.
    let token = r#"X-P: {"total":2,"more":false,"id":"9f86d081884c7d659a2feaa0c55ad015"}"#;
    refused(with(&decided, token).prove(), Kind::Credential, "code");
    refused(with(&decided, r#"X-P: {"total":«9»,"more":false}"#).lie(), Kind::Disclosure, "hides");
}

#[test]
fn paging_in_headers_is_put_before_the_author_and_held() {
    let honest = "X-Total: 2\r\nX-Next:\r\nServer: nginx\r\nLink: </?p=1>; rel=first";
    let decided = json!({"header:x-total": {"count": "/loans"}, "header:x-next": [""], "header:link >> /rel": ["first"]});
    assert!(with(&decided, honest).prove().is_ok());
    for (headers, words) in [
        ("X-Total: 25\r\nX-Next:", "header:x-total is none of [2]"),
        ("X-Total: 2\r\nX-Next: 2", "header:x-next"),
        ("X-Next:", "header:x-total"),
        ("X-Total: 2\r\nX-Next:\r\nLink: </?p=1>; rel=prev", "an earlier one"),
    ] {
        refused(with(&decided, headers).prove(), Kind::Selector, words);
        refused(with(&decided, headers).lie(), Kind::Selector, words);
    }
    refused(with(&decided, "X-Total: «9»\r\nX-Next:").lie(), Kind::Disclosure, "hides");
}

#[test]
fn a_header_that_the_author_never_saw_is_refused_by_name() {
    let none = json!({});
    for name in [
        "x-ms-continuation",
        "x-amz-next-token",
        "warning",
        "content-location",
        "cf-cursor",
        "next",
        "status",
        "proxy-status",
        "x-ratelimit-limited-rows",
        "x-more-cache-control",
        "x-edgeconnect-truncated",
    ] {
        let header = format!("{name}: «abc»");
        let remedy = json!({format!("header:{name}"): "any"});
        refused(with(&none, &header).prove(), Kind::Selector, &remedy.to_string());
        refused(with(&none, &header).lie(), Kind::Selector, name);
        assert!(with(&remedy, &header).prove().is_ok());
    }
    refused(with(&none, "X-Cache-Partial: no").lie(), Kind::Selector, "header:x-cache-partial");
    refused(with(&none, "X-Loan-Cache-Status: error").lie(), Kind::Selector, "header:x-loan-cache-status");
    let delivered = "CF-RAY: 8f1\r\nX-Amz-Cf-Id: a\r\nX-Cache: Miss from cloudfront\r\nX-Request-Id: 2\r\n\
                     X-RateLimit-Remaining: 2\r\nAccess-Control-Allow-Origin: *\r\nSet-Cookie: a=b\r\nVia: 1.1 x";
    assert!(with(&none, delivered).prove().is_ok());
    let own = json!({"header:x-acme-*": "any", "header:x-acme-more": [null]});
    assert!(with(&own, "X-Acme-Pod: 7").prove().is_ok());
    refused(with(&own, "X-Acme-More: 7").lie(), Kind::Selector, "is none");
    refused(with(&own, "X-Pod: 7").lie(), Kind::Selector, "header:x-pod");
}

#[test]
fn a_line_that_is_no_header_needs_the_authors_word() {
    let (line, place) = ("«X-Has-More true»", "header:~nameless");
    for decided in [json!({}), json!({place: [null]})] {
        refused(with(&decided, line).prove(), Kind::Selector, place);
        refused(with(&decided, "X-Has-More «true»").lie(), Kind::Selector, place);
    }
    let folded = "Server: a\r\n X-Has-More: true";
    refused(with(&json!({}), folded).prove(), Kind::Selector, place);
    refused(with(&json!({}), folded).lie(), Kind::Selector, place);
    assert!(with(&json!({place: "any"}), "P3P: a,\r\n b").prove().is_ok());
    let cookie = with(&json!({place: "any"}), "Set-Cookie: a=b\r\nsecret=d; Path=/").prove();
    assert!(!cookie.unwrap().to_string().contains("secret"));
}

#[test]
fn a_trailer_is_a_neighbour_of_a_single_field_too() {
    let loan = |trailer: &str| {
        let request = json!({"url": "https://harbor.test/", "fields": {"a": {"select": "/a"}}});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        let head = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked";
        loan.fetch((get("/", "", "").0, format!("{head}\r\n\r\n7\r\n{{\"a\":1}}\r\n0\r\n{trailer}\r\n\r\n")));
        loan
    };
    refused(loan("X-Unit: «MXN»").lie(), Kind::Selector, "header:x-unit");
    assert!(loan("Server-Timing: 5").prove().is_ok());
}

#[test]
fn each_relation_of_a_link_is_known() {
    let none = json!({});
    for link in [
        "</2>; rel=more",
        "</a.js>; rel=preload, </2>;REL = \"icon older\"",
        "</2>",
        "</a>; rel=icon, </2>; title=more",
        "</a>; rel=icon;\r\n rel=more",
        "</2>; title=\"<\"; rel=more",
    ] {
        refused(with(&none, &format!("Link: {link}")).prove(), Kind::Selector, "has the relation");
        refused(with(&none, &format!("Link: {link}")).lie(), Kind::Selector, "has the relation");
    }
    refused(with(&none, "Link: </a>; rel=icon«, </2>; rel=more»").lie(), Kind::Disclosure, "hides");
    refused(with(&none, "Link: </a>; rel=icon; «a, </2>; rel=more»").lie(), Kind::Disclosure, UNPROVED);
    let help = "Link: </secret>; rel=\"help\", </a.js>; as=script; rel=preload";
    let decided = json!({"header:link >> /rel": ["help"]});
    assert!(!with(&decided, help).prove().unwrap().to_string().contains("secret"));
    assert!(!with(&none, "Link: </a;rel=secret>; rel=icon").prove().unwrap().to_string().contains("secret"));
    assert!(with(&decided, "Server: nginx").prove().is_ok());
    refused(with(&decided, "Link: </2>; rel=more").lie(), Kind::Selector, "\"more\"");
}

#[test]
fn a_header_packs_values_in_any_form() {
    let count = json!({"count": "debt"});
    for (form, decided) in [
        ("total=@; page=1", json!({"header:x-p >> /total": count, "header:x-p >> /page": "any"})),
        ("page=1&total=\"@\"", json!({"header:x-p >> /total": count, "header:x-p >> /page": "any"})),
        (
            "items 0-1/@",
            json!({"header:x-p >> /0": "any", "header:x-p >> /1": [0], "header:x-p >> /2": "any", "header:x-p >> /3": count}),
        ),
        (r#"{"rows":{"total":@}}"#, json!({"header:x-p >> /rows/total": count})),
    ] {
        let header = |total| format!("X-P: {}", form.replace('@', total));
        assert!(with(&decided, &header("2")).prove().is_ok(), "{form}");
        for other in [
            header("25"),
            header("2+"),
            header(">2"),
            header("2") + "; after=x",
            format!("{}\r\n{}", header("25"), header("2")),
        ] {
            refused(with(&decided, &other).prove(), Kind::Selector, "header:x-p >> /");
            refused(with(&decided, &other).lie(), Kind::Selector, "header:x-p >> /");
        }
    }
    let repeated = with(&json!({"header:x-p >> /n": count}), r#"X-P: {"n":25,"n":2}"#).lie();
    refused(repeated, Kind::Selector, "header:x-p >> /");
}
