//! `blindnotary enroll`

use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use blindnotary_net::web::{IpRange, WebSettings};
use blindnotary_trust::Role;
use serde_json::json;

use crate::deploy::authority::{Authority, Location, Member, Placement, endpoint, region};
use crate::deploy::{AllowArgs, root_key};
use crate::{failure::Failure, output::Output};

/// Certify a new member of the fleet, and write its credentials and configuration to DIR/nodes/NAME
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// notary, replica, relay, registrar, operator or ticket-issuer
    #[arg(long)]
    role: Role,
    /// A name that no earlier member has had
    #[arg(long)]
    name: String,
    /// Certify this Ed25519 public key, in PEM or DER, and make no private one. Its holder adds that as identity.key
    #[arg(long, value_name = "FILE")]
    public_key: Option<PathBuf>,
    /// A replica's seat. To replace a replica, enroll its successor in the same seat
    #[arg(long, required_if_eq("role", "replica"))]
    seat: Option<u8>,
    /// What others dial to reach the node: HOST:PORT, or for browsers wss://HOST [default for a replica: its seat's address]
    #[arg(long, value_parser = endpoint, required_if_eq("role", "registrar"))]
    addr: Option<String>,
    /// Write one credential and configuration for any number of notaries or relays, which this registrar certifies as they start
    #[arg(long, value_name = "NAME", requires = "listen")]
    registrar: Option<String>,
    /// Where the node is, such as eu-west. Borrowers prefer notaries and relays of the nearest region
    #[arg(long, value_name = "NAME", value_parser = region)]
    region: Option<String>,
    /// The Mbit/s that a notary's link can send. A terminal is asked for it. Without it, sessions on a full link are slow
    #[arg(long, value_name = "MBIT")]
    bandwidth_mbit: Option<NonZeroU32>,
    /// Where the node listens [default: that port, on every interface]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where the node serves metrics, health and readiness [default: nowhere]
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// Where a replica writes, on its own host [default: data, beside its configuration]
    #[arg(long, value_name = "PATH")]
    data_dir: Option<String>,
    /// The PEM chain, on its own host, with which a notary or a relay serves wss:// itself
    #[arg(long, value_name = "PATH", requires = "web_key")]
    web_certificate: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "PATH", requires = "web_certificate")]
    web_key: Option<PathBuf>,
    /// A proxy in front of a notary or a relay, whose X-Forwarded-For is believed
    #[arg(long = "proxy", value_name = "IP[/BITS]")]
    proxies: Vec<IpRange>,
    #[command(flatten)]
    servers: AllowArgs,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let key = args.public_key.as_deref().map(root_key::read_public).transpose()?;
    let mut authority = Authority::open(&args.location)?;
    let placed =
        args.listen.is_some() || args.http.is_some() || args.data_dir.is_some() || args.region.is_some();
    let data_dir = args.data_dir.as_deref().unwrap_or("data").into();
    let web = WebSettings { certificate: args.web_certificate, key: args.web_key, proxies: args.proxies };
    let serves_tls = !web.is_empty();
    if serves_tls && !matches!(args.role, Role::Notary | Role::Relay) {
        return Err(Failure::usage("only a notary or a relay has a web certificate or proxies"));
    }
    if args.servers.pinned()?.is_empty() == (args.role == Role::Relay) {
        return Err(Failure::usage("a relay needs at least one --allow, and no other role has one"));
    }
    if args.bandwidth_mbit.is_some() && args.role != Role::Notary {
        return Err(Failure::usage("only a notary has --bandwidth-mbit"));
    }
    let is_leasable = matches!(args.role, Role::Notary | Role::Relay);
    if args.role == Role::Workload || (args.registrar.is_some() && !is_leasable) {
        return Err(Failure::usage("a workload is enrolled with --registrar, and --role notary or relay"));
    }
    if is_leasable && args.addr.is_none() && args.registrar.is_none() {
        return Err(Failure::usage(format!("a {} needs --addr, or --registrar", args.role)));
    }
    let place = |addr| Placement {
        addr,
        region: args.region,
        listen: args.listen,
        http: args.http,
        data_dir,
        web,
        registrar: args.registrar,
    };
    let is_wss = args.addr.as_ref().is_some_and(|addr| addr.starts_with("wss://"));
    if is_wss && !serves_tls {
        return Err(Failure::usage(
            "a wss:// address needs --web-certificate and --web-key, or a --proxy in front",
        ));
    }
    let member = match (args.role, args.seat, args.addr) {
        (Role::Notary, None, addr) if args.data_dir.is_none() => Member::Notary(
            place(addr.unwrap_or_default()),
            args.bandwidth_mbit.or_else(|| ask_for_bandwidth(output)),
        ),
        (Role::Relay, None, addr) if args.data_dir.is_none() => {
            Member::Relay(place(addr.unwrap_or_default()), args.servers)
        }
        (Role::Replica, Some(seat), addr) => {
            let seats = &authority.fleet.replicas;
            if seat >= authority.root().seats() {
                let last = authority.root().seats() - 1;
                return Err(Failure::usage(format!(
                    "this log's seats are 0 to {last}; `log seats` adds more"
                )));
            }
            if usize::from(seat) > seats.len() {
                return Err(Failure::usage(format!("enroll seat {} first", seats.len())));
            }
            let addr = addr.or_else(|| seats.get(usize::from(seat)).cloned());
            Member::Replica {
                seat,
                placement: place(addr.ok_or_else(|| Failure::usage("a new seat needs --addr"))?),
            }
        }
        (Role::Registrar, None, Some(addr)) if args.data_dir.is_none() => Member::Registrar(place(addr)),
        (Role::Operator, None, None) if !placed => Member::Operator,
        (Role::TicketIssuer, None, None) if !placed => Member::TicketIssuer,
        _ => {
            return Err(Failure::usage(
                "only a replica has a seat or data, and only a node has addresses or a region",
            ));
        }
    };
    let folder = authority.enroll(&args.name, member, key)?;
    let rest = if key.is_some() { ", and put the private key in it as identity.key" } else { "" };
    authority.register.keep_certificates(&authority.fleet);
    output.result(
        &json!({ "name": args.name, "role": args.role, "folder": folder.to_string_lossy() }),
        format_args!(
            "Enrolled {} {}. Move {} to where it will be used{rest}.",
            args.role,
            args.name,
            folder.display()
        ),
    )
}

/// Asks until the answer is a rate or empty. A script isn't asked.
fn ask_for_bandwidth(output: &Output) -> Option<NonZeroU32> {
    if output.is_json() || !io::stdin().is_terminal() || !io::stderr().is_terminal() {
        return None;
    }
    loop {
        output.note(
            "How many Mbit/s can this notary's link send? Type a whole number, or nothing if you don't know.",
        );
        let answer = io::stdin().lines().next()?.ok().filter(|line| !line.trim().is_empty())?;
        if let Ok(mbit) = answer.trim().parse() {
            return Some(mbit);
        }
    }
}
