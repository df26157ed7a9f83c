//! What a session is set up for, and what that costs.

use std::sync::OnceLock;

use blindnotary_engine::Towers;
use blindnotary_mpc::Error;
use blindnotary_tls::request::MAX_REQUEST;
use blindnotary_tls::{Mode, Version};

use crate::joint::demand;

/// A capacity is a multiple of this, so the set-up shows only a rough length.
const CAPACITY_STEP: usize = 16;
/// Above this capacity, a session from cold on an unknown path has tower S-boxes. They then spare over 1.5 MB, for
/// four more round trips. That shortens the wait on slow links, where it is longest. See journal/tower-sbox.md.
const TOWER_ABOVE: usize = 5120;
/// Above this one, TLS 1.3 has four rounds of them. Its bytes then outlast its round trips on all but far or very fast paths.
const SOME_TOWERS_ABOVE: usize = 3072;
/// The first rounds of AES have few S-boxes, since the blocks share them, so those are always tables.
const SHARED_ROUNDS: u8 = 2;
/// What a notary holds for any session besides: a batch of committed bits, and buffers.
const WORKING_MEMORY: usize = 4 << 20;

/// All that shapes a session's set-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    mode: Mode,
    request_capacity: usize,
    /// How many rounds of AES have towers. They are the last, whose second flights can carry more of the linear test.
    tower_rounds: u8,
    /// Whether TLS 1.3's key schedule has three garbled circuits in place of five, and two more compressions.
    is_chained: bool,
    /// Whether it has a second record for the blank line that ends a request.
    pub(crate) can_hold_back: bool,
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
    /// For a request of up to this many bytes, with table S-boxes. That suits a session which is set up
    /// ahead of its request.
    pub fn new(mode: Mode, request_len: usize) -> Result<Self, Error> {
        if !Mode::ALL.contains(&mode) {
            return Err(Error::Malformed("mode"));
        }
        if request_len > MAX_REQUEST {
            return Err(Error::RequestTooLong { length: request_len, limit: MAX_REQUEST });
        }
        let request_capacity = request_len.max(1).next_multiple_of(CAPACITY_STEP);
        Ok(Self { mode, request_capacity, tower_rounds: 0, is_chained: false, can_hold_back: false })
    }

    /// For a request of up to this many bytes, whose borrower waits for the set-up's download too. If the path is
    /// known, [`on`](Self::on) does better.
    pub fn cold(mode: Mode, request_len: usize) -> Result<Self, Error> {
        let plan = Self::new(mode, request_len)?;
        let tower_rounds = match plan.request_capacity {
            capacity if capacity > TOWER_ABOVE => plan.most_tower_rounds(),
            capacity if capacity > SOME_TOWERS_ABOVE && mode.suite.version() == Version::Tls13 => 4,
            _ => 0,
        };
        Ok(Self { tower_rounds, ..plan })
    }

    /// This plan with table S-boxes. Its set-up is longer, and less is left for while the server waits.
    pub fn with_briefest_handshake(self) -> Self {
        Self { tower_rounds: 0, ..self }
    }

    /// This mode and capacity by other methods, if the mode has those.
    pub(crate) fn with_methods(self, tower_rounds: u8, is_chained: bool) -> Option<Self> {
        let can_chain = self.mode.suite.version() == Version::Tls13;
        (tower_rounds <= self.most_tower_rounds() && (can_chain || !is_chained)).then_some(Self {
            tower_rounds,
            is_chained,
            ..self
        })
    }

    /// The rounds of AES.
    pub(crate) fn rounds(self) -> u8 {
        if self.mode.suite.key_len() == 32 { 14 } else { 10 }
    }

    pub(crate) fn most_tower_rounds(self) -> u8 {
        self.rounds() - SHARED_ROUNDS
    }

    /// The version, the suite and the group.
    pub fn mode(self) -> Mode {
        self.mode
    }

    /// The longest request that the session can send.
    pub fn request_capacity(self) -> usize {
        self.request_capacity
    }

    pub(crate) fn tower_rounds(self) -> u8 {
        self.tower_rounds
    }

    pub(crate) fn towers(self) -> Towers {
        Towers(((1 << self.tower_rounds) - 1) << (self.rounds() - self.tower_rounds))
    }

    pub(crate) fn is_chained(self) -> bool {
        self.is_chained
    }

    /// Whether a set-up that is completed ahead also folds the test of AES. For a shorter request the plain
    /// test hides behind the rounds, even on a slow link.
    pub(crate) fn folds(self) -> bool {
        self.request_capacity > 3072
    }

    /// The download, in the part that the key schedule needs and the part that can wait for AES. Then the borrower's trees.
    pub(crate) fn bytes(self) -> [usize; 3] {
        /// Those with no capacity, with [`SPAN`] bytes of it, and with those and every tower.
        type Samples = [[usize; 3]; 3];
        static SAMPLES: [[OnceLock<Samples>; 2]; Mode::ALL.len()] =
            [const { [const { OnceLock::new() }; 2] }; _];
        const SPAN: usize = 2048;
        let index = Mode::ALL.iter().position(|&mode| mode == self.mode).expect("every mode is listed");
        let [none, tables, towers] = SAMPLES[index][usize::from(self.is_chained)].get_or_init(|| {
            [(0, 0), (SPAN, 0), (SPAN, self.most_tower_rounds())].map(|(request_capacity, tower_rounds)| {
                let demand = demand(Self { request_capacity, tower_rounds, can_hold_back: false, ..self });
                [demand.download() - demand.late_download(), demand.late_download(), demand.upload()]
            })
        });
        [0, 1, 2].map(|part| {
            let spared = (tables[part] - towers[part]) / usize::from(self.most_tower_rounds());
            let for_span = tables[part] - none[part] - spared * usize::from(self.tower_rounds);
            none[part] + for_span / CAPACITY_STEP * self.request_capacity / (SPAN / CAPACITY_STEP)
        })
    }

    /// What a session takes from its notary. After the first call for a mode, this is cheap.
    pub fn cost(self) -> Cost {
        let traffic = |plan: Self| plan.bytes()[..2].iter().sum::<usize>();
        let fixed = traffic(Self { request_capacity: 0, ..self });
        // Towers have as many wires as tables, and so take as much memory.
        let growing = traffic(Self { tower_rounds: 0, ..self }) - fixed;
        // Garbled tables are held about once. Each byte for the request stands for keys and masks of nearly three,
        // and of over half a byte while the session rests. A borrower may ask for a fold, which adds to both.
        let fold = if self.folds() { growing } else { 0 };
        Cost {
            traffic: traffic(self),
            memory: WORKING_MEMORY + fixed + (growing * 11 + fold * 7) / 4,
            resting: fixed / 8 + growing * 3 / 5 + fold / 2,
        }
    }
}
