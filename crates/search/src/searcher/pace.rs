//! Judges a provider that trails the others: when it gets a [stand-in](super::stand_in), and of what kind.
//!
//! Helpers can't answer for a provider that has no commitment, or defaults in its [hearing](super::hearing).
//! The wallet then reads its blocks whole. Neither costs a provider its say, since it may be an honest
//! one that is building its index, or that no call reaches.

use std::time::Duration;

use kestrel_poll::Presence;

use super::Context;
use super::hearing::{Hearing, Verdict};
use super::pages::NEAR_BLOCKS;
use super::patience::Patience;
use crate::ProviderKey;
use crate::commitment::Commitment;
use crate::limits::{
    BLOCK_INDEXING_TIME, BUILDING_PATIENCE, COMMITMENT_DEPTHS, INDEX_PATIENCE, LAPSE_PATIENCE,
    LEAST_PATIENCE, MOST_WHOLE_BLOCKS, REPORT_PATIENCE, SILENT_PATIENCE, SLOW_BLOCK_INDEXING_TIME,
    STAND_IN_PATIENCE, WHOLE_BLOCK_PATIENCE,
};

#[derive(Default)]
pub(super) struct Pace {
    /// The height up to which the provider's own answers are complete.
    pub reach: u32,
    /// The height at which its filter has last matched, so that it was asked for proofs.
    pub matched_at: Option<u32>,
    /// A helper was quicker last time, and the provider has answered nothing since.
    pub is_quiet: bool,
    wait: Wait,
}

/// What holds from when a provider falls behind until it has been searched up to the tip.
#[derive(Default)]
struct Wait {
    patience: Patience,
    /// Whether the provider was last found too far behind for filters.
    is_far: bool,
    /// What this wallet adds to the longer waits, which spreads the fleet.
    spread: Option<Duration>,
    /// When proofs are due. It takes most witnesses to be ahead, so that a crowd which slows all
    /// providers does not add to their load.
    proofs_due: Option<Duration>,
    /// It begins when a helper fails to open the provider's commitment.
    hearing: Option<Hearing>,
    /// The last commitment that the provider has signed to its next block, in time.
    signed: Option<Commitment>,
    /// What of that a helper has said that it can open. It stands whatever the provider signs next.
    agreed: Option<Commitment>,
    /// Its hearing has left nothing that a helper could open.
    is_unprovable: bool,
}

/// How the others stand to one provider.
pub(super) struct Field {
    /// The witnesses that are ahead of it.
    pub ahead: Vec<ProviderKey>,
    /// Those are at least half of the witnesses.
    pub is_outrun: bool,
    /// Some other provider waits for it.
    pub is_waiting: bool,
}

fn blocks_left(context: &Context) -> u32 {
    context.ledger.block().height.saturating_sub(context.cursor())
}

/// Whether filters can cover all that is left to search with the context's provider.
pub(super) fn is_near(context: &Context) -> bool {
    context.is_ready && blocks_left(context) <= NEAR_BLOCKS
}

fn is_long(context: &Context) -> bool {
    blocks_left(context) > MOST_WHOLE_BLOCKS
}

/// Every wallet goes back at once for a provider that joins or returns, so none reads its past whole.
fn may_read_many(context: &Context) -> bool {
    !context.situation.is_metered
        && context.wallet.progress().revisited_blocks(&context.provider) <= MOST_WHOLE_BLOCKS
}

fn covers_next(commitment: &Commitment, context: &Context) -> bool {
    (commitment.first..=commitment.last).contains(&(context.cursor() + 1))
}

/// Whether an honest provider with this tip would have the same parts.
fn is_current(commitment: &Commitment, tip: u32, context: &Context) -> bool {
    let depth = tip.checked_sub(commitment.last);
    depth.is_some_and(|depth| COMMITMENT_DEPTHS.contains(&depth))
        && commitment.is_well_formed(context.ledger.genesis_height())
}

/// How long an honest provider may need to index the blocks that are left to search with it. It builds from
/// the newest down, and commits to those at once.
fn time_to_index(context: &Context) -> Duration {
    match context.listed().commitment.map(|it| it.first.saturating_sub(context.cursor() + 1)) {
        Some(lacked @ 1..) => {
            let lacked = lacked.min(blocks_left(context));
            (INDEX_PATIENCE + SLOW_BLOCK_INDEXING_TIME * lacked).min(BUILDING_PATIENCE)
                + BLOCK_INDEXING_TIME * lacked
        }
        _ if is_long(context) => LAPSE_PATIENCE,
        _ => INDEX_PATIENCE,
    }
}

impl Wait {
    fn is_agreed(&self, context: &Context) -> bool {
        self.agreed.is_some_and(|it| covers_next(&it, context))
    }
}

impl Pace {
    pub fn answered(&mut self) {
        self.wait.patience.answered();
    }

    /// The commitment that a helper is to open.
    pub fn commitment(&self, context: &Context) -> Option<Commitment> {
        let all = [self.wait.agreed, self.wait.signed, context.listed().commitment];
        all.into_iter().flatten().find(|it| covers_next(it, context))
    }

    pub fn opening_failed(&mut self, commitment: Commitment) {
        self.wait.agreed.take_if(|agreed| *agreed == commitment);
        self.wait.hearing.get_or_insert_default();
    }

    /// Keeps the provider's time, and names those that its hearing convicts.
    pub fn review(&mut self, field: &Field, context: &mut Context) -> Vec<ProviderKey> {
        let wait = &mut self.wait;
        let (is_held, is_far) = (field.is_waiting && context.is_ready, !is_near(context));
        // Its filters get their chance once its older blocks are done.
        if std::mem::replace(&mut wait.is_far, is_far) != is_far {
            wait.patience.stop();
        }
        match is_held {
            true => wait.patience.run(context.situation, &mut context.shared.calls),
            false => wait.patience.stop(),
        }
        let mut signed = context.listed().commitment.into_iter().chain(wait.signed);
        let tip = context.ledger.block().height;
        wait.signed = signed.find(|it| covers_next(it, context) && is_current(it, tip, context));
        let is_open = !wait.is_agreed(context) && (is_long(context) || !wait.is_unprovable);
        let signed =
            wait.signed.filter(|_| is_held && is_far && is_open && !field.ahead.is_empty());
        let verdict = match (&mut wait.hearing, signed) {
            (Some(hearing), Some(signed)) => hearing.advance(signed, &field.ahead, context),
            (Some(hearing), _) => {
                hearing.adjourn(context);
                None
            }
            _ => None,
        };
        let is_overdue = self.wait.patience.has_run_out(SILENT_PATIENCE)
            && self.wait.patience.stretch() >= LEAST_PATIENCE;
        match verdict {
            Some(Verdict::Convicted(liars)) => {
                context.shared.calls.wake_at(context.situation.now);
                return liars.into_iter().flatten().collect();
            }
            Some(Verdict::Agreed(commitment)) => {
                self.wait.is_unprovable = !covers_next(&commitment, context);
                self.wait.agreed = Some(commitment);
            }
            Some(Verdict::Defaulted) => self.wait.is_unprovable = true,
            None if is_overdue && field.ahead.is_empty() => {
                context.wallet.progress_mut().dawdled(context.provider)
            }
            None => {}
        }
        if context.is_ready && context.cursor() >= context.ledger.block().height {
            self.wait.hearing.iter_mut().for_each(|hearing| hearing.adjourn(context));
            self.wait = Wait::default();
        }
        Vec::new()
    }

    fn spread(&mut self, context: &Context) -> Duration {
        let share = context.situation.now.subsec_micros() % 1_000;
        *self.wait.spread.get_or_insert(WHOLE_BLOCK_PATIENCE * share / 1_000)
    }

    /// Whether the provider has had all its time, so that the wallet may read its blocks whole.
    pub fn are_blocks_due(&self, context: &Context) -> bool {
        // A provider that is down or late will lapse, which costs the others nothing. But a liar can
        // stay on the point of lapsing for ever.
        let further = match context.listed().presence {
            Presence::Present => Duration::ZERO,
            _ => LAPSE_PATIENCE,
        };
        if is_near(context) {
            return self.has_waited(further);
        }
        let is_uncommitted =
            self.wait.signed.is_none() && self.has_waited(further.max(time_to_index(context)));
        context.is_ready
            && (is_uncommitted || self.wait.is_unprovable && !self.wait.is_agreed(context))
            && (!is_long(context) || may_read_many(context))
    }

    fn has_waited(&self, further: Duration) -> bool {
        let Wait { patience, spread, .. } = &self.wait;
        spread.is_some_and(|spread| patience.total() >= WHOLE_BLOCK_PATIENCE + spread + further)
            && patience.stretch() >= LEAST_PATIENCE
    }

    /// Whether a helper is to answer for the provider now.
    pub fn needs_stand_in(&mut self, field: &Field, context: &mut Context) -> bool {
        if field.ahead.is_empty() {
            self.wait.proofs_due = None;
            return false;
        }
        let spread = self.spread(context);
        // A provider that joins or returns is far behind in every wallet at the same moment.
        let is_back = context.is_ready
            && context.wallet.progress().front().saturating_sub(self.reach) > NEAR_BLOCKS;
        let patience = match self.is_quiet {
            true => Duration::ZERO,
            false if is_back || context.is_in_surge() => STAND_IN_PATIENCE + spread,
            false => STAND_IN_PATIENCE,
        };
        let due = self.wait.proofs_due.unwrap_or(context.situation.now + patience);
        self.wait.proofs_due = field.is_outrun.then_some(due);
        let further = context.listed().heard_at.map_or(REPORT_PATIENCE, |_| Duration::ZERO);
        let is_due = field.is_outrun && !context.waits_until(due + further);
        is_due || self.has_waited(Duration::ZERO)
    }
}
