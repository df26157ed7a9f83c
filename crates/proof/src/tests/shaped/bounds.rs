//! Each list and text of a file has a limit that holds while it is decoded.

use blindnotary_template::shape::NewName;
use blindnotary_trust::{Attestation, canonical};

use super::{lies::Parts, *};
use crate::{
    evidence::{Decryption, Ending},
    file::bounds::Few,
    old::claim::TemplateClaim,
};

fn decodes<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> bool {
    canonical::decode::<T>(&canonical::encode(value)).is_ok()
}

#[test]
fn no_part_of_a_claim_can_grow_without_limit() {
    let mut loan = Loan::new(&funds());
    assert!(decodes(&loan.only(&page(FUNDED)).plan().claim));
    let changes: [fn(&mut Plan, String); 9] = [
        |plan, long| plan.claim.sessions[0].heads[0].headers[1].value = long,
        |plan, long| plan.claim.sessions[0].heads[0].headers[1].name = long,
        |plan, long| plan.claim.shown[0].values[0] = long,
        |plan, long| plan.claim.shown[0].name = long,
        |plan, long| plan.claim.ignored.push(NewName { place: long, name: "a".into() }),
        |plan, long| plan.claim.ignored.push(NewName { place: "/a".into(), name: long }),
        |plan, long| plan.evidence().request.runs = vec![(1, 1); long.len()],
        |plan, long| match &mut plan.evidence().response {
            Decryption::Part { text, .. } => text.runs = vec![(1, 1); long.len()],
            Decryption::Key(_) => panic!("it hides nothing"),
        },
        |plan, long| match &mut plan.evidence().response {
            Decryption::Part { endings, .. } => *endings = vec![Ending { ty: 23, padding: 0 }; long.len()],
            Decryption::Key(_) => panic!("it hides nothing"),
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut plan = loan.plan();
        change(&mut plan, ",".repeat(2 * blindnotary_template::MAX_TEMPLATE + 1));
        assert!(!decodes(&plan.claim), "change {index}");
    }
}

#[test]
fn attestations_picks_and_groups_are_few_and_small() {
    let mut loan = Loan::new(&funds());
    let mut capture = loan.only(&page(FUNDED)).capture();
    let honest: Attestation = capture.attestations().remove(0);
    assert!(decodes(&Few(vec![honest.clone(); 64])));
    assert!(!decodes(&Few(vec![honest.clone(); 65])));
    let mut long = honest.clone();
    long.receipt.path = vec![honest.digest; 3000];
    assert!(!decodes(&Few(vec![long])));

    let picking = |count: usize| TemplateClaim {
        template: String::new(),
        sessions: Vec::new(),
        picks: vec![vec![0; count]],
        edition: Default::default(),
    };
    assert!(decodes(&picking(64)) && !decodes(&picking(65)));

    capture.groups = vec![Vec::new(); 65];
    refused(Kept::from_bytes(&capture.to_bytes()), Kind::Format, "too long");
}

#[test]
fn a_long_list_of_codings_is_refused_before_it_is_copied() {
    let response = ok(&format!("Content-Encoding: {}\r\n", "a,".repeat(3000)), b"1");
    let disclosed = World::new().exchange(GET, response).disclose(&crate::Disclosure::body());
    refused(disclosed, Kind::Response, "too many codings");
}

#[test]
fn a_huge_bound_text_is_read_only_by_the_lender_who_expects_it() {
    let text = "x".repeat(200_000);
    let mut loan = Loan::new(&funds());
    loan.fetch_with(&[0], &page(FUNDED), |recording| recording.binding.text = Some(text.clone()));
    let proof = loan.proof().unwrap();
    refused(loan.verify(&proof), Kind::TooLarge, "isn't yours");
    assert!(
        verify(&proof, &Policy { bind: Some(text), ..loan.policy() }, loan.world.now_ms).unwrap().is_valid()
    );
}
