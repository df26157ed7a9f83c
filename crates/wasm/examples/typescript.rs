//! Writes the npm package's TypeScript types into the folder that is its argument.

// The library is only a WebAssembly module, which nothing can link.
#[path = "../src/shapes.rs"]
#[expect(dead_code, reason = "only the types are wanted")]
mod shapes;

use blindnotary_client::{Progress, Secrets};
use blindnotary_flow as flow;
use blindnotary_proof::{Choices, DiscloseOptions, VerifyOptions};
use strum::VariantNames;
use ts_rs::{Config, TS};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = std::env::args().nth(1).ok_or("give a folder")?;
    let config =
        Config::new().with_out_dir(&folder).with_large_int("number").with_import_extension(Some("js"));
    let exports = [
        Choices::export_all,
        DiscloseOptions::export_all,
        Secrets::export_all,
        VerifyOptions::export_all,
        flow::Action::export_all,
        flow::Ask::export_all,
        flow::Event::export_all,
        flow::Start::export_all,
        shapes::AskOptions::export_all,
        shapes::FailureFacts::export_all,
        shapes::ProofFacts::export_all,
        shapes::Taken::export_all,
        shapes::Template::export_all,
        shapes::TrustFile::export_all,
    ];
    exports.iter().try_for_each(|export| export(&config))?;
    let lifetime = format!(
        "/** A count of lost sessions is kept for this long. */\nexport const COUNT_LIFETIME_MS = {};\n",
        flow::COUNT_LIFETIME_MS
    );
    std::fs::write(format!("{folder}/limits.ts"), lifetime)?;
    let steps = Progress::VARIANTS.join("\" | \"");
    Ok(std::fs::write(format!("{folder}/Step.ts"), format!("export type Step = \"{steps}\";\n"))?)
}
