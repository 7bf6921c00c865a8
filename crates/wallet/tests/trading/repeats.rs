//! Orders that are repeated with their bare keys, by a copy of the wallet whose file lacks those.

use std::time::Duration;

use bitcoin::Sequence;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Holding, State};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{
    Action, Archive, Error, FeeLimit, Ledger, Order, Posting, Share, Side, Tagged, Terms,
};

use crate::cheat::{Cheat, build, output, payload};
use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::replacing::at;
use crate::steps::{assert_all_free, deposit, quoted, signed, stranger, swap, wait};
use crate::trader::{COIN, TOKENS, Trader, market, sell, send};
use crate::world::World;

/// Long enough for the next key to get new lists.
pub const NAP: Duration = Duration::from_secs(10);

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
            assert!(matches!(refusal, Err(Error::KeyUnverifiable(_))), "{refusal:?}");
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
    let mut goal =
        |key, action| payer.wallet.begin_key_check(&shown, key, Some(action), Duration::ZERO);
    assert_eq!(goal("new", &coin), Ok(Some(shown.block().height)));
    assert!(goal("new", &tokens).unwrap() <= searched && goal("old", &coin) == Ok(None));
    assert!(searched < Some(shown.block().height));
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

/// Checks a key as a node does before an order, and gives the outcome and the seconds that it took.
pub fn check(
    world: &World,
    line: &mut Line,
    trader: &mut Trader,
    order: &Order,
) -> (Result<(), Error>, u64) {
    let (shown, key, began) = (world.shown(), order.key.as_deref().unwrap(), line.now);
    trader.observe(world, &shown);
    let mut height = None;
    loop {
        let (now, wallet) = (line.now, &mut trader.wallet);
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(now));
        line.run((world, &shown), wallet, ROUND_TRIP, |_| {});
        let begun = match height {
            Some(_) => Ok(height),
            None => wallet.begin_key_check(&shown, key, Some(&order.action), line.now),
        };
        let checked = begun.and_then(|goal| wallet.check_key(key, *height.insert(goal.unwrap())));
        let waited = (line.now - began).as_secs();
        if !matches!(checked, Err(Error::Rescanning(_))) || waited >= 300 {
            return (checked, waited);
        }
    }
}

/// A provider that never shows its mempool.
pub fn mute() -> Provider {
    Provider::new(|world, it| world.answer(it).filter(|_| !matches!(it, Query::Tags(_))))
}

/// Two quick liars, and an honest provider whose every answer takes `seconds`.
fn outnumbered(seconds: u64) -> Line {
    let honest = Provider { delay: Duration::from_secs(seconds), ..Provider::honest() };
    Line::to([Provider::hiding(), Provider::hiding(), honest])
}

#[track_caller]
pub fn assert_undecided((checked, _): (Result<(), Error>, u64)) {
    assert!(matches!(checked, Err(Error::KeyUndecided(_))), "{checked:?}");
}

#[track_caller]
fn assert_used((checked, _): (Result<(), Error>, u64)) {
    assert!(matches!(checked, Err(Error::KeyUsedElsewhere(_))), "{checked:?}");
}

#[test]
fn a_key_does_not_count_as_unused_while_the_node_hears_nobody() {
    let ((world, mut payer, _), (to, _)) = (market(), stranger(1));
    let (shown, rent) = (world.shown(), keyed("rent", send(&to, 9_000)));
    let mut line = Line::to([mute(), mute(), mute()]);
    line.now = Duration::from_secs(60);
    let goal = payer.wallet.begin_key_check(&shown, "rent", Some(&rent.action), line.now);
    line.run((&world, &shown), &mut payer.wallet, Duration::from_secs(15), |_| {});
    let checked = payer.wallet.check_key("rent", goal.unwrap().unwrap());
    assert!(matches!(checked, Err(Error::Rescanning(_))), "{checked:?}");
    // Providers that are heard and show no mempool have not called the key unused either.
    let (checked, _) = check(&world, &mut line, &mut payer, &rent);
    assert!(matches!(checked, Err(Error::Rescanning(_))), "{checked:?}");
    line.providers[0] = Provider::honest();
    let (checked, waited) = check(&world, &mut line, &mut payer, &rent);
    assert!(checked.is_ok() && waited <= 10, "{checked:?} after {waited} s");
}

#[test]
fn one_honest_provider_ends_a_keys_wait_in_seconds_whatever_the_others_hide_or_hold() {
    let tempers: [fn() -> Provider; 3] = [mute, Provider::hiding, || Provider::new(|_, _| None)];
    for (temper, held) in (0..3).flat_map(|temper| (0..3).map(move |held| (temper, held))) {
        let (mut world, mut payer, _) = market();
        let (shown, rent) = (world.shown(), keyed("rent", send(&stranger(1).0, 9_000)));
        (0..held).for_each(|_| world.mine(1));
        let mut line = Line::to([tempers[temper](), tempers[temper](), Provider::honest()]);
        let goal = payer.wallet.begin_key_check(&shown, "rent", Some(&rent.action), line.now);
        for _ in 0..10 {
            line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
            line.run((&world, &shown), &mut payer.wallet, Duration::from_secs(1), |_| {});
        }
        let checked = payer.wallet.check_key("rent", goal.unwrap().unwrap());
        assert_eq!(checked, Ok(()), "temper {temper}, {held} blocks held");
    }
}

#[test]
fn a_key_waits_for_a_provider_that_is_still_reading_its_mempool() {
    let (mut world, mut payer, _) = market();
    let (mut image, rent) = (payer.copied(&world), keyed("rent", send(&stranger(1).0, 9_000)));
    payer.place(&mut world, rent.clone());
    assert_undecided(check(&world, &mut outnumbered(18), &mut image, &rent));
}

#[test]
fn a_running_copy_spares_the_coin_of_a_payment_that_was_made_after_its_start() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 2 * COIN);
    let (mut copy, mut line) = (payer.restored(&mut world, 0), outnumbered(0));
    let minute = Duration::from_secs(60);
    line.providers.iter_mut().for_each(|it| it.heard_at = Some(Duration::ZERO));
    line.run((&world, &world.shown()), &mut copy.wallet, minute, |_| {});
    payer.place(&mut world, send(&stranger(1).0, 9_000));
    await_lists(&world, &mut line, &mut copy);
    copy.place(&mut world, at(50.0, send(&stranger(2).0, 9_000)));
    world.mine(1);
    assert_eq!([1, 2].map(|payee| world.payments_to(&stranger(payee).1)), [1, 1]);
}

/// Waits as a node does before it chooses an order's coins.
pub fn await_lists(world: &World, line: &mut Line, trader: &mut Trader) {
    let ordered_at = line.now;
    trader.wallet.survey_before_order(ordered_at);
    while trader.wallet.lists_awaited_until(ordered_at).is_some_and(|until| line.now < until) {
        line.run((world, &world.shown()), &mut trader.wallet, Duration::from_millis(250), |_| {});
    }
}

/// How often a copy's payee is paid, if the original then pays someone else at a higher fee.
fn payments_of_copy(mut line: Line, has_just_asked: bool) -> usize {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 2 * COIN);
    if has_just_asked {
        await_lists(&world, &mut line, &mut payer);
    }
    payer.copied(&world).place(&mut world, send(&stranger(1).0, 9_000));
    await_lists(&world, &mut line, &mut payer);
    payer.place(&mut world, at(50.0, send(&stranger(2).0, 9_000)));
    world.mine(1);
    world.payments_to(&stranger(1).1)
}

#[test]
fn a_wallet_with_no_sign_of_its_copy_spares_the_coin_of_that_ones_payment() {
    for delay in [0, 2].map(Duration::from_secs) {
        let line = Line::to([Provider { delay, ..Provider::honest() }]);
        assert_eq!(payments_of_copy(line, false), 1, "after {delay:?}");
    }
    assert_eq!(payments_of_copy(outnumbered(0), false), 1);
}

#[test]
fn a_wallet_spares_the_coin_of_a_payment_that_was_made_just_after_it_asked() {
    assert_eq!(payments_of_copy(outnumbered(0), true), 1);
    let slow = Provider { delay: Duration::from_millis(600), ..Provider::honest() };
    assert_eq!(payments_of_copy(Line::to([Provider::hiding(), mute(), slow]), true), 1);
}

#[test]
fn a_silent_provider_delays_only_the_first_order_of_a_burst() {
    let (world, mut payer, _) = market();
    let mut line = Line::to([mute(), Provider::honest()]);
    await_lists(&world, &mut line, &mut payer);
    let began = line.now;
    await_lists(&world, &mut line, &mut payer);
    assert!(line.now - began <= Duration::from_millis(500), "{:?}", line.now - began);
}

#[test]
#[should_panic(expected = "open bug copy-replaces-acknowledged-payment")]
fn a_previews_key_spares_a_payment_that_a_copy_has_made_since_the_preview() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 2 * COIN);
    await_lists(&world, &mut outnumbered(0), &mut payer);
    let order = at(50.0, send(&stranger(2).0, 9_000));
    let order = crate::preview_keys::with_key(&world, &mut payer, order);
    payer.copied(&world).place(&mut world, send(&stranger(1).0, 9_000));
    let _ = payer.order(&mut world, order);
    world.mine(1);
    assert_eq!(world.payments_to(&stranger(1).1), 1, "open bug copy-replaces-acknowledged-payment");
}

#[test]
fn a_migration_leaves_out_what_another_copy_is_paying_with() {
    let (mut world, mut payer, _) = market();
    for index in (30..world.network.ring_keys + 30).step_by(30) {
        world.pay(&crate::reach::script_at(&payer, 0, index), 50_000, 0);
        wait(&mut world, &mut payer, 1);
    }
    payer.copied(&world).place(&mut world, Action::Send { to: stranger(1).0, amount: None });
    crate::orders::preview(&mut payer, &world, Action::Migrate).unwrap();
    await_lists(&world, &mut Line::to([Provider::honest()]), &mut payer);
    assert_eq!(payer.order(&mut world, Action::Migrate).unwrap_err().code(), "wrong_state");
}

#[test]
fn previews_do_not_put_off_a_key_that_waits_for_a_silent_provider() {
    let (world, mut payer, _) = market();
    let (shown, mut line) = (world.shown(), Line::to([mute(), Provider::honest()]));
    let goal = payer.wallet.begin_key_check(&shown, "rent", None, line.now).unwrap().unwrap();
    for _ in 0..8 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        payer.wallet.survey_before_order(line.now);
        line.run((&world, &shown), &mut payer.wallet, Duration::from_secs(1), |_| {});
    }
    assert_eq!(payer.wallet.check_key("rent", goal), Ok(()));
}

/// Two payments with bare keys reach only a miner, and a deposit follows. A disk image repeats those of
/// the `repeated` payees, and the miner then mines what it still can. Gives how often each was paid.
fn payments_after_image(repeated: &[u8]) -> [usize; 2] {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 2 * COIN);
    let mut image = payer.copied(&world);
    let order = |payee| keyed(&format!("rent-{payee}"), send(&stranger(payee).0, 9_000));
    let lost = [1, 2].map(|payee| {
        let item = payer.place(&mut world, order(payee));
        signed(&world, &item)
    });
    world.base.forget_pending();
    deposit(&mut world, &mut image, COIN / 100);
    repeated.iter().for_each(|&payee| _ = image.place(&mut world, order(payee)));
    world.mine(1);
    lost.into_iter().for_each(|tx| _ = world.send(tx));
    world.mine(1);
    [1, 2].map(|payee| world.payments_to(&stranger(payee).1))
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
    let large = crate::preview_keys::with_key(&world, &mut payer, send(&stranger(1).0, COIN / 2));
    payer.place(&mut world, keyed("small", send(&stranger(2).0, 9_000)));
    payer.order(&mut world, large).unwrap();
}

#[test]
#[should_panic(expected = "open bug disk-image-pays-bare-key-twice")]
fn a_disk_image_pays_no_unshown_order_twice() {
    assert_eq!(payments_after_image(&[1])[0], 1, "open bug disk-image-pays-bare-key-twice");
}

#[test]
#[should_panic(expected = "open bug image-repeats-in-order-and-pays-twice")]
fn a_disk_image_that_repeats_two_unshown_orders_pays_each_once() {
    assert_eq!(
        payments_after_image(&[1, 2]),
        [1, 1],
        "open bug image-repeats-in-order-and-pays-twice"
    );
}

#[test]
#[should_panic(expected = "open bug disk-image-pays-bare-key-twice")]
fn a_disk_image_that_repeats_only_the_later_of_two_unshown_orders_pays_it_once() {
    assert_eq!(payments_after_image(&[2])[1], 1, "open bug disk-image-pays-bare-key-twice");
}

/// So no choice of coins is safe for such a repeat, short of spending them all.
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
fn a_provider_that_never_ends_its_reading_is_awaited_once() {
    let (world, mut payer, _) = market();
    let endless = Provider { delay: Duration::from_secs(20), ..mute() };
    let mut line = Line::to([endless, Provider::honest()]);
    for (key, most) in [("first", 66), ("second", 6)] {
        let order = keyed(key, send(&stranger(1).0, 9_000));
        let (checked, waited) = check(&world, &mut line, &mut payer, &order);
        assert!(checked.is_ok() && waited <= most, "{checked:?} after {waited} s");
    }
}

#[test]
fn a_key_holds_though_its_order_is_not_yet_mined() {
    let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
    let (older, rent) = (payer.folder(), keyed("rent", send(&to, 9_000)));
    let first = payer.place(&mut world, rent.clone()).txid.unwrap();
    // The repeat prefers this smaller coin.
    let paid = world.pay(&payer.wallet.receive(false).coin_script, COIN / 2, 0).txid;
    world.mine_only(Vec::from_iter(world.transaction(paid).cloned()));
    payer.put_back(&world, &older);
    payer.sync(&mut world);
    let refusal = Error::KeyUndecided(
        format!("another copy's transaction {first} has it, and is not yet mined").into(),
    );
    assert_eq!(check(&world, &mut outnumbered(2), &mut payer, &rent).0, Err(refusal.clone()));
    assert_eq!(payer.order(&mut world, rent), Err(refusal));
    world.mine(1);
    assert_eq!(world.payments_to(&payee), 1);
}

#[test]
fn a_key_holds_though_its_order_spends_the_change_of_other_unmined_ones() {
    let (mut world, mut payer, mut other) = market();
    let (mut image, to) = (payer.copied(&world), other.wallet.receive(false));
    let orders =
        [keyed("coin", send(&to.coin_address, 9_000)), keyed("tokens", send(&to.token_address, 5))];
    for order in &orders {
        payer.place(&mut world, order.action.clone());
        payer.place(&mut world, order.clone());
    }
    let mut line = outnumbered(2);
    orders.iter().for_each(|order| assert_undecided(check(&world, &mut line, &mut image, order)));
    let next = keyed("next", orders[0].action.clone());
    assert_eq!(check(&world, &mut line, &mut image, &next).0, Ok(()));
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
            match check(world, &mut Line::to([Provider::honest()]), copy, &rent()) {
                (Err(Error::KeyUnverifiable(_)), 0) => true,
                (checked, _) => checked.map(|()| false).unwrap(),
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
fn a_key_holds_though_most_providers_hide_its_mined_payment() {
    let (mut world, mut payer, _) = market();
    let mut image = payer.copied(&world);
    let rent = keyed("rent", send(&stranger(1).0, 9_000));
    payer.place(&mut world, rent.clone());
    world.mine(1);
    assert_used(check(&world, &mut outnumbered(1), &mut image, &rent));
}

#[test]
fn a_copy_takes_no_new_key_while_no_provider_has_some_of_its_blocks() {
    let (mut world, mut payer, _) = market();
    let (mut copy, rent) = (payer.backed_up(&world), keyed("rent", send(&stranger(1).0, 9_000)));
    payer.place(&mut world, rent.clone());
    world.mine(40);
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    let mut pruned = Line::to([Provider::pruned(world.base.tip().height() - 5)]);
    let (checked, _) = check(&world, &mut pruned, &mut copy, &rent);
    assert!(
        matches!(&checked, Err(Error::KeyUnverifiable(why)) if why.contains("pruned")),
        "{checked:?}"
    );
    copy.sync(&mut world);
    assert_used(check(&world, &mut Line::to([Provider::honest()]), &mut copy, &rent));
}

#[test]
fn pruning_after_a_preview_bars_only_bare_keys_and_a_restart_changes_nothing() {
    let (mut world, payer, _) = market();
    let (mut copy, rent) =
        (payer.restored(&mut world, 0), keyed("rent", send(&stranger(1).0, 9_000)));
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    await_lists(&world, &mut Line::to([Provider::honest()]), &mut copy);
    copy.place(&mut world, send(&stranger(2).0, 9_000));
    world.pay(&copy.wallet.receive(false).coin_script, COIN, 0);
    world.mine(40);
    for _ in 0..2 {
        let mut pruned = Line::to([Provider::pruned(world.base.tip().height() - 5)]);
        let (checked, _) = check(&world, &mut pruned, &mut copy, &rent);
        assert!(
            matches!(&checked, Err(Error::KeyUnverifiable(why)) if why.contains("pruned")),
            "{checked:?}"
        );
        let previewed = crate::preview_keys::with_key(&world, &mut copy, rent.action.clone());
        copy.place(&mut world, previewed);
        copy.restart(&world);
    }
    copy.sync(&mut world);
    assert_eq!(check(&world, &mut Line::to([Provider::honest()]), &mut copy, &rent).0, Ok(()));
}

#[test]
fn a_liar_holds_up_only_the_key_that_begins_a_survey_and_only_for_a_while() {
    let (mut world, mut payer, _) = market();
    let paid = world.pay(&payer.wallet.receive(false).coin_script, COIN, 0);
    let liars: [&dyn Fn() -> Provider; 4] = [
        &|| Provider::new(|_, _| None),
        &mute,
        &|| {
            Provider::altering(|it| {
                if let Answer::Tags { tip, .. } = it {
                    tip.height += 1
                }
            })
        },
        &|| {
            let guess = move |n: u32| Tagged {
                txid: paid.txid,
                from: paid,
                sequence: Sequence(1 << 31 | n),
            };
            Provider::altering(move |it| {
                if let Answer::Tags { tags, .. } = it {
                    tags.extend((0..5_000).map(guess));
                }
            })
        },
    ];
    for liar in liars {
        let (mut image, mut line) = (payer.copied(&world), Line::to([liar(), Provider::honest()]));
        for (key, most) in [("first", 6), ("second", 0), ("third", 0)] {
            let order = keyed(key, send(&stranger(1).0, 9_000));
            let (checked, waited) = check(&world, &mut line, &mut image, &order);
            assert!(checked.is_ok() && waited <= most, "{checked:?} after {waited} s");
        }
    }
}

#[test]
fn a_key_holds_once_its_quote_has_a_fill() {
    for tokens in [100, 300] {
        let (mut world, mut maker, mut taker) = market();
        let (older, mut early) =
            ((maker.copied(&world), maker.backed_up(&world)), maker.copied(&world));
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
        assert_undecided(check(&world, &mut outnumbered(2), &mut early, &keyed("k", sell(5, 900))));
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

#[test]
fn a_copy_does_not_replace_the_unmined_order_of_a_later_one() {
    for is_repeated_first in [false, true] {
        let (mut world, mut payer, mut payee) = market();
        deposit(&mut world, &mut payer, 2 * COIN);
        let mut copy = payer.copied(&world);
        // Its tag is on the tokens, and its fee is from the smaller coin.
        let rent = keyed("rent", send(&payee.wallet.receive(false).token_address, 5));
        payer.place(&mut world, rent.clone());
        let (mut line, bill) = (outnumbered(2), |amount| at(50.0, send(&stranger(1).0, amount)));
        if is_repeated_first {
            assert_undecided(check(&world, &mut line, &mut copy, &rent));
        }
        assert_eq!(
            check(&world, &mut line, &mut copy, &keyed("bill", bill(9_000).action)).0,
            Ok(())
        );
        copy.place(&mut world, bill(9_000));
        world.mine(1);
        assert_eq!(payee.audit(&mut world).0, i128::from(TOKENS + 5));
        assert_all_free(&mut world, &mut copy);
    }
}

#[test]
fn a_key_is_free_again_once_a_block_has_shut_its_listed_order_out() {
    let (mut world, mut payer, _) = market();
    let (mut copy, mut line) = (payer.copied(&world), Line::to([Provider::honest()]));
    let orders = ["march", "april"].map(|key| keyed(key, send(&stranger(1).0, 9_000)));
    let (cheat, back) = (Cheat::new(&payer), payer.wallet.receive(true).coin_script);
    let rival = cheat.sign(&world, build(&[cheat.coin(&world)], vec![output(COIN / 2, &back)]));
    orders.iter().for_each(|order| _ = payer.place(&mut world, order.clone()));
    orders.iter().for_each(|order| assert_undecided(check(&world, &mut line, &mut copy, order)));
    world.mine_only(vec![rival]);
    copy.sync(&mut world);
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    line.now += NAP;
    orders
        .iter()
        .for_each(|order| assert_eq!(check(&world, &mut line, &mut copy, order).0, Ok(())));
    copy.place(&mut world, orders[0].clone());
}

/// Restores from the words while one of two providers is dead, and checks a new key.
fn restore_with_half(world: &World, lost: &Trader, provider: Provider) -> Trader {
    let mut copy = lost.restored_unsynced(world, 0);
    copy.wallet.declare_only_copy(&world.shown()).unwrap();
    let mut line = Line::to([provider, Provider::new(|_, _| None)]);
    let order = keyed("new", send(&stranger(1).0, 9_000));
    let (checked, waited) = check(world, &mut line, &mut copy, &order);
    assert!(checked.is_ok() && waited <= 50, "{checked:?} after {waited} s");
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

pub fn rent() -> Order {
    keyed("rent", send(&stranger(1).0, 9_000))
}

/// A payment that pays enough to replace whatever spends the same coin.
pub fn dear_bill() -> Order {
    at(50.0, send(&stranger(3).0, 9_000))
}

#[test]
fn a_copy_does_not_call_an_order_placed_that_its_own_payment_has_replaced() {
    for ancestors in 0..2 {
        let (mut world, mut payer, _) = market();
        let (mut copy, mut line) = (payer.copied(&world), Line::to([Provider::honest()]));
        for _ in 0..ancestors {
            payer.place(&mut world, send(&stranger(2).0, 9_000));
        }
        payer.place(&mut world, rent());
        let bill = Order { key: Some("bill".into()), ..dear_bill() };
        assert_eq!(check(&world, &mut line, &mut copy, &bill).0, Ok(()));
        copy.place(&mut world, bill);
        line.now += NAP;
        assert_eq!(check(&world, &mut line, &mut copy, &rent()).0, Ok(()));
        world.mine(1);
        copy.sync(&mut world);
        if ancestors > 0 {
            // The image never saw the rent's parent, and so can't tell that the rent is shut out.
            let refusal = copy.order(&mut world, rent());
            assert!(matches!(refusal, Err(Error::KeyUndecided(_))), "{refusal:?}");
            continue;
        }
        copy.place(&mut world, rent());
        world.mine(1);
        assert_eq!(world.payments_to(&stranger(1).1), 1);
    }
}

#[test]
fn a_key_holds_for_the_purchase_of_an_offer() {
    let (mut world, mut seller, mut buyer) = market();
    let take = keyed("lot", Action::Take(seller.list(&mut world, 100, 9_000).1));
    buyer.sync(&mut world);
    let (older, mut early) =
        ((buyer.copied(&world), buyer.backed_up(&world)), buyer.copied(&world));
    buyer.place(&mut world, take.clone());
    assert_undecided(check(&world, &mut outnumbered(2), &mut early, &take));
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
    let wait = seller.wallet.begin_key_check(&world.shown(), "end", Some(&cancel.action), NAP);
    assert_eq!(wait, Ok(None), "a cancellation never waits");
    seller.place(&mut world, cancel.clone());
    early.sync(&mut world);
    let repeat = early.order(&mut world, cancel.clone());
    assert!(matches!(repeat, Err(Error::KeyUnverifiable(_))), "{repeat:?}");
    for mut copy in older_copies(&mut world, older) {
        let repeat = copy.order(&mut world, cancel.clone());
        assert!(matches!(repeat, Err(Error::KeyUsedElsewhere(_))), "{repeat:?}");
    }
}

#[test]
fn both_keys_hold_when_an_order_with_one_input_is_bumped_or_cancelled() {
    for action in [Action::Bump, Action::Cancel] {
        let (mut world, mut payer, _) = market();
        let (older, mut early) =
            ((payer.copied(&world), payer.backed_up(&world)), payer.copied(&world));
        let change = keyed("change", action(payer.place(&mut world, rent()).id));
        payer.place(&mut world, change.clone());
        let orders = [rent(), change];
        assert_undecided(check(&world, &mut outnumbered(2), &mut early, &orders[0]));
        assert_undecided((early.order(&mut world, orders[1].clone()).map(drop), 0));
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
fn a_copy_does_not_call_a_purchase_placed_once_its_offer_has_gone_to_another() {
    for is_restarted in [false, true] {
        let (mut world, mut seller, mut buyer) = market();
        let (id, offer) = seller.list(&mut world, 100, 9_000);
        let take = keyed("lot", Action::Take(offer));
        buyer.sync(&mut world);
        let (mut copy, mut line) = (buyer.copied(&world), Line::to([Provider::honest()]));
        buyer.place(&mut world, take.clone());
        assert_undecided(check(&world, &mut line, &mut copy, &take));
        copy.save();
        world.base.forget_pending();
        seller.place(&mut world, Action::Cancel(id));
        world.mine(1);
        if is_restarted {
            copy.restart(&world);
        }
        copy.sync(&mut world);
        line.now += NAP;
        let checked = check(&world, &mut line, &mut copy, &take).0;
        assert_eq!(checked, Ok(()));
        assert_eq!(copy.order(&mut world, take), Err(Error::OfferUnknown));
        assert_all_free(&mut world, &mut copy);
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
fn a_copy_refuses_the_key_of_a_purchase_whose_offer_a_fork_has_put_back_in_the_mempool() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    let (opening, take) = (offer.outpoint.txid, keyed("lot", Action::Take(offer)));
    buyer.sync(&mut world);
    let mut copy = buyer.copied(&world);
    let purchase = buyer.place(&mut world, take.clone()).txid.unwrap();
    let both = [opening, purchase].map(|txid| world.transaction(txid).unwrap().clone());
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    both.into_iter().for_each(|tx| world.send(tx).unwrap());
    assert_undecided(check(&world, &mut Line::to([Provider::honest()]), &mut copy, &take));
}

#[test]
fn a_split_or_a_merge_spares_the_coin_of_another_copys_order() {
    let split = Action::Split { asset: Holding::Coin, output: None, parts: 2 };
    let merge = Action::Merge { asset: Holding::Coin, outputs: Vec::new() };
    for action in [split, merge] {
        let (mut world, mut payer, _) = market();
        for _ in 0..2 {
            deposit(&mut world, &mut payer, COIN / 8);
        }
        let (mut copy, (to, payee)) = (payer.copied(&world), stranger(1));
        payer.place(&mut world, keyed("rent", send(&to, COIN / 2)));
        let order = Order { key: Some("tidy".into()), ..at(50.0, action) };
        assert_eq!(check(&world, &mut Line::to([Provider::honest()]), &mut copy, &order).0, Ok(()));
        copy.place(&mut world, order);
        world.mine(1);
        assert_eq!(world.payments_to(&payee), 1);
    }
}

#[test]
fn one_providers_made_up_list_stops_no_split_or_merge() {
    let split = Action::Split { asset: Holding::Coin, output: None, parts: 2 };
    let merge = Action::Merge { asset: Holding::Coin, outputs: Vec::new() };
    for action in [split, merge] {
        let (mut world, mut payer, _) = market();
        deposit(&mut world, &mut payer, COIN / 8);
        let coins = payer.wallet.outputs(&world.shown()).unwrap().outputs;
        let liar = Provider::altering(move |answer| {
            if let Answer::Tags { tags, .. } = answer {
                let txid = bitcoin::hashes::Hash::all_zeros();
                let listed = |from| Tagged { txid, from, sequence: Sequence::ZERO };
                tags.extend(coins.iter().map(|coin| listed(coin.outpoint)));
            }
        });
        let mut line = Line::to([Provider::honest(), Provider::honest(), liar]);
        let order = keyed("tidy", action);
        assert_eq!(check(&world, &mut line, &mut payer, &order).0, Ok(()));
        payer.place(&mut world, order);
    }
}

#[test]
fn a_key_is_checked_against_the_blocks_that_a_dissent_holds() {
    for (held, is_repeat) in [(1, false), (1, true), (2, false), (2, true)] {
        let (mut world, mut payer, _) = market();
        let (mut image, shown) = (payer.copied(&world), world.shown());
        let rent = keyed("rent", send(&stranger(1).0, 9_000));
        image.observe(&world, &shown);
        if is_repeat {
            payer.place(&mut world, rent.clone());
        }
        world.mine(held);
        let mut line = Line::to([Provider::honest(), Provider::honest(), mute()]);
        let goal = image.wallet.begin_key_check(&shown, "rent", Some(&rent.action), line.now);
        for _ in 0..8 {
            line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
            line.run((&world, &shown), &mut image.wallet, Duration::from_secs(1), |_| {});
        }
        match (image.wallet.check_key("rent", goal.unwrap().unwrap()), is_repeat) {
            (Err(Error::KeyUndecided(_)), true) | (Ok(()), false) => {}
            other => panic!("{held}: {other:?}"),
        }
    }
}

#[test]
fn strangers_tags_that_fill_every_list_hold_up_no_key() {
    let (world, mut payer, _) = market();
    let crowded = || {
        Provider::new(|world, query| match (query, world.answer(query)?) {
            (Query::Tags(owners), Answer::Tags { tip, .. })
                if owners.ranges()?.iter().any(|it| it.start() < it.end()) =>
            {
                let (txid, from) = (bitcoin::hashes::Hash::all_zeros(), Default::default());
                let tags = vec![Tagged { txid, from, sequence: Sequence(1 << 31) }; 1_024];
                Some(Answer::Tags { tip, tags, dropped: Vec::new() })
            }
            (_, answer) => Some(answer),
        })
    };
    let (mut line, rent) =
        (Line::to([crowded(), crowded()]), keyed("rent", send(&stranger(1).0, 9_000)));
    assert_eq!(check(&world, &mut line, &mut payer, &rent), (Ok(()), 1));
}

#[test]
fn a_liars_short_list_admits_no_key_while_most_lists_are_cut_off() {
    let (world, mut payer, _) = market();
    let full = || {
        Provider::new(|world, query| match world.answer(query)? {
            Answer::Tags { tip, .. } => {
                let (txid, from) = (bitcoin::hashes::Hash::all_zeros(), Default::default());
                let tags = vec![Tagged { txid, from, sequence: Sequence(1 << 31) }; 1_024];
                Some(Answer::Tags { tip, tags, dropped: Vec::new() })
            }
            answer => Some(answer),
        })
    };
    let mut line = Line::to([full(), full(), Provider::hiding()]);
    let (checked, _) =
        check(&world, &mut line, &mut payer, &keyed("rent", send(&stranger(1).0, 9_000)));
    assert_eq!(checked.unwrap_err().code(), "rescanning");
}

#[test]
fn an_order_that_its_signer_has_sent_is_not_taken_for_another_copys() {
    let (mut world, owner, _) = market();
    let (mut watcher, mut line) = (owner.watched(&mut world), Line::to([Provider::honest()]));
    watcher.wallet.declare_only_copy(&world.shown()).unwrap();
    let order = keyed("march", send(&stranger(1).0, 9_000));
    let Ok(kestrel_wallet::api::Placement::Unsigned(unsigned)) = watcher.ask(&world, order.clone())
    else {
        panic!()
    };
    world.send(crate::watching::finished(&owner.sign(&world, &unsigned)[0])).unwrap();
    assert_eq!(check(&world, &mut line, &mut watcher, &order).0, Ok(()));
}

#[test]
fn a_dry_run_refuses_a_used_bare_key_as_its_order_would() {
    let (mut world, mut payer, _) = market();
    let order = keyed("march", send(&stranger(1).0, 9_000));
    payer.place(&mut world, order.clone());
    let again = Order { fee_rate: Some(7.0), dry_run: true, ..order };
    assert_eq!(payer.wallet.place(&world.shown(), 0, &again), Err(Error::KeyReused));
}

#[test]
fn a_dissenters_list_ends_no_survey_before_the_held_block_is_read() {
    let (mut world, mut payer, _) = market();
    let (mut image, shown) = (payer.copied(&world), world.shown());
    let (rent, tip) = (keyed("rent", send(&stranger(1).0, 9_000)), shown.block());
    image.observe(&world, &shown);
    payer.place(&mut world, rent.clone());
    world.mine(1);
    let dissenter = Provider::new(move |world, query| match query {
        Query::Tags(_) => Some(Answer::Tags { tip, tags: Vec::new(), dropped: Vec::new() }),
        _ => world.answer(query),
    });
    let mut line = Line::to([Provider::honest(), Provider::honest(), dissenter]);
    let goal = image.wallet.begin_key_check(&shown, "rent", Some(&rent.action), line.now);
    let (goal, mut checked) = (goal.unwrap().unwrap(), Ok(()));
    for _ in 0..30 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &shown), &mut image.wallet, Duration::from_millis(900), |_| {});
        line.providers[..2].iter_mut().for_each(|it| it.delay = Duration::from_secs(19));
        checked = image.wallet.check_key("rent", goal);
        assert!(checked.is_err());
    }
    assert!(matches!(checked, Err(Error::KeyUndecided(_))), "{checked:?}");
}
