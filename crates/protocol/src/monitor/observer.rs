//! A monitor's timing of each provider.
//!
//! A time that is too long makes nodes pass over a provider that they could have heard, and one that
//! is too short only makes them wait. So every doubt starts a time afresh.

use std::time::Duration;

use super::{Outage, Symptom};
use crate::ProviderId;
use crate::check::roster::Roster;
use crate::check::watch::Watch;
use crate::limits::{LINE_SILENCE, MAX_VERSION_CHARS, ROUND_DEADLINE, SOUNDING_SLACK};

/// What a monitor knows of one provider, beyond its row in the table of providers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Observation {
    /// What the monitor tells nodes about it now.
    pub outage: Option<Outage>,
    /// The release that it says it runs. This is the provider's own text.
    pub version: Option<String>,
    /// How long its last answer to a nonce took, once connected.
    pub delay: Option<Duration>,
    /// The turns in which the monitor's own line worked.
    turns: u64,
    /// Those of them in which it had no outage to report.
    sound_turns: u64,
}

impl Observation {
    /// The share of the monitor's run in which the provider had no outage.
    pub fn uptime(&self) -> Option<f64> {
        (self.turns > 0).then(|| self.sound_turns as f64 / self.turns as f64)
    }
}

#[derive(Clone, Default)]
struct Subject {
    observation: Observation,
    answered_at: Option<Duration>,
    connected_at: Option<Duration>,
    /// The last reason, other than a statement, to think that a node could hear it.
    doubted_at: Duration,
    /// The latest statement of its that the monitor held at its last turn, leaving out those that came late.
    sign: Option<Sign>,
}

#[derive(Clone, Copy)]
struct Sign {
    boot: u32,
    time_ms: u64,
    came_at: Duration,
}

impl Subject {
    /// The sign that its latest statement follows closely, if it does. A dead provider's last words may reach the
    /// monitor at any time, and show no more life than that sign did.
    fn sign_before(&self, watch: &Watch) -> Option<Sign> {
        let (claim, slack_ms) = (&watch.latest.as_ref()?.claim, SOUNDING_SLACK.as_millis() as u64);
        self.sign.filter(|it| {
            it.boot == claim.boot && claim.time_ms <= it.time_ms.saturating_add(slack_ms)
        })
    }

    /// The last moment at which it may have signed its latest statement.
    fn signed_by(&self, watch: &Watch) -> Duration {
        let bound = self.sign_before(watch).map(|sign| sign.came_at + SOUNDING_SLACK);
        watch.news_at.min(bound.unwrap_or(Duration::MAX))
    }

    fn note_sign(&mut self, watch: &Watch) {
        let latest = watch.latest.as_ref().map(|it| &it.claim);
        let came_at = watch.news_at;
        let new = latest.map(|it| Sign { boot: it.boot, time_ms: it.time_ms, came_at });
        self.sign =
            self.sign_before(watch).filter(|sign| came_at > sign.came_at + SOUNDING_SLACK).or(new);
    }
}

pub(super) struct Observer {
    subjects: Vec<Subject>,
    /// Since when most of the roster have kept answering, which shows that the monitor's line works.
    online_since: Duration,
}

impl Observer {
    pub fn new(providers: usize) -> Self {
        Self { subjects: vec![Subject::default(); providers], online_since: Duration::ZERO }
    }

    pub fn is_online(&self, now: Duration) -> bool {
        let answers = self.subjects.iter().filter_map(|subject| subject.answered_at);
        2 * answers.filter(|at| now < *at + LINE_SILENCE).count() > self.subjects.len()
    }

    pub fn has_been_online(&self, now: Duration, time: Duration) -> bool {
        self.is_online(now) && now >= self.online_since + time
    }

    /// The monitor has slept, or has joined another network.
    pub fn start_over(&mut self) {
        self.subjects.iter_mut().for_each(|subject| subject.answered_at = None);
    }

    /// A provider that takes calls again may be about to answer. One that takes them all along and
    /// signs nothing, as when its full node is down, is still unheard.
    pub fn on_connected(&mut self, now: Duration, provider: ProviderId) {
        let subject = &mut self.subjects[usize::from(provider)];
        if subject.connected_at.replace(now).is_none_or(|last| now >= last + ROUND_DEADLINE) {
            subject.doubted_at = now;
        }
    }

    /// A dial has failed at the monitor's own end, or the provider has hung up on it, as a busy one does.
    pub fn on_doubtful_failure(&mut self, now: Duration, provider: ProviderId) {
        self.subjects[usize::from(provider)].doubted_at = now;
    }

    pub fn on_answer(&mut self, now: Duration, provider: ProviderId, delay: Duration) {
        if !self.is_online(now) {
            self.online_since = now;
        }
        let subject = &mut self.subjects[usize::from(provider)];
        (subject.answered_at, subject.doubted_at) = (Some(now), now);
        subject.observation.delay = Some(delay);
    }

    pub fn on_version(&mut self, provider: ProviderId, version: &str) {
        let version = version.chars().take(MAX_VERSION_CHARS).collect();
        self.subjects[usize::from(provider)].observation.version = Some(version);
    }

    /// Counts one turn towards each provider's uptime.
    pub fn count_turn(&mut self, now: Duration, roster: &Roster) {
        self.subjects
            .iter_mut()
            .zip(roster.iter())
            .for_each(|(it, (_, watch))| it.note_sign(watch));
        if !self.is_online(now) {
            return;
        }
        for provider in roster.ids() {
            let is_sound = self.outage(now, roster, provider).is_none();
            let observation = &mut self.subjects[usize::from(provider)].observation;
            observation.turns += 1;
            observation.sound_turns += u64::from(is_sound);
        }
    }

    fn outage(&self, now: Duration, roster: &Roster, provider: ProviderId) -> Option<Outage> {
        let (watch, subject) = (&roster[provider], &self.subjects[usize::from(provider)]);
        // It may have answered nodes until the next nonce reached it.
        let silent_from = subject.signed_by(watch).max(subject.doubted_at) + SOUNDING_SLACK;
        let seconds = Symptom::ALL.map(|symptom| {
            let since = match symptom {
                Symptom::Unheard => Some(silent_from),
                // It may have caught up while it was not heard.
                _ if now >= silent_from + Symptom::Unheard.grace() => None,
                _ => watch.lags_since(symptom),
            };
            let lasted = since.map(|since| now.saturating_sub(since.max(self.online_since)));
            lasted.filter(|lasted| *lasted >= symptom.grace()).map_or(0, |it| it.as_secs() as u32)
        });
        let claim = watch.latest.as_ref().map(|latest| &latest.claim);
        let slack_ms = SOUNDING_SLACK.as_millis() as u64;
        (seconds != [0; 4]).then(|| Outage {
            provider,
            seconds,
            silent_from_ms: claim.map_or(0, |claim| claim.time_ms.saturating_add(slack_ms)),
            block: claim.map(|claim| claim.block),
        })
    }

    pub fn outages(&self, now: Duration, roster: &Roster) -> Vec<Outage> {
        if !self.is_online(now) {
            return Vec::new();
        }
        roster.ids().filter_map(|provider| self.outage(now, roster, provider)).collect()
    }

    pub fn observations(&self, now: Duration, roster: &Roster) -> Vec<Observation> {
        let mut all = Vec::from_iter(self.subjects.iter().map(|it| it.observation.clone()));
        for outage in self.outages(now, roster) {
            all[usize::from(outage.provider)].outage = Some(outage);
        }
        all
    }
}
