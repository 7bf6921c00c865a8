//! Moving to another machine.

use kestrel_wallet::api::{Activity, Balance, Kind, State, Units};
use kestrel_wallet::{Action, Error, Network, Wallet, backup};

use crate::cheat::{Cheat, build, output, payload};
use crate::trader::{COIN, HONEST, TOKENS, Trader, likely_tokens, market, sell, send};
use crate::truth::sums;
use crate::world::{MARK, World};

/// A wallet that has bought, sold, cancelled and paid, and has one offer open.
pub fn veteran() -> (World, Trader, Trader) {
    let (mut world, mut trader, mut other) = market();
    let (_, theirs) = other.list(&mut world, 300, 9_000);
    trader.sync(&mut world);
    trader.place(&mut world, Action::Take(theirs));
    let (_, sold) = trader.list(&mut world, 1_100, 20_000);
    other.sync(&mut world);
    other.place(&mut world, Action::Take(sold));
    let (cancelled, _) = trader.list(&mut world, 50, 1_000);
    let to = other.wallet.receive(false);
    trader.place(&mut world, send(&to.token_address, 7));
    trader.place(&mut world, send(&to.coin_address, 70_000));
    trader.place(&mut world, Action::Cancel(cancelled));
    trader.list(&mut world, 20, 4_000);
    world.mine(6);
    trader.audit(&mut world);
    other.audit(&mut world);
    (world, trader, other)
}

#[test]
fn words_restore_the_balances_the_history_and_open_offers() {
    let (mut world, mut lost, _) = veteran();
    let mut found = lost.restored(&mut world, 0);
    assert_eq!(found.audit(&mut world), lost.audit(&mut world));
    assert_eq!(found.balance(&world), lost.balance(&world));
    let outline = |items: Vec<Activity>| {
        let mut rows: Vec<_> = items
            .iter()
            .map(|it| format!("{} {} {:?} {:?}", it.kind, it.state, it.txid, likely_tokens(it)))
            .collect();
        rows.sort();
        rows
    };
    assert_eq!(outline(found.items()), outline(lost.items()));

    let gaps = found.wallet.info().gaps;
    assert!(
        matches!(&gaps[..], [offers, claims] if offers.starts_with("Offers") && offers.ends_with(": 1.") && claims.contains("can't be proved")),
        "{gaps:?}"
    );
    let open = found.wallet.history(None, 9, true).items.remove(0);
    assert_eq!(
        (open.kind, open.state, open.tokens, open.coin),
        (Kind::Sell, State::Signed, Some(Units(-20)), None)
    );
    found.place(&mut world, Action::Cancel(open.id));
    world.mine(1);
    found.audit(&mut world);
    assert!(matches!(&found.wallet.info().gaps[..], [gap] if gap.contains("can't be proved")));
    // The old machine follows what the new one did.
    assert_eq!(lost.audit(&mut world), found.audit(&mut world));
    assert_eq!(lost.items()[0].state, State::Cancelled);
}

#[test]
fn a_restore_that_starts_too_late_names_the_gap_and_a_rescan_closes_it() {
    let (mut world, mut lost, _) = veteran();
    let from = world.base.tip().height();
    let mut found = lost.restored(&mut world, from);
    let (partial, whole) = (found.balance(&world), lost.balance(&world));
    assert_eq!((partial.tokens.total, partial.tokens.spendable), (whole.tokens.total, Units(0)));
    assert_eq!((partial.coin.total, partial.tokens.offered), (None, whole.tokens.offered));
    assert_eq!(found.wallet.info().gaps.len(), 2);

    found.unprune();
    found.wallet.rescan(0);
    assert_eq!(found.order(&mut world, sell(1, 1_000)), Err(Error::Rescanning(0)));
    assert_eq!(found.audit(&mut world), lost.audit(&mut world));
    let gaps = found.wallet.info().gaps;
    assert!(
        matches!(&gaps[..], [offers, claims] if offers.starts_with("Offers") && claims.contains("can't be proved"))
    );
}

#[test]
fn a_restore_reaches_past_many_unpaid_addresses() {
    let (mut world, mut lost, _) = market();
    for _ in 0..3 {
        let last = (0..100).map(|_| lost.wallet.receive(true)).last().unwrap();
        world.pay(&last.coin_script, 1_000, 0);
        world.pay(&last.token_script, 330, 1);
        world.mine(1);
        lost.sync(&mut world);
    }
    assert_eq!(lost.audit(&mut world).0, 1_003);
    assert_eq!(lost.restored(&mut world, 0).audit(&mut world), lost.audit(&mut world));
}

#[test]
fn an_old_backup_keeps_its_offers_and_catches_up() {
    let (mut world, mut lost, mut other) = veteran();
    let text = backup::encode(&lost.writes).replace('\n', "\r\n");
    let offers = lost.wallet.open_offers();
    lost.place(&mut world, send(&other.wallet.receive(false).token_address, 3));
    world.mine(3);

    let mut found = lost.restored(&mut world, 0);
    found.writes = backup::decode(&text).unwrap();
    found.restart(&world);
    assert_eq!(found.audit(&mut world), lost.audit(&mut world));
    assert_eq!((found.wallet.open_offers(), offers.len()), (offers, 1));
}

#[test]
fn a_damaged_or_foreign_backup_is_refused_with_its_cause() {
    let (_, trader, _) = market();
    let text = backup::encode(&trader.writes);
    let cause = |text: &str| backup::decode(text).unwrap_err().to_string();
    assert!(cause(&text[..text.len() - 77]).contains("damaged or cut short"));
    assert!(cause(&text.replacen("version 1", "version 3", 1)).contains("this version"));
    let elsewhere = Network::new([8; 32], "bcrt", MARK, 1).unwrap();
    assert!(
        Wallet::open(elsewhere, &trader.writes)
            .err()
            .unwrap()
            .to_string()
            .contains("another network")
    );
}

/// A backup's checksum guards against accidents, and anyone can recompute it.
#[test]
fn no_change_to_the_file_panics_the_wallet() {
    let (world, trader, _) = veteran();
    let mut opened = 0;
    for (index, write) in trader.writes.iter().enumerate() {
        let mut without = trader.writes.clone();
        without.remove(index);
        let changed = (0..write.len()).step_by(if index == 0 { 97 } else { 5 }).map(|at| {
            let mut writes = trader.writes.clone();
            writes[index][at] ^= 1 << (at % 8);
            writes
        });
        for mut wallet in
            changed.chain([without]).filter_map(|writes| Wallet::open(world.network, &writes).ok())
        {
            let _ =
                (wallet.balance(&world.shown()), wallet.csv(), wallet.info(), wallet.receive(true));
            opened += 1;
        }
    }
    assert!(opened > 100);
}

#[test]
fn tokens_that_arrive_on_a_far_key_during_a_restore_leave_with_their_block() {
    let (mut world, mut lost, _) = market();
    for _ in 0..3 {
        let last = (0..20).map(|_| lost.wallet.receive(true)).last().unwrap();
        world.pay(&last.token_script, 330, 1);
        world.mine(1);
        lost.sync(&mut world);
    }
    let mut found = lost.restored_unsynced(&world, 0);
    // The block is read while the key is still beyond the lookahead.
    world.pay(&lost.wallet.receive(true).token_script, 330, 50);
    world.mine(1);
    found.observe(&world, &world.shown());
    found.wallet.follow(&world.shown());
    world.reorganise(1, Vec::new());
    assert_eq!(found.audit(&mut world).0, 1_003);
}

#[test]
fn a_history_that_is_still_being_searched_gives_no_wrong_amount() {
    let (mut world, lost, _) = veteran();
    let whole = lost.restored(&mut world, 0).items();
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    let mut known = 0;
    for height in 1..=world.base.tip().height() {
        found.search_to(&world, HONEST, true, height);
        found.wallet.conclude(&[HONEST], &[], &[HONEST], 0);
        for item in
            found.items().iter().filter(|item| item.tokens.is_some() && item.offer.is_none())
        {
            let Some(last) = whole.iter().find(|last| last.txid == item.txid) else { continue };
            assert_eq!((item.kind, item.tokens), (last.kind, last.tokens), "at height {height}");
            known += 1;
        }
    }
    assert!(known > 0);
}

/// A twin of the trader's wallet is shown its later blocks before it has searched the earlier ones.
fn twin_that_replays_ahead_of_its_search(make: impl Fn(&Trader, &mut World) -> Trader) {
    let (mut world, mut trader, mut other) = market();
    let (old, _) = trader.list(&mut world, 50, 4_000);
    let mut twin = make(&trader, &mut world);
    // The twin misses the block that makes the coins and the token output that are spent next.
    let to = other.wallet.receive(false).token_address;
    trader.place(&mut world, send(&to, 5));
    world.mine(1);
    trader.sync(&mut world);
    twin.skip(&world);
    trader.place(&mut world, Action::Cancel(old));
    let (_, offer) = trader.list(&mut world, 176, 9_000);
    other.sync(&mut world);
    other.place(&mut world, Action::Take(offer));
    trader.list(&mut world, 236, 9_000);
    other.sync(&mut world);
    let (_, offer) = other.list(&mut world, 243, 20_000);
    trader.sync(&mut world);
    trader.place(&mut world, Action::Take(offer));
    world.mine(7);
    let held = trader.audit(&mut world);

    let facts = |wallet: &Trader| {
        let fact = |item: &Activity| format!("{} {:?} {:?}", item.kind, item.state, item.txid);
        let mut facts: Vec<_> = wallet.items().iter().map(fact).collect();
        facts.sort();
        facts
    };
    let (listed, listed_at) = (facts(&twin), twin.wallet.history(None, 1, false).block);
    twin.observe(&world, &world.shown());
    twin.wallet.follow(&world.shown());
    // An old copy's history stays as it was, at the block that it names.
    if twin.wallet.history(None, 1, false).block == listed_at {
        assert_eq!(facts(&twin), listed);
    } else {
        facts(&twin).iter().for_each(|early| assert!(facts(&trader).contains(early), "{early}"));
    }
    twin.save();
    twin.restart(&world);
    assert_eq!(twin.audit(&mut world), held);
    assert_eq!(facts(&twin), facts(&trader));
}

#[test]
fn blocks_replayed_during_a_restore_wait_for_the_search() {
    twin_that_replays_ahead_of_its_search(|trader, world| trader.restored_unsynced(world, 0));
}

#[test]
fn blocks_replayed_by_an_old_copy_of_a_wallet_wait_for_the_search() {
    twin_that_replays_ahead_of_its_search(|trader, world| {
        let mut copy = trader.restored_unsynced(world, 0);
        copy.writes = trader.writes.clone();
        copy.restart(world);
        copy
    });
}

#[test]
fn a_restore_ends_the_same_whichever_blocks_were_replayed_ahead_of_its_search() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false);
    // The last blocks pay and spend keys of three branches that lie beyond a new wallet's lookahead.
    for round in 0..48 {
        trader.place(&mut world, send(&to.token_address, 1));
        world.pay(&trader.wallet.receive(true).token_script, 546, 1 + round);
        world.mine(1);
        trader.sync(&mut world);
    }
    let (_, offer) = trader.list(&mut world, 176, 9_000);
    other.sync(&mut world);
    other.place(&mut world, Action::Take(offer));
    let (_, offer) = other.list(&mut world, 243, 20_000);
    trader.sync(&mut world);
    trader.place(&mut world, Action::Take(offer));
    trader.list(&mut world, 36, 9_000);
    let tip = world.base.tip().height();
    let held = trader.audit(&mut world);
    let (truth, plain) = (trader.items(), trader.restored(&mut world, 0).items());

    let coin = trader.balance(&world).coin.total;
    let agrees = |twin: &mut Trader, world: &mut World, case| {
        let (balance, items) = (twin.balance(world), twin.items());
        assert_eq!(balance.coin.total, coin, "{case:?}");
        assert_eq!((balance.tokens.total.0, items.len()), (held.0, plain.len()), "{case:?}");
        for item in items {
            let is_same = |other: &&Activity| {
                let outpoint = |item: &Activity| item.offer.as_ref().map(|offer| offer.outpoint);
                (other.txid, outpoint(other)) == (item.txid, outpoint(&item))
            };
            let (plain, truth) = (plain.iter().find(is_same).unwrap(), truth.iter().find(is_same));
            assert_eq!((item.kind, item.state), (plain.kind, plain.state), "{case:?}");
            assert_eq!((item.coin, item.fee), (plain.coin, plain.fee), "{case:?}");
            // A replay can tell an amount that a search can't.
            let amounts = [plain.tokens, truth.unwrap().tokens];
            assert!(amounts.contains(&item.tokens), "{case:?}: {item:?}, not {amounts:?}");
        }
    };
    let replays = [1, 2, 3, 5, 9, 30].into_iter();
    for case in replays.flat_map(|blocks| [0, 20, tip - 8].map(|searched| (blocks, searched))) {
        let (replayed, searched) = case;
        let mut twin = trader.restored_unsynced(&world, 0);
        twin.wallet.follow(&world.shown());
        twin.search_to(&world, HONEST, true, searched);
        twin.wallet.conclude(&[HONEST], &[], &[HONEST], 0);
        twin.save();
        twin.restart(&world);
        twin.observe(&world, &world.shown_at(tip - replayed));
        twin.sync(&mut world);
        agrees(&mut twin, &mut world, case);
        twin.restart(&world);
        twin.sync(&mut world);
        agrees(&mut twin, &mut world, case);
    }
}

#[test]
fn a_restart_in_the_middle_of_a_restore_calls_no_sold_offer_open() {
    let (mut world, mut trader, mut other) = market();
    let (_, offer) = trader.list(&mut world, 176, 9_000);
    let listed_at = world.base.tip().height();
    other.sync(&mut world);
    other.place(&mut world, Action::Take(offer));
    world.mine(2);
    let mut twin = trader.restored_unsynced(&world, 0);
    twin.wallet.follow(&world.shown());
    twin.search_to(&world, HONEST, true, listed_at);
    twin.save();
    twin.restart(&world);
    let open: Vec<_> = twin.items().into_iter().filter_map(|item| Some(item.offer?.open)).collect();
    assert_eq!(open, [false]);
}

#[test]
fn the_csv_is_refused_during_a_restore_and_then_sums_to_the_balances() {
    let (mut world, mut lost, _) = veteran();
    let Balance { tokens, coin, .. } = lost.balance(&world);
    let mut found = lost.restored_unsynced(&world, 0);
    assert_eq!(found.wallet.csv(), Err(Error::Rescanning(0)));
    found.sync(&mut world);
    for trader in [lost, found] {
        assert_eq!(sums(&trader.wallet.csv().unwrap()), (tokens.total, coin.total.unwrap()));
    }
}

#[test]
fn amounts_that_need_the_ledger_outlast_a_restart_a_far_lower_block_and_a_replay() {
    let (mut world, lost, _) = veteran();
    let (mut found, tip) = (lost.restored(&mut world, 0), world.shown().at);
    let told = |wallet: &kestrel_wallet::Wallet| {
        (wallet.history(None, 99, false), wallet.csv().unwrap(), wallet.info().gaps)
    };
    let before = told(&found.wallet);
    assert!(before.0.items.iter().any(|item| item.tokens == Some(Units(-20))));
    assert!(before.0.items.iter().all(|item| likely_tokens(item).is_some()));
    found.restart(&world);
    assert_eq!(told(&found.wallet), before);
    found.wallet.follow(&world.shown_at(tip.chain.height() - 7));
    assert_eq!(told(&found.wallet), before);
    found.wallet.observe(tip.chain.id(), &tip.bundle, &tip.delta);
    assert_eq!(told(&found.wallet), before);
}

#[test]
fn amounts_that_need_the_ledger_stay_while_the_node_shows_a_far_lower_block() {
    let (mut world, lost, _) = veteran();
    let mut found = lost.restored(&mut world, 0);
    let told = |wallet: &kestrel_wallet::Wallet| {
        (wallet.history(None, 99, false), wallet.csv(), wallet.info().gaps)
    };
    let before = told(&found.wallet);
    assert!(before.0.items.iter().any(|item| item.tokens == Some(Units(-20))));
    assert!(before.0.items.iter().all(|item| likely_tokens(item).is_some()));
    // The lower ledgers still hold entries that the history has spent.
    let tip = world.base.tip().height();
    for height in (world.network.genesis_height..tip - 6).rev().chain([tip, tip - 7]) {
        found.wallet.follow(&world.shown_at(height));
        assert_eq!(told(&found.wallet), before, "at {height}");
    }
}

#[test]
fn amounts_that_no_transaction_spells_out_are_named_as_a_gap_and_the_csv_still_sums() {
    let (mut world, mut lost, mut other) = market();
    let backup = lost.backed_up(&world);
    // Other software pays the wallet with a remainder, which the wallet then spends.
    let (payer, to) = (Cheat::new(&other), lost.wallet.receive(false).token_script);
    let outputs = vec![
        output(546, &to),
        output(COIN - 9_000, &other.wallet.receive(false).coin_script),
        payload(&[], 0),
    ];
    let payment = build(&[payer.tokens(&world), payer.coin(&world)], outputs);
    world.send(payer.sign(&world, payment)).unwrap();
    world.mine(1);
    lost.sync(&mut world);
    lost.place(&mut world, send(&other.wallet.receive(false).token_address, TOKENS + 1));
    world.mine(1);
    lost.sync(&mut world);

    let Balance { tokens, coin, .. } = lost.balance(&world);
    for mut found in [backup, lost.restored_unsynced(&world, 0)] {
        found.skip(&world);
        found.sync(&mut world);
        assert!(found.items().iter().any(|item| item.tokens.is_none()));
        assert!(found.wallet.info().gaps.iter().any(|gap| gap.contains("can't be proved")));
        assert_eq!(sums(&found.wallet.csv().unwrap()), (tokens.total, coin.total.unwrap()));
    }
}

#[test]
fn an_offer_that_a_reorganisation_removes_is_not_shown_as_empty() {
    let (mut world, mut seller, _) = market();
    seller.list(&mut world, 357, 35_700);
    world.mine(1);
    let mut restored = seller.restored(&mut world, 0);
    world.reorganise(2, Vec::new());
    restored.sync(&mut world);
    let items = restored.items();
    let offer = items.iter().find(|item| item.offer.is_some()).unwrap();
    assert!(offer.tokens.is_none_or(|tokens| tokens.0 == -357), "{offer:#?}");
}
