//! The providers together: who is current, who is blamed, and which block most have reached.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::choice::Choice;
use super::growth::Growth;
use super::watch::Watch;
use crate::limits::{FIRST_BLAME, LONGEST_BLAME, PAROLE, SILENCE, UNPROVEN_AFTER};
use crate::outbox::Outbox;
use crate::sync::tree::Tree;
use crate::timing::Alarm;
use crate::{Blame, Event, Evidence, ProviderId, ProviderReport, Standing};

pub(crate) struct Roster {
    watches: Vec<Watch>,
    pub growth: Growth,
    /// When a long run of headers last moved on. Until it ends, an unknown block is no one's fault.
    headers_came_at: Duration,
}

impl Index<ProviderId> for Roster {
    type Output = Watch;
    fn index(&self, provider: ProviderId) -> &Watch {
        &self.watches[usize::from(provider)]
    }
}

impl IndexMut<ProviderId> for Roster {
    fn index_mut(&mut self, provider: ProviderId) -> &mut Watch {
        &mut self.watches[usize::from(provider)]
    }
}

impl Roster {
    pub fn new(out: &Outbox, size: usize, kept: Vec<Blame>) -> Self {
        let mut watches: Vec<Watch> = (0..size).map(|_| Watch::new()).collect();
        for blame in kept {
            let Some(watch) = watches.get_mut(usize::from(blame.provider)) else { continue };
            let left = Duration::from_secs(blame.until_unix).saturating_sub(out.unix);
            watch.blamed = (!left.is_zero()).then(|| (out.now, out.now + left.min(LONGEST_BLAME)));
            watch.blame = Some(Box::new(blame));
        }
        Self { watches, growth: Growth::default(), headers_came_at: Duration::ZERO }
    }

    pub fn len(&self) -> usize {
        self.watches.len()
    }

    pub fn ids(&self) -> std::ops::Range<ProviderId> {
        0..self.watches.len() as ProviderId
    }

    pub fn iter(&self) -> impl Iterator<Item = (ProviderId, &Watch)> {
        self.ids().zip(&self.watches)
    }

    pub fn tips(&self) -> impl Iterator<Item = &Chain> {
        self.watches.iter().filter_map(|watch| watch.tip.as_ref())
    }

    /// The tips of the providers whose word counts at all.
    pub fn credible_tips(&self, now: Duration) -> impl Iterator<Item = &Chain> {
        let credible = self.watches.iter().filter(move |w| w.is_heard(now) && w.blamed.is_none());
        credible.filter_map(|watch| watch.tip.as_ref())
    }

    pub fn current(&self) -> impl Iterator<Item = &Watch> + Clone {
        // If only late providers are left, they set the pace.
        let any = self.watches.iter().any(|watch| watch.standing == Standing::Current);
        let counted = if any { Standing::Current } else { Standing::Late };
        self.watches.iter().filter(move |watch| watch.standing == counted)
    }

    /// When the newest statement of a current provider was signed.
    pub fn last_heard(&self) -> Option<Duration> {
        self.current().filter_map(|watch| watch.heard).max()
    }

    /// The current providers, less those that the others have outlasted.
    fn voters(&self) -> impl Iterator<Item = &Watch> + Clone {
        let last_heard = self.last_heard();
        self.current().filter(move |watch| !watch.is_outlasted(last_heard))
    }

    /// The providers that have lost their say only because nothing came from them.
    pub fn absent(&self) -> Vec<ProviderId> {
        let last_heard = self.last_heard();
        let is_absent = |watch: &Watch| match watch.standing {
            Standing::Silent => true,
            Standing::Current | Standing::Late => watch.is_outlasted(last_heard),
            Standing::Unproven => self.may_be_cut_off_from(watch),
            Standing::Behind | Standing::Blamed => false,
        };
        self.iter().filter(|(_, watch)| is_absent(watch)).map(|(provider, _)| provider).collect()
    }

    /// Whether its header is missing, and no other provider has been heard since that was due.
    fn may_be_cut_off_from(&self, watch: &Watch) -> bool {
        watch.standing == Standing::Unproven
            && watch.unresolved_since.map(|since| since + UNPROVEN_AFTER) > self.last_heard()
    }

    /// False while an absence may be this node's own, and nobody has been heard since `asked_at`.
    pub fn rules_out_own_outage(&self, asked_at: Duration) -> bool {
        !self.watches.iter().any(|watch| self.may_be_cut_off_from(watch))
            || self.last_heard() >= Some(asked_at)
    }

    pub fn on_wake(&mut self) {
        self.watches.iter_mut().for_each(Watch::on_wake);
    }

    /// Zero if no provider's clock is anchored.
    pub fn median_clock(&self, now: Duration) -> Duration {
        let mut clocks: Vec<_> = self.watches.iter().filter_map(|watch| watch.clock(now)).collect();
        clocks.sort_unstable();
        clocks.get(clocks.len() / 2).copied().unwrap_or_default()
    }

    pub fn headers_are_coming(&mut self, now: Duration) {
        self.headers_came_at = now;
    }

    pub fn failed_to_prove(&mut self, provider: ProviderId, block: BlockId) {
        let watch = &mut self[provider];
        watch.failed_to_prove |= watch.latest.as_ref().is_some_and(|s| s.claim.block == block);
    }

    /// Looks up the headers of newly signed blocks. Returns the providers for which it found one.
    pub fn resolve(&mut self, tree: &Tree) -> Vec<ProviderId> {
        let mut resolved = Vec::new();
        for (provider, watch) in self.ids().zip(&mut self.watches) {
            let Some(latest) = watch.latest.as_ref().filter(|_| watch.unresolved_since.is_some())
            else {
                continue;
            };
            if let Some(tip) = tree.find(latest.claim.block) {
                if watch.tip.replace(tip.clone()).is_some_and(|old| old.work() < tip.work()) {
                    watch.was_prompt();
                }
                (watch.unresolved_since, watch.failed_to_prove) = (None, false);
                resolved.push(provider);
            } else if latest.claim.block.height <= tree.heaviest().root_height() {
                // Too old to look up, and too old to matter.
                watch.failed_to_prove = true;
            }
        }
        resolved
    }

    /// The headers in memory were dropped, so every signed block must be looked up again.
    pub fn unresolve(&mut self, now: Duration) {
        for watch in self.watches.iter_mut().filter(|watch| watch.latest.is_some()) {
            (watch.tip, watch.unresolved_since) = (None, Some(now));
        }
    }

    /// Whether a provider has signed a block whose header may still come.
    pub fn awaits_headers(&self, now: Duration) -> bool {
        let owing = |watch: &&Watch| watch.is_heard(now) && watch.unresolved_since.is_some();
        self.watches.iter().filter(owing).any(|watch| now < self.unproven_at(watch))
    }

    /// Since when a header that was named at `since` has been overdue.
    pub fn owes_header(&self, since: Duration) -> Duration {
        since.max(self.headers_came_at)
    }

    fn unproven_at(&self, watch: &Watch) -> Duration {
        match watch.unresolved_since {
            Some(_) if watch.failed_to_prove => Duration::ZERO,
            Some(since) => self.owes_header(since) + UNPROVEN_AFTER,
            None => Duration::MAX,
        }
    }

    /// Does nothing to a provider that is blamed already.
    pub fn blame(&mut self, out: &mut Outbox, provider: ProviderId, evidence: Evidence) {
        let watch = &mut self[provider];
        if watch.blamed.is_some() {
            return;
        }
        let count = watch.blame.as_ref().map_or(1, |earlier| earlier.count.saturating_add(1));
        let term = (FIRST_BLAME * (1 << (count - 1).min(12))).min(LONGEST_BLAME);
        let blame = Blame { provider, evidence, count, until_unix: (out.unix + term).as_secs() };
        watch.blame = Some(Box::new(blame.clone()));
        (watch.blamed, watch.standing) = (Some((out.now, out.now + term)), Standing::Blamed);
        out.event(Event::Blamed(Box::new(blame)));
    }

    fn lapses_at(&self, watch: &Watch) -> Option<Duration> {
        let (since, until) = watch.blamed?;
        let is_needed = self.current().all(Watch::is_replaying);
        Some(if is_needed { until.min(since + PAROLE) } else { until })
    }

    /// Lifts blame that has run its term. Returns whose, and when it began.
    pub fn lapse(&mut self, now: Duration) -> Vec<(ProviderId, Duration)> {
        let due =
            self.iter().filter(|(_, watch)| self.lapses_at(watch).is_some_and(|at| at <= now));
        let due: Vec<ProviderId> = due.map(|(provider, _)| provider).collect();
        due.into_iter().filter_map(|id| Some((id, self[id].blamed.take()?.0))).collect()
    }

    /// Sets every provider's standing.
    pub fn assess(&mut self, now: Duration, alarm: &mut Alarm, choice: &Choice, applied: &Chain) {
        let target = &choice.target;
        let reached = |chain: &Chain| target.fork_point(chain).map(Chain::height);
        let signed = self.credible_tips(now).filter_map(reached).max();
        let reference = signed.min(reached(applied)).and_then(|height| target.ancestor(height));
        for provider in self.ids() {
            let unproven_at = self.unproven_at(&self[provider]);
            let watch = &mut self.watches[usize::from(provider)];
            watch.standing = if watch.blamed.is_some() {
                Standing::Blamed
            } else if watch.heard.is_none_or(|heard| alarm.reached(now, heard + SILENCE)) {
                Standing::Silent
            } else if alarm.reached(now, unproven_at) {
                Standing::Unproven
            } else {
                let dissenting = choice.dissenting.contains(&provider);
                watch.pace(now, alarm, choice, &self.growth, reference, dissenting)
            };
        }
        self.watches.iter().filter_map(|watch| self.lapses_at(watch)).for_each(|at| alarm.set(at));
    }

    /// The highest block of `target` that most voters have reached, and most of those
    /// heard lately too. Otherwise old votes could win as the others fell silent one by one.
    pub fn reached_by_most<'a>(&self, target: &'a Chain, now: Duration) -> Option<&'a Chain> {
        let voters = self.voters();
        let median = |counted: &dyn Fn(&&Watch) -> bool| {
            let forks =
                voters.clone().filter(counted).map(|it| target.fork_point(it.tip.as_ref()?));
            let mut forks: Vec<Option<&Chain>> = forks.collect();
            forks.sort_unstable_by_key(|fork| std::cmp::Reverse(fork.map(Chain::height)));
            forks.get(forks.len() / 2).copied()
        };
        let all = median(&|_| true)??;
        if voters.clone().all(|watch| watch.is_fresh(now)) {
            return Some(all);
        }
        let fresh = median(&|watch| watch.is_fresh(now)).unwrap_or(Some(all))?;
        Some(std::cmp::min_by_key(all, fresh, |block| block.height()))
    }

    /// By how many the providers that have reached that block outnumber the other voters.
    pub fn margin(&self, target: &Chain, now: Duration) -> usize {
        let Some(block) = self.reached_by_most(target, now) else { return 0 };
        let voters = self.voters();
        let has_it =
            |watch: &&Watch| watch.tip.as_ref().is_some_and(|tip| tip.contains(block.id()));
        (2 * voters.clone().filter(has_it).count()).saturating_sub(voters.count())
    }

    pub fn report(&self, now: Duration, target: &Chain) -> Vec<ProviderReport> {
        let report = |(provider, watch): (ProviderId, &Watch)| ProviderReport {
            provider,
            standing: watch.standing,
            tip: watch.latest.as_ref().map(|latest| latest.claim.block),
            replaying: watch.is_replaying(),
            fork_height: watch
                .tip
                .as_ref()
                .and_then(|tip| target.fork_point(tip))
                .map(Chain::height),
            heard_ms_ago: watch.heard.map(|heard| (now - heard).as_millis() as u64),
            dissents: watch.dissents().collect(),
            overruled: watch.overruled.is_some(),
            blame: watch.blame.as_deref().cloned(),
        };
        self.iter().map(report).collect()
    }
}
