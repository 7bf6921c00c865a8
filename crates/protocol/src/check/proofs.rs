//! Guards a ledger that rests on run proofs, so that a broken proof system alone gives no wrong balance.
//!
//! Elsewhere a provider that contradicts the replay is simply wrong. Here it may be the only one that is
//! right, however many agree with the node. So it gets a [`Dispute`] before it is blamed, and the ledger
//! is shown only once every provider that is heard has agreed with it or lost. If a dispute settles
//! nothing, the node takes the blocks that it has yet to show again, without proofs.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_ledger::{LedgerHash, Proven};

use super::audit::Comparison;
use super::dispute::{Circumstances, Dispute, Outcome, Question, Wait};
use super::roster::Roster;
use super::watch::Watch;
use crate::limits::{ANSWER_TAKES, ROUND_DEADLINE};
use crate::statement::Epoch;
use crate::timing::Alarm;
use crate::{Evidence, Heights, PastBlock, PastHashes, ProviderId, ProviderSet};

/// One provider's position on the proven blocks.
#[derive(Default)]
struct Party {
    /// It has agreed with the replay up to this height, or has had its chance to contest that.
    heard_through: u32,
    /// It has agreed with the replay up to this height.
    agreed_through: u32,
    /// It contradicts the replay, and has no hashes from far enough back to say where that began.
    cannot_tell: bool,
    /// It let its dispute run out, so nobody knows whether it was right.
    has_forfeited: bool,
    /// A bundle has refuted it, so it has no more say on the blocks up to this height. That is all
    /// of them, until the node has been away.
    convicted_through: u32,
    /// The newest block for which it has signed another hash than the replay's.
    objection: Option<(BlockId, Epoch)>,
    /// The objection that it last had a dispute about.
    disputed: Option<(BlockId, Epoch)>,
    /// Its hashes of this epoch contradict none of the proofs, whatever it signs for later blocks.
    answered_in: Option<Epoch>,
    dispute: Option<Dispute>,
    /// The signed release that it has shown, while the node reads its own hash at that block.
    release: Option<(BlockId, LedgerHash)>,
    /// What it will be blamed for, if its dispute does not show a proof to be false.
    suspended_blame: Option<Evidence>,
}

impl Party {
    fn has_say(&self, proven: Proven) -> bool {
        self.convicted_through < proven.last
    }

    fn objects(&self, proven: Proven) -> bool {
        self.objection != self.disputed
            && self.objection.is_some_and(|(_, epoch)| self.answered_in != Some(epoch))
            && self.has_say(proven)
    }

    /// Whether its dispute has ended with neither side shown to be wrong.
    fn is_unsettled(&self) -> bool {
        self.cannot_tell || self.has_forfeited
    }

    fn is_contesting(&self, now: Duration, proven: Proven) -> bool {
        match &self.dispute {
            Some(dispute) => !dispute.is_stalled(now),
            None => self.objects(proven) || self.release.is_some(),
        }
    }

    /// Whether it is heard, and has proven blocks on which the node has yet to hear it. Its statements
    /// may have no hash, or be of blocks that the node has not replayed.
    fn owes_word(&self, now: Duration, watch: &Watch, proven: Proven) -> bool {
        let signed = watch.latest.as_ref().map_or(0, |latest| latest.claim.block.height);
        self.has_say(proven)
            && watch.is_heard(now)
            && signed >= proven.first
            && self.heard_through < signed.min(proven.last)
    }

    fn end_dispute(&mut self, outcome: Outcome) {
        let Some(Dispute { heights, epoch, .. }) = self.dispute.take() else { return };
        (self.heard_through, self.disputed) = (self.heard_through.max(heights.to), self.objection);
        self.cannot_tell = outcome == Outcome::CannotTell
            || outcome == Outcome::NoHashes && self.objection.is_some();
        self.has_forfeited = outcome == Outcome::Forfeited;
        // After any other outcome, the same question may get further next time.
        let is_answered =
            outcome == Outcome::Dropped || outcome == Outcome::Agreed { through: heights.to };
        self.answered_in = epoch.filter(|_| is_answered);
        match outcome {
            Outcome::Agreed { through } => self.agreed_through = self.agreed_through.max(through),
            Outcome::Convicted => self.convicted_through = u32::MAX,
            _ => {}
        }
    }
}

pub(crate) struct ProofGuard {
    proven: Option<Proven>,
    /// It stays empty in a node that has never rested on proofs.
    parties: BTreeMap<ProviderId, Party>,
    /// Since when only disputes have stood between the proven blocks and their being shown.
    hearing_since: Option<Duration>,
    /// When one provider was asked for a sign of life, if the others have yet to be.
    called_at: Option<Duration>,
    /// The ledger may rest on no proof of a block above this height, because the node could not defend
    /// those, or was told to take none. That lasts until it restarts, or it might come to the same
    /// ledger again and again.
    ceiling: Option<u32>,
    /// The cross-check has passed the ledger up to this height.
    verified: u32,
    /// Evidence that a proof of this version was false. It is empty if the node cannot show that to others.
    false_proof: Option<Bytes>,
    /// The proofs that the cross-check last passed.
    confirmed: Option<Proven>,
}

impl ProofGuard {
    pub(super) fn new(
        proven: Option<Proven>,
        verified: u32,
        is_confirmed: bool,
        false_proof: Option<Bytes>,
        takes_proofs: bool,
    ) -> Self {
        let (parties, hearing_since, called_at) = Default::default();
        let ceiling = (!takes_proofs || false_proof.is_some()).then_some(0);
        let confirmed = proven.filter(|_| is_confirmed);
        Self {
            proven,
            parties,
            hearing_since,
            called_at,
            ceiling,
            verified,
            false_proof,
            confirmed,
        }
    }

    pub(super) fn forget_providers(&mut self) {
        (self.parties, self.hearing_since) = Default::default();
    }

    pub fn proven(&self) -> Option<Proven> {
        self.proven
    }

    /// Whether the node takes no more proofs.
    pub fn has_ended(&self) -> bool {
        self.ceiling.is_some()
    }

    /// What the node can show others of a false proof.
    pub fn evidence(&self) -> Option<&Bytes> {
        self.false_proof.as_ref().filter(|evidence| !evidence.is_empty())
    }

    /// What each provider is asked to supply. Two disputes may ask the same.
    pub fn questions(&self) -> impl Iterator<Item = (ProviderId, Question)> {
        let open = self.parties.values().filter_map(|party| party.dispute.as_ref()?.question());
        open.flat_map(|(asked, question)| asked.iter().map(move |provider| (provider, question)))
    }

    pub(super) fn must_go_back(&self) -> bool {
        self.goes_back_to().is_some()
    }

    /// The height above which the ledger has proven blocks that it must undo.
    pub(super) fn goes_back_to(&self) -> Option<u32> {
        self.ceiling.filter(|ceiling| self.proven.is_some_and(|proven| proven.last > *ceiling))
    }

    pub(super) fn set_verified(&mut self, height: u32) {
        self.verified = height;
    }

    /// The ledger now stands at `height`, and rests on these proofs.
    pub(super) fn on_ledger_moved(&mut self, height: u32, proven: Option<Proven>) {
        let before = std::mem::replace(&mut self.proven, proven);
        self.verified = self.verified.min(height);
        // A provider has not been heard on the blocks that replace undone ones.
        for party in self.parties.values_mut() {
            party.heard_through = party.heard_through.min(height);
            party.agreed_through = party.agreed_through.min(height);
        }
        if before == proven {
            return;
        }
        self.adjourn();
        let has_gone_back = before.is_some_and(|before| height <= before.last);
        for party in self.parties.values_mut() {
            (party.disputed, party.answered_in) = (None, None);
            (party.cannot_tell, party.has_forfeited) = (false, false);
            // Blocks that are replayed again may come by other proofs, but a liar stays caught.
            if has_gone_back {
                *party = Party { convicted_through: party.convicted_through, ..Party::default() };
            }
        }
    }

    /// The node has slept or been cut off. No provider's silence meanwhile counts against it, and a
    /// convicted one may have been repaired, so it has a say on the proofs that come next.
    pub(super) fn on_absence(&mut self) {
        self.adjourn();
        let last = self.proven.map_or(0, |proven| proven.last);
        for party in self.parties.values_mut() {
            party.convicted_through = party.convicted_through.min(last);
        }
    }

    /// The node's own line has failed, so the deadlines of the open disputes begin again.
    pub(super) fn on_cut_off(&mut self, now: Duration) {
        let disputes = self.parties.values_mut().flat_map(|party| &mut party.dispute);
        disputes.for_each(|dispute| dispute.on_cut_off(now));
    }

    /// Closes the open disputes with no outcome.
    fn adjourn(&mut self) {
        (self.hearing_since, self.called_at) = (None, None);
        self.parties.values_mut().for_each(|party| party.dispute = None);
    }

    pub(super) fn on_compared(
        &mut self,
        Comparison { provider, block, epoch, agrees }: Comparison,
    ) {
        if self.proven.is_some_and(|proven| block.height >= proven.first) {
            let party = self.parties.entry(provider).or_default();
            match agrees {
                true => {
                    party.heard_through = party.heard_through.max(block.height);
                    party.agreed_through = party.agreed_through.max(block.height);
                }
                false => party.objection = Some((block, epoch)),
            }
        }
    }

    /// Takes the providers whose hashes differ from one that the node and another provider share.
    /// Returns those that are to be blamed now, which may include some from earlier calls.
    pub(super) fn pass_blame(
        &mut self,
        now: Duration,
        lies: Vec<(ProviderId, Evidence)>,
    ) -> Vec<(ProviderId, Evidence)> {
        let Some(proven) = self.proven else { return lies };
        self.weigh_objections(proven);
        if self.must_go_back() {
            return Vec::new();
        }
        for (provider, evidence) in lies {
            self.parties.entry(provider).or_default().suspended_blame = Some(evidence);
        }
        let is_undecided = self.has_holding_dispute();
        let may_be_right = |party: &Party| {
            party.is_contesting(now, proven) || party.is_unsettled() && is_undecided
        };
        let lost = self.parties.iter_mut().filter(|(_, party)| !may_be_right(party));
        lost.filter_map(|(&id, party)| Some((id, party.suspended_blame.take()?))).collect()
    }

    /// No bundle has decided against a provider whose dispute is unsettled, and it may be the only
    /// honest one. So one is enough to have the blocks that the node has yet to show taken again
    /// without proofs. Those that it has shown may go back years, and one liar must not make every
    /// node fetch them again. That takes as many providers as agree with the node, and fewer get
    /// a sweep.
    fn weigh_objections(&mut self, proven: Proven) {
        if self.has_holding_dispute() {
            return;
        }
        let count =
            |test: &dyn Fn(&Party) -> bool| self.parties.values().filter(|it| test(it)).count();
        let (against, backing) =
            (count(&|it| it.cannot_tell), count(&|it| it.agreed_through >= proven.last));
        if against >= backing.max(1) {
            self.ceiling = Some(0);
        } else if proven.last > self.verified && count(&Party::is_unsettled) > 0 {
            self.ceiling.get_or_insert(self.verified);
        }
    }

    fn has_holding_dispute(&self) -> bool {
        self.parties.values().filter_map(|party| party.dispute.as_ref()).any(|it| it.holds_ledger)
    }

    /// Opens the disputes that are due, and ends those that have run out of time. `has_caught_up` says that
    /// a round has ended and that the ledger has the providers' block. Returns whom to send a nonce.
    pub(super) fn review(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        roster: &Roster,
        has_caught_up: bool,
    ) -> Option<ProviderSet> {
        let proven = self.proven.filter(|_| !self.must_go_back())?;
        self.hearing_since = self.hearing_since.or(has_caught_up.then_some(now));
        // Liars that spoke up one after another could otherwise each hold the node for a deadline.
        let is_timely = now < self.hearing_since? + ROUND_DEADLINE;
        let heights = Heights { from: proven.first.saturating_sub(1), to: proven.last };
        let heard = roster.those(|watch| watch.is_heard(now));
        let backs = |id: &ProviderId| {
            self.parties.get(id).is_some_and(|party| party.agreed_through >= proven.last)
        };
        let around = Circumstances {
            last_signed: roster.last_signed(),
            verified: self.verified,
            heard,
            backers: heard.iter().filter(backs).collect(),
        };
        let mut needs_nonce = false;
        for (provider, watch) in roster.iter() {
            let party = self.parties.entry(provider).or_default();
            let is_due = party.objects(proven) || party.owes_word(now, watch, proven);
            if is_due && party.dispute.is_none() {
                let holds_ledger = is_timely && party.heard_through < proven.last;
                let epoch = watch.latest.as_ref().map(|latest| latest.claim.epoch());
                party.dispute = Some(Dispute::open(now, provider, epoch, heights, holds_ledger));
            }
            match party.dispute.as_mut().map(|dispute| dispute.wait(now, alarm, around)) {
                Some(Wait::Open { needs_sign_of_life }) => needs_nonce |= needs_sign_of_life,
                Some(Wait::Ended(outcome)) => {
                    if let Outcome::Unrefuted { height } = outcome {
                        let below = self.verified.min(height - 1);
                        self.ceiling = Some(self.ceiling.map_or(below, |lower| lower.min(below)));
                    }
                    party.end_dispute(outcome);
                    alarm.ring();
                }
                None => {}
            }
        }
        self.weigh_objections(proven);
        // A liar that ignored the nonce would make the deadline begin again at the next heartbeat.
        self.called_at.take_if(|at| roster.last_signed() >= Some(*at));
        if self.called_at.take_if(|at| alarm.reached(now, *at + ANSWER_TAKES)).is_some() {
            return Some(roster.ids().collect());
        }
        if !needs_nonce {
            return None;
        }
        alarm.set(*self.called_at.get_or_insert(now) + ANSWER_TAKES);
        let is_bystander = |id: &ProviderId| self.parties[id].dispute.is_none();
        let newest = roster.iter().max_by_key(|(id, watch)| (is_bystander(id), watch.heard));
        newest.map(|(provider, _)| ProviderSet::from_iter([provider]))
    }

    /// Whether the node must neither confirm its ledger nor judge it by the providers' hashes.
    pub(super) fn holds_ledger(&self) -> bool {
        self.must_go_back()
            || self.proven.is_some() && (self.hearing_since.is_none() || self.has_holding_dispute())
    }

    /// The node has confirmed the block at this height. Returns the proofs under it, the first time.
    pub(super) fn on_shown(&mut self, height: u32) -> Option<Proven> {
        let proven = self.proven.filter(|proven| proven.last <= height)?;
        (self.confirmed.replace(proven) != Some(proven)).then_some(proven)
    }

    /// Takes a provider's checked answer. Returns the heights at which the node must read its own hashes.
    pub(super) fn on_past_hashes(
        &mut self,
        provider: ProviderId,
        past: Option<PastHashes>,
    ) -> Option<Heights> {
        let party = self.parties.get_mut(&provider)?;
        let answer = party.dispute.as_mut()?.on_past_hashes(past);
        answer.inspect_err(|outcome| party.end_dispute(*outcome)).ok()
    }

    /// Takes a release that most of the roster has signed. Returns the heights at which the node must
    /// read its own hashes.
    pub(super) fn on_release(
        &mut self,
        provider: ProviderId,
        block: BlockId,
        ledger: LedgerHash,
    ) -> Option<Heights> {
        self.proven.filter(|proven| proven.first <= block.height)?;
        self.parties.get_mut(&provider)?.release = Some((block, ledger));
        Some(Heights::only(block.height))
    }

    /// Takes the node's own blocks at these heights, for every dispute that awaits them.
    pub(super) fn on_own_past(&mut self, heights: Heights, own: &[PastBlock]) {
        let is_whole = own.iter().map(|it| it.block.height).eq(heights.samples());
        for party in self.parties.values_mut() {
            let release =
                party.release.take_if(|(block, _)| heights == Heights::only(block.height));
            let contradicts_release = release.is_some_and(|(block, ledger)| {
                own.iter().any(|own| own.block == block && own.ledger != ledger)
            });
            let dispute = party.dispute.as_mut().filter(|it| it.is_comparing(heights));
            // A node that cannot read what it replayed cannot defend it.
            if contradicts_release || !is_whole && dispute.is_some() {
                self.ceiling = Some(0);
            } else if let Some(outcome) = dispute.and_then(|dispute| dispute.compare(own)) {
                party.end_dispute(outcome);
            }
        }
    }

    /// This provider's answer to [`Question::Bundle`] has come, and is being checked.
    pub(super) fn on_bundle(&mut self, supplier: ProviderId, block: BlockId) {
        let disputes = self.parties.values_mut().flat_map(|party| &mut party.dispute);
        disputes
            .filter_map(|dispute| dispute.search_for(block))
            .for_each(|search| search.on_answer(supplier));
    }

    /// What this provider sent for the block shows no proof to be false. If `is_bundle`, it is the
    /// block's bundle, and as the node replayed it.
    pub(super) fn on_rechecked(&mut self, supplier: ProviderId, block: BlockId, is_bundle: bool) {
        for (&objector, party) in &mut self.parties {
            match party.dispute.as_mut().and_then(|dispute| dispute.search_for(block)) {
                Some(_) if is_bundle || objector == supplier => {
                    party.end_dispute(Outcome::Convicted)
                }
                Some(search) => search.on_bad_bundle(supplier),
                None => {}
            }
        }
    }

    /// The node cannot read what it replayed at a disputed block.
    pub(super) fn condemn(&mut self) {
        if self.proven.is_some() {
            self.ceiling = Some(0);
        }
    }

    /// Ends this version of the proofs, and with it every dispute.
    pub(super) fn on_false_proof(&mut self, evidence: Bytes) {
        self.parties.clear();
        self.ceiling = Some(0);
        if self.evidence().is_none() {
            self.false_proof = Some(evidence);
        }
    }
}
