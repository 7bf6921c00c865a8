//! A liar with no script: it sends arbitrary well-formed, well-signed messages, in any order and at
//! any time.
//!
//! Noise of every kind at once gets a peer disconnected within a second, and tests little. So each
//! plot draws a few habits over a few kinds of message, and keeps to them. Some of those are subtle
//! enough to go on unpunished, and many seeds between them cover all the kinds.

mod compose;
mod kind;
mod memory;

use std::collections::BTreeMap;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{Allowance, Message, NetworkId, Now, PeerId, ProviderId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::compose::{Composer, Identity};
use self::kind::Kind;
use self::memory::Memory;
use crate::plot::Plot;

/// The gaps between unprompted phrases, and the longest delays of any message, in milliseconds. They
/// lie on both sides of the protocol's timeouts.
const GAPS_MS: [u64; 8] = [100, 250, 600, 1_300, 2_500, 4_000, 9_000, 30_000];
const DELAYS_MS: [u64; 8] = [0, 0, 0, 0, 0, 300, 2_000, 12_000];

/// Limits its reactions, since two babblers could otherwise excite each other without end.
const REACTION_BURST: u32 = 200;
const REACTION_INTERVAL: Duration = Duration::from_millis(25);

/// What becomes of the honest machine's messages of one kind.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Sent,
    Dropped,
    /// It is held for up to this long, so that later ones overtake it.
    Delayed(u64),
    /// It is sent now, and again within this time.
    Repeated(u64),
}

/// A phrase of a few messages, and the occasions on which the babbler says it.
#[derive(Debug)]
struct Habit {
    phrase: Vec<Kind>,
    /// Fixes the sort of value in each field. Without it, each saying is different.
    style: Option<u64>,
    most_delay_ms: u64,
    /// To a peer from which it hears one of these, and to which its machine sends one of those.
    on_hearing: Vec<Kind>,
    on_sending: Vec<Kind>,
    /// To all peers, unprompted.
    every: Option<Duration>,
    next_at: Duration,
}

pub struct Babbler {
    habits: Vec<Habit>,
    fates: Vec<(Kind, Fate)>,
    /// The share of its occasions that it takes.
    zeal: f64,
    identity: Identity,
    memory: Memory,
    noise: SmallRng,
    reactions: Allowance,
    /// By due time, then by order of making.
    waiting: BTreeMap<(Duration, u64), (PeerId, Message)>,
    made: u64,
}

impl Babbler {
    pub fn new(plot: &Plot, network: NetworkId, signer: Option<(ProviderId, SigningKey)>) -> Self {
        let rng = &mut SmallRng::from_seed(plot.hash(b"babble"));
        let topics: Vec<Kind> = match pick(rng, &[1, 1, 2, 2, 3, 5, 0]) {
            0 => Kind::ALL.to_vec(),
            count => (0..count).map(|_| any_kind(rng)).collect(),
        };
        let fate = |&kind: &Kind| {
            let most_ms = pick(rng, &GAPS_MS);
            use Fate::*;
            (kind, pick(rng, &[Sent, Sent, Dropped, Dropped, Delayed(most_ms), Repeated(most_ms)]))
        };
        let mut fates: Vec<_> = topics.iter().map(fate).collect();
        // A habit has more effect if the honest machine does not set the record straight. Without
        // its greetings the babbler would have nobody to talk to.
        let muted_share = pick(rng, &[0.0, 0.0, 0.3, 0.8, 1.0]);
        let others = Kind::ALL.iter().filter(|kind| !matches!(kind, Kind::Hello | Kind::Welcome));
        let muted = others.filter(|_| rng.random_bool(muted_share));
        fates.splice(..0, muted.map(|&kind| (kind, Fate::Dropped)));
        Self {
            fates,
            habits: (0..pick(rng, &[1, 1, 1, 2, 3])).map(|_| Habit::draw(&topics, rng)).collect(),
            zeal: pick(rng, &[1.0, 1.0, 1.0, 0.5, 0.1]),
            identity: Identity { network, signer, signed_ms: 0 },
            memory: Memory::default(),
            noise: SmallRng::from_rng(rng),
            reactions: Allowance::default(),
            waiting: BTreeMap::new(),
            made: 0,
        }
    }

    /// Its machine's ledger has moved to `block`.
    pub fn reached(&mut self, block: BlockId, ledger: LedgerHash) {
        self.memory.reached(block, ledger);
    }

    pub fn hear(&mut self, now: Now, peer: PeerId, message: &Message) {
        self.memory.note(message);
        self.react(now, peer, message, |habit| &habit.on_hearing);
    }

    /// Returns the machine's message if it is to be sent now.
    pub fn intercept(&mut self, now: Now, peer: PeerId, message: Message) -> Option<Message> {
        self.memory.note_own(&message);
        self.react(now, peer, &message, |habit| &habit.on_sending);
        let fate = self.fates.iter().find(|(kind, _)| *kind == Kind::of(&message));
        let fate = fate.map(|&(_, fate)| fate).filter(|_| self.noise.random_bool(self.zeal));
        if let Some(Fate::Delayed(most_ms) | Fate::Repeated(most_ms)) = fate {
            self.queue(now, most_ms, peer, message.clone());
        }
        matches!(fate, None | Some(Fate::Sent | Fate::Repeated(_))).then_some(message)
    }

    /// The next message that is due. `peers` are those that it speaks to unprompted.
    pub fn poll(&mut self, now: Now, peers: impl Fn() -> Vec<PeerId>) -> Option<(PeerId, Message)> {
        for index in 0..self.habits.len() {
            let habit = &mut self.habits[index];
            if let Some(gap) = habit.every.filter(|_| habit.next_at <= now.elapsed) {
                habit.next_at = now.elapsed + gap;
                self.say(now, index, None, &peers());
            }
        }
        Some(self.waiting.first_entry().filter(|first| first.key().0 <= now.elapsed)?.remove())
    }

    pub fn deadline(&self) -> Option<Duration> {
        let phrases = self.habits.iter().filter_map(|habit| habit.every.and(Some(habit.next_at)));
        phrases.chain(self.waiting.first_key_value().map(|(&(due, _), _)| due)).min()
    }

    fn react(&mut self, now: Now, peer: PeerId, prompt: &Message, cues: fn(&Habit) -> &Vec<Kind>) {
        for index in 0..self.habits.len() {
            if cues(&self.habits[index]).contains(&Kind::of(prompt))
                && self.reactions.take(now.elapsed, 1, REACTION_BURST, REACTION_INTERVAL)
            {
                self.say(now, index, Some(prompt), &[peer]);
            }
        }
    }

    fn say(&mut self, now: Now, habit: usize, prompt: Option<&Message>, peers: &[PeerId]) {
        if !self.noise.random_bool(self.zeal) {
            return;
        }
        let &Habit { ref phrase, style, most_delay_ms, .. } = &self.habits[habit];
        let mut composer = Composer {
            style: SmallRng::seed_from_u64(style.unwrap_or_else(|| self.noise.random())),
            noise: &mut self.noise,
            identity: &mut self.identity,
            memory: &self.memory,
            prompt,
            unix_ms: now.unix.as_millis() as u64,
        };
        let messages: Vec<_> = phrase.iter().map(|&kind| composer.message(kind)).collect();
        for message in messages {
            peers.iter().for_each(|&peer| self.queue(now, most_delay_ms, peer, message.clone()));
        }
    }

    fn queue(&mut self, now: Now, most_delay_ms: u64, peer: PeerId, message: Message) {
        let due = now.elapsed + Duration::from_millis(self.noise.random_range(0..=most_delay_ms));
        self.made += 1;
        self.waiting.insert((due, self.made), (peer, message));
    }
}

impl Habit {
    fn draw(topics: &[Kind], rng: &mut SmallRng) -> Self {
        let mut cues = || {
            let share = pick(rng, &[0.0, 0.1, 0.5, 1.0]);
            let is_cue =
                |kind: &Kind| rng.random_bool(if topics.contains(kind) { 0.4 } else { share });
            Kind::ALL.iter().copied().filter(is_cue).collect()
        };
        Self {
            on_hearing: cues(),
            on_sending: cues(),
            phrase: (0..pick(rng, &[1, 1, 2, 3])).map(|_| pick(rng, topics)).collect(),
            style: rng.random_bool(0.8).then(|| rng.random()),
            most_delay_ms: pick(rng, &DELAYS_MS),
            every: rng.random_bool(0.75).then(|| Duration::from_millis(pick(rng, &GAPS_MS))),
            next_at: Duration::ZERO,
        }
    }
}

fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

fn any_kind(rng: &mut SmallRng) -> Kind {
    *Kind::ALL.choose_weighted(rng, |kind| kind.weight()).expect("the weights are positive")
}

#[cfg(test)]
mod tests {
    use kestrel_scenario::{Lie, Lying};

    use super::*;

    const NETWORK: NetworkId = [1; 32];

    fn key() -> SigningKey {
        SigningKey::from_bytes(&[2; 32])
    }

    /// All that a provider with this plot says to one peer in a minute, unprompted.
    fn said(plot: u64) -> Vec<Message> {
        let plot = Plot(Lying { lies: vec![Lie::Babble], toward: 1.0, together: false, plot });
        let mut babbler = Babbler::new(&plot, NETWORK, Some((3, key())));
        let mut said = Vec::new();
        for elapsed in (0..60).map(Duration::from_secs) {
            let now = Now { elapsed, unix: Duration::from_secs(1_800_000_000) + elapsed };
            said.extend(std::iter::from_fn(|| Some(babbler.poll(now, || vec![PeerId(1)])?.1)));
        }
        said
    }

    #[test]
    fn babblers_say_every_kind_of_message_and_each_is_well_formed_and_well_signed() {
        let said: Vec<_> = (0..1_200).flat_map(said).collect();
        for kind in Kind::ALL {
            assert!(said.iter().any(|message| Kind::of(message) == *kind), "none said {kind:?}");
        }
        for message in said {
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            assert_eq!(Message::decode(&bytes).as_ref(), Ok(&message));
            if let Message::Statements(statements) = message {
                assert!(
                    statements.iter().all(|it| **it == it.claim.clone().sign(&NETWORK, &key()))
                );
            }
        }
    }

    #[test]
    fn a_plot_repeats_its_babble() {
        let plots = |first| (first..first + 5).map(said).collect::<Vec<_>>();
        assert_eq!(plots(0), plots(0));
        assert_ne!(plots(0), plots(5));
    }
}
