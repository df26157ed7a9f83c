//! A login's count of lost sessions, and the borrower's word on its secrets.

use blindnotary_client::{Error, Secrets};

/// Counts the sessions that one login loses, at all the servers that it reaches. A dishonest notary can test a guess
/// in each. Make one for each login, and give it to every call with that login. Errors then advise a retry until it is
/// spent. Without one, any loss advises a new login.
#[derive(uniffi::Object)]
pub struct Budget(pub(crate) blindnotary_client::Budget);

#[uniffi::export]
impl Budget {
    /// The count of a fresh login, or of one that has lost this many sessions in an earlier process.
    #[uniffi::constructor(default(sessions_lost = 0))]
    pub fn new(sessions_lost: u32) -> Self {
        Self(blindnotary_client::Budget::resume(sessions_lost))
    }

    /// How many sessions the login has lost.
    pub fn sessions_lost(&self) -> u32 {
        self.0.spent()
    }
}

/// Reads the argument `secrets`.
pub(crate) fn declared(secrets: Option<String>) -> Result<Option<Secrets>, Error> {
    secrets.map(|text| text.parse().map_err(Error::usage)).transpose()
}
