//! A backup, or a second copy of a wallet, that does not know what the first has done since.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Holding, Kind, State, Units};
use kestrel_wallet::{Action, Error, Ledger, Order, Origin, Posting, Side, Terms};

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::quotes::fill;
use crate::trader::{HONEST, LIAR, Trader, market, send};
use crate::world::World;

#[test]
fn a_backup_from_before_the_first_address_finds_later_deposits_to_it() {
    let (mut world, mut payer, _) = market();
    let mut lost = Trader::new(&mut world, 3);
    let mut found = lost.backed_up(&world);
    let to = lost.wallet.receive(false).coin_address;
    for deposits in 1..=2 {
        found.sync(&mut world);
        payer.place(&mut world, send(&to, 5_000));
        world.mine(1);
        payer.sync(&mut world);
        found.audit(&mut world);
        assert_eq!(found.balance(&world).coin.total, Some(Units(deposits * 5_000)));
    }
}

#[test]
fn a_file_from_before_the_first_sync_finds_later_deposits() {
    let (mut world, mut payer, _) = market();
    let mut trader = Trader::with(&world, 3, Origin::New { height: 0 });
    trader.save();
    let old_file = trader.writes.clone();
    trader.sync(&mut world);
    let to = trader.wallet.receive(false).coin_address;
    payer.place(&mut world, send(&to, 5_000));
    world.mine(1);

    trader.writes = old_file;
    trader.restart(&world);
    trader.sync(&mut world);
    assert_eq!(trader.balance(&world).coin.total, Some(Units(5_000)));
}

#[test]
fn a_backup_does_not_bring_back_a_quote_that_may_have_ended() {
    let (mut world, mut lost, _) = market();
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 10_000 };
    let id = lost.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 600)).unwrap();
    lost.save();
    let mut found = lost.backed_up(&world);
    found.restart(&world);
    found.sync(&mut world);
    assert_eq!((found.state(id), found.wallet.open_quotes(1)), (State::Cancelled, vec![]));
}

#[test]
fn whether_an_offer_is_open_outlasts_a_restart_in_the_middle_of_a_search() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, sold) = seller.list(&mut world, 176, 9_000);
    seller.list(&mut world, 24, 9_000);
    let (backup, listed_at) = (seller.backed_up(&world), world.base.tip().height());
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(sold));
    world.mine(2);
    for mut copy in [backup, seller.restored_unsynced(&world, 0)] {
        copy.wallet.follow(&world.shown());
        copy.search_to(&world, HONEST, true, listed_at);
        copy.wallet.conclude(&[HONEST], &[], &[HONEST], 0);
        copy.wallet.receive(true);
        copy.save();
        copy.restart(&world);
        let open = copy.items().into_iter().filter_map(|item| Some(item.offer?.open));
        assert_eq!(open.collect::<Vec<_>>(), [true, false]);
    }
}

#[test]
fn words_restore_a_plain_spend_whose_tokens_have_been_recovered() {
    let (mut world, mut owner, _) = market();
    let cheat = Cheat::new(&owner);
    let (tokens, coin) = (cheat.tokens(&world), cheat.coin(&world));
    cheat.spend_plainly(&mut world, tokens, coin);
    world.mine(100);
    owner.sync(&mut world);
    owner.place(&mut world, Action::Reattach);
    world.mine(1);
    owner.audit(&mut world);
    let mut found = owner.restored(&mut world, 0);
    assert_eq!((found.items()[1].kind, found.facts()), (Kind::Detach, owner.facts()));

    // With the recovery undone, it has the proof for another.
    world.reorganise(1, Vec::new());
    found.sync(&mut world);
    found.order(&mut world, Action::Reattach).unwrap();
}

#[track_caller]
fn restore_gives_no_other_amounts(world: &mut World, trader: &mut Trader) {
    trader.audit(world);
    let (truth, found) = (trader.items(), trader.restored(world, 0).items());
    assert_eq!(found.len(), truth.len());
    for item in found.iter().filter(|item| item.tokens.is_some()) {
        let same = truth.iter().find(|other| other.txid == item.txid).unwrap();
        assert_eq!((item.kind, item.tokens), (same.kind, same.tokens));
    }
}

#[test]
fn tokens_that_came_to_a_coin_address_and_left_are_not_restored_as_none() {
    let (mut world, mut trader, mut other) = market();
    world.pay(&trader.wallet.receive(false).coin_script, 546, 100);
    world.mine(1);
    trader.sync(&mut world);
    trader.place(&mut world, send(&other.wallet.receive(false).token_address, 40));
    world.mine(1);
    restore_gives_no_other_amounts(&mut world, &mut trader);
}

#[test]
fn a_void_payload_is_not_restored_as_a_receipt_once_its_output_is_swept() {
    let (mut world, mut trader, other) = market();
    let (payer, sweeper) = (Cheat::new(&other), Cheat::new(&trader));
    let coin = payer.coin(&world);
    let change = output(900_000, &prevout(&world, coin).script_pubkey);
    let carrier = output(546, &trader.wallet.receive(false).token_script);
    let void = build(&[coin], vec![carrier, change, payload(&[(0, 1_000_000)], 1)]);
    let empty = bitcoin::OutPoint::new(void.compute_txid(), 0);
    world.send(payer.sign(&world, void)).unwrap();
    world.mine(1);
    let fee_from = sweeper.coin(&world);
    sweeper.spend_plainly(&mut world, empty, fee_from);
    world.mine(1);
    restore_gives_no_other_amounts(&mut world, &mut trader);
}

#[test]
fn a_block_that_is_replayed_after_the_wallet_has_passed_it_counts_at_once() {
    let (mut world, mut trader, _) = market();
    world.pay(&trader.wallet.receive(false).token_script, 546, 70);
    world.mine(2);
    // The node shows the tip without having told the wallet of the blocks, and then replays them.
    trader.wallet.follow(&world.shown());
    assert_eq!(trader.audit(&mut world).0, 1_070);
}

#[test]
fn what_a_replay_adds_to_a_known_block_is_announced_before_the_node_is_synced() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 176, 9_000);
    buyer.sync(&mut world);
    world.pay(&seller.wallet.receive(false).coin_script, 1_000, 0);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(1);
    // The seller has missed the block, and is shown the deposit in it but not the sale.
    let shown = world.shown();
    seller.wallet.follow(&shown);
    let mut proofs = shown.at.proofs(0);
    proofs.transactions.pop();
    seller.wallet.found(&shown, shown.block(), proofs).unwrap();
    seller.search(&world, LIAR, false);
    seller.wallet.conclude(&[LIAR], &[], &[LIAR], 0);
    seller.save();
    seller.restart(&world);
    assert_eq!(seller.state(id), State::Signed);
    seller.observe(&world, &shown);
    assert_eq!(seller.state(id), State::Confirmed);
    seller.audit_events();
}

#[test]
fn an_offer_that_another_copy_cancelled_has_the_whole_fee_or_none() {
    let (mut world, mut seller, _) = market();
    let (id, _) = seller.list(&mut world, 176, 9_000);
    let mut copy = seller.backed_up(&world);
    copy.sync(&mut world);
    seller.place(&mut world, Action::Cancel(id));
    world.mine(1);
    seller.sync(&mut world);
    let fee = seller.wallet.activity(id).unwrap().fee;
    // During a rescan, a replayed cancellation is not linked to its offer until the search reaches it.
    let mut rescanning = copy.copied(&world);
    rescanning.wallet.rescan(0);
    for (mut copy, early) in [(copy, fee), (rescanning, None)] {
        copy.observe(&world, &world.shown());
        copy.wallet.follow(&world.shown());
        let item = copy.wallet.activity(id).unwrap();
        assert_eq!((item.state, item.fee), (State::Cancelled, early));
        copy.sync(&mut world);
        assert_eq!(copy.wallet.activity(id).unwrap().fee, fee);
    }
}

#[test]
fn keys_that_only_a_dead_fork_led_to_are_known_to_a_copy_that_was_off() {
    let (mut world, mut second, mut payer) = market();
    let mut first = second.copied(&world);
    world.pay(&payer.wallet.receive(false).token_script, 546, 100_000);
    world.mine(1);
    payer.sync(&mut world);
    let (own, other) = (second.wallet.receive(false), payer.wallet.receive(false).token_address);
    second.place(&mut world, Action::Send { to: other.clone(), amount: None });
    world.mine(1);
    payer.sync(&mut world);
    let receipt = payer.place(&mut world, send(&own.token_address, 50_000)).id;
    let cancellation = payer.copied(&world).cancellation(&world, receipt);
    world.mine(1);
    for _ in 0..3 {
        second.sync(&mut world);
        (0..15).for_each(|_| drop(second.place(&mut world, send(&other, 1))));
        world.mine(1);
    }
    second.sync(&mut world);
    world.reorganise(4, vec![cancellation]);
    world.pay(&own.token_script, 546, 100_000);
    world.mine(1);
    second.sync(&mut world);
    second.place(&mut world, send(&other, 1));
    world.mine(7);

    assert_eq!(first.audit(&mut world).0, 99_999);
    assert_eq!(first.items()[0].tokens, Some(Units(-1)));
}

/// A copy of a wallet from before it sold 60 tokens, one at a time, and the wallet as it is now.
fn old_folder() -> (World, Trader, Trader) {
    let (mut world, mut trader, mut other) = market();
    let old = trader.copied(&world);
    for _ in 0..60 {
        let terms = Terms { side: Side::Buy, tokens: Tokens(1), price: 1_000 };
        other.sync(&mut world);
        let quote =
            other.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 60)).unwrap();
        fill(&mut world, &mut other, &mut trader, quote, 1);
        world.mine(3);
        trader.sync(&mut world);
    }
    (world, old, trader)
}

#[test]
fn an_old_folder_lists_the_swaps_that_it_replays_and_says_what_it_has_yet_to_search() {
    let (mut world, mut old, mut trader) = old_folder();
    let copied_at = old.wallet.info().block.unwrap().height;
    old.observe(&world, &world.shown());
    old.wallet.follow(&world.shown());
    let history = old.wallet.history(None, usize::MAX, false);
    assert!(history.incomplete_from.is_some_and(|from| from <= copied_at + 1), "{history:?}");
    let sales =
        history.items.iter().filter(|it| (it.kind, it.tokens) == (Kind::Sell, Some(Units(-1))));
    assert_eq!(sales.count(), 60);
    assert_eq!(old.audit(&mut world), trader.audit(&mut world));
}

#[test]
fn an_old_folder_that_skips_to_a_newer_release_has_its_tokens_at_once() {
    let (mut world, mut old, mut trader) = old_folder();
    old.skip(&world);
    assert_eq!(old.balance(&world).tokens.total, Units(940));
    assert!(old.wallet.history(None, 1, false).incomplete_from.is_some());
    let refusal = old.order(&mut world, send(&trader.wallet.receive(false).coin_address, 1_000));
    assert!(matches!(refusal, Err(Error::Rescanning(_))), "{refusal:?}");
    let holdings = trader.audit(&mut world);
    assert_eq!(old.audit_with(&mut world, &trader.items()), holdings);
}

#[test]
fn an_offer_on_a_key_that_has_come_round_counts_as_offered_before_and_after_the_search() {
    let (mut world, mut seller, _) = market();
    let mut old = seller.copied(&world);
    for _ in 0..world.network.ring_keys {
        let (id, _) = seller.list(&mut world, 1, 1_000);
        seller.place(&mut world, Action::Cancel(id));
    }
    // The copy misses the coins that pay for this offer, so nothing shows whose its inputs are.
    let (_, offer) = seller.list(&mut world, 300, 9_000);
    let opened = world.base.tip().height();
    old.skip(&world);
    assert_eq!(old.balance(&world).tokens.offered, Units(300));
    old.search_some(&world, LIAR, |height| height < 9 || height == opened, u32::MAX);
    old.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR], 0);
    assert_eq!(old.balance(&world).tokens.offered, Units(300));
    old.audit(&mut world);
    assert_eq!(old.balance(&world), seller.balance(&world));
    assert!(
        old.items()
            .iter()
            .any(|it| it.offer.as_ref().is_some_and(|it| it.outpoint == offer.outpoint))
    );
}

#[test]
fn a_strangers_payment_in_the_shape_of_an_offer_becomes_a_receipt() {
    let (mut world, mut trader, stranger) = market();
    let (_, offer) = trader.list(&mut world, 100, 9_000);
    let (mut copy, forger) = (trader.copied(&world), Cheat::new(&stranger));
    let (lot, own) = (offer.prevout().script_pubkey, trader.wallet.receive(false).coin_script);
    let outputs = vec![output(330, &lot), payload(&[(0, 1_000)], 2), output(900_000, &own)];
    let gift = build(&[forger.tokens(&world), forger.coin(&world)], outputs);
    world.send(forger.sign(&world, gift)).unwrap();
    world.mine(1);
    copy.skip(&world);
    copy.wallet.follow(&world.shown());
    copy.search(&world, LIAR, true);
    copy.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR], 0);
    assert_eq!(copy.balance(&world).tokens.offered, Units(1_100), "the other may show its inputs");
    for trader in [&mut trader, &mut copy] {
        trader.audit(&mut world);
        trader.restart(&world);
        assert_eq!(trader.balance(&world).tokens.offered, Units(100));
        assert_eq!(
            (trader.items()[0].kind, trader.items()[0].tokens),
            (Kind::Receive, Some(Units(1_000)))
        );
    }
}

#[test]
fn an_old_folder_does_not_count_the_change_of_a_payment_that_was_mined_in_blocks_that_it_skipped() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false).token_address;
    trader.place(&mut world, send(&to, 100));
    let mut old = trader.copied(&world);
    trader.place(&mut world, send(&to, 200));
    world.mine(1);
    old.skip(&world);
    let tokens = old.balance(&world).tokens;
    assert_eq!((tokens.total, tokens.waiting, tokens.pending), (Units(700), Units(700), Units(0)));
    assert!(matches!(old.order(&mut world, send(&to, 1)), Err(Error::Rescanning(_))));
    assert_eq!(old.audit(&mut world), trader.audit(&mut world));
}

#[test]
fn a_purchase_that_another_copy_has_sped_up_keeps_its_price_and_names_the_fee_that_was_paid() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let first = buyer.place(&mut world, Action::Take(offer));
    let (id, mut copy) = (first.id, buyer.copied(&world));
    buyer.place(&mut world, Action::Bump(id));
    world.mine(1);
    let [mined, seen] = [&mut buyer, &mut copy].map(|trader| {
        trader.audit(&mut world);
        let item = trader.wallet.activity(id).unwrap();
        (item.state, item.txid, item.coin, item.fee)
    });
    assert!(mined.2 == first.coin && mined.3 > first.fee, "{mined:?}");
    assert_eq!(seen, mined);
}

#[test]
fn an_offer_whose_sale_a_fork_has_removed_is_open_in_a_backup_that_has_yet_to_search() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(1);
    seller.sync(&mut world);
    world.reorganise(1, Vec::new());
    seller.sync(&mut world);
    let item = seller.backed_up(&world).wallet.activity(id).unwrap();
    assert_eq!((item.state, item.offer.unwrap().open), (State::Reorged, true));
}

#[test]
fn a_backup_replaces_no_payment_that_a_later_order_of_the_original_rests_on() {
    use crate::steps::{attempt, stranger};
    for (amend, pays_rent) in [Action::Bump as fn(u64) -> Action, Action::Cancel]
        .map(|it| [(it, true), (it, false)])
        .concat()
    {
        let (mut world, mut payer, _) = market();
        let first = payer.place(&mut world, send(&stranger(1).0, 9_000));
        let mut backup = payer.backed_up(&world);
        if pays_rent {
            payer.place(&mut world, send(&stranger(2).0, 20_000));
        }
        backup.sync(&mut world);
        attempt(&mut world, &mut backup, crate::replacing::at(20.0, amend(first.id)));
        assert_eq!(world.base.pending(&first.txid.unwrap()).is_some(), pays_rent);
        world.mine(1);
        assert_eq!(world.payments_to(&stranger(2).1), usize::from(pays_rent));
        backup.audit(&mut world);
    }
}

#[test]
fn a_payment_with_any_number_of_versions_replaces_no_order_of_another_copy() {
    use crate::replacing::at;
    use crate::steps::{attempt, stranger};
    for pays_rent in [true, false] {
        let (mut world, mut payer, _) = market();
        let mut copy = payer.copied(&world);
        if pays_rent {
            copy.place(&mut world, send(&stranger(2).0, 20_000));
        }
        let mut rate = 1.0;
        let id = attempt(&mut world, &mut payer, at(rate, send(&stranger(1).0, 9_000))).id;
        for _ in 0..kestrel_wallet::limits::MAX_NAMED_RIVALS + 3 {
            rate = 1.02 * rate + 1.1;
            let bumped = attempt(&mut world, &mut payer, at(rate, Action::Bump(id)));
            assert_eq!((bumped.id, bumped.refusal.is_some()), (id, pays_rent), "at {rate}");
        }
        world.mine(1);
        assert_eq!(world.payments_to(&stranger(2).1), usize::from(pays_rent));
    }
}

#[test]
fn a_key_that_the_words_repeat_at_a_higher_fee_evicts_no_later_payment_of_the_lost_copy() {
    use crate::batches::{exchange, payees, previewed, times_paid};
    use crate::steps::{attempt, stranger};
    for (count, pays_rent) in [(1, true), (1, false), (50, true), (50, false)] {
        let (mut world, mut lost) = exchange();
        lost.place(&mut world, Action::Merge { asset: Holding::Coin, outputs: Vec::new() });
        crate::steps::wait(&mut world, &mut lost, 1);
        let payees = payees(&mut lost, count, |_| true);
        let (order, _) = previewed(&world, &mut lost, &payees);
        let first = lost.place(&mut world, order.clone());
        assert_eq!(first.batch.len() > 2, count > 1);
        if pays_rent {
            lost.place(&mut world, send(&stranger(2).0, 20_000));
        }
        let mut words = lost.restored(&mut world, 0);
        let dearer = Order { fee_rate: Some(30.0), agreed: Default::default(), ..order };
        attempt(&mut world, &mut words, dearer);
        assert_eq!(world.base.pending(&first.txid.unwrap()).is_some(), pays_rent, "{count}");
        crate::steps::wait(&mut world, &mut words, 1);
        assert_eq!(world.payments_to(&stranger(2).1), usize::from(pays_rent));
        assert_eq!(times_paid(&world, &payees), vec![1; payees.len()]);
        crate::steps::assert_all_free(&mut world, &mut words);
    }
}
