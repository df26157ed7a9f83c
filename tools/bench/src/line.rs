//! How one borrower is connected to the fleet and the bank.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use testbed::link::{Internet, Link, PacketLink};
use tokio::time::Instant;

use crate::args::Args;
use crate::borrower::Arrival;
use crate::stage::{Stage, resolve};

pub enum Line {
    Direct,
    /// A link of bytes, with no slow start and no loss.
    Ideal(Link),
    /// A link between two of the kernel's TCP stacks.
    Packets(PacketLink),
}

/// Moves this program to a network of its own, if any link carries packets.
pub fn open_internet(args: &Args) -> Result<Option<Internet>> {
    if !args.links.iter().filter_map(|link| link.value.0).any(|shape| shape.loss_percent.is_some()) {
        ensure!(args.initcwnd.is_none(), "--initcwnd needs a link with tcp");
        return Ok(None);
    }
    ensure!(
        args.configs.is_empty() && args.bank.is_none(),
        "a link with tcp reaches no running fleet or bank"
    );
    Internet::enter().map(Some).context("a link with tcp needs root on Linux, and `ip`")
}

impl Line {
    /// The borrower arrives later by the time that laying the line takes.
    pub async fn open(stage: &Arc<Stage>, arrival: &mut Arrival) -> Result<Self> {
        let Some(shape) = arrival.work.path.0 else { return Ok(Self::Direct) };
        if shape.loss_percent.is_none() {
            return Ok(Self::Ideal(Link::new(shape)));
        }
        let began = Instant::now();
        let distances = (stage.notary_regions.keys())
            .map(|address| Ok((resolve(address)?.port(), stage.distance(arrival.region.as_deref(), address))))
            .chain([Ok((stage.bank(arrival.work.end).port(), stage.args.bank_distance))])
            .collect::<Result<_>>()?;
        let stage = stage.clone();
        let lay = move || stage.internet.as_ref().expect("a link has asked for it").link(shape, distances);
        let link = tokio::task::spawn_blocking(lay).await??;
        arrival.due += began.elapsed();
        Ok(Self::Packets(link))
    }
}
