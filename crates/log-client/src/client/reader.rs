//! Reads one particular replica.

use std::{collections::BTreeSet, io::ErrorKind, time::Duration};

use blindnotary_trust::{
    Certificate, Checkpoint, Digest, Entry, Epoch, GoneWord, Origin, Receipt, SessionId,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};

use crate::{
    epochs::EpochMemory,
    error::LogError,
    platform::await_names,
    protocol::{
        level,
        message::{Listing, Peering, Reply, Request},
        needs::Needs,
        status::{Seat, Signed, Status},
    },
    revoked::Revoked,
    rpc::{Remote, anonymous, unexpected},
    rules::Refusal,
};

const PATIENCE: Duration = Duration::from_secs(10);
/// How long an address has to answer before its seat is looked for elsewhere.
const SEARCH: Duration = Duration::from_secs(2);

/// Where the replicas are, as [`Reader::follow_moves`] has found.
pub struct Located {
    /// The address of each seat.
    pub seats: Vec<String>,
    /// The addresses at which a revoked replica has answered. Hosts that a restore has left behind may be a quorum,
    /// and know nothing of their revocation. So a caller that goes by the first quorum to answer must leave these out.
    pub revoked: Vec<String>,
}

/// Reads what one replica knows to be committed, leader or not. It needs no credentials.
///
/// A call waits up to 10 seconds for a replica that is recovering, and not at all for one that is down.
pub struct Reader {
    address: String,
    remote: Remote,
}

impl Reader {
    /// A reader of the replica at `address` (`HOST:PORT`). `fleet` is a root key, or the epochs that were seen under it.
    pub fn new(address: &str, fleet: impl Into<EpochMemory>) -> Self {
        let epochs = fleet.into();
        let remote = Remote::new(anonymous(epochs.root()), vec![address.into()]).following(epochs);
        Self { address: address.into(), remote }
    }

    /// Finds each seat: at the one among `addresses` at which it answers, or else where a replica says it is now.
    pub async fn follow_moves(addresses: &[String], fleet: impl Into<EpochMemory>) -> Located {
        let epochs = fleet.into();
        await_names(addresses).await;
        let ask = async |address: &String| {
            let reader = Self::new(address, &epochs);
            let answer = async { Some((reader.status().await.ok()?, reader.certificate().await.ok()?)) };
            epochs.within(SEARCH, answer).await?
        };
        let answers = join_all(addresses.iter().map(ask)).await;
        let mut revoked = Revoked::new(epochs.root());
        // An archiver does this every few seconds, and mustn't check every signature of a long list each time.
        let keys = Vec::from_iter(answers.iter().flatten().map(|(_, replica)| replica.key()));
        for (status, _) in answers.iter().flatten() {
            let theirs = status.revocations.iter().filter(|it| keys.contains(&it.key));
            revoked.learn(&Vec::from_iter(theirs.cloned()), status.size);
        }
        // A revoked replica may claim any term, and any seats.
        let (mut statuses, mut shut) = (Vec::new(), Vec::new());
        for (address, mut answer) in addresses.iter().zip(answers) {
            if answer.take_if(|(_, replica)| revoked.contains(replica.key())).is_some() {
                shut.push(address.clone());
            }
            statuses.push(answer.map(|(status, _)| status));
        }
        let Some(guide) =
            statuses.iter().flatten().max_by_key(|status| (status.state.is_current(), status.term))
        else {
            return Located { seats: addresses.to_vec(), revoked: shut };
        };
        let locate = |(number, seat): (usize, &Seat)| {
            let is_there =
                |status: &Option<Status>| status.as_ref().is_some_and(|it| usize::from(it.seat) == number);
            let answered = statuses.iter().position(is_there).map(|place| &addresses[place]);
            // Another seat may have taken the address that the list has for this one.
            let is_silent = statuses.get(number).is_some_and(Option::is_none);
            let listed = addresses.get(number).filter(|it| is_silent && !seat.alive && !shut.contains(it));
            answered.or(listed).unwrap_or(&seat.address).clone()
        };
        Located { seats: guide.members.iter().enumerate().map(locate).collect(), revoked: shut }
    }

    /// A replica among `addresses` that has every entry with a receipt, and the size of its log. A quorum signed each
    /// receipt, so that is the longest of any quorum. One that sees no commits may be left over from before a restore,
    /// and counts only if there is no quorum without it.
    pub async fn up_to_date(
        addresses: &[String],
        fleet: impl Into<EpochMemory>,
    ) -> Result<(Self, u64), LogError> {
        let epochs = fleet.into();
        await_names(addresses).await;
        let open = async |address: &String| {
            let reader = Self::new(address, &epochs);
            let (head, signed) = reader.heads().await?;
            signed.inspect(|signed| epochs.rosters().note(&signed.checkpoint, &signed.cosignatures));
            Ok::<_, LogError>((reader.status().await?, reader.certificate().await?, reader, head.size))
        };
        let mut answers: FuturesUnordered<_> = addresses.iter().map(open).collect();
        let mut revoked = Revoked::new(epochs.root());
        let (mut heard, mut failures) = (Vec::new(), String::new());
        let is_quorum = |heard: &[(Status, Certificate, Self, u64)], only_current: bool| {
            let counted = heard.iter().filter(|(status, ..)| !only_current || status.state.is_current());
            // A replica may show the key of a roster that has yet to begin.
            let founded = heard.iter().map(|(status, replica, ..)| match replica.roster().number {
                0 => replica.cluster().replicas,
                _ => status.members.len() as u8,
            });
            let count = Some(epochs.seats().count).filter(|count| *count > 0).or(founded.max()).unwrap_or(0);
            let seats: BTreeSet<_> = counted.filter_map(|(_, replica, ..)| replica.seat()).collect();
            seats.range(..count).count() > usize::from(count) / 2
        };
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(answer) => {
                    revoked.learn(&answer.0.revocations, answer.0.size);
                    heard.push(answer);
                }
                Err(error) => failures += &format!("; {error}"),
            }
            heard.retain(|(_, replica, ..)| !revoked.contains(replica.key()));
            if is_quorum(&heard, true) {
                heard.retain(|(status, ..)| status.state.is_current());
                break;
            }
        }
        let enough = is_quorum(&heard, false);
        let longest = heard.into_iter().max_by_key(|(.., size)| *size).filter(|_| enough);
        longest.map(|(.., reader, size)| (reader, size)).ok_or_else(|| {
            LogError::Unavailable(format!("too few replicas answered to tell which is up to date{failures}"))
        })
    }

    /// The replica's address.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The replica's certificate. The root issued it, and the replica has shown that it holds the key.
    pub async fn certificate(&self) -> Result<Certificate, LogError> {
        self.remote.certificate().await.map_err(|error| self.failed(error))
    }

    /// The certificate with which the replica signs checkpoints now, if it has one that counts.
    pub async fn signer(&self) -> Result<Option<Certificate>, LogError> {
        let shown = self.certificate().await?;
        let is_own = |signer: &Certificate| {
            signer.seat() == shown.seat() && signer.verify_issuer(&shown.cluster().root).is_ok()
        };
        match self.ask(Request::Holder).await? {
            Reply::Holder(holder) if holder.signer.as_ref().is_none_or(is_own) => Ok(holder.signer),
            _ => Err(self.failed(unexpected())),
        }
    }

    /// The origin of the replica's tree, once a quorum has signed all the entries that it has now.
    pub async fn origin(&self) -> Result<Origin, LogError> {
        Ok(self.signed().await?.cosignatures.origin)
    }

    /// A checkpoint of all the entries that the replica has now. It is not verified.
    pub async fn signed(&self) -> Result<Signed, LogError> {
        let deadline = Instant::now() + PATIENCE;
        let (head, _) = self.heads().await?;
        loop {
            if let Some(signed) = self.heads().await?.1.filter(|signed| signed.checkpoint.size >= head.size) {
                return Ok(signed);
            }
            if Instant::now() > deadline {
                return Err(LogError::Unavailable(format!(
                    "{}: no quorum has signed its tree",
                    self.address
                )));
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// The replica's status, which even a recovering one gives. One of a release before 0.5.0 is refused.
    pub async fn status(&self) -> Result<Status, LogError> {
        match self.ask(Request::Status).await? {
            Reply::Status(status) if status.level < level::OLDEST => Err(Refusal::Outdated.into()),
            Reply::Status(status) => Ok(status),
            _ => Err(self.failed(unexpected())),
        }
    }

    /// What the replica needs from the operator, which even a recovering one says.
    pub async fn needs(&self) -> Result<Needs, LogError> {
        // This fails for a replica that serves a history which has ended.
        self.status().await?;
        match self.ask(Request::Needs).await? {
            Reply::Needs(needs) => Ok(needs),
            _ => Err(self.failed(unexpected())),
        }
    }

    /// The epoch that the replica had adopted, and was waiting to begin, when it last answered. It is not verified.
    pub(crate) fn pledged_epoch(&self) -> Option<Epoch> {
        self.remote.greeting()?.own.clone().filter(|own| !own.has_begun()).map(|own| own.epoch)
    }

    /// Whether the replica knows that its roster has begun, and no key of an earlier one is left in its folder.
    pub async fn has_erased(&self) -> Result<bool, LogError> {
        match self.ask(Request::HasErased).await? {
            Reply::Count(count) => Ok(count == 1),
            _ => Err(self.failed(unexpected())),
        }
    }

    /// Hands the replica the word that seats are gone, or says why it hasn't taken it.
    pub(crate) async fn declare_gone(&self, word: &GoneWord) -> Result<(), String> {
        match self.ask(Request::Gone(Box::new(word.clone()))).await.map_err(|error| error.to_string())? {
            Reply::Taken(outcome) => outcome,
            _ => Err(unexpected().to_string()),
        }
    }

    /// Shows the replica a checkpoint of any age. If its log should have that and doesn't, it stops confirming. Up to
    /// release 0.6.0 a replica takes none from a reader.
    pub async fn show(&self, signed: &Signed) {
        self.remote.call(&Request::Confirmed(signed.clone().into()), PATIENCE).await.ok();
    }

    /// [Shows](Self::show) the checkpoint in an entry's receipt. The entry's date can tell a history that came after the
    /// log's last declaration from one that this gave up.
    pub async fn show_dated(&self, entry: &Entry, receipt: &Receipt) {
        if self.status().await.is_ok_and(|status| status.level >= level::DATING) {
            let request = Request::ConfirmedSince((entry.clone(), receipt.clone()).into());
            self.remote.call(&request, PATIENCE).await.ok();
        }
    }

    /// The replica's own tree head, and the latest cosigned one that it has. Neither is verified.
    pub async fn heads(&self) -> Result<(Checkpoint, Option<Signed>), LogError> {
        match self.ask(Request::Heads).await? {
            Reply::Heads(own, signed) => Ok((own, signed)),
            _ => Err(self.failed(unexpected())),
        }
    }

    /// The hash of the replica's first `size` entries, if it has that many.
    pub async fn root(&self, size: u64) -> Result<Option<Digest>, LogError> {
        match self.ask(Request::Root(size)).await? {
            Reply::Root(root) => Ok(root),
            _ => Err(self.failed(unexpected())),
        }
    }

    /// The audit path of the entry at `index` among the first `size`, if the replica gives it. Under release 0.6.0 only
    /// a leader does. It is not verified.
    pub async fn path(&self, index: u64, size: u64) -> Option<Vec<Digest>> {
        match self.remote.call(&Request::Path { index, size }, PATIENCE).await {
            Ok(Reply::Path(path)) => path,
            _ => None,
        }
    }

    /// The entries from index `from` on: at least one, and none at `end` or beyond. `end` must not exceed the head.
    pub async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, LogError> {
        match self.ask(Request::Read(from)).await? {
            Reply::Entries(mut entries) if !entries.is_empty() => {
                entries.truncate(end.saturating_sub(from).try_into().unwrap_or(usize::MAX));
                Ok(entries)
            }
            _ => Err(self.failed(format_args!("the replica has no entry {from}"))),
        }
    }

    /// The attestations of the notary called `name`, with their indexes, for the sessions from `first` on that were
    /// admitted before `end_ms`. They come on this replica's word, some at a time, with the session to go on from.
    pub async fn attested(&self, name: &str, first: SessionId, end_ms: u64) -> Result<Listing, LogError> {
        let request = Request::Attested { notary: name.into(), first, end_ms };
        match self.ask(request).await? {
            Reply::Attested(listing) => Ok(listing),
            _ => Err(self.failed(unexpected())),
        }
    }

    /// A second connection to the replica, for [restore points](Self::restore_point).
    #[doc(hidden)]
    pub fn another<P: Peering>(&self) -> Remote<P> {
        self.remote.another()
    }

    /// What a backup needs besides the entries. It is not verified. Only a caller that links Raft can read it. If the
    /// replica has shown a `level` that allows it, the point lacks the revocations.
    #[doc(hidden)]
    pub async fn restore_point<P: Peering>(
        &self,
        remote: &Remote<P>,
        level: u8,
    ) -> Result<P::RestorePoint, LogError> {
        let request =
            if level >= level::BARE_POINTS { Request::BareRestorePoint } else { Request::RestorePoint };
        match self.ask_at(remote, request).await? {
            Reply::RestorePoint(point) => Ok(*point),
            _ => Err(self.failed(unexpected())),
        }
    }

    async fn ask(&self, request: Request) -> Result<Reply, LogError> {
        self.ask_at(&self.remote, request).await
    }

    async fn ask_at<P: Peering>(
        &self,
        remote: &Remote<P>,
        request: Request<P>,
    ) -> Result<Reply<P>, LogError> {
        await_names(std::slice::from_ref(&self.address)).await;
        let deadline = Instant::now() + PATIENCE;
        loop {
            let reply = match remote.call_paged(&request, PATIENCE, false).await {
                // A crowded replica closes the connection that has been idle longest.
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {
                    remote.call_paged(&request, PATIENCE, false).await
                }
                reply => reply,
            };
            match reply.map_err(|error| self.failed(error))? {
                Reply::Retry(obstacle) if Instant::now() >= deadline => return Err(self.failed(obstacle)),
                Reply::Retry(_) => sleep(Duration::from_millis(100)).await,
                Reply::Refused(refusal) => return Err(refusal.into()),
                reply => return Ok(reply),
            }
        }
    }

    fn failed(&self, why: impl std::fmt::Display) -> LogError {
        LogError::Unavailable(format!("{}: {why}", self.address))
    }
}
