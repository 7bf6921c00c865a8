//! What a node knows of one provider.

use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::bar::Bar;
use super::choice::Choice;
use super::claimed::Claimed;
use super::deep_fork::DeepFork;
use super::downtime::{Credit, Downtime, OnlineClock, Symptoms};
use super::false_dissents::FalseDissents;
use super::growth::Growth;
use super::notes::Notes;
use super::objections::Objections;
use super::side::narrow;
use crate::limits::{
    CLOCK_SLACK, DISSENT_TAKES, FAR_GRACE, HEARTBEAT, MAX_LAG, OUT_OF_TOUCH, SILENCE,
};
use crate::sync::tree::Tree;
use crate::timing::Alarm;
use crate::{Blame, Claim, Dissent, Ground, Now, Standing, Statement, Symptom};

/// Ties a provider's clock to this node's: in this `boot`, it read `time_ms` no earlier than `asked_at`.
#[derive(Clone, Copy)]
struct Anchor {
    boot: u32,
    time_ms: u64,
    asked_at: Duration,
    /// How much later than that it may have been.
    slack: Duration,
    /// Since when its clock has kept pace with the node's.
    steady_since: Duration,
}

impl Anchor {
    /// The earliest that a statement of this time can have been signed. `None` if before the anchor.
    fn signed_at(self, time_ms: u64) -> Option<Duration> {
        let later = Duration::from_millis(time_ms.checked_sub(self.time_ms)?);
        Some(self.asked_at.saturating_add(later))
    }
}

/// The last block whose header a provider has not given when it was called.
struct Withheld {
    block: BlockId,
    at: Duration,
    is_asked: bool,
    /// It has since named that block in answer to a nonce, so no split explains the call. A relayed word shows nothing.
    is_wilful: bool,
}

pub(crate) struct Watch {
    pub latest: Option<Arc<Statement>>,
    /// The newest of its signed blocks whose header is known.
    pub tip: Option<Chain>,
    /// The end of the headers that it has sent since, if the node has put those off for their times.
    pub(super) early_tip: Option<Chain>,
    /// That block and its work, while the node has yet to find the header again, as after a restart.
    pub(super) kept_tip: Option<Box<(BlockId, u128)>>,
    /// When it had last signed at the time that a tip of its was last placed.
    placed_at: Option<Duration>,
    pub(super) deep_fork: Option<Box<DeepFork>>,
    pub(super) objections: Option<Box<Objections>>,
    /// It has been heard since the node last noted what it lacks.
    has_spoken: bool,
    anchor: Option<Anchor>,
    /// How far its clock has been seen to be ahead of the time, in seconds, and in which boot.
    fast_by: (u32, u32),
    /// When it was last found to have signed a time that runs ahead of its anchor.
    leapt_at: Option<Duration>,
    /// When its newest statement of the anchored boot was signed, at the earliest. `None` until it has
    /// answered a nonce.
    pub heard: Option<Duration>,
    /// Since when it has signed blocks with no known header.
    pub unresolved_since: Option<Duration>,
    /// It was asked for the header of its own block, and did not give it.
    pub failed_to_prove: bool,
    withheld: Option<Box<Withheld>>,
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
    /// It has missed the deadline of a poll, and has proved no statement signed since this time.
    absence: Option<Duration>,
    pub(super) downtime: Downtime,
    pub(super) bar: Bar,
    pub false_dissents: FalseDissents,
    /// The statement that brought each noted dissent, since a later one need not name it.
    dissents_signed: Vec<(Dissent, Arc<Statement>)>,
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
            kept_tip: None,
            placed_at: None,
            deep_fork: None,
            objections: None,
            has_spoken: false,
            anchor: None,
            fast_by: (0, 0),
            leapt_at: None,
            heard: None,
            unresolved_since: None,
            failed_to_prove: false,
            withheld: None,
            news_at: Duration::ZERO,
            replaying_at: None,
            replaying_since: None,
            far_since: None,
            lacking: None,
            pace: Standing::Current,
            absence: None,
            downtime: Downtime::default(),
            bar: Bar::default(),
            false_dissents: FalseDissents::default(),
            dissents_signed: Vec::new(),
            blame: None,
            blamed: None,
            standing: Standing::Silent,
        }
    }

    /// Nothing said before a sleep is current after it.
    pub(super) fn on_wake(&mut self, keeps_anchor: bool) {
        self.anchor.take_if(|_| !keeps_anchor);
        (self.heard, self.far_since, self.lacking) = (None, None, None);
        (self.unresolved_since, self.failed_to_prove, self.withheld) = (None, false, None);
        (self.absence, self.has_spoken) = (None, false);
        (self.replaying_since, self.leapt_at) = (None, None);
    }

    /// `former` is the same provider under the last roster.
    pub(super) fn take_anchor_of(&mut self, former: &Self) {
        (self.anchor, self.fast_by) = (former.anchor, former.fast_by);
    }

    pub fn is_heard(&self, now: Duration) -> bool {
        self.heard.is_some_and(|heard| now < heard + SILENCE)
    }

    /// Whether it is heard, and not blamed.
    pub fn is_credible(&self, now: Duration) -> bool {
        self.is_heard(now) && self.blamed.is_none()
    }

    /// When it last signed a tip that the node has placed. A later word at another says that this one is old.
    pub(super) fn vouched_at(&self) -> Option<Duration> {
        match self.unresolved_since {
            Some(_) => self.placed_at.min(self.heard),
            None => self.word_made_at(),
        }
    }

    /// That is before it was heard, if its responder has answered from an old briefing.
    fn word_made_at(&self) -> Option<Duration> {
        let made_at = self.latest.as_ref().and_then(|it| self.signed_at(&it.claim));
        self.heard.min(made_at.or(self.heard))
    }

    /// The latest that it can have signed the word in which it was last heard.
    pub(super) fn signed_by(&self) -> Option<Duration> {
        Some(self.heard? + self.anchor?.slack)
    }

    /// Whether only the answer to a nonce can show this claim to be later than the notes on it.
    pub fn needs_nonce(&self, claim: &Claim) -> bool {
        self.objections.as_ref().is_some_and(|it| !it.notes.is_empty() && it.may_be_later(claim))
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

    /// Whether it missed a deadline by saying nothing.
    pub(super) fn is_away(&self, now: Duration) -> bool {
        self.is_absent() && !self.owes_header(now)
    }

    pub(super) fn miss_deadline(&mut self, since: Duration) {
        self.absence = Some(since);
    }

    /// Ends its absence if it has been heard since.
    pub(super) fn notice_return(&mut self) {
        self.absence.take_if(|since| self.heard >= Some(*since) && self.unresolved_since.is_none());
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

    /// A provider that has signed since then has seen every pause that this clock has.
    pub(super) fn steady_since(&self) -> Option<Duration> {
        self.anchor.map(|anchor| anchor.steady_since)
    }

    /// How far its clock is known to be fast. One that is set gets a new boot.
    pub(super) fn fast_by(&self) -> Duration {
        let (seconds, boot) = self.fast_by;
        let is_same = self.anchor.is_some_and(|anchor| anchor.boot == boot);
        Duration::from_secs(if is_same { seconds.into() } else { 0 })
    }

    pub(super) fn set_fast_by(&mut self, error: Duration) {
        let seconds = error.as_secs().try_into().unwrap_or(u32::MAX);
        self.fast_by = (seconds, self.anchor.map_or(0, |anchor| anchor.boot));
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
    fn can_date(&self, claim: &Claim) -> bool {
        self.anchor.is_some_and(|anchor| anchor.boot == claim.boot)
    }

    /// Takes `tip` for the block of its latest statement, unless that may be older than a note on it.
    pub(super) fn place(&mut self, tip: &Chain) -> bool {
        // The header is known, so what may still be missing is the answer to a nonce.
        self.failed_to_prove = false;
        let mut objections = self.objections.iter().zip(&self.latest);
        if objections.any(|(objections, latest)| objections.may_follow(&latest.claim, tip)) {
            return false;
        }
        let has_moved = self.last_tip().is_none_or(|(last, _)| last != tip.id());
        (self.tip, self.early_tip, self.kept_tip) = (Some(tip.clone()), None, None);
        (self.unresolved_since, self.placed_at) = (None, self.word_made_at());
        self.deep_fork.take_if(|fork| !tip.contains(fork.tip));
        if let Some(objections) = &mut self.objections {
            // An older tip would lengthen the lead over it.
            if let Some(latest) = self.latest.as_ref().filter(|_| has_moved) {
                objections.time_ms = objections.time_ms.max(latest.claim.time_ms);
            }
            objections.notes.take_back(tip);
            objections.outvoted.retain(|block| !tip.contains(*block));
            objections.lost_by.take_if(|_| self.heard.is_some());
        }
        self.objections.take_if(|it| it.is_empty());
        true
    }

    /// The last of its tips that the node has checked, and the work there.
    pub(super) fn last_tip(&self) -> Option<(BlockId, u128)> {
        let tip = self.tip.as_ref().map(|tip| (tip.id(), narrow(tip.work())));
        tip.or(self.kept_tip.as_deref().copied())
    }

    /// Whether its latest statement names another block than that, or may be older than a note on it.
    pub(super) fn is_unplaced(&self) -> bool {
        let (latest, tip) = (self.latest.as_ref(), self.tip.as_ref());
        let was_unplaced = self.objections.as_ref().is_some_and(|it| it.claim.is_some());
        latest.map_or(was_unplaced, |it| Some(it.claim.block) != self.last_tip().map(|it| it.0))
            || tip.is_some_and(|tip| self.notes().first_on(tip, 0).is_some())
    }

    /// Whether it names a tip that the node can't place, and has proved none lately. Its last known tip may then be
    /// far behind a live side. That tip does count for a barred provider, or it could hide behind made-up ones.
    pub(super) fn has_unknown_side(&self, now: Duration, online_since: Duration) -> bool {
        let is_recent = self.placed_at >= Some(online_since.max(now.saturating_sub(SILENCE)));
        let is_barred = self.bar.is_in_force() && self.last_tip().is_some();
        self.is_unplaced() && !is_recent && !is_barred
    }

    pub(super) fn waives(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| latest.claim.waives)
    }

    pub(super) fn notes(&self) -> &Notes {
        self.objections.as_ref().map_or(Notes::NONE, |it| &it.notes)
    }

    pub(super) fn add_lacks(&mut self, blocks: Vec<BlockId>, heaviest: &Chain) {
        if let Some(latest) = self.latest.as_ref().filter(|_| !blocks.is_empty()) {
            let objections = self.objections.get_or_insert_default();
            if objections.notes.add_lacks(blocks, heaviest) {
                objections.stamp(&latest.claim);
            }
        }
    }

    /// Whether it has been heard at a known tip since the last call.
    pub(super) fn take_speech(&mut self, now: Duration) -> bool {
        let has_spoken =
            !self.is_unplaced() && std::mem::take(&mut self.has_spoken) && self.is_in_touch(now);
        let heard = self.latest.as_ref().filter(|_| has_spoken);
        if let Some((objections, heard)) = self.objections.as_mut().zip(heard) {
            objections.notes.prove(heard.claim.block);
            objections.claim = None;
        }
        has_spoken
    }

    /// A split looks the same, so its note stands.
    pub(super) fn on_header_withheld(&mut self, now: Duration, block: BlockId) {
        if self.latest.as_ref().is_none_or(|it| it.claim.block != block) {
            return;
        }
        self.failed_to_prove = true;
        if self.withheld.as_ref().is_none_or(|it| it.block != block) {
            let (is_asked, is_wilful) = (false, false);
            self.withheld = Some(Box::new(Withheld { block, at: now, is_asked, is_wilful }));
        }
    }

    /// Whether it is due the nonce that tells a withheld header from a split. It gets one for each such block.
    pub(super) fn take_doubt(&mut self) -> bool {
        let has_note = self.notes().unproven.is_some();
        let withheld = self.withheld.as_mut().filter(|_| has_note);
        withheld.is_some_and(|it| !std::mem::replace(&mut it.is_asked, true))
    }

    /// Notes it if it is heard at a tip that `tree` lacks, and dates a side that is unknown.
    pub(super) fn note_unproven(&mut self, now: Now, tree: &Tree) {
        let claim = self.latest.as_ref().map(|it| &it.claim);
        let is_speaking = self.has_spoken && self.is_in_touch(now.elapsed) && self.is_unplaced();
        let heard = claim.filter(|it| is_speaking && tree.find(it.block).is_none());
        let wilful = self.withheld.as_ref().filter(|it| it.is_wilful).map(|it| it.block);
        let gives_way = |it: &Claim| it.waives || wilful == Some(it.block);
        if self.blamed.is_some() || heard.is_some_and(gives_way) {
            self.objections.iter_mut().for_each(|it| it.notes.unproven = None);
        } else if let Some(claim) = heard {
            let objections = self.objections.get_or_insert_default();
            if objections.notes.unproven.is_none_or(|it| it.tip != claim.block) {
                objections.stamp(claim);
            }
            objections.notes.add_unproven(claim.block, tree.heaviest());
        }
        self.objections.take_if(|it| it.is_empty());
        let height = claim.filter(|_| self.is_unplaced()).map(|it| it.block.height);
        let Some(objections) = &mut self.objections else { return };
        let (unix, unproven) = (now.unix.as_secs(), objections.notes.unproven.map(|it| it.tip));
        let first = height.filter(|_| !objections.notes.is_empty());
        objections.claim = objections.claim.or(first.map(|height| Claimed::new(height, unix)));
        if let Some(claimed) = &mut objections.claim {
            claimed.review(unix, height, unproven, |block| tree.find(block).is_some());
        }
    }

    /// Puts [these lacks](super::verdict::Facts::proved) in the place of its unproven note.
    pub(super) fn on_proved(&mut self, tip: &Chain, lacks: Vec<BlockId>, heaviest: &Chain) {
        // After a restart the node has no statement of that tip to place.
        let proved = (tip.id(), narrow(tip.work()));
        if self.tip.is_none() && self.last_tip().is_none_or(|(_, work)| work < proved.1) {
            self.kept_tip = Some(Box::new(proved));
        }
        if let Some(objections) = &mut self.objections {
            objections.notes.unproven = None;
            objections.notes.add_lacks(lacks, heaviest);
            objections.claim.take_if(|_| objections.notes.is_empty());
        }
    }

    fn is_in_touch(&self, now: Duration) -> bool {
        self.heard.is_some_and(|heard| now < heard + OUT_OF_TOUCH)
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
            None => Some(claim.time_ms) > self.objections.as_ref().map(|it| it.time_ms),
        };
        is_later && !self.runs_ahead(now, claim.time_ms)
    }

    /// Anchors its clock on the answer to a nonce. Returns whether that answer is the latest word.
    pub(super) fn anchor(
        &mut self,
        now: Duration,
        (dialled_at, asked_at): (Duration, Duration),
        answer: &Claim,
    ) -> bool {
        if let Some(withheld) = &mut self.withheld {
            withheld.is_wilful |= asked_at >= withheld.at && answer.block == withheld.block;
        }
        let has_leapt = self.runs_ahead(now, answer.time_ms);
        if has_leapt {
            self.on_leap(now);
        }
        let steady_since = self.steady_since().filter(|_| self.can_date(answer) && !has_leapt);
        let (boot, time_ms) = (answer.boot, answer.time_ms);
        let steady_since = steady_since.unwrap_or(now);
        let slack = now.saturating_sub(asked_at.max(dialled_at));
        self.anchor = Some(Anchor { boot, time_ms, asked_at, slack, steady_since });
        // A statement of another boot that came after the nonce went may be the later one.
        let is_overtaken = self.latest.as_ref().is_some_and(|held| !self.can_date(&held.claim))
            && self.news_at > asked_at;
        if let Some(objections) = self.objections.as_mut().filter(|_| !is_overtaken) {
            objections.boots = vec![answer.boot];
        }
        let later = self.latest.clone().filter(|held| {
            self.can_date(&held.claim)
                && held.claim.time_ms > answer.time_ms
                && !self.runs_ahead(now, held.claim.time_ms)
        });
        later.inspect(|held| self.hear(now, &held.claim)).is_none()
    }

    fn hear(&mut self, now: Duration, claim: &Claim) {
        let signed_at = self.signed_at(claim).map(|at| at.min(now));
        (self.heard, self.has_spoken) = (signed_at.or(self.heard), signed_at.is_some());
    }

    pub(super) fn accept(&mut self, now: Duration, statement: Arc<Statement>) {
        self.hear(now, &statement.claim);
        self.news_at = now;
        if statement.claim.ledger.is_none() {
            self.replaying_at = Some(now);
            self.replaying_since.get_or_insert(now);
        } else {
            self.replaying_since = None;
        }
        let tip = self.tip.clone().filter(|tip| tip.id() == statement.claim.block);
        let is_fresh = self.has_spoken && self.is_in_touch(now);
        for &dissent in &statement.claim.dissents {
            let objections = self.objections.get_or_insert_default();
            let is_outvoted = !is_fresh && objections.outvoted.contains(&dissent.block());
            if !is_outvoted && objections.notes.add_dissent(dissent) {
                objections.stamp(&statement.claim);
                let is_noted = |it: Dissent| objections.notes.dissents().any(|noted| noted == it);
                self.dissents_signed.retain(|(it, _)| *it != dissent && is_noted(*it));
                self.dissents_signed.push((dissent, statement.clone()));
            }
        }
        self.latest = Some(statement);
        if !tip.is_some_and(|tip| self.place(&tip)) {
            self.unresolved_since.get_or_insert(now);
        }
    }

    /// The blocks that it dissents from, whether or not it still names them.
    pub fn dissents(&self) -> impl Iterator<Item = BlockId> {
        self.notes().dissents().map(Dissent::block)
    }

    /// Those of its latest statement, leaving out any that it builds on itself. The noted ones stand in until the
    /// node can place a statement.
    pub(super) fn named_dissents(&self) -> impl Iterator<Item = Dissent> {
        let latest = self.latest.as_ref().filter(|_| self.tip.is_some());
        let named = latest.into_iter().flat_map(|latest| &latest.claim.dissents).copied();
        let kept = self.notes().dissents().filter(move |_| latest.is_none());
        named.filter(|dissent| !self.has_signed(dissent.block())).chain(kept)
    }

    fn rejections(&self) -> impl Iterator<Item = BlockId> {
        self.notes().dissents().filter(|it| it.ground == Ground::Rejected).map(Dissent::block)
    }

    /// Whether its full node holds a block of `branch` to be invalid.
    fn rejects(&self, branch: &Chain) -> bool {
        self.rejections().any(|block| branch.contains(block))
    }

    /// Whether it says itself that its full node has not followed a heavier branch.
    pub fn admits_lag(&self) -> bool {
        self.named_dissents().any(|dissent| dissent.ground == Ground::Lacking)
    }

    /// Whether `branch` has more work than its tip, below any block of it that it rejects.
    pub(super) fn is_outweighed_by(&self, branch: &Chain) -> bool {
        let cuts = self.rejections().filter(|block| branch.contains(*block));
        let end = cuts.map(|block| block.height.saturating_sub(1)).fold(branch.height(), u32::min);
        branch
            .ancestor(end)
            .zip(self.tip.as_ref())
            .is_some_and(|(end, tip)| tip.work() < end.work())
    }

    /// Its dissents count whether or not it is heard or proves a tip, so they are judged either way.
    pub(super) fn review_dissents(&mut self, now: Duration, heaviest: &Chain) {
        let on_chain = self.dissents_signed.extract_if(.., |(it, _)| heaviest.contains(it.block()));
        on_chain.for_each(|(_, statement)| self.false_dissents.note(&statement, heaviest));
        if let Some(latest) = &self.latest {
            // A relay could pass off any old word as its last, so only an anchor exposes a postdated one.
            let clock = self.clock(now).filter(|_| self.is_heard(now)).unwrap_or(Duration::MAX);
            let clock = clock.saturating_add(CLOCK_SLACK);
            self.false_dissents.review(latest, clock, self.tip.as_ref(), heaviest);
        }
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
            let since = since.max(growth.outweighed(narrow(tip.work())).unwrap_or_default());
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
