//! A cold session's dependent round trips, and the bytes that the notary sends in them. The notary's pace, the count
//! of trips and the choice of a plan all follow from this one table.

use std::time::Duration;

use blindnotary_engine::Pace;
use blindnotary_tls::Suite;

use crate::plan::Plan;

/// What both parties compute for each round trip, with the other waiting.
const TURNAROUND: Duration = Duration::from_millis(8);
/// About how many bytes a home or mobile link downloads while it uploads one.
const UPLINK_RATIO: usize = 4;
/// About what TCP sends in its second and third round trips.
const OPENING: usize = 112 * 1024;

/// The way from a notary to a borrower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// When it is idle.
    pub round_trip: Duration,
    /// Bytes a second.
    pub download: u64,
}

/// Round trips that follow one another, and the bytes that the borrower needs by the end of them.
#[derive(Clone, Copy)]
struct Leg {
    trips: u32,
    bytes: usize,
}

/// The legs of a cold proof, in order.
struct Flights {
    /// TCP, TLS with the greeting, and the admission.
    admission: u32,
    /// The trees, the conversion, and the key schedule.
    keys: Leg,
    /// The rounds of AES, and their outputs with the rest of the borrower's check.
    cipher: Leg,
    /// The tag, the page, the release and the attestation.
    ending: u32,
}

impl Plan {
    fn flights(self) -> Flights {
        let schedule = match self.mode().suite {
            Suite::Tls12Aes128 | Suite::Tls12Aes256 => 7,
            Suite::Tls13Aes128 | Suite::Tls13Aes256 if self.is_chained() => 3,
            Suite::Tls13Aes128 | Suite::Tls13Aes256 => 5,
        };
        // A table's round is half a round trip, since both parties send at once. A tower's is a whole one.
        let rounds = u32::from((self.rounds() + self.tower_rounds()).div_ceil(2));
        let [early, late, _] = self.bytes();
        Flights {
            admission: 3,
            keys: Leg { trips: 2 + schedule, bytes: early },
            cipher: Leg { trips: rounds + 1, bytes: late },
            ending: 4,
        }
    }

    /// The round trips of a cold proof that each wait for the one before, from the dial to the attestation.
    pub fn round_trips(self) -> u32 {
        let Flights { admission, keys, cipher, ending } = self.flights();
        admission + keys.trips + cipher.trips + ending
    }

    /// About how long a cold proof takes on this path, if it has no slow start and the server is as far as the notary.
    pub fn forecast(self, path: Path) -> Duration {
        let Flights { admission, keys, cipher, ending } = self.flights();
        let trips = |count: u32| (path.round_trip + TURNAROUND) * count;
        let bytes = |count: usize| Duration::from_secs_f64(count as f64 / path.download.max(1) as f64);
        // The cipher's bytes can travel early, but the keys' can't travel late.
        let keyed = trips(keys.trips).max(bytes(keys.bytes));
        trips(admission + ending) + (keyed + trips(cipher.trips)).max(bytes(keys.bytes + cipher.bytes))
    }

    /// This mode and capacity, by the methods whose [forecast](Self::forecast) for this path is least.
    pub fn on(self, path: Path) -> Self {
        let methods = (0..=self.most_tower_rounds()).flat_map(|towers| [(towers, false), (towers, true)]);
        let plans = methods.filter_map(|(towers, is_chained)| self.with_methods(towers, is_chained));
        plans.min_by_key(|plan| plan.forecast(path)).expect("every mode has tables")
    }

    /// The notary's pace up to AES, which spreads each leg's bytes evenly over the round trips that can carry them.
    pub(crate) fn pace(self) -> Pace {
        let Flights { keys, cipher, .. } = self.flights();
        let each = |Leg { trips, bytes }| bytes / trips as usize;
        let evenly = each(Leg { trips: keys.trips + cipher.trips, bytes: keys.bytes + cipher.bytes });
        let late = each(cipher).min(evenly);
        if self.is_chained() {
            // The first messages must not wait behind bulk while the window is small. Then all the tables keep it
            // growing. The rest follows in slices, since more would only overflow the path's buffer.
            return Pace { brief: OPENING, with_trees: keys.bytes, ..Pace::even(keys.bytes / 10) };
        }
        // The set-up has three flights in the time of one round trip, while the borrower uploads.
        let early = each(Leg { trips: keys.trips + 2, ..keys }).max(evenly);
        let (brief, [.., borrowers_trees]) = (early * 2 / 3, self.bytes());
        Pace { early, late, brief, with_trees: brief + UPLINK_RATIO * borrowers_trees }
    }

    /// The notary's pace once the set-up's bulk has gone. All that is left is the key schedule's linear test, which
    /// doesn't grow with the request.
    pub(crate) fn settled_pace(self) -> Pace {
        Pace::even(Self::new(self.mode(), 0).map_or(0, |least| least.cost().traffic / 42))
    }
}
