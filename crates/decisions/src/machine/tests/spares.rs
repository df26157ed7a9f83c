//! Notaries and relays that fall silent or slow in a session.

use super::{
    fake::{Door, Fault::*, NEVER, Point::*, ms, whole},
    world::Scene,
};
use crate::{Advice, Kind, machine::Notice};
use blindnotary_wire::Reason;

#[test]
fn a_spare_is_dialled_at_the_first_late_heartbeat_and_takes_over_after_three() {
    let world = Scene::new(2).fault(0, KeyExchange, Freeze(NEVER)).play();
    let [first, spare] = world.sessions()[..] else { panic!("two sessions") };
    let since_freezing = |time| time - first.struck.unwrap();
    assert!((ms(300)..ms(350)).contains(&since_freezing(world.dials[1].0)));
    assert!((ms(750)..ms(800)).contains(&since_freezing(first.closed.unwrap())));
    assert!(spare.admitted < first.closed.unwrap() && first.closed < spare.exposed);
    assert!(matches!(world.notices[..], [Notice::Connecting, Notice::Retrying(_), Notice::Preparing(_)]));
    assert_eq!(
        (world.outcome.is_ok(), world.senders(), world.setbacks),
        (true, vec![1], vec!["notary_silent"])
    );
}

#[test]
fn a_notary_that_has_lost_the_log_is_left_only_by_a_request_that_another_can_serve() {
    let play = |scene: Scene| scene.fault(0, RequestSent, LosesLog(ms(8000))).play();
    let world = play(Scene::new(2));
    let first = world.sessions()[0];
    assert!(first.closed.unwrap() < first.struck.unwrap() + ms(1000));
    assert_eq!(
        (world.outcome.is_ok(), world.senders(), world.setbacks),
        (true, vec![0, 1], vec!["log_unavailable"])
    );
    for scene in [Scene::new(1), Scene::new(2).post()] {
        let world = play(scene);
        assert_eq!((world.outcome.is_ok(), world.senders(), world.budget.spent()), (true, vec![0], 0));
    }
}

#[test]
fn a_notary_that_speaks_again_keeps_its_session_and_the_spare_is_dropped() {
    let world = Scene::new(2).fault(0, KeyExchange, Freeze(ms(600))).play();
    let [first, spare] = world.sessions()[..] else { panic!("two sessions") };
    assert!(spare.closed < first.sent && spare.exposed.is_none());
    assert_eq!((world.outcome.is_ok(), world.senders(), world.budget.spent()), (true, vec![0], 0));
}

#[test]
fn a_notary_that_is_down_hung_or_slow_at_any_point_is_outlived() {
    let unharmed = Scene::new(2).play().now;
    for at in [SetUp, KeyExchange, RequestSent, LastReply] {
        for fault in [Cut, Freeze(NEVER), Slow(2)] {
            let world = Scene::new(2).fault(0, at, fault).play();
            let struck = world.sessions()[0].struck.unwrap();
            assert!(world.outcome.is_ok() && world.now < struck + ms(1100) + unharmed, "{fault:?} at {at:?}");
        }
    }
}

#[test]
fn a_slow_notary_is_left_for_a_faster_one_by_a_get_or_a_post_that_has_not_left() {
    for (scene, at, lost) in
        [(Scene::new(2), SetUp, 0), (Scene::new(2).post(), SetUp, 0), (Scene::new(2).post(), KeyExchange, 1)]
    {
        let world = scene.fault(0, at, Slow(2)).play();
        assert_eq!((world.outcome.is_ok(), world.senders(), world.budget.spent()), (true, vec![1], lost));
        assert_eq!(world.setbacks, ["notary_slow"]);
        assert!(world.hellos[1].2.is_low, "the whole fleet may be busy");
    }
}

#[test]
fn a_session_that_is_being_prepared_leaves_a_slow_notary_too() {
    let world = Scene::new(2).login(ms(5000), false).fault(0, SetUp, Slow(2)).play();
    assert!(world.sessions()[0].closed.unwrap() < ms(2000));
    assert_eq!((world.outcome.is_ok(), world.senders(), world.sessions().len()), (true, vec![1], 2));
}

#[test]
fn a_borrower_whose_own_link_is_slow_keeps_its_notary() {
    let world = Scene { link_mbit: 4, ..Scene::new(2) }.play();
    let [first, spare] = world.sessions()[..] else { panic!("two sessions") };
    assert!(first.bytes == whole() && spare.bytes < 1_000_000, "{} bytes", spare.bytes);
    assert_eq!((world.outcome.is_ok(), world.senders(), world.setbacks.len()), (true, vec![0], 0));
}

#[test]
fn a_borrower_whose_own_link_pauses_keeps_its_notary_and_downloads_one_set_up() {
    for (link_mbit, pause) in [(2, 400), (2, 900), (6, 900), (6, 3000), (10, 2000), (12, 4000)] {
        let world = Scene { link_mbit, pause: ms(pause), ..Scene::new(3) }.play();
        let spares: u64 = world.sessions()[1..].iter().map(|spare| spare.bytes).sum();
        assert!(spares < 500_000, "{spares} bytes at {link_mbit} Mbit/s with pauses of {pause} ms");
        assert_eq!((world.outcome.is_ok(), world.senders(), world.setbacks.len()), (true, vec![0], 0));
    }
}

#[test]
fn a_frozen_notary_gets_its_spare_as_soon_after_many_pauses_as_after_none() {
    let scene = Scene { link_mbit: 2, pause: ms(900), ..Scene::new(3) };
    let world = scene.fault(0, RequestSent, Freeze(NEVER)).play();
    let first = world.sessions()[0];
    let spare = world.sessions().into_iter().rfind(|it| it.sent.is_some()).unwrap();
    let struck = first.struck.unwrap();
    assert!(struck > ms(25_000) && struck < spare.admitted && spare.admitted < struck + ms(2100));
    assert!(first.closed.unwrap() < struck + ms(9500));
    // Keeping the frozen one meanwhile doesn't slow the spare, whose set-up takes 30.7 s on this link.
    assert!(spare.sent.unwrap() <= struck + ms(31_060) && world.now <= struck + ms(33_070));
    assert_eq!((world.outcome.is_ok(), world.setbacks), (true, vec!["notary_silent"]));
}

#[test]
fn a_silent_relay_gets_a_spare_and_costs_the_login_nothing() {
    let world = Scene::new(2).fault(0, RequestSent, RelayFreezes).play();
    let [first, spare] = world.sessions()[..] else { panic!("two sessions") };
    assert!(
        spare.admitted < first.closed.unwrap() && first.closed.unwrap() < first.struck.unwrap() + ms(800)
    );
    assert_eq!((world.outcome.is_ok(), world.budget.spent(), world.setbacks), (true, 0, vec!["relay_lost"]));
}

#[test]
fn a_post_that_has_left_gets_no_spare_and_sits_out_nine_seconds_but_not_ten() {
    let paused = Scene::new(2).post().fault(0, RequestSent, Freeze(ms(9000))).play();
    assert_eq!((paused.outcome.is_ok(), paused.dials.len()), (true, 1));

    let frozen = Scene::new(2).post().fault(0, RequestSent, Freeze(NEVER)).play();
    assert!(frozen.now < frozen.sessions()[0].struck.unwrap() + ms(10_000) && frozen.dials.len() == 1);
    let error = frozen.outcome.unwrap_err();
    assert_eq!((error.cause(), error.advice()), (Kind::NotarySilent, Advice::CheckOutcome));
}

#[test]
fn a_notary_caught_in_a_spare_that_was_dropped_gets_no_session() {
    let mut scene = Scene::new(2).fault(0, KeyExchange, Freeze(ms(600))).fault(1, SetUp, Cheat);
    scene.notaries[0].cuts_last_replies = 1;
    let world = scene.play();
    assert_eq!(Vec::from_iter(world.hellos.iter().map(|hello| hello.1)), [0, 1, 0]);
    assert_eq!((world.outcome.is_ok(), world.setbacks), (true, vec!["notary_lost"]));
}

#[test]
fn a_posts_lost_attestation_is_looked_up_until_the_log_answers() {
    let electing = Door::Refuses { reason: Reason::LogUnavailable, hint_ms: 500, until: ms(6000) };
    let world = Scene::new(2).post().fault(0, LastReply, Freeze(NEVER)).door(1, electing).play();
    assert_eq!((world.outcome.is_ok(), world.hellos.len(), world.budget.spent()), (true, 1, 0));
    assert!(world.dials.len() > 2, "the first lookup was refused");
}

/// Both have only one notary to go to, and the spare's turn comes second.
#[test]
fn a_spares_hello_does_not_follow_the_refusal_of_a_lookup() {
    let full = Door::Refuses { reason: Reason::Busy, hint_ms: 60_000, until: NEVER };
    let world = Scene::new(2).fault(0, LastReply, Freeze(ms(900))).door(1, full).play();
    assert_eq!((world.outcome.is_ok(), world.dials.len(), world.hellos.len()), (true, 3, 1));
}

#[test]
fn a_lookup_leaves_a_region_that_has_lost_the_log() {
    for (near, has_regions) in [(12, false), (40, true)] {
        let scene = Scene { seed: Some(1), has_regions, ..Scene::new(near + 1) }.post();
        let mut scene = (0..near).fold(scene, |scene, index| scene.fault(index, LastReply, Freeze(NEVER)));
        scene.notaries[..near].iter_mut().for_each(|notary| notary.holds_lookups = true);
        scene.notaries[near].round_trip = ms(300);
        let world = scene.play();
        assert!(world.outcome.is_ok() && world.senders()[0] < near, "{near}");
    }
}
