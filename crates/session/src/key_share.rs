//! Each party's half of the client's ECDHE key, and the shared secret that comes of it.

use blindnotary_engine::circuit::{Builder, Value};
use blindnotary_engine::{Choices, Demand, Engine, Role, Wires};
use blindnotary_mpc::convert::{self, Curve, P256, P384, X25519};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::{Group, Point};

use crate::records::{PendingRecords, Records};

pub(crate) type SecretBytes = convert::Bytes;

/// What a party keeps until the release, when the notary gives its scalar away.
pub(crate) struct Half {
    pub scalar: SecretBytes,
    /// The borrower has the joint point, as TLS sends it. The notary has its own, as the borrower gets it.
    pub point: Point,
    /// In a hybrid group, the borrower's secret of ML-KEM. The notary has as many zeros.
    pub kem_secret: SecretBytes,
}

/// The products that turn the halves into shares of the shared secret. They depend on neither half.
pub(crate) enum KeyShare {
    P256(Side<P256>),
    X25519(Side<X25519>),
    P384(Side<P384>),
}

pub(crate) enum Side<C: Curve> {
    Borrower(Box<(convert::Question<C>, Products<C>)>),
    Notary(Box<convert::Notary<C>>),
}

/// The borrower's side of the products, which it needs only for the notary's answer.
pub(crate) enum Products<C: Curve> {
    Unread { context: [u8; 32], choices: Box<Choices> },
    Checked(convert::Borrower<C>),
}

impl KeyShare {
    pub fn demand(group: Group) -> Demand {
        let products = match group {
            Group::P256 => Side::<P256>::demand(),
            Group::X25519 | Group::X25519MlKem768 => Side::<X25519>::demand(),
            Group::P384 => Side::<P384>::demand(),
        };
        products
            + Demand::each(8 * group.secret_len())
            + Demand::of(Role::Borrower, 8 * group.kem_secret_len())
    }

    pub fn new(engine: &mut Engine, context: &[u8; 32], group: Group) -> Self {
        match group {
            Group::P256 => Self::P256(Side::new(engine, context)),
            Group::X25519 | Group::X25519MlKem768 => Self::X25519(Side::new(engine, context)),
            Group::P384 => Self::P384(Side::new(engine, context)),
        }
    }

    /// Does the rest of its own set-up and starts the records', ahead of the server's point.
    pub async fn settle(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        records: PendingRecords,
    ) -> Result<(Self, PendingRecords), Error> {
        Ok(match self {
            Self::P256(side) => {
                side.settle(engine, link, records).await.map(|it| (Self::P256(it.0), it.1))?
            }
            Self::P384(side) => {
                side.settle(engine, link, records).await.map(|it| (Self::P384(it.0), it.1))?
            }
            Self::X25519(side) => {
                side.settle(engine, link, records).await.map(|it| (Self::X25519(it.0), it.1))?
            }
        })
    }

    /// Commits both parties' additive shares of the secret that the server's point gives, and then any secret of
    /// ML-KEM. The rest of the records'
    /// set-up shares the round trip, so that the borrower computes it while it would otherwise wait.
    pub async fn convert(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        half: &Half,
        server_point: &Point,
        records: PendingRecords,
    ) -> Result<(Wires, Box<Records>), Error> {
        let inputs = [&half.scalar[..], &server_point.bytes];
        let (share, records) = match self {
            Self::P256(side) => side.convert(engine, link, inputs, records).await?,
            Self::P384(side) => side.convert(engine, link, inputs, records).await?,
            Self::X25519(side) => side.convert(engine, link, inputs, records).await?,
        };
        Ok((commit_shares(engine, link, &share, &half.kem_secret).await?, records))
    }
}

pub(crate) async fn commit_shares(
    engine: &mut Engine,
    link: &mut impl Link,
    share: &[u8],
    kem_secret: &[u8],
) -> Result<Wires, Error> {
    let inputs = SecretBytes::from([share, kem_secret].concat());
    let borrower = engine.input(link, Role::Borrower, &inputs).await?;
    let notary = engine.input(link, Role::Notary, share).await?;
    let [own, kem] = [0..share.len(), share.len()..inputs.len()].map(|part| borrower.wires().slice(part));
    Ok(Wires::concat(&[&own, notary.wires(), &kem]))
}

/// Takes the [committed shares](KeyShare::convert) as a circuit's next inputs, and gives the shared secret as
/// TLS spells it: big-endian on P-256 and P-384, and little-endian on X25519, behind any secret of ML-KEM.
pub(crate) fn add_shares(builder: &mut Builder, group: Group) -> Vec<Value> {
    const MAX: u32 = u32::MAX;
    let [a, b] = [(); 2].map(|()| builder.big_endian_inputs(group.secret_len()));
    match group {
        Group::P256 => builder.add_modulo(&a, &b, &[MAX, 1, 0, 0, 0, MAX, MAX, MAX]),
        Group::P384 => {
            builder.add_modulo(&a, &b, &[MAX, MAX, MAX, MAX, MAX, MAX, MAX, MAX - 1, MAX, 0, 0, MAX])
        }
        Group::X25519 | Group::X25519MlKem768 => {
            let sum = builder.add_modulo(&a, &b, &[MAX >> 1, MAX, MAX, MAX, MAX, MAX, MAX, MAX - 18]);
            let kem_secret = builder.big_endian_inputs(group.kem_secret_len());
            kem_secret.into_iter().chain(sum.into_iter().rev().map(|word| builder.swap_bytes(word))).collect()
        }
    }
}

impl Half {
    /// Draws the notary's half.
    pub fn of_notary(group: Group) -> Self {
        let (scalar, bytes) = match group {
            Group::P256 => convert::notary_key::<P256>(),
            Group::X25519 | Group::X25519MlKem768 => convert::notary_key::<X25519>(),
            Group::P384 => convert::notary_key::<P384>(),
        };
        Self { scalar, point: Point { group, bytes }, kem_secret: vec![0; group.kem_secret_len()].into() }
    }

    /// The length of the notary's point.
    pub fn notary_point_len(group: Group) -> usize {
        match group {
            Group::P256 => convert::point_len::<P256>(),
            Group::X25519 | Group::X25519MlKem768 => convert::point_len::<X25519>(),
            Group::P384 => convert::point_len::<P384>(),
        }
    }

    /// Draws the borrower's half for one connection. Fails if the notary's point is off the curve.
    pub fn of_borrower(Point { group, bytes }: &Point) -> Result<Self, Error> {
        let (scalar, bytes) = match group {
            Group::P256 => convert::joint_key::<P256>(bytes),
            Group::X25519 | Group::X25519MlKem768 => convert::joint_key::<X25519>(bytes),
            Group::P384 => convert::joint_key::<P384>(bytes),
        }?;
        Ok(Self { scalar, point: Point { group: *group, bytes }, kem_secret: SecretBytes::default() })
    }

    /// For the borrower: the secret that the server has, if `theirs` is the notary's true scalar. This
    /// doesn't rest on the joint computation, so it shows up any lie in that.
    pub fn shared_secret(&self, theirs: &[u8], server_point: &Point) -> Option<SecretBytes> {
        let scalars = [&self.scalar[..], theirs];
        let client = &self.point;
        match client.group {
            Group::P256 => convert::shared_secret::<P256>(scalars, &client.bytes, &server_point.bytes),
            Group::P384 => convert::shared_secret::<P384>(scalars, &client.bytes, &server_point.bytes),
            Group::X25519 | Group::X25519MlKem768 => {
                let mut secret =
                    convert::shared_secret::<X25519>(scalars, &client.bytes, &server_point.bytes)?;
                secret.reverse();
                Some([&self.kem_secret[..], &secret].concat().into())
            }
        }
    }
}

impl<C: Curve> Side<C> {
    fn demand() -> Demand {
        Demand::of(Role::Borrower, convert::ots::<C>()) + Demand::bulk(convert::setup_len::<C>())
    }

    fn new(engine: &mut Engine, context: &[u8; 32]) -> Self {
        if engine.party.role() == Role::Notary {
            let (share, message) = convert::Notary::new(context, &engine.offer_random(convert::ots::<C>()));
            engine.party.channel.send(&message);
            return Self::Notary(share.into());
        }
        let choices = engine.choose_random(convert::ots::<C>());
        let question = convert::Question::new(context, &choices.bits);
        Self::Borrower((question, Products::Unread { context: *context, choices: choices.into() }).into())
    }

    async fn settle(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        records: PendingRecords,
    ) -> Result<(Self, PendingRecords), Error> {
        let Self::Borrower(side) = self else { return Ok((self, records)) };
        let (question, products) = *side;
        let (products, records) = products.read(engine, link, records).await?;
        Ok((Self::Borrower((question, Products::Checked(products)).into()), records))
    }

    /// This party's additive share, big-endian.
    async fn convert(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        [scalar, server_point]: [&[u8]; 2],
        records: PendingRecords,
    ) -> Result<(SecretBytes, Box<Records>), Error> {
        let len = convert::secret_len::<C>();
        match self {
            Self::Borrower(side) => {
                let (question, products) = *side;
                let (asked, question) = question.ask(scalar, server_point)?;
                engine.party.channel.send(&question);
                engine.party.channel.flush(link).await?;
                let (products, records) = products.read(engine, link, records).await?;
                let answer = engine.party.channel.recv(link, 2 * len).await?;
                let records = records.finish(engine, link).await?;
                let (share, last) = products.finish(asked, &answer)?;
                engine.party.channel.send(&last);
                Ok((share, records))
            }
            Self::Notary(share) => {
                let question = engine.party.channel.recv(link, 2 * len).await?;
                let (waiting, answer) = share.answer(scalar, server_point, &question)?;
                engine.party.channel.send(&answer);
                let records = records.finish(engine, link).await?;
                Ok((waiting.finish(&engine.party.channel.recv(link, len).await?)?, records))
            }
        }
    }
}

impl<C: Curve> Products<C> {
    /// Receives the notary's offers for the products and the records, unless that has been done. The products' check
    /// waits for that of the notary's trees, since its verdict depends on MACs.
    async fn read(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        records: PendingRecords,
    ) -> Result<(convert::Borrower<C>, PendingRecords), Error> {
        let (context, choices) = match self {
            Self::Unread { context, choices } => (context, choices),
            Self::Checked(products) => return Ok((products, records)),
        };
        let message = engine.party.channel.recv(link, convert::setup_len::<C>()).await?;
        let records = records.start(engine, link).await?;
        let (choices, pads) = engine.chosen(link, *choices).await?;
        Ok((convert::Borrower::new(&context, &choices, &pads, &message)?, records))
    }
}
