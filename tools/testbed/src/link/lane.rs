//! One direction of a link: a queue drained at a fixed rate, then a fixed delay.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};

use super::{Pauses, Shape, alarm::Alarm};

/// A sender stalls while this much time is queued ahead of it, as a modem's buffer would make it.
const QUEUE: Duration = Duration::from_millis(50);
/// Bytes move in pieces of this much link time, and of at least one Ethernet segment.
const PIECE: Duration = Duration::from_millis(1);
const SEGMENT: usize = 1448;
const MAX_PIECE: usize = 64 * 1024;

pub(super) struct Lane {
    buffer: f64,
    jitter: Duration,
    clock: WorkingClock,
    queue: Mutex<Queue>,
    bytes: AtomicU64,
    blocked: watch::Sender<bool>,
}

struct Queue {
    bytes_per_second: f64,
    /// When the last queued byte will have left, on the working clock.
    busy_until: Duration,
    /// The latest time that jitter has given, so that nothing overtakes.
    jittered: Instant,
}

/// A clock that stands still while the link pauses. Each pause ends its period.
#[derive(Clone, Copy)]
struct WorkingClock {
    origin: Instant,
    pauses: Option<Pauses>,
}

impl WorkingClock {
    fn read(self, now: Instant) -> Duration {
        let time = now.saturating_duration_since(self.origin);
        let Some(Pauses { length, period }) = self.pauses else { return time };
        let periods = (time.as_nanos() / period.as_nanos()) as u32;
        (period - length) * periods + (time - period * periods).min(period - length)
    }

    /// The last moment at which the clock shows `reading`.
    fn moment(self, reading: Duration) -> Instant {
        let paused = self.pauses.map(|Pauses { length, period }| {
            length * (reading.as_nanos() / (period - length).as_nanos()) as u32
        });
        self.origin + reading + paused.unwrap_or_default()
    }
}

impl Lane {
    /// Up and down. They pause together, and begin at a random point between two pauses.
    pub fn pair(shape: Shape) -> [Self; 2] {
        let head_start = shape.pauses.map(|pauses| pauses.period.mul_f64(rand::random()));
        let origin = Instant::now() - head_start.unwrap_or_default();
        [shape.up_mbit, shape.down_mbit].map(|mbit| Self::new(mbit, shape, origin))
    }

    fn new(mbit: f64, shape: Shape, origin: Instant) -> Self {
        let queue = Queue { bytes_per_second: mbit * 125e3, busy_until: Duration::ZERO, jittered: origin };
        Self {
            buffer: shape.buffer.into(),
            jitter: shape.jitter,
            clock: WorkingClock { origin, pauses: shape.pauses },
            queue: Mutex::new(queue),
            bytes: AtomicU64::new(0),
            blocked: watch::Sender::new(false),
        }
    }

    pub fn limit(&self, mbit: f64) {
        self.queue().bytes_per_second = mbit * 125e3;
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }

    /// The bytes to move at a time.
    fn piece(&self) -> usize {
        ((self.queue().bytes_per_second * PIECE.as_secs_f64()) as usize).clamp(SEGMENT, MAX_PIECE)
    }

    /// How much time may be queued ahead of a sender.
    fn depth(&self) -> Duration {
        QUEUE.max(Duration::from_secs_f64(self.buffer / self.queue().bytes_per_second))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Ordering::Relaxed)
    }

    pub fn block(&self, blocked: bool) {
        self.blocked.send_replace(blocked);
    }

    /// Queues `len` bytes at `now`, and says when the last of them leaves the queue.
    pub fn departure(&self, now: Instant, len: usize) -> Instant {
        self.bytes.fetch_add(len as u64, Ordering::Relaxed);
        let Queue { bytes_per_second, busy_until, .. } = &mut *self.queue();
        *busy_until =
            self.clock.read(now).max(*busy_until) + Duration::from_secs_f64(len as f64 / *bytes_per_second);
        self.clock.moment(*busy_until)
    }

    /// Whether a packet that comes `now` finds no room in the queue.
    pub fn is_full(&self, now: Instant) -> bool {
        let depth = self.depth();
        self.queue().busy_until > self.clock.read(now) + depth
    }

    /// A `departure`, put off by this direction's share of the jitter.
    pub fn jittered(&self, departure: Instant) -> Instant {
        if self.jitter.is_zero() {
            return departure;
        }
        let mut queue = self.queue();
        queue.jittered = queue.jittered.max(departure + self.jitter.mul_f64(rand::random()) / 2);
        queue.jittered
    }

    /// Waits for `arrival`, and for any partition to end.
    pub async fn wait_for(&self, arrival: Instant, alarm: &mut Alarm) -> io::Result<()> {
        alarm.sleep_until(arrival).await?;
        self.blocked.subscribe().wait_for(|blocked| !blocked).await.map(drop).map_err(io::Error::other)
    }

    /// Carries one connection's bytes, and then its close. A reset arrives as a close.
    pub async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
        round_trip: Duration,
    ) -> io::Result<()> {
        let depth = self.depth();
        // The receive window: roomy enough that only a reader who has stopped fills it, even with tiny writes.
        let window = 8 * (depth + round_trip).div_duration_f64(PIECE) as usize;
        let (sender, mut in_flight) = mpsc::channel(window);
        let send = async move {
            let mut alarm = Alarm::default();
            let mut buffer = vec![0; self.piece()];
            loop {
                buffer.resize(self.piece(), 0);
                let len = from.read(&mut buffer).await.unwrap_or(0);
                let now = Instant::now();
                let departure = self.departure(now, len);
                let arrival = self.jittered(departure) + round_trip / 2;
                if sender.send((arrival, buffer[..len].to_vec())).await.is_err() || len == 0 {
                    return io::Result::Ok(());
                }
                if departure > now + depth {
                    // Refilling a little at a time saves wake-ups.
                    alarm.sleep_until(departure - depth + QUEUE / 4).await?;
                }
            }
        };
        let deliver = async move {
            let mut alarm = Alarm::default();
            while let Some((arrival, bytes)) = in_flight.recv().await {
                self.wait_for(arrival, &mut alarm).await?;
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(send, deliver).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_wait_behind_the_queue_and_an_idle_link_saves_no_credit() {
        let ms = Duration::from_millis;
        let start = Instant::now();
        let lane = Lane::new(8.0, Shape::OPEN, start);
        assert_eq!(lane.departure(start, 10_000), start + ms(10));
        assert_eq!(lane.departure(start + ms(4), 1_000), start + ms(11));
        assert_eq!(lane.departure(start + ms(500), 1_000), start + ms(501));
        lane.limit(0.8);
        assert_eq!(lane.departure(start + ms(500), 1_000), start + ms(511));
        assert_eq!(lane.bytes(), 13_000);
    }

    #[test]
    fn nothing_leaves_during_a_pause() {
        let ms = Duration::from_millis;
        let start = Instant::now();
        let lane = Lane::new(8.0, "8/8/0,pause=100/500".parse().unwrap(), start);
        assert_eq!(lane.departure(start + ms(390), 9_000), start + ms(399));
        assert_eq!(lane.departure(start + ms(390), 2_000), start + ms(501));
        assert_eq!(lane.departure(start + ms(950), 0), start + ms(1000));
        assert_eq!(lane.departure(start + ms(1200), 1_000), start + ms(1201));
    }
}
