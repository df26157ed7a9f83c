//! A borrower who is a fresh client of the library. It learns of notaries from the fleet, as a real one does.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use blindnotary_client::{
    Choices, Client, LoginSignal, Options, Platform, Progress, Pump, Secrets, TemplateOptions, Tokio,
    request_names,
};
use futures::io::{AsyncRead, AsyncWrite};
use testbed::link::{Link, Shape};
use tokio::net::TcpSocket;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::compat::{FuturesAsyncReadCompatExt, TokioAsyncReadCompatExt};
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;

use super::{Arrival, Proved};
use crate::job::Job;
use crate::line::Line;
use crate::report::{Effort, Failure};
use crate::stage::Stage;
use crate::template::BIND;
use crate::timeline::Recorder;

pub async fn prove(
    stage: &Arc<Stage>,
    arrival: &Arrival,
    link: Line,
    timeline: &Recorder,
) -> Result<Result<Proved, Failure>> {
    let bank = stage.bank(arrival.work.end);
    let job = Job::new(&stage.args, arrival.work, bank.port(), arrival.bank_delay)?;
    let request = job.request()?;
    let mut options = Options::default();
    options.disclosure.agree = vec!["layout".into()];
    options.disclosure.reveal =
        job.reveal.iter().map(|selector| selector.parse()).collect::<Result<_, _>>()?;

    let steps = Arc::new(Mutex::new(Steps::default()));
    let seen = steps.clone();
    let prepared = Arc::new(Notify::new());
    let tell_prepared = prepared.clone();
    let received = Arc::new(Mutex::new(HashMap::new()));
    let platform = Linked {
        native: Tokio::default(),
        link,
        bank,
        stage: stage.clone(),
        region: arrival.region.clone(),
        received: received.clone(),
        timeline: timeline.clone(),
    };
    let client = Client::on(platform, &stage.tenants[arrival.tenant].config)?.roots(stage.roots.clone());
    let timeline = timeline.clone();
    let client = client.on_progress(move |step| {
        timeline.step(step);
        let mut seen = seen.lock().expect("no holder panics");
        match step {
            Progress::Preparing { .. } => {
                seen.sessions += 1;
                seen.prepared = None;
            }
            Progress::Prepared => {
                seen.prepared = (seen.sessions == 1).then(Instant::now);
                tell_prepared.notify_one();
            }
            Progress::Waiting => seen.asked = Some(Instant::now()),
            _ => {}
        }
    });

    let mut from = arrival.due;
    let signal = LoginSignal::default();
    let logs_in = async {
        if stage.args.prepared {
            prepared.notified().await;
            tokio::time::sleep(arrival.hold).await;
            if let Some(lead) = stage.args.ready {
                signal.submitted();
                tokio::time::sleep(lead).await;
            }
            from = Instant::now();
        }
    };
    let outcome = async {
        if let Some(job) = &job.template {
            let choices = Choices {
                allow: [vec![harbor::HOST.into()], request_names(&job.template)].concat(),
                will_review: true,
                ..Choices::default()
            };
            let options = TemplateOptions {
                bind: BIND.into(),
                choices,
                secrets: Some(Secrets::Random),
                signal: signal.clone(),
                preview: None,
            };
            let login = async {
                logs_in.await;
                Ok(job.values().into())
            };
            return Ok(client.prove_template(&job.template, login, &options).await?.map_capture(drop));
        }
        let proved = if stage.args.prepared {
            let login = async {
                logs_in.await;
                Ok(request.clone())
            };
            client.prove_after_login(&request, arrival.work.request, &signal, login, &options).await
        } else {
            client.prove(&request, &options).await
        };
        proved.map(|proved| proved.map_capture(drop))
    };
    let proved = match outcome.await {
        Ok(proved) => proved,
        Err(error) => return Ok(Err(Failure::new(error.kind(), &error))),
    };
    let waited = (from, Instant::now());
    let stats = &proved.stats;
    let received = std::mem::take(&mut *received.lock().expect("no holder panics"));
    let effort = Effort {
        notary_address: received.into_iter().max_by_key(|(_, bytes)| *bytes).map(|(address, _)| address),
        session: proved.verified.session().to_string(),
        attempts: stats.attempts,
        refusals: stats.refusals,
        round_trips: stats.round_trips,
        bytes_up: stats.bytes_up,
        bytes_down: stats.bytes_down,
        ..Effort::default()
    };
    let Steps { prepared, asked, .. } = *steps.lock().expect("no holder panics");
    Ok(Ok(Proved { job, proof: proved.proof, waited, asked, held_from: prepared, effort }))
}

/// When a borrower passed some steps.
#[derive(Clone, Copy, Default)]
struct Steps {
    sessions: u32,
    /// The end of preparation, until another session takes that one's place.
    prepared: Option<Instant>,
    asked: Option<Instant>,
}

/// The native platform, with every connection across the borrower's link.
struct Linked {
    native: Tokio,
    link: Line,
    bank: SocketAddr,
    stage: Arc<Stage>,
    region: Option<String>,
    /// The bytes that have come from each notary's address.
    received: Arc<Mutex<HashMap<String, usize>>>,
    timeline: Recorder,
}

impl Linked {
    /// Connects to a `target` that is a further round trip of `distance` beyond the link.
    async fn dial(&self, target: SocketAddr, distance: Duration) -> io::Result<Pin<Box<dyn Stream>>> {
        let link = match &self.link {
            Line::Direct => (!distance.is_zero()).then(|| Link::new(Shape::OPEN)),
            Line::Ideal(link) => Some(link.clone()),
            // It knows the distances itself.
            Line::Packets(link) => {
                let stream = link.inside(TcpSocket::new_v4)?.connect(target).await?;
                stream.set_nodelay(true)?;
                blindnotary_net::congestion::prefer_bbr(&stream);
                return Ok(Box::pin(stream.compat()));
            }
        };
        Ok(match link.map(|link| link.beyond(distance)) {
            Some(link) => {
                // A dial that the borrower drops must close its socket, as it does without the link.
                let dial = self.stage.links.spawn(async move { link.connect(target).await });
                Box::pin(AbortOnDropHandle::new(dial).await??.compat())
            }
            None => Box::pin(self.native.dial_server(vec![target]).await?),
        })
    }
}

trait Stream: AsyncRead + AsyncWrite + Send {}
impl<S: AsyncRead + AsyncWrite + Send> Stream for S {}

impl Platform for Linked {
    type Stream = Pin<Box<dyn Stream>>;
    type Route = SocketAddr;

    async fn dial_notary(&self, address: &str) -> io::Result<Self::Stream> {
        let target = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
        self.timeline.dial();
        let distance = self.stage.distance(self.region.as_deref(), address);
        let (received, address) = (self.received.clone(), address.to_owned());
        let count = move |bytes: &[u8]| {
            *received.lock().expect("no holder panics").entry(address.clone()).or_default() += bytes.len();
        };
        Ok(Box::pin(InspectReader::new(self.dial(target, distance).await?.compat(), count).compat()))
    }

    async fn locate_server(&self, _host: &str, _port: u16) -> io::Result<SocketAddr> {
        Ok(self.bank)
    }

    async fn dial_server(&self, target: SocketAddr) -> io::Result<Self::Stream> {
        self.dial(target, self.stage.args.bank_distance).await
    }

    async fn sleep(&self, duration: Duration) {
        self.native.sleep(duration).await;
    }

    fn now(&self) -> Duration {
        self.native.now()
    }

    fn wall_clock(&self) -> Duration {
        self.native.wall_clock()
    }

    fn spawn(&self, pump: Pump<Self::Stream>) {
        tokio::spawn(pump);
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.native.compute(self.timeline.timed(work)).await
    }
}
