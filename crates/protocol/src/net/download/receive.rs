//! Books replies against the table, has them checked, and acts on the verdicts.

use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;

use super::pieces::Pieces;
use super::supplier::Supplier;
use super::wanted::Wanted;
use super::{DownloadEvent, Scheduler};
use crate::limits::{MAX_BUNDLE_BYTES, QUEUED_SLICES, STARVED_AFTER};
use crate::net::history_item::HistoryItem;
use crate::net::peer::Kind;
use crate::outbox::Outbox;
use crate::{Form, Job, PeerId, Piece, SliceSet, Verdict};

impl Scheduler {
    /// Books `bytes` of a piece, and returns its block's row. The request ends with the last part.
    fn book(
        &mut self,
        out: &mut Outbox,
        (from, block, piece): (PeerId, BlockId, Piece),
        bytes: usize,
        is_last: bool,
    ) -> Option<&mut Wanted> {
        let pieces = Pieces::from(piece);
        let place = self.row(block).and_then(|wanted| {
            wanted.requests.iter().position(|it| {
                let is_other_form = matches!(piece, Piece::Slice(_, form) if form != it.form);
                it.to == from && it.pieces & pieces == pieces && !is_other_form
            })
        });
        let Some(place) = place else {
            self.on_stray(out, from, bytes);
            return None;
        };
        let request = &self.wanted.get(&block.height)?.requests[place];
        self.book_delivery(
            out,
            from,
            (request.pulled_at, request.due),
            bytes,
            piece == Piece::Bundle,
        );
        let wanted = self.wanted.get_mut(&block.height)?;
        let request = &mut wanted.requests[place];
        if is_last {
            request.pieces = request.pieces - pieces;
            wanted.requests.retain(|request| !request.pieces.is_empty());
        }
        Some(wanted)
    }

    /// Updates the estimates with bytes that answer a request that was pulled and due at these times.
    pub(super) fn book_delivery(
        &mut self,
        out: &mut Outbox,
        from: PeerId,
        (pulled_at, due): (Option<Duration>, Option<Duration>),
        bytes: usize,
        is_history: bool,
    ) {
        let (now, class) = (out.now, self.class());
        let Some(supplier) = self.suppliers.get_mut(&from) else { return };
        match supplier.kind {
            // A full node's bytes cross no line, so its account only times its silence.
            Kind::Source => out.budget.owe(from, class, 0, now),
            _ => out.budget.on_delivery(now, from, class, bytes),
        }
        if let Some(due) = due.filter(|_| is_history) {
            supplier.on_history(bytes, now.saturating_sub(due));
        }
        supplier.answered_to = pulled_at.unwrap_or(supplier.answered_to);
        let Supplier { estimate, strikes, .. } = supplier.as_mut();
        if let Some(at) = pulled_at {
            estimate.round_trip = estimate.round_trip.min(now - at);
        }
        if let Some(due) = due {
            let time = now.saturating_sub(due.max(estimate.delivered_at));
            estimate.rate.sample(bytes, time);
        }
        estimate.on_delivery(now, bytes);
        strikes.0 = 0;
    }

    /// A reply that was never asked for expels its sender.
    pub(super) fn on_stray(&mut self, out: &mut Outbox, from: PeerId, bytes: usize) {
        out.budget.fill(out.now, bytes);
        if !self.suppliers.get_mut(&from).is_some_and(|supplier| supplier.excuse_stray()) {
            self.events.push_back(DownloadEvent::Useless(from));
        }
    }

    /// Takes the item's chunks so far from the supplier, with this one at their end, if it follows them.
    pub(super) fn join_chunk(
        &mut self,
        out: &mut Outbox,
        from: PeerId,
        item: HistoryItem,
        (chunk, of): (u8, u8),
        bytes: Bytes,
    ) -> Option<Vec<Bytes>> {
        let partial = self.supplier_mut(from).map(|supplier| &mut supplier.partial);
        let begun = partial.and_then(|it| it.take_if(|(other, _)| chunk == 0 || *other == item));
        let mut chunks = begun.filter(|_| chunk > 0).map_or(Vec::new(), |(_, chunks)| chunks);
        // It may be the rest of an item that was cancelled, and has been asked for again since.
        if usize::from(chunk) != chunks.len() {
            self.on_stray(out, from, bytes.len());
            return None;
        }
        chunks.push(bytes);
        if chunk >= of || chunks.iter().map(Bytes::len).sum::<usize>() > item.max_bytes() {
            self.events.push_back(DownloadEvent::Lied(from, item.block()));
            return None;
        }
        Some(chunks)
    }

    /// Returns the chunks if the item is whole. Otherwise the supplier keeps them until the next comes.
    pub(super) fn finish_or_keep(
        &mut self,
        from: PeerId,
        item: HistoryItem,
        (chunk, of): (u8, u8),
        chunks: Vec<Bytes>,
    ) -> Option<Vec<Bytes>> {
        if chunk + 1 == of {
            return Some(chunks);
        }
        self.supplier_mut(from)?.partial = Some((item, chunks));
        None
    }

    pub fn on_bundle(
        &mut self,
        out: &mut Outbox,
        from: PeerId,
        block: BlockId,
        place: (u8, u8),
        bytes: Bytes,
    ) {
        let (item, size) = (HistoryItem::Bundle(block), bytes.len());
        let Some(parts) = self.join_chunk(out, from, item, place, bytes) else { return };
        let is_last = place.0 + 1 == place.1;
        if self.book(out, (from, block, Piece::Bundle), size, is_last).is_some()
            && let Some(parts) = self.finish_or_keep(from, item, place, parts)
            && let Some(wanted) = self.row(block)
        {
            let total: usize = parts.iter().map(Bytes::len).sum();
            wanted.bundles_in_check += 1;
            out.job(Job::CheckBundle { from, block: wanted.block.clone(), parts });
            self.bundle_bytes = (self.bundle_bytes * 3 + total).div_ceil(4);
            self.events.push_back(DownloadEvent::Fetched { bytes: total });
        }
    }

    pub fn on_outline(&mut self, out: &mut Outbox, from: PeerId, block: BlockId, bytes: Bytes) {
        if let Some(wanted) = self.book(out, (from, block, Piece::Outline), bytes.len(), true)
            && let Some(assembly) = wanted.assembly.as_mut().filter(|it| it.all.is_none())
        {
            assembly.outlines_in_check += 1;
            out.job(Job::CheckOutline { from, block: wanted.block.clone(), bytes });
        }
    }

    pub fn on_slice(
        &mut self,
        out: &mut Outbox,
        from: PeerId,
        block: BlockId,
        (index, form): (u8, Form),
        bytes: Bytes,
    ) {
        let wanted = self.book(out, (from, block, Piece::Slice(index, form)), bytes.len(), true);
        let Some(Wanted { block, assembly: Some(assembly), .. }) = wanted else { return };
        let parked: usize = assembly.parked.iter().map(|(.., bytes)| bytes.len()).sum();
        if (assembly.have | assembly.unchecked).contains(index)
            || parked + bytes.len() > MAX_BUNDLE_BYTES
        {
            return;
        }
        assembly.unchecked.insert(index);
        assembly.bytes += bytes.len();
        match assembly.all {
            Some(_) => out.job(Job::CheckSlice { from, block: block.clone(), index, form, bytes }),
            None => assembly.parked.push((from, index, form, bytes)),
        }
    }

    /// A peer won't serve the `whole` bundle, or else its slices. A late refusal of slices must not
    /// end a request for the bundle, since the first one is what prompts that.
    pub fn on_refusal(&mut self, from: PeerId, block: BlockId, whole: bool) {
        let Some(wanted) = self.row(block) else { return };
        let refused =
            wanted.requests.extract_if(.., |it| it.to == from && it.pieces.bundle == whole);
        let count: usize = refused.map(|request| request.pieces.len()).sum();
        let Some(supplier) = self.suppliers.get_mut(&from).filter(|_| count > 0) else { return };
        supplier.expect_strays(count.max(QUEUED_SLICES));
        supplier.on_refusal(block, whole);
        if supplier.kind == Kind::Source {
            self.events.push_back(DownloadEvent::Useless(from));
        }
    }

    pub fn on_checked(
        &mut self,
        out: &mut Outbox,
        (from, block, piece): (PeerId, BlockId, Piece),
        verdict: Verdict,
    ) {
        let all = match verdict {
            Verdict::Good { slices } => Some(SliceSet::first(slices.into())),
            Verdict::Bad | Verdict::Unusable => None,
        };
        if verdict == Verdict::Bad {
            self.events.push_back(DownloadEvent::Lied(from, block));
        }
        let have = match piece {
            Piece::Bundle => {
                let wanted = self.row(block).into_iter();
                wanted.for_each(|it| it.bundles_in_check = it.bundles_in_check.saturating_sub(1));
                all
            }
            Piece::Outline => self.on_outline_checked(out, block, all),
            Piece::Slice(index, form) => self.on_slice_checked(block, index, form, verdict),
        };
        let Some((all, have)) = all.zip(have) else { return };
        self.on_progress(out.now, Some(block.height));
        if self.row(block).is_some()
            && let Some(wanted) = self.wanted.get_mut(&block.height)
        {
            let come = if have == all { Pieces::ALL } else { piece.into() };
            wanted.cancel(come, true, &mut self.suppliers, out);
            if have == all {
                self.wanted.remove(&block.height);
            }
        }
        self.events.push_back(DownloadEvent::Gained { block, all, have });
    }

    /// A good piece of the block at this height has come, or else a part of a run that is not checked yet.
    pub(super) fn on_progress(&mut self, now: Duration, height: Option<u32>) {
        // All but the next block count as progress only for a while, since a liar that keeps changing
        // its tip can have them fetched again for ever.
        self.awaited.take_if(|(awaited, _)| Some(*awaited) == height);
        if self.awaited.is_none_or(|(_, since)| now < since + STARVED_AFTER) {
            self.starved_since = None;
        }
    }

    /// Returns the slices that are here, if the outline is good and still of use.
    fn on_outline_checked(
        &mut self,
        out: &mut Outbox,
        id: BlockId,
        all: Option<SliceSet>,
    ) -> Option<SliceSet> {
        let Some(Wanted { block, assembly: Some(assembly), requests, .. }) = self.row(id) else {
            self.events.push_back(DownloadEvent::Unwanted(id));
            return None;
        };
        assembly.outlines_in_check = assembly.outlines_in_check.saturating_sub(1);
        let all = *assembly.all.insert(all?);
        for (from, index, form, bytes) in std::mem::take(&mut assembly.parked) {
            out.job(Job::CheckSlice { from, block: block.clone(), index, form, bytes });
        }
        requests.iter_mut().for_each(|it| it.pieces.slices = it.pieces.slices & all);
        requests.retain(|request| !request.pieces.is_empty());
        Some(assembly.have)
    }

    /// Returns the slices that are here, if this one was awaited.
    fn on_slice_checked(
        &mut self,
        block: BlockId,
        index: u8,
        form: Form,
        verdict: Verdict,
    ) -> Option<SliceSet> {
        let assembly = self.row(block)?.assembly.as_mut();
        let assembly = assembly.filter(|it| it.all.is_some() && it.unchecked.contains(index))?;
        assembly.unchecked.remove(index);
        match verdict {
            Verdict::Good { .. } => assembly.have.insert(index),
            Verdict::Unusable if form == Form::Thin => assembly.plain_only.insert(index),
            // The worker has dropped the outline, and the slices with it.
            Verdict::Unusable => **assembly = Default::default(),
            Verdict::Bad => {}
        }
        Some(assembly.have)
    }
}
