//! One run: a fleet, some seconds of faults, and then the checks.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use blindnotary_log_tools::{Holdings, audit};
use blindnotary_trust::Entry;
use clap::ValueEnum;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::{
    Choice,
    cases::Case,
    faults::{Fault, Faults},
    fleet::{Ending, Fleet},
    last_copies,
    notary::{Finished, Notary, Work},
    operator,
    promises::{History, Promise, broken, observe},
    restores,
    world::{self, MachineId, add_machine, chance, draw, event, now_ms, pick, wait_ms, world},
};

/// Three regions, and the round trips between them.
const REGIONS: [[u64; 3]; 3] = [[0, 80, 150], [80, 0, 200], [150, 200, 0]];
/// How long after the last fault every notary must have attested, and likewise every replica must serve.
pub const RESUME_MS: u64 = 30_000;

/// Puts the regions at that share of their distances.
pub fn lay_out(distance_percent: u64, jitter_ms: u64) {
    world(|world| {
        world.network.round_trips_ms =
            REGIONS.map(|row| row.map(|ms| ms * distance_percent / 100).into()).into();
        world.network.jitter_ms = jitter_ms;
    });
}

/// A running log with its notaries.
pub struct Run {
    pub fleet: Arc<Fleet>,
    pub notaries: Vec<(MachineId, Finished)>,
    /// How long the log may take to resume.
    pub resume_ms: u64,
    history: Arc<Mutex<History>>,
}

impl Run {
    /// Starts the replicas, and a notary on each of `sites`.
    pub fn start(fleet: Fleet, sites: &[usize], work: Work) -> Self {
        let fleet = Arc::new(fleet);
        let history = Arc::<Mutex<History>>::default();
        fleet.seats.iter().for_each(|seat| seat.start());
        for number in 0..fleet.seats.all.len() {
            tokio::spawn(observe(fleet.clone(), number, history.clone()));
        }
        tokio::spawn(operator::attend(fleet.clone()));
        let mut run = Self { fleet, notaries: Vec::new(), resume_ms: RESUME_MS, history };
        run.start_notaries(sites, work);
        run
    }

    fn start_notaries(&mut self, sites: &[usize], work: Work) {
        let notary = |(number, &site)| {
            let machine = add_machine(format!("notary {number}"), site);
            let finished = Finished::default();
            world::start(
                machine,
                Notary::run(self.fleet.clone(), number, work, self.history.clone(), finished.clone()),
            );
            (machine, finished)
        };
        self.notaries = sites.iter().enumerate().map(notary).collect();
    }

    /// Forgets what was promised before a restore, and starts new notaries. The old ones must have stopped.
    pub fn begin_history(&mut self, sites: &[usize], work: Work) {
        self.history.lock().begin_anew();
        self.start_notaries(sites, work);
    }

    /// Waives [`Promise::OneTree`] for the trees that all `disks` have just lost. Only for a loss that no replica can notice.
    pub fn forget_lost_trees<'a>(&self, disks: impl Iterator<Item = &'a Holdings>) {
        self.history.lock().forget_lost_trees(disks.map(|disk| &disk.entries[..]));
    }

    pub fn stop_notaries(&self) {
        for (machine, _) in &self.notaries {
            world(|world| world.machines[*machine].disk.borrow_mut().stop());
        }
    }

    /// Every entry that got a receipt, by index.
    pub fn receipts(&self) -> BTreeMap<u64, Entry> {
        self.history.lock().receipts.clone()
    }

    /// Adds receipts from an earlier history, whose entries this one must hold too.
    pub fn expect(&self, receipts: BTreeMap<u64, Entry>) {
        receipts.into_iter().for_each(|(index, entry)| self.history.lock().expect(index, entry));
    }

    pub async fn until(&self, what: &str, holds: impl Fn() -> bool) {
        let deadline_ms = now_ms() + self.resume_ms;
        while !holds() {
            if now_ms() > deadline_ms {
                let states: Vec<_> = self.fleet.seats.iter().map(|seat| *seat.state.lock()).collect();
                broken(
                    Promise::Resumes,
                    format_args!("waited in vain until {what}; the seats are {states:?}"),
                );
            }
            wait_ms(50).await;
        }
    }

    /// Waits until every notary has finished a session that began after this call.
    pub async fn await_issuance(&self, what: &str) {
        let since_ms = now_ms();
        let issued = |finished: &Finished| finished.lock().iter().any(|session| session.begun_ms >= since_ms);
        self.until(what, || self.notaries.iter().all(|(_, finished)| issued(finished))).await;
    }

    pub async fn await_service(&self) {
        self.await_issuance("every notary attests").await;
        self.until("every replica serves", || self.fleet.seats.iter().all(|seat| seat.serves())).await;
    }

    /// Checks that the log works, and that every replica holds all that anyone was shown.
    pub async fn check(&self) {
        self.await_service().await;
        self.stop_notaries();
        last_copies::check();
        for seat in &self.fleet.seats {
            let reader = self.fleet.reader(seat);
            let deadline_ms = now_ms() + RESUME_MS;
            let mut log = Vec::new();
            while (log.len() as u64) < self.history.lock().size() && now_ms() < deadline_ms {
                wait_ms(10).await;
                log.extend(reader.entries(log.len() as u64, u64::MAX).await.unwrap_or_default());
            }
            self.history.lock().compare(&log);
        }
        let addresses: Vec<_> = self.fleet.seats.iter().map(|seat| seat.address()).collect();
        if let Err(error) = audit(&addresses, self.fleet.root.key(), |_, _| ()).await {
            broken(Promise::Verifies, error);
        }
    }
}

/// Restores the log and damages a disk by turns, until `end_ms`. Each must wait for a gap between the other faults.
async fn tangle(fleet: Arc<Fleet>, faults: Arc<Faults>, end_ms: u64) {
    for fault in [Fault::Restore, Fault::DamagedDisk].into_iter().cycle().skip(draw(0..2)) {
        wait_ms(draw(0..2500)).await;
        let epochs = fleet.epochs.load(Relaxed);
        let has_struck = || match fault {
            Fault::Restore => fleet.epochs.load(Relaxed) > epochs,
            _ => fleet.seats.iter().any(|seat| seat.is_damaged.load(Relaxed)),
        };
        loop {
            if now_ms() >= end_ms {
                return;
            }
            faults.clone().inflict(fault).await;
            if has_struck() {
                break;
            }
            wait_ms(20).await;
            while !faults.no_disk_is_old() && now_ms() < end_ms {
                wait_ms(20).await;
            }
        }
    }
}

/// Draws a fleet and its faults. Each run has only some kinds of fault, so that rare mixtures get their turn.
/// With `only`, there is that one fault and no other. Without, some runs are a staged [`Case`]. In some others,
/// or in all with `reseats`, the number of seats keeps changing while the faults last. A `tangled` run has that,
/// and damage and restores besides.
pub async fn random(folder: PathBuf, Choice { only, reseats, tangled, .. }: Choice) -> String {
    let reseats = reseats || tangled;
    let may_be_staged = only.is_none() && !reseats;
    if may_be_staged && chance(8) {
        return pick(Case::value_variants()).play(folder).await;
    }
    if may_be_staged && chance(20) {
        return Case::Rollbacks.play(folder).await;
    }
    if may_be_staged && chance(8) {
        return Case::ReseatRollbacks.play(folder).await;
    }
    let sites = pick(&[&[0, 1, 2][..], &[0, 0, 1, 1, 2], &[0, 0, 1, 1, 2]]);
    let distance_percent = pick(&[0, 0, 10, 100]);
    let (jitter_ms, loss) = (pick(&[0, 3, 20]), pick(&[0, 0, 20]));
    lay_out(distance_percent, jitter_ms);
    world(|world| world.network.loss = loss);
    let sync_ms = pick(&[0, 2, 10, 30]);
    event(format_args!("sites {sites:?}, {distance_percent}% of the distance, {sync_ms} ms a sync"));
    let work = Work { gap_ms: pick(&[150, 400, 1000]), varied: true };
    let mut fleet = Fleet::found(&folder, sites, sync_ms);
    let reseats = only.is_none() && (reseats || chance(20));
    if reseats {
        fleet.add_spare_machines();
    }
    let mut run = Run::start(fleet, &[draw(0..3), draw(0..3)], work);

    let mut kinds: Vec<_> = Fault::value_variants().iter().copied().filter(|_| chance(40)).collect();
    kinds.push(pick(Fault::value_variants()));
    // Other faults mostly spoil the timing of this one.
    let only = only.or((!tangled && chance(12)).then_some(Fault::ForgottenReply));
    let begun = only.is_some() || chance(80);
    if begun {
        run.await_service().await;
        restores::perhaps_earlier(&mut run, work).await;
    }
    let faults = Arc::new(Faults::new(run.fleet.clone(), run.notaries.iter().map(|(id, _)| *id).collect()));
    let earlier_epochs = run.fleet.epochs.load(Relaxed);
    let gap_ms = pick(&[1000, 2500, 6000]) * if tangled { 3 } else { 1 };
    let end_ms = now_ms() + draw(4000..16_000) + if tangled { 8000 } else { 0 };
    let mut under_way = JoinSet::new();
    if reseats {
        let fleet = run.fleet.clone();
        under_way.spawn(async move {
            while now_ms() < end_ms {
                wait_ms(draw(0..2000)).await;
                fleet.change_seats(pick(&[3, 3, 5, 7])).await;
            }
        });
    }
    if tangled {
        under_way.spawn(tangle(run.fleet.clone(), faults.clone(), end_ms));
    }
    if let Some(fault) = only {
        under_way.spawn(faults.clone().inflict(fault));
    }
    while only.is_none() && now_ms() < end_ms {
        under_way.spawn(faults.clone().inflict(pick(&kinds)));
        wait_ms(draw(0..gap_ms)).await;
    }
    let count = under_way.join_all().await.len();
    event("the faults are over");

    // Five replicas must find their way back without one of them, whichever state the others are in. They may need the
    // operator's word for that, unless three of them have caught up since their starts.
    if begun && run.fleet.seats.len() == 5 && faults.no_disk_is_old() && chance(50) {
        let seat = &run.fleet.seats[draw(0..5)];
        seat.stop(Ending::PowerCut).await;
        let needs_word = run.fleet.seats.iter().filter(|seat| seat.has_caught_up()).count() < 3;
        let operator = async {
            while needs_word && run.fleet.declare_gone(&[seat.number]).await.is_some() {
                wait_ms(5000).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = run.await_issuance("four replicas issue") => {}
            () = operator => {}
        }
        seat.start();
    }
    run.check().await;
    let fleet = &run.fleet;
    let is_tangled = fleet.epochs.load(Relaxed) > earlier_epochs
        && fleet.seating().roster().number > 0
        && fleet.seats.iter().any(|seat| seat.is_damaged.load(Relaxed));
    let note = if is_tangled { "tangled, " } else { "" };
    format!("{note}{count} faults, {} entries, {} s", run.history.lock().size(), now_ms() / 1000)
}
