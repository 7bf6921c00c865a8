//! No call's work grows faster than its job. Each test counts the steps of some calls at two sizes.
//! `WORK_SCALE` multiplies the sizes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bitcoin::{OutPoint, Transaction, Txid};
use kestrel_ledger::Tokens;
use kestrel_wallet::api::State;
use kestrel_wallet::limits::EVENTS_AT_ONCE;
use kestrel_wallet::query::Query;
use kestrel_wallet::{Action, Mandate, Order, Side, Terms, Ties, count_steps};

use crate::cheat::{Cheat, build, output, prevout};
use crate::orders::preview;
use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::quotes::{post, share, swap};
use crate::steps::{quoted, wait};
use crate::trader::{Trader, market};
use crate::world::World;

const SWAPS_IN_A_BLOCK: u64 = 20;

type Steps = BTreeMap<&'static str, u64>;

/// Four times the job may take up to six times the steps, where the square would be sixteen.
#[track_caller]
fn assert_linear(size: u64, play: impl Fn(u64) -> Steps) {
    let size = size * std::env::var("WORK_SCALE").map_or(1, |scale| scale.parse().unwrap());
    let (small, large) = (play(size), play(4 * size));
    println!("{size}: {small:#?}\n{}: {large:#?}", 4 * size);
    let steep = Vec::from_iter(small.keys().filter(|call| large[*call] > 6 * small[*call]));
    assert!(steep.is_empty(), "{steep:?}");
}

fn rich_market() -> (World, Trader, Trader) {
    let (mut world, mut maker, mut taker) = market();
    for trader in [&mut maker, &mut taker] {
        let to = trader.wallet.receive(true);
        world.pay(&to.coin_script, 500_000_000, 0);
        world.pay(&to.token_script, 546, 100_000);
    }
    world.mine(1);
    [&mut maker, &mut taker].into_iter().for_each(|trader| trader.sync(&mut world));
    (world, maker, taker)
}

fn fill(
    world: &mut World,
    [maker, taker]: [&mut Trader; 2],
    quote: u64,
    fills: u64,
) -> VecDeque<Transaction> {
    let mut swaps = VecDeque::new();
    for _ in 0..fills / SWAPS_IN_A_BLOCK {
        swaps.extend((0..SWAPS_IN_A_BLOCK).map(|_| swap(world, maker, taker, quote, 1)));
        world.mine(1);
        maker.sync(world);
        taker.sync(world);
    }
    swaps
}

/// What a node, its page and its market ask of a wallet all the time.
fn everyday_calls(world: &World, maker: &mut Trader, quote: u64, steps: &mut Steps) {
    let shown = world.shown();
    let mut note = |call, count: u64| *steps.entry(call).or_default() += count;
    note("balance", count_steps(|| maker.wallet.balance(&shown)).1);
    note("history", count_steps(|| maker.wallet.history(None, usize::MAX, true)).1);
    note("events", count_steps(|| maker.wallet.events(0)).1);
    note("quotes", count_steps(|| maker.wallet.open_quotes(0)).1);
    note("stalled", count_steps(|| maker.wallet.stalled_swaps()).1);
    note("lost", count_steps(|| maker.wallet.lost_cancellations()).1);
    note("share", count_steps(|| share(maker, world, 0, quote, 1)).1);
}

fn follow(world: &World, maker: &mut Trader, steps: &mut Steps) {
    let shown = world.shown();
    *steps.entry("blocks").or_default() += count_steps(|| {
        maker.observe(world, &shown);
        maker.wallet.follow(&shown);
    })
    .1;
}

/// A maker whose one chain of fills a fork has undone. Full nodes take it back 25 at a time.
struct Refill {
    world: World,
    maker: Trader,
    quote: u64,
    unmined: VecDeque<Transaction>,
    steps: Steps,
}

impl Refill {
    fn of(fills: u64) -> Self {
        let (mut world, mut maker, mut taker) = rich_market();
        let ask = Terms { side: Side::Sell, tokens: Tokens(50_000), price: 50_000_000 };
        let quote = post(&mut maker, &world, ask);
        let unmined = fill(&mut world, [&mut maker, &mut taker], quote, fills);
        world.reorganise((fills / SWAPS_IN_A_BLOCK) as u32, Vec::new());
        let mut steps = Steps::new();
        follow(&world, &mut maker, &mut steps);
        Self { world, maker, quote, unmined, steps }
    }

    /// Sends all that is due, and gives the verdicts together, as a node does that was busy meanwhile.
    /// Returns what was accepted.
    fn submit(&mut self) -> Vec<Txid> {
        let Self { maker, steps, .. } = self;
        let fitting = Vec::from_iter(self.unmined.iter().take(25).map(Transaction::compute_txid));
        let mut accepted = Vec::new();
        loop {
            maker.save();
            let sent = std::iter::from_fn(|| Some(maker.wallet.poll_send()?.txid));
            let (sent, sending) = count_steps(|| Vec::from_iter(sent));
            if sent.is_empty() {
                return accepted;
            }
            accepted.extend(sent.iter().filter(|txid| fitting.contains(txid)));
            let error = |txid| (!fitting.contains(&txid)).then_some("too-long-mempool-chain");
            let verdicts = Vec::from_iter(sent.into_iter().map(|txid| (txid, error(txid).into())));
            *steps.entry("sending").or_default() += sending;
            *steps.entry("verdicts").or_default() +=
                count_steps(|| maker.wallet.take_verdicts(verdicts)).1;
        }
    }

    fn mine(&mut self, count: usize) {
        self.world.mine_only(self.unmined.drain(..count).collect());
        follow(&self.world, &mut self.maker, &mut self.steps);
    }

    fn search(&mut self) {
        let (mut line, time) = (Line::to([Provider::pruned(0)]), Duration::from_secs(120));
        line.run((&self.world, &self.world.shown()), &mut self.maker.wallet, time, |_| {});
    }

    fn everyday_calls(&mut self) {
        everyday_calls(&self.world, &mut self.maker, self.quote, &mut self.steps);
    }
}

#[test]
fn a_fork_under_a_busy_maker_costs_each_call_no_more_than_its_swaps() {
    assert_linear(160, |fills| {
        let mut it = Refill::of(fills);
        it.submit();
        it.search();
        it.everyday_calls();
        it.mine(25);
        it.submit();
        it.search();
        let (first_refused, _) = it.maker.wallet.stalled_swaps()[0];
        let (shown, cancel) = (it.world.shown(), Action::Cancel(first_refused - 10));
        let agreed = preview(&mut it.maker, &it.world, cancel.clone()).unwrap().agreed;
        let cancel = Order { agreed, ..cancel.into() };
        let (outcome, cancelling) = count_steps(|| it.maker.wallet.place(&shown, 0, &cancel));
        outcome.unwrap();
        it.steps.insert("cancel", cancelling);
        it.submit();
        it.everyday_calls();
        it.mine(25);
        it.submit();
        it.everyday_calls();
        it.steps.insert("withdraw", count_steps(|| it.maker.wallet.withdraw_all()).1);
        it.steps.insert("restart", count_steps(|| it.maker.restart(&it.world)).1);
        it.steps
    });
}

#[test]
fn every_swap_of_a_chain_that_is_too_long_for_full_nodes_is_sent_again_in_its_turn() {
    let mut it = Refill::of(100);
    for _ in 0..4 {
        assert_eq!(it.submit().len(), 25);
        it.mine(25);
    }
    let fills = it.maker.items().into_iter().filter(|item| item.quote == Some(it.quote));
    assert_eq!(Vec::from_iter(fills.map(|fill| fill.state)), [State::Confirmed; 100]);
}

#[test]
fn limit_orders_on_one_coin_cost_their_number_plus_their_fills() {
    assert_linear(40, |fills| {
        let (mut world, mut maker, mut taker) = rich_market();
        let quotes = Vec::from_iter((0..(fills / 5).min(64)).map(|nth| {
            let terms = Terms { side: Side::Buy, tokens: Tokens(5_000), price: 5_000_000 - nth };
            let (fee_rate, max_fee, lots, allow_crossing) = Default::default();
            let mandate =
                Mandate { terms, fee_rate, max_fee, lots, ends: Some(60), allow_crossing };
            let largest = maker.wallet.outputs(&world.shown()).unwrap().outputs.into_iter();
            let root = largest.max_by_key(|output| output.coin).map(|output| output.outpoint);
            let mut ties = Ties { root, ..Ties::default() };
            maker
                .wallet
                .place_rest(&world.shown(), (0, &mut ties), &mandate, terms.tokens)
                .unwrap();
            *maker.wallet.quote_items().last().unwrap()
        }));
        fill(&mut world, [&mut maker, &mut taker], quotes[0], fills);
        let mut steps = Steps::new();
        everyday_calls(&world, &mut maker, quotes[0], &mut steps);
        let swapping = count_steps(|| swap(&mut world, &mut maker, &mut taker, quotes[0], 1)).1;
        steps.insert("swap", swapping);
        world.mine(1);
        follow(&world, &mut maker, &mut steps);
        steps.insert("withdraw", count_steps(|| maker.wallet.withdraw_all()).1);
        steps
    });
}

#[test]
fn a_stream_that_is_far_behind_gets_every_event_a_few_at_a_time() {
    let (world, mut maker, _) = market();
    let start = maker.wallet.cursor();
    for _ in 0..250 {
        quoted(&world, &mut maker);
        maker.wallet.withdraw_all();
    }
    let (mut cursor, mut read) = (start, Vec::new());
    while cursor != maker.wallet.cursor() {
        let events = maker.wallet.events_after(cursor).unwrap();
        assert!(events.len() <= EVENTS_AT_ONCE);
        cursor = events.last().unwrap().cursor;
        read.extend(events);
    }
    assert_eq!((read.len(), read), (3 * 250, maker.wallet.events(start.number).unwrap()));
}

#[test]
fn tracing_the_ancestors_of_many_deposits_costs_each_turn_no_more_than_their_number() {
    assert_linear(20, |deposits| {
        let (mut world, mut shop, payer) = rich_market();
        let (script, payer) = (shop.wallet.receive(true).coin_script, Cheat::new(&payer));
        let coin = payer.coin(&world);
        let own = prevout(&world, coin).script_pubkey;
        let coins = vec![output(499_990_000 / deposits - 100, &own); deposits as usize];
        let coins = payer.sign(&world, build(&[coin], coins));
        world.send(coins.clone()).unwrap();
        world.mine(1);
        for vout in 0..deposits as u32 {
            let mut from = OutPoint::new(coins.compute_txid(), vout);
            for to in [&own, &script] {
                let paid = output(prevout(&world, from).value.to_sat() - 500, to);
                let payment = payer.sign(&world, build(&[from], vec![paid]));
                from = OutPoint::new(payment.compute_txid(), 0);
                world.send(payment).unwrap();
            }
        }
        wait(&mut world, &mut shop, 1);
        world.reorganise(1, Vec::new());
        world.base.forget_pending();
        shop.sync(&mut world);
        world.mine(6);
        shop.observe(&world, &world.shown());
        let (mut line, shown) = (Line::to([Provider::honest()]), world.shown());
        let mut turn = || line.run((&world, &shown), &mut shop.wallet, ROUND_TRIP, |_| {});
        let mut longest = 0;
        (0..100).for_each(|_| longest = count_steps(&mut turn).1.max(longest));
        let asked = line.count(|query| matches!(query, Query::Ancestors { .. }));
        assert_eq!(asked as u64, deposits);
        Steps::from([("a turn of the search", longest)])
    });
}

#[test]
fn a_restored_desk_reads_each_swept_deposit_once() {
    assert_linear(25, |deposits| {
        let (mut world, mut desk, _) = market();
        crate::desk::open(&mut desk, 1).unwrap();
        let customers = vec![kestrel_wallet::api::NewCustomer { index: Some(0), label: None }];
        let new = kestrel_wallet::api::NewCustomers { customers, resume_from: None };
        let given = kestrel_wallet::Desk(&mut desk.wallet).give(new).unwrap();
        let script = crate::desk::script(&world, &given.customers[0].token_address);
        for _ in 0..deposits {
            world.pay(&script, 1_000, 7);
            world.mine(1);
        }
        wait(&mut world, &mut desk, 7);
        desk.place(&mut world, Action::SweepDeposits);
        world.mine(1);
        let mut words = desk.restored(&mut world, 0);
        crate::desk::open(&mut words, 1).unwrap();
        words.sync(&mut world);
        assert!(words.items().len() as u64 > deposits);
        Steps::from([("info", count_steps(|| words.wallet.info()).1)])
    });
}
