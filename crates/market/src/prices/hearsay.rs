//! What providers have said of the blocks that a node lacks. It is never saved.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use super::{Candle, Window};

/// How soon a question without a whole answer is asked again. The wait doubles each time, up to the second.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(600);
/// How many candles are kept. A question counts as a few more than it asks for.
const KEPT_CANDLES: usize = 20_000;
const QUESTION_CANDLES: usize = 10;

/// Asks for the candles of just the blocks from height `first` to `last`, so that the asker can add its own.
/// It names a block, and so has the same answer for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub first: u32,
    pub last: BlockId,
    pub window: Window,
}

impl Question {
    fn covers(&self, other: &Self) -> bool {
        (self.first, self.last) == (other.first, other.last) && self.window.covers(&other.window)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The number of the first candle that the provider can give. It knows all later ones too.
    pub known_from: u32,
    /// Those that have swaps, oldest first.
    pub candles: Vec<Candle>,
}

impl Answer {
    fn fits(&self, window: &Window) -> bool {
        let known = Window { numbers: self.known_from..window.numbers.end, ..*window };
        let places = self.candles.iter().map(|it| known.place_of(it.time));
        window.numbers.contains(&self.known_from)
            && self.candles.iter().all(Candle::is_possible)
            && [None].into_iter().chain(places).is_sorted_by(|a, b| a < b)
    }
}

struct Inquiry {
    question: Question,
    /// The fullest so far, with its provider's name.
    answer: Option<(String, Answer)>,
    asked_at: Duration,
    wait: Duration,
}

/// Oldest first.
#[derive(Default)]
pub struct Hearsay(VecDeque<Inquiry>);

impl Hearsay {
    /// The fullest answer to this question or to a wider one, with its provider's name.
    pub(super) fn answer(&self, question: &Question) -> Option<&(String, Answer)> {
        let answers = self.about(question).filter_map(|it| it.answer.as_ref());
        answers.min_by_key(|(_, answer)| answer.known_from)
    }

    pub fn is_answered(&self, question: &Question) -> bool {
        self.answer(question).is_some_and(|(_, it)| it.known_from <= question.window.numbers.start)
    }

    pub fn is_due(&self, question: &Question, now: Duration) -> bool {
        !self.is_answered(question) && self.about(question).all(|it| it.asked_at + it.wait <= now)
    }

    fn about(&self, question: &Question) -> impl Iterator<Item = &Inquiry> {
        self.0.iter().filter(|it| it.question.covers(question))
    }

    /// Call it before the question goes to any provider.
    pub fn asking(&mut self, question: &Question, now: Duration) {
        if let Some(again) = self.0.iter_mut().find(|it| it.question == *question) {
            (again.asked_at, again.wait) = (now, LONGEST_RETRY.min(again.wait * 2));
            return;
        }
        let question = question.clone();
        self.0.push_back(Inquiry { question, answer: None, asked_at: now, wait: FIRST_RETRY });
        let weight = |it: &Inquiry| it.question.window.numbers.len() + QUESTION_CANDLES;
        while self.0.iter().map(weight).sum::<usize>() > KEPT_CANDLES {
            self.0.pop_front();
        }
    }

    /// Keeps the answer if it is a possible one, and fuller than the last.
    pub fn hear(&mut self, question: &Question, provider: &str, answer: Answer) {
        let Some(inquiry) = self.0.iter_mut().find(|it| it.question == *question) else { return };
        let is_fuller = |(_, last): &(_, Answer)| answer.known_from < last.known_from;
        if answer.fits(&question.window) && inquiry.answer.as_ref().is_none_or(is_fuller) {
            inquiry.answer = Some((provider.into(), answer));
        }
    }
}
