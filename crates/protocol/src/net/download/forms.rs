//! Chooses whether each block comes whole or as slices, and gives out a leaf's stripes.
//!
//! The newest blocks move as slices, so that a relay passes on the first before it has the last.
//! Older ones move whole, which costs both ends less.

use super::pieces::Pieces;
use super::supplier::Supplier;
use super::wanted::{Assembly, Request};
use super::{Scheduler, View};
use crate::limits::{FRESH_BLOCKS, MAX_LAG, OUTBOUND_RELAYS, OUTLINE_COPIES};
use crate::outbox::Outbox;
use crate::{Form, Message, SliceSet};

impl Scheduler {
    pub(super) fn choose_forms(&mut self, view: &View, out: &mut Outbox, fork: u32) {
        let (tip, is_thin) = (view.target.height(), self.pool.is_some());
        // A node that is short of processor time and behind takes whole bundles, oldest first. A
        // new branch is the exception, because only slices can be thin.
        let is_ahead = |it: &Supplier| it.covers(fork + 1) && it.covers(fork + 1 + MAX_LAG);
        let is_outrun =
            out.lateness.is_chronic() && !is_thin && self.suppliers.values().any(is_ahead);
        // A node that is far behind has no room for new blocks yet.
        let may_slice = !is_outrun && tip - fork <= FRESH_BLOCKS;
        if may_slice {
            self.give_out_stripes(view, out);
        }
        for (&height, wanted) in &mut self.wanted {
            let (block, mut suppliers) = (wanted.block.id(), self.suppliers.values());
            let Some(assembly) = &wanted.assembly else {
                let offers = |it: &Supplier| {
                    (is_thin || it.announced(block).is_some()) && !it.slices(block, None).is_empty()
                };
                wanted.assembly = (may_slice && suppliers.any(offers)).then(Box::default);
                continue;
            };
            let is_spent =
                |it: &Supplier| (it.slices(block, assembly.all) - assembly.have).is_empty();
            let is_refused =
                suppliers.clone().any(|it| it.serves_only_whole(height)) && suppliers.all(is_spent);
            let is_half_done = assembly.all.is_some_and(|all| 2 * assembly.have.len() >= all.len());
            // A relay that was asked to push an old block may never have had it as slices, and then
            // neither sends nor refuses.
            if height + FRESH_BLOCKS <= tip || is_refused || is_outrun && !is_half_done {
                wanted.cancel(Pieces::SLICED, false, &mut self.suppliers, out);
                wanted.assembly = None;
            }
        }
    }

    /// Asks each relay that has just announced blocks to push every n-th slice of each.
    ///
    /// Headers run ahead of data, so this saves a round trip. It also saves a leaf every
    /// announcement and every request but the first, which are most of what a block costs it.
    fn give_out_stripes(&mut self, view: &View, out: &mut Outbox) {
        let form = if self.pool.is_some() { Form::Thin } else { Form::Plain };
        let news: Vec<_> = (self.suppliers.iter_mut())
            .filter_map(|(id, it)| Some((*id, it.news.take_if(|it| view.target.contains(it.0))?)))
            .collect();
        for (to, (tip, count)) in news {
            let heights = tip.height.saturating_sub(count - 1)..=tip.height;
            for (&height, wanted) in self.wanted.range_mut(heights) {
                let is_taken = |it: &Request| it.to == to || it.pulled_at.is_some();
                if wanted.bundles_in_check > 0 || wanted.requests.iter().any(is_taken) {
                    continue;
                }
                let relays = self.suppliers.values().filter(|it| it.may_push(height)).count();
                let Assembly { stripes, all, have, .. } =
                    &mut **wanted.assembly.get_or_insert_default();
                // Without stripes, slices that are here were pulled.
                let of = if have.is_empty() { relays.min(OUTBOUND_RELAYS) as u8 } else { 0 };
                let (next, of) = stripes.get_or_insert((0, of));
                if next == of {
                    continue;
                }
                let slices: SliceSet = (*next..=u8::MAX).step_by((*of).into()).collect();
                let outline = all.is_none() && usize::from(*next) < OUTLINE_COPIES;
                *next += 1;
                let pieces = Pieces { outline, ..(slices & all.unwrap_or(slices)).into() };
                if !pieces.is_empty() {
                    wanted.requests.push(Request::new(to, pieces, form));
                    out.send(to, Message::Push { block: wanted.block.id(), slices, outline, form });
                }
            }
        }
    }
}
