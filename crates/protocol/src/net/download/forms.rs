//! Chooses whether each block comes whole or as slices.
//!
//! The newest blocks move as slices, so that a relay passes on the first before it has the last.
//! So do a nap's, which are too few to share out evenly among the relays. Older ones move whole, which costs both
//! ends less.

use super::pieces::Pieces;
use super::supplier::Supplier;
use super::{Scheduler, View};
use crate::limits::{FRESH_BLOCKS, MAX_LAG, NAP_BLOCKS};
use crate::net::peer::Kind;
use crate::outbox::Outbox;

impl Scheduler {
    pub(super) fn choose_forms(&mut self, view: &View, out: &mut Outbox, fork: u32) {
        let (tip, is_thin) = (view.target.height(), self.pool.is_some());
        // A node that is short of processor time and behind takes whole bundles, oldest first. A
        // new branch is the exception, because only slices can be thin.
        let is_ahead = |it: &Supplier| it.covers(fork + 1) && it.covers(fork + 1 + MAX_LAG);
        let is_outrun =
            out.lateness.is_chronic() && !is_thin && self.suppliers.values().any(|it| is_ahead(it));
        // A node that is far behind has no room for new blocks yet.
        let may_slice = !is_outrun && tip - fork <= FRESH_BLOCKS;
        if may_slice {
            self.give_out_stripes(view, out);
        }
        let is_nap =
            !is_outrun && !is_thin && (MAX_LAG + 1..=NAP_BLOCKS).contains(&self.most_lacked);
        for (&height, wanted) in &mut self.wanted {
            let (block, mut suppliers) = (wanted.block.id(), self.suppliers.values());
            let Some(assembly) = &wanted.assembly else {
                let offers = |it: &Supplier| {
                    let is_shared_out =
                        is_nap && wanted.requests.is_empty() && it.kind == Kind::Relay;
                    (is_shared_out || may_slice && (is_thin || it.announced(block).is_some()))
                        && !it.slices(block, None).is_empty()
                };
                wanted.assembly =
                    ((may_slice || is_nap) && suppliers.any(|it| offers(it))).then(Box::default);
                continue;
            };
            let is_spent =
                |it: &Supplier| (it.slices(block, assembly.all) - assembly.have).is_empty();
            let is_refused = suppliers.clone().any(|it| it.serves_only_whole(height))
                && suppliers.all(|it| is_spent(it));
            let is_half_done = assembly.all.is_some_and(|all| 2 * assembly.have.len() >= all.len());
            // A relay that was asked to push an old block may never have had it as slices, and then
            // neither sends nor refuses.
            let is_old = height + FRESH_BLOCKS <= tip && (!is_nap || assembly.stripes.is_some());
            if is_old || is_refused || is_outrun && !is_half_done {
                wanted.cancel(Pieces::SLICED, false, &mut self.suppliers, out);
                wanted.assembly = None;
            }
        }
    }
}
