//! One module for each command. Each has an `Args` and a `run(args, output)`.

// Borrowing
#[cfg(feature = "demo")]
mod demo;
mod prove;
mod relay;

// Proofs
mod disclose;
mod template;
pub mod verify;

// Servers
mod probe;

// Deployment
mod cluster;
mod enroll;
mod init;
mod registrar;
mod restore;
mod revoke;
mod ticket;

// Notaries
mod drain;
mod keys;
mod notary;
mod status;
mod trace;

// The log
mod log;
mod replica;

use crate::{failure::Failure, output::Output};

macro_rules! commands {
    ($($(#[$only:meta])* $variant:ident => $module:ident,)*) => {
        /// A command's help text is the documentation of its `Args`.
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant)]
        pub enum Command {
            $($(#[$only])* $variant($module::Args),)*
        }

        impl Command {
            pub fn run(self, output: &Output) -> Result<(), Failure> {
                match self {
                    $($(#[$only])* Self::$variant(args) => $module::run(args, output),)*
                }
            }
        }
    };
}

commands! {
    // Borrowing
    #[cfg(feature = "demo")]
    Demo => demo,
    Prove => prove,
    Relay => relay,

    // Proofs
    Disclose => disclose,
    Template => template,
    Verify => verify,

    // Servers
    Probe => probe,

    // Deployment
    Cluster => cluster,
    Init => init,
    Enroll => enroll,
    Registrar => registrar,
    Ticket => ticket,
    Revoke => revoke,
    Restore => restore,

    // Notaries
    Notary => notary,
    Status => status,
    Drain => drain,
    Keys => keys,
    Trace => trace,

    // The log
    Replica => replica,
    Log => log,
}
