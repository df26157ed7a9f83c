//! The rule that a date with a `from` doesn't lie after the session, unless its field says `future`.

use jiff::civil::Date;
use jiff::{Timestamp, tz::Offset};

use crate::language::{Field, Home, Kind};
use crate::{Edition, Fields, Shape, Value};

/// The zone in which a day begins last.
pub(crate) const LAST_ZONE: Offset = Offset::constant(-12);

/// The zone in which a day begins first.
pub(crate) const FIRST_ZONE: Offset = Offset::constant(14);

/// The latest day that it is anywhere at `time_ms` since 1970.
pub fn latest_day(time_ms: u64) -> Date {
    day_in(FIRST_ZONE, time_ms)
}

pub(crate) fn day_in(zone: Offset, time_ms: u64) -> Date {
    let time = time_ms.try_into().ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    zone.to_datetime(time.unwrap_or(Timestamp::MAX)).date()
}

impl Field {
    /// Whether that rule would refuse a page with today's date for some hours. A row that is picked can be left out.
    pub(crate) fn lacks_zone(&self) -> bool {
        self.zone.is_none() && !(self.is_picked && matches!(self.home, Home::List(_)))
    }
}

impl Shape {
    /// The shape for a session at `time_ms` since 1970, in which such a date has begun in its field's zone, or else
    /// everywhere. Before format 7 a proof can't show that, and the shape stays as it is.
    pub fn as_of(&self, time_ms: u64) -> Self {
        let mut shape = self.clone();
        for field in shape.fields.iter_mut().filter(|it| it.is_past && self.edition > Edition::V6) {
            if let Kind::Date { within, .. } = &mut field.kind {
                let today = day_in(field.zone.unwrap_or(LAST_ZONE), time_ms);
                *within = *within.start()..=today.min(*within.end());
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
