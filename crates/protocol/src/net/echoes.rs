//! Sends and returns the echoes that show a backer to be in reach at a poll's first sending.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;

use crate::limits::{ECHO_INTERVAL, ROUND_DEADLINE};
use crate::{Machine, Message, PeerId, ProviderId};

/// No poll waits for an older echo.
const MOST_AWAITED: usize = (ROUND_DEADLINE.as_millis() / ECHO_INTERVAL.as_millis()) as usize;

/// The nonces of one connection's echoes that have yet to come back, and when each left.
#[derive(Default)]
pub(crate) struct SentEchoes(VecDeque<([u8; 8], Duration)>);

impl SentEchoes {
    fn push(&mut self, nonce: [u8; 8], now: Duration) {
        if self.0.len() == MOST_AWAITED {
            self.0.pop_front();
        }
        self.0.push_back((nonce, now));
    }

    /// When this one left. Each counts once, and in order.
    fn take(&mut self, nonce: [u8; 8]) -> Option<Duration> {
        let place = self.0.iter().position(|(sent, _)| *sent == nonce)?;
        self.0.drain(..=place).next_back().map(|(_, at)| at)
    }
}

impl Machine {
    /// An older connection may have died unnoticed.
    pub(crate) fn send_echo(&mut self, provider: ProviderId) {
        let open = self.peers.chosen().filter(|(_, it)| it.is_greeted());
        let own = open.filter(|(_, peer)| peer.provider() == Some(provider));
        if let Some((id, _)) = own.max_by_key(|(_, peer)| peer.since) {
            let (nonce, now) = (self.out.rng.random(), self.out.now);
            self.peers.update(id, |peer| peer.echoes.push(nonce, now));
            self.out.send(id, Message::Echo(nonce));
        }
    }

    pub(crate) fn on_echo(&mut self, id: PeerId, nonce: [u8; 8]) {
        let peer = &self.peers[&id];
        if let Some(provider) = peer.provider() {
            let mut sent_at = None;
            self.peers.update(id, |peer| sent_at = peer.echoes.take(nonce));
            if let Some(sent_at) = sent_at {
                self.check.on_echo(self.out.now, provider, sent_at);
            }
        } else if peer.dialled.is_none() && self.signer.is_some() {
            self.send_reply(id, Message::Echo(nonce));
        }
    }
}
