//! Elapsed time that counts sleep, so that a laptop's lid cannot make old news look fresh.

use std::time::{Duration, Instant, SystemTime};

use kestrel_protocol::Now;

/// The node's sources of time.
pub trait Clock: Send + Sync + 'static {
    /// Time since some fixed instant. It never goes back, and it runs while the machine sleeps.
    fn elapsed(&self) -> Duration;

    /// Time since 1970 as the machine believes it. It may be wrong, and it may jump.
    fn wall(&self) -> Duration;

    /// A clock that stops while the machine sleeps, and so tells a sleep from a stall.
    fn awake(&self) -> Instant {
        Instant::now()
    }
}

pub(crate) fn now(clock: &dyn Clock) -> Now {
    Now { elapsed: clock.elapsed(), unix: clock.wall() }
}

/// The operating system's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn elapsed(&self) -> Duration {
        crate::platform::elapsed_with_sleep()
    }

    fn wall(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}
