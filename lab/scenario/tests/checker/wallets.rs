//! A wallet's own balance and history, on node 0.

use kestrel_scenario::*;

use crate::stage::{Name, Stage, hash};

const RECEIPT: Hash = Hash([1; 32]);
const PAYMENT: Hash = Hash([2; 32]);

/// Wallet 0 is paid in block a101 and pays in a102. The fork b102 lacks that payment.
fn stage() -> Stage {
    let moved = |block, txid, wallet, tokens, coin| Seen::Moved {
        block: hash(block),
        movements: vec![Movement { txid, wallet, change: Holdings { tokens, coin } }],
    };
    let mut stage = Stage::new().mine(('a', 100), ('a', 102)).mine(('a', 101), ('b', 102));
    stage.timeline.world.traders = 2;
    stage
        .see(moved(('a', 101), RECEIPT, 0, 100, 50))
        .see(moved(('a', 102), PAYMENT, 0, -30, -5))
        .see(moved(('a', 102), PAYMENT, 1, 30, 1))
}

fn balance(block: Name, tokens: i64, coin: Option<(Name, i64)>) -> Stage {
    let coin = coin.map(|(block, coin)| (hash(block), coin));
    let balance = WalletBalance { tokens: (hash(block), tokens), coin };
    stage().see(Seen::WalletBalance { node: 0, balance })
}

fn history(block: Name, incomplete_from: Option<u32>, items: &[MinedItem]) -> Stage {
    let history = WalletHistory { block: hash(block), incomplete_from, items: items.to_vec() };
    stage().see(Seen::WalletHistory { node: 0, history })
}

#[test]
fn a_total_is_that_of_its_own_block_or_unknown() {
    balance(('a', 102), 70, Some((('a', 101), 50))).passes();
    balance(('b', 102), 100, None).passes();
    balance(('a', 102), 0, None).breaks(Promise::Balance, "its keys hold 70");
    balance(('b', 102), 70, None).breaks(Promise::Balance, "its keys hold 100");
    balance(('a', 102), 70, Some((('a', 102), 50))).breaks(Promise::Balance, "its keys hold 45");
    balance(('c', 102), 70, None).breaks(Promise::Balance, "nobody mined");
}

#[test]
fn a_history_lists_what_was_mined_and_nothing_else_or_says_that_it_is_incomplete() {
    let receipt =
        MinedItem { txid: RECEIPT, block: hash(('a', 101)), tokens: Some(100), coin: Some(50) };
    let payment = MinedItem { txid: PAYMENT, block: hash(('a', 102)), tokens: None, coin: None };
    history(('a', 102), None, &[receipt, payment]).passes();
    history(('a', 102), Some(102), &[receipt]).passes();
    history(('b', 102), None, &[receipt]).passes();
    history(('a', 102), None, &[receipt]).breaks(Promise::History, "lacks");
    history(('a', 102), Some(102), &[payment]).breaks(Promise::History, "lacks");
    history(('b', 102), None, &[receipt, payment]).breaks(Promise::History, "does not hold it");
    let (tokens, coin) = (Some(-100), Some(-4));
    for wrong in [MinedItem { tokens, ..payment }, MinedItem { coin, ..payment }] {
        history(('a', 102), None, &[receipt, wrong]).breaks(Promise::History, "it moved");
    }
}
