//! A timer finer than Tokio's, whose rounding would add about a millisecond to every crossing.

pub(super) use platform::Alarm;

#[cfg(target_os = "linux")]
mod platform {
    use std::io;
    use std::os::fd::OwnedFd;
    use std::time::Instant;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    /// It takes a file only once it has to wait, since a crowd has thousands that never do.
    #[derive(Default)]
    pub struct Alarm(Option<AsyncFd<OwnedFd>>);

    impl Alarm {
        #[allow(deprecated, reason = "sound for an OwnedFd, whose number never changes")]
        fn timer(&mut self) -> io::Result<&AsyncFd<OwnedFd>> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = match self.0.take() {
                Some(timer) => timer,
                None => AsyncFd::with_interest(
                    timerfd_create(TimerfdClockId::Monotonic, flags)?,
                    Interest::READABLE,
                )?,
            };
            Ok(self.0.insert(timer))
        }

        pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
            while let Some(wait) =
                deadline.checked_duration_since(Instant::now()).filter(|wait| !wait.is_zero())
            {
                let it_value = wait.max(*crate::clock::LEAST_SLEEP).try_into().map_err(io::Error::other)?;
                // Setting the timer also clears its last expiry.
                let once = Itimerspec { it_interval: Timespec::default(), it_value };
                let timer = self.timer()?;
                timerfd_settime(timer, TimerfdTimerFlags::empty(), &once)?;
                timer.readable().await?.clear_ready();
            }
            Ok(())
        }
    }

    #[tokio::test]
    async fn an_alarm_takes_a_file_only_when_it_waits() {
        let mut alarm = Alarm::default();
        alarm.sleep_until(Instant::now()).await.unwrap();
        assert!(alarm.0.is_none());
        let deadline = Instant::now() + std::time::Duration::from_millis(20);
        alarm.sleep_until(deadline).await.unwrap();
        assert!(Instant::now() >= deadline);
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use std::io;
    use std::time::Instant;

    #[derive(Default)]
    pub struct Alarm(());

    impl Alarm {
        pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
            if deadline > Instant::now() {
                tokio::time::sleep_until(deadline.into()).await;
            }
            Ok(())
        }
    }
}
