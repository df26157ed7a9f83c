//! The request's one record, which a session tags either as it checks the notary, or after a pause.

use blindnotary_engine::Party;
use blindnotary_mpc::{Error, Link};
use blindnotary_statement::sent_hash;

use crate::joint::Witness;
use crate::message::{recv_length, send_length};
use crate::plan::Plan;
use crate::records::{Nonce, Tagger};

/// The means to tag one request. Tagging consumes them, so a session can't have two.
pub(crate) struct Unsent {
    pub plan: Plan,
    pub tagger: Tagger,
    pub nonce: Nonce,
    /// The ciphertext of the client's Finished. Empty in TLS 1.3.
    pub finished: Vec<u8>,
}

impl Unsent {
    /// The most bytes that the borrower sends for its request after a pause: its length, and its ciphertext.
    pub fn allowance(&self) -> usize {
        size_of::<u16>() + self.plan.request_capacity() + 1
    }

    /// After a pause, for the borrower: gives the notary the ciphertext of a request within the capacity.
    pub fn send(mut self, party: &mut Party, request: &[u8]) -> (Self, Vec<u8>) {
        self.nonce = self.nonce.shorten(request.len());
        let ciphertext = self.nonce.encrypt(request);
        send_length(&mut party.channel, Some(request.len()));
        party.channel.send(&ciphertext);
        (self, ciphertext)
    }

    /// After a pause, for the notary: receives the request's ciphertext.
    pub async fn recv(mut self, party: &mut Party, link: &mut impl Link) -> Result<(Self, Vec<u8>), Error> {
        let length = recv_length(&mut party.channel, link, self.plan).await?;
        self.nonce = self.nonce.shorten(length.ok_or(Error::Malformed("length of the request"))?);
        let ciphertext = party.channel.recv(link, self.nonce.len).await?;
        Ok((self, ciphertext))
    }

    /// Tags a ciphertext that both parties have, and notes it for the statement. The borrower gets the record.
    pub async fn tag(
        self,
        party: &mut Party,
        link: &mut impl Link,
        ciphertext: Vec<u8>,
        witness: &mut Witness,
    ) -> Result<Vec<u8>, Error> {
        let request = self.tagger.tag(party, link, self.nonce, ciphertext).await?;
        party.channel.flush(link).await?;
        witness.sent_hash = sent_hash(&self.finished, &request.ciphertext);
        Ok(request.record)
    }
}
