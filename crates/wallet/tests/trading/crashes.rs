//! Power cuts, restarts, rollbacks and rebuilt ledgers.

use std::sync::Arc;

use kestrel_ledger::Tokens;
use kestrel_store::{Journal, MemoryDisk};
use kestrel_wallet::api::{Activity, Outcome, State, Units};
use kestrel_wallet::{Action, Ledger, Order, Posting, Side, Terms, Wallet};

use crate::trader::{COIN, Trader, likely_tokens, market, sell, send};
use crate::world::{Shown, World};

/// Opens the wallet on `disk` and places `orders` until the disk fails. Gives the ids that the
/// trader was told, and the transactions that were let out.
fn run(disk: &MemoryDisk, world: &World, orders: &[Order]) -> (Vec<u64>, Vec<bitcoin::Txid>) {
    let (mut told, mut sent) = (Vec::new(), Vec::new());
    let Ok((mut journal, writes)) = Journal::open(Arc::new(disk.clone()), "wallet") else {
        return (told, sent);
    };
    let mut wallet = Wallet::open(world.network, &writes).unwrap();
    for order in orders {
        let Outcome::Placed(item) = wallet.place(&world.shown(), 0, order).unwrap() else {
            panic!()
        };
        let saved = wallet.save(|write| journal.append(write));
        sent.extend(std::iter::from_fn(|| wallet.poll_send()).map(|parcel| parcel.txid));
        if saved.is_err() {
            break;
        }
        told.push(item.id);
    }
    (told, sent)
}

#[test]
fn a_power_cut_at_any_write_loses_nothing_that_was_told_or_sent_and_repeats_nothing() {
    let (mut world, mut trader, mut other) = market();
    let (_, offer) = other.list(&mut world, 400, 50_000);
    trader.sync(&mut world);
    let to = other.wallet.receive(false).token_address;
    let actions =
        [sell(10, 500), send(&to, 5), Action::Take(offer), Action::Bump(5), Action::Cancel(5)];
    let orders = actions.map(|action| Order {
        key: Some(format!("{action:.20?}").chars().take(20).collect()),
        ..action.into()
    });
    let start = MemoryDisk::new();
    Journal::open(Arc::new(start.clone()), "wallet").unwrap().0.append_all(&trader.writes).unwrap();
    let history = |disk: &MemoryDisk| {
        let writes = Journal::open(Arc::new(disk.clone()), "wallet").unwrap().1;
        let mut wallet = Wallet::open(world.network, &writes).unwrap();
        wallet.follow(&world.shown());
        wallet.history(None, 99, false).items
    };
    let whole = start.fork();
    let before = whole.operations();
    let (all_told, all_sent) = run(&whole, &world, &orders);
    let operations = whole.operations() - before;
    assert!(all_told.len() == 5 && operations >= 10);

    for (cut, seed) in (0..operations).flat_map(|cut| (0..6).map(move |seed| (cut, seed))) {
        let disk = start.fork();
        disk.fail_after(cut);
        let (told, sent) = run(&disk, &world, &orders);
        assert_eq!(sent, all_sent[..told.len()], "nothing is sent before it is saved");
        disk.lose_power(seed);
        // The power fails again while the journal is being recovered.
        disk.fail_after(seed);
        run(&disk, &world, &[]);
        disk.lose_power(cut);

        let (items, expected) = (history(&disk), [told.len(), orders.len().min(told.len() + 1)]);
        let after = |count: usize| {
            let disk = start.fork();
            run(&disk, &world, &orders[..count]);
            history(&disk)
        };
        assert!(expected.map(after).contains(&items), "cut {cut}, seed {seed}");
        assert_eq!(run(&disk, &world, &orders).0, all_told);
        assert_eq!(history(&disk), history(&whole), "cut {cut}, seed {seed}");
    }
}

#[test]
fn an_acknowledged_cancellation_survives_a_power_cut_and_is_sent_after_it() {
    let (mut world, mut trader, mut other) = market();
    let (offer, _) = trader.list(&mut world, 400, 50_000);
    let payment = trader.place(&mut world, send(&other.wallet.receive(false).token_address, 5)).id;
    let terms = Terms { side: Side::Buy, tokens: Tokens(30), price: 10_000 };
    world.pay(&trader.wallet.receive(true).coin_script, COIN, 0);
    world.mine_only(vec![world.sent.last().unwrap().clone()]);
    trader.sync(&mut world);
    let quote =
        trader.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 600)).unwrap();
    trader.save();
    let (start, ids) = (MemoryDisk::new(), [payment, offer, quote]);
    Journal::open(Arc::new(start.clone()), "wallet").unwrap().0.append_all(&trader.writes).unwrap();

    for seed in 0..20 {
        let disk = start.fork();
        let (told, sent) = run(&disk, &world, &ids.map(|id| Action::Cancel(id).into()));
        assert_eq!(told, ids);
        disk.lose_power(seed);
        trader.writes = Journal::open(Arc::new(disk), "wallet").unwrap().1;
        trader.restart(&world);
        trader.wallet.follow(&world.shown());
        let states = ids.map(|id| trader.state(id));
        assert_eq!(states, [State::Cancelling, State::Cancelling, State::Cancelled]);
        assert_eq!((trader.wallet.open_offers(), trader.wallet.open_quotes(0)), (vec![], vec![]));
        trader.save();
        let again: Vec<_> =
            std::iter::from_fn(|| trader.wallet.poll_send()).map(|it| it.txid).collect();
        assert_eq!(again, sent);
    }
    trader.restart(&world);
    trader.flush(&mut world);
    world.mine(1);
    assert_eq!(trader.audit(&mut world).0, 1_000);
    assert_eq!(ids.map(|id| trader.state(id)), [State::Cancelled; 3]);
}

#[test]
fn a_swap_that_was_saved_but_never_sent_is_sent_after_a_restart() {
    let (mut world, mut buyer, mut seller) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    buyer.wallet.place(&world.shown(), 0, &Action::Take(offer).into()).unwrap();
    buyer.save();
    buyer.restart(&world);
    buyer.flush(&mut world);
    world.mine(1);
    assert_eq!(buyer.audit(&mut world).0, 1_400);
}

#[test]
fn an_offer_stays_open_while_the_node_has_no_ledger_at_the_historys_block() {
    let (mut world, mut seller, _) = market();
    let before = world.shown();
    let (id, _) = seller.list(&mut world, 400, 50_000);
    world.mine(6);
    seller.sync(&mut world);
    let unmined = seller.place(&mut world, sell(100, 9_000)).id;
    let history = seller.wallet.history(None, 99, false);
    let is_open = |id| seller.wallet.activity(id).unwrap().offer.unwrap().open;
    assert_eq!([id, unmined].map(is_open), [true, false]);
    seller.save();
    seller.restart(&world);
    assert_eq!(seller.wallet.history(None, 99, false), history);
    // Stale providers confirm a block from before the offer.
    seller.wallet.follow(&before);
    assert_eq!(seller.wallet.history(None, 99, false), history);
}

#[test]
fn a_restored_wallet_that_restarts_gives_no_wrong_amount_before_it_is_synced() {
    let (mut world, mut trader, mut other) = market();
    let early = world.shown();
    let to = other.wallet.receive(false).token_address;
    trader.place(&mut world, send(&to, 5));
    let (_, theirs) = other.list(&mut world, 243, 20_000);
    trader.sync(&mut world);
    trader.place(&mut world, Action::Take(theirs));
    let (_, ours) = trader.list(&mut world, 23, 9_000);
    other.sync(&mut world);
    other.place(&mut world, Action::Take(ours));
    trader.list(&mut world, 400, 50_000);
    let to = trader.wallet.receive(true).token_script;
    world.pay(&to, 546, 77);
    world.mine(7);
    let mut restored = trader.restored(&mut world, 0);
    let known = restored.items();
    for tokens in [243, -23, 77] {
        assert!(known.iter().any(|item| likely_tokens(item) == Some(Units(tokens))), "{known:?}");
    }
    let agrees = |restored: &Trader| {
        let items = restored.items();
        assert_eq!(items.len(), known.len());
        for (item, known) in items.into_iter().zip(&known) {
            assert_eq!(item.tokens.or(known.tokens), known.tokens);
            assert_eq!(likely_tokens(&item), likely_tokens(known));
            let Activity { tokens, claimed_tokens, .. } = *known;
            assert_eq!(Activity { tokens, claimed_tokens, ..item }, *known);
        }
    };
    restored.save();
    restored.restart(&world);
    agrees(&restored);
    restored.wallet.follow(&early);
    agrees(&restored);
    restored.sync(&mut world);
    assert_eq!(restored.items(), known);
}

fn final_swap() -> (World, Trader, u64) {
    let (mut world, mut buyer, mut seller) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    let id = buyer.place(&mut world, Action::Take(offer)).id;
    world.mine(7);
    buyer.sync(&mut world);
    (world, buyer, id)
}

#[test]
fn a_final_swap_survives_restarts_rollbacks_and_a_rebuilt_ledger() {
    let (mut world, mut buyer, id) = final_swap();
    let (item, tip) = (buyer.wallet.activity(id).unwrap(), world.base.tip().height());
    assert_eq!(item.state, State::Final);
    // The node replays from the genesis, crashing all the way, and stale providers even confirm it.
    for (height, synced) in (1..=tip).flat_map(|height| [(height, false), (height, true)]) {
        let shown = Shown { synced, ..world.shown_at(height) };
        buyer.observe(&world, &shown);
        buyer.wallet.follow(&shown);
        // The history goes back with the node, but never below the block of a final swap.
        let mined = item.block.unwrap().height;
        let block_of = |buyer: &Trader| buyer.wallet.history(None, 1, false).block.unwrap().height;
        assert!(!synced || block_of(&buyer) == if height < mined { tip } else { height });
        for _ in 0..2 {
            let (mut item, at) = (item.clone(), block_of(&buyer));
            item.state = if at == tip { State::Final } else { State::Confirmed };
            item.depth = Some(at - mined);
            assert_eq!(buyer.wallet.activity(id), Ok(item), "at {height}");
            buyer.save();
            buyer.restart(&world);
        }
    }
    buyer.wallet.rescan(0);
    assert_eq!((buyer.audit(&mut world).0, buyer.wallet.activity(id)), (1_400, Ok(item)));
}

#[test]
fn a_final_swap_is_undone_only_by_a_deeper_reorganisation_that_the_node_confirms() {
    let (mut world, mut buyer, id) = final_swap();
    world.reorganise(6, Vec::new());
    buyer.audit(&mut world);
    assert_eq!(buyer.state(id), State::Final);

    world.reorganise(8, Vec::new());
    let unconfirmed = Shown { synced: false, ..world.shown() };
    buyer.observe(&world, &unconfirmed);
    buyer.wallet.follow(&unconfirmed);
    assert_eq!(buyer.state(id), State::Final);
    assert_ne!(buyer.wallet.history(None, 1, false).block, Some(unconfirmed.block()));
    assert_eq!((buyer.audit(&mut world).0, buyer.state(id)), (1_000, State::Reorged));
}

#[test]
fn a_node_on_a_shorter_fork_never_mixes_it_with_the_wallets_chain() {
    let (mut world, mut payer, mut payee) = market();
    world.mine(10);
    payer.sync(&mut world);
    let (to, before) = (payee.wallet.receive(false).coin_address, payee.audit(&mut world));
    payer.place(&mut world, send(&to, 5_000));
    world.mine(2);
    let dead = world.shown();
    world.reorganise(2, Vec::new());
    world.mine(6);
    let paid = payee.audit(&mut world);
    assert_eq!(paid.1, before.1 + 5_000);

    // Stale providers confirm the dead fork, which holds the same payment in another block.
    payee.restart(&world);
    payee.observe(&world, &dead);
    let coin = payee.wallet.balance(&dead).unwrap().coin;
    assert_eq!(dead.contains(coin.block), Some(true));
    assert!(coin.block.height + 2 <= dead.block().height, "{coin:?}");
    assert_eq!(payee.audit(&mut world), paid);
}
