//! Sessions that are kept while the borrower logs in.

use blindnotary_wire::Reason;

use super::{
    fake::{Door, Fault::*, NEVER, Point::*, ms},
    world::{Scene, World},
};
use crate::machine::Notice;

fn handshakes(world: &World) -> usize {
    world.count(|notice| matches!(notice, Notice::Ready))
}

#[test]
fn an_early_handshakes_session_carries_the_request() {
    let world = Scene::new(2).login(ms(3000), true).play();
    assert_eq!((world.outcome.is_ok(), handshakes(&world), world.dials.len()), (true, 1, 1));
}

#[test]
fn a_form_that_is_submitted_without_end_wastes_three_sessions_and_costs_the_login_none() {
    for scene in [Scene::new(1).post(), Scene::new(2)] {
        let world = scene.login(ms(200_000), true).play();
        assert_eq!((handshakes(&world), world.sessions().len(), world.senders().len()), (3, 4, 1));
        assert_eq!((world.outcome.is_ok(), world.budget.spent(), world.setbacks.len()), (true, 0, 0));
    }
}

#[test]
fn a_handshake_that_fails_before_the_login_is_counted_and_its_notary_is_left() {
    let world = Scene::new(2).login(ms(5000), true).fault(0, KeyExchange, Cut).play();
    assert_eq!((world.outcome.is_ok(), world.budget.spent(), world.senders()), (true, 1, vec![1]));
}

#[test]
fn a_notary_can_end_the_call_before_the_login_only_if_no_handshake_has_begun() {
    let accomplice = Door::Refuses { reason: Reason::TicketInvalid, hint_ms: 0, until: NEVER };
    for (at, waits) in [(SetUp, false), (KeyExchange, true)] {
        let world = Scene::new(2).login(ms(5000), true).fault(0, at, Cut).door(1, accomplice).play();
        assert_eq!((world.now >= ms(5000), world.outcome.unwrap_err().kind()), (waits, "ticket_invalid"));
    }
}

#[test]
fn sessions_that_a_notary_ends_are_replaced_ever_more_slowly_and_then_not_at_all() {
    let world =
        (0..20).fold(Scene::new(1), |scene, _| scene.fault(0, Idle, Cut)).login(ms(300_000), false).play();
    let gaps = Vec::from_iter(world.hellos.windows(2).map(|pair| pair[1].0 - pair[0].0));
    assert!(gaps.len() == 8 && gaps.is_sorted(), "{gaps:?}");
    assert!(world.outcome.is_ok() && world.hellos[8].0 >= ms(300_000));
}

#[test]
fn a_borrower_waits_for_room_once_and_insists_from_the_end_of_its_login() {
    let (login, patience) = (ms(20_000), ms(6000));
    let full = Door::Refuses { reason: Reason::Busy, hint_ms: 500, until: NEVER };
    let mut scene = Scene { spent: 1, ..Scene::new(1) }.door(0, full).login(login, false);
    scene.demand.patience = patience;
    let world = scene.play();
    assert_eq!(world.count(|notice| matches!(notice, Notice::Connecting)), 2);
    assert!(world.hellos.iter().all(|(at, _, priority)| priority.is_low == (*at < login)));
    // The last pause isn't taken if it would end too late, so the whole patience needn't pass.
    assert!((patience - ms(1000)..patience + ms(100)).contains(&(world.now - login)));
    assert_eq!(world.outcome.unwrap_err().kind(), "busy");
}

#[test]
fn a_kept_session_is_left_only_for_a_spare_that_is_ready() {
    for fault in [LosesLog(NEVER), Freeze(NEVER)] {
        let world = Scene::new(2).post().login(ms(8000), false).fault(0, Idle, fault).play();
        let [first, spare] = world.sessions()[..] else { panic!("two sessions") };
        assert!(spare.admitted < first.closed.unwrap() && first.closed.unwrap() < ms(8000), "{fault:?}");
        assert_eq!((world.outcome.is_ok(), world.senders(), world.budget.spent()), (true, vec![1], 0));
    }
    for fault in [LosesLog(ms(5000)), Freeze(ms(5000))] {
        let world = Scene::new(1).post().login(ms(8000), false).fault(0, Idle, fault).play();
        assert_eq!((world.outcome.is_ok(), world.sessions().len()), (true, 1), "{fault:?}");
    }
}
