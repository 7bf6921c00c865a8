//! Deposit addresses, their sweeps, and the feed of deposits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::{OutPoint, ScriptBuf};
use kestrel_wallet::api::{
    Customer, DepositRow, DepositState, Deposits, NewCustomer, NewCustomers, Placement, Units,
    Unswept,
};
use kestrel_wallet::limits::FINAL_DEPTH;
use kestrel_wallet::query::Query;
use kestrel_wallet::{Action, Desk, Destination, Error, Ledger, Review, Signer, read_psbts};
use proptest::prelude::*;

use crate::providers::{Line, Provider};
use crate::trader::{TOKENS, Trader, market, send};
use crate::world::World;

const CUSTOMERS: u32 = 60;

/// A desk's own records: each outpoint's last row.
#[derive(Default)]
struct Books {
    cursor: Option<String>,
    rows: BTreeMap<OutPoint, DepositRow>,
    restarts: usize,
}

impl Books {
    fn read_page(&mut self, trader: &Trader, limit: usize) -> Deposits {
        let page = Deposits::after(&trader.wallet, self.cursor.as_deref(), limit).unwrap();
        if page.restarted {
            self.rows.clear();
            self.restarts += 1;
        }
        self.rows.extend(page.deposits.iter().map(|row| (row.deposit.outpoint, row.clone())));
        self.cursor = Some(page.cursor.clone());
        page
    }

    /// Gives the states of the new rows that pay deposit addresses.
    fn read(&mut self, trader: &mut Trader, world: &World) -> Vec<DepositState> {
        trader.wallet.follow(&world.shown());
        trader.save();
        let mut states = Vec::new();
        loop {
            let page = self.read_page(trader, 2);
            states.extend(page.deposits.iter().filter(|it| it.deposit_address).map(|it| it.state));
            if !page.more {
                return states;
            }
        }
    }
}

pub fn open(trader: &mut Trader, count: u32) -> Result<(), Error> {
    let mut desk = Desk(&mut trader.wallet);
    desk.open(desk.lacking(count)?.derive(|indexes, key| indexes.map(key).collect()))
}

fn desk() -> (World, Trader) {
    let (mut world, mut desk, _) = market();
    open(&mut desk, CUSTOMERS).unwrap();
    desk.sync(&mut world);
    (world, desk)
}

fn give(trader: &mut Trader, index: Option<u32>, label: &str) -> Result<Customer, Error> {
    let customers = vec![NewCustomer { index, label: Some(label.into()) }];
    let given = Desk(&mut trader.wallet).give(NewCustomers { customers, resume_from: None });
    trader.save();
    Ok(given?.customers.remove(0))
}

pub fn script(world: &World, address: &str) -> ScriptBuf {
    match world.network.destination(address).unwrap() {
        Destination::Coin(script) => script,
        Destination::Tokens(owner) => owner.script().into(),
    }
}

pub fn pay(world: &mut World, desk: &mut Trader, index: u32, sats: u64, tokens: u64) -> OutPoint {
    let to = give(desk, Some(index), "").unwrap();
    let address = if tokens > 0 { to.token_address } else { to.coin_address };
    world.pay(&script(world, &address), sats, tokens)
}

fn totals(trader: &mut Trader, world: &World) -> (i128, i128) {
    let balance = trader.balance(world);
    (balance.tokens.total.0, balance.coin.total.unwrap().0)
}

fn unswept(tokens: i128, coin: i128) -> Option<Unswept> {
    Some(Unswept { tokens: Units(tokens), coin: Some(Units(coin)), sweeping: Default::default() })
}

#[test]
fn deposits_are_apart_until_they_are_swept_and_every_copy_gives_the_same_totals() {
    let (mut world, mut desk) = desk();
    let (tokens, coin) = totals(&mut desk, &world);
    pay(&mut world, &mut desk, CUSTOMERS - 1, 50_000, 0);
    pay(&mut world, &mut desk, 0, 1_000, 70);
    world.mine(FINAL_DEPTH);
    desk.sync(&mut world);
    assert_eq!(desk.balance(&world).deposits, unswept(70, 51_000));
    assert_eq!(totals(&mut desk, &world), (tokens, coin));
    assert_eq!((desk.balance(&world).outside_ring, desk.balance(&world).not_counted), (0, None));
    let to = desk.wallet.receive(false).token_address;
    let refusal = desk.order(&mut world, send(&to, TOKENS + 1)).unwrap_err().to_string();
    assert!(refusal.contains("70 KST more is on deposit addresses"), "{refusal}");
    assert!(desk.wallet.csv().unwrap().contains(",unswept,-70,-0.00051,"));
    assert!(desk.order(&mut world, Action::SweepDeposits).is_err(), "they are not final");
    assert!(desk.order(&mut world, Action::Migrate).is_err());

    world.mine(1);
    desk.restart(&world);
    desk.sync(&mut world);
    let fee = desk.place(&mut world, Action::SweepDeposits).fee.unwrap().0;
    pay(&mut world, &mut desk, 5, 9_000, 0);
    world.mine(1);
    let mut words = desk.restored(&mut world, 0);
    let swept = (tokens + 70, coin + 51_000 - fee);
    assert_eq!((totals(&mut words, &world), words.balance(&world).deposits), (swept, None));
    open(&mut words, CUSTOMERS).unwrap();
    assert_eq!(words.balance(&world).deposits.unwrap().coin, None, "it has yet to search");
    let (watcher, backup) = (desk.watched(&mut world), desk.backed_up(&world));
    for mut copy in [words, watcher, backup, desk] {
        copy.sync(&mut world);
        assert_eq!(totals(&mut copy, &world), swept);
        assert_eq!(copy.balance(&world).deposits, unswept(0, 9_000));
        let mut books = Books::default();
        books.read(&mut copy, &world);
        let rows = books.rows.values().filter(|row| row.deposit_address);
        assert_eq!(BTreeSet::from_iter(rows.map(|row| row.index)), [0, 5, CUSTOMERS - 1].into());
    }
}

#[test]
fn no_deposit_address_goes_to_two_customers() {
    let (mut world, mut desk) = desk();
    let ann = give(&mut desk, None, "Ann").unwrap();
    assert_eq!(give(&mut desk, Some(0), "Ann").unwrap(), ann);
    assert_eq!(give(&mut desk, None, "").unwrap().index, 1);
    assert_eq!(give(&mut desk, Some(7), "Bob").unwrap().index, 7);
    desk.restart(&world);
    for (index, label) in [(0, "Eve"), (0, ""), (1, ""), (1, "Eve"), (7, "Eve"), (CUSTOMERS, "")] {
        assert!(give(&mut desk, Some(index), label).is_err(), "{index} {label}");
    }
    let batch = |desk: &mut Trader, indexes: &[Option<u32>], resume_from| {
        let customers = indexes.iter().map(|&index| NewCustomer { index, label: None }).collect();
        let given = Desk(&mut desk.wallet).give(NewCustomers { customers, resume_from })?;
        Ok(Vec::from_iter(given.customers.iter().map(|it| it.index)))
    };
    assert!(batch(&mut desk, &[Some(9), Some(9)], None).is_err());
    assert_eq!(batch(&mut desk, &[None; 53], None), Err(Error::NoDepositAddress { count: 60 }));
    assert_eq!(batch(&mut desk, &[None, Some(8), None], None), Ok(vec![9, 8, 10]));

    let mut backup = desk.backed_up(&world);
    pay(&mut world, &mut desk, 20, 9_000, 0);
    world.mine(1);
    assert!(matches!(batch(&mut backup, &[None], Some(0)), Err(Error::Rescanning(_))));
    backup.sync(&mut world);
    assert_eq!(batch(&mut backup, &[None], None), Err(Error::DepositsNeedResumption { next: 21 }));
    assert_eq!(batch(&mut backup, &[None], Some(CUSTOMERS - 1)), Ok(vec![CUSTOMERS - 1]));
    assert!(batch(&mut backup, &[None], Some(0)).is_err() && open(&mut backup, 59).is_err());
    open(&mut backup, CUSTOMERS + 1).unwrap();
    backup.sync(&mut world);
    assert_eq!(batch(&mut backup, &[None], None), Ok(vec![CUSTOMERS]));
}

#[test]
fn a_deposit_is_final_only_once_it_is_deep_and_certified_and_a_deep_fork_is_told() {
    use DepositState::*;
    let ((mut world, mut desk), mut books) = (desk(), Books::default());
    let ann = give(&mut desk, None, "Ann").unwrap();
    let outpoint = world.pay(&script(&world, &ann.coin_address), 9_000, 0);
    let mut step = |world: &mut World, certified| {
        world.certify_up_to(certified);
        desk.restart(world);
        desk.sync(world);
        books.read(&mut desk, world)
    };
    world.mine(1);
    let height = world.height();
    assert_eq!(step(&mut world, u32::MAX), [Confirmed]);
    world.mine(FINAL_DEPTH - 1);
    assert_eq!(step(&mut world, u32::MAX), []);
    world.mine(1);
    assert_eq!(step(&mut world, height + FINAL_DEPTH - 1), []);
    assert_eq!(step(&mut world, height + FINAL_DEPTH), [Final]);
    assert_eq!(step(&mut world, u32::MAX), []);

    let payment = world.transaction(outpoint.txid).unwrap().clone();
    world.reorganise(FINAL_DEPTH + 1, Vec::new());
    assert_eq!(step(&mut world, u32::MAX), [Reorged]);
    world.reorganise(FINAL_DEPTH + 2, vec![payment]);
    assert_eq!(step(&mut world, height - 1), [Confirmed]);
    assert_eq!(step(&mut world, u32::MAX), [Final]);
    let row = &books.rows[&outpoint];
    assert_eq!(
        (row.deposit.label.as_deref(), &row.deposit.address),
        (Some("Ann"), &ann.coin_address)
    );
    assert_eq!((row.txid, row.deposit.coin, books.restarts), (outpoint.txid, Units(9_000), 0));
    assert!(Deposits::after(&desk.wallet, Some("12"), 1).is_err());
}

#[test]
fn a_sweep_leaves_a_deposit_until_six_certified_blocks_lie_on_it() {
    let (mut world, mut desk) = desk();
    pay(&mut world, &mut desk, 1, 9_000, 0);
    world.certify_up_to(world.height() + FINAL_DEPTH);
    world.mine(2 * FINAL_DEPTH);
    desk.sync(&mut world);
    let refusal = desk.order(&mut world, Action::SweepDeposits).unwrap_err().to_string();
    assert!(refusal.contains("no final deposit"), "{refusal}");
    world.certify_up_to(u32::MAX);
    desk.place(&mut world, Action::SweepDeposits);
}

#[test]
fn the_cursor_of_a_disk_that_was_put_back_begins_again() {
    let ((mut world, mut desk), mut books) = (desk(), Books::default());
    let image = desk.folder();
    let lost = pay(&mut world, &mut desk, 1, 9_000, 0);
    world.mine(1);
    desk.sync(&mut world);
    books.read(&mut desk, &world);
    desk.put_back(&world, &image);
    let lost = world.transaction(lost.txid).unwrap().clone();
    world.reorganise(1, Vec::new());
    world.mine_only(vec![lost]);
    desk.sync(&mut world);
    assert_eq!(books.read(&mut desk, &world), [DepositState::Confirmed]);
    assert_eq!(books.restarts, 1);
}

#[test]
fn a_copy_with_fewer_deposit_addresses_refuses_the_cursor() {
    let (_, desk) = desk();
    let cursor = Deposits::after(&desk.wallet, None, 1).unwrap().cursor;
    let (_, mut copy, _) = market();
    for count in [CUSTOMERS - 1, CUSTOMERS] {
        let refusal = Deposits::after(&copy.wallet, Some(&cursor), 1).unwrap_err();
        assert!(refusal.to_string().contains(&format!("deposits open {CUSTOMERS}")), "{refusal}");
        open(&mut copy, count).unwrap();
    }
    Deposits::after(&copy.wallet, Some(&cursor), 1).unwrap();
}

#[test]
fn a_restored_wallet_vouches_for_no_sum_until_it_has_its_addresses_and_has_searched_for_them() {
    let (mut world, mut desk) = desk();
    pay(&mut world, &mut desk, 7, 9_000, 0);
    world.mine(FINAL_DEPTH + 1);
    let read = |trader: &mut Trader, world: &World| {
        trader.wallet.follow(&world.shown());
        let page = Deposits::after(&trader.wallet, None, 100).unwrap();
        let rows = page.deposits.iter().filter(|row| row.deposit_address).count();
        (rows, page.final_to, page.incomplete)
    };
    let whole = (1, Some(world.height() - FINAL_DEPTH), None);
    desk.sync(&mut world);
    assert_eq!(read(&mut desk, &world), whole);

    let mut words = desk.restored(&mut world, 0);
    let (rows, final_to, why) = read(&mut words, &world);
    assert_eq!((rows, final_to), (0, None));
    assert!(why.unwrap().contains("deposits open"));
    open(&mut words, CUSTOMERS).unwrap();
    assert!(matches!(read(&mut words, &world), (0, None, Some(_))));
    words.sync(&mut world);
    assert_eq!(read(&mut words, &world), whole);
}

#[test]
fn one_honest_provider_shows_a_deposit_that_the_others_hide_however_late_it_answers() {
    let ((mut world, mut desk), mut books) = (desk(), Books::default());
    pay(&mut world, &mut desk, 44, 9_000, 0);
    world.mine(40);
    desk.observe(&world, &world.shown());
    let slow = Provider { delay: Duration::from_secs(20), ..Provider::honest() };
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), slow]);
    let (shown, mut was_held) = (world.shown(), false);
    for _ in 0..120 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &shown), &mut desk.wallet, Duration::from_secs(1), |_| {});
        let balance = desk.balance(&world);
        let has_block = balance.coin.block.height + 40 > world.height();
        let (stated, page) = (balance.deposits.unwrap().coin, books.read_page(&desk, 9));
        assert!(
            stated.is_none_or(|it| it == Units(if has_block { 9_000 } else { 0 })),
            "{balance:?}"
        );
        assert!(page.incomplete.is_some() || books.rows.values().any(|row| row.index == 44));
        was_held |= !has_block;
    }
    assert_eq!((was_held, desk.balance(&world).deposits), (true, unswept(0, 9_000)));
}

#[test]
fn a_desk_that_was_away_asks_providers_about_none_of_its_keys() {
    let (mut world, mut desk) = desk();
    open(&mut desk, 3_000).unwrap();
    desk.sync(&mut world);
    pay(&mut world, &mut desk, 2_999, 9_000, 0);
    world.mine(300);
    desk.restart(&world);
    desk.observe(&world, &world.shown());
    let mut line = Line::to([Provider::honest()]);
    line.run((&world, &world.shown()), &mut desk.wallet, Duration::from_secs(60), |_| {});
    assert_eq!(desk.balance(&world).deposits, unswept(0, 9_000));
    assert!(!line.providers[0].asked.iter().any(|query| matches!(query, Query::Opening(_))));
}

#[test]
fn an_outside_signer_signs_a_sweep_and_takes_no_deposit_address_for_its_own() {
    let (mut world, mut desk) = desk();
    pay(&mut world, &mut desk, 3, 50_000, 0);
    pay(&mut world, &mut desk, 4, 1_000, 70);
    world.mine(FINAL_DEPTH + 1);
    let (mut watcher, signer) = (desk.watched(&mut world), Signer::new(&desk.seed(), 1));
    let to = give(&mut watcher, Some(9), "").unwrap();
    let addresses = [to.token_address, to.coin_address];
    assert_eq!(signer.deposit_addresses(&world.network, 9).as_ref(), Some(&addresses));

    let Ok(Placement::Unsigned(payment)) = watcher.ask(&world, send(&addresses[1], 7_000)) else {
        panic!()
    };
    let review = signer.review(&world.network, &read_psbts(&payment.psbts.join("\n")).unwrap()[0]);
    let Ok(Review::Transaction { coin, fee, .. }) = review else { panic!() };
    assert_eq!(coin.0, -7_000 - fee.0);

    let Ok(Placement::Unsigned(sweep)) = watcher.ask(&world, Action::SweepDeposits) else {
        panic!()
    };
    let psbts = watcher.sign(&world, &sweep);
    watcher.wallet.place_signed(&world.shown(), 0, sweep.unsigned, &psbts).unwrap();
    watcher.flush(&mut world);
    world.mine(1);
    watcher.sync(&mut world);
    assert_eq!(watcher.balance(&world).deposits, unswept(0, 0));
    assert_eq!(totals(&mut watcher, &world).0, i128::from(TOKENS) + 70);
}

#[derive(Clone, Debug)]
enum Move {
    Pay(u32, bool),
    /// One of the desk's customers pays another, by a withdrawal.
    Withdraw(u32),
    Mine(u32),
    Fork(u32),
    Sync {
        skips: bool,
    },
    Restart,
    /// Each with how many blocks are not certified now, whatever was before.
    Sweep(u32),
    ReadPage(u32),
}

fn moves() -> impl Strategy<Value = Vec<Move>> {
    let any_move = prop_oneof![
        4 => (0..CUSTOMERS, any::<bool>()).prop_map(|(index, is_token)| Move::Pay(index, is_token)),
        1 => (0..CUSTOMERS).prop_map(Move::Withdraw),
        4 => (1..8u32).prop_map(Move::Mine),
        2 => (1..10u32).prop_map(Move::Fork),
        4 => any::<bool>().prop_map(|skips| Move::Sync { skips }),
        1 => Just(Move::Restart),
        1 => prop_oneof![Just(0), 0..12u32].prop_map(Move::Sweep),
        5 => (0..12u32).prop_map(Move::ReadPage),
    ];
    prop::collection::vec(any_move, 10..50)
}

fn read_beside(moves: Vec<Move>) {
    let ((mut world, mut desk), mut books) = (desk(), Books::default());
    let (first, mut paid) = (world.height(), BTreeSet::new());
    let (mut ever_certified, mut deposits) = (BTreeSet::new(), BTreeSet::new());
    world.certify_up_to(first);
    for next in moves {
        if let Move::Sweep(lag) | Move::ReadPage(lag) = next {
            world.certify_up_to(world.height().saturating_sub(lag));
        }
        let certified = first..=world.shown().certified().map_or(0, |block| block.height);
        ever_certified.extend(certified.map(|height| world.shown_at(height).block()));
        let is_final = |world: &World, height: u32| {
            height + FINAL_DEPTH <= world.height()
                && ever_certified.contains(&world.shown_at(height + FINAL_DEPTH).block())
        };
        match next {
            Move::Pay(index, is_token) => {
                paid.insert(index);
                deposits.insert(pay(&mut world, &mut desk, index, 9_000, u64::from(is_token)));
            }
            Move::Withdraw(index) => {
                paid.insert(index);
                let to = give(&mut desk, Some(index), "").unwrap().token_address;
                _ = desk.order(&mut world, send(&to, 1));
            }
            Move::Mine(count) => world.mine(count),
            Move::Fork(depth) => world.reorganise(depth.min(world.height() - first), Vec::new()),
            Move::Sync { skips } => {
                skips.then(|| desk.skip(&world));
                desk.sync(&mut world);
            }
            Move::Restart => desk.restart(&world),
            Move::Sweep(_) => {
                let Ok(sweep) = desk.order(&mut world, Action::SweepDeposits) else { continue };
                for from in
                    world.inputs(sweep.txid.unwrap()).iter().filter(|it| deposits.contains(it))
                {
                    let holds = |height: &u32| {
                        world
                            .shown_at(*height)
                            .at
                            .transactions
                            .iter()
                            .any(|tx| tx.compute_txid() == from.txid)
                    };
                    let height = (first..=world.height()).find(holds);
                    assert!(height.is_some_and(|height| is_final(&world, height)), "{from}");
                }
            }
            Move::ReadPage(_) => {
                desk.wallet.follow(&world.shown());
                desk.save();
                for row in books.read_page(&desk, 1).deposits {
                    let is_safe = row.block.is_some_and(|block| {
                        world.shown().contains(block) == Some(true)
                            && is_final(&world, block.height)
                    });
                    assert!(row.state != DepositState::Final || is_safe, "{row:?}");
                }
            }
        }
    }
    world.certify_up_to(u32::MAX);
    desk.sync(&mut world);
    world.mine(FINAL_DEPTH + 1);
    desk.sync(&mut world);
    books.read(&mut desk, &world);

    let addresses = paid.into_iter().flat_map(|index| {
        let to = give(&mut desk, Some(index), "").unwrap();
        [to.token_address, to.coin_address].map(|address| (script(&world, &address), index))
    });
    let (addresses, mut mined) = (BTreeMap::from_iter(addresses), BTreeMap::new());
    for block in (first..=world.height()).map(|height| world.shown_at(height)) {
        for tx in &block.at.transactions {
            for (vout, output) in (0..).zip(&tx.output) {
                let at = OutPoint::new(tx.compute_txid(), vout);
                let mut made = block.at.delta.created.iter().chain(&block.at.delta.transient);
                let tokens = made.find(|it| it.0 == at).map_or(0, |it| it.1.amount.0);
                let row = |&index| {
                    (at, (index, DepositState::Final, Some(block.block()), Some(tokens.into())))
                };
                mined.extend(addresses.get(&output.script_pubkey).map(row));
            }
        }
    }
    let rows = books
        .rows
        .iter()
        .filter(|(_, row)| row.deposit_address && row.state != DepositState::Reorged);
    let rows = rows.map(|(at, row)| {
        (*at, (row.index, row.state, row.block, row.deposit.tokens.or(row.deposit.claimed_tokens)))
    });
    assert_eq!(BTreeMap::from_iter(rows), mined);
    assert_eq!(books.restarts, 0);
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn a_reader_that_keeps_each_last_row_agrees_with_the_chain(moves in moves()) {
        read_beside(moves);
    }
}

#[test]
fn a_deposit_keeps_its_tokens_if_a_fork_puts_its_sweep_into_the_same_block() {
    use Move::*;
    read_beside(vec![Pay(0, true), Mine(7), Sync { skips: false }, Sweep(0), Fork(7)]);
}

#[test]
fn no_block_is_called_complete_before_it_is_searched_for_newly_opened_addresses() {
    let (mut world, mut desk) = desk();
    let address = give(&mut desk, Some(3), "").unwrap().coin_address;
    let Ok(Destination::Coin(script)) = world.network.destination(&address) else { panic!() };
    world.pay(&script, 9_000, 0);
    world.mine(1);
    let paid_at = world.height();
    world.mine(20);
    let mut copy = desk.restored(&mut world, 0);
    open(&mut copy, CUSTOMERS).unwrap();
    copy.save();
    for _ in 0..2 {
        copy.wallet.follow(&world.shown());
        let feed = Deposits::after(&copy.wallet, None, 9).unwrap();
        let from = [feed.incomplete_from, copy.wallet.history(None, 1, false).incomplete_from];
        assert!(from.iter().all(|it| it.is_some_and(|it| it <= paid_at)), "{from:?}");
        copy.restart(&world);
    }
    copy.sync(&mut world);
    assert_eq!(copy.wallet.history(None, 1, false).incomplete_from, None);
}
