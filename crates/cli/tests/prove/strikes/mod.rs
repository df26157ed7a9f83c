//! A POST is struck at each of its steps by each kind of fault, through the command and the packages. Each run must end
//! with a proof, a capture that gives one, or a bank that got nothing.
//!
//! The one exception is a notary, or the relay that carries the request, if that is lost once the request is sealed.
//! `gate` narrows that down. The seed picks the turn within each step. Set `STRIKES_SEED` to try others.

mod borrowers;

use std::{
    process::Child,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use rand_chacha::{
    ChaCha8Rng,
    rand_core::{Rng, SeedableRng},
};
use rustix::process::{Pid, Signal, kill_process};

use self::borrowers::{Borrower, Ending, Ways};
use crate::{
    flow::site::Site,
    rig::{NOTARY, PATIENCE, Stage},
    tap::{Chunk, Fate, tap},
};

const RELAY: &str = "relay-0";
const PAGE: &str = r#"["filed"]"#;
/// More than a heartbeat's answer, in TLS and a WebSocket.
const MESSAGE: usize = 70;
/// Longer than a notary used to wait for the log.
const OUTAGE: Duration = Duration::from_secs(12);
const DEADLINE: Duration = Duration::from_secs(6);
/// By this step the borrower has chosen its notary, and asked it for a session.
const CHOSEN: Step = Step::Before(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Dead(&'static str),
    Frozen(&'static str),
    Cut(&'static str),
    LostLog,
    Signal,
    Deadline,
    Overload,
}

impl Fault {
    /// The node that it takes away from the borrower.
    fn lost(self) -> Option<&'static str> {
        if let Self::Dead(node) | Self::Frozen(node) | Self::Cut(node) = self { Some(node) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The borrower's message with this number is on its way to the notary, and the request hasn't left.
    Before(usize),
    /// The bank has the request, and hasn't answered.
    AtBank,
    /// Likewise, after the request: first the commitment, and then the borrower's proof.
    After(usize),
}

/// How far a run has got. It waits at the step that is `due`, until the fault has struck.
#[derive(Default)]
struct Course {
    due: Option<(Step, mpsc::SyncSender<mpsc::Sender<()>>)>,
    messages: [usize; 2],
    last_turn: usize,
    has_share: bool,
    requests: usize,
    /// The relay that the borrower last sent a message to before the bank had the request, and that so carried it.
    carrier: Option<&'static str>,
    cut: Option<&'static str>,
    /// Whether the second notary may be heard. A package dials both at once, and takes the one that answers first.
    is_second_open: bool,
}

type Shared = Arc<Mutex<Course>>;

fn reach(course: &Shared, step: Step) {
    let due = course.lock().unwrap().due.take_if(|(due, _)| *due == step);
    course.lock().unwrap().is_second_open |= due.is_some() || step == CHOSEN;
    let (resume, resumed) = mpsc::channel();
    if due.is_some_and(|(_, arrival)| arrival.send(resume).is_ok()) {
        _ = resumed.recv();
    }
}

struct Trial {
    stage: Stage,
    site: Site,
    borrower: Borrower,
    /// Other borrowers, which crowd the notaries.
    crowd: Vec<Child>,
}

impl Trial {
    fn new(borrower: Borrower, fault: Fault) -> Self {
        let port = testbed::free_address().port();
        let server = format!("{}:{port}", harbor::HOST);
        let flags =
            ["--relays=2".into(), format!("--allow={server}"), format!("--resolve={server}:127.0.0.1")];
        let settings: &[&str] = if fault == Fault::Overload { &["max_sessions = 1"] } else { &[] };
        let stage = Stage::with_replicas(1, 2, settings, flags.into());
        Self { site: Site::start_at(&stage, port), stage, borrower, crowd: Vec::new() }
    }

    /// Every node is reached through a tap that follows the `course`. The second notary is silent until the first has been
    /// asked, or the fault is due.
    fn ways(&self, course: &Shared) -> Ways {
        let through = |node: &'static str| {
            let course = course.clone();
            tap(self.stage.cluster.node(node).addr, move |Chunk { connection, from_client, length, turn }| {
                let mut locked = course.lock().unwrap();
                if node != NOTARY && from_client && length > MESSAGE && locked.requests == 0 {
                    locked.carrier = Some(node);
                }
                let is_followed = node == NOTARY && connection == 0;
                // The borrower's proof is as short as a heartbeat's answer, so it is known by the share before it.
                locked.has_share |=
                    is_followed && !from_client && length > MESSAGE && locked.messages[1] == 1;
                let is_message = length > MESSAGE || locked.has_share;
                if is_followed && from_client && is_message && turn > locked.last_turn {
                    let has_left = locked.requests > 0;
                    locked.last_turn = turn;
                    locked.messages[usize::from(has_left)] += 1;
                    let [before, after] = locked.messages;
                    drop(locked);
                    reach(&course, if has_left { Step::After(after) } else { Step::Before(before) });
                    locked = course.lock().unwrap();
                }
                if locked.cut == Some(node) { Fate::Lose } else { Fate::Pass }
            })
        };
        let held = course.clone();
        let second = tap(self.stage.cluster.node("notary-1").addr, move |_| {
            while !held.lock().unwrap().is_second_open {
                thread::sleep(Duration::from_millis(1));
            }
            Fate::Pass
        });
        Ways { notaries: [through(NOTARY), second], relays: [through(RELAY), through("relay-1")] }
    }

    /// Runs one POST, and checks its ending. Returns how many messages came before its request, and whether it was struck.
    fn run(&mut self, strike: Option<(Fault, Step)>) -> (usize, bool) {
        let (arrival, arrived) = mpsc::sync_channel(0);
        let due = strike.map(|(_, step)| (step, arrival));
        let course = Shared::new(Course { due, ..Course::default() }.into());
        let served = course.clone();
        self.site.serve(move |_| {
            served.lock().unwrap().requests += 1;
            reach(&served, Step::AtBank);
            Some((200, PAGE.into()))
        });
        let fault = strike.map(|(fault, _)| fault);
        let handshakes = self.handshakes();
        let limit = (fault == Some(Fault::Deadline)).then_some(DEADLINE);
        let mut child = self.borrower.start(&self.stage, &self.site.url("/file"), &self.ways(&course), limit);
        let (began, mut struck) = (Instant::now(), None);
        while child.try_wait().unwrap().is_none() {
            assert!(began.elapsed() < PATIENCE, "{strike:?} hangs");
            match (arrived.try_recv(), fault) {
                (Ok(resume), Some(fault)) => {
                    // On a busy machine the spare may have sealed it, and the first notary counts no handshake. A relay
                    // carries it all the same.
                    let has_left = course.lock().unwrap().requests > 0 && fault.lost() == Some(RELAY);
                    struck = Some(has_left || self.handshakes() > handshakes);
                    self.strike(fault, (&child, &course), resume);
                }
                _ => thread::sleep(Duration::from_millis(10)),
            }
        }
        drop(arrived);
        let ending = Ending::of(child);
        fault.inspect(|&fault| self.mend(fault));

        let Course { requests, messages, carrier, .. } = *course.lock().unwrap();
        eprintln!("{strike:?}, sealed by then: {struck:?}; {requests} requests by {carrier:?}; {ending:?}");
        let is_loss = fault.and_then(Fault::lost).is_some_and(|node| node == NOTARY || carrier == Some(node));
        let may_be_lost = is_loss && struck == Some(true);
        match ending {
            Ending::Proof => assert_eq!(requests, 1),
            Ending::Failure { .. } if requests == 0 => assert!(fault.is_some()),
            Ending::Failure { advice, capture } => {
                assert_eq!((requests, &*advice), (1, "check_outcome"));
                let disclose = |path: String| {
                    let flags = ["-o", "page.proof", "--reveal", "body", "--will-review"];
                    self.stage.run(&[&["disclose", &path][..], &flags].concat()).code == 0
                };
                assert!(capture.is_some_and(disclose) || may_be_lost, "{strike:?} spent the POST");
            }
        }
        (messages[0], struck.is_some())
    }

    fn handshakes(&self) -> f64 {
        self.stage.metric("phase_seconds_count{phase=\"handshake\"}")
    }

    fn strike(&mut self, fault: Fault, (borrower, course): (&Child, &Shared), resume: mpsc::Sender<()>) {
        let cluster = &mut self.stage.cluster;
        match fault {
            Fault::Dead(node) => cluster.kill(node).unwrap(),
            Fault::Frozen(node) => cluster.pause_together(&[node]).unwrap(),
            Fault::Cut(node) => course.lock().unwrap().cut = Some(node),
            Fault::LostLog => {
                cluster.pause_together(&["replica-0"]).unwrap();
                drop(resume);
                thread::sleep(OUTAGE);
                cluster.resume("replica-0").unwrap();
            }
            Fault::Signal => kill_process(Pid::from_child(borrower), Signal::INT).unwrap(),
            Fault::Deadline => thread::sleep(DEADLINE),
            Fault::Overload => self.crowd.extend((0..3).map(|_| borrowers::bystander(&self.stage))),
        }
    }

    fn mend(&mut self, fault: Fault) {
        match fault {
            Fault::Dead(node) => self.stage.cluster.restart(node).unwrap(),
            Fault::Frozen(node) => self.stage.cluster.resume(node).unwrap(),
            _ => self.crowd.drain(..).for_each(|mut other| drop(other.wait())),
        }
        let began = Instant::now();
        while !self.stage.cluster.nodes().all(testbed::Node::is_ready) {
            assert!(began.elapsed() < PATIENCE, "the fleet doesn't recover");
            thread::sleep(Duration::from_millis(50));
        }
    }
}

fn strike_each_step(borrower: Borrower, fault: Fault) {
    let seed = std::env::var("STRIKES_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut trial = Trial::new(borrower, fault);
    let (messages, _) = trial.run(None);
    let third = (messages / 3).max(1);
    let before = (0..3).map(|part| Step::Before(1 + part * third + rng.next_u32() as usize % third));
    let steps =
        Vec::from_iter(before.chain([Step::Before(messages), Step::AtBank, Step::After(1), Step::After(2)]));
    let struck = steps.iter().filter(|&&step| trial.run(Some((fault, step))).1).count();
    // On a busy machine a spare may take over before a step is reached.
    assert!(struck > 1, "only {struck} runs were struck");
}

macro_rules! strikes {
    ($module:ident, $borrower:expr, $needs:meta, $($name:ident: $fault:expr),+) => {
        mod $module {
            use super::*;
            $(
                #[test]
                #[$needs]
                fn $name() {
                    strike_each_step($borrower, $fault);
                }
            )+
        }
    };
}

strikes!(command, Borrower::Command, cfg(unix),
    dead_notary: Fault::Dead(NOTARY), frozen_notary: Fault::Frozen(NOTARY), cut_notary: Fault::Cut(NOTARY),
    lost_log: Fault::LostLog, signal: Fault::Signal, deadline: Fault::Deadline, overload: Fault::Overload);

// The native packages have no relay and no deadline.
strikes!(python, Borrower::Python, ignore = "needs the Python package; .ci/bindings runs it",
    dead_notary: Fault::Dead(NOTARY), frozen_notary: Fault::Frozen(NOTARY), cut_notary: Fault::Cut(NOTARY),
    lost_log: Fault::LostLog, signal: Fault::Signal, overload: Fault::Overload);

strikes!(npm, Borrower::Npm, ignore = "needs the npm package; .ci/web runs it",
    dead_notary: Fault::Dead(NOTARY), frozen_notary: Fault::Frozen(NOTARY), cut_notary: Fault::Cut(NOTARY),
    dead_relay: Fault::Dead(RELAY), frozen_relay: Fault::Frozen(RELAY), cut_relay: Fault::Cut(RELAY),
    lost_log: Fault::LostLog, signal: Fault::Signal, deadline: Fault::Deadline, overload: Fault::Overload);
