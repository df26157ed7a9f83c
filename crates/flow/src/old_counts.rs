//! The keys under which the extension of release 0.4.0 kept its [counts](crate::counts). They are only read.

use blindnotary_client::LoginPart;
use blindnotary_template::{Place, Template};
use sha2::{Digest, Sha256};

use crate::site_of;

/// A shorter value shared its key with a sixteenth of its site's others, and so did a password.
const TOKEN_LENGTH: usize = 22;

fn hash(text: &str) -> u32 {
    let digest = Sha256::digest(text);
    u32::from_be_bytes([digest[0], digest[1], digest[2], digest[3]])
}

pub fn is_key(key: &str) -> bool {
    key.parse::<u32>().is_ok()
}

/// The keys that one value of a login may have had.
pub fn keys_of(template: &Template, part: &LoginPart) -> Vec<String> {
    let Some(value) = part.value else { return Vec::new() };
    let whole = hash(value);
    let shared = template.all_requests().filter(|_| value.len() < TOKEN_LENGTH || part.is_password);
    let shared = shared.map(|request| hash(&format!("{} {}", site_of(request.host()), whole % 16)));
    shared.chain([whole]).map(|key| key.to_string()).collect()
}

/// The keys that a template's unclaimed count may have had.
pub fn places(template: &Template) -> Vec<String> {
    let places = template.all_requests().flat_map(|request| {
        let host = request.host();
        request.holes().map(move |(_, place)| match place {
            Place::Cookie(name) => format!("{host} cookie {name}"),
            Place::Header(name) => format!("{host} header {}", name.to_ascii_lowercase()),
            Place::Query(name) => format!("{host} query {name}"),
            Place::Path | Place::Parameter(_) => format!("{host} path null"),
            _ => format!("{host} body null"),
        })
    });
    places.map(|place| hash(&place).to_string()).collect()
}
