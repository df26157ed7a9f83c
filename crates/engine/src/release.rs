//! The notary's check of the borrower. The notary opens its shares of the keys and the powers, from which the
//! borrower works out every value. It can then prove every constraint with plain QuickSilver.

use blindnotary_crypto::{Gf128, random};
use blindnotary_mpc::{Error, Link};
use zeroize::Zeroizing;

use super::check::{Constraints, Groups};
use super::deferred::Deferred;
use super::party::Opening;
use super::quicksilver::{Expected, MASK, Prover, Verifier};
use super::wires::{Held, Secret, View, Wires};
use super::{Engine, Party};
use crate::role::Role;

/// The most that the borrower sends after the request's tag: its commitment, its proofs and an opening. A
/// deferred circuit's results come on top.
const LAST_MESSAGES: usize = 256;

/// What a party keeps of the constraints until the release.
pub(super) struct Kept {
    opening: Opening,
    side: Side,
}

enum Side {
    /// The notary draws its challenge at the start and keeps it secret. So it can shrink each group's
    /// keys to one sum and its MACs to their hash at once, and holds little while the server answers.
    Notary {
        seed: Zeroizing<[u8; 16]>,
        verifier: Box<Verifier>,
    },
    Borrower {
        mask: Held,
        groups: Groups,
    },
}

impl Kept {
    pub async fn new(engine: &mut Engine, link: &mut impl Link) -> Result<Self, Error> {
        let side = if engine.party.role == Role::Notary {
            let seed = Zeroizing::new(random());
            let mask = engine.supply.theirs.draw(MASK);
            Side::Notary {
                verifier: Verifier::new(&mask, *engine.party.delta, Gf128::from_bytes(*seed)).into(),
                seed,
            }
        } else {
            Side::Borrower { mask: engine.draw_own(link, MASK).await?, groups: Vec::new() }
        };
        Ok(Self { opening: engine.party.opening(), side })
    }

    pub fn add(&mut self, group: Box<dyn Constraints>) {
        match &mut self.side {
            Side::Notary { verifier, .. } => {
                group.fold_keys(verifier);
                self.opening.add(group.sources());
            }
            Side::Borrower { groups, .. } => groups.push(group),
        }
    }
}

/// The engine after the borrower's check. Nothing more is computed, and only a tag can be opened.
pub struct Frozen {
    /// This party.
    pub party: Party,
    kept: Kept,
    outputs: Wires,
    deferred: Option<Box<Deferred>>,
}

impl Frozen {
    /// The release opens each group's sources, then `outputs`, and then the deferred circuit's inputs.
    pub(super) fn new(party: Party, kept: Kept, outputs: Wires, deferred: Option<Box<Deferred>>) -> Self {
        let inputs = deferred.as_ref().map(|deferred| &deferred.inputs);
        let outputs = Wires::concat(&Vec::from_iter([&outputs].into_iter().chain(inputs)));
        Self { party, kept, outputs, deferred }
    }

    /// For the notary: drops all that it doesn't need for the release. The borrower may send `extra` bytes
    /// before its last messages.
    pub fn seal(mut self, extra: usize) -> Sealed {
        let Kept { mut opening, side: Side::Notary { seed, verifier } } = self.kept else {
            unreachable!("only the notary seals")
        };
        opening.add(self.outputs.view());
        if let Some(deferred) = &mut self.deferred {
            drop(Secret::new(std::mem::take(&mut deferred.inputs.macs)));
        }
        let results = self.deferred.as_ref().map_or(0, |deferred| deferred.circuit.results() / 8);
        self.party.channel.rest(extra + results + LAST_MESSAGES);
        Sealed {
            party: self.party,
            opening: opening.into(),
            seed,
            expected: verifier.finish(),
            deferred: self.deferred,
        }
    }

    /// For the borrower: receives the notary's opening and challenge, and returns the outputs' values. The
    /// deferred circuit's outputs follow them.
    pub async fn receive(self, link: &mut impl Link) -> Result<(Secret<u8>, Revealed), Error> {
        let Self {
            mut party,
            kept: Kept { opening, side: Side::Borrower { mask, groups } },
            outputs,
            deferred,
        } = self
        else {
            unreachable!("only the borrower receives")
        };
        let wires: Vec<View> = groups.iter().map(|group| group.sources()).chain([outputs.view()]).collect();
        let values = party.recv_opening(link, opening, &wires).await?;
        let prover = Prover::new(mask, Gf128::from_bytes(party.channel.recv_array(link).await?));
        let opened = &values[values.len() - outputs.len()..];
        let outputs = match &deferred {
            Some(deferred) => {
                let (outputs, inputs) = opened.split_at(opened.len() - deferred.inputs.len());
                [outputs, &deferred.circuit.compute(inputs)].concat()
            }
            None => opened.to_vec(),
        };
        Ok((outputs.into(), Revealed { party, groups, values, prover, deferred }))
    }
}

/// The notary while it waits.
pub struct Sealed {
    /// The notary.
    pub party: Party,
    opening: Box<Opening>,
    seed: Zeroizing<[u8; 16]>,
    expected: Expected,
    deferred: Option<Box<Deferred>>,
}

impl Sealed {
    /// Sends the notary's shares, which give the borrower the keys, and the challenge.
    pub async fn open(mut self, link: &mut impl Link) -> Result<Opened, Error> {
        self.party.send_opening(*self.opening);
        self.party.channel.send(&*self.seed);
        self.party.channel.flush(link).await?;
        Ok(Opened { party: self.party, expected: self.expected, deferred: self.deferred })
    }
}

/// The notary after the release.
pub struct Opened {
    party: Party,
    expected: Expected,
    deferred: Option<Box<Deferred>>,
}

impl Opened {
    /// Receives and checks the proof of a deferred circuit, and the borrower's one proof of all else. The first says
    /// nothing of the rest of the session, so its outputs are returned only if both pass.
    pub async fn check_borrower(mut self, link: &mut impl Link) -> Result<Secret<u8>, Error> {
        let outputs = match self.deferred {
            Some(deferred) => deferred.check(&mut self.party, link).await?,
            None => Secret::default(),
        };
        let proof = self.party.channel.recv_array(link).await?;
        self.party.require(self.expected.accepts(&proof), "final proof")?;
        Ok(outputs)
    }
}

/// The borrower after the release.
pub struct Revealed {
    /// The borrower.
    pub party: Party,
    groups: Groups,
    values: Secret<u8>,
    prover: Prover,
    deferred: Option<Box<Deferred>>,
}

impl Revealed {
    /// Sends the proof of a deferred circuit, which is long, and computes the proof of every constraint while that travels.
    pub async fn prove(self, link: &mut impl Link) -> Result<(), Error> {
        let Self { mut party, groups, values, mut prover, deferred } = self;
        if let Some(deferred) = deferred {
            let inputs = &values[values.len() - deferred.inputs.len()..];
            deferred.prove(&mut party, link, inputs).await?;
        }
        let mut rest = &values[..];
        for group in groups {
            // The notary passed the check, and its shares had their MACs. So these are the wires' true values, and
            // the proof shows it nothing. With other values it would.
            let sources = rest.split_off(..group.sources().shares.len()).expect("every source was opened");
            let values = group.solve(sources);
            let values: Vec<&[u8]> = values.iter().map(|values| &values[..]).collect();
            group.fold_macs(&mut prover, &values);
        }
        party.channel.send(&prover.proof());
        party.channel.flush(link).await
    }
}
