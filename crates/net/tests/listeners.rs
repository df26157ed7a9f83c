//! A full HTTP listener, over real sockets.

use std::time::Duration;

use axum::Router;
use axum::routing::get;
use blindnotary_net::http::{Limits, serve_until};
use blindnotary_net::listen;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

/// More than the kernel's buffers hold.
const LONG: usize = 64 << 20;
const FOREVER: Duration = Duration::from_secs(3600);

async fn read_head(stream: &mut BufReader<TcpStream>) {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(stream.read_line(&mut head).await.unwrap(), 0);
    }
    assert!(head.starts_with("HTTP/1.1 200"), "{head}");
}

#[tokio::test]
async fn a_connection_gives_up_its_place_only_once_its_response_has_left() {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let addr = listener.local_addr().unwrap();
    let routes = Router::new().route("/", get(async || vec![0u8; LONG]));
    let limits = Limits { connections: 1, head_time: FOREVER, lifetime: FOREVER, grace: FOREVER };
    tokio::spawn(serve_until(listener, routes, limits, std::future::pending()));
    let ask = async || {
        let mut stream = TcpStream::connect(addr).await.unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n").await.unwrap();
        BufReader::new(stream)
    };

    let mut slow = ask().await;
    read_head(&mut slow).await;
    let mut next = ask().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    slow.read_exact(&mut vec![0; LONG]).await.expect("the response was cut");
    read_head(&mut next).await;
}
