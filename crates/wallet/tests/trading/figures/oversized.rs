//! A provider that sends more than any honest one could is asked nothing more, and holds nothing up.

use kestrel_wallet::filter;
use kestrel_wallet::query::{Answer, Query};

use super::{is_current, missed, pass};
use crate::providers::{Line, Provider};

#[test]
fn a_provider_that_repeats_proofs_or_pages_is_asked_once() {
    for (blocks, copies) in [(1, 1), (1, 3_000), (20, 1), (20, 3_000)] {
        let (world, mut trader) = missed(false, blocks);
        let liar = Provider::altering(move |answer| match answer {
            Answer::Listing { listing, .. } => listing.hits.iter_mut().for_each(|it| it.count += 1),
            Answer::Proofs { proofs, next, .. } => {
                proofs.transactions = vec![proofs.transactions[0].clone(); copies];
                *next = Some(0);
            }
            _ => {}
        });
        let mut line = Line::to([Provider::honest(), liar]);
        pass(&mut line, &world, &mut trader, &[0, 1], 10);
        let asked = line.providers[1].asked.iter().filter(|it| matches!(it, Query::Proofs { .. }));
        assert_eq!(asked.count(), 1);
        assert!(is_current(&world, &mut trader));
    }
}

#[test]
fn a_provider_that_pads_its_filters_is_asked_once() {
    let (mut world, mut trader) = missed(false, 1);
    let padded = vec![0; 100_000];
    let liar = Provider::altering(move |answer| match answer {
        Answer::Hashes { hashes, .. } => hashes.fill(filter::hash(&padded)),
        Answer::Filters(filters) => filters.fill(padded.clone()),
        _ => {}
    });
    let mut line = Line::to([Provider::honest(), liar]);
    for _ in 0..5 {
        pass(&mut line, &world, &mut trader, &[0, 1], 2);
        assert!(is_current(&world, &mut trader));
        world.mine(1);
        trader.observe(&world, &world.shown());
    }
    let asked = line.providers[1].asked.iter().filter(|it| matches!(it, Query::Filters(_)));
    assert_eq!(asked.count(), 1);
}
