//! The feed of deposits. It is read from the wallet's [moves](crate::facts::Moves), and saves nothing.
//!
//! A deposit has a row for each move that is its newest when the reader comes to it, and one more when it
//! becomes final. One whose amount the wallet may yet learn has another whenever the evidence has changed. So a
//! reader that keeps each outpoint's last row agrees with the wallet, however long it was away.

mod place;

use bitcoin::Txid;
use bitcoin::hex::DisplayHex;
use kestrel_ledger::Payload;

use self::place::Place;
use crate::api::{DepositRow, DepositState, Deposits, Kind, Units};
use crate::base::{COINBASE_MATURITY_BLOCKS, FINAL_DEPTH, Result, has_payload};
use crate::facts::{Known, txid_of};
use crate::wallet::{Report, Wallet};

const UNOPENED: &str = "This wallet is a restored or watch-only copy, and can't tell whether it has had deposit \
    addresses. Run `kestrel deposits open` with their number, or with 1 if it has had none.";
const UNSYNCED: &str = "The node is not synced, so it may lack any number of later deposits.";
/// How much later than its block a mining reward is final, since no sweep can move it before.
const REWARD_DELAY: u32 = COINBASE_MATURITY_BLOCKS - FINAL_DEPTH;

impl Deposits {
    /// About `limit` rows after a cursor. The rows of one transaction, or those that one block has made
    /// final, come together.
    pub fn after(wallet: &Wallet, cursor: Option<&str>, limit: usize) -> Result<Self> {
        let (report, cursor) = (wallet.report(), cursor.filter(|it| !["", "0"].contains(it)));
        let resumed = cursor.map(|it| Place::resume(it, &report)).transpose()?;
        let mut feed = Feed::new(&report, resumed.flatten().unwrap_or_default(), limit.max(1));
        let more = feed.add_revised() || feed.add_final() || feed.add_moved();

        let (block, genesis) = (report.search.tip(), wallet.network.genesis_height);
        let is_copy = wallet.customers.is_resumed.is_some();
        let is_synced = wallet.postings.is_synced;
        let causes = [
            (is_copy && wallet.keys.deposit_count() == 0).then(|| (genesis, UNOPENED.into())),
            report.incomplete(),
            (!is_synced).then(|| (block.map_or(genesis, |it| it.height + 1), UNSYNCED.into())),
        ];
        let (incomplete_from, incomplete) =
            causes.into_iter().flatten().min_by_key(|it| it.0).unzip();
        let listed_to = incomplete_from.map_or(u32::MAX, |from| from.saturating_sub(1));
        let is_current = is_synced && !report.coverage().is_far_behind() && listed_to >= genesis;
        let withdrawn = wallet.provenance.eras.last().into_iter().flat_map(|era| &era.withdrawn);
        Ok(Self {
            final_to: feed.final_to().filter(|_| is_current).map(|to| to.min(listed_to)),
            cursor: feed.place.cursor(&report).expect("the place is among the moves"),
            deposits: feed.rows,
            more,
            restarted: matches!(resumed, Some(None)),
            withdrawn_releases: withdrawn.map(|pin| pin.to_lower_hex_string()).collect(),
            block,
            incomplete_from,
            incomplete,
        })
    }
}

/// Fills one page. Each `add_` function says whether it has stopped early.
struct Feed<'a> {
    report: &'a Report<'a>,
    /// The deposits that are [due] by this height are final. None while the wallet can't tell their amounts of KST.
    final_height: Option<u32>,
    /// What the amounts rest on that no replay has shown. None while the search may still prove some.
    evidence: Option<u64>,
    place: Place,
    rows: Vec<DepositRow>,
    limit: usize,
}

/// The final height at which a mined transaction's deposits are final.
fn due(known: &Known) -> Option<u32> {
    Some(known.block?.height + if known.tx.is_coinbase() { REWARD_DELAY } else { 0 })
}

impl<'a> Feed<'a> {
    fn new(report: &'a Report<'a>, place: Place, limit: usize) -> Self {
        let coverage = report.coverage();
        let knows_amounts = report.has_entries_at_tip() && !coverage.is_rescanning;
        let is_current = report.search.old_chain().is_none();
        let final_height = report.final_height().filter(|_| knows_amounts && is_current);
        let evidence = (knows_amounts && coverage.has_every_transfer())
            .then(|| report.graph.evidence << 2 | u64::from(report.rules_out_transfers()) << 1 | 1);
        Self { report, final_height, evidence, place, rows: Vec::new(), limit }
    }

    /// Adds the transfers that the reader has seen, from the first whose amounts may have changed.
    fn add_revised(&mut self) -> bool {
        let graph = self.report.graph;
        self.evidence.into_iter().for_each(|evidence| self.place.doubt.revise(evidence));
        let Some(before) = self.place.doubt.again.checked_sub(1) else { return false };
        for (at, order) in graph.moves.after(before).take((self.place.moves - before) as usize) {
            if self.rows.len() >= self.limit {
                self.place.doubt.again = at;
                return true;
            }
            let known = &graph.txs[order];
            if known.moved_at == at && known.block.is_some() && has_payload(&known.tx) {
                self.add(txid_of(graph, known));
            }
        }
        self.place.doubt.again = 0;
        false
    }

    /// Adds the deposits that the reader has seen, and that have since become final.
    fn add_final(&mut self) -> bool {
        let (graph, Some(last)) = (self.report.graph, self.final_height) else { return false };
        loop {
            let after = self.place.height;
            let next = [0, REWARD_DELAY].map(|delay| {
                let block = graph.placed_between(after.saturating_sub(delay), last).next()?;
                Some((block.height + delay, block)).filter(|&(height, _)| height <= last)
            });
            let Some(&(height, _)) = next.iter().flatten().min() else { break };
            if self.rows.len() >= self.limit {
                return true;
            }
            for (_, block) in next.into_iter().flatten().filter(|it| it.0 == height) {
                for txid in &graph.blocks[&block].txids {
                    let known = &graph.txs[txid];
                    if known.moved_at <= self.place.moves && due(known) == Some(height) {
                        self.add(*txid);
                    }
                }
            }
            self.place.height = height;
        }
        self.place.height = self.place.height.max(last);
        false
    }

    /// Adds those that have joined the chain or left it.
    fn add_moved(&mut self) -> bool {
        let graph = self.report.graph;
        for (at, order) in graph.moves.after(self.place.moves) {
            if self.rows.len() >= self.limit {
                return true;
            }
            self.place.moves = at;
            let known = &graph.txs[order];
            if known.moved_at == at {
                self.add(txid_of(graph, known));
            }
        }
        false
    }

    fn add(&mut self, txid: Txid) {
        let (known, rows) = (&self.report.graph.txs[&txid], self.rows_of(txid));
        // A fork, or a search that has gone back, may leave it below blocks that were final.
        if let Some(due) = due(known).filter(|&due| Some(due) > self.final_height) {
            self.place.height = self.place.height.min(due.saturating_sub(1));
        }
        let is_inferred = known.block.is_some() && known.moved.is_none() && has_payload(&known.tx);
        if is_inferred && rows.iter().any(|row| row.deposit.tokens <= Some(Units(0))) {
            self.place.doubt.note(known.moved_at, self.evidence);
        }
        self.rows.extend(rows);
    }

    fn rows_of(&self, txid: Txid) -> Vec<DepositRow> {
        let (report, known) = (self.report, &self.report.graph.txs[&txid]);
        // Its address has been credited with those tokens before, and the coin only carries them.
        let recovered = match Payload::from_transaction(&known.tx) {
            Ok(Payload::Recovery { vout, .. }) => Some(vout),
            _ => None,
        };
        // As for a payment of the wallet's own, only its receiving addresses count.
        let rows = report.deposits(txid, Kind::Send).into_iter().filter_map(|deposit| {
            let key = report.own_key(&deposit.outpoint).filter(|&key| !report.keys.is_far(key))?;
            let is_settled = deposit.tokens.is_some() || self.evidence.is_some();
            let state = match due(known) {
                None => DepositState::Reorged,
                due if due <= self.final_height && is_settled => DepositState::Final,
                Some(_) => DepositState::Confirmed,
            };
            let (index, deposit_address, block) = (key.index, key.branch.is_deposit(), known.block);
            Some(DepositRow { deposit, index, deposit_address, txid, state, block })
        });
        rows.filter(|row| Some(row.deposit.outpoint.vout) != recovered).collect()
    }

    /// The height up to which each deposit that the wallet has found is final.
    fn final_to(&self) -> Option<u32> {
        let last = self.final_height.filter(|_| !self.place.doubt.awaits_search())?;
        let graph = self.report.graph;
        let is_reward =
            |txid: &Txid| graph.txs[txid].tx.is_coinbase() && !self.rows_of(*txid).is_empty();
        let mut recent = graph.placed_between(last.saturating_sub(REWARD_DELAY), last);
        let unripe = recent.find(|block| graph.blocks[block].txids.iter().any(is_reward));
        Some(unripe.map_or(last, |block| block.height - 1))
    }
}
