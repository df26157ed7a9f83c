//! The session up to the request, written once for both parties.

use blindnotary_crypto::Gf128;
use blindnotary_engine::{
    Channel, Connecting, Demand, Engine, Frozen, Garbled, Pace, Powers, Role, Secret, Start, Wires,
};
use blindnotary_mpc::{Error, Link};
use blindnotary_statement::{Facts, Statement, Timed, fingerprint_block};
use blindnotary_tls::v13::HandshakeSecrets;
use blindnotary_tls::{Iv, KeyExchange, Point, Version};
use blindnotary_trust::SessionId;

use crate::key_share::{Half, KeyShare};
use crate::message::{Greeting, Offer, RequestLen, Transcript};
use crate::plan::Plan;
use crate::records::{Derived, Encrypted, Keyed, PendingRecords, Records};
use crate::request::Unsent;
use crate::{v12, v13};

/// All that a session's steps need of the engine.
pub(crate) fn demand(plan: Plan) -> Demand {
    let mode = plan.mode();
    let for_schedule = match mode.suite.version() {
        Version::Tls12 => v12::demand(mode),
        Version::Tls13 => v13::Schedule::demand(plan),
    };
    KeyShare::demand(mode.group) + for_schedule + Records::demand(plan)
}

/// A party's channel, with the most that it accepts in a session.
pub(crate) fn channel(role: Role, plan: Plan) -> Channel {
    let bytes = plan.cost().traffic;
    let upload = Pace::even(6144 + 3 * plan.request_capacity());
    match role {
        Role::Borrower => Channel::new(bytes * 3 / 2, upload),
        Role::Notary => Channel::new(bytes / 6, plan.pace()),
    }
}

/// A session whose set-up is under way.
pub(crate) struct Preparing {
    connecting: Box<Connecting>,
    session: SessionId,
    context: [u8; 32],
    plan: Plan,
    /// The key schedule's circuits, in order.
    garbled: Vec<Garbled>,
}

/// A session that is ready for the server's hello.
pub(crate) struct SetUp {
    engine: Box<Engine>,
    pub session: SessionId,
    pub plan: Plan,
    key_share: KeyShare,
    /// The key schedule's circuits, in order.
    garbled: Vec<Garbled>,
    records: PendingRecords,
}

impl Preparing {
    /// Takes the first flight each way. The notary's point is the first message on the `channel`, and has passed.
    pub async fn new(
        link: &mut impl Link,
        channel: Channel,
        session: SessionId,
        offer: &Offer,
        start: Start<'_>,
    ) -> Result<Self, Error> {
        let material = [&session.to_bytes()[..], &offer.to_bytes()].concat();
        let context = blake3::derive_key("blindnotary joint computation v1", &material);
        let plan = offer.plan;
        let mode = plan.mode();
        let demand = demand(plan);
        // Every nested future keeps room for each state that it owns, so the states must be small.
        let mut connecting = Box::new(Connecting::new(link, channel, context, start, demand).await?);
        let circuits = match mode.suite.version() {
            Version::Tls12 => v12::circuits(mode).to_vec(),
            Version::Tls13 => v13::circuits(mode, plan.is_chained()),
        };
        let mut garbled = Vec::new();
        for circuit in circuits {
            garbled.push(connecting.party.garble(link, circuit).await?);
        }
        Ok(Self { connecting, session, context, plan, garbled })
    }

    pub async fn finish(self, link: &mut impl Link) -> Result<SetUp, Error> {
        let Self { connecting, session, context, plan, garbled } = self;
        let mut engine = Box::new(connecting.finish(link).await?);
        if !plan.folds() {
            engine.close_supply();
        }
        let key_share = KeyShare::new(&mut engine, &context, plan.mode().group);
        let mut records = PendingRecords::Planned(plan);
        // The notary is idle until the borrower's trees come, while the borrower first asks for the key exchange.
        if engine.party.role() == Role::Notary {
            engine.party.channel.flush(link).await?;
            records = records.start(&mut engine, link).await?;
            engine.party.channel.end_flight_with_trees(link).await?;
            engine.respond(link).await?;
        }
        engine.party.channel.end_brief_flight(link).await?;
        Ok(SetUp { engine, session, plan, key_share, garbled, records })
    }
}

impl SetUp {
    pub fn channel(&mut self) -> &mut Channel {
        &mut self.engine.party.channel
    }

    /// For the borrower: waits for one more of the frames that come unasked, if one is due.
    pub async fn read_on(&mut self, link: &mut impl Link) -> Result<bool, Error> {
        self.engine.read_on(link).await
    }

    /// The notary sends all the bulk that it has, and the borrower makes room for it. Nothing else is then due.
    pub async fn hasten(self, link: &mut impl Link) -> Result<Self, Error> {
        let Self { mut engine, key_share, records, .. } = self;
        engine.party.channel.deliver_all(link).await?;
        let (key_share, records) = key_share.settle(&mut engine, link, records).await?;
        engine.answer(link).await?;
        Ok(Self { engine, key_share, records, ..self })
    }

    /// Moves all the set-up's bulk now, which would otherwise share the handshake's flights.
    pub async fn settle(self, link: &mut impl Link) -> Result<Self, Error> {
        let Self { mut engine, session, plan, key_share, mut garbled, records } = self;
        let (key_share, records) = key_share.settle(&mut engine, link, records).await?;
        let mut records = records.finish(&mut engine, link).await?;
        if plan.folds() {
            Box::pin(records.cipher.fold(&mut engine, link)).await?;
        }
        engine.party.channel.settle(link).await?;
        records.cipher.complete(&mut engine, link).await?;
        records.cipher.rest();
        garbled.iter_mut().for_each(Garbled::rest);
        engine.rest();
        if engine.party.role() == Role::Notary {
            engine.party.channel.set_pace(plan.settled_pace());
            engine.party.channel.send(&[0]);
        } else {
            engine.party.channel.recv(link, 1).await?;
        }
        Ok(Self { engine, session, plan, key_share, garbled, records: PendingRecords::Finished(records) })
    }

    /// Runs the key schedule as far as `greeting` allows.
    pub async fn greet(
        self,
        link: &mut impl Link,
        half: Half,
        random_salt: [u8; 32],
        greeting: Greeting,
    ) -> Result<Greeted, Error> {
        let Self { mut engine, session, plan, key_share, garbled, records } = self;
        let server_point = match &greeting {
            Greeting::Tls12 { exchange, .. } => &exchange.server_point,
            Greeting::Tls13 { server_point, .. } => server_point,
        };
        let (shares, records) = key_share.convert(&mut engine, link, &half, server_point, records).await?;
        let records = Box::new(records.commit_powers(&mut engine, link).await?);
        match greeting {
            Greeting::Tls12 { exchange, request_len } => {
                let derived = v12::derive(&mut engine, link, garbled, shares, &exchange).await?;
                let keying = Keying { engine, session, plan, random_salt, half, records };
                let unchecked =
                    keying.encrypt(link, KeyExchange::Tls12(exchange), derived, request_len).await?;
                Ok(Greeted::Tls12(unchecked.into()))
            }
            Greeting::Tls13 { server_point, hello_hash } => {
                let schedule = v13::Schedule::new(plan, garbled);
                let (secrets, schedule) = schedule.start(&mut engine, link, shares, &hello_hash).await?;
                let keying = Keying { engine, session, plan, random_salt, half, records };
                Ok(Greeted::Tls13(
                    AwaitingFlight { keying, plan, schedule, server_point, hello_hash, secrets }.into(),
                ))
            }
        }
    }
}

/// How far the server's hello takes a session.
pub(crate) enum Greeted {
    Tls12(Box<Unchecked>),
    Tls13(Box<AwaitingFlight>),
}

/// A session of TLS 1.3 whose borrower is reading the server's flight.
pub(crate) struct AwaitingFlight {
    keying: Keying,
    pub plan: Plan,
    schedule: v13::Salted,
    server_point: Point,
    hello_hash: Vec<u8>,
    /// The notary's are zeros.
    pub secrets: HandshakeSecrets,
}

impl AwaitingFlight {
    pub fn channel(&mut self) -> &mut Channel {
        &mut self.keying.engine.party.channel
    }

    pub async fn finish(self, link: &mut impl Link, transcript: Transcript) -> Result<Box<Unchecked>, Error> {
        let Self { mut keying, plan, schedule, server_point, hello_hash, .. } = self;
        let Transcript { handshake_hash, request_len } = transcript;
        let block = fingerprint_block(&keying.session);
        let derived = schedule.finish(&mut keying.engine, link, &handshake_hash, block).await?;
        let exchange = blindnotary_tls::v13::Exchange {
            suite: plan.mode().suite,
            server_point,
            hello_hash,
            handshake_hash,
        };
        keying.encrypt(link, KeyExchange::Tls13(exchange), derived, request_len).await.map(Box::new)
    }
}

/// A session whose key schedule is under way.
struct Keying {
    engine: Box<Engine>,
    session: SessionId,
    plan: Plan,
    random_salt: [u8; 32],
    half: Half,
    records: Box<Records<Powers>>,
}

impl Keying {
    /// Encrypts every block that the session needs, and TLS 1.2's Finished.
    async fn encrypt(
        self,
        link: &mut impl Link,
        exchange: KeyExchange,
        mut derived: Derived,
        request_len: RequestLen,
    ) -> Result<Unchecked, Error> {
        let Self { mut engine, session, plan, random_salt, half, records } = self;
        let most = request_len.unwrap_or(plan.capacities());
        let keyed = records
            .run(&mut engine, link, &mut derived, fingerprint_block(&session), &most[..plan.records()])
            .await?;
        let message = &mut derived.finished;
        deviate!(engine.party.role(), Plaintext, message);
        let finished = match keyed.finished {
            Some(nonce) => keyed.tagger.seal_public(&mut engine.party, link, nonce, message).await?,
            None => Encrypted::default(),
        };
        let witness = Witness {
            session,
            random_salt,
            half,
            exchange,
            client_iv: derived.client_iv,
            server_iv: derived.server_iv,
            finished: derived.finished,
            fingerprints: Secret::default(),
            sent_hash: [0; 32],
            cut: None,
        };
        let Keyed { tagger, request, fingerprints, offset, .. } = keyed;
        let unsent = Unsent { plan, tagger, nonces: request, finished: finished.ciphertext };
        Ok(Unchecked {
            engine,
            unsent,
            request_len,
            fingerprints,
            offset,
            finished: finished.record,
            witness,
        })
    }
}

/// A session whose keys exist, but whose notary the borrower has yet to check.
pub(crate) struct Unchecked {
    engine: Box<Engine>,
    unsent: Unsent,
    pub request_len: RequestLen,
    fingerprints: Wires,
    offset: Wires,
    /// The client's Finished record. Empty in TLS 1.3.
    pub finished: Vec<u8>,
    witness: Witness,
}

impl Unchecked {
    /// Checks the notary, which gets the request's ciphertext only by passing, and then tags that. The
    /// notary passes no bytes, and only the borrower gets the records.
    pub async fn seal(
        self,
        link: &mut impl Link,
        request: &[u8],
    ) -> Result<(Vec<u8>, Frozen, Witness), Error> {
        let mut ciphertext = self.unsent.encrypt(request);
        let (unsent, mut frozen, mut witness) = self.check(link, &mut ciphertext).await?;
        let record = unsent.tag(&mut frozen.party, link, ciphertext, &mut witness).await?;
        Ok((record, frozen, witness))
    }

    /// Checks the notary, and leaves the request for later.
    pub async fn pause(self, link: &mut impl Link) -> Result<(Unsent, Frozen, Witness), Error> {
        let (unsent, mut frozen, witness) = self.check(link, &mut []).await?;
        frozen.party.channel.flush(link).await?;
        Ok((unsent, frozen, witness))
    }

    /// The borrower's check, with which the notary gets H + g and the fingerprints.
    async fn check(
        self,
        link: &mut impl Link,
        ciphertext: &mut [u8],
    ) -> Result<(Unsent, Frozen, Witness), Error> {
        let Self { engine, mut unsent, fingerprints, offset, mut witness, .. } = self;
        let shown = Wires::concat(&[&offset, &fingerprints]);
        let (shown, frozen) = engine.check_notary(link, [shown, fingerprints], ciphertext).await?;
        if let Some((&offset, fingerprints)) = shown.split_first_chunk() {
            unsent.tagger.offset = Some(Gf128::from_bytes(offset));
            witness.fingerprints = fingerprints.to_vec().into();
        }
        Ok((unsent, frozen, witness))
    }
}

/// What a party has seen for itself, and keeps until the release.
pub(crate) struct Witness {
    pub session: SessionId,
    random_salt: [u8; 32],
    pub half: Half,
    pub exchange: KeyExchange,
    client_iv: Iv,
    /// None in TLS 1.3, where it comes with the fingerprints.
    server_iv: Option<Iv>,
    /// The client's Finished message, if the parties made it.
    pub finished: Vec<u8>,
    /// The client's, then the server's, which TLS 1.3 follows with the server's IV. The borrower has none until the
    /// release. In TLS 1.3 the notary has only the client's until the borrower has proved the rest.
    pub fingerprints: Secret<u8>,
    pub sent_hash: [u8; 32],
    /// If the request has two records, its bytes in the first.
    pub cut: Option<u16>,
}

impl Witness {
    /// With the borrower's commitment, and the notary's times of the request and of that. What the
    /// party has yet to learn of the server's key is zeros, which the statement's first digest doesn't cover.
    pub fn statement(
        &self,
        [received_hash, binding]: [[u8; 32]; 2],
        [sent_ms, committed_ms]: [u64; 2],
    ) -> Statement {
        let mut known = [0; 16 + 16 + 12];
        known[..self.fingerprints.len()].copy_from_slice(&self.fingerprints);
        let (fingerprints, proved_iv) = known.as_chunks();
        let facts = Facts {
            session: self.session,
            exchange: self.exchange.clone(),
            client_iv: self.client_iv,
            server_iv: self.server_iv.unwrap_or_else(|| Iv::new(Version::Tls13, proved_iv)),
            client_fingerprint: fingerprints[0],
            server_fingerprint: fingerprints[1],
            sent_hash: self.sent_hash,
            received_hash,
            binding,
        };
        let timed = Timed { facts, random_salt: self.random_salt, sent_ms, committed_ms };
        match self.cut {
            None => Statement::V6(timed),
            Some(cut) => Statement::V7(timed, cut),
        }
    }
}
