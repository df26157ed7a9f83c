//! Writes the TypeScript types of the report and of the options into the folder that is its argument.

use blindnotary_proof::{Choices, DiscloseOptions, Report, VerifyOptions};
use ts_rs::{Config, TS};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = std::env::args().nth(1).ok_or("give a folder")?;
    let config =
        Config::new().with_out_dir(folder).with_large_int("number").with_import_extension(Some("js"));
    for export in
        [Report::export_all, VerifyOptions::export_all, DiscloseOptions::export_all, Choices::export_all]
    {
        export(&config)?;
    }
    Ok(())
}
