//! A proxy for each pair of parties that talk, so that any of them can be parted or moved apart.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use blindnotary_net::Credentials;
use blindnotary_trust::Role;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;

use crate::link::{Direction, Link};
use crate::{Cluster, Guard, Node, Regions, Route};

/// The party that borrowers, and anyone else who is no node, are.
pub const OUTSIDE: &str = "outside";

/// The routes among a cluster's nodes, and to each from [`OUTSIDE`].
pub struct Network {
    nodes: Vec<Node>,
    /// By the names of who dials and who is dialled.
    routes: HashMap<(String, String), Route>,
    /// Bound and never listening.
    nowhere: TcpSocket,
    runtime: Runtime,
}

impl Network {
    /// Routes for these nodes, which must then be given their [`settings`](Self::settings).
    pub fn new(nodes: Vec<Node>) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let mut routes = HashMap::new();
        let context = runtime.enter();
        for to in &nodes {
            let nodes = nodes.iter().filter(|from| to.role == "replica" && from.name != to.name);
            for from in nodes.map(|from| &*from.name).chain([OUTSIDE]) {
                routes.insert((from.to_owned(), to.name.clone()), Route::new(to.addr)?);
            }
        }
        let nowhere = TcpSocket::new_v4()?;
        nowhere.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        drop(context);
        Ok(Self { nodes, routes, nowhere, runtime })
    }

    /// Kills every node, and has it reach the replicas by routes of its own from its next start on.
    pub fn insert(cluster: &mut Cluster) -> io::Result<Self> {
        let network = Self::new(cluster.nodes().cloned().collect())?;
        // A new log that crashes before a founder has joined waits for that seat. An earlier release's `cluster up`
        // returns before then.
        cluster.await_every_node()?;
        cluster.pause_together(&Vec::from_iter(network.nodes.iter().map(|node| &node.name)))?;
        for node in &network.nodes {
            cluster.kill(&node.name)?;
            fs::write(node.config(), network.settings(node)?.to_string())?;
        }
        Ok(network)
    }

    /// A node's settings, changed so that it reaches the replicas by its own routes.
    pub fn settings(&self, node: &Node) -> io::Result<toml::Table> {
        let replicas = self.nodes.iter().filter(|to| to.role == "replica");
        let replicas = replicas.map(|to| Ok(self.address(&node.name, &to.name)?.to_string()));
        let mut settings = node.settings()?;
        settings.insert("replicas".into(), replicas.collect::<io::Result<Vec<_>>>()?.into());
        Ok(settings)
    }

    /// What `from` dials to reach `to`.
    ///
    /// A replica passes the address that it has for itself on to the others. That one leads nowhere, or
    /// they could use it to get round a partition.
    pub fn address(&self, from: &str, to: &str) -> io::Result<SocketAddr> {
        self.route(from, to).map_or_else(|_| self.nowhere.local_addr(), |route| Ok(route.addr()))
    }

    /// The link that all connections from [`OUTSIDE`] to this node share.
    pub fn link_to(&self, node: &str) -> io::Result<Link> {
        self.route(OUTSIDE, node).map(Route::link)
    }

    /// Holds up every byte whose sender and receiver are `parted`, and lets all others through.
    pub fn part(&self, parted: impl Fn(&str, &str) -> bool) {
        for ((dialler, dialled), route) in &self.routes {
            let link = route.link();
            link.block(Direction::Up, parted(dialler, dialled));
            link.block(Direction::Down, parted(dialled, dialler));
        }
    }

    /// Ends every partition.
    pub fn heal(&self) {
        self.part(|_, _| false);
    }

    /// Gives `node` fresh routes of this length to and from everyone.
    pub fn move_away(&self, node: &str, round_trip: Duration) -> io::Result<()> {
        let _context = self.runtime.enter();
        let mut own = self.routes.iter().filter(|((dialler, dialled), _)| dialler == node || dialled == node);
        own.try_for_each(|(_, route)| route.reroute(round_trip))
    }

    /// Deals the nodes to `regions`, and gives each route between two nodes its regions' round trip.
    ///
    /// A leader tells notaries of its own routes to the followers. Those are guarded, or they would be short cuts.
    pub fn spread(&self, regions: &Regions) -> io::Result<()> {
        let _context = self.runtime.enter();
        for ((from, to), route) in self.routes.iter().filter(|((from, _), _)| from != OUTSIDE) {
            let [one, other] = [from, to].map(|name| regions.of_node(name).unwrap_or_default());
            route.reroute(regions.round_trip(one, other))?;
            if self.node(from)?.role == "replica" {
                self.guard(from, to, false)?;
            }
        }
        Ok(())
    }

    /// Keeps the route from one replica to another to those two, and may lose its requests to cosign.
    pub fn guard(&self, from: &str, to: &str, loses_cosigning: bool) -> io::Result<()> {
        let _context = self.runtime.enter();
        let credentials = |name| {
            let node = self.node(name)?;
            let settings = node.settings()?;
            let folder = settings.get("credentials").and_then(toml::Value::as_str).unwrap_or(".");
            Credentials::load(&node.config().with_file_name(folder), Role::Replica).map_err(io::Error::other)
        };
        let loses = Box::new(move |call| loses_cosigning && call == crate::Call::Cosign);
        self.route(from, to)?.guard(Guard { from: credentials(from)?, to: credentials(to)?, loses })
    }

    fn node(&self, name: &str) -> io::Result<&Node> {
        Ok(self.nodes.iter().find(|node| node.name == name).ok_or(io::ErrorKind::NotFound)?)
    }

    fn route(&self, from: &str, to: &str) -> io::Result<&Route> {
        Ok(self.routes.get(&(from.to_owned(), to.to_owned())).ok_or(io::ErrorKind::NotFound)?)
    }
}
