//! The search of a new block by the annexes that providers sign, among peers that forge and withhold.

use std::time::Duration;

use kestrel_wallet::limits::SEARCH_GRACE;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Annex, Archive, Digest, Excerpt, Ledger, filter};

use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::trader::{Trader, market};
use crate::truth::Truth;
use crate::world::World;

fn annex(world: &World) -> Option<Annex> {
    let block = world.shown().block();
    Some(Annex { block, digest: world.digest(block.hash).hash() })
}

fn empty() -> Excerpt {
    Excerpt { digest: Digest(vec![filter::hash(&[0]); 16]), filter: vec![0].into() }
}

/// A wallet that has searched every block with three honest providers, which have signed the tip.
fn following() -> (World, Trader, Line) {
    let (world, mut trader, _) = market();
    let mut line =
        Line::to([(); 3].map(|()| Provider { annex: annex(&world), ..Provider::honest() }));
    run(&mut line, &world, &mut trader, 2 * SEARCH_GRACE);
    assert!(is_whole(&world, &mut trader));
    line.providers.iter_mut().for_each(|provider| provider.asked.clear());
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

#[test]
fn new_blocks_are_searched_while_the_ledger_fetches_them_and_no_provider_is_asked() {
    let (mut world, mut trader, mut line) = following();
    let before = world.shown();
    world.mine(3);
    line.providers.iter_mut().for_each(|provider| provider.annex = annex(&world));
    line.swarm = Some(Provider::honest());
    line.run((&world, &before), &mut trader.wallet, ROUND_TRIP, |_| {});
    run(&mut line, &world, &mut trader, Duration::ZERO);
    assert!(is_whole(&world, &mut trader));
    assert_eq!((line.count(|_| true), line.swarm.unwrap().asked.len()), (0, 3));
}

/// While the wallet runs, so many blocks are replaced, and a deposit and then these blocks follow.
fn surge(depth: u32, blocks: u32) -> (World, Trader, Line) {
    let (mut world, mut trader, mut line) = following();
    line.has_addenda = true;
    for _ in 0..depth {
        world.mine(1);
        sign_tip(&mut line, &world);
        run(&mut line, &world, &mut trader, ROUND_TRIP);
    }
    if depth > 0 {
        world.reorganise(depth, Vec::new());
        trader.observe(&world, &world.shown());
    }
    deposit(&mut world, &mut trader);
    world.mine(blocks);
    sign_tip(&mut line, &world);
    (world, trader, line)
}

fn sign_tip(line: &mut Line, world: &World) {
    for provider in &mut line.providers {
        (provider.annex, provider.heard_at) = (annex(world), Some(line.now));
    }
}

#[test]
fn a_deep_fork_or_a_burst_of_blocks_sends_no_running_wallet_to_the_providers() {
    for (depth, blocks) in [(20, 0), (0, 21), (45, 15)] {
        let (world, mut trader, mut line) = surge(depth, blocks);
        run(&mut line, &world, &mut trader, SEARCH_GRACE);
        assert!(is_whole(&world, &mut trader), "{depth} {blocks}");
        let asked = Vec::from_iter(line.providers.iter().flat_map(|it| &it.asked));
        assert!(asked.iter().all(|it| matches!(it, Query::Proofs { .. })), "{depth}: {asked:?}");
    }
}

#[test]
#[should_panic(expected = "open bug very-deep-fork-swamps-providers")]
fn a_very_deep_fork_makes_no_running_wallet_look_its_keys_up() {
    let (world, mut trader, mut line) = surge(90, 0);
    run(&mut line, &world, &mut trader, SEARCH_GRACE);
    let lookups = line.count(|query| matches!(query, Query::Lookup(_)));
    assert_eq!(lookups, 0, "open bug very-deep-fork-swamps-providers");
}

#[test]
fn liars_hide_no_deposit_in_a_surge_from_a_wallet_that_hears_a_slow_honest_provider() {
    for (depth, blocks) in [(20, 0), (0, 40), (45, 30)] {
        let (world, mut trader, mut line) = surge(depth, blocks);
        line.providers[0].delay = 2 * SEARCH_GRACE;
        line.providers[1..].iter_mut().for_each(|it| it.behaviour = Provider::hiding().behaviour);
        for _ in 0..30 {
            sign_tip(&mut line, &world);
            run(&mut line, &world, &mut trader, SEARCH_GRACE);
        }
        assert!(is_whole(&world, &mut trader), "{depth} {blocks}");
    }
}

#[test]
fn a_swarm_that_refuses_or_stalls_in_a_surge_leaves_it_to_lookups() {
    for delay in [ROUND_TRIP, Duration::MAX / 4] {
        let (world, mut trader, mut line) = surge(0, 30);
        line.swarm = Some(Provider { delay, ..Provider::new(|_, _| None) });
        for _ in 0..10 {
            sign_tip(&mut line, &world);
            run(&mut line, &world, &mut trader, 2 * SEARCH_GRACE);
        }
        assert!(is_whole(&world, &mut trader));
        assert!(line.count(|query| matches!(query, Query::Lookup(_))) >= 3);
    }
}

#[test]
fn relays_that_deny_one_providers_digests_in_a_surge_hide_nothing_and_cost_no_whole_block() {
    for has_liars in [false, true] {
        let (world, mut trader, mut line) = surge(0, 30);
        // A relay's question about a digest reaches a provider as one for its hashes.
        line.providers[0].behaviour = Box::new(|world, query| {
            world.answer(query).filter(|_| !matches!(query, Query::Hashes(_)))
        });
        if has_liars {
            line.providers[1..].fill_with(Provider::hiding);
        }
        for _ in 0..10 {
            sign_tip(&mut line, &world);
            run(&mut line, &world, &mut trader, 2 * SEARCH_GRACE);
        }
        assert!(is_whole(&world, &mut trader), "{has_liars}");
        assert_eq!(line.count(|query| matches!(query, Query::Block { .. })), 0, "{has_liars}");
    }
}

/// Six blocks are replaced by seven, and the first provider has signed all but the last, with no annex.
fn fork_beside_a_dissenter() -> (World, Trader, Line) {
    let (world, trader, mut line) = surge(6, 6);
    let (shown, dissenter) = (world.shown(), &mut line.providers[0]);
    let block = world.block_at(shown.block().height - 10).unwrap();
    dissenter.annex = Some(Annex { block, digest: world.digest(block.hash).hash() });
    dissenter.stuck_at = Some(shown.block().height - 1);
    (world, trader, line)
}

#[test]
fn a_fork_sends_no_running_wallet_to_a_dissenter_whose_addendum_the_swarm_has() {
    let (world, mut trader, mut line) = fork_beside_a_dissenter();
    run(&mut line, &world, &mut trader, SEARCH_GRACE);
    assert!(is_whole(&world, &mut trader));
    assert_eq!(line.count(|query| !matches!(query, Query::Proofs { .. })), 0);
}

#[test]
fn liars_hide_no_deposit_in_the_blocks_of_a_stuck_provider_that_has_no_addendum_for_the_tip() {
    for delay in [ROUND_TRIP, 2 * SEARCH_GRACE] {
        let (world, mut trader, mut line) = fork_beside_a_dissenter();
        let tip = world.shown().block().hash;
        line.providers[0].delay = delay;
        line.providers[0].behaviour = Box::new(move |world, query| {
            world.answer(query).filter(|_| !matches!(query, Query::Hashes(of) if of.contains(&tip)))
        });
        let false_annex = Annex { block: world.shown().block(), digest: empty().digest.hash() };
        for liar in &mut line.providers[1..] {
            (liar.annex, liar.behaviour) = (Some(false_annex), Provider::hiding().behaviour);
        }
        for _ in 0..20 {
            line.providers.iter_mut().for_each(|provider| provider.heard_at = Some(line.now));
            run(&mut line, &world, &mut trader, SEARCH_GRACE);
        }
        let counted = trader.balance(&world).coin.block.height;
        assert!(Some(counted) >= line.providers[0].stuck_at, "{delay:?}");
    }
}

#[test]
fn two_liars_hide_no_deposit_whatever_the_swarm_does_with_the_honest_annex_or_its_filter() {
    for (has_annex, forges) in [(true, true), (true, false), (false, false)] {
        let (mut world, mut trader, mut line) = following();
        deposit(&mut world, &mut trader);
        let false_annex = Annex { block: world.shown().block(), digest: empty().digest.hash() };
        for liar in &mut line.providers[1..] {
            *liar = Provider { annex: Some(false_annex), ..Provider::hiding() };
        }
        if has_annex {
            line.providers[0].annex = annex(&world);
        }
        line.swarm = Some(Provider::new(move |_, query| {
            let is_false = matches!(query, Query::Excerpt { annex, .. } if *annex == false_annex);
            (is_false || forges).then(|| Answer::Excerpt(empty()))
        }));
        run(&mut line, &world, &mut trader, 2 * SEARCH_GRACE);
        assert!(is_whole(&world, &mut trader), "{has_annex} {forges}");
    }
}

#[test]
fn a_swarm_that_never_answers_leaves_the_providers_most_of_the_grace() {
    let (mut world, mut trader, mut line) = following();
    world.mine(1);
    line.providers.iter_mut().for_each(|provider| provider.annex = annex(&world));
    line.swarm = Some(Provider { delay: 100 * SEARCH_GRACE, ..Provider::honest() });
    run(&mut line, &world, &mut trader, SEARCH_GRACE / 2);
    assert!(is_whole(&world, &mut trader));
}

#[test]
fn a_slow_providers_annex_ends_the_wait_for_its_answer() {
    let (mut world, mut trader, mut line) = following();
    world.mine(1);
    line.providers[0].delay = 2 * SEARCH_GRACE;
    line.providers[1..].iter_mut().for_each(|provider| provider.annex = annex(&world));
    run(&mut line, &world, &mut trader, SEARCH_GRACE);
    assert!(!is_whole(&world, &mut trader));
    line.providers[0].annex = annex(&world);
    run(&mut line, &world, &mut trader, ROUND_TRIP);
    assert!(is_whole(&world, &mut trader));
}

#[test]
fn the_annex_of_a_replaced_block_is_not_read_as_that_of_its_rival() {
    let (mut world, mut trader, mut line) = following();
    world.mine(1);
    line.providers.iter_mut().for_each(|provider| provider.annex = annex(&world));
    let paid = world.pay(&trader.wallet.receive(true).coin_script, 7_000, 0);
    world.reorganise(1, vec![world.transaction(paid.txid).unwrap().clone()]);
    trader.skip(&world);
    run(&mut line, &world, &mut trader, SEARCH_GRACE);
    assert!(is_whole(&world, &mut trader));
}

#[test]
fn a_provider_that_has_not_kept_up_for_45_seconds_is_not_awaited_until_it_signs_again() {
    let (mut world, mut trader, mut line) = following();
    line.providers[0].stuck_at = Some(world.shown().block().height);
    line.providers[0].behaviour = Box::new(|_, _| None);
    world.mine(1);
    line.providers[1..].iter_mut().for_each(|provider| provider.annex = annex(&world));
    run(&mut line, &world, &mut trader, ROUND_TRIP);
    assert_eq!((trader.wallet.scanned(), is_whole(&world, &mut trader)), (world.height(), false));
    run(&mut line, &world, &mut trader, Duration::from_secs(45));
    assert!(is_whole(&world, &mut trader));
    line.providers[0].asked.clear();
    run(&mut line, &world, &mut trader, 100 * SEARCH_GRACE);
    assert_eq!((trader.balance(&world).coin.unheard_providers, line.count(|_| true)), (1, 0));

    (line.providers[0].stuck_at, line.providers[0].annex) = (None, annex(&world));
    run(&mut line, &world, &mut trader, ROUND_TRIP);
    assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
}
