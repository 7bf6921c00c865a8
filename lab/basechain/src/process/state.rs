//! What a process's threads share.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use bitcoin::{Transaction, Txid};
use kestrel_traffic::Block;

use super::gossip::{Item, News};
use super::{Config, Mining};
use crate::{Credentials, FullNode, Reject};

const UNPOISONED: &str = "no thread panics while it holds the node";

pub(super) struct State {
    pub node: FullNode,
    pub mining: Mining,
    /// Blocks that wait for `lab_release`.
    pub prepared: Vec<Block>,
    /// Everything that the node has taken since it started, for its peers.
    pub news: Vec<News>,
    /// How many of the node's blocks are old news.
    announced_blocks: usize,
    /// When the current change began.
    pub now_ms: u64,
    pub stopped: bool,
    /// How much later than their line's delay its peers' blocks come.
    pub lag_ms: u64,
}

impl State {
    pub fn send_transaction(&mut self, tx: Transaction) -> Result<Txid, Reject> {
        let known = self.node.pending(&tx.compute_txid()).is_some();
        let txid = self.node.send_transaction(tx)?;
        if !known {
            self.announce(Item::Tx(txid));
        }
        Ok(txid)
    }

    pub fn announce(&mut self, item: Item) {
        self.news.push(News { item, at_ms: self.now_ms });
    }
}

pub(super) struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    pub credentials: Credentials,
    /// Tells peers that the node has restarted, and its news with it.
    pub run: u32,
    clock_offset_s: i64,
}

impl Shared {
    pub fn new(node: FullNode, config: &Config) -> Self {
        let announced_blocks = node.seen().len();
        let state = State {
            node,
            mining: config.mining,
            prepared: vec![],
            news: vec![],
            announced_blocks,
            now_ms: 0,
            stopped: false,
            lag_ms: 0,
        };
        let run = u32::from_le_bytes(super::random());
        Self {
            state: Mutex::new(state),
            changed: Condvar::new(),
            credentials: config.credentials.clone(),
            run,
            clock_offset_s: config.clock_offset_s,
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }

    /// Changes the state, announces any new blocks, and wakes all who wait.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        // Later than any stamp so far, so that only this change's stamps move.
        let began_ms =
            self.now_ms().max(state.node.tips()[1..].last().map_or(0, |tip| tip.at_ms + 1));
        state.now_ms = began_ms;
        let result = change(&mut state);
        let ended_ms = self.now_ms().max(began_ms);
        state.now_ms = ended_ms;
        let known_blocks = state.announced_blocks;
        state.node.restamp(known_blocks, began_ms, ended_ms);
        let new: Vec<_> = state.node.seen().skip(state.announced_blocks).collect();
        state.announced_blocks += new.len();
        new.into_iter().for_each(|seen| state.announce(Item::Block(seen.id.hash)));
        self.changed.notify_all();
        result
    }

    /// Waits until `ready`, the timeout or the end of the process.
    pub fn wait(&self, timeout: Duration, ready: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let waiting = |state: &mut State| !state.stopped && !ready(state);
        self.changed.wait_timeout_while(self.lock(), timeout, waiting).expect(UNPOISONED).0
    }

    /// Sleeps, and returns whether the process still runs.
    pub fn sleep(&self, time: Duration) -> bool {
        !self.wait(time, |_| false).stopped
    }

    /// The node's clock, in Unix milliseconds.
    pub fn now_ms(&self) -> u64 {
        let system = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
        system.saturating_add_signed(self.clock_offset_s.saturating_mul(1000))
    }
}
