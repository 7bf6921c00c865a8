//! Whose refusal of a transaction counts, and where its ancestors may then be found.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use kestrel_basechain::Order;
use kestrel_liars::Liar;
use kestrel_node::Hooks;
use kestrel_protocol::{Callee, Command, Input, Machine, Now, Output, Service, Tap};
use kestrel_scenario::{Lie, Lying};
use kestrel_store::MemoryDisk;
use kestrel_wallet::query::{self, Answer, Query};
use serde_json::{Value, json};

use crate::bench::{Bench, LOAD, eventually, key, rpc};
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
        std::thread::sleep(Duration::from_millis(100));
    }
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
