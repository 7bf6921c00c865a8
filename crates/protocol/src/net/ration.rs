//! A provider sends a new block only a few times, as long as there are relays to pass it on.
//!
//! A swarm that is slow makes every node turn to the providers at once. Were they all served, the
//! members that feed the swarm would wait behind them. They get referrals instead, and the block
//! itself once it is no longer new, so bad relays cost a node only that much time.

use std::collections::BTreeMap;

use kestrel_chain::{BlockId, Chain};

use super::download::Spread;
use crate::limits::{GUESTS_PER_BLOCK, NEW_FOR, RATION_FROM_RELAYS};
use crate::{Form, Machine, PeerId, SliceSet};

#[derive(Default)]
pub(crate) struct PeerRation {
    /// It asked to join, and so wants new blocks and not only history.
    pub wants_new: bool,
    /// A visitor that has been offered the new blocks.
    is_guest: bool,
    /// The slices that it has asked for of each new block.
    taken: BTreeMap<(BlockId, Form), SliceSet>,
}

impl Machine {
    fn rationed(&self) -> impl Iterator<Item = &Spread> {
        let applies = self.signer.is_some() && self.directory.len() >= RATION_FROM_RELAYS;
        let spreads = self.downloads.spreads.iter();
        spreads.filter(move |spread| applies && self.out.now < spread.since + NEW_FOR)
    }

    /// The highest block to offer this peer. The first few visitors are offered the new ones too.
    pub(crate) fn ration_offer(&mut self, id: PeerId) -> BlockId {
        let tip = self.replay.tip.clone();
        let new: Vec<BlockId> = self.rationed().map(|spread| spread.block.id()).collect();
        let has_room = self.rationed().all(|spread| spread.guests < GUESTS_PER_BLOCK);
        let (Some(first), Some(peer)) = (new.first(), self.peers.get_mut(&id)) else {
            return tip.id();
        };
        if peer.ration.wants_new && has_room && !peer.is_member() && !peer.ration.is_guest {
            peer.ration.is_guest = true;
            let spreads = self.downloads.spreads.iter_mut();
            spreads.filter(|spread| new.contains(&spread.block.id())).for_each(|it| it.guests += 1);
        }
        let older = tip.ancestor(first.height.saturating_sub(1));
        older.filter(|_| !peer.is_member() && !peer.ration.is_guest).map_or(tip.id(), Chain::id)
    }

    /// Books a request for slices of a block. Returns whether to serve it: a peer gets each slice
    /// once in each form, and a whole bundle counts as all of them.
    pub(crate) fn take_ration(
        &mut self,
        id: PeerId,
        block: BlockId,
        slices: SliceSet,
        form: Form,
    ) -> bool {
        if !self.rationed().any(|spread| spread.block.id() == block) {
            return true;
        }
        let Some(peer) = self.peers.get_mut(&id) else { return false };
        let may_take = peer.is_member() || peer.ration.is_guest;
        let taken = &mut peer.ration.taken;
        taken.retain(|(other, _), _| self.downloads.spread(*other).is_some());
        let taken = taken.entry((block, form)).or_default();
        let is_granted = may_take && (*taken & slices).is_empty();
        if is_granted {
            *taken = *taken | slices;
        }
        is_granted
    }
}
