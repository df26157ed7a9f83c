//! A session's offer, its limits, and the steps that an ordinary one leaves out.

use blindnotary_engine::Role;
use blindnotary_engine::Start;
use blindnotary_engine::testing::{End, ends, run_until_stalled};
use blindnotary_mpc::Link;
use blindnotary_mpc::ot::HolderSetup;
use blindnotary_tls::{Mode, Scalar, Version};
use blindnotary_trust::testing::Fleet;
use futures::{FutureExt, future::join};

use super::harness::{Case, run};
use crate::borrower::Proposal;
use crate::joint::{Greeted, Preparing};
use crate::message::{self, Greeting, Transcript};
use crate::notary::Offer;
use crate::{Error, Plan};

fn tls13() -> Mode {
    Mode::ALL.into_iter().find(|mode| mode.suite.version() == Version::Tls13).unwrap()
}

fn plan() -> Plan {
    Plan::new(Mode::default(), 16).unwrap()
}

#[test]
fn an_offer_has_one_length_and_one_version() {
    let mut offer = Proposal::new(plan()).offer().to_vec();
    assert!(Offer::parse(&offer).is_ok() && !Offer::is_other_version(&offer));
    assert!(Offer::parse(&offer[..offer.len() - 1]).is_err());
    offer[0] += 1;
    assert!(Offer::parse(&offer).is_err() && Offer::is_other_version(&offer));
}

#[test]
fn tls12_has_no_hybrid_group() {
    let mut offer = Proposal::new(Plan::new(super::modes::HYBRID, 16).unwrap()).offer().to_vec();
    assert!(Offer::parse(&offer).is_ok());
    offer[1] = 0;
    assert!(matches!(Offer::parse(&offer), Err(Error::Malformed("mode"))));
}

#[test]
fn each_party_takes_only_so_much_more_than_an_honest_one_sends() {
    let session = Fleet::new().session(0);
    let takes = |is_notary: bool, kilobytes: usize| {
        let [mut flooded, mut flooding] = ends(&|_, _, _| ());
        for _ in 0..kilobytes {
            // Lane 1000 is a parcel that is never due.
            flooding.send([&1000u16.to_be_bytes()[..], &[0; 1000]].concat()).now_or_never();
        }
        let proposal = Proposal::new(plan());
        if is_notary {
            Offer::parse(proposal.offer()).unwrap().prepare(&mut flooded, session).now_or_never().is_none()
        } else {
            proposal.prepare(&mut flooded, session).now_or_never().is_none()
        }
    };
    let traffic = plan().cost().traffic;
    for (is_notary, limit) in [(false, traffic * 3 / 2), (true, traffic / 6)] {
        assert!(takes(is_notary, limit / 1000) && !takes(is_notary, limit / 1000 + 1), "{is_notary}");
    }
}

#[test]
fn a_plan_charges_for_each_byte_and_for_a_fold_from_3073_on() {
    for mode in Mode::ALL {
        let cost = |capacity| Plan::new(mode, capacity).unwrap().cost();
        let step = |capacity| cost(capacity + 16).memory - cost(capacity).memory;
        assert!(
            step(3056).abs_diff(step(16)) < 8 && step(3072) > 100 * step(16) && step(4096) > step(16),
            "{mode}"
        );
        // One step is rounded, by up to 7 bytes. Over 512 bytes the roundings cancel.
        assert_eq!(cost(3072).memory - cost(2560).memory, cost(528).memory - cost(16).memory, "{mode}");
        assert!(cost(16).memory > 8 * cost(16).resting, "{mode}");
    }
}

#[test]
fn a_completed_set_up_rests_on_both_sides() {
    let [mut near, mut far] = ends(&|_, _, _| ());
    let session = Fleet::new().session(0);
    let proposal = Proposal::new(plan());
    let offer = Offer::parse(proposal.offer()).unwrap();
    let mut rested = [false; 2];
    let [borrower, notary] = &mut rested;
    run_until_stalled(join(
        async {
            let ready = proposal.prepare(&mut near, session).await.unwrap().finish(&mut near).await.unwrap();
            *borrower = ready.complete(&mut near).await.is_ok();
        },
        async { offer.prepare(&mut far, session).await?.start_resting(&mut far, || *notary = true).await },
    ));
    assert_eq!(rested, [true; 2]);
}

#[test]
fn a_notary_is_acquitted_only_by_a_release_that_holds() {
    let case = || Case { mode: tls13(), acquits: true, ..Case::default() };
    assert!(matches!(run(&case()).borrower, Some(Ok(()))));
    assert!(matches!(run(&Case { logged: |_| [0; 32], ..case() }).borrower, Some(Err(_))));
}

/// A tag for a Finished would be masked by a block of the request's keystream, which must have no second use.
#[test]
fn tls13_has_no_tag_before_the_requests() {
    let [mut near, mut far] = ends(&|_, _, _| ());
    let session = Fleet::new().session(0);
    let (setup, first) = HolderSetup::new();
    let offer = message::Offer { plan: Plan::new(tls13(), 16).unwrap(), first };
    let finished = async |link: &mut End<'_>, role, start| -> Result<Vec<u8>, Error> {
        let channel = crate::joint::channel(role, offer.plan);
        let half = crate::key_share::Half::of_notary(offer.plan.mode().group);
        let set_up = Preparing::new(link, channel, session, &offer, start).await?.finish(link).await?;
        let server_point = Scalar::new(tls13().group, [1; 32]).point();
        let greeted = set_up
            .greet(link, half, [2; 32], Greeting::Tls13 { server_point, hello_hash: vec![3; 32] })
            .await?;
        let Greeted::Tls13(reading) = greeted else { panic!("another version") };
        let unchecked = reading
            .finish(link, Transcript { handshake_hash: vec![4; 32], request_len: Some([0, 0]) })
            .await?;
        let record = unchecked.finished.clone();
        unchecked.seal(link, &[]).await.map(|_| record)
    };
    let mut record = None;
    run_until_stalled(join(
        async { record = finished(&mut near, Role::Borrower, Start::Borrower(setup)).await.ok() },
        finished(&mut far, Role::Notary, Start::Notary(&offer.first)),
    ));
    assert_eq!(record, Some(Vec::new()));
}
