//! A running `blindnotary verify --serve`, and a client of it.

use std::ffi::OsStr;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

/// The service's process, which ends when this is dropped.
pub struct Verifier {
    child: Child,
    addr: SocketAddr,
}

/// A connection to the service, which may carry many requests.
pub struct VerifierConnection(BufReader<TcpStream>);

impl Verifier {
    /// Starts the service in `dir` at its default address, and waits until it listens.
    pub fn start(
        binary: impl AsRef<Path>,
        dir: &Path,
        flags: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> io::Result<Self> {
        Self::start_by(Command::new(binary.as_ref()), dir, flags)
    }

    /// Like [`start`](Self::start), with a `command` that runs the binary in its own way.
    pub fn start_by(
        mut command: Command,
        dir: &Path,
        flags: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> io::Result<Self> {
        command.arg("verify").args(flags).arg("--serve").current_dir(dir).env("BLINDNOTARY_TETHERED", "1");
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut url = String::new();
        BufReader::new(child.stdout.as_mut().expect("it is piped")).read_line(&mut url)?;
        let addr = url.trim_start_matches("http://").trim_end_matches(['/', '\n']).parse();
        Ok(Self { child, addr: addr.map_err(|_| io::Error::other("the service didn't start"))? })
    }

    /// Where it listens.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// Its process's id.
    pub fn pid(&self) -> i32 {
        self.child.id() as i32
    }

    /// Opens a connection.
    pub fn connect(&self) -> io::Result<VerifierConnection> {
        let socket = TcpStream::connect(self.addr)?;
        socket.set_nodelay(true)?;
        Ok(VerifierConnection(BufReader::new(socket)))
    }

    /// Sends it SIGTERM.
    pub fn terminate(&self) -> io::Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), Signal::TERM)?)
    }

    /// Waits until it has ended.
    pub fn wait(&mut self) -> io::Result<ExitStatus> {
        // Waiting would close its standard input, which ends it at once.
        let _tether = self.child.stdin.take();
        self.child.wait()
    }
}

impl Drop for Verifier {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl VerifierConnection {
    /// Posts a proof, and returns the answer's status and body.
    pub fn verify(&mut self, query: &str, proof: &[u8]) -> io::Result<(u16, Vec<u8>)> {
        self.send(&format!("POST /v1/verify?{query} HTTP/1.1\r\n"), proof)
    }

    /// Sends any request, whose head starts with these lines.
    pub fn send(&mut self, start: &str, body: &[u8]) -> io::Result<(u16, Vec<u8>)> {
        let head = format!("{start}Host: lender\r\nContent-Length: {}\r\n\r\n", body.len());
        self.0.get_mut().write_all(&[head.as_bytes(), body].concat())?;
        let lines = (&mut self.0).lines().take_while(|line| !line.as_ref().is_ok_and(String::is_empty));
        let head: Vec<String> = lines.collect::<Result<_, _>>()?;
        let number = |prefix: &str| {
            let found = head
                .iter()
                .find_map(|line| line.strip_prefix(prefix)?.split(' ').next()?.parse::<usize>().ok());
            found.ok_or_else(|| io::Error::other(format!("no {prefix:?} in {head:?}")))
        };
        let mut body = vec![0; number("content-length: ")?];
        self.0.read_exact(&mut body)?;
        Ok((number("HTTP/1.1 ")? as u16, body))
    }
}
