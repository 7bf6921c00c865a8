//! Filters and their hashes by way of relays, honest or not.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_basechain::Order;
use kestrel_node::{Hooks, Peer};
use kestrel_protocol::{Command, Input, Machine, Message, Now, Service, Tap, Target};
use kestrel_scenario::Lie;
use kestrel_store::MemoryDisk;
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Digest, filter};
use serde_json::json;

use crate::bench::{Bench, LOAD, eventually, key, rpc};
use crate::trader::{COIN, Count, Trader, liar};

fn await_relay(leaf: &Trader) {
    let is_relay = |peer: &Peer| matches!(peer.dialled, Some(Target::Relay(_)));
    let has_relay = || leaf.node.handle().peers().borrow().values().any(is_relay);
    eventually(|| has_relay().then_some(()).ok_or("no relay".into()));
}

#[test]
fn a_wallet_takes_filters_from_a_relay_that_has_them() {
    let (bench, asked) = (Bench::new(1), Arc::new(AtomicUsize::new(0)));
    let filters = |query| if let Query::Filters(blocks) = query { blocks.len() } else { 0 };
    let hooks = Hooks { tap: Box::new(Count(asked.clone(), filters)), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    let restore = json!({ "words": "abandon ".repeat(11) + "about", "passphrase": "" });
    let again = json!({ "from_height": bench.tip().height - 15 });
    let relay = Trader::with(&bench, bench.relay("relay"), "relay");
    relay.ok("/restore", restore.clone());
    relay.expect(|balance| balance.coin.total.is_some());
    relay.ok("/rescan", again.clone());
    relay.expect(|balance| balance.coin.total.is_some());
    assert_eq!(asked.load(Ordering::SeqCst), 16);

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
fn wallets_behind_a_relay_cost_a_provider_one_question_for_a_blocks_hash_and_one_for_its_filter() {
    let (bench, asked) = (Bench::new(1), Arc::new(AtomicUsize::new(0)));
    let hashes =
        |query| matches!(query, Query::Hashes(_) | Query::Digest { .. } | Query::Filters(_)).into();
    let hooks = Hooks { tap: Box::new(Count(asked.clone(), hashes)), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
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
        (questions == 2).then_some(()).ok_or(format!("{questions} questions"))
    });
}

#[derive(Clone, Copy)]
enum Trick {
    Silence,
    /// Gives the lying provider's digest, of empty filters, for the honest one's.
    Forgery,
}

/// A relay that is honest but for digests. It counts the questions about provider 1.
struct Trickster(Trick, [u8; 32], Arc<AtomicUsize>);

impl Tap for Trickster {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        let Self(trick, network, asked) = self;
        if let Input::Received {
            peer,
            message: Message::Ask { call, service: Service::Wallet, body },
        } = &input
            && let Some(Query::Digest { provider, block, .. }) = query::decode(body)
        {
            asked.fetch_add(
                (provider == key(1).verifying_key().to_bytes()).into(),
                Ordering::SeqCst,
            );
            if let Trick::Forgery = trick {
                let digest =
                    Digest::sign(network, &key(0), block, vec![filter::hash(&[0]); 16], None);
                let body = Some(query::encode(&Answer::Digest(Some(digest))).into());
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
    let (_liar, _honest) = (liar(&bench, 0, Lie::Truncate), bench.provider(1));
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    let tap = Box::new(Trickster(trick, bench.network.id(), asked.clone()));
    let relay = bench.relay_with("relay", Hooks { tap, ..bench.hooks() });
    bench.expect_current(&relay);
    let payee = Trader::start(&bench, "payee", &MemoryDisk::new());
    payee.ok("", json!({ "passphrase": "" }));
    await_relay(&payee);
    let to = payee.addresses().coin_address;
    payer.balance();
    payer.confirm(&payer.ok("/send", json!({ "to": to, "amount": (COIN / 2).to_string() })));
    payee.expect(|balance| balance.coin.total == Some((COIN / 2).into()));
    assert!(asked.load(Ordering::SeqCst) > 0);
}

#[test]
fn a_relay_that_forges_an_honest_providers_digest_hides_nothing() {
    a_deposit_is_found_in_spite_of(Trick::Forgery);
}

#[test]
fn a_relay_that_withholds_digests_hides_nothing() {
    a_deposit_is_found_in_spite_of(Trick::Silence);
}
