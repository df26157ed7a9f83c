//! Flips bits in the files of every running replica. Each segment is harmed on one seat at most.

use std::{fs::File, os::unix::fs::FileExt, path::Path, sync::atomic::Ordering::Relaxed};

use blindnotary_log_client::State;

use crate::{
    faults::change,
    fleet::Seat,
    last_copies,
    promises::{Promise, broken},
    scenario::{RESUME_MS, Run},
    world::{chance, draw, event, now_ms, wait_ms},
};

/// Long enough for every scrub to have passed, and for most rebuilds.
const WATCH_MS: u64 = 25_000;

pub async fn play(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    wait_ms(draw(2000..8000)).await;
    let seats = &run.fleet.seats;
    // A replica can't apply a batch that it has lost, so a quorum must keep its journals.
    let loses_batches = draw(0..2 * seats.len());
    for (number, seat) in seats.iter().enumerate() {
        change(seat, |machine| machine.is_harmed = true);
        for part in testbed::list_folder(&seat.data_dir()).ok()? {
            let harmed = match part.strip_prefix("entries/segments").ok().and_then(Path::to_str) {
                Some(name) => name.parse().is_ok_and(|of: usize| of % seats.len() == number) && chance(60),
                None if part.starts_with("batches") => number == loses_batches && chance(30),
                None => chance(if part.starts_with("entries/keys") { 50 } else { 8 }),
            };
            if harmed {
                flip(seat, &part);
            }
        }
    }
    let end_ms = now_ms() + WATCH_MS;
    while now_ms() < end_ms {
        let is_rebuilding = |seat: &&Seat| *seat.state.lock() == Some(State::Recovering);
        if seats.iter().filter(is_rebuilding).count() > 1 {
            broken(Promise::Sound, "two replicas have given up their folders at once");
        }
        wait_ms(50).await;
    }
    Some(())
}

/// Flips bits in some files of a stopped replica.
pub fn harm(seat: &Seat) {
    for part in testbed::list_folder(&seat.data_dir()).unwrap_or_default() {
        if chance(if part.starts_with("batches") { 30 } else { 8 }) && flip(seat, &part).is_some() {
            change(seat, |machine| machine.is_harmed = true);
        }
    }
}

/// Does nothing to a folder, or to an empty file.
fn flip(seat: &Seat, part: &Path) -> Option<()> {
    let file = File::options().read(true).write(true).open(seat.data_dir().join(part)).ok()?;
    let at = draw(0..=file.metadata().ok()?.len().checked_sub(1)?);
    event(format_args!("a bit flips at {at} in {} of replica {}", part.display(), seat.number));
    seat.is_damaged.store(true, Relaxed);
    last_copies::check();
    let mut byte = [0];
    file.read_exact_at(&mut byte, at).ok()?;
    file.write_all_at(&[byte[0] ^ 1 << draw(0..8)], at).ok()?;
    last_copies::note_fault(seat.machine, seat.data_dir());
    Some(())
}
