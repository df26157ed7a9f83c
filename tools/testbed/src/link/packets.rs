//! A link that carries packets, so that both ends run the kernel's own TCP, with its slow start and its recovery.
//!
//! The servers share one new network namespace, and each borrower gets another. A borrower has no loopback of its own, so
//! 127.0.0.1 leads across its link. No two borrowers have the same address, so the kernel remembers nothing of a path.
//! Rates count the packets' headers. It needs root and `ip`, and touches no other network.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anstream::eprintln;

use super::{Shape, lane::Lane, namespace};

/// How long a link carries on after its borrower has gone, so that the servers hear of that.
const LINGER: Duration = Duration::from_secs(2);
/// The routing table for servers with a wider first window.
const WIDE: u32 = 100;

/// The network that the servers are in, and that every [`PacketLink`] leads to.
pub struct Internet {
    namespace: Arc<File>,
    borrowers: AtomicU32,
    first_window: Option<u16>,
}

/// A borrower's network, and its link to the [`Internet`].
#[derive(Clone)]
pub struct PacketLink {
    near: Arc<File>,
    far: Arc<File>,
}

impl Internet {
    /// Moves this thread to a new network. Threads and processes that it starts from now on are there too.
    pub fn enter() -> io::Result<Self> {
        let namespace = namespace::unshare()?.into();
        configure("link set lo up")?;
        Ok(Self { namespace, borrowers: 0.into(), first_window: None })
    }

    /// Lets the servers at these `ports` begin each connection with so many `packets`, in place of ten.
    pub fn widen_first_window(&mut self, ports: impl Iterator<Item = u16>, packets: u16) -> io::Result<()> {
        self.first_window = Some(packets);
        configure(&String::from_iter(ports.map(|port| format!("rule add sport {port} lookup {WIDE}\n"))))
    }

    /// Lays a new borrower's link, which takes some milliseconds. The servers at the ports in `distances` are that much
    /// of a round trip farther. Servers send with BBR, and the borrower with CUBIC unless it asks otherwise.
    pub fn link(&self, shape: Shape, distances: HashMap<u16, Duration>) -> io::Result<PacketLink> {
        let number = self.borrowers.fetch_add(1, Relaxed) + 1;
        let (name, address) = (format!("link{number}"), Ipv4Addr::from_bits(10 << 24 | number));
        let wide = self.first_window.map(|packets| {
            format!("route add {address} dev {name} congctl bbr initcwnd {packets} table {WIDE}")
        });
        let far_routes = format!("route add {address} dev {name} congctl bbr\n{}", wide.unwrap_or_default());
        let far_device = add_device(&name, &far_routes)?;
        let near_routes = format!(
            "address add {address} dev {name}\nroute add 127.0.0.1 dev {name} src {address} congctl cubic"
        );
        let lay = move || io::Result::Ok((namespace::unshare()?, add_device(&name, &near_routes)?));
        let (near, near_device) = thread::spawn(lay).join().expect("it doesn't panic")?;

        let link = PacketLink { near: near.into(), far: self.namespace.clone() };
        let user = Arc::downgrade(&link.near);
        thread::spawn(move || {
            let carried = carry(&[near_device, far_device], shape, &distances, || user.strong_count() > 0);
            carried.unwrap_or_else(|error| eprintln!("the link of {address} broke: {error}"));
        });
        Ok(link)
    }
}

impl PacketLink {
    /// Runs `open` in the borrower's network. The sockets and processes that it makes stay there.
    pub fn inside<T>(&self, open: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        namespace::enter(&self.near)?;
        let opened = open();
        namespace::enter(&self.far)?;
        opened
    }
}

fn add_device(name: &str, routes: &str) -> io::Result<File> {
    let device = namespace::open_device(name)?;
    fs::write(format!("/proc/sys/net/ipv4/conf/{name}/route_localnet"), "1")?;
    configure(&format!("link set dev {name} up txqueuelen 10000\n{routes}"))?;
    Ok(device)
}

/// Gives `ip` these commands, in this thread's namespace.
fn configure(commands: &str) -> io::Result<()> {
    let mut ip = Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn()?;
    writeln!(ip.stdin.take().expect("it is piped"), "{}", commands.trim_end())?;
    ip.wait()?.success().then_some(()).ok_or_else(|| io::Error::other(format!("ip refused {commands:?}")))
}

/// Moves packets between the borrower's device and the servers': random loss, then the queue, then the delay.
fn carry(
    devices: &[File; 2],
    shape: Shape,
    distances: &HashMap<u16, Duration>,
    is_used: impl Fn() -> bool,
) -> io::Result<()> {
    let lanes = Lane::pair(shape);
    let loss = shape.loss_percent.unwrap_or_default() / 100.0;
    // By arrival, and then in the order of sending.
    let mut flying = BTreeMap::<(Instant, u64), (usize, Vec<u8>)>::new();
    let (mut buffer, mut sent, mut used) = ([0; 2048], 0, Instant::now());
    while used.elapsed() < LINGER {
        for (from, (mut device, lane)) in devices.iter().zip(&lanes).enumerate() {
            while let Ok(len) = device.read(&mut buffer) {
                let (packet, now) = (&buffer[..len], Instant::now());
                let Some(ports) = tcp_ports(packet) else { continue };
                if rand::random_bool(loss) || lane.is_full(now) {
                    continue;
                }
                let round_trip =
                    shape.round_trip + distances.get(&ports[1 - from]).copied().unwrap_or_default();
                let arrival = lane.jittered(lane.departure(now, len)) + round_trip / 2;
                sent += 1;
                flying.insert((arrival, sent), (1 - from, packet.to_vec()));
            }
        }
        let now = Instant::now();
        while let Some(due) = flying.first_entry().filter(|first| first.key().0 <= now) {
            let (to, packet) = due.remove();
            (&devices[to]).write_all(&packet)?;
        }
        if is_used() {
            used = now;
        }
        let next = flying.keys().next().map(|(arrival, _)| arrival.saturating_duration_since(Instant::now()));
        namespace::wait_for_packets(devices, next.unwrap_or(LINGER / 4))?;
    }
    Ok(())
}

/// The source and the destination of a TCP segment over IPv4 without options.
fn tcp_ports(packet: &[u8]) -> Option<[u16; 2]> {
    let is_tcp = packet.len() >= 40 && (packet[0], packet[9]) == (0x45, 6);
    is_tcp.then(|| [20, 22].map(|at| u16::from_be_bytes([packet[at], packet[at + 1]])))
}
