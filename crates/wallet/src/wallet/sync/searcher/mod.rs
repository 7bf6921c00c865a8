//! Runs a wallet's [search](kestrel_search), and beside it the wallet's other questions to providers.

mod traces;

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::Txid;
use kestrel_chain::BlockId;
use kestrel_messages::query::{Answer, Query};
pub use kestrel_messages::query::{Recipient, Request};
use kestrel_search::Calls;
pub use kestrel_search::{Provider, Situation};

use self::traces::Traces;
use crate::base::{Ledger, ProviderKey};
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
    /// Takes the answer to a request, or None if the call has failed. Every request needs one.
    pub fn answer(&mut self, request: u64, answer: Option<Answer>) {
        match request % 2 {
            0 => self.search.answer(request / 2, answer),
            _ => self.calls.answer(request / 2, answer),
        }
    }

    /// When to poll again if nothing else happens.
    pub fn deadline(&self) -> Option<Duration> {
        self.search.deadline().into_iter().chain(self.calls.deadline()).min()
    }

    /// Takes the search as far as it can go, and gives the requests to send.
    pub fn poll(
        &mut self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        situation: &Situation,
    ) -> Vec<Request> {
        let Self { search, traces, calls } = self;
        let is_listed =
            |key: &ProviderKey| situation.providers.iter().any(|listed| listed.key == *key);
        traces.retain(|key, _| is_listed(key));
        calls.retain(|key, _| is_listed(key));
        calls.begin_poll();
        // Answers come first, since ancestors give the search more to look for.
        for (&provider, traces) in traces.iter_mut() {
            traces.take_answers(&mut Context::new(provider, wallet, ledger, calls));
        }
        let searching = search.poll(wallet, ledger, situation);
        for provider in &situation.providers {
            let traces = traces.entry(provider.key).or_default();
            let context = &mut Context::new(provider.key, wallet, ledger, calls);
            if !provider.is_given_up(context.wallet) {
                traces.ask(context);
            }
        }
        let witnesses = situation.witnesses();
        wallet.fee_rates.retain(|provider, _| witnesses.contains(provider));

        // The search's requests get the even numbers.
        let searching = searching.into_iter().map(|call| Request { id: 2 * call.id, ..call });
        let others = calls.take_requests().into_iter();
        searching.chain(others.map(|call| Request { id: 2 * call.id + 1, ..call })).collect()
    }
}

impl Traces {
    fn take_answers(&mut self, context: &mut Context) {
        while let Some(answered) = context.calls.take_answer(&context.provider) {
            match answered {
                (Purpose::Ancestors(txid, block), Some(Answer::Ancestors { shown, next })) => {
                    self.take((txid, block), (&shown, next), context)
                }
                (Purpose::Coinbase(txid, reward), Some(Answer::Coinbase(proof)))
                    if context.is_ready =>
                {
                    context.wallet.check_reward(context.ledger, (txid, reward), &proof)
                }
                (Purpose::StaleTips, Some(Answer::StaleTips(tips))) => self.take_tips(tips),
                _ => {}
            }
        }
        self.conclude(context);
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
        self.calls.ask(self.provider, query, purpose);
    }
}
