//! What a replica says about itself and the log.

use blindnotary_trust::{
    Certificate, Checkpoint, Cluster, Cosignatures, MAX_REPLICAS, PublicKey, Revocation,
};
use serde::{Deserialize, Serialize};

/// A checkpoint with a quorum of signatures, in order of seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// The tree head.
    pub checkpoint: Checkpoint,
    /// The signatures.
    pub cosignatures: Cosignatures,
}

impl Signed {
    /// The fleet and the number of seats that signed. Like the next two, it panics unless the checkpoint has a signature.
    pub fn cluster(&self) -> &Cluster {
        self.cosignatures[0].replica.cluster()
    }

    /// The first line of its text.
    pub fn origin_line(&self) -> String {
        self.cosignatures.origin.line(self.cluster())
    }

    /// The checkpoint as a signed note.
    pub fn to_note(&self) -> String {
        self.checkpoint.to_note(self.cluster(), &self.cosignatures)
    }
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// It has started, and has not yet caught up with the others. It serves nothing.
    Recovering,
    /// It had caught up, but has seen no commit lately: it is cut off, or the log has no quorum.
    Stalled,
    /// It follows a leader, but its vote doesn't count in full yet, or it has no key that signs.
    Learner,
    /// It follows a leader.
    Follower,
    /// It takes appends.
    Leader,
    /// It follows a leader, but more than a second behind. Appends would wait for it if another replica failed.
    Lagging,
}

impl State {
    /// Whether the log can rely on such a replica for its next receipt.
    pub fn serves(self) -> bool {
        matches!(self, Self::Follower | Self::Leader)
    }

    /// Whether it has caught up since its start, and sees commits.
    pub fn is_current(self) -> bool {
        !matches!(self, Self::Recovering | Self::Stalled)
    }
}

/// What the holder of a seat says of itself in a census.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The key that it shows on connections. During a change of seats that may not sign yet.
    pub shown: PublicKey,
    /// The certificate with which it signs checkpoints now, unless it has none that counts.
    pub signer: Option<Certificate>,
    /// The other seats that answer it.
    pub reaches: Vec<u8>,
}

impl Holder {
    /// Whether it would stop serving without `key`.
    pub fn needs(&self, key: PublicKey) -> bool {
        self.shown == key || self.signer.as_ref().is_some_and(|signer| signer.key() == key)
    }
}

/// One seat of the log, as a replica sees it. The optional parts are unknown for a silent holder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Where its holder is reached.
    pub address: String,
    /// Whether the holder has answered in the last second.
    pub alive: bool,
    /// What the holder is doing.
    pub state: Option<State>,
    /// The release that it runs.
    pub version: Option<String>,
    /// For how long it has known of a commit that it has not applied.
    pub lag_ms: Option<u64>,
    /// Its keys and links, which only a census has.
    #[serde(skip)]
    pub holder: Option<Holder>,
}

impl Seat {
    /// Whether the log can rely on the holder for its next receipt.
    pub fn serves(&self) -> bool {
        self.alive && self.state.is_none_or(State::serves) && !self.lacks_key()
    }

    /// Whether the holder has caught up, and has said that it has no key whose signature counts.
    pub fn lacks_key(&self) -> bool {
        self.state.is_some_and(State::is_current)
            && self.holder.as_ref().is_some_and(|holder| holder.signer.is_none())
    }
}

/// One replica's view of itself and the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The name in its certificate.
    pub name: String,
    /// Its seat.
    pub seat: u8,
    /// What it is doing.
    pub state: State,
    /// The number of entries that it knows to be committed.
    pub size: u64,
    /// Log time, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// Its Raft term.
    pub term: u64,
    /// Every seat, in order.
    pub members: Vec<Seat>,
    /// Every revocation in the log.
    pub revocations: Vec<Revocation>,
    /// The median of the live replicas' clocks. Log time stands still while it is ahead of this.
    /// A replica that recovers gives its own clock.
    pub clock_ms: u64,
    /// The level of the protocol that it speaks, and knows every other replica to speak.
    pub level: u8,
    /// Whether it stands for election, or has won and committed nothing since. It already takes sessions' entries.
    pub taking_over: bool,
}

impl Status {
    /// How many more replicas the log can lose and still issue, whichever they are. It is negative if too few serve already.
    pub fn margin(&self) -> i32 {
        let (seats, teams) = (self.members.len().min(MAX_REPLICAS.into()), self.teams());
        let left = |lost: u32| {
            teams.iter().filter(|team| *team & lost == 0).map(|team| team.count_ones()).max().unwrap_or(0)
        };
        if left(0) < self.quorum() {
            return left(0) as i32 - self.quorum() as i32;
        }
        let fatal = (0..1u32 << seats).filter(|lost| left(*lost) < self.quorum());
        fatal.map(|lost| lost.count_ones() as i32 - 1).min().unwrap_or(0)
    }

    /// Whether the other seats would carry on without this one.
    pub fn can_spare(&self, seat: u8) -> bool {
        usize::from(seat) < self.members.len().min(MAX_REPLICAS.into())
            && self.teams().iter().any(|team| team & (1 << seat) == 0 && team.count_ones() >= self.quorum())
    }

    /// Each serving seat that doesn't reach another such, and that other. Only a census shows any.
    pub fn cut_links(&self) -> Vec<(u8, u8)> {
        let links =
            self.serving().flat_map(|(from, seat)| self.serving().map(move |(to, _)| (from, seat, to)));
        let is_cut = |(from, seat, to): &(u8, &Seat, u8)| {
            from != to && seat.holder.as_ref().is_some_and(|holder| !holder.reaches.contains(to))
        };
        links.filter(is_cut).map(|(from, _, to)| (from, to)).collect()
    }

    /// Whether a quorum would need a [learner](State::Learner). Under a leader that commits, that one votes and has no key.
    pub fn lacks_signers(&self) -> bool {
        let states = || self.members.iter().filter_map(|seat| seat.state);
        let signers = states().filter(|state| state.is_current() && *state != State::Learner).count();
        states().any(|state| state == State::Learner) && (signers as u32) < self.quorum()
    }

    fn quorum(&self) -> u32 {
        (self.members.len() / 2 + 1) as u32
    }

    fn serving(&self) -> impl Iterator<Item = (u8, &Seat)> {
        (0..MAX_REPLICAS).zip(&self.members).filter(|(_, seat)| seat.serves())
    }

    /// Each set of serving seats that could work by itself, with a bit for a seat. A leader needs only its own links.
    /// Without it all must reach each other, since any of them may be the only one whose log can win an election.
    fn teams(&self) -> Vec<u32> {
        let serving: u32 = self.serving().map(|(number, _)| 1 << number).sum();
        let leader =
            self.serving().find(|(_, seat)| seat.state == Some(State::Leader)).map(|(number, _)| number);
        let cuts = self.cut_links();
        let works = |team: &u32| {
            let has = |seat: u8| team & (1 << seat) != 0;
            let leader = leader.filter(|leader| has(*leader));
            !cuts.iter().any(|&(from, to)| has(from) && has(to) && leader.is_none_or(|leader| leader == from))
        };
        (0..=serving).filter(|team| team & !serving == 0).filter(works).collect()
    }
}

/// A [`Status`] on the wire: two parts, in the order in which their fields were added.
pub(super) mod wire {
    use serde::{Deserializer, Serializer};

    use super::*;

    /// `T` is a text, which a writer only borrows.
    #[derive(Serialize, Deserialize)]
    struct Form<T> {
        name: T,
        seat: u8,
        /// Never [`State::Lagging`]. Readers take [`More::state`].
        state: State,
        size: u64,
        time_ms: u64,
        term: u64,
        members: Vec<(T, bool)>,
        revocations: Vec<Revocation>,
        /// Always `true`. It means nothing, and keeps the message's bytes.
        spacer: bool,
        more: More<T>,
    }

    #[derive(Serialize, Deserialize)]
    struct More<T> {
        level: u8,
        state: State,
        clock_ms: u64,
        members: Vec<(Option<State>, Option<T>, Option<u64>)>,
        taking_over: bool,
    }

    pub fn serialize<S: Serializer>(status: &Status, to: S) -> Result<S::Ok, S::Error> {
        let Status { ref name, seat, state, size, time_ms, term, clock_ms, level, taking_over, .. } = *status;
        let (members, details) = (status.members.iter())
            .map(|seat| ((&seat.address, seat.alive), (seat.state, seat.version.as_ref(), seat.lag_ms)))
            .unzip();
        let more = More { level, state, clock_ms, members: details, taking_over };
        let state = if state == State::Lagging { State::Stalled } else { state };
        let revocations = status.revocations.clone();
        Form { name, seat, state, size, time_ms, term, members, revocations, spacer: true, more }
            .serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Status, D::Error> {
        let Form { name, seat, size, time_ms, term, members, revocations, more, .. } =
            Form::deserialize(from)?;
        let More { level, state, clock_ms, members: details, taking_over } = more;
        let members = members.into_iter().zip(details);
        let members = members
            .map(|((address, alive), (state, version, lag_ms))| Seat {
                address,
                alive,
                state,
                version,
                lag_ms,
                holder: None,
            })
            .collect();
        Ok(Status {
            name,
            seat,
            state,
            size,
            time_ms,
            term,
            members,
            revocations,
            clock_ms,
            level,
            taking_over,
        })
    }
}
