//! What the history and refusals tell a trader.

use kestrel_wallet::Action;
use kestrel_wallet::api::Holding;

use crate::steps::{stranger, wait};
use crate::trader::{market, send};

#[test]
fn an_offer_that_has_sold_comes_first_by_trade_and_on_no_other_page() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 400, 50_000);
    (0..2).for_each(|_| drop(seller.place(&mut world, send(&stranger(1).0, 1_000))));
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, send(&stranger(1).0, 1_000));
    wait(&mut world, &mut seller, 6);
    seller.restart(&world);
    let by_trade = kestrel_wallet::Selection { by_trade: true, ..Default::default() };
    let page = |before| seller.wallet.select(before, 2, by_trade);
    let pages = std::iter::successors(Some(page(None)), |last| Some(page(Some(last.next?))));
    let ids = pages.map(|page| Vec::from_iter(page.items.iter().map(|item| item.id)));
    assert_eq!(Vec::from_iter(ids), [[id + 3, id], [id + 2, id + 1], [2, 1]]);
}

#[test]
fn splits_merges_and_children_say_what_they_are_for() {
    let (mut world, mut owner, _) = market();
    let split = Action::Split { asset: Holding::Coin, output: None, parts: 2 };
    let split = owner.place(&mut world, split).id;
    owner.place(&mut world, Action::Merge { asset: Holding::Coin, outputs: Vec::new() });
    let child = owner.place(&mut world, Action::Bump(split)).id;
    owner.restart(&world);
    assert_eq!(owner.wallet.activity(split).unwrap().raised_by, [child]);
    assert_eq!(owner.wallet.activity(child).unwrap().raises, Some(split));
    let csv = owner.wallet.csv().unwrap();
    let purposes = Vec::from_iter(csv.lines().filter_map(|row| row.split(',').nth(12)));
    assert_eq!(purposes, ["purpose", "split", "merge", "bump", "", ""]);
}

#[test]
fn a_shortfall_names_only_what_really_holds_funds() {
    let (mut world, mut owner, mut other) = market();
    let payment = send(&other.wallet.receive(false).token_address, 1_001);
    let refusal = owner.order(&mut world, payment.clone()).unwrap_err().to_string();
    assert_eq!(refusal, "this needs 1001 KST, and 1000 can be spent now");
    owner.list(&mut world, 400, 50_000);
    let refusal = owner.order(&mut world, payment).unwrap_err().to_string();
    assert!(refusal.ends_with("600 can be spent now; 400 KST more is in offers"), "{refusal}");
}
