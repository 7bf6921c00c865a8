//! A few blocks for which a provider has not vouched are read whole, since that provider keeps its say.

use kestrel_wallet::{Action, Archive};

use super::{ALL, failing, hiding_above, is_current, listen, missed, pass, silent_liar};
use crate::providers::{Line, Provider};
use crate::reach::script_at;
use crate::trader::{Trader, market};
use crate::world::World;

/// It hides everything, but relays get blocks from its full node.
fn giving_blocks() -> Provider {
    with_blocks(Provider::hiding())
}

fn with_blocks(mut liar: Provider) -> Provider {
    let mut hide = liar.behaviour;
    liar.behaviour =
        Box::new(move |world, query| hide(world, query).or_else(|| world.answer(query)));
    liar
}

/// The seconds until the total is for one more block, which pays the wallet.
fn wait_for_block(line: &mut Line, world: &mut World, trader: &mut Trader, heard: &[usize]) -> u32 {
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    trader.skip(world);
    let is_done = |_: &u32| {
        pass(line, world, trader, heard, 1);
        is_current(world, trader)
    };
    (1..600).find(is_done).expect("the total is held")
}

fn following(others: fn() -> Provider) -> (World, Trader, Line) {
    let (world, mut trader, _) = market();
    let mut line = Line::to([others(), others(), Provider::honest()]);
    pass(&mut line, &world, &mut trader, ALL, 2);
    line.providers[2] = Provider { heard_at: Some(line.now), ..failing() };
    (world, trader, line)
}

#[test]
fn a_new_outage_holds_a_total_for_three_seconds_and_lets_liars_hide_nothing() {
    for others in [Provider::honest, giving_blocks] {
        let (mut world, mut trader, mut line) = following(others);
        for _ in 0..3 {
            assert!(wait_for_block(&mut line, &mut world, &mut trader, &[0, 1]) <= 2);
        }
        assert_eq!((line.whole_blocks(), trader.balance(&world).coin.unheard_providers), (3, 0));
    }
}

#[test]
fn a_nap_beside_a_provider_that_was_down_before_it_waits_three_seconds() {
    let (mut world, mut trader) = missed(false, 20);
    let roster = || Line::to([Provider::honest(), Provider::honest(), failing()]).monitored();
    pass(&mut roster(), &world, &mut trader, &[0, 1], 50);
    world.mine(3);
    let mut line = roster();
    assert_eq!(wait_for_block(&mut line, &mut world, &mut trader, &[0, 1]), 3);
    assert_eq!((line.whole_blocks(), trader.balance(&world).coin.unheard_providers), (4, 1));
}

#[test]
fn no_block_is_read_at_once_on_a_metered_line_or_after_twelve_in_an_hour() {
    let (mut world, mut trader, mut line) = following(Provider::honest);
    (line.is_metered, line.has_monitors) = (true, true);
    assert_eq!(wait_for_block(&mut line, &mut world, &mut trader, &[0, 1]), 45);
    assert_eq!(line.whole_blocks(), 0);

    let (mut world, mut trader, mut line) = following(Provider::honest);
    let waits = [(); 14].map(|()| wait_for_block(&mut line, &mut world, &mut trader, ALL));
    assert_eq!((&waits[..12], &waits[12..]), (&[2; 12][..], &[61; 2][..]));
    pass(&mut line, &world, &mut trader, ALL, 3_600);
    assert_eq!(wait_for_block(&mut line, &mut world, &mut trader, ALL), 2);
}

#[test]
fn a_false_annex_on_every_block_has_only_a_few_read_whole() {
    let (mut world, mut trader, line) = following(Provider::honest);
    let mut line = line.monitored();
    line.providers[2] = silent_liar();
    for _ in 0..24 {
        wait_for_block(&mut line, &mut world, &mut trader, ALL);
    }
    assert!(line.whole_blocks() <= 17, "{}", line.whole_blocks());
}

#[test]
fn a_provider_that_is_never_searched_keeps_its_say_on_the_newest_blocks() {
    let (mut world, mut trader, mut line) = following(giving_blocks);
    for _ in 0..3 {
        world.mine(9);
        wait_for_block(&mut line, &mut world, &mut trader, ALL);
    }
}

#[test]
fn a_whole_block_is_read_again_for_what_it_makes_the_wallet_watch() {
    let (mut world, mut trader, mut other) = market();
    let mut copy = trader.copied(&world);
    copy.sync(&mut world);
    // Only its input, which the first pays, ties the second to the wallet.
    for to in [copy.wallet.receive(false).coin_address, other.wallet.receive(false).coin_address] {
        copy.place(&mut world, Action::Send { to, amount: None });
    }
    for index in [40, 80, 120] {
        world.pay(&script_at(&trader, 0, index), 1_000, 0);
    }
    world.mine(2);
    trader.skip(&world);
    listen(&mut Line::to([giving_blocks(), giving_blocks(), failing()]), &world, &mut trader, 3);
    copy.sync(&mut world);
    assert!(is_current(&world, &mut trader));
    assert_eq!(trader.balance(&world).coin.total, copy.balance(&world).coin.total);
}

#[test]
fn a_block_that_was_read_whole_says_nothing_of_its_rival() {
    let (mut world, mut trader, mut line) = following(giving_blocks);
    world.mine(1);
    trader.skip(&world);
    pass(&mut line, &world, &mut trader, ALL, 3);
    let paid = world.pay(&trader.wallet.receive(true).coin_script, 7_000, 0);
    world.reorganise(1, vec![world.transaction(paid.txid).unwrap().clone()]);
    trader.skip(&world);
    pass(&mut line, &world, &mut trader, ALL, 3);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_forged_block_hides_nothing() {
    let (world, mut trader) = missed(false, 2);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), failing()]);
    let mut liar = Provider::hiding();
    (liar.signs)(&world);
    line.swarm = Some(Provider::new(move |world, query| {
        (liar.behaviour)(world, query).or_else(|| {
            let kestrel_wallet::query::Answer::Objects(mut objects) = world.answer(query)? else {
                return None;
            };
            for (_, raw) in &mut objects {
                let mut block: bitcoin::Block = bitcoin::consensus::deserialize(raw).unwrap();
                block.txdata.truncate(1);
                *raw = bitcoin::consensus::serialize(&block).into();
            }
            Some(kestrel_wallet::query::Answer::Objects(objects))
        })
    }));
    pass(&mut line, &world, &mut trader, ALL, 100);
    assert!(!is_current(&world, &mut trader) && line.whole_blocks() > 2);
}

#[test]
fn a_fault_that_begins_at_a_new_block_sends_no_wallet_to_the_monitors_before_they_can_know() {
    let (mut world, mut trader, mut line) = following(Provider::honest);
    line.is_metered = true;
    pass(&mut line, &world, &mut trader, ALL, 60);
    world.mine(1);
    trader.skip(&world);
    let doubted = [48, 4].map(|seconds| {
        pass(&mut line, &world, &mut trader, ALL, seconds);
        line.providers[2].is_doubted
    });
    assert_eq!(doubted, [false, true]);
}

#[test]
fn a_provider_that_monitors_call_lacking_keeps_its_say_on_a_new_block_whose_root_is_late() {
    let (mut world, mut trader, _) = market();
    world.mine(100);
    trader.skip(&world);
    let first = world.height() - 20;
    let liar = || with_blocks(hiding_above(world.height()));
    let mut line = Line::to([liar(), liar(), Provider::indexing(first)]).monitored();
    pass(&mut line, &world, &mut trader, ALL, 60);
    assert!(is_current(&world, &mut trader));
    let root = world.root(first);
    line.providers[2].signs = Box::new(move |_| root);
    assert!(wait_for_block(&mut line, &mut world, &mut trader, ALL) <= 2);
}
