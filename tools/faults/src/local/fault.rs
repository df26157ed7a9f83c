//! The faults, their names, and the decks that a run deals them from.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::load::Point;

/// Whom a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// A notary: for an aimed crash, the session's own.
    Notary,
    /// The log's leader.
    Leader,
    /// Another replica.
    Follower,
    /// As many replicas as the log can spare, the leader among them.
    Minority,
    /// One replica more than that, and not the leader.
    Majority,
    /// Every replica but the leader.
    Followers,
    /// Every node.
    All,
}

/// Which of a victim's traffic a partition stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// All of it.
    Both,
    /// What it sends.
    Outward,
    /// What it is sent.
    Inward,
    /// That with the other replicas. Borrowers and notaries still reach it.
    Log,
}

/// What a replica comes back with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// An empty folder.
    Empty,
    /// An earlier copy of its folder.
    Old,
}

/// Something done to a running fleet, and then undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// One that is plain to see.
    Plain(Plain),
    /// One that isn't.
    Grey(Grey),
    /// One between borrowers and the nodes that they use.
    Reach(Reach),
    /// A notary gets SIGKILL once a request with a PIN has left.
    KillWithPin,
    /// Every replica's disk is destroyed, and the log is restored from its archive and the borrowers' proofs.
    LoseEveryDisk,
    /// The notaries go back to the previous release and forward again, while borrowers of both keep coming.
    UpgradeNotaries,
    /// The fleet begins on the previous release, and is upgraded one node at a time.
    Upgrade,
}

/// A fault that leaves a replica running, and answering its health checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Grey {
    /// A follower is 150 ms away during a flood, and then every receipt needs it.
    FarFollower,
    /// The same with a follower whose syncs take 200 ms.
    SlowDiskFollower,
    /// The leader is 150 ms away, until it hands over.
    FarLeader,
    /// What the leader sends reaches only the other replicas.
    UnheardLeader,
    /// The leader's requests to cosign are lost.
    UnsignedLeader,
    /// Each replica has 100 idle connections, and the log is audited.
    IdleConnections,
    /// A file or a folder of a replica's is deleted.
    LostFile,
    /// A bit in one of its files is flipped.
    FlippedBit,
    /// Most replicas' clocks jump ahead for a while, and the operator resets log time.
    ClockJump,
}

/// A fault that puts notaries or relays out of borrowers' reach, wholly or nearly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Reach {
    /// Every node of the leader's region is cut off.
    LoseRegion,
    /// The notaries' links are their only limit, and a burst comes: once with no rate stated, and once with one ten times too high.
    FullLinks,
    /// A notary's link falls to 2 Mbit/s.
    SlowNotary,
    /// A relay's link does.
    SlowRelay,
    /// A relay gets SIGSTOP.
    PauseRelay,
    /// A relay gets SIGKILL.
    KillRelay,
}

impl Fault {
    /// Every fault but the upgrades, which need a second program.
    pub fn all() -> Vec<Self> {
        let grey = Grey::value_variants().iter().copied().map(Self::Grey);
        let reach = Reach::value_variants().iter().copied().map(Self::Reach);
        Plain::all()
            .into_iter()
            .map(Self::Plain)
            .chain(grey)
            .chain(reach)
            .chain([Self::KillWithPin, Self::LoseEveryDisk])
            .collect()
    }

    /// One fault of each sort, with victims drawn by `rng`.
    pub fn sample(rng: &mut impl Rng) -> Vec<Self> {
        let grey = [Grey::UnheardLeader, Grey::UnsignedLeader, Grey::LostFile].map(Self::Grey);
        Plain::sample(rng)
            .into_iter()
            .map(Self::Plain)
            .chain(grey)
            .chain([Self::KillWithPin, Self::LoseEveryDisk])
            .collect()
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Plain(fault) => fault.fmt(f),
            Self::Grey(fault) => f.pad(fault.to_possible_value().ok_or(fmt::Error)?.get_name()),
            Self::Reach(fault) => f.pad(fault.to_possible_value().ok_or(fmt::Error)?.get_name()),
            Self::KillWithPin => f.pad("kill-notary-with-pin"),
            Self::LoseEveryDisk => f.pad("lose-every-disk"),
            Self::UpgradeNotaries => f.pad("upgrade-notaries"),
            Self::Upgrade => f.pad("upgrade"),
        }
    }
}

/// A fault that stops nodes or their traffic, or changes their keys, disks or clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plain {
    /// SIGKILL.
    Kill(Victim),
    /// SIGTERM.
    Stop(Victim),
    /// SIGSTOP.
    Pause(Victim),
    /// A partition.
    Partition(Victim, Cut),
    /// SIGKILL, and another disk. When all are killed, only one disk changes.
    Swap(Victim, Disk),
    /// A replica forgets entries that a bare quorum held, and then meets only those who never had them.
    Amnesia(Disk),
    /// A restart with a clock that is hours or years off.
    Skew(Victim),
    /// A replica's seat goes to a new key, and the old key is revoked.
    Replace,
    /// Every replica is killed, and the log is restored from the folder that goes furthest.
    Restore,
    /// `keys rotate`.
    Rotate,
    /// Five times as many borrowers as there is room for.
    Crowd,
    /// SIGKILL while one of a session's messages is held back.
    CrashAt(Victim, Point),
    /// SIGKILL in the milliseconds after it is let through, while the notary is appending.
    CrashAfter(Victim, Point),
    /// The notary is paused while the message is held back. Like a power cut, that closes no connection.
    PauseAt(Point),
    /// A quorum of replicas is paused, and then the message is let through.
    FreezeAt(Point),
    /// The same at the commitment, for longer than a notary waits for a receipt.
    Halt,
    /// A notary is cut off from the log for that long.
    Strand,
    /// Kills, pauses, partitions and one replica's disk changes, at random and without time to recover.
    Storm,
}

impl Plain {
    /// Every fault.
    fn all() -> Vec<Self> {
        use {Cut::*, Plain::*, Point::*, Victim::*};
        let mut all = vec![Replace, Rotate, Crowd, FreezeAt(Commit), FreezeAt(Proof), Halt, Strand, Storm];
        all.extend([Notary, Leader, Follower, Minority, Majority, Followers, All].map(Kill));
        all.extend([Notary, Leader].map(Stop));
        all.extend([Commit, Proof].map(PauseAt));
        all.extend([Notary, Leader, Minority, All].map(Pause));
        all.extend([Notary, Leader, Follower].map(Skew));
        for victim in [Notary, Leader, Follower] {
            all.extend([Both, Outward, Inward, Log].map(|cut| Partition(victim, cut)));
        }
        all.extend([Both, Log].map(|cut| Partition(Minority, cut)));
        for disk in [Disk::Empty, Disk::Old] {
            all.extend([Leader, Follower, Minority, All].map(|victim| Swap(victim, disk)));
            all.push(Amnesia(disk));
        }
        for victim in [Notary, Leader, All] {
            all.extend([Handshake, Commit, Release, Proof, Reply].map(|point| CrashAt(victim, point)));
            all.extend([Commit, Proof].map(|point| CrashAfter(victim, point)));
        }
        all.push(Restore);
        all
    }

    /// One fault of each sort and a crash at each step from the commitment on, with victims drawn by `rng`.
    fn sample(rng: &mut impl Rng) -> Vec<Self> {
        use {Plain::*, Point::*};
        let sorts: [fn(&Self) -> bool; 11] = [
            |fault| matches!(fault, Kill(Victim::All)),
            |fault| matches!(fault, Kill(Victim::Majority | Victim::Followers)),
            |fault| matches!(fault, Pause(Victim::Notary | Victim::Leader)),
            |fault| matches!(fault, Partition(Victim::Leader, Cut::Outward | Cut::Inward)),
            |fault| matches!(fault, Partition(Victim::Notary, _)),
            |fault| matches!(fault, Swap(_, Disk::Empty)),
            |fault| matches!(fault, Amnesia(Disk::Old)),
            |fault| matches!(fault, Skew(_)),
            |fault| matches!(fault, Rotate),
            |fault| matches!(fault, Crowd),
            |fault| matches!(fault, FreezeAt(Commit)),
        ];
        let mut sample = Vec::from(sorts.map(|sort| {
            let choices: Vec<_> = Self::all().into_iter().filter(sort).collect();
            *choices.choose(rng).expect("each sort has a fault")
        }));
        let mut victims = [&[Victim::Notary; 3][..], &[Victim::Leader; 2], &[Victim::All]].concat();
        victims.shuffle(rng);
        let (at, after) = victims.split_at(4);
        sample
            .extend(at.iter().zip([Commit, Release, Proof, Reply]).map(|(&who, point)| CrashAt(who, point)));
        sample.extend(after.iter().zip([Commit, Proof]).map(|(&who, point)| CrashAfter(who, point)));
        sample.shuffle(rng);
        sample
    }
}

impl fmt::Display for Plain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self {
            Self::Kill(victim) => format!("kill-{victim:?}"),
            Self::Stop(victim) => format!("stop-{victim:?}"),
            Self::Pause(victim) => format!("pause-{victim:?}"),
            Self::Partition(victim, cut) => format!("cut-{victim:?}-{cut:?}"),
            Self::Swap(victim, disk) => format!("{disk:?}-disk-{victim:?}"),
            Self::Amnesia(disk) => format!("amnesia-{disk:?}"),
            Self::Skew(victim) => format!("skew-{victim:?}"),
            Self::Replace
            | Self::Restore
            | Self::Rotate
            | Self::Crowd
            | Self::Halt
            | Self::Strand
            | Self::Storm => {
                format!("{self:?}")
            }
            Self::CrashAt(victim, point) => format!("kill-{victim:?}-at-{point:?}"),
            Self::CrashAfter(victim, point) => format!("kill-{victim:?}-after-{point:?}"),
            Self::PauseAt(point) => format!("pause-notary-at-{point:?}"),
            Self::FreezeAt(point) => format!("freeze-at-{point:?}"),
        };
        f.pad(&name.to_lowercase())
    }
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let all = || Self::all().into_iter().chain([Self::Upgrade, Self::UpgradeNotaries]);
        all().find(|fault| fault.to_string() == name).ok_or_else(|| {
            let names: Vec<_> = all().map(|fault| fault.to_string()).collect();
            format!("the faults are {}", names.join(", "))
        })
    }
}
