//! No one provider holds a search for ten minutes or makes it download ten megabytes, and an honest one
//! that answers its steps keeps its say.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use kestrel_wallet::commitment::{Commitment, Reply, Source, Step, Trie};
use kestrel_wallet::lookup::{Fingerprint, Hit, Listing};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Annex, Archive, Ledger};

use super::unhelpful::{commit_falsely, hanging, listen, signing, whole_blocks};
use super::{SECOND, failing, is_current, missed, pass};
use crate::providers::{Line, Provider};
use crate::trader::{Trader, market, send};
use crate::world::World;

const ALL: &[usize] = &[0, 1, 2];
const BOUND_SECONDS: u32 = 600;
const BOUND_BYTES: usize = 10_000_000;

/// Makes a false index of a part's true hits.
type Falsehood = fn(&mut Vec<Hit>);

const FALSEHOODS: [Falsehood; 4] = [
    Vec::clear,
    |hits| hits.iter_mut().for_each(|hit| hit.count += 1),
    |hits| hits.extend(hits.first().map(|&hit| Hit { fingerprint: 7, ..hit })),
    // A bucket that is too full for one step draws the bisection out.
    |hits| {
        let height = hits.first().map(|hit| hit.height);
        let stuffing =
            |height| (0..40_000).map(move |fingerprint| Hit { height, fingerprint, count: 1 });
        hits.extend(height.into_iter().flat_map(stuffing));
    },
];

fn source(world: &World, heights: RangeInclusive<u32>, lie: Falsehood) -> impl Source + use<> {
    let block = |height| world.indexed(world.block_at(height).unwrap().hash).unwrap();
    let all = [0..=Fingerprint::MAX];
    let mut hits = Vec::from_iter(heights.flat_map(|height| block(height).hits(height, &all)));
    lie(&mut hits);
    hits.sort_unstable_by_key(|hit| hit.fingerprint);
    move |range: RangeInclusive<Fingerprint>| {
        let from = &hits[hits.partition_point(|hit| hit.fingerprint < *range.start())..];
        Some(from.iter().take_while(|hit| range.contains(&hit.fingerprint)).copied().collect())
    }
}

fn trie(world: &World, heights: RangeInclusive<u32>, lie: Falsehood) -> Option<Arc<Trie>> {
    let (first, last) = (*heights.start(), world.block_at(*heights.end())?);
    Trie::build(first, last, source(world, heights, lie)).map(Arc::new)
}

/// It has signed a false index and answers steps from that. `other` answers all else.
fn false_index(world: &World, lie: Falsehood, mut other: Provider) -> Provider {
    let commitment = Commitment::at(world.older(), world.height(), |it| trie(world, it, lie));
    let provider = Provider::new(move |world, query| {
        let Query::Step { step, .. } = query else { return (other.behaviour)(world, query) };
        let source = |heights| Some(source(world, heights, lie));
        step.answer(world.older(), |it| trie(world, it, lie), source).map(Answer::Step)
    });
    Provider { commitment, delay: other.delay, ..provider }
}

fn answering(pick: fn(&Query) -> bool) -> Provider {
    Provider::new(move |world, query| pick(query).then(|| world.answer(query))?)
}

/// The seconds until the total is current, which must be within the bounds.
#[track_caller]
fn wait_for_total(line: &mut Line, world: &World, trader: &mut Trader) -> u32 {
    let heard = Vec::from_iter(0..line.providers.len());
    let seconds = (1..BOUND_SECONDS).find(|_| {
        pass(line, world, trader, &heard, 1);
        is_current(world, trader)
    });
    assert!(line.bytes < BOUND_BYTES, "{}", line.bytes);
    seconds.expect("the total is held")
}

fn beside_two_honest(world: &World, third: Provider) -> Line {
    let mut line = signing(world, [Provider::honest(), Provider::honest()]);
    line.providers.push(Provider { annex: line.providers[0].annex, ..third });
    line
}

#[test]
fn one_block_convicts_a_false_index() {
    for lie in &FALSEHOODS[..3] {
        let (world, lost) = missed(false, 1_100);
        let mut trader = lost.restored_unsynced(&world, 0);
        let mut line = beside_two_honest(&world, false_index(&world, *lie, failing()));
        assert!(wait_for_total(&mut line, &world, &mut trader) < 10);
        assert_eq!(whole_blocks(&line), 1);
    }
}

/// It answers each step of its false index as late as it may.
fn dragging(world: &World, lie: Falsehood, other: Provider) -> Provider {
    let (mut liar, mut calls) = (false_index(world, lie, other), 0u32);
    let mut answer = liar.behaviour;
    // A round has two calls, of which one goes by a relay.
    liar.behaviour = Box::new(move |world, query| {
        let is_step = matches!(query, Query::Step { .. });
        calls += u32::from(is_step);
        answer(world, query).filter(|_| !is_step || calls.is_multiple_of(8))
    });
    Provider { delay: 19 * SECOND, ..liar }
}

#[test]
fn a_liar_that_draws_out_each_step_holds_no_restore() {
    for lie in FALSEHOODS {
        let (world, lost) = missed(false, 1_100);
        let mut trader = lost.restored_unsynced(&world, 0);
        let liar = dragging(&world, lie, hanging());
        assert!(wait_for_total(&mut beside_two_honest(&world, liar), &world, &mut trader) > 60);
    }
}

#[test]
fn a_provider_that_answers_only_steps_keeps_its_say_against_liars() {
    for (lie, gives_block) in FALSEHOODS.into_iter().zip([true, false, true, false]) {
        let (world, mut trader) = missed(false, 1_100);
        let liar = || false_index(&world, lie, Provider::hiding());
        let honest = match gives_block {
            true => answering(|it| matches!(it, Query::Step { .. } | Query::Block(_))),
            false => answering(|it| matches!(it, Query::Step { .. })),
        };
        let mut line = signing(&world, [Provider { delay: 19 * SECOND, ..honest }]);
        line.providers.extend([liar(), liar()]);
        pass(&mut line, &world, &mut trader, ALL, 900);
        assert!(!is_current(&world, &mut trader));
        line.providers[0].behaviour = Provider::honest().behaviour;
        wait_for_total(&mut line, &world, &mut trader);
    }
}

/// The first provider is honest, and no call reaches it.
fn uncallable_beside_liars(world: &World) -> Line {
    let mut line = signing(world, [failing()]);
    line.providers.extend([(); 2].map(|()| false_index(world, Vec::clear, Provider::hiding())));
    line
}

#[test]
fn a_provider_that_answers_no_call_keeps_its_say() {
    for blocks in [100, 1_100] {
        let (world, mut trader) = missed(false, blocks);
        pass(&mut uncallable_beside_liars(&world), &world, &mut trader, ALL, BOUND_SECONDS);
        assert!(!is_current(&world, &mut trader));
    }
}

#[test]
fn a_pruned_provider_keeps_its_say_on_the_blocks_below_its_oldest_part() {
    let (mut world, mut trader, _) = market();
    world.mine(20);
    trader.skip(&world);
    pass(&mut Line::to([(); 3].map(|()| Provider::honest())), &world, &mut trader, ALL, 5);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1_100);
    trader.skip(&world);
    let mut line = uncallable_beside_liars(&world);
    let kept = |it: RangeInclusive<u32>| (*it.start() >= 10).then(|| trie(&world, it, |_| {}))?;
    line.providers[0].commitment = Commitment::at(world.older(), world.height(), kept);
    pass(&mut line, &world, &mut trader, ALL, BOUND_SECONDS);
    assert!(!is_current(&world, &mut trader));
}

#[test]
fn an_overdue_provider_keeps_its_say_through_a_restart_that_costs_it_its_tries() {
    let (mut world, mut trader) = missed(false, 1_100);
    let mut line = signing(&world, [failing(), Provider::hiding(), Provider::hiding()]);
    pass(&mut line, &world, &mut trader, ALL, 300);
    world.mine(20);
    trader.skip(&world);
    line.providers.iter_mut().for_each(|it| it.commitment = world.commitment());
    line.providers[0].commitment = None;
    pass(&mut line, &world, &mut trader, ALL, 30);
    assert!(!is_current(&world, &mut trader));
}

#[test]
fn a_lying_rival_has_no_block_read_whole_while_another_helper_agrees_with_the_accused() {
    let (world, mut trader) = missed(false, 1_100);
    let busy = answering(|it| !it.is_for_stand_in());
    let mut line = signing(&world, [failing(), busy, failing()]);
    line.providers[0] = false_index(&world, Vec::clear, answering(|it| !it.is_for_stand_in()));
    pass(&mut line, &world, &mut trader, ALL, 300);
    assert_eq!((is_current(&world, &mut trader), whole_blocks(&line)), (false, 0));
}

#[test]
fn liars_that_give_up_each_hearing_take_no_say_from_a_slow_provider() {
    let (world, mut trader) = missed(false, 1_100);
    let liar = || {
        let mut liar = false_index(&world, Vec::clear, Provider::hiding());
        let mut answer = liar.behaviour;
        liar.behaviour = Box::new(move |world, query| match query {
            Query::Step { step: Step::Node { place: 256.., .. }, .. } => None,
            _ => answer(world, query),
        });
        liar
    };
    let honest = answering(|it| matches!(it, Query::Step { .. }));
    let mut line = signing(&world, [Provider { delay: 19 * SECOND, ..honest }]);
    line.providers.extend([liar(), liar()]);
    pass(&mut line, &world, &mut trader, ALL, 900);
    assert!(!is_current(&world, &mut trader));
}

#[test]
fn an_outage_of_the_nodes_own_line_costs_no_provider_its_hearing() {
    let (world, mut trader) = missed(false, 1_100);
    let mut line = signing(&world, [failing()]);
    line.providers.extend([(); 2].map(|()| false_index(&world, Vec::clear, Provider::hiding())));
    pass(&mut line, &world, &mut trader, ALL, 20);
    line.providers.iter_mut().for_each(|it| it.behaviour = failing().behaviour);
    pass(&mut line, &world, &mut trader, ALL, 900);
    line.providers[0].behaviour = Provider::honest().behaviour;
    wait_for_total(&mut line, &world, &mut trader);
}

/// The whole blocks and the unheard providers of a restore that has ended after `seconds`, beside a silent
/// provider. `sign` makes its commitment of the true one, for each second.
fn restore_beside(seconds: u32, sign: Signing) -> Option<(usize, u32)> {
    let (world, lost) = missed(false, 1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = beside_two_honest(&world, hanging());
    for second in 0..seconds {
        line.providers[2].commitment = sign(line.providers[0].commitment.unwrap(), second);
        pass(&mut line, &world, &mut trader, ALL, 1);
    }
    is_current(&world, &mut trader)
        .then(|| (whole_blocks(&line), trader.balance(&world).coin.unheard_providers))
}

type Signing = fn(Commitment, u32) -> Option<Commitment>;

const UNUSABLE: [Signing; 4] = [
    |_, _| None,
    |it, _| Some(Commitment { last: it.last - 400, ..it }),
    |it, _| Some(Commitment { last: it.last + 400, ..it }),
    |it, _| Some(Commitment { first: it.first - 1, ..it }),
];

#[test]
#[should_panic(expected = "open bug silent-provider-costs-whole-blocks")]
fn a_commitment_that_is_missing_stale_or_odd_has_no_block_read_whole() {
    let read = UNUSABLE.map(|sign| restore_beside(200, sign).map(|it| it.0));
    assert_eq!(read, [Some(0); 4], "open bug silent-provider-costs-whole-blocks");
}

#[test]
fn a_commitment_that_is_missing_stale_odd_or_changing_holds_no_restore() {
    assert_eq!(UNUSABLE.map(|sign| restore_beside(240, sign).unwrap().1), [0; 4]);
    let changing =
        restore_beside(200, |it, second| Some(Commitment { hash: [second as u8; 16], ..it }));
    let fleeting = restore_beside(200, |it, second| {
        (second % 30 < 2).then_some(Commitment { hash: [7; 16], ..it })
    });
    assert_eq!((changing.unwrap().1, fleeting.unwrap().1), (0, 0));
}

#[test]
#[should_panic(expected = "open bug silent-provider-costs-whole-blocks")]
fn a_false_commitment_that_is_not_defended_has_only_a_few_blocks_read_whole() {
    let (read, _) = restore_beside(200, |it, _| Some(Commitment { hash: [7; 16], ..it })).unwrap();
    assert!(read <= 16, "open bug silent-provider-costs-whole-blocks");
}

/// It gives each lookup the least that it may: 12 blocks, and this many strangers' hits.
fn trickling(junk: usize) -> Provider {
    Provider::new(move |world, query| {
        let Query::Lookup(lookup) = query else { return None };
        let last = world.block_at(lookup.last.min(lookup.first + 11))?;
        let hits = vec![Hit { height: lookup.first, fingerprint: 0, count: 1 }; junk];
        Some(Answer::Listing { listing: Listing { last, hits }, fee_rate: None })
    })
}

#[test]
fn a_provider_that_trickles_junk_holds_no_restore_and_fills_no_line() {
    for (junk, delay) in [(8_200, 19), (1_000_000, 1)] {
        let (world, lost) = missed(false, 1_100);
        let mut trader = lost.restored_unsynced(&world, 0);
        let mut line =
            beside_two_honest(&world, Provider { delay: delay * SECOND, ..trickling(junk) });
        wait_for_total(&mut line, &world, &mut trader);
        pass(&mut line, &world, &mut trader, ALL, BOUND_SECONDS);
        assert!(is_current(&world, &mut trader) && line.bytes < BOUND_BYTES, "{}", line.bytes);
    }
}

#[test]
fn a_claim_to_the_next_block_that_comes_and_goes_holds_no_long_search() {
    let (world, mut trader) = missed(false, 1_100);
    let mut line = beside_two_honest(&world, failing());
    let genesis = world.genesis_height();
    let kept =
        |it: RangeInclusive<u32>| (*it.start() > genesis).then(|| trie(&world, it, |_| {}))?;
    let pruned = Commitment::at(world.older(), world.height(), kept);
    line.providers[..2].iter_mut().for_each(|helper| helper.delay = SECOND);
    for _ in 0..9 {
        line.providers[2].commitment = pruned;
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND / 20, |_| {});
        line.providers[2].commitment = None;
        pass(&mut line, &world, &mut trader, ALL, 60);
    }
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_true_commitment_that_is_signed_for_a_moment_is_opened() {
    let (world, mut trader) = missed(false, 1_100);
    let mut liar = false_index(&world, Vec::clear, failing());
    let (mut answer, false_one) = (liar.behaviour, liar.commitment);
    liar.behaviour = Box::new(move |world, query| {
        answer(world, query)
            .filter(|_| matches!(query, Query::Step { step: Step::Parts { .. }, .. }))
    });
    let (mut line, true_one) = (beside_two_honest(&world, liar), world.commitment());
    for _ in 0..3_000 {
        // It signs the true one while it owes a deeper step, and takes it back once it has failed that.
        let asked = &mut line.providers[2].asked;
        let owes =
            asked.drain(..).any(|it| matches!(it, Query::Step { step: Step::Node { .. }, .. }));
        line.providers[2].commitment = if owes { true_one } else { false_one };
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND / 10, |_| {});
    }
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_liar_that_commits_late_and_draws_out_its_hearing_holds_no_restore() {
    for late in [220, 340] {
        let (world, mut trader) = missed(false, 1_500);
        let liar = dragging(&world, Vec::clear, trickling(8_200));
        let mut line = beside_two_honest(&world, liar);
        let commitment = line.providers[2].commitment.take();
        pass(&mut line, &world, &mut trader, ALL, late);
        line.providers[2].commitment = commitment;
        let seconds = late + wait_for_total(&mut line, &world, &mut trader);
        assert!(seconds < BOUND_SECONDS, "{late}: {seconds}");
    }
}

#[test]
fn a_provider_without_a_commitment_keeps_its_say_while_the_others_have_none() {
    let (world, mut trader) = missed(false, 1_100);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), failing()]);
    pass(&mut line, &world, &mut trader, ALL, BOUND_SECONDS);
    assert!(!is_current(&world, &mut trader));
}

#[test]
fn a_provider_that_keeps_lapsing_and_returning_holds_no_total() {
    let (world, mut trader) = missed(false, 100);
    let mut line = beside_two_honest(&world, failing());
    for turn in 0..6 {
        pass(&mut line, &world, &mut trader, ALL, 8);
        assert!(turn < 4 || is_current(&world, &mut trader));
        pass(&mut line, &world, &mut trader, &[0, 1], 46);
    }
}

#[test]
fn a_sleep_uses_up_none_of_a_providers_time() {
    let (world, mut trader) = missed(false, 100);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), failing()]);
    pass(&mut line, &world, &mut trader, ALL, 3);
    line.now += 3_600 * SECOND;
    line.online_since = line.now;
    pass(&mut line, &world, &mut trader, ALL, 100);
    assert_eq!((is_current(&world, &mut trader), whole_blocks(&line)), (false, 0));
}

/// A wallet that has missed this many of 1,640 blocks, beside two providers that have pruned the first 300
/// and one that answers only steps.
fn beside_pruned_helpers(blocks: u32) -> (World, Trader, Line) {
    let (mut world, mut trader, _) = market();
    world.mine(1_640 - blocks);
    trader.skip(&world);
    pass(&mut Line::to([(); 3].map(|()| Provider::honest())), &world, &mut trader, ALL, 5);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(blocks);
    trader.skip(&world);
    let pruned = || {
        Provider::new(|world, query| match (query, world.answer(query)?) {
            (Query::Opening(commitment, _), _) if commitment.first < 300 => None,
            (_, Answer::Step(Reply::Parts(mut parts))) => {
                parts.retain(|part| part.first >= 300);
                Some(Answer::Step(Reply::Parts(parts)))
            }
            (_, answer) => Some(answer),
        })
    };
    let steps = answering(|it| matches!(it, Query::Step { .. } | Query::Excerpt { .. }));
    let line = signing(&world, [pruned(), pruned(), steps]);
    (world, trader, line)
}

#[test]
fn pruned_helpers_answer_for_blocks_below_their_oldest_part() {
    let (world, mut trader, mut line) = beside_pruned_helpers(1_320);
    pass(&mut line, &world, &mut trader, ALL, BOUND_SECONDS);
    assert!(is_current(&world, &mut trader));
    assert!(whole_blocks(&line) < 1_320 - 1_024, "{}", whole_blocks(&line));
}

#[test]
fn pruned_helpers_give_whole_blocks_below_their_oldest_part_in_a_short_search() {
    let (world, mut trader, mut line) = beside_pruned_helpers(1_010);
    for helper in &mut line.providers[..2] {
        let mut answer = std::mem::replace(&mut helper.behaviour, failing().behaviour);
        helper.behaviour = Box::new(move |world, query| match (query, answer(world, query)?) {
            (Query::Opening(..), _) => None,
            (_, Answer::Step(Reply::Parts(parts))) => {
                Some(Answer::Step(Reply::Parts(parts[..5].into())))
            }
            (_, answer) => Some(answer),
        });
    }
    wait_for_total(&mut line, &world, &mut trader);
}

#[test]
fn helpers_that_are_pruned_open_the_newest_parts_of_a_commitment() {
    let (world, mut trader, mut line) = beside_pruned_helpers(40);
    assert!(wait_for_total(&mut line, &world, &mut trader) < 10);
    assert_eq!((whole_blocks(&line), trader.balance(&world).coin.unheard_providers), (0, 0));
}

#[test]
#[should_panic(expected = "open bug silent-provider-costs-whole-blocks")]
fn a_false_annex_on_every_block_has_only_a_few_read_whole() {
    let (mut world, mut trader, _) = market();
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
    for _ in 0..24 {
        world.mine(1);
        trader.skip(&world);
        line.providers[2].annex = Some(Annex { block: world.shown().block(), digest: [7; 16] });
        wait_for_total(&mut line, &world, &mut trader);
    }
    assert!(whole_blocks(&line) <= 17, "open bug silent-provider-costs-whole-blocks");
}

#[test]
fn a_provider_that_is_never_searched_keeps_its_say_on_the_newest_blocks() {
    let (mut world, mut trader, _) = market();
    let liar = || {
        let mut hide = Provider::hiding().behaviour;
        Provider::new(move |world, query| match query {
            Query::Block(_) => world.answer(query),
            _ => hide(world, query),
        })
    };
    let mut line = Line::to([liar(), liar(), failing()]);
    for round in 0..3 {
        if round == 2 {
            world.pay(&trader.wallet.receive(true).coin_script, 5_000, 0);
        }
        world.mine(10);
        trader.skip(&world);
        wait_for_total(&mut line, &world, &mut trader);
    }
}

#[test]
fn a_frozen_provider_does_not_keep_the_helper_from_a_silent_one() {
    for frozen_at in [0, 20] {
        let (world, mut trader) = missed(false, 60);
        let mut line = signing(&world, [(); 5].map(|()| Provider::honest()));
        line.providers[4].behaviour = failing().behaviour;
        let stuck_at = Some(world.height() - 60 + frozen_at);
        let frozen = Provider { stuck_at, is_reported: true, commitment: None, ..failing() };
        line.providers[3] = Provider { annex: line.providers[0].annex, ..frozen };
        pass(&mut line, &world, &mut trader, &[0, 1, 2, 3, 4], 4);
        let searched = kestrel_wallet::Subject::progress(&trader.wallet).cursor(&[5; 32]);
        assert_eq!(searched, world.height());
    }
}

#[test]
fn no_helper_is_asked_about_blocks_that_it_has_pruned() {
    let (world, mut trader) = missed(false, 600);
    let mut line = signing(&world, [(); 8].map(|()| Provider::pruned(500)));
    line.providers[6].behaviour = Provider::honest().behaviour;
    line.providers[7].behaviour = failing().behaviour;
    wait_for_total(&mut line, &world, &mut trader);
    assert!(!line.providers[..6].iter().flat_map(|it| &it.asked).any(Query::is_for_stand_in));
}

#[test]
fn a_slow_helper_gives_way_to_a_quick_one() {
    for slow in 0..2 {
        let (mut world, mut trader, _) = market();
        world.mine(5_000);
        trader.skip(&world);
        let mut line = signing(&world, [Provider::honest(), Provider::honest(), failing()]);
        line.providers[1 - slow].delay = SECOND / 100;
        pass(&mut line, &world, &mut trader, ALL, 1);
        line.providers[slow].delay = 19 * SECOND;
        assert!(wait_for_total(&mut line, &world, &mut trader) < 25);
    }
}

#[test]
fn a_false_claim_to_have_pruned_blocks_again_stops_no_signing() {
    let (mut world, mut trader, mut other) = market();
    world.mine(400);
    let deposit = trader.wallet.receive(false).coin_script;
    world.pay(&deposit, 1_000_000, 0);
    world.mine(10);
    trader.skip(&world);
    let mut line = Line::to([(); 3].map(|()| Provider::pruned(300)));
    pass(&mut line, &world, &mut trader, ALL, 5);
    line.providers[2] = Provider { delay: 19 * SECOND, ..trickling(8_200) };
    for _ in 0..20 {
        pass(&mut line, &world, &mut trader, ALL, 10);
        assert_eq!(
            (trader.wallet.signs_from(), trader.wallet.info().rescanning_from),
            (None, None)
        );
    }
    assert!(line.providers[2].asked.len() > 5);
    let order = send(&other.wallet.receive(false).coin_address, 5_000).into();
    trader.wallet.place(&world.shown(), 0, &order).unwrap();
}

#[test]
fn a_liar_that_alone_claims_the_older_blocks_holds_no_restore() {
    let (mut world, lost, _) = market();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let liar = Provider { delay: 19 * SECOND, ..trickling(8_200) };
    let mut line = signing(&world, [Provider::pruned(900), Provider::pruned(900), liar]);
    commit_falsely(&mut line.providers[2]);
    listen(&mut line, &world, &mut trader, 400);
    assert_eq!(trader.wallet.info().rescanning_from, None);
    assert_eq!(trader.balance(&world).coin.total, None);
}

#[test]
fn a_busy_provider_beside_pruned_ones_keeps_its_say_against_a_slow_liar() {
    let (mut world, mut trader) = missed(false, 1);
    let (hidden, script) = (world.height(), trader.wallet.receive(true).coin_script);
    for _ in 0..40 {
        world.pay(&script, 1_000, 0);
        world.mine(1);
    }
    world.mine(1_100);
    trader.skip(&world);
    let liar = Provider::altering(move |answer| match answer {
        Answer::Listing { listing, .. } => listing.hits.retain(|hit| hit.height != hidden),
        Answer::Opening(opening) => opening.nodes.clear(),
        _ => {}
    });
    let [a, b, c] = [(); 3].map(|()| Provider::pruned(900));
    let busy = answering(|it| matches!(it, Query::Step { .. }));
    let mut line = signing(&world, [busy, Provider { delay: 15 * SECOND, ..liar }, a, b, c]);
    for pruned in &mut line.providers[2..] {
        let mut answer = std::mem::replace(&mut pruned.behaviour, failing().behaviour);
        pruned.behaviour =
            Box::new(move |world, it| answer(world, it).filter(|_| !it.is_for_stand_in()));
    }
    pass(&mut line, &world, &mut trader, &[0, 1, 2, 3, 4], 400);
}

#[test]
fn new_providers_that_are_pruned_leave_no_gap_in_blocks_that_were_whole() {
    let (world, mut trader) = missed(false, 500);
    pass(&mut Line::to([Provider::honest()]), &world, &mut trader, &[0], 5);
    trader.save();
    trader.restart(&world);
    let mut line = Line::to([Provider::pruned(200), Provider::pruned(200)]);
    line.first_key = 1;
    pass(&mut line, &world, &mut trader, &[0, 1], 5);
    assert!(is_current(&world, &mut trader));
}

/// The accused answers only the step that follows its ally's, and the ally then gives up.
#[test]
fn two_liars_that_hold_hearings_with_each_other_hold_no_search() {
    for (blocks, ally_at) in [(100, 0), (100, 1), (1_100, 0), (1_100, 1)] {
        let (world, mut trader) = missed(false, blocks);
        let is_allys_turn = Rc::new(Cell::new(false));
        let noting = |mut provider: Provider, is_ally: bool| {
            let turn = is_allys_turn.clone();
            Provider::new(move |world, query| {
                if matches!(query, Query::Step { .. }) {
                    turn.set(is_ally);
                }
                let gives_up = matches!(query, Query::Step { step: Step::Node { .. }, .. });
                (provider.behaviour)(world, query).filter(|_| !is_ally || !gives_up)
            })
        };
        let mut line = signing(&world, [0, 1].map(|at| noting(Provider::honest(), at == ally_at)));
        let mut accused = false_index(&world, Vec::clear, failing());
        let mut answer = accused.behaviour;
        accused.behaviour =
            Box::new(move |world, query| is_allys_turn.get().then(|| answer(world, query))?);
        line.providers.push(Provider { annex: line.providers[0].annex, ..accused });
        wait_for_total(&mut line, &world, &mut trader);
    }
}
