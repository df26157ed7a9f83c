//! Notaries and relays as a browser reaches them: over `wss://`, directly and behind a proxy.

use std::net::SocketAddr;
use std::sync::Arc;
use std::{fs, io};

use blindnotary_net::web::{Carrier, Io, WebSocket};
use futures::{SinkExt, StreamExt};
use harbor::Identity;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::json;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

use crate::borrower::{connect, greeted, secure};
use crate::rig::{NOTARY, Stage, until};

pub const RELAY: &str = "relay-0";

type Tunnel = WebSocketStream<Carrier>;

fn identity() -> Identity {
    Identity::make(&"--key p256".parse().unwrap()).unwrap()
}

/// Restarts a node with another address and a `[web]` table.
async fn reconfigure(stage: &mut Stage, name: &str, advertise: &str, web: toml::Table) {
    let path = stage.cluster.path(&format!("nodes/{name}/node.toml"));
    let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let before = settings.insert("advertise".into(), advertise.into()).unwrap();
    settings.insert("web".into(), web.into());
    fs::write(path, settings.to_string()).unwrap();
    let fleet = fs::read_to_string(stage.cluster.path("fleet.toml")).unwrap();
    stage.write("fleet.toml", &fleet.replace(before.as_str().unwrap(), advertise));
    stage.cluster.kill(name).unwrap();
    stage.cluster.restart(name).unwrap();
    stage.until_ready(name).await;
    until("its report", async || stage.run(&["status", "--dir", "."]).ok().to_string().contains(advertise))
        .await;
}

/// A browser's TLS, which checks the certificate.
async fn handshake(ca_pem: &str, stream: impl Io + 'static) -> io::Result<Carrier> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca_pem.as_bytes()).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    Ok(Box::new(connector.connect(harbor::HOST.try_into().unwrap(), stream).await?))
}

async fn verified(identity: &Identity, addr: SocketAddr) -> Carrier {
    handshake(&identity.ca_pem, connect(addr).await).await.unwrap()
}

/// The relay's first answer, and the tunnel.
pub async fn open(stage: &Stage, carrier: Carrier, ticket: &str) -> (Message, Tunnel) {
    let (mut tunnel, _) = tokio_tungstenite::client_async("ws://harbor.test/", carrier).await.unwrap();
    let open =
        json!({"version": 1, "ticket": ticket, "host": harbor::HOST, "port": stage.bank.addr().port()});
    tunnel.send(Message::text(open.to_string())).await.unwrap();
    (tunnel.next().await.unwrap().unwrap(), tunnel)
}

pub async fn open_plain(stage: &Stage, relay: &str, ticket: &str) -> (Message, Tunnel) {
    open(stage, Box::new(connect(stage.cluster.node(relay).addr).await), ticket).await
}

fn close_code(message: &Message) -> Option<u16> {
    if let Message::Close(Some(frame)) = message { Some(frame.code.into()) } else { None }
}

/// Shakes hands with the bank through an open tunnel.
pub async fn assert_reaches_the_bank(stage: &Stage, (ready, tunnel): (Message, Tunnel)) {
    assert_eq!(ready, Message::text("ready"));
    handshake(stage.bank.ca_pem(), WebSocket::new(tunnel)).await.unwrap();
}

/// Proves and commands through the addresses that the nodes advertise.
async fn assert_serves(stage: &mut Stage, notary: &str, identity: &Identity, relay: SocketAddr) {
    stage.start_from(vec![notary.to_owned()]);
    stage.assert_proves("/api/accounts", &[]);
    stage.run(&["keys", "rotate", "--dir", "."]).ok();
    assert_reaches_the_bank(stage, open(stage, verified(identity, relay).await, &stage.config.ticket).await)
        .await;
    assert_eq!(stage.run(&["drain", "--dir", ".", RELAY]).ok()["drained"], RELAY);
    stage.cluster.wait_for_exit(RELAY).unwrap();
}

fn url(addr: SocketAddr) -> String {
    format!("wss://localhost:{}", addr.port())
}

/// Makes the notary and the relay serve `wss://` with `web.pem` and `web.key`, and returns their addresses.
async fn serve_wss(stage: &mut Stage, identity: &Identity) -> [SocketAddr; 2] {
    stage.write("web.pem", &identity.chain_pem);
    stage.write("web.key", &identity.key_pem);
    let [notary, relay] = [NOTARY, RELAY].map(|name| stage.cluster.node(name).addr);
    for (name, addr) in [(NOTARY, notary), (RELAY, relay)] {
        let web = toml::toml! { certificate = "../../web.pem"  key = "../../web.key" };
        reconfigure(stage, name, &url(addr), web).await;
    }
    [notary, relay]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_renewed_certificate_is_served_without_a_restart_once_its_key_is_there() {
    let mut stage = Stage::with_relays(1, &[], 1);
    let [old, new] = [identity(), identity()];
    let addrs = serve_wss(&mut stage, &old).await;

    stage.write("web.pem", &new.chain_pem);
    for (name, addr) in [NOTARY, RELAY].into_iter().zip(addrs) {
        until("a look at half a renewal", async || {
            verified(&old, addr).await;
            stage.log_of(name).contains("keeping the certificate")
        })
        .await;
        verified(&old, addr).await;
    }

    stage.write("web.key", &new.key_pem);
    for addr in addrs {
        until("the renewal", async || handshake(&new.ca_pem, connect(addr).await).await.is_ok()).await;
        assert!(handshake(&old.ca_pem, connect(addr).await).await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_and_a_relay_serve_wss_themselves() {
    let mut stage = Stage::with_relays(1, &[], 1);
    let identity = identity();
    let [notary, relay] = serve_wss(&mut stage, &identity).await;
    let outer = verified(&identity, notary).await;
    let (messages, _) = tokio_tungstenite::client_async("ws://harbor.test/", outer).await.unwrap();
    let (_, greeting) = greeted(secure(&stage, WebSocket::new(messages)).await).await;
    assert_eq!(greeting.name, NOTARY);
    // The same port still takes the fleet's own TLS.
    stage.proved().await;
    assert_serves(&mut stage, &url(notary), &identity, relay).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_shows_in_status_heeds_revocations_and_drains() {
    let mut stage = Stage::with_relays(1, &[], 2);
    let status = stage.run(&["status", "--dir", "."]).ok();
    assert_eq!(status["relays"][1]["addr"], stage.config.relays[1]);
    assert_eq!(status["relays"][1]["release"], env!("CARGO_PKG_VERSION"));
    assert_eq!(status["notaries"].as_array().unwrap().len(), 1);

    let begun = open_plain(&stage, RELAY, &stage.config.ticket).await;
    stage.cluster.terminate(RELAY).unwrap();
    until("the drain", async || stage.get(RELAY, "/readyz").ends_with("draining\n")).await;
    assert_eq!(close_code(&open_plain(&stage, RELAY, &stage.config.ticket).await.0), Some(4007));
    assert!(
        stage.get(RELAY, "/metrics").contains("blindnotary_relay_ended_total{reason=\"not_serving\"} 1\n")
    );
    assert_reaches_the_bank(&stage, begun).await;
    stage.cluster.wait_for_exit(RELAY).unwrap();
    until("its silence", async || {
        stage.run(&["status", "--dir", "."]).ok()["silent_relays"] == json!([stage.config.relays[0]])
    })
    .await;

    assert_reaches_the_bank(&stage, open_plain(&stage, "relay-1", &stage.config.ticket).await).await;
    stage.run(&["revoke", "--dir", ".", "--name", "issuer", "--compromised-since", "always"]).ok();
    until("the ticket's refusal", async || {
        close_code(&open_plain(&stage, "relay-1", &stage.config.ticket).await.0) == Some(4001)
    })
    .await;
    stage.run(&["revoke", "--dir", ".", "--name", "relay-1", "--retired"]).ok();
    stage.cluster.wait_for_exit("relay-1").unwrap();
}

mod proxies {
    use blindnotary_net::{Endpoint, FleetDir, web::carry};
    use blindnotary_trust::Ticket;

    use super::*;
    use crate::borrower::{Borrower, connect_from};
    use crate::stock::Recipe;

    const NGINX: Recipe = Recipe::new(
        "nginx -p {dir} -c nginx.conf -e stderr",
        "nginx.conf",
        "daemon off; master_process off; pid nginx.pid; events {}
         http {
             access_log off;
             client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
             uwsgi_temp_path tmp; scgi_temp_path tmp;
             server {
                 listen 127.0.0.1:{port} ssl; ssl_certificate chain.pem; ssl_certificate_key key.pem;
                 location / {
                     proxy_pass http://{settings};
                     proxy_http_version 1.1;
                     proxy_set_header Upgrade $http_upgrade;
                     proxy_set_header Connection upgrade;
                     proxy_set_header X-Forwarded-For $remote_addr;
                     proxy_read_timeout 10m;
                 }
             }
         }",
    );

    const CADDY: Recipe = Recipe::new(
        "caddy run --config Caddyfile",
        "Caddyfile",
        "{\n admin off\n auto_https off\n}\n:{port} {\n bind 127.0.0.1\n tls chain.pem key.pem\n reverse_proxy {settings}\n}\n",
    );

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[ignore = "needs stock servers; .ci/interop runs it"]
    async fn behind_a_stock_proxy_the_limits_see_each_borrowers_own_address() {
        for recipe in [NGINX, CADDY] {
            let mut stage = Stage::with_relays(1, &["max_sessions = 20"], 1);
            let identity = identity();
            let [notary, relay] = [NOTARY, RELAY]
                .map(|name| recipe.start(&identity, &stage.cluster.node(name).addr.to_string(), ""));
            let url = format!("wss://localhost:{}/notary", notary.addr().port());
            let web = toml::toml! { proxies = ["127.0.0.1"] };
            reconfigure(&mut stage, NOTARY, &url, web.clone()).await;
            reconfigure(&mut stage, RELAY, &format!("wss://localhost:{}", relay.addr().port()), web).await;

            // One address may fill four fifths. Only another is let into the reserve.
            let issuer = FleetDir::load(stage.cluster.dir()).unwrap().issuer().unwrap();
            let ticket = Ticket::mint(issuer.identity(), "acme", 1 << 35).unwrap();
            let ask = async |host| {
                let socket = connect_from(host, notary.addr()).await;
                let carrier = carry(&Endpoint::parse(&url).unwrap(), socket).await.unwrap();
                Borrower::ask(greeted(secure(&stage, carrier).await).await.0, &ticket).await
            };
            let mut admitted = Vec::new();
            for _ in 0..16 {
                admitted.push(ask(2).await.ok().unwrap());
            }
            assert!(ask(2).await.is_err());
            assert!(ask(3).await.is_ok());
            drop(admitted);
            assert_serves(&mut stage, &url, &identity, relay.addr()).await;
        }
    }
}
