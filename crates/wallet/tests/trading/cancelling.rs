//! What can still be mined: cancellations, and the versions that forks bring back.

use std::time::Duration;

use bitcoin::{Address, Network, OutPoint, ScriptBuf, Transaction};
use kestrel_chain::Tx;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, RefusedPart, Requote, State, Units};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Action, Error, FeeLimit, Ledger, Order, Posting, Side, Stalled, Terms};

use crate::cheat::{Cheat, build, output, prevout};
use crate::orders::{agree, preview};
use crate::providers::{Line, Provider};
use crate::replacing::at;
use crate::trader::{COIN, TOKENS, Trader, market, offer_of, sell, send};
use crate::world::World;

/// A base-coin address that no wallet here has, and its script.
pub fn stranger(number: u8) -> (String, ScriptBuf) {
    let script = ScriptBuf::from_bytes([&[0, 20][..], &[number; 20]].concat());
    (Address::from_script(&script, Network::Regtest).unwrap().to_string(), script)
}

/// Has `payer` send a deposit from an unconfirmed parent, and gives a rival of that parent.
pub fn shaky_deposit(world: &mut World, payer: &Cheat, to: &ScriptBuf, value: u64) -> Transaction {
    let coin = payer.coin(world);
    let held = prevout(world, coin);
    let keep = |spent: u64| output(held.value.to_sat() - spent, &held.script_pubkey);
    let [parent, rival] =
        [9_000, 8_000].map(|fee| payer.sign(world, build(&[coin], vec![keep(fee)])));
    world.send(parent.clone()).unwrap();
    let from = OutPoint::new(parent.compute_txid(), 0);
    let deposit = build(&[from], vec![output(value, to), keep(value + 18_000)]);
    world.send(payer.sign(world, deposit)).unwrap();
    rival
}

fn signed(world: &World, item: &Activity) -> Transaction {
    world.transaction(item.txid.unwrap()).unwrap().clone()
}

/// Lets some blocks pass, with the wallet awake but signing nothing.
fn wait(world: &mut World, trader: &mut Trader, blocks: u32) {
    trader.sync(world);
    for _ in 0..blocks {
        world.mine(1);
        trader.sync(world);
    }
}

fn deposit(world: &mut World, trader: &mut Trader, value: u64) {
    world.pay(&trader.wallet.receive(true).coin_script, value, 0);
    wait(world, trader, 1);
}

fn fork(world: &mut World, trader: &mut Trader, depth: u32, include: Vec<Transaction>) {
    world.reorganise(depth, include);
    trader.sync(world);
}

/// Places an order as the commands do, whatever the mempool then says.
fn attempt(world: &mut World, trader: &mut Trader, order: impl Into<Order>) -> Activity {
    let order = order.into();
    let agreed = preview(trader, world, order.clone()).unwrap().agreed;
    trader.order(world, Order { agreed, ..order }).unwrap()
}

#[track_caller]
pub fn assert_all_free(world: &mut World, trader: &mut Trader) {
    trader.audit(world);
    let balance = trader.balance(world);
    let held = (balance.coin.waiting, balance.coin.pending, balance.tokens.spendable);
    assert_eq!(held, (Units(0), Units(0), balance.tokens.total), "{:#?}", trader.items());
}

#[test]
fn a_cancellation_shuts_out_every_version_though_a_fork_has_removed_their_deposit() {
    for is_deposit_lost in [false, true] {
        let ((mut world, mut payer, other), (to, payee)) = (market(), stranger(1));
        let script = payer.wallet.receive(true).coin_script;
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 100_000);
        wait(&mut world, &mut payer, 1);
        let id = payer.place(&mut world, at(1.0, send(&to, 99_000))).id;
        payer.place(&mut world, at(100.0, Action::Bump(id)));
        fork(&mut world, &mut payer, 1, Vec::from_iter(is_deposit_lost.then_some(rival)));
        payer.place(&mut world, Action::Cancel(id));
        wait(&mut world, &mut payer, 3);
        assert_eq!((payer.state(id), world.payments_to(&payee)), (State::Cancelled, 0));
        assert_all_free(&mut world, &mut payer);
    }
}

#[test]
fn a_preview_does_not_say_that_it_stops_an_item_with_a_version_that_goes_on() {
    let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
    deposit(&mut world, &mut payer, 200_000);
    let first = payer.place(&mut world, send(&stranger(2).0, 50_000)).id;
    wait(&mut world, &mut payer, 1);
    let bill = payer.place(&mut world, at(1.0, send(&to, COIN - 1_000))).id;
    payer.place(&mut world, at(100.0, Action::Bump(bill)));
    fork(&mut world, &mut payer, 1, Vec::new());
    let (shown, _) = agree(&mut payer, &mut world, Action::Cancel(first));
    assert_eq!((shown.agreed.stops, payer.state(bill)), (vec![], State::Pending));
    assert!(shown.advice.warning.unwrap().contains("Another version does not, and goes on"));
    wait(&mut world, &mut payer, 2);
    assert_eq!((payer.state(first), world.payments_to(&payee)), (State::Cancelled, 1));
}

#[test]
fn a_payment_that_has_read_cancelled_is_never_sent_again_and_can_be_cancelled() {
    let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
    let slip = payer.place(&mut world, send(&stranger(2).0, 100_000));
    let rent = payer.place(&mut world, send(&to, 200_000)).id;
    agree(&mut payer, &mut world, Action::Cancel(slip.id));
    wait(&mut world, &mut payer, 1);
    assert_eq!(payer.state(rent), State::Cancelled);
    let revived = signed(&world, &slip);
    fork(&mut world, &mut payer, 1, vec![revived]);
    payer.restart(&world);
    wait(&mut world, &mut payer, 2);
    let item = payer.wallet.activity(rent).unwrap();
    assert_eq!((item.state, world.payments_to(&payee)), (State::Reorged, 0));
    assert!(item.paused.unwrap().contains("possible again"));
    assert_eq!(payer.balance(&world).coin.pending, Units(0));
    payer.place(&mut world, Action::Cancel(rent));
    wait(&mut world, &mut payer, 1);
    assert_eq!(payer.state(rent), State::Cancelled);
    assert_all_free(&mut world, &mut payer);
}

#[test]
fn a_purchase_that_has_read_conflicted_is_not_sent_again() {
    let (mut world, mut seller, mut buyer) = market();
    let (offered, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let id = buyer.place(&mut world, Action::Take(offer.clone())).id;
    let cancellation = seller.cancellation(&world, offered);
    world.mine_only(vec![cancellation]);
    buyer.sync(&mut world);
    assert_eq!(buyer.state(id), State::Conflicted);
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    wait(&mut world, &mut buyer, 2);
    assert_eq!((buyer.state(id), buyer.audit(&mut world).0), (State::Reorged, TOKENS.into()));
    buyer.place(&mut world, Action::Cancel(id));
    wait(&mut world, &mut buyer, 1);
    assert_ne!(buyer.place(&mut world, Action::Take(offer)).id, id);
}

#[test]
fn a_replacement_that_has_lost_does_not_evict_a_later_payment_after_a_fork() {
    for replace in [Action::Cancel, Action::Bump] {
        let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
        let first = payer.place(&mut world, send(&stranger(2).0, 100_000));
        payer.place(&mut world, at(20.0, replace(first.id)));
        world.mine_only(vec![signed(&world, &first)]);
        payer.sync(&mut world);
        payer.place(&mut world, send(&to, 200_000));
        fork(&mut world, &mut payer, 1, Vec::new());
        payer.restart(&world);
        assert_eq!(payer.state(first.id), State::Reorged);
        wait(&mut world, &mut payer, 2);
        assert_eq!((payer.state(first.id), world.payments_to(&payee)), (State::Confirmed, 1));
    }
}

#[test]
fn confirmed_tokens_come_free_of_a_deposit_that_providers_have_dropped() {
    let (mut world, mut shop, mut other) = market();
    shop.place(&mut world, Action::Send { to: stranger(2).0, amount: None });
    wait(&mut world, &mut shop, 1);
    let script = shop.wallet.receive(true).coin_script;
    shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
    wait(&mut world, &mut shop, 1);
    let bill = shop.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let tokens = shop.place(&mut world, send(&other.wallet.receive(false).token_address, 10)).id;
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    shop.sync(&mut world);
    assert_eq!(shop.balance(&world).coin.pending, Units(0));
    assert!(shop.wallet.activity(bill).unwrap().paused.unwrap().contains("providers lack"));
    deposit(&mut world, &mut shop, COIN);
    // The bill rests on the deposit alone.
    assert_eq!(attempt(&mut world, &mut shop, Action::Cancel(bill)).state, State::Cancelling);
    shop.place(&mut world, Action::Cancel(tokens));
    wait(&mut world, &mut shop, 1);
    assert_eq!(shop.state(tokens), State::Cancelled);
    assert_all_free(&mut world, &mut shop);
}

#[test]
fn an_offer_is_cancelled_anew_if_the_fee_came_from_a_deposit_whose_parent_has_lost() {
    let (mut world, mut seller, other) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    let script = seller.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, Action::Cancel(id));
    wait(&mut world, &mut seller, 1);
    fork(&mut world, &mut seller, 2, vec![rival]);
    assert_eq!(seller.wallet.lost_cancellations(), [id]);
    seller.wallet.cancel_unattended(&world.shown(), 0, id).unwrap();
    wait(&mut world, &mut seller, 1);
    assert_eq!(seller.state(id), State::Cancelled);
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn an_offer_ends_whoever_wins_between_a_payment_and_its_cancellation() {
    for payment_wins in [false, true] {
        let (mut world, mut seller, _) = market();
        let (id, _) = seller.list(&mut world, 100, 9_000);
        let bill = seller.place(&mut world, send(&stranger(1).0, 100_000));
        seller.place(&mut world, Action::Cancel(id));
        let (shown, _) = agree(&mut seller, &mut world, Action::Cancel(bill.id));
        assert_eq!(shown.agreed.stops, [id]);
        if payment_wins {
            world.mine_only(vec![signed(&world, &bill)]);
        }
        wait(&mut world, &mut seller, 2);
        assert_eq!(seller.state(id), State::Cancelled);
        assert_all_free(&mut world, &mut seller);
    }
}

#[test]
fn an_offer_that_was_bumped_and_cancelled_ends_whichever_opening_is_mined() {
    let (mut world, mut seller, mut buyer) = market();
    let item = seller.place(&mut world, sell(100, 9_000));
    let first = world.transaction(offer_of(&item).outpoint.txid).unwrap().clone();
    seller.place(&mut world, Action::Bump(item.id));
    seller.place(&mut world, Action::Cancel(item.id));
    world.mine_only(vec![first]);
    wait(&mut world, &mut seller, 1);
    buyer.sync(&mut world);
    assert_eq!(buyer.order(&mut world, Action::Take(offer_of(&item))), Err(Error::OfferUnknown));
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn an_offer_whose_opening_is_under_the_fee_floor_can_be_cancelled() {
    for is_mined_anyway in [false, true] {
        let (mut world, mut seller, _) = market();
        world.fee_floor = 5;
        let item = seller.order(&mut world, at(1.0, sell(100, 9_000))).unwrap();
        let opening = world.offered.last().unwrap().clone();
        seller.place(&mut world, at(20.0, Action::Cancel(item.id)));
        if is_mined_anyway {
            world.sent.push(opening.clone());
            world.mine_only(vec![opening]);
        }
        wait(&mut world, &mut seller, 1);
        assert_eq!(seller.state(item.id), State::Cancelled);
        assert_all_free(&mut world, &mut seller);
    }
}

#[test]
fn a_restored_wallet_makes_again_the_cancellation_that_a_fork_has_dropped() {
    let (mut world, mut seller, _) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    seller.place(&mut world, Action::Cancel(id));
    world.mine(1);
    let mut copy = seller.restored(&mut world, 0);
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    copy.sync(&mut world);
    assert_eq!(copy.wallet.lost_cancellations(), [id]);
    copy.place(&mut world, Action::Cancel(id));
    wait(&mut world, &mut copy, 1);
    assert_eq!(copy.state(id), State::Cancelled);
}

#[test]
fn an_offer_never_names_its_opening() {
    let (mut world, mut seller, _) = market();
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let stopped = seller.place(&mut world, sell(100, 9_000)).id;
    agree(&mut seller, &mut world, Action::Cancel(bill));
    let item = seller.wallet.activity(stopped).unwrap();
    assert_eq!((item.state, item.txid), (State::Cancelling, None));
    wait(&mut world, &mut seller, 1);

    let (coin, keys) = (Cheat::new(&seller).coin(&world), Cheat::new(&seller));
    let lost = seller.place(&mut world, sell(100, 9_000)).id;
    world.send(keys.sign(&world, build(&[coin], vec![output(COIN / 2, &stranger(1).1)]))).unwrap();
    wait(&mut world, &mut seller, 1);
    let item = seller.wallet.activity(lost).unwrap();
    assert_eq!((item.state, item.txid), (State::Conflicted, None));
}

/// A quote of 300 tokens, and its terms.
pub fn quoted(world: &World, maker: &mut Trader) -> (u64, Terms) {
    let ask = Terms { side: Side::Sell, tokens: Tokens(300), price: 90_000 };
    (maker.wallet.quote(&world.shown(), 0, &Posting::new(ask, Tokens(1), 60)).unwrap(), ask)
}

#[test]
fn a_swap_that_providers_refuse_reads_as_its_complete_version() {
    let (mut world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, _) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    let again = taker.wallet.propose_again(&shown, id, ask.mirrored(), &share, FeeLimit::default());
    let swap = maker.wallet.accept(&shown, 0, &share, again.unwrap().1).unwrap();
    taker.wallet.complete(id, swap.clone()).unwrap();
    world.fee_floor = 5;
    taker.flush(&mut world);
    let item = taker.wallet.activity(id).unwrap();
    assert_eq!((item.state, item.txid), (State::Pending, Some(swap.compute_txid())));
    assert_eq!(item.refusal.unwrap().of, RefusedPart::Order);
}

#[test]
fn a_refused_swap_holds_nothing_back_though_its_cancellation_is_refused_too() {
    let (mut world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    taker.wallet.complete(id, maker.wallet.accept(&shown, 0, &share, psbt).unwrap()).unwrap();
    world.fee_floor = 5;
    taker.flush(&mut world);
    taker.wallet.cancel_unattended(&shown, 0, id).unwrap();
    for _ in 0..2 {
        wait(&mut world, &mut taker, 1);
        assert_eq!(taker.state(id), State::Cancelling);
        assert_all_free(&mut world, &mut taker);
        taker.restart(&world);
    }
    maker.sync(&mut world);
    maker.place(&mut world, at(20.0, Action::Cancel(quote)));
    wait(&mut world, &mut taker, 1);
    assert_eq!(taker.state(id), State::Conflicted);
    assert_all_free(&mut world, &mut taker);
    // The cancellation has no purpose left, and so its fee is never paid.
    world.fee_floor = 0;
    wait(&mut world, &mut taker, 2);
    assert_eq!(taker.audit(&mut world).1, COIN.into());
}

#[test]
fn cancelling_a_fill_leaves_alone_a_quote_that_has_been_opened_again() {
    let (mut world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (_, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    let more = Requote { price: Units(60_000), tokens: Some(Units(200)), ..Requote::default() };
    maker.wallet.requote(&shown, 0, quote, &more).unwrap();
    let reopened = maker.items()[0].id;
    assert_eq!((reopened > quote, maker.state(reopened)), (true, State::Negotiating));
    agree(&mut maker, &mut world, Action::Cancel(quote));
    assert_eq!(maker.state(reopened), State::Negotiating);
}

#[test]
fn a_mining_reward_ends_with_its_block() {
    let (mut world, mut miner, _) = market();
    let payout = output(COIN, &miner.wallet.receive(false).coin_script);
    let shown = crate::large_blocks::extend_paying(&world, vec![payout], Vec::new());
    miner.wallet.follow(&shown);
    miner.wallet.found(&shown, shown.block(), shown.at.proofs(0)).unwrap();
    let reward = miner.items()[0].clone();
    assert_eq!(reward.block, Some(shown.block()));
    world.mine(2);
    miner.sync(&mut world);
    assert_eq!(miner.state(reward.id), State::Conflicted);
}

/// Makes the cancellations that a node would.
fn tend(world: &mut World, trader: &mut Trader) {
    trader.sync(world);
    for id in trader.wallet.lost_cancellations() {
        let _ = trader.wallet.cancel_unattended(&world.shown(), 0, id);
    }
    wait(world, trader, 1);
}

#[test]
fn a_locked_wallet_ends_an_offer_whose_cancellation_was_paid_from_a_purchase_that_loses() {
    for is_undone_by_fork in [false, true] {
        let (mut world, _, mut other) = market();
        let mut seller = Trader::lockable(&mut world, 3);
        let (id, _) = seller.list(&mut world, 400, 50_000);
        other.sync(&mut world);
        let (offered, offer) = other.list(&mut world, 100, 9_000);
        seller.sync(&mut world);
        let rival = other.cancellation(&world, offered);
        seller.place(&mut world, Action::Take(offer));
        wait(&mut world, &mut seller, is_undone_by_fork.into());
        seller.place(&mut world, Action::Cancel(id));
        seller.restart(&world);
        world.reorganise(is_undone_by_fork.into(), vec![rival]);
        tend(&mut world, &mut seller);
        assert_eq!((seller.wallet.info().locked, seller.state(id)), (true, State::Cancelled));
        assert_all_free(&mut world, &mut seller);
    }
}

#[test]
#[should_panic(expected = "open bug K4")]
fn a_locked_wallet_ends_an_offer_though_a_fork_has_taken_all_the_coin_that_it_had() {
    let (mut world, _, other) = market();
    let mut seller = Trader::lockable(&mut world, 3);
    let (id, _) = seller.list(&mut world, 400, 50_000);
    seller.place(&mut world, Action::Send { to: stranger(1).0, amount: None });
    wait(&mut world, &mut seller, 1);
    let script = seller.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, Action::Cancel(id));
    seller.wallet.lock();
    fork(&mut world, &mut seller, 1, vec![rival]);
    deposit(&mut world, &mut seller, COIN);
    tend(&mut world, &mut seller);
    assert_eq!(seller.state(id), State::Cancelled, "open bug K4");
}

#[test]
fn an_order_that_another_copy_has_sped_up_is_the_same_item_after_a_restore() {
    let (to, all) = (stranger(1).0, Action::Send { to: stranger(1).0, amount: None });
    for kind in 0..5 {
        let (mut world, mut payer, mut other) = market();
        let (_, offer) = other.list(&mut world, 100, 9_000);
        payer.sync(&mut world);
        let tokens = send(&other.wallet.receive(false).token_address, 5);
        let actions = [send(&to, 9_000), all.clone(), tokens, Action::Take(offer), sell(5, 900)];
        let id = payer.place(&mut world, actions[kind].clone()).id;
        let mut copy = payer.backed_up(&world);
        payer.place(&mut world, Action::Bump(id));
        wait(&mut world, &mut payer, 1);
        let before = copy.wallet.last_event();
        assert_eq!(copy.audit(&mut world), payer.audit(&mut world));
        let facts =
            |it: &Trader| Vec::from_iter(it.items().iter().map(|it| (it.id, it.state, it.txid)));
        assert_eq!(facts(&copy), facts(&payer));
        let events = format!("{:?}", copy.wallet.events(before));
        assert!(!events.contains("Conflicted"), "{events}");
    }
}

#[test]
fn a_payment_spends_last_what_only_a_refusal_has_freed() {
    let (mut world, mut maker, mut taker) = market();
    deposit(&mut world, &mut taker, 2 * COIN);
    maker.sync(&mut world);
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    let swap = maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    taker.wallet.complete(id, swap.clone()).unwrap();
    taker.flush(&mut world);
    taker.wallet.submitted(swap.compute_txid(), Some("a lie"));
    let bill = taker.place(&mut world, send(&stranger(1).0, 1_000)).id;
    wait(&mut world, &mut taker, 1);
    assert_eq!([id, bill].map(|id| taker.state(id)), [State::Confirmed; 2]);
}

#[test]
fn a_cancellation_does_not_take_back_a_coin_that_has_passed_to_a_later_item() {
    let (mut world, mut maker, mut taker) = market();
    deposit(&mut world, &mut taker, 2 * COIN);
    maker.sync(&mut world);
    let ask = Terms { side: Side::Sell, tokens: Tokens(300), price: 5 * COIN / 2 };
    let shown = world.shown();
    let quote = maker.wallet.quote(&shown, 0, &Posting::new(ask, Tokens(1), 60)).unwrap();
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    taker.wallet.complete(id, maker.wallet.accept(&shown, 0, &share, psbt).unwrap()).unwrap();
    world.fee_floor = 5;
    taker.flush(&mut world);
    let bill = taker.place(&mut world, at(6.0, send(&stranger(1).0, 1_000))).id;
    let (shown, _) = agree(&mut taker, &mut world, at(20.0, Action::Cancel(id)));
    wait(&mut world, &mut taker, 1);
    assert_eq!((shown.agreed.stops, taker.state(bill)), (vec![], State::Confirmed));
}

#[test]
fn a_payment_from_a_deposit_whose_parent_has_lost_ends() {
    let (mut world, mut shop, mut other) = market();
    shop.place(&mut world, Action::Send { to: stranger(2).0, amount: None });
    wait(&mut world, &mut shop, 1);
    let script = shop.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
    wait(&mut world, &mut shop, 1);
    let received = shop.items()[0].id;
    let bill = shop.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let tokens = shop.place(&mut world, send(&other.wallet.receive(false).token_address, 10)).id;
    fork(&mut world, &mut shop, 1, vec![rival]);
    for _ in 0..2 {
        assert_all_free(&mut world, &mut shop);
        assert_eq!([received, bill, tokens].map(|id| shop.state(id)), [State::Conflicted; 3]);
        shop.restart(&world);
    }
}

#[test]
fn a_provider_that_invents_or_withholds_ancestors_neither_ends_a_payment_nor_keeps_it_open() {
    for is_lost in [false, true] {
        let (mut world, mut shop, other) = market();
        let script = shop.wallet.receive(true).coin_script;
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
        // The deposit's parent is a block below it.
        world.mine_only(vec![world.sent[world.sent.len() - 2].clone()]);
        wait(&mut world, &mut shop, 1);
        let bill = shop.place(&mut world, send(&stranger(1).0, 100_000)).id;
        let mut invented = world.sent[0].clone();
        invented.output.pop();
        world.reorganise(2, Vec::from_iter(is_lost.then_some(rival)));
        world.base.forget_pending();
        shop.sync(&mut world);
        let liar = Provider::altering(move |answer| {
            if let Answer::Ancestors(shown) = answer {
                *shown = vec![Tx::strip(&invented), vec![1, 2, 3]];
            }
        });
        let mut line = Line::to([liar, Provider::honest()]);
        line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
        assert_eq!(line.count(|query| matches!(query, Query::Ancestors { .. })), 2);
        assert_eq!(shop.state(bill), if is_lost { State::Conflicted } else { State::Pending });
    }
}

#[test]
fn a_cancellation_that_is_made_anew_is_accepted_though_it_overtakes_the_one_that_evicted_the_first()
{
    let (mut world, mut seller, _) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000)).id;
    seller.place(&mut world, Action::Cancel(id));
    let paid = world.pay(&seller.wallet.receive(true).coin_script, 50_000, 0).txid;
    world.mine_only(Vec::from_iter(world.transaction(paid).cloned()));
    seller.sync(&mut world);
    let agreed = preview(&mut seller, &world, Action::Cancel(bill)).unwrap().agreed;
    let order = Order { agreed, ..Action::Cancel(bill).into() };
    seller.wallet.place(&world.shown(), 0, &order).unwrap();
    seller.save();
    let parcels: Vec<_> = std::iter::from_fn(|| seller.wallet.poll_send()).collect();
    assert_eq!(parcels.len(), 2);
    for parcel in parcels.into_iter().rev() {
        let verdicts: Vec<_> = parcel.transactions.into_iter().map(|tx| world.send(tx)).collect();
        assert_eq!(verdicts.last(), Some(&Ok(())));
    }
}

#[test]
fn a_cancellation_is_not_made_again_over_a_later_payment_that_has_its_coin() {
    for (is_live, rate) in [(false, 50.0), (false, 2.0), (true, 50.0), (true, 2.0)] {
        let ((mut world, mut maker, mut taker), (to, payee)) = (market(), stranger(1));
        let (_, offer) = maker.list(&mut world, 100, 9_000);
        taker.sync(&mut world);
        world.fee_floor = 20;
        let id = match is_live {
            true => refused_swap(&mut world, &mut maker, &mut taker),
            false => attempt(&mut world, &mut taker, Action::Take(offer)).id,
        };
        assert!(attempt(&mut world, &mut taker, Action::Cancel(id)).refusal.is_some());
        let bill = attempt(&mut world, &mut taker, at(rate, send(&to, 1_000))).id;
        tend(&mut world, &mut taker);
        world.fee_floor = 0;
        wait(&mut world, &mut taker, 2);
        assert_eq!((taker.state(bill), world.payments_to(&payee)), (State::Confirmed, 1));
        assert_all_free(&mut world, &mut taker);
    }
}

#[test]
fn a_refused_swap_is_not_cancelled_over_a_later_payment_that_is_refused_too() {
    let (mut world, mut maker, mut taker) = market();
    world.fee_floor = 5;
    let id = refused_swap(&mut world, &mut maker, &mut taker);
    assert_eq!(taker.wallet.stalled_swaps(), [(id, Stalled::Refused)]);
    let bill = attempt(&mut world, &mut taker, send(&stranger(1).0, 1_000));
    assert_eq!((bill.rejected.is_some(), taker.wallet.stalled_swaps()), (true, vec![]));
    world.fee_floor = 0;
    wait(&mut world, &mut taker, 2);
    assert_eq!([id, bill.id].map(|id| taker.state(id)), [State::Conflicted, State::Confirmed]);
}

/// Completes a live swap that pays less than the fee floor, and gives the taker's item.
fn refused_swap(world: &mut World, maker: &mut Trader, taker: &mut Trader) -> u64 {
    let ((quote, ask), shown) = (quoted(world, maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    taker.wallet.complete(id, maker.wallet.accept(&shown, 0, &share, psbt).unwrap()).unwrap();
    taker.flush(world);
    id
}

#[test]
fn a_copy_does_not_replace_a_cancellation_that_a_fork_has_put_back_in_the_mempool() {
    for is_dropped in [false, true] {
        let (mut world, mut seller, mut other) = market();
        let (id, _) = seller.list(&mut world, TOKENS, 9_000);
        let cancellation = seller.place(&mut world, at(1.0, Action::Cancel(id)));
        wait(&mut world, &mut seller, 1);
        let mut copy = seller.restored(&mut world, 0);
        let to = other.wallet.receive(false).token_address;
        let bill = seller.place(&mut world, at(1.0, send(&to, 400))).id;
        world.reorganise(1, Vec::new());
        if is_dropped {
            world.base.forget_pending();
        }
        tend(&mut world, &mut copy);
        let item = copy.wallet.activity(id).unwrap();
        assert_eq!((item.txid, item.fee), (cancellation.txid, cancellation.fee));
        assert_eq!(item.state, State::Cancelled);
        wait(&mut world, &mut seller, 1);
        assert_eq!(seller.state(bill), State::Confirmed);
        assert_eq!(copy.audit(&mut world), seller.audit(&mut world));
    }
}

#[test]
fn cancelling_a_lost_purchase_does_not_evict_the_payment_that_has_its_coin() {
    let ((mut world, mut seller, mut buyer), (to, payee)) = (market(), stranger(1));
    let (offered, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    seller.place(&mut world, at(20.0, Action::Cancel(offered)));
    let id = attempt(&mut world, &mut buyer, Action::Take(offer)).id;
    let bill = buyer.place(&mut world, send(&to, 1_000)).id;
    let refusal = preview(&mut buyer, &world, Action::Cancel(id)).unwrap_err();
    assert!(matches!(&refusal, Error::WrongState(why) if why.contains(&format!("item {bill}"))));
    wait(&mut world, &mut buyer, 1);
    assert_eq!((buyer.state(id), world.payments_to(&payee)), (State::Conflicted, 1));
}

#[test]
fn a_locked_wallet_ends_an_offer_though_a_later_payment_keeps_the_coin_for_the_fee() {
    let (mut world, ..) = market();
    let mut seller = Trader::lockable(&mut world, 3);
    world.replaces = false;
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let id = seller.place(&mut world, sell(100, 9_000)).id;
    seller.place(&mut world, send(&stranger(2).0, 100_000));
    let paid = world.pay(&seller.wallet.receive(true).coin_script, 50_000, 0).txid;
    world.mine_only(Vec::from_iter(world.transaction(paid).cloned()));
    seller.sync(&mut world);
    for id in [bill, id] {
        attempt(&mut world, &mut seller, Action::Cancel(id));
    }
    seller.restart(&world);
    (0..2).for_each(|_| tend(&mut world, &mut seller));
    assert_eq!((seller.wallet.info().locked, seller.state(id)), (true, State::Cancelled));
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn an_offer_whose_sale_a_fork_has_removed_reads_open_and_is_listed() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let parent = buyer.place(&mut world, send(&stranger(1).0, 100_000)).id;
    buyer.place(&mut world, Action::Take(offer.clone()));
    wait(&mut world, &mut seller, 1);
    fork(&mut world, &mut buyer, 1, Vec::new());
    agree(&mut buyer, &mut world, Action::Cancel(parent));
    wait(&mut world, &mut seller, 2);
    assert_eq!(seller.wallet.open_offers(), [offer]);
    for _ in 0..2 {
        let item = seller.wallet.activity(id).unwrap();
        assert_eq!((item.state, item.offer.unwrap().open), (State::Reorged, true));
        seller.restart(&world);
    }
}

#[test]
fn nothing_is_built_on_a_swap_whose_cancellation_is_lost() {
    let (mut world, mut maker, mut taker) = market();
    let bill = maker.place(&mut world, send(&stranger(1).0, 1_000)).id;
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (_, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    maker.flush(&mut world);
    world.replaces = false;
    attempt(&mut world, &mut maker, Action::Cancel(quote));
    world.replaces = true;
    let (_, cancelled) = agree(&mut maker, &mut world, Action::Cancel(bill));
    world.mine_only(vec![signed(&world, &cancelled)]);
    maker.sync(&mut world);
    assert_eq!(maker.wallet.lost_cancellations(), [quote]);
    // The wallet sends nothing that rests on what its owner has called off.
    let refusal = maker.order(&mut world, sell(1, 900)).unwrap_err();
    assert!(matches!(refusal, Error::InsufficientTokens { .. }), "{refusal:?}");
}

#[test]
fn a_locked_wallet_ends_an_offer_if_the_fee_is_lost_and_another_version_of_a_payment_wins() {
    let (mut world, _, other) = market();
    let mut seller = Trader::lockable(&mut world, 3);
    let (id, _) = seller.list(&mut world, 400, 50_000);
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000));
    seller.place(&mut world, Action::Bump(bill.id));
    let script = seller.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, Action::Cancel(id));
    seller.restart(&world);
    let first_version = signed(&world, &bill);
    fork(&mut world, &mut seller, 1, vec![rival, first_version]);
    tend(&mut world, &mut seller);
    assert_eq!((seller.wallet.info().locked, seller.state(id)), (true, State::Cancelled));
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn a_payment_ends_once_a_second_fork_has_replaced_the_grandparent_of_its_deposit() {
    let (mut world, mut shop, other) = market();
    let (payer, script) = (Cheat::new(&other), shop.wallet.receive(true).coin_script);
    let rival = shaky_deposit(&mut world, &payer, &stranger(2).1, 10_000);
    let from = OutPoint::new(world.sent.last().unwrap().compute_txid(), 1);
    world.mine_only(vec![world.sent[world.sent.len() - 2].clone()]);
    let value = prevout(&world, from).value.to_sat() - 9_000;
    world.send(payer.sign(&world, build(&[from], vec![output(value, &script)]))).unwrap();
    wait(&mut world, &mut shop, 1);
    let bill = shop.place(&mut world, Action::Send { to: stranger(1).0, amount: None }).id;
    let (mut line, base) = (Line::to([Provider::honest()]), world.shown().block().height - 2);
    for (kept, mined, state) in [(1, vec![], State::Pending), (0, vec![rival], State::Conflicted)] {
        world.reorganise(world.shown().block().height - base - kept, mined);
        world.base.forget_pending();
        // `sync` would search with a new line, which has asked nobody yet.
        shop.observe(&world, &world.shown());
        for _ in 0..2 {
            line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
            shop.flush(&mut world);
        }
        assert_eq!(shop.state(bill), state);
    }
}

#[test]
#[should_panic(expected = "open bug missed-rival-leaves-deposit-open")]
fn a_payment_ends_though_the_rival_of_its_deposits_parent_lies_far_below_the_deposit() {
    let (mut world, mut shop, other) = market();
    wait(&mut world, &mut shop, 18);
    let script = shop.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 2 * COIN / 3);
    wait(&mut world, &mut shop, 1);
    let bill = shop.place(&mut world, Action::Send { to: stranger(1).0, amount: None }).id;
    fork(&mut world, &mut shop, 19, vec![rival]);
    let mut line = Line::to([Provider::honest()]);
    line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
    assert_eq!(shop.state(bill), State::Conflicted, "open bug missed-rival-leaves-deposit-open");
}

#[test]
#[should_panic(expected = "open bug dead-opening-leaves-purchase-open")]
fn a_purchase_ends_once_a_fork_has_mined_another_opening_of_its_offer() {
    let (mut world, mut seller, mut buyer) = market();
    let offered = seller.place(&mut world, sell(100, 9_000));
    let rival = world.transaction(offer_of(&offered).outpoint.txid).unwrap().clone();
    let offer = offer_of(&seller.place(&mut world, Action::Bump(offered.id)));
    wait(&mut world, &mut buyer, 1);
    let id = buyer.place(&mut world, Action::Take(offer)).id;
    wait(&mut world, &mut buyer, 1);
    assert_eq!(buyer.state(id), State::Confirmed);
    fork(&mut world, &mut buyer, 2, vec![rival]);
    let mut line = Line::to([Provider::honest()]);
    line.run((&world, &world.shown()), &mut buyer.wallet, Duration::from_secs(120), |_| {});
    assert_eq!(buyer.state(id), State::Conflicted, "open bug dead-opening-leaves-purchase-open");
}
