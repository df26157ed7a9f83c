//! Nothing that leaves the borrower depends on the bytes of a page that repeat a secret.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::Pages;

/// A cookie that is no login, and more like one than any of [`FORMS`].
const TRACKER: &str = "Hq7Wd2Ls9Xb4Nc6Vm1Kp8Tz3Yf5Gj0Ru7Ew2Qa9S";
/// The forms of logins: `#` is a letter or digit, `x` a digit of hex, `n` a digit, `c` a consonant and `v` a vowel.
const FORMS: [&str; 9] = [
    "##################Q7z",
    "xxxxxxxx-xxxxxxxx-xxxxxxxx-xxxxxxa7",
    "7xxxxxxa-xxxx-xxxx-xxxx-xxxxxxxxxxxx",
    "7##z5##Q3#",
    "7cvcvc/Qcvcv/cvcvc",
    "cvcvc7-cvcvcv-cvcvcvc",
    "cvcvcvcvc",
    "7nnnnnnnn",
    "7nnnnn-8nnnnnn",
];

fn login(form: &str, random: &mut StdRng) -> String {
    let draw = |mark: char| {
        let alphabet: &[u8] = match mark {
            '#' => return random.sample(rand::distr::Alphanumeric).into(),
            'x' => b"0123456789abcdef",
            'n' => b"0123456789",
            'c' => b"bdfgklmnprst",
            'v' => b"aeiou",
            _ => return mark,
        };
        char::from(*alphabet.choose(random).unwrap())
    };
    form.chars().map(draw).collect()
}

/// All that anyone but the borrower and the bank learns. `bank` answers each request, given its index and its text.
fn observed(
    template: &Template,
    mut values: Values,
    no_secrets: &[String],
    bank: impl Fn(usize, &str) -> String,
) -> String {
    let mut pages = Pages::new(template).unwrap().showing(no_secrets).for_login(&values);
    let mut lengths = Vec::new();
    let fetched = (0..template.requests().len()).try_for_each(|index| {
        let sent = template.fill(index, &values)?;
        lengths.push(sent.len());
        pages.add(&[index], &sent, (bank(index, str::from_utf8(&sent).unwrap()).as_bytes(), true))?;
        pages.learn(&[index], &mut values)
    });
    let outcome = fetched.and_then(|()| pages.meet_veiled(BTreeSet::new())).map(|met| {
        let problems = pages.trial(None).problems;
        if !problems.is_empty() {
            return format!("{problems:?}");
        }
        // The proof's readers have no veil.
        let shape = template.shape().unwrap().ignoring(&met.ignored).unwrap();
        let all = Vec::from_iter((0..lengths.len()).map(|index| Vec::from_iter(pages.get(index))));
        let is_provable = shape.read(&all, &met.picks).is_ok();
        let fields =
            Vec::from_iter(shape.fields().filter(|it| it.show).map(|it| met.fields[&it.name].clone()));
        let holes =
            Vec::from_iter(template.holes().iter().filter(|it| it.shown).map(|it| values.get(&it.name)));
        format!("proved {:?}", (is_provable, fields, holes, met.ignored))
    });
    format!("{lengths:?} {outcome:?}")
}

/// Writes templates whose author knows one login, and aims them at it.
struct Author<'a> {
    random: &'a mut StdRng,
    known: &'a str,
    fields: Value,
}

impl Author<'_> {
    fn one_of<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(self.random).unwrap().clone()
    }

    /// A new field that `text` fits.
    fn field(&mut self, text: &str) -> String {
        let start = &text[..1];
        let field = self.one_of(&[
            json!({"type": "id"}),
            json!({"type": "id", "pattern": "[0-9A-Za-z]+"}),
            json!({"type": "id", "pattern": "[0-9A-Za-z]+", "show": true}),
            json!({"type": "id", "pattern": format!("{start}[!-~]+")}),
            json!({"type": "text", "show": true}),
            json!({"type": "word", "take": [format!("{start}*")]}),
            json!({"type": "amount", "like": "1234", "at_least": "750000000"}),
        ]);
        let name = format!("f{}", self.random.random_range(100..1000));
        self.fields[&name] = field;
        format!("{{{name}}}")
    }

    /// A guess at some letters of `word`, a field, or a free part.
    fn word(&mut self, word: &str) -> String {
        let at = self.random.random_range(0..word.len());
        match self.random.random_range(0..8) {
            0 => format!("{}{{any}}", &word[..1]),
            1 => format!("{{any}}{}{{any}}", &word[at..=at]),
            2 => format!("{}{}", &word[..1], self.field(&word[1..])),
            3 | 4 => "{any}".to_owned(),
            _ => self.field(word),
        }
    }

    /// A text of markup for the login, whose words the page parts with `joint`.
    fn text(&mut self, joint: &str) -> String {
        match joint.len() == 1 && self.random.random_bool(0.4) {
            true => self.word(self.known),
            false => Vec::from_iter(words(self.known).map(|word| self.word(word))).join(joint),
        }
    }

    /// The keys of the first request, and its page: its type, its body around the login, and what parts the login's words.
    fn first_page(&mut self) -> (Value, [&'static str; 3]) {
        let markup = |row: String| json!({"markup": [{"row": row}, {"row": "<u>{owner}</u>"}]});
        let of_json = |a: Value| json!({"json": {"a": a, "of": "{owner}"}});
        let (html, json, guess) = ("text/html", "application/json", format!("{}*", &self.known[..2]));
        match self.random.random_range(0..8) {
            0 => (markup(format!("<p>{}</p>", self.text("-"))), [html, "<p>@</p>", "-"]),
            1 => (markup(format!("<input value='{}'>", self.text("-"))), [html, "<input value='@'>", "-"]),
            2 => {
                let row = format!("<p><i>{}</i></p>", self.text("</i><i>"));
                (markup(row), [html, "<p><i>@</i></p>", "</i><i>"])
            }
            3 => (of_json(self.field(self.known).into()), [json, r#""@""#, "-"]),
            4 => (
                of_json(words(self.known).map(|word| self.field(word)).collect()),
                [json, r#"["@"]"#, r#"",""#],
            ),
            5 => {
                let mut keys = of_json(json!([["{kind}"]]));
                keys["lists"] = json!({"/a": {"take": "all", "most": 2, "end": {"fewer_than": 5}}});
                self.fields["kind"] = json!({"type": "word", "take": ["+"], "skip": [guess]});
                (keys, [json, r#"[["@"]]"#, "-"])
            }
            6 => {
                let mut keys = of_json(json!([[self.known, self.field("1")]]));
                keys["lists"] = json!({"/a": {"take": "all", "most": 2, "end": {"fewer_than": 5}}});
                (keys, [json, "[]", "-"])
            }
            _ => {
                let mut keys = of_json("{any}".into());
                keys["head"] = json!({"X-Echo": [guess]});
                (keys, [json, "1", "-"])
            }
        }
    }

    /// A template of two requests, and its first page. The second may send a field of the first, and show its echo.
    fn template(mut self, has_tracker: bool) -> (Value, [&'static str; 3]) {
        let (mut first, page) = self.first_page();
        first["url"] = "https://harbor.test/".into();
        first["content_type"] = page[0].into();
        let fields = self.fields.as_object().unwrap().iter();
        let ids = Vec::from_iter(fields.filter(|(_, it)| it["type"] == "id").map(|(name, _)| name.clone()));
        let passed = self.one_of(&ids);
        let mut second = json!({"url": "https://harbor.test/more?q=none", "no_uploads": true,
            "content_type": "application/json", "json": {"q": "{echo}", "of": "{owner}"}});
        let mut holes = json!({});
        if passed != "owner" {
            second["url"] = format!("https://harbor.test/more?q={{{{{passed}}}}}").into();
            holes[passed] = json!({"shown": self.random.random_bool(0.3)});
        }
        self.fields["echo"] = json!({"type": "text", "show": true});
        let mut requests = [first, second];
        let sender = &mut requests[usize::from(self.random.random_bool(0.2))];
        sender["headers"] =
            json!({"Cookie": if has_tracker { "sid={{sid}}; t={{t}}" } else { "sid={{sid}}" }});
        if !has_tracker && self.random.random_bool(0.4) {
            sender["headers"] = json!({});
            sender["optional_cookies"] = json!(["sid"]);
        }
        (
            json!({"version": 3, "link": "owner", "holes": holes, "requests": requests, "fields": self.fields}),
            page,
        )
    }
}

fn words(login: &str) -> impl Iterator<Item = &str> {
    login.split(['-', '/'])
}

#[test]
fn two_logins_of_equal_length_fare_alike_under_generated_templates() {
    let mut random = StdRng::seed_from_u64(56);
    let (mut tried, mut proved, mut told_apart) = (0, 0, 0);
    while tried < 600 {
        let form = *FORMS.choose(&mut random).unwrap();
        let logins = [login(form, &mut random), login(form, &mut random)];
        let has_tracker = random.random_bool(0.5);
        let fields = json!({"owner": {"type": "id", "pattern": "[0-9]+"}});
        let author = Author { random: &mut random, known: &logins[0], fields };
        let (text, [content_type, body, joint]) = author.template(has_tracker);
        let Ok(template) = Template::parse(&text.to_string()) else { continue };
        let outcome = |login: &str, no_secrets: &[String]| {
            let mut values = Values::default();
            values.set("sid", login);
            values.set("t", TRACKER);
            values.offer_cookie("harbor.test", "sid", login);
            let body = body.replace('@', &Vec::from_iter(words(login)).join(joint));
            let body = match content_type {
                "text/html" => format!("{body}<u>17</u></html>"),
                _ => format!(r#"{{"a":{body},"of":17}}"#),
            };
            let head = format!("Content-Type: {content_type}\r\nX-Echo: {login}\r\n");
            observed(&template, values, no_secrets, |index, request| match index {
                0 => String::from_utf8(ok(&head, body.as_bytes())).unwrap(),
                _ => page(&json!({"q": request.split(['=', ' ']).nth(2), "of": 17}).to_string()),
            })
        };
        let [known, other] = logins.each_ref().map(|login| outcome(login, &[]));
        assert_eq!(known, other, "{logins:?} under {text}");
        let unveiled = logins.each_ref().map(|login| outcome(login, &["sid".to_owned()]));
        tried += 1;
        proved += usize::from(known.contains("proved"));
        told_apart += usize::from(unveiled[0] != unveiled[1]);
    }
    assert!(proved > 50 && told_apart > 150, "{proved} were proved, and {told_apart} aimed at the login");
}

#[test]
fn two_holes_for_one_login_do_not_make_it_the_pages_own() {
    let asking = |name: &str| {
        json!({"url": format!("https://harbor.test/{name}?t={{{{{name}}}}}"), "no_uploads": true,
            "content_type": "application/json", "json": {"a": format!("{{{name}}}"), "of": "{owner}"}})
    };
    let template = json!({"version": 3, "link": "owner", "requests": [asking("one"), asking("two")],
        "fields": {"one": {"type": "id"}, "two": {"type": "id", "pattern": "Z[A-Za-z0-9]+"},
            "owner": {"type": "id", "pattern": "[0-9]+"}}});
    let template = Template::parse(&template.to_string()).unwrap();
    let [right, wrong] = [TOKEN, &TOKEN.replace('Z', "Y")].map(|token| {
        let mut values = Values::default();
        values.set("one", token);
        values.set("two", token);
        observed(&template, values, &[], |_, _| page(&json!({"a": token, "of": 17}).to_string()))
    });
    assert_eq!(right, wrong);
}

#[test]
fn a_login_that_the_bank_encodes_twice_is_not_shown() {
    let mut loan = Loan::new(&funds());
    let mut is_proved = |name: String| loan.only(&page(&FUNDED.replace("Archer", &name))).proof().is_ok();
    assert!(!is_proved(hex::encode(TOKEN)));
    assert!(!is_proved(hex::encode(hex::encode(TOKEN))), "the proof has the login");
    assert!(is_proved(hex::encode(hex::encode("Another text of a page"))));
}

#[test]
fn one_sessions_page_shows_no_login_of_another() {
    const RENEWED: &str = "Vb8Nq2Lx7Hs4Kd9Wm3Tz";
    let slots = json!({"of": "{owner}", "echo": "{any}"});
    let mut first = request("/me", slots.clone());
    first["headers"] = json!({});
    let requests = [first, request("/a", slots.clone()), request("/b", slots)];
    let fields = json!({"owner": {"type": "id", "pattern": "[0-9]+"}});
    let template = json!({"version": 3, "link": "owner", "requests": requests, "fields": fields});
    for (echo, is_login) in [(TOKEN, true), (RENEWED, true), ("Pw5Rt8Yc2Mj6Gf9Ln4Qs", false)] {
        let body = json!({"of": 17, "echo": echo}).to_string();
        let later = page(&body) + &page_with(&format!("Set-Cookie: sid={RENEWED}\r\n"), &body);
        let all = Loan::new(&template).fetch(&[0], &page(&body)).fetch(&[1, 2], &later).capture();
        // The same, if the later session's attestation never came.
        let recorded = |(at, it): (usize, &Capture)| crate::Recorded {
            group: all.groups[at].clone(),
            recording: it.recording.clone(),
            attestation: (at == 0).then(|| it.attestation.clone()),
        };
        let sessions = all.captures.iter().enumerate().map(recorded).collect();
        let unfinished =
            crate::Unfinished { template: Some(all.template.clone()), earlier: Vec::new(), sessions };
        let Some(Kept::Template(attested)) = unfinished.attested() else { panic!("another kind") };
        for capture in [&all, &attested] {
            let whole = crate::Disclosure { will_review: true, ..crate::Disclosure::body() };
            let refusal = capture.only_session(0).unwrap().disclose(&whole).err();
            assert_eq!(refusal.map(|it| it.kind), is_login.then_some(Kind::Credential), "{echo}");
        }
    }
}

#[test]
#[should_panic(expected = "it needs no consent")]
fn known_issue_a_token_of_fifteen_characters_is_no_code() {
    assert_eq!(crate::Class::of(&TOKEN[..16]), crate::Class::Token);
    assert_eq!(crate::Class::of(&TOKEN[..15]), crate::Class::Token, "it needs no consent");
}

#[test]
fn a_borrower_whose_cookies_hold_settings_or_their_name_gets_a_proof() {
    let skeleton = json!({"name": "{holder}", "lang": "{lang}", "currency": "USD", "page": 1,
        "view": "checking", "balance": "{funds}"});
    let fields = json!({"holder": {"type": "name", "show": true}, "lang": {"type": "word", "take": ["en"]},
        "funds": {"type": "amount", "like": "1,234.56", "at_least": "5000"}});
    let body = json!({"name": "Alexandra van McArcher", "lang": "en", "currency": "USD", "page": 1,
        "view": "checking", "balance": "8,100.50"});
    let [mut in_hole, mut optional] = [("s={{token}}; c={{c}}", json!([])), ("s={{token}}", json!(["c"]))]
        .map(|(cookies, optional)| {
            let mut request = request("/me", skeleton.clone());
            request["headers"] = json!({"Cookie": cookies});
            request["optional_cookies"] = optional;
            Loan::new(&json!({"version": 3, "requests": [request], "fields": fields}))
        });
    for value in ["en", "USD", "1", "100", "checking", "Alexandra", "Alexandra%20van%20McArcher"] {
        for loan in [&mut in_hole, &mut optional] {
            loan.values.set("c", value);
            loan.values.offer_cookie("harbor.test", "c", value);
            let proved =
                loan.only(&page_with(&format!("Set-Cookie: c={value}\r\n"), &body.to_string())).prove();
            assert!(proved.as_ref().is_ok_and(Verified::is_valid), "{value}: {:?}", proved.err());
        }
    }
}

#[test]
fn a_template_cannot_guess_a_whole_word_of_a_cookie_beside_a_random_one() {
    let request = json!({"url": "https://harbor.test/", "headers": {"Cookie": "sid={{sid}}; t={{t}}"},
        "content_type": "text/html", "markup": [{"row": "<p>zebra-{it}</p>"}]});
    let template = json!({"version": 3, "requests": [request], "fields": {"it": {"type": "id"}}});
    let template = Template::parse(&template.to_string()).unwrap();
    let fare_alike = |beside: &str| {
        let [right, wrong] = ["zebra-horse", "yacht-horse"].map(|login| {
            let mut values = Values::default();
            values.set("sid", login);
            values.set("t", beside);
            observed(&template, values, &[], |_, _| known_issues::html("", &format!("<p>{login}</p>")))
        });
        right == wrong
    };
    assert!(fare_alike("en-US"));
    assert!(fare_alike(TRACKER), "the guess is confirmed");
}

const UUID: &str = "5d1f83b7-2c94-4a6e-9b30-c48e17d5a2f6";

/// A request for a page that has the link and these `rows`.
fn for_rows(target: &str, rows: &[&str]) -> Value {
    let rows = Vec::from_iter(["<u>{owner}</u>"].iter().chain(rows).map(|row| json!({"row": row})));
    json!({"url": format!("https://harbor.test{target}"), "no_uploads": true, "content_type": "text/html",
        "markup": rows})
}

/// What is observed of a template that shows the field `piece`, with these `values` and each request's page.
fn showing_a_piece(mut template: Value, ids: &[&str], values: &[(&str, &str)], pages: &[String]) -> String {
    template["version"] = 3.into();
    template["link"] = "owner".into();
    template["fields"] = json!({"owner": {"type": "id", "pattern": "[0-9]+"},
        "piece": {"type": "id", "pattern": "[0-9A-Za-z]+", "show": true}});
    ids.iter().for_each(|&id| template["fields"][id] = json!({"type": "id"}));
    let template = Template::parse(&template.to_string()).unwrap();
    let mut login = Values::default();
    values.iter().for_each(|(name, value)| login.set(name, value));
    observed(&template, login, &[], |index, _| known_issues::html("", &format!("<u>17</u>{}", pages[index])))
}

#[track_caller]
fn assert_veiled(outcome: &str) {
    assert!(outcome.contains("the value of the hole t,"), "the login isn't veiled: {outcome}");
}

#[track_caller]
fn assert_proved(outcome: &str) {
    assert!(outcome.contains("proved (true"), "{outcome}");
}

#[test]
fn an_echo_of_a_text_with_the_login_does_not_make_it_the_pages_own() {
    let requests = [
        for_rows("/me?t={{t}}", &["<b>{file}</b>", "<i>{t}</i>"]),
        for_rows("/help?q={{file}}", &["<p>{piece}-{any}</p>"]),
    ];
    let outcome = |file: &str, echo: &str| {
        let pages = [format!("<b>{file}</b><i>{UUID}</i>"), format!("<p>{echo}</p>")];
        showing_a_piece(json!({"requests": requests}), &["file", "t"], &[("t", UUID)], &pages)
    };
    for file in [format!("{UUID}.pdf"), hex::encode(UUID)] {
        assert_veiled(&outcome(&file, UUID));
        assert_proved(&outcome(&file, "2026-12"));
    }
}

/// For a page that prints `text`, under a `login` in its URL that the template may call public or name a field after.
fn with_login_in_url(login: &str, (is_public, is_field): (bool, bool), cookie: &str, text: &str) -> String {
    let rows = ["<p>{piece}-{any}</p>", "<i>{t}</i>"];
    let mut request = for_rows("/me?t={{t}}", &rows[..=usize::from(is_field)]);
    request["headers"] = json!({"Cookie": "c={{c}}"});
    let holes = if is_public { json!({"t": "public"}) } else { json!({}) };
    let template = json!({"requests": [request], "holes": holes});
    let page = format!("<p>{text}</p><i>{login}</i>");
    showing_a_piece(template, &["t"][..usize::from(is_field)], &[("t", login), ("c", cookie)], &[page])
}

#[test]
fn a_login_in_the_url_is_veiled_whatever_the_template_calls_it() {
    for (login, cookie) in
        [("k3X9v-7m2Qa4", "en-US"), (UUID, "en-US"), ("k3X9v-7m2Qa4", TRACKER), (UUID, TRACKER)]
    {
        for claims in [(false, false), (true, false), (false, true), (true, true)] {
            assert_veiled(&with_login_in_url(login, claims, cookie, login));
            assert_proved(&with_login_in_url(login, claims, cookie, "2026-12"));
        }
    }
}

#[test]
fn a_random_id_that_a_page_gives_unasked_may_be_sent_on_and_shown() {
    let mut requests = [
        request("/", json!({"a": "{account}", "of": "{owner}"})),
        request("/a/{{account}}", json!({"of": "{owner}"})),
    ];
    requests[1]["no_uploads"] = true.into();
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner", "requests": requests,
        "holes": {"account": {"shown": true}},
        "fields": {"account": {"type": "id", "show": true}, "owner": {"type": "id", "pattern": "[0-9]+"}}}));
    loan.values.set("account", UUID);
    loan.fetch(&[0], &page(&json!({"a": UUID, "of": 17}).to_string())).fetch(&[1], &page(r#"{"of":17}"#));
    loan.assert_valid();
}

#[test]
fn only_consent_uncovers_a_cookie_of_words_and_only_beside_a_random_login() {
    let loan = |login: &str, view: &str, text: &str| {
        let request = json!({"url": "https://harbor.test/", "headers": {"Cookie": "sid={{sid}}"},
            "optional_cookies": ["view", "lang", "theme"],
            "content_type": "text/html", "markup": [{"row": "<p>zebra-{it}</p>"}]});
        let mut loan =
            Loan::new(&json!({"version": 3, "requests": [request], "fields": {"it": {"type": "id"}}}));
        loan.values.set("sid", login);
        for (name, value) in [("view", view), ("lang", "en"), ("theme", "dark")] {
            loan.values.offer_cookie("harbor.test", name, value);
        }
        loan.only(&known_issues::html("", &format!("<html lang=en class=dark><p>{text}</p></html>")));
        loan
    };
    let asked = |loan: Loan| {
        let (_, contents) = loan.disclose(&reviewed())?;
        let sent = contents.needs_consent().iter().filter(|it| it.kind == crate::ConsentKind::Sent);
        Ok::<_, crate::Error>(Vec::from_iter(sent.map(|it| it.text.clone())))
    };
    assert_eq!(asked(loan(TRACKER, "list", "zebra-7")).unwrap(), [""; 0]);
    assert_eq!(asked(loan("swordfish", "list", "zebra-7")).unwrap(), [""; 0]);
    assert!(asked(loan(TRACKER, "zebra", "zebra-7")).unwrap().contains(&"zebra".to_owned()));
    let errors = [loan("swordfish", "zebra", "zebra-7"), loan(TRACKER, "yacht", "yacht-7")].map(asked);
    let [unconsentable, wrong] = errors.map(|it| format!("{:?}", it.unwrap_err()));
    assert_eq!(unconsentable, wrong);
}

/// For a page that prints `text`, and a template that shows what it has before its first hyphen.
fn with_cookie(cookie: &str, text: &str) -> String {
    let mut request = for_rows("/me", &["<p>{piece}-{any}</p>"]);
    request["headers"] = json!({"Cookie": "t={{t}}"});
    showing_a_piece(json!({"requests": [request]}), &[], &[("t", cookie)], &[format!("<p>{text}</p>")])
}

#[test]
fn a_login_is_veiled_whatever_mark_a_page_wraps_it_with() {
    for mark in ["&shy;", "&nbsp;", "&#8203;", "\u{ad}", "\u{200b}", "\u{2011}", "\u{feff}", "·"] {
        let wrapped = UUID.replace("17d5", "17-d5").replace('-', &format!("-{mark}"));
        assert_veiled(&with_cookie(UUID, &wrapped));
        assert_proved(&with_cookie(TRACKER, &wrapped));
    }
}

#[test]
fn a_token_in_a_cookie_of_encoded_json_is_veiled() {
    use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};

    let json = json!({"name": "Ann-Marie", "token": UUID}).to_string();
    let in_base64 = BASE64_URL_SAFE_NO_PAD.encode(&json);
    for cookie in [&in_base64, &hex::encode(&json)] {
        assert_veiled(&with_cookie(cookie, UUID));
        assert_proved(&with_cookie(cookie, "Ann-Marie"));
    }
    assert_proved(&with_cookie(&format!("eyJhbGciOiJIUzI1NiJ9.{in_base64}.{TRACKER}"), UUID));
}

#[test]
fn a_cookie_from_outside_the_proof_is_searched_for_only_once() {
    let template = Loan::new(&funds()).template;
    let mut pages = Pages::new(&template).unwrap();
    let earlier = crate::Redirected::of_responses(format!("Set-Cookie: s={TOKEN}\r\n").as_bytes());
    let [once, twice] = [(); 2].map(|()| {
        pages.add_earlier(&earlier);
        pages.secrets.kept(&[]).len()
    });
    assert!(once > 0 && once == twice, "{once}, then {twice}");
}
