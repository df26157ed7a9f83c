//! Whole logs on real sockets and disks. Set `BLINDNOTARY_LOG=blindnotary=info` to see what the replicas do.

mod appends;
mod backup;
mod clones;
mod damage;
mod failover;
mod forgotten;
mod grey;
mod harness;
mod histories;
mod leases;
mod limits;
mod losses;
mod memory;
mod monitor;
mod open_epochs;
mod origins;
mod peers;
mod polls;
mod recovery;
mod remembered;
mod repair;
mod restore;
mod rollbacks;
mod unsigned;
mod witnesses;
