//! Notices when no provider agrees with this node's ledger hash.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::audit::Audit;
use super::roster::Roster;
use crate::Standing;
use crate::limits::SILENCE;
use crate::timing::Alarm;

#[derive(Default)]
pub(super) struct Mismatch {
    /// Since when a provider has contradicted the replay, with none to settle it.
    contradicted_since: Option<Duration>,
    /// No provider agreed with the replay at this block, and none has since.
    block: Option<Chain>,
}

/// Whether an agreement at `agreed` leaves the replay of `block` in doubt. Work decides below the headers in memory.
fn may_precede(agreed: &Chain, block: &Chain) -> bool {
    agreed.work() < block.work()
        && (agreed.height() < block.root_height() || block.contains(agreed.id()))
}

impl Mismatch {
    pub fn holds(&self) -> bool {
        self.block.is_some()
    }

    /// Returns whether the mismatch is new.
    pub fn enter(&mut self, block: &Chain) -> bool {
        let is_new = self.block.is_none();
        self.block.get_or_insert_with(|| block.clone());
        is_new
    }

    /// Ends the mismatch once a provider agrees. If every current provider has contradicted the
    /// replay, it returns the first block at which one did.
    pub fn review(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        roster: &Roster,
        audit: &Audit,
        applied: &Chain,
    ) -> Option<BlockId> {
        let agreed = audit.agreed_height(applied).and_then(|height| applied.ancestor(height));
        self.block.take_if(|block| agreed.is_some_and(|agreed| !may_precede(agreed, block)));
        let block = audit.unsettled().map(|statement| statement.claim.block).min();
        self.contradicted_since = block.map(|_| self.contradicted_since.unwrap_or(now));
        let since = self.contradicted_since?;
        let is_overdue = alarm.reached(now, since + SILENCE);
        // Wrong hashes arrive first, because they need no replay. But a provider can say that it is
        // replaying for ever, so that is worth only as long a wait as silence.
        let is_awaited = roster.iter().any(|(provider, watch)| {
            watch.standing == Standing::Current
                && !(is_overdue && watch.replaying_at >= Some(since))
                && !audit.unsettled().any(|statement| statement.claim.provider == provider)
        });
        block.filter(|_| !is_awaited)
    }
}
