//! A shop that has come round its ring of addresses, and goes on in a copy of its wallet.

use std::collections::BTreeSet;

use bitcoin::{Address, Network, ScriptBuf};
use kestrel_wallet::Error;
use kestrel_wallet::api::{AddressKind, Label, Receive};
use kestrel_wallet::limits::FINAL_DEPTH;
use proptest::prelude::*;

use crate::trader::Trader;
use crate::world::World;

fn invoice(shop: &mut Trader, reclaim: bool) -> Result<ScriptBuf, Error> {
    let request = Receive { fresh: true, only: Some(AddressKind::Coin), label: None, reclaim };
    let addresses = shop.wallet.addresses(request);
    shop.save();
    addresses.map(|to| to.coin_script)
}

/// Hands out addresses until the wallet refuses.
fn all_invoices(shop: &mut Trader) -> Vec<ScriptBuf> {
    std::iter::from_fn(|| invoice(shop, false).ok()).collect()
}

fn settle(world: &mut World, shop: &mut Trader, invoices: &[ScriptBuf]) {
    invoices.iter().for_each(|to| _ = world.pay(to, 5_000, 0));
    world.mine(FINAL_DEPTH + 1);
    shop.sync(world);
}

/// A shop that has handed out its whole ring, and has been paid at the first `paid` addresses.
fn after_first_lap(paid: usize) -> (World, Trader, Vec<ScriptBuf>) {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let ring = all_invoices(&mut shop);
    settle(&mut world, &mut shop, &ring[..paid.min(ring.len())]);
    (world, shop, ring)
}

#[test]
fn a_copy_repeats_no_unpaid_address_of_a_later_lap_before_the_last_paid_one() {
    for (order, last_paid) in [([3, 1], 3), ([1, 30], 30)] {
        let (mut world, mut shop, ring) = after_first_lap(usize::MAX);
        let (backup, mut folder) = (shop.backed_up(&world), shop.copied(&world));
        folder.wallet.mark_as_copy();
        assert_eq!(all_invoices(&mut shop), ring);
        order.iter().for_each(|&paid| settle(&mut world, &mut shop, &ring[paid..=paid]));
        for mut copy in [shop.restored(&mut world, 0), backup, folder] {
            copy.sync(&mut world);
            assert_eq!(invoice(&mut copy, true).as_ref(), Ok(&ring[last_paid + 1]));
            copy.restart(&world);
            copy.sync(&mut world);
            assert_eq!(all_invoices(&mut copy), [ring[order[1]].clone()]);
        }
    }
}

#[test]
fn late_payments_of_the_first_lap_skip_no_address_of_the_second() {
    let (mut world, mut shop, ring) = after_first_lap(0);
    for paid in [&ring[30..], &ring[..10], &ring[10..30]] {
        settle(&mut world, &mut shop, paid);
    }
    for mut copy in [shop.restored(&mut world, 0), shop] {
        assert_eq!(all_invoices(&mut copy), ring);
    }
}

#[test]
fn a_withheld_address_comes_free_by_a_payment_or_on_the_owners_word() {
    let (mut world, mut shop, ring) = after_first_lap(usize::MAX);
    settle(&mut world, &mut shop, &ring[2..3]);
    let mut copy = shop.restored(&mut world, 0);
    all_invoices(&mut copy);
    assert_eq!(invoice(&mut copy, false), Err(Error::AddressesWithheld(AddressKind::Coin)));
    settle(&mut world, &mut copy, &ring[1..2]);
    assert_eq!(all_invoices(&mut copy), ring[1..2]);
    for withheld in ring[3..].iter().chain(&ring[..1]) {
        assert_eq!(invoice(&mut copy, true).as_ref(), Ok(withheld));
    }
    assert!(matches!(invoice(&mut copy, true), Err(Error::NoFreshAddress { .. })));
}

#[test]
fn a_restored_wallets_usual_address_goes_on_round_the_ring_though_fresh_ones_are_withheld() {
    let (mut world, mut trader, ring) = after_first_lap(usize::MAX);
    settle(&mut world, &mut trader, &ring[2..3]);
    let mut copy = trader.restored(&mut world, 0);
    for next in &ring[3..6] {
        let usual = copy.wallet.addresses(Receive::default()).unwrap().coin_script;
        assert_eq!(usual, *next);
        settle(&mut world, &mut copy, &[usual]);
    }
}

#[test]
fn a_second_payment_costs_no_address_in_the_copy_that_hands_them_out_or_if_it_has_a_label() {
    let (mut world, mut shop, ring) = after_first_lap(usize::MAX);
    let (mut successor, mut backup) = (shop.restored(&mut world, 0), shop.backed_up(&world));
    assert_eq!(invoice(&mut successor, false).as_ref(), Ok(&ring[0]));
    let address = Some(Address::from_script(&ring[30], Network::Regtest).unwrap().to_string());
    backup.wallet.set_label(Label { address, item: None, label: "Ann".into() }).unwrap();
    settle(&mut world, &mut shop, &ring[30..31]);
    for (mut copy, taken) in [(shop, 0), (successor, 1), (backup, 1)] {
        copy.sync(&mut world);
        assert_eq!(all_invoices(&mut copy).len(), ring.len() - taken);
    }
}

#[test]
#[should_panic(expected = "open bug second-lap-restore-repeats-awaited-address")]
fn a_disk_image_repeats_no_unpaid_address_of_a_later_lap() {
    let (mut world, mut shop, ring) = after_first_lap(usize::MAX);
    let mut image = shop.copied(&world);
    all_invoices(&mut shop);
    settle(&mut world, &mut image, &ring[30..31]);
    let is_repeated = all_invoices(&mut image).contains(&ring[0]);
    assert!(!is_repeated, "open bug second-lap-restore-repeats-awaited-address");
}

#[test]
fn a_restore_repeats_no_address_of_a_shop_that_hands_each_out_as_soon_as_it_is_free() {
    let (mut world, mut shop, ring) = after_first_lap(usize::MAX);
    for paid in [30, 10, 20, 30] {
        all_invoices(&mut shop);
        settle(&mut world, &mut shop, &ring[paid..=paid]);
    }
    assert_eq!(all_invoices(&mut shop.restored(&mut world, 0)), ring[30..31]);
}

#[test]
fn nor_of_one_whose_first_lap_is_mostly_unpaid() {
    let (mut world, mut shop, ring) = after_first_lap(0);
    for paid in [&[49][..], &[15], &[10, 20], &[10]] {
        all_invoices(&mut shop);
        settle(&mut world, &mut shop, &Vec::from_iter(paid.iter().map(|&at| ring[at].clone())));
    }
    assert_eq!(all_invoices(&mut shop.restored(&mut world, 0)), ring[10..11]);
}

#[test]
fn a_restore_repeats_no_address_though_invoices_were_paid_a_lap_late() {
    let (mut world, mut shop, ring) = after_first_lap(10);
    settle(&mut world, &mut shop, &[&ring[11..20], &ring[21..]].concat());
    (0..15).for_each(|_| _ = invoice(&mut shop, false).unwrap());
    settle(&mut world, &mut shop, &[ring[10].clone(), ring[20].clone()]);
    assert_eq!(all_invoices(&mut shop), [&ring[16..], &ring[10..11]].concat());
    settle(&mut world, &mut shop, &ring[10..11]);
    assert_eq!(all_invoices(&mut shop.restored(&mut world, 0)), ring[10..11]);
}

proptest! {
    #![proptest_config(crate::random::config())]

    /// Each of a day's invoices is paid in one of that day's first four blocks, or never.
    #[test]
    fn a_restore_repeats_no_unpaid_invoice_before_the_last_paid_one(
        days in prop::collection::vec(prop::collection::vec(0..5u8, 0..40), 1..12),
        backup_day in 0..12usize,
    ) {
        let (mut world, mut shop, _) = after_first_lap(usize::MAX);
        let (mut invoices, mut copies) = (Vec::new(), Vec::new());
        for (day, delays) in days.into_iter().enumerate() {
            copies.extend((day == backup_day).then(|| shop.backed_up(&world)));
            let write = |delay| Some((invoice(&mut shop, false).ok()?, delay));
            let written = Vec::from_iter(delays.into_iter().map_while(write));
            for block in 0..4 {
                let due = written.iter().filter(|(_, delay)| *delay == block);
                due.for_each(|(to, _)| _ = world.pay(to, 5_000, 0));
                world.mine(1);
            }
            settle(&mut world, &mut shop, &[]);
            invoices.extend(written.into_iter().map(|(to, delay)| (to, delay < 4)));
        }
        let earlier = invoices.iter().rev().skip_while(|(_, is_paid)| !is_paid);
        let awaited = BTreeSet::from_iter(earlier.filter(|(_, is_paid)| !is_paid).map(|it| &it.0));
        copies.push(shop.restored(&mut world, 0));
        for mut copy in copies {
            copy.sync(&mut world);
            prop_assert!(all_invoices(&mut copy).iter().all(|to| !awaited.contains(to)));
        }
    }
}
