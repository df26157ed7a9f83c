//! An ordinary TLS connection to a server, in which no notary takes part. Nothing that it fetches is proved.

use std::time::Duration;

use blindnotary_decisions::{
    Error,
    ending::expectation::{End, Expectation},
};
use blindnotary_proof::{Completeness, Pipeline, completeness_of_each};
use blindnotary_tls::{self as tls, Alone, Collector, Keys, Plaintext, Terms, Version, record::ContentType};

use crate::{
    Platform,
    platform::{on_heap, random, within},
    server::{Said, Server, Target, crowd::Place, response::Response, survey::Surveys},
};

/// How long a server of TLS 1.3 gets to send its tickets, or to object to an empty certificate.
const LAST_WORD: Duration = Duration::from_secs(2);

/// A connection whose server has shown a valid certificate. It can carry what one session can.
pub struct Direct<'a, P: Platform> {
    /// The connection.
    pub server: Server<'a, P>,
    /// Takes what the server sends.
    pub collector: Collector,
    pub(super) keys: Keys,
    /// The client's last flight. It goes with the request, since servers wait longer for it than for a request.
    pub(super) held_back: Vec<u8>,
}

/// A [`Direct`] connection whose requests have left.
pub struct Answering<'a, P: Platform> {
    /// The answers, still encrypted.
    pub response: Response<'a, P>,
    /// The keys that open them.
    pub keys: Keys,
}

impl Target<'_> {
    /// Makes the handshake that a notarized session would make, and judges the certificate as of `time_ms`.
    /// It tries the cheapest terms without a survey, since most servers take them.
    pub async fn connect_directly<'p, P: Platform>(
        &self,
        platform: &'p P,
        surveys: &Surveys,
        time_ms: u64,
    ) -> Result<Direct<'p, P>, Error> {
        let mut terms = match surveys.may_guess(*self) {
            true => Terms::default(),
            false => surveys.terms(platform, *self).await?,
        };
        let mut said = self.shake_hands(platform, surveys, terms, time_ms).await?;
        // The refusal may point to other terms, which spares the wait for the survey's second round.
        if let Some(likely) = said.as_ref().err().and_then(tls::Survey::pointed_to).filter(|&it| it != terms)
        {
            (terms, said) = (likely, self.shake_hands(platform, surveys, likely, time_ms).await?);
        }
        if said.as_ref().is_err_and(refuses_terms) {
            terms = surveys.after_refusal(platform, *self, terms).await?;
            said = self.shake_hands(platform, surveys, terms, time_ms).await?;
        }
        Ok(said.inspect(|_| surveys.note_terms(*self, terms))?)
    }

    /// Dials the server, and does a handshake on these `terms`.
    pub async fn shake_hands<'p, P: Platform>(
        &self,
        platform: &'p P,
        surveys: &Surveys,
        terms: Terms,
        time_ms: u64,
    ) -> Result<Said<Direct<'p, P>>, Error> {
        let crowd = surveys.crowd(*self);
        let (mut place, mut tries) = crowd.enter(platform).await;
        loop {
            let mut outcome = on_heap(|| self.shake_hands_once(platform, place, terms, time_ms)).await;
            let in_doubt = surveys.is_unsettled(*self) || surveys.takes_another_suite(*self, terms);
            let Some(next) = tries.after(&mut outcome, in_doubt).await else { return outcome };
            place = next;
        }
    }

    async fn shake_hands_once<'p, P: Platform>(
        &self,
        platform: &'p P,
        place: Place,
        terms: Terms,
        time_ms: u64,
    ) -> Result<Said<Direct<'p, P>>, Error> {
        let roots = self.chain_roots();
        let mut alone = Alone::new(self.name, terms, &roots, time_ms, random(), random());
        let mut server = Server::new(platform, self.connect(platform, place).await?);
        let mut outcome = None;
        let handshake = server.converse(alone.outgoing(), |bytes, answer| {
            outcome = if bytes.is_empty() { Err(alone.closed()) } else { alone.read(bytes) }?;
            if outcome.is_none() {
                *answer = alone.outgoing();
            }
            Ok(outcome.is_some())
        });
        let said = self.in_time(platform, handshake).await?.and_then(|()| outcome.ok_or(tls::Error::Closed));
        Ok(said.map(|(collector, keys)| Direct { server, collector, keys, held_back: alone.outgoing() }))
    }
}

/// Whether a server that answered a hello so might take other terms.
pub fn refuses_terms(error: &tls::Error) -> bool {
    matches!(error, tls::Error::Refused(..) | tls::Error::Lacks(_) | tls::Error::OtherGroup)
}

impl<'a, P: Platform> Direct<'a, P> {
    pub(super) fn version(&self) -> Version {
        self.keys.server_iv.version()
    }

    /// The client's first record after the handshake.
    pub(super) fn seal(&self, content_type: ContentType, content: &[u8]) -> Vec<u8> {
        self.keys.client_cipher().seal(content_type, self.version().first_data_seq(), content)
    }

    /// In TLS 1.3: ends the handshake, closes with no request, and returns what the server still had to say.
    /// `heard` is shown that as it grows.
    pub async fn take_leave(self, heard: impl Fn(&Collector)) -> Result<Collector, Error> {
        let close = [&self.held_back[..], &self.seal(ContentType::Alert, &[1, 0])].concat();
        let Self { mut server, mut collector, keys, .. } = self;
        heard(&collector);
        let platform = server.platform;
        let farewell = server.converse(close, |bytes, _| {
            collector.read(bytes)?;
            heard(&collector);
            Ok(bytes.is_empty() || collector.ends_like_alert())
        });
        within(platform, LAST_WORD, farewell).await.transpose()?.transpose()?;
        collector.open(&keys)?;
        Ok(collector)
    }

    /// Sends requests, in as many records as a session would.
    pub async fn send(mut self, requests: &[u8]) -> Result<Answering<'a, P>, Error> {
        let record =
            self.keys.client_cipher().seal_request(requests, tls::request::needed_cut(requests.len()));
        self.server.send(&[&self.held_back[..], &record].concat()).await?;
        Ok(Answering { response: Response::new(self.server, self.collector, Duration::MAX), keys: self.keys })
    }

    /// Sends one request, and reads until its response is whole or the server has closed.
    pub async fn fetch(self, method: &str, request: &[u8]) -> Result<Plaintext, Error> {
        self.send(request).await?.read_all(&Pipeline::single(method)).await
    }
}

impl<P: Platform> Answering<'_, P> {
    /// All that has come so far.
    pub fn plaintext(&self) -> Result<Plaintext, Error> {
        Ok(self.response.collector.open(&self.keys)?)
    }

    /// Reads until no more bytes could change what the responses to `pipeline` are.
    pub async fn read_all(&mut self, pipeline: &Pipeline) -> Result<Plaintext, Error> {
        loop {
            // Each look decrypts everything, so a long page is looked at only when it pauses.
            let is_short = self.response.collector.data_len() < 256 << 10;
            let expectation = if is_short { Expectation::AT_ONCE } else { Expectation::EAGER };
            let end = self.response.read(expectation, |_| {}).await?;
            let plaintext = self.plaintext()?;
            let judged = completeness_of_each(&plaintext, pipeline);
            if end == End::Closed || !matches!(judged.as_deref(), Ok([Completeness::Incomplete { .. }])) {
                return Ok(plaintext);
            }
        }
    }
}
