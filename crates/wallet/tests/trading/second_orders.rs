//! An order or a payment that comes on top of an earlier offer, fill or quote.

use bitcoin::Psbt;
use kestrel_ledger::{Tokens, find_nonce};
use kestrel_wallet::api::{Holding, Kind, Ladder, Outcome, Rung, State, Units};
use kestrel_wallet::{Action, Error, Order, Proposal, Quoting, Reserved, Side};

use crate::cheat::{Cheat, payload};
use crate::steps::{quoted, wait};
use crate::trader::{market, quoting};
use crate::world::{MARK, Shown};

#[test]
fn a_remade_offer_keeps_its_end_and_one_that_has_ended_is_not_remade() {
    let (mut world, mut seller, _) = market();
    let (now, tokens, price) = (1_900_000_000, Units(100), Units(9_000));
    let mut place = |time, action: Action| {
        let placed = seller.wallet.place(&world.shown(), time, &action.into());
        seller.flush(&mut world);
        placed.map(|it| if let Outcome::Placed(item) = it { item } else { panic!("a preview") })
    };
    let id = place(now, Action::Sell { tokens, price, seconds: Some(60) }).unwrap().id;
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, Action::Cancel(id));
    let remake = Action::Resell { id, tokens, price }.into();
    let refusal = seller.wallet.place(&world.shown(), now + 60, &remake).err();
    assert!(refusal.is_some_and(|it| it.to_string().contains("has reached its end")));
    let Ok(Outcome::Placed(new)) = seller.wallet.place(&world.shown(), now + 20, &remake) else {
        panic!("the offer was not remade")
    };
    assert_eq!(new.offer.unwrap().ends, Some(now + 60));
}

#[test]
fn a_deposit_in_the_purchase_of_an_offer_reads_as_a_deposit_even_if_it_is_void() {
    for (stated, received) in [(100, 100), (101, 0)] {
        let (mut world, mut shop, mut buyer) = market();
        let (offer_id, offer) = shop.list(&mut world, 100, 9_000);
        buyer.sync(&mut world);
        let order = Order { dry_run: true, ..Action::Take(offer).into() };
        let Ok(Outcome::Preview(preview)) = buyer.wallet.place(&world.shown(), 0, &order) else {
            panic!("there is no preview")
        };
        let mut tx = preview.psbt.unwrap().parse::<Psbt>().unwrap().extract_tx_unchecked_fee_rate();
        tx.output[1].script_pubkey = shop.wallet.receive(true).token_script;
        tx.output[2] = payload(&[(1, stated)], 3);
        find_nonce(&mut tx, MARK).unwrap();
        let txid = Some(tx.compute_txid());
        world.send(Cheat::new(&buyer).sign(&world, tx)).unwrap();
        wait(&mut world, &mut shop, 1);
        let deposit = shop.items().into_iter().find(|it| it.txid == txid && it.id != offer_id);
        let read = deposit.map(|it| (it.kind, it.tokens));
        assert_eq!(read, Some((Kind::Receive, Some(Units(received)))));
    }
}

#[test]
fn a_fill_whose_coin_a_later_fill_has_taken_says_so_and_gives_its_amount_back() {
    let (mut world, mut maker, mut taker) = market();
    maker.place(&mut world, Action::Split { asset: Holding::Tokens, output: None, parts: 2 });
    wait(&mut world, &mut maker, 1);
    taker.sync(&mut world);
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let mut reserved = Reserved::default();
    let shares = [110, 150].map(|tokens| {
        let share = maker.wallet.share(&shown, 0, (quote, Tokens(tokens)), &reserved).unwrap();
        reserved.outputs.extend(share.inputs.iter().map(|(from, _)| *from));
        (ask.part(Tokens(tokens)), share)
    });
    let [first, _] = shares.map(|(part, share)| {
        let (id, psbt) = taker.wallet.propose(&shown, 0, part.mirrored(), &share, None).unwrap();
        let swap = maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
        let txid = swap.compute_txid();
        taker.wallet.complete(id, swap).unwrap();
        // Only the taker learns that the swap has left the mempools.
        maker.wallet.submitted(txid, None::<&str>);
        taker.wallet.submitted(txid, Some("bad-txns-inputs-missingorspent"));
        txid
    });
    let items = maker.items();
    let lost = items.iter().find(|it| it.txid == Some(first)).unwrap();
    assert_eq!(lost.state, State::Pending);
    assert!(lost.paused.as_ref().is_some_and(|why| why.contains("one of its coins")), "{lost:?}");
    assert_eq!(maker.balance(&world).tokens.pending, Units(-150));
    assert_eq!(maker.wallet.activity(quote).unwrap().tokens, Some(Units(-150)));
}

#[test]
fn an_unsynced_maker_may_move_its_ladder_only_away_from_takers() {
    let (world, mut maker, _) = market();
    let mut place = |ledger: &Shown, tokens, price| {
        let (tokens, price) = (Units(tokens), Units(price));
        let quotes = vec![Rung { side: Side::Sell, tokens, price, least: None }];
        let order = quoting(Quoting::Ladder(Ladder { quotes, ..Ladder::default() }), None);
        Proposal::new(&mut maker.wallet, ledger, 0, &order).and_then(|it| it.place(false)).err()
    };
    assert_eq!(place(&world.shown(), 100, 9_000), None);
    let unsynced = crate::unsynced::unsynced_at(&world, world.height());
    assert_eq!(place(&unsynced, 100, 8_999), Some(Error::Unsynced));
    assert_eq!(place(&unsynced, 101, 19_000), Some(Error::Unsynced));
    assert_eq!(place(&unsynced, 100, 9_001), None);
}

#[test]
fn a_ladder_that_is_renewed_by_backing_off_gets_no_new_fee_budget_and_no_new_amount() {
    let (mut world, mut maker, _) = market();
    let mut budgets = Vec::new();
    for round in 0..4 {
        let (tokens, price) = (Units(900), Units(900_000 + i128::from(round)));
        let quotes = vec![Rung { side: Side::Sell, tokens, price, least: None }];
        let order = quoting(Quoting::Ladder(Ladder { quotes, ..Ladder::default() }), None);
        let (shown, time) = (world.shown(), 500 * round);
        let proposal = Proposal::new(&mut maker.wallet, &shown, time, &order).unwrap();
        assert_eq!(proposal.listed().unwrap().only_backs_off(), round > 0);
        proposal.place(false).unwrap();
        maker.wallet.restock(&shown, time).unwrap();
        wait(&mut world, &mut maker, 1);
        let left = maker.items().into_iter().find_map(|it| it.live).unwrap().fee_budget;
        budgets.push((left.0, maker.wallet.trading_fees_since(0).0));
    }
    assert!(budgets.iter().all(|&(left, all)| left < all && all == budgets[0].1), "{budgets:?}");
}
