//! A log on this machine: its processes, what they use, and what can be done to them.

use std::{collections::HashMap, fs, ops::Range, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use blindnotary_log::ReplicaConfig;
use blindnotary_log_client::{Reader, State};
use blindnotary_net::FleetDir;
use blindnotary_trust::RootKey;
use clap::ValueEnum;
use testbed::{Cluster, Node, Options, procfs};
use tokio::time::{Instant, sleep};

use crate::{history::History, traffic::Traffic};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Event {
    /// Nothing
    Steady,
    /// Nothing, and no attestations either. Reports and polls go on
    Idle,
    /// The leader gets SIGKILL, and is started again 3 s later
    Kill,
    /// The leader is frozen for 3 s
    Pause,
    /// Every replica is frozen for 4 s, so all notaries dial again. It lasts until each has heard from the leader
    Freeze,
    /// The leader gets SIGTERM, and is started again
    Stop,
    /// A follower gets SIGKILL, and is started again
    Restart,
    /// A follower gets SIGKILL, and is started again with an empty disk
    Wipe,
    /// `log audit` runs, and goes on from where the last such round ended
    Audit,
    /// The round lasts for 5 s of a scrub. Each replica begins one 10 s after its start
    Scrub,
}

/// What came of an event.
pub struct Outcome {
    /// From the start of a replica until it served with a vote again, or while an audit, a scrub or a fleet's return lasted.
    pub during: Range<Instant>,
    /// The most memory that this replica or the audit has used.
    pub peak_mib: f64,
    /// How many entries a second were copied, audited or scrubbed.
    pub rate: Option<f64>,
}

/// The replica processes.
pub struct Local {
    pub cluster: Cluster,
    root: RootKey,
    /// Each process's CPU time when [`usage`](Self::usage) last looked.
    cpu_ms: HashMap<i32, f64>,
}

/// The most that any one replica uses.
pub struct Usage {
    /// CPU time since the last look.
    pub cpu_seconds: f64,
    pub memory_mib: f64,
    pub disk_bytes: f64,
}

impl Local {
    pub fn start(replicas: usize) -> Result<Self> {
        let cluster =
            Cluster::start(testbed::binary()?, &Options { notaries: 1, replicas, ..Options::default() })?;
        Ok(Self { root: FleetDir::load(cluster.dir())?.root, cluster, cpu_ms: HashMap::new() })
    }

    /// The operator's folder.
    pub fn dir(&self) -> &Path {
        self.cluster.dir()
    }

    fn replicas(&self) -> Vec<Node> {
        self.cluster.nodes().filter(|node| node.role == "replica").cloned().collect()
    }

    /// Replaces the log with one that holds `history`. The replicas share its sealed files, through hard links.
    pub async fn fill(&mut self, history: &History) -> Result<()> {
        let nodes: Vec<_> = self.cluster.nodes().cloned().collect();
        nodes.iter().try_for_each(|node| self.cluster.kill(&node.name))?;
        let replicas = self.replicas();
        for (seat, node) in replicas.iter().enumerate() {
            let config = ReplicaConfig::load(node.argv.last().context("no configuration")?.as_ref())?;
            fs::remove_dir_all(&node.data_dir)?;
            if seat == 0 {
                history.found(&config).await?;
                continue;
            }
            let first = &replicas[0].data_dir;
            fs::create_dir(&node.data_dir)?;
            let mut parts = testbed::list_folder(first)?;
            parts.sort();
            for part in parts {
                let (from, to) = (first.join(&part), node.data_dir.join(&part));
                match part.starts_with("entries/segments") || part.starts_with("entries/keys") {
                    _ if from.is_dir() => fs::create_dir(to)?,
                    true => fs::hard_link(from, to)?,
                    false => drop(fs::copy(from, to)?),
                }
            }
            blindnotary_log_tools::take_seat(&config)?;
        }
        replicas.iter().try_for_each(|node| self.cluster.restart(&node.name))?;
        self.wait_for(&replicas, &[State::Leader]).await.map(drop)
    }

    /// The first of `nodes` to be in one of `states`.
    async fn wait_for(&self, nodes: &[Node], states: &[State]) -> Result<Node> {
        let readers: Vec<_> =
            nodes.iter().map(|node| Reader::new(&node.addr.to_string(), self.root)).collect();
        let begun = Instant::now();
        loop {
            for (node, reader) in nodes.iter().zip(&readers) {
                if reader.status().await.is_ok_and(|status| states.contains(&status.state)) {
                    return Ok(node.clone());
                }
            }
            ensure!(begun.elapsed() < Duration::from_secs(1800), "no replica became {states:?}");
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub async fn suffer(&mut self, event: Event, traffic: &Traffic) -> Result<Option<Outcome>> {
        let replicas = self.replicas();
        let on_follower = matches!(event, Event::Restart | Event::Wipe) && replicas.len() > 1;
        let victim =
            self.wait_for(&replicas, &[if on_follower { State::Follower } else { State::Leader }]).await?;
        match event {
            Event::Steady | Event::Idle => return Ok(None),
            Event::Audit => return self.audit().await.map(Some),
            Event::Scrub => return scrub(&replicas).await.map(Some),
            Event::Freeze => return self.freeze(traffic).await.map(Some),
            Event::Pause => self.cluster.pause(&victim.name)?,
            Event::Stop => self
                .cluster
                .terminate(&victim.name)
                .and_then(|()| self.cluster.wait_for_exit(&victim.name))?,
            Event::Kill | Event::Restart | Event::Wipe => self.cluster.kill(&victim.name)?,
        }
        match event {
            Event::Kill | Event::Pause => sleep(Duration::from_secs(3)).await,
            Event::Wipe => fs::remove_dir_all(&victim.data_dir)?,
            _ => {}
        }
        let begun = Instant::now();
        if event == Event::Pause {
            self.cluster.resume(&victim.name)
        } else {
            self.cluster.restart(&victim.name)
        }?;
        self.wait_for(std::slice::from_ref(&victim), &[State::Follower, State::Leader]).await?;
        let copied = (event == Event::Wipe).then(|| metric(&victim, "entries")).transpose()?;
        let rate = copied.map(|entries| entries / begun.elapsed().as_secs_f64());
        Ok(Some(Outcome {
            during: begun..Instant::now(),
            peak_mib: peak_mib(self.cluster.node(&victim.name).pid),
            rate,
        }))
    }

    async fn freeze(&mut self, traffic: &Traffic) -> Result<Outcome> {
        let replicas = self.replicas();
        replicas.iter().try_for_each(|node| self.cluster.pause(&node.name))?;
        sleep(Duration::from_secs(4)).await;
        replicas.iter().try_for_each(|node| self.cluster.resume(&node.name))?;
        let begun = Instant::now();
        while !traffic.all_reach_the_log() {
            ensure!(begun.elapsed() < Duration::from_secs(1800), "some notaries never came back");
            sleep(Duration::from_millis(50)).await;
        }
        let peak_mib = replicas.iter().map(|node| peak_mib(node.pid)).fold(0.0, f64::max);
        Ok(Outcome { during: begun..Instant::now(), peak_mib, rate: None })
    }

    async fn audit(&self) -> Result<Outcome> {
        let begun = Instant::now();
        let mut command = self.cluster.command();
        command.args(["--json", "log", "audit", "--config", "client.toml", "--state", "audit"]);
        let mut audit = command.stdout(Stdio::piped()).spawn()?;
        let mut peak = 0f64;
        while audit.try_wait()?.is_none() {
            peak = peak.max(peak_mib(audit.id().cast_signed()));
            sleep(Duration::from_millis(10)).await;
        }
        let report: serde_json::Value = serde_json::from_slice(&audit.wait_with_output()?.stdout)?;
        let read = report["entries"].as_f64().zip(report["resumed_at"].as_f64());
        let (entries, resumed_at) = read.with_context(|| format!("the audit failed: {report}"))?;
        let rate = Some((entries - resumed_at) / begun.elapsed().as_secs_f64());
        Ok(Outcome { during: begun..Instant::now(), peak_mib: peak, rate })
    }

    pub fn usage(&mut self) -> Usage {
        let replicas = self.replicas();
        let spent = replicas.iter().filter_map(|node| {
            let now = procfs::stat_ms(node.pid, procfs::UTIME)?;
            Some(now - self.cpu_ms.insert(node.pid, now).unwrap_or(0.0))
        });
        let memory = replicas.iter().filter_map(|node| procfs::status_mib(node.pid, "VmRSS:"));
        Usage {
            cpu_seconds: spent.fold(0.0, f64::max) / 1e3,
            memory_mib: memory.fold(0.0, f64::max),
            disk_bytes: replicas.iter().map(|node| disk_bytes(&node.data_dir)).max().unwrap_or(0) as f64,
        }
    }
}

/// Waits until a scrub is under way, and gives its rate on the first replica.
async fn scrub(replicas: &[Node]) -> Result<Outcome> {
    let scrubbed = || metric(&replicas[0], "scrubbed_entries_total");
    let before = scrubbed()?;
    while scrubbed()? == before {
        sleep(Duration::from_millis(20)).await;
    }
    let (begun, before) = (Instant::now(), scrubbed()?);
    sleep(Duration::from_secs(5)).await;
    let rate = Some((scrubbed()? - before) / begun.elapsed().as_secs_f64());
    let peak_mib = replicas.iter().map(|node| peak_mib(node.pid)).fold(0.0, f64::max);
    Ok(Outcome { during: begun..Instant::now(), peak_mib, rate })
}

fn peak_mib(pid: i32) -> f64 {
    procfs::status_mib(pid, "VmHWM:").unwrap_or(0.0)
}

fn metric(node: &Node, name: &str) -> Result<f64> {
    let page = String::from_utf8(testbed::http_get(node.http, "/metrics", Duration::from_secs(10))?)?;
    let prefix = format!("blindnotary_log_{name} ");
    Ok(page.lines().find_map(|line| line.strip_prefix(&prefix)).context("no such metric")?.parse()?)
}

/// The blocks in use.
fn disk_bytes(path: &Path) -> u64 {
    let Ok(entries) = fs::read_dir(path) else {
        return fs::metadata(path).map_or(0, |file| std::os::unix::fs::MetadataExt::blocks(&file) * 512);
    };
    entries.flatten().map(|entry| disk_bytes(&entry.path())).sum()
}
