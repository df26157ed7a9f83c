//! A relay on a real socket, between a WebSocket client and a TCP listener.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use blindnotary_relay::{Limits, Relay, Servers};
use blindnotary_trust::{Ticket, testing::Fleet};
use futures::{FutureExt, SinkExt, StreamExt};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::timeout,
};
use tokio_tungstenite::{WebSocketStream, client_async, tungstenite::Message};

const FAR_FUTURE: u64 = 1 << 35;

type Browser = WebSocketStream<TcpStream>;

struct Setup {
    fleet: Fleet,
    relay: SocketAddr,
    bank: TcpListener,
}

impl Setup {
    async fn new(limits: Limits, allow: bool) -> Self {
        Self::with_addresses(limits, if allow { &[Ipv4Addr::LOCALHOST] } else { &[] }).await
    }

    /// The bank is allowed if it has `addresses`, and listens on the first loopback address.
    async fn with_addresses(limits: Limits, addresses: &[Ipv4Addr]) -> Self {
        let fleet = Fleet::new();
        let bank = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut servers = Servers::default();
        if !addresses.is_empty() {
            servers = servers.allow(
                "Bank.test",
                bank.local_addr().unwrap().port(),
                addresses.iter().map(|&address| address.into()).collect(),
            );
        }
        let relay = Relay::new(fleet.trust(), servers, limits);
        let setup = Self { fleet, relay: listener.local_addr().unwrap(), bank };
        tokio::spawn(relay.serve(listener));
        setup
    }

    fn ticket(&self, tenant: &str) -> String {
        Ticket::mint(&self.fleet.issuer, tenant, FAR_FUTURE).unwrap()
    }

    fn port(&self) -> u16 {
        self.bank.local_addr().unwrap().port()
    }

    async fn open(&self, ticket: &str, host: &str, port: u16) -> Browser {
        self.open_on(TcpStream::connect(self.relay).await.unwrap(), ticket, host, port).await
    }

    async fn open_on(&self, socket: TcpStream, ticket: &str, host: &str, port: u16) -> Browser {
        let (mut browser, _) = client_async(format!("ws://{}/", self.relay), socket).await.unwrap();
        let open = json!({"version": 1, "ticket": ticket, "host": host, "port": port});
        browser.send(Message::text(open.to_string())).await.unwrap();
        browser
    }

    async fn ready(&self, tenant: &str) -> Browser {
        let mut browser = self.open(&self.ticket(tenant), "bank.TEST", self.port()).await;
        assert_eq!(browser.next().await.unwrap().unwrap(), Message::text("ready"));
        browser
    }
}

/// The server's bytes and the close code.
async fn rest(mut browser: Browser) -> (Vec<u8>, u16) {
    let mut bytes = Vec::new();
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(120);
    loop {
        let next = tokio::time::timeout_at(deadline, browser.next()).await.expect("the relay never closed");
        match next.unwrap().unwrap() {
            Message::Close(frame) => return (bytes, frame.unwrap().code.into()),
            message => bytes.extend(message.into_data()),
        }
    }
}

#[tokio::test]
async fn the_server_is_dialled_at_the_first_bytes_and_its_whole_answer_arrives() {
    let setup = Setup::new(Limits::default(), true).await;
    let mut browser = setup.ready("acme").await;
    assert!(setup.bank.accept().now_or_never().is_none());

    browser.send(Message::binary(&b"hello"[..])).await.unwrap();
    let (mut server, _) = setup.bank.accept().await.unwrap();
    let mut hello = [0; 5];
    server.read_exact(&mut hello).await.unwrap();
    assert_eq!(&hello, b"hello");
    let page: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let sent = page.clone();
    tokio::spawn(async move { server.write_all(&sent).await.unwrap() });
    assert!(rest(browser).await == (page, 1000));
}

#[tokio::test]
async fn a_page_that_is_still_in_the_buffers_arrives_for_as_long_as_the_browser_answers_pings() {
    const PAGE: usize = 640 << 10;
    let step = Duration::from_secs(2);
    let setup = Setup::new(Limits { step, ..Limits::default() }, true).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let socket = socket.connect(setup.relay).await.unwrap();
    let mut browser = setup.open_on(socket, &setup.ticket("acme"), "bank.test", setup.port()).await;
    browser.next().await.unwrap().unwrap();
    browser.send(Message::binary(&b"hello"[..])).await.unwrap();
    let (mut server, _) = setup.bank.accept().await.unwrap();
    server.read_exact(&mut [0; 5]).await.unwrap();
    tokio::spawn(async move { server.write_all(&[7; PAGE]).await.unwrap() });
    let mut received = 0;
    while received < PAGE {
        if let Message::Binary(bytes) = browser.next().await.unwrap().expect("the page was cut") {
            received += bytes.len();
            tokio::time::sleep(3 * step * bytes.len() as u32 / PAGE as u32).await;
        }
    }
    assert_eq!(rest(browser).await.1, 1000);
}

#[tokio::test]
async fn nothing_is_forwarded_without_a_valid_ticket_and_a_place_on_the_list() {
    let setup = Setup::new(Limits::default(), true).await;
    let unlisted = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let expired = Ticket::mint(&setup.fleet.issuer, "acme", 1).unwrap();
    let foreign = Ticket::mint(&Fleet::new().issuer, "acme", FAR_FUTURE).unwrap();
    for (ticket, host, port, code) in [
        (String::new(), "bank.test", setup.port(), 4001),
        (expired, "bank.test", setup.port(), 4008),
        (foreign, "bank.test", setup.port(), 4001),
        (setup.ticket("acme"), "127.0.0.1", setup.port(), 4002),
        (setup.ticket("acme"), "bank.test", unlisted.local_addr().unwrap().port(), 4002),
    ] {
        assert_eq!(rest(setup.open(&ticket, host, port).await).await, (vec![], code));
    }
    assert!(setup.bank.accept().now_or_never().is_none() && unlisted.accept().now_or_never().is_none());

    let by_default = Setup::new(Limits::default(), false).await;
    let browser = by_default.open(&by_default.ticket("acme"), "bank.test", by_default.port()).await;
    assert_eq!(rest(browser).await.1, 4002);
}

#[tokio::test]
async fn one_tenant_cannot_take_every_place() {
    let setup = Setup::new(Limits { per_tenant: 1, ..Limits::default() }, true).await;
    let _first = setup.ready("acme").await;
    assert_eq!(rest(setup.open(&setup.ticket("acme"), "bank.test", setup.port()).await).await.1, 4003);
    setup.ready("other").await;
}

#[tokio::test]
async fn bytes_are_limited_each_way() {
    let setup = Setup::new(Limits { bytes_up: 10, bytes_down: 10, ..Limits::default() }, true).await;
    let mut browser = setup.ready("acme").await;
    browser.send(Message::binary(vec![0; 11])).await.unwrap();
    assert_eq!(rest(browser).await.1, 4005);

    let mut browser = setup.ready("acme").await;
    browser.send(Message::binary(vec![0; 10])).await.unwrap();
    let (mut server, _) = setup.bank.accept().await.unwrap();
    server.write_all(&[0; 11]).await.unwrap();
    assert_eq!(rest(browser).await.1, 4005);
}

#[tokio::test]
async fn idle_connections_lose_their_place() {
    let setup = Setup::new(Limits { lifetime: Duration::from_millis(200), ..Limits::default() }, true).await;
    assert_eq!(rest(setup.ready("acme").await).await.1, 4006);

    let setup = Setup::new(Limits { step: Duration::from_millis(200), ..Limits::default() }, true).await;
    let mut silent = TcpStream::connect(setup.relay).await.unwrap();
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "it needs a second loopback address")]
async fn one_address_cannot_take_its_tenants_whole_share() {
    let setup = Setup::new(Limits { per_tenant: 5, ..Limits::default() }, true).await;
    let _held = futures::future::join_all([(); 4].map(|()| setup.ready("acme"))).await;
    let ticket = setup.ticket("acme");
    let answer = setup.open(&ticket, "bank.test", setup.port()).await.next().await.unwrap().unwrap();
    assert!(matches!(answer, Message::Close(Some(frame)) if u16::from(frame.code) == 4003));

    let elsewhere = TcpSocket::new_v4().unwrap();
    elsewhere.bind("127.0.0.2:0".parse().unwrap()).unwrap();
    let socket = elsewhere.connect(setup.relay).await.unwrap();
    let mut other = setup.open_on(socket, &ticket, "bank.test", setup.port()).await;
    assert_eq!(other.next().await.unwrap().unwrap(), Message::text("ready"));
}

#[tokio::test]
async fn a_dead_browser_loses_its_tunnel_and_a_live_one_outwaits_a_slow_server() {
    let setup = Setup::new(Limits { step: Duration::from_secs(2), ..Limits::default() }, true).await;
    let dial = async || {
        let mut browser = setup.ready("acme").await;
        browser.send(Message::binary(&b"hello"[..])).await.unwrap();
        (browser, setup.bank.accept().await.unwrap().0)
    };
    let (live, mut slow_server) = dial().await;
    let live = tokio::spawn(rest(live));
    // A browser that isn't read answers no ping. The second begins after the first has been given up.
    for _ in 0..2 {
        let (_dead, mut server) = dial().await;
        let closed = timeout(Duration::from_secs(30), server.read_to_end(&mut Vec::new())).await;
        closed.expect("the tunnel is still open").unwrap();
    }
    slow_server.write_all(b"page").await.unwrap();
    slow_server.shutdown().await.unwrap();
    assert_eq!(live.await.unwrap(), (b"page".to_vec(), 1000));
}

#[tokio::test]
async fn a_browser_that_asks_for_heartbeats_gets_them_while_the_server_is_silent() {
    let setup = Setup::new(Limits::default(), true).await;
    let socket = TcpStream::connect(setup.relay).await.unwrap();
    let (mut browser, _) = client_async(format!("ws://{}/", setup.relay), socket).await.unwrap();
    let open = json!({
        "version": 1, "ticket": setup.ticket("shop"), "host": "bank.test", "port": setup.port(), "heartbeat": true,
    });
    browser.send(Message::text(open.to_string())).await.unwrap();
    browser.send(Message::binary(b"hello".to_vec())).await.unwrap();
    let _silent = setup.bank.accept().await.unwrap();
    for _ in 0..3 {
        assert_eq!(browser.next().await.unwrap().unwrap(), Message::text("alive"));
    }
}

#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "it needs more loopback addresses")]
async fn a_few_addresses_cannot_take_their_tenants_whole_share() {
    let setup = Setup::new(Limits { per_tenant: 50, ..Limits::default() }, true).await;
    let mut held = Vec::new();
    for (host, expected) in [(1, 40), (2, 1), (3, 1), (4, 1)] {
        let before = held.len();
        loop {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let socket = socket.connect(setup.relay).await.unwrap();
            let mut browser = setup.open_on(socket, &setup.ticket("acme"), "bank.test", setup.port()).await;
            if browser.next().await.unwrap().unwrap() != Message::text("ready") {
                break;
            }
            held.push(tokio::spawn(rest(browser)));
        }
        assert_eq!(held.len() - before, expected);
    }
}

#[tokio::test]
async fn a_dead_browser_loses_its_place_before_its_first_bytes_and_a_live_one_keeps_it() {
    let limits = Limits { step: Duration::from_secs(2), per_tenant: 1, ..Limits::default() };
    let setup = Setup::new(limits, true).await;
    let mut live = setup.ready("other").await;
    let _dead = setup.ready("acme").await;
    let replaced = async {
        let ticket = setup.ticket("acme");
        while !setup.open(&ticket, "bank.test", setup.port()).await.next().await.unwrap().unwrap().is_text() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        replaced = timeout(Duration::from_secs(30), replaced) => replaced.expect("the place is still held"),
        () = async { while live.next().await.unwrap().unwrap().is_ping() {} } => panic!("a live browser was left"),
    }
    live.send(Message::binary(&b"hello"[..])).await.unwrap();
    setup.bank.accept().await.unwrap();
}

#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "it needs a second loopback address")]
async fn a_servers_second_address_is_dialled_while_its_first_is_silent() {
    let silent = Ipv4Addr::new(127, 0, 0, 2);
    let setup = Setup::with_addresses(Limits::default(), &[silent, Ipv4Addr::LOCALHOST]).await;
    // A listener whose queue is full drops further dials.
    let full = TcpSocket::new_v4().unwrap();
    full.bind((silent, setup.port()).into()).unwrap();
    let _full = full.listen(0).unwrap();
    let _queued = TcpStream::connect((silent, setup.port())).await.unwrap();

    let mut browser = setup.ready("acme").await;
    browser.send(Message::binary(&b"hello"[..])).await.unwrap();
    tokio::select! {
        _ = setup.bank.accept() => {}
        (_, code) = rest(browser) => panic!("the relay closed with {code}"),
    }
}

#[tokio::test]
async fn an_empty_message_closes_only_the_browsers_half() {
    let setup = Setup::new(Limits::default(), true).await;
    let mut browser = setup.ready("acme").await;
    for bytes in [&b"hello"[..], b""] {
        browser.send(Message::binary(bytes)).await.unwrap();
    }
    let (mut server, _) = setup.bank.accept().await.unwrap();
    let mut request = Vec::new();
    server.read_to_end(&mut request).await.unwrap();
    server.write_all(&request).await.unwrap();
    drop(server);
    assert_eq!(rest(browser).await, (b"hello".to_vec(), 1000));
}
