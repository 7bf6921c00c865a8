//! Disk images that stay open while another copy places orders with bare keys.

use kestrel_wallet::{Action, Order};

use crate::providers::{Line, Provider};
use crate::repeats::{NAP, assert_undecided, check, dear_bill, keyed, mute, rent};
use crate::replacing::at;
use crate::steps::{deposit, signed, stranger};
use crate::trader::{COIN, market, sell, send};

fn bill(key: &str) -> Order {
    keyed(key, send(&stranger(3).0, 9_000))
}

#[test]
fn a_running_wallet_refuses_the_key_of_an_order_that_another_copy_has_sent_since_its_last() {
    for is_original in [false, true] {
        let (mut world, original, _) = market();
        let copy = original.copied(&world);
        let (mut idle, mut payer) = if is_original { (original, copy) } else { (copy, original) };
        let mut line = Line::to([Provider::hiding(), Provider::honest()]);
        assert_eq!(check(&world, &mut line, &mut idle, &bill("gas")).0, Ok(()));
        payer.sync(&mut world);
        payer.place(&mut world, rent());
        line.now += NAP;
        assert_undecided(check(&world, &mut line, &mut idle, &rent()));
    }
}

#[test]
fn the_repeat_of_an_evicted_order_shuts_that_out() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.copied(&world), Line::to([Provider::honest()]));
    let first = payer.place(&mut world, Order { fee_rate: Some(9.0), ..rent() });
    let evicted = signed(&world, &first);
    for key in ["gas", "water", "power"] {
        assert_eq!(check(&world, &mut line, &mut copy, &bill(key)).0, Ok(()));
        world.base.forget_pending();
        line.now += NAP;
    }
    // The repeat would prefer this smaller coin.
    deposit(&mut world, &mut copy, COIN / 2);
    assert_eq!(check(&world, &mut line, &mut copy, &rent()).0, Ok(()));
    copy.place(&mut world, rent());
    world.mine(1);
    assert!(world.send(evicted).is_err());
}

#[test]
fn a_provider_that_shows_no_mempool_holds_a_copys_later_keys_for_five_seconds() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.copied(&world), Line::to([mute(), Provider::honest()]));
    payer.place(&mut world, rent());
    assert_eq!(check(&world, &mut line, &mut copy, &bill("gas")).0, Ok(()));
    for key in ["water", "power"] {
        line.now += NAP;
        assert_eq!(check(&world, &mut line, &mut copy, &bill(key)), (Ok(()), 5));
    }
}

#[test]
fn a_trade_or_a_cancellation_spares_the_coin_of_another_copys_order() {
    for kind in 0..3 {
        let (mut world, mut seller, mut payer) = market();
        let (_, offer) = seller.list(&mut world, 100, 9_000);
        payer.sync(&mut world);
        let (own, _) = payer.list(&mut world, 100, 9_000);
        deposit(&mut world, &mut payer, 2 * COIN);
        let mut copy = payer.copied(&world);
        payer.place(&mut world, rent());
        let action = [Action::Take(offer), sell(5, 900), Action::Cancel(own)][kind].clone();
        let bill = keyed("bill", dear_bill().action);
        assert_eq!(check(&world, &mut Line::to([Provider::honest()]), &mut copy, &bill).0, Ok(()));
        copy.place(&mut world, at(50.0, action));
        world.mine(1);
        assert_eq!(world.payments_to(&stranger(1).1), 1, "kind {kind}");
    }
}
