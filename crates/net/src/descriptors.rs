//! How a process divides its open files. Every listener takes its cap from here.
//!
//! A process that has run out can't accept a connection even to refuse it, nor dial the log, nor open a file.

/// A part of the limit on open files. The three leave an eighth for files and for connections to the log.
#[derive(Clone, Copy, Debug)]
pub enum Share {
    /// The connections that the process exists to serve: a half.
    Served,
    /// Connections that have yet to show a ticket or a certificate: a quarter.
    Lobby,
    /// Readers of its metrics and probes: an eighth.
    Probes,
}

impl Share {
    /// The number of sockets that is `wanted`, or as many as the share has room for.
    pub fn cap(self, wanted: usize) -> usize {
        let parts = match self {
            Self::Served => 2,
            Self::Lobby => 4,
            Self::Probes => 8,
        };
        wanted.min(open_file_limit() / parts)
    }
}

/// Lets this process open as many files and sockets as the system allows. A shell often starts it with only 1,024.
/// If that fails, the limit stays as it was.
pub fn raise_open_file_limit() {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum });
    }
}

/// How many files and sockets this process may have open.
pub fn open_file_limit() -> usize {
    #[cfg(unix)]
    if let Some(limit) = rustix::process::getrlimit(rustix::process::Resource::Nofile).current {
        return usize::try_from(limit).unwrap_or(usize::MAX);
    }
    usize::MAX
}
