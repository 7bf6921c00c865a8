//! A wallet that has run on a false release, which is then revoked and corrected above its payments.

use std::collections::BTreeSet;

use kestrel_ledger::{Delta, Tokens};
use kestrel_wallet::{Ledger, Mandate, Releases, Side, Terms, Ties};

use crate::quotes::swap;
use crate::steps::{deposit, wait};
use crate::trader::{TOKENS, Trader, market, send};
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
        }
    }
}

#[test]
fn a_transfer_that_was_signed_on_a_revoked_release_vouches_for_no_amount() {
    for (trusted, received) in [(FALSE, None), (CORRECTED, Some(500))] {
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
        assert_eq!(item.tokens.map(|it| it.0), received);
    }
}

#[test]
fn a_limit_order_keeps_its_rest_and_its_bound_when_its_amounts_go() {
    revoke_under_limit_order(false);
}

#[test]
fn a_limit_order_counts_what_it_has_bought_and_spent_when_its_amounts_go() {
    revoke_under_limit_order(true);
}

fn revoke_under_limit_order(spends: bool) {
    let (mut world, mut maker, mut taker) = market();
    spends.then(|| deposit(&mut world, &mut maker, 100_000));
    let terms = Terms { side: Side::Buy, tokens: Tokens(500), price: 500_000 };
    let (fee_rate, max_fee, lots, allow_crossing) = Default::default();
    let mandate = Mandate { terms, fee_rate, max_fee, lots, ends: Some(60), allow_crossing };
    let mut ties = Ties::default();
    maker.wallet.place_rest(&world.shown(), (0, &mut ties), &mandate, terms.tokens).unwrap();
    let quote = maker.wallet.quote_items()[0];
    swap(&mut world, &mut maker, &mut taker, quote, 100);
    if spends {
        wait(&mut world, &mut maker, 1);
        maker.place(&mut world, send(&taker.wallet.receive(false).token_address, TOKENS + 100));
    }
    wait(&mut world, &mut maker, 7);
    start(&mut maker, &world, &[CORRECTED], &[FALSE]);
    maker.sync(&mut world);
    let order = maker.wallet.activity(ties.order.unwrap()).unwrap().order.unwrap();
    assert_eq!((order.traded.0, order.resting.0, order.unplaced.0), (100, 400, 0));
    assert_eq!(maker.wallet.working_orders().len(), 1);
}
