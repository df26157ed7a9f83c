//! Who gets in, by which transport, and who loses their place.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use blindnotary_net::FleetDir;
use blindnotary_trust::{Place, PlaceClaim, SecretKey, Ticket, testing::Fleet};
use blindnotary_wire::{
    Abort, Fault, Frame, HEADER_LEN, Hello, Link, Load, Message, Phase, Priority, Reason, VERSION,
};
use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};
use tokio_tungstenite::tungstenite::Message as WebSocketMessage;

use crate::borrower::{Borrower, connect, dial, greeted, secure};
use crate::rig::{NOTARY, PATIENCE, Stage, until};

fn ticket(stage: &Stage, tenant: &str, expires_s: u64) -> String {
    let issuer = FleetDir::load(stage.cluster.dir()).unwrap().issuer().unwrap();
    Ticket::mint(issuer.identity(), tenant, expires_s).unwrap()
}

const FAR_FUTURE: u64 = 1 << 35;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn usage_is_counted_for_the_tickets_tenant() {
    let mut stage = Stage::new(1, &[]);
    for tenant in ["acme", "zenith", "acme"] {
        stage.config.ticket = ticket(&stage, tenant, FAR_FUTURE);
        stage.proved().await;
    }
    let of = |name: &str, tenant: &str| stage.metric(&format!("tenant_{name}_total{{tenant=\"{tenant}\"}}"));
    until("the sessions' end", async || stage.metric("sessions ") == 0.0).await;
    assert_eq!(["acme", "zenith", "_other"].map(|tenant| of("attested", tenant)), [2.0, 1.0, 0.0]);
    assert_eq!(stage.metric("tenant_admitted_total"), stage.metric("admitted_total"));
    assert_eq!(stage.metric("tenant_sent_bytes_total"), stage.metric("sent_bytes_total"));
    assert!(of("sent_bytes", "acme") > 0.0 && of("sent_bytes", "zenith") > 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_greeting_comes_before_the_clients_finished_and_lists_the_others() {
    let stage = Stage::new(3, &[]);
    // Nothing is written after the ClientHello.
    let config = blindnotary_net::tls::client_config(stage.trust.root(), blindnotary_trust::Role::Notary);
    let mut tls = rustls::ClientConnection::new(config.into(), blindnotary_net::tls::server_name()).unwrap();
    let mut socket = std::net::TcpStream::connect(stage.notary(0)).unwrap();
    tls.write_tls(&mut socket).unwrap();
    while tls.process_new_packets().unwrap().plaintext_bytes_to_read() == 0 {
        assert_ne!(tls.read_tls(&mut socket).unwrap(), 0);
    }

    until("a sample of the others", async || {
        let (_, greeting) = greeted(secure(&stage, connect(stage.notary(0)).await).await).await;
        let mut others: Vec<_> = greeting.others.iter().map(|peer| peer.addr.clone()).collect();
        let mut expected = ["notary-1", "notary-2"].map(|name| stage.cluster.node(name).addr.to_string());
        others.sort();
        expected.sort();
        (greeting.name.as_str(), greeting.load) == (NOTARY, Load(0)) && others == expected
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_tickets_offers_and_versions_are_refused_with_the_reason() {
    let stage = Stage::new(1, &[]);
    let foreign = Ticket::mint(&Fleet::new().issuer, "a", FAR_FUTURE).unwrap();
    let offer = crate::borrower::proposal().offer().to_vec();
    let offering = |ticket: &str, offer: &[u8]| {
        Frame::Message(Message::Hello(Hello {
            ticket: ticket.to_owned(),
            offer: offer.to_vec(),
            priority: Default::default(),
            tag: Default::default(),
            claim: None,
        }))
        .encode()
    };
    let hello = |ticket: &str| offering(ticket, &offer);
    let mut other_version = hello(&stage.config.ticket);
    other_version[4] = VERSION + 1;
    for (bytes, reason) in [
        (hello(""), Reason::TicketInvalid),
        (hello(&foreign), Reason::TicketInvalid),
        (hello(&ticket(&stage, "a", 1)), Reason::TicketExpired),
        (offering(&stage.config.ticket, &offer[..3]), Reason::Malformed),
        (offering(&stage.config.ticket, &[&[offer[0] + 1], &offer[1..]].concat()), Reason::Version),
        (hello(&"x".repeat(5000)), Reason::Malformed),
        (other_version, Reason::Version),
        (Frame::Message(Message::NotLogged).encode(), Reason::Malformed),
        (vec![1, 255, 255, 255], Reason::Malformed),
    ] {
        let mut stream = secure(&stage, connect(stage.notary(0)).await).await;
        stream.write_all(&bytes).await.unwrap();
        let Ok(Message::Refused(refusal)) = greeted(stream).await.0.recv_message().await else {
            panic!("{reason}")
        };
        assert_eq!((refusal.reason, refusal.retry_after_ms), (reason, None));
    }
    assert_eq!((stage.metric("refused_total"), stage.metric("admitted_total")), (9.0, 0.0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_tenant_cannot_take_the_last_seats_and_silent_sessions_lose_theirs() {
    let stage = Stage::new(1, &["max_sessions = 5"]);
    let greedy = ticket(&stage, "greedy", FAR_FUTURE);
    let modest = ticket(&stage, "modest", FAR_FUTURE);
    let mut admitted = Vec::new();
    for (ticket, refused) in [(&greedy, None); 4].into_iter().chain([
        (&greedy, Some(Reason::OverShare)),
        (&modest, None),
        (&modest, Some(Reason::Busy)),
    ]) {
        match Borrower::ask(dial(&stage).await, ticket).await {
            Ok(borrower) if refused.is_none() => admitted.push(borrower),
            Ok(_) => panic!("admitted, not {refused:?}"),
            Err(refusal) => {
                assert_eq!((Some(refusal.reason), refusal.retry_after_ms.is_some()), (refused, true))
            }
        }
    }
    // All read at once. They may be aborted seconds apart, and a connection that nobody reads by then is reset.
    for fault in join_all(admitted.iter().map(|borrower| borrower.link.watch())).await {
        assert_eq!(fault, Fault::Aborted(Abort::TooSlow(Phase::Setup)));
    }
    stage.proved().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_carries_a_place_that_another_notary_honours_for_one_proof_of_its_tenant_and_key() {
    let stage = Stage::new(2, &["max_sessions = 1"]);
    let (key, thief) = (SecretKey::generate(), SecretKey::generate());
    let ask = async |notary: usize, tenant: &str, key: &SecretKey, place: Option<&Place>, is_low: bool| {
        let (link, greeting) = greeted(secure(&stage, connect(stage.notary(notary)).await).await).await;
        let offer = crate::borrower::proposal().offer().to_vec();
        let claim = Some(Box::new(PlaceClaim::new(key, place.cloned(), &greeting.name, &offer)));
        let priority = Priority { is_low, ..Priority::default() };
        link.send_message(Message::Hello(Hello {
            ticket: ticket(&stage, tenant, FAR_FUTURE),
            offer,
            priority,
            tag: Default::default(),
            claim,
        }));
        match link.recv_message().await.unwrap() {
            Message::Refused(refusal) => Err(refusal.place),
            Message::Admitted(_, new) => {
                // The place that it waited with would expire before its proof's later pages.
                assert!(new.is_some_and(|new| new.has_begun(tenant, &key.public())));
                Ok(link)
            }
            _ => panic!("no answer to a hello"),
        }
    };
    // Fills a notary's one seat, and returns the place in its refusal.
    let refusal = async |notary: usize, place: Option<&Place>, is_low: bool| {
        let mut seated = None;
        until("the seat is free", async || {
            seated = ask(notary, "a", &key, None, false).await.ok();
            seated.is_some()
        })
        .await;
        ask(notary, "a", &key, place, is_low).await.err().expect("a refusal")
    };
    let place = refusal(1, None, false).await.expect("a place");
    assert_eq!(refusal(1, Some(&place), false).await, None, "a refusal renews no place");
    assert_eq!(refusal(1, None, true).await, None, "a place ahead of a login could be saved up");

    let hellos = [&[("b", &key, 0.0), ("a", &thief, 0.0)][..], &[("a", &key, 1.0); 16], &[("a", &key, 0.0)]];
    for (tenant, key, honoured) in hellos.concat() {
        until("admission", async || {
            let before = stage.metric("places_total");
            let is_admitted = ask(0, tenant, key, Some(&place), false).await.is_ok();
            assert_eq!(stage.metric("places_total") - before, honoured, "{tenant}");
            is_admitted
        })
        .await;
    }
    let next = refusal(0, Some(&place), false).await.expect("one whose session failed can queue again");
    assert_eq!(next.issuer.name(), NOTARY);
}

fn tenant_of(stage: &Stage) -> String {
    let now_ms = testbed::clock::now().as_millis() as u64;
    Ticket::verify(&stage.config.ticket, &stage.trust.root(), now_ms).unwrap().tenant
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_admission_carries_a_place_that_outlives_its_notary_and_is_never_renewed() {
    let mut stage = Stage::new(2, &[]);
    let key = SecretKey::generate();
    let admit = async |stage: &Stage, notary: usize, place: Option<Place>| loop {
        let (link, greeting) = greeted(secure(stage, connect(stage.notary(notary)).await).await).await;
        let offer = crate::borrower::proposal().offer().to_vec();
        let claim = Some(Box::new(PlaceClaim::new(&key, place.clone(), &greeting.name, &offer)));
        let ticket = stage.config.ticket.clone();
        link.send_message(Message::Hello(Hello {
            ticket,
            offer,
            priority: Priority::default(),
            tag: Default::default(),
            claim,
        }));
        if let Message::Admitted(id, place) = link.recv_message().await.unwrap() {
            break (id, place);
        }
    };
    let (id, place) = admit(&stage, 1, None).await;
    let place = *place.expect("a place");
    assert!(place.since_ms <= id.time_ms() && place.has_begun(&tenant_of(&stage), &key.public()));
    stage.cluster.kill("notary-1").unwrap();
    assert_eq!(admit(&stage, 0, Some(place)).await.1, None);
    assert!(stage.metric("places_total") >= 1.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hello_waits_for_the_link_with_heartbeats_and_starts_when_it_is_free() {
    // One session takes this link for 25 s.
    let stage = Stage::new(1, &["bandwidth_mbit = 2"]);
    let first = Borrower::admit(&stage).await;
    let link = dial(&stage).await;
    let two_beats = link.traffic().received + 2 * HEADER_LEN as u64;
    let free = async {
        until("heartbeats", async || link.traffic().received >= two_beats).await;
        assert_eq!((stage.metric("held_back"), stage.metric("admitted_total")), (1.0, 1.0));
        drop(first);
    };
    let (second, ()) = tokio::join!(Borrower::ask(link.clone(), &stage.config.ticket), free);
    assert!(second.is_ok());
}

/// The link keeps well above the least rate, so only the deadline can end the session.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_handshake_that_is_still_downloading_is_aborted_at_25_seconds() {
    const BYTE_TIME: Duration = Duration::from_micros(16);
    let stage = Stage::new(1, &[]);
    let (near, far) = tokio::io::duplex(1 << 16);
    let (mut from_borrower, mut to_borrower) = tokio::io::split(far);
    let (mut from_notary, mut to_notary) = connect(stage.notary(0)).await.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_borrower, &mut to_notary).await });
    let is_slow = Arc::new(AtomicBool::new(false));
    let is_throttled = is_slow.clone();
    tokio::spawn(async move {
        let (mut buffer, mut due) = ([0; 4096], Instant::now());
        while let Ok(len @ 1..) = from_notary.read(&mut buffer).await {
            if is_throttled.load(Ordering::Relaxed) {
                due += BYTE_TIME * len as u32;
                sleep_until(due.into()).await;
            } else {
                due = Instant::now();
            }
            let _ = to_borrower.write_all(&buffer[..len]).await;
        }
    });
    let link = greeted(secure(&stage, near).await).await.0;
    let mut borrower = Borrower::ask(link, &stage.config.ticket).await.ok().unwrap();
    let prepared = borrower.prepare().await;

    is_slow.store(true, Ordering::Relaxed);
    let began = Instant::now();
    let aborted = async {
        until("an end", async || stage.metric("aborted_total") > 0.0).await;
        assert!(began.elapsed() >= Duration::from_secs(25), "{}", stage.log_of(NOTARY));
        is_slow.store(false, Ordering::Relaxed);
    };
    let fetch =
        async { assert!(borrower.fetch_prepared(&stage, prepared).await.is_err(), "too fast a link") };
    tokio::join!(fetch, aborted);
    assert_eq!(borrower.link.fault(), Some(Fault::Aborted(Abort::Deadline(Phase::Handshake))));
    assert!(stage.bank.exchanges().is_empty() && stage.kinds(borrower.id).is_empty());
}

/// The notary sleeps until the kilobytes that it awaits have come, and these few bytes never reach that mark.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_wrong_message_is_answered_though_more_was_awaited() {
    let stage = Stage::new(1, &[]);
    let borrower = Borrower::admit(&stage).await;
    // By its third heartbeat the notary has long been asleep.
    let three_beats = borrower.link.traffic().received + 3 * HEADER_LEN as u64;
    tokio::select! {
        fault = borrower.link.watch() => panic!("{fault}"),
        () = until("heartbeats", async || borrower.link.traffic().received >= three_beats) => {}
    }
    borrower.link.send_message(Message::NotLogged);
    let fault = borrower.link.watch().await;
    assert!(matches!(fault, Fault::Aborted(Abort::Malformed(_))), "{fault}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trickle_does_not_keep_a_place() {
    let stage = Stage::new(1, &[]);
    let link = testbed::link::Link::new("0.01/100/0".parse().unwrap());
    let stream = secure(&stage, link.connect(stage.notary(0)).await.unwrap()).await;
    let mut borrower = Borrower::ask(greeted(stream).await.0, &stage.config.ticket).await.ok().unwrap();
    let watcher = borrower.link.clone();
    let _trickling = tokio::spawn(async move { borrower.prepare().await.complete(&mut borrower.link).await });
    until("the abort", async || stage.metric("aborted_total{by=\"notary\",reason=\"too_slow\"") == 1.0).await;
    assert!(watcher.traffic().sent > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_prepared_ahead_may_idle_until_its_room_is_needed() {
    let stage = Stage::new(1, &["max_sessions = 2"]);
    let mut idlers = Vec::new();
    for _ in 0..2 {
        let mut borrower = Borrower::admit(&stage).await;
        let at_work = stage.metric("memory_use");
        borrower.prepare().await.complete(&mut borrower.link).await.unwrap();
        until("its rest", async || stage.metric("memory_use") < at_work).await;
        idlers.push(borrower);
    }
    stage.proved().await;
    assert_eq!(idlers[0].link.watch().await, Fault::Aborted(Abort::Evicted));
    assert_eq!(stage.metric("aborted_total"), 1.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_borrower_who_freezes_before_the_servers_hello_loses_its_slot_unless_it_awaits_a_login() {
    let stage = Stage::new(1, &[]);
    let mut logging_in = Borrower::admit(&stage).await;
    logging_in.prepare().await.complete(&mut logging_in.link).await.unwrap();
    let mut at_slow_server = Borrower::admit(&stage).await;
    at_slow_server.prepare().await;
    let _listening = tokio::spawn(async move { at_slow_server.link.watch().await });
    let mut frozen = Borrower::admit(&stage).await;
    frozen.prepare().await;

    until("the frozen session's end", async || stage.log_of(NOTARY).contains(&frozen.id.to_string())).await;
    assert_eq!(frozen.link.watch().await, Fault::Aborted(Abort::TooSlow(Phase::Prepared)));
    until("its slot", async || stage.metric("sessions ") == 2.0).await;
    assert_eq!(stage.metric("aborted_total"), 1.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn garbage_and_vanishing_borrowers_leave_nothing_behind() {
    let stage = Stage::new(1, &[]);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut noise = move || {
        let mut bytes = vec![0; rng.random_range(1..=65536)];
        rng.fill_bytes(&mut bytes);
        bytes
    };
    let mut silent = connect(stage.notary(0)).await;

    // Before TLS, and inside it.
    for start in [&b""[..], b"\x16\x03\x01", b"GET / HTTP/1.1\r\n\r\n", b"GET "] {
        let mut socket = connect(stage.notary(0)).await;
        let _ = socket.write_all(&[start, &noise()].concat()).await;
        let _ = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap();
        let mut stream = secure(&stage, connect(stage.notary(0)).await).await;
        let _ = stream.write_all(&[start, &noise()].concat()).await;
        let _ = timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap();
    }

    // In place of each step of a session.
    let mut sessions = Vec::new();
    for (steps, vanish) in (0..4).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut borrower = Borrower::admit(&stage).await;
        match steps {
            0 => {}
            1 => drop(borrower.prepare().await),
            2 => drop(borrower.fetch(&stage).await),
            _ => {
                let mut fetched = borrower.fetch(&stage).await;
                borrower.commit_honestly(&mut fetched).await.unwrap();
            }
        }
        if !vanish {
            for _ in 0..200 {
                borrower.link.send(noise()).await.unwrap();
            }
            let fault = borrower.link.watch().await;
            assert!(
                matches!(fault, Fault::Aborted(Abort::Malformed(_) | Abort::CheckFailed(_))),
                "{steps}: {fault}"
            );
        }
        sessions.push(borrower.id.to_string());
    }

    assert_eq!(timeout(PATIENCE, silent.read(&mut [0])).await.unwrap().unwrap(), 0);
    until("an empty notary", async || {
        stage.metric("sessions ") + stage.metric("lobby") + stage.metric("memory_use") == 0.0
    })
    .await;
    assert_eq!((stage.metric("aborted_total"), stage.metric("attested_total")), (sessions.len() as f64, 0.0));
    assert!(!stage.log_of(NOTARY).contains("panicked"));
    stage.proved().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_runs_inside_a_websocket() {
    let stage = Stage::new(1, &[]);
    let url = format!("ws://{}/", stage.notary(0));
    let (mut sink, mut source) =
        tokio_tungstenite::client_async(&url, connect(stage.notary(0)).await).await.unwrap().0.split();
    let (inner, outer) = tokio::io::duplex(1 << 16);
    let (mut from_borrower, mut to_borrower) = tokio::io::split(outer);
    tokio::spawn(async move {
        // The edges of messages fall anywhere in the records, and pings come between them.
        let mut buffer = [0; 9999];
        while let Ok(len @ 1..) = from_borrower.read(&mut buffer).await {
            let _ = sink.feed(WebSocketMessage::Ping("".into())).await;
            let _ = sink.send(WebSocketMessage::binary(buffer[..len].to_vec())).await;
        }
    });
    tokio::spawn(async move {
        while let Some(Ok(message)) = source.next().await {
            let _ = to_borrower.write_all(&message.into_data()).await;
        }
    });
    let (link, _) = greeted(secure(&stage, inner).await).await;
    let mut borrower = Borrower::ask(link, &stage.config.ticket).await.ok().unwrap();
    let fetched = borrower.fetch(&stage).await;
    assert_eq!(borrower.finish(fetched).await.verify(&stage.trust).unwrap().session, borrower.id);

    for bad in [WebSocketMessage::text("hello"), WebSocketMessage::binary(vec![22; 1 << 20])] {
        let (mut socket, _) =
            tokio_tungstenite::client_async(&url, connect(stage.notary(0)).await).await.unwrap();
        let _ = socket.send(bad).await;
        assert!(!matches!(socket.next().await, Some(Ok(WebSocketMessage::Binary(_)))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_crowd_is_refused_then_served_and_no_admitted_session_is_lost() {
    const CROWD: usize = 24;
    let stage = Stage::new(1, &["memory_mib = 128", "max_sessions = 12"]);
    let mut crowd = JoinSet::new();
    for _ in 0..CROWD {
        let client = stage.client();
        let request = stage.request();
        crowd.spawn(async move { client.prove(&request, &crate::rig::whole_body()).await.unwrap() });
    }
    while let Some(proved) = crowd.join_next().await {
        proved.unwrap();
        assert!(stage.metric("memory_use") <= 1.0);
    }
    assert!(stage.metric("refused_total") > 0.0);
    assert_eq!((stage.metric("admitted_total"), stage.metric("aborted_total")), (CROWD as f64, 0.0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_borrower_that_goes_silent_loses_its_place_while_one_with_a_slow_bank_keeps_it() {
    let stage = Stage::new(1, &[]);
    let mut patient = Borrower::admit(&stage).await;
    let fetched = patient.fetch(&stage).await;
    let mut dead = Borrower::admit(&stage).await;
    let _unused = dead.fetch(&stage).await;
    let freed = until("the place", async || stage.metric("sessions ") == 1.0);
    tokio::select! {
        fault = patient.link.watch() => panic!("{fault}"),
        () = freed => {}
    }
    assert_eq!(stage.metric("aborted_total{by=\"notary\",reason=\"too_slow\",phase=\"response\""), 1.0);
    patient.finish(fetched).await.verify(&stage.trust).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn regions_reach_the_borrowers_list_and_the_greeting() {
    let flags = ["--region", "eu", "--region", "us"].map(String::from).into();
    let stage = Stage::with_flags(3, &[], flags);
    let listed = |index, region| format!("{region}={}", stage.notary(index));
    let mut expected = [listed(0, "eu"), listed(1, "us"), listed(2, "eu")];
    expected.sort();
    assert_eq!(stage.config.notaries, expected);
    until("a sample of the others", async || {
        let (_, greeting) = greeted(secure(&stage, connect(stage.notary(0)).await).await).await;
        assert_eq!((greeting.protocol, greeting.region), (blindnotary_session::VERSION, Some("eu".into())));
        let others =
            greeting.others.into_iter().map(|peer| format!("{}={}", peer.region.unwrap(), peer.addr));
        let others: Vec<_> = others.collect();
        others.len() == 2 && others.contains(&listed(1, "us")) && others.contains(&listed(2, "eu"))
    })
    .await;
    let enroll = ["enroll", "--dir", ".", "--name", "x", "--role"];
    stage.run(&[&enroll[..], &["operator", "--region", "eu"]].concat()).refused(2, "region");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_behind_a_sick_link_is_not_ready_but_serves_whoever_comes() {
    let stage = Stage::new(1, &[]);
    let link = testbed::link::Link::new("2/2/0".parse().unwrap());
    let mut crawling = JoinSet::new();
    for _ in 0..3 {
        let stream = secure(&stage, link.connect(stage.notary(0)).await.unwrap()).await;
        let mut borrower = Borrower::ask(greeted(stream).await.0, &stage.config.ticket).await.unwrap();
        crawling.spawn(async move { drop(borrower.prepare().await) });
    }
    until("the verdict", async || stage.get(NOTARY, "/readyz").ends_with("slow_link\n")).await;
    let (_, greeting) = greeted(secure(&stage, connect(stage.notary(0)).await).await).await;
    assert!(greeting.load > Load::FULL && greeting.load < Load::CLOSED);
    stage.proved().await;
    stage.until_ready(NOTARY).await;
}
