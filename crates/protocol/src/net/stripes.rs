//! Requests for slices that this node does not have yet. Each is served the moment that it can be.

use std::collections::BTreeMap;

use kestrel_chain::BlockId;

use crate::{Form, Machine, PeerId, SliceSet};

struct Stripe {
    block: BlockId,
    slices: SliceSet,
    outline: bool,
}

/// One for each peer at most: a newer block's replaces an older one's.
#[derive(Default)]
pub(crate) struct Stripes(BTreeMap<PeerId, Stripe>);

impl Stripes {
    pub fn cancel(&mut self, peer: PeerId, block: BlockId, index: u8) {
        if let Some(stripe) = self.0.get_mut(&peer).filter(|stripe| stripe.block == block) {
            stripe.slices.remove(index);
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }
}

impl Machine {
    pub(crate) fn on_push(&mut self, id: PeerId, block: BlockId, slices: SliceSet, outline: bool) {
        self.stripes.0.insert(id, Stripe { block, slices, outline });
        self.push_stripes();
    }

    pub(crate) fn push_stripes(&mut self) {
        let mut due = Vec::new();
        self.stripes.0.retain(|&id, stripe| {
            let held = self.downloads.spread(stripe.block).and_then(|s| Some((s.all?, s.have)));
            let Some((all, have)) = held else { return true };
            let ready = stripe.slices & have;
            if stripe.outline || !ready.is_empty() {
                due.push((id, stripe.block, ready, std::mem::take(&mut stripe.outline)));
            }
            stripe.slices = (stripe.slices & all) - ready;
            !stripe.slices.is_empty()
        });
        for (id, block, slices, outline) in due {
            self.on_get_slices(id, block, slices, outline, Form::Plain);
        }
    }
}
