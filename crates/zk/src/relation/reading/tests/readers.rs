//! Building readers and readings.

use super::*;

/// Runs the table itself.
fn directly(table: &Random, text: &[u8], picks: &[Pick]) -> Option<Vec<(Field, Vec<u8>)>> {
    let mut state = 0;
    let mut labelled = Vec::new();
    for (offset, &byte) in text.iter().enumerate() {
        let (next, label) = table.step(state, byte, picks.contains(&Pick { page: 0, offset }))?;
        labelled.push((label, byte));
        state = next;
    }
    labelled.push((table.finishes[state]?, 0));
    let mut values = Vec::new();
    let mut value = Vec::new();
    for (label, byte) in labelled {
        match label {
            Label::None => {}
            Label::Copy(_) => value.push(byte),
            Label::Write(_, byte) => value.push(byte),
            Label::End(field) => values.push((field, std::mem::take(&mut value))),
        }
    }
    Some(values)
}

#[test]
fn a_reader_reads_as_its_step_function_does() {
    let mut outcomes = [0; 2];
    for seed in 0..300 {
        let mut case = Case::new(seed);
        let table = Random::new(&mut case, 1 + seed as usize % 40);
        let reader = table.reader();
        for len in 0..30 {
            let (mut text, picks) = table.walk(&mut case, 0, len);
            if len % 3 == 1 {
                text[case.below(len)] = case.below(256) as u8;
            }
            let read = reader.read(&text, |offset| picks.contains(&Pick { page: 0, offset })).ok();
            assert_eq!(read, directly(&table, &text, &picks), "seed {seed}, length {len}");
            outcomes[usize::from(read.is_some())] += 1;
        }
    }
    assert!(outcomes.iter().all(|&count| count > 1000), "{outcomes:?}");
}

#[test]
fn a_reader_depends_only_on_what_it_does() {
    for seed in 0..100 {
        let table = Random::new(&mut Case::new(seed), 1 + seed as usize % 40);
        // This one counts bytes to no purpose, knows no kinds, and strays where the other refuses.
        let step = |&(state, count): &(Option<usize>, u8), byte: u8, picked: bool| {
            let step = state.and_then(|state| table.step(state, byte, picked));
            let label = step.map_or(Label::Copy(Field(9)), |step| step.1);
            Some(((step.map(|step| step.0), (count + byte % 2) % 3), label))
        };
        let padded = Reader::explore(|byte| byte, (Some(0), 0), step, |state| table.finishes[state.0?]);
        assert_eq!(padded.unwrap(), table.reader(), "seed {seed}");
    }
}

#[test]
fn a_refusal_names_the_first_hopeless_byte() {
    assert_eq!(lines().read(b"ab\nc!d\n", |_| false), Err(4));
    assert_eq!(lines().read(b"ab\ncd", |_| false), Err(5));
    assert_eq!(lines().read(b"ab\ncd\n", |offset| offset == 4), Err(4));
}

#[test]
fn a_reader_that_can_leave_a_value_open_is_refused() {
    let two_steps = |second: Label, last: Label| {
        let step = |&at: &usize, _, _| Some((at + 1, *[Label::Copy(FIRST), second].get(at)?));
        Reader::explore(|_| 0, 0, step, |&at| (at == 2).then_some(last)).map(|_| ())
    };
    let open = Err(ReadingError::UnendedValue(FIRST));
    assert_eq!(two_steps(Label::None, Label::End(FIRST)), open);
    assert_eq!(two_steps(Label::End(SECOND), Label::None), open);
    assert_eq!(two_steps(Label::Copy(SECOND), Label::End(SECOND)), open);
    assert_eq!(two_steps(Label::Write(FIRST, 0), Label::None), open);
    assert_eq!(two_steps(Label::End(FIRST), Label::Copy(FIRST)), open);
    assert_eq!(two_steps(Label::End(FIRST), Label::None), Ok(()));
    assert_eq!(two_steps(Label::Write(FIRST, 0), Label::End(FIRST)), Ok(()));
}

/// Accepts any text whose length is a multiple of `states`.
pub fn counter(states: usize) -> Result<Reader, ReadingError> {
    let step = |&at: &usize, _, _| Some(((at + 1) % states, Label::None));
    Reader::explore(|_| 0, 0, step, |&at| (at == 0).then_some(Label::None))
}

fn too_many<T>(result: Result<T, ReadingError>) -> &'static str {
    match result {
        Err(ReadingError::TooMany { of, .. }) => of,
        _ => panic!("no limit was exceeded"),
    }
}

#[test]
fn readers_have_limits() {
    assert_eq!(counter(MAX_STATES).unwrap().states(), MAX_STATES);
    assert_eq!(too_many(counter(MAX_STATES + 1)), "states");
    assert_eq!(too_many(counter(usize::MAX)), "states before equal ones are merged");
    let fanning = |&at: &usize, byte: u8, _| Some((at + usize::from(byte % 2), Label::None));
    assert_eq!(too_many(Reader::explore(|byte| byte % 2, 0, fanning, |_| None)), "transitions");
    let endless = Reader::explore(|_| 0, (), |(), _, _| Some(((), Label::None)), |()| None);
    assert_eq!(endless, Err(ReadingError::AcceptsNothing));
}

#[test]
fn different_readers_share_the_limit_on_transitions() {
    // Every symbol has an edge of its own.
    let wide = |states: usize| {
        let step = |&at: &usize, byte: u8, _| Some(((at + usize::from(byte % 2)) % states, Label::None));
        Reader::explore(|byte| byte % 2, 0, step, |&at| (at == 0).then_some(Label::None)).unwrap()
    };
    let [first, second] = [4096, 4097].map(wide);
    let of = |readers| Reading { readers, ..of_lines(Vec::new()) }.validate();
    assert_eq!(of(vec![first.clone(), first.clone()]), Ok(()));
    assert_eq!(too_many(of(vec![first, second])), "transitions");
}

#[test]
fn readings_have_limits() {
    let changed = |change: &dyn Fn(&mut Reading)| {
        let mut reading = of_lines(Vec::new());
        change(&mut reading);
        let pages = vec![Vec::new(); reading.readers.len()];
        Relation::new().read(reading, pages)
    };
    let amounts = |decimals| Check::Amounts { field: FIRST, decimals, each: ANY, total: ANY };
    let dates = |year, day| {
        let date = Date { year, month: 1, day };
        Check::Dates { field: FIRST, within: date..=date }
    };
    let large = counter(MAX_STATES).unwrap();
    assert_eq!(changed(&|it| it.readers = vec![large.clone(); MAX_COUNT]), Ok(()));
    assert_eq!(changed(&|it| it.checks = vec![amounts(28), dates(9999, 99)]), Ok(()));
    let pair = [large.clone(), counter(MAX_STATES - 1).unwrap()];
    assert_eq!(changed(&|it| it.readers = pair.to_vec()), Ok(()));
    assert_eq!(too_many(changed(&|it| it.readers.extend(pair.clone()))), "states");
    assert_eq!(too_many(changed(&|it| it.readers = vec![lines(); MAX_COUNT + 1])), "pages");
    assert_eq!(too_many(changed(&|it| it.fields = vec![it.fields[0].clone(); 257])), "fields");
    assert_eq!(too_many(changed(&|it| it.most_picks = MAX_COUNT + 1)), "picks");
    assert_eq!(too_many(changed(&|it| it.checks = vec![amounts(2); MAX_COUNT + 1])), "checks");
    assert_eq!(too_many(changed(&|it| it.fields[0].values = 0..=usize::MAX)), "values in a field");
    assert_eq!(too_many(changed(&|it| it.fields[0].width = usize::MAX)), "bytes in a value");
    let wide = Room { width: MAX_WIDTH, values: 0..=64 };
    assert_eq!(too_many(changed(&|it| it.fields = vec![wide.clone(); 3])), "bytes of room for values");
    assert_eq!(too_many(changed(&|it| it.checks = vec![amounts(29)])), "bytes and decimals in an amount");
    assert_eq!(too_many(changed(&|it| it.checks = vec![dates(10_000, 1)])), "years");
    assert_eq!(too_many(changed(&|it| it.checks = vec![dates(2000, 100)])), "days");
    let shown = |values: Vec<Vec<u8>>| {
        changed(&|it| it.checks = vec![Check::Are { field: FIRST, values: values.clone() }])
    };
    assert_eq!(too_many(shown(vec![Vec::new(); MAX_VALUES + 1])), "texts in a check");
    assert_eq!(too_many(shown(vec![vec![0; 1 << 16]])), "bytes in a value");
    for check in [amounts(0), Check::Distinct(FIRST)] {
        let many = |it: &mut Reading| (it.fields[0].values, it.checks) = (0..=65, vec![check.clone()]);
        assert_eq!(too_many(changed(&many)), "values to add or compare");
    }
    let costly = |it: &mut Reading| {
        it.fields[0] = Room { width: 32, values: 0..=64 };
        it.checks = vec![amounts(4); 8];
    };
    assert_eq!(too_many(changed(&costly)), "bits to check values");
    assert_eq!(changed(&|it| it.fields.truncate(1)), Err(ReadingError::NoRoom(SECOND)));
    assert_eq!(
        changed(&|it| it.fields[1].values = RangeInclusive::new(1, 0)),
        Err(ReadingError::NoRoom(SECOND))
    );
    assert_eq!(
        changed(&|it| it.checks = vec![Check::Same(FIRST, Field(2))]),
        Err(ReadingError::NoRoom(Field(2)))
    );
    assert_eq!(changed(&|it| it.readers.clear()), Err(ReadingError::Pages));

    let read = |pages| Relation::new().read(of_lines(Vec::new()), pages);
    assert_eq!(read(vec![Vec::new(); 2]), Err(ReadingError::Pages));
    assert_eq!(too_many(read(vec![vec![Plain::known(0); MAX_TEXT + 1]])), "bytes of pages");
}
