//! Steps that tests of cancellations and forks share.

use bitcoin::{Address, Network, OutPoint, ScriptBuf, Transaction};
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Units};
use kestrel_wallet::{Action, Error, Mandate, Order, Posting, Side, Terms, Ties};

use crate::cheat::{Cheat, build, output, prevout};
use crate::orders::preview;
use crate::trader::Trader;
use crate::world::World;

/// A base-coin address that no wallet here has, and its script.
pub fn stranger(number: u8) -> (String, ScriptBuf) {
    let script = ScriptBuf::from_bytes([&[0, 20][..], &[number; 20]].concat());
    (Address::from_script(&script, Network::Regtest).unwrap().to_string(), script)
}

/// Has `payer` send a deposit from an unconfirmed parent, and gives a rival of that parent.
pub fn shaky_deposit(world: &mut World, payer: &Cheat, to: &ScriptBuf, value: u64) -> Transaction {
    let coin = payer.coin(world);
    let held = prevout(world, coin);
    let keep = |spent: u64| output(held.value.to_sat() - spent, &held.script_pubkey);
    let [parent, rival] =
        [9_000, 8_000].map(|fee| payer.sign(world, build(&[coin], vec![keep(fee)])));
    world.send(parent.clone()).unwrap();
    let from = OutPoint::new(parent.compute_txid(), 0);
    let deposit = build(&[from], vec![output(value, to), keep(value + 18_000)]);
    world.send(payer.sign(world, deposit)).unwrap();
    rival
}

/// A cancellation that costs more than an offer's reserve, and so takes a coin too.
pub fn dear_cancel(id: u64) -> Order {
    Order { fee_rate: Some(20.0), ..Action::Cancel(id).into() }
}

pub fn signed(world: &World, item: &Activity) -> Transaction {
    world.transaction(item.txid.unwrap()).unwrap().clone()
}

/// Lets some blocks pass, with the wallet awake but signing nothing.
pub fn wait(world: &mut World, trader: &mut Trader, blocks: u32) {
    trader.sync(world);
    for _ in 0..blocks {
        world.mine(1);
        trader.sync(world);
    }
}

pub fn deposit(world: &mut World, trader: &mut Trader, value: u64) {
    world.pay(&trader.wallet.receive(true).coin_script, value, 0);
    wait(world, trader, 1);
}

pub fn fork(world: &mut World, trader: &mut Trader, depth: u32, include: Vec<Transaction>) {
    world.reorganise(depth, include);
    trader.sync(world);
}

/// Places an order as the commands do, whatever the mempool then says.
pub fn attempt(world: &mut World, trader: &mut Trader, order: impl Into<Order>) -> Activity {
    let order = order.into();
    let agreed = preview(trader, world, order.clone()).unwrap().agreed;
    trader.order(world, Order { agreed, ..order }).unwrap()
}

#[track_caller]
pub fn assert_all_free(world: &mut World, trader: &mut Trader) {
    trader.audit(world);
    let balance = trader.balance(world);
    let held = (balance.coin.waiting, balance.coin.pending, balance.tokens.spendable);
    assert_eq!(held, (Units(0), Units(0), balance.tokens.total), "{:#?}", trader.items());
}

/// A quote of 300 tokens, and its terms.
pub fn quoted(world: &World, maker: &mut Trader) -> (u64, Terms) {
    let ask = Terms { side: Side::Sell, tokens: Tokens(300), price: 90_000 };
    (maker.wallet.quote(&world.shown(), 0, &Posting::new(ask, Tokens(1), 60)).unwrap(), ask)
}

/// Makes the cancellations that a node would.
pub fn tend(world: &mut World, trader: &mut Trader) {
    trader.sync(world);
    let _ = trader.wallet.reconcile(&world.shown());
    wait(world, trader, 1);
}

/// Makes the lost cancellations again. The wallet must plan none that its own check refuses.
#[track_caller]
pub fn reconcile(world: &World, trader: &mut Trader) -> Vec<(u64, Result<(), Error>)> {
    let answers = trader.wallet.reconcile(&world.shown()).unwrap_or_default();
    assert!(!answers.iter().any(|it| matches!(it, (_, Err(Error::Unsafe(_))))), "{answers:?}");
    answers
}

/// Completes a live swap at the usual fee rate, and gives the taker's item.
pub fn swap(world: &mut World, maker: &mut Trader, taker: &mut Trader) -> u64 {
    let ((quote, ask), shown) = (quoted(world, maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    taker.wallet.complete(id, maker.wallet.accept(&shown, 0, &share, psbt).unwrap()).unwrap();
    taker.flush(world);
    id
}

/// A limit order that rests as two standing lots. It gives the order's item.
pub fn two_lots(world: &mut World, seller: &mut Trader) -> u64 {
    let terms = Terms { side: Side::Sell, tokens: Tokens(400), price: 400_000 };
    let (fee_rate, max_fee, ends, allow_crossing) = Default::default();
    let mandate = Mandate { terms, fee_rate, max_fee, lots: Some(2), ends, allow_crossing };
    let mut ties = Ties::default();
    seller.wallet.place_rest(&world.shown(), (0, &mut ties), &mandate, terms.tokens).unwrap();
    wait(world, seller, 1);
    ties.order.unwrap()
}
