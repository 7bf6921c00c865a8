//! Nothing is final until six certified blocks lie on top of it.

use kestrel_wallet::api::{Change, State};
use kestrel_wallet::limits::FINAL_DEPTH;
use kestrel_wallet::{Action, Error, Ledger, Order, Origin};

use crate::orders::preview;
use crate::steps::{deposit, fork, stranger, wait};
use crate::trader::{COIN, Trader, market, send};
use crate::world::World;

/// A trader with a deposit in the newest block, and that item.
fn paid() -> (World, Trader, u64) {
    let (mut world, mut trader, _) = market();
    deposit(&mut world, &mut trader, 9_000);
    let id = trader.items()[0].id;
    (world, trader, id)
}

fn states_announced(trader: &Trader, item: u64) -> Vec<State> {
    let state = |change| match change {
        Change::Activity { id, state, .. } if id == item => Some(state),
        _ => None,
    };
    let events = trader.wallet.events(0).unwrap().into_iter();
    let mut states = Vec::from_iter(events.filter_map(|event| state(event.change)));
    // A deposit is announced again once its kind is known.
    states.dedup();
    states
}

#[test]
fn an_item_and_its_row_and_its_event_are_final_only_with_six_certified_blocks_on_top() {
    let (mut world, mut trader, id) = paid();
    let height = world.height();
    world.certify_up_to(height + FINAL_DEPTH - 1);
    wait(&mut world, &mut trader, 2 * FINAL_DEPTH);
    let item = trader.wallet.activity(id).unwrap();
    assert_eq!((item.state, item.depth, item.certified), (State::Confirmed, Some(12), true));
    assert!(trader.wallet.csv().unwrap().lines().last().unwrap().contains(",confirmed,"));
    assert_eq!(states_announced(&trader, id), [State::Confirmed]);

    // The certificate comes with no new block.
    world.certify_up_to(height + FINAL_DEPTH);
    trader.wallet.follow(&world.shown());
    assert_eq!(states_announced(&trader, id), [State::Confirmed, State::Final]);
    assert!(trader.wallet.csv().unwrap().lines().last().unwrap().contains(",final,"));
}

#[test]
fn a_key_does_not_expire_on_an_uncertified_branch() {
    let (mut world, mut payer, _) = market();
    let rent = Order::from(send(&stranger(1).0, 9_000));
    let key = preview(&mut payer, &world, rent.clone()).unwrap().key.unwrap();
    let rent = Order { key: Some(key.to_string()), ..rent };
    world.certify_up_to(world.height());
    payer.place(&mut world, Action::Send { to: stranger(2).0, amount: None });
    deposit(&mut world, &mut payer, COIN);
    wait(&mut world, &mut payer, 2 * FINAL_DEPTH);
    let refusal = payer.order(&mut world, rent.clone());
    assert!(matches!(refusal, Err(Error::KeyUndecided(_))), "{refusal:?}");
    world.certify_up_to(u32::MAX);
    assert_eq!(payer.order(&mut world, rent), Err(Error::KeyExpired));
}

#[test]
fn a_certificate_outlasts_its_signers_and_a_restart() {
    let (mut world, mut trader, id) = paid();
    wait(&mut world, &mut trader, FINAL_DEPTH);
    let certified = world.shown().block();
    world.certify_up_to(0);
    for _ in 0..2 {
        trader.restart(&world);
        assert_eq!(trader.wallet.history(None, 1, false).certified, Some(certified));
        wait(&mut world, &mut trader, 1);
    }
    assert_eq!(states_announced(&trader, id), [State::Confirmed, State::Final]);
}

#[test]
fn a_fork_cuts_the_certified_block_back_to_what_both_chains_hold() {
    for steps_back_first in [false, true] {
        let (mut world, mut trader, id) = paid();
        wait(&mut world, &mut trader, FINAL_DEPTH);
        let shared = world.shown_at(world.height() - 2);
        world.certify_up_to(0);
        if steps_back_first {
            trader.wallet.follow(&shared);
            trader.save();
            trader.restart(&world);
        }
        world.reorganise(2, Vec::new());
        // The first of these is too low to show that the certified block has gone.
        for height in world.height() - 2..=world.height() {
            trader.observe(&world, &world.shown_at(height));
            trader.wallet.follow(&world.shown_at(height));
            assert_eq!(trader.wallet.history(None, 1, false).certified, Some(shared.block()));
            assert_eq!(trader.state(id), State::Confirmed);
        }
        trader.audit_events();
    }
}

#[test]
fn a_certificate_counts_again_when_the_node_returns_from_a_step_back() {
    let (mut world, mut trader, id) = paid();
    wait(&mut world, &mut trader, FINAL_DEPTH);
    world.certify_up_to(0);
    trader.wallet.follow(&world.shown_at(world.height() - 2));
    trader.save();
    trader.restart(&world);
    trader.sync(&mut world);
    assert_eq!(trader.state(id), State::Final);
}

#[test]
fn what_an_earlier_release_called_final_stays_so_until_a_fork_reaches_it() {
    let (mut world, mut trader, id) = paid();
    wait(&mut world, &mut trader, FINAL_DEPTH);
    // Such a file has the same events, and no certified block.
    let mut old = Trader::with(&world, 1, Origin::New { height: 0 });
    world.certify_up_to(0);
    old.sync(&mut world);
    let id = old
        .items()
        .iter()
        .find(|it| it.txid == trader.wallet.activity(id).unwrap().txid)
        .unwrap()
        .id;
    assert_eq!(old.state(id), State::Confirmed);
    const CHANGED: u32 = 14;
    old.append_record(&(CHANGED, id, State::Final, Some(world.shown().block())));
    for _ in 0..2 {
        old.restart(&world);
        old.sync(&mut world);
        let item = old.wallet.activity(id).unwrap();
        assert_eq!((item.state, item.certified), (State::Final, false));
    }
    fork(&mut world, &mut old, 1, Vec::new());
    assert_eq!(old.state(id), State::Confirmed);
    old.audit_events();
}

#[test]
fn a_restart_on_the_old_chain_makes_nothing_final_on_an_uncertified_new_one() {
    let (mut world, mut trader, id) = paid();
    let payment = crate::steps::signed(&world, &trader.wallet.activity(id).unwrap());
    // The new chain lacks this one, and only the search can tell.
    deposit(&mut world, &mut trader, 7_000);
    wait(&mut world, &mut trader, FINAL_DEPTH);
    world.certify_up_to(0);
    world.reorganise(FINAL_DEPTH + 2, Vec::new());
    world.mine_only(vec![payment]);
    let mined = world.shown();
    (0..=FINAL_DEPTH).for_each(|_| world.mine_only(Vec::new()));
    trader.wallet.observe(mined.block(), &mined.at.bundle, &mined.at.delta);
    trader.skip(&world);
    trader.wallet.follow(&world.shown());
    assert_eq!(trader.state(id), State::Final, "the history is still on the old chain");
    trader.save();
    trader.restart(&world);
    trader.sync(&mut world);
    let item = trader.wallet.activity(id).unwrap();
    assert_eq!((item.state, item.block), (State::Confirmed, Some(mined.block())));
}
