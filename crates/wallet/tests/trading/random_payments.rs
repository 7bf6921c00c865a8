//! Random payments, offers and their replacements, under forks, fee floors and forgetful mempools.
//!
//! An order pays at most once. What has read as ended is never sent again, and stays ended without
//! a fork. Sending again evicts no wanted payment. Cancelling frees all that is confirmed, and an
//! offer's cancellation needs no further signature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use bitcoin::{ScriptBuf, Transaction};
use kestrel_wallet::api::{Activity, Kind, State};
use kestrel_wallet::{Action, Error, Order};
use proptest::prelude::*;

use crate::cheat::Cheat;
use crate::orders::preview;
use crate::steps::{assert_all_free, shaky_deposit, stranger};
use crate::trader::{COIN, Trader, sell, send};
use crate::truth::has_moved;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Pay,
    /// So nearly all of one coin that a higher fee needs another.
    PayNearlyAll,
    Sell,
    Bump,
    Cancel,
    /// A deposit whose parent has a rival.
    Deposit,
    Mine,
    /// A miner takes any transaction that was ever signed and is valid.
    MineAny,
    Reorganise,
    FeeFloor,
    /// Whether the mempool lets a transaction replace another.
    Replacement,
    ForgetMempool,
    Restart,
    /// Until the next order. The wallet is otherwise locked between orders, as commands leave it.
    Unlock,
}

fn moves() -> impl Strategy<Value = Vec<(Move, u64)>> {
    use Move::*;
    let orders =
        prop::sample::select(vec![Pay, Pay, PayNearlyAll, Sell, Bump, Bump, Cancel, Cancel]);
    let events = vec![
        Deposit,
        Mine,
        MineAny,
        MineAny,
        Reorganise,
        FeeFloor,
        Replacement,
        ForgetMempool,
        Restart,
        Unlock,
    ];
    prop::collection::vec((prop_oneof![orders, prop::sample::select(events)], 1..300u64), 5..40)
}

struct Desk {
    world: World,
    me: Trader,
    payer: &'static Cheat,
    /// The script that each payment pays, which no other does.
    payees: BTreeMap<u64, ScriptBuf>,
    /// The rivals of the deposits' parents.
    rivals: Vec<Transaction>,
    /// The items that were cancelled or stopped since they were last confirmed.
    unwanted: BTreeSet<u64>,
    /// The items that have read as ended.
    ended: BTreeSet<u64>,
    may_fork: bool,
}

fn pays(tx: &Transaction, script: &ScriptBuf) -> bool {
    tx.output.iter().any(|output| output.script_pubkey == *script)
}

fn has_ended(item: &Activity) -> bool {
    matches!(item.state, State::Cancelled | State::Conflicted)
}

impl Desk {
    fn order(&mut self, action: Action, fee_rate: Option<f64>) -> Result<u64, Error> {
        let order = Order { fee_rate, ..action.clone().into() };
        let agreed = preview(&mut self.me, &self.world, order.clone())?.agreed;
        let stops = agreed.stops.clone();
        self.me.unlock();
        let id = self.me.order(&mut self.world, Order { agreed, ..order }).unwrap().id;
        self.me.wallet.lock();
        if let Action::Cancel(_) = action {
            self.unwanted.extend(stops.into_iter().chain([id]));
        }
        Ok(id)
    }

    fn open_items(&self) -> Vec<u64> {
        let open = self.me.wallet.history(None, usize::MAX, true).items.into_iter();
        open.filter(|it| it.kind != Kind::Receive && !has_moved(it)).map(|it| it.id).collect()
    }

    /// One of the transactions that could be the first in a block on top of the tip.
    fn any_valid(&self, size: u64) -> Vec<Transaction> {
        let is_valid = |tx: &&Transaction| {
            tx.input.iter().all(|it| self.world.base.utxo(&it.previous_output, false).is_some())
                && tx.input.iter().all(|it| !it.witness.is_empty())
        };
        let valid = self.world.offered.iter().chain(&self.rivals).filter(is_valid);
        let distinct: BTreeMap<_, _> = valid.map(|tx| (tx.compute_txid(), tx)).collect();
        Vec::from_iter(distinct.values().cycle().nth(size as usize).map(|&tx| tx.clone()))
    }

    fn play(&mut self, what: Move, size: u64) -> Result<(), Error> {
        let rate = [None, Some(1.0), Some(8.0), Some(40.0)][size as usize / 7 % 4];
        let chosen = self.open_items().into_iter().cycle().nth(size as usize).unwrap_or(1);
        match what {
            Move::Pay | Move::PayNearlyAll => {
                let (to, script) = stranger(self.payees.len() as u8);
                let outputs = self.me.wallet.outputs(&self.world.shown())?.outputs;
                let coins = outputs.iter().map(|it| it.coin.0 as u64).filter(|&it| it > 2_000);
                let id = match coins.min().filter(|_| what == Move::PayNearlyAll) {
                    Some(coin) if coin < COIN / 2 => {
                        self.order(send(&to, coin - 600), Some(1.0))?
                    }
                    _ => self.order(send(&to, 330 * size), rate)?,
                };
                self.payees.insert(id, script);
            }
            Move::Sell => _ = self.order(sell(size, 100 * size + 400), rate)?,
            Move::Bump => _ = self.order(Action::Bump(chosen), rate)?,
            Move::Cancel => _ = self.order(Action::Cancel(chosen), rate)?,
            Move::Deposit => {
                self.world.pay(&self.payer_script(), 3 * COIN + self.rivals.len() as u64 * COIN, 0);
                self.world.mine(1);
                let (to, floor) = (self.me.wallet.receive(false), self.world.fee_floor);
                self.world.fee_floor = 0;
                let rival =
                    shaky_deposit(&mut self.world, self.payer, &to.coin_script, 300 * size + 3_000);
                self.rivals.push(rival);
                self.world.fee_floor = floor;
                self.world.mine(1);
            }
            Move::Mine => self.world.mine(1),
            Move::MineAny => {
                let block = self.any_valid(size);
                let new =
                    block.iter().filter(|tx| self.world.transaction(tx.compute_txid()).is_none());
                self.world.sent.extend(new.cloned().collect::<Vec<_>>());
                self.world.mine_only(block);
            }
            Move::Reorganise if self.may_fork => {
                self.world.reorganise(1 + size as u32 % 3, Vec::new());
                if size.is_multiple_of(2) {
                    self.play(Move::MineAny, size / 2)?;
                }
            }
            Move::FeeFloor => self.world.fee_floor = [0, 5, 20][size as usize % 3],
            Move::Replacement => self.world.replaces = !self.world.replaces,
            Move::ForgetMempool => self.world.base.forget_pending(),
            Move::Restart => self.me.restart(&self.world),
            Move::Unlock if self.may_fork => self.me.unlock(),
            Move::Reorganise | Move::Unlock => {}
        }
        Ok(())
    }

    fn payer_script(&self) -> ScriptBuf {
        crate::cheat::prevout(&self.world, self.payer.coin(&self.world)).script_pubkey
    }

    /// Makes the cancellations that a node would.
    fn tend(&mut self) {
        crate::steps::reconcile(&self.world, &mut self.me);
    }

    /// The wanted payments that have a version in the mempool.
    fn in_mempool(&self) -> BTreeSet<u64> {
        let sent = self.world.sent.iter();
        let pending =
            Vec::from_iter(sent.filter_map(|tx| self.world.base.pending(&tx.compute_txid())));
        let wanted = self.payees.iter().filter(|(id, _)| !self.unwanted.contains(id));
        wanted.filter(|(_, to)| pending.iter().any(|tx| pays(tx, to))).map(|it| *it.0).collect()
    }

    fn step(&mut self, what: Move, size: u64) {
        let (before, sent) = (self.me.items(), self.world.offered.len());
        let outcome = self.play(what, size);
        assert!(!matches!(outcome, Err(Error::Unsafe(_))), "{outcome:?}");
        let mut waiting = self.in_mempool();
        self.me.sync(&mut self.world);
        self.tend();
        self.me.audit(&mut self.world);
        waiting.retain(|id| !self.ended.contains(id));
        assert!(waiting.is_subset(&self.in_mempool()), "sending again evicted one of {waiting:?}");

        for item in self.me.items() {
            let was_ended = before.iter().any(|it| it.id == item.id && has_ended(it));
            assert!(what == Move::Reorganise || !was_ended || has_ended(&item), "{item:?}");
            if let Some(payee) = self.payees.get(&item.id) {
                assert_eq!(
                    self.world.payments_to(payee),
                    usize::from(has_moved(&item)),
                    "{item:?}"
                );
                let is_sent = self.world.offered[sent..].iter().any(|tx| pays(tx, payee));
                assert!(!is_sent || !self.ended.contains(&item.id), "sent again: {item:?}");
            }
            if has_moved(&item) {
                self.unwanted.remove(&item.id);
            } else if has_ended(&item) {
                self.ended.insert(item.id);
            }
        }
    }
}

/// Unless it `may_fork`, the wallet is never unlocked between orders either.
fn pay(moves: &[(Move, u64)], may_fork: bool) {
    static PAYER: OnceLock<Cheat> = OnceLock::new();
    let mut world = World::new();
    let (mut me, other) = (Trader::lockable(&mut world, 1), Trader::funded(&mut world, 2));
    world.mine(10);
    me.sync(&mut world);
    let payer = PAYER.get_or_init(|| Cheat::new(&other));
    let (payees, rivals, unwanted, ended) = Default::default();
    let mut desk = Desk { world, me, payer, payees, rivals, unwanted, ended, may_fork };
    moves.iter().for_each(|&(what, size)| desk.step(what, size));

    if !may_fork {
        desk.step(Move::FeeFloor, 0);
        (0..4).for_each(|_| desk.step(Move::Mine, 0));
        for item in desk.me.items().iter().filter(|it| it.offer.is_some()) {
            // An offer that a cancellation was to stop goes on if that loses.
            assert!(item.state != State::Cancelling, "{item:?}");
        }
    }
    // The owner finds the coin for some fees, and cancels all that is open.
    desk.world.pay(&desk.me.wallet.receive(false).coin_script, 10 * COIN, 0);
    for _ in 0..12 {
        desk.step(Move::Mine, 0);
        for id in desk.open_items() {
            let rate = preview(&mut desk.me, &desk.world, Action::Cancel(id)).map(|it| it.fee_rate);
            let _ = rate.and_then(|rate| desk.order(Action::Cancel(id), Some(rate.max(25.0))));
        }
    }
    desk.step(Move::Mine, 0);
    assert_all_free(&mut desk.world, &mut desk.me);
}

#[test]
fn an_event_tells_of_an_item_that_the_cancellation_of_another_has_changed() {
    use Move::*;
    let paid = [(Pay, 27), (Sell, 191), (Pay, 111), (MineAny, 1), (Pay, 28), (Cancel, 58)];
    pay(&[&paid[..], &[(Mine, 1), (Reorganise, 42), (MineAny, 2), (Cancel, 71)]].concat(), true);
}

#[test]
fn no_order_takes_the_coin_for_the_cancellation_of_an_offer_whose_opening_is_refused() {
    use Move::*;
    let first = [(Pay, 45), (Deposit, 9), (Sell, 253), (Bump, 175), (Mine, 1), (Cancel, 217)];
    let second = [(Sell, 258), (PayNearlyAll, 1), (Cancel, 88), (FeeFloor, 58)];
    pay(
        &[&first[..], &second, &[(ForgetMempool, 86), (MineAny, 287), (Sell, 145)]].concat(),
        false,
    );
}

#[test]
fn a_locked_wallet_ends_an_offer_whose_cancellation_has_lost_a_race() {
    use Move::*;
    let first = [(Sell, 168), (Pay, 22), (Reorganise, 1), (Sell, 12), (Pay, 95), (Bump, 5)];
    let second =
        [(Deposit, 23), (Cancel, 77), (Sell, 72), (Mine, 1), (Pay, 12), (Pay, 1), (Pay, 1)];
    pay(&[&first[..], &second, &[(Cancel, 117), (Cancel, 248), (MineAny, 110)]].concat(), false);
}

#[test]
fn a_locked_wallet_ends_an_offer_whose_replaced_opening_is_mined_after_its_cancelled_parent() {
    use Move::*;
    pay(&[(Pay, 198), (Sell, 1), (Cancel, 241), (Cancel, 216), (MineAny, 30)], false);
}

#[test]
fn nothing_is_pending_if_a_payment_spends_all_of_a_deposit_that_a_fork_has_removed() {
    use Move::*;
    pay(&[&[(Pay, 1); 5][..], &[(Deposit, 200), (Pay, 187), (Reorganise, 141)]].concat(), true);
    let paid = [(FeeFloor, 161), (Sell, 1), (Deposit, 102), (Pay, 77), (PayNearlyAll, 1)];
    pay(&[&paid[..], &[(Reorganise, 90), (Bump, 57), (ForgetMempool, 1)]].concat(), true);
}

#[test]
fn nothing_is_pending_if_a_payment_rests_on_a_refused_cancellation_of_an_offer() {
    use Move::*;
    let paid = [(Sell, 1), (Cancel, 84), (FeeFloor, 151), (Deposit, 1), (Pay, 10)];
    pay(&[&paid[..], &[(Reorganise, 47), (ForgetMempool, 1), (MineAny, 1)]].concat(), true);
    let cancelled = [(Sell, 1), (Pay, 1), (MineAny, 1), (Cancel, 177), (MineAny, 1), (FeeFloor, 4)];
    let removed = [(Mine, 1), (Pay, 140), (Reorganise, 159), (ForgetMempool, 1), (Restart, 1)];
    pay(&[&cancelled[..], &removed, &[(Cancel, 29)]].concat(), true);
}

#[test]
fn nothing_is_pending_if_the_mempool_keeps_a_rival_of_the_only_payment() {
    use Move::*;
    let paid = [(Deposit, 285), (Pay, 168), (Mine, 1), (Sell, 1), (Replacement, 1)];
    let stopped = [(Reorganise, 163), (Cancel, 8), (Bump, 129), (Cancel, 188), (Pay, 1)];
    pay(&[paid, stopped].concat(), true);
}

#[test]
fn a_payment_that_the_mempool_holds_is_pending_though_its_parent_was_once_refused() {
    use Move::*;
    let paid = [(Pay, 126), (FeeFloor, 1), (Pay, 7), (Bump, 62), (Pay, 1), (Deposit, 1), (Pay, 10)];
    let forks = [(Reorganise, 14), (Pay, 70), (Reorganise, 1)];
    pay(&[&paid[..], &[(Cancel, 14), (Deposit, 1), (Pay, 1)], &forks].concat(), true);
}

#[test]
fn a_locked_wallet_ends_an_offer_with_coin_that_was_waiting_when_it_was_cancelled() {
    use Move::*;
    let paid = [(Deposit, 17), (Pay, 21), (FeeFloor, 34), (PayNearlyAll, 1), (Pay, 42)];
    let raced = [(Cancel, 166), (Sell, 98), (Pay, 28), (Cancel, 126), (MineAny, 81)];
    pay(&[paid, raced].concat(), false);
}

#[test]
fn a_locked_wallet_ends_an_offer_whose_second_cancellation_found_no_spendable_coin() {
    use Move::*;
    let first = [(Pay, 139), (Deposit, 49), (PayNearlyAll, 1), (Cancel, 14), (Pay, 15)];
    let second = [(ForgetMempool, 1), (Deposit, 5), (Pay, 284), (FeeFloor, 1), (Pay, 56)];
    let raced = [(Sell, 197), (MineAny, 154), (MineAny, 35), (Cancel, 78), (MineAny, 16)];
    pay(&[first, second, raced].concat(), false);
}

#[test]
fn a_refused_payment_is_pending_if_its_only_rival_rests_on_what_the_wallet_has_given_up() {
    use Move::*;
    let first = [(Deposit, 1), (Sell, 1), (Deposit, 1), (PayNearlyAll, 1), (Cancel, 15)];
    let second = [(Reorganise, 116), (Mine, 1), (Pay, 140), (Pay, 1), (ForgetMempool, 1)];
    pay(&[&first[..], &second, &[(FeeFloor, 106), (Reorganise, 49)]].concat(), true);
}

#[test]
fn a_locked_wallet_ends_two_offers_whose_cancellations_one_order_has_replaced() {
    use Move::*;
    let listed = [(Pay, 1), (Sell, 1), (Sell, 1), (MineAny, 1), (Sell, 1), (Cancel, 10), (Sell, 1)];
    let dropped = [(Pay, 1), (FeeFloor, 1), (ForgetMempool, 1), (Cancel, 111), (Mine, 1)];
    pay(&[&listed[..], &dropped, &[(Cancel, 129)]].concat(), false);
}

#[test]
fn pending_fits_the_items_if_a_payment_of_a_removed_deposit_cannot_be_cancelled() {
    use Move::*;
    let paid = [(Deposit, 1), (PayNearlyAll, 1), (Bump, 28)];
    pay(&[paid, [(Replacement, 1), (Reorganise, 1), (Cancel, 14)]].concat(), true);
    let forgotten = [(Reorganise, 109), (Replacement, 1), (Cancel, 70), (ForgetMempool, 1)];
    pay(&[&paid[..], &forgotten].concat(), true);
    let removed = [(Deposit, 1), (PayNearlyAll, 1), (Mine, 1), (FeeFloor, 47), (Reorganise, 115)];
    pay(&[&removed[..], &[(Bump, 126), (Cancel, 14), (ForgetMempool, 1)]].concat(), true);
    let paid = [(Pay, 1), (Bump, 14), (Mine, 1), (Sell, 1), (Pay, 84), (Reorganise, 62)];
    pay(&[&paid[..], &[(Reorganise, 28), (Cancel, 188)]].concat(), true);
    let paid = [(Sell, 1), (Cancel, 1), (Mine, 1), (Pay, 1), (Reorganise, 8), (FeeFloor, 1)];
    pay(&[&paid[..], &[(ForgetMempool, 1), (Cancel, 14)]].concat(), true);
}

#[test]
fn a_locked_wallet_ends_an_offer_with_the_change_of_a_refused_transaction_that_it_has_bumped() {
    use Move::*;
    let listed = [(Sell, 22), (Pay, 7), (Pay, 1), (Sell, 84), (Cancel, 200), (MineAny, 1)];
    let cancelled = [(Cancel, 133), (Pay, 1), (MineAny, 1), (Cancel, 119), (FeeFloor, 46)];
    pay(&[&listed[..], &cancelled, &[(MineAny, 110), (Bump, 44)]].concat(), false);
}

#[test]
fn a_bumped_payment_is_pending_once_its_parcel_has_brought_its_refused_ancestors_back() {
    use Move::*;
    let paid = [(Sell, 1), (Cancel, 28), (Mine, 1), (Pay, 1), (Pay, 1), (Bump, 32), (Deposit, 1)];
    let dropped = [(PayNearlyAll, 1), (FeeFloor, 52), (Reorganise, 23), (ForgetMempool, 1)];
    pay(&[&paid[..], &dropped, &[(Deposit, 1), (FeeFloor, 30), (Bump, 45)]].concat(), true);
}

#[test]
fn a_locked_wallet_ends_an_offer_with_the_coin_of_a_cancellation_that_lost_to_its_opening() {
    use Move::*;
    let paid = [(Pay, 182), (Cancel, 77), (Pay, 1), (FeeFloor, 22), (Deposit, 3)];
    pay(&[&paid[..], &[(Sell, 196), (Cancel, 21), (MineAny, 63)]].concat(), false);
}

#[test]
fn pending_counts_the_payments_on_top_of_one_that_has_beaten_its_cancellation_between_two_forks() {
    use Move::*;
    let cancelled = [(Pay, 265), (Cancel, 168), (Bump, 56), (Deposit, 1), (PayNearlyAll, 1)];
    let forks = [(Replacement, 1), (Reorganise, 202), (Pay, 1), (Pay, 1), (Reorganise, 45)];
    pay(&[&cancelled[..], &forks, &[(Cancel, 162)]].concat(), true);
}

#[test]
fn a_refused_child_that_has_ended_is_never_mined() {
    use Move::*;
    let refused = [(Pay, 140), (FeeFloor, 137), (Bump, 196), (Bump, 28)];
    pay(&[&refused[..], &[(Deposit, 1), (MineAny, 1)]].concat(), false);
}

#[test]
fn pending_fits_the_items_after_a_fork_undoes_one_of_two_cancellations() {
    use Move::*;
    let cancelled = [(Pay, 180), (Sell, 1), (Cancel, 31), (Cancel, 224), (MineAny, 74)];
    pay(&[&cancelled[..], &[(Pay, 1), (Reorganise, 45)]].concat(), true);
    pay(
        &[&cancelled[..], &[(Pay, 1), (Reorganise, 45), (ForgetMempool, 1), (Mine, 1)]].concat(),
        true,
    );
}

#[test]
fn a_payment_shows_its_refused_version_that_was_mined_and_not_the_dearer_one_that_lost() {
    use Move::*;
    let beaten = [(Pay, 1), (Bump, 77), (FeeFloor, 22), (MineAny, 7)];
    pay(&[&beaten[..], &[(Reorganise, 135), (ForgetMempool, 1), (Pay, 1)]].concat(), true);
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn no_order_pays_twice_and_cancelling_frees_everything(moves in moves(), may_fork in prop::bool::weighted(0.75)) {
        pay(&moves, may_fork);
    }
}
