//! A notary's name that has had many keys.

use blindnotary_trust::{Entry, Role, SessionId, SigningKey};

use crate::harness::{Cluster, deadline};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_start_of_a_name_is_listed_though_it_had_thousands_in_sealed_files() {
    const STARTS: u64 = 2048;
    const SIZE: u64 = 3 << 16;
    let mut cluster = Cluster::enroll(1).await;
    let (config, node) = (&cluster.nodes[0].config, cluster.nodes[0].credentials.certificate().node_id());
    let make = |range: std::ops::Range<u64>| {
        let mut last = None;
        let entry = |index| match (index % (SIZE / STARTS), last) {
            (0, _) => {
                let key =
                    SigningKey::generate_strict(&cluster.root.enroll("pod", Role::Notary, None).unwrap());
                last = Some(key.certificate().id());
                Entry::KeyRegistered(key.certificate().clone().into())
            }
            (1, Some(key_id)) => Entry::KeyRetired { key_id },
            _ => Entry::Commitment { session: SessionId::mint(index, node), digest: [1; 32] },
        };
        range.map(entry).collect()
    };
    blindnotary_log::create(config).unwrap();
    blindnotary_log_tools::fill(config, SIZE, SIZE, make).await.unwrap();
    cluster.boot(0);
    let (_, log) = cluster.node("operator", Role::Operator);
    assert_eq!(log.namesakes("pod", deadline()).await.unwrap().len() as u64, STARTS);
}
