//! The rule that a date with a `from` doesn't lie after the session, unless its field says `future`.

use jiff::civil::Date;
use jiff::{Timestamp, tz};

use crate::language::{Field, Kind};
use crate::{Edition, Fields, Shape, Value};

/// The latest day that it is anywhere at `time_ms` since 1970. A page doesn't say in which zone its days are.
pub fn latest_day(time_ms: u64) -> Date {
    let time = time_ms.try_into().ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    tz::offset(14).to_datetime(time.unwrap_or(Timestamp::MAX)).date()
}

impl Shape {
    /// The shape for a session at `time_ms` since 1970, in which such a date is at most the [`latest_day`]. Before format
    /// 7 a proof can't show that, and the shape stays as it is.
    pub fn as_of(&self, time_ms: u64) -> Self {
        let mut shape = self.clone();
        for field in shape.fields.iter_mut().filter(|it| it.is_past && self.edition > Edition::V6) {
            if let Kind::Date { within, .. } = &mut field.kind {
                *within = *within.start()..=latest_day(time_ms).min(*within.end());
            }
        }
        shape
    }

    /// The name of a date that may lie after a session at `time_ms`, for all that a proof with these `shown` values says.
    pub fn maybe_future(&self, shown: &Fields, time_ms: u64) -> Option<String> {
        let today = latest_day(time_ms);
        let may_be_later = |field: &Field| match (shown.get(&field.name), &field.kind) {
            (Some(values), _) => values.iter().any(|it| matches!(it.value, Value::Date(day) if day > today)),
            (None, kind) => matches!(kind, Kind::Date { within, .. } if *within.end() > today),
        };
        self.as_of(time_ms).fields.into_iter().find(|it| it.is_past && may_be_later(it)).map(|it| it.name)
    }
}
