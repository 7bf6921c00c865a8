//! A provider that sends more than any honest one could holds nothing up, and fills no line.

use kestrel_index::Fingerprint;
use kestrel_wallet::query::{Answer, Query};

use super::{ALL, giving_no_blocks, is_current, missed, pass};
use crate::providers::{Line, Provider};

#[test]
fn a_provider_that_repeats_proofs_or_pages_is_asked_once() {
    for (blocks, copies) in [(1, 1), (1, 3_000), (20, 1), (20, 3_000)] {
        let (mut world, mut trader) = missed(false, blocks);
        let liar = Provider::altering(move |answer| {
            if let Answer::Proofs { proofs, next, .. } = answer {
                proofs.transactions = vec![proofs.transactions[0].clone(); copies];
                *next = Some(0);
            }
        });
        let mut line = Line::to([liar, Provider::mute()]);
        pass(&mut line, &world, &mut trader, &[0, 1], 1);
        line.providers[1] = Provider::honest();
        for _ in 0..3 {
            pass(&mut line, &world, &mut trader, &[0, 1], 10);
            assert!(is_current(&world, &mut trader));
            world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
            world.mine(1);
            trader.skip(&world);
        }
        let asked = line.providers[0].asked.iter().filter(|it| matches!(it, Query::Proofs { .. }));
        assert_eq!(asked.count(), 1);
    }
}

/// It pads each block's table with as many strangers' entries as a block can hold, and others with each `salt`.
fn padding(salt: u8) -> Provider {
    Provider::lying(move |height, entries| {
        let key = |n: u32| {
            let mut key = [salt; 32];
            key[..8].copy_from_slice(&(u64::from(height) << 32 | u64::from(n)).to_le_bytes());
            key
        };
        entries.extend((0..20_000).map(|n| (Fingerprint::script(&key(n)), 1)));
    })
}

/// Each new index is withdrawn before its last table has come, so the same blocks are searched again.
fn never_done(salt: u8) -> Provider {
    let mut liar = padding(salt);
    let mut answer = liar.behaviour;
    liar.behaviour = Box::new(move |world, query| {
        let Answer::Objects(mut objects) = answer(world, query)? else { return None };
        objects.retain(|(name, _)| name.heights() != (4..=4));
        Some(Answer::Objects(objects))
    });
    liar
}

#[test]
fn a_provider_that_pads_its_tables_takes_a_bounded_share_of_the_line() {
    let (world, mut trader) = missed(false, 25);
    let mut line = Line::to([Provider::honest(), Provider::honest(), padding(0)]);
    for salt in 1..40 {
        line.providers[2] = never_done(salt);
        pass(&mut line, &world, &mut trader, ALL, 2);
    }
    assert!((20_000_000..27_000_000).contains(&line.bytes), "{}", line.bytes);
    assert_eq!(trader.wallet.scanned(), world.height());
}

#[test]
fn lying_monitors_get_a_padded_root_no_larger_share() {
    let (world, mut trader) = missed(false, 25);
    let mut line = Line::to([giving_no_blocks(), giving_no_blocks(), padding(0)]).monitored();
    for salt in 1..25 {
        let for_monitors = Some(Provider::honest().into());
        line.providers[2] = Provider { for_monitors, ..never_done(salt) };
        line.false_monitors_root = (line.providers[2].signs)(&world);
        pass(&mut line, &world, &mut trader, ALL, 13);
    }
    assert!(line.bytes < 27_000_000 + 8_000 * line.now.as_secs() as usize, "{}", line.bytes);
}
