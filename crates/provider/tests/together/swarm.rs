//! Honest providers that few can call, and what monitors make of roots.

use std::time::{Duration, Instant};

use kestrel_basechain::Order;
use kestrel_node::{Config, Hooks, Node};
use kestrel_protocol::{Callee, Command, Input, Machine, Now, Service, Tap};
use kestrel_scenario::Lie;
use kestrel_store::MemoryDisk;
use serde_json::{Value, json};

use crate::bench::{Bench, LOAD, call, key, listed, rpc};
use crate::tables::{await_relay, one_place};
use crate::trader::{COIN, Trader, liar_with};

fn words() -> Value {
    json!({ "words": "abandon ".repeat(11) + "about", "passphrase": "" })
}

fn pay(payer: &Trader, payee: &Trader, amount: u64) {
    let to = payee.addresses().coin_address;
    payer.balance();
    payer.confirm(&payer.ok("/send", json!({ "to": to, "amount": amount.to_string() })));
}

/// A node whose wallet's calls to this provider all fail.
struct CannotCall(u8);

impl Tap for CannotCall {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Command(Command::Ask { to, service: Service::Wallet, .. }) = &mut input
            && *to == Callee::Provider(self.0)
        {
            *to = Callee::Provider(u8::MAX);
        }
        machine.handle(now, input);
    }
}

#[test]
fn two_liars_hide_nothing_from_a_wallet_that_reaches_the_honest_provider_only_through_a_relay() {
    let bench = Bench::new(3);
    let _liars = [0, 1]
        .map(|it| liar_with(&bench, it, &[Lie::Truncate], one_place(&bench, &format!("p{it}"))));
    let _honest = bench.provider_with(2, one_place(&bench, "p2"), rpc(&bench.base), bench.hooks());
    let relay = bench.relay("relay");
    bench.expect_current(&relay);
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    let restored = |name| {
        let hooks = Hooks { tap: Box::new(CannotCall(2)), ..bench.hooks() };
        let trader = Trader::with(&bench, Node::start(bench.config(name), hooks).unwrap(), name);
        await_relay(&trader);
        trader.ok("/restore", words());
        trader
    };
    let first_total = |trader: &Trader| trader.expect(|it| it.coin.total.is_some()).coin.total;
    let payee = restored("payee");
    assert_eq!(first_total(&payee), Some(0.into()));
    pay(&payer, &payee, COIN / 100);
    assert_eq!(first_total(&payee), Some((COIN / 100).into()));
    bench.mine(Order::extend(70, LOAD));
    assert_eq!(first_total(&restored("copy")), Some((COIN / 100).into()));
}

#[test]
fn monitors_convict_a_false_root_and_end_a_restores_wait_for_one_that_nobody_opens() {
    let mut bench = Bench::new(4);
    let _honest = [0, 1].map(|number| bench.provider(number));
    let _liars = [(2, &[Lie::Truncate][..]), (3, &[Lie::FalseAnnex, Lie::IgnoreWallets])]
        .map(|(number, lies)| liar_with(&bench, number, lies, bench.config(&format!("p{number}"))));
    let began = Instant::now();
    let monitors = [10, 11].map(|number| {
        let config =
            Config { monitor_key: Some(key(number)), ..bench.config(&format!("m{number}")) };
        let monitor = bench.relay_from(config, bench.hooks());
        let addresses = vec![monitor.listen_address().unwrap().into()];
        bench
            .network
            .roster
            .monitors
            .push(kestrel_network::Monitor { addresses, ..listed(number) });
        monitor
    });
    let trader = Trader::start(&bench, "trader", &MemoryDisk::new());
    trader.ok("/restore", words());
    let balance = trader.expect(|balance| balance.coin.total.is_some());
    assert!(began.elapsed() >= Duration::from_secs(45), "{:?}", began.elapsed());
    assert!(balance.coin.unheard_providers >= 1);
    for monitor in &monitors {
        let (_, seen) = call(monitor, "/v1/monitor", &[]);
        let faults = [0, 1, 2, 3].map(|number| seen["providers"][number]["index"].as_str());
        assert_eq!(faults, [None, None, Some("unproved"), Some("unproved")]);
    }
}
