//! Spellings of amounts and dates, which an author gives by example.

mod amount;
mod date;

pub use self::amount::{AmountLike, Sign};
pub use self::date::{Calendar, DateLike, Piece, is_in_time};
