//! Gives the providers what they hold for a seller who goes away: each offer whose opening is not yet
//! mined, for them to list once it is, and each offer's ending.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::task::Poll;
use std::time::Duration;

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;
use kestrel_messages::Ending;
use kestrel_messages::limits::MAX_QUERY_ENDINGS;
use kestrel_messages::query::{self, Answer, Query};
use kestrel_protocol::{Callee, ProviderId, Service};
use kestrel_wallet::Offer;

use super::Turn;
use crate::limits::{HANDOVER_CALLS, HANDOVER_PAUSES, HANDOVER_TRIES_AT_STOP};
use crate::message::{Call, encode};

enum Deposit {
    Offer(Offer),
    Ending(Ending),
}

/// Each has a number, and later ones have higher numbers.
type Deposits = BTreeMap<u64, Deposit>;

#[derive(Default)]
pub(super) struct Handover {
    /// The block, the wallet's last event and its count of spares when the deposits were read.
    basis: Option<(BlockId, u64, usize)>,
    deposits: Deposits,
    last_number: u64,
    /// One for each provider of the roster, by its key.
    couriers: BTreeMap<[u8; 32], Courier>,
    /// Whether the wallet has the present counts of holders.
    is_counted: bool,
}

/// What one provider has taken, and has yet to. It refuses a deposit until its full node has the opening.
#[derive(Default)]
struct Courier {
    /// The provider's run that holds all this. Its next one may have lost its files.
    boot: Option<NonZeroU16>,
    held: BTreeSet<u64>,
    open: BTreeMap<u64, Delivery>,
    /// The calls under way, each with its deposits.
    calls: Vec<(u64, Vec<u64>)>,
}

struct Delivery {
    tries: usize,
    /// None while it is in a call.
    due: Option<Duration>,
}

impl Handover {
    pub fn poll(&mut self, turn: &mut Turn) {
        if turn.ledger.is_synced() || turn.is_closing {
            self.read_wallet(turn);
        }
        let (situation, before) = (turn.situation, self.couriers.len());
        self.couriers.retain(|key, _| situation.roster.contains(key));
        self.is_counted &= self.couriers.len() == before;
        for (provider, key) in situation.providers().zip(&situation.roster) {
            let boot = situation.boots.of(provider);
            if self.couriers.get(key).is_none_or(|known| boot.is_some() && known.boot != boot) {
                let mut new = Courier { boot, ..Courier::default() };
                self.deposits.keys().for_each(|&number| new.queue(number, turn.now()));
                self.is_counted &= self.couriers.insert(*key, new).is_none();
            }
            let courier = self.couriers.get_mut(key).expect("each provider has one");
            self.is_counted &= !courier.read_answers(turn);
            courier.send(turn, provider, &self.deposits);
        }
        if !std::mem::replace(&mut self.is_counted, true) {
            let endings = self.deposits.iter().filter(|(_, it)| matches!(it, Deposit::Ending(_)));
            let counts = endings.map(|(number, it)| (it.name().0, self.holders(number)));
            turn.wallet.set_ending_holders(counts.collect());
        }
    }

    /// Has the next turn begin a round, after one whose calls were not made.
    pub fn reset(&mut self) {
        self.basis = None;
        for courier in self.couriers.values_mut() {
            (courier.open, courier.calls) = Default::default();
        }
    }

    /// Whether a current provider may soon take something that it lacks.
    pub fn is_under_way(&self, turn: &Turn) -> bool {
        let roster = turn.situation.providers().zip(&turn.situation.roster);
        let mut current = roster.filter(|(provider, _)| turn.situation.current.contains(*provider));
        current.any(|(_, key)| self.couriers.get(key).is_some_and(Courier::is_under_way))
    }

    /// The lots of which no provider is known to hold all that it should.
    pub fn undelivered(&self) -> impl Iterator<Item = OutPoint> {
        let lacking = self.deposits.iter().filter(|(number, _)| self.holders(number) == 0);
        lacking.map(|(_, deposit)| deposit.name().0)
    }

    fn holders(&self, number: &u64) -> usize {
        self.couriers.values().filter(|courier| courier.held.contains(number)).count()
    }

    /// Each block brings a new round, for the providers that were away.
    fn read_wallet(&mut self, turn: &Turn) {
        let (block, event) = (turn.ledger.block(), turn.wallet.last_event());
        let last = self.basis.replace((block, event, turn.wallet.spares_signed()));
        if last == self.basis {
            return;
        }
        let is_new_round = last.is_none_or(|(last, ..)| last != block);
        let old = std::mem::take(&mut self.deposits);
        let numbers = BTreeMap::from_iter(old.iter().map(|(number, it)| (it.name(), *number)));
        let offers = turn.wallet.coming_offers().into_iter().map(Deposit::Offer);
        for deposit in offers.chain(turn.wallet.open_endings().into_iter().map(Deposit::Ending)) {
            let is_early = matches!(&deposit, Deposit::Ending(it) if it.time() > turn.time());
            let known = numbers.get(&deposit.name()).copied();
            self.last_number += u64::from(known.is_none());
            let number = known.unwrap_or(self.last_number);
            self.deposits.insert(number, deposit);
            // A provider that has taken an ending gets it again only once it is due.
            let lacks = |it: &&mut Courier| !is_early || !it.held.contains(&number);
            if known.is_none() || is_new_round {
                self.couriers
                    .values_mut()
                    .filter(lacks)
                    .for_each(|it| it.queue(number, turn.now()));
            }
        }
        for courier in self.couriers.values_mut() {
            courier.held.retain(|number| self.deposits.contains_key(number));
            courier.open.retain(|number, _| self.deposits.contains_key(number));
        }
        self.is_counted = false;
    }
}

impl Courier {
    fn queue(&mut self, number: u64, now: Duration) {
        let delivery = self.open.entry(number).or_insert(Delivery { tries: 0, due: Some(now) });
        *delivery = Delivery { tries: 0, due: delivery.due.map(|_| now + HANDOVER_PAUSES[0]) };
    }

    fn is_under_way(&self) -> bool {
        let mut lacking = self.open.iter().filter(|(number, _)| !self.held.contains(number));
        lacking.any(|(_, delivery)| delivery.tries < HANDOVER_TRIES_AT_STOP)
    }

    /// Says whether the provider has taken anything new.
    fn read_answers(&mut self, turn: &mut Turn) -> bool {
        let before = self.held.len();
        for (call, numbers) in std::mem::take(&mut self.calls) {
            let Poll::Ready(answer) = turn.answer(call) else {
                self.calls.push((call, numbers));
                continue;
            };
            let taken = match answer.as_deref().map(query::decode) {
                Some(Some(Answer::Kept(taken))) => taken,
                // An offer's answer is empty.
                _ => vec![answer.is_some_and(|body| body.is_empty())],
            };
            for (nth, number) in numbers.into_iter().enumerate() {
                self.settle(number, taken.get(nth) == Some(&true), turn.now());
            }
        }
        self.held.len() > before
    }

    fn settle(&mut self, number: u64, is_taken: bool, now: Duration) {
        let Some(Delivery { tries, .. }) = self.open.remove(&number) else { return };
        if is_taken {
            self.held.insert(number);
        } else if let Some(pause) = HANDOVER_PAUSES.get(tries + 1) {
            self.open.insert(number, Delivery { tries: tries + 1, due: Some(now + *pause) });
        }
    }

    /// The newest go first, since their seller may be about to leave.
    fn send(&mut self, turn: &mut Turn, provider: ProviderId, deposits: &Deposits) {
        while self.calls.len() < HANDOVER_CALLS {
            let open = self.open.iter().rev();
            let due = open.filter(|(_, it)| it.due.is_some_and(|due| turn.has_reached(due)));
            let mut due = due.map(|(number, _)| (*number, &deposits[number])).peekable();
            let (numbers, service, body) = match due.peek() {
                None => return,
                Some(&(number, Deposit::Offer(offer))) => {
                    (vec![number], Service::Market, encode(&Call::Expect(offer.clone())))
                }
                Some(_) => {
                    let endings = due.filter_map(|(number, deposit)| match deposit {
                        Deposit::Ending(ending) => Some((number, ending.encode())),
                        Deposit::Offer(_) => None,
                    });
                    let (numbers, endings) = endings.take(MAX_QUERY_ENDINGS).unzip();
                    (numbers, Service::Wallet, query::encode(&Query::Keep(endings)))
                }
            };
            for number in &numbers {
                self.open.entry(*number).and_modify(|delivery| delivery.due = None);
            }
            self.calls.push((turn.ask(Callee::Provider(provider), service, body), numbers));
        }
    }
}

impl Deposit {
    /// Its lot, and for an ending its txid.
    fn name(&self) -> (OutPoint, Option<Txid>) {
        match self {
            Self::Offer(offer) => (offer.outpoint, None),
            Self::Ending(ending) => (ending.lot(), Some(ending.transaction().compute_txid())),
        }
    }
}
