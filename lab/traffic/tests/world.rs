use std::collections::BTreeSet;

use kestrel_chain::{Bundle, Params};
use kestrel_ledger::{MemoryLedger, Owner, Tokens, apply};
use kestrel_traffic::{Block, BuildError, History, Load, MARK, Recipe, TOKEN_SUPPLY, World};

const END: u32 = 1_800_000_000;

fn history(seed: u64, live_outputs: u32, blocks: u32, load: Load) -> History {
    History { params: Params::simulated(63, 16), ..History::new(seed, live_outputs, END) }
        .then(blocks, load)
}

fn play(history: &History) -> (World, Vec<Block>) {
    let mut world = World::new(history);
    let blocks = world.blocks().collect();
    (world, blocks)
}

/// Applies a block, and returns how many entries it spent, counting those made within it.
fn replay(ledger: &mut MemoryLedger, block: &Block) -> usize {
    let delta = apply(ledger, block.id().height, block.bundle(MARK).unwrap()).unwrap();
    ledger.commit(&delta);
    delta.spent.len() + delta.transient.len()
}

fn ledger_after(world: &World, blocks: &[Block]) -> MemoryLedger {
    let mut ledger = MemoryLedger::new(world.genesis());
    for block in &blocks[2..] {
        replay(&mut ledger, block);
    }
    ledger
}

fn next(world: &mut World, parent: &Block, load: Load) -> Block {
    world.build(&Recipe::new(parent.id().hash, END, load)).unwrap()
}

#[test]
fn a_history_depends_on_its_seed_and_not_on_threads() {
    let tip = |seed, threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| play(&history(seed, 2_000, 5, Load::MEAN)).1.pop().unwrap().id())
    };
    assert_eq!(tip(1, 1), tip(1, 4));
    assert_ne!(tip(1, 1), tip(2, 1));
}

/// Machines of one run each make the history for themselves, so it must not depend on the platform.
#[test]
fn a_history_is_the_same_on_every_machine() {
    let (_, blocks) = play(&history(7, 300, 20, Load::ODD));
    assert_eq!(
        blocks.last().unwrap().id().hash.to_string(),
        "10f8e1595b10d67b4c0b29dd3e4c8519349e42ee9924321459694dddbe9a2100"
    );
}

#[test]
fn a_history_ends_at_its_height_and_time() {
    let history = history(3, 40_000, 40, Load::EMPTY);
    let (_, blocks) = play(&history);
    assert_eq!(history.fan_out_height(), 6);
    assert_eq!(blocks.len() as u32, history.height() + 1);
    assert_eq!(blocks.last().unwrap().header().time, END);
}

#[test]
fn the_ledger_stays_near_its_size_and_keeps_its_supply() {
    for size in [1, 20, 3_000] {
        let history = history(4, size, 40, Load::new(140, 10));
        let (world, blocks) = play(&history);
        let treasury_and_faucets = world.genesis().allocations.len();
        let live = |ledger: &MemoryLedger| ledger.entries.len() - treasury_and_faucets;
        let fanned_out = ledger_after(&world, &blocks[..=history.fan_out_height() as usize]);
        assert_eq!(live(&fanned_out), size as usize);
        let ledger = ledger_after(&world, &blocks);
        assert!(live(&ledger).abs_diff(size as usize) <= 10 + size as usize / 50, "size {size}");
        let amounts = ledger.entries.values().map(|entry| entry.amount);
        assert_eq!(Tokens::checked_sum(amounts), Some(Tokens(TOKEN_SUPPLY)));
    }
}

#[test]
fn wallets_pay_to_fresh_keys_and_consolidate_to_keep_the_ledgers_size() {
    let load = Load { wallets: true, ..Load::new(140, 10) };
    let (world, blocks) = play(&history(4, 3_000, 80, load));
    let ledger = ledger_after(&world, &blocks);
    let owners = BTreeSet::from_iter(ledger.entries.values().map(|entry| entry.owner));
    assert!(ledger.entries.len().abs_diff(3_000) < 300, "{}", ledger.entries.len());
    assert!(owners.len() > 2_500, "{}", owners.len());
    let amounts = ledger.entries.values().map(|entry| entry.amount);
    assert_eq!(Tokens::checked_sum(amounts), Some(Tokens(TOKEN_SUPPLY)));
}

#[test]
fn wallets_spend_their_proceeds_and_wind_their_rings_back_for_a_fork() {
    let load = Load { wallets: true, ..Load::new(140, 0) };
    let (mut world, blocks) = play(&history(4, 3_000, 12, load));
    let made = blocks[blocks.len() - 12..].iter().flat_map(|block| &block.txs[1..]);
    let txs = Vec::from_iter(made.map(|tx| tx.decode().unwrap()));
    assert!(txs.iter().all(|tx| tx.output[tx.output.len() - 2].script_pubkey.is_op_return()));
    // No ring has come round yet.
    let paid = txs.iter().flat_map(|tx| &tx.output).map(|output| &output.script_pubkey);
    let keys = Vec::from_iter(paid.filter(|script| !script.is_op_return()));
    assert_eq!(BTreeSet::from_iter(&keys).len(), keys.len());
    let swaps = txs.iter().filter(|tx| tx.output.len() > 4);
    let prices = BTreeSet::from_iter(swaps.map(|tx| bitcoin::OutPoint::new(tx.compute_txid(), 0)));
    let inputs = txs.iter().flat_map(|tx| &tx.input);
    assert!(inputs.filter(|input| prices.contains(&input.previous_output)).count() > 100);

    let first = next(&mut world, blocks.last().unwrap(), load);
    next(&mut world, &first, load);
    assert_eq!(next(&mut world, blocks.last().unwrap(), load).id(), first.id());
}

#[test]
fn standard_loads_give_standard_bundles() {
    let (mut world, blocks) = play(&history(5, 30_000, 0, Load::EMPTY));
    for (load, kilobytes) in [(Load::MEAN, 97..103), (Load::FULL, 780..810)] {
        let block = next(&mut world, blocks.last().unwrap(), load);
        assert_eq!(block.txs.len() as u32, 1 + load.transfers + load.others);
        let bundle = Bundle::from_block(&block.raw(), MARK).unwrap();
        assert!(kilobytes.contains(&(bundle.plain_len() / 1000)), "{}", bundle.plain_len());
        assert_eq!(bundle.wire(), block.bundle(MARK).unwrap().wire());
    }
    let bare = next(&mut world, blocks.last().unwrap(), Load { bare: true, ..Load::MEAN });
    let bundle = bare.bundle(MARK).unwrap();
    assert_eq!((bundle.transactions(), bundle.marked().count()), (2_141, 140));
}

#[test]
fn watched_owners_run_from_busy_to_quiet() {
    let (world, blocks) = play(&history(6, 30_000, 0, Load::EMPTY));
    let ledger = ledger_after(&world, &blocks);
    let count = |owner: &Owner| ledger.entries.values().filter(|it| it.owner == *owner).count();
    let counts: Vec<_> = world.watched().iter().map(count).collect();
    assert!((450..700).contains(&counts[0]) && *counts.last().unwrap() < 10, "{counts:?}");
}

#[test]
fn only_sound_transfers_move_tokens() {
    let (mut world, blocks) = play(&history(8, 500, 0, Load::EMPTY));
    let mut ledger = ledger_after(&world, &blocks);
    let load = Load { bad_payloads: 12, plain_spends: 5, ..Load::EMPTY };
    let void = next(&mut world, blocks.last().unwrap(), load);
    assert_eq!((void.txs.len(), replay(&mut ledger, &void)), (18, 0));

    let chained = next(&mut world, &void, Load { chained: 200, ..Load::EMPTY });
    let delta = apply(&ledger, chained.id().height, chained.bundle(MARK).unwrap()).unwrap();
    assert_eq!((delta.spent.len(), delta.transient.len(), delta.created.len()), (1, 199, 1));
}

#[test]
fn tiny_transactions_are_64_bytes() {
    let (mut world, blocks) = play(&history(9, 50, 0, Load::EMPTY));
    let sizes = |block: &Block| -> Vec<_> {
        block.txs.iter().map(|tx| tx.decode().unwrap().base_size()).collect()
    };
    let block = next(&mut world, blocks.last().unwrap(), Load { tiny: 2, ..Load::EMPTY });
    assert_eq!(sizes(&block)[1..], [137, 64, 137, 64]);
    assert!(block.bundle(MARK).unwrap().marked().any(|tx| tx.bytes().len() == 64));
    let block = next(&mut world, &block, Load { tiny_coinbase: true, ..Load::MEAN });
    assert_eq!(sizes(&block), [64]);
}

#[test]
fn a_rival_branch_mines_the_asked_share_again() {
    let (mut world, blocks) = play(&history(10, 30_000, 6, Load::MEAN));
    let (common, old) = blocks.split_at(blocks.len() - 6);
    let old_ids: BTreeSet<_> = old.iter().flat_map(|b| b.txs.iter().map(|tx| tx.txid())).collect();
    for percent in [0, 50, 80, 100] {
        let mut ledger = ledger_after(&world, common);
        let (mut parent, mut reused) = (common.last().unwrap().id().hash, 0usize);
        for displaced in old {
            let reuse = Some((displaced.clone(), percent));
            let recipe = Recipe { salt: 1, reuse, ..Recipe::new(parent, END, Load::MEAN) };
            let block = world.build(&recipe).unwrap();
            assert_eq!(block.txs.len(), 2_141);
            assert!(replay(&mut ledger, &block) >= 140);
            reused += block.txs.iter().filter(|tx| old_ids.contains(&tx.txid())).count();
            parent = block.id().hash;
        }
        assert!(
            (reused * 100 / (6 * 2_140)).abs_diff(percent as usize) <= 1,
            "{percent}: {reused}"
        );
    }
}

#[test]
fn a_block_does_not_depend_on_what_else_was_built() {
    let history = history(11, 200, 5, Load::ODD);
    let ((mut straight, blocks), (mut winding, _)) = (play(&history), play(&history));
    let tip = blocks.last().unwrap();
    let side = next(&mut winding, &blocks[3], Load::new(50, 50));
    next(&mut winding, &side, Load::ODD);
    assert_eq!(next(&mut winding, tip, Load::ODD).id(), next(&mut straight, tip, Load::ODD).id());

    let below_fan_out = blocks[1].id().hash;
    let refused = straight.build(&Recipe::new(below_fan_out, END, Load::EMPTY));
    assert_eq!(refused.unwrap_err(), BuildError::UnknownParent(below_fan_out));
}

#[test]
fn loads_read_as_people_type_them() {
    assert_eq!(" Mean\n".parse(), Ok(Load::MEAN));
    assert_eq!("10 + 100".parse(), Ok(Load::new(10, 100)));
    assert!("lots".parse::<Load>().unwrap_err().to_string().contains("use empty, mean"));
}
