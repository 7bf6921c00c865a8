//! Wallets among providers that are heard, and no help.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_basechain::Order;
use kestrel_node::Hooks;
use kestrel_scenario::Lie;
use kestrel_store::MemoryDisk;
use kestrel_wallet::query::Query;
use serde_json::json;

use crate::bench::{Bench, LOAD, rpc};
use crate::trader::{COIN, Count, Trader, liar};

#[test]
fn a_provider_that_ignores_wallets_holds_no_deposit_restore_or_export() {
    let (bench, calls) = (Bench::new(3), Arc::new(AtomicUsize::new(0)));
    let _honest = [0, 1].map(|number| {
        let tap = Box::new(Count(calls.clone(), |it| matches!(it, Query::Objects(_)).into()));
        let config = bench.config(&format!("p{number}"));
        bench.provider_with(number, config, rpc(&bench.base), Hooks { tap, ..bench.hooks() })
    });
    let _liar = liar(&bench, 2, Lie::IgnoreWallets);
    let words = json!({ "words": "abandon ".repeat(11) + "about", "passphrase": "" });
    bench.mine(Order::extend(20, LOAD));
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    let payee = Trader::start(&bench, "payee", &MemoryDisk::new());
    payee.ok("/restore", words.clone());
    payee.expect(|balance| balance.coin.total.is_some());
    let (to, amount) = (payee.addresses().coin_address, COIN / 100);
    payer.confirm(&payer.ok("/send", json!({ "to": to, "amount": amount.to_string() })));
    payee.expect(|balance| balance.coin.total == Some(amount.into()));

    bench.mine(Order::extend(40, LOAD));
    let (before, copy) =
        (calls.load(Ordering::SeqCst), Trader::start(&bench, "copy", &MemoryDisk::new()));
    copy.ok("/restore", words);
    let balance = copy.expect(|balance| balance.coin.total == Some(amount.into()));
    assert_eq!((balance.coin.unheard_providers, copy.status_of("/history.csv")), (0, 200));
    assert!(calls.load(Ordering::SeqCst) > before);
}
