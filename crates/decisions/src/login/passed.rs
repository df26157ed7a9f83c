//! The token that ends a session at no cost to its login.

use blindnotary_session::borrower;

/// Shows that a session's notary passed every check, and that the server's records have their right tags.
pub struct Passed(());

impl Passed {
    /// For a session whose notary has passed, as its release shows. The caller must have checked the tags.
    pub fn after(_: &borrower::Released) -> Self {
        Self(())
    }

    /// For a test's model of a session.
    #[cfg(test)]
    pub fn assumed() -> Self {
        Self(())
    }
}
