//! Which notary a borrower goes to, and which addresses it won't dial.

use std::{
    io,
    net::{IpAddr, TcpListener},
    time::Duration,
};

use blindnotary_client::{Client, Platform, Pump, Tokio};
use blindnotary_wire::{Load, Message, Peer, Reason, Refusal};

use crate::{
    cheater::Borrower,
    rig::{Stage, whole_body},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_of_another_version_is_passed_over_and_named_only_if_there_is_no_other() {
    let stage = Stage::simulated(2, &[]);
    let refuse = |link: Borrower, _| async move {
        link.send_message(Message::Refused(Refusal {
            reason: Reason::Version,
            retry_after_ms: None,
            others: Vec::new(),
            place: None,
        }));
        link.watch().await;
    };
    let honest = stage.notary(1).to_string();
    // The second says that it matches, and refuses the offer.
    for protocol in [blindnotary_session::VERSION + 1, blindnotary_session::VERSION] {
        let other = stage.impostor_of(protocol, |_| Vec::new(), refuse).await;
        assert_eq!(
            stage.prove("/api/accounts", &["--notary", &other, "--notary", &honest]).ok()["attempts"],
            1
        );
        let error = stage.prove("/api/accounts", &["--notary", &other]).failed(1, "notary");
        assert_eq!((error["kind"].as_str(), error["advice"].as_str()), (Some("version"), Some("give_up")));

        let dead = tokio::net::TcpSocket::new_v4().unwrap();
        dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let flags = ["--notary", &dead.local_addr().unwrap().to_string(), "--notary", &other];
        assert_eq!(stage.prove("/api/accounts", &flags).failed(1, "notary")["kind"], "unreachable");
    }
}

/// The one address in the list of a borrower whose fleet is on the internet. Nothing is ever sent there.
const PUBLIC: &str = "notary.fleet.example:7001";

/// The native platform, on which [`PUBLIC`] leads to a notary of the test's.
struct Abroad {
    native: Tokio,
    notary: String,
}

impl Platform for Abroad {
    type Stream = <Tokio as Platform>::Stream;
    type Route = <Tokio as Platform>::Route;

    async fn dial_notary(&self, _: &str) -> io::Result<Self::Stream> {
        self.native.dial_notary(&self.notary).await
    }

    async fn dial_notary_if(
        &self,
        address: &str,
        allowed: impl Fn(Option<IpAddr>) -> bool,
    ) -> io::Result<Option<Self::Stream>> {
        match address {
            PUBLIC => self.dial_notary(address).await.map(Some),
            _ => self.native.dial_notary_if(address, allowed).await,
        }
    }

    async fn locate_server(&self, host: &str, port: u16) -> io::Result<Self::Route> {
        self.native.locate_server(host, port).await
    }

    async fn dial_server(&self, route: Self::Route) -> io::Result<Self::Stream> {
        self.native.dial_server(route).await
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
        self.native.spawn(pump);
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.native.compute(work).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_sends_a_borrower_to_a_private_address_only_if_its_own_list_has_one() {
    let mut stage = Stage::new(2, &[]);
    let private = TcpListener::bind("127.0.0.1:0").unwrap();
    private.set_nonblocking(true).unwrap();
    let naming = async |stage: &Stage, port: u16| {
        let addresses =
            [format!("127.0.0.1:{port}"), format!("localhost:{port}"), format!("ws://localhost:{port}/a")];
        let peers = addresses.map(|addr| Peer { name: "notary-1".into(), addr, region: None, load: Load(0) });
        stage.impostor(|_| peers.into(), |_, _| std::future::ready(())).await
    };

    let notary = naming(&stage, private.local_addr().unwrap().port()).await;
    stage.config.notaries = vec![PUBLIC.into()];
    let client =
        Client::on(Abroad { native: stage.platform(), notary }, &stage.config).unwrap().roots(stage.roots());
    let error = client.prove(&stage.request(), &whole_body()).await.err().unwrap();
    assert_eq!(error.kind(), "notary_lost", "{error}");
    assert_eq!(private.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);

    stage.start_from(vec![naming(&stage, stage.notary(1).port()).await]);
    stage.prove("/api/accounts", &[]).ok();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the other release's notary was never asked")]
async fn known_issue_a_notary_of_the_last_release_takes_no_overflow() {
    let stage = Stage::simulated(1, &[]);
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let own = dead.local_addr().unwrap().to_string();
    let gets_overflow = async |protocol: u8| {
        let (ask, asked) = std::sync::mpsc::channel();
        let idle =
            stage.impostor_of(protocol, |_| Vec::new(), move |_, _| std::future::ready(ask.send(()))).await;
        stage.prove("/api/accounts", &["--notary", &own, "--notary", &idle, "--retry-max-time", "2"]);
        asked.try_recv().is_ok()
    };
    assert!(gets_overflow(blindnotary_session::VERSION).await);
    assert!(
        gets_overflow(blindnotary_session::VERSION - 1).await,
        "the other release's notary was never asked"
    );
}
