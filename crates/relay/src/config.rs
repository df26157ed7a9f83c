//! An enrolled relay's settings file.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use blindnotary_net::web::WebSettings;
use blindnotary_net::{Endpoint, FileError, Scheme, check_address, check_replicas, disk};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;

/// The contents of a relay's `node.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    version: u32,
    /// The file that these settings came from, whose list of servers is read again while the relay runs.
    #[serde(skip)]
    pub(crate) source: Option<PathBuf>,
    /// The folder with the relay's identity.
    pub credentials: PathBuf,
    /// A registrar's `HOST:PORT`. With it, `credentials` is a workload's, and each process leases an identity of its own.
    pub registrar: Option<String>,
    /// Where browsers and operators connect.
    pub listen: SocketAddr,
    /// The `wss://` URL that others are told to dial. Settings that processes share leave it empty.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub advertise: String,
    /// The log's replicas, as `HOST:PORT`.
    pub replicas: Vec<String>,
    /// Where to serve metrics, health and readiness. Off if absent.
    pub http: Option<SocketAddr>,
    /// The servers that browsers may reach, as `HOST:PORT` or `*.HOST:PORT`.
    #[serde(default)]
    pub allow: Vec<String>,
    /// Connections at once. By default 4,096.
    pub max_connections: Option<NonZeroU32>,
    /// Connections at once with one tenant's tickets. By default half of all.
    pub max_per_tenant: Option<NonZeroU32>,
    /// Addresses at which to dial allowed servers, in place of those that their names give.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub resolve: BTreeMap<String, Vec<IpAddr>>,
    /// The certificate for `wss://`, and the proxies in front.
    #[serde(default, skip_serializing_if = "WebSettings::is_empty")]
    pub web: WebSettings,
}

impl RelayConfig {
    /// Settings with every default, which allow no server.
    pub fn new(listen: SocketAddr, advertise: String, replicas: Vec<String>) -> Self {
        Self {
            version: VERSION,
            source: None,
            credentials: ".".into(),
            registrar: None,
            listen,
            advertise,
            replicas,
            http: None,
            allow: Vec::new(),
            max_connections: None,
            max_per_tenant: None,
            resolve: BTreeMap::new(),
            web: WebSettings::default(),
        }
    }

    /// Reads a settings file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let config: Self = disk::read_toml(path, VERSION)?;
        config.check().map_err(FileError::at(path))?;
        let dir = disk::parent(path);
        Ok(Self {
            source: Some(path.into()),
            credentials: dir.join(&config.credentials),
            web: config.web.under(dir),
            ..config
        })
    }

    /// The text of a settings file.
    ///
    /// # Panics
    /// If a path isn't Unicode.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("paths are Unicode")
    }

    /// Names the first mistake.
    pub fn check(&self) -> Result<(), String> {
        check_replicas(&self.replicas)?;
        self.registrar.as_deref().map_or(Ok(()), check_address)?;
        let has_address = self.registrar.is_none() || !self.advertise.is_empty();
        if has_address && Endpoint::parse(&self.advertise)?.scheme == Scheme::Tcp {
            return Err(format!("a relay's address is a URL, such as wss://{}", self.advertise));
        }
        self.allow
            .iter()
            .try_for_each(|address| check_address(address.strip_prefix("*.").unwrap_or(address)))?;
        match self.resolve.keys().find(|server| !self.allow.contains(server)) {
            Some(server) => Err(format!("resolve names {server}, but allow doesn't")),
            None => Ok(()),
        }
    }
}
