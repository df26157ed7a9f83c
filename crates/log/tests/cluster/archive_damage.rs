//! Whatever happens to one of an archive's objects, a restore and a recovery get every entry that is still sound.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
};

use blindnotary_log_client::Reader;
use blindnotary_log_tools::{Archiver, LostSource, Share, adopt, describe, fetch_for_restore};
use blindnotary_trust::{Entry, Role, SessionId, SigningKey};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use testbed::copy_folder;

use crate::harness::{Cluster, Process, free_address, until};

const SEGMENT: u64 = 1 << 16;

/// A log that is lost, and its archive.
struct Lost {
    cluster: Cluster,
    entries: Vec<Entry>,
    /// The index of each entry, by its bytes.
    indexes: HashMap<Vec<u8>, usize>,
    /// Each object's name in the archive, in the order in which they were stored.
    objects: Vec<PathBuf>,
    tries: u32,
}

/// What is left after a restore and a recovery.
struct Left {
    restored: u64,
    /// The indexes that its entries had.
    entries: HashSet<usize>,
    has_complained: bool,
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let inside = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    inside.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// The indexes of the entries in an object.
fn span(object: &Path) -> std::ops::Range<usize> {
    let field =
        |at| object.file_name().unwrap().to_str().unwrap().split('-').nth(at).unwrap().parse().unwrap();
    match object.iter().next().unwrap().to_str().unwrap() {
        "segments" => field(0) << 16..(field(0) + 1) << 16,
        "tails" => field(1)..field(0),
        _ => 0..0,
    }
}

impl Lost {
    /// Whole segments, whose attestations are all by a key that the first registers, three pieces likewise, and an empty one.
    async fn new(segments: u64) -> Self {
        let mut cluster = Cluster::enroll(1).await;
        let (config, notary) = (cluster.nodes[0].config.clone(), cluster.node("early", Role::Notary).0);
        let (key, node) = (SigningKey::generate_strict(notary.identity()), notary.certificate().node_id());
        let make = |range: std::ops::Range<u64>| {
            let mut session = SessionId::mint(0, node);
            let entry = |index| match index % 8192 {
                _ if index == 0 => Entry::KeyRegistered(key.certificate().clone().into()),
                100 => key.attest(session, [1; 32]),
                _ => {
                    session = SessionId::mint(index, node);
                    Entry::Commitment { session, digest: [1; 32] }
                }
            };
            range.map(entry).collect()
        };
        blindnotary_log::create(&config).unwrap();
        if segments > 0 {
            blindnotary_log_tools::fill(&config, segments * SEGMENT, segments * SEGMENT, make).await.unwrap();
        }
        cluster.boot(0);
        let (place, notary) = (cluster.path("archive"), cluster.notary().await);
        let archiver = Archiver::new(place.to_str().unwrap(), cluster.root.key()).unwrap();
        let mut size = 0;
        for _ in 0..3 {
            notary.issue(3).await;
            size = archiver.step(&[cluster.reader(0).into()]).await.unwrap().checkpoint.size;
        }
        archiver.check(Share::All).await.unwrap();
        let entries = read(&cluster.reader(0), size).await;
        cluster.wipe(0);
        let mut objects = files_under(&place);
        // Two may have one time, and their names are then in that order too.
        objects.sort_by_key(|file| (file.metadata().unwrap().modified().unwrap(), file.clone()));
        let objects = objects.iter().map(|file| file.strip_prefix(&place).unwrap().to_owned()).collect();
        let indexes = entries.iter().map(Entry::to_leaf).zip(0..).collect();
        Self { cluster, entries, indexes, objects, tries: 0 }
    }

    /// Restores the log on a new host from a copy of the archive that `harm` has had, and reads the rest as `log recover` does.
    async fn after(&mut self, harm: impl FnOnce(&Path)) -> Left {
        self.tries += 1;
        let (cluster, address) = (&self.cluster, free_address());
        let (place, name) = (cluster.path("harmed"), format!("heir-{}", self.tries));
        copy_folder(&cluster.path("archive"), &place).unwrap();
        harm(&place);
        let config = cluster.new_replica(&name, 0, address, vec![address.to_string()]).config;
        let shortfall = fetch_for_restore(&config, &place).await.unwrap();
        let copy = describe(&config).await.unwrap();
        assert_eq!(copy.is_cut_short, shortfall.is_some());
        let epoch = cluster.root.sign_restore(1, copy.to_restore(copy.ends_ms), vec![copy.folder]).unwrap();
        adopt(&config, &epoch).await.unwrap();
        let replica = Process::start(config, Default::default());
        let live = Reader::new(&address.to_string(), cluster.root.key());
        until("the restored log serves", async || live.origin().await.ok().filter(|it| it.epoch() == 1))
            .await;

        let restored = copy.checkpoint.size;
        assert!(read(&live, restored).await == self.entries[..restored as usize]);
        let mut entries = HashSet::from_iter(0..restored as usize);
        let mut has_complained = false;
        for source in LostSource::open_all(&place, cluster.root.key(), &live).await {
            let Ok(mut source) = source.inspect_err(|_| has_complained = true) else { continue };
            while let Ok(Some(part)) = source.next().await.inspect_err(|_| has_complained = true) {
                assert!(part.is_confirmed);
                let index = |leaf: Vec<u8>| *self.indexes.get(&leaf).expect("the log had it");
                entries.extend(part.entries.iter().map(|lost| index(lost.original().to_leaf())));
            }
        }
        drop(replica);
        fs::remove_dir_all(cluster.path(&name)).unwrap();
        Left { restored, entries, has_complained }
    }

    /// How many of the sessions' entries that are `due` aren't `left`.
    fn missing(&self, left: &Left, due: impl Fn(usize, &Entry) -> bool) -> usize {
        let sessions =
            self.entries.iter().enumerate().filter(|(_, it)| !matches!(it, Entry::KeyRegistered(_)));
        sessions.filter(|(index, entry)| due(*index, entry) && !left.entries.contains(index)).count()
    }
}

async fn read(replica: &Reader, size: u64) -> Vec<Entry> {
    let mut entries = Vec::new();
    while (entries.len() as u64) < size {
        entries.extend(replica.entries(entries.len() as u64, size).await.unwrap());
    }
    entries
}

fn is_attestation(entry: &Entry) -> bool {
    matches!(entry, Entry::Attestation { .. })
}

async fn harm_each_object(segments: u64, seed: u64) {
    let (mut lost, mut random) = (Lost::new(segments).await, StdRng::seed_from_u64(seed));
    assert_eq!(lost.objects.len() as u64, 1 + 2 * segments + 4);
    let whole = lost.after(|_| ()).await;
    assert_eq!((whole.restored, whole.has_complained), (lost.entries.len() as u64, false));
    for object in lost.objects.clone() {
        let span = span(&object);
        let left = lost.after(|place| fs::remove_file(place.join(&object)).unwrap()).await;
        assert_eq!(lost.missing(&left, |index, _| !span.contains(&index)), 0, "without {object:?}");
        assert_eq!(left.has_complained, !span.is_empty(), "without {object:?}");
        assert_eq!(left.restored, if span.is_empty() { whole.restored } else { span.start as u64 });

        let sound = fs::read(lost.cluster.path("archive").join(&object)).unwrap();
        let mut bytes = sound.clone();
        let at = random.random_range(0..bytes.len());
        bytes[at] ^= 1 << random.random_range(0..8);
        let left = lost.after(|place| fs::write(place.join(&object), &bytes).unwrap()).await;
        // Within the object, an attestation has its own signature.
        let is_there = |leaf: Vec<u8>| {
            let near = &sound[at.saturating_sub(leaf.len() - 1)..sound.len().min(at + leaf.len())];
            near.windows(leaf.len()).all(|it| it != leaf)
        };
        let due = |index, entry: &Entry| {
            !span.contains(&index) || is_attestation(entry) && is_there(entry.to_leaf())
        };
        assert_eq!(lost.missing(&left, due), 0, "with byte {at} of {object:?} changed");
        assert!(left.has_complained || lost.missing(&left, |_, _| true) == 0, "byte {at} of {object:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_or_changed_object_costs_only_its_own_entries() {
    harm_each_object(2, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_holds_for_an_archive_that_has_no_segment_yet() {
    harm_each_object(0, 2).await;
}

/// An object is stored whole or not at all, so a writer that is killed leaves the first of them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_writer_that_is_killed_at_any_step_leaves_all_that_it_stored_to_restore() {
    let mut lost = Lost::new(2).await;
    let objects = lost.objects.clone();
    let first = objects.iter().position(|object| !span(object).is_empty()).unwrap();
    for stored in first + 1..objects.len() {
        let unstored =
            |place: &Path| objects[stored..].iter().for_each(|it| fs::remove_file(place.join(it)).unwrap());
        let left = lost.after(unstored).await;
        let end = objects[..stored].iter().map(|object| span(object).end).max().unwrap();
        assert_eq!((left.restored, left.has_complained), (end as u64, false), "after {stored} objects");
    }
}

/// Release 0.6.0 stored no seals, so only their own signatures vouch for the entries of segments that no piece follows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn segments_with_neither_a_seal_nor_a_piece_give_their_attestations_and_restore_nothing() {
    let mut lost = Lost::new(2).await;
    let left = lost
        .after(|place| ["seals", "tails"].iter().for_each(|it| fs::remove_dir_all(place.join(it)).unwrap()))
        .await;
    assert_eq!(lost.missing(&left, |index, entry| (index as u64) < 2 * SEGMENT && is_attestation(entry)), 0);
    assert_eq!((left.restored, left.entries.len()), (0, 2 * 16));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_without_seals_restores_whole_whichever_part_of_its_first_piece_has_a_flipped_bit() {
    let mut lost = Lost::new(1).await;
    let first = lost.objects.iter().find(|it| it.starts_with("tails")).unwrap().clone();
    let sound = fs::read(lost.cluster.path("archive").join(&first)).unwrap();
    let leaf = lost.entries[SEGMENT as usize + 1].to_leaf();
    let entry = sound.windows(leaf.len()).position(|it| it == leaf).unwrap();
    let record_end = sound.len() - blindnotary_log::store::files::after_record(&sound).unwrap().len();
    // The checksum, the segments' hash, an entry's length, kind and digest, and a signature.
    for places in
        [&[6][..], &[14], &[entry - 1], &[entry], &[entry + 50], &[record_end - 9], &[entry + 49, entry + 50]]
    {
        let harm = |place: &Path| {
            fs::remove_dir_all(place.join("seals")).unwrap();
            let mut bytes = sound[..record_end].to_vec();
            places.iter().for_each(|at| bytes[*at] ^= 4);
            fs::write(place.join(&first), bytes).unwrap();
        };
        let left = lost.after(harm).await;
        let due = if places.len() == 1 { (lost.entries.len() as u64, false) } else { (0, true) };
        assert_eq!((left.restored, left.has_complained), due, "with the bytes {places:?} changed");
    }
    // With this bit the segments' hash has no end, and can't be read at all.
    let start = blindnotary_log::store::files::HEADER;
    let last = start + sound[start..].iter().position(|byte| *byte < 0x80).unwrap();
    let harm = |place: &Path| {
        fs::remove_dir_all(place.join("seals")).unwrap();
        let mut bytes = sound[..record_end].to_vec();
        bytes[last] ^= 0x80;
        fs::write(place.join(&first), bytes).unwrap();
    };
    assert_eq!(lost.after(harm).await.restored, lost.entries.len() as u64);
}

/// The hash of that piece's entries is all that joins the segments to the later pieces' signatures.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the sound segment is restored")]
async fn known_issue_an_archive_without_seals_restores_nothing_if_its_first_piece_is_lost() {
    let mut lost = Lost::new(1).await;
    let first = lost.objects.iter().find(|it| it.starts_with("tails")).unwrap().clone();
    let harm = |place: &Path| {
        fs::remove_dir_all(place.join("seals")).unwrap();
        fs::remove_file(place.join(first)).unwrap();
    };
    assert_eq!(lost.after(harm).await.restored, SEGMENT, "the sound segment is restored");
}
