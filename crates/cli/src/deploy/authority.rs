//! The operator's folder with the root key at hand: founding a fleet, enrolling and revoking.
//!
//! ```text
//! root.key                the root's private key, unless it is kept elsewhere
//! fleet.toml  trust.json  public
//! .published.json         trust.json as it was last written here
//! unfinished.json         revoked names whose keys the log has yet to list
//! .carried.json           leased names' revocations from elsewhere, until the log is asked about them
//! .examined.json          leased names' thefts that were held against the log
//! .founder  .enrolling/   what lets an interrupted `init` or `enroll` be repeated
//! operator/  issuer/      credentials
//! certificates/NAME.cert  every certificate issued; a second key of that name is NAME+ID.cert
//! epochs/NUMBER.toml      every restore of the log that was signed
//! rosters/NUMBER/         the keys and the record of each change of seats
//! nodes/NAME/             credentials and node.toml, to be moved to the node's host
//! ```

use std::collections::HashSet;
use std::fs::File;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blindnotary_log::ReplicaConfig;
use blindnotary_net::lease::RegistrarConfig;
use blindnotary_net::web::WebSettings;
use blindnotary_net::{Credentials, Endpoint, FileError, FleetDir, disk};
use blindnotary_notary::NotaryConfig;
use blindnotary_relay::RelayConfig;
use blindnotary_trust::{
    Certificate, PublicKey, Revocation, Role, Root, Scope, SecretKey, Signer, Trust, registrar_in,
};

use super::{
    AllowArgs,
    interrupted::{self, Enrolment},
    register::Register,
    root_key::{self, unsigned},
    unfinished,
};
use crate::{failure::Failure, files};

pub const TRUST_FILE: &str = "trust.json";
const PUBLISHED_FILE: &str = ".published.json";
pub const NODE_FILE: &str = "node.toml";

/// Where a fleet's files are.
#[derive(clap::Args)]
pub struct Location {
    /// The operator's folder
    #[arg(long)]
    pub dir: PathBuf,
    /// The root's private key, or a .toml file that names a command which signs with it [default: DIR/root.key]
    #[arg(long, value_name = "FILE")]
    pub root_key: Option<PathBuf>,
}

impl Location {
    pub fn root_key(&self) -> PathBuf {
        self.root_key.clone().unwrap_or_else(|| self.dir.join("root.key"))
    }

    /// Fails if founding a fleet here would overwrite anything.
    pub fn check_new(&self) -> Result<(), Failure> {
        let ours = [FleetDir::FILE, TRUST_FILE, FleetDir::OPERATOR, FleetDir::ISSUER];
        let key = root_key::command_file(self).is_none().then(|| self.root_key());
        let mut paths = ours.map(|name| self.dir.join(name)).into_iter().chain(key);
        let Some(taken) = paths.find(|path| path.exists()) else { return Ok(()) };
        let message = format!("{} exists, and a fleet's keys are never overwritten", taken.display());
        Err(Failure::local("exists", message))
    }

    /// Waits until no other command is changing the folder.
    pub fn lock(&self) -> Result<File, FileError> {
        let path = self.dir.join(".lock");
        let file = super::lock_file(&path)?;
        file.lock().map_err(FileError::at(&path))?;
        Ok(file)
    }
}

/// How a node is to run.
pub struct Placement {
    /// What others dial. It is empty if each process of a workload has its own.
    pub addr: String,
    pub region: Option<String>,
    /// By default, `addr`'s port on every interface.
    pub listen: Option<SocketAddr>,
    pub http: Option<SocketAddr>,
    /// Absolute, or relative to the node's folder.
    pub data_dir: PathBuf,
    pub web: WebSettings,
    /// The name of the registrar that is to certify its processes, if it is a workload.
    pub registrar: Option<String>,
}

/// What is being enrolled.
pub enum Member {
    /// With the Mbit/s of its link, if that is known.
    Notary(Placement, Option<NonZeroU32>),
    Relay(Placement, AllowArgs),
    Replica {
        seat: u8,
        placement: Placement,
    },
    Registrar(Placement),
    Operator,
    TicketIssuer,
}

/// A fleet with its root key loaded, locked against other commands.
pub struct Authority {
    pub fleet: FleetDir,
    pub register: Register,
    root: Root,
    _lock: File,
}

impl Authority {
    /// Founds a fleet. `fleet.toml` is written last, so a folder that has it is complete.
    pub fn found(location: &Location, name: &str, replicas: Vec<String>) -> Result<Self, Failure> {
        let dir = &location.dir;
        let key_path = location.root_key();
        if let Some(twice) = replicas.iter().enumerate().find(|(seat, addr)| replicas[..*seat].contains(addr))
        {
            return Err(Failure::usage(format!("two replicas can't both be at {}", twice.1)));
        }
        let secret = root_key::command_file(location).is_none().then(|| Arc::new(SecretKey::generate()));
        let signer: Arc<dyn Signer> = match secret.clone() {
            Some(secret) => secret,
            None => root_key::open(location)?,
        };
        let fresh =
            Root::new(signer, name, replicas.len().try_into().unwrap_or(0)).map_err(Failure::usage)?;

        disk::create_folder(dir).map_err(FileError::at(dir))?;
        let _lock = location.lock()?;
        let root = match interrupted::founder(location, fresh.cluster()) {
            Some(root) => root,
            None => {
                location.check_new()?;
                if secret.is_none() {
                    check_outside(location, &fresh)?;
                }
                interrupted::begin_founding(location, fresh.cluster())?;
                secret.iter().try_for_each(|secret| disk::write_key(&key_path, secret))?;
                fresh
            }
        };
        let fleet = FleetDir::new(dir, name.to_owned(), root.key(), replicas);
        let authority = Self { register: Register::open(location, &fleet), fleet, root, _lock };
        for (name, role) in [(FleetDir::OPERATOR, Role::Operator), (FleetDir::ISSUER, Role::TicketIssuer)] {
            if Enrolment::is_free(&authority.fleet, name) {
                authority
                    .issue(name, None, &dir.join(name), |root, key| root.certify(name, role, None, key))?
                    .finish()?;
            }
        }
        if !dir.join(TRUST_FILE).exists() {
            write_trust(&authority.fleet, &Trust::new(authority.root.key()))?;
        }
        if secret.is_none() {
            authority.register.keep_certificates(&authority.fleet);
        }
        authority.fleet.save()?;
        Ok(authority)
    }

    pub fn open(location: &Location) -> Result<Self, Failure> {
        FleetDir::load(&location.dir)?;
        let _lock = location.lock()?;
        // Read again: another command may have changed it while this one waited.
        let fleet = FleetDir::load(&location.dir)?;
        let key_path = location.root_key();
        if !key_path.exists() {
            let reason = "the root key is not here; name it with --root-key";
            return Err(FileError::at(&key_path)(reason).into());
        }
        let first = Credentials::read_certificate(&record(&fleet, FleetDir::OPERATOR))?;
        let root = Root::new(root_key::open(location)?, &fleet.name, first.cluster().replicas)
            .map_err(FileError::at(&location.dir.join(FleetDir::FILE)))?;
        if root.key() != fleet.root {
            return Err(FileError::at(&key_path)("this is the root key of another fleet").into());
        }
        // Certificates that disagreed about the number of seats would split the log's quorum.
        let (roster, seats) = super::rosters::latest(&fleet);
        let Some(root) = root.for_roster(roster, seats).ok().filter(|root| root.cluster() == first.cluster())
        else {
            let reason = "the fleet's name can't change after init, and only `log seats` changes its number of replicas";
            return Err(FileError::at(&location.dir.join(FleetDir::FILE))(reason).into());
        };
        let register = Register::open(location, &fleet);
        register.keep_certificates(&fleet);
        Ok(Self { register, fleet, root, _lock })
    }

    pub fn root(&self) -> &Root {
        &self.root
    }

    /// The fleet's `trust.json`, merged with every copy, that beside the root key included.
    pub fn trust(&self) -> Result<Trust, Failure> {
        let mut trust = read_trust(&self.fleet)?;
        self.register.merge_into(&mut trust);
        Ok(trust)
    }

    /// Makes a member's credentials, and a node's configuration, in `DIR/nodes/NAME`, which it returns. Given
    /// the member's own public `key`, it makes no private one.
    pub fn enroll(&mut self, name: &str, member: Member, key: Option<PublicKey>) -> Result<PathBuf, Failure> {
        key.map_or(Ok(()), |key| self.check_unused(name, key))?;
        let mut fleet = self.fleet.clone();
        let registrar = match &member {
            Member::Notary(at, _) | Member::Relay(at, _) => at.registrar.as_deref(),
            _ => None,
        };
        let (registrar, registrar_addr) = registrar.map(|name| self.registrar(name)).transpose()?.unzip();
        if let Member::Notary(at, _) | Member::Relay(at, _) | Member::Replica { placement: at, .. } = &member
            && !at.addr.is_empty()
        {
            fleet.regions.remove(&at.addr);
            fleet.regions.extend(at.region.clone().map(|region| (at.addr.clone(), region)));
        }
        let (role, seat, config) = match member {
            Member::Operator => (Role::Operator, None, None),
            Member::TicketIssuer => (Role::TicketIssuer, None, None),
            Member::Registrar(at) => {
                fleet.registrars.insert(name.to_owned(), address(&at.addr).map_err(Failure::usage)?);
                let mut config = RegistrarConfig::new(at.listen(), fleet.replicas.clone());
                config.http = at.http;
                (Role::Registrar, None, Some(config.to_toml()))
            }
            Member::Notary(at, bandwidth_mbit) => {
                let mut config = NotaryConfig::new(".", at.listen(), &at.addr, fleet.replicas.clone());
                config.region = at.region;
                config.bandwidth_mbit = bandwidth_mbit;
                config.http = at.http;
                config.web = at.web;
                config.registrar = registrar_addr;
                if !at.addr.is_empty() && !fleet.notaries.contains(&at.addr) {
                    fleet.notaries.push(at.addr);
                }
                (Role::Notary, None, Some(config.to_toml()))
            }
            Member::Relay(at, _) if at.addr.is_empty() && at.region.is_some() => {
                let why = "a relay's region goes by its address; put each leased one's under `regions` in fleet.toml";
                return Err(Failure::usage(why));
            }
            Member::Relay(at, servers) => {
                let mut config = RelayConfig::new(at.listen(), at.addr.clone(), fleet.replicas.clone());
                config.http = at.http;
                config.web = at.web;
                config.registrar = registrar_addr;
                servers.apply(&mut config)?;
                if !at.addr.is_empty() && !fleet.relays.contains(&at.addr) {
                    fleet.relays.push(at.addr);
                }
                (Role::Relay, None, Some(config.to_toml()))
            }
            Member::Replica { seat, placement: at } => {
                address(&at.addr).map_err(Failure::usage)?;
                if fleet
                    .replicas
                    .iter()
                    .position(|addr| *addr == at.addr)
                    .is_some_and(|s| s != usize::from(seat))
                {
                    return Err(Failure::usage(format!("another seat is already at {}", at.addr)));
                }
                match fleet.replicas.get_mut(usize::from(seat)) {
                    Some(addr) => addr.clone_from(&at.addr),
                    None => fleet.replicas.push(at.addr.clone()),
                }
                let mut config =
                    ReplicaConfig::new(".".into(), at.data_dir.clone(), at.listen(), fleet.replicas.clone());
                config.http = at.http;
                (Role::Replica, Some(seat), Some(config.to_toml()))
            }
        };
        if read_trust(&fleet)?.revocations().iter().any(|revocation| revocation.name == name) {
            return Err(name_taken(name));
        }
        let out = node_dir(fleet.path(), name);
        let enrolment = self.issue(name, key, &out, |root, key| match &registrar {
            Some(registrar) => root.certify_workload(name, role, registrar, key),
            None => root.certify(name, role, seat, key),
        })?;
        fleet.save()?;
        self.fleet = fleet;
        if let Some(config) = config {
            disk::write_text(&out.join(NODE_FILE), &config)?;
        }
        enrolment.finish()?;
        Ok(out)
    }

    /// Signs a revocation of every key called `name`, and adds them to `trust.json`. Says whether any was new.
    pub fn revoke(&self, name: &str, scope: Scope) -> Result<bool, Failure> {
        self.register.regain(&self.fleet, name)?;
        let mut trust = self.trust()?;
        let members = self.fleet.certificates(|member| member.name() == name);
        for seat in members.iter().filter_map(Certificate::seat) {
            for roster in 1..=trust.roster().number {
                self.register.regain(&self.fleet, &super::rosters::key_name(roster, seat))?;
            }
        }
        // A key that was retired may turn out to be stolen, and the log no longer lists its certificate.
        let revoked = trust.revocations().iter().filter(|it| it.name == name).map(|it| it.key);
        let keys = Vec::from_iter(members.iter().map(Certificate::key).chain(revoked));
        if keys.is_empty() {
            let message = match registrar_in(name) {
                Some(_) => format!("no key of {name} is known here. {}", unfinished::FETCH_KEYS),
                None => format!(
                    "no node called {name} was enrolled here; if one was, copy its identity.cert into DIR/certificates"
                ),
            };
            return Err(Failure::local("unknown_node", message));
        }
        let known = trust.revocations().len();
        // Each signature may cost the operator a PIN.
        let is_new = |key: &PublicKey| {
            !trust.revocations().iter().any(|it| (&*it.name, it.key, it.scope) == (name, *key, scope))
        };
        let signed = keys.into_iter().filter(is_new).map(|key| self.root.sign_revocation(name, key, scope));
        let signed = signed.collect::<Result<Vec<_>, _>>().map_err(unsigned)?;
        trust.add_revocations(signed).map_err(FileError::at(&self.fleet.path().join(TRUST_FILE)))?;
        unfinished::note(&self.fleet, [(name.to_owned(), scope)])?;
        write_trust(&self.fleet, &trust)?;
        Ok(trust.revocations().len() > known)
    }

    /// The certificate and the address of the registrar called `name`.
    fn registrar(&self, name: &str) -> Result<(Certificate, String), Failure> {
        let unknown =
            || Failure::local("unknown_node", format!("no registrar called {name} was enrolled here"));
        let addr = self.fleet.registrars.get(name).ok_or_else(unknown)?;
        let certificate = Credentials::read_certificate(&record(&self.fleet, name))?;
        read_trust(&self.fleet)?
            .check_standing(&certificate)
            .map_err(|error| Failure::local("revoked", error))?;
        Ok((certificate, addr.clone()))
    }

    /// A key in two seats would count twice towards a quorum, and a revoked one stays revoked.
    fn check_unused(&self, name: &str, key: PublicKey) -> Result<(), Failure> {
        let holders = self.fleet.certificates(|member| member.key() == key);
        let is_repeat = !holders.is_empty() && holders.iter().all(|member| member.name() == name);
        let is_known = !holders.is_empty() || self.register.has_certified(key) || key == self.root.key();
        if is_known && !is_repeat || self.trust()?.revocations().iter().any(|it| it.key == key) {
            return Err(Failure::local(
                "exists",
                "the fleet knows this public key already; each member needs a new one",
            ));
        }
        Ok(())
    }

    /// Has the root `certify` the `given` key or a new one, and writes the credentials to `out`.
    ///
    /// The record comes first, so that a crash never leaves a certificate that can't be revoked.
    fn issue(
        &self,
        name: &str,
        given: Option<PublicKey>,
        out: &Path,
        certify: impl Fn(&Root, PublicKey) -> Result<Certificate, blindnotary_trust::Error>,
    ) -> Result<Enrolment, Failure> {
        let certified = |secret: SecretKey| {
            certify(&self.root, given.unwrap_or(secret.public())).map(|it| (secret, it)).map_err(unsigned)
        };
        // A second key would leave a certificate that no host has, and a restore would wait for that host. But one key
        // mustn't get two seats or roles.
        let earlier = Credentials::read_certificate(&record(&self.fleet, name)).ok();
        let repeated = Enrolment::unfinished_key(&self.fleet, name).map(certified).transpose()?;
        let repeated = repeated.filter(|(_, certificate)| Some(certificate) == earlier.as_ref());
        let (secret, certificate) = repeated.map_or_else(|| certified(SecretKey::generate()), Ok)?;
        if !Enrolment::is_free(&self.fleet, name) {
            return Err(name_taken(name));
        }
        let enrolment = Enrolment::begin(&self.fleet, &certificate, given.is_none().then_some(&secret), out)?;
        Credentials::write_certificate(&record(&self.fleet, name), &certificate)?;
        if given.is_none() {
            disk::write_key(&out.join(Credentials::KEY_FILE), &secret)?;
        }
        Credentials::write_certificate(&out.join(Credentials::CERTIFICATE_FILE), &certificate)?;
        Ok(enrolment)
    }
}

/// Checks that a key which a command holds can be a new fleet's root.
fn check_outside(location: &Location, root: &Root) -> Result<(), Failure> {
    let fleet = FleetDir::new(&location.dir, String::new(), root.key(), Vec::new());
    if Register::open(location, &fleet).exists() {
        return Err(Failure::local(
            "exists",
            "this root key has a fleet already, and two must never share one",
        ));
    }
    // The log takes a repeated revocation for the same one only if its bytes are.
    let nobody = SecretKey::generate().public();
    let probe = || root.sign_revocation("nobody", nobody, Scope::Retired).map_err(unsigned);
    if probe()? != probe()? {
        let why = "the root key's command signs one message in two ways; it must sign as RFC 8032 does";
        return Err(Failure::local("root_signer", why));
    }
    Ok(())
}

impl Placement {
    fn listen(&self) -> SocketAddr {
        let port = Endpoint::parse(&self.addr).map_or(0, |endpoint| endpoint.port);
        let any =
            if self.addr.contains('[') { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        self.listen.unwrap_or(SocketAddr::new(any, port))
    }
}

fn name_taken(name: &str) -> Failure {
    Failure::local("exists", format!("{name} is already enrolled; a replacement needs a new name"))
}

/// The folder in which a node is enrolled.
pub fn node_dir(dir: &Path, name: &str) -> PathBuf {
    dir.join("nodes").join(name)
}

/// Reads the fleet's `trust.json`, merged with the copies that were kept. The file itself may be from a backup, or from
/// the root key's machine, and so lack what lenders have been given.
pub fn read_trust(fleet: &FleetDir) -> Result<Trust, Failure> {
    let path = fleet.path().join(TRUST_FILE);
    let mut trust = load_trust(&path)?;
    if trust.root() != fleet.root {
        return Err(FileError::at(&path)("this is the trust file of another fleet").into());
    }
    merge_copy(&mut trust, &fleet.path().join(PUBLISHED_FILE));
    Register::of_user(fleet).merge_into(&mut trust);
    Ok(trust)
}

/// A copy that can't be read mustn't hold up a revocation.
pub(super) fn merge_copy(trust: &mut Trust, path: &Path) {
    if let Ok(copy) = load_trust(path) {
        trust.merge(&copy).ok();
    }
}

/// Gives `trust.json` whatever only its copies have. That needs no log, and so doesn't date it anew.
pub fn mend_trust(fleet: &FleetDir, register: &Register) -> Result<Trust, Failure> {
    let mut trust = read_trust(fleet)?;
    register.merge_into(&mut trust);
    store_trust(fleet, &trust)?;
    Ok(trust)
}

/// Reads a trust file.
pub fn load_trust(path: &Path) -> Result<Trust, Failure> {
    Ok(Trust::from_json(&files::read_text(path, Trust::MAX_LEN)?).map_err(FileError::at(path))?)
}

/// Writes the fleet's `trust.json`, dated now. `trust` must have grown from [`read_trust`], under the folder's lock.
pub fn write_trust(fleet: &FleetDir, trust: &Trust) -> Result<(), Failure> {
    store_trust(fleet, &trust.clone().issued_at(crate::now().as_millis() as u64))
}

/// The copy comes first, so after a crash it has all that a lender can have been given.
fn store_trust(fleet: &FleetDir, trust: &Trust) -> Result<(), Failure> {
    let [path, copy] = [TRUST_FILE, PUBLISHED_FILE].map(|name| fleet.path().join(name));
    let text = trust.to_json();
    if text.len() > Trust::MAX_LEN {
        return Err(FileError::at(&path)("it has no room for more revocations").into());
    }
    // What the file has and the copy lacks was signed on another machine.
    let revocations = |path: &Path| load_trust(path).map(|it| it.revocations().to_vec()).unwrap_or_default();
    let known: HashSet<Revocation> = revocations(&copy).into_iter().collect();
    let carried = revocations(&path).into_iter().filter(|it| !known.contains(it));
    unfinished::carry(fleet, carried)?;
    disk::write_text(&copy, &text)?;
    Ok(disk::write_text(&path, &text)?)
}

/// Parses an argument that others will dial.
pub fn address(text: &str) -> Result<String, String> {
    blindnotary_net::check_address(text).map(|()| text.to_owned())
}

/// Parses the address of a notary or a relay, which may be a URL.
pub fn endpoint(text: &str) -> Result<String, String> {
    Endpoint::parse(text).map(|_| text.to_owned())
}

/// Parses the name of a region.
pub fn region(text: &str) -> Result<String, String> {
    blindnotary_net::check_region(text).map(|()| text.to_owned())
}

/// Where the certificate of the member called `name` is kept.
pub fn record(fleet: &FleetDir, name: &str) -> PathBuf {
    fleet.path().join(FleetDir::CERTIFICATES).join(format!("{name}.cert"))
}

/// Keeps a certificate that the log has shown, unless the folder has it. It must be verified, since it names its file.
pub fn recover_record(fleet: &FleetDir, certificate: &Certificate) -> Result<(), FileError> {
    let name = certificate.name();
    let mut path = record(fleet, name);
    if path.exists() {
        if Credentials::read_certificate(&path).is_ok_and(|kept| kept == *certificate) {
            return Ok(());
        }
        path = record(fleet, &format!("{name}+{}", certificate.node_id()));
    }
    Credentials::write_certificate(&path, certificate)
}
