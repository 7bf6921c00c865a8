//! The wallet of a running node.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_protocol::{Command, Machine, State, Status};
use kestrel_scenario::WalletBalance;
use kestrel_wallet::Wallet;
use kestrel_wallet::query::Answer;
use kestrel_wallet::searcher::Searcher;
use kestrel_worker::wallet::Outlook;

use super::{Common, Headers, RelayService, WalletFile};
use crate::oracle::hash_of;
use crate::world::World;

/// Its client asks for the balance all the time.
pub struct OpenWallet {
    wallet: Wallet,
    searcher: Searcher,
    is_metered: bool,
    /// When the search next has something to do. Every turn of the host reads this, and few turns concern the wallet.
    due: Duration,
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
            is_metered,
            due: Duration::ZERO,
            shown: None,
            signs_at: None,
        }
    }

    /// Whether it has given both its balances at this block.
    pub fn is_whole_at(&self, block: BlockId) -> bool {
        let is_there = |(hash, _)| hash == hash_of(block.hash);
        self.shown.is_some_and(|shown| is_there(shown.tokens) && shown.coin.is_some_and(is_there))
    }

    pub fn stir(&mut self) {
        self.due = Duration::ZERO;
    }

    pub fn answer(&mut self, call: u64, answer: Option<Answer>) {
        self.searcher.answer(call, answer);
        self.stir();
    }

    pub fn late(&mut self, call: u64) {
        self.searcher.late(call);
        self.stir();
    }

    /// The elapsed time at which to [`poll`](OpenWallet::poll).
    pub fn deadline(&self) -> Duration {
        self.due
    }

    /// Returns the calls to send, and the wallet's balance if that has changed.
    pub fn poll(
        &mut self,
        (outlook, status): (&Outlook, Status),
        (machine, relay): (&Machine, &mut RelayService),
        file: &mut WalletFile,
        world: &World,
    ) -> (Vec<Command>, Option<WalletBalance>) {
        let (now, shown) =
            (outlook.now, world.commons.catalogue.get(status.block).expect("it was applied"));
        let is_synced = status.reason_at(now).state() == State::Synced;
        let ledger = Headers { tip: &shown.chain, is_synced, world };
        self.wallet.follow(&ledger);
        let online_since = status.attendance.online_since;
        let situation =
            outlook.for_search(&machine.providers(), now, online_since, self.is_metered);
        let requests = self.searcher.poll(&mut self.wallet, &ledger, &situation).into_iter();
        let withdrawn = self.searcher.take_withdrawn().into_iter();
        let mut calls = Vec::from_iter(withdrawn.filter_map(|call| relay.withdraw(call)));
        calls.extend(requests.filter_map(|request| relay.ask(request, outlook.roster, now)));
        relay.doubt(self.searcher.doubted());
        self.due = self.searcher.deadline().unwrap_or(Duration::MAX);
        self.signs_at = self.wallet.ready_to_sign(&ledger).ok().map(|()| status.block);
        file.save(&mut self.wallet);
        (calls, self.new_balance(&ledger))
    }

    fn new_balance(&mut self, ledger: &Headers) -> Option<WalletBalance> {
        let balance = self.wallet.balance(ledger).ok().map(|it| WalletBalance::from(&it));
        let before = std::mem::replace(&mut self.shown, balance);
        balance.filter(|_| balance != before)
    }
}
