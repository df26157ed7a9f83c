//! Each party's half of the client's ECDHE key, and the shared secret that comes of it.

use blindnotary_engine::circuit::{Builder, Value};
use blindnotary_engine::{Channel, Demand, Engine, Role, Wires};
use blindnotary_mpc::convert::{self, Curve, P256, P384, X25519};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::{Group, Point};

pub(crate) type SecretBytes = convert::Bytes;

pub(crate) struct KeyShare {
    pub half: Half,
    products: Products,
}

/// What a party keeps until the release, when the notary gives its scalar away.
pub(crate) struct Half {
    pub scalar: SecretBytes,
    /// The notary's has no bytes.
    pub client_point: Point,
}

enum Products {
    P256(Side<P256>),
    X25519(Side<X25519>),
    P384(Side<P384>),
}

enum Side<C: Curve> {
    Borrower(Box<convert::Borrower<C>>),
    Notary(Box<convert::Notary<C>>),
}

impl KeyShare {
    pub fn demand(group: Group) -> Demand {
        let products = match group {
            Group::P256 => Side::<P256>::demand(),
            Group::X25519 => Side::<X25519>::demand(),
            Group::P384 => Side::<P384>::demand(),
        };
        products + Demand::each(8 * group.secret_len())
    }

    pub async fn new(
        engine: &mut Engine,
        link: &mut impl Link,
        context: &[u8; 32],
        group: Group,
    ) -> Result<Self, Error> {
        let (half, products) = match group {
            Group::P256 => {
                let side = Side::new(engine, link, context).await?;
                (side.half(group), Products::P256(side))
            }
            Group::X25519 => {
                let side = Side::new(engine, link, context).await?;
                (side.half(group), Products::X25519(side))
            }
            Group::P384 => {
                let side = Side::new(engine, link, context).await?;
                (side.half(group), Products::P384(side))
            }
        };
        Ok(Self { half, products })
    }

    /// Commits both parties' additive shares of the secret that the server's point gives.
    pub async fn convert(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        server_point: &Point,
    ) -> Result<(Wires, Half), Error> {
        let channel = &mut engine.party.channel;
        let share = match self.products {
            Products::P256(side) => side.convert(channel, link, &server_point.bytes).await?,
            Products::P384(side) => side.convert(channel, link, &server_point.bytes).await?,
            Products::X25519(side) => side.convert(channel, link, &server_point.bytes).await?,
        };
        Ok((commit_shares(engine, link, &share).await?, self.half))
    }
}

pub(crate) async fn commit_shares(
    engine: &mut Engine,
    link: &mut impl Link,
    share: &[u8],
) -> Result<Wires, Error> {
    let borrower = engine.input(link, Role::Borrower, share).await?;
    let notary = engine.input(link, Role::Notary, share).await?;
    Ok(Wires::concat(&[borrower.wires(), notary.wires()]))
}

/// Takes the [committed shares](KeyShare::convert) as a circuit's next inputs, and gives the shared secret as
/// TLS spells it: big-endian on P-256 and P-384, and little-endian on X25519.
pub(crate) fn add_shares(builder: &mut Builder, group: Group) -> Vec<Value> {
    const MAX: u32 = u32::MAX;
    let [a, b] = [(); 2].map(|()| builder.big_endian_inputs(group.secret_len()));
    match group {
        Group::P256 => builder.add_modulo(&a, &b, &[MAX, 1, 0, 0, 0, MAX, MAX, MAX]),
        Group::P384 => {
            builder.add_modulo(&a, &b, &[MAX, MAX, MAX, MAX, MAX, MAX, MAX, MAX - 1, MAX, 0, 0, MAX])
        }
        Group::X25519 => {
            let sum = builder.add_modulo(&a, &b, &[MAX >> 1, MAX, MAX, MAX, MAX, MAX, MAX, MAX - 18]);
            sum.into_iter().rev().map(|word| builder.swap_bytes(word)).collect()
        }
    }
}

impl Half {
    /// For the borrower: the secret that the server has, if `theirs` is the notary's true scalar. This
    /// doesn't rest on the joint computation, so it shows up any lie in that.
    pub fn shared_secret(&self, theirs: &[u8], server_point: &Point) -> Option<SecretBytes> {
        let scalars = [&self.scalar[..], theirs];
        let client = &self.client_point;
        match client.group {
            Group::P256 => convert::shared_secret::<P256>(scalars, &client.bytes, &server_point.bytes),
            Group::P384 => convert::shared_secret::<P384>(scalars, &client.bytes, &server_point.bytes),
            Group::X25519 => {
                let mut secret =
                    convert::shared_secret::<X25519>(scalars, &client.bytes, &server_point.bytes)?;
                secret.reverse();
                Some(secret)
            }
        }
    }
}

impl<C: Curve> Side<C> {
    fn demand() -> Demand {
        Demand::of(Role::Borrower, convert::ots::<C>()) + Demand::bulk(convert::setup_len::<C>())
    }

    async fn new(engine: &mut Engine, link: &mut impl Link, context: &[u8; 32]) -> Result<Self, Error> {
        if engine.party.role() == Role::Notary {
            let (share, message) = convert::Notary::new(context, &engine.offer_random(convert::ots::<C>()));
            engine.party.channel.send(&message);
            return Ok(Self::Notary(share.into()));
        }
        let (choices, pads) = engine.choose_random(link, convert::ots::<C>()).await?;
        let message = engine.party.channel.recv(link, convert::setup_len::<C>()).await?;
        Ok(Self::Borrower(convert::Borrower::new(context, &choices, &pads, &message)?.into()))
    }

    fn half(&self, group: Group) -> Half {
        let (scalar, bytes) = match self {
            Self::Borrower(share) => (share.secret(), share.client_point().to_vec()),
            Self::Notary(share) => (share.secret(), Vec::new()),
        };
        Half { scalar, client_point: Point { group, bytes } }
    }

    /// This party's additive share, big-endian.
    async fn convert(
        self,
        channel: &mut Channel,
        link: &mut impl Link,
        server_point: &[u8],
    ) -> Result<SecretBytes, Error> {
        match self {
            Self::Borrower(share) => {
                let (waiting, question) = share.start(server_point)?;
                let answer = channel.exchange(link, &question).await?;
                let (share, last) = waiting.finish(&answer)?;
                channel.send(&last);
                Ok(share)
            }
            Self::Notary(share) => {
                let len = convert::secret_len::<C>();
                let (waiting, answer) = share.answer(server_point, &channel.recv(link, 2 * len).await?)?;
                channel.send(&answer);
                waiting.finish(&channel.recv(link, len).await?)
            }
        }
    }
}
