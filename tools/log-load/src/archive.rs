//! How far an archive is behind the log, which is what the loss of every replica would cost at that moment.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anstream::println;
use anyhow::{Context, Result};
use blindnotary_log_client::Reader;
use blindnotary_net::FleetDir;
use clap::ValueEnum;
use testbed::{Archiver, Bucket, Cluster, procfs};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

const SAMPLE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Store {
    /// A folder beside the replicas'
    Folder,
    /// SeaweedFS, whose `weed` must be on the PATH
    S3,
}

/// A running archiver.
pub struct Archive {
    archiver: Archiver,
    replicas: Vec<Reader>,
    _bucket: Option<Bucket>,
}

impl Archive {
    /// Returns once the archive is level with the log, and says how long that took.
    pub fn start(cluster: &Cluster, store: Store) -> Result<Arc<Self>> {
        let bucket = (store == Store::S3).then(Bucket::start).transpose()?;
        let mut command = cluster.command();
        let place = bucket.as_ref().map_or("archive", |bucket| {
            bucket.admit(&mut command);
            Bucket::PLACE
        });
        let (begun, fleet) = (Instant::now(), FleetDir::load(cluster.dir())?);
        let mut archiver = Archiver::start(cluster, command, place)?;
        archiver.await_size(0)?;
        println!("The first copy took {:.1} s", begun.elapsed().as_secs_f64());
        let replicas = fleet.replicas.iter().map(|address| Reader::new(address, fleet.root)).collect();
        Ok(Arc::new(Self { archiver, replicas, _bucket: bucket }))
    }

    fn metric(&self, name: &str) -> Result<f64> {
        block_in_place(|| self.archiver.metric(name)).context("the archiver doesn't answer")
    }

    fn cpu_seconds(&self) -> f64 {
        procfs::stat_ms(self.archiver.pid(), procfs::UTIME).unwrap_or(f64::NAN) / 1e3
    }

    /// Samples the age of the oldest entry that any replica has committed and the archiver hasn't yet read back, and
    /// gives a line of figures.
    pub async fn watch(self: Arc<Self>, length: Duration) -> Result<String> {
        let (begun, cpu) = (Instant::now(), self.cpu_seconds());
        let (sent, first) = (self.metric("sent_bytes_total")?, self.metric("entries")?);
        let (mut sizes, mut ages) = (VecDeque::new(), Vec::new());
        while begun.elapsed() < length {
            let asked = Instant::now();
            let heads = self.replicas.iter().map(|replica| tokio::time::timeout(5 * SAMPLE, replica.heads()));
            let heads = futures::future::join_all(heads).await.into_iter().flatten().flatten();
            sizes.extend(heads.map(|(head, _)| (head.size as f64, asked)).max_by(|a, b| a.0.total_cmp(&b.0)));
            let archived = self.metric("entries")?;
            while sizes.pop_front_if(|(size, _)| *size <= archived).is_some() {}
            ages.push(sizes.front().map_or(Duration::ZERO, |(_, at)| at.elapsed()));
            sleep(SAMPLE).await;
        }
        let [p50, p99, _, max] = crate::spread(ages);
        let bytes = (self.metric("sent_bytes_total")? - sent) / (self.metric("entries")? - first);
        let cores = (self.cpu_seconds() - cpu) / begun.elapsed().as_secs_f64();
        let mib = procfs::status_mib(self.archiver.pid(), "VmHWM:").unwrap_or(f64::NAN);
        Ok(format!(
            "  archive behind by p50 {p50:.0} ms, p99 {p99:.0}, max {max:.0}; it sent {bytes:.0} B an entry, with {cores:.3} cores and {mib:.0} MiB"
        ))
    }
}
