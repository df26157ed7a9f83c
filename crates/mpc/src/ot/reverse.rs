//! Sets up the extension in the other direction from 128 OTs of this one, with no public-key work.

use blindnotary_crypto::Gf128;
use zeroize::Zeroizing;

use super::{Batch, Direction, Holder, Keeper, KeeperSetup, base};
use crate::Error;

/// The batch that a reversal uses up. Its bits become the new `delta`, so it must have no other use.
pub const REVERSE_BATCH: u64 = u64::MAX;

/// The length of the message of [`Holder::reverse`].
pub const REVERSE_LEN: usize = Direction::Forward.message_len(base::BITS);

impl Holder {
    /// Starts this party as the keeper of a second extension, and returns the message for
    /// [`Keeper::reverse`]. Call it once.
    pub fn reverse(&self) -> (KeeperSetup, Vec<u8>) {
        let Batch { bits, macs, message, .. } = self.extend(REVERSE_BATCH, base::BITS);
        let bits = Zeroizing::new(bits);
        let macs = Zeroizing::new(macs);
        let transcript = self.challenges.of(REVERSE_BATCH, &message);
        let pads = base::pads(&transcript, macs.iter().map(|mac| mac.to_bytes()));
        let delta = Zeroizing::new(Gf128::from_bytes(bits.as_chunks().0[0]));
        let receiver = base::Receiver { transcript, pads: base::Pads::Known(pads) };
        (KeeperSetup { direction: Direction::Reversed, receiver, delta }, message)
    }
}

impl Keeper {
    /// Makes this party the holder of a second extension, and returns the trees for [`KeeperSetup::finish`].
    /// Call it once.
    pub fn reverse(&self, message: &[u8]) -> Result<(Holder, Vec<u8>), Error> {
        let keys = Zeroizing::new(self.extend(REVERSE_BATCH, base::BITS, message)?.0);
        let transcript = self.challenges.of(REVERSE_BATCH, message);
        let both = keys.iter().copied().chain(keys.iter().map(|&key| key ^ self.delta()));
        Ok(Holder::grow(Direction::Reversed, transcript, &base::pads(&transcript, both.map(Gf128::to_bytes))))
    }
}
