//! A leaf gives history back to those of its own relays that are far behind.
//!
//! In a storm, a fifth of all that relays send would go to other relays, and a relay is of no use
//! until it has the blocks. Leaves have four times their uplink and nothing else to do with it.
//! A leaf gives no more than it has fetched, so a relay that only pretends can't drain it.

use super::announce::offer_runs;
use super::{Context, Duty, Uploader};
use crate::limits::FAR_BEHIND_BLOCKS;
use crate::net::peer::Kind;
use crate::{Message, PeerId};

#[derive(Default)]
pub(super) struct Payback {
    /// Bytes of history fetched since the start, less those given back.
    owed_bytes: usize,
    /// The relays that have been offered history, and up to which height.
    offers: Vec<(PeerId, u32)>,
}

impl Payback {
    /// Books these bytes as given back, if that many are owed.
    pub fn give(&mut self, bytes: usize) -> bool {
        self.owed_bytes.checked_sub(bytes).map(|left| self.owed_bytes = left).is_some()
    }

    pub fn is_offered_to(&self, id: PeerId) -> bool {
        self.owed_bytes > 0 && self.offers.iter().any(|(other, _)| *other == id)
    }

    pub fn forget(&mut self, id: PeerId) {
        self.offers.retain(|(other, _)| *other != id);
    }
}

impl Uploader {
    pub fn on_fetched(&mut self, bytes: usize) {
        self.payback.owed_bytes = self.payback.owed_bytes.saturating_add(bytes);
    }

    /// Tells each relay that is far behind this leaf, and has not been told lately, what it holds.
    pub fn offer_history(&mut self, cx: &mut Context) {
        if cx.duty != Duty::Payback || self.payback.owed_bytes == 0 {
            return;
        }
        let (from, to) = (cx.replay.held_from, cx.replay.tip.id());
        let is_far_below = |height: u32| to.height > height.saturating_add(FAR_BEHIND_BLOCKS);
        for (id, supplier) in cx.downloads.suppliers().filter(|(_, it)| it.kind == Kind::Relay) {
            let is_told = |(other, height): &(PeerId, u32)| *other == id && !is_far_below(*height);
            if supplier.holds.is_some_and(|(_, theirs)| is_far_below(theirs.height))
                && !self.payback.offers.iter().any(is_told)
                && supplier.is_member
            {
                self.payback.forget(id);
                self.payback.offers.push((id, to.height));
                if !cx.runs.is_empty() {
                    offer_runs(cx, id);
                }
                cx.out.send(id, Message::Holds { from, to });
            }
        }
    }
}
