//! One session, from admission to the attestation.

use std::{pin::pin, sync::Arc, time::Duration};

use blindnotary_proof::{Binding, Capture, Completeness, Recording, WriteKeys, completeness};
use blindnotary_session::borrower;
use blindnotary_tls::{Keys, ServerName, record};
use blindnotary_trust::{Attestation, Digest, SessionId};
use blindnotary_wire::Message;
use futures::{
    FutureExt,
    future::{Either, select},
    try_join,
};

use crate::{
    Client, Error, Options, Party, Platform, Progress, Proved, Stats,
    fleet::Fleet,
    notary::{Notary, Phase},
    platform::within,
    response::{End, Expectation, Response, truncated},
    server::Target,
};

/// If the first part of the set-up took longer than this, the rest must not ride along with the
/// handshake, or the server would be kept waiting.
const SLOW_SETUP: Duration = Duration::from_millis(1500);
/// How long after the borrower's last message a lost attestation is still expected to reach the log,
/// when a new session would do as well.
const BRIEF_LOOKUP: Duration = Duration::from_millis(300);
/// The same otherwise: past the notary's own deadline for logging it.
const LAST_LOOKUP: Duration = Duration::from_secs(12);
/// How much longer the last lookup may take.
const LOOKUP_GRACE: Duration = Duration::from_secs(2);
/// How long to see an unfinished response through.
const READ_ON: Duration = Duration::from_secs(300);

/// An admitted session, before its set-up.
pub struct Admitted<P: Platform> {
    pub notary: Notary<P>,
    pub id: SessionId,
}

/// What a session is to fetch and prove.
pub struct Job<'a> {
    pub name: &'a ServerName,
    pub port: u16,
    pub method: &'a str,
    pub request: &'a [u8],
    pub options: &'a Options,
    pub expectation: Expectation,
    /// Whether another session may follow a failure of this one, once the request is out.
    pub repeatable: bool,
}

/// How far a session got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Setup,
    /// The notary has had an announcement, and could have tested a guess with it.
    Announced,
    /// The server may have acted on the request.
    Sent,
}

/// How a session ended, if no party failed.
pub enum Outcome {
    Proved(Box<Proved>),
    Redirect {
        status: u16,
        location: String,
        set_cookies: Vec<Vec<u8>>,
    },
    /// It committed during a pause in the response.
    TooEarly(Expectation),
}

/// A session that is about to dial the server.
pub enum Start {
    Cold(borrower::Opening),
    Prepared(Box<borrower::Prepared>),
}

/// When the server is dialled.
enum Dialling {
    AfterSetUp(Box<borrower::Prepared>),
    BesideSetUp(Box<borrower::Preparing>),
}

impl<P: Platform> Admitted<P> {
    /// Runs the whole set-up.
    pub async fn set_up(
        &self,
        client: &Client<P>,
        opening: borrower::Opening,
    ) -> Result<borrower::Prepared, Error> {
        self.report(client);
        self.finish_set_up(self.begin_set_up(client, opening).await?.0, true).await
    }

    /// Runs as much of the set-up as a cold start would before its announcement, and reports nothing.
    pub async fn stand_by(&self, client: &Client<P>, opening: borrower::Opening) -> Result<Start, Error> {
        let (preparing, slow) = self.begin_set_up(client, opening).await?;
        Ok(Start::Prepared(self.finish_set_up(preparing, slow).await?.into()))
    }

    /// Tells the caller that this is the session from now on.
    pub fn report(&self, client: &Client<P>) {
        client.report(Progress::Preparing { notary: &self.notary.name });
    }

    /// Also says whether the link is slow.
    async fn begin_set_up(
        &self,
        client: &Client<P>,
        opening: borrower::Opening,
    ) -> Result<(borrower::Preparing, bool), Error> {
        let (started, link) = (client.platform.now(), &mut self.notary.link.clone());
        let preparing = self.notary.step(Phase::SETUP, opening.prepare(link, self.id)).await?;
        Ok((preparing, client.platform.now() - started > SLOW_SETUP))
    }

    /// Unless `whole`, the last of the bulk is left to travel with the handshake.
    async fn finish_set_up(
        &self,
        preparing: borrower::Preparing,
        whole: bool,
    ) -> Result<borrower::Prepared, Error> {
        let link = &mut self.notary.link.clone();
        let mut prepared = self.notary.step(Phase::SETUP, preparing.finish(link)).await?;
        if whole {
            self.notary.step(Phase::SETUP, prepared.complete(link)).await?;
        }
        Ok(prepared)
    }

    /// Runs as much of the set-up as must come before the server is dialled: on a slow link, all of it.
    async fn before_dialling(&self, client: &Client<P>, start: Start) -> Result<Dialling, Error> {
        let opening = match start {
            Start::Cold(opening) => opening,
            Start::Prepared(prepared) => return Ok(Dialling::AfterSetUp(prepared)),
        };
        self.report(client);
        let (preparing, slow) = self.begin_set_up(client, opening).await?;
        Ok(if slow {
            Dialling::AfterSetUp(self.finish_set_up(preparing, true).await?.into())
        } else {
            Dialling::BesideSetUp(preparing.into())
        })
    }

    /// Runs the session, and keeps `stage` up to date.
    pub async fn run(
        &self,
        client: &Client<P>,
        fleet: &Fleet,
        start: Start,
        job: &Job<'_>,
        stage: &mut Stage,
    ) -> Result<Outcome, Error> {
        let (platform, notary, link) = (&*client.platform, &self.notary, &mut self.notary.link.clone());
        notary.check_time(self.id)?;
        let target = Target { name: job.name, port: job.port, roots: &client.roots };
        let (route, dialling) = try_join!(target.locate(platform), self.before_dialling(client, start))?;

        client.report(Progress::Handshake);
        // The certificate is judged at the notary's time, as the lender will judge it.
        let greeting = target.greet_by(platform, route, self.id.time_ms());
        let ((mut server, verified), prepared) = match dialling {
            Dialling::AfterSetUp(prepared) => (notary.beside(Phase::HANDSHAKE, greeting).await?, *prepared),
            Dialling::BesideSetUp(preparing) => try_join!(greeting, self.finish_set_up(*preparing, false))?,
        };
        let (collector, key_exchange) = verified.exchange(&prepared.client_point());
        server.send(&key_exchange).await?;
        *stage = Stage::Announced;
        let handshake = prepared.handshake(link, collector.key_exchange(), job.request.len());
        let (finished_record, checking) = notary.step(Phase::HANDSHAKE, handshake).await?;
        server.send(&[&record::CHANGE_CIPHER_SPEC[..], &finished_record].concat()).await?;
        let (request_record, sent) = notary.step(Phase::HANDSHAKE, checking.seal(link, job.request)).await?;
        *stage = Stage::Sent;
        server.send(&request_record).await?;

        client.report(Progress::Waiting);
        let mut response = Response::new(server, collector, notary.dial_time);
        let reading = response.read(job.expectation, |bytes| client.report(Progress::Receiving { bytes }));
        let end = notary.beside(Phase::RESPONSE.patient_unless(job.repeatable), reading).await?;

        client.report(Progress::Attesting);
        let binding = Binding::new(job.options.bind.clone());
        let commit = sent.commit(link, response.collector.records(), binding.digest());
        let mut released = notary.step(Phase::COMMITMENT.patient_unless(job.repeatable), commit).await?;
        let status = match judge(&response, &released.keys, job.method)? {
            Completeness::Incomplete { missing } if end == End::Closed => return Err(cut_short(missing)),
            Completeness::Incomplete { .. } if !job.repeatable => {
                return Err(truncated(
                    "the server paused for so long that its response was taken to have ended",
                ));
            }
            Completeness::Incomplete { .. } => {
                notary.leave();
                return read_on(client, response, &released.keys, job.method).await.map(Outcome::TooEarly);
            }
            Completeness::Complete {
                status: status @ (301..=303 | 307 | 308),
                location: Some(location),
                set_cookies,
            } if job.options.follow_redirects => {
                return Ok(Outcome::Redirect { status, location, set_cookies });
            }
            Completeness::Complete { status, .. } => status,
        };

        client.report(Progress::Proving);
        let digest = released.statement.digest(&released.statement_salt);
        let Response { collector, server, .. } = response;
        drop(server);
        let recording = Recording {
            statement: released.statement.clone(),
            statement_salt: released.statement_salt,
            received_salt: released.received_salt,
            binding,
            handshake: collector.transcript().to_vec(),
            finished_record,
            request_record,
            keys: WriteKeys::from(&released.keys),
            records: collector.into_records(),
        };
        let attested = async {
            notary.step(Phase::ATTESTATION, released.prove(link)).await?;
            drop(released);
            self.attestation(client, fleet, digest, job.repeatable).await
        };
        // The lender's proof needs no attestation, so it is made while the last round trip is in flight.
        let (disclosure, name, roots) =
            (job.options.disclosure.clone(), job.name.to_string(), client.roots.clone());
        let checked = platform.compute(move || {
            let checked = recording.disclose(&disclosure).and_then(|draft| draft.check(&name, &roots));
            (recording, checked)
        });
        let (attestation, (recording, checked)) = try_join!(attested, checked.map(Ok))?;

        let attached = checked.and_then(|checked| checked.attach(&attestation, &client.trust));
        let capture = Capture { recording, attestation };
        match attached {
            Ok((proof, verified)) => {
                Ok(Outcome::Proved(Box::new(Proved { proof, verified, capture, stats: Stats::default() })))
            }
            Err(error) if (200..300).contains(&status) => {
                Err(Error::from(error).with_capture(Arc::new(capture)))
            }
            Err(error) => {
                // An error about a field of the body names the status already.
                let answer = format!("the server answered with status {status}");
                let message = match error.to_string() {
                    cause if cause.starts_with(&answer) => cause,
                    cause => format!("{answer}: {cause}"),
                };
                Err(Error::new("status", Party::Server, message).with_capture(Arc::new(capture)))
            }
        }
    }

    /// The session's last message or, if that is lost, the same from the log.
    async fn attestation(
        &self,
        client: &Client<P>,
        fleet: &Fleet,
        digest: Digest,
        repeatable: bool,
    ) -> Result<Attestation, Error> {
        let is_ours = |attestation: &Attestation| {
            attestation
                .verify(&client.trust)
                .is_ok_and(|attested| (attested.session, attested.digest) == (self.id, digest))
        };
        let sent = client.platform.now();
        let look_up = || async {
            fleet.known().directory.doubt(&self.notary.address);
            let until = sent + if repeatable { BRIEF_LOOKUP } else { LAST_LOOKUP };
            let limit = until.saturating_sub(client.platform.now()) + LOOKUP_GRACE;
            within(&*client.platform, limit, fleet.look_up(client, self.id, until, is_ours)).await.flatten()
        };
        let reply = pin!(self.notary.receive(Phase::ATTESTATION).map(|reply| match reply? {
            Message::Attestation(attestation) if is_ours(&attestation) => Ok(*attestation),
            _ => Err(
                self.notary.misbehaved(Phase::ATTESTATION, "it sent no valid attestation of this session")
            ),
        }));
        // The log is asked from the first overdue heartbeat on, while the notary may still answer.
        let lookup = pin!(self.notary.falters(1).then(|()| look_up()));
        match select(reply, lookup).await {
            Either::Left((Ok(attestation), _)) | Either::Right((Some(attestation), _)) => Ok(attestation),
            Either::Left((Err(failure), _)) => look_up().await.ok_or(failure),
            Either::Right((None, reply)) => reply.await,
        }
    }
}

/// Checks the server's Finished and tags, and whether the records so far hold a whole response.
fn judge<P: Platform>(response: &Response<'_, P>, keys: &Keys, method: &str) -> Result<Completeness, Error> {
    completeness(&response.collector.open(keys)?, method)
        .map_err(|error| Error::new(error.kind(), Party::Server, error))
}

/// Sees an unfinished response through, to learn what the next session must wait for.
async fn read_on<P: Platform>(
    client: &Client<P>,
    mut response: Response<'_, P>,
    keys: &Keys,
    method: &str,
) -> Result<Expectation, Error> {
    let reading = async {
        loop {
            let end = response
                .read(Expectation::EAGER, |bytes| client.report(Progress::Receiving { bytes }))
                .await?;
            match judge(&response, keys, method)? {
                Completeness::Complete { .. } => {
                    return Ok(Expectation::learned(
                        response.collector.data_len(),
                        end,
                        response.longest_pause,
                    ));
                }
                Completeness::Incomplete { missing } if end == End::Closed => return Err(cut_short(missing)),
                Completeness::Incomplete { .. } => {}
            }
        }
    };
    let late = || Err(Error::new("timeout", Party::Server, "the server's response never ended"));
    within(&*client.platform, READ_ON, reading).await.unwrap_or_else(late)
}

fn cut_short(missing: Option<u64>) -> Error {
    match missing {
        Some(missing) => truncated(format!("the server cut its response short by {missing} bytes")),
        None => {
            truncated("the server closed the connection with nothing to show that its response was complete")
        }
    }
}
