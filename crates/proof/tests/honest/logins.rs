//! No login reaches a proof unless the borrower names it.

use base64::{
    Engine,
    prelude::{BASE64_STANDARD, BASE64_URL_SAFE},
};
use blindnotary_proof::*;

use crate::fixture::*;

const TOKEN: &str = "k7/Qx+9Lm&2Zp=Vw<4Rt8Ny";

fn request(target: &str, header: &str) -> String {
    format!("GET {target} HTTP/1.1\r\nHost: harbor.test\r\n{header}\r\n\r\n")
}

fn showing(name: &str, disclosure: Disclosure) -> Disclosure {
    Disclosure { show_credentials: vec![name.to_owned()], ..disclosure }
}

#[test]
fn the_borrower_must_choose_what_to_show() {
    let world = World::new();
    refused(world.page("text/plain", "x").disclose(&Disclosure::default()), Kind::Usage, "--reveal body");
    refused(Disclosure::default().check_request(GET.as_bytes()), Kind::Usage, "choose");
}

#[test]
fn values_in_the_query_are_hidden_unless_named() {
    let world = World::new();
    let request = GET.replace("/page", "/p?id=7&api%5Fkey=hush==&flag&bare-hush&note=a;hush");
    let capture = world.exchange(&request, ok("", b""));
    let target = |names: &[&str]| {
        let reveal_query = names.iter().map(|&name| name.to_owned()).collect();
        let (proof, _) = capture.disclose(&Disclosure { reveal_query, ..reveal(&["body"]) })?;
        assert_eq!(contains(&proof, "hush"), names.contains(&"api_key"));
        Ok(world.verify(&proof)?.target().replace(" hidden", ""))
    };
    assert_eq!(target(&[]).unwrap(), "/p?id=⟦1⟧&api%5Fkey=⟦6⟧&⟦4⟧&⟦9⟧&note=⟦1⟧;⟦4⟧");
    assert_eq!(target(&["id", "api_key", "flag"]).unwrap(), "/p?id=7&api%5Fkey=hush==&flag&⟦9⟧&note=⟦1⟧;⟦4⟧");
    refused::<String>(target(&["absent"]), Kind::Selector, "no value called absent");
}

#[test]
fn a_credential_that_the_page_echoes_is_refused_in_every_spelling() {
    let world = World::new();
    let in_query = "k7%2FQx%2B9Lm%262Zp%3DVw%3C4Rt8Ny";
    for (name, request, set) in [
        ("sid", request("/", &format!("Cookie: a=1; sid={TOKEN}; b=2")), String::new()),
        ("sid", request("/", &format!("Cookie: sid=\"{TOKEN}\"")), String::new()),
        ("Authorization", request("/", &format!("Authorization: Bearer {TOKEN}")), String::new()),
        ("X-Api-Key", request("/", &format!("X-Api-Key: {TOKEN}")), String::new()),
        ("token", request(&format!("/?token={in_query}"), "A: b"), String::new()),
        ("next", GET.to_owned(), format!("Set-Cookie: next={TOKEN}; Path=/\r\n")),
    ] {
        for echo in [
            TOKEN,
            in_query,
            "k7/Qx%2b9Lm%262Zp=Vw%3c4Rt8Ny",
            r"k7\/Qx+9Lm\u00262Zp\u003dVw\u003C4Rt8Ny",
            "k7&#x2F;Qx&#43;9Lm&amp;2Zp=Vw&lt;4Rt8Ny",
            r"k7\\\/Qx+9Lm&2Zp=Vw<4Rt8Ny",
        ] {
            let body = format!(r#"{{"balance":5,"debug":"{echo}"}}"#);
            let capture =
                world.exchange(&request, ok(&format!("Content-Type: text/json\r\n{set}"), body.as_bytes()));
            for disclosure in [Disclosure::body(), reveal(&["/debug"])] {
                refused(
                    capture.disclose(&disclosure),
                    Kind::Credential,
                    &format!("--show-credential {name}"),
                );
            }
            if echo == TOKEN {
                assert_eq!(world.field(&capture, "/balance").unwrap(), "5");
                assert!(world.prove(&capture, &showing(name, Disclosure::body())).is_ok());
                refused(capture.disclose(&showing("other", Disclosure::body())), Kind::Credential, name);
            }
        }
    }
}

#[test]
fn a_credential_is_found_wherever_it_would_show() {
    let world = World::new();
    let login = "0123456789abcdefXYZ";
    let cookie = format!("Cookie: sid={login}");
    let chunked = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n012345678\r\na\r\n9abcdefXYZ\r\n0\r\n\r\n";
    let mut zipped = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    std::io::Write::write_all(&mut zipped, login.repeat(9).as_bytes()).unwrap();
    let empty = ok("", b"");
    for (request, response, selector) in [
        (request(&format!("/;jsessionid={login}"), &cookie), empty.clone(), "body"),
        (request("/", &cookie), empty, "request-header:cookie"),
        (request("/", &cookie), ok(&format!("Location: /?s={login}\r\n"), b""), "header:location"),
        (request("/", &cookie), ok(&format!("ETag: \"{login}\"\r\n"), b""), "header:etag"),
        (GET.to_owned(), ok(&format!("Set-Cookie: sid={login}\r\n"), b""), "response"),
        (request("/", &cookie), chunked.to_vec(), "body"),
        (request("/", &cookie), ok("Content-Encoding: gzip\r\n", &zipped.finish().unwrap()), "body"),
    ] {
        refused(
            world.exchange(request, response).disclose(&reveal(&[selector])),
            Kind::Credential,
            "might log in as you",
        );
    }
}

#[test]
fn a_short_value_is_no_secret_and_an_ordinary_header_is_not_looked_for() {
    let world = World::new();
    let request = request(
        "/",
        "Cookie: lang=123456789012345; sid=0f1e2d3c4b5a6978\r\nUser-Agent: Mozilla/5.0 (X11; Linux)",
    );
    let capture = world.exchange(request, ok("", b"123456789012345 Mozilla/5.0 (X11; Linux)"));
    refused(
        capture.disclose(&Disclosure::body()),
        Kind::Credential,
        "your consent to show what your request has",
    );
    let agreed = Disclosure { agree: vec!["123456789012345".into()], ..Disclosure::body() };
    assert!(world.prove(&capture, &agreed).is_ok());
}

#[test]
fn the_credentials_of_a_redirected_request_stay_secret() {
    let world = World::new();
    let first = request("/start?ticket=0123456789abcdef", "A: b");
    let after =
        Disclosure::body().after_redirect(first.as_bytes(), &[b"once=fedcba9876543210; Path=/x".into()]);
    let after = after.unwrap();
    let in_path = world.exchange(request("/home/0123456789abcdef", "A: b"), ok("", b""));
    refused(in_path.disclose(&after), Kind::Credential, "ticket");
    refused(world.page("text/plain", "fedcba9876543210").disclose(&after), Kind::Credential, "once");
}

#[test]
fn a_kept_capture_remembers_the_requests_that_redirected_to_it() {
    let world = World::new();
    let first = request("/sso?ticket=0123456789abcdef", "Cookie: sid=hush");
    let earlier = Disclosure::body().after_redirect(first.as_bytes(), &[]).unwrap().earlier;
    let disclose = |path: &str, body: &str, disclosure: &Disclosure| {
        let last = world.exchange(request(path, "Cookie: sid=hush"), ok("", body.as_bytes()));
        let kept = Capture { earlier: earlier.clone(), ..last }.to_bytes();
        Capture::from_bytes(&kept).unwrap().disclose(disclosure)
    };
    for (path, body, name) in
        [("/home", "0123456789abcdef", "ticket"), ("/app/9f86d081884c7d659a2f/home", "", "path")]
    {
        refused(
            disclose(path, body, &Disclosure::body()),
            Kind::Credential,
            &format!("--show-credential {name}"),
        );
        assert!(disclose(path, body, &showing(name, Disclosure::body())).is_ok());
    }
    assert!(disclose("/home", "Ann", &Disclosure::body()).is_ok());
}

#[test]
fn a_login_that_was_sent_shows_in_no_form() {
    let world = World::new();
    for login in
        ["123e4567-e89b-12d3-a456-426614174000", "correcthorsebatterystaple", "sesame", "482913", "k7Qx9"]
    {
        let basic = format!("Authorization: Basic {}", BASE64_STANDARD.encode(format!("ann:{login}")));
        let sent = [
            ("session", request("/", &format!("Cookie: lang=en; session={login}"))),
            ("hb", request("/", &format!("Cookie: _ga=GA1.2.3456789012.1799107200; hb={login}"))),
            ("Authorization", request("/", &format!("Authorization: Bearer {login}"))),
            ("Authorization", request("/", &basic)),
            ("X-Customer", request("/", &format!("X-Customer: {login}"))),
            ("k", request(&format!("/?k={login}"), "Accept: */*")),
        ];
        let mut echoes = vec![
            login.to_owned(),
            login.bytes().map(|it| format!("\\u{it:04x}")).collect(),
            hex::encode_upper(login),
            login.bytes().map(|it| format!("{it:02x}:")).collect(),
            BASE64_STANDARD.encode(login),
        ];
        let among_others =
            ["", "a", "id", "id:"].map(|before| BASE64_URL_SAFE.encode(format!("{before}{login}|x")));
        echoes.extend(among_others.into_iter().filter(|_| login.len() > 5));
        for (name, request) in sent {
            let disclose = |echo: &str| {
                world
                    .exchange(&request, ok("", format!("Hello, {echo}!").as_bytes()))
                    .disclose(&Disclosure::body())
            };
            for echo in &echoes {
                refused(disclose(echo), Kind::Credential, &format!(" {name}"));
            }
            assert!(disclose("ann").is_ok(), "{request}");
        }
    }
}

#[test]
fn a_long_login_is_found_in_groups_and_in_the_other_encoding() {
    let world = World::new();
    let bytes = hex::decode("123e4567e89b12d3a456426614174000").unwrap();
    let request = request("/", "Cookie: hb=123e4567-e89b-12d3-a456-426614174000");
    for echo in [
        hex::encode(&bytes),
        BASE64_STANDARD.encode(&bytes),
        "123e 4567 e89b 12d3 a456 4266 1417 4000".into(),
    ] {
        let capture = world.exchange(&request, ok("", echo.as_bytes()));
        refused(capture.disclose(&Disclosure::body()), Kind::Credential, "cookie hb");
    }
}

#[test]
fn the_preview_holds_all_that_is_shown() {
    let world = World::new();
    let (_, preview) =
        world.page("text/plain", "x".repeat(100_000) + "the end").disclose(&Disclosure::body()).unwrap();
    assert!(preview.to_string().contains("xthe end"));
}

#[test]
fn a_login_in_the_path_is_a_credential_without_any_cookie() {
    let world = World::new();
    let capture = world.exchange(request("/a;jsessionid=0123456789abcdef?b=c", "A: b"), ok("", b""));
    refused(capture.disclose(&Disclosure::body()), Kind::Credential, "--show-credential path");
    let allowed = Disclosure { show_credentials: vec!["path".to_owned()], ..Disclosure::body() };
    assert!(capture.disclose(&allowed).is_ok());
}

#[test]
fn a_cookieless_session_in_the_path_is_a_credential() {
    let world = World::new();
    let disclose =
        |path| world.exchange(request(path, "Cookie: sid=hush"), ok("", b"")).disclose(&Disclosure::body());
    for path in ["/app/(S(tuucni55xfzj2xqx1mnqdg55))/a.aspx", "/(X(1)F(0123456789abcdef-_))/"] {
        refused(disclose(path), Kind::Credential, "--show-credential path");
    }
    assert!(disclose("/odata/Accounts(4711)/(X(1))").is_ok());
}

#[test]
fn a_name_releases_only_the_credentials_that_it_stands_for() {
    let world = World::new();
    let is_shown = |header: &str, name| {
        let capture = world.exchange(request("/", &format!("{header}{TOKEN}")), ok("", TOKEN.as_bytes()));
        capture.disclose(&showing(name, Disclosure::body())).is_ok()
    };
    assert!(is_shown("X-Api-Key: ", "x-api-key") && is_shown("Cookie: sid=", "Cookie"));
    assert!(!is_shown("X-Api-Key: ", "cookie") && !is_shown("Cookie: sid=", "SID"));
}

#[test]
fn a_page_that_is_escaped_without_end_is_searched_two_layers_deep() {
    let world = World::new();
    let disclose = |layers: usize| {
        let escape = |byte: u8| format!("%{}{byte:02X}", "25".repeat(layers - 1));
        let echo = String::from_iter(TOKEN.bytes().map(escape));
        let capture = world.exchange(request("/", &format!("X-Api-Key: {TOKEN}")), ok("", echo.as_bytes()));
        capture.disclose(&Disclosure::body())
    };
    refused(disclose(2), Kind::Credential, "X-Api-Key");
    assert!(disclose(5000).err().is_none_or(|error| error.reason == Some("consent")));
}

#[test]
fn a_disclosure_in_a_log_has_no_credential() {
    let first = request("/", &format!("Cookie: sid={TOKEN}"));
    let logged = format!("{:?}", Disclosure::body().after_redirect(first.as_bytes(), &[]).unwrap());
    assert!(logged.contains("[Redirected { .. }]") && !logged.contains(TOKEN), "{logged}");
}

#[test]
fn a_credential_is_found_in_a_scripts_byte_escapes() {
    let echo = br"<script>key = 'k7\x2fQx+9Lm\x262Zp=Vw\x3c4Rt8Ny'</script>";
    let capture = World::new().exchange(request("/", &format!("X-Api-Key: {TOKEN}")), ok("", echo));
    refused(capture.disclose(&Disclosure::body()), Kind::Credential, "X-Api-Key");
}

#[test]
fn a_token_in_a_hidden_request_body_is_a_credential() {
    let world = World::new();
    let exchange = |body: &str| {
        let head = request("/", &format!("Content-Length: {}", body.len())).replace("GET", "POST");
        world.exchange(head + body, ok("", TOKEN.as_bytes()))
    };
    for (name, body) in [
        ("access_token", "a=1&access%5Ftoken=k7%2FQx%2B9Lm%262Zp%3DVw%3C4Rt8Ny".to_owned()),
        ("sessionId", format!(r#"{{"query":"{{a}}","variables":{{"sessionId":"{TOKEN}"}}}}"#)),
        ("values", format!(r#"[{{"auth":{{"values":["{}"]}}}}]"#, TOKEN.replace('/', r"\/"))),
    ] {
        let capture = exchange(&body);
        refused(
            capture.disclose(&Disclosure::body()),
            Kind::Credential,
            &format!("--show-credential {name}"),
        );
        assert!(world.prove(&capture, &showing(name, Disclosure::body())).is_ok());
    }
    let unnamed = exchange(&format!(r#"{{"account":"{TOKEN}","pin":"hush"}}"#));
    refused(unnamed.disclose(&Disclosure::body()), Kind::Credential, "--show-credential account");
}

#[test]
fn a_login_that_was_sent_inside_another_value_is_found() {
    let world = World::new();
    let post = |header: &str, body: &str| {
        request("/", &format!("{header}\r\nContent-Length: {}", body.len())).replace("GET", "POST") + body
    };
    for login in ["q7Hx2LmZ9vKp4RtW8nYc3BdF", "sesame"] {
        let basic = format!("X-Login: Basic {}", BASE64_STANDARD.encode(format!("ann:{login}")));
        for (header, body) in [
            ("Cookie: _ga=GA1.2.3456789012.1799107200", "user=ann&pwd=@"),
            ("Accept: */*", "<Login><Password>@</Password><User>annlee</User></Login>"),
            ("Accept: */*", "data=%7B%22password%22:%22@%22%7D"),
            ("Accept: */*", r#"{"query":"{me(token:\"@\"){name}}"}"#),
            (r#"Authorization: Token token="@", email="annlee@example.com""#, ""),
            ("Cookie: hb=%7B%22access_token%22:%22@%22,%22user%22:%22annlee%22%7D", ""),
            (&basic, ""),
        ] {
            let header =
                header.replace("=\"@", &format!("=\"{login}")).replace("%22@", &format!("%22{login}"));
            let sent = post(&header, &body.replace('@', login));
            let disclose =
                |page: &str| world.exchange(&sent, ok("", page.as_bytes())).disclose(&Disclosure::body());
            refused(disclose(&format!("Hello, {login}")), Kind::Credential, "the proof");
            assert!(disclose("Hello, User Ann").is_ok(), "{sent}");
        }
    }
}

#[test]
fn a_setting_beside_the_login_refuses_no_page() {
    let world = World::new();
    let response = ok(
        "Content-Type: application/json\r\nContent-Language: en-US\r\nDate: x\r\n",
        br#"{"status":"open"}"#,
    );
    for (target, header) in [
        ("/", "Cookie: hb=@; locale=en-US; view=json\r\nX-Site: harbor"),
        ("/", "Cookie: bank_session=@; state=open"),
        ("/?sortKey=date", "Cookie: SESSION=@; sidebar=open"),
    ] {
        let sent = request(target, &header.replace('@', "9f86d081884c7d659a2feaa0"));
        assert_eq!(world.field(&world.exchange(sent, &response), "/status").unwrap(), "open");
    }
}

#[test]
fn a_login_is_refused_when_it_is_encoded_twice_or_hashed() {
    let world = World::new();
    let show = |echo: &str| {
        let page = ok("Content-Type: text/plain\r\n", format!("Your reference is {echo}.").as_bytes());
        let capture = world.exchange(request("/", &format!("Cookie: sid={TOKEN}")), page);
        capture.disclose(&Disclosure { will_review: true, ..Disclosure::body() })
    };
    let encodings: [fn(&str) -> String; 5] = [
        |it| hex::encode(it),
        |it| hex::encode_upper(it),
        |it| BASE64_STANDARD.encode(it),
        |it| BASE64_URL_SAFE.encode(it),
        |it| BASE64_STANDARD.encode(format!("sid={it};")),
    ];
    let twice = encodings.iter().flat_map(|inner| encodings.map(|outer| outer(&inner(TOKEN))));
    // As md5sum, sha1sum, sha256sum and sha512sum print them.
    let hashes = [
        "b7e04d87a6aa6266f1957b1d8ef6961b",
        "ab81121eb8d2736498fd10d2c4bf1da927d7118b",
        "98f69344d0d9bb84cee967284a925e4b3437a5808de89a88448a38394411df4d",
        "4d1819f7c5946018d0baae17a87a7255001bdcbb3ada6f476bdecf8a1ce485ba599b17574c56ae0786c55f085db7aff39de43087c2523ee7be370d6e7b219f6b",
    ];
    let spelled = hashes.iter().flat_map(|hash| {
        let in_base64 = BASE64_STANDARD.encode(hex::decode(hash).unwrap());
        [hash.to_uppercase(), hash[..12].to_owned(), in_base64]
    });
    // As base32 prints it, alone and after other bytes, and as basenc --base32hex does.
    let in_base32 = [
        "NM3S6ULYFM4UY3JGGJNHAPKWO46DIUTUHBHHS===",
        "onuwipllg4xvc6blhfgg2jrsljyd2vtxhq2fe5byjz4tw===",
        "ECT6MDPFA5S2MEACDKJ34MJG7LB7EF1KA9Q3GJJP",
    ];
    for echo in twice.chain(spelled).chain(in_base32.map(str::to_owned)) {
        refused(show(&echo), Kind::Credential, "--show-credential sid");
    }
    show(&String::from_iter(hashes[2].chars().rev())).unwrap();
}
