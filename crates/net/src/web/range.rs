//! The addresses that a proxy may have.

use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// One IP address, or a CIDR range such as `10.0.0.0/8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct IpRange(IpNet);

impl IpRange {
    /// Whether `address` is in the range. An IPv4 address is the same one when it is written as IPv6.
    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl FromStr for IpRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = text.parse().or_else(|_| text.parse().map(|one: IpAddr| one.to_canonical().into()));
        range.map(Self).map_err(|_| format!("{text:?} is neither an IP address nor a range like 10.0.0.0/8"))
    }
}

impl TryFrom<String> for IpRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<IpRange> for String {
    fn from(IpRange(range): IpRange) -> Self {
        if range.prefix_len() == range.max_prefix_len() {
            range.addr().to_string()
        } else {
            range.to_string()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_holds_its_own_addresses_and_is_written_as_it_was_read() {
        for (text, inside, outside) in [
            ("192.0.2.9", "::ffff:192.0.2.9", "192.0.2.8"),
            ("10.0.0.0/8", "::ffff:10.255.0.1", "11.0.0.0"),
            ("fd00::/8", "fd12::1", "10.0.0.1"),
        ] {
            let range: IpRange = text.parse().unwrap();
            assert_eq!([inside, outside].map(|it| range.contains(it.parse().unwrap())), [true, false]);
            assert_eq!(String::from(range), text);
        }
        for bad in ["10.0.0.0/33", "10.0.0/8", "proxy.test", ""] {
            assert!(bad.parse::<IpRange>().is_err(), "{bad}");
        }
    }
}
