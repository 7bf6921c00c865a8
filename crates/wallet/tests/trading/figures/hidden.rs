//! An item is not guessed while liars hide the deposit that it spends.

use bitcoin::Txid;
use kestrel_wallet::Action;
use kestrel_wallet::api::{Kind, Units};

use crate::cheat::{Cheat, build, output};
use crate::trader::{HONEST, LIAR, Trader, market, send};
use crate::world::World;

/// A wallet whose quick providers have hidden a deposit, and shown the transaction that `spend` makes
/// of it with another copy.
fn shown_only_the_spend(
    spend: impl FnOnce(&mut World, &mut Trader, &mut Trader) -> Txid,
) -> (World, Trader, Txid) {
    let (mut world, mut payer, _) = market();
    let mut trader = Trader::new(&mut world, 3);
    let mut copy = trader.copied(&world);
    payer.place(&mut world, send(&copy.wallet.receive(false).coin_address, 50_000));
    world.mine(1);
    copy.sync(&mut world);
    let txid = spend(&mut world, &mut copy, &mut payer);
    world.mine(1);
    trader.observe(&world, &world.shown());
    trader.wallet.follow(&world.shown());
    let all = [HONEST, LIAR, [3; 32]];
    for liar in &all[1..] {
        trader.search_some(&world, *liar, |height| height == world.height(), u32::MAX);
    }
    trader.wallet.conclude(&all, &[], &all, u32::MAX);
    (world, trader, txid)
}

fn kind_and_coin(trader: &Trader, txid: Txid) -> (Kind, Option<Units>) {
    let item = trader.items().into_iter().find(|it| it.txid == Some(txid)).unwrap();
    (item.kind, item.coin)
}

#[test]
fn a_sweep_of_a_deposit_that_liars_hide_does_not_read_as_a_receipt() {
    let (mut world, mut trader, sweep) = shown_only_the_spend(|world, copy, _| {
        let to = copy.wallet.receive(true).coin_address;
        copy.place(world, Action::Send { to, amount: None }).txid.unwrap()
    });
    assert_eq!(kind_and_coin(&trader, sweep), (Kind::Unknown, None));
    trader.audit(&mut world);
    assert_eq!(kind_and_coin(&trader, sweep), (Kind::Send, Some(Units(0))));
}

#[test]
fn other_softwares_payment_from_a_deposit_that_liars_hide_does_not_read_as_a_receipt() {
    let (mut world, mut trader, batch) = shown_only_the_spend(|world, copy, stranger| {
        let (cheat, payees) = (Cheat::new(copy), [copy, stranger]);
        let outputs = payees.map(|it| output(24_000, &it.wallet.receive(true).coin_script));
        let tx = cheat.sign(world, build(&[cheat.coin(world)], outputs.into()));
        world.send(tx.clone()).unwrap();
        tx.compute_txid()
    });
    assert_eq!(kind_and_coin(&trader, batch), (Kind::Unknown, None));
    trader.audit(&mut world);
    assert_eq!(kind_and_coin(&trader, batch), (Kind::Send, Some(Units(-24_000))));
}
