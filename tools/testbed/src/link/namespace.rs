//! The system calls behind a link of packets: network namespaces, and TUN devices.

pub(super) use platform::{enter, open_device, unshare, wait_for_packets};

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither call has a safe wrapper")]
mod platform {
    use std::fs::File;
    use std::io;
    use std::os::fd::AsFd;
    use std::time::Duration;

    use rustix::event::{PollFd, PollFlags, poll};
    use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
    use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

    const TUNSETIFF: Opcode = opcode::write::<i32>(b'T', 202);
    /// `IFF_TUN | IFF_NO_PI`: bare IP packets.
    const BARE_PACKETS: u16 = 0x1001;

    /// Moves this thread to a new network namespace, and returns that.
    pub fn unshare() -> io::Result<File> {
        // SAFETY: only unsharing the table of files is unsound.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
        File::open("/proc/thread-self/ns/net")
    }

    /// Moves this thread to `namespace`.
    pub fn enter(namespace: &File) -> io::Result<()> {
        Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// Makes a device in this thread's namespace, which lasts as long as the file. Reading it never blocks.
    pub fn open_device(name: &str) -> io::Result<File> {
        let device = File::options().read(true).write(true).open("/dev/net/tun")?;
        let mut request = [0_u8; 40];
        request[..name.len()].copy_from_slice(name.as_bytes());
        request[16..18].copy_from_slice(&BARE_PACKETS.to_ne_bytes());
        // SAFETY: this call reads and writes one `ifreq`, which has at most 40 bytes.
        unsafe { ioctl(&device, Updater::<TUNSETIFF, _>::new(&mut request)) }?;
        rustix::io::ioctl_fionbio(&device, true)?;
        Ok(device)
    }

    /// Waits until one of the `devices` has a packet, or `limit` has passed.
    pub fn wait_for_packets(devices: &[File; 2], limit: Duration) -> io::Result<()> {
        let limit = limit.try_into().map_err(io::Error::other)?;
        let mut devices = devices.each_ref().map(|device| PollFd::new(device, PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut devices, Some(&limit)))?;
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use std::fs::File;
    use std::io::{ErrorKind::Unsupported, Result};
    use std::time::Duration;

    pub fn unshare() -> Result<File> {
        Err(Unsupported.into())
    }

    pub fn enter(_: &File) -> Result<()> {
        Err(Unsupported.into())
    }

    pub fn open_device(_: &str) -> Result<File> {
        Err(Unsupported.into())
    }

    pub fn wait_for_packets(_: &[File; 2], _: Duration) -> Result<()> {
        Err(Unsupported.into())
    }
}
