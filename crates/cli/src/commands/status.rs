//! `blindnotary status`

use std::fmt::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

use blindnotary_net::http;
use blindnotary_notary::status::{self, Expected, Overview};

use crate::failure::Failure;
use crate::operator::{Desk, FleetArgs};
use crate::output::{Output, escape};
use crate::service;

/// Show the log's margin, what needs attention, and each node's load, waits and release
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: FleetArgs,
    /// Serve the same as a web page, until stopped. Without ADDR, on a free loopback port
    #[arg(long, value_name = "ADDR", num_args = 0..=1, default_missing_value = "127.0.0.1:0")]
    serve: Option<SocketAddr>,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    crate::block_on(async {
        let desk = args.fleet.open()?;
        if let Some(addr) = args.serve {
            return serve(desk, args.fleet.dir, addr, output).await;
        }
        let fleet = desk.survey().await?;
        output.result(&fleet, describe(&fleet).trim_end())
    })
}

async fn serve(desk: Desk, dir: PathBuf, addr: SocketAddr, output: &Output) -> Result<(), Failure> {
    let (listener, addr) = service::listen(addr)?;
    let url = format!("http://{addr}/");
    let stop = service::terminated();
    output.result(&serde_json::json!({ "url": url }), &url)?;
    tokio::select! {
        () = http::serve(listener, status::page(desk.log.clone(), desk.dir.name.clone(), Expected::Enrolled(dir))) => {}
        () = stop => {}
    }
    Ok(())
}

fn describe(fleet: &Overview) -> String {
    let sentences = [fleet.headline()].into_iter().chain(fleet.problems());
    let mut parts = vec![
        sentences.map(|sentence| escape(&sentence) + "\n").collect(),
        table(fleet.totals().into_iter().map(|(name, value)| vec![name.to_owned(), value])),
    ];
    for nodes in fleet.tables() {
        let headings = nodes.headings.iter().map(|&heading| heading.to_owned()).collect();
        parts.push(table([headings].into_iter().chain(nodes.rows.into_iter().map(|row| row.cells))));
    }
    parts.join("\n")
}

fn table(rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<Vec<_>> = rows.map(|row| row.iter().map(|cell| escape(cell)).collect()).collect();
    let width = |column| rows.iter().filter_map(|row: &Vec<String>| row.get(column).map(String::len)).max();
    let widths: Vec<_> = (0..).map_while(width).collect();
    let mut text = String::new();
    for row in &rows {
        let line: String = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        let _ = writeln!(text, "{}", line.trim_end());
    }
    text
}
