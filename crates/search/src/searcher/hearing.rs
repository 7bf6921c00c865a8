//! Settles whether an overdue provider's commitment is true, when helpers don't open it.
//!
//! The *accused* and one helper, the *rival*, are led through a [`Bisection`]. It ends at one block, which
//! convicts a side. So all that an honest provider owes is a few small steps, and it keeps its say however
//! slowly it answers lookups. Time counts against it only in rounds that the rival has answered, so the
//! node's own line can't use that time up.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Context;
use super::calls::Purpose;
use crate::ProviderKey;
use crate::commitment::{Bisection, Commitment, Dispute, Finding, Part, Reply, Step};
use crate::filter::Indexed;
use crate::limits::{HEARING_PAUSE, LONGEST_ROUND, STEP_PATIENCE, TIMED_STEPS};
use crate::query::{Answer, Query};

/// Who answers a call. Pairs have the accused first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Accused,
    Rival,
}

pub(super) enum Verdict {
    /// The accused and the rival, if they have lied.
    Convicted([Option<ProviderKey>; 2]),
    /// The accused has not answered its steps.
    Defaulted,
    /// The rival can open this, which is a commitment of the accused's or the newest parts of one.
    Agreed(Commitment),
}

#[derive(Default)]
pub(super) struct Hearing {
    case: Option<Case>,
    /// How many there have been. Each helper is the rival in its turn.
    cases: usize,
    /// It picks the relay, and who is asked for the block.
    turn: usize,
    /// How long the accused has owed its step against each rival. Steps against an ally clear no other debt.
    debts: BTreeMap<ProviderKey, Duration>,
    /// The most steps that it has answered against this rival. Only a further one clears its debt, so
    /// it gains nothing by signing another commitment.
    most_steps: u32,
    round: Option<Round>,
    next_round: Duration,
}

struct Case {
    commitment: Commitment,
    rival: ProviderKey,
    stage: Stage,
    steps: u32,
}

enum Stage {
    /// Only the rival is asked, which may merely have been too busy to open the commitment.
    Compare,
    Parts,
    Trie(Bisection),
    Block(Dispute),
}

struct Round {
    began: Duration,
    /// The sound answers so far.
    answers: [Option<Answer>; 2],
    /// How long the accused took to give one, or to fail.
    took: Duration,
}

fn is_asking(side: Side, context: &Context) -> bool {
    let mut calls = context.shared.calls.iter();
    calls.any(|(lane, call)| {
        *lane == context.provider && matches!(call, Purpose::Hearing(it) if *it == side)
    })
}

/// The node has no headers to judge older parts by.
fn since_genesis<'a>(parts: &'a [Part], context: &Context) -> &'a [Part] {
    &parts[..parts.partition_point(|it| it.first >= context.ledger.genesis_height())]
}

fn drop_calls(context: &mut Context) {
    context.drop_calls(|call| matches!(call, Purpose::Hearing(_)));
}

impl Hearing {
    /// Voids the round that is under way. All else stands until the hearing goes on.
    pub fn adjourn(&mut self, context: &mut Context) {
        if self.round.take().is_some() {
            drop_calls(context);
        }
    }

    /// `commitment` is the accused's newest, and `helpers` are the providers that are ahead of it.
    pub fn advance(
        &mut self,
        commitment: Commitment,
        helpers: &[ProviderKey],
        context: &mut Context,
    ) -> Option<Verdict> {
        if self.round.as_ref().is_some_and(|it| it.began < context.situation.online_since) {
            self.debts.clear();
            self.adjourn(context);
        }
        if let Some(verdict) = self.end_round(commitment, context) {
            return Some(verdict);
        }
        if self.round.is_none() && !context.waits_until(self.next_round) {
            self.begin_round(commitment, helpers, context);
        }
        None
    }

    fn begin_round(
        &mut self,
        commitment: Commitment,
        helpers: &[ProviderKey],
        context: &mut Context,
    ) {
        let (accused, helper) = (context.provider, helpers[self.cases % helpers.len()]);
        self.cases += usize::from(self.case.is_none());
        let case = self.case.get_or_insert(Case::new(commitment, helper));
        let calls = &mut context.shared.calls;
        let step = match &case.stage {
            Stage::Compare | Stage::Parts => Step::Parts { last: case.commitment.last },
            Stage::Trie(bisection) => bisection.step(),
            Stage::Block(dispute) => {
                let Some(hash) = context.ledger.hash_at(dispute.height()) else { return };
                // Liars give no block that would convict them, so the accused has its turn too.
                let source = helpers.get(self.turn % (helpers.len() + 1)).unwrap_or(&accused);
                let purpose = Purpose::Hearing(Side::Rival);
                calls.ask_instead(accused, *source, Query::Block(hash), purpose);
                return self.round = Some(Round::new(context));
            }
        };
        let query = |provider, relay| Query::Step { provider, step, relay };
        calls.ask_instead(
            accused,
            case.rival,
            query(case.rival, None),
            Purpose::Hearing(Side::Rival),
        );
        if !matches!(case.stage, Stage::Compare) {
            let relay = Some(self.turn as u8);
            calls.ask(accused, query(accused, None), Purpose::Hearing(Side::Accused));
            calls.ask_swarm_for(accused, query(accused, relay), Purpose::Hearing(Side::Accused));
        }
        self.round = Some(Round::new(context));
    }

    /// Takes the answers that have come, and draws the conclusions once there are no more to wait for.
    fn end_round(&mut self, newest: Commitment, context: &mut Context) -> Option<Verdict> {
        let (case, round) = self.case.as_mut().zip(self.round.as_mut())?;
        let (now, is_own) =
            (context.situation.now, |call: &Purpose| matches!(call, Purpose::Hearing(_)));
        while let Some((Purpose::Hearing(side), answer)) =
            context.shared.calls.take_answer_to(&context.provider, is_own)
        {
            let slot = &mut round.answers[side as usize];
            if slot.is_none() {
                *slot = answer.filter(|it| case.is_met_by(side, it, context));
                round.took = if side == Side::Accused { now - round.began } else { round.took };
            }
        }
        let is_awaited = |side| round.answers[side as usize].is_none() && is_asking(side, context);
        if is_awaited(Side::Accused) || is_awaited(Side::Rival) {
            return None;
        }
        drop_calls(context);
        let Round { began, answers: [own, rivals], took } = self.round.take()?;
        self.next_round = began + HEARING_PAUSE;
        let Some(rivals) = rivals else {
            let is_on_chain = |block| context.ledger.contains(block) == Some(true);
            return match &case.stage {
                Stage::Block(dispute) if is_on_chain(dispute.anchor()) => {
                    self.turn += 1;
                    None
                }
                _ => self.next_rival(None),
            };
        };
        let rival = case.rival;
        let liars = |wrong: [bool; 2], case: &Case| {
            let [accused, rival] = wrong;
            Verdict::Convicted([accused.then_some(context.provider), rival.then_some(case.rival)])
        };
        case.stage = match (&case.stage, &own, &rivals) {
            (Stage::Compare, _, Answer::Step(reply)) => {
                if Commitment::to(&case.parts(reply, context)?) == Some(case.commitment) {
                    let agreed = Verdict::Agreed(case.commitment);
                    return self.next_rival(Some(agreed));
                }
                self.next_round = now;
                case.stage = Stage::Parts;
                return None;
            }
            (Stage::Block(dispute), _, Answer::Block(raw)) => {
                let block = case.block(raw, context)?;
                let verdict = liars(dispute.judge(&block), case);
                self.debts.remove(&case.rival);
                return self.next_rival(Some(verdict));
            }
            (Stage::Parts, Some(Answer::Step(own)), Answer::Step(rivals)) => {
                let (own, rivals) = (case.parts(own, context)?, case.parts(rivals, context)?);
                let [own, rivals] = [&own, &rivals].map(|parts| since_genesis(parts, context));
                let Some(bisection) = Bisection::between([own, rivals]) else {
                    self.debts.remove(&case.rival);
                    return self.next_rival(Commitment::to(rivals).map(Verdict::Agreed));
                };
                Stage::Trie(bisection)
            }
            (Stage::Trie(bisection), Some(Answer::Step(own)), Answer::Step(rivals)) => {
                match bisection.follow([own, rivals]) {
                    Finding::Deeper(deeper) => Stage::Trie(deeper),
                    Finding::Disputed(dispute) => Stage::Block(dispute),
                    Finding::Malformed(wrong) => {
                        let verdict = liars(wrong, case);
                        self.debts.remove(&case.rival);
                        return self.next_rival(Some(verdict));
                    }
                }
            }
            _ => {
                // An honest provider loses its tries in a restart or a fork, and then signs others.
                if newest != case.commitment {
                    *case = Case::new(newest, case.rival);
                }
                // The rival may be pruned, or a liar, where the next can open the commitment.
                self.case.take_if(|_| self.most_steps == 0);
                self.turn += 1;
                return self.charge(rival, took.max(HEARING_PAUSE));
            }
        };
        (case.steps, self.next_round) = (case.steps + 1, now);
        if (self.most_steps + 1..=TIMED_STEPS).contains(&case.steps) {
            self.most_steps = case.steps;
            self.debts.remove(&rival);
            return None;
        }
        // Once the accused has shown its entries, only the rival makes the walk go on.
        if matches!(own, Some(Answer::Step(Reply::Entries(_)))) {
            return None;
        }
        self.charge(rival, took)
    }

    fn charge(&mut self, rival: ProviderKey, time: Duration) -> Option<Verdict> {
        *self.debts.entry(rival).or_default() += time.min(LONGEST_ROUND);
        (self.debts.values().sum::<Duration>() > STEP_PATIENCE).then_some(Verdict::Defaulted)
    }

    /// Closes the case. The next begins afresh, so no rival can use up the accused's time by giving up.
    fn next_rival(&mut self, verdict: Option<Verdict>) -> Option<Verdict> {
        (self.case, self.most_steps, self.turn) = (None, 0, self.turn + 1);
        verdict
    }
}

impl Round {
    fn new(context: &Context) -> Self {
        Self { began: context.situation.now, answers: [None, None], took: Duration::ZERO }
    }
}

impl Case {
    fn new(commitment: Commitment, rival: ProviderKey) -> Self {
        Self { commitment, rival, stage: Stage::Compare, steps: 0 }
    }

    fn is_met_by(&self, side: Side, answer: &Answer, context: &Context) -> bool {
        match (&self.stage, answer) {
            (Stage::Compare | Stage::Parts, Answer::Step(reply)) => {
                self.parts(reply, context).is_some_and(|parts| {
                    side == Side::Rival || Commitment::to(&parts) == Some(self.commitment)
                })
            }
            (Stage::Trie(bisection), Answer::Step(reply)) => {
                bisection.is_met_by(side as usize, reply)
            }
            (Stage::Block(_), Answer::Block(raw)) => self.block(raw, context).is_some(),
            _ => false,
        }
    }

    /// None unless they are of the node's chain, since honest providers on two forks differ.
    fn parts(&self, reply: &Reply, context: &Context) -> Option<Vec<Part>> {
        let parts = self.commitment.parts_in(context.ledger.genesis_height(), reply)?;
        let is_on_chain = |part: &Part| context.ledger.contains(part.last) == Some(true);
        since_genesis(&parts, context).iter().all(is_on_chain).then_some(parts)
    }

    /// None unless this is the block in dispute.
    fn block(&self, raw: &[u8], context: &Context) -> Option<Indexed> {
        let Stage::Block(dispute) = &self.stage else { return None };
        context.ledger.contains(dispute.anchor())?.then_some(())?;
        Indexed::fetched(raw, context.ledger.hash_at(dispute.height())?)
    }
}
