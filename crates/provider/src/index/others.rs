//! Indexes the block that most providers have signed, while the full node is late or dissents.
//!
//! Wallets need this provider's root over whichever block their nodes show, and would otherwise all fetch
//! that block whole. A root says only what a block holds, so signing one is no vote.

use std::sync::Arc;

use itertools::Itertools;
use kestrel_chain::BlockId;
use kestrel_index::{Piece, Work};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_node::{Handle, Setup, blocking};
use kestrel_protocol::{Callee, ProviderId, Service, Terms};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Pieces;
use super::blocks::{Blocks, piece_of};
use crate::BaseNode;
use crate::limits::{FOREIGN_BLOCKS, FOREIGN_PATIENCE, RETRY_PAUSE};

/// The others' block, which is indexed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Foreign {
    pub block: BlockId,
    /// The provider's own tip. On a fork, whichever side has moved last gets the newest root.
    pub beside: BlockId,
}

/// The tip of most of the other providers that are heard. The node has checked its header.
struct Majority {
    foreign: Foreign,
    fork_height: u32,
    signers: Vec<ProviderId>,
}

impl Majority {
    /// Whether the provider's own chain lacks it, and is no longer.
    fn is_rival(&self) -> bool {
        let Foreign { block, beside } = self.foreign;
        self.fork_height < block.height && beside.height <= block.height
    }
}

pub fn attach(
    setup: &mut Setup,
    pieces: Arc<Pieces>,
    base: BaseNode,
) -> watch::Receiver<Option<Foreign>> {
    let (handle, (news, foreign)) = (setup.handle(), watch::channel(None::<Foreign>));
    setup.spawn(async move {
        let mut changes = handle.provider_changes();
        loop {
            let _ = timeout(RETRY_PAUSE, changes.changed()).await;
            let is_new = |it: &Majority| match *news.borrow() {
                Some(done) if it.fork_height == it.foreign.beside.height => done != it.foreign,
                done => done.is_none_or(|done| done.block != it.foreign.block),
            };
            let Some(seen) = majority(&handle).await else { continue };
            if !seen.is_rival() {
                news.send_if_modified(|done| done.take().is_some());
            }
            if !(seen.is_rival() && is_new(&seen)) {
                continue;
            }
            // Most often the full node is about to have the block.
            sleep(FOREIGN_PATIENCE).await;
            let still = majority(&handle)
                .await
                .filter(|it| it.is_rival() && it.foreign.beside == seen.foreign.beside);
            if let Some(theirs) = still
                && index(&handle, &pieces, &base, &theirs).await.is_some()
            {
                news.send_replace(Some(theirs.foreign));
            }
        }
    });
    foreign
}

async fn majority(handle: &Handle) -> Option<Majority> {
    let report = handle.report().await?;
    let own = handle.config().provider_key.as_ref().map(Into::into);
    let is_other = |id| report.roster.get(id).is_some_and(|it| Some(it.key) != own);
    let others =
        report.providers.iter().filter(|it| it.heard_at.is_some() && is_other(it.provider));
    let checked = others.clone().filter(|it| it.up_to_date);
    let tips = checked.filter_map(|it| it.tip.zip(it.fork_height));
    let (count, (block, fork_height)) = tips.sorted().dedup_with_count().max()?;
    let foreign = Foreign { block, beside: report.frontier.target.id() };
    (2 * count > others.clone().count()).then_some(())?;
    let signers = others.filter(|it| it.tip == Some(block)).map(|it| it.provider).collect();
    Some(Majority { foreign, fork_height, signers })
}

/// Adds the pieces of the others' branch. A long one takes several calls.
async fn index(
    handle: &Handle,
    pieces: &Arc<Pieces>,
    base: &BaseNode,
    theirs: &Majority,
) -> Option<()> {
    let floor = handle.network().index_floor();
    for _ in 0..FOREIGN_BLOCKS {
        match pieces.read(|index| index.work(floor, theirs.foreign.block))?.into_iter().next() {
            Some(Work::Block(block)) if block.height > theirs.fork_height => {
                let base = base.clone();
                pieces.insert(match blocking(move || base.piece(block)).await {
                    Ok(piece) => piece,
                    Err(_) => fetch(handle, block, &theirs.signers).await?,
                });
            }
            Some(Work::Merge(children)) if is_due(&children, theirs) => {
                let pieces = pieces.clone();
                blocking(move || pieces.merge_in_memory(&children)).await;
            }
            // Only a branch that joins the provider's own pieces is sure to have true heights.
            _ => {
                let root = pieces.index().root(floor, theirs.foreign.block)?;
                return (root.first <= theirs.fork_height).then_some(());
            }
        }
    }
    None
}

/// No larger merge can come due before the provider has lapsed.
fn is_due(children: &[Piece], theirs: &Majority) -> bool {
    let range = Piece::merged_id(children).range;
    range.last() > theirs.fork_height && range.level() <= 2
}

/// Asks one signer after another, and still hears those that are slow.
pub async fn fetch(handle: &Handle, block: BlockId, signers: &[ProviderId]) -> Option<Piece> {
    let (mut signers, mut calls) = (signers.iter(), JoinSet::new());
    loop {
        if let Some(&signer) = signers.next() {
            let (handle, body) = (handle.clone(), query::encode(&Query::Block(block.hash)).into());
            calls.spawn(async move {
                let to = Callee::Provider(signer);
                let answer = handle.call(to, Service::Wallet, body, Terms::SMALL, || ()).await?;
                let Answer::Block(raw) = query::decode(&answer)? else { return None };
                blocking(move || piece_of(block, &raw)).await
            });
        }
        if let Ok(done) = timeout(FOREIGN_PATIENCE, calls.join_next()).await
            && let Ok(Some(piece)) = done?
        {
            return Some(piece);
        }
    }
}
