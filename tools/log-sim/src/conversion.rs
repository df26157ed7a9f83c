//! Cuts the power at every write and sync of the conversion of a data folder that release 0.2.0 wrote.

use std::{cell::RefCell, io, net::SocketAddr, path::Path, rc::Rc, time::Duration};

use blindnotary_log::fuzzing::replay;
use blindnotary_log_client::platform::{Listener, Simulator, Socket, simulate};
use futures::{FutureExt, StreamExt, future::BoxFuture};
use rand::{SeedableRng, rngs::SmallRng};

use crate::disk::{self, Disk};

const SAMPLE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/log/tests/fixtures/replica-v1-marked");
const ROOT: &str = "d06c003df5753265a63d5e3fd05e06346a5837f46654e71996d664cf817580c8";

/// Makes segments so small that the sample fills some.
pub struct Offline;

impl Simulator for Offline {
    fn dial(&self, _: &str) -> BoxFuture<'static, io::Result<Socket>> {
        std::future::pending().boxed()
    }

    fn listen(&self, _: SocketAddr) -> Listener {
        futures::stream::pending().boxed()
    }

    fn gossip_stalls(&self) -> bool {
        false
    }

    fn disk_time(&self, _: bool) -> Duration {
        Duration::ZERO
    }
}

#[test]
fn an_old_folder_survives_a_power_cut_at_any_point_of_its_conversion() {
    simulate(&Offline);
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let open = |path: &Path| runtime.block_on(replay(path, ROOT.parse().unwrap()));
    // In memory a real sync costs nothing.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let folder = folder.path();
    testbed::copy_folder(SAMPLE.as_ref(), folder).unwrap();
    let whole = open(folder).unwrap();
    assert!(whole.len() == 94 && folder.join("entries/keys/1-000000").exists());

    for calls in 0.. {
        let mut finished = false;
        for seed in 0..6 {
            testbed::copy_folder(SAMPLE.as_ref(), folder).unwrap();
            let disk = Rc::new(RefCell::new(Disk::holding(folder).unwrap()));
            disk.borrow_mut().stop_after(calls);
            finished = disk::with(&disk, || open(folder)).is_ok();
            if seed >= 3 {
                // Only the process is killed here, and the power lasts until the next has opened the folder.
                disk.borrow_mut().resume();
                assert_eq!(disk::with(&disk, || open(folder)).unwrap(), whole);
            }
            let mut rng = SmallRng::seed_from_u64(u64::from(calls) << 8 | seed);
            disk.borrow_mut().lose_power(folder, &mut rng).unwrap();
            drop(disk);
            assert_eq!(
                open(folder).unwrap_or_else(|error| panic!("call {calls}, seed {seed}: {error}")),
                whole
            );
        }
        if finished {
            return assert!(calls > 30, "only {calls} calls were seen");
        }
    }
}
