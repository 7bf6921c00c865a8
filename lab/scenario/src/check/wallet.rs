//! Promises 1 and 5 for a wallet's own figures. Each is the reference's, or is said to be unknown,
//! whichever copy of the wallet gives it and whatever keys that copy knows.

use super::tree::{BlockRef, Tree};
use crate::{Hash, Holdings, MinedItem, Movement, WalletBalance, WalletHistory};

/// Every movement of every wallet, on all branches.
#[derive(Default)]
pub(super) struct Movements(Vec<(BlockRef, Vec<Movement>)>);

impl Movements {
    pub fn note(&mut self, block: BlockRef, movements: &[Movement]) {
        self.0.push((block, movements.to_vec()));
    }

    pub fn check_balance(
        &self,
        wallet: u32,
        balance: &WalletBalance,
        tree: &Tree,
    ) -> Result<(), String> {
        let check = |asset: &str, (block, shown): (Hash, i64), part: fn(Holdings) -> i64| {
            let tip = tree.find(block).ok_or(format!("shows block {block}, which nobody mined"))?;
            let right: i64 = self.up_to(tip, wallet, tree).map(|(_, it)| part(it.change)).sum();
            let height = tree[tip].height;
            (shown == right).then_some(()).ok_or(format!(
                "says that its wallet has {shown} {asset} at block {height} {block}; its keys hold {right}"
            ))
        };
        check("in tokens", balance.tokens, |it| it.tokens)?;
        balance.coin.map_or(Ok(()), |coin| check("in base coin", coin, |it| it.coin))
    }

    pub fn check_history(
        &self,
        wallet: u32,
        history: &WalletHistory,
        tree: &Tree,
    ) -> Result<(), String> {
        let WalletHistory { block, incomplete_from, items } = history;
        let tip =
            tree.find(*block).ok_or(format!("lists up to block {block}, which nobody mined"))?;
        let mined: Vec<_> = self.up_to(tip, wallet, tree).collect();
        for item in items {
            // Only the transaction of a single item has that item's legs.
            let is_alone = items.iter().filter(|other| other.txid == item.txid).count() == 1;
            match mined.iter().find(|(_, it)| it.txid == item.txid) {
                Some(&(holder, movement)) if tree[holder].hash == item.block => {
                    is_alone.then(|| compare_legs(item, movement.change)).transpose()?;
                }
                _ => return Err(format!("lists {} in a block that does not hold it", item.txid)),
            }
        }
        // A transaction that only pays its own fee may be part of another item, as for an offer.
        let matters = |change: Holdings| change.tokens != 0 || change.coin > 0;
        let missing = mined.iter().find(|&&(holder, movement)| {
            matters(movement.change)
                && incomplete_from.is_none_or(|from| tree[holder].height < from)
                && items.iter().all(|item| item.txid != movement.txid)
        });
        missing.map_or(Ok(()), |&(holder, Movement { txid, change, .. })| {
            Err(format!(
                "calls its history complete below {incomplete_from:?}, and lacks {txid} of block {}: {change:?}",
                tree[holder].height
            ))
        })
    }

    /// A wallet's movements on the chain that ends in `tip`, each with its block.
    fn up_to<'a>(
        &'a self,
        tip: BlockRef,
        wallet: u32,
        tree: &'a Tree,
    ) -> impl Iterator<Item = (BlockRef, &'a Movement)> {
        let on_chain = self.0.iter().filter(move |(block, _)| tree.contains(tip, *block));
        let all = on_chain.flat_map(|(block, movements)| movements.iter().map(|it| (*block, it)));
        all.filter(move |(_, movement)| movement.wallet == wallet)
    }
}

fn compare_legs(item: &MinedItem, right: Holdings) -> Result<(), String> {
    let MinedItem { txid, tokens, coin, .. } = *item;
    let agrees =
        tokens.is_none_or(|it| it == right.tokens) && coin.is_none_or(|it| it == right.coin);
    agrees.then_some(()).ok_or(format!(
        "lists {txid} with {tokens:?} in tokens and {coin:?} in base coin; it moved {right:?}"
    ))
}
