//! How the bench's providers answer datagrams.

use std::time::Duration;

use kestrel_protocol::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::Bench;
use crate::world::{at, seen};

/// The seconds for which a node leaves a provider to its datagrams, before it dials.
pub const DIAL_WAIT_S: u64 = if crate::HAS_UDP { limits::DIAL_AFTER.as_secs() } else { 0 };

#[derive(Clone)]
pub struct Asked {
    pub at: Duration,
    pub socket: SocketId,
    pub to: Listed,
    pub question: Question,
}

#[derive(Default)]
pub struct Udp {
    pub asked: Vec<Asked>,
    pub registered: Vec<(Listed, Registration)>,
    /// Questions on their way, and when each will reach its provider.
    pub flying: Vec<(Duration, ProviderId, Asked)>,
}

/// A line that loses this share of its packets, each way.
pub struct Loss(f64, ChaCha8Rng);

impl Loss {
    pub fn new(share: f64, seed: u8) -> Self {
        Self(share, ChaCha8Rng::seed_from_u64(seed.into()))
    }
}

impl Bench {
    /// Whether a packet or its reply is lost.
    pub fn loses_round_trip(&mut self) -> bool {
        self.loss.as_mut().is_some_and(|Loss(share, rng)| !rng.random_bool((1.0 - *share).powi(2)))
    }

    /// A datagram takes as long as a dial. Monitors are left to connections.
    pub fn send_datagram(&mut self, socket: SocketId, to: Listed, bytes: &[u8]) -> Option<Input> {
        let question = match Datagram::decode(bytes) {
            Some(Datagram::Question(question)) => question,
            Some(Datagram::Registration(it)) => {
                self.udp.registered.push((to, it));
                return None;
            }
            other => panic!("sent {other:?}"),
        };
        let asked = Asked { at: self.now, socket, to, question };
        self.udp.asked.push(asked.clone());
        let (Listed::Provider(provider), false) = (to, self.outage == Some(CloseReason::Local))
        else {
            return Some(Input::HeldUp { socket, to, is_lost: true });
        };
        if self.loses_round_trip() {
            return None;
        }
        let script = &self.providers[usize::from(provider)];
        // A host that refuses dials is down, or behind a firewall.
        if self.outage.is_none() && !script.mute && !script.refuses && !script.lacks_udp {
            self.udp.flying.push((self.now + script.dial_takes, provider, asked));
        }
        None
    }

    /// The answers to the questions that arrive now, and when each will come.
    pub fn answer_datagrams(&mut self) -> Vec<(Duration, Input)> {
        let mut answers = Vec::new();
        for (_, provider, asked) in
            Vec::from_iter(self.udp.flying.extract_if(.., |it| it.0 <= self.now))
        {
            let script = &self.providers[usize::from(provider)];
            if !script.mute && !script.loses_answers {
                answers.push((self.now + script.answer_takes, self.answer(provider, &asked)));
            }
        }
        answers
    }

    /// A question without a cookie leaves room for one.
    fn headers_for(&self, provider: ProviderId, question: &Question) -> LinkedHeaders {
        let script = &self.providers[usize::from(provider)];
        let headers = lacked_headers(&self.block(&script.tip), question.known);
        let fits = question.cookie.is_some() || headers.count() == 1;
        if fits && !script.teases { headers } else { LinkedHeaders::default() }
    }

    /// The answer that this provider would give now.
    pub fn answer(&mut self, provider: ProviderId, asked: &Asked) -> Input {
        // A question that does not wait gets a word that is up to a second old.
        let unsigned_for = (at(self.now).unix.as_millis() as u64).saturating_sub(self.signed);
        let script = &self.providers[usize::from(provider)];
        let oldest = script.hung_at.map_or(1_000, |at| (self.now - at).as_millis() as u64);
        let age_ms = if asked.question.waits { 0 } else { unsigned_for.min(oldest) };
        let is_inviting = !script.full || script.evidence.is_some();
        let remarks = Remarks {
            roster_number: script.has_newer_roster.into(),
            held_ms: -(age_ms as i32),
            seen: seen(),
            cookie: [provider; 8],
            referrals: self.referrals(),
            invites: is_inviting.then_some(Invitees::Anyone),
            wants_relays: script.restarts > 0,
            unfollowed: None,
            headers: self.headers_for(provider, &asked.question),
        };
        let question = (asked.question.tag(), QuestionHash::of(&asked.question.encode()));
        self.now -= Duration::from_millis(age_ms);
        let sign = |nonce| Signed::Statement(self.sign(provider, Some(nonce)));
        let bytes = Answer::encode(question, &remarks, sign);
        self.now += Duration::from_millis(age_ms);
        asked.reply(bytes)
    }
}

impl Asked {
    pub fn reply(&self, bytes: Vec<u8>) -> Input {
        Input::Datagram {
            socket: self.socket,
            from: ([12, 0, 0, 1], 7411).into(),
            bytes: bytes.into(),
        }
    }
}
