//! What `notary` and `relay` share when many processes start from one settings file.

use std::net::SocketAddr;
use std::path::Path;

use blindnotary_net::Credentials;
use blindnotary_net::lease::Lessee;
use blindnotary_trust::Role;

use crate::deploy::authority::endpoint;
use crate::failure::Failure;

/// The settings that differ between processes.
#[derive(clap::Args)]
pub struct OwnArgs {
    /// This process's own name, if its settings name a registrar
    #[arg(long, env = "BLINDNOTARY_NAME")]
    name: Option<String>,
    /// What others dial to reach this process, in place of the settings' `advertise`
    #[arg(long, env = "BLINDNOTARY_ADVERTISE", value_name = "ADDR", value_parser = endpoint)]
    advertise: Option<String>,
}

impl OwnArgs {
    /// Puts the flag's address in place of the settings'.
    pub fn place(&self, advertise: &mut String, listen: SocketAddr) -> Result<(), Failure> {
        if let Some(own) = &self.advertise {
            own.clone_into(advertise);
        }
        if advertise.is_empty() {
            return Err(Failure::usage(format!(
                "give --advertise, the address at which others reach {listen}"
            )));
        }
        Ok(())
    }

    /// Waits for a first lease as `role`, if the settings name a registrar.
    pub async fn join(
        &self,
        credentials: &Path,
        registrar: Option<&str>,
        role: Role,
    ) -> Result<Option<Lessee>, Failure> {
        let (registrar, name) = match (registrar, &self.name) {
            (None, None) => return Ok(None),
            (Some(registrar), Some(name)) => (registrar, name),
            (Some(_), None) => return Err(Failure::usage("these settings name a registrar, so give --name")),
            (None, Some(_)) => return Err(Failure::usage("--name needs settings that name a registrar")),
        };
        let workload = Credentials::load(credentials, Role::Workload)
            .map_err(|error| Failure::local("config", error))?;
        if workload.certificate().workload_role() != Some(role) {
            let message = format!("the credential {} is not for a {role}", workload.certificate().name());
            return Err(Failure::local("config", message));
        }
        let lessee = Lessee::join(&workload, registrar, name).await;
        lessee.map(Some).map_err(|error| Failure::local("no_lease", error))
    }
}
