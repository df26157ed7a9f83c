//! The operator, who gives the word that seats are gone.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::Survey;

use tokio::time::timeout;

use crate::{
    faults::change,
    fleet::{Fleet, Seat},
    world::{draw, event, wait_ms, world},
};

const PATIENCE: Duration = Duration::from_secs(1);
/// How long the operator goes on trying to give one word.
const PERSISTENCE: Duration = Duration::from_secs(15);

impl Fleet {
    /// Gives the word once the log waits for just the seats `gone` and every other answers. `None` if it never does.
    pub async fn declare_gone(&self, gone: &[u8]) -> Option<()> {
        let others: Vec<_> = self.seats.iter().filter(|seat| !gone.contains(&seat.number)).collect();
        let persist = async {
            while self.try_word(&others, Some(gone)).await.is_none() {
                wait_ms(200).await;
            }
        };
        timeout(PERSISTENCE, persist).await.ok()
    }

    /// Gives the word for `gone`, or for whichever seats the log waits for, if all of `asked` answer.
    async fn try_word(&self, asked: &[&Seat], gone: Option<&[u8]>) -> Option<()> {
        let addresses: Vec<_> = asked.iter().map(|seat| seat.address()).collect();
        let survey = Survey::take(&addresses, self.root.key(), PATIENCE).await;
        (survey.needs().count() == asked.len()).then_some(())?;
        let is_sound = |seat: &u8| {
            let seat = &self.seats.all[usize::from(*seat)];
            *seat.has_own_folder.lock() == Some(true)
                && !seat.has_left()
                && !world(|world| world.machines[seat.machine].is_harmed)
        };
        // A word for such a seat would hide that the log doesn't come back by itself.
        (gone.is_some() || !survey.missing().iter().any(is_sound)).then_some(())?;
        let now_ms = world(|world| world.true_time_ms());
        let gone = survey.propose(gone.unwrap_or(survey.missing()), now_ms).ok()?;
        event(format_args!("the operator declares seats {:?} gone", gone.seats));
        // Their last batches may hold entries that the log lacks, for which they raise an alarm.
        for &seat in &gone.seats {
            change(&self.seats.all[usize::from(seat)], |machine| machine.is_harmed = true);
        }
        survey.deliver(&self.root.declare_gone(gone)).await.ok().map(drop)
    }
}

/// Gives the word whenever every host runs and the log still waits for folders that a fault has replaced or harmed, or
/// that never served. Those are then lost for good.
pub async fn attend(fleet: Arc<Fleet>) {
    loop {
        wait_ms(draw(500..1500)).await;
        if !fleet.seats.iter().any(Seat::serves) {
            fleet.try_word(&Vec::from_iter(fleet.seats.iter().filter(|seat| !seat.has_left())), None).await;
        }
    }
}
