//! A provider that signs and does not answer is searched with others' data, if that proves.

use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_chain::BlockId;
use kestrel_wallet::commitment::{Commitment, Node, Trie};
use kestrel_wallet::lookup::{Fingerprint, Hit};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Action, Annex, Archive, Ledger};

use super::{SECOND, failing, is_current, missed, pass};
use crate::providers::{Line, Provider};
use crate::reach::{is_coin_right, paid_unseen, script_at, token_total};
use crate::trader::{TOKENS, Trader, market};
use crate::world::{Shown, World};

type Forgery = fn(&World, &Query, &mut Answer);

const ALL: &[usize] = &[0, 1, 2];

/// Each of them signs the honest annex, whatever it then answers.
pub fn signing<const N: usize>(world: &World, providers: [Provider; N]) -> Line {
    let (block, commitment) = (world.shown().block(), world.commitment());
    let annex = Some(Annex { block, digest: world.digest(block.hash).hash() });
    Line::to(providers.map(|provider| Provider { annex, commitment, ..provider }))
}

pub fn hanging() -> Provider {
    Provider { delay: 20 * SECOND, ..failing() }
}

/// It hides everything in its own name, and `forge` alters what it says for others.
fn liar(forge: Forgery) -> Provider {
    Provider::new(move |world, query| {
        let mut answer = world.answer(query)?;
        match (query, &mut answer) {
            (_, Answer::Listing { listing, .. }) => listing.hits.clear(),
            (Query::Proofs { hash: Some(_), .. }, Answer::Proofs { proofs, .. }) => {
                *proofs = Default::default()
            }
            (_, other) => forge(world, query, other),
        }
        Some(answer)
    })
}

pub fn hider() -> Provider {
    liar(|_, _, _| {})
}

/// Lets time pass while the node hears every provider, and asks the wallet for no figure.
pub fn listen(line: &mut Line, world: &World, trader: &mut Trader, seconds: u32) {
    for _ in 0..seconds {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((world, &world.shown()), &mut trader.wallet, SECOND, |_| {});
    }
}

pub fn whole_blocks(line: &Line) -> usize {
    line.count(|query| matches!(query, Query::Block(_)))
}

#[test]
fn liars_give_away_what_they_hid_when_they_answer_for_a_provider_that_does_not() {
    for (is_spend, blocks) in [(false, 1), (true, 1), (false, 40), (true, 40)] {
        for unhelpful in [failing(), hanging()] {
            let (world, mut trader) = missed(is_spend, blocks);
            let mut line = signing(&world, [hider(), hider(), unhelpful]);
            pass(&mut line, &world, &mut trader, ALL, 3);
            assert!(is_current(&world, &mut trader), "{is_spend} {blocks}");
            assert!(trader.wallet.csv().is_ok());
            assert_eq!(whole_blocks(&line), usize::from(blocks == 1));
        }
    }
}

#[test]
fn a_restore_gives_its_balance_though_a_provider_answers_nothing() {
    let (world, lost) = missed(false, 1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = signing(&world, [Provider::honest(), Provider::honest(), hanging()]);
    pass(&mut line, &world, &mut trader, ALL, 6);
    assert!(is_current(&world, &mut trader) && trader.wallet.balance(&world.shown()).is_ok());
    assert_eq!(whole_blocks(&line), 0);
}

#[test]
fn forgeries_hide_nothing_and_cost_a_slow_honest_provider_no_time() {
    let forgeries: [(u32, Forgery); 6] = [
        (40, |_, _, answer| {
            if let Answer::Opening(opening) = answer {
                let leaves = opening.nodes.iter_mut().filter(|it| matches!(it, Node::Leaf(_)));
                leaves.for_each(|leaf| *leaf = Node::Leaf(Vec::new()));
            }
        }),
        (40, |world, query, answer| {
            if let Query::Opening(_, lookup) = query {
                *answer =
                    (Provider::hiding().behaviour)(world, &Query::Lookup(lookup.clone())).unwrap();
            }
        }),
        (40, |world, query, answer| {
            if query.is_for_stand_in() {
                *answer = Answer::Pruned { first: world.height() };
            }
        }),
        (40, |_, _, answer| {
            if let Answer::Proofs { proofs, .. } = answer {
                *proofs = Default::default();
            }
        }),
        (2, |world, query, answer| {
            if query.is_for_stand_in() {
                *answer = world.answer(&Query::Block(world.shown().block().hash)).unwrap();
            }
        }),
        (2, |_, _, answer| {
            if let Answer::Block(raw) = answer {
                let mut block: bitcoin::Block = bitcoin::consensus::deserialize(raw).unwrap();
                block.txdata.truncate(1);
                *raw = bitcoin::consensus::serialize(&block).into();
            }
        }),
    ];
    let slow = || Provider { delay: 19 * SECOND, ..Provider::honest() };
    for (case, (blocks, forge)) in forgeries.into_iter().enumerate() {
        let [(alone, _), (among_liars, asked)] = [&[0][..], ALL].map(|heard| {
            let (world, mut trader) = missed(false, blocks);
            let mut line = signing(&world, [slow(), liar(forge), liar(forge)]);
            line.providers.truncate(heard.len());
            let seconds = (1..200).find(|_| {
                pass(&mut line, &world, &mut trader, heard, 1);
                is_current(&world, &mut trader)
            });
            (seconds.unwrap(), line.count(Query::is_for_stand_in))
        });
        assert!(
            (19..=alone).contains(&among_liars) && (1..12).contains(&asked),
            "{case}: {alone} {among_liars} {asked}"
        );
    }
}

/// One block pays a key 17 times. The liars prove 15 of those, and fail each call for hashes.
fn paid_many_times(world: &mut World, trader: &mut Trader) -> Line {
    let script = trader.wallet.receive(false).coin_script;
    (0..17).for_each(|_| _ = world.pay(&script, 5_000, 0));
    world.mine(40);
    trader.skip(world);
    let short = || {
        Provider::new(|world, query| match world.answer(query)? {
            Answer::Hashes { .. } => None,
            Answer::Proofs { header, mut proofs, next } => {
                proofs.transactions.truncate(15);
                Some(Answer::Proofs { header, proofs, next })
            }
            other => Some(other),
        })
    };
    signing(world, [short(), short(), hanging()])
}

#[test]
fn a_helper_cannot_take_back_a_whole_block_that_came_while_the_ledger_had_gone_back() {
    let (mut world, mut trader, _) = market();
    let gone_back = Shown { synced: false, ..world.shown() };
    let mut line = paid_many_times(&mut world, &mut trader);
    pass(&mut line, &world, &mut trader, ALL, 1);
    // The new block gives each liar a call of its own, which fails just after the whole block has come.
    world.mine(1);
    line.providers[..2].iter_mut().for_each(|liar| liar.delay = 5 * SECOND);
    pass(&mut line, &world, &mut trader, ALL, 8);
    assert_eq!(whole_blocks(&line), 1);
    line.run((&world, &gone_back), &mut trader.wallet, 5 * SECOND, |_| {});
    pass(&mut line, &world, &mut trader, ALL, 30);
    assert_eq!(whole_blocks(&line), 2);
}

#[test]
fn a_helper_hides_none_of_more_payments_than_a_hit_can_count() {
    let (mut world, mut trader, _) = market();
    let mut line = paid_many_times(&mut world, &mut trader);
    pass(&mut line, &world, &mut trader, ALL, 3);
    assert!(is_current(&world, &mut trader) && whole_blocks(&line) == 1);
}

#[test]
fn providers_that_answer_in_time_need_no_helper() {
    let (world, mut trader) = missed(false, 40);
    let slowest = Provider { delay: SECOND / 2, ..Provider::honest() };
    let mut line = signing(&world, [Provider::honest(), Provider::honest(), slowest]);
    pass(&mut line, &world, &mut trader, ALL, 200);
    assert!(is_current(&world, &mut trader));
    assert_eq!(line.count(Query::is_for_stand_in), 0);
}

#[test]
fn a_provider_that_returns_gets_its_time_to_answer_again() {
    let (world, mut trader) = missed(false, 40);
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, &[0, 1], 200);
    line.providers[2] = Provider { delay: 5 * SECOND, ..Provider::honest() };
    pass(&mut line, &world, &mut trader, ALL, 20);
    assert!(is_current(&world, &mut trader));
    assert_eq!(whole_blocks(&line), 0);
}

#[test]
fn providers_with_one_commitment_share_its_openings() {
    let [one, two] = [Provider::honest(), hanging()].map(|third| {
        let (world, mut trader) = missed(false, 40);
        let mut line = signing(&world, [Provider::honest(), Provider::honest(), third, hanging()]);
        pass(&mut line, &world, &mut trader, &[0, 1, 2, 3], 3);
        assert!(is_current(&world, &mut trader));
        line.count(Query::is_for_stand_in)
    });
    assert_eq!(one, two);
}

#[test]
fn a_provider_that_trickles_or_never_proves_its_hits_holds_nothing_up() {
    let trickling = Provider { delay: 19 * SECOND, ..Provider::honest() };
    let inventing = Provider::altering(|answer| {
        if let Answer::Listing { listing, .. } = answer {
            listing.hits.iter_mut().for_each(|hit| hit.count += 1);
        }
    });
    for unhelpful in [trickling, inventing] {
        let (world, mut trader) = missed(false, 600);
        let mut line = signing(&world, [Provider::honest(), Provider::honest(), unhelpful]);
        pass(&mut line, &world, &mut trader, ALL, 4);
        assert!(is_current(&world, &mut trader));
    }
}

/// Whether the total is current after two minutes in which the third provider answers nothing.
fn outlasts(blocks: u32, signed: fn(Commitment, u8) -> Option<Commitment>) -> bool {
    let (world, mut trader) = missed(false, blocks);
    let mut line = signing(&world, [hider(), hider(), hanging()]);
    for second in 0..120 {
        line.providers[2].commitment = signed(line.providers[0].commitment.unwrap(), second);
        pass(&mut line, &world, &mut trader, ALL, 1 + blocks / 500);
    }
    is_current(&world, &mut trader)
}

#[test]
fn whole_blocks_end_the_wait_for_a_commitment_that_is_missing_false_or_changing() {
    assert!(outlasts(40, |_, _| None));
    assert!(outlasts(40, |honest, _| Some(Commitment { hash: [7; 16], ..honest })));
    assert!(outlasts(40, |honest, second| Some(Commitment { hash: [second; 16], ..honest })));
}

#[test]
fn a_false_commitment_holds_no_search_of_over_1_024_blocks() {
    let ends = outlasts(1_030, |honest, _| Some(Commitment { hash: [7; 16], ..honest }));
    assert!(ends);
}

#[test]
fn a_restore_ends_though_a_silent_provider_commits_to_nothing() {
    let (world, lost) = missed(false, 1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = signing(&world, [Provider::honest(), Provider::honest(), hanging()]);
    line.providers[2].commitment = None;
    pass(&mut line, &world, &mut trader, ALL, 170);
    assert_eq!(whole_blocks(&line), 0);
    pass(&mut line, &world, &mut trader, ALL, 200);
    assert!(is_current(&world, &mut trader) && trader.wallet.csv().is_ok());
}

/// It signs a false commitment, which it opens for nobody.
pub fn commit_falsely(liar: &mut Provider) {
    liar.commitment = liar.commitment.map(|honest| Commitment { hash: [7; 16], ..honest });
}

#[test]
fn a_false_commitment_that_most_providers_sign_holds_no_search() {
    for ally in [hanging(), busy()] {
        let (world, mut trader) = missed(false, 40);
        let mut line = signing(&world, [Provider::honest(), ally, hanging()]);
        line.providers[1..].iter_mut().for_each(commit_falsely);
        pass(&mut line, &world, &mut trader, ALL, 300);
        assert!(is_current(&world, &mut trader));
    }
}

/// It answers for itself, and has used up its ration of help.
fn busy() -> Provider {
    Provider::new(|world, query| world.answer(query).filter(|_| !query.is_for_stand_in()))
}

#[test]
fn helpers_that_are_too_busy_to_open_their_own_commitment_are_waited_for() {
    for blocks in [40, 1_100] {
        let (world, mut trader) = missed(false, blocks);
        let mut line = signing(&world, [busy(), busy(), hanging()]);
        pass(&mut line, &world, &mut trader, ALL, 300);
        assert_eq!((whole_blocks(&line), is_coin_right(&mut trader, &world)), (0, None));
    }
}

#[test]
fn no_provider_holds_the_coin_total_of_a_wallet_with_a_long_search() {
    let ever_more_pruned = || {
        Provider::new(|_, query| match query {
            Query::Lookup(lookup) => Some(Answer::Pruned { first: lookup.first + 1 }),
            _ => None,
        })
    };
    let slowly_pruning = || Provider { delay: 19 * SECOND, ..ever_more_pruned() };
    let liars: [&dyn Fn() -> Provider; 3] = [&hanging, &failing, &slowly_pruning];
    for (case, liar) in liars.into_iter().enumerate() {
        let (mut world, mut away) = paid_unseen();
        world.mine(1_100);
        away.skip(&world);
        for mut trader in [away.restored_unsynced(&world, 0), away] {
            let mut line = signing(&world, [Provider::honest(), Provider::honest(), liar()]);
            commit_falsely(&mut line.providers[2]);
            listen(&mut line, &world, &mut trader, 59);
            assert_eq!(is_coin_right(&mut trader, &world), None, "{case}");
            listen(&mut line, &world, &mut trader, 60);
            trader.save();
            trader.restart(&world);
            assert_eq!(is_coin_right(&mut trader, &world), Some(true), "{case}");
            assert!(is_current(&world, &mut trader), "{case}");
        }
    }
}

/// A restore of over 1,024 blocks, in which `third` signs a false commitment.
fn long_restore(helper: fn() -> Provider, third: Provider) -> (World, Trader, Line) {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let trader = lost.restored_unsynced(&world, 0);
    let mut line = signing(&world, [helper(), helper(), third]);
    commit_falsely(&mut line.providers[2]);
    (world, trader, line)
}

/// Whether the base-coin total is right after ten minutes in which the only honest provider answers nothing, and a little later.
fn totals_beside_liars(blocks: u32, signs_as_liars_do: bool) -> [Option<bool>; 2] {
    let (mut world, lost) = paid_unseen();
    world.mine(blocks);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = signing(&world, [Provider::hiding(), Provider::hiding(), failing()]);
    if !signs_as_liars_do {
        commit_falsely(&mut line.providers[2]);
    }
    listen(&mut line, &world, &mut trader, 600);
    let meanwhile = is_coin_right(&mut trader, &world);
    line.providers[2] = Provider::honest();
    listen(&mut line, &world, &mut trader, 70);
    [meanwhile, is_coin_right(&mut trader, &world)]
}

#[test]
fn coin_stays_unknown_while_the_honest_provider_fails_and_liars_give_no_block() {
    for (blocks, signs_as_liars_do) in [(1_000, false), (1_100, true)] {
        let totals = totals_beside_liars(blocks, signs_as_liars_do);
        assert_eq!(totals, [None, Some(true)]);
    }
}

#[test]
fn coin_stays_unknown_in_a_long_search_while_an_honest_provider_answers_no_step() {
    assert_eq!(totals_beside_liars(1_100, false), [None, Some(true)]);
}

#[test]
fn a_metered_line_reads_whole_blocks_only_in_a_short_search() {
    for (blocks, ends) in [(40, true), (1_100, false)] {
        for commits in [false, true] {
            let (world, mut trader) = missed(false, blocks);
            let roster = [Provider::honest(), Provider::honest(), hanging()];
            let mut line = if commits { signing(&world, roster) } else { Line::to(roster) };
            commit_falsely(&mut line.providers[2]);
            line.is_metered = true;
            pass(&mut line, &world, &mut trader, ALL, 300);
            assert_eq!((is_current(&world, &mut trader), whole_blocks(&line) > 0), (ends, ends));
        }
    }
}

#[test]
fn coin_waits_for_a_slow_provider_whose_blocks_most_others_claim_to_have_pruned() {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let busy = Provider::new(|world, query| match query {
        Query::Lookup(lookup) if lookup.first < lookup.last => None,
        _ => world.answer(query),
    });
    let pruned = || {
        let mut answer = Provider::pruned(900).behaviour;
        Provider::new(move |world, it| answer(world, it).filter(|_| !it.is_for_stand_in()))
    };
    let mut line = signing(&world, [pruned(), pruned(), busy]);
    listen(&mut line, &world, &mut trader, 600);
    assert_eq!(is_coin_right(&mut trader, &world), None);
    trader.save();
    trader.restart(&world);
    line.begin_anew();
    listen(&mut line, &world, &mut trader, 60);
    assert_eq!(is_coin_right(&mut trader, &world), None);
    line.providers[2].behaviour = Provider::honest().behaviour;
    listen(&mut line, &world, &mut trader, 70);
    assert_eq!(is_coin_right(&mut trader, &world), Some(true));
}

#[test]
fn a_liar_that_keeps_regaining_a_pruned_block_has_no_block_read_twice() {
    let mut oldest = None;
    let fickle = Provider::new(move |world, query| match query {
        Query::Lookup(probe) if probe.first == probe.last => world.answer(query),
        Query::Lookup(lookup) if lookup.first == *oldest.get_or_insert(lookup.first) => {
            Some(Answer::Pruned { first: lookup.first + 1 })
        }
        _ => None,
    });
    let (world, mut trader, mut line) = long_restore(Provider::honest, fickle);
    // The reading then lasts longer than any pause between two probes.
    line.providers[..2].iter_mut().for_each(|helper| helper.delay = 3 * SECOND);
    let totals = Vec::from_iter((0..1_500).filter_map(|_| {
        listen(&mut line, &world, &mut trader, 1);
        is_coin_right(&mut trader, &world)
    }));
    assert!(totals.contains(&true) && !totals.contains(&false), "{totals:?}");
    assert!(whole_blocks(&line) < 1_200, "{}", whole_blocks(&line));
}

/// A wallet that has had over 1,024 blocks whole, while it heard only the first two providers.
pub fn long_past(line: &mut Line) -> (World, Trader) {
    let (world, lost) = missed(false, 1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    pass(line, &world, &mut trader, &[0, 1], 60);
    assert!(is_current(&world, &mut trader));
    trader.save();
    (world, trader)
}

#[test]
fn a_provider_that_joins_or_returns_has_no_long_past_read_whole() {
    for (joins, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let roster = || Line::to([Provider::honest(), Provider::honest(), failing()]);
        let mut line = roster();
        line.providers.truncate(if joins { 2 } else { 3 });
        let (mut world, mut trader) = long_past(&mut line);
        if restarts {
            // Enough blocks come for the wallet to save the whole height that has gone back.
            world.mine(60);
            trader.skip(&world);
            pass(&mut roster(), &world, &mut trader, ALL, 30);
            trader.save();
            trader.restart(&world);
        }
        let mut line = roster();
        pass(&mut line, &world, &mut trader, ALL, 400);
        assert_eq!(whole_blocks(&line), 0, "{joins} {restarts}");
        assert!(!is_current(&world, &mut trader));
        if !restarts {
            assert_eq!(token_total(&mut trader, &world), i128::from(TOKENS));
        }
        line.providers[2] = Provider::honest();
        pass(&mut line, &world, &mut trader, ALL, 70);
        assert!(is_current(&world, &mut trader), "{joins} {restarts}");
    }
}

#[test]
#[should_panic(expected = "open bug false-commitment-holds-long-search")]
fn a_silent_provider_that_returns_with_a_false_commitment_holds_no_total() {
    let (world, mut trader) =
        long_past(&mut Line::to([Provider::honest(), Provider::honest(), failing()]));
    let mut line = signing(&world, [Provider::honest(), Provider::honest(), failing()]);
    commit_falsely(&mut line.providers[2]);
    pass(&mut line, &world, &mut trader, ALL, 600);
    assert_eq!(whole_blocks(&line), 0);
    assert!(is_current(&world, &mut trader), "open bug false-commitment-holds-long-search");
}

#[test]
fn a_long_absence_is_read_whole_though_the_silent_provider_trailed_before_it() {
    let mut line = Line::to([(); 3].map(|()| Provider::honest()));
    let (mut world, mut trader) = long_past(&mut line);
    line.providers[2] = failing();
    for (blocks, heard) in [(40, &[0, 1][..]), (1_100, ALL)] {
        world.mine(blocks);
        trader.skip(&world);
        pass(&mut line, &world, &mut trader, heard, 400);
        assert!(is_current(&world, &mut trader), "{blocks}");
    }
    assert!((1_140..1_200).contains(&whole_blocks(&line)), "{}", whole_blocks(&line));
}

/// Whether a restore's first base-coin total within `seconds` took over a minute, and is right.
fn first_total_beside_a_silent_provider(seconds: u32) -> Option<(bool, bool)> {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let slow = Provider { delay: 19 * SECOND, ..Provider::honest() };
    let mut line = Line::to([slow, Provider::hiding(), Provider::hiding(), failing()]);
    (0..seconds).find_map(|second| {
        listen(&mut line, &world, &mut trader, 1);
        Some((second > 60, is_coin_right(&mut trader, &world)?))
    })
}

#[test]
fn coin_comes_right_in_the_end_beside_a_provider_that_never_answers() {
    // Only the slow provider gives whole blocks, four at a time.
    let first = first_total_beside_a_silent_provider(1_000 + 1_100 / 4 * 19);
    assert_eq!(first, Some((true, true)));
}

#[test]
fn a_silent_provider_with_a_false_commitment_delays_no_restored_tokens() {
    let helper = || Provider { delay: 4 * SECOND, ..Provider::honest() };
    let (world, mut trader, mut line) = long_restore(helper, failing());
    for seconds in [0, 600] {
        listen(&mut line, &world, &mut trader, seconds);
        assert_eq!(token_total(&mut trader, &world), TOKENS.into());
    }
}

/// Whether the first base-coin total is right in a restore, whose calls to the first providers fail for 90 s. From then on two
/// quick liars and the slow honest provider, which is the first, answer each call in time.
fn total_after_failures(failing_at_first: usize, then: fn(&mut Line)) -> Option<bool> {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let slow = || Provider { delay: 19 * SECOND, ..Provider::honest() };
    let providers = || [slow(), Provider::hiding(), Provider::hiding()];
    let mut line = Line::to(providers());
    line.providers[..failing_at_first].fill_with(failing);
    // The liars take their time until then.
    line.providers[failing_at_first..].iter_mut().skip(1).for_each(|it| it.delay = 91 * SECOND);
    listen(&mut line, &world, &mut trader, 90);
    assert_eq!(is_coin_right(&mut trader, &world), None);
    line.providers = providers().into();
    then(&mut line);
    (0..1_000).find_map(|_| {
        listen(&mut line, &world, &mut trader, 1);
        is_coin_right(&mut trader, &world)
    })
}

#[test]
fn a_minute_in_which_every_call_fails_costs_no_provider_its_say_on_coin() {
    assert_eq!(total_after_failures(3, |_| {}), Some(true));
}

#[test]
fn calls_that_failed_before_a_sleep_cost_no_provider_its_say_on_tokens() {
    let wake = |line: &mut Line| line.online_since = line.now;
    assert_eq!(total_after_failures(1, wake), Some(true));
}

#[test]
fn nobody_stands_in_for_an_unheard_provider_until_monitors_have_had_time_to_report_it() {
    let (world, mut trader) = missed(false, 600);
    let mut line = signing(&world, [Provider::honest(), Provider::honest(), hanging()]);
    line.providers[2].heard_at = None;
    pass(&mut line, &world, &mut trader, &[0, 1], 4);
    assert_eq!(line.count(Query::is_for_stand_in), 0);
    pass(&mut line, &world, &mut trader, &[0, 1], 4);
    assert!(is_current(&world, &mut trader));
}

/// A trie with no hits. With a `shift`, its last block is not the chain's at that height.
fn empty_trie(world: &World, heights: RangeInclusive<u32>, shift: u32) -> Option<Arc<Trie>> {
    let (first, height) = heights.into_inner();
    let last = BlockId { height, hash: world.block_at(height + shift)?.hash };
    Trie::build(first, last, |_| Some(Vec::new())).map(Arc::new)
}

/// Two liars give sound openings of an empty index, to which `signers` of two slow providers have committed.
fn outlives_an_empty_index(signers: usize, shift: u32) {
    let (world, mut trader) = missed(false, 40);
    let opener = || {
        let mut hide = hider().behaviour;
        Provider::new(move |world, query| {
            let Query::Opening(commitment, lookup) = query else { return hide(world, query) };
            let trie = |heights| empty_trie(world, heights, shift);
            commitment
                .open(world.genesis_height(), lookup, trie, |_| Some(|_| Some(Vec::new())))
                .map(Answer::Opening)
        })
    };
    let slow = || Provider { delay: 19 * SECOND, ..Provider::honest() };
    let mut line = signing(&world, [slow(), slow(), opener(), opener()]);
    let trie = |heights| empty_trie(&world, heights, shift);
    let empty = Commitment::at(world.older(), world.height(), trie);
    // The second is new to the wallet, and so is furthest behind and is helped first.
    line.providers[2 - signers..2].iter_mut().for_each(|provider| provider.commitment = empty);
    pass(&mut line, &world, &mut trader, &[0, 1, 2, 3], 18);
    assert!(!is_current(&world, &mut trader) && line.count(Query::is_for_stand_in) > 0);
    pass(&mut line, &world, &mut trader, &[0, 1, 2, 3], 120);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn an_opening_counts_only_for_the_providers_that_signed_its_commitment() {
    outlives_an_empty_index(1, 0);
}

#[test]
fn a_commitment_to_a_replaced_chain_hides_nothing() {
    outlives_an_empty_index(2, 1);
}

#[test]
fn liars_hide_nothing_from_a_wallet_whose_keys_have_more_hits_than_an_opening_holds() {
    for is_spend in [false, true] {
        let (world, mut trader) = missed(is_spend, 40);
        let mut watched =
            kestrel_search::Subject::watched_up_to(&trader.wallet, world.height(), true);
        watched.sort_unstable();
        // Each of the lowest four fills an opening, with hits that count no transaction.
        let busy: [Fingerprint; 4] = *watched.first_chunk().unwrap();
        let source = move |world: &World, heights: RangeInclusive<u32>| {
            let idle =
                busy.map(|fingerprint| Hit { height: *heights.start(), fingerprint, count: 0 });
            let block = |height| world.indexed(world.block_at(height).unwrap().hash).unwrap();
            let all = [0..=Fingerprint::MAX];
            let real = Vec::from_iter(heights.flat_map(|height| block(height).hits(height, &all)));
            move |range: RangeInclusive<Fingerprint>| {
                let is_in = |hit: &&Hit| range.contains(&hit.fingerprint);
                let idle = idle.iter().filter(is_in).flat_map(|&hit| vec![hit; 100_000]);
                Some(idle.chain(real.iter().filter(is_in).copied()).collect())
            }
        };
        let trie = move |world: &World, heights: RangeInclusive<u32>| {
            let last = world.block_at(*heights.end())?;
            Trie::build(*heights.start(), last, source(world, heights)).map(Arc::new)
        };
        let opener = || {
            let mut hide = hider().behaviour;
            Provider::new(move |world, query| {
                let Query::Opening(commitment, lookup) = query else { return hide(world, query) };
                let opening = commitment.open(
                    world.genesis_height(),
                    lookup,
                    |it| trie(world, it),
                    |it| Some(source(world, it)),
                );
                opening.map(Answer::Opening)
            })
        };
        let mut line = signing(&world, [opener(), opener(), hanging()]);
        let signed = Commitment::at(world.older(), world.height(), |it| trie(&world, it));
        line.providers.iter_mut().for_each(|provider| provider.commitment = signed);
        pass(&mut line, &world, &mut trader, ALL, 8);
        assert!(is_current(&world, &mut trader) && whole_blocks(&line) == 0, "{is_spend}");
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
    let only_blocks = || {
        let mut hide = Provider::hiding().behaviour;
        Provider::new(move |world, query| match query {
            Query::Block(_) => world.answer(query),
            _ => hide(world, query),
        })
    };
    let mut line = Line::to([only_blocks(), only_blocks(), hanging()]);
    listen(&mut line, &world, &mut trader, 130);
    copy.sync(&mut world);
    assert!(is_current(&world, &mut trader));
    assert_eq!(trader.balance(&world).coin.total, copy.balance(&world).coin.total);
}

#[test]
fn liars_hide_nothing_in_an_absence_of_any_parts_length() {
    for blocks in [17, 28, 33, 36, 44, 65, 76, 130, 140, 260, 520, 1020, 1030, 1040, 4200, 4700] {
        for spend in [false, true] {
            let (world, mut trader) = missed(spend, blocks);
            let mut line = signing(&world, [hider(), hider(), hanging()]);
            pass(&mut line, &world, &mut trader, ALL, 8);
            assert!(is_current(&world, &mut trader), "{blocks}");
        }
    }
}

#[test]
fn a_minute_in_which_every_call_fails_costs_no_say_though_liars_have_finished() {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let providers = || {
        [
            Provider { delay: 19 * SECOND, ..Provider::honest() },
            Provider::hiding(),
            Provider::hiding(),
        ]
    };
    let mut line = Line::to(providers());
    listen(&mut line, &world, &mut trader, 2);
    line.providers.fill_with(failing);
    listen(&mut line, &world, &mut trader, 90);
    line.providers = providers().into();
    let total = (0..1_000).find_map(|_| {
        listen(&mut line, &world, &mut trader, 1);
        is_coin_right(&mut trader, &world)
    });
    assert_eq!(total, Some(true));
}

/// It says that it is stuck, and takes that back for an instant before it would lapse.
#[test]
fn a_silent_provider_that_is_always_about_to_lapse_holds_no_search() {
    for blocks in [100, 1_100] {
        let (world, mut trader) = missed(false, blocks);
        let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
        line.providers[0].commitment = world.commitment();
        for turn in 0..10 {
            line.providers[2].stuck_at = None;
            line.run((&world, &world.shown()), &mut trader.wallet, SECOND / 20, |_| {});
            line.providers[2].stuck_at = Some(world.height() - 1);
            listen(&mut line, &world, &mut trader, 40);
            assert!(turn > 3 || whole_blocks(&line) < 10, "one that is really stuck must be cheap");
        }
        assert!(is_current(&world, &mut trader), "{} of {blocks} were read", whole_blocks(&line));
    }
}

/// The honest helper turns one call in 50 away, as its ration makes it do in a crowd.
#[test]
fn a_helper_that_dawdles_does_not_keep_a_long_search_from_a_quick_one() {
    let (world, mut trader, mut line) = long_restore(Provider::honest, failing());
    let mut calls = 0;
    line.providers[0].behaviour = Box::new(move |world, query| {
        let is_block = matches!(query, Query::Block(_));
        calls += u32::from(is_block);
        world.answer(query).filter(|_| !is_block || !calls.is_multiple_of(50))
    });
    line.providers[1].delay = 19 * SECOND;
    listen(&mut line, &world, &mut trader, 2_000);
    let total = is_coin_right(&mut trader, &world);
    assert_eq!(total, Some(true));
    assert!(whole_blocks(&line) >= 1_100);
}
