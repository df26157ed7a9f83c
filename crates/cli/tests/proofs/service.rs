//! `verify --serve`, as a lender's program uses it.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
};

use blindnotary_trust::Scope;
use serde_json::{Value, json};
use tempfile::TempDir;
use testbed::Verifier;

use crate::{Desk, World, rig};

const STORED: &str = "--trust trust.json --cacert ca.pem --allow-v2-template --allow-open-template";
const LIST: &str = "template=list&bind=loan+7";

/// Two stored proofs, with their templates in the folder `templates`. Only `list` is valid.
fn stored() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/v4-neighbours");
    testbed::copy_folder(&samples, dir.path()).unwrap();
    fs::create_dir(dir.path().join("templates")).unwrap();
    for name in ["list.json", "funds.json"] {
        fs::copy(samples.join(name), dir.path().join("templates").join(name)).unwrap();
    }
    dir
}

fn serve(dir: &TempDir, flags: &str) -> Verifier {
    Verifier::start(rig::BINARY, dir.path(), flags.split_whitespace()).unwrap()
}

fn read(dir: &TempDir, name: &str) -> Vec<u8> {
    fs::read(dir.path().join(name)).unwrap()
}

fn post(service: &Verifier, query: &str, proof: &[u8]) -> (u16, Value) {
    let (status, body) = service.connect().unwrap().verify(query, proof).unwrap();
    let answer: Value = serde_json::from_slice(&body).unwrap();
    assert_eq!(answer["valid"], status == 200, "{answer}");
    (status, answer)
}

fn get(service: &Verifier, path: &str) -> String {
    let patience = std::time::Duration::from_secs(300);
    String::from_utf8(testbed::http_get(service.addr(), path, patience).unwrap()).unwrap()
}

/// A request that the service has admitted, and whose body is still to be sent.
fn admitted(service: &Verifier, framing: &str) -> TcpStream {
    let mut socket = TcpStream::connect(service.addr()).unwrap();
    let headers = format!("Host: lender\r\nConnection: close\r\nExpect: 100-continue\r\n{framing}");
    write!(socket, "POST /v1/verify?{LIST} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    let mut interim = [0; 25];
    socket.read_exact(&mut interim).unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100 Continue\r\n\r\n");
    socket
}

fn finish(mut socket: TcpStream, body: &[u8]) -> String {
    socket.write_all(body).unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    String::from_utf8_lossy(&status[9..]).into_owned()
}

#[test]
fn each_answer_is_the_commands_own() {
    let dir = stored();
    let service = serve(&dir, &format!("{STORED} --templates templates"));
    assert!(service.addr().ip().is_loopback());
    let mut altered = read(&dir, "list.proof");
    altered[100_000] ^= 1;
    fs::write(dir.path().join("altered.proof"), altered).unwrap();
    for (proof, template, bind, status) in [
        ("list.proof", "list", "loan 7", 200),
        ("funds.proof", "funds", "loan 7", 422),
        ("funds.proof", "list", "loan 7", 422),
        ("list.proof", "list", "loan 8", 422),
        ("altered.proof", "list", "loan 7", 422),
        ("ca.pem", "list", "loan 7", 422),
    ] {
        let line = format!("verify {proof} {STORED} --json --template {template}.json --bind");
        let printed =
            rig::Ran::new(&dir, &Vec::from_iter(line.split(' ').chain([bind])), "").lines().remove(0);
        let query = format!("template={template}&bind={}", bind.replace(' ', "%20"));
        assert_eq!(post(&service, &query, &read(&dir, proof)), (status, printed), "{line}");
    }
    let metrics = get(&service, "/metrics");
    for line in [
        "answers_total{outcome=\"valid\"} 1",
        "answers_total{outcome=\"policy\"} 3",
        "answer_seconds_count 6",
    ] {
        assert!(metrics.contains(&format!("blindnotary_verify_{line}\n")), "{metrics}");
    }
}

#[test]
fn a_wrong_query_is_named_and_reaches_no_other_file() {
    let dir = stored();
    let service = serve(&dir, &format!("{STORED} --templates templates"));
    for (query, status, words) in [
        ("template=list", 400, "give its reference"),
        ("template=list&bind=+", 400, "is empty"),
        ("template=list&bind=%ff", 400, "isn't UTF-8"),
        ("bind=loan+7", 400, "name the template"),
        ("template=list&bind=loan+8&bind=loan+7", 400, "bind twice"),
        ("template=list&bind=loan+7&max_age=1m", 400, "max_age"),
        ("template=list&bind=loan+7&value=least", 400, "NAME=TEXT"),
        ("template=list&bind=loan+7&value=least=1", 400, "least"),
        ("template=../list&bind=loan+7", 404, "no template"),
    ] {
        let (got, answer) = post(&service, query, &read(&dir, "list.proof"));
        assert!(got == status && answer["error"]["message"].to_string().contains(words), "{query}: {answer}");
    }
}

#[test]
fn a_templates_values_are_the_requests_own() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/v3-totals");
    let flags = format!("{STORED} --allow-v1-template --template template.json");
    let service = Verifier::start(rig::BINARY, &dir, flags.split(' ')).unwrap();
    let proof = fs::read(dir.join("page.proof")).unwrap();
    let status = |least| post(&service, &format!("bind=l&value=least%3D{least}"), &proof).0;
    assert_eq!([5000, 6000, 5000].map(status), [200, 422, 200]);

    let unfilled = tempfile::tempdir().unwrap();
    testbed::copy_folder(&dir, unfilled.path()).unwrap();
    let template = fs::read_to_string(dir.join("template.json")).unwrap();
    fs::write(unfilled.path().join("template.json"), template.replace(r#""values": {"least": "5000"},"#, ""))
        .unwrap();
    let (status, answer) = post(&serve(&unfilled, &flags), "bind=l", &proof);
    assert_eq!((status, &answer["error"]["party"]), (400, &json!("local")), "{answer}");
}

#[test]
fn a_new_connection_takes_the_place_of_the_longest_idle() {
    blindnotary_net::raise_open_file_limit();
    let dir = stored();
    let service = serve(&dir, &format!("{STORED} --templates templates"));
    let proof = read(&dir, "list.proof");
    let under_way = admitted(&service, &format!("Content-Length: {}", proof.len()));
    let mut stalled = TcpStream::connect(service.addr()).unwrap();
    stalled.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    stalled.write_all(b"POST /v1").unwrap();
    let mut pool = Vec::from_iter((2..1024).map(|_| {
        let mut connection = service.connect().unwrap();
        assert_eq!(connection.verify("", b"").unwrap().0, 400);
        connection
    }));
    let mut first = service.connect().unwrap();
    assert_eq!(first.verify(LIST, &proof).unwrap().0, 200);
    assert_eq!(stalled.read(&mut [0]).unwrap(), 0);
    assert_eq!(post(&service, LIST, &proof).0, 200);
    assert_eq!(finish(under_way, &proof), "200");
    assert!(pool[0].verify(LIST, &proof).is_err());
    assert_eq!(pool[1000].verify(LIST, &proof).unwrap().0, 200);
}

#[test]
fn a_revocation_counts_at_once_and_no_later_file_drops_it() {
    let desk = Desk::new("");
    assert_eq!(desk.disclose("--reveal body").code, 0);
    let service = serve(&desk.dir, &format!("--trust trust.json --cacert ca.pem --url {}", desk.url));
    let proof = read(&desk.dir, "proof");
    let path = desk.dir.path().join("trust.json");
    let under = |trust: &str| {
        fs::write(&path, trust).unwrap();
        let (status, answer) = post(&service, "bind=loan-7", &proof);
        assert_eq!(get(&service, "/readyz").contains(" 503 "), status == 503);
        (status, answer["reason"].clone())
    };
    let mut trust = desk.world.trust.clone();
    let old = trust.to_json();
    let fleet = &desk.world.fleet;
    trust.add_revocation(fleet.root.revoke(fleet.notary.certificate(), Scope::CompromisedSince(0))).unwrap();
    let new = trust.to_json();

    assert_eq!(under(&old), (200, Value::Null));
    assert_eq!(under(&new[..new.len() / 2]), (503, Value::Null));
    assert_eq!(under(&format!("\u{feff}{}", old.replace('\n', "\r\n"))), (200, Value::Null));
    assert_eq!(under(&new), (422, json!("revoked")));
    assert_eq!(under(""), (503, Value::Null));
    assert_eq!(under(&old), (422, json!("revoked")));
    assert_eq!(under(include_str!("../fixtures/v1/trust.json")), (422, json!("fleet")));
    assert_eq!(under(&old), (422, json!("revoked")));
    fs::remove_file(&path).unwrap();
    assert_eq!(post(&service, "bind=loan-7", &proof).0, 503);
    assert!(get(&service, "/metrics").contains("blindnotary_verify_trust_readable 0"));
}

#[test]
fn an_older_file_brings_back_no_former_replicas_and_no_former_roster() {
    let desk = Desk::new("");
    assert_eq!(desk.disclose("--reveal body").code, 0);
    let (old, fleet) = (&desk.world.trust, &desk.world.fleet);
    let mut retired = old.clone();
    let replicas = || fleet.replicas.iter().map(|replica| replica.certificate());
    retired.add_revocations(replicas().map(|it| fleet.root.revoke(it, Scope::Retired))).unwrap();
    retired.date_shut_out(&replicas().map(|it| it.key()).collect(), 0);
    let mut reseated = old.clone();
    reseated.note_roster(blindnotary_trust::Roster::draw(1), 0);
    for new in [&retired, &reseated] {
        let service = serve(&desk.dir, &format!("--trust trust.json --cacert ca.pem --url {}", desk.url));
        let statuses = [old, new, old].map(|trust| {
            fs::write(desk.dir.path().join("trust.json"), trust.to_json()).unwrap();
            post(&service, "bind=loan-7", &read(&desk.dir, "proof")).0
        });
        assert_eq!(statuses, [200, 422, 422]);
    }
}

#[test]
fn templates_come_change_and_go_and_a_broken_one_holds_up_no_other() {
    let dir = stored();
    let service = serve(&dir, &format!("{STORED} --templates templates"));
    let proof = read(&dir, "list.proof");
    let status = || post(&service, "template=new+b%C3%A4nk&bind=loan+7", &proof).0;
    let path = dir.path().join("templates/new bänk.json");
    assert_eq!(status(), 404);
    for (text, expected) in [("list.json", 200), ("funds.json", 422), ("ca.pem", 503), ("list.json", 200)] {
        fs::write(&path, read(&dir, text)).unwrap();
        assert_eq!((status(), post(&service, LIST, &proof).0), (expected, 200), "{text}");
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(status(), 404);
}

#[test]
fn a_file_of_revocation_lists_that_is_cut_between_two_gives_no_verdict() {
    let key = rcgen::KeyPair::generate().unwrap();
    let list = rcgen::CertificateRevocationListParams {
        this_update: rcgen::date_time_ymd(2020, 1, 1),
        next_update: rcgen::date_time_ymd(2999, 1, 1),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: Vec::new(),
        key_identifier_method: rcgen::KeyIdMethod::Sha256,
    };
    let pem = list.signed_by(&rcgen::Issuer::new(Default::default(), key)).unwrap().pem().unwrap();
    let dir = stored();
    let write = |count| fs::write(dir.path().join("lists.pem"), pem.repeat(count)).unwrap();
    write(2);
    let service = serve(&dir, &format!("{STORED} --templates templates --crl lists.pem"));
    // The lists are another authority's, so a verdict is a refusal of the handshake.
    for (count, kind) in [(2, "handshake"), (1, "file"), (3, "handshake")] {
        write(count);
        assert_eq!(post(&service, LIST, &read(&dir, "list.proof")).1["error"]["kind"], kind);
    }
    let is_ready = || get(&service, "/readyz").contains(" 200 ");
    assert!(is_ready());
    write(1);
    assert!(!is_ready());
}

#[test]
fn a_value_for_a_template_without_inputs_is_refused_as_one_too_many() {
    let dir = stored();
    let service = serve(&dir, &format!("{STORED} --templates templates"));
    let (status, answer) = post(&service, &format!("{LIST}&value=since=1"), &read(&dir, "list.proof"));
    assert_eq!(
        (status, &answer["error"]["message"]),
        (400, &json!("values.since: unknown key; expected none"))
    );
}

#[test]
fn a_wrong_file_of_authorities_or_of_revocation_lists_is_named() {
    let dir = stored();
    for flag in ["--cacert", "--crl"] {
        let line = format!("verify --serve 0 --trust trust.json --template list.json {flag} funds.json");
        rig::blindnotary(&dir, &format!("{line} --json")).refused(2, "funds.json: ");
    }
}

#[test]
fn a_revoked_certificate_stays_revoked_when_an_older_list_or_another_issuers_is_put_back() {
    use rcgen::*;
    let named = |name: &str, serial: u64, is_ca| {
        let mut params = CertificateParams::new([name.to_owned()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        (params.serial_number, params.is_ca) = (Some(serial.into()), is_ca);
        params.use_authority_key_identifier_extension = true;
        params
    };
    let (key, authority) = (|| KeyPair::generate().unwrap(), || IsCa::Ca(BasicConstraints::Unconstrained));
    let root = CertifiedIssuer::self_signed(named("root", 1, authority()), key()).unwrap();
    let issuer = CertifiedIssuer::signed_by(named("issuer", 2, authority()), key(), &root).unwrap();
    let (banks_key, bank) = (key(), tempfile::tempdir().unwrap());
    let chain =
        named(harbor::HOST, 3, IsCa::NoCa).signed_by(&banks_key, &issuer).unwrap().pem() + &issuer.pem();
    for (name, pem) in [("ca.pem", root.pem()), ("chain.pem", chain), ("key.pem", banks_key.serialize_pem())]
    {
        fs::write(bank.path().join(name), pem).unwrap();
    }
    let list = |by: &Issuer<'_, KeyPair>, edition: u8, revoked: Option<u64>| {
        let this_update = date_time_ymd(2020, 1, edition);
        // The last edition follows a mass revocation.
        let others = 100..if edition == 31 { 150_000 } else { 100 };
        let entry = |serial: u64| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: this_update,
            reason_code: Some(RevocationReason::CertificateHold),
            invalidity_date: None,
        };
        let params = CertificateRevocationListParams {
            this_update,
            next_update: date_time_ymd(2999, 1, 1),
            crl_number: u64::from(edition).into(),
            issuing_distribution_point: None,
            revoked_certs: Vec::from_iter(revoked.into_iter().chain(others).map(entry)),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        params.signed_by(by).unwrap().pem().unwrap()
    };

    let desk =
        Desk::within(World::in_mode(Default::default(), &format!("--dir {}", bank.path().display())), "");
    assert_eq!(desk.disclose("--reveal body").code, 0);
    let steps = [
        (list(&issuer, 1, None) + &list(&root, 1, None), 200),
        (list(&issuer, 2, Some(3)) + &list(&root, 1, None), 422),
        (list(&issuer, 1, None) + &list(&root, 1, None), 422),
        (list(&issuer, 1, None) + &list(&root, 2, None), 422),
        // The issuer lifts its hold.
        (list(&issuer, 3, None) + &list(&root, 1, None), 200),
        (list(&issuer, 3, None) + &list(&root, 3, Some(2)), 422),
        (list(&issuer, 3, None) + &list(&issuer, 4, None), 422),
    ];
    let write = |lists: &str| fs::write(desk.dir.path().join("lists.pem"), lists).unwrap();
    write(&steps[0].0);
    let service =
        serve(&desk.dir, &format!("--trust trust.json --cacert ca.pem --crl lists.pem --url {}", desk.url));
    for (step, (lists, expected)) in steps.into_iter().enumerate() {
        write(&lists);
        let (status, answer) = post(&service, "bind=loan-7", &read(&desk.dir, "proof"));
        assert_eq!(
            (status, answer.to_string().contains("revoked")),
            (expected, expected == 422),
            "{step}: {answer}"
        );
    }

    let namesake = CertifiedIssuer::signed_by(named("issuer", 4, authority()), key(), &root).unwrap();
    let mut damaged = list(&issuer, 9, None).into_bytes();
    let in_signature = (0..damaged.len() - 40).rfind(|&at| damaged[at].is_ascii_alphabetic()).unwrap();
    damaged[in_signature] ^= 0x20;
    let steps = [
        (list(&namesake, 9, Some(3)), 200),
        (String::from_utf8(damaged).unwrap(), 503),
        (list(&issuer, 5, None), 200),
        (list(&issuer, 6, Some(3)), 422),
        (list(&namesake, 10, None), 422),
        (list(&issuer, 31, None), 200),
    ];
    for (step, (other, expected)) in steps.into_iter().enumerate() {
        write(&(other + &list(&issuer, 5, None) + &list(&root, 4, None)));
        let (status, answer) = post(&service, "bind=loan-7", &read(&desk.dir, "proof"));
        assert_eq!(status, expected, "{step}: {answer}");
    }
    assert!(read(&desk.dir, "lists.pem").len() > 4 << 20);
    assert_eq!(desk.verify("--crl lists.pem").code, 0);
}

#[test]
fn a_request_beyond_a_limit_is_turned_away_and_an_admitted_one_finishes() {
    let dir = stored();
    let mut service =
        serve(&dir, &format!("{STORED} --templates templates --max-requests 1 --max-proof-mib 1"));
    let proof = read(&dir, "list.proof");
    assert_eq!(
        [0, 1, 20 << 20].map(|more| post(&service, LIST, &vec![0; (1 << 20) + more]).0),
        [422, 413, 413]
    );
    let chunks = [b"100001\r\n", &vec![0; 0x10_0001][..], b"\r\n0\r\n\r\n"].concat();
    assert_eq!(finish(admitted(&service, "Transfer-Encoding: chunked"), &chunks), "413");

    let length = format!("Content-Length: {}", proof.len());
    let first = admitted(&service, &length);
    let (status, answer) = post(&service, LIST, &proof);
    assert_eq!((status, &answer["error"]["retry_after_ms"]), (503, &json!(1000)));
    assert!(get(&service, "/metrics").contains("blindnotary_verify_requests 1"));
    assert_eq!(finish(first, &proof), "200");

    let last = admitted(&service, &length);
    service.terminate().unwrap();
    assert_eq!(finish(last, &proof), "200");
    assert!(service.wait().unwrap().success());
}

#[test]
fn requests_that_wait_for_one_job_each_get_their_own_verdict() {
    let dir = stored();
    let service = serve(&dir, &format!("{STORED} --template list.json --jobs 1"));
    let proof = read(&dir, "list.proof");
    std::thread::scope(|scope| {
        for (query, status) in [("bind=loan+7", 200), ("bind=loan+8", 422)].repeat(2) {
            let (service, proof) = (&service, &proof);
            scope.spawn(move || assert_eq!(post(service, query, proof).0, status));
        }
    });
}

#[test]
fn a_mistake_stops_the_service_from_starting() {
    let dir = stored();
    fs::create_dir(dir.path().join("empty")).unwrap();
    for (flags, code, words) in [
        ("--serve", 2, "three forms"),
        ("--serve --templates empty", 2, "no file named NAME.json"),
        ("--serve --templates .", 2, "trust.json: the template is invalid"),
        ("--serve --template missing.json", 1, "can't read missing.json"),
        ("--serve --template list.json --bind loan", 2, "cannot be used with"),
        ("list.proof --template list.json --bind loan --jobs 2", 2, "cannot be used with"),
    ] {
        rig::blindnotary(&dir, &format!("verify --json {STORED} {flags}")).refused(code, words);
    }
}
