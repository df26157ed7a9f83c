//! Dealing a template's sets of pages to fleets and notaries, and dealing them anew if one set is left with no notary.

use blindnotary_decisions::claims::Claims;

use super::Share;

/// How often a proof may begin again. Each time costs all of its downloads.
const MAX_REDEALS: usize = 2;

/// The fleet that each set of pages goes through, and the notaries that it holds there.
pub struct Deal {
    /// For each fleet, how many notaries it lists, and the most sets that it may have notaries for.
    sizes: Vec<(usize, usize)>,
    fleet_of: Vec<usize>,
    claims: Vec<Claims>,
    redeals: usize,
}

impl Deal {
    /// For so many `sets`, among fleets that each list the number of notaries in `lists`.
    pub fn new(sets: usize, lists: &[usize]) -> Self {
        let sizes = Vec::from_iter(lists.iter().map(|&listed| (listed, sets)));
        Self::among(sets, sizes, 0).expect("each fleet may take every set")
    }

    /// Every fleet gets one set, and each further one goes to the fleet that has the most notaries left.
    fn among(sets: usize, sizes: Vec<(usize, usize)>, redeals: usize) -> Option<Self> {
        let claims = sizes.iter().map(|_| Claims::default()).collect();
        let mut deal = Self { fleet_of: Vec::from_iter(0..sizes.len()), sizes, claims, redeals };
        while deal.fleet_of.len() < sets {
            let open = (0..deal.sizes.len()).filter(|&fleet| deal.sets_in(fleet) < deal.sizes[fleet].1);
            let left = |&fleet: &usize| deal.sizes[fleet].0 as isize - deal.sets_in(fleet) as isize;
            let fleet = open.rev().max_by_key(left)?;
            deal.fleet_of.push(fleet);
        }
        Some(deal)
    }

    fn sets_in(&self, fleet: usize) -> usize {
        self.fleet_of.iter().filter(|&&it| it == fleet).count()
    }

    /// The index of a share's fleet, and what keeps it from the other sets' notaries if any fleet has several sets.
    pub fn seat(&self, Share { fetch, shunned, .. }: &Share) -> (usize, Option<Claims>) {
        let fleet = self.fleet_of[*fetch];
        let siblings = self.claims[fleet].of_set(*fetch, self.sets_in(fleet));
        shunned.iter().for_each(|name| siblings.release(name));
        (fleet, (self.fleet_of.len() > self.sizes.len()).then_some(siblings))
    }

    /// Another deal that might do, now that the `stranded` set has found no notary.
    pub fn without_stranding(&self, stranded: usize) -> Option<Self> {
        let (fleet, mut sizes) = (self.fleet_of[stranded], self.sizes.clone());
        // A set keeps every notary that has attested for it. If none has two, the fleet has too few.
        if !self.claims[fleet].has_another_set_several(stranded) {
            sizes[fleet].1 = self.sets_in(fleet) - 1;
        }
        let may_help = sizes[fleet].1 > 0 && self.redeals < MAX_REDEALS;
        Self::among(self.fleet_of.len(), sizes, self.redeals + 1).filter(|_| may_help)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn attest(deal: &Deal, fetch: usize, notary: &str) {
        let (_, claims) = deal.seat(&Share { group: vec![0], fetch, shunned: None });
        claims.unwrap().claim(notary, true).unwrap().keep();
    }

    #[test]
    fn a_set_moves_only_to_a_fleet_that_has_not_proved_too_small_and_every_fleet_keeps_one() {
        let first = Deal::new(3, &[2, 2]);
        assert_eq!(first.fleet_of, [0, 1, 0]);
        assert!(first.without_stranding(1).is_none());
        for stranded in [0, 2] {
            let second = first.without_stranding(stranded).unwrap();
            assert_eq!(second.fleet_of, [0, 1, 1]);
            assert!((0..3).all(|set| second.without_stranding(set).is_none()));
        }
    }

    /// A search comes back to the free notary after its own has only been busy, too.
    #[test]
    fn a_set_is_not_stranded_by_another_that_took_the_third_notary_while_its_own_was_busy() {
        let claims =
            |deal: &Deal, fetch| deal.seat(&Share { group: vec![0], fetch, shunned: None }).1.unwrap();
        let deal = Deal::new(2, &[3]);
        attest(&deal, 0, "a");
        attest(&deal, 1, "b");
        let mut busy = claims(&deal, 0);
        assert!(busy.claim("c", false).is_none());
        busy.claim("c", false).unwrap().keep();

        // The other set now loses "b".
        assert!(["a", "c"].iter().all(|name| claims(&deal, 1).claim(name, true).is_none()));
        let deal = deal.without_stranding(1).unwrap();
        let held = [(0, "a"), (1, "c")].map(|(set, name)| claims(&deal, set).claim(name, false));
        assert!(held.iter().all(Option::is_some));
    }

    #[test]
    fn a_lone_fleet_is_dealt_anew_only_if_another_set_has_kept_two_notaries_and_only_twice() {
        let mut deal = Deal::new(2, &[3]);
        for redeals in 0..=MAX_REDEALS {
            attest(&deal, 0, "a");
            attest(&deal, 1, "b");
            assert!(deal.without_stranding(1).is_none());
            attest(&deal, 0, "c");
            assert!(deal.without_stranding(0).is_none());
            let next = deal.without_stranding(1);
            assert_eq!(next.is_some(), redeals < MAX_REDEALS);
            deal = next.unwrap_or(deal);
        }
    }
}
