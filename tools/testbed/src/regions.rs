//! Regions, and the round trips between them.

use std::str::FromStr;
use std::time::Duration;

/// Named places with a round trip between each two. The text form is such as `a:b=80,b:c=150,a:c=200`, in
/// milliseconds. The default has no regions.
#[derive(Clone, Debug, Default)]
pub struct Regions {
    names: Vec<String>,
    pairs: Vec<([String; 2], Duration)>,
}

impl Regions {
    /// The regions, in the order in which the text first names them.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// The round trip between two regions. There is none within a region, or to one that isn't known.
    pub fn round_trip(&self, one: &str, other: &str) -> Duration {
        self.find(one, other).unwrap_or_default()
    }

    /// The region of the node or borrower with this number, when they are dealt to the regions in turn.
    pub fn nth(&self, number: usize) -> Option<&str> {
        Some(&self.names[number.checked_rem(self.names.len())?])
    }

    /// The region of a node of `cluster up`, such as `replica-3`.
    pub fn of_node(&self, name: &str) -> Option<&str> {
        self.nth(name.rsplit_once('-')?.1.parse().ok()?)
    }

    /// The flags with which `cluster up` enrolls its notaries and relays in these regions.
    pub fn flags(&self) -> Vec<String> {
        self.names.iter().map(|name| format!("--region={name}")).collect()
    }

    fn find(&self, one: &str, other: &str) -> Option<Duration> {
        let is_pair = |[a, b]: &[String; 2]| a == one && b == other || a == other && b == one;
        self.pairs.iter().find(|(pair, _)| is_pair(pair)).map(|(_, round_trip)| *round_trip)
    }
}

impl FromStr for Regions {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut regions = Self::default();
        for part in text.split(',') {
            let parsed = part.split_once('=').and_then(|(pair, ms)| {
                Some((pair.split_once(':')?, ms.parse::<u16>().ok().filter(|ms| *ms <= 10_000)?))
            });
            let ((one, other), ms) =
                parsed.ok_or_else(|| format!("{part:?} is not REGION:REGION=MS, with at most 10000 ms"))?;
            if one == other || regions.find(one, other).is_some() {
                return Err(format!("{part:?} repeats a region or a pair"));
            }
            for name in [one, other] {
                blindnotary_net::check_region(name)?;
                if !regions.names.iter().any(|known| known == name) {
                    regions.names.push(name.to_owned());
                }
            }
            regions.pairs.push(([one, other].map(str::to_owned), Duration::from_millis(ms.into())));
        }
        for (place, one) in regions.names.iter().enumerate() {
            if let Some(other) =
                regions.names[..place].iter().find(|other| regions.find(one, other).is_none())
            {
                return Err(format!("no round trip is given for {other}:{one}"));
            }
        }
        Ok(regions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pair_needs_one_round_trip() {
        let regions: Regions = "a:b=80,b:c=150,a:c=200".parse().unwrap();
        assert_eq!([("c", "a"), ("a", "a")].map(|(x, y)| regions.round_trip(x, y).as_millis()), [200, 0]);
        assert_eq!(
            [regions.of_node("replica-4"), Regions::default().of_node("replica-4")],
            [Some("b"), None]
        );
        for (bad, why) in
            [("a:b=80,b:c=1", "for a:c"), ("a:b=1,b:a=2", "repeats"), ("a=1", "is not"), ("a:b c=1", "name")]
        {
            assert!(bad.parse::<Regions>().unwrap_err().contains(why), "{bad}");
        }
    }
}
