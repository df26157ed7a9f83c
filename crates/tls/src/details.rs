//! What `probe` reports.

/// What a server chose, for people to read.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Details {
    /// The version, the suite and the group, as a session is set up for them.
    #[serde(skip)]
    pub mode: crate::Mode,
    /// The kind of hello that it answered. Only a probe sets this.
    pub hello: crate::HelloStyle,
    /// The version's name.
    pub version: &'static str,
    /// The cipher suite's name.
    pub suite: &'static str,
    /// The name of the key exchange's group.
    pub group: &'static str,
    /// How the key exchange is signed.
    pub signature: &'static str,
    /// How many certificates it sent.
    pub certificates: usize,
    /// Whether the keys depend on the whole handshake, as they always do in TLS 1.3.
    pub extended_master: bool,
    /// Whether it stapled an OCSP response. The response is not checked.
    pub ocsp_staple: bool,
    /// Whether it agreed to HTTP/1.1 by ALPN. A server that ignores ALPN may be no web server.
    pub alpn: bool,
    /// Every DNS name in its own certificate, wildcards included.
    pub names: Vec<String>,
    /// SHA-256 of that certificate's SubjectPublicKeyInfo.
    #[serde(skip)]
    pub key_sha256: [u8; 32],
    /// Whether it asked for a client certificate. It gets an empty one.
    pub asks_for_certificate: bool,
}
