//! The request's records, which a session tags either as it checks the notary, or after a pause.

use blindnotary_engine::Party;
use blindnotary_mpc::{Error, Link};
use blindnotary_statement::sent_hash;

use crate::extent::Lengths;
use crate::joint::Witness;
use crate::plan::Plan;
use crate::records::{Nonce, Tagger};

/// The means to tag one request. Tagging consumes them, so a session can't have two.
pub(crate) struct Unsent {
    pub plan: Plan,
    pub tagger: Tagger,
    /// One for each record.
    pub nonces: Vec<Nonce>,
    /// The ciphertext of the client's Finished. Empty in TLS 1.3.
    pub finished: Vec<u8>,
}

impl Unsent {
    /// The most bytes that the borrower sends for its request after a pause: each record's length and ciphertext.
    pub fn allowance(&self) -> usize {
        self.nonces.iter().map(|nonce| size_of::<u16>() + nonce.len).sum()
    }

    /// The borrower's ciphertexts, one after the other, or as many zeros for the notary, which passes no request.
    pub fn encrypt(&self, mut request: &[u8]) -> Vec<u8> {
        let next =
            |nonce: &Nonce| nonce.encrypt(request.split_off(..nonce.content_len()).unwrap_or_default());
        self.nonces.iter().flat_map(next).collect()
    }

    fn shorten(&mut self, lengths: Lengths) {
        self.nonces.truncate(1 + usize::from(lengths[1] > 0));
        self.nonces.iter_mut().zip(lengths).for_each(|(nonce, length)| nonce.shorten(length));
    }

    /// After a pause, for the borrower: gives the notary the ciphertext of a request within the capacity.
    pub fn send(mut self, party: &mut Party, request: &[u8], lengths: Lengths) -> (Self, Vec<u8>) {
        self.shorten(lengths);
        let ciphertext = self.encrypt(request);
        self.plan.send_lengths(&mut party.channel, Some(lengths));
        party.channel.send(&ciphertext);
        (self, ciphertext)
    }

    /// After a pause, for the notary: receives the request's ciphertext.
    pub async fn recv(mut self, party: &mut Party, link: &mut impl Link) -> Result<(Self, Vec<u8>), Error> {
        let lengths = self.plan.recv_lengths(&mut party.channel, link).await?;
        self.shorten(lengths.ok_or(Error::Malformed("length of the request"))?);
        let ciphertext = party.channel.recv(link, self.nonces.iter().map(|nonce| nonce.len).sum()).await?;
        Ok((self, ciphertext))
    }

    /// Tags a ciphertext that both parties have, and notes it for the statement. The borrower gets the records.
    pub async fn tag(
        self,
        party: &mut Party,
        link: &mut impl Link,
        ciphertext: Vec<u8>,
        witness: &mut Witness,
    ) -> Result<Vec<u8>, Error> {
        witness.sent_hash = sent_hash(&self.finished, &ciphertext);
        witness.cut = (self.nonces.len() > 1).then(|| self.nonces[0].content_len() as u16);
        let (mut records, mut rest) = (Vec::new(), &ciphertext[..]);
        for nonce in self.nonces {
            let part = rest.split_off(..nonce.len).expect("the ciphertext is that of these nonces");
            records.extend(self.tagger.tag(party, link, nonce, part.to_vec()).await?.record);
        }
        party.channel.flush(link).await?;
        Ok(records)
    }
}
