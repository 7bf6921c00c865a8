//! An offer's output holds the fee of its cancellation.

use kestrel_wallet::api::{Outcome, Preview, State, Units};
use kestrel_wallet::{Action, Error, Order, Origin, Signer, Wallet};

use crate::cheat::Cheat;
use crate::orders::preview;
use crate::replacing::at;
use crate::steps::{
    assert_all_free, dear_cancel, deposit, fork, shaky_deposit, stranger, tend, wait,
};
use crate::trader::{Trader, market, sell};
use crate::world::World;

fn spend_all_coin(world: &mut World, trader: &mut Trader) {
    trader.place(world, Action::Send { to: stranger(1).0, amount: None });
    wait(world, trader, 1);
}

#[test]
fn a_seller_with_no_coin_can_cancel_at_three_times_the_estimate() {
    for (estimate, rate, reserve) in
        [(1_000, 10.0, 2_230), (20_000, 60.0, 11_730), (90_000, 100.0, 19_330)]
    {
        let (mut world, mut seller, _) = market();
        seller.wallet.estimated([9; 32], estimate);
        let (id, offer) = seller.list(&mut world, 400, 50_000);
        spend_all_coin(&mut world, &mut seller);
        for trader in [&mut seller.restored(&mut world, 0), &mut seller] {
            let held = trader.balance(&world);
            let lines = [held.coin.spendable, held.offer_reserves, held.coin.with_tokens];
            assert_eq!(lines, [0, reserve, reserve + 2 * 330].map(Units));
        }
        let cancelled = seller.place(&mut world, at(rate, Action::Cancel(id)));
        assert_eq!(world.inputs(cancelled.txid.unwrap()), [offer.outpoint]);
        wait(&mut world, &mut seller, 1);
        for trader in [&mut seller.restored(&mut world, 0), &mut seller] {
            let item = trader.wallet.activity(id).unwrap();
            assert_eq!((item.state, item.fee), (State::Cancelled, cancelled.fee));
            assert_eq!(trader.balance(&world).offer_reserves, Units(0));
            assert_all_free(&mut world, trader);
        }
    }
}

#[test]
fn a_sale_returns_the_reserve_and_no_history_counts_that_as_price() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    let before = seller.balance(&world);
    let bought = buyer.place(&mut world, Action::Take(offer));
    assert_eq!(bought.coin, Some(Units(-50_000)));
    wait(&mut world, &mut seller, 1);
    for trader in [&mut seller.restored(&mut world, 0), &mut seller] {
        assert_eq!(trader.wallet.activity(id).unwrap().coin, Some(Units(50_000)));
        let freed = trader.balance(&world).coin.spendable.0 - before.coin.spendable.0;
        assert_eq!(freed, 50_000 + 330 + before.offer_reserves.0);
    }
}

#[test]
fn the_whole_reserve_is_paid_if_fees_have_outgrown_it_and_there_is_no_coin() {
    let (mut world, mut seller, _) = market();
    let (id, _) = seller.list(&mut world, 400, 50_000);
    spend_all_coin(&mut world, &mut seller);
    seller.wallet.estimated([9; 32], 80_000);
    let named = preview(&mut seller, &world, dear_cancel(id));
    assert!(matches!(named, Err(Error::InsufficientCoin { .. })), "{named:?}");
    let shown = preview(&mut seller, &world, Action::Cancel(id)).unwrap();
    assert_eq!((shown.fee, shown.fee_rate), (Units(1_900), 10.0));
    assert!(shown.advice.warnings[0].contains("may be slow"));
    seller.place(&mut world, Action::Cancel(id));
    wait(&mut world, &mut seller, 1);
    assert_eq!(seller.state(id), State::Cancelled);
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn a_locked_wallet_ends_an_offer_though_a_fork_has_taken_all_the_coin_that_it_had() {
    for (is_cheap_first, is_raised) in [(true, false), (true, true), (false, false)] {
        let (mut world, _, other) = market();
        let mut seller = Trader::lockable(&mut world, 3);
        let (id, _) = seller.list(&mut world, 400, 50_000);
        spend_all_coin(&mut world, &mut seller);
        let script = seller.wallet.receive(true).coin_script;
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
        wait(&mut world, &mut seller, 1);
        let order = if is_cheap_first { Action::Cancel(id).into() } else { dear_cancel(id) };
        seller.place(&mut world, order);
        if is_raised {
            seller.place(&mut world, at(50.0, Action::Bump(id)));
        }
        seller.restart(&world);
        fork(&mut world, &mut seller, 1, vec![rival]);
        (0..2).for_each(|_| tend(&mut world, &mut seller));
        let outcome = (seller.wallet.info().locked, seller.state(id));
        assert_eq!(outcome, (true, State::Cancelled), "{is_cheap_first} {is_raised}");
    }
}

#[test]
fn a_cancellation_from_the_reserve_is_placed_on_the_terms_of_its_preview() {
    for (is_mined, spare) in [(false, 500), (false, 7_000), (true, 500), (true, 7_000)] {
        let (mut world, mut seller, _) = market();
        spend_all_coin(&mut world, &mut seller);
        deposit(&mut world, &mut seller, 3_000 + spare);
        let id = seller.place(&mut world, sell(400, 50_000)).id;
        wait(&mut world, &mut seller, is_mined.into());
        seller.wallet.estimated([9; 32], 80_000);
        let shown = preview(&mut seller, &world, Action::Cancel(id)).unwrap();
        assert!(shown.advice.warnings[0].contains("may be slow"));
        let order = Order { agreed: shown.agreed, ..at(shown.fee_rate, Action::Cancel(id)) };
        seller.place(&mut world, order);
        wait(&mut world, &mut seller, 1);
        assert_eq!(seller.state(id), State::Cancelled);
    }
}

#[test]
fn a_restored_wallet_that_has_locked_ends_an_offer_whose_cancellation_a_fork_has_undone() {
    for is_from_words in [false, true] {
        let (mut world, _, other) = market();
        let mut seller = Trader::lockable(&mut world, 3);
        let (id, _) = seller.list(&mut world, 400, 50_000);
        let script = seller.wallet.receive(true).coin_script;
        let mut copy = seller.backed_up(&world);
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
        wait(&mut world, &mut seller, 1);
        seller.place(&mut world, dear_cancel(id));
        wait(&mut world, &mut seller, 1);
        if is_from_words {
            let (vault, signer) =
                (seller.wallet.vault().unwrap().clone(), Signer::new(&seller.seed(), 1));
            copy = seller.restored_unsynced(&world, 0);
            copy.wallet = Wallet::create(world.network, vault, signer, Origin::Restored);
        }
        copy.unlock();
        tend(&mut world, &mut copy);
        copy.restart(&world);
        fork(&mut world, &mut copy, 3, vec![rival]);
        (0..2).for_each(|_| tend(&mut world, &mut copy));
        assert_eq!((copy.wallet.info().locked, copy.state(id)), (true, State::Cancelled));
        assert_all_free(&mut world, &mut copy);
    }
}

/// Loses the cancellation of an offer, and renews it once the usual rate has risen to 100. Gives the
/// first one's preview, and the second one's fee.
fn renew_in_a_spike(price: u64) -> (Preview, i128) {
    let (mut world, mut seller, other) = market();
    let (id, _) = seller.list(&mut world, 400, price);
    let fee = |seller: &Trader| seller.wallet.activity(id).unwrap().fee.unwrap().0;
    let (opening, script) = (fee(&seller), seller.wallet.receive(true).coin_script);
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
    wait(&mut world, &mut seller, 1);
    let order = Order { dry_run: true, ..dear_cancel(id) };
    let Ok(Outcome::Preview(shown)) = seller.wallet.place(&world.shown(), 0, &order) else {
        panic!()
    };
    seller.place(&mut world, dear_cancel(id));
    wait(&mut world, &mut seller, 1);
    fork(&mut world, &mut seller, 2, vec![rival]);
    (7..=9).for_each(|provider| seller.wallet.estimated([provider; 32], 100_000));
    assert_eq!(seller.wallet.reconcile(&world.shown()), Ok(vec![(id, Ok(()))]));
    wait(&mut world, &mut seller, 1);
    assert_eq!(seller.state(id), State::Cancelled);
    (shown, fee(&seller) - opening)
}

const FEE_IN_A_SPIKE: i128 = 23_700;

#[test]
fn a_lost_cancellation_is_renewed_at_the_usual_rate_up_to_the_bound_in_its_preview() {
    for (price, bound) in [(30_000, "0.0003"), (5_000_000, "0.05")] {
        let (shown, paid) = renew_in_a_spike(price);
        assert_eq!(paid, FEE_IN_A_SPIKE);
        assert!(shown.advice.warnings[0].contains(&format!("reserve or {bound}")), "{shown:?}");
    }
}

/// A limit. Providers supply the rate, so it can't move the bound.
#[test]
fn the_lost_cancellation_of_a_cheap_offer_pays_its_bound_although_the_usual_rate_is_more() {
    let (shown, paid) = renew_in_a_spike(5_000);
    let bound = 2 * shown.fee.0;
    assert!(bound < FEE_IN_A_SPIKE && (bound * 99 / 100..=bound).contains(&paid), "{paid} {bound}");
}

#[test]
fn a_renewed_cancellation_leaves_a_payment_on_a_refused_opening_alone() {
    let (mut world, mut seller, mut other) = market();
    let id = seller.place(&mut world, crate::trader::sell(100, 1_000_000)).id;
    let opening = world.sent.last().unwrap().compute_txid();
    let to = other.wallet.receive(false).token_address;
    let payment = seller.place(&mut world, crate::trader::send(&to, 20));
    seller.place(&mut world, dear_cancel(id));
    world.base.forget_pending();
    for txid in [opening, payment.txid.unwrap()] {
        seller.wallet.submitted(txid, Some("min relay fee not met"));
    }
    assert_eq!(seller.wallet.lost_cancellations(), [id]);
    assert_eq!(seller.wallet.reconcile(&world.shown()), Ok(vec![(id, Ok(()))]));
    assert_eq!(seller.wallet.lost_cancellations(), [0; 0]);
    wait(&mut world, &mut seller, 3);
    assert_eq!([id, payment.id].map(|it| seller.state(it)), [State::Cancelled, State::Confirmed]);
}

#[test]
fn no_two_lots_cancellations_share_a_key_whether_they_are_sent_or_kept_back() {
    let (mut world, mut seller, _) = market();
    let offers = [(); 3].map(|()| seller.list(&mut world, 100, 9_000).0);
    let sent = offers.map(|id| {
        let cancellation = seller.place(&mut world, Action::Cancel(id));
        crate::steps::signed(&world, &cancellation)
    });
    let spares = seller.wallet.open_endings();
    assert_eq!(spares.len(), 3);
    let mut lots = std::collections::BTreeMap::new();
    for tx in sent.iter().chain(spares.iter().map(|spare| spare.transaction())) {
        let lot = tx.input[0].previous_output;
        for output in tx.output.iter().filter(|output| output.script_pubkey.is_p2tr()) {
            assert_eq!(*lots.entry(&output.script_pubkey).or_insert(lot), lot);
        }
    }
}

#[test]
fn a_pinned_offer_tells_the_rate_that_cancels_it_and_pays_that_only_if_it_is_named() {
    for (pin, has_rate) in [(270_700, true), (700_000, true), (900_000, false)] {
        let (mut world, mut seller, _) = market();
        let (id, _) = seller.list(&mut world, 400, 800_000);
        let txid = seller.place(&mut world, at(100.0, Action::Cancel(id))).txid.unwrap();
        let coins = pin as f64 / 1e8;
        let error = format!("insufficient fee, less fees than conflicting txs; 0.0002 < {coins}");
        seller.wallet.submitted(txid, Some(error.as_str()));
        assert_eq!(seller.wallet.reconcile(&world.shown()), Ok(Vec::new()));
        let refusal = seller.wallet.activity(id).unwrap().refusal.unwrap();
        assert_eq!(refusal.fee_to_beat, Some(Units(pin)));
        assert_eq!(refusal.fee_rate_needed.is_some(), has_rate);
        let mut fee = |order: Order| preview(&mut seller, &world, order).unwrap().fee.0;
        assert!(fee(Action::Cancel(id).into()) < 50_000);
        for action in [Action::Cancel(id), Action::Bump(id)] {
            let paid = fee(at(refusal.fee_rate_needed.unwrap_or(2_000.0), action));
            assert_eq!((pin + 200..pin + pin / 50).contains(&paid), has_rate, "{paid} for {pin}");
        }
    }
}
