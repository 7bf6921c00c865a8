//! A total claims no more than was searched, whichever providers are slow, failing or away.

use kestrel_wallet::api::{Outputs, TaxPeriod, Units};
use kestrel_wallet::query::Answer;
use kestrel_wallet::{Action, Archive, Ledger, Origin, backup};

use super::{SECOND, failing, is_current, missed, pass};
use crate::providers::{Line, Provider};
use crate::trader::{COIN, Trader, market, send};
use crate::truth::Truth;
use crate::world::World;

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
            let whole = trader.wallet.history(None, 1, false).incomplete_from.unwrap() - 1;
            let cut = format!(",,cut,,,,incomplete,,{whole},,,,,,,,,,,\n");
            assert!(trader.wallet.csv().ok().is_none_or(|it| it.ends_with(&cut)));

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
    let (world, mut trader) = missed(false, 20);
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]).monitored();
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

#[test]
fn a_wallet_finds_a_deposit_that_a_deep_fork_mines_below_its_birth_before_its_first_sync() {
    for depth in [7, 20] {
        let mut world = World::new();
        world.mine(30);
        let mut made = Trader::with(&world, 3, Origin::New { height: world.height() });
        made.wallet.made_on(&world.shown());
        let paid = world.pay(&made.wallet.receive(false).coin_script, 5_000, 0);
        made.save();
        let deposit = world.transaction(paid.txid).unwrap().clone();
        world.reorganise(depth, vec![deposit]);
        made.restart(&world);
        made.skip(&world);
        assert_eq!(made.audit(&mut world).1 + 546, 5_000);
    }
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
    trader.writes = backup::decode(include_str!("../../fixtures/7457b59/skipped.backup")).unwrap();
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
fn a_withdrawn_estimate_and_that_of_a_dead_provider_leave_the_median() {
    let dear = || Provider { fee_rate: Some(50_000), ..Provider::honest() };
    for (later, heard) in [(None, &[0][..]), (Some(50_000), &[])] {
        let (mut world, mut trader, _) = market();
        let mut line = Line::to([dear()]);
        pass(&mut line, &world, &mut trader, &[0], 2);
        assert_eq!(trader.wallet.info().fee_rate, 50.0);
        line.providers[0].fee_rate = later;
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
fn a_provider_that_is_a_block_late_is_not_visited() {
    let (mut world, mut trader, _) = market();
    let late = Provider { stuck_at: None, ..Provider::frozen(&world, world.height()) };
    let mut line = Line::to([Provider::honest(), late]);
    pass(&mut line, &world, &mut trader, &[0, 1], 2);
    world.mine(1);
    pass(&mut line, &world, &mut trader, &[0, 1], 5);
    assert_eq!(line.providers[1].asked, []);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn liars_hide_nothing_while_the_honest_provider_lacks_the_block_and_it_is_not_visited() {
    let (world, mut trader) = missed(false, 1);
    let late = Provider { stuck_at: None, ..Provider::frozen(&world, world.height() - 1) };
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), late]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 20);
    assert!(line.providers[2].asked.is_empty() && !is_current(&world, &mut trader));
    line.providers[2] = Provider::honest();
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 1);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn no_figure_is_wrong_while_most_providers_are_unheard() {
    let (mut world, mut trader, _) = market();
    let mut line = Line::to([Provider::honest(), Provider::honest(), Provider::honest()]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 2);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    trader.skip(&world);
    let mut line = Line::to([Provider::hiding(), failing(), failing()]);
    pass(&mut line, &world, &mut trader, &[0], 60);
    let (coin, tip) = (trader.balance(&world).coin, world.shown().block());
    assert_eq!(coin.found_at, Some(tip));
    assert!(coin.block.height < tip.height && trader.wallet.awaited_providers().len() == 2);
    let history = trader.wallet.history(None, 1, false);
    assert_eq!(history.incomplete_from, Some(coin.block.height + 1));
    assert_eq!(line.whole_blocks(), 0);

    let cut = format!(",,cut,,,,incomplete,,{},,,,,,,,,,,\n", coin.block.height);
    assert!(trader.wallet.csv().unwrap().ends_with(&cut));
    let tax = |to| TaxPeriod { to, ..TaxPeriod::default() }.csv(&trader.wallet, &world.shown());
    let refusal = tax(None).unwrap_err().to_string();
    tax(Some(refusal.split_once("--to ").unwrap().1[..10].into())).unwrap();
    let gauges = trader.wallet.gauges(&world.shown()).unwrap();
    let gauge = |name| gauges.iter().find(|it| it.0 == name).unwrap().2;
    assert_eq!((gauge("coin"), gauge("search_lag_blocks")), (coin.total.unwrap().0 as f64, 1.0));
    assert_eq!(gauge("incomplete"), 1.0);
}

#[test]
fn no_total_is_wrong_while_the_only_honest_provider_is_unheard() {
    let (world, mut trader) = missed(false, 20);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), failing()]);
    for _ in 0..60 {
        line.providers[..2].iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND, |_| {});
    }
    let coin = trader.balance(&world).coin;
    let held = Truth::of(&world, &trader).holdings(coin.block.height).1;
    assert!(coin.total.is_none_or(|it| it == held));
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

#[test]
fn a_provider_that_is_reported_behind_is_awaited_for_its_own_blocks_and_no_others() {
    for others_lie in [true, false] {
        let other = if others_lie { Provider::hiding } else { Provider::honest };
        let (mut world, mut trader) = missed(false, 20);
        let behind = Provider::frozen(&world, world.height());
        let stuck_at = behind.stuck_at;
        world.mine(5);
        trader.observe(&world, &world.shown());
        let honest = Provider { delay: 8 * SECOND, is_reported: true, ..behind };
        let mut line = Line::to([other(), other(), honest]).monitored();
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 35);
        assert!(Some(trader.balance(&world).coin.block.height) >= stuck_at);
        // Those that were caught hiding the deposit vouch for no later block.
        assert_eq!(is_current(&world, &mut trader), !others_lie);
        assert!(!others_lie || trader.wallet.awaited_providers() == [[3; 32]]);
    }
}

#[test]
fn one_liar_does_not_set_the_fee_rate_where_the_others_have_no_estimate() {
    let (world, mut trader, _) = market();
    let liar = Provider { fee_rate: Some(2_000_000), ..Provider::honest() };
    let mut line = Line::to([liar, Provider::honest(), Provider::honest()]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 2);
    let mut advice = kestrel_wallet::api::Advice::default();
    trader.wallet.weigh_fee_rate(2.0, &mut advice);
    assert_eq!((trader.wallet.info().fee_rate, advice.underpays), (2.0, false));
}

#[test]
fn providers_that_have_said_nothing_yet_do_not_lower_the_fee_rate() {
    let (world, mut trader, _) = market();
    let heard = Provider { fee_rate: Some(50_000), ..Provider::honest() };
    let mut line = Line::to([heard, Provider::mute(), Provider::mute()]);
    pass(&mut line, &world, &mut trader, &[0], 2);
    assert_eq!(trader.wallet.info().fee_rate, 50.0);
}
