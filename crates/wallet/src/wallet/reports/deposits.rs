//! The feed of deposits. It is read from the wallet's [moves](crate::facts::Moves), and saves nothing.
//!
//! A deposit has a row for each move that is its newest when the reader comes to it, and one more when it
//! becomes final. So a reader that keeps each outpoint's last row agrees with the wallet, however long it was away.

use bitcoin::Txid;

use crate::api::{DepositRow, DepositState, Deposits, Kind};
use crate::base::{Error, Result};
use crate::facts::txid_of;
use crate::wallet::{Report, Wallet};

const UNOPENED: &str = "This wallet is a restored copy, and can't tell whether it has had deposit addresses. \
    Run `kestrel deposits open` with their number, or with 1 if it has had none.";

#[derive(Clone, Copy, Default)]
struct Place {
    /// How many moves the reader has seen.
    moves: u32,
    /// It has been told that those of them up to this height are final.
    height: u32,
}

impl Deposits {
    /// About `limit` rows after a cursor. The rows of one transaction, or those that one block has made
    /// final, come together.
    pub fn after(wallet: &Wallet, cursor: Option<&str>, limit: usize) -> Result<Self> {
        let feed = Feed::new(wallet.report());
        let resumed =
            cursor.filter(|it| !["", "0"].contains(it)).map(|it| feed.resume(it)).transpose()?;
        let mut place = resumed.flatten().unwrap_or_default();
        let (mut deposits, limit) = (Vec::new(), limit.max(1));
        let more = feed.add_final(&mut place, &mut deposits, limit)
            || feed.add_moved(&mut place, &mut deposits, limit);
        // Descriptors always have the number.
        let is_restored = wallet.customers.is_resumed.is_some() && wallet.custody.vault().is_ok();
        let may_lack_addresses = is_restored && wallet.keys.deposit_count() == 0;
        let unopened = may_lack_addresses.then(|| (wallet.network.genesis_height, UNOPENED.into()));
        let (incomplete_from, incomplete) = unopened.or_else(|| feed.report.incomplete()).unzip();
        Ok(Self {
            deposits,
            cursor: feed.cursor(place).expect("the place is among the moves"),
            more,
            restarted: matches!(resumed, Some(None)),
            block: feed.report.history_block(),
            final_to: feed.final_height.filter(|&to| incomplete_from.is_none_or(|from| to < from)),
            incomplete_from,
            incomplete,
        })
    }
}

struct Feed<'a> {
    report: Report<'a>,
    /// The deposits up to this height are final. None while the wallet can't tell their amounts of KST, or
    /// knows of no certified block.
    final_height: Option<u32>,
}

impl<'a> Feed<'a> {
    fn new(report: Report<'a>) -> Self {
        let is_current = report.search.old_chain().is_none();
        let knows_amounts = report.has_entries_at_tip() && !report.coverage().is_rescanning;
        Self { final_height: report.final_height().filter(|_| knows_amounts && is_current), report }
    }

    /// More keys may give rows to moves that the reader has passed, so their number is part of it.
    fn cursor(&self, Place { moves, height }: Place) -> Option<String> {
        let hash = self.report.graph.moves.hash_of_first(moves)?;
        Some(format!("{moves}-{height}-{}-{hash:016x}", self.report.keys.deposit_count()))
    }

    /// None for a cursor that is no place in this wallet's feed.
    fn resume(&self, cursor: &str) -> Result<Option<Place>> {
        let read = || match Vec::from_iter(cursor.splitn(5, '-'))[..] {
            [moves, height, count, hash] if hash.len() == 16 => {
                let place = Place { moves: moves.parse().ok()?, height: height.parse().ok()? };
                Some((place, count.parse::<u32>().ok()?))
            }
            _ => None,
        };
        let why = || Error::BadRequest("`after` takes the `cursor` of an earlier reply".into());
        let (place, count) = read().ok_or_else(why)?;
        let own = self.report.keys.deposit_count();
        if count > own {
            // A feed that began anew would lack the other customers' deposits, and nothing would show it.
            return Err(Error::WrongState(format!(
                "that cursor is from a wallet with {count} deposit addresses, and this one has {own}; \
                 run `kestrel deposits open {count}`"
            )));
        }
        Ok(Some(place).filter(|&place| self.cursor(place).as_deref() == Some(cursor)))
    }

    /// Adds the deposits that the reader has seen, and that have since become final. Says whether it stopped early.
    fn add_final(&self, place: &mut Place, rows: &mut Vec<DepositRow>, limit: usize) -> bool {
        let (graph, Some(last)) = (self.report.graph, self.final_height) else { return false };
        for block in graph.placed_between(place.height, last) {
            if rows.len() >= limit {
                return true;
            }
            let txids = graph.blocks[&block].txids.iter();
            let seen = txids.filter(|txid| graph.txs[*txid].moved_at <= place.moves);
            rows.extend(seen.flat_map(|&txid| self.rows(txid)));
            place.height = block.height;
        }
        place.height = place.height.max(last);
        false
    }

    /// The same for those that have joined the chain or left it.
    fn add_moved(&self, place: &mut Place, rows: &mut Vec<DepositRow>, limit: usize) -> bool {
        let graph = self.report.graph;
        for (at, order) in graph.moves.after(place.moves) {
            if rows.len() >= limit {
                return true;
            }
            place.moves = at;
            let known = &graph.txs[order];
            if known.moved_at == at {
                rows.extend(self.rows(txid_of(graph, known)));
                // A fork, or a search that has gone back, may leave it below blocks that were final.
                if let Some(block) = known.block.filter(|it| Some(it.height) > self.final_height) {
                    place.height = place.height.min(block.height.saturating_sub(1));
                }
            }
        }
        false
    }

    fn rows(&self, txid: Txid) -> impl Iterator<Item = DepositRow> {
        let block = self.report.graph.txs[&txid].block;
        let state = match block {
            None => DepositState::Reorged,
            Some(block) if Some(block.height) <= self.final_height => DepositState::Final,
            Some(_) => DepositState::Confirmed,
        };
        // As for a payment of the wallet's own, only its receiving addresses count.
        self.report.deposits(txid, Kind::Send).into_iter().filter_map(move |deposit| {
            let key = self.report.own_key(&deposit.outpoint);
            let key = key.filter(|&key| !self.report.keys.is_far(key))?;
            let deposit_address = key.branch.is_deposit();
            Some(DepositRow { deposit, index: key.index, deposit_address, txid, state, block })
        })
    }
}
