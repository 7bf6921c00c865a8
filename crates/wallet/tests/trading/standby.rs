//! Wallets that stay open while another copy places orders.

use std::time::Duration;

use kestrel_wallet::{Action, Error, Order};

use crate::providers::{Line, Provider};
use crate::repeats::{assert_used, check, dear_bill, keyed, mute, rent, spendable};
use crate::replacing::at;
use crate::steps::{deposit, stranger};
use crate::trader::{COIN, Trader, market, sell, send};
use crate::world::World;

const NAP: Duration = Duration::from_secs(10);

fn bill(key: &str) -> Order {
    keyed(key, send(&stranger(3).0, 9_000))
}

#[test]
fn a_running_wallet_refuses_the_key_of_an_order_that_another_copy_has_sent_since_its_last() {
    for is_original in [false, true] {
        let (mut world, original, _) = market();
        let copy = original.backed_up(&world);
        let (mut idle, mut payer) = if is_original { (original, copy) } else { (copy, original) };
        let mut line = Line::to([Provider::hiding(), Provider::honest()]);
        assert_eq!(check(&world, &mut line, &mut idle, &bill("gas")).0, Ok(()));
        payer.sync(&mut world);
        payer.place(&mut world, rent());
        line.now += NAP;
        assert_used(check(&world, &mut line, &mut idle, &rent()));
    }
}

#[test]
#[should_panic(expected = "open bug two-copies-at-once-repeat-a-key")]
fn a_running_wallet_refuses_such_a_key_however_soon_it_comes() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.backed_up(&world), Line::to([Provider::honest()]));
    assert_eq!(check(&world, &mut line, &mut copy, &bill("gas")).0, Ok(()));
    payer.place(&mut world, rent());
    let checked = check(&world, &mut line, &mut copy, &rent()).0;
    let is_refused = matches!(checked, Err(Error::KeyUsedElsewhere(_)));
    assert!(is_refused, "open bug two-copies-at-once-repeat-a-key");
}

#[test]
fn a_first_key_does_not_go_by_the_lists_that_an_order_with_no_key_got() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.backed_up(&world), Line::to([Provider::honest()]));
    preview(&world, &mut line, &mut copy);
    assert!(!copy.wallet.awaits_lists(&world.shown(), None));
    payer.place(&mut world, rent());
    assert_used(check(&world, &mut line, &mut copy, &rent()));
}

#[test]
fn new_lists_leave_the_key_of_an_evicted_order_refused() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.backed_up(&world), Line::to([Provider::honest()]));
    payer.place(&mut world, rent());
    for key in ["gas", "water", "power"] {
        assert_eq!(check(&world, &mut line, &mut copy, &bill(key)).0, Ok(()));
        world.base.forget_pending();
        line.now += NAP;
    }
    assert_used(check(&world, &mut line, &mut copy, &rent()));
}

#[test]
fn a_provider_that_shows_no_mempool_holds_a_copys_later_keys_for_five_seconds() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.backed_up(&world), Line::to([mute(), Provider::honest()]));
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
        let mut copy = payer.backed_up(&world);
        payer.place(&mut world, rent());
        let action = [Action::Take(offer), sell(5, 900), Action::Cancel(own)][kind].clone();
        let bill = keyed("bill", dear_bill().action);
        assert_eq!(check(&world, &mut Line::to([Provider::honest()]), &mut copy, &bill).0, Ok(()));
        copy.place(&mut world, at(50.0, action));
        world.mine(1);
        assert_eq!(world.payments_to(&stranger(1).1), 1, "kind {kind}");
    }
}

#[test]
#[should_panic(expected = "open bug unwaiting-order-replaces-lost-one")]
fn a_disk_images_payment_with_no_key_spares_the_coin_of_a_later_order() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 2 * COIN);
    let mut image = payer.copied(&world);
    payer.place(&mut world, rent());
    image.wallet.awaits_lists(&world.shown(), Some(&dear_bill().action));
    spendable(&world, &mut Line::to([Provider::honest()]), 1, &mut image);
    image.place(&mut world, dear_bill());
    world.mine(1);
    assert_eq!(world.payments_to(&stranger(1).1), 1, "open bug unwaiting-order-replaces-lost-one");
}

/// Begins a copy's survey as a preview does, and lets it run for 15 s.
fn preview(world: &World, line: &mut Line, copy: &mut Trader) {
    let shown = world.shown();
    copy.observe(world, &shown);
    for seconds in [2, 15] {
        let now = line.now;
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(now));
        line.run((world, &shown), &mut copy.wallet, Duration::from_secs(seconds), |_| {});
        assert!(copy.wallet.awaits_lists(&shown, None) || seconds == 15);
    }
}

#[test]
fn a_key_gets_new_lists_though_a_mute_provider_has_kept_the_first_round_open() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.backed_up(&world), Line::to([mute(), Provider::honest()]));
    preview(&world, &mut line, &mut copy);
    payer.place(&mut world, rent());
    assert_used(check(&world, &mut line, &mut copy, &rent()));
}

#[test]
fn a_copys_first_key_waits_for_a_slow_provider_though_a_preview_came_first() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.backed_up(&world), Line::to([Provider::honest()]));
    preview(&world, &mut line, &mut copy);
    payer.place(&mut world, rent());
    line.providers[0].delay = Duration::from_secs(8);
    assert_used(check(&world, &mut line, &mut copy, &rent()));
}

#[test]
fn a_copys_first_key_has_its_whole_wait_though_it_comes_near_the_end_of_a_previews() {
    let (mut world, mut payer, _) = market();
    let mut copy = payer.backed_up(&world);
    let mut line = Line::to([Provider::honest(), Provider::hiding(), mute()]);
    for _ in 0..2 {
        preview(&world, &mut line, &mut copy);
    }
    line.now += NAP;
    payer.place(&mut world, rent());
    line.providers[0].delay = Duration::from_secs(8);
    assert_used(check(&world, &mut line, &mut copy, &rent()));
}
