//! The wallet of a running node, and its service to other wallets if the node is a relay.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_protocol::{
    Callee, Command, Event, PeerId, ProviderId, ProviderReport, Service, Standing, State, Status,
    Target,
};
use kestrel_scenario::WalletBalance;
use kestrel_wallet::query::{self, Answer};
use kestrel_wallet::relay::{self, Action, Relay, Relaying};
use kestrel_wallet::searcher::{self, Provider, Recipient, Request, Searcher};
use kestrel_wallet::{ProviderKey, Wallet};

use super::{Common, Headers, WalletFile};
use crate::world::World;

/// Set in the number of a call that the relay's service makes, and clear in the search's.
const RELAYING_CALL: u64 = 1 << 63;

/// Its client asks for the balance all the time.
pub struct OpenWallet {
    wallet: Wallet,
    searcher: Searcher,
    relaying: Relaying,
    is_relay: bool,
    relays: Vec<Relay>,
    /// Other wallets' open calls, by the numbers that [`Relaying`] knows them by.
    callers: BTreeMap<u64, (PeerId, u64)>,
    calls_taken: u64,
    /// Whether anything has happened since the search, and the relay's service, last ran.
    has_news: (bool, bool),
    /// The last balance with both figures at the node's block.
    shown: Option<WalletBalance>,
}

impl OpenWallet {
    /// At its first start, a node's wallet is as old as its ledger.
    pub fn open(file: &mut WalletFile, tip: &Chain, common: &Common, world: &World) -> Self {
        if file.0.is_empty() {
            *file = common.file_at(tip, world);
        }
        let writes: Vec<_> = file.0.iter().map(|write| write.to_vec()).collect();
        Self {
            wallet: Wallet::open(common.network, &writes).expect("the wallet wrote it"),
            searcher: Searcher::default(),
            relaying: Relaying::new(common.network.id),
            is_relay: false,
            relays: Vec::new(),
            callers: BTreeMap::new(),
            calls_taken: 0,
            has_news: (true, false),
            shown: None,
        }
    }

    pub fn on_status(&mut self) {
        self.has_news = (true, true);
    }

    /// Takes an event that is for the wallet, and gives any other back.
    pub fn on_event(&mut self, event: Event, now: Duration) -> Option<Event> {
        match event {
            Event::Relaying(is_relay) => self.is_relay = is_relay,
            Event::PeerUp { peer: PeerId(peer), dialled, .. } => {
                self.relays.retain(|relay| relay.peer != peer);
                self.relays.extend(match dialled? {
                    Target::Relay(address) => Some(Relay { peer, address, is_dialable: true }),
                    Target::Punched { address, .. } => {
                        Some(Relay { peer, address, is_dialable: false })
                    }
                    _ => None,
                });
            }
            Event::PeerDown { peer } => self.relays.retain(|relay| relay.peer != peer.0),
            Event::Asked { peer, call, service: Service::Wallet, ref body, .. }
                if self.is_relay
                    && let Some(query) = query::decode(body) =>
            {
                self.calls_taken += 1;
                self.callers.insert(self.calls_taken, (peer, call));
                self.relaying.asked(self.calls_taken, query);
                self.has_news.1 = true;
            }
            Event::Answered { call, body } => {
                self.on_answer(call, body.and_then(|body| query::decode(&body)), now);
            }
            other => return Some(other),
        }
        None
    }

    fn on_answer(&mut self, call: u64, answer: Option<Answer>, now: Duration) {
        if call & RELAYING_CALL != 0 {
            self.has_news.1 = true;
            return self.relaying.answer(call ^ RELAYING_CALL, answer, now);
        }
        if let Some(Answer::Filters(filters)) = answer.as_ref().filter(|_| self.is_relay) {
            filters.iter().for_each(|filter| self.relaying.keep(filter.clone()));
            self.has_news.1 = true;
        }
        self.searcher.answer(call, answer);
        self.has_news.0 = true;
    }

    /// When the search, and the relay's service, next have something to do.
    fn deadlines(&self) -> [Duration; 2] {
        let due = |has_news, deadline: Option<Duration>| match has_news {
            true => Duration::ZERO,
            false => deadline.unwrap_or(Duration::MAX),
        };
        [
            due(self.has_news.0, self.searcher.deadline()),
            due(self.has_news.1, self.relaying.deadline()),
        ]
    }

    /// The elapsed time at which to [`poll`](OpenWallet::poll).
    pub fn deadline(&self) -> Duration {
        let [search, relaying] = self.deadlines();
        search.min(relaying)
    }

    /// Returns the calls and replies to send, and the wallet's balance if that has just become whole.
    pub fn poll(
        &mut self,
        (now, status): (Duration, Status),
        reports: impl FnOnce() -> Vec<ProviderReport>,
        file: &mut WalletFile,
        world: &World,
    ) -> (Vec<Command>, Option<WalletBalance>) {
        let [is_searching, is_relaying] = self.deadlines().map(|due| due <= now);
        self.has_news = (false, false);
        let shown = world.commons.catalogue.get(status.block).expect("it was applied");
        let is_synced = status.reason_at(now).state() == State::Synced;
        let ledger = Headers { tip: &shown.chain, is_synced, world };
        let roster: Vec<_> = world.rules.roster.iter().map(|key| key.to_bytes()).collect();

        let mut commands = Vec::new();
        if is_relaying {
            commands = self.relay(now, ledger.tip, &roster);
        }
        if !is_searching {
            return (commands, None);
        }
        let providers = roster.iter().zip(reports()).map(|(&key, report)| Provider {
            key,
            is_blamed: report.standing == Standing::Blamed,
            heard_at: report.heard_ms_ago.map(|ago| now.saturating_sub(Duration::from_millis(ago))),
        });
        let situation = searcher::Situation {
            now,
            attended_at: now,
            target: status.target.height,
            providers: providers.collect(),
            relays: self.relays.clone(),
        };
        self.wallet.follow(&ledger);
        let requests = self.searcher.poll(&mut self.wallet, &ledger, &situation);
        file.save(&mut self.wallet);
        commands.extend(requests.into_iter().map(|request| ask(request, 0, &roster)));
        (commands, self.new_balance(&ledger))
    }

    fn relay(&mut self, now: Duration, tip: &Chain, providers: &[ProviderKey]) -> Vec<Command> {
        let (block_at, relays) = (&|height| Some(tip.ancestor(height)?.id()), &self.relays);
        let situation = relay::Situation { now, tip: tip.height(), block_at, providers, relays };
        let command = |action| match action {
            Action::Ask(request) => ask(request, RELAYING_CALL, providers),
            Action::Reply { call, answer } => {
                let (peer, call) = self.callers.remove(&call).expect("a call gets one reply");
                Command::Answer { peer, call, body: answer.map(|it| query::encode(&it).into()) }
            }
        };
        self.relaying.poll(&situation).into_iter().map(command).collect()
    }

    fn new_balance(&mut self, ledger: &Headers) -> Option<WalletBalance> {
        let balance = self.wallet.balance(ledger).ok().map(|it| WalletBalance::from(&it));
        let whole = balance.filter(|it| it.coin.is_some_and(|(block, _)| block == it.tokens.0));
        whole.filter(|_| std::mem::replace(&mut self.shown, whole) != whole)
    }
}

fn ask(Request { id, to, query }: Request, mark: u64, roster: &[ProviderKey]) -> Command {
    let to = match to {
        Recipient::Relay(peer) => Callee::Peer(PeerId(peer)),
        Recipient::Provider(key) => {
            let id = roster.iter().position(|it| *it == key).expect("the roster never changes");
            Callee::Provider(id as ProviderId)
        }
    };
    Command::Ask {
        call: id | mark,
        to,
        service: Service::Wallet,
        body: query::encode(&query).into(),
    }
}
