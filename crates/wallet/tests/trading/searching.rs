//! Searches that begin too late, or that a liar leads.

use kestrel_wallet::api::{Kind, State, Units};
use kestrel_wallet::{Error, Ledger};

use crate::restoring::veteran;
use crate::trader::{COIN, HONEST, LIAR, market, sell, send};

#[test]
fn a_quick_liar_does_not_end_a_restore_while_an_honest_provider_keeps_up() {
    let (mut world, lost, _) = market();
    world.mine(400);
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    let both = [LIAR, HONEST];
    found.search(&world, LIAR, false);
    let lead = found.wallet.conclude(&both, &[], &both, 0).unwrap();
    // In the time that it is given, the honest one has yet to reach the deposit.
    found.wallet.conclude(&both, &[], &both, lead);
    assert_eq!(found.balance(&world).coin.total, None);
    assert!(matches!(found.order(&mut world, sell(1, 1_000)), Err(Error::Rescanning(_))));
    assert_eq!(found.audit(&mut world).1, COIN.into());
}

#[test]
fn a_liar_cannot_drag_the_others_past_blocks_however_slow_they_are() {
    let (mut world, lost, _) = market();
    world.mine(10_200);
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    let all = [LIAR, HONEST, [3; 32]];
    while found.wallet.scanned() < world.shown().block().height {
        found.search(&world, LIAR, false);
        // Their last calls have even failed.
        found.wallet.conclude(&all, &[], &[LIAR], u32::MAX);
    }
    assert_eq!(found.audit(&mut world).1, COIN.into());
}

#[test]
fn what_a_liar_shows_first_leaves_no_mark_on_the_history() {
    let (mut world, lost, _) = veteran();
    let (whole, tip) = (lost.restored(&mut world, 0).facts(), world.base.tip().height());
    for shown in 1..=tip {
        let choices: [&dyn Fn(u32) -> bool; 3] =
            [&|height| height == shown, &|height| height != shown, &|height| height >= shown];
        for (choice, tells) in choices.into_iter().enumerate() {
            let mut found = lost.restored_unsynced(&world, 0);
            found.wallet.follow(&world.shown());
            found.search_some(&world, LIAR, tells, tip);
            found.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR], 0);
            found.audit(&mut world);
            assert_eq!(found.facts(), whole, "block {shown}, choice {choice}");
        }
    }
}

#[test]
fn a_rescan_after_a_late_restore_gives_the_history_of_a_whole_one() {
    let (mut world, mut lost, _) = veteran();
    let whole = lost.restored(&mut world, 0).facts();
    for from in 2..=world.base.tip().height() {
        let mut found = lost.restored(&mut world, from);
        found.wallet.rescan(0);
        found.audit(&mut world);
        assert_eq!(found.facts(), whole, "from {from}");
        assert_eq!(found.balance(&world), lost.balance(&world), "from {from}");
    }
}

#[test]
fn a_late_restore_does_not_take_its_own_change_for_an_amount_received() {
    let (mut world, mut lost, mut other) = market();
    lost.place(&mut world, send(&other.wallet.receive(false).token_address, 5));
    world.mine(1);
    let from = world.base.tip().height();
    let mut found = lost.restored(&mut world, from);
    let item = found.items().remove(0);
    assert_eq!((item.tokens, item.coin, item.fee), (None, None, None));
    found.wallet.rescan(0);
    found.sync(&mut world);
    let item = found.wallet.activity(item.id).unwrap();
    assert_eq!((item.kind, item.tokens), (Kind::Send, Some(Units(-5))));
}

#[test]
fn a_history_that_only_liars_have_shown_gives_no_wrong_amount() {
    let (mut world, lost, _) = veteran();
    let (whole, tip) = (lost.restored(&mut world, 0).items(), world.base.tip().height());
    for shown in 1..=tip {
        let choices: [&dyn Fn(u32) -> bool; 3] =
            [&|height| height <= shown, &|height| height != shown, &|height| height >= shown];
        for (choice, tells) in choices.into_iter().enumerate() {
            let mut found = lost.restored_unsynced(&world, 0);
            found.wallet.follow(&world.shown());
            found.search_some(&world, LIAR, tells, tip);
            found.wallet.conclude(&[LIAR, HONEST, [3; 32]], &[], &[LIAR], 0);
            let done = found.items().into_iter().filter(|item| item.state == State::Final);
            for item in done {
                let context = format!("block {shown}, choice {choice}: {item:?}");
                let same = whole.iter().find(|same| same.txid == item.txid).expect(&context);
                let stated = (item.tokens.or(same.tokens), item.coin.or(same.coin));
                assert_eq!(stated, (same.tokens, same.coin), "{context}");
                assert!(item.tokens.is_some() || !found.wallet.info().gaps.is_empty(), "{context}");
            }
        }
    }
}

#[test]
fn amounts_are_known_once_most_providers_have_been_searched() {
    let (mut world, lost, _) = veteran();
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    let all = [HONEST, [3; 32], [4; 32]];
    all[..2].iter().for_each(|provider| found.search(&world, *provider, true));
    found.wallet.conclude(&all, &[], &all[..2], 0);
    assert_eq!(found.facts(), lost.restored(&mut world, 0).facts());
}
