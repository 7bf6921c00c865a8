use kestrel_scenario::{
    HostEvent::{Damage, Expect, FillDisk, Honest, Kill, Partition, PowerLoss, Start},
    Promise::*,
    *,
};

use crate::stage::{Name, Stage, figures, hash};

const TIP: Name = ('a', 100);
const SWAP: Hash = Hash([7; 32]);

fn confirming(figures: Figures) -> Stage {
    Stage::new().mine(('a', 99), ('b', 100)).replies(0, State::Synced, true, Some(figures))
}

#[test]
fn a_balance_must_be_the_references_at_its_block() {
    confirming(figures(TIP)).passes();
    let mut off_by_one = figures(TIP);
    off_by_one.balances[0].1 += 1;
    confirming(off_by_one.clone()).breaks(Balance, "the reference has");
    assert_eq!(confirming(off_by_one.clone()).report().wrong_balances, 1);
    let last_verified = Stage::new().replies(0, State::Unsynced, false, Some(off_by_one));
    last_verified.breaks(Balance, "the reference has");
}

#[test]
fn a_reply_from_before_time_zero_is_judged_by_its_content_alone() {
    let early = |figures| {
        let reply =
            Reply { sent: 0, state: State::Synced, confirmed: true, figures: Some(figures) };
        Stage::new().see(Seen::EarlyReply { node: 0, reply })
    };
    let mut old = figures(('a', 95));
    early(old.clone().into()).shows(TIP).passes();
    old.balances[0].1 += 1;
    early(old.into()).breaks(Balance, "the reference has");
}

#[test]
fn a_reply_must_not_mix_forks() {
    let other = figures(('b', 100));
    confirming(other.clone()).passes();
    confirming(Figures { balances: other.balances, ..figures(TIP) }).breaks(Balance, "alice");
    confirming(Figures { ledger_hash: other.ledger_hash, ..figures(TIP) }).breaks(Balance, "hash");
}

#[test]
fn a_balance_must_be_tagged_with_a_real_block() {
    confirming(figures(('z', 100))).breaks(Balance, "nobody mined");
    confirming(Figures { height: 101, ..figures(TIP) }).breaks(Balance, "not 100");
    Stage::new().replies(0, State::Synced, true, None).breaks(Balance, "without a block");
}

#[test]
fn with_an_honest_provider_a_node_is_within_two_blocks() {
    let ahead = || Stage::new().liars(2, Lie::Frozen).at(10.0).mine(TIP, ('a', 103));
    ahead().at(29.0).shows(TIP).passes();
    ahead().at(31.0).shows(('a', 101)).passes();
    ahead().at(31.0).shows(TIP).breaks(Freshness, "over 2 blocks");
}

#[test]
fn a_reply_is_as_old_as_its_arrival_and_a_stall_excuses_nothing() {
    let read_late = |sent| {
        let figures = Some(figures(TIP).into());
        let reply = Reply { sent, state: State::Synced, confirmed: true, figures };
        let stage = Stage::new().at(10.0).mine(TIP, ('a', 103)).at(60.0);
        stage.see(Seen::Stalled { host: None, for_ms: 50_000 }).see(Seen::Reply { node: 0, reply })
    };
    read_late(29_000).passes();
    read_late(31_000).breaks(Freshness, "over 2 blocks");
    assert_eq!(read_late(31_000).report().longest_stall_s, Some(50.0));
}

#[test]
fn lag_is_counted_from_the_fork_point() {
    Stage::new().mine(('a', 99), ('b', 101)).at(30.0).shows(TIP).passes();
    Stage::new().mine(('a', 98), ('b', 101)).at(30.0).shows(TIP).breaks(Freshness, "over 2");
    // Either side of a tie is the heaviest chain.
    Stage::new().mine(('a', 90), ('b', 100)).at(30.0).shows(TIP).shows(('b', 100)).passes();
}

#[test]
fn work_decides_the_best_chain_not_height() {
    let heavy = Stage::new().mine_with(('a', 90), ('b', 91), |block| block.work = 50).at(30.0);
    heavy.clone().shows(('b', 91)).passes();
    heavy.shows(TIP).breaks(Freshness, "over 2");
}

#[test]
fn a_restarted_node_gets_no_grace() {
    let missed = Stage::new().at(1.0).node(Kill {}).mine(TIP, ('a', 103)).at(2.0).node(Start {});
    missed.clone().shows(('a', 103)).passes();
    missed.shows(TIP).breaks(Freshness, "over 2");
}

#[test]
fn a_node_that_has_slept_gets_no_grace() {
    let missed = Stage::new().at(1.0).node(HostEvent::Sleep {}).mine(TIP, ('a', 103));
    let woke = missed.at(6.0).node(HostEvent::Wake {});
    woke.clone().shows(('a', 103)).passes();
    woke.shows(TIP).breaks(Freshness, "over 2");
}

#[test]
fn a_restart_or_a_drip_of_old_blocks_makes_no_tip_younger() {
    let frozen = || Stage::new().at(1.0).liars(3, Lie::Frozen).mine(TIP, ('a', 110));
    let restarted = |at| frozen().at(500.0).node(Kill {}).node(Start {}).at(at).shows(TIP);
    restarted(930.0).passes();
    restarted(940.0).breaks(Freshness, "s old");
    let slow = || frozen().node(HostEvent::Clock { offset_s: -5 });
    let slow = |at| slow().at(500.0).node(Kill {}).node(Start {}).at(at).shows(TIP);
    slow(935.0).passes();
    slow(945.0).breaks(Freshness, "s old");
    frozen().at(500.0).shows(('a', 101)).at(940.0).shows(('a', 102)).breaks(Freshness, "s old");
}

#[test]
fn a_modelled_reply_is_judged_for_as_long_as_it_stands() {
    let stuck = |mode| Stage::of(1, mode).at(1.0).mine(TIP, ('a', 103)).at(40.0).shows(('a', 103));
    stuck(Mode::Real).passes();
    stuck(Mode::Model).breaks(Freshness, "over 2");
}

#[test]
fn without_providers_a_node_says_so() {
    let down = Stage::new().at(10.0).providers(3, Kill {});
    let silent = Stage::new().at(10.0).liars(3, Lie::Silent);
    let cut_off = Stage::new().at(10.0).node(Partition { side: 1 });
    for alone in [down, silent, cut_off] {
        alone.clone().at(39.0).shows(TIP).at(900.0).refuses(State::Unsynced).passes();
        alone.clone().at(40.0).shows(TIP).breaks(Freshness, "no provider");
        let swap = Seen::Swap { node: 0, sent: 40_000, txid: Some(SWAP) };
        alone.at(40.0).see(swap).breaks(Freshness, "no provider");
    }
}

#[test]
fn providers_that_hide_contents_must_not_keep_a_node_synced() {
    let hidden = Stage::new().at(1.0).liars(3, Lie::Omit).mine(TIP, ('a', 103)).at(60.0);
    hidden.clone().refuses(State::Unsynced).at(700.0).passes();
    hidden.shows(TIP).breaks(Freshness, "over 2");
}

#[test]
fn frozen_providers_pass_for_a_quiet_chain_for_thirteen_intervals() {
    let frozen = Stage::new().at(1.0).liars(3, Lie::Frozen).mine(TIP, ('a', 110));
    frozen.clone().at(800.0).shows(TIP).passes();
    frozen.at(900.0).shows(TIP).breaks(Freshness, "still synced");
}

#[test]
fn with_an_honest_provider_a_node_gets_back_to_synced() {
    let refusing = || Stage::new().at(1.0).refuses(State::Unsynced);
    refusing().at(300.0).passes();
    refusing().at(302.0).breaks(Freshness, "not synced after");
    refusing().at(302.0).shows(TIP).breaks(Freshness, "not synced after");
    Stage::new().see(Seen::NoReply { node: 0 }).at(302.0).breaks(Freshness, "not synced after");
    refusing().node(FillDisk {}).at(302.0).passes();
    refusing().liars(2, Lie::FalseDissent).at(302.0).passes();
}

#[test]
fn only_a_synced_node_signs() {
    let signs = |state, txid| {
        let swap = Seen::Swap { node: 0, sent: 2_000, txid };
        Stage::new().at(1.0).refuses(state).at(2.1).see(swap).at(3.0)
    };
    signs(State::Unsynced, None).refuses(State::Unsynced).passes();
    signs(State::Unsynced, Some(SWAP)).shows(TIP).passes();
    signs(State::Unsynced, Some(SWAP)).refuses(State::Unsynced).breaks(Freshness, "signed");
    signs(State::Conflict, Some(SWAP)).refuses(State::Conflict).breaks(Conflict, "signed");
}

#[test]
fn a_node_in_conflict_confirms_nothing() {
    let reply = |confirmed| Stage::new().replies(0, State::Conflict, confirmed, Some(figures(TIP)));
    reply(false).passes();
    reply(true).breaks(Conflict, "in state Conflict");
}

#[test]
fn a_ledger_hash_that_no_provider_signed_is_not_confirmed() {
    let wrong =
        |liars| Stage::new().liars(liars, Lie::WrongLedgerHash).at(5.0).mine(TIP, ('a', 101));
    wrong(2).shows(('a', 101)).passes();
    wrong(3).shows(TIP).refuses(State::Conflict).passes();
    wrong(3).shows(('a', 101)).breaks(Conflict, "no provider signed");
}

#[test]
fn an_invalid_block_is_shown_only_where_the_manual_admits_it() {
    let shown = |liars, tip| {
        let stage = Stage::new().liars(liars, Lie::InvalidBlocks).at(5.0);
        stage.mine_with(TIP, tip, |block| block.valid = false).shows(tip)
    };
    shown(1, ('x', 105)).breaks(Conflict, "invalid block");
    shown(1, ('x', 201)).breaks(Conflict, "invalid block");
    shown(1, ('x', 202)).passes();
    shown(2, ('x', 101)).passes();
    assert_eq!(shown(2, ('x', 101)).report().invalid_blocks_shown, 1);
}

fn certifies(stage: Stage, shown: Name, block: Name) -> Stage {
    stage.see(Seen::Certified { node: 0, shown: hash(shown), certified: (hash(block), block.1) })
}

#[test]
fn a_certified_block_is_on_the_shown_chain() {
    let stage = || Stage::new().mine(TIP, ('a', 102)).mine(TIP, ('b', 101));
    certifies(stage(), ('a', 102), ('a', 101)).passes();
    for block in [('a', 102), ('b', 101), ('z', 101)] {
        certifies(stage(), ('a', 101), block).breaks(Conflict, "not on its chain");
    }
}

#[test]
fn a_certified_block_is_one_that_most_of_the_roster_can_have_signed() {
    let invalid = |liars| {
        let stage = Stage::new().liars(liars, Lie::InvalidBlocks).at(5.0);
        certifies(stage.mine_with(TIP, ('x', 102), |it| it.valid = false), ('x', 102), ('x', 102))
    };
    invalid(1).breaks(Conflict, "invalid branch");
    invalid(2).passes();
    let after_losing = |lost, block| {
        let stage = Stage::new().providers(lost, Kill {}).at(5.0).mine(TIP, ('a', 101));
        certifies(stage, ('a', 101), block)
    };
    after_losing(1, ('a', 101)).passes();
    after_losing(2, TIP).passes();
    after_losing(2, ('a', 101)).breaks(Conflict, "have not seen");
}

#[test]
fn neither_a_tie_nor_a_long_lead_excuses_an_invalid_block() {
    let shown = |backers, tip| {
        let last_is_down = Stage::new().step(Action::Host(Host::Provider(2), Kill {}), None);
        let stage = last_is_down.liars(backers, Lie::InvalidBlocks).at(60.0);
        stage.mine_with(TIP, tip, |block| block.valid = false).shows(tip)
    };
    for tip in [('x', 101), ('x', 150)] {
        shown(0, tip).breaks(Conflict, "invalid block");
        shown(1, tip).breaks(Conflict, "invalid block");
        shown(2, tip).passes();
    }
}

#[test]
fn an_invalid_branch_never_beats_a_majority_whose_chain_gains_a_twentieth_of_the_work() {
    let shown = |valid_blocks: u32| {
        let stage = Stage::new().liars(1, Lie::InvalidBlocks).at(5.0);
        let stage = stage.mine_with(TIP, ('x', 150), |block| block.valid = false);
        stage.mine(TIP, ('a', 100 + valid_blocks)).mine(('x', 150), ('x', 202)).shows(('x', 202))
    };
    shown(4).passes();
    shown(5).breaks(Conflict, "invalid block");
}

#[test]
fn providers_count_against_an_invalid_block_as_soon_as_they_are_back_in_reach() {
    let backer = |event| Action::Host(Host::Provider(2), event);
    let backing = Lying { lies: vec![Lie::InvalidBlocks], toward: 1.0, together: true, plot: 0 };
    let start = || Stage::new().step(backer(HostEvent::Lie(backing.clone())), None).at(1.0);
    let (away, back) = (Partition { side: 1 }, HostEvent::Heal {});
    let providers_return =
        |at| start().providers(2, away.clone()).at(at).providers(2, back.clone());
    let node_returns = |at| {
        let apart = start().step(backer(away.clone()), None).node(away.clone());
        apart.at(at).node(back.clone())
    };
    for returns in [&providers_return as &dyn Fn(f64) -> Stage, &node_returns] {
        let shown = |back_at, mined_at| {
            let stage = returns(back_at).at(mined_at);
            stage.mine_with(TIP, ('x', 101), |block| block.valid = false).shows(('x', 101))
        };
        shown(7.9, 8.0).breaks(Conflict, "invalid block");
        shown(8.0, 8.1).breaks(Conflict, "invalid block");
        shown(8.0, 43.1).breaks(Conflict, "invalid block");
    }
}

#[test]
fn a_node_that_moves_with_the_honest_providers_has_missed_none_of_them() {
    let backer = |event| Action::Host(Host::Provider(2), event);
    let backing = Lying { lies: vec![Lie::InvalidBlocks], toward: 1.0, together: true, plot: 0 };
    let away = Partition { side: 1 };
    let start = Stage::new().step(backer(HostEvent::Lie(backing)), None).at(10.0);
    let moved = start.providers(2, away.clone()).node(away.clone()).step(backer(away), None);
    let mined = moved.at(20.0).mine_with(TIP, ('x', 101), |block| block.valid = false);
    mined.shows(('x', 101)).breaks(Conflict, "invalid block");
}

#[test]
fn an_invalid_branchs_lead_is_counted_in_work_and_not_in_height() {
    let heavy = || Stage::new().mine_with(TIP, ('a', 101), |block| block.work = 3);
    let shown = |stage: Stage, parent, tip| {
        let stage = stage.providers(2, Kill {}).at(5.0);
        stage.mine_with(parent, tip, |block| block.valid = false).shows(tip)
    };
    // It has been 3 blocks higher for 100 blocks, but has led by 3 for only 99.
    shown(heavy(), TIP, ('x', 204)).breaks(Conflict, "invalid block");
    shown(heavy(), TIP, ('x', 205)).passes();
    // A taller chain of equal work takes nothing from the lead.
    let tied = || heavy().mine(TIP, ('b', 103));
    shown(tied(), ('a', 101), ('x', 202)).breaks(Conflict, "invalid block");
    shown(tied(), ('a', 101), ('x', 203)).passes();
}

#[test]
fn a_repaired_provider_counts_against_an_invalid_block_at_once() {
    let shown = |lied_until, mined_at| {
        let repaired = Stage::new().liars(3, Lie::Omit).at(lied_until).providers(3, Honest {});
        let stage = repaired.liars(1, Lie::InvalidBlocks).at(mined_at);
        stage.mine_with(TIP, ('x', 101), |block| block.valid = false).shows(('x', 101))
    };
    shown(5.0, 5.1).breaks(Conflict, "invalid block");
    shown(200.0, 200.1).breaks(Conflict, "invalid block");
}

#[test]
fn a_backers_last_word_stands_until_its_retraction_is_due_or_it_has_been_silent_too_long() {
    let shown = |change, mined_at| {
        let stage = Stage::new().liars(2, Lie::InvalidBlocks).at(5.0).providers(2, change);
        let mined = stage.at(mined_at).mine_with(TIP, ('x', 101), |block| block.valid = false);
        mined.shows(('x', 101))
    };
    shown(Honest {}, 24.0).passes();
    shown(Honest {}, 26.0).breaks(Conflict, "invalid block");
    shown(Kill {}, 59.0).passes();
    shown(Kill {}, 61.0).breaks(Conflict, "invalid block");
}

#[test]
fn a_provider_that_crosses_a_partition_may_vouch_only_for_blocks_from_before() {
    let apart = Stage::new().liars(3, Lie::WrongLedgerHash).providers(1, Partition { side: 1 });
    let joined = apart.at(5.0).mine(TIP, ('a', 101)).at(8.0).providers(1, HostEvent::Heal {});
    joined.clone().shows(('a', 101)).passes();
    let later = joined.at(10.0).mine(('a', 101), ('a', 102));
    later.shows(('a', 102)).breaks(Conflict, "no provider signed");
}

#[test]
fn only_a_node_that_muted_itself_gets_time_to_find_its_peers() {
    let stale = |lie, at| {
        let lying = Lying { lies: vec![lie], toward: 1.0, together: false, plot: 0 };
        let behind = Stage::new().node(HostEvent::Lie(lying)).at(1.0).mine(TIP, ('a', 104));
        behind.at(30.0).node(Honest {}).at(at).shows(TIP)
    };
    stale(Lie::Silent, 84.0).passes();
    stale(Lie::Silent, 86.0).breaks(Freshness, "over 2 blocks");
    stale(Lie::Omit, 31.0).breaks(Freshness, "over 2 blocks");
}

#[test]
fn a_provider_that_starts_counts_against_an_invalid_block_once_its_word_is_due() {
    let shown = |mined_at| {
        let started = Stage::new().providers(3, Kill {}).at(1.0).providers(3, Start {});
        let stage = started.liars(1, Lie::InvalidBlocks).at(mined_at);
        stage.mine_with(TIP, ('x', 101), |block| block.valid = false).shows(('x', 101))
    };
    shown(20.0).passes();
    shown(22.0).breaks(Conflict, "invalid block");
}

#[test]
fn only_a_node_that_can_ask_nobody_may_take_a_minoritys_word() {
    const BAD: Name = ('x', 101);
    let mined = |backers| {
        let stage = Stage::new().liars(backers, Lie::InvalidBlocks).at(1.0);
        stage.mine_with(TIP, ('x', 102), |block| block.valid = false).at(2.0)
    };
    let tells =
        |lie, toward| HostEvent::Lie(Lying { lies: vec![lie], toward, together: true, plot: 0 });
    let fails = |stage: Stage| stage.breaks(Conflict, "invalid block");
    let gag = || tells(Lie::Silent, 1.0);

    mined(1).node(gag()).shows(BAD).passes();
    mined(1).node(tells(Lie::Slow { delay_ms: 7_000 }, 1.0)).shows(BAD).passes();
    fails(mined(1).node(tells(Lie::Slow { delay_ms: 6_999 }, 1.0)).shows(BAD));
    fails(mined(1).node(tells(Lie::Withhold, 1.0)).shows(BAD));
    fails(mined(1).node(tells(Lie::Silent, 0.5)).shows(BAD));
    fails(mined(0).node(gag()).shows(BAD));
    fails(mined(1).providers(1, Honest {}).at(23.0).node(gag()).shows(BAD));

    let freed = || mined(1).node(gag()).at(10.0).node(Honest {});
    freed().at(11.5).shows(BAD).at(65.0).shows(BAD).passes();
    fails(freed().at(11.6).shows(BAD));
    fails(freed().shows(BAD).at(12.0).shows(('x', 102)));
    fails(freed().shows(BAD).at(65.1).shows(BAD));
}

#[test]
fn a_node_that_changes_sides_brings_only_the_true_ledger_hashes_that_it_could_have_heard() {
    let shown = |liars, left_side, mined_at| {
        let go = |side| Action::Host(Host::Node(1), Partition { side });
        let apart = Stage::of(2, Mode::Real).step(go(left_side), None);
        let apart = apart.step(Action::Host(Host::Provider(2), Partition { side: 1 }), None);
        let mine = |stage: Stage| stage.at(mined_at).mine(TIP, ('a', 101));
        let cross = |stage: Stage| stage.at(10.0).step(go(0), None);
        let stage = apart.liars(liars, Lie::WrongLedgerHash);
        if mined_at < 10.0 { cross(mine(stage)) } else { mine(cross(stage)) }.shows(('a', 101))
    };
    shown(2, 1, 5.0).passes();
    shown(2, 1, 11.1).breaks(Conflict, "no provider signed");
    shown(3, 1, 5.0).breaks(Conflict, "no provider signed");
    shown(2, 2, 5.0).breaks(Conflict, "no provider signed");
}

#[test]
fn a_running_provider_that_changes_sides_brings_the_word_of_the_backers_that_it_left() {
    let cross =
        |stage: Stage, p| stage.step(Action::Host(Host::Provider(p), Partition { side: 1 }), None);
    let apart = || Stage::new().node(Partition { side: 1 }).liars(2, Lie::InvalidBlocks).at(1.0);
    let shown = |stage: Stage, at| {
        stage.at(at).mine_with(TIP, ('x', 101), |block| block.valid = false).shows(('x', 101))
    };
    shown(cross(apart(), 2), 1.9).passes();
    shown(cross(apart(), 2), 2.1).breaks(Conflict, "invalid block");
    let tied = Stage::new().node(Partition { side: 1 }).liars(1, Lie::InvalidBlocks).at(1.0);
    shown(cross(tied, 2), 1.5).breaks(Conflict, "invalid block");
    let off = apart().step(Action::Host(Host::Provider(2), Kill {}), None);
    shown(cross(off, 2), 1.5).breaks(Conflict, "invalid block");
}

#[test]
fn a_node_that_changes_sides_brings_the_word_of_the_backers_that_it_left() {
    let shown = |left_side, honest_here: u32, mined_at| {
        let go = |side| Action::Host(Host::Node(1), Partition { side });
        let join = |stage: Stage, p| {
            stage.step(Action::Host(Host::Provider(p), Partition { side: 1 }), None)
        };
        let apart = (1..=honest_here).fold(Stage::of(2, Mode::Real), join);
        let apart = apart.node(Partition { side: 1 }).step(go(left_side), None);
        let crossed = apart.at(1.0).liars(1, Lie::InvalidBlocks).at(2.0).step(go(1), None);
        let mined = crossed.at(mined_at).mine_with(TIP, ('x', 101), |block| block.valid = false);
        mined.shows(('x', 101))
    };
    shown(0, 0, 2.9).passes();
    shown(0, 0, 3.1).breaks(Conflict, "invalid block");
    shown(2, 0, 2.5).breaks(Conflict, "invalid block");
    shown(0, 2, 2.5).breaks(Conflict, "invalid block");
}

#[test]
fn a_node_brings_the_word_of_a_backer_that_has_turned_honest_only_while_it_stands() {
    let shown = |crossed_at, mined_at| {
        let apart = Stage::of(2, Mode::Real).node(Partition { side: 1 });
        let retracted = apart.liars(1, Lie::InvalidBlocks).at(5.0).providers(1, Honest {});
        let go = Action::Host(Host::Node(1), Partition { side: 1 });
        let crossed = retracted.at(crossed_at).step(go, None).at(mined_at);
        crossed.mine_with(TIP, ('x', 101), |block| block.valid = false).shows(('x', 101))
    };
    shown(6.0, 6.9).passes();
    shown(6.0, 7.1).breaks(Conflict, "invalid block");
    shown(24.5, 24.9).passes();
    shown(24.5, 25.1).breaks(Conflict, "invalid block");
    shown(25.1, 25.2).breaks(Conflict, "invalid block");
}

#[test]
fn a_node_that_changes_sides_brings_only_what_it_could_have_heard() {
    let synced = |left_side, at| {
        let go = |side| Action::Host(Host::Node(1), Partition { side });
        let apart = Stage::of(2, Mode::Real).node(Partition { side: 1 }).step(go(left_side), None);
        apart.at(40.0).step(go(1), None).at(at).shows(TIP)
    };
    synced(0, 68.0).passes();
    synced(0, 70.0).breaks(Freshness, "no provider");
    synced(2, 56.0).breaks(Freshness, "no provider");
}

#[test]
fn a_leaf_or_a_stopped_node_brings_no_statement_across() {
    let other = |event| Action::Host(Host::Node(1), event);
    let apart = || Stage::of(2, Mode::Real).node(Partition { side: 1 });
    let unsigned = apart().liars(1, Lie::WrongLedgerHash).providers(1, Partition { side: 1 });
    let backed = apart().liars(1, Lie::InvalidBlocks);
    let cases = [
        (unsigned.at(5.0).mine(TIP, ('a', 101)), ('a', 101), Conflict, "no provider signed"),
        (
            backed.at(5.0).mine_with(TIP, ('x', 101), |block| block.valid = false),
            ('x', 101),
            Conflict,
            "invalid block",
        ),
        (apart().at(60.0), TIP, Freshness, "no provider"),
    ];
    for (stage, shown, promise, reason) in cases {
        let crosses = |stage: Stage| stage.step(other(Partition { side: 1 }), None).shows(shown);
        crosses(stage.clone()).passes();
        crosses(stage.clone().step(other(HostEvent::Pause {}), None)).passes();
        crosses(stage.clone().step(other(Kill {}), None)).breaks(promise, reason);
        let mut leaves = stage;
        leaves.timeline.nodes[1].reachable = false;
        crosses(leaves).breaks(promise, reason);
    }
}

#[test]
fn a_stopped_provider_brings_no_statement_across() {
    let apart = Stage::new().liars(3, Lie::WrongLedgerHash).providers(1, Partition { side: 1 });
    let off = apart.at(5.0).mine(TIP, ('a', 101)).providers(1, Kill {}).at(8.0);
    off.providers(1, HostEvent::Heal {}).shows(('a', 101)).breaks(Conflict, "no provider signed");
}

#[test]
fn a_node_forgets_the_backers_that_it_left_when_it_stops() {
    let mut stage = Stage::new().liars(2, Lie::InvalidBlocks).at(1.0);
    stage.timeline.nodes[0].reachable = false;
    let mined = stage.mine_with(TIP, ('x', 101), |block| block.valid = false);
    let left = mined.at(2.0).node(Partition { side: 1 });
    left.clone().shows(('x', 101)).passes();
    left.node(Kill {}).node(Start {}).shows(('x', 101)).breaks(Conflict, "invalid block");
}

fn with_snapshots(names: &[Name], stage: Stage) -> Stage {
    let complete = |stage: Stage, &name| stage.see(Seen::Snapshot { node: 0, block: hash(name) });
    names.iter().fold(stage, complete).at(1.0).node(PowerLoss {})
}

fn resumes(stage: Stage, name: Name, ledger: Name) -> Stage {
    let resumed = Seen::Resumed { node: 0, block: hash(name), ledger_hash: Some(hash(ledger).0) };
    stage.node(Start {}).see(resumed)
}

#[test]
fn a_node_resumes_from_its_newest_complete_snapshot() {
    let crashed = || with_snapshots(&[('a', 10), ('a', 90)], Stage::new());
    resumes(crashed(), ('a', 90), ('a', 90)).passes();
    resumes(crashed(), ('a', 97), ('a', 97)).passes();
    resumes(crashed(), ('a', 10), ('a', 10)).breaks(Recovery, "snapshot at 90");
    let damaged =
        crashed().node(Damage { how: kestrel_scenario::Damage::Delete, files: Files::All });
    resumes(damaged, ('a', 1), ('a', 1)).passes();
}

#[test]
fn a_snapshot_on_the_winning_fork_shows_that_a_node_has_left_the_other() {
    let snapshot = |name| Seen::Snapshot { node: 0, block: hash(name) };
    let lost = Stage::new().see(snapshot(('a', 90))).mine(('a', 80), ('b', 101));
    let won_again = |stage: Stage| stage.node(Kill {}).mine(('a', 100), ('a', 102));
    resumes(won_again(lost.clone().see(snapshot(('b', 85)))), ('b', 85), ('b', 85)).passes();
    resumes(won_again(lost), ('b', 85), ('b', 85)).breaks(Recovery, "snapshot at 90");
    let lighter = Stage::new().see(snapshot(('a', 90))).mine(('a', 80), ('b', 90));
    resumes(lighter.see(snapshot(('b', 85))).node(Kill {}), ('a', 10), ('a', 10))
        .breaks(Recovery, "snapshot at 90");
}

#[test]
fn a_partial_snapshot_is_never_used() {
    resumes(with_snapshots(&[], Stage::new()), ('a', 90), ('a', 89))
        .breaks(Recovery, "ledger hash");
}

#[test]
fn a_snapshot_on_a_dead_fork_is_not_required() {
    let orphaned =
        || with_snapshots(&[('a', 10), ('a', 90)], Stage::new()).mine(('a', 80), ('b', 101));
    resumes(orphaned(), ('a', 10), ('a', 10)).passes();
    resumes(orphaned(), ('a', 90), ('a', 90)).passes();
    resumes(orphaned(), ('a', 1), ('a', 1)).breaks(Recovery, "snapshot at 10");
}

fn swapped(tip: Name) -> Stage {
    let signed = Stage::new().see(Seen::Swap { node: 0, sent: 0, txid: Some(SWAP) });
    signed.mine_with(TIP, tip, |block| block.swaps.push(SWAP))
}

/// `entry` is the swap's line in the history, if there is one, with its height, if it has one.
fn lists(stage: Stage, name: Name, entry: Option<Option<u32>>) -> Stage {
    let swaps = entry.map(|height| SwapEntry { txid: SWAP, height }).into_iter().collect();
    stage.see(Seen::History { node: 0, block: hash(name), swaps })
}

#[test]
fn a_swap_six_blocks_deep_is_in_the_history() {
    lists(swapped(('a', 106)), ('a', 106), None).passes();
    lists(swapped(('a', 107)), ('a', 107), Some(Some(101))).passes();
    for wrong in [None, Some(None), Some(Some(102))] {
        lists(swapped(('a', 107)), ('a', 107), wrong).breaks(History, "6 deep");
    }
}

#[test]
fn a_final_swap_leaves_the_history_only_in_a_deeper_reorganisation() {
    let was_final = || lists(swapped(('a', 107)), ('a', 107), Some(Some(101)));
    lists(was_final(), ('a', 50), Some(None)).passes();
    lists(was_final(), ('a', 50), None).breaks(History, "has lost");
    let shallow = was_final().mine(('a', 101), ('b', 108));
    lists(shallow, ('b', 108), None).breaks(History, "7 deep");
    let deep = || was_final().mine(TIP, ('b', 108));
    lists(deep(), ('b', 108), None).passes();
    lists(deep(), ('b', 108), Some(Some(101))).breaks(History, "chain without it");
}

#[test]
fn a_scenarios_own_demands_fail_the_run() {
    let expecting = || Stage::new().node(Expect { state: State::Unsynced });
    expecting().refuses(State::Unsynced).passes();
    expecting().shows(TIP).breaks(Scenario, "expects Unsynced");
    expecting().breaks(Scenario, "gave no reply");
    let died = Seen::Died { host: Host::Node(0), cause: "panic".to_owned() };
    Stage::new().see(died).breaks(Scenario, "died: panic");
}

#[test]
fn a_record_that_shows_nothing_fails() {
    let mut empty = Stage::new();
    empty.record.clear();
    empty.breaks(Scenario, "no balance was checked");
    let two = Stage::of(2, Mode::Real);
    assert!(!Report::new(&two.timeline, &two.summary(0..1)).passed());
}

#[test]
fn a_provider_is_blamed_only_after_a_lie_that_leaves_proof() {
    let blamed = |provider| Seen::Blamed { by: Host::Node(0), provider, evidence: String::new() };
    let start = || Stage::new().shows(TIP);
    start().liars(1, Lie::CoverUp).providers(1, Honest {}).see(blamed(0)).passes();
    for stage in [
        start().liars(1, Lie::CoverUp).see(blamed(1)),
        start().liars(1, Lie::Slow { delay_ms: 9_000 }).see(blamed(0)),
        start().see(blamed(0)).at(5.0).liars(1, Lie::CoverUp),
    ] {
        stage.breaks(Scenario, "no such lie");
    }
}

#[test]
fn a_carried_word_does_not_count_where_its_signer_has_long_been_honest() {
    let provider = |index, event| Action::Host(Host::Provider(index), event);
    let relay = |side| Action::Host(Host::Node(1), Partition { side });
    let steps =
        [provider(1, Kill {}), provider(2, Kill {}), relay(1), provider(0, Partition { side: 1 })];
    let apart = steps.into_iter().fold(Stage::of(2, Mode::Real), |stage, it| stage.step(it, None));
    let back = apart
        .at(1.0)
        .liars(1, Lie::InvalidBlocks)
        .at(2.0)
        .step(provider(0, Partition { side: 0 }), None);
    let honest = back.at(3.0).step(provider(0, Honest {}), None);
    let mined = honest.at(35.0).mine_with(TIP, ('x', 101), |block| block.valid = false);
    mined
        .at(40.0)
        .step(relay(0), None)
        .at(41.0)
        .shows(('x', 101))
        .breaks(Conflict, "invalid block");
}
