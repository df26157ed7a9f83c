//! `log archive`, and the commands that start from an archive, with real processes and real stores.

mod rig;

use std::{
    collections::BTreeMap,
    fs,
    process::Command,
    sync::{Arc, Mutex},
};

use axum::http::{Method, StatusCode, Uri};
use blindnotary_log::ReplicaConfig;
use blindnotary_trust::{Entry, NodeId, SessionId};
use rig::*;
use serde_json::{Value, json};
use testbed::{Archiver, Bucket, Node};

const SEGMENT: u64 = 1 << 16;

/// Where the archive is, and how a command gets at it.
struct Place<'a> {
    name: &'a str,
    bucket: Option<&'a Bucket>,
}

impl Place<'_> {
    fn command(&self, stage: &Stage) -> Command {
        let mut command = stage.cluster.command();
        self.bucket.inspect(|bucket| _ = bucket.admit(&mut command));
        command
    }

    fn follow(&self, stage: &Stage) -> Archiver {
        Archiver::start(&stage.cluster, self.command(stage), self.name).unwrap()
    }

    /// Runs a command line, in which `PLACE` stands for the archive. It must succeed.
    fn run(&self, stage: &Stage, line: &str) -> Value {
        let (code, result) = outcome(&mut self.command(stage), &line.replace("PLACE", self.name));
        assert_eq!(code, 0, "{line}: {result}");
        result
    }
}

fn outcome(command: &mut Command, line: &str) -> (i32, Value) {
    let output = command.args(line.split(' ')).arg("--json").output().unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

fn replicas(stage: &Stage) -> Vec<Node> {
    stage.cluster.nodes().filter(|node| node.role == "replica").cloned().collect()
}

fn destroy_disks(stage: &mut Stage) {
    for node in replicas(stage) {
        stage.cluster.kill(&node.name).unwrap();
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
}

/// A fleet whose log begins with two full segments.
async fn long_log() -> Stage {
    let mut stage = Stage::new(1, &[]);
    stage.cluster.kill(NOTARY).unwrap();
    destroy_disks(&mut stage);
    let configs =
        Vec::from_iter(replicas(&stage).iter().map(|node| ReplicaConfig::load(node.config()).unwrap()));
    let notary = NodeId::from_bytes(Default::default());
    let commitment =
        |time_ms| Entry::Commitment { session: SessionId::mint(time_ms, notary), digest: [1; 32] };
    blindnotary_log::create(&configs[0]).unwrap();
    let make = |range: std::ops::Range<u64>| range.map(commitment).collect();
    blindnotary_log_tools::fill(&configs[0], 2 * SEGMENT, 2 * SEGMENT, make).await.unwrap();
    for config in &configs[1..] {
        testbed::copy_folder(&configs[0].data_dir, &config.data_dir).unwrap();
        blindnotary_log_tools::take_seat(config).unwrap();
    }
    stage.cluster.restart_all().unwrap();
    stage
}

/// Saves a proof as `name`, and gives the size of the log that has it.
async fn prove(stage: &Stage, name: &str) -> u64 {
    let proved = stage.proved().await;
    fs::write(stage.cluster.path(name), proved.proof).unwrap();
    proved.verified.log_index() + 1
}

/// Loses every disk, restores the log by the guide, and has a replica join from the archive.
async fn outlasts_every_disk(mut stage: Stage, place: Place<'_>) {
    let mut archivers = [place.follow(&stage), place.follow(&stage)];
    let size = prove(&stage, "kept.proof").await;
    archivers.iter_mut().for_each(|archiver| archiver.await_size(size).unwrap());
    assert!(archivers.into_iter().all(|archiver| archiver.stop().unwrap().success()));
    assert_eq!(place.run(&stage, "log backup PLACE --config client.toml --check")["copied"], 0);
    prove(&stage, "lost.proof").await;
    destroy_disks(&mut stage);

    let nodes = replicas(&stage);
    let on =
        |seat: usize, flags: &str| format!("replica --config {} {flags}", nodes[seat].config().display());
    let choice = place.run(&stage, &on(0, "--compare PLACE"));
    assert_eq!(
        [&choice["best"], &choice["entries"], &choice["recover"]],
        [&json!(place.name), &json!(size), &json!([])]
    );
    for seat in 0..3 {
        let copy = place.run(&stage, &on(seat, &format!("--fetch PLACE --describe {seat}.json")));
        assert_eq!([&copy["entries"], &copy["cut_short"]], [&json!(size), &json!(false)]);
    }
    place.run(&stage, "restore --dir . 0.json 1.json 2.json");
    (0..3).for_each(|seat| _ = place.run(&stage, &on(seat, "--adopt epochs/1.toml")));
    let mut archiver = place.follow(&stage);
    stage.cluster.restart_all().unwrap();
    place.run(&stage, "log check kept.proof --config client.toml");
    stage.run(&["log", "check", "lost.proof", "--config", "client.toml"]).json(1);
    place.run(&stage, "log recover --dir . PLACE lost.proof");
    place.run(&stage, "log check lost.proof --config client.toml");

    archiver.await_size(prove(&stage, "later.proof").await).unwrap();
    // A new history sends none of the segments that it shares.
    assert!(archiver.metric("sent_bytes_total").unwrap() < 1e6);
    stage.cluster.kill(&nodes[2].name).unwrap();
    fs::remove_dir_all(&nodes[2].data_dir).unwrap();
    assert_eq!(place.run(&stage, &on(2, "--fetch PLACE"))["entries"], 2 * SEGMENT);
    stage.cluster.restart(&nodes[2].name).unwrap();
    stage.until_ready(&nodes[2].name).await;
    assert_eq!(place.run(&stage, "log backup PLACE --config client.toml")["epoch"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_in_a_folder_outlasts_every_disk() {
    outlasts_every_disk(long_log().await, Place { name: "archive", bucket: None }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs SeaweedFS; see .ci/interop"]
async fn an_archive_in_a_bucket_outlasts_every_disk() {
    let bucket = Bucket::start().unwrap();
    outlasts_every_disk(long_log().await, Place { name: Bucket::PLACE, bucket: Some(&bucket) }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs SeaweedFS; see .ci/interop"]
async fn a_frozen_store_holds_up_no_proof_and_the_archive_catches_up() {
    let (stage, bucket) = (Stage::new(1, &[]), Bucket::start().unwrap());
    let place = Place { name: Bucket::PLACE, bucket: Some(&bucket) };
    let backup = format!("log backup {} --config client.toml", place.name);
    let (code, refusal) = outcome(place.command(&stage).env("AWS_SECRET_ACCESS_KEY", "wrong"), &backup);
    assert!(code != 0 && refusal.to_string().contains("403"), "{refusal}");

    let mut archiver = place.follow(&stage);
    archiver.await_size(1).unwrap();
    bucket.pause().unwrap();
    let size = prove(&stage, "page.proof").await;
    until("the archiver says that it is behind", async || !archiver.is_ready()).await;
    assert!(
        archiver.metric("entries").unwrap() < size as f64 && archiver.metric("age_seconds").unwrap() >= 5.0
    );
    bucket.resume().unwrap();
    archiver.await_size(size).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_is_full_or_keeps_nothing_never_passes_for_a_copy() {
    let stage = Stage::new(1, &[]);
    for (answer, code, said) in [(StatusCode::INSUFFICIENT_STORAGE, 75, "507"), (StatusCode::OK, 1, "lacks")]
    {
        let store = async move |method: Method, uri: Uri, _body: axum::body::Bytes| match method {
            Method::PUT => (answer, [("etag", "\"0\"")], "<Error>x-amz-security-token:SECRET</Error>"),
            _ if uri.query().is_some() => {
                (StatusCode::OK, [("etag", "\"0\"")], "<ListBucketResult></ListBucketResult>")
            }
            _ => (StatusCode::NOT_FOUND, [("etag", "\"0\"")], ""),
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(blindnotary_net::http::serve(listener, axum::Router::new().fallback(store)));
        let command = || {
            let mut command = stage.cluster.command();
            testbed::aim_at_store(&mut command, address);
            command
        };
        let refusal = outcome(&mut command(), "log backup s3://logs --config client.toml");
        assert!(refusal.0 == code && refusal.1.to_string().contains(said), "{refusal:?}");
        assert!(!refusal.1.to_string().contains("SECRET"), "{refusal:?}");

        let archiver = Archiver::start(&stage.cluster, command(), "s3://logs").unwrap();
        until("it has failed twice", async || archiver.metric("failures_total") >= Some(2.0)).await;
        stage.proved().await;
        assert!(!archiver.is_ready() && archiver.metric("entries") == Some(0.0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_archive_alone_brings_back_the_log_and_every_proof() {
    let (mut stage, place) = (long_log().await, Place { name: "archive", bucket: None });
    for name in ["first.proof", "second.proof"] {
        prove(&stage, name).await;
        place.run(&stage, "log backup PLACE --config client.toml");
    }
    stage.cluster.kill(NOTARY).unwrap();
    destroy_disks(&mut stage);
    for (folder, number) in [("archive/segments", 1), ("archive/tails/founded", 0)] {
        let folder = stage.cluster.path(folder);
        let object = folder.join(&testbed::list_folder(&folder).unwrap()[number]);
        let mut bytes = fs::read(&object).unwrap();
        bytes[5] ^= 1;
        fs::write(object, bytes).unwrap();
    }
    let choice = on_replica(&stage.cluster, &replicas(&stage)[0], "--compare", "archive").ok();
    assert_eq!(
        [&choice["entries"], &choice["cut_short"], &choice["recover"]],
        [&json!(SEGMENT), &json!(true), &json!(["archive"])]
    );
    adopt_everywhere(&stage.cluster, &stage.cluster.path("archive"), &[]);
    stage.cluster.restart_all().unwrap();
    let recovery = stage.run(&["log", "recover", "--dir", ".", "archive"]);
    recovery.refused(1, "it is damaged");
    assert_eq!(recovery.json(1)["recovered_attestations"], 2);
    for name in ["first.proof", "second.proof"] {
        place.run(&stage, &format!("log check {name} --config client.toml"));
    }
}

#[tokio::test]
async fn a_mistyped_bucket_is_never_taken_for_a_folder() {
    let stage = Stage::new(1, &[]);
    let back_up = |place| stage.run(&["log", "backup", place, "--config", "client.toml"]);
    for place in [
        "s3:bucket/log",
        "s3:/bucket/log",
        "S3:bucket",
        "./s3:/bucket",
        "s3//bucket",
        "bucket/log",
        "arn:aws:s3:::bucket",
    ] {
        back_up(place).refused(1, "s3://BUCKET/PREFIX");
    }
    assert!(["s3:", "s3", "bucket"].iter().all(|name| !stage.cluster.path(name).exists()));
    ["copies", "copies/main", "./at-12:00"].into_iter().for_each(|place| _ = back_up(place).ok());
}

/// A bucket in memory that can't delete several objects at once, and breaks off each answer for the object `rotten`.
async fn serve_bucket(
    objects: Arc<Mutex<BTreeMap<String, Vec<u8>>>>,
    rotten: Arc<Mutex<String>>,
) -> std::net::SocketAddr {
    let store = async move |method: Method, uri: Uri, body: axum::body::Bytes| {
        let (mut objects, name) =
            (objects.lock().unwrap(), uri.path().trim_start_matches("/logs/").to_owned());
        let reply = |status: u16, length: usize, body: Vec<u8>| {
            let head = axum::http::Response::builder().status(status).header("etag", "\"0\"");
            let head = head
                .header("last-modified", "Sun, 10 Jan 2027 00:00:00 GMT")
                .header("content-length", length);
            let parts = futures::stream::iter([Ok::<_, std::io::Error>(body)]);
            head.body(axum::body::Body::from_stream(parts)).unwrap()
        };
        let (status, body) = match (method, uri.query()) {
            (Method::PUT, _) => {
                (200, objects.insert(name, body.into()).map(|_| Vec::new()).unwrap_or_default())
            }
            (Method::DELETE, _) => (204, objects.remove(&name).map(|_| Vec::new()).unwrap_or_default()),
            (Method::GET, Some(query)) => {
                let prefix =
                    query.split('&').find_map(|it| it.strip_prefix("prefix=")).unwrap().replace("%2F", "/");
                let listed =
                    objects.iter().filter(|(name, _)| name.starts_with(&prefix)).map(|(name, bytes)| {
                        let date = "<LastModified>2027-01-10T00:00:00Z</LastModified>";
                        format!("<Contents><Key>{name}</Key><Size>{}</Size>{date}</Contents>", bytes.len())
                    });
                (200, format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(listed)).into())
            }
            (Method::GET, None) if name == *rotten.lock().unwrap() => {
                return reply(200, objects[&name].len(), Vec::new());
            }
            (Method::GET, None) => objects.get(&name).map_or((404, Vec::new()), |bytes| (200, bytes.clone())),
            _ => (501, Vec::new()),
        };
        reply(status, body.len(), body)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(blindnotary_net::http::serve(listener, axum::Router::new().fallback(store)));
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_object_that_a_store_keeps_failing_to_give_is_damage_and_is_mended() {
    let stage = Stage::new(1, &[]);
    let (objects, rotten) = (Arc::<Mutex<BTreeMap<_, _>>>::default(), Arc::<Mutex<String>>::default());
    let address = serve_bucket(objects.clone(), rotten.clone()).await;
    let run = |line: &str| {
        let mut command = stage.cluster.command();
        testbed::aim_at_store(&mut command, address);
        let (code, result) = outcome(&mut command, line);
        assert_eq!(code, 0, "{line}: {result}");
        result
    };
    let back_up = || run("log backup s3://logs --config client.toml")["entries"].take();
    let compare =
        || run(&format!("replica --config {} --compare s3://logs", replicas(&stage)[0].config().display()));
    let first = back_up();
    stage.proved().await;
    let second = back_up();
    // The very last piece is empty.
    *rotten.lock().unwrap() = objects.lock().unwrap().keys().nth_back(1).unwrap().clone();
    let copy = compare();
    assert_eq!([&copy["entries"], &copy["cut_short"]], [&first, &json!(true)]);
    assert_eq!(back_up(), second);
    let copy = compare();
    assert_eq!([&copy["entries"], &copy["cut_short"]], [&second, &json!(false)]);
    assert_eq!(
        objects.lock().unwrap().len(),
        3,
        "the label, one piece in place of the others, and an empty one"
    );
}
