//! Ports for nodes that must be told their address, or come back at it.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

/// An address that nobody takes while its node is down. It lies below the range that the kernel hands out, in a
/// block whose first UDP port this process holds. Other test runs and `blindnotary cluster up` keep out of such a block.
pub fn free_address() -> SocketAddr {
    const BLOCK: u16 = 32;
    /// The ports that are left in the latest block, and the hold on each block.
    static BLOCKS: Mutex<(Range<u16>, Vec<UdpSocket>)> = Mutex::new((0..0, Vec::new()));
    let local = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let (ports, holds) = &mut *BLOCKS.lock().unwrap_or_else(PoisonError::into_inner);
    loop {
        if let Some(free) = ports.map(local).find(|address| TcpListener::bind(address).is_ok()) {
            return free;
        }
        let hold = |first| Some((first, UdpSocket::bind(local(first)).ok()?));
        let (first, hold) = (10_240..32_768).step_by(BLOCK.into()).find_map(hold).expect("a block is free");
        holds.push(hold);
        *ports = first..first + BLOCK;
    }
}
