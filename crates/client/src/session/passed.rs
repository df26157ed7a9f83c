//! The token that ends a session at no cost to its login.

/// Shows that a session's notary passed every check, and that the server's records have their right tags.
pub struct Passed(pub(super) ());

#[cfg(test)]
impl Passed {
    /// For a test's model of a session.
    pub fn assumed() -> Self {
        Self(())
    }
}
