//! A shop that gives each customer a fresh address.

use std::collections::BTreeSet;

use kestrel_wallet::Error;
use kestrel_wallet::api::{AddressKind, Addresses, Label, Receive};
use kestrel_wallet::limits::FINAL_DEPTH;

use crate::trader::Trader;
use crate::world::World;

fn fresh(shop: &mut Trader, only: Option<AddressKind>) -> Result<Addresses, Error> {
    let addresses =
        shop.wallet.addresses(Receive { fresh: true, reclaim: false, only, label: None });
    shop.save();
    addresses
}

/// A shop that has handed out its whole ring.
fn exhausted() -> (World, Trader, Vec<Addresses>) {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let given = Vec::from_iter((0..200).map_while(|_| fresh(&mut shop, None).ok()));
    (world, shop, given)
}

#[track_caller]
fn assert_none_left(shop: &mut Trader, only: Option<AddressKind>) {
    assert!(matches!(fresh(shop, only), Err(Error::NoFreshAddress { .. })));
}

#[test]
fn an_address_comes_again_only_once_it_is_paid_and_the_reply_says_so() {
    let ((mut world, mut shop, given), token) = (exhausted(), Some(AddressKind::Token));
    let distinct = BTreeSet::from_iter(given.iter().map(|to| &to.token_address));
    assert_eq!([given.len(), distinct.len()], [world.network.ring_keys as usize; 2]);
    assert!(given.iter().all(|to| !to.token_reused && !to.coin_reused));
    assert_eq!(shop.wallet.addresses(Receive::default()).ok().as_ref(), given.last());

    for paid in [37, 2, 37] {
        world.pay(&given[paid].token_script, 546, 5);
        world.mine(FINAL_DEPTH);
        shop.sync(&mut world);
        assert_none_left(&mut shop, token);
        world.mine(1);
        shop.sync(&mut world);
        // The base-coin addresses are all unpaid, and that refusal uses up no token address.
        assert_none_left(&mut shop, None);
        let again = fresh(&mut shop, token).unwrap();
        assert_eq!(again.token_address, given[paid].token_address);
        assert!(again.token_reused && !again.coin_reused);
        shop.restart(&world);
        assert_eq!(shop.wallet.addresses(Receive::default()), Ok(again));
        assert_none_left(&mut shop, token);
    }
}

#[test]
fn a_payment_frees_an_address_only_while_it_is_mined_and_only_once() {
    let ((mut world, mut shop, given), coin) = (exhausted(), Some(AddressKind::Coin));
    world.pay(&given[7].coin_script, 5_000, 0);
    for is_taken in [false, true] {
        world.mine(FINAL_DEPTH + 1);
        shop.sync(&mut world);
        if is_taken {
            assert_eq!(fresh(&mut shop, coin).unwrap().coin_address, given[7].coin_address);
        }
        world.reorganise(FINAL_DEPTH + 1, Vec::new());
        shop.sync(&mut world);
        assert_none_left(&mut shop, coin);
    }
    world.mine(FINAL_DEPTH + 1);
    shop.wallet.rescan(0);
    shop.sync(&mut world);
    assert_eq!(shop.balance(&world).coin.total.unwrap().0, 5_000);
    assert_none_left(&mut shop, coin);
}

#[test]
fn a_restore_takes_the_keys_before_the_last_paid_one_for_handed_out() {
    let ((mut world, shop, given), coin) = (exhausted(), Some(AddressKind::Coin));
    let last = given.last().unwrap();
    world.pay(&last.coin_script, 5_000, 0);
    world.mine(FINAL_DEPTH + 1);
    let mut found = shop.restored_unsynced(&world, 0);
    assert!(matches!(fresh(&mut found, coin), Err(Error::Rescanning(_))));
    found.sync(&mut world);
    assert_eq!(fresh(&mut found, coin).unwrap().coin_address, last.coin_address);
    assert_none_left(&mut found, coin);
}

#[test]
fn a_labelled_address_goes_to_no_second_payer() {
    let ((mut world, mut shop, given), token) = (exhausted(), Some(AddressKind::Token));
    let address = Some(given[7].token_address.clone());
    let label = |label: &str| Label { address: address.clone(), item: None, label: label.into() };
    shop.wallet.set_label(label("Ann")).unwrap();
    world.pay(&given[7].token_script, 546, 5);
    world.mine(FINAL_DEPTH + 1);
    shop.sync(&mut world);
    assert_none_left(&mut shop, token);
    shop.wallet.set_label(label("")).unwrap();
    assert_eq!(Some(fresh(&mut shop, token).unwrap().token_address), address);
}

#[test]
fn a_labelled_address_is_given_to_nobody_else_when_the_others_have_run_out() {
    let mut shop = Trader::new(&mut World::new(), 1);
    let labelled = || Receive {
        fresh: true,
        reclaim: false,
        only: Some(AddressKind::Coin),
        label: Some("Ann".into()),
    };
    while shop.wallet.addresses(labelled()).is_ok() {}
    let usual = shop.wallet.addresses(Receive::default());
    assert!(matches!(usual, Err(Error::NoFreshAddress { kind: AddressKind::Coin, .. })));
    let for_tokens = fresh(&mut shop, Some(AddressKind::Token)).unwrap();
    assert!(for_tokens.token_address.starts_with("kst1") && for_tokens.coin_address.is_empty());
}

#[test]
fn a_payees_token_address_stays_one_through_an_export_of_the_labels() {
    let mut world = World::new();
    let [mut shop, mut ann] = [1, 2].map(|number| Trader::new(&mut world, number));
    let address = Some(ann.wallet.receive(false).token_address);
    shop.wallet.set_label(Label { address, item: None, label: "Ann".into() }).unwrap();
    let mut restored = shop.restored_unsynced(&world, 0);
    restored.wallet.import_labels(&shop.wallet.export_labels()).unwrap();
    assert_eq!(restored.wallet.labels()[0].address, shop.wallet.labels()[0].address);
}

#[test]
fn an_earlier_payers_deposit_keeps_that_payers_label_when_the_address_goes_to_the_next() {
    let (mut world, mut shop, given) = exhausted();
    let address = Some(given[7].token_address.clone());
    for (payer, tokens) in [("Ann", 40), ("Bob", 5)] {
        let label = |text: &str| Label { address: address.clone(), item: None, label: text.into() };
        shop.wallet.set_label(label(payer)).unwrap();
        world.pay(&given[7].token_script, 546, tokens);
        world.mine(FINAL_DEPTH + 1);
        shop.sync(&mut world);
        if payer == "Ann" {
            shop.wallet.set_label(label("")).unwrap();
            assert_eq!(
                Some(fresh(&mut shop, Some(AddressKind::Token)).unwrap().token_address),
                address
            );
        }
    }
    shop.restart(&world);
    let mut restored = shop.restored(&mut world, 0);
    restored.wallet.import_labels(&shop.wallet.export_labels()).unwrap();
    restored.save();
    restored.restart(&world);
    for mut copy in [shop, restored] {
        copy.sync(&mut world);
        let deposits = copy.items().into_iter().flat_map(|item| item.received);
        let outputs = copy.wallet.outputs(&world.shown()).unwrap().outputs;
        let expected = BTreeSet::from([(40, Some("Ann".into())), (5, Some("Bob".into()))]);
        assert_eq!(
            BTreeSet::from_iter(deposits.map(|it| (it.tokens.unwrap().0, it.label))),
            expected
        );
        assert_eq!(
            BTreeSet::from_iter(outputs.into_iter().map(|it| (it.tokens.0, it.label))),
            expected
        );
    }
}

#[test]
fn an_address_passes_on_only_when_its_deposits_are_known_and_no_fork_mixes_up_its_payers() {
    let (mut world, mut shop, given) = exhausted();
    let address = Some(given[7].token_address.clone());
    let label = |text: &str| Label { address: address.clone(), item: None, label: text.into() };
    shop.wallet.set_label(label("Ann")).unwrap();
    world.pay(&given[7].token_script, 546, 40);
    world.mine(FINAL_DEPTH + 2);
    shop.sync(&mut world);
    shop.wallet.set_label(label("")).unwrap();
    shop.wallet.follow(&world.shown().synced_for(0));
    assert_eq!(fresh(&mut shop, Some(AddressKind::Token)).unwrap_err().code(), "unsynced");
    shop.sync(&mut world);
    fresh(&mut shop, Some(AddressKind::Token)).unwrap();
    shop.wallet.set_label(label("Bob")).unwrap();
    let paid = world.pay(&given[7].token_script, 546, 5).txid;
    world.reorganise(1, vec![world.transaction(paid).unwrap().clone()]);
    shop.sync(&mut world);
    let deposits = shop.items().into_iter().flat_map(|item| item.received);
    assert_eq!(
        BTreeSet::from_iter(deposits.map(|it| (it.tokens.unwrap().0, it.label))),
        BTreeSet::from([(40, Some("Ann".into())), (5, Some("Bob".into()))])
    );
}

#[test]
fn an_address_stays_with_its_payer_while_a_deposit_that_a_fork_has_delayed_is_not_final() {
    let (mut world, mut shop, given) = exhausted();
    let [first, second] = [8, 9].map(|number| {
        let mut payer = Trader::funded(&mut world, number);
        let paid = payer.place(&mut world, crate::trader::send(&given[7].token_address, 5));
        world.base.forget_pending();
        crate::steps::signed(&world, &paid)
    });
    world.mine_only(vec![first.clone()]);
    shop.sync(&mut world);
    world.reorganise(1, vec![second]);
    world.mine_only(vec![first]);
    for (blocks, is_free) in [(FINAL_DEPTH - 1, false), (1, true)] {
        world.mine(blocks);
        shop.sync(&mut world);
        assert_eq!(fresh(&mut shop, Some(AddressKind::Token)).is_ok(), is_free);
    }
}

#[test]
fn payers_of_each_kind_in_turn_get_every_address_of_both_rings() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    for turn in 0..2 * world.network.ring_keys {
        let only = Some([AddressKind::Token, AddressKind::Coin][turn as usize % 2]);
        shop.wallet
            .addresses(Receive { fresh: true, reclaim: false, only, label: Some("payer".into()) })
            .unwrap();
    }
}

#[test]
fn an_early_payers_deposit_costs_none_of_the_last_addresses() {
    let mut world = World::new();
    let (mut shop, coin) = (Trader::new(&mut world, 1), Some(AddressKind::Coin));
    let given =
        Vec::from_iter((5..world.network.ring_keys).map(|_| fresh(&mut shop, coin).unwrap()));
    for payer in [given.last().unwrap(), &given[0]] {
        world.pay(&payer.coin_script, 5_000, 0);
        world.mine(1);
        shop.sync(&mut world);
    }
    assert_eq!((0..9).map_while(|_| fresh(&mut shop, coin).ok()).count(), 5);
}
