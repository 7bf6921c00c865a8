//! Fetches the first pieces of a nap's blocks before their headers are known, which saves a round trip.
//!
//! A node that has just woken knows only its own tip. It names that after its `Hello`, and each relay replies with
//! the headers that follow and with its own share of those blocks. The pieces are checked like any others.

use kestrel_chain::{BlockId, Chain, Header};

use super::download::Share;
use crate::limits::{ADVANCE_PIECES, MAX_TIP_HEADERS, OUTBOUND_RELAYS, OUTLINE_COPIES, SLOW_DIAL};
use crate::sync::tree::blocks_after;
use crate::{Form, Machine, Message, PeerId, SliceSet};

/// A request that a relay has yet to answer.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    after: BlockId,
    share: Share,
}

/// What is asked of the relay in this place, of each block. No two places have the same slice.
fn share_of(place: usize) -> (SliceSet, bool) {
    let outline = place < OUTLINE_COPIES;
    let second = (!outline).then(|| place + OUTBOUND_RELAYS - OUTLINE_COPIES);
    (second.into_iter().chain([place]).map(|index| index as u8).collect(), outline)
}

impl Machine {
    /// Whether the node lacks a nap's blocks, or has yet to hear from any provider whether it does.
    pub(super) fn may_be_back_from_nap(&self) -> bool {
        self.check.roster.median_block(self.out.now).is_none() && self.replay.tip == self.target
            || self.is_back_from_nap()
    }

    pub(super) fn ask_for_advance(&mut self, id: PeerId) {
        let asked = self.peers.chosen().filter_map(|(_, peer)| peer.advance);
        let taken = asked.fold(SliceSet::EMPTY, |taken, it| taken | it.share.slices);
        let mut shares = (0..OUTBOUND_RELAYS).map(share_of);
        let Some((slices, outline)) = shares.find(|(it, _)| (*it & taken).is_empty()) else {
            return;
        };
        // A slow line must keep within its budget, and a slow processor takes whole bundles. Those get only the headers.
        let is_slow = self.out.now >= self.peers[&id].since + SLOW_DIAL
            || self.out.budget.is_slow(self.out.now)
            || self.out.lateness.is_chronic();
        let (slices, outline) = if is_slow { Default::default() } else { (slices, outline) };
        let (after, share) = (self.target.id(), Share { slices, outline, asked_at: self.out.now });
        self.peers.update(id, |peer| peer.advance = Some(Asked { after, share }));
        self.out.send(id, Message::GetAdvance { after, slices, outline });
    }

    pub(crate) fn on_get_advance(
        &mut self,
        id: PeerId,
        after: BlockId,
        (slices, outline): (SliceSet, bool),
    ) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if std::mem::replace(&mut peer.has_had_advance, true) {
            return self.expel(id);
        }
        let tip = self.replay.tip.clone();
        let is_near = self.signer.is_none()
            && tip.contains(after)
            && tip.height() - after.height <= MAX_TIP_HEADERS as u32;
        let blocks =
            if is_near { blocks_after(&tip, after.height, MAX_TIP_HEADERS) } else { vec![] };
        let most = ADVANCE_PIECES / (slices.len() + usize::from(outline)).max(1);
        let whole = |block: &&Chain| Some((block.id(), self.uploads.slices_of_whole(block.id())?));
        let pushed = Vec::from_iter(blocks.iter().take(most).map_while(whole));
        let headers = blocks.iter().map(|block| *block.header()).collect();
        self.out.send(id, Message::Advance { headers, pushed: pushed.len() as u8 });
        for (block, all) in pushed {
            self.serve(|it, cx| {
                it.on_get_slices(cx, id, block, (slices & all, outline, Form::Plain))
            });
        }
    }

    pub(crate) fn on_advance(&mut self, id: PeerId, headers: &[Header], pushed: u8) {
        let asked = self.peers.get_mut(&id).and_then(|peer| peer.advance.take());
        let is_sound = headers.len() <= MAX_TIP_HEADERS && usize::from(pushed) <= headers.len();
        let Some(Asked { after, share }) = asked.filter(|_| is_sound) else {
            return self.expel(id);
        };
        self.follow(|it, cx| it.on_children(cx, id, after, headers));
        // The pieces may be the very next inputs, so the target must have moved by then.
        if self.alarms.review.at() <= self.out.now {
            self.step(|at| &mut at.review, Self::review);
        }
        let blocks = (after.height + 1..).zip(&headers[..pushed.into()]);
        let blocks = blocks.map(|(height, header)| BlockId { height, hash: header.block_hash() });
        self.fetch(|it, _, _| blocks.for_each(|block| it.expect_share(id, block, share)));
    }
}
