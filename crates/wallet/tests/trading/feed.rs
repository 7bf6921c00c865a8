//! A reader that follows the feed of deposits with one cursor ends with the truth.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::{OutPoint, ScriptBuf};
use kestrel_chain::BlockId;
use kestrel_ledger::Delta;
use kestrel_traffic::Payment;
use kestrel_wallet::api::{
    DepositRow, DepositState, Deposits, Kind, NewCustomer, NewCustomers, TaxPeriod, Units,
};
use kestrel_wallet::limits::FINAL_DEPTH;
use kestrel_wallet::{Action, Desk, Ledger, Releases, Subject};
use proptest::prelude::*;

use crate::cheat::{Cheat, output};
use crate::desk::{open, script};
use crate::large_blocks::{block_on, extend_paying};
use crate::providers::{Line, Provider};
use crate::trader::{HONEST, TOKENS, Trader, market, send};
use crate::world::{Shown, World};

const CUSTOMERS: u32 = 8;

/// A desk, and the chain that pays its customers.
struct Office {
    world: World,
    desk: Trader,
    /// Each customer's addresses, for tokens and for coin.
    scripts: Vec<[ScriptBuf; 2]>,
    stranger: String,
    opened_at: u32,
}

impl Office {
    fn new() -> Self {
        let (mut world, mut desk, mut stranger) = market();
        open(&mut desk, CUSTOMERS).unwrap();
        desk.sync(&mut world);
        let customers = (0..CUSTOMERS).map(|it| NewCustomer { index: Some(it), label: None });
        let asked = NewCustomers { customers: customers.collect(), resume_from: None };
        let given = Desk(&mut desk.wallet).give(asked).unwrap().customers.into_iter();
        let scripts =
            given.map(|it| [it.token_address, it.coin_address].map(|it| script(&world, &it)));
        let (scripts, stranger) = (scripts.collect(), stranger.wallet.receive(false).token_address);
        desk.save();
        Self { opened_at: world.height(), world, desk, scripts, stranger }
    }

    fn pay(&mut self, customer: u32, sats: u64, tokens: u64) -> OutPoint {
        self.world.pay(&self.scripts[customer as usize][usize::from(tokens == 0)], sats, tokens)
    }

    fn mine(&mut self, count: u32) {
        self.world.mine(count);
        self.desk.sync(&mut self.world);
    }

    /// Takes 500 KST, sweeps them and pays a withdrawal. Gives the deposit and the sweep's height.
    fn take_and_spend(&mut self) -> (OutPoint, u32) {
        let deposit = self.pay(7, 546, 500);
        self.mine(FINAL_DEPTH + 1);
        self.desk.place(&mut self.world, Action::SweepDeposits);
        let swept_at = self.world.height() + 1;
        self.mine(20);
        self.desk.place(&mut self.world, send(&self.stranger, TOKENS + 70));
        self.mine(20);
        (deposit, swept_at)
    }

    fn restored(&self) -> Trader {
        let mut copy = self.desk.restored_unsynced(&self.world, 0);
        open(&mut copy, CUSTOMERS).unwrap();
        copy.save();
        copy
    }

    /// Each deposit's block, tokens and coin.
    fn truth(&self) -> BTreeMap<OutPoint, (BlockId, Units, Units)> {
        let mut deposits = BTreeMap::new();
        for shown in (self.opened_at..=self.world.height()).map(|it| self.world.shown_at(it)) {
            let delta = &shown.at.delta;
            for tx in &shown.at.transactions {
                for (vout, output) in (0..).zip(&tx.output) {
                    if self.scripts.iter().flatten().any(|it| *it == output.script_pubkey) {
                        let at = OutPoint::new(tx.compute_txid(), vout);
                        let mut made = delta.created.iter().chain(&delta.transient);
                        let tokens = made.find(|it| it.0 == at).map_or(0, |it| it.1.amount.0);
                        let coin = output.value.to_sat();
                        deposits.insert(at, (shown.block(), tokens.into(), coin.into()));
                    }
                }
            }
        }
        deposits
    }
}

/// The last row of each payment to a customer.
#[derive(Default)]
struct Reader {
    cursor: Option<String>,
    rows: BTreeMap<OutPoint, DepositRow>,
}

impl Reader {
    fn read_page(&mut self, node: &Trader) -> Deposits {
        let page = Deposits::after(&node.wallet, self.cursor.as_deref(), 1).unwrap();
        if page.restarted {
            self.rows.clear();
        }
        assert!(page.deposits.iter().all(|row| row.block <= page.block), "{page:#?}");
        let rows = page.deposits.iter().filter(|row| row.deposit_address);
        self.rows.extend(rows.map(|row| (row.deposit.outpoint, row.clone())));
        self.cursor = Some(page.cursor.clone());
        page
    }

    fn read(&mut self, node: &Trader) -> Deposits {
        std::iter::repeat_with(|| self.read_page(node)).take(999).find(|it| !it.more).unwrap()
    }

    fn row(&self, at: OutPoint) -> Option<(DepositState, Option<Units>)> {
        self.rows.get(&at).map(|row| (row.state, row.deposit.tokens))
    }
}

/// Searches for some seconds, while the node hears so many of the providers.
fn search(node: &mut Trader, world: &World, line: &mut Line, heard: usize, seconds: u32) {
    node.observe(world, &world.shown());
    for _ in 0..seconds {
        line.providers[..heard].iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((world, &world.shown()), &mut node.wallet, Duration::from_secs(1), |_| {});
    }
    node.save();
}

fn hiding(is_hidden: impl Fn(u32) -> bool + 'static) -> Provider {
    Provider::lying(move |height, entries| entries.retain(|_| !is_hidden(height)))
}

fn honest() -> Line {
    Line::to([(); 3].map(|()| Provider::honest()))
}

const PROVED: Option<(DepositState, Option<Units>)> = Some((DepositState::Final, Some(Units(500))));

#[test]
fn a_standby_that_catches_up_calls_a_deposit_final_only_with_its_amount() {
    let (mut office, mut reader) = (Office::new(), Reader::default());
    let mut standby = office.desk.copied(&office.world);
    let (deposit, _) = office.take_and_spend();
    standby.skip(&office.world);
    standby.wallet.follow(&office.world.shown());
    for height in office.opened_at..=office.world.height() {
        standby.search_to(&office.world, HONEST, true, height);
        standby.wallet.conclude(&[HONEST], &[], &[HONEST], u32::MAX);
        reader.read(&standby);
        assert_ne!(reader.row(deposit), Some((DepositState::Final, None)), "at {height}");
    }
    assert_eq!(reader.row(deposit), PROVED);
}

#[test]
fn a_hidden_sweep_proves_no_zero_and_the_amount_follows_once_it_is_found() {
    let (mut office, mut reader) = (Office::new(), Reader::default());
    let (deposit, swept_at) = office.take_and_spend();
    let (mut copy, liar) = (office.restored(), || hiding(move |height| height == swept_at));
    let mut line = Line::to([liar(), liar(), Provider::mute()]);
    search(&mut copy, &office.world, &mut line, 2, 60);
    reader.read(&copy);
    assert_eq!(reader.rows[&deposit].deposit.tokens, None);

    copy.restart(&office.world);
    search(&mut copy, &office.world, &mut Line::to([liar(), liar(), Provider::honest()]), 3, 9);
    reader.read(&copy);
    assert_eq!(reader.row(deposit), PROVED);
    assert_eq!(reader.read_page(&copy).deposits, []);
}

#[test]
fn a_copy_that_replayed_a_sweep_before_it_had_the_addresses_proves_the_deposit() {
    let (mut office, mut reader) = (Office::new(), Reader::default());
    let mut copy = office.desk.restored(&mut office.world, 0);
    let (deposit, _) = office.take_and_spend();
    copy.sync(&mut office.world);
    open(&mut copy, CUSTOMERS).unwrap();
    copy.sync(&mut office.world);
    reader.read(&copy);
    assert_eq!(reader.row(deposit), PROVED);
}

#[test]
fn the_amounts_of_a_revoked_release_leave_the_readers_books() {
    let (mut office, mut reader) = (Office::new(), Reader::default());
    let mut releases = Releases { trusted: [[1; 32]].into(), ..Releases::default() };
    office.desk.wallet.note_releases(&releases);
    let deposit = office.pay(7, 546, 500);
    office.world.mine(1);
    let shown = office.world.shown();
    office.desk.wallet.observe(shown.block(), &shown.at.bundle, &Delta::default());
    office.desk.skip(&office.world);
    office.mine(FINAL_DEPTH);
    reader.read(&office.desk);
    assert_eq!(reader.row(deposit), Some((DepositState::Final, Some(Units(0)))));

    releases.withdrawn = std::mem::take(&mut releases.trusted);
    office.desk.restart(&office.world);
    office.desk.wallet.note_releases(&releases);
    office.mine(1);
    assert_eq!(reader.read(&office.desk).withdrawn_releases, ["01".repeat(32)]);
    assert_eq!(reader.row(deposit), PROVED);
}

#[test]
fn the_feed_vouches_up_to_the_last_sure_block_and_for_nothing_while_it_is_unsynced() {
    let (mut office, mut reader) = (Office::new(), Reader::default());
    let Office { world, desk, .. } = &mut office;
    let (mut line, sure) = (honest(), world.height());
    search(desk, world, &mut line, 3, 2);
    line.providers[1..].fill_with(Provider::mute);
    world.mine(20);
    search(desk, world, &mut line, 1, 60);
    let page = reader.read(desk);
    assert_eq!((page.final_to, page.incomplete_from), (Some(sure), Some(sure + 1)));

    search(desk, world, &mut honest(), 3, 2);
    assert_eq!(reader.read(desk).final_to, Some(world.height() - FINAL_DEPTH));
    desk.wallet.follow(&Shown { synced: false, ..world.shown() });
    let page = reader.read(desk);
    assert!(page.final_to.is_none() && page.incomplete.unwrap().contains("not synced"));
}

#[test]
fn a_sweep_moves_coin_that_came_to_a_token_address_beside_a_transfer() {
    let mut office = Office::new();
    let payments = [(&office.scripts[1][0], 546, 5), (&office.scripts[7][0], 90_000, 0)]
        .map(|(script, sats, tokens)| Payment { script: script.clone(), sats, tokens });
    let txid = office.world.base.faucet(&payments).unwrap();
    office.world.note_sent(office.world.base.pending(&txid).unwrap().clone());
    office.mine(FINAL_DEPTH + 1);
    office.desk.place(&mut office.world, Action::SweepDeposits);
    office.mine(1);
    let left = office.desk.balance(&office.world).deposits.unwrap();
    assert_eq!((left.tokens, left.coin), (Units(0), Some(Units(0))));
}

#[test]
fn the_coin_that_carries_recovered_tokens_is_no_deposit() {
    let mut office = Office::new();
    let (cheat, world) = (Cheat::new(&office.desk), &mut office.world);
    cheat.spend_plainly(world, cheat.tokens(world), cheat.coin(world));
    office.mine(101);
    let recovery = office.desk.place(&mut office.world, Action::Reattach).txid.unwrap();
    office.mine(FINAL_DEPTH + 1);
    let rows = Deposits::after(&office.desk.wallet, None, 99).unwrap().deposits;
    assert!(!rows.is_empty() && rows.iter().all(|row| row.txid != recovery), "{rows:#?}");
}

#[test]
fn a_mining_reward_is_final_once_a_sweep_can_move_it() {
    let (Office { world, mut desk, scripts, .. }, mut reader) = (Office::new(), Reader::default());
    let mut shown = extend_paying(&world, vec![output(90_000, &scripts[7][1])], Vec::new());
    let (reward, height) = (shown.at.transactions[0].compute_txid(), shown.block().height);
    desk.wallet.follow(&shown);
    desk.wallet.found(&shown, shown.block(), shown.at.proofs(0)).unwrap();
    for depth in 1..=101 {
        shown = block_on(&shown.at, world.shown().at.transactions[..1].to_vec());
        desk.wallet.follow(&shown);
        desk.wallet.passed(HONEST, height + depth);
        desk.wallet.conclude(&[HONEST], &[], &[HONEST], u32::MAX);
        let final_to = reader.read(&desk).final_to.unwrap();
        let is_final = reader.rows[&OutPoint::new(reward, 0)].state == DepositState::Final;
        assert_eq!((is_final, final_to >= height), (depth >= 100, depth >= 100), "{depth}");
        if let 99 | 100 = depth {
            let sweep = desk.wallet.place(&shown, 0, &Action::SweepDeposits.into());
            assert!(sweep.map_or_else(|why| why.to_string().contains("mining"), |_| is_final));
        }
    }
}

#[test]
fn a_refusal_counts_no_deposit_that_an_unmined_sweep_has_moved() {
    let mut office = Office::new();
    office.pay(7, 546, 500);
    office.mine(FINAL_DEPTH + 1);
    office.desk.place(&mut office.world, Action::SweepDeposits);
    let refusal = office.desk.order(&mut office.world, send(&office.stranger, TOKENS + 501));
    assert!(!refusal.unwrap_err().to_string().contains("deposit"));
}

#[test]
fn a_watcher_that_was_given_no_deposit_addresses_vouches_for_nothing() {
    let (mut world, trader, _) = market();
    world.mine(FINAL_DEPTH);
    let page = Reader::default().read(&trader.watched(&mut world));
    assert!(page.final_to.is_none() && page.incomplete.unwrap().contains("deposits open"));
}

#[test]
fn a_copy_that_lacks_the_addresses_of_a_sweep_says_so_and_lists_no_trade() {
    let (mut world, mut desk, _) = market();
    open(&mut desk, 2).unwrap();
    desk.sync(&mut world);
    let (backup, mut office) = (desk.backed_up(&world), Office::new());
    office.pay(1, 90_000, 0);
    office.take_and_spend();
    let Office { world, desk, .. } = &mut office;
    for mut copy in [desk.restored(world, 0), backup] {
        copy.skip(world);
        copy.sync(world);
        assert!(copy.items().iter().all(|item| item.kind != Kind::Buy), "{:#?}", copy.items());
        let tax = |copy: &Trader| {
            TaxPeriod { claims: true, ..TaxPeriod::default() }.csv(&copy.wallet, &world.shown())
        };
        let reasons = [
            copy.wallet.csv().err().map(|it| it.to_string()),
            tax(&copy).err().map(|it| it.to_string()),
            copy.wallet.history(None, 1, false).incomplete,
            Reader::default().read(&copy).incomplete,
        ];
        let names_remedy = |why: &Option<String>| why.iter().any(|it| it.contains("deposits open"));
        assert!(reasons.iter().all(names_remedy), "{reasons:?}");
        open(&mut copy, CUSTOMERS).unwrap();
        copy.sync(world);
        assert_eq!(Reader::default().read(&copy).incomplete, None);
        copy.wallet.csv().unwrap();
    }
}

#[test]
fn no_cursor_makes_the_feed_panic() {
    let mut office = Office::new();
    office.take_and_spend();
    let mut copy = office.restored();
    copy.sync(&mut office.world);
    let cursor = Deposits::after(&copy.wallet, None, 99).unwrap().cursor;
    let place = Vec::from_iter(cursor.split('-').take(4));
    let numbers = prop::collection::vec("|0|1|2|5|99|4294967295|18446744073709551616|\\PC", 1..6);
    proptest!(|(numbers in numbers)| {
        let parts = [place[0], &numbers[0], place[2], place[3]].map(String::from);
        for parts in [&numbers, &[&parts[..], &numbers[1..]].concat()] {
            _ = Deposits::after(&copy.wallet, Some(&parts.join("-")), 1);
        }
    });
}

#[derive(Clone, Debug)]
enum Move {
    Pay(u32, u64),
    Sweep,
    Withdraw(u64),
    Mine(u32),
    Fork(u32),
    /// The reader turns to the other node.
    Failover,
    /// The standby is made anew from the words. It may follow the chain for a while before it has the addresses.
    Restore {
        opens: bool,
    },
    /// It starts from a later release.
    Skip,
    Restart,
    /// It searches while two providers hide every block with this remainder, and the honest one may be down.
    Search {
        hidden: Option<u32>,
        is_down: bool,
        seconds: u32,
    },
    ReadPage,
    Read,
}

fn moves() -> impl Strategy<Value = Vec<Move>> {
    let search = (prop::option::of(0..3u32), any::<bool>(), prop::sample::select(&[1, 2, 50][..]));
    let any_move = prop_oneof![
        4 => (0..CUSTOMERS, 0..3u64).prop_map(|(index, tokens)| Move::Pay(index, 40 * tokens)),
        3 => Just(Move::Sweep),
        2 => (1..TOKENS).prop_map(Move::Withdraw),
        6 => (1..10u32).prop_map(Move::Mine),
        1 => (1..10u32).prop_map(Move::Fork),
        1 => Just(Move::Failover),
        1 => any::<bool>().prop_map(|opens| Move::Restore { opens }),
        3 => Just(Move::Skip),
        1 => Just(Move::Restart),
        4 => search.prop_map(|(hidden, is_down, seconds)| Move::Search { hidden, is_down, seconds }),
        2 => Just(Move::ReadPage),
        4 => Just(Move::Read),
    ];
    prop::collection::vec(any_move, 20..60)
}

fn follow_through(moves: Vec<Move>) {
    let (mut office, mut reader) = (Office::new(), Reader::default());
    let (mut standby, mut reads_standby) = (office.desk.copied(&office.world), true);
    for next in moves {
        let Office { world, desk, stranger, opened_at, .. } = &mut office;
        match next {
            Move::Pay(customer, tokens) => _ = office.pay(customer, 9_000, tokens),
            Move::Sweep => _ = desk.order(world, Action::SweepDeposits),
            Move::Withdraw(tokens) => _ = desk.order(world, send(stranger, tokens)),
            Move::Mine(count) => office.mine(count),
            Move::Fork(depth) => {
                world.reorganise(depth.min(world.height() - *opened_at), Vec::new());
                desk.sync(world);
            }
            Move::Failover => reads_standby = !reads_standby,
            Move::Restore { opens: true } => standby = office.restored(),
            Move::Restore { opens: false } => standby = desk.restored(world, 0),
            Move::Skip => standby.skip(world),
            Move::Restart => standby.restart(world),
            Move::Search { hidden, is_down, seconds } => {
                let liar = || hiding(move |height| Some(height % 3) == hidden);
                let third = if is_down { Provider::mute() } else { Provider::honest() };
                let mut line = Line::to([liar(), liar(), third]);
                line.providers[2].delay = Duration::from_millis(700);
                search(&mut standby, world, &mut line, 3 - usize::from(is_down), seconds);
            }
            Move::ReadPage | Move::Read => {
                open(&mut standby, CUSTOMERS).unwrap();
                standby.save();
                let node = if reads_standby { &standby } else { &*desk };
                match next {
                    Move::Read => reader.read(node),
                    _ => reader.read_page(node),
                };
                for (at, (block, tokens, _)) in office.truth() {
                    let row = reader.rows.get(&at).filter(|row| row.block == Some(block));
                    let given = row.and_then(|row| row.deposit.tokens);
                    assert!(given.is_none_or(|given| given == tokens), "{row:?}");
                }
            }
        }
    }
    office.mine(FINAL_DEPTH + 1);
    open(&mut standby, CUSTOMERS).unwrap();
    search(&mut standby, &office.world, &mut honest(), 3, 20);
    let node = if reads_standby { &standby } else { &office.desk };
    let (page, mut fresh) = (reader.read(node), Reader::default());
    assert_eq!(page.final_to, Some(office.world.height() - FINAL_DEPTH), "{page:?}");
    fresh.read(node);
    reader.rows.retain(|_, row| row.state != DepositState::Reorged);
    let rows = reader.rows.iter().map(|(at, DepositRow { deposit, state, block, .. })| {
        assert_eq!(*state, DepositState::Final);
        assert!(deposit.tokens.is_some() || fresh.rows[at].deposit.tokens.is_none(), "{at}");
        (*at, (block.unwrap(), deposit.tokens.or(deposit.claimed_tokens).unwrap(), deposit.coin))
    });
    assert_eq!(BTreeMap::from_iter(rows), office.truth());
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn a_reader_ends_with_the_chains_deposits_after_restores_failovers_forks_and_lies(
        moves in moves()
    ) {
        follow_through(moves);
    }
}
