//! The steps of the soundness argument that no single constraint carries.

use std::collections::{HashMap, HashSet};

use blindnotary_crypto::Gf128;

use super::forger::{Broken, commit, forge};
use super::lying::{at_least, honest, pretending};
use super::*;
use crate::relation::algebra::{Bit, Ring, sum};
use crate::relation::reading::copying::{Copying, label_code};
use crate::relation::reading::machine::PICKED;
use crate::relation::reading::rules::constrain;
use crate::relation::reading::slot::Slot;
use crate::relation::statement::digest;
use crate::relation::tests::LINE;
use crate::relation::transcript::{Challenge, Writer};
use crate::relation::{Shape, shape};

fn challenge() -> Challenge {
    Writer::new(&CONTEXT, 0).challenge(0)
}

/// A slot's position and value, if it is used.
type Held<'a> = Option<(usize, &'a [u8])>;

/// The slots' fingerprint, if they keep the rules.
fn fingerprint(plan: &Plan, trace: &Trace, copying: &Copying, filling: &[Held]) -> Option<Gf128> {
    let slot = |held: &Held| {
        let position = Bit::spell(held.map_or(0, |held| held.0), plan.position_bits()).collect();
        Slot::holding(position, plan.reading.fields[0].width, held.map(|held| held.1))
    };
    let bits = trace.committed_with(plan, &[filling.iter().map(slot).collect()]);
    let mut checker = shape::Trace { hints: &mut Vec::new(), broken: false };
    constrain(plan, &|index| bits[index], &mut checker);
    (!checker.broken).then(|| copying.of_slots(plan, &|index| Ring::bit(bits[index].0)))
}

/// A plan with one field of three slots of two bytes, in a text of eight positions.
fn small() -> (Plan, Trace, Copying) {
    let fields = vec![Room { width: 2, values: 0..=3 }];
    let reading =
        Reading { readers: vec![readers::counter(1).unwrap()], fields, most_picks: 0, checks: Vec::new() };
    let plan = Plan::new(reading, vec![vec![Plain::known(0); 7]]).unwrap();
    let trace = Trace::new(&plan, |_| 0, &[]);
    let copying = Copying::draw(&plan, &mut challenge());
    (plan, trace, copying)
}

/// A closed reader labels only values that don't overlap, so no other slots may share their fingerprint.
#[test]
fn no_slots_that_keep_the_rules_pass_for_other_whole_values() {
    let (plan, trace, copying) = small();
    let values: [&[u8]; 7] = [&[], &[0], &[1], &[0, 0], &[0, 1], &[1, 0], &[1, 1]];
    let used = (0..5).flat_map(|position| values.map(|value| Some((position, value))));
    let held: Vec<Held> = used.chain([None]).collect();
    let mut fillings: HashMap<u128, Vec<[Held; 3]>> = HashMap::new();
    for index in 0..held.len().pow(3) {
        let filling = [0, 1, 2].map(|place| held[index / held.len().pow(place) % held.len()]);
        if let Some(fingerprint) = fingerprint(&plan, &trace, &copying, &filling) {
            fillings.entry(fingerprint.0).or_default().push(filling);
        }
    }
    let are_apart = |filling: &[Held; 3]| {
        let used: Vec<_> = filling.iter().flatten().collect();
        used.windows(2).filter_map(<[_]>::as_array).all(|[before, after]| before.0 + before.1.len() < after.0)
    };
    let (true_ones, others): (Vec<_>, Vec<_>) =
        fillings.values().partition(|same| same.iter().any(are_apart));
    assert!(true_ones.len() > 300 && true_ones.iter().all(|same| same.len() == 1));
    assert!(others.iter().any(|same| same.len() > 1), "overlapping slots do collide with each other");
}

#[test]
fn the_fingerprint_weighs_a_position_by_two_independent_points() {
    let (plan, trace, copying) = small();
    let [first, second, mix, of_field] = challenge().elements(4)[..] else { unreachable!() };
    let power = |base: Gf128, exponent: usize| (0..exponent).fold(Gf128::ONE, |power, _| power * base);
    // From position 6 on, the value sticks out of the text, and must not wrap around to its start.
    for position in 0..8 {
        let codes = (position..).zip([Some(7), Some(200), None].map(label_code));
        let expected = sum(codes.map(|(at, code)| (power(first, at) ^ (mix * power(second, at))) * code));
        let filling = [Some((position, &[7, 200][..])), None, None];
        assert_eq!(fingerprint(&plan, &trace, &copying, &filling), Some(expected * of_field));
    }
}

#[test]
fn no_committed_bit_is_free_unless_it_means_nothing() {
    let amounts = Check::Amounts { field: FIRST, decimals: 1, each: 1..=50, total: 1..=50 };
    let mut reading = Reading { most_picks: 1, ..of_lines(vec![amounts]) };
    reading.fields = vec![Room { width: 1, values: 0..=2 }, Room { width: 0, values: 0..=1 }];
    let (mut case, mut witness) = honest(&reading, "^4\n");
    let plan = case.relation.reading.clone().unwrap();
    let mut bits = witness.trace.committed(&plan);
    let free = (0..bits.len()).filter(|&index| {
        bits[index] = bits[index].not();
        commit(&case, &mut witness, &bits);
        bits[index] = bits[index].not();
        case.verdict_on(&witness).is_ok()
    });
    // The last slot is unused, and has no other to be ordered after. Only its flag follows its position.
    let flag = plan.first_hint() - 1;
    assert_eq!(free.collect::<Vec<_>>(), Vec::from_iter(flag - plan.position_bits()..flag));
}

#[test]
fn a_pick_that_is_named_twice_or_beyond_the_text_picks_nothing() {
    let reading = Reading { most_picks: 2, ..at_least(46) };
    // The text has 10 positions of 16, and the last is an end symbol.
    for picks in [[3, 3], [0, 9], [0, 11]] {
        let (mut case, mut witness) = honest(&reading, "^12\n^34\nxx\n");
        witness.trace.picks.copy_from_slice(&picks);
        witness.commit_text(&case.relation, &case.layout());
        assert_eq!(forge(&mut case, &[(0, &witness)], &|_, _, _| {}), (vec![Broken::Picks], false));
    }

    // A spare pick is in the column of picks too, though the end symbol ignores it.
    let (mut case, mut witness) = honest(&reading, "^46\n");
    assert_eq!(witness.trace.symbols[3], machine::END | PICKED);
    witness.trace.symbols[3] = machine::END;
    assert_eq!(forge(&mut case, &[(0, &witness)], &|_, _, _| {}), (vec![Broken::Picks], false));
}

/// The symbols' term has no weight of its own in the class layer.
#[test]
fn false_symbols_cannot_hide_behind_scanned_runs() {
    let picks = [Pick { page: 0, offset: 0 }];
    for (shape, first_byte) in [(LINE, b'b'), (LINE, b'\n'), (Shape::JsonString, b'b')] {
        let (mut case, pretended) = pretending(&at_least(100), "^100\n", "^900\n");
        let run = case.text(Key::CLIENT, &[&[first_byte][..], &[b'b'; 9000]].concat());
        case.relation.require(shape, &run);
        assert_eq!(case.layout().plan.pools().count(), 1);
        let (true_page, fault) = case.witness_picking(&picks);
        assert_eq!(case.verdict_on(&true_page).is_ok(), fault.is_none());

        // This prover turns to the true page after the table scan.
        let (mut witness, _) = case.witness_picking(&picks);
        witness.trace = pretended.trace;
        witness.commit_text(&case.relation, &case.layout());
        let turn = plan(&case).message_lens().len();
        let verdict = forge(&mut case, &[(0, &witness), (turn, &true_page)], &|_, _, _| {});
        assert_eq!(verdict, (vec![Broken::Classes], false));
    }
}

#[test]
fn the_statement_binds_every_byte_of_the_pages_and_every_part_of_a_check() {
    let mut case = Case::new(1);
    let [a, b] = case.text(Key::SERVER, b"ab")[..] else { unreachable!() };
    let statement = |checks: Vec<Check>, pages: &[&[Plain]]| {
        let mut relation = case.relation.clone();
        let reading = Reading { readers: vec![lines(); pages.len()], ..of_lines(checks) };
        relation.read(reading, pages.iter().map(|page| page.to_vec()).collect()).unwrap();
        digest(&relation, &CONTEXT)
    };
    let pages: [&[&[Plain]]; 9] = [
        &[&[a, b]],
        &[&[b, a]],
        &[&[a]],
        &[&[a], &[b]],
        &[&[a, b], &[]],
        &[&[], &[a, b]],
        &[&[a, Plain { offset: !b.offset, ..b }]],
        &[&[a, Plain { at: a.at, ..b }]],
        &[&[a, Plain::known(b.offset)]],
    ];
    let mut statements = pages.map(|pages| statement(Vec::new(), pages)).to_vec();

    let texts: [&[&str]; 6] = [&[], &[""], &["", ""], &["ab"], &["a", "b"], &["ab", ""]];
    let bounds = [0..=1, 1..=1, 0..=2, 0..=1 | 1 << 100];
    let dates = [[1, 1, 1], [2, 1, 1], [1, 2, 1], [1, 1, 2]].map(|[year, month, day]| Date {
        year: year.into(),
        month,
        day,
    });
    let mut checks = Vec::new();
    for field in [FIRST, SECOND] {
        checks.push(Check::Distinct(field));
        for other in [FIRST, SECOND] {
            checks.extend([
                Check::Same(field, other),
                Check::Starts(field, other),
                Check::Counted { field, count: other },
            ]);
            checks.extend([false, true].map(|but_last| Check::Follows { lead: other, field, but_last }));
        }
        for texts in texts.map(|texts| texts.iter().map(|text| text.as_bytes().to_vec())) {
            checks.push(Check::Are { field, values: texts.collect() });
        }
        for (each, total) in bounds.iter().flat_map(|each| bounds.iter().map(move |total| (each, total))) {
            let amounts =
                |decimals| Check::Amounts { field, decimals, each: each.clone(), total: total.clone() };
            checks.extend([0, 1].map(amounts));
        }
        for first in dates {
            checks.extend(dates.map(|last| Check::Dates { field, within: first..=last }));
        }
    }
    statements.extend(checks.into_iter().map(|check| statement(vec![check], pages[0])));
    statements.push(digest(&case.relation, &CONTEXT));
    assert_eq!(statements.iter().collect::<HashSet<_>>().len(), statements.len());
}
