//! Who gets through a handshake, over real sockets.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use blindnotary_net::tls::{self, Clients};
use blindnotary_net::{Acceptor, Connector, Credentials, listen, read_frame, write_frame};
use blindnotary_trust::Role;
use blindnotary_trust::testing::Fleet;
use rustls::sign::{CertifiedKey, SingleCertAndKey};

/// Echoes one frame, and returns the names that the client and the server saw.
async fn exchange(connector: Connector, acceptor: Acceptor) -> io::Result<(String, Option<String>)> {
    let listener = listen(([127, 0, 0, 1], 0).into())?;
    let addr = listener.local_addr()?.to_string();
    let server = async {
        let (mut stream, peer) = acceptor.accept(listener.accept().await?.0).await?;
        let frame = read_frame(&mut stream, 16).await?.unwrap();
        write_frame(&mut stream, &frame).await?;
        io::Result::Ok(peer.map(|peer| peer.name().to_owned()))
    };
    let client = async {
        let (mut stream, peer) = connector.connect(&addr).await?;
        write_frame(&mut stream, b"hello").await?;
        assert_eq!(read_frame(&mut stream, 16).await?.unwrap(), b"hello");
        io::Result::Ok(peer.name().to_owned())
    };
    let (client, server) = tokio::join!(client, server);
    Ok((client?, server?))
}

fn node(fleet: &Fleet, role: Role) -> Credentials {
    fleet.root.enroll(role.as_str(), role, (role == Role::Replica).then_some(0)).unwrap().into()
}

#[tokio::test]
async fn a_borrower_accepts_only_its_fleets_notaries() {
    let fleet = Fleet::new();
    let borrower = Connector::new(tls::client_config(fleet.root.key(), Role::Notary));
    let dial = |server: Credentials| exchange(borrower.clone(), server.acceptor(Clients::Anonymous));
    assert_eq!(dial(node(&fleet, Role::Notary)).await.unwrap(), ("notary".into(), None));
    let wrong_role = dial(node(&fleet, Role::Replica)).await.unwrap_err().to_string();
    assert!(wrong_role.contains("role replica, not notary"), "{wrong_role}");
    let wrong_fleet = dial(node(&Fleet::new(), Role::Notary)).await.unwrap_err().to_string();
    assert!(wrong_fleet.contains("another root"), "{wrong_fleet}");
}

#[tokio::test]
async fn a_server_learns_who_its_client_is() {
    let fleet = Fleet::new();
    let replica = node(&fleet, Role::Replica);
    let operator = node(&fleet, Role::Operator).connector(Role::Replica);
    let anonymous = Connector::new(tls::client_config(fleet.root.key(), Role::Replica));
    let mut stranger = tls::client_config(fleet.root.key(), Role::Replica);
    stranger.client_auth_cert_resolver =
        tls::mutual_client_config(&Fleet::new().notary, Role::Replica).client_auth_cert_resolver;

    for clients in [Clients::Anyone, Clients::Nodes] {
        let seen = exchange(operator.clone(), replica.acceptor(clients)).await.unwrap();
        assert_eq!(seen, ("replica".into(), Some("operator".into())));
        assert!(exchange(Connector::new(stranger.clone()), replica.acceptor(clients)).await.is_err());
        let admitted = exchange(anonymous.clone(), replica.acceptor(clients)).await.is_ok();
        assert_eq!(admitted, clients == Clients::Anyone);
    }
}

#[tokio::test]
async fn a_certificate_is_useless_without_its_key() {
    let fleet = Fleet::new();
    let presented = |identity| {
        let config = tls::mutual_client_config(identity, Role::Notary);
        config.client_auth_cert_resolver.resolve(&[], &[]).unwrap()
    };
    let mismatched =
        CertifiedKey::new(presented(&fleet.notary).cert.clone(), presented(&fleet.issuer).key.clone());
    let mut config = tls::server_config(&fleet.issuer, Clients::Anonymous);
    config.cert_resolver = Arc::new(SingleCertAndKey::from(mismatched));
    let borrower = Connector::new(tls::client_config(fleet.root.key(), Role::Notary));
    let error = exchange(borrower, Acceptor::new(config)).await.unwrap_err().to_string();
    assert!(error.contains("BadSignature"), "{error}");
}

#[tokio::test]
async fn frames_are_bounded_and_whole() {
    let read = async |mut bytes: &[u8]| read_frame(&mut bytes, 2).await.map_err(|e| e.kind());
    assert_eq!(read(b"").await, Ok(None));
    assert_eq!(read(b"\0\0\0\x02ab").await, Ok(Some(b"ab".to_vec())));
    assert_eq!(read(b"\0\0\0\x03abc").await, Err(io::ErrorKind::InvalidData));
    assert_eq!(read(b"\0\0\0\x02a").await, Err(io::ErrorKind::UnexpectedEof));
    assert_eq!(read(b"\0\0").await, Err(io::ErrorKind::UnexpectedEof));
}

#[test]
fn a_key_on_disk_is_private_and_never_overwritten() {
    let fleet = Fleet::new();
    let dir = tempfile::tempdir().unwrap();
    let first = node(&fleet, Role::Notary);
    let key = dir.path().join(Credentials::KEY_FILE);
    first.save(dir.path()).unwrap();
    assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(node(&fleet, Role::Notary).save(dir.path()).is_err());
    assert_eq!(Credentials::load(dir.path(), Role::Notary).unwrap().certificate(), first.certificate());
    assert!(Credentials::load(dir.path(), Role::Replica).is_err());
    std::fs::set_permissions(&key, PermissionsExt::from_mode(0o644)).unwrap();
    assert!(Credentials::load(dir.path(), Role::Notary).is_err());
}

#[test]
fn a_key_may_be_behind_a_link_and_readable_by_its_group() {
    let dir = tempfile::tempdir().unwrap();
    let saved = node(&Fleet::new(), Role::Notary);
    saved.save(dir.path()).unwrap();
    let [key, mounted] = [Credentials::KEY_FILE, "mounted"].map(|name| dir.path().join(name));
    std::fs::rename(&key, &mounted).unwrap();
    std::os::unix::fs::symlink(&mounted, key).unwrap();
    for (mode, is_private) in [(0o440, true), (0o444, false)] {
        std::fs::set_permissions(&mounted, PermissionsExt::from_mode(mode)).unwrap();
        assert_eq!(Credentials::load(dir.path(), Role::Notary).is_ok(), is_private);
    }
}
