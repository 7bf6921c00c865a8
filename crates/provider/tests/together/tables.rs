//! The index's tables by way of relays, honest or not.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bitcoin::{OutPoint, TxOut};
use kestrel_basechain::Order;
use kestrel_chain::BlockId;
use kestrel_index::{BlockTable, Name};
use kestrel_messages::outspend::{OutspendQuery, Purpose};
use kestrel_node::{Config, Hooks, Peer};
use kestrel_protocol::{Callee, Command, Input, Machine, Message, Now, Service, Tap, Target};
use kestrel_scenario::Lie;
use kestrel_store::MemoryDisk;
use kestrel_wallet::query::{self, Answer, Query};
use serde_json::json;

use crate::bench::{Bench, LOAD, eventually, rpc, rpc_through};
use crate::trader::{COIN, Count, Trader, liar_with};

/// A provider with one place, which a relay keeps. Leaves then have only that relay to ask.
pub fn one_place(bench: &Bench, name: &str) -> Config {
    Config { max_inbound: Some(1), ..bench.config(name) }
}

pub fn await_relay(leaf: &Trader) {
    let is_relay = |peer: &Peer| matches!(peer.dialled, Some(Target::Relay(_)));
    let has_relay = || leaf.node.handle().peers().borrow().values().any(is_relay);
    eventually(|| has_relay().then_some(()).ok_or("no relay".into()));
}

/// Calls for the index's objects.
fn objects(query: Query) -> usize {
    matches!(query, Query::Objects(_)).into()
}

#[test]
fn a_wallet_takes_tables_from_a_relay_that_has_them() {
    let (bench, asked) = (Bench::new(1), Arc::new(AtomicUsize::new(0)));
    let hooks = Hooks { tap: Box::new(Count(asked.clone(), objects)), ..bench.hooks() };
    let _provider = bench.provider_with(0, one_place(&bench, "p0"), rpc(&bench.base), hooks);
    let restore = json!({ "words": "abandon ".repeat(11) + "about", "passphrase": "" });
    let relay = Trader::with(&bench, bench.relay("relay"), "relay");
    relay.ok("/restore", restore.clone());
    relay.expect(|balance| balance.coin.total.is_some());
    assert!(asked.load(Ordering::SeqCst) > 0);

    // On a busy machine the relay may miss its short turn, and then the provider is asked.
    let mut names = (0..).map(|number| format!("leaf-{number}"));
    eventually(|| {
        let leaf = Trader::start(&bench, &names.next().unwrap(), &MemoryDisk::new());
        await_relay(&leaf);
        let before = asked.load(Ordering::SeqCst);
        leaf.ok("/restore", restore.clone());
        leaf.expect(|balance| balance.coin.total.is_some());
        (asked.load(Ordering::SeqCst) == before)
            .then_some(())
            .ok_or("the provider was asked".into())
    });
}

#[test]
fn wallets_behind_a_relay_cost_a_provider_one_question_for_a_block() {
    let (bench, asked) = (Bench::new(1), Arc::new(AtomicUsize::new(0)));
    let hooks = Hooks { tap: Box::new(Count(asked.clone(), objects)), ..bench.hooks() };
    let _provider = bench.provider_with(0, one_place(&bench, "p0"), rpc(&bench.base), hooks);
    let relay = bench.relay("relay");
    bench.expect_current(&relay);
    let leaves = ["a", "b", "c"].map(|name| Trader::start(&bench, name, &MemoryDisk::new()));
    for leaf in &leaves {
        leaf.ok("", json!({ "passphrase": "" }));
        await_relay(leaf);
    }
    // On a busy machine the relay may miss its short turn, and then the provider is asked.
    eventually(|| {
        let before = asked.load(Ordering::SeqCst);
        bench.mine(Order::extend(1, LOAD));
        leaves.iter().for_each(|leaf| _ = leaf.balance());
        let questions = asked.load(Ordering::SeqCst) - before;
        (questions == 1).then_some(()).ok_or(format!("{questions} questions"))
    });
}

#[derive(Clone, Copy)]
enum Trick {
    Silence,
    /// Gives an empty table for each block that is asked about.
    Forgery,
}

/// A relay that turns dishonest about the index's objects once it is armed, and then counts the questions about those.
struct Trickster(Trick, Arc<OnceLock<AtomicUsize>>);

impl Tap for Trickster {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        let Self(trick, asked) = self;
        if let Input::Received {
            peer,
            message: Message::Ask { call, service: Service::Wallet, body, .. },
        } = &input
            && let Some(Query::Objects(wanted)) = query::decode(body)
            && let Some(asked) = asked.get()
        {
            asked.fetch_add(1, Ordering::SeqCst);
            if let Trick::Forgery = trick {
                let empty = |block| BlockTable::new(block, Vec::new()).unwrap();
                let forge = |name| match name {
                    Name::BlockTable(link) => (name, empty(link.last_block()).bytes().clone()),
                    _ => (name, empty(wanted.root.block).bytes().clone()),
                };
                let names =
                    wanted.names.iter().copied().chain([empty(wanted.root.block).link().name()]);
                let body = Some(query::encode(&Answer::Objects(names.map(forge).collect())).into());
                machine.handle(
                    now,
                    Input::Command(Command::Answer { peer: *peer, call: *call, body }),
                );
            }
            return;
        }
        machine.handle(now, input);
    }
}

fn a_deposit_is_found_in_spite_of(trick: Trick) {
    let (bench, asked) = (Bench::new(2), Arc::new(OnceLock::new()));
    let _liar = liar_with(&bench, 0, &[Lie::Truncate], one_place(&bench, "p0"));
    let _honest = bench.provider_with(1, one_place(&bench, "p1"), rpc(&bench.base), bench.hooks());
    let tap = Box::new(Trickster(trick, asked.clone()));
    let relay = bench.relay_with("relay", Hooks { tap, ..bench.hooks() });
    bench.expect_current(&relay);
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    let payee = Trader::start(&bench, "payee", &MemoryDisk::new());
    payee.ok("", json!({ "passphrase": "" }));
    await_relay(&payee);
    let to = payee.addresses().coin_address;
    let (mut paid, amount) = (0, COIN / 100);
    let asked = asked.get_or_init(AtomicUsize::default);
    // On a busy machine the annex may come too late, and then the relay has no chance to cheat.
    eventually(|| {
        let before = asked.load(Ordering::SeqCst);
        payer.balance();
        payer.confirm(&payer.ok("/send", json!({ "to": to, "amount": amount.to_string() })));
        paid += amount;
        payee.expect(|balance| balance.coin.total == Some(paid.into()));
        (asked.load(Ordering::SeqCst) > before)
            .then_some(())
            .ok_or("the relay was not asked".into())
    });
}

#[test]
fn a_relay_that_forges_an_honest_providers_table_hides_nothing() {
    a_deposit_is_found_in_spite_of(Trick::Forgery);
}

#[test]
fn a_relay_that_withholds_tables_hides_nothing() {
    a_deposit_is_found_in_spite_of(Trick::Silence);
}

/// A provider that signs no annex, and counts wallets' questions.
struct Unannexed(Count);

impl Tap for Unannexed {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if !matches!(input, Input::Command(Command::Annex { .. })) {
            self.0.handle(machine, now, input);
        }
    }
}

#[test]
fn wallets_behind_a_relay_do_not_visit_a_provider_without_an_annex() {
    let (bench, asked) = (Bench::new(2), Arc::new(AtomicUsize::new(0)));
    let count = Count(asked.clone(), |_| 1);
    let hooks = Hooks { tap: Box::new(Unannexed(count)), ..bench.hooks() };
    let _late = bench.provider_with(0, one_place(&bench, "p0"), rpc(&bench.base), hooks);
    let _other = bench.provider_with(1, one_place(&bench, "p1"), rpc(&bench.base), bench.hooks());
    let relay = bench.relay("relay");
    bench.expect_current(&relay);
    let leaves = ["a", "b", "c"].map(|name| Trader::start(&bench, name, &MemoryDisk::new()));
    for leaf in &leaves {
        leaf.ok("", json!({ "passphrase": "" }));
        await_relay(leaf);
    }
    eventually(|| {
        let before = asked.load(Ordering::SeqCst);
        bench.mine(Order::extend(1, LOAD));
        leaves.iter().for_each(|leaf| _ = leaf.balance());
        let questions = asked.load(Ordering::SeqCst) - before;
        (questions <= 1).then_some(()).ok_or(format!("{questions} questions"))
    });
}

#[test]
fn a_backlog_of_checks_for_books_holds_up_no_search() {
    let (bench, txid) = (Bench::new(1), "5a".repeat(32));
    let outputs = vec![(OutPoint::new(txid.parse().unwrap(), 0), TxOut::NULL)];
    let stall = Arc::new((AtomicUsize::new(0), OnceLock::new()));
    let line = rpc_through(&bench.base, "gettxout", {
        let stall = stall.clone();
        move |request| {
            let (held, release) = &*stall;
            if request.contains(&txid) {
                held.fetch_add(1, Ordering::SeqCst);
                release.wait();
            }
            true
        }
    });
    let _provider = bench.provider_with(0, bench.config("p0"), line, bench.hooks());
    let nodes = ["trader", "payee"].map(|name| bench.node(name));
    nodes.iter().for_each(|node| bench.expect_current(node));
    let ([trader, payee], (held, release)) = (&nodes, &*stall);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ask = |node: &kestrel_node::Node, query: &Query| {
        let (handle, body) = (node.handle().clone(), query::encode(query).into());
        runtime.spawn(async move { handle.ask(Callee::Provider(0), Service::Wallet, body).await })
    };

    let check = Query::Outspends(OutspendQuery { outputs, purpose: Purpose::Book });
    let _checks = [(); 16].map(|()| ask(trader, &check));
    eventually(|| (held.load(Ordering::SeqCst) >= 2).then_some(()).ok_or("no backlog".into()));
    let BlockId { height, hash } = bench.tip();
    let proofs = Query::Proofs { height, hash: Some(hash), fingerprints: Vec::new(), from: 0 };
    eventually(|| runtime.block_on(ask(payee, &proofs)).unwrap().ok_or("no proofs".into()));
    release.set(()).unwrap();
}
