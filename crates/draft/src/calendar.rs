//! What the samples' dates say of their calendar, and of whether they lie ahead.

use blindnotary_shape::Value;
use jiff::civil::Date;

use crate::{Beside, Pointer, Result, check::Samples, interview::Interview};

/// How far from this year a date may be, and still show its calendar. The nearest other, Ethiopia's, is 7 years behind.
const NEAR_YEARS: u16 = 5;

/// Asks about the dates of a field if none of the samples' is near today, or if all lie after it.
pub fn review(
    interview: &mut Interview,
    samples: &Samples,
    Pointer { name, text, .. }: &Pointer,
) -> Result<()> {
    let offers = samples.all_offered(name);
    let days = Vec::from_iter(offers.filter_map(|offer| match offer.found.value {
        Value::Date(day) => Some(day),
        _ => None,
    }));
    let (today, question) = (interview.today, format!("{name}.calendar"));
    let is_near = |day: &Date| day.year().abs_diff(today.year()) <= NEAR_YEARS;
    let Some(first) = days.first() else { return Ok(()) };
    interview.settle(&question);
    if !days.iter().any(is_near) {
        interview.doubt(
            Beside::of_rows(question.clone(), text.clone(), Vec::new()),
            &format!(
                "{name} is read as {first} in the Gregorian calendar, though that is far from today, and the bank may \
                 count years as Thailand or Iran does"
            ),
            "use a page with Gregorian dates",
        )?;
        if !interview.is_freed(&question) {
            return Ok(());
        }
    }
    let field = &interview.fields[name];
    if field.get("from").is_none() || field["future"] == true {
        return Ok(());
    }
    if days.iter().all(|day| *day > today) && field.get("future").is_none() {
        let choices = [("true", "yes, as with a contract's end"), ("false", "no, as with a payment")];
        let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
        let text = format!("In the samples, {name} lies after today. Do days after the session count?");
        interview.answer(format!("{name}.future"), text, choices.into());
    } else if samples.shape.fields().any(|it| it.name == *name && it.lacks_zone) {
        let text = format!(
            "{name} can't lie after today. What is the bank's offset from UTC in winter, such as -05:00?"
        );
        interview.answer(format!("{name}.utc_offset"), text, Vec::new());
    }
    Ok(())
}
