//! An operator's restore of the log.

use std::path::Path;

use serde_json::Value;
use testbed::{Cluster, Node};

use super::Ran;

/// Runs `blindnotary replica --json` for `node`, with a flag that names a file.
pub fn on_replica(cluster: &Cluster, node: &Node, flag: &str, file: &str) -> Ran {
    Ran::new(
        cluster.dir(),
        &["replica", "--config", node.config().to_str().unwrap(), flag, file, "--json"],
        "",
    )
}

/// Has every replica, which must be stopped, adopt `copy` for a new epoch. Returns what `restore` said.
pub fn adopt_everywhere(cluster: &Cluster, copy: &Path, flags: &[&str]) -> Value {
    let replicas: Vec<_> = cluster.nodes().filter(|node| node.role == "replica").collect();
    replicas.iter().for_each(|node| testbed::copy_folder(copy, &node.data_dir).unwrap());
    let files = Vec::from_iter(replicas.iter().map(|node| format!("{}.json", node.name)));
    let mut restore = [&["restore", "--dir", ".", "--json"], flags].concat();
    for (node, file) in replicas.iter().zip(&files) {
        on_replica(cluster, node, "--describe", file).ok();
        restore.push(file);
    }
    let signed = Ran::new(cluster.dir(), &restore, "").ok();
    for node in replicas {
        on_replica(cluster, node, "--adopt", signed["file"].as_str().unwrap()).ok();
    }
    signed
}
