//! The wallet of a running node, and its service to other wallets if the node is a relay.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_protocol::{Command, Event, Machine, PeerId, Service, State, Status};
use kestrel_scenario::WalletBalance;
use kestrel_wallet::query;
use kestrel_wallet::relay::{Action, Relaying};
use kestrel_wallet::searcher::{Request, Searcher};
use kestrel_wallet::{ProviderKey, Wallet};
use kestrel_worker::wallet::{Outlook, callee};

use super::{Common, Headers, WalletFile};
use crate::oracle::hash_of;
use crate::world::World;

/// Set in the number of a call that the relay's service makes, and clear in the search's.
const RELAYING_CALL: u64 = 1 << 63;

/// Its client asks for the balance all the time.
pub struct OpenWallet {
    wallet: Wallet,
    searcher: Searcher,
    relaying: Relaying,
    is_relay: bool,
    is_metered: bool,
    /// The open calls that [`Relaying`] has, by its numbers. Those of the node's own search have no peer.
    callers: BTreeMap<u64, (Option<PeerId>, u64)>,
    calls_taken: u64,
    /// Whether anything has happened since the search, and the relay's service, last ran.
    has_news: (bool, bool),
    /// Their deadlines as of then. Every turn of the host reads these, and few turns concern the wallet.
    due: (Option<Duration>, Option<Duration>),
    /// The last balance that it gave. Its base coin may be at an older block, or unknown.
    shown: Option<WalletBalance>,
    /// The block at which it would sign an order, if it would.
    pub signs_at: Option<BlockId>,
}

impl OpenWallet {
    pub fn open(
        file: &mut WalletFile,
        tip: &Chain,
        common: &Common,
        world: &World,
        is_metered: bool,
    ) -> Self {
        Self {
            wallet: common.open(file, tip, world),
            searcher: Searcher::default(),
            relaying: Relaying::default(),
            is_relay: false,
            is_metered,
            callers: BTreeMap::new(),
            calls_taken: 0,
            has_news: (true, false),
            due: (None, None),
            shown: None,
            signs_at: None,
        }
    }

    /// Whether it has given both its balances at this block.
    pub fn is_whole_at(&self, block: BlockId) -> bool {
        let is_there = |(hash, _)| hash == hash_of(block.hash);
        self.shown.is_some_and(|shown| is_there(shown.tokens) && shown.coin.is_some_and(is_there))
    }

    pub fn on_status(&mut self) {
        self.has_news = (true, true);
    }

    /// Takes an event that is for the wallet, and gives any other back.
    pub fn on_event(&mut self, event: Event, now: Duration, common: &Common) -> Option<Event> {
        match event {
            Event::Relaying(is_relay) => self.is_relay = is_relay,
            Event::ProvidersChanged => self.has_news = (true, true),
            Event::Asked { peer, call, service: Service::Wallet, ref body, .. }
                if self.is_relay
                    && let Some(query) = query::decode(body) =>
            {
                self.take_call((Some(peer), call), query, now);
            }
            Event::Answered { call, body } => {
                let answer = body.and_then(|body| common.answers.decode(&body));
                if call & RELAYING_CALL == 0 {
                    self.searcher.answer(call, answer);
                    self.has_news.0 = true;
                } else {
                    self.relaying.answer(call ^ RELAYING_CALL, answer);
                    self.has_news.1 = true;
                }
            }
            other => return Some(other),
        }
        None
    }

    fn take_call(&mut self, caller: (Option<PeerId>, u64), query: query::Query, now: Duration) {
        self.calls_taken += 1;
        self.callers.insert(self.calls_taken, caller);
        self.relaying.asked(self.calls_taken, query, now);
        self.has_news.1 = true;
    }

    /// When the search, and the relay's service, next have something to do.
    fn deadlines(&self) -> [Duration; 2] {
        let search = if self.has_news.0 { Some(Duration::ZERO) } else { self.due.0 };
        let relaying = match self.has_news.1 {
            true => self.relaying.is_busy().then_some(Duration::ZERO),
            false => self.due.1,
        };
        [search, relaying].map(|due| due.unwrap_or(Duration::MAX))
    }

    /// The elapsed time at which to [`poll`](OpenWallet::poll).
    pub fn deadline(&self) -> Duration {
        let [search, relaying] = self.deadlines();
        search.min(relaying)
    }

    /// Returns the calls and replies to send, and the wallet's balance if that has changed.
    pub fn poll(
        &mut self,
        (now, status): (Duration, Status),
        machine: &Machine,
        file: &mut WalletFile,
        world: &World,
    ) -> (Vec<Command>, Option<WalletBalance>) {
        let [is_searching, is_relaying] = self.deadlines().map(|due| due <= now);
        self.has_news = (false, false);
        let roster: Vec<_> = world.rules.roster.iter().map(|key| key.to_bytes()).collect();
        let outlook = Outlook { now, roster: &roster, frontier: &machine.frontier() };
        let mut commands = Vec::new();
        if let Some(common) = world.wallets.as_ref().filter(|_| is_relaying) {
            commands = self.relay(&outlook, common);
        }
        self.due.1 = self.relaying.deadline();
        if !is_searching {
            return (commands, None);
        }
        let shown = world.commons.catalogue.get(status.block).expect("it was applied");
        let is_synced = status.reason_at(now).state() == State::Synced;
        let ledger = Headers { tip: &shown.chain, is_synced, world };
        self.wallet.follow(&ledger);
        let online_since = status.attendance.online_since;
        let situation =
            outlook.for_search(&machine.providers(), now, online_since, self.is_metered);
        for request in self.searcher.poll(&mut self.wallet, &ledger, &situation) {
            match ask(&request, 0, &roster) {
                Some(command) => commands.push(command),
                None => self.take_call((None, request.id), request.query, now),
            }
        }
        self.due.0 = self.searcher.deadline();
        self.signs_at = self.wallet.ready_to_sign(&ledger).ok().map(|()| status.block);
        file.save(&mut self.wallet);
        (commands, self.new_balance(&ledger))
    }

    fn relay(&mut self, outlook: &Outlook, common: &Common) -> Vec<Command> {
        let command = |action| match action {
            Action::Ask(request) => ask(&request, RELAYING_CALL, outlook.roster),
            Action::Reply { call, answer } => {
                let (peer, call) = self.callers.remove(&call).expect("a call gets one reply");
                let Some(peer) = peer else {
                    self.searcher.answer(call, answer);
                    self.has_news.0 = true;
                    return None;
                };
                Some(Command::Answer {
                    peer,
                    call,
                    body: answer.map(|it| common.answers.encode(&it)),
                })
            }
        };
        self.relaying.poll(&outlook.for_relaying()).into_iter().filter_map(command).collect()
    }

    fn new_balance(&mut self, ledger: &Headers) -> Option<WalletBalance> {
        let balance = self.wallet.balance(ledger).ok().map(|it| WalletBalance::from(&it));
        let before = std::mem::replace(&mut self.shown, balance);
        balance.filter(|_| balance != before)
    }
}

/// None if the request is for the node's own [`Relaying`].
fn ask(Request { id, to, query }: &Request, mark: u64, roster: &[ProviderKey]) -> Option<Command> {
    let (to, body) = (callee(*to, roster)?, query::encode(query).into());
    Some(Command::Ask { call: id | mark, to, service: Service::Wallet, body })
}
