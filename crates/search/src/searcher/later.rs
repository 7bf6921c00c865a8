//! The search of the blocks since the genesis, and whom its figures and signing wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_index::{Name, Root};
use kestrel_poll::Presence;

use super::Searcher;
use super::cover::{Fold, peaks};
use super::job::Job;
use super::turn::Turn;
use crate::limits::{GRACE_BLOCKS_PER_SECOND, PROOF_TIME, SEARCH_GRACE, SHORT_GAP_BLOCKS};
use crate::searched::Side;
use crate::{Provider, ProviderKey, Witnesses};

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
        let last = if turn.is_ready { turn.goal() + 1 } else { u32::MAX - 1 };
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
        });
        let waits = self.run_jobs(jobs, turn, |_, _| {});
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
            witnesses.extend(
                signer.say(provider, turn, &mut self.alarms).map(|say| (provider.key, say)),
            );
        }
        self.conclude(&witnesses, turn);
        if turn.is_ready {
            self.close_short_gaps(&witnesses, turn);
            self.fold(floor, turn);
        }
        self.doubt(&witnesses, turn);
    }

    /// Fetches the tables of the blocks that will replace the ledger's, while the ledger is on its way there.
    fn anticipate_fork(&mut self, turn: &Turn) {
        let allowed = turn.providers().filter(|it| self.signers[&it.key].rests_until() <= turn.now);
        let newest = allowed.filter_map(|provider| provider.roots.first().copied());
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
        let first = self.signers[&key].first_block(provider, turn.now, &mut self.alarms);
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
        progress.pruned(key, first.min(tip));
        let cursor = progress.cursor(&key);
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
            // The wallet has read the blocks for which it would be awaited.
            let is_passed_over = turn.cursor(&it.key) < turn.progress().whole()
                && say.is_some_and(|&say| turn.progress().allowed_by(&it.key, say) >= turn.goal());
            let is_spent = track.has_failed() || it.is_exhausted(turn.wallet);
            let is_excused = say.is_none() && track.is_excused(it);
            let is_left_out =
                is_passed_over || is_excused || turn.progress().is_revisiting(&it.key);
            !(is_spent || is_left_out) && (it.presence != Presence::Lapsed || is_any_pruned)
        });
        let before = turn.progress().front();
        let extra = (lead.saturating_sub(before) / GRACE_BLOCKS_PER_SECOND).into();
        let grace = SEARCH_GRACE + Duration::from_secs(extra);
        let is_overdue = self.lead.is_some_and(|(_, since)| since + grace <= turn.now);
        let overdue = if is_overdue { u32::MAX } else { 0 };
        let (all, blamed) = (keys(turn, |_| true), keys(turn, |it| it.is_blamed));
        let lead = turn.wallet.conclude_with(&all, &blamed, &awaited, overdue, witnesses);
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
            self.preferences.unopened.clear();
            self.preferences.are_providers_swamped = false;
        }
    }

    fn close_short_gaps(&mut self, witnesses: &Witnesses, turn: &mut Turn) {
        let allowed = |key| witnesses.get(key).map(|&say| turn.progress().allowed_by(key, say));
        let (tip, mut first) = (turn.tip(), u32::MAX);
        for provider in turn.providers() {
            let is_excused = self.signers[&provider.key].later.is_excused(provider);
            let reach = allowed(&provider.key).filter(|_| turn.is_wanted && !is_excused);
            let reach = reach.filter(|&reach| {
                (1..=SHORT_GAP_BLOCKS).contains(&tip.saturating_sub(reach))
                    && !turn.progress().lacks_next(&provider.key)
            });
            let signer = self.signers.entry(provider.key).or_default();
            let Some((since, reach)) = signer.holding.note(reach.is_some(), turn).zip(reach) else {
                continue;
            };
            let ahead = witnesses.keys().filter(|key| turn.cursor(key) > reach).count();
            let patience = self.short_gap.patience(
                provider,
                &(reach + 1..=tip),
                2 * ahead >= witnesses.len(),
                turn,
            );
            self.alarms.push(since + patience);
            if turn.now >= since + patience {
                first = first.min(reach + 1);
            }
        }
        self.has_moved |= self.short_gap.read(first..=tip, &mut self.fetcher, turn);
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

    /// Names the providers that are heard, and have held the figures back for some time.
    fn doubt(&mut self, witnesses: &Witnesses, turn: &Turn) {
        let lead = turn.providers().map(|it| turn.cursor(&it.key)).max().unwrap_or(0);
        let has_older = turn.wallet.older().is_some_and(|(_, found)| !found.searched.is_empty());
        self.doubted.clear();
        for provider @ Provider { key, .. } in turn.providers().filter(|it| it.heard_at.is_some()) {
            let signer = self.signers.entry(*key).or_default();
            let trails = turn.cursor(key) < lead || signer.later.has_failed();
            let later = signer.behind_since(provider, turn);
            let allowed = witnesses.get(key).map(|&say| turn.progress().allowed_by(key, say));
            let later = later.filter(|_| trails && allowed.is_some_and(|it| it < turn.tip()));
            let is_awaited = turn.is_ready && turn.progress().awaited_for_older.contains(key);
            let older =
                signer.older.wait.filter(|wait| is_awaited && (wait.has_failed || has_older));
            // The whole fleet sees a fault begin at a new block, and monitors have nothing to say of it yet.
            let is_short =
                allowed.is_some_and(|it| turn.tip() <= it.saturating_add(SHORT_GAP_BLOCKS));
            let is_new = |since| is_short && since > turn.situation.online_since + PROOF_TIME;
            let later = later.map(|since| if is_new(since) { since + PROOF_TIME } else { since });
            let since = later.into_iter().chain(older.map(|wait| wait.since)).min();
            let due = since.map(|since| since + SEARCH_GRACE);
            self.alarms.extend(due);
            self.doubted.extend(due.filter(|&due| due <= turn.now).map(|_| *key));
        }
    }
}
