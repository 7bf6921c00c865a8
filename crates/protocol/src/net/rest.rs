//! Congestion control for the cross-check's calls, while a large fleet's swarm is silent.
//!
//! Such a fleet can ask every provider by datagram, and can't dial them: a dial costs a provider nine answers, and
//! each that fails brings the next. Only a synced node needs to dial in haste, since a provider that it misses may be
//! the only honest one. So those dials have a ration, and a node that would overdraw it *rests*. It asks only by
//! datagram, at the pace of a fleet's poll, and is unsynced once it has missed a provider for long. No provider
//! loses its say, because a rest ends with a tip round unless all have been heard again.

use std::time::Duration;

use kestrel_poll::ProviderSet;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::dialler::{Priority, Ration, is_heard, seems_down};
use super::peer::Errand;
use super::sendings::{Purpose, Way};
use crate::limits::{
    ASK_DIRECTLY, ASK_FOR_HEADER, FIRST_DIALS, FREE_AFTER_ARRIVAL, HEARTBEAT, HEARTBEAT_OVERDUE,
    LONGEST_REST, MINORITY_DIAL_AFTER, OUT_OF_TOUCH, OUTAGE_DIAL_INTERVAL, RATION_BURST,
    REST_SPREAD_WINDOWS, ROUND_DEADLINE, SWEEP_GAP_WINDOWS, SWEEP_TAKES,
};
use crate::{Machine, ProviderId};

pub(crate) struct JamWatch {
    /// When the newest word was signed that came unasked, or when the node arrived.
    relayed_at: Duration,
    /// The providers that have answered a datagram since the node arrived, and when the last did.
    answering: ProviderSet,
    answered_at: Duration,
    /// Once that is long ago and a datagram has been lost, the dials in a row that were served at once.
    prompt_visits: Option<usize>,
    /// These were dialled while their silence was clearly their own, and have not been heard since.
    down: ProviderSet,
    /// When the rationed dials so far will have been paid off.
    paid_at: Duration,
    phase: Phase,
}

#[derive(Clone, Copy)]
enum Phase {
    /// The ration binds from this time on.
    Following { from: Duration },
    /// The cross-check dials no rationed provider.
    Resting(Rest),
    /// The tip round of an arrival, or after a rest. It may overdraw the ration, so that it always ends.
    Returning { since: Duration },
}

#[derive(Clone, Copy)]
struct Rest {
    /// The providers that were rationed when it began.
    spared: ProviderSet,
    began: Duration,
    ends_at: Duration,
    /// When the node next asks: everyone if it has heard anyone since `last_word`, and otherwise one provider.
    asks_at: Duration,
    last_word: Option<Duration>,
    /// It has asked just one, so its own line may be down and any word is news.
    is_seeking: bool,
    /// When the answers to its last sweep are in.
    counts_at: Duration,
    dials_at: Duration,
    /// Counts the single questions, from a random start.
    step: usize,
}

impl JamWatch {
    pub fn new(now: Duration) -> Self {
        let (answering, answered_at, prompt_visits, down, paid_at) = Default::default();
        let phase = Phase::Returning { since: now };
        Self { relayed_at: now, answering, answered_at, prompt_visits, down, paid_at, phase }
    }

    pub fn is_resting(&self) -> bool {
        matches!(self.phase, Phase::Resting(_))
    }

    pub fn on_relayed(&mut self, signed_at: Duration) {
        self.relayed_at = self.relayed_at.max(signed_at);
    }

    pub fn on_datagram_answered(&mut self, now: Duration, provider: ProviderId) {
        self.answering.insert(provider);
        (self.answered_at, self.prompt_visits) = (now, None);
    }

    pub fn on_datagram_lost(&mut self, now: Duration) {
        if now >= self.answered_at + ASK_DIRECTLY {
            self.prompt_visits.get_or_insert(0);
        }
    }

    /// A dial that leaves `now` takes one `gap` to pay off.
    fn credit(&self, now: Duration, gap: Duration) -> usize {
        (now + gap * RATION_BURST).saturating_sub(self.paid_at).div_duration_f32(gap) as usize
    }

    fn is_udp_blocked(&self) -> bool {
        self.prompt_visits >= Some(FIRST_DIALS)
    }

    fn is_swarm_silent(&self, now: Duration) -> bool {
        now >= self.relayed_at + HEARTBEAT_OVERDUE
    }
}

impl Machine {
    /// The providers whose silence is likelier to be a jam than a closed port or an outage of theirs.
    pub(super) fn rationed(&self) -> ProviderSet {
        if let Phase::Resting(rest) = &self.jam.phase {
            return rest.spared;
        }
        let may_be_jam = self.jam.is_swarm_silent(self.out.now)
            && self.turns().are_taken()
            && self.monitor.is_none()
            && !self.jam.is_udp_blocked();
        if may_be_jam { self.jam.answering.without(self.jam.down) } else { ProviderSet::default() }
    }

    /// Brings the account up to date, and says what the cross-check may dial now.
    pub(super) fn ration(&mut self) -> Ration {
        let (now, roster, jam) = (self.out.now, &self.check.roster, &mut self.jam);
        jam.down = jam.down.iter().filter(|it| !is_heard(roster, now, *it)).collect();
        match jam.phase {
            // Only a rest saves up, or a calm fleet would have a whole round's dials in hand.
            Phase::Following { .. } => jam.paid_at = jam.paid_at.max(now),
            Phase::Returning { .. } if self.check.knows_tip() => {
                jam.phase = Phase::Following { from: now + FREE_AFTER_ARRIVAL };
            }
            Phase::Returning { since } => {
                let is_deserted = roster.last_signed().is_none_or(|at| now >= at + OUT_OF_TOUCH);
                if is_deserted && now >= since + ROUND_DEADLINE {
                    jam.phase = Phase::Following { from: now };
                }
            }
            Phase::Resting(_) => {}
        }
        let providers = self.rationed();
        let dials = match self.jam.phase {
            Phase::Following { from } if now >= from && !providers.is_empty() => {
                self.jam.credit(now, self.turns().gap)
            }
            Phase::Resting(_) => 0,
            _ => usize::MAX,
        };
        Ration { providers, dials, is_resting: self.jam.is_resting() }
    }

    /// The cross-check has dialled this provider.
    pub(super) fn pay_for_dial(&mut self, provider: ProviderId) {
        let (now, roster) = (self.out.now, &self.check.roster);
        if !self.jam.is_resting() && self.rationed().contains(provider) {
            self.jam.paid_at = (self.jam.paid_at + self.turns().gap).min(now + LONGEST_REST);
        }
        // A jam that has just begun has cut off only those whose heartbeats were due first.
        let is_missed = roster[provider].heard.is_none_or(|at| now >= at + 2 * HEARTBEAT);
        if is_missed && (seems_down(roster, now, provider) || !self.jam.is_swarm_silent(now)) {
            self.jam.down.insert(provider);
        }
    }

    pub(super) fn begin_rest(&mut self) {
        if self.jam.is_resting() {
            return;
        }
        let (now, spared, window) = (self.out.now, self.rationed(), self.poll_window());
        let last_signed = self.check.roster.last_signed();
        // A fleet loses its probes at one instant. A node that has lost them all may be alone in that.
        let is_seeking = last_signed.is_none_or(|at| now >= at + HEARTBEAT_OVERDUE);
        let pause = if is_seeking { 0.0 } else { self.out.rng.random() };
        // By then it has saved up a dial for each of them.
        let lacking = (spared.len() as u32).saturating_sub(RATION_BURST);
        let spread = (window * REST_SPREAD_WINDOWS).mul_f64(self.out.rng.random());
        let ends_at = self.jam.paid_at + self.turns().gap * lacking + spread;
        self.jam.phase = Phase::Resting(Rest {
            spared,
            began: now,
            ends_at: ends_at.min(now + LONGEST_REST),
            asks_at: now + window.mul_f64(pause),
            last_word: last_signed.filter(|_| is_seeking),
            is_seeking,
            counts_at: Duration::MAX,
            dials_at: now,
            step: self.out.rng.random::<u16>().into(),
        });
        self.sendings.give_up(spared);
        self.check.begin_rest(spared);
    }

    /// `calls_roll` says that the node has too little to go on for a tip round that asks only the missing.
    pub(super) fn end_rest(&mut self, calls_roll: bool) {
        if self.jam.is_resting() {
            let spared = self.rationed();
            self.jam.phase = Phase::Returning { since: self.out.now };
            let way = if self.jam.is_udp_blocked() { Way::Visit } else { Way::Datagram };
            self.sendings.forget_losses(spared, way);
            self.dialler.forget_losses(spared);
            self.check.end_rest(self.out.now, calls_roll);
            self.act_on_check();
        }
    }

    /// After a start, a wake or a move the node is in step with nobody, and knows nothing of its line.
    pub(super) fn forget_jam(&mut self) {
        self.end_rest(true);
        self.jam = JamWatch::new(self.out.now);
    }

    /// A dial of `dialled_at` has brought this provider's answer. In a jam, dials fare worse than datagrams do.
    pub(super) fn judge_udp(&mut self, provider: ProviderId, dialled_at: Duration) {
        // Of a whole round's dials, a few get through by chance.
        let counts = self.rationed().contains(provider)
            && !matches!(self.jam.phase, Phase::Returning { .. });
        let (now, Some(visits)) =
            (self.out.now, self.jam.prompt_visits.as_mut().filter(|_| counts))
        else {
            return;
        };
        if now >= dialled_at + MINORITY_DIAL_AFTER {
            return *visits = 0;
        }
        *visits += 1;
        if self.jam.is_udp_blocked() {
            self.end_rest(true);
        } else if let Phase::Resting(rest) = &mut self.jam.phase {
            rest.dials_at = now;
        }
    }

    /// The spared providers whose headers relays have had their time to bring.
    fn owe_headers(&self) -> impl Iterator<Item = (ProviderId, Duration)> {
        self.rationed().iter().filter_map(|provider| {
            let watch = &self.check.roster[provider];
            let since = watch.unresolved_since.filter(|_| !watch.failed_to_prove)?;
            Some((provider, since + ASK_FOR_HEADER))
        })
    }

    fn has_news(&self, rest: &Rest) -> bool {
        self.check.roster.last_signed() > rest.last_word
    }

    fn sweeps_or_seeks_at(&self, rest: &Rest) -> Duration {
        if rest.is_seeking && self.has_news(rest) { Duration::ZERO } else { rest.asks_at }
    }

    /// A rest has at most one dial in each window: to see whether only TCP works, or for the header of a tip.
    fn dials_at(&self, rest: &Rest) -> Duration {
        let test = self.jam.prompt_visits.map(|_| Duration::ZERO);
        let headers = self.owe_headers().map(|(_, at)| at);
        headers.chain(test).min().map_or(Duration::MAX, |at| at.max(rest.dials_at))
    }

    pub(crate) fn rest_deadline(&self) -> Duration {
        let Phase::Resting(rest) = &self.jam.phase else { return Duration::MAX };
        if self.check.missed(self.out.now).is_empty() {
            return Duration::ZERO;
        }
        rest.ends_at.min(rest.counts_at).min(self.sweeps_or_seeks_at(rest)).min(self.dials_at(rest))
    }

    pub(crate) fn tend_rest(&mut self) {
        let Phase::Resting(mut rest) = self.jam.phase else { return };
        let (now, window, spared) = (self.out.now, self.poll_window(), self.rationed());
        let missed = self.check.missed(now).len();
        let is_counted = now >= rest.counts_at;
        if missed == 0 || is_counted && missed <= self.jam.credit(now, self.turns().gap) {
            return self.end_rest(false);
        } else if now >= rest.ends_at {
            return self.end_rest(true);
        } else if is_counted {
            rest.counts_at = Duration::MAX;
        }
        if now >= self.dials_at(&rest) {
            let due = self.owe_headers().filter(|(_, at)| now >= *at).map(|(it, _)| it);
            let signers = ProviderSet::from_iter(due);
            let among = if signers.is_empty() { spared } else { signers };
            let provider = among.iter().choose(&mut self.out.rng);
            if let Some(ticket) = provider.and_then(|it| self.pass_gate(it, Priority::Routine)) {
                self.visit_provider(ticket, Errand::Listen);
            }
            let pause =
                if signers.is_empty() { window.max(2 * (now - rest.began)) } else { window };
            rest.dials_at = now + pause;
        }
        if now >= self.sweeps_or_seeks_at(&rest) {
            rest.is_seeking = !self.has_news(&rest);
            rest.last_word = self.check.roster.last_signed();
            match rest.is_seeking {
                true => self.seek(&mut rest, spared),
                false => self.sweep(&mut rest, spared),
            }
        }
        self.jam.phase = Phase::Resting(rest);
    }

    /// Asks the next provider. That takes as many questions as sweeps do, and soon finds the end of an outage.
    fn seek(&mut self, rest: &mut Rest, spared: ProviderSet) {
        let asked = spared.iter().skip(rest.step % spared.len()).take(1).collect();
        self.sendings.begin(&mut self.out, Purpose::Probe, asked, ProviderSet::default());
        let pause = self.out.rng.random_range(OUTAGE_DIAL_INTERVAL);
        let pause = pause.max(self.poll_window() / spared.len() as u32);
        (rest.asks_at, rest.step) = (self.out.now + pause, rest.step + 1);
    }

    /// Asks every provider that has not just been heard, with one repeat.
    fn sweep(&mut self, rest: &mut Rest, spared: ProviderSet) {
        let (now, roster) = (self.out.now, &self.check.roster);
        let is_stale =
            |it: &ProviderId| roster[*it].heard.is_none_or(|at| now > at + HEARTBEAT / 2);
        let asked = ProviderSet::from_iter(spared.iter().filter(is_stale));
        if !asked.is_empty() {
            self.sendings.begin(&mut self.out, Purpose::Probe, asked, ProviderSet::default());
            self.sendings.expect_crowds(&mut self.out, asked);
        }
        let gap = self.poll_window().mul_f64(self.out.rng.random_range(SWEEP_GAP_WINDOWS));
        (rest.counts_at, rest.asks_at) = (now + SWEEP_TAKES, now + gap.max(SWEEP_TAKES));
    }
}
