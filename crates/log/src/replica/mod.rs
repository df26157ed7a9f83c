//! A running replica: its life from start to stop, and the tasks that make it up.

mod agreement;
mod backup;
mod board;
mod checkpoints;
pub(crate) mod clock;
mod completion;
mod copy;
mod core;
mod cosigning;
mod door;
mod election;
mod gossip;
mod http;
mod issuer;
mod lag;
mod leadership;
mod losses;
mod metrics;
mod origin;
mod peer_requests;
mod polls;
mod recovery;
mod repair;
mod requests;
mod restore;
mod rollback;
mod rosters;
mod salvage;
mod scrub;
mod seats;
mod snapshots;
mod space;
mod testimonies;
mod tiles;
mod twin;
mod upkeep;
mod word;

use std::{io, sync::Arc, time::Duration};

use blindnotary_log_client::{
    LogClient, WallClock,
    platform::{self, Listener, blocking},
};
use blindnotary_trust::RootKey;
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    task::{JoinError, JoinSet},
    time::{Instant, timeout},
};

use self::{
    agreement::Claims,
    board::Board,
    core::{Core, Halt},
    cosigning::Signer,
    issuer::Issuer,
    metrics::Metrics,
    peer_requests::PeerDesk,
    requests::Desk,
    salvage::Salvage,
    seats::Seating,
};
use crate::{
    config::ReplicaConfig,
    error::ReplicaError,
    store::{
        folder::{self, Flaw, Folder, Unread},
        nonce,
        stamp::Stamp,
    },
};

/// How long a replica that can't read its folder looks for a leader.
const LEADER_SEARCH: Duration = Duration::from_secs(10);

/// A replica whose ports and data folder are open.
pub struct Replica {
    config: ReplicaConfig,
    core: Arc<Core>,
    folder: Folder,
    listener: Listener,
    http: Option<TcpListener>,
}

impl Replica {
    /// Opens the data folder and the ports. `clock` is this machine's vote on log time.
    pub async fn open(config: &ReplicaConfig, clock: WallClock) -> Result<Self, ReplicaError> {
        Self::open_with(config, clock, Arc::default()).await
    }

    async fn open_with(
        config: &ReplicaConfig,
        clock: WallClock,
        metrics: Arc<Metrics>,
    ) -> Result<Self, ReplicaError> {
        let (keyring, seat) = config.load_keys()?;
        door::check_file_limit()?;
        let path = config.data_dir.clone();
        let (root, can_repair) = (keyring.newest.root(), keyring.can_repair());
        let open = async {
            let (mut folder, flaw) = match can_repair {
                true => open_or_repair(config, root, seat).await?,
                false => (blocking(move || Folder::open(&path, root, seat, true)).await?, None),
            };
            flaw.inspect(|flaw| metrics.repairs.count(flaw));
            let found = recovery::read_disk(&mut folder).await?;
            let (stamp, is_empty) = (Stamp::of(config, seat, &folder.lineage), found.last.is_none());
            let own = config.clone();
            let check = move || {
                nonce::check_unfenced(&own.data_dir)?;
                let (provenance, epochs) = (stamp.check(is_empty)?, own.epoch_memory(root));
                folder.compare_with_host(&epochs);
                Ok((folder, provenance, epochs))
            };
            let (folder, provenance, epochs) = blocking(check).await?;
            epochs.learn(folder.record.as_slice()).await;
            Ok((folder, found, provenance, epochs))
        };
        let (folder, found, provenance, epochs) =
            open.await.map_err(|error| folder::refusal(&config.data_dir, error))?;
        Ok(Self {
            listener: platform::listen(config.listen)?,
            http: config.http.map(blindnotary_net::listen).transpose()?,
            core: Arc::new(Core::new(
                keyring,
                config.replicas.clone(),
                (&folder, epochs),
                found,
                provenance,
                clock,
                metrics,
            )),
            config: config.clone(),
            folder,
        })
    }

    /// Serves until `stop` completes, or until the disk fails. A leader that is told to stop hands over first.
    ///
    /// If its data folder proves damaged or forked, it sets that aside and copies the log from the other replicas.
    pub async fn run(mut self, stop: impl Future<Output = ()>) -> Result<(), ReplicaError> {
        let mut stop = std::pin::pin!(stop);
        loop {
            let config = self.config.clone();
            let clock = self.core.clock.clone();
            let metrics = self.core.metrics.clone();
            let (root, id) = (self.core.credentials.root(), self.core.id);
            let is_copy = self.core.provenance.is_copy();
            let path = &config.data_dir;
            let (stopped, halt) = self.serve(&mut stop).await;
            match halt {
                Some(Halt::Exit(error)) => return Err(error),
                // Whatever is damaged will be met again. Until then the folder is a better backup than an empty one.
                Some(Halt::Flawed(Flaw::Damaged, why)) if stopped => tracing::warn!(why, "a repair is due"),
                Some(Halt::Flawed(flaw, why)) => {
                    let failed = |error| ReplicaError::Storage(format!("{why}, and then: {error}"));
                    flaw.record(path, &why).map_err(failed)?;
                }
                Some(Halt::Relabel { lineage, renames }) if !stopped => {
                    folder::await_closed(path).await;
                    let own = config.clone();
                    let relabel = blocking(move || folder::relabel(&own, root, lineage, renames));
                    relabel.await.map_err(|error| folder::refusal(path, error))?;
                }
                Some(Halt::Rewind) if !stopped => {
                    tracing::error!(kept = %path.join(Flaw::Forked.name()).display(), "{}", folder::REWOUND);
                    folder::await_closed(path).await;
                    let own = path.clone();
                    blocking(move || folder::rewind(&own, root))
                        .await
                        .map_err(|error| folder::refusal(path, error))?;
                }
                Some(Halt::Relabel { .. } | Halt::Rewind | Halt::Superseded) | None => {}
            }
            if stopped {
                return Ok(());
            }
            folder::await_closed(path).await;
            self = Self::open_with(&config, clock, metrics).await?;
            if is_copy {
                self.core.former_id.set(id).ok();
            }
        }
    }

    /// Says whether `stop` has completed, and why the replica couldn't have gone on.
    async fn serve(self, stop: impl Future<Output = ()>) -> (bool, Option<Halt>) {
        let core = self.core.clone();
        let name = core.credentials.certificate().name();
        tracing::info!(name, id = %core.id, epoch = core.epoch_number(), entries = core.ledger.size(), "recovering");
        let mut halted = core.halted.subscribe();
        let mut tasks = self.spawn();
        let stopped = tokio::select! {
            () = stop => true,
            _ = halted.wait_for(Option::is_some) => false,
            panic = first_panic(&mut tasks) => std::panic::resume_unwind(panic),
        };
        if stopped {
            leadership::hand_over(&core).await;
        }
        tasks.shutdown().await;
        if let Some(raft) = core.raft.get() {
            timeout(Duration::from_secs(5), raft.shutdown()).await.ok();
        }
        (stopped, core.halted.send_replace(None))
    }

    fn spawn(self) -> JoinSet<()> {
        let Self { config, core, folder, listener, http } = self;
        let (issuer, submissions) = Issuer::new(core.clone());
        let board = Arc::new(Mutex::new(Board::default()));
        let claims = Claims::default();
        let seating = Arc::new(Seating::new(core.clone()));
        let (signer, to_share) = Signer::new(core.clone());
        let salvage = Arc::new(Salvage::new(core.clone(), config.data_dir.clone(), folder.raft_log.clone()));
        let keeper = Arc::new(twin::Keeper::new(
            core.clone(),
            salvage.clone(),
            config.data_dir.clone(),
            folder.starts,
        ));
        let peer_desk = PeerDesk::new(
            core.clone(),
            issuer.clone(),
            seating.clone(),
            signer.clone(),
            keeper.clone(),
            salvage.clone(),
        );
        let polls = Arc::new(polls::Polls::new(core.clone()));
        let desk = Desk::new(
            core.clone(),
            issuer.clone(),
            board.clone(),
            peer_desk,
            polls.clone(),
            config.data_dir.clone(),
        );
        let address = config.replicas[usize::from(core.id.seat())].clone();

        let greeting = restore::greeting(&core, folder.record);

        let mut tasks = JoinSet::new();
        tasks.spawn(door::accept(listener, core.credentials.clone(), greeting.clone(), Arc::new(desk)));
        tasks.spawn(polls.run());
        tasks.spawn(rollback::check_rosters(core.clone(), issuer.clone(), config.data_dir.clone()));
        tasks.spawn(rollback::watch(core.clone(), issuer.clone(), config.data_dir.clone(), folder.lacked));
        tasks.spawn(gossip::run(core.clone(), claims.clone()));
        tasks.spawn(agreement::compare(core.clone(), claims));
        tasks.spawn(scrub::run(core.clone(), config.data_dir.clone(), folder.raft_log.clone()));
        let reports = core.ledger.jobs.watch_reports();
        tasks.spawn(repair::run(core.clone(), config.data_dir.clone(), folder.raft_log.clone(), reports));
        tasks.spawn(salvage::note_commits(core.clone(), config.data_dir.clone()));
        tasks.spawn(keeper.keep_outages());
        tasks.spawn(salvage.check_kept(issuer.clone()));
        tasks.spawn(salvage::check_copied(core.clone(), issuer));
        tasks.spawn(restore::watch(core.clone(), config.data_dir.clone(), greeting));
        let stamp = Stamp::of(&config, core.id.seat(), &core.peers.lineage);
        tasks.spawn(recovery::await_floor(core.clone(), folder.raft_log.clone(), stamp));
        tasks.spawn(election::run(core.clone(), folder.raft_log.clone()));
        tasks.spawn(recovery::recover(core.clone(), folder.raft_log, folder.machine));
        tasks.spawn(issuer::run(core.clone(), submissions));
        tasks.spawn(signer.gather());
        tasks.spawn(completion::run(core.clone()));
        tasks.spawn(cosigning::share(core.clone(), to_share));
        tasks.spawn(seating.keep(address));
        tasks.spawn(rosters::follow(core.clone()));
        tasks.spawn(leadership::run(core.clone(), board.clone()));
        tasks.spawn(space::watch(core.clone(), config.data_dir.clone()));
        tasks.spawn(twin::watch(core.clone()));
        tasks.spawn(upkeep::watch_health(core.clone()));
        if let Some(listener) = http {
            tasks.spawn(blindnotary_net::http::serve(listener, http::routes(core, board, config.data_dir)));
        }
        tasks
    }
}

/// A read error may pass, and may have hit every replica. So it costs a folder only if the log serves without that.
async fn open_or_repair(
    config: &ReplicaConfig,
    root: RootKey,
    seat: u8,
) -> io::Result<(Folder, Option<Flaw>)> {
    let path = config.data_dir.clone();
    let open = move || Folder::open_or_repair(&path, root, seat);
    let Unread(why) = match blocking(open.clone()).await {
        Err(error) => error.downcast()?,
        opened => return opened,
    };
    if LogClient::anonymous(&config.replicas, root).ready(Instant::now() + LEADER_SEARCH).await.is_err() {
        return Err(io::Error::other(Unread(why)));
    }
    let path = config.data_dir.clone();
    blocking(move || Flaw::Damaged.record(&path, &why).and_then(|()| open())).await
}

async fn first_panic(tasks: &mut JoinSet<()>) -> Box<dyn std::any::Any + Send> {
    while let Some(ended) = tasks.join_next().await {
        if let Err(Ok(panic)) = ended.map_err(JoinError::try_into_panic) {
            return panic;
        }
    }
    std::future::pending().await
}
