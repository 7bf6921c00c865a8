//! Restores that miss the wallet's early transactions, because providers have pruned them. They so
//! lack some inputs and the use of some keys.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Kind, Units};
use kestrel_wallet::{Action, Error, Posting, Side, Terms};

use crate::cheat::Cheat;
use crate::quotes::fill;
use crate::trader::{HONEST, LIAR, Trader, market, send};
use crate::world::World;

/// The deposits, as base units and tokens. Each trade below needs several of them, and the last is
/// less than a swap's fee.
const DEPOSITS: [(u64, u64); 7] =
    [(9_000, 0), (546, 120), (7_000, 0), (330, 100), (1_400, 0), (546, 80), (800, 0)];

fn amounts(item: &Activity) -> [Option<i128>; 3] {
    [item.tokens, item.coin, item.fee].map(|amount| amount.map(|units| units.0))
}

fn states_no_wrong_amount(trade: impl Fn(&mut World, &mut Trader, &mut Trader)) {
    for first in 0..DEPOSITS.len() {
        let (mut world, mut other, _) = market();
        let mut lost = Trader::new(&mut world, 3);
        let born = world.base.tip().height();
        for &(coin, tokens) in DEPOSITS.iter().cycle().skip(first).take(DEPOSITS.len()) {
            let to = lost.wallet.receive(false);
            world.pay(if tokens > 0 { &to.token_script } else { &to.coin_script }, coin, tokens);
            world.mine(1);
            lost.sync(&mut world);
        }
        other.sync(&mut world);
        trade(&mut world, &mut lost, &mut other);
        world.mine(1);

        let mut whole = lost.restored(&mut world, 0);
        let whole_total = whole.balance(&world).coin.total;
        assert_eq!(whole.audit(&mut world), lost.audit(&mut world));
        let truth = whole.items().remove(0);
        let has_change = truth.kind != Kind::Send;
        for from in born..=truth.block.unwrap().height {
            let mut late = lost.restored(&mut world, from);
            let (total, items) = (late.balance(&world).coin.total, late.items());
            assert_eq!(total.or(whole_total), whole_total, "deposit {first} first, from {from}");
            let Some(item) = items.iter().find(|item| item.txid == truth.txid) else {
                assert!(!has_change, "deposit {first} first, from {from}: it is not listed");
                continue;
            };
            assert!([truth.kind, Kind::Unknown].contains(&item.kind), "from {from}: {item:?}");
            for (stated, right) in amounts(item).into_iter().zip(amounts(&truth)) {
                assert_eq!(stated.or(right), right, "deposit {first} first, from {from}: {item:?}");
            }
        }
    }
}

fn live_swap(side: Side, world: &mut World, maker: &mut Trader, taker: &mut Trader, tokens: u64) {
    let terms = Terms { side, tokens: Tokens(tokens), price: 16_500 };
    let quote = maker.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 60)).unwrap();
    fill(world, maker, taker, quote, tokens);
}

#[test]
fn the_taking_of_an_offer() {
    states_no_wrong_amount(|world, lost, other| {
        let (_, offer) = other.list(world, 300, 16_500);
        lost.sync(world);
        lost.place(world, Action::Take(offer));
    });
}

#[test]
fn a_live_swap_as_its_maker() {
    for (side, tokens) in
        [(Side::Buy, 250), (Side::Buy, 1_000), (Side::Sell, 250), (Side::Sell, 300)]
    {
        states_no_wrong_amount(|world, lost, other| live_swap(side, world, lost, other, tokens));
    }
}

#[test]
fn a_live_swap_as_its_taker() {
    for (side, tokens) in
        [(Side::Sell, 250), (Side::Sell, 1_000), (Side::Buy, 250), (Side::Buy, 300)]
    {
        states_no_wrong_amount(|world, lost, other| live_swap(side, world, other, lost, tokens));
    }
}

#[test]
fn a_payment_without_change() {
    states_no_wrong_amount(|world, lost, other| {
        let to = other.wallet.receive(false).coin_address;
        lost.place(world, Action::Send { to, amount: None });
    });
}

/// A wallet that has come round its rings, on every branch but that of coin addresses, and a backup
/// from before.
fn busy() -> (World, Trader, Trader, Trader) {
    let (mut world, mut lost, mut other) = market();
    let backup = lost.backed_up(&world);
    let to = other.wallet.receive(false).token_address;
    for _ in 0..60 {
        world.pay(&lost.wallet.receive(true).token_script, 546, 2);
        let (id, _) = lost.list(&mut world, 3, 1_000);
        lost.place(&mut world, send(&to, 1));
        lost.place(&mut world, Action::Cancel(id));
        world.mine(1);
        lost.sync(&mut world);
    }
    (world, lost, other, backup)
}

#[test]
fn the_token_balance_needs_neither_the_right_height_nor_an_honest_provider() {
    let (mut world, mut lost, _, backup) = busy();
    let (total, tip) = (lost.balance(&world).tokens.total, world.base.tip().height());
    let mut late = lost.restored(&mut world, tip);
    assert_eq!(late.balance(&world).tokens.total, total);
    for mut misled in [lost.restored_unsynced(&world, 0), backup] {
        misled.wallet.follow(&world.shown());
        misled.search(&world, LIAR, false);
        misled.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR], 0);
        assert_eq!(misled.balance(&world).tokens.total, total);
        misled.sync(&mut world);
        assert_eq!(misled.balance(&world), lost.balance(&world));
    }

    // An address that the lost wallet handed out is paid while the new one is off.
    world.pay(&lost.wallet.receive(true).token_script, 546, 7);
    world.mine(1);
    late.restart(&world);
    late.skip(&world);
    late.sync(&mut world);
    assert_eq!(late.balance(&world).tokens.total.0, total.0 + 7);
}

#[test]
fn change_is_the_wallets_own_wherever_it_is_in_the_ring() {
    let (mut world, mut lost, mut other, _) = busy();
    let from = world.base.tip().height() + 1;
    let mut early = lost.restored(&mut world, from);
    world.pay(&lost.wallet.receive(false).coin_script, 5_000_000, 0);
    world.mine(1);
    lost.sync(&mut world);
    let to = other.wallet.receive(false).coin_address;
    let paid = [2_000_000, 1_500_000].map(|amount| {
        let id = lost.place(&mut world, send(&to, amount)).id;
        world.mine(1);
        lost.sync(&mut world);
        lost.wallet.activity(id).unwrap()
    });
    early.sync(&mut world);
    for found in [early, lost.restored(&mut world, from)] {
        let items = found.items();
        assert_eq!([&items[1], &items[0]].map(amounts), paid.each_ref().map(amounts));
    }
}

#[test]
fn a_late_restore_finds_a_deposit_however_many_addresses_were_used_before() {
    let (mut world, mut lost, _) = market();
    for _ in 0..45 {
        world.pay(&lost.wallet.receive(true).coin_script, 1_000, 0);
        world.mine(1);
        lost.sync(&mut world);
    }
    let from = world.base.tip().height() + 1;
    world.pay(&lost.wallet.receive(true).coin_script, 7_000, 0);
    world.mine(1);
    let coin = lost.restored(&mut world, from).balance(&world).coin;
    assert_eq!((coin.total, coin.spendable), (None, Units(7_000)));
}

#[test]
fn coin_that_was_never_touched_is_unknown_after_a_late_restore_even_once_more_has_come() {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    world.pay(&lost.wallet.receive(false).coin_script, 9_000, 0);
    world.mine(2);
    let tip = world.base.tip().height();
    let mut late = lost.restored(&mut world, tip);
    for spendable in [0, 5_000] {
        let coin = late.balance(&world).coin;
        assert_eq!((coin.total, coin.spendable), (None, Units(spendable)));
        assert!(coin.unknown.unwrap().contains(&format!("pruned below block {tip}")));
        assert_eq!(late.wallet.history(None, 1, false).incomplete_from, Some(1));
        assert!(matches!(late.wallet.csv(), Err(Error::WrongState(_))));
        // It gives out the first address again.
        world.pay(&late.wallet.receive(false).coin_script, 5_000, 0);
        world.mine(1);
        late.restart(&world);
        late.sync(&mut world);
    }
    late.unprune();
    late.audit(&mut world);
}

#[test]
fn moving_all_older_coin_to_the_wallets_own_address_is_no_receipt() {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    world.pay(&lost.wallet.receive(false).coin_script, 9_000, 0);
    world.mine(1);
    lost.sync(&mut world);
    let to = lost.wallet.receive(false).coin_address;
    lost.place(&mut world, Action::Send { to, amount: None });
    world.mine(1);
    let tip = world.base.tip().height();
    let item = lost.restored(&mut world, tip).items().remove(0);
    assert_eq!((item.kind, amounts(&item)), (Kind::Unknown, [Some(0), None, None]));
}

#[test]
fn a_recovery_that_was_paid_with_older_coin_has_no_amounts() {
    let (mut world, mut lost, _) = market();
    let cheat = Cheat::new(&lost);
    let (tokens, coin) = (cheat.tokens(&world), cheat.coin(&world));
    cheat.spend_plainly(&mut world, tokens, coin);
    world.mine(101);
    lost.sync(&mut world);
    lost.place(&mut world, Action::Reattach);
    world.mine(1);
    let from = world.base.tip().height();
    let item = lost.restored(&mut world, from).items().remove(0);
    assert_eq!((item.kind, item.coin, item.fee), (Kind::Reattach, None, None));
}

#[test]
fn coin_from_a_replayed_block_before_the_search_is_neither_counted_nor_spent() {
    let (mut world, mut lost, mut other) = market();
    let to = other.wallet.receive(false);
    let mut late = lost.restored_unsynced(&world, world.base.tip().height() + 3);
    // A replay shows the first payment's change, and only a search would show that it was spent.
    for order in [send(&to.token_address, 1), send(&to.coin_address, 900_000)] {
        lost.place(&mut world, order);
        world.mine(1);
        lost.sync(&mut world);
    }
    world.pay(&lost.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    late.sync(&mut world);
    let coin = late.balance(&world).coin;
    assert_eq!((coin.total, coin.spendable), (None, Units(5_000)));
    let refusal = late.order(&mut world, send(&to.coin_address, 500_000));
    assert!(matches!(refusal, Err(Error::InsufficientCoin { .. })), "{refusal:?}");
    late.unprune();
    assert_eq!(late.audit(&mut world), lost.audit(&mut world));
}

#[test]
fn a_restore_from_a_height_to_come_finds_coin_from_the_tip_on() {
    let (mut world, mut lost, _) = market();
    let mut late = lost.restored(&mut world, u32::MAX);
    world.pay(&lost.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    late.sync(&mut world);
    late.restart(&world);
    assert_eq!(late.balance(&world).coin.spendable, Units(5_000));
}

#[test]
fn coin_that_a_replay_shows_in_a_searched_block_is_searched_for_again() {
    let (mut world, mut lost, mut other) = market();
    let (mut copy, to) = (lost.copied(&world), other.wallet.receive(false));
    // The second spends the first's change.
    for order in [send(&to.token_address, 1), send(&to.coin_address, 900_000)] {
        lost.place(&mut world, order);
        world.mine(1);
        lost.sync(&mut world);
    }
    copy.wallet.follow(&world.shown());
    copy.search(&world, LIAR, false);
    copy.wallet.conclude(&[LIAR], &[], &[LIAR], 0);
    assert_eq!(copy.balance(&world).coin.total, None, "the ledger shows that something is hidden");
    copy.observe(&world, &world.shown());
    copy.save();
    copy.restart(&world);
    assert_eq!(copy.audit(&mut world), lost.audit(&mut world));
}
