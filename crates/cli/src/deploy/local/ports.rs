//! Loopback ports that stay free while their node is down.
//!
//! A port that the kernel picks may go to any outgoing connection the moment its node dies, so these lie below
//! the ephemeral range. Clusters keep out of each other's way by holding the UDP port that starts each block.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use rand::seq::SliceRandom;

const RANGE: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 32;

/// The blocks that one cluster holds.
pub struct Ports {
    untried: Vec<u16>,
    current: Range<u16>,
    held: Vec<UdpSocket>,
}

impl Ports {
    /// Holds the blocks of the ports that the cluster has had before, and hands out none from them.
    pub fn new(known: impl IntoIterator<Item = u16>) -> Self {
        let known: Vec<u16> = known.into_iter().map(|port| port - port % BLOCK).collect();
        let (old, mut untried): (Vec<u16>, _) =
            RANGE.step_by(BLOCK.into()).partition(|first| known.contains(first));
        untried.shuffle(&mut rand::rng());
        Self { untried, current: 0..0, held: old.into_iter().filter_map(hold).collect() }
    }

    /// An address on which nothing listens.
    pub fn take(&mut self) -> io::Result<SocketAddr> {
        loop {
            let mut addresses =
                self.current.by_ref().map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
            if let Some(free) = addresses.find(|addr| TcpListener::bind(addr).is_ok()) {
                return Ok(free);
            }
            let first = self.untried.pop().ok_or_else(|| io::Error::other("no loopback port is free"))?;
            if let Some(socket) = hold(first) {
                self.held.push(socket);
                // A server may want its number in UDP too.
                self.current = first + 1..first + BLOCK;
            }
        }
    }
}

fn hold(first: u16) -> Option<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()
}
