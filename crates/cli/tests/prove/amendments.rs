//! A changed page, from its proof through an officer's word to a revised template.

use std::fs;

use blindnotary_client::Template;
use blindnotary_proof::{
    Amendment, describe_change,
    template::{
        amendment::{id_of, new_key},
        shape::NewName,
    },
};
use blindnotary_trust::SecretKey;
use serde_json::{Value, json};

use crate::{
    rig::{Ran, Stage},
    template::BIND,
};

const VERIFY: [&str; 6] = ["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem"];

/// A lender whose `template.json` is signed with `offline.key`, and who also has `online.key`.
struct Office {
    stage: Stage,
    offline: SecretKey,
    online: SecretKey,
}

impl Office {
    fn new(bank: &str) -> Self {
        let mut stage = Stage::new(1, &[]);
        stage.change_bank(bank);
        let [offline, online] = ["offline.key", "online.key"].map(|name| {
            let key = SecretKey::generate();
            stage.write(name, &key.to_pem());
            key
        });
        Self { stage, offline, online }
    }

    /// Proves the holder's name under a template whose one request has these `keys`.
    fn prove(&self, path: &str, mut keys: Value) {
        keys["url"] = self.stage.bank.url(path).into();
        keys["headers"] = json!({"Cookie": "session={{session}}"});
        let template = json!({"version": 4, "holes": {"session": "random"}, "requests": [keys],
            "fields": {"holder": {"type": "name", "show": true}}});
        self.stage.write(
            "template.json",
            &Template::parse(&template.to_string()).unwrap().signed(&self.offline).to_json(),
        );
        self.prove_again();
    }

    fn prove_again(&self) {
        self.stage.prove_template(&["--var", &self.stage.login.cookie]).ok();
    }

    fn verify(&self, flags: &str, answers: &str) -> Ran {
        let flags = flags.replace("ONLINE", &self.online.public().to_string());
        let args = [&VERIFY[..], &BIND, &Vec::from_iter(flags.split_whitespace())].concat();
        self.stage.run_with_input(&args, answers)
    }

    fn standings(&self) -> Vec<Value> {
        let refusal = self.verify("--amendment template --amend-key ONLINE", "").json(1);
        refusal["changes"].as_array().unwrap().iter().map(|it| it["standing"].clone()).collect()
    }

    fn template(&self, line: &str, answers: &str) -> Ran {
        let line = format!("template {line}").replace("ONLINE", &self.online.public().to_string());
        self.stage.run_with_input(&Vec::from_iter(line.split(' ')), answers)
    }

    /// Revises the template, and returns the new one's text. The same page must then be valid with no amendment.
    fn revise(&self, answers: &str) -> String {
        self.template("revise template.json --amend-key ONLINE -o revised.json", answers).ok();
        let text = fs::read_to_string(self.stage.cluster.path("revised.json")).unwrap();
        self.stage.write("template.json", &text);
        self.prove_again();
        assert_eq!(self.verify("", "").ok()["valid"], true);
        text
    }
}

const AMENDING: &str = "--amendment template --amend-with online.key";

/// It lacks the page's `branch` and `transactions`.
fn lacking_two_keys() -> Value {
    json!({"content_type": "application/json", "json": {"name": "{holder}", "accounts": "{skip}"}})
}

#[test]
fn an_officer_accepts_changes_in_turn_and_withdraws_one() {
    let office = Office::new("--key p256");
    office.prove("/api/accounts", lacking_two_keys());
    let ran = office.verify(AMENDING, "y\nn\n");
    assert!(ran.stderr.contains("+ branch: a text or a number"), "{}", ran.stderr);
    assert_eq!(office.standings(), ["accepted", "open"]);
    assert_eq!(office.verify(AMENDING, "y\n").ok()["valid"], true);
    office.verify("--amendment template", "").refused(2, "--amend-key");

    let id = office.template("amend template.json", "").ok()["changes"][0]["id"].take();
    let withdraw = format!("amend template.json --key online.key --withdraw {}", id.as_str().unwrap());
    office.template(&withdraw, "").ok();
    assert_eq!(office.standings(), ["open", "accepted"]);
    office.template(&withdraw, "").refused(1, "no amendment has");

    // A file of 0.5.0 may have several changes.
    let both = "--ignore=/requests/0/json=branch:{value} --ignore=/requests/0/json=tier:null";
    office.template(&format!("amend template.json --key offline.key {both} -o template/both.json"), "").ok();
    assert_eq!(office.template(&withdraw, "").ok()["changes"].as_array().unwrap().len(), 2);
    assert_eq!(office.standings(), ["open", "accepted"]);

    office.verify(AMENDING, "y\n").ok();
    office.template("revise template.json --amend-key ONLINE -o revised.json", "b\n").refused(2, "no answer");
    assert!(!office.revise("b\nn\nb\n").contains("tier"));
}

#[test]
fn a_revised_outline_keeps_only_the_texts_that_are_the_banks() {
    let office = Office::new("--key p256");
    let outline = r#"<!doctype html><html lang="en"><head>{skip}</head><body><header>Harbor</header><main>
        <h1 id="name">{holder}</h1><p>{skip}</p><p>{skip}</p><p>{skip}</p><table>{skip}</table></main></body></html>"#;
    office
        .prove("/account", json!({"content_type": "text/html", "outline": Vec::from_iter(outline.lines())}));
    let ran = office.verify(AMENDING, "y\ny\n");
    assert!(ran.ok()["valid"] == true && ran.stderr.contains("+ Recent activity"), "{}", ran.stderr);
    let signed = fs::read_to_string(office.stage.cluster.path("template.json")).unwrap();
    let personal = office.revise("p\nsomething else\np\nsavings\nb\np\nRecent\nb\n");
    assert!(personal.contains("{text} activity") && personal.contains("Harbor {text}"), "{personal}");
    office.stage.write("template.json", &signed);
    let banks = office.revise("b\nb\n");
    for text in ["Recent activity", "Harbor Savings"] {
        assert_eq!([personal.contains(text), banks.contains(text)], [false, true], "{personal}\n{banks}");
    }
}

#[test]
fn a_pattern_becomes_slots_unless_they_could_hide_a_sign_or_a_debt() {
    let office = Office::new("--key p256");
    let revised = |outline: &str, list: Value, test: &str, pattern: &str| {
        let request = json!({"url": "https://bank.test/", "content_type": "text/html",
            "outline": [format!("<html>{outline}</html>")], "lists": {"rows": list}});
        let fields = json!({"sum": {"type": "amount", "like": "1234.56", test: "100"}});
        let template = json!({"version": 4, "requests": [request], "fields": fields}).to_string();
        let template = Template::parse(&template).unwrap().signed(&office.offline);
        let names =
            (0..20).map(|at| NewName { place: format!("/requests/0/outline#{at}"), name: pattern.into() });
        let name = names.rev().find(|it| describe_change(&template, it).is_ok()).unwrap();
        office.stage.write("template.json", &template.to_json());
        office.stage.write("pattern.json", &Amendment::sign(&template, [name], &office.offline).to_json());
        let ran = office.template("revise template.json --amendment pattern.json -o revised.json", "b\n");
        let text = fs::read_to_string(office.stage.cluster.path("revised.json")).unwrap();
        (ran.ok()["left_out"].as_array().unwrap().len(), text.contains(pattern.split_once(' ').unwrap().1))
    };
    let (rows, adviser) =
        ("<ul>{rows rows}<li>{sum}</li>{end}</ul>", "add <p>Adviser {text}, room {digits}</p>");
    assert_eq!(revised(rows, json!({"take": "one"}), "at_least", adviser), (0, true));
    assert_eq!(revised(rows, json!({"take": "one"}), "at_least", "taken swap {sum} in {text}"), (1, false));
    let all = json!({"take": "all", "most": 3, "least": 1, "end": {"fewer_than": 4}});
    assert_eq!(revised(rows, all, "sum_at_most", "add <p>Adviser {text}</p>"), (1, false));
}

#[test]
fn a_renewed_key_is_added_by_the_authors_own_probe() {
    let office = Office::new("--key p256 --chain wildcard --host www.harbor.test");
    let skeleton =
        json!({"name": "{holder}", "branch": "{value}", "accounts": "{skip}", "transactions": "{skip}"});
    let certificate = json!({"keys": [hex::encode([7; 32])]});
    office.prove(
        "/api/accounts",
        json!({"content_type": "application/json", "json": skeleton, "certificate": certificate}),
    );
    let change = office.verify(AMENDING, "y\n").json(1)["changes"][0].take();
    let [place, name] = ["place", "name"].map(|key| change[key].as_str().unwrap());
    office
        .template(&format!("amend template.json --key offline.key --ignore {place}={name}"), "")
        .refused(1, "--probe");
    let probe =
        format!("amend template.json --probe --cacert ca.pem --resolve {}", office.stage.bank.resolve());
    office.template(&format!("{probe} --key online.key"), "").refused(1, "only the key that signed");
    office.template(&format!("{probe} --key offline.key"), "").ok();
    assert_eq!(office.verify("--amendment template", "").ok()["valid"], true);
    assert!(office.revise("").contains(name));
}

#[test]
fn the_service_accepts_and_withdraws_changes_only_for_the_online_key() {
    let office = Office::new("--key p256");
    office.prove("/api/accounts", lacking_two_keys());
    let at = |name| office.stage.cluster.path(name);
    fs::create_dir(at("templates")).unwrap();
    fs::copy(at("template.json"), at("templates/harbor.json")).unwrap();
    let flags = format!(
        "--trust trust.json --cacert ca.pem --templates templates --amend-key {}",
        office.online.public()
    );
    let service = testbed::Verifier::start(
        env!("CARGO_BIN_EXE_blindnotary"),
        office.stage.cluster.dir(),
        flags.split(' '),
    )
    .unwrap();
    let read = |(status, body): (u16, Vec<u8>)| (status, serde_json::from_slice::<Value>(&body).unwrap());
    let verify = |more: &str| {
        let query = format!("template=harbor&bind=loan+7{more}");
        read(service.connect().unwrap().verify(&query, &fs::read(at("page.proof")).unwrap()).unwrap())
    };
    let amend = |method: &str, more: &str, key: &SecretKey, body: &Value| {
        let bearer = key.to_pem().lines().filter(|it| !it.starts_with('-')).collect::<String>();
        let head = format!(
            "{method} /v1/amendments?template=harbor{more} HTTP/1.1\r\nAuthorization: Bearer {bearer}\r\n"
        );
        read(service.connect().unwrap().send(&head, body.to_string().as_bytes()).unwrap())
    };

    let changes = verify("").1["changes"].take();
    for key in [&SecretKey::generate(), &office.offline] {
        assert_eq!(amend("POST", "", key, &changes[0]).0, 401);
    }
    let key = json!({"place": "/requests/0/certificate/keys", "name": hex::encode([7; 32])});
    assert_eq!(amend("POST", "", &office.online, &key).0, 400);
    for (index, status) in [(0, 422), (1, 200)] {
        assert_eq!(amend("POST", "", &office.online, &changes[index]).0, 200);
        assert_eq!(verify("").0, status);
    }
    assert_eq!(verify("&arrived=2001-01-01T00:00:00Z").1["reason"], "clock");
    assert_eq!(verify("&arrived=yesterday").0, 400);
    let id = format!("&id={}", changes[0]["id"].as_str().unwrap());
    assert_eq!(amend("DELETE", &id, &office.online, &Value::Null).1["changes"][0]["id"], changes[1]["id"]);
    assert_eq!(verify("").1["changes"][0]["standing"], "open");
}

#[test]
fn a_word_that_is_called_personal_enters_no_revised_template() {
    let office = Office::new("--key p256");
    let request = json!({"url": "https://bank.test/", "content_type": "text/html",
        "outline": ["<html><h1>Hello {holder}</h1><p>Balance: {sum}</p><hr></html>"]});
    let fields = json!({"holder": {"type": "name", "show": true}, "sum": {"type": "amount", "like": "1234.56", "at_least": "1"}});
    let template = json!({"version": 4, "requests": [request], "fields": fields}).to_string();
    let template = Template::parse(&template).unwrap().signed(&office.offline);
    office.stage.write("template.json", &template.to_json());
    let revise = |edits: &[&str], answers: &str| {
        let last_place = |edit: &&str| {
            let names = (0..12)
                .map(|at| NewName { place: format!("/requests/0/outline#{at}"), name: edit.to_string() });
            names.rev().find(|it| describe_change(&template, it).is_ok()).unwrap()
        };
        let amendment = Amendment::sign(&template, edits.iter().map(last_place), &office.offline);
        office.stage.write("edits.json", &amendment.to_json());
        office.template("revise template.json --amendment edits.json -o revised.json", answers)
    };
    let photo = r#"add <div style="background:url(/rita.roe.jpg)">Shared with Rita Roe</div>"#;
    for (edit, left_out) in
        [(photo, 0), ("swap Shared with Rita Roe: {sum}", 1), ("swap Rita Roe's deputy: {holder}", 1)]
    {
        let ran = revise(&[edit], "p\nRita Roe\nb\n");
        assert_eq!(ran.ok()["left_out"].as_array().unwrap().len(), left_out, "{edit}");
        let text = fs::read_to_string(office.stage.cluster.path("revised.json")).unwrap();
        assert!(
            !text.to_lowercase().contains("rita") && text.contains("Shared with {text}") == (left_out == 0),
            "{text}"
        );
    }
    revise(&[photo, "add <b>Ask Rita</b>"], "p\nRita Roe\nb\nb\n").refused(1, "personal");
}

#[test]
fn withdrawals_sign_nothing_and_do_not_undo_each_other() {
    let office = Office::new("--key p256");
    office.prove("/api/accounts", lacking_two_keys());
    let template =
        Template::parse(&fs::read_to_string(office.stage.cluster.path("template.json")).unwrap()).unwrap();
    let of_json = |name: &str| NewName { place: "/requests/0/json".into(), name: name.into() };
    let needed = ["branch:{value}", "transactions:{skip}"].map(of_json);
    let spare = Vec::from_iter((0..6).map(|it| of_json(&format!("k{it}:null"))));
    let store = |names: Vec<NewName>, key: &SecretKey| {
        fs::create_dir_all(office.stage.cluster.path("template")).unwrap();
        office.stage.write("template/all.json", &Amendment::sign(&template, names, key).to_json());
    };
    let withdraw = |name: &NewName| {
        office.template(&format!("amend template.json --key offline.key --withdraw {}", id_of(name)), "").ok()
    };

    store([&needed[..], &spare].concat(), &SecretKey::generate());
    withdraw(&spare[0]);
    office.verify("--amendment template --amend-key ONLINE", "").refused(2, "--amend-key");

    store([&needed[..], &spare, &[new_key(0, &[7; 32])]].concat(), &office.offline);
    std::thread::scope(|scope| spare.iter().for_each(|name| _ = scope.spawn(|| withdraw(name))));
    assert_eq!(office.verify("--amendment template", "").ok()["valid"], true);
    assert_eq!(withdraw(&needed[0])["changes"].as_array().unwrap().len(), 2);
    assert_eq!(office.standings(), ["open", "accepted"]);
}
