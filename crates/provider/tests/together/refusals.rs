//! Whose refusal of a transaction counts, and where its ancestors may then be found.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{sleep, spawn};
use std::time::Duration;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{OutPoint, Transaction, TxIn};
use kestrel_basechain::{ClientError, Order, Process};
use kestrel_liars::Liar;
use kestrel_node::Hooks;
use kestrel_protocol::{Callee, Command, Input, Machine, Now, Output, Service, Tap};
use kestrel_provider::Rpc;
use kestrel_scenario::{Lie, Lying};
use kestrel_store::MemoryDisk;
use kestrel_wallet::query::{self, Answer, Query};
use serde_json::{Value, json};

use crate::bench::{Bench, LOAD, eventually, key, rpc, rpc_at};
use crate::trader::Trader;

/// A provider that is some blocks behind, and so finds every transaction's inputs missing.
struct Behind {
    liar: Liar,
    is_behind: Arc<AtomicBool>,
    refusals: Arc<AtomicUsize>,
}

impl Tap for Behind {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Command(Command::Answer { body: Some(body), .. }) = &mut input
            && self.is_behind.load(Ordering::SeqCst)
            && query::decode(body) == Some(Answer::Accepted)
        {
            *body = query::encode(&Answer::Rejected("missing inputs".into())).into();
            self.refusals.fetch_add(1, Ordering::SeqCst);
        }
        self.liar.handle(machine, now, input);
    }

    fn poll(&mut self, machine: &mut Machine, now: Now) -> Option<Output> {
        self.liar.poll(machine, now)
    }

    fn deadline(&self, machine: &Machine) -> Duration {
        self.liar.deadline(machine)
    }
}

#[test]
fn providers_that_lack_the_newest_blocks_do_not_outvote_a_sound_one() {
    let (bench, refusals) = (Bench::new(3), Arc::<AtomicUsize>::default());
    let _sound = bench.provider(0);
    let is_behind = Arc::<AtomicBool>::default();
    let others = [1, 2].map(|index| {
        let liar = Liar::new(bench.network.id(), bench.network.mark, Some((index, key(index))));
        let switch = liar.switch();
        let tap =
            Box::new(Behind { liar, is_behind: is_behind.clone(), refusals: refusals.clone() });
        let (config, hooks) = (bench.config(&format!("p{index}")), Hooks { tap, ..bench.hooks() });
        (bench.provider_with(index, config, rpc(&bench.base), hooks), switch)
    });
    let trader = Trader::funded(&bench, "trader", &MemoryDisk::new(), "");
    is_behind.store(true, Ordering::SeqCst);
    for (_, switch) in &others {
        let lies = vec![Lie::Stale { blocks: 5 }];
        switch.set(Some(Lying { lies, toward: 1.0, together: false, plot: 1 }));
    }
    bench.mine(Order::extend(5, LOAD));
    bench.expect_current(&trader.node);

    let payment = json!({ "to": trader.addresses().coin_address, "amount": "9000" });
    let item = trader.ok("/send", payment);
    let have_refused = || refusals.load(Ordering::SeqCst) >= 2;
    eventually(|| have_refused().then_some(()).ok_or("they have not answered".into()));
    // Time for their answers to arrive.
    for _ in 0..20 {
        assert_eq!(trader.get(&format!("/history/{}", item["id"]))["refusal"], Value::Null);
        sleep(Duration::from_millis(100));
    }
}

/// The full node as Bitcoin Core is with `privatebroadcast`: it holds a transaction a second after it has
/// taken it.
fn broadcasting_privately(base: &Process) -> Rpc {
    let (listener, client) = (TcpListener::bind("127.0.0.1:0").unwrap(), base.client());
    let rpc = rpc_at(listener.local_addr().unwrap());
    let answer = move |call: &Value| {
        let (method, params) = (call["method"].as_str().unwrap(), call["params"].clone());
        let is_there = |input: &TxIn| {
            let OutPoint { txid, vout } = input.previous_output;
            client.call::<Value>("gettxout", json!([txid, vout])).is_ok_and(|it| !it.is_null())
        };
        let sent = params[0].as_str().filter(|_| method == "sendrawtransaction");
        let sent = sent.map(|hex| deserialize_hex::<Transaction>(hex).unwrap());
        if let Some(tx) = sent.filter(|tx| tx.input.iter().all(is_there)) {
            let (client, txid) = (client.clone(), tx.compute_txid());
            spawn(move || (sleep(Duration::from_secs(1)), client.send_transaction(&tx)));
            return json!({ "id": call["id"], "result": txid });
        }
        match client.call::<Value>(method, params) {
            Ok(result) => json!({ "id": call["id"], "result": result }),
            Err(ClientError::Rpc(error)) => json!({ "id": call["id"], "error": error }),
            Err(error) => json!({ "error": { "code": -1, "message": error.to_string() } }),
        }
    };
    let serve = move |stream: TcpStream| -> Option<()> {
        let mut stream = BufReader::new(stream);
        loop {
            let head = (&mut stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
            let length = head.filter_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
            let mut body = vec![0; length.last()?];
            stream.read_exact(&mut body).ok()?;
            let reply = match serde_json::from_slice(&body).ok()? {
                Value::Array(calls) => calls.iter().map(&answer).collect(),
                call => answer(&call),
            };
            let reply = reply.to_string();
            let reply = format!("HTTP/1.1 200 -\r\nContent-Length: {}\r\n\r\n{reply}", reply.len());
            stream.get_mut().write_all(reply.as_bytes()).ok()?;
        }
    };
    spawn(move || {
        for (stream, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            spawn(move || serve(stream));
        }
    });
    rpc
}

#[test]
fn a_payment_waits_for_a_parent_that_the_full_node_has_taken_and_does_not_hold_yet() {
    let bench = Bench::new(1);
    let rpc = broadcasting_privately(&bench.base);
    let _provider = bench.provider_with(0, bench.config("p0"), rpc, bench.hooks());
    let trader = Trader::funded(&bench, "trader", &MemoryDisk::new(), "");
    let to = trader.addresses().coin_address;
    let sweeps = [(); 3].map(|()| trader.ok("/send", json!({ "to": to, "all": true })));
    eventually(|| {
        let pooled = trader.mempool();
        let is_whole = sweeps.iter().all(|item| pooled.contains(&item["txid"]));
        is_whole.then_some(()).ok_or(format!("the mempool has only {pooled:?}"))
    });
}

#[test]
fn a_provider_names_each_branch_that_its_full_node_has_left() {
    let bench = Bench::new(1);
    let (_provider, node) = (bench.provider(0), bench.node("trader"));
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (handle, mut left) = (node.handle(), Vec::new());
    for _ in 0..2 {
        bench.mine(Order::extend(3, LOAD));
        left.insert(0, bench.tip());
        bench.mine(Order::reorganise(2, LOAD, 50));
        bench.expect_current(&node);
        let answer = eventually(|| {
            let body = query::encode(&Query::StaleTips).into();
            let call = handle.ask(Callee::Provider(0), Service::Wallet, body);
            runtime.block_on(call).ok_or("no answer".into())
        });
        assert_eq!(query::decode(&answer), Some(Answer::StaleTips(left.clone())));
    }
}
