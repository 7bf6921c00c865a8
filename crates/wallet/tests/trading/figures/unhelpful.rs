//! A provider that signs a true root and answers slowly, or not at all, keeps its say. Anyone may open that root.

use kestrel_index::{Fingerprint, Name};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Archive, Subject};

use super::{
    ALL, SECOND, answering, failing, hanging, is_current, is_opening, listen, long_past, missed,
    pass, slow, withholding,
};
use crate::providers::{Line, Provider};
use crate::reach::{is_coin_right, paid_unseen, token_total};
use crate::trader::{TOKENS, Trader, market};
use crate::world::{Shown, World};

#[test]
fn liars_that_sign_the_true_root_give_away_what_they_would_hide() {
    for (is_spend, blocks) in
        [(false, 1), (true, 1), (false, 40), (true, 40), (false, 100), (true, 100)]
    {
        for (unhelpful, seconds) in [(Provider::honest().unopened(), 1), (hanging(), 4)] {
            let (world, mut trader) = missed(is_spend, blocks);
            let mut line = Line::to([withholding(), withholding(), unhelpful]);
            pass(&mut line, &world, &mut trader, ALL, seconds);
            assert!(is_current(&world, &mut trader), "{is_spend} {blocks}");
            assert!(trader.wallet.csv().is_ok());
            assert_eq!(line.whole_blocks(), 1);
        }
    }
}

#[test]
fn a_restore_gives_its_balance_though_a_provider_answers_nothing() {
    for place in 0..3 {
        let (world, lost) = missed(false, 1_100);
        let mut trader = lost.restored_unsynced(&world, 0);
        let mut line = Line::to([(); 3].map(|()| Provider::honest()));
        line.providers[place] = hanging();
        pass(&mut line, &world, &mut trader, ALL, 6);
        assert!(is_current(&world, &mut trader));
        assert_eq!(line.whole_blocks(), 0);
    }
}

#[test]
fn forgeries_hide_nothing_and_cost_a_slow_honest_provider_a_second_at_most() {
    let forgeries: [fn(&World, &mut Answer); 4] = [
        |_, answer| match answer {
            Answer::Opening(opening) => opening.truncate(opening.len() - 1),
            Answer::Objects(objects) => objects.retain(|it| !matches!(it.0, Name::BlockTable(_))),
            _ => {}
        },
        |world, answer| *answer = Answer::Pruned { first: world.height() },
        |_, answer| match answer {
            Answer::Proofs { proofs, .. } => *proofs = Default::default(),
            Answer::Objects(objects) => objects.retain(|it| !matches!(it.0, Name::Block(_))),
            _ => {}
        },
        |_, answer| match answer {
            Answer::Proofs { header, .. } => header.nonce ^= 1,
            Answer::Objects(objects) => objects.retain(|it| !matches!(it.0, Name::Block(_))),
            _ => {}
        },
    ];
    for (case, forge) in forgeries.into_iter().enumerate() {
        let liar = || {
            Provider::new(move |world, query| {
                world.answer(query).map(|mut it| (forge(world, &mut it), it).1)
            })
        };
        let [alone, among_liars] = [&[0][..], ALL].map(|heard| {
            let (world, mut trader) = missed(false, 100);
            let mut line = Line::to([slow(), liar(), liar()]);
            line.providers.truncate(heard.len());
            let is_done = |_: &u32| {
                pass(&mut line, &world, &mut trader, heard, 1);
                is_current(&world, &mut trader)
            };
            (1..200).find(is_done).unwrap()
        });
        assert!((19..=alone + 1).contains(&among_liars), "{case}: {alone} {among_liars}");
    }
}

/// One block pays a key 17 times. The liars prove 15 of those.
fn paid_many_times(world: &mut World, trader: &mut Trader) -> Line {
    let script = trader.wallet.receive(false).coin_script;
    (0..17).for_each(|_| _ = world.pay(&script, 5_000, 0));
    world.mine(40);
    trader.skip(world);
    let short = || {
        Provider::altering(|answer| {
            if let Answer::Proofs { proofs, .. } = answer {
                proofs.transactions.truncate(15);
            }
        })
    };
    Line::to([short(), short(), hanging()])
}

#[test]
fn a_helper_cannot_take_back_a_whole_block_that_came_while_the_ledger_had_gone_back() {
    for tenths in 0..50 {
        let (mut world, mut trader, _) = market();
        let gone_back = Shown { synced: false, ..world.shown() };
        let mut line = paid_many_times(&mut world, &mut trader);
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND * tenths / 10, |_| {});
        line.run((&world, &gone_back), &mut trader.wallet, 5 * SECOND, |_| {});
        pass(&mut line, &world, &mut trader, ALL, 30);
        assert!(is_current(&world, &mut trader) && line.whole_blocks() <= 2, "{tenths}");
    }
}

#[test]
fn a_helper_hides_none_of_the_payments_that_a_hit_counts() {
    let (mut world, mut trader, _) = market();
    let mut line = paid_many_times(&mut world, &mut trader);
    pass(&mut line, &world, &mut trader, ALL, 4);
    assert!(is_current(&world, &mut trader) && line.whole_blocks() == 1);
}

#[test]
fn providers_with_one_root_cost_one_search_and_only_one_of_them_is_asked() {
    let [one, many] = [1, 14].map(|count| {
        let (world, mut trader) = missed(false, 600);
        let mut line = Line::to((0..count).map(|_| Provider::honest()));
        listen(&mut line, &world, &mut trader, 2);
        assert_eq!(is_coin_right(&mut trader, &world), Some(true));
        (line.bytes, line.providers.iter().filter(|it| !it.asked.is_empty()).count())
    });
    assert_eq!((one, one.1), (many, 1));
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
        pass(&mut line, &world, &mut trader, ALL, 55);
        assert!(!is_current(&world, &mut trader));
        line.has_monitors = true;
        pass(&mut line, &world, &mut trader, ALL, 345);
        assert_eq!(line.whole_blocks(), 0, "{joins} {restarts}");
        assert_eq!(token_total(&mut trader, &world), i128::from(TOKENS));
        line.providers[2] = Provider::honest();
        pass(&mut line, &world, &mut trader, ALL, 1);
        assert!(is_current(&world, &mut trader), "{joins} {restarts}");
        assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
        assert_eq!((line.count(|_| true), line.relayed.len()), (0, 1), "it needs only the peaks");
    }
}

#[test]
fn a_provider_that_returns_after_naps_nights_forks_and_restarts_costs_no_search() {
    let roster = |third| Line::to([Provider::honest(), Provider::honest(), third]).monitored();
    let (mut world, mut trader) = long_past(&mut roster(failing()));
    for (turn, blocks) in [1, 3, 40, 7, 300, 1, 1, 29, 700, 12, 2].into_iter().enumerate() {
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
        world.mine(blocks);
        trader.skip(&world);
        let mut line = roster(failing());
        line.is_metered = true;
        pass(&mut line, &world, &mut trader, &[0, 1], 46);
        world.reorganise(turn as u32 % 3 * u32::from(blocks > 2), Vec::new());
        pass(&mut line, &world, &mut trader, &[0, 1], 1);
        trader.wallet.keep_place();
        trader.save();
        trader.restart(&world);
    }
    let mut line = roster(Provider::honest());
    pass(&mut line, &world, &mut trader, ALL, 1);
    assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
    assert_eq!((line.count(|_| true), line.relayed.len()), (0, 1));
}

#[test]
fn helpers_that_are_too_busy_to_open_their_own_commitment_are_waited_for() {
    let (world, mut trader) = missed(false, 6_000);
    let busy = || answering(|it| !is_opening(it));
    let mut line = Line::to([busy(), busy(), hanging()]);
    pass(&mut line, &world, &mut trader, ALL, 300);
    assert_eq!((line.whole_blocks(), is_coin_right(&mut trader, &world)), (0, None));
    line.providers[1] = Provider::honest();
    pass(&mut line, &world, &mut trader, ALL, 70);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn relays_open_the_last_two_eras_of_a_provider_that_no_call_reaches() {
    for (is_spend, blocks) in [(false, 100), (true, 100), (false, 3_000)] {
        let (world, mut trader) = missed(is_spend, blocks);
        let uncallable = Provider { is_callable: false, ..Provider::honest() };
        let mut line = Line::to([Provider::hiding(), Provider::hiding(), uncallable]);
        pass(&mut line, &world, &mut trader, ALL, 60);
        assert!(is_current(&world, &mut trader), "{blocks}");
        assert_eq!(line.whole_blocks(), 1);
    }
}

#[test]
fn a_provider_that_answers_no_call_keeps_its_say() {
    for (blocks, first) in [(100, 1), (1_100, 1), (1_100, 3)] {
        let (world, mut trader) = missed(false, blocks);
        let honest = Provider::pruned(first).unopened();
        let mut line = Line::to([honest, Provider::hiding(), Provider::hiding()]);
        pass(&mut line, &world, &mut trader, ALL, 600);
        assert!(!is_current(&world, &mut trader));
    }
}

#[test]
fn monitors_that_can_reach_a_provider_leave_it_its_say_in_a_wallet_that_cannot() {
    for first in [1, 3] {
        // The liars' table of this payment's blocks differs, and is too old for relays to have what lies below it.
        let (mut world, mut trader) = missed(false, 300);
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
        world.mine(5_700);
        trader.skip(&world);
        let honest = Provider { is_callable: false, ..Provider::pruned(first) };
        let mut line = Line::to([honest, Provider::hiding(), Provider::hiding()]).monitored();
        pass(&mut line, &world, &mut trader, ALL, 600);
        assert_eq!(trader.wallet.awaited_providers(), [[1; 32]]);
    }
}

#[test]
fn coin_stays_unknown_while_the_honest_provider_fails_and_liars_give_no_block() {
    for (blocks, honest) in [(10, failing()), (1_100, failing()), (1_100, hanging())] {
        let (mut world, lost) = paid_unseen();
        world.mine(blocks);
        let mut trader = lost.restored_unsynced(&world, 0);
        let mut line = Line::to([Provider::hiding(), Provider::hiding(), honest]);
        listen(&mut line, &world, &mut trader, 600);
        assert_eq!(is_coin_right(&mut trader, &world), None);
        line.providers[2] = Provider::honest();
        listen(&mut line, &world, &mut trader, 90);
        assert_eq!(is_coin_right(&mut trader, &world), Some(true));
    }
}

#[test]
fn an_overdue_provider_keeps_its_say_through_a_restart_that_costs_it_its_root() {
    let (mut world, mut trader) = missed(false, 1_100);
    let mut line = Line::to([hanging(), Provider::hiding(), Provider::hiding()]);
    pass(&mut line, &world, &mut trader, ALL, 300);
    world.mine(20);
    trader.skip(&world);
    line.providers[0] = failing();
    pass(&mut line, &world, &mut trader, ALL, 300);
    assert!(!is_current(&world, &mut trader));
}

/// Whether the first base-coin total is right in a restore, whose calls to the first providers fail for 90 s, which
/// begin after `seconds`. From then on two quick liars and the slow honest provider answer each call in time.
fn total_after_failures(
    seconds: u32,
    failing_at_first: usize,
    then: fn(&mut Line),
) -> Option<bool> {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let providers = || [slow(), Provider::hiding(), Provider::hiding()];
    let mut line = Line::to(providers());
    listen(&mut line, &world, &mut trader, seconds);
    line.providers[..failing_at_first].iter_mut().for_each(|it| it.behaviour = failing().behaviour);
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
    assert_eq!(total_after_failures(0, 3, |_| {}), Some(true));
}

#[test]
fn a_minute_in_which_every_call_fails_costs_no_say_though_liars_have_finished() {
    assert_eq!(total_after_failures(2, 3, |_| {}), Some(true));
}

#[test]
fn calls_that_failed_before_a_sleep_cost_no_provider_its_say_on_tokens() {
    assert_eq!(total_after_failures(0, 1, |line| line.online_since = line.now), Some(true));
}

#[test]
fn a_sleep_uses_up_none_of_a_providers_time() {
    for stuck_at in [None, Some(50)] {
        let (world, mut trader) = missed(false, 100);
        let honest = Provider { stuck_at, ..Provider::frozen(&world, 50).unopened() };
        let mut line = Line::to([Provider::hiding(), Provider::hiding(), honest]);
        listen(&mut line, &world, &mut trader, 3);
        line.now += 3_600 * SECOND;
        line.online_since = line.now;
        pass(&mut line, &world, &mut trader, ALL, if stuck_at.is_some() { 40 } else { 100 });
        assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (false, 0));
    }
}

#[test]
fn liars_hide_nothing_from_a_wallet_whose_keys_have_more_hits_than_an_opening_holds() {
    for is_spend in [false, true] {
        let (world, mut trader) = missed(is_spend, 70);
        // Strangers have ground so many scripts with its keys' first bits that one opening can't hold them.
        let own = trader.wallet.watched_scripts();
        let spends = trader.wallet.watched_spends(true);
        let busy = Vec::from_iter(own[..2].iter().copied().chain(spends.iter().map(|it| it.1)));
        let crowded = || {
            let busy = busy.clone();
            Provider::lying(move |_, entries| {
                let near = |own: &Fingerprint| {
                    let own = u64::from(*own);
                    (1..4_000).map(move |step| (Fingerprint::try_from(own ^ step).unwrap(), 1))
                };
                entries.extend(busy.iter().flat_map(near));
            })
        };
        let mut line = Line::to([crowded(), crowded(), crowded().unopened()]);
        pass(&mut line, &world, &mut trader, ALL, 8);
        assert!(is_current(&world, &mut trader) && line.whole_blocks() == 0, "{is_spend}");
        assert!(line.count(is_opening) > 1);
    }
}

#[test]
fn liars_hide_nothing_in_an_absence_of_any_length() {
    for blocks in
        [16, 17, 28, 31, 32, 33, 36, 62, 130, 235, 265, 266, 520, 1_975, 1_976, 3_840, 4_700]
    {
        for spend in [false, true] {
            let (world, mut trader) = missed(spend, blocks);
            let mut line = Line::to([Provider::hiding(), withholding(), hanging()]);
            pass(&mut line, &world, &mut trader, ALL, 8);
            assert!(is_current(&world, &mut trader), "{blocks}");
        }
    }
}

#[test]
fn a_frozen_provider_does_not_keep_the_helper_from_a_silent_one() {
    for frozen_at in [0, 20] {
        let (world, mut trader) = missed(false, 60);
        let mut line = Line::to([(); 5].map(|()| Provider::honest()));
        let frozen = Provider::frozen(&world, world.height() - 60 + frozen_at).unopened();
        line.providers[3] = Provider { is_reported: true, ..frozen };
        line.providers[4] = hanging();
        pass(&mut line, &world, &mut trader, &[0, 1, 2, 3, 4], 4);
        assert_eq!(trader.wallet.progress().cursor(&[5; 32]), world.height());
    }
}

#[test]
fn a_slow_helper_gives_way_to_a_quick_one() {
    for (slow, delay) in [(0, 19_000), (1, 19_000), (0, 2_900), (1, 2_900)] {
        let (mut world, mut trader, _) = market();
        for _ in 0..200 {
            world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
            world.mine(25);
        }
        trader.skip(&world);
        let mut calls = 0u32;
        // The quick one turns one call in 50 away, as its ration makes it do in a crowd.
        let rationed = Provider::new(move |world, query| {
            calls += u32::from(!matches!(query, Query::Objects(_)));
            world.answer(query).filter(|_| calls % 50 != 49 || matches!(query, Query::Objects(_)))
        });
        let mut line = Line::to([rationed]);
        line.providers
            .insert(slow, Provider { delay: SECOND * delay / 1_000, ..Provider::honest() });
        listen(&mut line, &world, &mut trader, 25);
        assert_eq!(is_coin_right(&mut trader, &world), Some(true), "{slow} {delay}");
    }
}
