//! Scenes drawn at random. The world checks the promises, and a seed replays a failure.

use blindnotary_wire::Reason;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    fake::{
        Door,
        Fault::{self, *},
        NEVER,
        Point::{self, *},
        ms,
    },
    world::{Login, Scene, World},
};
use crate::{Advice, login::secrets::Secrets};

const SEEDS: u64 = 2000;

fn any_fault(rng: &mut ChaCha8Rng) -> (Point, Fault) {
    let (pause, slow) = (Freeze(ms(rng.random_range(200..2000))), Slow(rng.random_range(1..10)));
    let fault =
        *[Cut, Cheat, Freeze(NEVER), pause, slow, RelayFreezes, PagePauses, OtherMode].choose(rng).unwrap();
    (*[SetUp, Idle, KeyExchange, RequestSent, LastReply].choose(rng).unwrap(), fault)
}

/// Any way to turn a borrower away that another notary could make good.
fn any_door(rng: &mut ChaCha8Rng) -> Door {
    let until = *[ms(rng.random_range(0..8000)), NEVER].choose(rng).unwrap();
    let reason =
        *[Reason::Busy, Reason::Draining, Reason::LogUnavailable, Reason::Version].choose(rng).unwrap();
    let refuses = Door::Refuses { reason, hint_ms: rng.random_range(100..3000), until };
    *[Door::Down(until), Door::Hung, Door::DropsHellos, refuses, refuses].choose(rng).unwrap()
}

/// A GET through sound notaries.
fn calm(rng: &mut ChaCha8Rng, notaries: usize) -> Scene {
    let mut scene = Scene::new(notaries);
    scene.seed = rng.random_bool(0.5).then(|| rng.random());
    scene.link_mbit = *[4, 20, 100, 100].choose(rng).unwrap();
    let login = Login { ends: ms(rng.random_range(0..4000)), submits: rng.random(), is_called_off: false };
    scene.login = rng.random_bool(0.5).then_some(login);
    for notary in &mut scene.notaries {
        notary.round_trip = ms(rng.random_range(10..200));
    }
    scene
}

fn play(seed: u64, scene: Scene) -> World {
    let copy = scene.clone();
    std::panic::catch_unwind(|| copy.play()).unwrap_or_else(|_| panic!("seed {seed}: {scene:#?}"))
}

#[test]
fn no_mix_of_faults_breaks_a_promise() {
    let mut endings = Vec::new();
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut scene = calm(rng, 1 + seed as usize % 4);
        scene.spent = *[0, 0, 0, 1, 2].choose(rng).unwrap();
        scene.demand.secrets = if rng.random_bool(0.2) { Secrets::Guessable } else { Secrets::Random };
        scene.login.iter_mut().for_each(|login| login.is_called_off = rng.random_bool(0.1));
        for notary in &mut scene.notaries {
            notary.door = if rng.random_bool(0.3) { any_door(rng) } else { Door::Open };
            notary.faults = (0..rng.random_range(0..6)).map(|_| any_fault(rng)).collect();
        }
        let world = play(seed, if rng.random() { scene.post() } else { scene });
        endings.push(world.outcome.err().map(|error| error.advice().name()));
    }
    // The scenes must reach each way of ending.
    let advice = [Advice::Retry(NEVER), Advice::LogInAgain, Advice::CheckOutcome].map(|it| Some(it.name()));
    for ending in advice.into_iter().chain([None]) {
        assert!(endings.iter().filter(|&&it| it == ending).count() > 20, "{ending:?}");
    }
}

#[test]
fn one_bad_notary_fails_no_get_while_another_is_sound() {
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut scene = calm(rng, 2 + seed as usize % 3);
        scene.notaries[0].door = if rng.random_bool(0.3) { any_door(rng) } else { Door::Open };
        let is_the_notarys = |(_, fault): &(Point, Fault)| matches!(fault, Cut | Cheat | Freeze(_) | Slow(_));
        scene.notaries[0].faults = (0..20).map(|_| any_fault(rng)).filter(is_the_notarys).collect();
        let world = play(seed, scene.clone());
        assert!(
            world.outcome.is_ok() && world.budget.spent() <= 1,
            "seed {seed}: {:?} in {scene:#?}",
            world.outcome
        );
    }
}
