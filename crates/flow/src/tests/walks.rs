//! Seeded walks in which the borrower, the bank, the device, the host and the prover act in any order.

use blindnotary_client::{Advice, Party};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::sim::*;
use crate::{Action, Choice, Delivery, Event, HostKind, ScreenKind, Sockets, Start, machine::News};

/// What the walk knows apart from the machine.
#[derive(Default)]
struct Witness {
    proofs_ended: usize,
    /// The logins that were given to those proofs.
    logins_ended: usize,
    /// What the last review showed on which Share was pressed.
    agreed: Option<Delivery>,
}

fn step(sim: &mut Sim, witness: &mut Witness, rng: &mut ChaCha8Rng) {
    let is_proving = sim.prepared().len() > witness.proofs_ended;
    let has_login = sim.logins().len() > witness.logins_ended;
    let name = *["Ann", "Bob"].choose(rng).unwrap();
    match rng.random_range(0..12) {
        0..=1 => {
            let screen = sim.screen();
            let choice = screen.buttons.choose(rng).unwrap().choice;
            if choice == Choice::Share {
                witness.agreed = Some(delivery_of(if sim.text().contains("Ann") { "Ann" } else { "Bob" }));
            }
            if !matches!(choice, Choice::Leave | Choice::Report) || rng.random_ratio(1, 30) {
                sim.send(Event::Pressed { screen: screen.id, choice, checked: false });
            }
        }
        2 => _ = sim.log_in(name),
        3 => _ = sim.visit([script("/me"), page("/in").posting("pin=1")].choose(rng).unwrap().clone()),
        4 => {
            let network = Event::Network { online: rng.random_ratio(3, 4) };
            let events =
                [network, Event::Background, Event::Foreground, Event::Foreground, Event::BankClosed];
            sim.send(events.choose(rng).unwrap().clone());
        }
        5 => sim.wait(rng.random_range(0..4000)).is_market_up = rng.random(),
        6 if has_login => {
            _ = sim.hear(News::Preview(showing(name))).hear(News::LoginLost(rng.random_range(0..2)))
        }
        7 if is_proving => {
            (witness.proofs_ended, witness.logins_ended) = (sim.prepared().len(), sim.logins().len());
            let failures = [
                failure("timeout", Party::Notary, RETRY),
                failure("status", Party::Server, Advice::LogInAgain),
            ];
            match has_login && rng.random() {
                true => sim.finish(name),
                false => sim.fail(failures[usize::from(has_login && rng.random())].clone()),
            };
        }
        _ if sim.late.is_empty() => {}
        _ => _ = sim.catch_up(),
    }
}

#[test]
fn no_order_of_events_shares_what_wasnt_reviewed_or_leaves_the_borrower_stuck() {
    let first = start(&template(json!({})));
    let mut shared = 0;
    for seed in 0..150 {
        let (mut rng, mut witness) = (ChaCha8Rng::seed_from_u64(seed), Witness::default());
        let host = *[HostKind::App, HostKind::Extension].choose(&mut rng).unwrap();
        let mut sim = Sim::new(Start { host, ..first.clone() });
        sim.is_slow = |_| true;
        for _ in 0..150 {
            step(&mut sim, &mut witness, &mut rng);
            assert!(sim.prepared().len() <= witness.proofs_ended + 1, "seed {seed}: two proofs at once");
            assert!(sim.logins().len() <= witness.logins_ended + 1, "seed {seed}: two logins for one proof");
            let is_storing = sim.late.iter().any(|event| matches!(event, Event::CountsStored { .. }));
            assert!(
                !(is_storing && sim.sockets == Sockets::Open),
                "seed {seed}: sending before a count is stored"
            );
            for delivery in sim.deliveries().into_iter().filter(|it| matches!(it, Delivery::Proof(_))) {
                assert_eq!(Some(delivery), witness.agreed, "seed {seed}");
            }
        }
        shared += usize::from(matches!(sim.deliveries()[..], [Delivery::Proof(_), ..]));

        // Once everyone else has done their part, the flow waits only for the borrower, who can leave.
        sim.is_market_up = true;
        sim.send(Event::Foreground).send(Event::Network { online: true });
        while !sim.late.is_empty() || sim.logins().len() > witness.logins_ended {
            match std::mem::replace(&mut witness.logins_ended, sim.logins().len()) < sim.logins().len() {
                true => sim.finish("Ann"),
                false => sim.catch_up(),
            };
        }
        if !sim.is_closed() {
            assert_ne!(sim.screen().kind, ScreenKind::Proving, "seed {seed}");
            sim.send(Event::Pressed { screen: sim.screen().id, choice: Choice::Leave, checked: false });
        }
        assert!(sim.is_closed(), "seed {seed}: {}", sim.text());
        assert_eq!(sim.actions.iter().filter(|action| matches!(action, Action::Close { .. })).count(), 1);
    }
    assert!(shared >= 30, "only {shared} walks got as far as sharing");
}
