//! Spellings of amounts and dates, which an author gives by example, and the patterns of ids.

mod amount;
mod date;
mod exponent;
mod id;
mod respell;

pub use self::amount::{AmountLike, Sign};
pub use self::date::{Calendar, DateLike, Piece, is_in_time};
pub use self::exponent::MAX_EXPONENT;
pub use self::id::{IdPattern, Run, tells_letters_apart};
