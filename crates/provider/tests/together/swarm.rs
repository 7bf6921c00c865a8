//! Honest providers that few can call, and what monitors make of roots.

use std::net::{TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use kestrel_basechain::Order;
use kestrel_node::{Config, Hooks, Node};
use kestrel_protocol::{Annex, Callee, Command, Input, Machine, Now, Service, Tap};
use kestrel_provider::start_monitor;
use kestrel_scenario::Lie;
use kestrel_store::MemoryDisk;
use kestrel_traffic::Load;
use kestrel_wallet::api::Balance;
use serde_json::{Value, json};

use crate::bench::{ANY_PORT, Bench, LOAD, call, eventually, key, listed, rpc};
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

/// Two monitors with no full node, which the bench's roster lists from now on.
fn monitors(bench: &mut Bench) -> [Node; 2] {
    [10, 11].map(|number| {
        let config = Config { listen: Some(ANY_PORT), ..bench.config(&format!("m{number}")) };
        let monitor =
            bench.listening(|| start_monitor(config, key(number), None, bench.hooks()).unwrap());
        let addresses = vec![monitor.listen_address().unwrap().into()];
        let listed = kestrel_network::Monitor { addresses, ..listed(number) };
        bench.network.roster.monitors.push(listed);
        monitor
    })
}

#[test]
fn monitors_convict_a_false_root_and_end_a_restores_wait_for_one_that_nobody_opens() {
    let mut bench = Bench::new(4);
    let _honest = [0, 1].map(|number| bench.provider(number));
    let _liars = [(2, &[Lie::Truncate][..]), (3, &[Lie::FalseAnnex, Lie::IgnoreWallets])]
        .map(|(number, lies)| liar_with(&bench, number, lies, bench.config(&format!("p{number}"))));
    let (began, monitors) = (Instant::now(), monitors(&mut bench));
    let trader = Trader::start(&bench, "trader", &MemoryDisk::new());
    trader.ok("/restore", words());
    let balance = trader.expect(|balance| balance.coin.total.is_some());
    assert!(balance.coin.unheard_providers >= 1);
    for monitor in &monitors {
        let seen = || call(monitor, "/v1/monitor", &[]).1;
        let faults = || [0, 1, 2, 3].map(|number| seen()["providers"][number]["index"].clone());
        eventually(|| faults()[3].as_str().map(drop).ok_or("the monitor has no verdict".into()));
        assert!(began.elapsed() >= Duration::from_secs(45), "{:?}", began.elapsed());
        assert_eq!(json!(faults()), json!([null, null, "unproved", "unproved"]));
        assert_eq!(seen()["indexed"], seen()["target"]);
    }
}

/// A provider that signs no root, as one does whose full node gives it no block to index.
struct Rootless;

impl Tap for Rootless {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Command(Command::Annex { annex, .. }) = &mut input {
            *annex = Annex::new(annex.fee_rate, None, false);
        }
        machine.handle(now, input);
    }
}

#[test]
fn the_monitors_own_index_ends_a_restores_wait_for_a_provider_that_signs_no_root() {
    let mut bench = Bench::new(3);
    let _honest = [0, 1].map(|number| bench.provider(number));
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    let payee = Trader::start(&bench, "payee", &MemoryDisk::new());
    payee.ok("/restore", words());
    pay(&payer, &payee, COIN / 100);
    // The wallet itself would read so many blocks only after ten minutes.
    bench.mine(Order::extend(450, Load::EMPTY));
    let hooks = Hooks { tap: Box::new(Rootless), ..bench.hooks() };
    let rootless = bench.provider_with(2, bench.config("p2"), rpc(&bench.base), hooks);
    bench.expect_current(&rootless);
    let _monitors = monitors(&mut bench);
    let copy = Trader::start(&bench, "copy", &MemoryDisk::new());
    copy.ok("/restore", words());
    let coin = copy.expect(|balance| balance.coin.total.is_some_and(|it| it != 0.into())).coin;
    assert_eq!((coin.total, coin.unheard_providers), (Some((COIN / 100).into()), 1));
}

#[test]
fn the_swarm_brings_the_monitors_root_to_a_wallet_that_cannot_call_them() {
    let mut bench = Bench::new(3);
    // The roster lists the monitors at a socket that answers nothing.
    let deaf = UdpSocket::bind(ANY_PORT).unwrap();
    let _unaccepted = TcpListener::bind(deaf.local_addr().unwrap());
    bench.network.roster.monitors.extend([10, 11].map(|number| kestrel_network::Monitor {
        addresses: vec![deaf.local_addr().unwrap().into()],
        ..listed(number)
    }));
    let _honest = [0, 1].map(|number| bench.provider(number));
    let dying = bench.provider(2);
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    let payee = Trader::start(&bench, "payee", &MemoryDisk::new());
    payee.ok("/restore", words());
    payee.expect(|balance| balance.coin.total.is_some());
    drop(dying);
    pay(&payer, &payee, COIN / 100);
    // The wallet reads no gap so long.
    bench.mine(Order::extend(20, Load::EMPTY));
    let held = eventually(|| {
        let balance = serde_json::from_value::<Balance>(payee.get("/balance")).ok();
        let found = balance.filter(|it| it.coin.found_at == Some(bench.tip()));
        found.ok_or("the dead provider has not lapsed".into())
    });
    assert_ne!(held.coin.block, bench.tip());
    let _monitors = [10, 11].map(|number| {
        let config = Config { listen: Some(ANY_PORT), ..bench.config(&format!("m{number}")) };
        bench.listening(|| start_monitor(config, key(number), None, bench.hooks()).unwrap())
    });
    let coin = payee.balance().coin;
    assert_eq!((coin.total, coin.unheard_providers), (Some((COIN / 100).into()), 1));
}
