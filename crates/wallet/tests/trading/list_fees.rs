//! Speeding up and cancelling lists that are large, or that mempools have dropped.

use kestrel_wallet::api::{Activity, Holding, Payee, State};
use kestrel_wallet::{Action, Error, Order};

use crate::batches::{assert_tells_of_all, exchange, payees, previewed, times_paid};
use crate::orders::preview;
use crate::replacing::at;
use crate::steps::{assert_all_free, attempt, deposit, signed, stranger, wait};
use crate::trader::{Trader, send};
use crate::world::World;

/// A list of several transactions at rate 2, whose payer has yet to hear that a spike has evicted it.
struct Dropped {
    world: World,
    payer: Trader,
    /// A copy from before the list.
    copy: Trader,
    order: Order,
    list: Activity,
    payees: Vec<Payee>,
}

fn dropped(gets_tokens: fn(u32) -> bool) -> Dropped {
    let (mut world, mut payer) = exchange();
    deposit(&mut world, &mut payer, 5_000_000);
    let (payees, copy) = (payees(&mut payer, 90, gets_tokens), payer.copied(&world));
    let (order, _) = previewed(&world, &mut payer, &payees);
    let list = payer.place(&mut world, order.clone());
    assert!(list.batch.len() > 2);
    world.base.forget_pending();
    world.fee_floor = 40;
    Dropped { world, payer, copy, order, list, payees }
}

fn fees(payer: &Trader, ids: &[u64]) -> i128 {
    ids.iter().map(|&id| payer.wallet.activity(id).unwrap().fee.unwrap().0).sum()
}

#[test]
fn a_bump_of_any_part_brings_back_a_list_that_mempools_have_dropped() {
    let mixes: [fn(u32) -> bool; 2] = [|_| true, |nth| nth % 3 != 0];
    for (gets_tokens, part) in mixes.into_iter().flat_map(|mix| [0, 1, 9].map(|part| (mix, part))) {
        let Dropped { mut world, mut payer, mut copy, order, list, payees } = dropped(gets_tokens);
        wait(&mut world, &mut payer, 1);
        let bump = at(80.0, Action::Bump(list.batch[part.min(list.batch.len() - 1)]));
        let shown = preview(&mut payer, &world, bump.clone()).unwrap();
        assert_eq!(payer.place(&mut world, bump).id, list.id);
        payer.restart(&world);
        wait(&mut world, &mut payer, 7);
        assert_eq!(times_paid(&world, &payees), [1; 90]);
        assert_tells_of_all(&world, &payer, &list, &payees);
        assert_eq!(fees(&payer, &list.batch), shown.fee.0);
        assert_all_free(&mut world, &mut payer);

        copy.sync(&mut world);
        let repeat = copy.place(&mut world, order);
        assert_tells_of_all(&world, &copy, &repeat, &payees);
    }
}

#[test]
fn a_list_that_was_signed_anew_pays_once_whichever_version_is_mined() {
    for mined in 1..=3 {
        let Dropped { mut world, mut payer, list, payees, .. } = dropped(|_| true);
        let parts = list.batch.iter().map(|&id| payer.wallet.activity(id).unwrap());
        let old = Vec::from_iter(parts.map(|part| signed(&world, &part)).take(mined));
        wait(&mut world, &mut payer, 1);
        payer.place(&mut world, at(80.0, Action::Bump(list.id)));
        world.fee_floor = 0;
        world.mine_only(old);
        wait(&mut world, &mut payer, 2);
        assert_eq!(times_paid(&world, &payees), [1; 90]);
        assert_tells_of_all(&world, &payer, &list, &payees);
        assert_all_free(&mut world, &mut payer);
    }
}

#[test]
fn cancelling_a_part_of_a_list_that_was_signed_anew_names_the_later_parts_as_stopped() {
    let Dropped { mut world, mut payer, list, .. } = dropped(|_| true);
    wait(&mut world, &mut payer, 1);
    payer.place(&mut world, at(80.0, Action::Bump(list.id)));
    let shown = preview(&mut payer, &world, Action::Cancel(list.batch[1])).unwrap();
    assert_eq!(shown.agreed.stops, list.batch[2..]);
}

#[test]
fn a_child_that_providers_refuse_costs_nothing_and_the_next_bump_signs_the_list_anew() {
    for bumps_again in [false, true] {
        let Dropped { mut world, mut payer, list, payees, .. } = dropped(|_| true);
        let child = payer.order(&mut world, at(80.0, Action::Bump(list.id))).unwrap();
        assert!(child.raises == Some(list.id) && child.rejected.is_some());
        let refusal = payer.order(&mut world, Action::Cancel(child.id)).unwrap_err();
        assert!(refusal.to_string().contains("needs no cancellation"), "{refusal}");
        if bumps_again {
            payer.place(&mut world, at(80.0, Action::Bump(list.id)));
        } else {
            world.fee_floor = 0;
            payer.restart(&world);
        }
        wait(&mut world, &mut payer, 3);
        assert_eq!(times_paid(&world, &payees), [1; 90]);
        if !bumps_again {
            // A miner could still take it, until the next payment spends its coin.
            assert_eq!(payer.state(child.id), State::Signed);
            deposit(&mut world, &mut payer, 2_000);
            payer.place(&mut world, send(&stranger(200).0, 1_000));
            wait(&mut world, &mut payer, 1);
        }
        assert_eq!(payer.state(child.id), State::Conflicted);
        assert_eq!(
            (payer.wallet.activity(child.id).unwrap().block, fees(&payer, &[child.id])),
            (None, 0)
        );
        assert_all_free(&mut world, &mut payer);
    }
}

#[test]
fn a_dropped_payment_is_bumped_past_a_later_one_only_if_its_payer_agrees() {
    let (mut world, mut payer) = exchange();
    payer.place(&mut world, Action::Merge { asset: Holding::Coin, outputs: vec![] });
    wait(&mut world, &mut payer, 1);
    let [first, later] =
        [1, 2].map(|payee| payer.place(&mut world, at(2.0, send(&stranger(payee).0, 1_000))).id);
    world.base.forget_pending();
    world.fee_floor = 40;
    wait(&mut world, &mut payer, 1);
    let mut bump = |id| payer.order(&mut world, at(80.0, Action::Bump(id)));
    assert!(matches!(bump(later), Err(Error::WrongState(_))));
    assert!(matches!(bump(first), Err(Error::Changed(_))));
    attempt(&mut world, &mut payer, at(80.0, Action::Bump(first)));
    wait(&mut world, &mut payer, 1);
    assert_eq!([first, later].map(|id| payer.state(id)), [State::Confirmed, State::Cancelled]);
    assert_all_free(&mut world, &mut payer);
}

#[test]
fn the_largest_list_can_be_cancelled_at_any_rate_and_every_copy_knows_the_cancellation() {
    for rate in [40.0, 1_000.0] {
        let (mut world, mut payer) = exchange();
        deposit(&mut world, &mut payer, 500_000_000);
        let (payees, mut copy) = (payees(&mut payer, 1_000, |_| false), payer.copied(&world));
        let order = at(rate, Action::SendMany(payees.clone()));
        let key = preview(&mut payer, &world, order.clone()).unwrap().key.map(String::from);
        let order = Order { key, ..order };
        let id = payer.place(&mut world, order.clone()).id;
        payer.place(&mut world, Action::Cancel(id));
        payer.place(&mut world, at(2_000.0, Action::Bump(id)));
        wait(&mut world, &mut payer, 1);
        assert_eq!(
            (payer.state(id), times_paid(&world, &payees[..1])),
            (State::Cancelled, vec![0])
        );
        assert_all_free(&mut world, &mut payer);
        copy.sync(&mut world);
        assert!(matches!(copy.order(&mut world, order), Err(Error::KeyUsedElsewhere(_))));
    }
}

#[test]
fn a_child_can_pay_for_a_large_list() {
    let (mut world, mut payer) = exchange();
    deposit(&mut world, &mut payer, 500_000_000);
    let payees = payees(&mut payer, 1_000, |nth| nth % 25 == 0);
    let list = payer.place(&mut world, at(2.0, Action::SendMany(payees.clone())));
    let child = payer.place(&mut world, at(100.0, Action::Bump(list.id)));
    wait(&mut world, &mut payer, 1);
    assert_eq!((child.raises, payer.state(child.id)), (Some(list.id), State::Confirmed));
    assert_all_free(&mut world, &mut payer);
}
