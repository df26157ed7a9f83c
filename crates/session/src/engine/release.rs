//! The notary's check of the borrower. The notary opens its shares, so that the borrower knows
//! every value and can prove every constraint with plain QuickSilver.

use blindnotary_crypto::{Gf128, random};
use blindnotary_mpc::{Error, Link};
use zeroize::Zeroizing;

use super::Party;
use super::check::Groups;
use super::quicksilver::{Expected, Prover, Verifier};
use super::wires::{Held, Secret, Wires};

/// The most that the borrower sends after the request's tag: its commitment and its proof.
const LAST_MESSAGES: usize = 256;

/// Each party's side of the mask for the borrower's proof.
pub(super) enum Mask {
    Held(Held),
    Keys(Secret<Gf128>),
}

/// The engine after the borrower's check. Nothing more is computed, and only a tag can be opened.
pub(crate) struct Frozen {
    pub party: Party,
    groups: Groups,
    outputs: Wires,
    mask: Mask,
}

/// The outputs, then every variable.
fn opened_wires<'a>(outputs: &'a Wires, groups: &'a Groups) -> Vec<&'a Wires> {
    [outputs].into_iter().chain(groups.iter().flat_map(|group| group.variables())).collect()
}

impl Frozen {
    pub(super) fn new(party: Party, groups: Groups, outputs: Wires, mask: Mask) -> Self {
        Self { party, groups, outputs, mask }
    }

    /// For the notary: draws its challenge in secret, and shrinks its keys to one value and its MACs
    /// to their hash, so that waiting for the server costs almost no memory.
    pub fn seal(mut self) -> Sealed {
        let Mask::Keys(mask) = &self.mask else { unreachable!("only the notary seals") };
        let seed = Zeroizing::new(random());
        let mut verifier = Verifier::new(mask, *self.party.delta, Gf128::from_bytes(*seed));
        self.groups.iter().for_each(|group| group.fold_keys(&mut verifier));
        let opening = self.party.opening(&opened_wires(&self.outputs, &self.groups));
        self.party.channel.rest(LAST_MESSAGES);
        Sealed { party: self.party, opening, seed, expected: verifier.finish() }
    }

    /// For the borrower: receives the notary's opening and challenge, and returns the outputs' values.
    pub async fn receive(mut self, link: &mut impl Link) -> Result<(Secret<u8>, Revealed), Error> {
        let values = self.party.recv_opening(link, &opened_wires(&self.outputs, &self.groups)).await?;
        let seed = Gf128::from_bytes(self.party.channel.recv_array(link).await?);
        Ok((values[..self.outputs.len()].to_vec().into(), Revealed { frozen: self, values, seed }))
    }
}

/// The notary while it waits.
pub(crate) struct Sealed {
    pub party: Party,
    opening: Secret<u8>,
    seed: Zeroizing<[u8; 16]>,
    expected: Expected,
}

impl Sealed {
    /// Sends the notary's shares, which give the borrower the keys, and the challenge.
    pub async fn open(mut self, link: &mut impl Link) -> Result<Opened, Error> {
        self.party.channel.send(&self.opening);
        self.party.channel.send(&*self.seed);
        self.party.channel.flush(link).await?;
        Ok(Opened { party: self.party, expected: self.expected })
    }
}

/// The notary after the release.
pub(crate) struct Opened {
    party: Party,
    expected: Expected,
}

impl Opened {
    pub async fn check_borrower(mut self, link: &mut impl Link) -> Result<(), Error> {
        let proof = self.party.channel.recv_array(link).await?;
        self.party.require(self.expected.accepts(&proof), "final proof")
    }
}

/// The borrower after the release.
pub(crate) struct Revealed {
    frozen: Frozen,
    values: Secret<u8>,
    seed: Gf128,
}

impl Revealed {
    pub fn party(&self) -> &Party {
        &self.frozen.party
    }

    pub async fn prove(self, link: &mut impl Link) -> Result<(), Error> {
        let Frozen { mut party, groups, outputs, mask: Mask::Held(mask) } = self.frozen else {
            unreachable!("only the borrower receives")
        };
        let mut prover = Prover::new(mask, self.seed);
        let mut rest = &self.values[outputs.len()..];
        for group in groups {
            let take = |wires: &Wires| rest.split_off(..wires.len()).expect("every variable was opened");
            let values: Vec<&[u8]> = group.variables().into_iter().map(take).collect();
            group.fold_macs(&mut prover, &values);
        }
        party.channel.send(&prover.proof());
        party.channel.flush(link).await
    }
}
