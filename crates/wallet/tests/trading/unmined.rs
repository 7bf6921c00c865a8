//! Looking up a payment that no block has.

use bitcoin::consensus::serialize;
use kestrel_wallet::api::Units;
use kestrel_wallet::query::Answer;

use crate::trader::{market, send};

#[test]
fn a_provider_can_not_change_what_an_unmined_payment_claims() {
    let (mut world, mut shop, mut payer) = market();
    let to = shop.wallet.receive(true).coin_address;
    let txid = payer.place(&mut world, send(&to, 7_000)).txid.unwrap();
    let real = world.transaction(txid).unwrap().clone();
    let mut forged = real.clone();
    forged.output[0].value *= 100;
    let answers = [Some(serialize(&forged)), Some(vec![1]), None, Some(serialize(&real))]
        .map(Answer::Unmined);

    assert_eq!(shop.wallet.unmined(txid, &answers[..3]).unverified, None);
    let found = shop.wallet.unmined(txid, &answers);
    assert_eq!((found.answered, found.held_by, found.item), (2, 1, None));
    let claims =
        Vec::from_iter(found.unverified.unwrap().into_iter().map(|it| (it.address, it.coin)));
    assert_eq!(claims, [(to, Units(7_000))]);

    world.mine(1);
    shop.sync(&mut world);
    assert_eq!(shop.wallet.unmined(txid, &answers).item, Some(shop.items()[0].id));
}

#[test]
fn the_sale_of_an_offer_is_not_taken_for_a_new_payment() {
    let (mut world, mut shop, mut buyer) = market();
    let (id, offer) = shop.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let txid = buyer.place(&mut world, kestrel_wallet::Action::Take(offer)).txid.unwrap();
    world.mine(1);
    shop.sync(&mut world);
    assert_eq!(shop.wallet.unmined(txid, &[]).item, Some(id));
}
