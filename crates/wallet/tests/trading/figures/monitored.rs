//! What goes wrong although the monitors tell the truth.

use kestrel_wallet::Archive;
use kestrel_wallet::query::Query;

use super::{ALL, failing, is_current, listen, missed, pass, silent_liar};
use crate::providers::{Line, Provider};
use crate::reach::is_coin_right;

#[test]
#[should_panic(expected = "open bug rebuilding-provider-lets-liars-hide")]
fn one_liar_hides_nothing_while_the_honest_providers_build_their_indexes() {
    let (world, mut trader) = missed(false, 100);
    let builder = || Provider::indexing(world.height() - 20);
    let mut line = Line::to([Provider::hiding(), builder(), builder()]).monitored();
    listen(&mut line, &world, &mut trader, 120);
    let is_right = is_coin_right(&mut trader, &world);
    assert_ne!(is_right, Some(false), "open bug rebuilding-provider-lets-liars-hide");
}

/// Whether an absence of 100 blocks has its total within an hour.
fn outlasts(liar: Provider, for_monitors: Provider) -> bool {
    let (world, mut trader) = missed(false, 100);
    let liar = Provider { for_monitors: Some(for_monitors.into()), ..liar };
    let mut line = Line::to([Provider::honest(), Provider::honest(), liar]).monitored();
    // Every true object is to be had, as the peaks that monitors hand over are.
    line.swarm = Some(Provider::new(|world, query| match query {
        Query::Objects(_) => world.answer(query),
        _ => None,
    }));
    pass(&mut line, &world, &mut trader, ALL, 3_600);
    is_current(&world, &mut trader)
}

#[test]
fn a_liar_that_gives_monitors_the_true_root_holds_no_total() {
    assert!(outlasts(silent_liar(), Provider::honest()));
}

#[test]
#[should_panic(expected = "open bug liar-shows-monitors-another-index")]
fn a_liar_that_gives_monitors_no_root_and_wallets_a_false_one_holds_no_total() {
    assert!(outlasts(silent_liar(), failing()), "open bug liar-shows-monitors-another-index");
}

#[test]
#[should_panic(expected = "open bug liar-shows-monitors-another-index")]
fn a_liar_that_tells_only_monitors_that_it_is_pruned_holds_no_total() {
    assert!(
        outlasts(failing(), Provider::pruned(90)),
        "open bug liar-shows-monitors-another-index"
    );
}

#[test]
#[should_panic(expected = "open bug rebuilding-provider-lets-liars-hide")]
fn a_metered_nap_is_read_whole_beside_an_honest_provider_that_has_begun_to_build_its_index() {
    let (world, mut trader) = missed(false, 10);
    let builder = Provider::indexing(world.height() - 1);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), builder]).monitored();
    line.is_metered = true;
    listen(&mut line, &world, &mut trader, 120);
    let is_right = is_coin_right(&mut trader, &world);
    assert_eq!(is_right, Some(true), "open bug rebuilding-provider-lets-liars-hide");
}
