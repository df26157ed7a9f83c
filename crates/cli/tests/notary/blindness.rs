//! What a notary receives, stores and logs holds nothing of the borrower's or the bank's.

use std::fs;
use std::path::Path;

use blindnotary_client::{Options, Request};
use blindnotary_net::tls::Clients;
use blindnotary_net::{Credentials, listen};
use blindnotary_notary::NotaryConfig;
use blindnotary_trust::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::borrower::{connect, secure};
use crate::rig::{NOTARY, Stage};

/// The contents of every file under `dir`.
fn files(dir: &Path, all: &mut Vec<(String, Vec<u8>)>) {
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files(&path, all);
        } else if let Ok(bytes) = fs::read(&path) {
            all.push((path.display().to_string(), bytes));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn planted_secrets_and_the_banks_name_never_reach_a_notary() {
    let mut stage = Stage::new(1, &[]);
    stage.cluster.restart_with(NOTARY, |command| _ = command.env("BLINDNOTARY_LOG", "trace")).unwrap();
    stage.until_ready(NOTARY).await;

    // The tap holds the notary's own key, so it reads what the notary reads.
    let settings = NotaryConfig::load(stage.cluster.node(NOTARY).argv.last().unwrap().as_ref()).unwrap();
    let acceptor =
        Credentials::load(&settings.credentials, Role::Notary).unwrap().acceptor(Clients::Anonymous);
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = stage.client().only_notaries(vec![listener.local_addr().unwrap().to_string()]);
    let (mut from_notary, mut to_notary) =
        tokio::io::split(secure(&stage, connect(stage.notary(0)).await).await);
    let tap = tokio::spawn(async move {
        let (stream, _) = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        let (mut from_borrower, mut to_borrower) = tokio::io::split(stream);
        tokio::spawn(async move { tokio::io::copy(&mut from_notary, &mut to_borrower).await });
        let mut received = Vec::new();
        while let Ok(len @ 1..) = from_borrower.read_buf(&mut received).await {
            let _ = to_notary.write_all(&received[received.len() - len..]).await;
            let _ = to_notary.flush().await;
        }
        received
    });

    let login = stage.bank.login();
    let (token, binding) = ("planted-bearer-token", "planted-loan-application");
    let request = Request::new(&stage.bank.url("/api/accounts")).unwrap();
    let request = request.header("Cookie", &login.cookie).unwrap().header("Authorization", token).unwrap();
    let proved =
        client.prove(&request, &Options { bind: Some(binding.into()), ..Options::default() }).await.unwrap();
    let received = tap.await.unwrap();
    let (metrics, page) = (stage.get(NOTARY, "/metrics"), stage.get(NOTARY, "/"));
    stage.cluster.terminate(NOTARY).unwrap();
    stage.cluster.wait_for_exit(NOTARY).unwrap();

    // The search can find things: the ticket on the wire, the session in the log, and the secrets at the bank.
    let holds = |bytes: &[u8], text: &str| memchr::memmem::find(bytes, text.as_bytes()).is_some();
    let exchange = stage.bank.exchanges().pop().unwrap();
    let at_the_bank = [exchange.request, exchange.body].concat();
    assert!(holds(&received, &stage.config.ticket));
    assert!(stage.log_of(NOTARY).contains(&proved.capture.attestation.session.to_string()));
    assert!(!stage.log_of(NOTARY).contains(&stage.config.ticket));

    let cookie = login.cookie.split_once('=').unwrap().1;
    let seen_by_the_bank = [cookie, token, &login.name, &login.number, harbor::HOST, "/api/accounts"];
    assert!(seen_by_the_bank.iter().all(|secret| holds(&at_the_bank, secret)));
    let mut places =
        vec![("the wire".into(), received), ("metrics".into(), metrics.into()), ("page".into(), page.into())];
    files(stage.cluster.dir(), &mut places);
    for secret in seen_by_the_bank.into_iter().chain([binding, "Harbor"]) {
        for (place, bytes) in &places {
            assert!(!holds(bytes, secret) && !holds(bytes, &hex::encode(secret)), "{secret} is in {place}");
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_notary_cannot_dump_core() {
    let stage = Stage::new(1, &[]);
    let limits = fs::read_to_string(format!("/proc/{}/limits", stage.cluster.node(NOTARY).pid)).unwrap();
    let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(core.split_whitespace().collect::<Vec<_>>(), ["0", "0", "bytes"]);
}
