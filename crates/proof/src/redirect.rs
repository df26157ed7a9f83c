//! What is kept of a request that was redirected, so that no proof of a later one shows its login.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

/// A request that was answered with a redirect. It is as secret as the login.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirected {
    pub(crate) request: Vec<u8>,
    /// The value of each Set-Cookie header of the redirect.
    #[serde(deserialize_with = "crate::format::bounds::several")]
    pub(crate) set_cookies: Vec<Vec<u8>>,
}

impl fmt::Debug for Redirected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Redirected").finish_non_exhaustive()
    }
}

impl Drop for Redirected {
    fn drop(&mut self) {
        self.request.zeroize();
        self.set_cookies.zeroize();
    }
}
