//! What a run leaves behind: a folder that the checker reads with no fleet at hand.
//!
//! ```text
//! history.json        a [`History`]
//! trust.json  ca.pem  the fleet's trust file from before the first fault, and the bank's authority
//! replica-N.jsonl     `blindnotary log dump` of each seat, after the last fault
//! proofs/N.proof      the proof that job N returned
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use blindnotary_trust::SessionId;
use serde::{Deserialize, Serialize};

/// The format of `history.json`.
pub const VERSION: u32 = 1;
pub(crate) const HISTORY: &str = "history.json";
pub(crate) const TRUST: &str = "trust.json";
pub(crate) const AUTHORITY: &str = "ca.pem";
/// The field that every proof discloses.
pub(crate) const FIELD: &str = "/accounts/0/balance";

/// Milliseconds since 1970, from one monotonic clock.
pub type Ms = u64;

/// Everything that was seen while the load ran.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// [`VERSION`].
    pub version: u32,
    /// The seed of the load and the faults.
    pub seed: u64,
    /// The log's seats.
    pub replicas: usize,
    /// The borrowers' side.
    #[serde(rename = "errands")]
    pub jobs: Vec<Job>,
    /// The session and the log index of each proof that the previous release made.
    #[serde(default)]
    pub old_proofs: Vec<(SessionId, u64)>,
    /// Entries offered straight to the log, in a notary's name.
    pub appends: Vec<Append>,
    /// What replicas said when asked, oldest first for each seat.
    #[serde(rename = "readings")]
    pub polls: Vec<Poll>,
    /// The faults that the tester made itself. Others show only in their effects.
    pub faults: Vec<Fault>,
    /// Each time that every replica's disk was destroyed.
    #[serde(default)]
    pub disasters: Vec<Disaster>,
    /// The sessions whose commitments were found on a quorum of those disks, and were not in the archive.
    #[serde(default)]
    pub destroyed: Vec<SessionId>,
    /// Whether those faults include every loss of the quorum, so that the replicas' silence excuses no stall.
    pub halts_declared: bool,
    /// The random of every ClientHello that the bank got.
    pub client_randoms: Vec<String>,
    /// Every request that the bank got.
    pub requests: Vec<BankRequest>,
    /// What kept the run from its end, or `log audit` from passing.
    pub troubles: Vec<String>,
}

/// One borrower's wish for one proof, retries included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// Its number, which is also in its request's URL.
    pub id: usize,
    /// How the borrower behaves.
    pub kind: Kind,
    /// The number of the tenant whose ticket it shows.
    #[serde(default)]
    pub tenant: usize,
    /// What its bank speaks.
    pub tls: Tls,
    /// Whether it proves a template, and not a request of its own.
    pub template: bool,
    /// What the bank holds for this customer.
    pub balance: String,
    /// When it began, or when its login ended if it prepared meanwhile.
    pub began: Ms,
    /// How long it had prepared by then. It chose its notary in that time.
    #[serde(default)]
    pub prepared: Ms,
    /// When it ended.
    pub ended: Ms,
    /// The longest that a connection kept its bank waiting, for the request or the hang-up.
    pub bank_kept: Ms,
    /// Whether a session had done its handshake, and was waiting for the login.
    pub was_ready: bool,
    /// Its connections to notaries, in the order of their first messages.
    pub calls: Vec<Call>,
    /// How it ended.
    pub outcome: Outcome,
}

/// How a borrower behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// An honest GET.
    Get,
    /// An honest POST.
    Post,
    /// An honest GET on a link of 1 Mbit/s.
    Slow,
    /// One of more borrowers than the fleet has room for.
    Crowd,
    /// An honest GET after the last fault.
    Closing,
    /// It gets the encrypted page, keeps its commitment back, and waits for the keys.
    WithholdsCommitment,
    /// The same, but it sends all of the commitment except the last byte.
    WithholdsLastByte,
    /// It commits and gets the keys, keeps back its proof of honesty, and waits for an attestation.
    WithholdsProof,
    /// An honest proof of a template of two requests, which share a session. Half of them begin during the login.
    Pair,
    /// An honest GET whose session is prepared during the login.
    Prepared,
    /// An honest GET that reaches its bank through a relay.
    Relayed,
    /// An honest GET on a mobile link.
    Weak,
    /// An honest GET whose session does its handshake before the login ends.
    Ready,
    /// An honest POST whose bank leaves the connection open. Its proof shows the whole page.
    OpenPost,
    /// An honest GET with a PIN in its query. It declares nothing, so the client must itself allow only one lost session.
    Pin,
}

impl Kind {
    /// Whether its request must never be sent twice.
    pub fn is_post(self) -> bool {
        matches!(self, Self::Post | Self::OpenPost)
    }
}

/// The one way in which a bank can be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tls {
    /// TLS 1.2 with AES-128 and P-256, which borrowers try first.
    #[default]
    Usual,
    /// TLS 1.3.
    Tls13,
    /// TLS 1.2 with AES-256.
    Aes256,
    /// TLS 1.2 with X25519.
    X25519,
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It has not ended.
    Hung,
    /// The borrower walked away, as it had meant to.
    Left,
    /// With a proof.
    Proved {
        /// The proof's session.
        session: SessionId,
        /// Its attestation's place in the log.
        index: u64,
    },
    /// With an error.
    Failed {
        /// The error's stable name.
        kind: String,
        /// Its text.
        message: String,
        /// Whether the error blames the bank.
        by_server: bool,
        /// Whether the fleet turned the borrower away.
        refusal: bool,
        /// When the error says to try again.
        retry_after_ms: Option<u64>,
        /// What the error says to do next, by its stable name.
        advice: Option<String>,
    },
}

/// One connection to a notary: a session, a refused hello or a lookup.
///
/// A time is when that message passed the tap, on the notary's side of the borrower's link.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Call {
    /// The name in the notary's certificate.
    pub notary: String,
    /// Whether that notary is in another region than the borrower.
    pub far: bool,
    /// The hello or the lookup.
    pub asked: Ms,
    /// A hash of the hello's offer, which holds the borrower's first public value. A lookup has none.
    pub offer: Option<String>,
    /// The refusal.
    pub refusal: Option<Refusal>,
    /// The admission, and the id that it gave.
    pub admitted: Option<(Ms, SessionId)>,
    /// Whether it was admitted, but the client never made it the session that it runs.
    pub spare: bool,
    /// The notary's public share of the key exchange.
    pub notary_share: Option<String>,
    /// When the borrower first dialled the bank. On a slow link it hangs up, and dials again.
    pub bank_dialled: Option<Ms>,
    /// When the request left.
    pub requested_at: Option<Ms>,
    /// Whether it did.
    pub requested: bool,
    /// Whether only the commitment can come next: the request has left, or was kept from a relay that was lost.
    #[serde(skip)]
    pub commitment_due: bool,
    /// The whole commitment.
    pub committed: Option<Ms>,
    /// The notary's first protocol bytes once the commitment was due. Its share is all that it has left to send.
    pub released: Option<Ms>,
    /// Whether the borrower decrypted the page.
    pub decrypted: bool,
    /// The borrower's proof of honesty.
    pub proved: Option<Ms>,
    /// The attestation.
    pub attested: Option<Attested>,
    /// Whether the tester threw that message away.
    pub reply_lost: bool,
    /// The notary's reason for aborting.
    pub abort: Option<String>,
}

impl Call {
    /// Whether it is a session that the client ran.
    pub fn served(&self) -> bool {
        self.admitted.is_some() && !self.spare
    }
}

/// A refusal, as the notary sent it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    /// When.
    pub at: Ms,
    /// Why.
    pub reason: String,
    /// The hint.
    pub retry_after_ms: Option<u32>,
}

/// An attestation that left a notary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attested {
    /// When.
    pub at: Ms,
    /// The entry that its receipt vouches for.
    pub entry: Line,
    /// The receipt's tree.
    pub head: Head,
}

/// A tree head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    /// The number of entries.
    pub size: u64,
    /// Their tree's hash.
    pub root: String,
}

/// A commitment offered to the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// When it was first sent.
    pub sent: Ms,
    /// When it was confirmed, refused or given up.
    pub ended: Ms,
    /// Its id, which a rival append may share.
    pub session: SessionId,
    /// Its digest.
    pub digest: String,
    /// The index and the tree in its receipt.
    pub receipt: Option<(u64, Head)>,
    /// Whether the log refused it for good.
    pub refused: bool,
}

impl Append {
    /// The entry that its receipt vouches for.
    pub fn entry(&self) -> Option<Line> {
        Some(Line {
            index: self.receipt.as_ref()?.0,
            kind: Line::COMMITMENT.to_owned(),
            session: Some(self.session),
            digest: Some(self.digest.clone()),
            key_digest: None,
            key_id: None,
        })
    }
}

/// One question to one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    /// The replica's seat.
    pub seat: usize,
    /// When the question left.
    pub asked: Ms,
    /// The answer.
    pub answer: Reply,
}

/// What a replica said.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Nothing listens on its port, so any later answer comes from a new process.
    Down,
    /// It said nothing, or that it is recovering.
    Nothing,
    /// It served a read.
    Served {
        /// Its own tree.
        head: Head,
        /// Its Raft term.
        term: u64,
        /// Whether it claims a vote.
        voter: bool,
    },
}

/// A fault, or one phase of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Its name and its victims.
    pub what: String,
    /// From when it was fully in force.
    pub from: Ms,
    /// Until when.
    pub to: Ms,
    /// What it means for the checks.
    pub effect: Effect,
    /// The notaries of a region that it cut off.
    #[serde(default)]
    pub cut_off: Vec<String>,
}

/// The loss of every replica's disk, after which the log was restored from its archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Disaster {
    /// When the last replica had stopped.
    pub at: Ms,
    /// How many entries the archive had.
    pub kept: u64,
    /// When the restored replicas were started.
    pub restored: Ms,
}

impl Disaster {
    /// Whether it took this entry, whose receipt came at the time `confirmed`. It took none that the restored log confirmed.
    pub fn took(&self, entry: &Line, confirmed: Ms) -> bool {
        entry.index >= self.kept
            && confirmed < self.restored
            && entry.session.is_some_and(|session| session.time_ms() < self.restored)
    }
}

/// What a fault means for the checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// Nodes died, froze or were cut off, and the rest must carry on.
    Loss,
    /// No quorum of sound replicas can meet, so nothing may be confirmed.
    NoQuorum,
    /// A live notary can't reach the log, so its sessions wait for their deadline.
    Stranding,
    /// More borrowers came than there is room for.
    Overload,
    /// Faults overlapped, so there may or may not have been a quorum.
    Storm,
    /// `keys rotate` ran, and succeeded.
    Rotation,
    /// Most clocks were ahead, and so log time was, until the operator reset it.
    Jump,
}

/// A request that the bank got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BankRequest {
    /// The job in its URL.
    #[serde(rename = "errand")]
    pub job: usize,
    /// Its method.
    pub method: String,
    /// A hash of the body that the bank sent back.
    pub page: String,
}

/// A line of `blindnotary log dump`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// Its place in the log.
    pub index: u64,
    /// Such as `commitment` or `attestation`.
    pub kind: String,
    /// Its session.
    pub session: Option<SessionId>,
    /// Its digest.
    pub digest: Option<String>,
    /// An attestation's second digest, of the server's key.
    pub key_digest: Option<String>,
    /// The key that it concerns.
    pub key_id: Option<String>,
}

impl Line {
    /// The [`kind`](Self::kind) of a commitment.
    pub const COMMITMENT: &str = "commitment";
    /// The [`kind`](Self::kind) of an attestation.
    pub const ATTESTATION: &str = "attestation";

    /// Whether it is of this kind, or was recovered as such.
    pub fn counts_as(&self, kind: &str) -> bool {
        self.kind.trim_start_matches("recovered_") == kind
    }
}

/// A run's folder, read.
#[derive(Clone, Debug)]
pub struct Record {
    /// The folder, where the proofs stay.
    pub dir: PathBuf,
    /// What was seen.
    pub history: History,
    /// Each seat's log at the end. It is empty for a replica that gave none.
    pub dumps: Vec<Vec<Line>>,
}

impl Record {
    /// Reads a run's folder.
    pub fn load(dir: &Path) -> Result<Self> {
        let read = |path: PathBuf| fs::read(&path).with_context(|| format!("can't read {}", path.display()));
        let history: History = serde_json::from_slice(&read(dir.join(HISTORY))?).context(HISTORY)?;
        ensure!(history.version == VERSION, "the record has version {}, not {VERSION}", history.version);
        ensure!(history.replicas > 0, "the record has no replicas");
        let dump = |seat| {
            let text = read(dump_path(dir, seat))?;
            let lines: Result<_, _> = serde_json::Deserializer::from_slice(&text).into_iter().collect();
            lines.with_context(|| format!("the dump of seat {seat}"))
        };
        let dumps = (0..history.replicas).map(dump).collect::<Result<_>>()?;
        Ok(Self { dir: dir.to_owned(), history, dumps })
    }

    /// The seats that gave a dump, each with it.
    pub fn logs(&self) -> impl Iterator<Item = (usize, &[Line])> {
        self.dumps.iter().map(Vec::as_slice).enumerate().filter(|(_, dump)| !dump.is_empty())
    }

    /// Every call of every job.
    pub fn calls(&self) -> impl Iterator<Item = (&Job, &Call)> {
        self.history.jobs.iter().flat_map(|job| job.calls.iter().map(move |call| (job, call)))
    }

    /// Every admitted call, with its id.
    pub fn sessions(&self) -> impl Iterator<Item = (SessionId, &Call)> {
        self.calls().filter_map(|(_, call)| Some((call.admitted?.1, call)))
    }

    /// Whether the load was mixed, so that some sessions were ready early and some shared by two requests.
    pub fn has_ready_load(&self) -> bool {
        self.history.jobs.iter().any(|job| job.kind == Kind::Ready)
    }

    /// Whether a disaster took this entry, whose receipt came at the time `confirmed`.
    pub fn is_lost(&self, entry: &Line, confirmed: Ms) -> bool {
        self.history.disasters.iter().any(|disaster| disaster.took(entry, confirmed))
    }

    /// The faults with this effect.
    pub fn faults(&self, effect: Effect) -> impl Iterator<Item = &Fault> {
        self.history.faults.iter().filter(move |fault| fault.effect == effect)
    }
}

/// The hash by which the record names a response's body.
pub(crate) fn page_hash(body: &[u8]) -> String {
    blake3::hash(body).to_string()
}

pub(crate) fn dump_path(dir: &Path, seat: usize) -> PathBuf {
    dir.join(format!("replica-{seat}.jsonl"))
}

pub(crate) fn proof_path(dir: &Path, job: usize) -> PathBuf {
    dir.join(format!("proofs/{job}.proof"))
}
