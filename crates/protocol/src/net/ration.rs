//! A provider sends a new block only a few times, as long as there are relays to pass it on.
//!
//! A swarm that is slow makes every node turn to the providers at once. Were they all served, the
//! members that feed the swarm would wait behind them. They get referrals instead, and the block
//! itself once it is no longer new, so bad relays cost a node only that much time.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_chain::{BlockId, Chain};

use super::download::Spread;
use crate::limits::{GUESTS_PER_BLOCK, NEW_FOR, RATION_FROM_RELAYS};
use crate::{Machine, PeerId, Piece};

#[derive(Default)]
pub(crate) struct PeerRation {
    /// It asked to join, and so wants new blocks and not only history.
    pub wants_new: bool,
    /// A visitor that has been offered the new blocks.
    is_guest: bool,
    /// What it has been granted of the newest blocks. Nothing is sent to it twice.
    taken: BTreeMap<BlockId, BTreeSet<Piece>>,
}

impl Machine {
    fn is_rationing(&self) -> bool {
        let places = self.host.as_ref().map_or(0, |host| host.max_members);
        self.signer.is_some() && self.directory.len() >= RATION_FROM_RELAYS * places
    }

    fn new_blocks(&self) -> impl Iterator<Item = &Spread> {
        let is_new =
            |spread: &&Spread| self.is_rationing() && self.out.now < spread.since + NEW_FOR;
        self.downloads.spreads.iter().filter(is_new)
    }

    /// The highest block to offer this peer. The first few visitors are offered the new ones too.
    pub(crate) fn ration_offer(&mut self, id: PeerId) -> BlockId {
        let tip = self.replay.tip.clone();
        let new: Vec<BlockId> = self.new_blocks().map(|spread| spread.block.id()).collect();
        let has_room = self.new_blocks().all(|spread| spread.guests < GUESTS_PER_BLOCK);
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

    /// Books a request for pieces of a block. Returns whether to serve it.
    ///
    /// If not, the connection ends. After a mere refusal, an honest peer that needs a piece again
    /// would stay, and never ask this provider for it.
    pub(crate) fn take_ration(
        &mut self,
        id: PeerId,
        block: BlockId,
        pieces: impl Iterator<Item = Piece> + Clone,
    ) -> bool {
        if !self.is_rationing() || self.downloads.spread(block).is_none() {
            return true;
        }
        let is_new = self.new_blocks().any(|spread| spread.block.id() == block);
        let Some(peer) = self.peers.get_mut(&id) else { return false };
        let may_take = !is_new || peer.is_member() || peer.ration.is_guest;
        let taken = &mut peer.ration.taken;
        taken.retain(|other, _| self.downloads.spread(*other).is_some());
        let taken = taken.entry(block).or_default();
        // The whole bundle may follow slices, because a block that the log lacks has none to give.
        let repeats = |piece| taken.contains(&piece) || taken.contains(&Piece::Bundle);
        let is_granted = may_take && !pieces.clone().any(repeats);
        match is_granted {
            true => taken.extend(pieces),
            false => self.close(id),
        }
        is_granted
    }
}
