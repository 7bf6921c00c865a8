//! No one provider holds a total for two minutes or has a long search read whole, whatever it signs.
//! Over a long gap that takes monitors, since a silent liar looks like an honest provider out of reach.

use std::collections::BTreeMap;

use bitcoin::hashes::Hash as _;
use kestrel_index::{BlockTable, Comparison, Fingerprint, Index, Link, Name, Piece, Root, compare};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Archive, Ledger, Subject};

use super::{
    ALL, SECOND, failing, is_current, is_opening, listen, long_past, missed, pass, silent_liar,
    slow,
};
use crate::providers::{Line, Provider};
use crate::reach::{is_coin_right, paid_unseen, token_total};
use crate::trader::{TOKENS, Trader};
use crate::world::World;

const BOUND_SECONDS: u32 = 120;
const BOUND_BYTES: usize = 2_000_000;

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

fn beside_two_honest(third: Provider) -> Line {
    Line::to([Provider::honest(), Provider::honest(), third]).monitored()
}

fn long_restore() -> (World, Trader) {
    let (world, lost) = missed(false, 1_100);
    let trader = lost.restored_unsynced(&world, 0);
    (world, trader)
}

#[test]
fn a_false_index_that_opens_holds_nothing_and_needs_no_monitors() {
    let stranger = Fingerprint::script(&[7; 32]);
    for liar in [Provider::hiding(), Provider::lying(move |_, it| it.push((stranger, 1)))] {
        let (world, mut trader) = long_restore();
        let mut line = Line::to([Provider::honest(), Provider::honest(), liar]);
        assert!(wait_for_total(&mut line, &world, &mut trader) < 3);
        assert_eq!(line.whole_blocks(), 0);
    }
}

#[test]
fn one_block_convicts_a_false_index() {
    for floods in [false, true] {
        let (mut world, mut trader) = long_restore();
        let own = trader.wallet.watched_scripts()[0];
        let liar = Provider::lying(move |_, entries| match floods {
            true => entries.push((own, 1)),
            false => entries.iter_mut().for_each(|entry| entry.1 += 1),
        });
        let mut line = Line::to([Provider::honest(), Provider::honest(), liar]);
        assert!(wait_for_total(&mut line, &world, &mut trader) < 10);
        assert_eq!(line.whole_blocks(), 1);
        line.providers[2].asked.clear();
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
        world.mine(1);
        assert_eq!(wait_for_total(&mut line, &world, &mut trader), 1);
        assert_eq!((line.whole_blocks(), line.providers[2].asked.len()), (1, 0));
        assert_eq!(trader.balance(&world).coin.unheard_providers, 1);
    }
}

#[test]
fn a_liar_that_draws_out_each_answer_holds_no_restore() {
    let (world, mut trader) = long_restore();
    let (mut liar, mut calls) = (Provider::hiding(), 0u32);
    let mut answer = liar.behaviour;
    liar.behaviour = Box::new(move |world, query| {
        calls += 1;
        answer(world, query).filter(|_| calls.is_multiple_of(4))
    });
    let mut line = beside_two_honest(Provider { delay: 19 * SECOND, ..liar });
    line.has_monitors = false;
    pass(&mut line, &world, &mut trader, ALL, 40);
    assert!(!is_current(&world, &mut trader));
    line.has_monitors = true;
    assert!(40 + wait_for_total(&mut line, &world, &mut trader) < BOUND_SECONDS);
}

/// The whole blocks and the unheard providers of a restore that has ended after a minute, beside a silent
/// provider. `sign` makes its root for each second.
fn restore_beside(sign: Signing) -> Option<(usize, u32)> {
    let (world, mut trader) = long_restore();
    let mut seconds = 0..;
    let liar = silent_liar().signing(move |world| sign(world, seconds.next().unwrap()));
    let mut line = beside_two_honest(liar);
    pass(&mut line, &world, &mut trader, ALL, 60);
    is_current(&world, &mut trader)
        .then(|| (line.whole_blocks(), trader.balance(&world).coin.unheard_providers))
}

type Signing = fn(&World, u32) -> Option<Root>;

fn forged(world: &World, byte: u8) -> Option<Root> {
    world.root(1).map(|root| Root { hash: [byte; 32], ..root })
}

#[test]
fn a_root_that_is_missing_stale_odd_or_changing_holds_no_restore_and_has_no_block_read_whole() {
    let signings: [Signing; 7] = [
        |_, _| None,
        |world, _| world.index.root(1, world.block_at(700)?),
        |world, _| {
            forged(world, 7).map(|it| Root {
                block: kestrel_chain::BlockId { height: u32::MAX, ..it.block },
                ..it
            })
        },
        |world, _| forged(world, 7).map(|it| Root { first: 0, ..it }),
        |world, _| forged(world, 7).map(|it| Root { first: u32::MAX, ..it }),
        |world, second| forged(world, second as u8),
        |world, second| forged(world, 7).filter(|_| second % 30 < 2),
    ];
    assert_eq!(signings.map(restore_beside), [Some((0, 1)); 7]);
}

#[test]
fn a_false_commitment_that_is_not_defended_has_only_a_few_blocks_read_whole() {
    assert_eq!(restore_beside(|world, _| forged(world, 7)), Some((0, 1)));
}

#[test]
fn a_true_commitment_that_is_signed_for_a_moment_is_opened() {
    let sign: Signing = |world, second| if second == 10 { world.root(1) } else { forged(world, 7) };
    assert_eq!(restore_beside(sign), Some((0, 0)));
}

#[test]
fn a_claim_to_the_next_block_that_comes_and_goes_holds_no_long_search() {
    let sign: Signing = |world, second| world.root(if second % 20 == 0 { 2 } else { 700 });
    assert_eq!(restore_beside(sign), Some((0, 1)));
}

#[test]
fn a_liar_that_commits_late_and_draws_out_its_hearing_holds_no_restore() {
    for late in [20, 40] {
        let (world, mut trader) = missed(false, 1_500);
        let mut line = beside_two_honest(failing());
        pass(&mut line, &world, &mut trader, ALL, late);
        line.providers[2].signs = Provider::hiding().signs;
        assert!(late + wait_for_total(&mut line, &world, &mut trader) < BOUND_SECONDS);
    }
}

#[test]
fn a_false_commitment_that_most_providers_sign_holds_no_search() {
    for blocks in [40, 100, 1_100] {
        let (world, mut trader) = missed(false, blocks);
        let mut line = Line::to([Provider::honest(), silent_liar(), silent_liar()]).monitored();
        wait_for_total(&mut line, &world, &mut trader);
    }
}

#[test]
fn no_provider_holds_the_coin_total_of_a_wallet_with_a_long_search() {
    let ever_more_pruned = || {
        let mut first = 1..;
        let liar = silent_liar().signing(move |world| world.root(first.next()?));
        Provider { is_pruned: true, ..liar }
    };
    for (case, liar) in [silent_liar, failing, ever_more_pruned].into_iter().enumerate() {
        let (mut world, mut away) = paid_unseen();
        world.mine(1_100);
        away.skip(&world);
        for mut trader in [away.restored_unsynced(&world, 0), away] {
            let mut line = beside_two_honest(liar());
            line.has_monitors = false;
            listen(&mut line, &world, &mut trader, 44);
            assert!(case == 2 || is_coin_right(&mut trader, &world).is_none(), "{case}");
            line.has_monitors = true;
            listen(&mut line, &world, &mut trader, 10);
            trader.save();
            trader.restart(&world);
            assert_eq!(is_coin_right(&mut trader, &world), Some(true), "{case}");
        }
    }
}

#[test]
fn a_silent_provider_that_returns_with_a_false_commitment_holds_no_total() {
    let (world, mut trader) =
        long_past(&mut Line::to([Provider::honest(), Provider::honest(), failing()]));
    let mut line = beside_two_honest(silent_liar());
    wait_for_total(&mut line, &world, &mut trader);
    assert_eq!(line.whole_blocks(), 0);
}

#[test]
fn coin_comes_right_in_the_end_beside_a_provider_that_never_answers() {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let roster = [slow(), Provider::hiding(), Provider::hiding(), failing()];
    let mut line = Line::to(roster).monitored();
    let first = (0..600).find_map(|_| {
        listen(&mut line, &world, &mut trader, 1);
        is_coin_right(&mut trader, &world)
    });
    assert_eq!(first, Some(true));
}

#[test]
fn a_silent_provider_with_a_false_commitment_delays_no_restored_tokens() {
    let (world, mut trader) = long_restore();
    let helper = || Provider { delay: 4 * SECOND, ..Provider::honest() };
    let mut line = Line::to([helper(), helper(), silent_liar()]);
    for seconds in [0, 600] {
        listen(&mut line, &world, &mut trader, seconds);
        assert_eq!(token_total(&mut trader, &world), TOKENS.into());
    }
    assert_eq!((trader.wallet.signs_from(), trader.wallet.info().rescanning_from), (None, None));
}

/// It says that it is stuck, and takes that back for an instant before it would lapse.
#[test]
fn a_silent_provider_that_is_always_about_to_lapse_holds_no_search() {
    for blocks in [100, 1_100] {
        let (world, mut trader) = missed(false, blocks);
        let mut line = beside_two_honest(failing());
        for _ in 0..3 {
            line.providers[2].stuck_at = None;
            line.run((&world, &world.shown()), &mut trader.wallet, SECOND / 20, |_| {});
            line.providers[2].stuck_at = Some(world.height() - 1);
            listen(&mut line, &world, &mut trader, 40);
        }
        assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (true, 0));
    }
}

#[test]
fn a_provider_that_keeps_lapsing_and_returning_holds_no_total() {
    let (world, mut trader) = missed(false, 100);
    let mut line = beside_two_honest(failing());
    for turn in 0..6 {
        pass(&mut line, &world, &mut trader, ALL, 8);
        assert!(turn < 1 || is_current(&world, &mut trader));
        pass(&mut line, &world, &mut trader, &[0, 1], 46);
    }
}

#[test]
fn a_root_counts_only_for_the_providers_that_signed_it() {
    let (world, mut trader) = missed(false, 40);
    let mut line = Line::to([slow(), Provider::hiding(), Provider::hiding()]);
    pass(&mut line, &world, &mut trader, ALL, 18);
    assert_eq!(trader.wallet.awaited_providers(), [[1; 32]]);
    pass(&mut line, &world, &mut trader, ALL, 120);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn liars_that_come_to_sign_the_true_root_have_not_vouched_for_a_provider_that_returns() {
    for restarts in [false, true] {
        let (world, mut trader) = missed(false, 300);
        let mut line = Line::to([Provider::hiding(), Provider::hiding(), failing()]);
        for _ in 0..50 {
            (0..2).for_each(|at| line.providers[at].heard_at = Some(line.now));
            line.run((&world, &world.shown()), &mut trader.wallet, SECOND, |_| {});
        }
        assert!(has_passed_a_lie(&world, &mut trader));
        if restarts {
            trader.save();
            trader.restart(&world);
        }
        let mut line = Line::to([(); 3].map(|()| Provider::honest()));
        pass(&mut line, &world, &mut trader, ALL, 2);
        assert!(is_current(&world, &mut trader));
    }
}

/// Its blocks' tables are true, and its merged table of the first 30 is that of an empty index.
fn false_above_true_children(world: &World) -> Provider {
    let (mut empty, mut index) = (Index::default(), world.index.clone());
    for block in (1..=world.height()).map(|height| world.shown_at(height).at) {
        let table = BlockTable::new(block.chain.id(), Vec::new()).unwrap();
        empty.insert(Piece::of_table(&table, block.indexed.parent()));
    }
    empty.settle(1, world.base.tip().id()).unwrap();
    empty.pieces().filter(|it| !it.id().range.is_block()).for_each(|it| index.insert(it.clone()));
    let root = index.root(1, world.base.tip().id());
    let liar = Provider::new(move |world, query| match query {
        Query::Objects(wanted) => wanted.answer(|name| index.object(name).unwrap()),
        Query::Opening(request) => index.opening(request).unwrap().map(Answer::Opening),
        _ => world.answer(query),
    });
    liar.signing(move |_| root)
}

#[test]
fn a_stuck_providers_blocks_do_not_vouch_for_the_merged_table_that_liars_put_above_them() {
    let (mut world, mut trader, _) = crate::trader::market();
    world.mine(30);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(10);
    let honest = Provider { delay: 5 * SECOND, ..Provider::frozen(&world, world.height()) };
    world.mine(30);
    trader.skip(&world);
    let mut line = Line::to([false_above_true_children(&world), honest]);
    pass(&mut line, &world, &mut trader, &[0, 1], 60);
    assert!(line.count(is_opening) > 0 && trader.items().len() == 3);
}

#[test]
fn a_root_of_a_replaced_chain_hides_nothing() {
    for depth in [1, 12, 50] {
        let (mut world, mut trader, _) = crate::trader::market();
        world.mine(100);
        let stale = || Provider { stuck_at: None, ..Provider::frozen(&world, world.height()) };
        let mut line = Line::to([stale(), stale(), stale()]);
        let paid = world.pay(&trader.wallet.receive(true).coin_script, 7_000, 0);
        world.reorganise(depth, vec![world.transaction(paid.txid).unwrap().clone()]);
        trader.skip(&world);
        pass(&mut line, &world, &mut trader, ALL, 100);
        assert_eq!(trader.balance(&world).coin.block.height, world.height() - depth - 1);
    }
}

#[test]
fn a_liar_whose_root_begins_oddly_holds_no_restore_by_tables_that_nobody_else_has() {
    assert!(outlasts_an_odd_root(false));
}

#[test]
fn a_liar_that_claims_to_be_pruned_holds_no_restore_by_tables_that_nobody_else_has() {
    assert!(outlasts_an_odd_root(true));
}

/// The liar's root is true and opens to relays and monitors, and it answers no wallet.
fn outlasts_an_odd_root(is_pruned: bool) -> bool {
    let (mut world, mut trader, _) = crate::trader::market();
    world.mine(2_000);
    trader.sync(&mut world);
    world.mine(6_000);
    trader.skip(&world);
    let liar = Provider { is_pruned, is_callable: false, ..Provider::indexing(1_921) };
    let mut line = beside_two_honest(liar);
    pass(&mut line, &world, &mut trader, ALL, BOUND_SECONDS);
    is_current(&world, &mut trader)
}

#[test]
fn a_table_that_was_searched_only_for_its_later_blocks_says_nothing_of_the_earlier() {
    let (mut world, mut trader, _) = crate::trader::market();
    world.mine(30);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(5);
    for liar in [Provider::hiding, Provider::honest] {
        trader.skip(&world);
        let mut line = Line::to([liar(), liar(), failing()]);
        line.is_metered = true;
        line.run((&world, &world.shown()), &mut trader.wallet, 50 * SECOND, |_| {});
        assert!(has_passed_a_lie(&world, &mut trader));
        world.mine(60);
    }
    trader.skip(&world);
    let mut line = Line::to([(); 3].map(|()| Provider::honest()));
    pass(&mut line, &world, &mut trader, ALL, 2);
    assert!(is_current(&world, &mut trader));
}

/// A root whose tables are all true, with the objects in which it differs. The node of its
/// oldest era names a first child that does not exist.
fn with_a_false_link(world: &World) -> (Root, BTreeMap<Name, Vec<u8>>) {
    let root = world.root(1).unwrap();
    let object = |name| world.index.object(&name).unwrap().unwrap().to_vec();
    let mut peaks = object(Name::Peaks(root));
    let links = root.decode(&peaks).unwrap();
    let place = links.iter().position(|link| link.range.level() == 3).unwrap();
    let (era, mut node) = (links[place], object(Name::Node(links[place])));
    // The trie's digest and the child's last block come before the child's hash.
    node[16 + 32] ^= 1;
    let first = era.range.first().to_le_bytes();
    let hash = blake3::hash(&[&[1, 3][..], &first, era.last.as_byte_array(), &node].concat());
    peaks[64 * place + 32..][..32].copy_from_slice(hash.as_bytes());
    let heights = [root.first, root.block.height].map(u32::to_le_bytes).concat();
    let root = Root { hash: blake3::hash(&[&[0][..], &heights, &peaks].concat()).into(), ..root };
    let era = Link { hash: hash.into(), ..era };
    (root, [(Name::Peaks(root), peaks), (Name::Node(era), node)].into())
}

#[test]
fn a_liar_with_true_tables_under_a_false_node_holds_no_restore() {
    let (world, lost) = missed(false, 8_000);
    let (root, own) = with_a_false_link(&world);
    let object = move |world: &World, name: &Name| {
        own.get(name).map(|it| it.clone().into()).or_else(|| world.index.object(name).unwrap())
    };
    let verdict = compare(root, world.root(1).unwrap(), &|name: &Name| object(&world, name));
    let liar = Provider::new(move |world, query| match query {
        Query::Objects(wanted) => wanted.answer(|name| object(world, name)),
        _ => None,
    });
    let liar = Provider { delay: 5 * SECOND, ..liar.signing(move |_| Some(root)) };
    let mut line = Line::to([Provider::honest(), Provider::honest(), liar]);
    line.has_monitors = verdict != Comparison::Agreed;
    let mut trader = lost.restored_unsynced(&world, 0);
    pass(&mut line, &world, &mut trader, ALL, 600);
    assert!(is_current(&world, &mut trader), "{verdict:?}");
}

/// Whether the search has reached the tip without something, which has left the total behind.
fn has_passed_a_lie(world: &World, trader: &mut Trader) -> bool {
    let has_ended = trader.balance(world).coin.found_at == Some(world.shown().block());
    has_ended && !super::has_found_all(world, trader) && !is_current(world, trader)
}
