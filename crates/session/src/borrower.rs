//! The borrower's side of a session.

use blindnotary_crypto::random;
use blindnotary_engine::{Frozen, Revealed, Role, Start};
use blindnotary_mpc::ot::HolderSetup;
use blindnotary_mpc::{Error, Link};
use blindnotary_statement::{Statement, received_hash};
use blindnotary_tls::v13::HandshakeSecrets;
use blindnotary_tls::{KeyExchange, Keys, Mode, Point, Version, v12};
use blindnotary_trust::SessionId;
use zeroize::Zeroizing;

use crate::extent::Extent;
pub use crate::failure::{Failure, Fault};
pub use crate::hello::{ClientValues, NotaryPoint};
use crate::joint::{self, Greeted, Witness};
use crate::key_share::Half;
use crate::message::{Greeting, Next, Offer, Transcript};
use crate::plan::Plan;
use crate::request::Unsent;

/// A session that a notary has yet to admit.
pub struct Proposal {
    setup: HolderSetup,
    offer: Offer,
    encoded: Vec<u8>,
}

impl Proposal {
    /// Starts a session.
    pub fn new(plan: Plan) -> Self {
        let (setup, first) = HolderSetup::new();
        let offer = Offer { plan, first };
        Self { setup, encoded: offer.to_bytes(), offer }
    }

    /// What it is for.
    pub fn plan(&self) -> Plan {
        self.offer.plan
    }

    /// The bytes to put in the hello.
    pub fn offer(&self) -> &[u8] {
        &self.encoded
    }

    /// Answers the notary's first flight, which comes with the admission.
    pub async fn prepare(self, link: &mut impl Link, session: SessionId) -> Result<Preparing, Failure> {
        self.begin(link, session).await.map_err(Failure::before_guess)
    }

    async fn begin(self, link: &mut impl Link, session: SessionId) -> Result<Preparing, Error> {
        let group = self.plan().mode().group;
        let mut channel = joint::channel(Role::Borrower, self.plan());
        let bytes = channel.recv(link, Half::notary_point_len(group)).await?;
        let start = Start::Borrower(self.setup);
        let joint = joint::Preparing::new(link, channel, session, &self.offer, start).await?;
        Ok(Preparing(joint, NotaryPoint::new(session, Point { group, bytes })?))
    }
}

/// A session whose set-up is under way, and whose server can be dialled meanwhile. If [`finish`](Self::finish) is
/// slow, so is the link, and the server should be dialled anew after [`Prepared::complete`].
pub struct Preparing(joint::Preparing, NotaryPoint);

impl Preparing {
    /// What a hello to the server is made from.
    pub fn notary_point(&self) -> &NotaryPoint {
        &self.1
    }

    /// Does the rest of the set-up's steps, in one round trip that moves about a tenth of the session's bytes.
    pub async fn finish(self, link: &mut impl Link) -> Result<Prepared, Failure> {
        let joint = self.0.finish(link).await.map_err(Failure::before_guess)?;
        Ok(Prepared { joint, notary_point: self.1, settled: false })
    }
}

/// A session whose set-up is done, and which can meet the server.
///
/// From its handshake on, a cheating notary can test guesses at the cost of the session, so a caller must
/// bound how often it retries a session that got so far.
///
/// The handshake uses it up, because a second question would give the notary every key. So a borrower can't dial
/// again once it has asked:
///
/// ```compile_fail,E0382
/// use blindnotary_session::{Link, borrower::Prepared};
/// async fn redial(prepared: Prepared, link: &mut impl Link, point: &blindnotary_tls::Point) {
///     for client in [(); 2].map(|()| prepared.notary_point().client_values()) {
///         let _ = prepared.handshake_secrets(link, client, point, &[0; 32]).await;
///     }
/// }
/// ```
pub struct Prepared {
    joint: joint::SetUp,
    notary_point: NotaryPoint,
    settled: bool,
}

impl Prepared {
    /// Waits for a little more of the bulk that is on its way, which shows how fast the link is. Says whether any was.
    pub async fn read_on(&mut self, link: &mut impl Link) -> Result<bool, Failure> {
        self.joint.read_on(link).await.map_err(Failure::before_guess)
    }

    /// Asks for all the bulk that the notary has, and doesn't wait for it. On a slow link the server can then be dialled
    /// when what is left fits its patience. Call it once at most, and not after [`complete`](Self::complete).
    pub async fn hasten(mut self, link: &mut impl Link) -> Result<Self, Failure> {
        let plan = self.plan();
        Next::Hasten.send(self.joint.channel(), plan);
        self.joint = self.joint.hasten(link).await.map_err(Failure::before_guess)?;
        Ok(self)
    }

    /// The bytes of the set-up's bulk that are still to come, after [`hasten`](Self::hasten).
    pub fn bulk_left(&mut self) -> usize {
        self.joint.channel().outstanding()
    }

    /// Moves the rest of the set-up's bulk now. Otherwise it travels during the handshake's round
    /// trips, which is quicker in all, but on a slow link keeps the server waiting.
    pub async fn complete(mut self, link: &mut impl Link) -> Result<Self, Failure> {
        if !std::mem::replace(&mut self.settled, true) {
            let plan = self.plan();
            Next::Settle.send(self.joint.channel(), plan);
            self.joint = self.joint.settle(link).await.map_err(Failure::before_guess)?;
        }
        Ok(self)
    }

    /// What it was set up for.
    pub fn plan(&self) -> Plan {
        self.joint.plan
    }

    /// What a hello to the server is made from.
    pub fn notary_point(&self) -> &NotaryPoint {
        &self.notary_point
    }

    /// In TLS 1.2: derives the keys with the notary, and returns the client's Finished record. With no
    /// length in `extent`, the session will [pause](Checking::pause) for a request of up to its capacity.
    ///
    /// # Panics
    /// Unless the handshake has the plan's mode and the random of `client`, which is this session's.
    pub async fn handshake(
        self,
        link: &mut impl Link,
        client: ClientValues,
        exchange: &v12::Exchange,
        extent: impl Into<Extent>,
    ) -> Result<(Vec<u8>, Checking), Failure> {
        assert_eq!(Mode { suite: exchange.suite, group: exchange.server_point.group }, self.plan().mode());
        assert_eq!(exchange.client_random, client.random(), "the hello must have had this random");
        let request_len = self.plan().lengths(extent.into()).map_err(Failure::before_guess)?;
        match self.greet(link, client, Greeting::Tls12 { exchange: exchange.clone(), request_len }).await? {
            Greeted::Tls12(unchecked) => Ok((unchecked.finished.clone(), Checking(unchecked))),
            Greeted::Tls13(_) => unreachable!("the greeting was of TLS 1.2"),
        }
    }

    /// In TLS 1.3: derives the handshake's traffic secrets with the notary.
    ///
    /// # Panics
    /// Unless the plan is for TLS 1.3 with the point's group and this hash, and `client` is this session's and has that
    /// group's [secret of ML-KEM](ClientValues::with_kem_secret).
    pub async fn handshake_secrets(
        self,
        link: &mut impl Link,
        client: ClientValues,
        server_point: &Point,
        hello_hash: &[u8],
    ) -> Result<(HandshakeSecrets, AwaitingFlight), Failure> {
        let Mode { suite, group } = self.plan().mode();
        assert_eq!((suite.version(), group), (Version::Tls13, server_point.group));
        assert_eq!(
            [hello_hash.len(), client.half.kem_secret.len()],
            [suite.hash_len(), group.kem_secret_len()]
        );
        let greeting = Greeting::Tls13 { server_point: server_point.clone(), hello_hash: hello_hash.into() };
        let Greeted::Tls13(reading) = self.greet(link, client, greeting).await? else {
            unreachable!("the greeting was of TLS 1.3")
        };
        Ok((reading.secrets.clone(), AwaitingFlight(reading)))
    }

    async fn greet(
        mut self,
        link: &mut impl Link,
        client: ClientValues,
        greeting: Greeting,
    ) -> Result<Greeted, Failure> {
        assert_eq!(client.session, self.joint.session, "the values must be this session's");
        let random_salt = client.salt;
        let plan = self.plan();
        Next::Handshake { random_salt, greeting: greeting.clone() }.send(self.joint.channel(), plan);
        self.joint.greet(link, client.half, random_salt, greeting).await.map_err(Failure::after_guess)
    }
}

/// A session of TLS 1.3 that waits for the borrower to check the server's flight.
pub struct AwaitingFlight(Box<joint::AwaitingFlight>);

impl AwaitingFlight {
    /// Derives the client's application key with the notary, from the hash of a flight that passed.
    ///
    /// # Panics
    /// Unless the hash is a digest of the plan's suite.
    pub async fn handshake(
        mut self,
        link: &mut impl Link,
        handshake_hash: &[u8],
        extent: impl Into<Extent>,
    ) -> Result<Checking, Failure> {
        let plan = self.0.plan;
        let request_len = plan.lengths(extent.into()).map_err(Failure::after_guess)?;
        assert_eq!(handshake_hash.len(), self.0.plan.mode().suite.hash_len());
        let transcript = Transcript { handshake_hash: handshake_hash.into(), request_len };
        transcript.send(self.0.channel(), plan);
        let unchecked = self.0.finish(link, transcript).await.map_err(Failure::after_guess)?;
        Ok(Checking(unchecked))
    }

    /// For a flight that doesn't decrypt: plays the session out with no server and no request. If that
    /// succeeds, the secrets were the right ones, and the notary is not to blame.
    pub async fn acquit(self, link: &mut impl Link) -> Result<(), Failure> {
        let hash = &random::<48>()[..self.0.plan.mode().suite.hash_len()];
        let checking = self.handshake(link, hash, 0).await?;
        let (_, sent) = checking.seal(link, &[]).await?;
        sent.commit(link, &[], random()).await.map(drop)
    }
}

/// A session whose notary must pass the check before any request byte leaves.
pub struct Checking(Box<joint::Unchecked>);

impl Checking {
    /// Checks the notary, then returns the request's records.
    ///
    /// # Panics
    /// If the request's length isn't the one given to the handshake.
    pub async fn seal(self, link: &mut impl Link, request: &[u8]) -> Result<(Vec<u8>, Sent), Failure> {
        let announced = self.0.request_len.map(|lengths| lengths.iter().sum());
        assert_eq!(Some(request.len()), announced, "the request must have the announced length");
        let (record, frozen, witness) = self.0.seal(link, request).await.map_err(Failure::after_guess)?;
        Ok((record, Sent { frozen, witness }))
    }

    /// Checks the notary ahead of a request that isn't known yet.
    ///
    /// # Panics
    /// If the handshake was given a request's length.
    pub async fn pause(self, link: &mut impl Link) -> Result<Ready, Failure> {
        assert_eq!(self.0.request_len, None, "the notary must expect a pause");
        let (unsent, frozen, witness) = self.0.pause(link).await.map_err(Failure::after_guess)?;
        Ok(Ready { unsent, sent: Sent { frozen, witness } })
    }
}

/// A session whose notary has passed the check, and which lacks only its request.
///
/// Dropping it tells the notary nothing of any login, since its keys have encrypted none.
pub struct Ready {
    unsent: Unsent,
    sent: Sent,
}

impl Ready {
    /// What it was set up for.
    pub fn plan(&self) -> Plan {
        self.unsent.plan
    }

    /// Returns the request's records, after one round trip.
    ///
    /// # Panics
    /// Unless `extent` has the request's length.
    pub async fn seal(
        self,
        link: &mut impl Link,
        request: &[u8],
        extent: Extent,
    ) -> Result<(Vec<u8>, Sent), Failure> {
        let Self { unsent, mut sent } = self;
        let lengths = unsent.plan.lengths(extent).map_err(Failure::after_guess)?;
        let lengths =
            lengths.filter(|it| it[0] + it[1] == request.len()).expect("the extent must be the request's");
        let party = &mut sent.frozen.party;
        let (unsent, ciphertext) = unsent.send(party, request, lengths);
        let record = unsent.tag(party, link, ciphertext, &mut sent.witness).await;
        Ok((record.map_err(Failure::after_guess)?, sent))
    }
}

/// A session that is waiting for the server's response.
pub struct Sent {
    frozen: Frozen,
    witness: Witness,
}

impl Sent {
    /// Commits to the server's encrypted records, and gets the keys once that is logged.
    ///
    /// This fails, by the notary's fault, unless the session's keys and Finished were the true ones. So when a
    /// server refuses them, commit all the same: success shows that the server is to blame.
    pub async fn commit(
        self,
        link: &mut impl Link,
        records: &[u8],
        binding: [u8; 32],
    ) -> Result<Released, Failure> {
        self.release(link, records, binding).await.map_err(Failure::after_guess)
    }

    async fn release(
        self,
        link: &mut impl Link,
        records: &[u8],
        binding: [u8; 32],
    ) -> Result<Released, Error> {
        let Self { mut frozen, mut witness } = self;
        let received_salt = random();
        let commitment = [received_hash(&received_salt, records), binding];
        let channel = &mut frozen.party.channel;
        channel.send(commitment.as_flattened());
        let statement_salt = channel.recv_array(link).await?;
        let times =
            [channel.recv_array(link).await?, channel.recv_array(link).await?].map(u64::from_be_bytes);
        let scalar = Zeroizing::new(channel.recv(link, witness.half.scalar.len()).await?);
        let (fingerprints, revealed) = frozen.receive(link).await?;
        witness.fingerprints = fingerprints;

        let shared = witness.half.shared_secret(&scalar, witness.exchange.server_point());
        let keys = witness.exchange.keys(&shared.ok_or(Error::CheckFailed("key share"))?);
        let statement = witness.statement(commitment, times);
        let has_finished = match &witness.exchange {
            KeyExchange::Tls12(exchange) => witness.finished == exchange.client_finished(&keys),
            KeyExchange::Tls13(_) => true,
        };
        // A false share or a false hash leaves the session with other keys than the server's.
        revealed.party.require(statement.is_for(&keys) && has_finished, "part of the key schedule")?;
        revealed.party.require([witness.session.time_ms(), times[0], times[1]].is_sorted(), "times")?;
        Ok(Released { keys, statement, statement_salt, received_salt, revealed: Some(revealed) })
    }
}

/// A session whose keys the borrower has.
pub struct Released {
    /// The TLS session's keys.
    pub keys: Keys,
    /// The statement, as the borrower rebuilt it. The attestation must be for its digest.
    pub statement: Statement,
    /// The salt of the statement's digest.
    pub statement_salt: [u8; 32],
    /// The salt of the statement's hash of the server's records.
    pub received_salt: [u8; 32],
    revealed: Option<Revealed>,
}

impl Released {
    /// Sends the proof that the borrower computed honestly. The notary answers with its attestation.
    /// The proof is sent once; a second call does nothing.
    pub async fn prove(&mut self, link: &mut impl Link) -> Result<(), Failure> {
        match self.revealed.take() {
            Some(revealed) => revealed.prove(link).await.map_err(Failure::after_guess),
            None => Ok(()),
        }
    }
}
