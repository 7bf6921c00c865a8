//! Orders that are repeated with their keys, by a copy of the wallet whose file lacks those.

use kestrel_wallet::api::{Holding, State};
use kestrel_wallet::{Action, Error, FeeLimit, Ledger, Order};

use crate::steps::{quoted, stranger, wait};
use crate::trader::{COIN, Trader, market, sell, send};
use crate::world::World;

fn keyed(key: &str, action: Action) -> Order {
    Order { key: Some(key.into()), ..action.into() }
}

/// The refusal that names a trader's newest item.
fn used_for_newest(trader: &Trader) -> Error {
    Error::KeyUsedElsewhere(format!("item {}", trader.items()[0].id))
}

/// Mines a block, and gives an older folder, an older backup and the words, all synced to it.
fn older_copies(world: &mut World, (folder, backup): (Trader, Trader)) -> [Trader; 3] {
    world.mine(1);
    let mut copies = [folder.restored(world, 0), folder, backup];
    copies.iter_mut().for_each(|copy| copy.sync(world));
    copies
}

#[test]
fn a_key_holds_though_an_older_folder_is_put_back() {
    for (kind, is_bumped) in (0..4).flat_map(|kind| [(kind, false), (kind, true)]) {
        let (mut world, mut payer, mut other) = market();
        let action = match kind {
            0 => send(&stranger(1).0, 9_000),
            1 => send(&other.wallet.receive(false).token_address, 5),
            2 => sell(5, 900),
            _ => Action::Split { asset: Holding::Coin, output: None, parts: 2 },
        };
        let older = (payer.copied(&world), payer.backed_up(&world));
        let id = payer.place(&mut world, keyed("march", action.clone())).id;
        if is_bumped {
            payer.place(&mut world, Action::Bump(id));
        }
        for mut copy in older_copies(&mut world, older) {
            let refusal = used_for_newest(&copy);
            assert_eq!(copy.order(&mut world, keyed("march", action.clone())), Err(refusal));
            // An equal order with another key is a new one.
            let next = copy.wallet.place(&world.shown(), 0, &keyed("april", action.clone()));
            assert!(next.is_ok(), "{next:?}");
        }
    }
}

#[test]
fn a_key_holds_whichever_version_of_its_live_swap_is_mined() {
    for is_proposed_again in [false, true] {
        let (mut world, mut maker, mut taker) = market();
        let older = (taker.copied(&world), taker.backed_up(&world));
        let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
        let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default());
        let (share, terms, wallet) = (share.unwrap(), ask.mirrored(), &mut taker.wallet);
        let first = wallet.propose_tagged(&shown, (0, Some("k")), terms, &share, None.into());
        let (id, mut psbt) = first.unwrap();
        if is_proposed_again {
            let fees = FeeLimit::from(Some(9.0));
            (_, psbt) = wallet.propose_again(&shown, id, terms, &share, fees).unwrap();
        }
        maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
        maker.flush(&mut world);
        for copy in older_copies(&mut world, older) {
            assert_eq!(copy.wallet.recall(Some("k"), &()), Err(used_for_newest(&copy)));
        }
    }
}

#[test]
fn a_key_holds_before_the_search_has_found_the_coin_that_paid_for_its_purchase() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let mut copy = buyer.copied(&world);
    seller.place(&mut world, send(&buyer.wallet.receive(false).coin_address, 50_000));
    wait(&mut world, &mut buyer, 1);
    buyer.wallet.place_tagged(&world.shown(), 0, &Action::Take(offer).into(), Some("k")).unwrap();
    buyer.flush(&mut world);
    world.mine(1);
    copy.observe(&world, &world.shown());
    copy.wallet.follow(&world.shown());
    let recalled = copy.wallet.recall(Some("k"), &());
    assert!(matches!(recalled, Err(Error::KeyUsedElsewhere(_))), "{recalled:?}");
}

#[test]
fn a_key_that_the_payer_of_a_deposit_has_used_is_free() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).coin_address;
    payer.place(&mut world, keyed("rent", send(&to, 9_000)));
    world.mine(1);
    payee.sync(&mut world);
    let item = payee.place(&mut world, keyed("rent", send(&to, 9_000)));
    assert_eq!(item.state, State::Pending);
}

#[test]
fn only_a_new_key_of_a_plain_order_waits_for_the_search_of_the_newest_block() {
    let (mut world, mut payer, mut other) = market();
    let (coin, tokens) =
        (send(&stranger(1).0, 9_000), send(&other.wallet.receive(false).token_address, 5));
    payer.place(&mut world, keyed("old", coin.clone()));
    world.mine(1);
    let shown = world.shown();
    payer.observe(&world, &shown);
    payer.wallet.follow(&shown);
    let searched = Some(payer.wallet.scanned());
    let mut goal = |key, action| payer.wallet.height_to_check_key(&shown, key, Some(action));
    assert_eq!(goal("new", &coin), Ok(Some(shown.block().height)));
    assert!(goal("new", &tokens).unwrap() <= searched && goal("old", &coin) == Ok(None));
    assert!(searched < Some(shown.block().height));
}

#[test]
fn a_repeat_that_takes_the_coin_of_its_unmined_order_pays_once() {
    let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
    let older = payer.folder();
    payer.place(&mut world, keyed("rent", send(&to, 9_000)));
    payer.put_back(&world, &older);
    payer.sync(&mut world);
    let id = payer.place(&mut world, keyed("rent", send(&to, 9_000))).id;
    world.mine(1);
    payer.sync(&mut world);
    assert_eq!((payer.state(id), world.payments_to(&payee)), (State::Confirmed, 1));
}

#[test]
#[should_panic(expected = "open bug put-back-folder-forgets-an-unmined-order")]
fn a_key_holds_though_its_order_is_not_yet_mined() {
    let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
    let older = payer.folder();
    payer.place(&mut world, keyed("rent", send(&to, 9_000)));
    // The repeat prefers this smaller coin.
    let paid = world.pay(&payer.wallet.receive(false).coin_script, COIN / 2, 0).txid;
    world.mine_only(Vec::from_iter(world.transaction(paid).cloned()));
    payer.put_back(&world, &older);
    payer.sync(&mut world);
    let _ = payer.order(&mut world, keyed("rent", send(&to, 9_000)));
    world.mine(1);
    assert_eq!(world.payments_to(&payee), 1, "open bug put-back-folder-forgets-an-unmined-order");
}
