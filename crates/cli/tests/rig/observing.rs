//! What an operator sees of a stage: the log's entries, and each node's metrics and log lines.

use serde_json::Value;

use super::{NOTARY, PATIENCE, Stage, until};

impl Stage {
    /// Every entry of the log, from the replica that has the most.
    pub fn entries(&self) -> Vec<Value> {
        let dump = |replica| self.run(&["log", "dump", "--config", "client.toml", "--replica", replica]);
        let dumps = self.config.replicas.iter().map(|replica| dump(replica.as_str()));
        dumps.filter(|dump| dump.code == 0).map(|dump| dump.lines()).max_by_key(Vec::len).unwrap_or_default()
    }

    /// The kinds of the entries about a session, in order.
    pub fn kinds(&self, session: impl ToString) -> Vec<String> {
        let about = self.entries().into_iter().filter(|entry| entry["session"] == session.to_string());
        about.map(|entry| entry["kind"].as_str().unwrap().to_owned()).collect()
    }

    /// A node's whole HTTP response, or nothing if it isn't listening.
    pub fn get(&self, node: &str, path: &str) -> String {
        let response = testbed::http_get(self.cluster.node(node).http, path, PATIENCE);
        String::from_utf8(response.unwrap_or_default()).unwrap()
    }

    /// The sum of the first notary's samples whose names, with their labels, start with `prefix`.
    pub fn metric(&self, prefix: &str) -> f64 {
        let text = self.get(NOTARY, "/metrics");
        let samples = text.lines().filter(|line| line.starts_with(&format!("blindnotary_notary_{prefix}")));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    pub fn log_of(&self, node: &str) -> String {
        std::fs::read_to_string(&self.cluster.node(node).log).unwrap()
    }

    pub async fn until_ready(&self, node: &str) {
        until("readiness", async || self.get(node, "/readyz").ends_with("\r\n\r\nready\n")).await;
    }
}
