//! What a session is set up for, and what that costs.

use std::sync::OnceLock;

use blindnotary_engine::SboxKind;
use blindnotary_mpc::Error;
use blindnotary_tls::Mode;

use crate::joint::demand;

/// The longest request, in bytes: one TLS record.
pub const MAX_REQUEST: usize = blindnotary_tls::record::MAX_PLAINTEXT;

/// A capacity is a multiple of this, so the set-up shows only a rough length.
const CAPACITY_STEP: usize = 16;
/// Above this capacity, a session from cold has tower S-boxes. They then spare over 2 MB, for ten more round trips.
/// That shortens the wait on slow links, where it is longest. See journal/tower-sbox.md.
const TOWER_ABOVE: usize = 5120;
/// What a notary holds for any session besides: a batch of committed bits, and buffers.
const WORKING_MEMORY: usize = 4 << 20;

/// All that shapes a session's set-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    mode: Mode,
    request_capacity: usize,
    sbox: SboxKind,
}

/// What a session takes from its notary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// Bytes sent, which is the busier direction. The protocol's steps each count their own, and the limits on what
    /// either party accepts follow from this.
    pub traffic: usize,
    /// An estimate of the bytes held at the peak.
    pub memory: usize,
    /// An estimate of the bytes held between a completed set-up and the handshake.
    pub resting: usize,
}

impl Plan {
    /// For a request of up to this many bytes, with the fewest round trips. That suits a session which is set up
    /// ahead of its request.
    pub fn new(mode: Mode, request_len: usize) -> Result<Self, Error> {
        if request_len > MAX_REQUEST {
            return Err(Error::RequestTooLong { length: request_len, limit: MAX_REQUEST });
        }
        let request_capacity = request_len.max(1).next_multiple_of(CAPACITY_STEP);
        Ok(Self { mode, request_capacity, sbox: SboxKind::Table })
    }

    /// For a request of up to this many bytes, whose borrower waits for the set-up's download too.
    pub fn cold(mode: Mode, request_len: usize) -> Result<Self, Error> {
        let plan = Self::new(mode, request_len)?;
        Ok(if plan.request_capacity > TOWER_ABOVE { plan.with_sbox(SboxKind::Tower) } else { plan })
    }

    pub(crate) fn with_sbox(self, sbox: SboxKind) -> Self {
        Self { sbox, ..self }
    }

    /// The version, the suite and the group.
    pub fn mode(self) -> Mode {
        self.mode
    }

    /// The longest request that the session can send.
    pub fn request_capacity(self) -> usize {
        self.request_capacity
    }

    /// How the session computes AES.
    pub(crate) fn sbox(self) -> SboxKind {
        self.sbox
    }

    /// Whether a set-up that is completed ahead also folds the test of AES. For a shorter request the plain
    /// test hides behind the rounds, even on a slow link.
    pub(crate) fn folds(self) -> bool {
        self.request_capacity > 3072
    }

    /// What a session takes from its notary. After the first call for a mode, this is cheap.
    pub fn cost(self) -> Cost {
        /// For each mode, the download of the key schedule, and that for [`SPAN`] bytes of capacity: with
        /// tables, and then with towers.
        static LINES: [OnceLock<[[usize; 2]; 2]>; Mode::ALL.len()] = [const { OnceLock::new() }; _];
        const SPAN: usize = 2048;
        let index = Mode::ALL.iter().position(|&mode| mode == self.mode).expect("every mode is listed");
        let line = |sbox| {
            let [none, some] =
                [0, SPAN].map(|request_capacity| demand(Self { request_capacity, sbox, ..self }).download());
            [none, some - none]
        };
        let lines = LINES[index].get_or_init(|| [SboxKind::Table, SboxKind::Tower].map(line));
        let [table, tower] = lines.map(|[fixed, for_span]| {
            [fixed, for_span / CAPACITY_STEP * self.request_capacity / (SPAN / CAPACITY_STEP)]
        });
        let download = if self.sbox == SboxKind::Table { table } else { tower };
        // Towers have as many wires, so the tables' line gives the memory of both.
        let [fixed, growing] = table;
        // Garbled tables are held about once. Each byte for the request stands for keys and masks of nearly three,
        // and of over half a byte while the session rests. A borrower may ask for a fold, which adds to both.
        let fold = if self.folds() { growing } else { 0 };
        Cost {
            traffic: download.iter().sum(),
            memory: WORKING_MEMORY + fixed + (growing * 11 + fold * 7) / 4,
            resting: fixed / 8 + growing * 3 / 5 + fold / 2,
        }
    }

    pub(crate) fn check_length(self, length: Option<usize>) -> Result<(), Error> {
        let limit = self.request_capacity;
        length
            .filter(|&length| length > limit)
            .map_or(Ok(()), |length| Err(Error::RequestTooLong { length, limit }))
    }
}
