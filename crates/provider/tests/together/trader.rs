//! A node with a wallet, driven through its HTTP API, and providers that lie to it or count its calls.

use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_basechain::Order;
use kestrel_liars::Liar;
use kestrel_node::{Config, Hooks, Node};
use kestrel_protocol::{Input, Machine, Message, Now, Service, Tap};
use kestrel_scenario::{Lie, Lying};
use kestrel_store::MemoryDisk;
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Addresses, Balance};
use kestrel_wallet::query::{self, Query};
use serde_json::{Value, json};

use crate::bench::{Bench, LOAD, agent, call, eventually, key, rpc, url};

pub const COIN: u64 = 1_000_000;

pub struct Trader<'a> {
    bench: &'a Bench,
    pub node: Node,
    token: String,
}

impl<'a> Trader<'a> {
    pub fn start(bench: &'a Bench, name: &str, disk: &MemoryDisk) -> Self {
        let hooks = Hooks { disk: Some(Arc::new(disk.clone())), ..bench.hooks() };
        let trader = Self::with(bench, Node::start(bench.config(name), hooks).unwrap(), name);
        bench.expect_current(&trader.node);
        trader
    }

    pub fn with(bench: &'a Bench, node: Node, name: &str) -> Self {
        let token = kestrel_node::folder::read_token(&bench.config(name).folder).unwrap();
        Self { bench, node, token: format!("Bearer {token}") }
    }

    /// With 1,000 tokens, and base coin from a transaction that no bundle shows.
    pub fn funded(bench: &'a Bench, name: &str, disk: &MemoryDisk, passphrase: &str) -> Self {
        let banker = Self::start(bench, &format!("{name}-banker"), &MemoryDisk::new());
        let trader = Self::start(bench, name, disk);
        banker.ok("", json!({ "passphrase": "" }));
        trader.ok("", json!({ "passphrase": passphrase, "kdf_memory_mib": 8 }));
        let (from, to) = (banker.addresses(), trader.addresses());
        let payments = [
            Payment { script: from.coin_script, sats: 2 * COIN, tokens: 0 },
            Payment { script: to.token_script, sats: 1_000, tokens: 1_000 },
        ];
        bench.base.client().faucet(&payments).unwrap();
        bench.mine(Order::extend(1, LOAD));
        banker.balance();
        banker.confirm(
            &banker.ok("/send", json!({ "to": to.coin_address, "amount": COIN.to_string() })),
        );
        trader.expect(|balance| balance.coin.spendable == COIN.into());
        trader
    }

    pub fn post(&self, path: &str, key: Option<&str>, body: Value) -> (u16, Value) {
        let request = agent()
            .post(url(&self.node, &format!("/v1/wallet{path}")))
            .header("authorization", &self.token);
        let request =
            key.into_iter().fold(request, |request, key| request.header("idempotency-key", key));
        let mut reply = request.send_json(body).unwrap();
        (reply.status().as_u16(), reply.body_mut().read_json().unwrap())
    }

    #[track_caller]
    pub fn ok(&self, path: &str, body: Value) -> Value {
        let (status, reply) = self.post(path, None, body);
        assert_eq!(status, 200, "{reply}");
        reply
    }

    /// The status and code of a refusal.
    pub fn refusal(&self, path: &str, body: Value) -> String {
        let (status, reply) = self.post(path, None, body);
        format!("{status} {}", reply["code"].as_str().unwrap_or("none"))
    }

    pub fn get(&self, path: &str) -> Value {
        call(&self.node, &format!("/v1/wallet{path}"), &[("authorization", &self.token)]).1
    }

    /// It reads no body, which may be a stream without end.
    pub fn status_of(&self, path: &str) -> u16 {
        let request = agent().get(url(&self.node, &format!("/v1/wallet{path}")));
        request.header("authorization", &self.token).call().unwrap().status().as_u16()
    }

    pub fn addresses(&self) -> Addresses {
        serde_json::from_value(self.ok("/receive", json!({}))).unwrap()
    }

    /// The balance, once both of its parts are at the base chain's tip and `holds`.
    pub fn expect(&self, holds: impl Fn(&Balance) -> bool) -> Balance {
        let tip = self.bench.tip();
        eventually(|| {
            let reply = self.get("/balance");
            let balance = serde_json::from_value::<Balance>(reply.clone()).ok();
            let current = balance.filter(|it| (it.block, it.coin.block) == (tip, tip) && holds(it));
            current.ok_or(format!("wanted {tip}, got {reply}"))
        })
    }

    pub fn balance(&self) -> Balance {
        self.expect(|_| true)
    }

    pub fn mempool(&self) -> Vec<Value> {
        self.bench.base.client().call("getrawmempool", json!([])).unwrap()
    }

    /// Waits for an item's transaction to reach the miner, and mines it.
    pub fn confirm(&self, item: &Value) {
        let txid = item["offer"]["outpoint"]
            .as_str()
            .map_or(item["txid"].clone(), |outpoint| outpoint[..64].into());
        eventually(|| {
            self.mempool().contains(&txid).then_some(()).ok_or(format!("{item} is not sent"))
        });
        self.bench.mine(Order::extend(1, LOAD));
    }

    pub fn state(&self, item: &Value) -> Value {
        self.balance();
        self.get(&format!("/history/{}", item["id"]))["state"].take()
    }

    /// The first `count` events after a number or a cursor, as the stream gives them.
    pub fn events(&self, after: &Value, count: usize) -> impl Iterator<Item = Value> + use<> {
        let request =
            agent().get(url(&self.node, "/v1/wallet/events")).header("authorization", &self.token);
        let after = after.as_str().map_or_else(|| after.to_string(), String::from);
        let reply = request.header("last-event-id", after).call().unwrap();
        let lines = BufReader::new(reply.into_body().into_reader()).lines();
        let mut id = String::new();
        let read = move |line: String| {
            line.strip_prefix("id: ").inspect(|&new| id = (*new).into());
            let event: Value = serde_json::from_str(line.strip_prefix("data:")?).ok()?;
            assert_eq!(event["cursor"], id);
            Some(event)
        };
        lines.map(Result::unwrap).filter_map(read).take(count)
    }
}

/// A provider that tells `lie`, and drops swaps.
pub fn liar(bench: &Bench, index: u8, lie: Lie) -> Node {
    liar_with(bench, index, &[lie], bench.config(&format!("p{index}")))
}

pub fn liar_with(bench: &Bench, index: u8, lies: &[Lie], config: Config) -> Node {
    let liar = Liar::new(bench.network.id(), bench.network.mark, Some((index, key(index))));
    let lies = [lies, &[Lie::DropSwaps]].concat();
    liar.switch().set(Some(Lying { lies, toward: 1.0, together: false, plot: 1 }));
    let hooks = Hooks { tap: Box::new(liar), ..bench.hooks() };
    bench.provider_with(index, config, rpc(&bench.base), hooks)
}

/// Sums a measure of the wallets' queries that a provider gets.
pub struct Count(pub Arc<AtomicUsize>, pub fn(Query) -> usize);

impl Tap for Count {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if let Input::Received {
            message: Message::Ask { service: Service::Wallet, body, .. },
            ..
        } = &input
        {
            self.0.fetch_add(query::decode(body).map_or(0, self.1), Ordering::SeqCst);
        }
        machine.handle(now, input);
    }
}
