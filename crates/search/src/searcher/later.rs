//! The search of the blocks since the genesis, and whom its figures and signing wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_index::{Name, Root};
use kestrel_poll::Presence;

use super::Searcher;
use super::cover::{Fold, peaks};
use super::job::{Job, Word};
use super::turn::Turn;
use crate::limits::{GRACE_BLOCKS_PER_SECOND, PROOF_TIME, SEARCH_GRACE, SHORT_GAP_BLOCKS};
use crate::searched::Side;
use crate::{Muster, Provider, ProviderKey, Witnesses};

fn keys(turn: &Turn, pick: impl Fn(&Provider) -> bool) -> Vec<ProviderKey> {
    turn.providers().filter(|it| pick(it)).map(|it| it.key).collect()
}

impl Searcher {
    pub(super) fn search_later(&mut self, turn: &mut Turn) {
        if turn.is_ready {
            turn.providers().for_each(|provider| self.place(provider, turn));
        }
        self.preferences.is_following = self.current_at >= Some(turn.situation.online_since)
            && !turn.progress().is_looking_back()
            && !turn.situation.is_metered;
        // Until the ledger is there, headers may still be coming. A root may also come just before its header.
        let last = turn.goal() + if turn.is_ready { 1 } else { SHORT_GAP_BLOCKS };
        let floor = turn.progress().floor(turn.ledger.genesis_height());
        let jobs = self.jobs(turn.providers(), turn, |provider, root| {
            let (next, is_pruned) =
                (turn.cursor(&provider.key) + 1, turn.progress().lacks_next(&provider.key));
            // The tables of a provider that is still indexing change as its root reaches lower.
            (next <= root.block.height.min(last) && root.first <= next && !is_pruned)
                .then_some(next)
        });
        let jobs = jobs.into_iter().map(|((root, first), signers)| Job {
            root,
            side: Side::Later,
            heights: first..=last,
            lowest: floor + 1,
            signers,
            word: Word::Signers,
        });
        let waits = self.run_jobs(jobs, turn, |_, _| {});
        self.verify_later(floor + 1, turn);
        self.anticipate_fork(turn);
        for provider in turn.providers() {
            let is_done = turn.cursor(&provider.key) >= turn.goal()
                || turn.progress().lacks_next(&provider.key);
            let track = &mut self.signers.entry(provider.key).or_default().later;
            self.alarms.extend(track.note(
                is_done,
                waits.get(&provider.key).copied(),
                provider,
                turn,
            ));
        }
        let mut witnesses = Witnesses::new();
        for provider in turn.providers() {
            let signer = self.signers.entry(provider.key).or_default();
            let before = (signer.later.has_defaulted, signer.later.is_overtaken);
            let is_doubted = self.doubted.contains(&provider.key);
            let say = signer.say(provider, is_doubted, turn, &mut self.alarms);
            witnesses.extend(say.map(|say| (provider.key, say)));
            self.has_moved |= (signer.later.has_defaulted, signer.later.is_overtaken) != before;
        }
        let overdue = keys(turn, |it| self.signers[&it.key].is_overdue(it));
        turn.wallet.progress_mut().trust.overdue = overdue.into_iter().collect();
        self.conclude(&witnesses, turn);
        for provider in turn.providers() {
            let allowed = turn.allowed_by(&provider.key, &witnesses);
            let holding = &mut self.signers.entry(provider.key).or_default().holding;
            let may_begin = turn.is_ready || holding.get().is_some();
            let since = holding.note(may_begin && turn.is_wanted && allowed < turn.tip(), turn);
            let unheard = since.filter(|_| provider.heard_at.is_none());
            self.alarms.extend(unheard.map(|since| since + SEARCH_GRACE));
        }
        if turn.is_ready {
            self.read_gaps(&witnesses, turn);
            self.fold(floor, turn);
        }
        self.doubt(turn);
    }

    /// Fetches the tables of the blocks that will replace the ledger's, while the ledger is on its way there.
    fn anticipate_fork(&mut self, turn: &Turn) {
        let newest = turn.providers().filter_map(|provider| provider.roots.first().copied());
        let is_ahead = |root: &Root| root.block.height == turn.goal() && turn.goal() > turn.tip();
        for root in BTreeSet::from_iter(newest.filter(is_ahead)) {
            let objects = &mut self.fetcher.objects;
            let links = peaks(root, objects, turn.now).unwrap_or_default().into_iter().rev();
            let blocks = links.take_while(|link| link.range.is_block());
            let new = blocks.take_while(|it| turn.ledger.contains(it.last_block()) != Some(true));
            for link in new.filter(|link| link.range.last() <= turn.tip()) {
                _ = objects.get(link.name(), root, turn.now);
            }
        }
    }

    /// Moves a provider by what needs no table: the blocks that it lacks or has regained, and those read whole.
    fn place(&mut self, provider: &Provider, turn: &mut Turn) {
        let key = provider.key;
        let first = self.signers[&key].first_block(turn.now, &mut self.alarms);
        let (tip, progress) = (turn.tip(), turn.wallet.progress_mut());
        // A rescan would only leave the same gap, unless the provider has come as far as its end.
        let has_lacked = |lacked| {
            let last = progress.lost_below().map_or(lacked, |below| below - 1);
            let root = provider.roots.first().filter(|_| first <= lacked);
            root.is_some_and(|root| root.first <= lacked && last <= root.block.height)
        };
        if progress.lacked(&key).is_some_and(has_lacked) {
            progress.regained(key);
        }
        let cursor = progress.cursor(&key);
        // One that is building its index goes on with what it has, once the monitors' root has covered the rest.
        let verified =
            progress.verified.beyond(cursor).filter(|_| self.signers[&key].later.has_defaulted);
        let own = self.signers[&key].indexed_from.get(turn.now);
        let own = if verified.is_some_and(|last| own <= last + 1) { own } else { 0 };
        progress.pruned(key, first.max(own).min(tip));
        if let Some(read) = (cursor + 1..).take_while(|it| progress.read_whole.contains(it)).last()
        {
            turn.wallet.passed(key, read);
        }
        // If the provider has closed a gap, the others search for what it has turned up.
        let (cursor, front) = (turn.cursor(&key), turn.progress().front());
        if cursor >= front.min(provider.stuck_at.unwrap_or(u32::MAX))
            && let Some(height) = turn.wallet.progress_mut().revisited(&key)
        {
            turn.wallet.rescan(height);
            turn.wallet.progress_mut().passed(key, cursor);
            turn.watch_anew();
        }
    }

    fn conclude(&mut self, witnesses: &Witnesses, turn: &mut Turn) {
        // A payment exposes those who passed it as soon as it is proven, before its table is complete.
        let genesis = turn.ledger.genesis_height();
        if let Some(height) =
            self.fetcher.pool.first_new_payment(genesis, turn.wallet).filter(|_| turn.is_ready)
        {
            turn.wallet.progress_mut().found_payment(height);
        }
        // A provider that has lapsed may still be the only one with the older blocks.
        let is_any_pruned = turn.providers().any(|it| turn.progress().lacks_next(&it.key));
        let lead = turn.providers().map(|it| turn.cursor(&it.key)).max().unwrap_or(0);
        for provider in turn.providers() {
            let is_held = is_any_pruned || turn.cursor(&provider.key) < lead;
            if self.signers.entry(provider.key).or_default().dawdles(
                is_held,
                turn,
                &mut self.alarms,
            ) {
                turn.wallet.progress_mut().dawdled(provider.key);
            }
        }
        let awaited = keys(turn, |it| {
            let (track, say) = (&self.signers[&it.key].later, witnesses.get(&it.key));
            // The wallet has what it would be awaited for, from whole blocks or the monitors' root.
            let is_passed_over = turn.cursor(&it.key) < turn.progress().whole()
                && say.is_some_and(|&say| turn.progress().allowed_by(&it.key, say) >= turn.goal());
            let is_spent = track.has_failed() || it.is_exhausted(turn.wallet);
            let is_left_out =
                is_passed_over || track.is_excused(it) || turn.progress().is_revisiting(&it.key);
            !(is_spent || is_left_out) && (it.presence != Presence::Lapsed || is_any_pruned)
        });
        let before = turn.progress().front();
        let extra = (lead.saturating_sub(before) / GRACE_BLOCKS_PER_SECOND).into();
        let grace = SEARCH_GRACE + Duration::from_secs(extra);
        let is_overdue = self.lead.is_some_and(|(_, since)| since + grace <= turn.now);
        let overdue = if is_overdue { u32::MAX } else { 0 };
        let (all, blamed) = (keys(turn, |_| true), keys(turn, |it| it.is_blamed));
        let muster =
            Muster { providers: &all, blamed: &blamed, awaited: &awaited, overdue, witnesses };
        let lead = turn.wallet.conclude_with(&muster);
        turn.watch_anew();
        let front = turn.progress().front();
        let earlier = self.lead.filter(|&(height, _)| height > front);
        self.lead = lead.map(|height| earlier.unwrap_or((height, turn.now)));
        self.alarms.extend(self.lead.map(|(_, since)| since + grace));
        if turn.is_ready && front >= turn.tip() {
            self.current_at = Some(turn.now);
            self.last_round = if front > before { turn.now } else { self.last_round };
        }
        if self.signers.values().all(|it| it.older.wait.is_none() && it.later.wait.is_none()) {
            self.preferences.are_providers_swamped = false;
        }
    }

    /// Keeps the searched links about as few as the peaks of the root that most providers have signed.
    fn fold(&mut self, floor: u32, turn: &mut Turn) {
        let mut signers = BTreeMap::<_, usize>::new();
        for provider in turn.providers() {
            let searched = provider.roots.first().filter(|root| {
                root.block.height <= turn.cursor(&provider.key)
                    && turn.ledger.contains(root.block) == Some(true)
            });
            searched.into_iter().for_each(|root| *signers.entry(*root).or_default() += 1);
        }
        let commonest = signers.into_iter().max_by_key(|(root, count)| (*count, root.block.height));
        let (objects, now) = (&mut self.fetcher.objects, turn.now);
        if let Some((root, _)) = commonest
            && objects.has(&Name::Peaks(root))
            && let Ok(peaks) = peaks(root, objects, now)
        {
            let progress = turn.wallet.progress_mut();
            let (searched, read_whole) = (&mut progress.links, &progress.read_whole);
            let mut fold = Fold { root, floor, searched, read_whole, objects, now };
            for peak in peaks {
                if fold.visit(peak) {
                    fold.searched.forget_within(Side::Later, peak.range);
                }
            }
        }
    }

    /// Names the providers that have held the figures back for some time, and are heard or no longer awaited.
    fn doubt(&mut self, turn: &Turn) {
        let lead = turn.providers().map(|it| turn.cursor(&it.key)).max().unwrap_or(0);
        let has_older = turn.wallet.older().is_some_and(|(_, found)| !found.searched.is_empty());
        let before = std::mem::take(&mut self.doubted);
        for Provider { key, .. } in turn.providers().filter(|it| it.heard_at.is_some()) {
            let signer = self.signers.entry(*key).or_default();
            let trails = turn.cursor(key) < lead || signer.later.has_failed();
            let later = signer.holding.get().filter(|_| trails);
            let is_awaited = turn.is_ready && turn.progress().awaited_for_older.contains(key);
            let older =
                signer.older.wait.filter(|wait| is_awaited && (wait.has_failed || has_older));
            // The whole fleet sees a fault begin at a new block, and monitors have nothing to say of it yet.
            let is_short = signer.later.is_near;
            let is_new = |since| is_short && since > turn.situation.online_since + PROOF_TIME;
            let later = later.map(|since| if is_new(since) { since + PROOF_TIME } else { since });
            let since = later.into_iter().chain(older.map(|wait| wait.since)).min();
            let due = since.map(|since| since + SEARCH_GRACE);
            self.alarms.extend(due);
            self.doubted.extend(due.filter(|&due| due <= turn.now).map(|_| *key));
        }
        let mut owing = turn.progress().owing_word();
        if let Some((_, found)) = turn.wallet.older()
            && !found.is_whole
            && turn.progress().awaited_for_older.is_empty()
        {
            owing.extend(keys(turn, |it| !it.is_blamed && !found.has_searched(&it.key)));
        }
        let since = self.unsure.note(turn.is_ready && turn.is_wanted && !owing.is_empty(), turn);
        let due = since.map(|since| since + SEARCH_GRACE);
        self.alarms.extend(due);
        if due.is_some_and(|due| due <= turn.now) {
            self.doubted =
                keys(turn, |it| owing.contains(&it.key) || self.doubted.contains(&it.key));
        }
        self.has_moved |= self.doubted.iter().any(|key| !before.contains(key));
    }
}
