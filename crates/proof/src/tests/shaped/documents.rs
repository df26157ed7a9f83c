//! Files that a proof shows whole.

use base64::{Engine, prelude::BASE64_STANDARD};

use super::*;
use crate::{ConsentKind, shaped::claim::VersionedEvidence};

pub const PDF: &str = "%PDF-1.4\n%âãÏÓ\ntrailer << /ID [<3da0d377d4b10814f0c8fa9dae8ad9e3>] >>\n%%EOF\n";

pub fn template() -> Value {
    let request = json!({"url": "https://harbor.test/statement", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/pdf", "document": "Statement"});
    json!({"version": 3, "requests": [request], "fields": {}})
}

fn file(body: &str) -> String {
    String::from_utf8(ok(
        "Content-Type: application/pdf\r\nCache-Control: no-store\r\nX-Note: private\r\n",
        body.as_bytes(),
    ))
    .unwrap()
}

#[test]
fn a_document_is_one_item_of_consent_and_reaches_the_lender_exactly() {
    let mut loan = Loan::new(&template());
    assert_eq!(reason(loan.only(&file(PDF)).disclose(&Choices::default())), "consent");
    let (proof, contents) = loan.disclose(&reviewed()).unwrap();
    assert_eq!(
        Vec::from_iter(contents.needs_consent().iter().map(|it| it.kind)),
        [ConsentKind::Document, ConsentKind::Layout]
    );
    let verified = loan.verify(&proof).unwrap();
    assert!(verified.is_valid() && !contains(&proof, "private"));
    assert_eq!(verified.body(), Some(PDF.as_bytes()));
    let report = verified.report().unwrap();
    assert_eq!(report.documents[0].base64, BASE64_STANDARD.encode(PDF));
    assert_eq!((&*report.documents[0].summary, report.first.response.body.len()), ("PDF, 1 KB", 0));
}

#[test]
fn a_document_must_be_whole_of_its_type_and_without_the_login() {
    let mut loan = Loan::new(&template());
    assert_eq!(loan.only(&file(&PDF.replace("trailer", TOKEN))).proof().unwrap_err().kind, Kind::Credential);
    assert_eq!(reason(loan.only(&page(PDF)).proof()), "changed");
    assert!(loan.lie(|_| {}).is_err_and(|error| error.to_string().contains(UNPROVED)));
    let chunks = framing::chunked("", "").replace("application/json", "application/pdf");
    assert_eq!(reason(loan.only(&chunks).proof()), "end");
    assert!(loan.only(file(PDF).strip_suffix("EOF\n").unwrap()).proof().is_err());
    loan.has_marker = true;
    loan.only(&(file(PDF) + "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")).assert_valid();
    loan.closes = true;
    loan.only(&file(PDF)).assert_valid();
}

fn deflated(text: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::ZlibEncoder::new(Vec::new(), flate2::Compression::default());
    std::io::Write::write_all(&mut encoder, text).unwrap();
    encoder.finish().unwrap()
}

/// Why a PDF with this stream gets no proof, if it gets none. A trial must say the same.
fn problem_with_stream(dictionary: &str, stream: &[u8]) -> String {
    problem_of(Loan::new(&template()), "", dictionary, stream)
}

/// [`problem_with_stream`] for any `loan`, and a response with further `headers`.
fn problem_of(mut loan: Loan, headers: &str, dictionary: &str, stream: &[u8]) -> String {
    let start = format!("%PDF-1.4\n4 0 obj<<{dictionary}>>stream\n");
    let pdf = [start.as_bytes(), stream, b"\nendstream endobj\n%%EOF"].concat();
    let response = ok(&format!("Content-Type: application/pdf\r\n{headers}"), &pdf);
    let request = loan.template.fill_group(&[0], &loan.values, false).unwrap();
    let mut recording = loan.world.script(&request, response.chunks(16_000).map(data)).recording;
    recording.binding = Binding::for_template(LOAN, loan.template.hash());
    recording.statement.binding = recording.binding.digest();
    loan.sessions.push((vec![0], loan.world.attest(recording)));
    let mut pages = crate::Pages::new(&loan.template).unwrap();
    pages.add_session(&[0], &loan.sessions[0].1.recording).unwrap();
    let problem = loan.proof().err().map_or(String::new(), |error| error.to_string());
    assert_eq!(pages.trial(None).problems.concat(), problem);
    problem
}

#[test]
fn the_login_is_found_however_a_document_has_packed_it() {
    let printed =
        |text: &str| format!("BT (Printed from /statement?sid={text}) Tj ET ").repeat(3).into_bytes();
    let mut damaged = deflated(&printed(TOKEN));
    *damaged.last_mut().unwrap() ^= 1;
    let in_utf16 = String::from_iter(TOKEN.bytes().map(|byte| format!("00{byte:02X}")));
    let kerned = format!("[({})-20(\\071{})15<{}>]TJ", &TOKEN[..5], &TOKEN[6..12], hex::encode(&TOKEN[12..]));
    // A compressed line that prints the token, in ASCII85.
    let in_ascii85 = br##"Garg^;:(-A2Qd=m/9<Sm%5B@%Yp^,<c#_H8#g#t`%06Hm*=3b~>"##;
    for stream in [
        printed(TOKEN),
        deflated(&printed(TOKEN)),
        deflated(&deflated(&printed(TOKEN))),
        damaged,
        deflated(format!("<FEFF{in_utf16}>").as_bytes()),
        deflated(kerned.as_bytes()),
        in_ascii85.to_vec(),
    ] {
        let problem = problem_with_stream("", &stream);
        assert!(problem.contains("show the value of the hole token"), "{}: {problem}", stream.escape_ascii());
    }
    assert_eq!(problem_with_stream("", &deflated(&printed("none"))), "");
}

#[test]
fn a_document_that_is_too_large_to_search_is_refused_unless_it_is_a_picture() {
    let huge = deflated(&vec![0; 65 << 20]);
    assert!(problem_with_stream("", &huge).contains("unpacks to over 64 MiB"));
    assert_eq!(problem_with_stream("/Type /XObject /Subtype /Image", &huge), "");
    let scan = format!("/Subtype /Image /ColorSpace [/Indexed /DeviceCMYK 255 ({})]", r"\377".repeat(1024));
    assert_eq!(problem_with_stream(&scan, &huge), "");
}

#[test]
fn a_trial_refuses_a_document_that_no_proof_can_hold() {
    let problem = problem_of(Loan::new(&template()), "X-Note: private\r\n", "", &vec![b' '; 4 << 20]);
    assert!(problem.contains("limit of 4 MiB"));
    assert_eq!(problem_with_stream("", &vec![b' '; 4 << 20]), "");
}

#[test]
fn a_trial_counts_a_document_once_for_each_notary() {
    let problems = |notaries: usize| {
        let mut template = template();
        template["notaries"] = notaries.into();
        let loan = Loan::new(&template);
        let mut pages = crate::Pages::new(&loan.template).unwrap();
        pages.add_saved(0, file(&format!("%PDF-1.4\n{}%%EOF", " ".repeat(3 << 19))).as_bytes()).unwrap();
        pages.trial(None).problems.concat()
    };
    assert_eq!(problems(2), "");
    assert!(problems(3).contains("limit of 4 MiB"));
}

#[test]
fn no_byte_of_a_document_can_be_hidden() {
    let mut loan = Loan::new(&template());
    let (response, sent) = (file(PDF), loan.template.fill_group(&[0], &loan.values, false).unwrap());
    let token = memchr::memmem::find(&sent, TOKEN.as_bytes()).unwrap();
    let head = response.len() - PDF.len();
    loan.only(&response);
    let hiding = |more: usize| {
        let recording = &loan.sessions[0].1.recording;
        let [in_request, in_response] = [token..token + TOKEN.len(), 0..head + more].map(|run| [run]);
        let evidence = recording.evidence(&recording.decrypt().unwrap(), &in_request, &in_response).unwrap();
        loan.lie(|plan| plan.claim.sessions[0].evidence = VersionedEvidence::V1(evidence))
    };
    assert!(hiding(0).unwrap().is_valid());
    assert!(hiding(4).is_err_and(|error| error.kind == Kind::Format));
}

#[test]
fn two_fetches_must_give_one_document() {
    let mut twice = template();
    twice["notaries"] = 2.into();
    let mut loan = Loan::new(&twice);
    assert!(loan.only(&file(PDF)).fetch(&[0], &file(PDF)).proof().is_ok());
    loan.only(&file(PDF)).fetch(&[0], &file(&PDF.replace("1.4", "1.5")));
    assert!(
        loan.lie(|_| {}).is_err_and(|error| error.to_string().contains("two fetches of the document differ"))
    );
}

#[test]
fn a_page_is_no_document() {
    let page = template().to_string().replace("application/pdf", "text/html");
    assert!(Template::parse(&page).is_err_and(|mistakes| mistakes.to_string().contains("application/pdf")));
}

#[test]
fn the_markers_answer_cannot_fill_up_a_cut_document() {
    let answer = "HTTP/1.1 204 No Content\r\nSet-Cookie: a=b\r\n\r\n";
    let mut loan = Loan::new(&template());
    loan.has_marker = true;
    let whole = file(PDF);
    let honest = loan.only(&(whole.clone() + answer)).plan();
    for (missing, closes) in
        [1, 7, answer.len() - 2, answer.len()].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        loan.closes = closes;
        loan.only(&(whole[..whole.len() - missing].to_owned() + answer));
        assert!(loan.proof().is_err(), "{missing}");

        let recording = &loan.sessions[0].1.recording;
        let texts = recording.decrypt().unwrap();
        let token = memchr::memmem::find(&texts.request, TOKEN.as_bytes()).unwrap();
        let [in_request, head] = [token..token + TOKEN.len(), 0..whole.len() - PDF.len()].map(|run| [run]);
        let mut claim = honest.claim.clone();
        claim.sessions[0].evidence =
            VersionedEvidence::V1(recording.evidence(&texts, &in_request, &head).unwrap());
        let plan = Plan {
            claim,
            picks: vec![Vec::new()],
            fields: Vec::new(),
            secrets: Default::default(),
            uncovered: Vec::new(),
            of_outlines: Vec::new(),
            open_heads: Vec::new(),
        };
        assert!(loan.submit(&plan).is_err(), "{missing}");
    }
}

#[test]
fn a_document_that_shows_its_end_shares_a_session_and_is_of_the_pages_owner() {
    let mut linked = template();
    linked["requests"][0]["head"] = json!({"X-Note": "{owner}"});
    linked["requests"].as_array_mut().unwrap().insert(0, request("/me", json!({"of": "{owner}"})));
    linked["link"] = "owner".into();
    linked["fields"] = json!({"owner": {"type": "id", "pattern": "[a-z]+"}});
    let me = page(r#"{"of":"private"}"#);
    let outcome = |template: &Value, responses: [&str; 2]| {
        Loan::new(template).fetch(&[0, 1], &responses.concat()).lie(|_| {})
    };
    let report = outcome(&linked, [&me, &file(PDF)]).unwrap().report().unwrap();
    assert_eq!(
        (report.documents[0].request_index, &report.documents[0].base64),
        (1, &BASE64_STANDARD.encode(PDF))
    );
    refused(outcome(&linked, [&me.replace("private", "another"), &file(PDF)]), Kind::Disclosure, UNPROVED);
    linked["requests"].as_array_mut().unwrap().reverse();
    assert!(outcome(&linked, [&file(PDF), &me]).is_ok());
    let cut = file(PDF.strip_suffix("%%EOF\n").unwrap());
    assert_eq!(reason(Loan::new(&linked).fetch(&[0, 1], &(cut + &me)).proof()), "pipelining");
}

#[test]
#[should_panic(expected = "limit of 4 MiB")]
fn known_issue_a_document_over_four_mebibytes_is_refused_if_its_key_stays_hidden() {
    let large = PDF.replace("trailer", &"x".repeat(4 << 20));
    Loan::new(&template()).only(&file(&large)).disclose(&reviewed()).unwrap();
}

#[test]
fn an_empty_body_or_an_error_is_no_document() {
    let mut loan = Loan::new(&template());
    for body in ["", "Statement not available"] {
        assert_eq!(reason(loan.only(&file(body)).proof()), "document");
        refused(loan.lie(|_| {}), Kind::Policy, "is no PDF file");
    }
    loan.only(&file(&format!("\u{feff}\n{PDF}"))).assert_valid();
}

#[test]
fn a_setting_in_a_cookie_refuses_no_document_and_a_login_does() {
    let mut with_cookies = template();
    with_cookies["requests"][0]["headers"] = json!({"Cookie": "s={{token}}; c={{c}}"});
    let problem = |login: &str, other: &str| {
        let mut loan = Loan::new(&with_cookies);
        loan.values.set("token", login);
        loan.values.set("c", other);
        let text = "[(Harbor)-300(National)-300(Bank)] TJ (checking 44171234, ref k3X9v7m2Qa4) Tj ".repeat(3);
        let header = format!("Set-Cookie: d={other}\r\n");
        problem_of(loan, &header, "/BBox [0 0 1024 768]", &deflated(text.as_bytes()))
    };
    for setting in ["-300", "1024", "checking", "44171234", "harbor-national-bank"] {
        assert_eq!(problem(TOKEN, setting), "", "{setting}");
        assert!(problem(setting, "en").contains("show the value of the hole token"), "{setting}");
    }
    assert!(problem(TOKEN, "k3X9v7m2Qa4").contains("show the value of the hole c"));
}

const SHOWN: &str = "show the value of the hole token";

/// What ends one stream and starts the next, which has this `dictionary`.
fn then(dictionary: &str) -> Vec<u8> {
    format!("\nendstream endobj\n5 0 obj<<{dictionary}>>stream\n").into_bytes()
}

#[test]
fn no_bytes_that_look_like_a_stream_hide_the_next() {
    let printed = |text: &str| deflated(format!("BT (Session {text}) Tj ET ").repeat(3).as_bytes());
    // A stored block with no checksum, whose length takes in the start of the real stream.
    let next = then("/Filter/FlateDecode");
    let len = next.len() as u8 + 9;
    let false_start = [b'(', b'S', 1, len, 0, !len, 0xff];
    for (text, problem) in [(TOKEN, SHOWN), ("none", "")] {
        let found = problem_with_stream("", &[b" ", &false_start[..], &next, &printed(text)].concat());
        assert!(found.contains(problem) && found.is_empty() == problem.is_empty(), "{found}");
    }
    // Every letter up to the second stream's end is a digit of ASCII85.
    let in_ascii85 = br##"Garg^;:(-A2Qd=m/9<Sm%5B@%Yp^,<c#_H8#g#t`%06Hm*=3b~>"##;
    for start in ["q", "q Q", "q Q q", "q Q q Q", "q Q q Q q"] {
        let streams = [start.as_bytes(), &then("/Filter[/ASCII85Decode/FlateDecode]"), in_ascii85].concat();
        assert!(problem_with_stream("", &streams).contains(SHOWN), "{start}");
    }
    let in_hex = hex::encode(printed(TOKEN)) + ">";
    assert!(problem_with_stream("/Filter [/ASCIIHexDecode /FlateDecode]", in_hex.as_bytes()).contains(SHOWN));
}

#[test]
fn a_document_that_cannot_be_searched_is_refused_unless_the_borrower_vouches() {
    let packed = deflated(b"BT (Statement) Tj ET");
    for (dictionary, stream) in [
        ("/Filter/LZWDecode", &b"\x80\x0b\x60\x50"[..]),
        ("/Filter[/ASCII85Decode/RunLengthDecode]", b"87cURD~>"),
        ("/Filter 7 0 R", b"\x80\x0b\x60\x50"),
        ("/Filter/FlateDecode", b"\x78\x9c\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"),
        ("/Filter/FlateDecode/DecodeParms<</Predictor 12/Columns 4>>", &packed),
        ("/Type/XRef/Encrypt 9 0 R", b""),
    ] {
        let problem = problem_with_stream(dictionary, stream);
        assert!(problem.contains("can't be searched"), "{dictionary}: {problem}");
    }
    for (dictionary, stream) in [
        ("/Filter/FlateDecode", &b""[..]),
        ("/Filter/FlateDecode", &packed[..packed.len() - 6]),
        ("/Type/XRef/Filter/FlateDecode/DecodeParms<</Predictor 12/Columns 4>>", &packed),
        ("/Filter/DCTDecode", b"\xff\xd8\xff"),
        ("/Subtype/Image/Filter/LZWDecode", b"\x80\x0b\x60\x50"),
    ] {
        assert_eq!(problem_with_stream(dictionary, stream), "", "{dictionary}");
    }
    let mut loan = Loan::new(&template());
    loan.only(&file(&PDF.replace("/ID", "/Encrypt 9 0 R /ID")));
    assert_eq!(loan.proof().unwrap_err().kind, Kind::Credential);
    loan.disclose(&Choices { show_credentials: vec!["document".into()], ..reviewed() }).unwrap();
}

#[test]
fn a_login_in_a_fonts_own_codes_is_found_by_the_fonts_table() {
    let wide = |text: &str| String::from_iter(text.bytes().map(|byte| format!("{:04X}", byte - 29)));
    let narrow = |text: &str| String::from_iter(text.bytes().map(|byte| format!("\\{:o}", 127 - byte)));
    let each = String::from_iter((32..127).map(|byte| format!("<{:02X}> <{byte:04X}>\n", 127 - byte)));
    let listed = String::from_iter((32..127).map(|byte| format!("<{byte:04X}> ")));
    for (text, is_login) in [(TOKEN, true), ("Statement of Ann Lee", false)] {
        for (table, string) in [
            ("1 beginbfrange <0003> <0061> <0020> endbfrange".to_owned(), format!("<{}>", wide(text))),
            (format!("1 beginbfrange <0003> <0061> [{listed}] endbfrange"), format!("<{}>", wide(text))),
            (format!("95 beginbfchar\n{each}endbfchar"), format!("({})", narrow(text))),
        ] {
            let page = deflated(format!("BT (odd) Tj {string} Tj ET").as_bytes());
            let problem = problem_with_stream("", &[&page[..], &then(""), table.as_bytes()].concat());
            assert_eq!((problem.contains(SHOWN), problem.is_empty()), (is_login, !is_login), "{table}");
        }
    }
}

/// What is wrong with a PDF that has these `objects`: each a number, a dictionary and any stream.
fn problem_with_objects(objects: &[(u8, &str, &[u8])]) -> String {
    let spell = |&(number, dictionary, stream): &(u8, &str, &[u8])| {
        let head = format!("\n{number} 0 obj<<{dictionary}>>");
        let stream =
            if stream.is_empty() { Vec::new() } else { [b"stream\n", stream, b"\nendstream"].concat() };
        [head.as_bytes(), &stream, b"\nendobj"].concat()
    };
    let objects = Vec::from_iter(objects.iter().flat_map(spell));
    problem_with_stream("", &[b"q\nendstream endobj", &objects[..], &then(""), b"Q"].concat())
}

#[test]
fn a_login_is_followed_through_a_pages_fonts_and_streams() {
    let tables = [3, 7].map(|it| format!("1 beginbfrange <{it:04X}> <{:04X}> <0020> endbfrange", it + 94));
    let fonts = "/Type/Font/ToUnicode 21 0 R";
    let packed = format!("12 0 <<{}>>", fonts.replace("21", "22"));
    for (text, is_login) in [(TOKEN, true), ("Statement of Ann Lee for March", false)] {
        // Three fonts take turns, of which the last has no table.
        let letters = Vec::from_iter(text.bytes().enumerate().map(|(at, byte)| match at % 3 {
            0 => format!("/A 9 Tf <{:04X}> Tj ", byte - 29),
            1 => format!("/B 9.5 Tf[<{:04X}>]TJ ", byte - 25),
            _ => format!("/C 9 Tf <{byte:02X}> Tj "),
        }));
        let mut streams =
            Vec::from_iter(letters.chunks(4).map(|it| deflated(it.concat().as_bytes())).zip(30..));
        let order = String::from_iter(streams.iter().map(|it| format!("{} 0 R ", it.1)));
        streams.reverse();
        let page = format!("/Contents[{order}]/Resources<</Font<</A 11 0 R/B 12 0 R/C 13 0 R>>>>");
        let mut objects = vec![
            (10, &page[..], &b""[..]),
            (11, fonts, b""),
            (14, "/Type/ObjStm/N 1/First 5", packed.as_bytes()),
            (21, "", tables[0].as_bytes()),
            (22, "", tables[1].as_bytes()),
        ];
        objects.extend(streams.iter().map(|(stream, number)| (*number, "/Filter/FlateDecode", &stream[..])));
        let problem = problem_with_objects(&objects);
        assert_eq!((problem.contains(SHOWN), problem.is_empty()), (is_login, !is_login), "{problem}");
    }
}

/// What is wrong with a PDF that has these `objects`, and ten fonts from object 100 on, each with codes of its own.
fn problem_with_fonts(mut objects: Vec<(u8, String, String)>) -> String {
    for font in 0..10 {
        let first = 128 * u32::from(font);
        objects.push((100 + font, format!("/ToUnicode {} 0 R", 120 + font), String::new()));
        let table = format!("1 beginbfrange <{first:04X}> <{:04X}> <0020> endbfrange", first + 94);
        objects.push((120 + font, String::new(), table));
    }
    problem_with_objects(&Vec::from_iter(objects.iter().map(|it| (it.0, &it.1[..], it.2.as_bytes()))))
}

#[test]
fn a_login_is_read_in_its_own_pages_fonts_and_in_one_that_is_restored() {
    for (text, is_login) in [(TOKEN, true), ("Statement of Ann Lee for March", false)] {
        // The letters take turns between the fonts 8 and 9.
        let letters = |around: [(&str, &str); 2]| {
            Vec::from_iter(text.bytes().enumerate().map(|(at, byte)| {
                let (before, after) = around[at % 2];
                format!("{before} <{:04X}> Tj {after} ", usize::from(byte - 32) + 128 * (8 + at % 2))
            }))
        };
        let named = letters([("/A 9 Tf", ""), ("/B 9 Tf", "")]);
        let restored = format!("/A 9 Tf {}", letters([("", ""), ("q/B 9 Tf ( Q ) Tj", "Q")]).concat());
        let fonts = "/Font<</A 108 0 R/B 109 0 R>>";
        let object =
            |number: u8, dictionary: &str, stream: &str| (number, dictionary.to_owned(), stream.to_owned());
        let page = object(30, &format!("/Contents 31 0 R/Resources<<{fonts}>>"), "");
        let (start, end) = named.split_at(named.len() / 2);
        let cases = [
            vec![page.clone(), object(31, "", &restored)],
            vec![
                object(30, "/Contents 31 0 R/Parent 32 0 R", ""),
                object(31, "", &named.concat()),
                object(32, "/Resources 33 0 R", ""),
                object(33, fonts, ""),
            ],
            vec![object(31, &format!("/Subtype/Form/Resources<<{fonts}>>"), &named.concat())],
            vec![
                page,
                object(32, "/Type/ObjStm/N 1/First 5", "31 0 [34 0 R 33 0 R]"),
                object(33, "", &end.concat()),
                object(34, "", &start.concat()),
            ],
        ];
        for (case, objects) in cases.into_iter().enumerate() {
            let other = |font: u8| object(10 + font, &format!("/Font<</A 10{font} 0 R/B 10{font} 0 R>>"), "");
            let problem = problem_with_fonts((0..8).map(other).chain(objects).collect());
            assert_eq!(
                (problem.contains(SHOWN), problem.is_empty()),
                (is_login, !is_login),
                "{case}: {problem}"
            );
        }
    }
}

#[test]
fn pages_may_share_a_stream_but_not_without_bound() {
    let letterhead = deflated(format!("BT (Bank) Tj ET{}", " ".repeat(100_000)).as_bytes());
    for (copies, is_searched) in [(20, true), (200, false)] {
        let page = format!("/Contents[{}]", "11 0 R ".repeat(copies));
        let problem = problem_with_objects(&[(10, &page, b""), (11, "/Filter/FlateDecode", &letterhead)]);
        assert_eq!((problem.is_empty(), problem.contains("too long to read")), (is_searched, !is_searched));
    }
}

#[test]
fn a_document_with_an_attached_archive_is_refused_and_one_with_an_attached_text_is_searched() {
    let attached = "/Type/EmbeddedFile/Filter/FlateDecode";
    for (dictionary, file) in
        [(attached, &b"7z\xbc\xaf\x27\x1c\0\x04"[..]), ("", b"PK\x03\x04\x14\0"), ("", b"\x1f\x8b\x08\0")]
    {
        assert!(problem_with_stream(dictionary, &deflated(file)).contains("can't be searched"), "{file:?}");
    }
    assert_eq!(problem_with_stream(attached, &deflated(b"date,amount\r\n")), "");
    assert!(problem_with_stream(attached, &deflated(format!("id\n{TOKEN}").as_bytes())).contains(SHOWN));
}

#[test]
#[should_panic(expected = "the proof shows the login")]
fn known_issue_a_login_in_a_font_without_a_table_is_shown() {
    let glyphs = String::from_iter(TOKEN.bytes().map(|byte| format!("{:04X}", byte - 29)));
    let stream = format!("BT <{glyphs}> Tj ET");
    assert_ne!(problem_with_stream("", stream.as_bytes()), "", "the proof shows the login");
}
