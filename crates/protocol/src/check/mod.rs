//! Cross-checks the providers. Their word can make a node wait, and nothing more.
//!
//! [`CrossCheck`] takes statements and the results of the replay. After any change,
//! [`CrossCheck::review`] works out the target, the shown block and the state afresh, so that no
//! missed transition can leave a node synced. It sends nothing: it leaves [`CheckEvent`]s for the
//! machine to act on.

mod age;
mod audit;
mod bar;
mod blockage;
mod bundle_search;
mod choice;
mod claimed;
mod clock;
mod contact;
mod deep_fork;
mod dispute;
mod dossier;
mod downtime;
mod echoes;
mod false_dissents;
mod first_record;
mod growth;
mod hold;
mod known_tips;
mod last_test;
mod minority;
mod mismatch;
pub(crate) mod notes;
mod objections;
mod polls;
mod proofs;
mod record;
mod reports;
mod retreats;
mod roll_call;
pub(crate) mod roster;
mod round;
mod schedule;
mod showing;
pub(crate) mod side;
pub(crate) mod table;
mod time_inquiry;
mod unproven;
pub(crate) mod verdict;
pub(crate) mod watch;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};
use kestrel_ledger::{LedgerHash, Proven};
use kestrel_poll::ProviderSet;

use self::age::TipAge;
use self::audit::Audit;
pub use self::bar::ConflictRecord;
use self::choice::Choice;
use self::clock::OwnClock;
pub use self::clock::{ClockOffset, ClockRefusal};
use self::contact::Contact;
pub(crate) use self::dispute::Question;
use self::dossier::Dossier;
use self::downtime::OnlineClock;
pub use self::first_record::FirstVoteRecord;
use self::minority::Minority;
use self::mismatch::Mismatch;
use self::polls::{Closed, Polls, Situation};
use self::proofs::ProofGuard;
pub use self::record::VoteRecord;
use self::reports::Reports;
use self::retreats::Retreats;
use self::roster::Roster;
pub(crate) use self::round::LineTest;
use self::round::Round;
use self::schedule::Schedule;
use self::showing::{Showing, Shown};
use self::time_inquiry::TimeInquiry;
use self::verdict::{Fate, Verdict};
use crate::limits::{CLOCK_SLACK, MAX_LAG, OUT_OF_TOUCH, QUIET_INTERVALS, UNBROKEN_GAP};
use crate::sync::replay::Replay;
use crate::sync::tree::{Tree, distance};
use crate::timing::Alarm;
use crate::{
    Blame, CloseReason, Evidence, Heights, MonitorId, Now, OutageReport, PastBlock, PastHashes,
    ProviderId, Reason, Records, Resume, Rules, SignedRelease, Statement,
};

/// What a review reads of the node's other parts.
pub(crate) struct View<'a> {
    pub now: Now,
    pub tree: &'a Tree,
    pub replay: &'a Replay,
}

/// What a lite node's review decides.
pub(crate) struct Decision {
    /// The header that the ledger should move towards. Outside a dispute it is the best one.
    pub target: Chain,
    pub reason: Reason,
    /// Until when [`Reason::Current`] holds without further news.
    pub valid_until: Duration,
}

pub(crate) enum CheckEvent {
    /// The header of the block in this provider's latest statement is now known.
    Resolved(ProviderId),
    /// This provider should be sent a new nonce.
    Ask(ProviderId),
    /// The same, on a dial of this instant, since any earlier one may have met a split.
    AskAnew(ProviderId),
    /// The same for a block's poll, whose answers need not wait for the providers' full nodes.
    Poll(ProviderId),
    /// This provider should be sent an `Echo`, on a connection that is open.
    Echo(ProviderId),
    /// The node should read from its disk where this tip leaves the ledger's chain.
    FindFork(Chain),
    /// The monitors should be sent a nonce.
    AskMonitors,
    /// The node should dial a host that is known to be up.
    TestLine(LineTest),
    /// The wait that [`CrossCheck::want_contact`] began is over.
    HearingEnded {
        signed_at: Option<Duration>,
    },
    /// Something has changed in the table of providers that a wallet goes by.
    ProvidersChanged,
    Blamed(Box<Blame>),
    ConflictCounted(Box<ConflictRecord>),
    ClockOffset(Option<ClockOffset>),
    Voted(Box<VoteRecord>),
    /// Every current provider has contradicted the replay, from this block on.
    Mismatch(BlockId),
    /// The ledger should be replayed again from a snapshot.
    Revalidate,
    /// The ledger should go back below its run proofs of blocks above this height.
    DropProofs {
        above: u32,
    },
    /// The node has shown a ledger that rests on these proofs.
    Confirmed(Proven),
    /// This block can be shown only after the ledger has gone back to it.
    NeedsView(Chain),
    /// A node that was following the chain now shows a new block, at this height.
    Advanced(u32),
}

pub(crate) struct CrossCheck {
    /// Other parts only read this.
    pub roster: Roster,
    audit: Audit,
    polls: Polls,
    /// As [`Verdict::won`]. A tip round voids it.
    won: Option<Chain>,
    certified: Option<BlockId>,
    retreats: Retreats,
    contact: Contact,
    reports: Reports,
    time_inquiry: TimeInquiry,
    mismatch: Mismatch,
    proofs: ProofGuard,
    showing: Showing,
    /// As it was last given out for saving.
    record: VoteRecord,
    minority_dissents: Vec<(ProviderId, BlockId)>,
    met_newer_version: bool,
    events: VecDeque<CheckEvent>,
    alarm: Alarm,
}

impl CrossCheck {
    /// The node is taken to be sending every provider a nonce, as it does after each wake too.
    pub fn new(
        now: Now,
        rules: &Rules,
        records: Records,
        resume: Resume,
        takes_proofs: bool,
        salt: u16,
    ) -> Self {
        let Resume { tip, ledger, proven, verified, false_proof, .. } = resume;
        let is_confirmed = verified == tip;
        let quiet = Duration::from_secs(rules.params.spacing_s.into()) * QUIET_INTERVALS;
        let age = TipAge::new(quiet, OwnClock::new(now, records.clock));
        let roster = Roster::new(now, rules, records, tip.clone());
        Self {
            audit: Audit::new(tip.id(), ledger),
            polls: Polls::starting(now.elapsed, &roster, Schedule::new(rules.poll_window, salt)),
            won: None,
            certified: None,
            retreats: Retreats::default(),
            contact: Contact::default(),
            reports: Reports::default(),
            time_inquiry: TimeInquiry::new(rules.monitors.len()),
            mismatch: Mismatch::default(),
            proofs: ProofGuard::new(
                proven,
                verified.height(),
                is_confirmed,
                false_proof,
                takes_proofs,
            ),
            showing: Showing::new(verified, age),
            record: VoteRecord::default(),
            minority_dissents: Vec::new(),
            met_newer_version: false,
            events: VecDeque::new(),
            alarm: Alarm::default(),
            roster,
        }
    }

    /// The block shown when synced; otherwise the last one verified.
    pub fn shown(&self) -> &Chain {
        self.showing.block()
    }

    /// The highest ancestor of the shown block that most of the roster back.
    pub fn certified(&self) -> Option<BlockId> {
        self.certified
    }

    /// How far the system clock is taken to be ahead.
    pub fn clock_offset(&self) -> Duration {
        self.showing.age.clock.offset()
    }

    /// The owner accepts the providers' time. In a tip round the one with the right time may be yet to answer.
    pub fn accept_clock(&mut self, now: Now) -> Result<Duration, ClockRefusal> {
        if !self.polls.knows_tip() {
            return Err(ClockRefusal::Asking);
        }
        self.alarm.ring();
        self.showing.age.clock.accept(now, &self.roster)
    }

    pub fn proofs(&self) -> &ProofGuard {
        &self.proofs
    }

    /// The dissents that hold only because their signers are not known for false ones.
    pub fn minority_dissents(&self) -> &[(ProviderId, BlockId)] {
        &self.minority_dissents
    }

    pub fn set_poll_window(&mut self, window: Duration) {
        self.polls.set_window(window);
    }

    /// When the target last gained work.
    pub fn target_grew_at(&self) -> Duration {
        self.roster.growth.last_gain()
    }

    /// The ledger hash at the ledger's tip.
    pub fn ledger_hash(&self) -> LedgerHash {
        self.audit.tip().1
    }

    /// Whether a round is open, so that a heartbeat may decide something.
    pub fn awaits_statements(&self) -> bool {
        self.polls.is_waiting()
    }

    /// When the node last started, woke, or came back from an outage of its own.
    pub fn online_since(&self) -> Duration {
        self.polls.online_since()
    }

    /// Whether the monitors call the providers in reach stale, and so must prove it.
    pub fn wants_monitors_headers(&self) -> bool {
        self.reports.wants_headers()
    }

    /// When the next review is due.
    pub fn deadline(&self) -> Duration {
        self.alarm.at()
    }

    pub fn poll_event(&mut self) -> Option<CheckEvent> {
        self.events.pop_front()
    }

    /// Takes a statement that is news, and whose signature has been checked.
    pub fn on_statement(&mut self, now: Duration, statement: Arc<Statement>) {
        let provider = statement.claim.provider;
        self.audit.compare(&statement);
        self.roster[provider].accept(now, statement);
        if self.roster[provider].unresolved_since.is_none() {
            self.events.push_back(CheckEvent::Resolved(provider));
        }
        self.alarm.ring();
    }

    /// This provider has signed a time that runs ahead of its anchor.
    pub fn on_leap(&mut self, now: Duration, provider: ProviderId) {
        self.roster[provider].on_leap(now);
        self.alarm.ring();
    }

    /// Whether the providers' clocks show a pause that the node's own have missed. A tip round is exempt,
    /// or the first provider to answer could begin it again for ever.
    pub fn was_paused(&self, now: Duration, alarm: &mut Alarm) -> bool {
        self.polls.knows_tip() && self.roster.have_all_leapt(now, alarm)
    }

    /// Takes a checked statement that a peer gives as evidence of a false dissent.
    pub fn on_past_statement(&mut self, statement: &Arc<Statement>, heaviest: &Chain) {
        self.roster[statement.claim.provider].false_dissents.note(statement, heaviest);
        self.alarm.ring();
    }

    /// The node has dialled some provider, to send it a nonce.
    pub fn on_visit_began(&mut self, now: Duration) {
        self.polls.open_mut().filter_map(Round::roll_call).for_each(|call| call.on_dial(now));
    }

    /// The gate has yet to let out the nonces that were asked for these providers.
    pub fn on_questions_held(&mut self, now: Duration, held: ProviderSet) {
        for round in self.polls.open_mut() {
            if round.on_questions_held(now, held) {
                self.alarm.ring();
            }
        }
    }

    /// Such a dial has made its connection.
    pub fn on_visit_connected(
        &mut self,
        now: Duration,
        provider: ProviderId,
        dialled_at: Duration,
    ) {
        if now < dialled_at + UNBROKEN_GAP {
            self.on_first_try(provider, dialled_at);
        }
    }

    /// An echo of `sent_at` has come back on a connection that the node made to this provider.
    pub fn on_echo(&mut self, now: Duration, provider: ProviderId, sent_at: Duration) {
        if self.polls.on_echo(now, provider, sent_at) {
            self.alarm.ring();
        }
    }

    /// A datagram or a dial of `left_at` has got through, and nothing has sent it a second time.
    pub fn on_first_try(&mut self, provider: ProviderId, left_at: Duration) {
        let calls = self.polls.open_mut().filter_map(Round::roll_call);
        calls.for_each(|call| call.on_prompt_connection(provider, left_at));
    }

    /// Takes the checked answer to a nonce that was sent at `asked_at`, on a visit of `dialled_at`.
    pub fn on_answer(
        &mut self,
        now: Duration,
        dialled_at: Duration,
        asked_at: Duration,
        answer: Statement,
    ) {
        let (provider, block) = (answer.claim.provider, answer.claim.block);
        self.polls
            .open_mut()
            .for_each(|round| round.on_answer(provider, dialled_at, asked_at, block));
        // A provider that returns with no anchor can show a pause only against the others' clocks.
        if self.polls.knows_tip()
            && self.roster[provider].clock(now).is_none()
            && Duration::from_millis(answer.claim.time_ms)
                > self.roster.median_clock(now).saturating_add(CLOCK_SLACK)
        {
            self.roster[provider].on_leap(now);
        }
        if self.roster[provider].anchor(now, (dialled_at, asked_at), &answer.claim) {
            self.on_statement(now, Arc::new(answer));
        }
        // The word in a datagram may bear a time from before the question, and was signed after it all the same.
        self.roster[provider].heard = self.roster[provider].heard.max(Some(dialled_at));
        self.alarm.ring();
    }

    /// Takes the answer to a [`CheckEvent::FindFork`].
    pub fn on_fork_found(&mut self, tip: &Chain, height: Option<u32>) {
        for provider in self.roster.ids() {
            self.roster[provider].deep_fork.iter_mut().for_each(|fork| fork.on_found(tip, height));
        }
        self.alarm.ring();
    }

    /// Takes a monitor's checked answer to a nonce that was sent at `asked_at`.
    pub fn on_report(
        &mut self,
        now: Duration,
        monitor: MonitorId,
        asked_at: Duration,
        report: OutageReport,
    ) {
        self.time_inquiry.on_report(now, monitor, asked_at, report.time);
        if let Some(lead) = self.time_inquiry.least_lead() {
            self.showing.age.clock.limit_borrowing(lead);
        }
        self.reports.take(now, &mut self.roster, (monitor, asked_at), report);
        self.alarm.ring();
    }

    /// A provider lists its own word beside the others'.
    pub fn on_own_statement(&mut self, now: Duration, statement: Arc<Statement>) {
        let provider = statement.claim.provider;
        self.roster[provider].accept(now, statement);
    }

    /// A connection to this provider ended before it had answered the nonce of `asked_at`.
    pub fn on_visit_failed(
        &mut self,
        now: Duration,
        provider: ProviderId,
        asked_at: Duration,
        reason: CloseReason,
    ) {
        for round in self.polls.open_mut() {
            round.on_visit_failed(now, provider, asked_at, reason);
        }
        self.alarm.ring();
    }

    /// The dial for a [`CheckEvent::TestLine`], which began at `began`, has made its connection.
    pub fn on_line_worked(&mut self, began: Duration) {
        self.polls.open_mut().for_each(|round| round.on_line_worked(began));
        self.alarm.ring();
    }

    /// That dial has failed before its time was up.
    pub fn on_line_refused(&mut self, now: Duration, began: Duration) {
        self.polls.open_mut().for_each(|round| round.on_line_refused(now, began));
        self.alarm.ring();
    }

    /// The node's own line has failed.
    pub fn on_cut_off(&mut self, now: Duration) {
        self.polls.open_mut().for_each(|round| round.on_cut_off(now));
        self.proofs.on_cut_off(now);
        self.alarm.ring();
    }

    /// A connection or a dial has ended for a local reason. `was_in_reach` says that its host could be reached before.
    pub fn on_dropped(&mut self, now: Duration, provider: Option<ProviderId>, was_in_reach: bool) {
        self.polls.open_mut().for_each(|round| round.on_dropped(now, provider, was_in_reach));
        if was_in_reach {
            self.on_cut_off(now);
        }
        self.alarm.ring();
    }

    /// As [`Round::keeps_visits`].
    pub fn keeps_visits(&self) -> bool {
        self.polls.keeps_visits()
    }

    /// Whether a poll needs the connections to this provider to stay open.
    pub fn keeps_visit_to(&self, provider: ProviderId) -> bool {
        self.keeps_visits() || self.polls.wants_echoes_of(provider)
    }

    /// The computer has joined another network, or the same one again.
    pub fn on_moved(&mut self, now: Duration) {
        self.polls.open_mut().for_each(|round| round.on_certain_outage(now));
        self.alarm.ring();
    }

    /// The node is about to sign a swap, and must hear some provider first.
    pub fn want_contact(&mut self, now: Duration) {
        self.events.extend(self.contact.want(now, &self.roster).iter().map(CheckEvent::Ask));
        self.alarm.ring();
    }

    /// A long run of headers has moved on, so the providers owe none yet.
    pub fn on_headers_coming(&mut self, now: Duration) {
        self.roster.headers_are_coming(now);
    }

    /// A provider was asked for the header of this block, and did not give it.
    pub fn on_header_withheld(&mut self, now: Duration, provider: ProviderId, block: BlockId) {
        self.roster[provider].on_header_withheld(now, block);
        self.alarm.ring();
    }

    /// A provider has sent good headers up to this one, and their times are too far ahead.
    pub fn on_headers_put_off(&mut self, provider: ProviderId, branch: Chain) {
        self.roster[provider].early_tip = Some(branch);
        self.alarm.ring();
    }

    pub fn on_newer_version(&mut self) {
        self.met_newer_version = true;
        self.alarm.ring();
    }

    /// A provider sent something that is provably wrong.
    pub fn on_lie(&mut self, now: Now, provider: ProviderId, evidence: Evidence) {
        self.events.extend(self.roster.blame(now, provider, evidence).map(CheckEvent::Blamed));
        self.alarm.ring();
    }

    /// Returns whether a statement was waiting for this block.
    pub fn on_applied(
        &mut self,
        block: BlockId,
        ledger: LedgerHash,
        proven: Option<Proven>,
    ) -> bool {
        self.proofs.on_ledger_moved(block.height, proven);
        if self.proofs.must_go_back() {
            self.alarm.ring();
        }
        self.audit.on_applied(block, ledger)
    }

    pub fn on_rewound(&mut self, block: BlockId, ledger: LedgerHash, proven: Option<Proven>) {
        // Whoever contradicted blocks that came by proof, and are now undone, may have been right.
        if self.proofs.proven() != proven {
            self.audit.lies.clear();
        }
        self.proofs.on_ledger_moved(block.height, proven);
        self.audit.on_rewound(block, ledger);
        for statement in self.roster.iter().filter_map(|(_, watch)| watch.latest.as_ref()) {
            self.audit.compare(statement);
        }
        self.alarm.ring();
    }

    /// Takes a provider's checked answer in a dispute. Returns the heights at which the node must
    /// read its own hashes, for [`CrossCheck::on_own_past`].
    pub fn on_past_hashes(
        &mut self,
        provider: ProviderId,
        past: Option<PastHashes>,
    ) -> Option<Heights> {
        self.alarm.ring();
        self.proofs.on_past_hashes(provider, past)
    }

    pub fn on_own_past(&mut self, heights: Heights, own: &[PastBlock]) {
        self.proofs.on_own_past(heights, own);
        self.alarm.ring();
    }

    /// Takes a release that most of the roster has signed. Returns the heights for [`CrossCheck::on_own_past`].
    pub fn on_release(&mut self, provider: ProviderId, release: &SignedRelease) -> Option<Heights> {
        self.proofs.on_release(provider, release.block, release.ledger)
    }

    /// A provider has sent the bundle of a disputed block, and that is being checked.
    pub fn on_disputed_bundle(&mut self, provider: ProviderId, block: BlockId) {
        self.proofs.on_bundle(provider, block);
    }

    pub fn on_rechecked(&mut self, provider: ProviderId, block: BlockId, is_bundle: bool) {
        self.proofs.on_rechecked(provider, block, is_bundle);
        self.alarm.ring();
    }

    pub fn on_past_unreadable(&mut self) {
        self.proofs.condemn();
        self.alarm.ring();
    }

    pub fn on_false_proof(&mut self, evidence: Bytes) {
        self.proofs.on_false_proof(evidence);
        self.alarm.ring();
    }

    /// The ledger has gone back below its proofs, and no block above that counts as verified.
    pub fn on_proofs_dropped(&mut self, tip: &Chain) {
        if self.showing.block().height() > tip.height() {
            self.showing.set(tip.clone());
        }
        self.showing.unconfirm();
    }

    /// The store found damage, so the shown block must be replayed and agreed again.
    pub fn on_damage(&mut self) {
        self.showing.unconfirm();
    }

    /// The headers in memory were dropped, so every signed block must be looked up again.
    pub fn on_headers_dropped(&mut self, now: Duration) {
        self.roster.unresolve(now);
        self.polls.forget_tip();
        self.alarm.ring();
    }

    /// Nothing said before a sleep is current after it.
    pub fn on_wake(&mut self, now: Now, keeps_anchors: bool) {
        self.roster.on_wake(keeps_anchors);
        self.proofs.on_absence();
        self.polls = Polls::starting(now.elapsed, &self.roster, self.polls.schedule().afresh());
        self.alarm.ring();
    }

    /// Begins again as after a restart, but with the anchors and the notes. `former` has each provider's last place.
    pub fn change_roster(
        &mut self,
        now: Now,
        rules: &Rules,
        former: &[Option<ProviderId>],
        records: Records,
        poll_window: Duration,
        applied: &Chain,
    ) {
        // The disk may have refused the newest record.
        let mut votes = VoteRecord::of(self.showing.block(), &self.roster);
        self.record = VoteRecord::default();
        votes.renumber(|last| Some(former.iter().position(|it| *it == Some(last))? as ProviderId));
        let roster = Roster::new(now, rules, Records { votes, ..records }, applied.clone());
        let last = std::mem::replace(&mut self.roster, roster);
        for (provider, place) in (0..).zip(former) {
            place.iter().for_each(|it| self.roster[provider].take_anchor_of(&last[*it]));
        }
        let schedule = self.polls.schedule().with_window(poll_window);
        self.polls = Polls::listening(now.elapsed, &self.roster, schedule);
        self.audit.forget_providers();
        self.proofs.forget_providers();
        self.showing.unconfirm();
        (self.contact, self.reports, self.mismatch) = Default::default();
        self.time_inquiry = TimeInquiry::new(rules.monitors.len());
        (self.minority_dissents, self.events) = Default::default();
        self.alarm.ring();
    }

    /// A provider shows its full node's tip as soon as it has replayed it.
    pub fn show_own_tip(&mut self, tip: Chain) {
        // The next review works it out anew, and a status may be published before that.
        let certified = self.certified.and_then(|it| self.showing.block().ancestor(it.height));
        self.certified = certified.and_then(|it| it.fork_point(&tip)).map(Chain::id);
        self.showing.set(tip);
    }

    /// A provider's review. Its full node chooses the target, so it only audits the others.
    pub fn review_as_provider(&mut self, view: &View, target: &Chain) {
        self.begin_review(view);
        let (now, choice) = (view.now.elapsed, Choice::undisputed(target.clone()));
        self.roster.assess(now, &mut self.alarm, &choice, &view.replay.tip);
        self.polls.advance_without_asking(now, &mut self.alarm, &self.roster, target);
        self.review_shown(view, None);
        self.review_mismatch(view);
        // Its own full node shows it the chain, so it is never out of touch.
        self.review_downtime(now, Some(self.polls.online_since()), None);
    }

    /// A lite node's review.
    pub fn review(&mut self, view: &View) -> Decision {
        self.begin_review(view);
        let (now, applied) = (view.now.elapsed, &view.replay.tip);
        if self.is_out_of_touch(view) {
            self.polls.forget_tip();
        }
        self.roster.review_majority_work(now);
        let (verdict, choice) = self.vote(view);
        self.roster.owe_poll = self.polls.unproven();
        if verdict.chosen.as_ref().is_none_or(|it| it.work() < view.tree.heaviest().work()) {
            let doubted = self.roster.ids().filter(|id| self.roster[*id].take_doubt());
            self.events.extend(doubted.map(CheckEvent::Ask));
        }
        let brakes = verdict.holds.iter().filter(|hold| hold.is_brake);
        self.minority_dissents = brakes.map(|hold| (hold.provider, hold.block)).collect();
        self.events.extend(self.contact.review(now, &mut self.alarm, &self.roster));
        self.events.extend(self.roster.take_unsaved().map(CheckEvent::ConflictCounted));
        // The first to answer must not get to choose the block.
        let wanted = verdict.chosen.as_ref().filter(|_| self.polls.knows_tip());
        if !self.polls.knows_tip() {
            self.showing.fall_behind();
        } else if verdict.shown == Fate::Withdrawn {
            self.showing.unconfirm();
        }
        let before = self.showing.block().clone();
        let is_held = self.review_proofs(view, &choice, wanted);
        // While the ledger is held, the providers' hashes say nothing for or against it.
        if !is_held && self.review_mismatch(view) && view.replay.may_revalidate() {
            self.events.push_back(CheckEvent::Revalidate);
        } else if wanted.is_some() && !is_held {
            self.events.extend(self.showing.advance(view, &self.audit, &verdict));
        }
        // The verdict was on the block before, so the new one needs a review of its own.
        if verdict.shown != Fate::Passes && *self.showing.block() != before {
            self.alarm.ring();
        }
        self.reports.follow(self.polls.online_since(), &mut self.roster);
        let believed_until = wanted.and_then(|_| self.believed_until(view, &choice));
        let offset = self.showing.age.clock.review(view.now, &self.roster);
        self.events.extend(offset.map(CheckEvent::ClockOffset));
        self.showing.age.measure_fast_clocks(view.now, &mut self.roster);
        let shown =
            self.showing.judge(view, &mut self.alarm, &self.roster, &verdict, believed_until);
        let is_agreed = self.polls.knows_tip() && self.roster.most_are_near(now, &choice.target);
        let is_chosen = wanted.is_some_and(|wanted| wanted.contains(self.showing.block().id()));
        let standing = self.showing.confirmed().filter(|_| is_chosen && verdict.is_near);
        let earlier = standing.map(|it| it.fork_point(&before).map_or(0, Chain::height));
        self.review_shown(view, earlier);
        if self.record.update(self.showing.block(), &self.roster) {
            self.events.push_back(CheckEvent::Voted(Box::new(self.record.clone())));
        }
        let shown = if is_held { Shown::Trailing } else { shown };
        let agreed = is_agreed.then_some(&choice.target);
        self.review_downtime(now, self.polls.proven_online_since(), agreed);
        let is_due = self.reports.ask(now, &mut self.alarm, &self.roster, is_agreed);
        let (reason, valid_until) = self.state(view, &choice, verdict.is_conflict, shown);
        let wants_time = reason == Reason::Clock && self.review_time(view.now);
        self.events.extend((is_due || wants_time).then_some(CheckEvent::AskMonitors));
        if reason == Reason::Current {
            let confirmed = self.proofs.on_shown(self.showing.block().height());
            self.events.extend(confirmed.map(CheckEvent::Confirmed));
        }
        // A liar's dissent may be of any depth, and must not cost a rollback of that depth.
        if !verdict.is_near && choice.target.work() < applied.work() {
            return Decision { target: applied.clone(), reason, valid_until };
        }
        let witness = wanted.and_then(|wanted| self.witness(view, &choice, wanted)).cloned();
        Decision { target: witness.unwrap_or(choice.target), reason, valid_until }
    }

    /// Corrects a clock that seems fast, as far as others agree. Returns whether to ask the monitors.
    fn review_time(&mut self, now: Now) -> bool {
        let clock = &mut self.showing.age.clock;
        let Some(over_most) = clock.lead_over_most(now, &self.roster) else { return false };
        let step = self.time_inquiry.step(now, &mut self.alarm);
        if let time_inquiry::Step::Lead(lead) = step
            && clock.borrow(now, lead.min(over_most))
        {
            self.alarm.ring();
        }
        matches!(step, time_inquiry::Step::Ask)
    }

    fn review_downtime(
        &mut self,
        now: Duration,
        online_since: Option<Duration>,
        agreed: Option<&Chain>,
    ) {
        let clock = &mut OnlineClock { now, online_since, alarm: &mut self.alarm };
        let mut has_changed = false;
        for provider in self.roster.ids() {
            has_changed |=
                self.roster[provider].review_downtime(clock, self.showing.block(), agreed);
        }
        self.events.extend(has_changed.then_some(CheckEvent::ProvidersChanged));
    }

    /// Takes notes, and runs the polls until the verdict is settled for this instant.
    fn vote(&mut self, view: &View) -> (Verdict, Choice) {
        let (now, tree, applied) = (view.now.elapsed, view.tree, &view.replay.tip);
        let mut ballots = None;
        loop {
            let knows_tip = self.polls.knows_tip();
            let (shown, won) = (self.showing.block(), self.won.take().filter(|_| knows_tip));
            let heard = self.roster.voting(now, &mut self.alarm);
            let dossier = Dossier {
                now: view.now,
                tree,
                shown,
                won: won.as_ref(),
                heard,
                online_since: self.polls.online_since(),
            };
            let roster = &mut self.roster;
            dossier.note_lacks(roster, self.polls.answered());
            if knows_tip {
                dossier.presume_lacks(roster, roster.most_are_near(now, tree.heaviest()));
            }
            self.events
                .extend(deep_fork::to_find(roster, view).into_iter().map(CheckEvent::FindFork));
            let mut verdict = dossier.verdict(roster, ballots.as_ref());
            // In a tip round, the dissenters' headers may still be on their way. A node that hears nobody waits
            // for its own line.
            let settled = (knows_tip && !heard.is_empty()).then_some(&verdict);
            if dossier.count(roster, settled, &mut self.alarm) {
                verdict = dossier.verdict(roster, ballots.as_ref());
            }
            if knows_tip {
                self.retreats.steady(&mut verdict, tree);
            }
            let confirmed = self.showing.confirmed();
            let choice = Choice::new(now, tree, roster, &verdict, applied, confirmed);
            roster.assess(now, &mut self.alarm, &choice, applied);
            self.won = verdict.won.clone().filter(|_| knows_tip);
            let dossier = Dossier { won: self.won.as_ref(), ..dossier };
            let at = Situation { now, roster, dossier, verdict: &verdict, target: &choice.target };
            let progress = self.polls.advance(&at, &mut self.alarm);
            self.events.extend(progress.calls.ask.iter().map(CheckEvent::Ask));
            let anew = if self.polls.knows_tip() { CheckEvent::Poll } else { CheckEvent::AskAnew };
            self.events.extend(progress.calls.ask_anew.iter().map(anew));
            self.events.extend(progress.calls.line_test.map(CheckEvent::TestLine));
            let Some(Closed { ballots: closed, absent, since }) = progress.closed else {
                let echoed = self.polls.send_echoes(&at, &mut self.alarm);
                self.events.extend(echoed.iter().map(CheckEvent::Echo));
                roster.owe_tip_round = self.polls.contested(&at, &mut self.alarm);
                return (verdict, choice);
            };
            dossier.note_lacks(roster, closed.spoke);
            absent.iter().for_each(|provider| roster[provider].miss_deadline(since));
            ballots = Some(closed);
        }
    }

    /// Works out how much of the shown block is certified, and [tends the notes](Dossier::tend_notes).
    fn review_shown(&mut self, view: &View, earlier: Option<u32>) {
        let (tree, shown) = (view.tree, self.showing.block());
        let heard = self.roster.voting(view.now.elapsed, &mut self.alarm);
        let dossier = Dossier {
            now: view.now,
            tree,
            shown,
            won: None,
            heard,
            online_since: self.polls.online_since(),
        };
        let certified = dossier.read(&self.roster, |facts| facts.certified(shown));
        self.certified = certified.and_then(|height| shown.ancestor(height)).map(Chain::id);
        dossier.tend_notes(&mut self.roster, earlier);
    }

    fn believed_until(&mut self, view: &View, choice: &Choice) -> Option<Duration> {
        let minority = Minority {
            now: view.now.elapsed,
            online_since: self.polls.online_since(),
            roster: &self.roster,
            target: &choice.target,
            shown: self.showing.block(),
            tree: view.tree,
            reports: &self.reports,
            is_following: self.showing.is_following(),
        };
        minority.believed_until(&mut self.alarm)
    }

    /// Returns whether the ledger rests on proofs that are false, or may yet be shown to be.
    fn review_proofs(&mut self, view: &View, choice: &Choice, wanted: Option<&Chain>) -> bool {
        if !self.polls.knows_tip() {
            self.proofs.on_absence();
        }
        // A dispute is about all the proofs at once, so it waits until no more can come.
        let applied = &view.replay.tip;
        let has_caught_up = wanted.is_some_and(|wanted| applied.contains(wanted.id()))
            && applied.height() + MAX_LAG >= choice.target.height();
        let ask =
            self.proofs.review(view.now.elapsed, &mut self.alarm, &self.roster, has_caught_up);
        self.events.extend(ask.unwrap_or_default().iter().map(CheckEvent::Ask));
        self.events
            .extend(self.proofs.goes_back_to().map(|above| CheckEvent::DropProofs { above }));
        self.proofs.holds_ledger()
    }

    /// Whether no provider has been heard for so long that the chain may have moved on unnoticed.
    fn is_out_of_touch(&mut self, view: &View) -> bool {
        let heard = self.roster.last_signed();
        heard.is_none_or(|heard| self.alarm.reached(view.now.elapsed, heard + OUT_OF_TOUCH))
            || self.contact.is_lost(view.now.elapsed, &mut self.alarm)
    }

    /// A block above the target that must be replayed before `wanted` can be shown. A dissent may
    /// cut the branch at a block for which nobody has signed a ledger hash. The hash at the disputed
    /// tip vouches for it too, and without that one liar could keep every starting node unsynced.
    fn witness(&self, view: &View, choice: &Choice, wanted: &Chain) -> Option<&Chain> {
        let target = &choice.target;
        if !view.replay.tip.contains(target.id())
            || self.audit.agreed_height(wanted) == Some(wanted.height())
        {
            return None;
        }
        let hashed = self.roster.current().filter(|watch| !watch.is_replaying());
        let tips = hashed.filter_map(|watch| watch.tip.as_ref());
        let near = tips.filter(|tip| tip.contains(target.id()) && distance(tip, target) <= MAX_LAG);
        near.clone().max_by_key(|tip| (near.clone().filter(|other| other == tip).count(), tip.id()))
    }

    /// Takes in new headers, and settles blame.
    fn begin_review(&mut self, view: &View) {
        self.alarm = Alarm::silent();
        self.events.extend(self.roster.resolve(view.tree).into_iter().map(CheckEvent::Resolved));
        for provider in self.roster.ids() {
            let watch = &mut self.roster[provider];
            watch.notice_return();
            watch.bar.review(view.tree.heaviest());
            watch.review_dissents(view.now.elapsed, view.tree.heaviest());
        }
        for (provider, blamed_at) in self.roster.lapse(view.now.elapsed) {
            // A provider that has signed the same lie since is blamed again at once.
            let watch = &self.roster[provider];
            let signed_since = watch.latest.iter().filter(|_| watch.news_at > blamed_at);
            signed_since.for_each(|latest| self.audit.compare(latest));
        }
        // In a long catch-up the headers in memory no longer reach the shown block.
        if let Some(verified) = view.replay.tip.fork_point(self.showing.block()) {
            self.proofs.set_verified(verified.height());
        }
        self.audit.comparisons.drain(..).for_each(|comparison| self.proofs.on_compared(comparison));
        let lies = std::mem::take(&mut self.audit.lies);
        for (provider, evidence) in self.proofs.pass_blame(view.now.elapsed, lies) {
            let blame = self.roster.blame(view.now, provider, evidence);
            self.events.extend(blame.map(CheckEvent::Blamed));
        }
    }

    /// Returns whether every provider that counts has contradicted the replay.
    fn review_mismatch(&mut self, view: &View) -> bool {
        let (now, alarm, applied) = (view.now.elapsed, &mut self.alarm, &view.replay.tip);
        let refuted = self.mismatch.review(now, alarm, &self.roster, &self.audit, applied);
        let Some(block) = refuted.filter(|_| self.polls.knows_tip()) else { return false };
        if self.mismatch.enter(applied.ancestor(block.height).unwrap_or(applied)) {
            self.events.push_back(CheckEvent::Mismatch(block));
        }
        true
    }

    /// The first reason that applies, and until when `Current` holds without further news.
    fn state(
        &mut self,
        view: &View,
        choice: &Choice,
        is_conflict: bool,
        shown: Shown,
    ) -> (Reason, Duration) {
        let (now, replay) = (view.now.elapsed, view.replay);
        let waiting = match replay.tip.contains(choice.target.id()) {
            _ if replay.is_faulty() => Reason::LocalFault,
            true => Reason::AwaitingProviders,
            false => Reason::CatchingUp,
        };
        let is_deserted =
            self.is_out_of_touch(view) && !self.polls.has_just_asked(now, &mut self.alarm);
        let vouched_until = self.roster.last_vouched().map(|at| at + OUT_OF_TOUCH);
        let vouched_until = vouched_until.filter(|until| !self.alarm.reached(now, *until));
        let reason = match (vouched_until, shown) {
            _ if self.mismatch.holds() => Reason::LedgerMismatch,
            _ if is_conflict && self.polls.knows_tip() => Reason::DisputedBranch,
            _ if is_deserted && self.met_newer_version => Reason::Upgrade,
            _ if is_deserted => Reason::NoProvider,
            _ if !self.polls.knows_tip() && waiting != Reason::CatchingUp => Reason::Starting,
            _ if !self.polls.knows_tip() => waiting,
            (None, _) if !self.roster.awaits_headers(now) => Reason::NoCurrentProvider,
            (None, _) | (_, Shown::Trailing) => waiting,
            (_, Shown::Old(reason)) => reason,
            (Some(vouched_until), Shown::Recent { until }) => {
                return (Reason::Current, until.min(vouched_until));
            }
        };
        (reason, now)
    }
}
