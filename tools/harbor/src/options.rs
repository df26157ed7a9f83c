//! How a bank is set up, and how its handshake behaves.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::{Parser, ValueEnum};

/// Harbor Savings, the test bank.
#[derive(Clone, Debug, Parser)]
#[command(name = "harbor", version)]
pub struct Options {
    /// The address to listen on; port 0 takes a free one.
    #[arg(long, default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,
    /// The DNS name or IP address in its certificate.
    #[arg(long, default_value = crate::HOST)]
    pub host: String,
    /// Keep ca.pem, chain.pem and key.pem here, and reuse them if they exist.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Keep no record of connections and requests, so that memory stays flat under load.
    #[arg(skip)]
    pub forget: bool,
    /// A slower clock than the real one, for its pauses and time limits.
    #[arg(skip)]
    pub clock: Option<fn() -> std::time::Duration>,
    /// Refuse a login that comes from another address than the one that it was made from.
    #[arg(long)]
    pub tie_to_address: bool,
    /// Drop a connection whose handshake takes longer than this many milliseconds.
    #[arg(long, default_value_t = 30_000)]
    pub handshake_timeout_ms: u64,
    /// The server's key.
    #[arg(long, value_enum, default_value_t)]
    pub key: Key,
    /// The keys of the authorities.
    #[arg(long, value_enum, default_value_t = Key::P256)]
    pub authority_key: Key,
    /// The one way in which an RSA key signs the key exchange. RSA authorities take its hash.
    #[arg(long, value_enum)]
    pub signature: Option<Signature>,
    /// The shape of the certificate chain, or its defect.
    #[arg(long, value_enum, default_value_t)]
    pub chain: Chain,
    /// What it does about the extended master secret.
    #[arg(long, value_enum, default_value_t)]
    pub extended_master: ExtendedMaster,
    /// Ask for a client certificate.
    #[arg(long, value_enum)]
    pub client_certificate: Option<ClientCertificate>,
    /// Staple an OCSP response.
    #[arg(long)]
    pub staple: bool,
    /// Support TLS 1.3 beside TLS 1.2, as most servers do.
    #[arg(long)]
    pub also_tls13: bool,
    /// Ignore ALPN, as a file or mail server may.
    #[arg(long)]
    pub no_alpn: bool,
    /// Stay open after every response, whatever the request's `Connection` says.
    #[arg(long)]
    pub ignore_close: bool,
    /// Answer 403 to any request whose User-Agent isn't a browser's, as a bot filter does
    #[arg(long)]
    pub browsers_only: bool,
    /// Put at most so many bytes of any response in a record
    #[arg(long, value_name = "BYTES")]
    pub record: Option<std::num::NonZeroUsize>,
    /// Obey --record only until a connection has carried this many bytes, as a server does that sizes records dynamically
    #[arg(long, value_name = "BYTES")]
    pub small_records_until: Option<usize>,
    /// After close_notify, keep the socket open until the client closes, as Python's asyncio does.
    #[arg(long)]
    pub linger: bool,
    /// Take this many milliseconds over the first `HEAD /`, as a server does that has just started.
    #[arg(long, default_value_t = 0)]
    pub first_head_ms: u64,
    /// Close connections without close_notify.
    #[arg(long)]
    pub no_close_notify: bool,
    /// What it does with a request that arrives together with the one before.
    #[arg(long, value_enum, default_value_t)]
    pub pipelined: Pipelined,
    /// Cache sessions under their ids.
    #[arg(long)]
    pub session_cache: bool,
    /// Issue session tickets.
    #[arg(long)]
    pub tickets: bool,
    /// Cut the unencrypted handshake into records of this many bytes. By default a flight shares one record.
    #[arg(long)]
    pub handshake_record: Option<std::num::NonZeroU16>,
    /// Warn of an unrecognized name before the ServerHello, as some virtual hosts do.
    #[arg(long)]
    pub warn: bool,
    /// Support nothing but this. A version or a cipher may go with a group, as in `tls13,x25519`.
    #[arg(long, value_enum, value_delimiter = ',')]
    pub only: Vec<Only>,
    /// In TLS 1.3, pad each record after the handshake with up to this many zeros.
    #[arg(long, default_value_t = 0)]
    pub padding: usize,
    /// In TLS 1.3, send this many tickets before the client's Finished.
    #[arg(long, default_value_t = 0)]
    pub early_tickets: usize,
    /// In TLS 1.3, send two tickets once the first request has come: one a byte shorter than its `ticket_len`, and one
    /// of that length.
    #[arg(long)]
    pub late_tickets: bool,
    /// In TLS 1.3, send `103 Early Hints` before the client's Finished.
    #[arg(long)]
    pub early_hints: bool,
    /// In TLS 1.3, send a whole response before the client's Finished.
    #[arg(long)]
    pub early_page: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self::parse_from(["harbor"])
    }
}

impl std::str::FromStr for Options {
    type Err = clap::Error;

    /// Reads the command's flags, such as `--key p256 --staple`.
    fn from_str(flags: &str) -> Result<Self, clap::Error> {
        Self::try_parse_from(["harbor"].into_iter().chain(flags.split_whitespace()))
    }
}

/// What becomes of a pipelined request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Pipelined {
    /// It is answered in its turn.
    #[default]
    Answer,
    /// It is thrown away, and the connection stays open.
    Drop,
    /// The connection closes without a word.
    Close,
}

/// A kind of key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, ValueEnum)]
pub enum Key {
    /// RSA of 2048 bits.
    #[default]
    Rsa2048,
    /// RSA of 3072 bits.
    Rsa3072,
    /// RSA of 4096 bits.
    Rsa4096,
    /// ECDSA on P-256.
    P256,
    /// ECDSA on P-384.
    P384,
    /// Ed25519.
    Ed25519,
}

/// An RSA signature scheme.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Signature {
    /// PKCS#1 v1.5 with SHA-256.
    Pkcs1Sha256,
    /// PKCS#1 v1.5 with SHA-384.
    Pkcs1Sha384,
    /// PKCS#1 v1.5 with SHA-512.
    Pkcs1Sha512,
    /// PSS with SHA-256.
    PssSha256,
    /// PSS with SHA-384.
    PssSha384,
    /// PSS with SHA-512.
    PssSha512,
}

/// The certificates that the server sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Chain {
    /// Its own and one intermediate.
    #[default]
    Plain,
    /// Two intermediates, the upper one first.
    OutOfOrder,
    /// The intermediate twice: signed by an unknown root, then by the trusted one.
    CrossSigned,
    /// The root too.
    WithRoot,
    /// A wildcard in place of the name's first label, so the name needs three.
    Wildcard,
    /// So many names that the chain passes 16 KB.
    Large,
    /// One self-signed authority's certificate, which is also the CA file.
    SelfSigned,
    /// Invalid by itself: only its own is sent, without the intermediate.
    Incomplete,
    /// Invalid: self-signed, and expired yesterday.
    SelfSignedExpired,
    /// Invalid: expired yesterday.
    Expired,
    /// Invalid: starts tomorrow.
    NotYetValid,
    /// Invalid: for another name.
    WrongName,
    /// Invalid: under a root that is not in the CA file.
    UnknownRoot,
    /// Invalid: issued by another server's certificate.
    SignedByLeaf,
    /// Invalid: issued by an authority whose key is not for signing certificates.
    WrongKeyUsage,
}

/// A server's attitude to RFC 7627.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum ExtendedMaster {
    /// Uses it when offered.
    #[default]
    Supported,
    /// Refuses a client without it, as FIPS builds do.
    Required,
    /// Has never heard of it.
    Unknown,
}

/// How much a server wants a client certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ClientCertificate {
    /// It carries on without one.
    Optional,
    /// It ends the handshake without one.
    Required,
}

/// A restriction. All but TLS 1.3, AES-256, X25519 and P-384 rule out a notarized session, as do those first two together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Only {
    /// TLS 1.3.
    Tls13,
    /// AES-256-GCM.
    Aes256,
    /// ChaCha20-Poly1305.
    Chacha20,
    /// X25519 key exchange.
    X25519,
    /// P-384 key exchange.
    P384,
    /// X25519MLKEM768 key exchange.
    Hybrid,
    /// HTTP/2.
    Http2,
    /// Answering every hello with close_notify.
    CloseNotify,
    /// Closing the connection after every hello.
    Close,
}
