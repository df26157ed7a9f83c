//! A real S3-compatible store on loopback: SeaweedFS, whose `weed` must be on the `PATH`.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;

use crate::cluster::wait_until;

const KEY_ID: &str = "archiver";
const SECRET: &str = "only-for-tests";
/// Ends the server once our end of the shell's standard input closes, or the server's own process has ended.
const TETHER: &str = r#"exec 3<&0; (read -r _ <&3; kill -KILL 0) & weed "$@"; kill -KILL 0"#;

/// A store with one bucket. It ends when it is dropped, or when this process dies.
pub struct Bucket {
    address: SocketAddr,
    group: Child,
    dir: TempDir,
}

impl Bucket {
    /// A place in the bucket, as the commands take it.
    pub const PLACE: &str = "s3://logs/fleet";

    /// Starts the store, and waits until it takes objects.
    pub fn start() -> io::Result<Self> {
        let dir = tempfile::tempdir()?;
        let user = serde_json::json!({
            "name": KEY_ID,
            "credentials": [{ "accessKey": KEY_ID, "secretKey": SECRET }],
            "actions": ["Read", "List", "Write"],
        });
        fs::write(dir.path().join("s3.json"), serde_json::json!({ "identities": [user] }).to_string())?;
        let mut command = Command::new("sh");
        command.args(["-c", TETHER, "sh", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
        command.args([
            "-master.telemetry=false",
            "-master.electionTimeout=1s",
            "-master.volumeSizeLimitMB=256",
        ]);
        command.args([
            "-volume.max=100",
            "-volume.minFreeSpace=0",
            "-filer",
            "-filer.localSocket=filer.sock",
        ]);
        command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"]);
        let [.., filer, address] = ["master", "volume", "filer", "s3"].map(|part| {
            let [http, grpc] = [(); 2].map(|()| crate::free_address());
            command.args([
                format!("-{part}.port={}", http.port()),
                format!("-{part}.port.grpc={}", grpc.port()),
            ]);
            http
        });
        let log = File::create(dir.path().join("weed.log"))?;
        command.current_dir(&dir).process_group(0).stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let mut bucket = Self { address, group: command.spawn()?, dir };
        wait_until("SeaweedFS to serve", || match bucket.group.try_wait()? {
            Some(_) => Err(io::Error::other(fs::read_to_string(bucket.dir.path().join("weed.log"))?)),
            // The first file makes the bucket and its volumes.
            None => {
                Ok(TcpStream::connect(address).is_ok() && put(filer, "/buckets/logs/first").unwrap_or(false))
            }
        })?;
        Ok(bucket)
    }

    /// Gives `command` this store's address and credentials.
    pub fn admit<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        aim_at_store(command, self.address)
    }

    /// Freezes the store. It still takes connections.
    pub fn pause(&self) -> io::Result<()> {
        self.signal(Signal::STOP)
    }

    /// Wakes it.
    pub fn resume(&self) -> io::Result<()> {
        self.signal(Signal::CONT)
    }

    fn signal(&self, signal: Signal) -> io::Result<()> {
        Ok(kill_process_group(Pid::from_child(&self.group), signal)?)
    }
}

impl Drop for Bucket {
    fn drop(&mut self) {
        if matches!(self.group.try_wait(), Ok(None)) {
            let _ = self.signal(Signal::KILL);
            let _ = self.group.wait();
        }
    }
}

/// Has `command` use the store at this loopback `address`, and nothing that this process's `AWS_*` variables name.
pub fn aim_at_store(command: &mut Command, address: SocketAddr) -> &mut Command {
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("AWS_")) {
        command.env_remove(name);
    }
    command.envs([
        ("AWS_ACCESS_KEY_ID", KEY_ID),
        ("AWS_SECRET_ACCESS_KEY", SECRET),
        ("AWS_ALLOW_HTTP", "true"),
    ]);
    command
        .env("AWS_ENDPOINT", format!("http://{address}"))
        .envs([("NO_PROXY", "127.0.0.1"), ("no_proxy", "127.0.0.1")])
}

/// Whether the server has stored a file that is too large to be kept among its metadata.
fn put(server: SocketAddr, path: &str) -> io::Result<bool> {
    let (mut stream, body, mut response) = (TcpStream::connect(server)?, "x".repeat(4096), Vec::new());
    write!(stream, "PUT {path} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len())?;
    stream.read_to_end(&mut response)?;
    Ok(response.get(8..12) == Some(b" 201"))
}
