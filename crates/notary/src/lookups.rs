//! The lookups that wait for the log. One may be a POST's only way to its proof, so no flood gets every place.

use parking_lot::Mutex;

use crate::admission::Owner;

/// The most at once, but for those that are [`ASSURED`].
const PLACES: usize = 64;
/// The last places, which go only to borrowers who hold none.
const RESERVE: usize = 16;
/// The most of one tenant, however many addresses its borrowers have.
const PER_TENANT: usize = PLACES - RESERVE / 2;
/// How many a tenant can always have, whatever the others hold. The lobby's size bounds their sum.
const ASSURED: usize = 4;

/// Who holds each place that is taken.
#[derive(Default)]
pub(crate) struct Lookups(Mutex<Vec<Owner>>);

/// A place, until it is dropped.
pub(crate) struct Turn<'a>(&'a Lookups, Owner);

impl Lookups {
    pub fn take(&self, owner: Owner) -> Option<Turn<'_>> {
        let mut held = self.0.lock();
        let room = if held.contains(&owner) { PLACES - RESERVE } else { PLACES };
        let of_tenant = held.iter().filter(|other| other.tenant == owner.tenant).count();
        (of_tenant < ASSURED || (held.len() < room && of_tenant < PER_TENANT)).then(|| {
            held.push(owner.clone());
            Turn(self, owner)
        })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut held = self.0.0.lock();
        if let Some(index) = held.iter().position(|owner| *owner == self.1) {
            held.swap_remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{iter::from_fn, net::IpAddr};

    use super::*;

    #[test]
    fn neither_an_address_nor_a_tenant_takes_every_place() {
        let lookups = Lookups::default();
        let take = |tenant: &str, host| {
            lookups.take(Owner { tenant: tenant.into(), origin: IpAddr::from([192, 0, 2, host]).into() })
        };
        for _ in 0..2 {
            let of_one_address = Vec::from_iter(from_fn(|| take("a", 0)));
            let of_its_tenant = Vec::from_iter((1..100).filter_map(|host| take("a", host)));
            let of_another = Vec::from_iter((0..100).filter_map(|host| take("b", host)));
            assert_eq!([of_one_address.len(), of_its_tenant.len(), of_another.len()], [48, 8, 8]);
            let of_a_third = Vec::from_iter((0..100).filter_map(|host| take("c", host)));
            assert_eq!(of_a_third.len(), 4);
        }
    }
}
