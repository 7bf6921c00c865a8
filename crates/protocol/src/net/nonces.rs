//! Holds a provider's answer to a nonce until its full node has named its tip afresh.
//!
//! A node that starts takes that answer for where the chain stands. The tip that the provider last
//! heard may be a second old, and a reorganisation can replace it with one that is far away. So the
//! provider sends its full node a `Ping`, which is answered with the present `Tip` and then a `Pong`.
//! One ping serves all the callers that came before it, and all the questions that the responder holds.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::limits::{HELD_MESSAGE_BYTES, SMALL_REPLY_BYTES, TIP_CHECK_BURST, TIP_CHECK_INTERVAL};
use crate::signer::Signer;
use crate::timing::{Alarm, Allowance};
use crate::{Hello, Machine, Message, PeerId};

struct Caller {
    hello: Box<Hello>,
    since: Duration,
    /// The number of the first ping that was sent after it called.
    ping: u64,
    /// What it has sent since, which must wait for the `Welcome`.
    messages: Vec<Message>,
}

#[derive(Default)]
pub(crate) struct HeldNonces {
    callers: BTreeMap<PeerId, Caller>,
    held_bytes: usize,
    pings_sent: u64,
    /// When the last ping but one was sent, and the last.
    pinged_at: [Duration; 2],
    /// The ping that the responder's newest questions wait for, and the last of which it has been told.
    wanted: Option<u64>,
    briefed: u64,
    /// The link on which the last ping awaits its answer.
    pinged: Option<PeerId>,
    allowance: Allowance,
    alarm: Alarm,
}

fn weight(message: &Message) -> usize {
    message.wire_len().max(SMALL_REPLY_BYTES)
}

impl HeldNonces {
    pub fn deadline(&self) -> Duration {
        self.alarm.at()
    }

    pub fn want_check(&mut self) {
        self.wanted = Some(self.pings_sent + 1);
        self.alarm.ring();
    }

    pub fn hold(&mut self, now: Duration, id: PeerId, hello: Box<Hello>) {
        let ping = self.pings_sent + 1;
        self.callers.insert(id, Caller { hello, since: now, ping, messages: Vec::new() });
        self.alarm.ring();
    }

    pub fn is_holding(&self, id: PeerId) -> bool {
        self.callers.contains_key(&id)
    }

    /// Keeps a held caller's next message. Returns whether there was room.
    pub fn queue(&mut self, id: PeerId, message: Message) -> bool {
        let held_bytes = self.held_bytes + weight(&message);
        let caller = self.callers.get_mut(&id).filter(|_| held_bytes <= HELD_MESSAGE_BYTES);
        let Some(caller) = caller else { return false };
        caller.messages.push(message);
        self.held_bytes = held_bytes;
        true
    }

    pub fn on_pong(&mut self) {
        self.pinged = None;
        self.alarm.ring();
    }

    /// What the provider would sign may have changed.
    pub fn on_review(&mut self) {
        self.alarm.ring();
    }

    pub fn forget(&mut self, id: PeerId) {
        self.take(id);
    }

    fn take(&mut self, id: PeerId) -> Option<Caller> {
        let caller = self.callers.remove(&id)?;
        self.held_bytes -= caller.messages.iter().map(weight).sum::<usize>();
        Some(caller)
    }
}

impl Machine {
    pub(crate) fn answer_nonces(&mut self) {
        let source = self.signer.as_ref().and_then(|signer| signer.live_source());
        let awaits_header = self.sign(Signer::awaits_header).unwrap_or(false);
        let (now, nonces) = (self.out.now, &mut self.nonces);
        nonces.alarm = Alarm::silent();
        nonces.pinged.take_if(|pinged| Some(*pinged) != source);
        // Without its full node a provider signs nothing, and has no reason to keep anyone waiting.
        let answered = match source {
            None => u64::MAX,
            Some(_) if awaits_header => 0,
            Some(_) => nonces.pings_sent - u64::from(nonces.pinged.is_some()),
        };
        let checked_at = match source {
            None => now,
            Some(_) if answered == 0 => Duration::ZERO,
            Some(_) => nonces.pinged_at[usize::from(nonces.pinged.is_none())],
        };
        let serves_responder = nonces.wanted.is_some() && answered > nonces.briefed;
        nonces.briefed = nonces.briefed.max(answered.min(nonces.pings_sent));
        nonces.wanted.take_if(|wanted| *wanted <= answered);
        let mut awaited = nonces.callers.values().map(|caller| caller.ping).chain(nonces.wanted);
        if let Some(source) = source.filter(|_| nonces.pinged.is_none())
            && awaited.any(|ping| ping > nonces.pings_sent)
        {
            if nonces.allowance.take(now, 1, TIP_CHECK_BURST, TIP_CHECK_INTERVAL) {
                (nonces.pings_sent, nonces.pinged) = (nonces.pings_sent + 1, Some(source));
                nonces.pinged_at = [nonces.pinged_at[1], now];
                self.out.send(source, Message::Ping { padding: Bytes::new() });
            } else {
                nonces.alarm.set(now + TIP_CHECK_INTERVAL);
            }
        }
        let due = nonces.callers.iter().filter(|(_, caller)| caller.ping <= answered);
        for id in due.map(|(id, _)| *id).collect::<Vec<_>>() {
            // Admitting one caller may have closed another.
            let Some(Caller { hello, since, messages, .. }) = self.nonces.take(id) else {
                continue;
            };
            self.welcome(id, &hello, now - since);
            messages.into_iter().for_each(|message| self.on_message(id, message));
        }
        self.brief_on_tip(checked_at, serves_responder);
    }
}
