//! Three running copies of one wallet pay, offer, bump and cancel at random, among forks and restores.
//!
//! Every copy's totals are the chain's. A payment is made at most once, and its item reads as mined just
//! when a version of it is, whichever copy signed that. No copy sends a payment, or shows an offer as open,
//! once it has reported that as cancelled. A list of payees is paid at most once, however often copies
//! repeat its key, and no reply calls a payee unpaid who is paid.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{ScriptBuf, Transaction};
use kestrel_wallet::api::{Kind, Payee, State, Units};
use kestrel_wallet::limits::FINAL_DEPTH;
use kestrel_wallet::{Action, Error, Order};
use proptest::prelude::*;

use crate::batches::{assert_tells_of_all, payees, previewed, times_paid};
use crate::orders::preview;
use crate::steps::stranger;
use crate::trader::{Trader, sell, send};
use crate::truth::{Truth, has_moved};
use crate::world::World;

#[derive(Clone, Copy, Debug)]
enum Move {
    Pay,
    Sell,
    /// Orders one list of payees, always with the same key.
    PayMany,
    Bump,
    Cancel,
    Deposit,
    Mine,
    /// A miner takes any transaction that was ever sent and is valid.
    MineAny,
    Reorganise,
    ForgetMempool,
    Restart,
    /// These three put a new copy of another copy in this one's place.
    FromWords,
    FromBackup,
    FromFolder,
}

fn moves(orders: &'static [Move]) -> impl Strategy<Value = Vec<(Move, usize, u64)>> {
    use Move::*;
    let orders = prop::sample::select(orders);
    let events = prop::sample::select(vec![
        Deposit,
        Mine,
        MineAny,
        MineAny,
        Reorganise,
        Reorganise,
        ForgetMempool,
    ]);
    let restores = prop::sample::select(vec![Restart, FromWords, FromBackup, FromFolder]);
    let any = prop_oneof![3 => orders, 2 => events, 1 => restores];
    prop::collection::vec((any, 0..3usize, 1..300u64), 10..40)
}

struct Running {
    trader: Trader,
    /// The payees of the payments that it has reported as ended.
    ended: BTreeSet<ScriptBuf>,
    /// The tokens of the offers that it has reported as cancelled. No two offers have the same.
    cancelled: BTreeSet<i128>,
}

impl From<Trader> for Running {
    fn from(trader: Trader) -> Self {
        Self { trader, ended: BTreeSet::new(), cancelled: BTreeSet::new() }
    }
}

struct Desk {
    world: World,
    copies: [Running; 3],
    /// Each payment's address and script, which no other pays.
    payees: BTreeMap<String, ScriptBuf>,
    offers: u64,
    batch: (Order, Vec<Payee>),
}

impl Desk {
    fn order(&mut self, who: usize, action: Action) -> Result<(), Error> {
        let trader = &mut self.copies[who].trader;
        let agreed = preview(trader, &self.world, action.clone())?.agreed;
        trader.order(&mut self.world, Order { agreed, ..action.into() }).map(drop)
    }

    fn pay_many(&mut self, who: usize, fee_rate: f64) -> Result<(), Error> {
        let (trader, (order, payees)) = (&mut self.copies[who].trader, &self.batch);
        let order = Order { fee_rate: Some(fee_rate), agreed: Default::default(), ..order.clone() };
        let reply = trader.order(&mut self.world, order);
        let paid: usize = times_paid(&self.world, payees).iter().sum();
        match &reply {
            Ok(item) => assert_tells_of_all(&self.world, trader, item, payees),
            Err(Error::PartlyPlaced(why)) => {
                let told = why.split(' ').find_map(|word| word.parse().ok());
                assert!(told >= Some(paid) && !why.contains("not signed"), "{paid} paid: {why}");
            }
            Err(refusal) => assert_eq!(paid, 0, "{refusal}"),
        }
        reply.map(drop)
    }

    fn mine_any(&mut self, draw: u64) {
        let world = &mut self.world;
        let is_valid = |tx: &&Transaction| {
            tx.input.iter().all(|input| world.base.utxo(&input.previous_output, false).is_some())
        };
        let valid = BTreeMap::from_iter(
            world.offered.iter().filter(is_valid).map(|tx| (tx.compute_txid(), tx.clone())),
        );
        let chosen = valid.values().cycle().nth(draw as usize);
        chosen.into_iter().for_each(|tx| world.note_sent(tx.clone()));
        world.mine_only(Vec::from_iter(chosen.cloned()));
    }

    fn play(&mut self, (what, who, size): (Move, usize, u64)) -> Result<(), Error> {
        let Self { world, copies, payees, offers, .. } = self;
        let open = copies[who].trader.wallet.history(None, usize::MAX, true).items.into_iter();
        let open = open.filter(|item| item.kind != Kind::Receive && !has_moved(item));
        let chosen = open.cycle().nth(size as usize).map_or(1, |item| item.id);
        let other = &copies[(who + 1 + size as usize % 2) % 3].trader;
        match what {
            Move::Pay => {
                let (to, script) = stranger(payees.len() as u8);
                payees.insert(to.clone(), script);
                self.order(who, send(&to, 330 * size))?;
            }
            Move::Sell => {
                *offers += 1;
                self.order(who, sell(self.offers, 9_000))?;
            }
            Move::PayMany => self.pay_many(who, [1.0, 2.0, 20.0][size as usize % 3])?,
            Move::Bump => self.order(who, Action::Bump(chosen))?,
            Move::Cancel => self.order(who, Action::Cancel(chosen))?,
            Move::Deposit => {
                world.pay(&copies[who].trader.wallet.receive(false).coin_script, 1_000 * size, 0);
                world.mine(1);
            }
            Move::Mine => world.mine(1),
            Move::MineAny => self.mine_any(size),
            Move::Reorganise => {
                world.reorganise(1 + size as u32 % 3, Vec::new());
                if size.is_multiple_of(2) {
                    self.mine_any(size / 2);
                }
            }
            Move::ForgetMempool => world.base.forget_pending(),
            Move::Restart => copies[who].trader.restart(world),
            Move::FromWords => copies[who] = other.restored_unsynced(world, 0).into(),
            Move::FromBackup => copies[who] = other.backed_up(world).into(),
            Move::FromFolder => copies[who] = other.copied(world).into(),
        }
        Ok(())
    }

    /// Lets a copy do what its node would, and checks what it then shows.
    fn tend_and_check(&mut self, who: usize) {
        let (world, Running { trader, ended, cancelled }) =
            (&mut self.world, &mut self.copies[who]);
        let before = world.offered.len();
        trader.sync(world);
        crate::steps::reconcile(world, trader);
        trader.flush(world);
        let mut paid = world.offered[before..].iter().flat_map(|tx| &tx.output);
        assert!(paid.all(|to| !ended.contains(&to.script_pubkey)), "an ended payment was sent");
        trader.audit_events();
        let (balance, (tokens, coin)) =
            (trader.balance(world), Truth::of(world, trader).holdings(u32::MAX));
        assert_eq!((balance.tokens.total, balance.coin.total), (tokens, Some(coin)));
        for item in trader.items() {
            let told = vec![usize::from(has_moved(&item)); item.payees.len()];
            assert_eq!(times_paid(world, &item.payees), told, "item {}", item.id);
            if let Some(payee) = item.to.as_ref().map(|to| &self.payees[to]) {
                assert_eq!(world.payments_to(payee), usize::from(has_moved(&item)), "{item:?}");
                if matches!(item.state, State::Cancelled | State::Conflicted) {
                    ended.insert(payee.clone());
                }
            }
            if let Some((offer, tokens)) = item.offer.as_ref().zip(item.tokens) {
                assert!(!offer.open || !cancelled.contains(&tokens.0), "open again: {item:?}");
                // An offer that only fell with a cancelled payment may come back with that, and says so.
                if item.state == State::Cancelled && item.txid.is_some() {
                    cancelled.insert(tokens.0);
                }
            }
        }
    }
}

fn run(moves: &[(Move, usize, u64)]) -> Desk {
    let mut world = World::new();
    let mut first = Trader::funded(&mut world, 1);
    world.mine(10);
    first.sync(&mut world);
    let list = payees(&mut first, 60, |_| true).into_iter();
    let list = Vec::from_iter(list.map(|payee| Payee { amount: Units(3), ..payee }));
    let batch = (previewed(&world, &mut first.copied(&world), &list).0, list);
    let copies = [first.copied(&world), first.backed_up(&world), first].map(Running::from);
    let mut desk = Desk { world, copies, payees: BTreeMap::new(), offers: 0, batch };
    for &step in moves {
        desk.tend_and_check(step.1);
        let outcome = desk.play(step);
        assert!(!matches!(outcome, Err(Error::Unsafe(_))), "{outcome:?}");
        desk.tend_and_check(step.1);
    }
    desk.world.mine(1);
    (0..3).for_each(|who| desk.tend_and_check(who));
    desk
}

#[test]
fn a_deposit_that_was_lost_and_is_made_again_counts_once() {
    use Move::*;
    let deposit = (Deposit, 0, 258);
    run(&[deposit, (Reorganise, 0, 1), (FromWords, 0, 1), (ForgetMempool, 0, 1), deposit]);
}

#[test]
fn a_copy_that_saw_a_list_fail_gives_no_item_without_payees() {
    use Move::*;
    run(&[(PayMany, 0, 1), (Pay, 1, 46), (Deposit, 2, 1), (Reorganise, 0, 172), (PayMany, 2, 1)]);
}

#[test]
fn a_copy_that_has_seen_two_chains_of_a_list_has_one_item_for_each_part() {
    use Move::*;
    let signed = [(PayMany, 2, 52), (PayMany, 0, 14), (Deposit, 0, 1)];
    let forked = [&signed[..], &[(Reorganise, 1, 152), (MineAny, 0, 1), (PayMany, 1, 1)]].concat();
    let forked_back = [&forked[..], &[(Reorganise, 0, 70), (MineAny, 0, 1)]].concat();
    for moves in [forked_back, forked] {
        let mut desk = run(&moves);
        assert_eq!(times_paid(&desk.world, &desk.batch.1), [1; 60]);
        desk.pay_many(1, 2.0).unwrap();
        let items = desk.copies[1].trader.items();
        assert!(items.iter().all(|item| item.kind != Kind::Send || !item.payees.is_empty()));
        desk.world.mine(FINAL_DEPTH);
        desk.tend_and_check(1);
        desk.pay_many(1, 2.0).unwrap();
    }
}

#[test]
fn an_event_tells_of_an_item_that_changes_from_one_ending_to_another() {
    use Move::*;
    let copied = [(PayMany, 0, 50), (Pay, 0, 1), (FromBackup, 1, 157), (MineAny, 0, 1)];
    let raced = [(Bump, 0, 67), (Pay, 1, 1), (Cancel, 0, 287), (MineAny, 1, 69)];
    run(&[&copied[..], &raced, &[(PayMany, 0, 1), (PayMany, 0, 1)]].concat());
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn running_copies_agree_with_the_chain_and_keep_their_word(
        moves in moves(&[Move::Pay, Move::Sell, Move::Bump, Move::Cancel]),
    ) {
        run(&moves);
    }

    #[test]
    fn running_copies_pay_a_list_once_and_say_who_is_paid(
        moves in moves(&[Move::PayMany, Move::PayMany, Move::PayMany, Move::Pay, Move::Bump, Move::Cancel]),
    ) {
        run(&moves);
    }
}

#[test]
fn a_fork_beside_a_restored_copy_gets_no_payment_refused_as_unsafe() {
    use Move::*;
    run(&[
        (Sell, 0, 1),
        (Deposit, 0, 1),
        (Cancel, 0, 1),
        (Mine, 0, 1),
        (FromWords, 0, 1),
        (Pay, 1, 5),
        (Pay, 0, 5),
        (Reorganise, 0, 65),
        (Pay, 0, 1),
        (Pay, 0, 1),
    ]);
}
