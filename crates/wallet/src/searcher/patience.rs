//! How long a lane leaves a provider's filters to the swarm, before it visits that provider.
//!
//! A visit is the remedy for relays that withhold. It is of no use while the provider's own statements
//! say that it is late, and every wallet would make it in the same second. Relays can't forge those
//! statements or make them seem newer, so they can only bring the visit forward.

use std::time::Duration;

use kestrel_chain::BlockId;

use crate::limits::{LAG_PROVEN, SWARM_PATIENCE};

#[derive(Default)]
pub(super) struct Patience {
    /// The ledger's tip, and since when the lane has waited for it.
    awaited: Option<(BlockId, Duration)>,
    due: Option<Duration>,
    /// The provider has said that it is late, and has signed no annex since.
    is_late: bool,
    /// The visit comes later than it would have without those statements.
    is_put_off: bool,
}

impl Patience {
    pub fn is_put_off(&self) -> bool {
        self.is_put_off
    }

    /// When to visit a provider that was late when it signed at `heard_at`. None if that was so long
    /// after the block that the wait for it is over. The node asks any provider that falls silent.
    pub fn while_late(
        &mut self,
        now: Duration,
        tip: BlockId,
        heard_at: Duration,
    ) -> Option<Duration> {
        self.awaited.take_if(|(block, _)| *block != tip);
        let (_, since) = *self.awaited.get_or_insert((tip, now));
        self.is_late = true;
        if heard_at >= since + LAG_PROVEN {
            (self.due, self.is_put_off) = (None, false);
        } else {
            let due = self.due.get_or_insert(now + SWARM_PATIENCE);
            self.is_put_off |= heard_at + SWARM_PATIENCE > *due;
            *due = (heard_at + SWARM_PATIENCE).max(*due);
        }
        self.due
    }

    /// When to visit any other. The swarm has its full time for the filters of an annex that is late.
    pub fn otherwise(&mut self, now: Duration, has_annex: bool) -> Duration {
        if has_annex && std::mem::take(&mut self.is_late) {
            self.due = None;
        }
        *self.due.get_or_insert(now + SWARM_PATIENCE)
    }
}
