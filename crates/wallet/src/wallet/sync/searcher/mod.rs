//! Runs a wallet's [search](kestrel_search), and beside it the wallet's other questions to providers.

mod traces;

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::Txid;
use kestrel_chain::BlockId;
use kestrel_messages::query::{Answer, Query};
pub use kestrel_messages::query::{Recipient, Request};
use kestrel_poll::Terms;
use kestrel_search::Calls;
pub use kestrel_search::{Provider, Situation};

use self::traces::Traces;
use crate::base::{FALLBACK_FEE_KVB, Ledger, ProviderKey};
use crate::history::Reward;
use crate::wallet::Wallet;

/// A driver calls [`Searcher::poll`] after each answer, whenever the ledger, its target or a provider changes, when
/// a client asks about the wallet, and at the [deadline](Searcher::deadline). It must start a new
/// searcher if the wallet's changes could not be saved.
#[derive(Default)]
pub struct Searcher {
    search: kestrel_search::Searcher,
    traces: BTreeMap<ProviderKey, Box<Traces>>,
    calls: Calls<Purpose>,
}

enum Purpose {
    /// Of an orphan, from this block down.
    Ancestors(Txid, BlockId),
    StaleTips,
    /// To compare with one that an orphan descends from.
    Coinbase(Txid, Reward),
}

struct Context<'a> {
    provider: ProviderKey,
    wallet: &'a mut Wallet,
    ledger: &'a dyn Ledger,
    calls: &'a mut Calls<Purpose>,
    /// Whether the wallet stands at a block that the node confirms.
    is_ready: bool,
}

impl Searcher {
    /// Takes the answer to a request, or None if the call has failed. Every request needs one, unless it is withdrawn.
    pub fn answer(&mut self, request: u64, answer: Option<Answer>) {
        match request % 2 {
            0 => self.search.answer(request / 2, answer),
            _ => self.calls.answer(request / 2, answer),
        }
    }

    /// The host of a request has had its time. Its answer still counts.
    pub fn late(&mut self, request: u64) {
        if request.is_multiple_of(2) {
            self.search.late(request / 2);
        }
    }

    /// The requests that the last poll has found to need no answer.
    pub fn take_withdrawn(&mut self) -> Vec<u64> {
        self.search.take_withdrawn().into_iter().map(|request| 2 * request).collect()
    }

    /// When to poll again if nothing else happens.
    pub fn deadline(&self) -> Option<Duration> {
        self.search.deadline()
    }

    /// The providers whose roots are overdue. The driver tells the node's relaying, which asks the monitors.
    pub fn doubted(&self) -> &[ProviderKey] {
        self.search.doubted()
    }

    /// Takes the search as far as it can go, and gives the requests to send.
    pub fn poll(
        &mut self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        situation: &Situation,
    ) -> Vec<Request> {
        let Self { search, traces, calls } = self;
        traces.retain(|key, _| situation.providers.iter().any(|listed| listed.key == *key));
        // Answers come first, since ancestors give the search more to look for.
        while let Some((Recipient::Provider(provider), purpose, answer)) = calls.take_answer() {
            if let Some((traces, answer)) = traces.get_mut(&provider).zip(answer) {
                let context = &mut Context::new(provider, wallet, ledger, calls);
                traces.take_answer(purpose, answer, context);
            }
        }
        traces.values_mut().for_each(|traces| traces.conclude(wallet));
        let searching = search.poll(wallet, ledger, situation);
        for provider in &situation.providers {
            let traces = traces.entry(provider.key).or_default();
            let context = &mut Context::new(provider.key, wallet, ledger, calls);
            if !provider.is_given_up(context.wallet) {
                traces.ask(context);
            }
        }
        let witnesses = situation.providers.iter().filter(|provider| provider.is_witness());
        // One that is heard and names no rate sees no need for more than the fallback.
        let rates = witnesses.filter_map(|it| {
            Some((it.key, it.fee_rate.or(it.heard_at.and(Some(FALLBACK_FEE_KVB)))?))
        });
        wallet.fee_rates = rates.collect();

        // The search's requests get the even numbers.
        let searching = searching.into_iter().map(|call| Request { id: 2 * call.id, ..call });
        let others = calls.take_requests().into_iter();
        searching.chain(others.map(|call| Request { id: 2 * call.id + 1, ..call })).collect()
    }
}

impl Traces {
    fn take_answer(&mut self, purpose: Purpose, answer: Answer, context: &mut Context) {
        match (purpose, answer) {
            (Purpose::Ancestors(txid, block), Answer::Ancestors { shown, next }) => {
                self.take((txid, block), (&shown, next), context)
            }
            (Purpose::Coinbase(txid, reward), Answer::Coinbase(proof)) if context.is_ready => {
                context.wallet.check_reward(context.ledger, (txid, reward), &proof)
            }
            (Purpose::StaleTips, Answer::StaleTips(tips)) => self.take_tips(tips),
            _ => {}
        }
    }
}

impl<'a> Context<'a> {
    fn new(
        provider: ProviderKey,
        wallet: &'a mut Wallet,
        ledger: &'a dyn Ledger,
        calls: &'a mut Calls<Purpose>,
    ) -> Self {
        let is_ready = ledger.is_synced() && wallet.facts().is_at(ledger);
        Self { provider, wallet, ledger, calls, is_ready }
    }

    fn cursor(&self) -> u32 {
        self.wallet.search.cursor(&self.provider)
    }

    fn ask(&mut self, query: Query, purpose: Purpose) {
        self.calls.ask(Recipient::Provider(self.provider), query, Terms::SMALL, purpose);
    }
}
