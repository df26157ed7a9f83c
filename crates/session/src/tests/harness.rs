//! Runs a session against a server's key that the test knows.

use std::cell::{Cell, RefCell};

use blindnotary_crypto::{Gf128, Prg};
use blindnotary_tls::record::ContentType;
use blindnotary_tls::v13::HandshakeSecrets;
use blindnotary_tls::{Iv, KeyExchange, Keys, Mode, Scalar, Version, v12, v13};
use blindnotary_trust::testing::Fleet;

use crate::borrower::Failure;
use crate::{Error, Extent, Plan, borrower, notary};
use blindnotary_engine::testing::cheat::SCRIPT;
use blindnotary_engine::testing::{End, Tamper, ends, run_until_stalled};

pub struct Case<'a> {
    pub seed: u64,
    pub mode: Mode,
    pub capacity: usize,
    pub tower_rounds: u8,
    pub is_chained: bool,
    pub request_len: usize,
    /// Whether the plan has a record for the last blank line, and whether the request uses that.
    pub holds_back: [bool; 2],
    /// The request's bytes in the first record, if the borrower chooses that.
    pub cut: Option<usize>,
    pub extended_master: bool,
    /// Whether the borrower asks for all the bulk, and reads it, before anything else.
    pub hastens: bool,
    pub complete_first: bool,
    /// How many connections to the server are given up before the one that is used.
    pub redials: usize,
    /// Whether the notary is checked before the request is known.
    pub pauses: bool,
    /// Whether a borrower in TLS 1.3 finds that the server's flight doesn't decrypt.
    pub acquits: bool,
    /// What the log's receipt is for, given the digest that it should be for.
    pub logged: fn([u8; 32]) -> [u8; 32],
    pub tamper: Tamper<'a>,
}

impl Default for Case<'_> {
    fn default() -> Self {
        Self {
            seed: 0,
            mode: Mode::default(),
            capacity: 48,
            tower_rounds: 0,
            is_chained: false,
            request_len: 40,
            holds_back: [false; 2],
            cut: None,
            extended_master: true,
            hastens: false,
            complete_first: false,
            redials: 0,
            pauses: false,
            acquits: false,
            logged: |digest| digest,
            tamper: &|_, _, _| (),
        }
    }
}

impl Case<'_> {
    pub fn plan(&self) -> Plan {
        let plan = Plan::new(self.mode, self.capacity).unwrap();
        if self.holds_back[0] { plan.holding_back() } else { plan }
            .with_methods(self.tower_rounds, self.is_chained)
            .unwrap()
    }
}

/// How far the borrower got.
#[derive(Default)]
pub struct Seen {
    pub request: Vec<u8>,
    pub abandoned: Vec<borrower::ClientValues>,
    pub exchange: Option<KeyExchange>,
    pub shared_secret: Vec<u8>,
    /// In TLS 1.3, what the borrower was given to read the server's flight.
    pub handshake_secrets: Option<HandshakeSecrets>,
    /// The keys as the server derives them.
    pub server_keys: Option<Keys>,
    pub finished_record: Option<Vec<u8>>,
    pub was_ready: bool,
    pub request_record: Option<Vec<u8>>,
    pub released: Option<borrower::Released>,
}

impl Seen {
    pub fn tls12(&self) -> &v12::Exchange {
        let Some(KeyExchange::Tls12(exchange)) = &self.exchange else { panic!("no handshake of TLS 1.2") };
        exchange
    }

    /// Whether the server would go on after the client's Finished.
    pub fn server_accepts(&self) -> bool {
        match (&self.server_keys, &self.exchange) {
            (Some(keys), Some(KeyExchange::Tls12(exchange))) => {
                let finished =
                    keys.client_cipher().seal(ContentType::Handshake, 0, &exchange.client_finished(keys));
                self.finished_record == Some(finished)
            }
            (_, Some(KeyExchange::Tls13(exchange))) => {
                let expected =
                    HandshakeSecrets::derive(exchange.suite, &self.shared_secret, &exchange.hello_hash);
                let secrets = self.handshake_secrets.as_ref();
                secrets.is_some_and(|given| {
                    (&given.client, &given.server) == (&expected.client, &expected.server)
                })
            }
            _ => false,
        }
    }
}

pub struct Outcome<'a> {
    pub seen: Seen,
    /// `None` if the party was still waiting for bytes that will never come.
    pub borrower: Option<Result<(), Error>>,
    pub guess_possible: bool,
    pub notary: Option<Result<notary::Passed, Error>>,
    pub ends: [End<'a>; 2],
}

thread_local! {
    /// The shared secret and the exchange of this thread's session, for a lie that must be worked out.
    pub static TRUTH: RefCell<Option<(Vec<u8>, KeyExchange)>> = const { RefCell::new(None) };
}

pub const RECORDS: &[u8] = b"the server's encrypted records";
pub const BINDING: [u8; 32] = [7; 32];

pub fn run<'a>(case: &Case<'a>) -> Outcome<'a> {
    let [mut near, mut far] = ends(case.tamper);
    let fleet = Fleet::new();
    let session = fleet.session(1_800_000_000_000);
    let now_ms = session.time_ms();
    let proposal = borrower::Proposal::new(case.plan());
    let offer = notary::Offer::parse(proposal.offer()).unwrap();
    let mut seen = Seen::default();
    let mut borrower = None;
    let mut notary = None;

    let both = futures::future::join(
        async {
            borrower = Some(borrow(case, proposal, &mut near, session, &mut seen).await);
            near.close();
        },
        async {
            let serve = async {
                let started = offer.prepare(&mut far, session).await?.start(&mut far).await?;
                // The clock moves on at each reading. A session that pauses must take none before its request.
                let clock = Cell::new(now_ms);
                let read = || {
                    clock.update(|now| now + 1);
                    clock.get()
                };
                let waiting = started.handshake(&mut far, async { read() }).await?;
                assert_eq!(clock.get() == now_ms, case.pauses);
                let committed = waiting.commitment(&mut far, read).await?;
                let logged = fleet.log_commitment(session, (case.logged)(committed.digest()));
                committed.release(&mut far, logged).await?.check(&mut far).await
            };
            notary = Some(serve.await);
            far.close();
        },
    );
    run_until_stalled(both);
    let guess_possible = matches!(borrower, Some(Err(Failure { guess_possible: true, .. })));
    let borrower = borrower.map(|result| result.map_err(|failure| failure.error));
    Outcome { seen, borrower, guess_possible, notary, ends: [near, far] }
}

async fn borrow(
    case: &Case<'_>,
    proposal: borrower::Proposal,
    link: &mut End<'_>,
    session: blindnotary_trust::SessionId,
    seen: &mut Seen,
) -> Result<(), Failure> {
    let mut prg = Prg::new(Gf128(case.seed.into()));
    seen.request = vec![0; case.request_len];
    prg.fill_bytes(&mut seen.request);
    let mut array = || {
        let mut bytes = [0; 32];
        prg.fill_bytes(&mut bytes);
        bytes
    };
    let Mode { suite, group } = case.mode;
    let server = Scalar::new(group, array());
    let preparing = proposal.prepare(link, session).await?;
    seen.abandoned = (0..case.redials).map(|_| preparing.notary_point().client_values()).collect();
    let kem_secret = &[0x4b; 32][..group.kem_secret_len()];
    let client = preparing.notary_point().client_values().with_kem_secret(kem_secret);
    let exchange = seen.exchange.insert(match suite.version() {
        Version::Tls12 => KeyExchange::Tls12(v12::Exchange {
            suite,
            server_point: server.point(),
            client_random: client.random(),
            server_random: array(),
            handshake_hash: [array(), array()].concat()[..suite.hash_len()].to_vec(),
            extended_master: case.extended_master,
        }),
        Version::Tls13 => KeyExchange::Tls13(v13::Exchange {
            suite,
            server_point: server.point(),
            hello_hash: [array(), array()].concat()[..suite.hash_len()].to_vec(),
            handshake_hash: [array(), array()].concat()[..suite.hash_len()].to_vec(),
        }),
    });

    let mut prepared = preparing.finish(link).await?;
    if case.hastens {
        while prepared.read_on(link).await? {}
        prepared = prepared.hasten(link).await?;
        while prepared.read_on(link).await? {}
    }
    if case.complete_first {
        prepared = prepared.complete(link).await?;
    }
    seen.shared_secret = [kem_secret, &server.shared_secret(client.point())].concat();
    TRUTH.set(Some((seen.shared_secret.clone(), exchange.clone())));
    let keys = seen.server_keys.insert(exchange.keys(&seen.shared_secret));
    if let [Iv::Tls12(client), Iv::Tls12(server)] = [keys.client_iv, keys.server_iv] {
        SCRIPT.with_borrow_mut(|script| script.guess = [client, server].concat());
    }

    let extent = match (case.cut, case.holds_back[1]) {
        (Some(first), _) => Extent::Cut { len: case.request_len, first },
        (None, true) => Extent::HoldingBack(case.request_len),
        (None, false) => Extent::Whole(case.request_len),
    };
    let request_len = if case.pauses { Extent::Later } else { extent };
    let checking = match exchange {
        KeyExchange::Tls12(exchange) => {
            let (finished, checking) = prepared.handshake(link, client, exchange, request_len).await?;
            seen.finished_record = Some(finished);
            checking
        }
        KeyExchange::Tls13(exchange) => {
            let (secrets, reading) = prepared
                .handshake_secrets(link, client, &exchange.server_point, &exchange.hello_hash)
                .await?;
            seen.handshake_secrets = Some(secrets);
            if case.acquits {
                return reading.acquit(link).await;
            }
            reading.handshake(link, &exchange.handshake_hash, request_len).await?
        }
    };
    let (request, sent) = if case.pauses {
        let ready = checking.pause(link).await?;
        seen.was_ready = true;
        ready.seal(link, &seen.request, extent).await?
    } else {
        checking.seal(link, &seen.request).await?
    };
    seen.request_record = Some(request);
    seen.released.insert(sent.commit(link, RECORDS, BINDING).await?).prove(link).await
}
