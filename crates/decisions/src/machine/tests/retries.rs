//! Which notary is tried next, and when none is.

use blindnotary_wire::Reason;

use super::{
    fake::{Door, Fault::*, NEVER, Point::*, ms},
    world::Scene,
};
use crate::{Advice, Kind, Party, login::secrets::Secrets};

#[test]
fn three_notaries_get_one_attempt_each_and_a_fourth_none() {
    let mut scene = (0..5).fold(Scene::new(5), |scene, index| scene.fault(index, RequestSent, Cut));
    scene.notaries[1].name = 0;
    let world = scene.play();
    assert_eq!((world.senders(), world.sessions().len()), (vec![0, 2, 3], 3));
    let error = world.outcome.unwrap_err();
    assert_eq!((error.cause(), error.retry_after()), (Kind::NotaryLost, None));
}

#[test]
fn a_resumed_count_allows_exactly_what_is_left_of_the_limit() {
    for (secrets, allowed) in [(Secrets::Random, [3, 2, 1, 0]), (Secrets::Guessable, [1, 0, 0, 0])] {
        for notaries in [1, 2] {
            for (spent, allowed) in (0..).zip(allowed) {
                let scene = Scene { spent, ..Scene::new(notaries) };
                let mut scene =
                    (0..8).fold(scene, |scene, turn| scene.fault(turn % notaries, RequestSent, Cut));
                scene.demand.secrets = secrets;
                let world = scene.play();
                assert_eq!(world.senders().len(), allowed);
                assert_eq!(world.outcome.unwrap_err().advice(), Advice::LogInAgain);
            }
        }
    }
}

#[test]
fn a_post_moves_to_another_notary_only_until_it_has_left() {
    for (at, sender) in [(SetUp, 1), (KeyExchange, 1), (RequestSent, 0), (LastReply, 0)] {
        let world = Scene::new(2).post().fault(0, at, Cut).play();
        assert_eq!((world.senders(), world.outcome.is_ok()), (vec![sender], sender == 1), "{at:?}");
    }
}

#[test]
fn failures_that_cost_the_login_nothing_are_limited_too() {
    for (fault, sessions) in [(Cut, 6), (OtherMode, 4)] {
        let world = (0..9).fold(Scene::new(1), |scene, _| scene.fault(0, SetUp, fault)).play();
        assert_eq!(
            (world.outcome.is_ok(), world.sessions().len(), world.budget.spent()),
            (false, sessions, 0)
        );
        let honest = (1..sessions).fold(Scene::new(1), |scene, _| scene.fault(0, SetUp, fault)).play();
        assert!(honest.outcome.is_ok());
    }
    let world = (0..9).fold(Scene::new(1), |scene, _| scene.fault(0, RequestSent, PagePauses)).play();
    assert_eq!((world.outcome.is_ok(), world.setbacks), (true, vec!["paused"; 2]));
}

#[test]
fn a_dead_or_silent_address_holds_up_the_next_for_a_fraction_of_a_second() {
    for seed in [None, Some(1), Some(2), Some(3)] {
        let scene = |notaries| {
            let scene = Scene { seed, ..Scene::new(notaries) }.door(0, Door::Down(NEVER));
            (1..5).fold(scene, |scene, index| scene.door(index, Door::Hung))
        };
        let dials = scene(5).play().dials;
        assert!((0..5).all(|index| dials.iter().any(|&(at, dialled)| dialled == index && at < ms(1000))));
        let world = scene(6).play();
        assert!(world.outcome.is_ok() && world.hellos[0].0 < ms(1250));
    }
}

#[test]
fn a_fleet_that_is_down_or_stays_full_is_worth_another_call() {
    let full = Door::Refuses { reason: Reason::Busy, hint_ms: 500, until: NEVER };
    for (door, kind) in [(Door::Down(NEVER), "unreachable"), (Door::Hung, "unreachable"), (full, "busy")] {
        let error = Scene::new(2).door(0, door).door(1, door).play().outcome.unwrap_err();
        assert_eq!((error.kind(), error.party(), error.is_refusal()), (kind, Party::Notary, door == full));
        assert!(error.retry_after().is_some());
    }
}

#[test]
fn a_notary_that_has_come_back_is_dialled_again_while_another_refuses() {
    let full = Door::Refuses { reason: Reason::Busy, hint_ms: 100, until: NEVER };
    let world = Scene { seed: Some(1), ..Scene::new(2) }.door(0, full).door(1, Door::Down(ms(20_000))).play();
    assert!(world.dials.iter().filter(|(_, index)| *index == 1).count() > 5);
    assert_eq!((world.outcome.is_ok(), world.senders()), (true, vec![1]));
}

#[test]
fn a_cold_borrower_goes_to_the_near_region_and_to_a_far_one_when_that_is_lost() {
    for (seed, has_regions) in (0..100).zip([false, true].into_iter().cycle()) {
        let mut scene = Scene { seed: Some(seed), has_regions, ..Scene::new(9) };
        for (index, notary) in scene.notaries.iter_mut().enumerate() {
            notary.round_trip = ms([600, 10, 900][index % 3]);
        }
        let world = scene.clone().play();
        assert!(world.outcome.is_ok() && world.hellos.iter().all(|hello| hello.1 % 3 == 1), "seed {seed}");

        let world = [1, 4, 7].into_iter().fold(scene, |scene, near| scene.door(near, Door::Hung)).play();
        assert!(world.outcome.is_ok() && world.setbacks.is_empty(), "seed {seed}");
    }
}
