//! Settles a heavier branch that the full node has not followed, by showing it the blocks.
//!
//! A `Service::Blocks` call is a block's hash, in the 32 bytes of its header form. The answer is the raw block.

use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId, Chain, is_exact_copy};
use kestrel_node::{Handle, Mail, Mailbox, Setup, blocking};
use kestrel_protocol::{Callee, Event, ProviderId, Service, Terms};
use tokio::task::JoinSet;

use crate::{BaseNode, RpcError, Submitted};

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let mailbox = setup.mailbox(Service::Blocks);
    setup.spawn(serve_blocks(mailbox, base.clone(), setup.handle().network().mark));

    let judge = Judge { handle: setup.handle(), base };
    let mut events = judge.handle.events();
    setup.spawn(async move {
        loop {
            if let Ok(Event::Doubt { blocks, signers }) = events.recv().await
                && let Err(error) = judge.settle(&blocks, &signers).await
            {
                tracing::warn!(%error, "cannot show a doubted block to the full node");
            }
        }
    });
}

/// One call at a time, so that callers can't keep the full node from serving new blocks.
async fn serve_blocks(mut mailbox: Mailbox, base: BaseNode, mark: u8) {
    while let Some(mail) = mailbox.recv().await {
        let Mail::Call(call) = mail else { continue };
        let (Ok(hash), node) = (BlockHash::from_slice(&call.body), base.clone()) else { continue };
        let followed = move || {
            node.confirmations(hash).ok()??;
            node.raw_block(hash).ok().filter(|raw| is_exact_copy(raw, hash, mark))
        };
        if let Some(raw) = blocking(followed).await {
            call.answer(raw.into());
        }
    }
}

struct Judge {
    handle: Handle,
    base: BaseNode,
}

impl Judge {
    /// If a block can't be had, this does nothing, and the machine dissents when its own time is up.
    async fn settle(&self, blocks: &[Chain], signers: &[ProviderId]) -> Result<(), RpcError> {
        let mut taken = Vec::new();
        for block in blocks.iter().map(Chain::id) {
            if self.is_followed(block).await? {
                continue;
            }
            match self.show(block, signers).await? {
                Some(Submitted::Taken) => taken.push(block),
                Some(Submitted::Invalid(reason)) => {
                    // The fault may be an ancestor's, which the loop below finds first.
                    if !self.reject_first_invalid(&taken, signers).await? {
                        self.dissent(block, &reason).await;
                    }
                    return Ok(());
                }
                _ => break,
            }
        }
        self.reject_first_invalid(&taken, signers).await.map(drop)
    }

    /// A full node runs a block's scripts only once its branch leads, so one that it took may have failed since.
    async fn reject_first_invalid(
        &self,
        taken: &[BlockId],
        signers: &[ProviderId],
    ) -> Result<bool, RpcError> {
        for &block in taken {
            if !self.is_followed(block).await?
                && let Some(Submitted::Invalid(reason)) = self.show(block, signers).await?
            {
                self.dissent(block, &reason).await;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The full node's verdict on a block. It keeps the blocks that it has taken, so a long branch is fetched
    /// only once, however many tries it takes.
    async fn show(
        &self,
        block: BlockId,
        signers: &[ProviderId],
    ) -> Result<Option<Submitted>, RpcError> {
        let node = self.base.clone();
        match blocking(move || node.raw_block(block.hash)).await {
            Ok(raw) => self.submit(raw.into()).await.map(Some),
            Err(_) => self.fetch_and_submit(block, signers).await,
        }
    }

    /// Asks all signers at once, because some may stall or send an altered copy on purpose.
    async fn fetch_and_submit(
        &self,
        block: BlockId,
        signers: &[ProviderId],
    ) -> Result<Option<Submitted>, RpcError> {
        let mut copies = JoinSet::new();
        for &signer in signers {
            let (handle, hash) =
                (self.handle.clone(), Bytes::copy_from_slice(block.hash.as_byte_array()));
            copies.spawn(async move {
                handle
                    .call(Callee::Provider(signer), Service::Blocks, hash, Terms::SMALL, || ())
                    .await
            });
        }
        while let Some(copy) = copies.join_next().await {
            let Ok(Some(raw)) = copy else { continue };
            let (copy, mark) = (raw.clone(), self.handle.network().mark);
            if !blocking(move || is_exact_copy(&copy, block.hash, mark)).await {
                continue;
            }
            match self.submit(raw).await? {
                Submitted::Undecided(reason) => {
                    tracing::debug!(height = block.height, reason, "a copy was not taken")
                }
                verdict => return Ok(Some(verdict)),
            }
        }
        Ok(None)
    }

    async fn is_followed(&self, block: BlockId) -> Result<bool, RpcError> {
        let node = self.base.clone();
        Ok(blocking(move || node.confirmations(block.hash)).await?.is_some())
    }

    async fn submit(&self, raw: Bytes) -> Result<Submitted, RpcError> {
        let node = self.base.clone();
        blocking(move || node.submit_block(&raw)).await
    }

    async fn dissent(&self, block: BlockId, reason: &str) {
        tracing::warn!(height = block.height, hash = %block.hash, reason, "the full node rejects a block; dissenting");
        self.handle.dissent(block).await;
    }
}
