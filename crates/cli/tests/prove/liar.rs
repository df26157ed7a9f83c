//! A notary that lies in the key schedule, and otherwise runs the real protocol. To the borrower that first
//! looks like a server that fails.

use blindnotary_engine::Role;
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use blindnotary_session::{self as session, notary::Offer};
use blindnotary_trust::testing::Fleet;
use blindnotary_wire::Hello;

use crate::cheater::{Borrower, admit};
use crate::rig::Stage;
use crate::tap::{Fate, rewriting_tap};

/// Each party commits its factor of g and its shares of the powers, then its share of the shared secret.
const SHARE: (Kind, usize) = (Kind::Commitment, 2);

/// Its clock jumps by `jump_ms` after the admission.
async fn notarize(mut link: Borrower, hello: Hello, jump_ms: u64) -> Result<(), session::Error> {
    let id = admit(&link, 0);
    let started = Offer::parse(&hello.offer)?.prepare(&mut link, id).await?.start(&mut link).await?;
    let waiting = started.handshake(&mut link, async { id.time_ms() + jump_ms }).await?;
    let committed = waiting.commitment(&mut link, || id.time_ms() + jump_ms).await?;
    let logged = Fleet::new().log_commitment(id, committed.digest());
    committed.release(&mut link, logged).await?.check(&mut link).await.map(drop)
}

/// The script belongs to a thread, so the session gets one of its own.
async fn lie(link: Borrower, hello: Hello, (kind, turn): (Kind, usize)) {
    let heart = link.clone();
    let mut session = tokio::task::spawn_blocking(move || {
        drop(blindnotary_engine::testing::ends(&|_, _, _| ()));
        let deviations = vec![Deviation { role: Role::Notary, kind, turn, change: Change::Flip(9) }];
        SCRIPT.set(Script { deviations, ..Script::default() });
        tokio::runtime::Handle::current().block_on(notarize(link, hello, 0))
    });
    while tokio::time::timeout(blindnotary_wire::HEARTBEAT / 2, &mut session).await.is_err() {
        heart.heartbeat();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_that_lies_in_the_key_schedule_is_caught_and_the_server_is_not_blamed() {
    let mut stage = Stage::new(1, &[]);
    let told = |turn| (Kind::Told, turn);
    // In TLS 1.2: A(1) of the master secret, and Finished. In TLS 1.3: the client's IV.
    for (flags, lies) in [
        ("", vec![SHARE, told(0), told(5)]),
        ("--only aes256,x25519", vec![SHARE, told(0), told(3)]),
        ("--only tls13", vec![SHARE, told(0)]),
    ] {
        stage.change_bank(&format!("--key p256 {flags}"));
        for which in lies {
            let liar = stage.impostor(|_| Vec::new(), move |link, hello| lie(link, hello, which)).await;
            let error = stage.prove("/api/accounts", &["--notary", &liar]).failed(1, "notary");
            assert_eq!(error["kind"], "notary_misbehaved", "{flags}, {which:?}");
            assert!(error["message"].as_str().unwrap().contains("key schedule"), "{error}");
        }
    }
}

/// False secrets would look the same, so the borrower plays the session out to see.
#[test]
fn an_honest_notary_is_not_blamed_for_a_flight_that_does_not_decrypt() {
    const CHANGE_CIPHER_SPEC: &[u8] = &[20, 3, 3, 0, 1, 1];
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    let bank = rewriting_tap(stage.bank.addr(), |chunk, bytes| {
        let at = memchr::memmem::find(bytes, CHANGE_CIPHER_SPEC).filter(|_| !chunk.from_client);
        if let Some(byte) = at.and_then(|at| bytes.get_mut(at + 12)) {
            *byte ^= 1;
        }
        Fate::Pass
    });
    let url = format!("https://{}/", bank.replace("127.0.0.1", stage.bank.host()));
    assert_eq!(stage.prove_url(&url, &[], "").failed(1, "server")["kind"], "tag");
    let kinds: Vec<_> = stage
        .entries()
        .into_iter()
        .filter(|entry| !entry["session"].is_null())
        .map(|entry| entry["kind"].clone())
        .collect();
    assert_eq!((kinds, stage.bank.request_bytes()), (vec!["commitment".into()], 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_whose_times_lie_outside_its_session_is_replaced() {
    let stage = Stage::new(2, &[]);
    let honest = stage.notary(1).to_string();
    let liar = stage.impostor(|_| Vec::new(), |link, hello| notarize(link, hello, 600_000)).await;
    let (client, puppet) = stage.puppet(vec![liar, honest], "", |_| {});
    let proved = puppet.show(stage.prove_with(&client, stage.request())).finish().await.unwrap();
    assert_eq!(proved.stats.setbacks[0].kind(), "clock");
}
