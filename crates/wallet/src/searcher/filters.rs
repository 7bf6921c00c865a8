//! One provider's search of the newest blocks, by their filters. Every wallet needs the same bytes
//! for those, so it asks relays first, and the provider only if they fail.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::BlockId;

use super::calls::Purpose;
use super::{Context, Outcome, Relay, Setback};
use crate::Step;
use crate::filter::{self, FilterHash};
use crate::limits::{FILTER_TURN, MAX_PROOF_PAGES, MAX_QUERY_BLOCKS, RELAY_HOPS};
use crate::lookup::Fingerprint;
use crate::query::{Answer, Query};

/// The filters that lanes are reading. Providers that agree share one download.
pub(super) type Filters = BTreeMap<FilterHash, Vec<u8>>;

pub(super) enum Call {
    Digest(Vec<BlockId>),
    Hashes(Vec<BlockId>),
    Filters { claims: Vec<(BlockId, FilterHash)>, is_relayed: bool },
    Proofs { block: BlockId, fingerprints: Vec<Fingerprint>, replies: usize },
}

#[derive(Default)]
pub(super) struct FilterSearch {
    /// The provider's filter hashes for the blocks that are being searched.
    claims: Vec<(BlockId, FilterHash)>,
    /// The proofs that it gave last.
    done: Option<Step>,
    defers_until: Option<Duration>,
}

fn is_asking(context: &Context) -> bool {
    let mut calls = context.shared.calls.iter();
    calls.any(|(lane, call)| *lane == context.provider && matches!(call, Purpose::Filters(_)))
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
            let Some(filter) = context.shared.filters.get(&claims[0].1) else {
                self.fetch_unless_another_does(claims, context);
                return Ok(());
            };
            context.wallet.read_filter(block, filter).ok_or(Setback::Failed)?;
        }
        if !std::mem::take(self).claims.is_empty() {
            // The lane may now be far enough behind for a lookup.
            context.shared.calls.wake_at(context.situation.now);
        }
        begin(context, needs_fee_rate);
        Ok(())
    }

    fn fetch_unless_another_does(
        &mut self,
        claims: Vec<(BlockId, FilterHash)>,
        context: &mut Context,
    ) {
        let is_coming = context.shared.calls.iter().any(|(_, call)| {
            matches!(call, Purpose::Filters(Call::Filters { claims: theirs, .. }) if theirs.contains(&claims[0]))
        });
        if !is_coming || !context.defers(&mut self.defers_until, FILTER_TURN) {
            fetch(claims, context);
        }
    }

    pub fn take(&mut self, call: Call, answer: Option<Answer>, context: &mut Context) -> Outcome {
        match (call, answer) {
            (Call::Digest(blocks), Some(Answer::Digest(Some(digest))))
                if let Some(&tip) = blocks.last()
                    && digest.is_for(&context.wallet.network.id, &context.provider, tip)
                    && let Some(hashes) = digest.last(blocks.len()) =>
            {
                context.estimated(digest.fee_rate);
                self.claims = blocks.into_iter().zip(hashes).collect();
            }
            (Call::Digest(blocks), _) => ask_hashes(blocks, context),
            (Call::Hashes(blocks), Some(Answer::Hashes { hashes, fee_rate })) => {
                context.estimated(fee_rate);
                if hashes.is_empty() && !blocks.is_empty() {
                    return Err(Setback::Lagging);
                }
                self.claims = blocks.into_iter().zip(hashes).collect();
            }
            (Call::Hashes(_), Some(Answer::Pruned { first })) => context.pruned(first)?,
            (Call::Filters { claims, .. }, Some(Answer::Filters(filters)))
                if are_claimed(&filters, &claims) =>
            {
                context.shared.filters.extend(claims.into_iter().map(|it| it.1).zip(filters));
            }
            (Call::Filters { claims, is_relayed: true }, _) => ask_filters(claims, context),
            (
                Call::Proofs { block, fingerprints, replies },
                Some(Answer::Proofs { proofs, next, .. }),
            ) => {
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

/// Asks for the provider's hashes of the blocks up to the tip, if those are few enough.
fn begin(context: &mut Context, needs_fee_rate: bool) {
    let (provider, tip) = (context.provider, context.ledger.block());
    let is_near = tip.height.saturating_sub(context.cursor()) as usize <= MAX_QUERY_BLOCKS;
    let blocks = match is_near && context.is_wanted {
        true => context.wallet.unsearched(context.ledger, &provider),
        false => Vec::new(),
    };
    if blocks.is_empty() {
        return if needs_fee_rate {
            ask_hashes(blocks, context)
        };
    }
    context.shared.last_round = context.situation.now;
    match Relay::first_for(&context.situation.relays, &provider, tip) {
        Some(peer) if blocks.last() == Some(&tip) => {
            let query = Query::Digest { provider, block: tip, hops: RELAY_HOPS - 1 };
            context.ask_relay(peer, query, Purpose::Filters(Call::Digest(blocks)));
        }
        _ => ask_hashes(blocks, context),
    }
}

fn ask_hashes(blocks: Vec<BlockId>, context: &mut Context) {
    let query = Query::Hashes(blocks.iter().map(|block| block.hash).collect());
    context.ask(query, Purpose::Filters(Call::Hashes(blocks)));
}

/// Asks the relay that gave the digest, since it has the provider's word for these hashes.
fn fetch(claims: Vec<(BlockId, FilterHash)>, context: &mut Context) {
    let (newest, _) = claims[claims.len() - 1];
    let Some(peer) = Relay::first_for(&context.situation.relays, &context.provider, newest) else {
        return ask_filters(claims, context);
    };
    let hashes = claims.iter().map(|(_, hash)| *hash).collect();
    let purpose = Purpose::Filters(Call::Filters { claims, is_relayed: true });
    context.ask_relay(peer, Query::Relayed { hashes, hops: RELAY_HOPS - 1 }, purpose);
}

fn ask_filters(claims: Vec<(BlockId, FilterHash)>, context: &mut Context) {
    let query = Query::Filters(claims.iter().map(|(block, _)| block.hash).collect());
    context.ask(query, Purpose::Filters(Call::Filters { claims, is_relayed: false }));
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
    context.ask(query, Purpose::Filters(Call::Proofs { block, fingerprints, replies }));
}
