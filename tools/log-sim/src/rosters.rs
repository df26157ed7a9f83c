//! What an operator does to change the number of seats.

use std::{
    fs,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use blindnotary_log::roster_key_file;
use blindnotary_log_client::{LogClient, LogError};
use blindnotary_net::{Credentials, disk};
use blindnotary_trust::{Entry, Role, Root, Roster, Scope};
use tokio::time::Instant;

use crate::{
    fleet::{Ending, Fleet, Seat},
    promises::{Promise, broken},
    world::{event, now_ms, wait_ms},
};

/// Where the seats are, in a log whose seats change.
pub const SITES: [usize; 7] = [0, 1, 2, 0, 1, 0, 2];
/// How long one step of a change may take, faults included.
const PERSISTENCE_MS: u64 = 90_000;
const PATIENCE: Duration = Duration::from_secs(3);

/// Every machine that may get a seat. It dereferences to those that are in use.
#[derive(Default)]
pub struct Seats {
    pub all: Vec<Seat>,
    pub in_use: AtomicUsize,
    /// The size of the smallest roster that the run may have.
    pub fewest: usize,
}

impl Deref for Seats {
    type Target = [Seat];

    fn deref(&self) -> &[Seat] {
        &self.all[..self.in_use.load(Relaxed)]
    }
}

impl<'a> IntoIterator for &'a Seats {
    type Item = &'a Seat;
    type IntoIter = std::slice::Iter<'a, Seat>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

/// Repeats `step` until it has nothing more to wait for.
async fn persist<F: Future<Output = Result<Option<String>, LogError>>>(step: impl Fn() -> F) {
    let deadline_ms = now_ms() + PERSISTENCE_MS;
    loop {
        let why = match step().await {
            Ok(None) => return,
            Ok(Some(why)) | Err(LogError::Unavailable(why)) => why,
            Err(error) => broken(Promise::Sound, error),
        };
        if now_ms() > deadline_ms {
            broken(Promise::Resumes, format_args!("the seats don't change: {why}"));
        }
        wait_ms(200).await;
    }
}

impl Fleet {
    /// The root, for the latest roster that it has made keys for.
    pub fn seating(&self) -> Arc<Root> {
        self.seating.lock().clone()
    }

    pub async fn change_seats(&self, count: usize) {
        self.prepare_seats(count).await;
        self.commit_seats().await;
        self.retire_seats().await;
    }

    /// Makes the next roster's keys, starts the seats that it adds, and restarts each that stays with its new key.
    pub async fn prepare_seats(&self, count: usize) {
        let root_key = self.root_key.lock().await;
        let (staying, added) = self.seats.all[..count].split_at(count.min(self.seats.len()));
        let in_hand = futures::future::join_all(added.iter().map(|seat| seat.in_hand.lock())).await;
        let roster = Roster::draw(self.seating().roster().number + 1);
        event(format_args!("{roster} is to have {count} seats"));
        *self.seating.lock() = self.root.for_roster(roster, count as u8).expect("the count is valid").into();
        for seat in staying {
            let (key, path) = (self.certify(seat.number), roster_key_file(&seat.credentials(), roster));
            Credentials::write_certificate(&path.with_extension("cert"), key.certificate())
                .expect("it can be written");
            disk::write_key(&path, key.secret()).expect("the file is new");
        }
        self.seats
            .all
            .iter()
            .for_each(|seat| seat.is_leaving.store(usize::from(seat.number) >= count, Relaxed));
        for seat in added {
            self.add(seat);
            seat.start();
        }
        self.seats.in_use.fetch_max(count, Relaxed);
        drop((root_key, in_hand));
        for seat in staying {
            let in_hand = seat.in_hand.lock().await;
            seat.stop(Ending::Terminate).await;
            seat.start();
            drop(in_hand);
            self.await_status(seat, |status| status.state.serves()).await;
        }
    }

    fn as_operator(&self) -> LogClient {
        let operator = self.root.enroll("operator", Role::Operator, None).expect("the name is valid");
        LogClient::connect(&self.addresses, &operator.into())
    }

    /// Has the log pass to the latest roster.
    pub async fn commit_seats(&self) {
        let log = self.as_operator();
        persist(|| async {
            let record = self.seating().sign_reseat(*self.epoch.lock()).expect("it is a later roster");
            log.reseat(&record, Instant::now() + PATIENCE).await
        })
        .await;
        event(format_args!("the log has passed to {}", self.seating().roster()));
    }

    /// Revokes the keys of earlier rosters.
    pub async fn retire_keys(&self) {
        let (log, mut former) = (self.as_operator(), self.certified.lock().clone());
        former.retain(|replica| replica.roster() != self.seating().roster());
        for replica in former {
            let entry = Entry::Revocation(self.root.revoke(&replica, Scope::Retired).into());
            persist(|| async { log.append(&entry, Instant::now() + PATIENCE).await.map(|_| None) }).await;
        }
    }

    /// Retires the earlier keys, and stops the seats that have left.
    pub async fn retire_seats(&self) {
        self.retire_keys().await;
        let _root_key = self.root_key.lock().await;
        for seat in &self.seats[self.seating().seats().into()..] {
            let _in_hand = seat.in_hand.lock().await;
            seat.is_unused.store(true, Relaxed);
            seat.stop(Ending::PowerCut).await;
        }
        self.drop_left_seats();
    }

    /// Takes the machines of the seats that have left out of use. They must have stopped.
    pub fn drop_left_seats(&self) {
        let count = self.seating().seats().into();
        self.seats.all[count..].iter().for_each(|seat| seat.is_unused.store(true, Relaxed));
        self.seats.in_use.store(count, Relaxed);
    }
}

impl Seat {
    /// The files of its private keys.
    pub fn key_files(&self) -> Vec<std::path::PathBuf> {
        let files = fs::read_dir(self.credentials()).expect("the folder is there").flatten();
        files.map(|file| file.path()).filter(|path| path.extension().is_some_and(|it| it == "key")).collect()
    }
}
