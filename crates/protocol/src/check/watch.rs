//! What a node knows of one provider.

use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::choice::Choice;
use super::dissent::Record;
use super::downtime::{Credit, Downtime, OnlineClock, Symptoms};
use super::false_dissents::FalseDissents;
use super::growth::Growth;
use super::inquiry::Inquiry;
use super::noes::Noes;
use super::roll_call::DialTime;
use crate::limits::{CLOCK_SLACK, DISSENT_TAKES, FAR_GRACE, HEARTBEAT, MAX_LAG, SILENCE};
use crate::timing::Alarm;
use crate::{Blame, Claim, Dissent, Ground, Standing, Statement, Symptom};

/// Ties a provider's clock to this node's: in this `boot`, it read `time_ms` no earlier than `asked_at`.
#[derive(Clone, Copy)]
struct Anchor {
    boot: u32,
    time_ms: u64,
    asked_at: Duration,
}

impl Anchor {
    /// The earliest that a statement of this time can have been signed. `None` if before the anchor.
    fn signed_at(self, time_ms: u64) -> Option<Duration> {
        let later = Duration::from_millis(time_ms.checked_sub(self.time_ms)?);
        Some(self.asked_at.saturating_add(later))
    }
}

pub(crate) struct Watch {
    pub latest: Option<Arc<Statement>>,
    /// The newest of its signed blocks whose header is known.
    pub tip: Option<Chain>,
    /// The end of the headers that it has sent since, if the node has put those off for their times.
    pub(super) early_tip: Option<Chain>,
    /// From this time on, the other providers' statements are newer than its first of the block in `latest`.
    pub(super) named_at: Duration,
    pub(super) noes: Option<Box<Noes>>,
    anchor: Option<Anchor>,
    /// When it was last found to have signed a time that runs ahead of its anchor.
    leapt_at: Option<Duration>,
    /// When its newest statement of the anchored boot was signed, at the earliest. `None` until it has
    /// answered a nonce.
    pub heard: Option<Duration>,
    /// Since when it has signed blocks with no known header.
    pub unresolved_since: Option<Duration>,
    /// It was asked for the header of its own block, and did not give it.
    pub failed_to_prove: bool,
    /// When its latest statement arrived.
    pub news_at: Duration,
    /// When a statement of its last came without a ledger hash.
    pub replaying_at: Option<Duration>,
    /// Since when all of its statements have come without one.
    replaying_since: Option<Duration>,
    /// Since when it has been more than `MAX_LAG` from the best chain, with no dissent to show for that.
    pub(super) far_since: Option<Duration>,
    /// Since when it has lacked the block at this height, which another provider signed.
    lacking: Option<(Duration, u32)>,
    /// How it keeps up, going by `tip`: current, late or behind.
    pub(super) pace: Standing,
    pub inquiry: Inquiry,
    /// It has missed the deadline of a round, and has proved no statement signed since this time.
    absence: Option<Duration>,
    pub(super) dial_time: DialTime,
    pub(super) downtime: Downtime,
    pub(super) record: Record,
    pub false_dissents: FalseDissents,
    pub blame: Option<Box<Blame>>,
    /// When the blame in force began, and when it lapses.
    pub blamed: Option<(Duration, Duration)>,
    pub standing: Standing,
}

impl Watch {
    pub fn new() -> Self {
        Self {
            latest: None,
            tip: None,
            early_tip: None,
            named_at: Duration::ZERO,
            noes: None,
            anchor: None,
            leapt_at: None,
            heard: None,
            unresolved_since: None,
            failed_to_prove: false,
            news_at: Duration::ZERO,
            replaying_at: None,
            replaying_since: None,
            far_since: None,
            lacking: None,
            pace: Standing::Current,
            inquiry: Inquiry::default(),
            absence: None,
            dial_time: DialTime::default(),
            downtime: Downtime::default(),
            record: Record::default(),
            false_dissents: FalseDissents::default(),
            blame: None,
            blamed: None,
            standing: Standing::Silent,
        }
    }

    /// Nothing said before a sleep is current after it.
    pub(super) fn on_wake(&mut self, keeps_anchor: bool) {
        self.anchor.take_if(|_| !keeps_anchor);
        (self.heard, self.far_since, self.lacking) = (None, None, None);
        (self.unresolved_since, self.failed_to_prove) = (None, false);
        (self.absence, self.inquiry) = (None, Inquiry::default());
        (self.replaying_since, self.leapt_at) = (None, None);
    }

    /// `former` is the same provider under the last roster.
    pub(super) fn take_anchor_of(&mut self, former: &Self) {
        (self.anchor, self.dial_time) = (former.anchor, former.dial_time);
    }

    pub fn is_heard(&self, now: Duration) -> bool {
        self.heard.is_some_and(|heard| now < heard + SILENCE)
    }

    /// Whether it is heard, and not blamed.
    pub fn is_credible(&self, now: Duration) -> bool {
        self.is_heard(now) && self.blamed.is_none()
    }

    pub fn has_signed(&self, block: BlockId) -> bool {
        self.tip.as_ref().is_some_and(|tip| tip.contains(block))
    }

    /// The last block that its tip shares with `chain`.
    pub fn fork_height(&self, chain: &Chain) -> Option<u32> {
        chain.fork_point(self.tip.as_ref()?).map(Chain::height)
    }

    /// Since when the node has seen it lag in this way.
    pub fn lags_since(&self, symptom: Symptom) -> Option<Duration> {
        match symptom {
            Symptom::Unheard => None,
            Symptom::Behind => self.far_since,
            Symptom::Late => self.lacking.map(|(since, _)| since),
            Symptom::Replaying => self.replaying_since,
        }
    }

    /// Whether the node has heard it since coming online. A round that a dropped line makes begin again
    /// does so at the first answer, so the answers that come with that one were signed a little earlier.
    pub(super) fn is_heard_on_arrival(&self, online_since: Duration) -> bool {
        self.heard >= Some(online_since.saturating_sub(HEARTBEAT))
    }

    /// Since when the node has seen this symptom, if it may have begun before the node came online.
    fn found_on_arrival(&self, symptom: Symptom, online_since: Duration) -> Option<Duration> {
        match (symptom, self.is_heard_on_arrival(online_since)) {
            (Symptom::Unheard, false) => Some(online_since),
            (_, false) => None,
            (lag, true) => self.lags_since(lag).filter(|_| !self.downtime.was_sound),
        }
    }

    /// The same, unless the monitors have timed it.
    pub(super) fn untimed(&self, symptom: Symptom, online_since: Duration) -> Option<Duration> {
        let is_timed = || self.credit(online_since).is_some_and(|credit| credit.covers(symptom));
        self.found_on_arrival(symptom, online_since).filter(|_| !is_timed())
    }

    /// The monitors' word counts only for a symptom that the node sees too, and that has had no break.
    fn credit(&self, online_since: Duration) -> Option<Credit> {
        let credit = **self.downtime.credit.as_ref().filter(|credit| credit.at > online_since)?;
        let claim = self.latest.as_ref().map(|latest| &latest.claim);
        Some(credit.only(|symptom| match (symptom, self.found_on_arrival(symptom, online_since)) {
            (_, None) => false,
            (Symptom::Unheard, _) => claim.is_none_or(|it| it.time_ms <= credit.silent_from_ms),
            _ if claim.map(|it| it.block) == credit.block => true,
            (_, Some(since)) => since <= credit.asked_at && self.unresolved_since.is_none(),
        }))
    }

    /// Whether it has had a round's time to be heard.
    pub(super) fn is_overdue(&self, clock: &mut OnlineClock) -> bool {
        Downtime::is_overdue(self.heard, clock.online_since.and_then(|at| self.credit(at)), clock)
    }

    /// Returns whether anything has changed that a wallet goes by. `agreed` is the target, if most of
    /// the roster are near it.
    pub(super) fn review_downtime(
        &mut self,
        clock: &mut OnlineClock,
        shown: &Chain,
        agreed: Option<&Chain>,
    ) -> bool {
        self.downtime.was_sound |=
            clock.online_since.is_some_and(|at| self.is_heard_on_arrival(at))
                && self.replaying_since.is_none()
                && agreed
                    .zip(self.tip.as_ref())
                    .is_some_and(|(target, tip)| tip.work() >= target.work());
        let unplaced_since = self.unresolved_since.filter(|_| self.tip.is_none());
        let symptoms = Symptoms {
            heard_at: self.heard,
            far_since: self.far_since.or(unplaced_since),
            replaying_since: self.replaying_since,
            has_dropped_out: matches!(self.standing, Standing::Silent | Standing::Late)
                || self.dissents().any(|block| shown.contains(block)),
            refuses_by_habit: self.false_dissents.has_retracted_rejections() && self.rejects(shown),
            credit: agreed.and(clock.online_since).and_then(|at| self.credit(at)),
        };
        self.downtime.review(symptoms, clock)
    }

    pub fn is_absent(&self) -> bool {
        self.absence.is_some()
    }

    /// Whether it is heard, and has yet to give the header of the block that it signs.
    pub(super) fn owes_header(&self, now: Duration) -> bool {
        self.is_heard(now) && self.unresolved_since.is_some()
    }

    /// Whether it missed a deadline by saying nothing, and so may have come back unnoticed.
    pub(super) fn is_away(&self, now: Duration) -> bool {
        self.is_absent() && !self.owes_header(now)
    }

    pub(super) fn miss_deadline(&mut self, since: Duration) {
        self.absence = Some(since);
    }

    /// Whether it missed a deadline and has been heard since.
    pub(super) fn has_returned(&self) -> bool {
        self.absence.is_some_and(|since| self.heard >= Some(since))
            && self.unresolved_since.is_none()
    }

    pub(super) fn await_again(&mut self) {
        self.absence = None;
    }

    /// Whether it has named its full node's tip, and has yet to give the ledger hash there.
    pub fn is_replaying(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| latest.claim.ledger.is_none())
    }

    /// Its clock now, if it is anchored.
    pub fn clock(&self, now: Duration) -> Option<Duration> {
        let anchor = self.anchor?;
        Some(Duration::from_millis(anchor.time_ms).saturating_add(now - anchor.asked_at))
    }

    fn runs_ahead(&self, now: Duration, time_ms: u64) -> bool {
        let signed_at = self.anchor.and_then(|anchor| anchor.signed_at(time_ms));
        signed_at.is_some_and(|at| at > now + CLOCK_SLACK)
    }

    /// Whether its clock has lately leapt ahead of the node's. Either it lies, or the node's stood still.
    pub(super) fn has_leapt(&self, now: Duration) -> bool {
        self.leapt_at.is_some_and(|at| now < at + SILENCE)
    }

    /// Whether this claim would be the first sign of that.
    pub fn shows_leap(&self, now: Duration, claim: &Claim) -> bool {
        self.can_date(claim) && self.runs_ahead(now, claim.time_ms) && !self.has_leapt(now)
    }

    pub(super) fn on_leap(&mut self, now: Duration) {
        self.leapt_at = Some(now);
    }

    /// Whether the anchor tells this claim's age. One of another boot may have been kept for any time.
    pub(super) fn can_date(&self, claim: &Claim) -> bool {
        self.anchor.is_some_and(|anchor| anchor.boot == claim.boot)
    }

    /// Whether this claim of `tip` may be older than a no that it would take back. A clock can be set between
    /// two boots, so their times say nothing of their order.
    pub(super) fn may_predate_a_no(&self, claim: &Claim, tip: &Chain) -> bool {
        !self.can_date(claim)
            && self.noes.iter().any(|it| it.contradict_across_boots(tip, claim.boot))
    }

    fn signed_at(&self, claim: &Claim) -> Option<Duration> {
        self.anchor.filter(|_| self.can_date(claim))?.signed_at(claim.time_ms)
    }

    /// Whether a statement would be news. One that runs ahead of the anchored clock is ignored, and
    /// the silence brings a new nonce.
    pub fn is_news(&self, now: Duration, claim: &Claim) -> bool {
        let is_later = match self.latest.as_ref().map(|latest| &latest.claim) {
            Some(held) if self.can_date(claim) && !self.can_date(held) => {
                self.signed_at(claim).is_some_and(|at| Some(at.min(now)) > self.heard)
            }
            Some(held) => claim.time_ms > held.time_ms,
            None => Some(claim.time_ms) > self.noes.as_ref().map(|noes| noes.time_ms),
        };
        is_later && !self.runs_ahead(now, claim.time_ms)
    }

    /// Anchors its clock on the answer to a nonce. Returns whether that answer is the latest word.
    pub(super) fn anchor(&mut self, now: Duration, asked_at: Duration, answer: &Claim) -> bool {
        if self.runs_ahead(now, answer.time_ms) {
            self.on_leap(now);
        }
        self.anchor = Some(Anchor { boot: answer.boot, time_ms: answer.time_ms, asked_at });
        let later = self.latest.clone().filter(|held| {
            self.can_date(&held.claim)
                && held.claim.time_ms > answer.time_ms
                && !self.runs_ahead(now, held.claim.time_ms)
        });
        later.inspect(|held| self.hear(now, &held.claim)).is_none()
    }

    fn hear(&mut self, now: Duration, claim: &Claim) {
        self.heard = self.signed_at(claim).map(|at| at.min(now)).or(self.heard);
    }

    pub(super) fn accept(&mut self, now: Duration, named_at: Duration, statement: Arc<Statement>) {
        if self.latest.as_ref().is_none_or(|latest| latest.claim.block != statement.claim.block) {
            self.named_at = named_at;
        }
        self.hear(now, &statement.claim);
        self.news_at = now;
        if statement.claim.ledger.is_none() {
            self.replaying_at = Some(now);
            self.replaying_since.get_or_insert(now);
        } else {
            self.replaying_since = None;
        }
        if self.tip.as_ref().is_none_or(|tip| tip.id() != statement.claim.block) {
            self.unresolved_since.get_or_insert(now);
        } else {
            (self.unresolved_since, self.failed_to_prove, self.early_tip) = (None, false, None);
        }
        self.latest = Some(statement);
    }

    /// The blocks that it dissents from, whether or not it still names them.
    pub fn dissents(&self) -> impl Iterator<Item = BlockId> {
        self.standing_dissents().map(Dissent::block)
    }

    fn standing_dissents(&self) -> impl Iterator<Item = Dissent> {
        self.named_dissents().chain(self.kept_dissents())
    }

    fn kept_dissents(&self) -> impl Iterator<Item = Dissent> {
        self.noes.iter().flat_map(|noes| noes.dissents())
    }

    /// Those of its latest statement, leaving out any that it builds on itself. Those that the node has kept
    /// stand in until it can place a statement.
    pub(super) fn named_dissents(&self) -> impl Iterator<Item = Dissent> {
        let latest = self.latest.as_ref().filter(|_| self.tip.is_some());
        let named = latest.into_iter().flat_map(|latest| &latest.claim.dissents).copied();
        let kept = self.kept_dissents().filter(move |_| latest.is_none());
        named.filter(|dissent| !self.has_signed(dissent.block())).chain(kept)
    }

    /// Whether the node knows where it stands now. Only then is a dissent held against it.
    pub(super) fn is_placed(&self, now: Duration) -> bool {
        self.is_heard(now) && self.tip.is_some()
    }

    /// Its dissents, less those that are spent and that it is not heard to repeat.
    pub(super) fn live_dissents(&self, now: Duration) -> impl Iterator<Item = BlockId> {
        let repeated = self.named_dissents().filter(move |_| self.is_placed(now));
        repeated.chain(self.kept_dissents()).map(Dissent::block)
    }

    /// The height of the lowest block of `branch` to which its no stands.
    pub(super) fn no_to(&self, branch: &Chain) -> Option<u32> {
        let noes = self.noes.as_ref().filter(|_| !self.record.is_barred())?;
        noes.blocks().filter(|block| branch.contains(*block)).map(|block| block.height).min()
    }

    fn grounds_against(&self, branch: &Chain) -> impl Iterator<Item = Ground> {
        self.standing_dissents().filter(|it| branch.contains(it.block())).map(|it| it.ground)
    }

    /// Whether its full node holds a block of `branch` to be invalid.
    fn rejects(&self, branch: &Chain) -> bool {
        self.grounds_against(branch).any(|ground| ground == Ground::Rejected)
    }

    /// Whether it says itself that its full node has not followed a heavier branch.
    pub fn admits_lag(&self) -> bool {
        self.named_dissents().any(|dissent| dissent.ground == Ground::Lacking)
    }

    /// Whether `branch` has more work than its tip, below any block of it that it rejects.
    pub(super) fn is_outweighed_by(&self, branch: &Chain) -> bool {
        let rejected = self.standing_dissents().filter(|it| it.ground == Ground::Rejected);
        let cuts = rejected.map(Dissent::block).filter(|block| branch.contains(*block));
        let end = cuts.map(|block| block.height.saturating_sub(1)).fold(branch.height(), u32::min);
        branch
            .ancestor(end)
            .zip(self.tip.as_ref())
            .is_some_and(|(end, tip)| tip.work() < end.work())
    }

    /// Whether its false dissents discount every one that it now has from this branch.
    pub(super) fn is_discounted_on(&self, branch: &Chain) -> bool {
        self.grounds_against(branch).all(|ground| self.false_dissents.discount(ground))
    }

    /// Its dissents cut whether or not it is heard, so they are judged either way.
    pub(super) fn review_dissents(&mut self, now: Duration, heaviest: &Chain) {
        if let (Some(latest), Some(tip)) = (&self.latest, &self.tip) {
            // A relay could pass off any old word as its last, so only an anchor exposes a postdated one.
            let clock = self.clock(now).filter(|_| self.is_heard(now)).unwrap_or(Duration::MAX);
            self.false_dissents.review(latest, clock.saturating_add(CLOCK_SLACK), tip, heaviest);
        }
    }

    /// The first block of `target` that it lacks, unless it keeps up or has signed a dissent.
    pub(super) fn lacks_unexplained(&self, target: &Chain) -> Option<BlockId> {
        let has_dissented = self.dissents().any(|block| target.contains(block));
        let tip = self.tip.as_ref().filter(|_| self.pace != Standing::Current && !has_dissented)?;
        let fork = target.fork_point(tip).map_or(target.root_height(), Chain::height);
        target.ancestor(fork + 1).map(Chain::id)
    }

    /// Whether it keeps up with the target. `reference` is the highest block on it that another
    /// provider has signed and this node has applied.
    pub(super) fn measure_pace(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        choice: &Choice,
        growth: &Growth,
        reference: Option<&Chain>,
        dissenting: bool,
    ) -> Standing {
        let Some(tip) = &self.tip else { return Standing::Current };
        let target = &choice.target;

        // A fork of equal work is not lateness.
        let lacks = |block: &Chain| tip.work() < block.work();
        self.lacking.take_if(|(_, height)| !target.ancestor(*height).is_some_and(lacks));
        if let Some(reference) = reference.filter(|reference| lacks(reference)) {
            self.lacking.get_or_insert((now, reference.height()));
        }
        // A dissent excuses its standing. Its lateness is timed all the same, since totals wait for it.
        if dissenting {
            self.far_since = None;
            return Standing::Current;
        }

        // A provider beyond the target follows a branch that a dissent holds back. One on a fork of
        // equal work has nothing to dissent from, and the next block will settle it.
        if tip.contains(target.id()) || tip.work() == target.work() || choice.lag(tip) <= MAX_LAG {
            self.far_since = None;
        } else {
            // Only its own later word shows that it had no dissent to make. Without any, it falls silent.
            let since = *self.far_since.get_or_insert(now);
            // It may have been far for another reason, and only now have something to dissent from.
            let since = since.max(growth.outweighed(tip).unwrap_or_default());
            // Its latest word may be of a block whose header is still on its way.
            let is_understood = self.unresolved_since.is_none()
                || self.pace == Standing::Behind
                || alarm.reached(now, since + SILENCE);
            if alarm.reached(now, since + FAR_GRACE)
                && self.heard >= Some(since + DISSENT_TAKES)
                && is_understood
            {
                return Standing::Behind;
            }
        }
        let stuck = self.lacking.is_some_and(|(since, _)| alarm.reached(now, since + SILENCE));
        if stuck { Standing::Late } else { Standing::Current }
    }
}
