//! What a link is like, and how that is written.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

const FORM: &str = "expected UP/DOWN/RTT[/BUFFER] such as 20/100/40, with rates from 0.01 Mbit/s, 0 to 10000 ms and \
                    0 to 10000 kB, and then any of ,tcp ,loss=PERCENT ,jitter=MS and ,pause=MS/PERIOD_MS";

/// A link's rates and delay. Its text form is `UP/DOWN/RTT[/BUFFER]`, in Mbit/s, Mbit/s, milliseconds and kB, and then
/// any of `,tcp`, `,loss=PERCENT`, `,jitter=MS` and `,pause=MS/PERIOD_MS`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    /// From the borrower, in Mbit/s.
    pub up_mbit: f64,
    /// To the borrower, in Mbit/s.
    pub down_mbit: f64,
    /// The round trip of an idle link.
    pub round_trip: Duration,
    /// The bytes that may wait in each direction, if that is more than the usual 50 ms of them.
    pub buffer: u32,
    /// The most that is added to a round trip at random. Nothing is reordered.
    pub jitter: Duration,
    /// When nothing moves in either direction.
    pub pauses: Option<Pauses>,
    /// For a link that carries the kernel's TCP: the percentage of packets that it loses each way.
    pub loss_percent: Option<f64>,
}

/// Regular pauses of a link, as when a phone's radio changes cells.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pauses {
    /// How long each lasts.
    pub length: Duration,
    /// The time from the start of one to the start of the next.
    pub period: Duration,
}

impl Shape {
    /// A link that adds nothing, for blocking and counting alone.
    pub const OPEN: Self = Self::new(f64::INFINITY, f64::INFINITY, 0);

    /// A steady link with the usual buffer.
    pub const fn new(up_mbit: f64, down_mbit: f64, round_trip_ms: u64) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms);
        Self {
            up_mbit,
            down_mbit,
            round_trip,
            buffer: 0,
            jitter: Duration::ZERO,
            pauses: None,
            loss_percent: None,
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split(',');
        let &[up_mbit, down_mbit, ms, ref kb @ ..] = &numbers(parts.next()?)?[..] else { return None };
        let fits =
            up_mbit.min(down_mbit) >= 0.01 && kb.len() <= 1 && kb.iter().chain([&ms]).all(|&it| it <= 1e4);
        let buffer = kb.first().map_or(0, |kb| (kb * 1e3) as u32);
        let mut shape =
            fits.then(|| Self { up_mbit, down_mbit, round_trip: millis(ms), buffer, ..Self::OPEN })?;
        for part in parts {
            if part == "tcp" {
                shape.loss_percent.get_or_insert(0.0);
                continue;
            }
            let (name, values) = part.split_once('=')?;
            match (name, &numbers(values)?[..]) {
                ("loss", &[percent]) if percent < 100.0 => shape.loss_percent = Some(percent),
                ("jitter", &[ms]) if ms <= 1e4 => shape.jitter = millis(ms),
                ("pause", &[length, period]) if length + 1.0 <= period && period <= 6e4 => {
                    shape.pauses = Some(Pauses { length: millis(length), period: millis(period) });
                }
                _ => return None,
            }
        }
        Some(shape)
    }
}

/// Numbers between slashes, none of them negative.
fn numbers(text: &str) -> Option<Vec<f64>> {
    text.split('/').map(|number| number.parse().ok().filter(|number| *number >= 0.0)).collect()
}

fn millis(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse(text).ok_or_else(|| FORM.into())
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |time: Duration| time.as_micros() as f64 / 1e3;
        write!(f, "{}/{}/{}", self.up_mbit, self.down_mbit, ms(self.round_trip))?;
        if self.buffer > 0 {
            write!(f, "/{}", f64::from(self.buffer) / 1e3)?;
        }
        match self.loss_percent {
            Some(0.0) => write!(f, ",tcp")?,
            Some(percent) => write!(f, ",loss={percent}")?,
            None => {}
        }
        if !self.jitter.is_zero() {
            write!(f, ",jitter={}", ms(self.jitter))?;
        }
        self.pauses.map_or(Ok(()), |it| write!(f, ",pause={}/{}", ms(it.length), ms(it.period)))
    }
}

#[test]
fn traits_read_back_as_written_and_nonsense_is_refused() {
    for text in ["20/100/40", "1.5/6/120/300,tcp,pause=900/5000", "2/10/150,loss=0.5,jitter=30"] {
        assert_eq!(text.parse::<Shape>().unwrap().to_string(), text);
    }
    for text in ["1/1/1,", "1/1/1,loss=100", "1/1/1,pause=5/5", "1/1/1,jitter=-1", "1/1/1,udp", "1/1/NaN"] {
        assert!(text.parse::<Shape>().is_err(), "{text}");
    }
}
