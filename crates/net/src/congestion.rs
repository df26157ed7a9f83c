//! The choice of TCP congestion control.

/// Asks Linux to send with BBR on this socket, and on any that it accepts.
///
/// A session moves megabytes over a home or mobile link. CUBIC, the usual default, takes random loss there for
/// congestion and slows to a few Mbit/s. Where BBR is absent or not allowed, the system's default stays.
#[cfg(target_os = "linux")]
pub fn prefer_bbr(socket: &impl std::os::fd::AsFd) {
    let _ = socket2::SockRef::from(socket).set_tcp_congestion(b"bbr");
}

/// Asks Linux to send with CUBIC on this socket, whatever the system's default.
///
/// That is for a steady stream of small messages over a long way. Every 10 s BBR lets only four packets be under way
/// while it measures the round trip, and the rest then wait.
pub fn prefer_cubic(socket: &tokio::net::TcpStream) {
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(socket).set_tcp_congestion(b"cubic");
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
}

/// Other systems offer no choice.
#[cfg(not(target_os = "linux"))]
pub fn prefer_bbr<S>(_socket: &S) {}
