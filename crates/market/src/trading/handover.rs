//! Gives the providers what they hold for a seller who goes away: each offer whose opening is not yet
//! mined, for them to list once it is, and each offer's ending.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_messages::Ending;
use kestrel_messages::query::{self, Answer, Query};
use kestrel_protocol::{Callee, ProviderId, Service};
use kestrel_wallet::Offer;

use super::Turn;
use crate::limits::HANDOVER_PAUSES;
use crate::message::{Call, encode};

#[derive(Clone, PartialEq)]
enum Deposit {
    Offer(Offer),
    Ending(Ending),
}

/// One deposit on its way to one provider. That refuses it until its full node has the opening.
struct Delivery {
    deposit: Deposit,
    provider: ProviderId,
    tries: usize,
    due: Duration,
    call: Option<u64>,
}

#[derive(Default)]
pub(super) struct Handover {
    /// The height at which these were last handed over. Each block brings a new round, for the
    /// providers that were away or have restarted.
    given: (u32, Vec<Deposit>),
    open: Vec<Delivery>,
    /// The keys of the providers that have taken each offer's ending. They keep it on disk, so they
    /// get it again only once it is due.
    holders: BTreeMap<OutPoint, BTreeSet<[u8; 32]>>,
}

impl Handover {
    /// Reads from the wallet what there is to hand over.
    pub fn renew(&mut self, turn: &Turn) {
        let endings = turn.wallet.open_endings();
        self.holders.retain(|lot, _| endings.iter().any(|ending| ending.lot() == *lot));
        let offers = turn.wallet.coming_offers().into_iter().map(Deposit::Offer);
        let deposits = Vec::from_iter(endings.into_iter().map(Deposit::Ending).chain(offers));
        if self.given.0 != turn.height() {
            self.given.1.clear();
        }
        self.open.retain(|it| deposits.contains(&it.deposit) && self.given.1.contains(&it.deposit));
        let due = turn.now() + HANDOVER_PAUSES[0];
        for deposit in deposits.iter().filter(|deposit| !self.given.1.contains(deposit)) {
            for (provider, key) in turn.situation.providers().zip(&turn.situation.roster) {
                let is_held = matches!(deposit, Deposit::Ending(ending) if turn.time() < ending.time()
                    && self.holders.get(&ending.lot()).is_some_and(|keys| keys.contains(key)));
                let new =
                    || Delivery { deposit: deposit.clone(), provider, tries: 0, due, call: None };
                self.open.extend((!is_held).then(new));
            }
        }
        self.given = (turn.height(), deposits);
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        self.open.retain_mut(|it| {
            while turn.has_reached(it.due) {
                let call = *it.call.get_or_insert_with(|| it.deposit.send(turn, it.provider));
                let std::task::Poll::Ready(answer) = turn.answer(call) else { break };
                if let Deposit::Ending(ending) = &it.deposit
                    && answer.as_deref().and_then(query::decode) == Some(Answer::Accepted)
                {
                    let key = turn.situation.roster.get(usize::from(it.provider));
                    self.holders.entry(ending.lot()).or_default().extend(key);
                }
                it.tries += 1;
                let pause = HANDOVER_PAUSES.get(it.tries).filter(|_| answer.is_none());
                let Some(pause) = pause else { return false };
                (it.call, it.due) = (None, turn.now() + *pause);
            }
            true
        });
        let counts = self.holders.iter().map(|(lot, keys)| (*lot, keys.len()));
        turn.wallet.set_ending_holders(counts.collect());
    }
}

impl Deposit {
    fn send(&self, turn: &mut Turn, provider: ProviderId) -> u64 {
        let (service, body) = match self {
            Self::Offer(offer) => (Service::Market, encode(&Call::Expect(offer.clone()))),
            Self::Ending(ending) => (Service::Wallet, query::encode(&Query::Keep(ending.encode()))),
        };
        turn.ask(Callee::Provider(provider), service, body)
    }
}
