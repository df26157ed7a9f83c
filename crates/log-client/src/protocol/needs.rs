//! What a replica needs from the operator.

use blindnotary_trust::StartNonce;
use serde::{Deserialize, Serialize};

/// What the operator is told of a log that lacks entries which a quorum has signed for.
pub const ROLLED_BACK: &str = "the log has stopped, because it lacks entries that it had confirmed: the disks \
    that held them were rolled back. Restore the log from the copy that `blindnotary replica --compare` chooses, \
    backups included, and then take back the rest with `blindnotary log recover --since TIME`, giving the time that the \
    disks went back to";

/// What one replica waits for, and what it keeps for the operator to look at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// Its seat.
    pub seat: u8,
    /// The number of its epoch.
    pub epoch: u32,
    /// The highest Raft term that it has seen.
    pub term: u64,
    /// Whether its data folder is its seat's one voter, as far as it knows, and so could answer for the seat.
    pub holds_seat: bool,
    /// Its nonce, until it has caught up after its start.
    pub nonce: Option<StartNonce>,
    /// The seats whose answer it lacks, if it waits for any.
    pub missing: Vec<u8>,
    /// The seat of a leader that lacks entries which this replica knows to be confirmed, while that stops the log.
    pub rival: Option<u8>,
    /// Whether it hears enough voters for the log to go on without the missing seats.
    pub hears_quorum: bool,
    /// The folders, inside its data folder, with entries that the log may have lost.
    pub kept: Vec<String>,
    /// Whether it has stopped confirming, because the log lacks entries that a quorum has signed for.
    pub is_rolled_back: bool,
}

impl Needs {
    /// Says what it waits for and what the operator can do, if it waits.
    pub fn waiting_advice(&self) -> Option<String> {
        if self.is_rolled_back {
            return Some(ROLLED_BACK.into());
        }
        if self.missing.is_empty() {
            let (own, rival) = (self.seat, self.rival?);
            return Some(format!(
                "the log waits because seats {own} and {rival} hold two histories: disks were rolled back, and later \
                 some were put forward again. Stop seat {rival}, declare it gone, and give its data folder to \
                 `blindnotary log recover`"
            ));
        }
        let named = name_seats(&self.missing);
        let remedy = if self.hears_quorum {
            let flags: String = self.missing.iter().map(|seat| format!(" --seat {seat}")).collect();
            format!("run `blindnotary log declare-gone --dir FLEET --root-key FILE{flags}`")
        } else {
            "restore the log".into()
        };
        Some(format!(
            "the log waits for {named}, which may hold the only copy of confirmed entries. Bring back each one's \
             host with its data folder. If those are lost, {remedy}"
        ))
    }

    /// Says where it keeps entries that the log may have lost and what the operator can do, if it keeps any.
    pub fn kept_advice(&self) -> Option<String> {
        self.kept.first()?;
        Some(format!(
            "seat {} keeps entries that the log may have lost, in {}/ in its data folder. Log them again with \
             `blindnotary log recover`, and then move that away",
            self.seat,
            self.kept.join("/ and ")
        ))
    }
}

/// "seat 4", or "seats 3 and 4".
pub fn name_seats(seats: &[u8]) -> String {
    let numbers: Vec<_> = seats.iter().map(u8::to_string).collect();
    match numbers.split_last() {
        None => "no seat".into(),
        Some((only, [])) => format!("seat {only}"),
        Some((last, rest)) => format!("seats {} and {last}", rest.join(", ")),
    }
}
