//! A wallet that has run on a false release, which is then revoked and corrected above its payments.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use kestrel_ledger::{Delta, Tokens, View};
use kestrel_wallet::{Action, Ledger, Mandate, Releases, Side, Terms, Ties};

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::quotes::swap;
use crate::steps::{deposit, fork, wait};
use crate::trader::{TOKENS, Trader, likely_tokens, market, sell, send};
use crate::world::World;

const FALSE: [u8; 32] = [1; 32];
const CORRECTED: [u8; 32] = [2; 32];

fn start(trader: &mut Trader, world: &World, trusted: &[[u8; 32]], withdrawn: &[[u8; 32]]) {
    let [trusted, withdrawn] = [trusted, withdrawn].map(|pins| BTreeSet::from_iter(pins.to_vec()));
    trader.save();
    trader.restart(world);
    trader.wallet.note_releases(&Releases { trusted, withdrawn });
}

/// Pays the trader 500 tokens, of which the false ledger makes what `falsify` does.
fn misread_payment(world: &mut World, trader: &mut Trader, falsify: fn(&mut Delta)) {
    world.pay(&trader.wallet.receive(true).token_script, 1_000, 500);
    world.mine(1);
    let shown = world.shown();
    let mut delta = shown.at.delta.clone();
    falsify(&mut delta);
    trader.wallet.observe(shown.block(), &shown.at.bundle, &delta);
    trader.wallet.follow(&shown);
    world.mine(10);
    trader.skip(world);
}

#[test]
fn amounts_that_a_revoked_release_gave_go_with_it() {
    let void: fn(&mut Delta) = |delta| *delta = Delta::default();
    let inflate: fn(&mut Delta) =
        |delta| delta.created.iter_mut().for_each(|(_, entry)| entry.amount = Tokens(900));
    for (falsify, names_its_release) in [(void, true), (inflate, true), (void, false)] {
        let (mut world, mut trader, _) = market();
        trader.sync(&mut world);
        if names_its_release {
            start(&mut trader, &world, &[FALSE], &[]);
        }
        misread_payment(&mut world, &mut trader, falsify);
        for _ in 0..2 {
            start(&mut trader, &world, &[CORRECTED], &[FALSE]);
            trader.sync(&mut world);
            let tokens = Vec::from_iter(trader.items().iter().map(|it| it.tokens.unwrap().0));
            assert_eq!((tokens[0], tokens.iter().sum()), (500, 1_500));
            trader.wallet.csv().unwrap();
            let news = trader.wallet.news(None, 0).notices;
            assert!(news[0].text.starts_with("Received 500 KST"), "{news:?}");
        }
    }
}

#[test]
fn a_transfer_that_was_signed_on_a_revoked_release_vouches_for_no_amount() {
    for (trusted, received) in [(FALSE, [None, Some(500)]), (CORRECTED, [Some(500), None])] {
        let mut world = World::new();
        let [mut trader, mut payee] = [1, 2].map(|number| Trader::new(&mut world, number));
        start(&mut trader, &world, &[trusted], &[]);
        let own = trader.wallet.receive(false);
        world.pay(&own.coin_script, 100_000, 0);
        let receipt = world.pay(&own.token_script, 1_000, 500).txid;
        world.mine(1);
        trader.sync(&mut world);
        let to = payee.wallet.receive(false).token_address;
        trader.place(&mut world, crate::trader::send(&to, 500));
        world.mine(10);
        trader.sync(&mut world);

        start(&mut trader, &world, &[CORRECTED], &[FALSE]);
        trader.sync(&mut world);
        let item = trader.items().into_iter().find(|it| it.txid == Some(receipt)).unwrap();
        assert_eq!([item.tokens, item.claimed_tokens].map(|it| Some(it?.0)), received);
    }
}

#[test]
fn amounts_that_the_last_release_saved_anew_after_a_revocation_are_only_claims() {
    let mut world = World::new();
    let mut trader = Trader::new(&mut world, 1);
    let receipt = world.pay(&trader.wallet.receive(false).token_script, 1_000, 500);
    deposit(&mut world, &mut trader, 100_000);
    let to = Trader::new(&mut world, 2).wallet.receive(false).token_address;
    trader.place(&mut world, send(&to, 500));
    wait(&mut world, &mut trader, 10);
    start(&mut trader, &world, &[CORRECTED], &[FALSE]);
    trader.sync(&mut world);
    // That release believed whatever the new ledger did not contradict.
    let moved = (Vec::<()>::new(), vec![(receipt.vout, Tokens(500))], false);
    trader.append_record(&(4u8, receipt.txid, moved));
    start(&mut trader, &world, &[CORRECTED], &[FALSE]);
    trader.sync(&mut world);
    let item = trader.items().into_iter().find(|it| it.txid == Some(receipt.txid)).unwrap();
    assert_eq!([item.tokens, item.claimed_tokens].map(|it| Some(it?.0)), [None, Some(500)]);
}

#[test]
fn a_replay_proves_again_what_a_revocation_had_made_a_claim() {
    let mut world = World::new();
    let mut trader = Trader::funded(&mut world, 1);
    let (block, early) = (world.shown().block(), world.shown().at);
    let (bundle, delta) = (early.bundle.clone(), early.delta.clone());
    let to = Trader::new(&mut world, 2).wallet.receive(false).token_address;
    trader.place(&mut world, send(&to, TOKENS));
    wait(&mut world, &mut trader, 10);
    let is_proved =
        |trader: &Trader| trader.items().iter().any(|it| it.tokens == Some(TOKENS.into()));
    start(&mut trader, &world, &[CORRECTED], &[FALSE]);
    trader.sync(&mut world);
    assert!(!is_proved(&trader));
    trader.wallet.observe(block, &bundle, &delta);
    start(&mut trader, &world, &[CORRECTED], &[FALSE]);
    trader.sync(&mut world);
    assert!(is_proved(&trader));
}

#[test]
fn a_limit_order_keeps_its_rest_and_its_bound_when_its_amounts_go() {
    revoke_under_limit_order(false);
}

#[test]
fn a_limit_order_counts_what_it_has_bought_and_spent_when_its_amounts_go() {
    revoke_under_limit_order(true);
}

/// Places a limit order for 500 tokens at time 0, has 100 of them sold to it, and gives its id.
pub fn partly_filled_bid(world: &mut World, maker: &mut Trader, taker: &mut Trader) -> u64 {
    let terms = Terms { side: Side::Buy, tokens: Tokens(500), price: 500_000 };
    let (fee_rate, max_fee, lots, allow_crossing) = Default::default();
    let mandate = Mandate { terms, fee_rate, max_fee, lots, ends: Some(60), allow_crossing };
    let mut ties = Ties::default();
    maker.wallet.place_rest(&world.shown(), (0, &mut ties), &mandate, terms.tokens).unwrap();
    let quote = maker.wallet.quote_items()[0];
    swap(world, maker, taker, quote, 100);
    ties.order.unwrap()
}

fn revoke_under_limit_order(spends: bool) {
    let (mut world, mut maker, mut taker) = market();
    spends.then(|| deposit(&mut world, &mut maker, 100_000));
    let id = partly_filled_bid(&mut world, &mut maker, &mut taker);
    if spends {
        wait(&mut world, &mut maker, 1);
        maker.place(&mut world, send(&taker.wallet.receive(false).token_address, TOKENS + 100));
    }
    wait(&mut world, &mut maker, 7);
    misread_payment(&mut world, &mut maker, |delta| *delta = Delta::default());
    start(&mut maker, &world, &[CORRECTED], &[FALSE]);
    maker.sync(&mut world);
    let order = maker.wallet.activity(id).unwrap().order.unwrap();
    assert_eq!((order.traded.0, order.resting.0, order.unplaced.0), (100, 400, 0));
    assert_eq!(maker.wallet.working_orders().len(), 1);
}

fn amounts(trader: &Trader) -> Vec<Option<i128>> {
    trader.items().iter().map(|item| likely_tokens(item).map(|it| it.0)).collect()
}

/// Gives the history's amounts, proved or claimed, before and after a revocation. The trader has paid twice, bought, and then
/// paid all but `kept`. Without a `release`, the file is as 0.5.0 left it.
fn revoke_after_trades(release: Option<[u8; 32]>, kept: u64) -> [Vec<Option<i128>>; 2] {
    let (mut world, mut seller, _) = market();
    let mut trader = Trader::new(&mut world, 3);
    release.into_iter().for_each(|pin| start(&mut trader, &world, &[pin], &[]));
    trader.sync(&mut world);
    world.pay(&trader.wallet.receive(false).token_script, 546, 1_000);
    deposit(&mut world, &mut trader, 500_000);
    let to = seller.wallet.receive(false).token_address;
    seller.sync(&mut world);
    seller.place(&mut world, sell(100, 9_000));
    wait(&mut world, &mut seller, 1);
    let take = Action::Take(seller.wallet.open_offers().remove(0));
    for action in [send(&to, 10), send(&to, 20), take, send(&to, 1_070 - kept)] {
        wait(&mut world, &mut trader, 1);
        trader.place(&mut world, action);
    }
    wait(&mut world, &mut trader, 10);
    let before = amounts(&trader);
    for _ in 0..2 {
        start(&mut trader, &world, &[CORRECTED], &[FALSE]);
        trader.sync(&mut world);
    }
    [before, amounts(&trader)]
}

#[test]
fn a_revocation_leaves_proved_the_payments_from_which_the_wallets_tokens_descend() {
    let (mut world, _, mut payee) = market();
    let mut trader = Trader::new(&mut world, 3);
    start(&mut trader, &world, &[FALSE], &[]);
    trader.sync(&mut world);
    let mut trader = trader.with_funds(&mut world);
    for amount in [10, 20, 950] {
        trader.place(&mut world, send(&payee.wallet.receive(false).token_address, amount));
        wait(&mut world, &mut trader, 7);
    }
    start(&mut trader, &world, &[CORRECTED], &[FALSE]);
    trader.sync(&mut world);
    let proved = trader.items().into_iter().filter_map(|it| Some(it.tokens?.0));
    assert_eq!(Vec::from_iter(proved.filter(|&it| it != 0)), [-950, -20, -10, 1_000]);
}

/// After a swap they are only claims, since nothing bounds what the swap left on the wallet's change.
#[test]
fn a_revocation_erases_no_amounts_that_the_new_ledger_bears_out() {
    for (release, kept) in [(None, 20), (None, 0), (Some(FALSE), 20)] {
        let [before, after] = revoke_after_trades(release, kept);
        assert!(before.iter().all(Option::is_some));
        assert_eq!(after, before, "{release:?}, {kept}");
    }
}

#[test]
fn nor_those_of_tokens_that_are_gone_if_the_release_was_pinned_and_never_used() {
    let [before, after] = revoke_after_trades(Some(FALSE), 0);
    assert_eq!(after, before);
}

#[test]
fn orders_that_a_fork_unmines_after_a_revocation_count_as_they_were_signed() {
    for is_contradicted in [false, true] {
        let (mut world, mut trader, mut payee) = market();
        if is_contradicted {
            misread_payment(&mut world, &mut trader, |delta| *delta = Delta::default());
            trader.sync(&mut world);
        }
        trader.place(&mut world, send(&payee.wallet.receive(false).token_address, 10));
        let offer = trader.place(&mut world, sell(50, 9_000)).id;
        wait(&mut world, &mut trader, 2);
        start(&mut trader, &world, &[CORRECTED], &[FALSE]);
        trader.sync(&mut world);
        fork(&mut world, &mut trader, 2, Vec::new());
        for _ in 0..2 {
            let tokens = trader.balance(&world).tokens;
            assert_eq!((tokens.pending.0, tokens.offered.0), (-10, 50), "{is_contradicted}");
            start(&mut trader, &world, &[CORRECTED], &[FALSE]);
            trader.sync(&mut world);
        }
        trader.place(&mut world, Action::Cancel(offer));
        wait(&mut world, &mut trader, 2);
        assert_eq!(amounts(&trader)[..2], [Some(-50), Some(-10)]);
    }
}

/// What an upgraded wallet says of 300 tokens that only a false ledger gave it, after the revocation.
fn phantom_receipt(is_passed_on: bool) -> Option<i128> {
    let (mut world, mut trader, mut other) = market();
    let mut entry = world.shown().entry(&Cheat::new(&trader).tokens(&world)).unwrap();
    entry.amount = Tokens(300);
    let steps = [
        (Cheat::new(&other), entry.owner.script().into()),
        (Cheat::new(&trader), other.wallet.receive(false).token_script),
    ];
    let mut phantom: Option<OutPoint> = None;
    for (payer, to) in &steps[..1 + usize::from(is_passed_on)] {
        let coin = payer.coin(&world);
        let change = output(900_000, &prevout(&world, coin).script_pubkey);
        let outputs = vec![output(546, to), payload(&[(0, 300)], 2), change];
        let void =
            payer.sign(&world, build(&Vec::from_iter(phantom.into_iter().chain([coin])), outputs));
        let mut delta = Delta::default();
        let rows = if phantom.is_some() { &mut delta.spent } else { &mut delta.created };
        rows.push((*phantom.get_or_insert(OutPoint::new(void.compute_txid(), 0)), entry));
        world.note_sent(void.clone());
        world.mine_only(vec![void]);
        let shown = world.shown();
        trader.wallet.observe(shown.block(), &shown.at.bundle, &delta);
        trader.wallet.follow(&shown);
    }
    let received = |trader: &Trader| {
        let item = trader.items().into_iter().find(|it| it.txid == phantom.map(|it| it.txid));
        item.unwrap().tokens.map(|it| it.0)
    };
    world.mine(10);
    trader.skip(&world);
    assert_eq!(received(&trader), Some(300));
    start(&mut trader, &world, &[CORRECTED], &[FALSE]);
    trader.sync(&mut world);
    received(&trader)
}

#[test]
fn tokens_that_only_a_false_release_gave_leave_an_upgraded_history() {
    assert_eq!(phantom_receipt(false), Some(0));
}

#[test]
fn so_do_such_tokens_that_were_all_passed_on() {
    assert_eq!(phantom_receipt(true), None);
}
