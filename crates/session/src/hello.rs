//! The borrower's values for one connection to the server.

use blindnotary_crypto::random;
use blindnotary_mpc::Error;
use blindnotary_statement::client_random;
use blindnotary_tls::Point;
use blindnotary_trust::SessionId;

use crate::key_share::Half;

/// The notary's half of the client's public key, which comes with the admission.
#[derive(Clone)]
pub struct NotaryPoint {
    session: SessionId,
    point: Point,
}

impl NotaryPoint {
    /// Fails unless the point is on its curve.
    pub(crate) fn new(session: SessionId, point: Point) -> Result<Self, Error> {
        Half::of_borrower(&point)?;
        Ok(Self { session, point })
    }

    /// Draws a random and a scalar. Every connection to the server needs a call of its own.
    pub fn client_values(&self) -> ClientValues {
        let half = Half::of_borrower(&self.point).expect("the point has been checked");
        ClientValues { session: self.session, salt: random(), half }
    }
}

/// The client's random and key share for one connection. A session uses one, and the notary hears of no other.
pub struct ClientValues {
    pub(crate) session: SessionId,
    pub(crate) salt: [u8; 32],
    pub(crate) half: Half,
}

impl ClientValues {
    /// The hello's random, which ties the server's signature to one session.
    pub fn random(&self) -> [u8; 32] {
        client_random(&self.session, &self.salt)
    }

    /// For a hybrid group: adds the secret of ML-KEM, which the borrower has alone.
    pub fn with_kem_secret(mut self, secret: &[u8]) -> Self {
        self.half.kem_secret = secret.to_vec().into();
        self
    }

    /// The client's key share.
    pub fn point(&self) -> &Point {
        &self.half.point
    }
}
