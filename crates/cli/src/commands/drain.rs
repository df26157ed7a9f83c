//! `blindnotary drain`

use blindnotary_trust::Role;

use crate::failure::{Failure, Party};
use crate::operator::{FleetArgs, command_failed};
use crate::output::Output;

/// Let a notary or a relay finish its sessions and exit
///
/// It refuses new borrowers, who go to other nodes. The command returns once the last session has
/// ended, a notary's signing key is retired and the port is free.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: FleetArgs,
    /// The node's name, as `status` shows it, or its address
    node: String,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    crate::block_on(async {
        let desk = args.fleet.open()?;
        let wanted = &args.node;
        // A name has no colon.
        let by_address = wanted.contains(':');
        let (mut role, addr) = if by_address {
            (if desk.dir.relays.contains(wanted) { Role::Relay } else { Role::Notary }, wanted.clone())
        } else {
            match desk.survey().await?.called(wanted)[..] {
                [(role, addr)] => (role, addr.to_owned()),
                [] => {
                    let message = format!("no live notary or relay is called {wanted}");
                    return Err(Failure::local("unknown_notary", message));
                }
                _ => {
                    return Err(Failure::usage(format!(
                        "several live nodes are called {wanted}; give an address"
                    )));
                }
            }
        };
        let mut console = desk.operator.dial(&addr, role).await;
        // fleet.toml needn't list it.
        if console.is_err()
            && by_address
            && role == Role::Notary
            && let Ok(relay) = desk.operator.dial(&addr, Role::Relay).await
        {
            (role, console) = (Role::Relay, Ok(relay));
        }
        let console = console.map_err(|error| command_failed(role, wanted, &error))?;
        let name = console.name().to_owned();
        if !by_address && name != *wanted {
            let message = format!("{wanted} advertises {addr}, but {name} answers there");
            return Err(Failure::new("wrong_notary", Party::Notary, message));
        }
        output.note(format_args!("Waiting for the sessions of {name} to finish."));
        console.drain().await.map_err(|error| command_failed(role, &name, &error))?;
        output.result(&serde_json::json!({ "drained": name }), format_args!("{name} has drained."))
    })
}
