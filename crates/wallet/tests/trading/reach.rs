//! Payments to any index of a wallet's descriptors, and what each kind of copy then counts.

use std::time::Duration;

use bitcoin::ScriptBuf;
use bitcoin::bip32::{DerivationPath, Xpriv, Xpub};
use bitcoin::secp256k1::Secp256k1;
use kestrel_chain::RUN_BLOCKS;
use kestrel_wallet::api::{Uncounted, Units};
use kestrel_wallet::{Action, Error};
use miniscript::{Descriptor, DescriptorPublicKey};

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::providers::{Line, Provider};
use crate::searching::search_pruned;
use crate::trader::{COIN, TOKENS, Trader, market, send};
use crate::world::World;

const COIN_CHAIN: usize = 0;
const TOKEN_CHAIN: usize = 2;

/// The script at `index` of one of the exported descriptors, as other software derives it.
pub fn script_at(trader: &Trader, chain: usize, index: u32) -> ScriptBuf {
    let descriptor: Descriptor<DescriptorPublicKey> =
        trader.wallet.info().descriptors[chain].parse().unwrap();
    descriptor.at_derivation_index(index).unwrap().script_pubkey()
}

pub fn seed_count() -> u32 {
    std::env::var("REACH_SEEDS").map_or(40, |count| count.parse().unwrap())
}

/// Gives random numbers below a bound.
pub fn draws(seed: u32) -> impl FnMut(u32) -> u32 {
    println!("seed {seed}");
    let mut stream = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    move |bound| {
        let mut bytes = [0; 4];
        stream.fill(&mut bytes);
        u32::from_le_bytes(bytes) % bound
    }
}

/// Pays some token keys with a void transfer, which extends their reach and leaves no entry.
fn step_over(world: &mut World, payer: &Cheat, trader: &Trader, indexes: &[u32]) {
    let from = payer.coin(world);
    let coin = prevout(world, from);
    let mut outputs =
        vec![output(coin.value.to_sat() - 10_000, &coin.script_pubkey), payload(&[], 0)];
    outputs
        .extend(indexes.iter().map(|&index| output(1_000, &script_at(trader, TOKEN_CHAIN, index))));
    world.send(payer.sign(world, build(&[from], outputs))).unwrap();
}

/// Only a block with an unmarked transaction needs a run's proof.
fn pay_plainly(world: &mut World, payer: &mut Trader) {
    let to = payer.wallet.receive(false).coin_address;
    payer.place(world, send(&to, 5_000));
}

/// A created wallet that has yet to see the block which pays it 5 tokens past all of its keys.
pub fn paid_past_its_keys() -> (World, Trader) {
    let (mut world, mut made, other) = market();
    pay_plainly(&mut world, &mut made);
    world.pay(&script_at(&made, TOKEN_CHAIN, 200), 1_000, 5);
    step_over(&mut world, &Cheat::new(&other), &made, &[40, 80, 120, 160]);
    world.mine(1);
    (world, made)
}

/// The token total before any search. None if it waits for one.
pub fn unsearched_total(trader: &mut Trader, world: &World) -> Option<i128> {
    match trader.wallet.balance(&world.shown()) {
        Err(Error::Rescanning(_) | Error::MissedBlocks(_)) => None,
        balance => Some(balance.unwrap().tokens.total.0),
    }
}

fn totals(trader: &mut Trader, world: &mut World) -> (i128, i128) {
    trader.sync(world);
    let balance = trader.balance(world);
    assert_eq!(balance.coin.block, balance.block);
    assert_eq!((balance.tokens.pending, balance.coin.pending), (Units(0), Units(0)));
    (balance.tokens.total.0, balance.coin.total.unwrap().0)
}

/// The totals of the `running` wallet, which every other kind of copy must give too.
#[track_caller]
fn agreed(running: &mut Trader, old: &Trader, world: &mut World) -> (i128, i128) {
    let expected = totals(running, world);
    let (mut skipping, mut rescanned) = (old.copied(world), running.copied(world));
    skipping.skip(world);
    rescanned.wallet.look_further(300).unwrap();
    rescanned.wallet.rescan(0);
    for (name, mut copy) in [
        ("words", running.restored_unsynced(world, 0)),
        ("backup", running.backed_up(world)),
        ("old backup", old.backed_up(world)),
        ("old folder", old.copied(world)),
        ("old folder that skips", skipping),
        ("rescanned", rescanned),
    ] {
        copy.observe(world, &world.shown());
        let early = unsearched_total(&mut copy, world);
        assert!(
            early.is_none_or(|early| early == expected.0),
            "{name} gave {early:?} before its search"
        );
        assert_eq!(totals(&mut copy, world), expected, "{name}");
        copy.restart(world);
        assert_eq!(totals(&mut copy, world), expected, "{name}, restarted");
    }
    expected
}

#[test]
fn descriptors_name_the_master_key_their_paths_and_their_range() {
    let (world, trader, _) = market();
    let (secp, info) = (Secp256k1::new(), trader.wallet.info());
    let master = Xpriv::new_master(bitcoin::NetworkKind::Test, &*trader.seed().bytes()).unwrap();
    let chains = [("0h", 0), ("0h", 1), ("4936532h", 0), ("4936532h", 1), ("4936532h", 2)];
    for (descriptor, (account, chain)) in info.descriptors.iter().zip(chains) {
        let path = format!("86h/1h/{account}");
        let account = master.derive_priv(&secp, &path.parse::<DerivationPath>().unwrap()).unwrap();
        let (origin, key) = (master.fingerprint(&secp), Xpub::from_priv(&secp, &account));
        let expected = format!("tr([{origin}/{path}]{key}/{chain}/*)#");
        assert!(descriptor.starts_with(&expected), "{descriptor}");
    }
    assert_eq!(info.descriptor_range, [0, world.network.ring_keys - 1]);
}

#[test]
fn what_is_paid_out_of_reach_counts_in_no_copy_until_one_has_moved_it_in() {
    let (mut world, mut made, _) = market();
    let (old, ring) = (made.copied(&world), world.network.ring_keys);
    world.pay(&script_at(&made, TOKEN_CHAIN, ring), 546, 1_234);
    world.pay(&script_at(&made, COIN_CHAIN, ring + 45), 70_000, 0);
    world.mine(20);
    let (tokens, coin) = agreed(&mut made, &old, &mut world);
    assert!(tokens == TOKENS.into() && coin < (COIN + 1_000).into());

    let mut found = made.restored(&mut world, 0);
    assert_eq!(found.balance(&world).uncounted.tokens, Units(1_234));
    found.wallet.look_further(100).unwrap();
    found.wallet.rescan(0);
    found.sync(&mut world);
    let balance = found.balance(&world);
    assert_eq!(balance.uncounted, Uncounted { tokens: Units(1_234), coin: Units(70_546) });
    assert!(balance.not_counted.unwrap().contains("outside the wallet's range"));
    let fee = found.place(&mut world, Action::Migrate).fee.unwrap().0;
    world.mine(1);
    let moved = (tokens + 1_234, coin + 70_546 - fee);
    assert_eq!([agreed(&mut made, &old, &mut world), totals(&mut found, &mut world)], [moved; 2]);
}

#[test]
fn a_migration_takes_its_previews_key_and_plain_coin_on_any_chain() {
    for chain in [COIN_CHAIN, TOKEN_CHAIN] {
        let (mut world, mut owner, payer) = market();
        let (payer, far) =
            (Cheat::new(&payer), script_at(&owner, chain, world.network.ring_keys + 45));
        let payment = build(&[payer.coin(&world)], vec![output(70_000, &far)]);
        world.mine_only(vec![payer.sign(&world, payment)]);
        world.mine(20);
        owner.wallet.look_further(100).unwrap();
        owner.wallet.rescan(0);
        owner.sync(&mut world);
        let before = owner.balance(&world);
        assert_eq!(before.uncounted.coin, Units(70_000));
        let order = crate::preview_keys::with_key(&world, &mut owner, Action::Migrate);
        let fee = owner.place(&mut world, order).fee.unwrap().0;
        world.mine(1);
        owner.sync(&mut world);
        let after = owner.balance(&world).coin.spendable.0;
        assert_eq!(after, before.coin.spendable.0 + 70_000 - fee);
    }
}

#[test]
fn a_copy_takes_no_migration_of_tokens_and_plain_coin_for_a_detachment() {
    let (mut world, mut owner, payer) = market();
    let (payer, ring) = (Cheat::new(&payer), world.network.ring_keys);
    let plain = output(70_000, &script_at(&owner, TOKEN_CHAIN, ring + 11));
    world.mine_only(vec![payer.sign(&world, build(&[payer.coin(&world)], vec![plain]))]);
    world.pay(&script_at(&owner, TOKEN_CHAIN, ring + 12), 546, 77);
    world.mine(20);
    owner.wallet.look_further(100).unwrap();
    owner.wallet.rescan(0);
    owner.sync(&mut world);
    let mut copy = owner.copied(&world);
    let migration = owner.place(&mut world, Action::Migrate);
    world.mine(1);
    copy.sync(&mut world);
    let seen = copy.items().remove(0);
    assert_eq!((seen.txid, seen.kind), (migration.txid, migration.kind));
}

#[test]
fn the_csv_sums_to_the_totals_though_the_history_lists_uncounted_funds() {
    let (mut world, made, _) = market();
    world.pay(&script_at(&made, TOKEN_CHAIN, world.network.ring_keys), 546, 1_234);
    world.mine(1);
    let mut found = made.restored(&mut world, 0);
    let (totals, csv) = (totals(&mut found, &mut world), found.wallet.csv().unwrap());
    let sum = |column| -> i128 {
        let cells = csv.lines().skip(1).map(|row| row.split(',').nth(column).unwrap());
        cells
            .filter(|cell| !cell.is_empty())
            .map(|cell| (cell.parse::<f64>().unwrap() * 1e8).round() as i128)
            .sum()
    };
    assert!(csv.contains(",receive,1234,"), "{csv}");
    assert_eq!((sum(3) / 100_000_000, sum(4) - sum(5)), totals, "{csv}");
}

#[test]
fn payments_that_run_on_past_the_ring_count_in_every_copy() {
    let (mut world, mut made, _) = market();
    let (old, (tokens, coin)) = (made.copied(&world), totals(&mut made, &mut world));
    for index in (1..=8).map(|step| 40 * step) {
        world.pay(&script_at(&made, TOKEN_CHAIN, index), 546, 1);
        world.pay(&script_at(&made, COIN_CHAIN, index), 1_000, 0);
        world.mine(3);
    }
    assert_eq!(agreed(&mut made, &old, &mut world), (tokens + 8, coin + 8 * 1_546));
}

#[test]
fn no_token_total_is_given_before_the_search_has_shown_whether_an_entry_is_in_reach() {
    let (mut world, mut made, _) = market();
    // Only the search finds this payment, which brings the next one within reach.
    world.pay(&script_at(&made, TOKEN_CHAIN, 45), 1_000, 0);
    world.pay(&script_at(&made, TOKEN_CHAIN, 70), 546, 5);
    world.mine(1);
    made.skip(&world);
    assert!(matches!(made.wallet.balance(&world.shown()), Err(Error::MissedBlocks(_))));
    assert_eq!(totals(&mut made, &mut world).0, i128::from(TOKENS) + 5);
}

#[test]
fn a_copy_with_no_far_keys_gives_no_total_before_its_search_has_led_it_past_the_ring() {
    let (mut world, mut made, _) = market();
    for (index, tokens) in [(40, 0), (80, 0), (120, 5)] {
        world.pay(&script_at(&made, TOKEN_CHAIN, index), 1_000, tokens);
    }
    world.mine(1);
    made.skip(&world);
    let early = made.wallet.balance(&world.shown()).ok().map(|balance| balance.tokens.total.0);
    let (searched, _) = totals(&mut made, &mut world);
    assert_eq!(searched, i128::from(TOKENS) + 5);
    let is_right = early.is_none_or(|early| early == searched);
    assert!(is_right, "{early:?}");
}

#[test]
fn a_plain_payment_brings_no_tokens_within_reach() {
    let (mut world, mut made, other) = market();
    let (old, payer) = (made.copied(&world), Cheat::new(&other));
    let plain = build(
        &[payer.coin(&world)],
        vec![output(COIN - 5_000, &script_at(&made, TOKEN_CHAIN, 45))],
    );
    world.send(payer.sign(&world, plain)).unwrap();
    world.pay(&script_at(&made, TOKEN_CHAIN, 70), 546, 5);
    world.mine(1);
    assert_eq!(agreed(&mut made, &old, &mut world).0, TOKENS.into());
    assert_eq!(made.balance(&world).uncounted.tokens, Units(5));
}

#[test]
fn a_restart_does_not_end_the_wait_of_a_restore_or_of_a_copy_that_has_skipped_blocks() {
    let (mut world, mut made) = paid_past_its_keys();
    made.skip(&world);
    for mut copy in [made.restored_unsynced(&world, 0), made] {
        assert_eq!(unsearched_total(&mut copy, &world), None);
        copy.wallet.record_reading();
        copy.save();
        copy.restart(&world);
        assert_eq!(unsearched_total(&mut copy, &world), None);
        assert_eq!(totals(&mut copy, &mut world).0, i128::from(TOKENS) + 5);
    }
}

#[test]
fn a_replay_leads_past_the_ring_with_no_search_and_a_proven_run_gives_no_lower_total() {
    let (mut world, mut made) = paid_past_its_keys();
    let mut proven = made.copied(&world);
    world.mine(RUN_BLOCKS - 1);
    made.observe(&world, &world.shown());
    assert_eq!(unsearched_total(&mut made, &world), Some(i128::from(TOKENS) + 5));
    proven.observe_by_proof(&world);
    assert_eq!(unsearched_total(&mut proven, &world), None);
    assert_eq!(totals(&mut proven, &mut world).0, i128::from(TOKENS) + 5);
}

#[test]
fn tokens_wait_for_no_search_after_a_stop_a_proven_run_a_fork_or_a_rescan() {
    let (mut world, made, mut other) = market();
    for mut trader in [made.restored(&mut world, 0), made] {
        world.mine(3);
        trader.observe(&world, &world.shown());
        trader.wallet.record_reading();
        trader.save();
        trader.restart(&world);
        other.sync(&mut world);
        pay_plainly(&mut world, &mut other);
        world.mine(RUN_BLOCKS);
        trader.observe_by_proof(&world);
        assert_eq!(unsearched_total(&mut trader, &world), Some(TOKENS.into()));
        world.reorganise(2, Vec::new());
        trader.observe(&world, &world.shown());
        trader.wallet.rescan(0);
        assert_eq!(unsearched_total(&mut trader, &world), Some(TOKENS.into()));
    }
}

#[test]
fn tokens_wait_for_a_search_after_a_deep_fork_only_if_the_wallet_missed_its_first_block() {
    for (depth, misses) in [9, 13, 70].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, mut trader, _) = market();
        world.mine(80);
        trader.sync(&mut world);
        trader.restart(&world);
        trader.sync(&mut world);
        world.reorganise(depth, Vec::new());
        if misses {
            trader.applied = world.shown_at(world.base.tip().height() - depth).at.chain.clone();
        }
        trader.observe(&world, &world.shown());
        assert_eq!(unsearched_total(&mut trader, &world).is_none(), misses, "{depth}");
    }
}

#[test]
fn tokens_wait_for_no_search_after_a_fork_that_cannot_be_saved() {
    let (mut world, mut trader, _) = market();
    world.mine(60);
    trader.sync(&mut world);
    world.reorganise(2, Vec::new());
    trader.observe(&world, &world.shown());
    for _ in 0..2 {
        let bookmark = trader.wallet.bookmark();
        trader.restart(&world);
        trader.wallet.continue_reading(bookmark);
        assert_eq!(unsearched_total(&mut trader, &world), Some(TOKENS.into()));
    }
}

#[test]
fn a_restore_from_pruned_providers_confirms_no_tokens_that_may_be_out_of_reach() {
    let (mut world, mut made, _) = market();
    let first = world.base.tip().height() + 1;
    world.pay(&script_at(&made, TOKEN_CHAIN, world.network.ring_keys), 546, 1_234);
    world.pay(&script_at(&made, COIN_CHAIN, 1), 70_000, 0);
    world.mine(20);
    let (tokens, _) = totals(&mut made, &mut world);
    let mut found = made.restored_unsynced(&world, 0);
    search_pruned(&world, &mut found, &[first, first], 0);
    let is_refused = |found: &mut Trader, world: &World| {
        let balance = found.wallet.balance(&world.shown());
        balance.is_err_and(|it| it.to_string().contains(&format!("has the blocks below {first}")))
    };
    assert!(is_refused(&mut found, &world));

    found.place(&mut world, Action::Migrate);
    world.mine(1);
    search_pruned(&world, &mut found, &[first, first], 0);
    let moved = [totals(&mut made, &mut world).0, found.balance(&world).tokens.total.0];
    assert_eq!(moved, [tokens + 1_234; 2]);
    // The pruned blocks may lead to further keys.
    assert!(is_refused(&mut found, &world));
    found.sync(&mut world);
    assert_eq!(unsearched_total(&mut found, &world), Some(tokens + 1_234));
}

#[test]
fn a_file_that_never_had_the_lookahead_is_searched_again_for_it() {
    let mut world = World::new();
    // With half the ring, a wallet derives and watches just the keys that earlier releases did.
    world.network.ring_keys /= 2;
    let mut old = Trader::new(&mut world, 1);
    for index in [20, 55] {
        world.pay(&script_at(&old, COIN_CHAIN, index), 1_000, 0);
        world.mine(10);
    }
    assert_eq!(totals(&mut old, &mut world), (0, 1_000));
    old.wallet.receive(true);
    old.save();
    world.network.ring_keys *= 2;
    old.restart(&world);
    assert_eq!(totals(&mut old, &mut world), (0, 2_000));
}

#[test]
fn copies_agree_after_random_payments_to_any_index_and_forks() {
    // In seed 1036 a wallet comes to watch a key whose entry its search has passed.
    for seed in (0..seed_count()).chain([1_036u32]) {
        let mut draw = draws(seed);
        let (mut world, mut made, other) = market();
        let stranger = Cheat::new(&other);
        let (old, mut highest) = (made.copied(&world), [0; 5]);
        if seed % 3 == 2 {
            let steps = [40 + draw(10), 75 + draw(5), 110 + draw(5)];
            step_over(&mut world, &stranger, &made, &steps);
            highest[TOKEN_CHAIN] = steps[2];
        }
        for _ in 0..12 {
            for _ in 0..=draw(3) {
                let chain =
                    [COIN_CHAIN, COIN_CHAIN, TOKEN_CHAIN, TOKEN_CHAIN, 1, 3][draw(6) as usize];
                let index = if draw(4) == 0 { draw(200) } else { highest[chain] + draw(50) };
                highest[chain] = index;
                let tokens = if chain < TOKEN_CHAIN || draw(4) == 0 { 0 } else { 1 + draw(99) };
                world.pay(
                    &script_at(&made, chain, index),
                    (1_000 + draw(999)).into(),
                    tokens.into(),
                );
            }
            world.mine(1);
            if draw(2) == 0 {
                made.sync(&mut world);
            }
            match draw(5) {
                0 => world.reorganise(1, Vec::new()),
                1 => world.mine(8),
                _ => {}
            }
        }
        world.mine(1);
        agreed(&mut made, &old, &mut world);
    }
}

#[test]
fn a_wake_asks_about_no_far_keys_and_for_a_lookahead_only_near_the_rings_end() {
    let mut world = World::new();
    (world.network.ring_keys, world.network.far_keys) = (500, 1_000);
    let bytes = |trader: &mut Trader, world: &mut World| {
        trader.sync(world);
        world.mine(30);
        let mut line = Line::to([Provider::honest()]);
        line.run((world, &world.shown()), &mut trader.wallet, Duration::from_secs(1), |_| {});
        assert_eq!(trader.wallet.scanned(), world.base.tip().height());
        line.bytes
    };
    let mut made = Trader::funded(&mut world, 1);
    let mut restored = made.restored(&mut world, 0);
    restored.wallet.look_further(500).unwrap();
    let young = [&mut made, &mut restored].map(|trader| bytes(trader, &mut world));
    (0..5).for_each(|chain| _ = world.pay(&script_at(&made, chain, 499), 1_000, 0));
    world.mine(1);
    let worn = bytes(&mut made, &mut world);
    println!("made and restored: {young:?} bytes; with every ring used up: {worn}");
    assert!(young[0].abs_diff(young[1]) < 20 && (young[0]..young[0] * 11 / 10).contains(&worn));
}
