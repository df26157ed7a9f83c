//! A client meets a stolen key, which can say anything but can't sign for a quorum.

use std::time::Duration;

use blindnotary_net::{Credentials, tls::Clients};
use blindnotary_trust::{Entry, testing::Fleet};
use tokio::time::Instant;

use super::{Greeting, Known, known::tests::record};
use crate::{
    LogClient, State, Status,
    protocol::{
        level,
        message::{Outside, Reply, Request},
    },
    rpc,
};

/// Whether a client takes a genuine receipt of epoch 0 from a leader that greets in epoch `number`.
async fn takes_a_receipt_of_epoch_0(number: u32, patience: Duration) -> bool {
    let fleet = Fleet::new();
    let own = (number > 0).then(|| record(&fleet, number, 0, &[0, 1]));
    let greeting = Greeting { known: Known { latest: own.clone(), rival: None }, own };
    let (session, digest) = (fleet.session(0), [1; 32]);
    let entry = Entry::Commitment { session, digest };
    let receipt = fleet.receipt(&entry);
    let status = Status {
        name: "thief".into(),
        seat: 0,
        state: State::Leader,
        size: 2,
        time_ms: 0,
        term: 1,
        members: Vec::new(),
        revocations: Vec::new(),
        clock_ms: 0,
        level: level::CURRENT,
        taking_over: false,
    };
    let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let log = LogClient::anonymous(&[listener.local_addr().unwrap().to_string()], fleet.root.key());
    let acceptor = Credentials::from(fleet.replicas.into_iter().next().unwrap()).acceptor(Clients::Anyone);
    let answer = move |request| match request {
        Request::Append(_) | Request::AppendSigned(..) => std::future::ready(Reply::Receipt(receipt.clone())),
        _ => std::future::ready(Reply::Status(status.clone())),
    };
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let Ok((mut stream, _)) = acceptor.accept(socket).await else { continue };
            rpc::greet(&mut stream, &greeting).await.ok();
            tokio::spawn(rpc::serve::<Outside, _>(stream, 4096, 8, answer.clone()));
        }
    });
    log.ready(Instant::now() + Duration::from_secs(90)).await.unwrap();
    let deadline = Instant::now() + patience;
    let (committed, appended) =
        tokio::join!(log.commit(session, digest, deadline), log.append(&entry, deadline));
    assert_eq!(committed.is_ok(), appended.is_ok());
    committed.is_ok()
}

#[tokio::test]
async fn a_new_receipt_must_be_of_the_latest_epoch() {
    assert!(takes_a_receipt_of_epoch_0(0, Duration::from_secs(90)).await);
    assert!(!takes_a_receipt_of_epoch_0(1, Duration::from_secs(2)).await);
}
