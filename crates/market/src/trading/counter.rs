//! Carries takers' requests to the [`Maker`], and its replies back.
//!
//! A request comes by each of the maker's hosts. The maker sees it once, and each copy gets the same
//! reply, so a host that repeats a request gains nothing.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use kestrel_protocol::{Origin, Shares};
use rand::Rng;

use super::unspent::{Probe, UnspentCheck, Verdict};
use super::{Effect, Turn};
use crate::channel::{Exchange, Key};
use crate::host::enqueue;
use crate::limits::{REMEMBERED_REPLIES, REQUEST_INTERVAL, SEND_TIME};
use crate::message::{Refusal, Reply, Request, Ticket};
use crate::{Maker, Settlement, Step};

pub(super) struct Counter {
    key: Key,
    maker: Maker,
    /// Requests that have not been read. Hosts take turns.
    waiting: Shares<(u64, Vec<u8>)>,
    refused: Vec<u64>,
    /// Requests for a share. A taker must not sign for one while the maker could get no verdict on its coins.
    probing: Vec<(Inquiry, Request)>,
    probe: Probe,
    /// The maker's rate of requests and the providers' time-out bound these, and `probing`.
    checking: Vec<(Inquiry, Box<Settlement>, UnspentCheck)>,
    /// The firms whose bonds providers have been asked about.
    bonds: Vec<(Ticket, UnspentCheck)>,
    /// The callers who wait for the firms of ended quotes, and since when.
    draining: Vec<(u64, Option<Duration>)>,
    /// Once the node is stopping, the callers who wait for all firms.
    closing: Option<Vec<u64>>,
    /// Until then a signed swap, or the last sheet, may still be on its way out.
    sending_until: Duration,
    /// The hashes of the latest requests with their sealed replies, oldest first.
    replies: VecDeque<(blake3::Hash, Option<Vec<u8>>)>,
}

/// A request that has been read, and everyone who has brought it.
struct Inquiry {
    hash: blake3::Hash,
    exchange: Exchange,
    callers: Vec<u64>,
}

impl Counter {
    pub fn new(rng: &mut impl Rng) -> Self {
        let key = Key::new(rng.random());
        let (waiting, refused, checking, bonds, replies, draining) = Default::default();
        Self {
            maker: Maker::new(key.public()),
            key,
            waiting,
            refused,
            checking,
            bonds,
            replies,
            draining,
            probing: Vec::new(),
            probe: Probe::default(),
            closing: None,
            sending_until: Duration::ZERO,
        }
    }

    pub fn public_key(&self) -> [u8; 32] {
        self.key.public()
    }

    pub fn add(&mut self, caller: u64, origin: Origin, sealed: Vec<u8>) {
        self.refused.extend(enqueue(&mut self.waiting, origin, caller, sealed));
    }

    pub fn drain(&mut self, waiter: u64) {
        self.draining.push((waiter, None));
    }

    pub fn close(&mut self, waiter: u64) {
        self.closing.get_or_insert_default().push(waiter);
    }

    pub fn is_closing(&self) -> bool {
        self.closing.is_some()
    }

    /// Keeps the node from stopping before this turn's outputs have got out.
    pub fn note_sending(&mut self, turn: &Turn) {
        self.sending_until = turn.now() + SEND_TIME;
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        self.maker.expire(turn.wallet, turn.situation.now);
        self.answer_requests(turn);
        self.check_bonds(turn);
        // A limit order that has ended is `cancelling` until then.
        turn.has_reached(self.maker.all_over_at());
        self.draining.retain_mut(|(waiter, began)| {
            let since = *began.get_or_insert(turn.now());
            let until = self.maker.bound_until(turn.wallet, since);
            let is_over = until.is_none_or(|until| turn.has_reached(until));
            is_over.then(|| turn.emit(Effect::Drained { waiter: *waiter })).is_none()
        });
    }

    /// Lets the node stop, once no swap is under way.
    pub fn finish_closing(&mut self, turn: &mut Turn) {
        if let Some(waiters) = &mut self.closing
            && turn.has_reached(self.maker.all_over_at())
            && turn.has_reached(self.sending_until)
        {
            turn.wallet.close();
            waiters.drain(..).for_each(|waiter| turn.emit(Effect::Drained { waiter }));
        }
    }

    fn check_bonds(&mut self, turn: &mut Turn) {
        for (ticket, coin) in self.maker.bonds_to_check(turn.wallet, turn.now()) {
            self.bonds.push((ticket, UnspentCheck::begin(turn, vec![coin])));
        }
        self.bonds.retain_mut(|(ticket, check)| {
            let Poll::Ready(verdict) = check.poll(turn) else { return true };
            (verdict == Verdict::Unspent).then(|| self.maker.hold(turn.wallet, *ticket));
            false
        });
        self.maker.next_check().map(|due| turn.has_reached(due));
    }

    fn answer_requests(&mut self, turn: &mut Turn) {
        self.refused.drain(..).for_each(|caller| turn.emit(Effect::Reply { caller, body: None }));
        while let Some((key, hash)) = self.next_waiting() {
            let known = self.replies.iter().find(|(its, _)| *its == hash);
            let (probing, checking) = (self.probing.iter_mut(), self.checking.iter_mut());
            let mut open = probing.map(|it| &mut it.0).chain(checking.map(|it| &mut it.0));
            let open = open.find(|inquiry| inquiry.hash == hash);
            if known.is_none() && open.is_none() && !self.maker.admit(turn.now()) {
                turn.has_reached(turn.now() + REQUEST_INTERVAL);
                break;
            }
            let (caller, sealed) = self.waiting.serve(key).expect("it was just found");
            match (known, open) {
                (Some((_, body)), _) => turn.emit(Effect::Reply { caller, body: body.clone() }),
                (_, Some(inquiry)) => inquiry.callers.push(caller),
                _ => self.read(turn, caller, hash, &sealed),
            }
        }
        self.give_shares(turn);
        for (inquiry, settlement, mut check) in std::mem::take(&mut self.checking) {
            let Poll::Ready(verdict) = check.poll(turn) else {
                self.checking.push((inquiry, settlement, check));
                continue;
            };
            let (now, is_sound) = (turn.situation.now, verdict == Verdict::Unspent);
            let reply = match verdict {
                Verdict::Unknown => Reply::Refused(Refusal::Wait),
                _ => self.maker.settle(turn.wallet, turn.ledger, now, *settlement, is_sound),
            };
            if matches!(reply, Reply::Signed(_)) {
                self.note_sending(turn);
            }
            self.reply(turn, inquiry, &reply);
        }
    }

    fn next_waiting(&self) -> Option<(u64, blake3::Hash)> {
        self.waiting.in_turn().next().map(|(key, (_, sealed))| (key, blake3::hash(sealed)))
    }

    fn read(&mut self, turn: &mut Turn, caller: u64, hash: blake3::Hash, sealed: &[u8]) {
        let Some((exchange, request)) = self.key.open(sealed, turn.secret()) else {
            return turn.emit(Effect::Reply { caller, body: None });
        };
        let inquiry = Inquiry { hash, exchange, callers: vec![caller] };
        match request {
            Request::Share { .. } => self.probing.push((inquiry, request)),
            Request::Settle { .. } | Request::Ping => self.answer(turn, inquiry, request),
        }
    }

    fn give_shares(&mut self, turn: &mut Turn) {
        if self.probing.is_empty() {
            return;
        }
        let refusal = if self.closing.is_some() || turn.is_about_to_lock() {
            self.probe = Probe::default();
            Some(Refusal::Gone)
        } else {
            let Poll::Ready(has_answer) = self.probe.poll(turn) else { return };
            (!has_answer).then_some(Refusal::Wait)
        };
        for (inquiry, request) in std::mem::take(&mut self.probing) {
            match refusal {
                Some(refusal) => self.reply(turn, inquiry, &Reply::Refused(refusal)),
                None => self.answer(turn, inquiry, request),
            }
        }
    }

    fn answer(&mut self, turn: &mut Turn, inquiry: Inquiry, request: Request) {
        match self.maker.answer(turn.wallet, turn.ledger, turn.situation.now, request) {
            Step::Reply(reply) => self.reply(turn, inquiry, &reply),
            Step::Settle(settlement) => {
                let check = UnspentCheck::with_ancestors(turn, settlement.inputs.clone());
                self.checking.push((inquiry, settlement, check));
            }
        }
    }

    fn reply(&mut self, turn: &mut Turn, inquiry: Inquiry, reply: &Reply) {
        let body = inquiry.exchange.answer(reply);
        for caller in inquiry.callers {
            turn.emit(Effect::Reply { caller, body: body.clone() });
        }
        if self.replies.len() == REMEMBERED_REPLIES {
            self.replies.pop_front();
        }
        self.replies.push_back((inquiry.hash, body));
    }

    /// Forgets every request and every firm, and the replies, which may hold a signature that was
    /// never saved. It ends the wait of all who have had no answer.
    pub fn abandon(&mut self) -> Vec<Effect> {
        self.replies.clear();
        self.bonds.clear();
        self.maker.forget_firms();
        let waiting = std::mem::take(&mut self.waiting);
        self.probe = Probe::default();
        let probing = self.probing.drain(..).flat_map(|(inquiry, _)| inquiry.callers);
        let checking = self.checking.drain(..).flat_map(|(inquiry, ..)| inquiry.callers);
        let waiting = waiting.values().map(|(caller, _)| *caller);
        let callers = waiting.chain(probing).chain(checking).chain(self.refused.drain(..));
        let closing = self.closing.iter_mut().flat_map(std::mem::take);
        let waiters = self.draining.drain(..).map(|(waiter, _)| waiter).chain(closing);
        let drained = waiters.map(|waiter| Effect::Drained { waiter });
        callers.map(|caller| Effect::Reply { caller, body: None }).chain(drained).collect()
    }
}
