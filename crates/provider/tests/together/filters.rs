//! Filters and their hashes by way of relays, honest or not.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use bitcoin::{OutPoint, TxOut};
use kestrel_basechain::Order;
use kestrel_chain::BlockId;
use kestrel_messages::outspend::{OutspendQuery, Purpose};
use kestrel_node::{Config, Hooks, Peer};
use kestrel_protocol::{Callee, Command, Input, Machine, Message, Now, Service, Tap, Target};
use kestrel_provider::{BaseNode, Rpc};
use kestrel_scenario::Lie;
use kestrel_store::MemoryDisk;
use kestrel_wallet::filter::{FilterHash, Indexed};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Digest, Excerpt, filter};
use serde_json::json;

use crate::bench::{Bench, LOAD, eventually, rpc, rpc_at};
use crate::trader::{COIN, Count, Trader, liar_with};

/// A provider with one place, which a relay keeps. Leaves then have only that relay to ask.
fn one_place(bench: &Bench, name: &str) -> Config {
    Config { max_inbound: Some(1), ..bench.config(name) }
}

fn await_relay(leaf: &Trader) {
    let is_relay = |peer: &Peer| matches!(peer.dialled, Some(Target::Relay(_)));
    let has_relay = || leaf.node.handle().peers().borrow().values().any(is_relay);
    eventually(|| has_relay().then_some(()).ok_or("no relay".into()));
}

#[test]
fn a_wallet_takes_filters_from_a_relay_that_has_them() {
    let (bench, asked) = (Bench::new(1), Arc::new(AtomicUsize::new(0)));
    let filters = |query| match query {
        Query::Filters(blocks) => blocks.len(),
        other => matches!(other, Query::Excerpt { .. }).into(),
    };
    let hooks = Hooks { tap: Box::new(Count(asked.clone(), filters)), ..bench.hooks() };
    let _provider = bench.provider_with(0, one_place(&bench, "p0"), rpc(&bench.base), hooks);
    let restore = json!({ "words": "abandon ".repeat(11) + "about", "passphrase": "" });
    let again = json!({ "from_height": bench.tip().height - 15 });
    let mut names = (0..).map(|number| format!("relay-{number}"));
    // On a busy machine the provider may answer late, and then it is asked for the filters again.
    let _relay = eventually(|| {
        let (name, before) = (names.next().unwrap(), asked.load(Ordering::SeqCst));
        let relay = Trader::with(&bench, bench.relay(&name), &name);
        relay.ok("/restore", restore.clone());
        relay.expect(|balance| balance.coin.total.is_some());
        let (began, restored) = (Instant::now(), asked.load(Ordering::SeqCst));
        relay.ok("/rescan", again.clone());
        relay.expect(|balance| balance.coin.total.is_some());
        // A wallet waits 1.5 s for an answer, so a quicker search has no such excuse.
        let rescanned = asked.load(Ordering::SeqCst) - restored;
        assert!(rescanned <= 16 || began.elapsed() > Duration::from_secs(1), "{rescanned} filters");
        let filters = asked.load(Ordering::SeqCst) - before;
        if filters == 16 {
            return Ok(relay);
        }
        bench.stop(relay.node);
        Err(format!("{filters} filters were asked for"))
    });

    let leaf = Trader::start(&bench, "leaf", &MemoryDisk::new());
    await_relay(&leaf);
    leaf.ok("/restore", restore);
    leaf.expect(|balance| balance.coin.total.is_some());
    // On a busy machine the relay may miss its short turn, and then the provider is asked.
    eventually(|| {
        let before = asked.load(Ordering::SeqCst);
        leaf.ok("/rescan", again.clone());
        leaf.expect(|balance| balance.coin.total.is_some());
        (asked.load(Ordering::SeqCst) == before)
            .then_some(())
            .ok_or("the provider was asked".into())
    });
}

#[test]
fn wallets_behind_a_relay_cost_a_provider_one_question_for_a_block() {
    let (bench, asked) = (Bench::new(1), Arc::new(AtomicUsize::new(0)));
    let hashes = |query| {
        matches!(query, Query::Hashes(_) | Query::Excerpt { .. } | Query::Filters(_)).into()
    };
    let hooks = Hooks { tap: Box::new(Count(asked.clone(), hashes)), ..bench.hooks() };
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
    /// Gives the lying provider's empty filter for the honest one's.
    Forgery,
}

/// A relay that is honest but for filters. It counts the questions about true ones.
struct Trickster(Trick, Arc<AtomicUsize>);

impl Tap for Trickster {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        let Self(trick, asked) = self;
        if let Input::Received {
            peer,
            message: Message::Ask { call, service: Service::Wallet, body },
        } = &input
            && let Some(Query::Excerpt { annex, .. }) = query::decode(body)
        {
            let digest = Digest(vec![filter::hash(&[0]); 16]);
            asked.fetch_add((annex.digest != digest.hash()).into(), Ordering::SeqCst);
            if let Trick::Forgery = trick {
                let forged = Answer::Excerpt(Excerpt { digest, filter: vec![0].into() });
                let body = Some(query::encode(&forged).into());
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
    let (bench, asked) = (Bench::new(2), Arc::new(AtomicUsize::new(0)));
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
fn a_relay_that_forges_an_honest_providers_filter_hides_nothing() {
    a_deposit_is_found_in_spite_of(Trick::Forgery);
}

#[test]
fn a_relay_that_withholds_filters_hides_nothing() {
    a_deposit_is_found_in_spite_of(Trick::Silence);
}

/// A provider that signs no annex, and counts wallets' questions about new blocks.
struct Unannexed(Count);

impl Tap for Unannexed {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if !matches!(input, Input::Command(Command::Annex { .. })) {
            self.0.handle(machine, now, input);
        }
    }
}

#[test]
fn wallets_behind_a_relay_cost_a_provider_without_an_annex_one_question_for_a_block() {
    let (bench, asked) = (Bench::new(2), Arc::new(AtomicUsize::new(0)));
    let count =
        Count(asked.clone(), |it| matches!(it, Query::Hashes(_) | Query::Addendum { .. }).into());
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
        (questions == 1).then_some(()).ok_or(format!("{questions} questions"))
    });
}

/// Notes the first digest that a provider gives for a block.
struct FirstDigest(BlockId, Arc<OnceLock<FilterHash>>);

impl Tap for FirstDigest {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if let Input::Command(Command::Annex { block, annex }) = &input
            && *block == self.0
        {
            self.1.get_or_init(|| annex.digest);
        }
        machine.handle(now, input);
    }
}

/// The full node by way of a line that breaks at each call of this method unless it `passes`.
fn rpc_through(
    bench: &Bench,
    method: &str,
    passes: impl Fn(&str) -> bool + Send + Sync + 'static,
) -> Rpc {
    let (listener, full_node) = (TcpListener::bind("127.0.0.1:0").unwrap(), bench.base.address());
    let rpc = rpc_at(listener.local_addr().unwrap());
    let method = format!("\"{method}\"");
    let forward = move |mut near: TcpStream| -> io::Result<()> {
        let (mut far, mut buffer) = (TcpStream::connect(full_node)?, [0; 4_096]);
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        while let count @ 1.. = near.read(&mut buffer)? {
            let request = String::from_utf8_lossy(&buffer[..count]);
            if request.contains(&method) && !passes(&request) {
                break;
            }
            far.write_all(&buffer[..count])?;
        }
        far.shutdown(Shutdown::Both)
    };
    thread::spawn(move || {
        thread::scope(|scope| {
            listener.incoming().flatten().for_each(|it| _ = scope.spawn(|| forward(it)));
        });
    });
    rpc
}

/// Of a provider with this line to the full node, and of one with a sound line.
fn first_digests(bench: &Bench, line: Rpc) -> [FilterHash; 2] {
    let start = |number, name, rpc| {
        let digest = Arc::default();
        let tap = Box::new(FirstDigest(bench.tip(), Arc::clone(&digest)));
        (
            bench.provider_with(number, bench.config(name), rpc, Hooks { tap, ..bench.hooks() }),
            digest,
        )
    };
    let providers = [start(0, "p0", line), start(1, "p1", rpc(&bench.base))];
    providers.each_ref().map(|(_, it)| *eventually(|| it.get().ok_or("no annex".into())))
}

#[test]
fn a_provider_with_a_slow_full_node_signs_the_same_digest_as_another() {
    let bench = Bench::with_history(2, 20, LOAD);
    // A digest's 16 blocks take over 3 s.
    let line = rpc_through(&bench, "getblock", |_| {
        thread::sleep(Duration::from_millis(200));
        true
    });
    let [slow, quick] = first_digests(&bench, line);
    assert_eq!(slow, quick);
}

#[test]
fn a_failed_read_below_the_genesis_block_does_not_shorten_a_young_networks_digest() {
    let bench = Bench::with_history(2, 5, LOAD);
    let genesis =
        BaseNode::new(rpc(&bench.base)).raw_block(bench.network.genesis.block.hash).unwrap();
    let older = Indexed::new(&genesis, bench.network.mark).unwrap().parent().to_string();
    let line = rpc_through(&bench, "getblock", move |request| !request.contains(&older));
    let [failed, sound] = first_digests(&bench, line);
    assert_eq!(failed, sound);
}

#[test]
fn a_failed_read_of_the_genesis_block_does_not_shorten_a_young_networks_digest() {
    let bench = Bench::with_history(2, 5, LOAD);
    let (genesis, reads) = (bench.network.genesis.block.hash.to_string(), AtomicUsize::new(0));
    // The index reads that block too, and takes some of the failures.
    let line = rpc_through(&bench, "getblock", move |request| {
        !request.contains(&genesis) || reads.fetch_add(1, Ordering::Relaxed) >= 4
    });
    let [failed, sound] = first_digests(&bench, line);
    assert_eq!(failed, sound);
}

#[test]
fn a_backlog_of_checks_for_books_holds_up_no_search() {
    let (bench, txid) = (Bench::new(1), "5a".repeat(32));
    let outputs = vec![(OutPoint::new(txid.parse().unwrap(), 0), TxOut::NULL)];
    let stall = Arc::new((AtomicUsize::new(0), OnceLock::new()));
    let line = rpc_through(&bench, "gettxout", {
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
