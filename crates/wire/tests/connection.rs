//! Connections over loopback sockets.

use std::sync::Arc;

use blindnotary_wire::*;
use proptest::prelude::*;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

type End = Connection<Compat<TcpStream>>;

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialled = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (dialled, listener.accept().await.unwrap().0)
}

fn end(socket: TcpStream, side: Side) -> End {
    let (connection, pump) = Connection::new(socket.compat(), side);
    tokio::spawn(pump);
    connection
}

async fn pair() -> (End, End) {
    let (borrower, notary) = sockets().await;
    (end(borrower, Side::Borrower), end(notary, Side::Notary))
}

#[tokio::test]
async fn both_sides_send_more_than_the_sockets_hold_before_either_reads() {
    let (mut borrower, mut notary) = pair().await;
    let frame = |i: usize| vec![i as u8; MAX_FRAME - i];
    for i in 0..400 {
        borrower.send(frame(i)).await.unwrap();
        notary.send(frame(i)).await.unwrap();
    }
    assert!(notary.traffic().queued > 0);
    for i in 0..400 {
        assert!(borrower.recv().await.unwrap() == frame(i));
        assert!(notary.recv().await.unwrap() == frame(i));
    }
    let up = borrower.traffic();
    let down = notary.traffic();
    // The notary stopped reading before the acknowledgements, which came behind the borrower's bulk.
    let acks = (0..400).map(|i| frame(i).len() as u64).sum::<u64>() / ACK_STEP;
    assert_eq!((up.sent, up.queued, up.round_trips), (down.received + acks * HEADER_LEN as u64, 0, 1));
}

#[tokio::test]
async fn a_frame_overtakes_runs_that_give_way_and_they_arrive_whole_and_in_order() {
    let (mut borrower, mut notary) = pair().await;
    let bytes = Arc::new(Vec::from_iter((0..26_000_000).map(|i| (i % 251) as u8)));
    let cuts = [0, 1, 1, MAX_FRAME - 5, 2 * MAX_FRAME - 10, 9_000_000, bytes.len()];
    for cut in cuts.windows(2) {
        let run = Run { head: [7, 9], bytes: bytes.clone(), range: cut[0]..cut[1], gives_way: true };
        notary.send_runs(vec![run]).await.unwrap();
    }
    notary.send(vec![1]).await.unwrap();
    let Traffic { sent, queued, .. } = notary.traffic();
    let (mut bulk, mut overtaken) = (Vec::new(), 0);
    while bulk.len() < bytes.len() {
        match &borrower.recv().await.unwrap()[..] {
            [7, 9, payload @ ..] => bulk.extend_from_slice(payload),
            _ => overtaken = bytes.len() - bulk.len(),
        }
    }
    assert!(overtaken > MAX_FRAME && bulk == *bytes);
    assert_eq!((borrower.traffic().received, notary.traffic().queued), (sent + queued, 0));
    assert_eq!(Arc::strong_count(&bytes), 1);
}

#[tokio::test]
async fn a_notary_learns_what_was_read_and_believes_no_more_than_it_sent() {
    let (mut borrower, mut notary) = pair().await;
    for _ in 0..7 {
        notary.send(vec![0; ACK_STEP as usize / 2]).await.unwrap();
    }
    for _ in 0..5 {
        borrower.recv().await.unwrap();
    }
    borrower.send(vec![1]).await.unwrap();
    notary.recv().await.unwrap();
    assert_eq!(notary.traffic().delivered, 2 * ACK_STEP);

    let (mut liar, notary) = sockets().await;
    liar.write_all(&Frame::Ack.encode()).await.unwrap();
    assert!(end(notary, Side::Notary).watch().await.to_string().contains("weren't sent"));
}

#[tokio::test]
async fn gathered_acknowledgements_leave_once_a_heartbeat_and_none_is_lost() {
    let (mut borrower, mut notary) = pair().await;
    borrower.gather_acks(HEARTBEAT);
    for (half_beats, delivered) in [(3, 0), (4, 3), (5, 3), (9, 6), (11, 7)] {
        for _ in 0..3 {
            notary.send(vec![0; ACK_STEP as usize / 2]).await.unwrap();
            borrower.recv().await.unwrap();
        }
        borrower.gather_acks(HEARTBEAT * half_beats / 2);
        borrower.send(vec![1]).await.unwrap();
        notary.recv().await.unwrap();
        assert_eq!(notary.traffic().delivered, delivered * ACK_STEP);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_bytes_leave_while_the_sender_blocks_its_thread() {
    let (mut borrower, mut notary) = pair().await;
    let (done, blocked) = std::sync::mpsc::channel();
    let (queued, all_queued) = tokio::sync::oneshot::channel();
    let sender = std::thread::spawn(move || {
        for _ in 0..400 {
            futures::executor::block_on(notary.send(vec![7; MAX_FRAME])).unwrap();
        }
        queued.send(notary.traffic().queued).unwrap();
        blocked.recv().unwrap()
    });
    assert!(all_queued.await.unwrap() > 0);
    for _ in 0..400 {
        borrower.recv().await.unwrap();
    }
    done.send(()).unwrap();
    sender.join().unwrap();
}

#[tokio::test]
async fn watching_keeps_frames_skips_heartbeats_and_reports_an_abort() {
    let (mut borrower, mut notary) = pair().await;
    notary.heartbeat();
    notary.send(vec![1, 2]).await.unwrap();
    notary.abort(Abort::Evicted);
    assert_eq!(borrower.watch().await, Fault::Aborted(Abort::Evicted));
    assert_eq!(borrower.recv().await.unwrap(), [1, 2]);
    assert!(borrower.recv().await.is_err());
    assert_eq!(borrower.fault(), Some(Fault::Aborted(Abort::Evicted)));
}

#[tokio::test]
async fn an_abort_overtakes_queued_bulk() {
    let (borrower, mut notary) = pair().await;
    let bytes = Arc::new(vec![0; MAX_FRAME]);
    for gives_way in [true, false].repeat(400) {
        notary
            .send_runs(vec![Run { head: [0; 2], bytes: bytes.clone(), range: 0..MAX_FRAME, gives_way }])
            .await
            .unwrap();
    }
    notary.abort(Abort::ShuttingDown);
    assert_eq!(borrower.watch().await, Fault::Aborted(Abort::ShuttingDown));
    assert!(borrower.traffic().received < 700 * MAX_FRAME as u64);
}

#[tokio::test]
async fn reading_ahead_is_bounded() {
    let (borrower, mut notary) = pair().await;
    for _ in 0..=MAX_READ_AHEAD / MAX_FRAME {
        notary.send(vec![0; MAX_FRAME]).await.unwrap();
    }
    assert!(matches!(borrower.watch().await, Fault::Frame(FrameError::Malformed(_))));
}

#[tokio::test]
async fn bad_frames_are_faults() {
    let cases: [(&[u8], &str); 8] = [
        (&[9, 0, 0, 1, 0], "unknown kind"),
        (&[2, 0, 0, 0], "forbidden length"),
        (&[2, 1, 0, 1], "forbidden length"),
        (&[3, 0, 0, 0], "a heartbeat"),
        (&[1, 0, 0, 2, VERSION + 1, 7], "speaks version"),
        (&[1, 0, 0, 3, VERSION, 7, 0], "bytes after"),
        (&[2, 0, 0, 1, 0], "in place of a message"),
        (&[1, 0, 0, 9, VERSION], "closed"),
    ];
    for (bytes, expected) in cases {
        let (mut raw, notary) = sockets().await;
        raw.write_all(bytes).await.unwrap();
        drop(raw);
        let fault = end(notary, Side::Notary).recv_message().await.unwrap_err();
        assert!(fault.to_string().contains(expected), "{bytes:?}: {fault}");
    }
}

#[tokio::test]
async fn a_name_with_control_characters_is_refused() {
    let (borrower, notary) = pair().await;
    notary.send_message(Message::Greeting(Greeting {
        protocol: 0,
        region: None,
        name: "a\x1b[2J".into(),
        load: Load(0),
        others: vec![],
    }));
    assert!(matches!(borrower.recv_message().await, Err(Fault::Frame(_))));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), cases: 4096, ..Default::default() })]

    #[test]
    fn whatever_decodes_encodes_to_no_more_bytes(variant in 0..9u8, rest in prop::collection::vec(0..4u8, 0..40)) {
        let payload = [&[VERSION, variant], &rest[..]].concat();
        let header = Header::parse([1, 0, 0, payload.len() as u8]).unwrap();
        if let Ok(frame) = Frame::decode(header, payload.clone()) {
            prop_assert!(frame.encode().len() <= HEADER_LEN + payload.len());
        }
    }
}

#[tokio::test]
async fn a_borrower_that_reads_answers_heartbeats_and_may_send_no_others() {
    let (borrower, notary) = pair().await;
    notary.send_message(Message::NotLogged);
    borrower.recv_message().await.unwrap();
    (0..16).for_each(|_| notary.heartbeat());
    notary.send_message(Message::NotLogged);
    borrower.recv_message().await.unwrap();
    assert_eq!(borrower.traffic().sent, 8);
    borrower.send_message(Message::NotLogged);
    borrower.heartbeat();
    assert!(matches!(notary.recv_message().await, Ok(Message::NotLogged)));
    assert!(notary.recv_message().await.unwrap_err().to_string().contains("a heartbeat"));
}

#[tokio::test]
async fn each_end_may_pad_once_and_no_reader_sees_that() {
    let (borrower, notary) = pair().await;
    for [mut from, mut to] in [[borrower.clone(), notary.clone()], [notary, borrower]] {
        from.pad();
        from.send(vec![1]).await.unwrap();
        assert_eq!(to.recv().await.unwrap(), [1]);
    }
    let (borrower, notary) = pair().await;
    borrower.pad();
    borrower.pad();
    assert!(notary.watch().await.to_string().contains("more padding"));
}

#[tokio::test]
async fn a_borrower_may_ask_to_stay_once_and_a_notary_may_grant_only_that() {
    let (borrower, notary) = pair().await;
    borrower.ask_to_stay();
    borrower.ask_to_stay();
    tokio::select! {
        fault = notary.watch() => panic!("{fault}"),
        () = notary.wish_to_stay() => assert!(borrower.traffic().awaits_stay),
    }
    notary.grant_stay();
    notary.grant_stay();
    assert!(borrower.watch().await.to_string().contains("out of turn"));
    assert!(!borrower.traffic().awaits_stay);

    let (borrower, notary) = pair().await;
    borrower.grant_stay();
    borrower.grant_stay();
    assert!(notary.watch().await.to_string().contains("out of turn"));
}

#[tokio::test]
async fn the_largest_message_of_each_kind_arrives() {
    use blindnotary_trust::{MAX_TICKET_LEN, Place, PlaceClaim, Role, SecretKey, testing::Fleet};

    let (fleet, key) = (Fleet::new(), SecretKey::generate());
    let name = (1..).map(|len| "n".repeat(len)).take_while(|name| is_plain(name)).last().unwrap();
    let (region, load) = (Some(name.clone()), Load::CLOSED);
    let others =
        vec![Peer { name: name.clone(), addr: name.clone(), region: region.clone(), load }; MAX_PEERS];
    let registrar = fleet.root.enroll(&name[..63], Role::Registrar, None).unwrap();
    let place = Place::issue(&fleet.leased_notary(&registrar, 1 << 60), "tenant", &key.public(), u64::MAX);
    let (ticket, offer) = ("t".repeat(MAX_TICKET_LEN), vec![0; MAX_OFFER]);
    let claim = Some(PlaceClaim::new(&key, Some(place.clone()), &name, &offer).into());
    let priority = Priority { is_low: true, waited_ms: u16::MAX };
    let refusal = Refusal {
        reason: Reason::Busy,
        retry_after_ms: Some(u32::MAX),
        others: others.clone(),
        place: Some(place.into()),
    };
    let (borrower, notary) = pair().await;
    for message in [
        Message::Greeting(Greeting { protocol: u8::MAX, name, region, load, others }),
        Message::Refused(refusal),
        Message::Hello(Hello { ticket: ticket.clone(), offer, priority, tag: Tag([0; 16]), claim }),
        Message::Lookup(Lookup { ticket, session: fleet.session(0) }),
    ] {
        notary.send_message(message.clone());
        assert_eq!(format!("{:?}", borrower.recv_message().await.unwrap()), format!("{message:?}"));
    }
}
