//! Machines that take turns on one thread, and the time that they share.
//!
//! Each machine's process has a Tokio runtime with a paused clock, which jumps to the next timer when all its tasks
//! wait. The world lets each run for one tick in turn. Dropping a runtime ends all its tasks at once, as a crash does.

use std::{
    cell::RefCell,
    fmt::Display,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    net::SocketAddr,
    rc::Rc,
    time::Duration,
};

use blindnotary_log_client::platform::{self, Listener, Simulator, Socket};
use futures::{FutureExt, future::BoxFuture};
use rand::{
    RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::Xoshiro256PlusPlus,
};
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    disk::{self, Disk},
    network::{self, Network},
};

/// A machine's place in [`World::machines`].
pub type MachineId = usize;
/// The machine that draws faults and checks promises. No fault touches it, and it is near to all others.
pub const OBSERVER: MachineId = 0;

/// A running program.
struct Process {
    runtime: Runtime,
    /// What its clock read at the world's time `started_ms`.
    started: Instant,
    started_ms: u64,
}

#[derive(Default)]
pub struct Machine {
    pub name: String,
    pub site: usize,
    pub disk: Rc<RefCell<Disk>>,
    /// Whether its data folder has been harmed, or left behind by a restore, so that its replica may say so.
    pub is_harmed: bool,
    /// For a seat that has joined as a learner, the first term in which it was seen to vote, or the highest until then.
    pub votes_from_term: u64,
    /// How long a sync takes.
    pub sync_ms: u64,
    /// No disk work ends before this time.
    pub disk_hangs_until: u64,
    pub frozen_until: u64,
    /// Until then its replica greets no other, and so learns no clock.
    pub gossip_stalls_until: u64,
    /// Whether it is without power once its process stops.
    pub loses_power: bool,
    /// Added to its wall clock.
    pub skew_ms: i64,
    process: Option<Rc<Process>>,
    starts: u64,
}

impl Machine {
    pub fn is_running(&self) -> bool {
        self.process.is_some() && !self.disk.borrow().has_stopped()
    }

    /// Tells the running process from the machine's earlier ones.
    pub fn process_number(&self) -> Option<u64> {
        self.is_running().then_some(self.starts)
    }

    /// Without power it doesn't even close or refuse connections.
    pub fn is_unpowered(&self) -> bool {
        self.loses_power && !self.is_running()
    }
}

pub struct World {
    pub machines: Vec<Machine>,
    pub network: Network,
    pub rng: Xoshiro256PlusPlus,
    /// The machine whose turn it is.
    pub current: MachineId,
    /// The true time at the start, since the Unix epoch.
    pub epoch_ms: u64,
    /// The start of the present tick.
    tick_start_ms: u64,
    /// A hash of every packet and event so far, with their times.
    trace: DefaultHasher,
}

thread_local! {
    /// Never dropped, since the processes that still run at the end would use it as they went.
    static WORLD: RefCell<Option<&'static mut World>> = const { RefCell::new(None) };
}

/// Gives access to this thread's world. Calls must not nest.
pub fn world<T>(visit: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(|world| visit(world.as_mut().expect("this thread runs a simulation")))
}

impl World {
    /// Milliseconds since the start, as the running machine has them.
    pub fn now_ms(&self) -> u64 {
        match &self.machines[self.current].process {
            Some(process) => process.started_ms + process.started.elapsed().as_millis() as u64,
            None => self.tick_start_ms,
        }
    }

    /// Milliseconds since the Unix epoch, by a clock that is right.
    pub fn true_time_ms(&self) -> u64 {
        self.epoch_ms + self.now_ms()
    }

    pub fn record(&mut self, event: impl Hash) {
        (self.now_ms(), event).hash(&mut self.trace);
    }
}

pub fn now_ms() -> u64 {
    world(|world| world.now_ms())
}

/// The time and the running machine, to begin a line of output.
pub fn stamp() -> String {
    let stamp = |world: &World| format!("{:7} {:9}", world.now_ms(), world.machines[world.current].name);
    WORLD
        .with(|world| world.try_borrow().ok().and_then(|world| world.as_deref().map(stamp)))
        .unwrap_or_default()
}

/// Adds an event to the trace, and shows it in a replay.
pub fn event(what: impl Display) {
    let what = what.to_string();
    tracing::info!("{what}");
    world(|world| world.record(what));
}

pub fn draw<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    world(|world| world.rng.random_range(range))
}

pub fn chance(percent: u32) -> bool {
    draw(0..100) < percent
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[draw(0..choices.len())].clone()
}

pub async fn wait_ms(ms: u64) {
    sleep(Duration::from_millis(ms)).await;
}

pub fn add_machine(name: String, site: usize) -> MachineId {
    world(|world| {
        world.machines.push(Machine { name, site, ..Machine::default() });
        world.machines.len() - 1
    })
}

/// Starts a process on a machine that has none. It first runs in the machine's next turn.
pub fn start<T: Send + 'static>(
    id: MachineId,
    main: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    let runtime =
        Builder::new_current_thread().enable_time().start_paused(true).build().expect("it needs no I/O");
    let started = {
        let _its_clock = runtime.enter();
        Instant::now()
    };
    let main = runtime.spawn(main);
    world(|world| {
        let process = Process { runtime, started, started_ms: world.tick_start_ms };
        let machine = &mut world.machines[id];
        machine.loses_power = false;
        machine.starts += 1;
        machine.disk.borrow_mut().resume();
        assert!(machine.process.replace(Rc::new(process)).is_none());
    });
    main
}

/// Waits until the machine's process is gone, which is within a tick of when its disk stops.
pub async fn stopped(id: MachineId) {
    while world(|world| world.machines[id].process.is_some()) {
        wait_ms(1).await;
    }
}

/// Runs `main` on the observer, and all machines beside it, until it returns. Gives the trace's hash too.
///
/// Tokio counts its runtimes across threads, so only the first simulation of a process is repeatable.
pub fn run<T: Send + 'static>(
    seed: u64,
    tick_ms: u64,
    main: impl Future<Output = T> + Send + 'static,
) -> (T, u64) {
    platform::simulate(&Hardware);
    WORLD.set(Some(Box::leak(Box::new(World {
        machines: Vec::new(),
        network: Network::default(),
        rng: Xoshiro256PlusPlus::seed_from_u64(!seed),
        current: OBSERVER,
        epoch_ms: 1_800_000_000_000,
        tick_start_ms: 0,
        trace: DefaultHasher::new(),
    }))));
    let mut main = start(add_machine("observer".into(), 0), main);
    while !main.is_finished() {
        for id in 0..world(|world| world.machines.len()) {
            take_turn(id, tick_ms);
        }
        world(|world| world.tick_start_ms += tick_ms);
    }
    let result = (&mut main).now_or_never().and_then(Result::ok).expect("it has finished");
    (result, world(|world| world.trace.finish()))
}

fn take_turn(id: MachineId, tick_ms: u64) {
    let (process, disk, frozen, start_ms) = world(|world| {
        world.current = id;
        let machine = &world.machines[id];
        let frozen = machine.frozen_until > world.tick_start_ms;
        (machine.process.clone(), machine.disk.clone(), frozen, world.tick_start_ms)
    });
    let Some(process) = process else { return };
    disk::with(&disk, || {
        if !frozen && !disk.borrow().has_stopped() {
            let start = process.started + Duration::from_millis(start_ms - process.started_ms);
            process.runtime.block_on(async {
                // After a freeze, every timer that fell due fires at once.
                if start > Instant::now() {
                    tokio::time::advance(start - Instant::now()).await;
                }
                sleep_until(start + Duration::from_millis(tick_ms)).await;
            });
        }
        if disk.borrow().has_stopped() {
            world(|world| world.machines[id].process = None);
            drop(process);
        }
    });
}

struct Hardware;

impl Simulator for Hardware {
    fn dial(&self, address: &str) -> BoxFuture<'static, io::Result<Socket>> {
        network::dial(address.parse().expect("simulated addresses are numeric")).boxed()
    }

    fn listen(&self, address: SocketAddr) -> Listener {
        network::listen(address)
    }

    fn gossip_stalls(&self) -> bool {
        world(|world| world.machines[world.current].gossip_stalls_until > world.now_ms())
    }

    fn disk_time(&self, syncs: bool) -> Duration {
        world(|world| {
            let Machine { sync_ms, disk_hangs_until, .. } = world.machines[world.current];
            // Other work now and then takes as long as a sync, and so ends out of order.
            let waits = syncs || world.rng.random_ratio(1, 16);
            let usual = if waits { world.rng.random_range(sync_ms / 2..=sync_ms + sync_ms / 2) } else { 0 };
            Duration::from_millis(usual + disk_hangs_until.saturating_sub(world.now_ms()))
        })
    }
}
