//! Wakes a service when the providers have changed, but not as often as one of them can sign.

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::limits::PROVIDER_CHANGES;

pub struct ProviderChanges {
    changes: watch::Receiver<()>,
    /// When the wakes so far would have ended at the lasting rate.
    paid_at: Instant,
}

impl ProviderChanges {
    pub(crate) fn new(changes: watch::Receiver<()>) -> Self {
        Self { changes, paid_at: Instant::now() }
    }

    pub fn mark_unchanged(&mut self) {
        self.changes.mark_unchanged();
    }

    /// It fails once the node has stopped, and loses no change if it is cancelled.
    pub async fn changed(&mut self) -> Result<(), watch::error::RecvError> {
        let (at_once, pause) = PROVIDER_CHANGES;
        if self.paid_at > Instant::now() + at_once * pause {
            sleep_until(self.paid_at - at_once * pause).await;
        }
        self.changes.changed().await?;
        self.paid_at = self.paid_at.max(Instant::now()) + pause;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_blocks_statements_wake_at_once_and_a_flood_twenty_times_a_second() {
        let (sender, receiver) = watch::channel(());
        let (mut changes, began) = (ProviderChanges::new(receiver), Instant::now());
        let mut times = Vec::new();
        for _ in 0..=300 {
            sender.send_replace(());
            changes.changed().await.unwrap();
            times.push(began.elapsed());
        }
        assert_eq!((times[100], times[300]), (Duration::ZERO, Duration::from_secs(10)));
    }
}
