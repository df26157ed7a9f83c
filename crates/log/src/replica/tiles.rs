//! The log over HTTP, in the C2SP tlog-tiles layout.

use std::{io, sync::Arc};

use axum::{
    Router,
    extract::{Path, State as Shared},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use blindnotary_log_client::protocol::status::Signed;
use serde::Deserialize;

use super::core::Core;
use crate::store::{ledger::Ledger, tree::Node};

/// A tile spans 8 levels of the tree, so a full one is 256 hashes wide.
const HEIGHT: u8 = 8;
const FULL: u64 = 1 << HEIGHT;

pub(super) fn routes() -> Router<Arc<Core>> {
    let tree = Router::new().route("/checkpoint", get(checkpoint)).route("/tile/{*path}", get(tile));
    tree.clone().nest("/epoch/{tree}", tree)
}

/// The parts of a request's path.
#[derive(Deserialize)]
struct Address {
    /// The log's first tree has no name.
    tree: Option<String>,
    #[serde(default)]
    path: String,
}

/// The latest checkpoint, if it is of the `tree` that was asked for. A tile is cached for good, so each tree has
/// addresses of its own, and a replica serves only its own tree's.
fn shown_checkpoint(core: &Core, tree: Option<String>) -> Result<Arc<Signed>, (StatusCode, String)> {
    // Checkpoints aren't stored, so the first that a replica hears after a start may be older than one that it has shown.
    let is_recent =
        |signed: &Arc<Signed>| core.caught_up.get().is_some_and(|&size| signed.checkpoint.size >= size);
    let signed = core.checkpoints.latest.borrow().clone().filter(is_recent);
    let signed = signed.ok_or((StatusCode::SERVICE_UNAVAILABLE, String::new()))?;
    let prefix = signed.cosignatures.origin.prefix();
    if prefix.strip_prefix("/epoch/") != tree.as_deref() {
        let advice = format!("that is not the log's tree; its checkpoint and tiles are under {prefix}/\n");
        return Err((StatusCode::NOT_FOUND, advice));
    }
    Ok(signed)
}

fn refuse((status, advice): (StatusCode, String)) -> Response {
    (status, [(header::CACHE_CONTROL, "no-store")], advice).into_response()
}

async fn checkpoint(Shared(core): Shared<Arc<Core>>, Path(address): Path<Address>) -> Response {
    let signed = match shown_checkpoint(&core, address.tree) {
        Ok(signed) => signed,
        Err(why) => return refuse(why),
    };
    let note = signed.checkpoint.to_note(core.credentials.certificate().cluster(), &signed.cosignatures);
    ([(header::CACHE_CONTROL, "no-cache")], note).into_response()
}

async fn tile(Shared(core): Shared<Arc<Core>>, Path(Address { tree, path }): Path<Address>) -> Response {
    let signed = match shown_checkpoint(&core, tree) {
        Ok(signed) => signed,
        Err(why) => return refuse(why),
    };
    // A tile is cached for good, so it holds only what a quorum has signed.
    let Some(tile) = Tile::parse(&path).filter(|tile| tile.exists_in(signed.checkpoint.size)) else {
        return refuse((StatusCode::NOT_FOUND, String::new()));
    };
    match core.read(move |ledger| tile.read(ledger)).await {
        Ok(bytes) => {
            ([(header::CACHE_CONTROL, "public, max-age=31536000, immutable")], bytes).into_response()
        }
        Err(_) => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}

#[derive(Clone, Copy)]
struct Tile {
    /// The tree level of its hashes, or `None` for a bundle of entries.
    level: Option<u8>,
    first: u64,
    width: u64,
}

impl Tile {
    /// Reads `LEVEL/NUMBER[.p/WIDTH]` or `entries/NUMBER[.p/WIDTH]`, in its one spelling.
    fn parse(path: &str) -> Option<Self> {
        let (kind, rest) = path.split_once('/')?;
        let (digits, width) =
            rest.split_once(".p/").map_or((rest, Ok(FULL)), |(digits, width)| (digits, width.parse()));
        let number = digits.replace(['x', '/'], "").parse::<u64>().ok()?;
        let width = width.ok()?;
        let tier = if kind == "entries" {
            None
        } else {
            Some(kind.parse::<u8>().ok().filter(|&tier| tier < 64 / HEIGHT)?)
        };
        // The library's own parser panics on some paths, so it only spells this tile again.
        (1..=FULL).contains(&width).then_some(())?;
        let spelled =
            tlog_tiles::Tile::new(HEIGHT, tier.unwrap_or(0), number, width as u32, tier.is_none()).path();
        (spelled.replace("data", "entries") == format!("tile/{HEIGHT}/{path}")).then_some(())?;
        Some(Self { level: tier.map(|tier| tier * HEIGHT), first: number.checked_mul(FULL)?, width })
    }

    fn exists_in(&self, size: u64) -> bool {
        self.first.checked_add(self.width).is_some_and(|end| end <= size >> self.level.unwrap_or(0))
    }

    fn read(&self, ledger: &Ledger) -> io::Result<Vec<u8>> {
        let range = self.first..self.first + self.width;
        Ok(match self.level {
            None => ledger.leaves(range)?.bytes().to_vec(),
            Some(0) => {
                ledger.leaves(range)?.iter().flat_map(|leaf| tlog_tiles::record_hash(leaf).0).collect()
            }
            Some(level) => range
                .map(|number| ledger.node(Node { level, number }))
                .collect::<io::Result<Vec<_>>>()?
                .concat(),
        })
    }
}
