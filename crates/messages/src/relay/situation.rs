//! What a driver tells [`Relaying`](super::Relaying) of its node.

use std::time::Duration;

use kestrel_index::Root;
use kestrel_poll::Turns;

use crate::ProviderKey;
use crate::limits::NEW_BLOCKS;
use crate::query::Recipient;

#[derive(Clone, Debug, Default)]
pub struct Situation {
    pub now: Duration,
    /// How much of that time the node's own line has been full.
    pub full_line_time: Duration,
    /// The height of the best header.
    pub target: u32,
    /// The height up to which the node shows that header's branch.
    pub shown: u32,
    /// The height at which a whole index begins.
    pub floor: u32,
    /// Other nodes may be waiting for this one.
    pub is_relay: bool,
    /// In the roster's order.
    pub providers: Vec<Signer>,
    /// The lasting peers to ask, best first.
    pub sources: Vec<Recipient>,
    /// The first of them had the best header before this node did.
    pub is_first_upstream: bool,
    /// It is dialling a relay, as it does for a moment after each wake.
    pub expects_relay: bool,
    /// When it may visit a provider for what those peers don't give.
    pub turns: Turns,
}

#[derive(Clone, Debug, Default)]
pub struct Signer {
    pub key: ProviderKey,
    pub is_pruned: bool,
    /// Newest first.
    pub roots: Vec<Signed>,
}

#[derive(Clone, Copy, Debug)]
pub struct Signed {
    pub root: Root,
    /// Its block is the best header or an ancestor of it.
    pub is_on_chain: bool,
    /// The relay from which this node first had the root.
    pub via: Option<Recipient>,
}

impl Situation {
    pub(super) fn signers(&self, root: Root) -> impl Iterator<Item = ProviderKey> {
        let has_signed = move |it: &&Signer| it.roots.iter().any(|signed| signed.root == root);
        self.providers.iter().filter(has_signed).map(|it| it.key)
    }

    pub(super) fn via(&self, root: Root) -> Option<Recipient> {
        let mut roots = self.providers.iter().flat_map(|it| &it.roots);
        roots.find(|signed| signed.root == root)?.via.filter(|via| self.sources.contains(via))
    }

    /// Whether its signers are more than half as many as the providers that keep up.
    pub(super) fn is_common(&self, root: Root) -> bool {
        let newest = self.providers.iter().filter_map(|it| it.roots.first());
        let recent =
            newest.filter(|it| it.root.block.height.saturating_add(NEW_BLOCKS) > self.target);
        2 * self.signers(root).count() > recent.count()
    }
}
