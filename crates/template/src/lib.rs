//! Templates: what a lender expects of a proof, and the requests that this implies.
//!
//! One [`Template`] drives prover and verifier alike. The prover [fills](Template::fill) its holes, and
//! the verifier [locates](Template::locate) them in what was sent. The crate does no I/O.
//!
//! ```
//! use blindnotary_template::{Template, Values};
//!
//! let template = Template::parse(
//!     r#"{"version": 2, "requests": [{
//!         "url": "https://bank.example/me",
//!         "headers": {"Authorization": "Bearer {{token}}"},
//!         "fields": {"holder": {"select": "/name", "form": "name"}}}]}"#,
//! )?;
//! let mut values = Values::default();
//! values.set("token", "s3cr3t");
//! assert!(template.fill(0, &values)?.starts_with(b"GET /me HTTP/1.1\r\n"));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod age;
mod alphabet;
pub mod amendment;
mod chosen;
mod claims;
mod faults;
mod field;
mod form;
mod group;
mod hole;
mod inputs;
mod items;
mod json;
mod logins;
mod mistakes;
mod observe;
mod one_login;
mod open;
mod own_keys;
mod pages;
mod parse;
mod pins;
mod renewal;
mod request;
mod response;
mod rules;
mod signature;
mod spelling;
mod tables;
mod template;
mod url;
mod values;
mod wire;

pub use age::MaxAge;
pub use alphabet::Alphabet;
pub use amendment::Amendment;
pub use blindnotary_shape as shape;
pub use field::{ANY_MEMBERS, Field, Test};
pub use form::TextForm;
pub use hole::{Hole, Place, Secret};
pub use inputs::Input;
pub use logins::is_login_cookie;
pub use mistakes::{Mistake, Mistakes};
pub use observe::Observed;
pub use open::list_len;
pub use parse::{spell_day, spellings_in};
pub use pins::Pins;
pub use renewal::{Renewal, TokenPage, Visit};
pub use request::Request;
pub use template::Template;
pub use url::{QUERY_SEPARATORS, Url, hole_name, name_and_value};
pub use values::Values;
pub use wire::{Filling, Located};

/// The JSON Schema of a template. It describes the keys and their types; [`Template::parse`] checks more.
pub const SCHEMA: &str = include_str!("../template.schema.json");
/// The most bytes of a template. One before version 4 has a quarter of that.
pub const MAX_TEMPLATE: usize = shape::MAX_CLOSED;
/// The most requests in a template. One before version 4 has a quarter of that.
pub const MAX_REQUESTS: usize = shape::MAX_PAGES;
/// The most fields in a template.
pub const MAX_FIELDS: usize = 64;
/// The most notaries, or fleets, that a template can ask to fetch each request.
pub const MAX_FETCHES: usize = 4;
