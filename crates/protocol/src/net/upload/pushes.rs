//! Requests for slices that this node does not have yet. Each is served the moment that it can be.

use kestrel_chain::BlockId;

use super::{Context, UploadEvent, Uploader};
use crate::limits::{FRESH_BLOCKS, QUEUED_PUSHES};
use crate::{Form, PeerId, SliceSet};

struct Push {
    to: PeerId,
    block: BlockId,
    /// What has yet to be queued.
    slices: SliceSet,
    outline: bool,
    form: Form,
}

/// Oldest first, and at most `FRESH_BLOCKS` for each peer.
#[derive(Default)]
pub(super) struct Pushes(Vec<Push>);

impl Pushes {
    pub fn cancel(&mut self, peer: PeerId, block: BlockId, slices: SliceSet) {
        for push in self.0.iter_mut().filter(|push| (push.to, push.block) == (peer, block)) {
            push.slices = push.slices - slices;
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.0.retain(|push| push.to != peer);
    }
}

impl Uploader {
    pub fn on_push(
        &mut self,
        cx: &mut Context,
        to: PeerId,
        block: BlockId,
        (slices, outline, form): (SliceSet, bool, Form),
    ) {
        if !cx.peers.get(&to).is_some_and(|peer| peer.is_member()) {
            return self.events.push_back(UploadEvent::Flooded(to));
        }
        let pushes = &mut self.pushes.0;
        let mut own = pushes.iter().enumerate().filter(|(_, push)| push.to == to).map(|(at, _)| at);
        if let Some(oldest) = own.next().filter(|_| own.count() + 1 >= FRESH_BLOCKS as usize) {
            pushes.remove(oldest);
        }
        pushes.push(Push { to, block, slices, outline, form });
        self.push_where(cx, |peer, other| (peer, other) == (to, block));
    }

    /// Queues what is at hand of the pushes that `matches` picks by peer and block.
    pub(super) fn push_where(
        &mut self,
        cx: &mut Context,
        matches: impl Fn(PeerId, BlockId) -> bool,
    ) {
        let mut place = 0;
        while let Some(push) = self.pushes.0.get_mut(place) {
            place += 1;
            let (to, block, form) = (push.to, push.block, push.form);
            let stocked = matches(to, block).then(|| self.stock.get(&block)).flatten();
            let Some((all, have)) = stocked.map(|it| (it.all, it.have)) else {
                continue;
            };
            let ready = push.slices & have;
            let room = QUEUED_PUSHES.saturating_sub(self.clients.entry(to).queued_slices);
            let ready: SliceSet = ready.iter().take(room).collect();
            let outline = room > 0 && std::mem::take(&mut push.outline);
            push.slices = (push.slices & all) - ready;
            if push.slices.is_empty() && !push.outline {
                place -= 1;
                self.pushes.0.remove(place);
            }
            if outline || !ready.is_empty() {
                self.queue_slices(cx, to, block, (ready, outline, form));
            }
        }
    }
}
