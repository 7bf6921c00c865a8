//! What the book lists, and what a maker is told if its listing is left out.

use bitcoin::consensus::serialize;
use kestrel_ledger::{SpendProof, View};
use kestrel_market::{Role, Sheet, Stall};
use kestrel_wallet::Ledger;

use super::*;
use crate::swarm::Swarm;
use crate::trader::{offer_of, sell, send};

#[test]
fn the_books_cursor_changes_exactly_when_the_rows_do() {
    let mut floor = Floor::new();
    let cursor = |floor: &Floor, after| {
        let (gossip, now) = (&floor.nodes[TAKER].gossip, floor.now + seconds(after));
        kestrel_market::api::Book::read(gossip, &floor.world.shown(), 0..50, now).cursor
    };
    let first = cursor(&floor, 0.0);
    assert_eq!(cursor(&floor, 599.0), first);
    assert_ne!(cursor(&floor, 600.0), first);
    floor.reprice(101);
    floor.run(Duration::ZERO);
    assert_ne!(cursor(&floor, 0.0), first);
}

#[test]
fn providers_list_an_offer_whose_seller_has_left_unless_it_was_cancelled() {
    for is_cancelled in [false, true] {
        let mut floor = Floor::new();
        let sent = floor.world.sent.len();
        let item = floor.nodes[MAKER].trader.place(&mut floor.world, sell(100, 9_000));
        floor.turn(MAKER);
        // The offer gets there before its opening does.
        floor.run(seconds(0.1));
        let opening = floor.world.sent[sent].clone();
        floor.provider.note_accepted(&serialize(&opening), floor.now);
        floor.run(seconds(1.0));
        if is_cancelled {
            let cancellation =
                floor.nodes[MAKER].trader.copied(&floor.world).cancellation(&floor.world, item.id);
            floor.provider.note_accepted(&serialize(&cancellation), floor.now);
        }
        floor.provider.advance(&floor.world.shown(), floor.now);
        assert_eq!(floor.provider.book().listings(), 0);
        floor.world.mine(1);
        floor.provider.advance(&floor.world.shown(), floor.now);
        assert_eq!(floor.provider.book().listings(), usize::from(!is_cancelled));
    }
}

#[test]
fn a_quote_is_listed_once_the_search_has_caught_up_after_an_absence() {
    let mut floor = Floor::new();
    floor.world.mine(200);
    floor.nodes[TAKER].trader.sync(&mut floor.world);
    floor.turn(TAKER);
    floor.nodes[MAKER].trader.observe(&floor.world, &floor.world.shown());
    floor.nodes[MAKER].trader.wallet.follow(&floor.world.shown());
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert_eq!(floor.asks(), 0);
    floor.nodes[MAKER].trader.sync(&mut floor.world);
    floor.run(seconds(2.0));
    assert_eq!(floor.asks(), 1);
}

#[test]
fn a_quote_that_the_book_has_no_room_for_reads_paused() {
    let mut floor = Floor::new();
    let paused = |floor: &Floor| floor.nodes[MAKER].trader.items()[0].paused.clone();
    assert_eq!(paused(&floor), None);
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 0), Role::Carrier);
    floor.turn(MAKER);
    assert!(paused(&floor).unwrap().contains("the book is full"));
}

#[test]
fn a_quote_leaves_the_book_while_the_estimate_is_far_above_what_its_stocks_parent_pays() {
    let mut floor = Floor::new();
    let to = floor.nodes[TAKER].trader.wallet.receive(false).token_address;
    let payment = kestrel_wallet::Order { fee_rate: Some(3.0), ..send(&to, 10).into() };
    floor.nodes[MAKER].trader.place(&mut floor.world, payment);
    for (estimate, asks) in [(6_000, 1), (10_000, 0), (6_000, 1)] {
        floor.nodes[MAKER].trader.wallet.estimated([9; 32], estimate);
        floor.turn(MAKER);
        floor.run(seconds(5.0));
        assert_eq!(floor.asks(), asks, "at {estimate}");
    }
}

#[test]
fn an_offer_that_the_book_has_no_room_for_reads_paused() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 0), Role::Carrier);
    floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
    floor.mine();
    let offer = floor.nodes[MAKER].trader.items().remove(0);
    assert!(offer.paused.unwrap().contains("the book is full"));
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 100), Role::Carrier);
    floor.mine();
    assert_eq!(floor.nodes[MAKER].trader.items()[0].paused, None);
}

#[test]
fn a_listing_that_only_others_books_have_no_room_for_reads_paused() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 100), Role::Leaf);
    floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
    floor.mine();
    floor.reprice(101);
    floor.run(Duration::ZERO);
    // One carrier of three is a liar's word.
    for (full, is_paused) in [(1, false), (2, true), (0, false)] {
        let mut swarm = Swarm::new(3, 1, 0);
        for (index, node) in swarm.nodes[..3].iter_mut().enumerate() {
            let slots = if index < full { 0 } else { 100 };
            node.gossip = Gossip::new(Book::new(floor.world.network, slots), Role::Carrier);
        }
        std::mem::swap(&mut swarm.nodes[3].gossip, &mut floor.nodes[MAKER].gossip);
        (0..3).for_each(|carrier| swarm.connect(3, carrier));
        swarm.run(&floor.world.shown(), 1.0);
        std::mem::swap(&mut swarm.nodes[3].gossip, &mut floor.nodes[MAKER].gossip);
        floor.turn(MAKER);
        let items =
            floor.nodes[MAKER].trader.items().into_iter().filter(|it| it.kind == Kind::Sell);
        let paused = items.map(|it| it.paused.is_some_and(|why| why.contains("book is full")));
        assert_eq!(Vec::from_iter(paused), [is_paused; 2]);
    }
}

#[test]
fn after_a_restart_a_maker_replaces_or_empties_its_old_listing() {
    for withdraws in [false, true] {
        let mut floor = Floor::new();
        let pocket = floor.nodes[MAKER].trader.wallet.receive(false).token_script;
        floor.world.pay(&pocket, 546, 5_000);
        floor.mine();
        let maker = &mut floor.nodes[MAKER];
        maker.trader.restart(&floor.world);
        maker.trader.sync(&mut floor.world);
        withdraws.then(|| maker.trader.wallet.withdraw_all());
        (maker.trading, maker.gossip) = (
            Trading::new([99; 32]),
            Gossip::new(Book::new(floor.world.network, 100), Role::Carrier),
        );
        floor.now += seconds(1.0);
        floor.turn(MAKER);
        floor.run(seconds(1.0));
        assert_eq!(floor.asks(), usize::from(!withdraws));
    }
}

#[test]
fn providers_list_no_offer_whose_opening_was_replaced_even_if_that_is_mined_after_all() {
    let mut floor = Floor::new();
    let item = floor.nodes[MAKER].trader.place(&mut floor.world, sell(100, 9_000));
    let opening = floor.world.sent.last().unwrap().clone();
    floor.provider.note_accepted(&serialize(&opening), floor.now);
    assert!(floor.provider.expect(offer_of(&item), &floor.world.shown(), floor.now));
    floor.nodes[MAKER].trader.place(&mut floor.world, Action::Bump(item.id));
    floor.provider.note_accepted(&serialize(floor.world.sent.last().unwrap()), floor.now);
    floor.world.mine_only(vec![opening]);
    floor.provider.advance(&floor.world.shown(), floor.now);
    assert_eq!(floor.provider.book().listings(), 0);
}

#[test]
fn providers_list_whichever_opening_is_mined_unless_the_offer_was_cancelled() {
    for (mined, cancels) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut floor = Floor::new();
        let order = |floor: &mut Floor, action: Action| {
            let is_offered = !matches!(action, Action::Cancel(_));
            let item = floor.nodes[MAKER].trader.place(&mut floor.world, action);
            let sent = floor.world.sent.last().unwrap().clone();
            floor.provider.note_accepted(&serialize(&sent), floor.now);
            if is_offered {
                assert!(floor.provider.expect(offer_of(&item), &floor.world.shown(), floor.now));
            }
            (item.id, sent)
        };
        let (id, first) = order(&mut floor, sell(100, 9_000));
        let (_, second) = order(&mut floor, Action::Bump(id));
        // The full node has only the second, as a block without either would show.
        floor.provider.forget_expected(&[bitcoin::OutPoint::new(first.compute_txid(), 0)].into());
        cancels.then(|| order(&mut floor, Action::Cancel(id)));
        floor.world.mine_only(vec![[first, second][mined].clone()]);
        floor.provider.advance(&floor.world.shown(), floor.now);
        assert_eq!(floor.provider.book().listings(), usize::from(!cancels), "{mined}");
    }
}

#[test]
fn a_copy_with_another_amount_does_not_keep_providers_from_listing_an_offer() {
    for tokens in [100, 1_000] {
        let mut floor = Floor::new();
        let item = floor.nodes[MAKER].trader.place(&mut floor.world, sell(tokens, 9_000));
        floor.provider.note_accepted(&serialize(floor.world.sent.last().unwrap()), floor.now);
        let mut altered = offer_of(&item);
        altered.tokens.0 += 1;
        floor.provider.expect(altered, &floor.world.shown(), floor.now);
        assert!(floor.provider.expect(offer_of(&item), &floor.world.shown(), floor.now));
        floor.world.mine(1);
        floor.provider.advance(&floor.world.shown(), floor.now);
        let rows = floor.provider.book().rows(Side::Sell, floor.now);
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.most)), [offer_of(&item).tokens]);
    }
}

#[test]
fn an_added_proof_does_not_bring_back_a_sheet_whose_tokens_are_spent() {
    let mut floor = Floor::new();
    let (wallet, shown) = (&floor.nodes[MAKER].trader.wallet, floor.world.shown());
    let stake = wallet.listed_stake().unwrap();
    let Some(Listing::Sheet(mut sheet)) = floor.sheets.book().at(&stake).cloned() else { panic!() };
    let parent = floor.world.transaction(stake.txid).unwrap();
    sheet.voucher.proof = (1..=shown.block().height).rev().find_map(|height| {
        SpendProof::new(height, &floor.world.shown_at(height).at.bundle, parent).map(Box::new)
    });
    assert!(sheet.voucher.proof.is_some());
    let to = floor.nodes[TAKER].trader.wallet.receive(false).token_address;
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.nodes[MAKER].trader.place(&mut floor.world, send(&to, 1_000));
    floor.mine();
    // The provider's book has seen neither the sheet nor its withdrawal.
    for gossip in [&mut floor.nodes[TAKER].gossip, &mut floor.provider] {
        give(gossip, vec![Listing::Sheet(sheet.clone())], &floor.world.shown(), floor.now);
        assert!(gossip.book().rows(Side::Sell, floor.now).is_empty());
    }
}

#[test]
fn a_restored_wallet_knows_its_bid_on_any_of_its_coins() {
    let mut floor = Floor::new();
    let world = &mut floor.world;
    let mut bidder = Trader::new(world, 7);
    world.pay(&bidder.wallet.receive(false).coin_script, 1_000_000, 0);
    world.mine(1);
    bidder.sync(world);
    let bid = Posting::new(Terms { side: Side::Buy, ..ASK }, Tokens(100), 600);
    bidder.wallet.quote(&world.shown(), 0, &bid).unwrap();
    let stall = Stall { quotes: bidder.wallet.open_quotes(0), ..Stall::default() };
    let (stake, shown) = (bidder.wallet.stake(None).unwrap(), world.shown());
    let sheet = Sheet::sign(&bidder.wallet, stake, stall, shown.block().height, 1).unwrap();
    let gossip = &mut floor.nodes[TAKER].gossip;
    give(gossip, vec![Listing::Sheet(sheet.into())], &shown, floor.now);
    let mut copy = bidder.restored_unsynced(world, 0);
    kestrel_market::find_own(&mut copy.wallet, &shown, gossip.book_mut());
    let own = |side| Vec::from_iter(gossip.book().rows(side, floor.now).iter().map(|it| it.is_own));
    assert_eq!((own(Side::Buy), own(Side::Sell)), (vec![true], vec![false]));
}

impl Floor {
    /// Lists the quote on a deposit, and has a fork put that back in the mempool.
    fn with_unmined_stake() -> Self {
        let mut floor = Floor::new();
        floor.nodes[MAKER].trader.wallet.withdraw_all();
        floor.settle();
        let pocket = floor.nodes[MAKER].trader.wallet.receive(false).token_script;
        floor.world.pay(&pocket, 546, 5_000);
        floor.mine();
        let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(ASK, Tokens(10), 600) };
        floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
        floor.settle();
        let stake = floor.nodes[MAKER].trader.wallet.listed_stake().unwrap();
        floor.world.reorganise(1, Vec::new());
        floor.settle();
        assert!(floor.world.shown().entry(&stake).is_none());
        assert_eq!(floor.asks(), 1);
        floor
    }
}

#[test]
fn a_sheet_that_a_fork_took_the_stake_from_does_not_return_with_it() {
    for withdraws in [true, false] {
        let mut floor = Floor::with_unmined_stake();
        withdraws.then(|| floor.nodes[MAKER].trader.wallet.withdraw_all());
        floor.reprice(101);
        floor.mine();
        assert_eq!(floor.asks(), usize::from(!withdraws));
    }
}

#[test]
fn a_sheet_does_not_return_when_a_fork_undoes_the_spend_of_its_stake() {
    let mut floor = Floor::new();
    floor.order(purchase(100, 10_000)).unwrap();
    floor.mine();
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    floor.world.reorganise(1, Vec::new());
    floor.settle();
    assert_eq!(floor.asks(), 0);
}

#[test]
fn a_withdrawn_quote_does_not_return_with_its_stake_after_its_maker_has_restarted() {
    let mut floor = Floor::with_unmined_stake();
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    assert_eq!(floor.asks(), 0);
    floor.nodes[MAKER].trading = Trading::new([99; 32]);
    floor.mine();
    assert_eq!(floor.asks(), 0);
}

#[test]
fn quotes_that_share_a_stock_show_it_once_and_trade_what_their_preview_showed() {
    for (side, prices) in [(Side::Sell, [60_000, 36_000, 48_000]), (Side::Buy, [5, 7, 6])] {
        let mut floor = Floor::new();
        let (maker, shown) = (&mut floor.nodes[MAKER].trader, floor.world.shown());
        maker.wallet.withdraw_all();
        let tenth = maker.balance(&floor.world).coin.total.unwrap().0 as u64 / 10;
        let [worst, ..] = prices.map(|price| {
            let (tokens, price) =
                if side == Side::Sell { (600, price) } else { (100, price * tenth) };
            let posting =
                Posting::new(Terms { side, tokens: Tokens(tokens), price }, Tokens(10), 600);
            maker
                .wallet
                .quote(&shown, 0, &Posting { fee_budget: Some(Units(0)), ..posting })
                .unwrap()
        });
        floor.settle();
        let rows = floor.sheets.book().sorted_rows(side, floor.now);
        let depth: Vec<_> = rows.iter().map(|row| row.most.0).collect();
        assert_eq!(depth, if side == Side::Sell { [600, 400] } else { [100, 49] });
        let paused = floor.nodes[MAKER].trader.wallet.activity(worst).unwrap().paused;
        assert!(paused.unwrap().contains("choose first"));

        let mut trade = |order| {
            floor.nodes[TAKER].trading.order(side.opposite(), order, None);
            floor.run(seconds(30.0));
            floor.results.pop().unwrap().unwrap()
        };
        let order = Order { tokens: Units(1_800), ..Order::default() };
        let preview = trade(Order { dry_run: true, ..order.clone() });
        let done = trade(Order { limit: Some(preview.limit), agreed: preview.agreed, ..order });
        assert_eq!(
            (done.tokens, done.price.unwrap()),
            (depth.iter().sum::<u64>().into(), preview.price.unwrap())
        );
    }
}

#[test]
fn a_quote_is_found_by_its_old_id_after_a_block_has_spent_its_stake() {
    let mut floor = Floor::new();
    let row = |floor: &Floor| {
        kestrel_market::api::Row::from(&floor.sheets.book().rows(Side::Sell, floor.now)[0])
    };
    let old = row(&floor);
    floor.order(purchase(100, 10_000)).unwrap();
    floor.mine();
    assert!(row(&floor).id != old.id && row(&floor).lasting_id == old.lasting_id);
    let traded = floor.order(Order { row: Some(old.id), ..purchase(100, 10_000) });
    assert_eq!(traded.unwrap().tokens, Units(100));
}

#[test]
fn an_order_whose_first_row_has_shrunk_goes_on_with_what_was_agreed_of_the_others() {
    let posting = |price| Posting {
        fee_budget: Some(Units(0)),
        ..Posting::new(Terms { price, ..ASK }, Tokens(10), 600)
    };
    let mut floor = Floor::with(2, posting(30_001));
    for price in [33_001, 36_001] {
        floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting(price)).unwrap();
    }
    floor.settle();
    let preview = floor.order(Order { dry_run: true, ..purchase(800, 100_000) }).unwrap();
    floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(10, 1_001), None);
    floor.run(seconds(5.0));
    let traded = floor.order(Order { agreed: preview.agreed, ..purchase(800, 100_000) }).unwrap();
    assert_eq!(Vec::from_iter(traded.fills.iter().map(|fill| fill.tokens.0)), [290, 300, 200]);
}

#[test]
fn a_quote_leaves_the_book_and_returns_with_the_verdicts_on_its_stock() {
    let mut floor = Floor::new();
    let to = floor.nodes[TAKER].trader.wallet.receive(false).token_address;
    let quote = floor.nodes[MAKER].trader.wallet.open_quotes(0)[0].id;
    let parent = floor.nodes[MAKER].trader.place(&mut floor.world, send(&to, 10)).txid.unwrap();
    for refusal in [Some("mempool min fee not met"), None].repeat(2) {
        floor.nodes[MAKER].trader.wallet.submitted(parent, refusal);
        floor.turn(MAKER);
        floor.run(seconds(5.0));
        let paused = floor.nodes[MAKER].trader.wallet.activity(quote).unwrap().paused;
        assert_eq!((paused.is_none(), floor.asks() == 1), (refusal.is_none(), refusal.is_none()));
    }
}

#[test]
fn a_bid_stays_listed_if_a_fork_moves_the_deposit_that_it_stands_on() {
    let mut floor = Floor::new();
    let mut bidder = Trader::new(&mut floor.world, 7);
    let deposit = floor.world.pay(&bidder.wallet.receive(false).coin_script, 1_000_000, 0).txid;
    (floor.nodes[MAKER].trader, floor.nodes[MAKER].trading) = (bidder, Trading::new([99; 32]));
    floor.mine();
    let bid = Posting::new(Terms { side: Side::Buy, ..ASK }, Tokens(100), 600);
    floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &bid).unwrap();
    floor.settle();
    floor.run(seconds(5.0));
    assert_eq!(floor.nodes[TAKER].gossip.book().rows(Side::Buy, floor.now).len(), 1);
    let deposit = floor.world.transaction(deposit).unwrap().clone();
    floor.world.reorganise(1, Vec::new());
    floor.world.mine_only(vec![deposit]);
    floor.settle();
    floor.run(seconds(5.0));
    assert_eq!(floor.nodes[TAKER].gossip.book().rows(Side::Buy, floor.now).len(), 1);
}

#[test]
fn of_two_offers_for_the_books_last_slot_one_reads_paused() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.mine();
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 1), Role::Carrier);
    let ids = [100, 200]
        .map(|tokens| floor.nodes[MAKER].trader.place(&mut floor.world, sell(tokens, 9_000)).id);
    for _ in 0..2 {
        floor.mine();
        let paused = ids.map(|id| floor.nodes[MAKER].trader.wallet.activity(id).unwrap().paused);
        assert_eq!(paused.map(|why| why.is_some()), [true, false]);
    }
}

#[test]
fn a_sheet_that_outgrows_its_room_takes_the_old_prices_off_the_book_until_it_fits() {
    let mut floor = Floor::new();
    let set_slots = |floor: &mut Floor, slots| {
        for node in &mut floor.nodes {
            node.gossip = Gossip::new(Book::new(floor.world.network, slots), Role::Carrier);
        }
    };
    set_slots(&mut floor, 3);
    floor.reprice(101);
    floor.run(seconds(1.0));
    assert_eq!(floor.asks(), 1);
    let (wallet, time) = (&mut floor.nodes[MAKER].trader.wallet, floor.now.as_secs());
    wallet.withdraw_all();
    for step in 0..60 {
        let ask = Terms { side: Side::Sell, tokens: Tokens(5), price: 70_000 + step };
        let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(ask, Tokens(1), 600) };
        wallet.quote(&floor.world.shown(), time, &posting).unwrap();
    }
    floor.turn(MAKER);
    floor.run(seconds(1.0));
    assert_eq!(floor.asks(), 0);
    set_slots(&mut floor, 100);
    floor.turn(MAKER);
    let paused = |floor: &Floor| floor.nodes[MAKER].trader.items()[0].paused.clone();
    assert!(paused(&floor).unwrap().contains("the book is full"));
    floor.mine();
    assert_eq!((floor.asks(), paused(&floor)), (60, None));
}
