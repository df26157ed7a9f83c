//! Banks that allow an address only a few connections at once.

use std::{
    io,
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use blindnotary_client::{Party, Request};
use blindnotary_tls::WriteKey;
use serde_json::json;

use crate::{
    library::balance,
    requests::{Scene, page},
    rig::{Stage, until},
};

#[test]
fn a_template_of_several_sessions_is_proved_at_a_bank_that_allows_one_connection() {
    let scene = Scene::new();
    let once = |number| scene.request(&format!("/page/{number}"), json!({"repeatable": false}));
    let mut requests = Vec::from_iter((0..4).map(once));
    requests[1..].iter_mut().for_each(|request| request["json"]["name"] = "{value}".into());
    scene.write(requests.into(), json!({}), json!({}));
    scene.site.allows_one_connection.store(true, Relaxed);
    scene.site.serve(|_| {
        thread::sleep(Duration::from_secs(3));
        Some((200, page().to_string()))
    });
    let allowed = Vec::from_iter((1..4).map(|number| format!("--allow=GET harbor.test/page/{number}")));
    scene.prove("/page/0", &Vec::from_iter(allowed.iter().map(String::as_str))).ok();
    assert_eq!(scene.site.provers_requests().len(), 4);
}

/// A proxy that closes a connection at its hello, if as many others are open as `most` says for that hello.
fn limit(bank: SocketAddr, most: fn(&[u8]) -> usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let carry = move |client: TcpStream, counted: Arc<()>| {
        let mut hello = [0; 512];
        let length = client.peek(&mut hello)?;
        // The listener and this connection have one each.
        if length == 0 || Arc::strong_count(&counted) - 2 >= most(&hello[..length]) {
            return Ok(());
        }
        let bank = TcpStream::connect(bank)?;
        let (mut from, mut to) = (bank.try_clone()?, client.try_clone()?);
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
        _ = io::copy(&mut &client, &mut &bank);
        _ = bank.shutdown(Shutdown::Write);
        // A busy bank is late in counting an end.
        thread::sleep(Duration::from_millis(250));
        io::Result::Ok(())
    };
    thread::spawn(move || {
        let open = Arc::new(());
        for (client, counted) in listener.incoming().flatten().map(|client| (client, open.clone())) {
            thread::spawn(move || carry(client, counted));
        }
    });
    address
}

/// The hellos that offer AES-128 in TLS 1.3 are the unlucky ones, whenever another connection is open.
#[tokio::test(flavor = "multi_thread")]
async fn a_survey_that_its_own_connections_crowd_out_does_not_settle_on_aes_256() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    let most = |hello: &[u8]| if hello.windows(4).any(|it| it == [0, 2, 0x13, 1]) { 1 } else { usize::MAX };
    let way = limit(stage.bank.addr(), most);
    let request = stage.request_through(&way);
    let (client, options) = (stage.client_of_any_port(&request).0, balance());
    // A request that insists on TLS 1.3 has a survey of its own, so the other's begins beside this one's session.
    let url = format!("https://{}/api/accounts?delay_ms=5000", way.replace("127.0.0.1", stage.bank.host()));
    let slow = Request::new(&url).unwrap().header("Cookie", &stage.login.cookie).unwrap().only_tls13();
    let later = async {
        until("the first request", async || !stage.bank.exchanges().is_empty()).await;
        client.prove(&request, &options).await
    };
    let (first, second) = tokio::join!(client.prove(&slow, &options), later);
    for proved in [first, second] {
        assert!(matches!(proved.unwrap().capture.recording.keys.client, WriteKey::Aes128(_)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_gets_its_marker_at_a_bank_that_stays_open_and_allows_one_connection() {
    for bank in ["--key p256 --ignore-close", "--key p256 --ignore-close --only tls13"] {
        let mut stage = Stage::simulated(1, &[]);
        stage.change_bank(bank);
        let post = stage.request_through(&limit(stage.bank.addr(), |_| 1)).body("a=1");
        let (client, _) = stage.client_of_any_port(&post);
        stage.assert_shows_balance(&client.prove(&post, &balance()).await.unwrap());
        let requests = Vec::from_iter(stage.bank.exchanges().into_iter().map(|it| it.request));
        assert!(
            requests.len() == 1 && String::from_utf8_lossy(&requests[0]).contains("keep-alive"),
            "{bank}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_that_drops_every_connection_is_reported_though_they_came_together() {
    let stage = Stage::simulated(1, &[]);
    let post = stage.request_through(&limit(stage.bank.addr(), |_| 0)).body("a=1");
    let (client, _) = stage.client_of_any_port(&post);
    let error = client.prove(&post, &balance()).await.err().unwrap();
    assert_eq!((error.party(), client.has_sent_unrepeatable()), (Party::Server, false));
}
