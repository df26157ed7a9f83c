//! The notary's side of a session.
//!
//! Its shares leave only in [`Committed::release`], which takes the log's receipt, and only
//! [`Released::check`] makes the [`Passed`] that signing takes. A state can't be used twice, so a
//! failed check is final:
//!
//! ```compile_fail,E0382
//! async fn retry(released: blindnotary_session::notary::Released, link: &mut impl blindnotary_session::Link) {
//!     if released.check(link).await.is_err() {
//!         let _ = released.check(link).await;
//!     }
//! }
//! ```
//!
//! Nor can a receipt stand in for the check:
//!
//! ```compile_fail,E0603
//! fn skip(logged: blindnotary_trust::LoggedCommitment) -> blindnotary_session::notary::Passed {
//!     blindnotary_session::notary::Passed(logged, None)
//! }
//! ```

use blindnotary_crypto::random;
use blindnotary_engine::{Opened, Role, Sealed, Start};
use blindnotary_mpc::{Error, Link};
use blindnotary_trust::{Digest, LoggedCommitment, SessionId};
use zeroize::Zeroizing;

use crate::joint::{self, Greeted, Witness};
use crate::key_share::Half;
use crate::message::{self, Greeting, Next, Transcript};
use crate::plan::Plan;
use crate::request::Unsent;

/// A borrower's proposal for a session.
pub struct Offer(message::Offer);

impl Offer {
    /// Parses the offer in a hello. This is cheap.
    pub fn parse(bytes: &[u8]) -> Result<Self, Error> {
        message::Offer::parse(bytes).map(Self)
    }

    /// Whether `bytes` are an offer for another version of the protocol.
    pub fn is_other_version(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|&version| version != message::VERSION)
    }

    /// What the session is for, which tells its [cost](Plan::cost).
    pub fn plan(&self) -> Plan {
        self.0.plan
    }

    /// Does the heavy set-up.
    pub async fn prepare(self, link: &mut impl Link, session: SessionId) -> Result<Standing, Error> {
        self.prepare_after(link, session, std::future::ready(())).await
    }

    /// Like [`prepare`](Self::prepare), but the second flight waits for `confirmation`. Without that flight a borrower
    /// can't begin the key exchange, so it risks nothing on a session that is never confirmed.
    pub async fn prepare_after(
        self,
        link: &mut impl Link,
        session: SessionId,
        confirmation: impl Future<Output = ()>,
    ) -> Result<Standing, Error> {
        let half = Half::of_notary(self.plan().mode().group);
        let mut channel = joint::channel(Role::Notary, self.plan());
        channel.send(&half.point.bytes);
        let start = Start::Notary(&self.0.first);
        let preparing = joint::Preparing::new(link, channel, session, &self.0, start).await?;
        confirmation.await;
        Ok(Standing(preparing.finish(link).await?, half))
    }
}

/// A session whose borrower has yet to hear from its server.
pub struct Standing(joint::SetUp, Half);

impl Standing {
    /// Waits until the borrower has the server's hello.
    pub async fn start(self, link: &mut impl Link) -> Result<Started, Error> {
        self.start_resting(link, || ()).await
    }

    /// The same. It calls `rest` if the borrower completes the set-up ahead, after which the session holds
    /// only [`Cost::resting`](crate::Cost::resting).
    pub async fn start_resting(
        mut self,
        link: &mut impl Link,
        rest: impl FnOnce(),
    ) -> Result<Started, Error> {
        let joint::SetUp { session, plan, .. } = self.0;
        let mut next = Next::recv(self.0.channel(), link, session, plan).await?;
        if let Next::Hasten = next {
            self.0 = self.0.hasten(link).await?;
            next = Next::recv(self.0.channel(), link, session, plan).await?;
        }
        if let Next::Settle = next {
            self.0 = self.0.settle(link).await?;
            rest();
            next = Next::recv(self.0.channel(), link, session, plan).await?;
        }
        let Next::Handshake { random_salt, greeting } = next else {
            return Err(Error::Malformed("start of the handshake"));
        };
        Ok(Started { joint: self.0, half: self.1, random_salt, greeting })
    }
}

/// A session whose server is waiting for the client's Finished.
pub struct Started {
    joint: joint::SetUp,
    half: Half,
    random_salt: [u8; 32],
    greeting: Greeting,
}

impl Started {
    /// Derives the keys, answers the borrower's check, and tags its records. The request's tag waits for `now_ms`,
    /// which reads a clock that started at the session id's time, and never runs back.
    pub async fn handshake(
        self,
        link: &mut impl Link,
        now_ms: impl Future<Output = u64>,
    ) -> Result<Waiting, Error> {
        let unchecked = match self.joint.greet(link, self.half, self.random_salt, self.greeting).await? {
            Greeted::Tls12(unchecked) => unchecked,
            Greeted::Tls13(mut reading) => {
                let plan = reading.plan;
                let transcript = Transcript::recv(reading.channel(), link, plan).await?;
                reading.finish(link, transcript).await?
            }
        };
        if unchecked.request_len.is_none() {
            let (unsent, frozen, witness) = unchecked.pause(link).await?;
            let sealed = frozen.seal(unsent.allowance());
            return Ok(Waiting { sealed, witness, request: Request::Later(unsent.into()) });
        }
        let request = Request::Tagged { at_ms: now_ms.await };
        let (_, frozen, witness) = unchecked.seal(link, &[]).await?;
        Ok(Waiting { sealed: frozen.seal(0), witness, request })
    }
}

/// A session that is waiting for the server's response, and perhaps before that for the borrower's login. It holds about 40 KB for a 2 KB request in the
/// cheapest mode, and twice that in the others.
pub struct Waiting {
    sealed: Sealed,
    witness: Witness,
    request: Request,
}

enum Request {
    Tagged { at_ms: u64 },
    Later(Box<Unsent>),
}

impl Waiting {
    /// Tags the request if that was left for later. Then receives the borrower's commitment and forms the statement, by the same clock as before.
    pub async fn commitment(
        mut self,
        link: &mut impl Link,
        now_ms: impl Fn() -> u64,
    ) -> Result<Committed, Error> {
        let party = &mut self.sealed.party;
        let sent_ms = match self.request {
            Request::Tagged { at_ms } => at_ms,
            Request::Later(unsent) => {
                let (unsent, ciphertext) = unsent.recv(party, link).await?;
                // The server takes no request without its tag, so it can't have this one any sooner.
                let at_ms = now_ms();
                unsent.tag(party, link, ciphertext, &mut self.witness).await?;
                at_ms
            }
        };
        let channel = &mut party.channel;
        let commitment = [channel.recv_array(link).await?, channel.recv_array(link).await?];
        let times = [sent_ms, now_ms()];
        let statement = self.witness.statement(commitment, times);
        let salt = Zeroizing::new(random());
        Ok(Committed {
            sealed: self.sealed,
            session: statement.session,
            digest: statement.digest(&salt),
            salt,
            times,
            commitment,
            witness: self.witness,
        })
    }
}

/// A session whose commitment must be logged before anything else happens.
pub struct Committed {
    sealed: Sealed,
    session: SessionId,
    digest: Digest,
    salt: Zeroizing<[u8; 32]>,
    times: [u64; 2],
    commitment: [[u8; 32]; 2],
    witness: Witness,
}

impl Committed {
    /// Moves the commitment's time on to `time_ms`, if that is later. It is for a clock that has fallen behind.
    pub fn postdate(&mut self, time_ms: u64) {
        if time_ms > self.times[1] {
            self.times[1] = time_ms;
            self.digest = self.witness.statement(self.commitment, self.times).digest(&self.salt);
        }
    }

    /// The time at which the statement says that the commitment came.
    pub fn time_ms(&self) -> u64 {
        self.times[1]
    }

    /// The digest to log.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Gives the borrower the notary's shares, and with them the keys and the fingerprints, and what
    /// else it lacks of the statement.
    pub async fn release(
        mut self,
        link: &mut impl Link,
        logged: LoggedCommitment,
    ) -> Result<Released, Error> {
        if (logged.session(), logged.digest()) != (self.session, self.digest) {
            return Err(Error::CheckFailed("commitment, which is not the one that was logged"));
        }
        let channel = &mut self.sealed.party.channel;
        channel.send(&*self.salt);
        channel.send(self.times.map(u64::to_be_bytes).as_flattened());
        channel.send(&std::mem::take(&mut self.witness.half.scalar));
        let Self { sealed, salt, times, commitment, witness, .. } = self;
        Ok(Released { opened: sealed.open(link).await?, logged, salt, times, commitment, witness })
    }
}

/// A session whose borrower has the keys, and has yet to prove that it was honest.
pub struct Released {
    opened: Opened,
    logged: LoggedCommitment,
    salt: Zeroizing<[u8; 32]>,
    times: [u64; 2],
    commitment: [[u8; 32]; 2],
    witness: Witness,
}

impl Released {
    /// Receives and checks the borrower's one proof, which in TLS 1.3 also yields the server's fingerprint and IV.
    pub async fn check(mut self, link: &mut impl Link) -> Result<Passed, Error> {
        let proved = self.opened.check_borrower(link).await?;
        self.witness.fingerprints.extend_from_slice(&proved);
        let statement = self.witness.statement(self.commitment, self.times);
        Ok(Passed(self.logged, statement.key_digest(&self.salt)))
    }
}

/// A token that a session's commitment is logged and that its borrower passed the check.
pub struct Passed(LoggedCommitment, Option<Digest>);

impl Passed {
    /// The session.
    pub fn session(&self) -> SessionId {
        self.0.session()
    }

    /// The digest to sign.
    pub fn digest(&self) -> Digest {
        self.0.digest()
    }

    /// In TLS 1.3, the second digest to sign: that of the server's fingerprint and IV, as the borrower proved them.
    pub fn key_digest(&self) -> Option<Digest> {
        self.1
    }
}
