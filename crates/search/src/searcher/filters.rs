//! One provider's search of the newest blocks, by their filters. Every wallet needs the same bytes
//! for those, so it takes them from the swarm, and asks the provider only if that fails.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_messages::relay;

use super::addenda::Reply;
use super::calls::Purpose;
use super::excerpts::Progress;
use super::{Context, Outcome, Setback, Shared};
use crate::Step;
use crate::filter::{self, FilterHash};
use crate::limits::{
    ANNEX_PATIENCE, FILTER_TURN, MAX_FILTER_BYTES, MAX_PROOF_PAGES, MAX_QUERY_BLOCKS,
    SWARM_PATIENCE,
};
use crate::lookup::Fingerprint;
use crate::query::{Answer, Query};

/// The filters that lanes have from the providers themselves. Providers that agree share one download.
pub(super) type Filters = BTreeMap<FilterHash, Vec<u8>>;

pub(super) enum Call {
    Hashes(Vec<BlockId>),
    Filters(Vec<(BlockId, FilterHash)>),
    Proofs { block: BlockId, fingerprints: Vec<Fingerprint>, from: u32, replies: usize },
}

#[derive(Default)]
pub(super) struct FilterSearch {
    /// The provider's filter hashes for the blocks that are being searched.
    claims: Vec<(BlockId, FilterHash)>,
    /// The proofs that it gave last.
    done: Option<Step>,
    defers_until: Option<Duration>,
    /// When the swarm is asked for an addendum, if no annex has come by then.
    annex_due: Option<Duration>,
    /// When the provider is asked for its hashes, if the swarm has not brought them by then.
    swarm_due: Option<Duration>,
}

fn is_asking(context: &Context) -> bool {
    let mut calls = context.shared.calls.iter();
    calls.any(|(lane, call)| *lane == context.provider && matches!(call, Purpose::Filters(_)))
}

/// The height of the block whose proofs the provider is being asked for.
pub(super) fn proving(context: &Context) -> Option<u32> {
    context.shared.calls.iter().find_map(|(lane, call)| match call {
        Purpose::Filters(Call::Proofs { block, .. }) if *lane == context.provider => {
            Some(block.height)
        }
        _ => None,
    })
}

impl FilterSearch {
    pub fn is_idle(&self, context: &Context) -> bool {
        self.claims.is_empty() && !is_asking(context)
    }

    pub fn claims(&self, filter: &FilterHash) -> bool {
        self.claims.iter().any(|(_, hash)| hash == filter)
    }

    /// With `needs_fee_rate` the provider is asked even if there is no block to search.
    pub fn advance(&mut self, context: &mut Context, needs_fee_rate: bool) -> Outcome {
        self.prefer_annex(context);
        if is_asking(context) {
            return Ok(());
        }
        let (provider, ledger) = (context.provider, context.ledger);
        while let Some(step) =
            context.wallet.search(ledger, provider, &self.claims, self.done.as_ref())
        {
            let block = match step {
                Step::Filter(block) => block,
                Step::Proofs(block, fingerprints) => {
                    prove(block, fingerprints, 0, 0, context);
                    return Ok(());
                }
            };
            let claims: Vec<_> =
                self.claims.iter().copied().skip_while(|it| it.0 != block).collect();
            let (hash, shared) = (&claims[0].1, &context.shared);
            let Some(filter) =
                shared.excerpts.filter(hash).or(shared.filters.get(hash).map(Vec::as_slice))
            else {
                self.fetch_unless_another_does(claims, context);
                return Ok(());
            };
            context.wallet.read_filter(block, filter).ok_or(Setback::Failed)?;
        }
        if !self.claims.is_empty() {
            *self = Self::default();
            // The lane may now be far enough behind for a lookup.
            if context.cursor() < ledger.block().height {
                context.shared.calls.wake_at(context.situation.now);
            }
        }
        self.begin(context, needs_fee_rate)?;
        if self.claims.is_empty() { Ok(()) } else { self.advance(context, false) }
    }

    /// Drops an open question for hashes once the swarm has brought them. A slow provider's annex set
    /// out before that question did, and so comes before the answer.
    fn prefer_annex(&mut self, context: &mut Context) {
        let is_open = context.shared.calls.iter().any(|(lane, call)| {
            *lane == context.provider && matches!(call, Purpose::Filters(Call::Hashes(_)))
        });
        if is_open
            && let blocks = context.wallet.unsearched(context.ledger, &context.provider)
            && let Some(Progress::Whole(hashes)) = by_annex(&blocks, context)
        {
            self.claims = blocks.into_iter().zip(hashes).collect();
            context.drop_calls(|call| matches!(call, Purpose::Filters(_)));
        }
    }

    /// Gets the provider's hashes of the blocks up to the tip, if those are few enough.
    fn begin(&mut self, context: &mut Context, needs_fee_rate: bool) -> Outcome {
        let (cursor, tip) = (context.cursor(), context.ledger.block());
        let is_near = tip.height.saturating_sub(cursor) as usize <= MAX_QUERY_BLOCKS;
        if !is_near && context.is_in_surge() {
            return self.begin_with_waypoint(context);
        }
        let mut blocks = match is_near && context.is_wanted {
            true => context.wallet.unsearched(context.ledger, &context.provider),
            false => Vec::new(),
        };
        let Some(&last) = blocks.last() else {
            (self.annex_due, self.swarm_due) = (None, None);
            if needs_fee_rate {
                ask_hashes(blocks, context);
            }
            return Ok(());
        };
        context.shared.last_round = context.situation.now;
        // A node that has just arrived is visiting the provider anyway.
        let listed = context.listed();
        let is_visiting = needs_fee_rate || listed.annex.is_none() && listed.heard_at.is_none();
        // A provider that is stuck among these blocks may have no addendum for the last.
        let stuck_at = listed.stuck_at.filter(|at| (cursor + 1..last.height).contains(at));
        let progress = match by_annex(&blocks, context) {
            Some(progress) => progress,
            None if is_visiting => Progress::Failed,
            None if !has_stopped_signing(context)
                && context.defers(&mut self.annex_due, ANNEX_PATIENCE) =>
            {
                return Ok(());
            }
            None => {
                let Shared { addenda, excerpts, calls, .. } = context.shared;
                match addenda.fetch(context.provider, last, calls) {
                    Reply::Annex(annex) => excerpts.fetch(annex, blocks.len() as u8, calls),
                    Reply::Coming if stuck_at.is_none() => return Ok(()),
                    Reply::Nothing if stuck_at.is_none() => return Err(Setback::Lagging),
                    Reply::Coming => Progress::Coming,
                    Reply::Nothing | Reply::Failed => Progress::Failed,
                }
            }
        };
        match progress {
            Progress::Whole(hashes) => self.claims = blocks.into_iter().zip(hashes).collect(),
            Progress::Coming if context.is_in_surge() => {}
            Progress::Coming if context.defers(&mut self.swarm_due, SWARM_PATIENCE) => {}
            _ => {
                blocks.retain(|block| stuck_at.is_none_or(|at| block.height <= at));
                ask_hashes(blocks, context);
            }
        }
        Ok(())
    }

    /// Gets the provider's hashes of the blocks up to the next waypoint, from the swarm alone.
    fn begin_with_waypoint(&mut self, context: &mut Context) -> Outcome {
        let mut blocks = context.wallet.unsearched(context.ledger, &context.provider);
        let waypoints = Vec::from_iter(relay::waypoints(context.situation.target));
        let Some(last) = blocks.iter().position(|block| waypoints.contains(&block.height)) else {
            return Ok(());
        };
        blocks.truncate(last + 1);
        let Shared { addenda, excerpts, calls, surge, .. } = context.shared;
        let progress = match addenda.fetch(context.provider, blocks[last], calls) {
            Reply::Coming => Progress::Coming,
            Reply::Annex(annex) => excerpts.fetch(annex, blocks.len() as u8, calls),
            Reply::Nothing => return Err(Setback::Lagging),
            Reply::Failed => Progress::Failed,
        };
        match progress {
            Progress::Whole(hashes) => self.claims = blocks.into_iter().zip(hashes).collect(),
            Progress::Coming => {}
            Progress::Failed => {
                surge.give_up_on(context.provider);
                calls.wake_at(context.situation.now);
            }
        }
        Ok(())
    }

    fn fetch_unless_another_does(
        &mut self,
        claims: Vec<(BlockId, FilterHash)>,
        context: &mut Context,
    ) {
        let is_coming = context.shared.calls.iter().any(|(_, call)| {
            matches!(call, Purpose::Filters(Call::Filters(theirs)) if theirs.contains(&claims[0]))
        });
        if !is_coming || !context.defers(&mut self.defers_until, FILTER_TURN) {
            let query = Query::Filters(claims.iter().map(|(block, _)| block.hash).collect());
            context.ask(query, Purpose::Filters(Call::Filters(claims)));
        }
    }

    pub fn take(&mut self, call: Call, answer: Option<Answer>, context: &mut Context) -> Outcome {
        match (call, answer) {
            (Call::Hashes(blocks), Some(Answer::Hashes { hashes, fee_rate })) => {
                context.estimated(fee_rate);
                if hashes.is_empty() && !blocks.is_empty() {
                    return Err(Setback::Lagging);
                }
                self.claims = blocks.into_iter().zip(hashes).collect();
            }
            (Call::Hashes(_), Some(Answer::Pruned { first })) => context.pruned(first)?,
            (Call::Filters(claims), Some(Answer::Filters(filters)))
                if filters.len() > claims.len()
                    || filters.iter().any(|filter| filter.len() > MAX_FILTER_BYTES) =>
            {
                return Err(Setback::Lied);
            }
            (Call::Filters(claims), Some(Answer::Filters(filters)))
                if are_claimed(&filters, &claims) =>
            {
                context.shared.filters.extend(claims.into_iter().map(|it| it.1).zip(filters));
            }
            (
                Call::Proofs { block, fingerprints, from, replies },
                Some(Answer::Proofs { proofs, next, .. }),
            ) => {
                if !proofs.is_page(&fingerprints, from, next) {
                    return Err(Setback::Lied);
                }
                if !context.is_ready || context.ledger.contains(block) != Some(true) {
                    // The ledger has moved, and the block is searched again once it has settled.
                    return Ok(());
                }
                context.wallet.found(context.ledger, block, proofs).ok_or(Setback::Failed)?;
                match next {
                    None => self.done = Some(Step::Proofs(block, fingerprints)),
                    Some(_) if replies + 1 == MAX_PROOF_PAGES => return Err(Setback::Failed),
                    Some(from) => prove(block, fingerprints, from, replies + 1, context),
                }
            }
            _ => return Err(Setback::Failed),
        }
        Ok(())
    }
}

/// Fetches the provider's filters of `blocks` as far as its annex goes. None if that names none of them.
fn by_annex(blocks: &[BlockId], context: &mut Context) -> Option<Progress> {
    let annex = context.listed().annex?;
    let last = blocks.iter().position(|block| *block == annex.block)?;
    let Shared { excerpts, calls, .. } = context.shared;
    Some(excerpts.fetch(annex, last as u8 + 1, calls))
}

/// Whether the provider's statements lack even a block that has been searched with it. Its next
/// annex is then not worth waiting for.
fn has_stopped_signing(context: &Context) -> bool {
    context.listed().annex.is_some_and(|annex| annex.block.height < context.cursor())
}

/// Asks the swarm for the provider's word on the blocks that the ledger is still fetching.
pub(super) fn prefetch(context: &mut Context) {
    let Some((annex, (target, fork))) = context.listed().annex.zip(context.situation.next) else {
        return;
    };
    let count = target.height.saturating_sub(context.cursor().min(fork)) as usize;
    if !context.is_wanted || !(1..=MAX_QUERY_BLOCKS).contains(&count) {
        return;
    }
    // Only one addendum is fetched at a time, and one for the ledger's own block comes first.
    let needs_addendum =
        has_stopped_signing(context) && context.cursor() >= context.ledger.block().height;
    let Shared { addenda, excerpts, calls, .. } = context.shared;
    if annex.block == target {
        excerpts.fetch(annex, count as u8, calls);
    } else if needs_addendum {
        addenda.ask(context.provider, target, calls);
    }
}

fn ask_hashes(blocks: Vec<BlockId>, context: &mut Context) {
    let query = Query::Hashes(blocks.iter().map(|block| block.hash).collect());
    context.ask(query, Purpose::Filters(Call::Hashes(blocks)));
}

/// Whether there are some filters, and each has the hash that it should.
fn are_claimed(filters: &[Vec<u8>], claims: &[(BlockId, FilterHash)]) -> bool {
    (1..=claims.len()).contains(&filters.len())
        && filters.iter().zip(claims).all(|(filter, (_, hash))| filter::hash(filter) == *hash)
}

fn prove(
    block: BlockId,
    fingerprints: Vec<Fingerprint>,
    from: u32,
    replies: usize,
    context: &mut Context,
) {
    let (height, hash) = (block.height, Some(block.hash));
    let query = Query::Proofs { height, hash, fingerprints: fingerprints.clone(), from };
    context.ask(query, Purpose::Filters(Call::Proofs { block, fingerprints, from, replies }));
}
