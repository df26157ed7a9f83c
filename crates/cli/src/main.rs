//! The `blindnotary` command.

mod amendments;
mod budget_file;
mod commands;
mod curl;
mod deploy;
mod disclosure;
mod expected;
mod expiry;
mod failure;
mod files;
mod heap;
mod interrupt;
mod joining;
mod memory;
mod operator;
mod output;
mod resolve;
mod scheduling;
mod service;
mod set_aside;
mod tether;
mod usage;
mod utc;
mod verifier;

use std::{
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use clap::Parser;

use crate::{failure::Failure, output::Output};

/// Prove that a web page came from a given server, through a notary that never sees it.
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// Print the result, or the failure, as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) => return usage::report(error),
    };
    match cli.command {
        commands::Command::Notary(_) => heap::share(),
        commands::Command::Prove(_) => heap::keep_little(),
        _ => {}
    }
    tether::watch();
    let output = Output::new(cli.json);
    let is_node = matches!(
        cli.command,
        commands::Command::Notary(_) | commands::Command::Relay(_) | commands::Command::Replica(_)
    );
    match cli.command.run(&output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => {
            if is_node {
                service::exit_regardless(&failure);
            }
            output.fail(&failure)
        }
    }
}

/// Runs a command's future on a multi-threaded runtime.
fn block_on<T>(work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    block_on_with(&mut tokio::runtime::Builder::new_multi_thread(), work)
}

/// Runs a command's future on the runtime that `builder` describes.
fn block_on_with<T>(
    builder: &mut tokio::runtime::Builder,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let runtime = builder
        .enable_all()
        .build()
        .map_err(|error| Failure::local("runtime", format!("can't start threads: {error}")))?;
    let result = runtime.block_on(work);
    // A name lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    result
}

/// This machine's time, since 1970.
fn now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
