//! Cuts the power after a replica has begun to use a data folder that was copied and never synced.

use std::{cell::RefCell, fs, net::SocketAddr, path::Path, rc::Rc};

use blindnotary_log::{Replica, ReplicaConfig, fuzzing::replay};
use blindnotary_log_client::{WallClock, platform::simulate};
use blindnotary_net::Credentials;
use blindnotary_trust::{Role, Root, SecretKey};
use rand::{SeedableRng, rngs::SmallRng};

use crate::{
    conversion::Offline,
    disk::{self, Disk},
};

/// Copies by `write`, which the disk sees.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for part in testbed::list_folder(from).unwrap() {
        match fs::read(from.join(&part)) {
            Ok(bytes) => fs::write(to.join(part), bytes).unwrap(),
            Err(_) => fs::create_dir_all(to.join(part)).unwrap(),
        }
    }
}

fn survives(take_into_use: impl AsyncFn(&ReplicaConfig, &Root)) {
    simulate(&Offline);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let root = Root::new(SecretKey::generate(), "test", 3).unwrap();
    let addresses = [0, 1, 2].map(|seat| SocketAddr::from(([192, 0, 2, seat], 7000)));
    for seed in 0..12 {
        let host = tempfile::tempdir().unwrap();
        let [first, moved] = ["first", "moved"].map(|name| {
            let replicas = addresses.map(|it| it.to_string()).into();
            ReplicaConfig::new(host.path().into(), host.path().join(name), addresses[0], replicas)
        });
        Credentials::from(root.enroll("replica", Role::Replica, Some(0)).unwrap()).save(host.path()).unwrap();
        blindnotary_log::create(&first).unwrap();
        // A backup of the folder itself is written into that folder's own files, and so passes for the original.
        if seed >= 8 {
            blindnotary_log::create(&moved).unwrap();
            copy(&moved.data_dir, &first.data_dir);
        }
        let disk = Rc::<RefCell<Disk>>::new(Disk::holding(&moved.data_dir).unwrap().into());
        disk::with(&disk, || {
            copy(&first.data_dir, &moved.data_dir);
            if seed % 2 == 1 && seed < 8 {
                fs::remove_file(moved.data_dir.join("stamp")).unwrap();
            }
            runtime.block_on(take_into_use(&moved, &root));
        });
        disk.borrow_mut().lose_power(&moved.data_dir, &mut SmallRng::seed_from_u64(seed)).unwrap();
        let whole = runtime.block_on(replay(&moved.data_dir, root.key()));
        whole.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn an_adopted_copy_survives_a_power_cut() {
    survives(async |config, root| {
        let copy = blindnotary_log_tools::describe(config).await.unwrap();
        let epoch = root.sign_restore(1, copy.to_restore(0), vec![copy.folder]).unwrap();
        blindnotary_log_tools::adopt(config, &epoch).await.unwrap();
    });
}

#[test]
fn a_moved_folder_survives_a_power_cut_once_its_replica_has_started() {
    survives(async |config, _| drop(Replica::open(config, WallClock::default()).await.unwrap()));
}
