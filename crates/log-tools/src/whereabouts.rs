//! Keeps track of the log's seats for a program that runs while they move, grow and shrink.

use std::time::Duration;

use blindnotary_log_client::{EpochMemory, Located, Reader};

/// How many addresses are remembered, besides those that were configured.
const REMEMBERED: usize = 32;

/// Every address at which a seat has been.
pub struct Whereabouts {
    configured: Vec<String>,
    /// The seats as they were last found, and then their earlier addresses. A replica that is cut off may list too few.
    found: Vec<String>,
    epochs: EpochMemory,
}

impl Whereabouts {
    /// The pause between two looks.
    pub const PAUSE: Duration = Duration::from_secs(2);

    /// Begins with the addresses in a configuration file.
    pub fn new(configured: Vec<String>, epochs: EpochMemory) -> Self {
        Self { configured, found: Vec::new(), epochs }
    }

    /// Asks every address where the seats are now.
    pub async fn look(&mut self) -> Located {
        let located = Reader::follow_moves(&joined(&self.found, &self.configured), &self.epochs).await;
        self.found = joined(&located.seats, &self.found);
        self.found.truncate(REMEMBERED);
        located
    }
}

fn joined(first: &[String], rest: &[String]) -> Vec<String> {
    first.iter().chain(rest.iter().filter(|address| !first.contains(address))).cloned().collect()
}
