//! The search of new blocks under the roots that providers sign, among peers that forge and withhold.

use std::time::Duration;

use kestrel_index::Name;
use kestrel_wallet::limits::SEARCH_GRACE;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Archive, Ledger};

use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::trader::{Trader, market};
use crate::truth::Truth;
use crate::world::World;

/// A wallet that has searched every block with three honest providers.
fn following() -> (World, Trader, Line) {
    let (world, mut trader, _) = market();
    let mut line = Line::to([(); 3].map(|()| Provider::honest()));
    run(&mut line, &world, &mut trader, 2 * SEARCH_GRACE);
    assert!(is_whole(&world, &mut trader));
    line.providers.iter_mut().for_each(|provider| provider.asked.clear());
    line.relayed.clear();
    (world, trader, line)
}

/// Every total that the wallet gives meanwhile must be right.
fn run(line: &mut Line, world: &World, trader: &mut Trader, time: Duration) {
    let (truth, shown) = (Truth::of(world, trader), world.shown());
    trader.observe(world, &shown);
    line.run((world, &shown), &mut trader.wallet, time, |wallet| {
        let coin = wallet.balance(&shown).unwrap().coin;
        assert_eq!(coin.total, Some(truth.holdings(coin.block.height).1), "{coin:?}");
    });
}

/// The faucet's transactions are marked, so the wallet is kept from the bundle, which would show it this one.
fn deposit(world: &mut World, trader: &mut Trader) {
    world.pay(&trader.wallet.receive(true).coin_script, 7_000, 0);
    world.mine(1);
    trader.skip(world);
}

fn is_whole(world: &World, trader: &mut Trader) -> bool {
    trader.balance(world).coin.block == world.shown().block()
}

/// The same for so many graces, in which the node goes on hearing every provider.
fn run_heard(line: &mut Line, world: &World, trader: &mut Trader, graces: u32) {
    for _ in 0..graces {
        line.providers.iter_mut().for_each(|provider| provider.heard_at = Some(line.now));
        run(line, world, trader, SEARCH_GRACE);
    }
}

/// From now on these two sign a root that hides all new payments.
fn let_two_lie(line: &mut Line, from: u32) {
    let hide = move |height, entries: &mut Vec<_>| entries.retain(|_| height < from);
    for liar in &mut line.providers[1..] {
        *liar = Provider { heard_at: liar.heard_at, ..Provider::lying(hide) };
    }
}

fn asked_beyond_proofs(line: &Line) -> Vec<&Query> {
    let asked = line.providers.iter().flat_map(|it| &it.asked);
    asked.filter(|it| !matches!(it, Query::Proofs { .. })).collect()
}

#[test]
fn new_blocks_are_searched_while_the_ledger_fetches_them_and_no_provider_is_asked() {
    let (mut world, mut trader, mut line) = following();
    let before = world.shown();
    world.mine(3);
    line.run((&world, &before), &mut trader.wallet, ROUND_TRIP, |_| {});
    run(&mut line, &world, &mut trader, Duration::ZERO);
    assert!(is_whole(&world, &mut trader));
    assert_eq!((line.count(|_| true), line.relayed.len()), (0, 1));
}

/// While the wallet runs, so many blocks are replaced, and a deposit and then these blocks follow. It gives
/// the height of the deposit.
fn surge(depth: u32, blocks: u32) -> (World, Trader, Line, u32) {
    let (mut world, mut trader, mut line) = following();
    for _ in 0..depth {
        world.mine(1);
        line.providers.iter_mut().for_each(|provider| provider.heard_at = Some(line.now));
        run(&mut line, &world, &mut trader, 2 * ROUND_TRIP);
    }
    if depth > 0 {
        world.reorganise(depth, Vec::new());
        trader.observe(&world, &world.shown());
    }
    deposit(&mut world, &mut trader);
    let paid_at = world.shown().block().height;
    world.mine(blocks);
    (world, trader, line, paid_at)
}

#[test]
fn a_deep_fork_or_a_burst_of_blocks_sends_no_running_wallet_to_the_providers() {
    for (depth, blocks) in [(20, 0), (0, 21), (45, 15)] {
        let (world, mut trader, mut line, _) = surge(depth, blocks);
        run_heard(&mut line, &world, &mut trader, 1);
        assert!(is_whole(&world, &mut trader), "{depth} {blocks}");
        assert_eq!(asked_beyond_proofs(&line), [&Query::StaleTips; 0], "{depth}");
    }
}

#[test]
fn a_very_deep_fork_makes_no_running_wallet_look_its_keys_up() {
    for depth in [90, 300] {
        let (world, mut trader, mut line, _) = surge(depth, 0);
        run_heard(&mut line, &world, &mut trader, 1);
        assert!(is_whole(&world, &mut trader), "{depth}");
        assert_eq!(asked_beyond_proofs(&line), [&Query::StaleTips; 0], "{depth}");
    }
}

#[test]
fn liars_hide_no_deposit_in_a_surge_from_a_wallet_that_hears_a_slow_honest_provider() {
    for (depth, blocks) in [(20, 0), (0, 40), (45, 30)] {
        let (world, mut trader, mut line, paid_at) = surge(depth, blocks);
        line.providers[0].delay = 2 * SEARCH_GRACE;
        let_two_lie(&mut line, paid_at);
        run_heard(&mut line, &world, &mut trader, 30);
        assert!(is_whole(&world, &mut trader), "{depth} {blocks}");
    }
}

/// The swarm stands here for the node's whole fetch, which has turned to the providers too.
#[test]
fn a_swarm_that_refuses_or_stalls_in_a_surge_holds_the_total_back_only_for_as_long() {
    for delay in [ROUND_TRIP, 12 * SEARCH_GRACE] {
        let (world, mut trader, mut line, _) = surge(0, 30);
        line.swarm = Some(Provider { delay, ..Provider::new(|_, _| None) });
        run_heard(&mut line, &world, &mut trader, 6);
        assert!(!is_whole(&world, &mut trader));
        line.swarm = None;
        run_heard(&mut line, &world, &mut trader, 14);
        assert!(is_whole(&world, &mut trader), "{delay:?}");
    }
}

#[test]
fn relays_that_deny_one_providers_root_in_a_surge_hide_nothing_and_cost_no_whole_block() {
    for has_liars in [false, true] {
        let (world, mut trader, mut line, paid_at) = surge(0, 30);
        line.providers[0].behaviour = Box::new(|world, query| {
            world.answer(query).filter(|_| !matches!(query, Query::Objects(_)))
        });
        if has_liars {
            let_two_lie(&mut line, paid_at);
        }
        run_heard(&mut line, &world, &mut trader, 20);
        assert_eq!(is_whole(&world, &mut trader), !has_liars);
        line.providers[0].behaviour = Box::new(World::answer);
        run_heard(&mut line, &world, &mut trader, 14);
        assert!(is_whole(&world, &mut trader), "{has_liars}");
        assert_eq!(line.whole_blocks(), 0, "{has_liars}");
    }
}

/// Six blocks are replaced, and a deposit and six more follow. The first provider's full node lacks the last.
fn fork_beside_a_dissenter() -> (World, Trader, Line, u32) {
    let (world, trader, mut line, paid_at) = surge(6, 6);
    line.providers[0].stuck_at = Some(world.shown().block().height - 1);
    (world, trader, line, paid_at)
}

#[test]
fn a_fork_sends_no_running_wallet_to_a_dissenter_that_has_indexed_the_others_block() {
    let (world, mut trader, mut line, _) = fork_beside_a_dissenter();
    run_heard(&mut line, &world, &mut trader, 1);
    assert!(is_whole(&world, &mut trader));
    assert_eq!((asked_beyond_proofs(&line), line.whole_blocks()), (Vec::new(), 0));
}

#[test]
fn liars_hide_no_deposit_in_the_blocks_of_a_stuck_provider_that_has_no_root_for_the_tip() {
    for delay in [ROUND_TRIP, 2 * SEARCH_GRACE] {
        let (world, mut trader, mut line, paid_at) = fork_beside_a_dissenter();
        line.providers[0] =
            Provider { delay, ..Provider::frozen(&world, world.shown().block().height - 1) };
        let_two_lie(&mut line, paid_at);
        run_heard(&mut line, &world, &mut trader, 20);
        let counted = trader.balance(&world).coin.block.height;
        assert!(Some(counted) >= line.providers[0].stuck_at, "{delay:?}");
    }
}

#[test]
fn two_liars_hide_no_deposit_whatever_the_swarm_does_with_the_honest_root_or_its_table() {
    for (has_root, forges) in [(true, true), (true, false), (false, false)] {
        let (mut world, mut trader, mut line) = following();
        deposit(&mut world, &mut trader);
        let_two_lie(&mut line, world.shown().block().height);
        if !has_root {
            line.providers[0].signs = Box::new(|_| None);
        }
        // It serves the liars' objects and whole blocks, and perhaps their tables under the honest names.
        let mut liar = line.providers.pop().unwrap();
        let false_root = (liar.signs)(&world).unwrap();
        line.providers.push(Provider::honest().signing(move |_| Some(false_root)).unopened());
        line.swarm = Some(Provider::new(move |world, query| {
            let Query::Objects(wanted) = query else { return None };
            if matches!(wanted.names[0], Name::Block(_)) {
                return world.answer(query);
            }
            let own = (liar.behaviour)(world, query).filter(|_| wanted.root == false_root);
            let empty = wanted.names.iter().map(|name| (*name, vec![0].into())).collect();
            own.or(forges.then_some(Answer::Objects(empty)))
        }));
        run_heard(&mut line, &world, &mut trader, 2);
        assert!(is_whole(&world, &mut trader), "{has_root} {forges}");
    }
}

#[test]
fn a_slow_providers_root_ends_the_wait_for_it() {
    let (mut world, mut trader, mut line) = following();
    world.mine(1);
    // Otherwise the wallet would read the block itself.
    line.is_metered = true;
    line.providers[0] =
        Provider { delay: 2 * SEARCH_GRACE, ..Provider::honest().signing(|_| None) };
    run_heard(&mut line, &world, &mut trader, 1);
    assert!(!is_whole(&world, &mut trader));
    line.providers[0].signs = Provider::honest().signs;
    run(&mut line, &world, &mut trader, ROUND_TRIP);
    assert!(is_whole(&world, &mut trader));
}

#[test]
fn the_root_of_a_replaced_block_is_not_read_as_that_of_its_rival() {
    let (mut world, mut trader, mut line) = following();
    world.mine(1);
    let replaced = world.root(1);
    line.providers.iter_mut().for_each(|provider| provider.signs = Box::new(move |_| replaced));
    let paid = world.pay(&trader.wallet.receive(true).coin_script, 7_000, 0);
    world.reorganise(1, vec![world.transaction(paid.txid).unwrap().clone()]);
    trader.skip(&world);
    run_heard(&mut line, &world, &mut trader, 1);
    assert!(!is_whole(&world, &mut trader));
    line.providers.iter_mut().for_each(|provider| provider.signs = Provider::honest().signs);
    run_heard(&mut line, &world, &mut trader, 1);
    assert!(is_whole(&world, &mut trader));
}

#[test]
fn a_provider_that_has_not_kept_up_for_45_seconds_is_not_awaited_until_it_signs_again() {
    let (mut world, mut trader, mut line) = following();
    line.providers[0] = Provider::frozen(&world, world.shown().block().height).unopened();
    // Otherwise the wallet would read the block itself, and need that provider's word for nothing.
    (line.is_metered, line.has_monitors) = (true, true);
    world.mine(1);
    run(&mut line, &world, &mut trader, ROUND_TRIP);
    assert_eq!(
        (trader.wallet.scanned(), is_whole(&world, &mut trader)),
        (world.shown().block().height, false)
    );
    run(&mut line, &world, &mut trader, Duration::from_secs(45));
    assert!(is_whole(&world, &mut trader));
    line.relayed.clear();
    run(&mut line, &world, &mut trader, 100 * SEARCH_GRACE);
    let calls = line.count(|_| true) + line.relayed.len();
    assert_eq!((trader.balance(&world).coin.unheard_providers, calls), (1, 0));

    line.providers[0] = Provider { heard_at: Some(line.now), ..Provider::honest().unopened() };
    run(&mut line, &world, &mut trader, ROUND_TRIP);
    assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
}
