//! Figures claim no more than was searched, whichever providers are slow, failing or away.

use std::time::Duration;

use bitcoin::{Transaction, Txid};
use kestrel_wallet::api::{Activity, Change, History, Kind, Outputs, State, Units};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Action, Annex, Archive, Ledger, Origin, backup};

use crate::cheat::{Cheat, build, output};
use crate::providers::{Line, Provider};
use crate::trader::{COIN, HONEST, LIAR, Trader, market, send};
use crate::truth::Truth;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);

/// Lets time pass, while the node hears the providers at these places. Every total must be right.
#[track_caller]
fn pass(line: &mut Line, world: &World, trader: &mut Trader, heard: &[usize], seconds: u32) {
    let (truth, shown) = (Truth::of(world, trader), world.shown());
    for _ in 0..seconds {
        heard.iter().for_each(|&at| line.providers[at].heard_at = Some(line.now));
        line.run((world, &shown), &mut trader.wallet, SECOND, |wallet| {
            let coin = wallet.balance(&shown).unwrap().coin;
            let held = truth.holdings(coin.block.height).1;
            assert!(coin.total.is_none_or(|it| it == held && coin.spendable <= held), "{coin:?}");
        });
    }
}

fn failing() -> Provider {
    Provider::new(|_, _| None)
}

fn is_current(world: &World, trader: &mut Trader) -> bool {
    let coin = trader.balance(world).coin;
    coin.total.is_some() && coin.block == world.shown().block()
}

/// A wallet that has missed a deposit, or other software's spend of its coin.
fn missed(is_spend: bool, blocks: u32) -> (World, Trader) {
    let (mut world, mut trader, mut other) = market();
    if is_spend {
        let to = other.wallet.receive(false).coin_address;
        let mut copy = trader.copied(&world);
        copy.sync(&mut world);
        copy.place(&mut world, Action::Send { to, amount: None });
    } else {
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    }
    world.mine(blocks);
    trader.skip(&world);
    (world, trader)
}

#[test]
fn liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away() {
    for (is_spend, blocks) in [(false, 1), (true, 1), (false, 20), (true, 20)] {
        let slow = Provider { delay: 19 * SECOND, ..Provider::honest() };
        for (honest, heard, seconds) in
            [(slow, &[0, 1, 2][..], 18), (failing(), &[0, 1, 2], 300), (failing(), &[0, 1], 40)]
        {
            let (world, mut trader) = missed(is_spend, blocks);
            let mut line = Line::to([Provider::hiding(), Provider::hiding(), honest]);
            pass(&mut line, &world, &mut trader, heard, seconds);
            assert!(trader.wallet.history(None, 1, false).incomplete_from.is_some());
            assert!(trader.wallet.csv().is_err());

            // A restart forgets none of that.
            trader.save();
            trader.restart(&world);
            assert!(!is_current(&world, &mut trader));
            let mut line = Line::to([Provider::hiding(), Provider::hiding(), Provider::honest()]);
            pass(&mut line, &world, &mut trader, &[0, 1, 2], 2);
            assert!(is_current(&world, &mut trader));
        }
    }
}

#[test]
fn a_dead_provider_holds_the_total_back_for_45_seconds_and_is_searched_when_it_returns() {
    let (world, mut trader) = missed(false, 1);
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, &[0, 1], 44);
    assert!(!is_current(&world, &mut trader));
    pass(&mut line, &world, &mut trader, &[0, 1], 2);
    assert!(is_current(&world, &mut trader));

    // The next start does not take back a total for a provider that is still dead.
    trader.save();
    trader.restart(&world);
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, &[0, 1], 1);
    assert!(is_current(&world, &mut trader));
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 1);
    assert!(!is_current(&world, &mut trader), "it may be the only honest one");
    line.providers[2] = Provider::honest();
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 5);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_provider_that_stalls_for_ever_stops_neither_tokens_nor_payments_from_proven_coins() {
    let (mut world, mut payee, _) = market();
    let (mut new, to) = (Trader::new(&mut world, 3), payee.wallet.receive(false));
    let own = new.wallet.receive(false);
    world.pay(&own.coin_script, COIN, 0);
    world.pay(&own.token_script, 546, 70);
    world.mine(200);
    new.skip(&world);
    for mut trader in [new.restored_unsynced(&world, 0), new] {
        let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 60);
        assert!(!is_current(&world, &mut trader));
        assert_eq!(trader.balance(&world).tokens.spendable, Units(70));
        assert_eq!(trader.items().len(), 2);
        for action in [send(&to.token_address, 70), send(&to.coin_address, COIN / 2)] {
            trader.wallet.place(&world.shown(), 0, &action.into()).unwrap();
        }
    }
}

#[test]
fn a_receipt_is_not_counted_as_spendable_before_the_spends_beside_it_are_searched() {
    let (mut world, mut trader, mut other) = market();
    let mut copy = trader.copied(&world);
    let to = other.wallet.receive(false).coin_address;
    trader.place(&mut world, Action::Send { to, amount: None });
    world.mine(1);
    // The faucet's transactions are marked, so the replay shows this one.
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    copy.observe(&world, &world.shown());
    let coin = copy.balance(&world).coin;
    assert_eq!((coin.spendable, coin.swappable), (COIN.into(), COIN.into()));
    assert_eq!((coin.waiting, coin.pending), (Units(5_000), Units(5_000)));
    copy.sync(&mut world);
    assert_eq!(copy.balance(&world).coin.spendable, Units(5_000));
}

#[test]
fn a_wallet_that_is_made_before_its_first_sync_finds_what_its_words_were_paid_meanwhile() {
    let (mut world, mut made) = made_before_a_payment();
    assert_eq!(made.audit(&mut world).1 + 546, 5_000);
}

/// Another copy of the wallet is paid before this one's node has first synced.
fn made_before_a_payment() -> (World, Trader) {
    let mut world = World::new();
    world.mine(10);
    let mut made = Trader::with(&world, 3, Origin::New { height: world.height() });
    made.save();
    world.pay(&made.copied(&world).wallet.receive(false).coin_script, 5_000, 0);
    world.mine(10);
    made.skip(&world);
    (world, made)
}

/// Release 7457b59 wrote the file after it had synced with [`made_before_a_payment`].
#[test]
fn a_wallet_whose_first_blocks_the_last_release_skipped_mends_itself_once() {
    let (mut world, mut trader) = made_before_a_payment();
    trader.writes = backup::decode(include_str!("../fixtures/7457b59/skipped.backup")).unwrap();
    trader.restart(&world);
    assert_eq!(trader.balance(&world).coin.total, None);
    trader.save();
    trader.restart(&world);
    assert_eq!(trader.audit(&mut world).1 + 546, 5_000);
    trader.restart(&world);
    assert_eq!(trader.balance(&world).coin.total, Some(Units(5_000)));
}

#[test]
fn a_wallet_signs_at_the_block_below_one_that_a_dissent_has_taken_back() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false).token_address;
    for _ in 0..8 {
        let below = world.shown();
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
        world.mine(1);
        trader.sync(&mut world);
        trader.wallet.place(&below, 0, &send(&to, 1).into()).unwrap();
        let balance = trader.wallet.balance(&below).unwrap();
        let held = Truth::of(&world, &trader).holdings(below.block().height);
        assert_eq!((balance.tokens.total, balance.coin.total), (held.0, Some(held.1)));
        let history = trader.wallet.history(None, 99, false);
        assert_eq!(history.block, Some(below.block()));
        assert!(history.items.iter().all(|it| it.block <= history.block));
        trader.flush(&mut world);
    }
    world.mine(1);
    assert_eq!(trader.audit(&mut world).0, 992);
}

#[test]
fn a_history_stays_at_its_last_right_block_until_the_search_has_the_sale_that_the_node_skipped() {
    for reorganised in [0, 1, 3] {
        let (mut world, mut seller, mut buyer) = market();
        let (id, offer) = seller.list(&mut world, 400, 50_000);
        world.mine(4);
        seller.sync(&mut world);
        buyer.sync(&mut world);
        let before = seller.wallet.history(None, 99, false).block.unwrap();
        world.reorganise(reorganised, Vec::new());
        buyer.place(&mut world, Action::Take(offer));
        world.mine(7);
        seller.skip(&world);
        // The replay of a later block must not show in a history of an earlier one.
        world.pay(&seller.wallet.receive(false).token_script, 546, 5);
        world.mine(1);
        seller.observe(&world, &world.shown());
        seller.wallet.follow(&world.shown());
        let is_held = |seller: &Trader| {
            let history = seller.wallet.history(None, 99, false);
            let block = world.shown_at(before.height - reorganised).block();
            assert_eq!((history.block, history.items.len()), (Some(block), 3));
            assert_eq!(seller.state(id), State::Signed);
            seller.audit_events();
        };
        is_held(&seller);
        seller.save();
        seller.restart(&world);
        is_held(&seller);
        let mut line = Line::to([Provider::hiding(), failing(), failing()]);
        pass(&mut line, &world, &mut seller, &[0, 1, 2], 30);
        is_held(&seller);

        // One honest answer is enough, though another provider stalls.
        let mut line = Line::to([Provider::hiding(), Provider::honest(), failing()]);
        pass(&mut line, &world, &mut seller, &[0, 1, 2], 10);
        let history = seller.wallet.history(None, 99, false);
        assert_eq!((history.block, seller.state(id)), (Some(world.shown().block()), State::Final));
        assert_eq!((history.items.len(), history.items[0].kind), (4, Kind::Receive));
        seller.audit(&mut world);
    }
}

#[test]
fn a_withdrawn_estimate_and_that_of_a_dead_provider_leave_the_median() {
    let dear = || {
        Provider::altering(|answer| {
            if let Answer::Hashes { fee_rate, .. } = answer {
                *fee_rate = Some(50_000);
            }
        })
    };
    for (later, heard) in [(Provider::honest(), &[0][..]), (failing(), &[])] {
        let (mut world, mut trader, _) = market();
        let mut line = Line::to([dear()]);
        pass(&mut line, &world, &mut trader, &[0], 2);
        assert_eq!(trader.wallet.info().fee_rate, 50.0);
        line.providers[0].behaviour = later.behaviour;
        world.mine(1);
        pass(&mut line, &world, &mut trader, heard, 46);
        assert_eq!(trader.wallet.info().fee_rate, 2.0);
    }
}

#[test]
fn a_provider_that_joins_the_roster_is_searched_for_what_the_others_hid() {
    let (world, mut trader) = missed(false, 30);
    let mut line = Line::to([Provider::hiding()]);
    line.run((&world, &world.shown()), &mut trader.wallet, 5 * SECOND, |_| {});
    assert_eq!(trader.wallet.scanned(), world.height());
    trader.save();
    trader.restart(&world);
    let mut line = Line::to([Provider::hiding(), Provider::honest()]);
    pass(&mut line, &world, &mut trader, &[0, 1], 2);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_provider_whose_ledger_is_behind_holds_nothing_back_if_it_can_answer() {
    let (world, mut trader) = missed(false, 5);
    let behind = Provider { stuck_at: Some(world.height() - 5), ..Provider::honest() };
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), behind]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 2);
    assert!(is_current(&world, &mut trader));
}

#[test]
#[should_panic(expected = "open bug N29")]
fn a_provider_that_is_a_block_late_is_not_visited() {
    let (mut world, mut trader, _) = market();
    let block = world.shown().block();
    let annex = Some(Annex { block, digest: world.digest(block.hash).hash() });
    let mut line = Line::to([Provider::honest(), Provider { annex, ..Provider::honest() }]);
    pass(&mut line, &world, &mut trader, &[0, 1], 2);
    line.providers[1].asked.clear();
    world.mine(1);
    pass(&mut line, &world, &mut trader, &[0, 1], 5);
    assert_eq!(line.providers[1].asked, [], "open bug N29");
}

#[test]
fn the_balance_of_a_restore_from_words_says_what_it_may_leave_out() {
    let (mut world, mut trader, _) = market();
    assert_eq!(trader.balance(&world).not_counted, None);
    let said = trader.restored(&mut world, 0).balance(&world).not_counted.unwrap();
    assert!(said.contains(&format!("before block {}", world.network.genesis_height)), "{said}");
}

#[test]
#[should_panic(expected = "open bug K7")]
fn a_restore_counts_coin_from_before_the_genesis_or_gives_no_total() {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    world.pay(&lost.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(3);
    world.network.genesis_height = world.height();
    let total = lost.restored(&mut world, 0).balance(&world).coin.total;
    assert!(total.is_none_or(|it| it == Units(5_000)), "open bug K7: {total:?}");
}

#[test]
#[should_panic(expected = "open bug N27")]
fn no_provider_learns_that_two_addresses_are_one_wallets() {
    let (mut world, mut trader, _) = market();
    let paid = [(); 2].map(|()| world.pay(&trader.wallet.receive(true).coin_script, 5_000, 0).txid);
    world.mine(1);
    trader.skip(&world);
    let mut line = Line::to([Provider::honest()]);
    pass(&mut line, &world, &mut trader, &[0], 2);
    assert!(is_current(&world, &mut trader));
    let links = line.count(|query| {
        let Some(Answer::Proofs { header, proofs, .. }) = world.answer(query) else { return false };
        let shown = proofs.verify(&header).unwrap();
        paid.iter().all(|txid| shown.iter().any(|(tx, _)| tx.txid() == *txid))
    });
    assert_eq!(links, 0, "open bug N27");
}

#[test]
fn a_plain_payment_that_the_new_chain_also_holds_has_no_event() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(1);
    trader.sync(&mut world);
    let (id, before) = (trader.items()[0].id, trader.wallet.last_event());
    world.reorganise(1, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.audit(&mut world);
    let mut events = trader.wallet.events(before).unwrap().into_iter();
    let event =
        events.find(|it| matches!(it.change, Change::Activity { id: its, .. } if its == id));
    assert_eq!(event, None);
}

#[test]
fn a_payment_in_blocks_that_every_provider_has_pruned_is_confirmed_by_the_replay() {
    let (mut world, mut trader, mut other) = market();
    let id = trader.place(&mut world, send(&other.wallet.receive(false).coin_address, 5_000)).id;
    world.mine(40);
    trader.observe(&world, &world.shown());
    let mut line = Line::to([Provider::pruned(30)]);
    pass(&mut line, &world, &mut trader, &[0], 5);
    let coin = trader.balance(&world).coin;
    assert_eq!((coin.total, coin.pending, trader.state(id)), (None, Units(0), State::Final));
}

#[test]
fn a_payment_that_may_lie_in_skipped_and_pruned_blocks_is_not_called_refused() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false).coin_address;
    let first = trader.place(&mut world, send(&to, 5_000));
    world.mine(40);
    trader.skip(&world);
    let mut line = Line::to([Provider::pruned(30)]);
    pass(&mut line, &world, &mut trader, &[0], 5);
    for is_spent in [false, true] {
        trader.save();
        trader.restart(&world);
        trader.wallet.follow(&world.shown());
        trader.wallet.submitted(first.txid.unwrap(), Some("bad-txns-inputs-missingorspent"));
        let item = trader.wallet.activity(first.id).unwrap();
        assert_eq!((item.state, item.refusal), (State::Pending, None));
        assert!(item.paused.unwrap().contains("may have been mined"));
        let pending = if is_spent { 0 } else { -5_000 - first.fee.unwrap().0 };
        assert_eq!(trader.balance(&world).coin.pending, Units(pending));
        if !is_spent {
            trader.wallet.place(&world.shown(), 0, &send(&to, 1_000).into()).unwrap();
            trader.save();
            let sent = std::iter::from_fn(|| trader.wallet.poll_send()).last().unwrap();
            world.send(sent.transactions.last().unwrap().clone()).unwrap();
            world.mine(1);
            pass(&mut line, &world, &mut trader, &[0], 5);
        }
    }
}

#[test]
fn a_fork_while_the_node_was_off_has_no_event_for_what_the_new_chain_holds() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(2);
    trader.sync(&mut world);
    let before = trader.wallet.last_event();
    world.reorganise(2, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.restart(&world);
    trader.audit(&mut world);
    assert_eq!(told(&trader, before), []);
}

/// The states that the events after this one have announced.
fn told(trader: &Trader, after: u64) -> Vec<(u64, State)> {
    let changes = trader.wallet.events(after).unwrap().into_iter().map(|event| event.change);
    let states = changes.filter_map(|change| match change {
        Change::Activity { id, state, .. } => Some((id, state)),
        Change::Reorganisation { .. } => None,
    });
    states.collect()
}

#[test]
fn a_payment_that_the_new_chain_holds_has_no_event_though_the_wallet_saw_none_of_its_blocks() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(20);
    trader.sync(&mut world);
    let (id, before) = (trader.items()[0].id, trader.wallet.last_event());
    world.reorganise(20, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.skip(&world);
    trader.observe(&world, &world.shown());
    trader.sync(&mut world);
    assert_eq!(trader.state(id), State::Final);
    let mut events = trader.wallet.events(before).unwrap().into_iter();
    let event =
        events.find(|it| matches!(it.change, Change::Activity { id: its, .. } if its == id));
    assert_eq!(event, None);
}

/// A wallet with three final deposits and a payment, and those transactions but the deposit of 7,000.
fn before_a_fork() -> (World, Trader, Vec<Transaction>) {
    let (mut world, mut trader, mut payer) = market();
    let to = trader.wallet.receive(false);
    let orders = [(&to.token_address, 70), (&to.coin_address, 5_000), (&to.coin_address, 7_000)];
    let paid = orders.map(|(to, amount)| payer.place(&mut world, send(to, amount)).txid.unwrap());
    let own = trader.place(&mut world, send(&payer.wallet.receive(false).coin_address, 9_000));
    world.mine(20);
    trader.sync(&mut world);
    let kept = [paid[0], paid[1], own.txid.unwrap()];
    let kept = kept.map(|txid| world.transaction(txid).unwrap().clone()).to_vec();
    (world, trader, kept)
}

/// The same wallet once its node has skipped a fork that keeps those, and its history before that.
fn after_an_unread_fork() -> (World, Trader, History) {
    let (mut world, mut trader, kept) = before_a_fork();
    let before = trader.wallet.history(None, 99, false);
    world.reorganise(20, kept);
    trader.skip(&world);
    trader.wallet.follow(&world.shown());
    (world, trader, before)
}

#[test]
fn a_history_stays_on_the_old_chain_until_the_search_has_told_what_an_unread_fork_removed() {
    let (world, mut trader, before) = after_an_unread_fork();
    for _ in 0..2 {
        let held = trader.wallet.history(None, 99, false);
        assert_eq!((held.block, &held.items[..4]), (before.block, &before.items[..4]));
        assert!(held.incomplete.is_some() && trader.wallet.csv().is_err());
        trader.save();
        trader.restart(&world);
    }
    let mut line = Line::to([Provider::hiding(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    assert_eq!(told(&trader, before.event), [(removed.id, State::Reorged)]);
    assert_eq!(trader.wallet.history(None, 1, false).block, Some(world.shown().block()));
    trader.audit_events();
}

#[test]
fn slow_providers_do_not_put_off_the_news_that_an_unread_fork_has_removed_a_deposit() {
    let (world, mut trader, before) = after_an_unread_fork();
    let slow = || Provider { delay: 19 * SECOND, ..Provider::hiding() };
    let mut line = Line::to([slow(), Provider::honest(), slow()]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    assert!(told(&trader, before.event).contains(&(removed.id, State::Reorged)));
    trader.audit_events();
}

#[test]
fn an_event_of_a_history_that_is_held_names_the_block_at_which_its_state_is_true() {
    let (mut world, mut trader) = missed(false, 1);
    trader.wallet.follow(&world.shown());
    let (held_at, before) = (world.shown().block(), trader.wallet.last_event());
    world.pay(&trader.wallet.receive(false).token_script, 546, 5);
    world.mine(30);
    trader.skip(&world);
    trader.wallet.follow(&world.shown());
    trader.search_to(&world, HONEST, true, held_at.height);
    let events = trader.wallet.events(before).unwrap();
    let Change::Activity { state, block, .. } = events[0].change else { panic!("{events:?}") };
    assert_eq!((state, block), (State::Confirmed, Some(held_at)));
}

/// A wallet whose quick providers have hidden a deposit, and shown the transaction that `spend` makes
/// of it with another copy.
fn shown_only_the_spend(
    spend: impl FnOnce(&mut World, &mut Trader, &mut Trader) -> Txid,
) -> (World, Trader, Txid) {
    let (mut world, mut payer, _) = market();
    let mut trader = Trader::new(&mut world, 3);
    let mut copy = trader.copied(&world);
    payer.place(&mut world, send(&copy.wallet.receive(false).coin_address, 50_000));
    world.mine(1);
    copy.sync(&mut world);
    let txid = spend(&mut world, &mut copy, &mut payer);
    world.mine(1);
    trader.observe(&world, &world.shown());
    trader.wallet.follow(&world.shown());
    let all = [HONEST, LIAR, [3; 32]];
    for liar in &all[1..] {
        trader.search_some(&world, *liar, |height| height == world.height(), u32::MAX);
    }
    trader.wallet.conclude(&all, &[], &all, u32::MAX);
    (world, trader, txid)
}

fn kind_and_coin(trader: &Trader, txid: Txid) -> (Kind, Option<Units>) {
    let item = trader.items().into_iter().find(|it| it.txid == Some(txid)).unwrap();
    (item.kind, item.coin)
}

#[test]
fn a_sweep_of_a_deposit_that_liars_hide_does_not_read_as_a_receipt() {
    let (mut world, mut trader, sweep) = shown_only_the_spend(|world, copy, _| {
        let to = copy.wallet.receive(true).coin_address;
        copy.place(world, Action::Send { to, amount: None }).txid.unwrap()
    });
    assert_eq!(kind_and_coin(&trader, sweep), (Kind::Unknown, None));
    trader.audit(&mut world);
    assert_eq!(kind_and_coin(&trader, sweep), (Kind::Send, Some(Units(0))));
}

#[test]
fn other_softwares_payment_from_a_deposit_that_liars_hide_does_not_read_as_a_receipt() {
    let (mut world, mut trader, batch) = shown_only_the_spend(|world, copy, stranger| {
        let (cheat, payees) = (Cheat::new(copy), [copy, stranger]);
        let outputs = payees.map(|it| output(24_000, &it.wallet.receive(true).coin_script));
        let tx = cheat.sign(world, build(&[cheat.coin(world)], outputs.into()));
        world.send(tx.clone()).unwrap();
        tx.compute_txid()
    });
    assert_eq!(kind_and_coin(&trader, batch), (Kind::Unknown, None));
    trader.audit(&mut world);
    assert_eq!(kind_and_coin(&trader, batch), (Kind::Send, Some(Units(-24_000))));
}

/// Checks that the deposit of 7,000 has been announced as removed, and nothing else at all.
#[track_caller]
fn assert_only_the_removal_is_told(trader: &Trader, before: &History) {
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    assert_eq!(told(trader, before.event), [(removed.id, State::Reorged)]);
    trader.audit_events();
}

#[test]
fn slow_providers_cause_no_event_for_what_an_unread_fork_has_kept_beside_what_it_removed() {
    let (world, mut trader, before) = after_an_unread_fork();
    let slow = Provider { delay: 19 * SECOND, ..Provider::honest() };
    let mut line = Line::to([Provider::honest(), slow]);
    for seconds in [10, 80] {
        pass(&mut line, &world, &mut trader, &[0, 1], seconds);
        assert_only_the_removal_is_told(&trader, &before);
        Truth::of(&world, &trader).check_searched(&world, &mut trader);
    }
}

#[test]
fn a_quick_liar_that_the_ledger_belies_takes_no_history_off_the_old_chain() {
    let (world, mut trader, before) = after_an_unread_fork();
    let slow = Provider { delay: 19 * SECOND, ..Provider::honest() };
    pass(&mut Line::to([Provider::hiding(), slow]), &world, &mut trader, &[0, 1], 120);
    assert_only_the_removal_is_told(&trader, &before);
}

#[test]
fn a_rescan_or_a_restored_backup_has_no_event_for_what_an_unread_fork_has_kept() {
    for case in ["rescan before", "rescan after", "backup"] {
        let (mut world, mut trader, kept) = before_a_fork();
        let before = trader.wallet.history(None, 99, false);
        match case {
            "rescan before" => trader.wallet.rescan(0),
            "backup" => trader = trader.backed_up(&world),
            _ => {}
        }
        world.reorganise(20, kept);
        trader.skip(&world);
        trader.wallet.follow(&world.shown());
        if case == "rescan after" {
            trader.wallet.rescan(0);
        }
        trader.save();
        trader.restart(&world);
        let slow = Provider { delay: 19 * SECOND, ..Provider::honest() };
        pass(&mut Line::to([Provider::honest(), slow]), &world, &mut trader, &[0, 1], 120);
        assert_only_the_removal_is_told(&trader, &before);
        assert!(is_current(&world, &mut trader), "{case}");
    }
}

#[test]
fn a_second_fork_leaves_a_history_on_the_old_chain_as_it_is() {
    let (mut world, mut trader, before) = after_an_unread_fork();
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    for depth in [0, 1] {
        world.reorganise(depth, vec![world.transaction(removed.txid.unwrap()).unwrap().clone()]);
        trader.observe(&world, &world.shown());
        trader.wallet.follow(&world.shown());
        let held = trader.wallet.history(None, 99, false);
        assert_eq!((held.block, &held.items[..4]), (before.block, &before.items[..4]));
    }
    trader.audit(&mut world);
    assert_eq!(told(&trader, before.event), [(removed.id, State::Confirmed)]);
}

#[test]
fn an_offer_that_is_found_in_a_held_history_is_not_sold_there_by_a_later_block() {
    let (mut world, mut seller, mut buyer) = market();
    let mut copy = seller.copied(&world);
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    let opened = world.height();
    copy.skip(&world);
    copy.wallet.follow(&world.shown());
    // A rescan ends that hold, and the next one begins above the opening, which is still not found.
    copy.wallet.rescan(opened);
    copy.search(&world, LIAR, false);
    copy.wallet.conclude(&[HONEST, LIAR], &[], &[LIAR], u32::MAX);
    world.mine(1);
    copy.skip(&world);
    copy.wallet.follow(&world.shown());
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(1);
    copy.observe(&world, &world.shown());
    copy.wallet.follow(&world.shown());
    copy.search_to(&world, HONEST, true, opened);
    assert_eq!(copy.wallet.history(None, 1, false).block.unwrap().height, opened);
    assert_eq!((copy.items()[0].kind, copy.items()[0].state), (Kind::Sell, State::Signed));
    copy.audit_events();
    copy.audit(&mut world);
    assert_eq!(copy.items()[0].state, State::Confirmed);
}

#[test]
fn slow_providers_cause_no_event_after_an_unread_fork_that_has_removed_nothing() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(20);
    trader.sync(&mut world);
    let before = trader.wallet.last_event();
    world.reorganise(20, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.skip(&world);
    let slow = Provider { delay: 19 * SECOND, ..Provider::honest() };
    pass(&mut Line::to([Provider::honest(), slow]), &world, &mut trader, &[0, 1], 90);
    assert_eq!(trader.wallet.history(None, 1, false).block, Some(world.shown().block()));
    assert_eq!(told(&trader, before), []);
}

#[test]
fn an_offer_that_the_ledger_lacks_is_not_open_in_a_history_that_is_held_at_the_tip() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    let opened = world.height();
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(1);
    let mut copy = seller.restored_unsynced(&world, 0);
    copy.wallet.follow(&world.shown());
    copy.search(&world, LIAR, false);
    copy.wallet.conclude(&[HONEST, LIAR], &[], &[LIAR], u32::MAX);
    copy.save();
    copy.restart(&world);
    copy.wallet.follow(&world.shown());
    copy.search_to(&world, HONEST, true, opened);
    let history = copy.wallet.history(None, 1, false);
    let is_open = history.items[0].offer.as_ref().unwrap().open;
    assert_eq!((history.block, is_open), (Some(world.shown().block()), false));
}

#[test]
fn a_cancellation_that_an_unread_fork_has_kept_has_no_event() {
    for is_kept in [true, false] {
        let (mut world, mut trader, mut payer) = market();
        payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 7_000));
        let to = payer.wallet.receive(false).coin_address;
        let id = trader.place(&mut world, send(&to, 9_000)).id;
        let cancellation = trader.place(&mut world, Action::Cancel(id)).txid.unwrap();
        world.mine(20);
        trader.sync(&mut world);
        let before = trader.wallet.history(None, 99, false);
        let kept = world.transaction(cancellation).cloned().filter(|_| is_kept);
        world.reorganise(20, Vec::from_iter(kept));
        trader.skip(&world);
        trader.wallet.follow(&world.shown());
        trader.wallet.submitted(cancellation, Some("bad-txns-inputs-missingorspent"));
        assert_eq!(trader.wallet.history(None, 99, false).items[..2], before.items[..2]);
        pass(&mut Line::to([Provider::honest()]), &world, &mut trader, &[0], 10);
        let told = Vec::from_iter(told(&trader, before.event).into_iter().filter(|it| it.0 == id));
        assert_eq!(told, Vec::from_iter((!is_kept).then_some((id, State::Cancelling))));
        trader.audit_events();
    }
}

#[test]
fn a_rival_that_an_unread_fork_has_kept_causes_no_event() {
    let (mut world, mut trader, mut payer) = market();
    let (mut copy, to) = (trader.copied(&world), payer.wallet.receive(false).coin_address);
    let rival = copy.place(&mut world, send(&to, 8_000)).txid.unwrap();
    let id = trader.order(&mut world, send(&to, 9_000)).unwrap().id;
    world.reorganise(0, vec![world.transaction(rival).unwrap().clone()]);
    world.mine(20);
    trader.sync(&mut world);
    assert_eq!(trader.state(id), State::Conflicted);
    let before = trader.wallet.last_event();
    world.reorganise(21, vec![world.transaction(rival).unwrap().clone()]);
    trader.skip(&world);
    pass(&mut Line::to([Provider::honest()]), &world, &mut trader, &[0], 10);
    assert_eq!(told(&trader, before), []);
}

#[test]
fn the_list_of_outputs_names_no_block_that_the_search_has_yet_to_make_whole() {
    let (mut world, mut trader, mut other) = market();
    let mut line = Line::to([(); 3].map(|()| Provider::honest()));
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 2);
    let (unspent_at, to) = (world.shown().block(), other.wallet.receive(false).coin_address);
    trader.copied(&world).place(&mut world, Action::Send { to, amount: None });
    world.mine(1);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    trader.observe(&world, &world.shown());
    let listed = |trader: &mut Trader| {
        let Outputs { block, outputs, .. } = trader.wallet.outputs(&world.shown()).unwrap();
        let coins = outputs.iter().filter(|it| it.tokens == Units(0));
        (block, Vec::from_iter(coins.map(|it| (it.coin, it.confirmed))))
    };
    line.providers = vec![Provider::hiding(), Provider::hiding(), failing()];
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    assert_eq!(listed(&mut trader), (unspent_at, vec![(COIN.into(), true), (Units(5_000), false)]));
    line.providers[2] = Provider::honest();
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 5);
    assert_eq!(listed(&mut trader), (world.shown().block(), vec![(Units(5_000), true)]));
}

/// An honest provider whose ledger stands at this height, and whose index therefore does.
fn frozen(height: u32) -> Provider {
    let provider = Provider::new(move |world, query| match query.clone() {
        Query::Lookup(mut lookup) if lookup.first <= height => {
            lookup.last = lookup.last.min(height);
            world.answer(&Query::Lookup(lookup))
        }
        Query::Proofs { height: its, .. } if its <= height => world.answer(query),
        _ => None,
    });
    Provider { stuck_at: Some(height), ..provider }
}

#[test]
fn a_provider_that_is_far_behind_is_searched_for_the_blocks_that_the_others_have_pruned() {
    for at_first in [frozen(50), failing(), Provider::pruned(40)] {
        let (world, mut trader) = missed(false, 100);
        let behind = Provider { stuck_at: Some(50), ..at_first };
        let mut line = Line::to([Provider::pruned(30), Provider::pruned(30), behind]);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 50);
        line.providers[2] = frozen(50);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 70);
        assert!(is_current(&world, &mut trader));
    }
}

#[test]
fn a_provider_that_has_only_some_of_the_pruned_blocks_starts_no_rescan() {
    let (mut world, trader, _) = market();
    world.mine(100);
    let mut trader = trader.restored_unsynced(&world, 0);
    let mut line = Line::to([Provider::pruned(30), Provider::pruned(30), frozen(20)]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    for _ in 0..300 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND, |wallet| {
            assert_eq!(wallet.info().rescanning_from, None);
        });
    }
    let unknown = trader.balance(&world).coin.unknown;
    assert!(unknown.is_some());
    assert_eq!(trader.wallet.outputs(&world.shown()).unwrap().incomplete, unknown);
}

/// Has the history fall to the fork, as it does once most providers have hidden a token transaction.
fn fall_to_the_fork(world: &World, trader: &mut Trader, fork: u32) {
    let mut line = Line::to([failing(), Provider::hiding(), Provider::hiding()]);
    pass(&mut line, world, trader, &[0, 1, 2], 30);
    assert_eq!(trader.wallet.history(None, 1, false).block.unwrap().height, fork);
}

#[test]
fn a_history_at_a_fork_calls_no_offer_open_that_is_sold_or_yet_to_be_opened() {
    for is_sold in [true, false] {
        let (mut world, mut seller, mut buyer) = market();
        world.mine(20);
        let (id, offer) = seller.list(&mut world, 400, 50_000);
        let (mut fork, mut last) = (world.height() - 1, offer.outpoint.txid);
        if is_sold {
            buyer.sync(&mut world);
            (fork, last) = (fork + 1, buyer.place(&mut world, Action::Take(offer)).txid.unwrap());
        }
        world.mine(fork + 16 - world.height());
        seller.sync(&mut world);
        world.reorganise(16, vec![world.transaction(last).unwrap().clone()]);
        seller.skip(&world);
        fall_to_the_fork(&world, &mut seller, fork);
        seller.save();
        for copy in [&seller, &seller.backed_up(&world)] {
            assert!(!copy.wallet.activity(id).unwrap().offer.unwrap().open, "{is_sold}");
        }
        seller.audit(&mut world);
        assert_eq!(seller.wallet.activity(id).unwrap().offer.unwrap().open, !is_sold);
    }
}

#[test]
fn a_history_at_a_fork_gives_no_item_the_outcome_of_either_chain() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(20);
    trader.sync(&mut world);
    let (fork, mut copy) = (world.height(), trader.copied(&world));
    // The old chain mines the payment and a rival of the transfer, and the new one does the opposite.
    let transfer = trader.place(&mut world, send(&to.token_address, 70));
    let rival = copy.order(&mut world, send(&to.token_address, 80)).unwrap();
    let paid = trader.place(&mut world, send(&to.coin_address, 9_000));
    let cancellation = trader.place(&mut world, Action::Cancel(paid.id));
    let mined = |world: &World, items: [&Activity; 2]| {
        let sent = |txid| world.offered.iter().find(|it| Some(it.compute_txid()) == txid);
        items.map(|it| sent(it.txid).unwrap().clone()).to_vec()
    };
    world.mine_only(mined(&world, [&rival, &paid]));
    world.base.forget_pending();
    world.mine(15);
    trader.sync(&mut world);
    assert_eq!(
        [transfer.id, paid.id].map(|id| trader.state(id)),
        [State::Conflicted, State::Final]
    );
    world.reorganise(16, mined(&world, [&transfer, &cancellation]));
    world.pay(&trader.wallet.receive(false).token_script, 546, 5);
    world.mine(1);
    trader.skip(&world);
    trader.wallet.follow(&world.shown());
    trader.search_to(&world, HONEST, true, fork + 1);
    fall_to_the_fork(&world, &mut trader, fork);
    for before in [transfer, paid] {
        let item = trader.wallet.activity(before.id).unwrap();
        assert_eq!((item.state, item.txid), (State::Reorged, before.txid));
    }
}
