//! What a head must have, and what a proof says of it.

use blindnotary_shape::{ClaimError, Fault, Fields, Header, Page, Shown, Unmet, public_headers};
use serde_json::json;

use crate::generate::mutate;
use crate::support::{CONTEXT, Rig, Rng, at, prove, relation};

const HEAD: &str = "HTTP/1.1 103 Early Hints\r\nAge: 7\r\n\r\nHTTP/1.1 200 OK\r\nSet-Cookie: s=1;\r\n Age: 9\r\n\
                    Content-Type: Application/JSON; charset=\"UTF-8\"; v=2\r\nAGE:  30\r\nX-Owner: c/17\r\n\
                    Content-Language: en-US\r\nAcme-CDN-Cache-Control: max-age=60\r\nContent-Length: 17\r\n\r\n";

fn rig() -> Rig {
    Rig::new(json!({
        "requests": [{"content_type": "application/json;v=2", "json": {},
                      "head": {"x-OWNER": "{owner}", "Content-Language": ["en", "en-*"]}}],
        "fields": {"owner": {"type": "id", "pattern": "[A-Za-z0-9/&-]+"}}}))
}

fn pages(head: &[u8]) -> [Vec<Page<&[u8]>>; 1] {
    [vec![Page { head, body: b"{}", cursor: b"" }]]
}

fn changed(rig: &Rig, from: &str, to: &str) -> Result<Fields, Unmet> {
    assert!(HEAD.contains(from));
    rig.honest(&pages(HEAD.replace(from, to).as_bytes()))
}

fn header(name: &str, value: &str) -> Header {
    Header { name: name.into(), value: value.into() }
}

#[test]
fn a_head_is_held_to_its_status_type_and_headers() {
    let rig = rig();
    let length = "Content-Length: 17\r\n";
    for (from, to) in [
        ("\r\n", "\n"),
        (" OK", ""),
        ("1.1 200", "1.0 200"),
        ("; charset=\"UTF-8\"; v=2", " ;v=\"2\";charset=utf8; "),
        ("en-US", "en"),
        (
            length,
            "Content-Disposition: inline; filename=a\r\nno colon\r\nContent-Type : application/json;v=2\r\n",
        ),
    ] {
        assert_eq!(changed(&rig, from, to).unwrap()["owner"][0].spelling, "c/17");
    }
    for (from, to, place, fault) in [
        ("200 OK", "206 OK", "/status", Fault::Status),
        ("200 OK", "2000", "", Fault::NotHttp),
        ("103", "101", "", Fault::NotHttp),
        ("103", "200", "", Fault::NotHttp),
        ("17\r\n\r\n", "17\r\n", "", Fault::NotHttp),
        ("AGE:  30", "AGE:\r\n 30", "", Fault::NotHttp),
        ("s=1;", "s=1\rAge: 900", "", Fault::NotHttp),
        ("JSON", "problem+json", "/content_type", Fault::Differs),
        ("v=2", "v=21", "/content_type", Fault::Differs),
        ("UTF-8", "UTF-16", "/content_type", Fault::Differs),
        (length, "Content-Type: text/html\r\n", "/content_type", Fault::Differs),
        ("Content-Type", "X-Content-Type", "/content_type", Fault::Missing),
        ("X-Owner", "X-Owners", "/head/x-OWNER", Fault::Missing),
        (length, "X-Owner: c/17\r\n", "/head/x-OWNER", Fault::Repeated),
        (length, "Content-Disposition: attachment\r\n", "/head/content-disposition", Fault::Differs),
        (length, "Content-Range: bytes 0-1/9\r\n", "/head/content-range", Fault::Differs),
    ] {
        assert_eq!(changed(&rig, from, to), Err(at(&format!("/requests/0{place}"), fault)), "{to}");
    }
}

#[test]
fn an_author_can_allow_another_status_and_an_attachment() {
    let rig = Rig::new(
        json!({"requests": [{"status": 201, "head": {"content-disposition": "{any}"}, "json": {}}]}),
    );
    let head = b"HTTP/1.1 201\r\nContent-Type:application/json\r\nContent-Disposition: attachment\r\n\r\n";
    assert_eq!(rig.honest(&pages(head)), Ok(Fields::new()));
}

#[test]
fn no_header_for_framing_or_age_can_be_hidden_changed_or_moved() {
    let rig = Rig::new(
        json!({"link": "owner", "fields": {"owner": {"type": "id", "pattern": "[A-Za-z0-9/&-]+"}}, "requests": [{
        "pages": 2, "content_type": "application/json;v=2", "json": {},
        "head": {"x-owner": "{owner}", "content-language": "{any}"}}]}),
    );
    let headers = public_headers(HEAD.as_bytes()).unwrap();
    let expected =
        [("http", "1.1"), ("age", "  30"), ("cdn-cache-control", " max-age=60"), ("content-length", " 17")];
    assert_eq!(headers, expected.map(|(name, value)| header(name, value)));

    let texts = rig.compiled.texts(vec![pages(HEAD.as_bytes())[0].repeat(2)]);
    let holds = |change: fn(&mut [Vec<Header>])| {
        let mut stated = vec![headers.clone(); 2];
        change(&mut stated);
        rig.compiled
            .claim(&[stated], &Shown::new(), u64::MAX)
            .map(|claim| claim.reading.interpret(&texts, &[]).is_ok())
    };
    assert_eq!(holds(|_| {}), Ok(true));
    assert_eq!(holds(|it| drop(it[0].remove(1))), Ok(false));
    assert_eq!(holds(|it| it[1].truncate(3)), Ok(false));
    assert_eq!(holds(|it| it[0][1].value = "  3".into()), Ok(false));
    assert_eq!(holds(|it| it[0][1].name = "expires".into()), Ok(false));
    assert_eq!(holds(|it| it[0][0].value = "1.0".into()), Ok(false));
    assert_eq!(holds(|it| it[1].push(header("cache-control", "no-store"))), Ok(false));
    let move_on = |it: &mut [Vec<Header>]| {
        let last = it[0].remove(3);
        it[1].insert(1, last);
    };
    assert_eq!(holds(move_on), Ok(false));
    assert_eq!(holds(|it| it[0].push(header("http", "1.1"))), Err(ClaimError::Headers));
    assert_eq!(holds(|it| it[1][0].value = "\tno-store".into()), Err(ClaimError::Headers));
}

#[test]
fn heads_of_one_length_give_one_claim_wherever_their_headers_are() {
    let rig = rig();
    let moved = HEAD.replace("s=1", "s=1234").replace("c/17", "d").replace("en-US", "en-GB");
    let [first, second] = [HEAD, &moved].map(|head| {
        let pages = pages(head.as_bytes());
        let claim = rig.claim(&pages, &Shown::new()).unwrap();
        let stated = format!("{claim:?}");
        let relation = relation(claim, &rig.compiled.texts(pages.into()));
        let proof = prove(&relation, &[]).unwrap();
        relation.verify(&CONTEXT, &proof).unwrap();
        (stated, proof.len())
    });
    assert_eq!(first, second);
}

#[test]
fn a_header_links_to_an_id_that_json_escapes() {
    let mut text = rig().text;
    text["link"] = json!("owner");
    text["requests"].as_array_mut().unwrap().push(json!({"json": {"of": "{owner}"}}));
    let rig = Rig::new(text);
    let is_proved = |body: &[u8]| {
        let pages = [pages(HEAD.as_bytes())[0].clone(), crate::support::plain(&[body])];
        let relation =
            relation(rig.claim(&pages, &Shown::new()).unwrap(), &rig.compiled.texts(pages.to_vec()));
        let is_proved = prove(&relation, &[]).is_some_and(|proof| relation.verify(&CONTEXT, &proof).is_ok());
        assert_eq!(rig.honest(&pages).is_ok(), is_proved);
        is_proved
    };
    assert!(is_proved(br#"{"of":"\u0063\/17"}"#));
    assert!(!is_proved(br#"{"of":"c\/1"}"#));
}

#[test]
fn the_reader_and_the_interpreter_agree_with_another_parser() {
    let rig = rig();
    let rng = &mut Rng::new(0);
    let mut compared = 0;
    for _ in 0..6000 {
        let mut head = HEAD.as_bytes().to_vec();
        match rng.one_in(3) {
            true => head.insert(rng.below(HEAD.len()), rng.choose(b"\r\n\t :")),
            false => mutate(rng, &mut head),
        }
        let Ok(fields) = rig.honest(&pages(&head)) else { continue };
        let [mut interim, mut last] = [[httparse::EMPTY_HEADER; 16]; 2];
        let mut response = httparse::Response::new(&mut last);
        let mut config = httparse::ParserConfig::default();
        config
            .allow_obsolete_multiline_headers_in_responses(true)
            .allow_spaces_after_header_name_in_responses(true);
        let Ok(start) = config.parse_response(&mut httparse::Response::new(&mut interim), &head) else {
            continue;
        };
        let Ok(len) = config.parse_response(&mut response, &head[start.unwrap()..]) else { continue };
        assert_eq!((response.code, start.unwrap() + len.unwrap()), (Some(200), head.len()));

        let theirs = |name: &str| {
            let named = response.headers.iter().filter(|it| it.name.eq_ignore_ascii_case(name));
            Vec::from_iter(named.map(|it| str::from_utf8(it.value).unwrap()))
        };
        assert_eq!(theirs("x-owner"), [&fields["owner"][0].spelling]);
        let ours = public_headers(&head).unwrap();
        for name in ["age", "content-length"] {
            assert_eq!(
                theirs(name),
                Vec::from_iter(ours.iter().filter(|it| it.name == name).map(|it| it.value.trim()))
            );
        }
        compared += 1;
    }
    assert!(compared > 500, "{compared}");
}
