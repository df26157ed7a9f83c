//! The replicas of one run, and what an operator or an accident can do to one of them.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use blindnotary_log::{Replica, ReplicaConfig, ReplicaError};
use blindnotary_log_client::{Reader, State, Status, WallClock};
use blindnotary_log_tools::{Description, Leftovers, check_leftovers};
use blindnotary_net::Credentials;
use blindnotary_trust::{Certificate, Epoch, EpochId, Identity, Role, Root, SecretKey};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use testbed::{copy_folder, roll_back_disk};
use tokio::{sync::Notify, time::timeout};

use crate::{
    disk::Disk,
    last_copies,
    promises::{Promise, broken},
    rosters::{SITES, Seats},
    world::{self, MachineId, add_machine, chance, draw, event, now_ms, wait_ms, world},
};

pub struct Fleet {
    pub root: Root,
    pub seating: Mutex<Arc<Root>>,
    /// Held by whoever signs a restore, or adds or removes a seat.
    pub root_key: tokio::sync::Mutex<()>,
    /// Every replica's certificate.
    pub certified: Mutex<Vec<Certificate>>,
    /// The last epoch that the root has signed.
    pub epoch: Mutex<Option<EpochId>>,
    pub seats: Seats,
    /// The addresses in every notary's configuration.
    pub addresses: Vec<String>,
    folder: PathBuf,
    /// How many epochs the root has signed.
    pub epochs: AtomicU32,
}

pub struct Seat {
    pub number: u8,
    pub machine: MachineId,
    config: Mutex<ReplicaConfig>,
    /// What the observer last saw its present process do.
    pub state: Mutex<Option<State>>,
    /// Whether it may hold a history that the log has given up, so that the observer doesn't record its trees.
    pub is_left_behind: AtomicBool,
    /// Whether it is known to have its own folder, on which it has served. `None` until it first serves.
    pub has_own_folder: Mutex<Option<bool>>,
    /// Held by the fault that stops and starts it.
    pub in_hand: tokio::sync::Mutex<()>,
    terminate: Mutex<Arc<Notify>>,
    backups: Mutex<Vec<PathBuf>>,
    /// Whether another machine may run its data folder, for which it may exit.
    has_twin: Arc<AtomicBool>,
    /// Whether the latest roster lacks it, for which it may exit.
    pub is_leaving: Arc<AtomicBool>,
    /// Whether its machine is out of use, and so doesn't start.
    pub is_unused: AtomicBool,
    /// Whether a bit has ever flipped in its files.
    pub is_damaged: AtomicBool,
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// It is asked to stop, and a leader hands over.
    Terminate,
    Kill,
    PowerCut,
}

fn address(seat: u8, port: u16) -> SocketAddr {
    ([192, 0, 2, seat], port).into()
}

impl Fleet {
    /// Founds a log with a replica on each of `sites`, whose syncs take `sync_ms`. None is started.
    pub fn found(folder: &Path, sites: &[usize], sync_ms: u64) -> Self {
        let count = sites.len() as u8;
        let root =
            Root::new(SecretKey::generate(), "simulated", count).expect("the number of seats is valid");
        let addresses: Vec<_> = (0..count).map(|seat| address(seat, 7000).to_string()).collect();
        let seating = Arc::new(root.for_roster(root.roster(), count).expect("it is the founding one")).into();
        let (root_key, certified, epoch) = Default::default();
        let seats = Seats { all: Vec::new(), in_use: sites.len().into(), fewest: sites.len() };
        let mut fleet = Self {
            root,
            seating,
            root_key,
            certified,
            epoch,
            seats,
            addresses,
            folder: folder.into(),
            epochs: 0.into(),
        };
        for (number, &site) in (0..).zip(sites) {
            let config = fleet.enroll(number, 7000);
            blindnotary_log::create(&config).expect("the folder is new");
            fleet.seats.all.push(Seat::new(number, format!("replica {number}"), config, site, sync_ms));
        }
        fleet
    }

    /// Adds the machines that a change of seats may take into use.
    pub fn add_spare_machines(&mut self) {
        let sync_ms = world(|world| world.machines[self.seats[0].machine].sync_ms);
        for (number, site) in (0..).zip(SITES).skip(self.seats.len()) {
            let folder = self.folder.join("unused");
            let config = ReplicaConfig::new(folder.clone(), folder, address(number, 7000), Vec::new());
            self.seats.all.push(Seat::new(number, format!("replica {number}"), config, site, sync_ms));
        }
        self.seats.fewest = 3;
    }

    /// Gives a machine that is out of use a key of the latest roster, and an empty disk.
    pub fn add(&self, seat: &Seat) {
        self.replace(seat, false);
        seat.backups.lock().clear();
        *seat.has_own_folder.lock() = None;
        seat.is_unused.store(false, Relaxed);
    }

    /// A new key for `seat` in the latest roster.
    pub fn certify(&self, seat: u8) -> Identity {
        let root = self.seating();
        let name = format!("replica-{seat}-{}-{}", root.roster().number, now_ms());
        let identity = root.enroll(&name, Role::Replica, Some(seat)).expect("the name is valid");
        self.certified.lock().push(identity.certificate().clone());
        identity
    }

    /// A further machine for the seat, with a new key, an empty disk and an address of its own.
    pub fn heir(&self, seat: &Seat) -> Seat {
        Seat::new(
            seat.number,
            format!("heir {}", seat.number),
            self.enroll(seat.number, 8000),
            seat.site(),
            2,
        )
    }

    /// A further machine with the seat's key and its latest backup, which doesn't show that it is a copy.
    pub fn clone_of(&self, seat: &Seat) -> Option<Seat> {
        let mut config = seat.config.lock().clone();
        config.data_dir.set_file_name("clone");
        copy_folder(&seat.latest_backup()?, &config.data_dir).expect("the folder can be copied");
        fs::remove_file(config.data_dir.join("stamp")).ok()?;
        config.listen.set_port(8000);
        config.replicas[usize::from(seat.number)] = config.listen.to_string();
        let clone = Seat::new(seat.number, format!("clone {}", seat.number), config, seat.site(), 2);
        [seat, &clone].iter().for_each(|twin| twin.has_twin.store(true, Relaxed));
        Some(clone)
    }

    fn enroll(&self, seat: u8, port: u16) -> ReplicaConfig {
        let identity = self.certify(seat);
        let folder = self.folder.join(identity.certificate().name());
        Credentials::from(identity).save(&folder).expect("the folder is new");
        let count = self.seating().seats().max(self.seats.in_use.load(Relaxed) as u8);
        let mut addresses = Vec::from_iter((0..count).map(|seat| address(seat, 7000).to_string()));
        addresses[usize::from(seat)] = address(seat, port).to_string();
        ReplicaConfig::new(folder.clone(), folder.join("data"), address(seat, port), addresses)
    }

    pub fn enroll_notary(&self, name: &str) -> Credentials {
        self.root.enroll(name, Role::Notary, None).expect("the name is valid").into()
    }

    /// Gives a stopped seat a new key, an empty disk and, if it `moves`, an address that no other configuration names.
    pub fn replace(&self, seat: &Seat, moves: bool) {
        event(format_args!("replica {} is replaced", seat.number));
        let port = seat.config.lock().listen.port() + u16::from(moves);
        *seat.config.lock() = self.enroll(seat.number, port);
        seat.lose_vote();
        seat.insert_disk();
    }

    /// Puts `backup` on the stopped `seats`, and has the root sign the next epoch for them. The operator's clock is
    /// `ahead_ms` ahead.
    pub async fn sign_restore(&self, backup: &Path, seats: &[&Seat], ahead_ms: u64) -> Epoch {
        self.try_restore(backup, seats, ahead_ms).await.unwrap_or_else(|why| broken(Promise::Sound, why))
    }

    /// Like [`sign_restore`](Self::sign_restore), unless the other hosts could go on. Keys on no host count as retired.
    pub async fn try_restore(
        &self,
        backup: &Path,
        seats: &[&Seat],
        ahead_ms: u64,
    ) -> Result<Epoch, Leftovers> {
        let mut copies = Vec::new();
        for seat in seats {
            copy_folder(backup, &seat.data_dir()).expect("the folder can be copied");
            last_copies::note_fault(seat.machine, seat.data_dir());
            let copy = seat.describe().await;
            copies.push(copy.unwrap_or_else(|error| broken(Promise::Sound, error)));
        }
        let keys = self.seats.iter().flat_map(Seat::key_files);
        let read = |key: PathBuf| Credentials::read_certificate(&key.with_extension("cert"));
        check_leftovers(&copies, &Vec::from_iter(keys.map(|key| read(key).expect("each key has one"))))?;
        let restore = copies[0].to_restore(world(|world| world.true_time_ms()) + ahead_ms);
        let folders = copies.iter().map(|copy| copy.folder).collect();
        let epoch = self
            .seating()
            .sign_restore(self.epochs.fetch_add(1, Relaxed) + 1, restore, folders)
            .expect("the number is not 0");
        *self.epoch.lock() = Some(epoch.id());
        Ok(epoch)
    }

    pub fn leader(&self) -> Option<&Seat> {
        self.seats.iter().find(|seat| *seat.state.lock() == Some(State::Leader))
    }

    /// The seats in random order, often with the leader first.
    pub fn shuffled(&self, leader_first: bool) -> Vec<&Seat> {
        let mut seats: Vec<_> = self.seats.iter().collect();
        world(|world| seats.shuffle(&mut world.rng));
        let leader = self.leader().filter(|_| leader_first).map(|leader| leader.number);
        seats.sort_by_key(|seat| Some(seat.number) != leader);
        seats
    }

    /// Waits a few seconds at most for a status of the replica that is `wanted`.
    pub async fn await_status(&self, seat: &Seat, wanted: impl Fn(&Status) -> bool) -> Option<Status> {
        let reader = self.reader(seat);
        let seen = async {
            loop {
                match reader.status().await {
                    Ok(status) if wanted(&status) => return status,
                    _ => wait_ms(2).await,
                }
            }
        };
        timeout(Duration::from_secs(8), seen).await.ok()
    }

    /// The first term after `term` that the replica's Raft is seen in.
    pub async fn term_after(&self, seat: &Seat, term: u64) -> Option<u64> {
        Some(self.await_status(seat, |status| status.term > term).await?.term)
    }

    pub fn reader(&self, seat: &Seat) -> Reader {
        Reader::new(&seat.address(), self.root.key())
    }
}

impl Seat {
    fn new(number: u8, name: String, config: ReplicaConfig, site: usize, sync_ms: u64) -> Self {
        let machine = add_machine(name, site);
        world(|world| world.machines[machine].sync_ms = sync_ms);
        let (state, is_left_behind, has_own_folder, in_hand, terminate, backups, has_twin) =
            Default::default();
        let seat = Self {
            number,
            machine,
            config: config.into(),
            state,
            is_left_behind,
            has_own_folder,
            in_hand,
            terminate,
            backups,
            has_twin,
            is_leaving: Arc::default(),
            is_unused: false.into(),
            is_damaged: false.into(),
        };
        seat.insert_disk();
        *seat.has_own_folder.lock() = None;
        seat
    }

    pub fn site(&self) -> usize {
        world(|world| world.machines[self.machine].site)
    }

    pub fn address(&self) -> String {
        self.config.lock().listen.to_string()
    }

    pub fn data_dir(&self) -> PathBuf {
        self.config.lock().data_dir.clone()
    }

    pub fn credentials(&self) -> PathBuf {
        self.config.lock().credentials.clone()
    }

    /// Whether a change of seats has ended it for good.
    pub fn has_left(&self) -> bool {
        self.is_unused.load(Relaxed) || self.is_leaving.load(Relaxed) && self.key_files().is_empty()
    }

    pub fn serves(&self) -> bool {
        self.state.lock().is_some_and(State::serves)
    }

    pub fn has_caught_up(&self) -> bool {
        self.state.lock().is_some_and(|state| state != State::Recovering)
    }

    pub fn start(&self) {
        if self.is_unused.load(Relaxed) {
            return;
        }
        last_copies::check();
        event(format_args!("replica {} starts", self.number));
        let Self { number, machine, .. } = *self;
        let config = self.config.lock().clone();
        let terminate = Arc::new(Notify::new());
        *self.terminate.lock() = terminate.clone();
        let clock = WallClock::new(move || {
            world(|world| world.true_time_ms().saturating_add_signed(world.machines[machine].skew_ms))
        });
        let (has_twin, is_leaving) = (self.has_twin.clone(), self.is_leaving.clone());
        world::start(machine, async move {
            let ended = async { Replica::open(&config, clock).await?.run(terminate.notified()).await }.await;
            let disk = world(|world| world.machines[machine].disk.clone());
            let yields = matches!(ended, Err(ReplicaError::Twin)) && has_twin.load(Relaxed);
            // Once it has erased its key, it can't start again.
            let has_left =
                matches!(ended, Err(ReplicaError::Unseated | ReplicaError::Revoked | ReplicaError::File(_)))
                    && is_leaving.load(Relaxed);
            if let (Err(error), false) = (ended, yields || has_left || disk.borrow().has_stopped()) {
                broken(Promise::Sound, format_args!("replica {number} exited: {error}"));
            }
            disk.borrow_mut().stop();
        });
    }

    /// Ends the process. One that isn't asked is often caught between two writes, or between a write and its sync.
    pub async fn stop(&self, ending: Ending) {
        let machine = self.machine;
        if ending == Ending::Terminate {
            self.terminate.lock().notify_one();
        } else {
            let calls = draw(0..6);
            world(|world| world.machines[machine].disk.borrow_mut().stop_after(calls));
            world(|world| world.machines[machine].loses_power = ending == Ending::PowerCut);
        }
        let patience_ms = if ending == Ending::Terminate { 8000 } else { world::pick(&[0, 20, 250]) };
        tokio::select! {
            biased;
            () = world::stopped(machine) => {}
            () = wait_ms(patience_ms) => world(|world| world.machines[machine].disk.borrow_mut().stop()),
        }
        world::stopped(machine).await;
        *self.state.lock() = None;
        let lost = world(|world| {
            let disk = world.machines[machine].disk.clone();
            let lost = (ending == Ending::PowerCut)
                .then(|| disk.borrow_mut().lose_power(&self.data_dir(), &mut world.rng));
            lost.transpose().expect("the files are open")
        });
        event(format_args!(
            "replica {} has stopped: {ending:?}, {} writes lost",
            self.number,
            lost.unwrap_or(0)
        ));
        last_copies::check();
    }

    /// Copies the data folder as it is at this instant, as a snapshot of the machine's volume would.
    pub fn back_up(&self) {
        event(format_args!("replica {} is backed up", self.number));
        let mut backups = self.backups.lock();
        let copy = self.data_dir().with_extension(backups.len().to_string());
        if self.data_dir().exists() {
            copy_folder(&self.data_dir(), &copy).expect("the folder can be copied");
            backups.push(copy);
        }
    }

    /// Puts a backup in the place of a stopped replica's folder: the latest, or any. With none, it is left empty.
    /// It is often the whole disk that goes back, which the replica can't notice.
    pub fn restore(&self, latest: bool) {
        let backups = self.backups.lock();
        let Some(last) = backups.len().checked_sub(1) else { return self.wipe() };
        let number = if latest { last } else { draw(0..=last) };
        let whole = self.data_dir().exists() && chance(60);
        event(format_args!("replica {} gets backup {number}; as a whole disk: {whole}", self.number));
        let put_back = if whole { roll_back_disk } else { copy_folder };
        if !whole {
            self.lose_vote();
        }
        put_back(&backups[number], &self.data_dir()).expect("the folder can be copied");
        self.insert_disk();
    }

    pub fn latest_backup(&self) -> Option<PathBuf> {
        self.backups.lock().last().cloned()
    }

    pub async fn describe(&self) -> Result<Description, ReplicaError> {
        let config = self.config.lock().clone();
        blindnotary_log_tools::describe(&config).await
    }

    /// Has a stopped replica adopt the epoch that was signed for its folder, as an operator does when most disks are lost.
    pub async fn adopt(&self, epoch: &Epoch) {
        event(format_args!("replica {} adopts epoch {}", self.number, epoch.number));
        let config = self.config.lock().clone();
        if let Err(error) = blindnotary_log_tools::adopt(&config, epoch).await {
            broken(Promise::Sound, error);
        }
        self.insert_disk();
    }

    /// Takes a stopped replica's volume away under the name `out`, and mounts the one named `back`, if any.
    pub fn change_volume(&self, out: &str, back: Option<&str>) {
        event(format_args!("replica {} loses its volume, and gets {back:?}", self.number));
        let folder = self.data_dir();
        fs::remove_dir_all(folder.with_extension(out)).ok();
        fs::rename(&folder, folder.with_extension(out)).expect("the folder can be moved");
        back.inspect(|back| fs::rename(folder.with_extension(back), &folder).expect("that volume is there"));
        self.insert_disk();
    }

    /// Rolls a stopped replica's whole disk back to its latest backup.
    pub fn roll_back(&self) {
        self.put_back(&self.latest_backup().expect("it has been backed up"));
    }

    /// Gives a stopped replica the whole disk that it had at `backup`.
    pub fn put_back(&self, backup: &Path) {
        event(format_args!("replica {} is rolled back", self.number));
        roll_back_disk(backup, &self.data_dir()).expect("the folder can be copied");
        self.insert_disk();
    }

    pub fn wipe(&self) {
        event(format_args!("replica {} loses its disk", self.number));
        fs::remove_dir_all(self.data_dir()).ok();
        self.lose_vote();
        self.insert_disk();
    }

    /// Notes that its replica will join as a learner, whose log no recovery counts.
    pub fn lose_vote(&self) {
        world(|world| world.machines[self.machine].votes_from_term = u64::MAX);
    }

    /// Takes the data folder, as it is now, for the durable contents of the machine's disk.
    fn insert_disk(&self) {
        *self.has_own_folder.lock() = Some(false);
        last_copies::note_fault(self.machine, self.data_dir());
        let disk = Disk::holding(&self.data_dir()).expect("the folder can be read");
        world(|world| world.machines[self.machine].disk.replace(disk));
    }
}
