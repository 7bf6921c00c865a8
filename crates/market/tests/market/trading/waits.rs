//! What the node waits for before it previews or places an order.

use std::time::Duration;

use kestrel_market::api::{Order, Quote};
use kestrel_market::{Clearance, Trade};
use kestrel_poll::ProviderSet;
use kestrel_wallet::api::{Ladder, Placement, Requote, Rung, Units};
use kestrel_wallet::{Action, Error, Quoting, Side};

use super::floor::{Floor, Habit, MAKER, TAKER};

/// Whether a preview says that it lacks swaps, whom it has asked for them, and its seconds.
fn preview(floor: &mut Floor) -> (bool, Vec<u8>, u64) {
    floor.asked_for_swaps = Some(Vec::new());
    let order = Order { tokens: Units(100), dry_run: true, ..Order::default() };
    floor.nodes[TAKER].trading.order(Side::Buy, order, None);
    let seconds = (0..9).find(|&second| {
        floor.run(Duration::from_secs(second.min(1)));
        !floor.results.is_empty()
    });
    let warnings = floor.results.pop().unwrap().unwrap().advice.warnings;
    let is_partial = warnings.iter().any(|it| it.contains("all of the recent swaps"));
    (is_partial, floor.asked_for_swaps.take().unwrap(), seconds.unwrap())
}

#[test]
fn providers_are_asked_for_swaps_again_while_any_is_unheard() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].providers = [&[Habit::Honest][..], &[Habit::Silent; 4]].concat();
    assert_eq!(preview(&mut floor), (true, vec![0, 1, 2, 3, 4], 3));
    floor.nodes[TAKER].providers[1..3].fill(Habit::Honest);
    assert_eq!(preview(&mut floor), (true, vec![1, 2, 3, 4], 1), "two may yet answer");
    assert_eq!(preview(&mut floor), (false, vec![], 2), "a repeat waits for the poll's end");
    assert_eq!(preview(&mut floor), (false, vec![], 0));
    floor.mine();
    floor.nodes[TAKER].current = ProviderSet::all(3);
    assert_eq!(preview(&mut floor), (false, vec![3, 4], 0), "nobody waits for the absent");
    floor.mine();
    floor.nodes[TAKER].current = ProviderSet::all(5);
    floor.nodes[TAKER].providers.fill(Habit::Honest);
    assert_eq!(preview(&mut floor), (false, vec![3, 4], 0));
    floor.mine();
    assert_eq!(preview(&mut floor), (false, vec![], 0));
}

#[test]
fn a_silent_provider_holds_no_preview_whose_swaps_the_others_refuse() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].providers = vec![Habit::Denying, Habit::Denying, Habit::Silent];
    assert_eq!(preview(&mut floor), (true, vec![0, 1, 2], 1));
}

#[test]
fn providers_that_lack_the_blocks_too_are_asked_once() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].providers = vec![Habit::Lacking; 3];
    assert_eq!(preview(&mut floor), (true, vec![0, 1, 2], 0));
    floor.mine();
    assert_eq!(preview(&mut floor), (true, vec![], 0));
}

#[test]
fn only_an_order_during_a_catch_up_has_providers_dialled_and_asked_beside_it() {
    for orders in [0, 1, 3] {
        let mut floor = Floor::new();
        (floor.asked_for_swaps, floor.nodes[TAKER].is_synced) = (Some(Vec::new()), false);
        floor.nodes[TAKER].providers = vec![Habit::Honest; 3];
        let mut reach = |target: u32, orders: usize| {
            floor.nodes[TAKER].target = target;
            floor.turn(TAKER);
            for _ in 0..orders {
                assert_eq!(
                    floor.buy(Duration::from_millis(100)),
                    Some(Err(Error::Unsynced.into()))
                );
            }
            floor.run(Duration::ZERO);
            floor.nodes[TAKER].dials
        };
        assert_eq!(reach(0, orders), 0, "the headers come first");
        assert_eq!(reach(1_000, orders), 3 * orders.min(1));
        floor.nodes[TAKER].is_synced = true;
        assert_eq!(preview(&mut floor).1.len(), if orders == 0 { 3 } else { 0 });
    }
}

/// The shortlists that a purchase asks for beside a catch-up of so many blocks that takes so long, and after it.
fn shortlists_around_catch_up(blocks: u32, seconds: u64) -> [usize; 2] {
    let mut floor = Floor::new();
    floor.gives_shortlists = true;
    let height = floor.world.height();
    (0..blocks).for_each(|_| floor.mine());
    let taker = &mut floor.nodes[TAKER];
    taker.providers = vec![Habit::Honest; 3];
    (taker.is_synced, taker.stays_at, taker.target) = (false, Some(height), height);
    floor.turn(TAKER);
    floor.nodes[TAKER].target = height + blocks;
    floor.turn(TAKER);
    floor.run(Duration::ZERO);
    let taker = &floor.nodes[TAKER];
    assert_eq!((taker.dials, taker.shortlist_calls), (0, 0), "no order waits yet");
    for _ in 0..=seconds {
        assert_eq!(floor.buy(Duration::from_secs(1)), Some(Err(Error::Unsynced.into())));
    }
    let taker = &mut floor.nodes[TAKER];
    (taker.is_synced, taker.stays_at) = (true, None);
    let beside = std::mem::take(&mut taker.shortlist_calls);
    assert_eq!(floor.buy(Duration::from_secs(1)).unwrap().unwrap().fills.len(), 1);
    [beside, floor.nodes[TAKER].shortlist_calls]
}

#[test]
fn a_purchase_asks_for_its_shortlists_once_beside_a_brief_catch_up_and_uses_only_fresh_ones() {
    assert_eq!(shortlists_around_catch_up(10, 0), [3, 0]);
    assert_eq!(shortlists_around_catch_up(10, 20), [3, 3]);
    assert_eq!(shortlists_around_catch_up(17, 0), [0, 3]);
}

/// A swap at 100 is mined in a block that the taker lacks, and the maker now asks ten times that.
fn with_far_price(providers: &[Habit]) -> Floor {
    let mut floor = Floor::new();
    let txid = floor.buy(Duration::ZERO).unwrap().unwrap().fills[0].item.as_ref().unwrap().txid;
    floor.mine();
    let bundle = &floor.world.blocks[&floor.world.base.tip().hash()].bundle;
    floor.swaps = vec![Trade::prove(txid.unwrap(), floor.world.height(), bundle).unwrap()];
    floor.reprice(1_000);
    floor.run(Duration::from_secs(5));
    (floor.asked_for_swaps, floor.nodes[TAKER].providers) = (Some(Vec::new()), providers.into());
    floor
}

/// Whether a preview calls the price far, whether it is provisional, and its milliseconds.
fn weigh(floor: &mut Floor) -> (bool, bool, u128) {
    let order = Order { tokens: Units(100), dry_run: true, ..Order::default() };
    floor.nodes[TAKER].trading.order(Side::Buy, order, None);
    let began = floor.now;
    while floor.results.is_empty() {
        floor.run(Duration::from_millis(10));
    }
    let advice = floor.results.pop().unwrap().unwrap().advice;
    (advice.far_price, advice.provisional, (floor.now - began).as_millis())
}

#[test]
fn a_preview_that_leaves_the_honest_provider_behind_is_provisional_and_its_repeat_waits() {
    let slower_by = |ms| [Habit::Denying, Habit::Denying, Habit::Slow(Duration::from_millis(ms))];
    assert_eq!(weigh(&mut with_far_price(&slower_by(240))), (true, false, 240));
    let mut floor = with_far_price(&slower_by(2_000));
    assert_eq!(weigh(&mut floor), (false, true, 250));
    assert_eq!(weigh(&mut floor), (true, false, 1_750));
}

#[test]
fn a_provider_that_names_swaps_and_withholds_their_proofs_does_not_use_up_the_grace() {
    let providers = [&[Habit::Garbling, Habit::Honest][..], &[Habit::Denying; 3]].concat();
    let mut floor = with_far_price(&providers);
    floor.nodes[TAKER].delay = Duration::from_millis(100);
    assert!(weigh(&mut floor).0);
}

fn place(floor: &mut Floor, node: usize, action: Action) -> Result<Placement, Error> {
    clear(floor, node, action.into(), false)
}

fn clear(
    floor: &mut Floor,
    node: usize,
    order: kestrel_wallet::Order,
    allows_crossing: bool,
) -> Result<Placement, Error> {
    floor.nodes[node].trading.clear(1, Clearance::new(order, allows_crossing, Default::default()));
    // The maker has no peer to show it the book, and so waits for that.
    floor.run(Duration::from_secs(if node == MAKER { 5 } else { 0 }));
    let clearance = floor.nodes[node].trading.cleared(1).expect("its waits are over");
    let time = floor.now.as_secs();
    clearance.place(&mut floor.nodes[node].trader.wallet, &floor.world.shown(), time)
}

#[test]
fn every_kind_of_listing_needs_a_provider_and_must_not_cross_the_book() {
    let quote = |quoting: Quoting| Action::Quote(quoting.into());
    // The maker asks 100 for each token.
    let bids = |each: i128| {
        let (side, tokens, price) = (Side::Buy, Units(300), Units(300 * each));
        let quotes = vec![Rung { side, tokens, price, least: None }];
        let ladder = Quoting::Ladder(Ladder { quotes, ..Ladder::default() });
        [Quoting::Post(Quote::new(side, tokens, price)), ladder].map(quote)
    };
    let mut floor = Floor::new();
    for bid in bids(200) {
        assert!(matches!(place(&mut floor, TAKER, bid), Err(Error::Crossed(_))));
    }
    floor.nodes[TAKER].providers = vec![Habit::Silent];
    let offer = Action::Sell { tokens: Units(100), price: Units(20_000), seconds: None };
    for listing in bids(50).into_iter().chain([offer.clone()]) {
        assert_eq!(place(&mut floor, TAKER, listing), Err(Error::Unsynced));
    }
    floor.nodes[TAKER].providers = vec![Habit::Honest];
    for listing in bids(50).into_iter().chain([offer]) {
        place(&mut floor, TAKER, listing).unwrap();
    }

    floor.nodes[MAKER].providers = vec![Habit::Silent];
    let id = floor.nodes[MAKER].trader.wallet.quote_items()[0];
    let change = |each| {
        let change = Requote { price: Units(each), per: Some(Units(1)), ..Requote::default() };
        quote(Quoting::Change(id, change))
    };
    assert_eq!(place(&mut floor, MAKER, change(99)), Err(Error::Unsynced));
    place(&mut floor, MAKER, change(101)).expect("backing off needs no provider");
}

#[test]
fn a_repeat_in_a_spike_is_not_told_that_it_underpays() {
    let mut floor = Floor::new();
    let offer = Action::Sell { tokens: Units(100), price: Units(20_000), seconds: None };
    let mut post = |key: &str, dry_run| {
        let order =
            kestrel_wallet::Order { key: Some(key.into()), dry_run, ..offer.clone().into() };
        let placement = clear(&mut floor, TAKER, order, false).unwrap();
        floor.nodes[TAKER].trader.wallet.estimated([9; 32], 150_000);
        floor.nodes[TAKER].trader.wallet.estimated([8; 32], 150_000);
        let Placement::Done(outcome) = placement else { panic!("{placement:?}") };
        matches!(*outcome, kestrel_wallet::api::Outcome::Preview(it) if it.advice.underpays)
    };
    post("placed", false);
    assert_eq!(["placed", "new"].map(|key| post(key, true)), [false, true]);
}

#[test]
fn a_resume_that_may_cross_needs_no_synced_node() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.save();
    floor.nodes[MAKER].trader.restart_paused(&floor.world);
    (floor.nodes[MAKER].is_synced, floor.nodes[MAKER].providers) = (false, vec![Habit::Silent]);
    let resume = || Action::Quote(Quoting::Resume(None).into()).into();
    assert_eq!(clear(&mut floor, MAKER, resume(), false), Err(Error::Unsynced));
    let resumed = clear(&mut floor, MAKER, resume(), true);
    assert!(matches!(&resumed, Ok(Placement::Quotes(it)) if it.items.len() == 1), "{resumed:?}");
}

#[test]
fn a_ladder_that_gains_a_rung_is_still_warned_of_its_best_price() {
    let mut floor = Floor::new();
    // The maker asks 100 for each token.
    let bids = |prices: &[i128]| {
        let rung = |each: &i128| {
            let (side, tokens, price) = (Side::Buy, Units(10), Units(10 * each));
            Rung { side, tokens, price, least: None }
        };
        let ladder = Ladder { quotes: prices.iter().map(rung).collect(), ..Ladder::default() };
        kestrel_wallet::Order::from(Action::Quote(Quoting::Ladder(ladder).into()))
    };
    clear(&mut floor, TAKER, bids(&[900]), true).unwrap();
    for prices in [&[800][..], &[800, 90]] {
        let order = kestrel_wallet::Order { dry_run: true, ..bids(prices) };
        let Ok(Placement::Done(outcome)) = clear(&mut floor, TAKER, order, true) else { panic!() };
        let kestrel_wallet::api::Outcome::Preview(preview) = *outcome else { panic!() };
        let warning = preview.advice.warning.unwrap_or_default();
        assert!(warning.contains("700% above"), "{prices:?}: {warning}");
        assert!(!preview.advice.far_price, "nothing may stop a bid from backing off");
    }
}
