//! Fees against the full node's rules.

use bitcoin::ScriptBuf;
use kestrel_wallet::api::{Holding, Remedy, State, Units};
use kestrel_wallet::{Action, Error, Order};

use crate::cheat::{Cheat, build, output, prevout};
use crate::orders::{agree, preview};
use crate::replacing::{at, rate_of};
use crate::steps::{assert_all_free, stranger};
use crate::trader::{COIN, Trader, market, sell, send};
use crate::world::World;

fn deposits(world: &mut World, trader: &mut Trader, count: u32, value: u64) {
    let script = trader.wallet.receive(false).coin_script;
    (0..count).for_each(|_| _ = world.pay(&script, value, 0));
    world.mine(1);
    trader.sync(world);
}

fn cheap_merge() -> Order {
    at(1.0, Action::Merge { asset: Holding::Coin, outputs: Vec::new() })
}

#[test]
fn no_payment_is_signed_whose_fee_for_its_parents_is_more_than_full_nodes_take() {
    let (mut world, mut payer, _) = market();
    deposits(&mut world, &mut payer, 30, COIN);
    payer.place(&mut world, cheap_merge());
    for amount in [Some(Units(1_000)), None] {
        let bill = at(1_000.0, Action::Send { to: stranger(1).0, amount });
        let refusal = payer.order(&mut world, bill).unwrap_err();
        assert!(matches!(&refusal, Error::BadAmount(why) if why.contains("wait for a block")));
    }
    payer.place(&mut world, at(700.0, send(&stranger(1).0, 1_000)));
}

#[test]
fn a_replacement_pays_for_its_cheap_parent_only_once() {
    let (mut world, mut payer, _) = market();
    deposits(&mut world, &mut payer, 30, COIN);
    let merge = payer.place(&mut world, cheap_merge());
    let bill = payer.place(&mut world, at(20.0, send(&stranger(1).0, 1_000)));
    let shown = preview(&mut payer, &world, Action::Cancel(bill.id)).unwrap();
    assert!(shown.fee.0 < bill.fee.unwrap().0 * 3 / 2, "{shown:?}");
    let bumped = payer.place(&mut world, at(30.0, Action::Bump(bill.id)));
    assert!((30.0..30.5).contains(&rate_of(&world, &[merge.txid, bumped.txid])));
    payer.place(&mut world, Action::Cancel(bill.id));
}

#[test]
fn a_payment_at_the_highest_rate_can_be_sped_up_and_cancelled_at_its_previews_rate() {
    let (mut world, mut payer, _) = market();
    let id = payer.place(&mut world, at(2_000.0, send(&stranger(1).0, 1_000))).id;
    for action in [Action::Bump(id), Action::Cancel(id)] {
        let rate = preview(&mut payer, &world, action.clone()).unwrap().fee_rate;
        agree(&mut payer, &mut world, at(rate, action));
    }
}

#[test]
fn a_cancellation_that_providers_refuse_can_be_made_again() {
    let (mut world, mut payer, _) = market();
    world.fee_floor = 10;
    let id = payer.order(&mut world, at(1.0, send(&stranger(1).0, 1_000))).unwrap().id;
    assert!(payer.order(&mut world, Action::Cancel(id)).unwrap().refusal.is_some());
    payer.place(&mut world, at(10.0, Action::Cancel(id)));
    world.mine(1);
    assert_all_free(&mut world, &mut payer);
    assert_eq!(payer.state(id), State::Cancelled);
}

#[test]
fn tiny_deposits_do_not_make_a_payment_dearer() {
    let (mut world, mut payer, _) = market();
    deposits(&mut world, &mut payer, 100, 3_300);
    let [first, second] = [1, 2].map(|to| payer.place(&mut world, send(&stranger(to).0, 200_000)));
    assert_eq!(second.fee, first.fee);
}

#[test]
fn a_preview_tells_what_an_item_will_have_cost_in_all() {
    let (mut world, mut seller, _) = market();
    let id = seller.place(&mut world, sell(5, 900)).id;
    for action in [Action::Bump(id), Action::Cancel(id), Action::Bump(id)] {
        let (shown, item) = agree(&mut seller, &mut world, action);
        assert_eq!(shown.total_fee, item.fee);
    }
}

#[test]
fn the_fees_in_all_count_every_child_that_pays_for_an_item_and_no_other_payment() {
    let (mut world, mut payer, _) = market();
    let [bill, _] = [1, 2].map(|to| payer.place(&mut world, send(&stranger(to).0, 1_000)));
    let mut paid = bill.fee.unwrap().0;
    for _ in 0..3 {
        let (shown, child) = agree(&mut payer, &mut world, Action::Bump(bill.id));
        assert_ne!(child.id, bill.id);
        paid += child.fee.unwrap().0;
        assert_eq!(shown.total_fee, Some(Units(paid)));
    }
}

#[test]
fn a_bump_that_was_previewed_as_a_replacement_adds_no_child() {
    let (mut world, mut payer, _) = market();
    deposits(&mut world, &mut payer, 11, COIN);
    let id = payer.place(&mut world, at(30.0, send(&stranger(1).0, 23 * COIN / 2))).id;
    let shown = preview(&mut payer, &world, Action::Bump(id)).unwrap();
    payer.place(&mut world, at(30.0, send(&stranger(2).0, 9_000)));
    let bump = at(shown.fee_rate, Action::Bump(id));
    assert!(preview(&mut payer, &world, bump.clone()).unwrap().fee < shown.fee);
    let refusal = payer.order(&mut world, Order { agreed: shown.agreed, ..bump });
    assert!(matches!(refusal, Err(Error::Changed(_))), "{refusal:?}");
}

/// Has other software spend two token outputs as plain coin, the larger in a transaction of 100 KB.
fn with_a_huge_detachment() -> (World, Trader) {
    let (mut world, mut owner, _) = market();
    world.pay(&owner.wallet.receive(true).token_script, 546, 7);
    world.mine(1);
    let keys = Cheat::new(&owner);
    for padding in [2_400, 0] {
        let held = world.shown().at.ledger.entries.clone().into_iter();
        let mut held = held.filter(|(at, it)| {
            owner.scripts().contains(it.owner.script()) && world.base.utxo(at, false).is_some()
        });
        let (tokens, _) = held.find(|(_, it)| (it.amount.0 == 7) == (padding == 0)).unwrap();
        let coin = keys.coin(&world);
        let kept = prevout(&world, coin);
        let mut outputs = vec![output(kept.value.to_sat() - 5_000, &kept.script_pubkey)];
        outputs.extend(vec![output(0, &ScriptBuf::from_bytes(vec![0x51; 34])); padding]);
        let spender = keys.sign(&world, build(&[tokens, coin], outputs));
        world.sent.push(spender.clone());
        world.mine_only(vec![spender]);
    }
    world.mine(100);
    owner.sync(&mut world);
    (world, owner)
}

#[test]
fn no_recovery_is_signed_that_is_too_large_to_relay_and_it_holds_up_no_other() {
    let (mut world, mut owner) = with_a_huge_detachment();
    owner.place(&mut world, Action::Reattach);
    let refusal = owner.order(&mut world, Action::Reattach).unwrap_err();
    assert!(refusal.to_string().contains("full nodes do not relay"), "{refusal}");
}

#[test]
#[should_panic(expected = "open bug N14")]
fn tokens_that_a_huge_transaction_has_detached_can_be_recovered() {
    let (mut world, mut owner) = with_a_huge_detachment();
    (0..2).for_each(|_| _ = owner.order(&mut world, Action::Reattach));
    world.mine(1);
    owner.sync(&mut world);
    assert_eq!(owner.balance(&world).tokens.detached, Units(0), "open bug N14");
}

#[test]
#[should_panic(expected = "open bug recovery-is-not-relayed-by-default")]
fn a_recovery_fits_the_data_output_that_default_full_nodes_relay() {
    let (mut world, mut owner) = with_a_huge_detachment();
    owner.place(&mut world, Action::Reattach);
    let outputs = world.sent.last().unwrap().output.iter().map(|it| &it.script_pubkey);
    let largest = outputs.filter(|it| it.is_op_return()).map(|it| it.len()).max().unwrap();
    assert!(largest <= 83, "open bug recovery-is-not-relayed-by-default: {largest} bytes");
}

#[test]
fn a_cancellation_pays_for_only_one_version_of_a_later_item() {
    let cost = |rates: &[f64]| {
        let (mut world, mut payer, _) = market();
        let first = payer.place(&mut world, send(&stranger(1).0, 1_000)).id;
        let later = payer.place(&mut world, send(&stranger(2).0, 1_000)).id;
        rates.iter().for_each(|&rate| _ = payer.place(&mut world, at(rate, Action::Bump(later))));
        agree(&mut payer, &mut world, Action::Cancel(first)).0.fee
    };
    assert_eq!(cost(&[20.0, 40.0, 60.0, 80.0]), cost(&[80.0]));
}

fn skip_block(world: &mut World, trader: &mut Trader) {
    world.mine_only(Vec::new());
    trader.sync(world);
}

fn stuck(trader: &Trader, id: u64) -> Option<(u32, Remedy, u64)> {
    trader.wallet.activity(id).unwrap().stuck.map(|it| (it.blocks, it.remedy, it.item))
}

#[test]
fn an_item_is_stuck_from_its_second_missed_block_until_a_bump_and_one_event_says_so() {
    let (mut world, mut payer, _) = market();
    (0..7).for_each(|_| skip_block(&mut world, &mut payer));
    let id = payer.place(&mut world, send(&stranger(1).0, 1_000)).id;
    let events = payer.wallet.last_event();
    for blocks in 1..5 {
        skip_block(&mut world, &mut payer);
        let expected = (blocks >= 2).then_some((blocks, Remedy::Bump, id));
        assert_eq!(stuck(&payer, id), expected);
        payer.restart(&world);
        assert_eq!(stuck(&payer, id).is_some(), expected.is_some(), "after a restart");
        payer.sync(&mut world);
        assert_eq!(stuck(&payer, id), expected);
        assert_eq!(payer.wallet.last_event(), events + u64::from(blocks >= 2));
    }
    assert_eq!(payer.wallet.info().stuck, [id]);
    payer.place(&mut world, Action::Bump(id));
    skip_block(&mut world, &mut payer);
    assert_eq!(stuck(&payer, id), None);
    skip_block(&mut world, &mut payer);
    assert!(stuck(&payer, id).is_some());
    world.mine(1);
    payer.sync(&mut world);
    assert_eq!(stuck(&payer, id), None);

    world.reorganise(1, Vec::new());
    payer.sync(&mut world);
    assert_eq!((payer.state(id), stuck(&payer, id)), (State::Reorged, None));
}

#[test]
fn an_item_that_rests_on_a_dropped_one_names_that_as_the_one_to_bump() {
    let (mut world, mut payer, _) = market();
    let first = payer.place(&mut world, send(&stranger(1).0, 1_000)).id;
    let second = payer.place(&mut world, send(&stranger(2).0, 1_000)).id;
    world.base.set_bids(kestrel_basechain::Bids { rate: 20, floor: 10 });
    (0..2).for_each(|_| skip_block(&mut world, &mut payer));
    assert_eq!([first, second].map(|id| stuck(&payer, id)), [Some((2, Remedy::Bump, first)); 2]);
}

#[test]
fn the_blocks_of_a_fork_make_nothing_stuck_even_if_the_wallet_first_steps_back() {
    let (mut world, mut payer, _) = market();
    let id = payer.place(&mut world, send(&stranger(1).0, 1_000)).id;
    let fork = world.height();
    world.mine(1);
    payer.sync(&mut world);
    world.reorganise(1, Vec::new());
    payer.wallet.follow(&world.shown_at(fork));
    payer.sync(&mut world);
    assert_eq!((payer.state(id), stuck(&payer, id)), (State::Reorged, None));
    skip_block(&mut world, &mut payer);
    assert_eq!(stuck(&payer, id), None);
    skip_block(&mut world, &mut payer);
    assert!(stuck(&payer, id).is_some());
}

#[test]
fn a_stuck_payment_whose_change_has_all_been_sent_names_the_bump_that_is_taken() {
    let (mut world, mut payer, mut payee) = market();
    (0..7).for_each(|_| skip_block(&mut world, &mut payer));
    let first = payer.place(&mut world, send(&payee.wallet.receive(false).token_address, 40)).id;
    let second = payer.place(&mut world, Action::Send { to: stranger(1).0, amount: None }).id;
    (0..2).for_each(|_| skip_block(&mut world, &mut payer));
    assert_eq!([first, second].map(|id| stuck(&payer, id)), [Some((2, Remedy::Bump, second)); 2]);
    payer.place(&mut world, Action::Bump(second));
    assert_eq!(stuck(&payer, first), None);
}
