//! What the market makes of a full node whose chain or mempool is not the miners'.

use bitcoin::BlockHash;
use kestrel_basechain::{Config, Order, Process};
use kestrel_liars::Liar;
use kestrel_market::api::Traded;
use kestrel_node::Hooks;
use kestrel_scenario::{Lie, Lying};
use kestrel_traffic::Load;
use kestrel_wallet::api::{Activity, Addresses, State};
use serde_json::{Value, json};

use crate::bench::{Bench, eventually, key, rpc};
use crate::floor::Floor;

/// Gives `to` the blocks of `from` above the height of `fork`.
fn copy_blocks(from: &Process, to: &Process, fork: u32) {
    for height in fork + 1..=from.client().tip().unwrap().height {
        let hash: BlockHash = from.client().call("getblockhash", json!([height])).unwrap();
        let block: String = from.client().call("getblock", json!([hash, 0])).unwrap();
        to.client().call::<Value>("submitblock", json!([block])).unwrap();
    }
}

/// A full node that has the bench's chain as it is now, and hears no more of it.
fn cut_off_full_node(bench: &Bench) -> Process {
    let other = Process::start(Config::new(bench.history.clone())).unwrap();
    copy_blocks(&bench.base, &other, other.client().tip().unwrap().height);
    other
}

#[test]
fn an_offer_that_was_stopped_with_its_parent_is_not_listed_if_a_fork_mines_it() {
    let floor = Floor::new();
    let [seller, buyer] = floor.traders(["seller", "buyer"]);
    let (base, to) = (&floor.bench.base, buyer.run::<Addresses>("receive").coin_address);
    let payment: Activity = seller.run(&format!("send {to} 0.06 --yes"));
    let offer: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.await_mempool(2);
    let (other, fork) = (cut_off_full_node(&floor.bench), floor.bench.tip().height);
    for txid in [payment.txid.unwrap(), offer.offer.unwrap().outpoint.txid] {
        let raw: String = base.client().call("getrawtransaction", json!([txid])).unwrap();
        other.client().call::<Value>("sendrawtransaction", json!([raw])).unwrap();
    }
    other.client().mine(&Order::extend(3, Load::EMPTY)).unwrap();

    seller.run::<Activity>(&format!("cancel {} --yes", payment.id));
    floor.mine(1);
    assert_eq!(seller.item(offer.id).state, State::Cancelled);
    floor.mine(0);
    buyer.holdings();
    copy_blocks(&other, base, fork);
    buyer.holdings();
    // A later offer shows that the book has had its time.
    seller.holdings();
    eventually(|| seller.text("sell 200 --for 0.002 --yes"));
    floor.mine(1);
    buyer.expect_book(&[(200, 200_000)], &[]);
}

#[test]
fn a_provider_forgets_a_dropped_opening_since_it_may_have_missed_the_cancellation() {
    let floor = Floor::new();
    let [mut seller] = floor.traders(["seller"]);
    let offer: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.await_handover(&offer);
    seller.stop();
    floor.bench.base.client().call::<Value>("lab_forget", json!([])).unwrap();
    floor.mine(0);
    floor.await_expected(&offer, false);
}

#[test]
fn an_offer_is_back_in_the_book_as_soon_as_its_purchase_is_cancelled() {
    let floor = Floor::new();
    let [seller, buyer] = floor.traders(["seller", "buyer"]);
    seller.run::<Activity>("sell 100 --for 0.001 --yes");
    floor.mine(1);
    buyer.holdings();
    buyer.expect_book(&[(100, 100_000)], &[]);
    floor.await_listings(1);
    let bought: Traded = buyer.run("buy 100 --for 0.001 --yes");
    buyer.expect_book(&[], &[]);
    let id = bought.fills[0].item.as_ref().unwrap().id;
    let cancellation = buyer.run::<Activity>(&format!("cancel {id} --yes")).txid;
    eventually(|| {
        let entry =
            floor.bench.base.client().call::<Value>("getmempoolentry", json!([cancellation]));
        entry.map_err(|error| error.to_string())
    });
    floor.mine(1);
    buyer.holdings();
    buyer.expect_book(&[(100, 100_000)], &[]);
}

#[test]
fn a_disk_image_that_is_put_back_lists_no_withdrawn_quote() {
    let floor = Floor::new();
    let [mut maker, taker] = floor.traders(["maker", "taker"]);
    let quote: Activity = maker.run("sell 100 --for 0.001 --live --fee-budget 0 --yes");
    maker.lose_power();
    let image = maker.disk.fork();
    maker.start();
    maker.run::<Value>("offer resume");
    taker.expect_book(&[(100, 100_000)], &[]);
    maker.run::<Value>("offer withdraw-all");
    taker.expect_book(&[], &[]);
    maker.lose_power();
    floor.restart_provider();
    maker.disk = image;
    maker.start();
    assert!(maker.item(quote.id).live.unwrap().needs_resume);
    floor.mine(0);
    assert_eq!(maker.holdings(), taker.holdings());
    let refusal = taker.text("buy 100 --for 0.001 --yes").unwrap_err();
    assert!(refusal.contains("nothing in the book"), "{refusal}");
}

#[test]
fn nobody_signs_on_the_word_of_a_provider_that_is_behind() {
    let floor = Floor::on(Bench::new(2));
    let second = floor.bench.provider(1);
    let [seller, mut buyer, mut rival] = floor.traders(["seller", "buyer", "rival"]);
    seller.run::<Activity>("sell 100 --for 0.001 --yes");
    floor.mine(1);
    let (bench, stuck) = (&floor.bench, cut_off_full_node(&floor.bench));
    let row = rival.expect_book(&[(100, 100_000)], &[]).asks.remove(0).id;
    let purchase = format!("buy 100 --for 0.001 --row {row} --yes");
    bench.stop(second);
    rival.run::<Traded>(&purchase);
    floor.await_mempool(1);
    [&mut rival, &mut buyer].into_iter().for_each(|it| it.lose_power());

    // Its full node has not seen the rival's purchase, and it signs no newer block.
    let liar = Liar::new(bench.network.id(), bench.network.mark, Some((1, key(1))));
    let (switch, hooks) = (liar.switch(), Hooks { tap: Box::new(liar), ..bench.hooks() });
    let behind = bench.provider_with(1, bench.config("p1"), rpc(&stuck), hooks);
    bench.expect_current(&behind);
    switch.set(Some(Lying { lies: vec![Lie::Frozen], toward: 1.0, together: false, plot: 1 }));
    bench.mine(Order { mempool: false, ..Order::extend(8, Load::EMPTY) });
    buyer.start();
    buyer.expect_book(&[(100, 100_000)], &[]);
    let outcome = eventually(|| match buyer.text(&purchase) {
        Err(why) if why.contains("searching") => Err(why),
        outcome => Ok(outcome),
    });
    assert!(outcome.unwrap_err().contains("taken or withdrawn"));
}

#[test]
fn no_provider_reads_current_while_the_node_hears_none() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    floor.stop_provider();
    let table = eventually(|| {
        let table: Value = trader.get("/v1/providers")?;
        if table["code"] == "no_provider" { Ok(table) } else { Err(table.to_string()) }
    });
    assert_eq!(table["providers"][0]["standing"], "silent");
}

#[test]
fn a_disk_image_resumes_no_stream_after_an_event_that_it_has_lost() {
    let floor = Floor::new();
    let [mut trader] = floor.traders(["trader"]);
    let place = |trader: &crate::floor::Trader| {
        let history: Value = trader.get("/v1/wallet/history").unwrap();
        (history["event"].as_u64().unwrap(), history["cursor"].as_str().unwrap().to_owned())
    };
    let ((_, shared), image) = (place(&trader), trader.disk.fork());
    let quote = |tokens| format!("sell {tokens} --for 0.001 --live --fee-budget 0 --yes");
    trader.run::<Activity>(&quote(100));
    let (lost_number, lost) = place(&trader);
    trader.lose_power();
    trader.disk = image;
    trader.start();
    (1..4).for_each(|tokens| drop(trader.run::<Activity>(&quote(tokens))));
    assert!(place(&trader).0 > lost_number);
    let resumed = |after: &str| trader.status_of(&format!("/v1/wallet/events?after={after}"));
    assert_eq!([&lost_number.to_string(), &lost, &shared, "0"].map(resumed), [400, 410, 200, 200]);
    assert_eq!(resumed(&place(&trader).1), 200);
}

#[test]
fn one_quote_is_withdrawn_while_its_node_is_in_conflict() {
    let floor = Floor::new();
    let ([maker], bench) = (floor.traders(["maker"]), &floor.bench);
    let [withdrawn, cancelled, kept] = [(); 3]
        .map(|()| maker.run::<Activity>("sell 100 --for 0.001 --live --fee-budget 0 --yes").id);
    floor.stop_provider();
    let liar = Liar::new(bench.network.id(), bench.network.mark, Some((0, key(0))));
    let lies = vec![Lie::WrongLedgerHash];
    liar.switch().set(Some(Lying { lies, toward: 1.0, together: false, plot: 1 }));
    let hooks = Hooks { tap: Box::new(liar), ..bench.hooks() };
    let _liar = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    floor.mine(0);
    let state = || maker.get::<Value>("/v1/status").unwrap()["state"].clone();
    eventually(|| (state() == "conflict").then_some(()).ok_or(state().to_string()));

    maker.post::<Activity>(&format!("/v1/market/quotes/{withdrawn}/withdraw"), json!({}));
    maker.run::<Activity>(&format!("offer cancel {cancelled} --yes"));
    assert_eq!(state(), "conflict");
    let open: kestrel_market::api::OpenQuotes = maker.get("/v1/market/quotes").unwrap();
    assert_eq!(Vec::from_iter(open.items.iter().map(|item| item.id)), [kept]);
}

#[test]
fn providers_expect_an_offer_whose_opening_has_got_a_higher_fee() {
    let floor = Floor::new();
    let [mut seller, buyer] = floor.traders(["seller", "buyer"]);
    let mut item: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.await_handover(&item);
    item = seller.run(&format!("bump {} --yes", item.id));
    floor.await_handover(&item);
    seller.stop();
    floor.mine(1);
    buyer.expect_book(&[(100, 100_000)], &[]);
}

#[test]
fn a_provider_that_has_lost_its_files_is_given_the_endings_again() {
    let floor = Floor::new();
    let [seller] = floor.traders(["seller"]);
    let item: Activity = seller.run("sell 100 --for 0.001 --minutes 60 --yes");
    floor.mine(1);
    seller.holdings();
    eventually(|| match seller.item(item.id).offer.unwrap().end_held_by {
        Some(1) => Ok(()),
        holders => Err(format!("{holders:?} hold the ending")),
    });
    floor.stop_provider();
    floor.providers_files("endings-").iter().for_each(|file| std::fs::remove_file(file).unwrap());
    floor.start_provider();
    floor.await_saved("endings-", &item);
}

#[cfg(unix)]
#[test]
fn a_provider_lists_its_saved_offers_once_it_can_read_them() {
    let floor = Floor::new();
    let [mut seller] = floor.traders(["seller"]);
    let item: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.mine(1);
    floor.await_saved("offers-", &item);
    seller.stop();
    floor.stop_relay();
    floor.stop_provider();
    let aside = |file: &std::path::Path| floor.bench.folder.path().join(file.file_name().unwrap());
    let files = floor.providers_files("offers-");
    for file in &files {
        std::fs::rename(file, aside(file)).unwrap();
        // A link to itself can't be opened.
        std::os::unix::fs::symlink(file, file).unwrap();
    }
    floor.start_provider();
    files.iter().for_each(|file| std::fs::rename(aside(file), file).unwrap());
    floor.await_listings(1);
}
