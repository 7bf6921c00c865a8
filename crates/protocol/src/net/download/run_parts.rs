//! Asks for the parts of runs by the rule in `assign`, books the replies, and acts on the verdicts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::assign::race_margin;
use super::pieces::Pieces;
use super::wanted::{Request, coming};
use super::wanted_run::WantedRun;
use super::{DownloadEvent, Scheduler, View};
use crate::limits::{LEAST_GAIN, MAX_STRAYS, OPEN_PIECES, STOCKING_PARTS, UNCHECKED_RUN_BYTES};
use crate::net::history_item::HistoryItem;
use crate::outbox::Outbox;
use crate::{Edition, Form, Message, PeerId, RunId, RunVerdict, SliceSet};

impl Scheduler {
    /// The row that ends at this height, or else the one for the log.
    fn row_at<'a>(
        runs: &'a mut BTreeMap<u32, WantedRun>,
        stocking: &'a mut Option<Box<WantedRun>>,
        height: u32,
    ) -> Option<&'a mut WantedRun> {
        runs.get_mut(&height).or(stocking.as_deref_mut())
    }

    /// Counts what suppliers owe of one run.
    pub(super) fn forecast_run(&mut self, now: Duration, height: u32) {
        let Some(row) = Self::row_at(&mut self.runs, &mut self.stocking, height) else { return };
        for proven in [true, false] {
            let attempt = row.attempt_mut(proven);
            let bytes = attempt.editions.part_bytes().unwrap_or(0).max(self.part_bytes);
            for request in &mut attempt.requests {
                if let Some(supplier) = self.suppliers.get_mut(&request.to) {
                    request.enqueue(now, supplier, request.pieces.len(), bytes);
                }
            }
        }
    }

    /// Applies the rule to the run that ends at this height, quickest peer first. Returns whether
    /// anything was asked for.
    ///
    /// A run that is only stocked has a few parts under way, so that it cannot delay a new block.
    pub(super) fn assign_run(
        &mut self,
        out: &mut Outbox,
        height: u32,
        peers: &[PeerId],
        may_race: bool,
    ) -> bool {
        let row = Self::row_at(&mut self.runs, &mut self.stocking, height);
        let Some(row) = row.filter(|row| row.check.is_none() && row.logged.is_none()) else {
            return false;
        };
        let Some(proven) = row.favoured else { return false };
        if !row.attempt(proven).has_use_for_peers(may_race) {
            return false;
        }
        let (now, run, is_stocked) = (out.now, row.id(proven), row.lacking.is_empty());
        let bytes = row.attempt(proven).editions.part_bytes().unwrap_or(0).max(self.part_bytes);
        let owed: usize = self.suppliers.values().map(|it| it.backlog.bytes).sum();
        let own_queue = out.budget.time_for(owed.saturating_sub(bytes));
        let margin = race_margin(out, bytes);

        let mut offers: Vec<_> = (peers.iter().map(|id| (*id, &self.suppliers[id])))
            .filter(|(_, it)| it.offers(row, proven))
            .map(|(id, it)| (it.time_to_deliver(now, bytes), id))
            .collect();
        offers.sort_by_key(|(time, _)| *time);
        // Some nodes can reach only providers and dialable relays, and go first there if this one has a choice.
        let has_choice = self.suppliers.values().any(|it| it.is_punched && it.offers(row, proven));
        let attempt = row.attempt_mut(proven);
        let before = attempt.requests.len();
        for (time, id) in offers {
            let edition = attempt.editions.of(id);
            let rivals = attempt.requests.iter().filter(|it| attempt.editions.of(it.to) == edition);
            let missing = attempt.editions.missing(edition);
            let (coming, slack) = match may_race {
                true => coming(
                    rivals,
                    |it| it.is_excused(&self.suppliers),
                    id,
                    time.max(own_queue) * 2 + margin,
                ),
                false => (rivals.fold(Pieces::NONE, |all, it| all | it.pieces), Duration::MAX),
            };
            if slack < Duration::MAX {
                self.alarm.set(now + slack + LEAST_GAIN / 10);
            }
            let Some(supplier) = self.suppliers.get_mut(&id) else { continue };
            let room = supplier.room_within(self.room).div_ceil(bytes).min(match is_stocked {
                true => usize::from(attempt.requests.len() < STOCKING_PARTS),
                false => OPEN_PIECES - supplier.backlog.pieces,
            });
            let parts: SliceSet = (missing - coming.slices).iter().take(room).collect();
            if !parts.is_empty() {
                self.room = self.room.map(|room| room.saturating_sub(bytes * parts.len()));
                let since = self.behind_since.filter(|_| supplier.is_punched || !has_choice);
                out.send(id, Message::GetRun { run, parts, waited_ms: waited_ms(now, since) });
                attempt.requests.push(Request::pulled(
                    now,
                    (id, supplier),
                    parts.into(),
                    Form::Plain,
                    bytes,
                ));
            }
        }
        attempt.requests.len() > before
    }

    pub fn on_run_part(
        &mut self,
        out: &mut Outbox,
        from: PeerId,
        (run, index): (RunId, u8),
        place: (u8, u8),
        bytes: Bytes,
    ) {
        let (item, size) = (HistoryItem::Part(run, index), bytes.len());
        let is_asked = |it: &Request| it.to == from && it.pieces.slices.contains(index);
        let request = self.run_row(run.last).and_then(|row| {
            let request = row.attempt(run.proven).requests.iter().find(|it| is_asked(it))?;
            Some((request.pulled_at, request.due))
        });
        let Some(times) = request else { return self.on_stray(out, from, size) };
        let Some(chunks) = self.join_chunk(out, from, item, place, bytes) else { return };
        self.book_delivery(out, from, times, size, true);
        let Some(chunks) = self.finish_or_keep(from, item, place, chunks) else { return };
        let Some(&edition) = chunks[0].first_chunk() else {
            return self.events.push_back(DownloadEvent::Lied(from, run.last));
        };

        let mut suppliers = std::mem::take(&mut self.suppliers);
        let is_consistent = self.run_row(run.last).is_some_and(|row| {
            let attempt = row.attempt_mut(run.proven);
            attempt.requests.retain_mut(|request| {
                if is_asked(request) {
                    request.pieces.slices.remove(index);
                }
                !request.pieces.is_empty()
            });
            let is_consistent = attempt.editions.add(from, edition, index, chunks);
            let part = SliceSet::from_iter([index].into_iter().filter(|_| is_consistent));
            attempt.cancel(run, part, Some(edition), &mut suppliers, out);
            row.check_if_complete(out);
            is_consistent
        });
        self.suppliers = suppliers;
        if !is_consistent {
            self.events.push_back(DownloadEvent::Useless(from));
        }
        self.on_progress(out.now, None);
        self.bound_unchecked_bytes();
    }

    /// The last heights of the rows whose parts may be asked for. Rows are made before the length of runs is
    /// known, and a first one that is late must not let the others grow until they are dropped.
    pub(super) fn runs_within_memory(&self) -> impl Iterator<Item = u32> {
        self.runs.iter().scan(0, |held, (&last, row)| {
            let fits = *held <= UNCHECKED_RUN_BYTES / 2;
            *held += row.favoured.map_or(0, |proven| row.attempt(proven).editions.leading_bytes());
            fits.then_some(last)
        })
    }

    /// Liars could each fill memory with an edition of their own that they never complete.
    fn bound_unchecked_bytes(&mut self) {
        let rows = self.runs.values_mut().chain(self.stocking.as_deref_mut());
        let (mut total, mut largest) = (0, None::<(usize, usize, bool, Edition)>);
        let mut rows: Vec<&mut WantedRun> = rows.collect();
        for (place, row) in rows.iter().enumerate() {
            for proven in [true, false] {
                let editions = &row.attempt(proven).editions;
                // The ledger waits for this one, so it always stays.
                let kept = (place == 0 && row.favoured == Some(proven)).then(|| editions.leading());
                for (edition, bytes) in editions.sizes() {
                    total += bytes;
                    let candidate = (bytes, place, proven, edition);
                    largest = largest.max(Some(candidate).filter(|_| kept != Some(Some(edition))));
                }
            }
        }
        if let Some((_, place, proven, edition)) = largest.filter(|_| total > UNCHECKED_RUN_BYTES) {
            rows[place].attempt_mut(proven).editions.drop_edition(edition);
        }
    }

    /// The peer's offer was out of date, or it has no room. It is asked for no run until it offers again.
    /// But interim runs are replaced within minutes, so the refusal of one says nothing of the others.
    pub fn on_no_run(&mut self, view: &View, out: &mut Outbox, from: PeerId, run: RunId) {
        let Some(row) = self.run_row(run.last) else { return };
        let refused =
            row.attempt_mut(run.proven).requests.extract_if(.., |it| it.to == from).count();
        let Some(supplier) = self.suppliers.get_mut(&from).filter(|_| refused > 0) else { return };
        supplier.expect_strays(MAX_STRAYS);
        let had_offered = match run.extent().is_interim() {
            true => !std::mem::take(&mut Arc::make_mut(&mut supplier.runs).interim).is_empty(),
            false => !std::mem::take(&mut supplier.runs).is_empty(),
        };
        if had_offered {
            supplier.strikes.0 = supplier.strikes.0.saturating_add(1);
        }
        self.on_chain_changed(view, out);
    }

    pub fn on_run_checked(
        &mut self,
        out: &mut Outbox,
        run: RunId,
        edition: Option<Edition>,
        verdict: RunVerdict,
    ) {
        let is_awaited = |row: &&mut WantedRun| row.check.is_some_and(|it| it.edition == edition);
        let (mut liars, mut is_over, mut is_stocked) = (Vec::new(), false, false);
        let mut fetched = Vec::new();
        if let Some(row) = self.run_row(run.last).filter(is_awaited) {
            (row.check, is_stocked) = (None, row.lacking.is_empty());
            let editions = &mut row.attempt_mut(run.proven).editions;
            fetched.extend(edition.into_iter().flat_map(|edition| editions.parts(edition)));
            match (&verdict, edition) {
                (RunVerdict::BadParts(parts), Some(edition)) => {
                    liars = editions.drop_parts(edition, *parts);
                }
                (RunVerdict::Bad, Some(edition)) => liars = editions.drop_edition(edition),
                (RunVerdict::NeedsRest, Some(edition)) => editions.need_whole(edition),
                // A run that the node's own log has lost is fetched like any other.
                (RunVerdict::Unusable, None) => {}
                _ => is_over = true,
            }
            if !is_over {
                row.check_if_complete(out);
            }
        }
        self.events.extend(liars.into_iter().map(|id| DownloadEvent::Lied(id, run.last)));
        if is_over && is_stocked {
            self.stock(out, None);
            self.events.push_back(DownloadEvent::Stocked);
        } else if let Some(mut row) = is_over.then(|| self.runs.remove(&run.last.height)).flatten()
        {
            row.cancel(&mut self.suppliers, out);
        }
        let RunVerdict::Good { held } = verdict else { return };
        let bytes: usize = fetched.iter().flat_map(|(_, chunks)| chunks).map(Bytes::len).sum();
        if let Some(part_bytes) = bytes.checked_div(fetched.len()) {
            self.run_bytes = (self.run_bytes + bytes).div_ceil(2);
            self.part_bytes = (self.part_bytes + part_bytes).div_ceil(2);
        }
        if let Some(first) = held.first() {
            self.on_progress(out.now, Some(first.height));
            self.events.extend(edition.map(|_| DownloadEvent::Fetched { bytes }));
            self.events.push_back(DownloadEvent::GainedRun { run, blocks: held });
        }
    }
}

/// How long the node tells a host that it has been catching up.
pub(super) fn waited_ms(now: Duration, behind_since: Option<Duration>) -> u32 {
    (now - behind_since.unwrap_or(now)).as_millis().try_into().unwrap_or(u32::MAX)
}
