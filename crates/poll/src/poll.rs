//! One question to several providers, and their answers so far.

use std::time::Duration;

use crate::{ProviderId, ProviderSet, Timer};

/// What ends a poll before its timer does.
pub enum Rule<T> {
    /// One answer is of this kind. Use it where liars must not be able to outvote one honest provider.
    Any(fn(&T) -> bool),
    /// Most answers are of this kind, whatever the awaited providers say. A lie is quicker than the
    /// truth, so most of the answers so far would not do.
    Most(fn(&T) -> bool),
    /// None of these providers, which are those in reach, is still awaited.
    AllHeard(ProviderSet),
}

/// Each provider answers once, so nothing that it sends later can sway the poll or hold it open.
#[derive(Clone, Debug)]
pub struct Poll<T> {
    awaited: ProviderSet,
    /// In the roster's order, so that no outcome depends on who was quickest.
    answers: Vec<(ProviderId, T)>,
    pub timer: Timer,
}

impl<T> Poll<T> {
    pub fn new(asked: ProviderSet, now: Duration, patience: Duration) -> Self {
        Self { awaited: asked, answers: Vec::new(), timer: Timer::new(now, patience) }
    }

    /// Awaits one more provider, which has not been asked before.
    pub fn ask(&mut self, provider: ProviderId) {
        self.awaited.insert(provider);
    }

    /// Takes the answer to a call, which also shows that the node is online.
    pub fn on_answer(&mut self, now: Duration, provider: ProviderId, answer: T) {
        self.timer.on_heard(now, now);
        self.record(provider, answer);
    }

    /// Takes an answer that may be older than the question.
    pub fn record(&mut self, provider: ProviderId, answer: T) {
        if self.awaited.remove(provider) {
            let place = self.answers.partition_point(|(other, _)| *other < provider);
            self.answers.insert(place, (provider, answer));
        }
    }

    /// This provider will give no answer that counts.
    pub fn give_up_on(&mut self, provider: ProviderId) {
        self.awaited.remove(provider);
    }

    pub fn awaited(&self) -> ProviderSet {
        self.awaited
    }

    pub fn answers(&self) -> impl ExactSizeIterator<Item = &T> + Clone {
        self.answers.iter().map(|(_, answer)| answer)
    }

    pub fn count(&self, is_of_kind: impl Fn(&T) -> bool) -> usize {
        self.answers().filter(|answer| is_of_kind(answer)).count()
    }

    pub fn meets(&self, rule: Rule<T>) -> bool {
        match rule {
            Rule::Any(is_of_kind) => self.answers().any(is_of_kind),
            Rule::Most(is_of_kind) => {
                2 * self.count(is_of_kind) > self.answers.len() + self.awaited.len()
            }
            Rule::AllHeard(in_reach) => self.awaited.without(in_reach) == self.awaited,
        }
    }

    /// Whether nobody is awaited, or those who are have had their time.
    pub fn is_over(&self, now: Duration) -> bool {
        self.awaited.is_empty() || self.timer.has_run_out(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each provider has said yes or no, has failed, or is awaited.
    fn poll(providers: &str) -> Poll<bool> {
        let (now, patience) = (Duration::ZERO, Duration::from_secs(1));
        let mut poll = Poll::new(ProviderSet::all(providers.len()), now, patience);
        for (provider, state) in (0..).zip(providers.chars()) {
            match state {
                'y' | 'n' => poll.on_answer(now, provider, state == 'y'),
                'x' => poll.give_up_on(provider),
                _ => {}
            }
        }
        poll
    }

    #[test]
    fn no_awaited_answer_could_overturn_a_rule_that_is_met() {
        for (providers, expected) in [
            ("nnn.", [false, false, true]),
            ("nnny", [true, false, true]),
            ("yy..", [true, false, false]),
            ("yy.x", [true, true, false]),
            ("yynn", [true, false, true]),
            ("xxxx", [false, false, true]),
        ] {
            let rules: [Rule<bool>; 3] = [
                Rule::Any(|yes| *yes),
                Rule::Most(|yes| *yes),
                Rule::AllHeard(ProviderSet::all(3)),
            ];
            assert_eq!(rules.map(|rule| poll(providers).meets(rule)), expected, "{providers}");
        }
    }

    #[test]
    fn only_the_first_answer_of_a_provider_that_was_asked_counts() {
        let mut poll = poll("nx.");
        [0, 1, 3].into_iter().for_each(|provider| poll.record(provider, true));
        assert_eq!(Vec::from_iter(poll.answers()), [&false]);
    }
}
