//! Fees against the full node's rules.

use kestrel_wallet::api::{Holding, State, Units};
use kestrel_wallet::{Action, Error, Order};

use crate::cancelling::{assert_all_free, stranger};
use crate::orders::{agree, preview};
use crate::replacing::{at, rate_of};
use crate::trader::{COIN, Trader, market, send};
use crate::world::World;

fn deposits(world: &mut World, trader: &mut Trader, count: u32, value: u64) {
    let script = trader.wallet.receive(false).coin_script;
    (0..count).for_each(|_| _ = world.pay(&script, value, 0));
    world.mine(1);
    trader.sync(world);
}

fn cheap_merge() -> Order {
    at(1.0, Action::Merge { asset: Holding::Coin, outputs: Vec::new() })
}

#[test]
fn no_payment_is_signed_whose_fee_for_its_parents_is_more_than_full_nodes_take() {
    let (mut world, mut payer, _) = market();
    deposits(&mut world, &mut payer, 30, COIN);
    payer.place(&mut world, cheap_merge());
    for amount in [Some(Units(1_000)), None] {
        let bill = at(1_000.0, Action::Send { to: stranger(1).0, amount });
        let refusal = payer.order(&mut world, bill).unwrap_err();
        assert!(matches!(&refusal, Error::BadAmount(why) if why.contains("wait for a block")));
    }
    payer.place(&mut world, at(700.0, send(&stranger(1).0, 1_000)));
}

#[test]
fn a_replacement_pays_for_its_cheap_parent_only_once() {
    let (mut world, mut payer, _) = market();
    deposits(&mut world, &mut payer, 30, COIN);
    let merge = payer.place(&mut world, cheap_merge());
    let bill = payer.place(&mut world, at(20.0, send(&stranger(1).0, 1_000)));
    let shown = preview(&mut payer, &world, Action::Cancel(bill.id)).unwrap();
    assert!(shown.fee.0 < bill.fee.unwrap().0 * 3 / 2, "{shown:?}");
    let bumped = payer.place(&mut world, at(30.0, Action::Bump(bill.id)));
    assert!((30.0..30.5).contains(&rate_of(&world, &[merge.txid, bumped.txid])));
    payer.place(&mut world, Action::Cancel(bill.id));
}

#[test]
fn a_payment_at_the_highest_rate_can_be_sped_up_and_cancelled_at_its_previews_rate() {
    let (mut world, mut payer, _) = market();
    let id = payer.place(&mut world, at(2_000.0, send(&stranger(1).0, 1_000))).id;
    for action in [Action::Bump(id), Action::Cancel(id)] {
        let rate = preview(&mut payer, &world, action.clone()).unwrap().fee_rate;
        agree(&mut payer, &mut world, at(rate, action));
    }
}

#[test]
fn a_cancellation_that_providers_refuse_can_be_made_again() {
    let (mut world, mut payer, _) = market();
    world.fee_floor = 10;
    let id = payer.order(&mut world, at(1.0, send(&stranger(1).0, 1_000))).unwrap().id;
    assert!(payer.order(&mut world, Action::Cancel(id)).unwrap().refusal.is_some());
    payer.place(&mut world, at(10.0, Action::Cancel(id)));
    world.mine(1);
    assert_all_free(&mut world, &mut payer);
    assert_eq!(payer.state(id), State::Cancelled);
}

#[test]
fn tiny_deposits_do_not_make_a_payment_dearer() {
    let (mut world, mut payer, _) = market();
    deposits(&mut world, &mut payer, 100, 3_300);
    let [first, second] = [1, 2].map(|to| payer.place(&mut world, send(&stranger(to).0, 200_000)));
    assert_eq!(second.fee, first.fee);
}
