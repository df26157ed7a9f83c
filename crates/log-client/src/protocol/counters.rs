//! Keeps Raft's terms and the numbers of claims far from their end. No I/O.
//!
//! Each only ever grows, and is kept on disk. A stolen key that set one to its greatest value would leave no later
//! election or start, even once it is revoked. Under a fixed limit the thief would choose the limit, so this one grows
//! with the clock, and much faster than an honest counter.

/// What a replica accepts beyond the highest term that clocks can give, however far its own is behind.
const ALWAYS: u64 = 1 << 32;

/// The start of 2026, from which [`by_clock`] counts.
const BEGIN_MS: u64 = 1_767_225_600_000;

/// A term, or a claim's number, beyond all that were used before `now_ms`, even if every disk has forgotten them. It
/// counts tenths of a second, and no log elects leaders or starts replicas at that pace.
pub fn by_clock(now_ms: u64) -> u64 {
    // Once the clocks are mended, `check` must still pass it.
    (now_ms.saturating_sub(BEGIN_MS) / 100).min(BEGIN_MS)
}

/// The time for which [`by_clock`] gives `term`.
pub fn time_of(term: u64) -> u64 {
    BEGIN_MS.saturating_add(term.saturating_mul(100))
}

/// Refuses a message with this term or number.
pub fn check(count: u64, now_ms: u64) -> Result<(), &'static str> {
    (count <= ALWAYS.saturating_add(now_ms.max(BEGIN_MS)))
        .then_some(())
        .ok_or("no honest term or claim is that high")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_clock_accepts_the_term_that_any_wrong_one_gave() {
        for now_ms in [0, BEGIN_MS] {
            assert_eq!(check(by_clock(u64::MAX) + 1_000_000, now_ms), Ok(()));
        }
    }
}
