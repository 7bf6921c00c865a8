//! Bare keys: which wallets take them, and what a copy whose file lacks one makes of its order.

use std::time::Duration;

use bitcoin::Sequence;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Holding, State};
use kestrel_wallet::{Action, Error, FeeLimit, Ledger, Order, Posting, Share, Side, Terms};

use crate::cheat::{Cheat, build, output, payload};
use crate::preview_keys::with_key;
use crate::providers::{Line, Provider};
use crate::replacing::at;
use crate::steps::{deposit, quoted, signed, stranger, swap, wait};
use crate::trader::{COIN, Trader, market, sell, send};
use crate::world::World;

pub fn keyed(key: &str, action: Action) -> Order {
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
            // An equal order with another key is a new one, which the other copy may have placed too.
            let next = keyed("april", action.clone());
            let refusal = copy.wallet.place(&world.shown(), 0, &next);
            assert!(matches!(refusal, Err(Error::BareKey(_))), "{refusal:?}");
            copy.wallet.declare_only_copy(&world.shown()).unwrap();
            copy.wallet.place(&world.shown(), 0, &next).unwrap();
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
        let ties = kestrel_wallet::Ties { key: Some("k".into()), ..Default::default() };
        let first = wallet.propose_tied(&shown, (0, &ties), terms, &share, None.into());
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
    let ties = kestrel_wallet::Ties { key: Some("k".into()), ..Default::default() };
    buyer.wallet.take(&world.shown(), (0, &ties), &offer, None.into()).unwrap();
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
fn a_repeat_that_takes_the_coin_of_its_unseen_order_pays_once() {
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

/// Its owner has declared nothing.
fn usual_wallet() -> (World, Trader) {
    let mut world = World::new();
    let payer = Trader::undeclared(&mut world, 1).with_funds(&mut world);
    (world, payer)
}

#[test]
fn a_wallet_takes_no_bare_key_until_it_is_declared_the_only_copy() {
    let (mut world, mut payer) = usual_wallet();
    let items = payer.items();
    for dry_run in [true, false] {
        let refusal = payer.wallet.place(&world.shown(), 0, &Order { dry_run, ..rent() });
        assert_eq!(refusal.unwrap_err().code(), "bare_key");
    }
    assert_eq!((payer.items(), payer.wallet.info().other_copy), (items, None));
    payer.wallet.declare_only_copy(&world.shown()).unwrap();
    payer.save();
    payer.restart(&world);
    let id = payer.place(&mut world, rent()).id;
    // A saved key gives its item even where a new one is refused.
    let mut copy = payer.backed_up(&world);
    assert_eq!(copy.place(&mut world, rent()).id, id);
    assert_eq!(copy.wallet.recall(Some("tax"), &()).unwrap_err().code(), "bare_key");
}

/// Two payments reach only a miner, and a deposit follows. A disk image repeats them, with any text for a key.
#[test]
fn a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key() {
    for repeated in [&[0][..], &[1], &[0, 1]] {
        let (mut world, mut payer) = usual_wallet();
        deposit(&mut world, &mut payer, 2 * COIN);
        let mut image = payer.copied(&world);
        let lost = [1, 2].map(|payee| {
            let order = with_key(&world, &mut payer, send(&stranger(payee).0, 9_000));
            let item = payer.place(&mut world, order.clone());
            (order, signed(&world, &item))
        });
        world.base.forget_pending();
        deposit(&mut world, &mut image, COIN / 100);
        for (order, _) in repeated.iter().map(|&nth| &lost[nth]) {
            let key = order.key.as_deref().unwrap();
            let ends = (1..=key.len()).flat_map(|end| [1, 6, 13, 25].map(|kept| (end, kept)));
            for text in ends.map(|(end, kept)| &key[end.saturating_sub(kept)..end]).chain(["rent"])
            {
                let cut = Order { key: Some(text.into()), ..order.clone() };
                let code = image.order(&mut world, cut).unwrap_err().code();
                assert!(["bare_key", "bad_request"].contains(&code), "{text}: {code}");
            }
            image.place(&mut world, order.clone());
        }
        world.mine(1);
        lost.into_iter().for_each(|(_, tx)| _ = world.send(tx));
        world.mine(1);
        assert_eq!([1, 2].map(|payee| world.payments_to(&stranger(payee).1)), [1, 1]);
    }
}

#[test]
fn a_bare_key_changes_no_orders_coins() {
    let (mut world, mut maker, mut owner) = market();
    let offer = maker.list(&mut world, 100, 9_000).1;
    deposit(&mut world, &mut owner, COIN / 10);
    let [bare, usual] = [Some("k".to_owned()), None].map(|key| {
        let (mut payer, mut buyer) = (owner.copied(&world), owner.copied(&world));
        let order = Order { key: key.clone(), ..send(&stranger(1).0, 9_000).into() };
        let payment = payer.place(&mut world, order).txid.unwrap();
        let paid_from = world.inputs(payment);
        world.base.forget_pending();
        let ties = kestrel_wallet::Ties { key, ..Default::default() };
        let id = buyer.wallet.take(&world.shown(), (0, &ties), &offer, None.into()).unwrap();
        buyer.flush(&mut world);
        let bought_from = world.inputs(buyer.wallet.activity(id).unwrap().txid.unwrap());
        world.base.forget_pending();
        (paid_from, bought_from)
    });
    assert_eq!(bare, usual);
}

#[test]
fn an_order_whose_preview_lacked_its_bare_key_is_placed_as_agreed() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 3 * COIN);
    let rent = keyed("rent", send(&stranger(1).0, 2 * COIN));
    let agreed = crate::orders::preview(&mut payer, &world, rent.action.clone()).unwrap().agreed;
    let fee = agreed.fee;
    assert_eq!(payer.place(&mut world, Order { agreed, ..rent }).fee, fee);
}

#[test]
fn a_signers_small_order_with_a_bare_key_leaves_the_coin_that_its_next_needs() {
    let (mut world, mut owner, _) = market();
    deposit(&mut world, &mut owner, COIN / 10);
    let mut watcher = owner.watched(&mut world);
    watcher.wallet.declare_only_copy(&world.shown()).unwrap();
    for (key, amount) in [("small", 9_000), ("large", COIN / 2)] {
        let asked = watcher.ask(&world, keyed(key, send(&stranger(1).0, amount)));
        let Ok(kestrel_wallet::api::Placement::Unsigned(unsigned)) = asked else { panic!() };
        world.send(crate::watching::finished(&owner.sign(&world, &unsigned)[0])).unwrap();
    }
    world.mine(1);
    assert_eq!(world.payments_to(&stranger(1).1), 2);
}

#[test]
fn a_small_order_with_a_bare_key_leaves_the_coin_that_a_large_preview_needs() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, COIN / 10);
    let large = with_key(&world, &mut payer, send(&stranger(1).0, COIN / 2));
    payer.place(&mut world, keyed("small", send(&stranger(2).0, 9_000)));
    payer.order(&mut world, large).unwrap();
}

/// So no choice of coins makes a bare key safe in a disk image, short of spending them all.
#[test]
fn an_image_sees_the_same_whichever_coin_its_unshown_order_has_spent() {
    let [before, after] = [true, false].map(|is_before_deposit| {
        let (mut world, mut payer, _) = market();
        let script = payer.wallet.receive(false).coin_script;
        let (mut image, rent) = (payer.copied(&world), keyed("rent", send(&stranger(1).0, 9_000)));
        world.pay(&script, COIN / 2, 0);
        world.mine(1);
        if !is_before_deposit {
            payer.sync(&mut world);
        }
        let shown = world.shown_at(payer.applied.height());
        payer.wallet.place(&shown, 0, &rent).unwrap();
        payer.flush(&mut world);
        world.base.forget_pending();
        image.sync(&mut world);
        ((world.shown().block(), image.facts()), world.inputs(payer.items()[0].txid.unwrap()))
    });
    assert_eq!(before.0, after.0);
    assert!(before.1.iter().all(|coin| !after.1.contains(coin)));
}

#[test]
fn a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone() {
    let (mut world, mut payer, _) = market();
    payer.place(&mut world, dear_bill());
    wait(&mut world, &mut payer, 1);
    let copies = [payer.backed_up(&world), payer.restored(&mut world, 0)];
    for mut copy in copies {
        let is_refused = |world: &mut World, copy: &mut Trader| {
            copy.save();
            copy.restart(world);
            copy.sync(world);
            match copy.wallet.recall(Some("rent"), &()) {
                Err(Error::BareKey(_)) => true,
                recalled => recalled.unwrap().is_some(),
            }
        };
        assert!(is_refused(&mut world, &mut copy) && is_refused(&mut world, &mut copy));
        copy.wallet.declare_only_copy(&world.shown()).unwrap();
        assert!(!is_refused(&mut world, &mut copy));
        let mut copy_of_copy = copy.backed_up(&world);
        assert!(is_refused(&mut world, &mut copy_of_copy));
        // The declaration proves false.
        payer.place(&mut world, dear_bill());
        wait(&mut world, &mut payer, 1);
        assert!(is_refused(&mut world, &mut copy));
    }
}

#[test]
fn a_declaration_covers_the_earlier_orders_that_a_restore_has_yet_to_find() {
    let (mut world, mut payer, _) = market();
    payer.place(&mut world, dear_bill());
    world.mine(1);
    let mut copy = payer.restored_unsynced(&world, 0);
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    copy.sync(&mut world);
    copy.place(&mut world, rent());
}

#[test]
fn sales_and_swaps_are_no_sign_of_another_copy() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    swap(&mut world, &mut seller, &mut buyer);
    for mut trader in [seller, buyer] {
        wait(&mut world, &mut trader, 7);
        assert_eq!(trader.wallet.info().other_copy, None);
    }
}

#[test]
fn a_copy_takes_no_new_key_while_no_provider_has_some_of_its_blocks() {
    let (mut world, mut payer, _) = market();
    let (mut copy, rent) = (payer.backed_up(&world), keyed("rent", send(&stranger(1).0, 9_000)));
    payer.place(&mut world, rent.clone());
    world.mine(40);
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    assert_refused_for_pruning(&world, &mut copy);
    copy.sync(&mut world);
    let refusal = used_for_newest(&copy);
    assert_eq!(copy.order(&mut world, rent), Err(refusal));
}

#[test]
fn pruning_after_a_preview_bars_only_bare_keys_and_a_restart_changes_nothing() {
    let (mut world, payer, _) = market();
    let (mut copy, rent) =
        (payer.restored(&mut world, 0), keyed("rent", send(&stranger(1).0, 9_000)));
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    copy.place(&mut world, send(&stranger(2).0, 9_000));
    world.pay(&copy.wallet.receive(false).coin_script, COIN, 0);
    world.mine(40);
    for _ in 0..2 {
        assert_refused_for_pruning(&world, &mut copy);
        let previewed = with_key(&world, &mut copy, rent.action.clone());
        copy.place(&mut world, previewed);
        copy.restart(&world);
    }
    copy.sync(&mut world);
    copy.place(&mut world, rent);
}

#[test]
fn a_key_holds_once_its_quote_has_a_fill() {
    for tokens in [100, 300] {
        let (mut world, mut maker, mut taker) = market();
        let older = (maker.copied(&world), maker.backed_up(&world));
        let (quote, shown) = (quoted(&world, &mut maker).0, world.shown());
        maker.wallet.remember(Some("k"), &(), quote);
        maker.save();
        maker.restart(&world);
        maker.sync(&mut world);
        let share =
            maker.wallet.share(&shown, 0, (quote, Tokens(tokens)), &Default::default()).unwrap();
        let terms = share.terms.mirrored();
        let (_, psbt) = taker.wallet.propose(&shown, 0, terms, &share, None).unwrap();
        maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
        maker.flush(&mut world);
        for copy in older_copies(&mut world, older) {
            assert_eq!(copy.wallet.recall(Some("k"), &()), Err(used_for_newest(&copy)));
        }
    }
}

#[test]
fn a_maker_signs_only_with_its_tag_and_a_taker_signs_no_time_lock_in_its_place() {
    let (world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    maker.wallet.remember(Some("k"), &(), quote);
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let with = |tag: u32| Share { tag: Some(Sequence(tag)), ..share.clone() };
    let mut propose = |share| taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None);
    for sequence in [0, 1_000, u32::MAX] {
        assert!(matches!(propose(with(sequence)), Err(Error::Unsafe(_))));
    }
    let (id, psbt) = propose(with(1 << 31)).unwrap();
    assert!(matches!(maker.wallet.accept(&shown, 0, &share, psbt), Err(Error::Unsafe(_))));
    let again = taker.wallet.propose_again(&shown, id, ask.mirrored(), &share, None.into());
    maker.wallet.accept(&shown, 0, &share, again.unwrap().1).unwrap();
}

/// Restores from the words while one of two providers is dead, and checks a new key.
fn restore_with_half(world: &World, lost: &Trader, provider: Provider) -> Trader {
    let mut copy = lost.restored_unsynced(world, 0);
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    let mut line = Line::to([provider, Provider::mute()]);
    // The wallet would otherwise read these few blocks itself.
    line.is_metered = true;
    assert_eq!(recall_after(world, line, &mut copy), Ok(None));
    copy
}

#[test]
fn a_copy_whose_only_provider_hides_something_takes_a_new_key_in_the_end() {
    let (world, payer, _) = market();
    let copy = restore_with_half(&world, &payer, Provider::hiding());
    assert!(copy.wallet.info().gaps.iter().any(|it| it.contains("hiding")));
}

#[test]
fn a_sale_to_a_quote_is_no_sign_of_a_gap() {
    let (mut world, mut maker, mut taker) = market();
    let (bid, shown) =
        (Terms { side: Side::Buy, tokens: Tokens(300), price: 90_000 }, world.shown());
    let quote = maker.wallet.quote(&shown, 0, &Posting::new(bid, Tokens(1), 60)).unwrap();
    let share = maker.wallet.share(&shown, 0, (quote, bid.tokens), &Default::default()).unwrap();
    let (_, psbt) = taker.wallet.propose(&shown, 0, bid.mirrored(), &share, None).unwrap();
    maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    maker.flush(&mut world);
    world.mine(1);
    let gaps = restore_with_half(&world, &taker, Provider::honest()).wallet.info().gaps;
    assert!(gaps.iter().all(|it| !it.contains("hiding")), "{gaps:?}");
}

#[test]
fn only_the_genesis_may_lack_the_parents_of_its_change() {
    let (mut world, mut issuer, mut other) = market();
    let paid = issuer.place(&mut world, send(&other.wallet.receive(false).coin_address, 1_000));
    world.mine(1);
    let change = world.transaction(paid.txid.unwrap()).unwrap().output.last().unwrap().clone();
    // Like a genesis, it pays a change key from coin that no search finds.
    let funder = Cheat::new(&other);
    let genesis = build(&[funder.coin(&world)], vec![output(900_000, &change.script_pubkey)]);
    world.send(funder.sign(&world, genesis.clone())).unwrap();
    world.mine(1);
    for is_genesis in [false, true] {
        world.network.genesis_txid = is_genesis.then(|| genesis.compute_txid());
        let gaps = restore_with_half(&world, &issuer, Provider::honest()).wallet.info().gaps;
        assert_eq!(gaps.iter().all(|it| !it.contains("hiding")), is_genesis, "{gaps:?}");
    }
}

/// Lets a wallet search with these providers for a while, and gives what it then makes of a new key.
fn recall_after(world: &World, mut line: Line, trader: &mut Trader) -> Result<Option<u64>, Error> {
    trader.observe(world, &world.shown());
    for _ in 0..50 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((world, &world.shown()), &mut trader.wallet, Duration::from_secs(1), |_| {});
    }
    trader.wallet.ready_to_sign(&world.shown())?;
    trader.wallet.recall(Some("rent"), &())
}

fn assert_refused_for_pruning(world: &World, trader: &mut Trader) {
    let pruned = Line::to([Provider::pruned(world.base.tip().height() - 5)]);
    let recalled = recall_after(world, pruned, trader);
    assert!(
        matches!(&recalled, Err(Error::BareKey(why)) if why.contains("pruned")),
        "{recalled:?}"
    );
}

fn rent() -> Order {
    keyed("rent", send(&stranger(1).0, 9_000))
}

/// A payment that pays enough to replace whatever spends the same coin.
fn dear_bill() -> Order {
    at(50.0, send(&stranger(3).0, 9_000))
}

#[test]
fn a_key_holds_for_the_purchase_of_an_offer() {
    let (mut world, mut seller, mut buyer) = market();
    let take = keyed("lot", Action::Take(seller.list(&mut world, 100, 9_000).1));
    buyer.sync(&mut world);
    let older = (buyer.copied(&world), buyer.backed_up(&world));
    buyer.place(&mut world, take.clone());
    for mut copy in older_copies(&mut world, older) {
        let refusal = used_for_newest(&copy);
        assert_eq!(copy.order(&mut world, take.clone()), Err(refusal));
    }
}

#[test]
fn a_repeated_cancellation_does_not_end_the_offer_that_has_its_id_in_a_copy() {
    let (mut world, mut seller, _) = market();
    let (older, mut early) =
        ((seller.copied(&world), seller.backed_up(&world)), seller.backed_up(&world));
    // The quote takes an id, and leaves nothing on the chain.
    let quote = quoted(&world, &mut seller).0;
    seller.wallet.withdraw(quote).unwrap();
    let cancel = keyed("end", Action::Cancel(seller.list(&mut world, 100, 9_000).0));
    seller.list(&mut world, 200, 19_000);
    seller.restart(&world);
    seller.sync(&mut world);
    seller.place(&mut world, cancel.clone());
    early.sync(&mut world);
    let repeat = early.order(&mut world, cancel.clone());
    assert!(matches!(repeat, Err(Error::BareKey(_))), "{repeat:?}");
    for mut copy in older_copies(&mut world, older) {
        let repeat = copy.order(&mut world, cancel.clone());
        assert!(matches!(repeat, Err(Error::KeyUsedElsewhere(_))), "{repeat:?}");
    }
}

#[test]
fn both_keys_hold_when_an_order_with_one_input_is_bumped_or_cancelled() {
    for action in [Action::Bump, Action::Cancel] {
        let (mut world, mut payer, _) = market();
        let older = (payer.copied(&world), payer.backed_up(&world));
        let change = keyed("change", action(payer.place(&mut world, rent()).id));
        payer.place(&mut world, change.clone());
        let orders = [rent(), change];
        for mut copy in older_copies(&mut world, older) {
            for order in &orders {
                let repeat = copy.order(&mut world, order.clone());
                assert!(matches!(repeat, Err(Error::KeyUsedElsewhere(_))), "{repeat:?}");
            }
        }
    }
}

#[test]
fn a_key_holds_though_its_order_spends_only_outputs_of_the_genesis_transaction() {
    for is_tokens in [false, true] {
        let (mut world, mut first, mut other) = market();
        let (funder, to) = (Cheat::new(&first), first.wallet.receive(true));
        let outputs =
            vec![output(546, &to.token_script), output(900_000, &to.coin_script), payload(&[], 0)];
        let genesis = build(&[funder.tokens(&world), funder.coin(&world)], outputs);
        let genesis = funder.sign(&world, genesis);
        world.network.genesis_txid = Some(genesis.compute_txid());
        world.send(genesis).unwrap();
        world.mine(1);
        let (mut issuer, to) = (first.restored(&mut world, 0), other.wallet.receive(false));
        let to = if is_tokens { to.token_address } else { to.coin_address };
        issuer.wallet.declare_only_copy(&world.shown()).unwrap();
        let grant = keyed("grant", send(&to, 900));
        let txid = issuer.place(&mut world, grant.clone()).txid.unwrap();
        let inputs = &world.transaction(txid).unwrap().input;
        assert_eq!(inputs.iter().any(|it| it.sequence == Sequence(1)), is_tokens);
        world.mine(1);
        let mut copy = issuer.restored(&mut world, 0);
        let refusal = used_for_newest(&copy);
        assert_eq!(copy.order(&mut world, grant), Err(refusal));
    }
}

#[test]
fn a_copy_answers_a_second_key_for_an_offer_with_its_mined_purchase() {
    let (mut world, mut seller, mut buyer) = market();
    let take = Action::Take(seller.list(&mut world, 100, 9_000).1);
    buyer.sync(&mut world);
    let older = (buyer.copied(&world), buyer.backed_up(&world));
    let first = buyer.place(&mut world, keyed("first", take.clone()));
    assert_eq!(buyer.place(&mut world, keyed("second", take.clone())).id, first.id);
    for mut copy in older_copies(&mut world, older) {
        copy.wallet.declare_only_copy(&world.shown()).unwrap();
        assert_eq!(copy.place(&mut world, keyed("second", take.clone())).txid, first.txid);
    }
    // The seller's wallet has that transaction too, and has bought nothing.
    seller.sync(&mut world);
    assert!(seller.order(&mut world, take).is_err());
}

#[test]
fn a_dry_run_refuses_a_used_bare_key_as_its_order_would() {
    let (mut world, mut payer, _) = market();
    let order = keyed("march", send(&stranger(1).0, 9_000));
    payer.place(&mut world, order.clone());
    let again = Order { fee_rate: Some(7.0), dry_run: true, ..order };
    let shown = payer.wallet.place(&world.shown(), 0, &again);
    assert!(
        matches!(shown, Ok(kestrel_wallet::api::Outcome::Preview(it)) if it.advice.already_placed)
    );
    let other = Order { action: send(&stranger(1).0, 9_001), ..again };
    assert_eq!(payer.wallet.place(&world.shown(), 0, &other), Err(Error::KeyReused));
}
