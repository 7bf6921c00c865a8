//! How many segments a sender may have in flight.

use super::{Control, Nanos, SECOND};

/// RFC 6928.
const TCP_INITIAL: f64 = 10.0;
/// The product's 40,000 bytes.
const QUIC_INITIAL: f64 = 32.0;
const LEAST: f64 = 2.0;

/// CUBIC's constants, as in RFC 9438 and Linux.
const BETA: f64 = 0.7;
const C: f64 = 0.4;
const RENO_GROWTH: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

/// A congestion window, in segments.
///
/// Here a full line holds its senders back and drops nothing, so all loss is the line's own. A
/// controller that goes by the delivery rate therefore only ever has a slow start.
#[derive(Debug)]
pub(super) struct Window {
    size: f64,
    /// `None` if loss and idling leave the window as it is.
    cubic: Option<Cubic>,
}

#[derive(Debug)]
struct Cubic {
    /// Slow start ends at this size.
    threshold: f64,
    /// The size before the last loss, to which the curve returns.
    plateau: f64,
    epoch: Option<Epoch>,
}

/// A time of congestion avoidance.
#[derive(Debug)]
struct Epoch {
    /// When the curve reaches the plateau.
    level_at: Nanos,
    /// The window that Reno would have, which is larger where losses are frequent.
    reno: f64,
}

impl Window {
    pub fn new(control: Control) -> Self {
        let cubic = Cubic { threshold: f64::INFINITY, plateau: 0.0, epoch: None };
        Window {
            size: if control == Control::Quic { QUIC_INITIAL } else { TCP_INITIAL },
            cubic: (control == Control::Cubic).then_some(cubic),
        }
    }

    pub fn segments(&self) -> usize {
        self.size as usize
    }

    /// A window grows only while it is in use. `used` is the most that was lately in flight.
    pub fn on_ack(&mut self, now: Nanos, round_trip: Nanos, used: usize) {
        let (size, is_full) = (self.size, used >= self.segments());
        match self.cubic.as_mut().filter(|cubic| size >= cubic.threshold) {
            Some(cubic) if is_full => self.size += cubic.growth(size, now, round_trip),
            None if size < 2.0 * used as f64 => self.size += 1.0,
            _ => {}
        }
    }

    /// Returns whether the window has shrunk.
    pub fn on_loss(&mut self) -> bool {
        let (Some(cubic), size) = (&mut self.cubic, self.size) else { return false };
        let plateau = if size < cubic.plateau { size * (1.0 + BETA) / 2.0 } else { size };
        self.size = (size * BETA).max(LEAST);
        *cubic = Cubic { threshold: self.size, plateau, epoch: None };
        true
    }

    pub fn on_timeout(&mut self) {
        if let Some(cubic) = &mut self.cubic {
            (cubic.plateau, cubic.epoch, self.size) = (0.0, None, 1.0);
        }
    }

    /// RFC 2861: each time-out's worth of idling halves the window, down to the initial one.
    pub fn on_idle(&mut self, timeouts: u64) {
        if let Some(cubic) = self.cubic.as_mut().filter(|_| timeouts > 0) {
            (cubic.threshold, cubic.epoch) = (cubic.threshold.max(0.75 * self.size), None);
            let halved = self.size / (1_u64 << timeouts.min(32)) as f64;
            self.size = halved.max(self.size.min(TCP_INITIAL));
        }
    }
}

impl Cubic {
    /// What one acknowledgement adds to a window of `size`.
    fn growth(&mut self, size: f64, now: Nanos, round_trip: Nanos) -> f64 {
        let epoch = self.epoch.get_or_insert_with(|| {
            self.plateau = self.plateau.max(size);
            let climb_s = ((self.plateau - size) / C).cbrt();
            Epoch { level_at: now + (climb_s * SECOND as f64) as Nanos, reno: size }
        });
        epoch.reno += RENO_GROWTH / size;
        let past_s = ((now + round_trip) as f64 - epoch.level_at as f64) / SECOND as f64;
        let curve = self.plateau + C * past_s * past_s * past_s;
        ((curve - size) / size).max(epoch.reno - size).clamp(0.0, 0.5)
    }
}
