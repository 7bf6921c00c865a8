//! Restores from a height after some, but not all, of the outputs that a transaction spent.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::Activity;
use kestrel_wallet::{Action, Side, Terms};

use crate::quotes::fill;
use crate::trader::{Trader, market};
use crate::world::World;

/// The deposits, as base units and tokens. Each trade below needs several of them, and the last is
/// less than a swap's fee.
const DEPOSITS: [(u64, u64); 7] =
    [(9_000, 0), (546, 120), (7_000, 0), (330, 100), (1_400, 0), (546, 80), (800, 0)];

fn amounts(item: &Activity) -> [Option<i128>; 3] {
    [item.tokens, item.coin, item.fee].map(|amount| amount.map(|units| units.0))
}

fn states_no_wrong_amount(trade: impl Fn(&mut World, &mut Trader, &mut Trader)) {
    for first in 0..DEPOSITS.len() {
        let (mut world, mut other, _) = market();
        let mut lost = Trader::new(&mut world, 3);
        let born = world.base.tip().height();
        for &(coin, tokens) in DEPOSITS.iter().cycle().skip(first).take(DEPOSITS.len()) {
            let to = lost.wallet.receive(false);
            world.pay(if tokens > 0 { &to.token_script } else { &to.coin_script }, coin, tokens);
            world.mine(1);
            lost.sync(&mut world);
        }
        other.sync(&mut world);
        trade(&mut world, &mut lost, &mut other);
        world.mine(1);

        let whole = lost.restored(&mut world, 0);
        assert_eq!(lost.restored(&mut world, born).facts(), whole.facts(), "it is not too late");
        let truth = whole.items().remove(0);
        for from in born + 1..=truth.block.unwrap().height {
            let items = lost.restored(&mut world, from).items();
            let Some(item) = items.iter().find(|item| item.txid == truth.txid) else { continue };
            for (stated, right) in amounts(item).into_iter().zip(amounts(&truth)) {
                assert_eq!(stated.or(right), right, "deposit {first} first, from {from}: {item:?}");
            }
        }
    }
}

fn live_swap(side: Side, world: &mut World, maker: &mut Trader, taker: &mut Trader, tokens: u64) {
    let terms = Terms { side, tokens: Tokens(tokens), price: 16_500 };
    let quote = maker.wallet.quote(&world.shown(), 0, terms, Tokens(1), 60).unwrap();
    fill(world, maker, taker, quote, tokens);
}

#[test]
fn the_taking_of_an_offer() {
    states_no_wrong_amount(|world, lost, other| {
        let (_, offer) = other.list(world, 300, 16_500);
        lost.sync(world);
        lost.place(world, Action::Take(offer));
    });
}

#[test]
fn a_live_swap_as_its_maker() {
    for (side, tokens) in
        [(Side::Buy, 250), (Side::Buy, 1_000), (Side::Sell, 250), (Side::Sell, 300)]
    {
        states_no_wrong_amount(|world, lost, other| live_swap(side, world, lost, other, tokens));
    }
}

#[test]
fn a_live_swap_as_its_taker() {
    for (side, tokens) in
        [(Side::Sell, 250), (Side::Sell, 1_000), (Side::Buy, 250), (Side::Buy, 300)]
    {
        states_no_wrong_amount(|world, lost, other| live_swap(side, world, other, lost, tokens));
    }
}

#[test]
fn a_payment_without_change() {
    states_no_wrong_amount(|world, lost, other| {
        let to = other.wallet.receive(false).coin_address;
        lost.place(world, Action::Send { to, amount: None });
    });
}
