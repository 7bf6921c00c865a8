//! The node's own full line counts against no provider, and the search withdraws what it no longer needs.

use kestrel_index::Name;
use kestrel_wallet::query::Query;

use super::laggards::restore_beside;
use super::{ALL, SECOND, failing, is_current, is_opening, missed, pass};
use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::trader::market;

fn fill(line: &mut Line, seconds: u32) {
    line.full_from = line.now;
    line.full_until = line.now + seconds * SECOND;
}

#[test]
fn a_full_line_does_not_use_up_the_time_of_the_only_honest_provider() {
    let (world, mut trader, mut line) =
        restore_beside(Provider::hiding, |it| Provider { delay: 8 * SECOND, ..it });
    (line.full_from, line.full_until) = (line.now + 2 * SECOND, line.now + 300 * SECOND);
    let calls = line.providers[2].asked.len();
    // Each second of this checks that no total leaves out what the liars hide.
    pass(&mut line, &world, &mut trader, ALL, 299);
    assert_eq!(line.providers[2].asked.len(), calls, "it is asked for a second copy");
    pass(&mut line, &world, &mut trader, ALL, 100);
    assert_eq!(trader.items().len(), 3);
}

#[test]
fn a_full_line_sends_no_question_to_a_second_provider() {
    let (world, lost) = missed(false, 4_500);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = Line::to([(); 3].map(|()| Provider::honest()));
    while line.count(is_opening) == 0 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut trader.wallet, ROUND_TRIP, |_| {});
    }
    fill(&mut line, 100);
    pass(&mut line, &world, &mut trader, ALL, 110);
    assert!(is_current(&world, &mut trader));
    let copies = |query| line.count(|it| it == query);
    let mut openings = line.providers.iter().flat_map(|it| &it.asked).filter(|it| is_opening(it));
    assert!(openings.all(|query| copies(query) == 1));
}

#[test]
fn the_first_opening_that_verifies_withdraws_the_calls_for_its_copies() {
    let (world, lost) = missed(false, 4_500);
    let mut trader = lost.restored_unsynced(&world, 0);
    let slow = || Provider { delay: 2 * SECOND, ..Provider::honest() };
    let mut line = Line::to([slow(), slow()]);
    line.swarm = Some(Provider::honest());
    pass(&mut line, &world, &mut trader, &[0, 1], 120);
    assert!(is_current(&world, &mut trader));
    let is_copy = |it: &&Query| is_opening(it) && line.providers[1].asked.contains(it);
    let copies = line.providers[0].asked.iter().filter(is_copy).count();
    assert!(copies > 0 && line.withdrawn >= copies, "{} of {copies}", line.withdrawn);
}

#[test]
fn a_whole_block_is_withdrawn_when_the_late_provider_vouches_for_it() {
    let (mut world, mut trader, _) = market();
    let mut line = Line::to([(); 3].map(|()| Provider::honest()));
    pass(&mut line, &world, &mut trader, ALL, 2);
    line.providers[2].signs = failing().signs;
    world.mine(1);
    trader.skip(&world);
    (line.full_from, line.full_until) = (line.now + SECOND, line.now + 30 * SECOND);
    pass(&mut line, &world, &mut trader, ALL, 3);
    assert_eq!((line.whole_blocks(), line.withdrawn), (1, 0));
    line.providers[2].signs = Provider::honest().signs;
    pass(&mut line, &world, &mut trader, ALL, 1);
    assert!(is_current(&world, &mut trader));
    assert_eq!((line.whole_blocks(), line.withdrawn), (1, 1));
}

#[test]
fn no_block_of_a_short_gap_waits_for_the_reply_that_has_the_others() {
    let (world, mut trader) = missed(false, 7);
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, ALL, 5);
    assert!(is_current(&world, &mut trader));
    let is_block = |name: &&Name| matches!(name, Name::Block(_));
    let calls = line.relayed.iter().map(|wanted| wanted.names.iter().filter(is_block).count());
    assert_eq!((line.whole_blocks() >= 7, calls.max()), (true, Some(1)));
}
