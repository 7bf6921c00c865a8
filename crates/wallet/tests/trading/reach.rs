//! Payments to any index of a wallet's descriptors, and what each kind of copy then counts.

use bitcoin::ScriptBuf;
use bitcoin::bip32::{DerivationPath, Xpriv, Xpub};
use bitcoin::secp256k1::Secp256k1;
use bitcoin::transaction::Version;
use kestrel_chain::RUN_BLOCKS;
use kestrel_wallet::Action;
use kestrel_wallet::api::{Kind, TaxPeriod, Uncounted, Units};
use miniscript::{Descriptor, DescriptorPublicKey};

use crate::cheat::{Cheat, build, output};
use crate::searching::search_pruned;
use crate::trader::{COIN, TOKENS, Trader, market, send};
use crate::truth::Truth;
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

/// Only a block with an unmarked transaction needs a run's proof.
fn pay_plainly(world: &mut World, payer: &mut Trader) {
    let to = payer.wallet.receive(false).coin_address;
    payer.place(world, send(&to, 5_000));
}

/// A created wallet that has yet to see the block which pays it base coin. Only a search finds that.
pub fn paid_unseen() -> (World, Trader) {
    let (mut world, made, other) = market();
    let payer = Cheat::new(&other);
    let to = output(COIN - 5_000, &script_at(&made, COIN_CHAIN, 20));
    world.send(payer.sign(&world, build(&[payer.coin(&world)], vec![to]))).unwrap();
    world.mine(1);
    (world, made)
}

/// The token total, which waits for no search.
pub fn token_total(trader: &mut Trader, world: &World) -> i128 {
    trader.wallet.balance(&world.shown()).unwrap().tokens.total.0
}

/// Whether the base-coin total is right. None while there is none for the node's block.
pub fn is_coin_right(trader: &mut Trader, world: &World) -> Option<bool> {
    let balance = trader.wallet.balance(&world.shown()).unwrap();
    let total = balance.coin.total.filter(|_| balance.coin.block == balance.block)?;
    Some(total == Truth::of(world, trader).holdings(u32::MAX).1)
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
        assert_eq!(token_total(&mut copy, world), expected.0, "{name}, before its search");
        assert_eq!(totals(&mut copy, world), expected, "{name}");
        copy.restart(world);
        assert_eq!(totals(&mut copy, world), expected, "{name}, restarted");
    }
    expected
}

/// The tokens, and the coin less the fees.
fn sums_of(csv: &str) -> (i128, i128) {
    let sum = |column| -> i128 {
        let cells = csv.lines().skip(1).map(|row| row.split(',').nth(column).unwrap());
        cells
            .filter(|cell| !cell.is_empty())
            .map(|cell| (cell.parse::<f64>().unwrap() * 1e8).round() as i128)
            .sum()
    };
    (sum(3) / 100_000_000, sum(4) - sum(5))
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
fn a_restored_copy_that_cannot_find_a_migrations_input_lists_a_receipt_and_exports() {
    for (chain, sats, tokens) in [(TOKEN_CHAIN, 546, 500), (COIN_CHAIN, 70_000, 0)] {
        for amendment in [None, Some(Action::Bump as fn(_) -> _), Some(Action::Cancel)] {
            let (mut world, mut owner, _) = market();
            world.pay(&script_at(&owner, chain, 3_000), sats, tokens);
            world.mine(20);
            owner.wallet.look_further(3_100).unwrap();
            owner.wallet.rescan(0);
            owner.sync(&mut world);
            let id = owner.place(&mut world, Action::Migrate).id;
            if let Some(amendment) = amendment {
                owner.place(&mut world, amendment(id));
            }
            world.mine(10);
            let mut copy = owner.restored(&mut world, 0);
            assert_eq!(totals(&mut copy, &mut world), totals(&mut owner, &mut world));
            let item = copy.items().remove(0);
            assert_eq!((item.kind, item.tokens), (Kind::Receive, Some(Units(tokens.into()))));
            assert_eq!(copy.wallet.history(None, 1, false).incomplete, None);
            assert_eq!(sums_of(&copy.wallet.csv().unwrap()), totals(&mut copy, &mut world));
            let period = TaxPeriod { claims: true, ..TaxPeriod::default() };
            let taxes = period.csv(&copy.wallet, &world.shown()).unwrap();
            let sends = |row: &str| row.split(',').nth(1) != Some("");
            assert!(!taxes.lines().skip(1).any(sends) && item.received.is_empty(), "{taxes}");
        }
    }
}

#[test]
#[should_panic(expected = "open bug migration-bars-restored-exports")]
fn a_restored_copy_exports_after_a_migration_that_an_older_release_signed() {
    let (mut world, mut owner, _) = market();
    world.pay(&script_at(&owner, COIN_CHAIN, 3_000), 70_000, 0);
    world.mine(20);
    owner.wallet.look_further(3_100).unwrap();
    owner.wallet.rescan(0);
    owner.sync(&mut world);
    owner.place(&mut world, Action::Migrate);
    // Up to 0.7.0, a migration had the version of every other transaction.
    let mut older = world.sent.last().unwrap().clone();
    older.version = Version::TWO;
    world.mine_only(vec![Cheat::with_far_keys(&owner, &[3_000]).sign(&world, older)]);
    world.mine(10);
    let mut copy = owner.restored(&mut world, 0);
    assert_eq!(totals(&mut copy, &mut world), totals(&mut owner, &mut world));
    let export = copy.wallet.csv();
    assert!(export.is_ok(), "open bug migration-bars-restored-exports: {export:?}");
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
    assert!(csv.contains(",receive,1234,"), "{csv}");
    assert_eq!(sums_of(&csv), totals, "{csv}");
}

#[test]
fn payments_that_run_on_past_the_ring_count_only_inside_it_and_can_all_be_moved_in() {
    let (mut world, mut made, _) = market();
    let (old, (tokens, coin)) = (made.copied(&world), totals(&mut made, &mut world));
    for index in (1..=8).map(|step| 40 * step) {
        world.pay(&script_at(&made, TOKEN_CHAIN, index), 546, 1);
        world.pay(&script_at(&made, COIN_CHAIN, index), 10_000, 0);
        world.mine(3);
    }
    assert_eq!(agreed(&mut made, &old, &mut world), (tokens + 1, coin + 10_546));
    let uncounted = Uncounted { tokens: Units(7), coin: Units(7 * 10_546) };
    let mut found = made.restored(&mut world, 0);
    assert_eq!([made.balance(&world).uncounted, found.balance(&world).uncounted], [uncounted; 2]);
    let fee = found.place(&mut world, Action::Migrate).fee.unwrap().0;
    world.mine(1);
    assert_eq!(agreed(&mut made, &old, &mut world), (tokens + 8, coin + 8 * 10_546 - fee));
}

#[test]
fn an_offer_outside_the_ring_can_be_cancelled_and_its_tokens_moved_in() {
    let (mut world, mut seller, _) = market();
    let offers = [(); 4].map(|()| seller.list(&mut world, 100, 9_000).0);
    world.network.ring_keys = 2;
    seller.restart(&world);
    assert_eq!(totals(&mut seller, &mut world).0, 200);
    seller.place(&mut world, Action::Migrate);
    world.mine(1);
    seller.sync(&mut world);
    assert_eq!(seller.balance(&world).uncounted.tokens, Units(200));
    offers.into_iter().for_each(|id| _ = seller.place(&mut world, Action::Cancel(id)));
    world.mine(1);
    assert_eq!(totals(&mut seller, &mut world).0, TOKENS.into());
}

#[test]
fn a_restore_from_pruned_providers_has_its_tokens_and_can_move_in_those_outside_the_ring() {
    let (mut world, mut made, _) = market();
    let first = world.base.tip().height() + 1;
    world.pay(&script_at(&made, TOKEN_CHAIN, world.network.ring_keys), 546, 1_234);
    world.pay(&script_at(&made, COIN_CHAIN, 1), 70_000, 0);
    world.mine(20);
    let (tokens, _) = totals(&mut made, &mut world);
    let mut found = made.restored_unsynced(&world, 0);
    search_pruned(&world, &mut found, &[first, first], 0);
    assert_eq!(token_total(&mut found, &world), tokens);
    found.place(&mut world, Action::Migrate);
    world.mine(1);
    search_pruned(&world, &mut found, &[first, first], 0);
    let moved = [totals(&mut made, &mut world).0, token_total(&mut found, &world)];
    assert_eq!(moved, [tokens + 1_234; 2]);
}

#[test]
fn tokens_wait_for_no_search_after_a_stop_a_proven_run_a_fork_or_a_rescan() {
    let (mut world, made, mut other) = market();
    for mut trader in [made.restored(&mut world, 0), made] {
        world.mine(3);
        trader.observe(&world, &world.shown());
        trader.save();
        trader.restart(&world);
        other.sync(&mut world);
        pay_plainly(&mut world, &mut other);
        world.mine(RUN_BLOCKS);
        trader.observe_by_proof(&world);
        assert_eq!(token_total(&mut trader, &world), TOKENS.into());
        world.reorganise(2, Vec::new());
        trader.observe(&world, &world.shown());
        trader.wallet.rescan(0);
        assert_eq!(token_total(&mut trader, &world), TOKENS.into());
    }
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
    assert_eq!(totals(&mut old, &mut world), (0, 1_000));
    assert_eq!(old.balance(&world).uncounted.coin, Units(1_000));
}

#[test]
fn copies_agree_after_random_payments_to_any_index_and_forks() {
    // In seed 1036 a wallet comes to watch a key whose entry its search has passed.
    for seed in (0..seed_count()).chain([1_036u32]) {
        let mut draw = draws(seed);
        let (mut world, mut made, _) = market();
        let (old, mut highest) = (made.copied(&world), [0; 5]);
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
    let keys = |trader: &mut Trader, world: &mut World| {
        trader.sync(world);
        kestrel_wallet::Subject::watched_scripts(&trader.wallet).len()
    };
    let mut made = Trader::funded(&mut world, 1);
    let mut restored = made.restored(&mut world, 0);
    restored.wallet.look_further(500).unwrap();
    let young = [&mut made, &mut restored].map(|trader| keys(trader, &mut world));
    (0..5).for_each(|chain| _ = world.pay(&script_at(&made, chain, 499), 1_000, 0));
    world.mine(1);
    let worn = keys(&mut made, &mut world);
    println!("made and restored: {young:?} keys; with every ring used up: {worn}");
    assert!(young[0] == young[1] && (young[0]..young[0] * 11 / 10).contains(&worn));
}
