//! Finds the offers whose outputs are spent as plain coin, which no bundle shows. It watches each new
//! block, and looks in the index for a spend from before an offer was listed. It also drops the offers
//! whose openings have left the mempool, and passes over others while no buyer could take them.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, TxOut};
use itertools::Itertools;
use kestrel_chain::{BlockId, Bundle};
use kestrel_index::Fingerprint;
use kestrel_market::WholeBlock;
use kestrel_messages::limits::MAX_QUERY_OUTPUTS;
use kestrel_node::{Handle, Market, Setup, View, blocking};
use tokio::time::sleep;

use crate::endings::Endings;
use crate::index::{Running, Signed, is_on};
use crate::limits::{OFFER_CHECK, RETRY_PAUSE, WATCHED_BLOCKS};
use crate::{BaseNode, RpcError};

pub fn attach(setup: &mut Setup, base: BaseNode, index: Running, endings: Endings) {
    let (handle, market) = (setup.handle(), setup.market());
    let full_node = base.clone();
    market.check_offers_with(Box::new(move |query| {
        Some(endings.correct(query, full_node.outspends(query).ok()?))
    }));
    let (full_node, mark) = (base.clone(), handle.network().mark);
    market.read_bundles_with(Box::new(move |block| {
        Bundle::from_block(&full_node.raw_block(block.hash).ok()?, mark).ok()
    }));
    setup.spawn(pass_over_void(handle.clone(), market.clone(), base.clone()));
    setup.spawn(reopen_unbought(market.clone(), base.clone()));
    setup.spawn(async move {
        let (mut view, mut checked) = (handle.view(), BTreeSet::new());
        loop {
            let last = view.ledger.chain().clone();
            view = handle.wait_for(|view| view.is_synced() && view.block() != last.id()).await;
            let (node, expected) = (base.clone(), market.expected().await);
            market.forget_expected(&blocking(move || sort(&node, &expected)).await.1).await;

            let branch = std::iter::successors(Some(view.ledger.chain()), |block| block.parent());
            let mut new = branch.map(|block| block.id()).take_while(|&block| !last.contains(block));
            let mut blocks: Vec<_> =
                new.by_ref().take(WATCHED_BLOCKS).take_while(|_| market.listings() > 0).collect();
            // A block that goes unread may have spent any offer.
            let reads_all = new.next().is_none();
            let offers = market.offers().await;
            checked.retain(|offer| reads_all && offers.contains(offer));
            let unchecked: Vec<_> = offers.difference(&checked).copied().collect();
            let (node, index, view) = (base.clone(), index.clone(), view.clone());
            let genesis = handle.network().genesis.block.height;
            let spenders = move |spent: &[OutPoint]| spenders(&index, &view, genesis, spent);
            let (done, older) = blocking(move || check(&node, spenders, &unchecked)).await;
            checked.extend(done);
            blocks.extend(older);
            for block in blocks {
                if let Some(whole) = read(&base, block, handle.network().mark).await {
                    market.read_block(whole).await;
                }
            }
        }
    });
}

/// Lists an offer again if its purchase has left the mempool. In a rush thousands are bought, so they
/// take turns.
async fn reopen_unbought(market: Market, base: BaseNode) {
    let mut last = None;
    loop {
        sleep(OFFER_CHECK).await;
        let mut offers = market.bought().await;
        let checked = offers.partition_point(|&offer| Some(offer) <= last);
        offers.rotate_left(checked);
        offers.truncate(MAX_QUERY_OUTPUTS);
        last = offers.last().copied();
        let base = base.clone();
        let (unspent, _) = blocking(move || sort(&base, &offers)).await;
        if !unspent.is_empty() {
            market.reopen(unspent).await;
        }
    }
}

/// Keeps out of the shortlists every offer whose output is gone, or is not as its seller signed. There
/// may be no proof of either, and each such offer would cost a buyer's order one of its tries.
async fn pass_over_void(handle: Handle, market: Market, base: BaseNode) {
    // The void offers have the block at which they were last found so, and the sound ones none.
    let mut checked = BTreeMap::<(OutPoint, TxOut), Option<BlockId>>::new();
    loop {
        sleep(OFFER_CHECK).await;
        let (block, mut offers) = (handle.view().block(), market.offered_outputs().await);
        checked
            .retain(|offer, void_at| void_at.is_none_or(|at| at == block) && offers.remove(offer));
        for offers in Vec::from_iter(offers).chunks(MAX_QUERY_OUTPUTS) {
            let (base, outputs) = (base.clone(), Vec::from_iter(offers.iter().map(|it| it.0)));
            let Ok(found) = blocking(move || base.unspent(&outputs)).await else { break };
            let mut void = Vec::new();
            for (offer, found) in offers.iter().zip(found) {
                let is_void = found.as_ref() != Some(&offer.1);
                void.extend(is_void.then_some(offer.0));
                checked.insert(offer.clone(), is_void.then_some(block));
            }
            if !void.is_empty() {
                market.pass_over(void).await;
            }
        }
    }
}

/// The outputs that the full node has unspent, in its chain or its mempool, and those that it has
/// not. Any that it gave no answer for are in neither.
pub fn sort(base: &BaseNode, outputs: &[OutPoint]) -> (Vec<OutPoint>, BTreeSet<OutPoint>) {
    let (mut unspent, mut gone) = (Vec::new(), BTreeSet::new());
    for outputs in outputs.chunks(MAX_QUERY_OUTPUTS) {
        let Ok(found) = base.unspent(outputs) else { break };
        for (&outpoint, found) in outputs.iter().zip(found) {
            match found {
                Some(_) => unspent.push(outpoint),
                None => _ = gone.insert(outpoint),
            }
        }
    }
    (unspent, gone)
}

/// Gives those of `offers` that it could check, and the blocks that may have spent them. It searches
/// for only a few spent ones at a time, since each costs the reading of a block.
fn check(
    base: &BaseNode,
    spenders: impl FnOnce(&[OutPoint]) -> Option<Vec<BlockId>>,
    offers: &[OutPoint],
) -> (Vec<OutPoint>, Vec<BlockId>) {
    let (mut done, spent) = sort(base, offers);
    let spent: Vec<_> = spent.into_iter().take(WATCHED_BLOCKS).collect();
    let blocks = spenders(&spent);
    done.extend(spent.into_iter().filter(|_| blocks.is_some()));
    (done, blocks.unwrap_or_default())
}

/// None while the index lacks some of the blocks that the full node has.
fn spenders(
    index: &Running,
    view: &View,
    genesis: u32,
    outputs: &[OutPoint],
) -> Option<Vec<BlockId>> {
    let Signed { root, is_pruned } = *index.signed.borrow();
    // The root may be a moment behind, and the newest block is read anyway.
    let root = root.filter(|root| {
        (root.first <= genesis || is_pruned)
            && root.block.height + 1 >= view.block().height
            && is_on(&view.ledger, root.block)
    })?;
    let wanted = Vec::from_iter(outputs.iter().map(Fingerprint::spend));
    let hits = index.pieces.read(|index| index.hits(root, genesis, &wanted))??;
    let block =
        |height| Some(BlockId { height, hash: view.ledger.header(height).ok()??.block_hash() });
    hits.iter().map(|hit| hit.height).dedup().map(block).collect()
}

/// Waits out a full node that is busy or restarting, since no later block shows this one's spends.
async fn read(base: &BaseNode, block: BlockId, mark: u8) -> Option<WholeBlock> {
    loop {
        let base = base.clone();
        let read = move || Ok(WholeBlock::new(&base.raw_block(block.hash)?, block.height, mark));
        match blocking(read).await {
            Err(error) if RpcError::is_transient(&error) => sleep(RETRY_PAUSE).await,
            read => return read.ok()?,
        }
    }
}
