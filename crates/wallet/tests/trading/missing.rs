//! Blocks that the ledger has applied and the wallet's file has not.

use std::sync::Arc;

use kestrel_store::{Journal, MemoryDisk};
use kestrel_wallet::api::{History, State};
use kestrel_wallet::{Action, Error, Ledger};
use kestrel_worker::wallet::WalletFile;

use crate::providers::search_beside_a_dead_provider;
use crate::trader::{HONEST, LIAR, Trader, market};
use crate::world::World;

/// A seller that has yet to see the 7 blocks in which its offer was sold, and that offer's item.
fn unseen_sale() -> (World, Trader, u64) {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(7);
    (world, seller, id)
}

fn history(trader: &Trader) -> History {
    trader.wallet.history(None, 99, false)
}

#[test]
fn a_failed_save_loses_no_block() {
    let (world, seller, id) = unseen_sale();
    let (disk, shown) = (MemoryDisk::new(), world.shown());
    Journal::open(Arc::new(disk.clone()), "wallet").unwrap().0.append_all(&seller.writes).unwrap();
    let mut file = WalletFile::new(Arc::new(disk.clone()), world.network);
    file.wallet().unwrap();
    for height in shown.block().height - 6..=shown.block().height {
        let block = &world.blocks[&shown.hash_at(height).unwrap()];
        file.observe(block.chain.id(), &(&block.bundle).into(), &block.delta);
    }
    for _ in 0..2 {
        file.wallet().unwrap().follow(&shown);
        disk.set_capacity(Some(disk.used_bytes()));
        assert!(file.save().is_err());
        disk.set_capacity(None);
    }
    file.wallet().unwrap().follow(&shown);
    file.save().unwrap();
    let mut file = WalletFile::new(Arc::new(disk), world.network);
    assert_eq!(file.wallet().unwrap().activity(id).unwrap().state, State::Final);
}

#[test]
fn a_history_says_that_it_is_incomplete_until_the_missed_blocks_are_sure() {
    let (mut world, mut seller, id) = unseen_sale();
    let sold_at = world.shown().block().height - 6;
    // The ledger resumes past the sale.
    seller.restart(&world);
    seller.skip(&world);
    world.mine(2);
    seller.observe(&world, &world.shown());
    seller.wallet.follow(&world.shown());
    let admits = |seller: &Trader| {
        let History { block, incomplete_from, .. } = history(seller);
        assert_eq!(
            (block, seller.state(id)),
            (Some(world.shown_at(sold_at - 1).block()), State::Signed)
        );
        assert!(incomplete_from.is_some_and(|from| from <= sold_at), "{incomplete_from:?}");
    };
    admits(&seller);
    seller.save();
    seller.restart(&world);
    admits(&seller);

    let providers = [HONEST, LIAR, [3; 32]];
    seller.wallet.follow(&world.shown());
    seller.search(&world, LIAR, false);
    seller.wallet.conclude(&providers, &[], &[LIAR, HONEST], u32::MAX);
    admits(&seller);
    seller.search(&world, HONEST, true);
    seller.wallet.conclude(&providers, &[], &[HONEST], 0);
    assert_eq!((history(&seller).incomplete_from, seller.state(id)), (Some(sold_at), State::Final));
    search_beside_a_dead_provider(&world, &mut seller.wallet, 3);
    assert_eq!((history(&seller).incomplete_from, seller.state(id)), (None, State::Final));
}

#[test]
fn a_history_has_replayed_swaps_at_once_and_is_complete_once_it_is_searched() {
    let (mut world, mut seller, id) = unseen_sale();
    for _ in 0..2 {
        seller.observe(&world, &world.shown());
        seller.wallet.follow(&world.shown());
        let next = Some(seller.wallet.scanned() + 1);
        assert_eq!((history(&seller).incomplete_from, seller.state(id)), (next, State::Final));
        assert!(matches!(seller.wallet.csv(), Err(Error::Rescanning(_))));
        seller.sync(&mut world);
        assert_eq!((history(&seller).incomplete_from, seller.state(id)), (None, State::Final));
        world.reorganise(2, Vec::new());
    }
}

#[test]
fn a_restart_forgets_no_amount_although_one_provider_is_away() {
    let (mut world, mut trader, _) = market();
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    trader.wallet.follow(&world.shown());
    let all = [HONEST, LIAR, [3; 32]];
    trader.wallet.conclude(&all, &[], &all[..2], 0);
    all[..2].iter().for_each(|provider| trader.search(&world, *provider, true));
    // The deposit is written now, so the next save holds only that its block became sure.
    trader.save();
    assert!(history(&trader).incomplete_from.is_some());
    search_beside_a_dead_provider(&world, &mut trader.wallet, 3);
    trader.save();
    let whole = history(&trader);
    trader.restart(&world);
    assert_eq!((history(&trader), whole.incomplete_from), (whole.clone(), None));
}
