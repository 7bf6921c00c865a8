//! Each provider pays for what it makes a wallet fetch and hold, and for nothing else.

use std::time::Duration;

use kestrel_index::{Fingerprint, Name, Root};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Archive, Subject};

use super::forgeries::{FRAME_BYTES, Forged, made_up_proofs, made_up_root};
use super::{ALL, SECOND, hiding_above, is_current, is_opening, listen, missed, pass};
use crate::providers::{Line, Provider};
use crate::trader::{Trader, market};
use crate::world::{Shown, World};

/// Lets time pass while the node is on its way from the block at `height`. Gives the number of polls.
fn catch_up(line: &mut Line, world: &World, trader: &mut Trader, height: u32, seconds: u32) -> u32 {
    let (shown, mut polls) = (Shown { synced: false, ..world.shown_at(height) }, 0);
    line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
    line.run((world, &shown), &mut trader.wallet, seconds * SECOND, |_| polls += 1);
    polls
}

fn beside_two_honest(third: Provider) -> Line {
    Line::to([Provider::honest(), Provider::honest(), third])
}

#[test]
fn a_root_of_made_up_blocks_that_does_not_open_costs_a_waking_node_a_few_polls() {
    let (world, mut trader) = missed(false, 40);
    let mut line = beside_two_honest(Provider::honest());
    pass(&mut line, &world, &mut trader, ALL, 1);
    let forged = Forged::with_hits(&world, 5_000, &[]);
    let root = forged.1;
    let liar = Provider::new(move |_, query| forged.answer(query).filter(|_| !is_opening(query)));
    line.providers[2] = liar.signing(move |_| Some(root));
    assert!(catch_up(&mut line, &world, &mut trader, world.height(), 30) < 30);
    assert!(line.providers[2].asked.iter().any(is_opening));
    let asked = line.relayed.iter().flat_map(|it| &it.names);
    assert!(asked.map(Name::heights).all(|it| *it.start() <= world.height() + 16));
    pass(&mut line, &world, &mut trader, ALL, 1);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_slow_provider_brings_a_restore_through_any_number_of_older_tables() {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    world.mine(4_500);
    world.pay(&lost.wallet.receive(false).coin_script, 50_000, 0);
    world.mine(500);
    world.network.genesis_height = world.height() + 1;
    world.mine(30);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = Line::to([Provider { delay: 4 * SECOND, ..Provider::honest() }]);
    line.swarm = Some(Provider::honest());
    pass(&mut line, &world, &mut trader, &[0], 100);
    assert!(is_current(&world, &mut trader));
    let asked = line.relayed.iter().flat_map(|it| &it.names);
    assert!(asked.filter(|it| matches!(it, Name::BlockTable(_))).count() > 1_024);
}

#[test]
fn false_hits_take_a_bounded_amount_of_memory_while_the_node_catches_up() {
    let (world, mut trader) = missed(false, 6_000);
    let own = trader.wallet.watched_scripts();
    let mut line =
        beside_two_honest(Forged::with_hits(&world, world.height(), &own).signed(|_| None));
    let start = world.height() - 6_000;
    let used =
        allocation_counter::measure(|| _ = catch_up(&mut line, &world, &mut trader, start, 30));
    assert!(line.providers[2].asked.iter().any(is_opening));
    assert!(used.bytes_max < 20_000_000, "{}", used.bytes_max);
    pass(&mut line, &world, &mut trader, ALL, 10);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_table_is_not_opened_further_while_false_hits_lie_in_blocks_that_are_not_needed() {
    let (mut world, mut trader, _) = market();
    world.mine(3_800);
    trader.skip(&world);
    pass(&mut beside_two_honest(Provider::honest()), &world, &mut trader, ALL, 2);
    let (passed, own) = (world.height(), trader.wallet.watched_scripts());
    world.mine(4_000);
    trader.skip(&world);
    let hits = |height| own.iter().filter(|_| height <= passed).map(|&it| (it, 1)).collect();
    let mut line = beside_two_honest(Forged::new(&world, world.height(), hits).signed(|_| None));
    listen(&mut line, &world, &mut trader, 10);
    let is_of_those =
        |it: &&Query| matches!(it, Query::Opening(it) if it.table.range.first() <= passed);
    assert_eq!(line.providers[2].asked.iter().filter(is_of_those).count(), 1);
}

#[test]
fn proofs_under_made_up_headers_take_a_few_megabytes_in_a_catch_up_and_fewer_in_the_next() {
    let (world, mut trader) = missed(false, 40);
    let script = trader.wallet.receive(false).coin_script;
    let own = Fingerprint::script(script.as_bytes()[2..].try_into().unwrap());
    let forged = Forged::new(&world, world.height(), |_| vec![(own, 100)]);
    let mut line = beside_two_honest(forged.signed(made_up_proofs(&world, &script)));
    catch_up(&mut line, &world, &mut trader, world.height() - 40, 10);
    assert!((4_000_000..8_000_000).contains(&line.bytes), "{}", line.bytes);
    line.bytes = 0;
    line.run((&world, &world.shown()), &mut trader.wallet, Duration::ZERO, |_| {});
    catch_up(&mut line, &world, &mut trader, world.height(), 10);
    pass(&mut line, &world, &mut trader, ALL, 10);
    assert!(is_current(&world, &mut trader) && line.bytes < 1_000_000, "{}", line.bytes);
}

#[test]
fn a_search_that_has_spent_its_allowance_goes_on_at_the_allowed_rate() {
    let (world, mut trader, _) = market();
    let true_entries = |height| world.blocks[&world.block_at(height).unwrap().hash].entries();
    let strangers = || (0..20_000).map(|n| (Fingerprint::try_from(n << 24).unwrap(), 1));
    let crowded = |height| true_entries(height).into_iter().chain(strangers()).collect();
    let mut line = Line::to([Forged::new(&world, world.height(), crowded).signed(|_| None)]);
    while line.bytes < 26_000_000 {
        trader.wallet.rescan(0);
        let ends = |_| {
            pass(&mut line, &world, &mut trader, &[0], 1);
            is_current(&world, &mut trader)
        };
        assert!((0..100).any(ends), "after {} bytes", line.bytes);
    }
    assert!(line.bytes < 25_000_000 + 8_000 * line.now.as_secs() as usize);
}

/// Any signer with credit can pay for a root, so the honest provider must sign the last one alone.
#[test]
fn false_openings_cost_only_their_senders_who_are_then_not_asked() {
    const LIARS: usize = 7;
    let (mut world, lost) = missed(false, 4_400);
    let junk = Answer::Opening(vec![0; FRAME_BYTES].into());
    let liar = |_| {
        // It signs the true root until the next block.
        let (mut liar, junk) = (hiding_above(world.height()), junk.clone());
        let mut answer = liar.behaviour;
        liar.behaviour = Box::new(move |world, query| match is_opening(query) {
            true => Some(junk.clone()),
            false => answer(world, query),
        });
        liar
    };
    let mut line = Line::to((0..LIARS).map(liar).chain([Provider::honest()]));
    let (mut trader, all) = (lost.restored_unsynced(&world, 0), Vec::from_iter(0..=LIARS));
    pass(&mut line, &world, &mut trader, &all, 10);
    assert!(is_current(&world, &mut trader));
    assert!(line.providers.iter().all(|it| it.roots == line.providers[LIARS].roots));
    // An equal share of the junk is more than an allowance.
    assert!(line.bytes / all.len() > 28_000_000, "{}", line.bytes);

    world.pay(&trader.wallet.receive(false).coin_script, 7_000, 0);
    world.mine(1);
    pass(&mut line, &world, &mut trader, &all, 3);
    assert!(is_current(&world, &mut trader));
    assert_eq!(line.whole_blocks(), 0);
    for liar in &line.providers[..LIARS] {
        assert_ne!(liar.roots[0], line.providers[LIARS].roots[0]);
        assert!((1..=8).contains(&liar.asked.iter().filter(|it| is_opening(it)).count()));
    }
}

#[test]
fn a_provider_pays_for_a_root_that_it_has_replaced_before_it_answers() {
    let (world, mut trader) = missed(false, 25);
    let padded = Forged::padded(&world, 25);
    let mut line = beside_two_honest(Provider::mute());
    for _ in 0..40 {
        line.providers[2] = Provider { delay: SECOND * 3 / 2, ..padded.clone().signed(|_| None) };
        pass(&mut line, &world, &mut trader, ALL, 2);
        line.providers[2] = Provider::mute();
        pass(&mut line, &world, &mut trader, ALL, 2);
    }
    assert!((20_000_000..27_000_000).contains(&line.bytes), "{}", line.bytes);
}

#[test]
fn a_provider_with_ever_new_roots_has_few_calls_open() {
    let (world, mut trader) = missed(false, 1);
    let mut numbers = 0..;
    let liar = Provider { delay: 60 * SECOND, ..Provider::mute() };
    let mut line =
        beside_two_honest(liar.signing(move |world| Some(made_up_root(world, numbers.next()?))));
    for _ in 0..800 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND / 40, |_| {});
    }
    assert!(is_current(&world, &mut trader) && line.relayed.len() < 40, "{}", line.relayed.len());
}

/// Its root opens to monitors only, so only their root ends the wait.
#[test]
fn a_provider_that_has_the_older_blocks_every_other_moment_holds_a_total_only_once() {
    for says_pruned in [true, false] {
        let (world, mut trader) = missed(false, 40);
        let mut line = beside_two_honest(Provider::mute()).monitored();
        let unopened = world.root(1).map(|root| Root { hash: [7; 32], ..root });
        let mut current = Vec::new();
        for second in 0..120 {
            let is_short = second % 4 == 3;
            let root = if is_short { world.root(world.height()) } else { unopened };
            let liar = &mut line.providers[2];
            liar.is_pruned = is_short && says_pruned;
            liar.signs = Box::new(move |_| root);
            liar.for_monitors = Some(Provider::honest().into());
            pass(&mut line, &world, &mut trader, ALL, 1);
            current.push(is_current(&world, &mut trader));
        }
        assert!(current[15..].iter().all(|it| *it), "{says_pruned}: {current:?}");
    }
}

#[test]
fn nothing_is_fetched_under_a_root_that_is_millions_of_blocks_too_high() {
    let (world, mut trader) = missed(false, 1);
    let mut root = made_up_root(&world, 0);
    root.block.height = 900_000_000;
    let mut line = beside_two_honest(Provider::mute().signing(move |_| Some(root)));
    pass(&mut line, &world, &mut trader, ALL, 3);
    let mut asked = line.relayed.iter().flat_map(|it| &it.names);
    assert!(is_current(&world, &mut trader) && !asked.any(|it| *it == Name::Peaks(root)));
}
