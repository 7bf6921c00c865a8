//! Wallets that release a42652a4 wrote, with orders under way. Its code made the files in
//! `fixtures/a42652a4` in this simulated world. Each `.backup` holds a wallet's writes, and each `.json`
//! the blocks, and the items, events and balance that the release showed on opening those writes.

use bitcoin::consensus::encode::deserialize_hex;
use kestrel_chain::BlockId;
use kestrel_wallet::{Ledger, Origin, backup};
use serde::Deserialize;
use serde_json::{Value, to_value};

use crate::steps::{stranger, tend};
use crate::trader::{Trader, send};
use crate::truth::{Truth, has_moved};
use crate::world::World;

#[derive(Deserialize)]
struct Fixture {
    trader: u8,
    /// Each block's time and transactions.
    blocks: Vec<(u32, Vec<String>)>,
    tip: BlockId,
    items: Vec<Value>,
    events: Vec<Value>,
    balance: Value,
}

#[expect(clippy::disallowed_methods, reason = "the fixtures are files")]
fn read(name: &str) -> String {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/a42652a4");
    std::fs::read_to_string(format!("{folder}/{name}")).unwrap()
}

/// Later releases may show more fields.
#[track_caller]
fn assert_includes(new: &Value, old: &Value, context: &str) {
    match old {
        Value::Object(fields) => fields.iter().for_each(|(field, old)| {
            assert_includes(&new[field], old, &format!("{context}.{field}"))
        }),
        Value::Array(all) => {
            assert_eq!(new.as_array().map(Vec::len), Some(all.len()), "{context}");
            (0..).zip(all).for_each(|(at, old)| assert_includes(&new[at], old, context));
        }
        _ => assert_eq!(new, old, "{context}"),
    }
}

#[test]
fn its_wallets_show_what_they_showed_and_go_on_trading() {
    let names = [
        "cancelled-offer",
        "chained-purchase",
        "dropped-order",
        "new-wallet",
        "refused-fill",
        "released-coin",
        "returned-order",
        "stalled-swap",
        "sweep",
        "unlisted-offer",
        "unsigned-swap",
    ];
    let mut payers = 0;
    for name in names {
        let mut old: Fixture = serde_json::from_str(&read(&format!("{name}.json"))).unwrap();
        if name == "returned-order" {
            // That release did not read the payee of a payment that it had only found.
            let payment = old.items.iter_mut().find(|item| item["id"] == 3).unwrap();
            payment["to"] = stranger(1).0.into();
        }
        if name == "dropped-order" {
            // Nor did it name the payee of an amount that is only claimed.
            let payment = old.items.iter_mut().find(|item| item["id"] == 3).unwrap();
            payment["to"] =
                "kst1p6fc7zuwsn9qeg36uf9rntwe2dnw8c7mfywxl7u30sa90lj7das7slcplrz".into();
        }
        let mut world = World::new();
        for (time, txs) in &old.blocks {
            world.mine_at(*time, txs.iter().map(|tx| deserialize_hex(tx).unwrap()).collect());
        }
        assert_eq!(world.shown().block(), old.tip, "{name}: the simulated chain has changed");
        let mut trader = Trader::with(&world, old.trader, Origin::New { height: 0 });
        trader.writes = backup::decode(&read(&format!("{name}.backup"))).unwrap();
        trader.restart(&world);
        assert_includes(&to_value(trader.items()).unwrap(), &old.items.into(), name);
        let events = &trader.wallet.events(0).unwrap()[..old.events.len()];
        assert_includes(&to_value(events).unwrap(), &old.events.into(), name);
        assert_includes(&to_value(trader.balance(&world)).unwrap(), &old.balance, name);

        let mut restored = trader.backed_up(&world);
        (0..2).for_each(|_| tend(&mut world, &mut trader));
        if trader.balance(&world).coin.spendable.0 > 0 {
            payers += 1;
            let id = trader.place(&mut world, send(&stranger(9).0, 1_000)).id;
            trader.restart(&world);
            tend(&mut world, &mut trader);
            assert!(has_moved(&trader.wallet.activity(id).unwrap()), "{name}");
        }
        let (tokens, coin) = Truth::of(&world, &trader).holdings(u32::MAX);
        restored.sync(&mut world);
        for balance in [trader.balance(&world), restored.balance(&world)] {
            assert_eq!((balance.tokens.total, balance.coin.total), (tokens, Some(coin)), "{name}");
        }
    }
    assert!(payers >= 9, "only {payers} had coin to spend");
}
