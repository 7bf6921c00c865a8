//! The providers together: who is current, who is blamed, and which block most have reached.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_poll::ProviderSet;

use super::choice::Choice;
use super::growth::Growth;
use super::known_tips::KnownTips;
use super::record::SignedTip;
use super::side::narrow;
use super::watch::Watch;
use crate::limits::{
    FIRST_BLAME, HEADERS_TIMEOUT, LONGEST_BLAME, MAX_LAG, OUT_OF_TOUCH, PAROLE, SILENCE,
};
use crate::sync::tree::{Tree, distance, lead};
use crate::timing::Alarm;
use crate::{Blame, ConflictRecord, Evidence, Now, ProviderId, Records, Rules, Standing};

pub(crate) struct Roster {
    watches: Vec<Watch>,
    /// As [`Rules::approved`].
    pub(super) approved: usize,
    pub(super) growth: Growth,
    /// The same for the heaviest header, which no dissent cuts.
    pub(super) headers: Growth,
    pub(super) known_tips: KnownTips,
    /// The work that most of the roster were last known to have reached. Only most of them can lower it.
    pub(super) majority_work: u128,
    /// A block's poll awaits their headers. Each may be a no, which a split would lose if the node waited for relays.
    pub owe_poll: ProviderSet,
    /// The same for a tip round, which asks only one signer of each block.
    pub owe_tip_round: ProviderSet,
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
    pub(super) fn new(now: Now, rules: &Rules, kept: Records, tip: Chain) -> Self {
        let mut watches: Vec<Watch> = rules.roster.iter().map(|_| Watch::new()).collect();
        for record in kept.conflicts.into_iter().chain(kept.votes.conflicts) {
            let Some(watch) = watches.get_mut(usize::from(record.provider)) else { continue };
            watch.bar.record = Some(Box::new(record));
        }
        for mut blame in kept.blame {
            let Some(watch) = watches.get_mut(usize::from(blame.provider)) else { continue };
            // The clock has been set back. A new term would begin again at every start.
            if blame.until_unix > (now.unix + LONGEST_BLAME).as_secs() {
                blame.until_unix = now.unix.as_secs();
            }
            let left = Duration::from_secs(blame.until_unix).saturating_sub(now.unix);
            watch.blamed = (!left.is_zero()).then(|| (now.elapsed, now.elapsed + left));
            watch.blame = Some(Box::new(blame));
        }
        for (provider, mut objections) in kept.votes.objections {
            objections.lost_by = objections.lost_by.min(Some(now.unix.as_secs()));
            let Some(watch) = watches.get_mut(usize::from(provider)) else { continue };
            watch.objections = Some(Box::new(objections));
        }
        for SignedTip { block, work, signers } in kept.votes.tips {
            for provider in signers {
                let Some(watch) = watches.get_mut(usize::from(provider)) else { continue };
                watch.kept_tip = Some(Box::new((block, work)));
            }
        }
        Self {
            watches,
            approved: rules.approved,
            growth: Growth::new(now.elapsed, tip.clone()),
            headers: Growth::new(now.elapsed, tip),
            known_tips: KnownTips::default(),
            majority_work: kept.votes.majority_work,
            owe_poll: ProviderSet::default(),
            owe_tip_round: ProviderSet::default(),
            headers_came_at: Duration::ZERO,
        }
    }

    /// Whether so many providers are most of the roster.
    pub fn is_majority(&self, count: usize) -> bool {
        2 * count > self.watches.len()
    }

    pub fn is_any_heard(&self, now: Duration) -> bool {
        self.watches.iter().any(|watch| watch.is_heard(now))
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

    /// The tips of the providers that are heard and not blamed.
    pub fn credible_tips(&self, now: Duration) -> impl Iterator<Item = &Chain> {
        let credible = self.watches.iter().filter(move |watch| watch.is_credible(now));
        credible.filter_map(|watch| watch.tip.as_ref())
    }

    /// The branches that those have proved, and that the node has put off as too far ahead of its time.
    pub(super) fn early_tips(&self, now: Duration) -> impl Iterator<Item = &Chain> {
        let credible = self.watches.iter().filter(move |watch| watch.is_credible(now));
        credible.filter_map(|watch| watch.early_tip.as_ref())
    }

    /// Whether most of the roster are credible, and have tips near `target`. One that is absent or owes a
    /// header may have left its last known tip, which can date from before a sleep or an outage.
    pub(super) fn most_are_near(&self, now: Duration, target: &Chain) -> bool {
        self.is_majority(self.near(now, target).count())
    }

    /// The latest time since which most of the roster have all signed such tips.
    pub(super) fn most_vouched(&self, now: Duration, target: &Chain) -> Option<Duration> {
        let mut times = Vec::from_iter(self.near(now, target).filter_map(Watch::vouched_at));
        times.sort_unstable();
        times.into_iter().nth_back(self.watches.len() / 2)
    }

    fn near(&self, now: Duration, target: &Chain) -> impl Iterator<Item = &Watch> {
        self.watches.iter().filter(move |watch| {
            watch.is_credible(now)
                && !watch.is_absent()
                && !watch.owes_header(now)
                && watch.tip.as_ref().is_some_and(|tip| distance(tip, target) <= MAX_LAG)
        })
    }

    /// How a provider's own tip keeps up with those that most of the credible others have proved.
    pub fn pace_of(&self, now: Duration, own: &Chain) -> Standing {
        let ahead = self.credible_tips(now).filter(|tip| lead(tip, own, MAX_LAG + 1) > MAX_LAG);
        let is_outrun = 2 * ahead.count() > self.credible_tips(now).count();
        if is_outrun { Standing::Behind } else { Standing::Current }
    }

    pub(super) fn those(&self, mut fits: impl FnMut(&Watch) -> bool) -> ProviderSet {
        self.iter().filter(|(_, watch)| fits(watch)).map(|(provider, _)| provider).collect()
    }

    /// The standing that counts as current. If only late providers are left, they set the pace.
    pub(super) fn pacemaker(&self) -> Standing {
        let any = self.watches.iter().any(|watch| watch.standing == Standing::Current);
        if any { Standing::Current } else { Standing::Late }
    }

    pub fn current(&self) -> impl Iterator<Item = &Watch> + Clone {
        let counted = self.pacemaker();
        self.watches.iter().filter(move |watch| watch.standing == counted)
    }

    /// When the newest statement of any provider was signed. The node was online then, or later.
    pub fn last_signed(&self) -> Option<Duration> {
        self.watches.iter().filter_map(|watch| watch.heard).max()
    }

    /// When the newest statement of a current provider was signed.
    pub fn last_heard(&self) -> Option<Duration> {
        self.current().filter_map(|watch| watch.heard).max()
    }

    /// The same among those whose tips the node has placed.
    pub fn last_vouched(&self) -> Option<Duration> {
        self.current().filter_map(Watch::vouched_at).max()
    }

    /// The providers that the vote counts as heard. One that has missed a poll since it signed is silent, and so is
    /// one whose tip stays unproven.
    pub(super) fn voting(&self, now: Duration, alarm: &mut Alarm) -> ProviderSet {
        self.those(|watch| {
            watch.heard.is_some_and(|heard| !alarm.reached(now, heard + OUT_OF_TOUCH))
                && !watch.is_absent()
                && !alarm.reached(now, self.unproven_at(watch))
        })
    }

    /// Those that have signed this block or one that builds on it, and are not blamed.
    pub(super) fn signers(&self, block: BlockId) -> ProviderSet {
        self.those(|it| it.blamed.is_none() && it.has_signed(block))
    }

    pub(super) fn review_majority_work(&mut self, now: Duration) {
        let settled = self.watches.iter().filter(|it| it.is_credible(now) && !it.owes_header(now));
        let mut works =
            Vec::from_iter(settled.filter_map(|it| Some(narrow(it.tip.as_ref()?.work()))));
        if self.is_majority(works.len()) {
            works.sort_unstable();
            let half = self.watches.len() / 2;
            self.majority_work =
                self.majority_work.clamp(works[works.len() - 1 - half], works[half]);
        }
    }

    /// A tip with less work than this is below most of the roster, or over 2 blocks below `heaviest`.
    pub fn least_current_work(&self, heaviest: &Chain) -> u128 {
        let lowest = heaviest.iter().take(MAX_LAG as usize + 1).last().unwrap_or(heaviest);
        narrow(lowest.work()).max(self.majority_work)
    }

    pub(super) fn on_wake(&mut self, keeps_anchors: bool) {
        self.watches.iter_mut().for_each(|watch| watch.on_wake(keeps_anchors));
    }

    /// Whether the clock of every provider in touch has leapt, so that it may be the node's which stood still.
    pub(super) fn have_all_leapt(&self, now: Duration, alarm: &mut Alarm) -> bool {
        let steady = self.watches.iter().filter(|watch| !watch.has_leapt(now));
        self.watches.iter().any(|watch| watch.has_leapt(now))
            && steady
                .filter_map(|watch| watch.heard)
                .all(|at| alarm.reached(now, at + OUT_OF_TOUCH))
    }

    /// The median clock of the providers that are heard, or zero. Any other's anchor may date from before a pause.
    pub fn median_clock(&self, now: Duration) -> Duration {
        let heard = self.watches.iter().filter(|watch| watch.is_heard(now));
        let mut clocks: Vec<_> = heard.filter_map(|watch| watch.clock(now)).collect();
        clocks.sort_unstable();
        clocks.get(clocks.len() / 2).copied().unwrap_or_default()
    }

    /// The height that over half of the credible providers say they have reached, with or without
    /// proof. Zero if there are none.
    pub fn median_height(&self, now: Duration) -> u32 {
        self.median_block(now).map_or(0, |block| block.height)
    }

    /// A block that one of them names at that height.
    pub fn median_block(&self, now: Duration) -> Option<BlockId> {
        let credible = self.watches.iter().filter(|watch| watch.is_credible(now));
        let claims = credible.filter_map(|watch| watch.latest.as_ref());
        let mut blocks: Vec<_> = claims.map(|it| it.claim.block).collect();
        blocks.sort_unstable_by_key(|block| block.height);
        blocks.get(blocks.len().saturating_sub(1) / 2).copied()
    }

    pub(super) fn headers_are_coming(&mut self, now: Duration) {
        self.headers_came_at = now;
    }

    /// Looks up the headers of newly signed blocks. Returns the providers for which it found one.
    pub(super) fn resolve(&mut self, tree: &Tree) -> Vec<ProviderId> {
        let mut resolved = Vec::new();
        for (provider, watch) in self.ids().zip(&mut self.watches) {
            let Some(latest) = watch.latest.as_ref().filter(|_| watch.unresolved_since.is_some())
            else {
                continue;
            };
            if tree.find(latest.claim.block).is_some_and(|tip| watch.place(tip)) {
                resolved.push(provider);
            }
        }
        resolved
    }

    /// The headers in memory were dropped, so every signed block must be looked up again.
    pub(super) fn unresolve(&mut self, now: Duration) {
        for watch in self.watches.iter_mut().filter(|watch| watch.latest.is_some()) {
            watch.kept_tip = watch.last_tip().map(Box::new);
            (watch.tip, watch.deep_fork, watch.unresolved_since) = (None, None, Some(now));
        }
    }

    /// Whether a provider has signed a block whose header may still come.
    pub fn awaits_headers(&self, now: Duration) -> bool {
        self.watches.iter().any(|watch| watch.owes_header(now) && now < self.unproven_at(watch))
    }

    /// Since when a header that was named at `since` has been overdue.
    pub fn owes_header(&self, since: Duration) -> Duration {
        since.max(self.headers_came_at)
    }

    fn unproven_at(&self, watch: &Watch) -> Duration {
        match watch.unresolved_since {
            Some(_) if watch.failed_to_prove => Duration::ZERO,
            Some(since) => self.owes_header(since) + HEADERS_TIMEOUT,
            None => Duration::MAX,
        }
    }

    /// Returns `None` for a provider that is blamed already.
    pub(super) fn blame(
        &mut self,
        now: Now,
        provider: ProviderId,
        evidence: Evidence,
    ) -> Option<Box<Blame>> {
        let watch = &mut self[provider];
        if watch.blamed.is_some() {
            return None;
        }
        let count = watch.blame.as_ref().map_or(1, |earlier| earlier.count.saturating_add(1));
        let term = (FIRST_BLAME * (1 << (count - 1).min(12))).min(LONGEST_BLAME);
        let until_unix = (now.unix + term).as_secs();
        watch.blame = Some(Box::new(Blame { provider, evidence, count, until_unix }));
        (watch.blamed, watch.standing) =
            (Some((now.elapsed, now.elapsed + term)), Standing::Blamed);
        watch.blame.clone()
    }

    /// The conflict records that have changed since the last call.
    pub(super) fn take_unsaved(&mut self) -> impl Iterator<Item = Box<ConflictRecord>> {
        self.watches.iter_mut().filter_map(|watch| watch.bar.take_unsaved())
    }

    fn lapses_at(&self, watch: &Watch) -> Option<Duration> {
        let (since, until) = watch.blamed?;
        let is_needed = self.current().all(Watch::is_replaying);
        Some(if is_needed { until.min(since + PAROLE) } else { until })
    }

    /// Lifts blame that has run its term. Returns whose, and when it began.
    pub(super) fn lapse(&mut self, now: Duration) -> Vec<(ProviderId, Duration)> {
        let due =
            self.iter().filter(|(_, watch)| self.lapses_at(watch).is_some_and(|at| at <= now));
        let due: Vec<ProviderId> = due.map(|(provider, _)| provider).collect();
        due.into_iter().filter_map(|id| Some((id, self[id].blamed.take()?.0))).collect()
    }

    /// Sets every provider's standing.
    pub(super) fn assess(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        choice: &Choice,
        applied: &Chain,
    ) {
        let target = &choice.target;
        self.growth.follow(now, target);
        let reached = |chain: &Chain| target.fork_point(chain).map(Chain::height);
        let signed = self.credible_tips(now).filter_map(reached).max();
        let reference = signed.min(reached(applied)).and_then(|height| target.ancestor(height));
        for provider in self.ids() {
            let unproven_at = self.unproven_at(&self[provider]);
            let watch = &mut self.watches[usize::from(provider)];
            let is_silent = watch.heard.is_none_or(|heard| alarm.reached(now, heard + SILENCE))
                || watch.is_away(now);
            if !is_silent {
                let dissenting = choice.dissenting.contains(provider);
                watch.pace =
                    watch.measure_pace(now, alarm, choice, &self.growth, reference, dissenting);
            }
            watch.standing = if watch.blamed.is_some() {
                Standing::Blamed
            } else if is_silent {
                Standing::Silent
            } else if alarm.reached(now, unproven_at) || watch.is_absent() || watch.tip.is_none() {
                Standing::Unproven
            } else {
                watch.pace
            };
        }
        self.watches.iter().filter_map(|watch| self.lapses_at(watch)).for_each(|at| alarm.set(at));
    }
}
