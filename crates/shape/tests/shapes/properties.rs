//! Truth, tolerance and privacy, on seeded shapes and pages. Each run of nine seeds has every kind of list.

use blindnotary_shape::{Fields, Pick, Value};
use serde_json::json;

use crate::generate::{Model, mutate};
use crate::support::{CONTEXT, Rig, Rng, braces, plain, prove, relation};

fn bytes<T: AsRef<[u8]>>(pages: &[T]) -> Vec<&[u8]> {
    pages.iter().map(AsRef::as_ref).collect()
}

#[test]
fn whatever_the_picks_the_readers_accept_only_what_the_interpreter_does() {
    for seed in 0..18 {
        let model = Model::new(seed);
        let rig = Rig { may_respell: true, ..Rig::new(model.text.clone()) };
        let rng = &mut Rng::new(seed);
        let (mut accepted, mut refused) = (0, 0);
        for case in 0..400 {
            let mut pages: Vec<Vec<u8>> =
                model.write(case, case + seed, case % 2 == 0).into_iter().map(String::into_bytes).collect();
            if case % 3 == 0 {
                mutate(rng, &mut pages[case % model.pages]);
            }
            let pages = bytes(&pages);
            let honest = rig.pick(&pages);
            let starts = braces(&pages);
            for changes in 0..6 {
                let mut picks = honest.clone().unwrap_or_default();
                for _ in 0..changes {
                    let anywhere = Pick { page: rng.below(2 * model.pages), offset: rng.below(100) };
                    let pick =
                        if starts.is_empty() || rng.one_in(20) { anywhere } else { rng.choose(&starts) };
                    match picks.iter().position(|&other| other == pick) {
                        Some(at) => drop(picks.remove(at)),
                        None => picks.push(pick),
                    }
                }
                let is_accepted = rig.read(&pages, &picks).is_ok();
                assert!(honest.is_ok() || !is_accepted, "seed {seed}, case {case}: the honest choice missed");
                *(if is_accepted { &mut accepted } else { &mut refused }) += 1;
            }
        }
        assert!(accepted > 30 && refused > 30, "seed {seed}: {accepted} accepted, {refused} refused");
    }
}

#[test]
fn changing_what_is_free_keeps_the_verdict_and_the_fields() {
    for seed in 18..27 {
        let model = Model::new(seed);
        let rig = Rig::new(model.text.clone());
        let verdict = |values: usize, looks: usize| {
            let pages = model.write(values, looks, false);
            let pages = bytes(&pages);
            let picks = rig.pick(&pages)?;
            rig.read(&pages, &picks)
        };
        let mut accepted = 0;
        for values in 0..40 {
            let first = verdict(values, 0);
            (1..6)
                .for_each(|looks| assert_eq!(verdict(values, looks), first, "seed {seed}, values {values}"));
            accepted += usize::from(first.is_ok());
        }
        assert!(accepted > 3, "seed {seed}: {accepted} accepted");
    }
}

#[test]
fn pages_that_agree_on_sizes_and_shown_fields_give_one_claim_and_one_length_of_proof() {
    for seed in [3, 5, 8] {
        let mut model = Model::new(seed);
        model.text["fields"]["owner"]["show"] = json!(true);
        let rig = Rig::new(model.text.clone());
        let mut seen: Vec<(Fields, String, usize)> = Vec::new();
        for case in 0..400 {
            let pages: Vec<String> =
                model.write(case, case, false).iter().map(|it| format!("{it:2000}")).collect();
            let pages: Vec<&[u8]> = pages.iter().map(|page| &page.as_bytes()[..2000]).collect();
            let Ok(picks) = rig.pick(&pages) else { continue };
            let fields = rig.read(&pages, &picks).unwrap();
            let is_new = seen.iter().all(|(other, ..)| other["pay"].len() != fields["pay"].len());
            if is_new && seen.len() < 2 && fields["owner"][0].value == Value::Text("17".into()) {
                let shown = rig.compiled.shown(&fields);
                assert_eq!(json!(shown), json!({"owner": ["17"]}));
                let claim = rig.claim(&[plain(&pages)], &shown).unwrap();
                let digests: Vec<_> = claim.reading.readers.iter().map(|reader| *reader.digest()).collect();
                let stated = format!("{claim:?} {digests:?}");
                let relation = relation(claim, &rig.compiled.texts(vec![plain(&pages)]));
                let proof = prove(&relation, &picks).unwrap();
                relation.verify(&CONTEXT, &proof).unwrap();
                seen.push((fields, stated, proof.len()));
            }
        }
        let [(_, first, first_len), (_, second, second_len)] = &seen[..] else { panic!("seed {seed}") };
        assert_eq!((first, first_len), (second, second_len), "seed {seed}");
    }
}

#[test]
fn only_a_free_part_may_be_malformed() {
    let rig = Rig::new(
        json!({"requests": [{"json": {"a": "{a}", "b": "{any}"}}], "fields": {"a": {"type": "id"}}}),
    );
    let sample =
        r#"{"a":1,"b":[-0.5e+3,10E1,{"k\u00e9\n":[[[{"é€😀":[]}]]],"":true},false,null,"\ud800\"\/"]} "#;
    let rng = &mut Rng::new(0);
    let mut accepted = 0;
    for _ in 0..20_000 {
        let mut page = sample.as_bytes().to_vec();
        (0..=rng.below(2)).for_each(|_| mutate(rng, &mut page));
        accepted += usize::from(rig.read(&[&page], &[]).is_ok());
    }
    assert!((1000..10_000).contains(&accepted), "{accepted}");
}
